//! Keeps the key of a convicted executor from leases (L5).
//!
//! It applies to all owners, because no owner can have an honest claim eliminated. It applies to one
//! key, because an account's other machines may be sound (journal/convicted-executors.md).

use super::actions::LeaseUpdate;
use crate::ledger::{Ledger, Result, get_key_range, is_planted};
use crate::schema::{ExclusionTimers, Exclusions};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::tables::{Table, Tasks};
use gerdt_types::{Height, JobId, StateRead, TaskKey, WorkerId};

/// The timers and tasks of excluded keys that one block visits.
pub const EXCLUSION_BUDGET: usize = 1024;
const FIRST_JOB: JobId = JobId { batch: 0, index: 0 };

/// The recent convictions of one key. The row outlives the key's registration.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Exclusion {
    pub conviction_count: u32,
    pub end_height: Height,
}

impl Ledger<'_> {
    /// Returns whether the key `id` may get no lease in this block.
    pub fn is_excluded(&self, id: WorkerId) -> Result<bool> {
        Ok(self.get_row::<Exclusions>(&id)?.is_some_and(|row| self.height < row.end_height))
    }

    /// Records that the claim of the key `id` under a lease is eliminated. Right claims never shorten
    /// an exclusion, so a key that lies rarely reaches the longest one after equally many lies.
    pub fn exclude_executor(&mut self, id: WorkerId) -> Result<()> {
        let (height, max_blocks) = (self.height, self.rules.verification_blocks);
        let old = self.get_row::<Exclusions>(&id)?;
        let old = old.filter(|row| height < row.end_height + max_blocks).unwrap_or_default();
        let doubling_count =
            if is_planted!(ExclusionNeverGrows) { 0 } else { old.conviction_count };
        let blocks =
            self.get_base_late_blocks().saturating_mul(2u64.saturating_pow(doubling_count));
        let conviction_count = old.conviction_count.saturating_add(1);
        let end_height = height + blocks.min(max_blocks);
        self.put_row::<Exclusions>(&id, &Exclusion { conviction_count, end_height });
        // A running exclusion has a timer, which follows the new end.
        if old.end_height <= height {
            self.put_row::<ExclusionTimers>(&(height, id), &FIRST_JOB);
        }
        self.update_worker(id, |worker| worker.state.is_excluded = true)
    }

    /// Returns the leases of the keys whose exclusion has started, and ranks those whose exclusion has ended.
    pub fn fire_exclusion_timers(&mut self) -> Result<()> {
        let mut range = get_key_range::<ExclusionTimers>(&0u64, &(self.height + 1));
        let mut remaining_count = EXCLUSION_BUDGET;
        while remaining_count > 0
            && let Some((key @ (_, id), first_job)) =
                self.take_row::<ExclusionTimers>(&mut range)?
        {
            let end_height = self.get_existing_row::<Exclusions>(&id)?.end_height;
            if end_height <= self.height {
                self.update_worker(id, |worker| worker.state.is_excluded = false)?;
            } else if let Some(next_job) =
                self.return_leases(id, first_job, &mut remaining_count)?
            {
                self.put_row::<ExclusionTimers>(&key, &next_job);
                break;
            } else {
                self.put_row::<ExclusionTimers>(&(end_height, id), &FIRST_JOB);
            }
            self.delete_row::<ExclusionTimers>(&key);
            remaining_count = remaining_count.saturating_sub(1);
        }
        Ok(())
    }

    /// Returns the leases of `worker` from `first_job` on, as in L2. Each of its tasks uses one of
    /// `remaining_count`. The result is the job at which to continue if that has reached zero.
    fn return_leases(
        &mut self,
        worker: WorkerId,
        first_job: JobId,
        remaining_count: &mut usize,
    ) -> Result<Option<JobId>> {
        let mut range = Tasks::get_prefix_range(&worker);
        range.start = Tasks::get_prefix_range(&(worker, first_job)).start;
        for row in self.state.scan_bytes(&range, *remaining_count)? {
            let ((_, id, key), _) = Tasks::decode_row(&row)?;
            if key == TaskKey::Execute && !is_planted!(ConvictionKeepsLeases) {
                self.update_lease(worker, id, LeaseUpdate::Return(self.height))?;
            }
            *remaining_count -= 1;
            if *remaining_count == 0 {
                // A lease is the first of a job's tasks.
                return Ok(Some(JobId { index: id.index + 1, ..id }));
            }
        }
        Ok(None)
    }
}
