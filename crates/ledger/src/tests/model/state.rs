//! A state of the model, and which states count as equal.

use super::faulty_watcher::{FAULTY_KEY, is_bond_spent};
use crate::schema::*;
use crate::tests::support::*;

#[derive(Clone)]
pub struct ModelState {
    pub chain: TestChain,
    /// Whether the honest account has seen a reason to claim. Its claim takes the longest time
    /// that P5 allows, `base_window_blocks`, to reach the validators.
    pub is_claim_due: bool,
    /// Whether validators 0 to 2 have given a receipt for the honest account's claim.
    pub is_claim_sent: bool,
    /// Its lane, if it was valid on the state after the open block's ancestors (T2).
    pub pending_lane: Option<Lane>,
    /// Blocks for which the job was challenged and had an honest claim, but no whole replay.
    pub delay_blocks: u64,
}

impl ModelState {
    pub fn new(chain: TestChain) -> Self {
        Self {
            chain,
            is_claim_due: false,
            is_claim_sent: false,
            pending_lane: None,
            delay_blocks: 0,
        }
    }

    /// Encodes what determines the future. Deadlines are relative to the current height, which
    /// makes the search finite without a bound on height. Balances, the timeline and the heights
    /// of past events are left out.
    fn encode_identity(&self) -> Vec<u8> {
        let chain = &self.chain;
        let (job, state) = (chain.get_job(), chain.get_job_state(JOB));
        let claims = chain
            .list_rows::<Claims>(&JOB)
            .into_iter()
            .map(|(_, claim)| (claim.worker, claim.trace_digest, claim.game, claim.eliminated_by));
        let mut bytes = encode(&(
            Vec::from_iter(claims),
            chain.is_barred(WATCHER, FAULTY_KEY),
            is_bond_spent(chain),
        ));
        if job.has_ended() {
            return encode(&(bytes, job.settlement.map(|settlement| settlement.trace_digest)));
        }
        let is_challenged = job.first_challenge_height.is_some();
        bytes.extend(encode(&(
            self.is_claim_due,
            self.is_claim_sent,
            self.pending_lane,
            self.delay_blocks,
            is_challenged,
        )));
        bytes.extend(encode(&(
            state.schedule.is_claimable,
            job.claim_count == 0 && state.schedule.runs[0].expiry_count > 0,
            state.leader,
            state.stage,
        )));
        bytes.extend(encode(&(
            state.segment_cost_steps,
            state.is_job_replay_requested,
            job.extension_count,
            &state.certificates,
        )));
        bytes.extend(
            state
                .schedule
                .runs
                .iter()
                .map(|run| u8::from(run.is_needed && run.list_active_leases().count() == 0)),
        );

        let lane_heights =
            chain.find_row::<LaneHeights>(&()).unwrap_or_else(|| [(); 4].map(|()| vec![0; 4]));
        let mut append_deadline = |tag: Vec<u8>, deadline: Height, lanes: &[Lane]| {
            bytes.extend(encode(&(tag, (deadline + 1).saturating_sub(chain.height))));
            let heights = lanes.iter().flat_map(|&lane| &lane_heights[lane as usize]);
            bytes.extend(heights.map(|&height| u8::from(height > deadline)));
        };
        let earliest_close_height = job.window_deadline_height.unwrap_or(0);
        append_deadline(vec![u8::from(state.schedule.is_unserved)], earliest_close_height, &[]);
        for timer in chain.list_timers().into_iter().filter(|timer| timer.job == JOB) {
            append_deadline(encode(&timer.event), timer.height, timer.queue.get_lanes());
        }
        if let Some(height) =
            job.verification_deadline_height.filter(|_| !state.have_verifiers_claimed())
        {
            append_deadline(Vec::new(), height, &[]);
        }
        for (key, challenge) in chain.list_rows::<Challenges>(&JOB) {
            let deadline =
                challenge.escalation_height.map_or(0, |height| height + state.terms.replay_blocks);
            append_deadline(encode(&(key, challenge.segment)), deadline, &[]);
        }
        bytes.extend(encode(&chain.list_rows::<RivalOrder>(&JOB)));
        bytes
    }
}

impl std::hash::Hash for ModelState {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.encode_identity().hash(hasher);
    }
}

impl PartialEq for ModelState {
    fn eq(&self, other: &Self) -> bool {
        self.encode_identity() == other.encode_identity()
    }
}

impl std::fmt::Debug for ModelState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (self.chain.get_job(), self.chain.list_rows::<DisputeEvents>(&())).fmt(formatter)
    }
}
