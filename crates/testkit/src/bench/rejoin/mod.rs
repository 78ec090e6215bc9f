//! A validator returns far behind, while a load continues and f of its peers lie to it.

mod load;
mod measurement;
mod past_nights;
mod setup;

pub use measurement::{PeriodFigures, RejoinFigures};
pub use setup::{HistoryOptions, SetupOptions, prepare_host};

use super::{BenchNetwork, BenchReport, JobOptions, NetworkOptions, Violations};
use anyhow::{Context, Result, ensure};
use gerdt_client::ReportRow;
use gerdt_devnet::{Devnet, DevnetOptions, LOCAL_HOST};
use gerdt_engine::Engine;
use gerdt_jobs_file::JobList;
use gerdt_reference::execute_jobs;
use gerdt_validator::MIN_RETAINED_BLOCK_COUNT;
use load::Load;
use std::time::{Duration, Instant};
use tokio::time::timeout;

const REJOINING_VALIDATOR: &str = "validator-0";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// From this height on, peers have pruned the first blocks. A wiped validator must not execute
/// those, because it lacks the history that its peers' initial state held.
const MIN_RETURN_HEIGHT: u64 = 13 * MIN_RETAINED_BLOCK_COUNT / 4;

/// The options of `bench rejoin`.
#[derive(Clone, Debug, clap::Args)]
pub struct RejoinOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    /// The batch that settles while the validator is down, and that it must then report.
    #[command(flatten)]
    pub jobs: JobOptions,
    #[command(flatten)]
    pub history: HistoryOptions,
    /// The load: short jobs that are added, claimed, checked and settled at this rate
    #[arg(long, value_name = "N", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub jobs_per_second: u32,
    /// Result size of each of those jobs
    #[arg(long, value_name = "N", default_value_t = 4096)]
    pub load_result_bytes: u64,
    /// Instead of that load, fill every block with new jobs, N of them before the return; 5,000,000 make over 2 GB of state
    #[arg(long, value_name = "N", conflicts_with_all = ["jobs_per_second", "load_result_bytes"])]
    pub missed_jobs: Option<u64>,
    /// The least number of blocks that the validator misses
    #[arg(long, value_name = "N", default_value_t = 2 * MIN_RETAINED_BLOCK_COUNT)]
    pub missed_blocks: u64,
    /// Delete the validator's data directory before it returns. A history implies this
    #[arg(long)]
    pub wipe: bool,
    /// How long the block rate is measured before the return, and again once the validator votes
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub reference_duration: u32,
    /// Report no `shards_complete_s` or `archive_complete_s` if that repair lasts this long after the validator votes
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    pub shard_timeout: u32,
}

/// Times the return of a validator, and checks the batches that it missed through it alone.
pub async fn run_rejoin(options: RejoinOptions) -> Result<BenchReport<RejoinFigures>> {
    ensure!(
        options.network.network.is_none() || !options.history.has_rows(),
        "with --network, pass --history-mb and --history-nights to `bench prepare-rejoin`"
    );
    let list = options.jobs.load_jobs(options.network.seed)?;
    let expected_rows = compute_expected_rows(list.clone()).await?;
    let configure_nodes = |devnet: &mut Devnet| {
        setup::maximize_worker_slots(devnet)?;
        setup::configure_validators(devnet, LOCAL_HOST, options.history)
    };
    let mut network =
        BenchNetwork::start(&options.network, DevnetOptions::default(), configure_nodes).await?;
    if options.network.network.is_some() {
        network.devnet = network.devnet.detach();
    }
    let node = network.devnet.get_node(REJOINING_VALIDATOR)?.clone();
    ensure!(node.is_running(), "{REJOINING_VALIDATOR} must run on this machine");
    network.devnet.kill_nodes(|node| node.name == REJOINING_VALIDATOR)?;
    if options.wipe || options.history.has_rows() {
        std::fs::remove_dir_all(&node.data_dir)?;
    }

    let (stop_height, start) = (network.client.fetch_height().await?, Instant::now());
    let number = network.submit_jobs(list).await?;
    network.wait_for_batch(number).await?;
    let elapsed_s = start.elapsed().as_secs_f64();

    let load = Load::new(&network.devnet, &options)?;
    let return_height = MIN_RETURN_HEIGHT.max(stop_height.saturating_add(options.missed_blocks));
    let time_limit = Duration::from_secs(options.network.timeout.into());
    let scenario = async {
        load.wait_for_warm_up().await?;
        measurement::measure_rejoin(&mut network, &options, &load, stop_height..return_height).await
    };
    let figures = tokio::select! {
        result = timeout(time_limit, scenario) => result.with_context(|| format!("{REJOINING_VALIDATOR} did not rejoin within {time_limit:?}"))??,
        Err(error) = load.submit_batches() => return Err(error),
    };

    network.client = network.devnet.create_validator_client(REJOINING_VALIDATOR)?;
    let mut violations = Violations::default();
    violations.check_batch(&network, number, &expected_rows).await?;
    load.check_batches(&network, &mut violations).await?;
    Ok(BenchReport { violations, elapsed_s, figures })
}

async fn compute_expected_rows(list: JobList) -> Result<Vec<ReportRow>> {
    let execute = move || execute_jobs(&list, Engine::default(), || ());
    Ok(tokio::task::spawn_blocking(execute).await??.rows)
}
