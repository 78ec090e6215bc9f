//! Payment runs. `docs/payments.md` describes the workflow.
//!
//! A run stores no list of jobs, only a range of heights: it covers the jobs that became payable in
//! that range. The ranges of a batch's runs are adjacent and disjoint, and the ledger freezes a
//! job's [`PaymentControl`] once a run covers it, so every payment belongs to exactly one run.

use crate::{Amount, Height, Job};

/// The end of the year 9999, the latest time that a payment file can state.
pub const MAX_RUN_TIMESTAMP_S: u64 = 253_402_207_200;

wire_types! {
    /// One export of a batch's payments.
    pub struct PaymentRun {
        pub name: String,
        /// The `end_height` of the batch's previous run, or 0.
        pub start_height: Height,
        /// The block that recorded the run. It is outside the covered range.
        pub end_height: Height,
        /// The exporter's Unix time, stored so that a repeated export writes the same bytes.
        pub timestamp_s: u64,
    }

    /// An operator's decision about a job's payment. It does not affect the job's finality.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum PaymentDecision {
        Hold,
        /// Pay if the job is verified.
        Release,
        /// Pay even if the job is not verified.
        ReleaseUnverified,
    }

    /// The latest decision about a job's payment.
    #[derive(Copy)]
    pub struct PaymentControl {
        pub decision: PaymentDecision,
        pub height: Height,
    }

    /// Why no run can cover a job at present.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum PaymentExclusion { Unsettled, NoPayout, Held, Unverified }
}

impl PaymentRun {
    /// Returns whether the run covers a job with this [`Job::get_payable_height`].
    pub fn covers_height(&self, payable_height: Height) -> bool {
        (self.start_height..self.end_height).contains(&payable_height)
    }
}

impl Job {
    /// Returns the height at which the job's payout became ready for export.
    pub fn get_payable_height(
        &self,
        control: Option<PaymentControl>,
    ) -> Result<Height, PaymentExclusion> {
        let PaymentControl { decision, height } =
            control.unwrap_or(PaymentControl { decision: PaymentDecision::Release, height: 0 });
        match (&self.settlement, decision) {
            (Some(settlement), _) if settlement.payout == Amount::ZERO => {
                Err(PaymentExclusion::NoPayout)
            }
            (_, PaymentDecision::Hold) => Err(PaymentExclusion::Held),
            (None, _) => Err(PaymentExclusion::Unsettled),
            (Some(settlement), PaymentDecision::Release) if !settlement.is_verified => {
                Err(PaymentExclusion::Unverified)
            }
            (Some(settlement), _) => Ok(settlement.height.max(height)),
        }
    }
}
