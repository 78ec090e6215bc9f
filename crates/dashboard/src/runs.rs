//! A batch's payment runs, and the bank's answers to each of their payments.

use crate::overview::Total;
use gerdt_payments::{BankStatus, RecordedRun, RunState};
use gerdt_types::{Amount, RunPayment};
use schemars::JsonSchema;
use serde::Serialize;
use std::collections::BTreeMap;

/// A payment run, with what has become of its payments.
#[derive(Clone, Serialize, JsonSchema)]
pub struct RunSummary {
    pub run_id: String,
    pub state: RunState,
    pub total: Total,
    /// The totals by the bank's answer.
    pub answers: BTreeMap<BankStatus, Total>,
    /// The payments that were rejected, returned or cancelled, and that the bank may have paid too.
    pub conflicts: Total,
}

/// One payment of a run.
#[derive(Clone, Serialize, JsonSchema)]
pub struct Transfer {
    #[serde(skip)]
    pub job_index: u32,
    amount: Amount,
    bank_status: BankStatus,
    /// Present if the owner has declared that the beneficiary has only this part of it.
    kept_amount: Option<Amount>,
    /// The bank's reason code.
    bank_reason: Option<String>,
}

pub struct RunView {
    pub summary: RunSummary,
    pub transfers: Vec<Transfer>,
}

impl Transfer {
    /// Returns its parts by the bank's answer. What the beneficiary has not kept is returned.
    pub fn list_amounts(&self) -> impl Iterator<Item = (BankStatus, Amount)> {
        let returned = self.kept_amount.map(|kept| (BankStatus::Returned, self.amount - kept));
        [(self.bank_status, self.kept_amount.unwrap_or(self.amount))].into_iter().chain(returned)
    }
}

impl RunView {
    pub fn new(run: &RecordedRun) -> Self {
        let (total, answers, conflicts) = Default::default();
        let (run_id, state) = (run.header.name.clone(), run.get_state());
        let mut summary = RunSummary { run_id, state, total, answers, conflicts };
        let mut transfers = Vec::with_capacity(run.payments.len());
        for (payment, state) in run.payments.iter().zip(run.list_bank_states()) {
            let &RunPayment { job_index, amount, .. } = payment;
            summary.total.add_job(amount);
            if state.has_conflict {
                summary.conflicts.add_job(amount);
            }
            let bank_reason = state.reason.map(str::to_owned);
            let kept_amount = Some(state.compute_instructed(amount))
                .filter(|&kept| state.status == BankStatus::Paid && kept < amount);
            let transfer =
                Transfer { job_index, amount, bank_status: state.status, kept_amount, bank_reason };
            for (status, amount) in transfer.list_amounts() {
                summary.answers.entry(status).or_default().add_job(amount);
            }
            transfers.push(transfer);
        }
        Self { summary, transfers }
    }
}
