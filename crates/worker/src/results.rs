//! Commits to a result's shards, and uploads the result when the ledger asks for it (R1, R3).

mod cache;
mod hold;
mod queue;
mod turns;

use std::time::Duration;

use gerdt_client::{ResultSender, ResultSource, compute_shard_commitment};
use gerdt_engine::{Execution, JobOutput};
use gerdt_types::{JobId, storage::EncodingNumber};
use tokio::{sync::Semaphore, time::sleep};

use crate::{TaskContext, TaskOutput, WorkerError};
use cache::ResultCache;
use hold::ResultHold;
use queue::{DeliveryQueue, deliver_result};
use turns::{Turn, TurnQueue};

/// Per thread, the size of the results that search for a disperser at a time. Under congestion each
/// occupies a connection to a validator.
const SEARCH_BYTES: usize = 1 << 20;
/// Per thread, the size of the results that have started to upload and that no validator holds yet.
const TRANSFER_BYTES: usize = 16 << 20;
/// A smaller result counts as this size.
const MIN_COUNTED_BYTES: usize = 64 << 10;
/// The delay after a round in which every validator was asked.
const ROUND_DELAY: Duration = Duration::from_secs(2);

/// The results of one worker process that are not stored yet.
pub(crate) struct ResultBuffer {
    pub cache: ResultCache,
    hold: ResultHold,
    queue: DeliveryQueue,
    thread_count: usize,
    search_turns: TurnQueue,
    transfer_turns: TurnQueue,
    recomputation_permits: Semaphore,
}

impl ResultBuffer {
    pub fn new(thread_count: usize) -> Self {
        Self {
            cache: ResultCache::new(thread_count),
            hold: ResultHold::default(),
            queue: DeliveryQueue::new(thread_count),
            thread_count,
            search_turns: TurnQueue::default(),
            transfer_turns: TurnQueue::default(),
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

/// One round of offers of a buffered result. It gives up its turns as the upload progresses.
struct BufferedSource<'a> {
    buffer: &'a ResultBuffer,
    job: JobId,
    search_turn: Option<Turn<'a>>,
    transfer_turn: Option<Turn<'a>>,
}

impl ResultSource for BufferedSource<'_> {
    fn append_result(&mut self, body: &mut Vec<u8>) -> bool {
        self.search_turn = None;
        self.buffer.cache.append_result(self.job, body)
    }

    fn record_delivery(&mut self) {
        (self.search_turn, self.transfer_turn) = (None, None);
    }
}

/// Uploads the job's result as encoding `number`. It returns only an error: success deletes the
/// task, which drops the future.
pub(crate) async fn store_result(
    context: &TaskContext,
    number: EncodingNumber,
) -> Result<TaskOutput, WorkerError> {
    let (buffer, job) = (&context.runtime.results, context.job);
    let result_bytes = buffer_result(context).await?;
    if std::env::var("GERDT_NO_HOLD").is_err() {
        buffer.hold.wait_for_release(&context.runtime.client, job.batch, result_bytes).await?;
    }
    while std::env::var("GERDT_DIRECT").is_ok() {
        let is_accepted = deliver_result(&context.runtime, number, result_bytes).await;
        sleep(if is_accepted { 5 * ROUND_DELAY } else { ROUND_DELAY }).await;
        buffer_result(context).await?;
    }
    let count_turns = |window_bytes: usize| {
        (buffer.thread_count * window_bytes).div_ceil(result_bytes.max(MIN_COUNTED_BYTES))
    };
    let mut sender = ResultSender::new(&context.runtime.client, number, result_bytes);
    loop {
        // The oldest result has the earliest deadline (R8), so it goes first.
        let transfer_turn =
            Some(buffer.transfer_turns.wait_for_turn(number, count_turns(TRANSFER_BYTES)).await);
        let search_turn =
            Some(buffer.search_turns.wait_for_turn(number, count_turns(SEARCH_BYTES)).await);
        if sender.run_round(&mut BufferedSource { buffer, job, search_turn, transfer_turn }).await {
            sleep(ROUND_DELAY).await;
        } else {
            buffer_result(context).await?;
        }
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
