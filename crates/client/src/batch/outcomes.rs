//! The settled jobs of a batch that need the owner's attention.

use super::{BatchError, RETRY_DELAY};
use crate::{Client, ClientError, MaybeOutage};
use gerdt_types::{AccountId, JobStatus};
use serde::Serialize;

/// A job that failed unverified is in both counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OutcomeCounts {
    pub failed_count: usize,
    /// Jobs that no verifier or replay confirmed, whatever their payout.
    pub unverified_count: usize,
    pub aborted_count: usize,
    pub is_cancelled: bool,
}

impl Client {
    /// Waits through any outage until validators store every result of a settled batch. It fails if
    /// one is absent or overdue.
    pub async fn wait_for_storage(
        &self,
        owner: AccountId,
        name: &str,
        on_outage: impl FnMut(&ClientError),
    ) -> Result<(), BatchError> {
        let wait_for_counts = || async {
            let number = self.find_batch(owner, name).await?;
            Ok(self.wait_for_results(number).await?)
        };
        let counts = retry_through_outages(wait_for_counts, on_outage).await?;
        match counts.pending_count + counts.missing_count {
            0 => Ok(()),
            _ => Err(BatchError::MissingResults { name: name.into(), counts }),
        }
    }

    /// Counts the failed, unverified and aborted jobs of a batch, through any outage.
    pub async fn wait_for_outcome_counts(
        &self,
        owner: AccountId,
        name: &str,
    ) -> Result<OutcomeCounts, BatchError> {
        let scan_jobs = || async {
            let number = self.find_batch(owner, name).await?;
            let batch = self.fetch_batch(number).await?;
            let jobs = self.fetch_job_records(number, &batch).await?;
            Ok((batch.spec.job_count < batch.end_index || batch.is_cancelled(), jobs))
        };
        let (is_cancelled, jobs) = retry_through_outages(scan_jobs, |_| {}).await?;
        let settlements = jobs.iter().filter_map(|(_, job)| job.settlement.as_ref());
        Ok(OutcomeCounts {
            is_cancelled,
            failed_count: jobs.iter().filter(|(_, job)| job.has_failed()).count(),
            aborted_count: jobs.iter().filter(|(_, job)| job.status == JobStatus::Aborted).count(),
            unverified_count: settlements.filter(|settlement| !settlement.is_verified).count(),
        })
    }
}

pub(super) async fn retry_through_outages<T, F: Future<Output = Result<T, BatchError>>>(
    read: impl Fn() -> F,
    mut on_outage: impl FnMut(&ClientError),
) -> Result<T, BatchError> {
    loop {
        match read().await {
            Err(BatchError::Read(error)) if error.is_outage() => on_outage(&error),
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
