//! The programs and data files that a batch ran.

use gerdt_types::{Amount, Hash, JobSpec, data::DataName, hash_program};
use gerdt_vm::{DataCommitment, Declarations};
use serde::Serialize;
use std::{collections::HashMap, fmt};

/// A program with its data file, and the number of jobs that run them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ModelSummary {
    pub program: Hash,
    pub data: Option<DataCommitment>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dataset: Option<Hash>,
    pub job_count: usize,
    /// The options of the submission that are part of the program, such as `--env "RATE=2"`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub declarations: Vec<String>,
}

/// A job ran another program or data file than the auditor's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("job {job_id:?} ran with {actual}, but the given file is {expected}")]
pub struct ModelMismatch {
    pub(crate) job_id: String,
    pub(crate) actual: String,
    pub(crate) expected: String,
}

impl ModelSummary {
    /// Returns the distinct models of `jobs`, in order of first use.
    pub fn list_models<'a>(jobs: impl IntoIterator<Item = &'a JobSpec>) -> Vec<Self> {
        let (mut models, mut indexes) = (Vec::new(), HashMap::new());
        for &JobSpec { program, data, dataset, .. } in jobs {
            let index = *indexes.entry((program, data, dataset)).or_insert_with(|| {
                models.push(Self {
                    program,
                    data,
                    dataset,
                    job_count: 0,
                    declarations: Vec::new(),
                });
                models.len() - 1
            });
            models[index].job_count += 1;
        }
        models
    }

    /// `model` is the content of `program`.
    pub fn add_declarations(&mut self, model: &[u8]) {
        self.declarations = list_options(model);
    }
}

/// Returns the options of `batch submit` that `model` has besides its ELF file.
pub(crate) fn list_options(model: &[u8]) -> Vec<String> {
    let Declarations {
        default_payout,
        handles_nans,
        optional_paths,
        read_to_end_paths,
        output_paths,
        environment,
        payout_routine,
    } = Declarations::decode_model(model).unwrap_or_default().0;
    let mut options =
        Vec::from_iter(default_payout.map(|units| format!("--default-payout {}", Amount(units))));
    options.extend(handles_nans.then(|| "--handles-nans".into()));
    for (option, paths) in [
        ("--optional-path", optional_paths),
        ("--read-to-end", read_to_end_paths),
        ("--output-file", output_paths),
    ] {
        options.extend(paths.iter().map(|path| format!("{option} {path:?}")));
    }
    options.extend(
        environment.iter().map(|(name, value)| format!("--env {:?}", format!("{name}={value}"))),
    );
    options
        .extend(payout_routine.iter().map(|elf| format!("--payout-routine {}", hash_program(elf))));
    options
}

impl fmt::Display for ModelSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { program, data, dataset, job_count, declarations } = self;
        let data = data.map(DataName::File).or(dataset.map(DataName::Dataset));
        write!(formatter, "{job_count} job(s) with program {program} and {}", format_data(data))?;
        match declarations.is_empty() {
            true => Ok(()),
            false => write!(formatter, ", submitted with {}", declarations.join(" ")),
        }
    }
}

impl crate::BatchEvidence {
    /// Checks that every job ran the ELF file with the hash `program`, under any declarations, and had
    /// `data`, as far as they are given. With `program`, its payout routine must be `routine`, or absent like that.
    pub fn validate_model(
        &self,
        program: Option<Hash>,
        routine: Option<Hash>,
        data: Option<DataName>,
    ) -> Result<(), ModelMismatch> {
        let hash_elf = |model: &Vec<u8>| match Declarations::decode_model(model) {
            Ok((declarations, elf)) => {
                (hash_program(elf), declarations.payout_routine.as_deref().map(hash_program))
            }
            Err(_) => (hash_program(model), None),
        };
        let elf_hashes: HashMap<_, _> =
            self.programs.iter().map(|(hash, model)| (*hash, hash_elf(model))).collect();
        for job in self.jobs.iter().filter(|job| !job.is_placeholder).map(|job| &job.spec) {
            let file_hashes = *elf_hashes.get(&job.program).unwrap_or(&(job.program, None));
            validate_job_model(job, file_hashes, program, routine, data)?;
        }
        Ok(())
    }
}

/// `elf_hash` and `routine_hash` are those of the files in the model of `job`.
pub(crate) fn validate_job_model(
    job: &JobSpec,
    (elf_hash, routine_hash): (Hash, Option<Hash>),
    program: Option<Hash>,
    routine: Option<Hash>,
    data: Option<DataName>,
) -> Result<(), ModelMismatch> {
    let (actual, expected) = match program {
        Some(hash) if hash != job.program && hash != elf_hash => {
            (format!("program {}", job.program), format!("program {hash}"))
        }
        Some(hash) if routine != routine_hash && (hash != job.program || routine.is_some()) => {
            (format_routine(routine_hash), format_routine(routine))
        }
        _ if data.is_some() && data != job.list_data_names().next() => {
            (format_data(job.list_data_names().next()), format_data(data))
        }
        _ => return Ok(()),
    };
    Err(ModelMismatch { job_id: job.name.clone(), actual, expected })
}

fn format_routine(hash: Option<Hash>) -> String {
    hash.map_or("no payout routine (--payout-routine)".into(), |hash| {
        format!("payout routine {hash}")
    })
}

fn format_data(data: Option<DataName>) -> String {
    match data {
        Some(DataName::Dataset(root)) => format!("dataset {root}"),
        Some(DataName::File(DataCommitment { root, length_bytes })) => {
            format!("data {root} ({length_bytes} bytes)")
        }
        None => "no data file".into(),
    }
}
