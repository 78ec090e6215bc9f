//! `bootstrap_urls` while the chain has no quorum.

use crate::cluster::{Cluster, wait_until};
use crate::fixture::get_validator_seed;
use axum::{Router, body::Bytes, routing::post};
use gerdt_types::certificate::{ConsensusKey, FinalityProof};
use gerdt_types::{Block, Header, ValidatorSet, api::VALIDATOR_CHANGES_PATH, decode, encode};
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

    let genesis = &cluster.genesis;
    let header = Header {
        height: genesis.parameters.epoch_length_blocks - 1,
        next_validators: Some(ValidatorSet(genesis.validators.0[1..].to_vec())),
        ..Block::create_genesis(&genesis.compute_chain_id()).header
    };
    let keys = [0, 1].map(|index| ConsensusKey::from_seed(get_validator_seed(index)));
    let expected = vec![FinalityProof::sign(genesis, vec![header], &keys)];
    served_changes.set(expected.clone()).unwrap();
    wait_until("the validator has adopted the change", async || {
        let response = cluster.post_bytes(0, VALIDATOR_CHANGES_PATH, encode(&0u32)).await;
        response.bytes().await.unwrap() == encode(&expected)
    })
    .await;
}
