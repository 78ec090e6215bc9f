//! The daemon against a mock validator whose chain runs another machine version.

mod registration;

use axum::{Router, body::Bytes, routing::post};
use gerdt_client::{Client, ClientOptions};
use gerdt_consensus::simulation::{SimulatedIdentity, create_genesis};
use gerdt_types::certificate::FinalityProof;
use gerdt_types::proof::{RangeProof, compute_empty_root};
use gerdt_types::{api::*, *};
use gerdt_vm::MACHINE_VERSION;
use gerdt_worker::{Capacity, HonestHooks, WorkerError, WorkerRuntime, run_daemon};
use std::time::{Duration, SystemTime};
use std::{future::pending, num::NonZeroUsize};

const REFUSAL: Refusal =
    Refusal::WrongMachineVersion { expected: MACHINE_VERSION + 1, actual: MACHINE_VERSION };

/// Proves an empty state above the requested height.
async fn handle_query(genesis: Genesis, body: Bytes) -> Vec<u8> {
    let (query, validator_count) =
        (decode::<Query>(&body).unwrap(), genesis.validators.0.len() as u8);
    let header = Header {
        height: query.min_height + 51,
        state: StateCommitment { height: query.min_height + 50, root: compute_empty_root() },
        timestamp_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
        ..Block::create_genesis(&genesis.compute_chain_id()).header
    };
    let keys = Vec::from_iter(
        (0..validator_count).map(|index| SimulatedIdentity(index).create_consensus_key()),
    );
    encode(&QueryReply {
        finality: FinalityProof::sign(&genesis, vec![header], &keys),
        proofs: vec![RangeProof { nodes: Vec::new() }; query.ranges.len()],
    })
}

/// Runs a worker whose only configured validator refuses every transaction. Returns its error, or
/// `None` once it has sent a second registration.
async fn run_refused_worker(validator_count: u8, refusal: Refusal) -> Option<WorkerError> {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let refuse_submission = async move |body: Bytes| {
        sender.send(decode::<Submission>(&body).unwrap().transactions).ok();
        encode(&vec![Admission::Refused(refusal)])
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let validator_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let router = Router::new()
        .route(
            QUERY_PATH,
            post(move |body| handle_query(create_genesis(validator_count, 1000), body)),
        )
        .route(TRANSACTIONS_PATH, post(refuse_submission));
    tokio::spawn(axum::serve(listener, router).into_future());

    let options = ClientOptions { validator_urls, ..ClientOptions::from_genesis() };
    let client = Client::new(create_genesis(validator_count, 1000), options).unwrap();
    let runtime = WorkerRuntime::new(client, Default::default(), NonZeroUsize::MIN, 0);
    let capacity =
        Capacity { role: Role::Executor, slot_count: 1, core_count: 1, owners: [].into() };
    let signer = SecretKey::from_seed([1; 32]).into();
    let daemon = run_daemon(runtime, signer, Some(capacity), HonestHooks, pending());
    let wait_for_retry = async {
        let first = receiver.recv().await;
        while receiver.recv().await == first {}
    };
    tokio::select! {
        result = tokio::time::timeout(Duration::from_secs(120), daemon) => Some(result.unwrap().unwrap_err()),
        () = wait_for_retry => None,
    }
}

#[tokio::test]
async fn a_worker_with_another_machine_version_stops_and_names_both_versions() {
    let error = run_refused_worker(1, REFUSAL).await;
    assert!(matches!(error, Some(WorkerError::RegistrationRefused(REFUSAL))), "{error:?}");
}

#[tokio::test]
async fn one_of_four_validators_cannot_stop_a_worker() {
    let error = run_refused_worker(4, REFUSAL).await;
    assert!(error.is_none(), "{error:?}");
}

#[tokio::test]
async fn a_barred_key_stops_and_names_the_remedy() {
    let error =
        run_refused_worker(1, Refusal::KeyBarred(JobId { batch: 3, index: 7 })).await.unwrap();
    assert!(error.to_string().contains("check its machine, then use a new key"), "{error}");
}
