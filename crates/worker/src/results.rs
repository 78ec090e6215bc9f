//! Commits to a result's shards, and uploads the result when the ledger asks for it (R1, R3).

mod cache;
mod hold;

use std::sync::{Arc, OnceLock};

use gerdt_client::{ResultSender, compute_shard_commitment};
use gerdt_engine::{JobOutput, Priority};
use gerdt_types::{JobId, JobSpec, storage::EncodingNumber};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{TaskContext, TaskOutput, WorkerError, WorkerRuntime};
use cache::ResultCache;
use hold::ResultHold;

/// Behind every lease, because the ledger's deadlines count the core as idle.
const RECOMPUTATION_PRIORITY: Priority = Priority::Background([u64::MAX; 3]);

/// The results of one worker process that are not stored yet.
pub(crate) struct ResultBuffer {
    pub cache: Arc<ResultCache>,
    hold: ResultHold,
    /// Started by the first upload.
    sender: OnceLock<ResultSender>,
    recomputation_permits: Semaphore,
}

impl ResultBuffer {
    pub fn new(thread_count: usize) -> Self {
        Self {
            cache: ResultCache::new(thread_count).into(),
            hold: ResultHold::default(),
            sender: OnceLock::new(),
            recomputation_permits: Semaphore::new(thread_count),
        }
    }
}

/// Executes the job, and returns the content of its claim.
pub(crate) async fn execute_job(context: &TaskContext) -> Result<TaskOutput, WorkerError> {
    let shard_count = context.runtime.client.get_validators().0.len() as u16;
    let run = context.run_lease(move |execution, cancellation| {
        let JobOutput { trace, result, .. } = execution.compute_trace(cancellation)?;
        let shards = (!result.is_empty()).then(|| compute_shard_commitment(&result, shard_count));
        Ok((trace, result, shards))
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
    let result_bytes = buffer_result(runtime, job, spec).await?.size_bytes;
    buffer.hold.wait_for_release(client, job.batch, result_bytes).await?;
    let (sender, mut attempt_index) =
        (buffer.sender.get_or_init(|| ResultSender::start(client)), 0);
    loop {
        let result = buffer_result(runtime, job, spec).await?;
        sender.run_attempt(number, result.loader.clone(), attempt_index).await;
        attempt_index += 1;
    }
}

pub(crate) struct BufferedResult<'a> {
    size_bytes: usize,
    pub loader: Arc<dyn Fn() -> Option<Vec<u8>> + Send + Sync>,
    /// Bounds the number of results that a `loader` owns.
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
    if let Some(size_bytes) = cache.find_size(job) {
        let loader = Arc::new(move || cache.load_result(job));
        return Ok(BufferedResult { size_bytes, loader, _permit: None });
    }
    let _permit = runtime.results.recomputation_permits.acquire().await.ok();
    let execution = runtime.load_execution(job, spec).await?;
    let run = runtime.pool.run_work(RECOMPUTATION_PRIORITY, move |cancellation| {
        execution.compute_trace(cancellation)
    });
    let result = run.await?.result;
    cache.insert_result(job, result.clone());
    Ok(BufferedResult {
        size_bytes: result.len(),
        loader: Arc::new(move || Some(result.clone())),
        _permit,
    })
}
