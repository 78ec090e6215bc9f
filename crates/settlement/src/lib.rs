//! An owner's night, from a list of jobs to its payment files. The commands and the Python package
//! both call it. See `docs/guides/payments.md`.

mod error_kind;
mod export;
mod output;
mod submission;
mod summary;

pub use error_kind::{ErrorKind, HasErrorKind};
pub use export::{ExportError, ExportRequest, export_payments, export_with_signer};
pub use submission::{Submission, SubmissionError, SubmissionEvent};
pub use summary::ExportSummary;
