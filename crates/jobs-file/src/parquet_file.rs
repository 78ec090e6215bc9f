//! Parquet files. The column names are line 1, and the first row is line 2, as in a spreadsheet.

use crate::{
    arrow_schema::list_encoded_flags,
    pandas_index::{RANGE_INDEX, find_range_index},
    record::{Cell, CellKind, MAX_TABLE_BYTES, Reading, Record, TableError, Violation},
};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit, TimestampType},
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, Row, reader::RowIter},
    schema::types::TypePtr,
};

const SECONDS_PER_DAY: i64 = 86_400;
/// From 1970 to the end of the year 9999. The library panics on dates far beyond.
const MAX_DAY_COUNT: i64 = 2_932_896;
const UNSUPPORTED: CellKind = CellKind::Unusable("expected text, bytes, a number or a date");

fn convert_error(error: impl std::fmt::Display) -> TableError {
    TableError::from_format("Parquet file", error)
}

thread_local! {
    static IS_DECODING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Returns the error for a panic of this thread, if a damaged file has caused it. A program with
/// `panic = "abort"` calls this from its panic hook.
pub fn find_panic_cause() -> Option<TableError> {
    IS_DECODING.get().then(|| convert_error("a page is damaged"))
}

/// The library panics on some damaged pages.
fn catch_panic<T>(operation: impl FnOnce() -> T) -> Result<T, TableError> {
    IS_DECODING.set(true);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(operation));
    let result = result.map_err(|_| find_panic_cause().expect("IS_DECODING is set"));
    IS_DECODING.set(false);
    result
}

pub(crate) fn list_records(
    bytes: bytes::Bytes,
    reading: Reading,
) -> Result<impl Iterator<Item = Result<Record, TableError>>, TableError> {
    let reader = catch_panic(|| SerializedFileReader::new(bytes))?.map_err(convert_error)?;
    let chunks = reader.metadata().row_groups().iter().flat_map(|group| group.columns());
    let sizes = chunks.map(|chunk| u128::from(chunk.uncompressed_size().unsigned_abs()));
    if sizes.sum::<u128>() > MAX_TABLE_BYTES.into() {
        return Err(TableError::TooLarge);
    }
    let schema = reader.metadata().file_metadata().schema_descr_ptr();
    // The library cannot convert an interval, and a list has no bound on the size of one row.
    let mut columns = schema.columns().iter();
    if let Some(column) = columns.find(|column| {
        column.max_rep_level() > 0 || column.converted_type() == ConvertedType::INTERVAL
    }) {
        return Err(TableError::File(format!(
            "the column {:?} holds lists or intervals; delete it",
            column.path().string()
        )));
    }
    let mut encoded_flags = list_encoded_flags(reader.metadata().file_metadata()).into_iter();
    let mut header = create_record(1, Vec::new());
    let fields = schema.root_schema().get_fields();
    let columns = list_columns(fields, "", reading, &mut encoded_flags, &mut header);
    let index =
        find_range_index(reader.metadata().file_metadata()).filter(|_| reading == Reading::Checked);
    header.cells.extend(index.iter().map(|name| Cell::new(name, RANGE_INDEX)));
    let mut rows = catch_panic(|| RowIter::from_file_into(Box::new(reader)))?;
    let rows =
        std::iter::from_fn(move || catch_panic(|| rows.next()).transpose()).map(move |row| {
            let mut cells = Vec::new();
            add_cells(Some(row?.map_err(convert_error)?), &columns, &mut cells);
            cells.extend(index.iter().map(|_| Cell::new("", RANGE_INDEX)));
            Ok(cells)
        });
    let records = rows.zip(2..).map(|(cells, line)| cells.map(|cells| create_record(line, cells)));
    Ok(std::iter::once(Ok(header)).chain(records))
}

const fn create_record(line: u64, cells: Vec<Cell>) -> Record {
    Record { line, cells, separator: None, is_unterminated: false, structs: Vec::new() }
}

enum Column {
    /// Each field of a struct is a column of its own.
    Struct(Vec<Column>),
    Leaf {
        is_time: bool,
        /// Present for a timestamp without a zone.
        ticks_per_day: Option<i64>,
        is_encoded: bool,
    },
}

/// Also appends the heading of each leaf to `header`, such as `terms.currency`.
fn list_columns(
    fields: &[TypePtr],
    prefix: &str,
    reading: Reading,
    encoded_flags: &mut impl Iterator<Item = bool>,
    header: &mut Record,
) -> Vec<Column> {
    Vec::from_iter(fields.iter().map(|field| {
        let heading = format!("{prefix}{}", field.name());
        if field.is_group() && reading == Reading::Checked {
            let (fields, prefix) = (field.get_fields(), format!("{heading}."));
            let start = header.cells.len();
            let columns = list_columns(fields, &prefix, reading, encoded_flags, header);
            header.structs.push((heading, start..header.cells.len()));
            return Column::Struct(columns);
        }
        header.cells.push(Cell::new(heading, CellKind::Text));
        let logical_type = field.get_basic_info().logical_type_ref();
        Column::Leaf {
            // The library returns a time in nanoseconds as a plain integer.
            is_time: matches!(
                logical_type,
                Some(LogicalType::Time { .. } | LogicalType::Timestamp { .. })
            ),
            ticks_per_day: match logical_type {
                Some(LogicalType::Timestamp(TimestampType {
                    is_adjusted_to_u_t_c: false,
                    unit,
                })) => Some(
                    SECONDS_PER_DAY
                        * match unit {
                            TimeUnit::MILLIS => 1_000,
                            TimeUnit::MICROS => 1_000_000,
                            TimeUnit::NANOS => 1_000_000_000,
                        },
                ),
                _ => None,
            },
            is_encoded: encoded_flags.next() == Some(true)
                || logical_type == Some(&LogicalType::Uuid),
        }
    }))
}

/// `row` is absent for a struct that is null.
fn add_cells(row: Option<Row>, columns: &[Column], cells: &mut Vec<Cell>) {
    let mut fields = row.map(Row::into_columns).unwrap_or_default().into_iter();
    for column in columns {
        match (column, fields.next().map_or(Field::Null, |(_, field)| field)) {
            (Column::Struct(columns), Field::Group(row)) => add_cells(Some(row), columns, cells),
            (Column::Struct(columns), _) => add_cells(None, columns, cells),
            (&Column::Leaf { is_time, ticks_per_day, is_encoded }, field) => {
                // A text, as in a column of JSON, is the value itself.
                let is_encoded = is_encoded && !matches!(field, Field::Str(_));
                let cell = convert_field(field, is_time, ticks_per_day);
                let violation = is_encoded.then_some(Violation::EncodedType).or(cell.violation);
                cells.push(Cell { violation, ..cell });
            }
        }
    }
}

fn convert_field(field: Field, is_time: bool, ticks_per_day: Option<i64>) -> Cell {
    match field {
        Field::Null => Cell::default(),
        Field::TimestampMillis(ticks) | Field::TimestampMicros(ticks) | Field::Long(ticks)
            if let Some(ticks_per_day) = ticks_per_day
                && let day_count @ 0..=MAX_DAY_COUNT = ticks.div_euclid(ticks_per_day) =>
        {
            Cell::new(Field::Date(day_count as i32), CellKind::Date)
        }
        _ if is_time => Cell::new("", UNSUPPORTED),
        Field::Str(text) => Cell::from_bytes(text.into_bytes(), CellKind::Text),
        Field::Bytes(bytes) => Cell {
            violation: Some(Violation::Bytes),
            ..Cell::new(format!("hex:{}", hex::encode(bytes)), CellKind::Text)
        },
        Field::Bool(_) | Field::Date(_) => Cell::new(field, CellKind::Text),
        Field::Double(number) => Cell::from_float(number, number),
        Field::Float(number) => Cell::new(number, CellKind::ShortFloat),
        Field::Float16(number) => Cell::new(number, CellKind::ShortFloat),
        Field::Byte(_)
        | Field::Short(_)
        | Field::Int(_)
        | Field::Long(_)
        | Field::UByte(_)
        | Field::UShort(_)
        | Field::UInt(_)
        | Field::ULong(_)
        | Field::Decimal(_) => Cell::new(field.to_string().trim_end_matches('.'), CellKind::Exact),
        _ => Cell::new("", UNSUPPORTED),
    }
}
