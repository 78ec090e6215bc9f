//! Entries that the ledger admits, and that no exporter writes.

use crate::{exchange::*, mock::*};
use gerdt_client::BatchRequest;
use gerdt_payments::{BankStatus, BatchHistory, JobFacts, RecordedRun, derive_policy_key};
use gerdt_types::*;
use rand::RngExt;

/// Returns a chunk that pays `amount` for the first job.
pub fn create_chunk(amount: u64) -> RunChunk {
    let payment = RunPayment { job_index: 0, amount: Amount(amount), is_additional: false };
    RunChunk { payments: vec![payment], ..Default::default() }
}

fn create_header(payments: &[RunPayment]) -> PaymentRun {
    PaymentRun {
        name: "forged".into(),
        timestamp_s: 0,
        observed_height: 0,
        is_batch_aborted: false,
        unit: None,
        chunk_count: 1,
        payments_digest: hash_run_payments(payments),
        files: vec![RunFile { payment_count: payments.len() as u32, accounts: Default::default() }],
        needs_approval: false,
    }
}

/// Records the run `forged` without any check.
pub async fn record_run(
    exchange: &Exchange,
    batch: BatchNumber,
    first_chunk: RunChunk,
    edit_header: impl FnOnce(&mut PaymentRun),
) {
    let (signer, mut run) = (create_signer(0), create_header(&first_chunk.payments));
    edit_header(&mut run);
    let sequence = exchange.client.fetch_payment_sequence(signer.get_account()).await.unwrap();
    let change = LogChange::StartRun { run, first_chunk };
    assert!(exchange.client.submit_change(&signer, batch, sequence, change).await.unwrap());
}

/// Returns the chain with a batch without a policy, whose forged run has a row at `position` for the
/// policy of a second batch.
async fn forge_policy_row(position: u32, payment_count: u32) -> Exchange {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("first", 1, &[100], None)).await.unwrap();
    let (policy_id, period) = ("P-1".into(), "2027".into());
    let policy = PolicyLimit { policy_id, period, aggregate_limit: Amount(5000) };
    let policy_payments = vec![(derive_policy_key(&policy), position, Amount(5000))];
    let mut night: BatchRequest = create_night("night", 2, &[900], create_event("flood"));
    night.jobs[0].policy = Some(policy.into());
    exchange.settle_batch(&night).await.unwrap();
    let chunk = RunChunk { policy_payments, ..create_chunk(100) };
    record_run(&exchange, 0, chunk, |run| run.files[0].payment_count = payment_count).await;
    exchange
}

#[tokio::test]
async fn a_policy_row_without_a_payment_uses_none_of_the_limit() {
    for (payment_count, is_cancelled) in [(1, true), (8, true), (1, false)] {
        let exchange = forge_policy_row(7, payment_count).await;
        if is_cancelled {
            exchange.cancel_run("first", "forged").await.unwrap();
        }
        assert_eq!(exchange.export_amounts("night", "run").await, [900]);
    }
}

/// An approver reads only the rows of the policies that the run should have.
#[tokio::test]
async fn a_payment_uses_only_the_limit_of_its_own_policy() {
    let amounts = forge_policy_row(0, 1).await.export_amounts("night", "run").await;
    assert_eq!(amounts, [900]);
    let statement = forge_policy_row(0, 1).await.fetch_statement("P-1").await;
    assert_eq!((statement.limits[0].instructed, statement.totals.due), (Amount::ZERO, Amount(900)));
}

#[tokio::test]
async fn a_run_with_a_unit_that_its_chain_refuses_can_be_cancelled() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 1, &[900], None)).await.unwrap();
    record_run(&exchange, 0, create_chunk(901), |run| run.unit = Some(PayoutUnit::Minor)).await;
    exchange.assert_stops("night", "run `payment cancel`").await;
    assert_eq!(exchange.cancel_run("night", "forged").await.unwrap().total, "9.01");
    assert_eq!(exchange.export_amounts("night", "run").await, [900]);
    exchange.fetch_payments(0).await;
}

fn create_history(end_index: u32, entries: Vec<(bool, Vec<(u32, u32)>)>) -> BatchHistory {
    let entries = (1..).zip(entries).map(|(sequence, (is_hold, index_ranges))| {
        let decision = if is_hold { PaymentDecision::Hold } else { PaymentDecision::Release };
        (sequence, 0, PaymentEntry::Decision { decision, is_batch_aborted: false, index_ranges })
    });
    BatchHistory::new("night".into(), false, end_index, entries)
}

#[test]
fn the_latest_decision_with_an_index_applies_whatever_its_ranges() {
    let spec = &create_night("night", 1, &[1], None).jobs[0];
    gerdt_fuzz::run_seeds(300, |rng| {
        let entries = Vec::from_iter((0..rng.random_range(0..6)).map(|_| {
            let (is_hold, count) = (rng.random(), rng.random_range(0..4));
            (
                is_hold,
                Vec::from_iter(
                    (0..count).map(|_| (rng.random_range(0..24), rng.random_range(0..24))),
                ),
            )
        }));
        let history = create_history(20, entries.clone());
        for index in 0..20 {
            let has_index = |range: &(u32, u32)| (range.0..range.1).contains(&index);
            let position = entries.iter().rposition(|entry| entry.1.iter().any(has_index));
            let decision = history.get_decision(&JobFacts::new(index, spec, None));
            assert_eq!(decision.sequence, position.map_or(0, |position| position as u64 + 1));
        }
    });
}

/// Expanding these ranges would take hours.
#[test]
fn overlapping_ranges_are_not_expanded() {
    let job_count = limits::MAX_BATCH_JOB_COUNT;
    let ranges = vec![(0, job_count); MAX_DECISION_RANGE_COUNT];
    let mut entries = vec![(false, vec![(0, job_count)]); 200_000];
    entries.push((true, ranges.clone()));
    let job = JobFacts::new(job_count - 1, &create_night("night", 1, &[1], None).jobs[0], None);
    assert!(create_history(job_count, entries).get_decision(&job).is_held);

    let payments = create_chunk(1).payments.repeat(job_count as usize);
    let reply = BankReply {
        run_sequence: 2,
        answer: BankAnswer::Accepted,
        reason: None,
        booking_date: None,
        position_ranges: ranges,
        booking_ids: Vec::new(),
    };
    let run = RecordedRun::new(2, 0, create_header(&payments));
    let run = RecordedRun { payments, replies: vec![reply; 10], ..run };
    assert!(run.list_bank_states().iter().all(|state| state.status == BankStatus::Accepted));
}
