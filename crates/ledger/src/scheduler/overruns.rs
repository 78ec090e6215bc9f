//! Tells a job that overruns its declared time from one that its executor hoards (S9).
//!
//! The two look the same until another party has executed the job on time. So the penalty of a live
//! executor waits for the job's first claim.

use super::{Assignment, LateLease, RunStage};
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{AccountId, Amount, Height, WorkerId};

/// What a job's leases have shown about its declared time.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OverrunState {
    /// Whether a worker has executed the job before its lease was late.
    is_time_confirmed: bool,
    /// Whether the latest executor may be continuing the execution of an expired lease.
    is_resumed: bool,
    /// The height from which expiries are charged at once.
    grace_end_height: Option<Height>,
    /// The penalty for the first expiry. It stays among its account's bonded funds.
    pub held_penalty: Option<(AccountId, Amount)>,
}

impl Ledger<'_> {
    fn get_overrun_state<'j>(&self, job: &'j mut JobEntry) -> &'j mut OverrunState {
        // A row can omit only its last fields.
        job.state.admission.0 = Some(self.get_admission_terms(&job.state));
        job.state.overrun.0.get_or_insert_default()
    }

    /// Returns whether `job` is so long that a second exclusive lease would be a long delay.
    fn is_long_job(&self, job: &JobEntry) -> bool {
        let run_blocks = job.state.get_schedule().run_ms / self.rules.block_interval_ms;
        run_blocks > self.rules.base_lease_blocks
    }

    /// Records that `worker` has executed `job`, by a claim or by the release of its slot.
    pub fn record_execution(&self, job: &mut JobEntry, worker: WorkerId) {
        if self.protocol_version < 5 || job.state.leader.is_some() || job.record.has_ended() {
            return;
        }
        let run_index = job.state.runs.iter().position(|run| {
            matches!(run.stage, RunStage::Assigned(Assignment { deadline_height, .. })
                if run.stage.get_slot_owner() == Some(worker) && self.height <= deadline_height)
        });
        let is_confirmed = match run_index {
            // An ordinary job's claim must not change its stored state.
            Some(0) => job.state.overrun.0.is_some_and(|state| !state.is_resumed),
            index => index.is_some(),
        };
        if is_confirmed {
            self.get_overrun_state(job).is_time_confirmed = true;
            self.open_hoarded_job(job);
        }
    }

    /// Records whether the executor that leases `job` has failed a lease.
    pub(super) fn record_executor(job: &mut JobEntry, has_failed: bool) {
        if let Some(state) = &mut job.state.overrun.0 {
            state.is_resumed = has_failed;
        }
    }

    /// Lets a verifier that has executed a long job on time claim it once its executor is late (C5).
    pub(super) fn open_hoarded_job(&self, job: &mut JobEntry) {
        if job.state.overrun.0.is_some_and(|state| state.is_time_confirmed)
            && job.state.has_late_executor()
            && self.is_long_job(job)
        {
            self.open_claims(job);
        }
    }

    /// Holds or waives the penalty for `late`, which is a live executor's lease that has expired on
    /// a job without a standing trace. Returns false if the job's grace period has ended.
    pub(super) fn defer_lease_penalty(
        &mut self,
        job: &mut JobEntry,
        late: &LateLease,
    ) -> Result<bool> {
        let (account, penalty) =
            (late.lease.account, self.compute_penalty(job, late.reserved_bond));
        let (state, mut held) = (self.get_overrun_state(job), Amount::ZERO);
        match state.grace_end_height {
            Some(end_height) if self.height >= end_height => return Ok(false),
            Some(_) => {}
            None => {
                held = penalty;
                state.held_penalty = Some((account, held));
                state.grace_end_height = Some(self.height + self.rules.verification_blocks);
            }
        }
        self.change_bond(&account, late.reserved_bond, held).map(|()| true)
    }

    /// Ends the held penalty of `job`, which has just been claimed, or aborted if not `is_claimed`.
    pub fn resolve_held_penalty(&mut self, job: &mut JobEntry, is_claimed: bool) -> Result<()> {
        let Some(state) = &mut job.state.overrun.0 else { return Ok(()) };
        match state.held_penalty.take() {
            Some((account, penalty)) if is_claimed && state.is_time_confirmed => {
                self.burn_lease_penalty(account, job.id, penalty)
            }
            Some((account, penalty)) => self.change_bond(&account, penalty, Amount::ZERO),
            None => Ok(()),
        }
    }
}
