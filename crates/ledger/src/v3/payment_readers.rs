//! Release 0.3.0 does not know the table of version 4's payment runs. Its `payment list` would call
//! exported payments payable, and its evidence would prove that no run has them.

use crate::ledger::Ledger;
use gerdt_types::tables::PaymentControls;
use gerdt_types::{BatchNumber, JobId, PaymentControl, PaymentDecision};

impl Ledger<'_> {
    /// Makes that release refuse the payments of `batch`, with a decision that it cannot decode, on
    /// an index that no job has.
    pub fn exclude_version_3_readers(&mut self, batch: BatchNumber) {
        let control = PaymentControl { decision: PaymentDecision::ReleaseDuplicate, height: 0 };
        self.put_row::<PaymentControls>(&JobId { batch, index: u32::MAX }, &control);
    }
}
