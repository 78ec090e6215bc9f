//! The tally of validators' approvals, for validator sets, rules and issuances (V6).

use crate::rules::ledger::{Ledger, Result};
use crate::rules::schema::{IssuanceProposals, RuleProposals};
use crate::types::tables::{IssuanceApprovals, RuleApprovals, Table};
use crate::types::{Hash, PublicKey, TableRead};

/// By operator key, the digest of the one proposal that it approves.
pub trait ApprovalTable: Table<Key = PublicKey, Value = Hash> {}

impl<T: Table<Key = PublicKey, Value = Hash>> ApprovalTable for T {}

impl Ledger<'_> {
    /// Returns whether a quorum of the current validators approves `digest`.
    pub fn has_approval_quorum<A: ApprovalTable>(&self, digest: Hash) -> Result<bool> {
        let mut approvals = self.state.scan_rows::<A>(&(), usize::MAX)?;
        approvals.retain(|row| row.1 == digest && self.validators.find_index(&row.0).is_some());
        Ok(approvals.len() >= self.validators.get_quorum_count())
    }

    /// Replaces or deletes the approval of `signer`. Table `P` keeps its proposal, which a change
    /// of the validator set may adopt.
    pub fn set_approval<A: ApprovalTable, P: Table<Key = PublicKey>>(
        &mut self,
        signer: &PublicKey,
        approval: Option<(&Hash, &P::Value)>,
    ) {
        let (digest, proposal) = approval.unzip();
        self.set_row::<A>(signer, digest);
        if self.protocol_version >= 5 {
            self.set_row::<P>(signer, proposal);
        }
    }

    /// Follows a change of the validator set, which may have lowered the quorum.
    pub fn review_approvals(&mut self) -> Result<()> {
        if let Some(change) = self.recount_approvals::<RuleApprovals, RuleProposals>()? {
            self.adopt_rules(&change)?;
        }
        match self.recount_approvals::<IssuanceApprovals, IssuanceProposals>()? {
            Some(issuance) => self.adopt_valid_issuance(&issuance),
            None => Ok(()),
        }
    }

    /// Deletes the approvals of former validators, and returns the proposal that has a quorum.
    fn recount_approvals<A: ApprovalTable, P: Table<Key = PublicKey>>(
        &mut self,
    ) -> Result<Option<P::Value>> {
        let mut proposal = None;
        for (signer, digest) in self.state.scan_rows::<A>(&(), usize::MAX)? {
            if self.validators.find_index(&signer).is_none() {
                self.set_approval::<A, P>(&signer, None);
            } else if proposal.is_none() && self.has_approval_quorum::<A>(digest)? {
                proposal = self.get_row::<P>(&signer)?;
            }
        }
        Ok(proposal)
    }
}
