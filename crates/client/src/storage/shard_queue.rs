//! Sends the shards that are queued for one holder, in batches and one request at a time.
//!
//! The holder first gets an offer, which it answers when it has capacity. So each validator sets the
//! rate on its own link, and a repeated upload transfers only what is missing.

use super::{StorageClient, holder_window::HolderWindow};
use crate::ReplyError;
use bytes::Bytes;
use gerdt_types::storage::{
    EncodingNumber, MAX_OFFERED_COUNT, SHARD_BATCH_BYTES, SHARD_OFFER_PATH, SHARD_UPLOAD_PATH,
    Shard, ShardOffer,
};
use gerdt_types::{Height, api::MAX_BODY_BYTES, decode, encode};
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep, timeout_at};

/// A batch takes no further shard once it has this size. At 1 Gbit/s, one such batch from each of
/// 2,000 workers arrives within the time that a holder lets an offer wait.
const BATCH_BYTES: usize = SHARD_BATCH_BYTES / 5;
/// How long a shard that does not fill a batch waits for others.
const BATCH_DELAY: Duration = Duration::from_millis(200);
/// A fifth of the request timeout.
const TARGET_UPLOAD_TIME: Duration = Duration::from_secs(3);
/// An older shard is dropped, which bounds the delay that a slow holder causes. It repairs later.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(90);
/// The shards follow the last offer even if it is refused, so unused reservations cannot starve them.
const MAX_OFFER_ATTEMPT_COUNT: usize = 2;
/// A busy holder gets a batch this many times, because repairing it would cost f+1 times as much.
const MAX_UPLOAD_ATTEMPT_COUNT: usize = 4;
/// A holder that has replied to no offer for this long is not busy but frozen or unreachable.
const MAX_SILENCE: Duration = Duration::from_secs(40);
/// Shards whose results have their quorums wait for the upload budget behind the others. Their holders
/// are the slowest, and would leave most of a slow link idle.
const SURPLUS_RANK_DELAY: Duration = Duration::from_secs(3600);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(super) struct QueuedShard {
    pub number: EncodingNumber,
    pub created_height: Height,
    pub shard: Shard,
    pub size_bytes: usize,
    pub queue_time: Instant,
    /// Receives a message once the holder has the shard.
    pub receipts: mpsc::UnboundedSender<()>,
    pub _permit: OwnedSemaphorePermit,
}

/// The state of the transfers to one holder.
struct HolderLink {
    holders: StorageClient,
    index: usize,
    /// False while a holder that refused the offers takes the shards.
    needs_offer: bool,
    /// Adapts to a slow link, on which full batches to all holders at once would all time out.
    max_batch_bytes: usize,
    /// That of the latest upload. The fastest holders get their shards first, and form the quorum.
    upload_time: Duration,
    /// When the holder last accepted or refused an offer.
    reply_time: Option<Instant>,
}

/// A partial batch starts at least `batch_interval` after the previous batch.
pub(super) async fn run_shard_queue(
    holders: StorageClient,
    index: usize,
    batch_interval: Duration,
    window: Arc<HolderWindow>,
    mut queue: mpsc::UnboundedReceiver<QueuedShard>,
) {
    let client = holders.client.clone();
    let mut next_batch_time = Instant::now();
    let mut link = HolderLink {
        holders,
        index,
        needs_offer: true,
        max_batch_bytes: BATCH_BYTES,
        upload_time: Duration::ZERO,
        reply_time: None,
    };
    while let Some(first) = queue.recv().await {
        if first.queue_time.elapsed() > MAX_QUEUE_TIME {
            continue;
        }
        let deadline = next_batch_time.max(first.queue_time + BATCH_DELAY);
        let (mut size_bytes, mut batch) = (first.size_bytes, vec![first]);
        // Without `unconstrained`, the runtime's budget would end a batch whose shards are all queued.
        while size_bytes < link.max_batch_bytes
            && batch.len() < MAX_OFFERED_COUNT
            && let Ok(Some(next)) = timeout_at(deadline, unconstrained(queue.recv())).await
        {
            size_bytes += next.size_bytes;
            batch.push(next);
        }
        let send_batch = async {
            let window_permit = window.acquire_permit().await?;
            let _permit = client.shared.transport.upload_permits.acquire().await;
            next_batch_time = Instant::now() + batch_interval;
            let outcome = link.send_batch(&batch).await;
            window.release_permit(window_permit, &outcome);
            outcome
        };
        match send_batch.await {
            Ok(_) => batch.iter().for_each(|queued| _ = queued.receipts.send(())),
            Err(ReplyError::Status { status: 413, .. }) => tracing::warn!(
                url = link.holders.urls[index],
                max_body_bytes = MAX_BODY_BYTES,
                "a shard upload is too large; the validator's proxy must allow bodies of max_body_bytes"
            ),
            Err(error) => {
                tracing::debug!(index, %error, "a shard upload failed");
                // Each further batch would keep its memory for another timeout.
                while error == ReplyError::Timeout && queue.try_recv().is_ok() {}
            }
        }
        link.needs_offer |= queue.is_empty();
    }
}

/// Returns the size of the next batch after an upload of `size_bytes` took `upload_time`.
fn compute_batch_bytes(size_bytes: usize, upload_time: Duration) -> usize {
    let target_bytes =
        size_bytes as f64 * TARGET_UPLOAD_TIME.as_secs_f64() / upload_time.as_secs_f64();
    BATCH_BYTES.min(target_bytes as usize)
}

impl HolderLink {
    /// Sends the shards of `batch` that the holder lacks, and offers them again while it is busy.
    /// Returns the duration of the upload, if it lacked any.
    async fn send_batch(&mut self, batch: &[QueuedShard]) -> Result<Option<Duration>, ReplyError> {
        for _ in 1..MAX_UPLOAD_ATTEMPT_COUNT {
            let outcome = self.try_send_batch(batch).await;
            let is_busy = match outcome {
                Err(ReplyError::Status { status: 503, .. }) => true,
                Err(ReplyError::Timeout) => {
                    self.reply_time.is_some_and(|time| time.elapsed() < MAX_SILENCE)
                }
                _ => false,
            };
            if !is_busy || batch[0].queue_time.elapsed() > MAX_QUEUE_TIME {
                return outcome;
            }
            self.needs_offer = true;
            sleep(RETRY_DELAY).await;
        }
        self.try_send_batch(batch).await
    }

    async fn try_send_batch(
        &mut self,
        batch: &[QueuedShard],
    ) -> Result<Option<Duration>, ReplyError> {
        let min_height = batch.iter().map(|queued| queued.created_height).max().unwrap_or(0);
        let numbers = batch.iter().map(|queued| queued.number).collect();
        let numbers = self.offer_shards(ShardOffer { min_height, numbers }).await?;
        let missing = batch.iter().filter(|queued| numbers.contains(&queued.number));
        let shards = Vec::from_iter(missing.map(|queued| (queued.number, &queued.shard)));
        if shards.is_empty() {
            return Ok(None);
        }
        // The fields of a `ShardUpload`, which would own a copy of each shard.
        let body = Bytes::from(encode(&(min_height, shards)));
        self.upload_shards(body, batch).await.map(Some)
    }

    async fn upload_shards(
        &mut self,
        body: Bytes,
        batch: &[QueuedShard],
    ) -> Result<Duration, ReplyError> {
        let size_bytes = body.len();
        let get_rank = || match batch.iter().all(|queued| queued.receipts.is_closed()) {
            true => batch[0].queue_time + SURPLUS_RANK_DELAY,
            false => batch[0].queue_time + self.upload_time,
        };
        let result =
            self.holders.post_queued_upload(self.index, SHARD_UPLOAD_PATH, body, get_rank).await;
        self.upload_time = *result.as_ref().unwrap_or(&self.upload_time);
        match result {
            Ok(duration) if size_bytes >= self.max_batch_bytes || duration > TARGET_UPLOAD_TIME => {
                self.max_batch_bytes = compute_batch_bytes(size_bytes, duration);
            }
            Err(ReplyError::Timeout) => self.max_batch_bytes = 0,
            _ => {}
        }
        result
    }

    /// Returns the encodings whose shards to send.
    async fn offer_shards(&mut self, offer: ShardOffer) -> Result<Vec<EncodingNumber>, ReplyError> {
        let body = Bytes::from(encode(&offer));
        for _ in 0..if self.needs_offer { MAX_OFFER_ATTEMPT_COUNT } else { 0 } {
            let request =
                self.holders.post_request(self.index, SHARD_OFFER_PATH, body.clone(), body.len());
            let reply = request.await;
            if matches!(reply, Ok(_) | Err(ReplyError::Status { .. })) {
                self.reply_time = Some(Instant::now());
            }
            match reply {
                Ok(reply) => return Ok(decode(&reply)?),
                Err(ReplyError::Status { status: 503, .. }) => sleep(RETRY_DELAY).await,
                Err(error @ (ReplyError::Timeout | ReplyError::Status { status: 507, .. })) => {
                    return Err(error);
                }
                // An offer is optional, so the shards may still arrive.
                Err(_) => break,
            }
        }
        self.needs_offer = false;
        Ok(offer.numbers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_shrink_on_a_slow_link_and_recover() {
        for (size_bytes, upload_ms, expected) in [
            (600_000, 15_000, 120_000),
            (120_000, 3000, 120_000),
            (60_000, 1000, 180_000),
            (360_000, 100, BATCH_BYTES),
            (1, 0, BATCH_BYTES),
        ] {
            assert_eq!(compute_batch_bytes(size_bytes, Duration::from_millis(upload_ms)), expected);
        }
    }
}
