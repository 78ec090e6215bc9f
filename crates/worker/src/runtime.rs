//! The connection, cores and caches that all tasks of a process share.

use std::{num::NonZeroUsize, sync::Arc};

use futures::future::OptionFuture;
use gerdt_client::Client;
use gerdt_engine::{
    ComputePool, Engine, EngineError, Execution, JobDefinition, LoadedProgram, Priority,
    SnapshotCache,
};
use gerdt_types::{BatchNumber, Hash, JobId, JobSpec};
use gerdt_vm::{DataCommitment, MachineVersion, SharedData};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::game::GameResources;
use crate::{WorkerError, core_queue::CoreQueue, results::ResultBuffer, sweep::Sweep};

const MAX_CACHED_PROGRAM_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
const MAX_CACHED_DATA_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// An execution outlives its claim, so that a later challenge finds its snapshots.
const MAX_CACHED_EXECUTION_COUNT: NonZeroUsize = NonZeroUsize::new(128).unwrap();
/// A job of more steps keeps its snapshots between disputes, because running it again takes long.
const MAX_DISCARDED_STEPS: u64 = 1 << 32;
/// Exported start states in memory at a time.
const MAX_SUPPLIED_STATE_COUNT: usize = 2;
/// An independent watcher's executions preempt every game, and so must what they wait for.
const LOAD_PRIORITY: Priority = Priority::Immediate([0; 3]);

/// Concurrent tasks share the loading of each value.
type SharedCache<K, V> = Mutex<LruCache<K, Arc<OnceCell<V>>>>;

/// The resources of one worker process.
pub struct WorkerRuntime {
    pub client: Client,
    pub pool: ComputePool,
    pub(crate) core_queue: Option<CoreQueue>,
    pub(crate) supply_permits: Semaphore,
    pub(crate) sweep: Sweep,
    pub(crate) games: GameResources,
    engine: Engine,
    snapshots: Arc<SnapshotCache>,
    programs: SharedCache<(Hash, MachineVersion), Arc<LoadedProgram>>,
    machine_versions: SharedCache<BatchNumber, MachineVersion>,
    data_files: SharedCache<DataCommitment, Arc<SharedData>>,
    executions: Mutex<LruCache<JobId, Execution>>,
    pub(crate) results: ResultBuffer,
}

impl WorkerRuntime {
    pub fn new(
        client: Client,
        engine: Engine,
        thread_count: NonZeroUsize,
        snapshot_cache_bytes: u64,
    ) -> Arc<Self> {
        Self::with_core_queue(client, engine, thread_count, snapshot_cache_bytes, None)
    }

    pub(crate) fn with_core_queue(
        client: Client,
        engine: Engine,
        thread_count: NonZeroUsize,
        snapshot_cache_bytes: u64,
        core_queue: Option<CoreQueue>,
    ) -> Arc<Self> {
        Arc::new(Self {
            core_queue,
            results: ResultBuffer::new(thread_count.get()),
            client,
            pool: ComputePool::new(thread_count),
            supply_permits: Semaphore::new(MAX_SUPPLIED_STATE_COUNT),
            sweep: Sweep::default(),
            games: GameResources::default(),
            engine,
            snapshots: SnapshotCache::new(snapshot_cache_bytes).into(),
            programs: LruCache::new(MAX_CACHED_PROGRAM_COUNT).into(),
            machine_versions: LruCache::new(MAX_CACHED_EXECUTION_COUNT).into(),
            executions: LruCache::new(MAX_CACHED_EXECUTION_COUNT).into(),
            data_files: LruCache::new(MAX_CACHED_DATA_FILE_COUNT).into(),
        })
    }

    /// Returns the execution of `job`. All tasks on one job share it, and with it the snapshots.
    pub async fn load_execution(
        &self,
        job: JobId,
        spec: &JobSpec,
    ) -> Result<Execution, WorkerError> {
        let version = self.fetch_machine_version(job.batch).await?;
        let definition = JobDefinition {
            program: self.load_program(spec.program, version).await?,
            config: spec.to_machine_config(),
            data: OptionFuture::from(spec.data.map(|data| self.load_data(data)))
                .await
                .transpose()?,
            stride: self.client.get_genesis().compute_job_terms(spec).stride,
        };
        let create_execution = || Execution::new(definition, self.snapshots.clone());
        Ok(self.executions.lock().try_get_or_insert(job, create_execution)?.clone())
    }

    /// Frees the snapshots of a short `job` whose disputes have ended, so that the next dispute
    /// reuses their memory instead of filling the cache.
    pub(crate) fn release_snapshots(&self, job: JobId) {
        let execution = self.executions.lock().peek(&job).cloned();
        let is_short =
            |execution: &&Execution| execution.get_job().config.step_limit <= MAX_DISCARDED_STEPS;
        execution.iter().filter(is_short).for_each(Execution::discard_snapshots);
    }

    /// Downloads and hashes a data file once. [`Execution::new`] compares its commitment.
    async fn load_data(&self, commitment: DataCommitment) -> Result<Arc<SharedData>, WorkerError> {
        let cell = self.data_files.lock().get_or_insert(commitment, Arc::default).clone();
        let initialize_cell = || async {
            let bytes = self.client.fetch_data(&commitment).await?;
            let load = self.pool.run_work(LOAD_PRIORITY, move |_| {
                SharedData::new(bytes).map_err(EngineError::from)
            });
            Ok(Arc::new(load.await?))
        };
        cell.get_or_try_init(initialize_cell).await.cloned()
    }

    /// Reads the version on which `batch` runs once, however many tasks wait for it.
    async fn fetch_machine_version(
        &self,
        batch: BatchNumber,
    ) -> Result<MachineVersion, WorkerError> {
        let cell = self.machine_versions.lock().get_or_insert(batch, Arc::default).clone();
        let initialize_cell = || async {
            Ok(MachineVersion::for_batch(
                self.client.fetch_batch(batch).await?.spec.machine_version,
            ))
        };
        cell.get_or_try_init(initialize_cell).await.copied()
    }

    /// Downloads and translates a program once, however many tasks wait for it.
    async fn load_program(
        &self,
        program: Hash,
        version: MachineVersion,
    ) -> Result<Arc<LoadedProgram>, WorkerError> {
        let cell = self.programs.lock().get_or_insert((program, version), Arc::default).clone();
        let initialize_cell = || async {
            let (elf, engine) = (self.client.fetch_program(&program).await?, self.engine);
            let load = self.pool.run_work(LOAD_PRIORITY, move |_| {
                LoadedProgram::load_for_version(&elf, version, engine)
            });
            Ok(load.await?)
        };
        cell.get_or_try_init(initialize_cell).await.cloned()
    }
}
