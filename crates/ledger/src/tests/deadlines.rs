//! Clock accounting under censorship, congestion and bursts (T1-T5, P4).

use super::support::*;

/// Starts a job whose executor lies. Returns its window's deadline.
fn start_lie(validator_count: usize) -> (TestChain, History, Height) {
    let genesis = Genesis { validators: create_validators(validator_count), ..create_genesis(4) };
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[]);
    chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
    let deadline = chain.get_job().window_deadline_height.unwrap();
    (chain, truth, deadline)
}

#[test]
fn challenge_around_the_deadline_survives_f_censoring_leaders_in_a_row() {
    for offset in [-1, 0, 1] {
        let (mut chain, truth, deadline) = start_lie(100);
        while chain.height < deadline.strict_add_signed(offset) {
            chain.end_vouched_block(0..66);
        }
        // The censors propose three times each. They and the 33 without a receipt vouch for it all.
        (0..99).for_each(|_| chain.end_vouched_block(0..66));

        let mut unchallenged = chain.clone();
        unchallenged.end_vouched_block([66]);
        assert_eq!(unchallenged.get_job().status, JobStatus::Final);

        chain.claim_history(WATCHER, &truth);
        chain.advance_blocks(chain.get_terms().game_blocks + 1);
        chain.serve_replays(&truth);
        chain.assert_settles_to(&truth);
    }
}

#[test]
fn block_at_the_deadline_does_not_count_towards_its_expiry() {
    let (mut chain, _, deadline) = start_lie(4);
    chain.advance_to_height(deadline + 2);
    assert_eq!(chain.get_job().status, JobStatus::Claimed);
    chain.advance_blocks(1);
    assert_eq!(chain.get_job().status, JobStatus::Final);
}

#[test]
fn only_a_full_challenge_lane_delays_an_unchallenged_window() {
    let (mut chain, _, deadline) = start_lie(4);
    let mut delayed = chain.clone();
    delayed.advance_congested_blocks(100, &[Lane::Challenge]);
    assert_eq!(delayed.get_job().status, JobStatus::Claimed);

    chain.advance_congested_blocks(100, &[Lane::Claim, Lane::Dispute, Lane::General]);
    assert_eq!(chain.get_job().settlement.unwrap().height, deadline + 2);
}

#[test]
fn lease_and_verification_deadlines_wait_for_the_claim_and_challenge_lanes() {
    for lane in [Lane::Claim, Lane::Challenge] {
        let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
        chain.advance_congested_blocks(100, &[lane]);
        assert_eq!(chain.get_job().status, JobStatus::Leased);
        chain.claim_history(EXECUTOR, &truth);
        chain.advance_blocks(20);
        chain.advance_congested_blocks(300, &[lane]);
        assert_eq!(chain.get_job().status, JobStatus::Claimed);
        chain.advance_congested_blocks(2, &[Lane::Dispute, Lane::General]);
        assert_eq!(chain.get_job().status, JobStatus::Final);
    }
}

/// A sybil's first challenge moves the pending honest one into the dispute lane, whose earlier
/// watermarks say nothing about it.
#[test]
fn late_first_challenge_restarts_the_wait_for_the_dispute_lane() {
    let (mut chain, truth, _) = start_lie(4);
    chain.advance_congested_blocks(30, &[Lane::Challenge]);
    chain.claim_history(get_sybil(0), &truth.forge_run(1, 300, 1));
    chain.end_vouched_block(0..4);
    chain.end_vouched_block([0, 2]);
    let claim = create_claim(JOB, &chain.create_trace(&truth));
    assert_eq!(chain.clone().apply_action(WATCHER, claim.clone()).lane, Lane::Dispute);

    chain.end_vouched_block([1]);
    chain.assert_refused(WATCHER, claim, Refusal::WindowClosed);
}

#[test]
fn refutation_after_the_escalation_cancels_the_replay_and_refunds_nothing() {
    for offset in [1, 2] {
        let (mut chain, truth) = TestChain::with_default_job(&[]);
        let players = [
            chain.claim_history(EXECUTOR, &truth),
            chain.claim_history(get_sybil(0), &truth.forge_run(100, 300, 0)),
        ];
        let deadline = chain.height + chain.get_terms().game_blocks;
        // Escalation goes by plain height, so no lane needs to drain.
        chain.advance_congested_blocks(
            deadline.strict_add_signed(offset) - chain.height,
            &Lane::ALL,
        );
        assert_eq!(chain.list_rows::<Replays>(&())[0].1.requested_height, deadline);

        // The game goes on, and its evidence cancels the replay.
        chain.play_games(&players);
        assert_eq!(chain.list_eliminations(), [None, Some(Evidence::Step { step: 99 })]);
        assert_eq!(chain.list_replay_targets(), []);
        assert_eq!(chain.get_account(get_sybil(0)).slashed, chain.get_terms().bond);
        chain.assert_settles_to(&truth);
    }
}

#[test]
fn full_dispute_lane_cannot_keep_a_challenged_job_open() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    let players = [
        chain.claim_history(EXECUTOR, &truth),
        chain.claim_history(get_sybil(0), &truth.forge_run(1, 300, 0)),
    ];
    let terms = chain.get_terms();
    let (account, refutation) = chain.plan_refutations(&players).remove(0);
    chain.apply_action(account, refutation);
    // Waiting for a verifier is no reason for a replay.
    chain.advance_congested_blocks(100, &[Lane::Dispute]);
    chain.claim_history(WATCHER, &truth);
    chain.advance_congested_blocks(terms.game_blocks + terms.replay_blocks, &[Lane::Dispute]);
    assert_eq!(chain.list_replay_targets(), []);
    chain.advance_congested_blocks(1, &[Lane::Dispute]);
    assert_eq!(chain.list_replay_targets(), [ReplayTarget::Job]);
    chain.serve_replays(&truth);
    assert_eq!(chain.get_job().status, JobStatus::Final);
}

#[test]
fn burst_of_40000_windows_and_5000_escalations_is_spread_over_blocks() {
    let (mut genesis, elf) = (create_genesis(45), create_program(100));
    // Every window and every game then ends 10 blocks after the claims.
    (genesis.parameters.base_game_blocks, genesis.parameters.watch_cores) = (10, 45_000);
    let jobs: Vec<_> =
        (0..45_000).map(|index| create_job_spec(index, hash_program(&elf), 1000)).collect();
    let (mut chain, truth) = (TestChain::new(genesis), History::execute_job(&elf, &jobs[0]));
    chain.is_audited = false;
    chain.apply_action(SUBMITTER, create_upload(&elf));
    for index in 0..45 {
        chain.apply_action(get_sybil(index), create_registration(Role::Executor, 1000, 1000));
    }
    chain.submit_batch(&jobs, &[]);
    chain.advance_blocks(11);

    let [right, wrong] =
        [&truth, &truth.forge_run(70, 100, 0)].map(|history| chain.create_trace(history));
    for (id, job) in chain.list_rows::<Jobs>(&()) {
        chain.apply_action(job.lease.unwrap().account, create_claim(id, &right));
        if id.index < 5000 {
            chain.apply_action(WATCHER, create_claim(id, &wrong));
        }
    }
    chain.advance_blocks(12);
    for block_count in 0..=10 {
        let counts = (
            chain.get_row::<Batches>(&0).settled_count as usize,
            chain.list_rows::<Replays>(&()).len(),
        );
        assert_eq!(counts, ((block_count * 8192).min(40_000), (block_count * 4096).min(5000)));
        chain.advance_blocks(1);
    }
    chain.assert_invariants();
}
