//! Payment runs, holds and releases. `docs/guides/payments.md` explains why each payment is in one run.

mod decisions;
mod events;
mod lookup;
mod separation;
mod states;
mod v3;

pub use decisions::DecisionSummary;
pub use events::{EventDeclaration, validate_unambiguous};
pub(crate) use lookup::IndexWait;
pub use lookup::{PaidJobLookup, Withholding};
pub use states::{Payment, PaymentRecords, PaymentState};

use crate::{BatchError, Client, ClientError, Signer, decode_rows, poller::BlockPoller};
use crate::{batch::validate_complete, query::WaitCondition};
use gerdt_types::{
    Action, Amount, BatchNumber, ChainId, Height, Job, JobSpec, PaymentRun, hash_name, hash_value,
    tables::{PaymentRuns, PendingPaymentRuns, Table, Version3PaymentRuns},
};
use serde::Serialize;
use std::time::Duration;

/// ISO 20022 identifiers have at most 35 characters, so they hold this much of a hash.
const IDENTIFIER_BYTES: usize = 16;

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
    /// Returns the run named `run_id`, if it is recorded. It waits until the ledger has checked
    /// the run for duplicates.
    pub async fn fetch_payment_run(
        &self,
        batch: BatchNumber,
        run_id: &str,
    ) -> Result<Option<PaymentRun>, BatchError> {
        let key = (batch, hash_name(run_id));
        // In this order, a run whose check ends between two pages is not missed.
        let ranges = [
            PendingPaymentRuns::get_prefix_range(&key),
            PaymentRuns::get_prefix_range(&key),
            Version3PaymentRuns::get_prefix_range(&key),
        ];
        let mut poller = BlockPoller::new(self);
        loop {
            let rows = poller.read_next_state(&ranges, Duration::MAX).await?.value;
            if rows[0].is_empty() {
                let run = decode_rows::<PaymentRuns>(&rows[1])?.pop();
                let run = run.or(decode_rows::<Version3PaymentRuns>(&rows[2])?.pop());
                return Ok(run.map(|(_, run)| run));
            }
        }
    }

    /// Records a run that covers every payable job, and returns it. If `run_id` is taken, even by
    /// a concurrent call, it returns that run.
    pub async fn record_payment_run(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        run_id: &str,
    ) -> Result<RecordedRun, BatchError> {
        self.record_observed_run(signer, batch, run_id, Height::MAX).await
    }

    /// Returns the `observed_height` of a new run, which is at least that of every release and
    /// settlement that was final before this call. It costs one transaction.
    pub async fn fetch_barrier_height(&self, signer: &Signer) -> Result<Height, BatchError> {
        self.submit_barrier(signer).await?;
        Ok(self.get_height())
    }

    /// Like [`Client::record_payment_run`]. Since protocol version 5, the run omits the jobs that
    /// became payable after `observed_height`, which the caller has not checked.
    pub async fn record_observed_run(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        run_id: &str,
        observed_height: Height,
    ) -> Result<RecordedRun, BatchError> {
        validate_complete(&self.fetch_batch(batch).await?)?;
        self.hold_version_3_exclusions(signer, batch, run_id).await?;
        let (name, timestamp_s) = (run_id.to_owned(), self.fetch_timestamp_s().await?);
        let action = match self.is_version_5_active().await? {
            true => Action::RecordObservedRun { batch, name, timestamp_s, observed_height },
            false => Action::RecordPaymentRun { batch, name, timestamp_s },
        };
        match self.submit_action(signer, action).await {
            Ok(_) => {
                let run = self.fetch_payment_run(batch, run_id).await?.ok_or_else(|| {
                    ClientError::IncompatibleState(format!("recorded run {run_id:?} is absent"))
                })?;
                Ok(RecordedRun { run, is_repeat: false })
            }
            Err(error) => {
                let run = self.fetch_payment_run(batch, run_id).await;
                Ok(RecordedRun { run: run.ok().flatten().ok_or(error)?, is_repeat: true })
            }
        }
    }

    /// Returns the Unix time of the latest certified header, which no single clock decides.
    pub async fn fetch_timestamp_s(&self) -> Result<u64, ClientError> {
        let headers = self.query_page(&[], WaitCondition::None).await?.reply.finality.headers;
        Ok(headers.last().expect("a verified proof has a header").timestamp_ms / 1000)
    }

    async fn is_version_5_active(&self) -> Result<bool, ClientError> {
        Ok(self.fetch_protocol_version().await? >= 5)
    }

    /// Returns the payments of `run`, which this client has fetched or recorded. `jobs` is as in
    /// [`Client::fetch_payments_with_jobs`]. It does not wait for the index of earlier runs, so
    /// the other payments can be [`PaymentState::Unexported`].
    pub async fn fetch_payment_export(
        &self,
        batch: BatchNumber,
        run: PaymentRun,
        jobs: &mut Vec<(JobSpec, Job)>,
    ) -> Result<PaymentExport, BatchError> {
        let payments = self.fetch_ordered_payments(batch, jobs, IndexWait::Never).await?;
        let currency = &self.get_genesis().currency;
        Ok(PaymentExport::new(self.get_chain_id(), currency, batch, run, payments))
    }
}

/// The revision whose transfer states that a run is older than the first export with a payout unit.
pub const UNCONVERTED_REVISION: u32 = u32::MAX;

/// Returns the id of the owner's transfer to itself that records a revision of the payout unit of
/// run `run_id`, or without one of the next runs of `batch`.
pub fn format_unit_transfer_id(batch: BatchNumber, run_id: Option<&str>, revision: u32) -> String {
    let suffix = run_id.map(|id| format!("-{}", hex::encode(&hash_name(id).0[..8])));
    format!("payout-unit-{batch}-{revision}{}", suffix.unwrap_or_default())
}

fn derive_identifier(
    chain_id: ChainId,
    purpose: &str,
    value: impl borsh::BorshSerialize,
) -> String {
    hex::encode(&hash_value(purpose, &(chain_id, value)).0[..IDENTIFIER_BYTES])
}
