//! The status and payout with which an outcome settles (C2).

use crate::types::{Amount, JobStatus, Settlement};
use crate::vm::{Outcome, Status};

/// Returns the status and the payout, at most `limit`, that `protocol_version` gives `outcome`.
pub fn settle_outcome(
    outcome: &Outcome,
    limit: Amount,
    protocol_version: u32,
) -> (JobStatus, Amount) {
    let payout = match protocol_version {
        // These versions read the payout as unsigned, and accept every value.
        ..=3 => (outcome.status == Status::Halted).then_some(outcome.payout),
        4 if outcome.has_tagged_payout() => None,
        4.. => outcome.get_payout().ok(),
    };
    match payout {
        Some(payout) => (JobStatus::Final, Amount(payout).min(limit)),
        None => (JobStatus::Failed, Amount::ZERO),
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
