//! Downloads from the storage endpoints.

use crate::mock::{Network, RECIPIENT, VALIDATOR_COUNT, create_genesis, run_with_timeout};
use axum::{body::Bytes, handler::Handler, http::StatusCode, routing::post};
use gerdt_client::{Client, ClientOptions, DownloadError, StorageClient, compute_shard_commitment};
use gerdt_types::data::{DataEncoding, DataName, FIRST_DATA_NUMBER};
use gerdt_types::storage::{ChunkId, DATA_CHUNK_BYTES, DataManifest, hash_stored_bytes};
use gerdt_types::tables::{DataFiles, DataIndexes, Encodings, Table};
use gerdt_types::{Changes, Hash, Row, api::QUERY_PATH, decode, encode};
use gerdt_vm::SharedData;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{sync::Arc, time::Duration};
use tokio::net::TcpListener;

/// Serves `chunk` on this machine under the name `host`, and returns whether a client accepts it.
async fn is_chunk_accepted(host: &str, chunk: Vec<u8>) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{host}:{}", listener.local_addr().unwrap().port());
    let reply = encode(&chunk);
    let routes = axum::Router::new().fallback(async move || reply);
    tokio::spawn(axum::serve(listener, routes).into_future());
    let client = Client::new(create_genesis(), ClientOptions::from_genesis()).unwrap();
    let (storage, hash) = (StorageClient::new(client, vec![url]), hash_stored_bytes(&chunk));
    let id = ChunkId { manifest_id: Hash([0; 32]), index: 0 };
    run_with_timeout(storage.download_chunk(id, hash)).await == Some(chunk)
}

#[tokio::test]
async fn an_oversized_chunk_is_rejected_although_its_hash_matches() {
    assert!(is_chunk_accepted("127.0.0.1", vec![0; DATA_CHUNK_BYTES]).await);
    assert!(!is_chunk_accepted("127.0.0.1", vec![0; DATA_CHUNK_BYTES + 1]).await);
}

#[tokio::test]
async fn a_download_waits_for_a_busy_validator_until_its_timeout() {
    for (busy_count, timeout_s, expected) in [(2, 60, Some(vec![7])), (usize::MAX, 1, None)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let request_count = Arc::new(AtomicUsize::new(0));
        let routes = axum::Router::new().fallback(async move || {
            match request_count.fetch_add(1, Ordering::Relaxed) < busy_count {
                true => Err(axum::http::StatusCode::SERVICE_UNAVAILABLE),
                false => Ok(encode(&vec![7u8])),
            }
        });
        tokio::spawn(axum::serve(listener, routes).into_future());
        let client = Client::new(create_genesis(), ClientOptions::from_genesis()).unwrap();
        let storage =
            StorageClient::new(client, vec![url]).with_busy_timeout(Duration::from_secs(timeout_s));
        let (id, hash) =
            (ChunkId { manifest_id: Hash([0; 32]), index: 0 }, hash_stored_bytes(&[7]));
        assert_eq!(run_with_timeout(storage.download_chunk(id, hash)).await, expected);
    }
}

/// Returns a client whose validators prove `rows`, and answer every other request with `handler`.
async fn create_client_with_rows<T: 'static>(rows: &[Row], handler: impl Handler<T, ()>) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut genesis, address) = (create_genesis(), listener.local_addr().unwrap());
    for (index, validator) in genesis.validators.0.iter_mut().enumerate() {
        validator.rpc_url = format!("http://{address}/{index}");
    }
    let chain = Network::start_with_genesis(genesis.clone()).await.chain;
    let mut changes = Vec::from_iter(rows.iter().map(|(key, value)| (&key[..], Some(&value[..]))));
    changes.sort_unstable();
    chain.lock().commit_state(&Changes::from_sorted(&changes));
    let handle_query = async move |body: Bytes| {
        let chain = chain.lock();
        encode(&chain.create_reply(chain.get_height(), &decode(&body).unwrap()))
    };
    let routes = axum::Router::new()
        .route(&format!("/{{index}}{QUERY_PATH}"), post(handle_query))
        .fallback(handler);
    tokio::spawn(axum::serve(listener, routes).into_future());
    Client::new(genesis, ClientOptions::from_genesis()).unwrap()
}

/// The client has the URL of every holder, as it does by default, so it has no further one to ask.
#[tokio::test]
async fn a_data_file_is_downloaded_after_every_validator_was_busy() {
    let (data, request_count) = (SharedData::new(vec![7]).unwrap(), Arc::new(AtomicUsize::new(0)));
    let key = DataFiles::encode_key(&DataName::File(data.get_commitment()).compute_key());
    let handler =
        async move || match request_count.fetch_add(1, Ordering::Relaxed) < VALIDATOR_COUNT {
            true => Err(StatusCode::SERVICE_UNAVAILABLE),
            false => Ok(encode(&vec![7u8])),
        };
    let client =
        create_client_with_rows(&[(key, encode(&DataManifest::new(&data)))], handler).await;
    assert_eq!(run_with_timeout(client.fetch_data(&data.get_commitment())).await.unwrap(), [7]);
}

#[tokio::test]
async fn slow_downloads_of_stored_data_do_not_all_run_at_once() {
    assert!(are_slow_downloads_limited(0, StatusCode::OK).await);
}

#[tokio::test]
async fn failed_downloads_do_not_open_the_window() {
    assert!(are_slow_downloads_limited(64, StatusCode::NOT_FOUND).await);
}

/// Runs `fast_count` concurrent downloads that get `fast_status` at once, and then some that get no reply.
async fn are_slow_downloads_limited(fast_count: usize, fast_status: StatusCode) -> bool {
    const DOWNLOAD_COUNT: usize = 32;
    let file = SharedData::new(vec![7]).unwrap().get_commitment();
    let (name, bytes) = (DataName::File(file), vec![7; 1 << 20]);
    let shards = compute_shard_commitment(&bytes, VALIDATOR_COUNT as u16);
    let reply = Bytes::from(encode(&vec![
        gerdt_client::encode_result(&bytes, shards).unwrap()[..2].to_vec(),
    ]));
    let index = DataEncoding {
        indexed_name: Some(name),
        content_root: gerdt_vm::compute_result_root(&bytes),
        size_bytes: 1 << 20,
        shards,
    };
    let rows = [
        (DataIndexes::encode_key(&name.compute_key()), encode(&FIRST_DATA_NUMBER)),
        (Encodings::encode_key(&FIRST_DATA_NUMBER), encode(&index.create_row(RECIPIENT, 0))),
    ];
    let (count_sender, mut request_count) = tokio::sync::watch::channel(0);
    let (fast_sender, is_fast) = tokio::sync::watch::channel(true);
    let handler = async move || {
        if *is_fast.borrow() {
            return (fast_status, reply);
        }
        count_sender.send_modify(|count| *count += 1);
        std::future::pending().await
    };
    let client = create_client_with_rows(&rows, handler).await;
    run_with_timeout(futures::future::join_all((0..fast_count).map(|_| client.fetch_data(&file))))
        .await;
    fast_sender.send_replace(false);
    let downloads = (0..DOWNLOAD_COUNT).map(|_| client.fetch_data(&file));
    let wait_for_hedges = async {
        request_count.wait_for(|count| *count >= 2 * VALIDATOR_COUNT).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    tokio::select! {
        _ = futures::future::join_all(downloads) => panic!("no validator serves a shard"),
        () = run_with_timeout(wait_for_hedges) => *request_count.borrow() < DOWNLOAD_COUNT,
    }
}

#[tokio::test]
async fn a_busy_validator_is_asked_again_while_another_is_frozen() {
    let frozen_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let busy_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [&frozen_listener, &busy_listener]
        .map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let request_count = Arc::new(AtomicUsize::new(0));
    let routes = axum::Router::new().fallback(async move || {
        match request_count.fetch_add(1, Ordering::Relaxed) {
            0 => Err(axum::http::StatusCode::SERVICE_UNAVAILABLE),
            _ => Ok(encode(&vec![7u8])),
        }
    });
    tokio::spawn(axum::serve(busy_listener, routes).into_future());
    let client = Client::new(create_genesis(), ClientOptions::from_genesis()).unwrap();
    // The request to the frozen validator times out after 15 s.
    let storage =
        StorageClient::new(client, urls.into()).with_busy_timeout(Duration::from_secs(14));
    let (id, hash) = (ChunkId { manifest_id: Hash([0; 32]), index: 0 }, hash_stored_bytes(&[7]));
    assert_eq!(run_with_timeout(storage.download_chunk(id, hash)).await, Some(vec![7]));
}

/// A lookup on a blocking thread would delay the disk, and the shutdown of the runtime.
#[test]
fn name_lookups_use_no_blocking_thread_of_the_runtime() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.max_blocking_threads(1).enable_all().build().unwrap();
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || receiver.recv());
    assert!(runtime.block_on(is_chunk_accepted("localhost", vec![0])));
}

#[test]
fn too_few_shards_are_blamed_on_unreachable_holders_only_if_some_did_not_reply() {
    for have_all_replied in [false, true] {
        let error =
            DownloadError::TooFewShards { valid_count: 1, required_count: 2, have_all_replied };
        assert_eq!(error.to_string().contains("unreachable"), !have_all_replied, "{error}");
    }
}
