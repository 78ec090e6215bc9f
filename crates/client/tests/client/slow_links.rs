//! Transfers that take longer than the hedge delay or the timeout, but never stall.

use crate::mock::*;
use axum::body::Bytes;
use gerdt_client::{Client, ClientOptions, StorageClient};
use gerdt_types::api::{Admission, Submission};
use gerdt_types::storage::{ChunkId, DATA_CHUNK_BYTES, hash_stored_bytes};
use gerdt_types::{
    Hash, decode, encode,
    tables::{Accounts, Table},
};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

async fn copy_at_rate(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    bytes_per_s: usize,
) {
    let mut buffer = vec![0; bytes_per_s / 10];
    while let Ok(count @ 1..) = reader.read(&mut buffer).await
        && writer.write_all(&buffer[..count]).await.is_ok()
    {
        tokio::time::sleep(Duration::from_secs_f64(count as f64 / bytes_per_s as f64)).await;
    }
}

/// Returns the URL of a proxy for `url` that limits each direction of a connection to `bytes_per_s`.
async fn start_proxy(url: &str, bytes_per_s: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let address = url.replace("http://", "");
    tokio::spawn(async move {
        loop {
            let client = listener.accept().await.unwrap().0.into_split();
            let server = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(copy_at_rate(client.0, server.1, bytes_per_s));
            tokio::spawn(copy_at_rate(server.0, client.1, bytes_per_s));
        }
    });
    proxy_url
}

async fn start_server(routes: axum::Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

async fn create_slow_client(network: &Network) -> Client {
    let validator_urls = vec![start_proxy(&network.urls[0], 16 << 10).await];
    let timeout = Duration::from_secs(2);
    network.create_client_with(ClientOptions {
        validator_urls,
        timeout,
        ..ClientOptions::from_genesis()
    })
}

#[tokio::test]
async fn a_chunk_that_is_arriving_is_requested_once() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = start_proxy(&format!("http://{}", listener.local_addr().unwrap()), 400 << 10).await;
    let (chunk, request_count) = (vec![7u8; DATA_CHUNK_BYTES], Arc::new(AtomicUsize::new(0)));
    let (reply, counter) = (encode(&chunk), request_count.clone());
    let routes = axum::Router::new().fallback(async move || {
        counter.fetch_add(1, Relaxed);
        reply
    });
    tokio::spawn(axum::serve(listener, routes).into_future());
    let client = Client::new(create_genesis(), ClientOptions::from_genesis()).unwrap();
    let (storage, hash) = (StorageClient::new(client, vec![url; 4]), hash_stored_bytes(&chunk));
    let id = ChunkId { manifest_id: Hash([0; 32]), index: 0 };
    assert!(storage.download_chunk(id, hash).await == Some(chunk));
    assert_eq!(request_count.load(Relaxed), 1);
}

#[tokio::test]
async fn a_reply_that_is_arriving_outlasts_the_timeout() {
    let network = Network::start().await;
    let keys = [create_signer(0).get_account(); 256];
    let start = std::time::Instant::now();
    let rows = create_slow_client(&network).await.get_rows::<Accounts>(&keys).await;
    assert!(rows.unwrap().value.iter().all(Option::is_some));
    assert!(start.elapsed() > Duration::from_secs(2), "the reply arrived within the timeout");
}

#[tokio::test]
async fn a_large_page_that_is_arriving_is_not_requested_from_every_validator() {
    let network = Network::start().await;
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        counter.fetch_add(usize::from(!query.ranges.is_empty()), Relaxed);
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    let validator_urls = vec![start_proxy(&network.urls[0], 48 << 10).await; 16];
    let client = network
        .create_client_with(ClientOptions { validator_urls, ..ClientOptions::from_genesis() });
    let start = std::time::Instant::now();
    client.read_ranges(vec![Accounts::get_prefix_range(&()); 256]).await.unwrap();
    assert!(start.elapsed() > Duration::from_secs(6), "{:?}", start.elapsed());
    // The request and its probe, and as many again for a second in which no bytes arrive.
    assert!(request_count.load(Relaxed) <= 4, "{request_count:?} requests");
}

#[tokio::test]
async fn a_submission_that_is_being_sent_outlasts_the_timeout() {
    let network = Network::start().await;
    let client = create_slow_client(&network).await;
    let transactions = vec![client.sign_action(&create_signer(0), TRANSFER); 500];
    let deliveries = client.send_transactions(&transactions, 0).await;
    assert_eq!(deliveries[0].pending_count, 1);
}

#[tokio::test]
async fn concurrent_bulk_sends_do_not_flood_a_shared_uplink_with_copies() {
    const SEND_COUNT: usize = 32;
    let (link, request_count) =
        (Arc::new(tokio::sync::Mutex::new(())), Arc::new(AtomicUsize::new(0)));
    let counter = request_count.clone();
    let routes = axum::Router::new().fallback(async move |body: Bytes| {
        counter.fetch_add(1, Relaxed);
        let _transfer = link.lock().await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        encode(&vec![Admission::Pending; decode::<Submission>(&body).unwrap().transactions.len()])
    });
    let validator_urls = vec![start_server(routes).await; 4];
    let client = Client::new(
        create_genesis(),
        ClientOptions { validator_urls, ..ClientOptions::from_genesis() },
    )
    .unwrap();
    let transactions = vec![client.sign_action(&create_signer(0), TRANSFER); 200];
    let sends = (0..SEND_COUNT).map(|_| client.send_transactions(&transactions, 0));
    let deliveries = futures::future::join_all(sends).await;
    let request_count = request_count.load(Relaxed);
    assert!(request_count < 2 * SEND_COUNT, "{request_count} requests");
    assert!(deliveries.iter().flatten().all(|delivery| delivery.pending_count > 0));
}

/// Returns a client with 100 URLs of a server that admits everything after `latency`, and the
/// server's request count.
async fn create_counted_client(latency: Duration) -> (Client, Arc<AtomicUsize>) {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let routes = axum::Router::new().fallback(async move |body: Bytes| {
        counter.fetch_add(1, Relaxed);
        tokio::time::sleep(latency).await;
        encode(&vec![Admission::Pending; decode::<Submission>(&body).unwrap().transactions.len()])
    });
    let options = ClientOptions {
        validator_urls: vec![start_server(routes).await; 100],
        ..ClientOptions::from_genesis()
    };
    (Client::new(create_genesis(), options).unwrap(), request_count)
}

#[tokio::test]
async fn a_slow_bulk_send_is_not_copied_to_many_validators() {
    for (latency_s, attempt) in [(2, 2), (7, 0)] {
        let (client, request_count) = create_counted_client(Duration::from_secs(latency_s)).await;
        let transactions = vec![client.sign_action(&create_signer(0), TRANSFER); 200];
        assert!(client.send_transactions(&transactions, attempt).await[0].pending_count > 0);
        assert!(request_count.load(Relaxed) <= 4, "attempt {attempt}: {request_count:?} requests");
    }
}

#[tokio::test]
async fn each_bulk_resend_reaches_more_validators_on_a_slow_uplink() {
    let (client, request_count) = create_counted_client(Duration::from_secs(2)).await;
    let transactions = vec![client.sign_action(&create_signer(0), TRANSFER); 200];
    client.send_transactions(&transactions, 5).await;
    run_with_timeout(async {
        while request_count.load(Relaxed) <= 5 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_slow_small_send_is_not_copied_to_many_validators() {
    let (client, request_count) = create_counted_client(Duration::from_secs(7)).await;
    let transactions = vec![client.sign_action(&create_signer(0), TRANSFER); 30];
    client.send_transactions(&transactions, 0).await;
    assert!(request_count.load(Relaxed) <= 4, "{request_count:?} requests");
}
