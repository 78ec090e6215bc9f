//! The payment runs and the clients from before the duplicate check.

use crate::ledger::{Ledger, Result};
use crate::run_checks::CheckedRuns;
use gerdt_types::tables::{Batches, PaymentControls, PaymentCutoffs};
use gerdt_types::{BatchNumber, JobId, PaymentControl, PaymentDecision, TableRead};

impl Ledger<'_> {
    /// Queues the payments of every earlier run for `PaidJobs`, when version 4 activates.
    pub fn queue_version_3_runs(&mut self) -> Result<()> {
        for (batch, end_height) in self.state.scan_rows::<PaymentCutoffs>(&(), usize::MAX)? {
            let owner = self.get_existing_row::<Batches>(&batch)?.owner;
            self.queue_run_check(owner, batch, CheckedRuns::Version3 { end_height })?;
        }
        Ok(())
    }

    /// Makes release 0.3.0 refuse the payments of `batch`, with a decision that it cannot decode, on
    /// an index that no job has. It does not read version 4's runs, so its `payment list` would call
    /// their payments payable, and its evidence would prove that no run has them.
    pub fn exclude_version_3_readers(&mut self, batch: BatchNumber) {
        let control = PaymentControl { decision: PaymentDecision::ReleaseDuplicate, height: 0 };
        self.put_row::<PaymentControls>(&JobId { batch, index: u32::MAX }, &control);
    }
}
