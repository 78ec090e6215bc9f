//! The transfers that an upload costs, against 100 storage endpoints.

use crate::mock::{Chain, Network};
use axum::extract::{Path, State};
use axum::{Router, body::Bytes, http::StatusCode, routing::post};
use gerdt_client::{Client, ClientOptions, ResultSender};
use gerdt_types::{api::QUERY_PATH, decode, encode, storage::*};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{net::TcpListener, sync::Notify, time::timeout};

const ENDPOINT_COUNT: usize = 100;
const RESULT: &[u8] = &[7; 1000];
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
enum Behavior {
    Honest,
    Congested,
    /// Confirms the upload and discards it.
    Discarding,
    /// Accepts the offer and never answers the upload.
    Stalling,
    /// Says that it holds its shard.
    FalseHolder,
}

/// The first endpoints that the sender contacts are the faulty ones, which is its worst case.
struct Endpoints {
    chain: Arc<Mutex<Chain>>,
    fault: Behavior,
    faulty_count: usize,
    contacted_indexes: Mutex<Vec<usize>>,
    /// The uploads that honest endpoints received.
    uploads: Mutex<Vec<ResultUpload>>,
    dispersal_signal: Notify,
}

impl Endpoints {
    fn assign_behavior(&self, index: usize) -> Behavior {
        let mut indexes = self.contacted_indexes.lock();
        if !indexes.contains(&index) {
            indexes.push(index);
        }
        let is_faulty = indexes.iter().take(self.faulty_count).any(|&other| other == index);
        if is_faulty { self.fault } else { Behavior::Honest }
    }
}

async fn handle_request(
    State(endpoints): State<Arc<Endpoints>>,
    Path((index, path)): Path<(usize, String)>,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    if path == QUERY_PATH[1..] {
        let chain = endpoints.chain.lock();
        return Ok(encode(&chain.create_reply(chain.get_height(), &decode(&body).unwrap())));
    }
    let (is_offer, is_dispersed) =
        (path == RESULT_OFFER_PATH[1..], !endpoints.uploads.lock().is_empty());
    Ok(match endpoints.assign_behavior(index) {
        Behavior::Congested => Err(StatusCode::SERVICE_UNAVAILABLE)?,
        Behavior::FalseHolder => encode(&OfferReply::Held),
        Behavior::Honest if is_offer && is_dispersed => encode(&OfferReply::Held),
        _ if is_offer => encode(&OfferReply::Accepted),
        Behavior::Discarding => Vec::new(),
        Behavior::Stalling => std::future::pending().await,
        Behavior::Honest => {
            endpoints.uploads.lock().push(decode(&body).unwrap());
            endpoints.dispersal_signal.notify_one();
            Vec::new()
        }
    })
}

async fn start_endpoints(fault: Behavior, faulty_count: usize) -> (Arc<Endpoints>, ResultSender) {
    let chain = Network::start().await.chain;
    let genesis = chain.lock().genesis.clone();
    let (contacted_indexes, uploads, dispersal_signal) = Default::default();
    let endpoints = Arc::new(Endpoints {
        chain,
        fault,
        faulty_count,
        contacted_indexes,
        uploads,
        dispersal_signal,
    });
    let router = Router::new().route("/{index}/{*path}", post(handle_request));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, router.with_state(endpoints.clone())).into_future());
    let validator_urls =
        (0..ENDPOINT_COUNT).map(|index| format!("http://{address}/{index}")).collect();
    let client = Client::new(genesis, ClientOptions { validator_urls, ..Default::default() });
    (endpoints, ResultSender::new(&client.unwrap(), 5, RESULT.len()))
}

#[tokio::test]
async fn a_result_that_is_never_acknowledged_is_offered_to_all_and_transferred_once() {
    let (endpoints, mut sender) = start_endpoints(Behavior::Honest, 0).await;
    assert!(timeout(TIMEOUT, sender.run_round(&mut { RESULT })).await.unwrap());
    assert_eq!(endpoints.contacted_indexes.lock().len(), ENDPOINT_COUNT);
    let uploads = endpoints.uploads.lock();
    let uploads = Vec::from_iter(uploads.iter().map(|upload| (upload.number, &upload.result[..])));
    assert_eq!(uploads, [(5, RESULT)]);
}

#[tokio::test]
async fn one_round_reaches_the_only_honest_validator_with_capacity() {
    use Behavior::*;
    let run_case = async |fault| {
        let (endpoints, mut sender) = start_endpoints(fault, ENDPOINT_COUNT - 1).await;
        let mut source = RESULT;
        tokio::select! {
            outcome = timeout(TIMEOUT, sender.run_round(&mut source)) => assert!(outcome.unwrap()),
            () = endpoints.dispersal_signal.notified() => {}
        }
        assert_eq!(endpoints.uploads.lock().len(), 1, "{fault:?}");
    };
    futures::future::join_all([Congested, Discarding, Stalling, FalseHolder].map(run_case)).await;
}
