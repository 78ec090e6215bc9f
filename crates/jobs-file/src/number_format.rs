//! What a workbook's number format shows beside a cell's value.

use crate::header::names_other_currency;
use iso_currency::Currency;
use regex::Regex;
use std::sync::LazyLock;

/// The parts of a number format that have letters but show none. `[$€-407]` shows only its `€`.
static FORMAT_SYNTAX: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\[(?:\$([^\]-]*))?[^\]]*\]|[_*].|(?i:general|e[-+][0#])").expect("valid pattern")
});
/// The groups are a placeholder for digits, quoted text, and an escaped or plain character.
static FORMAT_TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"\[[^\]]*\]|[_*].|[eE][-+][0#]+|([0#?@.,]|(?i:general))|"([^"]*)"|\\?(.)"#)
        .expect("valid pattern")
});

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct NumberFormat {
    pub shows_other_currency: bool,
    /// It shows a text that does not name the chain's currency, such as a unit.
    pub shows_other_text: bool,
    /// It shows a text as a part of the value, as `"POL-"0000` and `000-000` do.
    shows_affix: bool,
    /// It pads a smaller number with leading zeros.
    min_digit_count: usize,
}

impl NumberFormat {
    pub fn parse(code: &str, currency: Option<Currency>) -> Self {
        let (mut placeholders, mut texts) = (String::new(), vec![String::new()]);
        for token in FORMAT_TOKEN.captures_iter(code).take_while(|token| &token[0] != ";") {
            if let Some(placeholder) = token.get(1) {
                placeholders += placeholder.as_str();
                texts.push(String::new());
            } else if let Some((text, last)) = token.get(2).or(token.get(3)).zip(texts.last_mut()) {
                *last += text.as_str();
            }
        }
        // A text before a number with groups or decimals is its currency.
        let shows_affix = matches!(&texts[..], [prefix, infixes @ .., suffix] if
            (prefix.contains(char::is_alphanumeric) && !placeholders.contains(['.', ',']))
                || infixes.iter().any(|text| !text.trim().trim_matches(['\'', '’']).is_empty())
                || suffix.starts_with(['-', '/'])
                || suffix.contains(|digit: char| digit.is_ascii_digit()));
        let integer = placeholders.split('.').next().unwrap_or_default();
        Self {
            shows_other_currency: currency
                .is_some_and(|currency| names_other_currency(&code.replace("[$", "["), currency)),
            shows_other_text: currency.is_some_and(|currency| shows_other_text(code, currency)),
            shows_affix,
            min_digit_count: Some(integer.matches('0').count())
                .filter(|&count| count > 1)
                .unwrap_or(0),
        }
    }

    /// Returns whether the sheet shows another code than the stored `number`.
    pub fn changes_number(&self, number: &str) -> bool {
        let digits = number.trim_start_matches('-').bytes().take_while(u8::is_ascii_digit);
        self.shows_affix || digits.count() < self.min_digit_count
    }
}

/// Returns whether `format` shows a positive number with a text that does not name `currency`.
fn shows_other_text(format: &str, currency: Currency) -> bool {
    let extract_letters = |text: &str| {
        text.replace(|letter: char| !letter.is_alphabetic() && letter != '%', "").to_lowercase()
    };
    let format = FORMAT_SYNTAX.replace_all(format, "$1");
    let text = extract_letters(format.split(';').next().unwrap_or_default());
    // A code starts with its country, as `US$` does.
    let (code, symbol) = (currency.code(), currency.symbol().symbol);
    let abbreviations: &[_] = if currency == Currency::CHF { &["Fr.", "SFr."] } else { &[] };
    let names = ["", code, &code[..2], currency.name(), &symbol];
    !names.iter().chain(abbreviations).any(|own| extract_letters(own) == text)
}
