//! Tells a job that overruns its declared time from one that its executor hoards (S9).
//!
//! The two look the same until another party has executed the job on time. So the penalty of a live
//! executor waits for finality, which shows whether that party's trace was right.

use super::{Assignment, LateLease, Pool, RunStage};
use crate::rules::job::{JobEntry, JobState};
use crate::rules::ledger::{Ledger, Result};
use crate::types::tables::Workers;
use crate::types::{AccountId, Amount, Height, WorkerId};
use borsh::{BorshDeserialize, BorshSerialize};

/// Without a verifier, only a price limits hoarding (P6). So the expiry of a lease of at least this
/// multiple of `base_lease_blocks` is charged at once. Five doublings bring any lease to it (S3).
const MAX_UNVERIFIED_GRACE_FACTOR: u64 = 64;

/// What a job's leases have shown about its declared time.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OverrunState {
    /// The account of the first worker that has executed the job before its lease was late.
    on_time_account: Option<AccountId>,
    /// Whether the latest executor may be continuing the execution of an expired lease.
    is_resumed: bool,
    /// The time of the first watcher that has executed the job after its lease was late.
    watcher_run_blocks: Option<u64>,
    /// The height from which expiries are charged at once.
    grace_end_height: Option<Height>,
    pub held_penalty: Option<HeldPenalty>,
}

/// The penalty for a job's first expiry.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct HeldPenalty {
    pub account: AccountId,
    pub amount: Amount,
    /// Whether it stays among the account's bonded funds. Otherwise it is a lien (S8), because the
    /// account needs all its funds for the lease that would end it.
    pub is_bonded: bool,
}

impl JobEntry {
    /// Returns the account that leases the run at `run_index`, unless its worker may have executed
    /// the job under an earlier lease.
    fn find_witness_account(&self, run_index: usize) -> Option<AccountId> {
        let (run, state) = (&self.state.runs[run_index], self.state.overrun.0);
        match run.pool {
            // An ordinary job has no `state`, and its claim must not store one.
            Pool::Executors => (!state?.is_resumed).then_some(self.record.lease?.account),
            Pool::Watchers(verifier) => {
                let has_late_answer = state.is_some_and(|state| state.watcher_run_blocks.is_some());
                (run.expiry_count == 0 && !has_late_answer).then_some(verifier)
            }
        }
    }
}

impl Ledger<'_> {
    fn get_overrun_state<'j>(&self, job: &'j mut JobEntry) -> &'j mut OverrunState {
        // A row can omit only its last fields.
        job.state.admission.0 = Some(self.get_admission_terms(&job.state));
        job.state.overrun.0.get_or_insert_default()
    }

    /// Returns whether a job is so long that a second exclusive lease would be a long delay.
    fn is_long_job(&self, state: &JobState) -> bool {
        let run_blocks = state.get_schedule().run_ms / self.rules.block_interval_ms;
        run_blocks > self.rules.base_lease_blocks
    }

    /// Records that `worker` has executed `job`, by a claim or by the release of its slot.
    pub fn record_execution(&self, job: &mut JobEntry, worker: WorkerId) {
        if self.protocol_version < 5 || job.state.leader.is_some() || job.record.has_ended() {
            return;
        }
        let assignment =
            job.state.runs.iter().enumerate().find_map(|(index, run)| match run.stage {
                RunStage::Assigned(assignment) if run.stage.get_slot_owner() == Some(worker) => {
                    Some((index, assignment))
                }
                _ => None,
            });
        let Some((run_index, Assignment { height, deadline_height, .. })) = assignment else {
            return;
        };
        let is_on_time = self.height <= deadline_height;
        if is_on_time && let Some(account) = job.find_witness_account(run_index) {
            self.get_overrun_state(job).on_time_account.get_or_insert(account);
            self.open_hoarded_job(job);
        } else if run_index > 0 {
            self.get_overrun_state(job).watcher_run_blocks.get_or_insert(self.height - height);
        }
    }

    /// Records whether the executor that leases `job` has failed a lease.
    pub(super) fn record_executor(job: &mut JobEntry, has_failed: bool) {
        if let Some(state) = &mut job.state.overrun.0 {
            state.is_resumed = has_failed;
        }
    }

    /// Lets the verifiers of a long job claim it once its executor is late, if one has executed it on
    /// time, or if all would start too late to overtake an honest executor (C5).
    pub(super) fn open_hoarded_job(&self, job: &mut JobEntry) {
        let (state, runs) = (&job.state, job.state.get_verifier_runs());
        let is_confirmed = state.overrun.0.is_some_and(|state| state.on_time_account.is_some());
        let are_verifiers_queued = !runs.is_empty()
            && runs.iter().all(|run| run.stage == RunStage::Queued)
            && state.list_late_leases().iter().all(|late| late.run_index == 0);
        if self.protocol_version >= 5
            && (is_confirmed || are_verifiers_queued)
            && state.has_late_executor()
            && self.is_long_job(state)
        {
            self.open_claims(job);
        }
    }

    /// Returns the height at which a long job's late executor is also late by the time that a late
    /// watcher has needed, so that the watcher may claim (C5).
    pub fn find_opening_height(&self, state: &JobState) -> Option<Height> {
        let run_blocks = state.overrun.0?.watcher_run_blocks?;
        let late = state.list_late_leases().iter().find(|late| late.run_index == 0)?;
        let late_blocks = self.get_base_late_blocks() + run_blocks + run_blocks / 4;
        (!state.is_claimable && self.is_long_job(state))
            .then_some(late.lease.start_height + late_blocks)
    }

    /// Starts the grace period of a short job whose late executor `id` has prefetched other jobs.
    /// Those may be overrunning, so a worker with an idle core is no evidence against it.
    pub(super) fn record_late_executor(&self, job: &mut JobEntry, id: WorkerId) -> Result<()> {
        if self.protocol_version >= 5
            && job.state.get_schedule().run_ms <= self.rules.compute_prefetch_ms()
        {
            let worker = self.get_existing_row::<Workers>(&id)?;
            if worker.used_slot_count > worker.core_count {
                let end_height = self.height + self.rules.verification_blocks;
                self.get_overrun_state(job).grace_end_height.get_or_insert(end_height);
            }
        }
        Ok(())
    }

    /// Holds or waives the penalty for `late`, which is a live executor's lease that has expired on
    /// a job without a standing trace. Returns false if it must be charged at once.
    pub(super) fn defer_lease_penalty(
        &mut self,
        job: &mut JobEntry,
        late: &LateLease,
    ) -> Result<bool> {
        let lease_blocks = late.lease.deadline_height - late.lease.start_height;
        if job.state.get_verifier_runs().is_empty()
            && lease_blocks >= MAX_UNVERIFIED_GRACE_FACTOR * self.rules.base_lease_blocks
        {
            return Ok(false);
        }
        let (account, amount) = (late.lease.account, self.compute_penalty(job, late.reserved_bond));
        let (state, mut bonded) = (self.get_overrun_state(job), Amount::ZERO);
        match state.grace_end_height {
            Some(end_height) if self.height >= end_height => return Ok(false),
            Some(_) => {}
            None => {
                let is_bonded = self.get_unreserved_balance(&account)? >= amount;
                match is_bonded {
                    true => bonded = amount,
                    false => self.change_lien(&account, Amount::ZERO, amount)?,
                }
                state.held_penalty = Some(HeldPenalty { account, amount, is_bonded });
                state.grace_end_height = Some(self.height + self.rules.verification_blocks);
            }
        }
        self.change_bond(&account, late.reserved_bond, bonded).map(|()| true)
    }

    /// Ends the held penalty of `job`, which is ending. `accounts` have claimed its final trace.
    pub fn resolve_held_penalty(
        &mut self,
        job: &mut JobEntry,
        accounts: &[AccountId],
    ) -> Result<()> {
        let Some(state) = &mut job.state.overrun.0 else { return Ok(()) };
        let Some(HeldPenalty { account, amount, is_bonded }) = state.held_penalty.take() else {
            return Ok(());
        };
        if !is_bonded {
            self.change_lien(&account, amount, Amount::ZERO)?;
        }
        match (state.on_time_account.is_some_and(|witness| accounts.contains(&witness)), is_bonded)
        {
            (true, true) => self.burn_lease_penalty(account, job.id, amount),
            (true, false) => {
                self.add_debt(&account, amount)?;
                self.record_penalty(account, job.id, |record| record.expired_lease += amount)?;
                self.update_account(&account, |account| account.penalties += amount)
            }
            (false, true) => self.change_bond(&account, amount, Amount::ZERO),
            (false, false) => Ok(()),
        }
    }
}
