//! `gerdt batch submit`

use super::{JobsFileArguments, parse_rate, plan::write_plan};
use crate::{
    commands::payment::EventArguments, context::Context, output::print_message, progress::Progress,
};
use anyhow::{Result, bail};
use gerdt_client::{BatchError, BatchRequest, SubmittedBatch};
use gerdt_jobs_file::{JobList, JobsFileOptions};
use gerdt_sample::choose_rates;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    input: JobsFileArguments,
    /// The batch's name, unique for this account
    #[arg(long, value_name = "ID")]
    batch_id: String,
    #[command(flatten)]
    event: EventArguments,
    /// Name no verifier: a wrong result then becomes final unless some watcher challenges it
    #[arg(long)]
    no_verifier: bool,
    /// Print the rate, fees, bonds and projected finish, and submit nothing
    #[arg(long)]
    dry_run: bool,
    /// Declare this speed instead of measuring it; use it if the workers are slower than this machine
    #[arg(long, value_name = "STEPS_PER_SECOND", value_parser = parse_rate)]
    rate: Option<u64>,
    /// Submit even if every sampled job fails, or one fails for lack of a declaration
    #[arg(long)]
    allow_failures: bool,
    /// Submit even if the batch's windows cannot close within a day
    #[arg(long)]
    allow_late_close: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let (client, signer) = (config.create_client()?, config.load_signer()?);
        let genesis = client.get_genesis();
        let (list, data) = self.input.load_jobs(
            JobsFileOptions::for_chain(genesis),
            Some(genesis),
            self.allow_failures,
        )?;
        genesis.validate_minor_unit()?;
        let parameters = client.fetch_parameters().await?;
        let rates = choose_rates(&list, data.as_ref(), &parameters, self.rate)?;
        let verifiers =
            if self.no_verifier { Vec::new() } else { config.resolve_verifiers(&signer) };
        let JobList { jobs, programs } = list;
        let event = self.event.into_declaration();
        let request = BatchRequest { name: self.batch_id, jobs, programs, verifiers, rates, event };
        let account = signer.get_account();
        let plan = match client.plan_batch(account, &request, data.as_deref()).await {
            Err(error @ BatchError::NoWatcher(_)) => {
                bail!("{error}; start `gerdt watcher run` or pass --no-verifier")
            }
            result => result?,
        };
        if plan.is_none() && self.rate.is_some() {
            client.validate_saved_rates(account, &request).await?;
        }
        if self.dry_run {
            let plan = match plan {
                None => client.plan_missing_jobs(account, &request).await?,
                plan => plan,
            };
            return context.print_data(&plan, |stdout| {
                let Some(plan) = &plan else {
                    return writeln!(stdout, "batch {} exists with these jobs", request.name);
                };
                if let Some(added_count) = plan.added_count {
                    let job_count = request.jobs.len() as u32;
                    let error = BatchError::Incomplete { added_count, job_count };
                    writeln!(stdout, "batch {} exists, but {error}", request.name)?;
                }
                write_plan(stdout, plan, &genesis.currency)
            });
        }
        if let Some(plan) = &plan {
            // Like every message, it may be lost.
            let _ = write_plan(&mut std::io::stderr(), plan, &genesis.currency);
            if !self.allow_late_close {
                plan.validate_close()?;
            }
        } else if !self.allow_late_close {
            client.validate_resumed_close(account, &request).await?;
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
            client.submit_checked_batch(&signer, &request, self.allow_late_close, move |count| {
                progress.set_count(count.into())
            });
        let batch = result.await?;
        let SubmittedBatch { batch_id, job_count, total_limit, height, .. } = &batch;
        let currency = &client.get_genesis().currency;
        context.print_data(&batch, |stdout| {
            write!(stdout, "batch {batch_id} is saved at height {height}: ")?;
            writeln!(stdout, "{job_count} jobs, total limit {total_limit} {currency}")
        })
    }
}
