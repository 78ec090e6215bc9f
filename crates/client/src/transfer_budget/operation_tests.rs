//! Each bulk operation at its largest size, on the slowest documented link and on one that falls to it.

use crate::simulation::{DOCUMENTED_BYTES_PER_S, Link, SimulatedNetwork};
use crate::storage::{MIN_STALL_TIME, QueueOptions};
use crate::{Client, ShardSender, compute_shard_commitment, encode_result};
use futures::future::join_all;
use gerdt_types::archive::{MAX_DOWNLOAD_PAGE_BYTES, PAGE_DOWNLOAD_PATH, PageReference, hash_page};
use gerdt_types::data::{DataEncoding, DataName};
use gerdt_types::storage::{
    DATA_CHUNK_BYTES, EncodingNumber, MAX_DOWNLOAD_BYTES, ResultEncoding, SHARD_DOWNLOAD_PATH,
    SHARD_OFFER_PATH, SHARD_UPLOAD_PATH, Shard, ShardOffer, ShardUpload,
};
use gerdt_types::{PublicKey, decode, encode};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const MAX_RESULT_BYTES: usize = gerdt_vm::layout::MAX_RESULT_BYTES as usize;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    DatasetDownload,
    ResultDownload,
    ShardRepair,
    /// The archive's repair makes the same requests, one at a time.
    ArchiveRead,
    DatasetUpload,
    ResultUpload,
}

impl Operation {
    /// Returns the number of items that its caller starts at once, and the size of each.
    fn get_items(self) -> (usize, usize) {
        match self {
            Self::DatasetDownload => (8, DATA_CHUNK_BYTES),
            Self::DatasetUpload => (12, DATA_CHUNK_BYTES),
            Self::ResultDownload | Self::ResultUpload => (1, MAX_RESULT_BYTES),
            Self::ShardRepair => (8, MAX_DOWNLOAD_BYTES as usize),
            Self::ArchiveRead => (8, MAX_DOWNLOAD_PAGE_BYTES),
        }
    }
}

struct Fixture {
    operation: Operation,
    network: Arc<SimulatedNetwork>,
    client: Client,
    item: Arc<Item>,
}

struct Item {
    bytes: Vec<u8>,
    encoding: ResultEncoding,
    shards: Vec<Shard>,
}

impl Item {
    fn new(size_bytes: usize, validator_count: usize) -> Self {
        let bytes = vec![7; size_bytes];
        let content_root = gerdt_vm::compute_result_root(&bytes);
        let encoding = DataEncoding {
            indexed_name: Some(DataName::Dataset(content_root)),
            content_root,
            size_bytes: size_bytes as u64,
            shards: compute_shard_commitment(&bytes, validator_count as u16),
        };
        let shards = encode_result(&bytes, encoding.shards).unwrap();
        Self { bytes, encoding: encoding.create_row(PublicKey([0; 32]), 0), shards }
    }
}

impl Fixture {
    fn start(operation: Operation, item: &Arc<Item>) -> Self {
        let (served, held_shards) = (item.clone(), Mutex::new(BTreeSet::new()));
        let handle_request = move |index: usize, path: &str, body: &[u8]| match path {
            PAGE_DOWNLOAD_PATH => encode(&vec![Some(&served.bytes)]),
            SHARD_DOWNLOAD_PATH => encode(&vec![vec![&served.shards[index]]]),
            SHARD_OFFER_PATH => {
                let mut numbers = decode::<ShardOffer>(body).unwrap().numbers;
                numbers.retain(|&number| !held_shards.lock().contains(&(index, number)));
                encode(&numbers)
            }
            SHARD_UPLOAD_PATH => {
                let shards = decode::<ShardUpload>(body).unwrap().shards;
                held_shards.lock().extend(shards.iter().map(|(number, _)| (index, *number)));
                Vec::new()
            }
            _ => unreachable!("{path}"),
        };
        let (network, client) = SimulatedNetwork::start(item.shards.len(), handle_request);
        Self { operation, network, client, item: item.clone() }
    }

    fn get_link(&self) -> &Mutex<Link> {
        match self.operation {
            Operation::DatasetUpload | Operation::ResultUpload => &self.network.uplink,
            _ => &self.network.downlink,
        }
    }

    /// Returns whether each item has arrived intact. Uploads use the numbers from `first_number`.
    async fn run_operation(&self, first_number: EncodingNumber) -> bool {
        let Item { bytes, encoding, .. } = &*self.item;
        let (storage, (count, _)) =
            (self.client.create_storage_client(), self.operation.get_items());
        match self.operation {
            Operation::ArchiveRead => {
                let reference = PageReference {
                    hash: hash_page(bytes),
                    length_bytes: bytes.len() as u32,
                    level: 0,
                    height: 0,
                    first_key: Vec::new(),
                    last_key: Vec::new(),
                    row_root: None,
                };
                let pages = self.client.download_archive_pages(&vec![reference; count]).await;
                pages.is_ok_and(|pages| pages == vec![bytes.clone(); count])
            }
            Operation::DatasetUpload | Operation::ResultUpload => {
                let sender = match self.operation {
                    Operation::ResultUpload => ShardSender::start(&storage),
                    _ => ShardSender::start_with_options(&storage, QueueOptions::DATA),
                };
                let numbers = first_number..first_number + count as u64;
                let uploads = numbers.map(|number| self.upload_item(&sender, number));
                let mut times = vec![Instant::now()];
                times.extend(join_all(uploads).await.concat());
                times.sort();
                self.operation == Operation::ResultUpload
                    || times.windows(2).all(|pair| pair[1] - pair[0] < MIN_STALL_TIME)
            }
            _ => {
                let rows = [(0, encoding.clone())];
                let results = join_all((0..count).map(|_| storage.download_results(&rows))).await;
                results.iter().all(|result| result[0].as_ref() == Ok(bytes))
            }
        }
    }

    /// Repeats the upload as a worker does, and returns when it has gained each holder of its quorum.
    async fn upload_item(&self, sender: &ShardSender, number: EncodingNumber) -> Vec<Instant> {
        let mut times = Vec::new();
        loop {
            let permit = sender.acquire_capacity(&self.item.encoding).await;
            let receipts = sender.send_shards((number, 0), self.item.shards.clone(), permit);
            let record_receipt =
                |count: usize| times.resize(count.max(times.len()), Instant::now());
            if receipts.count_receipts(record_receipt).await {
                return times;
            }
            sleep(Duration::from_secs(3)).await;
        }
    }
}

async fn assert_operation_ends_on_the_documented_link(operation: Operation) {
    let mut failures = Vec::new();
    for validator_count in [4, 100] {
        let item = Arc::new(Item::new(operation.get_items().1, validator_count));
        let fixture = Fixture::start(operation, &item);
        assert!(fixture.run_operation(0).await);
        let fast_bytes = fixture.get_link().lock().total_bytes;
        for (third_rate, was_fast) in SimulatedNetwork::list_cases() {
            let fixture = Fixture::start(operation, &item);
            assert!(!was_fast || fixture.run_operation(100).await);
            fixture.network.slow_down_third(third_rate);
            let (link, task) = (fixture.get_link(), fixture.run_operation(0));
            let link_rate = DOCUMENTED_BYTES_PER_S;
            let outcome =
                fixture.network.check_slow_transfer(link, link_rate, fast_bytes, task).await;
            let case = format!("{validator_count}, {third_rate}, {was_fast}: {outcome:?}");
            println!("{case}");
            failures.extend(outcome.is_err().then_some(case));
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_dataset_download_ends_on_the_documented_link() {
    assert_operation_ends_on_the_documented_link(Operation::DatasetDownload).await;
}

#[tokio::test(start_paused = true)]
async fn a_result_download_ends_on_the_documented_link() {
    assert_operation_ends_on_the_documented_link(Operation::ResultDownload).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_repair_ends_on_the_documented_link() {
    assert_operation_ends_on_the_documented_link(Operation::ShardRepair).await;
}

#[tokio::test(start_paused = true)]
async fn an_archive_read_ends_on_the_documented_link() {
    assert_operation_ends_on_the_documented_link(Operation::ArchiveRead).await;
}

#[tokio::test(start_paused = true)]
async fn a_dataset_upload_ends_on_the_documented_link() {
    assert_operation_ends_on_the_documented_link(Operation::DatasetUpload).await;
}

#[tokio::test(start_paused = true)]
async fn a_result_upload_ends_on_the_documented_link() {
    assert_operation_ends_on_the_documented_link(Operation::ResultUpload).await;
}

#[tokio::test(start_paused = true)]
async fn a_dataset_upload_fills_a_fast_link_with_any_number_of_validators() {
    for validator_count in [4, 10, 31, 100] {
        let item = Arc::new(Item::new(DATA_CHUNK_BYTES, validator_count));
        let fixture = Fixture::start(Operation::DatasetUpload, &item);
        let (storage, start) = (fixture.client.create_storage_client(), Instant::now());
        let sender = ShardSender::start_with_options(&storage, QueueOptions::DATA);
        join_all((0..256).map(|number| fixture.upload_item(&sender, number))).await;
        let link = fixture.get_link().lock();
        let utilization =
            link.total_bytes as f64 / link.bytes_per_s as f64 / start.elapsed().as_secs_f64();
        // Equal shares keep the simulated requests in phase, so all wait for their offers together.
        assert!(utilization > 0.7, "{validator_count} validators use {utilization:.2}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_validator_delays_the_failure_of_a_download_by_two_minutes() {
    let (network, client) = SimulatedNetwork::start(4, |index, _, _| match index {
        1 => vec![0; MAX_DOWNLOAD_PAGE_BYTES],
        _ => Vec::new(),
    });
    network.slow_down_third(5000);
    let (storage, start) = (client.create_storage_client(), Instant::now());
    let (body, max_bytes) = (Default::default(), MAX_DOWNLOAD_PAGE_BYTES);
    let reply = storage.download_reply(PAGE_DOWNLOAD_PATH, body, max_bytes, |_, _| None::<()>);
    assert_eq!(reply.await, None);
    assert!((120..130).contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_others_overtake_fails_after_one_period() {
    let (network, client) = SimulatedNetwork::start(4, |_, _, _| Vec::new());
    network.slow_down_third(0);
    let (storage, start) = (client.create_storage_client(), Instant::now());
    let body = bytes::Bytes::from(vec![0; 4 << 20]);
    let uploads = [0, 1].map(|index| storage.post_upload(index, SHARD_UPLOAD_PATH, body.clone()));
    assert_eq!(join_all(uploads).await, [Ok(()), Err(crate::ReplyError::Timeout)]);
    assert_eq!(start.elapsed().as_secs(), 15);
}

/// A cut ends every request, and the caller then repeats the download.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue cut-slow-link-never-downloads-pack")]
async fn a_pack_arrives_over_a_slow_link_that_is_cut_every_25_seconds() {
    let item = Arc::new(Item::new(DATA_CHUNK_BYTES, 4));
    let fixture = Fixture::start(Operation::DatasetDownload, &item);
    fixture.get_link().lock().bytes_per_s = DOCUMENTED_BYTES_PER_S;
    let (storage, rows) = (fixture.client.create_storage_client(), [(0, item.encoding.clone())]);
    let mut has_arrived = false;
    for _ in 0..10 {
        let download =
            tokio::time::timeout(Duration::from_secs(25), storage.download_results(&rows));
        has_arrived |= download.await.is_ok_and(|results| results[0].is_ok());
    }
    assert!(has_arrived, "known issue cut-slow-link-never-downloads-pack");
}
