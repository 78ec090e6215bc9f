//! Leases that an honest executor must not lose (P8).

use super::*;
use gerdt_engine::{
    Cancellation, Engine, Execution, JobDefinition, LoadedProgram, Priority, SnapshotCache,
};
use gerdt_worker::{Capacity, HonestHooks, WorkerRuntime, run_daemon};
use std::num::NonZeroUsize;

fn create_runtime(fixture: &Fixture) -> Arc<WorkerRuntime> {
    WorkerRuntime::new(fixture.network.create_client(), Engine::Interpreter, NonZeroUsize::MIN, 0)
}

async fn run_executor(runtime: Arc<WorkerRuntime>) {
    let capacity =
        Capacity { role: Role::Executor, slot_count: 1, core_count: 1, owners: [].into() };
    let (signer, drain_request) = (create_signer(EXECUTOR), std::future::pending());
    run_daemon(runtime, signer, Some(capacity), HonestHooks, drain_request).await.unwrap();
}

/// Submits a job that takes hours in the interpreter, as the batch `batch` with the declared `rate`.
fn submit_endless_job(fixture: &Fixture, (owner, batch): (u8, BatchNumber), rate: u64) {
    let (program, upload) = create_upload(build_elf(&[jal(ZERO, 0)], &[]));
    let spec = JobSpec { program, step_limit: 1 << 42, ..fixture.create_spec(0, "a") };
    let mut actions = create_batch_actions(batch, &[spec]);
    let Action::CreateBatch(spec) = actions[0].clone() else { unreachable!() };
    actions[0] = Action::CreateRatedBatch { spec, rates: [(program, rate)].into() };
    fixture.apply_actions(owner, [upload].into_iter().chain(actions));
}

/// Starts an executor whose only core computes an endless dispute move. Also returns the number of
/// executions that the move has completed.
async fn start_executor(
    fixture: &Fixture,
    move_priority: Priority,
) -> (AbortOnDropHandle<()>, Arc<AtomicUsize>) {
    let runtime = create_runtime(fixture);
    let program = LoadedProgram::load(&fixture.elf, Engine::Interpreter).unwrap();
    let config = fixture.create_spec(0, "a").to_machine_config();
    let run_count = Arc::new(AtomicUsize::new(0));
    let counter = run_count.clone();
    let run_move = move |cancellation: &Cancellation| loop {
        let (program, config) = (program.clone(), config.clone());
        let definition =
            JobDefinition { program, config, data: None, stride: 1 << 20, dataset: None };
        let execution = Execution::new(definition, SnapshotCache::new(0).into()).unwrap();
        if execution.compute_trace(cancellation).is_err() {
            return;
        }
        counter.fetch_add(1, Ordering::Relaxed);
    };
    let task = tokio::spawn(async move {
        tokio::join!(runtime.pool.run_work(move_priority, run_move), run_executor(runtime.clone()));
    });
    fixture.include_next(|action| matches!(action, Action::RegisterWorker(_))).await;
    (AbortOnDropHandle::new(task), run_count)
}

#[tokio::test]
async fn a_lease_loads_its_program_during_a_later_round_of_a_game() {
    let fixture = Fixture::start().await;
    let _executor = start_executor(&fixture, Priority::Immediate([1, 0, 0])).await;
    fixture.submit_batches(0..1, 1, "a");
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    assert_eq!(fixture.get_job(JOB).claim_count, 1);
}

#[tokio::test]
async fn a_late_lease_has_the_whole_core_until_it_ends() {
    let fixture = Fixture::start().await;
    let (_executor, run_count) = start_executor(&fixture, Priority::Urgent([0; 3])).await;
    submit_endless_job(&fixture, (OWNER, 0), 1 << 46);
    let (chain, worker) = (&fixture.network.chain, create_signer(EXECUTOR).get_account());
    let get_worker = || chain.lock().get_state().get_row::<tables::Workers>(&worker).unwrap();
    while !get_worker().unwrap().is_suspended {
        chain.lock().produce_block();
    }
    // The lease stays late when the worker has registered again.
    fixture.include_next(|action| matches!(action, Action::RegisterWorker(_))).await;

    let get_count = || run_count.load(Ordering::Relaxed);
    let wait_for_pause = async {
        loop {
            let count = get_count();
            // Several times the period of the pool's slices.
            tokio::time::sleep(Duration::from_secs(2)).await;
            if get_count() == count {
                return count;
            }
        }
    };
    let count = run_with_timeout(wait_for_pause).await;
    while get_worker().unwrap().used_slot_count > 0 {
        chain.lock().produce_block();
    }
    wait_until(|| get_count() > count).await;
}

#[tokio::test]
async fn a_restarted_executor_claims_its_lease_although_it_cannot_pay_to_register() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 1, "a");
    fixture.apply_actions(OWNER, []);
    let account = create_signer(EXECUTOR).get_account();
    let amount = fixture.network.get_balance(account) - Amount(1);
    fixture.apply_actions(EXECUTOR, [Action::Transfer { recipient: RECIPIENT, amount }]);
    assert_eq!(fixture.network.get_balance(account), Amount::ZERO);
    let _executor = AbortOnDropHandle::new(tokio::spawn(run_executor(create_runtime(&fixture))));
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    assert_eq!(fixture.get_job(JOB).claim_count, 1);
}

/// The job is declared as 18 minutes, and the drain may take 10.
#[tokio::test]
async fn a_drain_with_a_timeout_returns_a_longer_lease_and_ends() {
    let fixture = Fixture::start().await;
    submit_endless_job(&fixture, (OWNER, 0), 1 << 30);
    assert_eq!(fixture.get_job(JOB).status, JobStatus::Leased);
    let capacity =
        Capacity { role: Role::Executor, slot_count: 1, core_count: 1, owners: [].into() };
    let (signer, drain_request) =
        (create_signer(EXECUTOR), async { Some(Duration::from_secs(600)) });
    let daemon =
        run_daemon(create_runtime(&fixture), signer, Some(capacity), HonestHooks, drain_request);
    fixture.network.chain.lock().is_stopped = false;
    run_with_timeout(daemon).await.unwrap();
    assert_eq!(fixture.get_job(JOB).status, JobStatus::Queued);
}

#[tokio::test]
async fn a_late_lease_lends_its_core_to_the_job_of_another_owner() {
    let fixture = Fixture::start().await;
    submit_endless_job(&fixture, (OWNER, 0), 1 << 46);
    let _executor = AbortOnDropHandle::new(tokio::spawn(run_executor(create_runtime(&fixture))));
    fixture.include_next(|action| matches!(action, Action::RegisterWorker(_))).await;
    let (chain, worker) = (&fixture.network.chain, create_signer(EXECUTOR).get_account());
    while !chain
        .lock()
        .get_state()
        .get_row::<tables::Workers>(&worker)
        .unwrap()
        .unwrap()
        .is_suspended
    {
        chain.lock().produce_block();
    }
    let lease = fixture.get_job(JOB).lease;
    fixture.apply_actions(WATCHER, create_batch_actions(1, &[fixture.create_spec(0, "b")]));
    fixture.include_next(|action| matches!(action, Action::RegisterWorker(_))).await;
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    assert_eq!(fixture.get_job(JobId { batch: 1, index: 0 }).claim_count, 1);
    assert_eq!(fixture.get_job(JOB).lease, lease);
}
