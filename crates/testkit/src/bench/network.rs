//! The network under a benchmark: a new devnet, or one that was started elsewhere.

use super::Distribution;
use crate::adversary::Scenario;
use anyhow::Result;
use gerdt_client::{BatchError, BatchRequest, Client, Signer, WriteError};
use gerdt_devnet::{Devnet, DevnetOptions, LOCAL_HOST, NodeRole, ResourceUsage};
use gerdt_jobs_file::JobList;
use gerdt_types::{AccountId, BatchNumber, Hash, Parameters, tables::Workers};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::{Duration, Instant},
};
use tempfile::TempDir;
use tracing::info;

pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The options that every benchmark on a network takes.
#[derive(Clone, Debug, clap::Args)]
pub struct NetworkOptions {
    /// Validator processes to start
    #[arg(long, value_name = "N", default_value_t = 4)]
    pub validators: usize,
    /// Determines generated jobs, lies and faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keep the new network's files and logs in this directory
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// Use this existing devnet, whose nodes may run on other machines, instead of a new one
    #[arg(long, value_name = "DIR", conflicts_with_all = ["dir", "validators"])]
    pub network: Option<PathBuf>,
    /// Count the jobs that are not settled after this long as stuck
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    pub timeout: u32,
}

/// A running network with a client for its submitter.
pub struct BenchNetwork {
    pub devnet: Devnet,
    pub client: Client,
    pub submitter: Signer,
    /// The accounts of the nodes that have no adversarial behaviour.
    pub honest_accounts: BTreeSet<AccountId>,
    pub timeout: Duration,
    /// Declared after `devnet`, so that it is deleted after the nodes have exited.
    temporary_directory: TempDir,
}

/// What the processes of one role on this machine have consumed.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct RoleUsage {
    pub total_cpu_s: f64,
    pub memory_mib: Distribution,
    pub peak_memory_mib: Distribution,
    pub disk_mib: Distribution,
}

impl BenchNetwork {
    /// Starts a devnet of `shape`, whose validator count `options` overrides. `configure_nodes`
    /// may set behaviours first. An existing network keeps its own shape and behaviours.
    pub async fn start(
        options: &NetworkOptions,
        shape: DevnetOptions,
        configure_nodes: impl FnOnce(&mut Devnet) -> Result<()>,
    ) -> Result<Self> {
        let binary = std::env::current_exe()?;
        let temporary_directory = TempDir::with_prefix("gerdt-")?;
        let mut devnet = match &options.network {
            Some(directory) => Devnet::open(&binary, directory)?,
            None => {
                let directory = options.dir.as_deref().unwrap_or(temporary_directory.path());
                let shape = DevnetOptions { validator_count: options.validators, ..shape };
                let mut devnet = Devnet::create(&binary, directory, &shape)?;
                configure_nodes(&mut devnet)?;
                devnet
            }
        };
        let client = devnet.start_network().await?;
        let honest_nodes =
            devnet.get_manifest().nodes.iter().filter(|node| node.behavior.is_none());
        Ok(Self {
            honest_accounts: honest_nodes.map(|node| node.account).collect(),
            client,
            submitter: devnet.load_submitter()?,
            devnet,
            timeout: Duration::from_secs(options.timeout.into()),
            temporary_directory,
        })
    }

    /// Starts a devnet of `shape` with the adversaries of `scenario`, and with the highest
    /// `watch_cores` and caps for the programs of `list` that this machine allows.
    pub async fn start_scenario(
        options: &NetworkOptions,
        shape: DevnetOptions,
        scenario: &Scenario,
        list: &JobList,
    ) -> Result<Self> {
        let shape = DevnetOptions { validator_count: options.validators, ..shape };
        let mut shape = scenario.configure_options(shape)?;
        let thread_count =
            (shape.executor_count + shape.watcher_count) * shape.worker_thread_count.get();
        let core_count = thread_count.clamp(1, std::thread::available_parallelism()?.get());
        shape.parameters.watch_cores = scenario.rules.watch_cores.unwrap_or(core_count as u64);
        if options.network.is_none() {
            let speeds =
                gerdt_sample::measure_programs(list, &Default::default(), &Parameters::default())?;
            shape.program_caps =
                speeds.into_iter().map(|(program, speed)| (program, speed.min_rate)).collect();
        }
        Self::start(options, shape, |devnet| scenario.configure_nodes(devnet)).await
    }

    /// Submits `list` as a new batch that the submitter's watchers verify.
    pub async fn submit_jobs(&self, list: JobList) -> Result<BatchNumber> {
        self.submit_batch(&self.create_new_request(list)?).await
    }

    /// Returns the request of a batch with a random name and measured rates.
    pub(super) fn create_new_request(&self, list: JobList) -> Result<BatchRequest> {
        let rates = self.choose_rates(&list)?;
        Ok(self.create_request(format!("bench-{:016x}", rand::random::<u64>()), list, rates))
    }

    /// Measures the programs of `list`, as a submission does.
    pub fn choose_rates(&self, list: &JobList) -> Result<BTreeMap<Hash, u64>> {
        Ok(gerdt_sample::choose_rates(
            list,
            &Default::default(),
            &self.client.get_genesis().parameters,
            None,
        )?)
    }

    /// Returns the request of a batch that the submitter's watchers verify.
    pub fn create_request(
        &self,
        name: String,
        list: JobList,
        rates: BTreeMap<Hash, u64>,
    ) -> BatchRequest {
        BatchRequest {
            rates,
            // Every batch has the same job ids.
            event: Some(gerdt_client::EventDeclaration::Event(name.clone())),
            name,
            jobs: list.jobs,
            programs: list.programs,
            verifiers: vec![self.submitter.get_account()],
        }
    }

    /// Submits `request`, and repeats that until the timeout while its outcome is unknown.
    pub async fn submit_batch(&self, request: &BatchRequest) -> Result<BatchNumber> {
        submit_until_decided(&self.client, &self.submitter, request, self.timeout).await
    }

    /// Waits until the batch is settled or the timeout has passed, logging progress.
    pub async fn wait_for_batch(&self, number: BatchNumber) -> Result<()> {
        let mut last_log_time = Instant::now();
        let settlement = self.client.wait_for_batch(number, |update| {
            if last_log_time.elapsed() >= PROGRESS_INTERVAL {
                last_log_time = Instant::now();
                let height = self.client.get_height();
                match update {
                    Ok(batch) => info!(
                        height,
                        "{} of {} jobs are settled", batch.settled_count, batch.spec.job_count
                    ),
                    Err(error) => info!(height, "waiting: {error}"),
                }
            }
        });
        // After a timeout, the check counts the remaining jobs as stuck.
        tokio::time::timeout(self.timeout, settlement).await.ok().transpose()?;
        Ok(())
    }

    /// Returns a path that is deleted with the network.
    pub(super) fn get_temporary_path(&self, name: &str) -> PathBuf {
        self.temporary_directory.path().join(name)
    }

    /// Whether the workers run on this machine.
    pub fn has_local_workers(&self) -> bool {
        self.devnet.list_nodes(NodeRole::Executor).all(|node| node.host == LOCAL_HOST)
    }

    /// Returns the cores on which workers execute: those that they registered, but on a single
    /// machine no more than it has.
    pub async fn count_worker_cores(&self) -> Result<usize> {
        let workers = self.client.scan_rows::<Workers>(&()).await?.value;
        let core_count: usize = workers.iter().map(|(_, worker)| worker.core_count as usize).sum();
        Ok(if self.has_local_workers() {
            core_count.min(std::thread::available_parallelism()?.get())
        } else {
            core_count
        })
    }

    /// Returns the consumption of the nodes that run on this machine.
    pub fn read_resource_usage(&self) -> BTreeMap<NodeRole, RoleUsage> {
        let summarize_role = |role| {
            let (usages, disk_sizes_mib): (Vec<_>, Vec<_>) = (self.devnet.list_nodes(role))
                .filter_map(|node| Some((node.read_resource_usage()?, node.measure_disk_mib())))
                .unzip();
            let summarize_values = |get_value: fn(&ResourceUsage) -> f64| {
                Distribution::from_samples(usages.iter().map(get_value))
            };
            let usage = RoleUsage {
                total_cpu_s: usages.iter().map(|usage| usage.cpu_s).sum(),
                memory_mib: summarize_values(|usage| usage.memory_mib)?,
                peak_memory_mib: summarize_values(|usage| usage.peak_memory_mib)?,
                disk_mib: Distribution::from_samples(disk_sizes_mib)?,
            };
            Some((role, usage))
        };
        [NodeRole::Validator, NodeRole::Executor, NodeRole::Watcher]
            .into_iter()
            .filter_map(summarize_role)
            .collect()
    }
}

/// Submits `request`, and repeats that until `timeout` while its outcome is unknown.
pub(super) async fn submit_until_decided(
    client: &Client,
    signer: &Signer,
    request: &BatchRequest,
    timeout: Duration,
) -> Result<BatchNumber> {
    let start = Instant::now();
    loop {
        match client.submit_batch(signer, request, drop).await {
            Err(BatchError::Write(WriteError::Unknown(error))) if start.elapsed() < timeout => {
                info!("submitting again: {error}");
            }
            result => return Ok(result?.number),
        }
    }
}
