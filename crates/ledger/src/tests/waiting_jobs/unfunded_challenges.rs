//! A verifier lacks the bond of [`JOB`], and also serves the owner [`EXECUTOR`] (S8).
//!
//! The owner of [`JOB`] has waited longer, so it wins the first tie of equal loads.

use super::*;
use crate::scheduler::Pool;
use crate::schema::{UnfundedLeases, UnfundedLoads};
use gerdt_types::limits::MAX_SLOT_COUNT;

/// Machine versions of watchers without and with an extra core for each pending challenge.
const WATCHER_VERSIONS: [u32; 2] = [1, 3];

/// Returns how many of the other owner's 3 jobs settle beside one watcher of machine `version`.
fn count_other_owners_jobs(mut fleet: Fleet, version: u32) -> usize {
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, version);
    fleet.submit_batch(EXECUTOR, &[SMALL_BOND; 3], &ACCOUNTS[..1], 1);
    fleet.run_blocks(100);
    fleet.count_settled_jobs()
}

#[test]
fn an_unfunded_challenge_blocks_no_job_of_another_owner() {
    assert_eq!(count_other_owners_jobs(create_false_claim(&[700], &ACCOUNTS[..1]), 3), 3);
}

#[test]
#[should_panic(expected = "known issue unfunded-challenge-blocks-other-owner")]
fn an_old_watchers_unfunded_challenge_blocks_no_job_of_another_owner() {
    let job_count = count_other_owners_jobs(create_false_claim(&[700], &ACCOUNTS[..1]), 1);
    assert_eq!(job_count, 3, "known issue unfunded-challenge-blocks-other-owner");
}

#[test]
#[should_panic(expected = "known issue unfunded-first-claim-blocks-other-owner")]
fn an_unfunded_first_claim_blocks_no_job_of_another_owner() {
    let mut fleet = Fleet::new(&[700]);
    // No executor has machine version 2.
    fleet.submit_batch(SUBMITTER, &[LARGE_BOND], &ACCOUNTS[..1], 2);
    fleet.run_blocks(20);
    let job_count = count_other_owners_jobs(fleet, 3);
    assert_eq!(job_count, 3, "known issue unfunded-first-claim-blocks-other-owner");
}

/// The first of [`ACCOUNTS`] confirms a new job with a bond of 300 units, which both must verify.
fn confirm_other_owners_job(fleet: &mut Fleet) {
    let executor = fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    let batch = fleet.submit_batch(EXECUTOR, &[300], &ACCOUNTS, 1);
    fleet.chain.advance_blocks(1);
    let claim = create_job_claim(JobId { batch, index: 0 }, RIGHT_PAYOUT);
    fleet.chain.submit_worker_action(WATCHER, executor, claim.clone()).unwrap();
    fleet.chain.apply_action(ACCOUNTS[0], claim);
}

/// Returns whether a pending challenge is accepted after its funds, and then a confirmation, have arrived.
fn is_resent_challenge_accepted(is_lease_late: bool) -> bool {
    let mut fleet = create_false_claim(&[700, 700], &ACCOUNTS[..1]);
    let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 3);
    while fleet.chain.find_row::<UnfundedLeases>(&(JOB, watcher)).is_none()
        || fleet.chain.get_job_state(JOB).list_late_leases().is_empty() == is_lease_late
    {
        assert!(fleet.chain.height < TIMEOUT_BLOCKS, "the watcher has no such pending lease");
        fleet.run_blocks(1);
    }
    fleet.add_funds(ACCOUNTS[0], 500);
    confirm_other_owners_job(&mut fleet);
    let challenge = create_job_claim(JOB, RIGHT_PAYOUT);
    fleet.chain.submit_worker_action(ACCOUNTS[0], watcher, challenge).is_ok()
}

#[test]
fn funds_that_arrive_before_a_lease_is_late_go_to_its_challenge() {
    assert!(is_resent_challenge_accepted(true));
    assert!(is_resent_challenge_accepted(false));
}

/// Returns how many of the other owner's 3 jobs are confirmed within 30 blocks beside `lie_count` unfunded lies.
fn count_jobs_beside_lies(lie_count: u32) -> usize {
    let mut fleet = Fleet::new(&[400, 500 * u64::from(lie_count)]);
    fleet.chain.is_audited = false;
    // Their declared time of 60 blocks keeps the leases on time.
    let jobs = Vec::from_iter((0..lie_count as usize).map(|index| JobSpec {
        expected_steps: 60_000,
        step_limit: 60_000,
        ..fleet.create_job(index, 300)
    }));
    fleet.chain.submit_owned_batch(SUBMITTER, &jobs, &ACCOUNTS[..1]);
    // Without an executor, any account may then claim.
    fleet.run_blocks(20);
    for job in (0..lie_count as usize).map(get_job_id) {
        fleet.chain.apply_action(ACCOUNTS[1], create_job_claim(job, RIGHT_PAYOUT + 1));
    }
    let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 3);
    let registration = Action::RegisterWorker {
        role: Role::Watcher,
        slot_count: MAX_SLOT_COUNT,
        core_count: MAX_SLOT_COUNT,
        machine_version: 3,
    };
    fleet.chain.submit_worker_action(ACCOUNTS[0], watcher, registration.clone()).unwrap();
    fleet.workers.insert(watcher, (ACCOUNTS[0], registration));
    fleet.chain.advance_blocks(10);
    fleet.run_blocks(5);
    assert_eq!(fleet.chain.list_tasks(watcher).len() as u32, lie_count.min(MAX_SLOT_COUNT));
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    fleet.submit_batch(EXECUTOR, &[SMALL_BOND; 3], &ACCOUNTS[..1], 1);
    fleet.run_blocks(30);
    let jobs = fleet.chain.list_rows::<Jobs>(&());
    jobs.iter().filter(|(_, job)| job.claim_count == 2).count()
}

#[test]
#[should_panic(expected = "known issue pending-challenges-fill-all-slots")]
fn unfunded_challenges_at_the_slot_limit_block_no_job_of_another_owner() {
    assert_eq!(count_jobs_beside_lies(950), 3);
    assert_eq!(count_jobs_beside_lies(1100), 3, "known issue pending-challenges-fill-all-slots");
}

#[test]
fn funds_that_arrive_during_a_late_lease_go_to_its_challenge() {
    for has_executor in [true, false] {
        let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
        if has_executor {
            fleet.start_worker(WATCHER, Role::Executor, 1, 1);
        }
        fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 3);
        let has_long_late_lease = |chain: &TestChain| {
            let state = chain.get_job_state(JOB);
            state
                .list_late_leases()
                .iter()
                .any(|late| late.lease.deadline_height > chain.height + 100)
        };
        while !has_long_late_lease(&fleet.chain) {
            assert!(fleet.chain.height < TIMEOUT_BLOCKS, "the watcher's leases do not double");
            fleet.run_blocks(1);
        }
        fleet.submit_batch(EXECUTOR, &[300; 60], &ACCOUNTS[..1], 1);
        fleet.run_blocks(20);
        fleet.add_funds(ACCOUNTS[0], 500);
        fleet.run_blocks(60);
        assert_eq!(fleet.chain.get_job().claim_count, 2, "has_executor is {has_executor}");
    }
}

#[test]
fn a_confirmation_after_an_expiry_does_not_wait_for_its_owners_backlog() {
    assert!(is_confirmed_after_expiry(SUBMITTER, 3));
}

#[test]
#[should_panic(expected = "known issue confirmation-waits-for-backlog")]
fn an_old_watchers_confirmation_after_an_expiry_does_not_wait_for_its_owners_backlog() {
    assert!(is_confirmed_after_expiry(SUBMITTER, 1), "known issue confirmation-waits-for-backlog");
}

#[test]
fn a_second_watcher_challenges_after_the_first_releases_the_slot_and_stops() {
    for version in WATCHER_VERSIONS {
        let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
        let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, version);
        fleet.run_blocks(3);
        let release = Action::ReleaseSlots { jobs: vec![JOB] };
        fleet.chain.submit_worker_action(ACCOUNTS[0], watcher, release).unwrap();
        fleet.workers.remove(&watcher);
        fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, version);
        fleet.add_funds(ACCOUNTS[0], 500);
        fleet.run_blocks(20);
        assert_eq!(fleet.chain.get_job().claim_count, 2);
    }
}

fn is_confirmed_after_expiry(backlog_owner: AccountId, version: u32) -> bool {
    let mut fleet = Fleet::new(&[700]);
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, version);
    let (account, registration) = fleet.workers.remove(&watcher).unwrap();
    fleet.submit_batch(SUBMITTER, &[LARGE_BOND], &[account], 1);
    fleet.run_blocks(1);
    fleet.submit_batch(backlog_owner, &[SMALL_BOND; 100], &[account], 1);
    while fleet.chain.get_job_state(JOB).runs[1].expiry_count == 0 {
        assert!(fleet.chain.height < TIMEOUT_BLOCKS, "the watcher's lease does not expire");
        if fleet.chain.get_row::<Workers>(&watcher).is_suspended {
            fleet.chain.submit_worker_action(account, watcher, registration.clone()).unwrap();
        }
        fleet.run_blocks(1);
    }
    fleet.workers.insert(watcher, (account, registration));
    fleet.run_blocks(20);
    fleet.chain.get_job().claim_count == 2
}

#[test]
fn a_confirmation_after_an_expiry_does_not_wait_for_another_owners_backlog() {
    for version in WATCHER_VERSIONS {
        assert!(is_confirmed_after_expiry(EXECUTOR, version));
    }
}

/// Each of the other owner's jobs takes 60 blocks, which exceeds `base_lease_blocks` + W of [`JOB`].
#[test]
fn a_verifier_that_receives_the_bond_challenges_during_another_owners_long_jobs() {
    for version in WATCHER_VERSIONS {
        let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
        fleet.start_worker(WATCHER, Role::Executor, 1, 1);
        fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, version);
        fleet.run_blocks(20);
        fleet.chain.advance_blocks(60);
        let jobs = Vec::from_iter((0..20).map(|index| JobSpec {
            expected_steps: 60_000,
            step_limit: 60_000,
            ..fleet.create_job(index, 600)
        }));
        let authorization = Action::AuthorizeSubmitter { submitter: EXECUTOR, is_authorized: true };
        fleet.chain.apply_action(ACCOUNTS[0], authorization);
        fleet.chain.submit_owned_batch(EXECUTOR, &jobs, &ACCOUNTS[..1]);
        for round_index in 0..10 {
            if round_index == 3 {
                fleet.add_funds(ACCOUNTS[0], 500);
            }
            fleet.answer_tasks();
            fleet.chain.advance_blocks(60);
        }
        assert_eq!(fleet.chain.get_job().claim_count, 2);
        assert!(fleet.count_settled_jobs() > 1);
    }
}

/// The other owner's jobs have no executor, so the verifier makes their first claims.
fn is_challenged_during_first_claims(watcher_count: usize, version: u32) -> bool {
    let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
    (0..watcher_count).for_each(|_| _ = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, version));
    fleet.submit_batch(EXECUTOR, &[300; 200], &ACCOUNTS[..1], 1);
    fleet.run_blocks(30);
    fleet.add_funds(ACCOUNTS[0], 500);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    fleet.chain.get_job().claim_count == 2
}

#[test]
fn a_verifiers_first_claims_leave_it_the_bond_for_a_challenge() {
    for version in WATCHER_VERSIONS {
        assert!(is_challenged_during_first_claims(1, version));
        assert!(is_challenged_during_first_claims(8, version));
    }
}

#[test]
fn a_deferred_challenge_precedes_its_owners_first_claims_which_then_continue() {
    for version in WATCHER_VERSIONS {
        for watcher_count in [1, 2, 8] {
            let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
            (0..watcher_count)
                .for_each(|_| _ = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, version));
            fleet.submit_batch(SUBMITTER, &[300; 200], &ACCOUNTS[..1], 1);
            fleet.run_blocks(60);
            fleet.add_funds(ACCOUNTS[0], 500);
            while fleet.chain.get_job().settlement.is_none() {
                assert!(fleet.chain.height < TIMEOUT_BLOCKS, "watcher_count is {watcher_count}");
                fleet.run_blocks(1);
            }
            assert_eq!(fleet.chain.get_job().claim_count, 2);
            let settled_count = fleet.count_settled_jobs();
            fleet.run_blocks(40);
            assert!(fleet.count_settled_jobs() > settled_count, "watcher_count is {watcher_count}");
        }
    }
}

/// [`SUBMITTER`] has `large_count` lies that the verifier cannot fund, and then 4 that it can. The
/// watcher answers every `period_blocks`. Returns the number of challenges after `period_count`
/// periods of another owner's backlog.
fn count_funded_challenges(large_count: usize, period_blocks: u64, period_count: usize) -> usize {
    let mut fleet = Fleet::new(&[700]);
    let bonds = [vec![LARGE_BOND; large_count], vec![SMALL_BOND; 4]].concat();
    fleet.chain.apply_action(
        EXECUTOR,
        create_registration(Role::Executor, bonds.len() as u32, bonds.len() as u32),
    );
    fleet.submit_batch(SUBMITTER, &bonds, &ACCOUNTS[..1], 1);
    fleet.run_blocks(1);
    for job in (0..bonds.len()).map(get_job_id) {
        fleet.chain.apply_action(EXECUTOR, create_job_claim(job, RIGHT_PAYOUT + 1));
    }
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    // The backlog stays unclaimable, so it locks no funds of the verifier.
    start_busy_executor(&mut fleet, WATCHER);
    fleet.submit_batch(EXECUTOR, &vec![SMALL_BOND; period_count], &ACCOUNTS[..1], 1);
    fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 3);
    for _ in 0..period_count {
        fleet.chain.advance_blocks(period_blocks);
        fleet.answer_tasks();
    }
    let small_jobs = (large_count..bonds.len()).map(get_job_id);
    small_jobs.filter(|job| fleet.chain.get_row::<Jobs>(job).claim_count == 2).count()
}

#[test]
fn unfunded_challenges_block_no_other_job_of_their_owner() {
    for large_count in [1, 3, 6] {
        assert_eq!(count_funded_challenges(large_count, 1, 200), 4, "large_count is {large_count}");
    }
}

#[test]
fn unfunded_challenges_delay_no_other_job_until_their_leases_are_late() {
    assert_eq!(count_funded_challenges(12, 1, 64), 4);
}

#[test]
fn more_unfunded_challenges_than_one_block_passes_over_hide_no_funded_one() {
    assert_eq!(count_funded_challenges(2 * PASS_BUDGET, 1, 100), 4);
}

/// The search for a funded job finds none, and the honest claims need no funds.
#[test]
fn confirmations_against_a_lien_continue_after_a_pending_challenge() {
    for job_count in [8, 4 * PASS_BUDGET] {
        let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
        fleet.chain.is_audited = job_count == 8;
        let slot_count = job_count as u32;
        fleet
            .chain
            .apply_action(EXECUTOR, create_registration(Role::Executor, slot_count, slot_count));
        let batch = fleet.submit_batch(SUBMITTER, &vec![800; job_count], &ACCOUNTS[..1], 1);
        fleet.run_blocks(1);
        for index in 0..slot_count {
            fleet
                .chain
                .apply_action(EXECUTOR, create_job_claim(JobId { batch, index }, RIGHT_PAYOUT));
        }
        fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 3);
        // After the block of the first lease, the lie and each of 8 confirmations take 2 blocks.
        fleet.run_blocks(1 + 2 * 9);
        for index in 0..8 {
            assert_eq!(
                fleet.chain.get_row::<Jobs>(&JobId { batch, index }).claim_count,
                2,
                "job {index} of {job_count}"
            );
        }
    }
}

/// Until its watcher lists it, a late lease may be that of a slow job.
#[test]
fn only_a_lease_that_its_own_watcher_lists_is_omitted_from_the_load() {
    let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
    let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 3);
    let chain = &mut fleet.chain;
    while chain.get_job_state(JOB).list_late_leases().is_empty() {
        assert!(chain.height < TIMEOUT_BLOCKS, "the watcher's lease does not become late");
        chain.advance_blocks(1);
    }
    let create_action = |pending_jobs| Action::RegisterWatcher {
        slot_count: 2,
        core_count: 2,
        machine_version: 3,
        pending_jobs,
    };
    let result =
        chain.submit_action(WATCHER, create_action(vec![JOB; limits::MAX_SLOT_COUNT as usize + 1]));
    assert!(matches!(result, Err(Refusal::OutOfRange { .. })), "{result:?}");
    let action = create_action(vec![JOB, get_job_id(7), JOB]);
    chain.apply_action(WATCHER, action.clone());
    assert!(chain.list_rows::<UnfundedLoads>(&()).is_empty());
    chain.submit_worker_action(ACCOUNTS[0], watcher, action).unwrap();
    assert_eq!(chain.get_row::<UnfundedLoads>(&(Pool::Watchers(ACCOUNTS[0]), SUBMITTER)), 4000);
    chain.advance_to_height(
        chain.get_job_state(JOB).list_late_leases()[0].lease.deadline_height + 10,
    );
    assert!(chain.list_rows::<UnfundedLoads>(&()).is_empty());
}

/// An unfunded challenge's lease expires between any two leases of its owner. The funded jobs get
/// half of that owner's leases, which is one in 4 periods.
#[test]
fn repeated_leases_of_unfunded_challenges_alternate_with_their_owners_other_jobs() {
    assert_eq!(count_funded_challenges(6, 50, 48), 4);
}

/// The watcher registers for each pending challenge, and again after each late lease.
#[test]
fn registrations_during_pending_challenges_cost_less_than_the_first_one() {
    let mut fleet = Fleet::new(&[50]);
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 8, 8));
    fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 8], &ACCOUNTS[..1], 1);
    fleet.run_blocks(1);
    for job in (0..8).map(get_job_id) {
        fleet.chain.apply_action(EXECUTOR, create_job_claim(job, RIGHT_PAYOUT + 1));
    }
    let initial_balance = fleet.chain.get_account(ACCOUNTS[0]).balance;
    let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1000, 3);
    let balance = fleet.chain.get_account(ACCOUNTS[0]).balance;
    fleet.run_blocks(40);
    assert!(fleet.chain.get_row::<SuspensionCounts>(&watcher) > 1);
    let fees = balance - fleet.chain.get_account(ACCOUNTS[0]).balance;
    assert!(fees < initial_balance - balance, "the registrations cost {fees}");
}

#[test]
fn a_watchers_registration_pays_for_added_slots_and_late_leases() {
    let mut fleet = Fleet::new(&[]);
    let register_watcher = |chain: &mut TestChain, slot_count| {
        let balance = chain.get_account(WATCHER).balance;
        chain.apply_action(WATCHER, create_registration(Role::Watcher, slot_count, slot_count));
        balance - chain.get_account(WATCHER).balance
    };
    let rules = fleet.chain.genesis.parameters;
    let base_fee = register_watcher(&mut fleet.chain, 64) - rules.compute_work_fee(128 * 64);
    let mut fees = [64, 128].map(|count| register_watcher(&mut fleet.chain, count)).to_vec();
    fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 32], &[WATCHER], 1);
    fleet.chain.advance_blocks(30);
    fees.extend([128; 2].map(|count| register_watcher(&mut fleet.chain, count)));
    assert_eq!(fees, [0, 64, 32, 0].map(|count| base_fee + rules.compute_work_fee(128 * count)));
}
