//! Commits to a result's shards, and uploads the result when the ledger asks for it (R1, R3).

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use gerdt_client::compute_shard_commitment;
use gerdt_engine::{Execution, JobOutput};
use gerdt_types::{JobId, limits::MAX_RESULT_BYTES, storage::EncodingNumber};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

use crate::{TaskContext, TaskOutput, WorkerError};

/// Memory per thread for results that are not stored yet. An evicted one is computed again.
const CACHE_BYTES_PER_THREAD: usize = 256 << 20;
const MAX_CACHED_RESULT_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The results in flight at a time. Each counts as at least [`MIN_UPLOAD_BYTES`].
const UPLOAD_BYTES: usize = MAX_RESULT_BYTES as usize;
const MIN_UPLOAD_BYTES: usize = UPLOAD_BYTES / 32;
/// Blocks after which an accepted upload that is still not stored goes to another validator.
const ACKNOWLEDGEMENT_TIMEOUT_BLOCKS: u32 = 24;
const REFUSAL_DELAY: Duration = Duration::from_millis(200);
/// Both delays grow linearly with the attempts, up to this factor.
const MAX_BACKOFF_FACTOR: usize = 32;

/// The results of one worker process that are not stored yet.
pub(crate) struct ResultBuffer {
    capacity_bytes: usize,
    results: Mutex<LruCache<JobId, Arc<Vec<u8>>>>,
    upload_permits: Semaphore,
    recomputation_permits: Semaphore,
}

impl ResultBuffer {
    pub fn new(thread_count: usize) -> Self {
        Self {
            capacity_bytes: thread_count * CACHE_BYTES_PER_THREAD,
            results: LruCache::sparse(MAX_CACHED_RESULT_COUNT).into(),
            upload_permits: Semaphore::new(UPLOAD_BYTES),
            recomputation_permits: Semaphore::new(thread_count),
        }
    }

    fn insert_result(&self, job: JobId, result: Arc<Vec<u8>>) {
        let mut results = self.results.lock();
        results.put(job, result);
        while results.iter().map(|(_, result)| result.len()).sum::<usize>() > self.capacity_bytes {
            results.pop_lru();
        }
    }
}

/// Executes the job, and returns the content of its claim.
pub(crate) async fn execute_job(
    context: &TaskContext,
    is_first_claim: bool,
) -> Result<TaskOutput, WorkerError> {
    let shard_count = context.runtime.client.get_validators().0.len() as u16;
    let run = context.run_engine(move |execution, cancellation| {
        let JobOutput { trace, result, .. } = execution.compute_trace(cancellation)?;
        let shards = (!result.is_empty()).then(|| compute_shard_commitment(&result, shard_count));
        Ok((trace, result, shards))
    });
    let (trace, result, shards) = run.await?;
    tracing::debug!(job = %context.job, state = ?trace.terminal_state, "executed");
    // A later claimant rarely uploads, so it resumes from a snapshot instead of holding the bytes.
    if is_first_claim && shards.is_some() {
        context.runtime.results.insert_result(context.job, result.into());
    }
    Ok(TaskOutput::Trace(trace.into(), shards))
}

/// Removes a job's result from the buffer when the ledger deletes its task.
struct BufferGuard<'a>(&'a ResultBuffer, JobId);

impl Drop for BufferGuard<'_> {
    fn drop(&mut self) {
        self.0.results.lock().pop(&self.1);
    }
}

/// Uploads the job's result as encoding `number`, to one validator after another. It returns only
/// an error: success deletes the task, which drops the future.
pub(crate) async fn store_result(
    context: &TaskContext,
    number: EncodingNumber,
) -> Result<TaskOutput, WorkerError> {
    let (buffer, client) = (&context.runtime.results, &context.runtime.client);
    let _guard = BufferGuard(buffer, context.job);
    let block_interval = Duration::from_millis(client.get_genesis().parameters.block_interval_ms);
    let mut attempt = 0;
    loop {
        let (result, permit) = acquire_result(context).await?;
        let outcome = client.create_storage_client().upload_result(number, &result, attempt).await;
        drop((result, permit));
        tracing::debug!(job = %context.job, attempt, ?outcome, "uploaded the result");
        attempt += 1;
        let (delay, factor) = match outcome {
            Ok(()) => (block_interval * ACKNOWLEDGEMENT_TIMEOUT_BLOCKS, attempt.div_ceil(4)),
            Err(_) => (REFUSAL_DELAY, attempt),
        };
        sleep(delay * factor.min(MAX_BACKOFF_FACTOR) as u32).await;
    }
}

/// Waits for an upload permit. Only its holder refers to the bytes, so any number of waiting
/// tasks stays within the buffer's capacity.
async fn acquire_result(
    context: &TaskContext,
) -> Result<(Arc<Vec<u8>>, SemaphorePermit<'_>), WorkerError> {
    let buffer = &context.runtime.results;
    let find_result = || buffer.results.lock().peek(&context.job).cloned();
    let acquire_permit = async |size_bytes: usize| {
        let permit = buffer.upload_permits.acquire_many(size_bytes.max(MIN_UPLOAD_BYTES) as u32);
        permit.await.expect("the semaphore stays open")
    };
    if let Some(size_bytes) = find_result().map(|result| result.len()) {
        let permit = acquire_permit(size_bytes).await;
        if let Some(result) = find_result() {
            return Ok((result, permit));
        }
    }
    let _recomputation = buffer.recomputation_permits.acquire().await;
    let result = Arc::new(context.run_engine(Execution::compute_trace).await?.result);
    let permit = acquire_permit(result.len()).await;
    buffer.insert_result(context.job, result.clone());
    Ok((result, permit))
}
