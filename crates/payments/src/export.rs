//! A payment export: the local checks, the run on the ledger, then the file. The command and the
//! Python package both call it.

use crate::{
    BankAccount, BankDetails, MissingAccount, Notice, PaymentFile, PayoutUnit, RejectedPayments,
    SchemeViolation, UnitConversion, UnitError, output::PaymentOutput, scheme::validate_party,
    unit_record::UnitRecord,
};
use gerdt_client::{
    BatchError, Client, ClientConfig, ClientError, Payment, PaymentExport, PaymentState,
    RecordedRun, SubmissionState, WriteError, files::FileError, is_placeholder, validate_complete,
    validate_unambiguous,
};
use gerdt_types::{
    BatchNumber, Height, Job, JobSpec, PaymentRun, Refusal, validate_csv_name, validate_name,
};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, path::PathBuf};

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
    /// Only for a chain whose amounts are not in the minor unit of its currency.
    pub payout_unit: Option<PayoutUnit>,
    /// Replace the `payout_unit` that the ledger has recorded for the run.
    pub replaces_payout_unit: bool,
    /// Write a preview and record nothing.
    pub is_dry_run: bool,
}

/// A run's control totals, and the number of jobs in no run by state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExportSummary {
    pub run_id: String,
    pub message_id: String,
    /// A height at which the ledger has the run, unless this is a preview.
    pub height: Height,
    /// See [`RecordedRun::is_repeat`].
    pub is_repeat: bool,
    /// The export recorded nothing, and its file must not be paid.
    pub is_preview: bool,
    pub payment_count: usize,
    /// The sum of the file's amounts, with their decimals.
    pub total: String,
    pub currency: String,
    pub unsettled_count: usize,
    pub unverified_count: usize,
    pub held_count: usize,
    pub payable_count: usize,
    pub failed_count: usize,
    /// Jobs that another batch has paid.
    pub duplicate_count: usize,
    pub aborted_count: usize,
    /// Jobs that await the declaration of the batch's event. A new run leaves some only if a
    /// concurrent one has paid their earlier versions, or they settled during the export.
    pub ambiguous_count: usize,
    /// What to do about them.
    pub ambiguity: Option<String>,
    /// Jobs that are payable, duplicate or ambiguous, while the ledger is indexing earlier runs.
    pub unexported_count: usize,
    /// Names the copies of paid jobs among the held ones, before protocol version 4.
    pub hold_reason: Option<String>,
    pub submission_state: SubmissionState,
    /// The batch's other runs that have a payment.
    pub other_run_ids: BTreeSet<String>,
}

/// An export failed. Only [`Self::Unconfirmed`], [`Self::Unwritten`], [`Self::EmptyRun`] and
/// [`Self::HeldRun`] can leave a run on the ledger.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(transparent)]
    InvalidRunId(Refusal),
    #[error("{0}")]
    InvalidRequest(&'static str),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Unit(#[from] UnitError),
    #[error("the execution date {date} is before the ledger's UTC date, {today}")]
    PastDate { date: Date, today: Date },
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
    #[error("no payment is ready and pain.001 requires one; {0}")]
    OnlyCopies(String),
    #[error("run {0:?} has no payment and pain.001 requires one; there is nothing to send")]
    EmptyRun(String),
    #[error("run {run_id:?} has no payment and pain.001 requires one; {reason}")]
    HeldRun { run_id: String, reason: String },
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

    pub(crate) fn from_unwritten(cause: impl Into<Self>) -> Self {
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

    let owner = config.resolve_batch_owner()?;
    let batch = client.find_batch(owner, batch_id).await?;
    let unit_record = UnitRecord::new(client, owner, request, batch);
    let mut jobs = Vec::new();
    let mut run = client.fetch_payment_run(batch, run_id).await?;
    let mut is_repeat = true;
    if run.is_none() {
        // A run of an earlier release may have such an id.
        validate_csv_name(run_id).map_err(ExportError::InvalidRunId)?;
        // An export without a key can still find the run, if the first read was stale.
        let can_record = !request.is_preview() && config.key_file.is_some();
        let signer = can_record.then(|| config.load_signer()).transpose()?;
        let is_other_account = signer.as_ref().is_some_and(|signer| signer.get_account() != owner);
        let convert_write_error = |error: BatchError| match is_other_account {
            true => ExportError::Batch(WriteError::Refused(Refusal::NotOwner { owner }).into()),
            false if matches!(error, BatchError::UnfinishedExport { .. }) => error.into(),
            false => ExportError::Unconfirmed(error),
        };
        let observed_height = match &signer {
            Some(signer) => {
                client.fetch_barrier_height(signer).await.map_err(convert_write_error)?
            }
            None => client.get_height(),
        };
        if let Some(record) = &unit_record {
            record.find_next_revision(ExportError::from_unrecorded).await?;
        }
        let preview = exporter.fetch_preview(batch, &mut jobs).await?;
        // A concurrent export may have recorded the run, and so emptied the preview.
        run = client.fetch_payment_run(batch, run_id).await?;
        if run.is_none() {
            validate_unambiguous(&preview.other_payments)?;
            let is_empty = *format == PaymentFormat::Pain001 && preview.payments.is_empty();
            // Only its run ends the ticket of an interrupted export, so that run is recorded even if empty.
            if is_empty
                && (signer.is_none() || !client.has_export_ticket(owner, batch, run_id).await?)
            {
                let reason = exporter.describe_holds(batch, &preview.other_payments).await?;
                let error = reason.map_or(ExportError::NoPayableJob, ExportError::OnlyCopies);
                return Err(ExportError::from_unrecorded(error));
            }
            let content = match is_empty {
                true => Vec::new(),
                false => exporter.render_preview(&preview).map_err(ExportError::from_unrecorded)?,
            };
            output.validate_vacant().map_err(ExportError::from_unrecorded)?;
            if request.is_preview() {
                output.commit(&content)?;
                return exporter.create_summary(batch, preview, &jobs, false).await;
            }
            let signer = signer.map_or_else(|| config.load_signer(), Ok)?;
            // Evidence takes a run without a unit for one of release 0.3.0.
            if let Some(record) = &unit_record {
                record.save_next_revision(config, ExportError::from_unrecorded).await?;
            }
            let result = client.record_observed_run(&signer, batch, run_id, observed_height).await;
            let recorded: RecordedRun = result.map_err(convert_write_error)?;
            (run, is_repeat) = (Some(recorded.run), recorded.is_repeat);
        }
    }
    let run = run.expect("the run was found or recorded");
    let export = client.fetch_payment_export(batch, run, &mut jobs).await;
    let mut export = export.map_err(ExportError::from_unwritten)?;
    let others = &mut export.other_payments;
    // A new run must report the ambiguous jobs that it omits, even beside a concurrent declaration.
    if !is_repeat && others.iter().any(|payment| payment.state == PaymentState::Unexported) {
        *others = client.fetch_payments(batch).await.map_err(ExportError::from_unwritten)?;
        others.retain(|payment| payment.run_id.as_ref() != Some(run_id));
    }
    let result = client.mark_version_3_copies(batch, &mut export.other_payments).await;
    result.map_err(ExportError::from_unwritten)?;
    exporter.conversion.convert_payments(&mut export.payments, &jobs);
    if let Some(record) = &unit_record {
        record.find_next_revision(ExportError::from_unwritten).await?;
    }
    // A concurrent run can take every payment. Repeating the export would never help then.
    if *format == PaymentFormat::Pain001 && export.payments.is_empty() {
        let reason = exporter.describe_holds(batch, &export.other_payments).await;
        return Err(match reason.map_err(ExportError::from_unwritten)? {
            Some(reason) => ExportError::HeldRun { run_id: run_id.clone(), reason },
            None => ExportError::EmptyRun(run_id.clone()),
        });
    }
    let content = exporter.render_file(&export, true).map_err(ExportError::from_unwritten)?;
    let summary = exporter.create_summary(batch, export, &jobs, is_repeat).await;
    let summary = summary.map_err(ExportError::from_unwritten)?;
    if let Some(record) = unit_record.filter(|_| !request.is_preview()) {
        output.validate_content(&content).map_err(ExportError::from_unwritten)?;
        record.save_unit(config, is_repeat).await?;
    }
    output.commit(&content).map_err(ExportError::from_unwritten)?;
    Ok(summary)
}

/// Turns the payments of a run into the requested file.
struct Exporter<'a> {
    client: &'a Client,
    request: &'a ExportRequest,
    bank_details: Option<&'a BankDetails>,
    debtor: Option<&'a BankAccount>,
    conversion: UnitConversion,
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
        let conversion = UnitConversion::new(client.get_genesis(), request.payout_unit)?;
        Ok(Self { client, request, bank_details, debtor, conversion })
    }

    /// Returns the run that recording it now would give, and fills `jobs`.
    async fn fetch_preview(
        &self,
        batch: BatchNumber,
        jobs: &mut Vec<(JobSpec, Job)>,
    ) -> Result<PaymentExport, BatchError> {
        validate_complete(&self.client.fetch_batch(batch).await?)?;
        let mut payments = self.client.fetch_payments_with_jobs(batch, jobs).await?;
        self.client.mark_version_3_copies(batch, &mut payments).await?;
        let (mut payments, other_payments) =
            payments.into_iter().partition(|payment| payment.state == PaymentState::Payable);
        self.conversion.convert_payments(&mut payments, jobs);
        let run = PaymentRun {
            name: self.request.run_id.clone(),
            start_height: 0,
            end_height: self.client.get_height(),
            timestamp_s: self.client.fetch_timestamp_s().await?,
        };
        let currency = self.client.get_genesis().currency.clone();
        Ok(PaymentExport { run, message_id: "PREVIEW".into(), currency, payments, other_payments })
    }

    /// Makes the checks that apply only to a run that is not recorded yet.
    fn render_preview(&self, preview: &PaymentExport) -> Result<Vec<u8>, ExportError> {
        let now = Timestamp::from_second(preview.run.timestamp_s as i64).unwrap_or(Timestamp::MAX);
        let today = TimeZone::UTC.to_datetime(now).date();
        match self.request.execution_date {
            Some(date) if date < today => Err(ExportError::PastDate { date, today }),
            _ => self.render_file(preview, false),
        }
    }

    fn render_file(
        &self,
        export: &PaymentExport,
        is_recorded: bool,
    ) -> Result<Vec<u8>, ExportError> {
        let Self { client, request, bank_details, debtor, conversion } = *self;
        let notice = match is_recorded && !request.is_preview() {
            true => client.get_genesis().is_test_network.then_some(Notice::TestNetwork),
            false => Some(Notice::Preview),
        };
        let execution_date = request.execution_date;
        let file = PaymentFile { export, bank_details, debtor, execution_date, notice };
        conversion.format.run_scoped(|| {
            file.validate_payments(request.format, is_recorded)?;
            let content = file.render_bytes(request.format);
            Ok(content.map_err(|error| FileError::new(&request.output_path, error))?)
        })
    }

    /// Returns why an export under protocol version 3 holds some of `payments`.
    async fn describe_holds(
        &self,
        batch: BatchNumber,
        payments: &[Payment],
    ) -> Result<Option<String>, BatchError> {
        let unfinished = self.client.find_unfinished_export(batch, payments).await?;
        let unfinished_reason = unfinished.map(|(job_id, batch_id)| {
            format!(
                "job {job_id:?} is held, and an unfinished export of batch {batch_id:?} covers its copy; \
                 repeat that export if it was interrupted"
            )
        });
        let reasons = describe_held_copies(payments).into_iter().chain(unfinished_reason);
        Ok(reasons.reduce(|first, second| format!("{first}; {second}")))
    }

    async fn create_summary(
        &self,
        batch: BatchNumber,
        export: PaymentExport,
        jobs: &[(JobSpec, Job)],
        is_repeat: bool,
    ) -> Result<ExportSummary, ExportError> {
        let hold_reason = self.describe_holds(batch, &export.other_payments).await?;
        let mut batch = self.client.fetch_batch(batch).await?;
        batch.added_count = jobs.len() as u32;
        let jobs = jobs.iter().map(|(spec, job)| (spec, job));
        let others = &export.other_payments;
        let specs = jobs.clone().map(|(spec, _)| spec);
        let placeholder_ids =
            BTreeSet::from_iter(specs.filter(|spec| is_placeholder(spec)).map(|spec| &spec.name));
        let count_jobs = |state| {
            let payments = others.iter().filter(|payment| payment.state == state);
            payments.filter(|payment| !placeholder_ids.contains(&payment.job_id)).count()
        };
        Ok(ExportSummary {
            height: self.client.get_height(),
            is_repeat,
            is_preview: self.request.is_preview(),
            payment_count: export.payments.len(),
            total: self.conversion.format.run_scoped(|| export.compute_total().to_string()),
            unsettled_count: count_jobs(PaymentState::Unsettled),
            unverified_count: count_jobs(PaymentState::Unverified),
            held_count: count_jobs(PaymentState::Held),
            payable_count: count_jobs(PaymentState::Payable),
            failed_count: count_jobs(PaymentState::Failed),
            aborted_count: count_jobs(PaymentState::Aborted),
            duplicate_count: count_jobs(PaymentState::Duplicate),
            ambiguous_count: count_jobs(PaymentState::Ambiguous),
            unexported_count: count_jobs(PaymentState::Unexported),
            ambiguity: validate_unambiguous(others).err().map(|error| error.to_string()),
            hold_reason,
            submission_state: SubmissionState::classify_batch(&batch, jobs),
            other_run_ids: others.iter().filter_map(|payment| payment.run_id.clone()).collect(),
            run_id: export.run.name,
            message_id: export.message_id,
            currency: export.currency,
        })
    }
}

/// Describes the jobs that [`Client::mark_version_3_copies`] has marked.
fn describe_held_copies(payments: &[Payment]) -> Option<String> {
    let held = payments.iter().filter(|payment| payment.state == PaymentState::Held);
    let mut copies = held.filter_map(|row| Some((&row.job_id, row.paid_in_batch.as_ref()?)));
    let (job_id, batch_id) = copies.next()?;
    Some(format!(
        "a run holds {} job(s) that are copies of paid jobs; batch {batch_id:?} has paid {job_id:?}. To \
         pay one again, release it with --duplicate once protocol version 4 is active",
        1 + copies.count()
    ))
}

impl ExportRequest {
    /// No bank can execute pain.001 without accounts, so that is a preview too.
    fn is_preview(&self) -> bool {
        self.is_dry_run
            || (self.format == PaymentFormat::Pain001 && self.bank_details_path.is_none())
    }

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
