//! The minimum block interval (T1), measured on each validator's own clock.
//!
//! A validator votes for a block no sooner than one interval after it voted for the parent or saw
//! the parent's certificate. Either event is at or after the first honest vote for the parent, so
//! the first honest votes for consecutive blocks are an interval apart, whatever the leaders do
//! and however the validators' clocks are offset.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// An older parent is treated as if it was seen at the start of the engine.
const TRACKED_VIEW_COUNT: usize = 64;

pub(crate) struct Pacer {
    block_interval: Duration,
    start_time: SystemTime,
    view_times: Mutex<BTreeMap<u64, SystemTime>>,
}

impl Pacer {
    pub fn new(block_interval: Duration, start_time: SystemTime) -> Self {
        Self { block_interval, start_time, view_times: Mutex::default() }
    }

    /// Records a vote or a certificate for the block of `view`. The first call counts.
    pub fn record_block(&self, view: u64, time: SystemTime) {
        let mut view_times = self.view_times.lock();
        view_times.entry(view).or_insert(time);
        if view_times.len() > TRACKED_VIEW_COUNT {
            view_times.pop_first();
        }
    }

    /// Returns the time from `now` until a vote for a child of the block of `parent_view`.
    pub fn get_vote_delay(&self, parent_view: u64, now: SystemTime) -> Duration {
        let parent_time = self.view_times.lock().get(&parent_view).copied();
        // A clock that was set back counts as no time elapsed.
        let elapsed = now.duration_since(parent_time.unwrap_or(self.start_time));
        self.block_interval.saturating_sub(elapsed.unwrap_or_default())
    }

    /// Returns the time from `now` until a leader builds a child of the block of `parent_view`.
    ///
    /// Building, sending and storing the block take the last quarter of the interval, while the
    /// other validators withhold their votes. A leader without peers enforces the interval itself.
    pub fn get_proposal_delay(
        &self,
        parent_view: u64,
        now: SystemTime,
        has_peers: bool,
    ) -> Duration {
        let lead_time = if has_peers { self.block_interval / 4 } else { Duration::ZERO };
        self.get_vote_delay(parent_view, now).saturating_sub(lead_time)
    }
}
