//! The times of a batch's heights, which outlive the blocks. No rule reads them.

use crate::rules::ledger::Ledger;
use crate::types::Header;
use crate::types::tables::{Batches, BlockTimes, Table};

impl Ledger<'_> {
    /// Creating a batch and settling a job both write the batch's row.
    pub fn record_block_time(&mut self, header: &Header) {
        if self.protocol_version >= 4 && self.state.has_writes(Batches::ID) {
            self.put_row::<BlockTimes>(&header.height, &header.timestamp_ms);
        }
    }
}
