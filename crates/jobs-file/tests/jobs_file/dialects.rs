//! Generated jobs files give the jobs of the clean file. Only an ambiguous one may be refused.

use gerdt_jobs_file::{ProgramOptions, read_jobs};
use gerdt_types::JobSpec;
use gerdt_workloads::Kernel;
use rayon::prelude::*;

const SEPARATORS: [&str; 4] = [",", ";", "\t", "|"];
const LEADING_COLUMNS: &str = "job_id,beneficiary,step_limit,expected_steps,memory_bytes";
/// Notations of the same two limits.
const LIMITS: [[&str; 2]; 8] = [
    ["250000.00", "1200000.00"],
    ["250000", "1200000"],
    ["250,000.00", "1200000.00"],
    ["250,000.00", "1200000,00"],
    ["250000.00", "1,200,000.00"],
    ["250000,00", "1200000,0"],
    ["250.000,00", "1 200 000,00"],
    ["250'000,00", "1,20E+06"],
];

#[derive(Clone, Copy, PartialEq)]
enum Quoting {
    Always,
    Necessary,
    /// Cells with a space, as in a template that quotes only its text columns.
    Text,
    Never,
}

#[derive(Clone, Copy)]
struct Dialect {
    separator: &'static str,
    quoting: Quoting,
    /// The numbers of trailing separators in the header and in the two rows.
    trailing_counts: [usize; 3],
}

impl Dialect {
    fn is_quoted(&self, cell: &str) -> bool {
        match self.quoting {
            Quoting::Always => true,
            Quoting::Necessary => cell.contains(self.separator),
            Quoting::Text => cell.contains(' '),
            Quoting::Never => false,
        }
    }

    fn format_file(&self, records: &[Vec<&str>; 3]) -> String {
        String::from_iter(records.iter().zip(self.trailing_counts).map(|(cells, count)| {
            let cells = Vec::from_iter(cells.iter().map(|&cell| {
                if self.is_quoted(cell) { format!("\"{cell}\"") } else { cell.to_owned() }
            }));
            format!("{}{}\n", cells.join(self.separator), self.separator.repeat(count))
        }))
    }
}

fn list_dialects() -> Vec<Dialect> {
    let mut dialects = Vec::new();
    for separator in SEPARATORS {
        for quoting in [Quoting::Always, Quoting::Necessary, Quoting::Text, Quoting::Never] {
            for trailing_counts in [[0; 3], [2; 3], [0, 1, 1], [1, 0, 0], [3, 0, 0], [1, 2, 2]] {
                dialects.push(Dialect { separator, quoting, trailing_counts });
            }
        }
    }
    dialects
}

fn parse_jobs(text: &str) -> Result<Vec<JobSpec>, String> {
    let program = ProgramOptions::new(Kernel::Montecarlo.get_elf().to_vec(), None).unwrap();
    let list = read_jobs(text.as_bytes(), Some(program));
    list.map(|list| list.jobs).map_err(|error| error.to_string())
}

fn check_dialects(limits: [&str; 2], note: &str, is_input_last: bool) {
    let mut records = [
        Vec::from_iter(LEADING_COLUMNS.split(',').chain(["input", "limit", "notes"])),
        vec!["j0", "p0", "1000000", "", "", "700000 1 0 1", limits[0], note],
        vec!["j1", "p1", "1000000", "", "", "3.75 2", limits[1], note],
    ];
    if is_input_last {
        records.iter_mut().for_each(|cells| cells.swap(5, 6));
    }
    let dialects = list_dialects();
    let expected = parse_jobs(&dialects[0].format_file(&records)).unwrap();
    assert_eq!(Vec::from_iter(expected.iter().map(|job| job.limit.0)), [25_000_000, 120_000_000]);
    for dialect in dialects {
        let [header_count, row_count, _] = dialect.trailing_counts;
        let is_split = |cell: &&str| cell.contains(dialect.separator) && !dialect.is_quoted(cell);
        let is_ambiguous = limits.iter().any(is_split)
            || (row_count > header_count
                && is_input_last
                && note == "50667"
                && !dialect.is_quoted(records[1][6]));
        for title in ["", "Q1 flood,Rhine,2027\n\nRhine | Total: 1_450_000.00 EUR,,\r\n"] {
            let title = title.replace(',', dialect.separator).replace('_', ",");
            let text = title + &dialect.format_file(&records);
            match parse_jobs(&text) {
                Ok(jobs) => assert_eq!(jobs, expected, "{text}"),
                Err(error) => {
                    let names_cause = error.contains("separator") || error.contains("cells");
                    assert!(is_ambiguous && names_cause, "{text}{error}");
                }
            }
        }
    }
}

#[test]
fn every_dialect_gives_the_clean_result_unless_it_is_ambiguous() {
    LIMITS.into_par_iter().for_each(|limits| {
        for note in ["", "urgent", "50667"] {
            for is_input_last in [false, true] {
                check_dialects(limits, note, is_input_last);
            }
        }
    });
}

#[test]
fn a_job_above_the_header_is_refused_if_it_ends_with_a_labelled_amount() {
    for separator in SEPARATORS {
        let text = format!("j0,p,9,,,5,9.00,NOTE\n{LEADING_COLUMNS},input,limit,notes\n");
        let text = text.replace(',', separator).replace("NOTE", "Sum insured: 250,000 EUR");
        let error = parse_jobs(&text).expect_err(&text);
        assert!(error.starts_with("line 1: the row is above the header"), "{error}");
    }
}

#[test]
fn a_split_limit_with_a_currency_is_refused() {
    for header_suffix in ["", ","] {
        for limit in ["250,000.00 EUR", "250,000€", "250,000.-"] {
            let text =
                format!("{LEADING_COLUMNS},input,limit,notes{header_suffix}\nj,p,9,,,5,{limit},");
            let error = parse_jobs(&text).expect_err(&text);
            assert!(error.contains("(limit): the value may continue"), "{error}");
        }
    }
}

#[test]
fn a_quoted_or_hexadecimal_input_does_not_continue_in_the_next_cell() {
    for cells in ["\"7 1\",50667", "7 1,\"50667\"", "hex:37,50667"] {
        // The file is longer than the reader's buffer.
        let rows = (0..2000).map(|index| format!("\r\n\nj{index},\"p, q\",9,,,9.00,{cells},"));
        let text = format!("{LEADING_COLUMNS},limit,input,postcode{}", String::from_iter(rows));
        assert_eq!(parse_jobs(&text).map(|jobs| jobs.len()), Ok(2000), "{cells}");
    }
}

#[test]
fn a_file_that_two_valid_sheets_give_is_refused_whatever_its_other_rows() {
    let format_sheet = |quoting, trailing_counts, cells: [&str; 2], other_cells: [&str; 2]| {
        Dialect { separator: ",", quoting, trailing_counts }.format_file(&[
            Vec::from_iter(LEADING_COLUMNS.split(',').chain(["input", "limit", "zone"])),
            [&["j", "p", "9", "", "", "5"][..], &cells].concat(),
            [&["k", "p", "9", "", "", "5"][..], &other_cells].concat(),
        ])
    };
    for (limit, zone) in
        [("5000", "7"), ("5000", "25"), ("5000", "250"), ("250", "100.00"), ("1234", "5000")]
    {
        for other_cells in [["900.5", "7"], ["900", "1234"], ["900.5", "007"], ["900", ""]] {
            let amount = format!("{limit},{zone}");
            let sheets = [([1, 1, 1], [limit, zone]), ([1, 0, 1], [&amount, ""])];
            let [text, other_text] = sheets
                .map(|(counts, cells)| format_sheet(Quoting::Never, counts, cells, other_cells));
            assert_eq!(text, other_text);
            let error = parse_jobs(&text).expect_err(&text);
            assert!(
                error.starts_with("line 2, column 7 (limit): the value may continue"),
                "{error}"
            );

            let [jobs, other_jobs] = sheets.map(|(counts, cells)| {
                parse_jobs(&format_sheet(Quoting::Always, counts, cells, other_cells)).unwrap()
            });
            assert_ne!(jobs[0].limit, other_jobs[0].limit, "{text}");
            let unpadded_text = format_sheet(Quoting::Never, [0; 3], [limit, zone], other_cells);
            assert_eq!(parse_jobs(&unpadded_text), Ok(jobs), "{text}");
        }
    }
}

#[test]
fn a_split_limit_is_refused_with_any_unit() {
    for header_suffix in ["", ","] {
        for limit in ["1234,50 Lei", "1234,50 forint", "1,5 Mio", "2,5 million", "12,5%", "250,500"]
        {
            for other_row in ["", "k,p,9,,,5,900,,", "k,p,9,,,5,900,urgent,"] {
                let header = format!("{LEADING_COLUMNS},input,limit,notes{header_suffix}");
                let text = format!("{header}\nj,p,9,,,5,{limit},\n{other_row}");
                let error = parse_jobs(&text).expect_err(&text);
                assert!(error.contains("(limit): the value may continue"), "{error}");
            }
        }
    }
}

#[test]
fn a_split_job_id_is_refused_unless_another_row_has_a_numeric_beneficiary() {
    let text = "job_id,beneficiary,limit,step_limit,input\n1,234,5555,9000,7000,";
    assert!(parse_jobs(text).unwrap_err().contains("(job_id): the value may continue"));
    parse_jobs(&format!("{text}\n1000,234,5555,9000,7000,")).unwrap();
    parse_jobs(&text.replace("input", "input,")).unwrap();
}

#[test]
fn a_split_that_fills_the_unnamed_columns_of_every_row_is_refused() {
    let text = format!("{LEADING_COLUMNS},input,limit,notes,\nj,p,9,,,5,1234,50,");
    assert!(parse_jobs(&text).unwrap_err().contains("remove the trailing separators"));
    let error = parse_jobs(&format!("{text}\nk,p,9,,,5,900,")).unwrap_err();
    assert!(error.starts_with("line 2, column 7 (limit): the value may continue"), "{error}");
}

#[test]
fn a_numeric_remark_hides_no_split_in_a_rectangular_file() {
    let rows = "j,p,9,,,5,1234,50,\nk,p,9,,,5,900.5,7,";
    let result = parse_jobs(&format!("{LEADING_COLUMNS},input,limit,notes,\n{rows}"));
    assert!(result.is_err());
}

#[test]
fn a_split_step_limit_is_refused_in_a_rectangular_file() {
    let text = "job_id,beneficiary,limit,step_limit,input,\nj,p,9.00,250,500,";
    assert!(parse_jobs(text).unwrap_err().contains("(step_limit): the value may continue"));
    parse_jobs(&text.replace("250", "250000")).unwrap();
}

#[test]
fn no_other_row_hides_a_split() {
    for limit in
        ["250,500", "1234,50", "1234,50 euros", "1234,5 kr.", "1234,50 (100%)", "250,500 of 900"]
    {
        for other in ["900,,", "900.00,urgent,", "\"900\",7,", "250000,2.5,"] {
            let rows = [format!("a,p,9,,,5,{limit},"), format!("b,p,9,,,5,{other}")];
            for (first, second) in [(0, 1), (1, 0)] {
                let text = format!(
                    "{LEADING_COLUMNS},input,limit,notes\n{}\n{}",
                    rows[first], rows[second]
                );
                let expected =
                    format!("line {}, column 7 (limit): the value may continue", 2 + first);
                assert!(
                    parse_jobs(&text).is_err_and(|error| error.starts_with(&expected)),
                    "{text}"
                );
            }
        }
    }
}

#[test]
fn a_malformed_digit_group_hides_no_split() {
    for limit in ["1200,000.00", "1200,500"] {
        let rows = format!("a,p,9,,,5,250,000.00,\nb,p,9,,,5,{limit},");
        let error = parse_jobs(&format!("{LEADING_COLUMNS},input,limit,notes\n{rows}"));
        assert!(error.unwrap_err().contains("(limit): the value may continue"), "{limit}");
    }
}

#[test]
fn a_split_remark_hides_no_split_limit_of_another_row() {
    let rows = "a,p,9,,,5,250,000.00,,\nb,p,9,,,5,900.00,north,bank,";
    let result = parse_jobs(&format!("{LEADING_COLUMNS},input,limit,notes,author\n{rows}"));
    assert!(result.is_err());
}

#[test]
fn a_rate_hides_no_split_limit_of_another_row() {
    let rows = "a,p,9,,,5,250000,2.5,\nb,p,9,,,5,250,000,";
    assert!(parse_jobs(&format!("{LEADING_COLUMNS},input,limit,notes\n{rows}")).is_err());
}

#[test]
fn a_split_limit_with_a_numeric_annotation_is_refused() {
    let text = format!("{LEADING_COLUMNS},input,limit,notes\nj,p,9,,,5,250,000 (100%),");
    assert!(parse_jobs(&text).is_err());
}

#[test]
fn a_rate_may_follow_the_limit_in_a_row_with_a_trailing_separator() {
    for rate in ["2.5", "0.75", "12.5", "5%", "10 %", "100%", "5‰"] {
        let text = format!("{LEADING_COLUMNS},input,limit,notes\nj,p,9,,,5,250000,{rate},");
        assert_eq!(parse_jobs(&text).map(|jobs| jobs[0].limit.0), Ok(25_000_000), "{rate}");
    }
}

/// Returns whether a file is accepted whose `rows` start at `limit` and end with a separator.
fn accepts_limits(header_suffix: &str, rows: &[&str]) -> bool {
    let rows = rows.iter().enumerate().map(|(index, cells)| format!("\nj{index},p,9,,,5,{cells},"));
    let rows = String::from_iter(rows);
    parse_jobs(&format!("{LEADING_COLUMNS},input,limit,zone{header_suffix}{rows}")).is_ok()
}

#[test]
fn a_single_row_with_two_readings_of_its_limit_is_refused() {
    for cells in ["5000,7", "5000,25", "5000,250", "250,100"] {
        assert!(!accepts_limits(",", &[cells]), "{cells}");
    }
}

#[test]
fn a_number_list_a_date_or_a_uuid_may_follow_the_limit() {
    let uuids = ["3f2a9c10-aa", "123e4567-e89b-12d3-a456-426614174000"];
    for cell in ["70 1 0 1", "70 1", "7.5 -1 0", "9 Jan 2027"].into_iter().chain(uuids) {
        for suffix in ["", ","] {
            let header = format!("{LEADING_COLUMNS},limit,input,notes{suffix}");
            let is_list = cell.starts_with('7');
            if is_list || suffix == "," {
                let jobs = parse_jobs(&format!("{header}\nj,p,9,,,5000,{cell},urgent,"));
                assert_eq!(jobs.map(|jobs| jobs[0].limit.0), Ok(500_000), "{cell}");
            }
            assert!(accepts_limits(suffix, &[&format!("5000,{cell}")]), "{cell}");
        }
    }
    for limit in ["1234,50 of 9000", "1234,25 EUR 2027", "1,200 000", "1,2345678E-03"] {
        assert!(!accepts_limits(",", &[limit]), "{limit}");
    }
}

#[test]
fn a_split_limit_with_padded_decimals_or_an_exponent_is_refused() {
    for (suffix, limit) in [("", "1234,5000"), ("", "1,2345E+03"), (",", "1,2345E+03")] {
        assert!(!accepts_limits(suffix, &[limit]), "{limit}");
    }
    assert!(accepts_limits("", &["250000,2027"]));
}

#[test]
fn a_remark_that_starts_with_a_digit_hides_no_split_number() {
    for remark in ["900,2027-01-09", "900.5,2nd floor", "900,9 Jan 2027", "900,70 1 0 1"] {
        assert!(!accepts_limits(",", &["250,500", remark]), "{remark}");
    }
    for remark in ["900,2027-01-09", "900,9 Jan 2027"] {
        assert!(!accepts_limits(",", &["1234,50 EUR", remark]), "{remark}");
    }
}

#[test]
fn a_split_limit_with_padded_decimals_is_refused_in_a_rectangular_file() {
    assert!(!accepts_limits(",", &["1234,5000"]));
}

#[test]
fn a_numbered_remark_hides_no_split_limit_with_a_unit() {
    assert!(!accepts_limits(",", &["1234,50 EUR", "900.5,2nd floor"]));
}

#[test]
fn a_split_limit_with_four_decimals_and_a_scale_is_refused() {
    for suffix in ["", ","] {
        for limit in ["1,2345 Mio", "1,2500 Mio", "12,34567млн", "125,2345 million", "250, 000"]
        {
            assert!(!accepts_limits(suffix, &[limit]), "{limit}");
        }
        for cells in ["5000,1012 Amsterdam", "500,80331 München", "500,2027 flood", "5000,1200 m"]
        {
            assert!(accepts_limits(suffix, &[cells]), "{cells}");
        }
    }
}

#[test]
fn no_code_in_another_row_hides_a_split_limit() {
    for other in ["900.5,7", "900,1234", "900.5,007", "\"900\",7"] {
        assert!(accepts_limits(",", &[other]), "{other}");
        for cells in ["5000,7", "5000,25", "5000,250", "250,100", "250000,040"] {
            assert!(!accepts_limits(",", &[cells, other]), "{cells} {other}");
        }
    }
}

#[test]
fn a_long_split_limit_with_a_scale_is_refused() {
    assert!(!accepts_limits("", &["1234,5678 Mio"]));
}

#[test]
fn a_split_limit_with_a_scale_that_resembles_a_postcode_is_refused() {
    let is_accepted = accepts_limits("", &["750,5611 MN Euro"]);
    assert!(!is_accepted);
}

#[test]
fn a_split_limit_with_a_space_is_refused_in_a_rectangular_file() {
    assert!(!accepts_limits(",", &["250, 500"]));
}

/// Returns the error of a file whose last two headings are `column,notes`, above `cells`.
fn find_split_error(column: &str, cells: &[u8]) -> Option<String> {
    let others = ["beneficiary", "input", "limit"].into_iter().filter(|&name| name != column);
    let others = Vec::from_iter(others).join(",");
    let prefix =
        format!("job_id,step_limit,expected_steps,memory_bytes,{others},{column},notes\nj,9,,,");
    let file = [prefix.as_bytes(), b"\"5\",\"5\",", cells, b","].concat();
    let program = ProgramOptions::new(Kernel::Montecarlo.get_elf().to_vec(), None).unwrap();
    read_jobs(&file[..], Some(program)).err().map(|error| error.to_string())
}

#[test]
fn a_legacy_encoding_hides_no_split_value() {
    for (column, cells) in [
        // Windows-1252.
        ("limit", &b"250,000\x80"[..]),
        ("limit", b"250,000\xa0EUR"),
        ("limit", b"1,5\xa0Mio"),
        ("limit", b"1234,50\xa0\x80"),
        ("limit", b"125,2345\xa0k\x80"),
        ("limit", b"250,\xa0000"),
        ("input", b"52,5\xb0"),
        ("beneficiary", b"Acme,\xd6sterreich"),
        // Shift-JIS and Windows-1251.
        ("limit", b"250,000\x89\x7e"),
        ("limit", b"1234,5\x89\xad"),
        ("limit", b"1,5\xec\xeb\xed"),
        ("limit", b"1,2345\xec\xeb\xed"),
    ] {
        let error = find_split_error(column, cells).unwrap_or_default();
        let expected = format!("({column}): the value may continue");
        assert!(error.contains(&expected), "{}: {error}", cells.escape_ascii());
    }
    for cells in [
        &b"5000,\xd6sterreich"[..],
        b"500,80331 M\xfcnchen",
        b"5000,5\xa0%",
        b"5000,5\x89",
        b"5000.00,12 Hauptstra\xdfe",
    ] {
        assert_eq!(find_split_error("limit", cells), None, "{}", cells.escape_ascii());
    }
}

#[test]
fn a_parenthesis_hides_no_scale_of_a_limit_below_100_in_any_encoding() {
    for cells in [
        // Windows-1252, ISO 8859-15 and Windows-1251.
        &b"1,2345 (\xa3m)"[..],
        b"1,2345 (\xa4 Mio)",
        b"12,3456 (k\xa4)",
        b"1,2345 (\xec\xeb\xed)",
        "1,2345 (млн)".as_bytes(),
    ] {
        let error = find_split_error("limit", cells).unwrap_or_default();
        assert!(error.contains("(limit): the value may continue"), "{}", cells.escape_ascii());
    }
    assert!(accepts_limits(",", &["500,2027 (flood)", "50,2027 (3)"]));
}

#[test]
fn a_sign_or_a_parenthesis_hides_no_scale_of_a_split_limit() {
    for limit in ["1,2345 €m", "1,2345 (Mio)", "125,2345 (€ bn)"] {
        assert!(!accepts_limits(",", &[limit]), "{limit}");
    }
}

#[test]
fn a_postcode_or_a_period_after_a_small_limit_is_no_scale() {
    // The unquoted `input` of `accepts_limits` would also read as `5,500`.
    assert_eq!(find_split_error("limit", b"500,2027 M&A"), None);
    for suffix in ["", ","] {
        for cells in [
            "750,5611 MN Eindhoven",
            "500,1012 BN Amsterdam",
            "500,5211BN 's-Hertogenbosch",
            "50,2027Q1",
            "75,20270109T120000Z",
        ] {
            assert!(accepts_limits(suffix, &[cells]), "{cells}");
        }
        for limit in ["750,5611 MN", "750,5611 MN EUR", "750,5611 mn Euro", "1,2345 BN Euro"] {
            assert!(!accepts_limits(suffix, &[limit]), "{limit}");
        }
    }
}

#[test]
fn two_cells_that_are_no_amount_stay_two_cells() {
    for cells in ["250000,042", "1234,5678", "1234,50 2027"] {
        assert!(accepts_limits("", &[cells]), "{cells}");
    }
}

#[test]
fn a_row_that_no_split_explains_shows_that_the_writer_appends_separators() {
    let header = "beneficiary,limit,step_limit,expected_steps,memory_bytes,input,job_id,code";
    let text = format!("{header}\np,9.00,9000,,,7 1,1,234,");
    assert!(parse_jobs(&text).unwrap_err().contains("(job_id): the value may continue"));
    let jobs = parse_jobs(&format!("{text}\np,9.00,9000,,,7 1,k,09.01.2027,")).unwrap();
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| &*job.name)), ["1", "k"]);
}

/// No reader can tell these apart, so the manual states them as a limit.
#[test]
fn a_damaged_sheet_can_have_the_bytes_of_a_valid_one() {
    for (columns, valid_cells, damaged_value) in [
        ("limit,input,beneficiary,notes", ["9.00", "5", "Acme", "Ltd"], "Acme,Ltd"),
        ("beneficiary,input,limit,notes", ["p", "5", "1234", "5678"], "1234,5678"),
        ("beneficiary,input,limit,notes", ["p", "5", "1234", "50 2027"], "1234,50 2027"),
        ("beneficiary,memory_bytes,limit,input", ["p", "", "25", "5000"], "25,5000"),
        ("beneficiary,limit,expected_steps,input", ["p", "9.00", "250", "500"], "250,500"),
    ] {
        let format_sheet = |cells: &[&str], trailing_count| {
            let trailing_counts = [1, trailing_count, 0];
            Dialect { separator: ",", quoting: Quoting::Never, trailing_counts }.format_file(&[
                Vec::from_iter(["job_id", "step_limit"].into_iter().chain(columns.split(','))),
                [&["j", "9000000"], cells].concat(),
                Vec::new(),
            ])
        };
        let text = format_sheet(&valid_cells, 1);
        assert_eq!(text, format_sheet(&[valid_cells[0], valid_cells[1], damaged_value, ""], 0));
        assert_eq!(parse_jobs(&text).map(|jobs| jobs.len()), Ok(1), "{text}");
    }
}

#[test]
fn a_cell_that_can_be_decimals_and_a_unit_is_accepted_in_quotes() {
    for (limit, cell) in [("250000", "12 Kerkstraat"), ("5000", "4 Dam"), ("50", "1012 Amsterdam")]
    {
        assert!(!accepts_limits(",", &[&format!("{limit},{cell}")]), "{cell}");
        assert!(accepts_limits(",", &[&format!("{limit},\"{cell}\"")]), "{cell}");
    }
}
