//! Payment runs. `docs/payments.md` describes the workflow.
//!
//! A run stores no list of jobs, only a range of heights: it covers the jobs that became payable in
//! that range. The ranges of a batch's runs are adjacent and disjoint, and the ledger freezes a
//! job's [`PaymentControl`] once a run covers it, so every payment belongs to exactly one run.
//! Before it publishes a run, the ledger excludes the jobs that another batch of the owner has paid.

use crate::types::{
    AccountId, Amount, BatchNumber, Hash, Height, Job, JobId, JobSpec, JobStatus, Settlement,
    hash_name, hash_value,
};
use borsh::{BorshDeserialize, BorshSerialize};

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
        /// The first height after the covered range, at most that of the block that recorded the run.
        pub end_height: Height,
        /// The Unix time of the exporter's latest header, stored so that a repeated export writes the same bytes.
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
        /// Only the ledger writes it, on an index that no job has. Release 0.4.0 cannot decode it.
        ExcludeVersion4Readers,
    }

    /// The latest decision about a job's payment.
    #[derive(Copy)]
    pub struct PaymentControl {
        pub decision: PaymentDecision,
        pub height: Height,
    }

    /// The owner's statement of what a batch is, for jobs whose id and beneficiary it has paid before.
    #[serde(rename_all = "snake_case")]
    pub enum BatchEvent {
        /// Each job is paid once among the batches that name this event.
        Named(String),
        /// No job is paid that this batch, or a retry of it, has paid.
        RetryOf(BatchNumber),
    }

    /// The latest declaration of a batch, and the event that follows from it.
    pub struct DeclaredEvent {
        pub declaration: BatchEvent,
        /// The height of `declaration`.
        pub height: Height,
        /// `declaration`, or the event of a retry's original if that has one.
        pub event: BatchEvent,
    }

    /// The batches that the owner has stated to be other events than the declared one.
    #[derive(Default)]
    pub struct EventSeparation {
        /// The batches that stay in the former event, for which the batch's payments no longer count.
        pub remaining_batches: Vec<BatchNumber>,
        /// Each batch below this number that has no named event.
        pub unnamed_end_batch: BatchNumber,
    }

    /// Why no run can cover a job at present.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum PaymentExclusion { Unsettled, NoPayout, Held, Unverified, Failed }
}

/// The fingerprints under which `PaidJobs` holds a job since protocol version 5.
#[derive(Clone, Copy)]
pub struct PaymentKeys {
    /// [`JobSpec::compute_fingerprint`], by which the runs of version 4 and its clients decide.
    pub version_4: JobFingerprint,
    /// Equal for exact copies: also the program and the payout are equal.
    pub copy: JobFingerprint,
    /// [`JobSpec::compute_name_key`]. Its row has the paid job of the newest batch.
    pub name: JobFingerprint,
    /// Like `name`, among the batches without a named event.
    pub unnamed: JobFingerprint,
    /// Equal for the same id, beneficiary and event. An undeclared batch shares it with its retries.
    pub event: JobFingerprint,
}

/// The paid job because of which a run withholds another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaidMatch {
    pub paid_job: JobId,
    /// Only the owner knows whether the job is a retry or a new event.
    pub is_ambiguous: bool,
}

/// The runs that a [`RunCheck`] covers.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum CheckedRuns {
    /// A run of `RecordPaymentRun`. It excludes the jobs whose version 4 fingerprint is paid.
    New(PaymentRun),
    /// All of a batch's runs from before protocol version 4. The check only indexes their jobs.
    Version3 { end_height: Height },
    /// A run of `RecordObservedRun`. It excludes the jobs that have a [`PaidMatch`].
    Observed(PaymentRun),
    /// All of a batch's earlier runs. The check only indexes their jobs by [`PaymentKeys`], and
    /// removes them from `former_event`.
    Published { end_height: Height, former_event: Option<BatchEvent> },
}

/// A pending visit of a batch's jobs, which adds the paid ones to `PaidJobs`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RunCheck {
    pub runs: CheckedRuns,
    pub next_job: JobId,
}

impl RunCheck {
    /// Returns whether `PaidJobs` may lack keys of jobs that a published run has paid.
    pub fn indexes_published_runs(&self) -> bool {
        matches!(self.runs, CheckedRuns::Version3 { .. } | CheckedRuns::Published { .. })
    }
}

impl DeclaredEvent {
    /// Returns the key of a named event in `EventFirstBatches`.
    pub fn get_event_key(&self, owner: AccountId) -> Option<(AccountId, Hash)> {
        let BatchEvent::Named(name) = &self.event else { return None };
        Some((owner, hash_name(name)))
    }
}

impl PaymentKeys {
    /// Returns the keys of the rows that [`PaidMatch::classify_job`] takes.
    pub fn get_lookup_keys(&self, first_batch: Option<BatchNumber>) -> [JobFingerprint; 3] {
        [self.copy, self.event, if first_batch.is_some() { self.unnamed } else { self.name }]
    }
}

impl PaidMatch {
    /// Judges a job from the first batch of its named event and the rows at
    /// [`PaymentKeys::get_lookup_keys`].
    pub fn classify_job(
        first_batch: Option<BatchNumber>,
        [copy_row, event_row, name_row]: [Option<JobId>; 3],
    ) -> Option<Self> {
        let duplicate_row = copy_row.or(event_row);
        let ambiguous_row =
            name_row.filter(|job| first_batch.is_none_or(|batch| job.batch >= batch));
        let paid_job = duplicate_row.or(ambiguous_row)?;
        Some(Self { paid_job, is_ambiguous: duplicate_row.is_none() })
    }
}

fn create_fingerprint(purpose: &str, value: &impl BorshSerialize) -> JobFingerprint {
    let hash = hash_value(purpose, value);
    std::array::from_fn(|index| hash.0[index])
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
        create_fingerprint("job fingerprint", &identity)
    }

    /// Identifies the job by its name and beneficiary alone.
    pub fn compute_name_key(&self) -> JobFingerprint {
        create_fingerprint("paid job name", &(&self.name, &self.beneficiary))
    }

    /// Returns the keys of the job, which has settled with `payout` in `batch`, which has `event`.
    pub fn compute_payment_keys(
        &self,
        payout: Amount,
        batch: BatchNumber,
        event: Option<&BatchEvent>,
    ) -> PaymentKeys {
        let (version_4, name) = (self.compute_fingerprint(), self.compute_name_key());
        let copy = create_fingerprint("paid job copy", &(version_4, self.program, payout));
        let default_event = BatchEvent::RetryOf(batch);
        let event = create_fingerprint("paid job event", &(name, event.unwrap_or(&default_event)));
        let unnamed = create_fingerprint("paid job without event", &name);
        PaymentKeys { version_4, copy, name, unnamed, event }
    }
}

impl PaymentRun {
    /// Returns whether the run covers a job with this [`Job::get_payable_height`].
    pub fn covers_height(&self, payable_height: Height) -> bool {
        (self.start_height..self.end_height).contains(&payable_height)
    }
}

impl Job {
    /// Returns the settled payout, which is zero while the job is unsettled.
    pub fn get_payout(&self) -> Amount {
        self.settlement.as_ref().map_or(Amount::ZERO, |settlement| settlement.payout)
    }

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
