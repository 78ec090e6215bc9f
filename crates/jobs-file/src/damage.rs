//! Detects text cells that a spreadsheet has rewritten, or whose numbers depend on its locale.

use crate::number::{NumberError, parse_integer};
use regex::Regex;
use std::{collections::HashSet, sync::LazyLock};

/// Spreadsheets keep this many digits of a number, and replace the others by zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// Ids count as rounded if random ones would have their zeros with a probability of 10^-this.
const MIN_ZEROED_DIGIT_COUNT: f64 = 5.0;

/// Defines a regular expression that must match the whole text.
macro_rules! define_pattern {
    ($name:ident, $pattern:literal) => {
        static $name: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(concat!("^(?:", $pattern, ")$")).expect("valid pattern"));
    };
}

// `#REF!`, `#N/A` and their translations, a column that is too narrow, and LibreOffice's codes.
define_pattern!(
    FORMULA_ERROR,
    r"#[¡¿]?[\p{Lu}\p{Lo}](?:[\p{Lu}\p{Lo}\p{M}/_.]|/0| \p{Lo})+(?:[\p{Lu}\p{M}/_. ]*[!?])?|#N/A .*|#{3,}|(?:Err|Erro|Error|Errore|Erreur|Fehler|Fout|Fel|Feil|Fejl|Virhe|Błąd|Chyba|Hiba|Hata|Ошибка)\s?:[0-9]{3}"
);
define_pattern!(EXPONENT_FORM, r"[0-9](?:[.,][0-9]+)?[eE]\+[0-9]+");
// A locale that writes dates with points reads `3.7` as `03. Jul`. The months are German, Nordic,
// Polish, Russian and Turkish, and Roman numerals.
define_pattern!(
    DAY_AND_MONTH,
    r"(?ix)[0-3]?[0-9]\.\x20?(?:j[aä]n|feb|mrz|m[aä]r|apr|ma[ij]|ju[nl]|aug|sept?|okt|nov|de[csz]
      |sty|lut|kwi|cze|lip|sie|wrz|paź|lis|gru|янв|фев|мар|апр|май|июн|июл|авг|сен|окт|ноя|дек
      |oca|şub|nis|may|haz|tem|ağu|eyl|eki|kas|ara|(?-i:I{1,3}|I?V|VI{1,3}|I?X|XII?))\.?"
);
// It shows `3.75` as `Mrz 75`, and `3.7` in a long format as `03.07.2027`. In another locale these
// are dates that somebody has typed.
define_pattern!(
    DATE_WITH_YEAR,
    r"(?:J[aä]n|Feb|Mrz|Mär|Apr|Mai|Ju[nl]|Aug|Sep|Okt|Nov|Dez)[ .][0-9]{2}|[0-3][0-9]\.[01][0-9]\.(?:20)?[0-9]{2}"
);
// A month of the other locales that write dates with points, between digits and punctuation.
define_pattern!(
    OTHER_MONTH,
    r"(?ix)\P{L}*(?:led|úno|bře|dub|kvě|čvn|čvc|srp|zář|říj|pro|máj|j[úū][nl]|ágú|nóv|avg
      |sij|velj?|vlj|ožu|tra|svi|kol|ruj|stu|січ|лют|бер|кві|тра|чер|лип|сер|вер|жов|лис|гру|яну|юни|юли|сеп|ное
      |tammi|helmi|maalis|huhti|touko|kesä|heinä|elo|syys|loka|marras|joulu
      |jaan|veebr|märts|juuni|juuli|dets|janv|febr|ian|iu[nl]|oct|noi
      |ιαν|φεβ|μαρ|απρ|μαϊ|ιου[νλ]|αυγ|σεπ|οκτ|νοε|δεκ)\P{L}*"
);
define_pattern!(DECIMAL_COMMA, r"(?:[0-9]+|[1-9][0-9]{0,2}(?:\.[0-9]{3})+),[0-9]+");
define_pattern!(
    COMMA_GROUPS,
    r"(?:[1-9][0-9]{0,2}(?:,[0-9]{3})+|[1-9][0-9]?(?:,[0-9]{2})+,[0-9]{3})(?:\.[0-9]+)?"
);
define_pattern!(POINT_GROUPS, r"[1-9][0-9]{0,2}(?:\.[0-9]{3})+");
// No list of numbers with a decimal point has these forms.
define_pattern!(UNAMBIGUOUS_POINT_GROUPS, r"[1-9][0-9]{0,2}(?:\.[0-9]{3})+(?:\.[0-9]{3}|,[0-9]+)");
define_pattern!(NON_ASCII_NUMBER, r"[-+]?[\d--0-9][\d\u{66b}\u{66c}.,]*");
/// Finds digit groups with other separators. Spaces also separate numbers, so they count only
/// before a group with a leading zero.
static OTHER_GROUPS: LazyLock<Regex> = LazyLock::new(|| {
    let groups = r"(?:[\p{Zs}'’ʼ_\u{66c}--\x20][0-9]{3})+|(?:\x20[0-9]{3})*\x200[0-9]{2}";
    Regex::new(&format!(r"(?:^|[^\w.])(-?[1-9][0-9]{{0,2}}(?:{groups}))\b")).expect("valid pattern")
});
define_pattern!(SPACE_GROUPS, r"-?[1-9][0-9]{0,2}(?: [0-9]{3})+(?:[.,][0-9]+)?");
// One number in a format that groups digits by spaces, which shows only from 1000 on.
define_pattern!(SPACE_FORMAT, r"-?[0-9]{1,3}(?: [0-9]{3})*(?:[.,][0-9]+)?(?:\p{Zs}?\p{Sc})?");
define_pattern!(LEADING_SPACE_GROUP, r"-?[1-9][0-9]{0,2} [0-9]{3}.*");
define_pattern!(PLAIN_NUMBER, r"-?[0-9]+(?:\.[0-9]+)?");
// A day and a month, or a month and a year, in any language.
define_pattern!(
    DATE_SHAPE,
    r"[0-3]?[0-9](?:\. ?|-)[\p{L}\p{M}]{3,9}\.?|[\p{L}\p{M}]{3,9}(?:\. ?|[- ])[0-9]{2}"
);

/// What a file's numeric columns and separator show about the locale of its numbers.
#[derive(Clone, Copy, Default)]
pub struct NumberStyle {
    separator: u8,
    has_decimal_comma: bool,
    has_decimal_point: bool,
    has_space_groups: bool,
}

/// What the text cells of the `input` column show about each other.
#[derive(Clone, Copy, Default)]
pub struct InputStyle {
    has_plain_number: bool,
    /// Some cell is no number in [`SPACE_FORMAT`], so spaces separate values.
    has_other_format: bool,
    /// Some cell is neither a number nor has the shape of a date.
    has_free_text: bool,
}

impl InputStyle {
    pub fn record_input(&mut self, text: &str) {
        if !text.is_empty() {
            let is_number = PLAIN_NUMBER.is_match(text);
            self.has_plain_number |= is_number;
            self.has_other_format |= !SPACE_FORMAT.is_match(text);
            self.has_free_text |= !is_number && !DATE_SHAPE.is_match(text);
        }
    }
}

impl NumberStyle {
    pub fn record_number(&mut self, number: &str, separator: u8) {
        let integer = number.trim_end_matches(|character: char| character.is_ascii_digit());
        let mark = integer.chars().next_back().filter(|_| number.len() - integer.len() != 3);
        self.separator = separator;
        self.has_decimal_comma |= mark == Some(',') || UNAMBIGUOUS_POINT_GROUPS.is_match(number);
        self.has_decimal_point |= mark == Some('.');
        self.has_space_groups |= SPACE_GROUPS.is_match(number);
    }

    /// Separators other than the comma suggest a locale with a decimal comma.
    fn may_have_decimal_comma(self) -> bool {
        self.has_decimal_comma || !self.has_decimal_point || self.separator != b','
    }

    /// Returns whether `text`, a day and a month, may be a number that a spreadsheet has rewritten.
    /// Such a spreadsheet keeps `1000.00` as text, so a decimal point does not exclude it.
    fn may_be_rewritten_date(self, text: &str) -> bool {
        // The default format pads the day, as in `03.jul` and `13. Jul`.
        text.starts_with('0')
            || text.find(". ") == Some(2)
            || self.has_decimal_comma
            || self.separator == b';'
            || (self.separator != b',' && !self.has_decimal_point)
    }

    fn may_have_point_groups(self) -> bool {
        self.separator == b';' && !self.has_decimal_point
    }
}

/// A cell cannot be passed on as it is.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("it is a spreadsheet's error value")]
    FormulaError,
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

/// Rejects what a spreadsheet shows in place of a formula's result.
pub fn validate_value(text: &str) -> Result<(), Damage> {
    if FORMULA_ERROR.is_match(text) { Err(Damage::FormulaError) } else { Ok(()) }
}

/// Rejects an id that no longer identifies one job or beneficiary.
pub fn validate_id(text: &str) -> Result<(), Damage> {
    validate_value(text)?;
    if EXPONENT_FORM.is_match(text) { Err(Damage::Rounded) } else { Ok(()) }
}

/// Rejects a job's `input` that a program in the C locale could misread.
pub fn validate_input(text: &str, style: NumberStyle, inputs: InputStyle) -> Result<(), Damage> {
    validate_value(text)?;
    if parse_integer(text) == Err(NumberError::Rounded) {
        return Err(Damage::Rounded);
    }
    let may_have_point_dates = style.has_decimal_comma || style.may_have_point_groups();
    let is_numeric_column = inputs.has_plain_number && !inputs.has_free_text;
    if (DAY_AND_MONTH.is_match(text) && style.may_be_rewritten_date(text))
        || (may_have_point_dates && DATE_WITH_YEAR.is_match(text))
        || (may_have_point_dates
            && DATE_SHAPE.is_match(text)
            && (is_numeric_column || OTHER_MONTH.is_match(text)))
    {
        return Err(Damage::Date);
    }
    // No spreadsheet localizes the numbers inside JSON.
    if text.starts_with(['{', '[']) {
        return Ok(());
    }
    let numbers = text.split(|character| !matches!(character, '0'..='9' | '.' | ','));
    let numbers = numbers.map(|number| number.trim_matches(['.', ',']));
    let numbers = Vec::from_iter(numbers.filter(|number| !number.is_empty()));
    // A spreadsheet formats a cell that holds one number, whatever the format of other columns.
    let is_single = numbers.len() == 1;
    let is_localized = |number: &&str| {
        COMMA_GROUPS.is_match(number)
            || UNAMBIGUOUS_POINT_GROUPS.is_match(number)
            || ((is_single || style.may_have_decimal_comma()) && DECIMAL_COMMA.is_match(number))
            || ((style.has_decimal_comma || (is_single && style.may_have_point_groups()))
                && POINT_GROUPS.is_match(number))
    };
    let may_have_space_groups =
        !inputs.has_other_format && (inputs.has_plain_number || may_have_point_dates);
    let is_whole_cell = NON_ASCII_NUMBER.is_match(text)
        || (style.has_space_groups && SPACE_GROUPS.is_match(text))
        || (may_have_space_groups && LEADING_SPACE_GROUP.is_match(text));
    let number = (numbers.iter().copied().find(is_localized))
        .or_else(|| Some(OTHER_GROUPS.captures(text)?.get(1)?.as_str()))
        .or(is_whole_cell.then_some(text));
    number.map_or(Ok(()), |number| Err(Damage::LocalizedNumber(format!("{number:.60}"))))
}

/// The long numeric ids of a column, of which too many have only zeros after the 15th digit.
pub struct RoundedIds {
    pub long_count: usize,
    pub zeroed_count: usize,
    /// The index of the first row with such an id.
    pub first_index: usize,
}

/// Returns the ids among `ids`, one per row, whose last digits a spreadsheet has zeroed.
pub fn find_rounded_ids(ids: &[&str]) -> Option<RoundedIds> {
    let is_long = |id: &str| {
        id.len() > SPREADSHEET_DIGIT_COUNT && id.bytes().all(|byte| byte.is_ascii_digit())
    };
    let first_index = ids.iter().position(|id| is_long(id) && is_zeroed(id))?;
    let long_ids = Vec::from_iter(ids.iter().copied().filter(|id| is_long(id)));
    let (long_count, zeroed_count) =
        (long_ids.len(), long_ids.iter().filter(|id| is_zeroed(id)).count());
    // A counter that starts at 0 is followed by 1, which rounding would have zeroed too.
    let distinct_ids = HashSet::<_>::from_iter(long_ids.iter().copied());
    let starts_counter =
        |id: &str| is_zeroed(id) && distinct_ids.contains(&*format!("{}1", &id[..id.len() - 1]));
    let candidate_ids =
        Vec::from_iter(distinct_ids.iter().copied().filter(|id| !starts_counter(id)));
    // Rounding merges ids, so rows count too. But one intact id can have many rows.
    let is_rounded = has_improbable_zeros(&candidate_ids)
        || (2 * zeroed_count > long_count && has_improbable_zeros(&long_ids));
    is_rounded.then_some(RoundedIds { long_count, zeroed_count, first_index })
}

fn is_zeroed(long_id: &str) -> bool {
    long_id[SPREADSHEET_DIGIT_COUNT..].bytes().all(|digit| digit == b'0')
}

/// Bounds the probability that any k of n random ids are zeroed by C(n, k) / 10^(zeroed digits).
fn has_improbable_zeros(long_ids: &[&str]) -> bool {
    let zeroed_ids = long_ids.iter().filter(|id| is_zeroed(id));
    let digit_counts = zeroed_ids.enumerate().map(|(index, id)| {
        let choice_digits = ((long_ids.len() - index) as f64 / (index + 1) as f64).log10();
        (id.len() - SPREADSHEET_DIGIT_COUNT) as f64 - choice_digits
    });
    // The sum of logarithms is inexact.
    digit_counts.sum::<f64>() > MIN_ZEROED_DIGIT_COUNT - 1e-6
}
