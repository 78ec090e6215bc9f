//! The inclusion height (T4) and the fee (B3) of each lane.

use crate::ledger::{Ledger, Plan, PlanResult, Result, require_condition};
use gerdt_types::limits::{LANE_RESERVED_BYTES, MAX_FEE_MULTIPLIER, MAX_TRANSACTION_BYTES};
use gerdt_types::tables::LaneHeights;
use gerdt_types::{
    Action, Amount, Header, InclusionHeights, Lane, PublicKey, Refusal, ValidatorSet, Watermark,
    compute_inclusion_heights, hash_value, validate_range,
};
use std::collections::BTreeMap;

/// A fee moves by this fraction of itself per block.
const FEE_CHANGE_DIVISOR: u64 = 8;

/// The bytes of the transactions that a block has charged. No others count towards a fee, so a
/// proposer cannot raise one without paying it.
#[derive(Default)]
pub struct AppliedBytes {
    by_lane: [usize; Lane::ALL.len()],
    general_by_signer: BTreeMap<PublicKey, usize>,
}

impl AppliedBytes {
    pub fn add_transaction(&mut self, lane: Lane, signer: PublicKey, byte_count: usize) {
        self.by_lane[lane as usize] += byte_count;
        if lane == Lane::General {
            *self.general_by_signer.entry(signer).or_default() += byte_count;
        }
    }
}

impl Ledger<'_> {
    /// Moves and validators' statements are free, because each turn admits only one (B3).
    pub fn compute_fee(&self, action: &Action, lane: Lane, byte_count: usize) -> Amount {
        let is_move = action.get_job().is_some() && !action.needs_open_window();
        if is_move || action.is_acknowledgement() || matches!(action, Action::Watermark(_)) {
            return Amount::ZERO;
        }
        let fee_per_kib = self.rules.min_fee_per_kib + self.chain.fee_surcharges[lane as usize];
        Amount((fee_per_kib.0 * byte_count as u64).div_ceil(1024))
    }

    /// Raises the fee of each full lane and lowers the others.
    pub fn adjust_fees(&mut self, header: &Header, bytes: AppliedBytes) {
        let mut applied_bytes = bytes.by_lane;
        // One key has one share of that lane (T2), so its backlog delays only itself.
        if self.version.exempts_largest_sender() {
            applied_bytes[Lane::General as usize] -=
                bytes.general_by_signer.into_values().max().unwrap_or(0);
        }
        let min_fee = self.rules.min_fee_per_kib.0;
        for (lane_index, Amount(surcharge)) in self.chain.fee_surcharges.iter_mut().enumerate() {
            let is_full = !header.drained[lane_index]
                && applied_bytes[lane_index] > LANE_RESERVED_BYTES - MAX_TRANSACTION_BYTES;
            let change = (min_fee + *surcharge).div_ceil(FEE_CHANGE_DIVISOR);
            *surcharge = if is_full {
                (*surcharge + change).min(min_fee * (MAX_FEE_MULTIPLIER - 1))
            } else {
                surcharge.saturating_sub(change)
            };
        }
    }

    /// The transaction is free, so it must raise one of its signer's heights.
    pub fn plan_watermark(&self, signer: PublicKey, watermark: Watermark) -> PlanResult<'static> {
        let Watermark { set_index, final_height, end_heights } = watermark;
        let index = self.validators.find_index(&signer).ok_or(Refusal::NotValidator(signer))?;
        validate_range(
            "set_index",
            set_index.into(),
            self.set_index.into()..=self.set_index.into(),
        )?;
        validate_range("final_height", final_height, 0..=self.height - 1)?;
        let (mut lanes, mut is_raised) =
            (self.get_row::<LaneHeights>(&())?.unwrap_or_default(), false);
        for (heights, end_height) in lanes.iter_mut().zip(end_heights) {
            validate_range("the end height", end_height, 0..=final_height + 1)?;
            heights.resize(self.validators.0.len(), 0);
            let height = &mut heights[usize::from(index)];
            is_raised |= end_height > *height;
            *height = end_height.max(*height);
        }
        require_condition(is_raised, Refusal::Duplicate)?;
        let plan = Plan::new(move |ledger| {
            ledger.put_row::<LaneHeights>(&(), &lanes);
            Ok(())
        });
        Ok(Plan { conflict_key: Some(hash_value("watermark slot", &signer)), ..plan })
    }

    /// Starts every validator at the inclusion heights that `previous` reached under this block's
    /// rules. What had not expired under one quorum must not count toward another.
    pub fn restart_watermarks(&mut self, previous: &ValidatorSet) -> Result<()> {
        let lanes = self
            .get_inclusion_heights(previous)?
            .map(|height| vec![height; self.validators.0.len()]);
        self.put_row::<LaneHeights>(&(), &lanes);
        Ok(())
    }

    pub fn get_inclusion_heights(&self, validators: &ValidatorSet) -> Result<InclusionHeights> {
        let expiry_count = validators.get_quorum_count();
        #[cfg(test)]
        let expiry_count = match crate::tests::Fault::MinorityExpiresDeadlines.is_planted() {
            true => validators.get_max_faulty_count() + 1,
            false => expiry_count,
        };
        Ok(compute_inclusion_heights(
            self.get_row::<LaneHeights>(&())?.unwrap_or_default(),
            expiry_count,
        ))
    }
}
