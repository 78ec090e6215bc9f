//! Commits to a result's shards, and uploads the result when the ledger asks for it (R1, R3).

mod cache;
mod hold;

use std::sync::{Arc, OnceLock};

use gerdt_client::{ResultSender, compute_shard_commitment};
use gerdt_engine::{Execution, JobOutput};
use gerdt_types::storage::EncodingNumber;
use tokio::sync::Semaphore;

use crate::{TaskContext, TaskOutput, WorkerError};
use cache::ResultCache;
use hold::ResultHold;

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
    context: &TaskContext,
    number: EncodingNumber,
) -> Result<TaskOutput, WorkerError> {
    let (buffer, client, job) = (&context.runtime.results, &context.runtime.client, context.job);
    buffer.hold.wait_for_release(client, job.batch, buffer_result(context).await?).await?;
    let (sender, cache) =
        (buffer.sender.get_or_init(|| ResultSender::start(client)), buffer.cache.clone());
    let (load_result, mut attempt_index) = (Arc::new(move || cache.load_result(job)), 0);
    loop {
        buffer_result(context).await?;
        sender.run_attempt(number, load_result.clone(), attempt_index).await;
        attempt_index += 1;
    }
}

/// Computes the job's result unless it is in the buffer, and returns its size.
async fn buffer_result(context: &TaskContext) -> Result<usize, WorkerError> {
    let buffer = &context.runtime.results;
    if let Some(result_bytes) = buffer.cache.find_size(context.job) {
        return Ok(result_bytes);
    }
    let _permit = buffer.recomputation_permits.acquire().await;
    let result = context.run_engine(Execution::compute_trace).await?.result;
    let result_bytes = result.len();
    buffer.cache.insert_result(context.job, result);
    Ok(result_bytes)
}
