//! The writers of a chaos run. Each repeats its request until the outcome is proven.

use super::history::Observation;
use super::load::{POLL_INTERVAL, RecordingClient};
use crate::{bench::JobOptions, reference::execute_jobs};
use anyhow::Result;
use gerdt_client::{BatchRequest, WriteError, WriteOutcome};
use gerdt_engine::Engine;
use gerdt_types::{Action, Amount, Expiry, Transaction};
use rand::RngExt;
use std::sync::{OnceLock, atomic::Ordering};
use std::time::Duration;
use tokio::{task::block_in_place, time::sleep};

const BATCH_INTERVAL: Duration = Duration::from_secs(1);
const PAYMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Few enough that exporters use the same run id, concurrently and later.
const RUN_ID_COUNT: usize = 4;
const MAX_SHORT_LIFETIME_BLOCKS: u64 = 7;

impl RecordingClient {
    pub async fn submit_batches(self) -> Result<()> {
        let Self { load, client, .. } = &self;
        let options = JobOptions {
            jobs: None,
            job_count: load.batch_job_count,
            min_steps: 5_000_000,
            max_steps: 1_000_000_000,
            result_bytes: 100_000,
        };
        let mut rng = load.create_rng("jobs");
        while load.is_active() {
            let (batch, list) = (load.count_batches(), options.load_jobs(rng.random())?);
            let rows = block_in_place(|| execute_jobs(&list, Engine::default(), || ()))?.rows;
            let request = BatchRequest {
                name: load.format_name(batch),
                jobs: list.jobs,
                programs: list.programs,
                verifiers: vec![load.submitter.get_account()],
            };
            let number = OnceLock::new();
            self.retry_call(&format!("submit batch {batch}"), || async {
                let submitted = client.submit_batch(&load.submitter, &request, drop).await?;
                number.get_or_init(|| submitted.number);
                Ok(Observation::Submission {
                    batch,
                    height: submitted.height,
                    expected_rows: rows.clone(),
                })
            })
            .await;
            load.batch_numbers.lock().extend(number.get());
            sleep(BATCH_INTERVAL).await;
        }
        Ok(())
    }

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
                _ => {
                    let height =
                        client.get_height() + 1 + transfer as u64 % MAX_SHORT_LIFETIME_BLOCKS;
                    let (key, expiry) = (&load.submitter.key, Some(Expiry { height, salt: 0 }));
                    Some(Transaction::sign(&client.get_chain_id(), key, None, expiry, action))
                }
            };
            let submit_transfer = || async {
                let outcome = match transaction.as_slice() {
                    [] => client
                        .transfer_funds(&load.submitter, &name, recipient, amount)
                        .await
                        .map(|record| record.height),
                    transactions => client.submit_transactions(transactions).await.remove(0),
                };
                observe_transfer(transfer, amount, outcome)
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

    /// Waits until `batch` is settled, exports its remaining payments and downloads every result.
    pub async fn complete_batch(self, batch: usize) -> Result<()> {
        self.client.wait_for_batch(self.load.get_batch_number(batch), |_| ()).await?;
        self.export_run(batch, "last").await;
        for job_index in 0..self.load.batch_job_count as usize {
            let request = format!("download result {batch}/{job_index}");
            self.retry_call(&request, || self.download_result(batch, job_index)).await;
        }
        Ok(())
    }

    async fn export_run(&self, batch: usize, run_id: &str) {
        let number = self.load.get_batch_number(batch);
        self.retry_call(&format!("export {run_id} of batch {batch}"), || async {
            let run =
                self.client.record_payment_run(&self.load.submitter, number, run_id).await?.run;
            let export = self.client.fetch_payment_export(number, run).await?;
            let payouts = export
                .payments
                .into_iter()
                .map(|payment| (payment.job_id, payment.payout))
                .collect();
            Ok(Observation::PaymentRun {
                batch,
                run_id: run_id.into(),
                end_height: export.run.end_height,
                payouts,
            })
        })
        .await;
    }
}

fn observe_transfer(transfer: usize, amount: Amount, outcome: WriteOutcome) -> Result<Observation> {
    match outcome {
        Err(error @ WriteError::Unknown(_)) => Err(error.into()),
        proven => Ok(Observation::Transfer { transfer, amount, saved_height: proven.ok() }),
    }
}
