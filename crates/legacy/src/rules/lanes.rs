//! The inclusion height (T4) and the fee (B3) of each lane.

use crate::rules::ledger::{Ledger, Plan, PlanResult, Result, require_condition};
use crate::types::limits::{LANE_RESERVED_BYTES, MAX_FEE_MULTIPLIER, MAX_TRANSACTION_BYTES};
use crate::types::tables::LaneHeights;
use crate::types::{
    Action, Amount, Header, InclusionHeights, Lane, PublicKey, Refusal, ValidatorSet, Watermark,
    compute_inclusion_heights, hash_value, validate_range,
};

/// A fee moves by this fraction of itself per block.
const FEE_CHANGE_DIVISOR: u64 = 8;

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

    /// Raises the fee of each full lane and lowers the others. Only applied bytes count, so a
    /// proposer cannot raise a fee without paying it.
    pub fn adjust_fees(&mut self, header: &Header, applied_bytes: [usize; Lane::ALL.len()]) {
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

    /// Returns each lane's inclusion height at the end of the block with `header` (T4).
    pub fn advance_lanes(&mut self, header: &Header) -> Result<InclusionHeights> {
        if self.protocol_version <= 3 {
            self.record_drained_bits(header)?;
        }
        self.get_inclusion_heights(&self.validators)
    }

    /// Gives the current validators their heights, after they have succeeded `previous` (V4).
    pub fn hand_over_lanes(&mut self, previous: &ValidatorSet) -> Result<()> {
        match self.protocol_version {
            ..=3 => self.hand_over_drained_heights(previous),
            _ => self.restart_watermarks(previous),
        }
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

    fn get_inclusion_heights(&self, validators: &ValidatorSet) -> Result<InclusionHeights> {
        let expiry_count = validators.get_expiry_count(self.protocol_version);
        Ok(compute_inclusion_heights(
            self.get_row::<LaneHeights>(&())?.unwrap_or_default(),
            expiry_count,
        ))
    }
}
