//! Replies that say less than they seem to. None may release a payment or call it paid unnoticed.

use crate::bank_messages::{Booking::*, *};
use crate::replies::{TestRun, assert_statuses, assert_unmatched, create_run, parse_file};
use gerdt_payments::BankStatus::*;

const RETURN_CODE: &str = "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>ICDT</Cd><SubFmlyCd>RRTN</SubFmlyCd></Fmly></Domn></BkTxCd>";

/// Returns a rejection or return of the first payment for each field that can hold `reason`.
fn list_refusals(reason: &str) -> Vec<String> {
    let TestRun { message_id, ids, .. } = &create_run();
    let report = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    let credit = create_statement(true, &[Return(&ids[0], 10, "AC04")]);
    let return_information = "<RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>";
    let credits = [
        credit.replace("</Rsn>", "</Rsn><AddtlInf>see text</AddtlInf>"),
        credit.replace(return_information, RETURN_CODE),
    ];
    let mut texts = vec![
        report.replace(">none<", &format!(">{reason}<")),
        report.replace(
            "</TxInfAndSts>",
            &format!("<StsRsnInf><Rsn><Prtry>{reason}</Prtry></Rsn></StsRsnInf></TxInfAndSts>"),
        ),
        credit.replace("<Cd>AC04</Cd>", &format!("<Prtry>{reason}</Prtry>")),
        credit.replace("</Rsn>", &format!("</Rsn><AddtlInf>{reason}</AddtlInf>")),
    ];
    for credit in credits {
        let add_remark = |text: &str| {
            credit.replace("</TxDtls>", &format!("<AddtlTxInf>{text}</AddtlTxInf></TxDtls>"))
        };
        texts.push(add_remark(reason));
        texts.push(
            add_remark("return")
                .replace("</Ntry>", &format!("<AddtlNtryInf>{reason}</AddtlNtryInf></Ntry>")),
        );
    }
    for (heading, status) in
        [("reason", "rejected"), ("Reason code", "rejected"), ("reason", "returned")]
    {
        texts.push(format!("payment_id,status,{heading}\n{},{status},{reason}\n", ids[0]));
    }
    texts
}

#[test]
fn a_duplicate_releases_nothing_in_any_field_of_any_format() {
    let reasons = [
        "AM05",
        "DUPLICATE",
        "Duplicate payment",
        "see am05",
        "Doppelzahlung",
        "doublon",
        "already paid",
    ];
    for (reason, is_released) in
        reasons.map(|text| (text, false)).into_iter().chain([("AC04", true)])
    {
        for text in list_refusals(reason) {
            let mut run = create_run();
            run.import_file(&text, false);
            assert_eq!(run.list_statuses()[0].is_released(), is_released, "{text}");
        }
    }
}

#[test]
fn no_name_or_account_becomes_a_reason() {
    let private_texts = ["DE89370400440532013000", "AcmeFarmsLtd", "ACME", "532013000"];
    for (reason, is_stored) in
        private_texts.map(|text| (text, false)).into_iter().chain([("X117", true), ("FOCR", true)])
    {
        let has_reason = |text: &String| {
            let mut run = create_run();
            run.import_file(text, true);
            run.batch.runs[0].replies.iter().any(|reply| reply.reason.as_deref() == Some(reason))
        };
        assert_eq!(list_refusals(reason).iter().any(has_reason), is_stored, "{reason}");
    }
}

#[test]
fn a_paid_file_omits_a_payment_with_any_kind_of_single_rejection() {
    let TestRun { message_id, ids, .. } = &create_run();
    let create_report = |status| create_status_report(message_id, "PART", &[(&ids[0], status)]);
    for report in [
        create_report("RJCT AM05"),
        create_report("RJCT AC04").replace("<TxSts>RJCT</TxSts>", ""),
        create_report("RJCT").replace("<TxSts>RJCT</TxSts>", ""),
        create_report("RJCT AC04").replace("<GrpSts>PART</GrpSts>", ""),
    ] {
        assert_statuses(
            &[report, create_status_report(message_id, "ACSC", &[])],
            [Conflict, Paid, Paid],
        );
    }
}

#[test]
fn each_report_of_an_envelope_is_judged_alone() {
    let TestRun { message_id, ids, .. } = &create_run();
    let acceptances = Vec::from_iter(ids.iter().map(|id| (&**id, "ACCP")));
    let first_report = create_status_report(message_id, "ACCP", &acceptances);
    let single_rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AM04")]);
    for second_report in [
        create_status_report(message_id, "RJCT AM04", &[]),
        create_status_report(message_id, "ACSC", &[]),
        single_rejection.replace("<GrpSts>PART</GrpSts>", ""),
    ] {
        for is_confirmed in [false, true] {
            let texts = [&*first_report, &*second_report];
            let (mut run, mut expected_run) = (create_run(), create_run());
            let expected =
                texts.map(|text| expected_run.import_file(text, is_confirmed).1).concat();
            assert_eq!(run.import_file(&create_envelope(&texts), is_confirmed).1, expected);
            assert_eq!(run.list_statuses(), expected_run.list_statuses(), "{second_report}");
        }
    }
}

#[test]
fn a_debit_of_another_total_is_listed_whatever_was_imported_before() {
    let TestRun { message_id, ids, .. } = &create_run();
    let (batch, single) = (BatchDebit(message_id, 60), Debit(&ids[0], 10));
    for (bookings, is_listed) in [
        (vec![batch], false),
        (vec![single], false),
        (vec![BatchDebit(message_id, 20), BatchDebit(message_id, 40)], false),
        (vec![BatchDebit(message_id, 37)], true),
        (vec![Debit(&ids[0], 100)], true),
        (vec![BatchDebit(message_id, 40); 3], true),
        (vec![single, Debit(&ids[0], 11)], true),
        (vec![batch, single], true),
        (vec![BatchDebit(message_id, 20), BatchDebit(message_id, 40), single], true),
    ] {
        for status in ["ACCP", "ACSC"] {
            let mut run = create_run();
            run.import_file(&create_status_report(message_id, status, &[]), false);
            let problems = run.import_file(&create_statement(false, &bookings), false).1;
            assert_eq!(!problems.is_empty(), is_listed, "{status}, {bookings:?}: {problems:?}");
        }
    }
}

#[test]
fn a_collective_booking_counts_only_with_the_total_of_its_payments() {
    let TestRun { ids, .. } = &create_run();
    let original = |amount| {
        format!(r#"<AmtDtls><InstdAmt><Amt Ccy="EUR">{amount}</Amt></InstdAmt></AmtDtls>"#)
    };
    for amounts in [[String::new(), String::new()], [original("0.10"), original("0.20")]] {
        for (direction, reason, total, expected) in [
            ("CRDT", "<RtrInf/>", "0.30", Returned),
            ("CRDT", "<RtrInf/>", "0.05", Conflict),
            ("DBIT", "", "0.30", Paid),
            ("DBIT", "", "0.05", Accepted),
        ] {
            let transactions = String::from_iter(ids.iter().zip(&amounts).map(|(id, amount)| {
                format!(
                    "<TxDtls><Refs><EndToEndId>{id}</EndToEndId></Refs>{amount}{reason}</TxDtls>"
                )
            }));
            let text = format!(
                r#"<BkToCstmrStmt><Ntry><Amt Ccy="EUR">{total}</Amt><CdtDbtInd>{direction}</CdtDbtInd><Sts>BOOK</Sts><NtryDtls>{transactions}</NtryDtls></Ntry></BkToCstmrStmt>"#
            );
            assert_eq!(create_run().import_file(&text, false).1.is_empty(), total == "0.30");
            assert_statuses(&[text], [expected, expected, Unanswered]);
        }
    }
}

#[test]
fn two_debits_without_a_true_reference_are_not_one() {
    let TestRun { ids, .. } = &create_run();
    let credit = create_dated_statement(false, 2, &[(Return(&ids[0], 10, "AC04"), None)]);
    let [statement, notification] = [false, true].map(|is_notification| {
        create_dated_statement(is_notification, 1, &[(Debit(&ids[0], 10), Some(7))])
    });
    for (reference, expected) in [
        ("R7", Returned),
        ("NOT PROVIDED", Conflict),
        ("N/A", Conflict),
        ("000", Conflict),
        ("-", Conflict),
    ] {
        let [first, second] = [&statement, &notification].map(|text| text.replace("R7", reference));
        assert_statuses(&[first, second, credit.clone()], [expected, Unanswered, Unanswered]);
    }
    let tables = ["", "\n"]
        .map(|end| format!("payment_id,status,booking_date\n{},paid,2026-03-01\n{end}", ids[0]));
    assert_statuses(&[&tables[..], &[credit]].concat(), [Conflict, Unanswered, Unanswered]);
}

#[test]
fn the_status_of_a_part_of_a_file_says_nothing_about_the_rest() {
    let TestRun { message_id, ids, .. } = &create_run();
    let own_id = format!("<OrgnlPmtInfId>{message_id}</OrgnlPmtInfId>");
    let other_id = "<OrgnlPmtInfId>split-1</OrgnlPmtInfId>";
    let count = "<OrgnlNbOfTxs>1</OrgnlNbOfTxs>";
    for (status, expected) in [("RJCT", Rejected), ("ACSC", Paid)] {
        let report =
            create_status_report(message_id, "PART", &[(&ids[0], &format!("{status} AC04"))]);
        let without_group = report.replace("<GrpSts>PART</GrpSts>", "");
        for (report, header) in [
            (&report, own_id.clone()),
            (&report, format!("{other_id}{count}")),
            (&without_group, other_id.into()),
            (&without_group, format!("{other_id}{count}")),
            (&without_group, format!("{own_id}{count}")),
        ] {
            let text = report.replace(&own_id, &format!("{header}<PmtInfSts>{status}</PmtInfSts>"));
            let mut run = create_run();
            run.import_file(&text, true);
            let statuses = run.list_statuses();
            assert!(
                statuses[0] == expected && statuses[1..].iter().all(|row| row.awaits_answer()),
                "{text}"
            );
        }
    }
}

#[test]
fn a_report_about_another_message_releases_nothing() {
    let TestRun { message_id, ids, .. } = &create_run();
    let transactions = [(&*ids[0], "RJCT TM01"), (&*ids[1], "ACCP")];
    for (text, is_confirmed) in [
        (create_status_report("recall-1", "PART", &transactions), false),
        (
            create_status_report(message_id, "PART", &transactions)
                .replace("pain.001.001.09", "camt.055.001.08"),
            true,
        ),
    ] {
        let mut run = create_run();
        assert!(!run.import_file(&text, is_confirmed).1.is_empty());
        assert!(!run.list_statuses()[0].is_released(), "{text}");
    }
}

#[test]
fn an_acceptance_that_may_follow_a_rejection_is_a_conflict() {
    let TestRun { message_id, ids, .. } = &create_run();
    let rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AM04")]);
    let create_report = |date, status, rows: &[_]| {
        create_status_report(message_id, status, rows).replace("2026-03-01", date)
    };
    let (acceptance, duplicate) = ((&*ids[0], "ACSP"), (&*ids[1], "RJCT AM05"));
    for (report, expected) in [
        (create_report("2026-03-01", "ACSP", &[acceptance]), [Rejected, Accepted, Accepted]),
        (create_report("2026-03-02", "ACSP", &[]), [Rejected, Accepted, Accepted]),
        (create_report("2026-03-02", "ACSP", &[acceptance]), [Conflict, Accepted, Accepted]),
        (
            create_report("2026-03-01", "PART", &[acceptance, duplicate]),
            [Conflict, Conflict, Accepted],
        ),
        (create_report("2026-03-01", "PART", &[duplicate]), [Conflict, Conflict, Accepted]),
    ] {
        assert_statuses(&[rejection.clone(), report], expected);
    }
}

#[test]
fn a_credit_that_names_only_its_file_and_a_reversed_credit_are_conflicts() {
    let TestRun { message_id, ids, .. } = &create_run();
    let debit = create_statement(false, &[BatchDebit(message_id, 60)]);
    let credit = create_statement(false, &[Return(message_id, 20, "AC04")])
        .replace("EndToEndId", "PmtInfId");
    for text in [credit, create_statement(false, &[ReversedReturn(&ids[1], 20)])] {
        assert_statuses(&[debit.clone(), text], [Paid, Conflict, Paid]);
    }
}

#[test]
fn a_table_has_no_unread_column_that_could_change_its_answer() {
    let TestRun { ids, .. } = &create_run();
    let create_table =
        |headings, cells| format!("payment_id,status,{headings}\n{},returned,{cells}\n", ids[0]);
    assert_statuses(
        &[create_table("amount,currency,name", "0.10,EUR,A")],
        [Returned, Unanswered, Unanswered],
    );
    for cells in ["0.02,EUR", "0.10,CHF"] {
        assert_unmatched(
            &create_table("Amount,currency", cells),
            "expected 0.10 EUR",
            [Conflict, Unanswered, Unanswered],
        );
    }
    for cells in ["0.10,0.02", "0.02,"] {
        let table = create_table("payout,amount", cells);
        assert_unmatched(&table, "expected 0.10 EUR", [Conflict, Unanswered, Unanswered]);
    }
    assert_statuses(&[create_table("payout,amount", "0.10,")], [Returned, Unanswered, Unanswered]);
    for heading in ["Betrag", "Remark", "Date"] {
        let error = parse_file(&create_table(heading, "2")).unwrap_err().to_string();
        assert!(error.contains(&format!("unknown column {heading:?}")), "{error}");
    }
}

#[test]
fn a_table_has_the_amounts_of_a_payment_file_in_a_currency_with_three_decimals() {
    gerdt_types::AmountFormat::for_currency("KWD").unwrap().run_scoped(|| {
        let id = &create_run().ids[0];
        let header = "payment_id,status,booking_date,payout,kept_amount";
        parse_file(&format!("{header}\n{id},partly_paid,2026-03-01,250.000,20.125\n")).unwrap();
        let text = format!("{header}\n{id},paid,2026-03-01,\"250,000\",\n");
        assert!(parse_file(&text).unwrap_err().to_string().contains("decimal mark"));
    });
}

#[test]
fn a_collective_booking_is_net_of_its_charges_and_counts_its_batch_once() {
    let TestRun { message_id, ids, .. } = &create_run();
    let create_entry = |total, direction, details: &str| {
        format!(
            r#"<BkToCstmrStmt><Ntry><Amt Ccy="EUR">{total}</Amt><CdtDbtInd>{direction}</CdtDbtInd><Sts>BOOK</Sts>{details}</Ntry></BkToCstmrStmt>"#
        )
    };
    let list_transactions = |fields: &str| {
        String::from_iter(ids.iter().map(|id| {
            format!("<TxDtls><Refs><EndToEndId>{id}</EndToEndId></Refs>{fields}</TxDtls>")
        }))
    };
    let charge = r#"<TxDtls><Amt Ccy="EUR">0.05</Amt><CdtDbtInd>DBIT</CdtDbtInd></TxDtls>"#;
    let returns = format!("<NtryDtls>{}{charge}</NtryDtls>", list_transactions("<RtrInf/>"));
    assert_statuses(&[create_entry("0.55", "CRDT", &returns)], [Returned; 3]);
    assert_statuses(&[create_entry("0.05", "CRDT", &returns)], [Conflict; 3]);
    let batch =
        format!(r#"<Btch><PmtInfId>{message_id}</PmtInfId><TtlAmt Ccy="EUR">0.60</TtlAmt></Btch>"#);
    let debits =
        format!("<NtryDtls>{batch}</NtryDtls><NtryDtls>{}</NtryDtls>", list_transactions(""));
    let mut run = create_run();
    assert_eq!(run.import_file(&create_entry("0.60", "DBIT", &debits), false), (1, vec![]));
    assert_eq!(run.list_statuses(), [Paid; 3]);
}

#[test]
fn a_second_debit_in_another_message_of_the_file_is_listed() {
    let TestRun { ids, .. } = &create_run();
    let create_debit =
        |day, reference| create_dated_statement(false, day, &[(Debit(&ids[0], 10), reference)]);
    for (day, reference, problem_count) in
        [(1, Some(1), 0), (1, None, 0), (1, Some(2), 1), (2, None, 1)]
    {
        let text = create_envelope(&[&create_debit(1, Some(1)), &create_debit(day, reference)]);
        assert_eq!(create_run().import_file(&text, false).1.len(), problem_count, "{text}");
    }
}

#[test]
fn a_later_rejection_contradicts_only_a_declaration_that_something_is_paid() {
    let TestRun { message_id, ids, .. } = &create_run();
    let rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    for (status, expected) in [("unpaid", Returned), ("reinstated", Conflict)] {
        let declaration =
            format!("payment_id,status,booking_date\n{},{status},2026-02-28\n", ids[0]);
        assert_statuses(&[declaration, rejection.clone()], [expected, Accepted, Accepted]);
    }
}

#[test]
fn a_later_status_contradicts_only_a_declaration_that_something_is_unpaid() {
    let TestRun { message_id, ids, .. } = &create_run();
    let reports = [
        create_status_report(message_id, "ACSC", &[]),
        create_status_report(message_id, "PART", &[(&ids[0], "ACCP")]),
        create_status_report(message_id, "PART", &[(&ids[0], "ACSC")]),
    ];
    for (cells, expected) in
        [("reinstated,", Paid), ("partly_paid,0.04", Conflict), ("unpaid,", Conflict)]
    {
        let declaration =
            format!("payment_id,status,kept_amount,booking_date\n{},{cells},2026-02-28\n", ids[0]);
        for report in &reports {
            let mut run = create_run();
            for text in [&declaration, report] {
                run.import_file(text, false);
            }
            assert_eq!(run.list_statuses()[0], expected, "{cells} {report}");
            run.import_file(
                &create_dated_statement(false, 1, &[(Debit(&ids[0], 10), Some(7))]),
                false,
            );
            assert_eq!(run.list_statuses()[0], Conflict, "a later debit after {cells}");
        }
    }
}

#[test]
fn a_debit_that_another_file_books_on_another_day_is_listed() {
    let TestRun { ids, message_id, .. } = &create_run();
    let create_debit = |day, reference| {
        create_dated_statement(false, day, &[(Debit(&ids[0], 10), Some(reference))])
    };
    let table = format!("payment_id,status,booking_date\n{},paid,2026-03-02\n", ids[0]);
    let confirmation = create_status_report(message_id, "PART", &[(&ids[0], "ACSC")]);
    for (first, second, problem_count) in [
        (create_debit(1, 7), create_debit(2, 8), 1),
        (create_debit(2, 8), create_debit(1, 7), 1),
        (create_debit(1, 7), create_debit(2, 7), 1),
        (create_debit(1, 7), table, 1),
        (create_debit(2, 7), create_debit(2, 8), 0),
        (confirmation, create_debit(2, 7), 0),
    ] {
        let mut run = create_run();
        assert_eq!(run.import_file(&first, false).1, [""; 0]);
        for _ in 0..2 {
            let problems = run.import_file(&second, false).1;
            assert_eq!(problems.len(), problem_count, "{first}\n{second}");
            assert!(problems.iter().all(|problem| problem.contains("another day")));
        }
        assert_eq!(run.list_statuses()[0], Paid);
    }
}

#[test]
fn a_batch_booking_that_another_file_repeats_on_another_day_is_listed() {
    let TestRun { ids, message_id, .. } = &create_run();
    let rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    let create_booking = |day, booking| create_dated_statement(false, day, &[(booking, Some(7))]);
    for (booking, day, problem_count) in [
        (BatchDebit(message_id, 50), 2, 1),
        (Debit(&ids[2], 30), 2, 1),
        (BatchDebit(message_id, 50), 1, 0),
    ] {
        let mut run = create_run();
        for text in [rejection.clone(), create_booking(1, BatchDebit(message_id, 50))] {
            assert_eq!(run.import_file(&text, false).1, [""; 0]);
        }
        let problems = run.import_file(&create_booking(day, booking), false).1;
        assert_eq!(problems.len(), problem_count, "{problems:?}");
        assert!(problems.iter().all(|problem| problem.contains("another day")));
    }
}

#[test]
fn a_new_booking_without_a_date_is_listed_if_a_declaration_overrides_it() {
    let id = &create_run().ids[0];
    let booking = format!("payment_id,status\n{id},paid\n");
    let declare_status =
        |status| format!("payment_id,status,booking_date\n{id},{status},2026-03-01\n");
    for (earlier, problem_count) in [
        (vec![declare_status("unpaid")], 1),
        (vec![declare_status("reinstated")], 0),
        (vec![declare_status("unpaid"), declare_status("reinstated").replace("-01\n", "-02\n")], 0),
        (vec![declare_status("unpaid").replace("-01\n", "-02\n"), declare_status("reinstated")], 1),
        (vec![booking.clone(), declare_status("unpaid")], 0),
    ] {
        let mut run = create_run();
        earlier.iter().for_each(|text| _ = run.import_file(text, false));
        let problems = run.import_file(&booking, false).1;
        assert_eq!(problems.len(), problem_count, "{earlier:?}");
        assert!(problems.iter().all(|problem| problem.contains("it has no date")));
    }
}

#[test]
fn a_name_or_another_reason_is_no_duplicate() {
    for reason in
        ["please double-check", "Retour J. Dubbeldam", "Doppelmayr", "account already closed"]
    {
        let texts = list_refusals(reason);
        for text in [&texts[0], &texts[3]] {
            let mut run = create_run();
            assert_eq!(run.import_file(text, false), (1, vec![]), "{text}");
            assert!(run.list_statuses()[0].is_released(), "{text}");
        }
    }
}

#[test]
fn a_debit_that_release_0_6_0_has_recorded_is_no_second_one() {
    use gerdt_types::{BankAnswer, BankReply, Hash, hash_value};
    let TestRun { ids, .. } = &create_run();
    let table = format!("payment_id,status,booking_date\n{},paid,2026-03-01\n", ids[0]);
    let statement =
        create_dated_statement(false, 1, &[(Debit(&ids[0], 10), Some(7))]).replace("R7", "N/A");
    for (text, reference) in [(table, ""), (statement, "n/a")] {
        let (mut run, booking_date) = (create_run(), Some(20_260_301));
        let source = Ok::<_, (Hash, BankAnswer, bool)>(reference);
        let hash = hash_value("bank debit", &(source, booking_date, 1u32));
        let recorded = &mut run.batch.runs[0];
        recorded.replies.push(BankReply {
            run_sequence: recorded.sequence,
            answer: BankAnswer::Paid,
            reason: None,
            booking_date,
            position_ranges: vec![(0, 1)],
            booking_ids: vec![std::array::from_fn(|index| hash.0[index])],
        });
        assert_eq!(run.import_file(&text, false), (0, vec![]), "{text}");
    }
}
