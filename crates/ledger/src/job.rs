//! A job's record, and the rows that are derived from it.

use crate::ledger::*;
use crate::replays::SegmentCertificate;
use crate::review::Review;
use crate::scheduler::{Pool, Run, RunStage};
use crate::schema::{JobStates, QueuedJobs, Timers};
use crate::timers::{Timer, TimerEvent, TimerQueue};
use crate::traces::LeadingTrace;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::tables::{Batches, DisputeEvents, JobSpecs, Jobs, ResultRuns, Tasks};
use gerdt_types::*;
use std::collections::BTreeMap;

/// Jobs are queued as equally long if a core prefetches at least this many of them. Their order
/// hardly affects when a batch ends.
const SHORT_JOBS_PER_PREFETCH: u64 = 16;

/// The part of a job's record that clients do not need. Its size has a constant bound.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct JobState {
    pub terms: JobTerms,
    pub step_limit: u64,
    /// The executors' run, then one run per verifier.
    pub runs: Vec<Run>,
    /// Whether any account may claim: a lease has expired or a claim was admitted (C5).
    pub is_claimable: bool,
    pub leader: Option<LeadingTrace>,
    /// Standing traces other than the leading one.
    pub rival_count: u32,
    pub is_window_expired: bool,
    pub is_verification_expired: bool,
    pub review: Option<Review>,
    /// The latest defender against which a challenge was escalated.
    pub escalated_defender: Option<ClaimIndex>,
    /// The cost of all segment replays requested so far (D6).
    pub segment_cost_steps: u64,
    pub is_job_replay_requested: bool,
    pub certificates: Vec<SegmentCertificate>,
    /// The steps that each validator has replayed towards a certificate.
    pub signer_steps: BTreeMap<PublicKey, u64>,
    /// The parts of slashed bonds that are paid out when the last claim is closed (B2).
    pub signer_reward: Amount,
    pub claimant_reward: Amount,
    pub event_count: u32,
}

/// A job that is being changed. [`Ledger::save_job`] writes it back.
pub struct JobEntry {
    pub id: JobId,
    pub record: Job,
    pub state: JobState,
    stored: Option<(Job, JobState)>,
}

impl JobState {
    pub fn get_verifier_runs(&self) -> &[Run] {
        &self.runs[1..]
    }

    pub fn have_verifiers_claimed(&self) -> bool {
        self.get_verifier_runs().iter().all(|run| run.claim.is_some())
    }

    /// C6.
    pub fn is_window_closed(&self) -> bool {
        self.is_window_expired && (self.is_verification_expired || self.have_verifiers_claimed())
    }

    pub fn get_leading_digest(&self) -> Option<Hash> {
        self.leader.map(|leader| leader.digest)
    }
}

impl JobEntry {
    fn compute_status(&self) -> JobStatus {
        match &self.record.settlement {
            Some(_) => self.record.status,
            None if self.state.rival_count > 0 => JobStatus::Disputed,
            None if self.state.leader.is_some() => JobStatus::Claimed,
            None if self.state.runs[0].stage == RunStage::Queued => JobStatus::Queued,
            None => JobStatus::Leased,
        }
    }
}

impl Ledger<'_> {
    pub fn create_job(&mut self, id: JobId, spec: &JobSpec, verifiers: &[AccountId]) -> Result<()> {
        let record = Job {
            status: JobStatus::Queued,
            added_height: self.height,
            lease: None,
            first_claim_height: None,
            checked_height: None,
            first_challenge_height: None,
            last_elimination_height: None,
            defender: None,
            window_deadline_height: None,
            claim_count: 0,
            eliminated_claim_count: 0,
            settlement: None,
        };
        let state = self.create_job_state(spec, verifiers);
        self.save_job(JobEntry { id, record, state, stored: None })
    }

    fn create_job_state(&self, spec: &JobSpec, verifiers: &[AccountId]) -> JobState {
        let pools =
            [Pool::Executors].into_iter().chain(verifiers.iter().copied().map(Pool::Watchers));
        JobState {
            terms: self.genesis.compute_job_terms(spec),
            step_limit: spec.step_limit,
            runs: pools.map(Run::new).collect(),
            is_claimable: false,
            leader: None,
            rival_count: 0,
            is_window_expired: false,
            is_verification_expired: false,
            review: None,
            escalated_defender: None,
            segment_cost_steps: 0,
            is_job_replay_requested: false,
            certificates: Vec::new(),
            signer_steps: BTreeMap::new(),
            signer_reward: Amount::ZERO,
            claimant_reward: Amount::ZERO,
            event_count: 0,
        }
    }

    /// Gives a pruned job a new state with idle runs, so that it can be leased again (R8).
    pub fn restore_pruned_job(&self, id: JobId, record: Job) -> Result<JobEntry> {
        let verifiers = self.get_existing_row::<Batches>(&id.batch)?.spec.verifiers;
        let mut state = self.create_job_state(&self.get_existing_row::<JobSpecs>(&id)?, &verifiers);
        state.is_claimable = true;
        state.end_runs(&[]);
        Ok(JobEntry { id, record, state, stored: None })
    }

    /// Loads a job that a timer or queue entry refers to.
    pub fn load_job(&self, id: JobId) -> Result<JobEntry> {
        self.load_job_state(id, self.get_existing_row::<Jobs>(&id)?)
    }

    /// Loads a job that a transaction names.
    pub fn load_unsettled_job(&self, id: JobId) -> Result<JobEntry, PlanError> {
        Ok(self.load_job_state(id, self.get_unsettled_record(id)?)?)
    }

    pub fn get_unsettled_record(&self, id: JobId) -> Result<Job, PlanError> {
        let record = self.get_row::<Jobs>(&id)?.ok_or(Refusal::UnknownJob(id))?;
        require_condition(record.settlement.is_none(), Refusal::JobSettled(id))?;
        Ok(record)
    }

    fn load_job_state(&self, id: JobId, record: Job) -> Result<JobEntry> {
        let state = self.get_existing_row::<JobStates>(&id)?;
        Ok(JobEntry { id, stored: Some((record.clone(), state.clone())), record, state })
    }

    /// Settles `job` if C7 allows it, and writes it with everything that is derived from it.
    pub fn save_job(&mut self, mut job: JobEntry) -> Result<()> {
        self.settle_if_undisputed(&mut job)?;
        job.update_runs();
        job.record.status = job.compute_status();
        let JobEntry { id, record, state, stored } = job;
        let (old_record, old_state) =
            stored.as_ref().map(|(record, state)| (record, state)).unzip();
        if old_record != Some(&record) {
            self.put_row::<Jobs>(&id, &record);
        }
        if old_state != Some(&state) {
            self.put_row::<JobStates>(&id, &state);
        }
        for (index, run) in state.runs.iter().enumerate() {
            let old_stage = old_state.map_or(RunStage::Idle, |state| state.runs[index].stage);
            self.move_load(run, old_stage, state.terms.run_steps)?;
        }
        let old_rows = stored.map(|(record, state)| self.derive_job_rows(id, &record, &state));
        self.replace_rows(old_rows.unwrap_or_default(), self.derive_job_rows(id, &record, &state));
        Ok(())
    }

    /// Returns the job's queue entries, execution tasks and timers.
    fn derive_job_rows(&self, id: JobId, record: &Job, state: &JobState) -> Vec<Row> {
        let final_digest = record.settlement.as_ref().map(|settlement| settlement.trace_digest);
        let run_rows = state.runs.iter().filter_map(|run| match run.stage {
            RunStage::Idle => None,
            // No payout waits for a settled job, so it goes to the back (R8).
            RunStage::Queued if final_digest.is_some() => {
                Some(encode_row::<QueuedJobs>(&(run.pool, u64::MAX, id), &()))
            }
            RunStage::Queued => {
                // Longest first, except that a job that is late already goes to the front.
                let is_late = run.expiry_count > 0 || record.first_challenge_height.is_some();
                let priority =
                    if is_late { 0 } else { u64::MAX - self.get_queue_steps(record, state) };
                Some(encode_row::<QueuedJobs>(&(run.pool, priority, id), &()))
            }
            RunStage::Assigned(assignment) => {
                let task = Task::Execute {
                    assigned_height: assignment.height,
                    is_claimable: state.is_claimable || run.pool == Pool::Executors,
                    occupies_slot: assignment.occupies_slot,
                    leading_trace: final_digest.or(state.get_leading_digest()),
                };
                Some(encode_row::<Tasks>(&(assignment.worker, id, TaskKey::Execute), &task))
            }
        });
        let mut rows: Vec<Row> = run_rows.collect();
        if final_digest.is_some() && state.has_open_run() {
            rows.push(encode_row::<ResultRuns>(&id, &()));
        }
        self.visit_job_timers(record, state, |queue, height, event| {
            rows.push(encode_row::<Timers>(&Timer { queue, height, job: id, event }, &()));
        });
        rows
    }

    /// Returns the length by which a job is queued (S1). In whole blocks, jobs of similar length
    /// keep the order of their indexes, so the jobs of one block share pages of the state tree
    /// (journal/linear-cost.md). A job keeps the rule under which it was added.
    fn get_queue_steps(&self, record: &Job, state: &JobState) -> u64 {
        let (run_steps, rules) = (state.terms.run_steps, self.rules);
        match self.version_3_height {
            Some(height) if record.added_height >= height => {
                let min_steps = rules.prefetch_steps / SHORT_JOBS_PER_PREFETCH;
                rules
                    .compute_run_blocks(run_steps.max(min_steps))
                    .saturating_mul(rules.steps_per_block)
            }
            _ => run_steps,
        }
    }

    fn visit_job_timers(
        &self,
        record: &Job,
        state: &JobState,
        mut visit: impl FnMut(TimerQueue, Height, TimerEvent),
    ) {
        if let Some(review) = state.review {
            visit(TimerQueue::Review, review.height, TimerEvent::Review);
        }
        // A challenged job also waits for the dispute lane, until past its first challenge (T4).
        let (window_queue, lease_queue, min_height) = match record.first_challenge_height {
            None => (TimerQueue::Window, TimerQueue::Lease, 0),
            Some(height) => (TimerQueue::ChallengedWindow, TimerQueue::ChallengedLease, height),
        };
        for (index, run) in (0..).zip(&state.runs) {
            if let RunStage::Assigned(assignment) = run.stage
                && (assignment.occupies_slot || state.is_claimable)
            {
                let height = assignment.deadline_height.max(min_height);
                visit(lease_queue, height, TimerEvent::Lease(index));
            }
        }
        if let Some(settlement) = &record.settlement {
            if state.review.is_none() {
                let height = match state.has_open_run() {
                    true => self.compute_result_end_height(record),
                    false => settlement.height + self.rules.retention_blocks,
                };
                visit(TimerQueue::Pruning, height, TimerEvent::Pruning);
            }
            return;
        }
        let Some((window_height, first_claim_height)) =
            record.window_deadline_height.zip(record.first_claim_height)
        else {
            return;
        };
        let verification_height = first_claim_height + self.rules.verification_blocks;
        if !state.is_window_expired {
            visit(window_queue, window_height.max(min_height), TimerEvent::Window);
        } else if !state.is_window_closed() {
            visit(lease_queue, verification_height.max(min_height), TimerEvent::Verification);
        }
        if record.first_challenge_height.is_some() && !state.is_job_replay_requested {
            let checked_height = if state.have_verifiers_claimed() {
                record.checked_height.unwrap_or(0).min(verification_height)
            } else {
                verification_height
            };
            let nominal_close_height = window_height.max(checked_height);
            let height = nominal_close_height + state.terms.game_blocks + state.terms.replay_blocks;
            visit(TimerQueue::Escalation, height, TimerEvent::JobReplay);
        }
    }

    /// Appends to the job's timeline.
    pub fn record_event(&mut self, job: &mut JobEntry, kind: DisputeEventKind) {
        let event = DisputeEvent { height: self.height, kind };
        self.put_row::<DisputeEvents>(&(job.id, job.state.event_count), &event);
        job.state.event_count = job.state.event_count.saturating_add(1);
    }
}
