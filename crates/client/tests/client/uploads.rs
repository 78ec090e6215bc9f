//! The transfers that uploads cost, against 100 storage endpoints.

use crate::mock::{Network, run_with_timeout};
use axum::extract::{Path, State};
use axum::{Router, body::Bytes, http::StatusCode, routing::post};
use futures::future::join_all;
use gerdt_client::{ShardSender, StorageClient, compute_shard_commitment, encode_result};
use gerdt_types::{Hash, JobId, decode, encode, storage::*};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::net::TcpListener;

const ENDPOINT_COUNT: usize = 100;
const RESULT_COUNT: u64 = 20;
const RESULT: &[u8] = &[7; 1000];

#[derive(Clone, Copy, Debug)]
enum Behavior {
    Honest,
    /// Has no endpoint for offers.
    Release030,
    /// Refuses offers and takes shards.
    Reserved,
    Congested,
    /// Refuses an upload until it has had a second offer.
    Overloaded,
    /// Confirms the upload and discards it.
    Discarding,
    /// Accepts the offer and never answers the upload.
    Stalling,
    /// Says that it holds its shards.
    FalseHolder,
}

struct Endpoints {
    fault: Behavior,
    faulty_count: usize,
    offer_counts: Mutex<Vec<usize>>,
    /// The encodings of each upload that an endpoint took, by endpoint.
    uploads: Mutex<Vec<Vec<Vec<EncodingNumber>>>>,
}

async fn handle_request(
    State(endpoints): State<Arc<Endpoints>>,
    Path((index, path)): Path<(usize, String)>,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let behavior = if index < endpoints.faulty_count { endpoints.fault } else { Behavior::Honest };
    Ok(match (behavior, path == SHARD_OFFER_PATH[1..]) {
        (Behavior::Congested, _) | (Behavior::Reserved, true) => {
            Err(StatusCode::SERVICE_UNAVAILABLE)?
        }
        (Behavior::Release030, true) => Err(StatusCode::NOT_FOUND)?,
        (Behavior::FalseHolder, _) => encode(&Vec::<EncodingNumber>::new()),
        (Behavior::Overloaded, false) if endpoints.offer_counts.lock()[index] < 2 => {
            Err(StatusCode::SERVICE_UNAVAILABLE)?
        }
        (_, true) => {
            endpoints.offer_counts.lock()[index] += 1;
            let (ShardOffer { mut numbers, .. }, uploads) =
                (decode(&body).unwrap(), endpoints.uploads.lock());
            numbers.retain(|number| !uploads[index].concat().contains(number));
            encode(&numbers)
        }
        (Behavior::Discarding, false) => Vec::new(),
        (Behavior::Stalling, false) => std::future::pending().await,
        (_, false) => {
            let ShardUpload { shards, .. } = decode(&body).unwrap();
            assert!(shards.iter().all(|(_, shard)| usize::from(shard.index) == index));
            endpoints.uploads.lock()[index].push(shards.iter().map(|row| row.0).collect());
            Vec::new()
        }
    })
}

async fn start_endpoints(fault: Behavior, faulty_count: usize) -> (Arc<Endpoints>, ShardSender) {
    let uploads = vec![Vec::new(); ENDPOINT_COUNT].into();
    let endpoints = Arc::new(Endpoints {
        fault,
        faulty_count,
        offer_counts: vec![0; ENDPOINT_COUNT].into(),
        uploads,
    });
    let router = Router::new().route("/{index}/{*path}", post(handle_request));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, router.with_state(endpoints.clone())).into_future());
    let urls = (0..ENDPOINT_COUNT).map(|index| format!("http://{address}/{index}")).collect();
    let holders = StorageClient::new(Network::start().await.create_client(), urls);
    (endpoints, ShardSender::start(&holders))
}

/// Returns whether 2f+1 holders accepted every result.
async fn send_results(sender: &ShardSender) -> bool {
    send_spaced_results(sender, Duration::ZERO).await
}

async fn send_spaced_results(sender: &ShardSender, interval: Duration) -> bool {
    let encoding = ResultEncoding {
        subject: gerdt_types::storage::EncodingSubject::Result(JobId { batch: 0, index: 0 }),
        result_root: Hash([0; 32]),
        result_bytes: RESULT.len() as u64,
        shards: compute_shard_commitment(RESULT, ENDPOINT_COUNT as u16),
        created_height: 0,
        uploaders: Vec::new(),
        is_overdue: false,
        dispersed_height: None,
        validated_height: None,
    };
    let (shards, mut quorums) = (encode_result(RESULT, encoding.shards).unwrap(), Vec::new());
    for number in 0..RESULT_COUNT {
        let permit = sender.acquire_capacity(&encoding).await;
        quorums.push(sender.send_shards((number, 0), shards.clone(), permit).wait_for_quorum());
        if !interval.is_zero() {
            tokio::time::sleep(interval).await;
        }
    }
    !run_with_timeout(join_all(quorums)).await.contains(&false)
}

/// Waits for the endpoints from `first_index`, and asserts that each took all shards in one upload.
async fn assert_single_uploads(endpoints: &Endpoints, first_index: usize) {
    run_with_timeout(async {
        while endpoints.uploads.lock()[first_index..].iter().any(Vec::is_empty) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    for uploads in &endpoints.uploads.lock()[first_index..] {
        assert_eq!(*uploads, [Vec::from_iter(0..RESULT_COUNT)], "{:?}", endpoints.fault);
    }
}

#[tokio::test]
async fn shards_share_a_request_and_a_repeated_upload_transfers_none() {
    let (endpoints, sender) = start_endpoints(Behavior::Honest, 0).await;
    for _ in 0..2 {
        assert!(send_results(&sender).await);
        assert_single_uploads(&endpoints, 0).await;
    }
}

#[tokio::test]
async fn a_steady_sender_uploads_to_each_of_100_holders_every_two_seconds() {
    let (endpoints, sender) = start_endpoints(Behavior::Honest, 0).await;
    let start_time = std::time::Instant::now();
    assert!(send_spaced_results(&sender, Duration::from_millis(100)).await);
    let upload_count = endpoints.uploads.lock().iter().map(Vec::len).max().unwrap();
    let elapsed_s = start_time.elapsed().as_secs() as usize;
    assert!(upload_count <= 1 + elapsed_s / 2, "{upload_count} uploads in {elapsed_s} s");
}

#[tokio::test]
async fn every_honest_holder_gets_its_shards_whatever_the_others_do() {
    use Behavior::*;
    for fault in [Congested, Discarding, Stalling, FalseHolder] {
        let (endpoints, sender) = start_endpoints(fault, 33).await;
        assert!(send_results(&sender).await, "{fault:?}");
        assert_single_uploads(&endpoints, 33).await;
    }
    let (endpoints, sender) = start_endpoints(Congested, ENDPOINT_COUNT - 1).await;
    assert!(!send_results(&sender).await);
    assert_single_uploads(&endpoints, ENDPOINT_COUNT - 1).await;
}

#[tokio::test]
async fn holders_that_refuse_offers_or_one_upload_still_get_their_shards() {
    for fault in [Behavior::Release030, Behavior::Reserved, Behavior::Overloaded] {
        let (endpoints, sender) = start_endpoints(fault, ENDPOINT_COUNT).await;
        assert!(send_results(&sender).await, "{fault:?}");
        assert_single_uploads(&endpoints, 0).await;
    }
}
