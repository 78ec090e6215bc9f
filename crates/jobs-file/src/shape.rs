//! CSV rows that are cut short, or whose cells an unquoted separator has shifted.

use crate::{
    delimited::is_spaced,
    header::{NUMBER_COLUMNS, Role, SCALE},
    number::{NumberError, parse_amount, resembles_number},
    record::{Cell, CellKind, TableError},
    row::TableRow,
    titles::validate_quotes,
    values::{DATE, define_pattern},
};

define_pattern!(GROUPED_NUMBER, r"[1-9][0-9]{0,2},[0-9]{3}(?:\.[0-9]+)?");
// A number with a comma, and then nothing or a unit: a word without digits, or a parenthesis.
define_pattern!(
    NUMBER_AND_UNIT,
    r"(?s)(([0-9][0-9.\s'’_]*),([0-9]+)(?:\.[0-9]+|[eE][-+]?[0-9]+| 000)?)\s*((?:\(|[^\s0-9]+(?:\s|$)).*)?"
);
define_pattern!(NUMBER_START, r"(?s)(?:\w+[=:])?[-+]?[0-9]*\.?[0-9]+(?:[^-0-9./:].*)?");

/// A shift is visible as a value without a heading or as a longer row, unless the rows end with
/// a spare separator. Then two cells that also read as one value make a row ambiguous.
#[derive(Default)]
pub(crate) struct Shape {
    first_length: Option<usize>,
    first_split_error: Option<TableError>,
    /// A row has a spare separator that no split explains, so the writer appends one.
    has_trailing_separator: bool,
    /// A spreadsheet pads the header and all rows to one length, and quotes every separator.
    has_unequal_lengths: bool,
}

impl Shape {
    pub fn validate_row(&mut self, row: &TableRow) -> Result<(), TableError> {
        if row.record.separator.is_none() {
            return Ok(());
        }
        validate_quotes(row, 1)?;
        let (cells, header_length) = (&row.record.cells, row.header.roles.len());
        let (length, named_length) = (cells.len(), row.header.count_named_cells());
        let first_length = *self.first_length.get_or_insert(length);
        if length < named_length {
            return Err(row.create_row_error(format!(
                "the row has {length} cells, but the header has {header_length}"
            )));
        }
        if length != first_length && length.max(first_length) > header_length {
            return Err(row.create_row_error(format!(
                "the row has {length} cells, but the first row has {first_length}"
            )));
        }
        self.has_unequal_lengths |= length != header_length;
        if length == named_length || !cells[named_length..].iter().all(Cell::is_empty) {
            return Ok(());
        }
        let create_error = |name| {
            row.create_cell_error(
                name,
                "the value may continue in the next cell, because the row has more cells \
                than there are headings; quote the value, or remove the trailing separators",
            )
        };
        match find_split(row) {
            Some((Split::Quantity, name)) => return Err(create_error(name)),
            Some((Split::Text, name)) => {
                _ = self.first_split_error.get_or_insert_with(|| create_error(name))
            }
            None => self.has_trailing_separator = true,
        }
        Ok(())
    }

    pub fn validate_file(self) -> Result<(), TableError> {
        let is_ambiguous = self.has_unequal_lengths && !self.has_trailing_separator;
        self.first_split_error.filter(|_| is_ambiguous).map_or(Ok(()), Err)
    }
}

/// What two adjacent cells also read as.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Split {
    /// It is refused if it explains the spare separator of every row.
    Text,
    /// It is always refused.
    Quantity,
}

fn find_split(row: &TableRow) -> Option<(Split, &'static str)> {
    let (cells, required) = (&row.record.cells, row.header.schema.required);
    // After a split, the value of each later required column is in the next cell.
    let unshifted_columns = row.header.list_columns().filter(|&(name, index)| {
        let text = cells[index + 1].get_text();
        required.contains(&name)
            && (text.is_empty() || NUMBER_COLUMNS.contains(&name) && !resembles_number(&text))
    });
    let first_index = unshifted_columns.map(|(_, index)| index).max().unwrap_or(0);
    let columns = row.header.list_columns().filter(|&(_, index)| index >= first_index);
    let splits =
        columns.filter_map(|(name, index)| Some((classify_pair(row, name, index)?, index, name)));
    splits.max().map(|(split, _, name)| (split, name))
}

fn classify_pair(row: &TableRow, name: &str, index: usize) -> Option<Split> {
    let [cell, next_cell] = [index, index + 1].map(|index| &row.record.cells[index]);
    // A unit or a no-break space may be in a legacy encoding, of which this is the most common.
    let texts = [cell, next_cell].map(|cell| match str::from_utf8(&cell.bytes) {
        Ok(text) => text.into(),
        Err(_) => encoding_rs::WINDOWS_1252.decode_without_bom_handling(&cell.bytes).0,
    });
    let [text, next_text] = texts.each_ref().map(|text| text.trim());
    let is_closed = |cell: &Cell| cell.is_empty() || cell.kind == CellKind::QuotedText;
    if is_closed(cell)
        || is_closed(next_cell)
        || text.starts_with("hex:")
        || DATE.is_match(next_text)
    {
        return None;
    }
    let is_padded = next_cell.bytes.starts_with(b" ");
    let is_comma = row.record.separator == Some(b',') && !(is_padded && is_spaced(row.record));
    let pair = if is_comma { format!("{text},{next_text}") } else { String::new() };
    let is_next_ignored = row.header.roles.get(index + 1) != Some(&Role::Read);
    let is_grouped = GROUPED_NUMBER.is_match(&pair);
    let is_quantity = match name {
        "limit" | "aggregate_limit" => is_split_amount(&pair, is_next_ignored),
        "input" if is_next_ignored => {
            is_grouped
                || next_text.len() <= 2
                    && resembles_number(&pair)
                    && next_text.parse::<u8>().is_ok()
        }
        _ => is_grouped && (name == "step_limit" || is_next_ignored && name != "job_id"),
    };
    let is_text = match name {
        "input" => text.contains(char::is_alphabetic) || NUMBER_START.is_match(next_text),
        "beneficiary" => {
            text.trim_end_matches('.').ends_with(char::is_alphabetic)
                && !next_text
                    .starts_with(|letter: char| letter.is_ascii() && !letter.is_alphabetic())
        }
        _ => false,
    };
    let is_text =
        is_grouped || (is_text && is_next_ignored) || (is_padded && !is_spaced(row.record));
    is_quantity.then_some(Split::Quantity).or(is_text.then_some(Split::Text))
}

/// Returns whether `pair` is one amount, alone or before a unit.
fn is_split_amount(pair: &str, is_next_ignored: bool) -> bool {
    let Some(captures) = NUMBER_AND_UNIT.captures(pair) else { return false };
    let (number, integer, decimals) = (&captures[1], &captures[2], &captures[3]);
    let unit = captures.get(4).map_or("", |unit| unit.as_str());
    if number.contains(['e', 'E']) && integer.len() == 1 {
        return true;
    }
    // `1,2345 Mio` is an amount, but `250000,5%` has a rate and `750,5611 MN Eindhoven` a postcode.
    let is_scale =
        SCALE.is_match(unit) && unit.split(' ').all(|word| word.len() <= 4 || SCALE.is_match(word));
    let is_rate = matches!(unit, "%" | "‰");
    if (integer.len() <= 2 && !unit.is_empty() && !resembles_number(unit)) || (is_scale && !is_rate)
    {
        return true;
    }
    // SQL pads money to four decimals, but `250000,5000` is also a limit and a count.
    let max_decimal_count = 3 + usize::from(is_next_ignored && unit.is_empty());
    decimals.len() <= max_decimal_count
        && !is_rate
        && matches!(parse_amount(number), Ok(_) | Err(NumberError::Ambiguous))
}
