//! An owner gains no lasting share of a worker by declaring too short a time (P6, S6).

use super::*;
use std::collections::BTreeMap;

const CORE_COUNT: u32 = 4;
const JOB_COUNT: usize = 400;

/// The jobs of `ACCOUNTS[index]` take `run_blocks[index]` and declare `declared_steps[index]`, at
/// 1,000 per block. Returns the second owner's percentage of the time of one worker of `role`.
fn measure_share_percent(role: Role, run_blocks: [u64; 2], declared_steps: [u64; 2]) -> u64 {
    let mut fleet = Fleet::new(&[1_000_000; 2]);
    fleet.chain.is_audited = false;
    // The production window of 10 s.
    std::sync::Arc::make_mut(&mut fleet.chain.genesis).parameters.prefetch_steps = 100_000;
    for (owner, expected_steps) in ACCOUNTS.into_iter().zip(declared_steps) {
        let jobs = Vec::from_iter((0..JOB_COUNT).map(|index| JobSpec {
            expected_steps,
            step_limit: expected_steps,
            ..fleet.create_job(index, SMALL_BOND)
        }));
        let authorization = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
        fleet.chain.apply_action(WATCHER, authorization);
        fleet.chain.submit_owned_batch(owner, &jobs, &[WATCHER]);
    }
    let (mut chain, account) =
        (fleet.chain, if role == Role::Watcher { WATCHER } else { EXECUTOR });
    let (mut counts, mut progress) = ([0; 2], BTreeMap::<JobId, u64>::new());
    while counts.iter().sum::<usize>() < JOB_COUNT {
        if chain.find_row::<Workers>(&account).is_none_or(|worker| worker.is_suspended) {
            chain.apply_action(account, create_registration(role, 16 * CORE_COUNT, CORE_COUNT));
        }
        chain.advance_blocks(1);
        let mut leases = Vec::from_iter(chain.list_rows::<Tasks>(&account).into_iter().filter_map(
            |((_, job, _), task)| match task {
                Task::Execute { assigned_height, occupies_slot: true, .. } => {
                    Some((assigned_height, job))
                }
                _ => None,
            },
        ));
        leases.sort();
        for (_, job) in leases.into_iter().take(CORE_COUNT as usize) {
            let block_count = progress.entry(job).or_default();
            *block_count += 1;
            let run_blocks = run_blocks[job.batch as usize];
            counts[job.batch as usize] += usize::from(*block_count == run_blocks);
            if *block_count >= run_blocks {
                let trace = create_synthetic_trace(
                    100,
                    chain.get_job_state(job).terms.stride,
                    RIGHT_PAYOUT,
                );
                _ = chain.submit_action(account, create_claim(job, &trace));
            }
        }
        assert!(chain.height < 20_000, "only {counts:?} jobs are executed");
    }
    let [first, second] = [0, 1].map(|index| counts[index] as u64 * run_blocks[index]);
    100 * second / (first + second)
}

#[test]
fn owners_of_short_and_long_jobs_that_declare_their_times_get_equal_shares() {
    for role in [Role::Executor, Role::Watcher] {
        for run_blocks in [[4, 4], [1, 10], [100, 4]] {
            let percent =
                measure_share_percent(role, run_blocks, run_blocks.map(|blocks| 1000 * blocks));
            assert!((45..=55).contains(&percent), "{percent}% for {role:?} and {run_blocks:?}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue understated-time-exceeds-share")]
fn an_owner_keeps_its_share_beside_one_that_understates_its_time() {
    for role in [Role::Executor, Role::Watcher] {
        for run_blocks in [[4, 4], [100, 4]] {
            let percent = measure_share_percent(role, run_blocks, [100, 4000]);
            assert!(percent >= 45, "known issue understated-time-exceeds-share: {percent}%");
        }
    }
}
