//! Transfers that are safe to repeat, because the ledger records their names.

use crate::{Client, ClientError, Signer, WriteError};
use gerdt_types::{
    AccountId, Action, Amount, Refusal, TransferRecord, hash_name, tables::Transfers,
};

impl Client {
    /// Returns the transfer that `sender` has made under `name`, if there is one.
    pub async fn fetch_transfer(
        &self,
        sender: AccountId,
        name: &str,
    ) -> Result<Option<TransferRecord>, ClientError> {
        Ok(self.get_row::<Transfers>(&(sender, sender, hash_name(name))).await?.value)
    }

    /// Moves `amount` to `recipient` once, however often the call is repeated with this `name`.
    pub async fn transfer_funds(
        &self,
        signer: &Signer,
        name: &str,
        recipient: AccountId,
        amount: Amount,
    ) -> Result<TransferRecord, WriteError> {
        let sender = signer.get_account();
        let record = match self.fetch_transfer(sender, name).await? {
            Some(record) => record,
            None => {
                let action = Action::NamedTransfer { name: name.to_owned(), recipient, amount };
                match self.submit_action(signer, action).await {
                    Ok(height) => {
                        TransferRecord { name: name.to_owned(), sender, recipient, amount, height }
                    }
                    // The transaction of an earlier or concurrent call may have come first.
                    Err(error) => self.fetch_transfer(sender, name).await?.ok_or(error)?,
                }
            }
        };
        if (record.recipient, record.amount) != (recipient, amount) {
            return Err(WriteError::Refused(Refusal::TransferConflict(record.name)));
        }
        Ok(record)
    }
}
