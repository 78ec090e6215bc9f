//! Payments on a chain that has not activated protocol version 4.

use super::{Payment, PaymentState};
use crate::{BatchError, Client, Signer};
use gerdt_types::{
    AccountId, Amount, BatchNumber, JobFingerprint, JobSpec, PaymentDecision,
    tables::{BatchNames, JobSpecs, PaymentCutoffs},
};
use std::collections::{HashMap, HashSet};

impl Client {
    /// Holds the jobs of `batch` that only a run under protocol version 3 would pay: those with a
    /// negative or invalid payout, and copies of paid jobs.
    pub(super) async fn hold_version_3_exclusions(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<(), BatchError> {
        if self.is_version_4_active().await? {
            return Ok(());
        }
        self.submit_barrier(signer).await?;
        let copies = self.find_paid_copies(signer.get_account(), batch).await?;
        let is_excluded = |payment: &Payment| match payment.state {
            PaymentState::Failed => payment.payout > Amount::ZERO,
            PaymentState::Payable | PaymentState::Unsettled => copies.contains_key(&payment.job_id),
            _ => false,
        };
        self.decide_selected(signer, batch, is_excluded, PaymentDecision::Hold).await?;
        Ok(())
    }

    /// Shows the copies of paid jobs among the `payments` of `batch` as held, with the batch that has
    /// paid each. A run under protocol version 3 holds them, and the ledger records no reason.
    pub async fn mark_version_3_copies(
        &self,
        batch: BatchNumber,
        payments: &mut [Payment],
    ) -> Result<(), BatchError> {
        let is_open =
            |row: &Payment| matches!(row.state, PaymentState::Payable | PaymentState::Held);
        if !payments.iter().any(is_open) || self.is_version_4_active().await? {
            return Ok(());
        }
        let mut copies = self.find_paid_copies(self.fetch_batch(batch).await?.owner, batch).await?;
        for payment in payments.iter_mut().filter(|payment| is_open(payment)) {
            if let Some(batch_id) = copies.remove(&payment.job_id) {
                (payment.state, payment.paid_in_batch) = (PaymentState::Held, Some(batch_id));
            }
        }
        Ok(())
    }

    /// Returns, by the name of a job of `batch`, the other batch of `owner` that has paid it.
    /// Version 3 has no index of paid jobs, so this reads every batch that has a run.
    async fn find_paid_copies(
        &self,
        owner: AccountId,
        batch: BatchNumber,
    ) -> Result<HashMap<String, String>, BatchError> {
        let own_specs = self.scan_rows::<JobSpecs>(&batch).await?.value;
        let own_fingerprints: HashSet<JobFingerprint> =
            own_specs.iter().map(|(_, spec)| spec.compute_fingerprint()).collect();
        let is_copy = |spec: &JobSpec| own_fingerprints.contains(&spec.compute_fingerprint());
        let mut names = HashMap::new();
        for (_, other) in self.scan_rows::<BatchNames>(&owner).await?.value {
            if other == batch || self.get_row::<PaymentCutoffs>(&other).await?.value.is_none() {
                continue;
            }
            let mut copies = self.scan_rows::<JobSpecs>(&other).await?.value;
            copies.retain(|(_, spec)| is_copy(spec));
            if !copies.is_empty() {
                let batch_id = self.fetch_batch(other).await?.spec.name;
                let mut payments = self.fetch_payments(other).await?;
                payments.retain(|payment| payment.state == PaymentState::Exported);
                let paid_names =
                    HashSet::<_>::from_iter(payments.into_iter().map(|row| row.job_id));
                let copy_names = copies.into_iter().map(|(_, spec)| spec.name);
                let copy_names = copy_names.filter(|name| paid_names.contains(name));
                names.extend(copy_names.map(|name| (name, batch_id.clone())));
            }
        }
        Ok(names)
    }
}
