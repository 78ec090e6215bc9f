//! The voting guard: a validator never signs against a vote that its disk has lost.
//!
//! An old disk looks like an intact one, so every start assumes the worst. The validator asks its
//! peers for their highest certificate (`survey`) and takes H, the highest view in a quorum of
//! replies, its own included. Two facts then bound its earlier votes:
//!
//! 1. It voted in no view above H + 2. A vote in view v follows a certificate for v - 1, whose
//!    signers each held a certificate for v - 2, and one of them is among those that replied.
//! 2. It published no finalize vote above H, because such a vote leaves the node only after a
//!    quorum has stored a certificate for its view (`outbox`).
//!
//! A nullify vote conflicts only with a finalize vote. So the validator signs nothing up to H,
//! only nullify votes in H + 1 and H + 2, and anything from H + 3 on (`scheme`). The nullify votes
//! let a network resume even when it needs every restarted validator.

pub(crate) mod outbox;
pub(crate) mod scheme;
pub(crate) mod survey;
pub(crate) mod tip;

use crate::VoteKind;

/// The votes that a validator may sign in one epoch. It is fixed for the life of an engine: the
/// library does not journal a vote that it signs on a retry after a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VotePermission {
    /// No earlier run of this validator can have voted in the epoch.
    Unrestricted,
    /// `certified_view` is H.
    AfterSurvey { certified_view: u64 },
}

impl VotePermission {
    pub fn allows_vote(self, kind: VoteKind, view: u64) -> bool {
        match (self, kind) {
            (Self::Unrestricted, _) => true,
            (Self::AfterSurvey { certified_view }, VoteKind::Nullify) => view > certified_view,
            (Self::AfterSurvey { certified_view }, _) => view > certified_view.saturating_add(2),
        }
    }

    /// Returns whether `view` began after this process did. If the last block of an epoch is from
    /// such a view, no earlier run can have entered the next epoch.
    pub fn is_new_view(self, view: u64) -> bool {
        self.allows_vote(VoteKind::Notarize, view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_views_above_the_certified_one_allow_only_nullify_votes() {
        let permission = VotePermission::AfterSurvey { certified_view: 10 };
        let first_views = [VoteKind::Nullify, VoteKind::Notarize, VoteKind::Finalize]
            .map(|kind| (0..).find(|view| permission.allows_vote(kind, *view)));
        assert_eq!(first_views, [Some(11), Some(13), Some(13)]);
    }
}
