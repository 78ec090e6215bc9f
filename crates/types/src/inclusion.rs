//! How far each lane is known to have included what was sent in time (T4).

use crate::{Height, Lane, ValidatorSet};

/// By lane and validator index, the first deadline that the validator has not vouched for.
pub type HeightsByLane = [Vec<Height>; Lane::ALL.len()];
/// By lane, the first deadline that has not expired.
pub type InclusionHeights = [Height; Lane::ALL.len()];

/// Returns the inclusion heights that follow from the row of [`crate::tables::LaneHeights`].
pub fn compute_inclusion_heights(
    heights: HeightsByLane,
    validators: &ValidatorSet,
) -> InclusionHeights {
    heights.map(|mut heights| {
        heights.sort_unstable_by(|left, right| right.cmp(left));
        heights.get(validators.get_max_faulty_count()).copied().unwrap_or(0)
    })
}
