//! The jobs of recently viewed batches, shared by all browsers.

use super::routes::ApiError;
use axum::http::StatusCode;
use gerdt_client::{Client, Verified};
use gerdt_types::{
    Batch, BatchNumber, Height, Job, JobId, JobSpec, TableRow,
    tables::{Batches, JobSpecs, Jobs},
};
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Mutex;

const MAX_AGE: Duration = Duration::from_secs(2);
const MAX_CACHED_BATCH_COUNT: usize = 4;

pub struct BatchSnapshot {
    number: BatchNumber,
    fetch_time: Instant,
    pub height: Height,
    pub batch: Batch,
    specs: Arc<HashMap<JobId, JobSpec>>,
    jobs: Vec<TableRow<Jobs>>,
}

/// Snapshots, the most recently fetched first.
#[derive(Default)]
pub struct SnapshotCache(Mutex<VecDeque<Arc<BatchSnapshot>>>);

impl BatchSnapshot {
    /// Returns the submitted jobs with their indexes, in order.
    pub fn iter_jobs(&self) -> impl Iterator<Item = (u32, &JobSpec, &Job)> {
        self.jobs.iter().filter_map(|(id, job)| Some((id.index, self.specs.get(id)?, job)))
    }

    fn is_current(&self) -> bool {
        self.batch.settled_count == self.batch.spec.job_count || self.fetch_time.elapsed() < MAX_AGE
    }
}

impl SnapshotCache {
    /// Holds the lock while it reads, so that concurrent requests share one read.
    pub async fn fetch_snapshot(
        &self,
        client: &Client,
        number: BatchNumber,
    ) -> Result<Arc<BatchSnapshot>, ApiError> {
        let mut snapshots = self.0.lock().await;
        let mut specs = match snapshots.iter().find(|snapshot| snapshot.number == number) {
            Some(snapshot) if snapshot.is_current() => return Ok(snapshot.clone()),
            Some(snapshot) => snapshot.specs.clone(),
            None => Arc::default(),
        };
        // The batch is read first, so the jobs are settled whenever it says so.
        let batch = client.get_row::<Batches>(&number).await?.value;
        let batch = batch.ok_or_else(|| {
            ApiError(StatusCode::NOT_FOUND, format!("no batch has number {number}"))
        })?;
        let Verified { height, value: jobs } = client.scan_rows::<Jobs>(&number).await?;
        // Specifications never change, and their inputs can be far larger than the other rows.
        if specs.len() < jobs.len() {
            specs =
                Arc::new(HashMap::from_iter(client.scan_rows::<JobSpecs>(&number).await?.value));
        }
        let snapshot = Arc::new(BatchSnapshot {
            number,
            fetch_time: Instant::now(),
            height,
            batch,
            specs,
            jobs,
        });
        snapshots.retain(|snapshot| snapshot.number != number);
        snapshots.push_front(snapshot.clone());
        snapshots.truncate(MAX_CACHED_BATCH_COUNT);
        Ok(snapshot)
    }
}
