//! The ids of a jobs file. They are payment keys, so a doubtful spelling is refused and never changed.

use crate::{
    ibans::IbanCandidates,
    jobs::parse_name,
    record::{Cell, TableError, Violation, format_value_error},
    row::TableRow,
    values::{define_pattern, validate_id},
};
use gerdt_types::normalize_id;
use std::error::Error;

// A whole number with digit groups, an exponent, or a fraction of zeros that `normalize_id` keeps.
define_pattern!(
    FORMATTED_NUMBER,
    r"[1-9][0-9]{0,2}(?:[,.'’\p{Zs}][0-9]{3})+(?:[.,]0+)?|[0-9][.,][0-9]+[eE][0-9]+|[0-9]+(?:,0|[.,]0{3,})"
);
// In Dutch names, `'s-` and `'t ` are words.
define_pattern!(QUOTED_TEXT, r#"".*"|'(?:[^st].*|[st](?:[^-\s].*)?)"#);

#[derive(Default)]
pub(crate) struct IdParser {
    pub allows_unusual_ids: bool,
    pub ibans: IbanCandidates,
}

impl IdParser {
    /// Joins the cells of the column `name` with slashes.
    pub fn parse_id(&mut self, row: &TableRow, name: &'static str) -> Result<String, TableError> {
        let parts = row.parse_cells(name, |index, cell| -> Result<_, Box<dyn Error>> {
            let text = cell.get_exact_text()?;
            if row.is_checked() {
                validate_id(&text)?;
                self.validate_spelling(&text, cell)?;
                self.ibans.add_text(row, name, index, &text);
            }
            Ok(text.into_owned())
        })?;
        let id = row.require_value(name, (!parts.is_empty()).then(|| parts.join("/")))?;
        if row.is_checked() && !id.is_ascii() && normalize_id(&id).is_empty() {
            return Err(row.create_cell_error(name, "the value has only invisible characters"));
        }
        parse_name(&id).map_err(|error| row.create_cell_error(name, format_value_error(&id, error)))
    }

    /// Refuses a spelling that a program may have given to another id, which would then be paid twice.
    fn validate_spelling(&self, text: &str, cell: &Cell) -> Result<(), Box<dyn Error>> {
        let cause = if cell.shows_other_text {
            return Err(Violation::NumberFormat.format_for_id(text).into());
        } else if self.allows_unusual_ids {
            return Ok(());
        } else if text.starts_with(['"', '\'']) && QUOTED_TEXT.is_match(text) {
            "it has quotes or a spreadsheet's leading apostrophe"
        } else if text.starts_with(|digit: char| digit.is_ascii_digit())
            && FORMATTED_NUMBER.is_match(text)
        {
            "it is a number with digit groups, an exponent or decimals"
        } else if cell.is_number()
            && !text.trim_end_matches('0').ends_with('.')
            && text.contains('.')
        {
            "it is a number with a fraction, which keeps no trailing zeros"
        } else {
            return Ok(());
        };
        Err(format!(
            "{cause}, so another export may spell it differently and be paid again; store the id as \
             plain text, or if any earlier night had this spelling keep it and pass --allow-unusual-ids (Python: allow_unusual_ids)"
        )
        .into())
    }
}
