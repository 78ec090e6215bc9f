//! Payments on a chain that has not activated protocol version 4.

use super::{Payment, PaymentState};
use crate::{BatchError, Client, Signer};
use gerdt_types::{
    AccountId, Amount, BatchNumber, JobFingerprint, JobSpec, PaymentDecision,
    tables::{BatchNames, JobSpecs, PaymentCutoffs},
};
use std::collections::HashSet;

impl Client {
    /// Holds the jobs of `batch` that only a run under protocol version 3 would pay: those with a
    /// negative or invalid payout, and copies of paid jobs.
    pub(super) async fn hold_version_3_exclusions(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<(), BatchError> {
        if self.get_genesis().protocol_version >= 4 || self.fetch_protocol_version().await? >= 4 {
            return Ok(());
        }
        self.submit_barrier(signer).await?;
        let copy_names = self.find_paid_copies(signer.get_account(), batch).await?;
        let is_excluded = |payment: &Payment| match payment.state {
            PaymentState::Failed => payment.payout > Amount::ZERO,
            PaymentState::Payable | PaymentState::Unsettled => copy_names.contains(&payment.job_id),
            _ => false,
        };
        self.decide_selected(signer, batch, is_excluded, PaymentDecision::Hold).await?;
        Ok(())
    }

    /// Returns the names of the jobs of `batch` that another batch of `owner` has paid. Version 3
    /// has no index of paid jobs, so this reads every batch that has a run.
    async fn find_paid_copies(
        &self,
        owner: AccountId,
        batch: BatchNumber,
    ) -> Result<HashSet<String>, BatchError> {
        let own_specs = self.scan_rows::<JobSpecs>(&batch).await?.value;
        let own_fingerprints: HashSet<JobFingerprint> =
            own_specs.iter().map(|(_, spec)| spec.compute_fingerprint()).collect();
        let is_copy = |spec: &JobSpec| own_fingerprints.contains(&spec.compute_fingerprint());
        let mut names = HashSet::new();
        for (_, other) in self.scan_rows::<BatchNames>(&owner).await?.value {
            if other == batch || self.get_row::<PaymentCutoffs>(&other).await?.value.is_none() {
                continue;
            }
            let mut copies = self.scan_rows::<JobSpecs>(&other).await?.value;
            copies.retain(|(_, spec)| is_copy(spec));
            if !copies.is_empty() {
                let mut payments = self.fetch_payments(other).await?;
                payments.retain(|payment| payment.state == PaymentState::Exported);
                let paid_names =
                    HashSet::<_>::from_iter(payments.into_iter().map(|row| row.job_id));
                let copy_names = copies.into_iter().map(|(_, spec)| spec.name);
                names.extend(copy_names.filter(|name| paid_names.contains(name)));
            }
        }
        Ok(names)
    }
}
