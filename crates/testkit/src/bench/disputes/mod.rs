//! Sybils challenge right claims while ordinary jobs flow. In a flood all challenge one long job;
//! in a storm each dispute has its own job.

mod attack;
mod options;
mod ordinary;

pub use options::{AttackOptions, FloodOptions, StormOptions};
pub use ordinary::OrdinaryFigures;

use super::{
    BenchNetwork, BenchReport, HeightClock, RoleUsage, Violations, night::create_reference,
};
use crate::devnet::{Devnet, DevnetOptions, NodeRole};
use anyhow::{Result, ensure};
use attack::Attack;
use gerdt_client::{Client, ClientOptions};
use gerdt_formats::JobList;
use gerdt_types::{BatchNumber, Evidence, Job, Parameters, tables::Claims};
use ordinary::OrdinaryJobs;
use std::collections::BTreeMap;
use tracing::info;

const CALM_BATCH_COUNT: usize = 3;

/// What `bench flood` and `bench storm` measure.
#[derive(Debug, serde::Serialize)]
pub struct DisputeFigures {
    /// From the sending of the challenges to the last elimination.
    pub resolution_s: f64,
    /// `ordinary_attacked.inclusion_s.p99`.
    pub inclusion_p99_s: Option<f64>,
    pub validator_count: usize,
    pub sybil_count: u32,
    pub eliminated_claim_count: u32,
    /// Claims that lost at one instruction (D3). The others lost to a replay (D5, D6).
    pub step_elimination_count: usize,
    /// The most jobs that were disputed at one height.
    pub peak_disputed_job_count: i64,
    /// The CPU time of one local execution of every attacked job.
    pub work_cpu_s: f64,
    /// The validators' own counters of replays and start states, summed.
    pub replays: BTreeMap<String, u64>,
    pub ordinary_calm: OrdinaryFigures,
    pub ordinary_attacked: OrdinaryFigures,
    pub block_interval_s: f64,
    pub max_block_gap_s: f64,
    /// CPU time since the challenges were sent, and peak memory.
    pub usage: BTreeMap<NodeRole, RoleUsage>,
}

/// Lets many sybils challenge one claim of a one-core executor.
pub async fn run_flood(options: FloodOptions) -> Result<BenchReport<DisputeFigures>> {
    run_attack(&options.attack, options.load_jobs()?, options.sybils.get(), options.executors).await
}

/// Opens many disputes at once, each on its own job.
pub async fn run_storm(options: StormOptions) -> Result<BenchReport<DisputeFigures>> {
    run_attack(&options.attack, options.load_jobs()?, options.sybils.get(), options.executors).await
}

async fn run_attack(
    options: &AttackOptions,
    list: JobList,
    sybil_count: u32,
    executor_count: usize,
) -> Result<BenchReport<DisputeFigures>> {
    let (local_list, expected_path) = (list.clone(), options.expected.clone());
    let reference =
        tokio::task::spawn_blocking(move || create_reference(local_list, expected_path)).await??;
    let network = start_network(options, executor_count).await?;
    let ordinary = OrdinaryJobs::generate(&network, options.network.seed)?;

    let clock = HeightClock::start(network.devnet.create_client()?);
    let attack = Attack::prepare(&network, options, list, sybil_count).await?;

    let calm_batches =
        ordinary.submit_batches(|batch_count| batch_count == CALM_BATCH_COUNT).await?;
    let mut violations = Violations::default();
    let ordinary_calm = ordinary.check_batches(&calm_batches, &clock, &mut violations).await?;

    info!("sending {sybil_count} challenges");
    let (start_s, initial_usage) = (clock.get_elapsed_s(), network.read_resource_usage());
    let is_over = std::cell::Cell::new(false);
    let play_attack = async { attack.play_until_settled().await.map(|()| is_over.set(true)) };
    let ((), attacked_batches) =
        tokio::try_join!(play_attack, ordinary.submit_batches(|_| is_over.get()))?;
    let ordinary_attacked =
        ordinary.check_batches(&attacked_batches, &clock, &mut violations).await?;
    let (elapsed_s, mut usage) = (clock.get_elapsed_s(), network.read_resource_usage());
    for (role, initial) in initial_usage {
        usage.entry(role).and_modify(|usage| usage.total_cpu_s -= initial.total_cpu_s);
    }

    violations.check_batch(&network, attack.batch, &reference.rows).await?;
    let rows = network.client.fetch_jobs(attack.batch).await?.value;
    let jobs = Vec::from_iter(rows.into_iter().map(|(_, job)| job));
    let last_height = jobs.iter().filter_map(|job| job.last_elimination_height).max();
    let figures = DisputeFigures {
        resolution_s: last_height.map_or(elapsed_s, |height| clock.get_time_s(height)) - start_s,
        inclusion_p99_s: ordinary_attacked.inclusion_s.map(|times| times.p99),
        validator_count: network.client.get_validators().0.len(),
        sybil_count,
        eliminated_claim_count: jobs.iter().map(|job| job.eliminated_claim_count).sum(),
        step_elimination_count: count_step_eliminations(&network, attack.batch).await?,
        peak_disputed_job_count: count_peak_disputes(&jobs),
        work_cpu_s: reference.cpu_time.as_secs_f64(),
        replays: fetch_replay_counters(&network.devnet).await?,
        ordinary_calm,
        ordinary_attacked,
        block_interval_s: clock.get_block_interval_s(),
        max_block_gap_s: clock.get_max_gap_s(),
        usage,
    };
    Ok(BenchReport { violations, elapsed_s, figures })
}

async fn start_network(options: &AttackOptions, executor_count: usize) -> Result<BenchNetwork> {
    ensure!(executor_count > 0, "--executors is 0, expected at least 1");
    let parameters = Parameters {
        dissection_arity: options.arity,
        base_game_blocks: options.game_blocks,
        ..Parameters::for_devnet()
    };
    let snapshot_cache_mib = options.snapshot_cache_mib;
    let shape = DevnetOptions {
        executor_count,
        parameters,
        snapshot_cache_mib,
        ..DevnetOptions::default()
    };
    BenchNetwork::start(&options.network, shape, |devnet| devnet.set_censors(options.censors)).await
}

async fn count_step_eliminations(network: &BenchNetwork, batch: BatchNumber) -> Result<usize> {
    let claims = network.client.scan_rows::<Claims>(&batch).await?.value;
    Ok(claims
        .iter()
        .filter(|(_, claim)| matches!(claim.eliminated_by, Some(Evidence::Step { .. })))
        .count())
}

fn count_peak_disputes(jobs: &[Job]) -> i64 {
    let starts = jobs.iter().filter_map(|job| Some((job.first_challenge_height?, 1)));
    let ends = jobs.iter().filter_map(|job| Some((job.last_elimination_height?, -1)));
    let mut changes = Vec::from_iter(starts.chain(ends));
    changes.sort_unstable();
    let counts = changes.iter().scan(0, |count, (_, change)| {
        *count += change;
        Some(*count)
    });
    counts.max().unwrap_or(0)
}

/// Sums the `name=value` counters in the status of the replay service over the validators that
/// answer. They are unproven, so they only explain a result.
pub async fn fetch_replay_counters(devnet: &Devnet) -> Result<BTreeMap<String, u64>> {
    let genesis = devnet.create_client()?.get_genesis().clone();
    let requests = genesis.validators.0.iter().map(async |validator| {
        let options = ClientOptions {
            validator_urls: vec![validator.rpc_url.clone()],
            ..ClientOptions::default()
        };
        anyhow::Ok(Client::new(genesis.clone(), options)?.fetch_node_status().await?)
    });
    let statuses = futures::future::join_all(requests).await;
    let mut totals = BTreeMap::new();
    for (name, value) in
        statuses.iter().flatten().flat_map(|status| status.get_states().replay_counters)
    {
        *totals.entry(name).or_default() += value;
    }
    Ok(totals)
}
