//! `jobs.csv`: one job per row.

use crate::{
    damage::{InputStyle, NumberStyle, RoundedIds, find_rounded_ids, validate_id, validate_input},
    number::{parse_amount, parse_integer, parse_point_amount},
    table::{Schema, TableError, TableRow, read_table},
};
use gerdt_engine::{
    Engine, EngineError, LoadedProgram,
    workloads::{Kernel, Workload},
};
use gerdt_types::{
    Amount, Genesis, Hash, JobSpec, hash_program,
    limits::{MAX_BATCH_JOB_COUNT, MAX_STEP_LIMIT},
    validate_csv_name, validate_name,
};
use gerdt_vm::{ConfigError, DataCommitment};
use std::{collections::HashMap, ops::RangeInclusive, sync::Arc};

const WORKLOAD_SCHEMA: Schema = Schema {
    required: &["job_id", "beneficiary", "limit"],
    optional: &["steps", "seed", "kernel", "result_bytes"],
    supplementary: &[],
    currency: None,
};
const PROGRAM_SCHEMA: Schema = Schema {
    required: &["job_id", "beneficiary", "limit", "step_limit"],
    optional: &["input", "expected_steps", "memory_bytes"],
    supplementary: &[],
    currency: None,
};
const PROGRAM_NUMBER_COLUMNS: [&str; 4] = ["limit", "step_limit", "expected_steps", "memory_bytes"];
const HEX_PREFIX: &str = "hex:";
const PROGRAM_ADVICE: &str = "to run your own model, pass --program ELF (Python: program)";
/// Leaves space for the slack between a workload's steps and its step limit.
const MAX_WORKLOAD_STEPS: u64 = MAX_STEP_LIMIT / 2;

/// A user's program, which every job of the file runs.
pub struct ProgramOptions {
    elf: Vec<u8>,
    hash: Hash,
    loaded: Arc<LoadedProgram>,
    data: Option<DataCommitment>,
}

/// The content of a jobs file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobList {
    pub jobs: Vec<JobSpec>,
    /// The ELF files that the jobs name.
    pub programs: Vec<Vec<u8>>,
}

impl ProgramOptions {
    /// Validates `elf`. `data` pins the read-only file that all jobs share.
    pub fn new(elf: Vec<u8>, data: Option<DataCommitment>) -> Result<Self, EngineError> {
        let loaded = LoadedProgram::load(&elf, Engine::default())?;
        Ok(Self { hash: hash_program(&elf), loaded, elf, data })
    }
}

/// Reads jobs for `program`, or without one for the built-in workloads. Stops at the first bad row.
pub fn read_jobs(
    input: impl std::io::Read,
    program: Option<ProgramOptions>,
) -> Result<JobList, TableError> {
    read_chain_jobs(input, program, None, false)
}

/// Like [`read_jobs`], for submission to the chain of `genesis`. A production chain pays real
/// money, so there a built-in workload runs only for a row that names its `kernel`.
/// `allows_zeroed_ids` states that long ids which end in zeros are not rounded.
pub fn read_chain_jobs(
    input: impl std::io::Read,
    program: Option<ProgramOptions>,
    genesis: Option<&Genesis>,
    allows_zeroed_ids: bool,
) -> Result<JobList, TableError> {
    let has_default_kernel = genesis.is_none_or(|genesis| genesis.is_test_network);
    let mut schema = if program.is_some() { PROGRAM_SCHEMA } else { WORKLOAD_SCHEMA };
    schema.currency =
        genesis.and_then(|genesis| iso_currency::Currency::from_code(&genesis.currency));
    let (mut jobs, mut lines_by_name) = (Vec::<JobSpec>::new(), HashMap::new());
    let (mut style, mut text_inputs) = (NumberStyle::default(), Vec::new());
    let mut input_style = InputStyle::default();
    let result = read_table(input, &schema, |row| {
        let job = parse_job(row, program.as_ref(), has_default_kernel)?;
        if let Some(line) = lines_by_name.insert(job.name.clone(), row.line) {
            let reason = format!("{:?} is a duplicate of line {line}", job.name);
            return Err(row.create_cell_error("job_id", reason));
        }
        if jobs.len() == MAX_BATCH_JOB_COUNT as usize {
            return Err(
                row.create_row_error(format!("a batch has at most {MAX_BATCH_JOB_COUNT} jobs"))
            );
        }
        if let Some(position) = row.find_position("input") {
            for name in PROGRAM_NUMBER_COLUMNS {
                style.record_number(row.get_text(name)?, row.separator);
            }
            let text = row.get_text("input")?;
            if !text.starts_with(HEX_PREFIX) {
                input_style.record_input(text);
                text_inputs.push((jobs.len(), position));
            }
        }
        jobs.push(job);
        Ok(())
    });
    result.map_err(|error| match error {
        TableError::Header { line, reason } if program.is_none() => {
            TableError::Header { line, reason: format!("{reason}; {PROGRAM_ADVICE}") }
        }
        error => error,
    })?;
    for (index, position) in text_inputs {
        let text = String::from_utf8_lossy(&jobs[index].input);
        validate_input(&text, style, input_style)
            .map_err(|damage| position.create_value_error(&text, damage))?;
    }
    if !allows_zeroed_ids {
        let get_line = |index: usize| lines_by_name[&jobs[index].name];
        validate_long_ids("job_id", jobs.iter().map(|job| &*job.name), get_line)?;
        validate_long_ids("beneficiary", jobs.iter().map(|job| &*job.beneficiary), get_line)?;
    }
    let programs = match program {
        Some(program) => vec![program.elf],
        None => gerdt_engine::workloads::list_programs(&jobs),
    };
    Ok(JobList { jobs, programs })
}

/// Accepts only text that stays text in a terminal, an XML file and a spreadsheet.
pub fn parse_name(text: &str) -> Result<String, gerdt_types::Refusal> {
    validate_name("the value", text)?;
    validate_csv_name(text).map(|()| text.to_owned())
}

fn parse_id(text: &str) -> Result<String, Box<dyn std::error::Error>> {
    validate_id(text)?;
    Ok(parse_name(text)?)
}

fn validate_long_ids<'a>(
    name: &'static str,
    ids: impl Iterator<Item = &'a str>,
    get_line: impl Fn(usize) -> u64,
) -> Result<(), TableError> {
    let ids = Vec::from_iter(ids);
    let Some(RoundedIds { long_count, zeroed_count, first_index }) = find_rounded_ids(&ids) else {
        return Ok(());
    };
    let reason = format!(
        "{zeroed_count} of {long_count} long ids, such as {} in line {}, have only zeros after the \
         15th digit, so a spreadsheet has probably rounded them; restore the digits from the \
         source, in a column formatted as text, or if they are right pass --allow-zeroed-ids \
         (Python: allow_zeroed_ids)",
        ids[first_index],
        get_line(first_index)
    );
    Err(TableError::Column { name, reason })
}

fn parse_job(
    row: &TableRow,
    program: Option<&ProgramOptions>,
    has_default_kernel: bool,
) -> Result<JobSpec, TableError> {
    let name = row.parse_required("job_id", parse_id)?;
    let beneficiary = row.parse_required("beneficiary", parse_id)?;
    let parse_limit = if row.separator == b',' { parse_point_amount } else { parse_amount };
    let limit: Amount = row.parse_required("limit", parse_limit)?;
    let Some(program) = program else {
        return Ok(parse_workload(row, has_default_kernel)?.create_job_spec(
            name,
            beneficiary,
            limit,
        ));
    };
    let step_limit = row.parse_required("step_limit", parse_in_range(1..=MAX_STEP_LIMIT))?;
    let expected_steps = row.parse_optional("expected_steps", parse_in_range(1..=step_limit))?;
    let memory_bytes = row.parse_optional("memory_bytes", parse_integer)?;
    let job = JobSpec {
        name,
        beneficiary,
        limit,
        program: program.hash,
        expected_steps: expected_steps.unwrap_or(step_limit),
        step_limit,
        memory_bytes: memory_bytes.unwrap_or(program.loaded.get_default_memory_bytes()),
        input: row.parse_optional("input", parse_input)?.unwrap_or_default(),
        data: program.data,
    };
    match job.to_machine_config().validate_limits(&program.loaded.get_commitment()) {
        Ok(()) => Ok(job),
        Err(error @ ConfigError::InputTooLarge(_)) => Err(row.create_cell_error("input", error)),
        Err(error) => Err(row.create_cell_error("memory_bytes", error)),
    }
}

fn parse_workload(row: &TableRow, has_default_kernel: bool) -> Result<Workload, TableError> {
    let parse_kernel = |text: &str| text.to_lowercase().parse::<Kernel>();
    let steps = row.parse_optional("steps", parse_in_range(1..=MAX_WORKLOAD_STEPS))?;
    let result_bytes =
        row.parse_optional("result_bytes", parse_in_range(0..=gerdt_vm::MAX_RESULT_BYTES))?;
    let default = Workload::default();
    let kernel = row.parse_optional("kernel", parse_kernel)?;
    let kernel = kernel.or(has_default_kernel.then_some(default.kernel)).ok_or_else(|| {
        row.create_row_error(format!(
            "no program is given, and a production chain runs a built-in test workload only for a \
             row that names its kernel; {PROGRAM_ADVICE}"
        ))
    })?;
    Ok(Workload {
        kernel,
        steps: steps.unwrap_or(default.steps),
        seed: row.parse_optional("seed", parse_integer)?.unwrap_or(default.seed),
        result_bytes: result_bytes.unwrap_or(default.result_bytes),
    })
}

fn parse_in_range(range: RangeInclusive<u64>) -> impl FnOnce(&str) -> Result<u64, String> {
    move |text| match parse_integer(text) {
        Ok(value) if range.contains(&value) => Ok(value),
        Ok(_) => Err(format!("expected {} to {}", range.start(), range.end())),
        Err(error) => Err(error.to_string()),
    }
}

fn parse_input(text: &str) -> Result<Vec<u8>, String> {
    match text.strip_prefix(HEX_PREFIX) {
        Some(digits) => hex::decode(digits).map_err(|error| error.to_string()),
        // A stray quote would otherwise turn the rows up to the next one into this job's input.
        None if text.contains('\n') => {
            Err("the cell spans lines; close its quote, or write the bytes as hex:DIGITS".into())
        }
        None => Ok(text.into()),
    }
}
