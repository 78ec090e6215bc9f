//! Reads a table in any format, and applies the rules that all formats share.

use crate::{
    delimited,
    formulas::ZeroFormulas,
    header::{Header, Schema},
    parquet_file,
    record::{Cell, HEADER_SEARCH_COUNT, MAX_TABLE_BYTES, Reading, Record, TableError},
    row::TableRow,
    shape::Shape,
    titles::{Titles, validate_quotes},
    units::CodeColumns,
    workbook,
};
use bytes::Bytes;
use std::io::Read;

/// What an empty cell counts toward [`MAX_TABLE_BYTES`]. A compressed file holds them for free.
const MIN_CELL_BYTES: usize = 8;

/// Passes the rows of a CSV, `.xlsx` or Parquet file to `visit_row`. Skips titles and empty rows.
pub fn read_table(
    input: impl Read,
    schema: &Schema,
    mut visit_row: impl FnMut(&TableRow) -> Result<(), TableError>,
) -> Result<(), TableError> {
    let mut formulas = ZeroFormulas::default();
    read_rows(&read_content(input)?, schema, Reading::Checked, |row| {
        formulas.add_row(row);
        visit_row(row)
    })?;
    formulas.validate_file()
}

/// Like [`read_table`], but refuses only what it cannot convert. Use the rows only if they reproduce
/// what the ledger has recorded, which an earlier release with fewer rules may have accepted.
pub fn read_recorded_table(
    input: impl Read,
    schema: &Schema,
    visit_row: impl FnMut(&TableRow) -> Result<(), TableError>,
) -> Result<(), TableError> {
    read_rows(&read_content(input)?, schema, Reading::Recorded, visit_row)
}

pub(crate) fn read_content(input: impl Read) -> Result<Bytes, TableError> {
    let mut bytes = Vec::new();
    if input.take(MAX_TABLE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_TABLE_BYTES {
        return Err(TableError::TooLarge);
    }
    Ok(bytes.into())
}

pub(crate) fn read_rows(
    bytes: &Bytes,
    schema: &Schema,
    reading: Reading,
    visit_row: impl FnMut(&TableRow) -> Result<(), TableError>,
) -> Result<(), TableError> {
    schema.validate_declarations().map_err(TableError::File)?;
    match bytes[..] {
        [b'P', b'K', 3, 4, ..] => {
            let mut workbook = workbook::Workbook::open(bytes)?;
            let sheet = workbook.find_sheet(schema)?;
            let formats = workbook.find_formats(&sheet, schema)?;
            let mut merged_cells = workbook.find_merged_cells(&sheet)?;
            let records = workbook.list_records(&sheet, formats)?;
            let records = records.map(|record| Ok(merged_cells.mark_cells(record?)));
            read_records(records, schema, reading, visit_row)
        }
        // A page header follows the signature, so a title such as `PAR1 flood` is text.
        [b'P', b'A', b'R', b'1', 0x15, ..] => read_records(
            parquet_file::list_records(bytes.clone(), reading)?,
            schema,
            reading,
            visit_row,
        ),
        [0xd0, 0xcf, 0x11, 0xe0, ..] => Err(TableError::File(
            "it is an .xls or encrypted workbook; save it as .xlsx without a password".into(),
        )),
        _ => {
            let text = delimited::decode_file(bytes)?;
            let separator = delimited::find_separator(&text, schema);
            read_records(delimited::list_records(&text, separator), schema, reading, visit_row)
        }
    }
}

/// Finds the header in `records`, and passes the rows below it to `visit_row`.
fn read_records(
    records: impl Iterator<Item = Result<Record, TableError>>,
    schema: &Schema,
    reading: Reading,
    mut visit_row: impl FnMut(&TableRow) -> Result<(), TableError>,
) -> Result<(), TableError> {
    let mut content_bytes = 0;
    let mut records = records.map(|record| {
        let record = record?;
        let sizes = record.cells.iter().map(|cell| cell.bytes.len().max(MIN_CELL_BYTES));
        content_bytes += sizes.sum::<usize>() as u64;
        if content_bytes > MAX_TABLE_BYTES { Err(TableError::TooLarge) } else { Ok(record) }
    });
    let mut titles = Vec::new();
    let record = loop {
        match records.next().transpose()?.filter(|_| titles.len() < HEADER_SEARCH_COUNT) {
            Some(record) if schema.is_header(&record) => break record,
            Some(record) => titles.push(record),
            None => return Err(schema.create_missing_header_error()),
        }
    };
    let header = Header::parse(schema, &record, reading)
        .map_err(|reason| TableError::Header { line: record.line, reason })?;
    let mut records = records.filter(|record| {
        !record.as_ref().is_ok_and(|record| record.cells.iter().all(Cell::is_empty))
    });
    if reading == Reading::Recorded {
        return records
            .try_for_each(|record| visit_row(&TableRow { record: &record?, header: &header }));
    }
    let titles = Titles::validate(&header, &titles)?;
    validate_quotes(&TableRow { record: &record, header: &header }, 0)?;
    let mut shape = Shape::default();
    let mut code_columns = CodeColumns::new(&header);
    for record in records {
        let row = TableRow { record: &record?, header: &header };
        shape.validate_row(&row)?;
        header.validate_other_cells(row.record)?;
        titles.validate_row(&row)?;
        code_columns.add_row(&row)?;
        visit_row(&row)?;
    }
    code_columns.validate_file(&header)?;
    shape.validate_file()
}
