//! The moves of protocol version 3, which an upgraded validator judges until the activation.

use super::support::*;

fn start_job(step_count: u64, verifiers: &[AccountId]) -> (TestChain, History) {
    let genesis = Genesis { protocol_version: 3, ..create_genesis(4) };
    TestChain::with_job(genesis, &create_program(step_count), verifiers)
}

#[test]
fn late_challenger_reuses_the_dissections_and_the_proof() {
    let (mut chain, truth) = start_job(300, &[WATCHER]);
    let players = [
        chain.claim_history(EXECUTOR, &truth),
        chain.claim_history(get_sybil(0), &truth.forge_run(70, 300, 0)),
    ];
    chain.play_games(&players);
    let late_sybil = chain.claim_history(get_sybil(1), &truth.forge_run(70, 300, 1));
    chain.play_games(&[late_sybil]);
    let evidence = Some(Evidence::Step { step: 69 });
    assert_eq!(chain.list_eliminations(), [None, evidence, evidence]);
}

#[test]
fn challenge_that_starts_at_a_proven_step_is_eliminated_at_once() {
    let (mut chain, truth) = start_job(65, &[]);
    let players = [
        chain.claim_history(EXECUTOR, &truth),
        chain.claim_history(get_sybil(0), &truth.forge_run(65, 65, 0)),
    ];
    chain.play_games(&players);
    chain.claim_history(get_sybil(1), &truth.forge_run(65, 65, 1));
    chain.advance_blocks(1);
    assert_eq!(chain.list_eliminations()[2], Some(Evidence::Step { step: 64 }));
}

#[test]
fn move_is_bound_to_its_owner_job_game_and_dissection() {
    let (mut chain, truth) = start_job(300, &[]);
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    let (job, other_job, challenger) = (JOB, JobId { batch: 1, index: 0 }, get_sybil(0));
    let defender = chain.claim_history(EXECUTOR, &truth);
    let sybils = [(0, 70), (1, 200)]
        .map(|(index, step)| chain.claim_history(get_sybil(index), &truth.forge_run(step, 300, 0)));

    let dissection = chain.plan_moves(&defender).remove(0);
    let Action::Dissect { game, interior_hashes, .. } = dissection.clone() else {
        panic!("expected a dissection")
    };
    let create_dissection = |job, game, count| Action::Dissect {
        job,
        game,
        interior_hashes: interior_hashes[..count].to_vec(),
    };
    chain.assert_refused(challenger, dissection.clone(), Refusal::NotOwner { owner: EXECUTOR });
    chain.assert_refused(EXECUTOR, create_dissection(other_job, game, 3), Refusal::UnknownTurn);
    chain.assert_refused(
        challenger,
        create_dissection(job, Game { defender: 1, ..game }, 3),
        Refusal::UnknownTurn,
    );
    chain.assert_refused(
        EXECUTOR,
        create_dissection(job, game, 2),
        create_range_refusal("the number of interior hashes", 2, 3, 3),
    );

    let (expected, actual) = (hash_dissection(&interior_hashes), Hash([0; 32]));
    let create_selection =
        |dissection_hash, part_index| Action::Select { job, game, dissection_hash, part_index };
    chain.assert_refused(challenger, create_selection(expected, 0), Refusal::UnknownTurn);
    chain.apply_action(EXECUTOR, dissection.clone());
    chain.assert_refused(EXECUTOR, dissection, Refusal::Duplicate);
    chain.assert_refused(
        challenger,
        create_selection(actual, 0),
        Refusal::WrongDissection { expected, actual },
    );
    chain.assert_refused(
        challenger,
        create_selection(expected, 4),
        create_range_refusal("part_index", 4, 0, 3),
    );
    chain.assert_refused(get_sybil(1), create_selection(expected, 0), Refusal::UnknownTurn);
    chain.assert_refused(WATCHER, create_selection(expected, 0), Refusal::UnknownTurn);
    chain.apply_action(challenger, create_selection(expected, 0));
    chain.assert_refused(challenger, create_selection(expected, 1), Refusal::Duplicate);

    let players = [&sybils[..], &[defender]].concat();
    let game = loop {
        chain.play_round(&players);
        if let [Task::Prove { game }] = chain.list_tasks(challenger)[..] {
            break game;
        }
    };
    let create_proof = |job, step| Action::Prove {
        job,
        game,
        witness: truth.get_witness(step).unwrap().clone().into(),
    };
    assert!(matches!(
        chain.submit_action(challenger, create_proof(job, 199)),
        Err(Refusal::InvalidWitness { .. })
    ));
    chain.assert_refused(challenger, create_proof(other_job, 69), Refusal::UnknownTurn);
    // Anyone may prove, even without funds.
    chain.apply_action(get_worker(0), create_proof(job, 69));
    chain.assert_refused(challenger, create_proof(job, 69), Refusal::Duplicate);
}
