//! Executes the queued jobs in order, ahead of every game, and without waiting for a poll.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gerdt_engine::{Cancellation, ComputePool, EngineError, Execution, Priority};
use gerdt_types::{JobId, JobSpec, Trace};
use gerdt_vm::MachineVersion;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use super::inputs::{InputQueue, QueuedInput};
use super::job::Rank;
use super::prefetch::PrefetchQueue;
use super::trace_writer::{TraceWriter, WriteStatus};
use crate::{WorkerError, WorkerRuntime, downloads::DownloadCache};

/// A job whose execution has ended, with its trace unless the attempt has failed.
type ExecutionResult = (JobId, Option<(Trace, WriteStatus)>);

/// A job's specification. A large input is downloaded only for the execution, so that the job's
/// window can be extended before it arrives.
#[derive(Clone)]
pub(super) struct PartialSpec {
    pub fields: Arc<JobSpec>,
    pub has_input: bool,
    pub machine_version: MachineVersion,
}

/// One attempt to execute a job.
struct Attempt {
    id: JobId,
    rank: Rank,
    spec: PartialSpec,
    /// Present unless `spec` has the input.
    input: Option<QueuedInput>,
    /// What the windows of later jobs allow for this one (C9).
    checking_time: Duration,
    /// Ends the attempt, also during a download. It is cancelled once the attempt has ended.
    end_token: CancellationToken,
    /// Cancelled once the attempt has started or ended.
    start_token: CancellationToken,
}

/// Cancels an attempt when it is dropped.
pub(super) type ExecutionGuard = DropGuard;

pub(super) struct ExecutionQueue {
    jobs: mpsc::UnboundedSender<Attempt>,
    results: mpsc::UnboundedReceiver<ExecutionResult>,
    inputs: InputQueue,
    files: PrefetchQueue,
    _task: AbortOnDropHandle<()>,
}

impl ExecutionQueue {
    pub fn start(runtime: Arc<WorkerRuntime>, traces: TraceWriter, core_count: usize) -> Self {
        let (jobs, mut job_receiver) = mpsc::unbounded_channel::<Attempt>();
        let (result_sender, results) = mpsc::unbounded_channel();
        let downloads = Arc::<DownloadCache>::default();
        let inputs = InputQueue::start(runtime.client.clone());
        let files = PrefetchQueue::start(runtime.client.clone(), downloads.clone());
        let runner = Arc::new(JobRunner {
            downloads,
            runtime,
            traces,
            pool_permits: Semaphore::new(core_count),
            extra_pool: ComputePool::new(core_count.try_into().expect("core_count is positive")),
            overrun_permits: Semaphore::new(core_count),
            result_sender,
        });
        let task = tokio::spawn(async move {
            let (cores, mut attempts) = (Arc::new(Semaphore::new(core_count)), JoinSet::new());
            let mut queue = BTreeMap::new();
            while let Ok(core) = cores.clone().acquire_owned().await {
                while (queue.is_empty() || !job_receiver.is_empty())
                    && let Some(job) = job_receiver.recv().await
                {
                    queue.insert((job.rank, job.id), job);
                }
                let Some((_, job)) = queue.pop_first() else { return };
                attempts.spawn(runner.clone().run_on_core(job, core));
                while let Some(result) = attempts.try_join_next() {
                    result.expect("an execution panicked");
                }
            }
        });
        Self { jobs, results, inputs, files, _task: AbortOnDropHandle::new(task) }
    }

    /// Queues one attempt, so that a job that keeps failing holds no core.
    pub fn push_job(
        &self,
        id: JobId,
        rank: Rank,
        spec: PartialSpec,
        checking_time: Duration,
    ) -> ExecutionGuard {
        let end_token = CancellationToken::new();
        let (start_token, guard) = (end_token.child_token(), end_token.clone().drop_guard());
        let input = (!spec.has_input).then(|| self.inputs.push_job(id));
        self.files.push_job(&spec.fields, &start_token, &end_token);
        let job = Attempt { id, rank, spec, input, checking_time, end_token, start_token };
        assert!(self.jobs.send(job).is_ok(), "the execution task panicked");
        guard
    }

    pub fn pop_result(&mut self) -> Option<ExecutionResult> {
        self.results.try_recv().ok()
    }
}

struct JobRunner {
    downloads: Arc<DownloadCache>,
    runtime: Arc<WorkerRuntime>,
    traces: TraceWriter,
    /// One for each thread of the runtime's pool, where an execution pauses the games.
    pool_permits: Semaphore,
    /// Runs the jobs that start while others overrun.
    extra_pool: ComputePool,
    overrun_permits: Semaphore,
    result_sender: mpsc::UnboundedSender<ExecutionResult>,
}

impl JobRunner {
    /// Runs `job`. Past its checking time it lets the next job start beside it, so that one slow job
    /// per core costs the later ones no extensions.
    async fn run_on_core(self: Arc<Self>, job: Attempt, core: OwnedSemaphorePermit) {
        job.start_token.cancel();
        let release_core = async {
            tokio::time::sleep(job.checking_time).await;
            let _permit = self.overrun_permits.acquire().await;
            drop(core);
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            () = job.end_token.cancelled() => return,
            result = self.execute_job(&job) => result,
            result = release_core => result,
        };
        job.end_token.cancel();
        let Attempt { id, spec, .. } = job;
        let trace = result
            .inspect_err(|error| tracing::warn!(job = %id, %error, "execution failed; retrying"));
        let save_trace =
            |trace: Trace| (trace.clone(), self.traces.save_trace(id, spec.fields, trace));
        _ = self.result_sender.send((id, trace.ok().map(save_trace)));
    }

    async fn execute_job(
        &self,
        Attempt { id, spec, input, .. }: &Attempt,
    ) -> Result<Trace, WorkerError> {
        let full_spec = match input {
            None => &*spec.fields,
            Some(input) => &input.fetch_spec(&self.runtime.client).await?,
        };
        let execution = (self.runtime)
            .load_execution_on_version(*id, full_spec, spec.machine_version, Some(&self.downloads))
            .await?;
        let permit = self.pool_permits.try_acquire();
        let pool = if permit.is_ok() { &self.runtime.pool } else { &self.extra_pool };
        Ok(compute_trace(pool, execution).await?)
    }
}

/// Pauses games and start states. A late move only escalates (D4), but a late trace misses a window.
async fn compute_trace(pool: &ComputePool, execution: Execution) -> Result<Trace, EngineError> {
    let run = move |cancellation: &Cancellation| execution.compute_trace(cancellation);
    Ok(pool.run_work(Priority::Immediate([0; 3]), run).await?.trace)
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use gerdt_engine::workloads::Workload;
    use gerdt_engine::{Engine, JobDefinition, LoadedProgram, SnapshotCache};
    use gerdt_types::Amount;

    use super::*;

    fn create_execution(step_count: u64) -> Execution {
        let workload = Workload { steps: step_count, result_bytes: 0, ..Workload::default() };
        let config =
            workload.create_job_spec("a".into(), "b".into(), Amount::ZERO).to_machine_config();
        let program = LoadedProgram::load(workload.get_elf(), Engine::Interpreter).unwrap();
        let definition =
            JobDefinition { program, config, data: None, stride: 1 << 30, dataset: None };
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
