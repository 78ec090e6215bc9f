//! Signs this validator's receipts and watermarks, and keeps its peers' for the next block (T3).
//!
//! A watermark is signed when a deadline awaits it and goes to the upcoming leaders, so a chain
//! without deadlines carries few. Watermarks are kept apart from the lanes, whose load must not
//! delay them.

use super::checker::Checker;
use super::forward::LEADER_COUNT;
use super::message::Message;
use super::resync::LaneSync;
use super::{Contents, Mempool};
use crate::Node;
use gerdt_consensus::{PeerSender, Runtime, runtime::run_blocking};
use gerdt_ledger::has_deadline_between;
use gerdt_types::tables::LaneHeights;
use gerdt_types::{
    Action, Hash, Height, InclusionHeights, Lane, PendingReceipt, PublicKey, SecretKey,
    StorageError, TableRead, Transaction, Watermark, encode,
};
use std::collections::{BTreeMap, HashSet};

/// Without a deadline, a watermark is signed this often, so that `status` can see a stalled lane.
const IDLE_INTERVAL_BLOCKS: u64 = 32;
/// A watermark that is not on the ledger after this many blocks is signed again if it is still due.
const RESEND_BLOCKS: u64 = 3;
/// A leader drops a watermark after this many blocks; its signer has replaced it if it matters.
const RETENTION_BLOCKS: u64 = 8;

/// The watermarks that wait for a block.
#[derive(Default)]
pub struct Watermarks {
    /// By signer, its latest one, with the transaction's identifier and the height of its arrival.
    pending: BTreeMap<PublicKey, (Height, Hash, Transaction)>,
    own_latest: Option<Watermark>,
}

impl Watermarks {
    /// Drops those that the block at `height` has included or made too old.
    pub fn record_execution(&mut self, height: Height, included_ids: &[Hash]) {
        let included_ids: HashSet<_> =
            included_ids.iter().filter(|_| !self.pending.is_empty()).collect();
        self.pending.retain(|_, (arrival_height, id, _)| {
            height < *arrival_height + RETENTION_BLOCKS && !included_ids.contains(id)
        });
    }

    /// Returns those that are not in `included_ids` and that `checker` does not refuse.
    pub fn select_transactions(
        &self,
        checker: Option<&Checker>,
        included_ids: &HashSet<Hash>,
    ) -> Result<Vec<Transaction>, StorageError> {
        let mut transactions = Vec::new();
        for (_, id, transaction) in self.pending.values() {
            let verdict = checker.map(|checker| checker.check_transaction(transaction, id));
            if !included_ids.contains(id)
                && verdict.transpose()?.is_none_or(|verdict| verdict.is_ok())
            {
                transactions.push(transaction.clone());
            }
        }
        Ok(transactions)
    }
}

/// Signs and sends a watermark after each block that makes one due, for as long as the node runs.
pub async fn run_signer(context: impl Runtime, node: Node, sender: PeerSender) {
    node.wait_until_live().await;
    loop {
        let height = node.get_executed_state().get_height();
        let (task_node, sender) = (node.clone(), sender.clone());
        if let Err(error) =
            run_blocking(&context, move || send_watermark(&task_node, &sender)).await
        {
            return node.report_fault(error);
        }
        node.wait_for_execution(height + 1).await;
    }
}

fn send_watermark(node: &Node, sender: &PeerSender) -> Result<(), StorageError> {
    // On an old state, valid transactions are refused.
    if !node.get_consensus().is_caught_up() {
        return Ok(());
    }
    if let Some(transaction) = node.get_mempool().sign_watermark(node.get_operator_key())? {
        let bytes = encode(&Message::Watermark(transaction.into()));
        for leader in node.get_consensus().get_upcoming_leaders(LEADER_COUNT) {
            sender.send(&leader, bytes.clone());
        }
    }
    Ok(())
}

impl Mempool {
    /// Returns the receipt for the challenge `id`, if it is saved and the chain has watermarks.
    pub fn sign_receipt(
        &self,
        key: &SecretKey,
        id: &Hash,
    ) -> Result<Option<PendingReceipt>, StorageError> {
        let height = {
            let contents = self.contents.lock();

            // A challenge from before a restart has no known height, but holds every watermark.
            let height = self.saved.find_admission_height(id);
            height.map(|height| height.unwrap_or(contents.state.get_height() + 1))
        };
        let Some(height) = height else { return Ok(None) };
        self.saved.write_changes()?;
        Ok(Some(PendingReceipt::sign(&self.chain_id, key, id, height)))
    }

    /// Keeps the watermark `transaction` for this validator's next block. Returns false if it is no
    /// watermark or its signature is invalid.
    pub(super) fn admit_watermark(&self, transaction: Transaction) -> bool {
        let (body, id) = (&transaction.body, transaction.body.compute_id(&self.chain_id));
        let is_valid = matches!(body.action, Action::Watermark(_))
            && body.signer.verify_digest(&id, &transaction.signature);
        if is_valid && !self.hooks.is_censored(&transaction, Lane::General) {
            let Contents { state, watermarks, .. } = &mut *self.contents.lock();
            watermarks.pending.insert(body.signer, (state.get_height(), id, transaction));
        }
        is_valid
    }

    /// Returns this validator's watermark if one is due, and keeps it for its own next block.
    pub(super) fn sign_watermark(
        &self,
        key: &SecretKey,
    ) -> Result<Option<Transaction>, StorageError> {
        // A saved challenge that the latest block has included would otherwise hold its lane.
        self.restore_challenges()?;
        let contents = &mut *self.contents.lock();
        let (state, final_height) = (&contents.state, contents.state.get_height());
        let (set_index, validators) = self.genesis.load_validators(state)?;

        let Some(index) = validators.find_index(&key.get_public_key()) else {
            return Ok(None);
        };
        let mut watermark =
            Watermark { set_index, final_height, end_heights: self.compute_end_heights(contents) };
        self.hooks.alter_watermark(&mut watermark);

        let recent = (contents.watermarks.own_latest)
            .filter(|latest| final_height < latest.final_height + RESEND_BLOCKS)
            .map_or([0; 4], |latest| latest.end_heights);
        let lanes = state.get_row::<LaneHeights>(&())?.unwrap_or_default();
        let old: InclusionHeights = std::array::from_fn(|lane| {
            recent[lane].max(lanes[lane].get(usize::from(index)).copied().unwrap_or(0))
        });
        let new = std::array::from_fn(|lane| old[lane].max(watermark.end_heights[lane]));
        let is_idle_due = old.iter().zip(&new).any(|(old, new)| new - old >= IDLE_INTERVAL_BLOCKS);
        if !is_idle_due && !has_deadline_between(state, &old, &new)? {
            return Ok(None);
        }
        let transaction =
            Transaction::sign(&self.chain_id, key, None, None, Action::Watermark(watermark));
        let id = transaction.body.compute_id(&self.chain_id);
        contents.watermarks.own_latest = Some(watermark);
        contents
            .watermarks
            .pending
            .insert(key.get_public_key(), (final_height, id, transaction.clone()));
        Ok(Some(transaction))
    }

    /// Returns, by lane, the height below which nothing that this validator admitted is waiting.
    pub(super) fn compute_end_heights(
        &self,
        Contents { state, pool, tick_heights, .. }: &Contents,
    ) -> InclusionHeights {
        // Blocks that execute in a burst must not close a window before it was open here for half
        // of its time: no challenge can be admitted until the claim has executed.
        let window_blocks = self.genesis.parameters.base_window_blocks;
        let max_height = state.get_height().min(tick_heights[0] + window_blocks) + 1;
        let mut heights = Lane::ALL.map(|lane| match pool.lane_syncs[lane as usize] {
            LaneSync::Synced => {
                let oldest = pool.list_lane_by_age(lane).next();
                oldest.map_or(max_height, |entry| entry.admission_height.min(max_height))
            }
            _ => 0,
        });
        let mut hold_lane = |lane: Lane, height: Height| {
            heights[lane as usize] = heights[lane as usize].min(height);
        };
        // A lost first challenge belongs to the `dispute` lane once another one is included.
        if pool.lane_syncs[Lane::Challenge as usize] != LaneSync::Synced {
            hold_lane(Lane::Dispute, 0);
        }
        self.saved.visit_challenges(|id, saved_lane, height| match pool.get_entry(id) {
            Some(entry) => hold_lane(entry.verdict.lane, height),
            None => {
                [saved_lane, Lane::Dispute].into_iter().for_each(|lane| hold_lane(lane, height))
            }
        });
        heights
    }
}
