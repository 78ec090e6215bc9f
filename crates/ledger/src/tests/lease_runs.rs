//! A seeded hostile owner, and sybils that lie in groups, hoard and return leases, on queues that are
//! long enough for runs of leases (S2). [`TestChain`] audits each block and each transaction's cost.
//!
//! `GERDT_SEED` selects the first seed and `GERDT_SEED_COUNT` their number.

use super::scheduler::list_job_ids;
use super::support::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HOSTILE_OWNER: AccountId = get_sybil(9);
const HONEST_BATCH: BatchNumber = 0;
const JOB_COUNT: usize = 330;
const MAX_BLOCK_COUNT: usize = 400;
const RIGHT_PAYOUT: u64 = 3;
const SYBIL_COUNT: usize = 4;

fn create_trace(payout: u64) -> Trace {
    create_synthetic_trace(10, 64, payout)
}

fn create_chain(random: &mut ChaCha8Rng) -> TestChain {
    let (mut genesis, elf) = (create_genesis(10), create_program(10));
    genesis.parameters.steps_per_block = 100_000;
    // This sybil's bonds run out within a run.
    genesis.balances.insert(get_sybil(3), Amount::from_units(2000));
    let mut chain = TestChain::new(genesis);
    let jobs = (0..JOB_COUNT).map(|index| create_job_spec(index, hash_program(&elf), 60));
    let jobs = Vec::from_iter(jobs);
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&jobs, &[WATCHER]);
    chain.submit_owned_batch(HOSTILE_OWNER, &jobs, &[]);
    for sybil in (0..SYBIL_COUNT).map(get_sybil) {
        let core_count = random.random_range(1..64);
        chain.apply_action(sybil, create_registration(Role::Executor, 64, core_count));
    }
    chain
}

/// Sends a group for `jobs`, and asserts that it has the effect of its valid members.
fn submit_group(chain: &mut TestChain, account: AccountId, jobs: &[JobId], payout: u64) {
    let claims = Vec::from_iter(jobs.iter().map(|&job| create_claim(job, &create_trace(payout))));
    if !claims.is_empty() {
        let group = chain.create_transaction(account, account, create_group(&claims));
        assert!(account == EXECUTOR || account == WATCHER || chain.is_group_equivalent(&group));
        _ = chain.submit_transaction(&group);
    }
}

fn act_as_adversary(chain: &mut TestChain, random: &mut ChaCha8Rng) {
    let sybil = get_sybil(random.random_range(0..SYBIL_COUNT));
    let mut jobs = list_job_ids(chain, sybil);
    jobs.truncate(random.random_range(0..40));
    match random.random_range(0..6) {
        0 => _ = chain.submit_action(sybil, create_return(&jobs)),
        1 => submit_group(chain, sybil, &jobs, 7),
        // It also names the jobs that follow its own, which other workers hold.
        2 => {
            let neighbors = jobs.iter().map(|job| JobId { index: job.index + 8, ..*job });
            submit_group(chain, sybil, &[jobs.clone(), neighbors.collect()].concat(), 7);
        }
        3 => {
            let count = random.random_range(0..64);
            _ = chain.submit_action(sybil, create_registration(Role::Executor, count, count));
        }
        4 => {
            let first_index = random.random_range(0..JOB_COUNT as u32 - 3);
            let abort = Action::AbortJobs { batch: 1, first_index, job_count: 3 };
            _ = chain.submit_action(HOSTILE_OWNER, abort);
        }
        _ => {}
    }
}

/// Each worker misses a third of the blocks, and executes no job of the hostile owner.
fn act_as_honest_parties(chain: &mut TestChain, random: &mut ChaCha8Rng) {
    for (account, role) in [(EXECUTOR, Role::Executor), (WATCHER, Role::Watcher)] {
        if chain.find_row::<Workers>(&account).is_none_or(|worker| worker.is_suspended) {
            chain.apply_action(account, create_registration(role, 128, 64));
        }
        let mut jobs = list_job_ids(chain, account);
        jobs.retain(|job| job.batch == HONEST_BATCH);
        if random.random_ratio(2, 3) {
            submit_group(chain, account, &jobs, RIGHT_PAYOUT);
        }
    }
    for ((job, target), _) in chain.list_rows::<Replays>(&HONEST_BATCH) {
        let trace = create_trace(RIGHT_PAYOUT);
        let statement = match target {
            ReplayTarget::Segment { segment_index, start_hash } => {
                let end_hash = trace.get_end_hash(segment_index as usize);
                ReplayStatement::Segment { job, segment_index, start_hash, end_hash }
            }
            ReplayTarget::Job => {
                let (trace_digest, terminal_state) =
                    (trace.compute_digest(), trace.terminal_state.into());
                ReplayStatement::Job { job, trace_digest, terminal_state }
            }
        };
        if chain.find_row::<Replays>(&(job, target)).is_some() {
            chain.certify_statement(&statement);
        }
    }
}

#[test]
fn runs_of_leases_to_liars_and_hoarders_leave_every_honest_job_right_and_verified() {
    let (first_seed, mut lie_count) = (read_setting("GERDT_SEED", 0), 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 2) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut chain = create_chain(&mut random);
        chain.advance_blocks(1);
        let jobs =
            Vec::from_iter((0..SYBIL_COUNT).map(|index| list_job_ids(&chain, get_sybil(index))));
        let is_run = |jobs: &[JobId]| jobs[7] == JobId { index: jobs[0].index + 7, ..jobs[0] };
        assert!(jobs.iter().any(|jobs| jobs.windows(8).any(is_run)), "seed {seed}");
        let is_settled = (0..MAX_BLOCK_COUNT).any(|_| {
            act_as_adversary(&mut chain, &mut random);
            act_as_honest_parties(&mut chain, &mut random);
            chain.advance_blocks(1);
            chain.get_row::<Batches>(&HONEST_BATCH).settled_count as usize == JOB_COUNT
        });
        let mut jobs = chain.list_rows::<Jobs>(&HONEST_BATCH);
        jobs.retain(|(_, job)| !job.has_ended());
        assert!(is_settled, "seed {seed}: {:?} is unsettled", jobs[0]);
        for (id, job) in chain.list_rows::<Jobs>(&HONEST_BATCH) {
            let Settlement { payout, is_verified, .. } = job.settlement.unwrap();
            assert_eq!((payout, is_verified), (Amount(RIGHT_PAYOUT), true), "seed {seed}, {id}");
            lie_count += job.eliminated_claim_count;
        }
        for account in [EXECUTOR, WATCHER] {
            assert_eq!(chain.get_account(account).slashed, Amount::ZERO, "seed {seed}");
        }
    }
    assert!(lie_count > 0);
}
