//! The queue of a share, and one block's search of it.

use super::{EXECUTOR_RUN, Pool, Schedule, ShareId};
use super::{matching::Tier, ranks::ShareLoad};
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::{JobQueues, ShareLoads};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::tables::{Batches, Table};
use gerdt_types::{
    AccountId, Amount, BatchNumber, BatchSpec, Height, Job, JobId, JobTerms, KeyRange, StateRead,
    TableRow, WorkerId,
};
use std::collections::VecDeque;

/// The jobs or batches that a worker passes over in a default owner's long search, and in any other.
pub const LONG_SEARCH_LENGTH: usize = 256;
const SHORT_SEARCH_LENGTH: usize = 16;

/// The order within a share: the class, the batch, and the order within the batch.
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

/// A share that may have queued jobs.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// The height of its latest lease or else its first job, and that lease's order in its block.
    pub lease_order: (Height, u32),
    /// The same height, but only for a lease of the queue's first job.
    pub front_height: Height,
    /// The height since which no executor can take that job, even once it is free.
    pub absent_height: Option<Height>,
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
}

/// The queued jobs of one class and batch.
struct Section {
    class: u8,
    batch: BatchSpec,
    rows: KeyRange,
    /// The jobs before `rows`, each with its bond once that has been read.
    jobs: VecDeque<(JobId, Amount)>,
}

/// The part of a queue that one block has read. A job that one worker passes over stays for the next.
pub(super) struct ShareQueue {
    pub id: ShareId,
    pub tier: Tier,
    pub share: Share,
    pub load: ShareLoad,
    /// The further leases of failed jobs in this block, for untrusted and for trusted accounts.
    pub retry_quotas: [usize; 2],
    /// The largest funds of a fit executor whose balance was too low for a job.
    pub max_funds: Amount,
    /// The jobs and batches that one worker passes over.
    search_length: usize,
    /// Those that all workers have read in vain. Beyond twice that length, the first ends a search.
    read_count: usize,
    rows: KeyRange,
    sections: Vec<Section>,
}

impl Ledger<'_> {
    /// Returns the queue in which the run at `run_index` awaits a worker.
    pub fn find_queue(
        &self,
        (id, record, terms): (JobId, &Job, &JobTerms),
        schedule: &Schedule,
        run_index: usize,
    ) -> Option<QueueId> {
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
        Some(((run.pool, schedule.owner), (class as u8, id.batch, order)))
    }

    /// Returns the first row of `range`, and starts `range` after it.
    pub(super) fn take_row<T: Table>(&self, range: &mut KeyRange) -> Result<Option<TableRow<T>>> {
        let Some(row) = self.state.scan_bytes(range, 1)?.pop() else { return Ok(None) };
        let decoded = T::decode_row(&row)?;
        range.start = [row.0, vec![0]].concat();
        Ok(Some(decoded))
    }
}

impl Section {
    fn get_job(&mut self, ledger: &Ledger, index: usize) -> Result<Option<(JobId, Amount)>> {
        if index == self.jobs.len()
            && let Some((((_, (_, batch, _)), page_index), bitmap)) =
                ledger.take_row::<JobQueues>(&mut self.rows)?
        {
            let ids = bitmap.list_indexes(page_index).map(|index| JobId { batch, index });
            self.jobs.extend(ids.map(|id| (id, Amount::ZERO)));
        }
        Ok(self.jobs.get(index).copied())
    }

    /// A verifier's own executors would count as both parties.
    fn accepts_worker(&self, pool: Pool, offer: &Offer) -> bool {
        let is_verifier = pool == Pool::Executors && self.batch.verifiers.contains(&offer.account);
        offer.machine_version >= self.batch.machine_version
            && (!is_verifier || is_planted!(VerifierExecutes))
            && (offer.is_trusted || self.class != QueueClass::Backup as u8)
    }
}

impl ShareQueue {
    pub fn new(ledger: &Ledger, id: ShareId, share: Share, retry_quota: usize) -> Result<Self> {
        let (tier, load) =
            (ledger.find_tier(id)?, ledger.get_row::<ShareLoads>(&id)?.unwrap_or_default());
        let (rows, retry_quotas) = (JobQueues::get_prefix_range(&id), [retry_quota; 2]);
        let is_long = tier == Tier::Default && ledger.is_long_search();
        let search_length = if is_long { LONG_SEARCH_LENGTH } else { SHORT_SEARCH_LENGTH };
        let (max_funds, read_count, sections) = Default::default();
        Ok(Self {
            id,
            tier,
            share,
            load,
            retry_quotas,
            max_funds,
            search_length,
            read_count,
            rows,
            sections,
        })
    }

    /// Returns whether the section `index` exists, reading it if it is the next one.
    fn load_section(&mut self, ledger: &Ledger, index: usize) -> Result<bool> {
        if index == self.sections.len()
            && let Some((((_, (class, batch, _)), _), _)) =
                ledger.take_row::<JobQueues>(&mut self.rows)?
        {
            let rows = JobQueues::get_prefix_range(&(self.id, class, batch));
            self.rows.start = rows.end.clone().expect("a table's identifier is below 255");
            let batch = ledger.get_existing_row::<Batches>(&batch)?.spec;
            self.read_count += 1;
            self.sections.push(Section { class, batch, rows, jobs: VecDeque::new() });
        }
        Ok(index < self.sections.len())
    }

    /// Returns the queue's first job with its class.
    pub fn find_first_job(&mut self, ledger: &Ledger) -> Result<Option<(JobId, u8)>> {
        while self.load_section(ledger, 0)? {
            match self.sections[0].get_job(ledger, 0)? {
                Some((id, _)) => return Ok(Some((id, self.sections[0].class))),
                None => drop(self.sections.remove(0)),
            }
        }
        Ok(None)
    }

    pub fn remove_first_job(&mut self) {
        self.sections[0].jobs.pop_front();
    }

    /// Removes the first job that `offer` can take.
    pub fn take_job(&mut self, ledger: &Ledger, offer: &Offer) -> Result<Option<JobEntry>> {
        let (mut section_index, mut index, pool) = (0, 0, self.id.0);
        let max_read_count = self.read_count.max(2 * self.search_length);
        for _ in 0..self.search_length {
            if self.read_count > max_read_count || !self.load_section(ledger, section_index)? {
                break;
            }
            let section = &mut self.sections[section_index];
            let quota = &mut self.retry_quotas[usize::from(offer.is_trusted)];
            let is_open = section.accepts_worker(pool, offer)
                && (*quota > 0 || section.class != QueueClass::Retry as u8);
            let next = if is_open { section.get_job(ledger, index)? } else { None };
            let Some((id, mut bond)) = next else {
                (section_index, index) = (section_index + 1, 0);
                continue;
            };
            if bond <= offer.balance {
                let job = ledger.load_job(id)?;
                let schedule = &job.state.schedule;
                let run = &schedule.runs[schedule.find_run_index(pool).expect("it is queued")];
                let quota_count = usize::from(run.failure_count > 0);
                bond = job.state.terms.bond;
                section.jobs[index].1 = bond;
                if bond <= offer.balance
                    && quota_count <= *quota
                    && schedule.find_worker_lease(offer.worker).is_none()
                    && run.list_active_leases().all(|held| held.lease.account != offer.account)
                    && (pool != Pool::Executors || !ledger.has_claimed(&job, offer.account)?)
                {
                    *quota -= quota_count;
                    section.jobs.remove(index);
                    if (section_index, index) == (0, 0) {
                        self.share.front_height = ledger.height;
                    }
                    return Ok(Some(job));
                }
                self.read_count += 1;
            }
            if bond > offer.balance {
                self.max_funds = self.max_funds.max(offer.funds);
            }
            index += 1;
        }
        Ok(None)
    }
}
