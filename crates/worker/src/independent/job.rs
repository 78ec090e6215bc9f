//! What an independent watcher knows about one unsettled job.

use gerdt_client::Signer;
use gerdt_types::limits::MAX_EXTENSION_COUNT;
use gerdt_types::{Claim, Evidence, Height, Job, JobId, Trace, get_encoded_length};
use tokio::sync::watch;

use super::challenges::JobChallenges;
use super::executions::{ExecutionGuard, PartialSpec};
use super::trace_writer::WriteStatus;
use super::{Verdict, reserves::Exposure};

pub(super) struct WatchedJob {
    pub spec: PartialSpec,
    /// W under the current rules, which may have changed since its admission (C6).
    pub window_blocks: u64,
    /// Its expected steps at the capped rate (C9).
    pub check_ms: u64,
    pub trace: Option<Trace>,
    /// What an earlier process has found, if the job had settled by then.
    pub saved_verdict: Option<Verdict>,
    /// Whether the job was last reported as uncovered, by this process or an earlier one.
    pub is_marked_uncovered: bool,
    pub progress: JobProgress,
}

/// The order of executions and reserves: the height at which a job's window assumes it to start (C6),
/// or at which it was first read if that is later; then the order of admission.
pub(super) type Rank = (Height, Height, Height);

/// What this process has read and done.
#[derive(Default)]
pub(super) struct JobProgress {
    /// Present from the first poll.
    pub record: Option<Box<Job>>,
    /// Follows `record`.
    pub deadline_height: watch::Sender<Option<Height>>,
    pub rank: Rank,
    /// Present while the job is queued for a core or has one.
    pub execution: Option<ExecutionGuard>,
    /// Present if this process has computed the trace.
    pub trace_write: Option<WriteStatus>,
    pub comparison: Comparison,
    /// Whether the next poll must read the job, because its reserve may be spent.
    pub is_spending: bool,
    pub is_covered: bool,
    pub challenges: JobChallenges,
}

/// How a job's claims compare with this watcher's trace.
#[derive(Clone, Copy, Default)]
pub(super) struct Comparison {
    /// The result of [`count_claim_events`] before the claims were read.
    pub event_count: u32,
    /// Whether a standing trace differs.
    pub has_lie: bool,
    /// Whether this watcher's account has claimed the job, which it can do only once (C4). A void claim does not count (W3).
    pub has_account_claimed: bool,
    /// Whether that claim stands on this watcher's trace, so that the job needs no transaction (P1).
    pub has_own_claim: bool,
    /// Whether this watcher's key signed that standing claim. Another key can still lose it (D3, W3).
    pub has_signed_claim: bool,
}

/// Returns a number that rises whenever the standing claims of a job change.
fn count_claim_events(record: &Job) -> u32 {
    record.claim_count + record.eliminated_claim_count + record.void_claim_count
}

impl WatchedJob {
    pub fn update_record(&mut self, record: Job, height: Height) {
        self.progress.deadline_height.send_replace(record.window_deadline_height);
        if self.progress.record.is_none() {
            let start_height = self.compute_start_height();
            self.progress.rank = (start_height.max(height), record.added_height, start_height);
        }
        self.progress.record = Some(record.into());
    }

    /// Returns the height at which the job's window assumes its execution to start (C6).
    pub fn compute_start_height(&self) -> Height {
        let deadline_height = self.progress.deadline_height.borrow().unwrap_or(Height::MAX);
        deadline_height.saturating_sub(self.window_blocks)
    }

    pub fn has_unsaved_trace(&self) -> bool {
        self.progress.trace_write.as_ref().is_some_and(WriteStatus::is_pending)
    }

    /// Whether the job has a claim that has not been compared with this watcher's trace.
    pub fn has_unchecked_claim(&self) -> bool {
        let JobProgress { record, comparison, .. } = &self.progress;
        record.as_deref().is_some_and(|record| comparison.event_count < count_claim_events(record))
    }

    /// A right leading trace is no reason to abstain, because its claimant can lose on purpose (D3).
    pub fn compare_claims(&mut self, id: JobId, claims: &[Claim], signer: &Signer) {
        let digest = self.trace.as_ref().expect("the job is executed").compute_digest();
        let own_claims = claims.iter().filter(|claim| claim.account == signer.get_account());
        let standing_claim = (own_claims.clone())
            .find(|claim| claim.eliminated_by.is_none() && claim.trace_digest == digest);
        let had_lie = self.progress.comparison.has_lie;
        self.progress.comparison = Comparison {
            event_count: self.progress.record.as_deref().map_or(0, count_claim_events),
            has_lie: (claims.iter())
                .any(|claim| claim.eliminated_by.is_none() && claim.trace_digest != digest),
            has_account_claimed: own_claims
                .clone()
                .any(|claim| claim.eliminated_by != Some(Evidence::KeyBarred)),
            has_own_claim: standing_claim.is_some(),
            has_signed_claim: standing_claim
                .is_some_and(|claim| claim.worker == signer.get_public_key()),
        };
        if self.progress.comparison.has_lie && !had_lie {
            tracing::warn!(job = %id, name = self.spec.fields.name, "a standing trace differs");
        }
    }

    /// Returns `None` if the job is unread, or can cost nothing more.
    pub fn create_exposure(&self, id: JobId, has_core: bool, is_late: bool) -> Option<Exposure> {
        let Comparison { has_lie, has_account_claimed, has_own_claim, has_signed_claim, .. } =
            self.progress.comparison;
        let record = self.progress.record.as_deref().filter(|_| !has_signed_claim)?;
        let trace = self.trace.as_ref().filter(|_| !has_account_claimed);
        (!record.has_ended()).then(|| Exposure {
            id,
            bond: record.bond,
            full_extension_price: record.full_extension_price,
            extension_count: record.extension_count,
            has_core,
            has_lie: has_lie && !has_own_claim,
            is_late,
            trace_bytes: trace.map(|trace| get_encoded_length(trace) as u64),
        })
    }

    /// Returns the deadline that must be extended at `height`. An extension needs as long as a
    /// challenge to reach the validators: `base_window_blocks`.
    pub fn find_due_deadline(&self, height: Height, base_window_blocks: u64) -> Option<Height> {
        let (record, has_lie) = (self.progress.record.as_ref()?, self.progress.comparison.has_lie);
        // A job is found up to one poll after its admission, and seen as executed one poll after its end.
        let grace_blocks = match has_lie || record.extension_count > 0 {
            true => 0,
            false => 2 * base_window_blocks / super::POLLS_PER_WINDOW,
        };
        record.window_deadline_height.filter(|deadline_height| {
            (has_lie || self.has_unchecked_claim())
                && !self.progress.comparison.has_own_claim
                && record.defender.is_some()
                && record.extension_count < MAX_EXTENSION_COUNT
                && deadline_height + grace_blocks <= height + base_window_blocks
        })
    }
}
