//! The connection, cores and caches that all tasks of a process share.

use std::sync::{Arc, OnceLock, Weak};
use std::{collections::HashMap, num::NonZeroUsize};

use futures::future::OptionFuture;
use gerdt_client::Client;
use gerdt_dataset::DiskCache;
use gerdt_engine::{
    ComputePool, Engine, EngineError, Execution, ExecutionCache, JobDefinition, LoadedProgram,
    Priority, SnapshotCache,
};
use gerdt_types::{AccountId, BatchNumber, Hash, JobId, JobSpec};
use gerdt_vm::{DataCommitment, MachineVersion, SharedData, dataset::Dataset};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::cpu_time::CpuMeter;
use crate::downloads::{DownloadCache, JobFile};
use crate::file_thread::FileThread;
use crate::game::GameResources;
use crate::input_budget::{InputBudget, InputKey, InputPin};
use crate::lease_permits::LeasePermits;
use crate::lending::LendingOrder;
use crate::progress::ProgressDirectory;
use crate::supply::SupplyPermits;
use crate::{WorkerError, results::ResultBuffer, sweep::Sweep};

/// Of the loaded programs that no task uses.
const MAX_UNUSED_PROGRAM_BYTES: u64 = 192 << 20;
const MAX_UNUSED_PROGRAM_COUNT: u64 = 8;
/// Further data files stay in memory only while a task uses them.
const MAX_CACHED_DATA_FILE_COUNT: usize = 2;
/// Likewise. Each has its index and up to 32 MiB of chunks.
const MAX_CACHED_DATASET_COUNT: usize = 4;
/// A job's snapshots outlive its claim, so that a later challenge finds them.
const MAX_CACHED_EXECUTION_COUNT: NonZeroUsize = NonZeroUsize::new(128).unwrap();
/// Far more batches than start on one worker while a lease waits to lend its core.
const MAX_CACHED_OWNER_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// A job of more steps keeps its snapshots between disputes, because running it again takes long.
const MAX_DISCARDED_STEPS: u64 = 1 << 32;
/// Loads start in order of arrival.
const LOAD_PRIORITY: Priority = Priority::Immediate([0; 3]);

/// Concurrent tasks share the loading of each value.
type SharedCache<K, V> = Mutex<LruCache<K, Arc<OnceCell<V>>>>;

/// The leases of one program share this, also while they wait for a permit. Otherwise the interleaved
/// leases of many programs would each load theirs again.
type PinnedProgram = OnceLock<(Arc<LoadedProgram>, InputPin)>;

/// Yields the entries that no task uses, most recent first.
fn list_unused_entries<K: std::hash::Hash + Eq, V>(
    cache: &LruCache<K, Arc<OnceCell<Arc<V>>>>,
) -> impl DoubleEndedIterator<Item = (&K, &Arc<OnceCell<Arc<V>>>)> {
    cache.iter().filter(|(_, cell)| {
        Arc::strong_count(cell) == 1 && cell.get().is_none_or(|value| Arc::strong_count(value) == 1)
    })
}

/// Returns the cell of `key`, and evicts the oldest unused values beyond `max_count`. Evicting one
/// that is in use would free nothing, and the next task would load a second copy.
fn get_cell_and_evict_unused<K: std::hash::Hash + Eq + Copy, V>(
    cache: &SharedCache<K, Arc<V>>,
    key: K,
    max_count: usize,
) -> Arc<OnceCell<Arc<V>>> {
    let mut cache = cache.lock();
    let cell = cache.get_or_insert(key, Arc::default).clone();
    let excess_count = cache.len().saturating_sub(max_count);
    let excess_entries = list_unused_entries(&cache).rev().take(excess_count);
    for key in Vec::from_iter(excess_entries.map(|(key, _)| *key)) {
        cache.pop(&key);
    }
    cell
}

/// The resources of one worker process.
pub struct WorkerRuntime {
    pub client: Client,
    pub pool: ComputePool,
    /// Loads programs and data files. In `pool` a lease's load would wait for all of a long move.
    load_pool: ComputePool,
    pub(crate) progress: Option<ProgressDirectory>,
    pub(crate) cpu_meter: CpuMeter,
    pub(crate) supply_permits: SupplyPermits,
    pub(crate) state_file_thread: Arc<FileThread>,
    data_lease_permits: LeasePermits,
    lending_order: Mutex<Option<LendingOrder>>,
    pub(crate) input_budget: InputBudget,
    pub(crate) sweep: Sweep,
    pub(crate) games: GameResources,
    engine: Engine,
    snapshots: Arc<SnapshotCache>,
    programs: SharedCache<(Hash, MachineVersion), Arc<LoadedProgram>>,
    pinned_programs: Mutex<HashMap<InputKey, Weak<PinnedProgram>>>,
    machine_versions: SharedCache<BatchNumber, MachineVersion>,
    owners: Mutex<LruCache<BatchNumber, AccountId>>,
    data_files: SharedCache<DataCommitment, Arc<SharedData>>,
    datasets: SharedCache<Hash, Arc<Dataset>>,
    dataset_cache: Option<DiskCache>,
    executions: Mutex<LruCache<JobId, Arc<ExecutionCache>>>,
    pub(crate) results: ResultBuffer,
}

impl WorkerRuntime {
    pub fn new(
        client: Client,
        engine: Engine,
        thread_count: NonZeroUsize,
        snapshot_cache_bytes: u64,
    ) -> Arc<Self> {
        Self::with_files(client, engine, thread_count, snapshot_cache_bytes, None, None)
    }

    pub(crate) fn with_files(
        client: Client,
        engine: Engine,
        thread_count: NonZeroUsize,
        snapshot_cache_bytes: u64,
        progress: Option<ProgressDirectory>,
        dataset_cache: Option<DiskCache>,
    ) -> Arc<Self> {
        Arc::new(Self {
            progress,
            cpu_meter: CpuMeter::default(),
            lending_order: Mutex::default(),
            results: ResultBuffer::new(thread_count.get()),
            client,
            pool: ComputePool::new(thread_count),
            load_pool: ComputePool::new(thread_count),
            supply_permits: SupplyPermits::new(),
            state_file_thread: FileThread::new().into(),
            data_lease_permits: LeasePermits::new(thread_count.get()),
            input_budget: InputBudget::new(thread_count.get()),
            sweep: Sweep::default(),
            games: GameResources::default(),
            engine,
            snapshots: SnapshotCache::new(snapshot_cache_bytes).into(),
            programs: LruCache::unbounded().into(),
            pinned_programs: Mutex::default(),
            machine_versions: LruCache::new(MAX_CACHED_EXECUTION_COUNT).into(),
            owners: LruCache::new(MAX_CACHED_OWNER_COUNT).into(),
            executions: LruCache::new(MAX_CACHED_EXECUTION_COUNT).into(),
            data_files: LruCache::unbounded().into(),
            datasets: LruCache::unbounded().into(),
            dataset_cache,
        })
    }

    /// Returns the execution of `job`. All tasks on one job share its trace and snapshots.
    pub async fn load_execution(
        &self,
        job: JobId,
        spec: &JobSpec,
    ) -> Result<Execution, WorkerError> {
        let version = self.fetch_machine_version(job.batch).await?;
        self.load_execution_on_version(job, spec, version, None).await
    }

    /// Like [`Self::load_execution`], but does not read the batch, whose machine is `version`.
    pub(crate) async fn load_execution_on_version(
        &self,
        job: JobId,
        spec: &JobSpec,
        version: MachineVersion,
        downloads: Option<&DownloadCache>,
    ) -> Result<Execution, WorkerError> {
        let definition = self.load_definition(spec, version, downloads).await?;
        let cache = self.get_execution_cache(job, &definition);
        Ok(Execution::with_cache(definition, cache)?)
    }

    pub(crate) async fn load_definition(
        &self,
        spec: &JobSpec,
        version: MachineVersion,
        downloads: Option<&DownloadCache>,
    ) -> Result<JobDefinition, WorkerError> {
        Ok(JobDefinition {
            program: self.load_program(spec.program, version, downloads).await?,
            config: spec.to_machine_config(),
            data: OptionFuture::from(spec.data.map(|data| self.load_data(data, downloads)))
                .await
                .transpose()?,
            stride: self.client.get_genesis().compute_job_terms(spec).stride,
            dataset: OptionFuture::from(spec.dataset.map(|root| self.open_dataset(root)))
                .await
                .transpose()?,
        })
    }

    pub(crate) fn get_execution_cache(
        &self,
        job: JobId,
        definition: &JobDefinition,
    ) -> Arc<ExecutionCache> {
        let create_cache = || ExecutionCache::new(&definition.config, self.snapshots.clone());
        self.executions.lock().get_or_insert(job, create_cache).clone()
    }

    /// Runs `run_job`, which loads `job` and waits in the pool at `rank`. It needs a permit, unless it
    /// shares a pinned program and an open dataset, or one owner's leases would exclude another's (L4).
    pub(crate) async fn run_in_background<F: Future>(
        &self,
        (job, spec): (JobId, &JobSpec),
        rank: [u64; 3],
        run_job: impl Fn() -> F,
    ) -> F::Output {
        let version = self.fetch_machine_version(job.batch).await.ok();
        let loads_data =
            spec.data.is_some() || spec.dataset.is_some_and(|root| !self.has_dataset(root));
        let key = version.map(|version| InputKey::Program(spec.program, version));
        let cell = key.map(|key| self.get_pinned_program_cell(key));
        let run_job = || async {
            let _dataset = spec.dataset.map(|root| self.get_dataset_cell(root));
            if let Some((cell, version)) = cell.as_ref().zip(version) {
                self.pin_program(cell, spec.program, version).await;
            }
            run_job().await
        };
        match key.filter(|_| !loads_data).and_then(|key| self.input_budget.find_pin(&key)) {
            Some(_pin) => run_job().await,
            None => self.data_lease_permits.run_with_permit(rank, run_job).await,
        }
    }

    fn get_pinned_program_cell(&self, key: InputKey) -> Arc<PinnedProgram> {
        let mut cells = self.pinned_programs.lock();
        cells.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let cell = Arc::default();
            cells.retain(|_, cell| cell.strong_count() > 0);
            cells.insert(key, Arc::downgrade(&cell));
            cell
        })
    }

    /// Fills `cell` if the program fits the budget. After an error the lease loads it again.
    async fn pin_program(&self, cell: &PinnedProgram, hash: Hash, version: MachineVersion) {
        if cell.get().is_none()
            && let Ok(program) = Box::pin(self.load_program(hash, version, None)).await
            && let key = InputKey::Program(hash, version)
            && let Some(pin) = self.input_budget.pin_input(key, || program.estimate_size_bytes())
        {
            cell.get_or_init(|| (program, pin));
        }
    }

    /// Reorders the leases, for cores and for permits alike, and those that start again later.
    pub(crate) fn apply_lending_order(&self, order: Option<LendingOrder>) {
        if let Some(order) = &order {
            self.pool.change_background_ranks(order.create_rank_map());
            self.data_lease_permits.change_ranks(order.create_rank_map());
        }
        *self.lending_order.lock() = order;
    }

    /// With its original `rank`, a cancelled lease would cancel the one whose turn it is.
    pub(crate) fn map_lease_rank(&self, rank: [u64; 3]) -> [u64; 3] {
        self.lending_order.lock().as_ref().map_or(rank, |order| order.map_restarted_rank(rank))
    }

    /// Frees the snapshots of a short `job` whose disputes have ended, so that the next dispute
    /// reuses their memory instead of filling the cache.
    pub(crate) fn release_snapshots(&self, job: JobId, spec: &JobSpec) {
        let cache = self.executions.lock().peek(&job).cloned();
        if let Some(cache) = cache.filter(|_| spec.step_limit <= MAX_DISCARDED_STEPS) {
            cache.discard_snapshots();
        }
    }

    /// Downloads and hashes a data file once. [`Execution::new`] compares its commitment.
    async fn load_data(
        &self,
        commitment: DataCommitment,
        downloads: Option<&DownloadCache>,
    ) -> Result<Arc<SharedData>, WorkerError> {
        let cell =
            get_cell_and_evict_unused(&self.data_files, commitment, MAX_CACHED_DATA_FILE_COUNT);
        // Copying a file again is far faster than downloading it again.
        list_unused_entries(&self.data_files.lock())
            .filter_map(|(_, cell)| cell.get())
            .for_each(|data| data.close_host_file());
        let initialize_cell = || async {
            let bytes = JobFile::Data(commitment).fetch_bytes(&self.client, downloads).await?;
            let load = self.load_pool.run_work(LOAD_PRIORITY, move |_| {
                SharedData::new(bytes).map_err(EngineError::from)
            });
            Ok(Arc::new(load.await?))
        };
        cell.get_or_try_init(initialize_cell).await.cloned()
    }

    fn has_dataset(&self, root: Hash) -> bool {
        self.datasets.lock().contains(&root)
    }

    fn get_dataset_cell(&self, root: Hash) -> Arc<OnceCell<Arc<Dataset>>> {
        get_cell_and_evict_unused(&self.datasets, root, MAX_CACHED_DATASET_COUNT)
    }

    /// Reads the index of a dataset once. A run downloads the chunks that it reads, and fails without an
    /// outcome if one is unavailable.
    async fn open_dataset(&self, root: Hash) -> Result<Arc<Dataset>, WorkerError> {
        let cell = self.get_dataset_cell(root);
        let initialize_cell = || async {
            Ok(Box::pin(self.client.open_dataset(root, self.dataset_cache.clone())).await?.into())
        };
        cell.get_or_try_init(initialize_cell).await.cloned()
    }

    /// Reads the version on which `batch` runs once, however many tasks wait for it.
    pub(crate) async fn fetch_machine_version(
        &self,
        batch: BatchNumber,
    ) -> Result<MachineVersion, WorkerError> {
        let cell = self.machine_versions.lock().get_or_insert(batch, Arc::default).clone();
        let initialize_cell = || async {
            let record = self.client.fetch_batch(batch).await?;
            self.owners.lock().put(batch, record.owner);
            Ok(MachineVersion::for_batch(record.spec.machine_version))
        };
        cell.get_or_try_init(initialize_cell).await.copied()
    }

    /// Returns the owner of `batch`, which is known once one of its jobs has been loaded.
    pub(crate) fn find_owner(&self, batch: BatchNumber) -> Option<AccountId> {
        self.owners.lock().get(&batch).copied()
    }

    /// Keeps the most recent unused programs that fit [`MAX_UNUSED_PROGRAM_BYTES`].
    fn evict_large_programs(&self) {
        let (mut programs, mut free_bytes) = (self.programs.lock(), MAX_UNUSED_PROGRAM_BYTES);
        let excess_entries = list_unused_entries(&programs).filter(|(_, cell)| {
            let size_bytes = cell.get().map_or(0, |program| program.estimate_size_bytes());
            let size_bytes = size_bytes.max(MAX_UNUSED_PROGRAM_BYTES / MAX_UNUSED_PROGRAM_COUNT);
            free_bytes.checked_sub(size_bytes).map(|rest_bytes| free_bytes = rest_bytes).is_none()
        });
        for key in Vec::from_iter(excess_entries.map(|(key, _)| *key)) {
            programs.pop(&key);
        }
    }

    /// Downloads and translates a program once, however many tasks wait for it.
    async fn load_program(
        &self,
        program: Hash,
        version: MachineVersion,
        downloads: Option<&DownloadCache>,
    ) -> Result<Arc<LoadedProgram>, WorkerError> {
        let cell = self.programs.lock().get_or_insert((program, version), Arc::default).clone();
        self.evict_large_programs();
        let initialize_cell = || async {
            let elf = JobFile::Program(program).fetch_bytes(&self.client, downloads).await?;
            let engine = self.engine;
            let load = self.load_pool.run_work(LOAD_PRIORITY, move |_| {
                LoadedProgram::load_for_version(&elf, version, engine)
            });
            Ok(load.await?)
        };
        cell.get_or_try_init(initialize_cell).await.cloned()
    }
}

#[cfg(test)]
mod tests;
