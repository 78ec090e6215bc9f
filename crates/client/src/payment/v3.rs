//! Payments on a chain that has not activated protocol version 4.

use super::{Payment, PaymentState};
use crate::{BatchError, Client, Signer};
use gerdt_types::{
    AccountId, Amount, BatchNumber, Height, JobFingerprint, JobSpec, PaymentDecision,
    tables::{BatchNames, JobSpecs, PaymentCutoffs},
};
use std::collections::{HashMap, HashSet};

/// Orders the exports of an owner's batches: the height of an export's ticket, and its batch.
type ExportTicket = (Height, BatchNumber);

impl Client {
    /// Holds the jobs of `batch` that only a run under protocol version 3 would pay: those with a
    /// negative or invalid payout, and copies of jobs that are paid, or that an earlier export is about to pay.
    pub(super) async fn hold_version_3_exclusions(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<(), BatchError> {
        if self.is_version_4_active().await? {
            return Ok(());
        }
        self.submit_barrier(signer).await?;
        let owner = signer.get_account();
        // The ticket precedes the reads of other batches, so the later of two exports sees the
        // earlier one, even if its own batch does not exist yet.
        let id = format_ticket_id(batch, self.get_row::<PaymentCutoffs>(&batch).await?.value);
        let ticket = (self.transfer_funds(signer, &id, owner, Amount(1)).await?.height, batch);
        let copies = self.find_copies(owner, batch).await?;
        let copies = self.find_paid_copies(owner, copies, Some(ticket)).await?;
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
        let owner = self.fetch_batch(batch).await?.owner;
        let mut copies =
            self.find_paid_copies(owner, self.find_copies(owner, batch).await?, None).await?;
        for payment in payments.iter_mut().filter(|payment| is_open(payment)) {
            if let Some(batch_id) = copies.remove(&payment.job_id) {
                (payment.state, payment.paid_in_batch) = (PaymentState::Held, Some(batch_id));
            }
        }
        Ok(())
    }

    /// Returns a held job of `payments` that [`Client::mark_version_3_copies`] has not marked, and
    /// the batch whose unfinished export is about to pay its copy.
    pub async fn find_unfinished_export(
        &self,
        batch: BatchNumber,
        payments: &[Payment],
    ) -> Result<Option<(String, String)>, BatchError> {
        let is_held =
            |row: &&Payment| row.state == PaymentState::Held && row.paid_in_batch.is_none();
        let held = Vec::from_iter(payments.iter().filter(is_held));
        if held.is_empty() || self.is_version_4_active().await? {
            return Ok(None);
        }
        let owner = self.fetch_batch(batch).await?.owner;
        let copies = self.find_copies(owner, batch).await?;
        let mut payers = self.find_paid_copies(owner, copies, Some((Height::MAX, batch))).await?;
        Ok(held.iter().find_map(|payment| payers.remove_entry(&payment.job_id)))
    }

    /// Returns each other batch of `owner` that has copies of jobs of `batch`, with their names.
    /// Version 3 has no index of jobs, so this reads every batch.
    async fn find_copies(
        &self,
        owner: AccountId,
        batch: BatchNumber,
    ) -> Result<Vec<(BatchNumber, HashSet<String>)>, BatchError> {
        let own_specs = self.scan_rows::<JobSpecs>(&batch).await?.value;
        let own_fingerprints: HashSet<JobFingerprint> =
            own_specs.iter().map(|(_, spec)| spec.compute_fingerprint()).collect();
        let is_copy = |spec: &JobSpec| own_fingerprints.contains(&spec.compute_fingerprint());
        let mut copies = Vec::new();
        for (_, other) in self.scan_rows::<BatchNames>(&owner).await?.value {
            if other != batch {
                let specs =
                    self.scan_rows::<JobSpecs>(&other).await?.value.into_iter().map(|row| row.1);
                let names = HashSet::from_iter(specs.filter(is_copy).map(|spec| spec.name));
                copies.extend((!names.is_empty()).then_some((other, names)));
            }
        }
        Ok(copies)
    }

    /// Returns, by the name of a job, the batch among `copies` that has paid it. A payable or
    /// unsettled job counts as paid if its batch has a ticket before `ticket`, and no run since.
    async fn find_paid_copies(
        &self,
        owner: AccountId,
        copies: Vec<(BatchNumber, HashSet<String>)>,
        ticket: Option<ExportTicket>,
    ) -> Result<HashMap<String, String>, BatchError> {
        let mut names = HashMap::new();
        for (other, copy_names) in copies {
            let cutoff = self.get_row::<PaymentCutoffs>(&other).await?.value;
            let record = self.fetch_transfer(owner, &format_ticket_id(other, cutoff)).await?;
            let is_earlier = record.is_some_and(|record| Some((record.height, other)) < ticket);
            if cutoff.is_none() && !is_earlier {
                continue;
            }
            let batch_id = self.fetch_batch(other).await?.spec.name;
            let payments = self.fetch_payments_with_jobs(other, &mut Vec::new()).await?;
            for Payment { job_id, state, .. } in payments {
                let is_paid = state == PaymentState::Exported
                    || (is_earlier
                        && matches!(state, PaymentState::Payable | PaymentState::Unsettled));
                if is_paid && copy_names.contains(&job_id) {
                    names.insert(job_id, batch_id.clone());
                }
            }
        }
        Ok(names)
    }
}

/// Returns the id of the owner's transfer to itself that precedes the run of `batch` after `cutoff`.
fn format_ticket_id(batch: BatchNumber, cutoff: Option<Height>) -> String {
    format!("export-ticket-{batch}-{}", cutoff.unwrap_or_default())
}
