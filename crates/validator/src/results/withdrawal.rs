//! Withdraws this validator's acknowledgements of pending bytes that it has lost (R13).

use crate::Node;
use gerdt_store::Snapshot;
use gerdt_types::storage::{MAX_ACKNOWLEDGED_GROUP_COUNT, Withdrawal};
use gerdt_types::tables::{AcknowledgementGroups, HolderGenerations};
use gerdt_types::{Action, Height, StorageError, TableRead};
use std::sync::OnceLock;

/// Returns the generation that the acknowledgements of `node` must name in `state`.
pub(super) fn load_generation(node: &Node, state: &Snapshot) -> Result<u64, StorageError> {
    let operator_key = node.get_operator_key().get_public_key();
    Ok(state.get_row::<HolderGenerations>(&operator_key)?.unwrap_or(0))
}

/// The withdrawals of one process.
#[derive(Default)]
pub struct WithdrawalSender {
    /// The final height when this process had caught up.
    start_height: OnceLock<Height>,
    /// The lowest generation in which no earlier process has acknowledged anything pending.
    min_generation: OnceLock<u64>,
}

impl WithdrawalSender {
    /// Withdraws the acknowledgements of `groups`, or of the first of them.
    /// Returns whether `state` needs no withdrawal. `node` must have caught up. Blocking.
    ///
    /// An earlier process may have signed acknowledgements that no block has yet, and its disk may
    /// be gone. So a process that starts beside pending uploads withdraws once in any case.
    pub fn withdraw_acknowledgements(
        &self,
        node: &Node,
        state: &Snapshot,
        mut groups: Vec<(u64, u64)>,
    ) -> Result<bool, StorageError> {
        let get_final_height = || node.get_consensus().get_status().finalized_height;
        if state.get_height() < *self.start_height.get_or_init(get_final_height) {
            return Ok(false);
        }
        let generation = load_generation(node, state)?;
        let has_pending_uploads = !state.scan_rows::<AcknowledgementGroups>(&(), 1)?.is_empty();
        let min_generation =
            *self.min_generation.get_or_init(|| generation + u64::from(has_pending_uploads));
        if generation >= min_generation && groups.is_empty() {
            return Ok(true);
        }
        groups.truncate(MAX_ACKNOWLEDGED_GROUP_COUNT);
        let withdrawal = Withdrawal { generation, groups };
        let admission = node.submit_action(Action::WithdrawAcknowledgements(withdrawal));
        tracing::debug!(?admission, generation, "withdrew acknowledgements");
        Ok(false)
    }
}
