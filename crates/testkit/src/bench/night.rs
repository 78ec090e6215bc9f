//! The main job: settle a batch, and compare the time with the compute floor.

use super::results::{StorageFigures, measure_storage};
use super::{
    BenchNetwork, BenchReport, Distribution, HeightClock, JobOptions, NetworkOptions, RoleUsage,
    Violations,
};
use crate::devnet::{DevnetOptions, NodeRole};
use crate::reference::execute_jobs;
use anyhow::Result;
use gerdt_engine::Engine;
use gerdt_types::{Height, Job};
use std::collections::BTreeMap;
use tracing::info;

/// The options of `bench night`.
#[derive(Clone, Debug, clap::Args)]
pub struct NightOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    #[command(flatten)]
    pub jobs: JobOptions,
    /// One-core executor processes to start
    #[arg(long, value_name = "N", default_value_t = 4, conflicts_with = "network")]
    pub executors: usize,
    /// Executors, among --executors, that lie on every job
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "network")]
    pub lying_executors: usize,
    /// One-core watcher processes to start [default: as many as executors]
    #[arg(long, value_name = "N", conflicts_with = "network")]
    pub watchers: Option<usize>,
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
    info!("executing {} jobs locally", list.jobs.len());
    let local_list = list.clone();
    let reference =
        tokio::task::spawn_blocking(move || execute_jobs(&local_list, Engine::default(), || ()))
            .await??;
    let shape = DevnetOptions {
        executor_count: options.executors,
        lying_executor_count: options.lying_executors,
        watcher_count: options.watchers.unwrap_or(options.executors),
        ..DevnetOptions::default()
    };
    let network = BenchNetwork::start(&options.network, shape, |_| Ok(())).await?;
    let worker_core_count = network.count_worker_cores().await?;

    let clock = HeightClock::start(network.devnet.create_client()?);
    let number = network.submit_jobs(list).await?;
    let submission_s = clock.get_elapsed_s();
    tokio::select! {
        result = network.wait_for_batch(number) => result?,
        error = network.devnet.wait_for_node_exit(), if options.network.network.is_none() => return Err(error),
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
