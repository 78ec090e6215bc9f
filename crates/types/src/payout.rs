//! The status and payout with which an outcome settles (C2).

use crate::{Amount, JobStatus, Settlement};
use gerdt_vm::Outcome;

/// Returns the status of `outcome` and its payout, at most `limit`.
pub fn settle_outcome(outcome: &Outcome, limit: Amount) -> (JobStatus, Amount) {
    match outcome.get_payout() {
        Ok(payout) => (JobStatus::Final, Amount(payout).min(limit)),
        Err(_) => (JobStatus::Failed, Amount::ZERO),
    }
}

impl Settlement {
    /// Whether the job's limit reduced the payout.
    pub fn is_capped(&self) -> bool {
        self.outcome.get_payout().is_ok_and(|payout| payout > self.payout.0)
    }

    /// Whether a protocol version before 4 granted a payout for a negative or invalid value.
    pub fn is_overpaid(&self) -> bool {
        self.payout.0 > self.outcome.get_payout().unwrap_or(0)
    }

    /// Says why the job failed, or why its payout is not due.
    pub fn describe_failure(&self) -> Option<String> {
        match self.outcome.get_payout() {
            Err(failure) => Some(failure.to_string()),
            Ok(_) => self.is_overpaid().then(|| {
                format!("payout is negative ({} minor units)", self.outcome.payout.cast_signed())
            }),
        }
    }
}
