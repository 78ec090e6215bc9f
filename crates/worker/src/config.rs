//! The worker's configuration file.

use std::time::Duration;
use std::{collections::BTreeSet, net::SocketAddr, num::NonZeroUsize, path::PathBuf, sync::Arc};

use gerdt_client::files::{self, ConfigFile, FileError};
use gerdt_client::{Client, ClientOptions, Signer};
use gerdt_engine::Engine;
use gerdt_types::limits::{MAX_SERVED_OWNER_COUNT, MAX_SLOT_COUNT};
use gerdt_types::{AccountId, Role, validate_range};
use serde::{Deserialize, Serialize};

use crate::progress::ProgressDirectory;
use crate::{Capacity, WorkerError, WorkerRuntime};

/// Jobs of 7 ms keep a core busy during the 3.5 s for which 100 validators hold a slot. The ledger
/// also bounds a worker's backlog in time, so long jobs do not fill these slots.
const SLOTS_PER_THREAD: u32 = 512;
const DEFAULT_DATASET_CACHE_MIB: u32 = 32 << 10;
const DEFAULT_PROGRESS_INTERVAL_S: u32 = 120;
const DEFAULT_SNAPSHOT_CACHE_MIB: u32 = 1024;

/// The content of an executor's or watcher's TOML file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerConfig {
    pub genesis: PathBuf,
    /// The key that signs this worker's transactions. No two workers share one. The default is
    /// `worker.key` in `data_dir`.
    #[serde(default)]
    pub key_file: PathBuf,
    /// The account that has authorized the key and posts the bonds. The default is the key's own.
    pub account: Option<AccountId>,
    /// An enroller of `account`. With it an executor creates `key_file` if that is absent, and has it authorized.
    pub enrolment_key_file: Option<PathBuf>,
    /// The accounts whose jobs an executor runs. The default is the chain's default owners (S6).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub owners: BTreeSet<AccountId>,
    /// Holds the highest verified height and the progress of running jobs. Losing it is safe.
    pub data_dir: PathBuf,
    /// Replaces the URLs in the genesis.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub validator_urls: Vec<String>,
    /// Jobs executed at a time. The default is the number of cores.
    pub thread_count: Option<NonZeroUsize>,
    /// Leases held at a time. The default is 512 per thread.
    pub slot_count: Option<u32>,
    /// Memory for the snapshots that shorten dispute moves. The default is 1,024.
    pub snapshot_cache_mib: Option<u32>,
    /// Keeps the downloaded parts of datasets. The default is `gerdt/datasets` in the user's cache
    /// directory, which the workers of a machine share, or else `datasets` in `data_dir`.
    pub dataset_cache_dir: Option<PathBuf>,
    /// The size of `dataset_cache_dir`. The default is 32,768.
    pub dataset_cache_mib: Option<u32>,
    /// The seconds between two saves of a running job. The default is 120.
    pub progress_interval_s: Option<u32>,
    /// The longest drain. The worker returns the leases that it cannot finish in this time.
    pub drain_timeout_s: Option<u64>,
    #[serde(default)]
    pub engine: Engine,
    /// Where the command serves `/metrics`. There is no default, because workers share machines.
    pub metrics_address: Option<SocketAddr>,
}

impl ConfigFile for WorkerConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        if self.key_file.as_os_str().is_empty() {
            self.key_file = self.data_dir.join("worker.key");
        }
        let paths = [&mut self.genesis, &mut self.key_file, &mut self.data_dir];
        paths
            .into_iter()
            .chain(&mut self.dataset_cache_dir)
            .chain(&mut self.enrolment_key_file)
            .collect()
    }
}

/// Follows the XDG base directory specification, which ignores relative paths.
fn find_user_cache_dir() -> Option<PathBuf> {
    let home_path = std::env::home_dir().map(|path| path.join(".cache"));
    let paths = [std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from), home_path];
    paths.into_iter().flatten().find(|path| path.is_absolute())
}

impl WorkerConfig {
    fn resolve_thread_count(&self) -> NonZeroUsize {
        let get_core_count = || std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.thread_count.unwrap_or_else(get_core_count)
    }

    /// A service or container may have no `user_cache_dir`, or a read-only one.
    fn resolve_dataset_cache_dir(&self, user_cache_dir: Option<PathBuf>) -> PathBuf {
        let is_writable = |path: &PathBuf| {
            std::fs::create_dir_all(path).is_ok() && tempfile::tempfile_in(path).is_ok()
        };
        (self.dataset_cache_dir.clone())
            .or_else(|| user_cache_dir.map(|path| path.join("gerdt/datasets")).filter(is_writable))
            .unwrap_or_else(|| self.data_dir.join("datasets"))
    }

    pub fn resolve_capacity(&self, role: Role) -> Result<Capacity, WorkerError> {
        let validate_count = |field, count, min_count| {
            validate_range(field, count, min_count..=MAX_SLOT_COUNT.into())
                .map_err(WorkerError::InvalidConfig)
        };
        let thread_count = self.resolve_thread_count().get() as u64;
        validate_count("thread_count", thread_count, 1)?;
        let core_count = thread_count as u32;
        let default_slot_count = (core_count * SLOTS_PER_THREAD).min(MAX_SLOT_COUNT);
        let slot_count = self.slot_count.unwrap_or(default_slot_count);
        validate_count("slot_count", slot_count.into(), thread_count)?;
        let max_owner_count = if role == Role::Executor { MAX_SERVED_OWNER_COUNT } else { 0 };
        validate_range(
            "the number of owners",
            self.owners.len() as u64,
            0..=max_owner_count as u64,
        )
        .map_err(WorkerError::InvalidConfig)?;
        Ok(Capacity { role, slot_count, core_count, owners: self.owners.clone() })
    }

    pub(crate) fn load_signer(&self) -> Result<Signer, FileError> {
        let key = files::read_key(&self.key_file)?;
        let principal = self.account.filter(|account| *account != key.get_public_key());
        Ok(Signer { key, principal, external: None })
    }

    pub fn get_height_path(&self) -> PathBuf {
        self.data_dir.join("height")
    }

    /// Creates `data_dir`, and returns the options of a client that resumes from its height file.
    pub fn create_client_options(&self) -> Result<ClientOptions, FileError> {
        std::fs::create_dir_all(&self.data_dir)
            .map_err(|error| FileError::new(&self.data_dir, error))?;
        Ok(ClientOptions {
            validator_urls: self.validator_urls.clone(),
            // A sync per block in each of 2,000 workers would saturate a disk, and an old height is
            // harmless: the ledger refuses an obsolete claim or move.
            syncs_height_file: false,
            requires_height_file: false,
            credential_signer: Some(self.load_signer()?),
            holds_connections: true,
            ..ClientOptions::from_height_file(self.get_height_path())
        })
    }

    pub(crate) fn create_runtime(&self) -> Result<Arc<WorkerRuntime>, WorkerError> {
        let client_options = self.create_client_options()?;
        let cache_mib = self.snapshot_cache_mib.unwrap_or(DEFAULT_SNAPSHOT_CACHE_MIB);
        let interval_s = self.progress_interval_s.unwrap_or(DEFAULT_PROGRESS_INTERVAL_S).into();
        let progress = ProgressDirectory::open(
            self.data_dir.join("progress"),
            Duration::from_secs(interval_s),
        )
        .inspect_err(|error| tracing::warn!(%error, "cannot save progress in data_dir"));
        let dataset_cache = gerdt_dataset::DiskCache::new(
            self.resolve_dataset_cache_dir(find_user_cache_dir()),
            u64::from(self.dataset_cache_mib.unwrap_or(DEFAULT_DATASET_CACHE_MIB)) << 20,
        );
        Ok(WorkerRuntime::with_files(
            Client::new(gerdt_client::files::load_genesis(&self.genesis)?, client_options)?,
            self.engine,
            self.resolve_thread_count(),
            u64::from(cache_mib) << 20,
            progress.ok(),
            Some(dataset_cache),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_slot_count(thread_count: usize, slot_count: Option<u32>) -> Result<u32, String> {
        let thread_count = NonZeroUsize::new(thread_count);
        let config = WorkerConfig { thread_count, slot_count, ..WorkerConfig::default() };
        let capacity = config.resolve_capacity(Role::Executor);
        capacity.map(|capacity| capacity.slot_count).map_err(|error| error.to_string())
    }

    #[test]
    fn workers_share_the_dataset_cache_unless_it_is_unwritable_or_configured() {
        let directory = tempfile::tempdir().unwrap();
        let [cache_path, file_path] = ["cache", "file"].map(|name| directory.path().join(name));
        std::fs::write(&file_path, "").unwrap();
        let mut config = WorkerConfig { data_dir: "data".into(), ..WorkerConfig::default() };
        let paths = [Some(cache_path.clone()), Some(file_path), None];
        assert_eq!(
            paths.map(|path| config.resolve_dataset_cache_dir(path)),
            [cache_path.join("gerdt/datasets"), "data/datasets".into(), "data/datasets".into()]
        );
        config.dataset_cache_dir = Some("own".into());
        assert_eq!(config.resolve_dataset_cache_dir(Some(cache_path)), PathBuf::from("own"));
    }

    #[test]
    fn slot_count_stays_within_the_ledger_limits() {
        assert_eq!(resolve_slot_count(2, None), Ok(1024));
        assert_eq!(resolve_slot_count(256, None), Ok(MAX_SLOT_COUNT));
        assert_eq!(
            resolve_slot_count(4, Some(3)).unwrap_err(),
            "invalid worker configuration: slot_count is 3, expected 4 to 4096"
        );
    }
}
