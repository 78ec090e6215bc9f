//! Commits to a result's shards, and uploads the result when the ledger asks for it (R1, R3).

mod cache;
mod hold;
mod pacing;

use std::sync::{Arc, OnceLock};

use gerdt_client::{ResultSender, compute_shard_commitment};
use gerdt_engine::{JobOutput, Priority};
use gerdt_types::{JobId, JobSpec, limits::MAX_RESULT_BYTES, storage::EncodingNumber};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{TaskContext, TaskOutput, WorkerError, WorkerRuntime};
use cache::ResultCache;
use hold::ResultHold;

/// Behind every lease, because the ledger's deadlines count the core as idle.
const RECOMPUTATION_RANK: [u64; 3] = [u64::MAX; 3];

/// The recomputed results that are in memory for an upload, besides one for each thread that waits.
const RECOMPUTED_BYTES: usize = MAX_RESULT_BYTES as usize;

/// The results of one worker process that are not stored yet.
pub(crate) struct ResultBuffer {
    pub cache: Arc<ResultCache>,
    pub hold: ResultHold,
    /// Started by the first upload.
    sender: OnceLock<ResultSender>,
    recomputation_permits: Semaphore,
    /// In bytes, so that small results share their requests and their wait for the ledger.
    recomputed_capacity: Semaphore,
}

impl ResultBuffer {
    pub fn new(thread_count: usize) -> Self {
        Self {
            cache: ResultCache::new(thread_count).into(),
            hold: ResultHold::default(),
            sender: OnceLock::new(),
            recomputation_permits: Semaphore::new(thread_count),
            recomputed_capacity: Semaphore::new(RECOMPUTED_BYTES),
        }
    }
}

/// Executes the job, and returns the content of its claim.
pub(crate) async fn execute_job(
    context: &TaskContext,
    declared_ms: u64,
) -> Result<TaskOutput, WorkerError> {
    let shard_count = context.runtime.client.get_validators().0.len() as u16;
    let (runtime, job) = (context.runtime.clone(), context.job);
    let run = context.run_engine(move |execution, cancellation| {
        runtime.cpu_meter.measure_execution(job.batch, declared_ms, || {
            let JobOutput { trace, result, .. } = match &runtime.progress {
                Some(directory) => {
                    let mut file = directory.open_file(job);
                    execution.resume_trace(&mut file, cancellation).inspect(|_| file.remove())?
                }
                None => execution.compute_trace(cancellation)?,
            };
            let shards =
                (!result.is_empty()).then(|| compute_shard_commitment(&result, shard_count));
            Ok((trace, result, shards))
        })
    });
    let (trace, result, shards) = run.await?;
    tracing::debug!(job = %context.job, state = ?trace.terminal_state, "executed");
    // Even a watcher uploads its result if the lease holder turns out to lie or hoard.
    if shards.is_some() {
        context.runtime.results.cache.insert_result(context.job, result);
    }
    Ok(TaskOutput::Trace(trace.into(), shards))
}

/// Uploads the job's result as encoding `number`. It returns only an error: success deletes the
/// task, which drops the future.
pub(crate) async fn store_result(
    runtime: &WorkerRuntime,
    job: JobId,
    spec: &JobSpec,
    number: EncodingNumber,
) -> Result<TaskOutput, WorkerError> {
    let (buffer, client) = (&runtime.results, &runtime.client);
    // A result that the cache has lost is part of a backlog, which a hold would only lengthen.
    if let Some(result_bytes) = buffer.cache.find_size(job) {
        let run_steps = spec.get_run_steps();
        Box::pin(buffer.hold.wait_for_release(client, job.batch, result_bytes, run_steps)).await?;
    }
    let (sender, mut attempt_index) =
        (buffer.sender.get_or_init(|| ResultSender::start(client)), 0);
    loop {
        let result = buffer_result(runtime, job, spec).await?;
        sender.run_attempt(number, result.loader.clone(), attempt_index).await;
        attempt_index += 1;
    }
}

pub(crate) struct BufferedResult<'a> {
    pub loader: Arc<dyn Fn() -> Option<Vec<u8>> + Send + Sync>,
    /// Covers the bytes that `loader` owns.
    _permit: Option<SemaphorePermit<'a>>,
}

/// Computes the job's result unless it is in the cache. A recomputed result stays readable until
/// the return value is dropped, also if the cache loses it again.
pub(crate) async fn buffer_result<'a>(
    runtime: &'a WorkerRuntime,
    job: JobId,
    spec: &JobSpec,
) -> Result<BufferedResult<'a>, WorkerError> {
    let cache = runtime.results.cache.clone();
    if cache.find_size(job).is_some() {
        let loader = Arc::new(move || cache.load_result(job));
        return Ok(BufferedResult { loader, _permit: None });
    }
    let _thread_permit = runtime.results.recomputation_permits.acquire().await;
    let compute_result = || async {
        let execution = runtime.load_execution(job, spec).await?;
        let run =
            runtime.pool.run_work(Priority::Background(RECOMPUTATION_RANK), move |cancellation| {
                execution.compute_trace(cancellation)
            });
        Ok::<_, WorkerError>(run.await?.result)
    };
    let result =
        Box::pin(runtime.run_in_background((job, spec), RECOMPUTATION_RANK, compute_result))
            .await?;
    let size_bytes = result.len().min(RECOMPUTED_BYTES) as u32;
    let _permit = runtime.results.recomputed_capacity.acquire_many(size_bytes).await.ok();
    cache.insert_result(job, result.clone());
    Ok(BufferedResult { loader: Arc::new(move || Some(result.clone())), _permit })
}
