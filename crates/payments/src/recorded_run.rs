//! The files of a recorded run, and what later entries say about it.

use crate::{PaymentError, RecordedRun, derive_message_id};
use gerdt_types::{
    AccountDigests, Amount, BatchNumber, ChainId, Height, PaidKey, PaymentRun, PaymentSequence,
    PublicKey, RunVerdict,
};
use std::{fmt, ops::Range};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    /// It needs no approval.
    Recorded,
    NeedsApproval,
    Approved,
    Cancelled,
}

impl RunState {
    /// Returns whether `verdict` would change the state.
    pub fn awaits_verdict(self, verdict: RunVerdict) -> bool {
        match verdict {
            RunVerdict::Approve => self == Self::NeedsApproval,
            RunVerdict::Cancel => self != Self::Cancelled,
        }
    }
}

impl fmt::Display for RunState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        serde::Serialize::serialize(self, formatter)
    }
}

impl RecordedRun {
    /// The caller adds `payments`.
    pub fn new(sequence: PaymentSequence, height: Height, header: PaymentRun) -> Self {
        let accounts = header.files.iter().map(|file| file.accounts).collect();
        let (payments, approvers, cancellers, replies) = Default::default();
        Self {
            sequence,
            height,
            header,
            is_migrated: false,
            accounts,
            approvers,
            cancellers,
            cancellation_sequence: None,
            replies,
            reply_sequences: Vec::new(),
            payments,
        }
    }

    pub(crate) fn add_accounts(&mut self, accounts: &[AccountDigests]) {
        for (recorded, added) in self.accounts.iter_mut().zip(accounts) {
            recorded.creditors = recorded.creditors.or(added.creditors);
            recorded.parties = recorded.parties.or(added.parties);
        }
    }

    pub(crate) fn add_verdict(
        &mut self,
        sequence: PaymentSequence,
        verdict: RunVerdict,
        keys: Vec<PublicKey>,
    ) {
        match verdict {
            RunVerdict::Approve => self.approvers = Some(keys),
            RunVerdict::Cancel => {
                (self.cancellers, self.cancellation_sequence) = (Some(keys), Some(sequence))
            }
        }
    }

    /// Returns the sequence number of its last reply or cancellation before `sequence`, or else 0.
    pub(crate) fn find_last_change(&self, sequence: PaymentSequence) -> PaymentSequence {
        let count = self.reply_sequences.partition_point(|&other| other < sequence);
        let cancellation = self.cancellation_sequence.filter(|&other| other < sequence);
        self.reply_sequences[..count].last().copied().max(cancellation).unwrap_or_default()
    }

    /// Returns what counted as instructed of each payment after the entry `sequence`.
    pub(crate) fn list_past_amounts(&self, sequence: PaymentSequence) -> Vec<Amount> {
        let mut run = self.clone();
        run.replies.truncate(self.reply_sequences.partition_point(|&other| other <= sequence));
        run.cancellers.take_if(|_| self.cancellation_sequence > Some(sequence));
        let rows = run.payments.iter().zip(run.list_bank_states());
        rows.map(|(payment, state)| state.compute_instructed(payment.amount)).collect()
    }

    /// Returns what still counts of each of its `rows` in the index of policies. It needs `payments` only if
    /// [`Self::may_release`] says so. The ledger checks no position, and one without a payment counts nothing.
    pub fn list_policy_amounts(
        &self,
        rows: Vec<(PaidKey, u32, Amount)>,
    ) -> impl Iterator<Item = (PaidKey, Amount)> {
        let states = self.list_bank_states();
        let count = match self.is_cancelled() || !states.is_empty() {
            true => states.len(),
            false => self.header.files.iter().map(|file| file.payment_count as usize).sum(),
        };
        let rows = rows.into_iter().filter(move |row| (row.1 as usize) < count);
        rows.map(move |(key, position, amount)| {
            let state = states.get(position as usize).copied().unwrap_or_default();
            (key, state.compute_instructed(amount))
        })
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellers.is_some()
    }

    pub fn get_state(&self) -> RunState {
        match self.approvers {
            _ if self.is_cancelled() => RunState::Cancelled,
            Some(_) => RunState::Approved,
            None if self.header.needs_approval => RunState::NeedsApproval,
            None => RunState::Recorded,
        }
    }

    /// Returns the sequence number that its exporter had read. The run's start took the next one.
    pub fn get_planned_sequence(&self) -> PaymentSequence {
        self.sequence.saturating_sub(2)
    }

    /// Returns the message id of each file, and its range of `payments`. `batch` is the run's.
    pub fn list_files(&self, chain_id: ChainId, batch: BatchNumber) -> Vec<(String, Range<usize>)> {
        let mut end = 0;
        let files = self.header.files.iter().enumerate().map(|(file_index, file)| {
            let start = end;
            end = self.payments.len().min(start + file.payment_count as usize);
            (derive_message_id(chain_id, batch, &self.header.name, file_index), start..end)
        });
        files.collect()
    }

    /// Returns whether the run has the `accounts` of each file already. It fails if one contradicts it.
    pub fn validate_accounts(&self, accounts: &[AccountDigests]) -> Result<bool, PaymentError> {
        let mut pairs = self.accounts.iter().zip(accounts).flat_map(|(recorded, file)| {
            [(recorded.creditors, file.creditors), (recorded.parties, file.parties)]
        });
        if pairs.clone().any(|pair| matches!(pair, (Some(left), Some(right)) if left != right)) {
            return Err(PaymentError::ChangedAccounts(self.header.name.clone()));
        }
        Ok(!pairs.any(|pair| matches!(pair, (None, Some(_)))))
    }
}
