//! Approval and adoption of a new validator set (V1-V4).

use crate::ledger::{Ledger, Plan, PlanResult, Result, require_condition};
use gerdt_types::tables::{ActiveValidators, Replays, Table, ValidatorApprovals, ValidatorChanges};
use gerdt_types::{
    Hash, Height, Refusal, Replay, StateRead, TableRead, TransactionBody, ValidatorSet, hash_value,
};
use std::borrow::Cow;

/// Returns the set that was last approved at or below `height`. Approved sets are never deleted,
/// so every `state` from `height` on gives the same answer (V3).
pub fn find_approved_validators(
    state: &dyn StateRead,
    height: Height,
) -> Result<Option<ValidatorSet>> {
    let set_index = state.get_row::<ActiveValidators>(&())?.map_or(0, |row| row.0);
    for index in (0..=set_index).rev() {
        let approved = state.get_row::<ValidatorChanges>(&index)?;
        if let Some(approved) = approved.filter(|approved| approved.height <= height) {
            return Ok(Some(approved.validators));
        }
    }
    Ok(None)
}

impl Ledger<'_> {
    /// V1, V2.
    pub fn plan_validator_approval<'t>(
        &self,
        body: &'t TransactionBody,
        id: Hash,
        set_index: u32,
        next: &'t ValidatorSet,
    ) -> PlanResult<'t> {
        let signer = body.signer;
        self.validators.find_index(&signer).ok_or(Refusal::NotValidator(signer))?;
        let is_open =
            set_index == self.set_index && !self.has_row::<ValidatorChanges>(&set_index)?;
        require_condition(is_open, Refusal::ApprovalsClosed { set_index })?;
        self.validators.validate_successor(next)?;

        let plan = Plan::new(move |ledger| {
            let digest = next.compute_digest();
            let is_change = *next != *ledger.validators;
            ledger.set_row::<ValidatorApprovals>(&signer, is_change.then_some(&digest));
            ledger.review_handover(signer)?;
            if !ledger.has_approval_quorum::<ValidatorApprovals>(digest)? {
                return Ok(());
            }
            // The proofs of possession cost pairings, so only a quorum can have them checked.
            if let Err(error) = next.validate() {
                let mut approvals =
                    ledger.state.scan_rows::<ValidatorApprovals>(&(), usize::MAX)?;
                approvals.retain(|(_, approved_digest)| *approved_digest == digest);
                approvals.iter().for_each(|(key, _)| ledger.delete_row::<ValidatorApprovals>(key));
                let refusal = Refusal::InvalidValidators { reason: error.to_string() };
                ledger.write_receipt(body, &id, Some(refusal));
            } else {
                ledger.start_handover(next)?;
            }
            Ok(())
        });
        Ok(Plan { conflict_key: Some(hash_value("approval slot", &signer)), ..plan })
    }

    /// Switches to `next` at the end of the block whose header names it (V3, V4).
    pub fn adopt_validators(&mut self, next: &ValidatorSet) -> Result<()> {
        let previous = std::mem::replace(&mut self.validators, Cow::Owned(next.clone()));
        self.set_index += 1;
        self.put_row::<ActiveValidators>(&(), &(self.set_index, next.clone()));
        let range = ValidatorApprovals::get_prefix_range(&());
        self.delete_rows(self.state.scan_bytes(&range, usize::MAX)?);
        self.drop_moved_acknowledgements(&previous)?;
        self.end_handover()?;
        self.review_approvals()?;

        self.restart_watermarks(&previous)?;
        self.review_attestations()
    }

    /// Drops the attestations of former members. A smaller set has a lower threshold, which the
    /// others may already reach. The ledger holds only their hashes, so it drops those too, and
    /// their signers send them again.
    fn review_attestations(&mut self) -> Result<()> {
        let faulty_count = self.validators.get_max_faulty_count();
        for (key, replay) in self.state.scan_rows::<Replays>(&(), usize::MAX)? {
            let mut current = replay.attestations.clone();
            current.retain(|(signer, _)| self.validators.find_index(signer).is_some());
            let mut attestations = current.clone();
            attestations.retain(|(_, hash)| {
                current.iter().filter(|(_, other)| other == hash).count() <= faulty_count
            });
            self.ensure_row::<Replays>(&key, &Replay { attestations, ..replay })?;
        }
        Ok(())
    }
}
