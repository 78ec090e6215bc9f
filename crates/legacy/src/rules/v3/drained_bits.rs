//! Up to version 3, a deadline expired once f+1 proposers had set a lane's `drained` bit above it.

use crate::rules::ledger::{Ledger, Result};
use crate::types::{Header, ValidatorSet, tables::LaneHeights};

impl Ledger<'_> {
    /// Raises the proposer's height in each lane whose bit is set.
    pub fn record_drained_bits(&mut self, header: &Header) -> Result<()> {
        let mut lanes = self.get_row::<LaneHeights>(&())?.unwrap_or_default();
        for (heights, is_drained) in lanes.iter_mut().zip(header.drained) {
            heights.resize(self.validators.0.len(), 0);
            if is_drained && let Some(height) = heights.get_mut(usize::from(header.proposer)) {
                *height = self.height;
            }
        }
        self.put_row::<LaneHeights>(&(), &lanes);
        Ok(())
    }

    /// Validators that were in `previous` keep their heights, and new ones start at 0.
    pub fn hand_over_drained_heights(&mut self, previous: &ValidatorSet) -> Result<()> {
        let lanes = self.get_existing_row::<LaneHeights>(&())?.map(|heights| {
            let indexes =
                self.validators.0.iter().map(|member| previous.find_index(&member.operator_key));
            indexes.map(|index| index.map_or(0, |index| heights[usize::from(index)])).collect()
        });
        self.put_row::<LaneHeights>(&(), &lanes);
        Ok(())
    }
}
