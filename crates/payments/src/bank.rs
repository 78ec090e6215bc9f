//! Bank details. They stay in a local file and never reach the ledger.

use crate::{
    Iban,
    scheme::{MAX_NAME_LENGTH, convert_text},
};
use gerdt_jobs_file::{
    ColumnDeclarations, Schema, TableError, TableRow, parse_name, read_recorded_table, read_table,
    validate_value,
};
use gerdt_types::{is_unprintable, limits::MAX_NAME_BYTES, normalize_id, validate_csv_name};
use std::{collections::HashMap, io::Read};

const SCHEMA: Schema = Schema {
    required: &["beneficiary", "name", "iban"],
    optional: &["bic"],
    supplementary: &[
        "address_street",
        "address_postcode",
        "address_town",
        "address_country",
        "street_name",
        "zip_code",
        "bic_code",
        "swift_code",
    ],
    refuses_other_columns: false,
    aliases: &[
        ("address_street", "street"),
        ("address_postcode", "postcode"),
        ("address_postcode", "postal_code"),
        ("address_postcode", "zip"),
        ("address_town", "town"),
        ("address_town", "city"),
        ("address_country", "country"),
        ("street_name", "street_address"),
        ("swift_code", "swift"),
        ("swift_code", "swift_bic"),
        ("swift_code", "swift_bic_code"),
        ("bic_code", "bic_swift"),
        ("bic_code", "bic_swift_code"),
    ],
    currency: None,
    declarations: ColumnDeclarations { mappings: Vec::new(), ignored_headings: Vec::new() },
};
/// Release 0.6.0 ignored the later supplementary columns. They only stand in for an absent value.
const RECORDED_COLUMN_COUNT: usize = 4;
/// Far above any legal name. A pain.001 file holds its first [`MAX_NAME_LENGTH`] characters.
const MAX_TEXT_BYTES: usize = 1024;
const MAX_POSTCODE_LENGTH: usize = 16;
const MAX_TOWN_LENGTH: usize = 35;

/// A validated bank account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankAccount {
    pub name: String,
    pub iban: Iban,
    pub bic: Option<String>,
    pub address: Option<Address>,
}

/// The structured postal address of an account's holder.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Address {
    pub street: Option<String>,
    pub postcode: Option<String>,
    pub town: String,
    /// An ISO 3166 alpha-2 code.
    pub country: String,
}

impl BankAccount {
    /// Returns the account with every text in the payment scheme's character set and length.
    pub(crate) fn convert_texts(&self) -> Self {
        let address = self.address.as_ref().map(|address| Address {
            street: address.street.as_ref().map(|text| convert_text(text, MAX_NAME_LENGTH)),
            postcode: address.postcode.as_ref().map(|text| convert_text(text, MAX_POSTCODE_LENGTH)),
            town: convert_text(&address.town, MAX_TOWN_LENGTH),
            country: address.country.clone(),
        });
        Self { name: convert_text(&self.name, MAX_NAME_LENGTH), address, ..self.clone() }
    }
}

impl Address {
    /// Returns the ISO 20022 element and the text of each field that is present, in schema order.
    pub(crate) fn list_fields(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let fields = [
            ("StrtNm", self.street.as_ref()),
            ("PstCd", self.postcode.as_ref()),
            ("TwnNm", Some(&self.town)),
            ("Ctry", Some(&self.country)),
        ];
        fields.into_iter().filter_map(|(element, text)| Some((element, text?.as_str())))
    }
}

/// How a table of bank details is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DetailRules {
    Current,
    /// Those of release 0.6.0, which checked less of a table. Only a run's digests can confirm the result.
    Recorded,
    /// Those that wrote the files of migrated runs: no aliases of headings, no check for placeholders,
    /// and references that match character for character.
    Migrated,
}

/// Bank accounts by beneficiary reference.
#[derive(Clone, Debug)]
pub struct BankDetails {
    /// By [`DetailRules::convert_reference`].
    pub(crate) accounts: HashMap<String, BankAccount>,
    pub(crate) rules: DetailRules,
}

/// The bank details lack a reference.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bank details have no row for {0:?}")]
pub struct MissingAccount(pub String);

impl BankDetails {
    /// Reads the columns `beneficiary,name,iban` and optionally `bic` and an address.
    pub fn from_csv(input: impl Read) -> Result<Self, TableError> {
        Self::read_with_rules(input, DetailRules::Current)
    }

    pub fn read_with_rules(input: impl Read, rules: DetailRules) -> Result<Self, TableError> {
        let mut accounts = HashMap::new();
        let add_row = |row: &TableRow| {
            let reference = row.parse_required("beneficiary", |text| rules.parse_text(text))?;
            match accounts.insert(rules.convert_reference(&reference), rules.parse_account(row)?) {
                Some(_) => Err(row.create_cell_error(
                    "beneficiary",
                    format!("{reference:?}, or an id that looks the same, occurs twice"),
                )),
                None => Ok(()),
            }
        };
        let recorded =
            Schema { supplementary: &SCHEMA.supplementary[..RECORDED_COLUMN_COUNT], ..SCHEMA };
        match rules {
            DetailRules::Current => read_table(input, &SCHEMA, add_row),
            DetailRules::Recorded => read_recorded_table(input, &recorded, add_row),
            DetailRules::Migrated => {
                read_recorded_table(input, &Schema { aliases: &[], ..recorded }, add_row)
            }
        }?;
        Ok(Self { accounts, rules })
    }

    pub fn get_account(&self, reference: &str) -> Result<&BankAccount, MissingAccount> {
        let account = self.accounts.get(&self.rules.convert_reference(reference));
        account.ok_or_else(|| MissingAccount(reference.to_owned()))
    }
}

impl From<MissingAccount> for std::io::Error {
    fn from(error: MissingAccount) -> Self {
        Self::other(error)
    }
}

impl DetailRules {
    fn convert_reference(self, reference: &str) -> String {
        if self == Self::Migrated { reference.to_owned() } else { normalize_id(reference) }
    }

    pub(crate) fn parse_account(self, row: &TableRow) -> Result<BankAccount, TableError> {
        Ok(BankAccount {
            name: row.parse_required("name", |text| self.parse_text(text))?,
            iban: row.parse_required("iban", str::parse)?,
            bic: (["bic", "bic_code", "swift_code"].into_iter())
                .find_map(|name| row.parse_optional(name, |text| self.parse_bic(text)).transpose())
                .transpose()?,
            address: self.parse_address(row)?,
        })
    }

    fn parse_text(self, text: &str) -> Result<String, Box<dyn std::error::Error>> {
        if self == Self::Current {
            validate_value(text)?;
        }
        if text.len() > MAX_TEXT_BYTES || text.contains(is_unprintable) {
            let reason =
                format!("expected at most {MAX_TEXT_BYTES} bytes without control characters");
            return Err(reason.into());
        }
        parse_name(text[..text.floor_char_boundary(MAX_NAME_BYTES)].trim_end())?;
        validate_csv_name(text)?;
        Ok(text.into())
    }

    fn parse_address(self, row: &TableRow) -> Result<Option<Address>, TableError> {
        let parse_text = |text: &str| self.parse_text(text);
        match (
            row.parse_optional("address_street", parse_text)?,
            row.parse_optional("address_postcode", parse_text)?,
            row.parse_optional("address_town", parse_text)?,
            row.parse_optional("address_country", parse_country)?,
        ) {
            (None, None, None, None) => Ok(None),
            (street, postcode, Some(town), Some(country)) => {
                let complete_field = |value: Option<String>, name| match value {
                    None => row.parse_optional(name, parse_text),
                    value => Ok(value),
                };
                let street = complete_field(street, "street_name")?;
                let postcode = complete_field(postcode, "zip_code")?;
                Ok(Some(Address { street, postcode, town, country }))
            }
            _ => Err(row.create_row_error("an address needs address_town and address_country")),
        }
    }

    fn parse_bic(self, text: &str) -> Result<String, &'static str> {
        const PLACEHOLDERS: [&str; 3] = ["NOTPROVIDED", "NOTAVAIL", "UNAVAILABLE"];
        let (bic, is_current) = (text.to_ascii_uppercase(), self == Self::Current);
        let is_valid = matches!(bic.len(), 8 | 11)
            && bic.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && bic[4..6].bytes().all(|byte| byte.is_ascii_alphabetic())
            && (!is_current || parse_country(&bic[4..6]).is_ok());
        if is_current && PLACEHOLDERS.contains(&&*bic) {
            return Err("it is a placeholder; leave the cell empty");
        }
        let reason = "expected 8 or 11 letters and digits, with a country code as the 5th and 6th";
        is_valid.then_some(bic).ok_or(reason)
    }
}

fn parse_country(text: &str) -> Result<String, &'static str> {
    let code = text.to_ascii_uppercase();
    // Banks use XK for Kosovo, which ISO 3166 has not assigned.
    let is_known = code == "XK" || code.parse::<iso_currency::Country>().is_ok();
    is_known.then_some(code).ok_or("expected an ISO 3166 code of two letters, such as GB")
}
