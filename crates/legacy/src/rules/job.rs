//! A job's record, and how it is created, loaded and saved.

use crate::rules::ledger::{Ledger, PlanError, Result, is_planted, require_condition};
use crate::rules::replays::SegmentCertificate;
use crate::rules::review::Review;
use crate::rules::scheduler::overruns::OverrunState;
use crate::rules::scheduler::{Appended, LateLease, Pool, Run, RunStage, Schedule};
use crate::rules::schema::JobStates;
use crate::rules::stored_state::{RecordProgress, StoredState};
use crate::rules::traces::LeadingTrace;
use crate::types::limits::MAX_EXTENSION_COUNT;
use crate::types::tables::{
    Batches, DeclaredRates, DisputeEvents, JobHeaders, JobSpecs, Jobs, OutstandingWork, ProgramCaps,
};
use crate::types::{
    AccountId, Amount, Batch, BatchNumber, ClaimIndex, DisputeEvent, DisputeEventKind, Hash,
    Height, Job, JobId, JobSpec, JobStatus, JobTerms, Parameters, ProgramRates, PublicKey, Refusal,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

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
    /// Present in every job that is loaded under version 4.
    pub schedule: Appended<Schedule>,
    /// Present in a job that was admitted or extended under version 5, or that has `overrun`.
    pub admission: Appended<AdmissionTerms>,
    pub overrun: Appended<OverrunState>,
}

/// What version 5 fixes at a job's admission beside [`JobTerms`], and the state that it adds.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AdmissionTerms {
    /// What the job adds to [`OutstandingWork`] (C6).
    pub check_ms: u64,
    pub base_window_blocks: u64,
    pub lease_penalty: Amount,
    /// Prices the job's extensions (C10).
    pub min_bond: Amount,
    /// C10.
    pub extension_count: u8,
    /// Whether a verifier's claim was eliminated before the settlement (C6).
    pub has_eliminated_verifier: bool,
    /// Whether its verifiers' bonds have become reclaimable again after a challenge (S8).
    pub is_dispute_resolved: bool,
}

impl AdmissionTerms {
    fn new(rules: &Parameters, check_ms: u64) -> Self {
        let Parameters { base_window_blocks, lease_penalty, min_bond, .. } = *rules;
        Self {
            check_ms,
            base_window_blocks,
            lease_penalty,
            min_bond,
            extension_count: 0,
            has_eliminated_verifier: false,
            is_dispute_resolved: false,
        }
    }
}

/// A job that is being changed. [`Ledger::save_job`] writes it back.
pub struct JobEntry {
    pub id: JobId,
    pub record: Job,
    pub state: JobState,
    /// Both as they were loaded, and the row from which the state came.
    stored: Option<(Job, JobState, StoredState)>,
}

impl JobState {
    pub fn get_verifier_runs(&self) -> &[Run] {
        &self.runs[1..]
    }

    pub fn is_verifier(&self, account: AccountId) -> bool {
        self.get_verifier_runs().iter().any(|run| run.pool == Pool::Watchers(account))
    }

    pub fn list_late_leases(&self) -> &[LateLease] {
        self.schedule.0.as_ref().map_or(&[], |schedule| &schedule.late_leases)
    }

    pub fn has_late_executor(&self) -> bool {
        self.list_late_leases().iter().any(|late| late.run_index == 0)
    }

    pub fn get_schedule(&self) -> &Schedule {
        self.schedule.0.as_ref().expect("version 4 gives every loaded job a schedule")
    }

    pub fn get_schedule_mut(&mut self) -> &mut Schedule {
        self.schedule.0.as_mut().expect("version 4 gives every loaded job a schedule")
    }

    pub fn is_verifier_claim(&self, index: ClaimIndex) -> bool {
        self.get_verifier_runs().iter().any(|run| run.claim == Some(index))
    }

    /// Returns whether every verifier has a claim. From version 5 on, an eliminated one is none.
    pub fn have_verifiers_claimed(&self) -> bool {
        self.get_verifier_runs().iter().all(|run| run.claim.is_some())
            && !self.admission.0.is_some_and(|terms| terms.has_eliminated_verifier)
    }

    /// C6.
    pub fn is_window_closed(&self) -> bool {
        self.is_window_expired && (self.is_verification_expired || self.have_verifiers_claimed())
    }

    /// Returns whether the last extension has left the job to its whole replay (C10).
    pub fn awaits_replay(&self) -> bool {
        self.admission.0.is_some_and(|terms| terms.extension_count == MAX_EXTENSION_COUNT)
    }

    /// Returns what the job adds to [`OutstandingWork`]. Version 4 added its declared time.
    pub fn get_check_ms(&self) -> u64 {
        self.admission.0.map_or_else(|| self.get_schedule().run_ms, |terms| terms.check_ms)
    }

    pub fn get_leading_digest(&self) -> Option<Hash> {
        self.leader.map(|leader| leader.digest)
    }
}

impl JobEntry {
    /// Keeps the window open until at least `height` (C6).
    pub fn extend_window(&mut self, height: Height) {
        self.record.window_deadline_height = self.record.window_deadline_height.max(Some(height));
    }

    fn compute_status(&self) -> JobStatus {
        match &self.record.settlement {
            Some(_) => self.record.status,
            None if self.record.status == JobStatus::Aborted => JobStatus::Aborted,
            None if self.state.rival_count > 0 => JobStatus::Disputed,
            None if self.state.leader.is_some() => JobStatus::Claimed,
            None if self.state.runs[0].stage == RunStage::Queued
                && !self.state.has_late_executor() =>
            {
                JobStatus::Queued
            }
            None => JobStatus::Leased,
        }
    }
}

impl Ledger<'_> {
    /// Admits a job, which fixes the earliest close of its window (P7).
    pub fn create_job(&mut self, id: JobId, state: JobState) -> Result<()> {
        let mut window_deadline_height = None;
        if let Some(Schedule { owner, limit, .. }) = state.schedule.0 {
            let check_ms = state.get_check_ms();
            let outstanding_ms = self.add_outstanding_work(owner, check_ms as i64)?;
            let outstanding_ms = if is_planted!(WindowIgnoresQueue) { 0 } else { outstanding_ms };
            let close_blocks =
                self.rules.compute_close_blocks(&state.terms, check_ms, outstanding_ms);
            let max_blocks = self.get_max_close_blocks(limit, state.step_limit);
            window_deadline_height = Some(self.height + close_blocks.min(max_blocks));
        }
        let record = Job {
            status: JobStatus::Queued,
            added_height: self.height,
            lease: None,
            first_claim_height: None,
            checked_height: None,
            first_challenge_height: None,
            last_elimination_height: None,
            defender: None,
            window_deadline_height,
            claim_count: 0,
            eliminated_claim_count: 0,
            settlement: None,
        };
        self.save_job(JobEntry { id, record, state, stored: None })
    }

    /// A job from before version 5 follows the current rules.
    pub fn get_admission_terms(&self, state: &JobState) -> AdmissionTerms {
        state.admission.0.unwrap_or_else(|| AdmissionTerms::new(&self.rules, state.get_check_ms()))
    }

    /// Adds `change_ms` to the checking time of the unsettled jobs of `owner`. Returns the old sum.
    pub fn add_outstanding_work(&mut self, owner: AccountId, change_ms: i64) -> Result<u64> {
        let old_ms = self.get_row::<OutstandingWork>(&owner)?.unwrap_or(0);
        let new_ms = old_ms.saturating_add_signed(change_ms);
        self.set_row::<OutstandingWork>(&owner, (new_ms > 0).then_some(&new_ms));
        Ok(old_ms)
    }

    /// Derives the initial state of each of `specs`, which belong to the batch `number`.
    pub fn create_job_states(
        &self,
        number: BatchNumber,
        batch: &Batch,
        specs: &[JobSpec],
    ) -> Result<Vec<JobState>> {
        let mut states = Vec::with_capacity(specs.len());
        for specs in specs.chunk_by(|left, right| left.program == right.program) {
            let rates = ProgramRates {
                declared: self.get_row::<DeclaredRates>(&(number, specs[0].program))?,
                cap: self.get_row::<ProgramCaps>(&specs[0].program)?,
            };
            states.extend(specs.iter().map(|spec| self.create_job_state(batch, spec, rates)));
        }
        Ok(states)
    }

    /// Returns the job's specification, without its input if the job has a row in `JobHeaders`.
    pub fn load_job_header(&self, id: JobId) -> Result<JobSpec> {
        self.get_row::<JobHeaders>(&id)?.map_or_else(|| self.get_existing_row::<JobSpecs>(&id), Ok)
    }

    fn load_initial_state(&self, id: JobId) -> Result<JobState> {
        let batch = self.get_existing_row::<Batches>(&id.batch)?;
        let specs = [self.load_job_header(id)?];
        Ok(self.create_job_states(id.batch, &batch, &specs)?.remove(0))
    }

    fn create_job_state(&self, batch: &Batch, spec: &JobSpec, rates: ProgramRates) -> JobState {
        let verifiers = batch.spec.verifiers.iter().copied();
        let pools = [Pool::Executors].into_iter().chain(verifiers.map(Pool::Watchers));
        let (terms, schedule) = if self.protocol_version < 4 {
            (crate::rules::v3::terms::compute_job_terms(self.genesis, spec), None)
        } else {
            let run_ms = self.rules.compute_run_ms(spec, rates);
            (
                self.rules.compute_job_terms(self.validators.get_quorum_count(), spec, rates),
                Some(Schedule::new(batch.owner, batch.spec.machine_version, spec.limit, run_ms)),
            )
        };
        let admission = (self.protocol_version >= 5).then(|| {
            let version =
                if is_planted!(QueueUsesDeclaredRate) { 4 } else { self.protocol_version };
            AdmissionTerms::new(&self.rules, self.rules.compute_check_ms(spec, rates, version))
        });
        JobState {
            terms,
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
            schedule: Appended(schedule),
            admission: Appended(admission),
            overrun: Appended(None),
        }
    }

    /// Gives a pruned job a new state with idle runs, so that it can be leased again (R8).
    pub fn restore_pruned_job(&self, id: JobId, record: Job) -> Result<JobEntry> {
        let mut state = self.load_initial_state(id)?;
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
        require_condition(record.status != JobStatus::Aborted, Refusal::JobAborted(id))?;
        Ok(record)
    }

    fn load_job_state(&self, id: JobId, record: Job) -> Result<JobEntry> {
        let row = self.get_existing_row::<JobStates>(&id)?;
        let mut state = self.restore_job_state(id, &record, row.clone())?;
        let stored = Some((record.clone(), state.clone(), row));
        if self.protocol_version >= 4 && state.schedule.0.is_none() {
            state.schedule = self.load_initial_state(id)?.schedule;
        }
        Ok(JobEntry { id, stored, record, state })
    }

    /// Settles `job` if C7 allows it, and writes it with everything that is derived from it.
    pub fn save_job(&mut self, mut job: JobEntry) -> Result<()> {
        self.update_dispute_bonds(&mut job)?;
        self.settle_if_undisputed(&mut job)?;
        if let Some((record, state, _)) = &job.stored
            && state.is_window_closed()
            && record.settlement.is_none()
            && (job.record.settlement.is_some() || !job.state.is_window_closed())
        {
            // The closed window has refused the claims of late executors until now (P8).
            self.extend_late_leases(&mut job);
        }
        job.update_runs();
        self.end_obsolete_leases(&mut job)?;
        job.record.status = job.compute_status();
        if let Some(schedule) = &mut job.state.schedule.0 {
            schedule.progress = RecordProgress::new(&job.record);
        }
        let JobEntry { id, record, state, stored } = job;
        let (old, row) = stored.map(|(record, state, row)| ((record, state), row)).unzip();
        let (old_record, old_state) = old.as_ref().map(|(record, state)| (record, state)).unzip();
        if old_record != Some(&record) {
            self.put_row::<Jobs>(&id, &record);
        }
        if !row.is_some_and(|row| row.implies_state(&record, &state, self.get_base_late_blocks())) {
            self.put_row::<JobStates>(&id, &StoredState(state.clone()));
        }
        if let Some(schedule) = &state.schedule.0 {
            self.move_loads(old_state, &state)?;
            self.update_unfunded_loads(id, old_state, &state)?;
            if record.has_ended() && old_record.is_some_and(|old| !old.has_ended()) {
                self.add_outstanding_work(schedule.owner, -(state.get_check_ms() as i64))?;
            }
        } else {
            for (index, run) in state.runs.iter().enumerate() {
                let old_stage = old_state.map_or(RunStage::Idle, |state| state.runs[index].stage);
                self.move_load(run, old_stage, state.terms.run_steps)?;
            }
        }
        self.replace_job_rows(id, old_record.zip(old_state), (&record, &state))
    }

    /// Appends to the job's timeline.
    pub fn record_event(&mut self, job: &mut JobEntry, kind: DisputeEventKind) {
        let event = DisputeEvent { height: self.height, kind };
        self.put_row::<DisputeEvents>(&(job.id, job.state.event_count), &event);
        job.state.event_count = job.state.event_count.saturating_add(1);
    }
}
