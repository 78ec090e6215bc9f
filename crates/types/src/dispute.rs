//! Traces, claims, games and replays.

use crate::{AccountId, Amount, ClaimIndex, Hash, Height, JobId, PublicKey, WorkerId, hash_value};
use crate::{ValidatorIndex, ValidatorSet};
use gerdt_vm::TerminalState;

wire_types! {
    /// The state hashes of one run, one per stride (C3).
    pub struct Trace {
        /// c_1 to c_(m-1). c_m is the hash of `terminal_state`.
        pub checkpoints: Vec<Hash>,
        pub terminal_state: TerminalState,
    }

    /// The steps from `start` to `end`. Both players agree on the state at `start`.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Interval {
        pub start: u64,
        pub end: u64,
    }

    /// The evidence that eliminated a claim.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum Evidence {
        /// Every validator executed the instruction at `step` (D3).
        Step { step: u64 },
        /// f+1 validators replayed the segment (D5).
        SegmentReplay { segment_index: u32 },
        /// f+1 validators replayed the job (D6).
        JobReplay,
        /// The claim is void, because its key was barred on another job. It may be right (W3).
        KeyBarred,
    }

    /// The opponent of a challenge, and the steps that their game covers (D1).
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Game {
        pub defender: ClaimIndex,
        pub interval: Interval,
    }

    /// An account's bond on a trace (C4).
    pub struct Claim {
        pub account: AccountId,
        /// The key that signed the claim. It receives the claim's turns.
        pub worker: WorkerId,
        pub trace_digest: Hash,
        /// Zero if the [`crate::VerifierBond`] of `worker` backs the claim.
        pub bond: Amount,
        pub height: Height,
        pub game: Option<Game>,
        pub eliminated_by: Option<Evidence>,
    }

    /// What validators are asked to execute again.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum ReplayTarget {
        /// One stride of steps, from step `segment_index` x stride (D5).
        Segment { segment_index: u32, start_hash: Hash },
        /// The whole job (D6).
        Job,
    }

    /// A replay that still lacks f+1 matching attestations.
    pub struct Replay {
        /// The position in the validator rotation at which the committee starts (D7).
        pub rotation_offset: u64,
        pub requested_height: Height,
        /// The height from which the committee has 2f+1 members.
        pub widening_height: Height,
        /// Each attester's operator key with the hash of its statement.
        pub attestations: Vec<(PublicKey, Hash)>,
    }

    /// What a validator observed in a replay.
    #[serde(rename_all = "snake_case")]
    pub enum ReplayStatement {
        Segment { job: JobId, segment_index: u32, start_hash: Hash, end_hash: Hash },
        Job { job: JobId, trace_digest: Hash, terminal_state: Box<TerminalState> },
    }

    /// An entry in the timeline of a challenged job.
    pub struct DisputeEvent {
        pub height: Height,
        pub kind: DisputeEventKind,
    }

    /// What happened in a dispute.
    #[serde(rename_all = "snake_case")]
    pub enum DisputeEventKind {
        Challenged { claim: ClaimIndex, game: Game },
        /// The ledger records none, but old evidence bundles hold them.
        Selected { claim: ClaimIndex, interval: Interval },
        /// `instruction` is absent when the step fetched none.
        StepExecuted { step: u64, pc: u64, instruction: Option<u32>, is_defender_right: bool },
        ReplayRequested { target: ReplayTarget },
        Eliminated { claim: ClaimIndex, evidence: Evidence },
        /// The proof behind the preceding `StepExecuted`.
        Refuted(Box<crate::game::Refutation>),
    }
}

impl Trace {
    /// Returns the digest that names this trace (C4).
    pub fn compute_digest(&self) -> Hash {
        hash_value("trace", self)
    }

    /// Returns m, the number of segments.
    pub fn get_segment_count(&self) -> usize {
        self.checkpoints.len() + 1
    }

    /// Returns the hash at the end of segment `segment_index`, counted from 0. Beyond its last
    /// segment a trace is extended with its terminal state (C3).
    pub fn get_end_hash(&self, segment_index: usize) -> Hash {
        let checkpoint = self.checkpoints.get(segment_index).copied();
        checkpoint.unwrap_or_else(|| self.terminal_state.compute_hash())
    }
}

impl Replay {
    pub fn has_attested(&self, operator_key: &PublicKey) -> bool {
        self.attestations.iter().any(|(attester, _)| attester == operator_key)
    }

    /// Returns the validators that owe this replay at `height`: f+1, and 2f+1 once widened (D7).
    pub fn get_replay_committee(
        &self,
        validators: &ValidatorSet,
        height: Height,
    ) -> Vec<ValidatorIndex> {
        let member_count = if height < self.widening_height {
            validators.get_max_faulty_count() + 1
        } else {
            validators.get_quorum_count()
        };
        let validator_count = validators.0.len() as u64;
        (0..member_count as u64)
            .map(|index| (self.rotation_offset % validator_count + index) % validator_count)
            .map(|index| index as ValidatorIndex)
            .collect()
    }
}

impl ReplayStatement {
    /// Returns the key of the replay that this statement answers.
    pub fn get_replay_key(&self) -> (JobId, ReplayTarget) {
        match *self {
            Self::Segment { job, segment_index, start_hash, .. } => {
                (job, ReplayTarget::Segment { segment_index, start_hash })
            }
            Self::Job { job, .. } => (job, ReplayTarget::Job),
        }
    }
}

impl Interval {
    pub fn get_step_count(&self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub fn contains_interval(&self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// Splits the interval into min(`arity`, step count) parts (D2).
    pub fn split_parts(&self, arity: u32) -> Vec<Interval> {
        let step_count = self.get_step_count();
        let part_count = step_count.min(arity.into());
        let get_boundary = |index: u64| {
            self.start
                + (u128::from(index) * u128::from(step_count) / u128::from(part_count)) as u64
        };
        (0..part_count)
            .map(|index| Interval { start: get_boundary(index), end: get_boundary(index + 1) })
            .collect()
    }

    /// Returns the steps whose hashes a dissection of this interval posts (D2).
    pub fn get_interior_steps(&self, arity: u32) -> Vec<u64> {
        self.split_parts(arity).iter().skip(1).map(|part| part.start).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interior_steps_follow_the_floor_formula() {
        assert_eq!(Interval { start: 100, end: 110 }.get_interior_steps(4), [102, 105, 107]);
        assert_eq!(Interval { start: 5, end: 8 }.get_interior_steps(16), [6, 7]);
        assert_eq!(Interval { start: 0, end: u64::MAX }.get_interior_steps(2), [u64::MAX / 2]);
        assert!(Interval { start: 5, end: 6 }.get_interior_steps(16).is_empty());
        assert!(Interval { start: 6, end: 5 }.split_parts(16).is_empty());
    }
}
