//! Syncs the shard log, and tells the ledger which pending encodings it covers (R2).
//!
//! The ledger's own bitmaps say what is still unacknowledged, so a lost transaction or a restart
//! needs no local record.

use super::{Service, dispersal::Holders};
use gerdt_store::Snapshot;
use gerdt_types::storage::{MAX_ACKNOWLEDGED_GROUP_COUNT, get_group_bit, list_group_members};
use gerdt_types::tables::{AcknowledgementGroups, Encodings};
use gerdt_types::{Action, StorageError, TableRead};
use std::{convert::Infallible, sync::Arc};
use tokio::time::{MissedTickBehavior, interval};

/// Validators take turns, so that a block has about this many acknowledgement transactions.
const TURNS_PER_BLOCK: usize = 20;

pub(super) async fn run_acknowledgement(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let mut timer = interval(service.get_block_interval());
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut next_height = 0;
    loop {
        timer.tick().await;
        // Frequent small syncs keep the writeback that a vote's sync can queue behind short.
        service.run_blocking(|service| service.shards.sync_shards()).await?;
        let state = service.node.get_executed_state();
        let Some(holders) =
            service.load_holders(&state)?.filter(|_| state.get_height() >= next_height)
        else {
            continue;
        };
        let groups = list_new_acknowledgements(service, &holders, &state)?;
        for groups in groups.chunks(MAX_ACKNOWLEDGED_GROUP_COUNT) {
            next_height =
                state.get_height() + holders.members.len().div_ceil(TURNS_PER_BLOCK) as u64;
            let action = Action::AcknowledgeShards { groups: groups.to_vec() };
            let admission =
                service.run_blocking(|service| service.node.submit_action(action)).await;
            tracing::trace!(?admission, "acknowledged shards");
        }
    }
}

fn list_new_acknowledgements(
    service: &Service,
    holders: &Holders,
    state: &Snapshot,
) -> Result<Vec<(u64, u64)>, StorageError> {
    let mut groups = Vec::new();
    for (group_index, group) in state.scan_rows::<AcknowledgementGroups>(&(), usize::MAX)? {
        let mut bits = 0;
        for number in list_group_members(group_index, group.get_awaited_bits(holders.own_index)) {
            let durable_indexes = service.shards.list_durable_indexes(number);
            if !durable_indexes.is_empty()
                && let Some(encoding) = state.get_row::<Encodings>(&number)?
                && holders
                    .list_own_indexes(encoding.shards)
                    .all(|index| durable_indexes.contains(&index))
            {
                bits |= get_group_bit(number);
            }
        }
        groups.extend((bits != 0).then_some((group_index, bits)));
    }
    Ok(groups)
}
