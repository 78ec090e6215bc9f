//! Escalation and replays (D4-D7).

use super::support::*;

fn create_target(history: &History, segment_index: u32) -> ReplayTarget {
    ReplayTarget::Segment {
        segment_index,
        start_hash: history.get_hash(u64::from(segment_index) * 64),
    }
}

/// Returns a chain on which the verifier's challenge of a lie in segment 1 was just escalated.
fn escalate_lie() -> (TestChain, History, History) {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    let lie = truth.forge_run(100, 300, 0);
    chain.claim_history(EXECUTOR, &lie);
    chain.claim_history(WATCHER, &truth);
    chain.advance_blocks(chain.get_terms().game_blocks + 1);
    assert_eq!(chain.list_replay_targets(), [create_target(&truth, 1)]);
    (chain, truth, lie)
}

#[test]
fn certificate_needs_f_plus_one_equal_statements_of_distinct_validators() {
    let (mut chain, truth, lie) = escalate_lie();
    let [right, wrong] = [&truth, &lie].map(|history| {
        Action::Attest(chain.create_statement(history, create_target(&truth, 1)).unwrap())
    });
    chain.assert_refused(WATCHER, right.clone(), Refusal::NotValidator(WATCHER));
    chain.apply_action(get_validator(0), wrong.clone());
    chain.assert_refused(get_validator(0), wrong, Refusal::Duplicate);
    chain.apply_action(get_validator(1), right.clone());
    chain.advance_blocks(1);
    assert_eq!(chain.list_eliminations(), [None, None]);

    chain.apply_action(get_validator(2), right.clone());
    chain.assert_refused(get_validator(3), right, Refusal::UnknownReplay);
    chain.advance_blocks(1);
    assert_eq!(
        chain.list_eliminations(),
        [Some(Evidence::SegmentReplay { segment_index: 1 }), None]
    );
    chain.assert_settles_to(&truth);
    let earnings = [0, 1, 2, 3].map(|index| chain.get_account(get_validator(index)).earnings.0);
    assert_eq!(earnings, [0, 150, 150, 0]);
    assert_eq!(chain.get_account(EXECUTOR).slashed, Amount::from_units(110));
}

#[test]
fn attestation_is_bound_to_its_job_segment_and_start_state() {
    let (mut chain, truth, _) = escalate_lie();
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    let (start_hash, end_hash) = (truth.get_hash(64), truth.get_hash(128));
    for statement in [
        ReplayStatement::Segment {
            job: JobId { batch: 1, index: 0 },
            segment_index: 1,
            start_hash,
            end_hash,
        },
        ReplayStatement::Segment { job: JOB, segment_index: 2, start_hash, end_hash },
        ReplayStatement::Segment { job: JOB, segment_index: 1, start_hash: end_hash, end_hash },
        chain.create_statement(&truth, ReplayTarget::Job).unwrap(),
    ] {
        chain.assert_refused(get_validator(0), Action::Attest(statement), Refusal::UnknownReplay);
    }
}

#[test]
fn certificate_eliminates_present_and_future_traces() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.claim_history(EXECUTOR, &truth);
    chain.claim_history(get_sybil(0), &truth.forge_run(100, 300, 0));
    chain.advance_blocks(43);
    // Neither of these is escalated. The first ends within the certified segment.
    chain.claim_history(get_sybil(1), &truth.forge_run(70, 90, 1));
    chain.claim_history(get_sybil(2), &truth.forge_run(200, 300, 2));
    chain.serve_replays(&truth);
    chain.advance_blocks(1);

    let evidence = Some(Evidence::SegmentReplay { segment_index: 1 });
    assert_eq!(chain.list_eliminations(), [None, evidence, evidence, None]);
    // The job is still disputed, and its review has not requested the replay again.
    let statement = chain.create_statement(&truth, create_target(&truth, 1)).unwrap();
    chain.assert_refused(get_validator(3), Action::Attest(statement), Refusal::UnknownReplay);
    let claim = create_claim(JOB, &chain.create_trace(&truth.forge_run(128, 300, 3)));
    chain.assert_refused(get_sybil(3), claim, Refusal::RefutedTrace { segment_index: 1 });
}

#[test]
fn job_is_replayed_after_r_blocks_when_every_worker_is_dead() {
    let (mut chain, truth, _) = escalate_lie();
    chain.advance_blocks(chain.get_terms().replay_blocks - 1);
    assert_eq!(chain.list_replay_targets().len(), 1);
    chain.advance_blocks(1);
    assert_eq!(chain.list_replay_targets(), [create_target(&truth, 1), ReplayTarget::Job]);

    chain.certify_statement(&chain.create_statement(&truth, ReplayTarget::Job).unwrap());
    let settlement = chain.assert_settles_to(&truth);
    assert_eq!((settlement.height, settlement.is_verified), (2 + 42 + 21 + 1, true));
    chain.advance_blocks(1);
    assert_eq!(chain.list_eliminations(), [Some(Evidence::JobReplay), None]);
}

#[test]
fn job_replay_settles_a_trace_that_nobody_claimed() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
    chain.claim_history(get_sybil(0), &truth.forge_run(100, 300, 1));
    chain.advance_blocks(64);
    chain.certify_statement(&chain.create_statement(&truth, ReplayTarget::Job).unwrap());
    chain.advance_blocks(1);
    assert_eq!(chain.assert_settles_to(&truth).payout, PAYOUT);
    assert_eq!(chain.list_eliminations(), [Some(Evidence::JobReplay); 2]);
    let submitter = chain.get_account(SUBMITTER);
    assert_eq!(submitter.balance + submitter.fees_paid, INITIAL_BALANCE);
    chain.assert_reconciles(SUBMITTER);
}

#[test]
fn job_is_replayed_as_soon_as_that_is_cheaper_than_its_segments() {
    let elf = create_program(300);
    let spec = create_job_spec(0, hash_program(&elf), 300);
    for (memory_bytes, wrong_steps, is_cheaper) in [
        (0, &[1, 65, 129, 193][..], false),
        (0, &[1, 65, 129, 193, 257], true),
        (4096, &[1], false),
        (4096, &[65], true),
    ] {
        let (mut chain, truth) = TestChain::with_spec(
            create_genesis(5),
            &elf,
            JobSpec { memory_bytes, ..spec.clone() },
            &[],
        );
        chain.claim_history(EXECUTOR, &truth);
        for (index, &step) in wrong_steps.iter().enumerate() {
            chain.claim_history(get_sybil(index), &truth.forge_run(step, 300, 0));
        }
        chain.advance_blocks(43);
        let segments = (0..wrong_steps.len() as u32).map(|index| create_target(&truth, index));
        let expected = if is_cheaper { vec![ReplayTarget::Job] } else { segments.collect() };
        assert_eq!(chain.list_replay_targets(), expected);
    }
}

#[test]
fn job_with_no_standing_trace_is_leased_again_to_an_account_that_can_claim() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
    chain.claim_history(get_sybil(0), &truth.forge_run(100, 300, 1));
    chain.advance_blocks(43);
    chain.serve_replays(&truth);
    chain.advance_blocks(100);
    assert_eq!(
        (chain.get_job().status, chain.list_replay_targets()),
        (JobStatus::Queued, vec![ReplayTarget::Job])
    );

    for account in [EXECUTOR, get_sybil(1)] {
        chain.apply_action(account, create_registration(Role::Executor, 1, 1));
    }
    chain.advance_blocks(1);
    assert_eq!(chain.get_job().lease.unwrap().account, get_sybil(1));
    chain.claim_history(WATCHER, &truth);
    chain.assert_settles_to(&truth);
    assert_eq!(chain.get_account(get_sybil(1)).penalties, Amount::ZERO);
}

#[test]
fn certificate_on_a_fabricated_state_does_not_touch_the_true_trace() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let other = History::execute_job(&create_program(400), &chain.get_row::<JobSpecs>(&JOB));
    let lie = truth.splice_run(10, &other);
    chain.claim_history(EXECUTOR, &lie);
    chain.claim_history(get_sybil(0), &lie.forge_run(150, 400, 0));
    chain.claim_history(WATCHER, &truth);
    chain.advance_blocks(43);
    assert_eq!(chain.list_replay_targets(), [create_target(&truth, 0), create_target(&lie, 2)]);

    chain.certify_statement(&chain.create_statement(&lie, create_target(&lie, 2)).unwrap());
    chain.advance_blocks(1);
    assert_eq!(
        chain.list_eliminations(),
        [None, Some(Evidence::SegmentReplay { segment_index: 2 }), None]
    );
    chain.serve_replays(&truth);
    chain.assert_settles_to(&truth);
}

#[test]
fn escalated_challenge_follows_the_leading_trace() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
    chain.claim_history(get_sybil(0), &truth.forge_run(200, 300, 0));
    chain.claim_history(WATCHER, &truth);
    chain.advance_blocks(43);
    chain.serve_replays(&truth);
    chain.advance_blocks(1);

    assert_eq!(chain.list_replay_targets(), [create_target(&truth, 3)]);
    let create_tasks = |claim| {
        vec![Task::SupplyState { claim, segment_index: 3, start_hash: truth.get_hash(192) }]
    };
    let tasks = [EXECUTOR, get_sybil(0), WATCHER].map(|worker| chain.list_tasks(worker));
    assert_eq!(tasks, [vec![], create_tasks(1), create_tasks(2)]);
}

/// Otherwise one lost bond would force a replay of the whole job.
#[test]
fn verifier_supplies_the_state_when_defender_and_challenger_are_silent() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.claim_history(EXECUTOR, &truth);
    chain.claim_history(WATCHER, &truth);
    chain.claim_history(get_sybil(0), &truth.forge_run(100, 300, 0));
    chain.advance_blocks(42 + 6);
    assert_eq!(chain.list_tasks(WATCHER), []);
    chain.advance_blocks(1);
    let task = Task::SupplyState { claim: 1, segment_index: 1, start_hash: truth.get_hash(64) };
    assert_eq!(chain.list_tasks(WATCHER), [task]);
}

#[test]
fn committees_rotate_and_widen() {
    let genesis = Genesis { validators: create_validators(7), ..create_genesis(3) };
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[]);
    chain.claim_history(EXECUTOR, &truth);
    for index in 0..3 {
        chain.claim_history(get_sybil(index), &truth.forge_run(1 + 64 * index as u64, 300, 0));
    }
    chain.advance_blocks(43);
    let list_committees = |height| {
        let replays = chain.list_rows::<Replays>(&()).into_iter();
        Vec::from_iter(
            replays
                .map(|(_, replay)| replay.get_replay_committee(&chain.genesis.validators, height)),
        )
    };
    assert_eq!(list_committees(49), [[0, 1, 2], [3, 4, 5], [6, 0, 1]]);
    assert_eq!(list_committees(50), [[0, 1, 2, 3, 4], [3, 4, 5, 6, 0], [6, 0, 1, 2, 3]]);
}

#[test]
fn game_whose_refutation_never_arrives_ends_correctly() {
    let (initial_chain, truth) = TestChain::with_default_job(&[]);
    let lie = truth.forge_run(100, 300, 0);
    for (histories, honest_account) in [([&truth, &lie], EXECUTOR), ([&lie, &truth], WATCHER)] {
        let mut chain = initial_chain.clone();
        let players = [
            chain.claim_history(EXECUTOR, histories[0]),
            chain.claim_history(WATCHER, histories[1]),
        ];
        let (account, late_refutation) = chain.plan_refutations(&players).remove(0);
        chain.advance_to_height(45);
        chain.serve_replays(&truth);
        chain.assert_settles_to(&truth);
        assert_eq!(chain.get_account(honest_account).slashed, Amount::ZERO);
        chain.assert_refused(account, late_refutation, Refusal::JobSettled(JOB));
    }
}

#[test]
fn devnet_requests_the_job_replay_within_80_seconds_of_a_challenge() {
    let genesis = Genesis { parameters: Parameters::for_devnet(), ..create_genesis(0) };
    let spec = JobSpec {
        expected_steps: 1_000_000_000,
        ..create_job_spec(0, Hash([0; 32]), 4_000_000_000)
    };
    let terms = genesis.compute_job_terms(&spec);
    assert!(
        (terms.game_blocks + terms.replay_blocks) * genesis.parameters.block_interval_ms <= 80_000
    );
}

/// Starts a job whose executor and verifier claim different wrong traces.
fn start_two_lies(wrong_steps: [u64; 2]) -> (TestChain, History, [Player; 2]) {
    let mut genesis = create_genesis(1);
    genesis.parameters.verification_blocks = 300;
    genesis.parameters.result_retention_blocks = 200;
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[WATCHER]);
    let executor = chain.claim_history(EXECUTOR, &truth.forge_run(wrong_steps[0], 300, 0));
    let verifier = chain.claim_history(WATCHER, &truth.forge_run(wrong_steps[1], 300, 1));
    (chain, truth, [executor, verifier])
}

#[test]
fn job_whose_claims_are_all_eliminated_is_replayed() {
    let (mut chain, truth, _) = start_two_lies([100, 100]);
    chain.advance_blocks(chain.get_terms().game_blocks + 1);
    chain.serve_replays(&truth);
    chain.advance_blocks(400);
    assert_eq!(chain.get_job().eliminated_claim_count, 2);

    assert_eq!(chain.list_replay_targets(), [ReplayTarget::Job]);
    chain.serve_replays(&truth);
    assert!(chain.assert_settles_to(&truth).is_verified);
}

#[test]
fn eliminated_verifier_claim_does_not_close_the_window() {
    for has_second_key in [false, true] {
        let (mut chain, truth, players) = start_two_lies([200, 100]);
        chain.advance_blocks(20);
        let (account, refutation) = chain.plan_refutations(&players).remove(0);
        chain.apply_action(account, refutation);
        assert!(matches!(chain.list_eliminations()[..], [None, Some(Evidence::Step { .. })]));

        chain.advance_blocks(chain.genesis.parameters.verification_blocks);
        assert_eq!((chain.get_job().settlement, chain.get_job().checked_height), (None, None));
        assert_eq!(chain.list_replay_targets(), []);
        if has_second_key {
            chain.add_watcher(WATCHER, get_worker(0));
            let claim = create_claim(JOB, &chain.create_trace(&truth));
            chain.submit_worker_action(WATCHER, get_worker(0), claim).unwrap();
            chain.advance_blocks(chain.get_terms().game_blocks + 1);
            chain.serve_replays(&truth);
            chain.assert_settles_to(&truth);
        }
        assert_eq!(chain.wait_for_settlement().is_verified, has_second_key);
        chain.advance_blocks(400 + chain.genesis.parameters.retention_blocks);
        assert!(chain.list_timers().is_empty() && chain.list_replay_targets().is_empty());
    }
}
