//! IBANs: the registry's structure, the ISO 13616 check digits and the national check digits.

use std::str::FromStr;

/// These territories use the prefix of their country, although the library accepts their own.
const TERRITORIES: [&str; 16] = [
    "AX", "BL", "GF", "GG", "GP", "IM", "JE", "MF", "MQ", "NC", "PF", "PM", "RE", "TF", "WF", "YT",
];

/// A valid IBAN, in upper case and without spaces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Iban(String);

#[derive(Debug, thiserror::Error)]
pub enum IbanError {
    #[error(transparent)]
    Registry(#[from] iban_validation_rs::ValidationError),
    #[error("the national check digits of the account number are wrong")]
    NationalCheckDigits,
}

impl Iban {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn get_country(&self) -> &str {
        &self.0[..2]
    }

    /// A Swiss QR-IBAN accepts only payments that carry the QR reference of an invoice.
    pub(crate) fn is_qr_iban(&self) -> bool {
        matches!(self.get_country(), "CH" | "LI") && matches!(&self.0[4..6], "30" | "31")
    }
}

impl FromStr for Iban {
    type Err = IbanError;
    fn from_str(text: &str) -> Result<Self, IbanError> {
        let text = text.split_whitespace().collect::<String>().to_ascii_uppercase();
        iban_validation_rs::validate_iban_str(&text)?;
        let (country, account) = (&text[..2], &text.as_bytes()[4..]);
        if TERRITORIES.contains(&country) {
            return Err(iban_validation_rs::ValidationError::InvalidCountry.into());
        }
        if !has_valid_national_check_digits(country, account) {
            return Err(IbanError::NationalCheckDigits);
        }
        Ok(Self(text))
    }
}

/// A converter computes valid ISO check digits for a mistyped account number. Only these detect it.
/// `account` has the registry's structure. Rules that differ by bank, as in DE and GB, are omitted.
fn has_valid_national_check_digits(country: &str, account: &[u8]) -> bool {
    let digits = Vec::from_iter(account.iter().map(|&byte| get_digit_value(byte)));
    let is_multiple = |digits: &[u32], weights: &[u32], modulus: u32| {
        compute_weighted_sum(digits, weights).is_multiple_of(modulus)
    };
    match country {
        "BE" => {
            let remainder = compute_remainder_97(&digits[..10]);
            digits[10] * 10 + digits[11] == if remainder == 0 { 97 } else { remainder }
        }
        "FR" | "MC" => compute_remainder_97(&digits) == 0,
        "BA" | "ME" | "PT" | "RS" | "SI" => compute_remainder_97(&digits) == 1,
        "IT" | "SM" => compute_italian_check_letter(&account[1..]) == account[0],
        "ES" => {
            let weights = [1, 2, 4, 8, 5, 10, 9, 7, 3, 6];
            let compute_digit = |digits: &[u32]| {
                let remainder = compute_weighted_sum(digits, &weights[10 - digits.len()..]) % 11;
                if remainder < 2 { remainder } else { 11 - remainder }
            };
            [compute_digit(&digits[..8]), compute_digit(&digits[10..])] == digits[8..10]
        }
        // Former postal giro accounts, with 00 after the bank code, have another rule.
        "NO" => {
            digits[4..6] == [0, 0] || is_multiple(&digits, &[5, 4, 3, 2, 7, 6, 5, 4, 3, 2, 1], 11)
        }
        "CZ" | "SK" => {
            let weights = [6, 3, 7, 9, 10, 5, 8, 4, 2, 1];
            is_multiple(&digits[4..10], &weights[4..], 11)
                && is_multiple(&digits[10..], &weights, 11)
        }
        "EE" => is_multiple(&digits[2..], &[7, 1, 3], 10),
        "PL" => is_multiple(&digits[..8], &[3, 9, 7, 1, 3, 9, 7, 1], 10),
        "HU" => {
            [&digits[..8], &digits[8..]].iter().all(|part| is_multiple(part, &[9, 7, 3, 1], 10))
        }
        "FI" => {
            let products =
                digits.iter().zip([2, 1].iter().cycle()).map(|(digit, weight)| digit * weight);
            products.map(|product| product / 10 + product % 10).sum::<u32>().is_multiple_of(10)
        }
        _ => true,
    }
}

/// A letter has its value in the French RIB key, the only numeric rule here that meets letters.
fn get_digit_value(byte: u8) -> u32 {
    u32::from(match byte {
        b'A'..=b'I' => byte - b'A' + 1,
        b'J'..=b'R' => byte - b'J' + 1,
        b'S'..=b'Z' => byte - b'S' + 2,
        _ => byte - b'0',
    })
}

fn compute_weighted_sum(digits: &[u32], weights: &[u32]) -> u32 {
    digits.iter().zip(weights.iter().cycle()).map(|(digit, weight)| digit * weight).sum()
}

fn compute_remainder_97(digits: &[u32]) -> u32 {
    digits.iter().fold(0, |remainder, digit| (remainder * 10 + digit) % 97)
}

fn compute_italian_check_letter(characters: &[u8]) -> u8 {
    const ODD_POSITION_VALUES: [usize; 26] = [
        1, 0, 5, 7, 9, 13, 15, 17, 19, 21, 2, 4, 18, 20, 11, 3, 6, 8, 12, 14, 16, 10, 22, 25, 24,
        23,
    ];
    let values = characters.iter().enumerate().map(|(index, &byte)| {
        let value = usize::from(byte - if byte.is_ascii_digit() { b'0' } else { b'A' });
        if index % 2 == 0 { ODD_POSITION_VALUES[value] } else { value }
    });
    b'A' + (values.sum::<usize>() % 26) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Examples of the IBAN registry, for the countries with national check digits.
    const CHECKED_EXAMPLES: [&str; 18] = [
        "BA391290079401028494",
        "BE68539007547034",
        "CZ6508000000192000145399",
        "EE382200221020145685",
        "ES9121000418450200051332",
        "FI2112345600000785",
        "FR1420041010050500013M02606",
        "HU42117730161111101800000000",
        "IT60X0542811101000000123456",
        "MC5811222000010123456789030",
        "ME25505000012345678951",
        "NO9386011117947",
        "PL61109010140000071219812874",
        "PT50000201231234567890154",
        "RS35260005601001611379",
        "SI56263300012039086",
        "SK3112000000198742637541",
        "SM86U0322509800000000270100",
    ];

    /// Returns the IBAN that a converter computes for `account`.
    fn create_iban(country: &str, account: &str) -> String {
        let mut candidates = (2..=98).map(|digits| format!("{country}{digits:02}{account}"));
        candidates.find(|text| iban_validation_rs::validate_iban_str(text).is_ok()).unwrap()
    }

    #[test]
    fn valid_ibans_are_accepted() {
        let others = ["PK36SCBL0000001123456702", "HN88CABF00000000000250005469"];
        for text in CHECKED_EXAMPLES.iter().chain(&others) {
            assert_eq!(text.to_lowercase().parse::<Iban>().unwrap().as_str(), *text);
        }
    }

    #[test]
    fn mistyped_account_with_valid_iso_check_digits_is_refused() {
        for example in CHECKED_EXAMPLES {
            let mut account = example.as_bytes()[4..].to_vec();
            account[7] ^= 1;
            let text = create_iban(&example[..2], str::from_utf8(&account).unwrap());
            assert!(matches!(text.parse::<Iban>(), Err(IbanError::NationalCheckDigits)), "{text}");
        }
        assert!(create_iban("JE", "WEST12345698765432").parse::<Iban>().is_err());
    }
}
