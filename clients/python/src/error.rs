//! Maps the client's errors to the exception classes of `gerdt.errors`.

use gerdt_client::{BatchError, ClientError, ExportError, PaymentError, TransferError, WriteError};
use gerdt_evidence::EvidenceError;
use pyo3::{PyErr, PyTypeInfo, import_exception};
use std::fmt::Display;

import_exception!(gerdt.errors, ConfigError);
import_exception!(gerdt.errors, InvalidInputError);
import_exception!(gerdt.errors, NotFoundError);
import_exception!(gerdt.errors, NotReadyError);
import_exception!(gerdt.errors, RefusedError);
import_exception!(gerdt.errors, UnavailableError);
import_exception!(gerdt.errors, UnknownOutcomeError);
import_exception!(gerdt.errors, VerificationError);
import_exception!(gerdt.errors, WaitTimeoutError);

/// An exception. The orphan rule forbids conversions from the client's errors to [`PyErr`] itself.
pub struct Error(PyErr);

impl Error {
    pub fn new<Class: PyTypeInfo>(message: impl Display) -> Self {
        Self(PyErr::new::<Class, _>(message.to_string()))
    }
}

impl From<Error> for PyErr {
    fn from(error: Error) -> Self {
        error.0
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        use ClientError::*;
        match error {
            File(_) | InvalidConfig(_) | IncompatibleState(_) => Self::new::<ConfigError>(error),
            Unavailable { .. } | NoQuorum { .. } => Self::new::<UnavailableError>(error),
        }
    }
}

impl From<WriteError> for Error {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Refused(_) | WriteError::Expired(_) => Self::new::<RefusedError>(error),
            WriteError::Unknown(_) => Self::new::<UnknownOutcomeError>(error),
        }
    }
}

impl From<BatchError> for Error {
    fn from(error: BatchError) -> Self {
        use BatchError::*;
        match error {
            Read(error) => error.into(),
            Write(error) => error.into(),
            InvalidProgram(_)
            | InvalidBatch(_)
            | Payment(
                PaymentError::FormerEventName(_)
                | PaymentError::EmptyOriginal(_)
                | PaymentError::ForeignJobs { .. },
            ) => Self::new::<InvalidInputError>(error),
            UnknownProgram(_) | UnknownBatch { .. } | UnknownJob(_) => {
                Self::new::<NotFoundError>(error)
            }
            ProgramHashMismatch { .. } => Self::new::<VerificationError>(error),
            MissingResults { .. } => Self::new::<UnavailableError>(error),
            Incomplete { .. }
            | Payment(PaymentError::AbortedBatch(_) | PaymentError::Contention(_)) => {
                Self::new::<NotReadyError>(error)
            }
            DeclarationSaved(ref cause) if matches!(**cause, Payment(_)) => {
                Self::new::<NotReadyError>(error)
            }
            DeclarationSaved(_)
            | ReadAfterWrite {
                cause: ClientError::Unavailable { .. } | ClientError::NoQuorum { .. },
                ..
            } => Self::new::<UnknownOutcomeError>(error),
            ReadAfterWrite { .. } => Self::new::<ConfigError>(error),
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
            | Payment(_) => Self::new::<RefusedError>(error),
        }
    }
}

impl From<TransferError> for Error {
    fn from(error: TransferError) -> Self {
        match error {
            TransferError::Read(error) => error.into(),
            TransferError::Write(error) => error.into(),
            TransferError::Aborted(_) => Self::new::<RefusedError>(error),
            TransferError::NotFinal(_) => Self::new::<NotReadyError>(error),
            _ => Self::new::<UnavailableError>(error),
        }
    }
}

impl From<EvidenceError> for Error {
    fn from(error: EvidenceError) -> Self {
        match error {
            EvidenceError::Read(error) => error.into(),
            EvidenceError::Batch(error) => error.into(),
            EvidenceError::Transfer(error) => error.into(),
            EvidenceError::Unsettled { .. } => Self::new::<NotReadyError>(error),
            _ => Self::new::<VerificationError>(error),
        }
    }
}

impl From<ExportError> for Error {
    fn from(error: ExportError) -> Self {
        use ExportError::*;
        if let Batch(error) = error {
            return error.into();
        }
        match if let Unrecorded(cause) = &error { cause } else { &error } {
            InvalidRunId(_)
            | InvalidRequest(_)
            | File(_)
            | MissingDebtor(_)
            | InvalidDebtor(_)
            | RejectedPayments(_)
            | Unit(_)
            | PastDate { .. } => Self::new::<InvalidInputError>(error),
            NoPayableJob => Self::new::<NotReadyError>(error),
            EmptyRun(_) | Unconfirmed(BatchError::Write(WriteError::Refused(_))) => {
                Self::new::<RefusedError>(error)
            }
            Batch(_) | Unrecorded(_) | Unconfirmed(_) | Unwritten(_) => {
                Self::new::<UnknownOutcomeError>(error)
            }
        }
    }
}
