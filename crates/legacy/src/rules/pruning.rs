//! Deletion of what finality has made unnecessary. Specifications and settlements stay.

use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, Result, get_key_range};
use crate::rules::schema::{Games, JobStates, RivalOrder, RivalTraces, TraceClaims};
use crate::rules::timers::Timer;
use crate::types::limits::{MAX_BLOCK_BYTES, RECEIPT_RETENTION_BLOCKS, UNINDEXED_CLAIM_COUNT};
use crate::types::tables::{
    AccountClaims, Claims, DisputeEvents, Receipts, Table, Traces, Version4Heights,
};
use crate::types::{Job, JobId, StateRead};

/// More than a block can create, because a key and a signature alone take 96 bytes.
const RECEIPT_BUDGET: usize = MAX_BLOCK_BYTES / 96;

impl Ledger<'_> {
    /// Deletes up to `max_rows` rows of the timer's job, and returns their number. The timer stays
    /// until none is left.
    pub fn prune_job(&mut self, job: &JobEntry, timer: &Timer, max_rows: usize) -> Result<usize> {
        let row_count = match &job.record.settlement {
            Some(settlement) if self.is_ordinary_job(&job.record)? => {
                (0..job.record.claim_count)
                    .for_each(|index| self.delete_row::<Claims>(&(job.id, index)));
                self.delete_row::<Traces>(&(job.id, settlement.trace_digest));
                job.record.claim_count as usize + 1
            }
            _ => self.delete_job_rows(&job.id, max_rows)?,
        };
        if row_count == max_rows {
            return Ok(row_count);
        }
        self.delete_row::<JobStates>(&job.id);
        self.set_timer(timer, false)?;
        Ok(row_count + 1)
    }

    /// Returns whether the job of `record` has one trace, and neither a timeline nor indexed claims.
    fn is_ordinary_job(&self, record: &Job) -> Result<bool> {
        Ok(self.protocol_version >= 4
            && record.first_challenge_height.is_none()
            && record.claim_count <= UNINDEXED_CLAIM_COUNT
            && record.first_claim_height >= self.get_row::<Version4Heights>(&())?)
    }

    fn delete_job_rows(&mut self, id: &JobId, max_rows: usize) -> Result<usize> {
        let mut row_count = 0;
        for range in [
            Claims::get_prefix_range(id),
            AccountClaims::get_prefix_range(id),
            Traces::get_prefix_range(id),
            DisputeEvents::get_prefix_range(id),
            TraceClaims::get_prefix_range(id),
            RivalTraces::get_prefix_range(id),
            RivalOrder::get_prefix_range(id),
            Games::get_prefix_range(id),
        ] {
            let rows = self.state.scan_bytes(&range, max_rows - row_count)?;
            row_count += rows.len();
            self.delete_rows(rows);
            if row_count == max_rows {
                break;
            }
        }
        Ok(row_count)
    }

    pub fn prune_receipts(&mut self) -> Result<()> {
        let end_height = self.height.saturating_sub(RECEIPT_RETENTION_BLOCKS);
        let range = get_key_range::<Receipts>(&(), &end_height);
        self.delete_rows(self.state.scan_bytes(&range, RECEIPT_BUDGET)?);
        Ok(())
    }
}
