//! Times the return, and the other validators' blocks before, during and after it.

use super::{POLL_INTERVAL, REJOINING_VALIDATOR, RejoinOptions, load::Load};
use crate::bench::{BenchNetwork, HeightClock};
use anyhow::{Context, Result, ensure};
use gerdt_devnet::{Devnet, NodeRole};
use gerdt_types::{Height, api::NodeStatus};
use std::ops::Range;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use tracing::info;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// What `bench rejoin` measures.
#[derive(Debug, serde::Serialize)]
pub struct RejoinFigures {
    /// From the start of the process until it votes, answers queries and is level with a peer.
    pub rejoin_s: f64,
    /// From the start of the process until it also holds all its result shards.
    pub shards_complete_s: Option<f64>,
    /// The same for the pages of the archive.
    pub archive_complete_s: Option<f64>,
    pub missed_block_count: u64,
    /// The validator's own account of its state sync.
    pub state_sync: Option<String>,
    /// The validator's CPU time and peak memory until `rejoin_s`.
    pub cpu_s: Option<f64>,
    pub peak_memory_mib: Option<f64>,
    /// The mean block intervals of the periods `before` and `during`.
    pub block_interval_before_s: f64,
    pub block_interval_during_s: f64,
    pub block_rate_loss_percent: f64,
    /// While the validator is down.
    pub before: PeriodFigures,
    /// From its start until `rejoin_s`.
    pub during: PeriodFigures,
    /// Its first turns as leader, and the start of its shard repair.
    pub after: PeriodFigures,
}

/// The network's progress in one period.
#[derive(Debug, serde::Serialize)]
pub struct PeriodFigures {
    pub blocks_per_s: f64,
    pub max_block_gap_s: f64,
    pub settled_jobs_per_s: f64,
}

/// The network's progress at the boundary between two periods.
struct Sample {
    height: Height,
    time: Instant,
    settled_job_count: usize,
}

impl PeriodFigures {
    fn new(clock: &HeightClock, start: &Sample, end: &Sample) -> Self {
        let gaps =
            (start.height..end.height).map(|height| clock.get_duration_s(height, height + 1));
        let settled_job_count = end.settled_job_count - start.settled_job_count;
        Self {
            blocks_per_s: (end.height - start.height) as f64 / gaps.clone().sum::<f64>(),
            max_block_gap_s: gaps.fold(0.0, f64::max),
            settled_jobs_per_s: settled_job_count as f64 / (end.time - start.time).as_secs_f64(),
        }
    }
}

/// Starts the validator once the chain has passed `missed_heights`.
pub(super) async fn measure_rejoin(
    network: &mut BenchNetwork,
    options: &RejoinOptions,
    load: &Load,
    missed_heights: Range<Height>,
) -> Result<RejoinFigures> {
    let BenchNetwork { devnet, client, .. } = network;
    let reference_duration = Duration::from_secs(options.reference_duration.into());
    let take_sample = async || {
        let (time, settled_job_count) = (Instant::now(), load.get_settled_job_count());
        anyhow::Ok(Sample { height: client.fetch_height().await?, time, settled_job_count })
    };
    let clock = HeightClock::start(devnet.create_client()?);
    // The clock sees its first heights late, so they are not measured.
    sleep(Duration::from_secs(1)).await;
    let first = take_sample().await?;
    sleep(reference_duration).await;
    while client.fetch_height().await? < missed_heights.end {
        sleep(POLL_INTERVAL).await;
    }

    let started = take_sample().await?;
    devnet.start_nodes(|node| node.name == REJOINING_VALIDATOR)?;
    let mut status = wait_until_current(devnet).await?;
    let usage = devnet.get_node(REJOINING_VALIDATOR)?.read_resource_usage();
    let rejoined = take_sample().await?;
    let rejoin_s = (rejoined.time - started.time).as_secs_f64();
    info!(rejoin_s, rejoined.height, "the validator votes");

    let time_repair = async |is_complete: fn(&NodeStatus) -> bool| {
        let time_limit = Duration::from_secs(options.shard_timeout.into());
        let status = timeout(time_limit, wait_for_status(devnet, is_complete)).await;
        Ok(status.ok().transpose()?.map(|_| started.time.elapsed().as_secs_f64()))
    };
    let shard_repair = time_repair(|status| status.get_states().has_all_shards);
    let archive_repair = time_repair(|status| status.get_states().archive_height.is_some());
    let (shards_complete_s, archive_complete_s, last) =
        tokio::try_join!(shard_repair, archive_repair, async {
            sleep(reference_duration).await;
            take_sample().await
        })?;

    let before = PeriodFigures::new(&clock, &first, &started);
    let during = PeriodFigures::new(&clock, &started, &rejoined);
    Ok(RejoinFigures {
        rejoin_s,
        shards_complete_s,
        archive_complete_s,
        missed_block_count: started.height - missed_heights.start,
        state_sync: status.components.remove("state_sync"),
        cpu_s: usage.map(|usage| usage.cpu_s),
        peak_memory_mib: usage.map(|usage| usage.peak_memory_mib),
        block_interval_before_s: before.blocks_per_s.recip(),
        block_interval_during_s: during.blocks_per_s.recip(),
        block_rate_loss_percent: 100.0 * (1.0 - during.blocks_per_s / before.blocks_per_s),
        before,
        during,
        after: PeriodFigures::new(&clock, &rejoined, &last),
    })
}

/// A validator starts to vote up to 16 blocks behind the latest block that it knows of. Its votes
/// count only once it is level with its peers, so this waits for that too.
async fn wait_until_current(devnet: &Devnet) -> Result<NodeStatus> {
    let peer = devnet.list_nodes(NodeRole::Validator).last().context("no validators")?;
    let client = devnet.create_validator_client(&peer.name)?;
    let is_serving = |status: &NodeStatus| status.is_voting && status.certified_height.is_some();
    wait_for_status(devnet, is_serving).await?;
    loop {
        let peer_height = client.fetch_height().await?;
        let status = wait_for_status(devnet, is_serving).await?;
        if status.executed_height >= peer_height {
            return Ok(status);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Polls the rejoining validator until its status meets `condition`, logging progress.
async fn wait_for_status(
    devnet: &Devnet,
    condition: impl Fn(&NodeStatus) -> bool,
) -> Result<NodeStatus> {
    let node = devnet.get_node(REJOINING_VALIDATOR)?;
    let client = devnet.create_validator_client(REJOINING_VALIDATOR)?;
    let mut last_log_time = Instant::now();
    loop {
        ensure!(node.is_running(), "{} has exited:\n{}", node.name, node.read_log_tail());
        match client.fetch_node_status().await {
            Ok(status) if condition(&status) => return Ok(status),
            Ok(status) if last_log_time.elapsed() >= PROGRESS_INTERVAL => {
                last_log_time = Instant::now();
                info!(status.executed_height, status.finalized_height, "{:?}", status.components);
            }
            _ => sleep(POLL_INTERVAL).await,
        }
    }
}
