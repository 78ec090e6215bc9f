//! The rules for ids, other columns, totals, missing values and personal data.

use gerdt_jobs_file::{
    ColumnDeclarations, ControlTotals, JobsFileOptions, ProgramOptions, read_jobs_with_options,
};
use gerdt_types::{Amount, JobSpec};
use gerdt_workloads::Kernel;

pub const HEADER: &str = "job_id,beneficiary,limit,step_limit,input";

pub fn create_options(currency: &str, mappings: &[&str], ignored: &[&str]) -> JobsFileOptions {
    let declarations = ColumnDeclarations {
        mappings: mappings.iter().map(|text| text.parse().unwrap()).collect(),
        ignored_headings: ignored.iter().map(|&text| text.into()).collect(),
    };
    JobsFileOptions { currency: Some(currency.into()), declarations, ..Default::default() }
}

pub fn read_file(
    file: impl AsRef<[u8]>,
    options: &JobsFileOptions,
) -> Result<Vec<JobSpec>, String> {
    let program = ProgramOptions::new(Kernel::Montecarlo.get_elf().to_vec(), None).unwrap();
    let list = read_jobs_with_options(file.as_ref(), Some(program), options);
    list.map(|list| list.jobs).map_err(|error| error.to_string())
}

pub fn read_rows(rows: &str) -> Result<Vec<JobSpec>, String> {
    read_file(format!("{HEADER}\n{rows}"), &create_options("EUR", &[], &[]))
}

#[track_caller]
pub fn assert_refused(result: Result<Vec<JobSpec>, String>, expected: &str) {
    assert!(
        result.as_ref().is_err_and(|error| error.contains(expected)),
        "{result:?} lacks {expected:?}"
    );
}

#[test]
fn no_two_ids_of_a_file_look_the_same() {
    for [first, second] in [
        ["0012345", "12345"],
        ["1001", "1001.0"],
        ["007/01", "7/1"],
        ["P-1", "\u{420}\u{2011}1"],
        ["ab", "a\u{200b}b"],
    ] {
        assert_refused(read_rows(&format!("{first},p,9,9,5\n{second},p,9,9,5")), "(job_id): \"");
        assert_refused(
            read_rows(&format!("a1,{first},9,9,5\na2,{second},9,9,5")),
            "looks the same",
        );
    }
    assert_refused(read_rows("\u{200b},p,9,9,5"), "only invisible characters");
    let jobs = read_rows("007,p,9,9,5\n1.1,p,9,9,5\n1.10,P,9,9,5").unwrap();
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| &*job.name)), ["007", "1.1", "1.10"]);
}

#[test]
fn a_column_that_could_change_an_amount_is_honoured_or_refused() {
    let read_column = |heading: &str, cell: &str, ignored: &[&str]| {
        let text =
            format!("{HEADER},expected_steps,memory_bytes,{heading}\nj,p,80000,9,5,,,{cell}");
        read_file(text, &create_options("EUR", &[], ignored))
    };
    let expected = read_rows("j,p,80000,9,5");
    for (heading, cell) in [
        ("currency", "EUR"),
        ("Ccy", "eur"),
        ("Währung", "€"),
        ("currency", ""),
        ("Adjuster", "Meier"),
        ("Postal code", "50667"),
        ("Remarks", "2 calls"),
        ("PolicyNumber", "17"),
    ] {
        assert_eq!(read_column(heading, cell, &[]), expected, "{heading}");
    }
    for (heading, cell) in [
        ("currency", "JPY"),
        ("Currency code", "yen"),
        ("curr_code", "JPY"),
        ("Crcy", "JPY"),
        ("para", "JPY"),
        ("Cap per year", "1000"),
        ("sign", "$"),
        ("deductible", "500"),
        ("Selbstbehalt", "€ 500"),
        ("share", "50%"),
        ("unit", "thousands"),
    ] {
        assert_refused(read_column(heading, cell, &[]), &format!("line 2, column 8 ({heading})"));
        assert_eq!(read_column(heading, cell, &[heading]), expected, "{heading}");
    }
    for heading in ["currency", "Curr.", "WAERS"] {
        assert_refused(read_column(heading, "JPY", &["*"]), "expected EUR");
    }
    assert_eq!(read_column("curr_level", "3.2", &["*"]), expected);
}

#[test]
fn a_column_of_currency_codes_has_only_that_of_the_chain_under_any_heading() {
    let read_column = |heading, [first, second]: [&str; 2], ignored: &[&str]| {
        let text = format!("{HEADER},{heading}\nj,p,9,9,5,{first}\nk,p,9,9,5,{second}");
        read_file(text, &create_options("EUR", &[], ignored))
    };
    let expected = read_rows("j,p,9,9,5\nk,p,9,9,5");
    for (heading, ignored) in [("iso_code", &[][..]), ("Remarks", &[]), ("para", &["*"])] {
        for cells in [["EUR", "JPY"], ["", "JPY"]] {
            let message = format!("line 3, column 6 ({heading})");
            assert_refused(read_column(heading, cells, ignored), &message);
            assert_eq!(read_column(heading, cells, &[heading]), expected);
        }
        for cells in [["EUR", "EUR"], ["CHE", "CHE"], ["ALL", "ALL"], ["MNT", "WTC"], ["Bob", ""]] {
            assert_eq!(read_column(heading, cells, ignored), expected, "{cells:?}");
        }
    }
}

#[test]
fn a_scale_or_another_currency_in_free_text_is_refused() {
    let options = create_options("EUR", &[], &[]);
    let read_remarks = |remark: &str, options: &JobsFileOptions| {
        read_file(format!("{HEADER},Remarks\nj,p,9,9,5,{remark}\nk,p,9,9,5,n/a"), options)
    };
    for remark in ["limit in yen", "jpy", "JPY", "limit is USD", "in thousands", "in EUR m"] {
        assert_refused(read_remarks(remark, &options), "line 2, column 6 (Remarks)");
        assert!(read_remarks(remark, &create_options("EUR", &[], &["Remarks"])).is_ok());
    }
    let text =
        format!("{HEADER},expected_steps,memory_bytes,Terms\nj,p,9,9,5,,,the limit is in yen");
    assert_refused(read_file(text, &options), "(Terms)");
    for remark in
        ["Pound Lane paid in EUR", "Yen Nguyen", "Dollar Store", "EUR 2 m", "in euros", "try again"]
    {
        assert_eq!(read_remarks(remark, &options), read_rows("j,p,9,9,5\nk,p,9,9,5"), "{remark}");
    }
    for heading in ["Sum insured (dollars)", "Sum insured in yen", "Sum (EUR '000)"] {
        let options = create_options("EUR", &[&format!("limit={heading}")], &[]);
        let text = format!("job_id,beneficiary,step_limit,{heading}\nj,p,9,9");
        assert_refused(read_file(text, &options), "states a scale or another currency");
    }
    let text = format!("Amounts in US dollars\n{HEADER}\nj,p,9,9,5");
    assert!(read_file(&text, &create_options("USD", &[], &[])).is_ok());
    assert_refused(read_file(&text, &create_options("CAD", &[], &[])), "the title states");
}

#[test]
fn the_name_of_a_company_or_a_street_is_no_currency() {
    let read_texts = |title: &str, remark: &str| {
        let file = format!("{title}\n{HEADER},Remarks\nj,p,9,9,5,{remark}");
        read_file(file, &create_options("EUR", &[], &[]))
    };
    for text in [
        "Krone Versicherung",
        "Limits of Krone-Versicherung AG",
        "flood in Pound Lane",
        "flood in pound lane",
        "water in Dollar Store",
    ] {
        assert_eq!(read_texts(text, ""), read_rows("j,p,9,9,5"), "{text}");
        assert_eq!(read_texts("", text), read_rows("j,p,9,9,5"), "{text}");
    }
    for text in [
        "Krone Versicherung in Kronen",
        "flood in Pound Lane paid in pounds",
        "Amounts in Pound Sterling",
        "Limits in Dollars Insurance Group",
        "Stated in US Dollar Insurance Limits",
    ] {
        assert_refused(read_texts(text, ""), "the title states");
        assert_refused(read_texts("", text), "(Remarks)");
    }
    assert_refused(read_texts("Dollar Portfolio", ""), "the title states");
}

#[test]
fn an_ignored_heading_hides_no_heading_that_it_prefixes() {
    let read_columns = |headings: &str| {
        let file = format!("{HEADER},{headings},aggregate\nj,p,9,9,5,P1,2027,1.00,9.00");
        read_file(file, &create_options("EUR", &[], &["aggregate", "policy"]))
    };
    let expected = read_columns("policy_id,period,aggregate_limit").unwrap();
    assert_ne!(Ok(&expected), read_rows("j,p,9,9,5").as_ref());
    assert_eq!(read_columns("policy.id,period,aggregate.limit"), Ok(expected));
    let file = format!("{HEADER},terms,terms.currency\nj,p,9,9,5,x,JPY");
    assert_refused(read_file(file, &create_options("EUR", &[], &["terms"])), "expected EUR");
}

#[test]
fn a_title_states_no_scale_or_other_currency() {
    let read_titled_file = |title| {
        read_file(format!("{title}\n{HEADER}\nj,p,9,9,5"), &create_options("EUR", &[], &[]))
    };
    for title in [
        "All amounts in USD",
        "Amounts in thousands",
        "(in EUR '000)",
        "Beträge in 1.000 EUR",
        "Currency: USD",
        "Flood bordereau (USD)",
        "Amounts in USD as agreed in Paris",
        ",,TEUR",
        "Amounts in EUR m",
        "Limits (EUR '000)",
        "Limits (€000s)",
        "Flood 2027 (EUR millions)",
        "Alle Beträge in Mio. EUR",
        "Limits x 1000",
        "Amounts are in US dollars",
        "All figures: pounds sterling",
        "amounts in usd",
        "Flood 2027 - in thousands of euros",
    ] {
        assert_refused(read_titled_file(title), "the title states a scale or another currency");
    }
    for title in [
        "All amounts in EUR",
        "Flood in 2000",
        "Total: 2 million",
        "Total limit: 1,000,000",
        "THE TOP CLAIMS",
        "Country:,CHE",
        "Payer,Nord AG,Period,2027",
        "Limit,5000",
        "Total: EUR 2 m",
        "Total: 1 000 000 EUR",
        "Total: 1'000'000.00",
        "Report 0001 of Europe's floods",
        "Amounts in euros",
        "Thousands of homes flooded",
    ] {
        assert_eq!(read_titled_file(title), read_rows("j,p,9,9,5"), "{title}");
    }
}

#[test]
fn remarks_and_a_row_index_are_ignored_but_a_misspelled_column_is_not() {
    let options = create_options("EUR", &[], &[]);
    for heading in ["", "\"\"", "Unnamed: 0", "Remarks", "internal_notes", "Bemerkung"] {
        assert_eq!(
            read_file(format!("{heading},{HEADER}\n0,j,p,9,9,5"), &options),
            read_rows("j,p,9,9,5")
        );
    }
    assert_refused(
        read_file(format!("{HEADER},memory_byte\nj,p,9,9,5,"), &options),
        "unknown column",
    );
    assert_refused(read_rows("j,p,9,9,5,x"), "a value has no heading, in column 6");
}

#[test]
fn the_heading_of_the_limit_has_no_sign_of_another_currency() {
    let accepts_sign = |currency, sign: &[u8]| {
        let file = [b"job_id,beneficiary,step_limit,limit (", sign, b")\nj,b,9,9\n"].concat();
        read_file(file, &create_options(currency, &[], &[])).is_ok()
    };
    for (sign, expected_codes) in [
        ("€".as_bytes(), "EUR"),
        ("￥".as_bytes(), "CNY JPY"),
        (b"$", "CAD USD"),
        (b"\x80", "EUR"),
        (b"\xa0\x80", "EUR"),
        (b"\xa3", "GBP"),
        // Code page 949, GB 18030, and the code pages 950, 437 and 1258.
        (b"\xa2\xe6", "EUR"),
        (b"\xa2\xe3", "EUR"),
        (b"\xa3\xe1", "EUR"),
        (b"\x9d", "CNY JPY"),
        (b"\xfe", "VND"),
        // The same bytes are valid in two encodings: GBK and EUC-KR; ISO 8859-15 and Windows-1255.
        (b"\xa3\xa4", "CAD CNY JPY USD"),
        (b"\xa4", "EUR ILS"),
    ] {
        for code in ["CAD", "CNY", "EUR", "GBP", "ILS", "JPY", "USD", "VND"] {
            assert_eq!(accepts_sign(code, sign), expected_codes.contains(code), "{sign:x?} {code}");
        }
    }
}

#[test]
fn a_descriptive_word_hides_no_term_of_a_payout() {
    let read_column = |heading: &str, cell: &str, ignored: &[&str]| {
        let text = format!("{HEADER},{heading}\nj,p,9,9,5,{cell}");
        read_file(text, &create_options("EUR", &[], ignored))
    };
    for (heading, cell) in [
        ("Aggregate limit (policy year)", "30"),
        ("Aggregate limit/year", "30"),
        ("payer_id", "nord"),
        ("PayerName", "Nord AG"),
        ("Paid to date", "30"),
        ("Deductible (policy year)", "30"),
    ] {
        assert_refused(read_column(heading, cell, &[]), "--ignore-column");
        assert_eq!(read_column(heading, cell, &[heading]), read_rows("j,p,9,9,5"));
    }
    for (heading, cell) in [
        ("Taxpayer ID", "17"),
        ("Paid date", "2027-01-09"),
        ("Paid date", "20270109"),
        ("Paid on date", "09.01.2027"),
        ("Limit code", "3"),
        ("Input date", "2027-01-09"),
    ] {
        assert_eq!(read_column(heading, cell, &[]), read_rows("j,p,9,9,5"), "{heading}");
    }
}

#[test]
fn the_heading_of_an_amount_may_name_the_currency_of_the_chain() {
    let read_heading = |heading| {
        let text = format!("job_id,beneficiary,{heading},step_limit,input\nj,p,9,9,5");
        read_file(text, &create_options("EUR", &[], &[]))
    };
    for heading in ["Limit (EUR)", "limit_eur", "Limit in EUR", "Limit in €"] {
        assert_eq!(read_heading(heading), read_rows("j,p,9,9,5"), "{heading}");
    }
    for heading in [
        "Limit (USD)",
        "Limit (EUR m)",
        "Limit (EUR %)",
        "Limit (kEUR)",
        "Limit in $",
        "Limit in k€",
        "Limit in %",
    ] {
        assert_refused(read_heading(heading), "line 1");
    }
}

#[test]
fn a_declaration_ignores_only_the_column_that_it_names() {
    let read_payer = |headings: &str, cells: &str, ignored: &str| {
        let text =
            format!("job_id,beneficiary,limit,step_limit,input,{headings}\nj,p,9,9,5,{cells}");
        read_file(text, &create_options("EUR", &[], &[ignored])).map(|jobs| jobs[0].payer.clone())
    };
    for (headings, cells, ignored, expected) in [
        ("Payer,Payer #", "nord,17", "Payer #", Ok(Some("nord"))),
        ("Payer,Payer #", "nord,17", "Payer", Ok(Some("17"))),
        ("Payer,payer", "nord,sued", "payer", Ok(Some("nord"))),
        ("Payer", "nord", "payer", Ok(None)),
        ("Premium (%)", "17", "premium", Ok(None)),
        ("Payer,Payer #", "nord,17", "payer #", Err(())),
        ("Payer", "nord", "Payer #", Err(())),
    ] {
        let result = read_payer(headings, cells, ignored);
        match expected {
            Ok(payer) => assert_eq!(result.unwrap().as_deref(), payer, "{headings} {ignored}"),
            Err(()) => {
                assert!(result.unwrap_err().contains("exact heading"), "{headings} {ignored}")
            }
        }
    }
}

#[test]
fn quotes_and_outer_whitespace_are_read_exactly_or_refused() {
    let read_input = |row: &str| read_rows(row).map(|jobs| jobs[0].input.clone());
    for (row, expected) in [
        (r#"j,p,9,9,"   12 1200 ""#, "   12 1200 "),
        (r#"j,p,9,9,"a ""b"", c"  "#, r#"a "b", c"#),
        (r#""j,1","p",9,9,"  ""#, "  "),
        (r#"j,p,9,9,5" pipe"#, r#"5" pipe"#),
        ("j, p, 9, 9, 12 1200", "12 1200"),
    ] {
        assert_eq!(read_input(row), Ok(expected.into()), "{row}");
    }
    for (row, expected) in [
        ("j,p,9,9,   12 1200", "outer whitespace"),
        (r#"j,p,9,9,"{\"level\":4.5}""#, "follows the cell's closing quote"),
        (r#"j,p,9,9,"Rhine" 4.5"#, "follows the cell's closing quote"),
        (r#"j,"Hotel "Post"",9,9,5"#, "follows the cell's closing quote"),
        (r#"j, "00123", 9, 9, 5"#, "a space precedes"),
    ] {
        assert_refused(read_rows(row), expected);
    }
    let text = format!("{HEADER},Remarks\nj,p,9,9,5,\"a \\\"b\\\" c\"");
    assert_eq!(read_file(text, &Default::default()), read_rows("j,p,9,9,5"));
}

#[test]
fn a_production_chain_needs_both_control_totals_or_a_waiver() {
    let read_with_totals = |job_count, total_limit: Option<u64>, is_waived| {
        let control_totals =
            ControlTotals { job_count, total_limit: total_limit.map(Amount), is_waived };
        let options = JobsFileOptions { is_production: true, control_totals, ..Default::default() };
        read_file(format!("{HEADER}\nj,p,9,9,5"), &options)
    };
    for (job_count, total_limit) in [(None, None), (Some(1), None), (None, Some(900))] {
        assert_refused(read_with_totals(job_count, total_limit, false), "the sender's books");
        assert_eq!(read_with_totals(job_count, total_limit, true), read_rows("j,p,9,9,5"));
    }
    assert_eq!(read_with_totals(Some(1), Some(900), false), read_rows("j,p,9,9,5"));
    assert_refused(read_with_totals(Some(2), None, true), "has 1 jobs");
}

#[test]
fn a_totals_row_is_no_job() {
    let rows = "j1,p1,1000.00,9,5\nj2,p2,1000.50,9,5\n";
    for total in [
        "Total,2,2000.50,18,",
        "Grand Total,,2000.50,,",
        ",Summe:,2000.50,,",
        "Yhteensä,,2000.50,,",
        ",,2000.50,,",
        "Total,2,2000.5000000000002,,",
        "Total,,2000.49994,,",
    ] {
        assert_eq!(read_rows(&format!("{rows}{total}")), read_rows(rows), "{total}");
    }
    for total in [
        "Total,2,3000.50,18,",
        "Total,3,2000.50,18,",
        "Subtotal,1,1000.50,9,",
        "TOTAL,all,2000.50,18,",
        "Yhteensä,2,2000.50,18,",
        "All,All,2000.50,18,",
        "Kaikki,Kaikki,2000.50,18,",
        "All,All,1000.25,9,",
        "Average,2,1000.25,9,",
    ] {
        assert_refused(read_rows(&format!("{rows}{total}")), "line 4: the row looks like a total");
    }
    for job in [
        "j3,2,2000.50,9,5",
        "Cologne,Total,2000.50,9,5",
        "total-loss-3,p3,2000.50,9,5",
        "Bonn,2,7.00,9,5",
        "Bonn,Bonn,7.00,9,5",
    ] {
        assert_eq!(read_rows(&format!("{rows}{job}")).map(|jobs| jobs.len()), Ok(3), "{job}");
    }
}

#[test]
fn a_job_may_have_its_beneficiary_as_id_and_the_sum_of_the_preceding_limits() {
    let count_jobs = |rows: &str| read_rows(rows).map(|jobs| jobs.len());
    assert_eq!(count_jobs("Bonn,Bonn,10,9,5\nUlm,Ulm,10,9,5\nKiel,Kiel,20,9,5"), Ok(3));
    assert_eq!(count_jobs("Bonn,Bonn,10,9,\nUlm,Ulm,10,9,\nKiel,Kiel,20,9,"), Ok(3));
    assert_eq!(count_jobs("j1,p1,10,9,5\nj2,p2,10,9,5\nKiel,Kiel,20,9,5"), Ok(3));
    for total in ["All,All,20,18,10", "Todos,Todos,20,18,10", "Hepsi,Hepsi,20,18,"] {
        let rows = format!("j1,p1,10,9,5\nj2,p2,10,9,5\n{total}");
        assert_refused(read_rows(&rows), "line 4: the row looks like a total");
    }
}

#[test]
fn control_totals_refuse_every_cut_that_changes_a_limit_or_drops_a_job() {
    let text =
        "job_id,beneficiary,step_limit,limit\nj1,p,9,900.00\nj2,p,9,250000.50\nj3,p,9,250000.25\n";
    let control_totals = ControlTotals {
        job_count: Some(3),
        total_limit: Some(Amount(50_090_075)),
        is_waived: false,
    };
    let options = JobsFileOptions { control_totals, ..Default::default() };
    assert_eq!(read_file(text, &options).map(|jobs| jobs.len()), Ok(3));
    for length in 0..text.len() - 1 {
        assert!(read_file(&text[..length], &options).is_err(), "{length}");
    }
    let cut_at = |suffix: &str| &text[..text.find(suffix).unwrap()];
    assert_refused(read_file(cut_at("j3"), &options), "has 2 jobs, but --expect-job-count");
    assert_refused(
        read_file(cut_at("5\n"), &options),
        "sum to 500900.70, but --expect-total-limit",
    );
    assert_refused(
        read_file(cut_at("0000.25"), &Default::default()),
        "may be cut inside this cell",
    );
    // Without control totals, these bytes are also a whole file.
    assert_eq!(read_file(cut_at("0000.50"), &Default::default()).unwrap()[1].limit, Amount(2500));
}

#[test]
fn no_marker_of_a_missing_value_is_an_id_or_reaches_a_model() {
    for marker in [
        "nan", "NaN", "-nan", "inf", "-Inf", "Infinity", "NA", "<NA>", "N/A", "#N/A", "None",
        "null", "NULL", "\\N", "1.#INF",
    ] {
        assert_refused(read_rows(&format!("j,{marker},9,9,5")), "(beneficiary)");
        for input in ["@", "3.2 @ 50", "level=@", "\"[1, @]\""] {
            assert_refused(
                read_rows(&format!("j,p,9,9,{}", input.replace('@', marker))),
                "(input)",
            );
        }
    }
    for input in ["Nan", "iNF", "-", "?", "TBD"] {
        assert_refused(read_rows(&format!("j,p,9,9,{input}")), "marks a missing value");
    }
    for input in
        ["Nan river 3.2", "model.inf", "infill=3", "mode=none", "NA-17", "a - b", "hex:6e616e"]
    {
        read_rows(&format!("j,Nan,9,9,{input}")).expect(input);
    }
}

#[test]
fn no_iban_or_email_address_reaches_the_ledger() {
    for text in [
        "DE89370400440532013000",
        "nl91abna0417164300",
        "GB82 WEST 1234 5698 7654 32",
        "pay-BE68539007547034 EUR",
        "jo@example.org",
    ] {
        for row in ["@,p,9,9,5", "j,@,9,9,5", "j,p,9,9,@"] {
            assert_refused(read_rows(&row.replace('@', text)), "every party can read the ledger");
        }
    }
    for text in ["DE88370400440532013000", "rhine@3.2", "site@2027.csv"] {
        read_rows(&format!("{text},{text},9,9,{text}")).expect(text);
    }
}

#[test]
fn utf16_is_read_with_or_without_a_byte_order_mark_unless_it_is_invalid() {
    for prefix in ["", "\u{feff}"] {
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let mut units = Vec::from_iter(format!("{prefix}{HEADER}\r\nj,p,9,9,ü").encode_utf16());
            let encode_units =
                |units: &[u16]| Vec::from_iter(units.iter().copied().flat_map(encode_unit));
            let bytes = encode_units(&units);
            assert_eq!(read_file(&bytes, &Default::default()), read_rows("j,p,9,9,ü"));
            assert_refused(
                read_file(&bytes[..bytes.len() - 1], &Default::default()),
                "invalid UTF-16",
            );
            units.extend([0xd800, 0x31]);
            assert_refused(read_file(encode_units(&units), &Default::default()), "invalid UTF-16");
        }
    }
}

#[test]
fn declared_headings_map_and_join_the_columns_of_a_location_file() {
    let text = "AccNumber,LocNumber,Latitude,Longitude,BuildingTIV,LocCurrency,LocDed1Building\n\
                A1,1,50.937,-6.96,250000,EUR,500\nA2,1,51.2,7,900.5,EUR,0\n";
    let read_locations = |text: &str, extra_mappings: &[&str], ignored: &[&str]| {
        let mappings = [
            "job_id=AccNumber",
            "job_id=locnumber",
            "beneficiary=AccNumber",
            "limit=BuildingTIV",
            "input=Longitude",
            "input=Latitude",
            "input=BuildingTIV",
        ];
        let options = create_options("EUR", &[&mappings, extra_mappings].concat(), ignored);
        read_file(text, &JobsFileOptions { step_limit: Some(9), ..options })
    };
    let expected = read_rows("A1/1,A1,250000,9,-6.96 50.937 250000\nA2/1,A2,900.5,9,7 51.2 900.5");
    assert_eq!(read_locations(text, &[], &["*"]), Ok(expected.unwrap()));
    assert_refused(read_locations(text, &[], &[]), "unknown column \"LocDed1Building\"");
    for (old, new, expected) in [
        ("7,900.5,EUR", "7,900.5,GBP", "line 3, column 6 (LocCurrency)"),
        ("51.2", "", "line 3, column 3 (input): a value is required"),
        ("51.2", "nan", "line 3, column 3 (input)"),
        ("51.2", "\"51,2\"", "decimal comma"),
        ("51.2", "51 N", "must be one word"),
        ("Latitude", "Lat", "missing column Latitude"),
        ("BuildingTIV", "BuildingTIV (£)", "another currency"),
    ] {
        assert_refused(read_locations(&text.replace(old, new), &[], &["*"]), expected);
    }
    assert_refused(read_locations(text, &["limit=Latitude"], &["*"]), "limit occurs twice");
    assert_refused(
        read_locations(text, &["steps=Latitude"], &["*"]),
        "--column \"steps\": expected",
    );
    for (heading, is_valid) in [
        ("TIV (EUR)", true),
        ("保険金額", true),
        ("TIV (JPY)", false),
        ("TIV (000s)", false),
        ("TIV in millions", false),
        ("TIV (M€)", false),
        ("TIV (T€)", false),
        ("TIV (MEUR)", false),
        ("tiv_eur_m", false),
        ("tiv_usd", false),
        ("TivUSD", false),
        ("usd_limit", false),
        ("LimitCents", false),
        ("M&E limit", true),
        ("tiv_eur", true),
        ("Top layer sum", true),
    ] {
        let options = create_options("EUR", &[&format!("limit={heading}")], &[]);
        let result =
            read_file(format!("job_id,beneficiary,step_limit,{heading}\nj,p,9,9"), &options);
        assert_eq!(result.is_ok(), is_valid, "{heading}");
    }
}
