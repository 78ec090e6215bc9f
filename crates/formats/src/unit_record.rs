//! The payout unit of a batch on the ledger, so that all its exports and its evidence use one unit.
//!
//! The chains that need it may still run protocol version 3, whose only record of an owner's choice
//! is a named transfer. So each revision of the unit is a transfer from the owner to itself, and the
//! amount encodes the unit. The ledger applies one transfer per name, which orders concurrent exports.

use crate::{ExportError, ExportRequest, UnitError};
use gerdt_client::{
    BatchError, Client, ClientConfig, ClientError, WriteError, format_unit_transfer_id,
};
use gerdt_types::{AccountId, Amount, BatchNumber, Refusal};

pub(crate) struct UnitRecord<'a> {
    client: &'a Client,
    owner: AccountId,
    request: &'a ExportRequest,
    batch: BatchNumber,
    amount: Amount,
}

impl<'a> UnitRecord<'a> {
    /// Returns `None` if `request` has no `payout_unit`.
    pub fn new(
        client: &'a Client,
        owner: AccountId,
        request: &'a ExportRequest,
        batch: BatchNumber,
    ) -> Option<Self> {
        let amount = request.payout_unit?.get_transfer_amount();
        Some(Self { client, owner, request, batch, amount })
    }

    /// Returns the transfer id that would record the requested unit, or `None` if the latest revision
    /// has it. It fails if that has the other unit, unless the request replaces it.
    pub async fn find_next_revision(
        &self,
        wrap_read_error: fn(ClientError) -> ExportError,
    ) -> Result<Option<String>, ExportError> {
        let (mut revision, mut latest_amount) = (0, None);
        let transfer_id = loop {
            let transfer_id = format_unit_transfer_id(self.batch, revision);
            let record = self.client.fetch_transfer(self.owner, &transfer_id).await;
            match record.map_err(wrap_read_error)? {
                Some(record) => (revision, latest_amount) = (revision + 1, Some(record.amount)),
                None => break transfer_id,
            }
        };
        match latest_amount {
            Some(amount) if amount == self.amount => Ok(None),
            Some(_) if !self.request.replaces_payout_unit => Err(self.create_conflict_error()),
            _ => Ok(Some(transfer_id)),
        }
    }

    /// Makes the requested unit the latest revision. Call it before a file is written.
    pub async fn save_unit(&self, config: &ClientConfig) -> Result<(), ExportError> {
        let Some(transfer_id) = self.find_next_revision(ExportError::from_unwritten).await? else {
            return Ok(());
        };
        let signer = config.key_file.as_ref().map(|_| config.load_signer()).transpose()?;
        let signer = (signer.filter(|signer| signer.get_account() == self.owner))
            .ok_or_else(|| UnitError::MissingOwnerKey(self.request.run_id.clone()))?;
        match self.client.transfer_funds(&signer, &transfer_id, self.owner, self.amount).await {
            Ok(_) => Ok(()),
            Err(WriteError::Refused(Refusal::TransferConflict(_))) => {
                Err(self.create_conflict_error())
            }
            Err(error) => Err(ExportError::from_unwritten(BatchError::Write(error))),
        }
    }

    fn create_conflict_error(&self) -> ExportError {
        UnitError::Conflict(self.request.batch_id.clone()).into()
    }
}
