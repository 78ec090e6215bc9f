//! A catastrophe night: owners of very uneven size arrive one after another, while executors lie
//! and hoard, validators censor, workers are preempted and a region is lost.

mod faults;
mod floor;
mod night;
mod owners;

use super::reference::ReferenceOptions;
use super::{BenchNetwork, BenchReport, JobOptions, NetworkOptions, RoleUsage};
use crate::adversary::Scenario;
use anyhow::{Result, ensure};
use faults::{FaultOptions, FaultSchedule};
use gerdt_client::Client;
use gerdt_devnet::{Devnet, DevnetOptions, NodeRole};
use gerdt_types::AccountId;
use night::{Night, NightFigures};
use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

const BATCH_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The steps of a past night's jobs, which leave the same rows as long ones.
const PAST_JOB_STEPS: u64 = 10_000;

/// The options of `bench catastrophe`.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_group("Scenario", |group| group.conflicts_with("network")))]
pub struct CatastropheOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    #[command(flatten)]
    pub jobs: JobOptions,
    /// Divide the jobs among this many owners, of which the largest has 60%
    #[arg(long, value_name = "N", default_value = "20")]
    pub owners: NonZeroUsize,
    /// Executor processes to start, hostile ones included. As many watchers as honest executors start too
    #[arg(long, value_name = "N", default_value_t = 4, conflicts_with = "network")]
    pub executors: usize,
    /// The jobs that each executor and watcher executes at a time. The floor counts each as a core
    #[arg(long, value_name = "N", default_value = "1", conflicts_with = "network")]
    pub worker_threads: NonZeroUsize,
    #[command(flatten)]
    pub scenario: Scenario,
    #[command(flatten)]
    pub faults: FaultOptions,
    #[command(flatten)]
    pub reference: ReferenceOptions,
    /// First age the ledger: the same owners settle and pay this many nights of tiny jobs
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub past_nights: u32,
    /// The jobs of each past night
    #[arg(long, value_name = "N", default_value_t = 40_000, requires = "past_nights")]
    pub past_job_count: u32,
    /// Write the job counts by stage and second to this CSV file
    #[arg(long, value_name = "FILE")]
    pub timeline: Option<PathBuf>,
}

/// The options of `bench catastrophe-faults`.
#[derive(Clone, Debug, clap::Args)]
pub struct InjectorOptions {
    /// This machine's copy of the devnet
    #[arg(long, value_name = "DIR")]
    pub network: PathBuf,
    /// The name of this machine in `devnet create`
    #[arg(long)]
    pub host: String,
    /// The benchmark's seed. The other options must equal the benchmark's too
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[command(flatten)]
    pub faults: FaultOptions,
}

/// What `bench catastrophe` measures.
#[derive(Debug, serde::Serialize)]
pub struct CatastropheFigures {
    #[serde(flatten)]
    pub night: NightFigures,
    pub past_nights: Vec<PastNight>,
}

/// One night that aged the ledger.
#[derive(Debug, serde::Serialize)]
pub struct PastNight {
    pub elapsed_s: f64,
    /// The export of the largest owner.
    pub export_s: f64,
    pub validator_usage: Option<RoleUsage>,
}

/// Settles the catastrophe of `options`, and checks every payment file against local execution.
pub async fn run_catastrophe(
    options: CatastropheOptions,
) -> Result<BenchReport<CatastropheFigures>> {
    let seed = options.network.seed;
    let list = options.jobs.load_jobs(seed)?;
    let honest_count = options.executors.saturating_sub(options.scenario.count_hostile_executors());
    let thread_count = match options.network.network {
        Some(_) => usize::MAX,
        None => 2 * honest_count * options.worker_threads.get(),
    };
    let reference = options.reference.create_run(&list, thread_count).await?;
    let shape = DevnetOptions {
        executor_count: options.executors,
        watcher_count: honest_count,
        worker_thread_count: options.worker_threads,
        ..DevnetOptions::default()
    };
    let network =
        BenchNetwork::start_scenario(&options.network, shape, &options.scenario, &list).await?;
    options.reference.warn_of_remote_workers(&network);
    let schedule = FaultSchedule::new(options.faults, seed, &network.devnet.get_manifest().nodes)?;
    let name = format_batch_name(seed);
    ensure!(
        network.client.find_batch(network.submitter.get_account(), &name).await.is_err(),
        "this network has had the catastrophe of --seed {seed}; choose another"
    );
    let past_nights = settle_past_nights(&network, &options).await?;
    let night = Night {
        network: &network,
        name,
        seed,
        owner_count: options.owners.get(),
        list: &list,
        reference: &reference,
        schedule: &schedule,
        timeline: options.timeline.as_deref(),
    };
    let BenchReport { violations, elapsed_s, figures } = night.settle_batches().await?;
    let figures = CatastropheFigures { night: figures, past_nights };
    Ok(BenchReport { violations, elapsed_s, figures })
}

async fn settle_past_nights(
    network: &BenchNetwork,
    options: &CatastropheOptions,
) -> Result<Vec<PastNight>> {
    let mut summaries = Vec::new();
    if options.past_nights == 0 {
        return Ok(summaries);
    }
    let jobs = JobOptions {
        jobs: None,
        job_count: options.past_job_count,
        min_steps: PAST_JOB_STEPS,
        max_steps: PAST_JOB_STEPS,
        result_bytes: 0,
    };
    let seed = options.network.seed;
    let list = jobs.load_jobs(seed)?;
    let reference = ReferenceOptions::default().create_run(&list, usize::MAX).await?;
    let no_faults = FaultOptions { preemption_interval: 0, lose_region_at: None, ..options.faults };
    let schedule = FaultSchedule::new(no_faults, seed, &network.devnet.get_manifest().nodes)?;
    for index in 1..=options.past_nights {
        let night = Night {
            network,
            name: format!("past-{:08x}", rand::random::<u32>()),
            seed,
            owner_count: options.owners.get(),
            list: &list,
            reference: &reference,
            schedule: &schedule,
            timeline: None,
        };
        let BenchReport { violations, elapsed_s, figures } = night.settle_batches().await?;
        tracing::info!("past night {index} of {} took {elapsed_s:.1} s", options.past_nights);
        violations.ensure_none()?;
        summaries.push(PastNight {
            elapsed_s,
            export_s: figures.owners[0].export_s,
            validator_usage: figures.usage.get(&NodeRole::Validator).copied(),
        });
    }
    Ok(summaries)
}

/// Injects one machine's faults, from the start of the night until it is interrupted.
pub async fn run_injector(options: InjectorOptions) -> Result<()> {
    let mut devnet = Devnet::open(&std::env::current_exe()?, &options.network)?.detach();
    let (host, nodes) = (&options.host, &devnet.get_manifest().nodes);
    ensure!(
        nodes.iter().any(|node| node.host == *host),
        "the devnet has no node on --host {host:?}"
    );
    let schedule = FaultSchedule::new(options.faults, options.seed, nodes)?;
    let (client, owner) = (devnet.create_client()?, devnet.load_submitter()?.get_account());
    wait_for_creation(&client, owner, &format_batch_name(options.seed)).await;
    match schedule.inject_faults(&mut devnet, host).await? {}
}

fn format_batch_name(seed: u64) -> String {
    format!("catastrophe-{seed}")
}

/// Waits through any outage until `owner` has the batch `name`.
pub(super) async fn wait_for_creation(
    client: &Client,
    owner: AccountId,
    name: &str,
) -> gerdt_types::BatchNumber {
    loop {
        if let Ok(number) = client.find_batch(owner, name).await {
            return number;
        }
        tokio::time::sleep(BATCH_POLL_INTERVAL).await;
    }
}
