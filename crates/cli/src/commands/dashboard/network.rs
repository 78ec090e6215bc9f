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
/// Over fewer blocks, the interval of the genesis is the better estimate.
const MIN_SAMPLE_BLOCKS: Height = 20;

#[derive(Clone, Serialize)]
pub struct NetworkView {
    chain_name: String,
    height: Height,
    pub has_quorum: bool,
    /// Without a quorum, the age of the latest final block. Otherwise zero.
    pub outage_s: f64,
    pub has_stalled_lane: bool,
    quorum_count: usize,
    block_interval_s: f64,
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
    let genesis = client.get_genesis();
    let block_interval_s = match samples.front().zip(samples.back()) {
        Some((&(start, start_height), &(end, height)))
            if height >= start_height + MIN_SAMPLE_BLOCKS =>
        {
            (end - start).as_secs_f64() / (height - start_height) as f64
        }
        _ => Duration::from_millis(genesis.parameters.block_interval_ms).as_secs_f64(),
    };
    NetworkView {
        chain_name: genesis.chain_name.clone(),
        height: client.get_height(),
        has_quorum: status.as_ref().is_ok_and(|status| status.has_quorum),
        outage_s: status.iter().find(|row| !row.has_quorum).map_or(0.0, |row| row.block_age_s),
        has_stalled_lane: status.is_ok_and(|status| !status.stalled_lanes.is_empty()),
        quorum_count: client.get_validators().get_quorum_count(),
        block_interval_s,
        validators: client.probe_validators().await,
    }
}
