//! `gerdt watch`

use super::worker_metrics::{WorkerReader, start_worker_metrics};
use crate::{context::Context, output::write_stdout, stderr::FINAL_WRITE_TIMEOUT};
use anyhow::{Result, ensure};
use gerdt_client::files;
use gerdt_types::tables::{Accounts, Authorizations};
use gerdt_types::{AccountId, Amount, JobId, Refusal, escape_text};
use gerdt_worker::{Coverage, JobSelection, RETRY_DELAY, Shortage, UncoveredJob, WatchStatus};
use gerdt_worker::{UnsavedVerdicts, run_independent_watcher, skip_outage, validate_credential};
use serde::Serialize;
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

/// Every job has settled correctly, but the watcher could not have stopped a lie on some.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} job(s) were uncovered when they settled; add funds or threads, or narrow the selection"
)]
pub struct UncoveredSettlements(usize);

/// One change of the status.
#[derive(Serialize)]
struct Update<'a> {
    is_disconnected: bool,
    #[serde(flatten)]
    coverage: Coverage,
    uncovered_count: usize,
    settled_uncovered_count: usize,
    aborted_count: usize,
    needed_funds: Amount,
    /// The jobs that have become uncovered since the previous update, or whose details have changed.
    new_uncovered_jobs: Vec<NamedJob<'a>>,
}

#[derive(Serialize)]
struct NamedJob<'a> {
    job: JobId,
    #[serde(flatten)]
    details: &'a UncoveredJob,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = files::load_config(context.get_config_path()?)?;
        let reader = WorkerReader::new(&config)?;
        UnsavedVerdicts::open(&config.data_dir, &reader.client);
        while let Err(error) =
            reader.client.validate_with_refresh(|| self.validate_accounts(&reader)).await
        {
            skip_outage::<()>(Err(error.downcast()?))?;
            validate_credential(&reader.client, reader.account, reader.signer).await?;
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let (status_sender, status_receiver) = watch::channel(WatchStatus::default());
        start_worker_metrics(&config, Some(status_receiver.clone())).await?;
        let selection = JobSelection {
            owner: self.owner,
            batch_ids: self.batch_ids.into_iter().collect(),
            beneficiaries: self.beneficiaries.into_iter().collect(),
        };
        let is_json = context.json;
        let (completion_sender, completion) = oneshot::channel();
        std::thread::spawn(move || {
            print_updates(status_receiver, is_json);
            completion_sender.send(())
        });
        let publish_status =
            move |status: &WatchStatus| _ = status_sender.send_replace(status.clone());
        crate::allocator::start_background_purging()?;
        let WatchStatus { coverage, settled_uncovered_count, aborted_count, .. } =
            run_independent_watcher(config, selection, publish_status).await?;
        let Coverage { confirmed_count, replayed_count, missed_count, contradicted_count, .. } =
            coverage;
        let _ = tokio::time::timeout(FINAL_WRITE_TIMEOUT, completion).await;
        ensure!(
            missed_count + contradicted_count == 0,
            "{missed_count} job(s) settled before this watcher executed them, and {contradicted_count} on another trace"
        );
        ensure!(
            coverage.unknown_count == 0,
            "data_dir has no verdict on {} job(s) that settled under an earlier process; check them with `gerdt evidence rerun`",
            coverage.unknown_count
        );
        ensure!(
            confirmed_count + replayed_count + aborted_count > 0,
            "the batches have no job that matches the selection"
        );
        ensure!(settled_uncovered_count == 0, UncoveredSettlements(settled_uncovered_count));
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

/// Prints the latest status until its sender is dropped. It needs its own thread, because a
/// blocked or failing stdout must not stop the challenges.
fn print_updates(mut receiver: watch::Receiver<WatchStatus>, is_json: bool) {
    let mut last_status = WatchStatus::default();
    while futures::executor::block_on(receiver.changed()).is_ok() {
        let status = receiver.borrow_and_update().clone();
        let jobs = status.uncovered_jobs.iter();
        let new_jobs = jobs.filter(|&(id, job)| last_status.uncovered_jobs.get(id) != Some(job));
        let update = Update {
            is_disconnected: status.is_disconnected,
            coverage: status.coverage,
            uncovered_count: status.uncovered_jobs.len(),
            settled_uncovered_count: status.settled_uncovered_count,
            aborted_count: status.aborted_count,
            needed_funds: status.needed_funds,
            new_uncovered_jobs: new_jobs.map(|(&job, details)| NamedJob { job, details }).collect(),
        };
        if write_stdout(|stdout| write_update(stdout, &update, is_json)).is_ok() {
            last_status = status;
        }
    }
}

fn write_update(output: &mut dyn Write, update: &Update, is_json: bool) -> io::Result<()> {
    if is_json {
        return writeln!(output, "{}", serde_json::to_string(update)?);
    }
    for NamedJob { job, details } in &update.new_uncovered_jobs {
        let shortage = match details.shortage {
            Shortage::Cores => "too few threads",
            Shortage::Time => "too little time",
            Shortage::Funds if details.has_lie => "a standing trace differs, and too few funds",
            Shortage::Funds => "too few funds",
        };
        let (name, height) = (escape_text(&details.name), details.deadline_height);
        writeln!(
            output,
            "uncovered job {job} ({name}): {shortage}; its window can close at height {height}"
        )?;
    }
    if update.is_disconnected {
        return writeln!(
            output,
            "no validator replies, so no job is protected (a late or outdated reply does not count)"
        );
    }
    let Update { coverage, uncovered_count, needed_funds, .. } = update;
    let rare_counts = [(", unknown", coverage.unknown_count), ("; aborted", update.aborted_count)];
    let rare_counts = rare_counts.iter().filter(|(_, count)| *count > 0);
    let suffix = String::from_iter(rare_counts.map(|(name, count)| format!("{name} {count}")));
    writeln!(
        output,
        "queued {}, backlog {}, checked {}, challenged {}; uncovered {uncovered_count}, needed funds \
         {needed_funds}; settled: replayed {}, confirmed {}, missed {}, contradicted {}{suffix}",
        coverage.queued_count,
        coverage.backlog_count,
        coverage.checked_count,
        coverage.challenged_count,
        coverage.replayed_count,
        coverage.confirmed_count,
        coverage.missed_count,
        coverage.contradicted_count
    )
}
