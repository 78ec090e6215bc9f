//! The nightly job: its outcomes, its crashes and its second opinion.

use crate::{batches::compute_trace, exchange::*, mock::*};
use gerdt_client::{BatchRequest, JobSelection, PaymentState};
use gerdt_settlement::{
    ErrorKind, ExportRequest, HasErrorKind, SettleError, SettleEvent, SettleOutcome, SettleRequest,
    SettleSummary, Submission, settle_batch,
};
use gerdt_types::{tables::*, *};
use std::{fs, sync::Arc, time::Duration};

const PAST_CUTOFF: &str = "2020-01-01T00:00Z";

pub fn create_settle_request(
    exchange: &Exchange,
    batch_id: &str,
    cutoff: Option<&str>,
) -> SettleRequest {
    SettleRequest {
        export: exchange.create_export(batch_id, "settle"),
        cutoff: cutoff.map(|text| text.parse().unwrap()),
        evidence_path: Some(exchange.get_path(&format!("{batch_id}.evidence"))),
    }
}

pub async fn settle_night(
    exchange: &Exchange,
    night: &BatchRequest,
    request: &SettleRequest,
) -> Result<SettleSummary, SettleError> {
    let (client, submission) = (exchange.network.create_client(), create_submission(night));
    run_with_timeout(settle_batch(&client, &submission, request, |_| {})).await
}

pub fn create_submission(night: &BatchRequest) -> Submission {
    Submission {
        signer: create_signer(0),
        request: night.clone(),
        data: None,
        dataset: None,
        has_stated_rate: false,
        allows_late_close: true,
    }
}

#[tokio::test]
async fn a_dataset_with_the_bank_details_is_not_uploaded() {
    let exchange = Exchange::start(create_genesis()).await;
    let export = exchange.create_bank_export();
    let details = fs::read(export.bank_details_path.as_ref().unwrap()).unwrap();
    let dataset = gerdt_vm::dataset::Dataset::from_files([("old/copy.txt", details)]).unwrap();
    let submission = Submission {
        signer: create_signer(0),
        request: crate::batches::create_request(1),
        data: None,
        dataset: Some(dataset.into()),
        has_stated_rate: false,
        allows_late_close: true,
    };
    let (client, request) = (
        exchange.network.create_client(),
        SettleRequest { export, cutoff: None, evidence_path: None },
    );
    let error =
        run_with_timeout(settle_batch(&client, &submission, &request, |_| {})).await.unwrap_err();
    assert!(error.to_string().contains("includes the bank details"), "{error}");
    assert!(client.scan_rows::<Encodings>(&()).await.unwrap().value.is_empty());
}

#[tokio::test]
async fn a_fee_limit_that_excludes_the_export_refuses_the_night() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let (client, account) = (&exchange.client, owner.get_account());
    let night = create_night("night", 1, &[10; 300], None);
    let signer = gerdt_client::Signer { principal: Some(account), ..create_signer(20) };
    let submission = Submission { signer, ..create_submission(&night) };
    let set_fee_limit = async |limit| {
        let mut policy = client.fetch_key_policy(account).await.unwrap();
        let previous_digest = policy.compute_digest();
        policy.keys.insert(submission.signer.get_public_key(), [KeyRole::Submitter].into());
        policy.daily_fee_limit = limit;
        client.submit_action(&owner, Action::SetKeys { previous_digest, policy }).await.unwrap();
    };
    let request = create_settle_request(&exchange, "night", None);
    let settle_jobs = || run_with_timeout(settle_batch(client, &submission, &request, |_| {}));
    let funds = submission.plan_jobs(client).await.unwrap().unwrap().funds;
    set_fee_limit(funds.total_fees).await;
    let balance = exchange.network.get_balance(account);
    assert_eq!(settle_jobs().await.unwrap_err().get_kind(), ErrorKind::Refused);
    assert_eq!(exchange.network.get_balance(account), balance);

    submission.submit_jobs(client, |_| {}).await.unwrap();
    exchange.settle_jobs(0, 0..300, true);
    let error = settle_jobs().await.unwrap_err();
    assert!(error.to_string().contains("daily_fee_limit"), "{error}");
    assert_eq!(error.get_kind(), ErrorKind::Refused);
    set_fee_limit(funds.total_fees + funds.export_fees).await;
    assert_eq!(settle_jobs().await.unwrap().outcome, SettleOutcome::Complete);
}

#[tokio::test]
async fn urls_of_another_service_are_no_outage() {
    let network = Network::start().await;
    let (client, foreign_reply) =
        (network.create_client(), Fault::Forge(Arc::new(|_, _| b"<html>".to_vec())));
    network.set_all_faults(foreign_reply.clone());
    let error = crate::outages::read_through_outage(&network, &client).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::Config);
    assert!(error.to_string().contains("is no validator of this genesis"), "{error}");
    // One Byzantine validator must not end the wait for the others.
    network.set_faults(&client, foreign_reply, Fault::Unavailable);
    crate::outages::read_through_outage(&network, &client).await.unwrap();
}

#[tokio::test]
async fn a_cached_history_follows_later_settlements_and_other_batches_payments() {
    let (exchange, owner) =
        (Exchange::start(create_genesis()).await, create_signer(0).get_account());
    for (name, job_count) in [("night", 40), ("copy", 2)] {
        exchange.submit_batch(&create_night(name, 1, &vec![5; job_count], None)).await.unwrap();
    }
    let mut cache = gerdt_client::HistoryCache::default();
    let mut compare_reads = async |expected| {
        cache.prefetch_history(&exchange.client, owner, 0).await;
        let payments = cache.history.as_ref().unwrap().list_payments();
        assert_eq!(payments, exchange.client.fetch_payments(0).await.unwrap());
        assert_eq!([payments[0].state, payments[39].state], expected);
    };
    use PaymentState::{Ambiguous, Exported, Payable, Unsettled};
    compare_reads([Unsettled, Unsettled]).await;
    exchange.settle_jobs(0, 1..30, true);
    exchange.export_run(&exchange.create_export("night", "first")).await.unwrap();
    compare_reads([Unsettled, Unsettled]).await;
    exchange.settle_jobs(0, [39], true);
    exchange.client.submit_barrier(&create_signer(0)).await.unwrap();
    compare_reads([Unsettled, Payable]).await;
    exchange.export_run(&exchange.create_export("night", "second")).await.unwrap();
    compare_reads([Unsettled, Exported]).await;
    exchange.settle_jobs(0, [0], true);
    exchange.settle_jobs(1, [0], true);
    exchange.export_run(&exchange.create_export("copy", "run")).await.unwrap();
    compare_reads([Ambiguous, Exported]).await;
}

/// Produces a block whenever a transaction waits, and settles batch 0 once it is complete. Returns
/// when `block_count` blocks have had a transaction and the next transaction has arrived.
async fn run_chain(exchange: &Exchange, mut block_count: usize) {
    exchange.network.chain.lock().is_stopped = true;
    loop {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let mut chain = exchange.network.chain.lock();
        if !chain.mempool.is_empty() {
            let Some(rest) = block_count.checked_sub(1) else { return };
            block_count = rest;
        }
        chain.produce_block();
        let batch = chain.get_state().get_row::<Batches>(&0).unwrap();
        drop(chain);
        if let Some(batch) =
            batch.filter(|row| (row.added_count, row.settled_count) == (row.spec.job_count, 0))
        {
            exchange.settle_jobs(0, 0..batch.added_count, true);
        }
    }
}

/// The transactions of the crashed call land during the repeated one.
#[tokio::test]
async fn a_crash_at_any_transaction_leaves_one_run_that_pays_each_job_once() {
    let payouts = Vec::from_iter(1..=MAX_CHUNK_PAYMENT_COUNT as u64 + 1);
    let night = create_night("night", 1, &payouts, create_event("flood"));
    for block_count in 0.. {
        let exchange = Exchange::start(create_genesis()).await;
        let request = create_settle_request(&exchange, "night", None);
        let has_crashed = tokio::select! {
            () = run_chain(&exchange, block_count) => true,
            result = settle_night(&exchange, &night, &request) => result.map(|_| false).unwrap(),
        };
        let summary = tokio::select! {
            () = run_chain(&exchange, usize::MAX) => unreachable!(),
            result = settle_night(&exchange, &night, &request) => result.unwrap(),
        };
        assert_eq!(summary.outcome, SettleOutcome::Complete, "{block_count}");
        let text = fs::read_to_string(&request.export.output_path).unwrap();
        let amounts = text
            .lines()
            .skip(1)
            .map(|line| line.split(',').nth(2).unwrap().parse::<Amount>().unwrap().0);
        assert_eq!(Vec::from_iter(amounts), payouts);
        let bundle = fs::read(summary.evidence_path.unwrap()).unwrap();
        let evidence = gerdt_evidence::verify_evidence(&bundle, exchange.client.get_genesis());
        assert_eq!(evidence.unwrap().summary.runs.len(), 1);
        if !has_crashed {
            // The program, the batch, its event, its jobs and the run's two chunks.
            assert!(block_count >= 6, "{block_count}");
            assert!(summary.export.is_repeat && !summary.export.is_file_written);
            break;
        }
    }
}

#[tokio::test]
async fn a_cutoff_pays_what_is_final_and_only_a_new_run_pays_the_rest() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[10, 20, 30], None);
    let request = create_settle_request(&exchange, "night", Some(PAST_CUTOFF));
    let get_kind = async || settle_night(&exchange, &night, &request).await.unwrap_err().get_kind();
    assert_eq!(get_kind().await, ErrorKind::NotReady);
    assert!(!request.export.output_path.exists());

    exchange.settle_jobs(0, [1], true);
    let first = settle_night(&exchange, &night, &request).await.unwrap();
    assert_eq!((first.outcome, &*first.export.total), (SettleOutcome::Partial, "0.20"));
    assert_eq!(first.evidence_path, None);
    // With its run recorded, the command does not wait.
    let uncut = SettleRequest { cutoff: None, ..request.clone() };
    assert_eq!(settle_night(&exchange, &night, &uncut).await.unwrap().export.total, "0.20");

    exchange.settle_jobs(0, [0, 2], false);
    let second = SettleRequest { export: exchange.create_export("night", "noon"), ..uncut };
    let error = settle_night(&exchange, &night, &second).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::NeedsDecision, "{error}");
    exchange
        .decide_payments(0, select_jobs(&[0, 2]), PaymentDecision::ReleaseUnverified)
        .await
        .unwrap();
    let summary = settle_night(&exchange, &night, &second).await.unwrap();
    assert_eq!((summary.outcome, &*summary.export.total), (SettleOutcome::Complete, "0.40"));

    let third = SettleRequest { export: exchange.create_export("night", "late"), ..second };
    let summary = settle_night(&exchange, &night, &third).await.unwrap();
    assert_eq!(summary.outcome, SettleOutcome::NothingToPay);
    assert!(!third.export.output_path.exists() && summary.evidence_path.is_some());

    let copy = create_night("copy", 1, &[10], None);
    let result =
        settle_night(&exchange, &copy, &create_settle_request(&exchange, "copy", None)).await;
    assert_eq!(result.unwrap_err().get_kind(), ErrorKind::NeedsDecision);
    exchange.network.set_all_faults(Fault::Censor(api::Admission::Refused(Refusal::WindowClosed)));
    assert_eq!(get_kind().await, ErrorKind::UnknownOutcome);
}

#[tokio::test]
async fn a_mistake_in_the_outputs_is_reported_before_anything_is_submitted() {
    let exchange = Exchange::start(create_genesis()).await;
    let (night, valid) =
        (create_night("night", 1, &[10], None), create_settle_request(&exchange, "night", None));
    let with_export = |export| SettleRequest { export, ..valid.clone() };
    let with_evidence = |path| SettleRequest { evidence_path: Some(path), ..valid.clone() };
    fs::write(exchange.get_path("night-settle-017"), "a file of the night before").unwrap();
    let (bank, export) = (exchange.create_bank_export(), valid.export.clone());
    for (request, expected) in [
        (
            with_export(ExportRequest {
                output_path: exchange.get_path("bank.csv"),
                ..export.clone()
            }),
            "a different file",
        ),
        (
            with_export(ExportRequest { max_file_total: Some("much".into()), ..export.clone() }),
            "maximum total",
        ),
        (with_export(ExportRequest { run_id: "a;=1".into(), ..export.clone() }), "formula"),
        (
            with_export(ExportRequest {
                execution_date: "2020-01-01".parse().ok(),
                ..bank.clone()
            }),
            "before the ledger's",
        ),
        (with_export(ExportRequest { debtor: None, ..bank.clone() }), "needs a debtor"),
        (
            with_export(ExportRequest { debtor: None, bank_details_path: None, ..bank }),
            "needs bank details",
        ),
        (
            with_export(ExportRequest { max_file_payments: 1.try_into().ok(), ..export.clone() }),
            "night-settle-017: a different file",
        ),
        (with_evidence(export.output_path), "the same path"),
        (with_evidence(exchange.get_path("bank.csv")), "not an evidence bundle"),
    ] {
        let error = settle_night(&exchange, &night, &request).await.unwrap_err();
        assert!(error.to_string().contains(expected), "expected {expected:?}: {error}");
        assert_eq!(error.get_kind(), ErrorKind::InvalidInput);
    }
    assert_eq!(exchange.network.get_balance(create_signer(0).get_account()), BALANCE);
}

#[tokio::test]
async fn a_second_opinion_holds_each_lie_of_a_single_party_and_keeps_reporting_it() {
    let exchange = Exchange::start(create_genesis()).await;
    // The program pays 0.42. The test settles each job at its limit, on another outcome.
    let night = create_night("night", 1, &[42, 99, 0, 77], None);
    exchange.settle_batch(&night).await.unwrap();
    {
        let mut chain = exchange.network.chain.lock();
        let [honest, checked] = [0, 3].map(|index| JobId { batch: 0, index });
        let mut job = chain.get_state().get_row::<Jobs>(&honest).unwrap().unwrap();
        job.settlement.as_mut().unwrap().outcome =
            compute_trace(&night).terminal_state.get_outcome().unwrap();
        let rows = [
            (Jobs::encode_key(&honest), encode(&job)),
            (ExecutionCounts::encode_key(&checked), vec![2]),
        ];
        chain.commit_state(&rows.into_iter().map(|(key, value)| (key, Some(value))).collect());
    }
    let counts =
        exchange.client.fetch_payments(0).await.unwrap().into_iter().map(|row| row.executions);
    assert_eq!(Vec::from_iter(counts), [1, 1, 1, 2].map(Some));

    let mut request =
        SettleRequest { evidence_path: None, ..create_settle_request(&exchange, "night", None) };
    request.export.min_executions = 2.try_into().ok();
    let preview =
        exchange.export_run(&ExportRequest { is_dry_run: true, ..request.export.clone() }).await;
    assert_eq!(preview.unwrap().total, "1.19");
    assert_eq!(exchange.client.fetch_payment_sequence(create_signer(0).get_account()).await, Ok(0));
    for executed_count in [3, 2] {
        let SettleSummary { outcome, export, .. } =
            settle_night(&exchange, &night, &request).await.unwrap();
        assert_eq!((outcome, &*export.total), (SettleOutcome::Partial, "1.19"));
        assert_eq!(export.executed_count, executed_count);
        assert_eq!(export.differing_job_ids, ["job-1", "job-2"]);
    }
    assert_eq!(exchange.client.fetch_payments(0).await.unwrap()[1].state, PaymentState::Held);
}

#[tokio::test]
async fn an_abort_keeps_neither_a_recorded_run_nor_released_jobs_from_their_files() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[10, 20], None);
    exchange.submit_batch(&night).await.unwrap();
    exchange.settle_jobs(0, [0], true);
    let request = create_settle_request(&exchange, "night", Some(PAST_CUTOFF));
    settle_night(&exchange, &night, &request).await.unwrap();
    fs::remove_file(&request.export.output_path).unwrap();
    exchange.settle_jobs(0, [1], true);
    let abort = Action::AbortJobs { batch: 0, first_index: 1, job_count: 1 };
    exchange.client.submit_action(&create_signer(0), abort).await.unwrap();
    let export = settle_night(&exchange, &night, &request).await.unwrap().export;
    assert_eq!((&*export.total, export.is_file_written), ("0.10", true));
    let other = create_night("night", 2, &[10, 20], None);
    settle_night(&exchange, &other, &request).await.unwrap_err();

    let request = SettleRequest { export: exchange.create_export("night", "noon"), ..request };
    let error = settle_night(&exchange, &night, &request).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::NeedsDecision, "{error}");
    exchange.decide_payments(0, JobSelection::Finished, PaymentDecision::Release).await.unwrap();
    assert_eq!(settle_night(&exchange, &night, &request).await.unwrap().export.total, "0.20");
}

#[tokio::test]
async fn an_outage_ends_the_night_only_after_its_cutoff() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[10], None);
    exchange.settle_batch(&night).await.unwrap();
    exchange.network.set_all_faults(Fault::Unavailable);
    let (client, submission) = (exchange.network.create_client(), create_submission(&night));
    let request = create_settle_request(&exchange, "night", Some(PAST_CUTOFF));
    let error = settle_batch(&client, &submission, &request, |_| {}).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::UnknownOutcome, "{error}");
    let request = SettleRequest { cutoff: None, ..request };
    let summary = settle_batch(&client, &submission, &request, |event| {
        if matches!(event, SettleEvent::Progress(Err(_))) {
            exchange.network.set_all_faults(Fault::None);
        }
    });
    assert_eq!(run_with_timeout(summary).await.unwrap().outcome, SettleOutcome::Complete);
}
