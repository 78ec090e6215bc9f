//! The texts that users choose, and that reports and payment files repeat verbatim.

use crate::{Action, BatchSpec, JobSpec, Refusal, limits::MAX_NAME_BYTES, validate_range};
use unicode_normalization::UnicodeNormalization;

/// A spreadsheet evaluates a cell that starts with one of these.
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];

/// Returns whether `character` is a control character, a line separator, a bidirectional override,
/// or one of the two code points that XML excludes.
pub fn is_unprintable(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        || matches!(character, '\u{fffe}' | '\u{ffff}')
}

/// Escapes the characters with which another party's `text` could control a terminal.
pub fn escape_text(text: &str) -> String {
    let escape_character = |character: char| match is_unprintable(character) {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape_character).collect()
}

/// Refuses a `name` that a terminal, XML file or spreadsheet would not show as plain text. Names
/// are permanent, so one bad name would otherwise break every later export of its batch.
pub fn validate_name(field: &str, name: &str) -> Result<(), Refusal> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        let field = format!("the byte length of {field}");
        return validate_range(&field, name.len() as u64, 1..=MAX_NAME_BYTES as u64);
    }
    if name.contains(is_unprintable) || name.trim() != name || name.starts_with(FORMULA_PREFIXES) {
        return Err(Refusal::InvalidName { field: field.into(), name: name.into() });
    }
    Ok(())
}

/// Refuses a `name` of which a part becomes a formula in a spreadsheet that splits CSV rows at
/// semicolons, as most European locales do. Quotes do not prevent that split.
pub fn validate_csv_name(name: &str) -> Result<(), Refusal> {
    let is_padding = |character: char| character.is_whitespace() || character == '"';
    let mut cells = name.split(';').skip(1).map(|cell| cell.trim_start_matches(is_padding));
    if cells.any(|cell| cell.starts_with(FORMULA_PREFIXES)) {
        return Err(Refusal::EmbeddedFormula(format!("{name:.MAX_NAME_BYTES$}")));
    }
    Ok(())
}

/// Returns a key that is equal for ids which look the same. It is for comparison, never for display.
///
/// It ignores invisible characters, repeated and outer spaces, Unicode's equivalent and confusable
/// forms of a character, and what spreadsheets and data frames change in a whole number: leading
/// zeros and a fraction of zeros. A jobs file joins several cells with slashes, so each part between
/// them can be such a number. Other ASCII ids stay distinct, such as `a1`, `A1` and `al`.
pub fn normalize_id(id: &str) -> String {
    let text = match id.is_ascii() {
        true => id.to_owned(),
        false => id.nfkd().map(replace_confusable).collect(),
    };
    let text = Vec::from_iter(text.split_ascii_whitespace()).join(" ");
    Vec::from_iter(text.split('/').map(normalize_integer)).join("/")
}

/// Returns the significant digits of a whole number, and any other `text` unchanged.
fn normalize_integer(text: &str) -> &str {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let integer = text.strip_suffix(".0").or(text.strip_suffix(".00")).or(text.strip_suffix(",00"));
    match integer.unwrap_or(text) {
        digits if is_digits(digits) => {
            &digits[digits.find(|digit| digit != '0').unwrap_or(digits.len() - 1)..]
        }
        _ => text,
    }
}

/// Returns the prototype of `character` by Unicode's UTS 39, which is empty for an invisible one.
fn replace_confusable(character: char) -> String {
    match character {
        ..='\x7f' => character.into(),
        // The standard merges the Latin `I` with `l`, so it maps the Greek and Cyrillic ones to that.
        '\u{399}' | '\u{406}' | '\u{4c0}' => "I".into(),
        '\u{2010}'..='\u{2015}' => "-".into(),
        _ => unicode_security::skeleton(character.encode_utf8(&mut [0; 4])).collect(),
    }
}

impl JobSpec {
    /// Applies [`validate_csv_name`] to each of the job's names.
    pub fn validate_csv_names(&self) -> Result<(), Refusal> {
        validate_csv_name(&self.name)?;
        self.list_optional_names().try_for_each(|(_, name)| validate_csv_name(name))?;
        validate_csv_name(&self.beneficiary)
    }
}

impl Action {
    /// Applies [`validate_csv_name`] to each name that the action stores.
    pub fn validate_csv_names(&self) -> Result<(), Refusal> {
        match self {
            Self::CreateBatch(BatchSpec { name, .. })
            | Self::CreateRatedBatch { spec: BatchSpec { name, .. }, .. }
            | Self::NamedTransfer { name, .. }
            | Self::ApproveIssuance(crate::Issuance { name, .. }) => validate_csv_name(name),
            Self::AddJobs { jobs, .. } => jobs.iter().try_for_each(JobSpec::validate_csv_names),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::normalize_id;

    #[test]
    fn ids_that_look_the_same_have_one_key() {
        for (expected, ids) in [
            ("12345", &["0012345", "12345.0", "012345.00", "12345,00", "１２３４５"][..]),
            ("0", &["0", "000", "0.0"]),
            ("7/A01/1", &["007/A01/01", "7.0/A01/1"]),
            ("Mu\u{308}ller", &["Müller", "Mül\u{ad}ler", "\u{feff}Müller\u{200b}"]),
            ("site 1", &["site\u{a0}1", "site  1", " site 1\u{3000}"]),
            ("PI-1", &["\u{420}\u{406}-1", "PI\u{2011}1", "PI\u{2014}1", "PI\u{2212}1"]),
        ] {
            for id in ids {
                assert_eq!(normalize_id(id), expected, "{id:?}");
            }
        }
    }

    #[test]
    fn other_ids_keep_their_text() {
        for id in ["a1", "A1", "al", "aI", "O", "1.10", "1.1", "1.000", "p007", ".0", "", "東京"]
        {
            assert_eq!(normalize_id(id), id);
        }
    }
}
