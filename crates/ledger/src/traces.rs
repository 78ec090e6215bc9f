//! The form of a trace (C3), and which traces stand and lead (C4).

use crate::job::{JobEntry, JobState};
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::{RivalOrder, RivalTraces, TraceClaims};
use crate::stage::StageEvent;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::UNINDEXED_CLAIM_COUNT;
use gerdt_types::tables::{Claims, JobSpecs, Traces};
use gerdt_types::{ClaimIndex, Hash, JobId, TableRead, Trace, validate_range};

/// The trace that has stood longest without a break.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LeadingTrace {
    pub digest: Hash,
    pub standing_claim_count: u32,
}

/// A standing trace other than the leading one.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RivalTrace {
    /// The claim since which the trace has stood without a break.
    first_claim: ClaimIndex,
    pub standing_claim_count: u32,
}

/// One stride of a trace, with the state at its start.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub index: u32,
    pub start_hash: Hash,
}

/// The hashes c_1 to c_m of a trace.
pub struct TraceHashes(Vec<Hash>);

impl TraceHashes {
    pub fn new(trace: &Trace) -> Self {
        Self([&trace.checkpoints[..], &[trace.terminal_state.compute_hash()]].concat())
    }

    /// Beyond its last segment a trace is extended with c_m (C3).
    pub fn get_end_hash(&self, segment_index: u32) -> Hash {
        self.0[(segment_index as usize).min(self.0.len() - 1)]
    }
}

/// C3.
pub fn validate_trace(trace: &Trace, job: &JobState) -> Result<(), String> {
    let step_count =
        trace.terminal_state.get_outcome().map_err(|error| error.to_string())?.step_count;
    validate_range("step_count", step_count, 0..=job.step_limit)
        .map_err(|error| error.to_string())?;
    let (actual, expected) =
        (trace.get_segment_count(), step_count.div_ceil(job.terms.stride).max(1));
    if actual as u64 != expected {
        return Err(format!("it has {actual} segments, but {step_count} steps need {expected}"));
    }
    let TraceHashes(mut hashes) = TraceHashes::new(trace);
    hashes.sort_unstable();
    match hashes.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(format!("hash {} repeats", pair[0])),
        None => Ok(()),
    }
}

impl Ledger<'_> {
    pub fn get_trace(&self, id: JobId, digest: Hash) -> Result<Trace> {
        self.get_existing_row::<Traces>(&(id, digest))
    }

    /// Returns the first segment in which two distinct traces of job `id` differ.
    pub fn find_first_difference(
        &self,
        id: JobId,
        left: &TraceHashes,
        right: &TraceHashes,
    ) -> Result<Segment> {
        let index = (0..left.0.len().max(right.0.len()) as u32)
            .find(|&index| left.get_end_hash(index) != right.get_end_hash(index))
            .expect("no hash of a trace repeats, so distinct traces differ when extended");
        let start_hash = match index.checked_sub(1) {
            Some(previous_index) => left.get_end_hash(previous_index),
            None => self.compute_initial_hash(id)?,
        };
        Ok(Segment { index, start_hash })
    }

    /// Returns c_0. Only a dispute about the first segment needs it.
    fn compute_initial_hash(&self, id: JobId) -> Result<Hash> {
        let spec = self.get_existing_row::<JobSpecs>(&id)?;
        let program = self.get_job_commitment(id, &spec.program)?;
        let hash = gerdt_vm::compute_initial_hash(&program, &spec.to_machine_config());
        Ok(hash.expect("the configuration was validated when the job was added"))
    }

    pub fn count_standing_claims(&self, job: &JobEntry, digest: Hash) -> Result<u32> {
        match job.state.leader {
            Some(leader) if leader.digest == digest => Ok(leader.standing_claim_count),
            _ => {
                let rival = self.get_row::<RivalTraces>(&(job.id, digest))?;
                Ok(rival.map_or(0, |rival| rival.standing_claim_count))
            }
        }
    }

    pub fn find_oldest_claim(&self, id: JobId, digest: Hash) -> Result<Option<ClaimIndex>> {
        let first_claims = self.state.scan_rows::<Claims>(&id, UNINDEXED_CLAIM_COUNT as usize)?;
        for ((_, index), claim) in first_claims {
            if claim.trace_digest == digest && claim.eliminated_by.is_none() {
                return Ok(Some(index));
            }
        }
        Ok(self.get_first_row::<TraceClaims>(&(id, digest))?.map(|((_, _, index), ())| index))
    }

    pub fn add_standing_claim(
        &mut self,
        job: &mut JobEntry,
        digest: Hash,
        index: ClaimIndex,
    ) -> Result<()> {
        if index >= UNINDEXED_CLAIM_COUNT {
            self.put_row::<TraceClaims>(&(job.id, digest, index), &());
        }
        match &mut job.state.leader {
            None => {
                job.record.defender = Some(index);
                job.state.leader = Some(LeadingTrace { digest, standing_claim_count: 1 });
                self.open_window(job, StageEvent::LeaderChanged);
            }
            Some(leader) if leader.digest == digest => leader.standing_claim_count += 1,
            Some(_) => {
                let mut rival =
                    self.get_row::<RivalTraces>(&(job.id, digest))?.unwrap_or_else(|| {
                        job.state.rival_count += 1;
                        self.put_row::<RivalOrder>(&(job.id, index), &digest);
                        RivalTrace { first_claim: index, standing_claim_count: 0 }
                    });
                rival.standing_claim_count += 1;
                self.put_row::<RivalTraces>(&(job.id, digest), &rival);
            }
        }
        Ok(())
    }

    pub fn remove_standing_claim(
        &mut self,
        job: &mut JobEntry,
        digest: Hash,
        index: ClaimIndex,
    ) -> Result<()> {
        self.delete_row::<TraceClaims>(&(job.id, digest, index));
        let Some(leader) = job.state.leader.as_mut().filter(|leader| leader.digest == digest)
        else {
            let mut rival = self.get_existing_row::<RivalTraces>(&(job.id, digest))?;
            rival.standing_claim_count -= 1;
            match rival.standing_claim_count {
                0 => self.remove_rival(job, digest, &rival),
                _ => self.put_row::<RivalTraces>(&(job.id, digest), &rival),
            }
            return Ok(());
        };
        leader.standing_claim_count -= 1;
        if leader.standing_claim_count == 0 {
            self.promote_oldest_rival(job)?;
        }
        if job.record.defender == Some(index) {
            job.record.defender = match job.state.leader {
                Some(leader) => self.find_oldest_claim(job.id, leader.digest)?,
                None => None,
            };
            self.request_review(job);
        }
        Ok(())
    }

    fn promote_oldest_rival(&mut self, job: &mut JobEntry) -> Result<()> {
        let Some((_, digest)) = self.get_first_row::<RivalOrder>(&job.id)? else {
            job.state.leader = None;
            job.state.apply_event(StageEvent::LeaderLost);
            return Ok(());
        };
        let rival = self.get_existing_row::<RivalTraces>(&(job.id, digest))?;
        self.remove_rival(job, digest, &rival);
        let RivalTrace { first_claim, standing_claim_count } = rival;
        job.state.leader = Some(LeadingTrace { digest, standing_claim_count });
        if !self.has_own_window(job, first_claim)? && !is_planted!(WindowNeverReopens) {
            self.open_window(job, StageEvent::LeaderChanged);
        }
        Ok(())
    }

    fn remove_rival(&mut self, job: &mut JobEntry, digest: Hash, rival: &RivalTrace) {
        job.state.rival_count -= 1;
        self.delete_row::<RivalTraces>(&(job.id, digest));
        self.delete_row::<RivalOrder>(&(job.id, rival.first_claim));
    }
}
