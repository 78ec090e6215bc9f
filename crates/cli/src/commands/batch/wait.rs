//! `gerdt batch wait`

use super::BatchArgument;
use crate::{context::Context, output::print_message, progress::Progress};
use anyhow::{Result, bail};
use gerdt_client::{BatchError, Client, ClientError, OutcomeCounts};
use gerdt_types::{AccountId, Batch};
use serde_json::json;
use std::time::Duration;
use tokio::time::timeout;

/// Bounds the search for the cause of a timeout.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// Fail after this long; the default is to wait through any outage
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    timeout: Option<u64>,
    /// Also wait until validators store every result, and fail if one is absent or overdue
    #[arg(long)]
    results: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let (client, owner) = (config.create_client()?, config.resolve_batch_owner()?);
        let (batch_id, timeout_s) = (&self.batch.batch_id, self.timeout.unwrap_or(u64::MAX));
        let settlement = async {
            let batch = wait_for_settlement(&client, owner, batch_id).await?;
            if self.results {
                let report_outage =
                    |error: &ClientError| print_message(format_args!("waiting: {error}"));
                client.wait_for_storage(owner, batch_id, report_outage).await?;
            }
            anyhow::Ok((batch, client.wait_for_outcome_counts(owner, batch_id).await?))
        };
        let Ok(result) = timeout(Duration::from_secs(timeout_s), settlement).await else {
            let cause =
                match timeout(DIAGNOSIS_TIMEOUT, describe_delay(&client, owner, batch_id)).await {
                    Ok(result) => result.unwrap_or_else(|error| error.to_string()),
                    Err(_) => "no validator replies".into(),
                };
            bail!("timeout after {timeout_s} s: {cause}");
        };
        let (Batch { settled_count, total_payout, .. }, counts) = result?;
        let OutcomeCounts { failed_count, unverified_count, aborted_count, is_cancelled } = counts;

        let currency = &client.get_genesis().currency;
        let summary = json!({
            "batch_id": batch_id,
            "job_count": settled_count,
            "total_payout": total_payout,
            "height": client.get_height(),
            "aborted_count": aborted_count,
            "failed_count": failed_count,
            "unverified_count": unverified_count,
            "is_cancelled": is_cancelled,
        });
        context.print_data(&summary, |stdout| {
            write!(stdout, "batch {batch_id} is settled: ")?;
            writeln!(stdout, "{settled_count} jobs, total payout {total_payout} {currency}")?;
            if is_cancelled {
                writeln!(stdout, "it was cancelled, so the other jobs of its file never ran")?;
            }
            if failed_count + unverified_count + aborted_count > 0 {
                write!(stdout, "{failed_count} failed, {unverified_count} unverified")?;
                match aborted_count {
                    0 => write!(stdout, ": ")?,
                    _ => write!(stdout, ", {aborted_count} aborted: ")?,
                }
                writeln!(stdout, "`gerdt payment list` names them")?;
            }
            Ok(())
        })
    }
}

async fn wait_for_settlement(client: &Client, owner: AccountId, batch_id: &str) -> Result<Batch> {
    let progress = Progress::new("jobs settled", 0);
    let batch = client.wait_for_named_batch(owner, batch_id, |update| match update {
        Ok(batch) => {
            progress.set_total_count(batch.spec.job_count.into());
            progress.set_count(batch.settled_count.into());
        }
        Err(error) => progress.print_message(format_args!("waiting: {error}")),
    });
    Ok(batch.await?)
}

async fn describe_delay(client: &Client, owner: AccountId, batch_id: &str) -> Result<String> {
    let number = client.find_batch(owner, batch_id).await?;
    let batch = client.fetch_batch(number).await?;
    let (added_count, job_count) = (batch.added_count, batch.spec.job_count);
    let mut cause = format!("{} of {job_count} jobs are settled", batch.settled_count);
    if added_count < job_count {
        cause += &format!("; {}", BatchError::Incomplete { added_count, job_count });
    } else if batch.settled_count == job_count {
        let stored_count = client.count_stored_results(number).await?.stored_count;
        cause += &format!("; {stored_count} results are stored");
    } else if let Some((id, _)) = (client.fetch_job_records(number, &batch).await?.into_iter())
        .find(|(_, job)| !job.has_ended())
    {
        let details = client.fetch_job_details(id).await?;
        for reason in client.fetch_wait_reasons(&details).await?.iter().take(1) {
            cause += &format!("; job {:?} is waiting for {reason}", details.spec.name);
        }
    }
    let status = client.fetch_status().await?;
    if !status.has_quorum {
        cause += &format!("; no quorum: the ledger has stopped at height {}", status.height);
    }
    Ok(cause)
}
