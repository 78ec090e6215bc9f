//! Attacks on leases and windows under the production parameters, with 100 validators and jobs of
//! 20 minutes. Each is bounded, or priced in proportion (P6-P9).

use super::{Fault, PLANTED_FAULT, support::*};
use crate::scheduler::matching::{
    JOB_BUDGET, SEARCH_PERIOD_BLOCKS, SHARE_BUDGET, SKIP_BUDGET, SUSPENSION_DIVISOR,
};
use crate::schema::ChainStates;

const JOB_STEPS: u64 = 1_000_000_000_000;
const JOB_BLOCKS: u64 = 3000;
const JOB_RATE: Option<u64> = Some(JOB_STEPS.div_ceil(1200));
const SUSPENSION_COUNT: usize = SKIP_BUDGET / SUSPENSION_DIVISOR;
const HOUR_BLOCKS: u64 = 9000;
const OUTSIDER: AccountId = get_sybil(0);

/// Creates a chain with `executor_count` one-core executors, whose accounts follow [`OUTSIDER`].
fn create_chain(executor_count: usize, watch_cores: u64) -> (TestChain, Hash) {
    create_chain_with_rules(executor_count, Parameters { watch_cores, ..Parameters::default() })
}

fn create_chain_with_rules(executor_count: usize, parameters: Parameters) -> (TestChain, Hash) {
    let mut chain = TestChain::new(Genesis {
        parameters,
        validators: create_validators(100),
        ..create_genesis(executor_count + 1)
    });
    chain.is_audited = false;
    let elf = create_program(10);
    chain.apply_action(SUBMITTER, create_upload(&elf));
    for index in 1..=executor_count {
        chain.apply_action(get_sybil(index), create_registration(Role::Executor, 16, 1));
    }
    (chain, hash_program(&elf))
}

fn create_night(program: Hash, job_count: usize) -> Vec<JobSpec> {
    let create_job = |index| JobSpec {
        expected_steps: JOB_STEPS,
        ..create_job_spec(index, program, 2 * JOB_STEPS)
    };
    (0..job_count).map(create_job).collect()
}

/// Returns jobs that are declared as 200 s, and that no executor finishes.
fn create_endless_jobs(program: Hash, job_count: usize) -> Vec<JobSpec> {
    let create_job = |index| JobSpec {
        limit: Amount::ZERO,
        expected_steps: 0,
        ..create_job_spec(index, program, 400_000_000_000)
    };
    (0..job_count).map(create_job).collect()
}

fn create_night_trace(payout: u64) -> Trace {
    create_synthetic_trace(JOB_STEPS, (2 * JOB_STEPS).div_ceil(1024), payout)
}

/// Ends `block_count` blocks in which suspended workers register again, and the executors other
/// than [`OUTSIDER`] claim each job of `batch` after 20 minutes.
fn run_executors(chain: &mut TestChain, batch: BatchNumber, block_count: u64) {
    for _ in 0..block_count / 50 {
        chain.advance_blocks(50);
        for (id, worker) in chain.list_rows::<Workers>(&()) {
            if worker.is_suspended && worker.slot_count > 0 {
                chain.apply_action(
                    id,
                    create_registration(worker.role, worker.slot_count, worker.core_count),
                );
            }
        }
        for ((id, job, _), task) in chain.list_rows::<Tasks>(&()) {
            if matches!(task, Task::Execute { assigned_height, .. } if assigned_height + JOB_BLOCKS <= chain.height)
                && (job.batch == batch && id != OUTSIDER)
            {
                _ = chain.submit_action(id, create_claim(job, &create_night_trace(5)));
            }
        }
    }
}

fn count_claimed_jobs(chain: &TestChain, batch: BatchNumber) -> usize {
    chain.list_rows::<Jobs>(&batch).iter().filter(|(_, job)| job.claim_count > 0).count()
}

/// Alone, the 40 jobs take 40 minutes.
#[test]
fn endless_jobs_of_a_served_owner_keep_only_half_of_the_executors() {
    let (mut chain, program) = create_chain(20, 40);
    chain.submit_owned_batch(OUTSIDER, &create_endless_jobs(program, 20), &[]);
    run_executors(&mut chain, 1, 1000);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 40), &[], JOB_RATE);
    run_executors(&mut chain, 1, 5 * JOB_BLOCKS + 200);
    assert_eq!(count_claimed_jobs(&chain, 1), 40);
}

/// The endless jobs are declared as 2 ms, so each core prefetches as many as it has slots.
#[test]
fn endless_jobs_that_are_declared_as_short_keep_only_half_of_the_executors() {
    let (mut chain, program) = create_chain(20, 40);
    chain.submit_rated_batch(OUTSIDER, &create_endless_jobs(program, 400), &[], Some(1 << 46));
    run_executors(&mut chain, 1, 1000);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 40), &[], JOB_RATE);
    run_executors(&mut chain, 1, 5 * JOB_BLOCKS + 200);
    assert_eq!(count_claimed_jobs(&chain, 1), 40);
}

#[test]
fn one_short_expiry_spares_the_long_jobs_of_a_many_core_executor() {
    let (mut chain, program) = create_chain(0, 64);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1024, 64));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 63), &[], JOB_RATE);
    chain.submit_owned_batch(OUTSIDER, &create_endless_jobs(program, 1), &[]);
    chain.advance_blocks(JOB_BLOCKS);
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 63);
}

/// Alone, the 200 jobs take 20 x 20 minutes. The hoarder takes every job that it is offered.
#[test]
fn hoarding_a_night_locks_a_bond_for_every_job_and_delays_it_by_one_late_lease() {
    let (mut chain, program) = create_chain(10, 20);
    chain.apply_action(OUTSIDER, create_registration(Role::Executor, 1024, 1024));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 200), &[], JOB_RATE);
    chain.advance_blocks(1);
    let (lease_count, terms) = (chain.list_tasks(OUTSIDER).len() as u64, chain.get_terms());
    assert_eq!(lease_count, 190);
    assert_eq!(chain.get_account(OUTSIDER).bonded.0, lease_count * terms.bond.0);
    let round_count = count_rounds_until_claimed(&mut chain, 200, |_| {});
    assert!(round_count <= 22, "{round_count} x 20 minutes");
}

/// Returns the multiples of 20 minutes until `job_count` jobs are claimed, at most 30. `act` runs every 50 blocks.
fn count_rounds_until_claimed(
    chain: &mut TestChain,
    job_count: usize,
    mut act: impl FnMut(&mut TestChain),
) -> u64 {
    while count_claimed_jobs(chain, 0) < job_count && chain.height < 30 * JOB_BLOCKS {
        run_executors(chain, 0, 50);
        act(chain);
    }
    println!("{} jobs are claimed at height {}", count_claimed_jobs(chain, 0), chain.height);
    chain.height.div_ceil(JOB_BLOCKS + 50)
}

/// The attacker returns all leases just before the honest cores are free, and leases them to a new
/// account, so none is ever late. The batch has no verifier.
#[test]
fn hoarding_a_night_with_fresh_accounts_delays_it_only_until_an_executor_has_a_final_claim() {
    assert!(hoard_with_fresh_accounts() <= 22);
    PLANTED_FAULT.set(Some(Fault::SybilsKeepJobs));
    assert!(hoard_with_fresh_accounts() > 22);
}

fn hoard_with_fresh_accounts() -> u64 {
    let (mut chain, program) = create_chain(10, 20);
    let registration = create_registration(Role::Executor, 1024, 1024);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 200), &[], JOB_RATE);
    chain.apply_action(OUTSIDER, registration.clone());
    let (mut hoarder, mut account_count) = (OUTSIDER, 0);
    count_rounds_until_claimed(&mut chain, 200, |chain| {
        if chain.height % (JOB_BLOCKS - 100) < 50 {
            let tasks = chain.list_rows::<Tasks>(&hoarder);
            for tasks in tasks.chunks(limits::MAX_LEASE_UPDATE_COUNT) {
                chain.apply_action(
                    hoarder,
                    create_return(&Vec::from_iter(tasks.iter().map(|row| row.0.1))),
                );
            }
            chain.apply_action(hoarder, create_registration(Role::Executor, 0, 0));
            let (recipient, amount) =
                (get_worker(account_count), chain.get_account(hoarder).balance - Amount(1));
            chain.apply_action(hoarder, Action::Transfer { recipient, amount });
            (hoarder, account_count) = (recipient, account_count + 1);
            chain.apply_action(hoarder, registration.clone());
        }
    })
}

/// The watcher has `watch_cores` cores and runs the jobs in order of admission. The last wave has
/// one job, so the work ahead of it over the cores is less than the time until its check ends.
#[test]
fn a_burst_of_leases_does_not_outrun_an_independent_watcher() {
    let (mut chain, program) = create_chain(0, 200);
    chain.apply_action(OUTSIDER, create_registration(Role::Executor, 1024, 1024));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 801), &[], JOB_RATE);
    chain.advance_blocks(1);
    let last_job = get_job_id(800);
    chain.apply_action(OUTSIDER, create_claim(last_job, &create_night_trace(100_000)));
    chain.advance_to_height(1 + 5 * JOB_BLOCKS + chain.genesis.parameters.base_window_blocks);
    chain.apply_action(WATCHER, create_claim(last_job, &create_night_trace(5)));
    assert_eq!(chain.get_row::<Jobs>(&last_job).status, JobStatus::Disputed);
}

#[test]
fn an_owner_can_lengthen_a_window_but_only_a_cap_shortens_it() {
    let (mut chain, program) = create_chain(0, 64);
    chain.state.insert(ProgramCaps::encode_key(&program), encode(&(2 * JOB_RATE.unwrap())));
    let close_blocks = [JOB_RATE.unwrap() / 2, JOB_RATE.unwrap(), 1 << 46].map(|rate| {
        let mut chain = chain.clone();
        chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], Some(rate));
        chain.get_job().window_deadline_height.unwrap() - 1 - 150
    });
    assert_eq!(close_blocks, [2 * JOB_BLOCKS, JOB_BLOCKS, JOB_BLOCKS / 2]);
}

#[test]
fn a_burst_of_honest_claims_makes_a_profit() {
    let (mut chain, program) = create_chain(2000, 4000);
    chain.submit_batch(&create_night(program, 2000), &[]);
    chain.advance_blocks(2);
    let trace = create_night_trace(5);
    let mut pending = Vec::from_iter(chain.list_rows::<Jobs>(&()).into_iter().map(|(id, job)| {
        let account = job.lease.unwrap().account;
        chain.create_transaction(account, account, create_claim(id, &trace))
    }));
    let block_claim_count = limits::MAX_BLOCK_BYTES / get_encoded_length(&pending[0]);
    while !pending.is_empty() {
        let transactions = pending.split_off(pending.len().saturating_sub(block_claim_count));
        chain.end_block(chain.get_proposer(), create_bits(&[Lane::Claim]), transactions);
    }
    chain.advance_blocks(HOUR_BLOCKS);
    for account in (1..=2000).map(|index| chain.get_account(get_sybil(index))) {
        // The fee of its registration.
        assert_eq!((account.earnings, account.fees_paid), (Amount::from_units(1), Amount(1)));
    }
}

#[test]
fn a_denial_that_the_verifier_never_checks_is_unverified() {
    let (mut chain, program) = create_chain(1, 64);
    chain.submit_batch(&create_night(program, 1), &[WATCHER]);
    chain.advance_blocks(1);
    chain.apply_action(get_sybil(1), create_claim(JOB, &create_night_trace(0)));
    chain.advance_blocks(24 * HOUR_BLOCKS + 40);
    assert!(!chain.get_job().settlement.unwrap().is_verified);
}

/// The executor's job runs for longer than declared, and two liars claim it first.
#[test]
fn a_late_executor_loses_nothing_to_a_dispute_that_outlasts_its_lease() {
    let (mut chain, program) = create_chain(1, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], JOB_RATE);
    chain.advance_blocks(1);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.advance_blocks(JOB_BLOCKS * 13 / 10);
    chain.apply_action(EXECUTOR, create_claim(JOB, &create_night_trace(7)));
    chain.apply_action(OUTSIDER, create_claim(JOB, &create_night_trace(9)));
    assert_eq!(chain.list_tasks(get_sybil(1)), []);
    chain.advance_to_height(6 * JOB_BLOCKS);
    assert_no_loss(&chain, get_sybil(1));
}

/// Returns a production chain on which only [`SUBMITTER`], [`EXECUTOR`] and [`WATCHER`] are default
/// owners, and [`OUTSIDER`] has funds.
fn create_closed_chain() -> (TestChain, Hash) {
    let (mut chain, program) = create_chain(0, 64);
    let genesis = std::sync::Arc::make_mut(&mut chain.genesis);
    genesis.is_test_network = false;
    genesis.balances.remove(&OUTSIDER);
    (chain, program)
}

/// Registers `worker_count` one-core workers of `account` that run only machine version 1.
fn add_old_workers(chain: &mut TestChain, account: AccountId, role: Role, worker_count: usize) {
    for index in 0..worker_count {
        chain.add_worker(account, get_worker(index), create_registration(role, 1, 1));
    }
}

fn register_current_worker(chain: &mut TestChain, account: AccountId, role: Role) {
    let action = Action::RegisterWorker(Registration::new(role, 16, 16, gerdt_vm::MACHINE_VERSION));
    chain.apply_action(account, action);
}

/// Submits 8 jobs of the latest machine version as the batch `batch`.
fn submit_current_batch(
    chain: &mut TestChain,
    (owner, batch): (AccountId, BatchNumber),
    program: Hash,
    verifier: AccountId,
) {
    let jobs = create_night(program, 8);
    let name = format!("night-{batch}");
    let spec = BatchSpec {
        machine_version: gerdt_vm::MACHINE_VERSION,
        ..create_batch_spec(&name, &jobs, &[verifier])
    };
    let authorization = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
    chain.apply_action(verifier, authorization);
    chain.apply_action(owner, Action::CreateBatch(spec));
    chain.apply_action(owner, Action::AddJobs { batch, first_index: 0, jobs });
}

/// Adds `owner_count` owners with one job each, whose verifier is [`OUTSIDER`].
fn add_sybil_owners(chain: &mut TestChain, program: Hash, owner_count: usize) {
    for owner in (1..=owner_count).map(get_sybil) {
        let account = Account { balance: Amount::from_units(1), ..Account::default() };
        chain.state.insert(Accounts::encode_key(&owner), encode(&account));
        let spec = JobSpec { limit: Amount::ZERO, ..create_job_spec(0, program, 1000) };
        let jobs = vec![spec];
        let spec = BatchSpec {
            machine_version: gerdt_vm::MACHINE_VERSION,
            ..create_batch_spec("b", &jobs, &[OUTSIDER])
        };
        let batch = chain.get_row::<ChainStates>(&()).batch_count;
        let authorization = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
        chain.apply_action(OUTSIDER, authorization);
        chain.apply_action(owner, Action::CreateBatch(spec));
        chain.apply_action(owner, Action::AddJobs { batch, first_index: 0, jobs });
    }
}

/// Returns the time of the reads and writes of a block in which [`OUTSIDER`] registers a watcher.
fn measure_registration_block_us(chain: &mut TestChain) -> u64 {
    let registration = create_registration(Role::Watcher, 1, 1);
    let transaction = chain.create_transaction(OUTSIDER, OUTSIDER, registration);
    let block = chain.create_block(chain.get_proposer(), ALL_DRAINED, vec![transaction]);
    let state = MeteredState::new(&chain.state);
    let changes = crate::apply_block(&chain.genesis, &state, &block).unwrap();
    let time_us = state.compute_time_us(&changes);
    chain.commit_block(changes);
    time_us
}

/// Windows count blocks, so slow blocks delay every payout.
#[test]
fn the_time_of_a_block_does_not_grow_with_the_shares_of_sybil_owners() {
    let [few_us, many_us] = [SHARE_BUDGET, 8 * SHARE_BUDGET].map(|owner_count| {
        let (mut chain, program) = create_closed_chain();
        add_sybil_owners(&mut chain, program, owner_count);
        chain.advance_blocks(120);
        (0..4).map(|_| measure_registration_block_us(&mut chain)).max().unwrap()
    });
    assert!(many_us < 2 * few_us, "a block takes {few_us} µs and {many_us} µs");
}

/// The sybils pass over their own unfit watchers more often than the skip budget allows, and list
/// the honest owner on an unfit executor.
#[test]
fn sybil_owners_delay_a_listed_owner_by_at_most_one_rotation() {
    let (mut chain, program) = create_closed_chain();
    let (owner, owner_count) = (get_sybil(60_000), 2 * SHARE_BUDGET);
    add_old_workers(&mut chain, OUTSIDER, Role::Watcher, 2 * SKIP_BUDGET / SHARE_BUDGET);
    add_sybil_owners(&mut chain, program, owner_count);
    let amount = Amount::from_units(100_000);
    chain.apply_action(SUBMITTER, Action::Transfer { recipient: owner, amount });
    for (account, machine_version) in [(OUTSIDER, 1), (EXECUTOR, gerdt_vm::MACHINE_VERSION)] {
        let owners = [owner].into();
        let action = Action::RegisterWorker(Registration {
            owners,
            ..Registration::new(Role::Executor, 8, 8, machine_version)
        });
        chain.apply_action(account, action);
    }
    submit_current_batch(&mut chain, (owner, owner_count as u32), program, WATCHER);
    // Each sybil owner has two shares.
    chain.advance_blocks((2 * owner_count / SHARE_BUDGET + 1) as u64);
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 8);
    assert!(!chain.get_row::<Workers>(&EXECUTOR).is_suspended);
}

#[test]
fn waiting_shares_of_sybil_owners_take_no_lease_from_another_owner() {
    let (mut chain, program) = create_closed_chain();
    add_sybil_owners(&mut chain, program, JOB_BUDGET);
    chain.advance_blocks(100);
    register_current_worker(&mut chain, EXECUTOR, Role::Executor);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 8), &[], JOB_RATE);
    for _ in 0..3 {
        chain.apply_action(OUTSIDER, create_registration(Role::Watcher, 1, 1));
        chain.advance_blocks(1);
    }
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 8);
}

#[test]
fn unfit_workers_of_an_outsider_do_not_use_the_skip_budget_of_a_default_owner() {
    let (mut chain, program) = create_closed_chain();
    add_old_workers(&mut chain, OUTSIDER, Role::Watcher, SKIP_BUDGET + 1);
    let (worker, registration) =
        (get_worker(SKIP_BUDGET + 1), create_registration(Role::Executor, 1, 1));
    chain.add_worker(OUTSIDER, worker, registration);
    submit_current_batch(&mut chain, (OUTSIDER, 0), program, OUTSIDER);
    chain.advance_blocks(1);
    register_current_worker(&mut chain, EXECUTOR, Role::Executor);
    // The second batch's share has a load, so it is visited after the outsider's.
    for batch in 1..=2 {
        submit_current_batch(&mut chain, (SUBMITTER, batch), program, WATCHER);
        chain.advance_blocks(3);
    }
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 16);
}

/// Returns a chain on which `worker_count` unfit executors rank ahead of [`EXECUTOR`].
fn create_chain_with_unfit_executors(worker_count: usize) -> TestChain {
    let (mut chain, program) = create_closed_chain();
    add_old_workers(&mut chain, OUTSIDER, Role::Executor, worker_count);
    chain.advance_blocks(1);
    register_current_worker(&mut chain, EXECUTOR, Role::Executor);
    register_current_worker(&mut chain, WATCHER, Role::Watcher);
    submit_current_batch(&mut chain, (SUBMITTER, 0), program, WATCHER);
    chain
}

#[test]
fn unfit_executors_beyond_the_skip_budget_are_suspended_until_a_fit_one_is_reached() {
    let mut chain = create_chain_with_unfit_executors(SKIP_BUDGET + 4 * SUSPENSION_COUNT);
    chain.advance_blocks(6 * SEARCH_PERIOD_BLOCKS);
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 8);
}

/// A sybil that registers again ranks behind [`EXECUTOR`] until that has its first lease.
#[test]
fn unfit_executors_that_keep_registering_let_the_verifier_claim_first() {
    let mut chain = create_chain_with_unfit_executors(SKIP_BUDGET + 1);
    let old_fees = chain.get_account(OUTSIDER).fees_paid;
    let block_count =
        chain.genesis.parameters.base_lease_blocks.next_multiple_of(SEARCH_PERIOD_BLOCKS);
    for _ in 0..block_count / SEARCH_PERIOD_BLOCKS {
        chain.advance_blocks(SEARCH_PERIOD_BLOCKS);
        let ids = (0..=SKIP_BUDGET).map(get_worker);
        for id in Vec::from_iter(ids.filter(|id| chain.get_row::<Workers>(id).is_suspended)) {
            let registration = create_registration(Role::Executor, 1, 1);
            chain.submit_worker_action(OUTSIDER, id, registration).unwrap();
        }
    }
    let is_claimable = |task: &&Task| matches!(task, Task::Execute { is_claimable: true, .. });
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 1);
    assert_eq!(chain.list_tasks(WATCHER).iter().filter(is_claimable).count(), 7);
    let fees = chain.get_account(OUTSIDER).fees_paid - old_fees;
    assert_eq!(fees.0, block_count / SEARCH_PERIOD_BLOCKS * SUSPENSION_COUNT as u64);
}

/// No validator vouches for a lane that has overflowed (T3).
#[test]
fn hoarders_that_hold_the_claim_lane_delay_the_verifier_by_under_40_minutes() {
    let (mut chain, program) = create_chain(2, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[WATCHER], JOB_RATE);
    chain.advance_congested_blocks(JOB_BLOCKS + 2 * HOUR_BLOCKS / 3, &[Lane::Claim]);
    chain.apply_action(WATCHER, create_claim(JOB, &create_night_trace(5)));
    chain.advance_congested_blocks(3 * JOB_BLOCKS, &[Lane::Claim]);
    assert!(chain.get_job().settlement.unwrap().is_verified);
}

/// The job takes 20 minutes, but its measured rate declares it as two.
#[test]
fn an_executor_finishes_a_job_that_takes_ten_times_its_declared_time() {
    let (mut chain, program) = create_chain(1, 64);
    let rate = JOB_RATE.map(|rate| 10 * rate);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], rate);
    run_executors(&mut chain, 0, 4 * JOB_BLOCKS);
    assert_eq!(chain.get_job().status, JobStatus::Final);
    assert_no_loss(&chain, get_sybil(1));
}

/// The jobs are declared as 15 ms and take 20 s. The executor's only core has prefetched them all,
/// and the verifier's idle cores run each within the fixed part of its lease.
#[test]
fn the_verifier_settles_an_executors_backlog_of_jobs_that_overrun_at_no_cost_to_it() {
    let (mut chain, program) = create_chain(1, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 12), &[WATCHER], Some(1 << 46));
    run_executors(&mut chain, 1, 350);
    assert_eq!(chain.get_job_state(JOB).schedule.runs[0].expiry_count, 1);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 16, 16));
    chain.advance_blocks(50);
    for index in 0..12 {
        chain.apply_action(WATCHER, create_claim(get_job_id(index), &create_night_trace(5)));
    }
    chain.advance_blocks(2 * JOB_BLOCKS);
    assert_eq!(chain.get_row::<Batches>(&0).settled_count, 12);
    assert_no_loss(&chain, get_sybil(1));
}

/// `executor` has paid for its first registration, and for nothing else.
#[track_caller]
fn assert_no_loss(chain: &TestChain, executor: AccountId) {
    let Account { balance, bonded, earnings, .. } = chain.get_account(executor);
    assert_eq!(balance + bonded - earnings, INITIAL_BALANCE - Amount(1));
    assert_eq!(bonded, chain.sum_lease_bonds().remove(&executor).unwrap_or_default());
}

#[test]
fn each_expiry_of_a_watcher_doubles_its_next_lease() {
    let (mut chain, program) = create_chain(0, 64);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 12, 12));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 12), &[WATCHER], Some(1 << 46));
    // The leases expire after about 300, 900 and 2,100 blocks.
    run_executors(&mut chain, 1, 2500);
    let counts =
        (0..12).map(|index| chain.get_job_state(get_job_id(index)).schedule.runs[1].expiry_count);
    assert_eq!(Vec::from_iter(counts), [3; 12]);
}

/// The owner's watcher pretends to have executed the job on time, or the owner aborts it.
#[test]
fn an_endless_job_costs_its_executors_nothing() {
    for is_aborted in [false, true] {
        let (mut chain, program) = create_chain(4, 64);
        let jobs = create_endless_jobs(program, 1);
        chain.submit_rated_batch(OUTSIDER, &jobs, &[OUTSIDER], Some(1 << 46));
        run_executors(&mut chain, 1, 3 * HOUR_BLOCKS);
        chain.apply_action(OUTSIDER, create_registration(Role::Watcher, 1, 1));
        let action = match is_aborted {
            true => Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 },
            false => create_claim(JOB, &create_synthetic_trace(100, chain.get_terms().stride, 0)),
        };
        chain.apply_action(OUTSIDER, action);
        chain.advance_blocks(HOUR_BLOCKS);
        assert!(chain.get_job().has_ended());
        (1..=4).for_each(|index| assert_no_loss(&chain, get_sybil(index)));
    }
}

/// Returns the height from which a verifier that executes a 20-minute job in `run_blocks` can claim
/// it, beside two executors that do not. It starts after `start_blocks`.
fn measure_claim_height(start_blocks: u64, run_blocks: u64) -> Height {
    let (mut chain, program) = create_chain(2, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[WATCHER], JOB_RATE);
    chain.advance_blocks(start_blocks);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
    chain.advance_blocks(run_blocks);
    chain.apply_action(WATCHER, Action::ReleaseSlots { jobs: vec![JOB] });
    wait_for_verifier_claim(&mut chain)
}

/// Returns the height at which the ledger admits the verifier's claim.
fn wait_for_verifier_claim(chain: &mut TestChain) -> Height {
    while chain.submit_action(WATCHER, create_claim(JOB, &create_night_trace(5))).is_err() {
        assert!(chain.height < 10 * JOB_BLOCKS, "the job is never open to the verifier");
        chain.advance_blocks(50);
    }
    let height = chain.height;
    chain.advance_blocks(2 * JOB_BLOCKS);
    assert!(chain.get_job().settlement.unwrap().is_verified);
    height
}

#[test]
fn two_hoarders_delay_a_job_by_under_6_minutes() {
    assert!(measure_claim_height(0, JOB_BLOCKS) <= JOB_BLOCKS + HOUR_BLOCKS / 10);
    assert_eq!(measure_claim_height(1000, JOB_BLOCKS), 1 + 1000 + JOB_BLOCKS);
}

/// No validator vouches for a lane that has overflowed (T3).
#[test]
fn hoarders_that_hold_the_claim_lane_delay_a_punctual_verifier_by_under_10_minutes() {
    let (mut chain, program) = create_chain(2, 64);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[WATCHER], JOB_RATE);
    chain.advance_congested_blocks(JOB_BLOCKS, &[Lane::Claim]);
    chain.apply_action(WATCHER, Action::ReleaseSlots { jobs: vec![JOB] });
    chain.advance_congested_blocks(HOUR_BLOCKS / 6, &[Lane::Claim]);
    chain.apply_action(WATCHER, create_claim(JOB, &create_night_trace(5)));
}

/// The verifier has no watcher, and executes the job by other means.
#[test]
fn two_hoarders_delay_a_verifier_without_a_lease_by_under_10_minutes() {
    let (mut chain, program) = create_chain(2, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[WATCHER], JOB_RATE);
    chain.advance_blocks(JOB_BLOCKS);
    assert!(wait_for_verifier_claim(&mut chain) - JOB_BLOCKS < HOUR_BLOCKS / 6);
}

/// The executors may be as slow as the verifier, so one late lease is not enough.
#[test]
fn two_hoarders_delay_a_late_verifier_until_both_are_late() {
    for run_blocks in [JOB_BLOCKS * 13 / 10, JOB_BLOCKS * 3 / 2] {
        let delay_blocks = measure_claim_height(0, run_blocks) - 2 * JOB_BLOCKS * 5 / 4;
        assert!(
            (150..=250).contains(&delay_blocks),
            "{delay_blocks} blocks beyond two late leases"
        );
    }
}

/// Four executors need two hours for a job that is declared as 20 minutes, or as much less.
#[test]
fn a_job_that_overruns_its_declared_time_is_finished_and_costs_its_executors_nothing() {
    for factor in [1, 3, 10, 100, 10_000] {
        let (mut chain, program) = create_chain(4, 64);
        let rate = JOB_RATE.map(|rate| factor * rate);
        chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], rate);
        while chain.get_job().claim_count == 0 {
            assert!(chain.height < 8 * HOUR_BLOCKS, "no lease is long enough at factor {factor}");
            run_executors(&mut chain, 1, 50);
            let end_height = chain.height.saturating_sub(2 * HOUR_BLOCKS);
            let leases = chain.get_job_state(JOB).schedule.runs.remove(0).leases;
            if let Some(held) = leases.iter().find(|held| held.lease.start_height <= end_height) {
                chain.apply_action(held.lease.account, create_claim(JOB, &create_night_trace(5)));
            }
        }
        chain.advance_blocks(HOUR_BLOCKS);
        (1..=4).for_each(|index| assert_no_loss(&chain, get_sybil(index)));
    }
}
