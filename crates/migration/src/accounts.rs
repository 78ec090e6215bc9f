//! Accounts and the receipts of their transactions.

use crate::steps::{Migrator, decode_rows};
use crate::{Result, old_tables as old};
use gerdt_types::tables::{Accounts, Receipts};
use gerdt_types::{Account, Amount, Receipt, Refusal, Row};

/// Returns all bonded funds to the balance. The step of the claims locks those of standing claims
/// again, so deposits, lease bonds and held penalties need no refund of their own.
pub fn convert_accounts(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for (id, account) in decode_rows::<old::Accounts>(rows)? {
        let account = Account {
            balance: Amount((account.balance + account.bonded).0),
            bonded: Amount::ZERO,
            slashed: Amount(account.slashed.0),
            penalties: Amount(account.penalties.0),
            fees_paid: Amount(account.fees_paid.0),
            earnings: Amount(account.earnings.0),
        };
        migrator.ledger.ensure_row::<Accounts>(&id, &account)?;
    }
    Ok(())
}

/// A receipt keeps a signed transfer from applying twice. An old refusal loses its reason.
pub fn convert_receipts(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for (key, receipt) in decode_rows::<old::Receipts>(rows)? {
        let height = receipt.height;
        let refusal = receipt.refusal.map(|_| Refusal::AlreadyRefused { height });
        migrator.ledger.ensure_row::<Receipts>(&key, &Receipt { height, refusal })?;
    }
    Ok(())
}
