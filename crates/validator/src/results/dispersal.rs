//! Sends the shards of uploaded results to their holders, in batches.
//!
//! Each holder has a bounded queue and one request in flight, so a frozen holder costs a fixed
//! amount of memory. It rebuilds what its queue dropped by repair.

use super::HolderPosition;
use crate::Node;
use bytes::Bytes;
use gerdt_client::{Client, ReplyError, StorageClient};
use gerdt_types::storage::{EncodingNumber, SHARD_UPLOAD_PATH, Shard, ShardHolder, ShardUpload};
use gerdt_types::{Height, encode, get_encoded_length};
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The capacity of all queues together.
pub const QUEUE_BYTES: usize = 128 << 20;
/// A request takes no further shard once it has this size.
pub const BATCH_BYTES: usize = 1 << 20;
/// A smaller shard waits for [`BATCH_DELAY`], so that others can share its request.
const MIN_UNDELAYED_BYTES: usize = BATCH_BYTES / 4;
const BATCH_DELAY: Duration = Duration::from_millis(200);
/// How long a dispersal waits for the last f holders. Without this back-pressure the fastest
/// 2f+1 would set the pace, and the others would repair at f+1 times the cost.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The validators that hold shards, with a queue to each (R6).
pub struct Holders {
    pub members: Vec<ShardHolder>,
    pub position: HolderPosition,
    pub endpoints: StorageClient,
    queues: Vec<ShardQueue>,
}

struct ShardQueue {
    sender: mpsc::UnboundedSender<QueuedShard>,
    /// Bounds the channel in bytes.
    capacity: Arc<Semaphore>,
}

struct QueuedShard {
    number: EncodingNumber,
    created_height: Height,
    shard: Shard,
    /// The shard waits for others until then.
    send_time: Instant,
    /// Receives a message once the holder has accepted the shard.
    receipts: mpsc::UnboundedSender<()>,
    permit: OwnedSemaphorePermit,
}

impl Holders {
    /// Starts a sender for each of `members`, unless `node` is not among them. The senders end
    /// when the value is dropped.
    pub fn start(node: &Node, client: &Client, members: Vec<ShardHolder>) -> Option<Self> {
        let operator_key = node.get_operator_key().get_public_key();
        let position = HolderPosition::find(&members, operator_key)?;
        let urls = members.iter().map(|member| member.rpc_url.clone()).collect();
        let endpoints = StorageClient::new(client.clone(), urls);
        let start_queue = |index| {
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(send_batches(endpoints.clone(), index, receiver));
            ShardQueue { sender, capacity: Semaphore::new(QUEUE_BYTES / members.len()).into() }
        };
        let queues = (0..members.len()).map(start_queue).collect();
        Some(Self { members, position, endpoints, queues })
    }

    /// Sends each holder, this one included, its part of `shards`. Returns whether about 2f+1
    /// accepted it.
    pub async fn disperse_shards(
        &self,
        number: EncodingNumber,
        created_height: Height,
        mut shards: Vec<Shard>,
    ) -> bool {
        let (receipts, mut receiver) = mpsc::unbounded_channel();
        let send_time = Instant::now() + BATCH_DELAY;
        let delivery_count = shards.len().max(self.queues.len());
        for index in (0..delivery_count).rev() {
            // A shard is copied only if the set has grown and several holders share it.
            let shard = if index < shards.len() {
                shards.swap_remove(index)
            } else {
                shards[index % shards.len()].clone()
            };
            let queue = &self.queues[index % self.queues.len()];
            // A shard that exceeds the queue's capacity still fits in the empty queue.
            let size_bytes = get_encoded_length(&shard).min(QUEUE_BYTES / self.queues.len()) as u32;
            if let Ok(permit) = queue.capacity.clone().try_acquire_many_owned(size_bytes) {
                let receipts = receipts.clone();
                let _ = queue.sender.send(QueuedShard {
                    number,
                    created_height,
                    shard,
                    send_time,
                    receipts,
                    permit,
                });
            }
        }
        drop(receipts);
        for _ in 0..delivery_count - (delivery_count - 1) / 3 {
            if receiver.recv().await.is_none() {
                return false;
            }
        }
        let _ =
            timeout(STRAGGLER_TIMEOUT, async { while receiver.recv().await.is_some() {} }).await;
        true
    }
}

async fn send_batches(
    endpoints: StorageClient,
    holder_index: usize,
    mut queue: mpsc::UnboundedReceiver<QueuedShard>,
) {
    while let Some(first) = queue.recv().await {
        if first.shard.bytes.len() < MIN_UNDELAYED_BYTES {
            sleep_until(first.send_time).await;
        }
        let mut upload = ShardUpload { min_height: 0, shards: Vec::new() };
        let (mut completions, mut size_bytes, mut next) = (Vec::new(), 0, Some(first));
        while let Some(QueuedShard { number, created_height, shard, receipts, permit, .. }) = next {
            size_bytes += permit.num_permits();
            upload.min_height = upload.min_height.max(created_height);
            upload.shards.push((number, shard));
            completions.push((receipts, permit));
            next = (size_bytes < BATCH_BYTES).then(|| queue.try_recv().ok()).flatten();
        }
        let body = Bytes::from(encode(&upload));
        drop(upload);
        if send_batch(&endpoints, holder_index, body).await {
            completions.iter().for_each(|(receipts, _)| _ = receipts.send(()));
        }
    }
}

/// Retries only while the holder says that it is busy or behind.
async fn send_batch(endpoints: &StorageClient, holder_index: usize, body: Bytes) -> bool {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Err(error) = endpoints.post_upload(holder_index, SHARD_UPLOAD_PATH, body.clone()).await
        else {
            return true;
        };
        tracing::debug!(holder_index, %error, "a shard upload failed");
        if !matches!(error, ReplyError::Status { status: 503, .. }) {
            break;
        }
        sleep(RETRY_DELAY).await;
    }
    false
}
