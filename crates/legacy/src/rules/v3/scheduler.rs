//! The scheduler of version 3.
//!
//! Each pool has one queue of jobs and one index of available workers.

use crate::rules::job::{JobEntry, JobState};
use crate::rules::ledger::{Ledger, Result, encode_row};
use crate::rules::scheduler::{Assignment, Pool, Run, RunStage};
use crate::types::limits::MAX_SLOT_COUNT;
use crate::types::tables::{AccountClaims, Table, Workers};
use crate::types::{
    Height, Job, JobId, KeyRange, Lease, Role, StateRead, TableRead, TableRow, Task, Worker,
    WorkerId, define_tables, tables,
};
use std::collections::BTreeSet;

/// Jobs and workers that are matched in memory at a time.
const ROUND_SIZE: usize = 256;
/// Leases of one pool in one block.
const POOL_LEASE_BUDGET: usize = 16 * ROUND_SIZE;
/// Leases after which no further pool is scheduled in a block.
const LEASE_BUDGET: usize = 2 * POOL_LEASE_BUDGET;
/// More than the transactions of one block can change, so that they cannot build a backlog.
const POOL_BUDGET: usize = 1 << 16;
/// Workers that are tried for a job before it goes to one that has already failed it.
const MAX_CANDIDATE_COUNT: usize = 8;
/// A lease doubles with each expiry, so that a pool of slow workers still finishes the job.
const MAX_LEASE_DOUBLING_COUNT: u8 = 6;
/// The same for a settled job (R8), whose retention dead watchers must not use up. It covers twice
/// the job's step limit.
const MAX_SETTLED_DOUBLING_COUNT: u8 = 3;

/// Jobs are queued as equally long if a core prefetches at least this many of them.
const SHORT_JOBS_PER_PREFETCH: u64 = 16;

/// The order in which workers get leases: the steps that a new job would wait for (0 with an idle
/// core), the share of used cores, and the height of the latest lease.
pub type WorkerRank = (u64, u32, Height);

define_tables! {
    /// The pools that await scheduling.
    QueuedPools = 134: Pool => ();
    /// The same pools, oldest first.
    PoolOrder = 135: (Height, Pool) => ();
    /// The jobs that await a worker, lowest priority number first.
    QueuedJobs = 136: (Pool, u64, JobId) => ();
    /// The workers with a free slot, least loaded first.
    AvailableWorkers = 137: (Pool, WorkerRank, WorkerId) => ();
}

/// Returns the rank of a worker that can take a lease.
pub fn compute_rank(worker: &Worker) -> Option<WorkerRank> {
    if worker.is_suspended || worker.used_slot_count >= worker.slot_count {
        return None;
    }
    let has_idle_core = worker.used_slot_count < worker.core_count;
    let wait_steps =
        if has_idle_core { 0 } else { worker.backlog_steps / u64::from(worker.core_count) };
    let used_share = worker.used_slot_count * MAX_SLOT_COUNT / worker.core_count;
    Some((wait_steps, used_share, worker.last_lease_height))
}

fn get_pool(worker: &Worker) -> Pool {
    match worker.role {
        Role::Executor => Pool::Executors,
        Role::Watcher => Pool::Watchers(worker.account),
    }
}

impl Ledger<'_> {
    /// Writes the difference between the index entries of a worker.
    pub fn index_v3_worker(&mut self, id: WorkerId, old: Option<&Worker>, new: Option<&Worker>) {
        let derive_rows = |worker: Option<&Worker>| {
            let key = worker.and_then(|worker| Some((get_pool(worker), compute_rank(worker)?, id)));
            Vec::from_iter(key.map(|key| encode_row::<AvailableWorkers>(&key, &())))
        };
        self.replace_rows(derive_rows(old), derive_rows(new));
        self.changed_pools.extend(new.filter(|new| compute_rank(new).is_some()).map(get_pool));
    }

    /// Longest first, except that a late job goes to the front and a settled one to the back.
    pub fn compute_v3_priority(&self, record: &Job, state: &JobState, run: &Run) -> u64 {
        if record.settlement.is_some() {
            u64::MAX
        } else if run.expiry_count > 0 || record.first_challenge_height.is_some() {
            0
        } else {
            u64::MAX - self.get_queue_steps(record, state)
        }
    }

    /// Returns the length by which a job is queued (S1). In whole blocks, jobs of similar length
    /// keep the order of their indexes, so the jobs of one block share pages of the state tree
    /// (journal/linear-cost.md). A job keeps the rule under which it was added.
    fn get_queue_steps(&self, record: &Job, state: &JobState) -> u64 {
        let (run_steps, rules) = (state.terms.run_steps, &self.rules);
        match self.version_3_height {
            Some(height) if record.added_height >= height => {
                let min_steps = rules.prefetch_steps / SHORT_JOBS_PER_PREFETCH;
                rules
                    .compute_run_blocks(run_steps.max(min_steps))
                    .saturating_mul(rules.steps_per_block)
            }
            _ => run_steps,
        }
    }

    /// Burns the penalty for an expired lease from the deposit, and suspends the worker.
    fn penalize_worker(&mut self, id: WorkerId, job: JobId) -> Result<()> {
        let Some(worker) = self.get_row::<Workers>(&id)? else { return Ok(()) };
        let penalty = self.rules.lease_penalty.min(worker.deposit);
        self.burn_lease_penalty(worker.account, job, penalty)?;
        self.update_worker(id, |worker| {
            (worker.is_suspended, worker.deposit) = (true, worker.deposit - penalty)
        })
    }

    /// Penalizes the holder of an expired lease and ends its other leases too. Each of those has a
    /// later deadline, so a hoarder would otherwise cost the time of its whole backlog (S4).
    /// Returns the number of rows visited.
    pub fn expire_lease(&mut self, job: &mut JobEntry, run_index: usize) -> Result<usize> {
        let RunStage::Assigned(Assignment { worker, .. }) = job.state.runs[run_index].stage else {
            return Ok(1);
        };
        self.end_lease(job, run_index);
        self.penalize_worker(worker, job.id)?;
        let tasks = self.state.scan_rows::<tables::Tasks>(&worker, MAX_SLOT_COUNT as usize)?;
        for &((_, id, _), ref task) in &tasks {
            if id != job.id && matches!(task, Task::Execute { occupies_slot: true, .. }) {
                let mut other_job = self.load_job(id)?;
                let mut runs = other_job.state.runs.iter();
                let index = runs.position(|run| run.stage.get_slot_owner() == Some(worker));
                self.end_lease(&mut other_job, index.expect("a task is derived from a run"));
                self.save_job(other_job)?;
            }
        }
        Ok(tasks.len().max(1))
    }

    fn end_lease(&self, job: &mut JobEntry, run_index: usize) {
        let run = &mut job.state.runs[run_index];
        run.expiry_count = (run.expiry_count + 1).min(MAX_LEASE_DOUBLING_COUNT);
        run.stage = RunStage::Queued;
        if run.pool == Pool::Executors {
            self.open_claims(job);
        }
    }

    /// Updates the workers and the pool of a run of `run_steps` that has left `old_stage`.
    pub fn move_load(&mut self, run: &Run, old_stage: RunStage, run_steps: u64) -> Result<()> {
        if run.stage == old_stage {
            return Ok(());
        }
        let height = self.height;
        if let Some(id) = run.stage.get_slot_owner() {
            self.update_worker(id, |worker| {
                worker.used_slot_count += 1;
                worker.backlog_steps += run_steps;
                worker.last_lease_height = height;
            })?;
        }
        if let Some(id) = old_stage.get_slot_owner() {
            self.update_worker(id, |worker| {
                worker.used_slot_count -= 1;
                worker.backlog_steps -= run_steps;
            })?;
        }
        if run.stage == RunStage::Queued {
            self.changed_pools.insert(run.pool);
        }
        Ok(())
    }

    /// Queues the pools that gained a job or a free slot, unless they are queued already.
    pub fn queue_changed_v3_pools(&mut self) -> Result<()> {
        for pool in std::mem::take(&mut self.changed_pools) {
            if !self.has_row::<QueuedPools>(&pool)? {
                self.put_row::<QueuedPools>(&pool, &());
                self.put_row::<PoolOrder>(&(self.height, pool), &());
            }
        }
        Ok(())
    }

    pub fn schedule_v3_pools(&mut self) -> Result<()> {
        self.queue_changed_v3_pools()?;
        let mut lease_count = 0;
        for ((queued_height, pool), ()) in self.state.scan_rows::<PoolOrder>(&(), POOL_BUDGET)? {
            if lease_count >= LEASE_BUDGET {
                break;
            }
            let pool_lease_count = self.schedule_pool(pool)?;
            lease_count += pool_lease_count;
            if pool != Pool::Executors && self.get_first_row::<QueuedJobs>(&pool)?.is_none() {
                lease_count += self.rebalance_pool(pool, POOL_LEASE_BUDGET - pool_lease_count)?;
            }
            self.changed_pools.remove(&pool);
            self.delete_row::<PoolOrder>(&(queued_height, pool));
            if pool_lease_count == POOL_LEASE_BUDGET {
                self.put_row::<PoolOrder>(&(self.height + 1, pool), &());
            } else {
                self.delete_row::<QueuedPools>(&pool);
            }
        }
        Ok(())
    }

    /// Returns the number of new leases.
    fn schedule_pool(&mut self, pool: Pool) -> Result<usize> {
        let mut worker_range = AvailableWorkers::get_prefix_range(&pool);
        let mut job_range = QueuedJobs::get_prefix_range(&pool);
        for lease_count in (0..POOL_LEASE_BUDGET).step_by(ROUND_SIZE) {
            let round_lease_count = self.schedule_round(pool, &mut worker_range, &mut job_range)?;
            if round_lease_count < ROUND_SIZE {
                return Ok(lease_count + round_lease_count);
            }
        }
        Ok(POOL_LEASE_BUDGET)
    }

    /// Leases the first queued jobs to the least loaded workers, and returns their number (S1, S2).
    fn schedule_round(
        &mut self,
        pool: Pool,
        worker_range: &mut KeyRange,
        job_range: &mut KeyRange,
    ) -> Result<usize> {
        let rows = self.scan_round::<AvailableWorkers>(worker_range)?;
        let mut workers: BTreeSet<_> =
            rows.into_iter().map(|((_, rank, id), ())| (rank, id)).collect();
        if workers.is_empty() {
            return Ok(0);
        }
        let max_wait_steps = self.rules.prefetch_steps;
        let mut lease_count = 0;
        for ((_, _, job_id), ()) in self.scan_round::<QueuedJobs>(job_range)? {
            if workers.first().is_none_or(|((wait_steps, ..), _)| *wait_steps > max_wait_steps) {
                break;
            }
            let job = self.load_job(job_id)?;
            let (rank, id) = self.choose_worker(&job, &workers)?;
            self.lease_job(job, pool, id, rank.0)?;
            workers.remove(&(rank, id));
            workers.extend(
                compute_rank(&self.get_existing_row::<Workers>(&id)?).map(|rank| (rank, id)),
            );
            lease_count += 1;
        }
        Ok(lease_count)
    }

    /// Returns a round's rows, and starts `range` at the first. A lease only removes a job and
    /// moves a worker back, so the next round need not pass the earlier rounds' deletions again.
    fn scan_round<T: Table>(&self, range: &mut KeyRange) -> Result<Vec<TableRow<T>>> {
        let rows = self.state.scan_bytes(range, ROUND_SIZE)?;
        if let Some((key, _)) = rows.first() {
            range.start.clone_from(key);
        }
        Ok(rows.iter().map(T::decode_row).collect::<Result<_, _>>()?)
    }

    /// Returns the first of `workers`, preferring one whose account has neither claimed `job` (C4)
    /// nor held its previous lease.
    fn choose_worker(
        &self,
        job: &JobEntry,
        workers: &BTreeSet<(WorkerRank, WorkerId)>,
    ) -> Result<(WorkerRank, WorkerId)> {
        let previous_holder = job.record.lease.map(|lease| lease.account);
        let is_retry = job.state.is_claimable && job.state.leader.is_none();
        let candidate_count = if is_retry { MAX_CANDIDATE_COUNT } else { 0 };
        for &(rank, id) in workers.iter().take(candidate_count) {
            let account = self.get_existing_row::<Workers>(&id)?.account;
            if previous_holder != Some(account)
                && !self.has_row::<AccountClaims>(&(job.id, account))?
            {
                return Ok((rank, id));
            }
        }
        Ok(*workers.first().expect("the caller found an available worker"))
    }

    /// S3.
    pub fn lease_job(
        &mut self,
        mut job: JobEntry,
        pool: Pool,
        worker: WorkerId,
        wait_steps: u64,
    ) -> Result<()> {
        let run_blocks = self.rules.compute_run_blocks(wait_steps + job.state.terms.run_steps);
        let run = job.state.runs.iter_mut().find(|run| run.pool == pool);
        let run = run.expect("a queue entry is derived from a run");
        let height = self.height;
        let doubling_count = match job.record.settlement {
            Some(_) => run.expiry_count.min(MAX_SETTLED_DOUBLING_COUNT),
            None => run.expiry_count,
        };
        let deadline_height =
            height + ((self.rules.base_lease_blocks + run_blocks) << doubling_count);
        run.stage =
            RunStage::Assigned(Assignment { worker, height, deadline_height, occupies_slot: true });
        if pool == Pool::Executors {
            run.claim = None;
            let account = self.get_existing_row::<Workers>(&worker)?.account;
            job.record.lease =
                Some(Lease { account, worker, start_height: height, deadline_height });
        }
        self.save_job(job)
    }
}
