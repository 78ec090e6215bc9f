//! Whether, when and in which order this validator serves a replay (D7).

use crate::Node;
use gerdt_store::Snapshot;
use gerdt_types::start_state::ReplayKey;
use gerdt_types::tables::{JobSpecs, Replays, Table};
use gerdt_types::*;

/// A backup's replay yields to the replays of its own committees that were requested up to this
/// many blocks later. In a backlog most backup work is then cancelled before it starts, and yet a
/// steady stream of requests cannot starve a replay whose first committee has a faulty member.
const BACKUP_DELAY_BLOCKS: u64 = 1024;
/// Each pending replay of a job puts its next one this many blocks later in the queue.
const ROUND_ROBIN_BLOCKS: u64 = 16;
const MAX_ROUND_INDEX: usize = 32;

/// This validator's part in one replay.
#[derive(Clone, Copy)]
pub struct Assignment {
    pub key: ReplayKey,
    /// The height from which this validator is on the committee.
    pub start_height: Height,
    /// The position in the queue for a core.
    pub rank: u64,
    /// The size limit of the start state, unless the replay starts at c_0.
    pub max_state_bytes: Option<u64>,
}

impl Assignment {
    /// Returns `None` if `node` will never be on the committee, or has already attested.
    pub fn derive(
        node: &Node,
        state: &Snapshot,
        (key, replay): TableRow<Replays>,
    ) -> Result<Option<Self>, StorageError> {
        let (genesis, operator) = (node.get_genesis(), node.get_operator_key().get_public_key());
        let validators = &genesis.load_validators(state)?.1;
        let is_member_at = |height: &Height| {
            let mut members = replay.get_replay_committee(validators, *height).into_iter();
            members.any(|index| validators.0[usize::from(index)].operator_key == operator)
        };
        let heights = [replay.requested_height, replay.widening_height];
        let Some(start_height) = heights.into_iter().find(is_member_at) else { return Ok(None) };
        if has_attested(&replay, &operator) {
            return Ok(None);
        }
        let Some(spec) = state.get_row::<JobSpecs>(&key.0)? else { return Ok(None) };

        let earlier_replays =
            KeyRange { end: Some(Replays::encode_key(&key)), ..Replays::get_prefix_range(&key.0) };
        let round_index = state.scan_bytes(&earlier_replays, MAX_ROUND_INDEX)?.len() as u64;
        let is_backup = start_height > replay.requested_height;
        let rank = replay.requested_height
            + round_index * ROUND_ROBIN_BLOCKS
            + u64::from(is_backup) * BACKUP_DELAY_BLOCKS;

        let max_state_bytes = matches!(key.1, ReplayTarget::Segment { segment_index: 1.., .. })
            .then(|| gerdt_vm::compute_max_state_bytes(spec.memory_bytes));
        Ok(Some(Self { key, start_height, rank, max_state_bytes }))
    }
}

pub fn has_attested(replay: &Replay, operator: &PublicKey) -> bool {
    replay.attestations.iter().any(|(attester, _)| attester == operator)
}
