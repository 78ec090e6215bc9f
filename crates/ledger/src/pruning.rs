//! Deletion of what finality has made unnecessary. Specifications and settlements stay.

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, get_key_range};
use crate::schema::{FallenTraces, JobStates, RivalOrder, RivalTraces, TraceClaims, VoidClaims};
use crate::timers::Timer;
use gerdt_types::StateRead;
use gerdt_types::limits::{MAX_BLOCK_BYTES, RECEIPT_RETENTION_BLOCKS, UNINDEXED_CLAIM_COUNT};
use gerdt_types::tables::{AccountClaims, Claims, DisputeEvents, Receipts, Table, Traces};

/// More than a block can create, because a key and a signature alone take 96 bytes.
const RECEIPT_BUDGET: usize = MAX_BLOCK_BYTES / 96;

impl Ledger<'_> {
    /// Returns whether `job` has one trace, and neither a timeline nor indexed claims. The state of a job
    /// that was restored after its pruning counts no events, so only the record shows its dispute.
    fn is_ordinary_job(&self, JobEntry { record, state, .. }: &JobEntry) -> bool {
        state.event_count == 0
            && record.claim_count <= UNINDEXED_CLAIM_COUNT
            && (record.eliminated_claim_count == 0 || !self.version.keeps_claims_of_restored_jobs())
    }

    /// Deletes up to `max_rows` rows of the timer's job, and returns their number. The timer stays
    /// until none is left.
    pub fn prune_job(&mut self, job: &JobEntry, timer: &Timer, max_rows: usize) -> Result<usize> {
        let row_count = match &job.record.settlement {
            Some(settlement) if self.is_ordinary_job(job) => {
                (0..job.record.claim_count)
                    .for_each(|index| self.delete_row::<Claims>(&(job.id, index)));
                self.delete_row::<Traces>(&(job.id, settlement.trace_digest));
                job.record.claim_count as usize + 1
            }
            _ => self.delete_job_rows(job, max_rows)?,
        };
        if row_count == max_rows {
            return Ok(row_count);
        }
        self.delete_row::<JobStates>(&job.id);
        self.set_timer(timer, false)?;
        Ok(row_count + 1)
    }

    /// A job with an eliminated claim keeps its claims and its timeline, which show who lied and how that
    /// was decided. The burned half of that bond has paid for them.
    fn delete_job_rows(&mut self, job: &JobEntry, max_rows: usize) -> Result<usize> {
        let (id, mut row_count) = (&job.id, 0);
        let history = [Claims::get_prefix_range(id), DisputeEvents::get_prefix_range(id)];
        let history = history.into_iter().filter(|_| job.record.eliminated_claim_count == 0);
        for range in history.chain([
            AccountClaims::get_prefix_range(id),
            Traces::get_prefix_range(id),
            TraceClaims::get_prefix_range(id),
            RivalTraces::get_prefix_range(id),
            RivalOrder::get_prefix_range(id),
            FallenTraces::get_prefix_range(id),
            VoidClaims::get_prefix_range(id),
        ]) {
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
