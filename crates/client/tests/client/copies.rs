//! A paid job that is submitted again under another event, or with an id in another notation.

use crate::{bank_messages::*, exchange::*, mock::*, settle::*};
use gerdt_client::{BatchRequest, JobSelection, PaymentState};
use gerdt_settlement::{ExportError, ExportRequest, SettleOutcome};
use gerdt_types::{tables::Table, *};
use gerdt_workloads::Workload;

const EQUAL_JOB: &str = "equals a job that the other batch has paid";

/// Returns a batch of its own event.
fn create_named_night(name: &str, reading: u8, payouts: &[u64]) -> BatchRequest {
    create_night(name, reading, payouts, create_event(name))
}

async fn pay_batch(exchange: &Exchange, request: &BatchRequest) -> Vec<u64> {
    exchange.settle_batch(request).await.unwrap();
    exchange.export_amounts(&request.name, "run").await
}

#[tokio::test]
async fn an_answer_covers_only_the_batch_that_it_names() {
    let exchange = Exchange::start(create_genesis()).await;
    pay_batch(&exchange, &create_named_night("storm", 1, &[100])).await;
    exchange.settle_batch(&create_named_night("flood", 1, &[100])).await.unwrap();
    exchange.declare_event(1, create_event("flood"), &["storm"]).await.unwrap();
    assert_eq!(exchange.export_amounts("flood", "run").await, [100]);

    exchange.settle_batch(&create_named_night("copy", 1, &[100])).await.unwrap();
    exchange.assert_stops("copy", "batch \"storm\" has paid").await;
    exchange.assert_stops("copy", "The batches [\"flood\"] have paid equal jobs too").await;
    exchange.declare_event(2, create_event("copy"), &["storm"]).await.unwrap_err();
    exchange.assert_stops("copy", "batch \"flood\" has paid").await;

    // The answer of the newer batch also holds when the older one pays again.
    let ids = exchange.export_payment_ids("storm", "run").await;
    exchange
        .import_replies(&[&create_statement(false, &[Booking::Return(&ids[0], 100, "AC04")])])
        .await;
    assert_eq!(exchange.export_amounts("storm", "again").await, [100]);
}

#[tokio::test]
async fn a_copy_of_a_correction_without_a_payment_stops_after_any_kind_of_export() {
    let exchange = Exchange::start(create_genesis()).await;
    pay_batch(&exchange, &create_named_night("night", 1, &[900])).await;
    for (reading, name) in [(2, "csv"), (3, "pain001"), (4, "settle")] {
        let correction = create_night(name, reading, &[800], create_correction("night"));
        let number = exchange.settle_batch(&correction).await.unwrap();
        let request = create_settle_request(&exchange, name, None);
        for _ in 0..2 {
            match name {
                "csv" => assert!(exchange.export_amounts(name, "run").await.is_empty()),
                "pain001" => {
                    let request =
                        ExportRequest { batch_id: name.into(), ..exchange.create_bank_export() };
                    let error = exchange.export_run(&request).await.unwrap_err();
                    assert!(matches!(error, ExportError::Unrecorded(_)), "{error}");
                }
                _ => {
                    let summary = settle_night(&exchange, &correction, &request).await.unwrap();
                    assert_eq!(summary.outcome, SettleOutcome::NothingToPay);
                }
            }
        }
        let owner = create_signer(0).get_account();
        let history = exchange.client.fetch_payment_history(owner, number).await.unwrap();
        assert_eq!(history.get_batch().runs.len(), 1);
        assert_eq!(history.get_batch().runs[0].header.name == "run", name == "csv");
        let copy = create_named_night(&format!("{name}-copy"), reading, &[800]);
        exchange.settle_batch(&copy).await.unwrap();
        exchange.assert_stops(&copy.name, EQUAL_JOB).await;
    }
}

#[tokio::test]
async fn an_abort_does_not_withdraw_a_correction_to_zero_that_settle_has_seen() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_named_night("night", 1, &[900])).await.unwrap();
    let correction = create_night("zero", 2, &[0], create_correction("night"));
    exchange.settle_batch(&correction).await.unwrap();
    let request = create_settle_request(&exchange, "zero", None);
    let summary = settle_night(&exchange, &correction, &request).await.unwrap();
    assert_eq!(summary.outcome, SettleOutcome::NothingToPay);
    let abort = Action::AbortJobs { batch: 1, first_index: 0, job_count: 1 };
    exchange.client.submit_action(&create_signer(0), abort).await.unwrap();
    assert!(exchange.export_amounts("night", "run").await.is_empty());
}

#[tokio::test]
async fn every_job_of_a_run_with_more_keys_than_its_payments_chunks_hold_is_indexed() {
    let (exchange, job_count) = (Exchange::start(create_genesis()).await, MAX_CHUNK_PAYMENT_COUNT);
    let create_spelled = |name, beneficiary: &str| {
        let mut request = create_named_night(name, 1, &vec![5; job_count]);
        request.jobs.iter_mut().for_each(|job| job.beneficiary = beneficiary.into());
        request
    };
    pay_batch(&exchange, &create_spelled("night", "0070")).await;
    for (name, beneficiary) in [("same", "0070"), ("plain", "70"), ("float", "70.0")] {
        exchange.settle_batch(&create_spelled(name, beneficiary)).await.unwrap();
        exchange.assert_stops(name, &format!("{job_count} job(s) are ambiguous")).await;
    }
}

#[tokio::test]
async fn a_paid_id_in_another_notation_needs_an_answer_within_its_event() {
    let exchange = Exchange::start(create_genesis()).await;
    let create_spelled = |name, ids: [&str; 2]| {
        let mut request = create_night(name, 1, &[100, 200], create_event("flood"));
        request.jobs.iter_mut().zip(ids).for_each(|(job, id)| job.name = id.into());
        request
    };
    pay_batch(&exchange, &create_spelled("night", ["12345.0000000000", "3.2345678E7"])).await;
    exchange.settle_batch(&create_spelled("copy", ["12345", "32345678"])).await.unwrap();
    exchange.assert_stops("copy", "2 job(s) are ambiguous").await;
    let selection = JobSelection::Ids(vec!["32345678".into()]);
    exchange.decide_payments(1, selection, PaymentDecision::ReleaseDuplicate).await.unwrap();
    exchange.assert_stops("copy", "in another notation").await;
    exchange
        .decide_payments(1, JobSelection::State(PaymentState::Ambiguous), PaymentDecision::Hold)
        .await
        .unwrap();
    assert_eq!(exchange.export_amounts("copy", "run").await, [200]);
}

#[tokio::test]
async fn an_input_that_an_earlier_release_has_trimmed_is_recognized() {
    let exchange = Exchange::start(create_genesis()).await;
    let create_request = |name, input: &str| {
        let mut request = create_named_night(name, 1, &[100]);
        request.jobs[0].input = input.into();
        request
    };
    pay_batch(&exchange, &create_request("night", "d 7")).await;
    exchange.settle_batch(&create_request("copy", "d 7 \u{a0} ")).await.unwrap();
    exchange.assert_stops("copy", EQUAL_JOB).await;
}

#[tokio::test]
async fn a_workload_that_an_earlier_release_has_paid_is_recognized() {
    let (exchange, workload) = (Exchange::start(create_genesis()).await, Workload::default());
    let create_request = |name, create_spec: fn(&Workload, _, _, _) -> JobSpec| {
        let jobs = vec![create_spec(&workload, "job".into(), "payee".into(), Amount(100))];
        let programs = gerdt_workloads::list_programs(&jobs);
        BatchRequest { jobs, programs, ..create_named_night(name, 0, &[]) }
    };
    let (night, copy) = (
        create_request("night", Workload::create_released_spec),
        create_request("copy", Workload::create_job_spec),
    );
    assert_ne!(night.jobs[0].input, copy.jobs[0].input);
    pay_batch(&exchange, &night).await;
    exchange.settle_batch(&copy).await.unwrap();
    exchange.assert_stops("copy", EQUAL_JOB).await;
}

/// Records the run of the first job of `batch` as release 0.6.0 did, which indexed a beneficiary as it was spelled.
async fn record_released_run(exchange: &Exchange, batch: BatchNumber) {
    let history =
        exchange.client.fetch_payment_history(create_signer(0).get_account(), batch).await;
    let job = history.unwrap().get_batch().jobs[0].clone();
    let mut chunk = crate::forged_runs::create_chunk(job.get_payout().0);
    chunk.new_keys = vec![job.id_key, job.content_key];
    crate::forged_runs::record_run(exchange, batch, chunk, |_| {}).await;
}

fn create_spelled_night(name: &str, reading: u8, beneficiary: &str) -> BatchRequest {
    let mut request = create_named_night(name, reading, &[100]);
    request.jobs[0].beneficiary = beneficiary.into();
    request
}

/// Returns whether a copy stops, of a night of release 0.6.0 after which a night of `job_count` jobs was paid.
async fn is_respelled_copy_found(spellings: [&str; 2], job_count: u32) -> bool {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_spelled_night("night", 1, spellings[0])).await.unwrap();
    record_released_run(&exchange, 0).await;
    assert_eq!(pay_batch(&exchange, &create_spelled_night("other", 2, spellings[1])).await, [100]);
    {
        let mut chain = exchange.network.chain.lock();
        let mut batch = chain.get_state().get_row::<tables::Batches>(&1).unwrap().unwrap();
        batch.spec.job_count = job_count;
        chain.commit_state(
            &[(tables::Batches::encode_key(&1), Some(encode(&batch)))].into_iter().collect(),
        );
    }
    exchange.settle_batch(&create_spelled_night("copy", 1, spellings[1])).await.unwrap();
    let error = exchange.export_rows("copy", "run").await.err();
    error.is_some_and(|error| error.to_string().contains(EQUAL_JOB))
}

#[tokio::test]
async fn a_respelled_copy_of_a_run_of_release_0_6_0_stops() {
    for (spellings, job_count) in [
        (["0070", "70"], 1),
        (["A\u{a0}7", "A 7"], 399_999),
        (["A/007", "A/7"], 400_000),
        (["Köln/0000017/03", "Köln/17/3"], 400_000),
        (["17.0/3.0/09", "17/03/9"], 400_000),
        (["70,00", "70"], 400_000),
        (["0070", "070"], 400_000),
        (["70.0", "70"], 400_000),
    ] {
        assert!(is_respelled_copy_found(spellings, job_count).await, "{spellings:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue released-index-misses-distant-copies")]
async fn a_respelled_copy_of_a_distant_run_of_release_0_6_0_stops() {
    let is_found = is_respelled_copy_found(["A\u{a0}7", "A 7"], 400_000).await;
    assert!(is_found, "known issue released-index-misses-distant-copies");
}

#[tokio::test]
async fn a_copy_of_a_correction_that_release_0_6_0_did_not_index_stops() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_named_night("night", 1, &[100])).await.unwrap();
    record_released_run(&exchange, 0).await;
    exchange
        .settle_batch(&create_night("fix", 2, &[80], create_correction("night")))
        .await
        .unwrap();
    exchange.settle_batch(&create_named_night("copy", 2, &[80])).await.unwrap();
    exchange.assert_stops("copy", "batch \"fix\" has paid").await;
    exchange.declare_event(2, create_event("copy"), &["fix"]).await.unwrap();
    assert_eq!(exchange.export_amounts("copy", "run").await, [80]);
}

#[tokio::test]
async fn a_statement_reads_each_night_of_release_0_6_0_a_bounded_number_of_times() {
    let exchange = Exchange::start(create_genesis()).await;
    for night in 0..6 {
        let request = create_named_night(&format!("night-{night}"), night, &[100, 100]);
        record_released_run(&exchange, exchange.settle_batch(&request).await.unwrap()).await;
    }
    let mut unpaid = create_named_night("unpaid", 0, &[100]);
    for night in 6..12 {
        (unpaid.name, unpaid.event, unpaid.jobs[0].input) =
            (format!("night-{night}"), create_event(&format!("event-{night}")), vec![night]);
        exchange.settle_batch(&unpaid).await.unwrap();
    }
    let owner = create_signer(0).get_account();
    let bundle = gerdt_evidence::export_policy_evidence(&exchange.client, owner, "payee", None)
        .await
        .unwrap();
    let job_id = encode(&"job-1");
    let copy_count = bundle.windows(job_id.len()).filter(|bytes| *bytes == job_id).count();
    // The statement has each night once, and its comparison once more.
    assert!((6..=12).contains(&copy_count), "{copy_count}");
}
