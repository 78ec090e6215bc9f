//! Bank details, payment files and their reconciliation.

mod bank;
mod export;
mod iban;
mod output;
mod pain001;
mod payments;
mod reconciliation;
mod scheme;
mod unit;
mod unit_record;
mod validation;

pub use bank::{Address, BankAccount, BankDetails, MissingAccount};
pub use export::{ExportError, ExportRequest, ExportSummary, PaymentFormat, export_payments};
pub use iban::{Iban, IbanError};
pub use payments::{Notice, PaymentFile};
pub use reconciliation::{Reconciliation, reconcile_converted_payments, reconcile_payments};
pub use scheme::SchemeViolation;
pub use unit::{PayoutUnit, UnitConversion, UnitError};
pub use validation::RejectedPayments;
