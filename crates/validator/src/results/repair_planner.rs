//! Decides which shards a validator rebuilds and which it deletes (R5, R6). It downloads nothing.

use super::{HolderPosition, ShardStore};
use gerdt_store::Snapshot;
use gerdt_types::storage::{
    EncodingNumber, EncodingSubject, GROUP_SIZE, ShardCommitment, get_group_bit, load_number_ranges,
};
use gerdt_types::tables::{AcknowledgementGroups, Encodings, Table};
use gerdt_types::{Height, KeyRange, StateRead, TableRead};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A shard may still be in its uploader's queue for this long after the result is stored.
const GRACE_BLOCKS: u64 = 16;
/// How often every segment is checked for encodings that still exist.
const SWEEP_INTERVAL_BLOCKS: u64 = 1024;

/// Follows the encodings of which one holder may lack a shard.
pub struct RepairPlanner {
    position: HolderPosition,
    /// The first result that no pass has seen, and the first such pack or index.
    next_numbers: [EncodingNumber; 2],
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

/// Deletes the segments whose encodings are all among `numbers` and deleted in `state`. An older
/// encoding may outlast them, because it is kept until its job has been final for the retention.
fn prune_unused_segments(
    shards: &ShardStore,
    state: &impl StateRead,
    numbers: &Range<EncodingNumber>,
) -> anyhow::Result<()> {
    for range in shards.log.list_segment_ranges() {
        let keys = KeyRange {
            start: Encodings::encode_key(&range.start),
            end: Some(Encodings::encode_key(&range.end)),
        };
        if numbers.start <= range.start
            && range.end <= numbers.end
            && state.scan_bytes(&keys, 1)?.is_empty()
        {
            shards.log.prune_range(range)?;
        }
    }
    Ok(())
}

impl RepairPlanner {
    pub fn new(position: HolderPosition) -> Self {
        Self {
            position,
            next_numbers: [0; 2],
            next_sweep_height: 0,
            incomplete_numbers: BTreeSet::new(),
        }
    }

    /// Deletes the shards that have expired in `state`, and lists the missing ones. Blocking.
    pub fn plan_pass(
        &mut self,
        shards: &ShardStore,
        state: &Snapshot,
    ) -> anyhow::Result<RepairPlan> {
        let ranges = load_number_ranges(state)?;
        let oldest_row = state.scan_rows::<Encodings>(&(), 1)?.pop();
        let first_number = oldest_row.map_or(u64::MAX, |row| row.0).min(ranges[0].end);
        shards.log.prune_shards(first_number)?;
        if state.get_height() >= self.next_sweep_height {
            self.next_sweep_height = state.get_height() + SWEEP_INTERVAL_BLOCKS;
            ranges.iter().try_for_each(|numbers| prune_unused_segments(shards, state, numbers))?;
        }
        for (Range { start, end }, next_number) in ranges.into_iter().zip(&mut self.next_numbers) {
            self.incomplete_numbers.extend(start.max(first_number).max(*next_number)..end);
            *next_number = end;
        }
        self.incomplete_numbers.append(&mut shards.log.take_damaged_numbers());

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
            let is_index = matches!(encoding.subject, EncodingSubject::Index { .. });
            let is_due = match encoding.dispersed_height {
                // It is invalid until its packs are stored, and a repair gives up on a bad encoding.
                Some(_) if is_index && !encoding.is_stored() => false,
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

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_store::{MemoryDisk, Store, StoreConfig};
    use gerdt_types::data::{DataEncoding, DataName, FIRST_DATA_NUMBER};
    use gerdt_types::{Changes, Hash, PublicKey, encode, tables::NextDataNumbers};
    use std::sync::Arc;

    #[test]
    fn an_index_is_repaired_only_once_it_is_stored() {
        let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
        let shards = ShardStore::open(Arc::new(MemoryDisk::default())).unwrap();
        let mut planner = RepairPlanner::new(HolderPosition { index: 0, holder_count: 4 });
        let index = DataEncoding {
            indexed_name: Some(DataName::Dataset(Hash([1; 32]))),
            content_root: Hash([2; 32]),
            size_bytes: 100,
            shards: ShardCommitment { shard_count: 4, root: Hash([3; 32]) },
        };
        let mut row = index.create_row(PublicKey([0; 32]), 0);
        for height in 0..=GRACE_BLOCKS + 1 {
            let is_stored = height > GRACE_BLOCKS;
            (row.dispersed_height, row.validated_height) = (Some(0), is_stored.then_some(height));
            let rows = Changes::from([
                (Encodings::encode_key(&FIRST_DATA_NUMBER), Some(encode(&row))),
                (NextDataNumbers::encode_key(&()), Some(encode(&(FIRST_DATA_NUMBER + 1)))),
            ]);
            store.commit(height, &rows, &Changes::new()).unwrap();
            let plan = planner.plan_pass(&shards, &store.get_snapshot()).unwrap();
            assert_eq!((plan.missing_count, plan.due_numbers.len()), (1, usize::from(is_stored)));
        }
    }
}
