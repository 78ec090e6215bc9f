//! The uploader's side of R3: it offers a result to more and more validators until it is stored.
//!
//! Normally one validator accepts the result and a second one says that it holds its shard. Either
//! may lie, so the number of validators that are asked doubles while blocks pass. An honest one
//! accepts only a result of which it lacks its shard, so slow acknowledgements cost no second transfer.

use super::StorageClient;
use crate::{Client, ReplyError};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gerdt_types::storage::{
    EncodingNumber, OfferReply, RESULT_OFFER_PATH, RESULT_UPLOAD_PATH, ResultOffer,
};
use gerdt_types::{Hash, decode, encode, hash_value};
use rand::seq::IteratorRandom;
use std::{collections::BTreeSet, pin::pin, time::Duration};
use tokio::time::{sleep, timeout};

/// A validator without capacity holds an offer for half of this time.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);
/// Consecutive results share a disperser up to these limits, so that their shards share requests.
const DISPERSER_RUN_BYTES: usize = 16 << 20;
const MAX_DISPERSER_RUN_COUNT: usize = 256;
/// The fan-out first doubles after `base_lease_blocks` over this number.
const FIRST_DOUBLING_DIVISOR: u64 = 5;
/// The same for later doublings. The fan-out reaches 128 after half of `base_lease_blocks`.
const DOUBLING_DIVISOR: u64 = 20;

/// One in this many rounds ends with a transfer to a validator that refused its offer. Unused
/// reservations can starve offers, but not a result, which waits longer than they last.
const ROUNDS_PER_FORCED_TRANSFER: usize = 4;

/// Supplies the bytes of a result when a validator has accepted it.
pub trait ResultSource: Send {
    /// Appends the result to `body`. Returns false if it is not available.
    fn append_result(&mut self, body: &mut Vec<u8>) -> bool;

    /// Called when a validator says that it holds its shard.
    fn record_delivery(&mut self) {}
}

impl ResultSource for &[u8] {
    fn append_result(&mut self, body: &mut Vec<u8>) -> bool {
        body.extend_from_slice(self);
        true
    }
}

/// The upload of one encoding. Only the ledger says when it is complete.
pub struct ResultSender {
    storage: StorageClient,
    number: EncodingNumber,
    result_bytes: usize,
    /// Orders the validators.
    seed: Hash,
    /// The validators that have replied [`OfferReply::Held`].
    holder_indexes: BTreeSet<usize>,
    completed_round_count: usize,
}

impl ResultSender {
    pub fn new(client: &Client, number: EncodingNumber, result_bytes: usize) -> Self {
        let run_count = (DISPERSER_RUN_BYTES / result_bytes.next_power_of_two())
            .clamp(1, MAX_DISPERSER_RUN_COUNT);
        Self {
            storage: client.create_storage_client(),
            number,
            result_bytes,
            seed: hash_value("disperser", &(number / run_count as u64)),
            holder_indexes: BTreeSet::new(),
            completed_round_count: 0,
        }
    }

    /// Offers the result to every validator that is not known to hold its shard, and sends it to
    /// those that accept. Returns false as soon as `source` lacks the result.
    pub async fn run_round(&mut self, source: &mut impl ResultSource) -> bool {
        self.refresh_validators();
        let (storage, number) = (&self.storage.clone(), self.number);
        let lease_blocks = storage.client.get_genesis().parameters.base_lease_blocks;
        let start_timer =
            |divisor: u64| wait_for_blocks(&storage.client, (lease_blocks / divisor).max(1));
        let mut timer = pin!(start_timer(FIRST_DOUBLING_DIVISOR));
        let (mut candidates, mut requests) = (self.list_candidates(None), FuturesUnordered::new());
        let (mut fan_out, mut held_count, mut has_disperser) = (1usize, 0, false);
        let (mut body, mut refusing_indexes) = (None, BTreeSet::from_iter(candidates.clone()));
        while !(candidates.is_empty() && requests.is_empty()) {
            while requests.len() + held_count < fan_out
                && let Some(index) = candidates.pop()
            {
                requests.push(storage.send_offer_or_result(index, number, None));
            }
            let (index, reply) = tokio::select! {
                Some(completion) = requests.next() => completion,
                () = &mut timer => {
                    fan_out = fan_out.saturating_mul(2);
                    timer.set(start_timer(DOUBLING_DIVISOR));
                    continue;
                }
            };
            if reply.is_some() {
                refusing_indexes.remove(&index);
            }
            match reply {
                Some(OfferReply::Accepted) => {
                    // A search that widened under congestion must not end in several transfers.
                    if !std::mem::replace(&mut has_disperser, true) {
                        requests.clear();
                        (candidates, fan_out, held_count) =
                            (self.list_candidates(Some(index)), 1, 0);
                        timer.set(start_timer(FIRST_DOUBLING_DIVISOR));
                    }
                    body = body.or_else(|| self.create_body(source));
                    if body.is_none() {
                        return false;
                    }
                    requests.push(storage.send_offer_or_result(index, number, body.clone()));
                }
                Some(OfferReply::Held) => {
                    self.holder_indexes.insert(index);
                    (held_count, body) = (held_count + 1, None);
                    source.record_delivery();
                }
                None => {}
            }
        }
        self.completed_round_count += 1;
        let forced_index = refusing_indexes.into_iter().choose(&mut rand::rng());
        if let Some(index) = forced_index
            && self.completed_round_count.is_multiple_of(ROUNDS_PER_FORCED_TRANSFER)
        {
            let Some(body) = body.or_else(|| self.create_body(source)) else { return false };
            storage.send_offer_or_result(index, number, Some(body)).await;
        }
        true
    }

    /// Forgets the holders if the validators have changed, or if a quorum of them has not
    /// sufficed: a power loss takes a shard that was not synced yet.
    fn refresh_validators(&mut self) {
        let storage = self.storage.client.create_storage_client();
        let quorum_count = storage.client.get_validators().get_quorum_count();
        if storage.urls != self.storage.urls
            || self.holder_indexes.len() >= quorum_count.min(storage.urls.len())
        {
            (self.storage, self.holder_indexes) = (storage, BTreeSet::new());
        }
    }

    /// Returns the validators to ask, the first one last.
    fn list_candidates(&self, excluded_index: Option<usize>) -> Vec<usize> {
        let order = self.storage.rank_validators(self.seed).into_iter().rev();
        order
            .filter(|index| !self.holder_indexes.contains(index) && Some(*index) != excluded_index)
            .collect()
    }

    /// Encodes a [`ResultUpload`] with one copy of the result.
    fn create_body(&self, source: &mut impl ResultSource) -> Option<Bytes> {
        let min_height = self.storage.client.get_height();
        let mut body = encode(&(min_height, self.number, self.result_bytes as u32));
        body.reserve_exact(self.result_bytes);
        source.append_result(&mut body).then(|| body.into())
    }
}

impl StorageClient {
    /// Sends `body` to the validator at `index`, or an offer if there is none. Returns `index`
    /// with the reply to a successful offer.
    async fn send_offer_or_result(
        &self,
        index: usize,
        number: EncodingNumber,
        body: Option<Bytes>,
    ) -> (usize, Option<OfferReply>) {
        let _permit = self.client.shared.transport.upload_permits.acquire().await;
        let outcome = match body {
            Some(body) => self.post_upload(index, RESULT_UPLOAD_PATH, body).await.map(|()| None),
            None => self.offer_result(index, number).await.map(Some),
        };
        tracing::debug!(number, index, ?outcome, "an upload request ended");
        (index, outcome.ok().flatten())
    }

    async fn offer_result(
        &self,
        index: usize,
        number: EncodingNumber,
    ) -> Result<OfferReply, ReplyError> {
        let offer = encode(&ResultOffer { min_height: self.client.get_height(), number });
        let request = self.post_request(index, RESULT_OFFER_PATH, offer.into(), 0);
        let reply =
            timeout(OFFER_TIMEOUT, request).await.map_err(|_| self.record_timeout(index))?;
        Ok(decode(&reply?)?)
    }
}

/// Waits for `block_count` blocks above the client's height, so that a slow ledger slows the offers.
async fn wait_for_blocks(client: &Client, block_count: u64) {
    let end_height = client.get_height() + block_count;
    while let remaining_count @ 1.. = end_height.saturating_sub(client.get_height()) {
        sleep(client.get_block_interval().mul_f64(remaining_count as f64)).await;
        if client.get_height() < end_height
            && let Err(error) = client.fetch_height().await
        {
            tracing::debug!(%error, "cannot read the height");
        }
    }
}
