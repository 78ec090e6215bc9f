//! Grants leases at the end of a block.
//!
//! The ready worker with the best rank takes a job of the owner that has had the least of its time.
//! That time is counted per worker, so what one worker reports affects no other.

use super::loans::{Loan, get_loan_rank};
use super::queues::{Offer, QueueClass, Share, ShareQueue};
use super::ranks::{BUSY_RANK, WorkerGroup, WorkerRank};
use super::unserved::BUSY_WAIT_FACTOR;
use super::{Pool, ShareId};
use crate::ledger::{Ledger, Result, get_key_range, is_planted};
use crate::schema::{
    ExecutorScans, JobQueues, RankWaits, RankedWorkers, ShareCursors, ShareLoads, Shares,
};
use crate::workers::WorkerEntry;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_PRIORITY;
use gerdt_types::tables::{AccountWorkers, Accounts, DefaultOwners, Table};
use gerdt_types::{Account, Amount, KeyRange, Role, StateRead, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// The jobs that are leased or marked as unserved in one block. An adjacent lease counts as half.
pub const JOB_BUDGET: usize = 8192;
/// One visit gives a worker up to this many jobs, until their declared time reaches the next limit.
const MAX_VISIT_LEASE_COUNT: usize = 32;
const MAX_VISIT_MS: u64 = 64;
/// With fewer jobs of one class and batch it gets one, so that they spread over all workers.
const MIN_LONG_QUEUE_LENGTH: usize = 256;
/// The shares of each tier that one block visits, in rotation.
pub const SHARE_BUDGET: usize = 512;
/// The pairs of a worker and a share that one block passes over. Each tier's groups divide it.
pub const SKIP_BUDGET: usize = 16_384;
/// A group that exceeds its part suspends that part over this of its first workers, so keeping a fit
/// worker from a job costs registrations. Later ones could always be the same honest ones.
pub const SUSPENSION_DIVISOR: usize = 64;
/// Only one block in this many searches far, because the same workers are passed over each time.
pub const SEARCH_PERIOD_BLOCKS: u64 = 4;
/// The workers that each group passes over in the other blocks.
const SHORT_SKIP_COUNT: usize = 64;

/// Each tier has its own budgets, so that no outsider can use up those of the default owners.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Tier {
    /// A default owner's shares of the executors, and of verifiers that have a watcher.
    Default,
    Other,
}

/// The ready workers of a group that have not been passed over, and the shares that they serve.
struct GroupCursor {
    /// Those with a free core or slot, then those that can lend a core.
    rows: [KeyRange; 2],
    tier: Tier,
    queue_indexes: Vec<usize>,
    skip_count: usize,
    passed_ids: Vec<WorkerId>,
}

#[derive(Default)]
struct Matching {
    queues: Vec<ShareQueue>,
    groups: BTreeMap<WorkerGroup, GroupCursor>,
    job_count: usize,
}

impl Ledger<'_> {
    fn is_long_search(&self) -> bool {
        self.height.is_multiple_of(SEARCH_PERIOD_BLOCKS)
    }

    /// Lists the share `id`, which has a queued job, unless it is listed already.
    pub fn list_share(&mut self, id: ShareId) -> Result<()> {
        if !self.has_row::<Shares>(&(Tier::Default, id))?
            && !self.has_row::<Shares>(&(Tier::Other, id))?
        {
            let height = self.height;
            let share =
                Share { lease_order: (height, 0), front_height: height, ..Share::default() };
            self.put_row::<Shares>(&(self.find_tier(id)?, id), &share);
        }
        Ok(())
    }

    pub(super) fn find_tier(&self, (pool, owner): ShareId) -> Result<Tier> {
        let mut is_default =
            self.genesis.is_default_owner(&owner, self.get_row::<DefaultOwners>(&owner)?);
        if let (true, Pool::Watchers(id)) = (is_default, pool) {
            is_default = self.get_first_row::<AccountWorkers>(&(id, Role::Watcher))?.is_some();
        }
        Ok(if is_default { Tier::Default } else { Tier::Other })
    }

    pub fn grant_leases(&mut self) -> Result<()> {
        let (mut matching, mut old_rows) = (Matching::default(), Vec::new());
        for tier in [Tier::Default, Tier::Other] {
            let shares = self.take_next_shares(tier)?;
            for &(id, share) in &shares {
                matching.add_queue(self, ShareQueue::new(self, id, share, shares.len())?);
                old_rows.push((tier, share));
            }
        }
        matching.visit_workers(self)?;
        for (mut queue, (old_tier, old_share)) in matching.queues.into_iter().zip(old_rows) {
            if queue.id.0 == Pool::Executors {
                self.serve_remaining_jobs(&mut queue, &mut matching.job_count)?;
            }
            queue.record_search_position();
            let is_empty = self.get_first_row::<JobQueues>(&queue.id)?.is_none();
            if is_empty && queue.id.0 == Pool::Executors {
                for range in [
                    RankWaits::get_prefix_range(&queue.id),
                    ExecutorScans::get_prefix_range(&queue.id),
                ] {
                    self.delete_rows(self.state.scan_bytes(&range, usize::MAX)?);
                }
            }
            if is_empty || queue.tier != old_tier {
                self.delete_row::<Shares>(&(old_tier, queue.id));
            }
            if !is_empty && (queue.tier, queue.share) != (old_tier, old_share) {
                self.put_row::<Shares>(&(queue.tier, queue.id), &queue.share);
            }
        }
        Ok(())
    }

    /// Handles the jobs that the executors' `queue` still has after the matching.
    fn serve_remaining_jobs(
        &mut self,
        queue: &mut ShareQueue,
        job_count: &mut usize,
    ) -> Result<()> {
        self.restart_rank_waits(queue);
        if !self.is_long_search() {
            return Ok(());
        }
        match self.version.times_waits_by_rank() {
            true => self.open_unserved_jobs(queue, job_count)?,
            false => self.mark_unserved_jobs(queue, job_count)?,
        }
        self.lease_to_excluded_keys(queue, job_count)
    }

    fn take_next_shares(&mut self, tier: Tier) -> Result<Vec<(ShareId, Share)>> {
        let (mut range, old_id) =
            (Shares::get_prefix_range(&tier), self.get_row::<ShareCursors>(&tier)?);
        if let Some(id) = old_id {
            range.start = [Shares::encode_key(&(tier, id)), vec![0]].concat();
        }
        let mut shares = Vec::new();
        for row in self.state.scan_bytes(&range, SHARE_BUDGET)? {
            shares.push(Shares::decode_row(&row).map(|((_, id), share)| (id, share))?);
        }
        let last_id = shares.get(SHARE_BUDGET - 1).map(|(id, _)| id);
        if last_id != old_id.as_ref() {
            self.set_row::<ShareCursors>(&tier, last_id);
        }
        Ok(shares)
    }

    /// Follows a lease of `total_ms` to the worker `id` with further ones, while they are short and
    /// `queue` is long. Returns their number. Their rows share pages and cache lines in every later
    /// block (journal/tiny-job-cost.md).
    fn lease_adjacent_jobs(
        &mut self,
        queue: &mut ShareQueue,
        id: WorkerId,
        mut total_ms: u64,
    ) -> Result<usize> {
        if total_ms >= MAX_VISIT_MS || !queue.has_jobs(self, MIN_LONG_QUEUE_LENGTH)? {
            return Ok(0);
        }
        let old = self.load_worker(id)?.expect("a worker with a lease is registered");
        let (mut worker, mut lease_count) = (old.clone(), 0);
        while lease_count + 1 < MAX_VISIT_LEASE_COUNT
            && total_ms < MAX_VISIT_MS
            && let Some((wait_ms, ..)) = self.compute_worker_rank(&worker)
            && wait_ms <= self.rules.compute_prefetch_ms()
            && let Some(wait) = worker.find_own_wait()
            && let Some(offer) = create_offer(self, queue.id, (id, &worker))?
            && let Some(mut job) = queue.take_job(self, &offer)?
        {
            self.start_lease(&mut job, queue.id.0, &offer, &mut worker, wait.max_ms)?;
            total_ms += job.state.schedule.declared_ms;
            lease_count += 1;
            // A new lease makes no run obsolete, so this does not change the row of `worker`.
            self.save_job(job)?;
        }
        self.save_worker(id, Some(old), worker).map(|()| lease_count)
    }

    /// [`Self::open_unserved_jobs`] under protocol version 6, in which a queue has only one wait.
    fn mark_unserved_jobs(&mut self, queue: &mut ShareQueue, job_count: &mut usize) -> Result<()> {
        let mut has_busy_executor = false;
        for group in list_groups(queue) {
            has_busy_executor |=
                self.get_first_row::<RankedWorkers>(&(group, BUSY_RANK.0))?.is_some();
        }
        let absent_height = queue.share.absent_height.take().unwrap_or(self.height);
        while let Some((id, class)) = queue.find_first_job(self)?
            && class < QueueClass::Backup.get_rank(MAX_PRIORITY)
            && *job_count < JOB_BUDGET
        {
            let mut job = self.load_job(id)?;
            let (front_height, terms) = (queue.share.front_height, job.state.terms);
            let end_height = if has_busy_executor || queue.limits.max_funds >= terms.bond {
                // The bonds of the owner's earlier jobs return by this job's earliest close.
                front_height.max(job.record.window_deadline_height.unwrap_or(0))
                    + BUSY_WAIT_FACTOR * (self.rules.base_lease_blocks + terms.window_blocks)
            } else {
                // An executor may be restarting.
                queue.share.absent_height = Some(absent_height.max(front_height));
                absent_height.max(front_height) + self.get_base_late_blocks()
            };
            if self.height < end_height {
                break;
            }
            queue.remove_first_job();
            *job_count += 1;
            job.state.schedule.is_unserved = true;
            self.open_claims(&mut job);
            self.save_job(job)?;
        }
        Ok(())
    }
}

/// Returns the groups that serve `queue`.
pub(super) fn list_groups(queue: &ShareQueue) -> Vec<WorkerGroup> {
    match (queue.id, queue.tier) {
        ((Pool::Watchers(verifier), _), _) => vec![WorkerGroup::Watchers(verifier)],
        ((_, owner), Tier::Other) => vec![WorkerGroup::ListingExecutors(owner)],
        ((_, owner), _) => {
            vec![WorkerGroup::ListingExecutors(owner), WorkerGroup::DefaultExecutors]
        }
    }
}

impl Matching {
    fn add_queue(&mut self, ledger: &Ledger, queue: ShareQueue) {
        for group in list_groups(&queue) {
            let [first_loan, end_loan] =
                [0, ledger.height + 1].map(|height| (group, get_loan_rank(height, 0)));
            let end_wait_ms = ledger.rules.compute_prefetch_ms() + 1;
            let rows = [
                get_key_range::<RankedWorkers>(&group, &(group, end_wait_ms)),
                get_key_range::<RankedWorkers>(&first_loan, &end_loan),
            ];
            let (queue_indexes, skip_count, passed_ids) = Default::default();
            let cursor =
                GroupCursor { rows, tier: queue.tier, queue_indexes, skip_count, passed_ids };
            self.groups.entry(group).or_insert(cursor).queue_indexes.push(self.queues.len());
        }
        self.queues.push(queue);
    }

    /// A lease only moves its worker back, so no cursor passes the same deleted rows twice.
    fn visit_workers(&mut self, ledger: &mut Ledger) -> Result<()> {
        let (mut heads, mut group_counts) = (BTreeSet::new(), [0; 2]);
        for cursor in self.groups.values_mut() {
            let head = cursor.take_worker(ledger)?;
            group_counts[cursor.tier as usize] += usize::from(head.is_some());
            heads.extend(head);
        }
        while self.job_count < JOB_BUDGET
            && let Some((rank, id, group)) = heads.pop_first()
        {
            // A lease through another group may have changed its rank.
            let has_rank = |worker: &WorkerEntry| ledger.compute_worker_rank(worker) == Some(rank);
            let (is_leased, skip_count) = match ledger.load_worker(id)?.filter(has_rank) {
                Some(worker) => self.lease_job(ledger, (id, worker), rank)?,
                None => (true, 0),
            };
            let cursor = self.groups.get_mut(&group).expect("every head has a cursor");
            cursor.skip_count += skip_count;
            cursor.passed_ids.extend((!is_leased).then_some(id));
            while let Some(&index) = cursor.queue_indexes.last()
                && self.queues[index].find_first_job(ledger)?.is_none()
            {
                cursor.queue_indexes.pop();
            }
            let budget = SKIP_BUDGET / group_counts[cursor.tier as usize];
            let is_due = ledger.is_long_search() || cursor.passed_ids.len() < SHORT_SKIP_COUNT;
            if is_due && cursor.skip_count <= budget && !cursor.queue_indexes.is_empty() {
                heads.extend(cursor.take_worker(ledger)?);
            } else if cursor.skip_count > budget {
                for &id in cursor.passed_ids.iter().take(budget.div_ceil(SUSPENSION_DIVISOR)) {
                    ledger.update_worker(id, |worker| worker.record.is_suspended = true)?;
                }
            }
        }
        Ok(())
    }

    /// Leases one job to the worker `id`. Returns whether it has found one, and what it has passed over.
    fn lease_job(
        &mut self,
        ledger: &mut Ledger,
        (id, old): (WorkerId, WorkerEntry),
        rank: WorkerRank,
    ) -> Result<(bool, usize)> {
        let loan_wait_ms = old.find_loan_wait_ms().filter(|_| rank.0 == BUSY_RANK.0);
        let cursors = old.list_groups().into_iter().filter_map(|group| self.groups.get(&group));
        let mut indexes = Vec::from_iter(cursors.flat_map(|cursor| cursor.queue_indexes.clone()));
        let min_count = indexes.iter().map(|&index| self.queues[index].load.lease_count).min();
        indexes.sort_by_cached_key(|&index| {
            let ShareQueue { id: (_, owner), share, load, .. } = self.queues[index];
            let order = Some(share.lease_order).filter(|_| !is_planted!(SharesIgnoreWaitTime));
            (old.rank_owner(owner, load, min_count.unwrap_or(0)), order)
        });
        let mut skip_count = 0;
        for (position, &index) in indexes.iter().enumerate() {
            let queue = &mut self.queues[index];
            let loan = match loan_wait_ms {
                Some(_) => ledger.find_loan((id, &old), queue.id.1, indexes.len() > 1)?,
                None => None,
            };
            if (loan_wait_ms.is_some() && loan.is_none()) || queue.find_first_job(ledger)?.is_none()
            {
                continue;
            }
            skip_count += 1;
            let Some(offer) = create_offer(ledger, queue.id, (id, &old))? else { continue };
            let offer = Offer { loan, ..offer };
            let Some(mut job) = queue.take_job(ledger, &offer)? else { continue };
            // Leads are relative to the waiting owner that has had the least time.
            let get_lead_ms = |&index: &usize| old.get_load(self.queues[index].id.1).lead_ms;
            let min_ms = indexes[position..].iter().map(get_lead_ms).min().unwrap_or(0);
            let (queue, mut worker) = (&mut self.queues[index], old.clone());
            for load in worker.state.owner_loads.values_mut() {
                load.lead_ms = load.lead_ms.saturating_sub(min_ms);
            }
            if loan_wait_ms.is_some() {
                ledger.record_loan(&mut worker, job.state.schedule.declared_ms);
            }
            let own_wait_ms = old.find_own_wait().map(|wait| wait.max_ms);
            let wait_ms = loan_wait_ms.or(own_wait_ms).expect("a ready worker has a wait");
            ledger.start_lease(&mut job, queue.id.0, &offer, &mut worker, wait_ms)?;
            // The worker pauses a lease for a borrower only while it is shared.
            worker.record.is_shared = indexes.len() > 1
                || worker.state.owner_loads.len() > 1
                || matches!(loan, Some(Loan::Own { .. }));
            let declared_ms = job.state.schedule.declared_ms;
            ledger.save_worker(id, Some(old), worker)?;
            ledger.save_job(job)?;
            self.job_count += 1 + ledger.lease_adjacent_jobs(queue, id, declared_ms)? / 2;
            queue.share.lease_order = (ledger.height, self.job_count as u32);
            queue.load = ledger.get_existing_row::<ShareLoads>(&queue.id)?;
            return Ok((true, skip_count - 1));
        }
        Ok((false, skip_count.max(1)))
    }
}

impl GroupCursor {
    fn take_worker(
        &mut self,
        ledger: &Ledger,
    ) -> Result<Option<(WorkerRank, WorkerId, WorkerGroup)>> {
        for rows in &mut self.rows {
            if let Some(((group, rank, id), ())) = ledger.take_row::<RankedWorkers>(rows)? {
                return Ok(Some((rank, id, group)));
            }
        }
        Ok(None)
    }
}

/// Returns `None` if the worker has used its allowance of the owner's jobs.
pub(super) fn create_offer(
    ledger: &Ledger,
    (pool, owner): ShareId,
    (worker, entry): (WorkerId, &WorkerEntry),
) -> Result<Option<Offer>> {
    let (account, machine_version) = (entry.record.account, entry.state.machine_version);
    // A watcher's lease locks nothing, and delays only the batches of its own account.
    let (balance, funds) = (Amount(u64::MAX), Amount::ZERO);
    let (is_trusted, loan, is_excluded) = (true, None, entry.state.is_excluded);
    let offer =
        Offer { worker, account, machine_version, balance, funds, is_trusted, loan, is_excluded };
    if pool != Pool::Executors {
        return Ok(Some(offer));
    }
    let Account { balance, bonded, .. } = ledger.get_row::<Accounts>(&account)?.unwrap_or_default();
    let reputation = ledger.get_reputation((owner, account))?;
    let allowance = ledger.compute_allowance(reputation, entry.record.slot_count);
    let is_trusted = reputation.is_trusted(ledger.height);
    let offer = Offer { balance, funds: balance + bonded, is_trusted, ..offer };
    Ok((entry.get_load(owner).lease_count < allowance).then_some(offer))
}
