//! Runs after finality, by which a verifier stores a result that missed its deadline (R8).
//!
//! Such a run is an ordinary lease of the verifier's pool, and ends with an ordinary `Claim`
//! transaction. So the scheduler bounds each watcher's load.

use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanResult, Result, get_key_range, require_condition};
use crate::results::list_dispersed_uploaders;
use crate::scheduler::Pool;
use crate::schema::{JobStates, ResultDeadlines};
use crate::traces::validate_trace;
use gerdt_types::storage::{ShardCommitment, Uploader};
use gerdt_types::tables::{Batches, Jobs, ResultRuns, Table, Tasks};
use gerdt_types::{
    Height, JobId, Lane, Refusal, StateRead, TaskKey, TraceReference, hash_value, validate_range,
};

/// The deadlines that are applied in one block.
const DEADLINE_BUDGET: usize = 256;

impl Ledger<'_> {
    /// Ends the runs of a job that has just settled. A verifier that is not in `uploaders` gets a
    /// new one at the result's deadline.
    pub fn settle_runs(&mut self, job: &mut JobEntry, uploaders: &[Uploader]) -> Result<()> {
        if !self.list_uncommitted_pools(job, uploaders).is_empty() {
            self.schedule_result_deadline(job.id, self.height)?;
        }
        job.state.schedule.end_runs(&[]);
        Ok(())
    }

    /// Returns the pools of the verifiers that owe the result of `job` and are not in `uploaders`.
    fn list_uncommitted_pools(&self, job: &JobEntry, uploaders: &[Uploader]) -> Vec<Pool> {
        let settlement = job.record.settlement.as_ref();
        if settlement.is_none_or(|settlement| settlement.outcome.result_bytes == 0)
            || self.height >= self.rules.compute_result_end_height(&job.record)
        {
            return Vec::new();
        }
        let is_uncommitted = |pool: &Pool| {
            uploaders.iter().all(|uploader| Pool::Watchers(uploader.account) != *pool)
        };
        job.state.schedule.runs[1..].iter().map(|run| run.pool).filter(is_uncommitted).collect()
    }

    /// Admits a claim on the settled job `id` from the watcher that leases it. The claim posts no
    /// bond and changes no outcome: it only commits to an encoding and ends the run.
    pub fn plan_late_commitment(
        &self,
        uploader: Uploader,
        id: JobId,
        reference: &TraceReference,
        shards: Option<ShardCommitment>,
    ) -> PlanResult<'static> {
        let has_lease = self.has_row::<Tasks>(&(uploader.worker, id, TaskKey::Execute))?;
        require_condition(has_lease, Refusal::JobSettled(id))?;
        let mut job = self.load_job(id)?;
        let lease = job.state.schedule.find_worker_lease(uploader.worker);
        let run_index = lease
            .filter(|(_, held)| held.lease.account == uploader.account)
            .map(|(index, _)| index);
        let (run_index, settlement) =
            run_index.zip(job.record.settlement.clone()).ok_or(Refusal::JobSettled(id))?;
        let trace_digest = match reference {
            TraceReference::Full(trace) => {
                validate_trace(trace, &job.state)
                    .map_err(|reason| Refusal::InvalidTrace { reason })?;
                trace.compute_digest()
            }
            TraceReference::Digest(digest) => *digest,
        };
        let shard_count = shards.map_or(0, |shards| shards.shard_count);
        validate_range("shard_count", shard_count.into(), self.compute_shard_counts())?;
        // A watcher that computes another trace would do so again, so its claim ends the run too.
        let shards = shards.filter(|_| trace_digest == settlement.trace_digest);
        let plan = Plan::new(move |ledger| {
            if let Some(shards) = shards {
                ledger.commit_final_result(id, uploader, &settlement.outcome, shards)?;
                ledger.start_late_upload(id, uploader)?;
            }
            job.state.schedule.runs[run_index].is_needed = false;
            ledger.save_job(job)
        });
        let conflict_key = Some(hash_value("claim slot", &(id, uploader.account)));
        // It is valid once per lease, and a verifier needs no balance (P10).
        Ok(Plan { lane: Lane::Claim, conflict_key, is_prepaid: true, ..plan })
    }

    /// Gives `uploader` the task of its pending encoding, beside that encoding's first uploader.
    pub fn start_late_upload(&mut self, id: JobId, uploader: Uploader) -> Result<()> {
        for (number, encoding) in self.list_encodings(id)? {
            if encoding.dispersed_height.is_none() && encoding.uploaders.contains(&uploader) {
                self.start_upload(uploader.worker, id, number)?;
            }
        }
        Ok(())
    }

    /// Queues a run for each verifier that is not in `uploaders`, if the job `id` is settled.
    /// Returns their pools.
    pub fn queue_result_runs(&mut self, id: JobId, uploaders: &[Uploader]) -> Result<Vec<Pool>> {
        let mut job = match self.has_row::<JobStates>(&id)? {
            true => self.load_job(id)?,
            false => self.restore_pruned_job(id, self.get_existing_row::<Jobs>(&id)?)?,
        };
        let pools = self.list_uncommitted_pools(&job, uploaders);
        if !pools.is_empty() {
            job.state.schedule.open_runs(&pools);
            self.save_job(job)?;
        }
        Ok(pools)
    }

    /// Schedules the next deadline of a job that became final at `final_height`: 1, 2, 4, ... upload
    /// periods after that height or its batch's hold period, within the retention. The heights are
    /// fixed, so repeated calls write the same row.
    pub fn schedule_result_deadline(&mut self, id: JobId, final_height: Height) -> Result<()> {
        let batch = self.get_existing_row::<Batches>(&id.batch)?;
        let start_height = final_height.max(self.rules.compute_hold_end_height(&batch));
        let period_blocks = self.rules.compute_upload_blocks();
        let period_count = self.height.saturating_sub(start_height) / period_blocks + 1;
        let deadline_height = (start_height + period_count.next_power_of_two() * period_blocks)
            .min(final_height + self.rules.result_retention_blocks);
        self.set_membership::<ResultDeadlines, _>((deadline_height, id.batch), id.index, true)
    }

    /// Ends a block: deletes expired encodings (R5), and applies the deadlines that are due (R8).
    pub fn fire_result_timers(&mut self) -> Result<()> {
        self.expire_encodings()?;
        let range = get_key_range::<ResultDeadlines>(&(), &self.height);
        let mut remaining_count = DEADLINE_BUDGET;
        for row in self.state.scan_bytes(&range, DEADLINE_BUDGET)? {
            let (((height, batch), page_index), bitmap) = ResultDeadlines::decode_row(&row)?;
            for index in bitmap.list_indexes(page_index).take(remaining_count) {
                remaining_count -= 1;
                self.set_membership::<ResultDeadlines, _>((height, batch), index, false)?;
                // A backlog can delay a deadline until its job is archived.
                if self.has_row::<Jobs>(&JobId { batch, index })? {
                    self.apply_result_deadline(JobId { batch, index })?;
                }
            }
        }
        Ok(())
    }

    /// Marks the pending encodings of the settled job `id` as overdue, and leases it to each
    /// verifier that has no dispersed one.
    fn apply_result_deadline(&mut self, id: JobId) -> Result<()> {
        let encodings = self.list_encodings(id)?;
        for (number, _) in encodings.iter().filter(|row| row.1.awaits_first_uploader()) {
            self.update_encoding(*number, |encoding| encoding.is_overdue = true)?;
        }
        if !self.queue_result_runs(id, &list_dispersed_uploaders(&encodings))?.is_empty() {
            self.schedule_deadline_if_settled(id)?;
        }
        Ok(())
    }

    pub fn schedule_deadline_if_settled(&mut self, id: JobId) -> Result<()> {
        if let Some(settlement) = self.get_existing_row::<Jobs>(&id)?.settlement {
            self.schedule_result_deadline(id, settlement.height)?;
        }
        Ok(())
    }

    /// Ends the runs that `uploaders` have for the result of job `id`, which is dispersed now.
    pub fn end_result_runs(&mut self, id: JobId, uploaders: &[Uploader]) -> Result<()> {
        if !self.has_row::<ResultRuns>(&id)? {
            return Ok(());
        }
        let mut job = self.load_job(id)?;
        let pools = self.list_uncommitted_pools(&job, uploaders);
        job.state.schedule.end_runs(&pools);
        self.save_job(job)
    }
}
