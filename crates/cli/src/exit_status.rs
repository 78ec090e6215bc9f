//! The exit statuses by which scripts tell the outcomes of a night apart. 1 is any other failure,
//! and 2 an invalid argument.

use gerdt_settlement::{ErrorKind, ExportSummary};
use std::fmt;

pub const PARTIAL_STATUS: u8 = 3;

#[derive(Debug)]
pub struct StatusError {
    pub status: u8,
    message: String,
}

impl StatusError {
    pub fn new(status: u8, message: String) -> Self {
        Self { status, message }
    }

    /// The files are written, but jobs that may be owed something are in no run.
    pub fn create_partial(summary: &ExportSummary) -> Self {
        let omissions = summary.describe_omissions().unwrap_or_default();
        let question =
            summary.ambiguity.as_ref().map(|text| format!(". {text}")).unwrap_or_default();
        let message = format!(
            "the file is written and can be paid, but these jobs need a later run: {omissions}{question}"
        );
        Self { status: PARTIAL_STATUS, message }
    }

    pub fn create_nothing_to_pay() -> Self {
        Self {
            status: 4,
            message: "there is nothing to pay, so no payment file was written".into(),
        }
    }

    pub fn from_kind(kind: ErrorKind, message: String) -> Self {
        let status = match kind {
            ErrorKind::NeedsDecision => 5,
            ErrorKind::UnknownOutcome => 6,
            ErrorKind::NeedsApproval => 7,
            ErrorKind::NotReady => 8,
            _ => 1,
        };
        Self { status, message }
    }
}

impl std::error::Error for StatusError {}

impl fmt::Display for StatusError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}
