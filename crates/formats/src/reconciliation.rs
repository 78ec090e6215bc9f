//! Compares a CSV payment file with the payments that an evidence bundle proves.

use crate::{
    TableError,
    payments::CSV_COLUMNS,
    table::{Schema, read_table},
};
use gerdt_client::BatchEvidence;
use std::{collections::BTreeMap, io::Read};

/// A payment file is not exactly one recorded run.
#[derive(Debug, thiserror::Error)]
pub enum ReconciliationError {
    #[error(transparent)]
    Table(#[from] TableError),
    #[error("the payment of job {job_id:?} in run {run_id:?} is missing")]
    MissingPayment { job_id: String, run_id: String },
    #[error("the file has no payment, so it names no run")]
    Empty,
}

/// Checks that `input` holds each payment of one run once and nothing else, and returns the run's
/// id. Bank details are not on the ledger, so they are not checked.
pub fn reconcile_payments(
    input: impl Read,
    evidence: &BatchEvidence,
) -> Result<String, ReconciliationError> {
    let mut unmatched: BTreeMap<_, _> = (evidence.payments.iter())
        .filter_map(|payment| Some((&*payment.payment_id, (payment, payment.run_id.as_ref()?))))
        .collect();
    let mut file_run_id = None;
    read_table(input, &Schema { required: &CSV_COLUMNS[..6], optional: &[] }, |row| {
        let (payment, run_id) = row.parse_required("payment_id", |id| {
            unmatched.remove(id).ok_or("no run has this payment, or it occurs twice")
        })?;
        if *file_run_id.get_or_insert(run_id) != run_id {
            return Err(row.create_row_error(format!("the payment is of another run, {run_id:?}")));
        }
        for (column, expected) in [
            ("job_id", &payment.job_id),
            ("beneficiary", &payment.beneficiary),
            ("payout", &payment.payout.to_string()),
            ("currency", &evidence.summary.currency),
            ("run_id", run_id),
        ] {
            row.parse_required(column, |text| {
                (text == expected).then_some(()).ok_or_else(|| format!("expected {expected:?}"))
            })?;
        }
        Ok(())
    })?;
    let run_id = file_run_id.ok_or(ReconciliationError::Empty)?.clone();
    match unmatched.into_values().find(|(_, id)| **id == run_id) {
        Some((payment, _)) => {
            Err(ReconciliationError::MissingPayment { job_id: payment.job_id.clone(), run_id })
        }
        None => Ok(run_id),
    }
}
