//! Escalates the games of a batch's last jobs early (D8).
//!
//! G spares validators the replays of games that would have ended. Once a few games hold a large batch's
//! payment file, their replays cost less than the wait (journal/night-tail.md).

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use crate::review::Challenge;
use crate::schema::{Challenges, EndingBatches};
use gerdt_types::tables::Batches;
use gerdt_types::{Batch, BatchNumber, TableRead};

/// 100 validators replay about this many short jobs in 10 s. A batch must have twice as many.
pub const LAST_JOB_COUNT: u32 = 128;
/// Their games are escalated after G over this.
pub const GAME_DIVISOR: u64 = 8;
/// The challenges of one batch that are shortened, and the count after which a block visits no further batch.
const CHALLENGE_BUDGET: usize = 1024;

impl Ledger<'_> {
    /// Returns the unsettled jobs of `batch`, or `None` if D8 does not apply to it.
    fn count_unsettled_jobs(&self, batch: &Batch) -> Option<u32> {
        (self.version.escalates_last_games() && batch.spec.job_count >= 2 * LAST_JOB_COUNT)
            .then(|| batch.spec.job_count - batch.settled_count)
    }

    /// Returns the blocks after which a new challenge of `job` is escalated.
    pub fn compute_game_blocks(&self, job: &JobEntry) -> Result<u64> {
        let batch = self.get_existing_row::<Batches>(&job.id.batch)?;
        let is_last =
            self.count_unsettled_jobs(&batch).is_some_and(|count| count <= LAST_JOB_COUNT);
        Ok(job.state.terms.game_blocks.div_ceil(if is_last { GAME_DIVISOR } else { 1 }))
    }

    /// Notes whether the job that has just ended leaves only the last jobs of `batch`.
    pub fn record_batch_end(&mut self, number: BatchNumber, batch: &Batch) {
        if self.count_unsettled_jobs(batch) == Some(LAST_JOB_COUNT) {
            self.put_row::<EndingBatches>(&number, &());
        }
    }

    /// Moves the deadlines of the games that had started before their batch reached its last jobs.
    pub fn shorten_last_games(&mut self) -> Result<()> {
        let mut row_count = 0;
        while row_count < CHALLENGE_BUDGET
            && let Some((number, ())) = self.get_first_row::<EndingBatches>(&())?
        {
            self.delete_row::<EndingBatches>(&number);
            let rows = self.state.scan_rows::<Challenges>(&number, CHALLENGE_BUDGET)?;
            row_count += 1 + rows.len();
            for ((id, index), old) in rows {
                if old.escalation_height.is_none() {
                    let game_blocks = self.load_job(id)?.state.terms.game_blocks;
                    let height =
                        self.get_claim(id, index)?.height + game_blocks.div_ceil(GAME_DIVISOR);
                    let timer_height = old.timer_height.min(Some(height.max(self.height)));
                    self.save_challenge(
                        id,
                        index,
                        Some(old),
                        Some(Challenge { timer_height, ..old }),
                    )?;
                }
            }
        }
        Ok(())
    }
}
