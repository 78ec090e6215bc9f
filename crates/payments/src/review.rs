//! The checks of a run by someone who has not planned it, and the jobs that need a second opinion.

use crate::{
    BatchHistory, EventHistory, JobFacts, JobOutcome, PaymentError, PaymentState, RecordedRun,
    RunState, keys::collect_keys,
};
use gerdt_types::{Amount, PaidKey, RunPayment};
use hashbrown::HashSet;
use serde::Serialize;
use std::collections::BTreeSet;

/// The payments of a run that rest on more than a verified result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RunFindings {
    /// A reviewer has released them without a verifier's confirmation.
    pub unverified_count: usize,
    /// Fewer than two parties have executed them.
    pub single_execution_count: usize,
    /// A reviewer has released them on top of another batch's payment.
    pub additional_count: usize,
    /// An earlier run of the batch has them too, and was cancelled, rejected or for less.
    pub repeated_count: usize,
    /// A correction after the run has replaced them.
    pub corrected_count: usize,
    /// Their batch was aborted after the run.
    pub aborted_count: usize,
}

/// The rows that a run adds to the indexes of paid jobs and of policies, in order.
pub struct IndexRows {
    pub new_keys: Vec<PaidKey>,
    /// What a run of release 0.6.0 adds instead, unless an earlier run has.
    pub released_keys: Vec<PaidKey>,
    pub policy_payments: Vec<(PaidKey, u32, Amount)>,
}

impl EventHistory {
    /// Checks that the rules give exactly the payments of `run`, and one payer to each of its files.
    /// This history is that of [`RecordedRun::get_planned_sequence`]. Returns the rows that the run
    /// must have added to the indexes.
    pub fn validate_planned_run(mut self, run: &RecordedRun) -> Result<IndexRows, PaymentError> {
        let indexes = HashSet::<_>::from_iter(run.payments.iter().map(|payment| payment.job_index));
        // The ledger has checked that the header knew of any earlier abort.
        self.get_batch_mut().is_aborted = run.header.is_batch_aborted;
        // The others may have settled since.
        for job in self.get_batch_mut().jobs.iter_mut().filter(|job| !indexes.contains(&job.index))
        {
            job.outcome = JobOutcome::Unsettled;
        }
        let (batch, mut payments) = (self.get_batch(), run.payments.clone());
        payments.sort_by_key(|payment| payment.job_index);
        let get_payer =
            |payment: &RunPayment| batch.find_job(payment.job_index).map(|job| &job.payer);
        let has_mixed_file =
            run.list_files(self.chain_id, self.number).into_iter().any(|(_, range)| {
                run.payments[range]
                    .windows(2)
                    .any(|pair| get_payer(&pair[0]) != get_payer(&pair[1]))
            });
        if has_mixed_file || payments != self.plan_payments().1 {
            return Err(PaymentError::UnplannedRun(run.header.name.clone()));
        }
        Ok(IndexRows {
            new_keys: self.list_new_keys(&run.payments),
            released_keys: self.list_released_keys(&run.payments),
            policy_payments: self.list_policy_payments(&run.payments),
        })
    }

    /// Fails if later rows, such as a correction, a hold or a booking, forbid a payment of `run`.
    /// `policy_totals` has the run's policies, and `newer_limits` their highest limits in later runs.
    pub fn validate_still_owed(&self, run: &RecordedRun) -> Result<(), PaymentError> {
        let (batch, keys) = (self.get_batch(), collect_keys(self));
        for job in run.payments.iter().filter_map(|payment| batch.find_job(payment.job_index)) {
            let key = &keys[job];
            let attempt = key.get_attempt(self.number, job.index);
            let balance = key.compute_balance(attempt.payee);
            let exceeds_limit = attempt.policy.is_some_and(|(id, limit)| {
                let limit = match key.find_corrected_limit(attempt) {
                    Some((corrected, _)) if corrected < limit => corrected,
                    _ => self.newer_limits.get(&id).map_or(limit, |&newer| newer.max(limit)),
                };
                self.policy_totals.get(&id) > Some(&limit)
            });
            let (run_id, job_id) = (run.header.name.clone(), job.job_id.clone());
            let is_contested =
                key.list_successors(attempt).any(|row| row.is_result() && row.lacks_answer);
            if balance.instructed > balance.owed || is_contested {
                return Err(PaymentError::OutdatedRun { run_id, job_id });
            }
            // The payment of a job without a policy would never count towards the limit that a correction has added.
            let evades_limit = attempt.policy.is_none()
                && balance
                    .result
                    .is_some_and(|row| row.version > attempt.version && row.policy.is_some());
            if exceeds_limit || evades_limit {
                return Err(PaymentError::ExceededLimit { run_id, job_id });
            }
            if let Some(hold) = key.find_hold(attempt) {
                let batch_id = self.batches[&hold.batch].name.clone();
                return Err(PaymentError::HeldRun { run_id, job_id, batch_id });
            }
        }
        Ok(())
    }

    pub fn list_findings(&self, run: &RecordedRun) -> RunFindings {
        let (batch, keys) = (self.get_batch(), collect_keys(self));
        let earlier_runs = batch.runs.iter().filter(|other| other.sequence < run.sequence);
        let earlier =
            earlier_runs.flat_map(|other| &other.payments).map(|payment| payment.job_index);
        let earlier_indexes = HashSet::<_>::from_iter(earlier);
        let mut findings = RunFindings::default();
        if batch.is_aborted && !run.header.is_batch_aborted {
            findings.aborted_count = run.payments.len();
        }
        for payment in &run.payments {
            let Some(job) = batch.find_job(payment.job_index) else { continue };
            let is_verified = matches!(job.outcome, JobOutcome::Settled { is_verified: true, .. });
            findings.unverified_count += usize::from(!is_verified);
            findings.single_execution_count += usize::from(batch.count_executions(job) < Some(2));
            findings.additional_count += usize::from(payment.is_additional);
            findings.repeated_count += usize::from(earlier_indexes.contains(&job.index));
            let key = &keys[job];
            let correction = key.find_correction(key.get_attempt(self.number, job.index));
            findings.corrected_count += usize::from(correction.is_some());
        }
        findings
    }

    /// Returns the number of the batch's jobs whose keys are in a run of the event that lacks approvals.
    pub fn count_unapproved_jobs(&self) -> usize {
        let mut ids = HashSet::new();
        for batch in self.batches.values() {
            let runs = batch.runs.iter().filter(|run| run.get_state() == RunState::NeedsApproval);
            let jobs =
                runs.flat_map(|run| &run.payments).filter_map(|row| batch.find_job(row.job_index));
            ids.extend(jobs.map(|job| &job.normalized_id));
        }
        self.get_batch().jobs.iter().filter(|job| ids.contains(&job.normalized_id)).count()
    }

    /// Returns the indexes of the settled jobs that fewer than `min_count` parties have executed, and
    /// that are held. For a new run it adds those that the run would pay, or close without a payment.
    pub fn list_jobs_to_execute(&self, min_count: u8, is_new_run: bool) -> BTreeSet<u32> {
        use PaymentState::{Failed, NoPayout, Overpaid, Payable};
        let batch = self.get_batch();
        let rows = batch.jobs.iter().zip(self.list_payments()).filter(|(job, row)| {
            let is_open = is_new_run && matches!(row.state, Payable | NoPayout | Failed | Overpaid);
            (is_open || batch.get_decision(job).is_held)
                && row.executions.is_some_and(|count| count < min_count)
        });
        rows.map(|(job, _)| job.index).collect()
    }
}

impl BatchHistory {
    pub fn has_hold(&self, index: u32) -> bool {
        self.find_job(index).is_some_and(|job| self.get_decision(job).is_held)
    }

    /// Returns how many of the executors and verifiers have computed the outcome of a settled `job`.
    pub(crate) fn count_executions(&self, job: &JobFacts) -> Option<u8> {
        let count = self.execution_counts.get(&job.index).unwrap_or(&self.usual_execution_count);
        matches!(job.outcome, JobOutcome::Settled { .. }).then_some(*count)
    }
}
