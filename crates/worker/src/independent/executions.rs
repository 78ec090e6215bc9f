//! Executes the queued jobs in order, ahead of every game, and without waiting for a poll.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use gerdt_engine::{Cancellation, ComputePool, EngineError, Execution, Priority};
use gerdt_types::{JobId, JobSpec, Trace};
use gerdt_vm::MachineVersion;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::inputs::{InputQueue, QueuedInput};
use super::prefetch::PrefetchQueue;
use super::trace_writer::{TraceWriter, WriteStatus};
use super::traces::UnverifiedTrace;
use crate::{WorkerError, WorkerRuntime, downloads::DownloadCache};

/// A job whose execution has ended, with its trace unless the attempt has failed.
type ExecutionResult = (JobId, Option<(Trace, WriteStatus)>);

/// A job's specification. A large input is downloaded only for the execution, so that the job's
/// window can be extended before it arrives.
#[derive(Clone)]
pub(super) struct PartialSpec {
    pub fields: Arc<JobSpec>,
    pub has_input: bool,
    machine_version: MachineVersion,
    /// A saved trace that only the input can verify. It is removed if its checksum differs.
    unverified_trace: Arc<Mutex<Option<Box<UnverifiedTrace>>>>,
}

impl PartialSpec {
    pub fn new(fields: JobSpec, has_input: bool, machine_version: MachineVersion) -> Self {
        Self { fields: fields.into(), has_input, machine_version, unverified_trace: Arc::default() }
    }

    pub fn set_unverified_trace(&self, trace: UnverifiedTrace) {
        *self.unverified_trace.lock() = Some(trace.into());
    }

    pub fn has_unverified_trace(&self) -> bool {
        self.unverified_trace.lock().is_some()
    }

    fn verify_saved_trace(&self, full_spec: &JobSpec) -> Option<Trace> {
        let mut saved_trace = self.unverified_trace.lock();
        let trace = saved_trace.as_ref()?.verify_checksum(full_spec);
        saved_trace.take_if(|_| trace.is_none());
        trace
    }
}

/// One attempt to execute a job.
struct Attempt {
    id: JobId,
    /// The position in the queue, from 1.
    sequence_number: u64,
    spec: PartialSpec,
    /// Present unless `spec` has the input.
    input: Option<QueuedInput>,
    /// What the windows of later jobs allow for this one (C9).
    checking_time: Duration,
    has_claim: AtomicBool,
    is_started: AtomicBool,
    /// Ends the attempt, also during a download. It is cancelled once the attempt has ended.
    token: CancellationToken,
    /// Pauses and cancels its run.
    cancellation: Cancellation,
}

impl Attempt {
    /// Returns true for only the first caller.
    fn try_start(&self) -> bool {
        !self.is_started.swap(true, Relaxed)
    }
}

/// Cancels an attempt when it is dropped.
pub(super) struct ExecutionGuard(Arc<Attempt>);

impl ExecutionGuard {
    pub fn set_has_claim(&self, has_claim: bool) {
        self.0.has_claim.store(has_claim, Relaxed);
    }
}

impl Drop for ExecutionGuard {
    fn drop(&mut self) {
        self.0.token.cancel();
        self.0.cancellation.cancel();
    }
}

pub(super) struct ExecutionQueue {
    jobs: UnboundedSender<Arc<Attempt>>,
    late_jobs: watch::Sender<Vec<Arc<Attempt>>>,
    results: UnboundedReceiver<ExecutionResult>,
    inputs: InputQueue,
    files: PrefetchQueue,
    next_number: AtomicU64,
    _task: AbortOnDropHandle<()>,
}

impl ExecutionQueue {
    pub fn start(runtime: Arc<WorkerRuntime>, traces: TraceWriter, core_count: usize) -> Self {
        let ((jobs, job_receiver), (result_sender, results)) = (unbounded(), unbounded());
        let late_jobs = watch::Sender::default();
        let inputs = InputQueue::start(runtime.client.clone());
        let downloads = Arc::<DownloadCache>::default();
        let started_number = watch::Sender::new(0);
        let files = PrefetchQueue::start(
            runtime.client.clone(),
            downloads.clone(),
            started_number.subscribe(),
        );
        let runner = JobRunner {
            poll_interval: super::create_poll_interval(&runtime.client).period(),
            downloads,
            runtime,
            traces,
            late_pool: ComputePool::new(core_count.try_into().expect("core_count is positive")),
            late_jobs: late_jobs.subscribe(),
            cores: Semaphore::new(core_count),
            result_sender,
            started_number,
        };
        let task = async move {
            job_receiver.for_each_concurrent(core_count, |job| runner.run_on_core(job)).await
        };
        Self {
            jobs,
            late_jobs,
            results,
            inputs,
            files,
            next_number: AtomicU64::new(1),
            _task: AbortOnDropHandle::new(tokio::spawn(task)),
        }
    }

    /// Queues one attempt, so that a job that keeps failing holds no core.
    pub fn push_job(
        &self,
        id: JobId,
        spec: PartialSpec,
        checking_time: Duration,
    ) -> ExecutionGuard {
        let (has_claim, is_started, token, cancellation) = Default::default();
        let job = Arc::new(Attempt {
            id,
            sequence_number: self.next_number.fetch_add(1, Relaxed),
            input: (!spec.has_input).then(|| self.inputs.push_job(id)),
            spec,
            checking_time,
            has_claim,
            is_started,
            token,
            cancellation,
        });
        self.files.push_job(&job.spec.fields, job.sequence_number, &job.token);
        self.jobs.unbounded_send(job.clone()).expect("the execution task panicked");
        ExecutionGuard(job)
    }

    /// Replaces the *late* jobs: those that are claimed, and whose windows assume that they have
    /// started. It also applies every earlier [`ExecutionGuard::set_has_claim`].
    pub fn set_late_jobs<'a>(&self, jobs: impl Iterator<Item = &'a ExecutionGuard>) {
        self.late_jobs.send_replace(jobs.map(|job| job.0.clone()).collect());
    }

    pub fn pop_result(&mut self) -> Option<ExecutionResult> {
        futures::FutureExt::now_or_never(self.results.next()).flatten()
    }
}

struct JobRunner {
    downloads: Arc<DownloadCache>,
    runtime: Arc<WorkerRuntime>,
    traces: TraceWriter,
    /// A paused job keeps its thread, so one of a core's two jobs runs here and one in the runtime's pool.
    late_pool: ComputePool,
    late_jobs: watch::Receiver<Vec<Arc<Attempt>>>,
    /// Each running job has one permit.
    cores: Semaphore,
    poll_interval: Duration,
    result_sender: UnboundedSender<ExecutionResult>,
    /// The highest `sequence_number` that has started.
    started_number: watch::Sender<u64>,
}

impl JobRunner {
    /// Runs `job`. Past its checking time it pauses for one late job at a time, so a core has at most
    /// two jobs in memory and repeats no work. While `job` is claimed and no other core is free, the
    /// two alternate. The time slices of `job` double, because the late job may be slow too.
    /// A late job that outlives `job` replaces it.
    async fn run_on_core(&self, mut job: Arc<Attempt>) {
        let _core = self.cores.acquire().await;
        if !job.try_start() {
            return;
        }
        let (mut pool, mut late_pool): (&ComputePool, _) = (&self.runtime.pool, &self.late_pool);
        let mut run = Box::pin(self.run_attempt(job.clone(), pool));
        if timeout(job.checking_time, &mut run).await.is_ok() {
            return;
        }
        let (mut late_jobs, mut credit_start) = (self.late_jobs.clone(), Instant::now());
        loop {
            let late_job = tokio::select! {
                biased;
                () = &mut run => return,
                Some(late_job) = self.wait_for_late_job(&job, credit_start) => late_job,
            };
            let mut late_run = Box::pin(self.run_attempt(late_job.clone(), late_pool));
            let mut late_run_time = Duration::ZERO;
            let (mut second_core, late_slice) = (None, self.get_time_slice(&late_job));
            // A job that is claimed during its pause resumes at once.
            let first_slice = if job.has_claim.load(Relaxed) { late_slice } else { Duration::ZERO };
            let (mut slice, mut slice_end, mut is_late_slice) =
                (late_slice, Instant::now() + first_slice, true);
            let (mut has_job_ended, mut has_late_job_ended) = (false, false);
            while !has_job_ended && !has_late_job_ended {
                let [running_job, paused_job] = if job.has_claim.load(Relaxed) && !is_late_slice {
                    [&job, &late_job]
                } else {
                    [&late_job, &job]
                };
                match second_core {
                    Some(_) => paused_job.cancellation.resume(),
                    None => paused_job.cancellation.pause(),
                }
                running_job.cancellation.resume();
                let needs_core = second_core.is_none() && job.has_claim.load(Relaxed);
                let is_late_running = second_core.is_some() || Arc::ptr_eq(running_job, &late_job);
                let start_time = Instant::now();
                // Both are polled, because they may share a download.
                tokio::select! {
                    biased;
                    () = &mut run => has_job_ended = true,
                    () = &mut late_run => has_late_job_ended = true,
                    Ok(core) = self.cores.acquire(), if needs_core => second_core = Some(core),
                    () = sleep_until(slice_end), if needs_core => {
                        is_late_slice = !is_late_slice;
                        if is_late_slice {
                            slice *= 2;
                        }
                        slice_end = Instant::now() + if is_late_slice { late_slice } else { slice };
                    }
                    Ok(()) = late_jobs.changed() => {}
                }
                if is_late_running {
                    late_run_time += start_time.elapsed();
                }
                if is_late_running && needs_core {
                    // A pause earns no credit, and consumes its own duration.
                    credit_start += 2 * start_time.elapsed();
                }
            }
            drop(second_core);
            if has_late_job_ended {
                job.cancellation.resume();
                continue;
            }
            (job, run, pool, late_pool) = (late_job, late_run, late_pool, pool);
            job.cancellation.resume();
            if timeout(job.checking_time.saturating_sub(late_run_time), &mut run).await.is_ok() {
                return;
            }
            credit_start = Instant::now();
        }
    }

    fn get_time_slice(&self, late_job: &Attempt) -> Duration {
        late_job.checking_time.max(self.poll_interval)
    }

    /// Takes the first late job that has not started. If `running_job` is claimed, its pause costs
    /// extensions, so the late job's time slice must not exceed the time since `credit_start`:
    /// the run time of `running_job` past its checking time, less its pauses since its claim.
    async fn wait_for_late_job(
        &self,
        running_job: &Attempt,
        credit_start: Instant,
    ) -> Option<Arc<Attempt>> {
        let mut late_jobs = self.late_jobs.clone();
        loop {
            let max_slice = match running_job.has_claim.load(Relaxed) {
                true => credit_start.elapsed(),
                false => Duration::MAX,
            };
            let try_start =
                |job: &&Arc<Attempt>| self.get_time_slice(job) <= max_slice && job.try_start();
            if let Some(job) = late_jobs.borrow().iter().find(try_start) {
                return Some(job.clone());
            }
            late_jobs.changed().await.ok()?;
        }
    }

    async fn run_attempt(&self, job: Arc<Attempt>, pool: &ComputePool) {
        self.started_number.send_modify(|number| *number = job.sequence_number.max(*number));
        let result = job
            .token
            .run_until_cancelled(execute_job(&self.runtime, &self.downloads, &job, pool))
            .await;
        let output = match result.filter(|_| !job.token.is_cancelled()) {
            None => return,
            Some(Ok(trace)) => Some((
                trace.clone(),
                self.traces.save_trace(job.id, job.spec.fields.clone(), trace),
            )),
            Some(Err(error)) => {
                tracing::warn!(job = %job.id, %error, "execution failed; retrying");
                None
            }
        };
        job.token.cancel();
        _ = self.result_sender.unbounded_send((job.id, output));
    }
}

async fn execute_job(
    runtime: &WorkerRuntime,
    downloads: &DownloadCache,
    Attempt { id, spec, input, cancellation, .. }: &Attempt,
    pool: &ComputePool,
) -> Result<Trace, WorkerError> {
    let full_spec = match input {
        None => &*spec.fields,
        Some(input) => &input.fetch_spec(&runtime.client).await?,
    };
    if let Some(trace) = spec.verify_saved_trace(full_spec) {
        return Ok(trace);
    }
    let execution = runtime
        .load_execution_on_version(*id, full_spec, spec.machine_version, Some(downloads))
        .await?;
    Ok(compute_trace(pool, execution, cancellation.clone()).await?)
}

/// Pauses games and start states. A late move only escalates (D4), but a late trace misses a window.
async fn compute_trace(
    pool: &ComputePool,
    execution: Execution,
    cancellation: Cancellation,
) -> Result<Trace, EngineError> {
    let priority = Priority::Immediate([0; 3]);
    Ok(pool.run_work(priority, move |_| execution.compute_trace(&cancellation)).await?.trace)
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
            result = compute_trace(&pool, unchecked, Cancellation::default()) => assert!(result.is_ok()),
        }
    }
}
