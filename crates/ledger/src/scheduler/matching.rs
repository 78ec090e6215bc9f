//! Assigns queued jobs to workers at the end of a block (S1, S2, S5, S6).
//!
//! The share with the least load gets the next lease, for its first job, on the first worker that
//! can take it. A default owner's share is visited when it gains a job or its workers gain a slot.
//! Anyone can create other shares, so each block polls a fixed number of those, in rotation.

use super::Pool;
use super::index::{ShareId, WorkerGroup, WorkerRank};
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, get_key_range, is_planted};
use crate::schema::{
    JobQueues, PendingGroups, PollCursor, PolledShares, RankedWorkers, Shares, WaitingOwners,
    WorkerStates,
};
use gerdt_types::tables::{Accounts, DefaultOwners, Table, Workers};
use gerdt_types::{
    AccountId, Amount, JobId, KeyRange, StateRead, TableRead, TableRow, Worker, WorkerId,
};
use std::collections::{BTreeMap, BTreeSet};

/// The jobs that are leased or marked as unserved in one block. Any other visit ends its share's
/// turn or passes over a worker, and is not counted, because an account can repeat it for free.
pub const JOB_BUDGET: usize = 8192;
/// The workers that are passed over in one block, after which they are suspended. Default owners and
/// the others each have this budget, so that no outsider can use up the former's.
pub const SKIP_BUDGET: usize = 16_384;
/// The workers that are then suspended, after which each job tries only its first. So keeping a fit
/// worker from a job costs this many registrations per block.
pub const SUSPENSION_BUDGET: usize = 256;
/// The shares of owners other than the default ones that one block visits.
pub const POLL_BUDGET: usize = 512;
/// More than the transactions of one block can change, so that they cannot build a backlog.
const GROUP_BUDGET: usize = 1 << 16;
/// Workers that are tried for a job before it goes to an account that has already failed it.
const MAX_CANDIDATE_COUNT: usize = 8;
/// How often a share is visited while the funds of its executors are locked.
const FUNDS_RETRY_BLOCKS: u64 = 4;

/// A position in a share's queue and in the ranks of its workers. A lease only removes a job and
/// moves a worker back, so neither passes the same deleted rows twice.
struct ShareCursor {
    /// The rows of the queue after the current one.
    rows: KeyRange,
    /// The unvisited jobs of the current row, last first. Only its own visit dequeues a job.
    jobs: Vec<JobId>,
    /// The batch that `workers` refers to. A worker is fit for all of a batch's jobs or for none.
    batch: Option<u32>,
    workers: WorkerCursor,
    /// What this block's leases of idle cores count beyond their load, so that owners divide those
    /// cores equally whatever time they declare (P6).
    extra_load_ms: u64,
}

#[derive(Clone, Default)]
struct WorkerCursor {
    /// One range for each group that serves the share.
    ranges: Vec<KeyRange>,
    /// The largest funds, bonded ones included, of the fit executors that could not pay a bond.
    max_funds: Option<Amount>,
    is_default_owner: bool,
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

/// The scheduling of one block.
struct Matching<'l, 'a> {
    ledger: &'l mut Ledger<'a>,
    changed_job_count: usize,
    /// Indexed by whether the share's owner is a default owner.
    skips: [Skips; 2],
}

/// The workers that a block has passed over.
#[derive(Default)]
struct Skips {
    count: usize,
    /// The first ones, up to [`SUSPENSION_BUDGET`]. A later one would always be the same honest one
    /// behind sybils that stay within [`SKIP_BUDGET`].
    workers: BTreeSet<WorkerId>,
    /// Those of `workers` that are not suspended yet.
    active_workers: Vec<WorkerId>,
}

impl Ledger<'_> {
    pub fn is_default_owner(&self, owner: &AccountId) -> Result<bool> {
        Ok(self.genesis.is_default_owner(owner, self.get_row::<DefaultOwners>(owner)?))
    }

    pub fn schedule_pools(&mut self) -> Result<()> {
        if self.protocol_version < 4 {
            return self.schedule_v3_pools();
        }
        let mut cursors = BTreeMap::new();
        let mut order = BTreeSet::new();
        for id in self.take_changed_shares()? {
            let (rows, workers) = (JobQueues::get_prefix_range(&id), WorkerCursor::default());
            cursors.insert(
                id,
                ShareCursor { rows, jobs: Vec::new(), batch: None, workers, extra_load_ms: 0 },
            );
            order.insert((self.get_share_load(id)?, id));
        }
        let mut matching =
            Matching { ledger: self, changed_job_count: 0, skips: Default::default() };
        while matching.changed_job_count < JOB_BUDGET {
            let Some((_, id)) = order.pop_first() else { break };
            let cursor = cursors.get_mut(&id).expect("every ordered share has a cursor");
            if matching.visit_next_job(id, cursor)? {
                order.insert((matching.ledger.get_share_load(id)? + cursor.extra_load_ms, id));
            }
        }
        // A lease frees no slot, and a job that was moved back has been visited.
        self.changed_groups.clear();
        order.into_iter().try_for_each(|(_, id)| self.retry_share(id, 1))
    }

    fn get_share_load(&self, id: ShareId) -> Result<u64> {
        let share = self.get_row::<Shares>(&id)?.filter(|_| !is_planted!(SharesIgnoreLoad));
        Ok(share.map_or(0, |share| share.load_ms))
    }

    fn retry_share(&mut self, id: ShareId, delay_blocks: u64) -> Result<()> {
        if let Some(group) = self.register_waiting_share(id)? {
            self.put_row::<PendingGroups>(&(self.height + delay_blocks, group), &());
        }
        Ok(())
    }

    fn take_changed_shares(&mut self) -> Result<BTreeSet<ShareId>> {
        let mut groups = self.take_changed_groups()?;
        let range = get_key_range::<PendingGroups>(&(), &(self.height + 1));
        let rows = self.state.scan_bytes(&range, GROUP_BUDGET)?;
        for row in &rows {
            groups.insert(PendingGroups::decode_row(row)?.0.1);
        }
        self.delete_rows(rows);
        let mut shares = self.poll_next_shares()?;
        for group in groups {
            let pool = match group {
                WorkerGroup::ListingExecutors(owner) => {
                    shares
                        .extend(self.is_default_owner(&owner)?.then_some((Pool::Executors, owner)));
                    continue;
                }
                WorkerGroup::DefaultExecutors => Pool::Executors,
                WorkerGroup::Watchers(verifier) => Pool::Watchers(verifier),
            };
            let owners = self.state.scan_rows::<WaitingOwners>(&group, GROUP_BUDGET)?;
            shares.extend(owners.into_iter().map(|((_, owner), ())| (pool, owner)));
        }
        Ok(shares)
    }

    fn poll_next_shares(&mut self) -> Result<BTreeSet<ShareId>> {
        let (mut range, old_id) =
            (PolledShares::get_prefix_range(&()), self.get_row::<PollCursor>(&())?);
        if let Some(id) = old_id {
            range.start = PolledShares::encode_key(&id);
            skip_first_key(&mut range);
        }
        let mut ids = Vec::new();
        for row in self.state.scan_bytes(&range, POLL_BUDGET)? {
            ids.push(PolledShares::decode_row(&row)?.0);
        }
        let last_id = ids.get(POLL_BUDGET - 1);
        if last_id != old_id.as_ref() {
            self.set_row::<PollCursor>(&(), last_id);
        }
        Ok(BTreeSet::from_iter(ids))
    }

    /// Advances `cursor` past the next job of its share, and returns that job.
    fn take_queued_job(&self, cursor: &mut ShareCursor) -> Result<Option<JobId>> {
        if cursor.jobs.is_empty()
            && let Some((((_, (_, batch, _)), page_index), bitmap)) =
                self.peek_row::<JobQueues>(&mut cursor.rows)?
        {
            skip_first_key(&mut cursor.rows);
            cursor.jobs.extend(bitmap.list_indexes(page_index).map(|index| JobId { batch, index }));
            cursor.jobs.reverse();
        }
        Ok(cursor.jobs.pop())
    }

    /// Returns the first row of `range`, and starts `range` there.
    fn peek_row<T: Table>(&self, range: &mut KeyRange) -> Result<Option<TableRow<T>>> {
        let Some(row) = self.state.scan_bytes(range, 1)?.pop() else { return Ok(None) };
        let decoded = T::decode_row(&row)?;
        range.start = row.0;
        Ok(Some(decoded))
    }
}

/// Moves the start of `range` past the key at which it starts.
fn skip_first_key(range: &mut KeyRange) {
    range.start.push(0);
}

impl Matching<'_, '_> {
    /// Leases or passes the next job of the share `id`. Returns whether the share continues.
    fn visit_next_job(&mut self, id: ShareId, cursor: &mut ShareCursor) -> Result<bool> {
        let Some(JobId { batch, index }) = self.ledger.take_queued_job(cursor)? else {
            if cursor.batch.is_none() {
                self.forget_empty_share(id)?;
            }
            return Ok(false);
        };
        if cursor.batch.replace(batch) != Some(batch) {
            cursor.workers = self.create_worker_cursor(id)?;
        }
        let job = self.ledger.load_job(JobId { batch, index })?;
        let run_index = job.state.runs.iter().position(|run| run.pool == id.0);
        let run_index = run_index.expect("a queue entry is derived from a run");
        let result = self.find_worker(&job, run_index, &mut cursor.workers)?;
        if !matches!(result, Match::Absent) {
            self.ledger.update_share(id, |share| share.unserved_height = None)?;
        }
        match result {
            Match::Found { worker, account, wait_ms } => {
                self.changed_job_count += 1;
                if wait_ms == 0 && !is_planted!(SharesIgnoreLoad) {
                    cursor.extra_load_ms += job.state.get_schedule().get_extra_load_ms();
                }
                self.ledger.start_lease(job, run_index, (worker, account), wait_ms).map(|()| true)
            }
            Match::Busy => Ok(false),
            Match::Retry(delay_blocks) => self.ledger.retry_share(id, delay_blocks).map(|()| false),
            Match::Excluded => Ok(true),
            Match::Unserved => self.mark_unserved(job),
            Match::Absent if id.0 == Pool::Executors && self.has_waited_for_executors(id)? => {
                self.mark_unserved(job)
            }
            Match::Absent => Ok(false),
        }
    }

    fn forget_empty_share(&mut self, id @ (pool, owner): ShareId) -> Result<()> {
        let group = match pool {
            Pool::Executors => WorkerGroup::DefaultExecutors,
            Pool::Watchers(verifier) => WorkerGroup::Watchers(verifier),
        };
        if self.ledger.has_row::<WaitingOwners>(&(group, owner))? {
            self.ledger.delete_row::<WaitingOwners>(&(group, owner));
        }
        if self.ledger.has_row::<PolledShares>(&id)? {
            self.ledger.delete_row::<PolledShares>(&id);
        }
        self.ledger.update_share(id, |share| share.unserved_height = None)
    }

    fn create_worker_cursor(&self, (pool, owner): ShareId) -> Result<WorkerCursor> {
        let is_default_owner = self.ledger.is_default_owner(&owner)?;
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
            let has_worker = self.ledger.peek_row::<RankedWorkers>(&mut range)?.is_some();
            ranges.extend(has_worker.then_some(range));
        }
        Ok(WorkerCursor { ranges, max_funds: None, is_default_owner })
    }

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

    /// Lets the verifier claim `job` first, and moves it behind the share's other jobs (S5).
    /// Returns false if it was there already, like all that follow.
    fn mark_unserved(&mut self, mut job: JobEntry) -> Result<bool> {
        if std::mem::replace(&mut job.state.get_schedule_mut().is_unserved, true) {
            return Ok(false);
        }
        self.changed_job_count += 1;
        self.ledger.open_claims(&mut job);
        self.ledger.save_job(job).map(|()| true)
    }

    /// Returns the first worker of `cursor` with the index of its range.
    fn peek_worker(
        &self,
        cursor: &mut WorkerCursor,
    ) -> Result<Option<(WorkerRank, WorkerId, usize)>> {
        let mut first = None;
        for (index, range) in cursor.ranges.iter_mut().enumerate() {
            if let Some(((_, rank, id), ())) = self.ledger.peek_row::<RankedWorkers>(range)? {
                first = Some(first.unwrap_or((rank, id, index)).min((rank, id, index)));
            }
        }
        Ok(first)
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
            let Some(((wait_ms, ..), id, range_index)) = self.peek_worker(position)? else {
                return Ok(fallback.unwrap_or(match position.max_funds {
                    Some(funds) if funds >= bond => Match::Retry(FUNDS_RETRY_BLOCKS),
                    None if !has_exclusion => Match::Absent,
                    _ if run_index == 0 => Match::Unserved,
                    _ => Match::Excluded,
                }));
            };
            let worker = self.ledger.get_existing_row::<Workers>(&id)?;
            let found = Match::Found { worker: id, account: worker.account, wait_ms };
            if !self.is_fit_for_batch(job, run_index, id, &worker)? {
            } else if self.is_excluded(job, run_index, id, &worker)? {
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
            if !self.record_skip(id, cursor.is_default_owner)? {
                let share_id = (job.state.runs[run_index].pool, job.state.get_schedule().owner);
                self.ledger.retry_share(share_id, 1)?;
                // Anyone can register unfit executors, so the verifier must not wait for a fit one.
                return Ok(fallback.unwrap_or(Match::Absent));
            }
            skip_first_key(&mut own_cursor.as_mut().unwrap_or(&mut *cursor).ranges[range_index]);
        }
    }

    /// Counts that `worker` was passed over (S5). Returns whether the search may continue.
    fn record_skip(&mut self, worker: WorkerId, is_default_owner: bool) -> Result<bool> {
        let skips = &mut self.skips[usize::from(is_default_owner)];
        skips.count += 1;
        if skips.workers.len() < SUSPENSION_BUDGET && skips.workers.insert(worker) {
            skips.active_workers.push(worker);
        }
        if skips.count <= SKIP_BUDGET {
            return Ok(true);
        }
        for id in skips.active_workers.drain(..) {
            self.ledger.update_worker(id, |worker| worker.is_suspended = true)?;
        }
        Ok(skips.workers.len() < SUSPENSION_BUDGET)
    }

    /// A verifier's own executors would count as both parties (S1).
    fn is_fit_for_batch(
        &self,
        job: &JobEntry,
        run_index: usize,
        id: WorkerId,
        worker: &Worker,
    ) -> Result<bool> {
        let machine_version = self.ledger.get_existing_row::<WorkerStates>(&id)?.machine_version;
        Ok(machine_version >= job.state.get_schedule().machine_version
            && (run_index > 0
                || !job.state.is_verifier(worker.account)
                || is_planted!(VerifierExecutes)))
    }

    /// Returns whether `worker` holds a late lease of `job`, or cannot claim it again (C4).
    fn is_excluded(
        &self,
        job: &JobEntry,
        run_index: usize,
        id: WorkerId,
        worker: &Worker,
    ) -> Result<bool> {
        let late_leases = &job.state.get_schedule().late_leases;
        Ok(late_leases.iter().any(|late| late.lease.worker == id)
            || (run_index == 0 && self.ledger.has_claimed(job, worker.account)?))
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
