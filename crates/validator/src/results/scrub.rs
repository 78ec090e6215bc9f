//! Reads every chunk and shard periodically, so that damage is repaired while other validators
//! still have intact copies (R6, R7).

use super::Service;
use gerdt_types::storage::{ChunkId, EncodingNumber};
use gerdt_types::{TableRead, tables::Encodings};
use std::{convert::Infallible, io, sync::Arc};
use tokio::time::{Duration, Instant, sleep, sleep_until};

const STATUS_COMPONENT: &str = "scrub";
const PASS_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
/// The scrub reads at `repair_mib_per_s` over this number.
const RATE_DIVISOR: u32 = 8;
/// A smaller read counts as this size, which bounds the reads per second.
const MIN_READ_BYTES: usize = 64 << 10;

/// Starts a pass at once, so that a validator that restarts daily is scrubbed too.
pub(super) async fn run_scrub(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let publish_status = |text: String| service.node.set_component_status(STATUS_COMPONENT, text);
    let limit_rate = async |size_bytes: usize| {
        sleep(service.compute_repair_time(size_bytes.max(MIN_READ_BYTES) as u64) * RATE_DIVISOR)
            .await;
        service.yield_to_execution().await;
    };
    loop {
        let next_pass_time = Instant::now() + PASS_INTERVAL;
        let (chunk_ids, numbers) =
            (service.data_files.list_chunk_ids(), service.shards.log.list_numbers());
        let scope = format!("{} chunks, {} results", chunk_ids.len(), numbers.len());
        publish_status(format!("running; {scope}"));
        // Data files come first, because nobody can recompute them.
        for id in chunk_ids {
            limit_rate(service.run_blocking(move |service| service.scrub_chunk(id)).await?).await;
        }
        service.run_blocking(|service| service.shards.log.scrub_indexes()).await?;
        for number in numbers.into_iter().rev() {
            limit_rate(service.run_blocking(move |service| service.scrub_shards(number)).await?)
                .await;
        }
        publish_status(format!("complete; {scope}"));
        sleep_until(next_pass_time).await;
    }
}

impl Service {
    /// Finds the damage that another process has done to the shard files, without awaiting a pass.
    pub(super) fn check_shard_files(&self) -> anyhow::Result<()> {
        for number in self.shards.log.check_payload_files()? {
            self.scrub_shards(number)?;
        }
        Ok(self.shards.log.check_indexes()?)
    }

    /// Returns the number of intact bytes. Reading a damaged chunk starts its repair.
    fn scrub_chunk(&self, id: ChunkId) -> io::Result<usize> {
        Ok(self.data_files.read_chunk(id)?.map_or(0, |bytes| bytes.len()))
    }

    /// Returns the number of intact bytes.
    fn scrub_shards(&self, number: EncodingNumber) -> anyhow::Result<usize> {
        let encoding = self.node.get_executed_state().get_row::<Encodings>(&number)?;
        let Some(encoding) = encoding else { return Ok(0) };
        let shards = self.shards.read_verified_shards((number, &encoding))?;
        self.shards.log.evict_cache(number)?;
        Ok(shards.iter().map(|shard| shard.bytes.len()).sum())
    }
}
