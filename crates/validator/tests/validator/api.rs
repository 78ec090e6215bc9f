//! The HTTP API's encodings, errors and long polls.

use crate::cluster::Cluster;
use crate::fixture::*;
use gerdt_types::api::*;
use gerdt_types::limits::*;
use gerdt_types::tables::{Accounts, Table};
use gerdt_types::*;

/// Returns a query that waits for a change of the recipient's account above `changed_after`.
pub fn create_query(changed_after: Option<Height>) -> Query {
    let ranges = vec![Accounts::get_prefix_range(&RECIPIENT)];
    Query { ranges, max_rows: u32::MAX, min_height: 0, changed_after, wait_ms: MAX_QUERY_WAIT_MS }
}

/// Returns the number of rows that `reply` proves for the first range of `query`.
pub fn count_rows(query: &Query, reply: &QueryReply) -> usize {
    let root = reply.finality.headers.last().unwrap().state.root;
    reply.proofs[0].verify(&root, &query.ranges[0]).unwrap().rows.len()
}

#[tokio::test]
async fn a_long_poll_ignores_other_keys_and_returns_the_change() {
    let cluster = Cluster::start(&[None]).await;
    let query = create_query(cluster.fetch_status(0).await.unwrap().certified_height);
    let write_keys = async {
        let action = Action::Transfer { recipient: PublicKey([0xed; 32]), amount: Amount(1) };
        cluster.post_transactions(0, vec![sign_action(&cluster.genesis, 0, 0, action)]).await;
        // Longer than the validator retains changes.
        cluster.wait_for_blocks(0, 20).await;
        assert_eq!(cluster.fetch_status(0).await.unwrap().subscriber_count, 1);
        cluster.post_transactions(0, vec![sign_transfer(&cluster.genesis, 0, 0, Amount(1))]).await;
    };
    let (reply, ()) = tokio::join!(cluster.post_query(0, &query), write_keys);
    assert_eq!(count_rows(&query, &reply), 1);
}

#[tokio::test]
async fn json_carries_submissions_and_proofs() {
    let cluster = Cluster::start(&[None]).await;
    let transactions =
        [0, ACCOUNT_COUNT].map(|index| sign_transfer(&cluster.genesis, index, 0, Amount(1)));
    let submission = Submission { transactions: transactions.into(), min_height: 0 };
    let response =
        cluster.http.post(cluster.get_url(0, TRANSACTIONS_PATH)).json(&submission).send().await;
    let admissions: Vec<Admission> = response.unwrap().json().await.unwrap();
    assert!(matches!(
        admissions[..],
        [Admission::Pending, Admission::Refused(Refusal::InsufficientFunds { .. })]
    ));

    cluster.wait_for_balance(0, Amount(1)).await;
    // An unreachable `min_height` yields the current state after `wait_ms`.
    let query = Query { min_height: u64::MAX, wait_ms: 1, ..create_query(Some(u64::MAX)) };
    let response = cluster.http.post(cluster.get_url(0, QUERY_PATH)).json(&query).send().await;
    assert_eq!(count_rows(&query, &response.unwrap().json().await.unwrap()), 1);
}

#[tokio::test]
async fn a_chain_with_its_genesis_validators_lists_no_changes() {
    let cluster = Cluster::start(&[None]).await;
    for known_count in [0, u32::MAX] {
        let request = cluster.http.post(cluster.get_url(0, VALIDATOR_CHANGES_PATH));
        assert_eq!(request.json(&known_count).send().await.unwrap().text().await.unwrap(), "[]");
    }
}

#[tokio::test]
async fn errors_name_the_value_and_the_limit() {
    let cluster = Cluster::start(&[None]).await;
    let encode_ranges = |ranges| encode(&Query { ranges, ..create_query(None) });
    let transactions = vec![sign_transfer(&cluster.genesis, 0, 0, Amount(1)); 1025];
    let cases = [
        (QUERY_PATH, vec![255; 9], 400, "malformed encoding"),
        (
            QUERY_PATH,
            encode_ranges(vec![KeyRange::from_key(vec![]); 257]),
            400,
            "is 257; the limit is 256",
        ),
        (
            QUERY_PATH,
            encode_ranges(vec![KeyRange::from_key(vec![0; 129])]),
            400,
            "is 130; the limit is 129",
        ),
        (QUERY_PATH, vec![0; MAX_REQUEST_BYTES + 1], 413, "4194304 bytes"),
        (
            TRANSACTIONS_PATH,
            encode(&Submission { transactions, min_height: 0 }),
            400,
            "is 1025; the limit is 1024",
        ),
        (
            TRANSACTIONS_PATH,
            encode(&Submission { transactions: vec![], min_height: 1 << 40 }),
            503,
            "below min_height",
        ),
        (storage::SHARD_OFFER_PATH, vec![0; UNMETERED_BYTES + 1], 413, "40960 bytes"),
        (storage::SHARD_DOWNLOAD_PATH, vec![0; UNMETERED_BYTES + 1], 413, "40960 bytes"),
        (STATUS_PATH, vec![], 405, "POST"),
        ("/v0/query", vec![], 404, "/v0/query"),
    ];
    for (path, body, expected_status, expected_text) in cases {
        let response = cluster.post_bytes(0, path, body).await;
        assert_eq!(response.status(), expected_status, "{expected_text}");
        let ErrorReply { error } = response.json().await.unwrap();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[tokio::test]
async fn an_error_reply_is_short_however_long_the_request() {
    let cluster = Cluster::start(&[None]).await;
    let body = format!("\"{}\"", "\x7f".repeat(MAX_REQUEST_BYTES - 2));
    let long_path = format!("/{}", "x".repeat(15_000));
    for (path, body, expected) in [
        (QUERY_PATH, &*body, "expected struct Query"),
        (TRANSACTIONS_PATH, &body, "expected struct Submission"),
        (gerdt_types::game::MAILBOX_PATH, &body, "expected struct MailboxQuery"),
        (&long_path, "", "there is no endpoint"),
    ] {
        let request = cluster.http.post(cluster.get_url(0, path)).body(body.to_owned());
        let reply = request.send().await.unwrap().text().await.unwrap();
        assert!(reply.len() < 1024, "{} bytes", reply.len());
        assert!(reply.contains(expected), "{reply}");
    }

    // The server closes the connection with unread bytes, so a reset can overtake its reply.
    let url = cluster.get_url(0, &format!("/{}", "x".repeat(50_000)));
    match cluster.http.post(url).send().await {
        Ok(reply) => assert_eq!((reply.status().as_u16(), reply.content_length()), (431, Some(0))),
        Err(error) => assert!(!error.is_connect() && !error.is_timeout(), "{error:?}"),
    }
}

#[tokio::test]
async fn a_validator_that_never_reached_a_quorum_refuses_queries() {
    let mut cluster = Cluster::create(4);
    cluster.start_validator(0, None);
    cluster.wait_for_status(0, |status| status.certified_height.is_none()).await;
    let query = Query { wait_ms: 100, ..create_query(None) };
    assert_eq!(cluster.post_bytes(0, QUERY_PATH, encode(&query)).await.status(), 503);
}
