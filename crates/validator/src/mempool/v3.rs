//! Up to protocol version 3, `drained` bits expire deadlines, so a leader must be sure of them.

use super::pool::TransactionPool;
use super::resync::LaneSync;
use gerdt_types::{Lane, Parameters};

/// A validator cannot admit a challenge before it has executed the claim, so its lag shortens the
/// window. It sets no bit if the lag exceeds both this and half of `base_window_blocks`.
const TOLERATED_LAG_BLOCKS: u64 = 4;

/// Returns the lanes whose bit a leader with `lag_blocks` unexecuted ancestors may set. It may set
/// none if it has left out a claim whose lane is unknown.
pub fn list_permitted_bits(
    pool: &TransactionPool,
    parameters: &Parameters,
    lag_blocks: usize,
    has_unknown_lane: bool,
) -> [bool; 4] {
    let max_lag_blocks = TOLERATED_LAG_BLOCKS.max(parameters.base_window_blocks / 2);
    let is_current = lag_blocks as u64 <= max_lag_blocks && !has_unknown_lane;
    let mut bits = pool.lane_syncs.each_ref().map(|sync| is_current && *sync == LaneSync::Synced);
    // A lost first challenge belongs to the `dispute` lane once another one is included.
    bits[Lane::Dispute as usize] &= bits[Lane::Challenge as usize];
    bits
}
