//! The main job: settle a batch, and compare the time with the compute floor.

use super::catastrophe::wait_for_creation;
use super::owner::PaidBatch;
use super::phases::{measure_phases, write_timeline};
use super::reference::ReferenceOptions;
use super::results::{StorageFigures, measure_storage};
use super::workers::{WorkerTotals, count_single_party_jobs};
use super::{
    BenchNetwork, BenchReport, Distribution, HeightClock, JobOptions, NetworkOptions, RoleUsage,
    Violations,
};
use crate::adversary::Scenario;
use anyhow::Result;
use futures::future::try_join_all;
use gerdt_devnet::{DevnetOptions, NodeRole, Signal};
use gerdt_jobs_file::JobList;
use gerdt_reference::ReferenceRun;
use gerdt_types::{
    Amount, Batch, JobSpec, Parameters, ProgramRates,
    tables::{Batches, ProgramCaps},
};
use std::{collections::BTreeMap, num::NonZeroUsize, path::PathBuf, time::Duration};
use tracing::info;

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
    #[command(flatten)]
    pub reference: ReferenceOptions,
    /// The cores of the workers' machines, for the floor, if several workers share a core
    #[arg(long, value_name = "N", requires = "network")]
    pub worker_cores: Option<NonZeroUsize>,
    /// Submit the jobs as this many batches
    #[arg(long, value_name = "N", default_value = "1")]
    pub bursts: NonZeroUsize,
    /// The time between the starts of two bursts
    #[arg(long, value_name = "SECONDS", default_value_t = 30, requires = "bursts")]
    pub burst_interval: u32,
    /// Settle the jobs this many times in a row, and report the slowest night in full
    #[arg(long, value_name = "N", default_value = "1", conflicts_with = "killed_validators")]
    pub nights: NonZeroUsize,
    /// Write the last night's job counts by stage and second to this CSV file
    #[arg(long, value_name = "FILE")]
    pub timeline: Option<PathBuf>,
}

/// What `bench night` measures.
#[derive(Debug, serde::Serialize)]
pub struct SeriesFigures {
    /// The first night that broke a promise, or else the slowest.
    #[serde(flatten)]
    pub worst_night: NightFigures,
    /// Empty if there was only one night.
    pub nights: Vec<NightSummary>,
}

/// One night of a series.
#[derive(Debug, serde::Serialize)]
pub struct NightSummary {
    pub elapsed_s: f64,
    pub validator_usage: Option<RoleUsage>,
}

/// The measurements of one night.
#[derive(Debug, serde::Serialize)]
pub struct NightFigures {
    /// 2 x `work_cpu_s` / `worker_core_count`: one execution and one check of every job.
    pub floor_s: f64,
    /// `elapsed_s` over `floor_s`.
    pub floor_ratio: f64,
    /// `floor_s` and one base window, which follows the last claim.
    pub limit_s: f64,
    /// `elapsed_s` over `limit_s`.
    pub limit_ratio: f64,
    /// The time to the last final payout. `elapsed_s` adds the export.
    pub settled_s: f64,
    /// The jobs that only the verifier or only an executor executed.
    pub single_party_job_count: usize,
    #[serde(flatten)]
    pub workers: WorkerTotals,
    pub watch_cores: u64,
    /// W of the longest job at its cap, and at the chain's nominal block interval.
    pub window_s: f64,
    pub validator_count: usize,
    pub worker_core_count: usize,
    pub job_count: usize,
    pub disputed_job_count: usize,
    pub total_steps: u64,
    /// The CPU time of one execution of every job: `--work-cpu`, or else measured on this machine.
    pub work_cpu_s: f64,
    /// The longest time that the submission of a batch took.
    pub submission_s: f64,
    pub block_interval_s: f64,
    pub max_block_gap_s: f64,
    /// The time that jobs spent in each phase.
    pub phases_s: BTreeMap<&'static str, Distribution>,
    pub storage: StorageFigures,
    pub usage: BTreeMap<NodeRole, RoleUsage>,
}

/// Settles the jobs of `options` and checks every outcome against local execution.
pub async fn run_night(options: NightOptions) -> Result<BenchReport<SeriesFigures>> {
    let list = options.jobs.load_jobs(options.network.seed)?;
    let reference = options.reference.create_run(&list, usize::MAX).await?;
    let shape = DevnetOptions {
        executor_count: options.executors,
        watcher_count: options.watchers.unwrap_or(options.executors),
        ..DevnetOptions::default()
    };
    let network =
        BenchNetwork::start_scenario(&options.network, shape, &options.scenario, &list).await?;
    options.reference.warn_of_remote_workers(&network);
    let mut reports = Vec::new();
    while reports.len() < options.nights.get() && !reports.last().is_some_and(has_violations) {
        reports.push(settle_night(&network, &options, &list, &reference).await?);
    }
    let nights = (reports.iter().filter(|_| options.nights.get() > 1))
        .map(|report| NightSummary {
            elapsed_s: report.elapsed_s,
            validator_usage: report.figures.usage.get(&NodeRole::Validator).copied(),
        })
        .collect();
    let BenchReport { violations, elapsed_s, figures } = (reports.into_iter())
        .max_by_key(|report| (has_violations(report), Duration::from_secs_f64(report.elapsed_s)))
        .expect("there is at least one night");
    Ok(BenchReport {
        violations,
        elapsed_s,
        figures: SeriesFigures { worst_night: figures, nights },
    })
}

fn has_violations(report: &BenchReport<NightFigures>) -> bool {
    report.violations != Violations::default()
}

async fn settle_night(
    network: &BenchNetwork,
    options: &NightOptions,
    list: &JobList,
    reference: &ReferenceRun,
) -> Result<BenchReport<NightFigures>> {
    let worker_core_count = match options.worker_cores {
        Some(core_count) => core_count.get(),
        None => network.count_worker_cores().await?,
    };
    // An owner's job is paid once, so each night's jobs get their own beneficiaries.
    let tag = format!("-{:08x}", rand::random::<u32>());
    let (mut list, mut expected_rows) = (list.clone(), reference.rows.clone());
    list.jobs.iter_mut().for_each(|job| job.beneficiary += &tag);
    expected_rows.iter_mut().for_each(|row| row.beneficiary += &tag);
    let initial_totals = WorkerTotals::fetch(network).await?;
    let burst_size = list.jobs.len().div_ceil(options.bursts.get());
    let clock = HeightClock::start(network.devnet.create_client()?);
    let bursts = list.jobs.chunks(burst_size).zip(0..).map(|(jobs, index)| {
        let burst = JobList { jobs: jobs.to_vec(), programs: list.programs.clone() };
        settle_burst(network, options, burst, index, &clock)
    });
    let expects_exit = options.network.network.is_some() || options.killed_validators > 0;
    let (batches, submission_times_s): (Vec<_>, Vec<_>) = tokio::select! {
        result = try_join_all(bursts) => result?.into_iter().unzip(),
        error = network.devnet.wait_for_node_exit(), if !expects_exit => return Err(error),
    };
    let settled_s = batches.iter().map(|batch| batch.settled_s).fold(0.0, f64::max);
    let numbers = Vec::from_iter(batches.iter().map(|batch| batch.number));
    let (elapsed_s, block_interval_s) = (clock.get_elapsed_s(), clock.get_block_interval_s());
    info!("the night took {elapsed_s:.1} s");

    let (mut violations, mut jobs) = (Violations::default(), Vec::new());
    for (batch, expected_rows) in batches.iter().zip(expected_rows.chunks(burst_size)) {
        let (number, path) = (batch.number, batch.payment_path.as_deref());
        violations.check_batch(network, number, expected_rows).await?;
        violations.check_payment_file(path, expected_rows)?;
        jobs.extend(network.client.fetch_jobs(number).await?.value.into_iter().map(|row| row.1));
    }
    if let Some(path) = &options.timeline {
        write_timeline(path, &jobs, &clock)?;
    }
    let storage = measure_storage(network, &numbers, &clock, &violations).await?;
    let genesis = network.client.get_genesis();
    let workers = WorkerTotals::fetch(network).await?.subtract(initial_totals);
    violations.has_honest_fines = workers.honest_fines > Amount::ZERO;
    violations.check_results(&storage.counts);
    let single_party_counts =
        numbers.iter().map(|&number| count_single_party_jobs(network, number));
    let single_party_job_count = try_join_all(single_party_counts).await?.iter().sum();
    let caps = BTreeMap::from_iter(network.client.scan_rows::<ProgramCaps>(&()).await?.value);
    let compute_window_blocks = |spec: &JobSpec| {
        let cap = caps.get(&spec.program).copied();
        genesis
            .parameters
            .compute_job_terms(1, spec, ProgramRates { declared: cap, cap })
            .window_blocks
    };
    let window_blocks = list.jobs.iter().map(compute_window_blocks).max();
    let work_cpu_s = reference.cpu_time.as_secs_f64();
    let floor_s = 2.0 * work_cpu_s / worker_core_count as f64;
    let Parameters { base_window_blocks, block_interval_ms, .. } = genesis.parameters;
    let limit_s = floor_s + (base_window_blocks * block_interval_ms) as f64 / 1000.0;
    let figures = NightFigures {
        floor_s,
        floor_ratio: elapsed_s / floor_s,
        limit_s,
        limit_ratio: elapsed_s / limit_s,
        settled_s,
        single_party_job_count,
        workers,
        watch_cores: genesis.parameters.watch_cores,
        window_s: (window_blocks.unwrap_or(0) * block_interval_ms) as f64 / 1000.0,
        validator_count: genesis.validators.0.len(),
        worker_core_count,
        job_count: jobs.len(),
        disputed_job_count: jobs.iter().filter(|job| job.first_challenge_height.is_some()).count(),
        total_steps: reference.rows.iter().filter_map(|row| row.step_count).sum(),
        work_cpu_s,
        submission_s: submission_times_s.into_iter().fold(0.0, f64::max),
        block_interval_s,
        max_block_gap_s: clock.get_max_gap_s(),
        phases_s: measure_phases(&jobs, &clock),
        storage,
        usage: network.read_resource_usage(),
    };
    Ok(BenchReport { violations, elapsed_s, figures })
}

/// Settles and pays burst `index` from its time on. Returns its batch and submission time.
async fn settle_burst(
    network: &BenchNetwork,
    options: &NightOptions,
    burst: JobList,
    index: u32,
    clock: &HeightClock,
) -> Result<(PaidBatch, f64)> {
    tokio::time::sleep(Duration::from_secs(options.burst_interval.into()) * index).await;
    let start_s = clock.get_elapsed_s();
    let request = network.create_new_request(burst)?;
    let name = request.name.clone();
    tokio::select! {
        result = network.settle_request(&network.submitter, request, clock) => {
            let batch = result?;
            let submission_s = batch.submitted_s - start_s;
            Ok((batch, submission_s))
        }
        Err(error) = kill_validators_at_peak(network, &name, options.killed_validators) => Err(error),
    }
}

/// Kills the last `count` validators, which are not the scenario's censors.
async fn kill_validators_at_peak(network: &BenchNetwork, name: &str, count: usize) -> Result<()> {
    if count == 0 {
        return Ok(());
    }
    let number = wait_for_creation(&network.client, network.submitter.get_account(), name).await;
    let validators: Vec<_> = network.devnet.list_nodes(NodeRole::Validator).collect();
    let mut watch = network.client.watch_rows::<Batches>(&number);
    let is_at_peak = |(_, batch): &(_, Batch)| batch.settled_count >= batch.spec.job_count / 4;
    while !watch.wait_for_update().await?.value.iter().any(is_at_peak) {}
    for node in validators.iter().rev().take(count) {
        node.send_signal(Signal::KILL);
    }
    Ok(())
}
