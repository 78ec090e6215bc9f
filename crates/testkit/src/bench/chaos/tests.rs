//! Each check accepts a correct history, and fails when its bug is planted in that history.

use super::bank_files::derive_iban;
use super::checker::{Check, Rules, check_history, count_violations};
use super::coverage::{Coverage, measure_coverage};
use super::history::{Event, Observation, Observation::*, ObservedClaim, ObservedHeader};
use super::history::{ObservedFunds, ObservedStatement, ObservedTransfer, ObservedWindow};
use super::membership::Change;
use super::schedule::{Fault, FaultKind, Phase, Schedule, Topology};
use crate::bench::Violations;
use gerdt_client::ReportRow;
use gerdt_types::PaymentDecision::{self, *};
use gerdt_types::{Account, AccountId, Amount, Hash, Height, JobStatus, Parameters, PublicKey};
use rand::SeedableRng;
use std::collections::{BTreeMap, BTreeSet};

const HONEST: AccountId = PublicKey([1; 32]);
const LIAR: AccountId = PublicKey([2; 32]);
const RESULT_ROOT: Hash = Hash([3; 32]);
const TOPOLOGY: Topology = Topology {
    byzantine_count: 1,
    max_faulty_count: 2,
    validator_count: 8,
    watcher_count: 1,
    node_count: 10,
};

fn create_rules() -> Rules {
    Rules {
        honest_accounts: [HONEST].into(),
        parameters: Parameters {
            block_interval_ms: 10,
            base_lease_blocks: 4,
            verification_blocks: 20,
            retention_blocks: 100,
            result_retention_blocks: 200,
            ..Parameters::default()
        },
        max_block_gap_ms: 1000,
    }
}

fn create_row(job_id: &str, payout: u64, final_height: Option<Height>) -> ReportRow {
    ReportRow {
        job_id: job_id.into(),
        beneficiary: "policy".into(),
        status: if final_height.is_some() { JobStatus::Final } else { JobStatus::Claimed },
        payout: final_height.and(Some(Amount(payout))),
        step_count: final_height.and(Some(9)),
        result_root: final_height.and(Some(RESULT_ROOT)),
        final_height,
        verified: true,
        eliminated_claims: 0,
        executions: None,
        capped: false,
        failure: None,
    }
}

fn create_submission(batch: usize) -> Observation {
    Submission {
        batch,
        height: 1,
        expected_rows: vec![create_row("job", 5, Some(0))],
        verifiers: vec![HONEST],
    }
}

/// Batch 1 has no verifier. Its job pays 5 but settles on `payout`, and then `replies` follow.
fn create_batch_without_verifier(
    payout: u64,
    verified: bool,
    replies: &[Observation],
) -> Vec<Observation> {
    let expected_rows = vec![create_row("job", 5, Some(0))];
    let rows = vec![ReportRow { verified, ..create_row("job", payout, Some(10)) }];
    let submission = Submission { batch: 1, height: 1, expected_rows, verifiers: Vec::new() };
    [&[submission, Report { batch: 1, height: 10, rows }], replies].concat()
}

fn create_job_ids(indexes: &[usize]) -> BTreeMap<usize, String> {
    indexes.iter().map(|index| (*index, format!("job-{index}"))).collect()
}

fn create_report(
    batch: usize,
    height: Height,
    payout: u64,
    final_height: Option<Height>,
) -> Observation {
    Report { batch, height, rows: vec![create_row("job", payout, final_height)] }
}

fn create_claim(account: AccountId) -> ObservedClaim {
    ObservedClaim {
        job_index: 0,
        claim_index: 0,
        account,
        height: 2,
        bond: Amount(100),
        eliminated_by: None,
    }
}

fn create_claims(height: Height, claims: &[(AccountId, bool)]) -> Observation {
    let claims = (0..).zip(claims).map(|(claim_index, &(account, is_eliminated))| ObservedClaim {
        claim_index,
        eliminated_by: is_eliminated.then_some(gerdt_types::Evidence::JobReplay),
        ..create_claim(account)
    });
    Claims { batch: 0, height, claims: claims.collect() }
}

fn create_transfer(transfer: usize, saved_height: Option<Height>) -> Observation {
    Transfer { transfer, amount: Amount(7), saved_height }
}

fn create_balance(transfer: usize, height: Height, balance: u64) -> Observation {
    Balances { height, max_height: height, balances: vec![(transfer, Amount(balance))] }
}

fn create_run(batch: usize, run_id: &str, end_height: Height, payout: Option<u64>) -> Observation {
    let payouts = payout.map(|payout| ("job".into(), Amount(payout))).into_iter().collect();
    let (observed_height, call_height, is_repeat) =
        (end_height - 1, end_height - 1, run_id != "early");
    PaymentRun {
        batch,
        run_id: run_id.into(),
        end_height,
        observed_height,
        call_height,
        payouts,
        is_repeat,
    }
}

fn create_header(height: u8) -> ObservedHeader {
    let (hash, parent) = (Hash([height; 32]), Hash([height - 1; 32]));
    ObservedHeader {
        validator: 0,
        height: height.into(),
        state_height: height.into(),
        hash,
        parent,
        timestamp_ms: 1,
        epoch: 0,
        set_index: 0,
        validator_count: 4,
        signer_mask: 0b111,
        is_proven: true,
    }
}

fn create_status(equivocator: AccountId, is_voting: bool, executed_height: Height) -> Observation {
    Status { validator: 0, equivocators: vec![equivocator], is_voting, executed_height }
}

fn create_decision(decision: PaymentDecision, saved_height: Option<Height>) -> Observation {
    Decision { batch: 0, job_index: 0, decision, saved_height }
}

fn create_evidence(height: Height, payout: u64, run_id: Option<&str>) -> Observation {
    let payments = run_id.map(|id| (id.into(), "job".into(), Amount(5))).into_iter().collect();
    Evidence { batch: 0, height, rows: vec![create_row("job", payout, Some(10))], payments }
}

fn create_funds(spent_fees: i128, earnings: i128) -> ObservedFunds {
    ObservedFunds { spent_fees, earnings, escrowed_fees: 2, slashed: 10, ..Default::default() }
}

/// The worker at `node_index` is owed 3, and has an overdue upload.
fn create_statement(earnings: u64, bonded: u64, node_index: usize) -> Observation {
    Statement(ObservedStatement {
        verifier_bonds: Amount::ZERO,
        account: Account {
            earnings: Amount(earnings),
            bonded: Amount(bonded),
            ..Default::default()
        },
        nodes: vec![node_index],
        min_earnings: Amount(3),
        overdue_uploads: std::iter::once(2..9).collect(),
    })
}

fn create_phase(kind: FaultKind, nodes: impl IntoIterator<Item = usize>) -> Observation {
    Faults {
        allows_quorum: false,
        has_healthy_quorum: false,
        faults: vec![Fault { kind, nodes: nodes.into_iter().collect() }],
    }
}

/// Returns the file of the run `late`, as `alter_transfer` leaves it.
fn create_bank_file(alter_transfer: impl FnOnce(&mut ObservedTransfer)) -> Observation {
    let (payment_id, job_id, iban) = ("id".into(), "job".into(), derive_iban("policy"));
    let mut transfer = ObservedTransfer { payment_id, job_id, amount: Amount(5), iban };
    alter_transfer(&mut transfer);
    let (counts, totals, transfers) = (vec![1; 2], vec![Amount(5); 2], vec![transfer]);
    BankFile { batch: 0, run_id: "late".into(), digest: RESULT_ROOT, counts, totals, transfers }
}

fn create_window(deadline_height: Height, final_height: Height) -> Observation {
    let (deadline_height, final_height) = (Some(deadline_height), Some(final_height));
    Windows {
        batch: 0,
        windows: vec![ObservedWindow { min_height: 10, deadline_height, final_height }],
    }
}

/// Returns a correct history, followed by `planted` from a second client. An outage spans it all.
fn create_history(planted: &[Observation]) -> Vec<Event> {
    let create_event = |client: &str, reply: &Observation| Event {
        client: client.into(),
        request: String::new(),
        start_ms: 100,
        end_ms: if matches!(reply, Faults { .. }) { 200 } else { 150 },
        reply: Ok(reply.clone()),
    };
    let correct = [
        create_phase(FaultKind::Kill, 0..9),
        Header(create_header(5)),
        Header(create_header(6)),
        create_status(LIAR, true, 6),
        create_submission(0),
        create_balance(0, 3, 0),
        create_transfer(0, Some(4)),
        create_transfer(1, None),
        create_balance(0, 4, 7),
        create_balance(1, 4, 0),
        create_claims(8, &[(LIAR, true), (HONEST, false)]),
        create_report(0, 9, 5, None),
        create_report(0, 10, 5, Some(10)),
        create_run(0, "early", 10, None),
        create_run(0, "late", 11, Some(5)),
        Download { batch: 0, job_index: 0, result_root: RESULT_ROOT },
        Challenge { batch: 0, job_index: 0, account: LIAR, height: 7 },
        create_decision(Hold, Some(2)),
        create_decision(Release, Some(3)),
        create_decision(Hold, None),
        create_evidence(10, 5, None),
        create_evidence(11, 5, Some("late")),
        Funds(create_funds(2, 7)),
        create_statement(3, 0, 8),
        ValidatorChange { change: Change::Add, is_approved: true },
        Chunk { number: 9, job_ids: create_job_ids(&[2, 3]) },
        Chunk { number: 9, job_ids: create_job_ids(&[]) },
        Cancellation { number: 9, job_ids: create_job_ids(&[2, 3]) },
        OldestEncoding { age_blocks: 208 },
        create_bank_file(|_| ()),
        create_window(10, 10),
        UnauthorizedWrite { saved_height: None },
        RuleChange { is_approved: true },
    ];
    let events = correct.iter().map(|reply| create_event("first", reply));
    events.chain(planted.iter().map(|reply| create_event("second", reply))).collect()
}

fn list_failed_checks(planted: &[Observation]) -> Vec<Check> {
    check_history(&create_history(planted), &create_rules()).into_keys().collect()
}

#[test]
fn each_planted_bug_fails_exactly_its_check() {
    use Check::*;
    assert_eq!(list_failed_checks(&[]), []);
    let other_bond = ObservedClaim { claim_index: 1, bond: Amount(101), ..create_claim(HONEST) };
    for (expected, planted) in [
        (Agreement, vec![Header(ObservedHeader { hash: RESULT_ROOT, ..create_header(6) })]),
        (Agreement, vec![Header(ObservedHeader { parent: RESULT_ROOT, ..create_header(7) })]),
        (Finality, vec![create_report(0, 10, 5, None)]),
        (Finality, vec![create_report(0, 12, 5, Some(11))]),
        (CorrectPayouts, vec![create_submission(1), create_report(1, 10, 6, Some(10))]),
        (CorrectResults, vec![Download { batch: 0, job_index: 0, result_root: Hash([4; 32]) }]),
        (HonestBonds, vec![create_claims(9, &[(LIAR, true), (HONEST, true)])]),
        (Durability, vec![create_claims(9, &[(LIAR, true)])]),
        (Durability, vec![create_balance(0, 4, 0)]),
        (Durability, vec![create_transfer(0, None)]),
        (MonotonicHeights, vec![create_balance(1, 5, 0), create_balance(1, 4, 0)]),
        (MonotonicHeights, vec![create_transfer(0, Some(4)), create_balance(0, 3, 0)]),
        (AuthenticReplies, vec![Header(ObservedHeader { is_proven: false, ..create_header(7) })]),
        (AuthenticReplies, vec![Report { batch: 0, height: 10, rows: Vec::new() }]),
        (AuthenticReplies, vec![create_balance(0, 3, 7)]),
        (AuthenticReplies, vec![create_balance(0, 4, 6)]),
        (Quorum, vec![Header(ObservedHeader { signer_mask: 0b11, ..create_header(7) })]),
        (Quorum, vec![Header(ObservedHeader { timestamp_ms: 120, ..create_header(7) })]),
        (ExactlyOnce, vec![create_balance(0, 9, 14)]),
        (FinalRefusals, vec![create_balance(1, 9, 7)]),
        (FinalRefusals, vec![create_transfer(1, Some(9))]),
        (PaymentRuns, vec![create_run(0, "late", 11, Some(6))]),
        (PaymentRuns, vec![create_run(0, "duplicate", 12, Some(5))]),
        (
            PaymentRuns,
            vec![
                create_submission(1),
                create_report(1, 10, 5, Some(10)),
                create_run(1, "late", 11, None),
            ],
        ),
        (PaymentRuns, vec![create_decision(Hold, Some(9))]),
        (
            PaymentRuns,
            vec![
                create_submission(1),
                AbortedBatch { batch: 1 },
                create_report(1, 10, 5, Some(10)),
                create_run(1, "late", 11, Some(5)),
            ],
        ),
        (PaymentRuns, vec![RefusedExport { batch: 0 }]),
        (PaymentRuns, vec![create_decision(Hold, Some(12))]),
        (PaymentRuns, vec![create_decision(Hold, Some(9)), create_decision(Release, Some(11))]),
        (PaymentRuns, vec![create_decision(Release, Some(12))]),
        (Durability, vec![create_claims(7, &[])]),
        (Slashing, vec![create_claims(10, &[(LIAR, false), (HONEST, false)])]),
        (Evidence, vec![WrongVerdict(String::new())]),
        (Evidence, vec![create_evidence(10, 6, None)]),
        (Evidence, vec![create_evidence(11, 5, None)]),
        (Evidence, vec![create_evidence(10, 5, Some("early"))]),
        (Conservation, vec![Funds(create_funds(-1, 0))]),
        (Conservation, vec![Funds(create_funds(3, 7))]),
        (Conservation, vec![Funds(create_funds(2, 8))]),
        (
            Conservation,
            vec![Funds(ObservedFunds { unbalanced_accounts: vec![LIAR], ..Default::default() })],
        ),
        (HonestFees, vec![create_statement(2, 0, 8)]),
        (HonestFees, vec![create_statement(3, 0, 9)]),
        (HonestBonds, vec![create_statement(3, 1, 8)]),
        (ValidatorSets, vec![ValidatorChange { change: Change::Add, is_approved: false }]),
        (ValidatorSets, vec![Header(ObservedHeader { set_index: 1, ..create_header(7) })]),
        (Quorum, vec![Header(ObservedHeader { validator_count: 5, ..create_header(7) })]),
        (NoEquivocation, vec![create_status(HONEST, true, 6)]),
        (NoCrash, vec![Exit { log_tail: String::new() }]),
        (Liveness, vec![Timeout]),
        (Liveness, vec![create_evidence(10, 5, Some("unconfirmed")), Timeout]),
        (Evidence, vec![create_evidence(10, 5, Some("unconfirmed"))]),
        (Liveness, vec![create_submission(1)]),
        (PaymentRuns, vec![create_run(0, "early", 10, None)]),
        (Cancellations, vec![Cancellation { number: 9, job_ids: create_job_ids(&[2]) }]),
        (Cancellations, vec![Cancellation { number: 9, job_ids: create_job_ids(&[1, 2, 3]) }]),
        (Escrows, vec![Funds(ObservedFunds { unbalanced_escrows: vec![9], ..Default::default() })]),
        (Check::Windows, vec![create_window(10, 9)]),
        (BankFiles, vec![create_bank_file(|transfer| transfer.amount = Amount(6))]),
        (BankFiles, vec![create_bank_file(|transfer| transfer.iban = derive_iban("other"))]),
        (Authorization, vec![UnauthorizedWrite { saved_height: Some(3) }]),
        (RuleChanges, vec![RuleChange { is_approved: false }]),
        (
            RuleChanges,
            vec![Claims { batch: 0, height: 8, claims: vec![create_claim(LIAR), other_bond] }],
        ),
        (
            HonestPenalties,
            vec![Statement(ObservedStatement {
                account: Account { penalties: Amount(1), ..Default::default() },
                ..Default::default()
            })],
        ),
        (MonotonicHeights, vec![Header(create_header(5))]),
        (Durability, vec![create_claims(109, &[])]),
        (Retention, vec![create_claims(118, &[(HONEST, false)])]),
        (Retention, vec![OldestEncoding { age_blocks: 209 }]),
        (BlockInterval, vec![Header(create_header(14))]),
    ] {
        assert_eq!(list_failed_checks(&planted), [expected], "{planted:?}");
    }
}

#[test]
fn claims_may_be_pruned_only_after_their_retention() {
    let claims = [(LIAR, true), (HONEST, false)];
    assert_eq!(list_failed_checks(&[create_claims(110, &[])]), []);
    assert_eq!(list_failed_checks(&[create_claims(117, &claims), create_claims(118, &[])]), []);
}

#[test]
fn only_a_job_that_nobody_checked_may_be_wrong_and_it_needs_a_release() {
    use Check::*;
    let challenge = Challenge { batch: 1, job_index: 0, account: HONEST, height: 7 };
    let create_release =
        |decision| Decision { batch: 1, job_index: 0, decision, saved_height: Some(9) };
    let create_claim =
        |account| Claims { batch: 1, height: 10, claims: vec![create_claim(account)] };
    let run = create_run(1, "late", 11, Some(6));
    for (payout, verified, replies, expected) in [
        (6, false, vec![create_claim(LIAR), create_run(1, "late", 11, None)], None),
        (6, false, vec![create_release(ReleaseUnverified), run.clone()], None),
        (6, false, vec![create_release(Release), run], Some(PaymentRuns)),
        (6, false, vec![challenge], Some(CorrectPayouts)),
        (6, false, vec![create_claim(HONEST)], Some(CorrectPayouts)),
        (6, false, vec![Receipts { batch: 1, job_index: 0 }], Some(CorrectPayouts)),
        (6, true, vec![], Some(CorrectPayouts)),
        (5, true, vec![create_claim(HONEST)], Some(Verification)),
    ] {
        let planted = create_batch_without_verifier(payout, verified, &replies);
        assert_eq!(list_failed_checks(&planted), expected.as_slice(), "{planted:?}");
    }
    let rows = vec![ReportRow { verified: false, ..create_row("job", 5, Some(10)) }];
    assert_eq!(list_failed_checks(&[Report { batch: 0, height: 10, rows }]), [Verification]);
}

#[test]
fn a_release_that_changes_nothing_does_not_move_a_job_to_a_later_run() {
    let release = Decision { batch: 1, job_index: 0, decision: Release, saved_height: Some(11) };
    for (payouts, expected) in
        [([Some(5), None], None), ([None, Some(5)], Some(Check::PaymentRuns))]
    {
        let planted = [
            create_submission(1),
            create_report(1, 10, 5, Some(10)),
            release.clone(),
            create_run(1, "first", 11, payouts[0]),
            create_run(1, "second", 12, payouts[1]),
        ];
        assert_eq!(list_failed_checks(&planted), expected.as_slice(), "{planted:?}");
    }
}

#[test]
fn only_the_earliest_run_pays_a_resubmitted_job() {
    // Batch 0 has paid its copy in a run at height 11.
    for (final_height, end_height, payout, is_correct) in [
        (10, 12, None, true),
        (10, 11, None, true),
        (10, 12, Some(5), false),
        (10, 11, Some(5), false),
        (8, 9, None, false),
    ] {
        let planted = [
            create_submission(1),
            Resubmission { batch: 1, original_batch: 0 },
            create_report(1, 10, 5, Some(final_height)),
            create_run(1, "late", end_height, payout),
        ];
        let expected = (!is_correct).then_some(Check::PaymentRuns);
        assert_eq!(list_failed_checks(&planted), expected.as_slice(), "{planted:?}");
    }
}

#[test]
fn only_a_released_wrong_outcome_makes_a_copy_ambiguous() {
    for (decision, payout, is_explained) in
        [(ReleaseUnverified, 6, true), (ReleaseUnverified, 5, false), (Release, 6, false)]
    {
        let planted = [
            create_submission(1),
            create_submission(2),
            Resubmission { batch: 2, original_batch: 1 },
            create_report(1, 10, payout, Some(10)),
            create_report(2, 10, 5, Some(10)),
            Decision { batch: 1, job_index: 0, decision, saved_height: Some(11) },
            AmbiguousExport { batch: 2, job_index: 0 },
        ];
        let has_failed = list_failed_checks(&planted).contains(&Check::PaymentRuns);
        assert_eq!(has_failed, !is_explained, "{planted:?}");
    }
}

#[test]
fn a_hold_covers_the_copy_of_its_job_until_that_is_released() {
    let decide = |batch, decision, height| Decision {
        batch,
        job_index: 0,
        decision,
        saved_height: Some(height),
    };
    for (decisions, is_payable) in [
        (vec![decide(1, Hold, 11)], false),
        (vec![decide(2, Release, 11), decide(1, Hold, 12)], false),
        (vec![decide(1, Hold, 11), decide(2, Release, 12)], true),
        (vec![decide(1, Hold, 11), decide(1, Release, 12)], true),
    ] {
        for payout in [None, Some(5)] {
            let mut planted = vec![
                create_submission(1),
                create_submission(2),
                Resubmission { batch: 2, original_batch: 1 },
                create_report(1, 10, 5, Some(10)),
                create_report(2, 10, 5, Some(10)),
            ];
            planted.extend(decisions.clone());
            planted.push(create_run(2, "late", 13, payout));
            let expected = (payout.is_some() != is_payable).then_some(Check::PaymentRuns);
            assert_eq!(list_failed_checks(&planted), expected.as_slice(), "{planted:?}");
        }
    }
}

#[test]
fn a_run_may_omit_only_a_job_that_settled_after_its_export_began() {
    for (observed_height, call_height, expected) in
        [(9, 9, None), (10, 9, Some(Check::PaymentRuns)), (9, 10, Some(Check::PaymentRuns))]
    {
        let (run_id, payouts) = ("first".into(), Vec::new());
        let run = PaymentRun {
            batch: 1,
            run_id,
            end_height: 12,
            observed_height,
            call_height,
            payouts,
            is_repeat: false,
        };
        let planted = [create_submission(1), create_report(1, 10, 5, Some(10)), run];
        assert_eq!(list_failed_checks(&planted), expected.as_slice(), "{planted:?}");
    }
}

#[test]
fn a_block_gap_counts_only_while_a_healthy_quorum_exists() {
    for (outage_ms, next_reply, is_too_long) in [
        (1000..2000, Header(create_header(6)), false),
        (1001..2000, Header(create_header(6)), true),
        (1000..1999, Header(create_header(6)), true),
        (1000..1999, Header(create_header(5)), true),
    ] {
        let events = create_timed_events([
            (0, 0, Header(create_header(5))),
            (outage_ms.start, outage_ms.end, create_phase(FaultKind::Kill, 0..8)),
            (0, 3000, next_reply),
        ]);
        let failed_checks = Vec::from_iter(check_history(&events, &create_rules()).into_keys());
        assert_eq!(failed_checks, is_too_long.then_some(Check::BlockGaps).as_slice());
    }
}

fn list_timed_failures<const N: usize>(events: [(u64, u64, Observation); N]) -> Vec<Check> {
    let rules = Rules { max_block_gap_ms: u64::MAX, ..create_rules() };
    check_history(&create_timed_events(events), &rules).into_keys().collect()
}

#[test]
fn a_restarted_validator_neither_answers_nor_votes_before_it_has_caught_up() {
    let create_reply = |validator, height: u8, signer_mask| {
        Header(ObservedHeader {
            validator,
            signer_mask,
            timestamp_ms: 2000 + 10 * u64::from(height),
            ..create_header(height)
        })
    };
    for (header, is_voting, executed_height, is_early) in [
        (create_reply(0, 12, 0b1110), true, 12, false),
        (create_reply(0, 11, 0b1110), true, 12, true),
        (create_reply(1, 21, 0b1110), true, 11, true),
        (create_reply(1, 21, 0b1110), false, 11, false),
        (create_reply(1, 21, 0b0111), false, 11, true),
    ] {
        let failures = list_timed_failures([
            (1, 2, create_reply(0, 20, 0b111)),
            (3, 3, Restart { validator: 0 }),
            (2000, 2001, header),
            (2002, 2003, create_status(LIAR, is_voting, executed_height)),
        ]);
        assert_eq!(failures, is_early.then_some(Check::CatchUp).as_slice());
    }
}

#[test]
fn a_deadline_never_falls() {
    for (deadline_height, expected) in [(12, None), (11, Some(Check::Windows))] {
        let events = [(0, 0, create_window(12, 12)), (1, 1, create_window(deadline_height, 12))];
        assert_eq!(list_timed_failures(events), expected.as_slice());
    }
}

#[test]
fn an_aborted_job_stays_aborted_and_gets_no_claim() {
    let rows = vec![ReportRow {
        status: JobStatus::Aborted,
        verified: false,
        ..create_row("job", 5, None)
    }];
    let abort = Submission { batch: 1, height: 5, expected_rows: rows.clone(), verifiers: vec![] };
    for (reply, is_correct) in [
        (create_report(1, 4, 5, None), true),
        (create_report(1, 5, 5, None), false),
        (Claims { batch: 1, height: 4, claims: vec![create_claim(LIAR)] }, false),
        (Report { batch: 0, height: 4, rows: rows.clone() }, false),
    ] {
        let planted = [abort.clone(), reply, Report { batch: 1, height: 6, rows: rows.clone() }];
        let expected = (!is_correct).then_some(Check::Aborts);
        assert_eq!(list_failed_checks(&planted), expected.as_slice(), "{planted:?}");
    }
}

#[test]
fn a_job_that_one_of_its_verifiers_ignores_is_unverified_after_the_deadline() {
    for (final_height, verified, is_correct) in
        [(22, false, true), (21, false, false), (22, true, false)]
    {
        let row = ReportRow { verified, ..create_row("job", 5, Some(final_height)) };
        let (expected_rows, verifiers) = (vec![row.clone()], vec![HONEST, LIAR]);
        let planted = [
            Submission { batch: 1, height: 1, expected_rows, verifiers },
            Claims { batch: 1, height: 30, claims: vec![create_claim(HONEST)] },
            Report { batch: 1, height: 30, rows: vec![row] },
        ];
        let expected = (!is_correct).then_some(Check::Verification);
        assert_eq!(list_failed_checks(&planted), expected.as_slice(), "{planted:?}");
    }
}

fn create_timed_events<const N: usize>(events: [(u64, u64, Observation); N]) -> [Event; N] {
    events.map(|(start_ms, end_ms, reply)| Event {
        client: String::new(),
        request: String::new(),
        start_ms,
        end_ms,
        reply: Ok(reply),
    })
}

#[test]
fn violations_count_each_job_and_claim_once() {
    let count_planted = |planted: &[_]| count_violations(&create_history(planted), &create_rules());
    assert_eq!(count_planted(&[]), Violations::default());
    let planted = [
        create_submission(1),
        create_submission(2),
        create_report(1, 10, 6, Some(10)),
        create_claims(10, &[(HONEST, true)]),
    ];
    let expected = Violations {
        wrong_payouts: 1,
        stuck_jobs: 1,
        honest_bonds_slashed: 1,
        ..Default::default()
    };
    assert_eq!(count_planted(&[planted.clone(), planted].concat()), expected);
}

#[test]
fn coverage_counts_only_faults_that_overlap_with_their_load() {
    let next_header = ObservedHeader { epoch: 1, set_index: 1, ..create_header(70) };
    let eliminated_by = Some(gerdt_types::Evidence::Step { step: 1 });
    let refuted_claim = ObservedClaim { eliminated_by, ..create_claim(LIAR) };
    let events = [
        (0, 0, Disputes(vec![(5..70, 1); 16])),
        (0, 0, Disputes(vec![(1..2, 16)])),
        (0, 1, Header(create_header(5))),
        (1, 1, Claims { batch: 0, height: 5, claims: vec![refuted_claim; 2] }),
        (2, 3, create_phase(FaultKind::Kill, 0..7)),
        (4, 5, create_phase(FaultKind::Kill, 0..8)),
        (6, 7, create_status(LIAR, false, 0)),
        (8, 9, create_phase(FaultKind::Wipe, [1])),
        (9, 10, Header(next_header)),
        (11, 12, create_phase(FaultKind::Wipe, [1])),
        (13, 14, create_status(LIAR, true, 70)),
        (15, 16, create_phase(FaultKind::Kill, 0..8)),
        (17, 18, create_phase(FaultKind::Wipe, [1])),
        (20, 21, create_run(0, "inside", 10, None)),
        (19, 22, create_phase(FaultKind::Partition, [1])),
        (23, 24, create_run(0, "outside", 11, None)),
    ];
    let events = create_timed_events(events);
    let expected = Coverage {
        floods: 1,
        peak_disputes: 16,
        rejoins_during_storm: 1,
        kills_of_all_validators_mid_dispute: 1,
        wipes_across_epoch_change: 1,
        wipes_across_validator_change: 1,
        exports_during_partition: 1,
        refutations: 1,
    };
    assert_eq!(measure_coverage(&events, TOPOLOGY), expected);
}

#[test]
fn schedules_are_seeded_and_keep_data_loss_within_f() {
    let generate_rounds = |seed| -> Vec<_> {
        let mut schedule = Schedule::new(TOPOLOGY, SeedableRng::seed_from_u64(seed));
        (0..200).map(|_| schedule.generate_round()).collect()
    };
    assert_eq!(generate_rounds(1), generate_rounds(1));
    assert_ne!(generate_rounds(1), generate_rounds(2));
    for round in generate_rounds(1) {
        assert_eq!(round.last().unwrap().faults, []);
        let faulty_nodes: BTreeSet<_> = (round.iter())
            .flat_map(|phase| phase.select_nodes(&[FaultKind::Wipe, FaultKind::Rollback]))
            .chain(0..TOPOLOGY.byzantine_count)
            .collect();
        assert!(
            faulty_nodes.range(..TOPOLOGY.validator_count).count() <= TOPOLOGY.max_faulty_count
        );
    }
}

#[test]
fn overlapping_faults_can_prevent_a_quorum() {
    for (killed_node, expected) in [(1, true), (2, false)] {
        let faults = vec![
            Fault { kind: FaultKind::Partition, nodes: [0, 1].into() },
            Fault { kind: FaultKind::Kill, nodes: [killed_node].into() },
        ];
        assert_eq!(Phase { faults, ..Phase::default() }.allows_quorum(TOPOLOGY), expected);
    }
}
