//! Parquet files. The column names are line 1, and the first row is line 2, as in a spreadsheet.

use crate::record::{Cell, CellKind, MAX_TABLE_BYTES, Record, TableError};
use parquet::{
    basic::{ConvertedType, LogicalType},
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, reader::RowIter},
};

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
    bytes: Vec<u8>,
) -> Result<impl Iterator<Item = Result<Record, TableError>>, TableError> {
    let reader = catch_panic(|| SerializedFileReader::new(bytes::Bytes::from(bytes)))?
        .map_err(convert_error)?;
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
    let fields = schema.root_schema().get_fields();
    let headings =
        Vec::from_iter(fields.iter().map(|field| Cell::new(field.name(), CellKind::Text)));
    // The library returns a time in nanoseconds as a plain integer.
    let time_flags = Vec::from_iter(fields.iter().map(|field| {
        matches!(
            field.get_basic_info().logical_type_ref(),
            Some(LogicalType::Time { .. } | LogicalType::Timestamp { .. })
        )
    }));
    let mut rows = catch_panic(|| RowIter::from_file_into(Box::new(reader)))?;
    let rows =
        std::iter::from_fn(move || catch_panic(|| rows.next()).transpose()).map(move |row| {
            let fields = row?.map_err(convert_error)?.into_columns().into_iter().zip(&time_flags);
            Ok(Vec::from_iter(fields.map(|((_, field), &is_time)| convert_field(field, is_time))))
        });
    Ok(std::iter::once(Ok(headings)).chain(rows).zip(1..).map(|(cells, line)| {
        cells.map(|cells| Record { line, cells, separator: None, is_unterminated: false })
    }))
}

fn convert_field(field: Field, is_time: bool) -> Cell {
    match field {
        Field::Null => Cell::default(),
        _ if is_time => Cell::new("", UNSUPPORTED),
        Field::Str(text) => Cell { bytes: text.into_bytes(), kind: CellKind::Text },
        Field::Bytes(bytes) => Cell::new(format!("hex:{}", hex::encode(bytes)), CellKind::Text),
        Field::Bool(_) | Field::Date(_) => Cell::new(field, CellKind::Text),
        Field::Double(number) => Cell::new(number, CellKind::Float),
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
