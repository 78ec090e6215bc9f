//! `gerdt payment export`

use crate::{
    commands::batch::BatchArgument, context::Context, exit_status::StatusError,
    output::print_message,
};
use anyhow::Result;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use gerdt_client::SubmissionState;
use gerdt_payments::PaymentFormat;
use gerdt_settlement::{
    ErrorKind, ExportError, ExportRequest, ExportSummary, FileSummary, HasErrorKind,
    export_payments,
};
use gerdt_types::PayoutUnit;
use std::{
    io::{self, Write},
    num::{NonZeroU8, NonZeroU32},
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// A new id covers the payments that no run has covered; a used id gives its payments again
    #[arg(long, value_name = "RUN")]
    run_id: String,
    #[command(flatten)]
    files: FileArguments,
    /// What the program's payout counts, on a chain of release 0.3.0 in a currency without two decimals
    #[arg(long, value_name = "UNIT", value_parser = create_unit_parser())]
    payout_unit: Option<PayoutUnit>,
    /// Let a new run have another --payout-unit than the batch's previous run
    #[arg(long, requires = "payout_unit")]
    replace_payout_unit: bool,
    /// Make every check and write a preview that cannot be paid, but record no run
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct FileArguments {
    /// The format of the file
    #[arg(long, default_value = "csv")]
    format: PaymentFormat,
    /// The file to write. It appears complete or not at all, and replaces only a preview
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// A local CSV, .xlsx or Parquet file of beneficiary,name,iban and optionally bic and an address
    #[arg(long, value_name = "FILE")]
    bank_details: Option<PathBuf>,
    /// The row of --bank-details that holds the account that pays the jobs without a payer, for pain001
    #[arg(long, value_name = "REFERENCE", requires = "bank_details")]
    debtor: Option<String>,
    /// The requested execution date, for pain001 [default: the UTC date of the run]
    #[arg(long, value_name = "YYYY-MM-DD")]
    execution_date: Option<jiff::civil::Date>,
    /// Split a new run into numbered files of at most this many payments
    #[arg(long, value_name = "COUNT")]
    max_file_payments: Option<NonZeroU32>,
    /// Split a new run into numbered files of at most this total
    #[arg(long, value_name = "AMOUNT")]
    max_file_total: Option<String>,
    /// First execute on this machine each unpaid job that fewer parties have executed, and hold it if it differs
    #[arg(long, value_name = "COUNT")]
    min_executions: Option<NonZeroU8>,
}

impl FileArguments {
    pub fn into_request(self, batch_id: &str, run_id: &str) -> ExportRequest {
        ExportRequest {
            format: self.format,
            bank_details_path: self.bank_details,
            debtor: self.debtor,
            execution_date: self.execution_date,
            max_file_payments: self.max_file_payments,
            max_file_total: self.max_file_total,
            min_executions: self.min_executions,
            ..ExportRequest::new(batch_id, run_id, self.output)
        }
    }
}

pub fn create_unit_parser() -> impl TypedValueParser<Value = PayoutUnit> {
    let values = [
        PossibleValue::new("hundredths")
            .help("Hundredths of the currency, as the chain prints them"),
        PossibleValue::new("minor").help("The ISO 4217 minor unit, such as 1 JPY or 0.001 KWD"),
    ];
    let convert_value =
        |value: String| if value == "minor" { PayoutUnit::Minor } else { PayoutUnit::Hundredths };
    PossibleValuesParser::new(values).map(convert_value)
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        if self.files.format == PaymentFormat::Pain001 && self.files.bank_details.is_none() {
            print_message(
                "warning: without --bank-details the file names no account, so no bank can execute it",
            );
        }
        let request = ExportRequest {
            payout_unit: self.payout_unit,
            replaces_payout_unit: self.replace_payout_unit,
            is_dry_run: self.dry_run,
            ..self.files.into_request(&self.batch.batch_id, &self.run_id)
        };
        let config = context.load_client_config()?;
        let client = config.create_client()?;
        let summary = match export_payments(&client, &config, &request).await {
            Err(error @ ExportError::NeedsApproval { .. }) => {
                return Err(StatusError::from_kind(error.get_kind(), error.to_string()).into());
            }
            result => result?,
        };
        if client.get_genesis().is_test_network {
            print_message("warning: this is a test network, so the file must not be paid");
        }
        // Status 1 would say that no file is written.
        context.print_data(&summary, |stdout| write_export_summary(stdout, &summary)).map_err(
            |error| StatusError::from_kind(ErrorKind::UnknownOutcome, format!("{error:#}")),
        )?;
        if summary.is_complete || summary.is_preview {
            return Ok(());
        }
        Err(StatusError::create_partial(&summary).into())
    }
}

pub fn write_export_summary(output: &mut dyn Write, summary: &ExportSummary) -> io::Result<()> {
    let ExportSummary { run_id, payment_count, total, currency, files, .. } = summary;
    let totals = format!("run {run_id}: {payment_count} payment(s), {total} {currency}");
    match &files[..] {
        [] => {}
        [file] => writeln!(output, "{totals}, in {}", file.path.display())?,
        _ => {
            writeln!(output, "{totals}, in {} files", files.len())?;
            for FileSummary { path, totals, .. } in files {
                writeln!(output, "  {} {totals}", path.display())?;
            }
        }
    }
    for message_id in &summary.rejected_message_ids {
        writeln!(
            output,
            "file {message_id} is rejected or returned, and omitted: never send it again"
        )?;
    }
    if summary.executed_count > 0 {
        let (count, ids) = (summary.executed_count, &summary.differing_job_ids);
        writeln!(
            output,
            "executed here: {count} job(s), of which {} differ and are held",
            ids.len()
        )?;
        ids.iter().try_for_each(|job_id| writeln!(output, "  {job_id}"))?;
    }
    if summary.is_preview {
        writeln!(output, "this is a preview: nothing was recorded, and its file must not be paid")?;
    } else if summary.is_repeat {
        writeln!(output, "this run was recorded earlier: send its file to the bank only once")?;
    }
    if !summary.is_file_written && !files.is_empty() {
        writeln!(output, "the file existed with exactly this content, and was not written again")?;
    }
    if summary.recoverable_count > 0 {
        let ExportSummary { recoverable_count: count, recoverable_total: total, .. } = summary;
        writeln!(
            output,
            "recoverable: {total} {currency} overpaid on {count} job(s); `gerdt payment recoverable` names them"
        )?;
    }
    if summary.over_limit_count > 0 {
        let ExportSummary { over_limit_count: count, over_limit_total: total, .. } = summary;
        writeln!(output, "aggregate limits leave {total} {currency} of {count} job(s) unpaid")?;
    }
    match summary.submission_state {
        SubmissionState::Partial => writeln!(output, "the batch is only partly submitted")?,
        SubmissionState::Cancelled => {
            writeln!(output, "the batch was cancelled, so it lacks jobs")?
        }
        SubmissionState::Complete | SubmissionState::Aborted => {}
    }
    if !summary.other_run_ids.is_empty() {
        let run_ids = Vec::from_iter(summary.other_run_ids.iter().map(String::as_str));
        writeln!(output, "other runs: {}", run_ids.join(", "))?;
    }
    write!(
        output,
        "in no run: {} unsettled, {} unverified, {} held, {} payable, {} failed, {} duplicate",
        summary.unsettled_count,
        summary.unverified_count,
        summary.held_count,
        summary.payable_count,
        summary.failed_count,
        summary.duplicate_count
    )?;
    for (count, state) in [
        (summary.aborted_count, "aborted"),
        (summary.ambiguous_count, "ambiguous"),
        (summary.superseded_count, "superseded"),
    ] {
        if count > 0 {
            write!(output, ", {count} {state}")?;
        }
    }
    writeln!(output)
}
