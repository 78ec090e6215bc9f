//! The programs and data files that a batch ran.

use gerdt_types::{Hash, JobSpec, data::DataName, hash_program};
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
}

/// A job ran another program or data file than the auditor's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("job {job_id:?} ran with {actual}, but the given file is {expected}")]
pub struct ModelMismatch {
    job_id: String,
    actual: String,
    expected: String,
}

impl ModelSummary {
    /// Returns the distinct models of `jobs`, in order of first use.
    pub fn list_models<'a>(jobs: impl IntoIterator<Item = &'a JobSpec>) -> Vec<Self> {
        let (mut models, mut indexes) = (Vec::new(), HashMap::new());
        for &JobSpec { program, data, dataset, .. } in jobs {
            let index = *indexes.entry((program, data, dataset)).or_insert_with(|| {
                models.push(Self { program, data, dataset, job_count: 0 });
                models.len() - 1
            });
            models[index].job_count += 1;
        }
        models
    }
}

impl fmt::Display for ModelSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { program, data, dataset, job_count } = self;
        let data = data.map(DataName::File).or(dataset.map(DataName::Dataset));
        write!(formatter, "{job_count} job(s) with program {program} and {}", format_data(data))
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
