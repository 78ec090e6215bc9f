//! Payment runs. `docs/payments.md` describes the workflow.
//!
//! A run stores no list of jobs, only a range of heights: it covers the jobs that became payable in
//! that range. The ranges of a batch's runs are adjacent and disjoint, and the ledger freezes a
//! job's [`PaymentControl`] once a run covers it, so every payment belongs to exactly one run.
//! Before it publishes a run, the ledger excludes the jobs that another batch of the owner has paid.

use crate::{Amount, Height, Job, JobSpec, JobStatus, Settlement, hash_value};

/// Equal for the copies of one job in an owner's batches. See [`JobSpec::compute_fingerprint`].
pub type JobFingerprint = [u8; 16];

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
        /// Pay if the job is verified, even if another batch has paid it.
        ReleaseDuplicate,
        /// Pay even if the job is not verified and another batch has paid it.
        ReleaseUnverifiedDuplicate,
    }

    /// The latest decision about a job's payment.
    #[derive(Copy)]
    pub struct PaymentControl {
        pub decision: PaymentDecision,
        pub height: Height,
    }

    /// Why no run can cover a job at present.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum PaymentExclusion { Unsettled, NoPayout, Held, Unverified, Failed }
}

impl PaymentDecision {
    /// Returns the release that has these two exceptions.
    pub fn create_release(allows_unverified: bool, allows_duplicate: bool) -> Self {
        match (allows_unverified, allows_duplicate) {
            (false, false) => Self::Release,
            (true, false) => Self::ReleaseUnverified,
            (false, true) => Self::ReleaseDuplicate,
            (true, true) => Self::ReleaseUnverifiedDuplicate,
        }
    }

    pub fn allows_unverified(self) -> bool {
        matches!(self, Self::ReleaseUnverified | Self::ReleaseUnverifiedDuplicate)
    }

    pub fn allows_duplicate(self) -> bool {
        matches!(self, Self::ReleaseDuplicate | Self::ReleaseUnverifiedDuplicate)
    }
}

impl JobSpec {
    /// Identifies the job by its name, beneficiary, input and data file. It omits what an operator
    /// may change to retry a night: the limits, the estimates and the build of the program.
    pub fn compute_fingerprint(&self) -> JobFingerprint {
        let identity = (&self.name, &self.beneficiary, &self.input, &self.data);
        let hash = hash_value("job fingerprint", &identity);
        std::array::from_fn(|index| hash.0[index])
    }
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
        let is_held = decision == PaymentDecision::Hold;
        let Some(settlement) = &self.settlement else {
            return Err(if is_held { PaymentExclusion::Held } else { PaymentExclusion::Unsettled });
        };
        // An unchecked failure or zero may be a lie, so it stays open like any other payout.
        let is_accepted = settlement.is_verified || decision.allows_unverified();
        if is_accepted && settlement.payout == Amount::ZERO {
            Err(if self.has_failed() {
                PaymentExclusion::Failed
            } else {
                PaymentExclusion::NoPayout
            })
        } else if is_held {
            Err(PaymentExclusion::Held)
        } else if is_accepted {
            Ok(settlement.height.max(height))
        } else {
            Err(PaymentExclusion::Unverified)
        }
    }

    /// Returns whether the job settled without a valid payout. Protocol version 3 made a negative
    /// payout final at the job's limit, so such a job has a payable height, but no new run pays it.
    pub fn has_failed(&self) -> bool {
        self.status == JobStatus::Failed
            || self.settlement.as_ref().is_some_and(Settlement::is_overpaid)
    }
}
