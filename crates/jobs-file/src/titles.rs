//! Rows that would be skipped: above the header as a title, or inside a stray quote as a remark.

use crate::{
    delimited::{SEPARATORS, is_spaced, join_cells, split_line},
    header::{Header, NUMBER_COLUMNS, is_other_unit, names_other_currency},
    ibans::contains_iban,
    number::resembles_number,
    record::{Record, TableError, format_value_error},
    row::TableRow,
    units::{mask_proper_names, states_other_unit},
    values::{DATE, define_pattern},
};
use std::collections::HashMap;

/// A title or a total has fewer values than a row, which has at least three required columns.
const MIN_VALUE_COUNT: usize = 3;

// Years that are also round amounts are left out.
define_pattern!(YEAR, r"(?:FY ?|Q[1-4] )?(?:19|20)(?:[0-9][1-9]|[1-46-9]0)|Q[1-4]|v[0-9][0-9.]*");
define_pattern!(UNIT_PHRASE, r"(?is)(?:.*\W)?in\s+(\S+(?:\s+\S+)?).*");
define_pattern!(LABEL, r"(?s)[^:]+:(?: .*)?");

/// The lines above the header that are titles unless a row resembles them, by their pattern.
pub(crate) struct Titles(HashMap<String, u64>);

impl Titles {
    pub fn validate(header: &Header, records: &[Record]) -> Result<Self, TableError> {
        let mut lines_by_pattern = HashMap::new();
        for record in records {
            let title = TableRow { record, header };
            validate_quotes(&title, 0)?;
            // A row from another file may have another separator.
            let separators = SEPARATORS.into_iter().filter(|_| record.separator.is_some());
            let mut readings =
                separators.map(|separator| split_line(&join_cells(record), separator));
            if could_be_row(&title)
                || readings.any(|record| is_whole_row(&TableRow { record: &record, header }))
            {
                return Err(create_error(record.line));
            }
            validate_unit(&title)?;
            let [beneficiary, both] = compute_patterns(&title);
            if !beneficiary.is_empty() {
                let pattern =
                    if count_values(record) >= MIN_VALUE_COUNT { beneficiary } else { both };
                lines_by_pattern.entry(pattern).or_insert(record.line);
            }
        }
        Ok(Self(lines_by_pattern))
    }

    pub fn validate_row(&self, row: &TableRow) -> Result<(), TableError> {
        let patterns = (!self.0.is_empty()).then(|| compute_patterns(row));
        let line = patterns.iter().flatten().find_map(|pattern| self.0.get(pattern));
        line.map_or(Ok(()), |&line| Err(create_error(line)))
    }
}

/// Refuses a title such as `Amounts in thousands` or `Currency: USD`, as a heading would be.
fn validate_unit(title: &TableRow) -> Result<(), TableError> {
    let Some(currency) = title.header.schema.currency else { return Ok(()) };
    let line = String::from_utf8_lossy(&join_cells(title.record)).into_owned();
    let phrase = UNIT_PHRASE.captures(&line).map(|captures| captures[1].to_owned());
    // A text with its own number, such as `2 million`, is no unit of the rows.
    let texts = title.record.cells.iter().map(|cell| cell.get_text().into_owned());
    let texts = texts.filter(|text| {
        !text.starts_with(char::is_numeric) && !text.contains(|digit| matches!(digit, '1'..='9'))
    });
    let unit = texts.chain(phrase).find(|text| is_other_unit(text, currency));
    let states_unit = names_other_currency(&line, currency)
        || states_other_unit(&mask_proper_names(&line), currency);
    match unit.or(states_unit.then_some(line)) {
        Some(text) => Err(title.create_row_error(format_value_error(&text, format!(
            "the title states a scale or another currency; expected every limit in {}, and no such title",
            currency.code()
        )))),
        None => Ok(()),
    }
}

fn create_error(line: u64) -> TableError {
    let reason = "the row is above the header; move the header to the top, or delete the row if it is a title";
    TableError::Row { line, reason: reason.into() }
}

fn count_values(record: &Record) -> usize {
    record.cells.iter().filter(|cell| !cell.is_empty()).count()
}

/// Returns the pattern of the beneficiary, and that of both ids.
fn compute_patterns(row: &TableRow) -> [String; 2] {
    let [id, beneficiary] =
        [0, 1].map(|index| mask_digits(&row.get_text(row.header.schema.required[index])));
    let both = format!("{id}\n{beneficiary}");
    [beneficiary, both]
}

/// Gives `policy-17` and `policy-5` one pattern. A text without letters keeps its length.
fn mask_digits(text: &str) -> String {
    let mut characters = Vec::from_iter(text.replace(char::is_numeric, "0").chars());
    if text.contains(char::is_alphabetic) {
        characters.dedup_by(|next, previous| [*next, *previous] == ['0'; 2]);
    }
    String::from_iter(characters)
}

/// Returns whether `text` has the form of a value of the column `name`, if that has a form.
fn check_form(name: &str, text: &str) -> Option<bool> {
    match name {
        "iban" => Some(contains_iban(text)),
        _ => (name == "payout" || NUMBER_COLUMNS.contains(&name)).then(|| resembles_number(text)),
    }
}

/// Returns whether every required value is present, unlike in `Flood jobs, January 8, 2027` or in
/// `Total limit: 1,250,000.00`, where the separator is punctuation.
fn is_whole_row(row: &TableRow) -> bool {
    let required = row.header.schema.required;
    let is_dated_phrase = YEAR.is_match(&row.get_text("limit"))
        && required.iter().any(|name| row.get_text(name).contains(' '));
    !is_dated_phrase
        && !has_label(row)
        && required.iter().all(|name| {
            let text = row.get_text(name);
            !text.is_empty() && check_form(name, &text) != Some(false)
        })
}

fn has_label(row: &TableRow) -> bool {
    row.record.cells.first().is_some_and(|cell| LABEL.is_match(&cell.get_text()))
}

/// Returns whether the record is a whole row, or has three values and a number or an IBAN in the
/// column for one. A year is no number, and a date in the first three cells marks a title.
fn could_be_row(row: &TableRow) -> bool {
    let has_value = row.header.list_columns().any(|(name, _)| {
        let text = row.get_text(name);
        check_form(name, &text) == Some(true) && !YEAR.is_match(&text)
    });
    let has_date =
        row.record.cells.iter().take(MIN_VALUE_COUNT).any(|cell| DATE.is_match(&cell.get_text()));
    is_whole_row(row)
        || (has_value
            && count_values(row.record) >= MIN_VALUE_COUNT
            && !has_date
            && !has_label(row))
}

/// Refuses a record that spans more than `max_row_count` lines which are whole rows.
pub(crate) fn validate_quotes(row: &TableRow, max_row_count: usize) -> Result<(), TableError> {
    let has_newline = row.record.cells.iter().any(|cell| cell.bytes.contains(&b'\n'));
    let Some(separator) = row.record.separator.filter(|_| has_newline) else { return Ok(()) };
    let text = join_cells(row.record);
    let lines = text.split(|&byte| byte == b'\n').map(|line| split_line(line, separator));
    let rows = lines.filter(|record| {
        (!is_spaced(record) || is_spaced(row.record))
            && is_whole_row(&TableRow { record, header: row.header })
    });
    if rows.count() > max_row_count {
        return Err(row.create_row_error(
            "a quote opens a cell that takes in the following rows; remove the quote, or write it as \"\"\"\"",
        ));
    }
    Ok(())
}
