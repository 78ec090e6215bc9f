//! The nightly job. It keeps no state: each step first asks the ledger whether it is done.

use crate::{
    Cutoff, ErrorKind, ExportError, ExportRequest, ExportSummary, HasErrorKind, Submission,
    SubmissionError, SubmissionEvent, export::Exporter, run_files::RunRenderer,
};
use gerdt_client::{
    BatchError, Client, ClientError, PaymentError, TransferError, WaitingClient,
    files::{AtomicFile, FileError},
};
use gerdt_evidence::{EvidenceError, export_evidence, read_bundle, verify_evidence};
use gerdt_payments::DetailRules;
use gerdt_types::{
    AccountId, Batch, BatchNumber, JobSpec, MAX_RUN_FILE_COUNT, Refusal, hash_jobs,
    validate_csv_name,
};
use jiff::{Timestamp, ZonedDateTime, tz::TimeZone};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::HashSet,
    path::{self, Path, PathBuf},
    pin::pin,
    time::Duration,
};

const RETRY_DELAY: Duration = Duration::from_secs(2);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The export reads fewer jobs than this in about one round trip, so they are not read ahead again.
const MIN_PREFETCH_JOB_COUNT: u32 = 4096;

#[derive(Clone, Debug, Deserialize)]
pub struct SettleRequest {
    pub export: ExportRequest,
    pub cutoff: Option<Cutoff>,
    pub evidence_path: Option<PathBuf>,
}

/// A warning before the submission.
#[derive(Debug, thiserror::Error)]
#[error(
    "the bank details lack the beneficiaries of {job_count} job(s), such as {beneficiary:?}; the export \
     stops if one of them is owed something"
)]
pub struct MissingAccounts<'a> {
    job_count: usize,
    beneficiary: &'a str,
}

/// A step that a caller may show.
pub enum SettleEvent<'a> {
    MissingAccounts(MissingAccounts<'a>),
    Submission(SubmissionEvent<'a>),
    Cutoff(&'a ZonedDateTime),
    /// The batch has changed, or the description of an outage.
    Progress(Result<&'a Batch, &'a str>),
    Exporting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SettleOutcome {
    Complete,
    /// The files can be paid, but jobs that may be owed something are in no run.
    Partial,
    /// No run was recorded and no payment file written.
    NothingToPay,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SettleSummary {
    pub outcome: SettleOutcome,
    pub export: ExportSummary,
    /// Absent while jobs are unsettled.
    pub evidence_path: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum SettleError {
    #[error(transparent)]
    Submission(#[from] SubmissionError),
    #[error(transparent)]
    Export(#[from] ExportError),
    #[error("no job is payable at the cutoff ({0}); repeat the command later")]
    NotReady(String),
    #[error("no job is payable without a decision ({0}); `gerdt payment list` names them")]
    NeedsDecision(String),
    #[error("no job is payable ({0}); have that run approved and export it, or cancel it")]
    NeedsApproval(String),
    #[error("the export has succeeded, but the evidence is not written; repeat the command: {0}")]
    Evidence(Box<dyn std::error::Error + Send + Sync>),
}

impl From<ClientError> for SettleError {
    fn from(error: ClientError) -> Self {
        Self::Export(error.into())
    }
}

impl HasErrorKind for SettleError {
    fn get_kind(&self) -> ErrorKind {
        let kind = match self {
            Self::NeedsDecision(_)
            | Self::Submission(SubmissionError::Batch(BatchError::Withdrawn { .. }))
            | Self::Export(ExportError::Batch(BatchError::Payment(PaymentError::AbortedBatch(
                _,
            )))) => ErrorKind::NeedsDecision,
            // No file is written, and no repetition succeeds until somebody acts.
            Self::Submission(
                SubmissionError::Batch(BatchError::Write(error))
                | SubmissionError::Transfer(TransferError::Write(error)),
            )
            | Self::Export(
                ExportError::Batch(BatchError::Write(error))
                | ExportError::Unconfirmed(BatchError::Write(error)),
            ) if matches!(
                error.get_refusal(),
                Some(Refusal::Key(_) | Refusal::InsufficientFunds { .. })
            ) =>
            {
                ErrorKind::Refused
            }
            Self::Submission(error) => error.get_kind(),
            Self::Export(error) => error.get_kind(),
            Self::NeedsApproval(_) => ErrorKind::NeedsApproval,
            Self::NotReady(_) => ErrorKind::NotReady,
            Self::Evidence(_) => ErrorKind::UnknownOutcome,
        };
        // An earlier step, or an earlier call, may have saved the batch or the run.
        if kind == ErrorKind::Unavailable { ErrorKind::UnknownOutcome } else { kind }
    }
}

/// Submits the batch, waits for it until the cutoff, exports what is payable and writes the evidence.
/// After an interruption or an error, the same call continues, and its run pays each job once.
/// Until the cutoff, it waits through any outage.
pub async fn settle_batch(
    client: &Client,
    submission: &Submission,
    request: &SettleRequest,
    on_event: impl FnMut(SettleEvent),
) -> Result<SettleSummary, SettleError> {
    let (sender, mut outages) = tokio::sync::mpsc::unbounded_channel();
    let client = create_waiting_client(client, request.cutoff, move |reason| {
        _ = sender.send(reason.to_owned())
    });
    let on_event = Mutex::new(on_event);
    let report_event = |event: SettleEvent| on_event.lock()(event);
    let mut night = pin!(repeat_night(&client, submission, request, report_event));
    loop {
        tokio::select! {
            result = &mut night => return result,
            Some(reason) = outages.recv() => report_event(SettleEvent::Progress(Err(&reason))),
        }
    }
}

/// Returns a client that waits through outages until `cutoff`, with which to load the [`Submission`] of
/// [`settle_batch`].
pub fn create_waiting_client(
    client: &Client,
    cutoff: Option<Cutoff>,
    on_outage: impl Fn(&str) + Send + Sync + 'static,
) -> WaitingClient {
    WaitingClient::new(client, compute_deadline(cutoff), on_outage)
}

/// Each request waits for the end of an outage, but meanwhile a transaction or an upload can expire, or
/// a watcher be suspended. So before the cutoff, a failure is final only if its attempt has met no outage.
async fn repeat_night(
    client: &WaitingClient,
    submission: &Submission,
    request: &SettleRequest,
    mut on_event: impl FnMut(SettleEvent),
) -> Result<SettleSummary, SettleError> {
    let mut renderer = RunRenderer::new(client.get_genesis(), &request.export)?;
    loop {
        renderer.reload_details()?;
        let outage_count = client.get_outage_count();
        match attempt_night(client, submission, request, renderer.clone(), &mut on_event).await {
            Err(error)
                if error.get_kind().may_follow_outage()
                    && client.get_outage_count() > outage_count
                    && Timestamp::now() < client.get_deadline() =>
            {
                tracing::warn!("repeating the unfinished steps after an outage: {error}")
            }
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Returns the time of `cutoff` for a batch that is created now.
fn compute_deadline(cutoff: Option<Cutoff>) -> Timestamp {
    let now = Timestamp::now().to_zoned_datetime(TimeZone::system());
    cutoff.map_or(Timestamp::MAX, |cutoff| cutoff.resolve_time(&now))
}

/// It sets the deadline of `client` to the cutoff of the batch, once it knows that.
async fn attempt_night(
    client: &WaitingClient,
    submission: &Submission,
    request: &SettleRequest,
    renderer: RunRenderer,
    on_event: &mut impl FnMut(SettleEvent),
) -> Result<SettleSummary, SettleError> {
    let (owner, export) = (submission.signer.get_account(), &request.export);
    let load_signer = || Ok(submission.signer.clone());
    let mut exporter = Exporter::new(client, owner, &load_signer, export, renderer)?;
    exporter.skips_empty_run = true;
    if export.is_preview() {
        Err(ExportError::InvalidRequest("pain001 needs bank details".into()))?;
    }
    request.validate_evidence_path().map_err(ExportError::from)?;
    if let Some(path) =
        export.bank_details_path.as_deref().filter(|path| submission.publishes_file(path))
    {
        let reason = format!(
            "the batch's data includes the bank details {path:?}, and would be public for good"
        );
        Err(ExportError::InvalidRequest(reason))?;
    }
    let (jobs, mut has_run, mut saved_number) = (&submission.request.jobs, false, None);
    let reader = &client.with_submission_cache(&submission.signer, &submission.request);
    match reader.find_batch(owner, &export.batch_id).await {
        Err(BatchError::UnknownBatch { .. }) => validate_payer_count(jobs)?,
        number => {
            let number = number.map_err(ExportError::from)?;
            has_run = reader.fetch_payment_run(owner, number, &export.run_id).await?.is_some();
            // A submission refuses an aborted batch, whose run or released jobs must still be paid.
            let batch = reader.fetch_batch(number).await?;
            let is_submitted =
                (has_run || batch.is_aborted()) && batch.spec.jobs_digest == hash_jobs(jobs);
            saved_number = is_submitted.then_some(number);
        }
    }
    if !has_run {
        // These would otherwise appear only in the morning.
        validate_csv_name(&export.run_id).map_err(ExportError::InvalidRunId)?;
        export.validate_date(reader.fetch_timestamp_s().await?)?;
        exporter.renderer.validate_vacant_paths(jobs).map_err(ExportError::from)?;
        let missing =
            exporter.renderer.apply_rules(DetailRules::Current)?.list_missing_accounts(jobs)?;
        if let Some(beneficiary) = missing.first() {
            on_event(SettleEvent::MissingAccounts(MissingAccounts {
                job_count: missing.len(),
                beneficiary,
            }));
        }
    }
    let number = match saved_number {
        Some(number) => {
            let validity = reader.validate_saved_options(number, &submission.request).await;
            validity.map(|()| number).map_err(SubmissionError::from)?
        }
        None => {
            submission
                .submit_within_fee_limit(reader, true, |event| {
                    on_event(SettleEvent::Submission(event))
                })
                .await?
                .number
        }
    };
    let mut deadline = Timestamp::MAX;
    if let Some(cutoff) = request.cutoff {
        let time = fetch_cutoff_time(reader, number, cutoff).await?;
        on_event(SettleEvent::Cutoff(&time));
        deadline = time.timestamp();
        client.set_deadline(deadline);
    }
    if !has_run {
        let settlement = wait_for_jobs(client, number, &mut exporter, on_event);
        tokio::select! {
            result = settlement => result?,
            () = wait_until_cutoff(client, deadline), if request.cutoff.is_some() => {}
        }
    }
    on_event(SettleEvent::Exporting);
    exporter.renderer.reload_details()?;
    let export = exporter.export_run(number).await?;
    let omissions = export.describe_omissions();
    let outcome = match (export.files.is_empty(), omissions) {
        (false, None) => SettleOutcome::Complete,
        (false, Some(_)) => SettleOutcome::Partial,
        (true, None) => SettleOutcome::NothingToPay,
        (true, Some(counts)) if export.unsettled_count > 0 => Err(SettleError::NotReady(counts))?,
        (true, Some(counts)) if export.unapproved_count > 0 => {
            Err(SettleError::NeedsApproval(counts))?
        }
        (true, Some(counts)) => Err(SettleError::NeedsDecision(counts))?,
    };
    let evidence_path =
        request.write_evidence(client, owner).await.map_err(SettleError::Evidence)?;
    Ok(SettleSummary { outcome, export, evidence_path: evidence_path.map(Into::into) })
}

fn validate_payer_count(jobs: &[JobSpec]) -> Result<(), ExportError> {
    match HashSet::<_>::from_iter(jobs.iter().map(|job| &job.payer)).len() {
        ..=MAX_RUN_FILE_COUNT => Ok(()),
        count => Err(ExportError::InvalidRequest(format!(
            "the jobs have {count} payers, but a run has at most {MAX_RUN_FILE_COUNT} files, one for each; \
             divide the payers among several batches with the same --event"
        ))),
    }
}

/// Waits for batch `number`. Meanwhile `exporter` reads it, and reads its unsettled jobs again whenever
/// their number has halved. So it reads each job twice on average.
async fn wait_for_jobs(
    client: &Client,
    number: BatchNumber,
    exporter: &mut Exporter<'_>,
    on_event: &mut impl FnMut(SettleEvent),
) -> Result<(), ClientError> {
    let (sender, mut receiver) = tokio::sync::watch::channel(u32::MAX);
    let settlement = client.wait_for_batch(number, move |update| {
        // The client reports an outage itself.
        if let Ok(batch) = update {
            sender.send_replace(batch.spec.job_count - batch.settled_count);
            on_event(SettleEvent::Progress(Ok(batch)));
        }
    });
    let prefetches = async {
        let mut max_count = u32::MAX - 1;
        while max_count >= MIN_PREFETCH_JOB_COUNT
            && let Ok(count @ 1..) =
                receiver.wait_for(|&count| count <= max_count).await.map(|count| *count)
        {
            max_count = count / 2;
            exporter.prefetch_history(number).await;
        }
        Ok(())
    };
    tokio::try_join!(settlement, prefetches).map(drop)
}

/// Returns once this machine's clock or the ledger's has reached `deadline`. A timer would miss a
/// correction of the clock, and the time in which the machine is suspended.
async fn wait_until_cutoff(client: &Client, deadline: Timestamp) {
    let local_clock = async {
        while let Ok(remaining) = Duration::try_from(Timestamp::now().duration_until(deadline)) {
            tokio::time::sleep(remaining.min(CLOCK_POLL_INTERVAL)).await;
        }
    };
    let ledger_clock = async {
        let has_passed = |time_s: u64| time_s as i64 >= deadline.as_second();
        while !client.fetch_timestamp_s().await.is_ok_and(has_passed) {
            tokio::time::sleep(CLOCK_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        () = local_clock => {}
        () = ledger_clock => {}
    }
}

async fn fetch_cutoff_time(
    client: &Client,
    number: BatchNumber,
    cutoff: Cutoff,
) -> Result<ZonedDateTime, ClientError> {
    let created_ms = client.fetch_creation_time(&client.fetch_batch(number).await?).await?;
    let created = created_ms.and_then(|time| Timestamp::from_millisecond(time as i64).ok());
    let created = created.unwrap_or_else(Timestamp::now).to_zoned_datetime(TimeZone::system());
    Ok(cutoff.resolve_time(&created).to_zoned_datetime(TimeZone::system()))
}

impl SettleRequest {
    /// The evidence replaces only a bundle, so never a payment file or the jobs.
    fn validate_evidence_path(&self) -> Result<Option<(&Path, AtomicFile<'_>)>, FileError> {
        let Some(path) = self.evidence_path.as_deref() else { return Ok(None) };
        if path::absolute(path).ok() == path::absolute(&self.export.output_path).ok() {
            return Err(FileError::new(path, "the payment file has the same path"));
        }
        if path.exists() {
            read_bundle(path).map_err(|error| FileError::new(path, error))?;
        }
        Ok(Some((path, AtomicFile::create(path)?)))
    }

    /// Returns the path that it has written.
    async fn write_evidence(
        &self,
        client: &Client,
        owner: AccountId,
    ) -> Result<Option<&Path>, Box<dyn std::error::Error + Send + Sync>> {
        let Some((path, file)) = self.validate_evidence_path()? else { return Ok(None) };
        let bytes = match export_evidence(client, owner, &self.export.batch_id).await {
            Err(EvidenceError::Unsettled { .. }) => return Ok(None),
            result => result?,
        };
        verify_evidence(&bytes, client.get_genesis())?;
        file.commit(|file| file.write_all(&bytes))?;
        Ok(Some(path))
    }
}
