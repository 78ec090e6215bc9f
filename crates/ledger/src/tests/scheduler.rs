//! Leases (S1-S7, C5). A job of 1,000 steps takes one block. Its lease is late after 12 blocks and
//! expires after 48, and each deadline fires two blocks later (T4).

use super::support::*;
use crate::scheduler::Pool;

const BOND: Amount = Amount::from_units(110);

/// Creates a chain with one batch of jobs of `step_limits`, which [`WATCHER`] verifies. A core
/// prefetches 10 blocks of work.
pub fn create_chain(step_limits: &[u64]) -> (TestChain, Trace) {
    create_chain_from(create_genesis(4), step_limits, &[WATCHER])
}

pub fn create_chain_from(
    mut genesis: Genesis,
    step_limits: &[u64],
    verifiers: &[AccountId],
) -> (TestChain, Trace) {
    genesis.parameters.prefetch_steps = 40_000;
    let (mut chain, elf) = (TestChain::new(genesis), create_program(10));
    let jobs = step_limits.iter().enumerate();
    let jobs: Vec<_> =
        jobs.map(|(index, &steps)| create_job_spec(index, hash_program(&elf), steps)).collect();
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&jobs, verifiers);
    let trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
    (chain, trace)
}

pub fn list_job_ids(chain: &TestChain, worker: WorkerId) -> Vec<JobId> {
    chain.list_rows::<Tasks>(&worker).iter().map(|((_, job, _), _)| *job).collect()
}

fn list_job_indexes(chain: &TestChain, worker: WorkerId) -> Vec<u32> {
    list_job_ids(chain, worker).iter().map(|job| job.index).collect()
}

pub fn register_executor(
    chain: &mut TestChain,
    account: AccountId,
    slot_count: u32,
    core_count: u32,
) {
    chain.apply_action(account, create_registration(Role::Executor, slot_count, core_count));
}

/// Gives the idle `worker` the window that a series of prompt claims would.
fn open_prefetch_window(chain: &mut TestChain, worker: WorkerId) {
    let core_count = u64::from(chain.get_row::<Workers>(&worker).core_count);
    let extra_prefetch_ms = core_count * chain.genesis.parameters.compute_prefetch_ms();
    let state = WorkerState { extra_prefetch_ms, ..chain.get_row::<WorkerStates>(&worker) };
    chain.state.insert(WorkerStates::encode_key(&worker), encode(&state));
}

/// Ends blocks until `worker` is suspended.
fn wait_until_suspended(chain: &mut TestChain, worker: WorkerId) {
    while !chain.get_row::<Workers>(&worker).is_suspended {
        chain.advance_blocks(1);
    }
}

#[test]
fn a_watcher_gets_the_claims_of_untrusted_accounts_before_longer_jobs() {
    let (mut chain, trace) = create_chain(&[4000, 3000, 2000, 1000]);
    register_executor(&mut chain, EXECUTOR, 1, 1);
    chain.advance_blocks(1);
    for account in [EXECUTOR, WATCHER] {
        chain.apply_action(account, create_claim(JOB, &trace));
    }
    register_executor(&mut chain, EXECUTOR, 0, 0);
    chain.wait_for_settlement();
    for (account, index) in [(EXECUTOR, 1), (get_sybil(0), 2)] {
        register_executor(&mut chain, account, 1, 1);
        chain.advance_blocks(1);
        chain.apply_action(account, create_claim(get_job_id(index), &trace));
        register_executor(&mut chain, account, 0, 0);
    }
    let pool = Pool::Watchers(WATCHER);
    assert_eq!(chain.list_queued_jobs(&(pool, SUBMITTER)), [2, 1, 3].map(get_job_id));
}

#[test]
fn both_pools_get_the_longest_jobs_first() {
    let (mut chain, trace) = create_chain(&[1000, 4000, 2000, 3000]);
    register_executor(&mut chain, EXECUTOR, 2, 2);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 2, 2));
    chain.apply_action(get_sybil(0), create_registration(Role::Watcher, 2, 2));
    chain.advance_blocks(1);
    let indexes = [EXECUTOR, WATCHER, get_sybil(0)].map(|worker| list_job_indexes(&chain, worker));
    assert_eq!(indexes, [vec![1, 3], vec![1, 3], vec![]]);

    chain.apply_action(EXECUTOR, create_claim(get_job_id(3), &trace));
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [1, 2]);
}

#[test]
fn a_share_is_ordered_by_batch_then_whole_blocks_then_index() {
    let (mut chain, _) = create_chain(&[100, 3000, 3001, 1500, 4000, 4001]);
    chain.submit_batch(&[JobSpec { step_limit: 90_000, ..chain.get_row::<JobSpecs>(&JOB) }], &[]);
    let ids = chain.list_queued_jobs(&(Pool::Executors, SUBMITTER));
    let queue = Vec::from_iter(ids.iter().map(|id| (id.batch, id.index)));
    assert_eq!(queue, [(0, 5), (0, 2), (0, 4), (0, 1), (0, 3), (0, 0), (1, 0)]);
}

#[test]
fn nothing_is_prefetched_behind_a_long_job() {
    let (mut chain, _) = create_chain(&[20_000, 2000, 2000, 2000, 2000, 2000]);
    for account in [get_sybil(0), get_sybil(1)] {
        register_executor(&mut chain, account, 3, 1);
        open_prefetch_window(&mut chain, account);
    }
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, get_sybil(0)), [0]);
    assert_eq!(list_job_indexes(&chain, get_sybil(1)), [1, 2, 3]);
    // A lease covers the jobs ahead of it.
    let deadlines = [0, 1, 2, 3]
        .map(|index| chain.get_row::<Jobs>(&get_job_id(index)).lease.unwrap().deadline_height);
    assert_eq!(deadlines, [25, 3, 5, 8].map(|run_blocks| 1 + 4 * (10 + run_blocks)));
}

/// The window is 10 blocks, so a lease is prefetched if it starts within 10 blocks when the running jobs
/// end evenly spaced, and within 160 when they end together.
#[test]
fn a_wide_worker_prefetches_behind_jobs_that_are_longer_than_its_window() {
    for (core_count, run_blocks, expected) in [(4, 20, 6), (32, 160, 33), (32, 200, 32)] {
        let (mut chain, _) = create_chain(&[run_blocks * 1000; 40]);
        register_executor(&mut chain, EXECUTOR, 64, core_count);
        open_prefetch_window(&mut chain, EXECUTOR);
        chain.advance_blocks(1);
        assert_eq!(list_job_ids(&chain, EXECUTOR).len(), expected, "run_blocks is {run_blocks}");
        let leases = chain.list_rows::<Jobs>(&()).into_iter().filter_map(|(_, job)| job.lease);
        let last_height = leases.map(|lease| lease.deadline_height).max().unwrap();
        let wave_count = (expected as u64).div_ceil(core_count.into());
        assert!(last_height >= 5 * wave_count * run_blocks, "run_blocks is {run_blocks}");
    }
}

#[test]
fn the_prefetch_window_grows_with_prompt_claims_and_shrinks_with_slow_ones() {
    let (mut chain, trace) = create_chain(&[1000; 30]);
    register_executor(&mut chain, EXECUTOR, 16, 1);
    // The eight leases wait for a tenth longer than the target, which costs that part of the window.
    let lease_counts = [1, 1, 1, 13, 1].map(|block_count| {
        chain.advance_blocks(block_count);
        let ids = list_job_ids(&chain, EXECUTOR);
        ids.iter().for_each(|&id| _ = chain.apply_action(EXECUTOR, create_claim(id, &trace)));
        ids.len()
    });
    assert_eq!(lease_counts, [1, 2, 4, 8, 7]);
}

/// A worker starts the leases of one block in the order of their deadlines.
#[test]
fn a_long_job_that_is_prefetched_behind_a_short_one_has_the_later_deadline() {
    let (mut chain, _) = create_chain(&[1000]);
    chain.submit_batch(&[JobSpec { step_limit: 90_000, ..chain.get_row::<JobSpecs>(&JOB) }], &[]);
    register_executor(&mut chain, EXECUTOR, 2, 1);
    open_prefetch_window(&mut chain, EXECUTOR);
    chain.advance_blocks(1);
    let heights = chain.list_tasks(EXECUTOR).into_iter().map(|task| match task {
        Task::Execute { late_height, .. } => late_height,
        task => panic!("expected a lease, found {task:?}"),
    });
    assert_eq!(Vec::from_iter(heights), [1 + 10 + 2, 1 + 10 + 30]);
}

#[test]
fn a_verifiers_executor_gets_none_of_its_jobs_and_cannot_claim_for_it() {
    let (mut chain, trace) = create_chain(&[1000]);
    let own_executor = get_worker(0);
    chain.add_worker(WATCHER, own_executor, create_registration(Role::Executor, 4, 4));
    chain.advance_blocks(3);
    register_executor(&mut chain, EXECUTOR, 1, 1);
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    chain.advance_blocks(1);
    assert_eq!(list_job_ids(&chain, EXECUTOR), [JOB]);
    assert_eq!(list_job_ids(&chain, own_executor), [JobId { batch: 1, index: 0 }]);

    chain.apply_action(EXECUTOR, create_claim(JOB, &trace));
    let result = chain.submit_worker_action(WATCHER, own_executor, create_claim(JOB, &trace));
    assert_eq!(result, Err(Refusal::VerifierExecutor));
    chain.apply_action(WATCHER, create_claim(JOB, &trace));
    assert!(chain.wait_for_settlement().is_verified);
    assert_eq!(chain.find_row::<ExecutionCounts>(&JOB), None);
}

#[test]
fn the_verifier_claims_first_if_no_other_executor_exists() {
    let (mut chain, trace) = create_chain(&[1000, 1000]);
    chain.add_worker(WATCHER, get_worker(0), create_registration(Role::Executor, 4, 4));
    // The ledger looks for absent executors in every fourth block.
    chain.advance_to_height(16);
    chain.assert_refused(WATCHER, create_claim(JOB, &trace), Refusal::NotLeaseHolder);
    chain.advance_blocks(1);
    chain.apply_action(WATCHER, create_claim(JOB, &trace));
    assert!(chain.wait_for_settlement().is_verified);
    assert_eq!(chain.get_row::<ExecutionCounts>(&JOB), 1);

    register_executor(&mut chain, EXECUTOR, 1, 1);
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [1]);
}

#[test]
fn a_busy_executor_keeps_the_first_claim_from_the_verifier() {
    let (mut chain, trace) = create_chain(&[90_000, 1000]);
    register_executor(&mut chain, EXECUTOR, 1, 1);
    chain.advance_blocks(100);
    chain.assert_refused(WATCHER, create_claim(get_job_id(1), &trace), Refusal::NotLeaseHolder);
}

#[test]
fn the_verifier_claims_first_after_two_late_leases() {
    let (mut chain, trace) = create_chain(&[1000]);
    let hoarders = [get_sybil(0), get_sybil(1)];
    hoarders.iter().for_each(|&account| register_executor(&mut chain, account, 1, 1));
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
    chain.advance_blocks(1);
    let release = Action::ReleaseSlots { jobs: vec![JOB] };
    assert_eq!(chain.apply_action(WATCHER, release.clone()).lane, Lane::Claim);
    chain.assert_refused(WATCHER, release, Refusal::Duplicate);
    wait_until_suspended(&mut chain, hoarders[0]);
    assert_eq!(hoarders.map(|account| list_job_indexes(&chain, account)), [[0], [0]]);
    chain.assert_refused(WATCHER, create_claim(JOB, &trace), Refusal::NotLeaseHolder);

    wait_until_suspended(&mut chain, hoarders[1]);
    assert_eq!(chain.height, 1 + 2 * (12 + 2) + 1);
    // A watcher that waits for an executor has no deadline.
    assert!(!chain.get_row::<Workers>(&WATCHER).is_suspended);
    chain.apply_action(WATCHER, create_claim(JOB, &trace));
    assert!(chain.wait_for_settlement().is_verified);
    assert_eq!(chain.get_account(WATCHER).earnings, Amount::from_units(1));
    for Account { balance, fees_paid, .. } in hoarders.map(|account| chain.get_account(account)) {
        assert_eq!(balance + fees_paid, INITIAL_BALANCE);
    }
}

#[test]
fn a_late_executor_that_claims_first_earns_the_fee_and_ends_the_second_lease() {
    let (mut chain, trace) = create_chain_from(create_genesis(1), &[1000], &[]);
    [EXECUTOR, get_sybil(0)].iter().for_each(|&id| register_executor(&mut chain, id, 1, 1));
    wait_until_suspended(&mut chain, EXECUTOR);
    assert_eq!(chain.get_account(get_sybil(0)).bonded, BOND);
    chain.apply_action(EXECUTOR, create_claim(JOB, &trace));
    assert_eq!(chain.list_tasks(get_sybil(0)), []);
    chain.advance_blocks(100);
    assert_eq!(chain.get_job().lease.unwrap().account, EXECUTOR);
    let [first, second] = [EXECUTOR, get_sybil(0)].map(|id| chain.get_account(id));
    assert_eq!(first.earnings, Amount::from_units(1));
    assert_eq!(second.bonded, Amount::ZERO);
}

#[test]
fn an_executors_claim_after_the_verifiers_equal_one_is_refused_and_costs_nothing() {
    for is_settled in [false, true] {
        let (mut chain, trace) = create_chain(&[1000]);
        register_executor(&mut chain, EXECUTOR, 1, 1);
        chain.advance_to_height(30);
        chain.apply_action(WATCHER, create_claim(JOB, &trace));
        chain.advance_blocks(if is_settled { 15 } else { 0 });
        assert_eq!(chain.get_job().settlement.is_some(), is_settled);
        assert_eq!(chain.list_tasks(EXECUTOR), []);
        let refusal = if is_settled { Refusal::JobSettled(JOB) } else { Refusal::Duplicate };
        chain.assert_refused(EXECUTOR, create_claim(JOB, &trace), refusal);
        chain.advance_blocks(100);
        assert_eq!(chain.get_account(EXECUTOR).balance, INITIAL_BALANCE - Amount(1));
        assert_eq!(chain.get_row::<ExecutionCounts>(&JOB), 1);
    }
}

#[test]
fn any_number_of_dead_watchers_costs_a_job_one_late_lease() {
    for has_executed in [false, true] {
        let (mut chain, trace) = create_chain(&[1000]);
        let (registration, live_worker) =
            (create_registration(Role::Watcher, 4, 1), get_worker(50));
        register_executor(&mut chain, EXECUTOR, 1, 1);
        (0..=50)
            .for_each(|index| chain.add_worker(WATCHER, get_worker(index), registration.clone()));
        chain.advance_blocks(1);
        if has_executed {
            let release = Action::ReleaseSlots { jobs: vec![JOB] };
            chain.submit_worker_action(WATCHER, get_worker(0), release).unwrap();
        }
        chain.apply_action(EXECUTOR, create_claim(JOB, &trace));
        wait_until_suspended(&mut chain, live_worker);
        chain.submit_worker_action(WATCHER, live_worker, registration).unwrap();
        chain.advance_blocks(1);
        let expected_height = if has_executed { 16 } else { 17 };
        assert_eq!(
            (chain.height, list_job_indexes(&chain, live_worker)),
            (expected_height, vec![0])
        );
        chain.submit_worker_action(WATCHER, live_worker, create_claim(JOB, &trace)).unwrap();
        assert!(chain.wait_for_settlement().is_verified);
        assert_eq!(chain.list_tasks(get_worker(0)), []);
    }
}

#[test]
fn workers_that_have_answered_are_preferred() {
    let (mut chain, trace) = create_chain(&[1000]);
    register_executor(&mut chain, get_sybil(1), 1, 1);
    chain.advance_blocks(1);
    chain.apply_action(get_sybil(1), create_claim(JOB, &trace));
    register_executor(&mut chain, get_sybil(0), 1, 1);
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    chain.advance_blocks(1);
    assert_eq!(list_job_ids(&chain, get_sybil(1)), [JobId { batch: 1, index: 0 }]);
}

#[test]
fn a_failed_executor_ranks_last_and_is_late_sooner_until_it_claims_on_time() {
    let (mut chain, trace) = create_chain_from(create_genesis(1), &[1000], &[]);
    let spec = chain.get_row::<JobSpecs>(&JOB);
    // Returns the blocks after which the lease of the job of `batch` was late, and would expire.
    let hoard_job = |chain: &mut TestChain, batch| {
        let job = JobId { batch, index: 0 };
        register_executor(chain, EXECUTOR, 1, 1);
        while chain.find_job_state(job).unwrap().schedule.runs[0].failure_count == 0 {
            chain.advance_blocks(1);
        }
        let Lease { start_height, deadline_height, .. } =
            chain.get_row::<Jobs>(&job).lease.unwrap();
        let late_blocks = chain.height - start_height;
        chain.apply_action(EXECUTOR, create_claim(job, &trace));
        chain.advance_blocks(10);
        (late_blocks, deadline_height - start_height)
    };
    let (late_blocks, expiry_blocks) = hoard_job(&mut chain, 0);
    chain.submit_batch(std::slice::from_ref(&spec), &[]);
    assert_eq!(hoard_job(&mut chain, 1), (late_blocks - 5, expiry_blocks));
    chain.submit_batch(std::slice::from_ref(&spec), &[]);
    register_executor(&mut chain, EXECUTOR, 1, 1);
    chain.advance_blocks(1);
    chain.apply_action(EXECUTOR, create_claim(JobId { batch: 2, index: 0 }, &trace));
    chain.submit_batch(std::slice::from_ref(&spec), &[]);
    assert_eq!(hoard_job(&mut chain, 3), (late_blocks, expiry_blocks));

    [EXECUTOR, get_sybil(0)].iter().for_each(|&id| register_executor(&mut chain, id, 1, 1));
    chain.submit_batch(&[spec], &[]);
    chain.advance_blocks(1);
    assert_eq!(list_job_ids(&chain, get_sybil(0)), [JobId { batch: 4, index: 0 }]);
}

/// A worker cancels an execution whose task disappears.
#[test]
fn each_expiry_doubles_the_next_lease_which_a_running_executor_gets_without_a_gap() {
    let (mut chain, _) = create_chain(&[1000]);
    register_executor(&mut chain, EXECUTOR, 1, 1);
    let mut lease_blocks = std::collections::BTreeSet::new();
    for _ in 0..2000 {
        chain.advance_blocks(1);
        assert_eq!(list_job_ids(&chain, EXECUTOR), [JOB]);
        let lease = chain.get_job().lease.unwrap();
        lease_blocks.insert(lease.deadline_height - lease.start_height);
        if chain.get_row::<Workers>(&EXECUTOR).is_suspended {
            register_executor(&mut chain, EXECUTOR, 1, 1);
        }
    }
    assert_eq!(lease_blocks, [48, 96, 192, 384, 768, 1536].into());
}

#[test]
fn an_expiry_ends_only_its_own_lease() {
    let (mut chain, _) = create_chain(&[90_000, 1000]);
    register_executor(&mut chain, EXECUTOR, 2, 2);
    chain.advance_blocks(60);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [0]);
    assert_eq!(chain.get_account(EXECUTOR).bonded, chain.get_terms().bond);
}

#[test]
fn nobody_is_leased_a_job_whose_bond_it_cannot_fund() {
    let mut genesis = create_genesis(0);
    genesis.balances.insert(EXECUTOR, Amount(2 * BOND.0 + 1));
    let (mut chain, trace) = create_chain_from(genesis, &[1000; 4], &[]);
    register_executor(&mut chain, EXECUTOR, 4, 4);
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [0, 1]);
    assert_eq!(chain.get_account(EXECUTOR).balance, Amount::ZERO);
    for index in 0..2 {
        chain.apply_action(EXECUTOR, create_claim(get_job_id(index), &trace));
    }
    chain.advance_blocks(20);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [2, 3]);
}

#[test]
fn a_job_that_no_executor_can_fund_blocks_no_other() {
    let mut genesis = create_genesis(0);
    genesis.balances.insert(EXECUTOR, Amount::from_units(200));
    let (mut chain, trace) = create_chain_from(genesis, &[9000, 1000], &[WATCHER]);
    register_executor(&mut chain, EXECUTOR, 1, 1);
    let job = JobSpec { limit: Amount::from_units(1_000_000), ..chain.get_row::<JobSpecs>(&JOB) };
    chain.apply_action(SUBMITTER, Action::AbortJobs { batch: 0, first_index: 0, job_count: 2 });
    chain.submit_batch(&[job, chain.get_row::<JobSpecs>(&get_job_id(1))], &[WATCHER]);
    chain.advance_blocks(1);
    assert_eq!(list_job_ids(&chain, EXECUTOR), [JobId { batch: 1, index: 1 }]);
    chain.apply_action(EXECUTOR, create_claim(JobId { batch: 1, index: 1 }, &trace));
    chain.advance_blocks(16);
    chain.apply_action(WATCHER, create_claim(JobId { batch: 1, index: 0 }, &trace));
}

#[test]
fn a_production_executor_serves_the_owners_that_it_lists_or_the_default_ones() {
    let genesis = Genesis { is_test_network: false, ..create_genesis(1) };
    let (mut chain, _) = create_chain_from(genesis, &[1000], &[]);
    let (stranger, amount) = (get_worker(0), Amount::from_units(10_000));
    chain.apply_action(SUBMITTER, Action::Transfer { recipient: stranger, amount });
    chain.submit_owned_batch(stranger, &[chain.get_row::<JobSpecs>(&JOB)], &[]);
    register_executor(&mut chain, EXECUTOR, 4, 4);
    chain.advance_blocks(1);
    assert_eq!(list_job_ids(&chain, EXECUTOR), [JOB]);

    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    let machine_version = gerdt_vm::MACHINE_VERSION;
    let owners = [stranger].into();
    let action = Action::RegisterWorker(Registration {
        owners,
        ..Registration::new(Role::Executor, 4, 4, machine_version)
    });
    chain.apply_action(get_sybil(0), action);
    chain.advance_blocks(1);
    assert_eq!(list_job_ids(&chain, get_sybil(0)), [JobId { batch: 1, index: 0 }]);
}

#[test]
fn owners_share_both_pools_equally_whatever_their_queues() {
    let (mut chain, _) = create_chain(&[90_000; 40]);
    let (owner, job) = (get_sybil(0), chain.get_row::<JobSpecs>(&JOB));
    let jobs = (0..40).map(|index| create_job_spec(index, job.program, 20_000));
    chain.submit_owned_batch(owner, &Vec::from_iter(jobs), &[WATCHER]);
    register_executor(&mut chain, EXECUTOR, 10, 10);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 10, 10));
    chain.advance_blocks(1);
    for worker in [EXECUTOR, WATCHER] {
        assert_eq!(list_job_indexes(&chain, worker), [0, 1, 2, 3, 4, 0, 1, 2, 3, 4]);
    }
}

#[test]
fn an_abort_frees_the_workers_pays_for_leases_and_spares_claimed_jobs() {
    let (mut chain, trace) = create_chain(&[1000; 3]);
    register_executor(&mut chain, EXECUTOR, 2, 2);
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 4, 4));
    chain.advance_blocks(1);
    chain.apply_action(EXECUTOR, create_claim(JOB, &trace));
    let abort = Action::AbortJobs { batch: 0, first_index: 0, job_count: 512 };
    chain.assert_refused(EXECUTOR, abort.clone(), Refusal::NotOwner { owner: SUBMITTER });
    chain.apply_action(SUBMITTER, abort.clone());
    chain.apply_action(SUBMITTER, abort);
    chain.advance_blocks(1);

    let statuses = Vec::from_iter(chain.list_rows::<Jobs>(&()).iter().map(|row| row.1.status));
    assert_eq!(statuses, [JobStatus::Claimed, JobStatus::Aborted, JobStatus::Aborted]);
    assert_eq!((chain.list_tasks(EXECUTOR), list_job_indexes(&chain, WATCHER)), (vec![], vec![0]));
    assert_eq!(chain.get_account(EXECUTOR).earnings, Amount::from_units(1));
    chain.assert_reconciles(SUBMITTER);
    let id = get_job_id(1);
    chain.assert_refused(EXECUTOR, create_claim(id, &trace), Refusal::JobAborted(id));
    chain.apply_action(WATCHER, create_claim(JOB, &trace));
    chain.wait_for_settlement();
    let batch = chain.get_row::<Batches>(&0);
    assert_eq!((batch.settled_count, batch.escrow), (3, Amount::ZERO));
}

#[test]
fn draining_worker_is_deleted_with_its_last_lease() {
    let (mut chain, trace) = create_chain(&[1000]);
    register_executor(&mut chain, EXECUTOR, 8, 2);
    chain.advance_blocks(1);
    register_executor(&mut chain, EXECUTOR, 0, 0);
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    chain.advance_blocks(1);
    assert_eq!(chain.get_account(EXECUTOR).bonded, BOND);
    chain.assert_refused(
        EXECUTOR,
        create_registration(Role::Watcher, 1, 1),
        Refusal::WorkerConflict,
    );

    chain.apply_action(EXECUTOR, create_claim(JOB, &trace));
    chain.advance_blocks(1);
    assert_eq!((chain.find_row::<Workers>(&EXECUTOR), chain.list_tasks(EXECUTOR)), (None, vec![]));
}

/// A registration creates a pool for one minor unit, so pools must not queue for long (P4).
#[test]
fn block_full_of_new_pools_delays_no_lease() {
    let (mut chain, truth) = TestChain::with_job(create_genesis(8000), &create_program(10), &[]);
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    for index in 0..8000 {
        chain.apply_action(get_sybil(index), create_registration(Role::Watcher, 1, 1));
    }
    chain.advance_blocks(1);
    chain.claim_history(EXECUTOR, &truth);
    chain.advance_blocks(1);
    assert_eq!(chain.get_row::<Jobs>(&JobId { batch: 1, index: 0 }).status, JobStatus::Leased);
}

#[test]
fn hoarder_that_registers_again_does_not_get_the_same_job() {
    let (mut chain, _) = TestChain::with_default_job(&[]);
    chain.advance_blocks(60);
    for account in [EXECUTOR, get_sybil(0)] {
        register_executor(&mut chain, account, 1, 1);
    }
    chain.advance_blocks(1);
    assert_eq!(chain.get_job().lease.unwrap().account, get_sybil(0));
}
