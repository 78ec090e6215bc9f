//! The uploader's side of R3: it encodes results and sends each holder its shards.
//!
//! A holder first gets an offer, which it answers when it has capacity. So each validator sets the
//! rate on its own link, and a repeated delivery transfers only what is missing.

use super::{StorageClient, encode_result};
use crate::{Client, ClientError, ReplyError};
use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gerdt_types::storage::{
    EncodingNumber, ResultEncoding, SHARD_OFFER_PATH, SHARD_UPLOAD_PATH, Shard, ShardOffer,
    ShardUpload,
};
use gerdt_types::tables::{Encodings, ShardHolders};
use gerdt_types::{Height, decode, encode};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long a delivery waits for the last f holders. Without this back-pressure the fastest 2f+1
/// would set the pace, and the others would repair at f+1 times the cost.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a holder with a recent timeout gets after the others. Nothing waits for it.
const DEMOTED_TIMEOUT: Duration = Duration::from_secs(2);
/// The shards follow the last offer even if it is refused, so unused reservations cannot starve them.
const MAX_OFFER_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The request to each holder, until that holder takes it.
type Uploads = Arc<Vec<Mutex<Vec<(EncodingNumber, Shard)>>>>;

/// What the transfers of one delivery share.
struct Delivery {
    holders: StorageClient,
    min_height: Height,
    numbers: Vec<EncodingNumber>,
    /// Computed when the first holder asks for a shard.
    uploads: Shared<BoxFuture<'static, Uploads>>,
}

impl Client {
    /// Sends the shards of the pending encodings among `numbers` to their holders. `load_result`
    /// may block. Returns whether 2f+1 holders say that they have them; only the ledger proves it.
    pub async fn deliver_results(
        &self,
        numbers: &[EncodingNumber],
        load_result: impl Fn(&ResultEncoding) -> Option<Vec<u8>> + Send + 'static,
    ) -> Result<bool, ClientError> {
        let (members, rows) = tokio::try_join!(
            self.get_required_row::<ShardHolders>(&()),
            self.get_rows::<Encodings>(numbers)
        )?;
        let rows = numbers.iter().copied().zip(rows.value);
        let encodings = Vec::from_iter(rows.filter_map(|(number, encoding)| {
            Some((number, encoding.filter(|encoding| encoding.stored_height.is_none())?))
        }));
        let Some(min_height) = encodings.iter().map(|row| row.1.created_height).max() else {
            return Ok(true);
        };
        let (holder_count, numbers) = (members.len(), encodings.iter().map(|row| row.0).collect());
        let uploads = async move {
            let work = move || create_uploads(encodings, holder_count, load_result);
            tokio::task::spawn_blocking(work).await.expect("encoding does not panic")
        };
        let urls = members.into_iter().map(|member| member.rpc_url).collect();
        let holders = StorageClient::new(self.clone(), urls);
        let delivery = Delivery { holders, min_height, numbers, uploads: uploads.boxed().shared() };
        Ok(Arc::new(delivery).run_transfers().await)
    }
}

fn create_uploads(
    encodings: Vec<(EncodingNumber, ResultEncoding)>,
    holder_count: usize,
    load_result: impl Fn(&ResultEncoding) -> Option<Vec<u8>>,
) -> Uploads {
    let mut uploads = vec![Vec::new(); holder_count];
    for (number, encoding) in encodings {
        let shards =
            load_result(&encoding).and_then(|bytes| encode_result(&bytes, encoding.shards));
        let Some(mut shards) = shards else { continue };
        for index in (0..shards.len().max(holder_count)).rev() {
            // A shard is copied only if the set has grown and several holders share it (R6).
            let shard = if index < shards.len() {
                shards.swap_remove(index)
            } else {
                shards[index % shards.len()].clone()
            };
            uploads[index % holder_count].push((number, shard));
        }
    }
    Arc::new(uploads.into_iter().map(Mutex::new).collect())
}

impl Delivery {
    async fn run_transfers(self: Arc<Self>) -> bool {
        let indexes = 0..self.holders.urls.len();
        let mut missing_count = indexes.len() - (indexes.len() - 1) / 3;
        let mut awaited_indexes =
            BTreeSet::from_iter(indexes.clone().filter(|&index| !self.holders.is_demoted(index)));
        let mut transfers = FuturesUnordered::from_iter(indexes.map(|index| {
            let delivery = self.clone();
            async move { (index, delivery.send_shards(index).await) }
        }));
        while missing_count > 0 {
            let Some((index, outcome)) = transfers.next().await else { return false };
            awaited_indexes.remove(&index);
            match outcome {
                Ok(()) => missing_count -= 1,
                Err(error) => tracing::debug!(index, %error, "a shard upload failed"),
            }
        }
        let deadline = Instant::now() + STRAGGLER_TIMEOUT;
        while !awaited_indexes.is_empty()
            && let Ok(Some((index, _))) = timeout_at(deadline, transfers.next()).await
        {
            awaited_indexes.remove(&index);
        }
        awaited_indexes.into_iter().for_each(|index| _ = self.holders.record_timeout(index));
        tokio::spawn(timeout(DEMOTED_TIMEOUT, transfers.count()));
        true
    }

    async fn send_shards(&self, index: usize) -> Result<(), ReplyError> {
        let _permit = self.holders.client.shared.transport.upload_permits.acquire().await;
        let numbers = self.offer_shards(index).await?;
        if numbers.is_empty() {
            return Ok(());
        }
        let mut shards = std::mem::take(&mut *self.uploads.clone().await[index].lock());
        shards.retain(|(number, _)| numbers.contains(number));
        let body = Bytes::from(encode(&ShardUpload { min_height: self.min_height, shards }));
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match self.holders.post_upload(index, SHARD_UPLOAD_PATH, body.clone()).await {
                Err(ReplyError::Status { status: 503, .. }) if attempt_count < 4 => {
                    sleep(RETRY_DELAY).await
                }
                outcome => return outcome,
            }
        }
    }

    /// Returns the encodings whose shards to send to the holder at `index`.
    async fn offer_shards(&self, index: usize) -> Result<Vec<EncodingNumber>, ReplyError> {
        let offer = ShardOffer { min_height: self.min_height, numbers: self.numbers.clone() };
        let body = Bytes::from(encode(&offer));
        for _ in 0..MAX_OFFER_COUNT {
            match self.holders.post_request(index, SHARD_OFFER_PATH, body.clone(), body.len()).await
            {
                Ok(reply) => return Ok(decode(&reply)?),
                Err(ReplyError::Status { status: 503, .. }) => sleep(RETRY_DELAY).await,
                Err(error @ (ReplyError::Timeout | ReplyError::Status { status: 507, .. })) => {
                    return Err(error);
                }
                // A validator of release 0.3.0 has no such endpoint.
                Err(_) => break,
            }
        }
        Ok(offer.numbers)
    }
}
