//! Chooses a block's watermarks, transactions and `drained` bits (T2).
//!
//! A leader normally judges its transactions on the state after the block's ancestors. If it has
//! not computed that state in time, it uses the verdicts of the executed state. The ledger skips a
//! transaction that has become invalid.

use super::budget::RefusalBudget;
use super::pool::{Entry, TransactionPool};
use super::read_set::RecordingState;
use super::{Checker, Contents, LANE_PRIORITY, Mempool, collect_jobs};
use gerdt_ledger::estimate_base_cost_us;
use gerdt_store::Snapshot;
use gerdt_types::limits::{LANE_RESERVED_BYTES, MAX_BLOCK_BYTES};
use gerdt_types::{Action, Block, Hash, Lane, StorageError, Transaction, get_encoded_length};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

/// The estimated execution time that a block reserves for each lane, as a share of the interval.
const LANE_COST_PERCENT: u64 = 40;
/// The estimated execution time up to which lanes use what the others leave, unless execution lags.
/// The estimates are for the worst case, so such a block normally takes under one interval.
const BLOCK_COST_PERCENT: u64 = 160;
/// Voters refuse a costlier block. The margin is for watermarks and other releases' estimates.
const MAX_PROPOSAL_COST_PERCENT: u64 = 2 * BLOCK_COST_PERCENT;
/// A leader admits four blocks' transactions before its turn, so it lags when the others do not.
const MAX_NORMAL_LAG_BLOCKS: usize = 2;
/// The lanes in order of priority, each with the most unapplied ancestors behind which a leader
/// still serves it. Shedding load in this order lets execution catch up.
const MAX_UNAPPLIED_COUNTS: [(Lane, usize); 4] = [
    (Lane::Claim, 8),
    (Lane::Challenge, 8),
    (Lane::Dispute, 6),
    (Lane::General, MAX_NORMAL_LAG_BLOCKS),
];

/// A leader considers only this many entries of the `dispute` lane. A block holds fewer.
const MAX_DISPUTE_CANDIDATE_COUNT: usize = 8192;

/// The mempool's part of a block.
pub(crate) struct Selection {
    pub transactions: Vec<Transaction>,
    pub drained: [bool; 4],
}

impl Mempool {
    /// Fills the block that follows `ancestors`, the unexecuted blocks that lead to `parent_state`.
    pub fn select_transactions(
        &self,
        parent_state: &Snapshot,
        ancestors: &[Arc<Block>],
    ) -> Result<Selection, StorageError> {
        let parent_state = RecordingState::new(parent_state.clone());
        let checker = Checker::new(&self.genesis, &parent_state)?;
        self.fill_block(ancestors, Some(&checker), 0)
    }

    /// Like [`Self::select_transactions`], if this leader or a quorum has applied only the first
    /// `applied_count` of `ancestors`.
    pub fn select_unchecked_transactions(
        &self,
        ancestors: &[Arc<Block>],
        applied_count: usize,
    ) -> Result<Selection, StorageError> {
        self.fill_block(ancestors, None, ancestors.len() - applied_count)
    }

    /// Returns whether `transactions` cost more than any that an honest leader selects.
    pub fn exceeds_cost_limit(&self, transactions: &[Transaction]) -> bool {
        self.exceeds_total_cost(transactions.iter().map(estimate_base_cost_us).collect())
    }

    /// Like [`Self::exceeds_cost_limit`], for the estimate of each transaction.
    pub fn exceeds_total_cost(&self, mut costs_us: Vec<u64>) -> bool {
        costs_us.sort_unstable();
        // The last transaction of each lane may exceed its budget.
        let costs_us = costs_us.into_iter().rev().skip(Lane::ALL.len());
        costs_us.fold(0, u64::saturating_add)
            > self.compute_interval_share_us(MAX_PROPOSAL_COST_PERCENT)
    }

    fn compute_interval_share_us(&self, percent: u64) -> u64 {
        self.tick_interval.as_micros() as u64 * percent / 100
    }

    pub(super) fn fill_block(
        &self,
        ancestors: &[Arc<Block>],
        checker: Option<&Checker>,
        unapplied_count: usize,
    ) -> Result<Selection, StorageError> {
        let ids = ancestors.iter().flat_map(|block| self.compute_ids(&block.transactions));
        let included_ids = HashSet::from_iter(ids);
        let Contents { pool, watermarks, .. } = &mut *self.contents.lock();
        let (mut lanes, is_truncated) = list_candidates(pool, checker, &included_ids, ancestors)?;

        let mut watermarks = watermarks.select_transactions(checker, &included_ids)?;
        let mut free_bytes =
            MAX_BLOCK_BYTES - watermarks.iter().map(get_encoded_length).sum::<usize>();
        for lane_limit_bytes in [LANE_RESERVED_BYTES, MAX_BLOCK_BYTES] {
            for (lane, _) in MAX_UNAPPLIED_COUNTS.into_iter().filter(|row| unapplied_count <= row.1)
            {
                let other_us = lanes.iter().map(|other| other.cost_us).sum::<u64>()
                    - lanes[lane as usize].cost_us;
                let max_cost_us = match lane_limit_bytes {
                    MAX_BLOCK_BYTES if unapplied_count <= MAX_NORMAL_LAG_BLOCKS => {
                        self.compute_interval_share_us(BLOCK_COST_PERCENT).saturating_sub(other_us)
                    }
                    _ => self.compute_interval_share_us(LANE_COST_PERCENT),
                };
                let candidates = &mut lanes[lane as usize];
                candidates.is_space_reserved = lane_limit_bytes == LANE_RESERVED_BYTES;
                let limit_bytes =
                    free_bytes.min(lane_limit_bytes - candidates.get_selected_bytes());
                free_bytes -= candidates.fill_space(checker, limit_bytes, max_cost_us)?;
            }
        }

        let mut remaining = lanes.each_ref().map(|lane| lane.remaining.len());
        remaining[Lane::Dispute as usize] += usize::from(is_truncated);
        let drained = std::array::from_fn(|index| remaining[index] == 0);
        tracing::debug!(
            selected = ?lanes.each_ref().map(|lane| lane.selected.len()),
            ?remaining,

            watermark_count = watermarks.len(),
            lag_blocks = ancestors.len(),
            is_checked = checker.is_some(),
            "filled a block"
        );
        // Neighboring jobs share pages of the state, which saves a tenth of the execution
        // (journal/job-cost.md). The claims of one job keep their order.
        let claims = &mut lanes[Lane::Claim as usize].selected;
        claims.sort_by_key(|entry| entry.verdict.job);
        let selected = LANE_PRIORITY.into_iter().flat_map(|lane| &lanes[lane as usize].selected);
        let (ids, mut transactions): (Vec<_>, Vec<_>) =
            selected.map(|entry| (entry.item.id, entry.transaction.clone())).unzip();
        for (id, transaction) in ids.iter().zip(&transactions) {
            pool.mark_proposed(id, transaction);
        }
        transactions.append(&mut watermarks);
        Ok(Selection { transactions, drained })
    }
}

#[derive(Default)]
struct LaneCandidates<'a> {
    selected: Vec<&'a Entry>,
    remaining: Vec<&'a Entry>,
    /// The estimated execution time of `selected`.
    cost_us: u64,
    budget: RefusalBudget,
    /// Candidates beyond `budget` may be invalid, so they get no space that another lane could use.
    is_space_reserved: bool,
}

impl LaneCandidates<'_> {
    fn get_selected_bytes(&self) -> usize {
        self.selected.iter().map(|entry| entry.item.size_bytes).sum()
    }

    /// Selects the valid candidates that fit in `limit_bytes`, and returns their size. The last may
    /// exceed `max_cost_us`, so that no transaction is too costly for every block.
    fn fill_space(
        &mut self,
        checker: Option<&Checker>,
        limit_bytes: usize,
        max_cost_us: u64,
    ) -> Result<usize, StorageError> {
        let mut used_bytes = 0;
        for candidate in std::mem::take(&mut self.remaining) {
            let entry @ Entry { item, .. } = candidate;
            let allows_check = self.budget.allows_check(entry);
            if self.budget.is_group_exhausted(entry) || !(allows_check || self.is_space_reserved) {
                self.remaining.push(candidate);
                continue;
            }
            // Other groups keep their shares, by the verdicts of the executed state.
            let checker = checker.filter(|_| allows_check);
            let has_capacity =
                used_bytes + item.size_bytes <= limit_bytes && self.cost_us < max_cost_us;
            // One valid transaction without capacity clears the bit; the others need no check.
            let cost_us = match checker.filter(|_| has_capacity || self.remaining.is_empty()) {
                Some(checker) => match self.budget.check_entry(checker, entry)? {
                    Some(verdict) => verdict.cost_us,
                    None => continue,
                },
                None => item.cost_us,
            };
            if has_capacity {
                used_bytes += item.size_bytes;
                self.cost_us += cost_us;
                self.selected.push(candidate);
            } else {
                self.remaining.push(candidate);
            }
        }
        Ok(used_bytes)
    }
}

/// Sorts the pool into lanes as of the last of `ancestors`. Also returns whether it left out entries
/// of the `dispute` lane.
fn list_candidates<'a>(
    pool: &'a TransactionPool,
    checker: Option<&Checker>,
    included_ids: &HashSet<Hash>,
    ancestors: &[Arc<Block>],
) -> Result<([LaneCandidates<'a>; 4], bool), StorageError> {
    let is_pending = |entry: &&Entry| !included_ids.contains(&entry.item.id);
    let jobs =
        BTreeSet::from_iter(ancestors.iter().flat_map(|block| collect_jobs(&block.transactions)));
    // Only a claim's lane depends on the state.
    let claims = (jobs.into_iter().flat_map(|job| pool.list_job(job)).filter(is_pending))
        .filter(|entry| matches!(entry.transaction.body.action, Action::Claim { .. }));
    let mut new_lanes = HashMap::new();
    for Entry { transaction, item, verdict, .. } in claims {
        // A job that is challenged stays so.
        if let Some(checker) = checker.filter(|_| verdict.lane != Lane::Dispute) {
            let new_verdict = checker.check_transaction(transaction, &item.id)?;
            new_lanes.insert(item.id, new_verdict.as_ref().unwrap_or(verdict).lane);
        }
    }
    let mut lanes: [LaneCandidates; 4] = Default::default();
    // In this order, a job's further challenges queue behind the other jobs' transactions.
    let mut disputes = pool.list_lane(Lane::Dispute).filter(is_pending);
    let others = [Lane::General, Lane::Challenge, Lane::Claim].map(|lane| pool.list_lane(lane));
    let others = others.into_iter().flatten().filter(is_pending);
    for entry in disputes.by_ref().take(MAX_DISPUTE_CANDIDATE_COUNT).chain(others) {
        let lane = new_lanes.get(&entry.item.id).copied().unwrap_or(entry.verdict.lane);
        lanes[lane as usize].remaining.push(entry);
    }
    Ok((lanes, disputes.next().is_some()))
}
