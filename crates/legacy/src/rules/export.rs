//! What a migration reads from a state of version 5. It changes no rule.

use crate::rules::ledger::{Ledger, Result};
use crate::rules::schema::{JobStates, Timers};
use crate::rules::timers::TimerQueue;
use crate::types::tables::{BatchEvents, PendingPaymentRuns, RunChecks, Table, Version5Heights};
use crate::types::{Amount, Claim, ClaimIndex, Genesis, Job, JobId, KeyRange, StateRead};

pub use crate::rules::job::JobState;

/// Returns whether empty blocks still have to close claims, publish a payment run, or index the
/// payments by which the batches of a named event are judged.
pub fn has_pending_work(state: &dyn StateRead) -> Result<bool> {
    let has_rows = |range: KeyRange| state.scan_bytes(&range, 1).map(|rows| !rows.is_empty());
    Ok(has_rows(Timers::get_prefix_range(&(TimerQueue::Review as u8)))?
        || has_rows(PendingPaymentRuns::get_prefix_range(&()))?
        || (has_rows(RunChecks::get_prefix_range(&()))?
            && has_rows(BatchEvents::get_prefix_range(&()))?))
}

/// Reads the private states of jobs, which their rows hold only in part.
pub struct JobReader<'a>(Ledger<'a>);

impl<'a> JobReader<'a> {
    pub fn new(genesis: &'a Genesis, state: &'a dyn StateRead) -> Result<Self> {
        Ledger::new(genesis, state, 0).map(Self)
    }

    /// Returns the current state of the job `id`, unless it is pruned or aborted.
    pub fn load_state(&self, id: JobId, record: &Job) -> Result<Option<JobState>> {
        let row = self.0.get_row::<JobStates>(&id)?;
        row.map(|row| self.0.restore_job_state(id, record, row)).transpose()
    }

    /// Returns the confirmations of the unsettled job `id` whose bonds their verifiers may have
    /// reclaimed, so that `Claim::bond` overstates what they have posted.
    pub fn list_reclaimable_claims(
        &self,
        id: JobId,
        record: &Job,
        state: &JobState,
    ) -> Result<Vec<ClaimIndex>> {
        let is_undisputed = record.first_challenge_height.is_none()
            || state.admission.0.is_some_and(|terms| terms.is_dispute_resolved);
        let min_height = self.0.get_row::<Version5Heights>(&())?;
        let mut indexes = Vec::new();
        for index in state.get_verifier_runs().iter().filter_map(|run| run.claim) {
            let Claim { bond, height, .. } = self.0.get_claim(id, index)?;
            if is_undisputed && index > 0 && bond > Amount::ZERO && Some(height) >= min_height {
                indexes.push(index);
            }
        }
        Ok(indexes)
    }
}
