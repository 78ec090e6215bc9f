//! Rebuilds the shards that this validator lacks from f+1 others, and deletes expired ones (R5, R6).

use super::{Service, dispersal::Holders};
use gerdt_client::{DownloadError, encode_result};
use gerdt_store::Snapshot;
use gerdt_types::storage::{EncodingNumber, MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_COUNT};
use gerdt_types::tables::{EncodingCounts, Encodings};
use gerdt_types::{StorageError, TableRead, TableRow, encode, limits::MAX_RESULT_BYTES};
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

const STATUS_COMPONENT: &str = "results";
const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The interval doubles up to this while passes download and fail.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(16);
/// A shard may still be in its disperser's queue for this long after the result is stored.
const GRACE_BLOCKS: u64 = 16;
/// Counts against the rate limit for each result: the CPU time of its shards' Merkle paths.
const RESULT_OVERHEAD_BYTES: u64 = 32 << 10;

/// The repair of the shards that one list of holders assigns to this validator.
struct Repair<'a> {
    service: &'a Arc<Service>,
    holders: Arc<Holders>,
    /// The first encoding that no pass has seen.
    next_number: EncodingNumber,
    /// The encodings that may lack a shard.
    incomplete_numbers: BTreeSet<EncodingNumber>,
    repaired_count: u64,
    /// Encodings whose uploader committed to shards of something other than the result.
    bad_encoding_count: u64,
}

pub(super) async fn run_repair(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let (mut current, mut pass_interval) = (None::<Repair>, PASS_INTERVAL);
    loop {
        let state = service.node.get_executed_state();
        let is_caught_up = service.node.get_consensus().is_caught_up();
        let mut has_failure = false;
        if let Some(holders) = service.load_holders(&state)?.filter(|_| is_caught_up) {
            current.take_if(|repair| !Arc::ptr_eq(&repair.holders, &holders));
            let repair = current.get_or_insert_with(|| Repair::new(service, holders));
            has_failure = !repair.run_pass(state).await?;
        } else {
            let description = "waiting for a current state in which this validator holds shards";
            service.node.set_component_status(STATUS_COMPONENT, description.into());
        }
        pass_interval =
            if has_failure { MAX_PASS_INTERVAL.min(2 * pass_interval) } else { PASS_INTERVAL };
        sleep(pass_interval).await;
    }
}

impl<'a> Repair<'a> {
    fn new(service: &'a Arc<Service>, holders: Arc<Holders>) -> Self {
        let incomplete_numbers = BTreeSet::new();
        Self {
            service,
            holders,
            next_number: 0,
            incomplete_numbers,
            repaired_count: 0,
            bad_encoding_count: 0,
        }
    }

    /// Tries once to repair everything that `state` makes due. Returns false if a download failed.
    async fn run_pass(&mut self, state: Snapshot) -> anyhow::Result<bool> {
        let end_number = state.get_row::<EncodingCounts>(&())?.unwrap_or(0);
        let first_number =
            state.scan_rows::<Encodings>(&(), 1)?.pop().map_or(end_number, |row| row.0);
        self.service.run_blocking(move |service| service.shards.prune_shards(first_number)).await?;
        self.incomplete_numbers.extend(self.next_number.max(first_number)..end_number);
        self.incomplete_numbers.append(&mut self.service.damaged_numbers.lock());
        self.next_number = end_number;

        let (mut missing_count, mut due_numbers) = self.find_missing_shards(state).await?;
        let mut is_successful = true;
        loop {
            let shortage = self.service.find_disk_shortage()?;
            self.publish_status(missing_count, shortage.as_deref());
            if shortage.is_some() || due_numbers.is_empty() {
                return Ok(is_successful);
            }
            let (batch, start) = (self.take_batch(&mut due_numbers)?, Instant::now());
            let finished_count = self.repair_batch(&batch).await?;
            is_successful &= finished_count == batch.len();
            missing_count -= finished_count;
            let size_bytes =
                batch.iter().map(|row| row.1.result_bytes + RESULT_OVERHEAD_BYTES).sum();
            sleep_until(start + self.service.compute_repair_time(size_bytes)).await;
        }
    }

    /// Returns the number of stored encodings that lack a shard here, and those that are due.
    async fn find_missing_shards(
        &mut self,
        state: Snapshot,
    ) -> Result<(usize, Vec<EncodingNumber>), StorageError> {
        let (mut missing_count, mut due_numbers) = (0, Vec::new());
        for number in std::mem::take(&mut self.incomplete_numbers) {
            tokio::task::consume_budget().await;
            let Some(encoding) = state.get_row::<Encodings>(&number)? else { continue };
            let mut own_indexes = self.holders.list_own_indexes(encoding.shards);
            if own_indexes.all(|index| self.service.shards.has_shard((number, index))) {
                continue;
            }
            self.incomplete_numbers.insert(number);
            if let Some(stored_height) = encoding.stored_height {
                missing_count += 1;
                due_numbers
                    .extend((stored_height + GRACE_BLOCKS <= state.get_height()).then_some(number));
            }
        }
        Ok((missing_count, due_numbers))
    }

    /// Removes one download's worth from `numbers`, newest first: those are retained longest.
    fn take_batch(
        &self,
        numbers: &mut Vec<EncodingNumber>,
    ) -> Result<Vec<TableRow<Encodings>>, StorageError> {
        let (state, mut batch, mut size_bytes) =
            (self.service.node.get_executed_state(), Vec::new(), 0);
        while batch.len() < MAX_DOWNLOAD_COUNT
            && size_bytes + MAX_RESULT_BYTES <= MAX_DOWNLOAD_BYTES
            && let Some(number) = numbers.pop()
        {
            if let Some(encoding) = state.get_row::<Encodings>(&number)? {
                size_bytes += encoding.result_bytes;
                batch.push((number, encoding));
            }
        }
        Ok(batch)
    }

    /// Returns the number of encodings that need no further attempt.
    async fn repair_batch(&mut self, batch: &[TableRow<Encodings>]) -> anyhow::Result<usize> {
        let mut finished_count = 0;
        for ((number, encoding), result) in
            batch.iter().zip(self.holders.endpoints.download_results(batch).await)
        {
            if let Err(error @ DownloadError::TooFewShards { .. }) = &result {
                tracing::debug!(number, %error, "cannot repair a shard yet");
                continue;
            }
            if let Some(shards) =
                result.ok().and_then(|result| encode_result(&result, encoding.shards))
            {
                for index in self.holders.list_own_indexes(encoding.shards) {
                    self.service
                        .shards
                        .append_shard((*number, index), &encode(&shards[usize::from(index)]))?;
                }
                self.repaired_count += 1;
            } else {
                tracing::warn!(number, job = %encoding.job, "the stored shards do not encode the result");
                self.bad_encoding_count += 1;
            }
            self.incomplete_numbers.remove(number);
            finished_count += 1;
            tokio::task::yield_now().await;
        }
        self.service.run_blocking(|service| service.shards.sync_shards()).await?;
        Ok(finished_count)
    }

    fn publish_status(&self, missing_count: usize, shortage: Option<&str>) {
        let description = format!(
            "{}; {} shards held, {missing_count} missing, {} repaired, {} badly encoded",
            shortage.unwrap_or(if missing_count == 0 { "complete" } else { "repairing" }),
            self.service.shards.count_shards(),
            self.repaired_count,
            self.bad_encoding_count,
        );
        self.service.node.set_component_status(STATUS_COMPONENT, description);
    }
}
