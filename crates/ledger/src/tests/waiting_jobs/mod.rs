//! Jobs that wait for funds or for a fit worker hold up no other job, and bonds never deadlock (S5, S8).

mod equal_loads;
mod fleet;
mod locked_bonds;
mod simulation;
mod understated_times;
mod unfunded_challenges;

use super::support::*;
use crate::scheduler::visit::PASS_BUDGET;
use crate::schema::{BatchStalls, ShareWaitStarts, WaitingOwners};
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
    fleet.chain.get_job_state(job).is_claimable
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
fn the_deposits_of_an_accounts_other_executors_do_not_count_as_funds() {
    let create_fleet = || {
        let mut fleet = Fleet::new(&[1000 + 2 * 160]);
        (0..2).for_each(|_| _ = fleet.start_worker(ACCOUNTS[0], Role::Executor, 16, 1));
        fleet.start_worker(WATCHER, Role::Watcher, 8, 1);
        fleet.submit_batch(SUBMITTER, &[LARGE_BOND, SMALL_BOND, SMALL_BOND], &[WATCHER], 1);
        fleet
    };
    assert_stall_ends(3, create_fleet);
    let mut fleet = create_fleet();
    fleet.run_blocks(1);
    assert!(is_claimable(&fleet, JOB));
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
fn the_rows_of_a_waiting_batch_end_with_its_last_job_or_the_next_free_slot() {
    for is_aborted in [false, true] {
        let mut fleet = Fleet::new(&[500]);
        fleet.start_worker(WATCHER, Role::Watcher, 8, 1);
        fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 2], &[WATCHER], 1);
        fleet.run_blocks(1);
        let create_abort = |job_count| Action::AbortJobs { batch: 0, first_index: 0, job_count };
        fleet.chain.apply_action(SUBMITTER, create_abort(1));
        assert_eq!(fleet.chain.list_rows::<BatchStalls>(&()).len(), 1);
        if is_aborted {
            fleet.chain.apply_action(SUBMITTER, create_abort(2));
        }
        fleet.run_blocks(TIMEOUT_BLOCKS);
        assert_eq!(fleet.chain.list_rows::<BatchStalls>(&()).len(), 0);
        fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
        fleet.run_blocks(1);
        assert_eq!(fleet.chain.list_rows::<WaitingOwners>(&()).len(), 0);
        assert_eq!(fleet.chain.list_rows::<ShareWaitStarts>(&()).len(), 0);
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
    for (executor_version, watcher_version) in [(2, 1), (1, 1)] {
        assert_stall_ends(2, || {
            let mut fleet = Fleet::new(&[]);
            fleet.start_worker(EXECUTOR, Role::Executor, 1, executor_version);
            fleet.start_worker(WATCHER, Role::Watcher, 8, watcher_version);
            fleet.submit_batch(SUBMITTER, &[SMALL_BOND], &[WATCHER], 2);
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
        let bonds = [vec![LARGE_BOND; 5 * PASS_BUDGET], vec![SMALL_BOND; 2]].concat();
        fleet.submit_batch(SUBMITTER, &bonds, &[], 1);
        fleet.run_blocks(15);
        fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
        fleet.run_blocks(15);
        let jobs = fleet.chain.list_rows::<Jobs>(&());
        assert_eq!(jobs.iter().filter(|(_, job)| job.claim_count > 0).count(), 2);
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

/// Returns a fleet in which [`EXECUTOR`] has lied about [`JOB`], which `verifiers` check.
fn create_false_claim(balances: &[u64], verifiers: &[AccountId]) -> Fleet {
    let mut fleet = Fleet::new(balances);
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    fleet.submit_batch(SUBMITTER, &[LARGE_BOND], verifiers, 1);
    fleet.run_blocks(1);
    fleet.chain.apply_action(EXECUTOR, create_job_claim(JOB, RIGHT_PAYOUT + 1));
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    fleet
}

#[test]
fn only_a_verifiers_confirmation_of_an_undisputed_trace_needs_no_bond() {
    let mut fleet = create_false_claim(&[0; 3], &[ACCOUNTS[0], ACCOUNTS[1], WATCHER]);
    let [challenge, confirmation] = [0, 1].map(|error| create_job_claim(JOB, RIGHT_PAYOUT + error));
    let assert_unfunded = |chain: &mut TestChain, account, action: &Action| {
        let result = chain.submit_action(account, action.clone());
        assert!(matches!(result, Err(Refusal::InsufficientFunds { .. })), "{result:?}");
    };
    assert_unfunded(&mut fleet.chain, get_sybil(2), &confirmation);
    assert_unfunded(&mut fleet.chain, ACCOUNTS[0], &challenge);
    fleet.chain.apply_action(ACCOUNTS[0], confirmation.clone());
    fleet.chain.apply_action(WATCHER, challenge);
    assert_unfunded(&mut fleet.chain, ACCOUNTS[1], &confirmation);
}

/// Returns a fleet in which the first account, with `balance` units, has confirmed a false trace.
fn create_false_confirmation(balance: u64) -> Fleet {
    let mut fleet = create_false_claim(&[balance], &[ACCOUNTS[0], WATCHER]);
    fleet.chain.apply_action(ACCOUNTS[0], create_job_claim(JOB, RIGHT_PAYOUT + 1));
    fleet
}

fn settle_right_payout(fleet: &mut Fleet) {
    fleet.start_worker(WATCHER, Role::Watcher, 1, 1);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(fleet.chain.get_job().settlement.unwrap().payout, Amount(RIGHT_PAYOUT));
}

#[test]
fn a_false_confirmation_loses_a_whole_bond_whatever_the_account_has() {
    for (balance, credit, debt_units) in [(5000, 1, 0), (0, 5000, 0), (0, 1, LARGE_BOND - 21)] {
        let mut fleet = create_false_confirmation(balance);
        fleet.add_funds(ACCOUNTS[0], credit);
        settle_right_payout(&mut fleet);
        assert_eq!(fleet.chain.get_account(ACCOUNTS[0]).slashed, Amount::from_units(LARGE_BOND));
        let statement = fleet.chain.load_statement(ACCOUNTS[0]);
        assert_eq!(statement.get_total(EntryKind::Debt).0 / 100, debt_units);
        assert_eq!(statement.get_total(EntryKind::UnrecordedIn), Amount::from_units(credit));
    }
}

#[test]
fn a_false_confirmation_from_an_empty_account_loses_a_whole_bond() {
    let mut fleet = create_false_confirmation(0);
    let old_balance = fleet.chain.get_account(ACCOUNTS[0]).balance;
    settle_right_payout(&mut fleet);
    assert_eq!(fleet.chain.get_account(ACCOUNTS[0]).slashed.0.div_ceil(100), LARGE_BOND);
    fleet.add_funds(ACCOUNTS[0], LARGE_BOND);
    assert_eq!(fleet.chain.get_account(ACCOUNTS[0]).balance, old_balance);
    assert_eq!(fleet.chain.list_rows::<Debts>(&()), []);
}

#[test]
#[should_panic(expected = "known issue unbonded-confirmation-is-free")]
fn a_false_confirmation_from_an_abandoned_account_leaves_no_debt() {
    let mut fleet = create_false_confirmation(0);
    settle_right_payout(&mut fleet);
    let debts = fleet.chain.list_rows::<Debts>(&());
    assert_eq!(debts, [], "known issue unbonded-confirmation-is-free");
}

/// The verifier's funds are in its executor's deposit, and return before or after the elimination.
#[test]
fn a_verifier_cannot_withdraw_returning_funds_after_a_false_confirmation() {
    for is_eliminated in [false, true] {
        let mut fleet = create_false_claim(&[LARGE_BOND], &[ACCOUNTS[0], WATCHER]);
        let slot_count = LARGE_BOND as u32 / 10;
        let worker = fleet.start_worker(ACCOUNTS[0], Role::Executor, slot_count, 1);
        fleet.workers.remove(&worker);
        fleet.chain.apply_action(ACCOUNTS[0], create_job_claim(JOB, RIGHT_PAYOUT + 1));
        let surplus = fleet.chain.get_account(ACCOUNTS[0]).balance;
        if is_eliminated {
            settle_right_payout(&mut fleet);
        }
        let drain = create_registration(Role::Executor, 0, 0);
        fleet.chain.submit_worker_action(ACCOUNTS[0], worker, drain).unwrap();
        let transfer = Action::Transfer { recipient: SUBMITTER, amount: surplus + Amount(1) };
        let result = fleet.chain.submit_action(ACCOUNTS[0], transfer);
        assert!(matches!(result, Err(Refusal::InsufficientFunds { .. })), "{result:?}");
        if !is_eliminated {
            settle_right_payout(&mut fleet);
        }
        assert_eq!(fleet.chain.get_account(ACCOUNTS[0]).balance, surplus);
    }
}

#[test]
fn a_verifier_with_a_debt_confirms_nothing_until_it_has_paid() {
    let mut fleet = create_false_claim(&[0], &[ACCOUNTS[0], WATCHER]);
    fleet.chain.apply_action(ACCOUNTS[0], create_job_claim(JOB, RIGHT_PAYOUT + 1));
    let batch = fleet.submit_batch(SUBMITTER, &[LARGE_BOND], &ACCOUNTS[..1], 1);
    fleet.start_worker(EXECUTOR, Role::Executor, 1, 1);
    settle_right_payout(&mut fleet);
    let confirmation = create_job_claim(JobId { batch, index: 0 }, RIGHT_PAYOUT);
    let result = fleet.chain.submit_action(ACCOUNTS[0], confirmation.clone());
    assert!(matches!(result, Err(Refusal::InsufficientFunds { .. })), "{result:?}");
    fleet.add_funds(ACCOUNTS[0], LARGE_BOND);
    fleet.chain.apply_action(ACCOUNTS[0], confirmation);
    fleet.run_blocks(1);
    assert!(fleet.chain.get_row::<Jobs>(&JobId { batch, index: 0 }).settlement.is_some());
    fleet
        .chain
        .apply_action(ACCOUNTS[0], Action::Transfer { recipient: WATCHER, amount: Amount(1) });
}

/// The verifier's executor could lease another owner's jobs for far longer than the test runs.
#[test]
fn a_verifiers_leases_leave_it_the_bond_for_a_challenge() {
    let mut fleet = create_false_claim(&[LARGE_BOND + 160], &ACCOUNTS[..1]);
    fleet.start_worker(ACCOUNTS[0], Role::Executor, 16, 1);
    fleet.submit_batch(EXECUTOR, &[SMALL_BOND; 200], &[], 1);
    fleet.run_blocks(10);
    fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
    fleet.run_blocks(50);
    assert_eq!(fleet.chain.get_job().claim_count, 2);
}

#[test]
fn a_challenge_that_the_verifier_cannot_fund_holds_its_watcher_for_one_lease() {
    let mut fleet = create_false_claim(&[700], &ACCOUNTS[..1]);
    fleet.start_worker(WATCHER, Role::Executor, 1, 1);
    fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
    fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 3], &ACCOUNTS[..1], 1);
    fleet.run_blocks(100);
    assert_eq!(fleet.count_settled_jobs(), 3);
    fleet.add_funds(ACCOUNTS[0], 500);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(fleet.count_settled_jobs(), 4);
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
        let runs = fleet.chain.get_job_state(JOB).runs;
        assert_eq!(runs.iter().filter(|run| run.stage.get_worker() == Some(id)).count(), 1);

        fleet.workers.insert(id, (account, registration));
        fleet.start_worker(WATCHER, Role::Watcher, 1, 1);
        fleet.start_worker(ACCOUNTS[0], Role::Watcher, 1, 1);
        fleet.run_blocks(TIMEOUT_BLOCKS);
        assert_eq!(fleet.count_settled_jobs(), 1);
    }
}

/// Each account has exactly two bonds when its watcher pauses, which suspends it.
#[test]
fn leases_and_confirmations_leave_a_watcher_the_fee_of_its_registration() {
    for is_executor in [false, true] {
        let mut fleet = Fleet::new(&[2 * LARGE_BOND; 2]);
        for (account, owner) in ACCOUNTS.into_iter().zip([SUBMITTER, WATCHER]) {
            fleet.start_worker(account, Role::Watcher, 8, 1);
            fleet.start_worker(if is_executor { account } else { EXECUTOR }, Role::Executor, 1, 1);
            let verifiers = if is_executor { &[account][..] } else { &ACCOUNTS };
            fleet.submit_batch(owner, &[LARGE_BOND; 2], verifiers, 1);
        }
        let running_workers = fleet.workers.clone();
        fleet.workers.retain(|id, _| fleet.chain.get_row::<Workers>(id).role == Role::Executor);
        for account in ACCOUNTS {
            let excess =
                fleet.chain.get_account(account).balance - Amount::from_units(2 * LARGE_BOND);
            let amount = excess - Amount(1);
            fleet.chain.apply_action(account, Action::Transfer { recipient: SUBMITTER, amount });
        }
        fleet.run_blocks(8);
        for (batch, account) in (0..).zip(ACCOUNTS).filter(|_| !is_executor) {
            for job in [0, 1].map(|index| JobId { batch, index }) {
                fleet.chain.apply_action(account, create_job_claim(job, RIGHT_PAYOUT));
            }
        }
        fleet.run_blocks(100);
        fleet.workers = running_workers;
        fleet.run_blocks(TIMEOUT_BLOCKS);
        assert_eq!(fleet.count_settled_jobs(), 4, "is_executor is {is_executor}");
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
        let bonds = Vec::from_iter((0..PASS_BUDGET as u64).map(|index| LARGE_BOND - index));
        (0..batch_count).for_each(|_| _ = fleet.submit_batch(SUBMITTER, &bonds, &[], 1));
        let chain = &mut fleet.chain;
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
