//! Checks that a challenge is in time before any block holds it (T4).

use crate::Client;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gerdt_types::{Height, PendingReceipt, Transaction, api::RECEIPT_PATH, decode, encode};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::timeout;

const RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: usize = 4096;

impl Client {
    /// Returns a height by which 2f+1 of the current validators have saved `challenge`, by their
    /// signed receipts. It is then in time for every deadline from that height on, even if its sender
    /// dies. Returns `None` if too few hold it, as is also the case once a block has included it.
    pub async fn fetch_receipt_height(&self, challenge: &Transaction) -> Option<Height> {
        let (chain_id, validators) = (self.get_chain_id(), self.get_validators());
        let id = challenge.body.compute_id(&chain_id);
        let (body, urls) = (Bytes::from(encode(&id)), self.shared.transport.get_urls());
        let mut replies = FuturesUnordered::from_iter(urls.iter().map(|url| {
            timeout(
                RECEIPT_TIMEOUT,
                self.post_bytes(url, RECEIPT_PATH, body.clone(), MAX_REPLY_BYTES),
            )
        }));
        let mut heights = BTreeMap::new();
        while let Some(reply) = replies.next().await {
            if let Ok(Ok(bytes)) = reply
                && let Ok(Some(receipt)) = decode::<Option<PendingReceipt>>(&bytes)
                && validators.find_index(&receipt.validator).is_some()
                && receipt.verify_signature(&chain_id, &id)
            {
                heights.insert(receipt.validator, receipt.height);
            }
        }
        let mut heights = Vec::from_iter(heights.into_values());
        heights.sort_unstable();
        heights.get(validators.get_quorum_count() - 1).copied()
    }
}
