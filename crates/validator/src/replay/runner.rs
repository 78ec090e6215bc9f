//! The interface between the replay service and the engine.

use super::state_storage::StartState;
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, future::BoxFuture};
use gerdt_engine::{
    Cancellation, Engine, EngineError, Execution, JobDefinition, LoadedProgram, SnapshotCache,
    replay_first_segment, replay_segment,
};
use gerdt_types::{Hash, JobId};
use gerdt_vm::{MachineConfig, MachineVersion, SharedData, TerminalState, dataset::Dataset};
use std::sync::{Arc, atomic::AtomicU64};

/// Lets the replay of a job's next segment resume where the previous one ended.
pub(super) const SNAPSHOT_CACHE_BYTES: u64 = 32 << 20;

/// Executes untrusted programs for the replay service.
pub trait ReplayRunner: Send + Sync {
    /// Executes `request`, and adds the CPU time to `cpu_time_ms` as it is used. Dropping the future
    /// cancels the execution.
    fn run_replay<'a>(
        &'a self,
        request: &'a ReplayRequest,
        cpu_time_ms: &'a AtomicU64,
    ) -> BoxFuture<'a, Result<ReplayOutput>>;
}

/// Everything that one execution needs.
pub struct ReplayRequest {
    pub(super) program_hash: Hash,
    /// That of the job's batch.
    pub(super) machine_version: u32,
    pub(super) elf: Vec<u8>,
    pub(super) data: Option<Arc<SharedData>>,
    pub(super) dataset: Option<Arc<Dataset>>,
    pub(super) command: Command,
    /// Empty unless the operation is [`Operation::ReplaySegment`].
    pub(super) start_state: StartState,
    /// The CPU scheduling priority, from 0 to 19.
    pub(super) niceness: i32,
}

/// The part of a request that differs between the jobs of one program.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Command {
    pub job: JobId,
    pub config: MachineConfig,
    pub stride: u64,
    pub operation: Operation,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Operation {
    /// Executes the whole job (D6).
    ReplayJob,
    /// Executes one stride from an untrusted state (D5).
    ReplaySegment { start_hash: Hash },
    /// Executes from c_0, or from a snapshot, to the end of the segment.
    RecomputeSegment { segment_index: u32, start_hash: Hash },
}

/// What an execution observed.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ReplayOutput {
    Job {
        trace_digest: Hash,
        terminal_state: Box<TerminalState>,
    },
    Segment {
        end_hash: Hash,
    },
    /// The supplied or recomputed state does not have the segment's `start_hash`.
    WrongStartState,
}

impl Operation {
    /// Returns the most steps that this operation executes.
    pub fn get_max_steps(self, step_limit: u64, stride: u64) -> u64 {
        step_limit.min(match self {
            Self::ReplayJob => step_limit,
            Self::ReplaySegment { .. } => stride,
            Self::RecomputeSegment { segment_index, .. } => (u64::from(segment_index) + 1) * stride,
        })
    }
}

/// A loaded program, with the snapshots of its latest job.
pub(super) struct Replayer {
    program: Arc<LoadedProgram>,
    data: Option<Arc<SharedData>>,
    dataset: Option<Arc<Dataset>>,
    snapshots: Arc<SnapshotCache>,
    latest_execution: Option<(JobId, Execution)>,
}

impl Replayer {
    pub fn new(
        elf: &[u8],
        machine_version: u32,
        data: Option<Arc<SharedData>>,
        dataset: Option<Arc<Dataset>>,
        engine: Engine,
    ) -> Result<Self> {
        let snapshots = SnapshotCache::new(SNAPSHOT_CACHE_BYTES).into();
        let program = LoadedProgram::load_for_version(
            elf,
            MachineVersion::for_batch(machine_version),
            engine,
        )?;
        Ok(Self { program, data, dataset, snapshots, latest_execution: None })
    }

    pub fn run_command(&mut self, command: &Command, start_state: &[u8]) -> Result<ReplayOutput> {
        let (stride, cancellation) = (command.stride, &Cancellation::default());
        let execution = self.load_execution(command)?;
        Ok(match command.operation {
            Operation::ReplayJob => {
                let trace = execution.compute_trace(cancellation)?.trace;
                let trace_digest = trace.compute_digest();
                ReplayOutput::Job { trace_digest, terminal_state: trace.terminal_state.into() }
            }
            Operation::ReplaySegment { start_hash } => {
                let job = execution.get_job();
                convert_segment_result(replay_segment(
                    job,
                    start_state,
                    start_hash,
                    stride,
                    cancellation,
                ))?
            }
            // A later segment has another class, and so another process, which a snapshot would not reach.
            Operation::RecomputeSegment { segment_index: 0, start_hash } => {
                let job = execution.get_job();
                convert_segment_result(replay_first_segment(job, start_hash, stride, cancellation))?
            }
            Operation::RecomputeSegment { segment_index, start_hash } => {
                let step = u64::from(segment_index) * stride;
                let hashes = execution.compute_hashes(&[step, step + stride], cancellation)?;
                match hashes[0] == start_hash {
                    true => ReplayOutput::Segment { end_hash: hashes[1] },
                    false => ReplayOutput::WrongStartState,
                }
            }
        })
    }

    fn load_execution(&mut self, command: &Command) -> Result<&Execution> {
        let execution = match self.latest_execution.take().filter(|(job, _)| *job == command.job) {
            Some((_, execution)) => execution,
            None => {
                let definition = JobDefinition {
                    program: self.program.clone(),
                    config: command.config.clone(),
                    data: self.data.clone(),
                    stride: command.stride,
                    dataset: self.dataset.clone(),
                };
                Execution::new(definition, self.snapshots.clone())?
            }
        };
        Ok(&self.latest_execution.insert((command.job, execution)).1)
    }
}

fn convert_segment_result(result: Result<Hash, EngineError>) -> Result<ReplayOutput> {
    Ok(match result {
        Err(error) if error.is_invalid_state() => ReplayOutput::WrongStartState,
        result => ReplayOutput::Segment { end_hash: result? },
    })
}

/// Interprets each request on the calling thread, without isolation. It is for simulations and
/// tests, whose programs are trusted.
pub struct InlineRunner;

impl ReplayRunner for InlineRunner {
    fn run_replay<'a>(
        &'a self,
        request: &'a ReplayRequest,
        _cpu_time_ms: &'a AtomicU64,
    ) -> BoxFuture<'a, Result<ReplayOutput>> {
        let run = async {
            let start_state = request.start_state.read_bytes().await?;
            Replayer::new(
                &request.elf,
                request.machine_version,
                request.data.clone(),
                request.dataset.clone(),
                Engine::Interpreter,
            )?
            .run_command(&request.command, &start_state)
        };
        run.boxed()
    }
}
