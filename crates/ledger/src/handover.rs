//! Delays an approved validator change until the validators that stay hold what is stored (R11),
//! and no challenge that the current ones have saved before it waits for a block (T4).
//!
//! Something that is stored with too few of their acknowledgements voids their confirmations. Under
//! load that would go on for ever, so in the closing period of an epoch it stays pending instead.

use crate::ledger::{Ledger, Plan, PlanResult, Result, get_key_range, require_condition};
use crate::schema::DeferredTallies;
use gerdt_types::limits::RECEIPT_MARGIN_BLOCKS;
use gerdt_types::storage::{Handover, can_survive_faults, load_number_ranges};
use gerdt_types::tables::{
    ArchiveRoots, DataFiles, Encodings, HandoverValidators, HandoverWaivers, Handovers, Table,
    ValidatorApprovals, ValidatorChanges,
};
use gerdt_types::{
    ApprovedValidators, Hash, Height, InclusionHeights, Lane, PublicKey, Refusal, StateRead,
    TableRead, ValidatorIndex, ValidatorSet, hash_value,
};
use std::collections::BTreeSet;

impl Ledger<'_> {
    /// Follows the quorum of approvals of `next`. The change needs no handover if it keeps every
    /// holder and tolerates no further fault.
    pub fn start_handover(&mut self, next: &ValidatorSet) -> Result<()> {
        let change = ApprovedValidators { height: self.height, validators: next.clone() };
        let kept_members = self.validators.0.iter().filter(|member| next.has_node(member));
        let kept_indexes = (kept_members.map(|member| self.find_holder_index(member.operator_key)))
            .filter_map(Result::transpose)
            .collect::<Result<BTreeSet<_>>>()?;
        let (digest, faulty_count) = (next.compute_digest(), next.get_max_faulty_count());
        if kept_indexes.len() == self.validators.0.len()
            && faulty_count <= self.validators.get_max_faulty_count()
        {
            self.put_row::<ValidatorChanges>(&self.set_index.clone(), &change);
        } else if !self.has_row::<Handovers>(&())? {
            let handover = Handover {
                digest,
                faulty_count: faulty_count as u16,
                kept_indexes,
                height: self.height,
                confirmed_indexes: BTreeSet::new(),
                awaited_lane: Some((Lane::Challenge, self.height + RECEIPT_MARGIN_BLOCKS)),
                is_complete: false,
            };
            self.put_row::<Handovers>(&(), &handover);
            self.put_row::<HandoverValidators>(&(), &change);
        }
        Ok(())
    }

    /// Follows a new approval of `signer`. It revokes its waiver, and may end the earlier quorum.
    pub fn review_handover(&mut self, signer: PublicKey) -> Result<()> {
        self.delete_row::<HandoverWaivers>(&signer);
        if let Some(handover) = self.get_row::<Handovers>(&())?
            && !self.has_approval_quorum::<ValidatorApprovals>(handover.digest)?
        {
            self.delete_handover();
        }
        Ok(())
    }

    fn delete_handover(&mut self) {
        self.delete_row::<Handovers>(&());
        self.delete_row::<HandoverValidators>(&());
    }

    /// Follows the switch to the successor.
    pub fn end_handover(&mut self) -> Result<()> {
        self.delete_handover();
        let range = HandoverWaivers::get_prefix_range(&());
        self.delete_rows(self.state.scan_bytes(&range, usize::MAX)?);
        Ok(())
    }

    /// The transaction is free, so it must add a confirmation.
    pub fn plan_handover_confirmation(
        &self,
        signer: PublicKey,
        height: Height,
    ) -> PlanResult<'static> {
        let index = self.find_holder_index(signer)?.ok_or(Refusal::NotValidator(signer))?;
        let is_awaited =
            |handover: &Handover| handover.height == height && handover.awaits_holder(index);
        let mut handover =
            self.get_row::<Handovers>(&())?.filter(is_awaited).ok_or(Refusal::Duplicate)?;
        let plan = Plan::new(move |ledger| {
            handover.confirmed_indexes.insert(index);
            ledger.put_row::<Handovers>(&(), &handover);
            Ok(())
        });
        Ok(Plan { conflict_key: Some(hash_value("handover slot", &(signer, height))), ..plan })
    }

    pub fn plan_handover_waiver(&self, signer: PublicKey, digest: Hash) -> PlanResult<'static> {
        let set_index = self.set_index;
        self.validators.find_index(&signer).ok_or(Refusal::NotValidator(signer))?;
        let is_open = self.get_row::<ValidatorApprovals>(&signer)? == Some(digest)
            && !self.has_row::<ValidatorChanges>(&set_index)?;
        require_condition(is_open, Refusal::ApprovalsClosed { set_index })?;
        let plan = Plan::new(move |ledger| {
            ledger.put_row::<HandoverWaivers>(&signer, &digest);
            ledger.commit_waived_change()
        });
        Ok(Plan { conflict_key: Some(hash_value("approval slot", &signer)), ..plan })
    }

    /// A waiver covers only stored bytes. Any quorum that makes blocks can also sign watermarks.
    fn commit_waived_change(&mut self) -> Result<()> {
        if let Some(handover) = self.get_row::<Handovers>(&())?
            && handover.awaited_lane.is_none()
            && self.has_approval_quorum::<HandoverWaivers>(handover.digest)?
        {
            self.commit_change()?;
            self.delete_handover();
        }
        Ok(())
    }

    /// Awaits the `challenge` lane and then the `dispute` lane, because a saved challenge moves to
    /// the latter when another one of its job is included.
    fn advance_awaited_lane(&mut self, inclusion_heights: &InclusionHeights) -> Result<()> {
        if let Some(mut handover) = self.get_row::<Handovers>(&())?
            && let Some((lane, height)) = handover.awaited_lane
            && inclusion_heights[lane as usize] > height
        {
            handover.awaited_lane =
                (lane == Lane::Challenge).then_some((Lane::Dispute, self.height));
            self.put_row::<Handovers>(&(), &handover);
            self.commit_waived_change()?;
        }
        Ok(())
    }

    /// Lets the next epoch boundary switch to the successor (V3).
    fn commit_change(&mut self) -> Result<()> {
        let validators = self.get_existing_row::<HandoverValidators>(&())?.validators;
        let change = ApprovedValidators { height: self.height, validators };
        self.put_row::<ValidatorChanges>(&self.set_index.clone(), &change);
        Ok(())
    }

    /// Returns whether something that a quorum has acknowledged counts as stored now. `can_survive`
    /// receives the `acknowledgers` that stay, and the number of them that may fail.
    pub fn admit_stored_bytes(
        &mut self,
        mut acknowledgers: Vec<ValidatorIndex>,
        can_survive: impl Fn(Vec<ValidatorIndex>, usize) -> bool,
    ) -> Result<bool> {
        let Some(mut handover) = self.get_row::<Handovers>(&())? else { return Ok(true) };
        acknowledgers.retain(|index| handover.kept_indexes.contains(index));
        if can_survive(acknowledgers, handover.faulty_count.into()) {
            return Ok(true);
        } else if handover.is_complete || self.rules.is_closing_height(self.height) {
            self.ensure_row::<DeferredTallies>(&(), &())?;
            return Ok(false);
        }
        (handover.height, handover.confirmed_indexes) = (self.height, BTreeSet::new());
        self.ensure_row::<Handovers>(&(), &handover)?;
        Ok(true)
    }

    /// Ends a block. A closing period may complete the handover, and the block after it stores
    /// what it has kept pending.
    pub fn advance_handover(&mut self, inclusion_heights: &InclusionHeights) -> Result<()> {
        self.advance_awaited_lane(inclusion_heights)?;
        if self.height.is_multiple_of(self.rules.epoch_length_blocks)
            && self.has_row::<DeferredTallies>(&())?
        {
            self.delete_row::<DeferredTallies>(&());
            return self.review_shard_tallies();
        }
        if self.rules.is_completion_height(self.height)
            && let Some(handover) = self.get_row::<Handovers>(&())?
            && !handover.is_complete
            && handover.awaited_lane.is_none()
            && self.has_enough_confirmations(&handover)?
        {
            self.put_row::<Handovers>(&(), &Handover { is_complete: true, ..handover });
            self.commit_change()?;
        }
        Ok(())
    }

    fn find_oldest_encoding_height(&self) -> Result<Option<Height>> {
        let mut heights = Vec::new();
        for numbers in load_number_ranges(&self.state)? {
            let range = get_key_range::<Encodings>(&numbers.start, &numbers.end);
            for row in self.state.scan_bytes(&range, 1)? {
                heights.push(Encodings::decode_row(&row)?.1.created_height);
            }
        }
        Ok(heights.into_iter().min())
    }

    fn has_enough_confirmations(&self, handover: &Handover) -> Result<bool> {
        let (indexes, faulty_count) = (&handover.confirmed_indexes, handover.faulty_count.into());
        let Some(oldest_height) = self.find_oldest_encoding_height()? else {
            return Ok(indexes.len() > faulty_count
                || (self.get_first_row::<DataFiles>(&())?.is_none()
                    && self.get_first_row::<ArchiveRoots>(&())?.is_none()));
        };
        let holder_count = self.validators.0.len();
        let can_survive = |shard_count| {
            can_survive_faults(indexes.iter().copied(), holder_count, shard_count, faulty_count)
        };
        // The first condition saves reading every earlier set.
        Ok(can_survive(holder_count as u16) && {
            let changes = self.state.scan_rows::<ValidatorChanges>(&(), usize::MAX)?;
            self.genesis.list_shard_counts(&changes, oldest_height).into_iter().all(can_survive)
        })
    }
}
