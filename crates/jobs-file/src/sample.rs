//! Executes a few jobs of a batch, to find absent inputs before they settle as payouts.
//!
//! Before version 3, the machine reads an absent input or data file as zeros, and every party computes
//! the same wrong payout from them, so no dispute can correct it. See `journal/absent-inputs.md`.
//! The sample runs on version 3 whatever the batch will, because that also reports `read` and `mmap`.

use crate::JobList;
use crate::nan_signs::run_with_negative_nans;
use crate::rates::{MAX_RUN_TIME, execute_prefix};
use gerdt_engine::{Engine, EngineError, LoadedProgram};
use gerdt_types::JobSpec;
use gerdt_vm::{
    AbsentBytes, Instruction, MAX_DATA_BYTES, Machine, Program, SharedData, Status,
    decode_instruction,
    float::flag::INVALID,
    layout::{DATA_BASE, DATA_LENGTH_ADDRESS, INPUT_BASE, PARAMETERS_BASE, PROGRAM_BASE},
};
use rayon::prelude::*;
use std::sync::Arc;

/// Jobs that are sampled at even distances in the file.
const SAMPLE_JOB_COUNT: usize = 8;
/// Steps of each sampled job whose loads are observed, on the reference interpreter.
const OBSERVED_STEP_COUNT: u64 = 1 << 25;
/// String functions read whole words, up to the zero after a text file.
const OVERREAD_BYTES: u64 = 64;

/// A sampled job shows that the batch has a wrong input.
#[derive(Debug, thiserror::Error)]
pub enum SampleError {
    #[error(
        "job {0:?} has no input, but the program reads one; fill the input column, or write hex:0a for an empty line"
    )]
    AbsentInput(String),
    #[error("job {job_id:?} reads offset {offset} of its input, which has {length_bytes} bytes")]
    ShortInput { job_id: String, offset: u32, length_bytes: usize },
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
    #[error(
        "every sampled job fails; job {job_id:?}: {status}. Check its input and limits with \
         `gerdt batch run-local`, or pass --allow-failures (Python: allow_failures)"
    )]
    Failures { job_id: String, status: Status },
    #[error(
        "the payout of job {0:?} depends on the sign bit of a computed NaN, which differs on x86-64; test isnan in \
         the model, or pass --allow-failures (Python: allow_failures)"
    )]
    NanSign(String),
    #[error("cannot execute a sample of the jobs: {0}")]
    Engine(#[from] EngineError),
}

/// The findings of a sample that the user accepts.
#[derive(Clone, Copy, Debug, Default)]
pub struct SampleOptions {
    pub allows_absent_data: bool,
    pub allows_failures: bool,
}

/// What the start of a job has read.
#[derive(Default)]
struct Loads {
    has_input: bool,
    has_data_length: bool,
    max_data_offset: Option<u64>,
    failure: Option<Status>,
    depends_on_nan_sign: bool,
}

impl Loads {
    fn get_absent_bytes(&self) -> Option<AbsentBytes> {
        let Some(Status::Trapped(trap)) = self.failure else { return None };
        AbsentBytes::from_trap(trap)
    }
}

/// Checks a sample of `list`, whose jobs all run one program with `data`.
///
/// Unless `allows_absent_data`, a program that refers to the data file needs one, or else must show
/// that it has a fallback: it checks the length, reads no byte, and pays something.
pub fn validate_sample(
    list: &JobList,
    data: Option<&Arc<SharedData>>,
    SampleOptions { allows_absent_data, allows_failures }: SampleOptions,
) -> Result<(), SampleError> {
    let blank_job = list.jobs.iter().find(|job| job.input.is_empty());
    let jobs = select_sample(&Vec::from_iter(&list.jobs), SAMPLE_JOB_COUNT, blank_job);
    let elf = &list.programs[0];
    let program = Arc::new(Program::from_elf(elf).map_err(EngineError::from)?);
    let loads: Vec<_> =
        jobs.par_iter().map(|job| observe_loads(&program, job, data)).collect::<Result<_, _>>()?;
    let length_bytes = data.map_or(0, |data| data.get_commitment().length_bytes);
    for (job, loads) in jobs.iter().zip(&loads) {
        if loads.has_input && job.input.is_empty() {
            return Err(SampleError::AbsentInput(job.name.clone()));
        }
        match loads.get_absent_bytes() {
            Some(AbsentBytes::Input { .. }) if job.input.is_empty() => {
                return Err(SampleError::AbsentInput(job.name.clone()));
            }
            Some(AbsentBytes::Input { offset }) => {
                let (job_id, length_bytes) = (job.name.clone(), job.input.len());
                return Err(SampleError::ShortInput { job_id, offset, length_bytes });
            }
            Some(AbsentBytes::Data { offset }) if length_bytes > 0 => {
                let (job_id, offset) = (job.name.clone(), offset.into());
                return Err(SampleError::ShortData { job_id, offset, length_bytes });
            }
            Some(AbsentBytes::Data { .. }) if !allows_absent_data => {
                return Err(SampleError::AbsentData);
            }
            _ => {}
        }
        if loads.depends_on_nan_sign && !allows_failures {
            return Err(SampleError::NanSign(job.name.clone()));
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
    let lacks_data = match loads.iter().any(|loads| loads.has_data_length) {
        _ if length_bytes > 0 || allows_absent_data => false,
        true => !has_payout(&LoadedProgram::load(elf, Engine::default())?, &jobs, data)?,
        // The read may follow the observed steps, or be in a job outside the sample.
        false => has_data_address(&program),
    };
    if lacks_data {
        return Err(SampleError::AbsentData);
    }
    // The failures of a batch that is no larger than the sample cost less than its refusal.
    let may_fail = allows_failures || list.jobs.len() <= SAMPLE_JOB_COUNT;
    match loads.iter().map(|loads| loads.failure).collect::<Option<Vec<_>>>() {
        Some(failures) if !may_fail => {
            Err(SampleError::Failures { job_id: jobs[0].name.clone(), status: failures[0] })
        }
        _ => Ok(()),
    }
}

/// Returns up to `count` of `jobs` at even distances, and `special_job`.
pub(crate) fn select_sample<'a>(
    jobs: &[&'a JobSpec],
    count: usize,
    special_job: Option<&'a JobSpec>,
) -> Vec<&'a JobSpec> {
    let distance = jobs.len().div_ceil(count.max(1)).max(1);
    let mut sample = Vec::from_iter(jobs.iter().copied().step_by(distance));
    sample.extend(special_job.filter(|job| !sample.contains(job)));
    sample
}

fn observe_loads(
    program: &Arc<Program>,
    job: &JobSpec,
    data: Option<&Arc<SharedData>>,
) -> Result<Loads, EngineError> {
    const DATA_END: u64 = DATA_BASE + MAX_DATA_BYTES;
    let mut machine = Machine::new(program.clone(), &job.to_machine_config(), data.cloned())?;
    let (mut loads, mut second_machine) = (Loads::default(), machine.clone());
    let fcsr_bits = machine.observe_loads(OBSERVED_STEP_COUNT, |address| match address {
        INPUT_BASE..PARAMETERS_BASE => loads.has_input = true,
        DATA_LENGTH_ADDRESS => loads.has_data_length = true,
        DATA_BASE..DATA_END => {
            loads.max_data_offset = loads.max_data_offset.max(Some(address - DATA_BASE));
        }
        _ => {}
    });
    loads.failure = Some(machine.get_cpu().status)
        .filter(|status| !matches!(status, Status::Running | Status::Halted));
    if let Some(payout) = get_payout(&machine).filter(|_| fcsr_bits & INVALID != 0) {
        run_with_negative_nans(&mut second_machine, program, OBSERVED_STEP_COUNT);
        loads.depends_on_nan_sign = matches!(second_machine.get_cpu().status, Status::Trapped(_))
            || get_payout(&second_machine).is_some_and(|other| other != payout);
    }
    Ok(loads)
}

fn get_payout(machine: &Machine) -> Option<u64> {
    machine
        .get_terminal_state()
        .filter(|state| state.status == Status::Halted)
        .map(|state| state.payout)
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
    let runs = jobs.par_iter().map(|job| execute_prefix(program, job, data, MAX_RUN_TIME));
    let runs = runs.collect::<Result<Vec<_>, _>>()?;
    Ok(runs.iter().any(|run| run.state.status == Status::Halted && run.state.payout > 0))
}
