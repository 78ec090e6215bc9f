//! What each payer owes for a batch.

use crate::{Payment, PaymentState};
use gerdt_types::Amount;
use serde::Serialize;
use std::collections::BTreeMap;

/// The totals of one payer's jobs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PayerStatement {
    /// Absent for the jobs that the owner pays itself.
    pub payer: Option<String>,
    pub job_count: usize,
    /// The sum of the settled payouts, of which other batches of the event may have paid a part.
    pub payout: Amount,
    /// What the runs of this batch have instructed.
    pub instructed: Amount,
    /// What the next run pays.
    pub due: Amount,
    pub recoverable: Amount,
    /// The jobs that may add to `instructed` and `due`, such as unsettled, unverified or held ones.
    pub pending_count: usize,
}

impl PayerStatement {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 7] =
        ["payer", "job_count", "payout", "instructed", "due", "recoverable", "pending_count"];

    /// Returns one row for each payer of `payments`, which are those of a whole batch.
    pub fn list_statements(payments: &[Payment]) -> Vec<Self> {
        let mut rows = BTreeMap::new();
        for payment in payments {
            let create_row = || Self { payer: payment.payer.clone(), ..Self::default() };
            let row = rows.entry(&payment.payer).or_insert_with(create_row);
            row.job_count += 1;
            row.payout += payment.payout;
            row.instructed += payment.instructed;
            row.due += payment.due;
            row.recoverable += payment.recoverable;
            row.pending_count += usize::from(match payment.state {
                PaymentState::Payable => payment.open_reason.is_some(),
                PaymentState::Held => true,
                _ => payment.is_open,
            });
        }
        rows.into_values().collect()
    }
}
