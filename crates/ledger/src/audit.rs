//! The check that money is conserved.

use crate::schema::{ChainStates, JobStates, UnpaidFees};
use gerdt_types::tables::{Accounts, Batches, IssuedTotals, Table};
use gerdt_types::{Amount, Genesis, StateRead, StorageError, TableRead};

/// Why the supply audit failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    #[error(
        "the state holds {actual} minor units, but the genesis and issuances created {expected}"
    )]
    WrongSupply { expected: u128, actual: u128 },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Checks that `state` holds exactly the money of `genesis` and of issuances. It reads every account and job.
pub fn audit_supply(genesis: &Genesis, state: &dyn StateRead) -> Result<(), AuditError> {
    let expected = genesis.balances.values().map(|balance| u128::from(balance.0)).sum::<u128>()
        + sum_rows::<IssuedTotals, _>(state, |total| [total])?;
    let actual = sum_rows::<Accounts, _>(state, |account| [account.balance, account.bonded])?
        + sum_rows::<Batches, _>(state, |batch| [batch.escrow])?
        + sum_rows::<JobStates, _>(state, |job| [job.0.signer_reward, job.0.claimant_reward])?
        + sum_rows::<UnpaidFees, _>(state, |fee| [fee.amount])?
        + sum_rows::<ChainStates, _>(state, |chain| [chain.burned])?;
    if actual == expected { Ok(()) } else { Err(AuditError::WrongSupply { expected, actual }) }
}

fn sum_rows<T: Table, const N: usize>(
    state: &dyn StateRead,
    get_amounts: impl Fn(T::Value) -> [Amount; N],
) -> Result<u128, StorageError> {
    let rows = state.scan_rows::<T>(&(), usize::MAX)?.into_iter();
    Ok(rows.flat_map(|(_, value)| get_amounts(value)).map(|amount| u128::from(amount.0)).sum())
}
