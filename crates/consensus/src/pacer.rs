//! The minimum block interval (T1), measured on each validator's own clock.
//!
//! A validator votes for a block no sooner than one interval after it voted for the parent or saw
//! the parent's certificate. Either event is at or after the first honest vote for the parent, so
//! the first honest votes for consecutive blocks are an interval apart, whatever the leaders do
//! and however the validators' clocks are offset.

use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

/// An older parent is treated as if it was seen at the start of the engine.
const TRACKED_VIEW_COUNT: usize = 64;
const TRANSIT_SAMPLE_COUNT: usize = 6;

pub(crate) struct Pacer {
    block_interval: Duration,
    start_time: SystemTime,
    view_times: Mutex<BTreeMap<u64, SystemTime>>,
    /// Of the latest proposals, newest first.
    transit_times: Mutex<VecDeque<Duration>>,
}

impl Pacer {
    pub fn new(block_interval: Duration, start_time: SystemTime) -> Self {
        Self {
            block_interval,
            start_time,
            view_times: Mutex::default(),
            transit_times: Mutex::default(),
        }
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
        let elapsed = now.duration_since(parent_time.unwrap_or(self.start_time));
        self.block_interval.saturating_sub(elapsed.unwrap_or_default())
    }

    /// Records the time from a block's timestamp until this validator had verified and stored it.
    /// A false timestamp or a clock offset affects only when this validator proposes.
    pub fn record_transit_time(&self, transit_time: Duration) {
        let mut transit_times = self.transit_times.lock();
        transit_times.truncate(TRANSIT_SAMPLE_COUNT - 1);
        transit_times.push_front(transit_time.min(self.block_interval));
    }

    /// Returns the second longest recent transit time plus a quarter for building the block, and
    /// at least a quarter of the interval.
    fn estimate_lead_time(&self) -> Duration {
        let mut transit_times = Vec::from(self.transit_times.lock().clone());
        transit_times.sort_unstable();
        let transit_time = transit_times.into_iter().nth_back(1).unwrap_or_default();
        (transit_time * 5 / 4).max(self.block_interval / 4)
    }

    /// Returns the time from `now` until a leader builds a child of the block of `parent_view`.
    ///
    /// Building, sending and storing the block overlap the time in which the other validators
    /// withhold their votes. A leader without peers enforces the interval itself.
    pub fn get_proposal_delay(
        &self,
        parent_view: u64,
        now: SystemTime,
        has_peers: bool,
    ) -> Duration {
        let lead_time = if has_peers { self.estimate_lead_time() } else { Duration::ZERO };
        self.get_vote_delay(parent_view, now).saturating_sub(lead_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_transit_advances_proposals_but_not_votes() {
        let now = SystemTime::UNIX_EPOCH;
        let pacer = Pacer::new(Duration::from_millis(400), now);
        let delays_ms = [10, 200, u64::MAX, u64::MAX, 10, 10, 10, 10, 10].map(|transit_ms| {
            pacer.record_transit_time(Duration::from_millis(transit_ms));
            assert_eq!(pacer.get_vote_delay(0, now).as_millis(), 400);
            pacer.get_proposal_delay(0, now, true).as_millis()
        });
        assert_eq!(delays_ms, [300, 300, 150, 0, 0, 0, 0, 0, 300]);
    }
}
