//! Chooses a block's transactions and `drained` bits (T2, T3).

use super::pool::{Entry, Pool};
use super::resync::LaneSync;
use super::{Checker, LANE_PRIORITY, Mempool, collect_jobs};
use gerdt_store::Snapshot;
use gerdt_types::limits::{LANE_RESERVED_BYTES, MAX_BLOCK_BYTES};
use gerdt_types::{Block, Hash, JobId, Lane, StorageError, Transaction};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

/// The mempool's part of a block. The default is an empty block with every bit clear.
#[derive(Default)]
pub(crate) struct Selection {
    pub transactions: Vec<Transaction>,
    pub drained: [bool; 4],
}

impl Mempool {
    /// Fills the block that follows `ancestors`, the consecutive unexecuted blocks after `state`.
    pub fn select_transactions(
        &self,
        state: &Snapshot,
        ancestors: &[Arc<Block>],
    ) -> Result<Selection, StorageError> {
        let (mut included_ids, mut jobs) = (HashSet::new(), BTreeSet::new());
        for block in ancestors {
            included_ids.extend(self.compute_ids(&block.transactions));
            jobs.extend(collect_jobs(&block.transactions));
        }
        let parent_state = self.applier.compute_state(state, ancestors)?;
        let checker = Checker::new(
            &self.genesis,
            &parent_state,
            state.get_height() + ancestors.len() as u64,
        )?;

        let pool = &mut self.contents.lock().pool;
        let mut lanes = list_candidates(pool, &checker, &included_ids, &jobs)?;
        let mut free_bytes = MAX_BLOCK_BYTES;
        for lane_limit_bytes in [LANE_RESERVED_BYTES, MAX_BLOCK_BYTES] {
            for lane in LANE_PRIORITY {
                free_bytes -=
                    lanes[lane as usize].fill_space(&checker, free_bytes.min(lane_limit_bytes))?;
            }
        }
        let drained = std::array::from_fn(|index| {
            lanes[index].remaining.is_empty() && pool.lane_syncs[index] == LaneSync::Synced
        });
        let selected = LANE_PRIORITY.into_iter().flat_map(|lane| &lanes[lane as usize].selected);
        let (ids, transactions): (Vec<_>, Vec<_>) =
            selected.map(|entry| (entry.item.id, entry.transaction.clone())).unzip();
        for (id, transaction) in ids.iter().zip(&transactions) {
            pool.mark_proposed(id, transaction);
        }
        Ok(Selection { transactions, drained })
    }
}

#[derive(Default)]
struct LaneCandidates<'a> {
    selected: Vec<&'a Entry>,
    remaining: Vec<&'a Entry>,
}

impl LaneCandidates<'_> {
    /// Selects the valid candidates that fit in `limit_bytes`, and returns their size.
    fn fill_space(&mut self, checker: &Checker, limit_bytes: usize) -> Result<usize, StorageError> {
        let mut used_bytes = 0;
        for entry in std::mem::take(&mut self.remaining) {
            let has_room = used_bytes + entry.item.size_bytes <= limit_bytes;
            // One valid transaction without room clears the bit; the others need no check.
            let needs_check = has_room || self.remaining.is_empty();
            if needs_check
                && checker.check_transaction(&entry.transaction, &entry.item.id)?.is_err()
            {
                continue;
            }
            if has_room {
                used_bytes += entry.item.size_bytes;
                self.selected.push(entry);
            } else {
                self.remaining.push(entry);
            }
        }
        Ok(used_bytes)
    }
}

/// Sorts the pool into lanes as of the parent, whose unexecuted blocks touched `changed_jobs`.
fn list_candidates<'a>(
    pool: &'a Pool,
    checker: &Checker,
    included_ids: &HashSet<Hash>,
    changed_jobs: &BTreeSet<JobId>,
) -> Result<[LaneCandidates<'a>; 4], StorageError> {
    let is_pending = |entry: &&Entry| !included_ids.contains(&entry.item.id);
    let mut new_lanes = HashMap::new();
    for entry in changed_jobs.iter().flat_map(|job| pool.list_job(*job)).filter(is_pending) {
        if let Ok(verdict) = checker.check_transaction(&entry.transaction, &entry.item.id)? {
            new_lanes.insert(entry.item.id, verdict.lane);
        }
    }
    let mut lanes: [LaneCandidates; 4] = Default::default();
    // In reverse order, a job's further challenges queue behind the other jobs' moves.
    for entry in
        Lane::ALL.into_iter().rev().flat_map(|lane| pool.list_lane(lane)).filter(is_pending)
    {
        let lane = new_lanes.get(&entry.item.id).unwrap_or(&entry.verdict.lane);
        lanes[*lane as usize].remaining.push(entry);
    }
    Ok(lanes)
}
