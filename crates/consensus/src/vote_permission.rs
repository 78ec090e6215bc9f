//! The votes that the voting guard allows. `guard` derives the rule and defines H.

/// The three votes of Simplex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum VoteKind {
    /// For the leader's block. The leader's own is its proposal.
    Notarize,
    /// For skipping the view.
    Nullify,
    /// For making a notarized block final.
    Finalize,
}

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
