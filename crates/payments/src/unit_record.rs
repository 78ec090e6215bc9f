//! The payout unit on the ledger. That of a batch binds its new runs, and that of a run binds the
//! run's repeated exports and its evidence.
//!
//! The chains that need it may still run protocol version 3, whose only record of an owner's choice
//! is a named transfer. So each revision of the unit is a transfer from the owner to itself, and the
//! amount encodes the unit. The ledger applies one transfer per name, which orders concurrent exports.

use crate::{ExportError, ExportRequest, UnitError};
use gerdt_client::{
    BatchError, Client, ClientConfig, ClientError, UNCONVERTED_REVISION, WriteError,
    format_unit_transfer_id,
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

    /// Returns the ids of the transfers that would record the requested unit. It fails if the run,
    /// or for its first file the batch, has the other unit, unless the request replaces it.
    pub async fn find_next_revision(
        &self,
        wrap_read_error: fn(BatchError) -> ExportError,
    ) -> Result<Vec<String>, ExportError> {
        let mut transfer_ids = Vec::new();
        for run_id in [Some(&*self.request.run_id), None] {
            let (latest_amount, transfer_id) =
                self.fetch_revision(run_id).await.map_err(|error| wrap_read_error(error.into()))?;
            match (
                latest_amount.map(|amount| amount == self.amount),
                self.request.replaces_payout_unit,
            ) {
                (Some(true), false) => break,
                (Some(true), true) => {}
                (Some(false), false) => return Err(self.create_conflict_error()),
                // The batch's transfer is first, because it orders the exports of different runs.
                _ => transfer_ids.insert(0, transfer_id),
            }
        }
        Ok(transfer_ids)
    }

    /// Returns the amount of the latest revision, and the transfer id of the next one.
    async fn fetch_revision(
        &self,
        run_id: Option<&str>,
    ) -> Result<(Option<Amount>, String), ClientError> {
        let (mut revision, mut latest_amount) = (0, None);
        loop {
            let transfer_id = format_unit_transfer_id(self.batch, run_id, revision);
            match self.client.fetch_transfer(self.owner, &transfer_id).await? {
                Some(record) => (revision, latest_amount) = (revision + 1, Some(record.amount)),
                None => return Ok((latest_amount, transfer_id)),
            }
        }
    }

    /// Makes the requested unit the latest revision. Call it before a file is written.
    pub async fn save_unit(
        &self,
        config: &ClientConfig,
        is_repeat: bool,
    ) -> Result<(), ExportError> {
        let run_id = Some(&*self.request.run_id);
        if is_repeat
            && self.fetch_revision(run_id).await.map_err(ExportError::from_unwritten)?.0.is_none()
        {
            let transfer_id = format_unit_transfer_id(self.batch, run_id, UNCONVERTED_REVISION);
            let marker = Self { amount: Amount(1), ..*self };
            marker.save_revision(config, &transfer_id, ExportError::from_unwritten).await?;
        }
        self.save_next_revision(config, ExportError::from_unwritten).await
    }

    /// Sends the transfers of [`Self::find_next_revision`].
    pub async fn save_next_revision(
        &self,
        config: &ClientConfig,
        wrap_error: fn(BatchError) -> ExportError,
    ) -> Result<(), ExportError> {
        for transfer_id in self.find_next_revision(wrap_error).await? {
            self.save_revision(config, &transfer_id, wrap_error).await?;
        }
        Ok(())
    }

    async fn save_revision(
        &self,
        config: &ClientConfig,
        transfer_id: &str,
        wrap_error: fn(BatchError) -> ExportError,
    ) -> Result<(), ExportError> {
        let signer = config.key_file.as_ref().map(|_| config.load_signer()).transpose()?;
        let signer = (signer.filter(|signer| signer.get_account() == self.owner))
            .ok_or_else(|| UnitError::MissingOwnerKey(self.request.run_id.clone()))?;
        match self.client.transfer_funds(&signer, transfer_id, self.owner, self.amount).await {
            Ok(_) => Ok(()),
            Err(WriteError::Refused(Refusal::TransferConflict(_))) => {
                Err(self.create_conflict_error())
            }
            Err(error) => Err(wrap_error(BatchError::Write(error))),
        }
    }

    fn create_conflict_error(&self) -> ExportError {
        UnitError::Conflict(self.request.batch_id.clone()).into()
    }
}
