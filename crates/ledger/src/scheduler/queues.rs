//! The queue of a share.

use super::loans::Loan;
use super::search::{QueuePosition, Search, SearchLimits, SearchResult, get_job_id};
use super::{EXECUTOR_RUN, Pool, ShareId};
use super::{matching::Tier, ranks::ShareLoad};
use crate::job::{JobEntry, JobState};
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::ShareLoads;
use crate::stage::Stage;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_PRIORITY;
use gerdt_types::tables::Table;
use gerdt_types::{
    AccountId, Amount, BatchNumber, Height, Job, JobId, KeyRange, StateRead, TableRow, WorkerId,
};
use std::collections::BTreeSet;

/// The jobs or batches that a worker passes over at the front of a queue.
const FRONT_SEARCH_LENGTH: usize = 16;
/// Those that it then passes over in the rest, and the sum of that length over a tier's shares.
pub const DEEP_SEARCH_LENGTH: usize = 256;
const DEEP_SEARCH_BUDGET: usize = 1024;
/// The leases of failed jobs that a tier's shares divide. Unlike first leases, nobody pays for them.
const RETRY_BUDGET: usize = 512;

/// The order within a share: the class with the priority, the batch, and the order within the batch.
pub type QueueRank = (u8, BatchNumber, u32);

/// The jobs of a share that have one rank. They are leased in the order of their indexes.
pub type QueueId = (ShareId, QueueRank);

#[derive(Clone, Copy, PartialEq)]
pub enum QueueClass {
    /// The job is challenged, and this run has no failed lease.
    Challenged,
    /// A lease has failed.
    Retry,
    Ordinary,
    /// An untrusted executor leases a job that has failed before, so a trusted one may run it too.
    Backup,
    Unserved,
    /// No payout waits for it.
    Settled,
}

impl QueueClass {
    /// Returns the first part of the [`QueueRank`] of a job with `priority`.
    pub fn get_rank(self, priority: u8) -> u8 {
        self as u8 * (MAX_PRIORITY + 1) + MAX_PRIORITY - priority
    }

    pub fn has_rank(self, rank: u8) -> bool {
        rank / (MAX_PRIORITY + 1) == self as u8
    }
}

/// A share that may have queued jobs.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// The height of its latest lease or else its first job, and that lease's order in its block.
    pub lease_order: (Height, u32),
    /// The same height, but only for a lease of the queue's first job. From protocol version 7 on no
    /// lease changes it, and [`super::unserved::RankWait`] replaces this field and the next.
    pub front_height: Height,
    /// The height since which no executor can take that job, even once it is free.
    pub absent_height: Option<Height>,
    /// Where a worker that can take none of the first jobs continues its search.
    pub search_position: QueuePosition,
}

/// What a worker can take from one share.
pub(super) struct Offer {
    pub worker: WorkerId,
    pub account: AccountId,
    pub machine_version: u32,
    /// The largest bond that it can lock now, and once its bonds have returned.
    pub balance: Amount,
    pub funds: Amount,
    pub is_trusted: bool,
    /// Present if it has no free core, and would pause a lease.
    pub loan: Option<Loan>,
    /// Whether its key is excluded, so that it takes only jobs that nobody else would claim (L5).
    pub is_excluded: bool,
}

/// A share during one block.
pub(super) struct ShareQueue {
    pub id: ShareId,
    pub tier: Tier,
    pub share: Share,
    pub load: ShareLoad,
    pub limits: SearchLimits,
    /// The rows that one search for this share reads.
    pub search_length: usize,
    /// The ranks of the classes and priorities whose first job this block has leased.
    pub advanced_ranks: BTreeSet<u8>,
    front: Search,
    /// Continues where the previous block's has stopped, so that no number of jobs hides a later one.
    deep: Search,
}

impl Ledger<'_> {
    /// Returns the queue in which the run at `run_index` awaits a worker.
    pub fn find_queue(
        &self,
        (id, record, state): (JobId, &Job, &JobState),
        run_index: usize,
    ) -> Option<QueueId> {
        let JobState { stage, terms, schedule, .. } = state;
        let run = schedule.runs.get(run_index).filter(|run| run.is_needed)?;
        let is_retry = run.failure_count > 0;
        let mut leases = run.list_active_leases();
        let class = match (leases.next(), leases.next()) {
            (Some(held), None) if is_retry && !held.is_trusted && !is_planted!(SybilsKeepJobs) => {
                QueueClass::Backup
            }
            (Some(_), _) => return None,
            _ if record.settlement.is_some() => QueueClass::Settled,
            _ if schedule.is_unserved && run_index == EXECUTOR_RUN => QueueClass::Unserved,
            _ if is_retry => QueueClass::Retry,
            _ if record.first_challenge_height.is_some() => QueueClass::Challenged,
            _ => QueueClass::Ordinary,
        };
        let run_blocks = schedule.declared_ms.div_ceil(self.rules.block_interval_ms);
        let order = match class {
            // Jobs that no executor can fund must not hide cheaper ones.
            QueueClass::Unserved => terms.bond.0.try_into().unwrap_or(u32::MAX),
            // Longest first. In whole blocks, jobs of similar length keep the order of their indexes,
            // so the jobs of one block share pages of the state tree (journal/linear-cost.md).
            _ => !run_blocks.try_into().unwrap_or(u32::MAX),
        };
        let is_ordinary = class == QueueClass::Ordinary;
        let order = if is_ordinary { order & schedule.check_order.get_mask() } else { order };
        let rank = if *stage == Stage::Overdue { 0 } else { class.get_rank(schedule.priority) };
        Some(((run.pool, schedule.owner), (rank, id.batch, order)))
    }

    /// Returns the first row of `range`, and starts `range` after it.
    pub(super) fn take_row<T: Table>(&self, range: &mut KeyRange) -> Result<Option<TableRow<T>>> {
        let Some(row) = self.state.scan_bytes(range, 1)?.pop() else { return Ok(None) };
        let decoded = T::decode_row(&row)?;
        range.start = [row.0, vec![0]].concat();
        Ok(Some(decoded))
    }
}

impl ShareQueue {
    /// `share_count` shares divide their tier's budgets.
    pub fn new(ledger: &Ledger, id: ShareId, share: Share, share_count: usize) -> Result<Self> {
        let deep_length =
            (DEEP_SEARCH_BUDGET / share_count).clamp(FRONT_SEARCH_LENGTH, DEEP_SEARCH_LENGTH);
        let retry_quotas = [RETRY_BUDGET / share_count; 2];
        Ok(Self {
            id,
            tier: ledger.find_tier(id)?,
            share,
            load: ledger.get_row::<ShareLoads>(&id)?.unwrap_or_default(),
            limits: SearchLimits { retry_quotas, max_funds: Amount::ZERO },
            search_length: deep_length,
            advanced_ranks: BTreeSet::new(),
            front: Search::new(id, QueuePosition::default(), FRONT_SEARCH_LENGTH),
            deep: Search::new(id, share.search_position, deep_length),
        })
    }

    /// Returns the queue's first job with the rank of its class and priority.
    pub fn find_first_job(&mut self, ledger: &Ledger) -> Result<Option<(JobId, u8)>> {
        Ok(self
            .front
            .find_first_position(ledger)?
            .map(|position| (get_job_id(position), position.0.0)))
    }

    /// Returns a search that starts at the class and priority of `rank`.
    pub fn create_search(&self, rank: u8) -> Search {
        Search::new(self.id, ((rank, 0, 0), 0), self.search_length)
    }

    /// Returns the first job from the class and priority of `rank` on.
    pub fn find_first_position(&self, ledger: &Ledger, rank: u8) -> Result<Option<QueuePosition>> {
        self.create_search(rank).find_first_position(ledger)
    }

    /// Returns whether the queue's first class and batch have `count` jobs.
    pub fn has_jobs(&mut self, ledger: &Ledger, count: usize) -> Result<bool> {
        self.front.has_jobs(ledger, count)
    }

    pub fn remove_first_job(&mut self) {
        self.front.remove_first_job();
    }

    /// Removes the first job that `offer` can take.
    pub fn take_job(&mut self, ledger: &Ledger, offer: &Offer) -> Result<Option<Box<JobEntry>>> {
        let first_position = self.front.find_first_position(ledger)?;
        let found = match self.front.take_job(ledger, offer, &mut self.limits)? {
            SearchResult::Stopped => self.deep.take_job(ledger, offer, &mut self.limits)?,
            result => result,
        };
        let SearchResult::Found(position, job) = found else { return Ok(None) };
        self.front.forget_job(position);
        self.deep.forget_job(position);
        let (((rank, ..), _), is_first) = (position, Some(position) == first_position);
        if !ledger.version.times_waits_by_rank() {
            if is_first {
                self.share.front_height = ledger.height;
            }
        } else if self.id.0 == Pool::Executors
            && !self.advanced_ranks.contains(&rank)
            && (is_first || Some(position) == self.find_first_position(ledger, rank)?)
        {
            self.advanced_ranks.insert(rank);
        }
        Ok(Some(job))
    }

    pub fn record_search_position(&mut self) {
        self.share.search_position = self.deep.get_next_position();
    }
}
