//! Bank details. They stay in a local file and never reach the ledger.

use crate::{
    jobs::parse_name,
    table::{Schema, TableError, TableRow, read_table},
};
use gerdt_client::files::FileError;
use iban::Iban;
use std::{collections::HashMap, fs::File, io::Read, path::Path};

const SCHEMA: Schema = Schema { required: &["beneficiary", "name", "iban"], optional: &["bic"] };

/// A validated bank account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankAccount {
    pub name: String,
    pub iban: Iban,
    pub bic: Option<String>,
}

/// Bank accounts by beneficiary reference.
#[derive(Clone, Debug)]
pub struct BankDetails(pub(crate) HashMap<String, BankAccount>);

/// The bank details lack a reference.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bank details have no row for {0:?}")]
pub struct MissingAccount(pub String);

impl BankDetails {
    /// Reads the CSV file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let result = File::open(path).map_err(TableError::from).and_then(Self::from_csv);
        result.map_err(|error| FileError::new(path, error))
    }

    /// Reads the columns `beneficiary,name,iban` and optionally `bic`.
    pub fn from_csv(input: impl Read) -> Result<Self, TableError> {
        let mut accounts = HashMap::new();
        read_table(input, &SCHEMA, |row| {
            let reference = row.parse_required("beneficiary", parse_name)?;
            match accounts.insert(reference.clone(), parse_account(row)?) {
                Some(_) => {
                    Err(row.create_cell_error("beneficiary", format!("{reference:?} occurs twice")))
                }
                None => Ok(()),
            }
        })?;
        Ok(Self(accounts))
    }

    pub fn get_account(&self, reference: &str) -> Result<&BankAccount, MissingAccount> {
        self.0.get(reference).ok_or_else(|| MissingAccount(reference.to_owned()))
    }
}

impl From<MissingAccount> for std::io::Error {
    fn from(error: MissingAccount) -> Self {
        Self::other(error)
    }
}

pub(crate) fn parse_account(row: &TableRow) -> Result<BankAccount, TableError> {
    Ok(BankAccount {
        name: row.parse_required("name", parse_name)?,
        iban: row.parse_required("iban", parse_iban)?,
        bic: row.parse_optional("bic", parse_bic)?,
    })
}

fn parse_iban(text: &str) -> Result<Iban, iban::ParseIbanError> {
    text.split_whitespace().collect::<String>().to_ascii_uppercase().parse()
}

fn parse_bic(text: &str) -> Result<String, &'static str> {
    let bytes = text.as_bytes();
    let is_valid = matches!(bytes.len(), 8 | 11)
        && bytes.iter().all(u8::is_ascii_alphanumeric)
        && bytes[4..6].iter().all(u8::is_ascii_alphabetic);
    let reason = "expected 8 or 11 letters and digits, with a country code as the 5th and 6th";
    is_valid.then(|| text.to_ascii_uppercase()).ok_or(reason)
}
