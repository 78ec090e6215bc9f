//! Jobs that wait for funds or for a fit worker hold up no other job, and bonds never deadlock (S5, P10).

mod endless_jobs;
mod equal_loads;
mod fleet;
mod interference;
mod simulation;
mod understated_times;
mod unserved;
mod verifiers;

use super::support::*;
use crate::scheduler::queues::DEEP_SEARCH_LENGTH;
use crate::schema::Shares;
use fleet::*;

const ACCOUNTS: [AccountId; 2] = [get_sybil(0), get_sybil(1)];
const TIMEOUT_BLOCKS: u64 = 300;

/// Asserts that `expected_count` jobs of `scenario` settle.
#[track_caller]
fn assert_stall_ends(expected_count: usize, scenario: impl Fn() -> Fleet) {
    let mut fleet = scenario();
    fleet.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(fleet.count_settled_jobs(), expected_count);
}

fn is_claimable(fleet: &Fleet, job: JobId) -> bool {
    fleet.chain.get_job_state(job).schedule.is_claimable
}

/// Returns an executor that holds the lease of another owner's long job, and never claims it.
fn start_busy_executor(fleet: &mut Fleet, account: AccountId) {
    let id = fleet.start_worker(account, Role::Executor, 1, 1);
    fleet.workers.remove(&id);
    let job = fleet.create_job(0, SMALL_BOND);
    let job = JobSpec { expected_steps: 1_000_000, step_limit: 1_000_000, ..job };
    fleet.chain.submit_owned_batch(EXECUTOR, &[job], &[]);
    fleet.run_blocks(1);
    assert_eq!(fleet.chain.list_tasks(id).len(), 1);
}

#[test]
fn the_verifier_claims_a_job_that_no_executor_can_fund() {
    let mut fleet = Fleet::new(&[1000]);
    (0..2).for_each(|_| _ = fleet.start_worker(ACCOUNTS[0], Role::Executor, 16, 1));
    fleet.start_worker(WATCHER, Role::Watcher, 8, 1);
    fleet.submit_batch(SUBMITTER, &[LARGE_BOND, SMALL_BOND, SMALL_BOND], &[WATCHER], 1);
    fleet.run_blocks(16);
    assert!(is_claimable(&fleet, JOB));
    fleet.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(fleet.count_settled_jobs(), 3);
}

#[test]
fn an_unfundable_job_blocks_no_job_that_once_had_no_executor() {
    assert_stall_ends(2, || {
        let mut fleet = Fleet::new(&[500]);
        fleet.submit_batch(SUBMITTER, &[LARGE_BOND, SMALL_BOND, SMALL_BOND], &[], 1);
        fleet.run_blocks(15);
        fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
        fleet
    });
}

#[test]
fn the_row_of_a_share_ends_with_its_last_queued_job() {
    for is_aborted in [false, true] {
        let mut fleet = Fleet::new(&[500]);
        fleet.start_worker(WATCHER, Role::Watcher, 8, 1);
        fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 2], &[WATCHER], 1);
        fleet.run_blocks(1);
        let create_abort = |job_count| Action::AbortJobs { batch: 0, first_index: 0, job_count };
        fleet.chain.apply_action(SUBMITTER, create_abort(1));
        assert!(!fleet.chain.list_rows::<Shares>(&()).is_empty());
        if is_aborted {
            fleet.chain.apply_action(SUBMITTER, create_abort(2));
        }
        fleet.run_blocks(TIMEOUT_BLOCKS);
        assert_eq!(fleet.chain.list_rows::<Shares>(&()).len(), 0);
    }
}

#[test]
fn a_credit_to_an_executors_account_restarts_the_queue() {
    assert_stall_ends(2, || {
        let mut fleet = Fleet::new(&[500]);
        fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
        fleet.submit_batch(SUBMITTER, &[LARGE_BOND; 2], &[], 1);
        fleet.run_blocks(15);
        fleet.add_funds(ACCOUNTS[0], 10_000);
        fleet
    });
}

/// The busy executor's account can fund the first job's bond only in the second case.
#[test]
fn a_busy_executor_keeps_no_job_from_an_idle_one_or_from_the_verifier() {
    for balance in [LARGE_BOND, 100 * LARGE_BOND] {
        assert_stall_ends(3, || {
            let mut fleet = Fleet::new(&[balance + 6500, 500]);
            start_busy_executor(&mut fleet, ACCOUNTS[0]);
            fleet.start_worker(ACCOUNTS[1], Role::Executor, 1, 1);
            fleet.start_worker(WATCHER, Role::Watcher, 8, 1);
            fleet.submit_batch(
                SUBMITTER,
                &[10 * LARGE_BOND, SMALL_BOND, SMALL_BOND],
                &[WATCHER],
                1,
            );
            fleet
        });
    }
}

#[test]
fn a_batch_of_a_later_machine_version_blocks_neither_pool() {
    for (executor_version, watcher_version) in [(gerdt_vm::MACHINE_VERSION, 1), (1, 1)] {
        assert_stall_ends(2, || {
            let mut fleet = Fleet::new(&[]);
            fleet.start_worker(EXECUTOR, Role::Executor, 1, executor_version);
            fleet.start_worker(WATCHER, Role::Watcher, 8, watcher_version);
            fleet.submit_batch(SUBMITTER, &[SMALL_BOND], &[WATCHER], gerdt_vm::MACHINE_VERSION);
            fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 2], &[WATCHER], 1);
            fleet
        });
    }
}

/// The large jobs wait for the busy executor, or have no executor at all.
#[test]
fn more_waiting_jobs_than_one_block_passes_over_hide_no_later_job() {
    for has_busy_executor in [false, true] {
        let mut fleet = Fleet::new(&[500]);
        fleet.chain.is_audited = false;
        if has_busy_executor {
            start_busy_executor(&mut fleet, WATCHER);
        }
        let bonds = [vec![LARGE_BOND; 5 * DEEP_SEARCH_LENGTH], vec![SMALL_BOND; 2]].concat();
        fleet.submit_batch(SUBMITTER, &bonds, &[], 1);
        fleet.run_blocks(15);
        fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
        fleet.run_blocks(15);
        let jobs = fleet.chain.list_rows::<Jobs>(&());
        assert_eq!(jobs.iter().filter(|(_, job)| job.claim_count > 0).count(), 2);
    }
}

/// The idle executor ranks first, and reads as many jobs as a search may in every block.
#[test]
fn an_executor_without_funds_delays_no_lease_of_another() {
    let mut fleet = Fleet::new(&[0]);
    fleet.chain.is_audited = false;
    fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
    let id = fleet.start_worker(EXECUTOR, Role::Executor, 1, 1);
    fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 2 * DEEP_SEARCH_LENGTH], &[], 1);
    for job in (0..8).map(get_job_id) {
        fleet.chain.advance_blocks(1);
        fleet
            .chain
            .submit_worker_action(EXECUTOR, id, create_job_claim(job, RIGHT_PAYOUT))
            .unwrap();
    }
}

#[test]
fn jobs_that_wait_for_an_executors_returning_bonds_stay_exclusive() {
    let mut fleet = Fleet::new(&[LARGE_BOND + 10]);
    fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
    fleet.start_worker(WATCHER, Role::Watcher, 8, 1);
    fleet.submit_batch(SUBMITTER, &[LARGE_BOND; 10], &[WATCHER], 1);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(fleet.count_settled_jobs(), 10);
    assert_eq!(fleet.chain.list_rows::<ExecutionCounts>(&()), []);
}

#[test]
fn a_verifier_without_one_batchs_bond_verifies_both_batches() {
    assert_stall_ends(4, || {
        let mut fleet = Fleet::new(&[700]);
        fleet.start_worker(EXECUTOR, Role::Executor, 1, 1);
        fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
        for bond in [LARGE_BOND, SMALL_BOND] {
            fleet.submit_batch(SUBMITTER, &[bond; 2], &ACCOUNTS[..1], 1);
        }
        fleet
    });
}

#[test]
fn two_verifiers_whose_bonds_are_on_different_jobs_verify_both() {
    assert_stall_ends(2, || {
        let mut fleet = Fleet::new(&[LARGE_BOND; 2]);
        fleet.start_worker(EXECUTOR, Role::Executor, 1, 1);
        fleet.submit_batch(SUBMITTER, &[LARGE_BOND; 2], &ACCOUNTS, 1);
        fleet.run_blocks(8);
        for (index, account) in ACCOUNTS.into_iter().enumerate() {
            fleet.chain.apply_action(account, create_job_claim(get_job_id(index), RIGHT_PAYOUT));
            fleet.start_worker(account, Role::Watcher, 8, 1);
        }
        fleet
    });
}

#[test]
fn accounts_that_execute_each_others_batches_verify_their_own() {
    assert_stall_ends(8, || {
        let mut fleet = Fleet::new(&[LARGE_BOND + 10; 2]);
        for (owner, account) in [SUBMITTER, EXECUTOR].into_iter().zip(ACCOUNTS) {
            fleet.start_worker(account, Role::Executor, 1, 1);
            fleet.start_worker(account, Role::Watcher, 8, 1);
            fleet.submit_batch(owner, &[LARGE_BOND; 4], &[account], 1);
        }
        fleet
    });
}

#[test]
fn owners_whose_funds_are_all_in_escrow_verify_each_others_batches() {
    assert_stall_ends(2, || {
        let mut fleet = Fleet::new(&[1000; 2]);
        fleet.start_worker(EXECUTOR, Role::Executor, 1, 1);
        for (owner, verifier) in ACCOUNTS.into_iter().zip(ACCOUNTS.into_iter().rev()) {
            fleet.start_worker(verifier, Role::Watcher, 1, 1);
            fleet.submit_batch(owner, &[SMALL_BOND], &[verifier], 1);
        }
        fleet
    });
}

#[test]
fn a_key_that_changes_its_role_or_account_gets_no_second_run_of_a_job() {
    for (account, role) in [(EXECUTOR, Role::Executor), (ACCOUNTS[0], Role::Watcher)] {
        let mut fleet = Fleet::new(&[10_000]);
        let id = fleet.start_worker(WATCHER, Role::Watcher, 1, 1);
        fleet.submit_batch(SUBMITTER, &[SMALL_BOND], &[ACCOUNTS[0], WATCHER], 1);
        fleet.run_blocks(3);
        let departure = create_registration(Role::Watcher, 0, 0);
        fleet.chain.submit_worker_action(WATCHER, id, departure).unwrap();
        let registration = create_registration(role, 1, 1);
        fleet.chain.add_worker(account, id, registration.clone());
        fleet.chain.advance_blocks(1);
        let schedule = fleet.chain.get_job_state(JOB).schedule;
        assert_eq!(schedule.list_leases().filter(|(_, held)| held.lease.worker == id).count(), 1);

        fleet.workers.insert(id, (account, registration));
        fleet.start_worker(WATCHER, Role::Watcher, 1, 1);
        fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
        fleet.run_blocks(TIMEOUT_BLOCKS);
        assert_eq!(fleet.count_settled_jobs(), 1);
    }
}

/// 2,000 executors are idle and unfunded, and each job has a smaller bond than the one before.
#[test]
fn the_time_of_a_block_does_not_grow_with_the_jobs_that_wait_for_funds() {
    let [few_us, many_us] = [2, 16].map(|batch_count| {
        let mut fleet = Fleet::new(&[0; 2000]);
        fleet.chain.is_audited = false;
        start_busy_executor(&mut fleet, WATCHER);
        (0..2000).for_each(|index| _ = fleet.start_worker(get_sybil(index), Role::Executor, 1, 1));
        let bonds = Vec::from_iter((0..DEEP_SEARCH_LENGTH as u64).map(|index| LARGE_BOND - index));
        (0..batch_count).for_each(|_| _ = fleet.submit_batch(SUBMITTER, &bonds, &[], 1));
        let chain = &mut fleet.chain;
        chain.height =
            chain.height.next_multiple_of(crate::scheduler::matching::SEARCH_PERIOD_BLOCKS);
        let block = chain.create_block(chain.get_proposer(), ALL_DRAINED, Vec::new());
        let state = MeteredState::new(&chain.state);
        let changes = crate::apply_block(&chain.genesis, &state, &block).unwrap();
        let time_us = state.compute_time_us(&changes);
        chain.commit_block(changes);
        assert!(chain.list_rows::<Workers>(&()).iter().all(|(_, worker)| !worker.is_suspended));
        time_us
    });
    assert!(many_us < few_us + few_us / 10, "a block takes {few_us} µs and {many_us} µs");
}
