//! The inclusion height (T4) and the fee (B3) of each lane.

use crate::ledger::{Ledger, Result};
use gerdt_types::limits::{LANE_RESERVED_BYTES, MAX_FEE_MULTIPLIER, MAX_TRANSACTION_BYTES};
use gerdt_types::tables::LaneHeights;
use gerdt_types::*;

/// A fee moves by this fraction of itself per block.
const FEE_CHANGE_DIVISOR: u64 = 8;

impl Ledger<'_> {
    /// Moves, attestations and acknowledgements are free, because each turn admits only one (B3).
    pub fn compute_fee(&self, action: &Action, lane: Lane, byte_count: usize) -> Amount {
        let is_move = action.get_job().is_some() && !matches!(action, Action::Claim { .. });
        if is_move || action.is_acknowledgement() {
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

    /// Records the proposer's `drained` bits and returns each lane's inclusion height (T4).
    pub fn record_drained_bits(&mut self, header: &Header) -> Result<InclusionHeights> {
        let mut lanes = self.get_row::<LaneHeights>(&())?.unwrap_or_default();
        for (heights, is_drained) in lanes.iter_mut().zip(header.drained) {
            heights.resize(self.validators.0.len(), 0);
            if is_drained && let Some(height) = heights.get_mut(usize::from(header.proposer)) {
                *height = self.height;
            }
        }
        self.put_row::<LaneHeights>(&(), &lanes);
        Ok(compute_inclusion_heights(lanes, &self.validators))
    }
}
