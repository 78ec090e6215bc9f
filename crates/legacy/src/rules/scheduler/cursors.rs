//! Positions in a share's queue and in the ranks of its workers. A lease only removes a job and
//! moves a worker back, so neither cursor passes the same deleted rows twice.

use super::Pool;
use super::index::{QueueRank, ShareId, WorkerGroup, WorkerRank};
use crate::rules::job_sets::PageIndex;
use crate::rules::ledger::{Ledger, Result};
use crate::rules::schema::{JobQueues, RankedWorkers};
use crate::types::tables::Table;
use crate::types::{JobId, KeyRange, StateRead, TableRow, WorkerId};

/// The order of the jobs in a share's queue: a row of [`JobQueues`], and a job's index.
pub type QueuePosition = (QueueRank, PageIndex, u32);

/// The order in which workers get leases.
pub type WorkerPosition = (WorkerRank, WorkerId);

pub struct QueueCursor {
    id: ShareId,
    /// The rows of the queue after the current one.
    rows: KeyRange,
    /// The unvisited jobs of the current row, last first. Only its own visit dequeues a job.
    job_indexes: Vec<u32>,
    /// Every later job is unvisited.
    pub position: QueuePosition,
}

#[derive(Clone, Default)]
pub struct RankCursor {
    /// One range for each group that serves the share.
    ranges: Vec<KeyRange>,
    pub is_default_owner: bool,
}

impl QueueCursor {
    pub fn new(id: ShareId) -> Self {
        let rows = JobQueues::get_prefix_range(&id);
        Self { id, rows, job_indexes: Vec::new(), position: Default::default() }
    }

    /// Advances to the next job, and returns it.
    pub fn take_job(&mut self, ledger: &Ledger) -> Result<Option<JobId>> {
        if self.job_indexes.is_empty() {
            self.load_row(ledger)?;
        }
        let Some(index) = self.job_indexes.pop() else { return Ok(None) };
        self.position.2 = index;
        Ok(Some(JobId { batch: self.position.0.1, index }))
    }

    /// Skips the jobs up to and including `position`.
    pub fn skip_jobs(&mut self, ledger: &Ledger, position: QueuePosition) -> Result<()> {
        if position > self.position {
            self.rows.start = JobQueues::encode_key(&((self.id, position.0), position.1));
            self.job_indexes.clear();
            self.load_row(ledger)?;
            let (rank, page_index, _) = self.position;
            self.job_indexes.retain(|&index| (rank, page_index, index) > position);
        }
        Ok(())
    }

    /// Returns the last position that a job of the current class and batch can have.
    pub fn get_batch_end(&self) -> QueuePosition {
        let (class, batch, _) = self.position.0;
        ((class, batch, u32::MAX), PageIndex::MAX, u32::MAX)
    }

    fn load_row(&mut self, ledger: &Ledger) -> Result<()> {
        if let Some((((_, rank), page_index), bitmap)) =
            peek_row::<JobQueues>(ledger, &mut self.rows)?
        {
            skip_first_key(&mut self.rows);
            self.job_indexes.extend(bitmap.list_indexes(page_index));
            self.job_indexes.reverse();
            self.position = (rank, page_index, 0);
        }
        Ok(())
    }
}

impl RankCursor {
    pub fn new(ledger: &Ledger, (pool, owner): ShareId) -> Result<Self> {
        let is_default_owner = ledger.is_default_owner(&owner)?;
        let groups = match pool {
            Pool::Watchers(verifier) => vec![WorkerGroup::Watchers(verifier)],
            Pool::Executors if is_default_owner => {
                vec![WorkerGroup::ListingExecutors(owner), WorkerGroup::DefaultExecutors]
            }
            Pool::Executors => vec![WorkerGroup::ListingExecutors(owner)],
        };
        let mut ranges = Vec::new();
        for mut range in groups.iter().map(RankedWorkers::get_prefix_range) {
            // No lease adds a worker to a group, so an empty group is not scanned again.
            let has_worker = peek_row::<RankedWorkers>(ledger, &mut range)?.is_some();
            ranges.extend(has_worker.then_some(range));
        }
        Ok(Self { ranges, is_default_owner })
    }

    /// Returns the first worker with the index of its range.
    pub fn peek_worker(&mut self, ledger: &Ledger) -> Result<Option<(WorkerPosition, usize)>> {
        let mut first = None;
        for (index, range) in self.ranges.iter_mut().enumerate() {
            if let Some(((_, rank, id), ())) = peek_row::<RankedWorkers>(ledger, range)? {
                let worker = ((rank, id), index);
                first = Some(first.unwrap_or(worker).min(worker));
            }
        }
        Ok(first)
    }

    pub fn skip_worker(&mut self, range_index: usize) {
        skip_first_key(&mut self.ranges[range_index]);
    }
}

/// Returns the first row of `range`, and starts `range` there.
fn peek_row<T: Table>(ledger: &Ledger, range: &mut KeyRange) -> Result<Option<TableRow<T>>> {
    let Some(row) = ledger.state.scan_bytes(range, 1)?.pop() else { return Ok(None) };
    let decoded = T::decode_row(&row)?;
    range.start = row.0;
    Ok(Some(decoded))
}

/// Moves the start of `range` past the key at which it starts.
pub fn skip_first_key(range: &mut KeyRange) {
    range.start.push(0);
}
