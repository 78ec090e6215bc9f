//! Everything that the ledger records about one job.

use super::BatchError;
use crate::{Client, ResultState, Verified, decode_rows};
use gerdt_types::{
    BatchNumber, Claim, ClaimIndex, DisputeEvent, Height, Job, JobId, JobSpec, hash_job_name,
    tables::{Claims, DisputeEvents, JobNames, JobSpecs, Jobs, Table},
};
use serde::Serialize;
use std::collections::BTreeMap;

/// The claims and events of a job with more claims may exceed one reply, and so come from later states.
const MAX_UNPAGED_CLAIM_COUNT: u32 = 256;

/// A job with its claims and the timeline of its disputes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct JobDetails {
    /// The height of the state that was read.
    pub height: Height,
    pub id: JobId,
    pub spec: JobSpec,
    #[serde(flatten)]
    pub job: Job,
    pub storage: ResultState,
    pub claims: BTreeMap<ClaimIndex, Claim>,
    /// In order of occurrence.
    pub events: Vec<DisputeEvent>,
}

impl Client {
    /// Returns the ledger's identifier of the job that was submitted as `name`.
    pub async fn find_job(&self, batch: BatchNumber, name: &str) -> Result<JobId, BatchError> {
        let index = self.get_row::<JobNames>(&(batch, hash_job_name(name))).await?.value;
        Ok(JobId { batch, index: index.ok_or_else(|| BatchError::UnknownJob(name.to_owned()))? })
    }

    /// Returns a job with its claims and dispute events.
    pub async fn fetch_job_details(&self, id: JobId) -> Result<JobDetails, BatchError> {
        let ranges = vec![
            JobSpecs::get_prefix_range(&id),
            Jobs::get_prefix_range(&id),
            Claims::get_prefix_range(&id),
            DisputeEvents::get_prefix_range(&id),
        ];
        let claim_count = self.get_row::<Jobs>(&id).await?.value.map_or(0, |job| job.claim_count);
        let range_count = if claim_count <= MAX_UNPAGED_CLAIM_COUNT { ranges.len() } else { 2 };
        let Verified { height, value: rows } =
            self.read_consistent_ranges(ranges, range_count).await?;
        let ((_, spec), (_, job)) = (decode_rows::<JobSpecs>(&rows[0])?.pop())
            .zip(decode_rows::<Jobs>(&rows[1])?.pop())
            .ok_or_else(|| BatchError::UnknownJob(id.to_string()))?;
        let claims = decode_rows::<Claims>(&rows[2])?.into_iter();
        let events = decode_rows::<DisputeEvents>(&rows[3])?.into_iter();
        Ok(JobDetails {
            height,
            id,
            spec,
            storage: self.fetch_result_state(id, &job).await?,
            job,
            claims: claims.map(|((_, index), claim)| (index, claim)).collect(),
            events: events.map(|(_, event)| event).collect(),
        })
    }
}
