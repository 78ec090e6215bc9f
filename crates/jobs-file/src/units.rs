//! Units that no heading states: in free text, or in a column of currency codes.

use crate::{
    header::{Header, names_other_currency},
    record::{TableError, create_cell_error, format_value_error},
    row::TableRow,
};
use iso_currency::Currency;
use regex::Regex;
use std::{borrow::Cow, sync::LazyLock};

const ADVICE: &str = "convert the limits, or if the column has no effect on a payout name it with --ignore-column HEADING (Python: ignore_columns)";
/// Codes that are no words, names or usual abbreviations, in any letter case.
const COMMON_CODES: &str =
    "USD|EUR|GBP|JPY|CHF|CAD|AUD|NZD|CNY|HKD|SGD|SEK|NOK|DKK|PLN|CZK|HUF|INR|BRL|MXN|ZAR|KRW";
/// Each pattern with the currencies that it can name. The first match counts.
const CURRENCY_NAMES: [(&str, &str); 13] = [
    (r"u\.?s\.?[- ]?(?:dollars?|\$)", "USD"),
    ("(?:canadian |australian |new zealand )?dollars?", "$"),
    ("euros?", "EUR"),
    ("(?:british )?pounds?|pfund", "£"),
    ("(?:japanese )?yen", "JPY"),
    ("(?:swiss )?francs?|schweizer franken", "CHF XAF XOF XPF"),
    ("yuan|renminbi|rmb", "CNY"),
    ("(?:swedish |danish |norwegian )?kron(?:e[nr]?|a|or)", "SEK NOK DKK ISK CZK"),
    ("z[lł]ot(?:ys?|ych)", "PLN"),
    ("forints?", "HUF"),
    ("rupees?", "INR PKR LKR NPR MUR"),
    ("pesos?", "MXN ARS CLP COP PHP UYU DOP"),
    ("ro?ubles?", "RUB BYN"),
];
const SCALE_WORDS: &str = "thousands?|[mb]illions?|tausend|millionen|milliers|cents|pence";
/// The words after which a currency's name is that of a company or a street. Any other, as in
/// `Dollar Portfolio`, may describe the limits.
const PROPER_NAME_SUFFIXES: &str = "versicherung(?:en)?|assekuranz|insurance|reinsurance|assurances?\
    |mutual|holdings?|group|gruppe|ag|gmbh|kg|ltd|limited|plc|inc|llc|hotel|inn|store|shop|farm|house\
    |lane|street|road|avenue|close|court|drive|way|hill|green|park|square|stra(?:ß|ss)e|weg|platz|gasse";

static PROPER_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let names = CURRENCY_NAMES.map(|(pattern, _)| pattern).join("|");
    Regex::new(&format!(r"(?i)(?-u:\b)({names})[ -](?:{PROPER_NAME_SUFFIXES})(?-u:\b)"))
        .expect("valid pattern")
});
static CURRENCY_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let groups = Vec::from_iter(CURRENCY_NAMES.iter().map(|(pattern, _)| format!("({pattern})")));
    Regex::new(&format!(r"(?i)(?-u:\b)(?:{})(?:\P{{L}}|$)", groups.join("|")))
        .expect("valid pattern")
});
/// A scale that follows no number of its own, unlike that of `2 million`, `EUR 2 m` or `1 000`.
static SCALE_PHRASE: LazyLock<Regex> = LazyLock::new(|| {
    let (currency, scale) =
        (format!(r"(?:{COMMON_CODES}|\p{{Sc}}|euros?)"), "(?:k|m|mm|ml?n|mio|bn|tsd)");
    let pattern = format!(
        r"(?i)(?:^|[^\w\s]|[^\d\s]\s+)(?:{currency}\s*{scale}|{scale}\.?\s*{currency}|{SCALE_WORDS})\s*(?:$|[^\w\s])
        |(?:^|\D)['’]000|(?:{currency}|\()\s*000s?(?:$|\W)|(?:^|\W)[x×]\s?1[.,\s]?000|(?:^|\W)in\s+(?:{SCALE_WORDS})\s+of\s+{currency}"
    );
    Regex::new(&pattern.replace("\n        ", "")).expect("valid pattern")
});
/// A remark may hold a name or an address, so there a word is a unit only after `in`. A match
/// includes the next two words, which may be a scale.
static REMARK_UNIT: LazyLock<Regex> = LazyLock::new(|| {
    let names = CURRENCY_NAMES.map(|(pattern, _)| pattern).join("|");
    let pattern = format!(
        r"(?-u:\b)(?:{COMMON_CODES}|(?i:in\s+(?:{COMMON_CODES}|{names}|{SCALE_WORDS})))(?-u:\b)(?:\x20[A-Za-z0-9']+){{0,2}}|^(?i:{COMMON_CODES})$"
    );
    Regex::new(&pattern).expect("valid pattern")
});

/// Replaces each name such as `Pound Lane` by a neutral word. A currency in the plural or with its
/// country, such as `dollars` or `US Dollar`, starts no name.
pub(crate) fn mask_proper_names(text: &str) -> Cow<'_, str> {
    PROPER_NAME.replace_all(text, |captures: &regex::Captures| {
        let word = &captures[1];
        let is_name = word.chars().all(char::is_alphabetic) && !word.ends_with(['s', 'S']);
        if is_name { "name" } else { &captures[0] }.to_owned()
    })
}

/// Returns whether a title or a heading states a scale or another currency anywhere in its text.
pub(crate) fn states_other_unit(text: &str, currency: Currency) -> bool {
    let is_own_name = |captures: regex::Captures| {
        let index = captures.iter().skip(1).position(|group| group.is_some()).unwrap_or(0);
        let (_, currencies) = CURRENCY_NAMES[index];
        currencies.contains(currency.code()) || currency.symbol().symbol.contains(currencies)
    };
    let is_other_code = |word: &str| {
        !word.eq_ignore_ascii_case(currency.code())
            && COMMON_CODES.split('|').any(|code| code.eq_ignore_ascii_case(word))
    };
    text.split(|letter: char| !letter.is_alphabetic()).any(is_other_code)
        || !CURRENCY_NAME.captures_iter(text).all(is_own_name)
        || SCALE_PHRASE.is_match(text)
}

/// The columns that are ignored although no declaration names them.
pub(crate) struct CodeColumns {
    indices: Vec<usize>,
    /// Those whose values so far are all ISO 4217 codes. Each is its index, and the line and the
    /// code of its first other currency.
    candidates: Vec<(usize, Option<(u64, Currency)>)>,
}

impl CodeColumns {
    pub fn new(header: &Header) -> Self {
        let indices = Vec::from_iter(header.list_undeclared_columns());
        Self { candidates: indices.iter().map(|&index| (index, None)).collect(), indices }
    }

    /// Refuses a remark such as `limit in yen`.
    pub fn add_row(&mut self, row: &TableRow) -> Result<(), TableError> {
        let currency = row.header.schema.currency.unwrap_or(Currency::EUR);
        for &index in &self.indices {
            let text = row.record.cells.get(index).map(|cell| cell.get_text()).unwrap_or_default();
            let states_unit = |text: &str| {
                REMARK_UNIT
                    .find_iter(text)
                    .any(|phrase| states_other_unit(phrase.as_str(), currency))
            };
            // The first test spares most remarks the search for names.
            if text != currency.code()
                && states_unit(&text)
                && states_unit(&mask_proper_names(&text))
            {
                let reason = format!(
                    "the text states a scale or another currency than {}; {ADVICE}",
                    currency.code()
                );
                let (line, heading) = (row.record.line, row.header.format_heading(index));
                return Err(create_cell_error(
                    line,
                    index,
                    &heading,
                    format_value_error(&text, reason),
                ));
            }
        }
        self.candidates.retain_mut(|(index, first_other)| {
            let cell = row.record.cells.get(*index).filter(|cell| !cell.is_empty());
            let Some(text) = cell.map(|cell| cell.get_text()) else { return true };
            let code = Currency::from_code(&text).filter(|_| text != "CHE");
            if let Some(code) = code.filter(|_| names_other_currency(&text, currency)) {
                first_other.get_or_insert((row.record.line, code));
            }
            code.is_some()
        });
        Ok(())
    }

    pub fn validate_file(self, header: &Header) -> Result<(), TableError> {
        let first_other =
            self.candidates.into_iter().find_map(|(index, other)| Some((index, other?)));
        let Some((index, (line, currency))) = first_other else { return Ok(()) };
        let reason = format!(
            "the column holds only currency codes, and this one is not the chain's; {ADVICE}"
        );
        let reason = format_value_error(currency.code(), reason);
        Err(create_cell_error(line, index, &header.format_heading(index), reason))
    }
}
