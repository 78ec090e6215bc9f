//! Many subscribers, readers that stall, and floods of invalid and valid transactions.

use crate::api::{count_rows, create_query};
use crate::cluster::{Cluster, wait_until};
use crate::fixture::*;
use futures::future::join_all;
use gerdt_types::api::*;
use gerdt_types::limits::{MAX_BLOCK_BYTES, MAX_QUERY_RANGE_COUNT};
use gerdt_types::*;
use std::cell::Cell;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

/// Held by the tests that need thousands of descriptors, since this process has both ends of each connection.
static DESCRIPTOR_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Pipelines `query` until the replies exceed the kernel's buffers, and never reads one.
async fn open_stalled_reader(cluster: &Cluster, query: &Query) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stream = socket.connect(cluster.configs[0].rpc_address).await.unwrap();
    let body = encode(query);
    let head = format!(
        "POST {QUERY_PATH} HTTP/1.1\r\ncontent-type: {BINARY_CONTENT_TYPE}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(&[head.as_bytes(), &body].concat().repeat(8)).await.unwrap();
    stream
}

#[tokio::test(flavor = "multi_thread")]
async fn two_thousand_subscribers_are_served_while_others_never_read() {
    let _lock = DESCRIPTOR_LOCK.lock().await;
    let cluster = Cluster::start(&[None]).await;
    let action = Action::Transfer { recipient: PublicKey([0xed; 32]), amount: Amount(1) };
    let transfers = (0..1000).map(|salt| sign_action(&cluster.genesis, 0, salt, action.clone()));
    cluster.post_transactions(0, transfers.collect()).await;
    cluster.wait_for_blocks(0, 3).await;

    // Each reply has the maximum size, and together they exceed the reply budget.
    let large_query =
        Query { ranges: vec![KeyRange::from_prefix(vec![]); 256], ..create_query(None) };
    let mut stalled_readers =
        join_all((0..150).map(|_| open_stalled_reader(&cluster, &large_query))).await;

    let follow_recipient = async || {
        let mut query = create_query(Some(0));
        loop {
            let reply = cluster.post_query(0, &query).await;
            if count_rows(&query, &reply) == 1 {
                return;
            }
            query.changed_after = Some(reply.finality.headers[0].state.height);
        }
    };
    let pay_recipient = async {
        cluster.wait_for_status(0, |status| status.subscriber_count == 2000).await;
        cluster.post_transactions(0, vec![sign_transfer(&cluster.genesis, 1, 0, Amount(1))]).await;
    };
    tokio::join!(join_all((0..2000).map(|_| follow_recipient())), pay_recipient);

    // The first reader got a full-size reply. Writing to it fails once the validator has closed it.
    wait_until("a stalled reader is disconnected", async || {
        stalled_readers[0].write_all(b"\r\n").await.is_err()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_invalid_transactions_is_refused_and_clears_no_bit() {
    let cluster = Cluster::start(&[None]).await;
    let applied = sign_transfer(&cluster.genesis, 0, 0, Amount(1));
    cluster
        .create_client(0)
        .submit_transactions(std::slice::from_ref(&applied))
        .await
        .remove(0)
        .unwrap();
    cluster.wait_for_status(0, |status| status.lanes.iter().all(|lane| lane.is_synced)).await;
    let forged = Transaction {
        signature: applied.signature,
        ..sign_transfer(&cluster.genesis, 1, 0, Amount(1))
    };
    let unfunded = sign_transfer(&cluster.genesis, ACCOUNT_COUNT, 0, Amount(1));
    let invalid = [vec![forged; 100], vec![applied; 450], vec![unfunded; 450]].concat();

    // 16 x 25 x 1,000 transactions are more than ten times what a lane holds.
    let is_saved = Cell::new(false);
    let send_flood = async || {
        for _ in (0..).take_while(|&request_index| request_index < 25 || !is_saved.get()) {
            let admissions = cluster.post_transactions(0, invalid.clone()).await;
            assert!(admissions.iter().all(|admission| matches!(admission, Admission::Refused(_))));
        }
    };
    let send_valid = async {
        let transfer = sign_transfer(&cluster.genesis, 2, 0, Amount(10));
        assert_eq!(cluster.post_transactions(0, vec![transfer]).await, [Admission::Pending]);
        cluster.wait_for_balance(0, Amount(11)).await;
        is_saved.set(true);
    };
    tokio::join!(join_all((0..16).map(|_| send_flood())), send_valid);
    let lanes = cluster.fetch_status(0).await.unwrap().lanes;
    assert!(lanes.iter().all(|lane| lane.is_synced && lane.memory_bytes == 0), "{lanes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_overtakes_the_transfers_that_wait_for_admission() {
    const SENDER_COUNT: usize = 400;
    let cluster = Cluster::start(&[None]).await;
    let [valid, other] = [0, 1].map(|index| sign_transfer(&cluster.genesis, index, 0, Amount(1)));
    let forged = vec![Transaction { signature: other.signature, ..valid }; 64];
    let reply_count = Cell::new(0);
    let send_flood = async || loop {
        cluster.post_transactions(0, forged.clone()).await;
        reply_count.update(|count| count + 1);
    };
    // Returns the transfers that were answered while the claim waited.
    let send_claim = async || {
        wait_until("every sender is connected", async || reply_count.get() > SENDER_COUNT).await;
        reply_count.set(0);
        cluster.post_transactions(0, vec![sign_trace(&cluster.genesis, 2, 0, 0)]).await;
        reply_count.get()
    };
    let counts = tokio::select! {
        _ = join_all((0..SENDER_COUNT).map(|_| send_flood())) => unreachable!("the flood never ends"),
        counts = async { [send_claim().await, send_claim().await, send_claim().await] } => counts,
    };
    assert!(counts.iter().any(|&count| count < SENDER_COUNT / 2), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn wide_long_polls_beyond_the_budget_get_the_next_block() {
    let cluster = Cluster::start(&[None]).await;
    let mut query = create_query(cluster.fetch_status(0).await.unwrap().certified_height);
    query.ranges = vec![query.ranges[0].clone(); MAX_QUERY_RANGE_COUNT];
    query.changed_after = query.changed_after.map(|height| height + 20);
    // The budget of 32,768 ranges holds 130 queries with 252 metered ranges each.
    let early_count = Cell::new(0);
    let poll_recipient = async || {
        let is_early = count_rows(&query, &cluster.post_query(0, &query).await) == 0;
        early_count.update(|count| count + usize::from(is_early));
    };
    let pay_recipient = async {
        wait_until("20 queries have an early reply", async || early_count.get() == 20).await;
        cluster.post_transactions(0, vec![sign_transfer(&cluster.genesis, 1, 0, Amount(1))]).await;
    };
    tokio::join!(join_all((0..150).map(|_| poll_recipient())), pay_recipient);
    assert_eq!(early_count.get(), 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn claims_and_challenges_pass_valid_traffic_of_ten_times_the_capacity() {
    const CHUNK_BYTES: usize = MAX_BLOCK_BYTES / 16;
    let mut cluster = Cluster::create(1);
    cluster.genesis.parameters.block_interval_ms = 1000;
    std::fs::remove_file(&cluster.configs[0].genesis).unwrap();
    gerdt_client::files::write_genesis(&cluster.configs[0].genesis, &cluster.genesis).unwrap();
    cluster.start_validator(0, None);
    cluster.wait_for_status(0, |status| status.lanes.iter().all(|lane| lane.is_synced)).await;
    let client = cluster.create_client(0);
    let save_transaction =
        async |transaction| client.submit_transactions(&[transaction]).await.remove(0).unwrap();
    for transaction in sign_lease_setup(&cluster.genesis) {
        save_transaction(transaction).await;
    }

    let mut uploads = (0..).map(|salt| {
        let (program, bytes) = (hash_value("program", &salt), vec![0; CHUNK_BYTES]);
        let action = Action::UploadProgram { program, chunk_index: 0, chunk_count: 2, bytes };
        sign_action(&cluster.genesis, 10 + (salt % 50) as u8, salt, action)
    });
    let refusal_count = Cell::new(0);
    let send_flood = async {
        for height in client.get_height().. {
            cluster.wait_for_status(0, |status| status.executed_height >= height).await;
            for _ in 0..10 {
                for admission in
                    cluster.post_transactions(0, uploads.by_ref().take(16).collect()).await
                {
                    if admission != Admission::Pending {
                        assert_eq!(admission, Admission::Overloaded(Lane::General));
                        refusal_count.update(|count| count + 1);
                    }
                }
            }
        }
    };
    let send_others = async {
        wait_until("the general lane overflows", async || refusal_count.get() > 0).await;
        for account_index in [LEASE_HOLDER, 2] {
            save_transaction(sign_trace(&cluster.genesis, account_index, 0, account_index)).await;
        }
        save_transaction(sign_transfer(&cluster.genesis, 3, 0, Amount(1))).await;
    };
    tokio::select! {
        () = send_flood => unreachable!("the flood has no end"),
        () = send_others => {}
    }
    for LaneStatus { lane, memory_bytes, is_synced, .. } in
        cluster.fetch_status(0).await.unwrap().lanes
    {
        assert!(memory_bytes <= 32 << 20, "{lane:?} uses {memory_bytes} bytes");
        assert_eq!(is_synced, lane != Lane::General);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_fill_the_limit_of_an_address_do_not_exclude_a_new_one() {
    const REQUEST_LIMIT: usize = 4096;
    let _lock = DESCRIPTOR_LOCK.lock().await;
    let cluster = Cluster::start(&[None]).await;
    let body = encode(&Query { min_height: Height::MAX, wait_ms: 30_000, ..create_query(None) });
    let head = format!(
        "POST {QUERY_PATH} HTTP/1.1\r\ncontent-type: {BINARY_CONTENT_TYPE}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    // Long polls, and bodies that never end.
    for request in [[head.as_bytes(), &body].concat(), head.into_bytes()] {
        let mut streams = Vec::new();
        for _ in 0..=REQUEST_LIMIT {
            let mut stream = TcpStream::connect(cluster.configs[0].rpc_address).await.unwrap();
            stream.write_all(&request).await.unwrap();
            streams.push(stream);
        }
        // The first reply shows that the address has reached its limit.
        futures::future::select_all(streams.iter().map(|stream| Box::pin(stream.readable())))
            .await
            .0
            .unwrap();
        cluster.post_query(0, &create_query(None)).await;
        let transfer = sign_transfer(&cluster.genesis, 0, request.len() as u32, Amount(1));
        assert_eq!(cluster.post_transactions(0, vec![transfer]).await, [Admission::Pending]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_bodies_of_one_address_leave_memory_for_another() {
    use gerdt_types::storage::{RESULT_UPLOAD_PATH, SHARD_UPLOAD_PATH};
    const BODY_BYTES: usize = UNMETERED_BYTES + (512 << 10);
    let cluster = Cluster::start(&[None]).await;
    for path in [
        TRANSACTIONS_PATH,
        SHARD_UPLOAD_PATH,
        RESULT_UPLOAD_PATH,
        game::MOVES_PATH,
        start_state::START_STATE_PATH,
    ] {
        let head = format!("POST {path} HTTP/1.1\r\ncontent-length: {BODY_BYTES}\r\n\r\n");
        let send_prefix = async |host, size_bytes| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let mut stream = socket.connect(cluster.configs[0].rpc_address).await.unwrap();
            stream.write_all(&[head.as_bytes(), &vec![0; size_bytes]].concat()).await.unwrap();
            stream
        };
        let fetch_status_line = async |host| {
            let mut line = [0; 12];
            send_prefix(host, BODY_BYTES).await.read_exact(&mut line).await.unwrap();
            String::from_utf8_lossy(&line).into_owned()
        };
        let mut streams = Vec::new();
        while fetch_status_line(2).await != "HTTP/1.1 503" {
            streams.extend(join_all((0..16).map(|_| send_prefix(2, UNMETERED_BYTES + 1))).await);
        }
        // The body is malformed, which the validator finds only if it has memory for it.
        assert_eq!(fetch_status_line(3).await, "HTTP/1.1 400", "{path}");
    }
}

/// Sends a binary `body` from the loopback address `host_number`, and returns the connection.
async fn send_request(cluster: &Cluster, host_number: u8, path: &str, body: &[u8]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host_number], 0).into()).unwrap();
    let mut stream = socket.connect(cluster.configs[0].rpc_address).await.unwrap();
    let head = format!(
        "POST {path} HTTP/1.1\r\nconnection: close\r\ncontent-type: {BINARY_CONTENT_TYPE}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    stream
}

async fn read_response(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).await.unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_that_wait_for_a_future_height_leave_memory_for_another_address() {
    use gerdt_types::storage::{RESULT_UPLOAD_PATH, ResultUpload};
    let cluster = Cluster::start(&[None]).await;
    let send_upload = async |host_number, min_height| {
        let upload = ResultUpload { min_height, number: 0, result: vec![0; 4 << 20] };
        send_request(&cluster, host_number, RESULT_UPLOAD_PATH, &encode(&upload)).await
    };
    let mut streams = Vec::new();
    while !read_response(send_upload(2, 0).await).await.contains("overloaded") {
        streams.extend(join_all((0..4).map(|_| send_upload(2, Height::MAX))).await);
    }
    let response = read_response(send_upload(3, 0).await).await;
    assert!(response.contains("there is no encoding 0"), "{response}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_budget_of_shard_uploads_covers_their_decoded_size() {
    use gerdt_types::storage::{SHARD_UPLOAD_PATH, Shard, ShardUpload};
    let cluster = Cluster::start(&[None]).await;
    let shard = (0, Shard { index: 0, siblings: Vec::new(), bytes: Vec::new() });
    // The bodies total 42 MiB, and their decoded form 150 MiB.
    let body = encode(&ShardUpload { min_height: Height::MAX, shards: vec![shard; 16_384] });
    let send_upload =
        async |_| read_response(send_request(&cluster, 2, SHARD_UPLOAD_PATH, &body).await).await;
    let responses = join_all((0..150).map(send_upload)).await;
    assert!(responses.iter().any(|response| response.contains("overloaded")));
}

#[tokio::test(flavor = "multi_thread")]
async fn large_waiting_queries_keep_neither_memory_nor_buffers_beyond_their_budget() {
    let _lock = DESCRIPTOR_LOCK.lock().await;
    let cluster = Cluster::start(&[None]).await;
    let ranges = vec![KeyRange::from_key(vec![1; 128]); MAX_QUERY_RANGE_COUNT];
    let body =
        encode(&Query { ranges, min_height: Height::MAX, wait_ms: 30_000, ..create_query(None) });
    let requests = (0..1500).map(|_| Box::pin(cluster.post_bytes(0, QUERY_PATH, body.clone())));
    let mut requests = Vec::from_iter(requests);
    loop {
        let response;
        (response, _, requests) = futures::future::select_all(requests).await;
        assert_eq!(response.status(), 503);
        if response.headers().get("connection").is_some_and(|value| value == "close") {
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn submissions_that_wait_for_a_thread_leave_memory_for_another_address() {
    let cluster = Cluster::start(&[None]).await;
    let [valid, other] = [0, 1].map(|index| sign_transfer(&cluster.genesis, index, 0, Amount(1)));
    let transactions = vec![Transaction { signature: other.signature, ..valid }; 1024];
    let body = encode(&Submission { transactions, min_height: 0 });
    let is_full = Cell::new(false);
    let send_flood = async || loop {
        let response = read_response(send_request(&cluster, 2, TRANSACTIONS_PATH, &body).await);
        if response.await.contains("overloaded") {
            is_full.set(true);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    let send_others = async {
        wait_until("the flood fills the budget", async || is_full.get()).await;
        for _ in 0..10 {
            let stream = send_request(&cluster, 3, TRANSACTIONS_PATH, &vec![0; 1 << 20]).await;
            // The body is malformed, which the validator finds only if it has memory for it.
            let response = read_response(stream).await;
            assert!(response.starts_with("HTTP/1.1 400"), "{response}");
        }
    };
    let sender_count = (36 << 20) / (body.len() - UNMETERED_BYTES);
    tokio::select! {
        _ = join_all((0..sender_count).map(|_| send_flood())) => unreachable!("the flood never ends"),
        () = send_others => {}
    }
}
