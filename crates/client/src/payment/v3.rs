//! Payments on a chain that has not activated protocol version 4.

use super::{Payment, PaymentState};
use crate::{BatchError, Client, Signer, decode_rows};
use gerdt_types::{
    AccountId, Amount, BatchNumber, Height, JobFingerprint, JobSpec, PaymentDecision, hash_name,
    tables::{BatchNames, JobSpecs, PaymentCutoffs, Table, Transfers, Version3PaymentRuns},
};
use std::collections::{HashMap, HashSet};
use std::fmt::Display;

/// Orders the exports of an owner's batches: the height of an export's ticket, and its batch.
type ExportTicket = (Height, BatchNumber);

/// Another batch that has paid a job, or whose unfinished export can pay it.
struct Payer {
    batch_id: String,
    /// The state of its copy: `Exported`, `Payable` or `Unsettled`.
    state: PaymentState,
}

impl Client {
    pub async fn is_version_4_active(&self) -> Result<bool, crate::ClientError> {
        Ok(self.fetch_protocol_version().await? >= 4)
    }

    /// Holds the jobs of `batch` that only a run under protocol version 3 would pay: those with a
    /// negative or invalid payout, and copies of jobs that are paid, or that an earlier export is about to pay.
    pub(super) async fn hold_version_3_exclusions(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        run_id: &str,
    ) -> Result<(), BatchError> {
        if self.is_version_4_active().await? {
            return Ok(());
        }
        self.submit_barrier(signer).await?;
        let owner = signer.get_account();
        // The ticket precedes the reads of other batches, so the later of two exports sees the
        // earlier one, even if its own batch does not exist yet.
        let id = format_ticket_id(batch, hash_name(run_id));
        let height = self.transfer_funds(signer, &id, owner, Amount(1)).await?.height;
        let ticket = self.find_open_ticket(owner, batch).await?.unwrap_or((height, batch));
        let copies = self.find_copies(owner, batch).await?;
        let copies = self.find_paid_copies(owner, copies, Some(ticket)).await?;
        self.validate_holds(batch, &copies).await?;
        let is_excluded = |payment: &Payment| match payment.state {
            PaymentState::Failed => payment.payout > Amount::ZERO,
            PaymentState::Payable | PaymentState::Unsettled => copies.contains_key(&payment.job_id),
            _ => false,
        };
        self.decide_selected(signer, batch, is_excluded, PaymentDecision::Hold).await?;
        Ok(())
    }

    /// Fails if a job of `batch` would be held for an unsettled copy, which may never be paid.
    async fn validate_holds(
        &self,
        batch: BatchNumber,
        payers: &HashMap<String, Payer>,
    ) -> Result<(), BatchError> {
        let is_unsettled = |payer: &Payer| payer.state == PaymentState::Unsettled;
        if !payers.values().any(is_unsettled) {
            return Ok(());
        }
        let payments = self.fetch_payments_with_jobs(batch, &mut Vec::new()).await?;
        for Payment { job_id, state, .. } in payments {
            let Some(payer) = payers.get(&job_id) else { continue };
            if is_unsettled(payer)
                && matches!(state, PaymentState::Payable | PaymentState::Unsettled)
            {
                return Err(BatchError::UnfinishedExport {
                    batch_id: payer.batch_id.clone(),
                    job_id,
                });
            }
        }
        Ok(())
    }

    /// Shows the copies of paid jobs among the `payments` of `batch` as held, with the batch that has
    /// paid each. A run under protocol version 3 holds them, and the ledger records no reason.
    pub async fn mark_version_3_copies(
        &self,
        batch: BatchNumber,
        payments: &mut [Payment],
    ) -> Result<(), BatchError> {
        self.mark_paid_copies(batch, payments, PaymentState::Held).await
    }

    /// Under protocol version 3, sets `paid_in_batch` of the copies of paid jobs among `payments`.
    /// Those without a hold get `unheld_state`.
    pub(super) async fn mark_paid_copies(
        &self,
        batch: BatchNumber,
        payments: &mut [Payment],
        unheld_state: PaymentState,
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
            if let Some(Payer { batch_id, .. }) = copies.remove(&payment.job_id) {
                payment.paid_in_batch = Some(batch_id);
                if payment.state == PaymentState::Payable {
                    payment.state = unheld_state;
                }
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
        let entry = held.iter().find_map(|payment| payers.remove_entry(&payment.job_id));
        Ok(entry.map(|(job_id, payer)| (job_id, payer.batch_id)))
    }

    /// Returns whether an export of `run_id` has taken a ticket that other exports still read.
    pub async fn has_export_ticket(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        run_id: &str,
    ) -> Result<bool, BatchError> {
        let id = format_ticket_id(batch, hash_name(run_id));
        Ok(!self.is_version_4_active().await? && self.fetch_transfer(owner, &id).await?.is_some())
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
    /// unsettled job counts as paid if its batch has an open ticket before `ticket`.
    async fn find_paid_copies(
        &self,
        owner: AccountId,
        copies: Vec<(BatchNumber, HashSet<String>)>,
        ticket: Option<ExportTicket>,
    ) -> Result<HashMap<String, Payer>, BatchError> {
        let mut payers = Vec::new();
        for (other, copy_names) in copies {
            let other_ticket = self.find_open_ticket(owner, other).await?;
            let mut is_earlier = other_ticket.is_some() && other_ticket < ticket;
            if !is_earlier && self.get_row::<PaymentCutoffs>(&other).await?.value.is_none() {
                continue;
            }
            let batch_id = self.fetch_batch(other).await?.spec.name;
            let mut payments = self.fetch_payments_with_jobs(other, &mut Vec::new()).await?;
            // If `other_ticket` has ended, `payments` can lack its run, or have jobs that became
            // payable after it. The next ticket of `other` is later than the caller's.
            if is_earlier && self.find_open_ticket(owner, other).await? != other_ticket {
                is_earlier = false;
                payments = self.fetch_payments_with_jobs(other, &mut Vec::new()).await?;
            }
            for Payment { job_id, state, .. } in payments {
                let is_paid = state == PaymentState::Exported
                    || (is_earlier
                        && matches!(state, PaymentState::Payable | PaymentState::Unsettled));
                if is_paid && copy_names.contains(&job_id) {
                    payers.push((job_id, Payer { batch_id: batch_id.clone(), state }));
                }
            }
        }
        // The map keeps the last payer of a job, in the order `Unsettled`, `Payable`, `Exported`.
        payers.sort_by_key(|(_, payer)| payer.state);
        Ok(HashMap::from_iter(payers))
    }

    /// Returns `None` if every ticket of `batch` has its run. A ticket that is taken while another of
    /// the batch is open inherits its height, so that two batches never hold a job for each other.
    async fn find_open_ticket(
        &self,
        owner: AccountId,
        batch: BatchNumber,
    ) -> Result<Option<ExportTicket>, BatchError> {
        // In this order, a ticket that precedes a run is not missed between two pages.
        let ranges = vec![
            Version3PaymentRuns::get_prefix_range(&batch),
            Transfers::get_prefix_range(&(owner, owner)),
        ];
        let rows = self.read_ranges(ranges).await?.value;
        let runs = decode_rows::<Version3PaymentRuns>(&rows[0])?.into_iter();
        let run_heights: HashMap<String, Height> =
            runs.map(|((_, hash), run)| (format_ticket_id(batch, hash), run.end_height)).collect();
        let (mut records, prefix) =
            (decode_rows::<Transfers>(&rows[1])?, format_ticket_id(batch, ""));
        records.retain(|(_, record)| record.name.starts_with(&prefix));
        records.sort_by_key(|(_, record)| record.height);
        let (mut start_height, mut end_height) = (0, 0);
        for (_, record) in records {
            if record.height > end_height {
                start_height = record.height;
            }
            end_height = end_height.max(*run_heights.get(&record.name).unwrap_or(&Height::MAX));
        }
        Ok((end_height == Height::MAX).then_some((start_height, batch)))
    }
}

/// Returns the id of the owner's transfer to itself that precedes a run. `run_hash` is that of its id.
fn format_ticket_id(batch: BatchNumber, run_hash: impl Display) -> String {
    format!("export-ticket-{batch}-{run_hash}")
}
