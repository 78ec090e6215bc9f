//! The refusal of late windows that an owner could not foresee when it signed its jobs (C6).

use crate::job::JobState;
use crate::ledger::{Ledger, PlanError};
use gerdt_types::late_close::{LATE_CLOSE_REASON, MAX_UNCONFIRMED_CLOSE_S, format_confirmation_id};
use gerdt_types::tables::{OutstandingWork, RuleChangeHeights, Transfers, Version5Heights};
use gerdt_types::{Amount, Batch, BatchNumber, JobSpec, Refusal, hash_name};

impl Ledger<'_> {
    /// Refuses a job that would close after [`MAX_UNCONFIRMED_CLOSE_S`], if the rules are newer than
    /// `batch` and its owner has not confirmed that. `states` are those of `specs`.
    pub fn validate_job_closes(
        &self,
        number: BatchNumber,
        &Batch { owner, created_height, .. }: &Batch,
        specs: &[JobSpec],
        states: &[JobState],
    ) -> Result<(), PlanError> {
        // Both rows are absent before version 5.
        let activation_height = self.get_row::<Version5Heights>(&())?.map(|height| height - 1);
        let change_height = self.get_row::<RuleChangeHeights>(&())?.or(activation_height);
        let confirmation_key = (owner, owner, hash_name(&format_confirmation_id(number)));
        if change_height < Some(created_height) || self.has_row::<Transfers>(&confirmation_key)? {
            return Ok(());
        }
        let mut queue_ms = self.get_row::<OutstandingWork>(&owner)?.unwrap_or(0);
        for (spec, state) in specs.iter().zip(states) {
            let check_ms = state.get_check_ms();
            let close_blocks = self.rules.compute_close_blocks(&state.terms, check_ms, queue_ms);
            let close_s = close_blocks.saturating_mul(self.rules.block_interval_ms) / 1000;
            // The placeholders of a cancellation have limit 0.
            if close_s > MAX_UNCONFIRMED_CLOSE_S && spec.limit > Amount::ZERO {
                let (name, reason) = (spec.name.clone(), LATE_CLOSE_REASON.into());
                Err(Refusal::InvalidJob { name, reason })?;
            }
            queue_ms = queue_ms.saturating_add(check_ms);
        }
        Ok(())
    }
}
