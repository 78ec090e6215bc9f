//! The rules of the payment scheme, which are stricter than the schema of pain.001.
//!
//! They follow the European Payments Council's guidelines for SEPA credit transfers. Other transfers
//! keep the same limits on text, which Swift also accepts.

use crate::BankAccount;
use gerdt_types::Amount;

pub(crate) const MAX_NAME_LENGTH: usize = 70;
pub(crate) const MAX_REMITTANCE_LENGTH: usize = 140;
const MAX_SEPA_AMOUNT: Amount = Amount(99_999_999_999);
/// The IBAN prefixes of the scheme's countries and territories.
const SEPA_COUNTRIES: [&str; 42] = [
    "AD", "AL", "AT", "BE", "BG", "CH", "CY", "CZ", "DE", "DK", "EE", "ES", "FI", "FR", "GB", "GI",
    "GR", "HR", "HU", "IE", "IS", "IT", "LI", "LT", "LU", "LV", "MC", "MD", "ME", "MK", "MT", "NL",
    "NO", "PL", "PT", "RO", "RS", "SE", "SI", "SK", "SM", "VA",
];
/// Those of them outside the European Economic Area.
const NON_EEA_COUNTRIES: [&str; 12] =
    ["AD", "AL", "CH", "GB", "GI", "MC", "MD", "ME", "MK", "RS", "SM", "VA"];

/// Why a bank would reject a transfer, and with it the whole file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SchemeViolation {
    #[error("{0:?} has no equivalent in the banks' character set; write it in Latin letters")]
    NotLatin(String),
    #[error("a QR-IBAN accepts only payments of its invoices; use the account's ordinary IBAN")]
    QrIban,
    #[error("a paying account in {0} needs a bic, because Swiss banks refuse a file without one")]
    MissingDebtorBic(String),
    #[error("an account in {0} is outside SEPA, so it needs a bic")]
    MissingBic(String),
    #[error(
        "a transfer with an account in {0}, outside the EEA, needs the debtor's address; add \
         address_town and address_country to the debtor's row"
    )]
    MissingDebtorAddress(String),
    #[error(
        "an account in {0} is outside SEPA, and one file cannot mix both kinds of transfer; \
         export it in a run of its own"
    )]
    OutsideSepa(String),
    #[error("{0} exceeds SEPA's limit of {MAX_SEPA_AMOUNT}; export it in a CSV run of its own")]
    AmountTooLarge(Amount),
}

fn is_in_sepa(account: &BankAccount) -> bool {
    SEPA_COUNTRIES.contains(&account.iban.get_country())
}

/// Checks the fields of a debtor's or creditor's account.
pub fn validate_party(account: &BankAccount) -> Result<(), SchemeViolation> {
    // The guidelines convert Latin, Greek and Cyrillic. Other scripts have no reliable reading.
    let is_convertible = |character| matches!(character, ' '..='\u{52f}' | '\u{1e00}'..='\u{218f}');
    let address_fields = account.address.iter().flat_map(|address| address.list_fields());
    for text in address_fields.map(|(_, text)| text).chain([&*account.name]) {
        let has_content = convert_text(text, MAX_NAME_LENGTH).contains(char::is_alphanumeric);
        if !has_content || !text.chars().all(is_convertible) {
            return Err(SchemeViolation::NotLatin(text.to_owned()));
        }
    }
    if account.iban.is_qr_iban() { Err(SchemeViolation::QrIban) } else { Ok(()) }
}

/// The Swiss schema of pain.001 has no element for SEPA's placeholder of the debtor's bank.
pub fn validate_debtor_agent(debtor: &BankAccount) -> Result<(), SchemeViolation> {
    match (debtor.iban.get_country(), &debtor.bic) {
        (country @ ("CH" | "LI"), None) => Err(SchemeViolation::MissingDebtorBic(country.into())),
        _ => Ok(()),
    }
}

/// One credit transfer.
pub(crate) struct Transfer<'a> {
    pub currency: &'a str,
    pub amount: Amount,
    pub debtor: &'a BankAccount,
    pub creditor: &'a BankAccount,
}

impl Transfer<'_> {
    fn has_sepa_route(&self) -> bool {
        self.currency == "EUR" && is_in_sepa(self.debtor) && is_in_sepa(self.creditor)
    }

    pub fn is_sepa(&self) -> bool {
        self.has_sepa_route() && self.amount <= MAX_SEPA_AMOUNT
    }

    /// Checks what an edit of the creditor's row can correct.
    pub fn validate_creditor(&self) -> Result<(), SchemeViolation> {
        validate_party(self.creditor)?;
        let country = self.creditor.iban.get_country();
        let is_domestic = country == self.debtor.iban.get_country();
        if !is_in_sepa(self.creditor) && !is_domestic && self.creditor.bic.is_none() {
            return Err(SchemeViolation::MissingBic(country.to_owned()));
        }
        Ok(())
    }

    /// Banks must pass on the payer's address with a transfer that enters or leaves the EEA.
    pub fn validate_debtor_address(&self) -> Result<(), SchemeViolation> {
        let countries = [self.creditor, self.debtor].map(|account| account.iban.get_country());
        let is_outside_eea = |country: &&str| {
            !SEPA_COUNTRIES.contains(country) || NON_EEA_COUNTRIES.contains(country)
        };
        match countries.into_iter().find(is_outside_eea) {
            Some(country) if self.debtor.address.is_none() && countries[0] != countries[1] => {
                Err(SchemeViolation::MissingDebtorAddress(country.to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// Checks that the transfer does not force the SEPA transfers of its run onto a costlier route.
    pub fn validate_route(&self, has_sepa_transfers: bool) -> Result<(), SchemeViolation> {
        match self.has_sepa_route() {
            true if !self.is_sepa() => Err(SchemeViolation::AmountTooLarge(self.amount)),
            false if has_sepa_transfers => {
                Err(SchemeViolation::OutsideSepa(self.creditor.iban.get_country().to_owned()))
            }
            _ => Ok(()),
        }
    }
}

/// Returns at most `max_length` characters of the basic Latin set that every bank accepts.
/// Converting the result again changes nothing.
pub(crate) fn convert_text(text: &str, max_length: usize) -> String {
    let ascii = any_ascii::any_ascii(text);
    let characters = ascii.chars().map(|character| match character {
        '&' => '+',
        '_' => '-',
        _ if character.is_ascii_alphanumeric() || "/-?:().,'+ ".contains(character) => character,
        _ => '.',
    });
    let converted = String::from_iter(characters);
    String::from_iter(converted.trim_start().chars().take(max_length)).trim_end().to_owned()
}
