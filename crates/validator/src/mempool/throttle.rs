//! Shrinks the `dispute` lane's part of a block while blocks are late (P4).
//!
//! Windows count blocks, so a storm that only makes each block slower delays every job. Games have
//! time to spare. How large a block is still on time depends on the network, so it is measured: the
//! lane's share falls as lateness accumulates. False timestamps can only move it within its range.

use gerdt_types::Header;

/// Blocks may on average take this much longer than the interval.
const TOLERANCE_PERCENT: u64 = 10;
/// The accumulated lateness at which the share is lowest.
const MAX_LATENESS_BLOCKS: u64 = 3;
/// The lowest share if blocks follow one another at the interval. It exceeds the reserved space (T2).
const MIN_SHARE_PERCENT: u64 = 30;
/// The weight of the newest block in the mean duration is one over this.
const SMOOTHING_DIVISOR: u64 = 16;

/// The lateness of the recent final blocks.
pub struct Throttle {
    interval_ms: u64,
    /// The view and the timestamp of the latest block.
    latest_block: Option<(u64, u64)>,
    lateness_ms: u64,
    mean_duration_ms: u64,
}

impl Throttle {
    pub fn new(interval_ms: u64) -> Self {
        Self { interval_ms, latest_block: None, lateness_ms: 0, mean_duration_ms: interval_ms }
    }

    pub fn record_block(&mut self, &Header { view, timestamp_ms, .. }: &Header) {
        let parent = self.latest_block.replace((view, timestamp_ms));
        // The time of a view without a block says nothing about sizes.
        let Some((_, parent_ms)) = parent.filter(|parent| Some(parent.0) == view.checked_sub(1))
        else {
            return;
        };
        let max_ms = MAX_LATENESS_BLOCKS * self.interval_ms;
        let duration_ms = timestamp_ms.saturating_sub(parent_ms).min(max_ms);
        let tolerated_ms = self.interval_ms * (100 + TOLERANCE_PERCENT) / 100;
        self.lateness_ms =
            (self.lateness_ms + duration_ms).saturating_sub(tolerated_ms).min(max_ms);
        self.mean_duration_ms =
            (self.mean_duration_ms * (SMOOTHING_DIVISOR - 1) + duration_ms) / SMOOTHING_DIVISOR;
    }

    /// Returns the share of a lane's limits on bytes and execution time that disputes may use. The
    /// minimum is a rate per second, so blocks that other work slows down do not starve the games.
    pub fn get_share_percent(&self) -> u64 {
        let min_percent = (MIN_SHARE_PERCENT * self.mean_duration_ms / self.interval_ms)
            .clamp(MIN_SHARE_PERCENT, 100);
        100 - (100 - min_percent) * self.lateness_ms / (MAX_LATENESS_BLOCKS * self.interval_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{Block, Hash};

    /// Returns the last share and the mean duration of 200 blocks, whose durations depend on the share.
    fn simulate_blocks(view_step: u64, get_duration_ms: fn(u64) -> u64) -> (u64, u64) {
        let (mut throttle, mut header) =
            (Throttle::new(250), Block::create_genesis(&Hash([0; 32])).header);
        for _ in 0..200 {
            header.view += view_step;
            header.timestamp_ms += get_duration_ms(throttle.get_share_percent());
            throttle.record_block(&header);
        }
        (throttle.get_share_percent(), header.timestamp_ms / 200)
    }

    #[test]
    fn the_share_falls_only_as_far_as_that_keeps_blocks_on_time() {
        let (share_percent, duration_ms) = simulate_blocks(1, |percent| 150 + percent * 5 / 2);
        assert_eq!(share_percent, 50);
        assert!(duration_ms < 280, "blocks took {duration_ms} ms");
        assert_eq!(simulate_blocks(1, |_| 270), (100, 270));
        assert_eq!(simulate_blocks(2, |_| 500), (100, 500));
    }

    #[test]
    fn blocks_that_are_slow_anyway_keep_the_minimum_rate() {
        assert_eq!(simulate_blocks(1, |_| 515), (60, 515));
    }
}
