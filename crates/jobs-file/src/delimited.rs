//! CSV: its encoding, separator and quotes.

use crate::{
    header::Schema,
    record::{Cell, CellKind, HEADER_SEARCH_COUNT, Record, TableError, Violation},
};
use serde::Serialize;
use std::{borrow::Cow, io};

pub(crate) const SEPARATORS: [u8; 4] = *b",;\t|";
/// Space for the largest input in hexadecimal, and for columns that are ignored.
const MAX_LINE_BYTES: usize = 1 << 20;

pub(crate) fn decode_file(bytes: &[u8]) -> Result<Cow<'_, [u8]>, TableError> {
    let text = normalize_newlines(decode_text(bytes)?);
    if text.split(|&byte| byte == b'\n').any(|line| line.len() > MAX_LINE_BYTES) {
        return Err(TableError::File(format!(
            "a line exceeds the limit of {MAX_LINE_BYTES} bytes"
        )));
    }
    Ok(text)
}

/// Returns the first separator that gives a header.
pub(crate) fn find_separator(text: &[u8], schema: &Schema) -> u8 {
    let separator = SEPARATORS.into_iter().find(|&separator| {
        let mut records = list_records(text, separator).take(HEADER_SEARCH_COUNT).flatten();
        records.any(|record| schema.is_header(&record))
    });
    separator.unwrap_or(b',')
}

/// Converts UTF-16 to UTF-8. Other bytes stay, because only the cells that are read must be UTF-8.
fn decode_text(bytes: &[u8]) -> Result<Cow<'_, [u8]>, TableError> {
    let (encoding, bom_length) = match (encoding_rs::Encoding::for_bom(bytes), bytes) {
        (Some((encoding, length)), _) if encoding == encoding_rs::UTF_8 => {
            return Ok(bytes[length..].into());
        }
        (Some(bom), _) => bom,
        (None, [_, 0, ..]) => (encoding_rs::UTF_16LE, 0),
        (None, [0, ..]) => (encoding_rs::UTF_16BE, 0),
        (None, _) => return Ok(bytes.into()),
    };
    let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes[bom_length..]);
    let text = text.filter(|text| !text.contains('\0'));
    let reason = "invalid UTF-16 or another encoding; save the file as CSV UTF-8";
    Ok(text.ok_or(TableError::File(reason.into()))?.into_owned().into_bytes().into())
}

/// Converts CRLF and CR to LF, the only line ending that the CSV reader counts.
fn normalize_newlines(text: Cow<[u8]>) -> Cow<[u8]> {
    let pattern = regex::bytes::Regex::new("\r\n?").expect("valid pattern");
    if text.contains(&b'\r') { pattern.replace_all(&text, b"\n").into_owned().into() } else { text }
}

pub(crate) fn list_records(
    text: &[u8],
    separator: u8,
) -> impl Iterator<Item = Result<Record, TableError>> {
    // Only an unclosed quote makes a cell end with the two appended newlines.
    let input = io::Read::chain(text, &b"\n\n"[..]);
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(input);
    let mut record = csv::ByteRecord::new();
    std::iter::from_fn(move || {
        let start = reader.position().clone();
        reader.read_byte_record(&mut record).expect("a slice is readable").then_some(())?;
        let end = reader.position().byte() as usize;
        let source = &text[start.byte() as usize..end.min(text.len())];
        let empty_line_count = source.iter().take_while(|&&byte| byte == b'\n').count();
        let line = start.line() + empty_line_count as u64;
        if end == text.len() + 2 && record.as_slice().ends_with(b"\n\n") {
            return Some(Err(TableError::Row { line, reason: "a quote is not closed".into() }));
        }
        // The library reports neither which cells had quotes, nor malformed ones.
        let mut rest = &source[empty_line_count..];
        let cells = Vec::from_iter(record.iter().map(|bytes| {
            // The cell's source ends at the first separator or line ending that is not in the cell.
            let is_delimiter = |byte: &u8| *byte == separator || *byte == b'\n';
            let part_count = bytes.iter().filter(|byte| is_delimiter(byte)).count() + 1;
            let length: usize =
                rest.split(is_delimiter).take(part_count).map(|part| part.len() + 1).sum();
            let cell = create_cell(bytes, &rest[..length - 1]);
            rest = rest.get(length..).unwrap_or_default();
            cell
        }));
        Some(Ok(Record {
            line,
            cells,
            separator: Some(separator),
            is_unterminated: end > text.len(),
            structs: Vec::new(),
        }))
    })
}

/// `bytes` are what the library has made of `source`.
fn create_cell(bytes: &[u8], source: &[u8]) -> Cell {
    if !source.starts_with(b"\"") {
        let violation =
            source.trim_ascii_start().starts_with(b"\"").then_some(Violation::SpaceBeforeQuote);
        return Cell { violation, ..Cell::from_bytes(bytes.into(), CellKind::Text) };
    }
    // The library appends what follows the closing quote, and keeps the quotes in that part.
    let quoted = source.trim_ascii_end();
    let bytes = &bytes[..bytes.len().saturating_sub(source.len() - quoted.len())];
    let quote_count = bytes.iter().filter(|&&byte| byte == b'"').count();
    let is_valid = quoted.ends_with(b"\"") && quoted.len() == bytes.len() + quote_count + 2;
    let violation = (!is_valid).then_some(Violation::TextAfterQuote);
    Cell { violation, ..Cell::from_bytes(bytes.into(), CellKind::QuotedText) }
}

pub(crate) fn join_cells(record: &Record) -> Vec<u8> {
    Vec::from_iter(record.cells.iter().map(|cell| &cell.bytes[..]))
        .join(&record.separator.unwrap_or(b','))
}

pub(crate) fn split_line(line: &[u8], separator: u8) -> Record {
    let cells = line
        .split(|&byte| byte == separator)
        .map(|bytes| Cell::from_bytes(bytes.into(), CellKind::Text));
    Record {
        line: 0,
        cells: cells.collect(),
        separator: Some(separator),
        is_unterminated: false,
        structs: Vec::new(),
    }
}

/// Returns whether a space follows every separator, as in a sentence.
pub(crate) fn is_spaced(record: &Record) -> bool {
    record.cells.iter().skip(1).all(|cell| cell.bytes.is_empty() || cell.bytes.starts_with(b" "))
}

/// Writes `header` and `rows`, whose fields are in the header's order.
///
/// Text fields must have passed [`gerdt_types::validate_name`] and
/// [`gerdt_types::validate_csv_name`], which exclude what a spreadsheet evaluates as a formula.
pub fn write_csv(
    output: impl io::Write,
    header: &[&str],
    rows: impl IntoIterator<Item = impl Serialize>,
) -> io::Result<()> {
    // The library's own conversion hides the error kind, by which callers detect a closed pipe.
    let convert_error = |error: csv::Error| match error.into_kind() {
        csv::ErrorKind::Io(error) => error,
        kind => io::Error::other(format!("{kind:?}")),
    };
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(output);
    writer.write_record(header).map_err(convert_error)?;
    rows.into_iter().try_for_each(|row| writer.serialize(row)).map_err(convert_error)?;
    writer.flush()
}
