//! The files that users exchange with the ledger: job lists in, reports and payment files out.
//!
//! Input is CSV as spreadsheets save it. A value with two plausible readings is an error, never a
//! guess. See `docs/batches.md`.

mod bank;
mod export;
mod jobs;
mod number;
mod payments;
mod reconciliation;
mod table;

pub use bank::{BankAccount, BankDetails, MissingAccount};
pub use export::{ExportError, ExportRequest, ExportSummary, PaymentFormat, export_payments};
pub use jobs::{JobList, ProgramOptions, read_jobs};
pub use payments::PaymentFile;
pub use reconciliation::reconcile_payments;
pub use table::{TableError, write_csv};
