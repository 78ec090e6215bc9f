//! Replays by validators: requests, start states, attestations and certificates (D5-D7).

use crate::job::{JobEntry, JobState};
use crate::ledger::{Ledger, Plan, PlanResult, Result, require_condition};
use crate::schema::SegmentRequests;
use crate::stage::{Stage, StageEvent};
use crate::traces::{Segment, TraceHashes};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::tables::{JobSpecs, Replays, Tasks};
use gerdt_types::{
    ClaimIndex, DisputeEventKind, Hash, Height, JobId, Lane, PublicKey, Refusal, Replay,
    ReplayStatement, ReplayTarget, Task, TaskKey, hash_value,
};

/// The steps that a core executes (2 x 10^9 per second) while a 1 Gbit/s link carries one byte.
const STEPS_PER_STATE_BYTE: u64 = 16;

/// A flood has at least this many standing traces besides the leading one (D6).
const MIN_FLOOD_TRACE_COUNT: u32 = 64;

/// The end hash that f+1 validators computed for a segment (D5).
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SegmentCertificate {
    segment: Segment,
    end_hash: Hash,
}

/// Who awaits a segment replay.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SegmentRequest {
    /// Each of these challenges has a task to supply the start state.
    challenge_count: u32,
    /// The claims on the leading trace that have this task as well.
    leading_suppliers: Vec<ClaimIndex>,
}

impl Segment {
    fn to_target(self) -> ReplayTarget {
        ReplayTarget::Segment { segment_index: self.index, start_hash: self.start_hash }
    }
}

impl JobState {
    /// Returns a segment in which a certificate contradicts the trace (D5).
    pub fn find_refuted_segment(&self, hashes: &TraceHashes) -> Option<u32> {
        let certificate =
            self.certificates.iter().find(|SegmentCertificate { segment, end_hash }| {
                // All traces share c_0.
                let previous_index = segment.index.checked_sub(1);
                previous_index.is_none_or(|index| hashes.get_end_hash(index) == segment.start_hash)
                    && hashes.get_end_hash(segment.index) != *end_hash
            });
        certificate.map(|certificate| certificate.segment.index)
    }

    fn is_job_replay_cheaper(&self) -> bool {
        self.terms.run_steps < self.segment_cost_steps
    }

    /// Whether games would cost the defender several executions, where a replay takes one.
    fn is_flooded(&self) -> bool {
        self.rival_count >= MIN_FLOOD_TRACE_COUNT
            && u64::from(self.rival_count) * self.terms.stride >= self.terms.run_steps
    }

    fn get_replay_steps(&self, target: ReplayTarget) -> u64 {
        match target {
            ReplayTarget::Segment { .. } => self.terms.stride,
            ReplayTarget::Job => self.terms.run_steps,
        }
    }
}

impl Ledger<'_> {
    /// D6.
    pub fn request_job_replay(&mut self, job: &mut JobEntry) {
        if !std::mem::replace(&mut job.state.is_job_replay_requested, true) {
            self.create_replay(job, ReplayTarget::Job, true);
        }
    }

    /// Replays a flooded job without waiting for G (D6). Its many bonds pay for every validator, so
    /// the replay does not wait for the faulty members of a committee either (D7).
    pub fn replay_if_flooded(&mut self, job: &mut JobEntry) {
        if job.state.is_flooded()
            && !std::mem::replace(&mut job.state.is_job_replay_requested, true)
        {
            self.create_replay(job, ReplayTarget::Job, false);
        }
    }

    /// Cancels the whole replay of a job whose dispute the removal of a void claim has ended (W3).
    /// One that an extension or the last eliminated claim has paid for continues.
    pub fn cancel_needless_job_replay(&mut self, job: &mut JobEntry) {
        let state = &mut job.state;
        let is_needed = state.rival_count > 0
            || state.stage == Stage::Replaying
            || (state.leader.is_none() && job.record.eliminated_claim_count > 0);
        if !is_needed && std::mem::take(&mut state.is_job_replay_requested) {
            state.segment_cost_steps = 0;
            self.delete_row::<Replays>(&(job.id, ReplayTarget::Job));
        }
    }

    /// Returns the segment whose replay decides between the trace `digest` and the leading one,
    /// and requests that replay if it is new (D5). Returns `None` if no segment is worth replaying.
    pub fn request_segment_replay(
        &mut self,
        job: &mut JobEntry,
        digest: Hash,
    ) -> Result<Option<Segment>> {
        if job.state.is_job_replay_cheaper() {
            return Ok(None);
        }
        let leading_digest = job.state.get_leading_digest().expect("a trace stands, so one leads");
        let leading_hashes = TraceHashes::new(&self.get_trace(job.id, leading_digest)?);
        if job.state.find_refuted_segment(&leading_hashes).is_some() {
            // The pending review is about to change the leading trace, and will then repeat.
            return Ok(None);
        }
        let hashes = TraceHashes::new(&self.get_trace(job.id, digest)?);
        let segment = self.find_first_difference(job.id, &leading_hashes, &hashes)?;
        let key = (job.id, segment.to_target());
        if !self.has_row::<SegmentRequests>(&key)? {
            // Validators build the initial state themselves.
            let state_bytes = match segment.index {
                0 => 0,
                _ => self.get_existing_row::<JobSpecs>(&job.id)?.memory_bytes,
            };
            job.state.segment_cost_steps +=
                job.state.terms.stride + state_bytes * STEPS_PER_STATE_BYTE;
            if job.state.is_job_replay_cheaper() {
                self.request_job_replay(job);
                self.request_review(job);
                return Ok(None);
            }
            self.put_row::<SegmentRequests>(&key, &SegmentRequest::default());
            self.create_replay(job, segment.to_target(), true);
        }
        Ok(Some(segment))
    }

    /// D7.
    fn create_replay(&mut self, job: &mut JobEntry, target: ReplayTarget, has_committee: bool) {
        let run_blocks = self.rules.compute_run_blocks(job.state.get_replay_steps(target));
        let committee_blocks =
            if has_committee { self.rules.base_widening_blocks + run_blocks } else { 0 };
        let replay = Replay {
            rotation_offset: self.chain.rotation_offset,
            requested_height: self.height,
            widening_height: self.height + committee_blocks,
            attestations: Vec::new(),
        };
        self.chain.rotation_offset += self.validators.get_max_faulty_count() as u64 + 1;
        self.put_row::<Replays>(&(job.id, target), &replay);
        self.record_event(job, DisputeEventKind::ReplayRequested { target });
    }

    /// Asks the defender for the start state of `segment`, and returns the replay's widening
    /// height. From then on the lease holder and verifiers on the leading trace are asked too:
    /// otherwise a silent defender and one silent sybil could force a replay of the whole job.
    pub fn assign_leading_suppliers(&mut self, job: &JobEntry, segment: Segment) -> Result<Height> {
        let key = (job.id, segment.to_target());
        let widening_height = self.get_existing_row::<Replays>(&key)?.widening_height;
        let mut suppliers = Vec::from_iter(job.record.defender);
        if let Some(digest) = job.state.get_leading_digest()
            && self.height >= widening_height
        {
            suppliers
                .extend(self.find_run_claims(job, digest)?.iter().flatten().map(|claim| claim.0));
        }
        let mut request = self.get_existing_row::<SegmentRequests>(&key)?;
        if request.leading_suppliers != suppliers {
            for &index in &request.leading_suppliers {
                self.set_supply_task(job.id, index, segment, false)?;
            }
            for &index in &suppliers {
                self.set_supply_task(job.id, index, segment, true)?;
            }
            request.leading_suppliers = suppliers;
            self.put_row::<SegmentRequests>(&key, &request);
        }
        Ok(widening_height)
    }

    pub fn join_segment_replay(
        &mut self,
        id: JobId,
        index: ClaimIndex,
        segment: Segment,
    ) -> Result<()> {
        let key = (id, segment.to_target());
        let mut request = self.get_existing_row::<SegmentRequests>(&key)?;
        request.challenge_count += 1;
        self.put_row::<SegmentRequests>(&key, &request);
        self.set_supply_task(id, index, segment, true)
    }

    /// The last challenge to leave cancels the replay (D7).
    pub fn leave_segment_replay(
        &mut self,
        id: JobId,
        index: ClaimIndex,
        segment: Segment,
    ) -> Result<()> {
        let key = (id, segment.to_target());
        let mut request = self.get_existing_row::<SegmentRequests>(&key)?;
        request.challenge_count -= 1;
        if !request.leading_suppliers.contains(&index) {
            self.set_supply_task(id, index, segment, false)?;
        }
        if request.challenge_count > 0 {
            self.put_row::<SegmentRequests>(&key, &request);
            return Ok(());
        }
        self.delete_row::<SegmentRequests>(&key);
        self.delete_row::<Replays>(&key);
        let mut suppliers = request.leading_suppliers.into_iter();
        suppliers.try_for_each(|index| self.set_supply_task(id, index, segment, false))
    }

    fn set_supply_task(
        &mut self,
        id: JobId,
        claim: ClaimIndex,
        segment: Segment,
        is_assigned: bool,
    ) -> Result<()> {
        let Segment { index: segment_index, start_hash } = segment;
        if segment_index == 0 {
            return Ok(());
        }
        let key = (self.get_claim(id, claim)?.worker, id, TaskKey::SupplyState { segment_index });
        let task = Task::SupplyState { claim, segment_index, start_hash };
        self.set_row::<Tasks>(&key, is_assigned.then_some(&task));
        Ok(())
    }

    /// Counts a validator's attestation. Any validator may attest, once per replay: f+1 equal
    /// statements include an honest one whether or not the signers were on the committee.
    pub fn plan_attestation<'t>(
        &self,
        signer: PublicKey,
        statement: &'t ReplayStatement,
    ) -> PlanResult<'t> {
        let is_validator =
            self.validators.0.iter().any(|validator| validator.operator_key == signer);
        require_condition(is_validator, Refusal::NotValidator(signer))?;
        let key = statement.get_replay_key();
        self.get_unsettled_record(key.0)?;
        let mut replay = self.get_row::<Replays>(&key)?.ok_or(Refusal::UnknownReplay)?;
        let is_repeated = replay.attestations.iter().any(|(attester, _)| *attester == signer);
        require_condition(!is_repeated, Refusal::Duplicate)?;
        if let ReplayStatement::Job { terminal_state, .. } = statement {
            let outcome = terminal_state.get_outcome();
            outcome.map_err(|error| Refusal::InvalidTrace { reason: error.to_string() })?;
        }

        let plan = Plan::new(move |ledger| {
            let statement_hash = hash_value("replay statement", statement);
            replay.attestations.push((signer, statement_hash));
            let matching = replay.attestations.iter().filter(|(_, hash)| *hash == statement_hash);
            let signers: Vec<_> = matching.map(|(attester, _)| *attester).collect();
            let is_certified = signers.len() > ledger.validators.get_max_faulty_count();
            ledger.set_row::<Replays>(&key, (!is_certified).then_some(&replay));
            if is_certified { ledger.apply_certificate(statement, signers) } else { Ok(()) }
        });
        let conflict_key = Some(hash_value("attestation slot", &(key, signer)));
        Ok(Plan { lane: Lane::Dispute, conflict_key, ..plan })
    }

    fn apply_certificate(
        &mut self,
        statement: &ReplayStatement,
        signers: Vec<PublicKey>,
    ) -> Result<()> {
        let (id, target) = statement.get_replay_key();
        let mut job = self.load_job(id)?;
        self.remove_void_claims(&mut job)?;
        let step_count = job.state.get_replay_steps(target);
        for signer in signers {
            *job.state.signer_steps.entry(signer).or_default() += step_count;
        }
        match *statement {
            ReplayStatement::Segment { segment_index, start_hash, end_hash, .. } => {
                let segment = Segment { index: segment_index, start_hash };
                job.state.certificates.push(SegmentCertificate { segment, end_hash });
                self.request_review(&mut job);
            }
            ReplayStatement::Job { trace_digest, ref terminal_state, .. } => {
                self.settle_job(&mut job, trace_digest, terminal_state, StageEvent::Replayed)?;
            }
        }
        self.save_job(job)
    }
}
