//! A payment export: the local checks, the run on the ledger, then the file. The command and the
//! Python package both call it.

use crate::{
    BankAccount, BankDetails, MissingAccount, Notice, PaymentFile, RejectedPayments,
    SchemeViolation, output::PaymentOutput, scheme::validate_party,
};
use futures::future::try_join;
use gerdt_client::{
    BatchError, Client, ClientConfig, ClientError, Payment, PaymentExport, PaymentState,
    RecordedRun, files::FileError,
};
use gerdt_types::{Amount, CurrencyError, Height, PaymentRun, Refusal, validate_name};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, path::PathBuf, time::SystemTime};

/// The format of a payment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum PaymentFormat {
    Csv,
    /// ISO 20022 pain.001.001.09
    Pain001,
}

/// The arguments of one export.
#[derive(Clone, Debug, Deserialize)]
pub struct ExportRequest {
    pub batch_id: String,
    pub run_id: String,
    pub format: PaymentFormat,
    pub output_path: PathBuf,
    pub bank_details_path: Option<PathBuf>,
    /// The row of the bank details that holds the paying account.
    pub debtor: Option<String>,
    pub execution_date: Option<Date>,
    /// Write a preview and record nothing.
    pub is_dry_run: bool,
}

/// A run's control totals, and the number of jobs in no run by state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExportSummary {
    pub run_id: String,
    pub message_id: String,
    pub height: Height,
    /// See [`RecordedRun::is_repeat`].
    pub is_repeat: bool,
    /// The export recorded nothing, and its file must not be paid.
    pub is_preview: bool,
    pub payment_count: usize,
    pub total: Amount,
    pub currency: String,
    pub unsettled_count: usize,
    pub unverified_count: usize,
    pub held_count: usize,
    pub payable_count: usize,
    pub failed_count: usize,
    /// Jobs that another batch has paid.
    pub duplicate_count: usize,
    pub aborted_count: usize,
    /// The batch's other runs that have a payment.
    pub other_run_ids: BTreeSet<String>,
}

/// An export failed. Only [`Self::Unconfirmed`], [`Self::Unwritten`] and [`Self::EmptyRun`] can
/// leave a run on the ledger.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(transparent)]
    InvalidRunId(Refusal),
    #[error("{0}")]
    InvalidRequest(&'static str),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Currency(#[from] CurrencyError),
    #[error("debtor: {0}")]
    MissingDebtor(MissingAccount),
    #[error("debtor: {0}")]
    InvalidDebtor(SchemeViolation),
    #[error(transparent)]
    RejectedPayments(#[from] RejectedPayments),
    #[error("no run was recorded: {0}")]
    Unrecorded(Box<ExportError>),
    #[error("no payment is ready and pain.001 requires one; `gerdt payment list` shows why")]
    NoPayableJob,
    #[error("run {0:?} has no payment and pain.001 requires one; there is nothing to send")]
    EmptyRun(String),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("cannot confirm the run; repeat the export with the same run id: {0}")]
    Unconfirmed(BatchError),
    #[error(
        "the run is recorded but its file was not written; repeat the export with the same run id: {0}"
    )]
    Unwritten(Box<ExportError>),
}

impl From<ClientError> for ExportError {
    fn from(error: ClientError) -> Self {
        Self::Batch(error.into())
    }
}

impl ExportError {
    fn from_unrecorded(cause: impl Into<Self>) -> Self {
        Self::Unrecorded(Box::new(cause.into()))
    }

    fn from_unwritten(cause: impl Into<Self>) -> Self {
        Self::Unwritten(Box::new(cause.into()))
    }
}

/// Records the run unless it exists or this is a preview, and writes its file. Every local check
/// precedes the record, which cannot be undone.
pub async fn export_payments(
    client: &Client,
    config: &ClientConfig,
    request: &ExportRequest,
) -> Result<ExportSummary, ExportError> {
    let ExportRequest { batch_id, run_id, format, .. } = request;
    request.validate_arguments()?;
    let bank_details = request.bank_details_path.as_deref().map(BankDetails::load).transpose()?;
    let exporter = Exporter::new(client, request, bank_details.as_ref())?;
    let output = PaymentOutput::open(&request.output_path)?;

    let batch = client.find_batch(config.resolve_batch_owner()?, batch_id).await?;
    let mut jobs = Vec::new();
    let RecordedRun { run, is_repeat } = match client.fetch_payment_run(batch, run_id).await? {
        Some(run) => RecordedRun { run, is_repeat: true },
        None => {
            client.get_genesis().validate_minor_unit().map_err(ExportError::from_unrecorded)?;
            // Without bank details, no row can make a CSV file invalid.
            if request.is_dry_run || *format == PaymentFormat::Pain001 || bank_details.is_some() {
                let preview = exporter
                    .create_preview(client.fetch_payments_with_jobs(batch, &mut jobs).await?);
                let content = exporter.render_file(&preview, false);
                let content = content.map_err(ExportError::from_unrecorded)?;
                output.validate_vacant().map_err(ExportError::from_unrecorded)?;
                // No bank can execute pain.001 without accounts, so its payments stay payable.
                if request.is_dry_run
                    || (*format == PaymentFormat::Pain001 && bank_details.is_none())
                {
                    output.commit(&content)?;
                    return Ok(ExportSummary::new(preview, false, true));
                }
            }
            output.validate_vacant().map_err(ExportError::from_unrecorded)?;
            let signer = config.load_signer()?;
            // The ledger takes seconds to record and check a run. A failed download is repeated.
            let download = async {
                if jobs.is_empty() {
                    jobs =
                        client.fetch_jobs(batch).await.map(|jobs| jobs.value).unwrap_or_default();
                }
                Ok(())
            };
            let result =
                try_join(client.record_payment_run(&signer, batch, run_id), download).await;
            result.map_err(ExportError::Unconfirmed)?.0
        }
    };
    let export = client.fetch_payment_export(batch, run, jobs).await;
    let export = export.map_err(ExportError::from_unwritten)?;
    // A concurrent run can take every payment. Repeating the export would never help then.
    if *format == PaymentFormat::Pain001 && export.payments.is_empty() {
        return Err(ExportError::EmptyRun(run_id.clone()));
    }
    let content = exporter.render_file(&export, true).map_err(ExportError::from_unwritten)?;
    output.commit(&content).map_err(ExportError::from_unwritten)?;
    Ok(ExportSummary::new(export, is_repeat, request.is_dry_run))
}

/// Turns the payments of a run into the requested file.
struct Exporter<'a> {
    client: &'a Client,
    request: &'a ExportRequest,
    bank_details: Option<&'a BankDetails>,
    debtor: Option<&'a BankAccount>,
}

impl<'a> Exporter<'a> {
    fn new(
        client: &'a Client,
        request: &'a ExportRequest,
        bank_details: Option<&'a BankDetails>,
    ) -> Result<Self, ExportError> {
        let debtor = (bank_details.zip(request.debtor.as_deref()))
            .map(|(details, reference)| details.get_account(reference));
        let debtor = debtor.transpose().map_err(ExportError::MissingDebtor)?;
        if request.format == PaymentFormat::Pain001 {
            debtor.map_or(Ok(()), validate_party).map_err(ExportError::InvalidDebtor)?;
        }
        Ok(Self { client, request, bank_details, debtor })
    }

    /// Returns the run that recording it now would give.
    fn create_preview(&self, payments: Vec<Payment>) -> PaymentExport {
        let (payments, other_payments) =
            payments.into_iter().partition(|payment| payment.state == PaymentState::Payable);
        let run = PaymentRun {
            name: self.request.run_id.clone(),
            start_height: 0,
            end_height: self.client.get_height(),
            timestamp_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        };
        let currency = self.client.get_genesis().currency.clone();
        PaymentExport { run, message_id: "PREVIEW".into(), currency, payments, other_payments }
    }

    fn render_file(
        &self,
        export: &PaymentExport,
        is_recorded: bool,
    ) -> Result<Vec<u8>, ExportError> {
        let Self { client, request, bank_details, debtor } = *self;
        if request.format == PaymentFormat::Pain001 && export.payments.is_empty() {
            return Err(ExportError::NoPayableJob);
        }
        let notice = match is_recorded && !request.is_dry_run {
            true => client.get_genesis().is_test_network.then_some(Notice::TestNetwork),
            false => Some(Notice::Preview),
        };
        let execution_date = request.execution_date;
        let file = PaymentFile { export, bank_details, debtor, execution_date, notice };
        file.validate_payments(request.format, is_recorded)?;
        let content = file.render_bytes(request.format);
        Ok(content.map_err(|error| FileError::new(&request.output_path, error))?)
    }
}

impl ExportRequest {
    fn validate_arguments(&self) -> Result<(), ExportError> {
        validate_name("the run id", &self.run_id).map_err(ExportError::InvalidRunId)?;
        let is_output = |path: &PathBuf| {
            let paths = path.canonicalize().ok().zip(self.output_path.canonicalize().ok());
            paths.is_some_and(|(input, output)| input == output)
        };
        let reason = match (&self.bank_details_path, &self.debtor) {
            (Some(path), _) if is_output(path) => "the output would overwrite the bank details",
            (Some(_), None) if self.format == PaymentFormat::Pain001 => {
                "pain001 with bank details needs a debtor"
            }
            (None, Some(_)) => "a debtor needs bank details",
            _ => return Ok(()),
        };
        Err(ExportError::InvalidRequest(reason))
    }
}

impl ExportSummary {
    fn new(export: PaymentExport, is_repeat: bool, is_preview: bool) -> Self {
        let others = &export.other_payments;
        let count_jobs = |state| others.iter().filter(|payment| payment.state == state).count();
        Self {
            height: export.run.end_height,
            is_repeat,
            is_preview,
            payment_count: export.payments.len(),
            total: export.compute_total(),
            unsettled_count: count_jobs(PaymentState::Unsettled),
            unverified_count: count_jobs(PaymentState::Unverified),
            held_count: count_jobs(PaymentState::Held),
            payable_count: count_jobs(PaymentState::Payable),
            failed_count: count_jobs(PaymentState::Failed),
            aborted_count: count_jobs(PaymentState::Aborted),
            duplicate_count: count_jobs(PaymentState::Duplicate),
            other_run_ids: others.iter().filter_map(|payment| payment.run_id.clone()).collect(),
            run_id: export.run.name,
            message_id: export.message_id,
            currency: export.currency,
        }
    }
}
