//! Replaces version 3's timers and reports of results with deadlines. A week of results has too
//! many timers for one block, so this continues after the activation.

use crate::rules::ledger::{Ledger, Result};
use crate::rules::schema::{EncodingTimers, ReassignmentTimers, ResultSweepCursor};
use crate::types::tables::{Encodings, MissingShardReports, Table};
use crate::types::{JobId, TableRead, TableRow};

/// The rows of each table that one block deletes.
const ROW_BUDGET: usize = 1024;

impl Ledger<'_> {
    pub fn start_result_migration(&mut self) {
        self.put_row::<ResultSweepCursor>(&(), &JobId { batch: 0, index: 0 });
    }

    /// The timers lead to the jobs with a pending upload, pruned ones included. The sweep then
    /// finds those whose verifier has no encoding, and deletes its cursor at the end.
    pub fn continue_result_migration(&mut self) -> Result<()> {
        if !self.has_row::<ResultSweepCursor>(&())? {
            return Ok(());
        }
        let timers = self.take_first_rows::<EncodingTimers>()?;
        let row_count = timers.len()
            + self.take_first_rows::<ReassignmentTimers>()?.len()
            + self.take_first_rows::<MissingShardReports>()?.len();
        let mut ids = if row_count == 0 { self.take_swept_jobs()? } else { Vec::new() };
        for ((_, number), ()) in timers {
            let encoding = self.get_row::<Encodings>(&number)?;
            ids.extend(encoding.filter(|row| row.stored_height.is_none()).map(|row| row.job));
        }
        for id in ids {
            self.review_unpaid_fee(id)?;
            self.schedule_deadline_if_settled(id)?;
        }
        Ok(())
    }

    fn take_first_rows<T: Table>(&mut self) -> Result<Vec<TableRow<T>>> {
        let rows = self.state.scan_rows::<T>(&(), ROW_BUDGET)?;
        rows.iter().for_each(|(key, _)| self.delete_row::<T>(key));
        Ok(rows)
    }
}
