//! Workbooks and Parquet files give the jobs of the same table in CSV.

use crate::rules::{assert_refused, create_options, read_file};
use gerdt_types::JobSpec;
use parquet::{
    basic::Compression,
    column::writer::ColumnWriter,
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::parser::parse_message_type,
};
use std::io::{Cursor, Write};
use zip::{ZipWriter, write::SimpleFileOptions};

const HEADINGS: [&str; 5] = ["job_id", "beneficiary", "limit", "step_limit", "input"];
const ROW: [&str; 5] = ["j", "p", "9", "9", "5"];
/// Number formats, and whether an amount in EUR may have them.
const TEXT_FORMATS: [(&str, bool); 11] = [
    (r"#,##0.00\ [$zł-415]", false),
    (r"0\ \k\r", false),
    ("#,##0 &quot;TEUR&quot;", false),
    ("0.0 &quot;m€&quot;", false),
    ("0.000%", false),
    ("&quot;Fr.&quot; #,##0.00", false),
    (r"#,##0.00\ [$EUR];[Red]\-#,##0.00\ [$EUR]", true),
    ("[Blue]General &quot;Euro&quot;", true),
    (r"_-* #,##0.00\ _z_ł_-;\-0;&quot;nil&quot;;@", true),
    ("[$€-x-euro2]0.00", true),
    ("[$-en-US]0.000E+00", true),
];

fn read_bytes(bytes: impl AsRef<[u8]>) -> Result<Vec<JobSpec>, String> {
    read_file(bytes, &create_options("EUR", &[], &[]))
}

fn read_csv(rows: &str) -> Result<Vec<JobSpec>, String> {
    Ok(read_bytes(format!("{}\n{rows}", HEADINGS.join(","))).unwrap())
}

/// A cell is its XML, a number, or else text. The styles 1 to 6 are a date, euros, yen, Excel's
/// accounting format in dollars, the reader's local currency, and percent. Those of `TEXT_FORMATS` follow.
fn format_sheet<const N: usize>(rows: &[[&str; N]]) -> String {
    let format_cell = |cell: &&str| match cell.parse::<f64>() {
        _ if cell.starts_with("<c") => cell.to_string(),
        Ok(_) => format!("<c><v>{cell}</v></c>"),
        Err(_) => format!("<c t='inlineStr'><is><t>{cell}</t></is></c>"),
    };
    let rows = rows
        .iter()
        .map(|row| format!("<row>{}</row>", String::from_iter(row.iter().map(format_cell))));
    format!("<worksheet><sheetData>{}</sheetData></worksheet>", String::from_iter(rows))
}

/// Each sheet is its state and its XML. `settings` is XML that follows the list of sheets.
fn create_archive(sheets: &[(&str, &[u8])], settings: &str) -> ZipWriter<Cursor<Vec<u8>>> {
    const SCHEMA: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    let mut add_member = |name: &str, content: &[u8]| {
        archive.start_file(name, SimpleFileOptions::default()).unwrap();
        archive.write_all(content).unwrap();
    };
    let (mut list, mut links) = (String::new(), String::new());
    for (index, (state, xml)) in sheets.iter().enumerate() {
        list += &format!("<sheet name='s{index}' state='{state}' r:id='r{index}'/>");
        links += &format!(
            "<Relationship Id='r{index}' Type='{SCHEMA}/worksheet' Target='worksheets/{index}.xml'/>"
        );
        add_member(&format!("xl/worksheets/{index}.xml"), xml);
    }
    let root =
        format!("<Relationship Id='r' Type='{SCHEMA}/officeDocument' Target='xl/workbook.xml'/>");
    add_member("_rels/.rels", format!("<Relationships>{root}</Relationships>").as_bytes());
    add_member(
        "xl/_rels/workbook.xml.rels",
        format!("<Relationships>{links}</Relationships>").as_bytes(),
    );
    add_member(
        "xl/workbook.xml",
        format!("<workbook xmlns:r='{SCHEMA}'><sheets>{list}</sheets>{settings}</workbook>")
            .as_bytes(),
    );
    let (mut formats, mut cell_styles) = (String::new(), String::new());
    for (id, (code, _)) in (166..).zip(TEXT_FORMATS) {
        formats += &format!("<numFmt numFmtId='{id}' formatCode='{code}'/>");
        cell_styles += &format!("<xf numFmtId='{id}'/>");
    }
    let styles = format!(
        "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='0.00 [$€-407]'/>\
        <numFmt numFmtId='165' formatCode='[$¥-411]0'/>\
        <numFmt numFmtId='44' formatCode='_($* 0.00_)'/>{formats}</numFmts><cellXfs><xf numFmtId='0'/>\
        <xf numFmtId='14'/><xf numFmtId='164'/><xf numFmtId='165'/>\
        <xf numFmtId='44'/><xf numFmtId='7'/><xf numFmtId='9'/>{cell_styles}</cellXfs></styleSheet>"
    );
    add_member("xl/styles.xml", styles.as_bytes());
    archive
}

fn create_workbook(sheets: &[(&str, &[u8])]) -> Vec<u8> {
    create_archive(sheets, "").finish().unwrap().into_inner()
}

fn read_sheet<const N: usize>(rows: &[[&str; N]]) -> Result<Vec<JobSpec>, String> {
    read_bytes(create_workbook(&[("visible", format_sheet(rows).as_bytes())]))
}

#[test]
fn typed_cells_of_a_workbook_need_no_guess() {
    let jobs = read_sheet(&[
        ["Flood jobs", "", "", "", ""],
        HEADINGS,
        ["1001", "Acme, Ltd", "<c s='2'><v>1234.5600000000002</v></c>", "1E+9", "250.125"],
        [""; 5],
        ["j2", "17", "<c s='5'><f>3*4</f><v>12</v></c>", "9", "2.9999999999999996"],
        ["Total", "", "1246.56", "", ""],
    ]);
    assert_eq!(jobs, read_csv("1001,\"Acme, Ltd\",1234.56,1e9,250.125\nj2,17,12,9,3"));
}

#[test]
fn a_cell_of_a_workbook_that_has_lost_its_value_is_refused() {
    for (index, cell, expected) in [
        (0, "4000123456789011", "rounded it to 15 digits"),
        (4, "1234567890123457", "rounded it to 15 digits"),
        (0, "1.5", "a number with a fraction"),
        (2, "1.234", "at most 2 decimals"),
        (2, "<c s='3'><v>80000</v></c>", "another currency"),
        (2, "<c s='4'><v>80000</v></c>", "another currency"),
        (2, "<c s='6'><v>0.5</v></c>", "may be a scale"),
        (4, "<c s='1'><v>46571</v></c>", "\"2027-07-03\": the cell is a date"),
        (4, "<c t='e'><v>#DIV/0!</v></c>", "error value"),
        (4, "<c><f>A1</f></c>", "no saved result"),
        (4, "3,75", "decimal comma"),
    ] {
        let mut row = ROW;
        row[index] = cell;
        assert_refused(read_sheet(&[HEADINGS, row]), expected);
        assert_refused(read_sheet(&[HEADINGS, row]), &format!("line 2, column {}", index + 1));
    }
    assert_refused(read_sheet(&[ROW, HEADINGS]), "line 1: the row is above the header");
}

#[test]
fn the_format_of_a_limit_shows_no_text_but_the_currency() {
    for (style, (code, is_accepted)) in (7..).zip(TEXT_FORMATS) {
        let cell = format!("<c s='{style}'><v>9</v></c>");
        let expected = read_csv("j,p,9,9,9");
        let actual = read_sheet(&[HEADINGS, ["j", "p", &cell, "9", "9"]]);
        match is_accepted {
            true => assert_eq!(actual, expected, "{code}"),
            false => assert_refused(actual, "line 2, column 3 (limit): the cell's format shows"),
        }
        // An input has its own unit.
        assert_eq!(read_sheet(&[HEADINGS, ["j", "p", "9", "9", &cell]]), expected, "{code}");
    }
}

/// XlsxWriter, and so pandas, saves 0 as the result of every formula.
#[test]
fn a_formula_that_awaits_recalculation_is_refused() {
    let read_limit = |cell, flag| {
        let sheet = format_sheet(&[HEADINGS, ["j", "p", cell, "9", "5"]]);
        let settings = format!("<calcPr calcId='124519' {flag}/>");
        let archive = create_archive(&[("visible", sheet.as_bytes())], &settings);
        read_bytes(archive.finish().unwrap().into_inner())
    };
    for flag in ["fullCalcOnLoad='1'", "calcMode='manual' calcOnSave='0'"] {
        assert_refused(read_limit("<c><f>3*3</f><v>0</v></c>", flag), "recalculate the workbook");
        assert_eq!(read_limit("9", flag), read_csv("j,p,9,9,5"));
    }
    assert_eq!(
        read_limit("<c><f>3*3</f><v>9</v></c>", "fullCalcOnLoad='0'"),
        read_csv("j,p,9,9,5")
    );
}

/// LibreOffice keeps those results, and removes the flag.
#[test]
fn a_column_whose_formulas_are_all_zero_is_refused() {
    let [zero, nine] = ["<c><f>A1</f><v>0</v></c>", "<c><f>A1</f><v>9</v></c>"];
    let (job, total) = (["k", "p", zero, "9", "5"], ["Total", "", nine, "", ""]);
    assert_refused(
        read_sheet(&[HEADINGS, ROW, job, total]),
        "line 3, column 3 (limit): every formula",
    );
    assert_refused(read_sheet(&[HEADINGS, ["j", "p", nine, "9", zero]]), "(input): every formula");
    let actual = read_sheet(&[HEADINGS, ["j", "p", nine, "9", "5"], job]);
    assert_eq!(actual, read_csv("j,p,9,9,5\nk,p,0,9,5"));
}

#[test]
fn a_chain_in_swiss_francs_accepts_their_abbreviation() {
    let style = 7 + TEXT_FORMATS.iter().position(|(code, _)| code.contains("Fr.")).unwrap();
    let sheet =
        format_sheet(&[HEADINGS, ["j", "p", &format!("<c s='{style}'><v>9</v></c>"), "9", "5"]]);
    let workbook = create_workbook(&[("visible", sheet.as_bytes())]);
    assert_eq!(read_file(workbook, &create_options("CHF", &[], &[])), read_csv("j,p,9,9,5"));
}

#[test]
fn an_unknown_column_may_hold_a_date_but_no_unreadable_value() {
    let read_cell = |cell| {
        let rows = [
            ["job_id", "beneficiary", "limit", "step_limit", "Paid to date"],
            ["j", "p", "9", "9", cell],
        ];
        read_sheet(&rows)
    };
    assert_eq!(read_cell("<c s='1'><v>46571</v></c>"), read_csv("j,p,9,9,"));
    for cell in ["<c t='e'><v>#REF!</v></c>", "<c><f>A1</f></c>"] {
        assert_refused(read_cell(cell), "could change an amount");
    }
}

#[test]
fn only_a_column_of_dates_accepts_a_date() {
    let schema = gerdt_jobs_file::Schema { required: &HEADINGS, ..Default::default() };
    let row = ["j", "p", "9", "<c s='1'><v>0.5</v></c>", "<c s='1'><v>46571</v></c>"];
    let workbook = create_workbook(&[("visible", format_sheet(&[HEADINGS, row]).as_bytes())]);
    let mut dates = Vec::new();
    let result = gerdt_jobs_file::read_table(&workbook[..], &schema, |row| {
        assert!(row.parse_optional("input", str::parse::<String>).is_err());
        assert!(row.parse_optional_date("step_limit", str::parse::<String>).is_err());
        row.parse_optional_date("input", str::parse::<String>).map(|date| dates.extend(date))
    });
    assert_eq!(result.map(|()| dates).unwrap(), ["2027-07-03"]);
}

#[test]
fn an_archive_of_other_files_is_no_workbook() {
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    archive.start_file("camt053.xml", SimpleFileOptions::default()).unwrap();
    assert_refused(read_bytes(archive.finish().unwrap().into_inner()), "a ZIP archive");
}

/// pandas merges the equal cells of an index.
#[test]
fn a_merged_cell_is_no_empty_cell() {
    let read_column = |heading, range| {
        let rows = [
            ["job_id", "beneficiary", "limit", "step_limit", heading],
            ["j1", "p", "9", "9", "EUR"],
            ["j2", "p", "9", "9", ""],
            ["j3", "p", "9", "9", "EUR"],
        ];
        let ranges = format!("</sheetData><mergeCells><mergeCell ref='{range}'/></mergeCells>");
        let sheet = format_sheet(&rows).replace("</sheetData>", &ranges);
        read_bytes(create_workbook(&[("visible", sheet.as_bytes())]))
    };
    for heading in ["payer", "input", "currency"] {
        let expected = format!("line 3, column 5 ({heading}): \"\": the cell is merged");
        assert_refused(read_column(heading, "E2:E3"), &expected);
        assert_refused(read_column(heading, "D3:E3"), &expected);
    }
    let expected = read_csv("j1,p,9,9,\nj2,p,9,9,\nj3,p,9,9,");
    assert_eq!(read_column("Remarks", "E2:E3"), expected);
    assert_eq!(read_column("currency", "E2:F2"), expected);
    assert_eq!(read_column("currency", "G1:G9"), expected);
}

#[test]
fn a_title_and_the_label_of_a_total_may_be_merged() {
    let rows = [["Flood jobs", "", "", "", ""], [""; 5], HEADINGS, ROW, ["Total", "", "9", "", ""]];
    let ranges =
        "</sheetData><mergeCells><mergeCell ref='A1:E2'/><mergeCell ref='A5:B5'/></mergeCells>";
    let sheet = format_sheet(&rows).replace("</sheetData>", ranges);
    assert_eq!(
        read_bytes(create_workbook(&[("visible", sheet.as_bytes())])),
        read_csv("j,p,9,9,5")
    );
}

#[test]
fn exactly_one_visible_sheet_has_the_header() {
    let [table, notes] = [&[HEADINGS, ROW][..], &[ROW]].map(format_sheet);
    let [table, notes] = [table.as_bytes(), notes.as_bytes()];
    let workbook = create_workbook(&[("visible", notes), ("hidden", table), ("visible", table)]);
    assert_eq!(read_bytes(workbook), read_csv("j,p,9,9,5"));
    assert_refused(read_bytes(create_workbook(&[("visible", table); 2])), "both have a header");
    let summary = format_sheet(&[["payer", "limit"], ["nord", "9"]]);
    let workbook = create_workbook(&[("visible", summary.as_bytes()), ("visible", table)]);
    assert_eq!(read_bytes(workbook), read_csv("j,p,9,9,5"));
    let misspelled = format_sheet(&[["job", "beneficiary", "limit"], ["k", "p", "9"]]);
    let workbook = create_workbook(&[("visible", table), ("visible", misspelled.as_bytes())]);
    assert_refused(read_bytes(workbook), "both have a header");
    let renamed = format_sheet(&[["Claim", "Insured", "limit", "payer"], ["k", "p", "9", "nord"]]);
    let workbook = create_workbook(&[("visible", table), ("visible", renamed.as_bytes())]);
    assert_refused(read_bytes(workbook), "both have a header");
    assert_refused(read_bytes(create_workbook(&[("visible", notes)])), "no header row");
    assert_refused(read_bytes(b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1"), "save it as .xlsx");
}

#[test]
fn a_small_archive_with_a_huge_content_is_refused() {
    let mut archive = create_archive(&[("visible", &vec![b' '; 16 << 20])], "");
    for index in 0..64 {
        archive.deep_copy_file("xl/worksheets/0.xml", &format!("copy-{index}")).unwrap();
    }
    assert_refused(read_bytes(archive.finish().unwrap().into_inner()), "exceeds the limit");
}

#[test]
fn fuzzed_sheets_are_refused_or_hold_valid_jobs() {
    let row = [
        "<c r='A3'><v>7</v></c>",
        "p",
        "<c s='2'><f>1+1</f><v>2</v></c>",
        "9",
        "<c s='1'><v>5</v></c>",
    ];
    let samples = [format_sheet(&[HEADINGS, ROW]), format_sheet(&[HEADINGS, ROW, row])];
    gerdt_fuzz::fuzz_decoder(1000, &samples, |xml| {
        validate_jobs(create_workbook(&[("visible", xml)]))
    });
}

fn validate_jobs(bytes: impl AsRef<[u8]>) -> bool {
    let result = read_bytes(bytes);
    result.iter().flatten().for_each(|job| assert_eq!(job.validate(), Ok(())));
    result.is_ok()
}

/// Each column is its type, its annotation and its two values. An empty value is null.
fn create_parquet(columns: [(&str, &str, [&str; 2]); 5], compression: Compression) -> Vec<u8> {
    fn parse_values<T: std::str::FromStr>(values: [&str; 2]) -> Vec<T> {
        values.iter().filter_map(|value| value.parse().ok()).collect()
    }
    let fields = columns
        .iter()
        .zip(HEADINGS)
        .map(|((kind, annotation, _), name)| format!("optional {kind} {name} {annotation};"));
    let schema = parse_message_type(&format!("message jobs {{ {} }}", String::from_iter(fields)));
    let properties = WriterProperties::builder().set_compression(compression).build();
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema.unwrap().into(), properties.into()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for (_, _, values) in columns {
        let mut column = group.next_column().unwrap().unwrap();
        let levels = Some(&values.map(|value| i16::from(!value.is_empty()))[..]);
        let result = match column.untyped() {
            ColumnWriter::Int32ColumnWriter(writer) => {
                writer.write_batch(&parse_values(values), levels, None)
            }
            ColumnWriter::Int64ColumnWriter(writer) => {
                writer.write_batch(&parse_values(values), levels, None)
            }
            ColumnWriter::FloatColumnWriter(writer) => {
                writer.write_batch(&parse_values(values), levels, None)
            }
            ColumnWriter::DoubleColumnWriter(writer) => {
                writer.write_batch(&parse_values(values), levels, None)
            }
            ColumnWriter::ByteArrayColumnWriter(writer) => {
                writer.write_batch(&values.map(Into::into), levels, None)
            }
            _ => unreachable!("no test has another type"),
        };
        result.unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    file.into_inner().unwrap()
}

const COLUMNS: [(&str, &str, [&str; 2]); 5] = [
    ("int64", "", ["4000123456789011", "2"]),
    ("binary", "(STRING)", ["007", "Müller"]),
    ("int64", "(DECIMAL(18,3))", ["250000", "1234560"]),
    ("double", "", ["1e9", "9"]),
    ("double", "", ["2.9999999999999996", ""]),
];

#[test]
fn typed_columns_of_a_parquet_file_need_no_guess() {
    let format_rows = |[first, second]: [&str; 2]| {
        format!("4000123456789011,007,250,1e9,{first}\n2,Müller,1234.56,9,{second}")
    };
    for compression in [
        Compression::SNAPPY,
        Compression::ZSTD(Default::default()),
        Compression::GZIP(Default::default()),
    ] {
        let actual = read_bytes(create_parquet(COLUMNS, compression));
        assert_eq!(actual, read_csv(&format_rows(["2.9999999999999996", ""])));
    }
    for (column, expected) in [
        (("binary", "", ["nan", " "]), ["hex:6e616e", "hex:20"]),
        (("float", "", ["3.7", "1e21"]), ["3.7", "1000000000000000000000"]),
        (("int32", "(DATE)", ["0", "20827"]), ["1970-01-01", "2027-01-09"]),
        (("int32", "(DECIMAL(5,0))", ["0", "-12"]), ["0", "-12"]),
    ] {
        let mut columns = COLUMNS;
        columns[4] = column;
        assert_eq!(
            read_bytes(create_parquet(columns, Compression::SNAPPY)),
            read_csv(&format_rows(expected))
        );
    }
}

#[test]
fn a_parquet_value_that_is_missing_or_inexact_is_refused() {
    for (index, column, expected) in [
        (0, ("double", "", ["1", "4000123456789011"]), "rounded it to 15 digits"),
        (0, ("binary", "", ["a", "b"]), "holds bytes"),
        (0, ("int64", "(DECIMAL(18,10))", ["10000000000", "20000000000"]), "or decimals"),
        (4, ("double", "", ["1", "9007199254740993"]), "rounded it to 15 digits"),
        (2, ("double", "", ["1", ""]), "line 3, column 3 (limit): a value is required"),
        (2, ("double", "", ["1", "nan"]), "line 3, column 3 (limit)"),
        (2, ("double", "", ["1", "1.234"]), "at most 2 decimals"),
        (2, ("float", "", ["1234567.89", "1"]), "32 bits"),
        (4, ("double", "", ["1", "nan"]), "NaN marks a missing value"),
        (4, ("int64", "(TIMESTAMP(NANOS,true))", ["1", "2"]), "expected text, bytes"),
    ] {
        let mut columns = COLUMNS;
        columns[index] = column;
        assert_refused(read_bytes(create_parquet(columns, Compression::SNAPPY)), expected);
    }
    let file = create_parquet(COLUMNS, Compression::SNAPPY);
    assert_refused(read_bytes(&file[..file.len() - 1]), "invalid Parquet file");
}

#[test]
fn the_error_for_an_id_names_the_text_that_earlier_releases_recorded() {
    let advice = |text: &str| format!("it recorded {text:?}, so store exactly that as text");
    for index in [0, 1] {
        let mut columns = COLUMNS;
        columns[index] = ("binary", "", ["a", "b"]);
        assert_refused(read_bytes(create_parquet(columns, Compression::SNAPPY)), &advice("hex:61"));
    }
    let headings =
        ["job_id", "beneficiary", "policy_id", "period", "limit", "step_limit", "aggregate_limit"];
    for index in 0..4 {
        let mut row = ["j", "p", "P1", "2027", "9", "9", "9"];
        // The sheet shows `57 kr`.
        row[index] = "<c s='8'><v>57</v></c>";
        assert_refused(read_sheet(&[headings, row]), &advice("57"));
    }
    assert_refused(read_bytes(format!("{}\n\"j\"1,p,9,9,5", HEADINGS.join(","))), &advice("j1"));
}

#[test]
fn fuzzed_parquet_files_are_refused_or_hold_valid_jobs() {
    let samples = [create_parquet(COLUMNS, Compression::UNCOMPRESSED)];
    gerdt_fuzz::fuzz_decoder(5000, &samples, |bytes| validate_jobs(bytes));
}

/// A release build aborts unless its panic hook learns the cause.
#[test]
fn every_panic_on_a_damaged_parquet_page_has_a_cause() {
    thread_local!(static CAUSES: std::cell::RefCell<Vec<bool>> = Default::default());
    let other_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let has_cause = gerdt_jobs_file::find_panic_cause().is_some();
        CAUSES.with_borrow_mut(|causes| causes.push(has_cause));
        other_hook(panic);
    }));
    let samples = [create_parquet(COLUMNS, Compression::UNCOMPRESSED)];
    gerdt_fuzz::fuzz_decoder(5000, &samples, |bytes| read_bytes(bytes).is_ok());
    let causes = CAUSES.take();
    assert!(!causes.is_empty() && !causes.contains(&false), "{causes:?}");
    assert!(gerdt_jobs_file::find_panic_cause().is_none());
}
