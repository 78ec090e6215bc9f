//! Moves that an honest player signs for turns that a Byzantine validator has invented (D2, P3).

use super::support::*;

const STEP_COUNT: u64 = 9;

/// Returns every turn on [`JOB`], with each dissection that mixes the hashes of `histories`.
fn list_possible_turns(histories: [&History; 2], arity: u32) -> Vec<Task> {
    let intervals =
        (1..=STEP_COUNT).flat_map(|end| (0..end).map(move |start| Interval { start, end }));
    let games = intervals.flat_map(|interval| [0, 1].map(|defender| Game { defender, interval }));
    Vec::from_iter(games.flat_map(|game| {
        let steps = game.interval.get_interior_steps(arity);
        let selections = (0..1usize << steps.len()).map(move |mask| {
            let get_hash = |(index, &step): (usize, _)| histories[mask >> index & 1].get_hash(step);
            Task::Select { game, interior_hashes: (0usize..).zip(&steps).map(get_hash).collect() }
        });
        selections.chain([Task::Dissect { game }, Task::Prove { game }])
    }))
}

/// Applies each admissible one of `moves` in every reachable state, and returns the ended games.
fn explore_games(chain: &TestChain, honest: &Player, moves: &[Transaction]) -> usize {
    assert_eq!(chain.get_account(honest.account).slashed, Amount::ZERO);
    let mut game_count = usize::from(chain.get_job().eliminated_claim_count > 0);
    for transaction in
        moves.iter().filter(|transaction| chain.check_transaction(transaction).is_ok())
    {
        if transaction.body.signer == honest.account {
            assert_eq!(chain.plan_moves(honest), std::slice::from_ref(&transaction.body.action));
        }
        let mut chain = chain.clone();
        chain.end_block(chain.get_proposer(), ALL_DRAINED, vec![transaction.clone()]);
        game_count += explore_games(&chain, honest, moves);
    }
    game_count
}

#[test]
fn the_ledger_admits_an_answer_to_a_false_hint_only_if_it_answers_the_real_turn() {
    for (arity, honest_index) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        let mut genesis = create_genesis(0);
        genesis.parameters.dissection_arity = arity;
        let (mut chain, truth) = TestChain::with_job(genesis, &create_program(STEP_COUNT), &[]);
        let lie = truth.forge_run(1, STEP_COUNT, 0);
        let players = [(0, EXECUTOR), (1, WATCHER)].map(|(index, account)| {
            chain.claim_history(account, if index == honest_index { &truth } else { &lie })
        });
        let (honest, liar) = (&players[honest_index], players[1 - honest_index].account);

        let mut actions = Vec::new();
        for task in list_possible_turns([&truth, &lie], arity) {
            actions
                .extend(truth.plan_move(JOB, &task, arity).map(|action| (honest.account, action)));
            let Task::Select { game, interior_hashes } = task else { continue };
            let (job, dissection_hash) = (JOB, hash_dissection(&interior_hashes));
            let select_part =
                |part_index| (liar, Action::Select { job, game, dissection_hash, part_index });
            actions.extend((0..arity).map(select_part));
            actions.push((liar, Action::Dissect { job, game, interior_hashes }));
        }
        let moves =
            actions.into_iter().map(|(key, action)| chain.create_transaction(key, key, action));
        let moves = Vec::from_iter(moves);
        let game_count = explore_games(&chain, honest, &moves);
        assert!(game_count >= STEP_COUNT as usize, "only {game_count} games ended");
    }
}
