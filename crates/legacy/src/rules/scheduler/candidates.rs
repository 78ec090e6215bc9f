//! Finds the worker for each job of one share in one block (S1, S2, S4).
//!
//! A worker that cannot take one job may take the next, so the passed ones stay in memory. The index
//! is then read once, however many jobs and batches the block passes over.

use super::cursors::{RankCursor, WorkerPosition};
use super::index::{BUSY_RANK, ShareId};
use super::matching::{MAX_CANDIDATE_COUNT, Matching};
use crate::rules::job::{JobEntry, JobState};
use crate::rules::ledger::{Ledger, Result, is_planted};
use crate::types::tables::{WorkerStates, Workers};
use crate::types::{AccountId, Amount, BatchNumber, Height, WorkerId};
use std::collections::BTreeSet;

/// A worker as it was last read. Within a block its position only grows and its balance only falls.
#[derive(Clone, Copy, PartialEq)]
pub struct Candidate {
    position: WorkerPosition,
    pub account: AccountId,
    pub last_lease_height: Height,
    /// Whether it has an idle core or is within its prefetch window.
    is_ready: bool,
    pub machine_version: u32,
    /// What a lease can lock now. Zero for a watcher.
    balance: Amount,
}

/// A run that awaits a worker.
#[derive(Clone, Copy)]
pub struct QueuedRun<'j> {
    pub job: &'j JobEntry,
    pub index: usize,
}

/// What the passed workers offer to the jobs of one batch.
#[derive(Clone, Copy, Default)]
pub struct Offer {
    /// Whether any is ready, even if it is unfit for this batch.
    pub has_ready_worker: bool,
    /// The largest balance among the fit and ready ones.
    pub max_balance: Option<Amount>,
    /// The largest funds among the fit ones.
    max_funds: Option<Amount>,
}

/// Whether an executor will take a job that none can take now.
#[derive(PartialEq)]
pub enum Availability {
    /// One can once it is free and its bonds have returned.
    Later,
    /// Some are fit for the job's batch, but none can fund or claim the job.
    Never,
    /// None is fit for its batch, or none within the skip budget.
    Absent,
}

pub struct Candidates {
    ranks: RankCursor,
    /// The workers before `ranks`, with the funds of their accounts.
    passed: Vec<(Candidate, Amount)>,
    passed_ids: BTreeSet<WorkerId>,
    /// Derived from `passed`, so that most jobs need not search it.
    offer: Option<(BatchNumber, Offer)>,
    /// The accounts that are known to have claimed the current job.
    claimants: BTreeSet<AccountId>,
    /// Whether the skip budget has ended a search.
    pub is_exhausted: bool,
}

impl JobState {
    /// A worker is fit for all of a batch's jobs or for none. A verifier's own executors would count
    /// as both parties (S1).
    pub fn is_fit_worker(&self, run_index: usize, account: AccountId, version: u32) -> bool {
        version >= self.get_schedule().machine_version
            && (run_index > 0 || !self.is_verifier(account) || is_planted!(VerifierExecutes))
    }
}

impl Ledger<'_> {
    /// Returns whether the worker `id` has a task of `job` already, or cannot claim it again (C4).
    pub fn is_excluded(
        &self,
        job: &JobEntry,
        run_index: usize,
        (id, account): (WorkerId, AccountId),
    ) -> Result<bool> {
        // A released run outlasts its watcher's registration, whose key can then join another pool.
        let has_run = self.protocol_version >= 5
            && job.state.runs.iter().any(|run| run.stage.get_worker() == Some(id));
        Ok(has_run
            || job.state.list_late_leases().iter().any(|late| late.lease.worker == id)
            || (run_index == 0 && self.has_claimed(job, account)?))
    }

    fn load_candidate(&self, id: WorkerId, run: QueuedRun) -> Result<Candidate> {
        let worker = self.get_existing_row::<Workers>(&id)?;
        let state = self.get_existing_row::<WorkerStates>(&id)?;
        let rank = self.compute_worker_rank(&worker, &state).unwrap_or(BUSY_RANK);
        Ok(Candidate {
            position: (rank, id),
            account: worker.account,
            last_lease_height: worker.last_lease_height,
            is_ready: rank.0 <= self.rules.compute_prefetch_ms(),
            machine_version: state.machine_version,
            balance: match run.index {
                0 => self.get_unreserved_balance(&worker.account)?,
                _ => Amount::ZERO,
            },
        })
    }
}

impl Candidate {
    pub fn get_id(&self) -> WorkerId {
        self.position.1
    }

    pub fn get_wait_ms(&self) -> u64 {
        self.position.0.0
    }
}

impl QueuedRun<'_> {
    /// Only an executor's lease locks a bond.
    fn get_bond(self) -> Amount {
        if self.index == 0 { self.job.state.terms.bond } else { Amount::ZERO }
    }

    fn is_fit(self, worker: &Candidate) -> bool {
        self.job.state.is_fit_worker(self.index, worker.account, worker.machine_version)
    }

    fn is_excluded(self, ledger: &Ledger, worker: &Candidate) -> Result<bool> {
        ledger.is_excluded(self.job, self.index, (worker.get_id(), worker.account))
    }

    /// Returns whether `worker` ranks behind `start`, and is fit, ready and funded.
    fn accepts_now(self, worker: &Candidate, start: Option<WorkerPosition>) -> bool {
        worker.is_ready
            && worker.balance >= self.get_bond()
            && Some(worker.position) > start
            && self.is_fit(worker)
    }

    fn accepts_later(self, ledger: &Ledger, (worker, funds): &(Candidate, Amount)) -> Result<bool> {
        Ok(*funds >= self.get_bond() && self.is_fit(worker) && !self.is_excluded(ledger, worker)?)
    }
}

impl Offer {
    fn add_worker(&mut self, run: QueuedRun, (worker, funds): &(Candidate, Amount)) {
        self.has_ready_worker |= worker.is_ready;
        if run.is_fit(worker) {
            self.max_balance = self.max_balance.max(worker.is_ready.then_some(worker.balance));
            self.max_funds = self.max_funds.max(Some(*funds));
        }
    }
}

impl Candidates {
    pub fn new(ledger: &Ledger, id: ShareId) -> Result<Self> {
        let (ranks, passed, passed_ids) = (RankCursor::new(ledger, id)?, vec![], BTreeSet::new());
        Ok(Self {
            ranks,
            passed,
            passed_ids,
            offer: None,
            claimants: BTreeSet::new(),
            is_exhausted: false,
        })
    }

    pub fn is_default_owner(&self) -> bool {
        self.ranks.is_default_owner
    }

    pub fn get_offer(&mut self, run: QueuedRun) -> &mut Offer {
        self.offer.take_if(|(batch, _)| *batch != run.job.id.batch);
        let (_, offer) = self.offer.get_or_insert_with(|| {
            let mut offer = Offer::default();
            self.passed.iter().for_each(|entry| offer.add_worker(run, entry));
            (run.job.id.batch, offer)
        });
        offer
    }

    /// Returns the first worker that can take `run` now, preferably of an account that has not
    /// failed it. Without one, every ready worker has been passed.
    pub fn find_worker(
        &mut self,
        matching: &mut Matching,
        run: QueuedRun,
    ) -> Result<Option<Candidate>> {
        let (mut start, mut fallbacks) = (None, Vec::new());
        self.claimants.clear();
        while fallbacks.len() < MAX_CANDIDATE_COUNT
            && let Some(worker) = self.find_next_worker(matching, run, start)?
        {
            start = Some(worker.position);
            if run.is_excluded(matching.ledger, &worker)? {
                let has_claimed =
                    run.index == 0 && matching.ledger.has_claimed(run.job, worker.account)?;
                self.claimants.extend(has_claimed.then_some(worker.account));
                continue;
            } else if run.index > 0 || run.job.find_lease(worker.account).is_none() {
                return Ok(Some(worker));
            }
            fallbacks.push(worker);
        }
        Ok(fallbacks.first().copied())
    }

    /// Judges a `run` for which [`Self::find_worker`] has found no executor.
    pub fn find_availability(
        &mut self,
        matching: &mut Matching,
        run: QueuedRun,
    ) -> Result<Availability> {
        if self.get_offer(run).max_funds >= Some(run.get_bond()) {
            for entry in
                self.passed.iter().filter(|entry| !self.claimants.contains(&entry.0.account))
            {
                if run.accepts_later(matching.ledger, entry)? {
                    return Ok(Availability::Later);
                }
            }
        }
        while !self.is_exhausted
            && let Some(((_, id), range_index)) = self.peek_new_worker(matching.ledger)?
        {
            let worker = matching.ledger.load_candidate(id, run)?;
            let entry = (worker, matching.ledger.get_lease_funds(&worker.account)?);
            if run.accepts_later(matching.ledger, &entry)? {
                return Ok(Availability::Later);
            }
            self.pass_worker(matching, run, entry, range_index)?;
        }
        // Anyone can register unfit executors, so the verifier must not wait for a fit one.
        let max_funds = self.get_offer(run).max_funds;
        Ok(match max_funds {
            Some(_) if !self.is_exhausted => Availability::Never,
            _ => Availability::Absent,
        })
    }

    /// Returns the first worker behind `start` that `run` accepts now.
    fn find_next_worker(
        &mut self,
        matching: &mut Matching,
        run: QueuedRun,
        start: Option<WorkerPosition>,
    ) -> Result<Option<Candidate>> {
        let passed = self.find_passed_worker(matching.ledger, run, start)?;
        while let Some((position @ (rank, id), range_index)) =
            self.peek_new_worker(matching.ledger)?
            && rank.0 <= matching.ledger.rules.compute_prefetch_ms()
            && passed.is_none_or(|passed| position < passed.position)
        {
            let worker = matching.ledger.load_candidate(id, run)?;
            if run.accepts_now(&worker, start) {
                return Ok(Some(worker));
            }
            let entry = (worker, matching.ledger.get_lease_funds(&worker.account)?);
            if !self.pass_worker(matching, run, entry, range_index)? {
                break;
            }
        }
        Ok(passed)
    }

    fn find_passed_worker(
        &mut self,
        ledger: &Ledger,
        run: QueuedRun,
        start: Option<WorkerPosition>,
    ) -> Result<Option<Candidate>> {
        while self.get_offer(run).max_balance >= Some(run.get_bond()) {
            let workers = self.passed.iter_mut().map(|(worker, _)| worker);
            let accepted = workers.filter(|worker| {
                run.accepts_now(worker, start) && !self.claimants.contains(&worker.account)
            });
            let Some(stored) = accepted.min_by_key(|worker| worker.position) else { break };
            let current = ledger.load_candidate(stored.get_id(), run)?;
            if std::mem::replace(stored, current) == current {
                return Ok(Some(current));
            }
            for (worker, _) in &mut self.passed {
                if worker.account == current.account {
                    worker.balance = current.balance;
                }
            }
            self.offer = None;
        }
        Ok(None)
    }

    /// A lease can move a passed worker ahead of the cursor again.
    fn peek_new_worker(&mut self, ledger: &Ledger) -> Result<Option<(WorkerPosition, usize)>> {
        loop {
            match self.ranks.peek_worker(ledger)? {
                Some(((_, id), index)) if self.passed_ids.contains(&id) => {
                    self.ranks.skip_worker(index)
                }
                first => return Ok(first),
            }
        }
    }

    /// Moves the cursor's first worker into memory. Returns false if the skip budget forbids that.
    fn pass_worker(
        &mut self,
        matching: &mut Matching,
        run: QueuedRun,
        entry: (Candidate, Amount),
        range_index: usize,
    ) -> Result<bool> {
        if !matching.record_skip(entry.0.get_id(), self.is_default_owner())? {
            self.is_exhausted = true;
            return Ok(false);
        }
        self.ranks.skip_worker(range_index);
        self.get_offer(run).add_worker(run, &entry);
        self.passed_ids.insert(entry.0.get_id());
        self.passed.push(entry);
        Ok(true)
    }
}
