//! The settled jobs of a batch that need the owner's attention.

use super::{BatchError, RETRY_DELAY};
use crate::{Client, ClientError};
use gerdt_types::{AccountId, JobStatus, tables::Jobs};
use serde::Serialize;

/// A job that failed unverified is in both counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OutcomeCounts {
    pub failed_count: usize,
    /// Jobs that no verifier or replay confirmed, whatever their payout.
    pub unverified_count: usize,
    pub aborted_count: usize,
}

impl Client {
    /// Counts the failed, unverified and aborted jobs of a batch, through any outage.
    pub async fn wait_for_outcome_counts(
        &self,
        owner: AccountId,
        name: &str,
    ) -> Result<OutcomeCounts, BatchError> {
        let jobs = loop {
            let scan = async {
                let number = self.find_batch(owner, name).await?;
                let job_count = self.fetch_batch(number).await?.spec.job_count;
                Ok(self.scan_job_rows::<Jobs>(number, job_count).await?)
            };
            match scan.await {
                Err(BatchError::Read(ClientError::Unavailable { .. })) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => break result?.value,
            }
        };
        let settlements = jobs.iter().filter_map(|(_, job)| job.settlement.as_ref());
        Ok(OutcomeCounts {
            failed_count: jobs.iter().filter(|(_, job)| job.has_failed()).count(),
            aborted_count: jobs.iter().filter(|(_, job)| job.status == JobStatus::Aborted).count(),
            unverified_count: settlements.filter(|settlement| !settlement.is_verified).count(),
        })
    }
}
