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
    pub bank_status: BankStatus,
    /// The bank's reason code.
    bank_reason: Option<String>,
}

pub struct RunView {
    pub summary: RunSummary,
    pub transfers: Vec<Transfer>,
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
            summary.answers.entry(state.status).or_default().add_job(amount);
            if state.has_conflict {
                summary.conflicts.add_job(amount);
            }
            let bank_reason = state.reason.map(str::to_owned);
            transfers.push(Transfer { job_index, amount, bank_status: state.status, bank_reason });
        }
        Self { summary, transfers }
    }
}
