//! The storage of datasets and data files, without jobs.

use crate::support::{TestNetwork, wait_until};
use gerdt_client::files::{load_genesis, write_genesis};
use gerdt_client::{Client, ResultSender, Signer, UploadProgress, compute_shard_commitment};
use gerdt_dataset::{DiskCache, PackEntry, encode_index, encode_pack};
use gerdt_devnet::{DevnetOptions, Signal};
use gerdt_types::data::{DataEncoding, DataName, MAX_REGISTERED_COUNT};
use gerdt_types::storage::{DATA_CHUNK_BYTES, ShardCommitment};
use gerdt_types::tables::{DataEncodings, DataIndexes, Encodings};
use gerdt_types::{Action, Parameters, hash_value};
use gerdt_vm::dataset::{Chunk, ChunkTree, Dataset};
use gerdt_vm::{SharedData, compute_result_root};
use serde_json::json;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

async fn start_validators() -> (TestNetwork, Client, Signer) {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (client, signer) = (network.devnet.create_client(), network.devnet.load_submitter());
    (network, client.unwrap(), signer.unwrap())
}

#[tokio::test]
async fn registrations_without_bytes_and_a_frozen_validator_do_not_hold_up_an_upload() {
    let (network, client, signer) = start_validators().await;
    let encodings = Vec::from_iter((0..200).map(|index| {
        let shards = ShardCommitment { shard_count: 4, root: hash_value("junk", &index) };
        DataEncoding { indexed_name: None, content_root: shards.root, size_bytes: 1 << 20, shards }
    }));
    let actions = encodings.chunks(MAX_REGISTERED_COUNT).map(Vec::from).map(Action::RegisterData);
    assert!(client.submit_actions(&signer, actions.collect()).await.iter().all(Result::is_ok));
    network.devnet.get_node("validator-0").unwrap().send_signal(Signal::STOP);

    // It has a chunk of zeros, and ends with zeros.
    let mut bytes = Vec::from_iter((0..5 * DATA_CHUNK_BYTES).map(|index| (index % 251) as u8));
    bytes[DATA_CHUNK_BYTES..2 * DATA_CHUNK_BYTES].fill(0);
    bytes.extend([1, 0, 0]);
    let data = SharedData::new(bytes.clone()).unwrap();
    client.upload_data(&signer, &data).await.unwrap();
    assert!(client.fetch_data(&data.get_commitment()).await.unwrap() == bytes);
}

/// Disperses `bytes` as `encoding`, and returns its number if validators accept it at their check.
async fn store_bytes(
    client: &Client,
    signer: &Signer,
    encoding: DataEncoding,
    bytes: Vec<u8>,
) -> Option<u64> {
    client.submit_action(signer, Action::RegisterData(vec![encoding])).await.unwrap();
    let number = client.get_row::<DataEncodings>(&encoding.compute_id()).await.unwrap().value?;
    let sender = ResultSender::start(client);
    let wait_for_verdict = wait_until("the encoding is stored or deleted", async || {
        let row = client.get_row::<Encodings>(&number).await;
        row.is_ok_and(|row| row.value.is_none_or(|row| row.is_stored()))
    });
    let send_shards = async {
        sender.run_attempt(number, Arc::new(move || Some(bytes.clone())), 0).await;
        std::future::pending().await
    };
    tokio::select! { () = wait_for_verdict => {}, () = send_shards => {} }
    client.get_row::<Encodings>(&number).await.unwrap().value.map(|_| number)
}

#[tokio::test]
async fn an_owner_cannot_store_a_dataset_that_nobody_could_read() {
    let (_network, client, signer) = start_validators().await;
    let chunks = [b"held", b"lost"].map(|bytes| Chunk::new(bytes.into()).unwrap());
    let [(bytes, held), (_, lost)] = [0, 1].map(|index| encode_pack([&chunks[index]]));
    let shards = compute_shard_commitment(&bytes, 4);
    let [mut held_pack, mut lost_pack] =
        [held, lost].map(|chunks| PackEntry { number: 0, shards, chunks });
    let (number, false_number) = tokio::join!(
        store_bytes(&client, &signer, held_pack.compute_encoding(), bytes.clone()),
        store_bytes(&client, &signer, lost_pack.compute_encoding(), bytes),
    );
    assert_eq!(false_number, None, "the pack does not have the chunk that its root names");
    (held_pack.number, lost_pack.number) = (number.unwrap(), number.unwrap());

    let store_index = async |chunk: &Chunk, pack: &PackEntry| {
        let tree = ChunkTree::new(vec![chunk.get_root()]).unwrap();
        let bytes = encode_index(&tree, std::slice::from_ref(pack));
        let encoding = DataEncoding {
            indexed_name: Some(DataName::Dataset(tree.get_root())),
            content_root: compute_result_root(&bytes),
            size_bytes: bytes.len() as u64,
            shards: compute_shard_commitment(&bytes, 4),
        };
        store_bytes(&client, &signer, encoding, bytes).await.is_some()
    };
    let verdicts = tokio::join!(
        store_index(&chunks[1], &held_pack),
        store_index(&chunks[1], &lost_pack),
        store_index(&chunks[0], &held_pack),
    );
    assert_eq!(verdicts, (false, false, true));
    assert_eq!(client.scan_rows::<DataIndexes>(&()).await.unwrap().value.len(), 1);
}

/// Each site has its terrain beside its rainfall, so no pack of the first night is whole in the second.
fn create_night(night: u8) -> Arc<Dataset> {
    let files = (0..150u32).flat_map(|site| {
        let terrain = hash_value("terrain", &site).0.repeat(3000);
        let rainfall = format!("{night} {site}\n").into_bytes();
        [(format!("{site}/terrain"), terrain), (format!("{site}/rainfall"), rainfall)]
    });
    Dataset::from_files(files).unwrap().into()
}

#[tokio::test]
async fn an_upload_resumes_and_sends_only_what_the_network_lacks() {
    let (network, client, signer) = start_validators().await;
    let upload_night = async |night, on_progress: &mut (dyn FnMut(UploadProgress) + Send)| {
        let plan = client.plan_dataset_upload(signer.get_account(), &create_night(night)).await;
        Some(client.upload_planned_data(&signer, &plan.unwrap()?, on_progress).await.unwrap())
    };
    let (sender, mut receiver) = tokio::sync::watch::channel(0);
    let mut record_bytes = |progress: UploadProgress| _ = sender.send(progress.dispersed_bytes);
    tokio::select! {
        _ = upload_night(1, &mut record_bytes) => panic!("the upload was not interrupted"),
        _ = receiver.wait_for(|&bytes| bytes > 0) => {}
    }
    let resumed = upload_night(1, &mut drop).await.unwrap();
    assert!(resumed.total_bytes > 150 * 96_000 && resumed.stored_bytes == resumed.total_bytes);
    assert!(resumed.sent_bytes <= resumed.total_bytes - *receiver.borrow(), "{resumed:?}");
    assert_eq!(upload_night(1, &mut drop).await, None);
    let second = upload_night(2, &mut drop).await.unwrap();
    assert!(second.sent_bytes < 60_000, "{second:?}");

    let (expected, cache) =
        (create_night(2), DiskCache::new(network.get_file_path("cache"), 1 << 30));
    let dataset = client.open_dataset(expected.get_root(), Some(cache)).await.unwrap();
    let compare_chunks = move || {
        for index in 0..302 {
            assert_eq!(
                dataset.load_chunk(index).unwrap().get_root(),
                expected.get_tree().get_chunk_root(index)
            );
        }
    };
    tokio::task::spawn_blocking(compare_chunks).await.unwrap();
}

/// Validators that discard shards resemble those that lose unsynced ones in a power loss.
#[tokio::test]
async fn an_upload_continues_before_its_dispersal_and_soon_repeats_confirmed_shards_that_are_lost()
{
    const PACK_COUNT: usize = 6 * MAX_REGISTERED_COUNT;
    const LEASE_BLOCKS: u64 = 2000;
    let parameters = Parameters { base_lease_blocks: LEASE_BLOCKS, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 0, watcher_count: 0, parameters, ..Default::default() };
    let (mut network, names) = (TestNetwork::create(options).await, ["validator-0", "validator-1"]);
    for name in names {
        network.devnet.set_behavior(name, &json!({ "discards_uploads": true })).unwrap();
    }
    let client = network.devnet.start_network().await.unwrap();
    let signer = network.devnet.load_submitter().unwrap();
    let starts_pack =
        |text: &String| Chunk::new(text.clone().into()).unwrap().get_root().0[0].is_multiple_of(64);
    let contents = (0..).map(|index: u32| index.to_string()).filter(starts_pack).take(PACK_COUNT);
    let dataset = Dataset::from_files(contents.map(|text| (text.clone(), text.into_bytes())));
    let plan = client.plan_dataset_upload(signer.get_account(), &dataset.unwrap().into()).await;
    let plan = plan.unwrap().unwrap();

    let restart_validators = async {
        wait_until("every pack is registered", async || {
            client.scan_rows::<Encodings>(&()).await.is_ok_and(|rows| rows.value.len() > PACK_COUNT)
        })
        .await;
        for name in names {
            network.devnet.set_behavior(name, &json!({})).unwrap();
            network.devnet.kill_nodes(|node| node.name == name).unwrap();
            network.devnet.start_nodes(|node| node.name == name).unwrap();
        }
    };
    let (outcome, ()) =
        tokio::join!(client.upload_planned_data(&signer, &plan, drop), restart_validators);
    outcome.unwrap();
    assert!(client.fetch_height().await.unwrap() < LEASE_BLOCKS);
}

/// Forwards the connections of `listener` to `address`. It limits what each sends to
/// `bytes_per_s`, and adds that to `sent_bytes`.
async fn run_slow_uplink(
    listener: TcpListener,
    address: String,
    bytes_per_s: usize,
    sent_bytes: Arc<AtomicUsize>,
) {
    loop {
        let (mut requests, mut replies) = listener.accept().await.unwrap().0.into_split();
        let Ok(server) = TcpStream::connect(&address).await else { continue };
        let ((mut reader, mut writer), sent_bytes) = (server.into_split(), sent_bytes.clone());
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut replies).await });
        tokio::spawn(async move {
            let mut buffer = vec![0; bytes_per_s / 10];
            while let Ok(count @ 1..) = requests.read(&mut buffer).await
                && writer.write_all(&buffer[..count]).await.is_ok()
            {
                sent_bytes.fetch_add(count, Relaxed);
                tokio::time::sleep(Duration::from_secs(count as u64) / bytes_per_s as u32).await;
            }
        });
    }
}

#[tokio::test]
async fn only_the_first_shard_that_outlasts_the_upload_timeout_is_sent_twice() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    let (path, sent_bytes) = (network.get_file_path("genesis.json"), Arc::<AtomicUsize>::default());
    let mut genesis = load_genesis(&path).unwrap();
    for validator in &mut genesis.validators.0 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = validator.rpc_url.replace("http://", "");
        validator.rpc_url = format!("http://{}", listener.local_addr().unwrap());
        // A shard has half of a chunk, and takes 21 s.
        tokio::spawn(run_slow_uplink(listener, address, 24 << 10, sent_bytes.clone()));
    }
    write_genesis(&path, &genesis).unwrap();
    let client = network.devnet.start_network().await.unwrap();

    let bytes = Vec::from_iter((0..3 * DATA_CHUNK_BYTES).map(|index| (index % 251) as u8));
    let data = SharedData::new(bytes.clone()).unwrap();
    client.upload_data(&network.devnet.load_submitter().unwrap(), &data).await.unwrap();
    // The four shards of a chunk have twice its size. Half a chunk is for the polls.
    let max_bytes = 2 * (bytes.len() + DATA_CHUNK_BYTES) + DATA_CHUNK_BYTES / 2;
    assert!(sent_bytes.load(Relaxed) < max_bytes, "{sent_bytes:?} bytes were sent");
    assert!(client.fetch_data(&data.get_commitment()).await.unwrap() == bytes);
}
