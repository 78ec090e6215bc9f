//! Storage of the shards of results and datasets (R1-R13 in `docs/reference/results.md`).
//!
//! ```text
//! worker -> admission -> uploads -> shard_store -> acknowledgement -> ledger
//! other validators -> repair, checks -^
//! ```
//!
//! The service has one thread and its own connections, so bulk data takes at most one core and
//! never queues in front of a vote or a claim.

mod admission;
mod archive_repair;
mod checks;
mod data_files;
mod data_replication;
mod dispersal;
mod faults;
mod handover;
mod rebuild;
mod repair;
mod repair_planner;
mod routes;
mod scrub;
mod shard_log;
mod shard_store;
mod shard_window;
mod shared_inputs;
mod uploads;
mod withdrawal;

pub use checks::CheckPlanner;
pub use repair_planner::{RepairPlan, RepairPlanner};
pub use shard_store::{HolderPosition, ShardStore};
pub(crate) use shared_inputs::SharedInputs;

use crate::{Node, rpc::CONCURRENT_READ_COUNT, rpc::FairQueue};
use admission::Reservations;
use anyhow::Context;
use data_files::DataFileStore;
use faults::run_until_fault;
use gerdt_client::{Client, ShardSender, StorageClient};
use gerdt_store::{Snapshot, SystemDisk};
use gerdt_types::storage::ShardHolder;
use gerdt_types::tables::ShardHolders;
use gerdt_types::{Height, TableRead};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shard_window::ShardWindow;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::{convert::Infallible, io, num::NonZeroU32, time::Duration};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::task::AbortOnDropHandle;

/// On a contended core, a consensus or execution thread gets nine times the CPU time of this service.
const STORAGE_NICENESS: i32 = 10;
/// The final blocks that may await execution when an upload or a repair starts.
const MAX_EXECUTION_LAG_BLOCKS: u64 = 1;

/// After reading the metadata of all its files, a repair waits up to this many times as long.
const CHECK_IDLE_FACTOR: u32 = 20;

/// The `[storage]` table of a validator's configuration file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// Below this much free space the validator refuses shards and chunks, and keeps voting.
    pub min_free_disk_mib: u32,
    /// The download rate at which missing shards and stored data files are repaired, and results checked.
    pub repair_mib_per_s: NonZeroU32,
}

impl Default for StorageConfig {
    fn default() -> Self {
        // About a quarter of a 1 Gbit/s link.
        Self {
            min_free_disk_mib: 1024,
            repair_mib_per_s: NonZeroU32::new(32).expect("32 is not zero"),
        }
    }
}

/// The validators that hold shards, this one among them (R6).
struct Holders {
    members: Vec<ShardHolder>,
    position: HolderPosition,
    endpoints: StorageClient,
    /// Started by the first dispersal.
    sender: OnceLock<ShardSender>,
}

/// What the routes and the background tasks share.
struct Service {
    node: Node,
    config: StorageConfig,
    data_dir: PathBuf,
    client: Client,
    /// Bounds the shards whose offers are accepted, in bytes.
    shard_window: ShardWindow,
    shard_reservations: Reservations,
    /// The results that this process has sent to their holders.
    dispersal_count: AtomicU64,
    shards: ShardStore,
    data_files: DataFileStore,
    /// Bounds the downloads that are read from disk but not yet charged to a memory budget.
    read_permits: Semaphore,
    /// Bounds each caller's downloads that hold or await `read_permits`.
    download_queue: FairQueue,
    /// The holders as of a height.
    holders: Mutex<(Height, Option<Arc<Holders>>)>,
}

/// Starts the service and returns its routes. It runs until `runtime` is dropped.
pub(crate) fn start_storage(
    runtime: &Runtime,
    node: &Node,
    data_dir: &Path,
    config: StorageConfig,
) -> anyhow::Result<axum::Router> {
    let service = open_service(node, data_dir, config)?;
    let inputs = Arc::new(SharedInputs::new(service.client.clone(), runtime.handle().clone()));
    runtime.spawn(node.get_shared_inputs().get_or_init(|| inputs).clone().run_eviction());
    let routes = routes::create_routes(service.clone(), runtime.handle().clone());
    runtime.spawn(async move {
        service.node.wait_until_live().await;
        let error = tokio::select! {
            error = run_until_fault(|| run_acknowledgement(&service)) => error,
            error = run_until_fault(|| checks::run_checks(&service)) => error,
            error = run_until_fault(|| repair::run_repair(&service)) => error,
            error = run_until_fault(|| data_replication::run_replication(&service)) => error,
            error = run_until_fault(|| archive_repair::run_archive_repair(&service)) => error,
            error = run_until_fault(|| archive_repair::run_archive_scrub(&service)) => error,
            error = run_until_fault(|| scrub::run_scrub(&service)) => error,
        };
        service.node.report_fault(error.context("result storage failed"));
    });
    Ok(routes)
}

/// Like [`start_storage`], for a follower: it holds and serves the archive, and no shard.
pub(crate) fn start_archive_service(
    runtime: &Runtime,
    node: &Node,
    data_dir: &Path,
    config: StorageConfig,
) -> anyhow::Result<axum::Router> {
    let service = open_service(node, data_dir, config)?;
    let routes = routes::create_archive_routes((service.clone(), runtime.handle().clone()));
    runtime.spawn(async move {
        service.node.wait_until_live().await;
        let error = tokio::select! {
            error = run_until_fault(|| archive_repair::run_archive_repair(&service)) => error,
            error = run_until_fault(|| archive_repair::run_archive_scrub(&service)) => error,
        };
        service.node.report_fault(error.context("the archive failed"));
    });
    Ok(routes)
}

fn open_service(
    node: &Node,
    data_dir: &Path,
    config: StorageConfig,
) -> anyhow::Result<Arc<Service>> {
    let open_disk = |name| SystemDisk::open(&data_dir.join(name)).map(Arc::new);
    Ok(Arc::new(Service {
        node: node.clone(),
        config,
        data_dir: data_dir.to_owned(),
        client: node.create_client()?,
        shard_window: ShardWindow::new(uploads::SHARD_WINDOW_BYTES),
        shard_reservations: Reservations::default(),
        dispersal_count: AtomicU64::default(),
        shards: ShardStore::open(open_disk("shards")?).context("cannot open the shard log")?,
        data_files: DataFileStore::open(open_disk("data_files")?)?,
        read_permits: Semaphore::new(CONCURRENT_READ_COUNT),
        download_queue: FairQueue::new(CONCURRENT_READ_COUNT),
        holders: Mutex::default(),
    }))
}

async fn run_acknowledgement(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let mut timer = interval(service.get_block_interval());
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        timer.tick().await;
        service.run_blocking(|service| service.shards.acknowledge_shards(&service.node)).await?;
    }
}

/// Creates the runtime for [`start_storage`]. Create and drop it outside any other runtime.
pub(crate) fn create_storage_runtime() -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(8)
        .thread_name("storage")
        // Linux applies this to the calling thread. It fails only if the priority is lower already.
        .on_thread_start(|| _ = rustix::process::setpriority_process(None, STORAGE_NICENESS))
        .enable_all()
        .build()
}

impl Service {
    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.node.get_genesis().parameters.block_interval_ms)
    }

    /// Waits until block execution keeps up with consensus. Bulk work would delay it further.
    async fn yield_to_execution(&self) {
        loop {
            let finalized_height = self.node.get_consensus().get_status().finalized_height;
            let min_height = finalized_height.saturating_sub(MAX_EXECUTION_LAG_BLOCKS);
            if self.node.get_executed_state().get_height() >= min_height {
                return;
            }
            self.node.wait_for_execution(min_height).await;
        }
    }

    /// Returns the time that `repair_mib_per_s` allots to a download of `size_bytes`.
    fn compute_repair_time(&self, size_bytes: u64) -> Duration {
        Duration::from_secs(size_bytes) / (1 << 20) / self.config.repair_mib_per_s.get()
    }

    /// Returns the holders in `state`, unless this validator is not one of them.
    fn load_holders(&self, state: &Snapshot) -> anyhow::Result<Option<Arc<Holders>>> {
        let (checked_height, holders) = &mut *self.holders.lock();
        if *checked_height < state.get_height() {
            *checked_height = state.get_height();
            let members = state.get_row::<ShardHolders>(&())?.unwrap_or_default();
            if holders.as_ref().is_none_or(|holders| holders.members != members) {
                let operator_key = self.node.get_operator_key().get_public_key();
                *holders = HolderPosition::find(&members, operator_key).map(|position| {
                    let urls = members.iter().map(|member| member.rpc_url.clone()).collect();
                    let endpoints = StorageClient::new(self.client.clone(), urls);
                    Arc::new(Holders { members, position, endpoints, sender: OnceLock::new() })
                });
            }
        }
        Ok(holders.clone())
    }

    /// Describes the shortage if the free space is below `min_free_disk_mib`. That reserve keeps
    /// data that can be fetched again from filling the disk that holds votes and state.
    fn find_disk_shortage(&self) -> io::Result<Option<String>> {
        let statistics = rustix::fs::statvfs(&self.data_dir)?;
        let free_mib = statistics.f_bavail.saturating_mul(statistics.f_frsize) >> 20;
        let min_mib = self.config.min_free_disk_mib;
        Ok((free_mib < u64::from(min_mib)).then(|| {
            format!(
                "disk full: data_dir has {free_mib} MiB free, below min_free_disk_mib = {min_mib}"
            )
        }))
    }

    /// Runs `work`, which waits for the disk, off the service's thread. Dropping the future
    /// cancels `work` unless it has started.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let service = self.clone();
        match AbortOnDropHandle::new(tokio::task::spawn_blocking(move || work(&service))).await {
            Ok(output) => output,
            // The runtime is stopping, and drops the caller next.
            Err(_) => std::future::pending().await,
        }
    }
}
