//! One block's bounded search of a queue. A job that one worker passes over stays for the next.

use super::queues::{Offer, QueueClass, QueueRank};
use super::{Pool, ShareId};
use crate::job::JobEntry;
use crate::job_sets::PAGE_JOB_COUNT;
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::JobQueues;
use gerdt_types::tables::{Batches, Table};
use gerdt_types::{Amount, Batch, BatchSpec, JobId, KeyRange};
use std::collections::VecDeque;

/// The rank and the index of a queued job. The default precedes every job.
pub type QueuePosition = (QueueRank, u32);

const END_POSITION: QueuePosition = ((u8::MAX, 0, 0), 0);

pub(super) fn get_job_id(((_, batch, _), index): QueuePosition) -> JobId {
    JobId { batch, index }
}

/// What the searches of one queue share.
pub(super) struct SearchLimits {
    /// The further leases of failed jobs in this block, for untrusted and for trusted accounts.
    pub retry_quotas: [usize; 2],
    /// The largest funds of a fit executor whose balance was too low for a job.
    pub max_funds: Amount,
}

pub(super) enum SearchResult {
    Found(QueuePosition, Box<JobEntry>),
    /// The search has reached its length.
    Stopped,
    /// It has reached the end of the queue.
    Ended,
}

/// The queued jobs of one class, priority and batch.
struct Section {
    /// No job of the section precedes it.
    start: QueuePosition,
    batch: BatchSpec,
    /// The jobs that the batch has yet to add.
    missing_count: usize,
    rows: KeyRange,
    /// The jobs before `rows`, each with its bond once that has been read.
    jobs: VecDeque<(QueuePosition, Amount)>,
}

/// The part of a queue from `start` on that one block has read.
pub(super) struct Search {
    id: ShareId,
    start: QueuePosition,
    /// The first position that a worker without a lease has not reached.
    stop: Option<QueuePosition>,
    /// The jobs and batches that one worker passes over.
    length: usize,
    /// Those that all workers have read in vain. Beyond twice that length, the first ends a search.
    read_count: usize,
    rows: KeyRange,
    sections: Vec<Section>,
}

impl Section {
    fn get_job(
        &mut self,
        ledger: &Ledger,
        index: usize,
    ) -> Result<Option<(QueuePosition, Amount)>> {
        while index >= self.jobs.len()
            && let Some((((_, rank), page_index), bitmap)) =
                ledger.take_row::<JobQueues>(&mut self.rows)?
        {
            let positions = bitmap.list_indexes(page_index).map(|index| (rank, index));
            let positions = positions.filter(|position| *position >= self.start);
            self.jobs.extend(positions.map(|position| (position, Amount::ZERO)));
        }
        Ok(self.jobs.get(index).copied())
    }

    /// A verifier's own executors would count as both parties.
    fn accepts_worker(&self, pool: Pool, offer: &Offer, retry_quota: usize) -> bool {
        let is_verifier = pool == Pool::Executors && self.batch.verifiers.contains(&offer.account);
        let ((class, ..), _) = self.start;
        offer.machine_version >= self.batch.machine_version
            && (!is_verifier || is_planted!(VerifierExecutes))
            && (offer.is_trusted || !QueueClass::Backup.has_rank(class))
            && (!offer.is_excluded
                || (QueueClass::Unserved.has_rank(class) && self.batch.verifiers.is_empty()))
            && (retry_quota > 0 || !QueueClass::Retry.has_rank(class))
    }
}

impl Search {
    pub fn new(id: ShareId, start: QueuePosition, length: usize) -> Self {
        let mut rows = JobQueues::get_prefix_range(&id);
        rows.start = JobQueues::encode_key(&((id, start.0), start.1 / PAGE_JOB_COUNT));
        Self { id, start, stop: None, length, read_count: 0, rows, sections: Vec::new() }
    }

    /// Returns where the next block's search starts. It stays while every worker finds a job.
    pub fn get_next_position(&self) -> QueuePosition {
        match self.stop {
            Some(END_POSITION) => QueuePosition::default(),
            stop => stop.unwrap_or(self.start),
        }
    }

    /// Returns whether the section `index` exists, reading it if it is the next one.
    fn load_section(&mut self, ledger: &Ledger, index: usize) -> Result<bool> {
        if index == self.sections.len()
            && let Some((key @ ((_, rank @ (class, batch, _)), _), _)) =
                ledger.take_row::<JobQueues>(&mut self.rows)?
        {
            let mut rows = JobQueues::get_prefix_range(&(self.id, class, batch));
            rows.start = JobQueues::encode_key(&key);
            self.rows.start = rows.end.clone().expect("a table's identifier is below 255");
            let Batch { spec: batch, added_count, .. } =
                ledger.get_existing_row::<Batches>(&batch)?;
            let missing_count = batch.job_count.saturating_sub(added_count) as usize;
            self.read_count += 1;
            let start = self.start.max((rank, 0));
            self.sections.push(Section {
                start,
                batch,
                missing_count,
                rows,
                jobs: VecDeque::new(),
            });
        }
        Ok(index < self.sections.len())
    }

    pub fn find_first_position(&mut self, ledger: &Ledger) -> Result<Option<QueuePosition>> {
        while self.load_section(ledger, 0)? {
            match self.sections[0].get_job(ledger, 0)? {
                Some((position, _)) => return Ok(Some(position)),
                None => drop(self.sections.remove(0)),
            }
        }
        Ok(None)
    }

    /// Returns whether the first section has `count` jobs, with those that its batch has yet to add.
    pub fn has_jobs(&mut self, ledger: &Ledger, count: usize) -> Result<bool> {
        let Some(section) = self.sections.first_mut() else { return Ok(false) };
        // While a batch streams in, each block would otherwise lease its last jobs singly.
        let missing_count =
            if ledger.version.counts_missing_jobs() { section.missing_count } else { 0 };
        Ok(missing_count >= count || section.get_job(ledger, count - missing_count - 1)?.is_some())
    }

    pub fn remove_first_job(&mut self) {
        self.sections[0].jobs.pop_front();
    }

    /// Removes the job at `position`, which has left the queue, if this search has read it.
    pub fn forget_job(&mut self, position: QueuePosition) {
        let count = self.sections.partition_point(|section| section.start <= position);
        if let Some(Section { jobs, .. }) = self.sections[..count].last_mut()
            && let Ok(index) = jobs.binary_search_by_key(&position, |job| job.0)
        {
            jobs.remove(index);
        }
    }

    /// Finds the first job that `offer` can take.
    pub fn take_job(
        &mut self,
        ledger: &Ledger,
        offer: &Offer,
        limits: &mut SearchLimits,
    ) -> Result<SearchResult> {
        let (mut section_index, mut index, pool) = (0, 0, self.id.0);
        let (max_read_count, mut stop) = (self.read_count.max(2 * self.length), self.start);
        let quota = &mut limits.retry_quotas[usize::from(offer.is_trusted)];
        for _ in 0..self.length {
            if self.read_count > max_read_count {
                break;
            } else if !self.load_section(ledger, section_index)? {
                stop = END_POSITION;
                break;
            }
            let section = &mut self.sections[section_index];
            let is_open = section.accepts_worker(pool, offer, *quota);
            let next = if is_open { section.get_job(ledger, index)? } else { None };
            let Some((position, mut bond)) = next else {
                let ((class, batch, _), _) = section.start;
                (section_index, index, stop) = (section_index + 1, 0, ((class, batch + 1, 0), 0));
                continue;
            };
            if bond <= offer.balance {
                let job = ledger.load_job(get_job_id(position))?;
                let schedule = &job.state.schedule;
                let run = &schedule.runs[schedule.find_run_index(pool).expect("it is queued")];
                let quota_count = usize::from(run.failure_count > 0);
                bond = job.state.terms.bond;
                section.jobs[index].1 = bond;
                if bond <= offer.balance
                    && quota_count <= *quota
                    && offer.loan.is_none_or(|loan| ledger.may_take_loan(loan, &job, run))
                    && schedule.find_worker_lease(offer.worker).is_none()
                    && run.list_active_leases().all(|held| held.lease.account != offer.account)
                    && (pool != Pool::Executors || !ledger.has_claimed(&job, offer.account)?)
                {
                    *quota -= quota_count;
                    return Ok(SearchResult::Found(position, job));
                }
                self.read_count += 1;
            }
            if bond > offer.balance {
                limits.max_funds = limits.max_funds.max(offer.funds);
            }
            (index, stop) = (index + 1, (position.0, position.1 + 1));
        }
        self.stop = Some(self.stop.map_or(stop, |other| other.min(stop)));
        Ok(if stop == END_POSITION { SearchResult::Ended } else { SearchResult::Stopped })
    }
}
