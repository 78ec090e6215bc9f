//! The end of a job without an outcome: by its owner before any claim (S7), or by a void challenge (W5).

use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanResult, Result};
use crate::review::Review;
use crate::scheduler::EXECUTOR_RUN;
use crate::schema::JobStates;
use crate::settlement::IMMEDIATE_CLAIM_COUNT;
use crate::stage::StageEvent;
use gerdt_types::limits::{MAX_ABORTED_JOB_COUNT, MAX_BATCH_JOB_COUNT};
use gerdt_types::tables::{Batches, Jobs};
use gerdt_types::{AccountId, Batch, BatchNumber, JobId, JobStatus, Termination, validate_range};

/// What each job in the range of an abort counts as (B3).
const JOB_WORK_BYTES: u64 = 128;

impl Ledger<'_> {
    /// Skips the jobs that are missing, claimed or aborted, so that no claim can refuse an abort.
    pub fn plan_abort(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        first_index: u32,
        job_count: u32,
    ) -> PlanResult<'static> {
        let record = self.get_owned_batch(owner, batch)?;
        validate_range("first_index", first_index.into(), 0..=MAX_BATCH_JOB_COUNT.into())?;
        validate_range("job_count", job_count.into(), 1..=MAX_ABORTED_JOB_COUNT.into())?;
        let plan = Plan::new(move |ledger| {
            ledger.ensure_row::<Batches>(
                &batch,
                &Batch { termination: Some(Termination::Aborted), ..record },
            )?;
            for id in (first_index..first_index + job_count).map(|index| JobId { batch, index }) {
                let record = ledger.get_row::<Jobs>(&id)?;
                if record.is_some_and(|record| record.claim_count == 0 && !record.has_ended()) {
                    ledger.abort_job(ledger.load_job(id)?)?;
                }
            }
            Ok(())
        });
        Ok(Plan { work_bytes: JOB_WORK_BYTES * u64::from(job_count), ..plan })
    }

    /// Pays the executor whose lease is on time.
    fn abort_job(&mut self, mut job: Box<JobEntry>) -> Result<()> {
        let lease = job.state.schedule.runs[EXECUTOR_RUN].list_active_leases().next();
        let (id, executor) = (job.id, lease.map(|held| held.lease.account));
        self.end_without_outcome(&mut job, executor, StageEvent::AbortedByOwner)?;
        self.save_job(job)?;
        self.delete_row::<JobStates>(&id);
        Ok(())
    }

    /// Aborts `job`, on which one trace stands, and returns its bonds (W5). The executor on that trace is
    /// paid, so that an owner's own verifier cannot get executions for free. The batch's other jobs
    /// stay payable. The caller saves `job`.
    pub fn abort_claimed_job(&mut self, job: &mut JobEntry) -> Result<()> {
        let digest = job.state.get_leading_digest().expect("a trace stands");
        let executor = self.find_run_claims(job, digest)?[EXECUTOR_RUN].map(|(_, account)| account);
        self.end_without_outcome(job, executor, StageEvent::ReplayUnfunded)?;
        job.record.verification_deadline_height = Some(self.height);
        self.delete_rival_executions(job.id)?;
        for (number, encoding) in self.list_encodings(job.id)? {
            self.delete_encoding(number, &encoding)?;
        }
        job.state.review = Some(Review::new(self.height));
        self.continue_review(job, IMMEDIATE_CLAIM_COUNT).map(drop)
    }

    /// Pays the execution fee to `executor`, and returns the rest of the escrow.
    fn end_without_outcome(
        &mut self,
        job: &mut JobEntry,
        executor: Option<AccountId>,
        cause: StageEvent,
    ) -> Result<()> {
        let (id, fee) = (job.id, job.state.terms.execution_fee);
        let escrow = self.load_job_header(id)?.limit + fee;
        let mut refund = escrow;
        if let Some(account) = executor {
            self.pay_earnings(&account, fee)?;
            refund -= fee;
        }
        let mut batch = self.get_existing_row::<Batches>(&id.batch)?;
        batch.escrow -= escrow;
        self.record_ended_job(id.batch, &mut batch)?;
        self.record_execution_fee(batch.owner, escrow - refund)?;
        self.update_account(&batch.owner, |account| account.balance += refund)?;

        job.state.apply_event(cause);
        job.record.status = JobStatus::Aborted;
        job.state.schedule.end_runs(&[]);
        Ok(())
    }
}
