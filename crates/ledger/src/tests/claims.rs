//! Claims, windows, payouts and pruning (C2-C7, B4).

use super::support::*;
use crate::schema::{JobStates, Reputations, ShareLoads, Timers};
use gerdt_vm::Status;
use gerdt_vm::assembler::{A1, ZERO, build_elf, exit_program, jal, load_immediate, store_payout};
use std::collections::BTreeSet;

#[test]
fn verified_job_pays_beneficiary_and_executor() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    let trace = chain.create_trace(&truth);
    let digest = trace.compute_digest();
    let digest_claim =
        Action::Claim { job: JOB, trace: TraceReference::Digest(digest), shards: None };
    assert_eq!(chain.get_job().status, JobStatus::Leased);
    chain.assert_refused(WATCHER, create_claim(JOB, &trace), Refusal::NotLeaseHolder);
    chain.assert_refused(EXECUTOR, digest_claim.clone(), Refusal::UnknownTrace(digest));

    chain.claim_history(EXECUTOR, &truth);
    chain.apply_action(WATCHER, digest_claim.clone());
    chain.assert_refused(WATCHER, digest_claim.clone(), Refusal::Duplicate);
    assert_eq!(chain.get_job().status, JobStatus::Claimed);
    assert_eq!(chain.get_account(WATCHER).bonded, Amount::from_units(110));

    let settlement = chain.assert_settles_to(&truth);
    // Leased at 1, W = 11, and two of the four validators must propose after the deadline.
    assert_eq!((settlement.height, settlement.payout, settlement.is_verified), (14, PAYOUT, true));
    assert_eq!(chain.get_job().status, JobStatus::Final);
    assert_eq!(chain.get_row::<Batches>(&0).total_payout, PAYOUT);
    let (submitter, fee) = (chain.get_account(SUBMITTER), Amount::from_units(1));
    assert_eq!(submitter.balance + submitter.fees_paid, INITIAL_BALANCE - fee);
    assert_eq!(chain.get_account(EXECUTOR).earnings, fee);
    assert_eq!(chain.get_account(WATCHER).bonded, Amount::ZERO);
    chain.assert_refused(get_sybil(0), digest_claim, Refusal::JobSettled(JOB));
}

#[test]
fn payout_is_capped_and_a_failed_job_pays_nothing() {
    let cases = [
        (create_program(10), JobStatus::Final, Amount(1000)),
        (create_program(3), JobStatus::Failed, Amount::ZERO),
        (build_elf(&[jal(ZERO, 0)], &[]), JobStatus::Failed, Amount::ZERO),
    ];
    for (elf, status, payout) in cases {
        let spec = JobSpec { limit: Amount(1000), ..create_job_spec(0, hash_program(&elf), 100) };
        let (mut chain, truth) = TestChain::with_spec(create_genesis(0), &elf, spec, &[]);
        chain.claim_history(EXECUTOR, &truth);
        let settlement = chain.assert_settles_to(&truth);
        assert_eq!(
            (chain.get_job().status, settlement.payout, settlement.is_verified),
            (status, payout, false)
        );
        let batch = chain.get_row::<Batches>(&0);
        assert_eq!(
            (batch.escrow, batch.total_payout, batch.settled_count),
            (Amount::ZERO, payout, 1)
        );
    }
}

#[test]
fn negative_and_invalid_payouts_pay_nothing() {
    use JobStatus::{Failed, Final};
    let (limit, max_payout) = (Amount(1000), gerdt_vm::MAX_PAYOUT.cast_signed());
    let cases = [
        (-500_000, Final, Amount::ZERO),
        (-2, Final, Amount::ZERO),
        (-max_payout, Final, Amount::ZERO),
        (max_payout, Final, limit),
        (max_payout + 1, Failed, Amount::ZERO),
        // NaN and the infinities, converted to each integer type.
        (-1, Failed, Amount::ZERO),
        (i64::MAX, Failed, Amount::ZERO),
        (i64::MIN, Failed, Amount::ZERO),
        (i32::MAX.into(), Failed, Amount::ZERO),
        (u32::MAX.into(), Failed, Amount::ZERO),
        // A converted NaN less a deductible.
        (i64::MAX - 500_000, Failed, Amount::ZERO),
    ];
    for (minor_units, status, payout) in cases {
        let code = [load_immediate(A1, minor_units as u64), store_payout(A1), exit_program(0)];
        let elf = build_elf(&code.concat(), &[]);

        let spec = JobSpec { limit, ..create_job_spec(0, hash_program(&elf), 100) };
        let genesis = create_genesis(0);
        let (mut chain, truth) = TestChain::with_spec(genesis, &elf, spec, &[]);
        chain.claim_history(EXECUTOR, &truth);
        let settlement = chain.assert_settles_to(&truth);
        assert_eq!((chain.get_job().status, settlement.payout), (status, payout), "{minor_units}");
        assert_eq!(chain.get_row::<Batches>(&0).total_payout, payout);

        assert_eq!(settlement.is_capped(), payout == limit);
    }
}

#[test]
fn malformed_traces_are_refused() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let mut assert_reason = |change: fn(&mut Trace), expected: &str| {
        let mut trace = chain.create_trace(&truth);
        change(&mut trace);
        match chain.submit_action(EXECUTOR, create_claim(JOB, &trace)) {
            Err(Refusal::InvalidTrace { reason }) => assert!(reason.contains(expected), "{reason}"),
            result => panic!("expected {expected:?}, got {result:?}"),
        }
    };
    assert_reason(|trace| trace.terminal_state.status = Status::Running, "status is running");
    assert_reason(
        |trace| trace.terminal_state.status = Status::StepLimit,
        "a failed job has payout 1234",
    );
    assert_reason(
        |trace| trace.terminal_state.step_count = 1001,
        "step_count is 1001, expected 0 to 1000",
    );
    assert_reason(
        |trace| trace.terminal_state.step_count = 256,
        "it has 5 segments, but 256 steps need 4",
    );
    assert_reason(
        |trace| trace.terminal_state.step_count = 321,
        "it has 5 segments, but 321 steps need 6",
    );
    assert_reason(|trace| trace.checkpoints[2] = trace.checkpoints[0], "repeats");
    assert_reason(|trace| trace.checkpoints[3] = trace.terminal_state.compute_hash(), "repeats");
}

#[test]
fn window_waits_for_every_verifier() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER, get_sybil(0)]);
    let lie = truth.forge_run(100, 300, 0);
    let liars = [EXECUTOR, get_sybil(0)].map(|account| chain.claim_history(account, &lie));
    chain.advance_blocks(150);
    assert_eq!(chain.get_job().status, JobStatus::Claimed);

    let watcher = chain.claim_history(WATCHER, &truth);
    assert_eq!(chain.get_job().checked_height, Some(152));
    chain.play_games(&[&liars[..], &[watcher]].concat());
    chain.serve_replays(&truth);
    // One of the two verifiers claimed another trace.
    assert!(!chain.assert_settles_to(&truth).is_verified);
}

#[test]
fn silent_verifier_delays_the_job_until_the_verification_deadline() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.claim_history(EXECUTOR, &truth);
    let settlement = chain.assert_settles_to(&truth);
    assert_eq!((settlement.height, settlement.is_verified), (2 + 200 + 2, false));
}

#[test]
fn claims_are_classified_by_sender_and_job_state() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    let [right, wrong] = [&truth, &truth.forge_run(1, 300, 0)]
        .map(|history| create_claim(JOB, &chain.create_trace(history)));
    let alternative = chain.clone().apply_action(EXECUTOR, wrong.clone());
    let classifications = [
        (EXECUTOR, &right),
        (WATCHER, &right),
        (get_sybil(0), &right),
        (get_sybil(1), &wrong),
        (get_sybil(2), &wrong),
        (get_sybil(3), &right),
    ]
    .map(|(account, claim)| chain.apply_action(account, claim.clone()));
    let expected =
        [Lane::Claim, Lane::Claim, Lane::General, Lane::Challenge, Lane::Dispute, Lane::Dispute];
    assert_eq!(classifications.map(|classification| classification.lane), expected);
    let conflicts = classifications.map(|other| other.conflict_key == alternative.conflict_key);
    assert_eq!(conflicts, [true, false, false, false, false, false]);
}

#[test]
fn pruning_keeps_only_the_specification_settlement_and_record_of_lies() {
    let (mut chain, truth) = TestChain::with_job(create_genesis(400), &create_program(300), &[]);
    let list_tables = |chain: &TestChain| BTreeSet::from_iter(chain.state.keys().map(|key| key[0]));
    let initial_tables = list_tables(&chain);
    let mut players = vec![chain.claim_history(EXECUTOR, &truth)];
    players.extend((0..400).map(|index| {
        chain.claim_history(get_sybil(index), &truth.forge_run(70, 300, index as u64))
    }));
    chain.play_games(&players);
    let settlement = chain.assert_settles_to(&truth);
    let job = chain.get_job();

    chain.advance_to_height(settlement.height + 300);
    assert_eq!(chain.list_rows::<Traces>(&JOB).len(), 401);
    // Its rows take several blocks, during which only the supply can be audited.
    chain.is_audited = false;
    chain.advance_blocks(1);
    assert!(chain.find_job_state(JOB).is_some());
    chain.advance_blocks(4);
    chain.assert_invariants();

    let tables = list_tables(&chain);
    assert_eq!(
        &tables - &initial_tables,
        [
            Claims::ID,
            DisputeEvents::ID,
            NightOpenings::ID,
            ExecutionFeeTotals::ID,
            Penalties::ID,
            LaneHeights::ID,
            Reputations::ID
        ]
        .into()
    );
    assert_eq!(
        &initial_tables - &tables,
        [Tasks::ID, Timers::ID, JobStates::ID, ShareLoads::ID, OutstandingWork::ID].into()
    );
    assert_eq!(chain.get_job(), job);
    chain.assert_refused(
        EXECUTOR,
        create_claim(JOB, &chain.create_trace(&truth)),
        Refusal::JobSettled(JOB),
    );
}

#[test]
fn a_disputed_job_keeps_who_lied_and_the_proof_after_its_retention() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let players = [
        chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0)),
        chain.claim_history(WATCHER, &truth),
    ];
    chain.play_games(&players);
    chain.assert_settles_to(&truth);
    let expected = (chain.list_rows::<Claims>(&JOB), chain.list_rows::<DisputeEvents>(&JOB));
    chain.advance_blocks(chain.genesis.parameters.retention_blocks + 1);
    assert!(chain.find_job_state(JOB).is_none() && chain.list_rows::<Traces>(&JOB).is_empty());
    assert_eq!((chain.list_rows::<Claims>(&JOB), chain.list_rows::<DisputeEvents>(&JOB)), expected);
    assert!(matches!(chain.list_eliminations()[..], [Some(Evidence::Step { .. }), None]));
}

#[test]
fn a_receipt_stores_the_numbers_of_a_refusal_but_not_its_wording() {
    let mut chain = TestChain::new(create_genesis(0));
    let action = Action::Transfer { recipient: WATCHER, amount: Amount::ZERO };
    let transaction = chain.create_transaction(SUBMITTER, SUBMITTER, action);
    chain.end_block_with(vec![transaction]);
    let refusal = chain.list_rows::<Receipts>(&()).remove(0).1.refusal.unwrap();
    assert_eq!(refusal, create_range_refusal("", 0, 1, u64::MAX));
    assert!(refusal.to_string().starts_with("a value is 0, expected 1 to"), "{refusal}");
}
