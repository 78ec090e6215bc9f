//! `gerdt watch`

use super::worker_metrics::{WorkerReader, start_worker_metrics};
use crate::{context::Context, output::write_stdout, stderr::FINAL_WRITE_TIMEOUT};
use anyhow::{Result, ensure};
use gerdt_client::files;
use gerdt_types::tables::{Accounts, Authorizations};
use gerdt_types::{AccountId, Refusal};
use gerdt_worker::{Coverage, JobSelection, RETRY_DELAY, run_independent_watcher, skip_outage};
use std::io::{self, Write};
use tokio::sync::{oneshot, watch};

/// One each for discovery, the start of executions, extensions and the connections.
pub const RUNTIME_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account that submits the batches
    #[arg(long, value_name = "ACCOUNT")]
    owner: AccountId,
    /// Check only this batch, which need not exist yet, and exit when it is settled; repeatable
    #[arg(long = "batch-id", value_name = "ID")]
    batch_ids: Vec<String>,
    /// Check only this beneficiary's jobs; repeatable
    #[arg(long = "beneficiary", value_name = "REFERENCE")]
    beneficiaries: Vec<String>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = files::load_config(context.get_config_path()?)?;
        let reader = WorkerReader::new(&config)?;
        while let Err(error) =
            reader.client.validate_with_refresh(|| self.validate_accounts(&reader)).await
        {
            skip_outage::<()>(Err(error.downcast()?))?;
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let (coverage_sender, coverage_receiver) = watch::channel(Coverage::default());
        start_worker_metrics(&config, Some(coverage_receiver.clone())).await?;
        let selection = JobSelection {
            owner: self.owner,
            batch_ids: self.batch_ids.into_iter().collect(),
            beneficiaries: self.beneficiaries.into_iter().collect(),
        };
        let is_json = context.json;
        let (completion_sender, completion) = oneshot::channel();
        std::thread::spawn(move || {
            print_updates(coverage_receiver, is_json);
            completion_sender.send(())
        });
        let publish_coverage =
            move |coverage: &Coverage| _ = coverage_sender.send_replace(*coverage);
        crate::allocator::start_background_purging()?;
        let Coverage { confirmed_count, missed_count, contradicted_count, .. } =
            run_independent_watcher(config, selection, publish_coverage).await?;
        let _ = tokio::time::timeout(FINAL_WRITE_TIMEOUT, completion).await;
        ensure!(
            missed_count + contradicted_count == 0,
            "{missed_count} job(s) settled before this watcher executed them, and {contradicted_count} on another trace"
        );
        ensure!(confirmed_count > 0, "the batches have no job that matches the selection");
        Ok(())
    }

    /// Fails now if a challenge would be refused later.
    async fn validate_accounts(&self, reader: &WorkerReader) -> Result<()> {
        let (&WorkerReader { ref client, signer, account }, owner) = (reader, self.owner);
        ensure!(
            client.get_row::<Accounts>(&owner).await?.value.is_some(),
            "--owner {owner} is not on the ledger"
        );
        ensure!(
            account == signer
                || client.get_row::<Authorizations>(&(account, signer)).await?.value.is_some(),
            Refusal::UnauthorizedWorker { account, signer }
        );
        // Bonded funds count, so that a restart resumes the games of earlier claims.
        let record = client.get_row::<Accounts>(&account).await?.value.unwrap_or_default();
        let (funds, min_bond) =
            (record.balance + record.bonded, client.fetch_parameters().await?.min_bond);
        if funds < min_bond {
            let message =
                format!("account {account} has {funds}, but a challenge needs at least {min_bond}");
            // Extensions are fees, and a restart must resume those of a lie (C10).
            ensure!(record.fees_paid >= min_bond - funds, message);
            tracing::warn!("{message}");
        }
        Ok(())
    }
}

/// Prints the latest coverage until its sender is dropped. It needs its own thread, because a
/// blocked or failing stdout must not stop the challenges.
fn print_updates(mut receiver: watch::Receiver<Coverage>, is_json: bool) {
    while futures::executor::block_on(receiver.changed()).is_ok() {
        let coverage = *receiver.borrow_and_update();
        drop(write_stdout(|stdout| write_coverage(stdout, &coverage, is_json)));
    }
}

fn write_coverage(output: &mut dyn Write, coverage: &Coverage, is_json: bool) -> io::Result<()> {
    if is_json {
        return writeln!(output, "{}", serde_json::to_string(coverage)?);
    }
    writeln!(
        output,
        "queued {}, backlog {}, checked {}, challenged {}; settled: confirmed {}, missed {}, contradicted {}",
        coverage.queued_count,
        coverage.backlog_count,
        coverage.checked_count,
        coverage.challenged_count,
        coverage.confirmed_count,
        coverage.missed_count,
        coverage.contradicted_count
    )
}
