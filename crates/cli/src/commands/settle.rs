//! `gerdt settle`

use super::{
    batch::submit::{SubmissionArguments, create_event_printer},
    payment::{FileArguments, write_export_summary},
};
use crate::{
    context::Context, exit_status::StatusError, output::print_message, progress::Progress,
};
use anyhow::Result;
use gerdt_client::{BatchError, ClientError};
use gerdt_settlement::{
    Cutoff, ErrorKind, HasErrorKind, SettleError, SettleEvent, SettleOutcome, SettleRequest,
    SettleSummary, create_waiting_client, settle_batch,
};
use serde_json::json;
use std::path::PathBuf;

pub const EXIT_STATUSES: &str = "Exit status: 0 complete, 3 partial, 4 nothing to pay, 5 needs a decision, \
    6 unknown outcome, 7 needs approval, 8 nothing payable at the cutoff, 1 any other error.";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    files: FileArguments,
    /// After a partial night, a new id pays what has become payable since
    #[arg(long, value_name = "RUN", default_value = "settle")]
    run_id: String,
    /// Export what is final at this time, such as 2027-03-01T06:00+01:00, or 06:00 for the first such local time after the batch's creation
    #[arg(long, value_name = "TIME")]
    cutoff: Option<Cutoff>,
    /// Also write the evidence bundle, if every job is settled
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let has_evidence_option = self.evidence.is_some();
        let summary = match self.settle_jobs(context).await {
            Ok(summary) => summary,
            Err(error) => {
                let (kind, message) = (classify_error(&error), format!("{error:#}"));
                let _ =
                    context.print_data(&json!({ "outcome": kind, "error": message }), |_| Ok(()));
                return Err(StatusError::from_kind(kind, message).into());
            }
        };
        let result = context.print_data(&summary, |stdout| {
            write_export_summary(stdout, &summary.export)?;
            match &summary.evidence_path {
                Some(path) => writeln!(stdout, "evidence: {}", path.display()),
                None if has_evidence_option => {
                    writeln!(stdout, "evidence: none until every job is settled")
                }
                None => Ok(()),
            }
        });
        // Status 1 would say that no file is written.
        result.map_err(|error| {
            StatusError::from_kind(ErrorKind::UnknownOutcome, format!("{error:#}"))
        })?;
        match summary.outcome {
            SettleOutcome::Complete => Ok(()),
            SettleOutcome::Partial => Err(StatusError::create_partial(&summary.export).into()),
            SettleOutcome::NothingToPay => Err(StatusError::create_nothing_to_pay().into()),
        }
    }

    async fn settle_jobs(self, context: &Context) -> Result<SettleSummary> {
        let config = context
            .load_client_config()
            .map_err(|error| ClientError::InvalidConfig(format!("{error:#}")))?;
        let client = config.create_client()?;
        let export = self.files.into_request(&self.submission.batch_id, &self.run_id);
        let request = SettleRequest { export, cutoff: self.cutoff, evidence_path: self.evidence };
        let print_outage = |reason: &str| {
            print_message(format_args!(
                "waiting: {reason}; if none is down, check `validator_urls`"
            ))
        };
        let waiting_client = create_waiting_client(&client, self.cutoff, print_outage);
        let submission = self.submission.load_submission(&config, &waiting_client).await?;
        let (mut print_submission, mut progress) =
            (create_event_printer(&client, &submission), None::<Progress>);
        let job_count = submission.request.jobs.len() as u64;
        let create_progress = || Progress::new("jobs settled", job_count);
        let summary = settle_batch(&client, &submission, &request, |event| match event {
            SettleEvent::MissingAccounts(missing) => {
                print_message(format_args!("warning: {missing}"))
            }
            SettleEvent::Submission(event) => print_submission(event),
            SettleEvent::Cutoff(time) => {
                print_message(format_args!("cutoff  {}", time.strftime("%Y-%m-%d %H:%M:%S %:z")))
            }
            SettleEvent::Progress(Ok(batch)) => {
                progress.get_or_insert_with(create_progress).set_count(batch.settled_count.into())
            }
            SettleEvent::Progress(Err(reason)) => match &progress {
                Some(progress) => progress.print_message(format_args!("waiting: {reason}")),
                None => print_message(format_args!("waiting: {reason}")),
            },
            SettleEvent::Exporting => {
                progress = None;
                print_message("exporting the payments");
            }
        });
        let summary = summary.await?;
        if client.get_genesis().is_test_network && !summary.export.files.is_empty() {
            print_message("warning: this is a test network, so the file must not be paid");
        }
        Ok(summary)
    }
}

/// Any other error is about the jobs file, the program or the data.
fn classify_error(error: &anyhow::Error) -> ErrorKind {
    let kind = error.downcast_ref::<ClientError>().map(HasErrorKind::get_kind);
    match kind.or(error.downcast_ref().map(BatchError::get_kind)) {
        Some(ErrorKind::Unavailable) => ErrorKind::UnknownOutcome,
        kind => kind
            .or(error.downcast_ref().map(SettleError::get_kind))
            .unwrap_or(ErrorKind::InvalidInput),
    }
}
