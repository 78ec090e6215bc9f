//! The quorum, the validators' health and the measured block rate.

use gerdt_client::{Client, ValidatorHealth};
use gerdt_types::Height;
use serde::Serialize;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_secs(3);
/// The period over which the block rate is measured.
const SAMPLE_PERIOD: Duration = Duration::from_mins(1);
/// A shorter sample is too imprecise to show.
const MIN_SAMPLE_PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize)]
pub struct NetworkView {
    chain_name: String,
    height: Height,
    pub has_quorum: bool,
    /// Without a quorum, the age of the latest final block. Otherwise zero.
    pub outage_s: f64,
    pub has_stalled_lane: bool,
    quorum_count: usize,
    block_interval_s: Option<f64>,
    validators: Vec<ValidatorHealth>,
}

/// Returns the current view, which a background task then replaces periodically.
pub async fn start_polling(client: Client) -> watch::Receiver<NetworkView> {
    let mut samples = VecDeque::new();
    let (sender, receiver) = watch::channel(fetch_view(&client, &mut samples).await);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            sender.send_replace(fetch_view(&client, &mut samples).await);
        }
    });
    receiver
}

async fn fetch_view(client: &Client, samples: &mut VecDeque<(Instant, Height)>) -> NetworkView {
    let status = client.fetch_status().await;
    samples.retain(|(time, _)| time.elapsed() < SAMPLE_PERIOD);
    samples.extend(status.iter().map(|status| (Instant::now(), status.height)));
    NetworkView {
        chain_name: client.get_genesis().chain_name.clone(),
        height: client.get_height(),
        has_quorum: status.as_ref().is_ok_and(|status| status.has_quorum),
        outage_s: status.iter().find(|row| !row.has_quorum).map_or(0.0, |row| row.block_age_s),
        has_stalled_lane: status.is_ok_and(|status| !status.stalled_lanes.is_empty()),
        quorum_count: client.get_validators().get_quorum_count(),
        block_interval_s: compute_block_interval_s(samples),
        validators: client.probe_validators().await,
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
