//! The encoding of the jobs in [`crate::Action::AddJobs`].
//!
//! Each job is its own fields, and then its optional [`SharedFields`]. Those are absent exactly if
//! they equal the previous job's, as they do in most batches.

use crate::{Hash, JobSpec};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_vm::DataCommitment;
use std::io::{Error, ErrorKind, Read, Result, Write};

/// `program`, `memory_bytes`, `data` and `dataset`.
type SharedFields = (Hash, u64, Option<DataCommitment>, Option<Hash>);

/// Jobs with the encoding that they have in a transaction.
pub struct JobList<'a>(pub &'a [JobSpec]);

impl BorshSerialize for JobList<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        write_jobs(self.0, writer)
    }
}

pub(crate) fn write_jobs(jobs: &[JobSpec], writer: &mut impl Write) -> Result<()> {
    u32::try_from(jobs.len()).map_err(Error::other)?.serialize(writer)?;
    let mut previous = None;
    for job in jobs {
        let shared: SharedFields = (job.program, job.memory_bytes, job.data, job.dataset);
        let changed = (previous.replace(shared) != Some(shared)).then_some(shared);
        (&job.name, &job.beneficiary, job.limit, &job.payer, &job.policy).serialize(writer)?;
        (job.expected_steps, job.step_limit, &job.input, &job.arguments).serialize(writer)?;
        (job.priority, changed).serialize(writer)?;
    }
    Ok(())
}

pub(crate) fn read_jobs(reader: &mut impl Read) -> Result<Vec<JobSpec>> {
    let (mut jobs, mut previous) = (Vec::new(), None::<SharedFields>);
    for _ in 0..u32::deserialize_reader(reader)? {
        let (name, beneficiary, limit, payer, policy) = <_>::deserialize_reader(reader)?;
        let (expected_steps, step_limit, input, arguments) = <_>::deserialize_reader(reader)?;
        let (priority, changed) = <(u8, Option<SharedFields>)>::deserialize_reader(reader)?;
        let Some(shared) = changed.or(previous).filter(|_| changed != previous) else {
            let message = "a job repeats the program of the previous one, or the first has none";
            return Err(Error::new(ErrorKind::InvalidData, message));
        };
        let (program, memory_bytes, data, dataset) = *previous.insert(shared);
        jobs.push(JobSpec {
            name,
            beneficiary,
            limit,
            payer,
            policy,
            program,
            expected_steps,
            step_limit,
            memory_bytes,
            input,
            data,
            dataset,
            arguments,
            priority,
        });
    }
    Ok(jobs)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Amount, PolicyLimit, decode, encode};

    fn create_job(index: u8, program_byte: u8) -> JobSpec {
        let (policy_id, period) = ("policy".into(), "2027".into());
        JobSpec {
            name: format!("job-{index}"),
            beneficiary: "beneficiary".into(),
            limit: Amount(1),
            payer: Some("payer".into()),
            policy: Some(PolicyLimit { policy_id, period, aggregate_limit: Amount(2) }.into()),
            program: Hash([program_byte; 32]),
            expected_steps: 3,
            step_limit: 4,
            memory_bytes: 5,
            input: vec![index],
            data: None,
            dataset: Some(Hash([6; 32])),
            arguments: vec!["argument".into()],
            priority: 7,
        }
    }

    #[test]
    fn a_job_omits_the_program_and_dataset_of_the_previous_one() {
        let jobs = vec![create_job(0, 1), create_job(1, 1), create_job(2, 2), create_job(3, 1)];
        assert_eq!(encode(&JobList(&jobs)).len(), encode(&jobs).len() + jobs.len() - 74);
        let action = Action::AddJobs { batch: 0, first_index: 0, jobs };
        assert_eq!(decode(&encode(&action)), Ok(action));
    }

    #[test]
    fn a_repeated_or_missing_program_is_refused() {
        let jobs = [create_job(0, 1), create_job(0, 1)];
        let [single, pair] = [1, 2].map(|count| encode(&JobList(&jobs[..count])));
        let repeated = [&pair[..single.len()], &single[4..]].concat();
        let missing = [&single[..4], &pair[single.len()..]].concat();
        for bytes in [repeated, missing] {
            let error = read_jobs(&mut &bytes[..]).unwrap_err();
            assert!(error.to_string().starts_with("a job repeats"), "{error}");
        }
    }
}
