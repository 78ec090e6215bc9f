//! Sorts errors by what a caller can do about them.

use crate::{ExportError, SubmissionError};
use gerdt_client::{BatchError, ClientError, MaybeOutage, PaymentError, TransferError, WriteError};
use gerdt_evidence::EvidenceError;
use gerdt_types::JobStatus;

/// The `kind` of an error in JSON, and its exception class in Python.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    Config,
    InvalidInput,
    /// The run is recorded, and has no file until it is approved.
    NeedsApproval,
    /// Only the owner can answer the error's question.
    NeedsDecision,
    NotFound,
    NotReady,
    Refused,
    Unavailable,
    /// A write may have taken effect. Repeating the call is safe.
    UnknownOutcome,
    Verification,
}

impl ErrorKind {
    /// Returns whether an outage that has ended can cause an error of this kind.
    pub(crate) fn may_follow_outage(self) -> bool {
        use ErrorKind::*;
        match self {
            Refused | Unavailable | UnknownOutcome => true,
            Config | InvalidInput | NeedsApproval | NeedsDecision | NotFound | NotReady
            | Verification => false,
        }
    }
}

pub trait HasErrorKind: std::error::Error {
    fn get_kind(&self) -> ErrorKind;
}

impl HasErrorKind for ClientError {
    fn get_kind(&self) -> ErrorKind {
        if self.is_outage() { ErrorKind::Unavailable } else { ErrorKind::Config }
    }
}

impl HasErrorKind for WriteError {
    fn get_kind(&self) -> ErrorKind {
        match self {
            WriteError::Refused(_) | WriteError::Expired(_) => ErrorKind::Refused,
            WriteError::Unsigned(error) => error.get_kind(),
            WriteError::Unknown(_) => ErrorKind::UnknownOutcome,
        }
    }
}

impl HasErrorKind for BatchError {
    fn get_kind(&self) -> ErrorKind {
        use BatchError::*;
        match self {
            Read(error) => error.get_kind(),
            Write(error) => error.get_kind(),
            InvalidProgram(_)
            | InvalidBatch(_)
            | Payment(
                PaymentError::FormerEventName(_)
                | PaymentError::AmbiguousReference(_)
                | PaymentError::EmptyOriginal(_)
                | PaymentError::ForeignJobs { .. },
            ) => ErrorKind::InvalidInput,
            UnknownProgram(_) | UnknownBatch { .. } | UnknownJob(_) => ErrorKind::NotFound,
            ProgramHashMismatch { .. } => ErrorKind::Verification,
            Payment(PaymentError::UnplannedRun(_)) => ErrorKind::Verification,
            Payment(PaymentError::AmbiguousJobs { .. }) => ErrorKind::NeedsDecision,
            MissingResults { .. } => ErrorKind::Unavailable,
            Incomplete { .. }
            | Payment(PaymentError::AbortedBatch(_) | PaymentError::Contention(_)) => {
                ErrorKind::NotReady
            }
            DeclarationSaved(cause) if matches!(**cause, Payment(_)) => ErrorKind::NotReady,
            DeclarationSaved(_) => ErrorKind::UnknownOutcome,
            ReadAfterWrite { cause, .. } if cause.is_outage() => ErrorKind::UnknownOutcome,
            ReadAfterWrite { .. } => ErrorKind::Config,
            Conflict { .. }
            | OptionConflict { .. }
            | Withdrawn { .. }
            | LateClose(_)
            | ResumedLateClose { .. }
            | NoWatcher(_)
            | OutdatedWatchers { .. }
            | SuspendedWatchers(_)
            | UnauthorizedSubmitter { .. }
            | ReplayShareTooHigh { .. }
            | InsufficientFunds { .. }
            | FundsExhausted { .. }
            | Payment(_) => ErrorKind::Refused,
        }
    }
}

impl HasErrorKind for TransferError {
    fn get_kind(&self) -> ErrorKind {
        use TransferError::*;
        match self {
            Read(error) => error.get_kind(),
            Write(error) => error.get_kind(),
            Aborted(_) | TooFewHolders { .. } | TooFewDistinctShards { .. } => ErrorKind::Refused,
            Chunk(_) | Manifest(_) => ErrorKind::InvalidInput,
            UnknownData(_) => ErrorKind::NotFound,
            NotFinal(_) => ErrorKind::NotReady,
            MalformedData(_) => ErrorKind::Verification,
            Download(_)
            | NoEncoding
            | MissingChunk { .. }
            | UploadStalled(_)
            | UploadDeleted(_)
            | Interrupted
            | RepairIncomplete { .. } => ErrorKind::Unavailable,
        }
    }
}

impl HasErrorKind for EvidenceError {
    fn get_kind(&self) -> ErrorKind {
        match self {
            EvidenceError::Read(error) => error.get_kind(),
            EvidenceError::Batch(error) => error.get_kind(),
            EvidenceError::Transfer(error) => error.get_kind(),
            EvidenceError::NoSettlement { status: JobStatus::Aborted, .. } => ErrorKind::NotFound,
            EvidenceError::Unsettled { .. } | EvidenceError::NoSettlement { .. } => {
                ErrorKind::NotReady
            }
            _ => ErrorKind::Verification,
        }
    }
}

impl HasErrorKind for ExportError {
    fn get_kind(&self) -> ErrorKind {
        use ExportError::*;
        match self {
            Batch(error) => error.get_kind(),
            Unrecorded(cause) => cause.get_kind(),
            InvalidRunId(_)
            | InvalidRequest(_)
            | File(_)
            | MissingDebtor(_)
            | InvalidDebtor(_)
            | RejectedPayments(_)
            | Unit(_)
            | PastDate { .. } => ErrorKind::InvalidInput,
            Split(_) => ErrorKind::InvalidInput,
            NeedsApproval { .. } => ErrorKind::NeedsApproval,
            UnknownRun(_) => ErrorKind::NotFound,
            OtherAccounts(_) => ErrorKind::Verification,
            Execution(_) => ErrorKind::Unavailable,
            NoPayableJob => ErrorKind::NotReady,
            EmptyRun(_)
            | Cancelled(_)
            | Released(_)
            | AtBank(_)
            | Unconfirmed(BatchError::Write(WriteError::Refused(_))) => ErrorKind::Refused,
            Unconfirmed(_) | Unwritten(_) => ErrorKind::UnknownOutcome,
        }
    }
}

impl HasErrorKind for crate::DatasetDownloadError {
    fn get_kind(&self) -> ErrorKind {
        match self {
            Self::Transfer(error) => error.get_kind(),
            Self::Extraction(gerdt_dataset::ExtractionError::Read(_)) => ErrorKind::Unavailable,
            Self::Extraction(_) => ErrorKind::InvalidInput,
        }
    }
}

impl HasErrorKind for SubmissionError {
    fn get_kind(&self) -> ErrorKind {
        match self {
            Self::Batch(error) => error.get_kind(),
            Self::Transfer(error) => error.get_kind(),
        }
    }
}
