//! The order in which workers get leases, and the order of the owners on one worker.

use super::{LeaseStage, RunLease, ShareId};
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::{RankedWorkers, ShareLoads};
use crate::workers::WorkerEntry;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_SLOT_COUNT;
use gerdt_types::{AccountId, Height, OwnerLoad, Role, WorkerId};

/// The expected wait up to which every worker gets a further lease.
const MIN_PREFETCH_MS: u64 = 250;
/// A lease never waits for over this many prefetch windows of declared time. Behind longer jobs it
/// would save little, and could hold a batch's last job while other workers are idle.
const MAX_WAIT_FACTOR: u64 = 16;
/// Up to this multiple of its declared time, a job counts as running and not as waiting. Owners
/// declare the rate of an idle machine, and a smaller window makes no job run faster.
const TOLERATED_SLOWDOWN_FACTOR: u64 = 2;
/// The owners whose loads a worker's row keeps. Further ones get leases in rotation.
const MAX_OWNER_LOAD_COUNT: usize = 32;

/// The declared time for which a further lease waits for a core.
#[derive(Clone, Copy, Default)]
pub(super) struct LeaseWait {
    /// If the worker's jobs end evenly spaced. The prefetch window bounds it.
    pub expected_ms: u64,
    /// If they all end together. The lease's deadlines cover it.
    pub max_ms: u64,
}

/// The declared time that a new job would wait for (0 with an idle core), the share of used cores,
/// the age of the latest answer, and the height of the latest lease.
pub type WorkerRank = (u64, u32, u64, Height);

/// The rank of every worker without a free slot or beyond its prefetch window. One that claims a
/// job and gets the next in the same block therefore keeps its row.
pub const BUSY_RANK: WorkerRank = (u64::MAX, 1, 0, 0);

/// The leases of one share that occupy a slot, and the sum of their expected times.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct ShareLoad {
    pub lease_count: u64,
    pub total_ms: u64,
}

/// The workers that serve the same shares.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum WorkerGroup {
    /// The executors that list no owners.
    DefaultExecutors,
    /// The executors that list this owner.
    ListingExecutors(AccountId),
    Watchers(AccountId),
}

impl WorkerEntry {
    pub fn list_groups(&self) -> Vec<WorkerGroup> {
        let owners = self.state.owners.iter().copied();
        match self.record.role {
            Role::Watcher => vec![WorkerGroup::Watchers(self.record.account)],
            Role::Executor if owners.len() == 0 => vec![WorkerGroup::DefaultExecutors],
            Role::Executor => owners.map(WorkerGroup::ListingExecutors).collect(),
        }
    }

    pub fn get_load(&self, owner: AccountId) -> OwnerLoad {
        self.state.owner_loads.get(&owner).copied().unwrap_or_default()
    }

    /// The lowest owner gets the next lease. Idle cores are divided by number, because a false declared
    /// time shows only after the job has run. An owner with over `min_count` leases in the whole pool
    /// waits for one lease's time more, so that long jobs cannot take all workers at once.
    pub(super) fn rank_owner(
        &self,
        owner: AccountId,
        pool: ShareLoad,
        min_count: u64,
    ) -> (u32, u64) {
        let OwnerLoad { lease_count, lead_ms, .. } = self.get_load(owner);
        let on_time_count = self.record.used_slot_count - self.state.late_count;
        let has_idle_core = on_time_count < self.record.core_count;
        let wait_ms =
            if pool.lease_count > min_count { pool.total_ms / pool.lease_count } else { 0 };
        let rank = (if has_idle_core { lease_count } else { 0 }, lead_ms.saturating_add(wait_ms));
        if is_planted!(SharesIgnoreLoad) { (0, 0) } else { rank }
    }

    pub(super) fn get_prefetch_ms(&self) -> u64 {
        MIN_PREFETCH_MS + self.state.extra_prefetch_ms / u64::from(self.record.core_count.max(1))
    }

    /// Moves the prefetch window towards that in which a lease waits for `target_ms`, so that slow or
    /// shared cores stay on time. One of `declared_ms` has just ended, after `held_ms`.
    ///
    /// The step is proportional to the error, because the whole backlog reports the same one. With a
    /// fixed step, a slight excess closed the window and idled the cores (journal/night-accounting.md).
    pub(super) fn adapt_prefetch(&mut self, declared_ms: u64, held_ms: u64, target_ms: u64) {
        let wait_ms = held_ms.saturating_sub(declared_ms * TOLERATED_SLOWDOWN_FACTOR);
        let step_ms = (declared_ms.saturating_mul(wait_ms.abs_diff(target_ms)))
            .div_ceil(wait_ms.max(target_ms).max(1));
        let extra_ms = match wait_ms <= target_ms {
            true => self.state.extra_prefetch_ms.saturating_add(step_ms),
            false => self.state.extra_prefetch_ms.saturating_sub(step_ms),
        };
        self.state.extra_prefetch_ms =
            extra_ms.min(target_ms.saturating_mul(self.record.core_count.into()));
    }

    /// Returns how long a further lease waits for those that are on time, if they have `core_count`
    /// cores and that is within the prefetch window.
    pub(super) fn find_wait(&self, core_count: u32) -> Option<LeaseWait> {
        let lease_count = self.record.used_slot_count - self.state.late_count;
        if lease_count < core_count {
            return Some(LeaseWait::default());
        }
        let backlog_ms = self.state.backlog_ms - self.state.late_backlog_ms;
        let max_ms = (core_count > 0).then(|| backlog_ms.div_ceil(core_count.into()))?;
        // It starts while the last `core_count - 1` of them still run.
        let ended_count = u64::from(lease_count - core_count + 1);
        let expected_ms = max_ms.saturating_mul(ended_count).div_ceil(lease_count.into());
        let expected_ms = expected_ms.max(max_ms / MAX_WAIT_FACTOR);
        // After a failure its backlog may be far longer than declared, and would never leave a core idle.
        (expected_ms <= self.get_prefetch_ms() && !self.state.has_failed)
            .then_some(LeaseWait { expected_ms, max_ms })
    }

    /// Nothing is prefetched behind a late lease, which may never end.
    pub(super) fn find_own_wait(&self) -> Option<LeaseWait> {
        self.find_wait(self.record.core_count.saturating_sub(self.state.late_count))
    }

    pub(super) fn record_answer(&mut self, held: RunLease, height: Height) {
        self.state.answer_height = height;
        self.state.has_failed &= held.stage == LeaseStage::Late;
    }

    pub fn update_load(&mut self, owner: AccountId, update: impl FnOnce(&mut OwnerLoad)) {
        let loads = &mut self.state.owner_loads;
        update(loads.entry(owner).or_default());
        loads.retain(|_, load| *load != OwnerLoad::default());
        if loads.len() > MAX_OWNER_LOAD_COUNT {
            let ranks = loads.iter().map(|(owner, load)| (load.late_count, load.lead_ms, *owner));
            ranks.min().map(|(.., owner)| loads.remove(&owner));
        }
    }
}

impl Ledger<'_> {
    /// Adds a lease of `load_ms` to the share `id`, or removes it if `sign` is -1.
    pub(super) fn change_share_load(&mut self, id: ShareId, load_ms: u64, sign: i64) -> Result<()> {
        let mut load = self.get_row::<ShareLoads>(&id)?.unwrap_or_default();
        load.lease_count = load.lease_count.saturating_add_signed(sign);
        load.total_ms = load.total_ms.saturating_add_signed(sign * load_ms as i64);
        self.set_row::<ShareLoads>(&id, (load.lease_count > 0).then_some(&load));
        Ok(())
    }

    /// Returns the rank of a worker that is not suspended, excluded or draining.
    pub fn compute_worker_rank(&self, entry: &WorkerEntry) -> Option<WorkerRank> {
        let WorkerEntry { record, state } = entry;
        if record.is_suspended || state.is_excluded || record.slot_count == 0 {
            return None;
        }
        let wait_ms = entry.find_own_wait().map(|wait| wait.expected_ms);
        let Some(wait_ms) = wait_ms.filter(|_| record.used_slot_count < record.slot_count) else {
            return Some(self.find_loan_rank(entry).unwrap_or(BUSY_RANK));
        };
        // Executors compete for fees, so all that have answered in one period rank equally.
        let answer_rank = match record.role {
            Role::Executor if state.has_failed => 0,
            Role::Executor => 1 + state.answer_height / self.rules.verification_blocks,
            Role::Watcher => state.answer_height,
        };
        let used_share = record.used_slot_count * MAX_SLOT_COUNT / record.core_count;
        Some((wait_ms, used_share, !answer_rank, record.last_lease_height))
    }

    /// Moves the worker `id` from the rows of its old entry to those of its new one.
    pub fn index_worker(&mut self, id: WorkerId, entries: [Option<&WorkerEntry>; 2]) {
        self.index_excluded_worker(id, entries);
        let rows = entries.map(|entry| Some((self.compute_worker_rank(entry?)?, entry?)));
        // A worker's role and account never change.
        let [old, new] = rows.map(|row| row.map(|(rank, entry)| (rank, &entry.state.owners)));
        if old != new {
            for (row, exists) in rows.into_iter().zip([false, true]) {
                let Some((rank, entry)) = row else { continue };
                for group in entry.list_groups() {
                    self.toggle_row::<RankedWorkers>(&(group, rank, id), exists);
                }
            }
        }
    }
}
