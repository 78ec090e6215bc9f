//! Random access to the states of one job.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;
use gerdt_types::{Interval, Trace};
use gerdt_vm::{Cpu, Hash, InitialMemory, MachineConfig, SharedData, Witness, compute_stride};
use parking_lot::Mutex;

use crate::dissection::{Lookahead, infer_short_interval, list_nested_steps};
use crate::instance::Instance;
use crate::partial_snapshot::PartialSnapshot;
use crate::snapshot::CHUNK_BYTES;
use crate::snapshot_cache::CachePartition;
use crate::{Alteration, Cancellation, EngineError, LoadedProgram, SnapshotCache};

/// Steps between snapshots, per byte of snapshot, in a job's first run. Most jobs are never disputed.
const TRACE_STEPS_PER_BYTE: u64 = 256;
/// The same when a state is requested, which predicts requests for nearby states.
const DISPUTE_STEPS_PER_BYTE: u64 = 16;
/// The same for the steps of one seek, which each later round of a game would repeat.
const SEEK_STEPS_PER_BYTE: u64 = 3;

/// Everything that determines a job's trace (C1).
#[derive(Clone, Debug)]
pub struct JobDefinition {
    pub program: Arc<LoadedProgram>,
    pub config: MachineConfig,
    /// The file that `config.data` names.
    pub data: Option<Arc<SharedData>>,
    /// Steps between checkpoints.
    pub stride: u64,
}

/// What a complete run produces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobOutput {
    pub trace: Trace,
    /// Empty unless the guest halted.
    pub result: Vec<u8>,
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
    alteration: Option<Alteration>,
}

struct Run {
    job: JobDefinition,
    snapshots: CachePartition,
    /// Locked during the first run, so that concurrent callers share it.
    trace: Mutex<Option<Trace>>,
    commitment_time: Mutex<Duration>,
}

impl Execution {
    /// Validates `job`. Nothing runs yet.
    pub fn new(job: JobDefinition, cache: Arc<SnapshotCache>) -> Result<Self, EngineError> {
        InitialMemory::new(job.program.image.clone(), &job.config, job.data.clone())?;
        let (stride, step_limit) = (job.stride, job.config.step_limit);
        if compute_stride(step_limit, stride) != stride {
            return Err(EngineError::InvalidStride { stride, step_limit });
        }
        let run = Run {
            job,
            snapshots: CachePartition::new(cache),
            trace: Mutex::default(),
            commitment_time: Mutex::default(),
        };
        Ok(Self { run: Arc::new(run), alteration: None })
    }

    /// Returns the job that this execution runs.
    pub fn get_job(&self) -> &JobDefinition {
        &self.run.job
    }

    /// Returns the CPU time that computing the trace has spent on hashes and snapshots.
    pub fn get_commitment_time(&self) -> Duration {
        *self.run.commitment_time.lock()
    }

    /// Returns a liar's view of the same run. Its witnesses, states and result remain the honest ones.
    pub fn derive_altered(&self, alteration: Alteration) -> Self {
        Self { run: self.run.clone(), alteration: Some(alteration) }
    }

    /// Runs the job to its end. A repeated call only recomputes the result, from the last snapshot.
    pub fn compute_trace(&self, cancellation: &Cancellation) -> Result<JobOutput, EngineError> {
        let (mut trace, instance) = self.run.ensure_trace(cancellation)?;
        let read_output =
            |instance: &mut Instance| (instance.read_result(), instance.get_cpu().clone());
        let (result, cpu) = match instance {
            Some(mut instance) => read_output(&mut instance),
            None => self.run.inspect_state(u64::MAX, cancellation, read_output)?,
        };
        if let Some(alteration) = self.alteration {
            trace = alteration.alter_trace(&trace, self.run.job.stride);
        }
        Ok(JobOutput { trace, result, cpu })
    }

    /// Computes the state hash at each of `steps`. Ascending order is fastest.
    pub fn compute_hashes(
        &self,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let Some(alteration) = self.alteration else {
            return self.run.compute_hashes(steps, cancellation);
        };
        let honest_state = self.run.ensure_trace(cancellation)?.0.terminal_state;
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
    /// Each round of a flood replays nearly the whole job, whatever the number of hashes. So at a
    /// low `arity` the same pass also computes and caches the next rounds' hashes.
    pub fn compute_dissection(
        &self,
        interval: Interval,
        arity: u32,
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let steps = interval.get_interior_steps(arity);
        let nested_steps = list_nested_steps(interval, arity);
        if nested_steps == steps || self.alteration.is_some() {
            return self.compute_hashes(&steps, cancellation);
        }
        if let Some(hashes) = self.run.find_cached_hashes(&steps) {
            return Ok(hashes);
        }
        let hashes = self.run.compute_hashes(&nested_steps, cancellation)?;
        Ok(self.run.cache_hashes(nested_steps, hashes, &steps))
    }

    /// Creates the witness that leads from the state at `step` to the next one (D3).
    pub fn create_witness(
        &self,
        step: u64,
        cancellation: &Cancellation,
    ) -> Result<Witness, EngineError> {
        match self.run.snapshots.find_partial_snapshot(&[step]) {
            Some(snapshot) => Ok(snapshot.create_witness(step)),
            None => self.run.inspect_state(step, cancellation, Instance::create_witness),
        }
    }

    /// Encodes the state at `step` for [`replay_segment`] (D5).
    pub fn export_state(
        &self,
        step: u64,
        cancellation: &Cancellation,
    ) -> Result<Vec<u8>, EngineError> {
        self.run.inspect_state(step, cancellation, Instance::export_state)
    }
}

impl fmt::Debug for Execution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Execution").field(&self.run.job).field(&self.alteration).finish()
    }
}

impl Run {
    /// Returns the honest trace, and the terminal instance if this call had to run the job.
    fn ensure_trace(
        &self,
        cancellation: &Cancellation,
    ) -> Result<(Trace, Option<Instance>), EngineError> {
        let mut known_trace = cancellation.lock_mutex(&self.trace)?;
        if let Some(trace) = &*known_trace {
            return Ok((trace.clone(), None));
        }
        let mut instance = Instance::new(&self.job)?;
        let mut checkpoints = Vec::new();
        let terminal_state = loop {
            self.run_steps(&mut instance, self.job.stride, cancellation)?;
            let start_time = ThreadTime::now();
            let terminal_state = instance.create_terminal_state();
            if terminal_state.is_none() {
                checkpoints.push(instance.compute_hash());
                self.offer_snapshot(&mut instance, |saved_steps| {
                    saved_steps / TRACE_STEPS_PER_BYTE
                });
            }
            *self.commitment_time.lock() += start_time.elapsed();
            if let Some(state) = terminal_state {
                break state;
            }
        };
        Ok((known_trace.insert(Trace { checkpoints, terminal_state }).clone(), Some(instance)))
    }

    fn compute_hashes(
        &self,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        if let Some(hashes) = self.find_cached_hashes(steps) {
            return Ok(hashes);
        }
        if let Some(interval) = infer_short_interval(steps) {
            return self.dissect_short_interval(interval, steps, cancellation);
        }
        if let Some(lookahead) = Lookahead::from_steps(steps) {
            return self.dissect_with_lookahead(lookahead, steps, cancellation);
        }
        let (mut instance, mut hashes) = (None, Vec::new());
        for &step in steps {
            let next_instance = self.seek_step(instance.take(), step, cancellation)?;
            hashes.push(instance.insert(next_instance).compute_hash());
        }
        if let Some(instance) = instance {
            self.snapshots.insert_instance(instance);
        }
        Ok(hashes)
    }

    /// Returns the hashes at `steps` if they need no machine.
    fn find_cached_hashes(&self, steps: &[u64]) -> Option<Vec<Hash>> {
        (self.snapshots.find_hashes(steps))
            .or_else(|| Some(self.snapshots.find_partial_snapshot(steps)?.compute_hashes(steps)))
    }

    /// Computes the hashes at `steps`, and keeps a partial snapshot of their `interval` if it fits one.
    fn dissect_short_interval(
        &self,
        interval: Interval,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let mut instance = self.seek_step(None, interval.start, cancellation)?;
        let snapshot = instance.record_partial_snapshot(interval.get_step_count());
        let hashes = self.compute_nearby_hashes(&snapshot, instance, steps, cancellation)?;
        if snapshot.covers_steps(steps) {
            self.snapshots.insert_partial_snapshot(snapshot);
        }
        Ok(hashes)
    }

    /// Computes the hashes at `steps`. If the first part fits no partial snapshot, it also precomputes
    /// every part's dissection, which costs less than running up to one of them again.
    fn dissect_with_lookahead(
        &self,
        lookahead: Lookahead,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let mut instance = self.seek_step(None, lookahead.start_step, cancellation)?;
        let snapshot = instance.record_partial_snapshot(steps[0] - lookahead.start_step + 1);
        if snapshot.covers_steps(&steps[..1]) {
            return self.compute_nearby_hashes(&snapshot, instance, steps, cancellation);
        }
        let hashes =
            self.compute_nearby_hashes(&snapshot, instance, &lookahead.steps, cancellation)?;
        Ok(self.cache_hashes(lookahead.steps, hashes, steps))
    }

    /// Caches the `hashes` at the ascending `steps`, and returns those at `requested_steps`.
    fn cache_hashes(
        &self,
        steps: Vec<u64>,
        hashes: Vec<Hash>,
        requested_steps: &[u64],
    ) -> Vec<Hash> {
        let states = steps.into_iter().zip(hashes);
        self.snapshots.insert_hashes(states.clone().collect());
        states.filter(|(step, _)| requested_steps.contains(step)).map(|(_, hash)| hash).collect()
    }

    /// Computes the hashes at the ascending `steps`, first from `snapshot` and then from the `instance`
    /// that has just recorded it.
    fn compute_nearby_hashes(
        &self,
        snapshot: &PartialSnapshot,
        mut instance: Instance,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let covered_count = steps.partition_point(|&step| snapshot.covers_steps(&[step]));
        let mut hashes = snapshot.compute_hashes(&steps[..covered_count]);
        for &step in &steps[covered_count..] {
            match step.checked_sub(instance.get_cpu().step_count) {
                Some(step_count) => self.run_steps(&mut instance, step_count, cancellation)?,
                // Recording has executed the job's last step, which no partial snapshot covers.
                None => instance = self.seek_step(None, step, cancellation)?,
            }
            hashes.push(instance.compute_hash());
        }
        self.snapshots.insert_instance(instance);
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
        self.snapshots.insert_instance(instance);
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
        let mut instance =
            self.restore_instance(instance.or_else(|| self.snapshots.take_instance(step)), step)?;
        let step_count = step - instance.get_cpu().step_count;
        self.run_steps(&mut instance, step_count, cancellation)?;
        self.offer_snapshot(&mut instance, |saved_steps| {
            (saved_steps / DISPUTE_STEPS_PER_BYTE).max(step_count / SEEK_STEPS_PER_BYTE)
        });
        Ok(instance)
    }

    /// Advances `instance`, or a new machine, to the latest snapshot at or before `step`.
    fn restore_instance(
        &self,
        instance: Option<Instance>,
        step: u64,
    ) -> Result<Instance, EngineError> {
        let mut instance = instance.map_or_else(|| Instance::new(&self.job), Ok)?;
        if let Some(snapshot) = self.snapshots.find_snapshot(step)
            && snapshot.cpu.step_count > instance.get_cpu().step_count
        {
            instance.restore_snapshot(&snapshot);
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

    /// Takes a snapshot if it copies less than `compute_max_bytes` of the steps that it saves.
    fn offer_snapshot(&self, instance: &mut Instance, compute_max_bytes: impl Fn(u64) -> u64) {
        let step = instance.get_cpu().step_count;
        let previous = self.snapshots.find_snapshot(step);
        let max_bytes = compute_max_bytes(
            step - previous.as_ref().map_or(0, |snapshot| snapshot.cpu.step_count),
        );
        if max_bytes > CHUNK_BYTES
            && max_bytes > instance.compute_snapshot_bytes(previous.as_deref())
            && self.snapshots.can_hold(instance.compute_snapshot_bytes(None))
        {
            self.snapshots.insert_snapshot(instance.create_snapshot(previous.as_deref()));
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
    let mut instance = Instance::from_state(job, state)?;
    let actual = instance.compute_hash();
    if actual != start_hash {
        return Err(EngineError::WrongStartHash { expected: start_hash, actual });
    }
    instance.run_steps(step_count, cancellation, || Instance::from_state(job, state))?;
    Ok(instance.compute_hash())
}
