//! One balance per key and beneficiary: what answers, holds, aborts and returns do to it.

use crate::{exchange::*, mock::*};
use gerdt_client::{
    BatchError, BatchRequest, EventDeclaration, JobSelection, PaymentError, PaymentState::*,
};
use gerdt_evidence::{
    export_evidence, export_policy_evidence, verify_evidence, verify_policy_evidence,
};
use gerdt_payments::{PayerStatement, PolicyStatement};
use gerdt_types::{PaymentDecision::*, *};

const AMBIGUOUS: JobSelection = JobSelection::State(Ambiguous);

/// Returns a batch with one job for each beneficiary and payout. The payout is also the reading.
pub fn create_batch(
    name: &str,
    jobs: &[(&str, u8)],
    event: Option<EventDeclaration>,
) -> BatchRequest {
    let payouts = Vec::from_iter(jobs.iter().map(|job| u64::from(job.1)));
    let mut request = create_night(name, 0, &payouts, event);
    for (job, &(beneficiary, payout)) in request.jobs.iter_mut().zip(jobs) {
        (job.beneficiary, job.input) = (beneficiary.into(), vec![payout]);
    }
    request
}

pub fn add_policy(mut request: BatchRequest, period: &str, limit: u64) -> BatchRequest {
    let (policy_id, period, aggregate_limit) = ("P-1".into(), period.into(), Amount(limit));
    let policy = PolicyLimit { policy_id, period, aggregate_limit };
    request.jobs.iter_mut().for_each(|job| job.policy = Some(policy.clone().into()));
    request
}

fn add_payer(mut request: BatchRequest) -> BatchRequest {
    request.jobs.iter_mut().for_each(|job| job.payer = Some("nord".into()));
    request
}

async fn start_night(request: BatchRequest) -> Exchange {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&request).await.unwrap();
    exchange
}

fn create_flood(jobs: &[(&str, u8)]) -> BatchRequest {
    create_batch("night", jobs, create_event("flood"))
}

async fn start_paid_night(jobs: &[(&str, u8)]) -> Exchange {
    let exchange = start_night(create_flood(jobs)).await;
    exchange.export_amounts("night", "run").await;
    exchange
}

impl Exchange {
    async fn settle_correction(&self, name: &str, jobs: &[(&str, u8)]) {
        self.settle_batch(&create_batch(name, jobs, create_correction("night"))).await.unwrap();
    }

    async fn settle_retry(&self, name: &str, jobs: &[(&str, u8)], original: &str) {
        self.settle_batch(&create_batch(name, jobs, create_retry(original))).await.unwrap();
    }

    async fn abort_batch(&self, batch: BatchNumber) {
        self.client.abort_batch(&create_signer(0), batch).await.unwrap();
    }

    pub async fn import_status(&self, payment_id: &str, status: &str, day: u8) {
        let table =
            format!("payment_id,status,booking_date\n{payment_id},{status},2026-03-{day:02}\n");
        self.import_replies(&[&table]).await;
    }

    pub async fn list_debts(&self, batch: BatchNumber) -> Vec<(String, u64)> {
        let rows = self.client.fetch_overpayments(batch).await.unwrap();
        rows.into_iter().map(|row| (row.beneficiary, row.recoverable.0)).collect()
    }

    pub async fn fetch_statement(&self, reference: &str) -> PolicyStatement {
        let owner = create_signer(0).get_account();
        self.client.fetch_policy_statement(owner, reference, None).await.unwrap()
    }

    /// Returns the payer and the amount of each row of the batches' statements that has a recoverable amount.
    async fn list_credits(&self, batch_count: BatchNumber) -> Vec<(Option<String>, u64)> {
        let mut rows = Vec::new();
        for batch in 0..batch_count {
            rows.extend(PayerStatement::list_statements(&self.fetch_payments(batch).await));
        }
        rows.retain(|row| row.recoverable > Amount::ZERO);
        rows.into_iter().map(|row| (row.payer, row.recoverable.0)).collect()
    }
}

#[tokio::test]
async fn the_release_of_a_changed_beneficiary_answers_no_changed_reading() {
    let exchange = start_paid_night(&[("acme", 100), ("seller", 100)]).await;
    exchange.settle_retry("again", &[("acme", 110), ("buyer", 110)], "night").await;
    exchange
        .assert_stops("again", "1 job(s) are ambiguous; batch \"night\" has a result for \"job-0\"")
        .await;
    exchange.assert_stops("again", "further 1 job(s) are ambiguous").await;
    let summary = exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!((summary.payment_count, summary.effects.ambiguous_count), (1, 1));
    exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
    assert_eq!(exchange.export_amounts("again", "run").await, [10, 110]);
    assert_eq!(exchange.list_debts(1).await, [("seller".into(), 100)]);
}

#[tokio::test]
async fn a_release_says_what_it_pays_to_whom_and_whether_both_parties_are_paid() {
    for (event, other) in
        [(create_retry("night"), Some("seller")), (create_correction("night"), None)]
    {
        let exchange = start_paid_night(&[("seller", 100)]).await;
        exchange.settle_batch(&create_batch("sale", &[("buyer", 90)], event)).await.unwrap();
        exchange.assert_stops("sale", "both parties are paid").await;
        let effects =
            exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap().effects;
        let rows = effects.due_payments.iter();
        let rows = rows.map(|row| (&*row.beneficiary, row.due.0, row.in_addition_to.as_deref()));
        assert_eq!(Vec::from_iter(rows), [("buyer", 90, other)]);
    }
}

#[tokio::test]
async fn a_correction_after_a_changed_beneficiary_pays_only_the_difference() {
    let exchange = start_paid_night(&[("seller", 100)]).await;
    exchange.settle_retry("sale", &[("buyer", 100)], "night").await;
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!(exchange.export_amounts("sale", "run").await, [100]);
    exchange.settle_correction("fix", &[("buyer", 150)]).await;
    assert_eq!(exchange.export_amounts("fix", "run").await, [50]);
}

#[tokio::test]
async fn a_released_correction_and_its_released_retry_pay_once() {
    let exchange = start_paid_night(&[("seller", 100)]).await;
    exchange.settle_correction("fix", &[("buyer", 100)]).await;
    exchange.settle_retry("again", &[("buyer", 100)], "fix").await;
    for batch in [1, 2] {
        exchange.decide_payments(batch, select_jobs(&[0]), ReleaseDuplicate).await.unwrap();
    }
    assert_eq!(exchange.export_amounts("fix", "run").await, [100]);
    assert!(exchange.export_amounts("again", "run").await.is_empty());
}

#[tokio::test]
async fn a_duplicate_is_on_top_only_of_what_was_paid_at_its_release() {
    for (is_rejected_first, expected) in [(true, vec![]), (false, vec![100])] {
        let exchange = start_night(create_flood(&[("acme", 100)])).await;
        let ids = exchange.export_payment_ids("night", "run").await;
        exchange.settle_retry("again", &[("acme", 100)], "night").await;
        if is_rejected_first {
            exchange.import_status(&ids[0], "rejected", 1).await;
        }
        exchange.decide_payments(1, select_jobs(&[0]), ReleaseDuplicate).await.unwrap();
        exchange.import_status(&ids[0], "rejected", 1).await;
        assert_eq!(exchange.export_amounts("again", "run").await, [100]);
        assert!(exchange.export_amounts("again", "later").await.is_empty());
        assert_eq!(exchange.export_amounts("night", "later").await, expected);
    }
}

#[tokio::test]
async fn a_release_of_all_ambiguous_jobs_accepts_no_unverified_one() {
    let exchange = start_night(create_flood(&[("acme", 100)])).await;
    exchange.settle_correction("fix", &[("acme", 150)]).await;
    let newer = create_batch("newer", &[("acme", 200)], create_event("flood"));
    exchange.submit_batch(&newer).await.unwrap();
    exchange.settle_jobs(2, [0], false);
    // This is the decision that release 0.6.0 sent.
    exchange.decide_payments(2, AMBIGUOUS, ReleaseUnverifiedDuplicate).await.unwrap();
    exchange.declare_event(2, create_correction("fix"), &[]).await.unwrap();
    assert_eq!(exchange.fetch_states(2).await, [Unverified]);
}

#[tokio::test]
async fn a_repaid_payment_to_a_further_beneficiary_is_recoverable_once_both_are_booked() {
    let exchange = start_paid_night(&[("seller", 100)]).await;
    exchange.settle_retry("sale", &[("buyer", 100)], "night").await;
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    let ids = exchange.export_payment_ids("sale", "run").await;
    exchange.import_status(&ids[0], "rejected", 1).await;
    assert_eq!(exchange.export_amounts("sale", "again").await, [100]);
    exchange.import_status(&ids[0], "paid", 2).await;
    exchange.import_status(&ids[0], "reinstated", 3).await;
    assert_eq!(exchange.list_debts(1).await, [("buyer".into(), 100)]);
}

#[tokio::test]
async fn a_correction_asks_before_it_pays_a_former_or_an_unconfirmed_beneficiary() {
    let exchange = start_paid_night(&[("seller", 100)]).await;
    exchange.settle_correction("sale", &[("buyer", 100)]).await;
    exchange.settle_correction("gauge", &[("buyer", 120)]).await;
    exchange.assert_stops("gauge", "another beneficiary").await;
    exchange.decide_payments(2, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!(exchange.export_amounts("gauge", "run").await, [120]);
    exchange.settle_correction("revert", &[("seller", 200)]).await;
    exchange.assert_stops("revert", "another beneficiary").await;
}

#[tokio::test]
async fn another_spelling_of_a_beneficiary_has_the_same_balance() {
    let exchange = start_paid_night(&[("0012345", 100)]).await;
    exchange.settle_correction("fix", &[("12345", 150)]).await;
    assert_eq!(exchange.export_amounts("fix", "run").await, [50]);
    assert_eq!(exchange.list_debts(1).await, []);
}

#[tokio::test]
async fn a_hold_fails_if_a_retry_or_a_correction_has_paid_its_key() {
    for event in [create_retry("night"), create_correction("night")] {
        let exchange = start_night(create_flood(&[("acme", 100)])).await;
        exchange.settle_batch(&create_batch("again", &[("acme", 100)], event)).await.unwrap();
        exchange.export_amounts("again", "run").await;
        let result = exchange.decide_payments(0, select_jobs(&[0]), Hold).await;
        assert_eq!(result, Err(PaymentError::Exported("job-0".into()).into()));
    }
}

#[tokio::test]
async fn the_rest_of_a_job_that_its_limit_has_cut_can_be_held() {
    let exchange =
        start_night(add_policy(create_flood(&[("acme", 90), ("acme", 90)]), "2027", 100)).await;
    let ids = exchange.export_payment_ids("night", "run").await;
    let summary = exchange.decide_payments(0, select_jobs(&[1]), Hold).await.unwrap();
    assert_eq!(summary.effects.instructed_count, 1);
    exchange.import_status(&ids[0], "rejected", 1).await;
    exchange.decide_payments(0, select_jobs(&[0]), Hold).await.unwrap();
    assert!(exchange.export_amounts("night", "held").await.is_empty());
    exchange.decide_payments(0, select_jobs(&[1]), Release).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "later").await, [80]);
}

#[tokio::test]
async fn a_release_of_all_finished_jobs_leaves_the_hold_of_a_correction() {
    let exchange = start_night(create_flood(&[("acme", 90), ("polder", 50)])).await;
    exchange.abort_batch(0).await;
    exchange.settle_correction("fix", &[("acme", 80)]).await;
    exchange.decide_payments(1, select_jobs(&[0]), Hold).await.unwrap();
    exchange.decide_payments(0, JobSelection::Finished, Release).await.unwrap();
    exchange.abort_batch(1).await;
    assert_eq!(exchange.export_amounts("night", "run").await, [50]);
}

#[tokio::test]
async fn the_release_of_a_superseded_job_fails_and_names_its_correction() {
    let exchange = start_night(create_flood(&[("acme", 90)])).await;
    exchange.settle_correction("fix", &[("acme", 10)]).await;
    exchange.decide_payments(1, select_jobs(&[0]), Hold).await.unwrap();
    let (job_id, correction_id) = ("job-0".into(), "fix".into());
    let result = exchange.decide_payments(0, select_jobs(&[0]), Release).await;
    assert_eq!(result, Err(PaymentError::Superseded { job_id, correction_id }.into()));
}

#[tokio::test]
async fn an_abort_withdraws_no_zero_that_a_run_has_observed_unless_that_is_cancelled() {
    for (is_cancelled, expected) in [(false, vec![]), (true, vec![90])] {
        let exchange = start_night(create_flood(&[("acme", 90)])).await;
        exchange.settle_correction("fix", &[("acme", 0)]).await;
        exchange.export_amounts("fix", "run").await;
        if is_cancelled {
            exchange.cancel_run("fix", "run").await.unwrap();
        }
        exchange.abort_batch(1).await;
        assert_eq!(exchange.export_amounts("night", "run").await, expected);
    }
}

#[tokio::test]
async fn an_abort_erases_no_overpayment_of_an_exported_correction() {
    let exchange = start_paid_night(&[("acme", 90), ("polder", 10), ("tenant", 50)]).await;
    exchange.settle_correction("fix", &[("acme", 40), ("polder", 30), ("tenant", 5)]).await;
    exchange.decide_payments(1, select_jobs(&[2]), Hold).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "run").await, [20]);
    exchange.abort_batch(1).await;
    assert_eq!(exchange.list_debts(0).await, [("acme".into(), 50)]);
}

#[tokio::test]
async fn a_return_leaves_the_correction_of_an_aborted_batch_in_force() {
    let exchange = start_night(create_flood(&[("acme", 90)])).await;
    exchange.settle_correction("fix", &[("acme", 10)]).await;
    let ids = exchange.export_payment_ids("fix", "run").await;
    exchange.abort_batch(1).await;
    exchange.import_status(&ids[0], "returned", 1).await;
    assert!(exchange.export_amounts("night", "run").await.is_empty());
    assert!(!exchange.is_export_complete("night", "run").await);
    exchange.decide_payments(1, JobSelection::Finished, Release).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "again").await, [10]);
}

#[tokio::test]
async fn a_retry_of_a_correction_corrects_only_the_jobs_of_that_one() {
    let jobs = [("polder", 50), ("acme", 90)];
    let exchange = start_night(create_flood(&jobs)).await;
    exchange.settle_correction("zero", &[jobs[0], ("acme", 0)]).await;
    exchange.settle_correction("fix", &[("polder", 60)]).await;
    exchange.settle_retry("again", &[("polder", 60), jobs[1]], "fix").await;
    assert_eq!(exchange.export_amounts("again", "run").await, [60]);
}

#[tokio::test]
async fn a_retry_with_another_payer_or_limit_stops_even_if_its_original_is_stuck() {
    let night = create_flood(&[("acme", 90)]);
    for night in [add_payer(add_policy(night.clone(), "2027", 200)), add_policy(night, "2027", 10)]
    {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.submit_batch(&night).await.unwrap();
        let retry = create_batch("again", &[("acme", 90)], create_retry("night"));
        exchange.settle_batch(&add_policy(retry, "2027", 200)).await.unwrap();
        exchange.assert_stops("again", "another payer, policy").await;
        exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
        assert_eq!(exchange.export_amounts("again", "run").await, [90]);
    }
}

#[tokio::test]
async fn a_held_retry_does_not_lift_the_limit_of_its_original() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 10)).await;
    let retry = create_batch("again", &[("acme", 90)], create_retry("night"));
    exchange.settle_batch(&add_policy(retry, "2027", 1000)).await.unwrap();
    exchange.decide_payments(1, select_jobs(&[0]), Hold).await.unwrap();
    exchange.decide_payments(0, select_jobs(&[0]), Release).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "run").await, [10]);
}

#[tokio::test]
async fn a_correction_cannot_move_a_paid_job_to_another_period() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2026", 100)).await;
    exchange.export_amounts("night", "run").await;
    for (name, period) in [("moved", "2027"), ("fix", "2026")] {
        let correction = create_batch(name, &[("acme", 95)], create_correction("night"));
        exchange.settle_batch(&add_policy(correction, period, 100)).await.unwrap();
        if name == "moved" {
            exchange.assert_stops(name, "under another policy or period").await;
        }
    }
    assert_eq!(exchange.export_amounts("fix", "run").await, [5]);
}

#[tokio::test]
async fn a_repayment_that_only_a_raised_limit_admits_keeps_the_export_partial() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 40)]), "2027", 50)).await;
    let ids = exchange.export_payment_ids("night", "run").await;
    let storm = create_batch("storm", &[("buyer", 50)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 90)).await.unwrap();
    assert_eq!(exchange.export_amounts("storm", "run").await, [50]);
    exchange.import_status(&ids[0], "returned", 1).await;
    let summary = exchange.export_run(&exchange.create_export("night", "again")).await.unwrap();
    assert_eq!((summary.is_complete, summary.raised_limit_count), (false, 1));
    let correction = create_batch("fix", &[("acme", 40)], create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2027", 90)).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "run").await, [40]);
    assert!(exchange.is_export_complete("night", "again").await);
}

#[tokio::test]
async fn a_statement_has_the_newest_limit_whichever_beneficiary_that_row_names() {
    let exchange = start_night(add_policy(create_flood(&[("seller", 40)]), "2027", 50)).await;
    let storm = create_batch("storm", &[("buyer", 45)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 90)).await.unwrap();
    exchange.settle_correction("fix", &[("heir", 40)]).await;
    for reference in ["seller", "heir"] {
        let limits = exchange.fetch_statement(reference).await.limits;
        assert_eq!(Vec::from_iter(limits.iter().map(|row| row.policy.aggregate_limit.0)), [90]);
    }
}

#[tokio::test]
async fn a_job_is_pending_until_its_correction_for_another_beneficiary_has_a_result() {
    let exchange = start_night(create_flood(&[("seller", 90)])).await;
    let correction = create_batch("fix", &[("buyer", 90)], create_correction("night"));
    exchange.submit_batch(&correction).await.unwrap();
    assert_eq!(exchange.fetch_statement("seller").await.totals.pending_count, 1);
    exchange.settle_jobs(1, [0], true);
    assert_eq!(exchange.fetch_statement("seller").await.totals.pending_count, 1);
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!(exchange.fetch_statement("seller").await.totals, Default::default());
}

#[tokio::test]
async fn an_overpayment_is_credited_to_the_payer_that_has_made_it() {
    let exchange = start_night(add_payer(create_flood(&[("acme", 90)]))).await;
    exchange.export_run(&exchange.create_export("night", "run")).await.unwrap();
    exchange.settle_correction("fix", &[("acme", 10)]).await;
    assert_eq!(exchange.list_credits(2).await, [(Some("nord".into()), 80)]);
    assert_eq!(exchange.client.fetch_overpayments(1).await.unwrap()[0].payer, Some("nord".into()));
}

#[tokio::test]
async fn the_statements_of_an_event_list_each_overpayment_once() {
    let exchange = start_paid_night(&[("seller", 100)]).await;
    exchange.settle_correction("gauge", &[("seller", 150)]).await;
    exchange.export_amounts("gauge", "run").await;
    exchange.settle_correction("sale", &[("buyer", 150)]).await;
    exchange.decide_payments(2, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!(exchange.list_credits(3).await, [(None, 100), (None, 50)]);
}

#[tokio::test]
async fn evidence_counts_the_unpaid_part_of_a_payout_as_in_no_run() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 10)).await;
    exchange.export_amounts("night", "run").await;
    let (client, owner) = (&exchange.client, create_signer(0).get_account());
    let bundle = export_evidence(client, owner, "night").await.unwrap();
    let summary = verify_evidence(&bundle, client.get_genesis()).unwrap().summary;
    assert_eq!(summary.unexported_payout, Amount(80));
}

#[tokio::test]
async fn the_advice_for_a_corrected_file_with_a_further_job_pays_both() {
    let exchange = start_paid_night(&[("acme", 100)]).await;
    let jobs = [("acme", 150), ("polder", 70)];
    let result =
        exchange.submit_batch(&create_batch("fix", &jobs, create_correction("night"))).await;
    let Err(BatchError::Payment(error)) = result else { panic!("{result:?}") };
    assert!(error.to_string().contains("then accepts --corrects"), "{error}");
    exchange.settle_batch(&create_batch("fix", &jobs, create_event("flood"))).await.unwrap();
    exchange.assert_stops("fix", "with --corrects").await;
    exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "run").await, [50, 70]);
}

#[tokio::test]
async fn a_list_has_the_id_of_the_payment_whose_status_it_shows() {
    let exchange = start_night(create_flood(&[("acme", 90)])).await;
    let ids = exchange.export_payment_ids("night", "run").await;
    exchange.import_status(&ids[0], "returned", 1).await;
    assert_eq!(exchange.fetch_payments(0).await[0].payment_id, ids[0]);
}

#[tokio::test]
async fn the_unexported_events_of_a_statement_share_their_limit() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 40)]), "2027", 60)).await;
    let storm = create_batch("storm", &[("acme", 50)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 60)).await.unwrap();
    let totals = exchange.fetch_statement("acme").await.totals;
    assert_eq!((totals.due, totals.over_limit), (Amount(60), Amount(30)));
}

#[tokio::test]
async fn a_raised_limit_is_found_beside_a_job_that_inherits_its_limit() {
    let exchange =
        start_night(add_policy(create_flood(&[("acme", 10), ("acme", 10)]), "2027", 40)).await;
    let storm = create_batch("storm", &[("acme", 90)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 50)).await.unwrap();
    let correction = create_batch("fix", &[("acme", 10), ("acme", 10)], create_correction("night"));
    let mut correction = add_policy(correction, "2027", 90);
    correction.jobs[1].policy = None;
    exchange.settle_batch(&correction).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "run").await, [10, 10]);
    assert_eq!(exchange.export_amounts("storm", "run").await, [30]);
    assert!(!exchange.is_export_complete("storm", "run").await);
}

#[tokio::test]
async fn a_reference_that_names_a_beneficiary_and_another_policy_must_say_which() {
    let mut night = add_policy(create_flood(&[("P-1", 10), ("acme", 90)]), "2027", 500);
    night.jobs[0].policy = None;
    let exchange = start_night(night).await;
    let (client, owner) = (&exchange.client, create_signer(0).get_account());
    let result = client.fetch_policy_statement(owner, "P-1", None).await;
    assert_eq!(result, Err(PaymentError::AmbiguousReference("P-1".into()).into()));
    for (reference, expected) in [("beneficiary:P-1", 10), ("policy:P-1", 90)] {
        let bundle = export_policy_evidence(client, owner, reference, None).await.unwrap();
        let statement = verify_policy_evidence(&bundle, client.get_genesis()).unwrap();
        assert_eq!(statement.totals.owed, Amount(expected));
    }
}

#[tokio::test]
async fn a_correction_of_payments_under_two_policies_stops_until_the_other_is_recovered() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 10)]), "2026", 90)).await;
    let storm = create_batch("storm", &[("acme", 20)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 90)).await.unwrap();
    let ids = exchange.export_payment_ids("night", "run").await;
    exchange.export_amounts("storm", "run").await;
    exchange.declare_event(1, create_retry("night"), &[]).await.unwrap();
    let correction = create_batch("fix", &[("acme", 35)], create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2027", 90)).await.unwrap();
    exchange.assert_stops("fix", "under two policies").await;
    exchange.import_status(&ids[0], "unpaid", 1).await;
    assert_eq!(exchange.export_amounts("fix", "run").await, [15]);
}

#[tokio::test]
async fn a_limit_that_an_unexported_batch_has_raised_keeps_the_export_partial() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 60)]), "2027", 50)).await;
    let storm = create_batch("storm", &[("acme", 10)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 90)).await.unwrap();
    let is_complete = exchange.is_export_complete("night", "run").await;
    assert!(!is_complete);
}

#[tokio::test]
async fn only_a_standing_row_that_is_no_repeat_sets_the_current_limit() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 60)]), "2027", 50)).await;
    let set_limit = async |name, event, limit| {
        let request = add_policy(create_batch(name, &[("acme", 60)], event), "2027", limit);
        exchange.settle_batch(&request).await.unwrap();
    };
    let assert_limit = async |expected| {
        let statement = exchange.fetch_statement("acme").await;
        assert_eq!(statement.limits[0].policy.aggregate_limit, Amount(expected));
        assert_eq!(exchange.is_export_complete("night", "run").await, expected == 50);
    };
    assert_limit(50).await;
    set_limit("storm", create_event("storm"), 90).await;
    assert_limit(90).await;
    exchange.decide_payments(1, select_jobs(&[0]), Hold).await.unwrap();
    assert_limit(50).await;
    set_limit("hail", create_event("hail"), 80).await;
    set_limit("again", create_retry("night"), 50).await;
    assert_limit(80).await;
    exchange.abort_batch(2).await;
    assert_limit(50).await;
    set_limit("raised", create_correction("hail"), 70).await;
    assert_limit(70).await;
    set_limit("restored", create_correction("hail"), 80).await;
    assert_limit(80).await;
}

/// `storm` has used 90 of the limit that the rejection of `night` had freed. Returns the id of that payment.
async fn start_freed_limit() -> (Exchange, String) {
    let exchange = start_night(add_policy(create_flood(&[("acme", 100)]), "2027", 100)).await;
    let id = exchange.export_payment_ids("night", "run").await.remove(0);
    exchange.import_status(&id, "rejected", 1).await;
    let storm = create_batch("storm", &[("polder", 90)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 100)).await.unwrap();
    assert_eq!(exchange.export_amounts("storm", "run").await, [90]);
    (exchange, id)
}

#[tokio::test]
async fn a_late_booking_beyond_an_aggregate_limit_is_recoverable() {
    let (exchange, id) = start_freed_limit().await;
    for (status, day) in [("paid", 2), ("reinstated", 3)] {
        exchange.import_status(&id, status, day).await;
        assert_eq!(exchange.list_debts(0).await, [("acme".into(), 90)]);
        assert_eq!(exchange.list_debts(1).await, []);
    }
    let totals = exchange.fetch_statement("P-1").await.totals;
    let amounts = [totals.owed, totals.recoverable, totals.over_limit];
    assert_eq!((amounts, totals.pending_count), ([190, 90, 90].map(Amount), 0));
    let bundle = export_evidence(&exchange.client, create_signer(0).get_account(), "night").await;
    let evidence = verify_evidence(&bundle.unwrap(), exchange.client.get_genesis()).unwrap();
    assert_eq!(evidence.payments[0].recoverable, Amount(90));
    let table =
        format!("payment_id,status,booking_date,kept_amount\n{id},partly_paid,2026-03-04,0.10\n");
    exchange.import_replies(&[&table]).await;
    assert_eq!(exchange.list_debts(0).await, []);
    assert!(exchange.export_amounts("night", "later").await.is_empty());
}

#[tokio::test]
async fn a_late_booking_makes_no_debt_of_what_another_debt_or_a_raised_limit_covers() {
    let (exchange, id) = start_freed_limit().await;
    assert_eq!(exchange.export_amounts("night", "again").await, [10]);
    exchange.import_status(&id, "reinstated", 2).await;
    assert_eq!(exchange.list_debts(0).await, [("acme".into(), 100)]);
    let correction = create_batch("fix", &[("polder", 70)], create_correction("storm"));
    exchange.settle_batch(&correction).await.unwrap();
    assert_eq!(exchange.list_debts(0).await, [("acme".into(), 80)]);
    let hail = create_batch("hail", &[("acme", 0)], create_event("hail"));
    exchange.settle_batch(&add_policy(hail, "2027", 150)).await.unwrap();
    assert_eq!(exchange.list_debts(0).await, [("acme".into(), 30)]);
}

#[tokio::test]
async fn the_question_about_a_changed_policy_names_the_one_that_its_payment_has_inherited() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 10)]), "2026", 90)).await;
    exchange.settle_retry("again", &[("acme", 10)], "night").await;
    exchange.export_amounts("again", "run").await;
    let correction = create_batch("fix", &[("acme", 20)], create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2027", 90)).await.unwrap();
    let error = exchange.export_rows("fix", "run").await.unwrap_err().to_string();
    let has_source = error.contains("2026") || error.contains("\"night\"");
    assert!(has_source, "{error}");
}

#[tokio::test]
async fn an_export_applies_no_correction_that_is_held_through_another_batch() {
    let exchange = start_night(create_flood(&[("acme", 90), ("polder", 10)])).await;
    exchange.decide_payments(0, select_jobs(&[0]), Hold).await.unwrap();
    exchange.settle_correction("fix", &[("acme", 0), ("polder", 20)]).await;
    assert_eq!(exchange.export_amounts("fix", "run").await, [20]);
    exchange.abort_batch(1).await;
    exchange.decide_payments(0, select_jobs(&[0]), Release).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "run").await, [90]);
}

/// `night` has paid acme and `storm` polder. `again` copies `night` as a retry of `storm`, and is released.
async fn start_released_copy() -> Exchange {
    let exchange = start_paid_night(&[("acme", 100)]).await;
    let storm = create_batch("storm", &[("polder", 50)], create_event("storm"));
    exchange.settle_batch(&storm).await.unwrap();
    exchange.export_amounts("storm", "run").await;
    exchange.settle_retry("again", &[("acme", 100)], "storm").await;
    let summary = exchange.decide_payments(2, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!(summary.payment_count, 1);
    exchange
}

#[tokio::test]
async fn the_release_of_a_changed_beneficiary_pays_no_copy_of_another_event() {
    let exchange = start_released_copy().await;
    exchange.assert_stops("again", "batch \"night\" has paid").await;
    exchange.declare_event(2, create_retry("storm"), &["night"]).await.unwrap();
    assert_eq!(exchange.export_amounts("again", "run").await, [100]);
}

#[tokio::test]
async fn a_release_answers_nothing_about_the_event_that_its_batch_joins_later() {
    let exchange = start_released_copy().await;
    exchange.declare_event(2, create_retry("night"), &["storm"]).await.unwrap();
    assert_eq!(exchange.fetch_states(2).await, [Duplicate]);
    let exchange = start_released_copy().await;
    exchange.declare_event(2, create_event("hail"), &["storm"]).await.unwrap_err();
    exchange.assert_stops("again", "batch \"night\" has paid").await;
}

/// `storm` has raised the limit of `night` and exceeded the former one, which the retry `again` repeats.
async fn start_retry_with_former_limit() -> Exchange {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 100)).await;
    let storm = create_batch("storm", &[("acme", 150)], create_event("storm"));
    exchange.settle_batch(&add_policy(storm, "2027", 500)).await.unwrap();
    assert_eq!(exchange.export_amounts("storm", "run").await, [150]);
    let retry = create_batch("again", &[("acme", 90)], create_retry("night"));
    exchange.settle_batch(&add_policy(retry, "2027", 100)).await.unwrap();
    exchange
}

#[tokio::test]
async fn a_retry_hides_no_raised_limit_from_an_export() {
    let exchange = start_retry_with_former_limit().await;
    assert!(!exchange.is_export_complete("again", "run").await);
    let correction = create_batch("fix", &[("acme", 90)], create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2027", 500)).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "run").await, [90]);
}

#[tokio::test]
async fn a_retry_hides_no_raised_limit_from_a_statement() {
    let statement = start_retry_with_former_limit().await.fetch_statement("acme").await;
    let limit = statement.limits[0].policy.aggregate_limit;
    assert_eq!(limit, Amount(500));
}

#[tokio::test]
async fn a_correction_of_an_added_beneficiary_makes_no_debtor_of_the_first() {
    let exchange = start_paid_night(&[("acme", 100)]).await;
    exchange.settle_retry("again", &[("polder", 100)], "night").await;
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!(exchange.export_amounts("again", "run").await, [100]);
    let correction = create_batch("fix", &[("polder", 120)], create_correction("again"));
    exchange.settle_batch(&correction).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "run").await, [20]);
    assert_eq!(exchange.list_debts(2).await, []);
    exchange.settle_correction("first", &[("acme", 0)]).await;
    assert_eq!(exchange.list_debts(3).await, [("acme".into(), 100)]);
}

#[tokio::test]
async fn a_correction_of_the_first_beneficiary_leaves_a_released_one_payable() {
    for is_paid in [true, false] {
        let exchange = start_night(create_flood(&[("acme", 100)])).await;
        if is_paid {
            exchange.export_amounts("night", "run").await;
        }
        exchange.settle_retry("again", &[("bank", 200)], "night").await;
        for batch in 0..2 {
            exchange.decide_payments(batch, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
        }
        exchange.settle_correction("fix", &[("acme", 150)]).await;
        assert_eq!(exchange.export_amounts("fix", "run").await, [if is_paid { 50 } else { 150 }]);
        assert_eq!(exchange.export_amounts("again", "run").await, [200]);
        assert_eq!(exchange.fetch_statement("bank").await.totals.owed, Amount(200));
        assert_eq!(exchange.list_debts(2).await, []);
    }
}

#[tokio::test]
async fn the_retry_of_a_held_correction_inherits_its_limit() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 600)).await;
    let correction = create_batch("fix", &[("acme", 90)], create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2027", 30)).await.unwrap();
    exchange.decide_payments(1, select_jobs(&[0]), Hold).await.unwrap();
    exchange.settle_retry("again", &[("acme", 90)], "fix").await;
    exchange.decide_payments(2, JobSelection::InheritedHolds, Release).await.unwrap();
    assert_eq!(exchange.export_amounts("again", "run").await, [30]);
    assert!(exchange.is_export_complete("again", "run").await);
}

#[tokio::test]
async fn an_empty_cell_does_not_inherit_an_aggregate_limit() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 60)).await;
    let (client, owner) = (&exchange.client, create_signer(0).get_account());
    for (event, columns, cells, is_refused) in [
        (create_correction("night"), ",policy_id,period,aggregate_limit", ",P-1,2027,", true),
        (create_event("flood"), ",policy_id,period,aggregate_limit", ",,,", true),
        (create_event("storm"), ",policy_id,period,aggregate_limit", ",P-1,2027,", false),
        (create_correction("night"), "", "", false),
    ] {
        let options =
            gerdt_settlement::fetch_file_options(client, owner, "fix", event.as_ref()).await;
        let text = format!("job_id,beneficiary,limit{columns}\njob-0,acme,0.90{cells}\n");
        let result =
            gerdt_jobs_file::read_jobs_with_options(text.as_bytes(), None, &options.unwrap());
        let reason = result.err().map(|error| error.to_string());
        assert_eq!(
            reason.as_ref().map(|text| text.contains("empty cell")),
            is_refused.then_some(true),
            "{reason:?}"
        );
    }
}

#[tokio::test]
async fn a_changed_beneficiary_makes_no_debt_before_its_answer() {
    let exchange = start_paid_night(&[("acme", 100)]).await;
    exchange.settle_correction("fix", &[("polder", 100)]).await;
    let totals = exchange.fetch_statement("acme").await.totals;
    assert_eq!((totals.owed.0, totals.recoverable.0, totals.pending_count), (100, 0, 1));
    assert_eq!(exchange.list_debts(0).await, []);
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    assert_eq!(exchange.list_debts(0).await, [("acme".into(), 100)]);
}

#[tokio::test]
async fn a_declaration_undoes_no_correction_of_another_job_without_an_answer() {
    let exchange = start_night(create_flood(&[("acme", 90), ("polder", 10)])).await;
    exchange.settle_correction("fix", &[("acme", 20)]).await;
    exchange.export_amounts("fix", "run").await;
    exchange.export_amounts("night", "run").await;
    exchange.settle_retry("again", &[("acme", 90), ("polder", 11)], "night").await;
    exchange.declare_event(2, create_correction("night"), &[]).await.unwrap_err();
    exchange.assert_stops("again", "batch \"fix\" has corrected \"job-0\"").await;
    exchange.decide_payments(2, AMBIGUOUS, Hold).await.unwrap();
    assert_eq!(exchange.export_amounts("again", "run").await, [1]);
    assert_eq!(exchange.list_debts(2).await, []);
    exchange.settle_correction("restored", &[("acme", 90)]).await;
    exchange.decide_payments(3, JobSelection::InheritedHolds, Release).await.unwrap();
    assert_eq!(exchange.export_amounts("restored", "run").await, [70]);
}

#[tokio::test]
async fn an_added_beneficiary_stays_one_after_an_early_export_or_an_abort() {
    for is_exported in [true, false] {
        let exchange = start_night(create_flood(&[("acme", 100)])).await;
        exchange.settle_retry("again", &[("bank", 200)], "night").await;
        exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
        if is_exported {
            assert_eq!(exchange.export_amounts("again", "run").await, [200]);
        }
        exchange.settle_correction("fix", &[("bank", 220)]).await;
        assert_eq!(
            exchange.export_amounts("fix", "run").await,
            [if is_exported { 20 } else { 220 }]
        );
        exchange.abort_batch(1).await;
        for (beneficiary, expected) in [("acme", 100), ("bank", 220)] {
            assert_eq!(exchange.fetch_statement(beneficiary).await.totals.owed, Amount(expected));
        }
    }
}

#[tokio::test]
async fn a_beneficiary_that_a_run_of_release_0_6_0_has_replaced_stays_replaced() {
    let exchange = start_paid_night(&[("acme", 100)]).await;
    exchange.settle_retry("again", &[("bank", 100)], "night").await;
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    exchange.settle_correction("fix", &[("bank", 100)]).await;
    crate::forged_runs::record_run(&exchange, 2, crate::forged_runs::create_chunk(100), |_| {})
        .await;
    assert_eq!(exchange.list_debts(2).await, [("acme".into(), 100)]);
}

#[tokio::test]
async fn a_correction_with_the_limit_in_force_sets_none() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 50)).await;
    for (name, event, limit) in [
        ("typo", create_correction("night"), 500),
        ("storm", create_event("storm"), 100),
        ("fix", create_correction("night"), 50),
    ] {
        exchange
            .settle_batch(&add_policy(create_batch(name, &[("acme", 95)], event), "2027", limit))
            .await
            .unwrap();
    }
    exchange.abort_batch(1).await;
    assert!(!exchange.is_export_complete("fix", "run").await);
}

#[tokio::test]
async fn a_correction_that_inherits_a_lowered_limit_revives_no_debt() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 600)).await;
    exchange.export_amounts("night", "run").await;
    for (name, payout, event, limit) in [
        ("fix", 90, create_correction("night"), 60),
        ("storm", 10, create_event("storm"), 100),
        ("hail", 11, create_event("hail"), 70),
    ] {
        exchange
            .settle_batch(&add_policy(
                create_batch(name, &[("acme", payout)], event),
                "2027",
                limit,
            ))
            .await
            .unwrap();
        exchange.export_amounts(name, "run").await;
    }
    exchange.settle_correction("second", &[("acme", 95)]).await;
    assert_eq!(exchange.list_debts(4).await, []);
}

#[tokio::test]
async fn an_empty_cell_inherits_no_limit_through_a_later_declaration() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 90)]), "2027", 60)).await;
    let text =
        "job_id,beneficiary,limit,policy_id,period,aggregate_limit\njob-0,acme,0.90,P-1,2027,\n";
    let mut request = create_batch("fix", &[("acme", 90)], None);
    request.jobs[0].policy =
        gerdt_jobs_file::read_jobs(text.as_bytes(), None).unwrap().jobs.remove(0).policy;
    exchange.settle_batch(&request).await.unwrap();
    let error = exchange.declare_event(1, create_correction("night"), &[]).await.unwrap_err();
    assert!(error.to_string().contains(INHERITED_LIMIT_QUESTION), "{error}");
    exchange.assert_stops("fix", INHERITED_LIMIT_QUESTION).await;
    (request.name, request.event) = ("again".into(), create_retry("fix"));
    exchange.settle_batch(&request).await.unwrap();
    exchange.assert_stops("again", INHERITED_LIMIT_QUESTION).await;
    let lifted = create_batch("lifted", &[("acme", 90)], create_correction("fix"));
    exchange.settle_batch(&add_policy(lifted, "2027", 900)).await.unwrap();
    assert_eq!(exchange.export_amounts("lifted", "run").await, [90]);
    assert!(exchange.is_export_complete("fix", "run").await);
}

/// The ways in which batch `again` stops inheriting the policy of batch `fix`.
#[derive(Clone, Copy)]
enum InheritanceChange {
    RetryOfOriginal,
    AbortedSource,
    RetryOfOtherEvent,
}

/// Pays 90 of a payout of 120 through `again` in the period 2028. After `change`, its event gives it 2027.
async fn start_changed_inheritance(change: InheritanceChange) -> Exchange {
    let jobs = &[("acme", 120)];
    let exchange = start_night(add_policy(create_flood(jobs), "2027", 90)).await;
    let correction = create_batch("fix", jobs, create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2028", 90)).await.unwrap();
    exchange.settle_retry("again", jobs, "fix").await;
    assert_eq!(exchange.export_amounts("again", "run").await, [90]);
    match change {
        InheritanceChange::RetryOfOriginal => {
            exchange.declare_event(2, create_retry("night"), &[]).await.unwrap();
        }
        InheritanceChange::AbortedSource => exchange.abort_batch(1).await,
        InheritanceChange::RetryOfOtherEvent => {
            let storm = create_batch("storm", jobs, create_event("storm"));
            exchange.settle_batch(&add_policy(storm, "2027", 90)).await.unwrap();
            exchange.declare_event(2, create_retry("storm"), &["night", "fix"]).await.unwrap();
        }
    }
    exchange
}

async fn assert_payment_keeps_policy(change: InheritanceChange, original: &str) {
    let exchange = start_changed_inheritance(change).await;
    assert_eq!(exchange.export_amounts("again", "rest").await, [0; 0]);
    let create_higher = |name| create_batch(name, &[("acme", 150)], create_correction(original));
    exchange.settle_batch(&add_policy(create_higher("higher"), "2027", 90)).await.unwrap();
    exchange.assert_stops("higher", "batch \"fix\" has a row for").await;
    exchange.assert_stops("higher", CHANGED_POLICY_QUESTION).await;
    exchange.settle_batch(&add_policy(create_higher("answer"), "2028", 130)).await.unwrap();
    assert_eq!(exchange.export_amounts("answer", "run").await, [40]);
}

const CHANGED_POLICY_QUESTION: &str = "was paid under another policy or period";

#[tokio::test]
async fn a_declaration_does_not_hide_the_policy_that_a_payment_has_inherited() {
    assert_payment_keeps_policy(InheritanceChange::RetryOfOriginal, "night").await;
}

#[tokio::test]
async fn an_abort_does_not_hide_the_policy_that_a_payment_has_inherited() {
    assert_payment_keeps_policy(InheritanceChange::AbortedSource, "night").await;
}

#[tokio::test]
async fn a_payment_keeps_its_inherited_policy_in_another_event() {
    assert_payment_keeps_policy(InheritanceChange::RetryOfOtherEvent, "storm").await;
}

#[tokio::test]
async fn a_payment_keeps_the_policy_of_a_batch_that_has_left_its_event() {
    let exchange = start_night(add_policy(create_flood(&[("acme", 50)]), "2028", 90)).await;
    let again = create_batch("again", &[("acme", 50)], create_event("flood"));
    exchange.settle_batch(&again).await.unwrap();
    assert_eq!(exchange.export_amounts("again", "run").await, [50]);
    exchange.declare_event(0, create_event("storm"), &["again"]).await.unwrap();
    let correction = create_batch("higher", &[("acme", 120)], create_correction("again"));
    exchange.settle_batch(&add_policy(correction, "2027", 90)).await.unwrap();
    exchange.assert_stops("higher", CHANGED_POLICY_QUESTION).await;
}

#[tokio::test]
async fn a_returned_payment_frees_its_job_for_another_policy() {
    let exchange = start_changed_inheritance(InheritanceChange::RetryOfOriginal).await;
    let ids = exchange.export_payment_ids("again", "run").await;
    exchange.import_status(&ids[0], "returned", 2).await;
    let correction = create_batch("higher", &[("acme", 150)], create_correction("night"));
    exchange.settle_batch(&add_policy(correction, "2027", 90)).await.unwrap();
    assert_eq!(exchange.export_amounts("higher", "run").await, [90]);
}

const INHERITED_LIMIT_QUESTION: &str = "inherits only through a later declaration";

#[tokio::test]
async fn an_inherited_limit_raises_no_question_if_it_cuts_nothing_or_the_submission_knew_the_event()
{
    for (event, payout, expected) in
        [(None, 50, 50), (create_event("flood"), 90, 60), (create_correction("night"), 90, 60)]
    {
        let exchange = start_night(add_policy(create_flood(&[("acme", 70)]), "2027", 60)).await;
        exchange.settle_batch(&create_batch("fix", &[("acme", payout)], event)).await.unwrap();
        exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
        assert_eq!(exchange.export_amounts("fix", "run").await, [expected]);
    }
}

#[tokio::test]
async fn an_added_beneficiary_stays_one_after_a_hold_has_ended() {
    let exchange = start_paid_night(&[("acme", 100)]).await;
    exchange.settle_retry("again", &[("bank", 200)], "night").await;
    for decision in [ReleaseDuplicate, Hold, Release] {
        exchange.decide_payments(1, select_jobs(&[0]), decision).await.unwrap();
    }
    exchange.settle_correction("fix", &[("acme", 150)]).await;
    assert_eq!(exchange.export_amounts("fix", "run").await, [50]);
    assert_eq!(exchange.export_amounts("again", "run").await, [200]);
}

#[tokio::test]
async fn a_paid_correction_of_an_added_beneficiary_stays_one_after_a_declaration() {
    for is_retried in [false, true] {
        let exchange = start_paid_night(&[("acme", 100)]).await;
        exchange.settle_retry("added", &[("bank", 200)], "night").await;
        exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
        exchange.export_amounts("added", "run").await;
        exchange.settle_correction("fix", &[("bank", 220)]).await;
        if is_retried {
            exchange.settle_retry("again", &[("bank", 220)], "fix").await;
        }
        let (name, number) = if is_retried { ("again", 3) } else { ("fix", 2) };
        assert_eq!(exchange.export_amounts(name, "run").await, [20]);
        exchange.declare_event(number, create_correction("added"), &[]).await.unwrap();
        assert_eq!(exchange.list_debts(number).await, []);
        assert_eq!(exchange.fetch_statement("acme").await.totals.owed, Amount(100));
    }
}

#[tokio::test]
async fn the_first_declaration_of_a_batch_undoes_no_correction_without_an_answer() {
    let exchange = start_night(create_flood(&[("acme", 90), ("polder", 10)])).await;
    exchange.settle_correction("fix", &[("acme", 20)]).await;
    let request = create_batch("again", &[("acme", 90), ("polder", 11)], None);
    exchange.settle_batch(&request).await.unwrap();
    exchange.export_amounts("fix", "run").await;
    exchange.export_amounts("night", "run").await;
    _ = exchange.declare_event(2, create_correction("night"), &[]).await;
    exchange.assert_stops("again", "batch \"fix\" has corrected \"job-0\"").await;
    exchange.decide_payments(2, AMBIGUOUS, Hold).await.unwrap();
    assert_eq!(exchange.export_amounts("again", "run").await, [1]);
}

#[tokio::test]
async fn an_added_beneficiary_that_is_corrected_to_zero_stays_one_after_an_abort() {
    let exchange = start_paid_night(&[("acme", 100)]).await;
    exchange.settle_retry("added", &[("bank", 200)], "night").await;
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    exchange.settle_correction("fix", &[("bank", 0)]).await;
    exchange.export_amounts("fix", "run").await;
    assert_eq!(exchange.list_debts(2).await, []);
    exchange.abort_batch(1).await;
    assert_eq!(exchange.list_debts(2).await, []);
}

#[tokio::test]
async fn an_added_beneficiary_whose_correction_a_limit_cuts_stays_one_after_an_abort() {
    let add_limit = |request| add_policy(request, "2027", 100);
    let exchange = start_night(add_limit(create_flood(&[("acme", 100)]))).await;
    exchange.export_amounts("night", "run").await;
    let added = create_batch("added", &[("bank", 200)], create_event("flood"));
    exchange.settle_batch(&add_limit(added)).await.unwrap();
    exchange.decide_payments(1, AMBIGUOUS, ReleaseDuplicate).await.unwrap();
    let correction = create_batch("fix", &[("bank", 220)], create_correction("night"));
    exchange.settle_batch(&add_limit(correction)).await.unwrap();
    assert_eq!(exchange.export_amounts("fix", "run").await, [0; 0]);
    exchange.abort_batch(1).await;
    assert_eq!(exchange.list_debts(2).await, []);
    assert_eq!(exchange.fetch_statement("acme").await.totals.owed, Amount(100));
}
