//! The cells of a table in any format, and the position of an error.

use std::{borrow::Cow, fmt::Display, io, ops::Range};

/// The limit on a file, and on its content after decompression.
pub const MAX_TABLE_BYTES: u64 = 1 << 30;
/// The header must be among this many records.
pub(crate) const HEADER_SEARCH_COUNT: usize = 1000;
/// A spreadsheet keeps this many digits of a number, and so does every 64-bit float.
pub(crate) const FLOAT_DIGIT_COUNT: usize = 15;
pub(crate) const DATE_REASON: &str = "the cell is a date or a time, which a spreadsheet also makes of a number or an id; store it as text";

/// A table was rejected. Lines and columns count from 1.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0}")]
    File(String),
    #[error("the content exceeds the limit of {MAX_TABLE_BYTES} bytes")]
    TooLarge,
    #[error("it is a ZIP archive, but no .xlsx workbook; extract it, and pass the files inside")]
    Archive,
    #[error("no header row; expected the columns {0}")]
    MissingHeader(String),
    #[error("line {line}: {reason}")]
    Header { line: u64, reason: String },
    #[error("column {name}: {reason}")]
    Column { name: &'static str, reason: String },
    #[error("line {line}: {reason}")]
    Row { line: u64, reason: String },
    #[error("line {line}, column {column} ({name}): {reason}")]
    Cell { line: u64, column: usize, name: String, reason: String },
}

impl TableError {
    pub(crate) fn from_format(format: &str, error: impl Display) -> Self {
        Self::File(format!("invalid {format}: {}", gerdt_types::escape_text(&error.to_string())))
    }
}

/// The rules by which a table is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    /// Every rule applies.
    Checked,
    /// Cells are converted as in release 0.6.0, and no violation is an error. The result counts only
    /// if it reproduces a digest on the ledger.
    Recorded,
}

/// Why a cell's text may differ from the value that its writer meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Violation {
    #[error(
        "text follows the cell's closing quote; put the whole cell in quotes, and write a quote inside it as \"\" (Spark: escape='\"')"
    )]
    TextAfterQuote,
    #[error(
        "a space precedes the cell's quote, which makes the quote a part of the value; remove either"
    )]
    SpaceBeforeQuote,
    #[error("a floating-point cell has rounded it to 15 digits; store the source's as text")]
    LongFloat,
    #[error(
        "the cell's format adds zeros or text that the file does not store; store what the sheet shows as text, or remove the format"
    )]
    NumberFormat,
    #[error("the column holds bytes, which only an input can be; store it as text")]
    Bytes,
    #[error(
        "the file stores only an encoding of the column's Arrow type, such as a period, a duration or a UUID; store it as text"
    )]
    EncodedType,
}

impl Violation {
    /// Returns the message for an id. Its usual advice would change a key that is on the ledger.
    pub fn format_for_id(self, recorded_text: &str) -> String {
        format!(
            "{self}, unless an earlier release has paid or limited this id: it recorded \
             {recorded_text:?}, so store exactly that as text, because another spelling is a new key \
             and is paid again"
        )
    }
}

/// What a file states about a cell beside its text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum CellKind {
    #[default]
    Text,
    QuotedText,
    /// An integer or a decimal, written without digit groups.
    Exact,
    /// Like `Exact`, but only its first [`FLOAT_DIGIT_COUNT`] digits are reliable.
    Float,
    /// Like `Float`, but too short for an amount or an id.
    ShortFloat,
    /// A workbook's date, as YYYY-MM-DD. Only a column of dates can hold it.
    Date,
    /// No column can hold the value, for this reason. It is no amount.
    Unusable(&'static str),
    /// Like `Unusable`, but the value is unknown, and could be an amount.
    Unreadable(&'static str),
}

#[derive(Clone, Default)]
pub(crate) struct Cell {
    pub bytes: Vec<u8>,
    pub kind: CellKind,
    pub violation: Option<Violation>,
    pub is_formula: bool,
    /// It is a number whose format shows a text other than the chain's currency.
    pub shows_other_text: bool,
}

impl Cell {
    pub const fn from_bytes(bytes: Vec<u8>, kind: CellKind) -> Self {
        Self { bytes, kind, violation: None, is_formula: false, shows_other_text: false }
    }

    pub fn new(text: impl Display, kind: CellKind) -> Self {
        Self::from_bytes(text.to_string().into_bytes(), kind)
    }

    /// Makes a cell of `text`, which is `value` with at most the digits that the format keeps.
    pub fn from_float(value: f64, text: impl Display) -> Self {
        // A quantity such as 3.5e20 has lost no digit.
        const MAX_ROUND_DIGIT_COUNT: usize = 12;
        let is_long = value.abs() >= 10f64.powi(FLOAT_DIGIT_COUNT as i32)
            && value.abs().to_string().trim_end_matches('0').len() > MAX_ROUND_DIGIT_COUNT;
        Self {
            violation: is_long.then_some(Violation::LongFloat),
            ..Self::new(text, CellKind::Float)
        }
    }

    /// Returns why the cell is no text, id or quantity.
    pub fn get_error(&self) -> Option<&'static str> {
        match self.kind {
            CellKind::Date => Some(DATE_REASON),
            CellKind::Unusable(reason) | CellKind::Unreadable(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn has_outer_whitespace(&self) -> bool {
        let text = String::from_utf8_lossy(&self.bytes);
        text.trim().len() != text.len()
    }

    /// Returns the text without outer whitespace, with U+FFFD for bytes of another encoding.
    pub fn get_text(&self) -> Cow<'_, str> {
        match String::from_utf8_lossy(&self.bytes) {
            Cow::Borrowed(text) => text.trim().into(),
            Cow::Owned(text) => text.trim().to_owned().into(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.get_text().is_empty() && self.get_error().is_none()
    }

    pub fn is_number(&self) -> bool {
        matches!(self.kind, CellKind::Exact | CellKind::Float | CellKind::ShortFloat)
    }

    /// Returns the text of an id or a quantity, without the noise of a float.
    pub fn get_exact_text(&self) -> Result<Cow<'_, str>, &'static str> {
        let text = self.get_text();
        if !self.is_number() {
            return Ok(text);
        }
        match (self.kind, text.parse::<f64>()) {
            (CellKind::ShortFloat, _) => Err("a float of 32 bits or fewer has lost digits"),
            (CellKind::Float, Ok(value)) if value.abs() >= 10f64.powi(FLOAT_DIGIT_COUNT as i32) => {
                Err("a floating-point cell has rounded it to 15 digits; store the source's as text")
            }
            (CellKind::Float, Ok(value)) => Ok(round_float(value).to_string().into()),
            _ => Ok(text),
        }
    }
}

/// Returns the number that a spreadsheet shows for `value`, such as 0.3 for 0.1 + 0.2.
pub(crate) fn round_float(value: f64) -> f64 {
    format!("{value:.*e}", FLOAT_DIGIT_COUNT - 1).parse().unwrap_or(value)
}

/// The cells of one line, which may be a title, the header or a row.
pub(crate) struct Record {
    pub line: u64,
    pub cells: Vec<Cell>,
    /// Absent in a format with typed cells.
    pub separator: Option<u8>,
    /// The file ends in the last cell, without a line ending.
    pub is_unterminated: bool,
    /// In a Parquet header, the name of each struct and the indices of its fields among `cells`.
    pub structs: Vec<(String, Range<usize>)>,
}

pub(crate) fn format_value_error(text: &str, reason: impl Display) -> String {
    format!("{:?}: {reason}", format!("{text:.60}"))
}

pub(crate) fn create_cell_error(
    line: u64,
    index: usize,
    name: &str,
    reason: impl Display,
) -> TableError {
    // A heading, or a parser's message, may quote the file without escaping it.
    let [name, reason] = [name, &reason.to_string()].map(gerdt_types::escape_text);
    TableError::Cell { line, column: index + 1, name, reason }
}
