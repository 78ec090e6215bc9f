//! An account's statement, and the records that itemize it.

use crate::tables::{
    Accounts, BatchNames, Batches, ExecutionFeeTotals, Issuances, Penalties, Transfers,
};
use crate::{
    AccountId, Amount, Genesis, Hash, Height, StateRead, StorageError, TableRead, hash_value,
};
use serde::Serialize;

wire_types! {
    /// A transfer that its sender has named, so that a retry cannot repeat it.
    pub struct TransferRecord {
        pub name: String,
        pub sender: AccountId,
        pub recipient: AccountId,
        pub amount: Amount,
        pub height: Height,
    }

    /// What an account lost on one job at one height.
    #[derive(Copy, Default)]
    pub struct Penalty {
        /// The bond of an eliminated claim, less any refund (B1, B2).
        pub slashed_bond: Amount,
        /// The penalty for an expired lease (B3).
        pub expired_lease: Amount,
    }

    /// New money for an account (B6). The ledger applies one issuance per recipient and name.
    pub struct Issuance {
        pub name: String,
        pub recipient: AccountId,
        pub amount: Amount,
    }
}

impl Issuance {
    /// Returns what a validator's approval stores.
    pub fn compute_digest(&self) -> Hash {
        hash_value("issuance", self)
    }
}

/// What a row of a statement records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    TransferIn,
    TransferOut,
    Issuance,
    SlashedBond,
    ExpiredLease,
    GenesisBalance,
    TotalExecutionFees,
    /// The net of transfers without an id, which the ledger does not record.
    UnrecordedIn,
    UnrecordedOut,
    Escrow,
    TotalEarnings,
    TotalFees,
    Bonded,
    Balance,
}

/// A row of a statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, schemars::JsonSchema)]
pub struct StatementEntry {
    pub height: Height,
    pub kind: EntryKind,
    pub amount: Amount,
    /// The id of a transfer or issuance, or a job as batch number and index.
    pub reference: String,
    pub counterparty: Option<AccountId>,
}

/// The money of one account. Its credits add up to its other entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// Oldest first.
    pub items: Vec<StatementEntry>,
    pub totals: Vec<StatementEntry>,
}

impl EntryKind {
    fn is_credit(self) -> bool {
        use EntryKind::*;
        matches!(self, TransferIn | Issuance | GenesisBalance | UnrecordedIn | TotalEarnings)
    }
}

impl StatementEntry {
    fn new(height: Height, kind: EntryKind, amount: Amount, reference: String) -> Self {
        Self { height, kind, amount, reference, counterparty: None }
    }
}

impl Statement {
    /// Reads the statement of `account` from the `state` at `height`, which may lack the batches
    /// that add nothing to a total, and may have later items.
    pub fn load(
        genesis: &Genesis,
        state: &dyn StateRead,
        height: Height,
        account: AccountId,
    ) -> Result<Self, StorageError> {
        let mut escrow = Amount::ZERO;
        for (_, number) in state.scan_rows::<BatchNames>(&account, usize::MAX)? {
            let Some(batch) = state.get_row::<Batches>(&number)? else { continue };
            escrow += batch.escrow;
        }
        let funds = state.get_row::<Accounts>(&account)?.unwrap_or_default();
        let execution_fees = state.get_row::<ExecutionFeeTotals>(&account)?.unwrap_or_default();
        let create_total =
            |(kind, amount)| StatementEntry::new(height, kind, amount, String::new());
        let mut optional_totals = Vec::from(
            [
                (
                    EntryKind::GenesisBalance,
                    genesis.balances.get(&account).copied().unwrap_or_default(),
                ),
                (EntryKind::TotalExecutionFees, execution_fees),
                (EntryKind::Escrow, escrow),
            ]
            .map(create_total),
        );
        let final_totals = [
            (EntryKind::TotalEarnings, funds.earnings),
            (EntryKind::TotalFees, funds.fees_paid),
            (EntryKind::Bonded, funds.bonded),
            (EntryKind::Balance, funds.balance),
        ]
        .map(create_total);
        let items = load_items(state, height, account)?;
        let remainder =
            compute_remainder(items.iter().chain(&optional_totals).chain(&final_totals));
        optional_totals.push(create_total(remainder));
        optional_totals.retain(|entry| entry.amount > Amount::ZERO);
        Ok(Self { items, totals: optional_totals.into_iter().chain(final_totals).collect() })
    }

    pub fn get_total(&self, kind: EntryKind) -> Amount {
        let entry = self.totals.iter().find(|entry| entry.kind == kind);
        entry.map_or(Amount::ZERO, |entry| entry.amount)
    }
}

fn load_items(
    state: &dyn StateRead,
    max_height: Height,
    account: AccountId,
) -> Result<Vec<StatementEntry>, StorageError> {
    let mut items = Vec::new();
    for (_, transfer) in state.scan_rows::<Transfers>(&account, usize::MAX)? {
        let TransferRecord { name, sender, recipient, amount, height } = transfer;
        for (kind, party, counterparty) in [
            (EntryKind::TransferOut, sender, recipient),
            (EntryKind::TransferIn, recipient, sender),
        ] {
            if party == account {
                let entry = StatementEntry::new(height, kind, amount, name.clone());
                items.push(StatementEntry { counterparty: Some(counterparty), ..entry });
            }
        }
    }
    for (_, (height, issuance)) in state.scan_rows::<Issuances>(&account, usize::MAX)? {
        items.push(StatementEntry::new(
            height,
            EntryKind::Issuance,
            issuance.amount,
            issuance.name,
        ));
    }
    for ((_, height, job), penalty) in state.scan_rows::<Penalties>(&account, usize::MAX)? {
        for (kind, amount) in [
            (EntryKind::SlashedBond, penalty.slashed_bond),
            (EntryKind::ExpiredLease, penalty.expired_lease),
        ] {
            items.push(StatementEntry::new(height, kind, amount, format!("job {job}")));
        }
    }
    items.retain(|entry| entry.height <= max_height && entry.amount > Amount::ZERO);
    items.sort_by_key(|entry| entry.height);
    Ok(items)
}

/// Returns the entry that balances `entries`.
fn compute_remainder<'a>(entries: impl Iterator<Item = &'a StatementEntry>) -> (EntryKind, Amount) {
    let sign_amount = |entry: &StatementEntry| {
        i128::from(entry.amount.0) * if entry.kind.is_credit() { 1 } else { -1 }
    };
    let surplus: i128 = entries.map(sign_amount).sum();
    let kind = if surplus > 0 { EntryKind::UnrecordedOut } else { EntryKind::UnrecordedIn };
    (kind, Amount(surplus.unsigned_abs().try_into().unwrap_or(u64::MAX)))
}
