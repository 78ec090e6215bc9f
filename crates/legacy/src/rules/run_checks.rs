//! The check of a payment run for jobs that another batch of its owner has paid.
//!
//! A check visits the batch's jobs at the end of successive blocks, and publishes the run after the
//! last job. One owner's checks run in the order of their runs, so exactly one copy of a job enters
//! [`PaidJobs`]. Owners take turns. See `journal/duplicate-payments.md`.

use crate::rules::ledger::{Ledger, Result, get_key_range};
use crate::rules::schema::{
    DisplacedPaidJobs, DuplicateReleaseHeights, RunCheckEvents, RunCheckQueues,
};
use crate::types::tables::{
    BatchEvents, Batches, DuplicatePayments, EventFirstBatches, JobSpecs, Jobs, PaidJobs,
    PaymentControls, PaymentCutoffs, PaymentRuns, PendingPaymentRuns, RunChecks, Table,
};
use crate::types::{
    AccountId, BatchEvent, BatchNumber, CheckedRuns, Height, Job, JobFingerprint, JobId, KeyRange,
    PaidMatch, PaymentControl, PaymentDecision, PaymentKeys, RunCheck, StateRead, TableRead,
    TableRow, hash_name,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// The jobs that one owner's turn visits.
pub const TURN_JOB_COUNT: usize = 1024;
/// The turns of one block.
pub const BLOCK_TURN_COUNT: usize = 8;
/// Version 4 writes one row for a paid job, instead of four or five.
pub const VERSION_4_BLOCK_TURN_COUNT: usize = 24;
/// A turn ends early once it has hashed this much job input.
const TURN_INPUT_BYTES: usize = 1 << 20;
/// The index of the row of [`PaymentControls`] that release 0.4.0 cannot decode.
pub const VERSION_4_EXCLUSION_INDEX: u32 = u32::MAX - 1;

/// The event of a check's batch.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CheckedEvent {
    event: BatchEvent,
    /// The row of [`EventFirstBatches`], if `event` is named.
    first_batch: Option<BatchNumber>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct RunCheckQueue {
    /// The number of checks ever queued.
    check_count: u64,
    /// The owner that had the latest turn.
    last_owner: Option<AccountId>,
}

impl Ledger<'_> {
    pub fn queue_run_check(
        &mut self,
        owner: AccountId,
        batch: BatchNumber,
        runs: CheckedRuns,
    ) -> Result<()> {
        let mut queue = self.get_row::<RunCheckQueues>(&())?.unwrap_or_default();
        let check = RunCheck { runs, next_job: JobId { batch, index: 0 } };
        self.put_row::<RunChecks>(&(owner, queue.check_count), &check);
        // A later declaration indexes its event behind this check, so it must not affect this one.
        if let Some(declared) = self.get_row::<BatchEvents>(&batch)? {
            let key = declared.get_event_key(owner);
            let first_batch =
                key.map(|key| self.get_existing_row::<EventFirstBatches>(&key)).transpose()?;
            let row = CheckedEvent { event: declared.event, first_batch };
            self.put_row::<RunCheckEvents>(&(owner, queue.check_count), &row);
        }
        queue.check_count += 1;
        self.put_row::<RunCheckQueues>(&(), &queue);
        Ok(())
    }

    /// Queues a check of every batch that has a run, with the `end_height` of its latest one.
    pub fn queue_earlier_runs(&mut self, create_runs: fn(Height) -> CheckedRuns) -> Result<()> {
        for (batch, end_height) in self.state.scan_rows::<PaymentCutoffs>(&(), usize::MAX)? {
            let owner = self.get_existing_row::<Batches>(&batch)?.owner;
            self.queue_run_check(owner, batch, create_runs(end_height))?;
        }
        Ok(())
    }

    pub fn continue_run_checks(&mut self) -> Result<()> {
        let turn_count = match self.protocol_version {
            ..5 => VERSION_4_BLOCK_TURN_COUNT,
            _ => BLOCK_TURN_COUNT,
        };
        for _ in 0..turn_count {
            let Some(first_check) = self.get_first_row::<RunChecks>(&())? else { break };
            let mut queue = self.get_existing_row::<RunCheckQueues>(&())?;
            let next_check = queue.last_owner.map(|owner| self.find_check_after(owner));
            let (key, mut check) = next_check.transpose()?.flatten().unwrap_or(first_check);
            queue.last_owner = Some(key.0);
            self.put_row::<RunCheckQueues>(&(), &queue);
            let declared = self.get_row::<RunCheckEvents>(&key)?;
            if !self.check_next_jobs(key.0, &mut check, declared.as_ref())? {
                self.put_row::<RunChecks>(&key, &check);
                continue;
            }
            self.delete_row::<RunChecks>(&key);
            if declared.is_some() {
                self.delete_row::<RunCheckEvents>(&key);
            }
            if let CheckedRuns::New(run) | CheckedRuns::Observed(run) = &check.runs {
                let run_key = (check.next_job.batch, hash_name(&run.name));
                self.delete_row::<PendingPaymentRuns>(&run_key);
                self.put_row::<PaymentRuns>(&run_key, run);
            }
        }
        Ok(())
    }

    /// Returns the oldest check of the next owner after `owner` in key order.
    fn find_check_after(&self, owner: AccountId) -> Result<Option<TableRow<RunChecks>>> {
        let start = RunChecks::encode_key(&(owner, u64::MAX));
        let rows =
            self.state.scan_bytes(&KeyRange { start, ..RunChecks::get_prefix_range(&()) }, 1)?;
        Ok(rows.first().map(RunChecks::decode_row).transpose()?)
    }

    /// Makes one turn of `check`, and returns whether it has visited the batch's last job.
    fn check_next_jobs(
        &mut self,
        owner: AccountId,
        check: &mut RunCheck,
        declared: Option<&CheckedEvent>,
    ) -> Result<bool> {
        let range = get_key_range::<Jobs>(&check.next_job, &(check.next_job.batch + 1));
        let mut input_bytes = 0;
        for (position, row) in self.state.scan_bytes(&range, TURN_JOB_COUNT + 1)?.iter().enumerate()
        {
            let (id, job) = Jobs::decode_row(row)?;
            if position == TURN_JOB_COUNT || input_bytes >= TURN_INPUT_BYTES {
                check.next_job = id;
                return Ok(false);
            }
            input_bytes += self.check_job(owner, &check.runs, declared, id, &job)?;
        }
        Ok(true)
    }

    /// Records `job` as paid or as a duplicate, if `runs` covers it. Returns the input bytes hashed.
    fn check_job(
        &mut self,
        owner: AccountId,
        runs: &CheckedRuns,
        declared: Option<&CheckedEvent>,
        id: JobId,
        job: &Job,
    ) -> Result<usize> {
        let control = self.get_row::<PaymentControls>(&id)?;
        let Ok(height) = job.get_payable_height(control) else { return Ok(0) };
        let is_tagged = job.settlement.as_ref().is_some_and(|row| row.outcome.has_tagged_payout());
        let allows_duplicate = match runs {
            // Release 0.4.0 takes a tagged payout for an invalid one, and leaves it out of its file.
            CheckedRuns::New(run) if is_tagged && run.covers_height(height) => {
                if self.protocol_version >= 5 {
                    let decision = control.map_or(PaymentDecision::Release, |row| row.decision);
                    self.put_row::<PaymentControls>(
                        &id,
                        &PaymentControl { decision, height: self.height },
                    );
                }
                return Ok(0);
            }
            CheckedRuns::New(run) | CheckedRuns::Observed(run)
                if run.covers_height(height) && !job.has_failed() =>
            {
                control.is_some_and(|control| control.decision.allows_duplicate())
            }
            CheckedRuns::Version3 { end_height } if height < *end_height => true,
            CheckedRuns::Published { end_height, .. }
                if height < *end_height && !self.has_row::<DuplicatePayments>(&(id, height))? =>
            {
                true
            }
            _ => return Ok(0),
        };
        let spec = self.get_existing_row::<JobSpecs>(&id)?;
        let (event, first_batch) =
            (declared.map(|row| &row.event), declared.and_then(|row| row.first_batch));
        let keys = spec.compute_payment_keys(job.get_payout(), id.batch, event);
        if let CheckedRuns::Published { former_event: Some(event), .. } = runs {
            let key =
                (owner, spec.compute_payment_keys(job.get_payout(), id.batch, Some(event)).event);
            if self.get_row::<PaidJobs>(&key)? == Some(id) {
                self.delete_row::<PaidJobs>(&key);
            }
        }
        // The export has not checked a duplicate that was allowed after its observed height.
        let unobserved_release_height = match runs {
            CheckedRuns::Observed(run) if allows_duplicate => self
                .get_row::<DuplicateReleaseHeights>(&id)?
                .filter(|&release_height| release_height >= run.end_height),
            _ => None,
        };
        let get_paid_job = |key| self.get_row::<PaidJobs>(&(owner, key));
        let paid_job = match runs {
            // Of the failed jobs, only those of a version 3 run were paid.
            CheckedRuns::Published { .. }
                if job.has_failed() && get_paid_job(keys.version_4)? != Some(id) =>
            {
                return Ok(spec.input.len());
            }
            _ if allows_duplicate && unobserved_release_height.is_none() => None,
            CheckedRuns::Observed(_) => {
                let [copy_row, event_row, name_row] =
                    keys.get_lookup_keys(first_batch).map(get_paid_job);
                PaidMatch::classify_job(first_batch, [copy_row?, event_row?, name_row?])
                    .map(|found| found.paid_job)
            }
            _ => get_paid_job(keys.version_4)?,
        };
        match (paid_job, control.zip(unobserved_release_height)) {
            (Some(_), Some((control, height))) => {
                self.put_row::<PaymentControls>(&id, &PaymentControl { height, ..control });
            }
            (Some(paid_job), None) => {
                let batch_name = self.get_existing_row::<Batches>(&paid_job.batch)?.spec.name;
                self.put_row::<DuplicatePayments>(&(id, height), &batch_name);
            }
            (None, _) => {
                if is_tagged && matches!(runs, CheckedRuns::Observed(_)) {
                    self.exclude_version_4_readers(id.batch);
                }
                self.index_paid_job(owner, id, keys, first_batch.is_some())?;
            }
        }
        Ok(spec.input.len())
    }

    /// Makes release 0.4.0 refuse the payments of `batch`, because its file of a run would omit a
    /// tagged payout. [`Ledger::exclude_version_3_readers`] rewrites the last index at every run.
    fn exclude_version_4_readers(&mut self, batch: BatchNumber) {
        let control =
            PaymentControl { decision: PaymentDecision::ExcludeVersion4Readers, height: 0 };
        self.put_row::<PaymentControls>(
            &JobId { batch, index: VERSION_4_EXCLUSION_INDEX },
            &control,
        );
    }

    fn index_paid_job(
        &mut self,
        owner: AccountId,
        id: JobId,
        keys: PaymentKeys,
        has_named_event: bool,
    ) -> Result<()> {
        let all_keys = [keys.version_4, keys.copy, keys.name, keys.event];
        for &key in &all_keys[..if self.protocol_version >= 5 { all_keys.len() } else { 1 }] {
            let paid_job = self.get_row::<PaidJobs>(&(owner, key))?;
            if paid_job.is_none_or(|paid_job| key == keys.name && paid_job.batch < id.batch) {
                self.put_row::<PaidJobs>(&(owner, key), &id);
            }
        }
        match (self.protocol_version, has_named_event) {
            (..5, _) => Ok(()),
            (_, true) => self.remove_unnamed_payment((owner, keys.unnamed), id),
            (_, false) => self.add_unnamed_payment((owner, keys.unnamed), id),
        }
    }

    fn add_unnamed_payment(&mut self, key: (AccountId, JobFingerprint), id: JobId) -> Result<()> {
        let previous = self.get_row::<PaidJobs>(&key)?.unwrap_or(id);
        self.put_row::<PaidJobs>(&key, &previous.max(id));
        if previous != id {
            let displaced = previous.min(id);
            self.put_row::<DisplacedPaidJobs>(&(key, !displaced.batch), &displaced);
        }
        Ok(())
    }

    fn remove_unnamed_payment(
        &mut self,
        key: (AccountId, JobFingerprint),
        id: JobId,
    ) -> Result<()> {
        let newest = self.get_row::<PaidJobs>(&key)?;
        if newest == Some(id) {
            match self.get_first_row::<DisplacedPaidJobs>(&key)? {
                Some((displaced_key, displaced)) => {
                    self.delete_row::<DisplacedPaidJobs>(&displaced_key);
                    self.put_row::<PaidJobs>(&key, &displaced);
                }
                None => self.delete_row::<PaidJobs>(&key),
            }
        } else if newest > Some(id) {
            self.delete_row::<DisplacedPaidJobs>(&(key, !id.batch));
        }
        Ok(())
    }
}
