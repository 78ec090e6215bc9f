//! The status and payout with which an outcome settles (C2).

use crate::{Amount, Job, JobStatus, Settlement};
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

impl Job {
    /// Returns the settled payout, which is zero while the job is unsettled.
    pub fn get_payout(&self) -> Amount {
        self.settlement.as_ref().map_or(Amount::ZERO, |settlement| settlement.payout)
    }

    /// Returns whether the job settled without a valid payout. Protocol version 3 made a negative
    /// payout final at the job's limit, but no new run pays it.
    pub fn has_failed(&self) -> bool {
        self.status == JobStatus::Failed
            || self.settlement.as_ref().is_some_and(Settlement::is_overpaid)
    }
}
