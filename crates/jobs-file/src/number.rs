//! Exact parsing of numbers as spreadsheets write them. No value passes through a float.

use gerdt_types::{Amount, AmountFormat};

/// Group separators that no locale uses as a decimal mark.
const UNAMBIGUOUS_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '_', '\'', '\u{2019}'];
/// Spreadsheets round a long number to this many digits when they show it with an exponent.
const ROUNDED_DIGIT_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NumberError {
    #[error("expected a number without a sign or unit")]
    Malformed,
    #[error(
        "the separator may be a decimal mark or group thousands; remove digit grouping, or append a 0 to the decimals"
    )]
    Ambiguous,
    #[error("a spreadsheet has probably rounded it; format the column to show all digits")]
    Rounded,
    #[error("expected at most {0} decimals")]
    Inexact(u8),
    #[error("the number exceeds 64 bits")]
    Overflow,
}

pub fn parse_integer(text: &str) -> Result<u64, NumberError> {
    parse_scaled(text, 0)
}

pub fn parse_amount(text: &str) -> Result<Amount, NumberError> {
    parse_scaled(text, AmountFormat::get_current().decimal_count).map(Amount)
}

/// Like [`parse_amount`], for a file whose numbers have a decimal point. In a currency with three
/// decimals, `250.000` is then the usual form of an amount, and not ambiguous.
pub fn parse_point_amount(text: &str) -> Result<Amount, NumberError> {
    text.parse().or_else(|_| parse_amount(text))
}

/// Returns whether `text` is a number, valid or not, with at most a sign and a currency around it.
pub fn resembles_number(text: &str) -> bool {
    const MAX_CURRENCY_LENGTH: usize = 3;
    let number = text.trim_matches(|character: char| !character.is_ascii_digit());
    let count_letters = |text: &str| text.chars().filter(|letter| letter.is_alphabetic()).count();
    count_letters(text) - count_letters(number) <= MAX_CURRENCY_LENGTH
        && parse_integer(number) != Err(NumberError::Malformed)
}

/// Returns the value of `text` times 10^`decimal_count`.
fn parse_scaled(text: &str, decimal_count: u8) -> Result<u64, NumberError> {
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => {
            (mantissa, Some(exponent.parse::<i8>().map_err(|_| NumberError::Malformed)?))
        }
        None => (text, None),
    };
    let (integer, fraction) =
        match [['.', ','], [',', '.']].map(|marks| split_decimal(mantissa, marks)) {
            [Some(first), Some(second)] if first != second && exponent.is_none() => {
                return Err(NumberError::Ambiguous);
            }
            // A mantissa has no groups, so the reading with a fraction is the right one.
            readings => (readings.into_iter().flatten())
                .max_by_key(|(_, fraction)| fraction.len())
                .ok_or(NumberError::Malformed)?,
        };
    let digits: String =
        integer.chars().filter(char::is_ascii_digit).chain(fraction.chars()).collect();
    let power = i64::from(exponent.unwrap_or(0)) - fraction.len() as i64;
    let significant = digits.trim_end_matches('0');
    if significant.is_empty() {
        return Ok(0);
    }
    if power > 0 && significant.len() >= ROUNDED_DIGIT_COUNT {
        return Err(NumberError::Rounded);
    }
    let power = power + i64::from(decimal_count) + (digits.len() - significant.len()) as i64;
    let power = u32::try_from(power).map_err(|_| NumberError::Inexact(decimal_count))?;
    let value = significant.parse::<u64>().ok().zip(10u64.checked_pow(power));
    value.and_then(|(value, scale)| value.checked_mul(scale)).ok_or(NumberError::Overflow)
}

/// Splits `text` into its grouped integer part and its fraction, if it follows this convention.
fn split_decimal(text: &str, [decimal_mark, group_mark]: [char; 2]) -> Option<(&str, &str)> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let (integer, fraction) = match text.split_once(decimal_mark) {
        Some((integer, fraction)) => (integer, Some(fraction).filter(|text| is_digits(text))?),
        None => (text, ""),
    };
    let mut groups =
        integer.split(|mark| mark == group_mark || UNAMBIGUOUS_SEPARATORS.contains(&mark));
    let first = groups.next().filter(|group| is_digits(group))?;
    let allows_groups = first.len() <= 3 && !first.starts_with('0');
    (groups.all(|group| allows_groups && group.len() == 3 && is_digits(group)))
        .then_some((integer, fraction))
}

#[cfg(test)]
mod tests {
    use super::{NumberError::*, *};

    #[test]
    fn amounts_are_exact_in_every_unambiguous_notation() {
        for text in [
            "1234.5",
            "1234,50",
            "1,234.50",
            "1.234,5",
            "1 234,50",
            "1'234.50",
            "1.2345E+03",
            "1234.500",
        ] {
            assert_eq!(parse_amount(text), Ok(Amount(123_450)), "{text}");
        }
        assert_eq!(parse_amount("0.290"), Ok(Amount(29)));
        assert_eq!(parse_amount("184467440737095516.15"), Ok(Amount(u64::MAX)));
    }

    #[test]
    fn amounts_have_the_minor_unit_of_the_currency() {
        AmountFormat::for_currency("JPY").unwrap().run_scoped(|| {
            for text in ["1234000", "1,234,000", "1234000.00", "1.234E+06"] {
                assert_eq!(parse_point_amount(text), Ok(Amount(1_234_000)), "{text}");
            }
            assert_eq!(parse_point_amount("123.45"), Err(Inexact(0)));
            assert_eq!(parse_point_amount("250.000"), Err(Ambiguous));
        });
        AmountFormat::for_currency("KWD").unwrap().run_scoped(|| {
            assert_eq!(parse_amount("1.234,567"), Ok(Amount(1_234_567)));
            assert_eq!(parse_amount("250.000"), Err(Ambiguous));
            assert_eq!(parse_point_amount("250.000"), Ok(Amount(250_000)));
            assert_eq!(parse_point_amount("250,000"), Err(Ambiguous));
            assert_eq!(parse_point_amount("0.0005"), Err(Inexact(3)));
        });
    }

    #[test]
    fn integers_accept_exponents_and_groups() {
        for text in [
            "1e8",
            "1.00E+08",
            "1,000E+08",
            "100,000,000",
            "100.000.000",
            "100000000.0",
            "100_000_000",
        ] {
            assert_eq!(parse_integer(text), Ok(100_000_000), "{text}");
        }
        assert_eq!(parse_integer("0"), Ok(0));
        assert_eq!(parse_integer("1.5"), Err(Inexact(0)));
    }

    #[test]
    fn ambiguous_or_invalid_numbers_are_errors() {
        let cases = [
            ("1.234", Ambiguous),
            ("1,000", Ambiguous),
            ("1.23457E+11", Rounded),
            ("0.001", Inexact(2)),
            ("1234.567", Inexact(2)),
            ("184467440737095516.16", Overflow),
            ("1e99", Overflow),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_amount(text), Err(expected), "{text}");
        }
        for text in ["", "-1", "$5", "1,23,456", "1.", "e5", "1e", "NaN", "1..2", "5%", "١"] {
            assert_eq!(parse_amount(text), Err(Malformed), "{text}");
        }
    }
}
