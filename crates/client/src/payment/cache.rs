//! Repeated reads of one batch's history, each of which fetches only what can have changed.

use super::{LiveSource, LogReader, SavedJob, create_job_facts};
use crate::{Client, ClientError};
use gerdt_payments::EventHistory;
use gerdt_types::{AccountId, BatchNumber};

/// What earlier reads of one batch have proven. A specification and an ended job never change.
#[derive(Default)]
pub struct HistoryCache {
    /// As of the latest read.
    pub jobs: Vec<SavedJob>,
    /// The result of the latest read, if the caller has handed it back.
    pub history: Option<EventHistory>,
}

impl HistoryCache {
    /// Returns the same as [`Client::fetch_payment_history`]. It is cancellation safe.
    pub async fn fetch_history(
        &mut self,
        client: &Client,
        owner: AccountId,
        number: BatchNumber,
    ) -> Result<EventHistory, ClientError> {
        let client = &client.with_payment_cache(owner, number);
        let source = &mut LiveSource(client);
        let mut reader = LogReader::open(source, client.get_chain_id(), owner).await?;
        let batch = client.fetch_batch(number).await?;
        let mut previous = self.history.take();
        if self.jobs.len() == batch.spec.job_count as usize {
            let open_jobs = self.jobs.iter().filter(|(_, (_, job))| !job.has_ended());
            let ids = Vec::from_iter(open_jobs.map(|row| row.0));
            for (id, job) in client.fetch_jobs_near(&ids).await? {
                if let Ok(position) = self.jobs.binary_search_by_key(&id, |row| row.0) {
                    self.jobs[position].1.1 = job;
                }
            }
        } else {
            (self.jobs, previous) = (reader.read_jobs(number).await?, None);
        }
        let jobs = match &mut previous {
            Some(history) => {
                let mut jobs = std::mem::take(&mut history.get_batch_mut().jobs);
                jobs.iter_mut().zip(&self.jobs).for_each(|(job, row)| job.set_progress(&row.1.1));
                jobs
            }
            None => create_job_facts(&self.jobs),
        };
        reader.update_history(number, jobs, previous).await
    }

    /// Reads the jobs of batch `number`, so that the next read fetches only those that have not ended.
    pub async fn prefetch_jobs(
        &mut self,
        client: &Client,
        number: BatchNumber,
    ) -> Result<(), ClientError> {
        let batch = client.fetch_batch(number).await?;
        (self.jobs, self.history) = (client.fetch_saved_jobs(number, &batch).await?.value, None);
        Ok(())
    }

    /// Makes the next read short. That read reports any error that this one has.
    pub async fn prefetch_history(
        &mut self,
        client: &Client,
        owner: AccountId,
        number: BatchNumber,
    ) {
        self.history = self.fetch_history(client, owner, number).await.ok();
    }
}
