//! Keeps the key of a convicted executor from leases (L5).
//!
//! It applies to all owners, because no owner can have an honest claim eliminated. It applies to one
//! key, because an account's other machines may be sound (journal/convicted-executors.md).

use super::actions::LeaseUpdate;
use super::matching::{JOB_BUDGET, create_offer, list_groups};
use super::queues::{QueueClass, ShareQueue};
use super::search::SearchResult;
use crate::ledger::{Ledger, Result, get_key_range, is_planted};
use crate::schema::{ExcludedWorkers, ExclusionTimers, Exclusions};
use crate::workers::WorkerEntry;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_PRIORITY;
use gerdt_types::tables::{Table, Tasks};
use gerdt_types::{Height, JobId, StateRead, TableRead, TaskKey, WorkerId};

/// The timers and tasks of excluded keys that one block visits.
pub const EXCLUSION_BUDGET: usize = 1024;
/// The excluded keys of each group to which one block offers a share's unserved jobs.
const MAX_OFFERED_KEY_COUNT: usize = 16;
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

    /// Moves the worker `id` from the rows of [`ExcludedWorkers`] for its old entry to those for its new one.
    pub fn index_excluded_worker(&mut self, id: WorkerId, entries: [Option<&WorkerEntry>; 2]) {
        for (entry, exists) in entries.into_iter().zip([false, true]) {
            if let Some(entry @ WorkerEntry { record, state }) = entry
                && state.is_excluded
                && !record.is_suspended
                && record.slot_count > 0
                && self.version.leases_to_excluded_keys()
            {
                for group in entry.list_groups() {
                    self.set_row::<ExcludedWorkers>(&(group, id), exists.then_some(&()));
                }
            }
        }
    }

    /// Leases the unserved jobs of `queue` that have no verifier to excluded keys. No other executor
    /// has taken them, and nobody else would claim them.
    pub(super) fn lease_to_excluded_keys(
        &mut self,
        queue: &mut ShareQueue,
        job_count: &mut usize,
    ) -> Result<()> {
        let mut search = queue.create_search(QueueClass::Unserved.get_rank(MAX_PRIORITY));
        for group in list_groups(queue) {
            for ((_, id), ()) in
                self.state.scan_rows::<ExcludedWorkers>(&group, MAX_OFFERED_KEY_COUNT)?
            {
                while *job_count < JOB_BUDGET
                    && search.find_first_position(self)?.is_some()
                    && let Some(old) = self.load_worker(id)?
                    && old.record.used_slot_count < old.record.slot_count
                    && let Some(wait) = old.find_own_wait()
                    && let Some(offer) = create_offer(self, queue.id, (id, &old))?
                    && let SearchResult::Found(position, mut job) =
                        search.take_job(self, &offer, &mut queue.limits)?
                {
                    search.forget_job(position);
                    let mut worker = old.clone();
                    self.start_lease(&mut job, queue.id.0, &offer, &mut worker, wait.max_ms)?;
                    self.save_worker(id, Some(old), worker)?;
                    self.save_job(job)?;
                    *job_count += 1;
                }
            }
        }
        Ok(())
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
        self.advance_convicted_claims()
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
