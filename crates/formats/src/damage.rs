//! Detects text cells that a spreadsheet has rewritten, or whose numbers depend on its locale.

use crate::number::{NumberError, parse_integer};
use regex::Regex;
use std::{collections::HashSet, sync::LazyLock};

/// Spreadsheets keep this many digits of a number, and replace the others by zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// Random ids end in this many zeros with a probability of one in a million.
const MIN_ZEROED_DIGIT_COUNT: usize = 6;

/// Defines a regular expression that must match the whole text.
macro_rules! define_pattern {
    ($name:ident, $pattern:literal) => {
        static $name: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(concat!("^(?:", $pattern, ")$")).expect("valid pattern"));
    };
}

// `#REF!`, `#NAME?`, their translations, "not available", and a column that is too narrow.
define_pattern!(FORMULA_ERROR, r"#[\p{Lu}/0]+[!?]|#¡[\p{Lu}/0]+!|#N/[ABD]|#NV|#{3,}|Err:[0-9]{3}");
define_pattern!(EXPONENT_FORM, r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+");
define_pattern!(DECIMAL_COMMA, r"(?:[0-9]+|[1-9][0-9]{0,2}(?:\.[0-9]{3})+),[0-9]+");
define_pattern!(COMMA_GROUPS, r"[1-9][0-9]{0,2}(?:,[0-9]{3})+(?:\.[0-9]+)?");
define_pattern!(POINT_GROUPS, r"[1-9][0-9]{0,2}(?:\.[0-9]{3})+");

/// A cell cannot be passed on as it is.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Damage {
    #[error("it is a spreadsheet's error value")]
    FormulaError,
    #[error(
        "a spreadsheet has rounded it to exponent form; restore the digits from the source, in a column formatted as text"
    )]
    Rounded,
    #[error(
        "{0} may have a decimal comma or digit groups, but the program receives the text unchanged; \
         write numbers like 1234.5, put a space after a comma between two numbers, or use hex:DIGITS"
    )]
    LocalizedNumber(String),
}

/// Rejects an id that no longer identifies one job or beneficiary.
pub(crate) fn validate_id(text: &str) -> Result<(), Damage> {
    if FORMULA_ERROR.is_match(text) {
        return Err(Damage::FormulaError);
    }
    if EXPONENT_FORM.is_match(text) { Err(Damage::Rounded) } else { Ok(()) }
}

/// Rejects a job's `input` that a program in the C locale could misread. `decimal_mark` is that of
/// the file, if known.
pub(crate) fn validate_input(text: &str, decimal_mark: Option<char>) -> Result<(), Damage> {
    if FORMULA_ERROR.is_match(text) {
        return Err(Damage::FormulaError);
    }
    if parse_integer(text) == Err(NumberError::Rounded) {
        return Err(Damage::Rounded);
    }
    // No spreadsheet localizes the numbers inside JSON.
    if text.starts_with(['{', '[']) {
        return Ok(());
    }
    let is_localized = |number: &&str| {
        COMMA_GROUPS.is_match(number)
            || (decimal_mark != Some('.') && DECIMAL_COMMA.is_match(number))
            || (decimal_mark == Some(',') && POINT_GROUPS.is_match(number))
    };
    let numbers = text.split(|character| !matches!(character, '0'..='9' | '.' | ','));
    match numbers.map(|number| number.trim_matches(['.', ','])).find(is_localized) {
        Some(number) => Err(Damage::LocalizedNumber(format!("{number:.60}"))),
        None => Ok(()),
    }
}

/// Returns one of `ids` if a spreadsheet has zeroed the last digits of all long numeric ones.
pub(crate) fn find_truncated_id<'a>(ids: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let long_ids: HashSet<_> = ids
        .filter(|id| id.len() > SPREADSHEET_DIGIT_COUNT)
        .filter(|id| id.bytes().all(|byte| byte.is_ascii_digit()))
        .collect();
    let digits =
        Vec::from_iter(long_ids.iter().flat_map(|id| id[SPREADSHEET_DIGIT_COUNT..].bytes()));
    let is_zeroed =
        digits.len() >= MIN_ZEROED_DIGIT_COUNT && digits.iter().all(|&digit| digit == b'0');
    long_ids.into_iter().min().filter(|_| is_zeroed)
}
