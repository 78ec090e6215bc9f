//! Slows dispersals down while blocks are late, because windows count blocks (journal/night-at-scale.md).

use gerdt_types::Height;
use std::time::Duration;
use tokio::time::Instant;

/// The block rate is judged over at least this many block intervals.
const SAMPLE_INTERVAL_COUNT: u32 = 12;
/// Blocks are late if fewer than this many arrive in that time.
const MIN_SAMPLE_BLOCK_COUNT: u32 = 9;
/// What one validator disperses while blocks are late. No lateness stops storage.
const PACED_BYTES_PER_S: u32 = 1 << 20;

/// The block rate that one validator observes, and the time of its next paced dispersal.
pub struct Pacer {
    block_interval: Duration,
    sample_start: Option<(Instant, Height)>,
    are_blocks_late: bool,
    next_start: Option<Instant>,
}

impl Pacer {
    pub fn new(block_interval: Duration) -> Self {
        Self { block_interval, sample_start: None, are_blocks_late: false, next_start: None }
    }

    /// Returns whether a dispersal of `result_bytes` may start, and if so counts it. `height` is
    /// the executed height at `now`.
    pub fn try_start(&mut self, now: Instant, height: Height, result_bytes: u64) -> bool {
        let (start_time, start_height) = *self.sample_start.get_or_insert((now, height));
        let sample_time = self.block_interval * SAMPLE_INTERVAL_COUNT;
        if now - start_time >= sample_time {
            let min_count = (now - start_time).div_duration_f64(sample_time)
                * f64::from(MIN_SAMPLE_BLOCK_COUNT);
            self.are_blocks_late = (height.saturating_sub(start_height) as f64) < min_count;
            self.sample_start = Some((now, height));
        }
        if self.are_blocks_late && self.next_start > Some(now) {
            return false;
        }
        self.next_start = Some(now + Duration::from_secs(result_bytes) / PACED_BYTES_PER_S);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_late_blocks_limit_the_rate() {
        for (block_ms, expected) in [(250, 200), (320, 200), (500, 10)] {
            let (mut pacer, start) = (Pacer::new(Duration::from_millis(250)), Instant::now());
            let starts = (0..30_000).step_by(100).filter(|&time_ms| {
                pacer.try_start(start + Duration::from_millis(time_ms), time_ms / block_ms, 2 << 20)
            });
            assert_eq!(starts.filter(|&time_ms| time_ms >= 10_000).count(), expected, "{block_ms}");
        }
    }
}
