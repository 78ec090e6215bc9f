//! Predicts a game's next requests from the steps of a dissection (D2). A wrong prediction only costs speed.

use gerdt_types::Interval;

/// A dissection whose steps span at most this many leaves a partial snapshot.
const MAX_PARTIAL_SNAPSHOT_STEPS: u64 = 8192;
/// A lookahead computes the square of the arity in hashes.
const MAX_LOOKAHEAD_ARITY: usize = 16;

/// A dissection into equal parts, each short enough for a partial snapshot.
pub(crate) struct Lookahead {
    pub start_step: u64,
    /// Its own steps and those of each part's dissection, in ascending order.
    pub steps: Vec<u64>,
}

impl Lookahead {
    /// Returns `None` unless `steps` are the interior steps of such a dissection.
    pub fn from_steps(steps: &[u64]) -> Option<Self> {
        let &[first, second, ..] = steps else { return None };
        let (part_steps, arity) = (second.checked_sub(first)?, steps.len() + 1);
        if !(2..=MAX_PARTIAL_SNAPSHOT_STEPS).contains(&part_steps) || arity > MAX_LOOKAHEAD_ARITY {
            return None;
        }
        let (start, end) = (first.checked_sub(part_steps)?, steps.last()?.checked_add(part_steps)?);
        let (interval, arity) = (Interval { start, end }, arity as u32);
        (steps.is_sorted() && interval.get_interior_steps(arity) == steps).then(|| {
            let mut steps = steps.to_vec();
            for part in interval.split_parts(arity) {
                steps.extend(part.get_interior_steps(arity));
            }
            steps.sort_unstable();
            Self { start_step: start, steps }
        })
    }
}

/// Returns, in ascending order, the interior steps of as many rounds on `interval` as together
/// make at most [`MAX_LOOKAHEAD_ARITY`] parts, and of at least one round.
pub(crate) fn list_nested_steps(interval: Interval, arity: u32) -> Vec<u64> {
    let mut parts = interval.split_parts(arity);
    for _ in 1..MAX_LOOKAHEAD_ARITY.checked_ilog(arity as usize).unwrap_or(0) {
        parts = parts.iter().flat_map(|part| part.split_parts(arity)).collect();
    }
    parts.iter().skip(1).map(|part| part.start).collect()
}

/// Returns an interval around the one that the interior `steps` dissect (D2), if it is short.
pub(crate) fn infer_short_interval(steps: &[u64]) -> Option<Interval> {
    let &[first, .., last] = steps else { return None };
    (steps.is_sorted() && last - first <= MAX_PARTIAL_SNAPSHOT_STEPS).then(|| {
        let part_steps = steps[1] - first + 1;
        Interval { start: first.saturating_sub(part_steps), end: last.saturating_add(part_steps) }
    })
}
