//! The refusal of late windows that an owner could not foresee when it signed its jobs (C6).

use crate::job::JobState;
use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result};
use gerdt_types::late_close::{ALL_PROGRAMS, MAX_UNCONFIRMED_CLOSE_S};
use gerdt_types::tables::{Batches, ProgramCaps, RuleChangeHeights};
use gerdt_types::{AccountId, Batch, BatchNumber, JobSpec, Refusal, RuleChange};
use std::collections::BTreeSet;

impl Ledger<'_> {
    pub fn plan_late_close(&self, owner: AccountId, number: BatchNumber) -> PlanResult<'static> {
        let batch = Batch { allows_late_close: true, ..self.get_owned_batch(owner, number)? };
        Ok(Plan::new(move |ledger| ledger.ensure_row::<Batches>(&number, &batch)))
    }

    /// Records the programs whose windows `change` can delay. Call it before `change` is stored.
    pub fn record_window_changes(&mut self, change: &RuleChange) -> Result<()> {
        let (old, new) = (self.genesis.load_parameters(&self.state)?.1, change.parameters);
        let height = self.height;
        if new.watch_cores < old.watch_cores
            || new.steps_per_block < old.steps_per_block
            || new.base_window_blocks > old.base_window_blocks
        {
            self.put_row::<RuleChangeHeights>(&ALL_PROGRAMS, &height);
        }
        for (program, cap) in &change.program_caps {
            let old_cap =
                self.get_row::<ProgramCaps>(program)?.unwrap_or(old.compute_default_rate());
            if cap.unwrap_or(new.compute_default_rate()) < old_cap {
                self.put_row::<RuleChangeHeights>(program, &height);
            }
        }
        Ok(())
    }

    /// Refuses a job that would close after [`MAX_UNCONFIRMED_CLOSE_S`], if the rules are newer than
    /// `batch` and its owner has not confirmed that. `states` are those of `specs`.
    pub fn validate_job_closes(
        &self,
        number: BatchNumber,
        &Batch { owner, created_height, allows_late_close, .. }: &Batch,
        specs: &[JobSpec],
        states: &[JobState],
    ) -> Result<(), PlanError> {
        let mut change_height = None;
        let programs = specs.iter().map(|spec| spec.program).chain([ALL_PROGRAMS]);
        for program in BTreeSet::from_iter(programs) {
            change_height = change_height.max(self.get_row::<RuleChangeHeights>(&program)?);
        }
        if change_height < Some(created_height) || allows_late_close {
            return Ok(());
        }
        let mut backlog = self.load_backlog(&owner)?;
        for state in states {
            let (check_ms, priority) = (state.admission.check_ms, state.schedule.priority);
            let queue_ms = backlog.get_wait_ms(priority);
            let close_blocks = self.rules.compute_close_blocks(&state.terms, check_ms, queue_ms);
            let close_s = close_blocks.saturating_mul(self.rules.block_interval_ms) / 1000;

            if close_s > MAX_UNCONFIRMED_CLOSE_S {
                Err(Refusal::LateClose(number))?;
            }
            backlog.add_job(priority, check_ms as i64);
        }
        Ok(())
    }
}
