//! One validator process with its three disks: those of consensus, the store and the shards.

use super::planted_bugs::{PlantedBug, SimulationHooks};
use super::shards::ShardService;
use gerdt_consensus::ConsensusConfig;
use gerdt_consensus::simulation::{DiskImage, Host};
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::Height;
use gerdt_validator::{InlineRunner, Node, NodeConfig, start_node};
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

/// Small enough that faults also hit checkpoints and compactions.
const STORE_LOG_BYTES: u64 = 8 << 10;
const STORE_SEGMENT_BYTES: u32 = 32 << 10;

/// A copy of a data directory. The default is an empty one.
#[derive(Default)]
pub(super) struct Backup {
    pub consensus: DiskImage,
    store: MemoryDisk,
    shards: MemoryDisk,
}

pub(super) struct Machine {
    pub host: Host,
    pub hooks: Arc<SimulationHooks>,
    pub stores_results: bool,
    pub is_disk_full: bool,
    pub is_disk_damaged: bool,
    /// The highest height of a reply from this machine.
    pub served_height: Height,
    /// The height that the running process must reach before it answers.
    pub required_height: Height,
    config: ConsensusConfig,
    store_disk: MemoryDisk,
    shard_disk: MemoryDisk,
    startup_backup: Backup,
    node: Arc<OnceLock<Node>>,
    shard_service: Arc<OnceLock<ShardService>>,
}

impl Machine {
    pub fn new(host: Host, config: ConsensusConfig, hooks: Arc<SimulationHooks>) -> Self {
        Self {
            host,
            hooks,
            stores_results: false,
            is_disk_full: false,
            is_disk_damaged: false,
            served_height: 0,
            required_height: 0,
            config,
            store_disk: MemoryDisk::default(),
            shard_disk: MemoryDisk::default(),
            startup_backup: Backup::default(),
            node: Arc::default(),
            shard_service: Arc::default(),
        }
    }

    /// Returns the validator while its process runs.
    pub fn get_node(&self) -> Option<&Node> {
        self.node.get().filter(|_| self.host.is_running())
    }

    pub fn get_shard_service(&self) -> Option<&ShardService> {
        self.shard_service.get().filter(|_| self.host.is_running())
    }

    /// Returns what the shards' disk holds after a power loss with `seed`.
    pub fn copy_durable_shards(&self, seed: u64) -> MemoryDisk {
        match self.hooks.bug {
            Some(PlantedBug::IgnoredShardSyncs) => &self.startup_backup.shards,
            _ => &self.shard_disk,
        }
        .simulate_power_loss(seed)
    }

    /// Frees disk space and starts or restarts the validator.
    pub fn start_process(&mut self) {
        self.is_disk_full = false;
        self.store_disk.set_write_limit(None);
        self.shard_disk.set_write_limit(None);
        self.startup_backup = self.create_backup();
        (self.node, self.shard_service) = Default::default();
        let shard_service = self.shard_service.clone();
        let shard_disk = self.stores_results.then(|| self.shard_disk.clone());
        let (consensus, hooks) = (self.config.clone(), self.hooks.clone());
        let (disk, node) = (self.store_disk.clone(), self.node.clone());
        self.host.start_process(|context| async move {
            let start_validator = || {
                let store_config = StoreConfig {
                    log_bytes: STORE_LOG_BYTES,
                    segment_bytes: STORE_SEGMENT_BYTES,
                    ..StoreConfig::default()
                };
                let config = NodeConfig {
                    retained_block_count: gerdt_validator::MIN_RETAINED_BLOCK_COUNT,
                    consensus,
                    store: Store::open_on_disk(disk, store_config)?.into(),
                    // No simulation lasts for `result_retention_blocks`.
                    archive_disk: Arc::new(MemoryDisk::default()),
                    thread_count: NonZeroUsize::MIN,
                    hooks: Some(hooks),
                };
                let mut validator = start_node(&context, config)?;
                // Without an HTTP server no start state arrives, so no file is created.
                let (runner, file_directory) = (Arc::new(InlineRunner), std::env::temp_dir());
                validator.start_replays(&context, runner, NonZeroUsize::MIN, file_directory, 0)?;
                if let Some(disk) = shard_disk {
                    let service = ShardService::start(&context, validator.node.clone(), disk)?;
                    let _ = shard_service.set(service);
                }
                anyhow::Ok(validator)
            };
            let error = match start_validator() {
                Ok(validator) => {
                    let _ = node.set(validator.node.clone());
                    validator.wait_for_fault().await
                }
                Err(error) => error,
            };
            format!("{error:#}")
        });
    }

    pub fn cut_power(&mut self, seed: u64) {
        self.host.cut_power();
        self.store_disk = self.store_disk.simulate_power_loss(seed);
        self.shard_disk = self.copy_durable_shards(seed);
        if self.hooks.bug == Some(PlantedBug::IgnoredSyncs) {
            let backup = std::mem::take(&mut self.startup_backup);
            self.restore_backup(backup);
        }
    }

    /// Fails every write of the store, and of the shards, after `write_count` more.
    pub fn fill_store_disk(&self, write_count: u64) {
        self.store_disk.set_write_limit(Some(write_count));
        self.shard_disk.set_write_limit(Some(write_count));
    }

    pub fn create_backup(&self) -> Backup {
        Backup {
            consensus: self.host.copy_disk(),
            store: self.store_disk.simulate_power_loss(0),
            shards: self.shard_disk.simulate_power_loss(0),
        }
    }

    /// Kills the process and replaces its data directory.
    pub fn restore_backup(&mut self, backup: Backup) {
        self.host.restore_disk(backup.consensus);
        (self.store_disk, self.shard_disk) = (backup.store, backup.shards);
    }
}
