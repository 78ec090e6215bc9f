//! The durations and prices that a chain derives for a job. `docs/sizing.md` explains them.

use crate::{Amount, Genesis, JobSpec, Parameters};

/// A job is sized for at least its step limit over this factor, so that an understated
/// `expected_steps` cannot buy a short window, a short lease or a low fee.
const MAX_OVERRUN_FACTOR: u64 = 4;

wire_types! {
    /// What the chain's rules fix for one job (C1).
    #[derive(Copy)]
    pub struct JobTerms {
        pub stride: u64,
        /// The step count that sizes durations and the execution fee, and orders the queue.
        pub run_steps: u64,
        /// W (C6).
        pub window_blocks: u64,
        /// G (D4).
        pub game_blocks: u64,
        /// R (D6).
        pub replay_blocks: u64,
        pub bond: Amount,
        /// The price of 2f+1 replays to the step limit; at most half of `bond` (B2).
        pub replay_share: Amount,
        /// Escrowed when the job is added (B4).
        pub execution_fee: Amount,
    }
}

impl Parameters {
    /// Returns the blocks in which the slowest honest worker executes `step_count` steps.
    pub fn compute_run_blocks(&self, step_count: u64) -> u64 {
        step_count.div_ceil(self.steps_per_block)
    }
}

impl Genesis {
    /// Derives the terms of `spec`. They saturate for a job beyond the chain's limits.
    pub fn compute_job_terms(&self, spec: &JobSpec) -> JobTerms {
        let rules = &self.parameters;
        let min_steps = spec.step_limit.div_ceil(MAX_OVERRUN_FACTOR);
        let run_steps = spec.expected_steps.clamp(min_steps, spec.step_limit);
        let run_blocks = rules.compute_run_blocks(run_steps);
        let replay_price = (spec.step_limit.div_ceil(rules.steps_per_minor_unit))
            .saturating_mul(rules.replay_price_multiplier);
        let replay_share = replay_price.saturating_mul(self.validators.get_quorum_count() as u64);
        let bond = rules.min_bond.0.saturating_add(spec.limit.0 / rules.limit_to_bond_ratio);
        JobTerms {
            stride: gerdt_vm::compute_stride(spec.step_limit, rules.min_stride_steps),
            run_steps,
            window_blocks: rules.base_window_blocks.saturating_add(run_blocks),
            // Each player may have to execute the job again to rebuild its snapshots.
            game_blocks: rules.base_game_blocks.saturating_add(run_blocks.saturating_mul(2)),
            replay_blocks: rules.base_replay_blocks.saturating_add(run_blocks),
            bond: Amount(bond.max(replay_share.saturating_mul(2))),
            replay_share: Amount(replay_share),
            execution_fee: Amount(run_steps.div_ceil(rules.steps_per_minor_unit)),
        }
    }
}
