//! One account: its funds, its validator, its workers, and its money by night.

use crate::{DashboardOptions, error::ApiError, network::NetworkView};
use gerdt_client::{Client, DatedEntry, NightRow, ValidatorHealth, Verified, WorkerRow};
use gerdt_types::{AccountId, Amount, EntryKind, Height};
use schemars::JsonSchema;
use serde::Serialize;

const MAX_ENTRY_COUNT: usize = 25;

/// The funds, validator, workers and nights of one account. Its totals are those since the genesis.
#[derive(Serialize, JsonSchema)]
pub struct AccountView {
    account: AccountId,
    height: Height,
    balance: Amount,
    /// Locked by claims, leases and its watchers' bonds.
    bonded: Amount,
    /// Held for the limits and fees of its unsettled jobs.
    escrow: Amount,
    earnings: Amount,
    transaction_fees: Amount,
    execution_fees: Amount,
    slashed: Amount,
    /// The validator that has the account as its operator key, or that `--validator` names.
    validator_name: Option<String>,
    /// Absent if that is not in the current set.
    validator: Option<ValidatorHealth>,
    workers: Vec<WorkerRow>,
    /// Newest first.
    nights: Vec<NightRow>,
    /// The transfers, issuances and slashes in its statement.
    entry_count: usize,
    /// The newest 25 of them, newest first.
    entries: Vec<DatedEntry>,
}

impl AccountView {
    pub async fn fetch(
        client: &Client,
        options: &DashboardOptions,
        network: &NetworkView,
        account: AccountId,
    ) -> Result<Self, ApiError> {
        let (Verified { height, value: statement }, nights, workers) = tokio::try_join!(
            client.fetch_statement(account),
            client.fetch_nights(account),
            client.list_workers(account),
        )?;
        let slashes = statement.items.iter().filter(|row| row.kind == EntryKind::SlashedBond);
        let entries = Vec::from_iter(statement.items.iter().rev().take(MAX_ENTRY_COUNT).cloned());
        let operated =
            client.get_validators().0.into_iter().find(|row| row.operator_key == account);
        let declared_name = options.validator_name.clone().filter(|_| account == options.account);
        let validator_name = declared_name.or(operated.map(|info| info.name));
        let mut validators = network.validators.iter();
        Ok(Self {
            account,
            height,
            balance: statement.get_total(EntryKind::Balance),
            bonded: statement.get_total(EntryKind::Bonded),
            escrow: statement.get_total(EntryKind::Escrow),
            earnings: statement.get_total(EntryKind::TotalEarnings),
            transaction_fees: statement.get_total(EntryKind::TotalFees),
            execution_fees: statement.get_total(EntryKind::TotalExecutionFees),
            slashed: slashes.map(|row| row.amount).sum(),
            validator: validators.find(|row| Some(&row.name) == validator_name.as_ref()).cloned(),
            validator_name,
            workers: workers.value,
            nights: nights.value.into_iter().rev().collect(),
            entry_count: statement.items.len(),
            entries: client.date_entries(entries).await?,
        })
    }
}
