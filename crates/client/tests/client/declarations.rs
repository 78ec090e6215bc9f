//! Events, retries and corrections: no key is paid twice, and nothing is withheld in silence.

use crate::{batches::create_request, exchange::*, mock::*, withdrawals::create_partial_batch};
use gerdt_client::{BatchError, BatchRequest, JobSelection, PaymentError, PaymentState::*};
use gerdt_types::{PaymentDecision::*, *};

/// Returns an exchange whose batch `night` has paid 10 and 20.
async fn start_paid_night(event: Option<gerdt_client::EventDeclaration>) -> Exchange {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 0, &[10, 20], event)).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "run").await, [10, 20]);
    exchange
}

/// Checks that `request` is refused with `expected` in its message, and that nothing is spent.
async fn assert_refused(exchange: &Exchange, request: &BatchRequest, expected: &str) {
    let owner = create_signer(0).get_account();
    let balance = exchange.network.get_balance(owner);
    let error = exchange.submit_batch(request).await.unwrap_err().to_string();
    assert!(error.contains(expected), "expected {expected:?}: {error}");
    assert_eq!(exchange.network.get_balance(owner), balance);
}

async fn list_recoverable(exchange: &Exchange, batch: BatchNumber) -> Vec<u64> {
    exchange.fetch_payments(batch).await.iter().map(|row| row.recoverable.0).collect()
}

#[tokio::test]
async fn a_paid_id_that_returns_without_a_declaration_is_refused_at_submission() {
    let exchange = start_paid_night(None).await;
    let mut request = create_night("again", 0, &[10, 20], None);
    assert_refused(&exchange, &request, "2 job(s) are ambiguous; batch \"night\" has paid").await;
    request.jobs[0].name = "job\u{200b}-0".into();
    request.jobs[1].name = "new".into();
    assert_refused(&exchange, &request, "1 job(s) are ambiguous").await;
    // Another owner has its own keys.
    exchange.client.submit_batch(&create_signer(1), &request, drop).await.unwrap();
}

#[tokio::test]
async fn an_export_asks_once_for_a_batch_whose_ids_were_paid_after_its_submission() {
    for (reading, answer, expected) in [
        (0, create_retry("night"), vec![]),
        (1, create_event("storm"), vec![15, 20]),
        (1, create_correction("night"), vec![5]),
    ] {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.settle_batch(&create_night("night", 0, &[10, 20], None)).await.unwrap();
        exchange
            .settle_batch(&create_night("again", reading, &[10 + 5 * u64::from(reading), 20], None))
            .await
            .unwrap();
        assert_eq!(exchange.fetch_states(1).await, [Payable; 2]);
        exchange.export_amounts("night", "run").await;
        assert_eq!(exchange.fetch_states(1).await, [Ambiguous; 2]);
        exchange.assert_stops("again", "has no name").await;
        exchange.declare_event(1, answer, &[]).await.unwrap();
        assert_eq!(exchange.export_amounts("again", "run").await, expected);
    }
}

#[tokio::test]
async fn a_joined_id_that_has_lost_its_zeros_is_paid_once() {
    let exchange = Exchange::start(create_genesis()).await;
    for (batch_id, job_id, expected) in [("night", "007/01", &[10][..]), ("again", "7/1", &[])] {
        let mut request = create_night(batch_id, 0, &[10], create_event("flood"));
        request.jobs[0].name = job_id.into();
        exchange.settle_batch(&request).await.unwrap();
        assert_eq!(exchange.export_amounts(batch_id, "run").await, expected);
    }
}

#[tokio::test]
async fn a_retry_or_correction_has_only_the_ids_of_its_original() {
    let exchange = Exchange::start(create_genesis()).await;
    let create_batch = |name: &str, ids: &[&str], event| {
        let mut request = create_night(name, 0, &vec![10; ids.len()], event);
        request.jobs.iter_mut().zip(ids).for_each(|(job, &id)| job.name = id.into());
        request
    };
    exchange.settle_batch(&create_batch("night", &["0012345", "1001"], None)).await.unwrap();
    for event in [create_retry("night"), create_correction("night")] {
        for ids in [&["12345", "1001"][..], &["1001.0"], &["0012345", "1001", "1002"]] {
            assert_refused(
                &exchange,
                &create_batch("retry", ids, event.clone()),
                "are not in batch",
            )
            .await;
        }
    }
    exchange.settle_batch(&create_batch("part", &["1001"], create_retry("night"))).await.unwrap();
    exchange.settle_batch(&create_batch("rest", &["0012345"], create_retry("part"))).await.unwrap();
    exchange.settle_batch(&create_batch("late", &["12345"], None)).await.unwrap();
    let error = exchange.declare_event(3, create_retry("night"), &[]).await.unwrap_err();
    assert!(matches!(error, BatchError::Payment(PaymentError::ForeignJobs { job_count: 1, .. })));
    // Within one event, ids that look the same are one key.
    for batch in [0, 3] {
        exchange.declare_event(batch, create_event("flood"), &[]).await.unwrap();
    }
    for (batch_id, expected) in
        [("late", vec![10]), ("rest", vec![]), ("night", vec![10]), ("part", vec![])]
    {
        assert_eq!(exchange.export_amounts(batch_id, "run").await, expected, "{batch_id}");
    }
}

#[tokio::test]
async fn a_retry_pays_what_its_original_has_not_even_with_a_rebuilt_program() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.submit_batch(&create_night("night", 0, &[10, 20], None)).await.unwrap();
    exchange.settle_jobs(0, [0], true);
    assert_eq!(exchange.export_amounts("night", "run").await, [10]);
    let mut retry = create_night("retry", 0, &[10, 20], create_retry("night"));
    retry.programs[0].push(0);
    let program = hash_program(&retry.programs[0]);
    retry.jobs.iter_mut().for_each(|job| job.program = program);
    exchange.settle_batch(&retry).await.unwrap();
    assert_eq!(exchange.export_amounts("retry", "run").await, [20]);
    exchange.settle_jobs(0, [1], true);
    assert!(exchange.export_amounts("night", "later").await.is_empty());
    assert_eq!(exchange.fetch_states(0).await, [Exported, Duplicate]);
}

#[tokio::test]
async fn an_equal_reading_under_another_event_stops_until_it_is_confirmed() {
    let exchange = start_paid_night(create_event("march")).await;
    exchange
        .settle_batch(&create_night("second", 0, &[10, 20], create_event("november")))
        .await
        .unwrap();
    exchange.assert_stops("second", "add --distinct-from").await;
    let error = exchange.declare_event(1, create_event("november"), &[]).await.unwrap_err();
    assert!(error.to_string().starts_with("the declaration is saved, but"), "{error}");
    exchange.declare_event(1, create_event("november"), &["night"]).await.unwrap();
    assert_eq!(exchange.export_amounts("second", "run").await, [10, 20]);
}

#[tokio::test]
async fn a_retry_with_another_reading_or_payout_stops_and_can_become_a_correction() {
    for (reading, payouts, expected) in [(1, [10, 20], vec![]), (0, [12, 20], vec![2])] {
        let exchange = start_paid_night(None).await;
        exchange
            .settle_batch(&create_night("retry", reading, &payouts, create_retry("night")))
            .await
            .unwrap();
        exchange.assert_stops("retry", "with --corrects").await;
        exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
        assert_eq!(exchange.export_amounts("retry", "run").await, expected);
    }
}

#[tokio::test]
async fn a_changed_beneficiary_stops_and_what_the_former_one_got_is_recoverable() {
    for (event, recoverable) in [(create_retry("night"), 0), (create_correction("night"), 10)] {
        let (exchange, mut request) =
            (start_paid_night(None).await, create_night("changed", 0, &[10, 20], event));
        request.jobs[0].beneficiary = "heir".into();
        exchange.settle_batch(&request).await.unwrap();
        exchange.assert_stops("changed", "another beneficiary").await;
        exchange.decide_payments(1, JobSelection::State(Ambiguous), Hold).await.unwrap();
        assert!(exchange.export_amounts("changed", "held").await.is_empty());
        exchange.decide_payments(1, select_jobs(&[0]), ReleaseDuplicate).await.unwrap();
        assert_eq!(exchange.export_amounts("changed", "run").await, [10]);
        assert!(exchange.export_amounts("changed", "later").await.is_empty());
        assert_eq!(list_recoverable(&exchange, 0).await, [recoverable, 0]);
        assert_eq!(list_recoverable(&exchange, 1).await, [0, 0]);
        let rows = exchange.client.fetch_overpayments(1).await.unwrap();
        let rows =
            rows.iter().map(|row| (&*row.beneficiary, &*row.paid_in_batch, row.recoverable.0));
        let expected = (recoverable > 0).then_some(("payee", "night", recoverable));
        assert_eq!(Vec::from_iter(rows), Vec::from_iter(expected));
        let summary = exchange.export_run(&exchange.create_export("changed", "run")).await.unwrap();
        assert_eq!(summary.recoverable_total, Amount(recoverable));
    }
}

#[tokio::test]
async fn a_correction_pays_the_difference_and_lists_an_overpayment() {
    let exchange = start_paid_night(None).await;
    exchange
        .settle_batch(&create_night("first", 1, &[15, 12], create_correction("night")))
        .await
        .unwrap();
    // This release must not pay the whole sum again.
    exchange.decide_payments(1, select_jobs(&[0, 1]), ReleaseDuplicate).await.unwrap();
    let summary = exchange.export_run(&exchange.create_export("first", "run")).await.unwrap();
    assert_eq!(
        (&*summary.total, summary.recoverable_count, summary.recoverable_total),
        ("0.05", 1, Amount(8))
    );
    assert_eq!(exchange.fetch_states(1).await, [Exported, Overpaid]);
    exchange
        .settle_batch(&create_night("again", 1, &[15, 12], create_retry("first")))
        .await
        .unwrap();
    assert!(exchange.export_amounts("again", "run").await.is_empty());
    // The newest correction counts, also if it names the first batch, and it may restore a reading.
    exchange
        .settle_batch(&create_night("second", 0, &[0, 21], create_correction("night")))
        .await
        .unwrap();
    assert_eq!(exchange.export_amounts("second", "run").await, [1]);
    assert_eq!(list_recoverable(&exchange, 3).await, [15, 0]);
    assert_eq!(exchange.fetch_states(1).await, [Exported, Superseded]);
    assert_eq!(list_recoverable(&exchange, 1).await, [0, 0]);
}

#[tokio::test]
async fn a_correction_supersedes_an_unpaid_job_unless_it_is_aborted() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 0, &[10, 20], None)).await.unwrap();
    exchange
        .submit_batch(&create_night("wrong", 1, &[99], create_correction("night")))
        .await
        .unwrap();
    assert_eq!(exchange.fetch_states(0).await, [Superseded, Payable]);
    assert_eq!(exchange.export_amounts("night", "run").await, [20]);
    exchange.client.abort_batch(&create_signer(0), 1).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "later").await, [10]);
}

#[tokio::test]
async fn a_new_reading_after_a_correction_is_not_superseded_in_silence() {
    let exchange = start_paid_night(create_event("flood")).await;
    for (name, reading, payout, event) in [
        ("fixed", 1, 12, create_correction("night")),
        ("retry", 0, 10, create_retry("night")),
        ("newer", 2, 15, create_event("flood")),
    ] {
        exchange.settle_batch(&create_night(name, reading, &[payout], event)).await.unwrap();
    }
    assert_eq!(exchange.fetch_states(2).await, [Superseded]);
    exchange.assert_stops("newer", "equals no earlier version").await;
    exchange.declare_event(3, create_correction("fixed"), &[]).await.unwrap();
    assert_eq!(exchange.export_amounts("newer", "run").await, [5]);
}

#[tokio::test]
async fn a_released_duplicate_is_paid_on_top_and_leaves_a_correction_its_difference() {
    let exchange = start_paid_night(None).await;
    exchange
        .settle_batch(&create_night("retry", 0, &[10, 20], create_retry("night")))
        .await
        .unwrap();
    assert_eq!(
        exchange
            .decide_payments(1, select_jobs(&[0]), Release)
            .await
            .unwrap()
            .effects
            .duplicate_count,
        1
    );
    exchange.decide_payments(1, JobSelection::State(Duplicate), ReleaseDuplicate).await.unwrap();
    assert_eq!(exchange.export_amounts("retry", "run").await, [10, 20]);
    assert!(exchange.export_amounts("retry", "later").await.is_empty());
    assert_eq!(
        [list_recoverable(&exchange, 0).await, list_recoverable(&exchange, 1).await],
        [[0, 0]; 2]
    );
    exchange
        .settle_batch(&create_night("fixed", 1, &[11, 20], create_correction("night")))
        .await
        .unwrap();
    assert_eq!(exchange.export_amounts("fixed", "run").await, [1]);
}

#[tokio::test]
async fn a_declaration_moves_a_batch_with_its_retries_and_their_payments() {
    let exchange = Exchange::start(create_genesis()).await;
    for (name, event) in [
        ("night", create_event("misspelled")),
        ("retry", create_retry("night")),
        ("second-retry", create_retry("retry")),
    ] {
        exchange.settle_batch(&create_night(name, 0, &[10], event)).await.unwrap();
    }
    assert_eq!(exchange.export_amounts("second-retry", "run").await, [10]);
    let unrelated = create_night("unrelated", 1, &[10], create_retry("night"));
    exchange.settle_batch(&unrelated).await.unwrap();
    let other_ids = ["night", "second-retry"].map(String::from).into();
    let result = exchange.declare_event(3, create_event("storm"), &["retry"]).await;
    assert_eq!(result, Err(PaymentError::UnconfirmedSeparation { other_ids }.into()));
    exchange
        .declare_event(3, create_event("storm"), &["night", "retry", "second-retry"])
        .await
        .unwrap();
    exchange.declare_event(0, create_event("flood"), &[]).await.unwrap();
    for (batch_id, expected) in [("night", vec![]), ("retry", vec![]), ("unrelated", vec![10])] {
        assert_eq!(exchange.export_amounts(batch_id, "run").await, expected, "{batch_id}");
    }
    assert_refused(
        &exchange,
        &create_night("late", 2, &[10], create_event("misspelled")),
        "former name",
    )
    .await;
    for (batch, declaration, expected) in [
        (0, create_retry("second-retry"), PaymentError::CircularDeclaration),
        (0, create_retry("night"), PaymentError::CircularDeclaration),
        (0, create_correction("unrelated"), PaymentError::CorrectionOfNewerBatch),
    ] {
        assert_eq!(exchange.declare_event(batch, declaration, &[]).await, Err(expected.into()));
    }
}

#[tokio::test]
async fn a_correction_of_the_wrong_batch_is_paid_in_full_once_it_is_its_own_event() {
    let exchange = start_paid_night(None).await;
    exchange
        .settle_batch(&create_night("storm", 1, &[15], create_correction("night")))
        .await
        .unwrap();
    let first = exchange.export_rows("storm", "first").await.unwrap().remove(0);
    exchange.declare_event(1, create_event("storm"), &["night"]).await.unwrap();
    let second = exchange.export_rows("storm", "second").await.unwrap().remove(0);
    assert_eq!([&first[2], &second[2]], ["0.05", "0.10"]);
    assert_ne!(first[5], second[5], "a bank would drop the second payment as a duplicate");
    assert_eq!(exchange.export_rows("storm", "first").await.unwrap(), [first]);
}

#[tokio::test]
async fn two_paid_batches_that_become_one_event_list_the_second_payment() {
    let exchange = start_paid_night(None).await;
    exchange
        .settle_batch(&create_night("twice", 1, &[10, 20], create_event("wrong")))
        .await
        .unwrap();
    exchange.export_amounts("twice", "run").await;
    exchange.declare_event(1, create_retry("night"), &[]).await.unwrap();
    assert_eq!(list_recoverable(&exchange, 1).await, [10, 20]);
}

#[tokio::test]
async fn a_name_does_not_answer_for_a_newer_batch_without_one() {
    for (answer, expected) in
        [(create_event("storm"), vec![10]), (create_correction("night"), vec![])]
    {
        let exchange = Exchange::start(create_genesis()).await;
        for (name, reading, event) in [("night", 0, create_event("flood")), ("newer", 1, None)] {
            exchange.settle_batch(&create_night(name, reading, &[10], event)).await.unwrap();
        }
        exchange.export_amounts("newer", "run").await;
        exchange.assert_stops("night", "without naming its event").await;
        exchange.declare_event(1, answer, &[]).await.unwrap();
        assert_eq!(exchange.export_amounts("night", "run").await, expected);
    }
}

#[tokio::test]
async fn a_repeated_or_concurrent_submission_succeeds_only_with_the_saved_declaration() {
    let exchange = start_paid_night(create_event("flood")).await;
    let retry = create_night("retry", 0, &[10], create_retry("night"));
    tokio::try_join!(exchange.submit_batch(&retry), exchange.submit_batch(&retry)).unwrap();
    // Only a retry follows the later declarations of its original, so an equal event is not enough.
    let renamed = BatchRequest { event: create_event("flood"), ..retry.clone() };
    assert_refused(&exchange, &renamed, "already exists with another").await;
    let owner = create_signer(0).get_account();
    exchange.client.plan_batch(owner, &renamed, None).await.unwrap_err();
    exchange.submit_batch(&BatchRequest { event: None, ..retry }).await.unwrap();
}

#[tokio::test]
async fn a_retry_does_not_lose_the_event_of_an_interrupted_submission() {
    let exchange = Exchange::start(create_genesis()).await;
    create_partial_batch(&exchange.client, &create_request(2), &[]).await;
    let retry = create_night("retry", 0, &[10, 20], create_retry("night"));
    assert_refused(&exchange, &retry, "neither a job nor an event").await;
    exchange.declare_event(0, create_event("flood"), &[]).await.unwrap();
    exchange.submit_batch(&retry).await.unwrap();
}

#[tokio::test]
async fn a_retry_that_pays_nothing_for_a_paid_job_stops_its_export() {
    let exchange = start_paid_night(None).await;
    let retry = create_night("again", 0, &[0, 20], create_retry("night"));
    exchange.settle_batch(&retry).await.unwrap();
    assert_eq!(exchange.fetch_states(1).await, [Ambiguous, Duplicate]);
    exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
    assert_eq!(list_recoverable(&exchange, 1).await, [10, 0]);
}

#[tokio::test]
async fn a_failed_correction_keeps_both_exports_partial_until_its_key_is_paid_or_held() {
    for is_held in [false, true] {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.settle_batch(&create_night("night", 0, &[10], None)).await.unwrap();
        let correction = create_night("fixed", 1, &[12], create_correction("night"));
        let batch = exchange.settle_batch(&correction).await.unwrap();
        exchange.fail_job(JobId { batch, index: 0 });
        for (batch, batch_id, state) in [(0, "night", Superseded), (1, "fixed", Failed)] {
            assert_eq!(exchange.fetch_states(batch).await, [state]);
            assert!(exchange.export_amounts(batch_id, "run").await.is_empty());
            assert!(!exchange.is_export_complete(batch_id, "run").await, "{batch_id}");
        }
        if is_held {
            exchange.decide_payments(1, select_jobs(&[0]), Hold).await.unwrap();
        } else {
            let retry = create_night("retry", 1, &[12], create_retry("fixed"));
            exchange.settle_batch(&retry).await.unwrap();
            assert!(!exchange.is_export_complete("night", "run").await);
            assert_eq!(exchange.export_amounts("retry", "run").await, [12]);
        }
        for batch_id in ["night", "fixed"] {
            assert!(exchange.is_export_complete(batch_id, "run").await, "{batch_id}");
        }
    }
}

#[tokio::test]
async fn a_verified_zero_of_a_retry_contradicts_an_unverified_payout() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.submit_batch(&create_night("night", 0, &[10], None)).await.unwrap();
    exchange.settle_jobs(0, [0], false);
    exchange.settle_batch(&create_night("again", 0, &[0], create_retry("night"))).await.unwrap();
    assert_eq!(exchange.fetch_states(1).await, [NoPayout]);
    exchange.decide_payments(0, JobSelection::State(Unverified), ReleaseUnverified).await.unwrap();
    exchange.assert_stops("night", "batch \"again\" has a result for \"job-0\"").await;
    exchange.decide_payments(0, JobSelection::State(Ambiguous), Hold).await.unwrap();
    exchange.decide_payments(1, JobSelection::InheritedHolds, Release).await.unwrap();
    assert_eq!(
        [exchange.fetch_states(0).await, exchange.fetch_states(1).await],
        [[Held], [NoPayout]]
    );
}

#[tokio::test]
async fn unpaid_results_that_differ_stop_both_exports() {
    for (payouts, expected) in [([10, 12], vec![12]), ([0, 12], vec![12]), ([10, 0], vec![])] {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.settle_batch(&create_night("night", 0, &payouts[..1], None)).await.unwrap();
        let retry = create_night("again", 1, &payouts[1..], create_retry("night"));
        exchange.settle_batch(&retry).await.unwrap();
        for batch_id in ["night", "again"] {
            exchange.assert_stops(batch_id, "with --corrects").await;
        }
        exchange.declare_event(1, create_correction("night"), &[]).await.unwrap();
        assert!(exchange.export_amounts("night", "run").await.is_empty());
        assert_eq!(exchange.export_amounts("again", "run").await, expected);
    }
}

#[tokio::test]
async fn a_hold_covers_the_retries_and_corrections_that_are_not_released_after_it() {
    for (reading, event) in [(0, create_retry("night")), (1, create_correction("night"))] {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.settle_batch(&create_night("night", 0, &[10, 20, 30], None)).await.unwrap();
        exchange.settle_batch(&create_night("again", reading, &[10, 20, 30], event)).await.unwrap();
        exchange.decide_payments(1, select_jobs(&[0]), Release).await.unwrap();
        exchange.decide_payments(0, select_jobs(&[0, 1]), Hold).await.unwrap();
        assert_eq!(exchange.export_amounts("again", "first").await, [30]);
        assert!(!exchange.is_export_complete("again", "first").await);
        exchange.decide_payments(0, select_jobs(&[0]), Release).await.unwrap();
        assert_eq!(exchange.export_amounts("again", "second").await, [10]);
        exchange.decide_payments(1, JobSelection::InheritedHolds, Release).await.unwrap();
        assert_eq!(exchange.export_amounts("again", "third").await, [20]);
        assert!(exchange.is_export_complete("again", "third").await);
    }
}

#[tokio::test]
async fn a_released_reading_of_an_aborted_batch_is_not_superseded_in_silence() {
    let exchange = start_paid_night(create_event("flood")).await;
    let correction = create_night("fixed", 1, &[12], create_correction("night"));
    exchange.settle_batch(&correction).await.unwrap();
    exchange
        .submit_batch(&create_night("newer", 2, &[15, 20], create_event("flood")))
        .await
        .unwrap();
    exchange.settle_jobs(2, [0], true);
    exchange.client.abort_batch(&create_signer(0), 2).await.unwrap();
    assert_eq!(exchange.fetch_states(2).await, [Superseded, Aborted]);
    exchange.decide_payments(2, JobSelection::Finished, Release).await.unwrap();
    exchange.assert_stops("newer", "equals no earlier version").await;
}

#[tokio::test]
async fn a_rebuilt_program_does_not_hide_an_equal_reading_under_another_event() {
    let exchange = start_paid_night(None).await;
    let mut copy = create_night("copy", 0, &[10, 20], create_event("other"));
    copy.programs[0].push(0);
    let program = hash_program(&copy.programs[0]);
    copy.jobs.iter_mut().for_each(|job| job.program = program);
    exchange.settle_batch(&copy).await.unwrap();
    exchange.assert_stops("copy", "add --distinct-from").await;
    exchange.declare_event(1, create_event("other"), &["night"]).await.unwrap();
    assert_eq!(exchange.export_amounts("copy", "run").await, [10, 20]);
}
