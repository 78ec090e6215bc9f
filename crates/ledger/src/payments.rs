//! Payment runs, holds and releases. They record exports and move no money.

use crate::ledger::*;
use gerdt_types::limits::MAX_PAYMENT_CONTROL_COUNT;
use gerdt_types::tables::*;
use gerdt_types::*;

impl Ledger<'_> {
    pub fn plan_payment_run<'t>(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        name: &'t str,
        timestamp_s: u64,
    ) -> PlanResult<'t> {
        validate_name("run id", name)?;
        validate_range("timestamp_s", timestamp_s, 0..=MAX_RUN_TIMESTAMP_S)?;
        let start_height = self.get_payment_cutoff(owner, batch)?;
        let key = (batch, hash_name(name));
        require_condition(!self.has_row::<PaymentRuns>(&key)?, Refusal::Duplicate)?;
        let plan = Plan::new(move |ledger| {
            let end_height = ledger.height;
            let run = PaymentRun { name: name.to_owned(), start_height, end_height, timestamp_s };
            ledger.put_row::<PaymentRuns>(&key, &run);
            ledger.put_row::<PaymentCutoffs>(&batch, &end_height);
            Ok(())
        });
        Ok(Plan { conflict_key: Some(hash_value("payment run slot", &key)), ..plan })
    }

    pub fn plan_payment_control<'t>(
        &self,
        owner: AccountId,
        batch: BatchNumber,
        job_indexes: &'t [u32],
        decision: PaymentDecision,
        observed_height: Height,
    ) -> PlanResult<'t> {
        let (job_count, max_count) = (job_indexes.len() as u64, MAX_PAYMENT_CONTROL_COUNT as u64);
        validate_range("the number of jobs", job_count, 1..=max_count)?;
        let cutoff = self.get_payment_cutoff(owner, batch)?;
        let ids = job_indexes.iter().map(move |&index| JobId { batch, index });
        for id in ids.clone() {
            let job = self.get_row::<Jobs>(&id)?.ok_or(Refusal::UnknownJob(id))?;
            let control = self.get_row::<PaymentControls>(&id)?;
            let is_covered = job.get_payable_height(control).is_ok_and(|height| height < cutoff);
            require_condition(!is_covered, Refusal::PaymentExported(id))?;
            let has_newer_hold = control.is_some_and(|control| {
                control.decision == PaymentDecision::Hold && control.height > observed_height
            });
            require_condition(
                decision == PaymentDecision::Hold || !has_newer_hold,
                Refusal::NewerHold(id),
            )?;
        }
        Ok(Plan::new(move |ledger| {
            let control = PaymentControl { decision, height: ledger.height };
            ids.for_each(|id| ledger.put_row::<PaymentControls>(&id, &control));
            Ok(())
        }))
    }

    /// Returns the `end_height` of the latest run of a batch that belongs to `account`.
    fn get_payment_cutoff(
        &self,
        account: AccountId,
        batch: BatchNumber,
    ) -> Result<Height, PlanError> {
        self.get_owned_batch(account, batch)?;
        Ok(self.get_row::<PaymentCutoffs>(&batch)?.unwrap_or_default())
    }
}
