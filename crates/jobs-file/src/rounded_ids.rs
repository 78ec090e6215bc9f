//! Long numeric ids whose last digits a spreadsheet has replaced by zeros.

use crate::record::FLOAT_DIGIT_COUNT;
use std::collections::HashSet;

/// Ids count as rounded if random ones would have their zeros with a probability of 10^-this.
const MIN_ZEROED_DIGIT_COUNT: f64 = 5.0;

/// The long numeric ids of a column, of which too many have only zeros after the 15th digit.
pub(crate) struct RoundedIds {
    pub long_count: usize,
    pub zeroed_count: usize,
    /// The index of the first row with such an id.
    pub first_index: usize,
}

/// Returns the ids among `ids`, one per row, whose last digits a spreadsheet has zeroed.
pub(crate) fn find_rounded_ids(ids: &[&str]) -> Option<RoundedIds> {
    let is_long =
        |id: &str| id.len() > FLOAT_DIGIT_COUNT && id.bytes().all(|byte| byte.is_ascii_digit());
    let first_index = ids.iter().position(|id| is_long(id) && is_zeroed(id))?;
    let long_ids = Vec::from_iter(ids.iter().copied().filter(|id| is_long(id)));
    let (long_count, zeroed_count) =
        (long_ids.len(), long_ids.iter().filter(|id| is_zeroed(id)).count());
    // A counter that starts at 0 is followed by 1, which rounding would have zeroed too.
    let distinct_ids = HashSet::<_>::from_iter(long_ids.iter().copied());
    let starts_counter =
        |id: &str| is_zeroed(id) && distinct_ids.contains(&*format!("{}1", &id[..id.len() - 1]));
    let candidate_ids =
        Vec::from_iter(distinct_ids.iter().copied().filter(|id| !starts_counter(id)));
    // Rounding merges ids, so rows count too. But one intact id can have many rows.
    let is_rounded = has_improbable_zeros(&candidate_ids)
        || (2 * zeroed_count > long_count && has_improbable_zeros(&long_ids));
    is_rounded.then_some(RoundedIds { long_count, zeroed_count, first_index })
}

fn is_zeroed(long_id: &str) -> bool {
    long_id[FLOAT_DIGIT_COUNT..].bytes().all(|digit| digit == b'0')
}

/// Bounds the probability that any k of n random ids are zeroed by C(n, k) / 10^(zeroed digits).
fn has_improbable_zeros(long_ids: &[&str]) -> bool {
    let zeroed_ids = long_ids.iter().filter(|id| is_zeroed(id));
    let digit_counts = zeroed_ids.enumerate().map(|(index, id)| {
        let choice_digits = ((long_ids.len() - index) as f64 / (index + 1) as f64).log10();
        (id.len() - FLOAT_DIGIT_COUNT) as f64 - choice_digits
    });
    // The sum of logarithms is inexact.
    digit_counts.sum::<f64>() > MIN_ZEROED_DIGIT_COUNT - 1e-6
}
