//! Times the storage of a batch's results, and downloads a sample of them.

use super::{BenchNetwork, Distribution, HeightClock};
use anyhow::{Context, Result};
use gerdt_client::ResultCounts;
use gerdt_types::{BatchNumber, JobId, tables::Encodings};
use std::time::{Duration, Instant};

const SAMPLED_RESULT_COUNT: u32 = 16;

/// What became of the results of a settled batch.
#[derive(Debug, serde::Serialize)]
pub struct StorageFigures {
    #[serde(flatten)]
    pub counts: ResultCounts,
    /// The time from the batch's creation until the last result was stored.
    pub all_stored_s: Option<f64>,
    /// The time from a claim until 2f+1 validators had acknowledged its shards.
    pub latency_s: Option<Distribution>,
    /// Encodings that their first uploader did not store in time (R3).
    pub overdue_count: usize,
    /// The time to download and verify one result.
    pub download_s: Option<Distribution>,
}

/// Waits up to `timeout` for pending uploads. Fails if all results are final and stored but a
/// sampled one cannot be downloaded.
pub async fn measure_storage(
    network: &BenchNetwork,
    batch: BatchNumber,
    clock: &HeightClock,
    timeout: Duration,
) -> Result<StorageFigures> {
    let client = &network.client;
    tokio::time::timeout(timeout, client.wait_for_results(batch)).await.ok().transpose()?;
    let counts = client.count_stored_results(batch).await?;
    let mut download_times = Vec::new();
    let record = client.fetch_batch(batch).await?;
    if [record.settled_count, counts.stored_count] == [record.spec.job_count; 2] {
        for index in (0..counts.stored_count)
            .step_by(counts.stored_count.div_ceil(SAMPLED_RESULT_COUNT) as usize)
        {
            let (job, start) = (JobId { batch, index }, Instant::now());
            client
                .fetch_result(job)
                .await
                .with_context(|| format!("cannot download the result of job {job}"))?;
            download_times.push(start.elapsed().as_secs_f64());
        }
    }
    let rows = client.scan_rows::<Encodings>(&()).await?.value;
    let encodings = rows.iter().map(|row| &row.1).filter(|encoding| encoding.job.batch == batch);
    let spans = encodings
        .clone()
        .filter_map(|encoding| Some((encoding.created_height, encoding.stored_height?)));
    let start_height = record.created_height;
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
