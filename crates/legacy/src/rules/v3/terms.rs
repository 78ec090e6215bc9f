//! The durations and prices of a job under version 3.

use crate::types::{Amount, Genesis, JobSpec, JobTerms};

pub fn compute_job_terms(genesis: &Genesis, spec: &JobSpec) -> JobTerms {
    let (rules, run_steps) = (&genesis.parameters, spec.get_run_steps());
    let run_blocks = rules.compute_run_blocks(run_steps);
    let replay_price = (spec.step_limit.div_ceil(rules.steps_per_minor_unit))
        .saturating_mul(rules.replay_price_multiplier);
    let replay_share = replay_price.saturating_mul(genesis.validators.get_quorum_count() as u64);
    let bond = rules.min_bond.0.saturating_add(spec.limit.0 / rules.limit_to_bond_ratio);
    JobTerms {
        stride: crate::vm::compute_stride(spec.step_limit, rules.min_stride_steps),
        run_steps,
        window_blocks: rules.base_window_blocks.saturating_add(run_blocks),
        game_blocks: rules.base_game_blocks.saturating_add(run_blocks.saturating_mul(2)),
        replay_blocks: rules.base_replay_blocks.saturating_add(run_blocks),
        bond: Amount(bond.max(replay_share.saturating_mul(2))),
        replay_share: Amount(replay_share),
        execution_fee: Amount(run_steps.div_ceil(rules.steps_per_minor_unit)),
    }
}
