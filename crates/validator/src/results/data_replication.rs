//! Copies the missing chunks of the data files that validators hold whole (R7).

use super::{CHECK_IDLE_FACTOR, Holders, Service};
use futures::{StreamExt, stream};
use gerdt_types::storage::{ChunkId, DATA_CHUNK_BYTES};
use gerdt_types::{Hash, TableRead, tables::DataFiles};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

const STATUS_COMPONENT: &str = "data files";
const PASS_INTERVAL: Duration = Duration::from_millis(500);
/// The interval doubles up to this while passes find none of the missing chunks.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(30);
const CONCURRENT_CHUNK_COUNT: usize = 8;

pub(super) async fn run_replication(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let (node, mut interval) = (&service.node, PASS_INTERVAL);
    loop {
        sleep(interval).await;
        if !node.get_consensus().is_caught_up() {
            node.update_component_states(|states| states.has_all_data_files = false);
            node.set_component_status(STATUS_COMPONENT, "waiting for a current state".into());
            continue;
        }
        let state = node.get_executed_state();
        let (height, holders) = (state.get_height(), service.load_holders(&state)?);
        let list_chunks = move |service: &Service| {
            let files = state.scan_rows::<DataFiles>(&(), usize::MAX)?;
            let lists = files.iter().map(|row| service.data_files.list_missing_chunks(&row.1));
            anyhow::Ok((files.len(), Vec::from_iter(lists.flatten())))
        };
        let check_start = Instant::now();
        let (file_count, chunks) = service.run_blocking(list_chunks).await?;
        let idle_time = check_start.elapsed() * CHECK_IDLE_FACTOR;
        node.update_component_states(|states| {
            (states.has_all_data_files, states.data_files_height) =
                (chunks.is_empty(), Some(height));
        });
        let summary = if chunks.is_empty() { "complete" } else { "repairing" };
        let description = format!("{summary}; {file_count} files, {} chunks missing", chunks.len());
        node.set_component_status(STATUS_COMPONENT, description);
        let is_stalled = match holders.filter(|_| !chunks.is_empty()) {
            Some(holders) => !copy_chunks(service, &holders, chunks).await?,
            None => false,
        };
        interval = MAX_PASS_INTERVAL.min(if is_stalled {
            2 * interval
        } else {
            PASS_INTERVAL + idle_time
        });
    }
}

/// Tries each of `chunks` once, at `repair_mib_per_s`. Returns whether it copied any.
async fn copy_chunks(
    service: &Arc<Service>,
    holders: &Holders,
    chunks: Vec<(ChunkId, Hash)>,
) -> anyhow::Result<bool> {
    let mut downloads =
        stream::iter(chunks)
            .map(|(id, hash)| async move {
                (id, hash, holders.endpoints.download_chunk(id, hash).await)
            })
            .buffered(CONCURRENT_CHUNK_COUNT);
    let (start, mut copied_bytes) = (Instant::now(), 0);
    while service.find_disk_shortage()?.is_none()
        && let Some((id, hash, bytes)) = downloads.next().await
    {
        let Some(bytes) = bytes else { continue };
        service
            .run_blocking(move |service| service.data_files.write_chunk(id, hash, &bytes))
            .await?;
        copied_bytes += DATA_CHUNK_BYTES as u64;
        sleep_until(start + service.compute_repair_time(copied_bytes)).await;
    }
    service.run_blocking(|service| service.data_files.sync_chunks()).await?;
    Ok(copied_bytes > 0)
}
