//! Maps the client's errors to the exception classes of `gerdt.errors`.

use gerdt_settlement::{ErrorKind, HasErrorKind};
use pyo3::{PyErr, PyTypeInfo, import_exception};
use std::fmt::Display;

import_exception!(gerdt.errors, ConfigError);
import_exception!(gerdt.errors, InvalidInputError);
import_exception!(gerdt.errors, NeedsApprovalError);
import_exception!(gerdt.errors, NeedsDecisionError);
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

impl<E: HasErrorKind> From<E> for Error {
    fn from(error: E) -> Self {
        match error.get_kind() {
            ErrorKind::Config => Self::new::<ConfigError>(error),
            ErrorKind::InvalidInput => Self::new::<InvalidInputError>(error),
            ErrorKind::NeedsApproval => Self::new::<NeedsApprovalError>(error),
            ErrorKind::NeedsDecision => Self::new::<NeedsDecisionError>(error),
            ErrorKind::NotFound => Self::new::<NotFoundError>(error),
            ErrorKind::NotReady => Self::new::<NotReadyError>(error),
            ErrorKind::Refused => Self::new::<RefusedError>(error),
            ErrorKind::Unavailable => Self::new::<UnavailableError>(error),
            ErrorKind::UnknownOutcome => Self::new::<UnknownOutcomeError>(error),
            ErrorKind::Verification => Self::new::<VerificationError>(error),
        }
    }
}
