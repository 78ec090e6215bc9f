//! The deadlines that close a job's window (C6), and the one that bounds its dispute (D6).

use crate::job::{JobEntry, JobState};
use crate::ledger::{Ledger, Result, is_planted};
use crate::stage::{Stage, StageEvent};
use crate::timers::{TimerEvent, TimerQueue};
use gerdt_types::{AccountId, ClaimIndex, Height, Job};

impl JobEntry {
    /// Keeps the window open until at least `height`.
    pub fn extend_window(&mut self, height: Height) {
        self.record.window_deadline_height = self.record.window_deadline_height.max(Some(height));
    }

    /// Closes a window whose deadline has expired, if no verifier's claim is missing.
    pub fn close_verified_window(&mut self) {
        if matches!(self.state.stage, Stage::Verifying | Stage::Overdue)
            && self.state.have_verifiers_claimed()
        {
            self.state.apply_event(StageEvent::VerificationEnded);
        }
    }
}

impl Ledger<'_> {
    /// Opens the window for `base_window_blocks` from this block, so that a watcher can answer `cause`.
    pub fn open_window(&self, job: &mut JobEntry, cause: StageEvent) {
        job.state.apply_event(cause);
        job.extend_window(self.height + job.state.admission.base_window_blocks);
    }

    /// Returns whether the rival that a claim of `account` introduces gets its window at once. Accounts
    /// other than verifiers are unlimited, so their challenges could keep a window open for ever.
    pub fn opens_own_window(&self, job: &JobEntry, account: AccountId) -> bool {
        self.version.opens_windows_for_rivals() && job.state.is_verifier(account)
    }

    /// Returns whether the rival that `first_claim` has introduced may lead without a new window.
    pub fn has_own_window(&self, job: &JobEntry, first_claim: ClaimIndex) -> Result<bool> {
        let claim = self.get_claim(job.id, first_claim)?;
        let end_height = claim.height + job.state.admission.base_window_blocks;
        // Only the verification deadline of an open window compares void claims with the leading trace (W5).
        Ok(self.opens_own_window(job, claim.account)
            && (job.record.window_deadline_height >= Some(end_height)
                || is_planted!(RivalHasNoWindow))
            && (job.record.void_claim_count == 0 || is_planted!(RivalSkipsVoidChallenges)))
    }
}

/// Returns the deadlines of the window and of the dispute of an unsettled job.
pub fn list_window_timers(
    record: &Job,
    state: &JobState,
) -> impl Iterator<Item = (TimerQueue, Height, TimerEvent)> {
    let (window_height, verification_height) = (
        record.window_deadline_height.unwrap_or(0),
        record.verification_deadline_height.unwrap_or(0),
    );
    // A challenged job also waits for the dispute lane, until past its first challenge (T4).
    let (window_queue, verification_queue, min_height) = match record.first_challenge_height {
        None => (TimerQueue::Window, TimerQueue::Lease, window_height),
        Some(height) => {
            (TimerQueue::ChallengedWindow, TimerQueue::ChallengedLease, height.max(window_height))
        }
    };
    let close_timer = match state.stage {
        Stage::Open => Some((window_queue, min_height, TimerEvent::Window)),
        // It is never before the window's deadline and waits for the claim lane, so a verifier can
        // use that lane for as long as the window is open.
        Stage::Verifying | Stage::Overdue => Some((
            verification_queue,
            verification_height.max(min_height),
            TimerEvent::Verification,
        )),
        _ => None,
    };
    let needs_replay_timer =
        matches!(state.stage, Stage::Open | Stage::Verifying | Stage::Overdue | Stage::Closed)
            && record.first_challenge_height.is_some()
            && !state.is_job_replay_requested;
    let replay_timer = needs_replay_timer.then(|| {
        let checked_height = match state.have_verifiers_claimed() {
            true => record.checked_height.unwrap_or(0).min(verification_height),
            false => verification_height,
        };
        let dispute_blocks = state.terms.game_blocks + state.terms.replay_blocks;
        let height = window_height.max(checked_height) + dispute_blocks;
        (TimerQueue::Escalation, height, TimerEvent::JobReplay)
    });
    close_timer.into_iter().chain(replay_timer)
}
