//! Attacks on leases and windows under the production parameters, with 100 validators and jobs of
//! 20 minutes. Each is bounded, or priced in proportion (P6-P9).

use super::support::*;
use crate::scheduler::matching::{JOB_BUDGET, POLL_BUDGET, SKIP_BUDGET, SUSPENSION_BUDGET};
use crate::schema::ChainStates;

const JOB_STEPS: u64 = 1_000_000_000_000;
const JOB_BLOCKS: u64 = 3000;
const JOB_RATE: Option<u64> = Some(JOB_STEPS.div_ceil(1200));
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
            if worker.is_suspended {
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
    assert_eq!(chain.get_account(EXECUTOR).penalties, Amount::from_units(1));
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 63);
}

/// Alone, the 200 jobs take 20 x 20 minutes. The hoarder takes a job again whenever its lease has
/// expired, and withholds it from the others for a quarter of each lease.
#[test]
fn hoarding_a_night_locks_a_bond_and_costs_a_penalty_for_every_job() {
    let (mut chain, program) = create_chain(10, 20);
    chain.apply_action(OUTSIDER, create_registration(Role::Executor, 1024, 1024));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 200), &[], JOB_RATE);
    chain.advance_blocks(1);
    let (lease_count, terms) = (chain.list_tasks(OUTSIDER).len() as u64, chain.get_terms());
    assert_eq!(lease_count, 190);
    let deposit = 1024 * chain.genesis.parameters.slot_deposit.0;
    assert_eq!(chain.get_account(OUTSIDER).bonded.0, deposit + lease_count * terms.bond.0);

    run_executors(&mut chain, 0, 27 * (JOB_BLOCKS + 50));
    assert_eq!(count_claimed_jobs(&chain, 0), 200);
    assert!(chain.get_account(OUTSIDER).penalties.0 >= lease_count * 2 * terms.execution_fee.0);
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
    assert_eq!(chain.get_job().get_payable_height(None), Err(PaymentExclusion::Unverified));
}

/// Returns a chain on which two false traces of [`JOB`] stand, and the executor whose lease is late.
fn create_dispute_beside_late_lease() -> (TestChain, AccountId) {
    create_late_lease_dispute(Parameters::default().base_lease_blocks)
}

fn create_late_lease_dispute(base_lease_blocks: u64) -> (TestChain, AccountId) {
    let parameters = Parameters { watch_cores: 64, base_lease_blocks, ..Parameters::default() };
    let (mut chain, program) = create_chain_with_rules(1, parameters);
    let (executor, liar) = (get_sybil(1), EXECUTOR);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], JOB_RATE);
    chain.advance_blocks(1);
    chain.apply_action(liar, create_registration(Role::Executor, 1, 1));
    chain.advance_blocks(JOB_BLOCKS * 13 / 10);
    chain.apply_action(liar, create_claim(JOB, &create_night_trace(7)));
    chain.apply_action(OUTSIDER, create_claim(JOB, &create_night_trace(9)));
    (chain, executor)
}

/// The job runs for about twice its expected steps, which is within its step limit.
#[test]
fn a_late_executor_pays_no_penalty_while_a_closed_window_refuses_its_claim() {
    let (mut chain, executor) = create_dispute_beside_late_lease();
    chain.advance_to_height(2 * JOB_BLOCKS);
    let claim = create_claim(JOB, &create_night_trace(5));
    chain.assert_refused(executor, claim, Refusal::WindowClosed);
    chain.advance_to_height(6 * JOB_BLOCKS);
    assert_eq!(chain.list_tasks(executor), []);
    let account = chain.get_account(executor);
    let deposit = chain.get_row::<Workers>(&executor).deposit;
    assert_eq!((account.penalties, account.bonded), (Amount::ZERO, deposit));
}

#[test]
fn a_late_executor_pays_no_penalty_if_the_dispute_ends_just_before_its_expiry() {
    end_dispute_before_expiry(true);
}

#[test]
fn a_late_executor_pays_no_penalty_if_the_window_reopens_just_before_its_expiry() {
    end_dispute_before_expiry(false);
}

/// The timer fires after the lease's `deadline_height` (T4), so a copy of `chain` measures its height.
fn measure_expiry_height(chain: &TestChain, executor: AccountId) -> u64 {
    let mut chain = chain.clone();
    while !chain.list_tasks(executor).is_empty() {
        assert!(chain.height < 6 * JOB_BLOCKS, "the lease does not expire");
        chain.advance_blocks(1);
    }
    chain.height
}

/// Decides the first requested segment replay in favour of `trace`.
fn certify_segment_replay(chain: &mut TestChain, trace: &Trace) {
    let [ReplayTarget::Segment { segment_index, start_hash }, ..] = chain.list_replay_targets()[..]
    else {
        panic!("expected a segment replay")
    };
    let end_hash = trace.get_end_hash(segment_index as usize);
    let statement = ReplayStatement::Segment { job: JOB, segment_index, start_hash, end_hash };
    chain.certify_statement(&statement);
}

/// The job settles if `is_leader_right`, and its window opens again otherwise. The executor sends
/// its claim again every 8 blocks, as the daemon does.
fn end_dispute_before_expiry(is_leader_right: bool) {
    let (mut chain, executor) = create_dispute_beside_late_lease();
    let expiry_height = measure_expiry_height(&chain, executor);
    let trace = create_night_trace(if is_leader_right { 7 } else { 9 });
    chain.advance_to_height(expiry_height - 6);
    chain.assert_refused(executor, create_claim(JOB, &trace), Refusal::WindowClosed);
    certify_segment_replay(&mut chain, &trace);
    chain.advance_to_height(expiry_height + 2);
    let is_settled_early = chain.get_job().settlement.map(|row| row.height < expiry_height);
    assert_eq!(is_settled_early, is_leader_right.then_some(true));
    let mut silent_chain = chain.clone();
    _ = chain.submit_action(executor, create_claim(JOB, &trace));
    for chain in [&mut chain, &mut silent_chain] {
        chain.advance_blocks(chain.genesis.parameters.base_lease_blocks.div_ceil(2) + 2);
        assert_eq!(chain.list_tasks(executor), []);
    }
    assert_eq!(chain.get_account(executor).penalties, Amount::ZERO);
    // An executor that does not answer within the extension still pays.
    assert!(silent_chain.get_account(executor).penalties > Amount::ZERO);
}

/// The daemon sends a refused claim again after 8 blocks, and the next block includes it.
#[test]
#[should_panic(expected = "known issue short-extension-fines-executor")]
fn a_late_executor_has_time_for_its_next_claim_with_a_short_base_lease() {
    let (mut chain, executor) = create_late_lease_dispute(10);
    let (expiry_height, trace) = (measure_expiry_height(&chain, executor), create_night_trace(7));
    chain.advance_to_height(expiry_height - 6);
    chain.assert_refused(executor, create_claim(JOB, &trace), Refusal::WindowClosed);
    certify_segment_replay(&mut chain, &trace);
    chain.advance_to_height(expiry_height + 2);
    _ = chain.submit_action(executor, create_claim(JOB, &trace));
    let penalties = chain.get_account(executor).penalties;
    assert_eq!(penalties, Amount::ZERO, "known issue short-extension-fines-executor");
}

/// A decline has no expiry, so anyone can copy it from its block.
#[test]
fn a_repeated_decline_does_not_end_a_later_lease_of_the_same_job() {
    let (mut chain, executor) = create_dispute_beside_late_lease();
    let decline =
        chain.create_transaction(executor, executor, Action::ReleaseSlots { jobs: vec![JOB] });
    chain.submit_transaction(&decline).unwrap();
    chain.apply_action(executor, create_registration(Role::Executor, 1, 1));
    chain.advance_blocks(chain.get_terms().game_blocks + 1);
    let [ReplayTarget::Segment { segment_index, start_hash }] = chain.list_replay_targets()[..]
    else {
        panic!("expected one segment replay")
    };
    let end_hash = create_night_trace(5).get_end_hash(segment_index as usize);
    let statement = ReplayStatement::Segment { job: JOB, segment_index, start_hash, end_hash };
    chain.certify_statement(&statement);
    chain.advance_blocks(2);
    assert_eq!(chain.get_job().lease.unwrap().account, executor);

    _ = chain.submit_transaction(&decline);
    assert_eq!(chain.get_account(executor).penalties, Amount::ZERO);
    assert_eq!(chain.list_tasks(executor).len(), 1);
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
    let action =
        Action::RegisterWorker { role, slot_count: 16, core_count: 16, machine_version: 2 };
    chain.apply_action(account, action);
}

/// Submits 8 jobs of machine version 2 as the batch `batch`.
fn submit_current_batch(
    chain: &mut TestChain,
    (owner, batch): (AccountId, BatchNumber),
    program: Hash,
    verifier: AccountId,
) {
    let jobs = create_night(program, 8);
    let name = format!("night-{batch}");
    let spec = BatchSpec { machine_version: 2, ..create_batch_spec(&name, &jobs, &[verifier]) };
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
        let spec = BatchSpec { machine_version: 2, ..create_batch_spec("b", &jobs, &[OUTSIDER]) };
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
    let [few_us, many_us] = [POLL_BUDGET, 8 * POLL_BUDGET].map(|owner_count| {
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
    let (owner, owner_count) = (get_sybil(60_000), 2 * POLL_BUDGET);
    add_old_workers(&mut chain, OUTSIDER, Role::Watcher, 2 * SKIP_BUDGET / POLL_BUDGET);
    add_sybil_owners(&mut chain, program, owner_count);
    let amount = Amount::from_units(100_000);
    chain.apply_action(SUBMITTER, Action::Transfer { recipient: owner, amount });
    for (account, machine_version) in [(OUTSIDER, 1), (EXECUTOR, 2)] {
        let owners = [owner].into();
        let action =
            Action::RegisterExecutor { slot_count: 8, core_count: 8, machine_version, owners };
        chain.apply_action(account, action);
    }
    submit_current_batch(&mut chain, (owner, owner_count as u32), program, WATCHER);
    // Each sybil owner has two shares.
    chain.advance_blocks((2 * owner_count / POLL_BUDGET + 1) as u64);
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 8);
    let is_suspended = |id| chain.get_row::<Workers>(&id).is_suspended;
    assert_eq!([get_worker(0), EXECUTOR].map(is_suspended), [true, false]);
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
    let mut chain = create_chain_with_unfit_executors(SKIP_BUDGET + 4 * SUSPENSION_BUDGET);
    chain.advance_blocks(5);
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 8);
}

/// A sybil that registers again ranks behind [`EXECUTOR`] until that has its first lease.
#[test]
fn unfit_executors_that_keep_registering_let_the_verifier_claim_first() {
    let mut chain = create_chain_with_unfit_executors(SKIP_BUDGET + 1);
    let old_fees = chain.get_account(OUTSIDER).fees_paid;
    let block_count = chain.genesis.parameters.base_lease_blocks + 2;
    for _ in 0..block_count {
        chain.advance_blocks(1);
        for (id, _) in chain.list_rows::<Workers>(&()).into_iter().filter(|row| row.1.is_suspended)
        {
            let registration = create_registration(Role::Executor, 1, 1);
            chain.submit_worker_action(OUTSIDER, id, registration).unwrap();
        }
    }
    let is_claimable = |task: &&Task| matches!(task, Task::Execute { is_claimable: true, .. });
    assert_eq!(chain.list_tasks(EXECUTOR).len(), 1);
    assert_eq!(chain.list_tasks(WATCHER).iter().filter(is_claimable).count(), 7);
    let fees = chain.get_account(OUTSIDER).fees_paid - old_fees;
    assert_eq!(fees.0, block_count * SUSPENSION_BUDGET as u64);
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
    // Their claims could have been lost, so their leases do not expire (P8).
    assert_eq!(
        [1, 2].map(|index| chain.get_account(get_sybil(index)).penalties),
        [Amount::ZERO; 2]
    );
}

/// The job takes 20 minutes, but its measured rate declares it as two.
#[test]
fn a_running_executor_pays_no_penalty_for_the_owners_estimate() {
    let (mut chain, program) = create_chain(1, 64);
    let rate = JOB_RATE.map(|rate| 10 * rate);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], rate);
    run_executors(&mut chain, 0, 4 * JOB_BLOCKS);
    assert_eq!(chain.get_job().status, JobStatus::Final);
    assert_no_loss(&chain, get_sybil(1));
}

#[track_caller]
fn assert_no_loss(chain: &TestChain, executor: AccountId) {
    let (account, worker) = (chain.get_account(executor), chain.get_row::<Workers>(&executor));
    assert_eq!((account.penalties, account.bonded), (Amount::ZERO, worker.deposit));
}

/// Returns a chain on which the first lease of [`JOB`] has just expired. Its executor is running.
fn create_expired_lease(verifiers: &[AccountId]) -> TestChain {
    let (mut chain, program) = create_chain(1, 64);
    let rate = JOB_RATE.map(|rate| 10 * rate);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), verifiers, rate);
    run_executors(&mut chain, 1, 1000);
    chain.advance_to_height(chain.get_job().lease.unwrap().deadline_height);
    while chain.get_job_state(JOB).runs[0].expiry_count == 0 {
        chain.advance_blocks(1);
    }
    chain
}

/// A worker cancels an execution whose task disappears.
#[test]
fn a_running_executor_keeps_its_task_when_it_is_leased_its_expired_job_again() {
    let mut chain = create_expired_lease(&[]);
    assert_eq!(chain.list_tasks(get_sybil(1)).len(), 1);
    // This claim is on time for the second lease, but does not confirm the declared time.
    chain.apply_action(get_sybil(1), create_claim(JOB, &create_night_trace(5)));
    chain.advance_blocks(2 * JOB_BLOCKS);
    assert_no_loss(&chain, get_sybil(1));
}

#[test]
fn a_held_penalty_is_burned_only_if_another_worker_executes_the_job_on_time() {
    for (account, role) in [(EXECUTOR, Role::Executor), (WATCHER, Role::Watcher)] {
        for (run_blocks, expected) in [(300, Amount::from_units(1)), (1000, Amount::ZERO)] {
            let mut chain = create_expired_lease(&[WATCHER]);
            chain.apply_action(account, create_registration(role, 1, 1));
            while chain.list_tasks(account).is_empty() {
                chain.advance_blocks(1);
            }
            chain.advance_blocks(run_blocks);
            chain.apply_action(account, create_claim(JOB, &create_night_trace(5)));
            settle_claimed_job(&mut chain);
            assert_eq!(chain.get_account(get_sybil(1)).penalties, expected);
        }
    }
}

/// Lets the executors of [`JOB`] decline it and its verifier confirm it, and waits for finality.
fn settle_claimed_job(chain: &mut TestChain) {
    chain.assert_invariants();
    for executor in (1..=4).map(get_sybil) {
        if !chain.list_tasks(executor).is_empty() {
            chain.apply_action(executor, Action::ReleaseSlots { jobs: vec![JOB] });
        }
    }
    if chain.get_job_state(JOB).is_verifier(WATCHER) && chain.find_claim_index(WATCHER).is_none() {
        chain.apply_action(WATCHER, create_claim(JOB, &create_night_trace(5)));
    }
    chain.advance_blocks(HOUR_BLOCKS);
    assert!(chain.get_job().settlement.is_some());
    chain.assert_invariants();
}

#[test]
fn a_false_claim_that_is_on_time_burns_no_held_penalty() {
    let mut chain = create_expired_lease(&[WATCHER]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    while chain.list_tasks(EXECUTOR).is_empty() {
        chain.advance_blocks(1);
    }
    let truth = create_night_trace(5);
    chain.apply_action(EXECUTOR, create_claim(JOB, &create_night_trace(7)));
    chain.apply_action(get_sybil(1), Action::ReleaseSlots { jobs: vec![JOB] });
    chain.apply_action(WATCHER, create_claim(JOB, &truth));
    chain.advance_blocks(chain.get_terms().game_blocks + 1);
    let [ReplayTarget::Segment { segment_index, start_hash }] = chain.list_replay_targets()[..]
    else {
        panic!("expected one segment replay")
    };
    let end_hash = truth.get_end_hash(segment_index as usize);
    let statement = ReplayStatement::Segment { job: JOB, segment_index, start_hash, end_hash };
    chain.certify_statement(&statement);
    settle_claimed_job(&mut chain);
    assert_no_loss(&chain, get_sybil(1));
}

#[test]
fn a_claim_just_before_an_expiry_leaves_the_executor_time_to_decline() {
    for is_running in [true, false] {
        let (mut chain, executor) = (create_expired_lease(&[WATCHER]), get_sybil(1));
        let block_count = chain.get_job().lease.unwrap().deadline_height - chain.height - 1;
        run_executors(&mut chain, 1, 1000);
        chain.advance_blocks(block_count - 1000);
        chain.apply_action(WATCHER, create_claim(JOB, &create_night_trace(5)));
        chain.advance_blocks(if is_running { 20 } else { 100 });
        settle_claimed_job(&mut chain);
        let expected = Amount::from_units((!is_running).into());
        assert_eq!(chain.get_account(executor).penalties, expected);
    }
}

/// The watcher's first lease ends after a late release of its slot, or expires.
#[test]
fn a_watcher_that_answers_a_second_lease_from_its_cache_burns_no_held_penalty() {
    for is_released in [true, false] {
        let mut chain = create_expired_lease(&[WATCHER]);
        let registration = create_registration(Role::Watcher, 1, 1);
        chain.apply_action(WATCHER, registration.clone());
        run_executors(&mut chain, 1, 1000);
        match is_released {
            true => chain.apply_action(WATCHER, Action::ReleaseSlots { jobs: vec![JOB] }),
            false => chain.apply_action(WATCHER, registration.clone()),
        };
        while !chain.list_tasks(WATCHER).is_empty() {
            chain.advance_blocks(1);
        }
        chain.apply_action(WATCHER, registration);
        chain.advance_blocks(1);
        assert_eq!(chain.list_tasks(WATCHER).len(), 1);
        chain.apply_action(WATCHER, create_claim(JOB, &create_night_trace(5)));
        settle_claimed_job(&mut chain);
        assert_no_loss(&chain, get_sybil(1));
    }
}

#[test]
fn all_leases_of_a_running_watcher_that_expire_in_one_block_double() {
    for is_running in [true, false] {
        let (mut chain, program) = create_chain(0, 64);
        let registration = create_registration(Role::Watcher, 12, 12);
        chain.apply_action(WATCHER, registration.clone());
        chain.submit_rated_batch(SUBMITTER, &create_night(program, 12), &[WATCHER], Some(1 << 46));
        // The leases expire after about 300, 900 and 2,100 blocks.
        for _ in 0..2500 {
            chain.advance_blocks(1);
            if is_running && chain.get_row::<Workers>(&WATCHER).is_suspended {
                chain.apply_action(WATCHER, registration.clone());
            }
        }
        let counts =
            (0..12).map(|index| chain.get_job_state(get_job_id(index)).runs[1].expiry_count);
        assert_eq!(Vec::from_iter(counts), [3 * u8::from(is_running); 12]);
    }
}

/// Like [`create_expired_lease`], but the executor has only 0.50 beside its deposit and the bond.
fn create_expired_lease_without_funds() -> TestChain {
    let (mut chain, program) = create_chain(1, 64);
    let (executor, rate) = (get_sybil(1), JOB_RATE.map(|rate| 10 * rate));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], rate);
    chain.advance_blocks(1);
    let amount = chain.get_account(executor).balance - Amount(50);
    chain.apply_action(executor, Action::Transfer { recipient: OUTSIDER, amount });
    run_executors(&mut chain, 1, 2000);
    assert_eq!(chain.get_job_state(JOB).runs[0].expiry_count, 1);
    chain.assert_invariants();
    chain
}

#[test]
fn a_held_penalty_does_not_take_the_bond_of_the_next_lease() {
    let mut chain = create_expired_lease_without_funds();
    run_executors(&mut chain, 0, 4 * JOB_BLOCKS);
    assert_eq!(chain.get_job().status, JobStatus::Final);
    assert_no_loss(&chain, get_sybil(1));
    chain.assert_invariants();
}

#[test]
fn a_hoarder_without_free_funds_pays_its_held_penalty_from_its_bond() {
    let (mut chain, hoarder) = (create_expired_lease_without_funds(), get_sybil(1));
    let transfer = Action::Transfer { recipient: OUTSIDER, amount: Amount(1) };
    assert!(chain.submit_action(hoarder, transfer).is_err());
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    while chain.list_tasks(EXECUTOR).is_empty() {
        chain.advance_blocks(1);
    }
    let burned = chain.get_row::<ChainStates>(&()).burned;
    chain.apply_action(EXECUTOR, create_claim(JOB, &create_night_trace(5)));
    chain.assert_invariants();
    chain.apply_action(hoarder, Action::ReleaseSlots { jobs: vec![JOB] });
    chain.assert_invariants();
    // The decline has returned the bond. Only the lien of 1.00 is not transferable.
    let balance = chain.get_account(hoarder).balance;
    let [excessive_transfer, valid_transfer] = [99, 110].map(|remainder| Action::Transfer {
        recipient: OUTSIDER,
        amount: balance - Amount(remainder),
    });
    let result = chain.submit_action(hoarder, excessive_transfer);
    assert!(matches!(result, Err(Refusal::InsufficientFunds { .. })), "{result:?}");
    chain.clone().apply_action(hoarder, valid_transfer);
    settle_claimed_job(&mut chain);
    assert_eq!(chain.get_account(hoarder).penalties, Amount::from_units(1));
    assert_eq!(chain.get_row::<ChainStates>(&()).burned - burned, Amount::from_units(1));
}

/// A segment's certificate eliminates both claims while the whole replay is running.
#[test]
fn a_whole_replay_returns_a_held_penalty() {
    let (mut chain, program) = create_chain(0, 64);
    let (executor, rate) = (WATCHER, JOB_RATE.map(|rate| 10 * rate));
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], rate);
    chain.advance_blocks(1);
    chain.apply_action(EXECUTOR, create_claim(JOB, &create_night_trace(7)));
    chain.apply_action(OUTSIDER, create_claim(JOB, &create_night_trace(9)));
    chain.advance_blocks(chain.get_terms().game_blocks + 1);
    let [ReplayTarget::Segment { segment_index, start_hash }] = chain.list_replay_targets()[..]
    else {
        panic!("expected one segment replay")
    };
    for _ in 0..limits::MAX_EXTENSION_COUNT {
        let deadline_height = chain.get_job().window_deadline_height.unwrap();
        chain.apply_action(OUTSIDER, Action::ExtendWindow { job: JOB, deadline_height });
    }
    let truth = create_night_trace(5);
    let end_hash = truth.get_end_hash(segment_index as usize);
    let statement = ReplayStatement::Segment { job: JOB, segment_index, start_hash, end_hash };
    chain.certify_statement(&statement);
    chain.apply_action(executor, create_registration(Role::Executor, 1, 1));
    run_executors(&mut chain, 1, 2000);
    assert!(chain.get_job_state(JOB).overrun.unwrap().held_penalty.is_some());

    let (trace_digest, terminal_state) = (truth.compute_digest(), truth.terminal_state.into());
    chain.certify_statement(&ReplayStatement::Job { job: JOB, trace_digest, terminal_state });
    assert!(chain.get_job_state(JOB).overrun.unwrap().held_penalty.is_none());
    chain.assert_invariants();
}

/// The jobs are declared as 15 ms and take 20 s. The executor's only core has prefetched them all,
/// and the verifier's idle cores run each within the fixed part of its lease.
#[test]
fn an_executor_pays_no_penalty_for_a_backlog_of_jobs_that_overrun() {
    let (mut chain, program) = create_chain(1, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 12), &[WATCHER], Some(1 << 46));
    run_executors(&mut chain, 1, 350);
    assert_eq!(chain.get_job_state(JOB).runs[0].expiry_count, 1);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 16, 16));
    chain.advance_blocks(50);
    for index in 0..12 {
        chain.apply_action(WATCHER, create_claim(get_job_id(index), &create_night_trace(5)));
    }
    let jobs = (0..12).map(get_job_id).collect();
    chain.apply_action(get_sybil(1), Action::ReleaseSlots { jobs });
    settle_claimed_job(&mut chain);
    for index in 0..12 {
        assert!(chain.get_row::<Jobs>(&get_job_id(index)).settlement.is_some(), "job {index}");
    }
    assert_eq!(chain.get_account(get_sybil(1)).penalties, Amount::ZERO);
}

#[test]
fn an_abort_returns_a_held_penalty() {
    let mut chain = create_expired_lease(&[]);
    chain.apply_action(SUBMITTER, Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 });
    assert_no_loss(&chain, get_sybil(1));
}

/// Each lease that is late suspends the executor, or it drains and does not register again.
#[test]
fn a_running_executor_that_is_suspended_at_the_expiry_pays_no_penalty() {
    for is_draining in [false, true] {
        let (mut chain, program) = create_chain(0, 64);
        let (jobs, rate) = (create_night(program, 1), JOB_RATE.map(|rate| 10 * rate));
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, 2, 2));
        chain.submit_rated_batch(SUBMITTER, &jobs, &[], rate);
        chain.advance_blocks(1);
        if is_draining {
            chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
        } else {
            run_executors(&mut chain, 1, 1000);
            chain.submit_rated_batch(SUBMITTER, &jobs, &[], rate);
        }
        chain.advance_to_height(1800);
        assert!(chain.get_row::<Workers>(&EXECUTOR).is_suspended);
        assert_eq!(chain.get_job_state(JOB).runs[0].expiry_count, 0);
        chain.advance_to_height(2000);
        assert_eq!(chain.get_job_state(JOB).runs[0].expiry_count, 1);
        assert_eq!(chain.get_account(EXECUTOR).penalties, Amount::ZERO);
    }
}

/// P6: whoever keeps a job from being claimed for longer pays for each further lease.
#[test]
fn expiries_are_charged_again_after_the_verification_period() {
    let (mut chain, program) = create_chain(1, 64);
    std::sync::Arc::make_mut(&mut chain.genesis).parameters.verification_blocks = 1000;
    chain.submit_rated_batch(OUTSIDER, &create_endless_jobs(program, 1), &[], Some(1 << 46));
    // The leases expire after about 300, 900, 2,100 and 4,500 blocks.
    let penalties = [2000, 3000].map(|block_count| {
        run_executors(&mut chain, 1, block_count);
        chain.get_account(get_sybil(1)).penalties
    });
    assert_eq!(penalties, [0, 2].map(Amount::from_units));
}

/// Returns a chain on which four executors have run an endless job of [`OUTSIDER`] for an hour.
fn run_endless_job() -> TestChain {
    let (mut chain, program) = create_chain(4, 64);
    let jobs = create_endless_jobs(program, 1);
    chain.submit_rated_batch(OUTSIDER, &jobs, &[OUTSIDER], Some(1 << 46));
    run_executors(&mut chain, 1, HOUR_BLOCKS);
    assert!(chain.get_job().lease.is_some());
    chain
}

fn sum_penalties(chain: &TestChain) -> Amount {
    (1..=4).map(|index| chain.get_account(get_sybil(index)).penalties).sum()
}

#[test]
fn an_endless_job_costs_running_executors_no_penalty() {
    assert_eq!(sum_penalties(&run_endless_job()), Amount::ZERO);
}

/// The owner's watcher pretends to have executed the job on time.
#[test]
#[should_panic(expected = "known issue endless-jobs-fine-executors")]
fn an_owner_that_confirms_its_own_declared_time_pays_more_than_the_executors() {
    let mut chain = run_endless_job();
    chain.apply_action(OUTSIDER, create_registration(Role::Watcher, 1, 1));
    chain.advance_blocks(1);
    let trace = create_synthetic_trace(100, chain.get_terms().stride, 0);
    chain.apply_action(OUTSIDER, create_claim(JOB, &trace));
    settle_claimed_job(&mut chain);
    let (penalties, price) = (sum_penalties(&chain), chain.get_account(OUTSIDER).fees_paid);
    assert!(penalties <= Amount::from_units(1));
    assert!(penalties <= price, "known issue endless-jobs-fine-executors: {penalties} for {price}");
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

/// The executors may be as slow as the verifier, so they get the margin of S3 on its time.
#[test]
fn two_hoarders_delay_a_late_verifier_by_a_quarter_of_its_time() {
    for run_blocks in [JOB_BLOCKS * 13 / 10, JOB_BLOCKS * 3 / 2] {
        let delay_blocks = measure_claim_height(0, run_blocks) - run_blocks - run_blocks / 4;
        assert!((75..=150).contains(&delay_blocks), "{delay_blocks} blocks beyond the quarter");
    }
}

/// P6. Without a verifier, only a price limits the delay.
#[test]
fn hoarders_that_win_every_lease_of_a_job_without_a_verifier_pay_for_each() {
    let (mut chain, program) = create_chain(4, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], JOB_RATE);
    let penalty = 2 * chain.get_terms().execution_fee.0;
    run_executors(&mut chain, 1, 7 * HOUR_BLOCKS / 4);
    assert_eq!(sum_penalties(&chain).0, penalty);
    run_executors(&mut chain, 1, 113 * HOUR_BLOCKS / 4);
    assert!(sum_penalties(&chain).0 >= 7 * penalty, "{}", sum_penalties(&chain));
}

#[test]
fn hoarders_of_a_short_job_without_a_verifier_pay_within_two_hours() {
    let (mut chain, program) = create_chain(4, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), &[], Some(1 << 46));
    run_executors(&mut chain, 1, 2 * HOUR_BLOCKS);
    assert!(sum_penalties(&chain) >= Amount::from_units(1));
}

/// Returns the penalties of four executors that need `run_blocks` for a job with `rate`.
fn measure_overrun_penalties(
    verifiers: &[AccountId],
    rate: Option<u64>,
    run_blocks: u64,
) -> Amount {
    let (mut chain, program) = create_chain(4, 64);
    chain.submit_rated_batch(SUBMITTER, &create_night(program, 1), verifiers, rate);
    while chain.get_job().claim_count == 0 {
        run_executors(&mut chain, 1, 50);
        for executor in (1..=4).map(get_sybil) {
            let is_finished = |task: &Task| matches!(task, Task::Execute { assigned_height, .. } if assigned_height + run_blocks <= chain.height);
            if chain.list_tasks(executor).iter().any(is_finished) {
                chain.apply_action(executor, create_claim(JOB, &create_night_trace(5)));
            }
        }
    }
    sum_penalties(&chain)
}

#[test]
fn a_job_that_has_a_verifier_or_takes_an_hour_costs_no_penalty_at_any_declared_rate() {
    for rate in [1, 3, 10, 100, 10_000].map(|factor| JOB_RATE.map(|rate| factor * rate)) {
        assert_eq!(measure_overrun_penalties(&[], rate, HOUR_BLOCKS), Amount::ZERO);
        assert_eq!(measure_overrun_penalties(&[WATCHER], rate, 2 * HOUR_BLOCKS), Amount::ZERO);
    }
}

/// Its executors send the same transactions as hoarders that claim after two hours.
#[test]
#[should_panic(expected = "known issue unverified-overrun-fines-executors")]
fn a_job_without_a_verifier_that_takes_two_hours_instead_of_20_minutes_costs_no_penalty() {
    let penalties = measure_overrun_penalties(&[], JOB_RATE, 2 * HOUR_BLOCKS);
    assert_eq!(penalties, Amount::ZERO, "known issue unverified-overrun-fines-executors");
}
