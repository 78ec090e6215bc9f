//! Moves prefetched leases from a verifier's slow watchers to its fast ones (S5).
//!
//! Every watcher holds `prefetch_steps` when the queue runs empty, so the slowest would end the
//! batch long after the others (journal/shared-cores.md). Watchers of one account have nothing to
//! take from one another. Executors do, so their leases never move.

use super::scheduler::{AvailableWorkers, WorkerRank, compute_rank};
use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, Result};
use crate::rules::scheduler::Pool;
use crate::types::limits::MAX_SLOT_COUNT;
use crate::types::tables::{Tasks, Workers};
use crate::types::{TableRead, Task, WorkerId};

/// Two backlogs count as equal within `prefetch_steps` over this number. Claims arrive in groups, so
/// a smaller margin would move leases back and forth.
const MARGIN_DIVISOR: u64 = 8;
/// A watcher keeps `prefetch_steps` over this number, because it has executed about that much
/// before it learns of a move.
const RETAINED_DIVISOR: u64 = 4;
/// The watchers of one pool that are compared in a block.
const MAX_WATCHER_COUNT: usize = 4096;
/// Scanned rows that cost as much as one lease.
const ROWS_PER_LEASE: usize = 16;

impl Ledger<'_> {
    /// Evens out the backlogs of `pool`, whose queue is empty. Returns the cost in leases, and
    /// stops once that reaches `budget`.
    pub fn rebalance_pool(&mut self, pool: Pool, budget: usize) -> Result<usize> {
        let rows = self.state.scan_rows::<AvailableWorkers>(&pool, MAX_WATCHER_COUNT)?;
        let mut cost = rows.len() / ROWS_PER_LEASE;
        let mut watchers = rows.into_iter().map(|((_, rank, id), ())| (id, rank));
        let has_prefetched =
            |(_, (_, used_share, _)): &(_, WorkerRank)| *used_share > MAX_SLOT_COUNT;
        while cost < budget
            && let Some((receiver, (receiver_steps, ..))) = watchers.next()
            && let Some((donor, (donor_steps, ..))) = watchers.rfind(has_prefetched)
            && donor_steps > self.compute_retained_steps(receiver_steps)
        {
            cost += self.move_leases(pool, donor, receiver)?;
        }
        Ok(cost)
    }

    /// Returns the steps per core that a watcher keeps when another has `receiver_steps`.
    fn compute_retained_steps(&self, receiver_steps: u64) -> u64 {
        let prefetch_steps = self.rules.prefetch_steps;
        (receiver_steps.saturating_add(prefetch_steps / MARGIN_DIVISOR))
            .max(prefetch_steps / RETAINED_DIVISOR)
    }

    /// Moves the leases that `donor` would run last to `receiver`, and returns the cost in leases.
    fn move_leases(&mut self, pool: Pool, donor: WorkerId, receiver: WorkerId) -> Result<usize> {
        let tasks = self.state.scan_rows::<Tasks>(&donor, MAX_SLOT_COUNT as usize)?;
        let mut cost = tasks.len() / ROWS_PER_LEASE;
        let mut leases = Vec::from_iter(tasks.into_iter().filter_map(|((_, id, _), task)| {
            let Task::Execute { assigned_height, occupies_slot: true, .. } = task else {
                return None;
            };
            Some((assigned_height, id))
        }));
        leases.sort_unstable();
        for block_leases in leases.chunk_by(|left, right| left.0 == right.0).rev() {
            cost += block_leases.len();
            let jobs = block_leases.iter().rev().map(|&(_, id)| self.load_job(id));
            let mut jobs = jobs.collect::<Result<Vec<_>>>()?;
            // A worker starts the longest of one block's leases first.
            jobs.sort_by_key(|job| job.state.terms.run_steps);
            for job in jobs {
                let Some(wait_steps) = self.find_shorter_wait(&job, donor, receiver)? else {
                    return Ok(cost);
                };
                self.lease_job(job, pool, receiver, wait_steps)?;
            }
        }
        Ok(cost)
    }

    /// Returns the steps for which `job` would wait at `receiver`, if it should move there.
    fn find_shorter_wait(
        &self,
        job: &JobEntry,
        donor: WorkerId,
        receiver: WorkerId,
    ) -> Result<Option<u64>> {
        let donor = self.get_existing_row::<Workers>(&donor)?;
        let receiver = self.get_existing_row::<Workers>(&receiver)?;
        let old_wait_steps =
            (donor.backlog_steps - job.state.terms.run_steps) / u64::from(donor.core_count);
        let is_prefetched = donor.used_slot_count > donor.core_count;
        let new_wait_steps = compute_rank(&receiver).map(|rank| rank.0);
        Ok(new_wait_steps
            .filter(|&steps| is_prefetched && old_wait_steps >= self.compute_retained_steps(steps)))
    }
}
