//! Jobs files: one job per row.

use crate::{
    arguments::Arguments,
    formulas::ZeroFormulas,
    header::{ColumnDeclarations, NUMBER_COLUMNS, Schema},
    ids::IdParser,
    locale::Locale,
    policies::PolicyLimits,
    reader::{read_content, read_rows},
    record::{Cell, CellKind, Reading, TableError, create_cell_error, format_value_error},
    rounded_ids::{RoundedIds, find_rounded_ids},
    row::TableRow,
    totals::{ControlTotals, Totals},
    values::{validate_input_words, validate_public_text},
};
use gerdt_types::{
    Genesis, Hash, JobSpec, hash_jobs, hash_program, hash_value,
    limits::{MAX_BATCH_JOB_COUNT, MAX_PRIORITY, MAX_STEP_LIMIT},
    normalize_id, validate_csv_name, validate_name,
};
use gerdt_vm::{ConfigError, DataCommitment};
use gerdt_workloads::{Kernel, Workload};
use std::{
    collections::{HashMap, HashSet},
    error::Error,
    ops::RangeInclusive,
};

const HEX_PREFIX: &str = "hex:";
const PROGRAM_ADVICE: &str = "to run your own model, pass --program ELF (Python: program)";
const QUOTE_ADVICE: &str = "; in arguments, single quotes pass any text unchanged";
/// Leaves space for the slack between a workload's steps and its step limit.
const MAX_WORKLOAD_STEPS: u64 = MAX_STEP_LIMIT / 2;

/// A user's program, which every job of the file runs.
pub struct ProgramOptions {
    elf: Vec<u8>,
    hash: Hash,
    commitment: gerdt_vm::ProgramCommitment,
    data: Option<DataCommitment>,
    dataset: Option<Hash>,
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
    pub fn new(elf: Vec<u8>, data: Option<DataCommitment>) -> Result<Self, gerdt_vm::ElfError> {
        let commitment = gerdt_vm::Program::from_elf(&elf)?.get_commitment();
        Ok(Self { hash: hash_program(&elf), commitment, elf, data, dataset: None })
    }

    /// Gives every job the dataset with this root.
    pub fn with_dataset(self, dataset: Option<Hash>) -> Self {
        Self { dataset, ..self }
    }

    fn validate_limits(&self, row: &TableRow, job: &JobSpec) -> Result<(), TableError> {
        job.to_machine_config().validate_limits(&self.commitment).map_err(|error| {
            let name = match error {
                ConfigError::InputTooLarge(_) => "input",
                ConfigError::ArgumentsTooLarge(_) => "arguments",
                _ => "memory_bytes",
            };
            row.create_cell_error(name, error)
        })
    }
}

/// What the chain and the user state about a jobs file.
#[derive(Clone, Debug, Default)]
pub struct JobsFileOptions {
    /// The ISO 4217 code of every `limit`, if it is known.
    pub currency: Option<String>,
    /// The chain pays real money, so a file needs control totals, and a built-in workload runs only
    /// for a row that names its `kernel`.
    pub is_production: bool,
    /// A release before protocol version 6 has created the batch, which fixes that release's jobs.
    pub is_migrated_batch: bool,
    /// The `jobs_digest` of the batch, if it exists. A file that reproduces it breaks no rule.
    pub recorded_digest: Option<Hash>,
    /// The same for the batch of which this one is a retry.
    pub original_digest: Option<Hash>,
    /// The normalized ids of the event's earlier jobs that have an aggregate limit, which a row without one inherits.
    pub limited_job_ids: HashSet<String>,
    /// Ids that look like formatted numbers, quoted text or IBANs are meant as written.
    pub allows_unusual_ids: bool,
    /// A policy with several payers and beneficiaries is one policy.
    pub allows_shared_policies: bool,
    /// Long ids that end in zeros are not rounded.
    pub allows_zeroed_ids: bool,
    /// That of each job whose row has none.
    pub step_limit: Option<u64>,
    /// That of each job whose row has none.
    pub priority: u8,
    pub declarations: ColumnDeclarations,
    pub control_totals: ControlTotals,
}

impl JobsFileOptions {
    pub fn for_chain(genesis: &Genesis) -> Self {
        let currency = Some(genesis.currency.clone());
        Self { currency, is_production: !genesis.is_test_network, ..Self::default() }
    }

    /// Returns whether `list` has the jobs of the existing batch.
    pub fn is_recorded(&self, list: &JobList) -> bool {
        self.recorded_digest.is_some_and(|digest| has_digest(&list.jobs, digest))
    }

    fn create_schema(&self, has_program: bool, reading: Reading) -> Schema {
        const COLUMNS: &[&str] = &["job_id", "beneficiary", "limit", "step_limit"];
        const SUPPLEMENTARY: &[&str] = &[
            "step_limit",
            "arguments",
            "priority",
            "payer",
            "aggregate_limit",
            "policy_id",
            "period",
        ];
        let step_limit_index = if has_program && self.step_limit.is_none() { 4 } else { 3 };
        Schema {
            required: &COLUMNS[..step_limit_index],
            optional: match has_program {
                true => &["input", "expected_steps", "memory_bytes"],
                false => &["steps", "seed", "kernel", "result_bytes"],
            },
            supplementary: match (has_program, self.step_limit) {
                _ if self.is_migrated_batch && reading == Reading::Recorded => &[],
                (true, Some(_)) => SUPPLEMENTARY,
                (true, None) => &SUPPLEMENTARY[1..],
                (false, _) => &SUPPLEMENTARY[2..],
            },
            refuses_other_columns: false,
            aliases: &[("period", "policy_period"), ("period", "policy_year")],
            currency: self.currency.as_deref().and_then(iso_currency::Currency::from_code),
            declarations: self.declarations.clone(),
        }
    }
}

/// Reads jobs for `program`, or without one for the built-in workloads. Stops at the first bad row.
pub fn read_jobs(
    input: impl std::io::Read,
    program: Option<ProgramOptions>,
) -> Result<JobList, TableError> {
    read_jobs_with_options(input, program, &JobsFileOptions::default())
}

/// Like [`read_jobs`], with what the chain and the user state about the file.
pub fn read_jobs_with_options(
    input: impl std::io::Read,
    program: Option<ProgramOptions>,
    options: &JobsFileOptions,
) -> Result<JobList, TableError> {
    if options.step_limit.is_some_and(|limit| !(1..=MAX_STEP_LIMIT).contains(&limit)) {
        return Err(TableError::File(format!("step_limit: expected 1 to {MAX_STEP_LIMIT}")));
    }
    if options.priority > MAX_PRIORITY {
        return Err(TableError::File(format!("priority: expected 0 to {MAX_PRIORITY}")));
    }
    let content = read_content(input)?;
    let parse_content = |reading| parse_jobs(&content, program.as_ref(), options, reading);
    let checked = parse_content(Reading::Checked);
    // A retry is a new batch, so it needs its original's reading only if the rules refuse the file.
    let digest = options.recorded_digest.or(options.original_digest.filter(|_| checked.is_err()));
    let reproduces_batch =
        |jobs: &Vec<JobSpec>| digest.is_some_and(|digest| has_digest(jobs, digest));
    let jobs = match digest.is_none() || checked.as_ref().is_ok_and(reproduces_batch) {
        true => checked?,
        false => {
            parse_content(Reading::Recorded).ok().filter(reproduces_batch).map_or(checked, Ok)?
        }
    };
    let programs = match program {
        Some(program) => vec![program.elf],
        None => gerdt_workloads::list_programs(&jobs),
    };
    Ok(JobList { jobs, programs })
}

/// A cancellation replaces a batch's digest by a hash of it.
fn has_digest(jobs: &[JobSpec], digest: Hash) -> bool {
    let own_digest = hash_jobs(jobs);
    digest == own_digest || digest == hash_value("cancelled jobs", &own_digest)
}

fn parse_jobs(
    content: &bytes::Bytes,
    program: Option<&ProgramOptions>,
    options: &JobsFileOptions,
    reading: Reading,
) -> Result<Vec<JobSpec>, TableError> {
    let mut reader = JobReader::default();
    reader.ids.allows_unusual_ids = options.allows_unusual_ids;
    reader.policies.allows_shared_policies = options.allows_shared_policies;
    let schema = options.create_schema(program.is_some(), reading);
    let result = read_rows(content, &schema, reading, |row| reader.add_row(row, program, options));
    result.map_err(|error| match error {
        TableError::Header { line, reason } if program.is_none() => {
            TableError::Header { line, reason: format!("{reason}; {PROGRAM_ADVICE}") }
        }
        error => error,
    })?;
    match reading {
        Reading::Checked => reader.finish(options),
        Reading::Recorded => {
            reader.totals.validate_control_totals(options.control_totals).map(|()| reader.jobs)
        }
    }
}

#[derive(Default)]
struct JobReader {
    ids: IdParser,
    formulas: ZeroFormulas,
    jobs: Vec<JobSpec>,
    lines: Vec<u64>,
    /// The index of the first job with each normalized `job_id`, and `beneficiary`.
    indices_by_id: [HashMap<String, usize>; 2],
    /// The first spelling of each payer, with its line.
    payers: HashMap<String, (String, u64)>,
    policies: PolicyLimits,
    totals: Totals,
    locale: Locale,
    /// The line, column index, column name and text of each cell that depends on the locale.
    text_inputs: Vec<(u64, usize, &'static str, String)>,
}

impl JobReader {
    fn add_row(
        &mut self,
        row: &TableRow,
        program: Option<&ProgramOptions>,
        options: &JobsFileOptions,
    ) -> Result<(), TableError> {
        // Releases before protocol version 6 knew no totals row.
        if (row.is_checked() || !options.is_migrated_batch) && self.totals.is_totals_row(row)? {
            return Ok(());
        }
        self.formulas.add_row(row);
        if self.jobs.len() == MAX_BATCH_JOB_COUNT as usize {
            return Err(
                row.create_row_error(format!("a batch has at most {MAX_BATCH_JOB_COUNT} jobs"))
            );
        }
        let (name, beneficiary) =
            (self.ids.parse_id(row, "job_id")?, self.ids.parse_id(row, "beneficiary")?);
        let limit = row.require_value("limit", row.parse_amount("limit")?)?;
        if row.is_checked() {
            self.validate_distinct_ids(row, &name, &beneficiary)?;
        }
        self.totals.add_job(row, limit)?;
        let job = match program {
            None if options.is_migrated_batch => {
                parse_workload(row, options)?.create_released_spec(name, beneficiary, limit)
            }
            None => parse_workload(row, options)?.create_job_spec(name, beneficiary, limit),
            Some(program) => {
                let step_limit = parse_in_range(row, "step_limit", 1..=MAX_STEP_LIMIT)?;
                let step_limit =
                    row.require_value("step_limit", step_limit.or(options.step_limit))?;
                let expected_steps = parse_in_range(row, "expected_steps", 1..=step_limit)?;
                let memory_bytes = row.parse_count("memory_bytes")?;
                let job = JobSpec {
                    name,
                    beneficiary,
                    limit,
                    payer: None,
                    policy: None,
                    priority: 0,
                    program: program.hash,
                    expected_steps: expected_steps.unwrap_or(step_limit),
                    step_limit,
                    memory_bytes: memory_bytes
                        .unwrap_or(program.commitment.get_default_memory_bytes()),
                    input: self.parse_input(row)?,
                    data: program.data,
                    arguments: self.parse_arguments(row)?,
                    dataset: program.dataset,
                };
                program.validate_limits(row, &job).map(|()| job)?
            }
        };
        let priority = parse_in_range(row, "priority", 0..=MAX_PRIORITY.into())?;
        let priority = priority.map_or(options.priority, |priority| priority as u8);
        let (payer, policy) =
            (self.parse_payer(row)?, self.policies.parse_policy(row, &mut self.ids)?);
        if policy.is_none()
            && row.is_checked()
            && row.list_cells("aggregate_limit").next().is_some()
            && options.limited_job_ids.contains(&normalize_id(&job.name))
        {
            let reason = "an earlier job of the event with this id has a limit, which an empty cell cannot \
                remove; repeat it, or lift it with a high one in a correction";
            return Err(row.create_cell_error("aggregate_limit", reason));
        }
        self.jobs.push(JobSpec { priority, payer, policy, ..job });
        self.lines.push(row.record.line);
        Ok(())
    }

    /// Two spellings of one payer would give it two files and two statements.
    fn parse_payer(&mut self, row: &TableRow) -> Result<Option<String>, TableError> {
        if row.list_cells("payer").all(|(_, cell)| cell.is_empty()) {
            return Ok(None);
        }
        let payer = self.ids.parse_id(row, "payer")?;
        let spelling = self.payers.entry(normalize_id(&payer).to_lowercase());
        let (other, line) = spelling.or_insert_with(|| (payer.clone(), row.record.line));
        if *other != payer && row.is_checked() {
            let reason = format!("{payer:?} is another spelling of {other:?} in line {line}");
            return Err(row.create_cell_error("payer", reason));
        }
        Ok(Some(payer))
    }

    /// A beneficiary may have many jobs, but only one spelling.
    fn validate_distinct_ids(
        &mut self,
        row: &TableRow,
        name: &str,
        beneficiary: &str,
    ) -> Result<(), TableError> {
        for (indices, (column, id)) in
            self.indices_by_id.iter_mut().zip([("job_id", name), ("beneficiary", beneficiary)])
        {
            let index = *indices.entry(normalize_id(id)).or_insert(self.jobs.len());
            let Some((job, line)) = self.jobs.get(index).zip(self.lines.get(index)) else {
                continue;
            };
            let other = if column == "job_id" { &job.name } else { &job.beneficiary };
            if other != id {
                let [id, other] = [id, other].map(str::escape_default);
                return Err(row.create_cell_error(
                    column,
                    format!("\"{id}\" looks the same as \"{other}\" in line {line}"),
                ));
            } else if column == "job_id" {
                return Err(
                    row.create_cell_error(column, format!("{id:?} is a duplicate of line {line}"))
                );
            }
        }
        Ok(())
    }

    /// Joins the cells of `input` with spaces.
    fn parse_input(&mut self, row: &TableRow) -> Result<Vec<u8>, TableError> {
        self.locale.separator = row.record.separator;
        let numbers = NUMBER_COLUMNS.iter().flat_map(|name| row.list_cells(name));
        for (_, cell) in numbers.filter(|(_, cell)| !cell.is_number()) {
            self.locale.record_number(&cell.get_text());
        }
        let is_joined = row.list_cells("input").count() > 1;
        let padded_text = if is_joined { None } else { find_padded_input(row)? };
        let parse_cell = |index, cell: &Cell| -> Result<Vec<u8>, Box<dyn Error>> {
            let text = cell.get_text();
            if is_joined && (text.contains(char::is_whitespace) || text.starts_with(HEX_PREFIX)) {
                return Err(
                    "a joined cell must be one word of text, or it would shift the next ones"
                        .into(),
                );
            }
            if let Some(digits) = text.strip_prefix(HEX_PREFIX) {
                return Ok(hex::decode(digits)?);
            }
            // A stray quote would otherwise turn the rows up to the next one into this job's input.
            if text.contains('\n') {
                return Err(
                    "the cell spans lines; close its quote, or write the bytes as hex:DIGITS"
                        .into(),
                );
            }
            if row.is_checked() {
                validate_input_words(&text)?;
                self.ids.ibans.add_text(row, "input", index, &text);
            }
            if !cell.is_number() {
                self.locale.record_input(&text);
                self.text_inputs.push((row.record.line, index, "input", text.to_string()));
            }
            Ok(text.into_owned().into())
        };
        let words = row.parse_cells("input", parse_cell)?;
        Ok(padded_text.unwrap_or_else(|| words.join(&b' ')))
    }

    /// Each of several joined cells is one argument.
    fn parse_arguments(&mut self, row: &TableRow) -> Result<Vec<String>, TableError> {
        let is_joined = row.list_cells("arguments").count() > 1;
        let parse_cell = |index, cell: &Cell| -> Result<Vec<String>, Box<dyn Error>> {
            let Arguments { words, unquoted_text } = cell.get_text().parse()?;
            if is_joined && words.len() != 1 {
                return Err(
                    "a joined cell must be one argument, or it would shift the next ones".into()
                );
            }
            if row.is_checked() {
                let text = words.join(" ");
                validate_public_text(&text)?;
                self.ids.ibans.add_text(row, "arguments", index, &text);
                validate_input_words(&unquoted_text)
                    .map_err(|error| format!("{error}{QUOTE_ADVICE}"))?;
            }
            if !cell.is_number() {
                self.locale.record_input(&unquoted_text);
                self.text_inputs.push((row.record.line, index, "arguments", unquoted_text));
            }
            Ok(words)
        };
        Ok(row.parse_cells("arguments", parse_cell)?.concat())
    }

    /// Applies the rules that need the whole file.
    fn finish(self, options: &JobsFileOptions) -> Result<Vec<JobSpec>, TableError> {
        self.formulas.validate_file()?;
        self.ids.ibans.validate_file(options.allows_unusual_ids)?;
        for (line, index, name, text) in self.text_inputs {
            (self.locale.validate_input(&text)).map_err(|error| {
                let advice = if name == "arguments" { QUOTE_ADVICE } else { "" };
                create_cell_error(
                    line,
                    index,
                    name,
                    format_value_error(&text, format!("{error}{advice}")),
                )
            })?;
        }
        if !options.allows_zeroed_ids {
            validate_long_ids("job_id", self.jobs.iter().map(|job| &*job.name), &self.lines)?;
            validate_long_ids(
                "beneficiary",
                self.jobs.iter().map(|job| &*job.beneficiary),
                &self.lines,
            )?;
        }
        self.totals.validate_control_totals(options.control_totals)?;
        if options.is_production {
            options.control_totals.validate_presence()?;
        }
        Ok(self.jobs)
    }
}

/// Accepts only text that stays text in a terminal, an XML file and a spreadsheet.
pub fn parse_name(text: &str) -> Result<String, gerdt_types::Refusal> {
    validate_name("the value", text)?;
    validate_csv_name(text).map(|()| text.to_owned())
}

/// Returns the cell `input` if its outer whitespace is a part of it, as in a fixed-width record.
fn find_padded_input(row: &TableRow) -> Result<Option<Vec<u8>>, TableError> {
    let cell = row.list_cells("input").find(|(_, cell)| {
        row.is_checked() && cell.has_outer_whitespace() && !cell.get_text().starts_with(HEX_PREFIX)
    });
    let Some((index, cell)) = cell else { return Ok(None) };
    let reason = if cell.bytes.contains(&b'\n') {
        "the cell spans lines; close its quote, or write the bytes as hex:DIGITS"
    } else if cell.kind == CellKind::QuotedText || row.record.separator.is_none() {
        return Ok(Some(cell.bytes.clone()));
    } else if (row.header.list_columns().filter(|column| column.1 != index))
        .filter_map(|(_, index)| row.record.cells.get(index))
        .any(|other| other.kind == CellKind::Text && other.has_outer_whitespace())
    {
        // The row pads its cells, as in `a, b, c`.
        return Ok(None);
    } else {
        "the cell has outer whitespace, which may be a part of a fixed-width record; remove it, or \
         to pass it to the program put the cell in quotes (pandas: quoting=csv.QUOTE_ALL)"
    };
    Err(row.create_cell_error(
        "input",
        format_value_error(&String::from_utf8_lossy(&cell.bytes), reason),
    ))
}

fn validate_long_ids<'a>(
    name: &'static str,
    ids: impl Iterator<Item = &'a str>,
    lines: &[u64],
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
        ids[first_index], lines[first_index]
    );
    Err(TableError::Column { name, reason })
}

fn parse_workload(row: &TableRow, options: &JobsFileOptions) -> Result<Workload, TableError> {
    let default = Workload::default();
    let steps = parse_in_range(row, "steps", 1..=MAX_WORKLOAD_STEPS)?;
    let result_bytes = parse_in_range(row, "result_bytes", 0..=gerdt_vm::MAX_RESULT_BYTES)?;
    let kernel = row.parse_optional("kernel", |text| text.to_lowercase().parse::<Kernel>())?;
    let kernel =
        kernel.or((!options.is_production).then_some(default.kernel)).ok_or_else(|| {
            row.create_row_error(format!(
            "no program is given, and a production chain runs a built-in test workload only for a \
             row that names its kernel; {PROGRAM_ADVICE}"
        ))
        })?;
    Ok(Workload {
        kernel,
        steps: steps.unwrap_or(default.steps),
        seed: row.parse_count("seed")?.unwrap_or(default.seed),
        result_bytes: result_bytes.unwrap_or(default.result_bytes),
    })
}

fn parse_in_range(
    row: &TableRow,
    name: &str,
    range: RangeInclusive<u64>,
) -> Result<Option<u64>, TableError> {
    match row.parse_count(name)? {
        Some(count) if !range.contains(&count) => {
            let reason = format!("expected {} to {}", range.start(), range.end());
            Err(row.create_cell_error(name, format_value_error(&row.get_text(name), reason)))
        }
        count => Ok(count),
    }
}
