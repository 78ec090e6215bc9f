//! The blocks for which a dispute holds its batch (C6, D8, S8). The base window is 10 blocks, and G is 42.

use super::scheduler::{list_job_ids, register_executor};
use super::support::*;
use super::{Fault, PLANTED_FAULT};
use crate::last_games::LAST_JOB_COUNT;
use crate::scheduler::{Pool, check_order::CONVICTED_CLAIM_BUDGET};
use gerdt_types::game::{MoveKey, StepAssertion};

/// Starts a batch whose jobs [`EXECUTOR`] leases. Returns its true history and a false one.
fn create_chain(job_count: u32, protocol_version: u32) -> (TestChain, History, History) {
    let genesis = Genesis { protocol_version, ..create_genesis(2) };
    let (mut chain, elf) = (TestChain::new(genesis), create_program(200));
    let create_job = |index| create_job_spec(index, hash_program(&elf), 1000);
    let jobs = Vec::from_iter((0..job_count as usize).map(create_job));
    chain.is_audited = false;
    chain.apply_action(SUBMITTER, create_upload(&elf));
    register_executor(&mut chain, EXECUTOR, job_count, job_count);
    chain.submit_batch(&jobs, &[WATCHER]);
    chain.advance_blocks(1);
    let truth = History::execute_job(&elf, &jobs[0]);
    let lie = truth.forge_run(100, 300, 0);
    (chain, truth, lie)
}

fn claim_jobs(
    chain: &mut TestChain,
    account: AccountId,
    indexes: impl IntoIterator<Item = u32>,
    history: &History,
) -> Player {
    for index in indexes {
        chain.apply_action(
            account,
            create_claim(get_job_id(index as usize), &chain.create_trace(history)),
        );
    }
    Player { account, history: history.clone() }
}

fn concede_game(chain: &mut TestChain, account: AccountId, key: MoveKey, truth: &History) {
    let assertion = StepAssertion { end_hash: Hash([0; 32]), ..truth.create_assertion(0) };
    let witness = truth.get_witness(0).unwrap();
    chain.apply_action(account, create_refutation(key, account, assertion, witness));
}

fn list_replay_heights(chain: &TestChain) -> Vec<(u32, Height)> {
    let rows = chain.list_rows::<Replays>(&()).into_iter();
    rows.map(|((id, _), replay)| (id.index, replay.requested_height)).collect()
}

#[test]
fn the_window_of_a_verifiers_challenge_runs_beside_its_game() {
    for (version, game_blocks, expected) in [(7, 3, 12), (7, 30, 30), (6, 3, 15), (6, 30, 42)] {
        let (mut chain, truth, lie) = create_chain(1, version);
        let liar = chain.claim_history(EXECUTOR, &lie);
        chain.advance_blocks(20);
        let (players, start_height) = ([liar, chain.claim_history(WATCHER, &truth)], chain.height);
        chain.advance_blocks(game_blocks);
        chain.play_round(&players);
        assert_eq!(chain.assert_settles_to(&truth).height - start_height, expected);
        chain.assert_invariants();
    }
}

/// The executor's claim is right, and it loses on purpose.
#[test]
fn a_rival_leads_only_after_a_watcher_has_had_a_base_window_to_answer_it() {
    for (rival, delay_blocks) in [WATCHER, get_sybil(0)]
        .into_iter()
        .flat_map(|rival| [0, 1, 2, 10, 20].map(|delay_blocks| (rival, delay_blocks)))
    {
        let (mut chain, truth, lie) = create_chain(1, 7);
        chain.claim_history(EXECUTOR, &truth);
        chain.advance_blocks(delay_blocks);
        let start_height = chain.height;
        chain.claim_history(rival, &lie);
        if rival != WATCHER {
            chain.claim_history(WATCHER, &lie);
        }
        concede_game(&mut chain, EXECUTOR, MoveKey { job: JOB, claim: 0, opponent: 1 }, &truth);
        chain.advance_to_height(start_height + 10);
        chain.claim_history(get_sybil(1), &truth);
        chain.advance_blocks(chain.get_terms().game_blocks + 1);
        chain.serve_replays(&truth);
        chain.assert_settles_to(&truth);
    }
}

/// One verifier's right claim is void, and the other verifier's lie leads only after the window has closed.
#[test]
fn a_rival_that_a_void_claim_contradicts_waits_for_a_replay() {
    for (fault, is_lie_final) in [(None, false), (Some(Fault::RivalSkipsVoidChallenges), true)] {
        PLANTED_FAULT.set(fault);
        let (mut chain, truth) = TestChain::with_default_job(&[WATCHER, get_sybil(0)]);
        let (lie, other_job) = (truth.forge_run(100, 300, 0), JobId { batch: 1, index: 0 });
        chain.add_watcher(WATCHER, WATCHER);
        chain.claim_history(EXECUTOR, &truth);
        chain.claim_history(WATCHER, &truth);
        chain.claim_history(get_sybil(0), &lie);
        chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[WATCHER]);
        chain.advance_blocks(1);
        chain.apply_action(EXECUTOR, create_claim(other_job, &chain.create_trace(&truth)));
        chain.apply_action(WATCHER, create_claim(other_job, &chain.create_trace(&lie)));
        concede_game(
            &mut chain,
            WATCHER,
            MoveKey { job: other_job, claim: 1, opponent: 0 },
            &truth,
        );
        while !chain.get_job_state(JOB).is_window_closed() {
            chain.advance_blocks(1);
        }
        concede_game(&mut chain, EXECUTOR, MoveKey { job: JOB, claim: 0, opponent: 2 }, &truth);
        chain.advance_blocks(100);
        assert_eq!(chain.get_job().settlement.is_some(), is_lie_final);
    }
}

#[test]
fn an_executors_key_may_repeat_the_leading_trace_beside_a_rival() {
    let (mut chain, truth, lie) = create_chain(1, 7);
    register_executor(&mut chain, get_sybil(0), 1, 1);
    chain.claim_history(EXECUTOR, &truth);
    let claim = create_claim(JOB, &chain.create_trace(&truth));
    chain.assert_refused(get_sybil(0), claim.clone(), Refusal::Duplicate);
    chain.claim_history(WATCHER, &lie);
    chain.apply_action(get_sybil(0), claim);
}

#[test]
fn only_the_games_of_a_large_batchs_last_jobs_are_escalated_early() {
    const JOB_COUNT: u32 = 2 * LAST_JOB_COUNT;
    for (job_count, version, expected) in [
        (JOB_COUNT, 7, [20, 24, 31]),
        (JOB_COUNT - 1, 7, [42, 60, 67]),
        (JOB_COUNT, 6, [42, 60, 67]),
    ] {
        let (mut chain, truth, lie) = create_chain(job_count, version);
        claim_jobs(&mut chain, EXECUTOR, 0..3, &lie);
        claim_jobs(&mut chain, EXECUTOR, 3..job_count, &truth);
        chain.advance_blocks(20);
        let start_height = chain.height;
        claim_jobs(&mut chain, WATCHER, [0], &truth);
        claim_jobs(&mut chain, WATCHER, LAST_JOB_COUNT + 1..job_count, &truth);
        chain.advance_blocks(18);
        claim_jobs(&mut chain, WATCHER, [1], &truth);
        chain.advance_blocks(2);
        assert_eq!(list_replay_heights(&chain), []);
        claim_jobs(&mut chain, WATCHER, [LAST_JOB_COUNT], &truth);
        chain.advance_blocks(5);
        claim_jobs(&mut chain, WATCHER, [2], &truth);
        chain.advance_blocks(43);
        let mut rows = list_replay_heights(&chain);
        // The whole replay that follows R later.
        rows.dedup_by_key(|row| row.0);
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.1 - start_height)), expected);
        chain.assert_invariants();
    }
}

#[test]
fn an_early_replay_costs_its_loser_as_much_as_one_after_g() {
    let losses = [2 * LAST_JOB_COUNT, 1].map(|job_count| {
        let (mut chain, truth, lie) = create_chain(job_count, 7);
        claim_jobs(&mut chain, EXECUTOR, 0..job_count, &truth);
        claim_jobs(&mut chain, WATCHER, 1..job_count, &truth);
        chain.advance_blocks(20);
        let players = [
            claim_jobs(&mut chain, get_sybil(0), [0], &lie),
            claim_jobs(&mut chain, WATCHER, [0], &truth),
        ];
        while chain.list_replay_targets().is_empty() {
            chain.advance_blocks(1);
        }
        // The game goes on, and its refutation cancels the replay.
        let [liar, _] = players;
        chain.play_games(&[liar, Player { account: EXECUTOR, history: truth.clone() }]);
        assert_eq!(chain.list_replay_targets(), []);
        chain.assert_settles_to(&truth);
        chain.assert_invariants();
        (chain.get_account(get_sybil(0)).slashed, chain.get_terms().bond)
    });
    assert!(losses.iter().all(|(slashed, bond)| slashed == bond), "{losses:?}");
}

#[test]
fn a_verifiers_challenge_moves_the_accounts_claims_to_the_front_of_the_verifiers_queue() {
    let claim_count = CONVICTED_CLAIM_BUDGET as u32 + 10;
    for (version, expected) in [(7, [CONVICTED_CLAIM_BUDGET as u32, claim_count + 1]), (6, [0, 0])]
    {
        let (mut chain, truth, lie) = create_chain(4, version);
        claim_jobs(&mut chain, EXECUTOR, 0..4, &truth);
        register_executor(&mut chain, EXECUTOR, 0, 0);
        let program = chain.get_row::<JobSpecs>(&JOB).program;
        let job_count = 4 + claim_count + 2;
        let create_job = |index| create_job_spec(index, program, 1000);
        chain.submit_batch(&Vec::from_iter((0..job_count as usize).map(create_job)), &[WATCHER]);
        // The honest executor has the first four jobs, and a further key of the liar the last.
        let (liar, other_key) = (get_sybil(0), get_worker(0));
        let claim_leases = |chain: &mut TestChain, account, worker, history: &History| {
            for id in list_job_ids(chain, worker) {
                let claim = create_claim(id, &chain.create_trace(history));
                chain.submit_worker_action(account, worker, claim).unwrap();
            }
            let drain = create_registration(Role::Executor, 0, 0);
            chain.submit_worker_action(account, worker, drain).unwrap();
        };
        for (account, count, history) in [(EXECUTOR, 4, &truth), (liar, claim_count + 1, &lie)] {
            register_executor(&mut chain, account, count, count);
            chain.advance_blocks(1);
            claim_leases(&mut chain, account, account, history);
        }
        chain.add_worker(liar, other_key, create_registration(Role::Executor, 1, 1));
        chain.advance_blocks(1);
        let claim = create_claim(JobId { batch: 1, index: 4 }, &chain.create_trace(&truth));
        chain.apply_action(WATCHER, claim);
        chain.advance_blocks(1);

        let count_first_lies = |chain: &TestChain| {
            let ids = chain.list_queued_jobs(&(Pool::Watchers(WATCHER), SUBMITTER)).into_iter();
            ids.filter(|id| id.batch == 1).take_while(|id| id.index >= 4).count() as u32
        };
        let first_count = count_first_lies(&chain);
        chain.play_round(&[
            Player { account: liar, history: lie.clone() },
            Player { account: WATCHER, history: truth.clone() },
        ]);
        claim_leases(&mut chain, liar, other_key, &lie);
        chain.advance_blocks(1);
        assert_eq!([first_count, count_first_lies(&chain)], expected);
        chain.assert_invariants();
    }
}
