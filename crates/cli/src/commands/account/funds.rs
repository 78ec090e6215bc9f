//! An account's record with its lien and debt (S8), from one state.

use anyhow::Result;
use gerdt_client::{Client, Verified, decode_rows};
use gerdt_ledger::Liens;
use gerdt_types::tables::{Accounts, Debts, Table};
use gerdt_types::{Account, AccountId, Amount};
use serde::Serialize;

#[derive(Serialize)]
pub struct Funds {
    #[serde(flatten)]
    pub record: Account,
    /// What a transfer must leave in the balance.
    pub lien: Amount,
    /// What the next credits pay first.
    pub debt: Amount,
}

pub async fn fetch_funds(client: &Client, account: AccountId) -> Result<Verified<Funds>> {
    let ranges = vec![
        Accounts::get_prefix_range(&account),
        Liens::get_prefix_range(&account),
        Debts::get_prefix_range(&account),
    ];
    let range_count = ranges.len();
    let Verified { height, value: rows } =
        client.read_consistent_ranges(ranges, range_count).await?;
    let record = decode_rows::<Accounts>(&rows[0])?.pop().map(|row| row.1).unwrap_or_default();
    let lien = decode_rows::<Liens>(&rows[1])?.pop().map_or(0, |row| row.1);
    let debt = decode_rows::<Debts>(&rows[2])?.pop().map_or(Amount::ZERO, |row| row.1);
    let lien = Amount(lien.try_into().unwrap_or(u64::MAX));
    Ok(Verified { height, value: Funds { record, lien, debt } })
}

impl Funds {
    /// Adds the lien, if there is one, to an error about insufficient funds.
    pub fn explain_shortfall(&self, error: anyhow::Error) -> anyhow::Error {
        if self.lien == Amount::ZERO {
            return error;
        }
        error.context(format!(
            "a lien of {} must stay in the balance until the account's unfunded bonds and penalties are settled",
            self.lien
        ))
    }
}
