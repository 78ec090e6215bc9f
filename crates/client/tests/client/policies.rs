//! Aggregate limits across events, and the statement of one beneficiary.

use crate::{
    bank_messages::{Booking::*, *},
    exchange::*,
    mock::*,
};
use gerdt_client::{BatchRequest, JobSelection, PaymentState::*};
use gerdt_evidence::{export_policy_evidence, verify_evidence, verify_policy_evidence};
use gerdt_payments::PolicyTotals;
use gerdt_types::*;

/// Returns a batch of its own event, whose jobs all have the policy `P-1`.
fn create_limited_night(name: &str, payouts: &[u64], period: &str, limit: u64) -> BatchRequest {
    let mut request = create_night(name, name.as_bytes()[0], payouts, create_event(name));
    let policy = PolicyLimit {
        policy_id: "P-1".into(),
        period: period.into(),
        aggregate_limit: Amount(limit),
    };
    request.jobs.iter_mut().for_each(|job| job.policy = Some(policy.clone().into()));
    request
}

#[tokio::test]
async fn no_runs_together_pay_more_than_the_limit_of_a_period() {
    let exchange = Exchange::start(create_genesis()).await;
    for (name, payouts, period, limit, expected) in [
        ("january", &[30, 20][..], "2027", 100, vec![30, 20]),
        ("march", &[40, 25, 5], "2027", 100, vec![40, 10]),
        ("next", &[90], "2028", 100, vec![90]),
        ("lowered", &[5], "2027", 60, vec![]),
        ("raised", &[50], "2027", 120, vec![20]),
    ] {
        exchange.settle_batch(&create_limited_night(name, payouts, period, limit)).await.unwrap();
        assert_eq!(exchange.export_amounts(name, "run").await, expected, "{name}");
    }
    let rows = exchange.fetch_payments(1).await;
    let rows = Vec::from_iter(rows.iter().map(|row| (row.state, row.over_limit.0)));
    assert_eq!(rows, [(Exported, 0), (Exported, 15), (OverLimit, 5)]);
    let summary = exchange.export_run(&exchange.create_export("march", "run")).await.unwrap();
    assert_eq!(
        (summary.is_complete, summary.over_limit_count, summary.over_limit_total),
        (true, 2, Amount(20))
    );
}

/// Returns a batch with a payout of 60 for each payer and beneficiary, under an aggregate limit of 100.
fn create_insured_night(name: &str, parties: &[(&str, &str)]) -> BatchRequest {
    let mut request = create_limited_night(name, &vec![60; parties.len()], "2027", 100);
    for (job, &(payer, beneficiary)) in request.jobs.iter_mut().zip(parties) {
        (job.payer, job.beneficiary) = (Some(payer.into()), beneficiary.into());
    }
    request
}

/// Exports a batch `first` with `first_parties`, and settles `second`.
async fn start_insurers(first_parties: &[(&str, &str)], second: &BatchRequest) -> Exchange {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_insured_night("first", first_parties)).await.unwrap();
    exchange.export_run(&exchange.create_export("first", "run")).await.unwrap();
    exchange.settle_batch(second).await.unwrap();
    exchange
}

async fn export_total(exchange: &Exchange, batch_id: &str) -> String {
    let summary = exchange.export_run(&exchange.create_export(batch_id, "run")).await.unwrap();
    assert!(summary.is_complete, "{summary:?}");
    summary.total
}

const SHARED_POLICY_QUESTION: &str = "batch \"first\" has used the aggregate limit of";

#[tokio::test]
async fn the_policies_of_two_payers_share_no_limit_without_a_question() {
    let second = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme")], &second).await;
    exchange.assert_stops("second", SHARED_POLICY_QUESTION).await;
    let mut correction = create_insured_night("fix", &[("sued", "polder")]);
    correction.event = create_correction("second");
    correction.jobs[0].policy.as_mut().unwrap().policy_id = "sued-P-1".into();
    exchange.settle_batch(&correction).await.unwrap();
    assert_eq!(export_total(&exchange, "fix").await, "0.60");
    assert_eq!(export_total(&exchange, "second").await, "0.00");
}

#[tokio::test]
async fn no_repeated_release_confirms_a_shared_limit() {
    use PaymentDecision::{Hold, Release, ReleaseUnverified};
    let second = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme")], &second).await;
    for decision in [Release, Hold, Release, Release, ReleaseUnverified, ReleaseUnverified] {
        exchange.decide_payments(1, select_jobs(&[0]), decision).await.unwrap();
        if decision != Hold {
            exchange.assert_stops("second", SHARED_POLICY_QUESTION).await;
        }
    }
    let signer = create_signer(0);
    let summary = exchange.client.decide_payments(&signer, 1, &JobSelection::SharedLimits, Release);
    let effects = summary.await.unwrap().effects;
    assert_eq!((effects.ambiguous_count, effects.due_total), (0, Amount(40)));
    assert_eq!(export_total(&exchange, "second").await, "0.40");
}

#[tokio::test]
async fn a_hold_of_a_rest_also_holds_the_repayment_of_its_job_until_a_release() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_limited_night("flood", &[90], "2027", 60)).await.unwrap();
    let ids = exchange.export_payment_ids("flood", "run").await;
    exchange.decide_payments(0, select_jobs(&[0]), PaymentDecision::Hold).await.unwrap();
    exchange.import_status(&ids[0], "rejected", 1).await;
    let summary = exchange.export_run(&exchange.create_export("flood", "held")).await.unwrap();
    assert_eq!((&*summary.total, summary.held_count), ("0.00", 1));
    exchange.decide_payments(0, select_jobs(&[0]), PaymentDecision::Release).await.unwrap();
    assert_eq!(exchange.export_amounts("flood", "repayment").await, [60]);
}

#[tokio::test]
async fn co_insurers_and_one_payers_beneficiaries_share_a_limit_without_a_question() {
    let (nord, sued) = (("nord", "acme"), ("sued", "polder"));
    for (first_parties, second_parties, expected) in [
        (&[nord][..], &[("sued", "acme")][..], "0.40"),
        (&[nord], &[("nord", "polder")], "0.40"),
        (&[nord], &[sued, nord], "0.40"),
        (&[nord, sued], &[sued], "0.00"),
    ] {
        let second = create_insured_night("second", second_parties);
        let exchange = start_insurers(first_parties, &second).await;
        assert_eq!(export_total(&exchange, "second").await, expected, "{second_parties:?}");
    }
}

#[tokio::test]
async fn concurrent_exports_of_two_events_share_one_limit() {
    let exchange = Exchange::start(create_genesis()).await;
    for name in ["flood", "storm"] {
        exchange.settle_batch(&create_limited_night(name, &[1; 600], "2027", 1000)).await.unwrap();
    }
    let (first, second) = tokio::join!(
        exchange.export_amounts("flood", "run"),
        exchange.export_amounts("storm", "run")
    );
    assert_eq!(first.len() + second.len(), 1000);
}

#[tokio::test]
async fn only_a_refused_or_cancelled_payment_frees_its_part_of_the_limit() {
    let exchange = Exchange::start(create_genesis()).await;
    for (name, payouts) in [("flood", &[0, 60, 30][..]), ("storm", &[100])] {
        exchange.settle_batch(&create_limited_night(name, payouts, "2027", 100)).await.unwrap();
    }
    let ids = exchange.export_payment_ids("flood", "run").await;
    assert_eq!(exchange.export_amounts("storm", "first").await, [10]);
    // It has no policy columns of its own.
    exchange
        .settle_batch(&create_night("fixed", 1, &[50, 20], create_correction("flood")))
        .await
        .unwrap();
    assert!(exchange.export_amounts("fixed", "run").await.is_empty());
    assert_eq!(exchange.fetch_states(2).await, [OverLimit, Overpaid]);
    exchange.import_replies(&[&create_statement(true, &[Return(&ids[1], 30, "AC04")])]).await;
    assert_eq!(exchange.export_amounts("storm", "second").await, [30]);
    exchange.cancel_run("storm", "second").await.unwrap();
    assert_eq!(exchange.export_amounts("fixed", "later").await, [30]);
    assert!(exchange.export_amounts("flood", "later").await.is_empty());
}

#[tokio::test]
async fn a_recovered_overpayment_frees_its_limit_and_a_later_correction_pays_it_again() {
    let (exchange, owner) =
        (Exchange::start(create_genesis()).await, create_signer(0).get_account());
    for name in ["flood", "storm"] {
        let payout = if name == "flood" { 100 } else { 15 };
        exchange.settle_batch(&create_limited_night(name, &[payout], "2027", 100)).await.unwrap();
    }
    let ids = exchange.export_payment_ids("flood", "run").await;
    exchange
        .settle_batch(&create_night("lower", 1, &[70], create_correction("flood")))
        .await
        .unwrap();
    assert_eq!(exchange.fetch_payments(2).await[0].recoverable, Amount(30));
    let table = format!(
        "payment_id,status,booking_date,kept_amount\n{},partly_paid,2026-03-01,0.70\n",
        ids[0]
    );
    exchange.import_replies(&[&table, &table]).await;
    let row = exchange.fetch_payments(2).await.remove(0);
    assert_eq!((row.state, row.recoverable), (Duplicate, Amount::ZERO));
    let totals =
        exchange.client.fetch_policy_statement(owner, &row.beneficiary, None).await.unwrap().totals;
    assert_eq!([totals.paid, totals.returned, totals.due], [70, 30, 15].map(Amount));
    assert_eq!(exchange.export_amounts("storm", "run").await, [15]);
    exchange
        .settle_batch(&create_night("higher", 2, &[90], create_correction("flood")))
        .await
        .unwrap();
    assert_eq!(exchange.export_amounts("higher", "run").await, [15]);
}

#[tokio::test]
async fn a_statement_has_every_job_and_transfer_of_its_beneficiary_and_evidence_proves_it() {
    let (exchange, owner) =
        (Exchange::start(create_genesis()).await, create_signer(0).get_account());
    let mut flood = create_limited_night("flood", &[40, 30, 20], "2027", 100);
    flood.jobs[2].beneficiary = "tenant".into();
    let mut fixed = create_night("fixed", 1, &[35, 30], create_correction("flood"));
    fixed.jobs[1].beneficiary = "heir".into();
    exchange.settle_batch(&flood).await.unwrap();
    let ids = exchange.export_payment_ids("flood", "run").await;
    exchange.settle_batch(&fixed).await.unwrap();
    exchange
        .decide_payments(1, JobSelection::State(Ambiguous), PaymentDecision::ReleaseDuplicate)
        .await
        .unwrap();
    exchange.settle_batch(&create_limited_night("storm", &[50], "2027", 100)).await.unwrap();
    exchange.settle_batch(&create_night("rain", 2, &[7], create_event("rain"))).await.unwrap();
    exchange.settle_batch(&create_night("retry", 2, &[7], create_retry("rain"))).await.unwrap();
    let rain_ids = exchange.export_payment_ids("rain", "run").await;
    exchange.submit_batch(&create_night("hail", 3, &[9], create_event("hail"))).await.unwrap();
    let bookings = [Debit(&ids[0], 40), Return(&rain_ids[0], 7, "AC04")];
    exchange.import_replies(&[&create_statement(false, &bookings)]).await;

    let client = &exchange.client;
    let statement = client.fetch_policy_statement(owner, "payee", None).await.unwrap();
    let expected = PolicyTotals {
        owed: Amount(35 + 50 + 7),
        paid: Amount(40),
        unconfirmed: Amount(30),
        // The heir's earlier job takes the 10 that are left of the limit.
        due: Amount(7),
        over_limit: Amount(50),
        recoverable: Amount(5 + 30),
        rejected: Amount::ZERO,
        returned: Amount(7),
        pending_count: 1,
    };
    assert_eq!(statement.totals, expected);
    assert_eq!((statement.jobs.len(), statement.transfers.len()), (7, 3));
    assert_eq!(Vec::from_iter(statement.limits.iter().map(|row| row.instructed.0)), [90]);
    for (reference, first_batch_id, owed) in [
        ("heir", None, 30),
        ("P-1", None, 35 + 30 + 20 + 50),
        ("payee", Some("rain"), 7),
        ("nobody", None, 0),
    ] {
        let statement =
            client.fetch_policy_statement(owner, reference, first_batch_id).await.unwrap();
        assert_eq!(statement.totals.owed.0, owed, "{reference}");
    }

    let bundle = export_policy_evidence(client, owner, "payee", None).await.unwrap();
    let proven = verify_policy_evidence(&bundle, client.get_genesis()).unwrap();
    assert_eq!(
        (&proven.totals, &proven.jobs, &proven.transfers),
        (&expected, &statement.jobs, &statement.transfers)
    );
    let error = verify_evidence(&bundle, client.get_genesis()).err().unwrap();
    assert!(error.to_string().contains("policy verify"), "{error}");
    // It cannot claim another scope, and no changed byte gives another statement.
    let narrowed = [&bundle[..bundle.len() - 1], &encode(&Some("rain"))].concat();
    verify_policy_evidence(&narrowed, client.get_genesis()).unwrap_err();
    for offset in (0..bundle.len()).step_by(bundle.len() / 50) {
        let mut bytes = bundle.clone();
        bytes[offset] ^= 1;
        let result = verify_policy_evidence(&bytes, client.get_genesis());
        assert!(result.is_err() || result.is_ok_and(|other| other == proven), "byte {offset}");
    }
}

#[tokio::test]
async fn a_release_that_ends_an_inherited_hold_confirms_no_shared_limit() {
    let mut second = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme")], &second).await;
    exchange.decide_payments(1, select_jobs(&[0]), PaymentDecision::Hold).await.unwrap();
    (second.name, second.event) = ("again".into(), create_retry("second"));
    exchange.settle_batch(&second).await.unwrap();
    exchange
        .decide_payments(2, JobSelection::InheritedHolds, PaymentDecision::Release)
        .await
        .unwrap();
    exchange.assert_stops("again", SHARED_POLICY_QUESTION).await;
}

#[tokio::test]
async fn another_payer_raises_a_limit_only_for_the_same_beneficiary() {
    for (beneficiary, expected) in [("polder", 100), ("acme", 500)] {
        let mut second = create_insured_night("second", &[("sued", beneficiary)]);
        second.jobs[0].policy.as_mut().unwrap().aggregate_limit = Amount(500);
        let exchange = start_insurers(&[("nord", "acme"); 2], &second).await;
        assert_eq!(export_total(&exchange, "second").await, "0.60");
        assert_eq!(exchange.is_export_complete("first", "run").await, expected == 100);
        let limits = exchange.fetch_statement("acme").await.limits;
        assert_eq!(limits[0].policy.aggregate_limit, Amount(expected));
    }
}

#[tokio::test]
async fn a_retry_with_another_beneficiary_changes_no_terms() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_insured_night("first", &[("nord", "acme")])).await.unwrap();
    exchange.fail_job(JobId { batch: 0, index: 0 });
    let retry = create_insured_night("again", &[("sued", "polder")]);
    exchange.settle_batch(&BatchRequest { event: create_retry("first"), ..retry }).await.unwrap();
    exchange.assert_stops("again", "only a correction changes those").await;
}

#[tokio::test]
async fn a_correction_that_lowers_a_limit_makes_the_excess_recoverable() {
    let exchange = Exchange::start(create_genesis()).await;
    for (name, payout, limit) in [("early", 10, 60), ("flood", 90, 600), ("storm", 20, 600)] {
        exchange.settle_batch(&create_limited_night(name, &[payout], "2027", limit)).await.unwrap();
        assert_eq!(exchange.export_amounts(name, "run").await, [payout]);
    }
    let correction = create_limited_night("fix", &[90], "2027", 60);
    exchange
        .settle_batch(&BatchRequest { event: create_correction("flood"), ..correction })
        .await
        .unwrap();
    let row = exchange.fetch_payments(3).await.remove(0);
    assert_eq!((row.state, row.recoverable.0, row.over_limit.0), (Overpaid, 40, 40));
    assert_eq!(exchange.fetch_statement("P-1").await.totals.recoverable, Amount(40));
    exchange.settle_batch(&create_limited_night("hail", &[0], "2027", 90)).await.unwrap();
    assert_eq!(exchange.list_debts(3).await, [("payee".into(), 10)]);
}

#[tokio::test]
async fn a_statement_counts_what_another_beneficiary_has_due_first() {
    let exchange = Exchange::start(create_genesis()).await;
    for (name, beneficiary) in [("first", "seller"), ("second", "buyer")] {
        exchange.settle_batch(&create_insured_night(name, &[("nord", beneficiary)])).await.unwrap();
    }
    let totals = exchange.fetch_statement("buyer").await.totals;
    assert_eq!([totals.due, totals.over_limit], [40, 20].map(Amount));
}

#[tokio::test]
async fn the_statement_of_a_policy_has_the_payment_before_the_correction_that_adds_it() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("flood", 1, &[100], None)).await.unwrap();
    exchange.export_amounts("flood", "run").await;
    let correction = create_limited_night("fix", &[150], "2027", 600);
    exchange
        .settle_batch(&BatchRequest { event: create_correction("flood"), ..correction })
        .await
        .unwrap();
    let totals = exchange.fetch_statement("P-1").await.totals;
    assert_eq!([totals.owed, totals.unconfirmed, totals.due], [150, 100, 50].map(Amount));
}

#[tokio::test]
async fn a_beneficiary_that_shares_the_policy_of_its_own_id_is_an_ambiguous_reference() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_insured_night("flood", &[("nord", "P-1"), ("nord", "bank")]);
    exchange.settle_batch(&night).await.unwrap();
    let result =
        exchange.client.fetch_policy_statement(create_signer(0).get_account(), "P-1", None).await;
    assert_eq!(result, Err(gerdt_client::PaymentError::AmbiguousReference("P-1".into()).into()));
}

#[tokio::test]
async fn only_a_payer_that_shares_a_policy_changes_the_debts_and_the_limit_of_another() {
    for is_shared in [true, false] {
        let parties = [("nord", "acme"), ("sued", "polder")];
        let exchange = Exchange::start(create_genesis()).await;
        let first_parties = &parties[..1 + usize::from(is_shared)];
        let mut number = 0;
        for (name, parties, event, limit) in [
            ("first", first_parties, create_event("first"), 500),
            ("second", &parties[1..], create_event("second"), 500),
            ("fix", &parties[1..], create_correction("second"), 100),
        ] {
            let mut request = BatchRequest { event, ..create_insured_night(name, parties) };
            request
                .jobs
                .iter_mut()
                .for_each(|job| job.policy.as_mut().unwrap().aggregate_limit = Amount(limit));
            number = exchange.settle_batch(&request).await.unwrap();
            export_total(&exchange, name).await;
        }
        assert_eq!(exchange.list_debts(number).await.len(), usize::from(is_shared));
        let limit = exchange.fetch_statement("acme").await.limits[0].policy.aggregate_limit;
        assert_eq!(limit, Amount(if is_shared { 100 } else { 500 }));
    }
}

#[tokio::test]
async fn a_payer_that_its_batch_has_not_paid_shares_the_limit_of_a_late_booking() {
    let exchange = Exchange::start(create_genesis()).await;
    let create_request = |name, parties: &[(&str, &str)]| {
        let mut request = create_insured_night(name, parties);
        for job in &mut request.jobs {
            job.policy.as_mut().unwrap().aggregate_limit = Amount(60);
        }
        request
    };
    let parties = [("nord", "acme"), ("sued", "polder")];
    exchange.settle_batch(&create_request("first", &parties)).await.unwrap();
    assert_eq!(export_total(&exchange, "first").await, "0.60");
    let id = exchange.fetch_payments(0).await.remove(0).payment_id;
    exchange.import_status(&id, "rejected", 1).await;
    exchange.settle_batch(&create_request("second", &parties[1..])).await.unwrap();
    assert_eq!(export_total(&exchange, "second").await, "0.60");
    exchange.import_status(&id, "reinstated", 2).await;
    assert_eq!(exchange.list_debts(0).await, [("acme".into(), 60)]);
    assert_eq!(exchange.fetch_payments(0).await[0].recoverable, Amount(60));
}

/// Settles a night of `parties` under `limit`.
async fn settle_insured_night(
    exchange: &Exchange,
    name: &str,
    parties: &[(&str, &str)],
    limit: u64,
) {
    let mut request = create_insured_night(name, parties);
    for job in &mut request.jobs {
        job.policy.as_mut().unwrap().aggregate_limit = Amount(limit);
    }
    exchange.settle_batch(&request).await.unwrap();
}

/// Lets `nord` pay the limit of 60, and then `sued` share the policy in a batch that pays nothing.
/// That batch has `shared_parties`. The owner confirms the limit if they are only `sued`.
async fn start_unpaid_sharing(shared_parties: &[(&str, &str)]) -> Exchange {
    let exchange = Exchange::start(create_genesis()).await;
    settle_insured_night(&exchange, "first", &[("nord", "acme")], 60).await;
    assert_eq!(export_total(&exchange, "first").await, "0.60");
    settle_insured_night(&exchange, "shared", shared_parties, 60).await;
    exchange
        .decide_payments(1, JobSelection::SharedLimits, PaymentDecision::Release)
        .await
        .unwrap();
    assert_eq!(export_total(&exchange, "shared").await, "0.00");
    exchange
}

#[tokio::test]
async fn the_payers_of_a_batch_without_payments_share_the_limit_of_a_late_booking() {
    let (nord, sued) = (("nord", "acme"), ("sued", "polder"));
    for (shared_parties, debt_count) in [(&[nord, sued][..], 1), (&[sued], 1), (&[nord], 0)] {
        let exchange = start_unpaid_sharing(shared_parties).await;
        let id = exchange.fetch_payments(0).await.remove(0).payment_id;
        exchange.import_status(&id, "rejected", 1).await;
        settle_insured_night(&exchange, "third", &[sued], 60).await;
        assert_eq!(export_total(&exchange, "third").await, "0.60");
        exchange.import_status(&id, "reinstated", 2).await;
        let expected = vec![("acme".to_owned(), 60); debt_count];
        assert_eq!(exchange.list_debts(0).await, expected, "{shared_parties:?}");
    }
}

#[tokio::test]
async fn the_payers_of_a_batch_without_payments_share_a_raised_limit() {
    let (nord, sued) = (("nord", "acme"), ("sued", "polder"));
    for (shared_parties, expected) in [(&[nord, sued][..], 500), (&[sued], 500), (&[nord], 60)] {
        let exchange = start_unpaid_sharing(shared_parties).await;
        settle_insured_night(&exchange, "cut", &[nord], 60).await;
        settle_insured_night(&exchange, "raised", &[sued], 500).await;
        assert_eq!(exchange.is_export_complete("cut", "run").await, expected == 60);
        let limits = exchange.fetch_statement("acme").await.limits;
        assert_eq!(limits[0].policy.aggregate_limit, Amount(expected), "{shared_parties:?}");
    }
}

async fn confirm_shared_limits(exchange: &Exchange, batch: BatchNumber) {
    let (selection, decision) = (JobSelection::SharedLimits, PaymentDecision::Release);
    exchange.decide_payments(batch, selection, decision).await.unwrap();
}

#[tokio::test]
async fn a_confirmation_shares_no_limit_with_a_later_payer() {
    let second = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme")], &second).await;
    confirm_shared_limits(&exchange, 1).await;
    assert_eq!(export_total(&exchange, "second").await, "0.40");
    settle_insured_night(&exchange, "west", &[("west", "dyke")], 500).await;
    assert_eq!(export_total(&exchange, "west").await, "0.60");
    for (name, limit, expected) in [("w-2", 70, vec![]), ("w-3", 50, vec![("dyke".into(), 10)])] {
        let mut request = create_insured_night("west", &[("west", "dyke")]);
        request.jobs[0].policy.as_mut().unwrap().aggregate_limit = Amount(limit);
        (request.name, request.event) = (name.into(), create_correction("west"));
        exchange.settle_batch(&request).await.unwrap();
        assert_eq!(exchange.list_debts(2).await, expected, "{name}");
    }
}

#[tokio::test]
async fn the_confirmation_of_a_retry_that_inherits_its_policy_shares_it() {
    let mut request = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme")], &request).await;
    (request.name, request.event) = ("retry".into(), create_retry("second"));
    request.jobs[0].policy = None;
    exchange.settle_batch(&request).await.unwrap();
    confirm_shared_limits(&exchange, 2).await;
    assert_eq!(export_total(&exchange, "retry").await, "0.40");
    let id = exchange.fetch_payments(0).await.remove(0).payment_id;
    exchange.import_status(&id, "rejected", 1).await;
    settle_insured_night(&exchange, "third", &[("sued", "polder")], 100).await;
    assert_eq!(export_total(&exchange, "third").await, "0.60");
    exchange.import_status(&id, "reinstated", 2).await;
    assert_eq!(exchange.list_debts(0).await, [("acme".into(), 60)]);
}

#[tokio::test]
async fn one_confirmation_answers_for_the_later_jobs_of_its_policy_that_are_not_held() {
    let mut second = create_limited_night("second", &[50, 10, 10, 10], "2027", 100);
    for job in &mut second.jobs {
        (job.payer, job.beneficiary) = (Some("sued".into()), "polder".into());
    }
    second.jobs[3].policy.as_mut().unwrap().policy_id = "P-2".into();
    let exchange = start_insurers(&[("nord", "acme")], &second).await;
    exchange.decide_payments(1, select_jobs(&[2]), PaymentDecision::Hold).await.unwrap();
    confirm_shared_limits(&exchange, 1).await;
    assert_eq!(export_total(&exchange, "second").await, "0.50");
    exchange.decide_payments(1, select_jobs(&[2]), PaymentDecision::Release).await.unwrap();
    assert_eq!(exchange.fetch_payments(1).await[2].state, Ambiguous);
}

/// Exports the batch, and declares that its first beneficiary has kept only 0.10.
async fn pay_partly(exchange: &Exchange, batch_id: &str, batch: BatchNumber) {
    exchange.export_run(&exchange.create_export(batch_id, "partial")).await.unwrap();
    let id = exchange.fetch_payments(batch).await.remove(0).payment_id;
    let table =
        format!("payment_id,status,booking_date,kept_amount\n{id},partly_paid,2026-03-01,0.10\n");
    exchange.import_replies(&[&table]).await;
}

#[tokio::test]
async fn another_payer_cuts_the_rest_of_a_paid_job_only_after_a_confirmation() {
    for (foreign_payout, expected) in [(60, "0.30"), (90, "0.00")] {
        let exchange = Exchange::start(create_genesis()).await;
        settle_insured_night(&exchange, "first", &[("sued", "polder")], 100).await;
        pay_partly(&exchange, "first", 0).await;
        let mut second = create_limited_night("second", &[foreign_payout], "2027", 100);
        second.jobs[0].payer = Some("nord".into());
        exchange.settle_batch(&second).await.unwrap();
        assert_eq!(export_total(&exchange, "second").await, Amount(foreign_payout).to_string());
        exchange.assert_stops("first", "batch \"second\" has used the aggregate limit of").await;
        confirm_shared_limits(&exchange, 0).await;
        assert_eq!(export_total(&exchange, "first").await, expected);
    }
}

#[tokio::test]
async fn a_rest_that_has_no_room_without_a_later_payer_raises_no_question() {
    let second = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme"), ("nord", "acme")], &second).await;
    confirm_shared_limits(&exchange, 1).await;
    settle_insured_night(&exchange, "west", &[("west", "dyke")], 500).await;
    assert_eq!(export_total(&exchange, "west").await, "0.60");
    let row = exchange.fetch_payments(0).await.remove(1);
    assert_eq!((row.state, row.over_limit), (Exported, Amount(20)));
}

#[tokio::test]
async fn a_limit_from_a_later_declaration_cuts_no_rest_of_a_paid_job_without_a_question() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_limited_night("night", &[80, 5], "2027", 100);
    exchange.settle_batch(&night).await.unwrap();
    exchange.decide_payments(0, select_jobs(&[1]), PaymentDecision::Hold).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "run").await, [80]);
    let mut late = create_night("late", 9, &[1, 60], create_event("other"));
    late.jobs.remove(0);
    exchange.settle_batch(&late).await.unwrap();
    pay_partly(&exchange, "late", 1).await;
    exchange.decide_payments(0, select_jobs(&[1]), PaymentDecision::Release).await.unwrap();
    let question = "inherits only through a later declaration";
    let error = exchange.declare_event(1, create_correction("night"), &[]).await.unwrap_err();
    assert!(error.to_string().contains(question), "{error}");
    exchange.assert_stops("late", question).await;
    let mut lifted = create_limited_night("lifted", &[1, 60], "2027", 900);
    lifted.jobs.remove(0);
    lifted.event = create_correction("late");
    exchange.settle_batch(&lifted).await.unwrap();
    assert_eq!(exchange.export_amounts("lifted", "run").await, [50]);
}

#[tokio::test]
async fn the_confirmation_of_an_unpaid_retry_that_inherits_its_policy_shares_it() {
    let (nord, sued) = (("nord", "acme"), ("sued", "polder"));
    let mut request = create_insured_night("second", &[sued]);
    let exchange = start_insurers(&[nord, nord], &request).await;
    (request.name, request.event) = ("retry".into(), create_retry("second"));
    request.jobs[0].policy = None;
    exchange.settle_batch(&request).await.unwrap();
    confirm_shared_limits(&exchange, 2).await;
    assert_eq!(export_total(&exchange, "retry").await, "0.00");
    settle_insured_night(&exchange, "third", &[sued], 500).await;
    assert_eq!(export_total(&exchange, "third").await, "0.60");
    assert!(!exchange.is_export_complete("first", "again").await);
    assert_eq!(
        exchange.fetch_statement("acme").await.limits[0].policy.aggregate_limit,
        Amount(500)
    );
    let mut request = create_insured_night("third", &[sued]);
    request.jobs[0].policy.as_mut().unwrap().aggregate_limit = Amount(120);
    (request.name, request.event) = ("lowered".into(), create_correction("third"));
    exchange.settle_batch(&request).await.unwrap();
    assert_eq!(exchange.list_debts(3).await, [("polder".into(), 40)]);
}

#[tokio::test]
async fn a_paid_job_is_pending_while_its_correction_under_another_policy_is_ambiguous() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_limited_night("night", &[10], "2027", 60)).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "run").await, [10]);
    for (name, policy_id, expected) in [("fix", "P-2", (0, 1)), ("again", "P-1", (30, 0))] {
        let mut request = create_limited_night("night", &[30], "2027", 60);
        request.jobs[0].policy.as_mut().unwrap().policy_id = policy_id.into();
        (request.name, request.event) = (name.into(), create_correction("night"));
        exchange.settle_batch(&request).await.unwrap();
        let totals = exchange.fetch_statement("P-1").await.totals;
        assert_eq!((totals.owed.0, totals.pending_count), expected, "{name}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue returned-original-is-cut-unasked")]
async fn a_limit_from_a_later_declaration_cuts_no_returned_original_without_a_question() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_limited_night("night", &[20], "2027", 50)).await.unwrap();
    let ids = exchange.export_payment_ids("night", "run").await;
    exchange.settle_batch(&create_night("late", 9, &[30], create_event("other"))).await.unwrap();
    exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
    assert_eq!(exchange.export_amounts("late", "run").await, [10]);
    exchange.import_status(&ids[0], "returned", 1).await;
    exchange.settle_batch(&create_limited_night("storm", &[50], "2027", 50)).await.unwrap();
    assert_eq!(exchange.export_amounts("storm", "run").await, [40]);
    let row = exchange.fetch_payments(1).await.remove(0);
    let mut lifted = create_limited_night("lifted", &[30], "2027", 900);
    lifted.event = create_correction("late");
    exchange.settle_batch(&lifted).await.unwrap();
    assert_eq!(exchange.export_amounts("lifted", "run").await, [20]);
    assert_eq!(row.state, Ambiguous, "known issue returned-original-is-cut-unasked: {row:?}");
}

#[tokio::test]
#[should_panic(expected = "known issue return-separates-joint-payers")]
async fn the_payers_of_one_batch_share_a_limit_after_a_return() {
    let (nord, sued) = (("nord", "acme"), ("sued", "polder"));
    let exchange = Exchange::start(create_genesis()).await;
    settle_insured_night(&exchange, "joint", &[nord, sued], 200).await;
    assert_eq!(export_total(&exchange, "joint").await, "1.20");
    let id = exchange.fetch_payments(0).await.remove(1).payment_id;
    settle_insured_night(&exchange, "second", &[sued], 200).await;
    assert_eq!(export_total(&exchange, "second").await, "0.60");
    let mut third = create_limited_night("third", &[120], "2027", 200);
    (third.jobs[0].payer, third.jobs[0].beneficiary) = (Some("nord".into()), "acme".into());
    exchange.settle_batch(&third).await.unwrap();
    assert_eq!(export_total(&exchange, "third").await, "0.20");
    exchange.import_status(&id, "returned", 1).await;
    let state = exchange.fetch_states(2).await[0];
    confirm_shared_limits(&exchange, 2).await;
    let summary = exchange.export_run(&exchange.create_export("third", "rest")).await.unwrap();
    assert_eq!(summary.total, "0.60");
    assert_ne!(state, Ambiguous, "known issue return-separates-joint-payers");
}

#[tokio::test]
#[should_panic(expected = "known issue repayment-voids-shared-confirmation")]
async fn a_confirmation_stays_valid_after_the_repayment_of_another_payer() {
    let second = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme")], &second).await;
    confirm_shared_limits(&exchange, 1).await;
    assert_eq!(export_total(&exchange, "second").await, "0.40");
    let id = exchange.fetch_payments(0).await.remove(0).payment_id;
    exchange.import_status(&id, "returned", 1).await;
    let summary = exchange.export_run(&exchange.create_export("first", "repayment")).await.unwrap();
    assert_eq!(summary.total, "0.60");
    let state = exchange.fetch_states(1).await[0];
    confirm_shared_limits(&exchange, 1).await;
    assert!(exchange.is_export_complete("second", "again").await);
    assert_eq!(state, Exported, "known issue repayment-voids-shared-confirmation");
}

#[tokio::test]
#[should_panic(expected = "known issue release-of-hold-promises-ambiguous-payment")]
async fn the_release_of_a_hold_reports_no_payment_of_an_ambiguous_job() {
    let second = create_insured_night("second", &[("sued", "polder")]);
    let exchange = start_insurers(&[("nord", "acme")], &second).await;
    exchange.decide_payments(1, select_jobs(&[0]), PaymentDecision::Hold).await.unwrap();
    let summary = exchange.decide_payments(1, select_jobs(&[0]), PaymentDecision::Release).await;
    let effects = summary.unwrap().effects;
    exchange.assert_stops("second", SHARED_POLICY_QUESTION).await;
    assert_eq!(
        (effects.ambiguous_count, effects.due_total),
        (1, Amount::ZERO),
        "known issue release-of-hold-promises-ambiguous-payment"
    );
}
