//! Leases: which worker runs which job (S1-S4).
//!
//! A job is run once by the executors and once by each verifier's watchers. Each of these pools
//! has one queue of jobs and one index of available workers, so a lease costs a constant number of
//! row operations.

use crate::job::JobEntry;
use crate::ledger::*;
use crate::schema::{AvailableWorkers, PoolOrder, QueuedJobs, QueuedPools};
use crate::workers::{WorkerRank, compute_rank};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_SLOT_COUNT;
use gerdt_types::tables::{AccountClaims, KeyPart, Table, Workers};
use gerdt_types::*;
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

/// The workers that share a queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Pool {
    Executors,
    Watchers(AccountId),
}

/// One pool's execution of one job.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub pool: Pool,
    pub stage: RunStage,
    pub expiry_count: u8,
    /// The claim of the verifier, or of the latest lease holder.
    pub claim: Option<ClaimIndex>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RunStage {
    Idle,
    Queued,
    Assigned(Assignment),
}

/// The lease of an executor or watcher.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Assignment {
    pub worker: WorkerId,
    pub height: Height,
    pub deadline_height: Height,
    pub occupies_slot: bool,
}

impl KeyPart for Pool {
    fn write_key(&self, output: &mut Vec<u8>) {
        self.serialize(output).expect("writing to a Vec cannot fail");
    }

    fn read_key(input: &mut &[u8]) -> Option<Self> {
        Self::deserialize(input).ok()
    }
}

impl Run {
    pub fn new(pool: Pool) -> Self {
        Self { pool, stage: RunStage::Queued, expiry_count: 0, claim: None }
    }
}

impl RunStage {
    fn get_slot_owner(self) -> Option<WorkerId> {
        match self {
            Self::Assigned(Assignment { worker, occupies_slot: true, .. }) => Some(worker),
            _ => None,
        }
    }
}

impl JobEntry {
    /// Queues the runs that the job needs and ends those that can no longer claim. A job with no
    /// standing trace is leased again (C7). The runs of a settled job follow R8 instead.
    pub fn update_runs(&mut self) {
        if self.record.settlement.is_some() {
            return;
        }
        let is_open = !self.state.is_window_closed();
        let has_leader = self.state.leader.is_some();
        for run in &mut self.state.runs {
            let is_needed = match run.pool {
                Pool::Executors => !has_leader,
                Pool::Watchers(_) => run.claim.is_none(),
            };
            run.stage = match run.stage {
                RunStage::Assigned(_) if is_open && run.claim.is_none() => run.stage,
                _ if is_open && is_needed => RunStage::Queued,
                _ => RunStage::Idle,
            };
        }
    }
}

impl Ledger<'_> {
    /// Frees the slots that `worker` occupies as a watcher of `job_ids`. It uses the claim lane, so
    /// that a full general lane stops no watcher (P4).
    pub fn plan_slot_release(&self, worker: WorkerId, job_ids: &[JobId]) -> PlanResult<'static> {
        validate_range("the number of jobs", job_ids.len() as u64, 1..=MAX_SLOT_COUNT.into())?;
        let role = self.get_row::<Workers>(&worker)?.map(|worker| worker.role);
        require_condition(role == Some(Role::Watcher), Refusal::WorkerConflict)?;
        let mut occupying_ids = BTreeSet::new();
        for &id in job_ids {
            let task = self.get_row::<tables::Tasks>(&(worker, id, TaskKey::Execute))?;
            if matches!(task, Some(Task::Execute { occupies_slot: true, .. })) {
                occupying_ids.insert(id);
            }
        }
        let first_id = occupying_ids.first().ok_or(Refusal::Duplicate)?;
        let conflict_key = Some(hash_value("worker slot", &(worker, first_id)));
        let plan = Plan::new(move |ledger| {
            occupying_ids.into_iter().try_for_each(|id| ledger.release_slot(worker, id))
        });
        Ok(Plan { lane: Lane::Claim, conflict_key, ..plan })
    }

    fn release_slot(&mut self, worker: WorkerId, id: JobId) -> Result<()> {
        let mut job = self.load_job(id)?;
        for run in &mut job.state.runs {
            if let RunStage::Assigned(assignment) = &mut run.stage {
                assignment.occupies_slot &= assignment.worker != worker;
            }
        }
        self.save_job(job)
    }

    /// Lets any account claim (C5). Watchers that were waiting for this get time to do so.
    pub fn open_claims(&self, job: &mut JobEntry) {
        if std::mem::replace(&mut job.state.is_claimable, true) {
            return;
        }
        for run in &mut job.state.runs {
            if let RunStage::Assigned(assignment) = &mut run.stage
                && !assignment.occupies_slot
            {
                let min_height = self.height + self.rules.base_lease_blocks;
                assignment.deadline_height = assignment.deadline_height.max(min_height);
            }
        }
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
    pub fn queue_changed_pools(&mut self) -> Result<()> {
        for pool in std::mem::take(&mut self.changed_pools) {
            if !self.has_row::<QueuedPools>(&pool)? {
                self.put_row::<QueuedPools>(&pool, &());
                self.put_row::<PoolOrder>(&(self.height, pool), &());
            }
        }
        Ok(())
    }

    pub fn schedule_pools(&mut self) -> Result<()> {
        self.queue_changed_pools()?;
        let mut lease_count = 0;
        for ((queued_height, pool), ()) in self.state.scan_rows::<PoolOrder>(&(), POOL_BUDGET)? {
            if lease_count >= LEASE_BUDGET {
                break;
            }
            let pool_lease_count = self.schedule_pool(pool)?;
            lease_count += pool_lease_count;
            if self.protocol_version >= 3
                && pool != Pool::Executors
                && self.get_first_row::<QueuedJobs>(&pool)?.is_none()
            {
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
