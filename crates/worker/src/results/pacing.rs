//! The turns at which a worker uploads held results before their batch is settled (R10).
//!
//! Each worker's turns have a random phase, so all workers together send at a bounded rate without
//! any coordination, also if their machines become idle at the same time.

use std::time::Duration;

use gerdt_types::storage::ShardCommitment;
use tokio::time::{Instant, sleep, sleep_until};

/// What a validator receives from the turns of one batch: 40% of 1 Gbit/s. At 70 MB/s two cores are
/// 92% busy, and blocks are late.
const HOLDER_BYTES_PER_S: f64 = 50e6;
/// A smaller shard counts as this size, which bounds the rate of acknowledgements too.
const MIN_COUNTED_SHARD_BYTES: usize = 32 << 10;
/// A turn is skipped unless the machine's cores were idle for half of this time in total.
const SAMPLE_DURATION: Duration = Duration::from_secs(1);

/// Returns the time in which `holder_count` validators may receive `job_count` results of `result_bytes`.
pub(super) fn compute_turn_period(
    job_count: u32,
    result_bytes: usize,
    holder_count: u16,
) -> Duration {
    let shard_bytes = result_bytes / ShardCommitment::compute_required_count(holder_count);
    let total_bytes = f64::from(job_count) * shard_bytes.max(MIN_COUNTED_SHARD_BYTES) as f64;
    Duration::from_secs_f64(total_bytes / HOLDER_BYTES_PER_S).max(SAMPLE_DURATION)
}

/// Returns the time for which the machine's cores have been idle, summed over all of them.
pub(super) fn read_idle_time() -> Option<Duration> {
    let text = std::fs::read_to_string("/proc/uptime").ok()?;
    Duration::try_from_secs_f64(text.split_whitespace().nth(1)?.parse().ok()?).ok()
}

/// Returns at the first turn at which the machine has an idle core. `phase` is in `0.0..1.0`.
/// The first quarter of `period` has no turn, so that several results share one.
pub(super) async fn wait_for_turn(
    period: Duration,
    phase: f64,
    read_idle_time: impl Fn() -> Option<Duration>,
) {
    let mut sample_start = Instant::now() + period.mul_f64(0.25 + phase);
    loop {
        sleep_until(sample_start).await;
        let start_idle_time = read_idle_time();
        sleep(SAMPLE_DURATION).await;
        if let Some((start, end)) = start_idle_time.zip(read_idle_time())
            && end >= start + SAMPLE_DURATION / 2
        {
            return;
        }
        sample_start += period;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    #[tokio::test(start_paused = true)]
    async fn workers_upload_at_a_bounded_rate_and_only_once_their_machines_are_idle() {
        const WORKER_COUNT: u32 = 2000;
        let (period, start) = (compute_turn_period(40_000, 2_000_000, 100), Instant::now());
        let worker_bytes = 40_000.0 / f64::from(WORKER_COUNT) * 2e6 / 34.0;
        let busy_time = Duration::from_secs(150);
        // A busy machine still has a tenth of a core.
        let read_idle_time =
            || Some(start.elapsed() / 10 + start.elapsed().saturating_sub(busy_time));
        let run_worker = async |index| {
            let phase = f64::from(index) / f64::from(WORKER_COUNT);
            wait_for_turn(period, phase, read_idle_time).await;
            start.elapsed().as_secs()
        };
        let mut turn_seconds = join_all((0..WORKER_COUNT).map(run_worker)).await;
        turn_seconds.sort_unstable();
        assert_eq!((turn_seconds[0], turn_seconds[turn_seconds.len() - 1]), (150, 197));
        for turns in turn_seconds.chunk_by(|left, right| left == right) {
            assert!(turns.len() as f64 * worker_bytes < 1.05 * HOLDER_BYTES_PER_S, "{turns:?}");
        }
    }

    #[test]
    fn the_period_follows_the_bytes_of_one_holder() {
        for (job_count, result_bytes, holder_count, expected_s) in [
            (40_000, 2_000_000, 100, 47),
            (40_000, 2_000_000, 4, 800),
            (40_000, 100, 100, 26),
            (32, 100, 1, 1),
        ] {
            let actual = compute_turn_period(job_count, result_bytes, holder_count);
            assert_eq!(actual.as_secs(), expected_s, "{job_count} of {result_bytes} bytes");
        }
    }

    #[test]
    fn the_kernel_reports_the_idle_time() {
        assert!(read_idle_time().is_some());
    }
}
