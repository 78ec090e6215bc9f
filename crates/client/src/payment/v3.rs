//! Payments on a chain that has not activated protocol version 4.

use super::PaymentState;
use crate::{BatchError, Client, Signer};
use gerdt_types::{BatchNumber, PaymentDecision, tables::ActiveProtocolVersion};

impl Client {
    /// Holds the negative payouts of `batch` that a run under protocol version 3 would pay.
    pub(super) async fn hold_version_3_failures(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<(), BatchError> {
        if self.get_genesis().protocol_version >= 4
            || self.get_row::<ActiveProtocolVersion>(&()).await?.value >= Some(4)
        {
            return Ok(());
        }
        self.decide_by_state(signer, batch, PaymentState::Failed, PaymentDecision::Hold).await?;
        Ok(())
    }
}
