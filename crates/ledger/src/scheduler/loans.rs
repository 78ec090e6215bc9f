//! Lends half of the cores of a worker's late and long leases to other jobs (L4, L6).
//!
//! An owner pays only for its declared time, and a late lease can last 256 times as long. Ending it
//! would let anyone destroy the work of an honest job that overruns, so the worker only pauses it.
//! The rule reads one worker's row, so no other worker can affect it (journal/late-leases.md).

use super::leases::{EXPIRY_FACTOR, MAX_EXCLUSIVE_LEASE_COUNT, MIN_CHARGED_MS};
use super::ranks::{BUSY_RANK, WorkerRank};
use super::{Run, RunLease, Schedule};
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::LendingLeases;
use crate::workers::WorkerEntry;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{AccountId, Height, WorkerId, count_kept_cores};

/// A job that fails again and again may still take a loan in one of 2^this blocks.
const MAX_LOAN_HALVING_COUNT: u8 = 8;

/// While another owner waits, an owner's leases must be this many times as old before it borrows from them.
/// Each borrower that never ends takes a core from that other owner until it is late.
const RIVAL_AGE_FACTOR: u64 = 4;

/// Whose leases lend a core to a new one.
#[derive(Clone, Copy)]
pub(super) enum Loan {
    /// Mostly those of other owners (L4).
    Foreign,
    /// Those of the same owner (L6), while another owner may wait for the worker too.
    Own { heights: LendingHeights, has_rival: bool },
}

/// The latest start or completion, and the latest late height, among the leases of one owner that lend one worker's cores.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct LendingHeights {
    start_height: Height,
    late_height: Height,
}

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

    /// Returns whether any job of `owner` may borrow a core. An owner must not pause its own late leases in
    /// order to start more jobs that overrun.
    fn may_borrow_core(&self, owner: AccountId) -> bool {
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

    /// Counts `held`, a lease of `run`, among those that lend their cores.
    pub(super) fn start_lending(
        &mut self,
        job: &Schedule,
        run: &Run,
        held: RunLease,
    ) -> Result<()> {
        let key = (held.lease.worker, job.owner);
        // An endless job must not keep its owner's leases young by being leased again and again.
        if self.version.lends_long_leases() && run.failure_count <= MAX_EXCLUSIVE_LEASE_COUNT {
            let old = self.get_row::<LendingLeases>(&key)?.unwrap_or_default();
            let start_height = old.start_height.max(held.lease.start_height);
            let late_height = old.late_height.max(held.late_height);
            self.put_row::<LendingLeases>(&key, &LendingHeights { start_height, late_height });
        }
        self.update_worker(key.0, |worker| worker.count_late_lease(job.owner, job.declared_ms, 1))
    }

    /// Records that the job of `held`, a lease of `owner`, is executed. While late leases still end, the
    /// owner's other jobs get their turn without a loan.
    pub(super) fn record_finished_lease(&mut self, owner: AccountId, held: RunLease) -> Result<()> {
        let key = (held.lease.worker, owner);
        if held.stage.lends_core()
            && let Some(heights) = self.get_row::<LendingLeases>(&key)?
        {
            let heights = LendingHeights { start_height: self.height, ..heights };
            self.put_row::<LendingLeases>(&key, &heights);
        }
        Ok(())
    }

    /// Deletes the row of `owner` once none of its leases lends a core of the worker `id`.
    pub(super) fn forget_lending_leases(&mut self, id: WorkerId, owner: AccountId) -> Result<()> {
        if self.version.lends_long_leases()
            && self.load_worker(id)?.is_none_or(|worker| worker.get_load(owner).late_count == 0)
        {
            self.delete_row::<LendingLeases>(&(id, owner));
        }
        Ok(())
    }

    /// Returns the loan that the worker `id`, which can lend a core, offers to the jobs of `owner`. Half of
    /// the slots for loans stay free for other owners, and while one of them waits, which `has_rival`
    /// states, an owner borrows only one of its own cores.
    pub(super) fn find_loan(
        &self,
        (id, worker): (WorkerId, &WorkerEntry),
        owner: AccountId,
        has_rival: bool,
    ) -> Result<Option<Loan>> {
        let load = worker.get_load(owner);
        if worker.may_borrow_core(owner) {
            return Ok(Some(Loan::Foreign));
        } else if !self.version.lends_long_leases()
            || worker.record.used_slot_count >= worker.record.slot_count
            || (has_rival && load.lease_count > load.late_count)
        {
            return Ok(None);
        }
        let heights = self.get_row::<LendingLeases>(&(id, owner))?.unwrap_or_default();
        Ok(self
            .has_outlasted_lease(heights, 0, has_rival)
            .then_some(Loan::Own { heights, has_rival }))
    }

    /// Returns whether `job`, which awaits `run`, may take `loan`.
    pub(super) fn may_take_loan(&self, loan: Loan, job: &JobEntry, run: &Run) -> bool {
        // Failed jobs go first, so endless ones would take every loan. Each further failure halves the
        // blocks in which a job may take one.
        let excess_count = run.failure_count.saturating_sub(MAX_EXCLUSIVE_LEASE_COUNT);
        let phase =
            u64::from(job.id.batch) + u64::from(job.id.index) + u64::from(run.failure_count);
        if self.version.lends_long_leases()
            && !(self.height + phase).is_multiple_of(1 << excess_count.min(MAX_LOAN_HALVING_COUNT))
        {
            return false;
        }
        let Loan::Own { heights, has_rival } = loan else { return true };
        let Schedule { declared_ms, priority, .. } = job.state.schedule;
        let is_overdue = self.height > job.record.added_height + self.rules.verification_blocks;
        // So jobs that overrun alike never pause one another, and neither do a batch's long and short ones.
        self.has_outlasted_lease(heights, declared_ms, has_rival)
            && (priority > 0 || is_overdue || self.height > heights.late_height)
            && (excess_count == 0 || is_overdue || !has_rival)
    }

    /// Returns whether the leases with `heights` are as old as one for `declared_ms` is at its expiry.
    fn has_outlasted_lease(
        &self,
        heights: LendingHeights,
        declared_ms: u64,
        has_rival: bool,
    ) -> bool {
        let factor = EXPIRY_FACTOR * if has_rival { RIVAL_AGE_FACTOR } else { 1 };
        self.height >= heights.start_height + factor * self.compute_late_blocks(declared_ms)
    }

    /// One core cannot be halved, so its late lease runs for as long as each job that has borrowed it.
    pub(super) fn record_loan(&self, worker: &mut WorkerEntry, declared_ms: u64) {
        if worker.record.core_count == 1 {
            // After that time the borrower lends the core itself.
            let max_ms = match self.version.lends_long_leases() {
                true => self.rules.compute_lending_blocks() * self.rules.block_interval_ms,
                false => u64::MAX,
            };
            let declared_ms = declared_ms.min(max_ms);
            let start_ms = worker.state.loan_end_ms.max(self.height * self.rules.block_interval_ms);
            worker.state.loan_end_ms = start_ms + 2 * declared_ms.max(MIN_CHARGED_MS);
        }
    }
}
