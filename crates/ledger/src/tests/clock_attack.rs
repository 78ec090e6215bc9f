//! One attacker plays both sides of a game at the last moment, with f censoring leaders and an
//! outage of the honest ones (T1, T4, D4).

use super::support::*;

const VALIDATOR_COUNT: usize = 100;
/// The first validators propose no honest transaction, and vouch for every lane.
const CENSOR_COUNT: usize = 33;

fn advance_censored_blocks(chain: &mut TestChain, block_count: u64) {
    for _ in 0..block_count {
        chain.end_vouched_block(0..CENSOR_COUNT);
    }
}

/// The honest challenge reaches the validators at the window's deadline. No honest leader proposes
/// it until the attacker's own game has passed its deadline too, and `outage_blocks` more.
fn run_attack(claim_offset: i64, move_offset: i64, outage_blocks: u64, sybil_lie_step: u64) {
    let genesis = Genesis { validators: create_validators(VALIDATOR_COUNT), ..create_genesis(1) };
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[]);
    let claimant = chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
    let window_deadline = chain.get_job().window_deadline_height.unwrap();
    while chain.height < window_deadline - 1 {
        chain.end_vouched_block(0..VALIDATOR_COUNT);
    }
    advance_censored_blocks(&mut chain, 1u64.strict_add_signed(claim_offset));
    let sybil = chain.claim_history(get_sybil(0), &truth.forge_run(sybil_lie_step, 300, 1));
    let game_blocks = chain.get_terms().game_blocks;
    advance_censored_blocks(&mut chain, game_blocks.strict_add_signed(move_offset));
    let (account, refutation) = chain.plan_refutations(&[claimant, sybil.clone()]).remove(0);
    chain.apply_action(account, refutation);
    advance_censored_blocks(&mut chain, 16);
    assert_eq!(chain.list_eliminations().iter().flatten().count(), 1);

    advance_censored_blocks(&mut chain, outage_blocks);
    // The honest leaders return with empty mempools, and so without watermarks (T3).
    advance_censored_blocks(&mut chain, (VALIDATOR_COUNT - CENSOR_COUNT) as u64);
    assert_eq!(chain.get_job().settlement, None);

    chain.claim_history(WATCHER, &truth);
    for _ in 0..game_blocks + chain.get_terms().replay_blocks {
        chain.advance_blocks(1);
        chain.serve_replays(&truth);
    }
    chain.assert_settles_to(&truth);
    let is_slashed = |account| chain.get_account(account).slashed > Amount::ZERO;
    assert_eq!([EXECUTOR, sybil.account, WATCHER].map(is_slashed), [true, true, false]);
}

#[test]
fn last_block_play_on_both_sides_with_censors_and_an_outage_finalizes_no_lie() {
    for claim_offset in [-1, 0, 1] {
        for move_offset in [-1, 0, 1] {
            for outage_blocks in [0, 300] {
                // The sybil loses its game, or wins it and leads.
                for sybil_lie_step in [1, 200] {
                    run_attack(claim_offset, move_offset, outage_blocks, sybil_lie_step);
                }
            }
        }
    }
}
