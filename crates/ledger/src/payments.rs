//! The payment log of each owner. It records exports and moves no money.
//!
//! The ledger does not judge an entry. It guarantees that its sender had seen every earlier one,
//! unless the entry has a bank's replies.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, is_planted, require_condition};
use gerdt_types::tables::{
    DeclaredBatches, PaidKeys, PaymentEntries, PaymentLogs, PolicyPayments, RunPayments,
};
use gerdt_types::{
    AccountId, BatchNumber, LogChange, PaymentAction, PaymentEntry, PaymentLog, PaymentRefusal,
    PaymentRun, PaymentSequence, PendingRun, Refusal, RunChunk, hash_value, pack_keys,
    validate_range,
};

impl Ledger<'_> {
    pub fn plan_payment_action<'t>(
        &self,
        owner: AccountId,
        action: &'t PaymentAction,
    ) -> PlanResult<'t> {
        let &PaymentAction { batch, previous_sequence, ref change } = action;
        change.validate()?;
        let is_batch_aborted = self.get_owned_batch(owner, batch)?.is_aborted();
        let log = self.get_row::<PaymentLogs>(&owner)?.unwrap_or_default();
        let (expected, actual) = (previous_sequence, log.sequence);
        // Replies are facts whose order does not matter, so those of one file can share a block.
        let is_reply = matches!(change, LogChange::Append(PaymentEntry::BankReplies { .. }));
        require_condition(
            expected == actual || (is_reply && expected < actual),
            PaymentRefusal::WrongSequence { expected, actual }.into(),
        )?;
        let (sequence, pending, chunk_index, chunk) = match change {
            LogChange::Append(entry) => return self.plan_entry(owner, batch, actual + 1, entry),
            LogChange::StartRun { run, first_chunk } => {
                let (run, missing_chunk_count) = (run.clone(), run.chunk_count);
                (actual + 1, PendingRun { batch, run, missing_chunk_count }, 0, first_chunk)
            }
            LogChange::AddChunk { chunk_index, chunk } => {
                (actual, self.get_pending_run(log, batch, *chunk_index)?, *chunk_index, chunk)
            }
        };
        // An abort takes no sequence number, and holds the payments of its batch.
        let has_seen_abort = pending.run.is_batch_aborted || !is_batch_aborted;
        require_condition(has_seen_abort, PaymentRefusal::BatchAborted(batch).into())?;
        self.validate_approval(owner, pending.run.needs_approval)?;
        let plan = Plan::new(move |ledger| {
            ledger.add_run_chunk(owner, sequence, pending, chunk_index, chunk);
            Ok(())
        });
        let work_bytes = gerdt_types::PAID_KEY_WORK_BYTES * chunk.count_index_rows();
        let conflict_key = Some(hash_value("run chunk slot", &(owner, sequence, chunk_index)));
        Ok(Plan { work_bytes, conflict_key, ..plan })
    }

    fn plan_entry<'t>(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        sequence: PaymentSequence,
        entry: &'t PaymentEntry,
    ) -> PlanResult<'t> {
        if let PaymentEntry::RunAccounts { run_sequence, .. } = *entry {
            // Approvers see only the accounts in a run's header.
            let needs_approval = self.get_payment_run(batch, run_sequence)?.needs_approval;
            require_condition(!needs_approval, PaymentRefusal::ApprovalRequired.into())?;
            self.validate_approval(owner, is_planted!(AccountsSkipApproval))?;
        }
        let event = match entry {
            PaymentEntry::Declaration { event, .. } => Some(event),
            _ => None,
        };
        if let Some(original) = event.and_then(|event| event.get_original()) {
            self.get_owned_batch(owner, original)?;
        }
        let plan = Plan::new(move |ledger| {
            if let Some(event) = event {
                ledger.put_row::<DeclaredBatches>(&(owner, event.compute_target(), batch), &());
            }
            ledger.append_payment_entry(owner, batch, sequence, entry.clone());
            Ok(())
        });
        let is_reply = matches!(entry, PaymentEntry::BankReplies { .. });
        let conflict_key =
            (!is_reply).then(|| hash_value("payment entry slot", &(owner, sequence)));
        Ok(Plan { conflict_key, ..plan })
    }

    /// Refuses the content of a payment file that no approver will see, if `owner` requires that.
    fn validate_approval(&self, owner: AccountId, awaits_approval: bool) -> Result<(), PlanError> {
        let is_allowed = awaits_approval || self.get_key_policy(owner)?.approval_count == 0;
        Ok(require_condition(is_allowed, PaymentRefusal::ApprovalRequired.into())?)
    }

    pub fn get_payment_run(
        &self,
        batch: BatchNumber,
        sequence: PaymentSequence,
    ) -> Result<PaymentRun, PlanError> {
        match self.get_row::<PaymentEntries>(&(batch, sequence))? {
            Some((_, PaymentEntry::Run(run))) => Ok(run),
            _ => Err(Refusal::from(PaymentRefusal::UnknownRun(sequence)).into()),
        }
    }

    /// Returns the run of `log` if it is of `batch` and lacks the chunk at `chunk_index`.
    fn get_pending_run(
        &self,
        log: PaymentLog,
        batch: BatchNumber,
        chunk_index: u32,
    ) -> Result<PendingRun, PlanError> {
        let pending = log.pending_run.filter(|pending| pending.batch == batch);
        let pending = pending.ok_or(Refusal::from(PaymentRefusal::NoPendingRun(batch)))?;
        let max_index = u64::from(pending.run.chunk_count) - 1;
        validate_range("chunk_index", chunk_index.into(), 0..=max_index)?;
        let is_saved = self.has_row::<RunPayments>(&(batch, log.sequence + 1, chunk_index))?;
        require_condition(!is_saved, Refusal::Duplicate)?;
        Ok(pending)
    }

    /// The run that has started at `sequence` gets the next number, unless another entry takes that.
    /// So an entry of a run exists at that number only if this run is complete.
    fn add_run_chunk(
        &mut self,
        owner: AccountId,
        sequence: PaymentSequence,
        mut pending: PendingRun,
        chunk_index: u32,
        chunk: &RunChunk,
    ) {
        let (batch, run_sequence) = (pending.batch, sequence + 1);
        self.put_row::<RunPayments>(&(batch, run_sequence, chunk_index), &chunk.payments);
        for (first_key, members) in pack_keys(&chunk.new_keys) {
            self.put_row::<PaidKeys>(&(owner, first_key, run_sequence), &(batch, members));
        }
        for payments in chunk.list_policy_rows() {
            let key = (owner, payments[0].0, (batch, run_sequence, payments[0].1));
            let members = payments.iter().map(|&(key, position, amount)| (key.1, position, amount));
            self.put_row::<PolicyPayments>(&key, &members.collect());
        }
        pending.missing_chunk_count -= 1;
        if pending.missing_chunk_count == 0 {
            self.append_payment_entry(owner, batch, run_sequence, PaymentEntry::Run(pending.run));
        } else {
            let log = PaymentLog { sequence, pending_run: Some(pending) };
            self.put_row::<PaymentLogs>(&owner, &log);
        }
    }

    pub fn append_payment_entry(
        &mut self,
        owner: AccountId,
        batch: BatchNumber,
        sequence: PaymentSequence,
        entry: PaymentEntry,
    ) {
        self.put_row::<PaymentEntries>(&(batch, sequence), &(self.height, entry));
        self.put_row::<PaymentLogs>(&owner, &PaymentLog { sequence, pending_run: None });
    }
}
