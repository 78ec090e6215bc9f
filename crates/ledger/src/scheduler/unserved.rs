//! Opens the jobs that no executor takes to any claim (S5).
//!
//! The first job of each class and priority has its own wait. Only a lease of a job that was ahead of
//! it in that order restarts the wait, so a long queue that advances opens no job.

use super::matching::{JOB_BUDGET, SEARCH_PERIOD_BLOCKS, list_groups};
use super::queues::{QueueClass, ShareQueue};
use super::ranks::BUSY_RANK;
use super::search::get_job_id;
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::{ExecutorScans, RankWaits, RankedWorkers};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_PRIORITY;
use gerdt_types::tables::{Accounts, Batches, Table};
use gerdt_types::{AccountId, Amount, Height, KeyRange, Row, StateRead};
use std::collections::BTreeMap;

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

/// The executors that serve a queue and hold a lease.
enum WorkingExecutors {
    Listed(Vec<WorkingExecutor>),
    /// They exceed the queue's search length.
    Scanned(ExecutorScan),
}

/// By machine version, the largest funds of an executor.
type MaxFunds = BTreeMap<u32, Amount>;

/// A repeated pass over [`WorkingExecutors`], of which each long search reads a part.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ExecutorScan {
    height: Height,
    /// The key of [`RankedWorkers`] at which the pass continues.
    next_key: Vec<u8>,
    max_funds: MaxFunds,
    /// That of the previous pass.
    complete_funds: Option<MaxFunds>,
}

/// Returns the ranges of [`RankedWorkers`] with the executors of `queue` that hold a lease, in ascending order.
fn list_working_ranges(queue: &ShareQueue) -> Vec<KeyRange> {
    let mut ranges = Vec::from_iter(list_groups(queue).into_iter().map(|group| KeyRange {
        start: RankedWorkers::get_prefix_range(&(group, 0u64, 1u32)).start,
        ..RankedWorkers::get_prefix_range(&group)
    }));
    ranges.sort_by(|left, right| left.start.cmp(&right.start));
    ranges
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
                let is_fundable = match queue.limits.max_funds >= job.state.terms.bond {
                    true => Some(true),
                    false => self.can_executor_take(executors, &job, is_offered)?,
                };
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

    /// Returns the height at which the wait of `job`, the first of its rank, ends. While `is_fundable`
    /// is unknown, the short wait runs but does not end.
    fn update_wait(
        &self,
        wait: &mut RankWait,
        job: &JobEntry,
        is_fundable: Option<bool>,
    ) -> Height {
        wait.absent_height =
            (is_fundable != Some(true)).then(|| wait.absent_height.unwrap_or(self.height));
        match wait.absent_height.filter(|_| is_fundable.is_some()) {
            Some(_) if is_planted!(AbsenceOpensJobsAtOnce) => self.height,
            // An executor may be restarting.
            Some(height) => height.max(job.record.added_height) + self.get_base_late_blocks(),
            // The bonds of the owner's earlier jobs return by this job's earliest close.
            None => {
                wait.front_height.max(job.record.window_deadline_height.unwrap_or(0))
                    + BUSY_WAIT_FACTOR
                        * (self.rules.base_lease_blocks + job.state.terms.window_blocks)
            }
        }
    }

    fn list_working_executors(&mut self, queue: &ShareQueue) -> Result<WorkingExecutors> {
        let mut rows = Vec::new();
        for range in list_working_ranges(queue) {
            rows.extend(self.state.scan_bytes(&range, queue.search_length + 1)?);
        }
        Ok(if rows.len() <= queue.search_length {
            WorkingExecutors::Listed(self.load_executors(&rows)?)
        } else if self.version.scans_large_fleets() {
            WorkingExecutors::Scanned(self.advance_executor_scan(queue)?)
        } else {
            WorkingExecutors::Scanned(ExecutorScan::default())
        })
    }

    /// Reads the next executors of `queue`. A scan that has missed a search is outdated, and starts again.
    fn advance_executor_scan(&mut self, queue: &ShareQueue) -> Result<ExecutorScan> {
        let is_current = |scan: &ExecutorScan| scan.height + SEARCH_PERIOD_BLOCKS == self.height;
        let mut scan =
            self.get_row::<ExecutorScans>(&queue.id)?.filter(is_current).unwrap_or_default();
        let mut rows = Vec::new();
        for mut range in list_working_ranges(queue) {
            range.start = range.start.max(scan.next_key.clone());
            if range.contains(&range.start) && rows.len() <= queue.search_length {
                rows.extend(self.state.scan_bytes(&range, queue.search_length + 1 - rows.len())?);
            }
        }
        let next_row = rows.drain(rows.len().min(queue.search_length)..).next();
        for WorkingExecutor { machine_version, funds, .. } in self.load_executors(&rows)? {
            let max_funds = scan.max_funds.entry(machine_version).or_default();
            *max_funds = funds.max(*max_funds);
        }
        if next_row.is_none() {
            scan.complete_funds = Some(std::mem::take(&mut scan.max_funds));
        }
        (scan.height, scan.next_key) = (self.height, next_row.map(|row| row.0).unwrap_or_default());
        self.put_row::<ExecutorScans>(&queue.id, &scan);
        Ok(scan)
    }

    fn load_executors(&self, rows: &[Row]) -> Result<Vec<WorkingExecutor>> {
        let mut executors = Vec::new();
        for row in rows {
            let ((_, rank, id), ()) = RankedWorkers::decode_row(row)?;
            let worker = self.load_worker(id)?.expect("a ranked worker is registered");
            let (account, machine_version) = (worker.record.account, worker.state.machine_version);
            let row = self.get_row::<Accounts>(&account)?.unwrap_or_default();
            let (funds, is_busy) = (row.balance + row.bonded, rank.0 == BUSY_RANK.0);
            executors.push(WorkingExecutor { account, machine_version, funds, is_busy });
        }
        Ok(executors)
    }

    /// Returns whether one of `executors` could take `job` once it is free, if that is known. If the
    /// job `is_offered`, only the busy ones have not passed it over.
    fn can_executor_take(
        &self,
        executors: &WorkingExecutors,
        job: &JobEntry,
        is_offered: bool,
    ) -> Result<Option<bool>> {
        let bond = job.state.terms.bond;
        let (version, is_complete) = match executors {
            WorkingExecutors::Listed(executors) => {
                let funded = executors.iter().filter(|executor| {
                    (executor.is_busy || !is_offered)
                        && executor.funds >= bond
                        && !job.state.is_verifier(executor.account)
                });
                (funded.map(|executor| executor.machine_version).max(), true)
            }
            WorkingExecutors::Scanned(ExecutorScan { max_funds, complete_funds, .. }) => {
                let entries = complete_funds.iter().flatten().chain(max_funds);
                let funded = entries.filter(|(_, funds)| **funds >= bond);
                (funded.map(|(version, _)| *version).max(), complete_funds.is_some())
            }
        };
        let is_fit = version.is_some()
            && version
                >= Some(self.get_existing_row::<Batches>(&job.id.batch)?.spec.machine_version);
        Ok((is_fit || is_complete).then_some(is_fit))
    }
}
