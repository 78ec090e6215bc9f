//! The nightly job. It keeps no state: each step first asks the ledger whether it is done.

use crate::{
    Cutoff, ErrorKind, ExportError, ExportRequest, ExportSummary, HasErrorKind, Submission,
    SubmissionError, SubmissionEvent, export::Exporter, output::PaymentOutput,
};
use gerdt_client::{
    BatchError, Client, ClientError, PaymentError,
    files::{AtomicFile, FileError},
};
use gerdt_evidence::{EvidenceError, export_evidence, read_bundle, verify_evidence};
use gerdt_types::{AccountId, Batch, BatchNumber, validate_csv_name};
use jiff::{Timestamp, ZonedDateTime, tz::TimeZone};
use serde::{Deserialize, Serialize};
use std::{
    path::{self, Path, PathBuf},
    time::Duration,
};

#[derive(Clone, Debug, Deserialize)]
pub struct SettleRequest {
    pub export: ExportRequest,
    pub cutoff: Option<Cutoff>,
    pub evidence_path: Option<PathBuf>,
}

/// A step that a caller may show.
pub enum SettleEvent<'a> {
    /// The export will fail if one of these jobs is owed something.
    MissingAccounts {
        job_count: usize,
        beneficiary: &'a str,
    },
    Submission(SubmissionEvent<'a>),
    Cutoff(&'a ZonedDateTime),
    /// The batch has changed, or the reason why there is no new block.
    Progress(Result<&'a Batch, &'a ClientError>),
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
            Self::Submission(error) => error.get_kind(),
            Self::Export(error) => error.get_kind(),
            Self::NotReady(_) => ErrorKind::NotReady,
            Self::Evidence(_) => ErrorKind::UnknownOutcome,
        };
        // An earlier step, or an earlier call, may have saved the batch or the run.
        if kind == ErrorKind::Unavailable { ErrorKind::UnknownOutcome } else { kind }
    }
}

/// Submits the batch, waits for it until the cutoff, exports what is payable and writes the evidence.
/// After an interruption or an error, the same call continues, and its run pays each job once.
pub async fn settle_batch(
    client: &Client,
    submission: &Submission,
    request: &SettleRequest,
    mut on_event: impl FnMut(SettleEvent),
) -> Result<SettleSummary, SettleError> {
    let (owner, export) = (submission.signer.get_account(), &request.export);
    let load_signer = || Ok(submission.signer.clone());
    let mut exporter = Exporter::new(client, owner, &load_signer, export)?;
    exporter.skips_empty_run = true;
    if export.is_preview() {
        Err(ExportError::InvalidRequest("pain001 needs bank details".into()))?;
    }
    request.validate_evidence_path().map_err(ExportError::from)?;
    let has_run = match client.find_batch(owner, &export.batch_id).await {
        Err(BatchError::UnknownBatch { .. }) => false,
        number => {
            let number = number.map_err(ExportError::from)?;
            client.fetch_payment_run(owner, number, &export.run_id).await?.is_some()
        }
    };
    if !has_run {
        // These would otherwise appear only in the morning.
        validate_csv_name(&export.run_id).map_err(ExportError::InvalidRunId)?;
        export.validate_date(client.fetch_timestamp_s().await?)?;
        (PaymentOutput::open(&export.output_path).and_then(|output| output.validate_vacant()))
            .map_err(ExportError::from)?;
        let missing = exporter.renderer.list_missing_accounts(&submission.request.jobs)?;
        if let Some(beneficiary) = missing.first() {
            on_event(SettleEvent::MissingAccounts { job_count: missing.len(), beneficiary });
        }
    }
    let batch =
        submission.submit_jobs(client, |event| on_event(SettleEvent::Submission(event))).await?;
    if !has_run {
        wait_until_cutoff(client, batch.number, request.cutoff, &mut on_event).await?;
    }
    on_event(SettleEvent::Exporting);
    let export = exporter.export_run().await?;
    let omissions = export.describe_omissions();
    let outcome = match (export.files.is_empty(), omissions) {
        (false, None) => SettleOutcome::Complete,
        (false, Some(_)) => SettleOutcome::Partial,
        (true, None) => SettleOutcome::NothingToPay,
        (true, Some(counts)) if export.unsettled_count > 0 => Err(SettleError::NotReady(counts))?,
        (true, Some(counts)) => Err(SettleError::NeedsDecision(counts))?,
    };
    let evidence_path =
        request.write_evidence(client, owner).await.map_err(SettleError::Evidence)?;
    Ok(SettleSummary { outcome, export, evidence_path: evidence_path.map(Into::into) })
}

async fn wait_until_cutoff(
    client: &Client,
    number: BatchNumber,
    cutoff: Option<Cutoff>,
    on_event: &mut impl FnMut(SettleEvent),
) -> Result<(), ClientError> {
    let mut timeout = Duration::MAX;
    if let Some(cutoff) = cutoff {
        let created_ms = client.fetch_creation_time(&client.fetch_batch(number).await?).await?;
        let created = created_ms.and_then(|time| Timestamp::from_millisecond(time as i64).ok());
        let (now, zone) = (Timestamp::now(), TimeZone::system());
        let time = cutoff.resolve_time(&created.unwrap_or(now).to_zoned_datetime(zone.clone()));
        on_event(SettleEvent::Cutoff(&time.to_zoned_datetime(zone)));
        timeout = now.duration_until(time).try_into().unwrap_or_default();
    }
    let settlement =
        client.wait_for_batch(number, |update| on_event(SettleEvent::Progress(update)));
    tokio::time::timeout(timeout, settlement).await.map_or(Ok(()), |result| result.map(drop))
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
