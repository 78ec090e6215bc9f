//! Units that no heading states: in a cell's number format, or in a column of currency codes.

use crate::{
    header::{AMOUNT_COLUMNS, Header, names_other_currency},
    record::{TableError, create_cell_error, format_value_error},
    row::TableRow,
};
use iso_currency::Currency;
use regex::Regex;
use std::{collections::HashSet, sync::LazyLock};

/// The parts of a number format that have letters but show none. `[$€-407]` shows only its `€`.
static FORMAT_SYNTAX: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\[(?:\$([^\]-]*))?[^\]]*\]|[_*].|(?i:general|e[-+][0#])").expect("valid pattern")
});

pub(crate) fn shows_other_currency(format: &str, currency: Currency) -> bool {
    names_other_currency(&format.replace("[$", "["), currency)
}

/// Returns whether `format` shows a positive number with a text that does not name `currency`.
pub(crate) fn shows_other_text(format: &str, currency: Currency) -> bool {
    let extract_letters = |text: &str| {
        text.replace(|letter: char| !letter.is_alphabetic() && letter != '%', "").to_lowercase()
    };
    let format = FORMAT_SYNTAX.replace_all(format, "$1");
    let text = extract_letters(format.split(';').next().unwrap_or_default());
    // A code starts with its country, as `US$` does.
    let (code, symbol) = (currency.code(), currency.symbol().symbol);
    !["", code, &code[..2], currency.name(), &symbol].iter().any(|own| extract_letters(own) == text)
}

/// Refuses an amount at one of `positions`, whose formats show another text.
pub(crate) fn validate_amount_formats(
    row: &TableRow,
    positions: &HashSet<(u32, u32)>,
) -> Result<(), TableError> {
    AMOUNT_COLUMNS.into_iter().try_for_each(|name| {
        let has_text = row.list_cells(name).any(|(index, cell)| {
            cell.is_number() && positions.contains(&((row.record.line - 1) as u32, index as u32))
        });
        let reason = "the cell's format shows a text that may be a scale or another currency; expected a plain number, or the chain's currency code";
        if has_text { Err(row.create_cell_error(name, reason)) } else { Ok(()) }
    })
}

/// The ignored columns whose values so far are all ISO 4217 codes. Each is its index, and the
/// line and the code of its first other currency.
pub(crate) struct CodeColumns(Vec<(usize, Option<(u64, Currency)>)>);

impl CodeColumns {
    pub fn new(header: &Header) -> Self {
        Self(header.list_undeclared_columns().map(|index| (index, None)).collect())
    }

    pub fn add_row(&mut self, row: &TableRow) {
        let currency = row.header.schema.currency.unwrap_or(Currency::EUR);
        self.0.retain_mut(|(index, first_other)| {
            let cell = row.record.cells.get(*index).filter(|cell| !cell.is_empty());
            let Some(text) = cell.map(|cell| cell.get_text()) else { return true };
            // `CHE` is more often Switzerland than the WIR euro.
            let code = Currency::from_code(&text).filter(|_| text != "CHE");
            if let Some(code) = code.filter(|_| names_other_currency(&text, currency)) {
                first_other.get_or_insert((row.record.line, code));
            }
            code.is_some()
        });
    }

    pub fn validate_file(self, header: &Header) -> Result<(), TableError> {
        let first_other = self.0.into_iter().find_map(|(index, other)| Some((index, other?)));
        let Some((index, (line, currency))) = first_other else { return Ok(()) };
        let reason = "the column holds only currency codes, and this one is not the chain's; convert the limits, or if it has no effect on a payout name it with --ignore-column HEADING (Python: ignore_columns)";
        let reason = format_value_error(currency.code(), reason);
        Err(create_cell_error(line, index, &header.format_heading(index), reason))
    }
}
