//! Holds and releases.

use super::{IndexWait, Payment, PaymentState};
use crate::{BatchError, Client, Signer};
use gerdt_types::{
    Action, BatchNumber, Height, PaymentDecision, Refusal,
    limits::MAX_PAYMENT_CONTROL_COUNT,
    tables::{JobSpecs, Jobs},
};
use serde::Serialize;

/// The result of a hold or release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionSummary {
    pub decision: PaymentDecision,
    pub payment_count: usize,
    /// Released jobs that no run will cover, because they settled unverified.
    pub unverified_count: usize,
    pub height: Height,
    /// Released jobs that no run will pay, because another batch has paid them.
    pub duplicate_count: usize,
}

impl Client {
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
        if decision == PaymentDecision::Hold {
            return Ok(summary);
        }
        let count_unpaid_jobs = async move {
            let records = self.fetch_payment_records(batch).await?;
            let specs = self.read_job_rows::<JobSpecs>(&ids).await?;
            let jobs = self.read_job_rows::<Jobs>(&ids).await?;
            let states = jobs.iter().map(|(id, job)| records.derive_state(*id, job).0);
            summary.unverified_count =
                states.filter(|&state| state == PaymentState::Unverified).count();
            let jobs = specs.iter().zip(&jobs).map(|((id, spec), (_, job))| (*id, spec, job));
            let lookup = records.create_lookup(signer.get_account(), jobs);
            summary.duplicate_count = self.find_withheld_payments(lookup).await?.len();
            Ok::<_, BatchError>(summary)
        };
        count_unpaid_jobs.await.map_err(|error| error.with_saved_write("the release"))
    }

    /// Releases every final, unverified job that is not held. That closes those without a payout.
    pub async fn release_all_unverified(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<DecisionSummary, BatchError> {
        let decision = PaymentDecision::ReleaseUnverified;
        self.decide_selected(signer, batch, |row| row.state == PaymentState::Unverified, decision)
            .await
    }

    /// Lets the next run pay every duplicate that is not held.
    pub async fn release_all_duplicates(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<DecisionSummary, BatchError> {
        // A job in this state is verified, or the owner has already accepted it unverified.
        let decision = PaymentDecision::ReleaseUnverifiedDuplicate;
        self.decide_selected(signer, batch, |row| row.state == PaymentState::Duplicate, decision)
            .await
    }

    pub(super) async fn decide_selected(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        is_selected: impl Fn(&Payment) -> bool,
        decision: PaymentDecision,
    ) -> Result<DecisionSummary, BatchError> {
        self.submit_barrier(signer).await?;
        let observed_height = self.get_height();
        let payments = self
            .fetch_indexed_payments(batch, &mut Vec::new(), IndexWait::Always)
            .await?
            .into_iter();
        let selected = payments.filter(|(_, payment)| is_selected(payment));
        let indexes = Vec::from_iter(selected.map(|(id, _)| id.index));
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
        let mut outcomes = outcomes.into_iter().zip(job_indexes.chunks(MAX_PAYMENT_CONTROL_COUNT));
        let Some((error, chunk)) =
            outcomes.find_map(|(outcome, chunk)| Some((outcome.err()?, chunk)))
        else {
            let (payment_count, height) = (job_indexes.len(), self.get_height());
            return Ok(DecisionSummary {
                decision,
                payment_count,
                unverified_count: 0,
                height,
                duplicate_count: 0,
            });
        };
        // A mempool's refusal proves nothing, but a run that covers a job of the transaction does.
        if let Some(Refusal::PaymentExported(_)) = error.get_refusal() {
            let payments =
                self.fetch_indexed_payments(batch, &mut Vec::new(), IndexWait::Never).await;
            let exported = payments.into_iter().flatten().find(|(id, payment)| {
                payment.state == PaymentState::Exported && chunk.contains(&id.index)
            });
            if let Some((_, payment)) = exported {
                return Err(BatchError::PaymentExported(payment.job_id));
            }
        }
        Err(error.into())
    }
}
