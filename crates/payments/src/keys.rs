//! The attempts at one key, and the facts that the log gives each. `balance` and `questions` judge them.

use crate::{
    BankState, BankStatus, BatchHistory, EventHistory, JobFacts, JobOutcome, PaidPolicy,
    PaymentLocator, RecordedRun, RunState,
    event::{find_past_event, list_corrections, list_past_corrections},
    history::JobDecision,
    list_lineage,
};
use gerdt_types::{Amount, BatchNumber, JobId, PaidKey, PaymentSequence, RunPayment, normalize_id};
use hashbrown::HashMap;
use rayon::prelude::*;
use std::{cmp::Reverse, ops::Index};

/// The jobs of one event that have the same normalized id, in order of batch.
pub(crate) struct Key<'a> {
    pub attempts: Vec<Attempt<'a>>,
}

/// One job of a key.
pub(crate) struct Attempt<'a> {
    pub batch: BatchNumber,
    pub job: &'a JobFacts,
    /// The position of the key's first attempt with the same normalized beneficiary.
    pub payee: usize,
    /// The nearest correction that has the key, and that its batch is or repeats.
    pub version: Option<BatchNumber>,
    pub role: Role,
    pub decision: JobDecision,
    /// Its batch is aborted, and no later release covers it.
    pub lacks_release: bool,
    /// A run has paid or observed its result, which no hold, abort or return then withdraws.
    pub is_applied: bool,
    /// The correction whose result it would undo, only because its batch was declared a correction afterwards.
    pub reverted_batch: Option<BatchNumber>,
    /// It is a correction that replaces nothing until the owner answers for its beneficiary or `reverted_batch`.
    pub lacks_answer: bool,
    /// The key and the aggregate limit of its own row, or else those that it inherits.
    pub policy: Option<(PaidKey, Amount)>,
    /// If present, it inherits only this policy.
    pub paid_policy: Option<&'a PaidPolicy>,
    /// What is left of that limit, while a run is planned.
    pub remaining_limit: Option<Amount>,
    /// Oldest first.
    pub instructions: Vec<Instruction<'a>>,
}

/// How an attempt's payout enters what its key is owed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// A newer result replaces it.
    Ordinary,
    /// It was paid or released beside another beneficiary, so only a newer result of its own beneficiary replaces it.
    FurtherPayee,
    /// It is released on top of a payment to the same beneficiary.
    Extra,
}

/// A payment of a run.
#[derive(Clone, Copy)]
pub(crate) struct Instruction<'a> {
    /// With the position in it. Absent in the run that is being planned.
    pub run: Option<(&'a RecordedRun, usize)>,
    pub payment: RunPayment,
    pub state: BankState<'a>,
    /// The part that a late booking or a correction has put beyond its aggregate limit.
    pub limit_excess: Amount,
}

/// The keys of the jobs of the batch in question.
pub(crate) struct Keys<'a> {
    batch: &'a BatchHistory,
    /// In order of their first job.
    pub rows: Vec<Key<'a>>,
    /// By position among the batch's jobs, that in `rows`.
    pub row_indexes: Vec<usize>,
}

/// By a run and its last change at some time, what was instructed then of each of its payments.
type PastStates = HashMap<(PaymentSequence, PaymentSequence), Vec<Amount>>;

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
    let create_key = |_| Key { attempts: Vec::with_capacity(1) };
    let mut rows: Vec<_> = (0..ids.len()).into_par_iter().map(create_key).collect();
    let find_row = |number, position: usize, job: &JobFacts| match number == history.number {
        true => Some(row_indexes[position]),
        false => ids.get(&*job.normalized_id).copied(),
    };
    let (mut runs, mut lineages) = (Vec::new(), HashMap::new());
    for (&number, batch) in &history.batches {
        for (position, job) in batch.jobs.iter().enumerate() {
            if let Some(row) = find_row(number, position, job) {
                rows[row].add_attempt(number, batch, job);
            }
        }
        runs.extend(batch.runs.iter().map(|run| (number, batch, run)));
        let last_batch = list_lineage(&history.batches, number).max().unwrap_or(number);
        lineages.insert(number, (list_corrections(&history.batches, number), last_batch));
    }
    runs.sort_by_key(|(_, _, run)| run.sequence);
    for (number, batch, run) in runs {
        let payments = run.payments.iter().zip(run.list_bank_states()).enumerate();
        for (run_position, (&payment, state)) in payments {
            if let Some(position) = batch.find_position(payment.job_index)
                && let Some(row) = find_row(number, position, &batch.jobs[position])
            {
                let locator = (JobId { batch: number, index: payment.job_index }, run.sequence);
                let limit_excess =
                    history.limit_excesses.get(&locator).copied().unwrap_or_default();
                let run = Some((run, run_position));
                rows[row]
                    .add_instruction(number, Instruction { run, payment, state, limit_excess });
            }
        }
    }
    let mut past_states = PastStates::new();
    for key in &mut rows {
        key.mark_observed(history);
        key.assign_versions(&lineages);
        key.assign_roles(history, &mut past_states);
        key.mark_unanswered(history);
    }
    Keys { batch: own_batch, rows, row_indexes }
}

impl Instruction<'_> {
    /// Omits what is rejected, returned, recovered or cancelled.
    pub fn compute_instructed(&self) -> Amount {
        self.state.compute_instructed(self.payment.amount)
    }

    /// Whether its run has no file yet.
    pub fn lacks_approval(&self) -> bool {
        self.state.status == BankStatus::Unanswered
            && self.run.is_some_and(|(run, _)| run.get_state() == RunState::NeedsApproval)
    }

    fn is_migrated(&self) -> bool {
        self.run.is_some_and(|(run, _)| run.is_migrated)
    }

    pub fn get_sequence(&self) -> PaymentSequence {
        self.run.map_or(PaymentSequence::MAX, |(run, _)| run.sequence)
    }

    /// Whether it counted as instructed just before the entry `sequence`.
    fn was_instructed(&self, sequence: PaymentSequence, past_states: &mut PastStates) -> bool {
        let Some((run, position)) = self.run.filter(|(run, _)| run.sequence < sequence) else {
            return false;
        };
        let last_change = run.find_last_change(sequence);
        let amounts = past_states.entry((run.sequence, last_change));
        amounts.or_insert_with(|| run.list_past_amounts(last_change))[position] > Amount::ZERO
    }
}

impl<'a> Attempt<'a> {
    pub fn sum_instructed(&self) -> Amount {
        sum_amounts(self.instructions.iter().map(Instruction::compute_instructed))
    }

    pub fn locate_payment(&self, instruction: &Instruction) -> PaymentLocator {
        (JobId { batch: self.batch, index: self.job.index }, instruction.get_sequence())
    }

    pub fn is_paid(&self) -> bool {
        self.sum_instructed() > Amount::ZERO
    }

    /// Whether a run that has no file yet pays it.
    pub fn lacks_approval(&self) -> bool {
        self.instructions.iter().any(Instruction::lacks_approval)
    }

    /// Includes the rejected and returned ones.
    pub fn list_uncancelled(&self) -> impl Iterator<Item = &Instruction<'a>> {
        self.instructions.iter().filter(|row| row.state.status != BankStatus::Cancelled)
    }

    pub fn has_instruction(&self) -> bool {
        self.list_uncancelled().next().is_some()
    }

    /// An abort withdraws a job that is neither applied nor released.
    pub fn is_withdrawn(&self) -> bool {
        !self.is_applied && (self.lacks_release || self.job.outcome == JobOutcome::Aborted)
    }

    /// Whether the owner holds it, which chooses another result of its version unless it is paid.
    pub fn is_declined(&self) -> bool {
        self.decision.is_held && !self.is_paid()
    }

    /// An unchecked failure or zero may be a lie, like any other outcome.
    pub fn is_accepted(&self) -> bool {
        matches!(self.job.outcome, JobOutcome::Settled { is_verified, .. }
            if is_verified || self.decision.allows_unverified || self.is_paid())
    }

    /// Whether its payout, which may be zero, states what its beneficiary is owed.
    pub fn is_result(&self) -> bool {
        let is_current = self.is_accepted() && !self.is_withdrawn() && !self.decision.is_held;
        self.job.has_payout() && (self.is_applied || is_current)
    }

    /// Whether `other` is another attempt of its version and beneficiary.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        !std::ptr::eq(self, other) && (self.version, self.payee) == (other.version, other.payee)
    }

    fn was_paid(&self, sequence: PaymentSequence, past_states: &mut PastStates) -> bool {
        self.instructions.iter().any(|row| row.was_instructed(sequence, past_states))
    }
}

impl<'a> Key<'a> {
    pub fn get_attempt(&self, batch: BatchNumber, index: u32) -> &Attempt<'a> {
        let attempt = self.attempts.iter().find(|row| (row.batch, row.job.index) == (batch, index));
        attempt.expect("a key has each job with its id")
    }

    fn add_attempt(&mut self, number: BatchNumber, batch: &'a BatchHistory, job: &'a JobFacts) {
        let (decision, beneficiary) = (batch.get_decision(job), &job.beneficiary);
        let payee = self.attempts.iter().position(|Attempt { job: other, .. }| {
            other.beneficiary == *beneficiary
                || normalize_id(&other.beneficiary) == normalize_id(beneficiary)
        });
        self.attempts.reserve_exact(1);
        self.attempts.push(Attempt {
            batch: number,
            job,
            payee: payee.unwrap_or(self.attempts.len()),
            version: None,
            role: Role::Ordinary,
            decision,
            lacks_release: batch.is_aborted && !decision.allows_abort,
            is_applied: false,
            reverted_batch: None,
            lacks_answer: false,
            policy: job.policy,
            paid_policy: batch.paid_policies.get(&job.index),
            remaining_limit: None,
            instructions: Vec::new(),
        });
    }

    pub fn add_instruction(&mut self, batch: BatchNumber, instruction: Instruction<'a>) {
        let id = (batch, instruction.payment.job_index);
        for attempt in self.attempts.iter_mut().filter(|row| (row.batch, row.job.index) == id) {
            attempt.instructions.reserve_exact(1);
            attempt.instructions.push(instruction);
            attempt.is_applied |= instruction.state.status != BankStatus::Cancelled;
        }
    }

    /// Returns whether, just before the entry `sequence`, a hold covered a job with the latest `decision`.
    fn was_held(
        &self,
        history: &EventHistory,
        sequence: PaymentSequence,
        decision: JobDecision,
    ) -> bool {
        self.attempts.iter().any(|row| {
            let other = history.batches[&row.batch].get_decision_before(row.job, sequence);
            other.is_held && other.sequence >= decision.sequence
        })
    }

    /// Marks the results that a run has observed while no hold of the key covered them.
    fn mark_observed(&mut self, history: &EventHistory) {
        for position in 0..self.attempts.len() {
            let is_held = |sequence, decision| self.was_held(history, sequence, decision);
            let Attempt { batch, job, is_applied, .. } = self.attempts[position];
            self.attempts[position].is_applied =
                is_applied || history.batches[&batch].has_observed(job, is_held);
        }
    }

    /// `lineages` has, by batch, the corrections and the newest batch among it and its originals.
    fn assign_versions(
        &mut self,
        lineages: &HashMap<BatchNumber, (Vec<BatchNumber>, BatchNumber)>,
    ) {
        for position in 0..self.attempts.len() {
            let has_key = |number: &_| self.attempts.iter().any(|row| row.batch == *number);
            let corrections = &lineages[&self.attempts[position].batch].0;
            self.attempts[position].version = corrections.iter().copied().find(has_key);
        }
        for position in 0..self.attempts.len() {
            let Attempt { batch, version, job, paid_policy, .. } = self.attempts[position];
            let paid_policy = paid_policy.map(|row| row.policy);
            let sources = self.attempts.iter().filter(|row| {
                row.job.policy.is_some_and(|own| paid_policy.is_none_or(|paid| paid.0 == own.0))
                    && row.version <= version
                    && row.batch <= lineages[&batch].1
            });
            let source = sources.max_by_key(|row| {
                // A hold does not withdraw the terms of a correction from the batches that name it.
                let is_named = lineages[&batch].0.contains(&row.batch);
                let stands = !row.is_withdrawn() && (is_named || !row.is_declined());
                (stands, row.version, row.is_paid(), Reverse(row.batch))
            });
            self.attempts[position].policy =
                job.policy.or(source.and_then(|row| row.job.policy)).or(paid_policy);
        }
    }

    /// The log stores one release, and one flag of a payment, for both a further payee and an extra
    /// attempt. What the key had been paid at the release tells them apart.
    fn assign_roles(&mut self, history: &EventHistory, past_states: &mut PastStates) {
        if self.attempts.len() == 1 {
            return;
        }
        let mut releases = Vec::new();
        for (position, attempt) in self.attempts.iter().enumerate() {
            let batch = &history.batches[&attempt.batch];
            let payments = attempt.list_uncancelled().filter(|row| row.payment.is_additional);
            let sequences = payments.filter_map(|row| {
                let decision = batch.get_decision_before(attempt.job, row.get_sequence());
                // The migration has logged each release after the run that follows from it.
                (decision.allows_duplicate.then_some(decision.sequence))
                    .or(row.is_migrated().then_some(row.get_sequence()))
            });
            let latest = attempt.decision.allows_duplicate.then_some(attempt.decision.sequence);
            releases.extend(sequences.map(|sequence| (sequence, position, true)));
            releases.extend(latest.map(|sequence| (sequence, position, false)));
        }
        releases.sort_unstable();
        for (sequence, position, has_payment) in releases {
            let attempt = &self.attempts[position];
            // A release says nothing about a copy that a later declaration has brought into the event.
            let find_event = |row: &Attempt| find_past_event(&history.batches, row.batch, sequence);
            let mut copies = self.attempts.iter().filter(|row| {
                row.is_copy_of(attempt) && (has_payment || find_event(row) == find_event(attempt))
            });
            if copies.any(|row| row.role != Role::Extra && row.was_paid(sequence, past_states))
                && !attempt.was_paid(sequence, past_states)
            {
                self.attempts[position].role = Role::Extra;
            }
        }
        for position in 0..self.attempts.len() {
            if self.attempts[position].role == Role::Ordinary {
                self.attempts[position].role = self.derive_paid_role(history, position);
            }
        }
    }

    /// Returns the role of the attempt at `position`, which no release has made extra.
    fn derive_paid_role(&self, history: &EventHistory, position: usize) -> Role {
        let attempt = &self.attempts[position];
        // Releases up to 0.5.0 owed each pair of id and beneficiary, as they were spelled.
        let is_old_payment = |row: &Attempt| {
            row.version.is_none() && row.list_uncancelled().any(Instruction::is_migrated)
        };
        let is_same_pair = |Attempt { job, .. }: &Attempt| {
            (&job.job_id, &job.beneficiary) == (&attempt.job.job_id, &attempt.job.beneficiary)
        };
        let old_payments = || self.attempts.iter().filter(|row| is_old_payment(row));
        if is_old_payment(attempt) && old_payments().any(|row| !is_same_pair(row)) {
            let find_first = |is_selected: &dyn Fn(&Attempt) -> bool| {
                let first = old_payments().find(|row| is_selected(row));
                first.is_some_and(|row| std::ptr::eq(row, attempt))
            };
            if find_first(&is_same_pair) && !find_first(&|row| row.payee == attempt.payee) {
                return Role::Extra;
            }
            if old_payments().any(|row| row.payee != attempt.payee) {
                return Role::FurtherPayee;
            }
        }
        // A declaration may have moved the payment that this one was added to.
        let is_added = attempt.list_uncancelled().any(|payment| {
            let is_earlier = |row: &Instruction| row.get_sequence() < payment.get_sequence();
            payment.payment.is_additional
                && self.attempts.iter().any(|row| {
                    row.version == attempt.version
                        && row.payee != attempt.payee
                        && row.instructions.iter().any(is_earlier)
                })
        });
        // The first payment of a correction records whether its beneficiary was an added one.
        let is_marked = attempt.version.is_some_and(|version| {
            let mut older = self.attempts.iter().filter(|row| row.version < attempt.version);
            older.any(|row| row.payee == attempt.payee)
                && self.has_other_payee(attempt)
                && self.find_first_instruction(attempt).is_some_and(|row| {
                    let mut corrections =
                        list_past_corrections(&history.batches, version, row.get_sequence());
                    row.payment.is_additional
                        && corrections
                            .any(|number| self.attempts.iter().any(|row| row.batch == number))
                })
        });
        match is_added || is_marked || self.is_released_beside_other(history, attempt) {
            true => Role::FurtherPayee,
            false => Role::Ordinary,
        }
    }

    /// Returns the first uncancelled payment to the beneficiary of `attempt` in its version.
    pub fn find_first_instruction(&self, attempt: &Attempt) -> Option<&Instruction<'a>> {
        let rows = self
            .attempts
            .iter()
            .filter(|row| (row.version, row.payee) == (attempt.version, attempt.payee));
        rows.flat_map(Attempt::list_uncancelled).min_by_key(|row| row.get_sequence())
    }

    /// Returns whether the release of `attempt`, as of its beneficiary's first payment, has added that beneficiary
    /// to one that was submitted first, or was paid without such a release.
    fn is_released_beside_other(&self, history: &EventHistory, attempt: &Attempt) -> bool {
        // A hold and its end do not take the answer back.
        let is_released = |row: &Attempt| {
            let first = self.find_first_instruction(row);
            let find_before = |sequence| {
                Some(history.batches[&row.batch].get_decision_before(row.job, sequence))
                    .filter(|decision| decision.sequence > 0)
            };
            let latest =
                first.map_or(Some(row.decision), |first| find_before(first.get_sequence()));
            let mut decisions =
                std::iter::successors(latest, |decision| find_before(decision.sequence));
            // A correction to zero, or that a limit cuts to it, has no payment that could record the answer.
            let has_unpaid_correction = self.attempts.iter().any(|other| {
                other.payee == row.payee
                    && other.version > row.version
                    && other.is_result()
                    && (other.job.get_payout() == Amount::ZERO
                        || (other.is_applied && other.instructions.is_empty()))
            });
            (first.is_some()
                || has_unpaid_correction
                || !(row.is_withdrawn() || row.decision.is_held))
                && decisions.any(|decision| decision.allows_duplicate)
        };
        let is_first = |row: &Attempt| match row.batch < attempt.batch {
            true => row.has_instruction() || (row.is_result() && !row.is_declined()),
            false => {
                row.has_instruction()
                    && !is_released(row)
                    && self.find_first_instruction(attempt).is_none()
            }
        };
        let mut others = self
            .attempts
            .iter()
            .filter(|row| row.version == attempt.version && row.payee != attempt.payee);
        others.any(is_first) && is_released(attempt)
    }

    /// Returns the newest attempt that is paid.
    pub fn find_payer(&self) -> Option<&Attempt<'a>> {
        self.attempts.iter().rfind(|row| row.is_paid())
    }

    /// Returns whether only the owner can say if one of its payments is paid.
    pub fn has_conflict(&self) -> bool {
        let mut instructions = self.attempts.iter().flat_map(|row| &row.instructions);
        instructions.any(|row| row.state.status == BankStatus::Conflict)
    }

    /// Returns the attempt whose hold covers `attempt`. A hold covers every job of its key, apart
    /// from those that are released after it.
    pub fn find_hold(&self, attempt: &Attempt) -> Option<&Attempt<'a>> {
        let holds = self.attempts.iter().filter(|row| row.decision.is_held);
        holds
            .filter(|row| row.decision.sequence >= attempt.decision.sequence)
            .min_by_key(|row| row.batch != attempt.batch)
    }
}

/// It saturates, because a forged run can have any amounts.
pub(crate) fn sum_amounts(amounts: impl Iterator<Item = Amount>) -> Amount {
    Amount(amounts.map(|amount| amount.0).fold(0, u64::saturating_add))
}
