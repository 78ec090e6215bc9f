//! Downloads from the storage endpoints.

use crate::mock::{Network, create_genesis, run_with_timeout};
use axum::{body::Bytes, routing::post};
use gerdt_client::{Client, ClientOptions, DownloadError, StorageClient};
use gerdt_types::storage::{ChunkId, DATA_CHUNK_BYTES, DataManifest, hash_stored_bytes};
use gerdt_types::tables::{DataFiles, Table};
use gerdt_types::{Changes, Hash, api::QUERY_PATH, decode, encode};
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
    let client = Client::new(create_genesis(), ClientOptions::default()).unwrap();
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
        let client = Client::new(create_genesis(), ClientOptions::default()).unwrap();
        let storage =
            StorageClient::new(client, vec![url]).with_busy_timeout(Duration::from_secs(timeout_s));
        let (id, hash) =
            (ChunkId { manifest_id: Hash([0; 32]), index: 0 }, hash_stored_bytes(&[7]));
        assert_eq!(run_with_timeout(storage.download_chunk(id, hash)).await, expected);
    }
}

/// The client has the URL of every holder, as it does by default, so it has no further one to ask.
#[tokio::test]
async fn a_data_file_is_downloaded_after_every_validator_was_busy() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut genesis, address) = (create_genesis(), listener.local_addr().unwrap());
    for (index, validator) in genesis.validators.0.iter_mut().enumerate() {
        validator.rpc_url = format!("http://{address}/{index}");
    }
    let chain = Network::start_with_genesis(genesis.clone()).await.chain;
    let data = SharedData::new(vec![7]).unwrap();
    let key = DataFiles::encode_key(
        &gerdt_types::data::DataName::File(data.get_commitment()).compute_key(),
    );
    let manifest = encode(&DataManifest::new(&data));
    chain.lock().commit_state(&Changes::from_sorted(&[(&key, Some(&manifest))]));
    let handle_query = async move |body: Bytes| {
        let chain = chain.lock();
        encode(&chain.create_reply(chain.get_height(), &decode(&body).unwrap()))
    };
    let (request_count, busy_count) = (Arc::new(AtomicUsize::new(0)), genesis.validators.0.len());
    let routes = axum::Router::new()
        .route(&format!("/{{index}}{QUERY_PATH}"), post(handle_query))
        .fallback(async move || match request_count.fetch_add(1, Ordering::Relaxed) < busy_count {
            true => Err(axum::http::StatusCode::SERVICE_UNAVAILABLE),
            false => Ok(encode(&vec![7u8])),
        });
    tokio::spawn(axum::serve(listener, routes).into_future());
    let client = Client::new(genesis, ClientOptions::default()).unwrap();
    assert_eq!(run_with_timeout(client.fetch_data(&data.get_commitment())).await.unwrap(), [7]);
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
    let client = Client::new(create_genesis(), ClientOptions::default()).unwrap();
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
