//! A validator misses a period of full blocks, and returns while the load continues and f of its
//! peers lie to it.

use super::{BenchNetwork, BenchReport, HeightClock, JobOptions, NetworkOptions, Violations};
use crate::adversary::{SyncPolicy, ValidatorBehavior};
use crate::devnet::{Devnet, DevnetOptions, NodeRole};
use crate::reference::execute_jobs;
use anyhow::{Context, Result, ensure};
use gerdt_client::{BatchRequest, Client, Signer};
use gerdt_engine::Engine;
use gerdt_types::api::NodeStatus;
use gerdt_validator::MIN_RETAINED_BLOCK_COUNT;
use std::{
    convert::Infallible,
    time::{Duration, Instant},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tracing::info;

const REJOINING_VALIDATOR: &str = "validator-0";
/// The load is submitted in batches of one night each.
const JOBS_PER_LOAD_BATCH: u32 = 40_000;
/// How long the block rate is measured before the validator returns.
const REFERENCE_DURATION: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The options of `bench rejoin`.
#[derive(Clone, Debug, clap::Args)]
pub struct RejoinOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    /// The batch that settles while the validator is down, and that it must then report.
    #[command(flatten)]
    pub jobs: JobOptions,
    /// Further jobs to submit while the validator is down; 5,000,000 make over 2 GB of state
    #[arg(long, value_name = "N", default_value_t = 400_000)]
    pub missed_jobs: u64,
    /// The least number of blocks that the validator misses
    #[arg(long, value_name = "N", default_value_t = 2 * MIN_RETAINED_BLOCK_COUNT)]
    pub missed_blocks: u64,
    /// Delete the validator's data directory before it returns
    #[arg(long)]
    pub wipe: bool,
}

/// What `bench rejoin` measures.
#[derive(Debug, serde::Serialize)]
pub struct RejoinFigures {
    /// From the start of the process until it votes and answers queries.
    pub rejoin_s: f64,
    /// From the start of the process until it also holds all its result shards.
    pub shards_complete_s: f64,
    pub missed_block_count: u64,
    /// The validator's own account of its state sync.
    pub state_sync: Option<String>,
    pub peak_memory_mib: Option<f64>,
    /// The other validators' mean block interval just before the return, and until `rejoin_s`.
    pub block_interval_before_s: f64,
    pub block_interval_during_s: f64,
    pub block_rate_loss_percent: f64,
}

/// Times the return of a validator, and checks a batch that it missed through that validator alone.
pub async fn run_rejoin(options: RejoinOptions) -> Result<BenchReport<RejoinFigures>> {
    let validator_count = options.network.validators;
    ensure!(validator_count >= 4, "--validators is {validator_count}, expected at least 4");
    let list = options.jobs.load_jobs(options.network.seed)?;
    let local_list = list.clone();
    let reference =
        tokio::task::spawn_blocking(move || execute_jobs(&local_list, Engine::default(), || ()))
            .await??;
    // With the shortest retention the missed blocks are pruned, as they are after an hour.
    let shape = DevnetOptions {
        retained_block_count: MIN_RETAINED_BLOCK_COUNT,
        ..DevnetOptions::default()
    };
    let mut network = BenchNetwork::start(&options.network, shape, configure_liars).await?;
    let node = network.devnet.get_node(REJOINING_VALIDATOR)?.clone();
    ensure!(node.is_running(), "{REJOINING_VALIDATOR} must run on this machine");
    network.devnet.kill_nodes(|node| node.name == REJOINING_VALIDATOR)?;
    if options.wipe {
        std::fs::remove_dir_all(&node.data_dir)?;
    }

    let (stop_height, start) = (network.client.fetch_height().await?, Instant::now());
    let number = network.submit_jobs(list).await?;
    network.wait_for_batch(number).await?;
    let elapsed_s = start.elapsed().as_secs_f64();

    let load = Load {
        client: network.devnet.create_client()?,
        signer: network.devnet.load_submitter()?,
        job_count: watch::Sender::new(0),
    };
    let time_limit = Duration::from_secs(options.network.timeout.into());
    let scenario = async {
        load.job_count.subscribe().wait_for(|count| *count >= options.missed_jobs).await?;
        while network.client.fetch_height().await? - stop_height < options.missed_blocks {
            sleep(POLL_INTERVAL).await;
        }
        measure_rejoin(&mut network, stop_height).await
    };
    // Two submitters keep blocks full while one of them is between batches.
    let figures = tokio::select! {
        result = timeout(time_limit, scenario) => result.with_context(|| format!("{REJOINING_VALIDATOR} did not rejoin within {time_limit:?}"))??,
        Err(error) = load.submit_batches(options.network.seed) => return Err(error),
        Err(error) = load.submit_batches(!options.network.seed) => return Err(error),
    };

    network.client = network.devnet.create_validator_client(REJOINING_VALIDATOR)?;
    let mut violations = Violations::default();
    violations.check_batch(&network, number, &reference.rows).await?;
    Ok(BenchReport { violations, elapsed_s, figures })
}

/// Makes f of the rejoining validator's peers lie, each in the next way.
fn configure_liars(devnet: &mut Devnet) -> Result<()> {
    let liar_count = (devnet.list_nodes(NodeRole::Validator).count() - 1) / 3;
    for (index, sync_policy) in (1..=liar_count).zip(SyncPolicy::DISHONEST.into_iter().cycle()) {
        let behavior = ValidatorBehavior { sync_policy, ..ValidatorBehavior::default() };
        devnet.set_behavior(&format!("validator-{index}"), &behavior)?;
    }
    Ok(())
}

/// Fills blocks with new jobs, which grow the state by several small rows each.
struct Load {
    client: Client,
    signer: Signer,
    job_count: watch::Sender<u64>,
}

impl Load {
    async fn submit_batches(&self, seed: u64) -> Result<Infallible> {
        let list = JobOptions { job_count: JOBS_PER_LOAD_BATCH, ..JobOptions::default() }
            .load_jobs(seed)?;
        let verifiers = vec![self.signer.get_account()];
        let mut request = BatchRequest {
            name: String::new(),
            jobs: list.jobs,
            programs: list.programs,
            verifiers,
        };
        loop {
            request.name = format!("load-{:016x}", rand::random::<u64>());
            let height = self.client.submit_batch(&self.signer, &request, drop).await?.height;
            self.job_count.send_modify(|count| *count += u64::from(JOBS_PER_LOAD_BATCH));
            info!(height, "{} load jobs are on the ledger", *self.job_count.borrow());
        }
    }
}

async fn measure_rejoin(network: &mut BenchNetwork, stop_height: u64) -> Result<RejoinFigures> {
    let clock = HeightClock::start(network.devnet.create_client()?);
    // The clock sees its first heights late, so they are not measured.
    sleep(Duration::from_secs(1)).await;
    let reference_height = network.client.fetch_height().await?;
    sleep(REFERENCE_DURATION).await;
    let (return_height, start) = (network.client.fetch_height().await?, Instant::now());
    network.devnet.start_nodes(|node| node.name == REJOINING_VALIDATOR)?;

    let is_current =
        |status: &NodeStatus| status.is_voting && status.certified_height > Some(return_height);
    let mut status = wait_for_status(&network.devnet, is_current).await?;
    let (rejoin_s, rejoin_height) =
        (start.elapsed().as_secs_f64(), network.client.fetch_height().await?);
    let has_shards = |status: &NodeStatus| {
        status.components.get("results").is_some_and(|text| text.starts_with("complete"))
    };
    wait_for_status(&network.devnet, has_shards).await?;

    let get_interval_s = |first, last| clock.get_duration_s(first, last) / (last - first) as f64;
    let block_interval_before_s = get_interval_s(reference_height, return_height);
    let block_interval_during_s = get_interval_s(return_height, rejoin_height);
    let usage = network.devnet.get_node(REJOINING_VALIDATOR)?.read_resource_usage();
    Ok(RejoinFigures {
        rejoin_s,
        shards_complete_s: start.elapsed().as_secs_f64(),
        missed_block_count: return_height - stop_height,
        state_sync: status.components.remove("state_sync"),
        peak_memory_mib: usage.map(|usage| usage.peak_memory_mib),
        block_interval_before_s,
        block_interval_during_s,
        block_rate_loss_percent: 100.0 * (1.0 - block_interval_before_s / block_interval_during_s),
    })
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
