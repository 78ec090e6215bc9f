//! The owners of a catastrophe: their sizes, arrival times and accounts.

use crate::bench::BenchNetwork;
use anyhow::{Result, ensure};
use gerdt_client::{ReportRow, Signer};
use gerdt_jobs_file::JobList;
use gerdt_reference::ReferenceRun;
use gerdt_types::{Action, Amount, SecretKey, hash_value, tables::SubmitterAuthorizations};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LARGEST_SHARE: f64 = 0.6;
/// With this exponent of Zipf's law, the smallest of 20 owners has 895 of 400,000 jobs.
const SIZE_EXPONENT: f64 = 1.5;
/// What an owner gets beyond the escrow of its limits, for fees.
const FEE_RESERVE: Amount = Amount::from_units(100_000_000);

/// One owner's part of a night.
pub struct OwnerBatch {
    pub list: JobList,
    pub expected_rows: Vec<ReportRow>,
    /// The time from the start of the night to the start of the submission.
    pub arrival_s: f64,
    /// The CPU time of one execution of every job.
    pub work_s: f64,
    pub longest_job_s: f64,
}

/// Returns each owner's job count, largest first.
fn split_job_count(job_count: usize, owner_count: usize) -> Result<Vec<usize>> {
    ensure!(
        owner_count <= job_count,
        "--owners is {owner_count}, but there are only {job_count} jobs"
    );
    let weights = Vec::from_iter((1..owner_count).map(|rank| (rank as f64).powf(-SIZE_EXPONENT)));
    let scale =
        (job_count - owner_count) as f64 * (1.0 - LARGEST_SHARE) / weights.iter().sum::<f64>();
    let mut counts = Vec::from_iter(weights.iter().map(|weight| 1 + (weight * scale) as usize));
    counts.insert(0, job_count - counts.iter().sum::<usize>());
    Ok(counts)
}

/// Divides the jobs among owners that all use the same job ids. The largest arrives first, and the
/// smallest behind the backlog, after `arrival_span_s`. `tag` makes the beneficiaries unique to the night.
pub fn split_jobs(
    list: &JobList,
    reference: &ReferenceRun,
    owner_count: usize,
    arrival_span_s: f64,
    (seed, tag): (u64, &str),
) -> Result<Vec<OwnerBatch>> {
    let step_count: f64 = list.jobs.iter().map(|job| job.expected_steps as f64).sum();
    let step_time_s = reference.cpu_time.as_secs_f64() / step_count;
    let (mut rng, mut rows) =
        (ChaCha8Rng::seed_from_u64(seed), list.jobs.iter().zip(&reference.rows));
    let counts = split_job_count(list.jobs.len(), owner_count)?;
    let batches = counts.into_iter().enumerate().map(|(owner_index, job_count)| {
        let (jobs, expected_rows): (Vec<_>, Vec<_>) = (rows.by_ref().take(job_count).enumerate())
            .map(|(index, (job, row))| {
                let (mut job, mut row) = (job.clone(), row.clone());
                (job.name, job.beneficiary) =
                    (format!("job-{index}"), format!("{}-{tag}", job.beneficiary));
                (row.job_id, row.beneficiary) = (job.name.clone(), job.beneficiary.clone());
                (job, row)
            })
            .unzip();
        let times_s = jobs.iter().map(|job| job.expected_steps as f64 * step_time_s);
        let arrival_fraction = match owner_index {
            0 => 0.0,
            _ if owner_index + 1 == owner_count => 1.0,
            _ => rng.random(),
        };
        OwnerBatch {
            arrival_s: arrival_span_s * arrival_fraction,
            work_s: times_s.clone().sum(),
            longest_job_s: times_s.fold(0.0, f64::max),
            list: JobList { jobs, programs: list.programs.clone() },
            expected_rows,
        }
    });
    Ok(batches.collect())
}

/// Funds an account for each of `batches`, and lets it name the submitter as its verifier. The first
/// is the submitter's own. Anyone can derive the others' keys, so the network must be a test network.
pub async fn prepare_accounts(
    network: &BenchNetwork,
    batches: &[OwnerBatch],
) -> Result<Vec<Signer>> {
    let BenchNetwork { client, submitter, .. } = network;
    crate::adversary::ensure_test_network(client.get_genesis())?;
    let (mut signers, mut actions) = (vec![submitter.clone()], Vec::new());
    for (index, batch) in batches.iter().enumerate().skip(1) {
        let key = SecretKey::from_seed(hash_value("benchmark owner", &(index as u64)).0);
        let account = key.get_public_key();
        let amount = FEE_RESERVE + batch.list.jobs.iter().map(|job| job.limit).sum::<Amount>();
        actions.push(Action::Transfer { recipient: account, amount });
        let authorization_key = (submitter.get_account(), account);
        if client.get_row::<SubmitterAuthorizations>(&authorization_key).await?.value.is_none() {
            actions.push(Action::AuthorizeSubmitter { submitter: account, is_authorized: true });
        }
        signers.push(key.into());
    }
    for outcome in client.submit_actions(submitter, actions).await {
        outcome?;
    }
    Ok(signers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owners_are_uneven_and_have_every_job() {
        let counts = split_job_count(400_000, 20).unwrap();
        assert_eq!(counts.iter().sum::<usize>(), 400_000);
        assert!(counts.is_sorted_by(|larger, smaller| larger >= smaller));
        assert_eq!((counts[0] / 100, counts[19]), (2399, 895));
        assert_eq!(split_job_count(3, 3).unwrap(), [1, 1, 1]);
        assert_eq!(split_job_count(7, 1).unwrap(), [7]);
        assert!(split_job_count(2, 3).is_err());
    }
}
