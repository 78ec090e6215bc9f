//! Runs after finality, by which a verifier stores a result that it has not committed to (R8).
//!
//! Such a run is an ordinary lease of the verifier's pool, and ends with an ordinary `Claim`
//! transaction. So the scheduler bounds each watcher's load, and watchers of every release serve it.

use crate::job::{JobEntry, JobState};
use crate::ledger::*;
use crate::scheduler::{Pool, RunStage};
use crate::schema::{JobStates, ReassignmentTimers, ResultSweepCursor};
use crate::traces::validate_trace;
use gerdt_types::storage::*;
use gerdt_types::tables::{Encodings, JobSpecs, Jobs, Table, Tasks};
use gerdt_types::*;

/// The timers that fire in one block, and the jobs that the sweep visits in one block.
const JOB_BUDGET: usize = 256;

impl JobState {
    pub fn has_open_run(&self) -> bool {
        self.runs.iter().any(|run| run.stage != RunStage::Idle)
    }

    /// Ends every run but those of `kept_pools`.
    pub fn end_runs(&mut self, kept_pools: &[Pool]) {
        for run in self.runs.iter_mut().filter(|run| !kept_pools.contains(&run.pool)) {
            run.stage = RunStage::Idle;
        }
    }

    fn queue_idle_runs(&mut self, pools: &[Pool]) {
        for run in &mut self.runs {
            if run.stage == RunStage::Idle && pools.contains(&run.pool) {
                run.stage = RunStage::Queued;
            }
        }
    }
}

impl Ledger<'_> {
    /// Returns the height from which no verifier is asked for the result of `record`. No stored
    /// encoding expires earlier (R5), so an expiry starts no run.
    pub fn compute_result_end_height(&self, record: &Job) -> Height {
        record.first_claim_height.unwrap_or(0) + self.rules.result_retention_blocks
    }

    /// Ends the runs of a job that has just settled, except those that its result still needs.
    pub fn settle_runs(&self, job: &mut JobEntry, uploaders: &[Uploader]) {
        let pools = self.list_uncommitted_pools(job, uploaders);
        job.state.end_runs(&pools);
        job.state.queue_idle_runs(&pools);
    }

    /// Returns the pools of the verifiers that owe the result of `job` and are not in `uploaders`.
    fn list_uncommitted_pools(&self, job: &JobEntry, uploaders: &[Uploader]) -> Vec<Pool> {
        let settlement = job.record.settlement.as_ref();
        if self.protocol_version < 3
            || settlement.is_none_or(|settlement| settlement.outcome.result_bytes == 0)
            || self.height >= self.compute_result_end_height(&job.record)
        {
            return Vec::new();
        }
        let is_uncommitted = |pool: &Pool| {
            uploaders.iter().all(|uploader| Pool::Watchers(uploader.account) != *pool)
        };
        job.state.get_verifier_runs().iter().map(|run| run.pool).filter(is_uncommitted).collect()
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
        job.restore_late_lease(uploader.worker);
        let run_index = job.state.runs.iter().position(|run| {
            run.pool == Pool::Watchers(uploader.account)
                && matches!(run.stage, RunStage::Assigned(lease) if lease.worker == uploader.worker)
        });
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
            }
            job.state.runs[run_index].stage = RunStage::Idle;
            ledger.save_job(job)
        });
        let conflict_key = Some(hash_value("claim slot", &(id, uploader.account)));
        Ok(Plan { lane: Lane::Claim, conflict_key, ..plan })
    }

    /// Schedules the next reassignment of a delayed encoding: at 2, 4, 8, ... times the age of its
    /// backstop. The heights are fixed, so repeated calls write the same timer. The last one is the
    /// end of its retention, which its own timer exceeds if `verification_blocks` is longer (R5).
    pub fn schedule_reassignment(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        if self.protocol_version < 3 || encoding.stored_height.is_some() {
            return Ok(());
        }
        let spec = self.get_existing_row::<JobSpecs>(&encoding.job)?;
        let unit_blocks =
            self.rules.compute_backstop_blocks(self.genesis.compute_job_run_blocks(&spec));
        let unit_count = (self.height - encoding.created_height) / unit_blocks + 1;
        let age_blocks = unit_blocks * unit_count.next_power_of_two().max(2);
        let height = encoding.created_height + age_blocks.min(self.rules.result_retention_blocks);
        self.put_row::<ReassignmentTimers>(&(height, number), &());
        Ok(())
    }

    pub fn fire_reassignment_timers(&mut self) -> Result<()> {
        let range = get_key_range::<ReassignmentTimers>(&(), &self.height);
        for row in self.state.scan_bytes(&range, JOB_BUDGET)? {
            let ((height, number), ()) = ReassignmentTimers::decode_row(&row)?;
            self.delete_row::<ReassignmentTimers>(&(height, number));
            let Some(encoding) = self.get_row::<Encodings>(&number)? else { continue };
            if self.height > encoding.created_height + self.rules.result_retention_blocks {
                self.delete_encoding(number, &encoding)?;
            } else {
                self.reassign_uploads(number, &encoding)?;
                self.schedule_reassignment(number, &encoding)?;
            }
        }
        Ok(())
    }

    /// Leases the job again to each verifier whose upload of `encoding` is pending, because the
    /// watcher that has the task may be gone. That watcher is suspended, so another gets the lease.
    pub fn reassign_uploads(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        if self.protocol_version < 3 || encoding.stored_height.is_some() {
            return Ok(());
        }
        let mut other_encodings = self.list_encodings(encoding.job)?;
        other_encodings.retain(|row| row.0 != number);
        let pools = self.queue_result_runs(encoding.job, other_encodings)?;
        for uploader in &encoding.uploaders {
            if pools.contains(&Pool::Watchers(uploader.account)) {
                self.update_worker(uploader.worker, |worker| worker.is_suspended = true)?;
            }
        }
        Ok(())
    }

    /// Queues a run for each verifier that is no uploader of `encodings`, if the job `id` is
    /// settled. Returns their pools.
    fn queue_result_runs(
        &mut self,
        id: JobId,
        encodings: Vec<TableRow<Encodings>>,
    ) -> Result<Vec<Pool>> {
        let mut job = match self.has_row::<JobStates>(&id)? {
            true => self.load_job(id)?,
            false => self.restore_pruned_job(id, self.get_existing_row::<Jobs>(&id)?)?,
        };
        let uploaders = Vec::from_iter(encodings.into_iter().flat_map(|row| row.1.uploaders));
        let pools = self.list_uncommitted_pools(&job, &uploaders);
        if !pools.is_empty() {
            job.state.queue_idle_runs(&pools);
            self.save_job(job)?;
            // This block has already scheduled its leases.
            self.queue_changed_pools()?;
        }
        Ok(pools)
    }

    /// Applies R8 to the next jobs that earlier rules have left, from the activation of version 3
    /// until it has visited every job that is not pruned.
    pub fn continue_result_sweep(&mut self) -> Result<()> {
        let Some(first_id) = self.get_row::<ResultSweepCursor>(&())? else { return Ok(()) };
        let range = KeyRange {
            start: JobStates::encode_key(&first_id),
            ..JobStates::get_prefix_range(&())
        };
        let mut ids = Vec::new();
        for row in self.state.scan_bytes(&range, JOB_BUDGET + 1)? {
            ids.push(JobStates::decode_row(&row)?.0);
        }
        self.set_row::<ResultSweepCursor>(&(), ids.get(JOB_BUDGET));
        for id in ids.into_iter().take(JOB_BUDGET) {
            let encodings = self.list_encodings(id)?;
            for (number, encoding) in &encodings {
                self.schedule_reassignment(*number, encoding)?;
            }
            self.queue_result_runs(id, encodings)?;
        }
        Ok(())
    }
}
