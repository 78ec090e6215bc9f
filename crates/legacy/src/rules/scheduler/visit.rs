//! One block's walk through the queue of a share (S5).
//!
//! A job that cannot be leased now is passed over, is retried by a timer, and holds up no other job.
//! The walk ends only when no worker is ready, or after a budget of passes. It spends the first part
//! of that budget at the front of the queue, and then resumes where the previous walk ended.

use super::Pool;
use super::candidates::{Availability, Candidate, Candidates, Offer, QueuedRun};
use super::cursors::QueueCursor;
use super::index::ShareId;
use super::matching::{Matching, RETRY_BLOCKS, ShareVisit};
use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, Result};
use crate::rules::schema::{
    BatchStalls, FundedPriorities, ResumePositions, ShareWaitStarts, UnfundedRetries,
};
use crate::types::tables::Table;
use crate::types::{BatchNumber, Height, JobId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;

/// The jobs or batches that one walk passes over if the share's owner is a default owner.
pub const PASS_BUDGET: usize = 256;
/// The same for other owners, of which a block visits hundreds.
const POLLED_PASS_BUDGET: usize = 16;
/// The budget over this is spent at the front of the queue.
const FRONT_BUDGET_DIVISOR: usize = 4;

/// Why no executor has leased a job of a batch since its latest lease.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BatchStall {
    /// The height since which no executor has been fit for it.
    absent_height: Option<Height>,
    /// The first height at which a fit and ready executor could not take one of its jobs.
    passed_height: Option<Height>,
}

pub struct Visit {
    id: ShareId,
    queue: QueueCursor,
    /// Created for the first job.
    workers: Option<Candidates>,
    pass_count: usize,
    /// The jobs that are leased only if no other job is left, in their order.
    deferred_jobs: VecDeque<JobId>,
    /// The first job that has yielded to a funded one. It is leased if the walk finds none.
    yielding_job: Option<JobId>,
    /// The batch of the latest lease.
    leased_batch: Option<BatchNumber>,
    extra_load_ms: u64,
}

impl ShareVisit for Visit {
    fn new(id: ShareId) -> Self {
        Self {
            id,
            queue: QueueCursor::new(id),
            workers: None,
            pass_count: 0,
            deferred_jobs: VecDeque::new(),
            yielding_job: None,
            leased_batch: None,
            extra_load_ms: 0,
        }
    }

    fn visit_next_job(&mut self, matching: &mut Matching) -> Result<bool> {
        if self.advance_queue(matching)? {
            return Ok(true);
        }
        if let (Some(id), Some(workers)) = (self.yielding_job, &mut self.workers) {
            let job = matching.ledger.load_job(id)?;
            let run = QueuedRun { job: &job, index: job.state.get_run_index(self.id.0) };
            if let Some(worker) = workers.find_worker(matching, run)? {
                self.lease_job(matching, job, worker)?;
            }
        }
        Ok(false)
    }

    fn get_extra_load_ms(&self) -> u64 {
        self.extra_load_ms
    }
}

impl Visit {
    fn advance_queue(&mut self, matching: &mut Matching) -> Result<bool> {
        let queued_id = self.queue.take_job(matching.ledger)?;
        let take_deferred_job =
            || self.deferred_jobs.pop_front().filter(|_| self.yielding_job.is_none());
        let Some(job_id) = queued_id.or_else(take_deferred_job) else {
            return self.end_queue(matching).map(|()| false);
        };
        let job = matching.ledger.load_job(job_id)?;
        let run = QueuedRun { job: &job, index: job.state.get_run_index(self.id.0) };
        let workers = match &mut self.workers {
            Some(workers) => workers,
            None => {
                let start = matching.ledger.get_wait_start(self.id)?;
                matching.ledger.ensure_row::<ShareWaitStarts>(&self.id, &start)?;
                self.workers.insert(Candidates::new(matching.ledger, self.id)?)
            }
        };
        let worker = workers.find_worker(matching, run)?;
        if queued_id.is_none() {
            self.clear_resume_position(matching.ledger)?;
            return worker.map_or(Ok(true), |worker| self.lease_job(matching, job, worker));
        }
        if let Some(worker) = worker {
            let is_unfunded = matching.ledger.defer_unfunded_run(&job, run.index)?;
            if !is_unfunded && matching.ledger.yields_to_funded_job(self.id, &job)? {
                if self.yielding_job.is_none() {
                    self.yielding_job = Some(job_id);
                    matching.ledger.retry_share(self.id, 1)?;
                }
                return self.pass_jobs(matching.ledger, false);
            }
            if !is_unfunded
                || matching.ledger.can_retry_unfunded_run(self.id, &job, worker.machine_version)?
            {
                if self.lease_deferred_challenge(matching, &job)? {
                    return matching.ledger.retry_share(self.id, 1).map(|()| false);
                }
                let is_leased = self.lease_job(matching, job, worker)?;
                if is_leased && is_unfunded {
                    matching.ledger.put_row::<UnfundedRetries>(&self.id, &());
                }
                return Ok(is_leased);
            }
            self.deferred_jobs.push_back(job_id);
            return self.pass_jobs(matching.ledger, false);
        }

        let mut availability = None;
        if run.index == 0 && !job.state.get_schedule().is_unserved {
            availability = Some(workers.find_availability(matching, run)?);
        }
        let offer = *workers.get_offer(run);
        if workers.is_exhausted {
            matching.ledger.retry_share(self.id, 1)?;
        }
        if let Some(availability) = &availability
            && self.is_unserved(matching.ledger, &job, availability, offer)?
        {
            return matching.mark_unserved(job);
        }
        // Later batches need their own timers if they have no executor either.
        if !offer.has_ready_worker && availability != Some(Availability::Absent) {
            return Ok(false);
        }
        self.pass_jobs(matching.ledger, offer.max_balance.is_none())
    }

    fn end_queue(&mut self, matching: &mut Matching) -> Result<()> {
        if self.workers.is_none() {
            matching.forget_empty_share(self.id)?;
            self.clear_row::<ShareWaitStarts>(matching.ledger)?;
            self.clear_row::<FundedPriorities>(matching.ledger)?;
            self.clear_row::<UnfundedRetries>(matching.ledger)?;
        }
        self.clear_resume_position(matching.ledger)
    }

    fn clear_resume_position(&self, ledger: &mut Ledger) -> Result<()> {
        self.clear_row::<ResumePositions>(ledger)
    }

    fn clear_row<T: Table<Key = ShareId>>(&self, ledger: &mut Ledger) -> Result<()> {
        if ledger.has_row::<T>(&self.id)? {
            ledger.delete_row::<T>(&self.id);
        }
        Ok(())
    }

    /// Offers a deferred challenge to a watcher before `next_job`, if that needs a first claim, which
    /// would wait for the challenge's reserve (S8). Returns whether it found both.
    fn lease_deferred_challenge(
        &mut self,
        matching: &mut Matching,
        next_job: &JobEntry,
    ) -> Result<bool> {
        let (Pool::Watchers(verifier), Some(workers)) = (self.id.0, &mut self.workers) else {
            return Ok(false);
        };
        if self.deferred_jobs.is_empty()
            || !next_job.state.is_claimable
            || next_job.state.leader.is_some()
        {
            return Ok(false);
        }
        let challenges = matching.ledger.list_reserved_challenges(&verifier)?;
        for (id, _) in challenges.into_iter().filter(|(id, _)| self.deferred_jobs.contains(id)) {
            let job = matching.ledger.load_job(id)?;
            let run = QueuedRun { job: &job, index: job.state.get_run_index(self.id.0) };
            if let Some(worker) = workers.find_worker(matching, run)? {
                return self.lease_job(matching, job, worker).map(|_| true);
            }
        }
        Ok(false)
    }

    fn lease_job(
        &mut self,
        matching: &mut Matching,
        job: JobEntry,
        worker: Candidate,
    ) -> Result<bool> {
        let (ledger, wait_ms) = (&mut *matching.ledger, worker.get_wait_ms());
        // A worker starts the longest of one block's leases first, which would make the others late.
        if wait_ms > 0
            && job.state.get_schedule().run_ms > ledger.rules.compute_prefetch_ms()
            && worker.last_lease_height == ledger.height
        {
            return ledger.retry_share(self.id, 1).map(|()| false);
        }
        let (run_index, batch) = (job.state.get_run_index(self.id.0), job.id.batch);
        if run_index == 0
            && self.leased_batch.replace(batch) != Some(batch)
            && ledger.has_row::<BatchStalls>(&batch)?
        {
            ledger.delete_row::<BatchStalls>(&batch);
        }
        if run_index > 0 && job.state.runs[run_index].expiry_count == 0 {
            self.yielding_job = None;
            self.clear_row::<FundedPriorities>(ledger)?;
        }
        let holder = (worker.get_id(), worker.account);
        self.extra_load_ms += matching.lease_job(job, run_index, holder, wait_ms)?;
        let start = (matching.ledger.height, matching.changed_job_count as u32);
        matching.ledger.put_row::<ShareWaitStarts>(&self.id, &start);
        self.clear_row::<UnfundedRetries>(matching.ledger)?;
        Ok(true)
    }

    /// Returns whether `job` has waited for an executor for long enough that any account may claim.
    fn is_unserved(
        &self,
        ledger: &mut Ledger,
        job: &JobEntry,
        availability: &Availability,
        offer: Offer,
    ) -> Result<bool> {
        let old = ledger.get_row::<BatchStalls>(&job.id.batch)?.unwrap_or_default();
        let (mut stall, height) = (BatchStall { absent_height: None, ..old }, ledger.height);
        let end_height = match availability {
            Availability::Never => height,
            // An executor may be restarting.
            Availability::Absent => {
                let start_height = *stall.absent_height.insert(old.absent_height.unwrap_or(height));
                let end_height = start_height + ledger.get_base_late_blocks();
                if height < end_height {
                    ledger.retry_share(self.id, end_height - height)?;
                }
                end_height
            }
            // The bonds of the owner's earlier jobs return by this job's earliest close.
            Availability::Later if offer.max_balance.is_some() => {
                let start_height = Some(*stall.passed_height.get_or_insert(height));
                start_height.max(job.record.window_deadline_height).unwrap_or(height)
                    + ledger.rules.base_lease_blocks
                    + job.state.terms.window_blocks
            }
            Availability::Later => Height::MAX,
        };
        if stall != old {
            let row = (stall != BatchStall::default()).then_some(&stall);
            ledger.set_row::<BatchStalls>(&job.id.batch, row);
        }
        Ok(height >= end_height)
    }

    /// Passes over the current job, and the rest of its batch if `is_whole_batch`. Returns whether
    /// the walk continues.
    fn pass_jobs(&mut self, ledger: &mut Ledger, is_whole_batch: bool) -> Result<bool> {
        if self.pass_count == 0 {
            ledger.retry_share(self.id, RETRY_BLOCKS)?;
        }
        self.pass_count += 1;
        let budget = match self.workers.as_ref().is_some_and(Candidates::is_default_owner) {
            true => PASS_BUDGET,
            false => POLLED_PASS_BUDGET,
        };
        let mut position =
            if is_whole_batch { self.queue.get_batch_end() } else { self.queue.position };
        if self.pass_count >= budget / FRONT_BUDGET_DIVISOR {
            position =
                position.max(ledger.get_row::<ResumePositions>(&self.id)?.unwrap_or_default());
            ledger.ensure_row::<ResumePositions>(&self.id, &position)?;
        }
        if self.pass_count == budget {
            return ledger.retry_share(self.id, 1).map(|()| false);
        }
        self.queue.skip_jobs(ledger, position).map(|()| true)
    }
}
