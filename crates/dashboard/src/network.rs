//! The quorum, the validators' health and the measured block rate.

use crate::clock::LedgerClock;
use gerdt_client::{Client, NetworkStatus, ValidatorHealth};
use gerdt_types::Height;
use serde::{Serialize, Serializer};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};
use tokio::sync::watch;

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// The period over which the block rate is measured.
const SAMPLE_PERIOD: Duration = Duration::from_mins(1);
/// A shorter sample is too imprecise to show.
const MIN_SAMPLE_PERIOD: Duration = Duration::from_secs(5);

/// The quorum and the health of each validator.
#[derive(Clone, Serialize, schemars::JsonSchema)]
pub struct NetworkView {
    chain_name: String,
    pub height: Height,
    /// Whether blocks are proven to become final.
    pub has_quorum: bool,
    /// Whether any validator has sent a verified reply to the latest poll.
    pub is_reachable: bool,
    /// When the block after the latest known one was due. It is sent as an age, which grows while
    /// a poll is waiting.
    #[schemars(with = "f64", description = "The seconds for which the next block is overdue")]
    #[serde(rename = "outage_s", serialize_with = "serialize_age")]
    pub progress_time: Instant,
    pub has_stalled_lane: bool,
    #[serde(skip)]
    pub clock: LedgerClock,
    quorum_count: usize,
    block_interval_s: Option<f64>,
    #[serde(skip)]
    min_block_interval_s: f64,
    pub validators: Vec<ValidatorHealth>,
}

fn serialize_age<S: Serializer>(time: &Instant, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(time.elapsed().as_secs_f64())
}

/// Returns the current view, which a background task then updates.
pub async fn start_polling(client: Client) -> watch::Sender<NetworkView> {
    let (status, mut samples) = (client.fetch_status().await.ok(), VecDeque::new());
    let mut view = NetworkView {
        chain_name: client.get_genesis().chain_name.clone(),
        height: 0,
        has_quorum: false,
        is_reachable: false,
        progress_time: Instant::now(),
        has_stalled_lane: false,
        clock: LedgerClock::default(),
        quorum_count: 0,
        block_interval_s: None,
        min_block_interval_s: client.get_genesis().parameters.block_interval_ms as f64 / 1000.0,
        validators: Vec::new(),
    };
    view.apply_status(&client, status, &mut samples);
    let sender = watch::Sender::new(view);
    synchronize_clock(&client, &sender).await;
    let network = sender.clone();
    tokio::spawn(async move {
        loop {
            let status = client.fetch_status().await.ok();
            sender.send_modify(|view| view.apply_status(&client, status, &mut samples));
            synchronize_clock(&client, &sender).await;
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    });
    network
}

async fn synchronize_clock(client: &Client, sender: &watch::Sender<NetworkView>) {
    // Before the first verified status, the read would only repeat its timeout.
    let has_status = sender.borrow().height > 0;
    if has_status && let Ok(timestamp_s) = client.fetch_timestamp_s().await {
        sender.send_modify(|view| view.clock.record_timestamp(timestamp_s, view.has_quorum));
    }
}

/// Adds the validators' health to `network`. It has its own task, because one silent validator
/// delays the probes by seconds.
pub async fn start_probing(client: Client, network: watch::Sender<NetworkView>) {
    let validators = client.probe_validators().await;
    network.send_modify(|view| view.validators = validators);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let validators = client.probe_validators().await;
            network.send_modify(|view| view.validators = validators);
        }
    });
}

impl NetworkView {
    /// Returns the Unix time of `height` if no block is slower than the chain's block interval.
    pub fn estimate_time_s(&self, height: Height) -> f64 {
        let block_count = height.saturating_sub(self.height);
        self.clock.get_time_s() + block_count as f64 * self.min_block_interval_s
    }

    fn apply_status(
        &mut self,
        client: &Client,
        status: Option<NetworkStatus>,
        samples: &mut VecDeque<(Instant, Height)>,
    ) {
        self.quorum_count = client.get_validators().get_quorum_count();
        self.has_quorum = status.as_ref().is_some_and(|status| status.has_quorum);
        self.is_reachable = status.is_some();
        let Some(status) = status else { return };
        let now = Instant::now();
        if !status.has_quorum {
            let block_time = now.checked_sub(Duration::from_secs_f64(status.block_age_s));
            self.progress_time = self.progress_time.min(block_time.unwrap_or(now));
        } else if status.height > self.height {
            let interval_ms = client.get_genesis().parameters.block_interval_ms;
            self.progress_time = now + Duration::from_millis(interval_ms);
        }
        (self.height, self.has_stalled_lane) = (status.height, !status.stalled_lanes.is_empty());
        samples.retain(|(time, _)| time.elapsed() < SAMPLE_PERIOD);
        samples.push_back((now, status.height));
        self.block_interval_s = compute_block_interval_s(samples);
    }
}

fn compute_block_interval_s(samples: &VecDeque<(Instant, Height)>) -> Option<f64> {
    let (&(start, start_height), &(end, height)) = samples.front().zip(samples.back())?;
    (height > start_height && end - start >= MIN_SAMPLE_PERIOD)
        .then(|| (end - start).as_secs_f64() / (height - start_height) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_interval_is_measured_or_absent() {
        let start = Instant::now();
        for (seconds, height, expected) in [(60, 15, Some(12.0)), (3, 22, None), (60, 10, None)] {
            let samples = [(start, 10), (start + Duration::from_secs(seconds), height)];
            assert_eq!(compute_block_interval_s(&samples.into()), expected);
        }
    }
}
