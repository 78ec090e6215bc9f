//! A validator's own shards: which ones it accepts, serves and acknowledges (R1, R2).
//!
//! Nothing here uses a socket, a thread or a clock, so the seeded simulation runs it too.

use super::shard_log::ShardLog;
use super::withdrawal::{WithdrawalSender, load_generation};
use crate::Node;
use gerdt_client::{encode_result, verify_shard};
use gerdt_store::{Disk, Snapshot};
use gerdt_types::storage::{
    AcknowledgementGroup, EncodingNumber, MAX_ACKNOWLEDGED_GROUP_COUNT, ResultEncoding, Shard,
    ShardCommitment, ShardHolder, get_group_bit, list_group_members,
};
use gerdt_types::tables::{AcknowledgementGroups, Encodings, ShardHolders};
use gerdt_types::{Action, Height, PublicKey, StorageError, TableRead, decode, encode};
use parking_lot::Mutex;
use std::{io, sync::Arc};

/// Validators take turns, so that a block has about this many acknowledgement transactions.
const TURNS_PER_BLOCK: usize = 20;

/// A validator's index among the holders, which determines its shards (R6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderPosition {
    pub index: usize,
    pub holder_count: usize,
}

impl HolderPosition {
    pub(super) fn find(holders: &[ShardHolder], operator_key: PublicKey) -> Option<Self> {
        let index = holders.iter().position(|holder| holder.operator_key == operator_key)?;
        Some(Self { index, holder_count: holders.len() })
    }

    /// Returns the position of `node` in `state`, unless it is not a holder.
    pub fn load(node: &Node, state: &Snapshot) -> Result<Option<Self>, StorageError> {
        let holders = state.get_row::<ShardHolders>(&())?.unwrap_or_default();
        Ok(Self::find(&holders, node.get_operator_key().get_public_key()))
    }

    /// Returns the indexes of the shards that this holder must keep.
    pub fn list_shard_indexes(self, commitment: ShardCommitment) -> impl Iterator<Item = u16> {
        commitment.list_assigned_indexes(self.index, self.holder_count)
    }
}

/// The verified shards of one validator. Its methods block on the disk.
pub struct ShardStore {
    pub(super) log: ShardLog,
    withdrawals: WithdrawalSender,
    /// The height of this validator's next turn to acknowledge.
    next_turn_height: Mutex<Height>,
}

impl ShardStore {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Ok(Self {
            log: ShardLog::open(disk)?,
            withdrawals: WithdrawalSender::default(),
            next_turn_height: Mutex::default(),
        })
    }

    /// Appends `shard`. Returns false unless it is a shard of `encoding` that `position` must keep.
    pub fn accept_shard(
        &self,
        position: HolderPosition,
        (number, encoding): (EncodingNumber, &ResultEncoding),
        shard: &Shard,
    ) -> io::Result<bool> {
        let is_valid = position.list_shard_indexes(encoding.shards).any(|own| own == shard.index)
            && verify_shard(encoding, shard);
        if is_valid {
            self.log.append_shard((number, shard.index), &encode(shard))?;
        }
        Ok(is_valid)
    }

    /// Appends the shards of `result` that `position` must keep. Returns false if the shards of
    /// `result` are not those of `encoding`.
    pub fn accept_result(
        &self,
        position: HolderPosition,
        (number, encoding): (EncodingNumber, &ResultEncoding),
        result: &[u8],
    ) -> io::Result<bool> {
        let Some(shards) = encode_result(result, encoding.shards) else { return Ok(false) };
        for index in position.list_shard_indexes(encoding.shards) {
            self.log.append_shard((number, index), &encode(&shards[usize::from(index)]))?;
        }
        Ok(true)
    }

    /// Returns whether every shard of `encoding` that `position` must keep is here, durable or not.
    pub fn has_own_shards(
        &self,
        position: HolderPosition,
        (number, encoding): (EncodingNumber, &ResultEncoding),
    ) -> bool {
        position.list_shard_indexes(encoding.shards).all(|own| self.log.has_shard((number, own)))
    }

    /// Returns the intact shards of `encoding`, and has damaged ones repaired.
    pub fn read_verified_shards(
        &self,
        (number, encoding): (EncodingNumber, &ResultEncoding),
    ) -> io::Result<Vec<Shard>> {
        let mut shards = Vec::new();
        for (key, payload) in self.log.read_shards(number)? {
            if let Some(shard) = decode(&payload).ok().filter(|shard| verify_shard(encoding, shard))
            {
                shards.push(shard);
            } else {
                tracing::warn!(number, "a shard is damaged and will be repaired");
                self.log.forget_shard(key);
            }
        }
        Ok(shards)
    }

    /// Syncs the log and, on its turn, has `node` acknowledge the pending encodings that the log
    /// covers. Call it once per block interval.
    ///
    /// The ledger's own bitmaps say what is still unacknowledged, so a lost transaction or a
    /// restart needs no local record.
    pub fn acknowledge_shards(&self, node: &Node) -> anyhow::Result<()> {
        // Frequent small syncs keep the writeback that a vote's sync can queue behind short.
        self.log.sync_shards()?;
        let (state, mut next_turn_height) =
            (node.get_executed_state(), self.next_turn_height.lock());
        // Another turn would repeat the bits of a pending one, and a backlog would feed itself
        // (journal/catastrophe-at-scale.md).
        if state.get_height() < *next_turn_height
            || node.get_mempool().has_acknowledgement(node.get_operator_key().get_public_key())
        {
            return Ok(());
        }
        let Some(position) = HolderPosition::load(node, &state)? else { return Ok(()) };
        let generation = load_generation(node, &state)?;
        let get_bits = |group: &AcknowledgementGroup| group.get_awaited_bits(position.index);
        let groups = self.select_encodings(position, &state, get_bits, true)?;
        for groups in groups.chunks(MAX_ACKNOWLEDGED_GROUP_COUNT) {
            *next_turn_height =
                state.get_height() + position.holder_count.div_ceil(TURNS_PER_BLOCK) as u64;
            let admission =
                node.submit_action(Action::AcknowledgeShards { generation, groups: groups.into() });
            tracing::trace!(?admission, "acknowledged shards");
        }
        Ok(())
    }

    /// Has `node` withdraw its acknowledgements of the pending encodings whose shards are lost.
    /// Returns whether `state` needs no withdrawal.
    pub fn withdraw_lost_shards(
        &self,
        node: &Node,
        position: HolderPosition,
        state: &Snapshot,
    ) -> Result<bool, StorageError> {
        let get_bits = |group: &AcknowledgementGroup| {
            group.pending_bits & !group.get_awaited_bits(position.index)
        };
        let groups = self.select_encodings(position, state, get_bits, false)?;
        self.withdrawals.withdraw_acknowledgements(node, state, groups)
    }

    /// Returns, by group, those encodings of `get_bits` whose shards are durable or else are not.
    fn select_encodings(
        &self,
        position: HolderPosition,
        state: &Snapshot,
        get_bits: impl Fn(&AcknowledgementGroup) -> u64,
        are_durable: bool,
    ) -> Result<Vec<(u64, u64)>, StorageError> {
        let mut groups = Vec::new();
        for (group_index, group) in state.scan_rows::<AcknowledgementGroups>(&(), usize::MAX)? {
            let mut bits = 0;
            for number in list_group_members(group_index, get_bits(&group)) {
                let durable_indexes = self.log.list_durable_indexes(number);
                let is_durable = !durable_indexes.is_empty()
                    && state.get_row::<Encodings>(&number)?.is_some_and(|encoding| {
                        (position.list_shard_indexes(encoding.shards))
                            .all(|index| durable_indexes.contains(&index))
                    });
                if is_durable == are_durable {
                    bits |= get_group_bit(number);
                }
            }
            groups.extend((bits != 0).then_some((group_index, bits)));
        }
        Ok(groups)
    }
}
