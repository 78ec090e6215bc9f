//! Moves the rows that no rule will read or delete again into the archive (A1 to A4).
//!
//! A pass walks the archived tables with one cursor, and seals at most one page per block. So a job
//! needs no timer for it, and a job that never ends keeps only its own rows live.

use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::{JobStates, SealingCursor};
use gerdt_types::archive::{ARCHIVED_TABLE_IDS, PageWriter, append_root, hash_page};
use gerdt_types::tables::{
    ArchiveRoots, Batches, BlockTimes, Claims, DisputeEvents, ExecutionCounts, Handovers,
    JobEncodings, JobHeaders, JobNames, JobSpecs, Jobs, KeyPart, NewPages, PaidKeys, PaymentLogs,
    Penalties, PolicyPayments, RunPayments, Table,
};
use gerdt_types::{Batch, BatchNumber, JobId, KeyRange, Refusal, Row, StateRead, StorageError};

/// The passes that start within one `result_retention_blocks`: by default, one a day.
const PASSES_PER_RETENTION: u64 = 7;
/// The rows, and their bytes, after which a pass waits for the next block.
const ROW_BUDGET: usize = 4096;
const BYTE_BUDGET: usize = 1 << 20;
/// The rows of one scan. It is small because a job's specification can have 64 KiB.
const SCAN_ROW_COUNT: usize = 64;
/// No rule reads a row of these tables after the block that has written it.
const UNREAD_TABLE_IDS: [u8; 4] = [PaidKeys::ID, PolicyPayments::ID, Penalties::ID, BlockTimes::ID];

/// What a pass does with a row.
enum Verdict {
    Seal,
    Keep,
    /// The row's batch is too young for any of its jobs to be sealed, and so are all later ones.
    EndTable,
}

/// What the pass may still read in this block.
struct Budget {
    row_count: usize,
    bytes: usize,
}

/// Every pass finds new rows in these tables. Their last page stays live until it is full.
fn is_log_table(table_id: u8) -> bool {
    table_id == RunPayments::ID || UNREAD_TABLE_IDS.contains(&table_id)
}

/// Decodes the component that follows the table identifier in the key of `row`.
fn read_key_prefix<K: KeyPart>((key, _): &Row) -> Result<K> {
    K::read_key(&mut &key[1..]).ok_or_else(|| StorageError(format!("key {key:02x?} is too short")))
}

impl Ledger<'_> {
    /// Ends a block with the next step of the current pass, or starts one that is due.
    pub fn seal_rows(&mut self) -> Result<()> {
        self.delete_rows(self.state.scan_bytes(&NewPages::get_prefix_range(&()), usize::MAX)?);
        let period_blocks = self.rules.result_retention_blocks.div_ceil(PASSES_PER_RETENTION);
        let first_key = self.height.is_multiple_of(period_blocks).then(|| vec![Jobs::ID]);
        let old_cursor = self.get_row::<SealingCursor>(&())?;
        let start = old_cursor.clone().or(first_key).filter(|_| !is_planted!(SealingNeverStarts));
        let Some(start) = start else { return Ok(()) };
        // The confirmations of a handover must cover every page.
        let cursor = match self.has_row::<Handovers>(&())? {
            true => Some(start),
            false => self.seal_next_page(start)?,
        };
        if cursor != old_cursor {
            self.set_row::<SealingCursor>(&(), cursor.as_ref());
        }
        Ok(())
    }

    /// Continues the pass at the key `start`. Returns where the next block does, unless it has ended.
    fn seal_next_page(&mut self, mut start: Vec<u8>) -> Result<Option<Vec<u8>>> {
        let mut budget = Budget { row_count: ROW_BUDGET, bytes: BYTE_BUDGET };
        loop {
            let (table_id, mut page) = (start[0], PageWriter::default());
            let resume_key = self.fill_page(&mut page, start, &mut budget)?;
            let is_kept = is_log_table(table_id) && resume_key.is_none() && !page.is_full();
            let is_sealed = !is_kept && self.seal_page(page)?;
            let next_id = ARCHIVED_TABLE_IDS.into_iter().skip_while(|&id| id != table_id).nth(1);
            match (resume_key, next_id) {
                (None, Some(next_id)) if !is_sealed => start = vec![next_id],
                (resume_key, next_id) => return Ok(resume_key.or(next_id.map(|id| vec![id]))),
            }
        }
    }

    /// Adds rows from the key `start` on to `page`. Returns the first key that it has not judged,
    /// unless it has reached the end of that table.
    fn fill_page(
        &self,
        page: &mut PageWriter,
        start: Vec<u8>,
        budget: &mut Budget,
    ) -> Result<Option<Vec<u8>>> {
        let mut range = KeyRange { end: KeyRange::from_prefix(vec![start[0]]).end, start };
        let mut last_batch = None;
        loop {
            let rows = self.state.scan_bytes(&range, SCAN_ROW_COUNT)?;
            let Some((last_key, _)) = rows.last() else { return Ok(None) };
            range.start = [last_key, &[0][..]].concat();
            for row in rows {
                if page.is_full() || budget.row_count == 0 || budget.bytes == 0 {
                    return Ok(Some(row.0));
                }
                budget.row_count -= 1;
                budget.bytes = budget.bytes.saturating_sub(row.1.len());
                match self.judge_row(&row, &mut last_batch)? {
                    Verdict::Seal => page.add_row(row),
                    Verdict::Keep => {}
                    Verdict::EndTable => return Ok(None),
                }
            }
        }
    }

    /// `last_batch` caches the batch of the previous row.
    fn judge_row(
        &self,
        row: &Row,
        last_batch: &mut Option<(BatchNumber, Batch)>,
    ) -> Result<Verdict> {
        let table_id = row.0[0];
        if UNREAD_TABLE_IDS.contains(&table_id) {
            return Ok(Verdict::Seal);
        }
        let number = read_key_prefix(row)?;
        let batch = match last_batch {
            Some((last_number, batch)) if *last_number == number => batch,
            _ => &last_batch.insert((number, self.get_existing_row::<Batches>(&number)?)).1,
        };
        if batch.created_height + self.rules.result_retention_blocks >= self.height {
            return Ok(Verdict::EndTable);
        }
        let is_sealable = match table_id {
            // Until the batch is complete, its rows prove that a job or a name is a duplicate.
            Jobs::ID => {
                (batch.added_count == batch.spec.job_count || is_planted!(SealingIgnoresSubmission))
                    && self.is_job_resolved(row)?
            }
            JobNames::ID => {
                let index = JobNames::decode_row(row)?.1;
                !self.has_row::<Jobs>(&JobId { batch: number, index })?
            }
            JobSpecs::ID
            | JobHeaders::ID
            | Claims::ID
            | DisputeEvents::ID
            | ExecutionCounts::ID => !self.has_row::<Jobs>(&read_key_prefix(row)?)?,
            // A run that awaits chunks has the next sequence number.
            RunPayments::ID => {
                let (_, sequence) = read_key_prefix::<(BatchNumber, u64)>(row)?;
                sequence <= self.get_existing_row::<PaymentLogs>(&batch.owner)?.sequence
            }
            _ => unreachable!("table {table_id} is in ARCHIVED_TABLE_IDS, but has no rule"),
        };
        Ok(if is_sealable { Verdict::Seal } else { Verdict::Keep })
    }

    /// Returns whether the job in `row` has ended for good: its claims are pruned, no verifier can be
    /// asked for its result, and no encoding is left for which its fee could wait.
    fn is_job_resolved(&self, row: &Row) -> Result<bool> {
        let (id, job) = Jobs::decode_row(row)?;
        Ok(job.has_ended()
            && self.rules.compute_result_end_height(&job) < self.height
            && !self.has_row::<JobStates>(&id)?
            && (self.get_first_row::<JobEncodings>(&id)?.is_none()
                || is_planted!(SealingIgnoresEncodings)))
    }

    /// Returns why a transaction cannot name the job `id`, which has no live row.
    pub fn explain_absent_job(&self, id: JobId) -> Result<Refusal> {
        let batch = self.get_row::<Batches>(&id.batch)?;
        let is_archived = batch.is_some_and(|batch| {
            batch.added_count == batch.spec.job_count && id.index < batch.end_index
        });
        Ok(if is_archived { Refusal::JobSettled(id) } else { Refusal::UnknownJob(id) })
    }

    /// Replaces the rows of `page` by a reference to it. Returns whether it has any.
    fn seal_page(&mut self, page: PageWriter) -> Result<bool> {
        let Some((reference, bytes, rows)) = page.finish_page(self.height) else {
            return Ok(false);
        };
        let table_id = reference.first_key[0];
        let mut roots = self.get_row::<ArchiveRoots>(&table_id)?.unwrap_or_default();
        self.put_row::<NewPages>(&reference.hash, &bytes);
        for bytes in append_root(&mut roots, reference) {
            self.put_row::<NewPages>(&hash_page(&bytes), &bytes);
        }
        self.put_row::<ArchiveRoots>(&table_id, &roots);
        self.delete_rows(rows);
        Ok(true)
    }
}
