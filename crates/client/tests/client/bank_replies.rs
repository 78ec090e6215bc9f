//! The bank's answers on the ledger: what is refused is paid once more, and nothing else.

use crate::{
    bank_messages::{Booking::*, *},
    exchange::*,
    mock::*,
};
use gerdt_client::{ClientConfig, JobSelection, PaymentState::*};
use gerdt_payments::{BankStatus, InstructedPayment, derive_message_id};
use gerdt_settlement::{
    ErrorKind, ExportError, ExportRequest, HasErrorKind, ReconcileRequest, reconcile_payments,
};
use gerdt_types::{PaymentDecision::*, TableRead, tables::PaymentEntries};
use std::fs;

/// Returns an exchange whose batch `night` has paid 10, 20 and 30, the run's message id and its payment ids.
async fn start_paid_night() -> (Exchange, String, Vec<String>) {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 0, &[10, 20, 30], None)).await.unwrap();
    let payment_ids = exchange.export_payment_ids("night", "run").await;
    let message_id = derive_message_id(exchange.client.get_chain_id(), 0, "run", 0);
    (exchange, message_id, payment_ids)
}

fn list_amounts(payments: &[InstructedPayment]) -> Vec<u64> {
    payments.iter().map(|payment| payment.amount.0).collect()
}

#[tokio::test]
async fn a_rejected_or_returned_payment_is_paid_once_more_under_a_new_id_and_other_details() {
    let (exchange, message_id, ids) = start_paid_night().await;
    exchange
        .export_run(&ExportRequest {
            output_path: exchange.get_path("first.xml"),
            ..exchange.create_bank_export()
        })
        .await
        .unwrap();
    let report = create_status_report(&message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    let summary = exchange.import_replies(&[&report]).await;
    assert_eq!(
        (summary.rejected_count, summary.accepted_count, summary.has_new_answers),
        (1, 2, true)
    );
    assert_eq!(
        [list_amounts(&summary.released), list_amounts(&summary.unanswered)],
        [vec![10], vec![20, 30]]
    );
    let debits = [(BatchDebit(&message_id, 50), None), (Debit("rent", 7), None)];
    let statements = [
        create_dated_statement(false, 1, &debits),
        create_dated_statement(false, 2, &[(Return(&ids[1], 20, "AC06"), None)]),
    ];
    let summary = exchange.import_replies(&[&statements[0], &statements[1]]).await;
    assert_eq!((summary.paid_count, summary.unanswered.len(), summary.unmatched.len()), (1, 0, 1));
    let rows = exchange.fetch_payments(0).await;
    let rows =
        rows.iter().map(|row| (row.state, row.bank_status.unwrap(), row.bank_reason.as_deref()));
    assert_eq!(
        Vec::from_iter(rows),
        [
            (Payable, BankStatus::Rejected, Some("AC04")),
            (Payable, BankStatus::Returned, Some("AC06")),
            (Exported, BankStatus::Paid, None)
        ]
    );
    assert!(!exchange.is_export_complete("night", "run").await);

    let details = BANK_DETAILS.replace("NL91ABNA0417164300", "BE68539007547034");
    fs::write(exchange.get_path("bank.csv"), details).unwrap();
    let output_path = exchange.get_path("second.xml");
    let export =
        ExportRequest { run_id: "again".into(), output_path, ..exchange.create_bank_export() };
    assert_eq!(exchange.export_run(&export).await.unwrap().total, "0.30");
    assert!(exchange.export_payment_ids("night", "again").await.iter().all(|id| !ids.contains(id)));
    let owner = create_signer(0).get_account();
    let sequence = exchange.client.fetch_payment_sequence(owner).await;
    let summary = exchange.import_replies(&[&report]).await;
    assert_eq!((summary.has_new_answers, list_amounts(&summary.unanswered)), (false, vec![10, 20]));
    assert_eq!(exchange.client.fetch_payment_sequence(owner).await, sequence);
    assert!(exchange.export_amounts("night", "third").await.is_empty());
    assert_eq!(exchange.fetch_states(0).await, [Exported; 3]);
}

#[tokio::test]
async fn a_booking_after_the_repayment_makes_that_recoverable() {
    let (exchange, message_id, ids) = start_paid_night().await;
    exchange
        .import_replies(&[&create_status_report(&message_id, "PART", &[(&ids[1], "RJCT AC04")])])
        .await;
    assert_eq!(exchange.export_amounts("night", "again").await, [20]);
    let summary = exchange.import_replies(&[&create_statement(true, &[Debit(&ids[1], 20)])]).await;
    assert_eq!(list_amounts(&summary.conflicts), [20]);
    let rows = exchange.fetch_payments(0).await;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.recoverable.0)), [0, 20, 0]);
    let table = format!("payment_id,status,booking_date\n{},reinstated,2026-03-01\n", ids[1]);
    assert_eq!(exchange.import_replies(&[&table]).await.conflicts, []);
    assert!(exchange.export_amounts("night", "third").await.is_empty());
    assert_eq!(exchange.fetch_payments(0).await[1].recoverable.0, 20);
}

#[tokio::test]
async fn a_conflict_and_an_unexplained_total_are_listed_until_they_are_answered() {
    let (exchange, message_id, ids) = start_paid_night().await;
    let statement = create_dated_statement(false, 1, &[(BatchDebit(&message_id, 50), None)]);
    exchange.import_replies(&[&statement]).await;
    let other_statement = create_statement(false, &[]);
    let summary = exchange.import_replies(&[&other_statement]).await;
    assert_eq!(list_amounts(&summary.unanswered), [10, 20, 30]);

    let report = create_status_report(&message_id, "PART", &[(&ids[0], "RJCT MS03")]);
    exchange.import_replies(&[&report]).await;
    let summary = exchange.import_replies(&[&other_statement]).await;
    assert_eq!((list_amounts(&summary.conflicts), summary.unanswered.len()), (vec![10], 0));
    assert!(exchange.export_amounts("night", "second").await.is_empty());
    assert!(!exchange.is_export_complete("night", "second").await);

    let table = format!("payment_id,status,booking_date\n{},unpaid,2026-03-01\n", ids[0]);
    assert_eq!(exchange.import_replies(&[&table]).await.conflicts, []);
    assert_eq!(exchange.export_amounts("night", "third").await, [10]);
    assert!(exchange.is_export_complete("night", "third").await);
}

#[tokio::test]
async fn a_returned_payment_is_paid_by_its_correction_and_by_only_one_of_its_attempts() {
    let (exchange, _, ids) = start_paid_night().await;
    exchange
        .settle_batch(&create_night("retry", 0, &[10, 20, 30], create_retry("night")))
        .await
        .unwrap();
    exchange
        .settle_batch(&create_night("fixed", 1, &[15], create_correction("night")))
        .await
        .unwrap();
    assert_eq!(exchange.export_amounts("fixed", "run").await, [5]);
    let returns = [Return(&ids[0], 10, "AC04"), Return(&ids[1], 20, "AC04")];
    exchange.import_replies(&[&create_statement(true, &returns)]).await;
    assert_eq!(exchange.export_amounts("retry", "run").await, [20]);
    assert!(exchange.export_amounts("night", "again").await.is_empty());
    assert!(!exchange.is_export_complete("night", "again").await);
    assert_eq!(exchange.export_amounts("fixed", "again").await, [10]);
    assert_eq!(exchange.fetch_states(0).await, [Superseded, Duplicate, Exported]);
    assert!(exchange.is_export_complete("night", "again").await);
}

#[tokio::test]
async fn a_repayment_needs_the_same_checks_as_a_first_payment() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.submit_batch(&create_night("night", 0, &[10], None)).await.unwrap();
    exchange.settle_jobs(0, [0], false);
    exchange.decide_payments(0, JobSelection::State(Unverified), ReleaseUnverified).await.unwrap();
    let ids = exchange.export_payment_ids("night", "run").await;
    exchange.import_replies(&[&create_statement(true, &[Return(&ids[0], 10, "AC04")])]).await;
    for (decision, state) in [(Hold, Held), (Release, Unverified), (ReleaseUnverified, Payable)] {
        exchange.decide_payments(0, select_jobs(&[0]), decision).await.unwrap();
        assert_eq!(exchange.fetch_states(0).await, [state]);
    }
    exchange.settle_batch(&create_night("retry", 0, &[0], create_retry("night"))).await.unwrap();
    exchange.assert_stops("night", "with --corrects").await;
}

#[tokio::test]
async fn a_rejected_file_is_never_written_again_and_an_accepted_one_is_not_cancelled() {
    let (exchange, message_id, _) = start_paid_night().await;
    exchange.reconcile_texts(&[&create_status_report(&message_id, "RJCT AM04", &[])], true).await;
    let copy = ExportRequest::new("night", "run", exchange.get_path("copy"));
    assert!(matches!(exchange.export_run(&copy).await, Err(ExportError::Released(_))));
    exchange.export_run(&ExportRequest { is_dry_run: true, ..copy }).await.unwrap();

    let message_id = derive_message_id(exchange.client.get_chain_id(), 0, "third", 0);
    assert_eq!(exchange.export_amounts("night", "second").await, [10, 20, 30]);
    exchange.cancel_run("night", "second").await.unwrap();
    assert_eq!(exchange.export_amounts("night", "third").await, [10, 20, 30]);
    exchange.import_replies(&[&create_status_report(&message_id, "ACTC", &[])]).await;
    assert!(matches!(exchange.cancel_run("night", "third").await, Err(ExportError::AtBank(_))));
    assert_eq!(exchange.fetch_states(0).await, [Exported; 3]);
}

#[tokio::test]
async fn the_unanswered_payments_are_those_of_any_batch_from_the_first_answered_run_on() {
    let (exchange, ..) = start_paid_night().await;
    let mut ids = Vec::new();
    for (name, payout) in [("answered", 1), ("unsent", 2), ("cancelled", 3), ("latest", 4)] {
        let night = create_night(name, payout as u8, &[payout], create_event(name));
        exchange.settle_batch(&night).await.unwrap();
        ids.extend(exchange.export_payment_ids(name, "run").await);
    }
    exchange.cancel_run("cancelled", "run").await.unwrap();
    for (booking, expected) in [(Debit(&ids[0], 1), vec![2, 4]), (Debit(&ids[3], 4), vec![2])] {
        let summary = exchange.import_replies(&[&create_statement(false, &[booking])]).await;
        assert_eq!(list_amounts(&summary.unanswered), expected);
    }
}

#[tokio::test]
async fn a_dry_run_needs_no_key_and_a_bad_file_stops_the_whole_import() {
    let (exchange, message_id, _) = start_paid_night().await;
    let paths = ["report.xml", "cut.xml"].map(|name| exchange.get_path(name));
    let text = create_status_report(&message_id, "RJCT AM04", &[]);
    fs::write(&paths[0], &text).unwrap();
    fs::write(&paths[1], &text[..text.len() - 20]).unwrap();
    let config =
        ClientConfig { batch_owner: Some(create_signer(0).get_account()), ..Default::default() };
    let request = ReconcileRequest {
        paths: paths[..1].to_vec(),
        is_dry_run: true,
        confirms_rejections: true,
    };
    assert_eq!(
        reconcile_payments(&exchange.client, &config, &request).await.unwrap().rejected_count,
        3
    );
    let request = ReconcileRequest { paths: paths.to_vec(), is_dry_run: false, ..request };
    let error = reconcile_payments(&exchange.client, &exchange.create_config(), &request)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("cut.xml"), "{error}");
    assert_eq!(exchange.fetch_states(0).await, [Exported; 3]);
}

#[tokio::test]
async fn an_error_after_an_import_says_that_it_is_saved() {
    let (exchange, _, ids) = start_paid_night().await;
    let path = exchange.get_path("replies.csv");
    fs::write(&path, format!("payment_id,status\n{},rejected\n", ids[0])).unwrap();
    crate::saved_writes::fail_reads_after(&exchange.network, |state| {
        let entries = state.scan_rows::<PaymentEntries>(&(), usize::MAX).unwrap();
        format!("{entries:?}").contains("BankReplies")
    });
    let request = ReconcileRequest { paths: vec![path], ..Default::default() };
    let error = reconcile_payments(&exchange.client, &exchange.create_config(), &request)
        .await
        .unwrap_err();
    assert!(error.to_string().starts_with("the import is saved, but"), "{error}");
    assert_eq!(error.get_kind(), ErrorKind::UnknownOutcome);
}
