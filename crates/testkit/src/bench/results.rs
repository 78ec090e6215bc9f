//! Times the storage of a batch's results, and downloads a sample of them.

use super::{BenchNetwork, Distribution, HeightClock, Violations};
use anyhow::{Context, Result};
use futures::future::try_join_all;
use gerdt_client::{Client, ResultCounts};
use gerdt_types::{BatchNumber, Height, JobId, tables::Encodings};
use std::time::{Duration, Instant};
use tracing::info;

const SAMPLED_RESULT_COUNT: u32 = 16;

/// What became of the results of settled batches.
#[derive(Debug, serde::Serialize)]
pub struct StorageFigures {
    #[serde(flatten)]
    pub counts: ResultCounts,
    /// The time from the first batch's creation until the last result was stored.
    pub all_stored_s: Option<f64>,
    /// The time from a claim until 2f+1 validators had acknowledged its shards.
    pub latency_s: Option<Distribution>,
    /// Encodings that their first uploader did not store in time (R3).
    pub overdue_count: usize,
    /// The time to download and verify one result.
    pub download_s: Option<Distribution>,
}

/// Waits for pending uploads, unless stuck jobs have used up the timeout already. Fails if all
/// results are final and stored but a sampled one cannot be downloaded.
pub async fn measure_storage(
    network: &BenchNetwork,
    batches: &[BatchNumber],
    clock: &HeightClock,
    violations: &Violations,
) -> Result<StorageFigures> {
    let timeout = if violations.stuck_jobs == 0 { network.timeout } else { Duration::ZERO };
    let client = &network.client;
    let checks = batches.iter().map(|&batch| async move {
        let counts = match tokio::time::timeout(timeout, client.wait_for_results(batch)).await {
            Ok(counts) => counts?,
            Err(_) => client.count_stored_results(batch).await?,
        };
        info!(%batch, ?counts, "counted the results");
        let record = client.fetch_batch(batch).await?;
        let job_count = record.spec.job_count;
        let times_s = match [record.settled_count, counts.stored_count] == [job_count; 2] {
            true => time_downloads(client, batch, job_count).await?,
            false => Vec::new(),
        };
        anyhow::Ok((counts, times_s, record.created_height))
    });
    let (mut counts, mut download_times) = (ResultCounts::default(), Vec::new());
    let mut start_height = Height::MAX;
    for (batch_counts, times_s, created_height) in try_join_all(checks).await? {
        counts.stored_count += batch_counts.stored_count;
        counts.pending_count += batch_counts.pending_count;
        counts.missing_count += batch_counts.missing_count;
        download_times.extend(times_s);
        start_height = start_height.min(created_height);
    }
    let rows = client.scan_rows::<Encodings>(&()).await?.value;
    let encodings = rows
        .iter()
        .map(|row| &row.1)
        .filter(|encoding| encoding.get_job().is_some_and(|job| batches.contains(&job.batch)));
    let spans = encodings
        .clone()
        .filter_map(|encoding| Some((encoding.created_height, encoding.get_stored_height()?)));
    Ok(StorageFigures {
        counts,
        all_stored_s: spans
            .clone()
            .map(|span| span.1)
            .max()
            .map(|end| clock.get_duration_s(start_height, end)),
        latency_s: Distribution::from_samples(
            spans.map(|(start, end)| clock.get_duration_s(start, end)),
        ),
        overdue_count: encodings.filter(|encoding| encoding.is_overdue).count(),
        download_s: Distribution::from_samples(download_times),
    })
}

async fn time_downloads(client: &Client, batch: BatchNumber, job_count: u32) -> Result<Vec<f64>> {
    let mut times_s = Vec::new();
    for index in (0..job_count).step_by(job_count.div_ceil(SAMPLED_RESULT_COUNT) as usize) {
        let (job, start) = (JobId { batch, index }, Instant::now());
        (client.fetch_result(job).await)
            .with_context(|| format!("cannot download the result of job {job}"))?;
        times_s.push(start.elapsed().as_secs_f64());
    }
    Ok(times_s)
}
