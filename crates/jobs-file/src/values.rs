//! Texts that are not the value which their column promises.

use regex::Regex;
use std::sync::LazyLock;

/// Defines a regular expression that must match the whole text.
macro_rules! define_pattern {
    ($visibility:vis $name:ident, $pattern:literal) => {
        $visibility static $name: std::sync::LazyLock<regex::Regex> = std::sync::LazyLock::new(|| {
            regex::Regex::new(concat!("^(?:", $pattern, ")$")).expect("valid pattern")
        });
    };
}
pub(crate) use define_pattern;

// `#REF!`, `#N/A` and their translations, a column that is too narrow, and LibreOffice's codes.
define_pattern!(
    FORMULA_ERROR,
    r"#[¡¿]?[\p{Lu}\p{Lo}](?:[\p{Lu}\p{Lo}\p{M}/_.]|/0| \p{Lo})+(?:[\p{Lu}\p{M}/_. ]*[!?])?|#N/A .*|#{3,}|(?:Err|Erro|Error|Errore|Erreur|Fehler|Fout|Fel|Feil|Fejl|Virhe|Błąd|Chyba|Hiba|Hata|Ошибка)\s?:[0-9]{3}"
);
// What C, Python, R, JavaScript, SQL and spreadsheets print. `Nan` and `Null` are names.
define_pattern!(
    MISSING_VALUE,
    r"[-+]?(?:s?nan|s?NaN|NAN|inf|Inf|INF|[iI]nfinity|INFINITY|∞|1\.#[A-Z]+0*)|NA|NaT|<NA>|#?(?i:n/a)|n\.a\.|None|null|NULL|undefined|\\N|#\S+[!?]"
);
// What people type for a whole cell that they cannot fill.
define_pattern!(
    PLACEHOLDER,
    r"[\p{Pd}?.]+|(?i:tb[acd]|unknown|missing|not ?(?:provided|available))"
);
define_pattern!(EXPONENT_FORM, r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+");
define_pattern!(
    pub(crate) DATE,
    r"(?x)(?:[0-9]{4}(?:[-/]|\.\x20?)[0-3]?[0-9](?:[-/]|\.\x20?)[0-3]?[0-9]
      |[0-3]?[0-9](?:(?:[-/]|\.\x20?)[0-3]?[0-9](?:[-/]|\.\x20?)|[-/.\x20]+\p{Lu}\p{Ll}{2,}[-/.\x20]+)(?:19|20)?[0-9]{2}
      |\p{L}{3,}\.?\x20(?:[0-3]?[0-9],?\x20)?(?:19|20)[0-9]{2})(?:[\x20T][0-9]{1,2}:[0-9]{2}[-+0-9:.\x20A-Z]*)?"
);
static EMAIL_ADDRESS: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\w@(?:[\w-]*\p{L}[\w-]*\.)+\p{L}{2,}\b").expect("valid pattern"));

/// A cell cannot be passed on as it is.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    #[error("it is a spreadsheet's error value")]
    FormulaError,
    #[error("{0} marks a missing value; fill in the value")]
    Missing(String),
    #[error("it contains {0}, and every party can read the ledger; use an opaque reference")]
    PersonalData(&'static str),
    #[error(
        "a spreadsheet has rounded it to exponent form; restore the digits from the source, in a column formatted as text"
    )]
    Rounded,
    #[error(
        "a spreadsheet may have turned a number into a date; restore it from the source, in a column formatted as text, or write a real date like 2027-07-03 or as hex:DIGITS"
    )]
    Date,
    #[error(
        "{0} may have a decimal comma or digit groups, but the program receives the text unchanged; \
         write numbers like 1234.5, separate two numbers by two spaces or by a comma and a space, or use hex:DIGITS"
    )]
    LocalizedNumber(String),
}

/// Refuses what a program or a person writes in place of a value.
pub fn validate_value(text: &str) -> Result<(), ValueError> {
    if FORMULA_ERROR.is_match(text) {
        Err(ValueError::FormulaError)
    } else if MISSING_VALUE.is_match(text) || PLACEHOLDER.is_match(text) {
        Err(ValueError::Missing(format!("{text:.60}")))
    } else {
        Ok(())
    }
}

/// Refuses an id that does not identify one job or beneficiary, or that must not be public.
pub(crate) fn validate_id(text: &str) -> Result<(), ValueError> {
    validate_value(text)?;
    validate_public_text(text)?;
    if EXPONENT_FORM.is_match(text) { Err(ValueError::Rounded) } else { Ok(()) }
}

/// Refuses an `input` of which any word marks a missing value, or that must not be public.
pub(crate) fn validate_input_words(text: &str) -> Result<(), ValueError> {
    validate_value(text)?;
    validate_public_text(text)?;
    let mut words =
        text.split(|letter: char| letter.is_whitespace() || ",;:=|()[]{}\"'".contains(letter));
    // `strtod` accepts any letter case.
    let is_non_finite = text.parse::<f64>().is_ok_and(|number| !number.is_finite())
        && !text.contains(char::is_numeric);
    let marker = words.find(|word| is_non_finite || MISSING_VALUE.is_match(word));
    marker.map_or(Ok(()), |word| Err(ValueError::Missing(format!("{word:.60}"))))
}

pub(crate) fn validate_public_text(text: &str) -> Result<(), ValueError> {
    if text.contains('@') && EMAIL_ADDRESS.is_match(text) {
        Err(ValueError::PersonalData("an e-mail address"))
    } else {
        Ok(())
    }
}
