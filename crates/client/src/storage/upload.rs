//! The uploader's side of R3: it encodes results and queues each shard for its holder.

use super::StorageClient;
use super::coding::{compute_max_encoded_bytes, encode_result};
use super::holder_window::HolderWindow;
use super::shard_queue::{QueuedShard, run_shard_queue};
use crate::{Client, ReplyError};
use gerdt_types::storage::{
    EncodingNumber, MAX_OFFERED_COUNT, RESULT_OFFER_PATH, RESULT_UPLOAD_PATH, ResultEncoding,
    ResultOffer, ResultUpload, Shard,
};
use gerdt_types::tables::{Encodings, ShardHolders};
use gerdt_types::{Height, encode, get_encoded_length};
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep};

/// The whole results that are sent to dispersers at a time.
const MAX_DISPERSAL_COUNT: usize = 4;
/// The first delay after an upload that fewer than 2f+1 holders accepted.
pub(super) const MIN_RETRY_BLOCKS: u64 = 8;
/// How a [`ShardSender`] trades memory and requests for speed.
#[derive(Clone, Copy)]
pub(crate) struct QueueOptions {
    /// The shards in all queues together. Holders that lag slow the sender down once they fill it.
    /// Otherwise the fastest 2f+1 would set the pace, and the others would repair at f+1 times the cost.
    capacity_bytes: usize,
    /// Each holder gets equally many queues, of which each has up to one request in flight.
    min_queue_count: usize,
    /// Likewise, for one holder.
    min_holder_queue_count: usize,
    /// A sender starts one partial batch in this time, over all holders.
    partial_batch_interval: Duration,
}

impl QueueOptions {
    /// Without the interval, a worker with small results would make 1,000 requests a second to 100
    /// holders, of a few shards each (journal/result-transfer.md).
    const RESULTS: Self = Self {
        capacity_bytes: 64 << 20,
        min_queue_count: 1,
        min_holder_queue_count: 1,
        partial_batch_interval: Duration::from_millis(20),
    };
    /// One sender fills 1 Gbit/s at a round trip of 100 ms. Packs fill every batch but the last, for
    /// which a submission waits.
    pub(crate) const DATA: Self = Self {
        capacity_bytes: 256 << 20,
        min_queue_count: 192,
        min_holder_queue_count: 4,
        partial_batch_interval: Duration::ZERO,
    };
}

/// Returns the bytes of a result, unless they are lost. It may block.
pub type ResultLoader = Arc<dyn Fn() -> Option<Vec<u8>> + Send + Sync>;

struct Submission {
    number: EncodingNumber,
    load_result: ResultLoader,
    /// Dropped if nothing is sent.
    receipts: oneshot::Sender<Receipts>,
}

/// The holders' replies about one result.
pub struct Receipts {
    receiver: mpsc::UnboundedReceiver<()>,
    required_count: usize,
}

impl Receipts {
    /// Returns whether about 2f+1 holders say that they have their shards. Only the ledger proves it.
    pub async fn wait_for_quorum(self) -> bool {
        self.count_receipts(|_| {}).await
    }

    /// Like [`Self::wait_for_quorum`]. `on_receipt` gets the count after each holder's reply.
    pub(crate) async fn count_receipts(mut self, mut on_receipt: impl FnMut(usize)) -> bool {
        for count in 1..=self.required_count {
            if self.receiver.recv().await.is_none() {
                return false;
            }
            on_receipt(count);
        }
        true
    }
}

/// The queues of shards to each holder (R6). Its shards are still sent after it is dropped.
pub struct ShardSender {
    urls: Arc<[String]>,
    /// Each list has a queue for each holder, and takes the encodings in turn.
    queue_lists: Vec<Vec<mpsc::UnboundedSender<QueuedShard>>>,
    capacity: Arc<Semaphore>,
    capacity_bytes: usize,
}

impl ShardSender {
    /// `holders` are in the order of their indexes.
    pub fn start(holders: &StorageClient) -> Self {
        Self::start_with_options(holders, QueueOptions::RESULTS)
    }

    pub(crate) fn start_with_options(holders: &StorageClient, options: QueueOptions) -> Self {
        let (urls, capacity_bytes) = (holders.urls.clone(), options.capacity_bytes);
        let batch_interval = options.partial_batch_interval * urls.len() as u32;
        let list_count =
            options.min_queue_count.div_ceil(urls.len()).max(options.min_holder_queue_count);
        let windows = Vec::from_iter(urls.iter().map(|_| Arc::new(HolderWindow::new(list_count))));
        let start_queue = |index: usize| {
            let ((sender, receiver), window) = (mpsc::unbounded_channel(), windows[index].clone());
            tokio::spawn(run_shard_queue(holders.clone(), index, batch_interval, window, receiver));
            sender
        };
        let queue_lists =
            (0..list_count).map(|_| (0..urls.len()).map(start_queue).collect()).collect();
        Self { urls, queue_lists, capacity: Semaphore::new(capacity_bytes).into(), capacity_bytes }
    }

    /// Waits, in order of arrival, for the capacity to queue the shards of `encoding`. A large result
    /// counts as half of it, so that one holder's backlog does not exclude the next.
    pub async fn acquire_capacity(&self, encoding: &ResultEncoding) -> OwnedSemaphorePermit {
        let size_bytes =
            compute_max_encoded_bytes(encoding.result_bytes as usize).min(self.capacity_bytes / 2);
        let permit = self.capacity.clone().acquire_many_owned(size_bytes as u32);
        permit.await.expect("the semaphore stays open")
    }

    /// Queues each holder's part of `shards`. Each releases its share of `permit` when it is sent.
    pub fn send_shards(
        &self,
        (number, created_height): (EncodingNumber, Height),
        mut shards: Vec<Shard>,
        mut permit: OwnedSemaphorePermit,
    ) -> Receipts {
        let (receipts, receiver) = mpsc::unbounded_channel();
        let queues = &self.queue_lists[(number % self.queue_lists.len() as u64) as usize];
        let (queue_time, count) = (Instant::now(), shards.len().max(queues.len()));
        let share_bytes = permit.num_permits() / count;
        for index in (0..count).rev() {
            // A shard is copied only if the set has grown and several holders share it.
            let shard = if index < shards.len() {
                shards.swap_remove(index)
            } else {
                shards[index % shards.len()].clone()
            };
            let _ = queues[index % queues.len()].send(QueuedShard {
                number,
                created_height,
                size_bytes: get_encoded_length(&shard),
                shard,
                queue_time,
                receipts: receipts.clone(),
                _permit: permit.split(share_bytes).expect("the shares do not exceed the permit"),
            });
        }
        Receipts { receiver, required_count: count - (count - 1) / 3 }
    }
}

/// The uploads of one process, which share their requests to the ledger and to each holder.
pub struct ResultSender {
    client: Client,
    submissions: mpsc::UnboundedSender<Submission>,
    disperser_permits: Semaphore,
}

impl ResultSender {
    pub fn start(client: &Client) -> Self {
        Self::start_with_options(client, QueueOptions::RESULTS)
    }

    pub(super) fn start_with_options(client: &Client, options: QueueOptions) -> Self {
        let (submissions, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_encoder(client.clone(), options, receiver));
        Self {
            client: client.clone(),
            submissions,
            disperser_permits: Semaphore::new(MAX_DISPERSAL_COUNT),
        }
    }

    /// Sends the shards of encoding `number` to the holders that lack them, and returns when it is
    /// time to repeat that. Drop the future once the ledger has stored the encoding; the other
    /// holders still get their shards.
    pub async fn run_attempt(
        &self,
        number: EncodingNumber,
        load_result: ResultLoader,
        attempt_index: u32,
    ) {
        let outcome = self.send_shards(number, load_result, attempt_index, |_| {}).await;
        let lease_blocks = self.client.get_genesis().parameters.base_lease_blocks;
        let min_blocks = outcome.map_or(MIN_RETRY_BLOCKS, |()| lease_blocks);
        self.wait_for_next_attempt(min_blocks, attempt_index).await;
    }

    /// Succeeds if 2f+1 holders say that they have their shards. An error has a disperser's reply, if any.
    pub(super) async fn send_shards(
        &self,
        number: EncodingNumber,
        load_result: ResultLoader,
        attempt_index: u32,
        on_receipt: impl FnMut(usize),
    ) -> Result<(), Option<ReplyError>> {
        let (receipts, receiver) = oneshot::channel();
        _ = self.submissions.send(Submission {
            number,
            load_result: load_result.clone(),
            receipts,
        });
        let is_accepted = match receiver.await {
            Ok(receipts) => receipts.count_receipts(on_receipt).await,
            Err(_) => false,
        };
        if is_accepted || attempt_index == 0 {
            return is_accepted.then_some(()).ok_or(None);
        }
        // This sender may have no route to the holders, or too slow a link for three times the bytes.
        let outcome = self.send_to_disperser(number, load_result).await;
        tracing::debug!(number, ?outcome, "an upload to a disperser ended");
        outcome.ok_or(None)?.map_err(Some)
    }

    /// The delay doubles from `min_blocks` with each attempt, up to `base_lease_blocks`.
    pub(super) async fn wait_for_next_attempt(&self, min_blocks: u64, attempt_index: u32) {
        let max_blocks = self.client.get_genesis().parameters.base_lease_blocks;
        let block_count = max_blocks.min(min_blocks.saturating_mul(1 << attempt_index.min(16)));
        sleep(self.client.get_block_interval().mul_f64(block_count as f64)).await;
    }

    /// Has a random one of the client's validators send the shards.
    async fn send_to_disperser(
        &self,
        number: EncodingNumber,
        load_result: ResultLoader,
    ) -> Option<Result<(), ReplyError>> {
        let _permit = self.disperser_permits.acquire().await;
        let (storage, min_height) = (self.client.create_storage_client(), self.client.get_height());
        let index = rand::random_range(0..storage.urls.len());
        // An upload to a frozen validator would resemble a slow link.
        let offer = encode(&ResultOffer { min_height, number }).into();
        if let Err(ReplyError::Timeout) =
            storage.post_request(index, RESULT_OFFER_PATH, offer, 0).await
        {
            return Some(Err(ReplyError::Timeout));
        }
        let result = tokio::task::spawn_blocking(move || load_result()).await.ok()??;
        let body = encode(&ResultUpload { min_height, number, result });
        Some(storage.post_upload(index, RESULT_UPLOAD_PATH, body.into()).await)
    }
}

/// Encodes the submitted results, oldest first, as fast as the holders take their shards.
async fn run_encoder(
    client: Client,
    options: QueueOptions,
    mut receiver: mpsc::UnboundedReceiver<Submission>,
) {
    let (mut submissions, mut current) = (Vec::new(), None::<ShardSender>);
    while receiver.recv_many(&mut submissions, MAX_OFFERED_COUNT).await > 0 {
        let mut submissions = std::mem::take(&mut submissions);
        submissions.sort_by_key(|submission| submission.number);
        let numbers = Vec::from_iter(submissions.iter().map(|submission| submission.number));
        let rows = tokio::try_join!(
            client.get_required_row::<ShardHolders>(&()),
            client.get_rows::<Encodings>(&numbers)
        );
        let Ok((holders, encodings)) = rows.inspect_err(|error| {
            tracing::warn!(%error, "cannot read the encodings to upload");
        }) else {
            continue;
        };
        let urls = Vec::from_iter(holders.into_iter().map(|holder| holder.rpc_url));
        current.take_if(|sender| *sender.urls != *urls);
        let sender = current.get_or_insert_with(|| {
            let holders = StorageClient::new(client.clone(), urls);
            ShardSender::start_with_options(&holders, options)
        });
        for (Submission { number, load_result, receipts }, encoding) in
            submissions.into_iter().zip(encodings.value)
        {
            let Some(encoding) = encoding.filter(|_| !receipts.is_closed()) else { continue };
            let permit = sender.acquire_capacity(&encoding).await;
            let encode_shards = move || encode_result(&load_result()?, encoding.shards);
            if let Ok(Some(shards)) = tokio::task::spawn_blocking(encode_shards).await {
                _ = receipts.send(sender.send_shards(
                    (number, encoding.created_height),
                    shards,
                    permit,
                ));
            }
        }
    }
}
