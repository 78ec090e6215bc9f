//! Leases (S1-S4, C5).

use super::support::*;
use crate::{scheduler::Pool, schema::QueuedJobs};

/// Creates a chain with one batch of jobs of `step_limits`, which [`WATCHER`] verifies.
fn create_chain(step_limits: &[u64]) -> (TestChain, Trace) {
    create_versioned_chain(PROTOCOL_VERSION, 10_000, step_limits)
}

fn create_versioned_chain(
    protocol_version: u32,
    prefetch_steps: u64,
    step_limits: &[u64],
) -> (TestChain, Trace) {
    let mut genesis = Genesis { protocol_version, ..create_genesis(4) };
    genesis.parameters.prefetch_steps = prefetch_steps;
    let (mut chain, elf) = (TestChain::new(genesis), create_program(10));
    let jobs = step_limits.iter().enumerate();
    let jobs: Vec<_> =
        jobs.map(|(index, &steps)| create_job_spec(index, hash_program(&elf), steps)).collect();
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&jobs, &[WATCHER]);
    let trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
    (chain, trace)
}

fn list_job_indexes(chain: &TestChain, worker: WorkerId) -> Vec<u32> {
    chain.list_rows::<Tasks>(&worker).iter().map(|((_, job, _), _)| job.index).collect()
}

#[test]
fn both_pools_get_the_longest_jobs_first() {
    let (mut chain, trace) = create_chain(&[1000, 4000, 2000, 3000]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 2, 2));
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 2, 2));
    chain.apply_action(get_sybil(0), create_registration(Role::Watcher, 2, 2));
    chain.advance_blocks(1);
    let indexes = [EXECUTOR, WATCHER, get_sybil(0)].map(|worker| list_job_indexes(&chain, worker));
    assert_eq!(indexes, [vec![1, 3], vec![1, 3], vec![]]);

    chain.apply_action(EXECUTOR, create_claim(get_job_id(3), &trace));
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [1, 2]);
}

fn list_executor_queue(chain: &TestChain) -> Vec<(BatchNumber, u32)> {
    let rows = chain.list_rows::<QueuedJobs>(&Pool::Executors);
    rows.iter().map(|((_, _, job), ())| (job.batch, job.index)).collect()
}

#[test]
fn version_3_queues_jobs_of_similar_length_by_index() {
    // A block has 1,000 steps, and a sixteenth of `prefetch_steps` is three blocks.
    let step_limits = [100, 3000, 3001, 1500, 4000, 4001];
    for (version, expected) in [(2, [5, 4, 2, 1, 3, 0]), (3, [5, 2, 4, 0, 1, 3])] {
        let (chain, _) = create_versioned_chain(version, 48_000, &step_limits);
        assert_eq!(list_executor_queue(&chain), expected.map(|index| (0, index)));
    }
}

#[test]
fn jobs_that_were_added_before_version_3_keep_their_order_and_leave_the_queue() {
    let (mut chain, _) = create_versioned_chain(2, 10_000, &[1100, 2500, 1200]);
    chain.activate_protocol(3);
    let jobs = Vec::from_iter(chain.list_rows::<JobSpecs>(&()).into_iter().map(|row| row.1));
    chain.submit_batch(&jobs, &[WATCHER]);
    assert_eq!(list_executor_queue(&chain), [(1, 1), (0, 1), (1, 0), (1, 2), (0, 2), (0, 0)]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 8, 8));
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [0, 1, 2, 0, 1, 2]);
    assert_eq!(list_executor_queue(&chain), []);
}

#[test]
fn nothing_is_prefetched_behind_a_long_job() {
    let (mut chain, _) = create_chain(&[20_000, 2000, 2000, 2000, 2000, 2000]);
    chain.apply_action(get_sybil(0), create_registration(Role::Executor, 3, 1));
    chain.apply_action(get_sybil(1), create_registration(Role::Executor, 3, 1));
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, get_sybil(0)), [0]);
    assert_eq!(list_job_indexes(&chain, get_sybil(1)), [1, 2, 3]);
    // A lease covers the jobs ahead of it.
    let deadlines = [0, 1, 2, 3]
        .map(|index| chain.get_row::<Jobs>(&get_job_id(index)).lease.unwrap().deadline_height);
    assert_eq!(deadlines, [21 + 20, 21 + 2, 21 + 4, 21 + 6]);
}

#[test]
fn hoarding_costs_the_job_one_lease_and_the_hoarder_a_penalty() {
    let (mut chain, trace) = create_chain(&[1000, 500]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
    chain.advance_blocks(1);
    let release = Action::ReleaseSlots { jobs: vec![JOB] };
    chain.assert_refused(EXECUTOR, release.clone(), Refusal::WorkerConflict);
    assert_eq!(chain.apply_action(WATCHER, release.clone()).lane, Lane::Claim);
    chain.assert_refused(WATCHER, release, Refusal::Duplicate);
    chain.advance_blocks(1);
    chain.apply_action(WATCHER, Action::ReleaseSlots { jobs: vec![JOB, get_job_id(1)] });
    chain.advance_to_height(24);
    chain.assert_refused(WATCHER, create_claim(JOB, &trace), Refusal::NotLeaseHolder);

    chain.advance_blocks(10);
    assert_eq!(chain.get_account(EXECUTOR).penalties, Amount::from_units(1));
    assert_eq!(chain.list_tasks(EXECUTOR), []);
    let task = Task::Execute {
        assigned_height: 1,
        is_claimable: true,
        occupies_slot: false,
        leading_trace: None,
    };
    assert_eq!(chain.list_tasks(WATCHER)[0], task);
    chain.apply_action(WATCHER, create_claim(JOB, &trace));
    assert!(chain.wait_for_settlement().is_verified);
    assert_eq!(chain.get_account(WATCHER).earnings, Amount::from_units(1));

    // A watcher that waits for an executor has no deadline.
    assert!(!chain.get_row::<Workers>(&WATCHER).is_suspended);
    let registration = chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    assert_eq!(registration.reserved_funds, Amount(101));
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [1]);
}

#[test]
fn watchers_cover_for_one_that_dies_before_or_after_executing() {
    for has_executed in [false, true] {
        let (mut chain, trace) = create_chain(&[1000]);
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
        for index in 0..2 {
            chain.add_worker(WATCHER, get_worker(index), create_registration(Role::Watcher, 4, 1));
        }
        chain.advance_blocks(1);
        if has_executed {
            chain
                .submit_worker_action(
                    WATCHER,
                    get_worker(0),
                    Action::ReleaseSlots { jobs: vec![JOB] },
                )
                .unwrap();
        }
        chain.apply_action(EXECUTOR, create_claim(JOB, &trace));
        chain.advance_to_height(25);
        assert_eq!(
            [0, 1].map(|index| list_job_indexes(&chain, get_worker(index))),
            [vec![], vec![0]]
        );
        chain.submit_worker_action(WATCHER, get_worker(1), create_claim(JOB, &trace)).unwrap();
        assert!(chain.wait_for_settlement().is_verified);
    }
}

#[test]
fn expired_job_goes_first_and_its_lease_doubles() {
    let (mut chain, _) = create_chain(&[1000]);
    let lease_blocks = [(); 3].map(|()| {
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
        chain.advance_blocks(1);
        let longer_job = JobSpec { step_limit: 9000, ..chain.get_row::<JobSpecs>(&JOB) };
        chain.submit_batch(&[longer_job], &[]);
        let lease = chain.get_job().lease.unwrap();
        chain.advance_to_height(lease.deadline_height + 3);
        lease.deadline_height - lease.start_height
    });
    assert_eq!(lease_blocks, [21, 42, 84]);
}

#[test]
fn draining_worker_keeps_the_deposit_of_its_last_lease() {
    let (mut chain, trace) = create_chain(&[1000]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 8, 2));
    chain.advance_blocks(1);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    chain.advance_blocks(1);
    assert_eq!(chain.get_account(EXECUTOR).bonded, Amount::from_units(10));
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
    chain.advance_blocks(30);
    for account in [EXECUTOR, get_sybil(0)] {
        chain.apply_action(account, create_registration(Role::Executor, 1, 1));
    }
    chain.advance_blocks(1);
    assert_eq!(chain.get_job().lease.unwrap().account, get_sybil(0));
}

#[test]
fn first_expiry_ends_the_whole_backlog_for_one_penalty() {
    let (mut chain, _) = create_chain(&[3000, 3000, 3000]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 3, 1));
    chain.advance_blocks(1);
    assert_eq!(list_job_indexes(&chain, EXECUTOR), [0, 1, 2]);
    while chain.get_account(EXECUTOR).penalties == Amount::ZERO {
        chain.advance_blocks(1);
    }
    assert_eq!(chain.list_tasks(EXECUTOR), []);
    chain.apply_action(get_sybil(0), create_registration(Role::Executor, 3, 1));
    chain.advance_blocks(10);
    assert_eq!(list_job_indexes(&chain, get_sybil(0)), [0, 1, 2]);
    assert_eq!(chain.get_account(EXECUTOR).penalties, Amount::from_units(1));
}

/// Leases all jobs to one watcher or executor, then adds an idle one. Returns the jobs of each.
fn add_idle_worker(chain: &mut TestChain, role: Role) -> [Vec<u32>; 2] {
    let workers = [get_worker(0), get_worker(1)];
    for worker in workers {
        chain.add_worker(WATCHER, worker, create_registration(role, 16, 1));
        chain.advance_blocks(2);
    }
    workers.map(|worker| list_job_indexes(chain, worker))
}

#[test]
fn an_idle_watcher_takes_over_the_last_leases_of_a_loaded_one() {
    let (mut chain, trace) = create_chain(&[1000; 8]);
    assert_eq!(add_idle_worker(&mut chain, Role::Watcher), [vec![0, 1, 2, 3, 4], vec![5, 6, 7]]);

    // The first watcher may have executed a job before it learns of the move.
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 8, 8));
    chain.advance_blocks(1);
    let claim = create_claim(get_job_id(7), &trace);
    chain.apply_action(EXECUTOR, claim.clone());
    chain.submit_worker_action(WATCHER, get_worker(0), claim).unwrap();
    assert_eq!(list_job_indexes(&chain, get_worker(1)), [5, 6]);
    chain.advance_blocks(1);
}

#[test]
fn running_jobs_and_executors_leases_never_move() {
    let (mut chain, _) = create_chain(&[20_000]);
    assert_eq!(add_idle_worker(&mut chain, Role::Watcher), [vec![0], vec![]]);
    let (mut chain, _) = create_chain(&[3000, 4000]);
    assert_eq!(add_idle_worker(&mut chain, Role::Watcher), [vec![1], vec![0]]);
    let (mut chain, _) = create_chain(&[1000; 8]);
    assert_eq!(add_idle_worker(&mut chain, Role::Executor), [Vec::from_iter(0..8), vec![]]);
}

#[test]
fn a_dead_watcher_loses_the_leases_that_it_took_over() {
    let (mut chain, _) = create_chain(&[1000; 8]);
    add_idle_worker(&mut chain, Role::Watcher);
    chain.advance_blocks(25);
    assert!(chain.get_row::<Workers>(&get_worker(1)).is_suspended);
    assert_eq!(chain.list_tasks(get_worker(1)), []);
}
