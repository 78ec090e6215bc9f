//! Executes a few jobs of a batch, to find absent inputs before they settle as payouts.
//!
//! The machine reads an absent input or data file as zeros, and every party computes the same
//! wrong payout from them, so no dispute can correct it. See `journal/absent-inputs.md`.

use crate::JobList;
use cpu_time::ThreadTime;
use gerdt_engine::{
    Cancellation, Engine, EngineError, Execution, JobDefinition, LoadedProgram, SnapshotCache,
};
use gerdt_types::JobSpec;
use gerdt_vm::{
    Instruction, MAX_DATA_BYTES, Machine, MachineConfig, Program, SharedData, Status,
    TerminalState, decode_instruction,
    layout::{DATA_BASE, DATA_LENGTH_ADDRESS, INPUT_BASE, PARAMETERS_BASE, PROGRAM_BASE},
};
use rayon::prelude::*;
use std::{sync::Arc, time::Duration};

/// Jobs that are sampled at even distances in the file.
const SAMPLE_JOB_COUNT: usize = 8;
/// Steps of each sampled job whose loads are observed, on the reference interpreter.
const OBSERVED_STEP_COUNT: u64 = 1 << 25;
/// The CPU time after which the engine leaves a sampled job unfinished.
const SAMPLE_CPU_TIME: Duration = Duration::from_secs(2);
/// String functions read whole words, up to the zero after a text file.
const OVERREAD_BYTES: u64 = 64;

/// A sampled job shows that the batch lacks an input.
#[derive(Debug, thiserror::Error)]
pub enum SampleError {
    #[error(
        "job {0:?} has no input, but the program reads one; fill the input column, or write hex:00 for empty text"
    )]
    AbsentInput(String),
    #[error(
        "the program uses a data file, but the batch has none or an empty one; pass --data FILE, or \
         --no-data if the program needs none (Python: data, no_data)"
    )]
    AbsentData,
    #[error(
        "job {job_id:?} reads offset {offset} of the data file, which has {length_bytes} bytes; \
         the file is truncated or belongs to another program"
    )]
    ShortData { job_id: String, offset: u64, length_bytes: u64 },
    #[error("cannot execute a sample of the jobs: {0}")]
    Engine(#[from] EngineError),
}

/// What the start of a job has read.
#[derive(Default)]
struct Loads {
    has_input: bool,
    has_data_length: bool,
    max_data_offset: Option<u64>,
}

/// Checks a sample of `list`, whose jobs all run one program with `data`.
///
/// Unless `allows_absent_data`, a program that refers to the data file needs one, or else must show
/// that it has a fallback: it checks the length, reads no byte, and pays something.
pub fn validate_sample(
    list: &JobList,
    data: Option<&Arc<SharedData>>,
    allows_absent_data: bool,
) -> Result<(), SampleError> {
    let (elf, jobs) = (&list.programs[0], select_sample(&list.jobs));
    let program = Arc::new(Program::from_elf(elf).map_err(EngineError::from)?);
    let loads: Vec<_> =
        jobs.par_iter().map(|job| observe_loads(&program, job, data)).collect::<Result<_, _>>()?;
    let length_bytes = data.map_or(0, |data| data.get_commitment().length_bytes);
    for (job, loads) in jobs.iter().zip(&loads) {
        if loads.has_input && job.input.is_empty() {
            return Err(SampleError::AbsentInput(job.name.clone()));
        }
        match loads.max_data_offset {
            Some(_) if length_bytes == 0 && !allows_absent_data => {
                return Err(SampleError::AbsentData);
            }
            Some(offset) if length_bytes > 0 && offset >= length_bytes + OVERREAD_BYTES => {
                return Err(SampleError::ShortData {
                    job_id: job.name.clone(),
                    offset,
                    length_bytes,
                });
            }
            _ => {}
        }
    }
    if length_bytes > 0 || allows_absent_data {
        return Ok(());
    }
    let lacks_data = match loads.iter().any(|loads| loads.has_data_length) {
        true => !has_payout(&LoadedProgram::load(elf, Engine::default())?, &jobs, data)?,
        // The read may follow the observed steps, or be in a job outside the sample.
        false => has_data_address(&program),
    };
    if lacks_data { Err(SampleError::AbsentData) } else { Ok(()) }
}

fn select_sample(jobs: &[JobSpec]) -> Vec<&JobSpec> {
    let mut sample =
        Vec::from_iter(jobs.iter().step_by(jobs.len().div_ceil(SAMPLE_JOB_COUNT).max(1)));
    sample.extend(jobs.iter().find(|job| job.input.is_empty()).filter(|job| !sample.contains(job)));
    sample
}

fn observe_loads(
    program: &Arc<Program>,
    job: &JobSpec,
    data: Option<&Arc<SharedData>>,
) -> Result<Loads, EngineError> {
    const DATA_END: u64 = DATA_BASE + MAX_DATA_BYTES;
    let mut machine = Machine::new(program.clone(), &job.to_machine_config(), data.cloned())?;
    let mut loads = Loads::default();
    machine.observe_loads(OBSERVED_STEP_COUNT, |address| match address {
        INPUT_BASE..PARAMETERS_BASE => loads.has_input = true,
        DATA_LENGTH_ADDRESS => loads.has_data_length = true,
        DATA_BASE..DATA_END => {
            loads.max_data_offset = loads.max_data_offset.max(Some(address - DATA_BASE));
        }
        _ => {}
    });
    Ok(loads)
}

/// Whether the code has the instruction into which gcc and clang compile `gerdt_get_data()`.
fn has_data_address(program: &Program) -> bool {
    let addresses = (PROGRAM_BASE..program.get_commitment().code_end).step_by(2);
    addresses.filter_map(|address| program.read_code(address, 4)).any(|word| {
        matches!(decode_instruction(word as u32), Instruction::Lui { immediate, .. } if immediate as u64 == DATA_BASE)
    })
}

fn has_payout(
    program: &Arc<LoadedProgram>,
    jobs: &[&JobSpec],
    data: Option<&Arc<SharedData>>,
) -> Result<bool, EngineError> {
    let states: Vec<_> =
        jobs.par_iter().map(|job| execute_prefix(program, job, data)).collect::<Result<_, _>>()?;
    Ok(states.iter().any(|state| state.status == Status::Halted && state.payout > 0))
}

/// Executes `job` under growing step limits, until it ends or a run nears [`SAMPLE_CPU_TIME`].
fn execute_prefix(
    program: &Arc<LoadedProgram>,
    job: &JobSpec,
    data: Option<&Arc<SharedData>>,
) -> Result<TerminalState, EngineError> {
    const MAX_GROWTH_FACTOR: f64 = 16.0;
    let mut step_limit = job.step_limit.min(1 << 22);
    loop {
        let config = MachineConfig { step_limit, ..job.to_machine_config() };
        let (program, data) = (program.clone(), data.cloned());
        let definition = JobDefinition { program, config, data, stride: step_limit };
        let execution = Execution::new(definition, SnapshotCache::new(0).into())?;
        let start_time = ThreadTime::now();
        let state = execution.compute_trace(&Cancellation::default())?.trace.terminal_state;
        let growth_factor = SAMPLE_CPU_TIME.div_duration_f64(start_time.elapsed());
        if state.status != Status::StepLimit || step_limit == job.step_limit || growth_factor < 2.0
        {
            return Ok(state);
        }
        let next_limit = step_limit as f64 * growth_factor.min(MAX_GROWTH_FACTOR);
        step_limit = job.step_limit.min(next_limit as u64);
    }
}
