//! The specification of a group of claims, in terms of single ones (C11).

use super::*;

/// Returns the group of the single `claims`, of which it keeps one per job.
pub fn create_group<'a>(claims: impl IntoIterator<Item = &'a Action>) -> Action {
    let mut members = Vec::from_iter(claims.into_iter().map(|claim| match claim.clone() {
        Action::Claim { job, trace, shards } => ClaimMember { job, trace, shards },
        action => panic!("expected a claim, not {action:?}"),
    }));
    members.sort_by_key(|member| member.job);
    members.dedup_by_key(|member| member.job);
    Action::ClaimJobs { members }
}

impl TestChain {
    /// Returns whether `claim` is valid, uses the claim lane and takes no funds.
    pub fn is_groupable(&self, claim: &Transaction) -> bool {
        matches!(claim.body.action, Action::Claim { .. })
            && self.check_transaction(claim).is_ok_and(|classification| {
                (classification.lane, classification.reserved_funds) == (Lane::Claim, Amount::ZERO)
            })
    }

    /// Returns whether `group` has exactly the effect of those of its members that are groupable.
    pub fn is_group_equivalent(&self, group: &Transaction) -> bool {
        let claims = group.body.action.get_members().iter().cloned().map(|member| {
            let ClaimMember { job, trace, shards } = member;
            let action = Action::Claim { job, trace, shards };
            Transaction { body: TransactionBody { action, ..group.body }, ..*group }
        });
        if self.check_transaction(group).is_err() {
            return claims.into_iter().all(|claim| !self.is_groupable(&claim));
        }
        let (mut actual, mut expected) = (self.clone(), self.clone());
        for claim in claims {
            if expected.is_groupable(&claim) {
                expected.submit_transaction(&claim).unwrap();
            }
        }
        actual.submit_transaction(group).is_ok() && actual.state == expected.state
    }
}
