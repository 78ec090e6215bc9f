//! A job's record, and how it is created, loaded and saved.

use crate::ledger::{Ledger, PlanError, Result, is_planted, require_condition};
use crate::packed::Packed;
use crate::replays::SegmentCertificate;
use crate::review::Review;
use crate::scheduler::{EXECUTOR_RUN, Schedule};
use crate::schema::JobStates;
use crate::stage::{Stage, StageEvent};
use crate::traces::LeadingTrace;
use borsh::{BorshDeserialize, BorshSerialize};

use gerdt_types::tables::{
    Batches, DeclaredRates, DisputeEvents, JobHeaders, JobSpecs, Jobs, OutstandingWork,
    ProgramCaps, UrgentWork,
};
use gerdt_types::{
    AccountId, Amount, Backlog, Batch, BatchNumber, ClaimIndex, DisputeEvent, DisputeEventKind,
    Hash, Job, JobId, JobSpec, JobStatus, JobTerms, Parameters, ProgramRates, PublicKey, Refusal,
};
use std::collections::BTreeMap;

/// The part of a job's record that clients do not need. Its size has a constant bound.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct JobState {
    /// Only [`Self::apply_event`] changes it.
    pub stage: Stage,
    pub terms: JobTerms,
    pub step_limit: u64,
    pub limit: Amount,
    /// The latest claim of a lease holder.
    pub executor_claim: Option<ClaimIndex>,
    /// In the order of the batch, and of their runs in `schedule`.
    pub verifiers: Vec<Verifier>,
    pub leader: Option<LeadingTrace>,
    /// Standing traces other than the leading one.
    pub rival_count: u32,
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
    pub schedule: Schedule,
    pub admission: AdmissionTerms,
}

/// An account that checks a job.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Verifier {
    pub account: AccountId,
    /// Its standing claim. After the settlement, the one that stood then.
    pub claim: Option<ClaimIndex>,
}

/// What a job's admission fixes beside [`JobTerms`].
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AdmissionTerms {
    /// What the job adds to [`OutstandingWork`] (C6).
    pub check_ms: u64,
    pub base_window_blocks: u64,
}

/// A job that is being changed. [`Ledger::save_job`] writes it back. It has over 1 KiB, so
/// it is passed in a box.
pub struct JobEntry {
    pub id: JobId,
    pub record: Job,
    pub state: JobState,
    /// Both as they were loaded.
    stored: Option<(Job, JobState)>,
}

impl JobState {
    /// Moves the job to its next stage.
    pub fn apply_event(&mut self, event: StageEvent) {
        let stage = self.stage;
        self.stage = stage
            .find_successor(event)
            .unwrap_or_else(|| panic!("{event:?} cannot occur in stage {stage:?}"));
    }

    pub fn find_verifier(&self, account: AccountId) -> Option<&Verifier> {
        self.verifiers.iter().find(|verifier| verifier.account == account)
    }

    pub fn is_verifier(&self, account: AccountId) -> bool {
        self.find_verifier(account).is_some()
    }

    pub fn have_verifiers_claimed(&self) -> bool {
        self.verifiers.iter().all(|verifier| verifier.claim.is_some())
    }

    pub fn is_window_closed(&self) -> bool {
        self.stage == Stage::Closed
    }

    pub fn get_leading_digest(&self) -> Option<Hash> {
        self.leader.map(|leader| leader.digest)
    }
}

impl JobEntry {
    pub fn count_standing_claims(&self) -> u32 {
        self.record.claim_count - self.record.eliminated_claim_count - self.record.void_claim_count
    }

    /// Marks the runs from which the job awaits a claim. A job with no standing trace is leased again.
    /// The runs of a settled job follow its result instead.
    fn update_runs(&mut self) {
        if !self.record.has_ended() {
            let (is_open, has_leader) =
                (!self.state.is_window_closed(), self.state.leader.is_some());
            for (index, run) in self.state.schedule.runs.iter_mut().enumerate() {
                let has_claim = if index == EXECUTOR_RUN {
                    has_leader
                } else {
                    self.state.verifiers[index - 1].claim.is_some()
                };
                run.is_needed = is_open && !has_claim;
            }
        }
    }

    fn compute_status(&self) -> JobStatus {
        let state = &self.state;
        match state.stage {
            // The settlement has chosen between final and failed.
            Stage::Settled => self.record.status,
            Stage::Aborted => JobStatus::Aborted,
            _ if state.rival_count > 0 => JobStatus::Disputed,
            _ if state.leader.is_some() => JobStatus::Claimed,
            _ if state.schedule.runs[EXECUTOR_RUN].leases.is_empty() => JobStatus::Queued,
            _ => JobStatus::Leased,
        }
    }
}

impl Ledger<'_> {
    /// Admits a job, which fixes the earliest close of its window (P7).
    pub fn create_job(&mut self, id: JobId, state: JobState) -> Result<()> {
        let check_ms = state.admission.check_ms;
        let outstanding_ms = self.add_outstanding_work(&state.schedule, check_ms as i64)?;
        let outstanding_ms = if is_planted!(WindowIgnoresQueue) { 0 } else { outstanding_ms };
        let close_blocks = self.rules.compute_close_blocks(&state.terms, check_ms, outstanding_ms);

        let window_deadline_height = Some(self.get_window_start_height() + close_blocks);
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
            verification_deadline_height: None,
            void_claim_count: 0,
            bond: state.terms.bond,
            full_extension_price: state.terms.compute_full_extension_price(self.rules.min_bond),
            extension_count: 0,
        };
        self.save_job(Box::new(JobEntry { id, record, state, stored: None }))
    }

    pub fn load_backlog(&self, owner: &AccountId) -> Result<Backlog> {
        let total_ms = self.get_row::<OutstandingWork>(owner)?.unwrap_or(0);
        Ok(Backlog { total_ms, urgent_ms: self.get_row::<UrgentWork>(owner)?.unwrap_or(0) })
    }

    /// Adds `change_ms` to the backlog of a job's owner. Returns what the job waits for without it.
    pub fn add_outstanding_work(&mut self, job: &Schedule, change_ms: i64) -> Result<u64> {
        let mut backlog = match job.priority {
            0 => {
                let total_ms = self.get_row::<OutstandingWork>(&job.owner)?.unwrap_or(0);
                Backlog { total_ms, urgent_ms: 0 }
            }
            _ => self.load_backlog(&job.owner)?,
        };
        let wait_ms = backlog.get_wait_ms(job.priority);
        backlog.add_job(job.priority, change_ms);
        let Backlog { total_ms, urgent_ms } = backlog;
        self.set_row::<OutstandingWork>(&job.owner, (total_ms > 0).then_some(&total_ms));
        if job.priority > 0 {
            self.set_row::<UrgentWork>(&job.owner, (urgent_ms > 0).then_some(&urgent_ms));
        }
        Ok(wait_ms)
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
        let run_ms = self.rules.compute_run_ms(spec, rates);
        let terms = self.rules.compute_job_terms(self.validators.get_quorum_count(), spec, rates);
        let check_ms = match is_planted!(QueueUsesDeclaredRate) {
            true => run_ms,
            false => self.rules.compute_check_ms(spec, rates),
        };
        let Parameters { base_window_blocks, .. } = self.rules;
        let verifiers =
            batch.spec.verifiers.iter().map(|&account| Verifier { account, claim: None });
        JobState {
            stage: Stage::Unclaimed,
            terms,
            step_limit: spec.step_limit,
            limit: spec.limit,
            executor_claim: None,
            verifiers: verifiers.collect(),
            leader: None,
            rival_count: 0,
            review: None,
            escalated_defender: None,
            segment_cost_steps: 0,
            is_job_replay_requested: false,
            certificates: Vec::new(),
            signer_steps: BTreeMap::new(),
            signer_reward: Amount::ZERO,
            claimant_reward: Amount::ZERO,
            event_count: 0,
            schedule: Schedule::new(batch.owner, run_ms, spec.priority, &batch.spec.verifiers),
            admission: AdmissionTerms { check_ms, base_window_blocks },
        }
    }

    /// Gives a pruned job a new state with idle runs, so that it can be leased again (R8).
    pub fn restore_pruned_job(&self, id: JobId, record: Job) -> Result<Box<JobEntry>> {
        let mut state = JobState { stage: Stage::Settled, ..self.load_initial_state(id)? };
        state.schedule.is_claimable = true;
        state.schedule.end_runs(&[]);
        Ok(Box::new(JobEntry { id, record, state, stored: None }))
    }

    /// Loads a job that a timer or queue entry refers to.
    pub fn load_job(&self, id: JobId) -> Result<Box<JobEntry>> {
        self.load_job_state(id, self.get_existing_row::<Jobs>(&id)?)
    }

    /// Loads a job that a transaction names.
    pub fn load_unsettled_job(&self, id: JobId) -> Result<Box<JobEntry>, PlanError> {
        Ok(self.load_job_state(id, self.get_unsettled_record(id)?)?)
    }

    pub fn get_unsettled_record(&self, id: JobId) -> Result<Job, PlanError> {
        let Some(record) = self.get_row::<Jobs>(&id)? else {
            return Err(self.explain_absent_job(id)?.into());
        };
        require_condition(record.settlement.is_none(), Refusal::JobSettled(id))?;
        require_condition(record.status != JobStatus::Aborted, Refusal::JobAborted(id))?;
        Ok(record)
    }

    fn load_job_state(&self, id: JobId, record: Job) -> Result<Box<JobEntry>> {
        let Packed(state) = self.get_existing_row::<JobStates>(&id)?;
        let stored = Some((record.clone(), state.clone()));
        Ok(Box::new(JobEntry { id, stored, record, state }))
    }

    /// Settles `job` if C7 allows it, and writes it with everything that is derived from it.
    pub fn save_job(&mut self, mut job: Box<JobEntry>) -> Result<()> {
        // In the grace period, an expired window is about to open again (U6).
        if self.height > self.grace_end_height {
            job.close_verified_window();
            self.settle_if_undisputed(&mut job)?;
        }
        job.update_runs();
        self.end_obsolete_leases(&mut job)?;
        job.record.status = job.compute_status();
        let JobEntry { id, ref record, ref state, stored: ref old } = *job;
        let (old_record, old_state) = old.as_ref().map(|(record, state)| (record, state)).unzip();
        if old_record != Some(record) {
            self.put_row::<Jobs>(&id, record);
        }
        if old_state != Some(state) {
            self.write_row::<JobStates>(&id, Some(&Packed(state)));
        }
        if record.has_ended() && old_record.is_some_and(|old| !old.has_ended()) {
            self.add_outstanding_work(&state.schedule, -(state.admission.check_ms as i64))?;
        }
        self.replace_job_rows(id, old_record.zip(old_state), (record, state))
    }

    /// Appends to the job's timeline.
    pub fn record_event(&mut self, job: &mut JobEntry, kind: DisputeEventKind) {
        let event = DisputeEvent { height: self.height, kind };
        self.put_row::<DisputeEvents>(&(job.id, job.state.event_count), &event);
        job.state.event_count = job.state.event_count.saturating_add(1);
    }
}
