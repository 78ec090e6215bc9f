//! The row of a job's private state, which is rewritten only when the record does not imply it.
//!
//! An ordinary job's lease, claims and settlement all show in its public record. Loading a job
//! applies their usual effect to the stored state. Saving it compares that prediction with the real
//! state, so a wrong prediction costs a write and nothing else (journal/job-cost.md).

use crate::rules::job::JobState;
use crate::rules::ledger::{Ledger, Result};
use crate::rules::scheduler::{Assignment, RunStage};
use crate::rules::traces::LeadingTrace;
use crate::types::{Amount, Hash, Job, JobId, JobTerms};
use borsh::{BorshDeserialize, BorshSerialize};

/// A job's state when it was last written. Its terms and rewards are always current.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StoredState(pub JobState);

/// The events of a job's record that a state includes.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecordProgress {
    has_lease: bool,
    claim_count: u32,
    is_settled: bool,
}

impl RecordProgress {
    pub fn new(record: &Job) -> Self {
        Self {
            has_lease: record.lease.is_some(),
            claim_count: record.claim_count,
            is_settled: record.settlement.is_some(),
        }
    }
}

impl StoredState {
    /// Returns the number of extensions that all accounts have bought for the job (C10).
    pub fn get_extension_count(&self) -> u8 {
        self.0.admission.0.map_or(0, |terms| terms.extension_count)
    }

    /// Returns the terms that the job's admission fixed.
    pub fn get_terms(&self) -> JobTerms {
        self.0.terms
    }

    /// Returns the `min_bond` that prices the job's extensions, or `None` for the current one (C10).
    pub fn get_min_bond(&self) -> Option<Amount> {
        self.0.admission.0.map(|terms| terms.min_bond)
    }

    /// Returns whether this row yields `state` beside `record`, so that it can stay.
    pub fn implies_state(self, record: &Job, state: &JobState, late_blocks: u64) -> bool {
        // Only without a challenge is the leading trace that of the first claim.
        let get_digest = || {
            state.get_leading_digest().filter(|_| record.first_challenge_height.is_none()).ok_or(())
        };
        self.apply_record(record, late_blocks, get_digest)
            .is_ok_and(|predicted| predicted == *state)
    }

    /// Applies the events that `record` has gained since this row was written. It must depend on
    /// nothing else that can change. No rule change alters `late_blocks` (V5).
    fn apply_record<E>(
        self,
        record: &Job,
        late_blocks: u64,
        get_first_digest: impl FnOnce() -> Result<Hash, E>,
    ) -> Result<JobState, E> {
        let mut state = self.0;
        let Some(schedule) = &mut state.schedule.0 else { return Ok(state) };
        let old = std::mem::replace(&mut schedule.progress, RecordProgress::new(record));
        if let Some(lease) = record.lease.filter(|_| !old.has_lease) {
            state.runs[0].stage = RunStage::Assigned(Assignment::from_first_lease(lease));
            (schedule.was_leased, schedule.reserved_bond) = (true, state.terms.bond);
        }
        if let Some(height) = record.first_claim_height.filter(|_| old.claim_count == 0) {
            (state.runs[0].stage, state.runs[0].claim) = (RunStage::Idle, Some(0));
            schedule.reserved_bond = Amount::ZERO;
            state.open_claims(height + late_blocks);
            state.leader =
                Some(LeadingTrace { digest: get_first_digest()?, standing_claim_count: 0 });
        }
        if let Some(leader) = state.leader.as_mut().filter(|_| record.claim_count > old.claim_count)
        {
            leader.standing_claim_count = record.claim_count;
            for run in &mut state.runs[1..] {
                if run.claim.is_none() && record.checked_height.is_some() {
                    (run.stage, run.claim) = (RunStage::Idle, Some(record.claim_count - 1));
                }
            }
        }
        if !old.is_settled && record.settlement.is_some() {
            state.is_window_expired = true;
        }
        Ok(state)
    }
}

impl Ledger<'_> {
    /// Returns the current state of the job `id`, whose rows are `record` and `stored`.
    pub fn restore_job_state(
        &self,
        id: JobId,
        record: &Job,
        stored: StoredState,
    ) -> Result<JobState> {
        stored.apply_record(record, self.get_base_late_blocks(), || match &record.settlement {
            // Its claims may be pruned.
            Some(settlement) => Ok(settlement.trace_digest),
            None => Ok(self.get_claim(id, 0)?.trace_digest),
        })
    }
}
