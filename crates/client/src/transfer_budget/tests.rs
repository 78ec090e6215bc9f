//! Every kind of bulk transfer, over one shared link.

use super::TransferStatus;
use crate::simulation::{FAST_BYTES_PER_S, SimulatedNetwork};
use crate::{Client, ShardSender, compute_shard_commitment, encode_result};
use futures::{StreamExt, stream};
use gerdt_types::api::QUERY_PATH;
use gerdt_types::archive::{PAGE_DOWNLOAD_PATH, PageReference, hash_page};
use gerdt_types::data::{DataEncoding, DataName};
use gerdt_types::storage::{
    CHUNK_DOWNLOAD_PATH, ChunkId, ResultEncoding, SHARD_DOWNLOAD_PATH, SHARD_OFFER_PATH,
    ShardOffer, hash_stored_bytes,
};
use gerdt_types::{Hash, PublicKey, decode, encode};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const ITEM_BYTES: usize = 1 << 20;
const POLL_BYTES: usize = 8 << 10;
const SLOW_BYTES_PER_S: usize = 400_000;
/// The threads of a watcher.
const CONCURRENT_COUNT: usize = 16;
const ITEM_COUNT: usize = 24;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Pack,
    ArchivePage,
    Chunk,
    /// A program, from one validator.
    Part,
}

const OPERATIONS: [Operation; 4] =
    [Operation::Pack, Operation::ArchivePage, Operation::Chunk, Operation::Part];

struct Fixture {
    network: Arc<SimulatedNetwork>,
    client: Client,
    bytes: Vec<u8>,
    encoding: ResultEncoding,
}

#[derive(Debug)]
struct Measurement {
    duration_s: f64,
    /// The bytes on the link for each byte of the items.
    overhead_factor: f64,
    /// Of the polls that start two seconds or more after the downloads.
    max_poll_s: f64,
}

impl Fixture {
    fn start(validator_count: usize, size_bytes: usize) -> Self {
        let bytes = vec![7; size_bytes];
        let commitment = compute_shard_commitment(&bytes, validator_count as u16);
        let (shards, item) = (encode_result(&bytes, commitment).unwrap(), bytes.clone());
        let (network, client) =
            SimulatedNetwork::start(validator_count, move |index, path, body| match path {
                QUERY_PATH => vec![0; POLL_BYTES],
                PAGE_DOWNLOAD_PATH => encode(&vec![Some(&item)]),
                CHUNK_DOWNLOAD_PATH => encode(&item),
                SHARD_DOWNLOAD_PATH => encode(&vec![vec![&shards[index]]]),
                SHARD_OFFER_PATH => encode(&decode::<ShardOffer>(body).unwrap().numbers),
                _ => Vec::new(),
            });
        let content_root = gerdt_vm::compute_result_root(&bytes);
        let encoding = DataEncoding {
            indexed_name: Some(DataName::Dataset(content_root)),
            content_root,
            size_bytes: size_bytes as u64,
            shards: commitment,
        };
        Self { network, client, bytes, encoding: encoding.create_row(PublicKey([0; 32]), 0) }
    }

    async fn download_item(&self, operation: Operation) -> Option<Vec<u8>> {
        let storage = self.client.create_storage_client();
        match operation {
            Operation::Pack => {
                storage.download_results(&[(0, self.encoding.clone())]).await.remove(0).ok()
            }
            Operation::ArchivePage => {
                let reference = PageReference {
                    hash: hash_page(&self.bytes),
                    length_bytes: self.bytes.len() as u32,
                    level: 0,
                    height: 0,
                    first_key: Vec::new(),
                    last_key: Vec::new(),
                    row_root: None,
                };
                self.client.download_archive_pages(&[reference]).await.ok()?.pop()
            }
            Operation::Chunk => {
                let id = ChunkId { manifest_id: Hash([0; 32]), index: 0 };
                storage.download_chunk(id, hash_stored_bytes(&self.bytes)).await
            }
            Operation::Part => {
                let url = self.client.get_validators().0.remove(0).rpc_url;
                let create_request = || {
                    self.client.post_bytes(
                        &url,
                        CHUNK_DOWNLOAD_PATH,
                        Default::default(),
                        usize::MAX,
                    )
                };
                let budget = &self.client.shared.download_budget;
                decode(&budget.run_download(ITEM_BYTES, create_request).await.ok()?).ok()
            }
        }
    }

    /// Has four senders disperse `pack_count` packs each, as the upload of a dataset does. Returns the
    /// seconds until the first and the last of them has a quorum, and the bytes sent for each byte of shards.
    async fn measure_uploads(&self, pack_count: u64) -> (f64, f64, f64) {
        let (start, shards) =
            (Instant::now(), encode_result(&self.bytes, self.encoding.shards).unwrap());
        self.network.uplink.lock().total_bytes = 0;
        let run_sender = async || {
            let (sender, mut times_s) =
                (ShardSender::start(&self.client.create_storage_client()), Vec::new());
            for number in 0..pack_count {
                let permit = sender.acquire_capacity(&self.encoding).await;
                let receipts = sender.send_shards((number, 0), shards.clone(), permit);
                assert!(receipts.wait_for_quorum().await, "pack {number} has no quorum");
                times_s.push(start.elapsed().as_secs_f64());
            }
            times_s
        };
        let mut times_s = futures::future::join_all((0..4).map(|_| run_sender())).await.concat();
        times_s.sort_by(f64::total_cmp);
        let shard_bytes = times_s.len() * encode(&shards).len();
        let overhead_factor = self.network.uplink.lock().total_bytes as f64 / shard_bytes as f64;
        (times_s[0], times_s[times_s.len() - 1], overhead_factor)
    }

    async fn measure_downloads(&self, operation: Operation, item_count: usize) -> Measurement {
        let (start, mut max_poll_s, mut poll_count) = (Instant::now(), 0f64, 0);
        self.network.downlink.lock().total_bytes = 0;
        let downloads =
            stream::iter(0..item_count).for_each_concurrent(CONCURRENT_COUNT, async |_| {
                let item = self.download_item(operation).await;
                assert!(item.as_ref() == Some(&self.bytes), "{operation:?} has failed");
            });
        let polls = async {
            let url = &self.client.get_validators().0[0].rpc_url;
            sleep(Duration::from_secs(2)).await;
            loop {
                let start = Instant::now();
                self.client
                    .post_bytes(url, QUERY_PATH, Default::default(), POLL_BYTES)
                    .await
                    .unwrap();
                (max_poll_s, poll_count) =
                    (max_poll_s.max(start.elapsed().as_secs_f64()), poll_count + 1);
                sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::select! {
            () = downloads => {}
            never = polls => never,
        }
        let link_bytes = self.network.downlink.lock().total_bytes - poll_count * POLL_BYTES;
        let overhead_factor = link_bytes as f64 / (item_count * self.bytes.len()) as f64;
        Measurement { duration_s: start.elapsed().as_secs_f64(), overhead_factor, max_poll_s }
    }
}

#[tokio::test(start_paused = true)]
async fn downloads_on_a_link_whose_rate_falls_end_with_little_overhead_and_prompt_polls() {
    for (operation, validator_count) in
        OPERATIONS.into_iter().flat_map(|kind| [(kind, 4), (kind, 100)])
    {
        for third_rate in [FAST_BYTES_PER_S, 5000, 0] {
            let fixture = Fixture::start(validator_count, ITEM_BYTES);
            fixture.measure_downloads(operation, 64).await;
            fixture.network.slow_down_third(third_rate);
            for link_rate in [SLOW_BYTES_PER_S, SLOW_BYTES_PER_S / 8] {
                fixture.network.downlink.lock().bytes_per_s = link_rate;
                let measurement = fixture.measure_downloads(operation, ITEM_COUNT).await;
                let case = format!(
                    "{operation:?}, {validator_count}, {third_rate}, {link_rate}: {measurement:?}"
                );
                println!("{case}");
                assert!(measurement.overhead_factor < 2.0, "{case}");
                assert!(
                    measurement.duration_s < 2.0 * (ITEM_COUNT * ITEM_BYTES / link_rate) as f64,
                    "{case}"
                );
                assert!(measurement.max_poll_s < 1.5, "{case}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_validators_do_not_make_a_fast_link_resemble_a_slow_one() {
    for (operation, validator_count) in
        OPERATIONS.into_iter().flat_map(|kind| [(kind, 4), (kind, 100)])
    {
        for (third_rate, max_duration_s) in [(FAST_BYTES_PER_S, 1.5), (5000, 8.0), (0, 8.0)] {
            let fixture = Fixture::start(validator_count, ITEM_BYTES);
            fixture.network.slow_down_third(third_rate);
            let measurement = fixture.measure_downloads(operation, 64).await;
            let case = format!("{operation:?}, {validator_count}, {third_rate}: {measurement:?}");
            println!("{case}");
            assert!(
                measurement.duration_s < max_duration_s && measurement.overhead_factor < 2.0,
                "{case}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_budget_recovers_with_the_link() {
    let fixture = Fixture::start(100, ITEM_BYTES);
    fixture.network.downlink.lock().bytes_per_s = SLOW_BYTES_PER_S / 8;
    fixture.measure_downloads(Operation::Pack, 4).await;
    fixture.network.downlink.lock().bytes_per_s = FAST_BYTES_PER_S;
    let measurement = fixture.measure_downloads(Operation::Pack, 64).await;
    assert!(measurement.duration_s < 2.0, "{measurement:?}");
}

/// Each shard takes 3.3 s, as on distant connections, and the link carries all at once.
#[tokio::test(start_paused = true)]
async fn the_shards_of_a_large_result_arrive_concurrently_over_slow_connections() {
    let fixture = Fixture::start(100, 32 * ITEM_BYTES);
    fixture.network.validator_rates.lock().fill(300_000);
    let measurement = fixture.measure_downloads(Operation::Pack, 1).await;
    assert!(measurement.duration_s < 5.0, "{measurement:?}");
}

#[tokio::test(start_paused = true)]
async fn uploads_on_a_link_whose_rate_falls_end_with_little_overhead() {
    for validator_count in [4, 100] {
        for third_rate in [FAST_BYTES_PER_S, 5000, 0] {
            let fixture = Fixture::start(validator_count, ITEM_BYTES);
            fixture.network.slow_down_third(third_rate);
            // The documented rate is 300 kbit/s, and an upload fails after 240 s without a dispersed pack.
            for (link_rate, max_first_s, max_last_s) in
                [(FAST_BYTES_PER_S, 3.0, 20.0), (37_500, 240.0, 1500.0)]
            {
                fixture.network.uplink.lock().bytes_per_s = link_rate;
                let (first_s, last_s, overhead_factor) = fixture.measure_uploads(3).await;
                let case = format!(
                    "{validator_count}, {third_rate}, {link_rate}: {first_s} s, {last_s} s, {overhead_factor}"
                );
                println!("{case}");
                assert!(
                    first_s < max_first_s && last_s < max_last_s && overhead_factor < 2.0,
                    "{case}"
                );
            }
        }
    }
}

/// The consumer of a buffered stream can await another download between two items.
#[tokio::test(start_paused = true)]
async fn downloads_that_are_not_polled_do_not_block_another() {
    let fixture = Fixture::start(4, ITEM_BYTES);
    let downloads = (0..64).map(|_| fixture.download_item(Operation::Pack));
    let mut downloads = stream::FuturesUnordered::from_iter(downloads);
    assert!(timeout(Duration::from_millis(10), downloads.next()).await.is_err());
    let item = timeout(Duration::from_secs(60), fixture.download_item(Operation::Chunk)).await;
    assert!(item.is_ok_and(|item| item.is_some()));
}

/// A budget that grew with each success would start the whole burst.
#[tokio::test(start_paused = true)]
async fn sequential_requests_do_not_grow_the_budget_of_a_later_burst() {
    let fixture = Fixture::start(4, ITEM_BYTES);
    let count_started_requests = || {
        let budget = &fixture.client.shared.download_budget;
        let permits =
            Vec::from_iter((0..256).map(|_| budget.request_permit(Instant::now(), ITEM_BYTES)));
        let statuses = permits.iter().map(|permit| *permit.watch_status().borrow());
        statuses.filter(|&status| status == TransferStatus::Running).count()
    };
    let initial_count = count_started_requests();
    assert!((2..256).contains(&initial_count), "{initial_count} requests have started");
    // The budget follows the goodput, and three seconds of this rate are below its initial value.
    fixture.network.downlink.lock().bytes_per_s = ITEM_BYTES / 2;
    for _ in 0..64 {
        assert!(fixture.download_item(Operation::Part).await.is_some());
    }
    assert_eq!(count_started_requests(), initial_count);
}
