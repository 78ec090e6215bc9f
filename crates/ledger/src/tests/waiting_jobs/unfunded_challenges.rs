//! A verifier lacks the bond of [`JOB`], and also serves the owner [`EXECUTOR`] (S8).
//!
//! The owner of [`JOB`] has the lower key, which wins a tie of equal loads.

use super::*;

#[test]
#[should_panic(expected = "known issue unfunded-challenge-blocks-other-owner")]
fn an_unfunded_challenge_blocks_no_job_of_another_owner() {
    let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
    fleet.submit_batch(EXECUTOR, &[SMALL_BOND; 3], &ACCOUNTS[..1], 1);
    fleet.run_blocks(100);
    assert_eq!(fleet.count_settled_jobs(), 3, "known issue unfunded-challenge-blocks-other-owner");
}

#[test]
fn a_second_watcher_challenges_after_the_first_releases_the_slot_and_stops() {
    let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
    let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
    fleet.run_blocks(3);
    let release = Action::ReleaseSlots { jobs: vec![JOB] };
    fleet.chain.submit_worker_action(ACCOUNTS[0], watcher, release).unwrap();
    fleet.workers.remove(&watcher);
    fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
    fleet.add_funds(ACCOUNTS[0], 500);
    fleet.run_blocks(20);
    assert_eq!(fleet.chain.get_job().claim_count, 2);
}

#[test]
fn a_confirmation_after_an_expiry_does_not_wait_for_another_owners_backlog() {
    let mut fleet = Fleet::new(5, &[700]);
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    let watcher = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
    let (account, registration) = fleet.workers.remove(&watcher).unwrap();
    fleet.submit_batch(SUBMITTER, &[LARGE_BOND], &[account], 1);
    fleet.run_blocks(1);
    fleet.submit_batch(EXECUTOR, &[SMALL_BOND; 100], &[account], 1);
    while fleet.chain.get_job_state(JOB).runs[1].expiry_count == 0 {
        assert!(fleet.chain.height < TIMEOUT_BLOCKS, "the watcher's lease does not expire");
        if fleet.chain.get_row::<Workers>(&watcher).is_suspended {
            fleet.chain.submit_worker_action(account, watcher, registration.clone()).unwrap();
        }
        fleet.run_blocks(1);
    }
    fleet.workers.insert(watcher, (account, registration));
    fleet.run_blocks(20);
    assert_eq!(fleet.chain.get_job().claim_count, 2);
}

/// Each of the other owner's jobs takes 60 blocks, which exceeds `base_lease_blocks` + W of [`JOB`].
#[test]
fn a_verifier_that_receives_the_bond_challenges_during_another_owners_long_jobs() {
    let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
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

/// The other owner's jobs have no executor, so the verifier makes their first claims.
fn is_challenged_during_first_claims(watcher_count: usize) -> bool {
    let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
    (0..watcher_count).for_each(|_| _ = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1));
    fleet.submit_batch(EXECUTOR, &[300; 200], &ACCOUNTS[..1], 1);
    fleet.run_blocks(30);
    fleet.add_funds(ACCOUNTS[0], 500);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    fleet.chain.get_job().claim_count == 2
}

#[test]
fn a_verifiers_first_claims_leave_it_the_bond_for_a_challenge() {
    assert!(is_challenged_during_first_claims(1));
    assert!(is_challenged_during_first_claims(8));
}

#[test]
fn a_deferred_challenge_precedes_its_owners_first_claims_which_then_continue() {
    for watcher_count in [1, 2, 8] {
        let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
        (0..watcher_count).for_each(|_| _ = fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1));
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
