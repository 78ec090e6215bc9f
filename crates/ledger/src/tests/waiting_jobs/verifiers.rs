//! No backlog, stopped watcher or absent verifier keeps a verifier without a balance from a job (P10).

use super::*;

const VERIFIER: AccountId = ACCOUNTS[0];

/// Returns a fleet without workers, in which [`EXECUTOR`] has lied on the first `job_count` jobs.
fn create_false_claims(job_count: usize, verifiers: &[AccountId]) -> Fleet {
    let mut fleet = Fleet::new(&[0]);
    let slot_count = job_count as u32;
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, slot_count, slot_count));
    fleet.submit_batch(SUBMITTER, &vec![LARGE_BOND; job_count], verifiers, 1);
    fleet.run_blocks(1);
    for job in (0..job_count).map(get_job_id) {
        fleet.chain.apply_action(EXECUTOR, create_job_claim(job, RIGHT_PAYOUT + 1));
    }
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    fleet
}

#[test]
fn a_confirmation_after_an_expiry_waits_for_no_owners_backlog() {
    for backlog_owner in [SUBMITTER, EXECUTOR] {
        let mut fleet = Fleet::new(&[0]);
        fleet.start_worker(WATCHER, Role::Executor, 1, 1);
        let watcher = fleet.start_worker(VERIFIER, Role::Watcher, 1, 1);
        let (account, registration) = fleet.workers.remove(&watcher).unwrap();
        fleet.submit_batch(SUBMITTER, &[LARGE_BOND], &[account], 1);
        fleet.run_blocks(1);
        fleet.submit_batch(backlog_owner, &[SMALL_BOND; 100], &[account], 1);
        while fleet.chain.get_job_state(JOB).schedule.runs[1].expiry_count == 0 {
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
}

#[test]
fn a_second_watcher_challenges_after_the_first_releases_the_slot_and_stops() {
    let mut fleet = create_false_claims(1, &[VERIFIER]);
    let watcher = fleet.start_worker(VERIFIER, Role::Watcher, 1, 1);
    fleet.workers.remove(&watcher);
    fleet.run_blocks(3);
    let release = Action::ReleaseSlots { jobs: vec![JOB] };
    fleet.chain.submit_worker_action(VERIFIER, watcher, release).unwrap();
    fleet.start_worker(VERIFIER, Role::Watcher, 1, 1);
    fleet.run_blocks(20);
    assert_eq!(fleet.chain.get_job().claim_count, 2);
}

/// Each of the other owner's jobs takes 60 blocks, which exceeds `base_lease_blocks` + W of [`JOB`].
#[test]
fn a_verifier_challenges_between_another_owners_long_jobs() {
    let mut fleet = create_false_claims(1, &[VERIFIER]);
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    let create_job = |index| JobSpec {
        expected_steps: 60_000,
        step_limit: 60_000,
        ..fleet.create_job(index, SMALL_BOND)
    };
    let jobs = Vec::from_iter((0..20).map(create_job));
    fleet.chain.submit_owned_batch(EXECUTOR, &jobs, &[VERIFIER]);
    fleet.start_worker(VERIFIER, Role::Watcher, 1, 1);
    for _ in 0..10 {
        fleet.answer_tasks();
        fleet.chain.advance_blocks(60);
    }
    assert_eq!(fleet.chain.get_job().claim_count, 2);
    assert!(fleet.count_settled_jobs() > 1);
}

/// The backlog has no executor, so the verifier makes its first claims.
#[test]
fn a_challenge_and_a_backlog_of_first_claims_both_proceed() {
    for (backlog_owner, watcher_count) in
        [(SUBMITTER, 1), (SUBMITTER, 8), (EXECUTOR, 1), (EXECUTOR, 8)]
    {
        let mut fleet = create_false_claims(1, &[VERIFIER]);
        fleet.chain.is_audited = false;
        fleet.submit_batch(backlog_owner, &[300; 200], &[VERIFIER], 1);
        (0..watcher_count).for_each(|_| _ = fleet.start_worker(VERIFIER, Role::Watcher, 1, 1));
        fleet.run_blocks(10);
        assert_eq!(fleet.chain.get_job().claim_count, 2);
        fleet.run_blocks(100);
        assert_eq!(fleet.chain.get_job().settlement.unwrap().payout, Amount(RIGHT_PAYOUT));
        assert!(fleet.count_settled_jobs() > 1);
    }
}

#[test]
fn one_bond_stops_every_lie_of_a_batch_whose_second_verifier_is_offline() {
    let mut fleet = create_false_claims(3, &[VERIFIER, WATCHER]);
    fleet.start_worker(VERIFIER, Role::Watcher, 1, 1);
    fleet.run_blocks(100);
    let jobs = fleet.chain.list_rows::<Jobs>(&()).into_iter();
    assert_eq!(Vec::from_iter(jobs.map(|(_, job)| job.eliminated_claim_count)), [1; 3]);
    fleet.start_worker(WATCHER, Role::Watcher, 8, 1);
    fleet.run_blocks(100);
    assert_eq!(fleet.count_settled_jobs(), 3);
    assert_eq!(fleet.chain.get_account(VERIFIER).slashed, Amount::ZERO);
}
