//! `gerdt payment export`

use crate::{
    commands::batch::{BatchArgument, add_path_context},
    context::Context,
    output::print_message,
};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::{Payment, PaymentExport, PaymentState, files::AtomicFile};
use gerdt_formats::{BankDetails, PaymentFile};
use gerdt_types::validate_name;
use serde_json::json;
use std::{collections::BTreeSet, fs::File, path::PathBuf};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Csv,
    /// ISO 20022 pain.001.001.09
    Pain001,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// A new id covers the payments that no run has covered; a used id gives its payments again
    #[arg(long, value_name = "RUN")]
    run_id: String,
    /// The format of the file
    #[arg(long, default_value = "csv")]
    format: Format,
    /// The file to write. It appears complete or not at all
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// A local CSV file of beneficiary,name,iban and optionally bic
    #[arg(long, value_name = "FILE")]
    bank_details: Option<PathBuf>,
    /// The row of --bank-details that holds the paying account, for pain001
    #[arg(long, value_name = "REFERENCE", requires = "bank_details")]
    debtor: Option<String>,
    /// The requested execution date, for pain001 [default: the UTC date of the run]
    #[arg(long, value_name = "YYYY-MM-DD")]
    execution_date: Option<jiff::civil::Date>,
}

impl Arguments {
    /// Makes every local check before it records the run, which cannot be undone.
    pub async fn run(self, context: &Context) -> Result<()> {
        validate_name("--run-id", &self.run_id)?;
        let bank_details = self.load_bank_details()?;
        let bank_details = bank_details.as_ref();
        let debtor = bank_details.zip(self.debtor.as_deref());
        let debtor =
            debtor.map(|(details, reference)| details.get_account(reference)).transpose()?;
        let output = AtomicFile::create(&self.output)?;

        let (client, batch) = self.batch.open_batch(context).await?;
        let existing_run = client.fetch_payment_run(batch, &self.run_id).await?;
        let is_repeat = existing_run.is_some();
        let run = if let Some(run) = existing_run {
            run
        } else {
            self.validate_new_run(&client.fetch_payments(batch).await?, bank_details)?;
            let signer = context.load_client_config()?.load_signer()?;
            let run = client.record_payment_run(&signer, batch, &self.run_id).await;
            run.context("cannot confirm the run; repeat the command with the same --run-id")?
        };
        let write_file = async {
            let export = client.fetch_payment_export(batch, run).await?;
            let file = PaymentFile {
                export: &export,
                bank_details,
                debtor,
                execution_date: self.execution_date,
            };
            output.commit(|writer| match self.format {
                Format::Csv => file.write_csv(writer),
                Format::Pain001 => file.write_pain001(writer),
            })?;
            anyhow::Ok(export)
        };
        let export = (write_file.await).context(
            "the run is recorded but has no file; repeat the command with the same --run-id",
        )?;
        self.print_summary(context, &export, is_repeat)
    }

    fn load_bank_details(&self) -> Result<Option<BankDetails>> {
        let is_pain001 = self.format == Format::Pain001;
        let Some(path) = &self.bank_details else {
            if is_pain001 {
                print_message(
                    "warning: without --bank-details the file names no account, so no bank can execute it",
                );
            }
            return Ok(None);
        };
        ensure!(!is_pain001 || self.debtor.is_some(), "pain001 with --bank-details needs --debtor");
        add_path_context(path, || Ok(Some(BankDetails::from_csv(File::open(path)?)?)))
    }

    fn validate_new_run(
        &self,
        payments: &[Payment],
        bank_details: Option<&BankDetails>,
    ) -> Result<()> {
        let payable = payments.iter().filter(|payment| payment.state == PaymentState::Payable);
        ensure!(
            self.format == Format::Csv || payable.clone().next().is_some(),
            "no payment is ready and pain.001 requires one, so no run was recorded"
        );
        let Some(details) = bank_details else { return Ok(()) };
        for Payment { job_id, beneficiary, .. } in payable {
            (details.get_account(beneficiary)).with_context(|| {
                format!("no run was recorded; add an account for job {job_id:?} or hold it")
            })?;
        }
        Ok(())
    }

    fn print_summary(
        &self,
        context: &Context,
        export: &PaymentExport,
        is_repeat: bool,
    ) -> Result<()> {
        let others = export.other_payments.iter();
        let [unsettled_count, unverified_count, held_count, payable_count] = [
            PaymentState::Unsettled,
            PaymentState::Unverified,
            PaymentState::Held,
            PaymentState::Payable,
        ]
        .map(|state| others.clone().filter(|payment| payment.state == state).count());
        let other_run_ids: BTreeSet<_> =
            others.filter_map(|payment| payment.run_id.as_deref()).collect();
        let (payment_count, total) = (export.payments.len(), export.compute_total());
        let summary = json!({
            "run_id": self.run_id,
            "message_id": export.message_id,
            "height": export.run.end_height,
            "is_repeat": is_repeat,
            "payment_count": payment_count,
            "total": total,
            "currency": export.currency,
            "unsettled_count": unsettled_count,
            "unverified_count": unverified_count,
            "held_count": held_count,
            "payable_count": payable_count,
            "other_run_ids": other_run_ids,
        });
        context.print_data(&summary, |stdout| {
            let (run_id, currency, path) = (&self.run_id, &export.currency, self.output.display());
            writeln!(
                stdout,
                "run {run_id}: {payment_count} payment(s), {total} {currency}, in {path}"
            )?;
            if is_repeat {
                writeln!(
                    stdout,
                    "this run was recorded earlier: send its file to the bank only once"
                )?;
            }
            if !other_run_ids.is_empty() {
                writeln!(stdout, "other runs: {}", Vec::from_iter(other_run_ids).join(", "))?;
            }
            write!(
                stdout,
                "in no run: {unsettled_count} unsettled, {unverified_count} unverified, "
            )?;
            writeln!(stdout, "{held_count} held, {payable_count} payable")
        })
    }
}
