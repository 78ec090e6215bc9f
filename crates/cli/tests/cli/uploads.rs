//! Uploads through congestion, lying holders and slow links, and who gets the fee (R3, R4).

use crate::results::create_options;
use crate::support::{TestNetwork, wait_until};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::{Router, body::Bytes, extract::DefaultBodyLimit};
use gerdt_client::{Client, ReplyError, encode_result, files};
use gerdt_devnet::DevnetOptions;
use gerdt_types::tables::Encodings;
use gerdt_types::{Action, Amount, BatchSpec, Height, JobSpec, Parameters};
use gerdt_types::{decode, encode, limits::MAX_RESULT_BYTES, storage::*};
use gerdt_validator::ValidatorConfig;
use gerdt_worker::WorkerConfig;
use serde_json::json;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::Mutex, task::JoinSet};

const LEASE_BLOCKS: u64 = 20;
/// From finality to the first deadline of a result.
const PERIOD_BLOCKS: u64 = 3 * LEASE_BLOCKS;
/// The small results that a worker holds (R10).
const HELD_COUNT: usize = 128;

async fn create_network(validator_count: usize) -> TestNetwork {
    let parameters = Parameters { base_lease_blocks: LEASE_BLOCKS, ..Parameters::for_devnet() };
    TestNetwork::create(DevnetOptions { validator_count, parameters, ..create_options() }).await
}

async fn wait_for_blocks(client: &Client, block_count: u64) {
    let end_height = client.fetch_height().await.unwrap() + block_count;
    let is_reached = async || client.fetch_height().await.is_ok_and(|height| height >= end_height);
    wait_until("the blocks are final", is_reached).await;
}

/// Returns the height at which each encoding was dispersed, or nothing if the read fails.
async fn list_dispersed_heights(client: &Client) -> Vec<Option<Height>> {
    let rows = client.scan_rows::<Encodings>(&()).await.map(|rows| rows.value);
    rows.into_iter().flatten().map(|row| row.1.dispersed_height).collect()
}

/// Returns the heights at which the encodings were dispersed, once there are `encoding_count`.
async fn wait_for_dispersal(client: &Client, encoding_count: usize) -> Vec<Height> {
    let list_heights =
        async || Vec::from_iter(list_dispersed_heights(client).await.into_iter().flatten());
    wait_until("the results are dispersed", async || list_heights().await.len() == encoding_count)
        .await;
    let rows = client.scan_rows::<Encodings>(&()).await.unwrap().value;
    rows.iter().map(|row| row.1.dispersed_height.unwrap()).collect()
}

impl TestNetwork {
    /// Starts the network and settles one job, whose result no worker uploads.
    async fn settle_withheld_job(&mut self) -> (Client, ResultEncoding) {
        for name in ["executor-0", "watcher-0"] {
            self.devnet.set_behavior(name, &json!({ "result_policy": "withhold" })).unwrap();
        }
        self.devnet.start_network().await.unwrap();
        self.submit_results(&[20_000]).await;
        self.run_command("batch wait night").await;
        let client = self.devnet.create_client().unwrap();
        let encoding = client.get_row::<Encodings>(&0).await.unwrap().value.unwrap();
        (client, encoding)
    }

    /// Sends each of `offers` to each of four validators in a loop, until the tasks are dropped.
    fn repeat_offers(&self, offers: &[ShardOffer]) -> JoinSet<()> {
        let storage = self.devnet.create_client().unwrap().create_storage_client();
        let mut tasks = JoinSet::new();
        for (index, offer) in
            (0..4).flat_map(|index| offers.iter().map(move |offer| (index, offer)))
        {
            let (storage, body) = (storage.clone(), encode(offer));
            tasks.spawn(async move {
                loop {
                    _ = storage.post_upload(index, SHARD_OFFER_PATH, body.clone().into()).await;
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            });
        }
        tasks
    }

    async fn assert_executor_keeps_fees(&self) -> Client {
        let client = self.wait_until_stored().await;
        assert_eq!(self.list_fee_recipients(&client).await, [true, false]);
        client
    }

    /// The executor also gets its fee for a result that the verifier has uploaded (R4), which it
    /// does only once the result is overdue.
    async fn assert_executor_uploads_in_time(&self) {
        let client = self.assert_executor_keeps_fees().await;
        let encodings = client.scan_rows::<Encodings>(&()).await.unwrap().value;
        assert_eq!(encodings.iter().find(|row| row.1.is_overdue), None);
    }
}

#[tokio::test]
async fn an_executor_keeps_its_fee_while_validators_refuse_uploads() {
    assert_fee_survives_refused_uploads(create_network(4).await).await;
}

#[tokio::test]
async fn an_executor_uploads_overdue_results_once_validators_accept_them() {
    let mut network = create_network(4).await;
    network.devnet.set_behavior("watcher-0", &json!({ "result_policy": "withhold" })).unwrap();
    assert_fee_survives_refused_uploads(network).await;
}

async fn assert_fee_survives_refused_uploads(mut network: TestNetwork) {
    let honest_names = ["validator-1", "validator-2", "validator-3"];
    network.devnet.set_behavior("validator-0", &json!({ "discards_uploads": true })).unwrap();
    honest_names.iter().for_each(|name| network.set_min_free_disk(name, u32::MAX));
    network.devnet.start_network().await.unwrap();
    network.submit_results(&[2_000_000; 4]).await;
    network.run_command("batch wait night").await;
    let client = network.devnet.create_client().unwrap();
    wait_until("the results are overdue", async || {
        client.get_row::<Encodings>(&0).await.unwrap().value.unwrap().is_overdue
    })
    .await;
    wait_for_blocks(&client, PERIOD_BLOCKS / 2).await;

    for name in honest_names {
        network.devnet.kill_nodes(|node| node.name == name).unwrap();
        network.set_min_free_disk(name, 0);
        network.devnet.start_nodes(|node| node.name == name).unwrap();
        network.wait_for_component(name, "results", "complete").await;
    }
    network.assert_executor_keeps_fees().await;
}

#[tokio::test]
async fn the_results_of_an_unsettled_batch_are_uploaded() {
    const HOLD_BLOCKS: u64 = 40;
    // Without its watcher, the batch stays unsettled.
    let mut network = TestNetwork::start(create_options()).await;
    network.devnet.kill_nodes(|node| node.name == "watcher-0").unwrap();
    // Empty results lengthen the hold period, but are not held.
    let mut result_sizes = [0; 32 * HOLD_BLOCKS as usize];
    result_sizes[..HELD_COUNT].fill(1000);
    network.submit_results(&result_sizes).await;
    let client = network.devnet.create_client().unwrap();
    wait_for_dispersal(&client, HELD_COUNT).await;
    assert_eq!(client.fetch_batch(0).await.unwrap().settled_count, 0);
}

/// Starts a network whose batch 1 stays incomplete, and has no turn within the test's timeouts.
/// Returns a function that adds the jobs with the given indices to it.
async fn start_partial_batch(base_lease_blocks: u64) -> (TestNetwork, impl AsyncFn(Range<usize>)) {
    let parameters = Parameters { base_lease_blocks, ..Parameters::for_devnet() };
    let mut network = TestNetwork::start(DevnetOptions { parameters, ..create_options() }).await;
    network.devnet.kill_nodes(|node| node.name == "watcher-0").unwrap();
    // With a million such results, the first turn comes after at least 750 s.
    network.submit_results(&[300_000]).await;
    let (client, signer) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    wait_for_dispersal(&client, 1).await;
    let job = client.fetch_jobs(0).await.unwrap().value.remove(0).0;
    let spec = client.fetch_batch(0).await.unwrap().spec;
    let spec = BatchSpec { name: "partial".into(), job_count: 1_000_000, ..spec };
    client.submit_action(&signer, Action::CreateBatch(spec)).await.unwrap();
    let add_jobs = async move |indices: Range<usize>| {
        let first_index = indices.start as u32;
        let create_job =
            |index| JobSpec { name: format!("{index}"), limit: Amount(0), ..job.clone() };
        let jobs = indices.map(create_job).collect();
        client
            .submit_action(&signer, Action::AddJobs { batch: 1, first_index, jobs })
            .await
            .unwrap();
    };
    (network, add_jobs)
}

#[tokio::test]
async fn a_result_without_a_turn_is_uploaded_after_the_hold_period() {
    let (network, add_jobs) = start_partial_batch(LEASE_BLOCKS).await;
    let client = network.devnet.create_client().unwrap();
    add_jobs(0..1).await;
    let height = wait_for_dispersal(&client, 2).await[1];
    let batch = client.fetch_batch(1).await.unwrap();
    assert_eq!((batch.settled_count, batch.spec.job_count), (0, 1_000_000));
    let end_height = client.get_genesis().parameters.compute_hold_end_height(&batch);
    assert!(height > end_height, "{height} <= {end_height}");
}

#[tokio::test]
async fn the_first_result_that_exceeds_the_hold_releases_its_batch() {
    // The hold period outlasts the test's timeouts.
    let (network, add_jobs) = start_partial_batch(1000).await;
    let client = network.devnet.create_client().unwrap();
    add_jobs(0..HELD_COUNT).await;
    let is_claimed = async || list_dispersed_heights(&client).await.len() == 1 + HELD_COUNT;
    wait_until("every job is claimed", is_claimed).await;
    wait_for_blocks(&client, 20).await;
    assert_eq!(list_dispersed_heights(&client).await[1..], [None; HELD_COUNT]);

    add_jobs(HELD_COUNT..HELD_COUNT + 1).await;
    let heights = wait_for_dispersal(&client, 2 + HELD_COUNT).await;
    let batch = client.fetch_batch(1).await.unwrap();
    let end_height = client.get_genesis().parameters.compute_hold_end_height(&batch);
    assert!(heights.iter().all(|&height| height < end_height), "{heights:?} >= {end_height}");
}

#[tokio::test]
async fn an_executor_keeps_its_fee_when_holders_discard_its_shards() {
    let mut network = create_network(7).await;
    for name in ["validator-0", "validator-1"] {
        let behavior = json!({ "discards_uploads": true, "censored_lanes": ["claim"] });
        network.devnet.set_behavior(name, &behavior).unwrap();
    }
    network.devnet.start_network().await.unwrap();
    network.submit_results(&[4 << 20; 24]).await;
    network.assert_executor_uploads_in_time().await;
}

#[tokio::test]
async fn the_verifier_stores_withheld_results_although_offers_mimic_congestion() {
    // Two reservations of all these shards exceed a validator's capacity.
    const RESULT_SIZES: [u64; 8] = [4 << 20; 8];
    let parameters = Parameters {
        base_lease_blocks: LEASE_BLOCKS,
        block_interval_ms: 100,
        ..Parameters::for_devnet()
    };
    let mut network = TestNetwork::create(DevnetOptions { parameters, ..create_options() }).await;
    for name in ["executor-0", "watcher-0"] {
        network.devnet.set_behavior(name, &json!({ "result_policy": "withhold" })).unwrap();
    }
    network.devnet.start_network().await.unwrap();
    let mut offers = vec![ShardOffer { min_height: u64::MAX, numbers: vec![0] }];
    let mut numbers = Vec::from_iter(0..RESULT_SIZES.len() as u64);
    for _ in RESULT_SIZES {
        numbers.rotate_left(1);
        offers.push(ShardOffer { min_height: 0, numbers: numbers.clone() });
    }
    let _offer_tasks = network.repeat_offers(&offers);
    network.submit_results(&RESULT_SIZES).await;
    network.run_command("batch wait night").await;

    let honest_name = "watcher-0";
    network.devnet.kill_nodes(|node| node.name == honest_name).unwrap();
    network.devnet.set_behavior(honest_name, &json!({})).unwrap();
    network.devnet.start_nodes(|node| node.name == honest_name).unwrap();

    network.assert_executor_keeps_fees().await;
    network.assert_results("shards").await;
}

#[tokio::test]
async fn validators_complete_an_upload_that_reached_only_f_plus_one_of_them() {
    let mut network = create_network(4).await;
    // They repair nothing until they restart.
    let late_names = ["validator-2", "validator-3"];
    late_names.iter().for_each(|name| network.set_min_free_disk(name, u32::MAX));
    let (client, encoding) = network.settle_withheld_job().await;
    network.assert_results("recomputation").await;
    let result = std::fs::read(network.get_file_path("result.bin")).unwrap();
    let storage = client.create_storage_client();
    for (index, shard) in (0..2).zip(encode_result(&result, encoding.shards).unwrap()) {
        let upload = ShardUpload { min_height: encoding.created_height, shards: vec![(0, shard)] };
        storage.post_upload(index, SHARD_UPLOAD_PATH, encode(&upload).into()).await.unwrap();
    }
    network.devnet.kill_nodes(|node| node.name == late_names[0]).unwrap();
    network.set_min_free_disk(late_names[0], 0);
    network.devnet.start_nodes(|node| node.name == late_names[0]).unwrap();
    network.assert_executor_keeps_fees().await;
}

#[tokio::test]
async fn a_validator_refuses_offers_while_its_execution_lags() {
    let mut network = TestNetwork::create(create_options()).await;
    network.devnet.set_behavior("validator-0", &json!({ "execution_delay_ms": 600 })).unwrap();
    let (client, encoding) = network.settle_withheld_job().await;
    let send_offer = async |name: &str| -> Result<OfferReply, ReplyError> {
        let url = network.devnet.get_node(name).unwrap().rpc_url.clone().unwrap();
        let offer = encode(&ResultOffer { min_height: encoding.created_height, number: 0 });
        Ok(decode(&client.post_bytes(&url, RESULT_OFFER_PATH, offer.into(), 4096).await?)?)
    };
    wait_until("the slow validator refuses an offer", async || {
        let reply = send_offer("validator-0").await;
        reply.is_err_and(|error| error.to_string().contains("has final blocks to execute first"))
    })
    .await;
    let is_accepted = async || send_offer("validator-1").await == Ok(OfferReply::Accepted);
    wait_until("another validator accepts it", is_accepted).await;
}

/// A link that all connections and both directions share. It holds the time per byte.
type CappedLink = Arc<Mutex<Duration>>;

async fn relay_bytes(
    link: &CappedLink,
    drops_offers: bool,
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> std::io::Result<()> {
    let mut buffer = [0; 4096];
    while let byte_count @ 1.. = reader.read(&mut buffer).await? {
        if drops_offers && String::from_utf8_lossy(&buffer[..byte_count]).contains(SHARD_OFFER_PATH)
        {
            return Err(std::io::ErrorKind::ConnectionAborted.into());
        }
        let byte_time = link.lock().await;
        if !byte_time.is_zero() {
            tokio::time::sleep(*byte_time * byte_count as u32).await;
        }
        drop(byte_time);
        writer.write_all(&buffer[..byte_count]).await?;
    }
    writer.shutdown().await
}

/// Returns a listener on the HTTP port of the stopped validator `name`, and that validator's new address.
pub async fn bind_proxy(network: &TestNetwork, name: &str) -> (TcpListener, SocketAddr) {
    let config_path = network.devnet.get_node(name).unwrap().get_config_path();
    let mut config: ValidatorConfig = files::load_config(&config_path).unwrap();
    let listener = TcpListener::bind(config.rpc_address).await.unwrap();
    let backend = SocketAddr::from((Ipv4Addr::new(127, 0, 0, 2), config.rpc_address.port()));
    config.rpc_address = backend;
    files::write_config(&config_path, &config).unwrap();
    (listener, backend)
}

pub async fn forward_request(
    client: &reqwest::Client,
    backend: SocketAddr,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(StatusCode, HeaderMap, Bytes), StatusCode> {
    let url = format!("http://{backend}{}", uri.path_and_query().unwrap());
    let reply = client.request(method, url).headers(headers).body(body).send().await;
    let reply = reply.map_err(|_| StatusCode::BAD_GATEWAY)?;
    let (status, headers) = (reply.status(), reply.headers().clone());
    Ok((status, headers, reply.bytes().await.map_err(|_| StatusCode::BAD_GATEWAY)?))
}

/// Moves the HTTP port of the stopped validator `name` behind `link`, until the test ends.
/// With `drops_offers`, an offer closes its connection.
async fn start_proxy(network: &TestNetwork, name: &str, link: CappedLink, drops_offers: bool) {
    let (listener, backend) = bind_proxy(network, name).await;
    let relay_connection = async move |link: CappedLink, mut inbound: TcpStream| {
        let mut outbound = TcpStream::connect(backend).await?;
        let (source, target) = (inbound.split(), outbound.split());
        tokio::try_join!(
            relay_bytes(&link, drops_offers, source.0, target.1),
            relay_bytes(&link, drops_offers, target.0, source.1)
        )
    };
    tokio::spawn(async move {
        while let Ok((inbound, _)) = listener.accept().await {
            let link = link.clone();
            tokio::spawn(async move { relay_connection(link, inbound).await });
        }
    });
}

#[tokio::test]
async fn the_largest_result_is_stored_behind_a_proxy_with_the_documented_body_limit() {
    let guide = include_str!("../../../../docs/guides/deployment.md");
    let (_, text) = guide.split_once("proxy must allow request bodies of ").unwrap();
    let max_body_bytes = text.split_once(" MiB").unwrap().0.parse::<usize>().unwrap() << 20;
    let mut network = TestNetwork::create(create_options()).await;
    for index in 0..4 {
        let (listener, backend) = bind_proxy(&network, &format!("validator-{index}")).await;
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let handle_request = async move |method, uri, headers, body| {
            forward_request(&client, backend, method, uri, headers, body).await
        };
        let router =
            Router::new().fallback(handle_request).layer(DefaultBodyLimit::max(max_body_bytes));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    network.devnet.start_network().await.unwrap();
    let text = format!(
        "job_id,beneficiary,limit,steps,result_bytes\nj,p,10.00,200000000,{MAX_RESULT_BYTES}\n"
    );
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    network.run_command("batch submit night.csv --batch-id night").await;
    network.wait_until_stored().await;
    network.assert_results("shards").await;
    // A disperser gets the whole result.
    assert!(max_body_bytes >= gerdt_types::api::MAX_BODY_BYTES);
}

#[tokio::test]
async fn a_capped_link_blocks_neither_consensus_nor_other_holders() {
    // At 16 kB/s the 40 MB of shards would take four times the test's timeout.
    const RESULT_COUNT: usize = 40;
    let link = Arc::new(Mutex::new(Duration::from_secs(1) / 16_000));
    let mut network = TestNetwork::create(create_options()).await;
    start_proxy(&network, "validator-0", link.clone(), false).await;
    network.devnet.start_network().await.unwrap();
    network.submit_results(&[2_000_000; RESULT_COUNT]).await;
    network.assert_executor_uploads_in_time().await;
    let held_status = format!("complete; {RESULT_COUNT} shards held");
    for name in ["validator-1", "validator-2", "validator-3"] {
        network.wait_for_component(name, "results", &held_status).await;
    }

    // Every block now needs the vote of the validator whose link is saturated.
    network.devnet.kill_nodes(|node| node.name == "validator-3").unwrap();
    wait_for_blocks(&network.devnet.create_client().unwrap(), 10).await;
    *link.lock().await = Duration::ZERO;
    network.wait_for_component("validator-0", "results", &held_status).await;
}

#[tokio::test]
async fn a_worker_that_too_few_holders_answer_has_a_disperser_send_its_shards() {
    let mut network = TestNetwork::create(create_options()).await;
    // To the worker, a holder that refuses its shards is like one that it cannot reach.
    ["validator-1", "validator-2"]
        .iter()
        .for_each(|name| network.set_min_free_disk(name, u32::MAX));
    let url = network.devnet.get_node("validator-0").unwrap().rpc_url.clone().unwrap();
    let config_path = network.devnet.get_node("executor-0").unwrap().get_config_path();
    let config =
        WorkerConfig { validator_urls: vec![url], ..files::load_config(&config_path).unwrap() };
    files::write_config(&config_path, &config).unwrap();
    network.devnet.start_network().await.unwrap();
    network.submit_results(&[100_000]).await;
    let client = network.devnet.create_validator_client("validator-0").unwrap();
    wait_until("the result is dispersed", async || {
        let status = client.fetch_node_status().await.unwrap();
        !status.components["results"].ends_with(" 0 results dispersed")
    })
    .await;
}

#[tokio::test]
async fn a_result_is_stored_although_every_offer_fails() {
    let mut network = TestNetwork::create(create_options()).await;
    for index in 0..4 {
        start_proxy(&network, &format!("validator-{index}"), CappedLink::default(), true).await;
    }
    network.devnet.start_network().await.unwrap();
    network.submit_results(&[100_000]).await;
    network.wait_until_stored().await;
    network.assert_results("shards").await;
}
