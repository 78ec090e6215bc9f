//! Reading `jobs.csv`.

use gerdt_jobs_file::{ProgramOptions, read_jobs};
use gerdt_types::Amount;
use gerdt_workloads::{Kernel, Workload};

const CLEAN_FILE: &str =
    "job_id,beneficiary,limit,steps,kernel\n007,Müller,1234.50,100000000,scatter\nj2,b,7,,\n";

fn create_program() -> Option<ProgramOptions> {
    Some(ProgramOptions::new(Kernel::Montecarlo.get_elf().to_vec(), None).unwrap())
}

#[test]
fn spreadsheet_variants_give_the_same_jobs() {
    let workload = Workload { kernel: Kernel::Scatter, steps: 100_000_000, ..Workload::default() };
    let expected = [
        workload.create_job_spec("007".into(), "Müller".into(), Amount(123_450)),
        Workload::default().create_job_spec("j2".into(), "b".into(), Amount(700)),
    ];
    let variants: [Vec<u8>; 11] = [
        CLEAN_FILE.into(),
        "job_id,beneficiary,limit,steps,seed,kernel,result_bytes,Remarks\n\
         007,Müller,1234.5,,,scatter,,urgent\nj2,b,7,,,,,"
            .into(),
        CLEAN_FILE.trim_end().into(),
        CLEAN_FILE.replace('\n', "\r").into(),
        CLEAN_FILE.replace('\n', ",,\r\n,,,\r\n\r\n").into(),
        CLEAN_FILE.replace(',', "\t").into(),
        format!("\u{feff}{CLEAN_FILE}").into(),
        format!("\u{feff}{CLEAN_FILE}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        format!("Flood jobs; limit in EUR,,\n\n{CLEAN_FILE}").into(),
        format!("sep=;\n{}", CLEAN_FILE.replace(',', ";").replace("1234.50", "1.234,50")).into(),
        "Kernel,LIMIT, Job ID ,Steps,Beneficiary\nScatter,\"1,234.5\",007,1e8, Müller\n,7.00,j2,,b"
            .into(),
    ];
    for (index, variant) in variants.iter().enumerate() {
        let list = read_jobs(&variant[..], None).unwrap_or_else(|error| panic!("{index}: {error}"));
        assert_eq!(list.jobs, expected, "variant {index}");
        assert_eq!(list.programs, [Kernel::Stencil.get_elf(), Kernel::Scatter.get_elf()]);
    }
}

#[test]
fn a_bad_row_is_named_by_line_and_column() {
    let cases = [
        ("j3,b,1.234,,", "line 5, column 3 (limit): \"1.234\": the separator may be"),
        ("j3,b,,,", "line 5, column 3 (limit): a value is required"),
        ("j2,b,1,,", "line 5, column 1 (job_id): \"j2\" is a duplicate of line 3"),
        ("j3,a;=A1,1,,", "line 5, column 2 (beneficiary)"),
        ("j3,=A1,1,,", "line 5, column 2 (beneficiary)"),
        ("j3,\"a\nb\",1,,", "line 5, column 2 (beneficiary)"),
        ("j3,b,1,0,", "line 5, column 4 (steps): \"0\": expected 1 to"),
        ("j3,b,1,,wave", "line 5, column 5 (kernel)"),
        ("j3,b,1", "line 5: the row has 3 cells, but the header has 5"),
        ("j3,b,1,500,,", "line 5: the row has 6 cells, but the first row has 5"),
        ("j3,b,1,500,9,scatter", "line 5: the row has 6 cells, but the first row has 5"),
    ];
    for (row, expected) in cases {
        for (newline, suffix) in [("\n", ""), ("\n", "\n"), ("\r\n", "\n"), ("\r", "")] {
            let text = format!("{CLEAN_FILE}\n{row}{suffix}").replace('\n', newline);
            let error = read_jobs(text.as_bytes(), None).unwrap_err().to_string();
            assert!(error.starts_with(expected), "{text:?}: {error}");
        }
    }
}

#[test]
fn a_bad_header_or_encoding_is_named() {
    let cases: [(&[u8], &str); 5] = [
        (b"", "no header row"),
        (b"job_id,limit\n", "line 1: missing column beneficiary"),
        (b"job_id,beneficiary,limit,stepz\n", "line 1: unknown column \"stepz\""),
        (b"job_id,beneficiary,limit,Limit\n", "line 1: column limit occurs twice"),
        (
            b"job_id,beneficiary,limit\nj,M\xfcller,1\n",
            "line 2, column 2 (beneficiary): invalid UTF-8",
        ),
    ];
    for (bytes, expected) in cases {
        let error = read_jobs(bytes, None).unwrap_err().to_string();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn program_input_is_text_or_hexadecimal() {
    let header = "job_id,beneficiary,limit,step_limit,input\n";
    let text = format!("{header}a,b,1,1e6,\"3.2, 10\"\nc,b,1,9,hex:00ff\nd,b,1,9,\n");
    let jobs = read_jobs(text.as_bytes(), create_program()).unwrap().jobs;
    let actual: Vec<_> = jobs.iter().map(|job| (job.step_limit, &job.input[..])).collect();
    assert_eq!(actual, [(1_000_000, &b"3.2, 10"[..]), (9, &[0, 255]), (9, &[])]);

    let unclosed_quote = format!("{header}a,b,1,9,\"x\nc,b,1,9,y\n");
    let error = read_jobs(unclosed_quote.as_bytes(), create_program()).unwrap_err().to_string();
    assert!(error.starts_with("line 2: a quote is not closed"), "{error}");
}

#[test]
fn fuzzed_files_are_refused_or_hold_valid_jobs() {
    let samples: [Vec<u8>; 3] = [
        CLEAN_FILE.into(),
        "Title\r\n\r\njob_id;beneficiary;limit;steps\r\n\"a\"\"b\";c;1.234,50;1.5E+08\r\n".into(),
        format!("\u{feff}{CLEAN_FILE}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    gerdt_fuzz::fuzz_decoder(20_000, &samples, |bytes| {
        let result = read_jobs(bytes, None);
        match &result {
            Ok(list) => list.jobs.iter().for_each(|job| assert_eq!(job.validate(), Ok(()))),
            Err(error) => assert!(!error.to_string().contains(char::is_control), "{error:?}"),
        }
        result.is_ok()
    });
}

#[test]
fn an_input_with_a_localized_number_is_refused() {
    let read_input = |separator: char, limit: &str, input: &str| {
        let header =
            "job_id,beneficiary,limit,step_limit,input".replace(',', &separator.to_string());
        let row = ["a", "b", limit, "9", input].map(|cell| format!("\"{cell}\""));
        let text = format!("{header}\n{}\n", row.join(&separator.to_string()));
        let list =
            read_jobs(text.as_bytes(), create_program()).map_err(|error| error.to_string())?;
        Ok::<_, String>(String::from_utf8(list.jobs[0].input.clone()).unwrap())
    };
    for (separator, limit, input, expected) in [
        (';', "250000,00", "3,75", "3,75 may have a decimal comma"),
        (';', "250000.00", "3,75", "3,75 may have a decimal comma"),
        (',', "250000,00", "3,75", "3,75 may have a decimal comma"),
        (',', "250000", "level=-3,75m 10", "3,75 may have a decimal comma"),
        ('\t', "1", "1 1.234,5", "1.234,5 may have"),
        (';', "1,50", "250.000", "250.000 may have"),
        (',', "1.50", "3.2 250,000", "250,000 may have"),
        (',', "1.50", "3,75", "3,75 may have"),
        (',', "1.50", "-3,75 m", "3,75 may have"),
        (',', "1.50", "1 1.234,5", "1.234,5 may have"),
        (',', "1.50", "12,50,000", "12,50,000 may have"),
        (',', "1.50", "1.250.000", "1.250.000 may have"),
        (';', "1.250.000", "250.000 7", "250.000 may have"),
        (';', "1", "250.000", "250.000 may have"),
        (';', "1", "1\u{202f}250\u{202f}000", "may have"),
        (';', "1", "3.2 12\u{a0}500.25", "may have"),
        (';', "1", "1\u{2019}250\u{2019}000", "may have"),
        (';', "1", "12'500", "12'500 may have"),
        (';', "1", "3.2 1 250 000", "may have"),
        (';', "1 250 500", "12 500", "12 500 may have"),
        (',', "1", "1_250_000", "1_250_000 may have"),
        (',', "1", "\u{663}\u{66b}\u{667}", "may have"),
        (',', "1.50", "1.23457E+11", "a spreadsheet has rounded it"),
        (',', "1.50", "#N/A", "error value"),
        (';', "1,50", "#WERT!", "error value"),
    ] {
        let error = read_input(separator, limit, input).unwrap_err();
        assert!(
            error.starts_with("line 2, column 5 (input)") && error.contains(expected),
            "{error}"
        );
    }
    for (separator, limit, input) in [
        (';', "250000,00", "3.75"),
        (';', "250000,00", "3, 75"),
        (';', "1", "3.2,10,1"),
        (';', "1", "[3,75]"),
        (',', "1.50", "3,75 4,10"),
        (',', "1", "3.2 250 100"),
        (',', "1", "3.750"),
        (';', "1.50", "3.750"),
        (',', "1", "site_1_250 2027-01-08 001"),
        (',', "1.50", "3.125 1e+06"),
    ] {
        assert_eq!(read_input(separator, limit, input).as_deref(), Ok(input));
    }
}

#[test]
fn ids_that_a_spreadsheet_has_rewritten_are_refused() {
    let read_ids = |rows: &[[&str; 2]]| {
        let rows = String::from_iter(rows.iter().map(|[job, payee]| format!("{job};{payee};1\n")));
        let text = format!("job_id;beneficiary;limit\n{rows}");
        read_jobs(text.as_bytes(), None).map(drop).map_err(|error| error.to_string())
    };
    for id in ["1.23457E+11", "1,23457E+11", "1e+05", "#N/A", "#REF!", "#DIV/0!", "#NAME?", "####"]
    {
        assert!(read_ids(&[[id, "b"]]).unwrap_err().starts_with("line 2, column 1 (job_id)"));
        assert!(read_ids(&[["a", id]]).unwrap_err().starts_with("line 2, column 2 (beneficiary)"));
    }
    let error = read_ids(&[["a", "123456789012345000"], ["b", "123456789012399000"]]).unwrap_err();
    assert!(error.starts_with("column beneficiary: 2 of 2 long ids"), "{error}");
    for rows in [
        [["12E45", "#17"], ["1.5", "E+11"]],
        [["a", "123456789012345000"], ["b", "123456789012399001"]],
        [["a", "1234567890123450"], ["b", "1234567890123990"]],
    ] {
        assert_eq!(read_ids(&rows), Ok(()));
    }
}

#[test]
fn long_ids_that_rounding_has_merged_are_refused() {
    let read_ids = |ids: &mut dyn Iterator<Item = u64>| {
        let rows = String::from_iter(ids.enumerate().map(|(job, id)| format!("j{job},{id},1\n")));
        read_jobs(format!("job_id,beneficiary,limit\n{rows}").as_bytes(), None).map(drop)
    };
    let first_id = 4_000_123_456_789_011;
    for (job_count, rounded_count) in [(5, 5), (41, 40), (1000, 600)] {
        let round_id = |id| if id < first_id + rounded_count { id - id % 10 } else { id };
        let result = read_ids(&mut (first_id..first_id + job_count).map(round_id));
        let error = result.unwrap_err().to_string();
        assert!(error.contains("4000123456789010 in line 2"), "{error}");
    }
    read_ids(&mut (first_id..first_id + 5000)).unwrap();
    // A quarter of the rows belong to a beneficiary whose id ends in 0.
    read_ids(&mut (0..4000).map(|index| first_id + 6 + index % 4)).unwrap();
}

#[test]
fn translated_error_values_are_refused() {
    for value in ["#¿NOMBRE?", "#Н/Д", "#I/T", "#YOK", "#NENÍ_K_DISPOZICI", "Fehler:502"] {
        for row in [format!("a,{value},1,9,1"), format!("a,b,1,9,{value}")] {
            let text = format!("job_id,beneficiary,limit,step_limit,input\n{row}");
            let error = read_jobs(text.as_bytes(), create_program()).unwrap_err().to_string();
            assert!(error.contains("error value"), "{error}");
        }
    }
    read_jobs(&b"job_id,beneficiary,limit\n#A100,policy:502,1"[..], None).unwrap();
}

#[test]
fn a_job_above_the_header_is_refused_and_a_title_is_not() {
    for row in ["a,b,1000.00,,", "a,b,1000", "a,b,€ 5,,", "a,,#N/A,100,scatter", "a, b, 1, ,"] {
        let error = read_jobs(format!("Title\n\n{row}\n{CLEAN_FILE}").as_bytes(), None);
        let error = error.unwrap_err().to_string();
        assert!(error.starts_with("line 3: the row is above the header"), "{row}: {error}");
    }
    for title in [
        "Flood jobs, January 8, 2027",
        "Exported,by operations,2027-01-08,08.01.2027,12:30",
        "Total,,60000.00,,",
        "Job number,Payee,Maximum payout,Length,Model",
        "\"Flood jobs,\nnight 1\",,,,",
    ] {
        let list = read_jobs(format!("{title}\n{CLEAN_FILE}").as_bytes(), None);
        assert_eq!(list.unwrap_or_else(|error| panic!("{title}: {error}")).jobs.len(), 2);
    }
}

#[test]
fn a_job_inside_a_stray_quote_is_refused_and_a_remark_may_span_lines() {
    let columns = "job_id,beneficiary,limit,steps,seed,kernel,result_bytes";
    for (text, expected_line) in [
        (format!("{columns},Remarks\na,b,1,,,,,\"\nc,d,2,,,,,\"\n"), 2),
        (format!("{columns},\"Remarks\na,b,1,,,,,12\" high\nc,d,2,,,,,\n"), 1),
        (format!("Remarks,{columns}\n\",a,b,1,,,,\n\",c,d,2,,,,\n"), 2),
        (format!("\"Title\na,b,1,,,,\nend\"\n{columns}\nc,d,2,,,,\n"), 1),
    ] {
        let error = read_jobs(text.as_bytes(), None).unwrap_err().to_string();
        assert!(error.starts_with(&format!("line {expected_line}: a quote")), "{error}");
    }
    let text = format!("{columns},Remarks\na,b,1,,,,,\"call back\nrooms 1, 2, 3\"\nc,d,2,,,,,\n");
    assert_eq!(read_jobs(text.as_bytes(), None).unwrap().jobs.len(), 2);
}

const PROGRAM_HEADER: &str = "job_id,beneficiary,limit,step_limit,input";

fn count_program_jobs(text: &str) -> Result<usize, String> {
    let list = read_jobs(text.as_bytes(), create_program());
    list.map(|list| list.jobs.len()).map_err(|error| error.to_string())
}

#[test]
fn every_row_and_numeric_column_shows_the_locale_of_an_input() {
    let header = PROGRAM_HEADER.replace(',', ";");
    for rows in [
        "a;p;900,00;1 000 000;12 500",
        "a;p;900;9;12 500\nb;p;80 000,50;9;900",
        "a;p;250000;9;12.500\nb;p;80000,5;9;hex:00",
    ] {
        let error =
            count_program_jobs(&format!("{header}\n{rows}").replace(';', "\t")).unwrap_err();
        assert!(error.starts_with("line 2, column 5 (input)"), "{error}");
    }
    assert_eq!(count_program_jobs(&format!("{header}\na;p;250;9;3.125\nb;p;250.50;9;3.2")), Ok(2));
}

#[test]
fn text_that_only_resembles_damage_is_accepted() {
    for text in [
        format!("Total limit: 1,250,000.00 EUR\n{PROGRAM_HEADER}\na,p,9,9,5\nb,p,9,9,5"),
        format!("{PROGRAM_HEADER}\na,#ACME LTD,9,9,5\nb,p,9,9,5"),
        format!("{PROGRAM_HEADER}\n2027010812000000000000,p,9,9,5\n2027010812000000000001,p,9,9,5"),
        format!(
            "{PROGRAM_HEADER},expected_steps,memory_bytes,remark\na,p,9,9,5,,,\"Floods:\n\
             1993, 1995, 1999, 2002, 2005, 2013, 2016, 2021\nrooms 1, 2, 3, 4\"\nb,p,9,9,5,,,"
        ),
    ] {
        assert_eq!(count_program_jobs(&text), Ok(2), "{text}");
    }
}

#[test]
fn a_short_row_or_another_separator_hides_no_job() {
    for row in ["a;p;9;9;5", "a;p;9,50;9;5", "a\tp\t9\t9", "a, ACME Ltd, 9.00, 9"] {
        let error = count_program_jobs(&format!("{row}\n{PROGRAM_HEADER}\nb,p,9,9,5")).unwrap_err();
        assert!(error.starts_with("line 1: the row is above the header"), "{row}: {error}");
    }
    let text = format!(
        "{PROGRAM_HEADER},expected_steps,memory_bytes,remark\na,p,9,9,5,,,\"\nb,p,9,9,5\nc,p,9,9,5\""
    );
    assert!(count_program_jobs(&text).unwrap_err().starts_with("line 2: a quote"));
}

#[test]
fn an_input_that_became_a_date_is_refused() {
    let error = count_program_jobs(&format!("{PROGRAM_HEADER}\na,p,9,9,03. Jul")).unwrap_err();
    assert!(error.contains("into a date"), "{error}");
    let header = PROGRAM_HEADER.replace(',', ";");
    for input in
        ["Mrz 75", "Jan 13", "01. Jän", "03.jul", "03.lip", "03.июл", "3.VII", "03.07.2027"]
    {
        let error = count_program_jobs(&format!("{header}\na;p;9,00;9;{input}")).unwrap_err();
        assert!(error.contains("into a date"), "{input}: {error}");
    }
    for input in ["01.csv", "1.x", "2027-07-03", "3.7 03.07.2027"] {
        assert_eq!(count_program_jobs(&format!("{header}\na;p;9,00;9;{input}")), Ok(1), "{input}");
    }
    assert_eq!(count_program_jobs(&format!("{PROGRAM_HEADER}\na,p,9.00,9,03.07.2027")), Ok(1));
}

#[test]
fn a_title_with_three_cells_and_a_number_is_accepted() {
    for title in [
        "Flood,Rhine,2027,,",
        "Night,2027-01-08,Jobs,2",
        "FLOOD,Rhine,2027",
        "Q1 flood,Rhine,2027",
        "Night 12,Rhine,2027",
        "# exported,2027,v2",
        "Report date:,08.01.2027,,Version,3",
    ] {
        let actual = count_program_jobs(&format!("{title}\n{PROGRAM_HEADER}\na,p,9,9,5"));
        assert_eq!(actual, Ok(1), "{title}");
    }
}

#[test]
fn a_title_that_may_be_a_job_is_refused() {
    for (title, id) in [
        ("Flood,Rhine,2027,9", "a"),
        ("Job-1,p,9", "a"),
        ("Cologne,p,1000.00", "a"),
        ("Cologne,p,2000,,5", "a"),
        ("Cologne,p,,9,2027-01-08", "a"),
        ("Cologne,,9,2027", "a"),
        ("Cologne,2027,€ 5", "a"),
        ("7f3a,p,2027", "a"),
        ("Night 12,p,2027", "Night 3"),
    ] {
        let error =
            count_program_jobs(&format!("{title}\n{PROGRAM_HEADER}\nb,p,9,9,5\n{id},p,9,9,5"));
        assert!(error.unwrap_err().starts_with("line 1: the row is above the header"), "{title}");
    }
}

#[test]
fn a_day_and_month_is_accepted_only_if_no_spreadsheet_wrote_it() {
    let is_accepted = |separator: &str, limit: &str, input: &str| {
        let header = PROGRAM_HEADER.replace(',', separator);
        let row = ["a", "p", limit, "9", input].join(separator);
        count_program_jobs(&format!("{header}\n{row}")).is_ok()
    };
    for (separator, limit, expected) in [
        (",", "9.00", true),
        (",", "9", true),
        ("\t", "9.00", true),
        ("\t", "9", false),
        (";", "9.00", false),
        (";", "9,00", false),
    ] {
        for input in ["1.I", "2.II", "12.V", "1. Mai", "17.des"] {
            assert_eq!(
                is_accepted(separator, limit, input),
                expected,
                "{separator}{limit} {input}"
            );
        }
        for input in ["03.jul", "13. Jul"] {
            assert!(!is_accepted(separator, limit, input), "{separator}{limit} {input}");
        }
    }
}

#[test]
fn an_incomplete_job_that_resembles_a_title_is_refused() {
    let result = count_program_jobs(&format!("Cologne,p,2027\n{PROGRAM_HEADER}\nj-1,p,9,9,5"));
    assert!(result.is_err());
    let count_jobs = |title: &str| {
        count_program_jobs(&format!("{title}\n{PROGRAM_HEADER}\nj-1,P17,9,9,5\nj-2,100234,9,9,5"))
    };
    for row in ["Cologne,P5,2027", "Cologne,100777,2027,,5", "j-0,P5,,,", "j-0,P5,open,open,x"] {
        let expected = "line 1: the row is above the header";
        assert!(count_jobs(row).is_err_and(|error| error.starts_with(expected)), "{row}");
    }
    for title in ["Flood,Q1,2027", "Night,12,2027", "Beneficiary:,P17,,,", "j-1,to j-2"] {
        assert_eq!(count_jobs(title), Ok(2), "{title}");
    }
}

#[test]
fn a_title_of_two_words_and_a_year_is_refused_only_if_it_is_a_whole_job() {
    let count_jobs = |title| count_program_jobs(&format!("{title}\n{PROGRAM_HEADER}\nj-1,p,9,9,5"));
    assert_eq!(count_jobs("Cologne,q,2027"), Ok(1));
    assert!(count_jobs("Cologne,q,2027,9").is_err());
}

#[test]
fn a_title_is_accepted_with_any_common_date_format() {
    for date in [
        "08.01.27",
        "1/8/27",
        "08-01-2027",
        "2027/01/08",
        "8. 1. 2027",
        "8 January 2027",
        "8. März 2027",
        "08-Jan-27",
        "\"January 8, 2027\"",
        "2027-01-08 12:30",
        "2027-01-08T12:30:00+01:00",
        "1/8/2027 9:30 PM",
        "January 2027",
        "Q1",
        "FY2027",
        "v1.2",
    ] {
        let text = format!("Report date:,{date},,Version,3\n{PROGRAM_HEADER}\na,p,9,9,5");
        assert_eq!(count_program_jobs(&text), Ok(1), "{date}");
    }
}

#[test]
fn an_input_whose_digits_are_grouped_by_one_plain_space_is_refused() {
    let header = PROGRAM_HEADER.replace(',', ";");
    let result = count_program_jobs(&format!("{header}\na;p;9,00;9;12 500"));
    assert!(result.is_err());
    for (separator, limit, inputs, expected) in [
        (";", "9", ["12 500", "1 250 500 €"], false),
        (",", "9.00", ["12 500", "900"], false),
        (";", "9,00", ["12 500", "12 50"], true),
        (";", "9,00", ["12 500", "3.2 500"], true),
        (";", "9,00", ["12 500", "12500"], true),
        (";", "9,00", ["12  500", "13  500"], true),
        (";", "9.00", ["3 250", "4 100"], true),
    ] {
        assert_eq!(accepts_inputs(separator, limit, &inputs), expected, "{inputs:?}");
    }
}

fn accepts_inputs(separator: &str, limit: &str, inputs: &[&str]) -> bool {
    let rows =
        inputs.iter().enumerate().map(|(index, input)| format!("\nj{index};p;{limit};9;{input}"));
    let text = PROGRAM_HEADER.replace(',', ";") + &String::from_iter(rows);
    let result = count_program_jobs(&text.replace(';', separator));
    result.inspect_err(|error| assert!(error.contains("column 5 (input)"), "{error}")).is_ok()
}

#[test]
fn a_date_of_any_language_among_numeric_inputs_is_refused() {
    for date in ["03.čvc", "3.heinä", "03.júl", "03.srp", "maalis.75", "bře 75", "03-Ιουλ"]
    {
        assert!(!accepts_inputs(";", "9,00", &["45.6", date]), "{date}");
        // Only a spreadsheet pads the day before a point.
        assert_eq!(
            accepts_inputs(",", "9.00", &["45.6", date]),
            !date.starts_with("03."),
            "{date}"
        );
    }
    for input in ["01.csv", "zone 12"] {
        assert!(accepts_inputs(";", "9,00", &["45.6", input, "north bank"]), "{input}");
    }
    for input in ["zone 7", "45 cm", "12 mm"] {
        assert!(accepts_inputs(";", "9,00", &["45.6", input]), "{input}");
    }
}

#[test]
fn a_column_that_has_only_rewritten_dates_is_refused() {
    for date in [
        "03.čvc",
        "04.úno",
        "3.heinä",
        "03.srp",
        "03.лип",
        "03.iul",
        "03.juuli",
        "bře 75",
        "03-Ιουλ",
    ] {
        assert!(!accepts_inputs(";", "9,00", &[date]), "{date}");
    }
    assert!(accepts_inputs(",", "9", &["12 500", "13 750"]));
}

#[test]
fn a_number_that_became_a_date_in_an_earlier_year_is_refused() {
    for date in ["03.07.2025", "03.07.25", "14.07.2021", "14.07.21", "01.07.2021", "14.07.2027"] {
        assert!(!accepts_inputs(";", "9,00", &[date]), "{date}");
    }
}

#[test]
fn a_column_of_several_rewritten_dates_is_refused() {
    assert!(!accepts_inputs(";", "9,00", &["03.čvc", "04.úno"]));
}

#[test]
fn words_that_an_unquoted_separator_splits_in_every_row_are_refused() {
    let count_jobs = |input: &str| {
        let rows = format!("a,,,p,9.00,9,{input},\nb,,,p,9.00,9,{input},\n");
        let header = "job_id,expected_steps,memory_bytes,beneficiary,limit,step_limit,input,notes";
        count_program_jobs(&format!("{header}\n{rows}"))
    };
    assert_eq!(count_jobs("\"north,bank\""), Ok(2));
    assert!(count_jobs("north,bank").is_err());
}

#[test]
fn an_unquoted_separator_in_every_row_is_refused_and_a_trailing_one_is_not() {
    let count_jobs = |columns: &str, rows: [&str; 2]| {
        let header = format!("job_id,expected_steps,memory_bytes,{columns}");
        count_program_jobs(&format!("{header}\na,,,{}\nb,,,{}\n", rows[0], rows[1]))
    };
    let limit_columns = "beneficiary,step_limit,input,limit,notes";
    let input_columns = "beneficiary,limit,step_limit,input,notes";
    for (columns, row, expected_column) in [
        (limit_columns, "p,9,5,250,000.00,", "limit"),
        (limit_columns, "p,9,5,1234,50,", "limit"),
        ("beneficiary,step_limit,input,limit,notes,author", "p,9,5,250,000.00,,", "limit"),
        ("beneficiary,step_limit,input,limit,notes,author,", "p,9,5,1,250,000.00,,,", "limit"),
        ("beneficiary,step_limit,limit,input", "p,9,250,500,", "limit"),
        ("beneficiary,limit,step_limit,input", "p,9.00,250,500,", "step_limit"),
        (input_columns, "p,9.00,9,3,75,", "input"),
        (input_columns, "p,9.00,9,zone 7,north,", "input"),
        ("limit,step_limit,input,beneficiary,notes", "9.00,9,x,Acme,Ltd,", "beneficiary"),
        (input_columns, "p,9.00,9,50.9,-6.9,", "input"),
        ("limit,step_limit,input,beneficiary,notes", "9.00,9,x,Acme, Ltd,", "beneficiary"),
    ] {
        let error = count_jobs(columns, [row; 2]).expect_err(row);
        assert!(error.contains(&format!("({expected_column}): the value may continue")), "{error}");
    }
    for (columns, rows) in [
        (limit_columns, ["p,9,5,250000.00,,"; 2]),
        (limit_columns, ["p,9,5,250,urgent,"; 2]),
        (limit_columns, ["p,9,5,250,100"; 2]),
        (limit_columns, ["p,9,5,2500.00,100,", "p,9,5,250,,"]),
        (input_columns, ["p,9.00,9,3.75,2027-01-08,", "p,9.00,9,3.75,site 7,"]),
        ("beneficiary,limit,step_limit,input", ["p,250000,1000000,375,"; 2]),
        ("beneficiary,input,limit,step_limit", ["p,3,250,100,"; 2]),
    ] {
        assert_eq!(count_jobs(columns, rows), Ok(2), "{rows:?}");
    }
}

#[test]
fn a_heading_with_a_scale_is_not_the_limit() {
    let read_heading = |heading: &str| {
        read_jobs(CLEAN_FILE.replace("beneficiary,limit", heading).as_bytes(), None)
    };
    for scale in ["(%)", "%", "‰", "（％）", "(千円)", "(тыс.)"] {
        let error = read_heading(&format!("beneficiary,limit {scale}")).map(drop).unwrap_err();
        assert!(error.to_string().contains("states a scale"), "{error}");
    }
    for heading in
        ["beneficiary,Limit (€)", "beneficiary*,limit*", "beneficiary (имя),limit\u{a0}:"]
    {
        read_heading(heading).unwrap();
    }
}

fn create_file_with_unit(unit: &[u8]) -> Vec<u8> {
    [b"job_id,beneficiary,kernel,limit (", unit, b")\nj,b,scatter,9\n"].concat()
}

#[test]
fn a_scale_is_refused_in_every_encoding_and_quantity_column() {
    // Shift-JIS, Windows-1251, Windows-1252 and GBK.
    for scale in [&b"\x90\xe7\x89\x7e"[..], b"\xf2\xfb\xf1.", b"\x89", b"\xa2", b"\xa3\xa5"] {
        let error = read_jobs(&create_file_with_unit(scale)[..], None).map(drop).unwrap_err();
        assert!(error.to_string().contains("states a scale"), "{error}");
    }
    let text = "job_id,beneficiary,limit,step_limit,expected_steps,memory_bytes\nj,b,9,9,,\n";
    read_jobs(text.as_bytes(), create_program()).unwrap();
    for (name, scale) in [("step_limit", "百万"), ("expected_steps", "%"), ("memory_bytes", "МБ")]
    {
        let text = text.replace(name, &format!("{name} ({scale})"));
        let error = read_jobs(text.as_bytes(), create_program()).map(drop).unwrap_err();
        assert!(error.to_string().starts_with("line 1: "), "{error}");
    }
}

#[test]
fn a_currency_sign_in_a_legacy_encoding_may_follow_the_heading_of_the_limit() {
    let read_unit = |unit: &[u8]| read_jobs(&create_file_with_unit(unit)[..], None).ok();
    let expected = Some(read_unit(b"").unwrap());
    // Shift-JIS, GBK, EUC-KR, Windows-874 and code page 850.
    for sign in [&b"\x81\x8f"[..], b"\xa3\xa4", b"\xa3\xdc", b"\xdf", b"\x9c"] {
        assert!(read_unit(sign) == expected, "{sign:x?}");
        // A thousand in Shift-JIS.
        assert!(read_unit(&[sign, b"\x90\xe7"].concat()).is_none(), "{sign:x?}");
    }
}

#[test]
fn a_dollar_sign_in_code_page_950_may_follow_the_heading_of_the_limit() {
    let result = read_jobs(&create_file_with_unit(b"\xa2\x43")[..], None);
    assert!(result.is_ok());
}

#[test]
fn a_priority_comes_from_its_row_or_else_from_the_option_and_is_at_most_9() {
    let read_priorities = |cell: &str, priority, program| {
        let file = format!("job_id,beneficiary,limit,Priority\na,b,1,{cell}\nc,d,1,\n");
        let step_limit = Some(1000);
        let options =
            gerdt_jobs_file::JobsFileOptions { priority, step_limit, ..Default::default() };
        let list = gerdt_jobs_file::read_jobs_with_options(file.as_bytes(), program, &options);
        let list = list.map_err(|error| error.to_string())?;
        Ok::<_, String>(Vec::from_iter(list.jobs.iter().map(|job| job.priority)))
    };
    assert_eq!(read_priorities("9", 0, None), Ok(vec![9, 0]));
    assert_eq!(read_priorities("0", 3, create_program()), Ok(vec![0, 3]));
    for (cell, priority) in [("10", 0), ("high", 0), ("-1", 0), ("1", 10)] {
        assert!(read_priorities(cell, priority, None).unwrap_err().contains("priority"), "{cell}");
    }
}
