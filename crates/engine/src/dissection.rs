//! Chooses how much of a game's later rounds a dissection (D2) prepares.
//!
//! Reaching an interval can cost far more than dissecting it: in a flood, each round that needs
//! a machine runs nearly the whole job again. These limits affect only speed and memory.

use gerdt_types::Interval;

/// The dissection of at most this many steps leaves a partial snapshot.
pub(crate) const MAX_PARTIAL_SNAPSHOT_STEPS: u64 = 1 << 13;
/// Hashes within this many steps are computed together, from an undo log.
pub(crate) const MAX_LOGGED_STEPS: u64 = MAX_PARTIAL_SNAPSHOT_STEPS * MAX_LOGGED_PART_COUNT as u64;
const MAX_LOGGED_PART_COUNT: u32 = 256;
/// The steps of one undo log if a step can copy a leaf of a dataset, which takes 32 times a word's entries.
pub(crate) const MAX_LOGGED_DATASET_STEPS: u64 = MAX_LOGGED_STEPS / 32;
/// The limit for longer intervals, where each hash can cost the whole memory.
const MAX_PART_COUNT: u32 = 16;

/// Returns, in ascending order, the interior steps of as many rounds on `interval` as stay within
/// its limit of parts, and of at least one round.
pub(crate) fn list_nested_steps(interval: Interval, arity: u32) -> Vec<u64> {
    let is_logged = interval.get_step_count() <= MAX_LOGGED_STEPS;
    let max_part_count = if is_logged { MAX_LOGGED_PART_COUNT } else { MAX_PART_COUNT };
    let mut parts = interval.split_parts(arity);
    for _ in 1..max_part_count.checked_ilog(arity).unwrap_or(0) {
        parts = parts.iter().flat_map(|part| part.split_parts(arity)).collect();
    }
    parts.iter().skip(1).map(|part| part.start).collect()
}
