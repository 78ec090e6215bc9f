//! The spellings that an export of one table in two formats gives an id. They raise a question, and
//! never merge keys, because the ledger stores those.

/// A longer number is no id that a database has held as a floating-point value.
const MAX_EXPONENT: usize = 40;
const UUID_DIGIT_COUNT: usize = 32;

/// Returns a text that is equal for the normalized ids that may be one value in different notations.
pub(crate) fn widen_id(normalized_id: &str) -> String {
    let parts = normalized_id.split('/').map(|part| {
        let part = part.trim_matches(['"', '\'']);
        let decoded = decode_text(part);
        let part = decoded.as_deref().unwrap_or(part);
        widen_uuid(part).or_else(|| widen_number(part)).unwrap_or_else(|| part.to_owned())
    });
    Vec::from_iter(parts).join("/")
}

/// A jobs file shows a column of bytes as `hex:` and their digits.
fn decode_text(text: &str) -> Option<String> {
    String::from_utf8(hex::decode(text.strip_prefix("hex:")?).ok()?).ok()
}

fn widen_uuid(text: &str) -> Option<String> {
    let digits =
        text.strip_prefix("hex:").unwrap_or(text).trim_matches(['{', '}']).replace('-', "");
    (digits.len() == UUID_DIGIT_COUNT && digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
        .then(|| digits.to_ascii_lowercase())
}

/// Returns the significant digits of a whole number, which may have a fraction or an exponent.
fn widen_number(text: &str) -> Option<String> {
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        // Without either sign it may be a hexadecimal id, such as `12e3`.
        Some((mantissa, exponent)) if text.contains(['.', ',', '+']) => {
            (mantissa, exponent.parse().ok().filter(|&exponent| exponent <= MAX_EXPONENT)?)
        }
        _ => (text, 0),
    };
    let (integer, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let fraction = fraction.trim_end_matches('0');
    let digits = [integer, fraction, &"0".repeat(exponent.checked_sub(fraction.len())?)].concat();
    (!integer.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()))
        .then(|| format!("{:0>1}", digits.trim_start_matches('0')))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_similar_only_if_they_may_be_one_value() {
        let groups: [&[&str]; 9] = [
            &[
                "12000",
                "12000.0000000000",
                "12000,0",
                "1.2E4",
                "1,2e+04",
                "'12000'",
                "hex:3132303030",
            ],
            &["0", "0.000", "0.0E0"],
            &["j1", "hex:6a31", "\"j1\""],
            &["7/12", "7.000/1.2E1"],
            &[
                "01234567-89ab-cdef-0123-456789abcdef",
                "hex:0123456789abcdef0123456789abcdef",
                "{01234567-89AB-CDEF-0123-456789ABCDEF}",
            ],
            &["12e3"],
            &["12000.5"],
            &["J1"],
            &["1.2E99999999999"],
        ];
        for (index, group) in groups.iter().enumerate() {
            assert!(group.iter().all(|id| widen_id(id) == widen_id(group[0])), "{group:?}");
            assert!(groups[..index].iter().all(|other| widen_id(other[0]) != widen_id(group[0])));
        }
    }
}
