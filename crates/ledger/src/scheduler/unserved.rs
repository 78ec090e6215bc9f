//! Opens the jobs that no executor takes to any claim (S5).
//!
//! The first job of each class and priority has its own wait. Only a lease of a job that was ahead of
//! it in that order restarts the wait, so a long queue that advances opens no job.

use super::matching::{JOB_BUDGET, list_groups};
use super::queues::{QueueClass, ShareQueue};
use super::ranks::BUSY_RANK;
use super::search::get_job_id;
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use crate::schema::{RankWaits, RankedWorkers};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_PRIORITY;
use gerdt_types::tables::{Accounts, Batches, Table};
use gerdt_types::{AccountId, Amount, Height, StateRead};

/// A queue's first job waits for busy executors for this multiple of `base_lease_blocks` + W.
pub(super) const BUSY_WAIT_FACTOR: u64 = 4;

/// The wait of a share's first job of one class and priority.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RankWait {
    /// The height of the latest lease of such a first job.
    front_height: Height,
    /// The height since which no executor can take that job, even once it is free.
    absent_height: Option<Height>,
}

/// What an executor that holds a lease could take once it is free.
struct WorkingExecutor {
    account: AccountId,
    machine_version: u32,
    funds: Amount,
    is_busy: bool,
}

impl Ledger<'_> {
    /// Restarts the waits of the ranks of `queue` whose first job this block has leased.
    pub(super) fn restart_rank_waits(&mut self, queue: &ShareQueue) {
        let wait = RankWait { front_height: self.height, absent_height: None };
        for &rank in &queue.advanced_ranks {
            self.put_row::<RankWaits>(&(queue.id, rank), &wait);
        }
    }

    /// Lets any account claim the first jobs of each rank of `queue` that have waited too long for an
    /// executor, and moves them behind the others.
    pub(super) fn open_unserved_jobs(
        &mut self,
        queue: &ShareQueue,
        job_count: &mut usize,
    ) -> Result<()> {
        let (mut next_rank, mut executors) = (0, None);
        while let Some(((rank, ..), _)) = queue.find_first_position(self, next_rank)?
            && rank < QueueClass::Backup.get_rank(MAX_PRIORITY)
        {
            // An executor with a free core has been offered the jobs of the first rank.
            let is_offered = std::mem::replace(&mut next_rank, rank + 1) == 0;
            let initial_wait =
                RankWait { front_height: queue.share.front_height, absent_height: None };
            let old_wait = self.get_row::<RankWaits>(&(queue.id, rank))?.unwrap_or(initial_wait);
            let (mut wait, mut search) = (old_wait, queue.create_search(rank));
            while wait.front_height < self.height && *job_count < JOB_BUDGET {
                let position = search.find_first_position(self)?;
                let Some(position) = position.filter(|position| position.0.0 == rank) else {
                    wait.absent_height = None;
                    break;
                };
                let executors = match &executors {
                    Some(executors) => executors,
                    None => executors.insert(self.list_working_executors(queue)?),
                };
                let mut job = self.load_job(get_job_id(position))?;
                let is_fundable = queue.limits.max_funds >= job.state.terms.bond
                    || self.can_executor_take(executors.as_deref(), &job, is_offered)?;
                if self.height < self.update_wait(&mut wait, &job, is_fundable) {
                    break;
                }
                *job_count += 1;
                search.remove_first_job();
                job.state.schedule.is_unserved = true;
                self.open_claims(&mut job);
                self.save_job(job)?;
            }
            if wait != old_wait {
                self.put_row::<RankWaits>(&(queue.id, rank), &wait);
            }
        }
        Ok(())
    }

    /// Returns the height at which the wait of `job`, the first of its rank, ends.
    fn update_wait(&self, wait: &mut RankWait, job: &JobEntry, is_fundable: bool) -> Height {
        if is_fundable {
            wait.absent_height = None;
            // The bonds of the owner's earlier jobs return by this job's earliest close.
            return wait.front_height.max(job.record.window_deadline_height.unwrap_or(0))
                + BUSY_WAIT_FACTOR
                    * (self.rules.base_lease_blocks + job.state.terms.window_blocks);
        }
        // An executor may be restarting.
        let absent_height = *wait.absent_height.get_or_insert(self.height);
        absent_height.max(job.record.added_height) + self.get_base_late_blocks()
    }

    /// Returns the executors that serve `queue` and hold a lease, or `None` if they exceed its search length.
    fn list_working_executors(&self, queue: &ShareQueue) -> Result<Option<Vec<WorkingExecutor>>> {
        let mut rows = Vec::new();
        for group in list_groups(queue) {
            let mut range = RankedWorkers::get_prefix_range(&group);
            range.start = RankedWorkers::get_prefix_range(&(group, 0u64, 1u32)).start;
            rows.extend(self.state.scan_bytes(&range, queue.search_length + 1)?);
        }
        if rows.len() > queue.search_length {
            return Ok(None);
        }
        let mut executors = Vec::new();
        for row in rows {
            let ((_, rank, id), ()) = RankedWorkers::decode_row(&row)?;
            let worker = self.load_worker(id)?.expect("a ranked worker is registered");
            let (account, machine_version) = (worker.record.account, worker.state.machine_version);
            let row = self.get_row::<Accounts>(&account)?.unwrap_or_default();
            let (funds, is_busy) = (row.balance + row.bonded, rank.0 == BUSY_RANK.0);
            executors.push(WorkingExecutor { account, machine_version, funds, is_busy });
        }
        Ok(Some(executors))
    }

    /// Returns whether one of `executors` could take `job` once it is free, or they are unknown. If the
    /// job `is_offered`, only the busy ones have not passed it over.
    fn can_executor_take(
        &self,
        executors: Option<&[WorkingExecutor]>,
        job: &JobEntry,
        is_offered: bool,
    ) -> Result<bool> {
        let Some(executors) = executors else { return Ok(true) };
        let funded = executors.iter().filter(|executor| {
            (executor.is_busy || !is_offered)
                && executor.funds >= job.state.terms.bond
                && !job.state.is_verifier(executor.account)
        });
        let Some(version) = funded.map(|executor| executor.machine_version).max() else {
            return Ok(false);
        };
        Ok(version >= self.get_existing_row::<Batches>(&job.id.batch)?.spec.machine_version)
    }
}
