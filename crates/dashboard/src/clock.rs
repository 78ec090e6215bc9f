//! The current time by the certified block timestamps, which also decide whether a job is late.

use std::time::{Instant, SystemTime};

#[derive(Clone, Default)]
pub struct LedgerClock {
    /// The latest block's Unix seconds, and when they were first read.
    sample: Option<(u64, Instant)>,
    /// Whether a sample was read while blocks were becoming final. Any other has an unknown age.
    is_synchronized: bool,
}

impl LedgerClock {
    pub fn record_timestamp(&mut self, timestamp_s: u64, has_quorum: bool) {
        if self.sample.is_none_or(|(previous_s, _)| timestamp_s > previous_s) {
            self.sample = Some((timestamp_s, Instant::now()));
        }
        self.is_synchronized |= has_quorum;
    }

    pub fn get_time_s(&self) -> f64 {
        let time_s = (self.sample)
            .map_or(0.0, |(timestamp_s, time)| timestamp_s as f64 + time.elapsed().as_secs_f64());
        if self.is_synchronized {
            return time_s;
        }
        time_s.max(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64())
    }
}
