//! Runs replays in confined child processes, so that no program can crash the validator, exhaust
//! its memory or read its keys.

mod child;
mod handle;
mod sandbox;

pub use child::serve_replay_requests;

use super::runner::{ReplayOutput, ReplayRequest, ReplayRunner, SNAPSHOT_CACHE_BYTES};
use anyhow::{Context, Result};
use child::Setup;
use futures::{FutureExt, future::BoxFuture};
use gerdt_engine::Engine;
use gerdt_types::{BatchNumber, Hash, decode, encode};
use gerdt_vm::DataCommitment;
use handle::{ChildProcess, Limits};
use parking_lot::Mutex;
use std::sync::{Arc, atomic::AtomicU64};
use std::{collections::VecDeque, time::Duration};
use tokio::{process::Command, time::Instant};
use tokio_util::task::AbortOnDropHandle;

/// Covers the start of a process, and loading and translating the largest program and data file.
const BASE_CPU_TIME_MS: u64 = 30_000;
/// A fifth of the rate of the slowest program that was measured.
const MIN_STEPS_PER_MS: u64 = 1000;
/// The engine's tables for a program, per byte of it.
const PROGRAM_MEMORY_FACTOR: u64 = 32;
/// Covers the engine and its translations.
const BASE_MEMORY_BYTES: u64 = (512 << 20) + SNAPSHOT_CACHE_BYTES;
/// Covers a dataset's tree, its cached chunks, and the resident chunks of two machines.
const DATASET_MEMORY_BYTES: u64 = 128 << 20;
/// An idle process keeps its translated program and its snapshots.
const MAX_IDLE_PROCESS_COUNT: usize = 8;
/// Of the programs and data files of the idle processes. It exceeds those of any one job.
const MAX_IDLE_BYTES: u64 = 2 << 30;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The runner of a production validator. It needs a Tokio runtime.
pub struct SubprocessRunner {
    create_command: Box<dyn Fn(Engine) -> Command + Send + Sync>,
    /// The fastest engine that has passed the self-test.
    engine: Engine,
    /// The most recently used process is last.
    idle_processes: Arc<Mutex<VecDeque<IdleProcess>>>,
}

/// A process serves one batch only, so that a program that takes it over cannot falsify the replays
/// of another.
#[derive(Clone, Copy, PartialEq)]
struct ProcessKey {
    batch: BatchNumber,
    program_hash: Hash,
    data: Option<DataCommitment>,
    dataset: Option<Hash>,
    engine: Engine,
    niceness: i32,
}

struct IdleProcess {
    key: ProcessKey,
    process: ChildProcess,
    size_bytes: u64,
    deadline: Instant,
    _timer: AbortOnDropHandle<()>,
}

impl SubprocessRunner {
    /// Runs the self-test of each engine. `create_command` returns a command that calls
    /// [`serve_replay_requests`] with the given engine.
    pub async fn new(
        create_command: impl Fn(Engine) -> Command + Send + Sync + 'static,
    ) -> Result<Self> {
        let run_self_test = async |engine| {
            let limits = Limits { cpu_time_ms: BASE_CPU_TIME_MS, memory_bytes: BASE_MEMORY_BYTES };
            let mut process = ChildProcess::spawn(create_command(engine))?;
            process
                .exchange_frames(&[&encode(&Setup::SelfTest)], None, limits, &AtomicU64::new(0))
                .await
        };
        run_self_test(Engine::Interpreter).await.context("the interpreter's self-test failed")?;
        let mut engine = Engine::default();
        if let Err(error) = run_self_test(engine).await {
            tracing::error!(
                "the translator's self-test failed; replays use the interpreter: {error:#}"
            );
            engine = Engine::Interpreter;
        }
        tracing::info!(%engine, "the replay engine passed its self-test");
        Ok(Self {
            create_command: Box::new(create_command),
            engine,
            idle_processes: Arc::default(),
        })
    }

    async fn run_on_engine(
        &self,
        request: &ReplayRequest,
        engine: Engine,
        cpu_time_ms: &AtomicU64,
    ) -> Result<ReplayOutput> {
        let &ReplayRequest { program_hash, machine_version, niceness, ref command, .. } = request;
        let (batch, data, dataset) =
            (command.job.batch, command.config.data, command.config.dataset);
        let key = ProcessKey { batch, program_hash, data, dataset, engine, niceness };
        let limits = compute_limits(request);
        let mut process = match self.take_idle_process(key) {
            Some(process) => process,
            None => {
                let mut process = ChildProcess::spawn((self.create_command)(engine))?;
                let chunk_roots =
                    request.dataset.as_ref().map(|dataset| dataset.get_tree().list_chunk_roots());
                let setup = encode(&Setup::Program {
                    niceness,
                    machine_version,
                    has_data: data.is_some(),
                    chunk_roots,
                });
                let data_bytes = request.data.as_ref().map_or(&[][..], |data| data.get_bytes());
                let frames = [&setup, &request.elf, data_bytes];
                process.exchange_frames(&frames, None, limits, cpu_time_ms).await?;
                process
            }
        };
        process.set_dataset(request.dataset.clone());
        let (frames, state) = ([&encode(command)[..]], Some(&request.start_state));
        let output = decode(&process.exchange_frames(&frames, state, limits, cpu_time_ms).await?)?;
        process.set_dataset(None);
        if command.config.memory_bytes <= super::queue::MAX_SMALL_MEMORY_BYTES {
            let data_bytes = data.map_or(0, |data| data.length_bytes);
            let size_bytes = PROGRAM_MEMORY_FACTOR * request.elf.len() as u64 + 2 * data_bytes;
            self.add_idle_process(key, process, size_bytes);
        }
        Ok(output)
    }

    fn take_idle_process(&self, key: ProcessKey) -> Option<ChildProcess> {
        let mut idle_processes = self.idle_processes.lock();
        idle_processes.retain_mut(|idle| idle.process.is_running());
        let index = idle_processes.iter().rposition(|idle| idle.key == key)?;
        idle_processes.remove(index).map(|idle| idle.process)
    }

    fn add_idle_process(&self, key: ProcessKey, process: ChildProcess, size_bytes: u64) {
        let mut idle_processes = self.idle_processes.lock();
        let (weak_processes, deadline) =
            (Arc::downgrade(&self.idle_processes), Instant::now() + IDLE_TIMEOUT);
        let _timer = AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep_until(deadline).await;
            if let Some(processes) = weak_processes.upgrade() {
                processes.lock().retain(|idle| idle.deadline > deadline);
            }
        }));
        idle_processes.push_back(IdleProcess { key, process, size_bytes, deadline, _timer });
        let kept_count =
            count_kept_processes(idle_processes.iter().rev().map(|idle| idle.size_bytes));
        let excess_count = idle_processes.len() - kept_count;
        idle_processes.drain(..excess_count);
    }
}

/// Returns how many of the idle processes with `sizes`, most recent first, fit the limits.
fn count_kept_processes(sizes: impl Iterator<Item = u64>) -> usize {
    let mut total_bytes = 0;
    let is_kept = |size_bytes: &u64| {
        total_bytes += size_bytes;
        total_bytes <= MAX_IDLE_BYTES
    };
    sizes.take(MAX_IDLE_PROCESS_COUNT).take_while(is_kept).count()
}

impl ReplayRunner for SubprocessRunner {
    fn run_replay<'a>(
        &'a self,
        request: &'a ReplayRequest,
        cpu_time_ms: &'a AtomicU64,
    ) -> BoxFuture<'a, Result<ReplayOutput>> {
        let run = async {
            match self.run_on_engine(request, self.engine, cpu_time_ms).await {
                Err(error) if self.engine == Engine::Translator => {
                    let job = request.command.job;
                    tracing::error!(%job, "a replay failed; falling back to the interpreter: {error:#}");
                    self.run_on_engine(request, Engine::Interpreter, cpu_time_ms).await
                }
                result => result,
            }
        };
        run.boxed()
    }
}

/// Returns limits that only a defective engine exceeds.
fn compute_limits(request: &ReplayRequest) -> Limits {
    let (command, config) = (&request.command, &request.command.config);
    let max_steps = command.operation.get_max_steps(config.step_limit, command.stride);
    let data_bytes = config.data.map_or(0, |data| data.length_bytes);
    // A machine has hashes beside its memory, and restoring it can need a second machine.
    let machine_bytes = 3 * (config.memory_bytes + data_bytes);
    // Each checkpoint can hash the whole memory, at the cost of a slow step per 16 bytes.
    let hashing_steps = max_steps.div_ceil(command.stride) * (config.memory_bytes / 16);
    Limits {
        cpu_time_ms: BASE_CPU_TIME_MS + (max_steps + hashing_steps) / MIN_STEPS_PER_MS,
        memory_bytes: BASE_MEMORY_BYTES
            + machine_bytes
            + PROGRAM_MEMORY_FACTOR * request.elf.len() as u64
            + config.dataset.map_or(0, |_| DATASET_MEMORY_BYTES)
            + request.start_state.get_size_bytes() as u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_vm::{MAX_DATA_BYTES, layout::MAX_ELF_BYTES};

    #[test]
    fn idle_processes_are_limited_by_their_number_and_their_inputs() {
        let max_bytes = PROGRAM_MEMORY_FACTOR * MAX_ELF_BYTES + 2 * MAX_DATA_BYTES;
        for (size_bytes, expected) in [(32 << 20, 8), (2 * MAX_DATA_BYTES, 4), (max_bytes, 1)] {
            assert_eq!(count_kept_processes([size_bytes; 20].into_iter()), expected);
        }
    }
}
