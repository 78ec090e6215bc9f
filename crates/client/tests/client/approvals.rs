//! An account whose runs need two of three approvers, and whose nightly key is not trusted.

use crate::{balances::*, bank_messages::*, exchange::*, mock::*};
use gerdt_client::{ClientConfig, Signer, files::write_key};
use gerdt_evidence::{BatchEvidence, PaymentChecks, export_evidence, verify_evidence};
use gerdt_payments::RunState;
use gerdt_settlement::{
    ErrorKind, ExportError, ExportRequest, ExportSummary, HasErrorKind, RunReview, VoteRequest,
    export_payments, vote_on_run,
};
use gerdt_types::{RunVerdict::*, *};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

const NIGHTLY: u8 = 20;
const APPROVERS: [u8; 3] = [21, 22, 23];

fn get_key(seed: u8) -> PublicKey {
    create_signer(seed).get_public_key()
}

fn create_config(exchange: &Exchange, seed: u8) -> ClientConfig {
    let key_file = Some(exchange.get_path(&format!("{seed}.key")));
    ClientConfig { key_file, account: Some(get_key(0)), ..Default::default() }
}

async fn start_exchange() -> Exchange {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 1, &[100, 200], None)).await.unwrap();
    let mut policy = KeyPolicy::create_initial(get_key(0));
    let previous_digest = policy.compute_digest();
    for (seed, role) in APPROVERS
        .map(|seed| (seed, KeyRole::Approver))
        .into_iter()
        .chain([(NIGHTLY, KeyRole::Submitter)])
    {
        policy.keys.insert(get_key(seed), [role].into());
        write_key(&exchange.get_path(&format!("{seed}.key")), &create_signer(seed).key).unwrap();
    }
    (policy.approval_count, policy.daily_fee_limit) = (2, BALANCE);
    let action = Action::SetKeys { previous_digest, policy };
    exchange.client.submit_action(&create_signer(0), action).await.unwrap();
    exchange
}

async fn export_run(
    exchange: &Exchange,
    request: &ExportRequest,
) -> Result<ExportSummary, ExportError> {
    export_payments(&exchange.network.create_client(), &create_config(exchange, NIGHTLY), request)
        .await
}

fn create_vote(request: &ExportRequest, verdict: RunVerdict) -> VoteRequest {
    let ExportRequest { batch_id, run_id, bank_details_path, debtor, .. } = request.clone();
    VoteRequest {
        batch_id,
        run_id,
        verdict,
        bank_details_path,
        debtor,
        expected_total: None,
        is_dry_run: false,
    }
}

async fn submit_vote(
    exchange: &Exchange,
    seed: u8,
    request: &VoteRequest,
) -> Result<RunReview, ExportError> {
    vote_on_run(&exchange.client, &create_config(exchange, seed), request).await
}

async fn complete_vote(
    exchange: &Exchange,
    request: &ExportRequest,
    verdict: RunVerdict,
) -> RunReview {
    let vote = create_vote(request, verdict);
    assert_eq!(submit_vote(exchange, APPROVERS[0], &vote).await.unwrap().missing_vote_count, 1);
    submit_vote(exchange, APPROVERS[1], &vote).await.unwrap()
}

async fn fetch_evidence(exchange: &Exchange) -> BatchEvidence {
    let bundle = export_evidence(&exchange.client, get_key(0), "night").await.unwrap();
    verify_evidence(&bundle, exchange.client.get_genesis()).unwrap()
}

/// Records a run with the nightly key and without any check. Batch 0 must have the run `run`.
async fn record_forged_run(
    exchange: &Exchange,
    batch: BatchNumber,
    run_id: &str,
    payments: Vec<RunPayment>,
) {
    let nightly = Signer { principal: Some(get_key(0)), ..create_signer(NIGHTLY) };
    let template = exchange.client.fetch_payment_run(get_key(0), 0, "run").await.unwrap();
    let run = PaymentRun {
        name: run_id.into(),
        payments_digest: hash_run_payments(&payments),
        files: vec![RunFile { payment_count: payments.len() as u32, accounts: Default::default() }],
        ..template.unwrap().header
    };
    let change =
        LogChange::StartRun { run, first_chunk: RunChunk { payments, ..Default::default() } };
    let sequence = exchange.client.fetch_payment_sequence(get_key(0)).await.unwrap();
    assert!(exchange.client.submit_change(&nightly, batch, sequence, change).await.unwrap());
}

#[tokio::test]
async fn a_payable_file_exists_only_after_two_approvers_have_checked_its_accounts() {
    let exchange = start_exchange().await;
    let request = exchange.create_bank_export();
    let assert_waits = async || {
        assert_eq!(
            export_run(&exchange, &request).await.unwrap_err().get_kind(),
            ErrorKind::NeedsApproval
        );
        assert!(!request.output_path.exists());
    };
    assert_waits().await;
    let (vote, other_path) = (create_vote(&request, Approve), exchange.get_path("other.csv"));
    fs::write(&other_path, BANK_DETAILS.replace("NL91ABNA0417164300", "DE75512108001245126199"))
        .unwrap();
    for (seed, vote, expected) in [
        (NIGHTLY, vote.clone(), "does not have the role approver"),
        (
            APPROVERS[0],
            VoteRequest { bank_details_path: Some(other_path), ..vote.clone() },
            "other accounts",
        ),
        (
            APPROVERS[0],
            VoteRequest { debtor: Some("payee".into()), ..vote.clone() },
            "other accounts",
        ),
        (
            APPROVERS[0],
            VoteRequest { bank_details_path: None, debtor: None, ..vote.clone() },
            "your own copy",
        ),
        (
            APPROVERS[0],
            VoteRequest { expected_total: Some("3.01".into()), ..vote.clone() },
            "total is 3.00",
        ),
        (APPROVERS[0], VoteRequest { run_id: "other".into(), ..vote.clone() }, "no run"),
    ] {
        let error = submit_vote(&exchange, seed, &vote).await.unwrap_err().to_string();
        assert!(error.contains(expected), "expected {expected:?}: {error}");
    }
    let dry_run = VoteRequest { is_dry_run: true, ..vote.clone() };
    assert_eq!(submit_vote(&exchange, APPROVERS[2], &dry_run).await.unwrap().missing_vote_count, 2);
    for _ in 0..2 {
        assert_eq!(
            submit_vote(&exchange, APPROVERS[0], &vote).await.unwrap().voters,
            [get_key(APPROVERS[0])]
        );
    }
    assert_waits().await;
    let unapproved = fetch_evidence(&exchange).await;

    let reviews = tokio::join!(
        submit_vote(&exchange, APPROVERS[1], &vote),
        submit_vote(&exchange, APPROVERS[2], &vote)
    );
    let review = reviews.0.and(reviews.1).unwrap();
    assert_eq!((review.state, review.voters.len()), (RunState::Approved, 2));
    assert!(export_run(&exchange, &request).await.unwrap().is_complete);
    let checks = PaymentChecks { paths: vec![request.output_path.clone()], ..Default::default() };
    let error = unapproved.reconcile_files(&checks).unwrap_err().to_string();
    assert!(error.contains("its state is needs_approval"), "{error}");
    let evidence = fetch_evidence(&exchange).await;
    evidence.reconcile_files(&checks).unwrap();
    let run = &evidence.summary.runs[0];
    assert_eq!((run.digest, &run.approvers), (Some(review.digest), &review.voters));
}

#[tokio::test]
async fn an_approved_run_takes_no_bank_details_afterwards() {
    let exchange = start_exchange().await;
    let request = exchange.create_export("night", "run");
    export_run(&exchange, &request).await.unwrap_err();
    let result =
        submit_vote(&exchange, APPROVERS[0], &create_vote(&exchange.create_bank_export(), Approve))
            .await;
    assert!(result.unwrap_err().to_string().contains("names no accounts"));
    complete_vote(&exchange, &request, Approve).await;
    let error = export_run(&exchange, &exchange.create_bank_export()).await.unwrap_err();
    assert!(error.to_string().contains("no approver has seen them"), "{error}");
    export_run(&exchange, &request).await.unwrap();
}

/// Each forged run is within the payouts of its batch, so only a second derivation exposes it.
#[tokio::test]
async fn an_approver_refuses_a_run_that_the_rules_do_not_give() {
    let exchange = start_exchange().await;
    export_run(&exchange, &exchange.create_export("night", "run")).await.unwrap_err();
    let mut retry = create_night("retry", 1, &[100, 200], create_retry("night"));
    exchange.settle_batch(&retry).await.unwrap();
    retry = create_night("other", 2, &[100, 200, 300, 400, 500], create_event("other"));
    retry.jobs[3].payer = Some("Nord AG".into());
    let (policy_id, period) = ("policy".into(), "2027".into());
    retry.jobs[4].policy =
        Some(PolicyLimit { policy_id, period, aggregate_limit: Amount(900) }.into());
    let number = exchange.submit_batch(&retry).await.unwrap();
    exchange.settle_jobs(number, [0], false);
    exchange.settle_jobs(number, 1..5, true);
    exchange.decide_payments(number, select_jobs(&[1]), PaymentDecision::Hold).await.unwrap();

    for (batch, batch_id, run_id, indexes) in [
        (1, "retry", "paid", &[0][..]),
        (2, "other", "unverified", &[0]),
        (2, "other", "held", &[1]),
        (2, "other", "two-payers", &[2, 3]),
        (2, "other", "unindexed", &[4]),
        (2, "other", "without-keys", &[2]),
    ] {
        let payments = Vec::from_iter(indexes.iter().map(|&job_index| RunPayment {
            job_index,
            amount: Amount(100 * u64::from(job_index + 1)),
            is_additional: false,
        }));
        record_forged_run(&exchange, batch, run_id, payments).await;
        let vote = create_vote(&exchange.create_export(batch_id, run_id), Approve);
        let error = submit_vote(&exchange, APPROVERS[0], &vote).await.unwrap_err();
        assert_eq!(error.get_kind(), ErrorKind::Verification, "{run_id}: {error}");
        complete_vote(&exchange, &exchange.create_export(batch_id, run_id), Cancel).await;
    }
    let genuine = exchange.create_export("other", "genuine");
    export_run(&exchange, &genuine).await.unwrap_err();
    assert_eq!(complete_vote(&exchange, &genuine, Approve).await.total, "12.00");
}

#[tokio::test]
async fn a_cancelled_run_is_never_exported_again_and_a_new_run_pays_its_jobs() {
    let exchange = start_exchange().await;
    let first = exchange.create_export("night", "first");
    export_run(&exchange, &first).await.unwrap_err();
    complete_vote(&exchange, &first, Approve).await;
    export_run(&exchange, &first).await.unwrap();
    let approved_height = exchange.client.get_height();
    assert_eq!(complete_vote(&exchange, &first, Cancel).await.state, RunState::Cancelled);

    exchange.network.set_all_faults(create_lag_until_receipt(approved_height));
    assert!(matches!(export_run(&exchange, &first).await, Err(ExportError::Cancelled(_))));
    exchange.network.set_all_faults(Fault::None);
    let result = submit_vote(&exchange, APPROVERS[2], &create_vote(&first, Approve)).await;
    assert!(matches!(result, Err(ExportError::Cancelled(_))));

    let second = exchange.create_export("night", "second");
    export_run(&exchange, &second).await.unwrap_err();
    assert_eq!(complete_vote(&exchange, &second, Approve).await.findings.repeated_count, 2);
    assert_eq!(export_run(&exchange, &second).await.unwrap().total, "3.00");
    let evidence = fetch_evidence(&exchange).await;
    let check_file = |request: &ExportRequest| {
        evidence.reconcile_files(&PaymentChecks {
            paths: vec![request.output_path.clone()],
            ..Default::default()
        })
    };
    assert!(check_file(&first).unwrap_err().to_string().contains("its state is cancelled"));
    check_file(&second).unwrap();
}

#[tokio::test]
async fn an_invalid_run_stops_its_batch_only_until_it_is_cancelled() {
    let exchange = start_exchange().await;
    let request = exchange.create_export("night", "run");
    export_run(&exchange, &request).await.unwrap_err();
    complete_vote(&exchange, &request, Approve).await;
    let create_payment =
        |job_index| RunPayment { job_index, amount: Amount(u64::MAX), is_additional: false };
    for (run_id, payments) in
        [("huge", [0, 1, 7].map(create_payment).to_vec()), ("run", Vec::new())]
    {
        record_forged_run(&exchange, 0, run_id, payments).await;
        let error = export_run(&exchange, &request).await.unwrap_err().to_string();
        assert!(error.contains("run `payment cancel`"), "{error}");
        let forged = exchange.create_export("night", run_id);
        complete_vote(&exchange, &forged, Cancel).await;
        // A late vote must not start to cancel the genuine run with that id.
        let review = submit_vote(&exchange, APPROVERS[2], &create_vote(&forged, Cancel)).await;
        assert_eq!(review.unwrap().state, RunState::Cancelled);
        assert_eq!(export_run(&exchange, &request).await.unwrap().total, "3.00");
    }
    let checks = PaymentChecks { paths: vec![request.output_path], ..Default::default() };
    fetch_evidence(&exchange).await.reconcile_files(&checks).unwrap();
}

#[tokio::test]
async fn an_unapproved_run_keeps_its_retry_open_and_can_be_approved_after_an_abort() {
    let exchange = start_exchange().await;
    let request = exchange.create_export("night", "run");
    export_run(&exchange, &request).await.unwrap_err();
    let abort = Action::AbortJobs { batch: 0, first_index: 0, job_count: 2 };
    exchange.client.submit_action(&create_signer(0), abort).await.unwrap();
    exchange.settle_batch(&create_night("retry", 1, &[100], create_retry("night"))).await.unwrap();
    let preview = ExportRequest { is_dry_run: true, ..exchange.create_export("retry", "run") };
    let summary = export_run(&exchange, &preview).await.unwrap();
    assert_eq!((summary.unapproved_count, summary.is_complete), (1, false));
    assert_eq!(complete_vote(&exchange, &request, Approve).await.findings.aborted_count, 2);
    assert!(export_run(&exchange, &preview).await.unwrap().is_complete);
    assert_eq!(export_run(&exchange, &request).await.unwrap().total, "3.00");
}

#[tokio::test]
async fn a_run_that_a_later_booking_or_correction_makes_an_overpayment_is_not_approved() {
    let exchange = start_exchange().await;
    let [first, second, third] =
        ["first", "second", "third"].map(|id| exchange.create_export("night", id));
    let assert_outdated = async |request, expected: &str| {
        let result = submit_vote(&exchange, APPROVERS[2], &create_vote(request, Approve)).await;
        let error = result.unwrap_err().to_string();
        assert!(error.contains(&format!("would overpay job {expected:?}")), "{error}");
        complete_vote(&exchange, request, Cancel).await;
    };
    export_run(&exchange, &first).await.unwrap_err();
    complete_vote(&exchange, &first, Approve).await;
    let message_id = export_run(&exchange, &first).await.unwrap().message_id.unwrap();
    let ids = exchange.export_payment_ids("night", "first").await;
    let rejections = [(&*ids[0], "RJCT AC04"), (&*ids[1], "RJCT AC04")];
    let report = create_status_report(&message_id, "PART", &rejections);
    exchange.reconcile_texts(&[&report], true).await;
    export_run(&exchange, &second).await.unwrap_err();
    exchange.import_replies(&[&create_statement(false, &[Booking::Debit(&ids[0], 100)])]).await;
    assert_outdated(&second, "job-0").await;

    export_run(&exchange, &third).await.unwrap_err();
    let correction = create_night("lower", 2, &[100, 150], create_correction("night"));
    exchange.settle_batch(&correction).await.unwrap();
    assert_outdated(&third, "job-1").await;
}

/// Sends the first of two chunks of a run with the nightly key. Batch 0 must have the run `run`.
async fn start_forged_run(exchange: &Exchange, new_keys: Vec<PaidKey>) {
    let template = exchange.client.fetch_payment_run(get_key(0), 0, "run").await.unwrap();
    let run = PaymentRun { chunk_count: 2, ..template.unwrap().header };
    let change =
        LogChange::StartRun { run, first_chunk: RunChunk { new_keys, ..Default::default() } };
    let nightly = Signer { principal: Some(get_key(0)), ..create_signer(NIGHTLY) };
    let sequence = exchange.client.fetch_payment_sequence(get_key(0)).await.unwrap();
    assert!(exchange.client.submit_change(&nightly, 0, sequence, change).await.unwrap());
}

async fn list_job_keys(exchange: &Exchange, batch: BatchNumber) -> Vec<PaidKey> {
    let history = exchange.client.fetch_payment_history(get_key(0), batch).await.unwrap();
    history.get_batch().jobs.iter().flat_map(|job| [job.id_key, job.content_key]).collect()
}

async fn assert_copy_is_refused(exchange: &Exchange) {
    let result = exchange.submit_batch(&create_night("copy", 1, &[100, 200], None)).await;
    assert!(result.unwrap_err().to_string().contains("\"night\""));
}

#[tokio::test]
async fn a_half_sent_run_of_the_nightly_key_hides_no_earlier_payment() {
    let exchange = start_exchange().await;
    export_run(&exchange, &exchange.create_export("night", "run")).await.unwrap_err();
    start_forged_run(&exchange, list_job_keys(&exchange, 0).await).await;
    assert_copy_is_refused(&exchange).await;
}

#[tokio::test]
async fn a_half_sent_run_of_the_nightly_key_hides_no_later_payment() {
    let exchange = start_exchange().await;
    export_run(&exchange, &exchange.create_export("night", "run")).await.unwrap_err();
    exchange
        .settle_batch(&create_night("second", 2, &[300], create_event("second")))
        .await
        .unwrap();
    start_forged_run(&exchange, list_job_keys(&exchange, 1).await).await;
    exchange.decide_payments(1, select_jobs(&[0]), PaymentDecision::Release).await.unwrap();
    export_run(&exchange, &exchange.create_export("second", "run")).await.unwrap_err();
    let history = exchange.client.fetch_payment_history(get_key(0), 1).await.unwrap();
    assert_eq!(history.get_batch().runs.len(), 1);
    let copy = create_night("copy", 2, &[300], None);
    let error = exchange.submit_batch(&copy).await.unwrap_err().to_string();
    assert!(error.contains("\"second\""), "{error}");
}

/// Records the run `run` of `batch_id`, which then awaits its approvals.
async fn record_run(exchange: &Exchange, batch_id: &str) -> ExportRequest {
    let request = exchange.create_export(batch_id, "run");
    assert_eq!(
        export_run(exchange, &request).await.unwrap_err().get_kind(),
        ErrorKind::NeedsApproval
    );
    request
}

async fn assert_unapprovable(exchange: &Exchange, request: &ExportRequest, expected: &str) {
    let error =
        submit_vote(exchange, APPROVERS[0], &create_vote(request, Approve)).await.unwrap_err();
    assert!(error.to_string().contains(expected), "expected {expected:?}: {error}");
}

#[tokio::test]
async fn a_hold_in_another_batch_stops_the_approval_of_its_key() {
    let exchange = start_exchange().await;
    let request = record_run(&exchange, "night").await;
    exchange
        .settle_batch(&create_night("fix", 2, &[150], create_correction("night")))
        .await
        .unwrap();
    exchange.decide_payments(1, select_jobs(&[0]), PaymentDecision::Hold).await.unwrap();
    assert_unapprovable(&exchange, &request, "held in batch \"fix\"").await;
    exchange.decide_payments(1, select_jobs(&[0]), PaymentDecision::Release).await.unwrap();
    assert_eq!(complete_vote(&exchange, &request, Approve).await.state, RunState::Approved);
}

#[tokio::test]
async fn an_approval_fails_once_a_booking_has_exhausted_the_limit_and_not_after_a_raise() {
    let exchange = start_exchange().await;
    let settle_event = async |name: &str, payout, limit| {
        let batch = create_batch(name, &[("acme", payout)], create_event(name));
        exchange.settle_batch(&add_policy(batch, "2027", limit)).await.unwrap();
        record_run(&exchange, name).await
    };
    complete_vote(&exchange, &settle_event("flood", 100, 100).await, Approve).await;
    let ids = exchange.export_payment_ids("flood", "run").await;
    exchange.import_status(&ids[0], "rejected", 1).await;
    let request = settle_event("storm", 90, 100).await;
    settle_event("hail", 50, 150).await;
    submit_vote(&exchange, APPROVERS[0], &create_vote(&request, Approve)).await.unwrap();
    exchange.import_status(&ids[0], "paid", 2).await;
    assert_unapprovable(&exchange, &request, "beyond its policy's aggregate limit").await;
}

#[tokio::test]
async fn an_approval_counts_the_higher_limit_that_a_later_run_inherits() {
    let exchange = start_exchange().await;
    for (name, payout, limit) in [("flood", 80, 100), ("storm", 10, 500)] {
        let batch = create_batch(name, &[("acme", payout)], create_event(name));
        exchange.settle_batch(&add_policy(batch, "2027", limit)).await.unwrap();
    }
    let correction = create_batch("fix", &[("acme", 110)], create_correction("storm"));
    exchange.settle_batch(&correction).await.unwrap();
    let request = record_run(&exchange, "flood").await;
    record_run(&exchange, "fix").await;
    submit_vote(&exchange, APPROVERS[0], &create_vote(&request, Approve)).await.unwrap();
}

#[tokio::test]
async fn a_run_that_lacks_approvals_makes_no_debtor() {
    let exchange = start_exchange().await;
    let request = record_run(&exchange, "night").await;
    exchange
        .settle_batch(&create_night("fix", 2, &[10], create_correction("night")))
        .await
        .unwrap();
    assert_unapprovable(&exchange, &request, "would overpay").await;
    assert_eq!(exchange.list_debts(1).await, []);
    let totals = exchange.fetch_statement("payee").await.totals;
    assert_eq!((totals.recoverable, totals.pending_count), (Amount::ZERO, 2));
}

#[tokio::test]
async fn an_approver_that_reads_while_the_night_settles_accuses_no_key() {
    let exchange = start_exchange().await;
    exchange.submit_batch(&create_night("storm", 2, &[50], create_event("storm"))).await.unwrap();
    let unsettled_height = exchange.network.chain.lock().get_height();
    exchange.settle_jobs(1, [0], true);
    let request = record_run(&exchange, "storm").await;
    // The night settles and its run is recorded just before the approver reads the log.
    let has_read_log = AtomicBool::new(false);
    exchange.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let prefix = [<tables::PaymentLogs as tables::Table>::ID];
        let is_log = query.ranges.iter().any(|range| range.start.starts_with(&prefix));
        let is_current = has_read_log.fetch_or(is_log, SeqCst) || is_log;
        encode(
            &chain.create_reply(
                if is_current { chain.get_height() } else { unsettled_height },
                query,
            ),
        )
    })));
    let (client, config) =
        (exchange.network.create_client(), create_config(&exchange, APPROVERS[0]));
    let vote = VoteRequest { is_dry_run: true, ..create_vote(&request, Approve) };
    assert_eq!(vote_on_run(&client, &config, &vote).await.unwrap().payment_count, 1);
}

#[tokio::test]
async fn an_approval_fails_once_a_correction_has_added_a_limit() {
    let exchange = start_exchange().await;
    let request = record_run(&exchange, "night").await;
    let correction = create_night("fix", 1, &[100], create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2027", 60)).await.unwrap();
    assert_unapprovable(&exchange, &request, "beyond its policy's aggregate limit").await;
}

#[tokio::test]
async fn an_approval_fails_once_a_correction_has_lowered_the_limit() {
    let exchange = start_exchange().await;
    let flood = create_batch("flood", &[("acme", 90)], create_event("flood"));
    exchange.settle_batch(&add_policy(flood, "2027", 600)).await.unwrap();
    let request = record_run(&exchange, "flood").await;
    let correction = create_batch("fix", &[("acme", 90)], create_correction("flood"));
    exchange.settle_batch(&add_policy(correction, "2027", 60)).await.unwrap();
    assert_unapprovable(&exchange, &request, "beyond its policy's aggregate limit").await;
}

#[tokio::test]
async fn a_run_without_payments_is_approved_with_the_usual_bank_details() {
    let exchange = start_exchange().await;
    exchange.settle_batch(&create_night("dry", 2, &[0], create_event("dry"))).await.unwrap();
    let bank_details_path = Some(exchange.get_path("bank.csv"));
    let request = ExportRequest { bank_details_path, ..record_run(&exchange, "dry").await };
    assert_eq!(complete_vote(&exchange, &request, Approve).await.state, RunState::Approved);
}

#[tokio::test]
async fn a_run_with_the_index_keys_of_release_0_6_0_is_approved_and_none_with_fewer() {
    for (key_count, claims_all_keys) in [(2, false), (1, false), (2, true)] {
        let exchange = start_exchange().await;
        let flood = create_batch("flood", &[("0012345", 90)], create_event("flood"));
        exchange.settle_batch(&flood).await.unwrap();
        let mut chunk = crate::forged_runs::create_chunk(90);
        chunk.new_keys = list_job_keys(&exchange, 1).await[..key_count].to_vec();
        chunk.new_keys.extend(claims_all_keys.then_some(gerdt_payments::COMPLETE_RUN_KEY));
        crate::forged_runs::record_run(&exchange, 1, chunk, |run| run.needs_approval = true).await;
        let vote = create_vote(&exchange.create_export("flood", "forged"), Approve);
        let result = submit_vote(&exchange, APPROVERS[0], &vote).await;
        assert_eq!(result.is_ok(), key_count == 2 && !claims_all_keys, "{result:?}");
    }
}

#[tokio::test]
async fn an_empty_file_verifies_beside_an_empty_run_that_lacks_approvals() {
    let exchange = start_exchange().await;
    exchange.settle_batch(&create_night("dry", 2, &[0], create_event("dry"))).await.unwrap();
    record_run(&exchange, "dry").await;
    let request = exchange.create_export("dry", "second");
    export_run(&exchange, &request).await.unwrap_err();
    complete_vote(&exchange, &request, Approve).await;
    export_run(&exchange, &request).await.unwrap();
    let bundle = export_evidence(&exchange.client, get_key(0), "dry").await.unwrap();
    let evidence = verify_evidence(&bundle, exchange.client.get_genesis()).unwrap();
    let checks = PaymentChecks { paths: vec![request.output_path], ..Default::default() };
    evidence.reconcile_files(&checks).unwrap();
}
