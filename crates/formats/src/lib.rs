//! The files that users exchange with the ledger: job lists in, reports and payment files out.
//!
//! Input is CSV as spreadsheets save it. A value with two plausible readings is an error, never a
//! guess. See `docs/batches.md`.

mod bank;
mod damage;
mod export;
mod iban;
mod jobs;
mod nan_signs;
mod number;
mod output;
mod pain001;
mod payments;
mod rates;
mod reconciliation;
mod sample;
mod scheme;
mod table;
mod unit;
mod unit_record;
mod validation;

pub use bank::{Address, BankAccount, BankDetails, MissingAccount};
pub use export::{ExportError, ExportRequest, ExportSummary, PaymentFormat, export_payments};
pub use iban::{Iban, IbanError};
pub use jobs::{JobList, ProgramOptions, read_chain_jobs, read_jobs};
pub use payments::{Notice, PaymentFile};
pub use rates::{ProgramSpeed, choose_rates, measure_programs};
pub use reconciliation::{Reconciliation, reconcile_converted_payments, reconcile_payments};
pub use sample::{SampleError, SampleOptions, validate_sample};
pub use scheme::SchemeViolation;
pub use table::{TableError, write_csv};
pub use unit::{PayoutUnit, UnitConversion, UnitError};
pub use validation::RejectedPayments;
