//! Converts the heights in ledger records into seconds.

use gerdt_client::Client;
use gerdt_types::Height;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::task::JoinHandle;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Records when a client first sees each certified height.
pub struct HeightClock {
    start: Instant,
    /// Seconds since `start`, by height.
    samples: Arc<Mutex<BTreeMap<Height, f64>>>,
    sampler: JoinHandle<()>,
}

impl HeightClock {
    /// Samples through `client` until the clock is dropped.
    pub fn start(client: Client) -> Self {
        let (start, samples) = (Instant::now(), Arc::<Mutex<BTreeMap<_, _>>>::default());
        let shared_samples = samples.clone();
        let sampler = tokio::spawn(async move {
            loop {
                if let Ok(height) = client.fetch_height().await {
                    shared_samples.lock().entry(height).or_insert(start.elapsed().as_secs_f64());
                }
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        });
        Self { start, samples, sampler }
    }

    /// Returns the seconds since the clock started.
    pub fn get_elapsed_s(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    /// Returns when `height` was first visible, or the present if it has not been sampled yet.
    pub fn get_time_s(&self, height: Height) -> f64 {
        let time_s = self.samples.lock().range(height..).next().map(|(_, time_s)| *time_s);
        time_s.unwrap_or_else(|| self.get_elapsed_s())
    }

    /// Returns the seconds between two heights, or zero if `end_height` is the lower.
    pub fn get_duration_s(&self, start_height: Height, end_height: Height) -> f64 {
        (self.get_time_s(end_height) - self.get_time_s(start_height)).max(0.0)
    }

    /// Returns the mean time between blocks.
    pub fn get_block_interval_s(&self) -> f64 {
        let samples = self.samples.lock();
        let heights = samples.keys().next().zip(samples.keys().next_back());
        self.get_elapsed_s() / heights.map_or(0, |(first, last)| last - first).max(1) as f64
    }

    /// Returns the longest time during which the certified height did not advance.
    pub fn get_max_gap_s(&self) -> f64 {
        let times: Vec<f64> =
            self.samples.lock().values().copied().chain([self.get_elapsed_s()]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max)
    }
}

impl Drop for HeightClock {
    fn drop(&mut self) {
        self.sampler.abort();
    }
}
