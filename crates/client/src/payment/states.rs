//! The state of each job's payment, derived from the ledger's rows.

use super::{IndexWait, Withholding, derive_identifier};
use crate::{BatchError, Client, ClientError, batch::validate_complete, decode_rows};
use gerdt_types::{
    Amount, BatchNumber, ChainId, DeclaredEvent, Height, Job, JobId, JobSpec, PaymentControl,
    PaymentExclusion, PaymentRun, TableRow,
    tables::{
        BatchEvents, Batches, DuplicatePayments, EventFirstBatches, PaymentControls, PaymentRuns,
        Table, Version3PaymentRuns,
    },
};
use serde::Serialize;
use std::collections::HashMap;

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
    /// Another batch has paid a job with its id and beneficiary, but with other content. No new
    /// run is recorded until the owner declares whether its batch is a retry or a new event.
    Ambiguous,
    /// In no run, and it is unknown whether another batch has paid the job: the ledger is indexing
    /// earlier runs, or the evidence has format 1 or 2, or is of protocol version 3. With
    /// `paid_in_batch`, it is a copy under that version, which only an earlier release would pay.
    Unexported,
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
    /// The batch that has paid a [`PaymentState::Duplicate`] or [`PaymentState::Ambiguous`] job,
    /// or a copy under protocol version 3.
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
    pub(super) controls: HashMap<JobId, PaymentControl>,
    pub(crate) has_version_5: bool,
    pub(crate) event: Option<DeclaredEvent>,
    /// The row of [`EventFirstBatches`], if `event` is named.
    pub(crate) first_batch: Option<BatchNumber>,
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
        Self {
            version_3_runs,
            checked_runs,
            duplicates,
            controls,
            has_version_5: false,
            event: None,
            first_batch: None,
        }
    }

    /// Returns the payment of each of `jobs`. `withheld` is the result of their lookup.
    pub(crate) fn derive_payments<'a>(
        &self,
        chain_id: ChainId,
        jobs: impl Iterator<Item = (JobId, &'a JobSpec, &'a Job)>,
        withheld: &HashMap<JobId, Withholding>,
    ) -> Vec<Payment> {
        let payments = jobs.map(|(id, spec, job)| {
            let (state, name) = match withheld.get(&id) {
                Some(Withholding { state, paid_in_batch }) => {
                    (*state, (*state != PaymentState::Unexported).then_some(paid_in_batch))
                }
                None => self.derive_state(id, job),
            };
            let is_exported = state == PaymentState::Exported;
            Payment {
                job_id: spec.name.clone(),
                beneficiary: spec.beneficiary.clone(),
                payout: job.get_payout(),
                state,
                run_id: name.filter(|_| is_exported).cloned(),
                payment_id: derive_identifier(chain_id, "payment", id),
                paid_in_batch: name.filter(|_| !is_exported).cloned(),
            }
        });
        payments.collect()
    }

    /// Returns the state of `job` before its lookup, with the name of an exported job's run, or of
    /// the batch that has paid a duplicate.
    pub fn derive_state(&self, id: JobId, job: &Job) -> (PaymentState, Option<&String>) {
        let height = match job.get_payable_height(self.controls.get(&id).copied()) {
            Ok(height) => height,
            Err(_) if job.status == gerdt_types::JobStatus::Aborted => {
                return (PaymentState::Aborted, None);
            }
            Err(PaymentExclusion::Unsettled) => return (PaymentState::Unsettled, None),
            Err(PaymentExclusion::NoPayout) => return (PaymentState::NoPayout, None),
            // Under protocol version 3, an export holds the failures that have a payout.
            Err(PaymentExclusion::Held)
                if job.has_failed() && job.settlement.iter().all(|row| row.is_verified) =>
            {
                return (PaymentState::Failed, None);
            }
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
    /// Returns the payment of every job of a batch, in order. A partial batch is an error, unless
    /// it has a run, which release 0.4.0 could record. It waits for the index of earlier runs
    /// while the chain has a quorum, and otherwise can return [`PaymentState::Unexported`].
    pub async fn fetch_payments(&self, batch: BatchNumber) -> Result<Vec<Payment>, BatchError> {
        let mut payments =
            self.fetch_ordered_payments(batch, &mut Vec::new(), IndexWait::WithQuorum).await?;
        self.mark_paid_copies(batch, &mut payments, PaymentState::Unexported).await?;
        Ok(payments)
    }

    /// Like [`Client::fetch_payments`], but it marks no copies under protocol version 3 and fails
    /// if the index cannot complete. `jobs` is empty or an earlier result of [`Client::fetch_jobs`],
    /// which is read again unless every job had ended.
    pub async fn fetch_payments_with_jobs(
        &self,
        batch: BatchNumber,
        jobs: &mut Vec<(JobSpec, Job)>,
    ) -> Result<Vec<Payment>, BatchError> {
        self.fetch_ordered_payments(batch, jobs, IndexWait::Always).await
    }

    pub(super) async fn fetch_ordered_payments(
        &self,
        batch: BatchNumber,
        jobs: &mut Vec<(JobSpec, Job)>,
        wait: IndexWait,
    ) -> Result<Vec<Payment>, BatchError> {
        let payments = self.fetch_indexed_payments(batch, jobs, wait).await?;
        Ok(payments.into_iter().map(|(_, payment)| payment).collect())
    }

    pub(super) async fn fetch_indexed_payments(
        &self,
        number: BatchNumber,
        jobs: &mut Vec<(JobSpec, Job)>,
        wait: IndexWait,
    ) -> Result<Vec<(JobId, Payment)>, BatchError> {
        let records = self.fetch_payment_records(number).await?;
        let batch = self.fetch_batch(number).await?;
        if records.version_3_runs.is_empty() && records.checked_runs.is_empty() {
            validate_complete(&batch)?;
        }
        let indexes = 0..batch.spec.job_count;
        let mut ids = Vec::from_iter(indexes.map(|index| JobId { batch: number, index }));
        if jobs.len() != ids.len() || !jobs.iter().all(|(_, job)| job.has_ended()) {
            (ids, *jobs) = self.fetch_saved_jobs(number, &batch).await?.into_iter().unzip();
        }
        let rows = Vec::from_iter(ids.iter().zip(&*jobs).map(|(id, (spec, job))| (*id, spec, job)));
        let lookup = records.create_lookup(batch.owner, rows.iter().copied());
        let withheld = self.resolve_lookup(lookup, wait).await?;
        let payments = records.derive_payments(self.get_chain_id(), rows.into_iter(), &withheld);
        Ok(ids.into_iter().zip(payments).collect())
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
        let (duplicates, controls, event, has_version_5) = tokio::try_join!(
            self.scan_rows::<DuplicatePayments>(&batch),
            self.scan_rows::<PaymentControls>(&batch),
            self.get_row::<BatchEvents>(&batch),
            self.is_version_5_active()
        )?;
        let records = PaymentRecords::new(
            decode_rows::<Version3PaymentRuns>(&runs[0])?,
            decode_rows::<PaymentRuns>(&runs[1])?,
            duplicates.value,
            controls.value,
        );
        let (event, mut first_batch) = (event.value, None);
        if let Some(declared) = &event {
            let owner = self.get_required_row::<Batches>(&batch).await?.owner;
            if let Some(key) = declared.get_event_key(owner) {
                first_batch = Some(self.get_required_row::<EventFirstBatches>(&key).await?);
            }
        }
        Ok(PaymentRecords { has_version_5, event, first_batch, ..records })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{Hash, JobStatus, PaymentDecision, Settlement};

    #[test]
    fn a_hold_does_not_close_an_unverified_failure() {
        let mut job: Job = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let settlement: Settlement =
            borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let id = JobId { batch: 0, index: 0 };
        let control = PaymentControl { decision: PaymentDecision::Hold, height: 2 };
        let records = PaymentRecords::new(vec![], vec![], vec![], vec![(id, control)]);
        for (is_verified, expected) in [(false, PaymentState::Held), (true, PaymentState::Failed)] {
            job.status = JobStatus::Failed;
            job.settlement = Some(Settlement { is_verified, ..settlement.clone() });
            assert_eq!(records.derive_state(id, &job).0, expected);
        }
    }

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
