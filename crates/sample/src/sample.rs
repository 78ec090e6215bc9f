//! Executes a few jobs of a batch, so that the owner learns why they would fail before anything is spent.
//!
//! It also sees what the machine cannot: a load far beyond the end of a text that is read to its end,
//! and a model that takes an absent data file for an empty one. See `journal/absent-inputs.md`.

use crate::rates::{MAX_RUN_TIME, execute_prefix, select_sample};
use gerdt_engine::{Engine, EngineError, LoadedProgram};
use gerdt_jobs_file::JobList;
use gerdt_types::JobSpec;
use gerdt_vm::{
    AbsentBytes, DATA_PATH, Declarations, ElfError, FETCH_STEPS, InitialMemory, Instruction,
    JobFiles, MAX_DATA_BYTES, Machine, Program, Status, Trap, Violation,
    dataset::ManifestError,
    decode_instruction,
    layout::{DATA_BASE, DATA_LENGTH_ADDRESS, PROGRAM_BASE},
    read_standard_error,
};
use rayon::prelude::*;
use std::sync::Arc;

/// Jobs that are sampled at even distances in the file.
const SAMPLE_JOB_COUNT: usize = 8;
/// Steps of each sampled job whose loads are observed, on the reference interpreter.
const OBSERVED_STEP_COUNT: u64 = 1 << 25;
/// String functions read whole words, up to the zero after a text file.
const OVERREAD_BYTES: u64 = 64;
/// The chunks of a dataset that a sampled job may fetch during those steps.
const OBSERVED_CHUNK_COUNT: u64 = 256;
/// When the runtime fails a job on a file, it starts the last line of standard error with this.
const FILE_MESSAGE_PREFIX: &str = "gerdt: ";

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
        "the program uses a data file, but the batch has none, an empty one or a directory; pass --data FILE, or \
         --no-data if the program needs none (Python: data, no_data)"
    )]
    AbsentData,
    #[error(
        "job {job_id:?} reads offset {offset} of the data file, which has {length_bytes} bytes; \
         the file is truncated or belongs to another program. If the model expects the zero after a \
         text, declare --read-to-end data (Python: read_to_end)"
    )]
    ShortData { job_id: String, offset: u64, length_bytes: u64 },
    #[error("job {job_id:?} reads offset {offset} of a file that may be truncated ({})", message.escape_debug())]
    ShortFile { job_id: String, offset: u32, message: String },
    #[error(
        "every sampled job fails; job {job_id:?}: {status}. Check its input and limits with \
         `gerdt batch run-local`, or pass --allow-failures (Python: allow_failures)"
    )]
    Failures { job_id: String, status: Status },
    #[error(
        "job {job_id:?} fails: {violation}{}. Python has each declaration as an argument. To submit \
         jobs that fail, pass --allow-failures (Python: allow_failures)",
        message.as_ref().map_or(String::new(), |message| format!(" ({})", message.escape_debug()))
    )]
    Undeclared { job_id: String, violation: Violation, message: Option<String> },
    #[error(
        "the dataset has {0:?}, which is declared as an output; remove the file of the earlier run from --data"
    )]
    StaleOutput(String),
    #[error("cannot read the dataset: {0}")]
    Manifest(#[from] ManifestError),
    #[error("cannot execute a sample of the jobs: {0}")]
    Engine(#[from] EngineError),
}

impl From<ElfError> for SampleError {
    fn from(error: ElfError) -> Self {
        Self::Engine(error.into())
    }
}

/// What the start of a job has done.
#[derive(Default)]
struct Observation {
    has_data_length: bool,
    max_data_offset: Option<u64>,
    /// `None` while the job runs.
    status: Option<Status>,
    standard_error: Vec<u8>,
}

impl Observation {
    fn get_trap(&self) -> Option<Trap> {
        let Some(Status::Trapped(trap)) = self.status else { return None };
        Some(trap)
    }

    /// Returns the runtime's message that names the file on which the job has failed.
    fn find_file_message(&self) -> Option<String> {
        let log = String::from_utf8_lossy(&self.standard_error);
        Some(log.lines().last()?.rsplit_once(FILE_MESSAGE_PREFIX)?.1.into())
    }
}

/// What every job of the sample shares.
struct Sample<'a> {
    program: Arc<Program>,
    files: &'a JobFiles,
    data_bytes: u64,
    declarations: Declarations,
    allows_failures: bool,
}

/// Checks a sample of `list`, whose jobs all run one model with `files`.
///
/// Unless the data file is declared optional, a model that refers to it needs one, or else must show
/// that it has a fallback: it checks the length, reads no byte, and pays something.
pub fn validate_sample(
    list: &JobList,
    files: &JobFiles,
    allows_failures: bool,
) -> Result<(), SampleError> {
    let blank_job = list.jobs.iter().find(|job| job.input.is_empty());
    let jobs = select_sample(&Vec::from_iter(&list.jobs), SAMPLE_JOB_COUNT, blank_job);
    let model = &list.programs[0];
    let program = Arc::new(Program::from_elf(model)?);
    let (declarations, _) = Declarations::decode_model(model).map_err(ElfError::from)?;
    validate_outputs(&declarations, files)?;
    let data_bytes = files.get_data_commitment().map_or(0, |data| data.length_bytes);
    let sample = Sample { program, files, data_bytes, declarations, allows_failures };
    let mut observations: Vec<_> =
        jobs.par_iter().map(|job| sample.observe_job(job)).collect::<Result<_, _>>()?;
    // The engine gets much further, perhaps to the exit. One job shows what the model lacks.
    let running_jobs = jobs.iter().zip(&mut observations).filter(|(_, seen)| seen.status.is_none());
    if let Some((job, observation)) = running_jobs.min_by_key(|(job, _)| job.get_run_steps())
        && !allows_failures
    {
        let run = execute_prefix(
            &LoadedProgram::load(model, Engine::default())?,
            job,
            files,
            MAX_RUN_TIME,
            1,
        )?;
        observation.status = run.has_ended.then_some(run.state.status);
        observation.standard_error = run.standard_error;
    }
    for (job, observation) in jobs.iter().zip(&observations) {
        sample.validate_reads(job, observation)?;
        sample.validate_declarations(job, observation)?;
    }
    let lacks_data = match observations.iter().any(|observation| observation.has_data_length) {
        _ if !sample.lacks_declared_data() => false,
        has_data_length if files.dataset.is_some() => has_data_length,
        true => !has_payout(&LoadedProgram::load(model, Engine::default())?, &jobs, files)?,
        // The read may follow the observed steps, or be in a job outside the sample.
        false => has_data_address(&sample.program),
    };
    if lacks_data {
        return Err(SampleError::AbsentData);
    }
    // The failures of a batch that is no larger than the sample cost less than its refusal.
    let may_fail = allows_failures || list.jobs.len() <= SAMPLE_JOB_COUNT;
    let failures =
        observations.iter().map(|seen| seen.status.filter(|status| *status != Status::Halted));
    match failures.collect::<Option<Vec<_>>>() {
        Some(failures) if !may_fail => {
            Err(SampleError::Failures { job_id: jobs[0].name.clone(), status: failures[0] })
        }
        _ => Ok(()),
    }
}

/// Refuses a dataset that has a declared output. A job that writes it would fail, and any other could pay from it.
fn validate_outputs(declarations: &Declarations, files: &JobFiles) -> Result<(), SampleError> {
    let paths = &declarations.output_paths;
    let Some(dataset) = files.dataset.as_ref().filter(|_| !paths.is_empty()) else { return Ok(()) };
    let manifest = dataset.read_manifest()?;
    let stale_path = paths.iter().find(|path| manifest.find_entry(path).is_some());
    stale_path.map_or(Ok(()), |path| Err(SampleError::StaleOutput(path.clone())))
}

impl Sample<'_> {
    fn lacks_declared_data(&self) -> bool {
        self.data_bytes == 0 && !self.declarations.optional_paths.contains(DATA_PATH)
    }

    fn observe_job(&self, job: &JobSpec) -> Result<Observation, EngineError> {
        const DATA_END: u64 = DATA_BASE + MAX_DATA_BYTES;
        let JobFiles { data, dataset } = self.files.clone();
        let mut machine = Machine::from(InitialMemory::new(
            self.program.clone(),
            &job.to_machine_config(),
            data,
            dataset,
        )?);
        let mut observation = Observation::default();
        let mut on_load = |address| match address {
            DATA_LENGTH_ADDRESS => observation.has_data_length = true,
            DATA_BASE..DATA_END => {
                observation.max_data_offset =
                    observation.max_data_offset.max(Some(address - DATA_BASE));
            }
            _ => {}
        };
        while let cpu = machine.get_cpu()
            && let fetch_steps = cpu.count_fetch_steps().min(OBSERVED_CHUNK_COUNT * FETCH_STEPS)
            && let step_count @ 1.. =
                (OBSERVED_STEP_COUNT + fetch_steps).saturating_sub(cpu.step_count)
            && cpu.status == Status::Running
        {
            machine.observe_loads(step_count, &mut on_load)?;
        }
        observation.status =
            Some(machine.get_cpu().status).filter(|status| *status != Status::Running);
        observation.standard_error = read_standard_error(machine.get_cpu(), machine.get_memory());
        Ok(observation)
    }

    /// Refuses a job that reads bytes which its input or the data file lacks.
    fn validate_reads(&self, job: &JobSpec, observation: &Observation) -> Result<(), SampleError> {
        let (job_id, trap) = (job.name.clone(), observation.get_trap());
        let expects_end = self.declarations.reads_data_to_end();
        let first_absent_offset = self.data_bytes + if expects_end { OVERREAD_BYTES } else { 0 };
        let data_offset = match trap.and_then(AbsentBytes::from_trap) {
            Some(AbsentBytes::Input { .. }) if job.input.is_empty() => {
                return Err(SampleError::AbsentInput(job_id));
            }
            Some(AbsentBytes::Input { offset }) => {
                return Err(SampleError::ShortInput {
                    job_id,
                    offset,
                    length_bytes: job.input.len(),
                });
            }
            Some(AbsentBytes::Data { offset }) => match observation.find_file_message() {
                Some(message) => return Err(SampleError::ShortFile { job_id, offset, message }),
                None => Some(offset.into()),
            },
            None if trap == Some(Violation::AbsentDataFile.to_trap()) => Some(0),
            None => observation.max_data_offset.filter(|offset| *offset >= first_absent_offset),
        };
        match (data_offset, self.data_bytes) {
            (Some(_), 0) if self.lacks_declared_data() => Err(SampleError::AbsentData),
            (Some(offset), length_bytes @ 1..) => {
                Err(SampleError::ShortData { job_id, offset, length_bytes })
            }
            _ => Ok(()),
        }
    }

    /// Refuses a job that a declaration would save. One such job stands for the many outside the sample.
    fn validate_declarations(
        &self,
        job: &JobSpec,
        observation: &Observation,
    ) -> Result<(), SampleError> {
        match observation.get_trap().and_then(Violation::from_trap) {
            None | Some(Violation::DivisionByZero | Violation::DivisionOverflow) => Ok(()),
            Some(_) if self.allows_failures => Ok(()),
            Some(violation) => {
                let (job_id, message) = (job.name.clone(), observation.find_file_message());
                Err(SampleError::Undeclared { job_id, violation, message })
            }
        }
    }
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
    files: &JobFiles,
) -> Result<bool, EngineError> {
    let runs = jobs.par_iter().map(|job| execute_prefix(program, job, files, MAX_RUN_TIME, 1));
    let runs = runs.collect::<Result<Vec<_>, _>>()?;
    Ok(runs.iter().any(|run| run.state.status == Status::Halted && run.state.payout > 0))
}
