//! What one beneficiary or policy is owed and has been sent, across an owner's batches.

use crate::{
    BankStatus, EventHistory, JobFacts, OpenReason, PaymentState, derive_payment_id,
    keys::{collect_keys, sum_amounts},
};
use gerdt_types::{AccountId, Amount, Height, JobId, PaidKey, PolicyLimit};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PolicyStatement {
    pub owner: AccountId,
    pub reference: String,
    /// If present, the statement omits the batches that were submitted before this one.
    pub first_batch_id: Option<String>,
    /// It covers every batch that existed at this height.
    pub height: Height,
    #[serde(flatten)]
    pub totals: PolicyTotals,
    pub limits: Vec<LimitUsage>,
    /// In order of submission.
    pub jobs: Vec<PolicyJob>,
    pub transfers: Vec<InstructedPayment>,
    /// Its bundle's format cannot prove that the migration had converted every hold and release.
    pub has_unproven_holds: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PolicyTotals {
    /// The newest result of each key, and each released duplicate, before any aggregate limit.
    pub owed: Amount,
    /// The transfers that the bank has confirmed.
    pub paid: Amount,
    /// The transfers that it has neither confirmed nor refused, and those in conflict.
    pub unconfirmed: Amount,
    /// What the next runs pay.
    pub due: Amount,
    pub over_limit: Amount,
    pub recoverable: Amount,
    pub rejected: Amount,
    pub returned: Amount,
    /// The jobs that may change these amounts, such as unsettled, held or ambiguous ones.
    pub pending_count: usize,
}

/// The current limit of a policy and period, and what all runs have instructed under it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LimitUsage {
    #[serde(flatten)]
    pub policy: PolicyLimit,
    pub instructed: Amount,
}

/// No two attempts at one key show the same amount as `owed`, `due`, `over_limit` or `recoverable`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PolicyJob {
    pub batch_id: String,
    pub job_id: String,
    pub beneficiary: String,
    pub state: PaymentState,
    pub payout: Amount,
    pub owed: Amount,
    pub due: Amount,
    pub over_limit: Amount,
    pub recoverable: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct InstructedPayment {
    pub batch_id: String,
    pub run_id: String,
    pub job_id: String,
    pub beneficiary: String,
    pub payment_id: String,
    pub amount: Amount,
    pub bank_status: BankStatus,
    pub bank_reason: Option<String>,
}

impl PolicyStatement {
    pub fn new(
        owner: AccountId,
        reference: &str,
        first_batch_id: Option<&str>,
        height: Height,
    ) -> Self {
        let (reference, first_batch_id) = (reference.to_owned(), first_batch_id.map(str::to_owned));
        let (totals, limits, jobs, transfers, has_unproven_holds) = Default::default();
        Self {
            owner,
            reference,
            first_batch_id,
            height,
            totals,
            limits,
            jobs,
            transfers,
            has_unproven_holds,
        }
    }

    /// Adds those jobs of the batch of `history` that are selected, given the key of their policy. That of a job
    /// without one is the policy that a later job of its key has added. Returns the key of each job's policy,
    /// with what the job has due.
    pub fn add_jobs(
        &mut self,
        history: &EventHistory,
        mut is_selected: impl FnMut(&JobFacts, Option<PaidKey>) -> bool,
    ) -> Vec<(PaidKey, Amount)> {
        let mut policy_dues = Vec::new();
        let (batch, keys) = (history.get_batch(), collect_keys(history));
        for (job, payment) in batch.jobs.iter().zip(history.list_payments()) {
            let key = &keys[job];
            let attempt = key.get_attempt(history.number, job.index);
            // Copies of one result each show the shortfall, which only one run will pay.
            let is_owed = key.is_owed(attempt);
            let select_amount = |amount| if is_owed { amount } else { Amount::ZERO };
            policy_dues.extend(attempt.policy.map(|row| (row.0, select_amount(payment.due))));
            let policy =
                attempt.policy.or_else(|| key.attempts.iter().rev().find_map(|row| row.policy));
            if !is_selected(job, policy.map(|policy| policy.0)) {
                continue;
            }
            let shares = key.list_recoverable(attempt.payee).into_iter();
            let shares = shares.filter(|share| std::ptr::eq(share.0, attempt));
            let correction = key.find_correction(attempt);
            let awaits_correction = correction.is_some()
                && !key.list_successors(attempt).any(|row| {
                    row.version == correction
                        && row.is_result()
                        && !row.decision.is_held
                        && !row.lacks_answer
                });
            // The statement of this payment's policy omits an ambiguous row under another one, and what that is owed.
            let awaits_answer = attempt.is_paid()
                && key.attempts.iter().any(|row| {
                    row.policy.is_some_and(|other| Some(other.0) != policy.map(|own| own.0))
                        && !row.is_paid()
                        && key.is_owed(row)
                        && key.find_question(row).is_some()
                });
            let is_pending = awaits_correction
                || awaits_answer
                || attempt.lacks_approval()
                || match payment.state {
                    PaymentState::Held | PaymentState::Unexported => true,
                    PaymentState::Payable | PaymentState::Superseded | PaymentState::Exported => {
                        payment.open_reason.is_some_and(|reason| reason != OpenReason::Unresolved)
                    }
                    _ => payment.is_open,
                };
            let row = PolicyJob {
                batch_id: batch.name.clone(),
                job_id: payment.job_id,
                beneficiary: payment.beneficiary,
                state: payment.state,
                payout: payment.payout,
                owed: select_amount(payment.payout),
                due: select_amount(payment.due),
                over_limit: select_amount(payment.over_limit),
                recoverable: sum_amounts(shares.map(|share| share.1)),
            };
            let totals = &mut self.totals;
            add_amount(&mut totals.owed, row.owed);
            add_amount(&mut totals.due, row.due);
            add_amount(&mut totals.over_limit, row.over_limit);
            add_amount(&mut totals.recoverable, row.recoverable);
            totals.pending_count += usize::from(is_pending);
            let id = JobId { batch: history.number, index: job.index };
            for (earlier_count, instruction) in attempt.instructions.iter().enumerate() {
                let instructed = instruction.compute_instructed();
                self.add_transfer(
                    instructed,
                    InstructedPayment {
                        batch_id: batch.name.clone(),
                        run_id: instruction
                            .run
                            .map(|(run, _)| run.header.name.clone())
                            .unwrap_or_default(),
                        job_id: job.job_id.clone(),
                        beneficiary: job.beneficiary.clone(),
                        payment_id: derive_payment_id(history.chain_id, id, earlier_count),
                        amount: instruction.payment.amount,
                        bank_status: instruction.state.status,
                        bank_reason: instruction.state.reason.map(str::to_owned),
                    },
                );
            }
            self.jobs.push(row);
        }
        policy_dues
    }

    fn add_transfer(&mut self, instructed: Amount, transfer: InstructedPayment) {
        let PolicyTotals { paid, unconfirmed, rejected, returned, .. } = &mut self.totals;
        match transfer.bank_status {
            BankStatus::Paid => {
                add_amount(paid, instructed);
                add_amount(returned, transfer.amount - instructed);
            }
            BankStatus::Unanswered | BankStatus::Accepted | BankStatus::Conflict => {
                add_amount(unconfirmed, transfer.amount)
            }
            BankStatus::Rejected => add_amount(rejected, transfer.amount),
            BankStatus::Returned => add_amount(returned, transfer.amount),
            BankStatus::Cancelled => {}
        }
        self.transfers.push(transfer);
    }

    pub fn add_limits(&mut self, limits: impl Iterator<Item = (PolicyLimit, Amount)>) {
        self.limits.extend(limits.map(|(policy, instructed)| LimitUsage { policy, instructed }));
        self.limits
            .sort_by_cached_key(|row| (row.policy.policy_id.clone(), row.policy.period.clone()));
    }
}

/// The escrow bounds the payouts of one batch, but nothing bounds the sum over all batches.
fn add_amount(total: &mut Amount, amount: Amount) {
    total.0 = total.0.saturating_add(amount.0);
}
