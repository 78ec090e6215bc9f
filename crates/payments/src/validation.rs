//! Finds the payments that would make a bank reject a file.

use crate::{Payment, PaymentFile, PaymentFormat};
use gerdt_types::AmountFormat;
use rayon::prelude::*;
use std::fmt;

const MAX_LISTED_PAYMENT_COUNT: usize = 20;

/// The payments that a file cannot hold, each with its job, beneficiary and reason.
#[derive(Debug, thiserror::Error)]
pub struct RejectedPayments(Vec<String>);

impl fmt::Display for RejectedPayments {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} payment(s) cannot be in this file:", self.0.len())?;
        for line in self.0.iter().take(MAX_LISTED_PAYMENT_COUNT) {
            write!(formatter, "\n  {line}")?;
        }
        match self.0.len().saturating_sub(MAX_LISTED_PAYMENT_COUNT) {
            0 => Ok(()),
            count => write!(formatter, "\n  and {count} more"),
        }
    }
}

/// How much of a file can still change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunStage {
    /// Its payments must also be all SEPA or all other transfers.
    Planned,
    /// It cannot be split, so a file with both kinds of transfer just names no service level.
    Recorded,
    /// It may have been sent, so the rules for its debtor that later releases have added do not apply.
    Written,
}

impl PaymentFile<'_> {
    /// Checks every payment's account.
    pub fn validate_payments(
        &self,
        format: PaymentFormat,
        stage: RunStage,
    ) -> Result<(), RejectedPayments> {
        let payments = &self.export.payments;
        let get_transfer =
            |payment| self.get_transfer(payment).filter(|_| format == PaymentFormat::Pain001);
        let has_sepa_transfers =
            payments.par_iter().filter_map(get_transfer).any(|row| row.is_sepa());
        let validate_payment = |payment| -> Result<(), Box<dyn std::error::Error>> {
            let Some(transfer) = get_transfer(payment) else {
                return Ok(self.get_creditor(payment).map(drop)?);
            };
            transfer.validate_creditor()?;
            if stage == RunStage::Planned {
                transfer.validate_route(has_sepa_transfers)?;
            }
            if stage != RunStage::Written {
                transfer.validate_debtor_address()?;
            }
            Ok(())
        };
        let amount_format = AmountFormat::get_current();
        let lines =
            payments.par_iter().filter_map(|payment| {
                let (Payment { job_id, beneficiary, .. }, reason) =
                    (payment, validate_payment(payment).err()?);
                Some(amount_format.run_scoped(|| {
                    format!("job {job_id:?}, beneficiary {beneficiary:?}: {reason}")
                }))
            });
        let lines: Vec<_> = lines.collect();
        if lines.is_empty() { Ok(()) } else { Err(RejectedPayments(lines)) }
    }
}
