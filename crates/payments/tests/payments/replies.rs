//! A bank's files against one run of 10, 20 and 30 minor units.

use crate::{
    bank_messages::{Booking::*, *},
    model_bank::*,
};
use gerdt_payments::{BankStatus::*, *};
use gerdt_types::*;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

const CHAIN_ID: ChainId = Hash([1; 32]);

pub struct TestRun {
    pub batch: BatchHistory,
    pub message_id: String,
    pub ids: Vec<String>,
}

pub fn parse_file(text: &str) -> Result<BankFile, BankFileError> {
    BankFile::parse("reply".into(), text.as_bytes())
}

impl TestRun {
    pub fn new(amounts: &[u64]) -> Self {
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
    pub fn import_file(&mut self, text: &str, is_confirmed: bool) -> (usize, Vec<String>) {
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

    pub fn list_statuses(&self) -> Vec<BankStatus> {
        self.batch.runs[0].list_bank_states().iter().map(|state| state.status).collect()
    }
}

fn create_declaration(payment_id: &str, status: &str, date: &str) -> String {
    format!("payment_id,status,booking_date\n{payment_id},{status},{date}\n")
}

pub fn create_run() -> TestRun {
    TestRun::new(&[10, 20, 30])
}

/// Checks the statuses after `texts` in each rotation and its reverse, and that a second import adds nothing.
#[track_caller]
pub fn assert_statuses(texts: &[String], expected: [BankStatus; 3]) {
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
pub fn assert_unmatched(text: &str, problem: &str, expected: [BankStatus; 3]) {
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
    let duplicates = Vec::from_iter(ids.iter().map(|id| (&**id, "RJCT AM05")));
    for text in [
        create_status_report(message_id, "RJCT DU01", &[]),
        create_status_report(message_id, "RJCT DUPL", &[(&ids[0], "RJCT FF01")]),
        create_status_report(message_id, "PART", &duplicates),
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
fn a_rejection_that_may_concern_a_second_copy_needs_a_confirmation() {
    let TestRun { message_id, ids, .. } = &create_run();
    let create_rejection = |status| create_status_report(message_id, status, &[]);
    let vague_rejection =
        create_status_report(message_id, "PART", &[(&ids[0], "RJCT NARR Exists")]);
    for (text, before, after) in [
        (create_rejection("RJCT"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT NARR This id exists"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT FF01 Duplicate file"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT X117").replace("Cd>", "Prtry>"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT MS03 Doppeleinreichung"), [Unanswered; 3], [Rejected; 3]),
        (create_rejection("RJCT DT01"), [Unanswered; 3], [Rejected; 3]),
        (vague_rejection, [Conflict, Accepted, Accepted], [Rejected, Accepted, Accepted]),
    ] {
        assert_unmatched(&text, "--confirm-rejections", before);
        let mut run = create_run();
        assert_eq!(run.import_file(&text, true), (1, vec![]));
        assert_eq!(run.list_statuses(), after);
    }
}

#[test]
fn a_credit_that_is_no_full_return_is_a_conflict_that_only_a_declaration_ends() {
    let TestRun { ids, .. } = &create_run();
    let create_credit = |booking| create_dated_statement(false, 2, &[(booking, None)]);
    let original = r#"<AmtDtls><InstdAmt><Amt Ccy="EUR">0.10</Amt></InstdAmt>"#;
    let partial_return = create_credit(Return(&ids[0], 9, "AC04"));
    for (text, problem) in [
        (create_credit(Return(&ids[0], 10, "AM05")), "returns a duplicate"),
        (create_credit(ReversedDebit(&ids[0], 10)), "not marked as a return"),
        (create_credit(Debit(&ids[0], 10)).replace("DBIT", "CRDT"), "not marked as a return"),
        (partial_return.replace("<AmtDtls>", original), "expected 0.10 EUR"),
        (partial_return, "expected 0.10 EUR"),
    ] {
        assert_unmatched(&text, problem, [Conflict, Unanswered, Unanswered]);
        let mut run = create_run();
        run.import_file(&text, true);
        assert_eq!(run.list_statuses()[0], Conflict);
        for (status, expected) in [("unpaid", Returned), ("reinstated", Paid)] {
            let texts = [text.clone(), create_declaration(&ids[0], status, "2026-03-02")];
            assert_statuses(&texts, [expected, Unanswered, Unanswered]);
        }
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
fn a_debit_contradicts_a_rejection_unless_it_is_returned() {
    let TestRun { message_id, ids, .. } = &create_run();
    let debits = [(Debit(&ids[0], 10), None), (Debit(&ids[1], 20), None)];
    for is_notification in [false, true] {
        let rejections = Vec::from_iter(ids.iter().map(|id| (&**id, "RJCT AC04")));
        let texts = [
            create_status_report(message_id, "PART", &rejections[..1]),
            create_status_report(message_id, "PART", &rejections[1..]),
            create_dated_statement(is_notification, 1, &debits),
            create_dated_statement(is_notification, 2, &[(Return(&ids[1], 20, "AC06"), None)]),
        ];
        assert_statuses(&texts, [Conflict, Returned, Rejected]);
    }
}

#[test]
fn a_batch_booking_confirms_the_payments_that_add_up_to_it() {
    let TestRun { message_id, ids, .. } = &create_run();
    let rejection = create_status_report(message_id, "PART", &[(&ids[1], "RJCT AC04")]);
    for (totals, expected) in [
        (vec![60], [Paid, Conflict, Paid]),
        (vec![40], [Paid, Rejected, Paid]),
        (vec![10, 30], [Paid, Rejected, Paid]),
        // These may include the rejected payment.
        (vec![30], [Accepted, Conflict, Accepted]),
        (vec![50], [Accepted, Conflict, Accepted]),
        (vec![70], [Accepted, Conflict, Accepted]),
    ] {
        let bookings = Vec::from_iter(totals.iter().map(|&total| BatchDebit(message_id, total)));
        assert_statuses(&[rejection.clone(), create_statement(false, &bookings)], expected);
    }
    let net_booking = create_statement(false, &[BatchDebit(message_id, 40)]);
    assert_unmatched(&net_booking, "books 0.40 of 0.60 EUR", [Accepted; 3]);
    let mut run = create_run();
    run.import_file(&net_booking, false);
    assert!(run.batch.runs[0].may_be_open());
    let gross_total = r#"<TtlAmt Ccy="EUR">0.60</TtlAmt></Btch>"#;
    assert_statuses(&[net_booking.replace("</Btch>", gross_total)], [Accepted; 3]);
    let vague_rejection = create_status_report(message_id, "PART", &[(&ids[1], "RJCT MS03")]);
    assert_statuses(&[vague_rejection, net_booking], [Paid, Conflict, Paid]);
}

#[test]
fn a_batch_booking_includes_a_rejected_payment_that_is_credited() {
    let TestRun { message_id, ids, .. } = &create_run();
    for (credit, expected) in
        [(Return(&ids[1], 20, "AC04"), Returned), (ReversedDebit(&ids[1], 20), Conflict)]
    {
        let texts = [
            create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC01")]),
            create_dated_statement(false, 1, &[(BatchDebit(message_id, 50), None)]),
            create_status_report(message_id, "PART", &[(&ids[1], "RJCT AC04")]),
            create_dated_statement(false, 2, &[(credit, None)]),
        ];
        assert_statuses(&texts, [Rejected, expected, Paid]);
    }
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
        (debit.replace("EUR", "CHF"), "expected 0.10 EUR", Accepted),
        (create_statement(true, &[Debit(&ids[0], 10); 2]), "twice", Paid),
        (credit.replace("BOOK", "PDNG"), "not booked yet", Unanswered),
        (whole_return, "expected 0.60 EUR", Conflict),
    ] {
        assert_unmatched(&text, problem, [first_status, Unanswered, Unanswered]);
    }
    let rejection = create_status_report(message_id, "PART", &[(&ids[0], "RJCT AC04")]);
    let pending = create_statement(true, &[PendingDebit(&ids[0], 10)]);
    for debit in [debit.replace("0.10", "0.11"), debit.replace("EUR", "CHF"), pending] {
        assert_statuses(&[rejection.clone(), debit], [Conflict, Accepted, Accepted]);
    }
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
    assert!(!recorded.may_be_open() && create_run().batch.runs[0].may_be_open());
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
        assert_eq!(run.list_statuses(), [Conflict; 3]);
    }
}

#[test]
fn a_return_that_is_debited_again_releases_nothing_and_a_charge_blocks_nothing() {
    let TestRun { message_id, ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    let credit = create_dated_statement(false, 2, &[(credit, None)]);
    for debits in [&[(ReversedReturn(&ids[0], 10), None)][..], &[(debit, None); 2]] {
        let texts = [credit.clone(), create_dated_statement(false, 1, debits)];
        assert_statuses(&texts, [Conflict, Unanswered, Unanswered]);
    }
    let charge = create_statement(false, &[Charge(&ids[0], 3)]);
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
fn a_return_releases_a_payment_only_if_all_its_debits_are_one_of_an_earlier_day() {
    let TestRun { message_id, ids, .. } = &create_run();
    let (debit, credit) = (Debit(&ids[0], 10), Return(&ids[0], 10, "AC04"));
    let (pending, batch) = (PendingDebit(&ids[0], 10), BatchDebit(message_id, 60));
    for (bookings, expected) in [
        (vec![], Returned),
        (vec![(debit, 1, None)], Returned),
        (vec![(debit, 1, Some(1)), (debit, 1, Some(1)), (pending, 1, Some(1))], Returned),
        (vec![(batch, 1, Some(1)), (debit, 1, Some(1))], Returned),
        (vec![(debit, 1, Some(1)), (credit, 3, Some(2))], Returned),
        // Another debit may precede the return, in a booking that names no payment.
        (vec![(debit, 2, Some(1))], Conflict),
        (vec![(debit, 1, Some(1)), (debit, 1, Some(3))], Conflict),
        (vec![(debit, 1, None), (debit, 1, None)], Conflict),
        (vec![(batch, 1, Some(1)), (debit, 1, Some(3))], Conflict),
        (vec![(debit, 1, Some(1)), (debit, 2, Some(1))], Conflict),
        (vec![(debit, 1, Some(1)), (pending, 2, Some(3))], Conflict),
        (vec![(debit, 1, Some(1)), (pending, 3, None)], Conflict),
        (vec![(debit, 1, Some(1)), (debit, 3, Some(3)), (credit, 3, Some(4))], Conflict),
        (vec![(debit, 3, Some(3)), (credit, 4, Some(4))], Conflict),
    ] {
        let bookings = [(credit, 2, Some(2))].into_iter().chain(bookings).enumerate();
        let texts = Vec::from_iter(bookings.map(|(index, (booking, day, reference))| {
            create_dated_statement(index % 2 == 0, day, &[(booking, reference)])
        }));
        let has_batch = texts.concat().contains(message_id);
        let others = if has_batch { Paid } else { Unanswered };
        assert_statuses(&texts, [expected, others, others]);
    }
}

#[test]
fn a_booking_has_its_booking_date_or_else_its_value_date() {
    let TestRun { ids, .. } = &create_run();
    let debit = create_dated_statement(false, 1, &[(Debit(&ids[0], 10), None)]);
    let credit = create_dated_statement(false, 2, &[(Return(&ids[0], 10, "AC04"), None)]);
    let time = "<BookgDt><DtTm>2026-03-01T08:00:00+01:00</DtTm>";
    let create_table = |status, date| create_declaration(&ids[0], status, date);
    for (texts, expected) in [
        ([debit.replace("<BookgDt><Dt>2026-03-01</Dt>", time), credit.clone()], Returned),
        ([debit.replace("BookgDt", "ValDt"), credit.clone()], Returned),
        ([debit.replace("BookgDt", "Other"), credit.clone()], Conflict),
        ([debit.clone(), credit.replace("BookgDt", "Other")], Conflict),
        ([debit.clone(), create_table("returned", "")], Conflict),
        ([debit, create_table("returned", "2026-03-02")], Returned),
        ([create_table("paid", ""), create_table("returned", "")], Returned),
        ([create_table("paid", "2026-03-03"), create_table("returned", "2026-03-02")], Conflict),
    ] {
        assert_statuses(&texts, [expected, Unanswered, Unanswered]);
    }
}

#[test]
fn a_total_that_hides_a_second_debit_releases_no_return() {
    let TestRun { message_id, ids, .. } = &create_run();
    let parts = [(BatchDebit(message_id, 40), Some(1)), (BatchDebit(message_id, 10), Some(2))];
    let texts = [
        create_status_report(message_id, "PART", &[(&ids[1], "RJCT AC04")]),
        create_dated_statement(false, 1, &parts),
        create_dated_statement(false, 2, &[(Return(&ids[0], 10, "AC04"), Some(3))]),
    ];
    assert_statuses(&texts, [Conflict, Conflict, Accepted]);
}

#[test]
fn the_latest_declaration_decides_until_a_later_booking() {
    let TestRun { ids, .. } = &create_run();
    let notify = |booking, day| create_dated_statement(true, day, &[(booking, None)]);
    let declare = |status, date| create_declaration(&ids[0], status, date);
    let mut texts = Vec::new();
    for (text, expected) in [
        (notify(Debit(&ids[0], 10), 1), Paid),
        (declare("unpaid", "2026-03-02"), Returned),
        (notify(ReversedReturn(&ids[0], 10), 3), Conflict),
        (declare("reinstated", "2026-03-03"), Paid),
        (declare("unpaid", "2026-03-03"), Paid),
        (notify(Return(&ids[0], 10, "AC04"), 4), Conflict),
        (declare("unpaid", "2026-03-04"), Returned),
    ] {
        texts.push(text);
        assert_statuses(&texts, [expected, Unanswered, Unanswered]);
    }
    let undated = format!("payment_id,status\n{},reinstated\n", ids[0]);
    for text in ["", "46447", "2027-13-01", "2927-03-01"]
        .map(|date| declare("unpaid", date))
        .iter()
        .chain([&undated])
    {
        let error = parse_file(text).unwrap_err().to_string();
        assert!(error.contains("booking_date"), "{error}");
    }
}

#[test]
fn a_partly_paid_declaration_counts_its_kept_amount_until_a_later_booking() {
    let mut run = create_run();
    let id = &run.ids[0].clone();
    let declare = |row| format!("payment_id,status,booking_date,kept_amount\n{id},{row}\n");
    for (text, problem_count, expected) in [
        (declare("partly_paid,2026-03-01,0.11"), 1, 10),
        (declare("partly_paid,2026-03-01,0.07"), 0, 7),
        (declare("partly_paid,2026-03-01,0.06"), 0, 7),
        (declare("partly_paid,2026-03-02,0.06"), 0, 6),
        (create_dated_statement(false, 3, &[(Debit(id, 4), None)]), 1, 10),
        (declare("partly_paid,2026-03-03,0"), 0, 0),
    ] {
        assert_eq!(run.import_file(&text, false).1.len(), problem_count, "{text}");
        let state = run.batch.runs[0].list_bank_states()[0];
        assert_eq!(state.compute_instructed(Amount(10)), Amount(expected), "{text}");
    }
    for row in [
        "partly_paid,2026-03-01,",
        "partly_paid,,0.01",
        "unpaid,2026-03-01,0.01",
        "partly_paid,2026-03-01,-1",
    ] {
        assert!(parse_file(&declare(row)).is_err(), "{row}");
    }
}

#[test]
fn a_run_may_release_only_the_position_that_is_declared_unpaid() {
    let mut run = create_run();
    run.import_file(&create_declaration(&run.ids[1], "unpaid", "2026-03-01"), false);
    let flags = [0, 1, 2].map(|position| run.batch.runs[0].may_release([position].into()));
    assert_eq!(flags, [false, true, false]);
}

#[test]
fn a_paid_status_after_a_declaration_is_a_conflict() {
    let TestRun { message_id, ids, .. } = &create_run();
    for (report, others) in [
        (create_status_report(message_id, "PART", &[(&ids[0], "ACSC")]), Accepted),
        (create_status_report(message_id, "ACSC", &[]), Paid),
    ] {
        for (date, expected) in [("2026-02-28", Conflict), ("2026-03-01", Returned)] {
            let texts = [report.clone(), create_declaration(&ids[0], "unpaid", date)];
            assert_statuses(&texts, [expected, others, others]);
        }
    }
}

#[test]
fn debits_with_their_own_references_are_split_into_entries_and_recorded_once() {
    let mut run = TestRun::new(&[5; MAX_DECISION_RANGE_COUNT + 2]);
    let ids = run.ids.clone();
    let debits = Vec::from_iter(ids.iter().zip(0..).map(|(id, index)| (Debit(id, 5), Some(index))));
    assert_eq!(run.import_file(&create_dated_statement(false, 1, &debits), false), (2, vec![]));
    run.import_file(&create_dated_statement(true, 1, &debits[ids.len() - 1..]), false);
    let credit = (Return(&ids[ids.len() - 1], 5, "AC04"), None);
    run.import_file(&create_dated_statement(true, 2, &[credit]), false);
    assert_eq!(run.list_statuses()[ids.len() - 2..], [Paid, Returned]);
    assert_eq!(run.import_file(&create_dated_statement(true, 1, &debits[1..]), false).0, 0);
}

#[test]
fn each_status_is_what_the_model_bank_has_done_or_a_conflict_that_a_declaration_ends() {
    for seed in 0..500 {
        let (rng, mut bank) = (&mut StdRng::seed_from_u64(seed), ModelBank::default());
        let amounts =
            Vec::from_iter((0..rng.random_range(1..8)).map(|_| rng.random_range(1..4) * 10));
        let TestRun { message_id, ids, .. } = &TestRun::new(&amounts);
        let transfers = Vec::from_iter(ids.iter().zip(&amounts).map(|(id, &amount)| Transfer {
            key: (0, 0),
            amount,
            payment_id: id.clone(),
        }));
        bank.execute_file(rng, message_id, &transfers, 0);
        let [mut run, repeated_run, packaged_run] =
            [(1, 1), (2, 1), (1, 4)].map(|(copy_count, envelope_size)| {
                let mut run = TestRun::new(&amounts);
                let mut texts =
                    Vec::from_iter(bank.messages.iter().map(String::as_str)).repeat(copy_count);
                texts.shuffle(rng);
                let is_confirmed = |text: &str| bank.confirmed_messages.contains(text);
                let groups =
                    texts.chunk_by(|left, right| is_confirmed(left) == is_confirmed(right));
                for texts in groups.flat_map(|group| group.chunks(envelope_size)) {
                    run.import_file(&create_envelope(texts), is_confirmed(texts[0]));
                }
                run
            });
        let states = run.batch.runs[0].list_bank_states();
        for other_run in [repeated_run, packaged_run] {
            assert_eq!(states, other_run.batch.runs[0].list_bank_states(), "seed {seed}");
        }
        let rows = ids.iter().zip(run.list_statuses()).filter(|row| row.1 == Conflict);
        let conflicts = Vec::from_iter(rows.map(|row| row.0));
        if !conflicts.is_empty() {
            run.import_file(&bank.declare_conflicts(conflicts.into_iter()), false);
        }
        for (id, status) in ids.iter().zip(run.list_statuses()) {
            let is_right = if bank.outcomes[id] { status == Paid } else { status.is_released() };
            assert!(is_right, "seed {seed}: {id} is {status}");
        }
    }
}
