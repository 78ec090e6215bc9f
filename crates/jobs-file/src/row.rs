//! A row's cells by the names of their columns.

use crate::{
    header::{Header, NUMBER_COLUMNS},
    number::{NumberError, parse_amount, parse_integer, parse_point_amount},
    record::{
        Cell, CellKind, Reading, Record, TableError, Violation, create_cell_error,
        format_value_error,
    },
};
use gerdt_types::Amount;
use std::{borrow::Cow, fmt::Display};

/// The columns whose text is part of a key on the ledger.
const ID_COLUMNS: [&str; 5] = ["job_id", "beneficiary", "payer", "policy_id", "period"];

/// A non-empty record below the header.
pub struct TableRow<'a> {
    pub(crate) record: &'a Record,
    pub(crate) header: &'a Header<'a>,
}

impl TableRow<'_> {
    /// Returns whether a violation of a rule is an error.
    pub(crate) fn is_checked(&self) -> bool {
        self.header.reading == Reading::Checked
    }

    fn find_violation(&self, name: &str, cell: &Cell) -> Option<Violation> {
        cell.violation.filter(|violation| match violation {
            _ if !self.is_checked() => false,
            Violation::Bytes => name != "input",
            Violation::NumberFormat => !NUMBER_COLUMNS.contains(&name),
            _ => true,
        })
    }

    /// Returns the index and the cell of each of the file's columns that make up `name`.
    pub(crate) fn list_cells(&self, name: &str) -> impl Iterator<Item = (usize, &Cell)> {
        static EMPTY_CELL: Cell = Cell::from_bytes(Vec::new(), CellKind::Text);
        let indices = self.header.list_indices(name);
        indices.map(|index| (index, self.record.cells.get(index).unwrap_or(&EMPTY_CELL)))
    }

    /// Returns the first cell of `name`, unchecked. That of an absent column is empty.
    pub(crate) fn get_text(&self, name: &str) -> Cow<'_, str> {
        self.list_cells(name).next().map(|(_, cell)| cell.get_text()).unwrap_or_default()
    }

    /// Parses each cell of `name`. A single cell may be empty, but no part of a joined value.
    pub(crate) fn parse_cells<T, E: Display>(
        &self,
        name: &str,
        mut parse_cell: impl FnMut(usize, &Cell) -> Result<T, E>,
    ) -> Result<Vec<T>, TableError> {
        let is_joined = self.list_cells(name).count() > 1;
        let cells = self.list_cells(name).filter(|(_, cell)| is_joined || !cell.is_empty());
        Result::from_iter(cells.map(|(index, cell)| {
            let text = cell.get_text();
            let reason = match (cell.get_error(), self.find_violation(name, cell)) {
                (Some(reason), _) => format_value_error(&text, reason),
                (_, Some(violation))
                    if ID_COLUMNS.contains(&name)
                        && let Ok(id) = cell.get_exact_text() =>
                {
                    format_value_error(&text, violation.format_for_id(&id))
                }
                (_, Some(violation)) => format_value_error(&text, violation),
                _ if text.is_empty() => "a value is required".into(),
                _ if text.contains(char::REPLACEMENT_CHARACTER) => {
                    "invalid UTF-8; save the file as CSV UTF-8".into()
                }
                _ => match parse_cell(index, cell) {
                    Ok(value) => return Ok(value),
                    Err(reason) => format_value_error(&text, reason),
                },
            };
            Err(create_cell_error(self.record.line, index, name, reason))
        }))
    }

    /// Parses each cell of `name` as an id or a quantity.
    fn parse_exact_cells<T, E: Display>(
        &self,
        name: &str,
        parse_text: impl Fn(&str, &Cell) -> Result<T, E>,
    ) -> Result<Vec<T>, TableError> {
        self.parse_cells(name, |_, cell| {
            parse_text(&cell.get_exact_text()?, cell).map_err(|error| error.to_string())
        })
    }

    /// Parses a cell, without its outer whitespace. An empty cell or absent column gives `None`.
    pub fn parse_optional<T, E: Display>(
        &self,
        name: &str,
        parse_text: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, TableError> {
        Ok(self.parse_exact_cells(name, |text, _| parse_text(text))?.pop())
    }

    /// Like [`Self::parse_optional`], but also passes a workbook's date, as YYYY-MM-DD.
    pub fn parse_optional_date<T, E: Display>(
        &self,
        name: &str,
        parse_text: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, TableError> {
        match self.list_cells(name).find(|(_, cell)| cell.kind == CellKind::Date) {
            Some((_, cell)) => parse_text(&cell.get_text()).map(Some).map_err(|reason| {
                self.create_cell_error(name, format_value_error(&cell.get_text(), reason))
            }),
            None => self.parse_optional(name, parse_text),
        }
    }

    /// Parses a cell of a required column, which must not be empty.
    pub fn parse_required<T, E: Display>(
        &self,
        name: &str,
        parse_text: impl Fn(&str) -> Result<T, E>,
    ) -> Result<T, TableError> {
        self.require_value(name, self.parse_optional(name, parse_text)?)
    }

    pub(crate) fn require_value<T>(&self, name: &str, value: Option<T>) -> Result<T, TableError> {
        value.ok_or_else(|| self.create_cell_error(name, "a value is required"))
    }

    pub fn parse_amount(&self, name: &str) -> Result<Option<Amount>, TableError> {
        if self.is_checked() && self.list_cells(name).any(|(_, cell)| cell.shows_other_text) {
            let reason = "the cell's format shows a text that may be a scale or another currency; expected a plain number, or the chain's currency code";
            return Err(self.create_cell_error(name, reason));
        }
        let has_point = self.record.separator == Some(b',');
        self.parse_number(name, if has_point { parse_point_amount } else { parse_amount })
    }

    pub(crate) fn parse_count(&self, name: &str) -> Result<Option<u64>, TableError> {
        self.parse_number(name, parse_integer)
    }

    fn parse_number<T>(
        &self,
        name: &str,
        parse_text: fn(&str) -> Result<T, NumberError>,
    ) -> Result<Option<T>, TableError> {
        // A number with an exponent has no digit groups, so a typed `1.234` has one reading.
        let parse_cell = |text: &str, cell: &Cell| match cell.is_number() {
            true => parse_text(&format!("{text}e0")),
            false => parse_text(text),
        };
        Ok(self.parse_exact_cells(name, parse_cell)?.pop())
    }

    pub fn create_row_error(&self, reason: impl Display) -> TableError {
        TableError::Row { line: self.record.line, reason: reason.to_string() }
    }

    /// Names only the line if the file has no column `name`.
    pub fn create_cell_error(&self, name: &str, reason: impl Display) -> TableError {
        match self.header.list_indices(name).next() {
            Some(index) => create_cell_error(self.record.line, index, name, reason),
            None => self.create_row_error(reason),
        }
    }
}
