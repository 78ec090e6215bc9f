//! `gerdt batch submit`

use super::JobsFileArguments;
use crate::{context::Context, output::print_message, progress::Progress};
use anyhow::{Result, bail};
use gerdt_client::{BatchError, BatchRequest, Client, FundsEstimate, SubmittedBatch};
use gerdt_formats::JobList;
use gerdt_types::{AccountId, Amount, tables::Accounts};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    input: JobsFileArguments,
    /// The batch's name, unique for this account
    #[arg(long, value_name = "ID")]
    batch_id: String,
    /// Name no verifier: a wrong result then becomes final unless some watcher challenges it
    #[arg(long)]
    no_verifier: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let (client, signer) = (config.create_client()?, config.load_signer()?);
        let (JobList { jobs, programs }, data) =
            self.input.load_jobs(Some(client.get_genesis()))?;
        let verifiers =
            if self.no_verifier { Vec::new() } else { config.resolve_verifiers(&signer) };
        let request = BatchRequest { name: self.batch_id, jobs, programs, verifiers };
        let account = signer.get_account();
        let low_funds = match client.validate_submission(account, &request, data.as_deref()).await {
            Err(error @ BatchError::NoWatcher(_)) => {
                bail!("{error}; start `gerdt watcher run` or pass --no-verifier")
            }
            result => result?.filter(|estimate| estimate.available < estimate.max_required),
        };
        if let Some(FundsEstimate { min_required, max_required, available, .. }) = low_funds {
            print_message(format_args!(
                "warning: the batch needs {min_required}, or up to {max_required} if congestion \
                 raises the fees; a balance of {available} could then run out before the last job"
            ));
        }
        if let Some(data) = data {
            print_message(format_args!(
                "replicating the data file ({} bytes)",
                data.get_bytes().len()
            ));
            client.upload_data(&signer, &data).await?;
        }
        let progress = Progress::new("jobs saved", request.jobs.len() as u64);
        let result =
            client.submit_batch(&signer, &request, move |count| progress.set_count(count.into()));
        let batch = result.await?;
        if let Some(FundsEstimate { bond, .. }) = low_funds {
            warn_without_bond(&client, account, bond).await;
        }
        let SubmittedBatch { batch_id, job_count, total_limit, height, .. } = &batch;
        let currency = &client.get_genesis().currency;
        context.print_data(&batch, |stdout| {
            write!(stdout, "batch {batch_id} is saved at height {height}: ")?;
            writeln!(stdout, "{job_count} jobs, total limit {total_limit} {currency}")
        })
    }
}

/// Warns if raised fees have left `account` less than one `bond`. The batch is saved already, so a
/// failed read is no error.
async fn warn_without_bond(client: &Client, account: AccountId, bond: Amount) {
    let record = client.get_row::<Accounts>(&account).await.ok().and_then(|reply| reply.value);
    if let Some(funds) = record.map(|record| record.balance + record.bonded)
        && funds < bond
    {
        print_message(format_args!(
            "warning: fees have left {funds}, but the account's watchers need a bond of {bond} to \
             verify the jobs; add funds"
        ));
    }
}
