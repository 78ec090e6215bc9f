//! What each job of a batch is owed: its payout, less what has been instructed under its key.

use crate::{
    BatchHistory, EventHistory, JobFacts, JobOutcome, PaymentError, Question,
    event::find_correction, has_event_name, run::derive_payment_id,
};
use gerdt_types::{Amount, BatchNumber, Hash, JobId, RunPayment};
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};

/// Where a job's payment stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Unsettled,
    NoPayout,
    /// An operator holds the job, or has aborted its batch.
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
    /// The job corrects its payout to less than has been paid.
    Overpaid,
    /// Not known: the dashboard is still reading the log, or a bundle of an earlier release cannot prove it.
    Unexported,
}

/// The payment of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Payment {
    pub job_id: String,
    pub beneficiary: String,
    /// Zero while the job is unsettled. In a [`crate::PaymentExport`], the amount of the transfer.
    pub payout: Amount,
    pub state: PaymentState,
    /// The latest run that has paid the job.
    pub run_id: Option<String>,
    /// That of the next payment if the job is payable, so that a bank can detect a duplicate.
    pub payment_id: String,
    /// The other batch whose payment or correction is the reason for the state.
    pub paid_in_batch: Option<String>,
    /// What runs of this batch have paid.
    pub instructed: Amount,
    /// What the next run pays.
    pub due: Amount,
    /// What the event's runs have paid beyond what the job is owed.
    pub recoverable: Amount,
    #[serde(skip)]
    pub question: Option<Question>,
}

impl Payment {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 10] = [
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
    ];
}

/// A payment of a run of the event.
#[derive(Clone, Copy)]
struct Instruction<'a> {
    batch: BatchNumber,
    job: &'a JobFacts,
    run_id: Option<&'a String>,
    payment: RunPayment,
}

/// The state of one job, before its own payments are considered.
#[derive(Clone, Copy)]
struct Verdict {
    state: PaymentState,
    other_batch: Option<BatchNumber>,
    question: Option<Question>,
    due: Amount,
    is_additional: bool,
}

/// The payments of an event by key, and the other facts that all verdicts on one batch share.
struct EventAccounts<'a> {
    history: &'a EventHistory,
    batch: &'a BatchHistory,
    /// Oldest first.
    instructions: HashMap<&'a str, Vec<Instruction<'a>>>,
    /// The keys that a correction after this batch has, with that correction's batch.
    corrected_keys: HashMap<&'a str, BatchNumber>,
    /// The result of [`find_correction`] for each batch.
    corrections: HashMap<BatchNumber, Option<BatchNumber>>,
    /// If a batch corrects this one, the jobs of the batches before this one.
    earlier_versions: HashSet<JobVersion<'a>>,
    has_event_name: bool,
    distinct_batches: HashSet<BatchNumber>,
}

/// A job's key, beneficiary, reading and limit.
type JobVersion<'a> = (&'a str, &'a str, Hash, Amount);

fn get_version(job: &JobFacts) -> JobVersion<'_> {
    (&job.normalized_id, &job.beneficiary, job.reading, job.limit)
}

impl EventHistory {
    /// Returns the payment of each of the batch's jobs, in order.
    pub fn list_payments(&self) -> Vec<Payment> {
        self.plan_payments().0
    }

    /// Also returns what the next run pays.
    pub(crate) fn plan_payments(&self) -> (Vec<Payment>, Vec<RunPayment>) {
        let (mut accounts, mut run_payments) = (EventAccounts::new(self), Vec::new());
        let payments = self.get_batch().jobs.iter().map(|job| {
            let verdict = accounts.judge_job(job);
            let row = accounts.describe_job(job, verdict);
            if verdict.state == PaymentState::Payable {
                let Verdict { due: amount, is_additional, .. } = verdict;
                let payment = RunPayment { job_index: job.index, amount, is_additional };
                run_payments.push(payment);
                // The ledger admits two ids in one batch that only look the same.
                accounts.add_instruction(Instruction {
                    batch: self.number,
                    job,
                    run_id: None,
                    payment,
                });
            }
            row
        });
        (payments.collect(), run_payments)
    }

    /// Fails if a job has a paid id that no declaration explains, whatever its payout will be.
    pub fn validate_declared(&self) -> Result<(), PaymentError> {
        let accounts = EventAccounts::new(self);
        let jobs = self.get_batch().jobs.iter();
        let questions =
            jobs.filter(|job| accounts.get_instructions(job).is_empty()).filter_map(|job| {
                let (question, payer) = accounts.find_foreign_payer(job)?;
                (question == Question::UndeclaredEvent)
                    .then(|| (question, &job.job_id, self.get_name(payer)))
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
    summarize_questions(
        rows.filter_map(|row| Some((row.question?, &row.job_id, row.paid_in_batch.as_ref()?))),
    )
}

/// Each item is a question, its job's id and the batch that has paid. One error asks for all.
fn summarize_questions<'a>(
    questions: impl Iterator<Item = (Question, &'a String, &'a String)>,
) -> Result<(), PaymentError> {
    let questions = Vec::from_iter(questions);
    let Some(&(question, job_id, batch_id)) = questions.iter().min_by_key(|row| row.0) else {
        return Ok(());
    };
    let (job_id, paid_in_batch) = (job_id.clone(), batch_id.clone());
    Err(PaymentError::AmbiguousJobs { job_count: questions.len(), job_id, paid_in_batch, question })
}

impl From<PaymentState> for Verdict {
    fn from(state: PaymentState) -> Self {
        Self { state, other_batch: None, question: None, due: Amount::ZERO, is_additional: false }
    }
}

impl Verdict {
    fn create_payable(due: Amount) -> Self {
        Self { due, ..PaymentState::Payable.into() }
    }

    fn create_ambiguous((question, payer): (Question, BatchNumber)) -> Self {
        Self { question: Some(question), ..Self::from_batch(PaymentState::Ambiguous, payer) }
    }

    fn from_batch(state: PaymentState, other_batch: BatchNumber) -> Self {
        Self { other_batch: Some(other_batch), ..state.into() }
    }
}

impl<'a> EventAccounts<'a> {
    fn new(history: &'a EventHistory) -> Self {
        let batches = &history.batches;
        let distinct_batches = batches.values().flat_map(|batch| &batch.distinct_batches);
        let mut accounts = Self {
            history,
            batch: history.get_batch(),
            instructions: HashMap::new(),
            corrected_keys: HashMap::new(),
            earlier_versions: HashSet::new(),
            corrections: batches
                .keys()
                .map(|&number| (number, find_correction(batches, number)))
                .collect(),
            has_event_name: has_event_name(batches),
            distinct_batches: distinct_batches.copied().collect(),
        };
        let mut runs =
            Vec::from_iter(batches.iter().flat_map(|(number, batch)| {
                batch.runs.iter().map(move |run| (*number, batch, run))
            }));
        runs.sort_by_key(|(_, _, run)| run.sequence);
        for (number, batch, run) in runs {
            for &payment in &run.payments {
                let Some(job) = batch.find_job(payment.job_index) else { continue };
                let run_id = Some(&run.header.name);
                accounts.add_instruction(Instruction { batch: number, job, run_id, payment });
            }
        }
        for (&number, batch) in batches {
            if accounts.corrections[&number] <= accounts.corrections[&history.number] {
                continue;
            }
            for job in &batch.jobs {
                // An abort withdraws a correction, unless it has been paid or released.
                let is_withdrawn = job.outcome == JobOutcome::Aborted
                    || (batch.is_aborted && !batch.get_decision(job).allows_abort);
                if !is_withdrawn
                    || accounts.get_instructions(job).iter().any(|row| row.batch == number)
                {
                    accounts.corrected_keys.insert(&job.normalized_id, number);
                }
            }
        }
        if !accounts.corrected_keys.is_empty() {
            let jobs = batches.range(..history.number).flat_map(|(_, batch)| &batch.jobs);
            accounts.earlier_versions.extend(jobs.map(get_version));
        }
        accounts
    }

    fn add_instruction(&mut self, mut instruction: Instruction<'a>) {
        let earlier = self.instructions.entry(&instruction.job.normalized_id).or_default();
        // A declaration may have moved the payment that this one was added to.
        instruction.payment.is_additional &= !earlier.is_empty();
        earlier.push(instruction);
    }

    fn get_instructions(&self, job: &JobFacts) -> &[Instruction<'a>] {
        self.instructions.get(&*job.normalized_id).map_or(&[], Vec::as_slice)
    }

    fn is_own(&self, instruction: &Instruction, job: &JobFacts) -> bool {
        (instruction.batch, instruction.job.index) == (self.history.number, job.index)
    }

    fn is_same_version(&self, instruction: &Instruction) -> bool {
        self.corrections[&instruction.batch] == self.corrections[&self.history.number]
    }

    /// Returns the sum of the payments under the key of `job` that count towards what it is owed.
    fn sum_instructions(
        &self,
        job: &JobFacts,
        is_selected: impl Fn(&Instruction) -> bool,
    ) -> Amount {
        let rows = self.get_instructions(job).iter();
        let amounts = rows.filter(|row| !row.payment.is_additional && is_selected(row));
        Amount(amounts.fold(0, |sum, row| sum.saturating_add(row.payment.amount.0)))
    }

    fn judge_job(&self, job: &JobFacts) -> Verdict {
        let decision = self.batch.get_decision(job);
        let (payout, is_verified) = match job.outcome {
            JobOutcome::Aborted => return PaymentState::Aborted.into(),
            _ if let Some(&correction) = self.corrected_keys.get(&*job.normalized_id) => {
                // A later batch with new data may be a further correction that is not declared as one.
                let is_known = correction > self.history.number
                    || self.earlier_versions.contains(&get_version(job));
                return match is_known || decision.is_held || self.batch.is_aborted {
                    true => Verdict::from_batch(PaymentState::Superseded, correction),
                    false => Verdict::create_ambiguous((Question::UnknownVersion, correction)),
                };
            }
            JobOutcome::Unsettled if decision.is_held => return PaymentState::Held.into(),
            JobOutcome::Unsettled => return PaymentState::Unsettled.into(),
            JobOutcome::Settled { payout, is_verified, .. } => (payout, is_verified),
        };
        // An unchecked failure or zero may be a lie, so it stays open like any other payout.
        let is_accepted = is_verified || decision.allows_unverified;
        let is_held = decision.is_held || self.batch.is_held_by_abort(job);
        let instructions = self.get_instructions(job);
        let is_correction =
            !instructions.is_empty() && !instructions.iter().any(|row| self.is_same_version(row));
        // A zero contradicts an earlier payment of its key like any other payout, until it is released.
        let may_contradict =
            is_correction || !(instructions.is_empty() || decision.allows_duplicate);
        match payout {
            None if is_accepted => PaymentState::Failed.into(),
            Some(Amount::ZERO) if is_accepted && !may_contradict => PaymentState::NoPayout.into(),
            _ if is_held => PaymentState::Held.into(),
            Some(payout) if is_accepted => {
                self.judge_payout(job, payout, decision.allows_duplicate)
            }
            _ => PaymentState::Unverified.into(),
        }
    }

    fn judge_payout(&self, job: &JobFacts, payout: Amount, allows_duplicate: bool) -> Verdict {
        let instructions = self.get_instructions(job);
        let Some(latest) = instructions.last() else {
            let question = self.find_foreign_payer(job).filter(|_| !allows_duplicate);
            return question.map_or(Verdict::create_payable(payout), Verdict::create_ambiguous);
        };
        let has_beneficiary = |row: &Instruction| row.job.beneficiary == job.beneficiary;
        let is_equal = |row: &&Instruction| {
            has_beneficiary(row) && (row.job.reading, row.job.get_payout()) == (job.reading, payout)
        };
        let mut attempts = instructions.iter().filter(|row| self.is_same_version(row));
        let is_paid = instructions.iter().any(|row| self.is_own(row, job));
        let is_new_beneficiary = !instructions.iter().any(has_beneficiary);
        if !is_paid && let Some(attempt) = attempts.clone().next() {
            return match attempts.find(is_equal) {
                _ if allows_duplicate => {
                    Verdict { is_additional: true, ..Verdict::create_payable(payout) }
                }
                Some(copy) => Verdict::from_batch(PaymentState::Duplicate, copy.batch),
                None if is_new_beneficiary => {
                    Verdict::create_ambiguous((Question::ChangedBeneficiary, attempt.batch))
                }
                None => Verdict::create_ambiguous((Question::ChangedReading, attempt.batch)),
            };
        }
        if is_new_beneficiary && !allows_duplicate && payout > Amount::ZERO {
            return Verdict::create_ambiguous((Question::ChangedBeneficiary, latest.batch));
        }
        let own_total =
            instructions.iter().filter(|row| self.is_own(row, job) && row.payment.is_additional);
        let instructed = self.sum_instructions(job, has_beneficiary).0;
        let instructed =
            own_total.fold(instructed, |sum, row| sum.saturating_add(row.payment.amount.0));
        if payout.0 > instructed {
            Verdict {
                other_batch: Some(latest.batch),
                ..Verdict::create_payable(Amount(payout.0 - instructed))
            }
        } else if self.sum_instructions(job, |_| true) > payout {
            Verdict::from_batch(PaymentState::Overpaid, latest.batch)
        } else {
            Verdict::from_batch(PaymentState::Duplicate, latest.batch)
        }
    }

    /// Returns the question that another event's payment raises about `job`, whose key has none.
    fn find_foreign_payer(&self, job: &JobFacts) -> Option<(Question, BatchNumber)> {
        let get_payer = |key| self.history.first_payers.get(key).copied();
        let content_payer = get_payer(&job.content_key);
        if !self.has_event_name {
            return Some((Question::UndeclaredEvent, content_payer.or(get_payer(&job.id_key))?));
        }
        // A name answers for older batches. One without a name can only be the first to pay an id.
        let unnamed_payer =
            get_payer(&job.id_key).filter(|payer| self.history.unnamed_payers.contains(payer));
        let questions = [
            (Question::UndeclaredPayer, unnamed_payer),
            (Question::RepeatedReading, content_payer),
        ];
        let mut questions =
            questions.into_iter().filter_map(|(question, payer)| Some((question, payer?)));
        questions.find(|(_, payer)| !self.distinct_batches.contains(payer))
    }

    fn describe_job(&self, job: &JobFacts, verdict: Verdict) -> Payment {
        let own =
            Vec::from_iter(self.get_instructions(job).iter().filter(|row| self.is_own(row, job)));
        let is_payable = verdict.state == PaymentState::Payable;
        let is_exported = !own.is_empty() && !is_payable;
        let is_decisive = match verdict.state {
            PaymentState::Payable => !verdict.is_additional,
            PaymentState::Overpaid => true,
            // An abort after the run does not hide what that run has overpaid.
            _ => is_exported && !self.corrected_keys.contains_key(&*job.normalized_id),
        };
        let is_additional = own.iter().any(|row| row.payment.is_additional);
        let total = self.sum_instructions(job, |_| true).0.saturating_add(verdict.due.0);
        let id = JobId { batch: self.history.number, index: job.index };
        let earlier_count = own.len() - usize::from(is_exported);
        let other_batch = verdict.other_batch.filter(|_| !is_exported);
        Payment {
            job_id: job.job_id.clone(),
            beneficiary: job.beneficiary.clone(),
            payout: job.get_payout(),
            state: if is_exported { PaymentState::Exported } else { verdict.state },
            run_id: own.last().and_then(|row| row.run_id).cloned(),
            payment_id: derive_payment_id(self.history.chain_id, id, earlier_count),
            paid_in_batch: other_batch.map(|number| self.history.get_name(number).clone()),
            instructed: own.iter().map(|row| row.payment.amount).sum(),
            due: verdict.due,
            recoverable: match is_decisive && !is_additional {
                true => Amount(total.saturating_sub(job.get_payout().0)),
                false => Amount::ZERO,
            },
            question: verdict.question.filter(|_| !is_exported),
        }
    }
}
