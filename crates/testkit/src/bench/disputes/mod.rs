//! Sybils challenge right claims while ordinary jobs flow. In a flood all challenge one long job;
//! in a storm each dispute has its own job.

mod attack;
mod options;
mod ordinary;

pub use options::{AttackOptions, FloodOptions, StormOptions};
pub use ordinary::OrdinaryFigures;

use super::{
    BenchNetwork, BenchReport, Distribution, HeightClock, RoleUsage, Violations,
    reference::create_reference,
};
use crate::adversary::set_censors;
use anyhow::{Result, ensure};
use attack::Attack;
use gerdt_client::{Client, ClientOptions};
use gerdt_devnet::{Devnet, DevnetOptions, NodeRole};
use gerdt_jobs_file::JobList;
use gerdt_types::{BatchNumber, Evidence, Job, Parameters, tables::Claims};
use ordinary::OrdinaryJobs;
use std::{cell::Cell, collections::BTreeMap};
use tracing::info;

/// What `bench flood` and `bench storm` measure.
#[derive(Debug, serde::Serialize)]
pub struct DisputeFigures {
    /// From the sending of the challenges to the last elimination.
    pub resolution_s: f64,
    /// From the same time to each job's last elimination.
    pub dispute_end_s: Option<Distribution>,
    /// The part of `resolution_s` until the last challenge was on the ledger.
    pub challenges_s: f64,
    /// By how much `ordinary_attacked.final_s` exceeds the median of `ordinary_calm.final_s`.
    pub ordinary_delay_s: Option<Distribution>,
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
    /// The jobs that were settled before the first challenge was sent.
    pub ordinary_calm: OrdinaryFigures,
    /// The jobs that arrived during `resolution_s`.
    pub ordinary_attacked: OrdinaryFigures,
    pub block_interval_s: f64,
    /// The same during `resolution_s`.
    pub attacked_block_interval_s: f64,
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
    let clock = HeightClock::start(network.devnet.create_client()?);
    let (rate, seed) = (options.ordinary_rate.get(), options.network.seed);
    let mut ordinary = OrdinaryJobs::create_batch(&network, &clock, rate, seed).await?;
    let has_calm_count = |job_count| job_count == options.calm_jobs.get() as usize;
    // Without this warm-up, workers would load the programs during the calm phase.
    let (attack, _) = tokio::try_join!(
        Attack::prepare(&network, options, list, sybil_count),
        ordinary.run_phase(has_calm_count)
    )?;
    info!("measuring {} ordinary jobs without an attack", options.calm_jobs);
    let calm_times_s = ordinary.run_phase(has_calm_count).await?;

    info!("sending {sybil_count} challenges");
    let (start_s, initial_usage) = (clock.get_elapsed_s(), network.read_resource_usage());
    let attacked_batch = attack.batch;
    let (start_height, is_over) = (network.client.fetch_height().await?, Cell::new(false));
    let play_attack = async { attack.play_until_settled().await.inspect(|_| is_over.set(true)) };
    let (challenge_height, _) =
        tokio::try_join!(play_attack, ordinary.run_phase(|_| is_over.get()))?;
    let (elapsed_s, mut usage) = (clock.get_elapsed_s(), network.read_resource_usage());
    for (role, initial) in initial_usage {
        usage.entry(role).and_modify(|usage| usage.total_cpu_s -= initial.total_cpu_s);
    }

    let mut violations = Violations::default();
    let ordinary_jobs = ordinary.check_jobs(&mut violations).await?;
    violations.check_batch(&network, attacked_batch, &reference.rows).await?;
    let rows = network.client.fetch_jobs(attacked_batch).await?.value;
    let jobs = Vec::from_iter(rows.into_iter().map(|(_, job)| job));
    let last_height = jobs.iter().filter_map(|job| job.last_elimination_height).max();
    let last_height = last_height.unwrap_or(network.client.get_height());
    let end_s = clock.get_time_s(last_height);
    let ordinary_calm = OrdinaryFigures::measure(&ordinary_jobs, calm_times_s, &clock);
    let ordinary_attacked = OrdinaryFigures::measure(&ordinary_jobs, start_s..end_s, &clock);
    let figures = DisputeFigures {
        resolution_s: end_s - start_s,
        dispute_end_s: Distribution::from_samples(
            (jobs.iter().filter_map(|job| job.last_elimination_height))
                .map(|height| clock.get_time_s(height) - start_s),
        ),
        challenges_s: clock.get_time_s(challenge_height) - start_s,
        ordinary_delay_s: ordinary_attacked.compute_delay_s(&ordinary_calm),
        inclusion_p99_s: ordinary_attacked.inclusion_s.map(|times| times.p99),
        validator_count: network.client.get_validators().0.len(),
        sybil_count,
        eliminated_claim_count: jobs.iter().map(|job| job.eliminated_claim_count).sum(),
        step_elimination_count: count_step_eliminations(&network, attacked_batch).await?,
        peak_disputed_job_count: count_peak_disputes(&jobs),
        work_cpu_s: reference.cpu_time.as_secs_f64(),
        replays: fetch_replay_counters(&network.devnet).await?,
        ordinary_calm,
        ordinary_attacked,
        block_interval_s: clock.get_block_interval_s(),
        attacked_block_interval_s: (end_s - start_s)
            / last_height.saturating_sub(start_height).max(1) as f64,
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
    BenchNetwork::start(&options.network, shape, |devnet| set_censors(devnet, options.censors))
        .await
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
/// answer, whose number is `reporting_validators`. They are unproven, so they only explain a result.
pub async fn fetch_replay_counters(devnet: &Devnet) -> Result<BTreeMap<String, u64>> {
    let genesis = devnet.create_client()?.get_genesis().clone();
    let requests = genesis.validators.0.iter().map(async |validator| {
        let options = ClientOptions {
            validator_urls: vec![validator.rpc_url.clone()],
            ..ClientOptions::from_genesis()
        };
        anyhow::Ok(Client::new(genesis.clone(), options)?.fetch_node_status().await?)
    });
    let statuses = futures::future::join_all(requests).await;
    let reporting_count = statuses.iter().flatten().count() as u64;
    let mut totals = BTreeMap::from([("reporting_validators".to_owned(), reporting_count)]);
    for (name, value) in
        statuses.iter().flatten().flat_map(|status| status.get_states().replay_counters)
    {
        *totals.entry(name).or_default() += value;
    }
    Ok(totals)
}
