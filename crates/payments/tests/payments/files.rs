//! Bank details and payment files.

use gerdt_payments::{
    BankDetails, Notice, Payment, PaymentExport, PaymentFile, PaymentFormat, PaymentState,
    ProvenRun, Reconciler, RunOrigin, RunStage, RunState,
};
use gerdt_types::{AccountDigests, Amount, MAX_RUN_TIMESTAMP_S, limits::MAX_NAME_BYTES};

const BANK_DETAILS: &str = "Beneficiary;Name;IBAN;BIC
a;Müller & <Söhne>, KG;de89 3704 0044 0532 0130 00;cobadeffxxx
b;Acme;GB82WEST12345698765432;
";

fn create_export(timestamp_s: u64) -> PaymentExport {
    let rows = [("j1".to_owned(), "a", 123_450), ("j".repeat(MAX_NAME_BYTES), "b", 7)];
    let payments = rows.map(|(job_id, beneficiary, payout)| Payment {
        bank_reason: None,
        bank_status: None,
        over_limit: Amount::ZERO,
        job_id,
        beneficiary: beneficiary.into(),
        payout: Amount(payout),
        state: PaymentState::Exported,
        paid_in_batch: None,
        run_id: Some("am".into()),
        payment_id: beneficiary.repeat(32),
        instructed: Amount(payout),
        due: Amount::ZERO,
        recoverable: Amount::ZERO,
        payer: None,
        executions: None,
        question: None,
        equal_batch_ids: Vec::new(),
        open_reason: None,
        is_open: false,
    });
    PaymentExport {
        run_id: "am".into(),
        timestamp_s,
        message_id: "c".repeat(32),
        currency: "EUR".into(),
        payments: payments.into(),
    }
}

/// Returns the CSV and XML files. Without a `debtor` they have no bank details.
fn write_files(export: &PaymentExport, debtor: Option<&str>) -> std::io::Result<[String; 2]> {
    let details = BankDetails::from_csv(BANK_DETAILS.as_bytes()).unwrap();
    let debtor = debtor.map(|reference| details.get_account(reference).unwrap());
    let file = PaymentFile {
        export,
        bank_details: debtor.and(Some(&details)),
        debtor,
        execution_date: None,
        notice: None,
    };
    let csv = file.render_bytes(PaymentFormat::Csv)?;
    let xml = file.render_bytes(PaymentFormat::Pain001)?;
    Ok([csv, xml].map(|bytes| String::from_utf8(bytes).unwrap()))
}

#[test]
fn files_have_exact_totals_and_escaped_names() {
    let [csv, xml] = write_files(&create_export(1_800_000_000), Some("b")).unwrap();
    let expected = format!(
        "j1,a,1234.50,EUR,am,{},\"Müller & <Söhne>, KG\",DE89370400440532013000,COBADEFFXXX",
        "a".repeat(32)
    );
    assert_eq!(csv.lines().nth(1), Some(&*expected));
    for (text, expected_count) in [
        ("<NbOfTxs>2<", 2),
        ("<CtrlSum>1234.57<", 2),
        ("<InstdAmt Ccy=\"EUR\">0.07<", 1),
        ("<CreDtTm>2027-01-15T08:00:00Z<", 1),
        ("<Dt>2027-01-15<", 1),
        ("<Nm>Muller + .Sohne., KG<", 1),
        ("<Cd>SEPA<", 1),
        ("<ChrgBr>SLEV<", 1),
    ] {
        assert_eq!(xml.matches(text).count(), expected_count, "{text}");
    }
}

const PARTIES: &str = "\
beneficiary,name,iban,bic,address_street,address_postcode,address_town,address_country,comment
a,Łódź Ελλάς София,PL61109010140000071219812874,,Piotrkowska 1,90-001,Łódź,pl,
long,Cooperative Association of Riverside Orchard and Vineyard Growers of Lower Valley,NL91ABNA0417164300,,,,,,
kanji,山田,NL91ABNA0417164300,,,,,,
qr,Q,CH4431999123000889012,,,,,,
pk,P,PK36SCBL0000001123456702,SCBLPKKX,,,Karachi,PK,
hn,H,HN88CABF00000000000250005469,,,,,,
";

/// Returns a run that pays `beneficiaries`.
fn create_run(beneficiaries: [&str; 2]) -> PaymentExport {
    let mut export = create_export(1_800_000_000);
    for (payment, beneficiary) in export.payments.iter_mut().zip(beneficiaries) {
        payment.beneficiary = beneficiary.into();
    }
    export
}

/// Validates `export` and returns its pain.001 file, with the accounts of [`PARTIES`].
fn write_validated(
    export: &PaymentExport,
    is_recorded: bool,
    notice: Option<Notice>,
) -> Result<String, String> {
    let details = BankDetails::from_csv(PARTIES.as_bytes()).unwrap();
    let (bank_details, debtor) = (Some(&details), details.get_account("a").ok());
    let file = PaymentFile { export, bank_details, debtor, execution_date: None, notice };
    let stage = if is_recorded { RunStage::Recorded } else { RunStage::Planned };
    file.validate_payments(PaymentFormat::Pain001, stage).map_err(|error| error.to_string())?;
    Ok(String::from_utf8(file.render_bytes(PaymentFormat::Pain001).unwrap()).unwrap())
}

#[test]
fn texts_follow_the_scheme_and_reconcile_with_the_bank_details() {
    let mut export = create_run(["a", "long"]);
    export.payments[0].job_id = "Überflutung_1*".into();
    let xml = write_validated(&export, false, Some(Notice::TestNetwork)).unwrap();
    for expected in [
        "<Nm>Lodz Ellas Sofiya<",
        "<Nm>Cooperative Association of Riverside Orchard and Vineyard Growers of L<",
        "<TwnNm>Lodz<",
        "<Ctry>PL<",
        "<Ustrd>Uberflutung-1.<",
        "<Nm>TEST NETWORK - DO NOT PAY<",
    ] {
        assert!(xml.contains(expected), "{expected} in {xml}");
    }
    let details = BankDetails::from_csv(PARTIES.as_bytes()).unwrap();
    let audit = Audit {
        is_test_network: true,
        ..Audit::new(&export, RunOrigin::Version4, Some((&details, "a")))
    };
    let reconcile_text = |text: &str| audit.reconcile_file(text);
    reconcile_text(&xml).unwrap();
    assert!(reconcile_text(&xml.replace(">Lodz<", ">Lyon<")).unwrap_err().contains("differs"));
    let preview = write_validated(&export, false, Some(Notice::Preview)).unwrap();
    assert!(
        !preview.contains("<DbtrAcct>\n    <Id>\n     <IBAN>")
            && xml.contains("<DbtrAcct>\n    <Id>\n     <IBAN>")
    );
    assert!(reconcile_text(&preview).unwrap_err().contains("preview"));
}

#[test]
fn a_csv_file_reconciles_only_as_the_export_writes_it() {
    let (export, notice) = (&create_export(0), Some(Notice::TestNetwork));
    let mut audit = Audit {
        is_test_network: true,
        ..Audit::new(export, RunOrigin::Log(AccountDigests::default(), RunState::Recorded), None)
    };
    let file =
        PaymentFile { export, bank_details: None, debtor: None, execution_date: None, notice };
    let text = String::from_utf8(file.render_bytes(PaymentFormat::Csv).unwrap()).unwrap();
    let is_accepted = |text: &str, audit: &Audit| audit.reconcile_file(text).is_ok();
    assert!(is_accepted(&text, &audit));
    let [unmarked_csv, unmarked_xml] = write_files(export, None).unwrap();
    for edited in [
        &text.replacen("TEST NETWORK - DO NOT PAY", "\"\npay me\"", 1),
        &text.replacen(",,,,", ",Other Ltd,,COBADEFFXXX,", 1),
        &text.replace("TEST NETWORK - DO NOT PAY", ""),
        &unmarked_csv,
        &unmarked_xml,
    ] {
        assert!(!is_accepted(edited, &audit), "{edited}");
    }
    audit.run.origin = RunOrigin::Version3;
    assert!(is_accepted(&unmarked_csv, &audit) && is_accepted(&text, &audit));
    audit.is_test_network = false;
    assert!(!is_accepted(&text, &audit));
}

#[test]
fn pain001_of_release_0_3_0_reconciles() {
    let export = create_export(1_800_000_000);
    let [_, xml] = write_files(&export, Some("b")).unwrap();
    let tags = ["PmtTpInf>", "SvcLvl>", "<Cd>", "<ChrgBr>"];
    let lines = xml.split_inclusive('\n').filter(|line| !tags.iter().any(|tag| line.contains(tag)));
    let xml = String::from_iter(lines).replace("Muller + .Sohne.", "Müller &amp; &lt;Söhne&gt;");
    let details = BankDetails::from_csv(BANK_DETAILS.as_bytes()).unwrap();
    // That release wrote no file of a later run.
    Audit::new(&export, RunOrigin::Version4, Some((&details, "b")))
        .reconcile_file(&xml)
        .unwrap_err();
    Audit::new(&export, RunOrigin::Version3, Some((&details, "b"))).reconcile_file(&xml).unwrap();
}

#[test]
fn a_file_reconciles_only_if_every_account_in_it_is_checked() {
    let (export, details) =
        (&create_export(1_800_000_000), BankDetails::from_csv(BANK_DETAILS.as_bytes()).unwrap());
    let (bank_details, debtor) = (Some(&details), details.get_account("b").ok());
    let file = PaymentFile { export, bank_details, debtor, execution_date: None, notice: None };
    let logged = RunOrigin::Log(
        file.compute_account_digests(PaymentFormat::Pain001).unwrap(),
        RunState::Recorded,
    );
    let ([csv, xml], [_, other_payer]) =
        (write_files(export, Some("b")).unwrap(), write_files(export, Some("a")).unwrap());
    let replace_iban =
        |text: &str| text.replace("DE89370400440532013000", "DE02120300000000202051");
    let (unbound, old) =
        (RunOrigin::Log(AccountDigests::default(), RunState::Recorded), RunOrigin::Version4);
    for (origin, has_details, debtor, text, expected) in [
        (logged, false, None, &csv, ""),
        (logged, false, None, &xml, ""),
        (logged, false, None, &replace_iban(&csv), "other accounts"),
        (logged, false, None, &replace_iban(&xml), "other accounts"),
        (logged, true, None, &other_payer, "other accounts"),
        (logged, true, Some("a"), &xml, "paying account"),
        (unbound, true, Some("b"), &xml, "records no such accounts"),
        (old, false, None, &csv, "pass --bank-details"),
        (old, false, None, &xml, "pass --bank-details"),
        (old, true, None, &csv, ""),
        (old, true, None, &xml, "pass --debtor"),
        (old, true, Some("b"), &xml, ""),
        (old, true, Some("b"), &other_payer, "paying account"),
    ] {
        let audit = Audit {
            bank_details: has_details.then_some(&details),
            debtor,
            ..Audit::new(export, origin, None)
        };
        let error = audit.reconcile_file(text).err().unwrap_or_default();
        assert!(
            error.contains(expected) && error.is_empty() == expected.is_empty(),
            "expected {expected:?}: {error}"
        );
    }
}

#[test]
fn payments_that_a_bank_would_reject_are_named() {
    for (beneficiary, expected) in [
        ("absent", "no row"),
        ("kanji", "Latin letters"),
        ("qr", "QR-IBAN"),
        ("hn", "needs a bic"),
        ("pk", "a run of its own"),
    ] {
        let error = write_validated(&create_run([beneficiary, "a"]), false, None).unwrap_err();
        let prefix = format!(
            "1 payment(s) cannot be in this file:\n  job \"j1\", beneficiary {beneficiary:?}"
        );
        assert!(error.starts_with(&prefix) && error.contains(expected), "{error}");
    }
    let mut export = create_run(["a", "a"]);
    export.payments[0].payout = Amount(99_999_999_999);
    assert!(write_validated(&export, false, None).unwrap().contains(">SEPA<"));
    export.payments[0].payout += Amount(1);
    assert!(write_validated(&export, false, None).unwrap_err().contains("999999999.99"));
}

#[test]
fn only_a_file_of_sepa_transfers_has_the_service_level() {
    let mut dollars = create_run(["a", "a"]);
    dollars.currency = "USD".into();
    for (export, is_recorded) in
        [(dollars, false), (create_run(["pk", "pk"]), false), (create_run(["pk", "a"]), true)]
    {
        let xml = write_validated(&export, is_recorded, None).unwrap();
        assert!(!xml.contains("SEPA") && xml.contains("<ChrgBr>SHAR<"), "{xml}");
    }
}

#[test]
fn runs_that_the_schema_cannot_express_are_errors() {
    let mut export = create_export(0);
    export.payments[0].payout = Amount(10u64.pow(18));
    assert!(write_files(&export, None).unwrap_err().to_string().contains("18 digits"));
    export.payments.clear();
    assert!(write_files(&export, None).unwrap_err().to_string().contains("no payment"));
}

#[test]
fn invalid_bank_details_are_named_by_line_and_column() {
    for (row, expected) in [
        ("c;C;DE88370400440532013000;", "line 4, column 3 (iban)"),
        ("c;C;BE41539007547035;", "line 4, column 3 (iban)"),
        ("c;C;DE89370400440532013000;COBA12FF", "line 4, column 4 (bic)"),
        ("c;\"C;=1\";DE89370400440532013000;", "line 4, column 2 (name)"),
        ("c;#N/A;DE89370400440532013000;", "line 4, column 2 (name)"),
        ("c;=cmd();DE89370400440532013000;", "line 4, column 2 (name)"),
        ("a;C;DE89370400440532013000;", "line 4, column 1 (beneficiary)"),
    ] {
        let error = BankDetails::from_csv(format!("{BANK_DETAILS}{row}").as_bytes()).unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
}

#[test]
#[ignore = "needs python3 with sepaxml, which ships the ISO 20022 schema"]
fn pain001_conforms_to_the_schema() {
    let is_valid = |xml: &str| {
        let script = "import os, sys; from sepaxml.validation import try_valid_xml; \
                      try_valid_xml(os.fsencode(sys.argv[1]), 'pain.001.001.09')";
        let output =
            std::process::Command::new("python3").args(["-c", script, xml]).output().unwrap();
        println!("{}", String::from_utf8_lossy(&output.stderr));
        output.status.success()
    };
    for (debtor, timestamp_s) in
        [(None, 0), (Some("a"), 1_800_000_000), (Some("b"), MAX_RUN_TIMESTAMP_S)]
    {
        let [_, xml] = write_files(&create_export(timestamp_s), debtor).unwrap();
        assert!(is_valid(&xml));
        assert!(!is_valid(&xml.replace("<MsgId>", "<MsgId>1234")), "36 characters must fail");
    }
    for (beneficiary, notice) in [("long", Notice::TestNetwork), ("pk", Notice::Preview)] {
        assert!(is_valid(
            &write_validated(&create_run([beneficiary; 2]), false, Some(notice)).unwrap()
        ));
    }
}

#[test]
fn fuzzed_bank_details_are_refused_or_plain_text() {
    gerdt_fuzz::fuzz_decoder(10_000, &[BANK_DETAILS], |bytes| {
        let result = BankDetails::from_csv(bytes);
        let text = match result.as_ref().map(|details| details.get_account("a")) {
            Ok(Ok(account)) => account.name.clone(),
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        assert!(!text.contains(char::is_control) && !text.starts_with('='), "{text:?}");
        result.is_ok()
    });
}

/// The check of a batch that has one run.
struct Audit<'a> {
    run: ProvenRun,
    is_test_network: bool,
    bank_details: Option<&'a BankDetails>,
    debtor: Option<&'a str>,
}

impl<'a> Audit<'a> {
    fn new(
        export: &PaymentExport,
        origin: RunOrigin,
        accounts: Option<(&'a BankDetails, &'a str)>,
    ) -> Self {
        let (bank_details, debtor) = accounts.unzip();
        Self {
            run: ProvenRun { export: export.clone(), origin, is_released: false },
            is_test_network: false,
            bank_details,
            debtor,
        }
    }

    fn reconcile_file(&self, text: &str) -> Result<(), String> {
        let Self { is_test_network, bank_details, .. } = *self;
        let debtor =
            self.debtor.map(|reference| bank_details.unwrap().get_account(reference).unwrap());
        let (runs, reconciled_message_ids) = (std::slice::from_ref(&self.run), Default::default());
        let mut reconciler =
            Reconciler { runs, is_test_network, bank_details, debtor, reconciled_message_ids };
        reconciler.reconcile_file(text).map(drop).map_err(|error| error.to_string())
    }
}

#[test]
fn fuzzed_payment_files_are_refused_or_keep_their_amounts_and_accounts() {
    let details = BankDetails::from_csv(BANK_DETAILS.as_bytes()).unwrap();
    let export = &create_export(1_800_000_000);
    let (bank_details, debtor) = (Some(&details), details.get_account("b").ok());
    let file = PaymentFile { export, bank_details, debtor, execution_date: None, notice: None };
    let origin = RunOrigin::Log(
        file.compute_account_digests(PaymentFormat::Pain001).unwrap(),
        RunState::Recorded,
    );
    let audit = Audit::new(export, origin, None);
    let is_accepted =
        |bytes: &[u8]| str::from_utf8(bytes).is_ok_and(|text| audit.reconcile_file(text).is_ok());
    for sample in write_files(export, Some("b")).unwrap() {
        assert!(is_accepted(sample.as_bytes()));
        gerdt_fuzz::run_seeds(5000, |rng| {
            let bytes = gerdt_fuzz::mutate_bytes(rng, sample.as_bytes());
            if is_accepted(&bytes) {
                let text = String::from_utf8(bytes).unwrap().to_uppercase();
                for field in ["1234.50", "0.07", "EUR", "DE89370400440532013000", "COBADEFFXXX"] {
                    let expected_count = sample.matches(field).count();
                    assert_eq!(text.matches(field).count(), expected_count, "{field} in {text}");
                }
            }
        });
    }
}

#[test]
fn bank_details_with_an_unquoted_separator_in_a_name_are_refused() {
    for (cells, expected) in [("Acme, Ltd,", false), ("Acme,checked,", true)] {
        let text = format!("beneficiary,iban,bic,name,notes\na,NL91ABNA0417164300,,{cells}");
        assert_eq!(BankDetails::from_csv(text.as_bytes()).is_ok(), expected, "{cells}");
    }
}

#[test]
fn a_transfer_that_leaves_the_eea_needs_the_address_of_the_debtor() {
    let validate_run = |debtor_address: &str, creditor_iban: &str| {
        let text = format!(
            "beneficiary,name,iban,Town,Country\na,A,DE89370400440532013000,{debtor_address}\n\
             b,B,{creditor_iban},,"
        );
        let (details, export) = (BankDetails::from_csv(text.as_bytes()).unwrap(), create_export(0));
        let (bank_details, debtor) = (Some(&details), details.get_account("a").ok());
        let file = PaymentFile {
            export: &export,
            bank_details,
            debtor,
            execution_date: None,
            notice: None,
        };
        file.validate_payments(PaymentFormat::Pain001, RunStage::Recorded)
            .map_err(|error| error.to_string())?;
        Ok::<_, String>(
            String::from_utf8(file.render_bytes(PaymentFormat::Pain001).unwrap()).unwrap(),
        )
    };
    validate_run(",", "NL91ABNA0417164300").unwrap();
    for iban in ["CH9300762011623852957", "GB82WEST12345698765432"] {
        assert!(validate_run(",", iban).unwrap_err().contains("the debtor's address"));
        assert!(validate_run("Köln,DE", iban).unwrap().contains("<TwnNm>Koln<"));
    }
}

#[test]
fn placeholders_are_no_bank_details() {
    let read_cells = |name: &str, bic: &str, town: &str| {
        let header = "beneficiary,iban,name,bic,town,country";
        BankDetails::from_csv(
            format!("{header}\na,NL91ABNA0417164300,{name},{bic},{town},NA").as_bytes(),
        )
    };
    read_cells("Nan", "ABNANL2A", "Null").unwrap();
    for text in ["nan", "None", "NULL", "N/A", "n/a", "<NA>", "TBD", "unknown", "?", "NOTPROVIDED"]
    {
        for result in
            [read_cells(text, "", "T"), read_cells("N", text, "T"), read_cells("N", "", text)]
        {
            assert!(result.is_err(), "{text}");
        }
    }
    assert!(read_cells("N", "XXXXXXXX", "T").is_err() && read_cells("N", "NOTAVAIL", "T").is_err());
}

#[test]
fn a_name_may_be_longer_than_an_id() {
    let name = "Сдружение на овощарите и лозарите от долното течение на река Марица и притоците ѝ";
    assert!(name.len() > MAX_NAME_BYTES);
    let read_name = |name: &str| {
        BankDetails::from_csv(
            format!("beneficiary,iban,name\n007,NL91ABNA0417164300,{name}").as_bytes(),
        )
    };
    assert_eq!(read_name(name).unwrap().get_account("7").unwrap().name, name);
    for name in
        [format!("={name}"), format!("{name};=1"), format!("{name}\u{202e}x"), name.repeat(8)]
    {
        assert!(read_name(&name).is_err(), "{name}");
    }
}

#[test]
fn common_headings_of_bank_details_are_read_except_for_a_run_of_release_0_6_0() {
    use gerdt_payments::DetailRules::{Current, Recorded};
    let read_account = |headings: &str, cells: &str, rules| {
        let text = format!(
            "beneficiary,name,iban,city,country{headings}\np,A,DE89370400440532013000,Bonn,DE{cells}"
        );
        BankDetails::read_with_rules(text.as_bytes(), rules)
            .unwrap()
            .get_account("p")
            .unwrap()
            .clone()
    };
    let cells = ",COBADEFFXXX,Markt 1,53111";
    let expected = read_account(",bic,address_street,address_postcode", cells, Current);
    for headings in [",BIC code,Street name,Zip code", ",SWIFT/BIC,Street address,ZIP-Code"] {
        assert_eq!(read_account(headings, cells, Current), expected, "{headings}");
        assert_eq!(read_account(headings, cells, Recorded), read_account("", "", Current));
    }
    let both = read_account(",BIC,SWIFT code", ",COBADEFFXXX,COBADEFF", Current);
    assert_eq!(both, read_account(",bic", ",COBADEFFXXX", Current));
    let text = "beneficiary,name,iban,Zip code\np,A,DE89370400440532013000,53111";
    assert_eq!(
        BankDetails::from_csv(text.as_bytes()).unwrap().get_account("p").unwrap().address,
        None
    );
}
