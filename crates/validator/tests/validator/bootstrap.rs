//! `bootstrap_urls` and uploads of validator set changes, while the chain has no quorum.

use crate::cluster::{Cluster, wait_until};
use crate::fixture::get_validator_seed;
use axum::{Router, body::Bytes, routing::post};
use gerdt_types::api::{VALIDATOR_CHANGES_PATH, VALIDATOR_CHANGES_UPLOAD_PATH};
use gerdt_types::certificate::{ConsensusKey, FinalityProof};
use gerdt_types::{Block, Genesis, Header, ValidatorSet, decode, encode};
use std::sync::{Arc, OnceLock};

#[tokio::test]
async fn changes_are_fetched_after_the_start_from_a_url_that_answers_no_query() {
    let served_changes = Arc::new(OnceLock::<Vec<FinalityProof>>::new());
    let changes = served_changes.clone();
    let serve_changes = async move |body: Bytes| {
        let known_count = decode::<u32>(&body).unwrap() as usize;
        let page = changes.get().map(|changes| encode(&&changes[known_count..]));
        page.ok_or(axum::http::StatusCode::SERVICE_UNAVAILABLE)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut cluster = Cluster::create(2);
    cluster.configs[0].bootstrap_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let router = Router::new().route(VALIDATOR_CHANGES_PATH, post(serve_changes));
    tokio::spawn(axum::serve(listener, router).into_future());
    cluster.start_validator(0, None);
    cluster.wait_for_status(0, |_| true).await;

    let expected = sign_change(&cluster.genesis, &[0, 1]);
    served_changes.set(expected.clone()).unwrap();
    wait_for_changes(&cluster, &expected).await;
}

#[tokio::test]
async fn an_uploaded_change_is_adopted_only_with_a_quorum_of_signatures() {
    let mut cluster = Cluster::create(2);
    cluster.start_validator(0, None);
    cluster.wait_for_status(0, |_| true).await;
    let upload_changes = async |changes: &[FinalityProof]| {
        let response = cluster.post_bytes(0, VALIDATOR_CHANGES_UPLOAD_PATH, encode(&changes)).await;
        response.error_for_status().ok()?.bytes().await.ok().and_then(|body| decode(&body).ok())
    };
    assert_eq!(upload_changes(&sign_change(&cluster.genesis, &[0])).await, None::<u32>);
    assert_eq!(upload_changes(&[]).await, Some(0));
    let expected = sign_change(&cluster.genesis, &[0, 1]);
    for _ in 0..2 {
        assert_eq!(upload_changes(&expected).await, Some(1));
        wait_for_changes(&cluster, &expected).await;
    }
}

/// Returns the proof of a change that removes validator 0.
fn sign_change(genesis: &Genesis, signer_indexes: &[usize]) -> Vec<FinalityProof> {
    let header = Header {
        height: genesis.parameters.epoch_length_blocks - 1,
        next_validators: Some(ValidatorSet(genesis.validators.0[1..].to_vec())),
        ..Block::create_genesis(&genesis.compute_chain_id()).header
    };
    let seeds = signer_indexes.iter().map(|&index| get_validator_seed(index));
    let keys = Vec::from_iter(seeds.map(ConsensusKey::from_seed));
    vec![FinalityProof::sign(genesis, vec![header], &keys)]
}

async fn wait_for_changes(cluster: &Cluster, expected: &[FinalityProof]) {
    wait_until("the validator has adopted the change", async || {
        let response = cluster.post_bytes(0, VALIDATOR_CHANGES_PATH, encode(&0u32)).await;
        response.bytes().await.unwrap() == encode(&expected)
    })
    .await;
}
