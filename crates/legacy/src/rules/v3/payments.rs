//! The payment runs and the clients from before the duplicate check.

use crate::rules::ledger::{Ledger, Result};
use crate::types::CheckedRuns;
use crate::types::tables::PaymentControls;
use crate::types::{BatchNumber, JobId, PaymentControl, PaymentDecision};

impl Ledger<'_> {
    /// Queues the payments of every earlier run for `PaidJobs`, when version 4 activates.
    pub fn queue_version_3_runs(&mut self) -> Result<()> {
        self.queue_earlier_runs(|end_height| CheckedRuns::Version3 { end_height })
    }

    /// Makes release 0.3.0 refuse the payments of `batch`, with a decision that it cannot decode, on
    /// an index that no job has. It does not read version 4's runs, so its `payment list` would call
    /// their payments payable, and its evidence would prove that no run has them.
    pub fn exclude_version_3_readers(&mut self, batch: BatchNumber) {
        let control = PaymentControl { decision: PaymentDecision::ReleaseDuplicate, height: 0 };
        self.put_row::<PaymentControls>(&JobId { batch, index: u32::MAX }, &control);
    }
}
