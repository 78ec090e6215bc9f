//! Confirms that this validator holds its part of what is stored, before others leave (R11).

use super::{HolderPosition, RepairPlan, Service};
use gerdt_store::Snapshot;
use gerdt_types::tables::{DataFiles, Handovers};
use gerdt_types::{Action, TableRead, ValidatorIndex};

impl Service {
    /// Sends the confirmation that `state` awaits, unless `plan` lacks a shard that it covers or a
    /// chunk is missing. Blocking.
    pub(super) fn confirm_handover(
        &self,
        state: &Snapshot,
        position: HolderPosition,
        plan: &RepairPlan,
    ) -> anyhow::Result<()> {
        let Some(handover) = state.get_row::<Handovers>(&())? else { return Ok(()) };
        if !handover.awaits_holder(position.index as ValidatorIndex)
            || plan.min_dispersed_height.is_some_and(|height| height <= handover.height)
        {
            return Ok(());
        }
        if !self.node.get_archive().is_complete(state)? {
            return Ok(());
        }
        let files = state.scan_rows::<DataFiles>(&(), usize::MAX)?;
        if files.iter().any(|row| !self.data_files.list_missing_chunks(&row.1).is_empty()) {
            return Ok(());
        }
        self.data_files.sync_chunks()?;
        self.shards.log.sync_shards()?;
        if !self.shards.log.has_damaged_numbers() {
            let admission =
                self.node.submit_action(Action::ConfirmHandover { height: handover.height });
            tracing::debug!(?admission, "confirmed a handover");
        }
        Ok(())
    }
}
