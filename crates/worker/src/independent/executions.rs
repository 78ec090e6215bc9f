//! Executes the queued jobs in order, ahead of every game, and without waiting for a poll.

use std::sync::Arc;

use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::{StreamExt, future::ready};
use gerdt_engine::{EngineError, Execution, Priority};
use gerdt_types::{JobId, JobSpec, Trace, tables::JobSpecs};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use super::trace_writer::{TraceWriter, WriteStatus};
use crate::{WorkerError, WorkerRuntime};

/// A job whose execution has ended, with its trace unless the attempt has failed.
type ExecutionResult = (JobId, Option<(Trace, WriteStatus)>);

/// A job's specification. A large input is downloaded only for the execution, so that the job's
/// window can be extended before it arrives.
#[derive(Clone)]
pub(super) struct PartialSpec {
    pub fields: Arc<JobSpec>,
    has_input: bool,
}

impl PartialSpec {
    pub fn new(fields: JobSpec, has_input: bool) -> Self {
        Self { fields: fields.into(), has_input }
    }
}

pub(super) struct ExecutionQueue {
    jobs: UnboundedSender<(JobId, PartialSpec, CancellationToken)>,
    results: UnboundedReceiver<ExecutionResult>,
    _task: AbortOnDropHandle<()>,
}

impl ExecutionQueue {
    pub fn start(runtime: Arc<WorkerRuntime>, traces: TraceWriter, core_count: usize) -> Self {
        let ((jobs, job_receiver), (result_sender, results)) = (unbounded(), unbounded());
        let run_job = move |(id, spec, token): (JobId, PartialSpec, CancellationToken)| {
            let (runtime, traces) = (runtime.clone(), traces.clone());
            token.run_until_cancelled_owned(async move {
                let result = execute_job(&runtime, id, &spec).await;
                let trace = result.inspect_err(
                    |error| tracing::warn!(job = %id, %error, "execution failed; retrying"),
                );
                (
                    id,
                    trace
                        .ok()
                        .map(|trace| (trace.clone(), traces.save_trace(id, spec.fields, trace))),
                )
            })
        };
        let executions = job_receiver.map(run_job).buffer_unordered(core_count).filter_map(ready);
        let task = async { _ = executions.map(Ok).forward(result_sender).await };
        Self { jobs, results, _task: AbortOnDropHandle::new(tokio::spawn(task)) }
    }

    /// Queues one attempt, so that a job that keeps failing holds no core. Dropping the guard cancels it.
    pub fn push_job(&self, id: JobId, spec: PartialSpec) -> DropGuard {
        let token = CancellationToken::new();
        self.jobs.unbounded_send((id, spec, token.clone())).expect("the execution task panicked");
        token.drop_guard()
    }

    pub fn pop_result(&mut self) -> Option<ExecutionResult> {
        futures::FutureExt::now_or_never(self.results.next()).flatten()
    }
}

async fn execute_job(
    runtime: &WorkerRuntime,
    id: JobId,
    spec: &PartialSpec,
) -> Result<Trace, WorkerError> {
    let spec = match spec.has_input {
        true => &*spec.fields,
        false => &(runtime.client.get_row::<JobSpecs>(&id).await?.value)
            .expect("the ledger keeps the specification of every job"),
    };
    Ok(compute_trace(&runtime.pool, runtime.load_execution(id, spec).await?).await?)
}

/// Pauses games and start states. A late move only escalates (D4), but a late trace misses a window.
async fn compute_trace(
    pool: &gerdt_engine::ComputePool,
    execution: Execution,
) -> Result<Trace, EngineError> {
    let priority = Priority::Immediate([0; 3]);
    Ok(pool.run_work(priority, move |token| execution.compute_trace(token)).await?.trace)
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use gerdt_engine::workloads::Workload;
    use gerdt_engine::{ComputePool, Engine, JobDefinition, LoadedProgram, SnapshotCache};
    use gerdt_types::Amount;

    use super::*;

    fn create_execution(step_count: u64) -> Execution {
        let workload = Workload { steps: step_count, result_bytes: 0, ..Workload::default() };
        let config =
            workload.create_job_spec("a".into(), "b".into(), Amount::ZERO).to_machine_config();
        let program = LoadedProgram::load(workload.get_elf(), Engine::Interpreter).unwrap();
        let definition = JobDefinition { program, config, data: None, stride: 1 << 30 };
        Execution::new(definition, SnapshotCache::new(0).into()).unwrap()
    }

    #[tokio::test]
    async fn an_execution_ends_before_an_earlier_move_of_the_same_length() {
        let pool = ComputePool::new(NonZeroUsize::MIN);
        let [disputed, unchecked] = [200_000_000; 2].map(create_execution);
        let priority = Priority::Urgent([0; 3]);
        tokio::select! {
            biased;
            _ = pool.run_work(priority, move |token| disputed.compute_trace(token).is_ok()) => {
                panic!("the move has delayed the execution")
            }
            result = compute_trace(&pool, unchecked) => assert!(result.is_ok()),
        }
    }
}
