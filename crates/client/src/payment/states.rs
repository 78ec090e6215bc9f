//! The state of each job's payment, derived from the ledger's rows.

use super::derive_identifier;
use crate::{BatchError, Client, ClientError, decode_rows, query::WaitCondition};
use gerdt_types::{
    AccountId, Amount, BatchNumber, ChainId, Height, Job, JobFingerprint, JobId, JobSpec,
    PaymentControl, PaymentExclusion, PaymentRun, TableRow,
    limits::MAX_QUERY_RANGE_COUNT,
    tables::{
        Batches, DuplicatePayments, PaidJobs, PaymentControls, PaymentRuns, Table,
        Version3PaymentRuns,
    },
};
use serde::Serialize;
use std::collections::{BTreeMap, HashMap, btree_map::Entry};

/// Where a job's payment stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Unsettled,
    NoPayout,
    Held,
    /// No verifier or replay confirmed the outcome, which may be a failure or a zero payout.
    Unverified,
    /// The next run will cover it.
    Payable,
    Exported,
    Failed,
    /// Another batch of the owner has paid the job.
    Duplicate,
    /// Its owner aborted the job, which has no outcome.
    Aborted,
}

/// The payment of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Payment {
    pub job_id: String,
    pub beneficiary: String,
    /// Zero while the job is unsettled.
    pub payout: Amount,
    pub state: PaymentState,
    pub run_id: Option<String>,
    /// Depends only on the chain and the job, so that a bank can detect a duplicate.
    pub payment_id: String,
    /// The batch that has paid a [`PaymentState::Duplicate`].
    pub paid_in_batch: Option<String>,
}

impl Payment {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 7] =
        ["job_id", "beneficiary", "payout", "state", "run_id", "payment_id", "paid_in_batch"];
}

/// The rows that, with its jobs, decide a batch's payments.
pub struct PaymentRecords {
    version_3_runs: Vec<PaymentRun>,
    checked_runs: Vec<PaymentRun>,
    duplicates: HashMap<(JobId, Height), String>,
    controls: HashMap<JobId, PaymentControl>,
}

impl PaymentRecords {
    /// The runs must be read before all other rows. Every later state agrees on what they pay.
    pub(crate) fn new(
        version_3_runs: Vec<TableRow<Version3PaymentRuns>>,
        checked_runs: Vec<TableRow<PaymentRuns>>,
        duplicates: Vec<TableRow<DuplicatePayments>>,
        controls: Vec<TableRow<PaymentControls>>,
    ) -> Self {
        let [version_3_runs, checked_runs] =
            [version_3_runs, checked_runs].map(|rows| rows.into_iter().map(|row| row.1).collect());
        let (duplicates, controls) = (HashMap::from_iter(duplicates), HashMap::from_iter(controls));
        Self { version_3_runs, checked_runs, duplicates, controls }
    }

    /// Returns the payment of each of `jobs`. A duplicate that no run has examined is `Payable`.
    pub(crate) fn derive_payments(
        &self,
        chain_id: ChainId,
        batch: BatchNumber,
        jobs: &[(JobSpec, Job)],
    ) -> Vec<Payment> {
        let payments = (0..).zip(jobs).map(|(index, (spec, job))| {
            let id = JobId { batch, index };
            let (state, name) = self.derive_state(id, job);
            let get_name = |named_state| name.filter(|_| state == named_state).cloned();
            Payment {
                job_id: spec.name.clone(),
                beneficiary: spec.beneficiary.clone(),
                payout: job.settlement.as_ref().map_or(Amount::ZERO, |row| row.payout),
                state,
                run_id: get_name(PaymentState::Exported),
                payment_id: derive_identifier(chain_id, "payment", id),
                paid_in_batch: get_name(PaymentState::Duplicate),
            }
        });
        payments.collect()
    }

    /// Returns whether `job` is payable unless [`Client::find_paying_batches`] finds it.
    pub fn needs_lookup(&self, id: JobId, job: &Job) -> bool {
        self.derive_state(id, job).0 == PaymentState::Payable
            && !self.controls.get(&id).is_some_and(|row| row.decision.allows_duplicate())
    }

    /// Also returns the name of an exported job's run, or of the batch that has paid a duplicate.
    pub fn derive_state(&self, id: JobId, job: &Job) -> (PaymentState, Option<&String>) {
        let height = match job.get_payable_height(self.controls.get(&id).copied()) {
            Ok(height) => height,
            Err(_) if job.status == gerdt_types::JobStatus::Aborted => {
                return (PaymentState::Aborted, None);
            }
            Err(PaymentExclusion::Unsettled) => return (PaymentState::Unsettled, None),
            Err(PaymentExclusion::NoPayout) => return (PaymentState::NoPayout, None),
            Err(PaymentExclusion::Held) if job.has_failed() => return (PaymentState::Failed, None),
            Err(PaymentExclusion::Held) => return (PaymentState::Held, None),
            Err(PaymentExclusion::Unverified) => return (PaymentState::Unverified, None),
            Err(PaymentExclusion::Failed) => return (PaymentState::Failed, None),
        };
        let is_covering = |run: &&PaymentRun| run.covers_height(height);
        if let Some(run) = self.version_3_runs.iter().find(is_covering) {
            (PaymentState::Exported, Some(&run.name))
        } else if job.has_failed() {
            (PaymentState::Failed, None)
        } else if let Some(batch_name) = self.duplicates.get(&(id, height)) {
            (PaymentState::Duplicate, Some(batch_name))
        } else if let Some(run) = self.checked_runs.iter().find(is_covering) {
            (PaymentState::Exported, Some(&run.name))
        } else {
            (PaymentState::Payable, None)
        }
    }
}

impl Client {
    /// Returns the payment of every job of a batch, by job index.
    pub async fn fetch_payments(&self, batch: BatchNumber) -> Result<Vec<Payment>, BatchError> {
        self.fetch_payments_with_jobs(batch, &mut Vec::new()).await
    }

    /// Like [`Client::fetch_payments`]. `jobs` is empty or an earlier result of
    /// [`Client::fetch_jobs`], which is read again unless every job had ended.
    pub async fn fetch_payments_with_jobs(
        &self,
        batch: BatchNumber,
        jobs: &mut Vec<(JobSpec, Job)>,
    ) -> Result<Vec<Payment>, BatchError> {
        let records = self.fetch_payment_records(batch).await?;
        if jobs.is_empty() || !jobs.iter().all(|(_, job)| job.has_ended()) {
            *jobs = self.fetch_jobs(batch).await?.value;
        }
        let mut payments = records.derive_payments(self.get_chain_id(), batch, jobs);
        let candidates = Vec::from_iter((0..).zip(&*jobs).filter_map(|(index, (spec, job))| {
            let id = JobId { batch, index };
            records.needs_lookup(id, job).then_some((id, spec))
        }));
        if candidates.is_empty() {
            return Ok(payments);
        }
        let owner = self.fetch_batch(batch).await?.owner;
        for (id, batch_name) in self.find_paying_batches(owner, candidates).await? {
            let payment = &mut payments[id.index as usize];
            (payment.state, payment.paid_in_batch) = (PaymentState::Duplicate, Some(batch_name));
        }
        Ok(payments)
    }

    /// Returns the runs and decisions of a batch. Read its jobs afterwards.
    pub async fn fetch_payment_records(
        &self,
        batch: BatchNumber,
    ) -> Result<PaymentRecords, ClientError> {
        let run_ranges = vec![
            Version3PaymentRuns::get_prefix_range(&batch),
            PaymentRuns::get_prefix_range(&batch),
        ];
        let runs = self.read_ranges(run_ranges).await?.value;
        let (duplicates, controls) = tokio::try_join!(
            self.scan_rows::<DuplicatePayments>(&batch),
            self.scan_rows::<PaymentControls>(&batch)
        )?;
        Ok(PaymentRecords::new(
            decode_rows::<Version3PaymentRuns>(&runs[0])?,
            decode_rows::<PaymentRuns>(&runs[1])?,
            duplicates.value,
            controls.value,
        ))
    }

    /// Returns those of `jobs` that another batch of `owner` has paid, with the name of that batch.
    pub async fn find_paying_batches(
        &self,
        owner: AccountId,
        jobs: Vec<(JobId, &JobSpec)>,
    ) -> Result<Vec<(JobId, String)>, ClientError> {
        let keys = Vec::from_iter(jobs.iter().map(|(_, spec)| (owner, spec.compute_fingerprint())));
        let (mut duplicates, mut names) = (Vec::new(), BTreeMap::new());
        for ((id, _), paid_job) in jobs.into_iter().zip(self.fetch_paid_jobs(owner, keys).await?) {
            let Some(JobId { batch, .. }) = paid_job.filter(|job| *job != id) else { continue };
            if let Entry::Vacant(entry) = names.entry(batch) {
                entry.insert(self.get_required_row::<Batches>(&batch).await?.spec.name);
            }
            duplicates.push((id, names[&batch].clone()));
        }
        Ok(duplicates)
    }

    /// Returns the [`PaidJobs`] value of each of `keys`, which belong to `owner`.
    async fn fetch_paid_jobs(
        &self,
        owner: AccountId,
        keys: Vec<(AccountId, JobFingerprint)>,
    ) -> Result<Vec<Option<JobId>>, ClientError> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        if keys.len() > MAX_QUERY_RANGE_COUNT {
            // A history that fits one page is cheaper to read than a proof for each key.
            let range = PaidJobs::get_prefix_range(&owner);
            let page = self.query_page(&[range], WaitCondition::None).await?.ranges.remove(0);
            if page.resume_key.is_none() {
                let rows = BTreeMap::from_iter(decode_rows::<PaidJobs>(&page.rows)?);
                return Ok(keys.iter().map(|key| rows.get(key).copied()).collect());
            }
        }
        Ok(self.get_rows::<PaidJobs>(&keys).await?.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{Hash, JobStatus, PaymentDecision, Settlement};

    #[test]
    fn negative_payout_is_exported_only_by_a_version_3_run() {
        let mut job: Job = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let (status, payout, hash) = (gerdt_vm::Status::Halted, -5i64 as u64, Hash([1; 32]));
        let outcome =
            gerdt_vm::Outcome { status, step_count: 1, payout, result_root: hash, result_bytes: 0 };
        let (payout, is_verified) = (Amount(100), true);
        job.settlement =
            Some(Settlement { height: 1, trace_digest: hash, outcome, payout, is_verified });
        job.status = JobStatus::Final;
        let run = PaymentRun { name: "run".into(), start_height: 0, end_height: 3, timestamp_s: 0 };
        let (id, runs) = (JobId { batch: 0, index: 0 }, vec![((0, hash), run)]);
        let control =
            PaymentControl { decision: PaymentDecision::ReleaseUnverifiedDuplicate, height: 2 };
        for (version_3_runs, checked_runs, controls, expected) in [
            (vec![], vec![], vec![], PaymentState::Failed),
            (vec![], runs.clone(), vec![], PaymentState::Failed),
            (vec![], runs.clone(), vec![(id, control)], PaymentState::Failed),
            (runs, vec![], vec![], PaymentState::Exported),
        ] {
            let records = PaymentRecords::new(version_3_runs, checked_runs, vec![], controls);
            assert_eq!(records.derive_state(id, &job).0, expected);
        }
    }
}
