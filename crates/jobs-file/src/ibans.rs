//! IBANs in the columns that every party can read.

use crate::{
    record::{TableError, create_cell_error, format_value_error},
    row::TableRow,
    values::ValueError,
};
use iban_validation_rs::{ValidationError, validate_iban_str};
use regex::Regex;
use std::{
    collections::{BTreeMap, HashSet},
    sync::LazyLock,
};

/// One of this many random texts with the form of an IBAN has valid check digits.
const CHECK_MODULUS: usize = 97;
/// Beyond twice the expected number, random ids reach this many with a probability below 1/1000.
const CHANCE_MARGIN: usize = 6;

static IBAN_START: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:^|[^A-Za-z0-9])([A-Za-z]{2}[0-9]{2})").expect("valid pattern")
});
static UUID: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i-u)[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}").expect("valid pattern")
});

/// Returns whether consecutive words of `text` form an IBAN with valid check digits.
pub(crate) fn contains_iban(text: &str) -> bool {
    list_candidates(text).iter().any(|&(_, is_valid)| is_valid)
}

/// Returns the runs of words that have the form of an IBAN, and whether their check digits are valid.
fn list_candidates(text: &str) -> Vec<(String, bool)> {
    const LENGTHS: std::ops::RangeInclusive<usize> = 15..=34;
    if text.len() < *LENGTHS.start() || !IBAN_START.is_match(text) {
        return Vec::new();
    }
    let text = UUID.replace_all(text, "uuid");
    let starts = IBAN_START.captures_iter(&text).filter_map(|captures| captures.get(1));
    Vec::from_iter(starts.filter_map(|start| {
        let mut iban = String::new();
        let words = text[start.start()..].split(|letter: char| !letter.is_ascii_alphanumeric());
        let is_valid = words.take(*LENGTHS.end()).find_map(|word| {
            iban += &word[..word.len().min(LENGTHS.end() + 1)].to_ascii_uppercase();
            // One of a million hexadecimal ids would otherwise pass by chance.
            let is_hex_id = || {
                iban.bytes().all(|byte| byte.is_ascii_hexdigit())
                    && iban[2..].contains(char::is_alphabetic)
            };
            match (LENGTHS.contains(&iban.len()) && !is_hex_id())
                .then(|| validate_iban_str(&iban))?
            {
                Ok(_) => Some(true),
                Err(ValidationError::ModuloIncorrect) => Some(false),
                Err(_) => None,
            }
        })?;
        Some((iban, is_valid))
    }))
}

/// The distinct texts with the form of an IBAN, by column and country. Ids such as
/// `BE20270110000001` have that form too, but few of them have valid check digits.
#[derive(Default)]
pub(crate) struct IbanCandidates(BTreeMap<(&'static str, String), CountryCandidates>);

#[derive(Default)]
struct CountryCandidates {
    texts: HashSet<String>,
    valid_count: usize,
    /// The line, column index and text of the first valid one.
    first_cell: Option<(u64, usize, String)>,
}

impl IbanCandidates {
    pub fn add_text(&mut self, row: &TableRow, name: &'static str, index: usize, text: &str) {
        for (iban, is_valid) in list_candidates(text) {
            let country = self.0.entry((name, iban[..2].into())).or_default();
            if country.texts.insert(iban) && is_valid {
                country.valid_count += 1;
                country.first_cell.get_or_insert_with(|| (row.record.line, index, text.into()));
            }
        }
    }

    /// Refuses more valid IBANs than chance explains. A short column cannot show that, so there
    /// `allows_unusual_ids` decides.
    pub fn validate_file(self, allows_unusual_ids: bool) -> Result<(), TableError> {
        for ((name, _), CountryCandidates { texts, valid_count, first_cell }) in self.0 {
            let Some((line, index, text)) = first_cell else { continue };
            let advice = if valid_count >= 2 * texts.len() / CHECK_MODULUS + CHANCE_MARGIN {
                ""
            } else if 4 * valid_count > texts.len() && !allows_unusual_ids {
                ", or if it is none pass --allow-unusual-ids (Python: allow_unusual_ids)"
            } else {
                continue;
            };
            let reason = format!("{}{advice}", ValueError::PersonalData("an IBAN"));
            return Err(create_cell_error(line, index, name, format_value_error(&text, reason)));
        }
        Ok(())
    }
}
