//! Rebuilds this validator's shards from those of f+1 others, at `repair_mib_per_s` (R6).

use super::{Holders, Service};
use futures::{Stream, StreamExt, stream, stream::FuturesUnordered};
use gerdt_client::DownloadError;
use gerdt_dataset::DataIndex;
use gerdt_types::data::DataName;
use gerdt_types::storage::{
    EncodingNumber, EncodingSubject, MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_COUNT, ResultEncoding,
};
use gerdt_types::tables::{Encodings, JobEncodings};
use gerdt_types::{StateRead, StorageError, TableRead, TableRow};
use std::sync::Arc;
use tokio::time::{Instant, sleep_until};

/// Counts against the rate limit for each result: the CPU time of its shards' Merkle paths.
const RESULT_OVERHEAD_BYTES: u64 = 32 << 10;
/// Downloads in flight. They sustain the default rate if each takes up to 2 s.
const MAX_BATCH_COUNT: usize = 8;

type Outcome = (EncodingNumber, Result<(), DownloadError>);
type BatchOutcomes = Vec<Outcome>;

/// Tries each of `numbers` once, the last first, and yields outcomes once their shards are durable.
/// It skips the encodings that are deleted or fail `is_needed` by their turn, and ends early if the disk is full.
pub(super) fn rebuild_shards<'a>(
    service: &'a Arc<Service>,
    holders: &'a Holders,
    numbers: Vec<EncodingNumber>,
    is_needed: fn(&ResultEncoding) -> bool,
) -> impl Stream<Item = anyhow::Result<BatchOutcomes>> + Send + 'a {
    let initial = (numbers, FuturesUnordered::new(), Instant::now());
    stream::try_unfold(initial, move |(mut numbers, mut batches, mut start_time)| async move {
        loop {
            let can_start = batches.len() < MAX_BATCH_COUNT
                && !numbers.is_empty()
                && service.find_disk_shortage()?.is_none();
            let turn = async move {
                sleep_until(start_time).await;
                service.yield_to_execution().await;
            };
            tokio::select! {
                () = turn, if can_start => {
                    let batch = take_batch(&service.node.get_executed_state(), &mut numbers, is_needed)?;
                    if batch.is_empty() {
                        continue;
                    }
                    let size_bytes = batch.iter().map(|row| row.1.result_bytes + RESULT_OVERHEAD_BYTES).sum();
                    start_time = Instant::now().max(start_time + service.compute_repair_time(size_bytes));
                    batches.push(rebuild_batch(service, holders, batch));
                }
                Some(outcomes) = batches.next() => {
                    return Ok(Some((outcomes?, (numbers, batches, start_time))));
                }
                else => return Ok(None),
            }
        }
    })
}

/// Removes one download's worth from the end of `numbers`.
fn take_batch(
    state: &impl StateRead,
    numbers: &mut Vec<EncodingNumber>,
    is_needed: fn(&ResultEncoding) -> bool,
) -> Result<Vec<TableRow<Encodings>>, StorageError> {
    let (mut batch, mut size_bytes) = (Vec::new(), 0);
    while batch.len() < MAX_DOWNLOAD_COUNT
        && let Some(&number) = numbers.last()
    {
        if let Some(encoding) = state.get_row::<Encodings>(&number)?.filter(is_needed) {
            size_bytes += encoding.result_bytes;
            if size_bytes > MAX_DOWNLOAD_BYTES && !batch.is_empty() {
                break;
            }
            batch.push((number, encoding));
        }
        numbers.pop();
    }
    Ok(batch)
}

/// Downloads the result of encoding `number` from its job's other stored encodings. Its bytes either
/// rebuild `encoding` or prove it bad, however few of its own shards are left.
async fn download_from_other_encodings(
    service: &Service,
    holders: &Holders,
    (number, encoding): (EncodingNumber, &ResultEncoding),
) -> Result<Option<Vec<u8>>, StorageError> {
    let Some(job) = encoding.get_job() else { return Ok(None) };
    let (state, mut rows) = (service.node.get_executed_state(), Vec::new());
    for ((_, other_number), ()) in state.scan_rows::<JobEncodings>(&job, usize::MAX)? {
        let is_alternative = |other: &ResultEncoding| {
            other_number != number
                && other.dispersed_height.is_some()
                && (other.result_root, other.result_bytes)
                    == (encoding.result_root, encoding.result_bytes)
        };
        let other = state.get_row::<Encodings>(&other_number)?.filter(is_alternative);
        rows.extend(other.map(|other| (other_number, other)));
    }
    drop(state);
    for row in rows {
        if let Some(Ok(result)) = holders.endpoints.download_results(&[row]).await.pop() {
            return Ok(Some(result));
        }
    }
    Ok(None)
}

/// Returns whether `bytes` locate every chunk of `name` in a stored pack. Blocking.
fn is_index_valid(service: &Service, name: DataName, bytes: &[u8]) -> Result<bool, StorageError> {
    let Some(index) = DataIndex::decode(bytes, name) else { return Ok(false) };
    index.has_only_stored_packs(&service.node.get_executed_state())
}

async fn rebuild_batch(
    service: &Arc<Service>,
    holders: &Holders,
    batch: Vec<TableRow<Encodings>>,
) -> anyhow::Result<BatchOutcomes> {
    let (results, mut outcomes) = (holders.endpoints.download_results(&batch).await, Vec::new());
    let (shards, position) = (&service.shards, holders.position);
    for ((number, encoding), mut result) in batch.iter().zip(results) {
        let number = *number;
        if let Err(DownloadError::TooFewShards { .. }) = result
            && let Some(bytes) =
                download_from_other_encodings(service, holders, (number, encoding)).await?
        {
            result = Ok(bytes);
        }
        if let (Ok(bytes), EncodingSubject::Index { name, .. }) = (&result, encoding.subject)
            && !encoding.is_stored()
        {
            let bytes = bytes.clone();
            if !service.run_blocking(move |service| is_index_valid(service, name, &bytes)).await? {
                result = Err(DownloadError::BadEncoding);
            }
        }
        let outcome = match result {
            Ok(result) if shards.accept_result(position, (number, encoding), &result)? => Ok(()),
            Ok(_) | Err(DownloadError::BadEncoding) => {
                tracing::warn!(number, subject = ?encoding.subject, "the shards do not encode their subject");
                Err(DownloadError::BadEncoding)
            }
            Err(error) => {
                tracing::debug!(number, %error, "cannot rebuild a shard yet");
                Err(error)
            }
        };
        outcomes.push((number, outcome));
        tokio::task::yield_now().await;
    }
    service.run_blocking(|service| service.shards.log.sync_shards()).await?;
    // The sync forgets the shards that went into a damaged file, and the next pass repeats them.
    let is_settled = |((number, outcome), row): &(Outcome, &TableRow<Encodings>)| {
        outcome.is_err() || shards.has_own_shards(position, (*number, &row.1))
    };
    Ok(outcomes.into_iter().zip(&batch).filter(is_settled).map(|pair| pair.0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_store::{MemoryDisk, Store, StoreConfig};
    use gerdt_types::{Changes, Hash, PublicKey, data::DataEncoding, encode};
    use gerdt_types::{storage::ShardCommitment, tables::Table};

    #[test]
    fn a_batch_of_checks_has_no_encoding_that_was_decided_after_its_pass_was_planned() {
        let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
        let pack = DataEncoding {
            indexed_name: None,
            content_root: Hash([1; 32]),
            size_bytes: MAX_DOWNLOAD_BYTES / 2,
            shards: ShardCommitment { shard_count: 4, root: Hash([2; 32]) },
        };
        let create_row = |number: EncodingNumber| {
            let mut row = pack.create_row(PublicKey([0; 32]), 0);
            (row.dispersed_height, row.validated_height) = (Some(0), (number > 2).then_some(0));
            (Encodings::encode_key(&number), Some(encode(&row)))
        };
        store.commit(0, &Changes::from_iter((0..6).map(create_row)), &Changes::new()).unwrap();
        let mut numbers = Vec::from_iter(0..7);
        let batch = take_batch(&store.get_snapshot(), &mut numbers, ResultEncoding::is_unchecked);
        assert_eq!(Vec::from_iter(batch.unwrap().iter().map(|row| row.0)), [2, 1]);
        assert_eq!(numbers, [0]);
    }
}
