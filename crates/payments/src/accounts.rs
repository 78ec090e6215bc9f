//! The digests that bind a run to the bank details with which it was first written.

use crate::{BankAccount, MissingAccount, PaymentFile, PaymentFormat};
use gerdt_types::{AccountDigests, Hash, hash_value};
use rayon::prelude::*;

/// Returns the digest of `creditors`, one per payment, as a CSV file has them.
pub fn hash_creditors<'a>(creditors: impl IntoIterator<Item = &'a BankAccount>) -> Hash {
    let rows = creditors.into_iter().map(|row| (&row.name, row.iban.as_str(), &row.bic));
    hash_value("run creditors", &Vec::from_iter(rows))
}

/// Returns the digest of the debtor and then each payment's creditor, as a pain.001 file has them.
pub fn hash_parties(parties: impl ParallelIterator<Item = BankAccount>) -> Hash {
    let hashes = parties.map(|BankAccount { name, iban, bic, address }| {
        let address = address.as_ref().map(|address| Vec::from_iter(address.list_fields()));
        hash_value("run party", &(name, iban.as_str(), bic, address))
    });
    hash_value("run parties", &hashes.collect::<Vec<_>>())
}

impl PaymentFile<'_> {
    /// Returns the digests of the accounts that this file names in `format`.
    pub fn compute_account_digests(
        &self,
        format: PaymentFormat,
    ) -> Result<AccountDigests, MissingAccount> {
        let payments = &self.export.payments;
        let Some(details) = self.bank_details.filter(|_| !payments.is_empty()) else {
            return Ok(AccountDigests::default());
        };
        let creditors =
            payments.par_iter().map(|payment| details.get_account(&payment.beneficiary));
        let creditors = creditors.collect::<Result<Vec<_>, _>>()?;
        let parties = self.debtor.filter(|_| format == PaymentFormat::Pain001).map(|debtor| {
            hash_parties(
                [debtor].par_iter().chain(&creditors).map(|account| account.convert_texts()),
            )
        });
        Ok(AccountDigests { creditors: Some(hash_creditors(creditors)), parties })
    }
}
