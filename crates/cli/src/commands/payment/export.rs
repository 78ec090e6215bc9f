//! `gerdt payment export`

use crate::{commands::batch::BatchArgument, context::Context, output::print_message};
use anyhow::Result;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use gerdt_client::SubmissionState;
use gerdt_payments::PaymentFormat;
use gerdt_settlement::{ExportRequest, ExportSummary, export_payments};
use gerdt_types::PayoutUnit;
use std::{
    fmt,
    io::{self, Write},
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// A new id covers the payments that no run has covered; a used id gives its payments again
    #[arg(long, value_name = "RUN")]
    run_id: String,
    /// The format of the file
    #[arg(long, default_value = "csv")]
    format: PaymentFormat,
    /// The file to write. It appears complete or not at all, and replaces only a preview
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// A local CSV file of beneficiary,name,iban and optionally bic and an address
    #[arg(long, value_name = "FILE")]
    bank_details: Option<PathBuf>,
    /// The row of --bank-details that holds the paying account, for pain001
    #[arg(long, value_name = "REFERENCE", requires = "bank_details")]
    debtor: Option<String>,
    /// The requested execution date, for pain001 [default: the UTC date of the run]
    #[arg(long, value_name = "YYYY-MM-DD")]
    execution_date: Option<jiff::civil::Date>,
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

/// The file is written, but jobs that may be owed something are in no run.
#[derive(Debug)]
pub struct PartialExport {
    omissions: String,
    ambiguity: Option<String>,
}

impl PartialExport {
    /// Differs from the status of a failure (1) and of invalid arguments (2).
    pub const EXIT_STATUS: u8 = 3;
}

impl std::error::Error for PartialExport {}

impl fmt::Display for PartialExport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { omissions, ambiguity } = self;
        write!(
            formatter,
            "the file is written and can be paid, but these jobs need a later run: {omissions}"
        )?;
        ambiguity.iter().try_for_each(|question| write!(formatter, ". {question}"))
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
        if self.format == PaymentFormat::Pain001 && self.bank_details.is_none() {
            print_message(
                "warning: without --bank-details the file names no account, so no bank can execute it",
            );
        }
        let request = ExportRequest {
            batch_id: self.batch.batch_id,
            run_id: self.run_id,
            format: self.format,
            output_path: self.output,
            bank_details_path: self.bank_details,
            debtor: self.debtor,
            execution_date: self.execution_date,
            payout_unit: self.payout_unit,
            replaces_payout_unit: self.replace_payout_unit,
            is_dry_run: self.dry_run,
        };
        let config = context.load_client_config()?;
        let client = config.create_client()?;
        let summary = export_payments(&client, &config, &request).await?;
        if client.get_genesis().is_test_network {
            print_message("warning: this is a test network, so the file must not be paid");
        }
        context
            .print_data(&summary, |stdout| write_summary(stdout, &summary, &request.output_path))?;
        match summary.describe_omissions().filter(|_| !summary.is_preview) {
            Some(omissions) => {
                Err(PartialExport { omissions, ambiguity: summary.ambiguity }.into())
            }
            None => Ok(()),
        }
    }
}

fn write_summary(output: &mut dyn Write, summary: &ExportSummary, path: &Path) -> io::Result<()> {
    let (ExportSummary { run_id, payment_count, total, currency, .. }, path) =
        (summary, path.display());
    writeln!(output, "run {run_id}: {payment_count} payment(s), {total} {currency}, in {path}")?;
    if summary.is_preview {
        writeln!(output, "this is a preview: nothing was recorded, and its file must not be paid")?;
    } else if summary.is_repeat {
        writeln!(output, "this run was recorded earlier: send its file to the bank only once")?;
    }
    if !summary.is_file_written {
        writeln!(output, "the file existed with exactly this content, and was not written again")?;
    }
    if summary.recoverable_count > 0 {
        let ExportSummary { recoverable_count: count, recoverable_total: total, .. } = summary;
        writeln!(
            output,
            "recoverable: {total} {currency} overpaid on {count} job(s); `gerdt payment recoverable` names them"
        )?;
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
