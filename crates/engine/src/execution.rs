//! Random access to the states of one job.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;
use gerdt_types::{Interval, Trace};
use gerdt_vm::dataset::Dataset;
use gerdt_vm::{
    ConfigError, Cpu, Hash, InitialMemory, MachineConfig, SharedData, Witness, compute_stride,
};
use parking_lot::Mutex;

#[cfg(feature = "forgery")]
use crate::Alteration;
use crate::cancellation::PriorityInheritanceMutex;
use crate::dissection::{
    MAX_LOGGED_DATASET_STEPS, MAX_LOGGED_STEPS, MAX_PARTIAL_SNAPSHOT_STEPS, list_nested_steps,
};
use crate::instance::Instance;
use crate::progress::{ProgressStore, read_progress, write_progress};
use crate::snapshot::CHUNK_BYTES;
use crate::snapshot_cache::{CachePartition, SnapshotOrigin};
use crate::{Cancellation, EngineError, LoadedProgram, SnapshotCache};

/// Steps between snapshots, per byte of snapshot, in a job's first run. Most jobs are never disputed.
const TRACE_STEPS_PER_BYTE: u64 = 256;
/// The same when a state is requested, which predicts requests for nearby states.
const DISPUTE_STEPS_PER_BYTE: u64 = 4;
/// If this many snapshots fit the cache, a dissection may take one per part.
const SMALL_SNAPSHOT_COUNT: u64 = 1024;

/// Everything that determines a job's trace (C1).
#[derive(Clone, Debug)]
pub struct JobDefinition {
    pub program: Arc<LoadedProgram>,
    pub config: MachineConfig,
    /// The file that `config.data` names.
    pub data: Option<Arc<SharedData>>,
    /// The dataset that `config.dataset` names. An unavailable chunk is an error of the run.
    pub dataset: Option<Arc<Dataset>>,
    /// Steps between checkpoints.
    pub stride: u64,
}

impl JobDefinition {
    pub(crate) fn create_initial_memory(&self) -> Result<InitialMemory, ConfigError> {
        InitialMemory::new(
            self.program.image.clone(),
            &self.config,
            self.data.clone(),
            self.dataset.clone(),
        )
    }
}

/// What a complete run produces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobOutput {
    pub trace: Trace,
    /// Empty unless the guest halted.
    pub result: Vec<u8>,
    /// The last 64 KiB of standard error, also of a guest that failed.
    pub standard_error: Vec<u8>,
    /// The final pc and registers.
    pub cpu: Cpu,
}

/// A handle to one job's run. Each request resumes from the nearest snapshot, or else from the start.
///
/// A `step` is a number of executed steps. Beyond the end of the run it names the terminal state (C2).
/// Clones share the snapshots, which are freed with the last clone.
#[derive(Clone)]
pub struct Execution {
    run: Arc<Run>,
    #[cfg(feature = "forgery")]
    alteration: Option<Alteration>,
}

struct Run {
    job: JobDefinition,
    cache: Arc<ExecutionCache>,
}

/// What the executions of one job have computed. It retains neither the program nor the data file.
pub struct ExecutionCache {
    snapshots: CachePartition,
    /// Locked during the first run, so that concurrent callers share it.
    trace: PriorityInheritanceMutex<Option<Trace>>,
    commitment_time: Mutex<Duration>,
}

impl ExecutionCache {
    pub fn new(config: &MachineConfig, cache: Arc<SnapshotCache>) -> Arc<Self> {
        let snapshots = CachePartition::new(cache, config.data);
        Arc::new(Self { snapshots, trace: Default::default(), commitment_time: Mutex::default() })
    }

    /// Frees the snapshots. Later requests compute their states again.
    pub fn discard_snapshots(&self) {
        self.snapshots.clear_entries();
    }
}

impl Execution {
    /// Validates `job`. Nothing runs yet.
    pub fn new(job: JobDefinition, cache: Arc<SnapshotCache>) -> Result<Self, EngineError> {
        let cache = ExecutionCache::new(&job.config, cache);
        Self::with_cache(job, cache)
    }

    /// Like [`Self::new`], with a `cache` that only executions of the same `job` have used.
    pub fn with_cache(job: JobDefinition, cache: Arc<ExecutionCache>) -> Result<Self, EngineError> {
        job.create_initial_memory()?;
        let (stride, step_limit) = (job.stride, job.config.step_limit);
        if compute_stride(step_limit, stride) != stride {
            return Err(EngineError::InvalidStride { stride, step_limit });
        }
        Ok(Self {
            run: Arc::new(Run { job, cache }),
            #[cfg(feature = "forgery")]
            alteration: None,
        })
    }

    /// Returns the job that this execution runs.
    pub fn get_job(&self) -> &JobDefinition {
        &self.run.job
    }

    /// Returns the CPU time that computing the trace has spent on hashes and snapshots.
    pub fn get_commitment_time(&self) -> Duration {
        *self.run.cache.commitment_time.lock()
    }

    /// Frees the snapshots of all clones. Later requests compute their states again.
    pub fn discard_snapshots(&self) {
        self.run.cache.discard_snapshots();
    }

    /// Returns a liar's view of the same run. Its witnesses, states and result remain the honest ones.
    #[cfg(feature = "forgery")]
    pub fn derive_altered(&self, alteration: Alteration) -> Self {
        Self { run: self.run.clone(), alteration: Some(alteration) }
    }

    /// Runs the job to its end. A repeated call only recomputes the result, from the last snapshot.
    pub fn compute_trace(&self, cancellation: &Cancellation) -> Result<JobOutput, EngineError> {
        self.resume_trace(&mut (), cancellation)
    }

    /// Like [`Self::compute_trace`], but continues from the progress in `store`, and saves it there.
    pub fn resume_trace(
        &self,
        store: &mut dyn ProgressStore,
        cancellation: &Cancellation,
    ) -> Result<JobOutput, EngineError> {
        let (trace, instance) = self.run.ensure_trace(store, cancellation)?;
        let read_output = |instance: &mut Instance| {
            (instance.read_result(), instance.read_standard_error(), instance.get_cpu().clone())
        };
        let (result, standard_error, cpu) = match instance {
            Some(mut instance) => {
                let output = read_output(&mut instance);
                instance.offer_memory();
                output
            }
            None => self.run.inspect_state(u64::MAX, cancellation, read_output)?,
        };
        #[cfg(feature = "forgery")]
        let trace = match self.alteration {
            Some(alteration) => alteration.alter_trace(&trace, self.run.job.stride),
            None => trace,
        };
        Ok(JobOutput { trace, result, standard_error, cpu })
    }

    /// Computes the state hash at each of `steps`. Ascending order is fastest.
    pub fn compute_hashes(
        &self,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        #[cfg(feature = "forgery")]
        if let Some(alteration) = self.alteration {
            return self.compute_altered_hashes(alteration, steps, cancellation);
        }
        self.run.compute_hashes(steps, cancellation)
    }

    #[cfg(feature = "forgery")]
    fn compute_altered_hashes(
        &self,
        alteration: Alteration,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let honest_state = self.run.ensure_trace(&mut (), cancellation)?.0.terminal_state;
        let fabricate_hash = |&step: &u64| alteration.fabricate_hash(step, &honest_state);
        let honest_steps: Vec<u64> =
            steps.iter().copied().filter(|step| fabricate_hash(step).is_none()).collect();
        let mut honest_hashes = self.run.compute_hashes(&honest_steps, cancellation)?.into_iter();
        Ok(steps
            .iter()
            .filter_map(|step| fabricate_hash(step).or_else(|| honest_hashes.next()))
            .collect())
    }

    /// Computes the interior hashes of the dissection of `interval` into `arity` parts (D2).
    ///
    /// It also caches what later rounds of the game need, as far as that is cheap.
    pub fn compute_dissection(
        &self,
        interval: Interval,
        arity: u32,
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let steps = interval.get_interior_steps(arity);
        #[cfg(feature = "forgery")]
        if let Some(alteration) = self.alteration {
            return self.compute_altered_hashes(alteration, &steps, cancellation);
        }
        if self.has_cached_move(interval, arity) {
            return self.compute_hashes(&steps, cancellation);
        }
        let mut instance = self.run.seek_step(None, interval.start, cancellation)?;
        self.run.offer_snapshot(&mut instance, SnapshotOrigin::Dispute);
        if interval.get_step_count() <= MAX_PARTIAL_SNAPSHOT_STEPS {
            return self.run.dissect_short_interval(instance, interval, &steps, cancellation);
        }
        let nested_steps = list_nested_steps(interval, arity);
        let hashes = self.run.execute_to_hashes(Some(instance), &nested_steps, cancellation)?;
        if nested_steps == steps {
            return Ok(hashes);
        }
        let states = nested_steps.into_iter().zip(hashes);
        self.run.cache.snapshots.insert_hashes(states.clone().collect());
        Ok(states.filter(|(step, _)| steps.contains(step)).map(|(_, hash)| hash).collect())
    }

    /// Whether the dissection of `interval`, or its witness if it has one step, needs no machine.
    pub fn has_cached_move(&self, interval: Interval, arity: u32) -> bool {
        let snapshots = &self.run.cache.snapshots;
        match interval.get_interior_steps(arity).as_slice() {
            [] => snapshots.find_partial_snapshot(&[interval.start]).is_some(),
            steps => {
                snapshots.find_hashes(steps).is_some()
                    || snapshots.find_partial_snapshot(steps).is_some()
            }
        }
    }

    /// Announces a request for `step`. Returns whether a snapshot precedes `step` in its segment,
    /// and defers that snapshot's eviction.
    pub fn protect_snapshot(&self, step: u64) -> bool {
        self.run.cache.snapshots.protect_snapshot(step - step % self.run.job.stride..=step)
    }

    /// Creates the witness that leads from the state at `step` to the next one (D3).
    pub fn create_witness(
        &self,
        step: u64,
        cancellation: &Cancellation,
    ) -> Result<Witness, EngineError> {
        match self.run.cache.snapshots.find_partial_snapshot(&[step]) {
            Some(snapshot) => Ok(snapshot.create_witness(step)),
            None => Ok(self.run.inspect_state(step, cancellation, Instance::create_witness)??),
        }
    }

    /// Encodes the state at `step` for [`replay_segment`] (D5).
    pub fn export_state(
        &self,
        step: u64,
        cancellation: &Cancellation,
    ) -> Result<Vec<u8>, EngineError> {
        self.run.inspect_state(step, cancellation, |instance| {
            let mut bytes = Vec::new();
            instance.write_state(&mut bytes).expect("writing to a Vec cannot fail");
            bytes
        })
    }

    /// Passes the size of [`Self::export_state`]'s bytes to `read`, with a function that returns any range of them.
    pub fn read_state<T>(
        &self,
        step: u64,
        cancellation: &Cancellation,
        read: impl FnOnce(usize, &dyn Fn(Range<usize>) -> Vec<u8>) -> T,
    ) -> Result<T, EngineError> {
        self.run.inspect_state(step, cancellation, |instance| {
            let (size_bytes, read_range) = instance.create_state_reader();
            read(size_bytes, &read_range)
        })
    }
}

impl fmt::Debug for Execution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Execution").field(&self.run.job).finish()
    }
}

impl Run {
    /// Returns the honest trace, and the terminal instance if this call had to run the job.
    fn ensure_trace(
        &self,
        store: &mut dyn ProgressStore,
        cancellation: &Cancellation,
    ) -> Result<(Trace, Option<Instance>), EngineError> {
        let mut known_trace = self.cache.trace.lock_value(cancellation)?;
        if let Some(trace) = &*known_trace {
            return Ok((trace.clone(), None));
        }
        let mut progress = None;
        store.load_progress(&mut |bytes| progress = read_progress(&self.job, bytes));
        let (mut checkpoints, mut instance) = match progress {
            Some(progress) => progress,
            None => (Vec::new(), Instance::for_trace(&self.job)?),
        };
        let terminal_state = loop {
            self.run_steps(&mut instance, self.job.stride, cancellation)?;
            let start_time = ThreadTime::now();
            let terminal_state = instance.create_terminal_state();
            if terminal_state.is_none() {
                checkpoints.push(instance.compute_hash());
                self.offer_snapshot(&mut instance, SnapshotOrigin::Trace);
            }
            *self.cache.commitment_time.lock() += start_time.elapsed();
            if let Some(state) = terminal_state {
                break state;
            }
            store.offer_progress(&mut |output| {
                write_progress(&self.job, &checkpoints, &mut instance, output)
            });
        };
        Ok((known_trace.insert(Trace { checkpoints, terminal_state }).clone(), Some(instance)))
    }

    fn compute_hashes(
        &self,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        if let Some(hashes) = self.cache.snapshots.find_hashes(steps) {
            return Ok(hashes);
        }
        match self.cache.snapshots.find_partial_snapshot(steps) {
            Some(snapshot) => Ok(snapshot.compute_hashes(steps)),
            None => self.execute_to_hashes(None, steps, cancellation),
        }
    }

    /// Computes the hashes at `steps` on a machine, reusing `instance` if possible.
    fn execute_to_hashes(
        &self,
        instance: Option<Instance>,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let Some((&first, &last)) = steps.first().zip(steps.last()) else { return Ok(Vec::new()) };
        let (mut instance, mut hashes) =
            (self.seek_step(instance, first, cancellation)?, Vec::new());
        if steps.is_sorted() && (1..=MAX_LOGGED_STEPS).contains(&(last - first)) {
            let has_dataset = self.job.dataset.is_some();
            let log_steps = if has_dataset { MAX_LOGGED_DATASET_STEPS } else { u64::MAX };
            let get_log_index = |step: &u64| (step - first) / log_steps;
            for steps in steps.chunk_by(|left, right| get_log_index(left) == get_log_index(right)) {
                instance = self.seek_step(Some(instance), steps[0], cancellation)?;
                hashes.extend(instance.compute_logged_hashes(steps, cancellation)?);
            }
        } else {
            // More large snapshots per game would let the cache hold those of fewer games.
            let is_small =
                self.cache.snapshots.can_hold(SMALL_SNAPSHOT_COUNT * instance.compute_size_bytes());
            for (index, &step) in steps.iter().enumerate() {
                instance = self.seek_step(Some(instance), step, cancellation)?;
                hashes.push(instance.compute_hash());
                if is_small || index == steps.len() / 2 {
                    self.offer_snapshot(&mut instance, SnapshotOrigin::Dispute);
                }
            }
        }
        self.cache.snapshots.insert_instance(instance);
        Ok(hashes)
    }

    /// Computes the hashes at the interior `steps` of `interval`, at whose start `instance` is, and
    /// keeps a partial snapshot if they fit one.
    fn dissect_short_interval(
        &self,
        mut instance: Instance,
        interval: Interval,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let snapshot = instance.record_partial_snapshot(interval.get_step_count());
        self.cache.snapshots.insert_instance(instance);
        let covered_count = steps.partition_point(|&step| snapshot.covers_steps(&[step]));
        let mut hashes = snapshot.compute_hashes(&steps[..covered_count]);
        hashes.extend(self.execute_to_hashes(None, &steps[covered_count..], cancellation)?);
        if covered_count == steps.len() {
            self.cache.snapshots.insert_partial_snapshot(snapshot);
        }
        Ok(hashes)
    }

    fn inspect_state<T>(
        &self,
        step: u64,
        cancellation: &Cancellation,
        inspect: impl FnOnce(&mut Instance) -> T,
    ) -> Result<T, EngineError> {
        let mut instance = self.seek_step(None, step, cancellation)?;
        let value = inspect(&mut instance);
        self.offer_snapshot(&mut instance, SnapshotOrigin::Dispute);
        self.cache.snapshots.insert_instance(instance);
        Ok(value)
    }

    /// Returns a machine in the state at `step`, reusing `instance` if possible.
    fn seek_step(
        &self,
        instance: Option<Instance>,
        step: u64,
        cancellation: &Cancellation,
    ) -> Result<Instance, EngineError> {
        let instance = instance.filter(|instance| instance.get_cpu().step_count <= step);
        let mut instance = self.restore_instance(
            instance.or_else(|| self.cache.snapshots.take_instance(step)),
            step,
        )?;
        let step_count = step - instance.get_cpu().step_count;
        self.run_steps(&mut instance, step_count, cancellation)?;
        Ok(instance)
    }

    /// Advances `instance`, or a new machine, to the latest snapshot at or before `step`.
    fn restore_instance(
        &self,
        instance: Option<Instance>,
        step: u64,
    ) -> Result<Instance, EngineError> {
        let mut instance = instance.map_or_else(|| Instance::new(&self.job), Ok)?;
        if let Some(snapshot) = self.cache.snapshots.find_snapshot(step)
            && snapshot.cpu.step_count > instance.get_cpu().step_count
        {
            instance.restore_snapshot(&snapshot)?;
        }
        Ok(instance)
    }

    fn run_steps(
        &self,
        instance: &mut Instance,
        step_count: u64,
        cancellation: &Cancellation,
    ) -> Result<(), EngineError> {
        let start_step = instance.get_cpu().step_count;
        instance.run_steps(step_count, cancellation, || self.restore_instance(None, start_step))
    }

    /// Takes a snapshot if it saves enough steps per copied byte.
    fn offer_snapshot(&self, instance: &mut Instance, origin: SnapshotOrigin) {
        let min_steps_per_byte = match origin {
            SnapshotOrigin::Trace => TRACE_STEPS_PER_BYTE,
            SnapshotOrigin::Dispute => DISPUTE_STEPS_PER_BYTE,
        };
        let step = instance.get_cpu().step_count;
        let previous = self.cache.snapshots.find_snapshot(step);
        let saved_steps = step - previous.as_ref().map_or(0, |snapshot| snapshot.cpu.step_count);
        let max_bytes = saved_steps / min_steps_per_byte;
        if max_bytes > CHUNK_BYTES
            && instance.is_snapshot_smaller(previous.as_deref(), max_bytes)
            && self.cache.snapshots.can_hold(instance.compute_size_bytes())
        {
            self.cache
                .snapshots
                .insert_snapshot(instance.create_snapshot(previous.as_deref()), origin);
        }
    }
}

/// Checks the untrusted `state` against `start_hash`, applies `step_count` steps and returns the hash (D5).
///
/// The state need not be reachable: its registers, step count and writable memory may be fabricated.
pub fn replay_segment(
    job: &JobDefinition,
    state: &[u8],
    start_hash: Hash,
    step_count: u64,
    cancellation: &Cancellation,
) -> Result<Hash, EngineError> {
    replay_steps(|| Instance::from_state(job, state), start_hash, step_count, cancellation)
}

/// Like [`replay_segment`], from the state before the job's first step. It takes no snapshot.
pub fn replay_first_segment(
    job: &JobDefinition,
    start_hash: Hash,
    step_count: u64,
    cancellation: &Cancellation,
) -> Result<Hash, EngineError> {
    replay_steps(|| Instance::for_trace(job), start_hash, step_count, cancellation)
}

fn replay_steps(
    create_instance: impl Fn() -> Result<Instance, EngineError>,
    start_hash: Hash,
    step_count: u64,
    cancellation: &Cancellation,
) -> Result<Hash, EngineError> {
    let mut instance = create_instance()?;
    let actual = instance.compute_hash();
    if actual != start_hash {
        return Err(EngineError::WrongStartHash { expected: start_hash, actual });
    }
    instance.run_steps(step_count, cancellation, create_instance)?;
    let end_hash = instance.compute_hash();
    instance.offer_memory();
    Ok(end_hash)
}
