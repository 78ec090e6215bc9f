//! Builds executions from this validator's own state.

use crate::Node;
use anyhow::Result;
use gerdt_engine::{Engine, Execution, JobDefinition, LoadedProgram, SnapshotCache};
use gerdt_store::Snapshot;
use gerdt_types::tables::{JobSpecs, ProgramChunks, Programs};
use gerdt_types::{Hash, JobId, StorageError, TableRead};
use lru::LruCache;
use parking_lot::Mutex;
use std::{num::NonZeroUsize, sync::Arc};

const MAX_CACHED_PROGRAM_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
const MAX_CACHED_EXECUTION_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// Lets the replay of a job's next segment resume where the previous one ended.
const SNAPSHOT_CACHE_BYTES: u64 = 64 << 20;

/// The most recently replayed jobs and their programs.
pub struct JobCache {
    node: Node,
    snapshots: Arc<SnapshotCache>,
    programs: Mutex<LruCache<Hash, Arc<LoadedProgram>>>,
    executions: Mutex<LruCache<JobId, Execution>>,
}

impl JobCache {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            snapshots: SnapshotCache::new(SNAPSHOT_CACHE_BYTES).into(),
            programs: LruCache::new(MAX_CACHED_PROGRAM_COUNT).into(),
            executions: LruCache::new(MAX_CACHED_EXECUTION_COUNT).into(),
        }
    }

    /// Returns the execution of `job`. Blocking.
    pub fn load_execution(&self, job: JobId) -> Result<Execution> {
        self.executions.lock().try_get_or_insert(job, || self.create_execution(job)).cloned()
    }

    fn create_execution(&self, job: JobId) -> Result<Execution> {
        let state = self.node.get_executed_state();
        let spec = state.get_row::<JobSpecs>(&job)?;
        let spec = spec.ok_or_else(|| anyhow::anyhow!("job {job} is no longer in the state"))?;
        let mut programs = self.programs.lock();
        let program =
            programs.try_get_or_insert(spec.program, || load_program(&state, spec.program))?;
        let definition = JobDefinition {
            program: program.clone(),
            config: spec.to_machine_config(),
            data: spec.data.map(|data| self.node.load_shared_data(&data)).transpose()?,
            stride: self.node.get_genesis().compute_job_terms(&spec).stride,
        };
        Ok(Execution::new(definition, self.snapshots.clone())?)
    }
}

fn load_program(state: &Snapshot, program: Hash) -> Result<Arc<LoadedProgram>> {
    let record = state.get_row::<Programs>(&program)?;
    let record = record.ok_or_else(|| StorageError(format!("program {program} is missing")))?;
    let chunks = state.scan_rows::<ProgramChunks>(&(program, record.uploader), usize::MAX)?;
    let elf = Vec::from_iter(chunks.into_iter().flat_map(|(_, bytes)| bytes));
    Ok(LoadedProgram::load(&elf, Engine::default())?)
}
