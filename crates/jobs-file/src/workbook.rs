//! `.xlsx` workbooks. The table is in the one visible sheet that has a header.

use crate::{
    header::Schema,
    number_format::NumberFormat,
    record::{
        Cell, CellKind, DATE_REASON, HEADER_SEARCH_COUNT, MAX_TABLE_BYTES, Record, TableError,
        Violation, round_float,
    },
    values::define_pattern,
};
use calamine::{DataRef, Dimensions, Reader, SheetType, SheetVisible, Xlsx};
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io::{self, Cursor, Read},
};

/// The format's own limit.
const MAX_COLUMN_COUNT: u32 = 16_384;
const MAX_SHEET_COUNT: usize = 256;
/// The built-in formats that show the same text in every locale.
const PERCENT_FORMAT_IDS: [u32; 2] = [9, 10];

const NO_RESULT: CellKind = CellKind::Unreadable(
    "the formula has no saved result, or one that may be a placeholder; recalculate the workbook in a spreadsheet (LibreOffice: Data > Calculate > Recalculate Hard), and save it with automatic calculation",
);

define_pattern!(
    RECALCULATION_FLAG,
    r#"(?s).*\s(?:fullCalcOnLoad=["'](?:1|true)|calcOnSave=["'](?:0|false)).*"#
);

type Archive<'a> = zip::ZipArchive<Cursor<&'a [u8]>>;
type Formats = HashMap<(u32, u32), NumberFormat>;

pub(crate) struct Workbook<'a> {
    file: Xlsx<Cursor<&'a [u8]>>,
    /// A library that cannot compute formulas sets this flag, and saves 0 or an earlier result.
    needs_recalculation: bool,
    /// The ids of the formats that the file defines. Any other has the reader's local currency.
    format_ids: HashSet<u32>,
}

fn convert_error(error: impl std::fmt::Display) -> TableError {
    TableError::from_format(".xlsx workbook", error)
}

impl<'a> Workbook<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self, TableError> {
        let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).map_err(convert_error)?;
        if archive.by_name("_rels/.rels").is_err() && archive.by_name("xl/workbook.xml").is_err() {
            return Err(match archive.by_name("content.xml") {
                Ok(_) => TableError::File("it is an OpenDocument file; save it as .xlsx".into()),
                Err(_) => TableError::Archive,
            });
        }
        validate_archive_size(&mut archive)?;
        let file = Xlsx::new(Cursor::new(bytes)).map_err(convert_error)?;
        let settings = read_member(&mut archive, "xl/workbook.xml")?;
        let styles = read_member(&mut archive, "xl/styles.xml")?;
        let format =
            regex::Regex::new(r#"numFmt\s[^>]*numFmtId=["']([0-9]+)"#).expect("valid pattern");
        let format_ids = format.captures_iter(&styles).flat_map(|captures| captures[1].parse());
        let needs_recalculation = RECALCULATION_FLAG.is_match(&settings);
        Ok(Self { file, needs_recalculation, format_ids: format_ids.collect() })
    }

    /// Returns the name of the sheet with the table.
    pub fn find_sheet(&mut self, schema: &Schema) -> Result<String, TableError> {
        let mut sheets = self.file.sheets_metadata().to_vec();
        if sheets.len() > MAX_SHEET_COUNT {
            return Err(convert_error(format!("it has more than {MAX_SHEET_COUNT} sheets")));
        }
        sheets.retain(|sheet| {
            sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible
        });
        let mut matches = Vec::new();
        for sheet in sheets {
            for record in self.list_records(&sheet.name, HashMap::new())?.take(HEADER_SEARCH_COUNT)
            {
                if let Some(rank) = schema.match_header(&record?) {
                    matches.push((rank, sheet.name.clone()));
                    break;
                }
            }
        }
        // A summary by payer has a `limit` too.
        let max_rank = matches.iter().map(|row| row.0).max();
        let rows = matches.into_iter().filter(|row| Some(row.0) == max_rank);
        let mut names = Vec::from_iter(rows.map(|row| row.1));
        if let [first, second, ..] = &names[..] {
            return Err(TableError::File(format!(
                "the sheets {first:?} and {second:?} both have a header; delete or hide one"
            )));
        }
        names.pop().ok_or_else(|| schema.create_missing_header_error())
    }

    /// Returns, by position, each number format that shows more than the number and the currency.
    pub fn find_formats(&mut self, sheet: &str, schema: &Schema) -> Result<Formats, TableError> {
        let mut reader = self.file.worksheet_cells_reader(sheet).map_err(convert_error)?;
        let style_formats = Vec::from_iter(reader.styles().iter().map(|style| {
            let format = style.number_format.as_ref().filter(|format| {
                format.format_id.is_some_and(|id| {
                    PERCENT_FORMAT_IDS.contains(&id) || self.format_ids.contains(&id)
                })
            });
            let format = NumberFormat::parse(&format?.format_code, schema.currency);
            (format != NumberFormat::default()).then_some(format)
        }));
        let mut formats = HashMap::new();
        if style_formats.iter().any(Option::is_some) {
            while let Some((row, column, style_id)) =
                reader.next_style_id().map_err(convert_error)?
            {
                formats.extend(style_formats[style_id].map(|format| ((row, column), format)));
            }
        }
        Ok(formats)
    }

    pub fn find_merged_cells(&mut self, sheet: &str) -> Result<MergedCells, TableError> {
        let mut ranges = self.file.merge_cells_by_sheet_name(sheet).map_err(convert_error)?;
        ranges.sort_unstable_by_key(|range| std::cmp::Reverse(range.start));
        Ok(MergedCells { ranges, active_ranges: BTreeMap::new() })
    }

    pub fn list_records(
        &mut self,
        sheet: &str,
        formats: Formats,
    ) -> Result<impl Iterator<Item = Result<Record, TableError>>, TableError> {
        let needs_recalculation = self.needs_recalculation;
        let mut reader = self.file.worksheet_cells_reader(sheet).map_err(convert_error)?;
        let mut pending: Option<Record> = None;
        let mut is_finished = false;
        let mut read_record = move || {
            while !is_finished {
                let Some(source) = reader.next_cell_with_formula().map_err(convert_error)? else {
                    is_finished = true;
                    break;
                };
                let (line, column) = (u64::from(source.pos.0) + 1, source.pos.1);
                let lacks_result = needs_recalculation || source.value == DataRef::Empty;
                let mut cell = convert_cell(source.value);
                cell.is_formula = source.formula.is_some();
                if cell.is_formula && lacks_result {
                    cell.kind = NO_RESULT;
                }
                if let Some(format) = formats.get(&source.pos).filter(|_| cell.is_number()) {
                    apply_format(&mut cell, format);
                }
                if cell.is_empty() {
                    continue;
                }
                let finished = pending.take_if(|record| record.line < line);
                let record = pending.get_or_insert(Record {
                    line,
                    cells: Vec::new(),
                    separator: None,
                    is_unterminated: false,
                    structs: Vec::new(),
                });
                if record.line != line
                    || !(record.cells.len() as u32..MAX_COLUMN_COUNT).contains(&column)
                {
                    return Err(convert_error(format!("a cell of row {line} is out of order")));
                }
                record.cells.resize_with(column as usize, Cell::default);
                record.cells.push(cell);
                if finished.is_some() {
                    return Ok(finished);
                }
            }
            Ok(pending.take())
        };
        Ok(std::iter::from_fn(move || read_record().transpose()))
    }
}

/// A merged range shows its value across all of its cells, but stores it only in the first.
pub(crate) struct MergedCells {
    /// The ranges that start below the last marked row, in descending order.
    ranges: Vec<Dimensions>,
    /// By first column, the ranges that cover the last marked row.
    active_ranges: BTreeMap<u32, Dimensions>,
}

impl MergedCells {
    /// Makes each cell that continues a range unusable. Records must be in ascending order.
    pub fn mark_cells(&mut self, mut record: Record) -> Record {
        let row = (record.line - 1) as u32;
        while let Some(range) = self.ranges.pop_if(|range| range.start.0 <= row) {
            self.active_ranges.insert(range.start.1, range);
        }
        self.active_ranges.retain(|&column, range| column < MAX_COLUMN_COUNT && range.end.0 >= row);
        // Overlapping ranges visit no column twice.
        let mut end_column = 0;
        for range in self.active_ranges.values() {
            let start_column = end_column.max(range.start.1 + u32::from(range.start.0 == row));
            end_column = start_column.max(range.end.1.min(MAX_COLUMN_COUNT - 1) + 1);
            record.cells.resize_with(record.cells.len().max(end_column as usize), Cell::default);
            for cell in &mut record.cells[start_column as usize..end_column as usize] {
                cell.kind = CellKind::Unusable(
                    "the cell is merged with another; unmerge them, and give each its value",
                );
            }
        }
        record
    }
}

/// Returns the member `name`, for what the library does not report. An absent one is empty.
fn read_member(archive: &mut Archive, name: &str) -> Result<String, TableError> {
    let mut xml = Vec::new();
    if let Ok(mut member) = archive.by_name(name) {
        member.read_to_end(&mut xml).map_err(convert_error)?;
    }
    Ok(String::from_utf8_lossy(&xml).into_owned())
}

/// Decompresses every member, because the sizes that an archive states can be false.
fn validate_archive_size(archive: &mut Archive) -> Result<(), TableError> {
    let mut remaining_bytes = MAX_TABLE_BYTES;
    for index in 0..archive.len() {
        let mut member = archive.by_index(index).map_err(convert_error)?.take(remaining_bytes + 1);
        let byte_count = io::copy(&mut member, &mut io::sink()).map_err(convert_error)?;
        remaining_bytes = remaining_bytes.checked_sub(byte_count).ok_or(TableError::TooLarge)?;
    }
    Ok(())
}

fn apply_format(cell: &mut Cell, format: &NumberFormat) {
    cell.shows_other_text = format.shows_other_text;
    if format.shows_other_currency {
        cell.kind =
            CellKind::Unreadable("the cell's format shows another currency than the chain's");
    } else if format.changes_number(&cell.get_text()) {
        cell.violation.get_or_insert(Violation::NumberFormat);
    }
}

fn convert_cell(value: DataRef) -> Cell {
    const TIME: CellKind = CellKind::Unusable(DATE_REASON);
    match value {
        DataRef::String(text) => Cell::new(text, CellKind::Text),
        DataRef::SharedString(text) => Cell::new(text, CellKind::Text),
        DataRef::Int(number) => Cell::new(number, CellKind::Exact),
        DataRef::Float(number) => Cell::from_float(number, round_float(number)),
        DataRef::Bool(flag) => Cell::new(if flag { "TRUE" } else { "FALSE" }, CellKind::Text),
        DataRef::DateTime(date) => {
            let (year, month, day, ..) = date.to_ymd_hms_milli();
            let kind =
                if date.is_datetime() && date.as_f64() >= 1.0 { CellKind::Date } else { TIME };
            Cell::new(format!("{year}-{month:02}-{day:02}"), kind)
        }
        DataRef::DateTimeIso(text) => Cell::new(text, CellKind::Date),
        DataRef::DurationIso(text) => Cell::new(text, TIME),
        DataRef::Error(error) => {
            Cell::new(error, CellKind::Unreadable("the cell is a spreadsheet's error value"))
        }
        DataRef::Empty => Cell::default(),
    }
}
