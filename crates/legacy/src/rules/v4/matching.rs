//! How version 4 visits a share: its turn ends at the first job that has to wait.

use crate::rules::job::JobEntry;
use crate::rules::ledger::Result;
use crate::rules::scheduler::Pool;
use crate::rules::scheduler::cursors::{QueueCursor, RankCursor};
use crate::rules::scheduler::index::ShareId;
use crate::rules::scheduler::matching::{MAX_CANDIDATE_COUNT, Matching, RETRY_BLOCKS, ShareVisit};
use crate::types::tables::{Accounts, WorkerStates, Workers};
use crate::types::{AccountId, Amount, Worker, WorkerId};

/// A position in a share's queue and in the ranks of its workers.
pub struct ShareCursor {
    id: ShareId,
    queue: QueueCursor,
    /// The batch that `workers` refers to. A worker is fit for all of a batch's jobs or for none.
    batch: Option<u32>,
    workers: WorkerCursor,
    extra_load_ms: u64,
}

#[derive(Clone, Default)]
struct WorkerCursor {
    ranks: RankCursor,
    /// The largest funds, bonded ones included, of the fit executors that could not pay a bond.
    max_funds: Option<Amount>,
}

/// The worker that a job gets.
enum Match {
    Found {
        worker: WorkerId,
        account: AccountId,
        wait_ms: u64,
    },
    /// The share waits until a worker has a free slot.
    Busy,
    /// The share waits for this number of blocks.
    Retry(u64),
    /// The job waits, but the next one may find a worker.
    Excluded,
    /// There are executors for its batch, but none will ever take this job.
    Unserved,
    /// No worker is fit for its batch, or no executor within [`SKIP_BUDGET`].
    Absent,
}

impl ShareVisit for ShareCursor {
    fn new(id: ShareId) -> Self {
        let (queue, workers) = (QueueCursor::new(id), WorkerCursor::default());
        Self { id, queue, batch: None, workers, extra_load_ms: 0 }
    }

    fn visit_next_job(&mut self, matching: &mut Matching) -> Result<bool> {
        let id = self.id;
        let Some(job_id) = self.queue.take_job(matching.ledger)? else {
            if self.batch.is_none() {
                matching.forget_empty_share(id)?;
            }
            return Ok(false);
        };
        if self.batch.replace(job_id.batch) != Some(job_id.batch) {
            let ranks = RankCursor::new(matching.ledger, id)?;
            self.workers = WorkerCursor { ranks, max_funds: None };
        }
        let job = matching.ledger.load_job(job_id)?;
        let run_index = job.state.get_run_index(id.0);
        let result = matching.find_worker(&job, run_index, &mut self.workers)?;
        if !matches!(result, Match::Absent) {
            matching.ledger.update_share(id, |share| share.unserved_height = None)?;
        }
        match result {
            Match::Found { worker, account, wait_ms } => {
                self.extra_load_ms +=
                    matching.lease_job(job, run_index, (worker, account), wait_ms)?;
                Ok(true)
            }
            Match::Busy => Ok(false),
            Match::Retry(blocks) => matching.ledger.retry_share(id, blocks).map(|()| false),
            Match::Excluded => Ok(true),
            Match::Unserved => matching.mark_unserved(job),
            Match::Absent
                if id.0 == Pool::Executors && matching.has_waited_for_executors(id)? =>
            {
                matching.mark_unserved(job)
            }
            Match::Absent => Ok(false),
        }
    }

    fn get_extra_load_ms(&self) -> u64 {
        self.extra_load_ms
    }
}

impl Matching<'_, '_> {
    /// Returns whether the share `id` has had no executor for long enough that none is restarting.
    fn has_waited_for_executors(&mut self, id: ShareId) -> Result<bool> {
        let (mut start_height, ledger) = (self.ledger.height, &mut *self.ledger);
        ledger.update_share(id, |share| {
            start_height = *share.unserved_height.get_or_insert(start_height)
        })?;
        let end_height = start_height + ledger.get_base_late_blocks();
        if ledger.height < end_height {
            ledger.retry_share(id, end_height - ledger.height)?;
        }
        Ok(ledger.height >= end_height)
    }

    /// Finds the worker for a run of `job`. It advances `cursor` past the workers that the batch's
    /// next jobs need not try.
    fn find_worker(
        &mut self,
        job: &JobEntry,
        run_index: usize,
        cursor: &mut WorkerCursor,
    ) -> Result<Match> {
        let (bond, run_ms) = (job.state.terms.bond, job.state.get_schedule().run_ms);
        let prefetch_ms = self.ledger.rules.compute_prefetch_ms();
        // From the first worker that only this job excludes, the search continues on a copy.
        let mut own_cursor = None;
        let (mut fallback, mut fallback_count) = (None, 0);
        loop {
            let has_exclusion = own_cursor.is_some();
            let position = own_cursor.as_mut().unwrap_or(&mut *cursor);
            let Some((((wait_ms, ..), id), range_index)) =
                position.ranks.peek_worker(self.ledger)?
            else {
                return Ok(fallback.unwrap_or(match position.max_funds {
                    Some(funds) if funds >= bond => Match::Retry(RETRY_BLOCKS),
                    None if !has_exclusion => Match::Absent,
                    _ if run_index == 0 => Match::Unserved,
                    _ => Match::Excluded,
                }));
            };
            let worker = self.ledger.get_existing_row::<Workers>(&id)?;
            let found = Match::Found { worker: id, account: worker.account, wait_ms };
            let state = self.ledger.get_existing_row::<WorkerStates>(&id)?;
            if !job.state.is_fit_worker(run_index, worker.account, state.machine_version) {
            } else if self.ledger.is_excluded(job, run_index, (id, worker.account))? {
                own_cursor.get_or_insert_with(|| cursor.clone());
            } else if wait_ms > prefetch_ms {
                return Ok(fallback.unwrap_or(if has_exclusion {
                    Match::Excluded
                } else {
                    Match::Busy
                }));
            } else if let Some(funds) = self.find_missing_bond(job, run_index, &worker)? {
                position.max_funds = position.max_funds.max(Some(funds));
            } else if wait_ms > 0
                && run_ms > prefetch_ms
                && worker.last_lease_height == self.ledger.height
            {
                // A worker starts the longest of one block's leases first, which would make the
                // others late.
                return Ok(fallback.unwrap_or(Match::Retry(1)));
            } else if run_index > 0 || job.find_lease(worker.account).is_none() {
                return Ok(found);
            } else {
                fallback_count += 1;
                let first = fallback.unwrap_or(found);
                if fallback_count == MAX_CANDIDATE_COUNT {
                    return Ok(first);
                }
                fallback = Some(first);
                own_cursor.get_or_insert_with(|| cursor.clone());
            }
            if !self.record_skip(id, cursor.ranks.is_default_owner)? {
                let share_id = (job.state.runs[run_index].pool, job.state.get_schedule().owner);
                self.ledger.retry_share(share_id, 1)?;
                // Anyone can register unfit executors, so the verifier must not wait for a fit one.
                return Ok(fallback.unwrap_or(Match::Absent));
            }
            own_cursor.as_mut().unwrap_or(&mut *cursor).ranks.skip_worker(range_index);
        }
    }

    /// Returns the funds, bonded ones included, of an executor whose balance is below the bond.
    fn find_missing_bond(
        &self,
        job: &JobEntry,
        run_index: usize,
        worker: &Worker,
    ) -> Result<Option<Amount>> {
        if run_index > 0 {
            return Ok(None);
        }
        let account = self.ledger.get_row::<Accounts>(&worker.account)?.unwrap_or_default();
        let funds = account.balance + account.bonded - worker.deposit;
        Ok((account.balance < job.state.terms.bond).then_some(funds))
    }
}
