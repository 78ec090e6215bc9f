//! What an account has earned and lost in each night.

use crate::tables::{Accounts, ExecutionFeeTotals};
use crate::{AccountId, Amount, Height, StateRead, StorageError, TableRead};

const DAY_MS: u64 = 86_400_000;

/// The days from 1970-01-01 to the date on which a night starts. A night runs from noon to noon, UTC.
pub type NightNumber = u32;

pub fn get_night_number(timestamp_ms: u64) -> NightNumber {
    (timestamp_ms.saturating_sub(DAY_MS / 2) / DAY_MS).try_into().unwrap_or(NightNumber::MAX)
}

wire_types! {
    /// An account's sums since the genesis.
    #[derive(Copy, Default)]
    pub struct LifetimeTotals {
        pub earnings: Amount,
        pub transaction_fees: Amount,
        /// It falls with a refund (B4).
        pub execution_fees: Amount,
        pub slashed: Amount,
    }

    /// An account's totals before the first block of a night that has changed them.
    #[derive(Copy)]
    pub struct NightOpening {
        /// That of the block.
        pub height: Height,
        pub totals: LifetimeTotals,
    }
}

impl LifetimeTotals {
    pub fn load(state: &dyn StateRead, id: &AccountId) -> Result<Self, StorageError> {
        let account = state.get_row::<Accounts>(id)?.unwrap_or_default();
        Ok(Self {
            earnings: account.earnings,
            transaction_fees: account.fees_paid,
            execution_fees: state.get_row::<ExecutionFeeTotals>(id)?.unwrap_or_default(),
            slashed: account.slashed,
        })
    }
}
