//! Payments on a chain that has not activated protocol version 4.

use super::{Payment, PaymentState};
use crate::{BatchError, Client, Signer};
use gerdt_types::{Amount, BatchNumber, PaymentDecision, tables::ActiveProtocolVersion};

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
        let is_overpaid = |payment: &Payment| {
            payment.state == PaymentState::Failed && payment.payout > Amount::ZERO
        };
        self.decide_selected(signer, batch, is_overpaid, PaymentDecision::Hold).await?;
        Ok(())
    }
}
