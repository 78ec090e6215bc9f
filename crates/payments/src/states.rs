//! The state of each job of a batch, which follows from the attempts at its key.

use crate::{
    BankStatus, EventHistory, JobFacts, JobOutcome, PaymentError, Question,
    balance::subtract_amount,
    copies::CopyFinder,
    event::find_past_event,
    keys::{Attempt, Instruction, Key, Role, collect_keys},
    run::derive_payment_id,
};
use gerdt_types::{Amount, BatchNumber, JobId, PaymentSequence, RunPayment};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Where a job's payment stands.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, schemars::JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Unsettled,
    NoPayout,
    /// An operator holds the job's key, or has aborted its batch.
    Held,
    /// No verifier or replay confirmed the outcome, which may be a failure or a zero payout.
    Unverified,
    /// The next run will pay `due`.
    Payable,
    Exported,
    Failed,
    /// Another batch of the event has paid the same amount.
    Duplicate,
    /// Its owner aborted the job, which has no outcome.
    Aborted,
    /// No new run is recorded until the owner answers a [`Question`].
    Ambiguous,
    /// A correction decides what the job is owed.
    Superseded,
    /// The job corrects its payout or its aggregate limit to less than has been paid.
    Overpaid,
    /// Other payments have used up its policy's aggregate limit.
    OverLimit,
    /// Not known: the dashboard is still reading the log, or a bundle of an earlier release cannot prove it.
    Unexported,
}

impl std::fmt::Display for PaymentState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The payment of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, schemars::JsonSchema)]
pub struct Payment {
    pub job_id: String,
    pub beneficiary: String,
    /// Zero while the job is unsettled. In a [`crate::PaymentExport`], the amount of the transfer.
    pub payout: Amount,
    pub state: PaymentState,
    /// The latest run that has paid the job.
    pub run_id: Option<String>,
    /// That of the payment in `run_id`, or else of the job's first payment.
    pub payment_id: String,
    /// The other batch whose payment or correction is the reason for the state.
    pub paid_in_batch: Option<String>,
    /// What runs of this batch have instructed, less what is rejected, returned or cancelled.
    pub instructed: Amount,
    /// What the next run pays.
    pub due: Amount,
    /// What this row's payer has sent its beneficiary under the job's key, beyond what is owed. No other
    /// row of the event repeats it.
    pub recoverable: Amount,
    /// The row of the bank details whose account pays the job, if that is not the owner's.
    pub payer: Option<String>,
    /// How many of the executors and verifiers have computed the settled outcome themselves.
    pub executions: Option<u8>,
    /// What has become of the job's payment in `run_id`.
    pub bank_status: Option<BankStatus>,
    /// The bank's reason code.
    pub bank_reason: Option<String>,
    /// The part of the payout that its policy's aggregate limit leaves unpaid, or makes recoverable.
    pub over_limit: Amount,
    #[serde(skip)]
    pub question: Option<Question>,
    /// With [`Question::RepeatedReading`], each batch that needs an answer.
    #[serde(skip)]
    pub equal_batch_ids: Vec<String>,
    /// The job's key may be owed something that no run has, and the job has no hold of its own.
    #[serde(skip)]
    pub is_open: bool,
    /// Why it is open, unless `state` says that.
    #[serde(skip)]
    pub open_reason: Option<OpenReason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenReason {
    /// It has failed, is superseded or is aborted by the ledger, and no retry or correction has paid its key.
    Unresolved,
    /// The bank's answers about a payment of its key contradict each other.
    Conflict,
    /// It exceeds its own row's aggregate limit, but the policy's current one has room.
    RaisedLimit,
}

/// What one payer has sent a beneficiary under one key, beyond what it is owed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Overpayment {
    pub job_id: String,
    pub beneficiary: String,
    /// The newest batch that has paid this beneficiary.
    pub paid_in_batch: String,
    pub recoverable: Amount,
    /// The row of the bank details whose account has paid it, if that is not the owner's.
    pub payer: Option<String>,
}

impl Overpayment {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 5] =
        ["job_id", "beneficiary", "paid_in_batch", "recoverable", "payer"];
}

impl Payment {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 15] = [
        "job_id",
        "beneficiary",
        "payout",
        "state",
        "run_id",
        "payment_id",
        "paid_in_batch",
        "instructed",
        "due",
        "recoverable",
        "payer",
        "executions",
        "bank_status",
        "bank_reason",
        "over_limit",
    ];
}

/// The state of one job, and the other batch that is its reason.
#[derive(Clone, Copy)]
struct Verdict {
    state: PaymentState,
    other_batch: Option<BatchNumber>,
    question: Option<Question>,
}

/// The facts that all verdicts on one batch share.
struct Judge<'a> {
    history: &'a EventHistory,
    copies: CopyFinder<'a>,
}

impl EventHistory {
    /// Returns the payment of each of the batch's jobs, in order.
    pub fn list_payments(&self) -> Vec<Payment> {
        self.plan_payments().0
    }

    /// Also returns what the next run pays.
    pub(crate) fn plan_payments(&self) -> (Vec<Payment>, Vec<RunPayment>) {
        let (judge, mut keys, jobs) =
            (Judge::new(self), collect_keys(self), &self.get_batch().jobs);
        let describe_job = |key: &Key, job: &JobFacts| {
            judge.describe_job(key, key.get_attempt(self.number, job.index))
        };
        let mut rows: Vec<_> = jobs.par_iter().map(|job| describe_job(&keys[job], job)).collect();
        // An earlier job changes a row only through a shared key, or an aggregate limit that binds.
        let (mut policy_totals, mut payments) = (self.policy_totals.clone(), Vec::new());
        for ((job, row), &row_index) in jobs.iter().zip(&mut rows).zip(&keys.row_indexes) {
            let key = &mut keys.rows[row_index];
            let mut is_limited = false;
            for attempt in &mut key.attempts {
                let Some((id, limit)) = attempt.policy else { continue };
                let remaining = policy_totals.get(&id).map(|&total| subtract_amount(limit, total));
                is_limited |= remaining.is_some_and(|rest| rest <= attempt.job.get_payout());
                attempt.remaining_limit = remaining;
            }
            // The ledger admits two ids in one batch that only look the same.
            let is_shared = key.attempts.iter().filter(|row| row.batch == self.number).count() > 1;
            if is_shared || is_limited {
                *row = describe_job(key, job);
            }
            let attempt = key.get_attempt(self.number, job.index);
            let total = attempt.policy.map(|(id, _)| policy_totals.get_mut(&id));
            match (row.state, total) {
                // Only a bundle of an earlier release can lack a total.
                (PaymentState::Payable, Some(None)) => {
                    (row.state, row.due) = (PaymentState::Unexported, Amount::ZERO);
                }
                (PaymentState::Payable, total) => {
                    total.flatten().into_iter().for_each(|total| *total += row.due);
                    let is_additional = key.is_additional(attempt);
                    let payment =
                        RunPayment { job_index: job.index, amount: row.due, is_additional };
                    payments.push(payment);
                    if is_shared {
                        let (state, limit_excess) = Default::default();
                        let instruction = Instruction { run: None, payment, state, limit_excess };
                        key.add_instruction(self.number, instruction);
                    }
                }
                _ => {}
            }
        }
        (rows, payments)
    }

    /// Returns what has been overpaid under the keys of the batch's jobs, to any beneficiary.
    pub fn list_overpayments(&self) -> Vec<Overpayment> {
        let rows = collect_keys(self).rows.into_par_iter().flat_map_iter(|key| {
            let mut rows = Vec::<Overpayment>::new();
            for payee in (0..key.attempts.len()).rev() {
                let first_index = rows.len();
                for (Attempt { batch, job, .. }, recoverable) in key.list_recoverable(payee) {
                    match rows[first_index..].iter_mut().find(|row| row.payer == job.payer) {
                        Some(row) => row.recoverable += recoverable,
                        None => rows.push(Overpayment {
                            job_id: job.job_id.clone(),
                            beneficiary: job.beneficiary.clone(),
                            paid_in_batch: self.get_name(*batch).clone(),
                            recoverable,
                            payer: job.payer.clone(),
                        }),
                    }
                }
            }
            rows
        });
        rows.collect()
    }

    /// Fails if a job has a paid id that no declaration explains, whatever its payout will be.
    pub fn validate_declared(&self) -> Result<(), PaymentError> {
        let (judge, keys) = (Judge::new(self), collect_keys(self));
        let jobs = self.get_batch().jobs.iter();
        let questions = jobs.filter(|job| keys[job].find_payer().is_none()).filter_map(|job| {
            let (question, payer) = judge.copies.find_question(job)?;
            (question == Question::UndeclaredEvent)
                .then(|| (question, &job.job_id, self.get_name(payer), &[][..]))
        });
        summarize_questions(questions)
    }

    fn get_name(&self, number: BatchNumber) -> &String {
        self.batches.get(&number).map_or_else(|| &self.payer_names[&number], |batch| &batch.name)
    }
}

/// Fails if one of `payments` is [`PaymentState::Ambiguous`].
pub fn validate_unambiguous(payments: &[Payment]) -> Result<(), PaymentError> {
    let rows = payments.iter();
    summarize_questions(rows.filter_map(|row| {
        Some((row.question?, &row.job_id, row.paid_in_batch.as_ref()?, &row.equal_batch_ids[..]))
    }))
}

/// Each item is a question, its job's id, the batch that has paid, and all that have. One error asks for all.
fn summarize_questions<'a>(
    questions: impl Iterator<Item = (Question, &'a String, &'a String, &'a [String])>,
) -> Result<(), PaymentError> {
    let mut groups = BTreeMap::new();
    for (question, job_id, batch_id, equal_batch_ids) in questions {
        let group = groups.entry(question).or_insert((0, job_id, batch_id, BTreeSet::new()));
        group.0 += 1;
        group.3.extend(equal_batch_ids.iter().filter(|&id| id != group.2));
    }
    let error = groups.into_iter().rfold(None, |next: Option<_>, (question, group)| {
        let (job_count, job_id, paid_in_batch) = (group.0, group.1.clone(), group.2.clone());
        let (next, other_batch_ids) = (next.map(Box::new), group.3.into_iter().cloned().collect());
        Some(PaymentError::AmbiguousJobs {
            job_count,
            job_id,
            paid_in_batch,
            other_batch_ids,
            question,
            next,
        })
    });
    error.map_or(Ok(()), Err)
}

impl From<PaymentState> for Verdict {
    fn from(state: PaymentState) -> Self {
        Self { state, other_batch: None, question: None }
    }
}

impl Verdict {
    fn create_ambiguous((question, other_batch): (Question, BatchNumber)) -> Self {
        let (other_batch, question) = (Some(other_batch), Some(question));
        Self { state: PaymentState::Ambiguous, other_batch, question }
    }
}

impl<'a> Judge<'a> {
    fn new(history: &'a EventHistory) -> Self {
        Self { history, copies: CopyFinder::new(history) }
    }

    /// The first rule that applies decides.
    fn judge_job(&self, key: &Key, attempt: &Attempt) -> Verdict {
        use PaymentState::{
            Aborted, Duplicate, Exported, Failed, Held, NoPayout, OverLimit, Overpaid, Payable,
            Superseded, Unsettled, Unverified,
        };
        let Attempt { job, decision, .. } = *attempt;
        let (payout, shortfall) = (job.get_payout(), key.compute_shortfall(attempt));
        let (due, correction) = (key.compute_due(attempt), key.find_correction(attempt));
        let hold = key.find_hold(attempt).map(|row| row.batch);
        // An abort holds an applied result only if that has something left to pay.
        let is_held = hold.is_some()
            || (attempt.lacks_release && (!attempt.is_applied || shortfall > Amount::ZERO));
        let is_stopped = hold.is_some() && (shortfall > Amount::ZERO || attempt.lacks_approval());
        let explain = |state: PaymentState, other_batch: Option<BatchNumber>| Verdict {
            other_batch: other_batch.filter(|&batch| batch != attempt.batch),
            ..state.into()
        };
        // These are also about the rest of a paid job.
        let find_limit_question = || match self.history.find_unchecked_limit(key, attempt) {
            Some(source) => Some((Question::InheritedLimit, source)),
            None => Some((Question::SharedPolicy, self.history.find_shared_policy(key, attempt)?)),
        };
        match job.outcome {
            JobOutcome::Aborted => return Aborted.into(),
            _ if attempt.is_paid()
                && (correction.is_some()
                    || (due == Amount::ZERO && !is_stopped && find_limit_question().is_none())) =>
            {
                return Exported.into();
            }
            _ if let Some(correction) = correction => {
                // A later batch with new data may be a further correction that is not declared as one.
                let is_known = correction > attempt.batch || key.has_earlier_copy(attempt);
                return match is_known || decision.is_held || attempt.is_withdrawn() {
                    true => explain(Superseded, Some(correction)),
                    false => Verdict::create_ambiguous((Question::UnknownVersion, correction)),
                };
            }
            JobOutcome::Unsettled if hold.is_none() => return Unsettled.into(),
            _ if attempt.is_accepted() && !job.has_payout() => return Failed.into(),
            _ if attempt.is_accepted()
                && key.attempts.iter().all(|row| row.job.get_payout() == Amount::ZERO) =>
            {
                return NoPayout.into();
            }
            _ if is_held => return explain(Held, hold),
            _ if !attempt.is_accepted() => return Unverified.into(),
            _ => {}
        }
        if !attempt.is_paid() {
            // The release of a key with several beneficiaries is the answer about those.
            // So may be one that precedes a move to another event.
            let find_event =
                |sequence| find_past_event(&self.history.batches, attempt.batch, sequence);
            let is_answered = decision.allows_duplicate
                && !key.has_other_payee(attempt)
                && find_event(decision.sequence) == find_event(PaymentSequence::MAX);
            let foreign_payer = match key.find_payer() {
                _ if payout == Amount::ZERO || is_answered => None,
                None => self.copies.find_question(job),
                Some(_) if key.compute_balance(attempt.payee).instructed > Amount::ZERO => None,
                Some(_) => self.copies.find_content_question(job),
            };
            if let Some(question) = key.find_question(attempt).or(foreign_payer) {
                return Verdict::create_ambiguous(question);
            }
        }
        if let Some(question) = find_limit_question() {
            return Verdict::create_ambiguous(question);
        }
        let payer = key.find_payer().map(|row| row.batch);
        let balance = key.compute_balance(attempt.payee);
        match due {
            Amount(1..) => explain(Payable, payer),
            _ if shortfall > Amount::ZERO => explain(OverLimit, payer),
            _ if attempt.role != Role::Extra
                && balance.instructed > balance.owed
                && balance.instructed > payout =>
            {
                explain(Overpaid, payer)
            }
            _ if key.compute_limit_excess(attempt) > Amount::ZERO => explain(Overpaid, payer),
            _ if payout == Amount::ZERO => NoPayout.into(),
            _ => explain(Duplicate, payer),
        }
    }

    fn describe_job(&self, key: &Key, attempt: &Attempt) -> Payment {
        use PaymentState::{
            Ambiguous, Duplicate, Exported, Failed, Held, OverLimit, Overpaid, Payable, Superseded,
            Unsettled, Unverified,
        };
        let (Attempt { job, instructions, .. }, Verdict { state, other_batch, question }) =
            (attempt, self.judge_job(key, attempt));
        let id = JobId { batch: attempt.batch, index: job.index };
        let earlier_count = instructions.len().saturating_sub(1);
        let bank_state = instructions.last().map(|row| row.state);
        let (correction, due) = (key.find_correction(attempt), key.compute_due(attempt));
        let over_limit = match state {
            Payable | Exported | OverLimit if correction.is_none() => {
                key.compute_shortfall(attempt) - due
            }
            _ => Amount::ZERO,
        };
        let has_raised_limit = attempt.policy.is_some_and(|(id, limit)| {
            let total = self.history.policy_totals.get(&id).copied().unwrap_or_default();
            self.history.newer_limits.get(&id).is_some_and(|&newer| newer > limit.max(total))
        });
        let is_replaced = correction.is_some() && attempt.compute_unpaid() > Amount::ZERO;
        let open_reason = match state {
            _ if attempt.decision.is_held => None,
            Exported | Duplicate | Overpaid | OverLimit if key.has_conflict() => {
                Some(OpenReason::Conflict)
            }
            Failed | Superseded if !key.is_closed(attempt) => Some(OpenReason::Unresolved),
            // The ledger has aborted it (W5), and its owner has withdrawn nothing.
            PaymentState::Aborted
                if !self.history.batches[&attempt.batch].is_aborted && !key.is_closed(attempt) =>
            {
                Some(OpenReason::Unresolved)
            }
            Exported if is_replaced && !key.is_closed(attempt) => Some(OpenReason::Unresolved),
            _ if over_limit > Amount::ZERO && has_raised_limit => Some(OpenReason::RaisedLimit),
            _ => None,
        };
        Payment {
            job_id: job.job_id.clone(),
            beneficiary: job.beneficiary.clone(),
            payout: job.get_payout(),
            state,
            run_id: instructions.last().and_then(|row| Some(row.run?.0.header.name.clone())),
            payment_id: derive_payment_id(self.history.chain_id, id, earlier_count),
            paid_in_batch: other_batch.map(|number| self.history.get_name(number).clone()),
            instructed: attempt.sum_instructed(),
            due: if state == Payable { due } else { Amount::ZERO },
            recoverable: key.sum_listed_recoverable(attempt),
            payer: job.payer.clone(),
            executions: self.history.get_batch().count_executions(job),
            bank_status: bank_state.map(|row| row.status),
            bank_reason: bank_state.and_then(|row| row.reason).map(str::to_owned),
            over_limit: over_limit + key.compute_limit_excess(attempt),
            question,
            equal_batch_ids: match question {
                Some(Question::RepeatedReading) => {
                    let payers = self.copies.list_content_payers(job).into_iter();
                    payers.map(|payer| self.history.get_name(payer).clone()).collect()
                }
                _ => Vec::new(),
            },
            is_open: open_reason.is_some()
                || (!attempt.decision.is_held
                    && matches!(state, Unsettled | Unverified | Held | Payable | Ambiguous)),
            open_reason,
        }
    }
}
