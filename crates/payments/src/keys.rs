//! The attempts at one key: what the key is owed, and what runs have instructed.

use crate::{
    BankState, BankStatus, BatchHistory, EventHistory, JobFacts, JobOutcome, Question, RecordedRun,
    event::find_correction, history::JobDecision,
};
use gerdt_types::{Amount, BatchNumber, Hash, PaidKey, RunPayment};
use hashbrown::HashMap;
use rayon::prelude::*;
use std::ops::Index;

/// The jobs of one event that have the same normalized id, in order of batch.
pub(crate) struct Key<'a> {
    pub attempts: Vec<Attempt<'a>>,
    /// What is left of its policy's aggregate limit, while a run is planned.
    pub remaining_limit: Option<Amount>,
}

/// One job of a key.
pub(crate) struct Attempt<'a> {
    pub batch: BatchNumber,
    pub job: &'a JobFacts,
    /// The correction that its batch is, or repeats.
    pub version: Option<BatchNumber>,
    pub decision: JobDecision,
    /// Its batch is aborted, and no later release covers it.
    pub lacks_release: bool,
    /// Oldest first.
    pub instructions: Vec<Instruction<'a>>,
}

/// A payment of a run.
#[derive(Clone, Copy)]
pub(crate) struct Instruction<'a> {
    /// Absent in the run that is being planned.
    pub run: Option<&'a RecordedRun>,
    pub payment: RunPayment,
    pub state: BankState<'a>,
}

/// The keys of the jobs of the batch in question.
pub(crate) struct Keys<'a> {
    batch: &'a BatchHistory,
    /// In order of their first job.
    pub rows: Vec<Key<'a>>,
    /// By position among the batch's jobs, that in `rows`.
    pub row_indexes: Vec<usize>,
}

impl<'a> Index<&JobFacts> for Keys<'a> {
    type Output = Key<'a>;

    fn index(&self, job: &JobFacts) -> &Key<'a> {
        let position = self.batch.find_position(job.index).expect("the job is of the batch");
        &self.rows[self.row_indexes[position]]
    }
}

pub(crate) fn collect_keys(history: &EventHistory) -> Keys<'_> {
    let own_batch = history.get_batch();
    let mut ids = HashMap::with_capacity(own_batch.jobs.len());
    let row_indexes = Vec::from_iter(own_batch.jobs.iter().map(|job| {
        let row_count = ids.len();
        *ids.entry(&*job.normalized_id).or_insert(row_count)
    }));
    let create_key = |_| Key { attempts: Vec::with_capacity(1), remaining_limit: None };
    let mut rows: Vec<_> = (0..ids.len()).into_par_iter().map(create_key).collect();
    let find_row = |number, position: usize, job: &JobFacts| match number == history.number {
        true => Some(row_indexes[position]),
        false => ids.get(&*job.normalized_id).copied(),
    };
    let mut runs = Vec::new();
    for (&number, batch) in &history.batches {
        let version = find_correction(&history.batches, number);
        for (position, job) in batch.jobs.iter().enumerate() {
            let Some(row) = find_row(number, position, job) else { continue };
            let decision = batch.get_decision(job);
            rows[row].attempts.reserve_exact(1);
            rows[row].attempts.push(Attempt {
                batch: number,
                job,
                version,
                decision,
                lacks_release: batch.is_aborted && !decision.allows_abort,
                instructions: Vec::new(),
            });
        }
        runs.extend(batch.runs.iter().map(|run| (number, batch, run)));
    }
    runs.sort_by_key(|(_, _, run)| run.sequence);
    for (number, batch, run) in runs {
        for (&payment, state) in run.payments.iter().zip(run.list_bank_states()) {
            if let Some(position) = batch.find_position(payment.job_index)
                && let Some(row) = find_row(number, position, &batch.jobs[position])
            {
                rows[row].add_instruction(number, Instruction { run: Some(run), payment, state });
            }
        }
    }
    Keys { batch: own_batch, rows, row_indexes }
}

impl Attempt<'_> {
    /// Omits what is rejected, returned, recovered or cancelled.
    pub fn sum_instructed(&self) -> Amount {
        let rows = self.instructions.iter();
        let amounts = rows.map(|row| row.state.compute_instructed(row.payment.amount).0);
        Amount(amounts.fold(0, u64::saturating_add))
    }

    pub fn is_paid(&self) -> bool {
        self.sum_instructed() > Amount::ZERO
    }

    /// Whether the owner has released it as a duplicate, so that it is paid on top of its key.
    pub fn is_additional(&self) -> bool {
        self.instructions.iter().any(|row| row.payment.is_additional)
    }

    /// An abort withdraws a job that is neither paid nor released.
    pub fn is_withdrawn(&self) -> bool {
        !self.is_paid() && (self.lacks_release || self.job.outcome == JobOutcome::Aborted)
    }

    /// An unchecked failure or zero may be a lie, like any other outcome.
    pub fn is_accepted(&self) -> bool {
        matches!(self.job.outcome, JobOutcome::Settled { is_verified, .. }
            if is_verified || self.decision.allows_unverified || self.is_paid())
    }

    /// Whether its payout, which may be zero, states what its key is owed.
    pub fn is_result(&self) -> bool {
        let stands = self.is_paid() || !(self.is_withdrawn() || self.decision.is_held);
        self.job.has_payout() && self.is_accepted() && stands && !self.is_additional()
    }

    /// Results agree if this is equal. Any two zeros do.
    fn get_statement(&self) -> Option<(&str, Hash, Amount)> {
        let payout = self.job.get_payout();
        (payout > Amount::ZERO).then_some((&self.job.beneficiary, self.job.reading, payout))
    }
}

impl<'a> Key<'a> {
    pub fn get_attempt(&self, batch: BatchNumber, index: u32) -> &Attempt<'a> {
        let attempt = self.attempts.iter().find(|row| (row.batch, row.job.index) == (batch, index));
        attempt.expect("a key has each job with its id")
    }

    pub fn add_instruction(&mut self, batch: BatchNumber, mut instruction: Instruction<'a>) {
        // A declaration may have moved the payment that this one was added to.
        instruction.payment.is_additional &=
            self.attempts.iter().any(|row| !row.instructions.is_empty());
        let id = (batch, instruction.payment.job_index);
        for attempt in self.attempts.iter_mut().filter(|row| (row.batch, row.job.index) == id) {
            attempt.instructions.reserve_exact(1);
            attempt.instructions.push(instruction);
        }
    }

    /// Returns the newest statement of its policy. A retry or correction without one inherits it.
    pub fn find_policy(&self) -> Option<(PaidKey, Amount)> {
        let attempts = self.attempts.iter().filter(|row| row.job.policy.is_some());
        attempts.max_by_key(|row| (!row.is_withdrawn(), row.version))?.job.policy
    }

    /// Returns the newest correction that has the key. Only its attempts can be paid.
    pub fn get_version(&self) -> Option<BatchNumber> {
        self.attempts.iter().filter(|row| !row.is_withdrawn()).filter_map(|row| row.version).max()
    }

    /// Returns the newest result, which states what is owed and to whom.
    pub fn find_owed(&self) -> Option<&Attempt<'a>> {
        let results = self.attempts.iter().filter(|row| row.is_result());
        results.max_by_key(|row| (row.version, row.is_paid()))
    }

    /// Returns the newest attempt that is paid.
    pub fn find_payer(&self) -> Option<&Attempt<'a>> {
        self.attempts.iter().rfind(|row| row.is_paid())
    }

    /// Returns the instructions to `beneficiary` that count towards what the key is owed.
    pub fn sum_instructed(&self, beneficiary: &str) -> Amount {
        let rows = self.attempts.iter().filter(|row| row.job.beneficiary == beneficiary);
        let amounts = rows.filter(|row| !row.is_additional()).map(|row| row.sum_instructed().0);
        Amount(amounts.fold(0, u64::saturating_add))
    }

    /// Returns what `beneficiary` has been sent beyond what it is owed.
    pub fn compute_recoverable(&self, beneficiary: &str) -> Amount {
        let owed = self.find_owed().filter(|row| row.job.beneficiary == beneficiary);
        let owed = owed.map_or(Amount::ZERO, |row| row.job.get_payout());
        Amount(self.sum_instructed(beneficiary).0.saturating_sub(owed.0))
    }

    /// Returns whether a payment of `attempt` is on top of what the key is owed.
    pub fn is_additional(&self, attempt: &Attempt) -> bool {
        let is_paid_copy = |row: &Attempt| row.version == attempt.version && row.is_paid();
        attempt.is_additional()
            || (attempt.decision.allows_duplicate
                && !attempt.is_paid()
                && self.attempts.iter().any(is_paid_copy))
    }

    /// Returns what a run can pay for `attempt`.
    pub fn compute_due(&self, attempt: &Attempt) -> Amount {
        self.compute_shortfall(attempt).min(self.remaining_limit.unwrap_or(Amount(u64::MAX)))
    }

    /// Returns the payout of `attempt`, less what has been instructed.
    pub fn compute_shortfall(&self, attempt: &Attempt) -> Amount {
        let instructed = match self.is_additional(attempt) {
            true => attempt.sum_instructed(),
            false => self.sum_instructed(&attempt.job.beneficiary),
        };
        Amount(attempt.job.get_payout().0.saturating_sub(instructed.0))
    }

    /// Returns whether only the owner can say if one of its payments is paid.
    pub fn has_conflict(&self) -> bool {
        let mut instructions = self.attempts.iter().flat_map(|row| &row.instructions);
        instructions.any(|row| row.state.status == BankStatus::Conflict)
    }

    /// Returns whether the owner holds the key's newest version, or it has a result that is paid.
    pub fn is_closed(&self) -> bool {
        let version = self.get_version();
        self.attempts.iter().filter(|row| row.version == version).any(|row| {
            row.decision.is_held || (row.is_result() && self.compute_due(row) == Amount::ZERO)
        })
    }

    /// Returns the attempt whose hold covers `attempt`. A hold covers every job of its key, apart
    /// from those that are released after it.
    pub fn find_hold(&self, attempt: &Attempt) -> Option<&Attempt<'a>> {
        let holds = self.attempts.iter().filter(|row| row.decision.is_held);
        holds
            .filter(|row| row.decision.sequence >= attempt.decision.sequence)
            .min_by_key(|row| row.batch != attempt.batch)
    }

    /// Returns the question that another attempt raises about the unpaid result `attempt`.
    pub fn find_contradiction(&self, attempt: &Attempt) -> Option<(Question, BatchNumber)> {
        let mut peers =
            self.attempts.iter().filter(|row| row.version == attempt.version && row.is_result());
        let (statement, beneficiary) = (attempt.get_statement(), &attempt.job.beneficiary);
        if peers.clone().any(|row| row.is_paid() && row.get_statement() == statement) {
            return None;
        }
        if let Some(peer) = peers.find(|row| row.get_statement() != statement) {
            return Some(match peer.job.beneficiary == *beneficiary {
                true => (Question::ChangedReading, peer.batch),
                false => (Question::ChangedBeneficiary, peer.batch),
            });
        }
        let is_new_payee = statement.is_some() && self.sum_instructed(beneficiary) == Amount::ZERO;
        let payer = self.find_payer().filter(|_| is_new_payee)?;
        Some((Question::ChangedBeneficiary, payer.batch))
    }

    /// Returns whether a job of an earlier batch has the beneficiary, reading and limit of `attempt`.
    pub fn has_earlier_copy(&self, attempt: &Attempt) -> bool {
        let Attempt { batch, job, .. } = *attempt;
        self.attempts.iter().filter(|row| row.batch < batch).any(
            |Attempt { job: other, .. }| {
                (&other.beneficiary, other.reading, other.limit)
                    == (&job.beneficiary, job.reading, job.limit)
            },
        )
    }
}
