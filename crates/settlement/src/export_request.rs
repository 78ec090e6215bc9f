//! The arguments of an export, and its errors.

use gerdt_client::{BatchError, ClientError, files::FileError};
use gerdt_payments::{
    MissingAccount, PaymentError, PaymentFormat, RejectedPayments, SchemeViolation, SplitError,
    UnitError,
};
use gerdt_types::{PaymentRun, PayoutUnit, Refusal, validate_name};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde::Deserialize;
use std::{
    num::{NonZeroU8, NonZeroU32},
    path::PathBuf,
};

#[derive(Clone, Debug, Deserialize)]
pub struct ExportRequest {
    pub batch_id: String,
    pub run_id: String,
    pub format: PaymentFormat,
    /// Several files, and a payer's file, get their number and payer before the extension.
    pub output_path: PathBuf,
    pub bank_details_path: Option<PathBuf>,
    /// The row of the bank details whose account pays the jobs without a payer.
    pub debtor: Option<String>,
    pub execution_date: Option<Date>,
    /// Only for a chain whose amounts are not in the minor unit of its currency.
    pub payout_unit: Option<PayoutUnit>,
    /// Lets a new run have another `payout_unit` than the batch's previous run.
    #[serde(default)]
    pub replaces_payout_unit: bool,
    /// The limits apply to a new run. A recorded one keeps its files.
    pub max_file_payments: Option<NonZeroU32>,
    /// It is text, because `payout_unit` decides its decimals.
    pub max_file_total: Option<String>,
    /// Execute the unpaid jobs that fewer parties have executed, and hold those that differ.
    pub min_executions: Option<NonZeroU8>,
    /// Write a preview and record nothing.
    #[serde(default)]
    pub is_dry_run: bool,
}

/// An export or a vote failed. Only after [`Self::Unconfirmed`], [`Self::Unwritten`] and [`Self::NeedsApproval`]
/// can it have recorded a run.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(transparent)]
    InvalidRunId(Refusal),
    #[error("{0}")]
    InvalidRequest(String),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Unit(#[from] UnitError),
    #[error(transparent)]
    Split(#[from] SplitError),
    #[error("the execution date {date} is before the ledger's UTC date, {today}")]
    PastDate { date: Date, today: Date },
    #[error("debtor: {0}")]
    MissingDebtor(MissingAccount),
    #[error("debtor: {0}")]
    InvalidDebtor(SchemeViolation),
    #[error(transparent)]
    RejectedPayments(#[from] RejectedPayments),
    #[error("no run was recorded: {0}")]
    Unrecorded(Box<ExportError>),
    #[error("no payment is ready and pain.001 requires one; `gerdt payment list` shows why")]
    NoPayableJob,
    #[error("run {0:?} has no payment and pain.001 requires one; there is nothing to send")]
    EmptyRun(String),
    #[error(
        "run {run_id:?} is recorded with {payment_count} payment(s), {total}, and has no file until it \
         is approved. Have the approvers run `gerdt payment approve {batch_id} --run-id {run_id}`, then \
         repeat this command"
    )]
    NeedsApproval { batch_id: String, run_id: String, payment_count: usize, total: String },
    #[error("run {0:?} is cancelled, and is never exported again; a new run id pays its jobs")]
    Cancelled(String),
    #[error(
        "the bank has rejected or returned all of run {0:?}, whose files must not be sent again; a new \
         run id pays its jobs"
    )]
    Released(String),
    #[error(
        "the bank has answered run {0:?}, so it cannot be cancelled; record the \
         bank's rejection with `payment reconcile` instead"
    )]
    AtBank(String),
    #[error("the batch has no run {0:?}")]
    UnknownRun(String),
    #[error("run {0:?} names other accounts than your bank details and debtor; do not approve it")]
    OtherAccounts(String),
    #[error("cannot execute the jobs on this machine: {0}")]
    Execution(String),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("cannot confirm the run; repeat the export with the same run id: {0}")]
    Unconfirmed(BatchError),
    #[error(
        "the run is recorded, but this export wrote no file, or not all; repeat it with the same run id: {0}"
    )]
    Unwritten(Box<ExportError>),
}

impl From<ClientError> for ExportError {
    fn from(error: ClientError) -> Self {
        Self::Batch(error.into())
    }
}

impl From<PaymentError> for ExportError {
    fn from(error: PaymentError) -> Self {
        Self::Batch(error.into())
    }
}

impl ExportRequest {
    /// Release 0.3.0 recorded no unit, and wrote hundredths.
    pub(crate) fn has_other_unit(&self, run: &PaymentRun) -> bool {
        run.unit.or(self.payout_unit.and(Some(PayoutUnit::Hundredths))) != self.payout_unit
    }

    /// Returns the request for a CSV file without accounts.
    pub fn new(batch_id: &str, run_id: &str, output_path: PathBuf) -> Self {
        Self {
            batch_id: batch_id.to_owned(),
            run_id: run_id.to_owned(),
            format: PaymentFormat::Csv,
            output_path,
            bank_details_path: None,
            debtor: None,
            execution_date: None,
            payout_unit: None,
            replaces_payout_unit: false,
            max_file_payments: None,
            max_file_total: None,
            min_executions: None,
            is_dry_run: false,
        }
    }

    /// No bank can execute pain.001 without accounts, so that is a preview too.
    pub(crate) fn is_preview(&self) -> bool {
        self.is_dry_run
            || (self.format == PaymentFormat::Pain001 && self.bank_details_path.is_none())
    }

    /// Refuses a new run at the Unix time `timestamp_s` whose execution date has passed.
    pub(crate) fn validate_date(&self, timestamp_s: u64) -> Result<(), ExportError> {
        let now = Timestamp::from_second(timestamp_s as i64).unwrap_or(Timestamp::MAX);
        let today = TimeZone::UTC.to_datetime(now).date();
        let past_date = self.execution_date.filter(|date| *date < today);
        past_date.map_or(Ok(()), |date| Err(ExportError::PastDate { date, today }))
    }

    pub(crate) fn validate_arguments(&self) -> Result<(), ExportError> {
        validate_name("the run id", &self.run_id).map_err(ExportError::InvalidRunId)?;
        let is_output = |path: &PathBuf| {
            let paths = path.canonicalize().ok().zip(self.output_path.canonicalize().ok());
            paths.is_some_and(|(input, output)| input == output)
        };
        let reason = match (&self.bank_details_path, &self.debtor) {
            (Some(path), _) if is_output(path) => "the output would overwrite the bank details",
            (None, Some(_)) => "a debtor needs bank details",
            _ => return Ok(()),
        };
        Err(ExportError::InvalidRequest(reason.into()))
    }
}
