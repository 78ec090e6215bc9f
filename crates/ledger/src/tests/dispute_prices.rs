//! What a dispute can delay and what it costs, under the production rules with 100 validators (P6, B2).

use super::support::*;
use gerdt_vm::{DEFAULT_STRIDE, Status, TerminalState};

/// 20 minutes on the translator.
const JOB_STEPS: u64 = 1_000_000_000_000;

fn create_production_genesis() -> Genesis {
    Genesis {
        parameters: Parameters::default(),
        validators: create_validators(100),
        ..create_genesis(2)
    }
}

/// Starts a chain on which [`EXECUTOR`] leases one job. Nobody executes its program.
fn start_job(spec: JobSpec, verifiers: &[AccountId]) -> (TestChain, TerminalState) {
    let elf = create_program(10);
    let spec = JobSpec { program: hash_program(&elf), ..spec };
    let (chain, history) = TestChain::with_spec(create_production_genesis(), &elf, spec, verifiers);
    (chain, history.to_trace(DEFAULT_STRIDE).terminal_state)
}

/// Returns a trace of `step_count` steps whose hashes depend on `salt` from `wrong_index` on.
fn create_trace(
    chain: &TestChain,
    template: &TerminalState,
    step_count: u64,
    wrong_index: u64,
    salt: u64,
) -> Trace {
    let checkpoint_count = step_count.div_ceil(chain.get_terms().stride) - 1;
    let create_hash =
        |index| hash_value("checkpoint", &(index, if index < wrong_index { 0 } else { salt }));
    let terminal_state =
        TerminalState { status: Status::Halted, step_count, payout: 5 + salt, ..template.clone() };
    Trace { checkpoints: (0..checkpoint_count).map(create_hash).collect(), terminal_state }
}

fn serve_segment_replay(chain: &mut TestChain, truth: &Trace) {
    while chain.list_replay_targets().is_empty() {
        chain.advance_blocks(1);
    }
    let [ReplayTarget::Segment { segment_index, start_hash }] = chain.list_replay_targets()[..]
    else {
        panic!("expected one segment replay")
    };
    let end_hash = truth.get_end_hash(segment_index as usize);
    chain.certify_statement(&ReplayStatement::Segment {
        job: JOB,
        segment_index,
        start_hash,
        end_hash,
    });
    chain.advance_blocks(1);
}

/// On release 0.3.0 this delayed the payout by 3.1 hours, and the verifier earned nothing by it.
#[test]
fn two_silent_bonds_delay_a_long_job_by_minutes_and_reward_its_verifier() {
    let spec =
        JobSpec { expected_steps: JOB_STEPS, ..create_job_spec(0, Hash([0; 32]), 2 * JOB_STEPS) };
    let (mut chain, template) = start_job(spec, &[WATCHER]);
    chain.is_audited = false;
    let [truth, lie, late_lie] = [(0, 0), (100, 1), (400, 2)]
        .map(|(wrong_index, salt)| create_trace(&chain, &template, JOB_STEPS, wrong_index, salt));
    chain.advance_to_height(chain.get_job().lease.unwrap().deadline_height);
    let (claim_height, rules) = (chain.height, chain.genesis.parameters);
    chain.apply_action(EXECUTOR, create_claim(JOB, &lie));
    chain.apply_action(WATCHER, create_claim(JOB, &truth));
    // The window runs beside the first game, so this is the last block for a second one.
    chain.advance_to_height(chain.get_job().window_deadline_height.unwrap());
    chain.apply_action(get_sybil(0), create_claim(JOB, &late_lie));
    serve_segment_replay(&mut chain, &truth);
    serve_segment_replay(&mut chain, &truth);

    let settlement = chain.wait_for_settlement();
    assert_eq!(settlement.trace_digest, truth.compute_digest());
    let delay_s = (settlement.height - claim_height) * rules.block_interval_ms / 1000;
    println!("final {delay_s} s after the first claim");
    assert!(delay_s < 3 * 60, "the payout is {delay_s} s late");
    assert!(chain.get_account(WATCHER).earnings >= rules.min_bond);
    chain.assert_invariants();
}

#[test]
fn every_bond_leaves_the_winner_half_of_the_minimum_bond() {
    let genesis = create_production_genesis();
    for step_limit in (0..=46).map(|exponent| 1 << exponent) {
        for (limit, memory_bytes) in [(0, 0), (100_000, 64 << 20), (100_000_000, 1 << 30)] {
            let spec = JobSpec {
                limit: Amount(limit),
                memory_bytes,
                ..create_job_spec(0, Hash([0; 32]), step_limit)
            };
            let JobTerms { bond, replay_share, .. } = genesis.compute_job_terms(&spec);
            assert!(bond.0 / 2 - replay_share.0 >= genesis.parameters.min_bond.0 / 2, "{spec:?}");
        }
    }
}

/// On release 0.3.0 the first of these cost 56.75, whatever its memory.
#[test]
fn forcing_a_whole_replay_costs_in_proportion_to_its_steps_and_memory() {
    for (step_limit, memory_bytes) in
        [(16 * DEFAULT_STRIDE, 1 << 30), (64 * DEFAULT_STRIDE, 1 << 30), (1 << 46, 0)]
    {
        let spec = create_job_spec(0, Hash([0; 32]), step_limit);
        let (mut chain, template) = start_job(
            JobSpec { limit: Amount::ZERO, expected_steps: 0, memory_bytes, ..spec },
            &[],
        );
        chain.is_audited = false;
        let [truth, lie] = [0, 1].map(|salt| create_trace(&chain, &template, step_limit, 5, salt));
        chain.apply_action(EXECUTOR, create_claim(JOB, &truth));
        chain.apply_action(get_sybil(0), create_claim(JOB, &lie));
        while !chain.list_replay_targets().contains(&ReplayTarget::Job) {
            chain.advance_blocks(1);
        }
        let (trace_digest, terminal_state) = (truth.compute_digest(), truth.terminal_state.into());
        chain.certify_statement(&ReplayStatement::Job { job: JOB, trace_digest, terminal_state });

        // The attacker holds both claims, and so wins its own reward.
        let loss = chain.get_account(get_sybil(0)).slashed - chain.get_account(EXECUTOR).earnings
            + chain.get_terms().execution_fee;
        println!("a whole replay of {step_limit} steps and {memory_bytes} bytes costs {loss}");
        let rules = &chain.genesis.parameters;
        let execution_price =
            step_limit * (1 + memory_bytes / (256 << 20)) / rules.steps_per_minor_unit;
        assert!(
            loss.0
                >= rules.min_bond.0 / 2 + 2 * 67 * rules.replay_price_multiplier * execution_price
        );
    }
}
