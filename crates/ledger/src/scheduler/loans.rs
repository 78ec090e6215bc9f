//! Lends half of the cores of a worker's late leases to other owners (L4).
//!
//! An owner pays only for its declared time, and a late lease can last 256 times as long. Ending it
//! would let anyone destroy the work of an honest job that overruns, so the worker only pauses it.
//! The rule reads one worker's row, so no other worker can affect it (journal/late-leases.md).

use super::leases::MIN_CHARGED_MS;
use super::ranks::{BUSY_RANK, WorkerRank};
use crate::ledger::{Ledger, is_planted};
use crate::workers::WorkerEntry;
use gerdt_types::{AccountId, Height, count_kept_cores};

/// Returns the rank of the workers that can lend a core from `height` on. It follows every ready
/// worker's and precedes [`BUSY_RANK`].
pub const fn get_loan_rank(height: Height, on_time_count: u32) -> WorkerRank {
    (BUSY_RANK.0, 0, height, on_time_count as u64)
}

impl WorkerEntry {
    /// Returns the declared time that a lease on a borrowed core would wait for, if it gets one.
    pub(super) fn find_loan_wait_ms(&self) -> Option<u64> {
        let Self { record, state } = self;
        let on_time_count = record.used_slot_count - state.late_count;
        let core_count = record.core_count - count_kept_cores(state.late_count, record.core_count);
        if state.late_count == 0
            || on_time_count >= record.slot_count
            || record.used_slot_count >= 2 * record.slot_count
            || is_planted!(LateLeasesKeepCores)
        {
            return None;
        }
        self.find_wait(core_count).map(|wait| wait.max_ms)
    }

    /// An owner must not pause its own late leases in order to start more jobs that overrun.
    pub(super) fn may_borrow_core(&self, owner: AccountId) -> bool {
        let load = self.get_load(owner);
        load.late_count == 0 || 2 * load.lease_count < self.record.core_count
    }

    /// Counts a lease of `owner` as late, or stops doing so if `sign` is -1.
    pub(super) fn count_late_lease(&mut self, owner: AccountId, declared_ms: u64, sign: i32) {
        let state = &mut self.state;
        state.late_count = state.late_count.saturating_add_signed(sign);
        state.late_backlog_ms =
            state.late_backlog_ms.saturating_add_signed(i64::from(sign) * declared_ms as i64);
        if state.late_count == 0 {
            state.loan_end_ms = 0;
        }
        self.update_load(owner, |load| {
            load.late_count = load.late_count.saturating_add_signed(sign)
        });
    }
}

impl Ledger<'_> {
    /// Returns the rank of a worker that has no free core, if it can lend one.
    pub(super) fn find_loan_rank(&self, worker: &WorkerEntry) -> Option<WorkerRank> {
        worker.find_loan_wait_ms()?;
        let start_ms = match worker.record.core_count {
            1 => worker.state.loan_end_ms.saturating_sub(2 * worker.get_prefetch_ms()),
            _ => 0,
        };
        let on_time_count = worker.record.used_slot_count - worker.state.late_count;
        Some(get_loan_rank(start_ms / self.rules.block_interval_ms, on_time_count))
    }

    /// One core cannot be halved, so its late lease runs for as long as each job that has borrowed it.
    pub(super) fn record_loan(&self, worker: &mut WorkerEntry, declared_ms: u64) {
        if worker.record.core_count == 1 {
            let start_ms = worker.state.loan_end_ms.max(self.height * self.rules.block_interval_ms);
            worker.state.loan_end_ms = start_ms + 2 * declared_ms.max(MIN_CHARGED_MS);
        }
    }
}
