//! A payment export: the local checks, the run on the ledger, then the file.

use crate::{ExportSummary, output::PaymentOutput, summary::ExportOutcome};
use gerdt_client::{
    Attempts, BatchError, Client, ClientConfig, ClientError, LiveSource, LogReader, SavedJob,
    Signer, SubmissionState, WriteError, create_job_facts,
    files::{FileError, load_bank_details},
    validate_complete,
};
use gerdt_payments::{
    BankAccount, BankDetails, EventHistory, MissingAccount, Notice, PaymentError, PaymentExport,
    PaymentFile, PaymentFormat, RecordedRun, RejectedPayments, SchemeViolation, UnitConversion,
    UnitError, validate_party,
};
use gerdt_types::{
    AccountDigests, AccountId, BatchNumber, Height, LogChange, PaymentEntry, PaymentRun,
    PaymentSequence, PayoutUnit, Refusal, RunPayment, hash_run_payments, validate_csv_name,
    validate_name,
};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde::Deserialize;
use std::path::PathBuf;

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
    /// Lets a new run have another `payout_unit` than the batch's previous run.
    pub replaces_payout_unit: bool,
    /// Write a preview and record nothing.
    pub is_dry_run: bool,
}

/// An export failed. Only after [`Self::Unconfirmed`] and [`Self::Unwritten`] can it have recorded a run.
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
    #[error("run {0:?} has no payment and pain.001 requires one; there is nothing to send")]
    EmptyRun(String),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("cannot confirm the run; repeat the export with the same run id: {0}")]
    Unconfirmed(BatchError),
    #[error(
        "the run is recorded, but this export wrote no file; repeat it with the same run id: {0}"
    )]
    Unwritten(Box<ExportError>),
}

impl From<ClientError> for ExportError {
    fn from(error: ClientError) -> Self {
        Self::Batch(error.into())
    }
}

impl From<PaymentError> for ExportError {
    fn from(error: PaymentError) -> Self {
        Self::Batch(error.into())
    }
}

/// Records the run unless it exists or this is a preview, and writes its file. Every local check
/// precedes the record, which cannot be undone.
pub async fn export_payments(
    client: &Client,
    config: &ClientConfig,
    request: &ExportRequest,
) -> Result<ExportSummary, ExportError> {
    export_with_signer(client, config.resolve_batch_owner()?, &|| config.load_signer(), request)
        .await
}

/// Like [`export_payments`]. It calls `load_signer` only if it has something to record.
pub async fn export_with_signer(
    client: &Client,
    owner: AccountId,
    load_signer: &(dyn Fn() -> Result<Signer, ClientError> + Sync),
    request: &ExportRequest,
) -> Result<ExportSummary, ExportError> {
    request.validate_arguments()?;
    let bank_details = request.bank_details_path.as_deref().map(load_bank_details).transpose()?;
    let debtor = request.find_debtor(bank_details.as_ref())?;
    let conversion = UnitConversion::new(client.get_genesis(), request.payout_unit)?;
    let output = PaymentOutput::open(&request.output_path)?;
    let number = client.find_batch(owner, &request.batch_id).await?;
    let mut exporter = Exporter {
        client,
        request,
        load_signer,
        bank_details: bank_details.as_ref(),
        debtor,
        conversion,
        owner,
        number,
        jobs: Vec::new(),
        sent_sequence: None,
        has_sent_run: false,
    };
    exporter.write_run(output).await.map_err(|error| match error {
        ExportError::Batch(error @ (BatchError::Read(_) | BatchError::Write(_)))
            if exporter.has_sent_run =>
        {
            ExportError::Unconfirmed(error)
        }
        error => error,
    })
}

struct Exporter<'a> {
    client: &'a Client,
    request: &'a ExportRequest,
    load_signer: &'a (dyn Fn() -> Result<Signer, ClientError> + Sync),
    bank_details: Option<&'a BankDetails>,
    debtor: Option<&'a BankAccount>,
    conversion: UnitConversion,
    owner: AccountId,
    number: BatchNumber,
    jobs: Vec<SavedJob>,
    /// The number that the run which this export has started gets once it is complete.
    sent_sequence: Option<PaymentSequence>,
    /// Whether a transaction of this export may record the run.
    has_sent_run: bool,
}

/// A rendered run.
struct RunFile {
    export: PaymentExport,
    content: Vec<u8>,
    accounts: AccountDigests,
}

impl Exporter<'_> {
    /// Each attempt writes the file, or saves one missing record and starts again.
    async fn write_run(&mut self, output: PaymentOutput<'_>) -> Result<ExportSummary, ExportError> {
        let Self { client, request, owner, number, .. } = *self;
        let is_recorded = client.fetch_payment_run(owner, number, &request.run_id).await?.is_some();
        // Without a key the export can still find the run, if that read was stale.
        if !is_recorded
            && !request.is_preview()
            && let Ok(signer) = self.load_owner_key()
        {
            // The run must cover every job that was final before this call.
            client.submit_barrier(&signer).await.map_err(BatchError::from)?;
            client.wait_for_pending_run(owner).await?;
        }
        let mut attempts = Attempts::default();
        let (history, file) = loop {
            attempts.start_next()?;
            let observed_height = client.get_height();
            let history = self.fetch_history().await?;
            let is_saved = if let Some(run) = history.get_batch().find_run(&request.run_id) {
                let file = self.render_recorded_run(&history, run)?;
                if run.validate_accounts(&[file.accounts])? || request.is_preview() {
                    break (history, file);
                }
                output.validate_content(&file.content).map_err(create_unwritten_error)?;
                let entry = PaymentEntry::RunAccounts {
                    run_sequence: run.sequence,
                    accounts: vec![file.accounts],
                };
                let signer = self.load_owner_key()?;
                client
                    .submit_change(&signer, number, history.sequence, LogChange::Append(entry))
                    .await?
            } else {
                // A run of an earlier release may have such an id.
                validate_csv_name(&request.run_id).map_err(ExportError::InvalidRunId)?;
                validate_complete(&client.fetch_batch(number).await?)?;
                let (payments, timestamp_s) =
                    (history.plan_run()?, client.fetch_timestamp_s().await?);
                let file = self.render_new_run(&history, &payments, timestamp_s, &output);
                let file = file.map_err(|cause| ExportError::Unrecorded(Box::new(cause)))?;
                if request.is_preview() {
                    break (history, file);
                }
                self.send_run(&history, &payments, &file, observed_height).await?
            };
            if !is_saved {
                client.wait_for_pending_run(owner).await?;
            }
        };
        let batch = client.fetch_batch(number).await?;
        let run = history.get_batch().find_run(&request.run_id);
        let is_file_written = match output.commit(&file.content) {
            Err(error) if run.is_some() => return Err(create_unwritten_error(error)),
            result => result?,
        };
        let jobs = self.jobs.iter().map(|(_, (spec, job))| (spec, job));
        let outcome = ExportOutcome {
            height: client.get_height(),
            is_repeat: run.is_some_and(|run| Some(run.sequence) != self.sent_sequence),
            is_preview: request.is_preview(),
            is_file_written,
            submission_state: SubmissionState::classify_batch(&batch, jobs),
        };
        Ok(ExportSummary::new(&history, file.export, &self.conversion, outcome))
    }

    async fn fetch_history(&mut self) -> Result<EventHistory, ExportError> {
        let source = &mut LiveSource(self.client);
        let mut reader = LogReader::open(source, self.client.get_chain_id(), self.owner).await?;
        let job_count = self.client.fetch_batch(self.number).await?.spec.job_count as usize;
        if self.jobs.len() != job_count || !self.jobs.iter().all(|(_, (_, job))| job.has_ended()) {
            self.jobs = reader.read_jobs(self.number).await?;
        }
        let history = reader.read_history(self.number, create_job_facts(&self.jobs)).await?;
        history.get_batch().validate_runs()?;
        Ok(history)
    }

    fn load_owner_key(&self) -> Result<Signer, ExportError> {
        let (signer, owner) = ((self.load_signer)()?, self.owner);
        if signer.get_account() != owner {
            return Err(BatchError::from(WriteError::Refused(Refusal::NotOwner { owner })).into());
        }
        Ok(signer)
    }

    /// Returns whether the run has started.
    async fn send_run(
        &mut self,
        history: &EventHistory,
        payments: &[RunPayment],
        file: &RunFile,
        observed_height: Height,
    ) -> Result<bool, ExportError> {
        let (signer, chunks) = (self.load_owner_key()?, history.create_chunks(payments));
        let run = PaymentRun {
            name: self.request.run_id.clone(),
            timestamp_s: file.export.timestamp_s,
            observed_height,
            is_batch_aborted: history.get_batch().is_aborted,
            unit: self.request.payout_unit,
            chunk_count: chunks.len() as u32,
            payments_digest: hash_run_payments(payments),
            files: vec![gerdt_types::RunFile {
                payment_count: payments.len() as u32,
                accounts: file.accounts,
            }],
            needs_approval: false,
        };
        self.has_sent_run = true;
        let has_started =
            self.client.submit_run(&signer, self.number, history.sequence, run, chunks).await?;
        if has_started {
            self.sent_sequence = Some(history.sequence + 2);
        }
        Ok(has_started)
    }

    /// Makes the checks that apply only to a run that is not recorded yet, and renders its preview.
    fn render_new_run(
        &self,
        history: &EventHistory,
        payments: &[RunPayment],
        timestamp_s: u64,
        output: &PaymentOutput,
    ) -> Result<RunFile, ExportError> {
        let request = self.request;
        let previous_run =
            history.get_batch().runs.last().filter(|_| !request.replaces_payout_unit);
        if previous_run.is_some_and(|run| {
            run.header.unit.is_some_and(|unit| Some(unit) != request.payout_unit)
        }) {
            return Err(UnitError::BatchConflict(request.batch_id.clone()).into());
        }
        let now = Timestamp::from_second(timestamp_s as i64).unwrap_or(Timestamp::MAX);
        let today = TimeZone::UTC.to_datetime(now).date();
        if let Some(date) = request.execution_date.filter(|date| *date < today) {
            return Err(ExportError::PastDate { date, today });
        }
        let export =
            history.create_export(&request.run_id, timestamp_s, payments, &self.conversion);
        if request.format == PaymentFormat::Pain001 && export.payments.is_empty() {
            return Err(ExportError::NoPayableJob);
        }
        let file =
            self.render_file(PaymentExport { message_id: "PREVIEW".into(), ..export }, false)?;
        output.validate_vacant()?;
        Ok(file)
    }

    fn render_recorded_run(
        &self,
        history: &EventHistory,
        run: &RecordedRun,
    ) -> Result<RunFile, ExportError> {
        let PaymentRun { name, timestamp_s, unit, .. } = &run.header;
        if unit.is_some() && *unit != self.request.payout_unit {
            return Err(UnitError::RunConflict(name.clone()).into());
        }
        let export = history.create_export(name, *timestamp_s, &run.payments, &self.conversion);
        if self.request.format == PaymentFormat::Pain001 && export.payments.is_empty() {
            return Err(ExportError::EmptyRun(name.clone()));
        }
        self.render_file(export, true).map_err(create_unwritten_error)
    }

    fn render_file(
        &self,
        export: PaymentExport,
        is_recorded: bool,
    ) -> Result<RunFile, ExportError> {
        let Self { client, request, bank_details, debtor, .. } = *self;
        let notice = match is_recorded && !request.is_preview() {
            true => client.get_genesis().is_test_network.then_some(Notice::TestNetwork),
            false => Some(Notice::Preview),
        };
        let execution_date = request.execution_date;
        let file = PaymentFile { export: &export, bank_details, debtor, execution_date, notice };
        let (content, accounts) = self.conversion.format.run_scoped(|| {
            file.validate_payments(request.format, is_recorded)?;
            let render_file = || -> std::io::Result<_> {
                Ok((
                    file.render_bytes(request.format)?,
                    file.compute_account_digests(request.format)?,
                ))
            };
            Ok::<_, ExportError>(
                render_file().map_err(|error| FileError::new(&request.output_path, error))?,
            )
        })?;
        Ok(RunFile { export, content, accounts })
    }
}

fn create_unwritten_error(cause: impl Into<ExportError>) -> ExportError {
    ExportError::Unwritten(Box::new(cause.into()))
}

impl ExportRequest {
    /// Returns the request for a CSV file without accounts.
    pub fn new(batch_id: &str, run_id: &str, output_path: PathBuf) -> Self {
        Self {
            batch_id: batch_id.to_owned(),
            run_id: run_id.to_owned(),
            format: PaymentFormat::Csv,
            output_path,
            bank_details_path: None,
            debtor: None,
            execution_date: None,
            payout_unit: None,
            replaces_payout_unit: false,
            is_dry_run: false,
        }
    }

    /// No bank can execute pain.001 without accounts, so that is a preview too.
    fn is_preview(&self) -> bool {
        self.is_dry_run
            || (self.format == PaymentFormat::Pain001 && self.bank_details_path.is_none())
    }

    fn find_debtor<'a>(
        &self,
        bank_details: Option<&'a BankDetails>,
    ) -> Result<Option<&'a BankAccount>, ExportError> {
        let Some((details, reference)) = bank_details.zip(self.debtor.as_deref()) else {
            return Ok(None);
        };
        let debtor = details.get_account(reference).map_err(ExportError::MissingDebtor)?;
        if self.format == PaymentFormat::Pain001 {
            validate_party(debtor).map_err(ExportError::InvalidDebtor)?;
        }
        Ok(Some(debtor))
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
