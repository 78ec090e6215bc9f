//! Payment runs, holds and releases. `docs/payments.md` explains why each payment is in one run.

use crate::{BatchError, Client, Signer};
use gerdt_types::{
    Action, Amount, BatchNumber, ChainId, Height, Job, JobId, JobSpec, PaymentDecision,
    PaymentExclusion, PaymentRun, Refusal, TableRow, hash_name, hash_value,
    limits::MAX_PAYMENT_CONTROL_COUNT,
    tables::{JobSpecs, Jobs, PaymentControls, PaymentRuns},
};
use serde::Serialize;
use std::{collections::HashMap, time::SystemTime};

/// ISO 20022 identifiers have at most 35 characters, so they hold this much of a hash.
const IDENTIFIER_BYTES: usize = 16;

/// Where a job's payment stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Unsettled,
    NoPayout,
    Held,
    Unverified,
    /// The next run will cover it.
    Payable,
    Exported,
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
}

/// A recorded run with its payments, which never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PaymentExport {
    pub run: PaymentRun,
    /// Depends only on the chain, the batch and the run's name.
    pub message_id: String,
    pub currency: String,
    pub payments: Vec<Payment>,
    /// The batch's other jobs, as they stand now.
    pub other_payments: Vec<Payment>,
}

/// A run that is on the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedRun {
    pub run: PaymentRun,
    /// False only if this call's own transaction recorded the run, so for at most one caller.
    pub is_repeat: bool,
}

/// The result of a hold or release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionSummary {
    pub decision: PaymentDecision,
    pub payment_count: usize,
    /// Released jobs that no run will cover, because they settled unverified.
    pub unverified_count: usize,
    pub height: Height,
}

impl Payment {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 6] =
        ["job_id", "beneficiary", "payout", "state", "run_id", "payment_id"];
}

impl PaymentExport {
    /// Selects the payments of `run` from those of the whole batch.
    pub(crate) fn new(
        chain_id: ChainId,
        currency: &str,
        batch: BatchNumber,
        run: PaymentRun,
        payments: Vec<Payment>,
    ) -> Self {
        let (payments, other_payments) =
            payments.into_iter().partition(|payment| payment.run_id.as_ref() == Some(&run.name));
        let message_id = derive_identifier(chain_id, "payment run", (batch, &run.name));
        Self { run, message_id, currency: currency.to_owned(), payments, other_payments }
    }

    pub fn compute_total(&self) -> Amount {
        self.payments.iter().map(|payment| payment.payout).sum()
    }
}

impl Client {
    /// Returns the payment of every job of a batch, by job index.
    pub async fn fetch_payments(&self, batch: BatchNumber) -> Result<Vec<Payment>, BatchError> {
        // Runs are read first: every later state agrees on what those runs cover.
        let runs = self.scan_rows::<PaymentRuns>(&batch).await?.value;
        let controls = self.scan_rows::<PaymentControls>(&batch).await?.value;
        let jobs = self.fetch_jobs(batch).await?.value;
        Ok(derive_payments(self.get_chain_id(), batch, &runs, controls, &jobs))
    }

    /// Returns the run named `run_id`, if it is recorded.
    pub async fn fetch_payment_run(
        &self,
        batch: BatchNumber,
        run_id: &str,
    ) -> Result<Option<PaymentRun>, BatchError> {
        Ok(self.get_row::<PaymentRuns>(&(batch, hash_name(run_id))).await?.value)
    }

    /// Records a run that covers every payable job, and returns it. If `run_id` is taken, even by
    /// a concurrent call, it returns that run.
    pub async fn record_payment_run(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        run_id: &str,
    ) -> Result<RecordedRun, BatchError> {
        let timestamp_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let action = Action::RecordPaymentRun { batch, name: run_id.to_owned(), timestamp_s };
        match self.submit_action(signer, action).await {
            Ok(_) => {
                let run = self.get_required_row::<PaymentRuns>(&(batch, hash_name(run_id))).await?;
                Ok(RecordedRun { run, is_repeat: false })
            }
            Err(error) => {
                let run = self.fetch_payment_run(batch, run_id).await;
                Ok(RecordedRun { run: run.ok().flatten().ok_or(error)?, is_repeat: true })
            }
        }
    }

    /// Returns the payments of `run`, which this client has fetched or recorded.
    pub async fn fetch_payment_export(
        &self,
        batch: BatchNumber,
        run: PaymentRun,
    ) -> Result<PaymentExport, BatchError> {
        let payments = self.fetch_payments(batch).await?;
        let currency = &self.get_genesis().currency;
        Ok(PaymentExport::new(self.get_chain_id(), currency, batch, run, payments))
    }

    /// Holds or releases the payments of the jobs named `job_ids`. If a name is unknown, it
    /// changes none.
    pub async fn decide_payments(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        job_ids: &[String],
        decision: PaymentDecision,
    ) -> Result<DecisionSummary, BatchError> {
        let observed_height = self.fetch_height().await?;
        let mut ids = self.find_jobs(batch, job_ids).await?;
        ids.sort_unstable();
        ids.dedup();
        let indexes = Vec::from_iter(ids.iter().map(|id| id.index));
        let mut summary =
            self.control_payments(signer, batch, &indexes, decision, observed_height).await?;
        if decision == PaymentDecision::Release {
            let jobs = self.get_rows::<Jobs>(&ids).await?.value.into_iter().flatten();
            summary.unverified_count = jobs
                .filter(|job| job.get_payable_height(None) == Err(PaymentExclusion::Unverified))
                .count();
        }
        Ok(summary)
    }

    /// Releases every final, unverified payment that is not held.
    pub async fn release_all_unverified(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<DecisionSummary, BatchError> {
        let observed_height = self.fetch_height().await?;
        let payments = (0..).zip(self.fetch_payments(batch).await?);
        let unverified = payments.filter(|(_, payment)| payment.state == PaymentState::Unverified);
        let indexes = Vec::from_iter(unverified.map(|(index, _)| index));
        let decision = PaymentDecision::ReleaseUnverified;
        self.control_payments(signer, batch, &indexes, decision, observed_height).await
    }

    /// Holds or releases payments, atomically for each [`MAX_PAYMENT_CONTROL_COUNT`] of them.
    /// `observed_height` is the height of the state on which the decision was made.
    pub async fn control_payments(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        job_indexes: &[u32],
        decision: PaymentDecision,
        observed_height: Height,
    ) -> Result<DecisionSummary, BatchError> {
        let actions =
            (job_indexes.chunks(MAX_PAYMENT_CONTROL_COUNT)).map(|chunk| Action::ControlPayments {
                batch,
                job_indexes: chunk.to_vec(),
                decision,
                observed_height,
            });
        let outcomes = self.submit_actions(signer, actions.collect()).await;
        let Some(error) = outcomes.into_iter().find_map(Result::err) else {
            let (payment_count, height) = (job_indexes.len(), self.get_height());
            return Ok(DecisionSummary { decision, payment_count, unverified_count: 0, height });
        };
        Err(match error.get_refusal() {
            Some(Refusal::PaymentExported(id)) => {
                BatchError::PaymentExported(self.get_required_row::<JobSpecs>(id).await?.name)
            }
            _ => error.into(),
        })
    }
}

/// Returns the payment of each of `jobs`. `runs` must not be from a later state than the other rows.
pub(crate) fn derive_payments(
    chain_id: ChainId,
    batch: BatchNumber,
    runs: &[TableRow<PaymentRuns>],
    controls: Vec<TableRow<PaymentControls>>,
    jobs: &[(JobSpec, Job)],
) -> Vec<Payment> {
    let controls: HashMap<_, _> = controls.into_iter().collect();
    let jobs = (0..).zip(jobs);
    let payments = jobs.map(|(index, (spec, job))| {
        let id = JobId { batch, index };
        let payable_height = job.get_payable_height(controls.get(&id).copied());
        let run = (runs.iter().map(|(_, run)| run))
            .find(|run| payable_height.is_ok_and(|height| run.covers_height(height)));
        let state = match payable_height {
            Ok(_) if run.is_some() => PaymentState::Exported,
            Ok(_) => PaymentState::Payable,
            Err(PaymentExclusion::Unsettled) => PaymentState::Unsettled,
            Err(PaymentExclusion::NoPayout) => PaymentState::NoPayout,
            Err(PaymentExclusion::Held) => PaymentState::Held,
            Err(PaymentExclusion::Unverified) => PaymentState::Unverified,
        };
        Payment {
            job_id: spec.name.clone(),
            beneficiary: spec.beneficiary.clone(),
            payout: job.settlement.as_ref().map_or(Amount::ZERO, |settlement| settlement.payout),
            state,
            run_id: run.map(|run| run.name.clone()),
            payment_id: derive_identifier(chain_id, "payment", id),
        }
    });
    payments.collect()
}

fn derive_identifier(
    chain_id: ChainId,
    purpose: &str,
    value: impl borsh::BorshSerialize,
) -> String {
    hex::encode(&hash_value(purpose, &(chain_id, value)).0[..IDENTIFIER_BYTES])
}
