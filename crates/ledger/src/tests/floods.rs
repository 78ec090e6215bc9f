//! Many sybils on one job: delay and money (P2, B2).

use super::support::*;

/// Starts a job on which the honest [`EXECUTOR`] faces sybils that each lie at their own step.
fn start_flood(sybil_count: usize, arity: u32) -> (TestChain, History, Vec<Player>) {
    let mut genesis = create_genesis(sybil_count);
    genesis.parameters.dissection_arity = arity;
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(512), &[]);
    let mut players = vec![chain.claim_history(EXECUTOR, &truth)];
    for index in 0..sybil_count {
        let lie = truth.forge_run(index as u64 % 512 + 1, 512, index as u64);
        players.push(chain.claim_history(get_sybil(index), &lie));
    }
    (chain, truth, players)
}

#[test]
fn time_to_finality_is_flat_in_the_number_of_sybils_that_play() {
    for arity in [2, 16] {
        let heights = [1, 50, 500].map(|sybil_count| {
            let (mut chain, truth, players) = start_flood(sybil_count, arity);
            chain.play_games(&players);
            let expected = (0..sybil_count as u64).map(|step| Some(Evidence::Step { step }));
            assert_eq!(chain.list_eliminations()[1..], expected.collect::<Vec<_>>());
            (chain.get_job().last_elimination_height, chain.assert_settles_to(&truth).height)
        });
        assert_eq!(heights, [heights[0]; 3]);
    }
}

#[test]
fn time_to_finality_is_flat_in_the_number_of_sybils_that_stall() {
    let heights = [1, 50, 500].map(|sybil_count| {
        let (mut chain, truth, _) = start_flood(sybil_count, 2);
        while chain.list_replay_targets().is_empty() {
            chain.advance_blocks(1);
        }
        chain.serve_replays(&truth);
        chain.assert_settles_to(&truth).height
    });
    assert_eq!(heights, [2 + 42 + 1, 2 + 42 + 1, 2]);
}

#[test]
fn job_is_replayed_at_once_by_every_validator_from_64_rival_traces_and_one_per_segment() {
    for (stride, min_sybil_count) in [(64, 64), (8, 125)] {
        let mut genesis = create_genesis(min_sybil_count + 1);
        genesis.parameters.min_stride_steps = stride;
        let (mut chain, truth) = TestChain::with_job(genesis, &create_program(512), &[]);
        assert_eq!(chain.get_terms().run_steps.div_ceil(stride).max(64), min_sybil_count as u64);
        chain.claim_history(EXECUTOR, &truth);
        // The first two sybils share a trace, which counts once.
        for index in 0..=min_sybil_count {
            assert_eq!(chain.list_replay_targets(), []);
            let salt = index.max(1) as u64;
            chain.claim_history(get_sybil(index), &truth.forge_run(salt, 512, salt));
        }
        let replay = chain.get_row::<Replays>(&(JOB, ReplayTarget::Job));
        assert_eq!((replay.requested_height, replay.widening_height), (chain.height, chain.height));
        chain.serve_replays(&truth);
        chain.assert_settles_to(&truth);
        chain.advance_blocks(1);
        let bond = chain.get_terms().bond;
        assert!(
            (0..=min_sybil_count).all(|index| chain.get_account(get_sybil(index)).slashed == bond)
        );
        chain.assert_invariants();
    }
}

/// Each certificate only hands the lead to the next sybil, which lies one segment later.
#[test]
fn chain_of_lying_leaders_is_cut_off_after_r_blocks() {
    let mut genesis = create_genesis(500);
    genesis.parameters.min_stride_steps = 1;
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(512), &[]);
    chain.claim_history(EXECUTOR, &truth.forge_run(1, 2, 0));
    for index in 0..500 {
        chain.claim_history(
            get_sybil(index),
            &truth.forge_run(index as u64 + 2, index as u64 + 3, 0),
        );
    }
    chain.claim_history(WATCHER, &truth);
    while chain.get_job().settlement.is_none() {
        chain.advance_blocks(1);
        chain.serve_replays(&truth);
    }
    assert_eq!(chain.assert_settles_to(&truth).height, 2 + 42 + 21 + 1);
    chain.advance_blocks(1);
    assert_eq!(chain.list_eliminations().iter().flatten().count(), 501);
}

#[test]
fn attacker_that_defends_against_its_own_sybils_loses_half_of_each_bond() {
    for sybil_count in [1, 50, 500] {
        let (mut chain, truth, players) = start_flood(sybil_count, 16);
        chain.play_games(&players);
        chain.assert_settles_to(&truth);
        chain.advance_blocks(1);
        let accounts = players.iter().map(|player| chain.get_account(player.account));
        let funds: Amount =
            accounts.map(|account| account.balance + account.bonded + account.fees_paid).sum();
        let terms = chain.get_terms();
        let loss = INITIAL_BALANCE.0 * players.len() as u64 + terms.execution_fee.0 - funds.0;
        assert_eq!(loss, sybil_count as u64 * terms.bond.0 / 2);
    }
}

#[test]
fn evidence_against_thousands_of_claims_is_applied_over_several_blocks() {
    let (mut chain, truth) = TestChain::with_job(create_genesis(3000), &create_program(300), &[]);
    let lie = truth.forge_run(100, 300, 0);
    chain.claim_history(EXECUTOR, &lie);
    chain.claim_history(WATCHER, &truth.forge_run(100, 300, 1));
    for index in 0..3000 {
        chain.claim_history(get_sybil(index), &lie);
    }
    chain.advance_blocks(43);
    chain.serve_replays(&truth);
    chain.advance_blocks(1);

    // The window is closed and only a refuted trace stands, but the pending review prevents C7.
    let (job, state) = (chain.get_job(), chain.get_job_state(JOB));
    assert!(state.is_window_closed() && state.rival_count == 0);
    assert_eq!((job.eliminated_claim_count, job.settlement), (1024, None));
    chain.advance_blocks(2);
    assert_eq!(
        (chain.get_job().eliminated_claim_count, chain.get_job().status),
        (3002, JobStatus::Queued)
    );
}

#[test]
fn settlement_closes_each_of_thousands_of_claims_once_while_their_timers_fire() {
    let (mut chain, truth) =
        TestChain::with_job(create_genesis(3000), &create_program(300), &[SUBMITTER]);
    let histories = [truth.forge_run(100, 300, 0), truth.forge_run(200, 300, 0), truth.clone()];
    chain.claim_history(EXECUTOR, &histories[0]);
    chain.claim_history(WATCHER, &truth);
    chain.advance_blocks(23);
    for index in 0..3000 {
        chain.claim_history(get_sybil(index), &histories[index % 3]);
    }
    chain.advance_blocks(41);
    chain.certify_statement(&chain.create_statement(&truth, ReplayTarget::Job).unwrap());
    assert_eq!(chain.get_job().eliminated_claim_count, 2001);
    chain.advance_blocks(4);
    assert!((0..3000).all(|index| chain.get_account(get_sybil(index)).bonded == Amount::ZERO));
    assert_eq!(chain.get_account(WATCHER).earnings, Amount::from_units(2001 * 52));
}

/// The first claims of a job are not in `TraceClaims`, and the later ones are.
#[test]
fn oldest_standing_claim_defends_across_the_start_of_the_claim_index() {
    let (mut chain, truth) = TestChain::with_job(create_genesis(7), &create_program(512), &[]);
    let lie = truth.forge_run(1, 512, 0);
    chain.claim_history(EXECUTOR, &lie);
    for index in 0..7 {
        chain.claim_history(get_sybil(index), if index == 1 { &truth } else { &lie });
    }
    let mut ledger =
        crate::ledger::Ledger::new(&chain.genesis, &chain.state, chain.height).unwrap();
    let mut job = ledger.load_job(JOB).unwrap();
    for (eliminated_index, expected) in [(1, 0), (0, 3), (5, 3), (3, 4), (4, 6), (6, 7), (7, 2)] {
        ledger.eliminate_claim(&mut job, eliminated_index, Evidence::JobReplay).unwrap();
        assert_eq!(job.record.defender, Some(expected));
    }
}
