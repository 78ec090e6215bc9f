//! Decides which shards a validator rebuilds and which it deletes (R5, R6). It downloads nothing.

use super::{HolderPosition, ShardStore};
use gerdt_store::Snapshot;
use gerdt_types::storage::{EncodingNumber, GROUP_SIZE, ShardCommitment, get_group_bit};
use gerdt_types::tables::{AcknowledgementGroups, EncodingCounts, Encodings, Table};
use gerdt_types::{Height, KeyRange, StateRead, TableRead};
use std::collections::{BTreeMap, BTreeSet};

/// A shard may still be in its uploader's queue for this long after the result is stored.
const GRACE_BLOCKS: u64 = 16;
/// How often every segment is checked for encodings that still exist.
const SWEEP_INTERVAL_BLOCKS: u64 = 1024;

/// Follows the encodings of which one holder may lack a shard.
pub struct RepairPlanner {
    position: HolderPosition,
    /// The first encoding that no pass has seen.
    next_number: EncodingNumber,
    next_sweep_height: Height,
    /// The encodings that the next pass checks. A caller removes those that it gives up on.
    pub(super) incomplete_numbers: BTreeSet<EncodingNumber>,
}

/// The outcome of one pass.
#[derive(Default)]
pub struct RepairPlan {
    /// The stored or overdue encodings that lack a shard here.
    pub missing_count: usize,
    /// The lowest height at which one of them was stored.
    pub min_dispersed_height: Option<Height>,
    /// Those to rebuild now, ascending.
    pub due_numbers: Vec<EncodingNumber>,
}

/// Deletes the segments whose encodings are all below `end_number` and deleted in `state`. An older
/// encoding may outlast them, because it is kept until its job has been final for the retention.
fn prune_unused_segments(
    shards: &ShardStore,
    state: &impl StateRead,
    end_number: EncodingNumber,
) -> anyhow::Result<()> {
    for range in shards.log.list_segment_ranges() {
        let keys = KeyRange {
            start: Encodings::encode_key(&range.start),
            end: Some(Encodings::encode_key(&range.end)),
        };
        if range.end <= end_number && state.scan_bytes(&keys, 1)?.is_empty() {
            shards.log.prune_range(range)?;
        }
    }
    Ok(())
}

impl RepairPlanner {
    pub fn new(position: HolderPosition) -> Self {
        Self { position, next_number: 0, next_sweep_height: 0, incomplete_numbers: BTreeSet::new() }
    }

    /// Deletes the shards that have expired in `state`, and lists the missing ones. Blocking.
    pub fn plan_pass(
        &mut self,
        shards: &ShardStore,
        state: &Snapshot,
    ) -> anyhow::Result<RepairPlan> {
        let end_number = state.get_row::<EncodingCounts>(&())?.unwrap_or(0);
        let first_number =
            state.scan_rows::<Encodings>(&(), 1)?.pop().map_or(end_number, |row| row.0);
        shards.log.prune_shards(first_number)?;
        if state.get_height() >= self.next_sweep_height {
            self.next_sweep_height = state.get_height() + SWEEP_INTERVAL_BLOCKS;
            prune_unused_segments(shards, state, end_number)?;
        }
        self.incomplete_numbers.extend(self.next_number.max(first_number)..end_number);
        self.incomplete_numbers.append(&mut shards.log.take_damaged_numbers());
        self.next_number = end_number;

        let groups =
            BTreeMap::from_iter(state.scan_rows::<AcknowledgementGroups>(&(), usize::MAX)?);
        // A backlog of encodings that too few validators hold must not cost a read each per pass.
        let required_count =
            ShardCommitment::compute_required_count(self.position.holder_count as u16);
        let is_rebuildable = |number: &EncodingNumber| {
            groups.get(&(number / GROUP_SIZE)).is_none_or(|group| {
                group.pending_bits & get_group_bit(*number) == 0
                    || group.count_acknowledgements(*number) >= required_count
            })
        };
        let mut plan = RepairPlan::default();
        for number in Vec::from_iter(self.incomplete_numbers.extract_if(.., is_rebuildable)) {
            let Some(encoding) = state.get_row::<Encodings>(&number)? else { continue };
            if shards.has_own_shards(self.position, (number, &encoding)) {
                continue;
            }
            self.incomplete_numbers.insert(number);
            let is_due = match encoding.dispersed_height {
                Some(height) => height + GRACE_BLOCKS <= state.get_height(),
                // Its uploader stopped part-way, and the repair completes the quorum (R8).
                None if encoding.is_overdue => true,
                None => continue,
            };
            plan.missing_count += 1;
            plan.min_dispersed_height =
                plan.min_dispersed_height.into_iter().chain(encoding.dispersed_height).min();
            plan.due_numbers.extend(is_due.then_some(number));
        }
        Ok(plan)
    }
}
