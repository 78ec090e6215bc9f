//! `gerdt batch submit`

use super::{JobsFileArguments, parse_rate, plan::write_plan};
use crate::commands::dataset::{PUBLICATION_NOTICE, create_upload_printer};
use crate::{commands::payment::EventArguments, context::Context, progress::Progress};
use anyhow::Result;
use gerdt_client::{BatchError, BatchRequest, Client, ClientConfig, SubmittedBatch};
use gerdt_jobs_file::{JobList, JobsFileOptions};
use gerdt_sample::choose_rates;
use gerdt_settlement::{Submission, SubmissionEvent, fetch_file_options};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    submission: SubmissionArguments,
    /// Print the rate, fees, bonds and projected finish, and submit nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct SubmissionArguments {
    #[command(flatten)]
    pub input: JobsFileArguments,
    /// The batch's name, unique for this account
    #[arg(long, value_name = "ID")]
    pub batch_id: String,
    #[command(flatten)]
    event: EventArguments,
    /// Name no verifier: a wrong result then becomes final unless some watcher challenges it
    #[arg(long)]
    no_verifier: bool,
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

impl SubmissionArguments {
    pub async fn load_submission(
        self,
        config: &ClientConfig,
        client: &Client,
    ) -> Result<Submission> {
        let (signer, genesis) = (config.load_signer()?, client.get_genesis());
        genesis.validate_minor_unit()?;
        let event = self.event.into_declaration();
        let options =
            fetch_file_options(client, signer.get_account(), &self.batch_id, event.as_ref()).await;
        // An outage does not hide an error in the files.
        let known_options =
            options.as_ref().map_or(JobsFileOptions::for_chain(genesis), Clone::clone);
        let (list, files) =
            self.input.load_jobs(known_options, Some(genesis), self.allow_failures)?;
        options?;
        let parameters = client.fetch_parameters().await?;
        let rates = choose_rates(&list, &files, &parameters, self.rate)?;
        let verifiers =
            if self.no_verifier { Vec::new() } else { config.resolve_verifiers(&signer) };
        let JobList { jobs, programs } = list;
        let request = BatchRequest { name: self.batch_id, jobs, programs, verifiers, rates, event };
        let (has_stated_rate, allows_late_close) = (self.rate.is_some(), self.allow_late_close);
        let gerdt_vm::JobFiles { data, dataset } = files;
        if data.is_some() || dataset.is_some() {
            crate::output::print_message(PUBLICATION_NOTICE);
        }
        Ok(Submission { signer, request, data, dataset, has_stated_rate, allows_late_close })
    }
}

/// Returns a function that shows the steps of `submission` on stderr.
pub fn create_event_printer(
    client: &Client,
    submission: &Submission,
) -> impl FnMut(SubmissionEvent) + Send + use<> {
    let (currency, total_count) =
        (client.get_genesis().currency.clone(), submission.request.jobs.len() as u32);
    let (mut progress, mut upload_printer) = (None, None);
    move |event| match event {
        // Like every message, it may be lost.
        SubmissionEvent::Planned(plan) => _ = write_plan(&mut std::io::stderr(), plan, &currency),
        SubmissionEvent::UploadingData(counts) => {
            upload_printer.get_or_insert_with(create_upload_printer)(counts)
        }
        SubmissionEvent::Saved { job_count } => {
            upload_printer = None;
            let create_bar = || Progress::new("jobs saved", total_count.into());
            match job_count == total_count {
                true => progress = None,
                false => progress.get_or_insert_with(create_bar).set_count(job_count.into()),
            }
        }
    }
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let client = config.create_client()?;
        let submission = self.submission.load_submission(&config, &client).await?;
        let (request, currency) = (&submission.request, &client.get_genesis().currency);
        if self.dry_run {
            let plan = submission.plan_jobs(&client).await?;
            return context.print_data(&plan, |stdout| {
                let Some(plan) = &plan else {
                    return writeln!(stdout, "batch {} exists with these jobs", request.name);
                };
                if let Some(added_count) = plan.added_count {
                    let job_count = request.jobs.len() as u32;
                    let error = BatchError::Incomplete { added_count, job_count };
                    writeln!(stdout, "batch {} exists, but {error}", request.name)?;
                }
                write_plan(stdout, plan, currency)
            });
        }
        let batch =
            submission.submit_jobs(&client, create_event_printer(&client, &submission)).await?;
        let SubmittedBatch { batch_id, job_count, total_limit, height, .. } = &batch;
        context.print_data(&batch, |stdout| {
            write!(stdout, "batch {batch_id} is saved at height {height}: ")?;
            writeln!(stdout, "{job_count} jobs, total limit {total_limit} {currency}")
        })
    }
}
