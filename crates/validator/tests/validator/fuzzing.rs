//! Mutated request bodies, in both encodings, at every endpoint of a running validator.

use crate::{api::create_query, cluster::Cluster, fixture::*};
use futures::StreamExt;
use gerdt_types::game::{MAILBOX_PATH, MOVES_PATH, MailboxQuery, Move, MoveKey, SignedMove};
use gerdt_types::{api::*, start_state::*, storage::*, *};

/// A path, a content type and a body.
type Request = (&'static str, &'static str, Vec<u8>);

fn encode_requests(
    path: &'static str,
    value: impl borsh::BorshSerialize + serde::Serialize,
) -> [Request; 2] {
    let json = serde_json::to_vec(&value).unwrap();
    [(path, BINARY_CONTENT_TYPE, encode(&value)), (path, "application/json", json)]
}

fn create_state_chunk(genesis: &Genesis) -> StateChunk {
    let key = SecretKey::from_seed(get_validator_seed(0));
    let target = ReplayTarget::Segment { segment_index: 1, start_hash: Hash([1; 32]) };
    let (replay, supplier) = ((JobId { batch: 0, index: 0 }, target), key.get_public_key());
    let signature =
        key.sign_digest(&compute_supply_digest(&genesis.compute_chain_id(), &replay, &supplier));
    StateChunk { replay, supplier, signature, total_bytes: 2, offset: 0, bytes: vec![1] }
}

fn create_samples(genesis: &Genesis) -> Vec<Request> {
    let action = Action::Transfer { recipient: PublicKey([0xed; 32]), amount: Amount(1) };
    let (transactions, min_height) = (vec![sign_action(genesis, 0, 0, action)], 0);
    let shards = vec![(0, Shard { index: 0, siblings: vec![Hash([1; 32])], bytes: vec![1; 8] })];
    let key = MoveKey { job: JobId { batch: 0, index: 0 }, claim: 0, opponent: 1 };
    let content = Move::Dissection {
        interval: Interval { start: 0, end: 2 },
        interior_hashes: vec![Hash([1; 32])],
    };
    let signed = SignedMove { key, content, signature: Signature([0; 64]) };
    let id = ChunkId { manifest_id: Hash([1; 32]), index: 0 };
    [
        encode_requests(QUERY_PATH, Query { wait_ms: 0, ..create_query(None) }),
        encode_requests(TRANSACTIONS_PATH, Submission { transactions, min_height }),
        encode_requests(MOVES_PATH, vec![signed]),
        encode_requests(
            MAILBOX_PATH,
            MailboxQuery { recipient: PublicKey([1; 32]), after_sequence: 0, wait_ms: 0 },
        ),
        encode_requests(VALIDATOR_CHANGES_PATH, 0u32),
        encode_requests(START_STATE_PATH, create_state_chunk(genesis)),
        encode_requests(
            RESULT_UPLOAD_PATH,
            ResultUpload { min_height, number: 0, result: vec![1] },
        ),
        encode_requests(RESULT_OFFER_PATH, ResultOffer { min_height, number: 0 }),
        encode_requests(SHARD_OFFER_PATH, ShardOffer { min_height, numbers: vec![0, u64::MAX] }),
        encode_requests(SHARD_UPLOAD_PATH, ShardUpload { min_height, shards }),
        encode_requests(SHARD_DOWNLOAD_PATH, vec![0, u64::MAX]),
        encode_requests(CHUNK_DOWNLOAD_PATH, id),
    ]
    .concat()
}

async fn check_reply(cluster: &Cluster, (path, content_type, body): Request) {
    let request = cluster.http.post(cluster.get_url(0, path)).header("content-type", content_type);
    let description = format!("{path} with body {}", hex::encode(&body));
    let response = request.body(body).send().await.expect(&description);
    let status = response.status().as_u16();
    if status != 200 {
        let ErrorReply { error } = response.json().await.expect(&description);
        // A test build reports the panic of a task as 503; a release build would abort.
        let is_refusal = [400, 404, 503].contains(&status) && !error.contains("panicked");
        assert!(is_refusal, "{description}: {status} {error}");
    }
}

#[tokio::test]
async fn fuzzed_requests_are_answered_and_stop_nothing() {
    let cluster = Cluster::start(&[None]).await;
    let mut requests = Vec::new();
    for (path, content_type, body) in create_samples(&cluster.genesis) {
        gerdt_fuzz::run_seeds(300, |rng| {
            requests.push((path, content_type, gerdt_fuzz::mutate_bytes(rng, &body)));
        });
    }
    // A mutated `min_height` delays its reply by seconds, so many requests are open at once.
    let requests = futures::stream::iter(requests);
    requests.for_each_concurrent(200, |request| check_reply(&cluster, request)).await;
    cluster.post_transactions(0, vec![sign_transfer(&cluster.genesis, 1, 0, Amount(1))]).await;
    cluster.wait_for_balance(0, Amount(1)).await;
}
