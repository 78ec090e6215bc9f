//! A bank's files against one run of 10, 20 and 30 minor units.

use crate::bank_messages::{Booking::*, *};
use gerdt_payments::{BankStatus::*, *};
use gerdt_types::*;

const CHAIN_ID: ChainId = Hash([1; 32]);

struct TestRun {
    batch: BatchHistory,
    message_id: String,
    ids: Vec<String>,
}

fn parse_file(text: &str) -> Result<BankFile, BankFileError> {
    BankFile::parse("reply".into(), text.as_bytes())
}

impl TestRun {
    fn new(amounts: &[u64]) -> Self {
        let payments = Vec::from_iter((0..).zip(amounts).map(|(job_index, &amount)| RunPayment {
            job_index,
            amount: Amount(amount),
            is_additional: false,
        }));
        let header = PaymentRun {
            name: "run".into(),
            timestamp_s: 0,
            observed_height: 0,
            is_batch_aborted: false,
            unit: None,
            chunk_count: 1,
            payments_digest: hash_run_payments(&payments),
            files: vec![RunFile {
                payment_count: amounts.len() as u32,
                accounts: Default::default(),
            }],
            needs_approval: false,
        };
        let mut batch =
            BatchHistory::new("night".into(), false, 0, [(2, 1, PaymentEntry::Run(header))]);
        batch.runs[0].payments = payments;
        let ids = batch.list_payment_ids(CHAIN_ID, 0).next().unwrap();
        Self { batch, message_id: derive_message_id(CHAIN_ID, 0, "run", 0), ids }
    }

    /// Returns the number of new entries of the log, and the problems.
    fn import_file(&mut self, text: &str, is_confirmed: bool) -> (usize, Vec<String>) {
        let files = [parse_file(text).unwrap()];
        let mut matcher = Matcher::new(CHAIN_ID, "EUR", &files, is_confirmed);
        matcher.add_batch(0, self.batch.clone());
        // The ledger may apply the entries of one list in any order.
        let lists = matcher.plan_entries().into_iter();
        let entries = Vec::from_iter(lists.flat_map(|list| list.into_iter().rev()));
        for (_, entry) in &entries {
            LogChange::Append(entry.clone()).validate().unwrap();
            let PaymentEntry::BankReplies { replies, .. } = entry else { panic!("{entry:?}") };
            self.batch.runs[0].replies.extend(replies.clone());
        }
        (entries.len(), matcher.unmatched.into_iter().map(|row| row.problem).collect())
    }

    fn list_statuses(&self) -> Vec<BankStatus> {
        self.batch.runs[0].list_bank_states().iter().map(|state| state.status).collect()
    }
}

fn mark_reversal(statement: &str) -> String {
    statement.replace("<Sts>", "<RvslInd>true</RvslInd><Sts>")
}

fn create_run() -> TestRun {
    TestRun::new(&[10, 20, 30])
}

/// Checks the statuses after `texts` in each rotation and its reverse, and that a second import adds nothing.
#[track_caller]
fn assert_statuses(texts: &[String], expected: [BankStatus; 3]) {
    let mut outcomes = Vec::new();
    for order in 0..2 * texts.len() {
        let (mut run, mut texts) = (create_run(), texts.to_vec());
        texts.rotate_left(order / 2);
        if order % 2 == 1 {
            texts.reverse();
        }
        texts.iter().for_each(|text| drop(run.import_file(text, false)));
        assert_eq!(run.list_statuses(), expected, "order {order}");
        assert!(texts.iter().all(|text| run.import_file(text, false).0 == 0), "order {order}");
        outcomes.push(format!("{:?}", run.batch.runs[0].list_bank_states()));
    }
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{outcomes:?}");
}

#[track_caller]
fn assert_unmatched(text: &str, problem: &str, expected: [BankStatus; 3]) {
    let mut run = create_run();
    let problems = run.import_file(text, false).1;
    assert!(problems.len() == 1 && problems[0].contains(problem), "{problems:?}");
    assert_eq!(run.list_statuses(), expected);
}

#[test]
fn a_status_report_answers_its_payments_and_the_rest_of_their_file() {
    let TestRun { message_id, ids, .. } = &create_run();
    for (status, transactions, expected) in [
        ("ACCP", vec![], [Accepted; 3]),
        ("ACSC", vec![], [Paid; 3]),
        ("PART", vec![(&*ids[1], "RJCT AC04")], [Accepted, Rejected, Accepted]),
        ("ACSC", vec![(&*ids[1], "RJCT AC04"), (&*ids[2], "PDNG")], [Paid, Rejected, Accepted]),
    ] {
        let text = create_status_report(message_id, status, &transactions);
        assert_eq!(create_run().import_file(&text, false), (1, vec![]), "{status}");
        assert_statuses(&[text], expected);
    }
}

#[test]
fn a_rejection_of_a_second_copy_releases_nothing() {
    let TestRun { message_id, ids, .. } = &create_run();
    for text in [
        create_status_report(message_id, "RJCT DU01", &[]),
        create_status_report(message_id, "RJCT DUPL", &[(&ids[0], "RJCT FF01")]),
        create_status_report(message_id, "PART", &[(&ids[0], "RJCT AM05")]),
    ] {
        let mut run = create_run();
        run.import_file(&text, true);
        assert_eq!(run.list_statuses(), [Accepted; 3]);
    }
    let first_copy = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    let second_copy = create_status_report(message_id, "RJCT DU01", &[]);
    assert_statuses(&[first_copy, second_copy], [Rejected, Accepted, Accepted]);
}

#[test]
fn a_release_that_may_concern_a_second_copy_needs_a_confirmation() {
    let TestRun { message_id, ids, .. } = &create_run();
    let create_rejection = |status| create_status_report(message_id, status, &[]);
    let vague_rejection =
        create_status_report(message_id, "PART", &[(&ids[0], "RJCT NARR Exists")]);
    let duplicate_return = create_statement(true, &[Return(&ids[0], 10, "AM05")]);
    let reversal =
        mark_reversal(&create_statement(true, &[Debit(&ids[0], 10)])).replace("DBIT", "CRDT");
    let original = r#"<AmtDtls><InstdAmt><Amt Ccy="EUR">0.10</Amt></InstdAmt>"#;
    let partial_return =
        create_statement(false, &[Return(&ids[0], 1, "AM09")]).replace("<AmtDtls>", original);
    for (text, before, after) in [
        (create_rejection("RJCT"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT NARR This id exists"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT FF01 Duplicate file"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT X117").replace("Cd>", "Prtry>"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT MS03 Doppeleinreichung"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT DT01"), [Unanswered; 3], [Rejected; 3]),
        (vague_rejection, [Unanswered, Accepted, Accepted], [Rejected, Accepted, Accepted]),
        (reversal, [Unanswered; 3], [Returned, Unanswered, Unanswered]),
        (partial_return, [Unanswered; 3], [Returned, Unanswered, Unanswered]),
        (duplicate_return, [Unanswered; 3], [Returned, Unanswered, Unanswered]),
    ] {
        assert_unmatched(&text, "--confirm-rejections", before);
        let mut run = create_run();
        assert_eq!(run.import_file(&text, true), (1, vec![]));
        assert_eq!(run.list_statuses(), after);
    }
}

#[test]
fn a_rejection_counts_by_itself_only_in_a_report_that_accepts_a_part_of_its_file() {
    let TestRun { message_id, ids, .. } = &create_run();
    let all = Vec::from_iter(ids.iter().map(|id| (&**id, "RJCT AM04")));
    let create_report = |status, rows: &[_]| create_status_report(message_id, status, rows);
    for (text, rejected_count) in [
        (create_report("RJCT", &all), 3),
        (create_report("PART", &all), 3),
        (create_report("RJCT FF01", &all[..1]), 3),
        (create_report("PART", &[all[0], (&ids[1], "RJCT AM05")]), 1),
        (create_report("PART", &[all[0], (&ids[1], "RJCT NARR Duplicate payment")]), 2),
        (create_report("PART", &all[..1]).replace("<GrpSts>PART</GrpSts>", ""), 1),
    ] {
        let mut run = create_run();
        let problems = run.import_file(&text, false).1;
        assert!(problems[0].contains("--confirm-rejections"), "{text}");
        assert!(!run.list_statuses().contains(&Rejected), "{text}");
        run.import_file(&text, true);
        let statuses = run.list_statuses().into_iter();
        assert_eq!(statuses.filter(|&status| status == Rejected).count(), rejected_count, "{text}");
    }
}

#[test]
fn a_booking_overrides_a_rejection_and_a_return_overrides_both() {
    let TestRun { message_id, ids, .. } = &create_run();
    for is_notification in [false, true] {
        let rejections = Vec::from_iter(ids.iter().map(|id| (&**id, "RJCT AC04")));
        let texts = [
            create_status_report(message_id, "PART", &rejections[..1]),
            create_status_report(message_id, "PART", &rejections[1..]),
            create_statement(is_notification, &[Debit(&ids[0], 10), Debit(&ids[1], 20)]),
            create_statement(is_notification, &[Return(&ids[1], 20, "AC06")]),
        ];
        assert_statuses(&texts, [Paid, Returned, Rejected]);
    }
}

#[test]
fn a_batch_booking_confirms_the_payments_that_add_up_to_it() {
    let TestRun { message_id, ids, .. } = &create_run();
    let rejection = create_status_report(message_id, "PART", &[(&ids[1], "RJCT AC04")]);
    for (totals, expected) in [
        (vec![60], [Paid; 3]),
        (vec![40], [Paid, Rejected, Paid]),
        (vec![10, 30], [Paid, Rejected, Paid]),
        (vec![30], [Accepted, Rejected, Accepted]),
        // It includes a rejected payment.
        (vec![50], [Accepted; 3]),
        (vec![70], [Accepted; 3]),
    ] {
        let bookings = Vec::from_iter(totals.iter().map(|&total| BatchDebit(message_id, total)));
        assert_statuses(&[rejection.clone(), create_statement(false, &bookings)], expected);
    }
    let net_booking = create_statement(false, &[BatchDebit(message_id, 40)]);
    assert_unmatched(&net_booking, "books 0.40 of 0.60 EUR", [Accepted; 3]);
}

#[test]
fn an_entry_that_differs_from_its_payment_is_listed_and_releases_nothing() {
    let TestRun { message_id, ids, .. } = &create_run();
    let [debit, credit] =
        [Debit(&ids[0], 10), Return(&ids[0], 10, "AC04")].map(|row| create_statement(true, &[row]));
    let whole_return = credit.replace(&ids[0], message_id).replace("EndToEndId", "MsgId");
    for (text, problem, first_status) in [
        (debit.replace(&ids[0], "invoice-7"), "no known payment", Unanswered),
        (debit.replace(&ids[0], &"0".repeat(32)), "no known payment", Unanswered),
        (debit.replace("0.10", "0.11"), "books 0.11 of 0.10", Accepted),
        (debit.replace("EUR", "CHF"), "expected 0.10 EUR", Unanswered),
        (debit.replace("DBIT", "CRDT"), "not marked as a return", Unanswered),
        (create_statement(true, &[Debit(&ids[0], 10); 2]), "twice", Paid),
        (credit.replace("0.10", "0.09"), "expected 0.10 EUR", Unanswered),
        (credit.replace("BOOK", "PDNG"), "not booked yet", Unanswered),
        (whole_return, "expected 0.60 EUR", Unanswered),
    ] {
        assert_unmatched(&text, problem, [first_status, Unanswered, Unanswered]);
    }
    let rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    assert_statuses(&[rejection, debit.replace("0.10", "0.11")], [Accepted; 3]);
}

#[test]
fn the_spelling_of_a_file_does_not_change_its_answers() {
    let TestRun { ids, .. } = &create_run();
    let text = create_statement(true, &[Debit(&ids[0], 10), Return(&ids[1], 20, "AC04")]);
    let (declaration, document) = text.split_once('\n').unwrap();
    let prefixed = document.replace('<', "<n:").replace("<n:/", "</n:").replace("xmlns", "xmlns:n");
    let reason = "<RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>";
    let code = "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>ICDT</Cd><SubFmlyCd>RRTN</SubFmlyCd></Fmly></Domn></BkTxCd>";
    for variant in [
        format!("\u{feff}{}", text.replace("><", ">\r\n  <")),
        format!("{declaration}<Envelope><AppHdr/><Body>{document}</Body></Envelope>"),
        prefixed,
        text.replace(&ids[0], &format!(" {} ", ids[0].to_uppercase())),
        text.replace("0.10", ".10000").replace("0.20", "+00.2"),
        text.replace(reason, code),
        format!(
            "Payment ID;Status;Reason;Name\n{};Paid;;A\n\n{};returned;AC04;B\n",
            ids[0], ids[1]
        ),
    ] {
        assert_eq!(create_run().import_file(&variant, false), (1, vec![]), "{variant}");
        assert_statuses(&[variant], [Paid, Returned, Unanswered]);
    }
    let utf16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(BankFile::parse("reply".into(), &utf16).unwrap().count_entries(), 2);
}

#[test]
fn a_truncated_or_foreign_file_is_refused() {
    let TestRun { message_id, ids, .. } = &create_run();
    for text in [
        create_statement(false, &[Debit(&ids[0], 10)]),
        create_status_report(message_id, "ACSC", &[(&ids[0], "RJCT AC04")]),
    ] {
        assert!((0..text.len()).all(|length| parse_file(&text[..length]).is_err()));
    }
    let nesting = "<Domn>".repeat(10_000) + &"</Domn>".repeat(10_000);
    for (text, expected) in [
        ("<Document><CstmrCdtTrfInitn/></Document>".into(), "expected a pain.002"),
        ("payment_id,status\na,lost\n".into(), "expected paid, rejected"),
        (
            format!("<BkToCstmrStmt><Ntry><BkTxCd>{nesting}</BkTxCd></Ntry></BkToCstmrStmt>"),
            "invalid Ntry",
        ),
    ] {
        let error = parse_file(&text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn scattered_answers_are_split_into_entries_that_record_each_release_last() {
    let mut run = TestRun::new(&[5; 2 * MAX_DECISION_RANGE_COUNT + 2]);
    let statuses = ["RJCT AC04", "ACSC"].into_iter().cycle();
    let transactions = Vec::from_iter(run.ids.iter().map(String::as_str).zip(statuses));
    let text = create_status_report(&run.message_id, "PART", &transactions);
    assert_eq!(run.import_file(&text, false), (4, vec![]));
    assert!(run.list_statuses().chunks(2).all(|pair| pair == [Rejected, Paid]));
    let recorded = &run.batch.runs[0];
    assert!(recorded.replies.is_sorted_by_key(|reply| reply.answer == BankAnswer::Rejected));
    assert!(recorded.is_answered() && !create_run().batch.runs[0].is_answered());
}

#[test]
fn fuzzed_files_are_refused_or_give_valid_entries_and_plain_text() {
    let TestRun { message_id, ids, .. } = &create_run();
    let texts = [
        create_status_report(
            message_id,
            "PART",
            &[(&ids[0], "RJCT AC04"), (&ids[1], "RJCT NARR why")],
        ),
        create_statement(false, &[BatchDebit(message_id, 50), Return(&ids[1], 20, "AC06")]),
        create_statement(true, &[Debit(&ids[2], 30), Debit("other", 1)]),
    ];
    gerdt_fuzz::fuzz_decoder(10_000, &texts.each_ref().map(String::as_str), |bytes| {
        let (mut run, text) = (create_run(), String::from_utf8_lossy(bytes));
        let messages = match parse_file(&text) {
            Ok(_) => run.import_file(&text, true).1,
            Err(error) => vec![error.to_string()],
        };
        assert!(!messages.concat().contains(char::is_control), "{messages:?}");
        // No mutation can invent the words that release a payment.
        let has_release = text.contains("RJCT") || text.contains("RtrInf");
        assert!(has_release || !run.list_statuses().iter().any(|status| status.is_released()));
        parse_file(&text).is_ok()
    });
}

#[test]
fn a_status_of_a_whole_file_yields_to_what_contradicts_it() {
    let TestRun { message_id, ids, .. } = &create_run();
    let create_report = |status| create_status_report(message_id, status, &[]);
    let single_rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    let listed = Vec::from_iter(ids.iter().map(|id| (&**id, "RJCT DT01")));
    assert_statuses(&[single_rejection, create_report("ACSC")], [Rejected, Paid, Paid]);
    assert_statuses(&[create_report("RJCT DT01"), create_report("ACSC")], [Paid; 3]);
    for rejection in [create_report("RJCT DT01"), create_status_report(message_id, "RJCT", &listed)]
    {
        assert_statuses(&[create_report("ACCP"), rejection.clone()], [Accepted; 3]);
        let mut run = create_run();
        run.import_file(&create_report("ACCP"), false);
        run.import_file(&rejection, true);
        assert_eq!(run.list_statuses(), [Rejected; 3]);
        run.import_file(&create_report("ACSC"), false);
        assert_eq!(run.list_statuses(), [Paid; 3]);
    }
}

#[test]
fn a_return_that_is_debited_again_releases_nothing_and_a_charge_blocks_nothing() {
    let TestRun { message_id, ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    for second_debit in [
        mark_reversal(&create_statement(false, &[debit])),
        create_statement(false, &[debit, debit]),
        format!("payment_id,status\n{},reinstated\n", ids[0]),
    ] {
        assert_statuses(
            &[create_statement(false, &[credit]), second_debit],
            [Paid, Unanswered, Unanswered],
        );
    }
    let code = "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>ICDT</Cd><SubFmlyCd>CHRG</SubFmlyCd></Fmly></Domn></BkTxCd>";
    let charge = create_statement(false, &[Debit(&ids[0], 3)]).replace("<BkTxCd/>", code);
    let rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    assert_statuses(&[rejection, charge], [Rejected, Accepted, Accepted]);
}

#[test]
fn any_answer_about_a_file_shows_that_its_cancellation_was_wrong() {
    let mut run = create_run();
    run.import_file(&create_statement(false, &[Return(&run.ids[0].clone(), 10, "AC04")]), false);
    assert!(run.batch.runs[0].is_at_bank());
    run.batch.runs[0].cancellers = Some(Vec::new());
    assert_eq!(run.list_statuses(), [Returned, Accepted, Accepted]);
}

#[test]
fn a_return_releases_a_payment_only_if_it_undoes_each_distinct_debit_of_its_day() {
    let TestRun { message_id, ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    let notify = |booking, reference| create_dated_statement(true, 1, &[(booking, reference)]);
    let statement = |bookings: &[_]| create_dated_statement(false, 1, bookings);
    let (first, returned) = (notify(debit, Some(1)), notify(credit, Some(2)));
    let unpaid = format!("payment_id,status,booking_date\n{},unpaid,2027-03-01\n", ids[0]);
    let later_debit = create_dated_statement(true, 2, &[(debit, Some(3))]);
    for (texts, expected) in [
        (vec![notify(debit, Some(3))], Paid),
        (vec![statement(&[(debit, Some(1)), (credit, Some(2))])], Returned),
        (vec![statement(&[(debit, Some(1)), (debit, Some(1))])], Paid),
        // These may be one debit or two.
        (vec![statement(&[(debit, None), (credit, None)])], Paid),
        (vec![statement(&[(debit, Some(3)), (credit, Some(4))])], Paid),
        (vec![statement(&[(debit, None), (credit, None)]), unpaid.clone()], Returned),
        (vec![unpaid, later_debit], Paid),
    ] {
        let texts = [vec![first.clone(), returned.clone()], texts].concat();
        assert_statuses(&texts, [expected, Unanswered, Unanswered]);
    }
    let batch_debit = notify(BatchDebit(message_id, 60), Some(1));
    assert_statuses(&[batch_debit.clone(), returned.clone(), first], [Returned, Paid, Paid]);
    assert_statuses(&[batch_debit, returned.clone(), notify(debit, Some(3))], [Paid; 3]);
    let parts = [(BatchDebit(message_id, 30), Some(1)), (BatchDebit(message_id, 40), Some(3))];
    assert_statuses(&[statement(&parts), returned], [Paid, Accepted, Accepted]);
}

#[test]
fn an_unpaid_declaration_covers_no_debit_after_its_date() {
    let TestRun { ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    let notify =
        |booking, day, reference| create_dated_statement(true, day, &[(booking, Some(reference))]);
    let declare = |date| format!("payment_id,status,booking_date\n{},unpaid,{date}\n", ids[0]);
    let mut texts = vec![notify(debit, 1, 1), declare("2027-03-02")];
    assert_statuses(&texts, [Returned, Unanswered, Unanswered]);
    for text in [notify(debit, 3, 2), notify(credit, 4, 3), notify(debit, 4, 4)] {
        texts.push(text);
        assert_statuses(&texts, [Paid, Unanswered, Unanswered]);
    }
    texts.push(declare("2027-03-04"));
    assert_statuses(&texts, [Returned, Unanswered, Unanswered]);
    let undated = format!("payment_id,status\n{},unpaid\n", ids[0]);
    for text in [undated, declare(""), declare("46447"), declare("2027-13-01")] {
        let error = parse_file(&text).unwrap_err().to_string();
        assert!(error.contains("booking_date"), "{error}");
    }
}

#[test]
fn a_return_that_two_files_date_differently_undoes_one_debit() {
    let TestRun { ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    for (reference, expected) in [(2, Paid), (4, Returned)] {
        let texts = [
            create_dated_statement(true, 1, &[(debit, Some(1))]),
            create_dated_statement(true, 2, &[(credit, Some(2))]),
            create_dated_statement(false, 3, &[(credit, Some(reference)), (debit, Some(3))]),
        ];
        assert_statuses(&texts, [expected, Unanswered, Unanswered]);
    }
}

#[test]
fn a_pending_debit_after_a_return_withholds_the_repayment() {
    let TestRun { ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    let notify = |booking, day| create_dated_statement(true, day, &[(booking, None)]);
    for (day, expected) in [(1, Returned), (3, Paid)] {
        let pending = notify(debit, day).replace(">BOOK<", ">PDNG<");
        let texts = [notify(debit, 1), notify(credit, 2), pending];
        assert_statuses(&texts, [expected, Unanswered, Unanswered]);
    }
}

#[test]
fn debits_with_their_own_references_are_split_into_entries_and_recorded_once() {
    let mut run = TestRun::new(&[5; MAX_DECISION_RANGE_COUNT + 2]);
    let ids = run.ids.clone();
    let debits = Vec::from_iter(ids.iter().zip(0..).map(|(id, index)| (Debit(id, 5), Some(index))));
    assert_eq!(run.import_file(&create_dated_statement(false, 1, &debits), false), (2, vec![]));
    let last_id = &ids[ids.len() - 1];
    let bookings = [debits[ids.len() - 1], (Return(last_id, 5, "AC04"), None)];
    run.import_file(&create_dated_statement(true, 1, &bookings), false);
    assert_eq!(run.list_statuses()[ids.len() - 2..], [Paid, Returned]);
    assert_eq!(run.import_file(&create_dated_statement(true, 1, &debits[1..]), false).0, 0);
}

#[test]
fn a_debit_on_a_later_day_than_its_return_counts_as_paid() {
    let TestRun { ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    let create_day = |booking, day: u8| {
        let date = match day % 2 {
            0 => format!("<DtTm>2027-03-0{day}T08:00:00+01:00</DtTm>"),
            _ => format!("<Dt>2027-03-0{day}</Dt>"),
        };
        create_statement(false, &[booking])
            .replace("</Sts>", &format!("</Sts><BookgDt>{date}</BookgDt>"))
    };
    for (bookings, expected) in [
        (vec![(debit, 1), (credit, 1)], Returned),
        (vec![(debit, 1), (credit, 2)], Returned),
        (vec![(debit, 1), (credit, 2), (debit, 2)], Paid),
        (vec![(debit, 1), (credit, 2), (debit, 3)], Paid),
        (vec![(debit, 1), (credit, 2), (debit, 3), (credit, 3)], Returned),
        (vec![(debit, 1), (credit, 2), (debit, 3), (credit, 4)], Returned),
    ] {
        let texts =
            Vec::from_iter(bookings.into_iter().map(|(booking, day)| create_day(booking, day)));
        assert_statuses(&texts, [expected, Unanswered, Unanswered]);
    }
}
