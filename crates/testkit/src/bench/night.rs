//! The main job: settle a batch, and compare the time with the compute floor.

use super::results::{StorageFigures, measure_storage};
use super::{
    BenchNetwork, BenchReport, Distribution, HeightClock, JobOptions, NetworkOptions, RoleUsage,
    Violations,
};
use crate::devnet::{DevnetOptions, NodeRole, Scenario, Signal};
use crate::reference::{ReferenceRun, execute_jobs};
use anyhow::{Context, Result};
use gerdt_engine::Engine;
use gerdt_formats::JobList;
use gerdt_types::{Batch, BatchNumber, Height, Job, tables::Batches};
use std::{collections::BTreeMap, path::PathBuf};
use tracing::info;

const FLOOR_SAMPLE_COUNT: usize = 500;

/// The options of `bench night`.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_group("Scenario", |group| group.conflicts_with("network")))]
pub struct NightOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    #[command(flatten)]
    pub jobs: JobOptions,
    /// One-core executor processes to start
    #[arg(long, value_name = "N", default_value_t = 4, conflicts_with = "network")]
    pub executors: usize,
    /// One-core watcher processes to start [default: as many as executors]
    #[arg(long, value_name = "N", conflicts_with = "network")]
    pub watchers: Option<usize>,
    #[command(flatten)]
    pub scenario: Scenario,
    /// Kill this many validators once a quarter of the jobs are settled
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "network")]
    pub killed_validators: usize,
    /// Take the right outcomes from this output of `batch run-local --json`, and estimate the
    /// floor from a sample of the jobs
    #[arg(long, value_name = "FILE")]
    pub expected: Option<PathBuf>,
    /// The cores of the workers' machines, for the floor, if several workers share a core
    #[arg(long, value_name = "N", requires = "network")]
    pub worker_cores: Option<std::num::NonZeroUsize>,
}

/// What `bench night` measures.
#[derive(Debug, serde::Serialize)]
pub struct NightFigures {
    /// 2 x `work_cpu_s` / `worker_core_count`: one execution and one check of every job.
    pub floor_s: f64,
    /// W of the longest job at the chain's nominal block interval.
    pub window_s: f64,
    pub validator_count: usize,
    pub worker_core_count: usize,
    pub job_count: usize,
    pub disputed_job_count: usize,
    pub total_steps: u64,
    /// The CPU time of one local execution of every job.
    pub work_cpu_s: f64,
    pub submission_s: f64,
    pub block_interval_s: f64,
    pub max_block_gap_s: f64,
    /// The time that jobs spent in each phase.
    pub phases_s: BTreeMap<&'static str, Distribution>,
    pub storage: StorageFigures,
    pub usage: BTreeMap<NodeRole, RoleUsage>,
}

/// Settles the jobs of `options` and checks every outcome against local execution.
pub async fn run_night(options: NightOptions) -> Result<BenchReport<NightFigures>> {
    let list = options.jobs.load_jobs(options.network.seed)?;
    let (local_list, expected_path) = (list.clone(), options.expected.clone());
    let reference =
        tokio::task::spawn_blocking(move || create_reference(local_list, expected_path)).await??;
    let shape = options.scenario.configure_options(DevnetOptions {
        validator_count: options.network.validators,
        executor_count: options.executors,
        watcher_count: options.watchers.unwrap_or(options.executors),
        ..DevnetOptions::default()
    })?;
    let network = BenchNetwork::start(&options.network, shape, |devnet| {
        options.scenario.configure_nodes(devnet)
    })
    .await?;
    let worker_core_count = match options.worker_cores {
        Some(core_count) => core_count.get(),
        None => network.count_worker_cores().await?,
    };

    let clock = HeightClock::start(network.devnet.create_client()?);
    let number = network.submit_jobs(list).await?;
    let submission_s = clock.get_elapsed_s();
    let expects_exit = options.network.network.is_some() || options.killed_validators > 0;
    tokio::select! {
        result = network.wait_for_batch(number) => result?,
        Err(error) = kill_validators_at_peak(&network, number, options.killed_validators) => return Err(error),
        error = network.devnet.wait_for_node_exit(), if !expects_exit => return Err(error),
    }
    let (elapsed_s, usage) = (clock.get_elapsed_s(), network.read_resource_usage());

    let mut violations = Violations::default();
    violations.check_batch(&network, number, &reference.rows).await?;
    // Stuck jobs have used up the timeout already.
    let timeout_s = if violations.stuck_jobs == 0 { options.network.timeout } else { 0 };
    let storage =
        measure_storage(&network, number, &clock, std::time::Duration::from_secs(timeout_s.into()))
            .await?;
    let (specs, jobs): (Vec<_>, Vec<_>) =
        network.client.fetch_jobs(number).await?.value.into_iter().unzip();
    let genesis = network.client.get_genesis();
    let window_blocks =
        specs.iter().map(|spec| genesis.compute_job_terms(spec).window_blocks).max();
    let work_cpu_s = reference.cpu_time.as_secs_f64();
    let figures = NightFigures {
        floor_s: 2.0 * work_cpu_s / worker_core_count as f64,
        window_s: (window_blocks.unwrap_or(0) * genesis.parameters.block_interval_ms) as f64
            / 1000.0,
        validator_count: genesis.validators.0.len(),
        worker_core_count,
        job_count: jobs.len(),
        disputed_job_count: jobs.iter().filter(|job| job.first_challenge_height.is_some()).count(),
        total_steps: reference.rows.iter().filter_map(|row| row.step_count).sum(),
        work_cpu_s,
        submission_s,
        block_interval_s: clock.get_block_interval_s(),
        max_block_gap_s: clock.get_max_gap_s(),
        phases_s: measure_phases(&jobs, &clock),
        storage,
        usage,
    };
    Ok(BenchReport { violations, elapsed_s, figures })
}

/// Executes every job, or with `expected_path` only a sample that is stratified by length.
fn create_reference(mut list: JobList, expected_path: Option<PathBuf>) -> Result<ReferenceRun> {
    let Some(path) = expected_path else {
        info!("executing {} jobs locally", list.jobs.len());
        return execute_jobs(&list, Engine::default(), || ());
    };
    let read_rows = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    let rows = read_rows().with_context(|| path.display().to_string())?;
    let sum_steps =
        |list: &JobList| list.jobs.iter().map(|job| job.expected_steps as f64).sum::<f64>();
    let (total_steps, stride) = (sum_steps(&list), list.jobs.len().div_ceil(FLOOR_SAMPLE_COUNT));
    list.jobs.sort_by_key(|job| (job.program, job.expected_steps));
    list.jobs = list.jobs.into_iter().skip(stride / 2).step_by(stride).collect();
    let sample_time = execute_jobs(&list, Engine::default(), || ())?.cpu_time;
    Ok(ReferenceRun { rows, cpu_time: sample_time.mul_f64(total_steps / sum_steps(&list)) })
}

/// Kills the last `count` validators, which are not the scenario's censors.
async fn kill_validators_at_peak(
    network: &BenchNetwork,
    number: BatchNumber,
    count: usize,
) -> Result<()> {
    let validators: Vec<_> = network.devnet.list_nodes(NodeRole::Validator).collect();
    let mut watch = network.client.watch_rows::<Batches>(&number);
    let is_at_peak = |(_, batch): &(_, Batch)| batch.settled_count >= batch.spec.job_count / 4;
    while count > 0 && !watch.wait_for_update().await?.value.iter().any(is_at_peak) {}
    for node in validators.iter().rev().take(count) {
        node.send_signal(Signal::KILL);
    }
    Ok(())
}

/// Returns the distribution of each phase over the jobs that went through it.
pub fn measure_phases(jobs: &[Job], clock: &HeightClock) -> BTreeMap<&'static str, Distribution> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for (phase, heights) in jobs.iter().flat_map(list_phases) {
        samples
            .entry(phase)
            .or_default()
            .extend(heights.map(|(start, end)| clock.get_duration_s(start, end)));
    }
    samples
        .into_iter()
        .filter_map(|(phase, samples)| Some((phase, Distribution::from_samples(samples)?)))
        .collect()
}

/// Returns the start and end height of each phase. `window` is the part of W that nothing overlaps.
fn list_phases(job: &Job) -> [(&'static str, Option<(Height, Height)>); 6] {
    let added_height = Some(job.added_height);
    let lease_height = job.lease.map(|lease| lease.start_height);
    let final_height = job.settlement.as_ref().map(|settlement| settlement.height);
    [
        ("queue", added_height.zip(lease_height)),
        ("execution", lease_height.zip(job.first_claim_height)),
        ("check", job.first_claim_height.zip(job.checked_height)),
        ("dispute", job.first_challenge_height.zip(job.last_elimination_height)),
        ("window", job.checked_height.max(job.last_elimination_height).zip(final_height)),
        ("total", added_height.zip(final_height)),
    ]
}
