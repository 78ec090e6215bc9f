//! The stages of a job, and the one function that moves it between them (C6, C7, C10).

use borsh::{BorshDeserialize, BorshSerialize};

/// How far a job is on its way to finality. A dispute can run beside every stage in which a trace
/// stands, and only delays the last transition.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// No trace stands, so the job needs an executor.
    Unclaimed,
    /// A trace leads, and the window's deadline has not expired.
    Open,
    /// That deadline has expired, and the window waits for a verifier.
    Verifying,
    /// No claim is admitted. The job settles once its disputes have ended.
    Closed,
    /// The window has had its last extension. It never closes, so only a whole replay decides.
    Replaying,
    Settled,
    Aborted,
    /// Like [`Self::Verifying`], after a postponement for a running watcher. The job then precedes all
    /// others in its verifiers' queues (C12).
    Overdue,
}

/// What can change a job's [`Stage`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StageEvent {
    /// Another trace leads, or the first one.
    LeaderChanged,
    /// A verifier has introduced a rival trace.
    VerifierChallenged,
    /// The last standing claim was eliminated or removed.
    LeaderLost,
    WindowExpired,
    WindowExtended,
    ExtensionsExhausted,
    /// Every verifier has a standing claim, or the verification deadline has expired.
    VerificationEnded,
    /// The verification deadline has expired beside a running watcher.
    VerificationPostponed,
    /// A verifier's claim was eliminated or removed.
    VerifierLost,
    /// One trace stands, and no review or removal of its claims is pending.
    Undisputed,
    /// f+1 validators have replayed the whole job.
    Replayed,
    AbortedByOwner,
    /// The verification deadline has expired beside a void challenge whose key's bond is spent.
    ReplayUnfunded,
}

impl Stage {
    /// Returns the stage after `event`, or `None` if the event cannot occur in this one.
    pub fn find_successor(self, event: StageEvent) -> Option<Self> {
        use {Stage::*, StageEvent::*};
        Some(match (self, event) {
            (Unclaimed | Open | Verifying | Overdue | Closed, LeaderChanged) => Open,
            (Open | Verifying | Overdue | Closed, LeaderLost) => Unclaimed,
            (Open, WindowExpired) => Verifying,
            (Open | Verifying | Overdue, WindowExtended | VerifierChallenged) => Open,
            (Open | Verifying | Overdue, ExtensionsExhausted) => Replaying,
            (Verifying | Overdue, VerificationEnded) => Closed,
            (Verifying | Overdue, VerificationPostponed) => Overdue,
            (Closed, VerifierLost) => Verifying,
            (Open | Verifying | Overdue, VerifierLost) => self,
            (Replaying, LeaderChanged | VerifierChallenged | LeaderLost | VerifierLost) => {
                Replaying
            }
            (Closed, Undisputed) => Settled,
            (Unclaimed | Open | Verifying | Overdue | Closed | Replaying, Replayed) => Settled,
            (Unclaimed, AbortedByOwner) | (Verifying | Overdue, ReplayUnfunded) => Aborted,
            _ => return None,
        })
    }
}
