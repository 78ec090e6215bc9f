//! Holds the results of a large batch while their transfer would delay its payouts (R10).
//!
//! It takes CPU time from the jobs on this machine, and the transfers of all workers at once slow
//! the blocks that windows count (journal/result-transfer.md).

use std::{num::NonZeroUsize, pin::pin, sync::Arc, time::Duration};

use futures::future::{Either, select};
use gerdt_client::{Client, ClientError};
use gerdt_types::{Batch, BatchNumber, Height, Parameters};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::pacing::{compute_turn_period, read_idle_time, wait_for_turn};

/// The size of the results that are held at a time. A batch with more is released, because this
/// worker then uploads most of its results anyway.
pub const HELD_BYTES: usize = 512 << 20;
/// A smaller result counts as this size, because each poll proves the task of every held result.
const MIN_COUNTED_BYTES: usize = HELD_BYTES / 128;
/// A kill loses the held results, so each also counts as one byte for this many steps of its job.
const STEPS_PER_COUNTED_BYTE: u64 = 64;
const MAX_CACHED_BATCH_COUNT: NonZeroUsize = NonZeroUsize::new(16).unwrap();
/// A batch is read again once its unsettled jobs could have settled at this rate.
const SETTLED_JOBS_PER_BLOCK: u64 = 1024;
const MIN_POLL_BLOCKS: u64 = 4;
/// The owner exports a settled batch's payments at about this rate, and uploads would halve it.
const EXPORTED_JOBS_PER_BLOCK: u32 = 3072;

/// The held results of one worker process.
pub struct ResultHold {
    capacity: Semaphore,
    releases: Mutex<LruCache<BatchNumber, Arc<BatchRelease>>>,
}

#[derive(Default)]
struct BatchRelease {
    /// Set once the ledger allows the release. All of the batch's results share one reader of it.
    poll: OnceCell<()>,
    /// Cancelled once one of the batch's results has exceeded the capacity.
    overflow: CancellationToken,
    /// Releases the results that are held at that time, which then share their requests.
    turn: Notify,
}

impl Default for ResultHold {
    fn default() -> Self {
        let releases = LruCache::new(MAX_CACHED_BATCH_COUNT).into();
        Self { capacity: Semaphore::new(HELD_BYTES), releases }
    }
}

impl ResultHold {
    /// Returns when a result of `result_bytes`, from a job of `run_steps` in batch `number`, is to be uploaded.
    pub async fn wait_for_release(
        &self,
        client: &Client,
        number: BatchNumber,
        result_bytes: usize,
        run_steps: u64,
    ) -> Result<(), ClientError> {
        let step_bytes = u32::try_from(run_steps / STEPS_PER_COUNTED_BYTE).unwrap_or(u32::MAX);
        let size_bytes = step_bytes.max(result_bytes.max(MIN_COUNTED_BYTES) as u32);
        let poll = async |turn: &Notify| poll_batch(client, number, result_bytes, turn).await;
        self.hold_bytes(number, size_bytes, poll).await
    }

    /// One of the held results of batch `number` runs `poll` at a time, for all of them.
    async fn hold_bytes(
        &self,
        number: BatchNumber,
        size_bytes: u32,
        poll: impl AsyncFnOnce(&Notify) -> Result<(), ClientError>,
    ) -> Result<(), ClientError> {
        let release = self.releases.lock().get_or_insert(number, Arc::default).clone();
        let Ok(_permit) = self.capacity.try_acquire_many(size_bytes) else {
            release.overflow.cancel();
            return Ok(());
        };
        let turn = release.turn.notified();
        let poll = release.poll.get_or_try_init(|| poll(&release.turn));
        let poll = release.overflow.run_until_cancelled(poll);
        match select(pin!(turn), pin!(poll)).await {
            Either::Left(_) => Ok(()),
            Either::Right((outcome, _)) => outcome.transpose().map(drop),
        }
    }
}

/// Returns once the ledger releases batch `number`, and notifies `turn` at each turn until then.
async fn poll_batch(
    client: &Client,
    number: BatchNumber,
    result_bytes: usize,
    turn: &Notify,
) -> Result<(), ClientError> {
    let parameters = &client.get_genesis().parameters;
    let sleep_blocks = |count| sleep(Duration::from_millis(count * parameters.block_interval_ms));
    let mut batch = client.fetch_batch(number).await?;
    let holder_count = client.get_validators().0.len() as u16;
    let period = compute_turn_period(batch.spec.job_count, result_bytes, holder_count);
    let wait_for_settlement = async {
        while let Some(block_count) = compute_poll_blocks(parameters, &batch, client.get_height()) {
            sleep_blocks(block_count).await;
            batch = client.fetch_batch(number).await?;
        }
        sleep_blocks((batch.settled_count / EXPORTED_JOBS_PER_BLOCK).into()).await;
        Ok(())
    };
    let notify_turns = async {
        loop {
            wait_for_turn(period, rand::random(), read_idle_time).await;
            turn.notify_waiters();
        }
    };
    tokio::select! {
        outcome = wait_for_settlement => outcome,
        outcome = notify_turns => outcome,
    }
}

/// Returns the blocks after which to read `batch` again, or `None` if it is released at `height`.
fn compute_poll_blocks(parameters: &Parameters, batch: &Batch, height: Height) -> Option<u64> {
    let unsettled_count = u64::from(batch.spec.job_count - batch.settled_count);
    let remaining_blocks = parameters.compute_hold_end_height(batch).saturating_sub(height);
    (unsettled_count > 0 && remaining_blocks > 0).then(|| {
        (unsettled_count / SETTLED_JOBS_PER_BLOCK).max(MIN_POLL_BLOCKS).min(remaining_blocks)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{Amount, BatchSpec, Hash, PublicKey};

    #[tokio::test(start_paused = true)]
    async fn a_turn_releases_the_held_results_of_its_batch_and_later_ones_wait_for_another() {
        let (hold, start) = (ResultHold::default(), tokio::time::Instant::now());
        let notify_turns = async |turn: &Notify| loop {
            sleep(Duration::from_secs(10)).await;
            turn.notify_waiters();
        };
        let hold_result = async |(batch, start_s)| {
            sleep(Duration::from_secs(start_s)).await;
            hold.hold_bytes(batch, 1, notify_turns).await.unwrap();
            start.elapsed().as_secs()
        };
        let results = [(0, 0), (0, 9), (1, 5), (0, 11), (0, 20)].map(hold_result);
        assert_eq!(futures::future::join_all(results).await, [10, 10, 15, 21, 21]);
    }

    #[test]
    fn a_batch_is_released_when_it_is_settled_or_its_hold_period_ends() {
        let create_batch = |job_count, settled_count| Batch {
            owner: PublicKey([0; 32]),
            spec: BatchSpec {
                name: String::new(),
                machine_version: 2,
                job_count,
                total_limit: Amount::ZERO,
                jobs_digest: Hash([0; 32]),
                verifiers: Vec::new(),
            },
            created_height: 100,
            added_count: job_count,
            settled_count,
            escrow: Amount::ZERO,
            total_payout: Amount::ZERO,
            end_index: job_count,
            termination: None,
            allows_late_close: false,
        };
        for (job_count, settled_count, height, expected) in [
            (31, 0, 100, None),
            (3200, 0, 100, Some(4)),
            (3200, 0, 199, Some(1)),
            (3200, 0, 200, None),
            (40_000, 0, 100, Some(39)),
            (40_000, 39_999, 100, Some(4)),
            (40_000, 40_000, 100, None),
            (40_000, 0, 900, None),
        ] {
            let batch = create_batch(job_count, settled_count);
            let actual = compute_poll_blocks(&Parameters::for_devnet(), &batch, height);
            assert_eq!(actual, expected, "{settled_count} of {job_count} at height {height}");
        }
    }
}
