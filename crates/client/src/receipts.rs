//! Checks that a challenge is in time before any block holds it (T4).

use crate::query::WaitCondition;
use crate::{Client, ClientError};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gerdt_types::limits::RECEIPT_MARGIN_BLOCKS;
use gerdt_types::tables::{ActiveValidators, HandoverValidators, ValidatorChanges};
use gerdt_types::{
    Height, PendingReceipt, Transaction, ValidatorSet, api::RECEIPT_PATH, decode, encode,
};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::timeout;

const RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: usize = 4096;

impl Client {
    /// Returns a height by which 2f+1 of the current validators, and of their approved successors,
    /// have saved `challenge`, by their signed receipts. It is then in time for every deadline from
    /// that height on, even if its sender dies. Returns `None` if the ledger cannot be read or too
    /// few hold it, as is also the case once a block has included it.
    pub async fn fetch_receipt_height(&self, challenge: &Transaction) -> Option<Height> {
        let chain_id = self.get_chain_id();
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
                && receipt.verify_signature(&chain_id, &id)
            {
                heights.insert(receipt.validator, receipt.height);
            }
        }
        let find_quorum_height = |validators: &ValidatorSet| {
            let members = validators.0.iter().map(|member| heights.get(&member.operator_key));
            let mut heights = Vec::from_iter(members.flatten().copied());
            heights.sort_unstable();
            heights.get(validators.get_quorum_count() - 1).copied()
        };
        let mut height = find_quorum_height(&self.get_validators())?;
        loop {
            let checked_height = height;
            self.wait_for_recent_state(checked_height).await?;
            for validators in self.fetch_deadline_validators().await.ok()? {
                height = height.max(find_quorum_height(&validators)?);
            }
            if height == checked_height {
                return Some(height);
            }
        }
    }

    /// Makes later reads show every change whose handover does not wait for receipts of `height` (V1).
    async fn wait_for_recent_state(&self, height: Height) -> Option<()> {
        let min_height = height.saturating_sub(RECEIPT_MARGIN_BLOCKS + 1);
        if self.get_height() < min_height {
            let condition = WaitCondition::BlockAfter(min_height - 1, RECEIPT_TIMEOUT);
            self.query_page(&[], condition).await.ok()?;
        }
        (self.get_height() >= min_height).then_some(())
    }

    /// Returns the sets under which a deadline may expire: the active one and its approved successor.
    async fn fetch_deadline_validators(&self) -> Result<Vec<ValidatorSet>, ClientError> {
        // A successor moves from the handover to the change and then becomes active.
        let handover = self.get_row::<HandoverValidators>(&()).await?.value;
        let active = self.get_row::<ActiveValidators>(&()).await?.value;
        let (set_index, validators) =
            active.unwrap_or_else(|| (0, self.get_genesis().validators.clone()));
        let change = self.get_row::<ValidatorChanges>(&set_index).await?.value.or(handover);
        Ok([validators].into_iter().chain(change.map(|change| change.validators)).collect())
    }
}
