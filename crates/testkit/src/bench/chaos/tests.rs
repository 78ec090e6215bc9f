//! Each check accepts a correct history, and fails when its bug is planted in that history.

use super::checker::{Check, check_history, count_violations};
use super::history::{Event, Observation, Observation::*, ObservedClaim, ObservedHeader};
use super::schedule::{Fault, FaultKind, Phase, Schedule, Topology};
use crate::bench::Violations;
use gerdt_client::ReportRow;
use gerdt_types::{AccountId, Amount, Hash, Height, JobStatus, PublicKey};
use rand::SeedableRng;
use std::collections::BTreeSet;

const HONEST: AccountId = PublicKey([1; 32]);
const LIAR: AccountId = PublicKey([2; 32]);
const RESULT_ROOT: Hash = Hash([3; 32]);
const QUORUM_COUNT: usize = 3;
const TOPOLOGY: Topology = Topology {
    byzantine_count: 1,
    max_faulty_count: 2,
    validator_count: 7,
    watcher_count: 1,
    node_count: 10,
};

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
    }
}

fn create_submission(batch: usize) -> Observation {
    Submission { batch, height: 1, expected_rows: vec![create_row("job", 5, Some(0))] }
}

fn create_report(
    batch: usize,
    height: Height,
    payout: u64,
    final_height: Option<Height>,
) -> Observation {
    Report { batch, height, rows: vec![create_row("job", payout, final_height)] }
}

fn create_claims(height: Height, claims: &[(AccountId, bool)]) -> Observation {
    let claims = (0..).zip(claims).map(|(claim_index, &(account, is_eliminated))| ObservedClaim {
        job_index: 0,
        claim_index,
        account,
        is_eliminated,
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
    PaymentRun { batch, run_id: run_id.into(), end_height, payouts }
}

fn create_header(height: u8) -> ObservedHeader {
    let (hash, parent) = (Hash([height; 32]), Hash([height - 1; 32]));
    ObservedHeader {
        height: height.into(),
        hash,
        parent,
        timestamp_ms: 1,
        signer_count: QUORUM_COUNT,
        is_proven: true,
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
        Faults { allows_quorum: false },
        Header(create_header(5)),
        Header(create_header(6)),
        Status { equivocators: vec![LIAR] },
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
    ];
    let events = correct.iter().map(|reply| create_event("first", reply));
    events.chain(planted.iter().map(|reply| create_event("second", reply))).collect()
}

fn list_failed_checks(planted: &[Observation]) -> Vec<Check> {
    check_history(&create_history(planted), &[HONEST].into(), QUORUM_COUNT).into_keys().collect()
}

#[test]
fn each_planted_bug_fails_exactly_its_check() {
    use Check::*;
    assert_eq!(list_failed_checks(&[]), []);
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
        (Quorum, vec![Header(ObservedHeader { signer_count: 2, ..create_header(7) })]),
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
        (NoEquivocation, vec![Status { equivocators: vec![HONEST] }]),
        (NoCrash, vec![Exit { log_tail: String::new() }]),
        (Liveness, vec![Timeout]),
        (Liveness, vec![create_submission(1)]),
    ] {
        assert_eq!(list_failed_checks(&planted), [expected], "{planted:?}");
    }
}

#[test]
fn violations_count_each_job_and_claim_once() {
    let count_planted =
        |planted: &[_]| count_violations(&create_history(planted), &[HONEST].into());
    assert_eq!(count_planted(&[]), Violations::default());
    let planted = [
        create_submission(1),
        create_submission(2),
        create_report(1, 10, 6, Some(10)),
        create_claims(10, &[(HONEST, true)]),
    ];
    let expected = Violations { wrong_payouts: 1, stuck_jobs: 1, honest_bonds_slashed: 1 };
    assert_eq!(count_planted(&[planted.clone(), planted].concat()), expected);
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
