//! The writers of a chaos run. Each repeats its request until the outcome is proven.

use super::history::Observation;
use super::load::{ConfirmedBatch, POLL_INTERVAL, RecordingClient};
use anyhow::{Context as _, Result};
use gerdt_client::{
    BatchError, EventDeclaration, PaymentError, PaymentState, Signer, WriteError, WriteOutcome,
};
use gerdt_payments::JobFacts;
use gerdt_settlement::{ExportError, ExportRequest, export_with_signer};
use gerdt_types::tables::{Claims, Jobs};
use gerdt_types::{
    Action, Amount, Expiry, Height, LogChange, PaymentAction, PaymentDecision, PaymentEntry,
    Refusal, Transaction,
};
use std::{sync::OnceLock, sync::atomic::Ordering, time::Duration};
use tokio::time::sleep;

const PAYMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Few enough that exporters use the same run id, concurrently and later.
const RUN_ID_COUNT: usize = 4;
/// The holds that are in force at a time, and so remain at the end.
const MAX_HOLD_COUNT: usize = 6;
const MAX_SHORT_LIFETIME_BLOCKS: u64 = 7;
/// Short, because only its expiry proves the refusal of a decision that no mempool admits.
const DECISION_LIFETIME_BLOCKS: u64 = 16;

impl RecordingClient {
    /// Sends named, ordinary, nearly expired and unfunded transfers in turn.
    pub async fn submit_transfers(self) -> Result<()> {
        let Self { load, client, .. } = &self;
        while load.is_active() {
            let transfer = load.transfer_count.fetch_add(1, Ordering::Relaxed);
            self.retry_call("read balances", || self.read_recent_balances(transfer + 1)).await;
            let (name, recipient) = (load.format_name(transfer), load.compute_recipient(transfer));
            let amount =
                Amount(if transfer % 16 == 15 { u64::MAX / 2 } else { 1 + transfer as u64 });
            let action = Action::Transfer { recipient, amount };
            let transaction = match transfer % 4 {
                0 => None,
                1 => Some(client.sign_action(&load.submitter, action)),
                _ => Some(
                    self.sign_expiring(action, 1 + transfer as u64 % MAX_SHORT_LIFETIME_BLOCKS),
                ),
            };
            let submit_transfer = || async {
                let outcome = match transaction.as_slice() {
                    [] => client
                        .transfer_funds(&load.submitter, &name, recipient, amount)
                        .await
                        .map(|record| record.height),
                    transactions => client.submit_transactions(transactions).await.remove(0),
                };
                Ok(Observation::Transfer {
                    transfer,
                    amount,
                    saved_height: get_saved_height(outcome)?,
                })
            };
            self.retry_call(&format!("submit transfer {transfer}"), submit_transfer).await;
            sleep(POLL_INTERVAL).await;
            self.retry_call(&format!("repeat transfer {transfer}"), submit_transfer).await;
        }
        Ok(())
    }

    pub async fn export_payments(self) -> Result<()> {
        while self.load.is_active() {
            if let Some((batch, run_index)) =
                self.choose_batch().zip(self.choose_index(RUN_ID_COUNT))
            {
                self.export_run(batch, &format!("run-{run_index}")).await;
            }
            sleep(PAYMENT_INTERVAL).await;
        }
        Ok(())
    }

    /// Holds payments while exporters run, and later releases most of them.
    pub async fn control_payments(self) -> Result<()> {
        let mut held_jobs = Vec::new();
        while self.load.is_active() {
            if let Some(batch) = self.choose_batch()
                && let Some(job_index) = self.choose_index(self.load.count_jobs(batch))
            {
                self.decide_payment(batch, job_index, PaymentDecision::Hold).await;
                held_jobs.push((batch, job_index));
            }
            if held_jobs.len() > MAX_HOLD_COUNT {
                let (batch, job_index) = held_jobs.remove(0);
                let decision = match self.load.get_batch(batch).has_verifier || job_index < 3 {
                    true => PaymentDecision::Release,
                    false => PaymentDecision::ReleaseUnverified,
                };
                self.decide_payment(batch, job_index, decision).await;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn decide_payment(&self, batch: usize, job_index: usize, decision: PaymentDecision) {
        let ConfirmedBatch { owner, number, expected_rows, .. } = self.load.get_batch(batch);
        let history = loop {
            match self.client.fetch_payment_history(owner.get_account(), number).await {
                Ok(history) => break history,
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        };
        let job_id = &expected_rows[job_index].job_id;
        let mut jobs = history.get_batch().jobs.iter().zip(history.list_payments());
        let job =
            jobs.find(|(job, row)| job.job_id == *job_id && row.state != PaymentState::Exported);
        let Some((&JobFacts { index, .. }, _)) = job else { return };
        // It sends the action itself, because the checker needs the height of each saved decision.
        let (is_batch_aborted, index_ranges) =
            (history.get_batch().is_aborted, vec![(index, index + 1)]);
        let change =
            LogChange::Append(PaymentEntry::Decision { decision, is_batch_aborted, index_ranges });
        let action = Action::from(PaymentAction {
            batch: number,
            previous_sequence: history.sequence,
            change,
        });
        let transactions = [self.sign_expiring_as(&owner, action, DECISION_LIFETIME_BLOCKS)];
        self.retry_call("hold or release a payment", || async {
            let outcome = self.client.submit_transactions(&transactions).await.remove(0);
            let saved_height = get_saved_height(outcome)?;
            Ok(Observation::Decision { batch, job_index, decision, saved_height })
        })
        .await;
    }

    /// Waits until `batch` is settled and stored, exports its remaining payments and its evidence,
    /// and downloads every result that an honest worker must store.
    pub async fn complete_batch(self, batch: usize) -> Result<()> {
        self.client.wait_for_batch(self.load.get_batch_number(batch), |_| ()).await?;
        self.export_run(batch, "last").await;
        self.retry_call("export evidence", || self.read_evidence(batch)).await;
        self.retry_call("read windows", || self.read_windows(batch)).await;
        self.retry_call("read disputes", || self.read_disputes(batch)).await;
        for job_index in self.wait_for_stored_results(batch).await? {
            let request = format!("download result {batch}/{job_index}");
            self.retry_call(&request, || self.download_result(batch, job_index)).await;
        }
        Ok(())
    }

    /// Returns the indexes of the jobs that have a verifier or an honest executor's claim.
    async fn wait_for_stored_results(&self, batch: usize) -> Result<Vec<usize>> {
        let Self { load, client, .. } = self;
        let ConfirmedBatch { number, expected_rows, has_verifier, .. } = load.get_batch(batch);
        if has_verifier {
            // The wait ends when a result is overdue (R9), but the verifier must still store it.
            while client.wait_for_results(number).await?.pending_count > 0 {
                sleep(POLL_INTERVAL).await;
            }
            let has_result = |index: &usize| expected_rows[*index].result_root.is_some();
            return Ok((0..expected_rows.len()).filter(has_result).collect());
        }
        loop {
            if let Ok((jobs, claims)) = tokio::try_join!(
                client.scan_rows::<Jobs>(&number),
                client.scan_rows::<Claims>(&number)
            ) {
                let honest_claims = claims.value.iter().filter(|((job, _), claim)| {
                    let lease = jobs.value[job.index as usize].1.lease;
                    lease.is_some_and(|lease| lease.account == claim.account)
                        && load.honest_accounts.contains(&claim.account)
                });
                return Ok(honest_claims.map(|((job, _), _)| job.index as usize).collect());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn sign_expiring(&self, action: Action, lifetime_blocks: u64) -> Transaction {
        self.sign_expiring_as(&self.signer, action, lifetime_blocks)
    }

    pub fn sign_expiring_as(
        &self,
        signer: &Signer,
        action: Action,
        lifetime_blocks: u64,
    ) -> Transaction {
        let height = self.client.get_height() + lifetime_blocks;
        let (key, expiry) = (&signer.key, Some(Expiry { height, salt: 0 }));
        Transaction::sign(&self.client.get_chain_id(), key, None, expiry, action)
    }

    /// Repeats an action that has no further effect the second time, until it has applied.
    pub async fn apply_action(&self, signer: &Signer, action: Action) {
        while let Err(error) = self.client.submit_action(signer, action.clone()).await
            && error.get_refusal() != Some(&Refusal::Duplicate)
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The controller can release a lie of a batch without a verifier, which the verified copy then
    /// contradicts. The operator holds such a job, as the refusal advises.
    async fn export_run(&self, batch: usize, run_id: &str) {
        while let Some(job_index) = self.export_unambiguous_run(batch, run_id).await {
            self.decide_payment(batch, job_index, PaymentDecision::Hold).await;
        }
    }

    /// Returns the index of an ambiguous job if that has prevented the run.
    async fn export_unambiguous_run(&self, batch: usize, run_id: &str) -> Option<usize> {
        let ConfirmedBatch { name, number, owner, expected_rows, .. } = self.load.get_batch(batch);
        let (client, account) = (&self.client, owner.get_account());
        let (has_payment, ambiguous_index) = (OnceLock::new(), OnceLock::new());
        self.retry_call(&format!("export {run_id} of batch {batch}"), || async {
            let call_height = client.fetch_height().await?;
            // Only a cancelled copy has no declaration. It is an attempt at its original's event.
            if client
                .fetch_payment_history(account, number)
                .await?
                .get_batch()
                .declaration
                .is_none()
            {
                let event = EventDeclaration::Event(name.replace("-cancelled", "-unverified"));
                client.declare_event(&owner, number, &event, &[]).await?;
            }
            let directory = tempfile::tempdir()?;
            let request = ExportRequest::new(&name, run_id, directory.path().join("payments.csv"));
            let is_repeat =
                match export_with_signer(client, account, &|| Ok(owner.clone()), &request).await {
                    Err(ExportError::Batch(BatchError::Payment(PaymentError::AbortedBatch(_)))) => {
                        return Ok(Observation::RefusedExport { batch });
                    }
                    Err(ExportError::Batch(BatchError::Payment(PaymentError::AmbiguousJobs {
                        job_id,
                        ..
                    }))) => {
                        let index = expected_rows.iter().position(|row| row.job_id == job_id);
                        let job_index = index.context("the ambiguous job is not in the batch")?;
                        ambiguous_index.get_or_init(|| job_index);
                        return Ok(Observation::AmbiguousExport { batch, job_index });
                    }
                    result => result?.is_repeat,
                };
            let run = client
                .fetch_payment_run(account, number, run_id)
                .await?
                .context("the run is absent")?;
            let text = std::fs::read_to_string(&request.output_path)?;
            let rows = text.lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
            let payouts = rows
                .map(|row| Ok((row[0].to_owned(), row[2].parse()?)))
                .collect::<Result<Vec<_>>>()?;
            has_payment.get_or_init(|| !payouts.is_empty());
            let (run_id, end_height, observed_height) =
                (run_id.into(), run.height, run.header.observed_height);
            Ok(Observation::PaymentRun {
                batch,
                run_id,
                end_height,
                observed_height,
                call_height,
                payouts,
                is_repeat,
            })
        })
        .await;
        if has_payment.get() == Some(&true) {
            self.retry_call("write pain.001", || self.write_bank_file(batch, run_id)).await;
        }
        ambiguous_index.into_inner()
    }
}

/// Returns `None` for a proven refusal, and an error for an unknown outcome.
pub fn get_saved_height(outcome: WriteOutcome) -> Result<Option<Height>> {
    match outcome {
        Err(error @ WriteError::Unknown(_)) => Err(error.into()),
        proven => Ok(proven.ok()),
    }
}
