//! The memory of the bodies that no budget meters.

use super::*;
use crate::rpc::request::{MAX_AUTHENTICATED_REQUEST_COUNT, MAX_BUFFER_COUNT, MAX_UNCOUNTED_BYTES};
use gerdt_types::api::UNMETERED_BYTES;

/// Sends `request` on 8,000 connections of 200 addresses, every second one with a credential, and then
/// as a watcher. Returns how many of them `create_response` has a clone of its token for.
async fn count_held_bodies<Reply: Future<Output = axum::body::Body> + Send + 'static>(
    header_lines: &str,
    create_response: fn(Arc<()>) -> Reply,
) -> usize {
    let (token, (arrival_sender, mut arrivals)) =
        (Arc::new(()), tokio::sync::mpsc::unbounded_channel());
    let weak_token = Arc::downgrade(&token);
    let router = Router::new().fallback(async move |uri: hyper::Uri| {
        arrival_sender.send(uri).unwrap();
        create_response(weak_token.upgrade().unwrap()).await
    });
    let (address, mut streams) = (start_server(create_pool(8192), router), Vec::new());
    let mut send_request = async |host: u8, path, credential| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 1, host], 0).into()).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        let request = format_request(path, credential).replacen("\r\n", header_lines, 1);
        stream.write_all(request.as_bytes()).await.unwrap();
        streams.push(stream);
    };
    let credentials = [None, sign_credential(OTHER_ACCOUNT)];
    for index in 0..8000 {
        send_request((index % 200) as u8, "/flood", credentials[index % 2]).await;
    }
    let mut wait_for_read = async || while arrivals.recv().await.unwrap().path() != "/read" {};
    // Its account's queue is in order, so the flood has been admitted or refused.
    let _last_stream = {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format_request("/read", credentials[1]).as_bytes()).await.unwrap();
        stream
    };
    timeout(IDLE_TIMEOUT, wait_for_read()).await.unwrap();
    send_request(0, "/read", sign_credential(WATCHER)).await;
    timeout(IDLE_TIMEOUT, wait_for_read()).await.unwrap();
    if !header_lines.contains("length") {
        assert_eq!(read_status(streams.last_mut().unwrap()).await, 200);
    }
    // Neither this function's token nor the small request needs a buffer.
    Arc::strong_count(&token) - 2
}

fn assert_total_is_bounded(held_count: usize) {
    let request_count = MAX_ANONYMOUS_REQUEST_COUNT + MAX_AUTHENTICATED_REQUEST_COUNT;
    let total_bytes =
        held_count * UNMETERED_BYTES + (request_count - held_count) * MAX_UNCOUNTED_BYTES;
    assert!(total_bytes <= 122 << 20, "{held_count} bodies, {total_bytes} bytes");
    assert!(held_count > MAX_BUFFER_COUNT / 2, "{held_count}");
}

#[tokio::test]
async fn unfinished_bodies_total_at_most_122_mib_and_do_not_exclude_a_watcher() {
    let header_lines = format!("\r\ncontent-length: {UNMETERED_BYTES}\r\n");
    let wait_for_body = |token| async move { (std::future::pending().await, token).0 };
    assert_total_is_bounded(count_held_bodies(&header_lines, wait_for_body).await);
}

#[tokio::test]
async fn unsent_replies_total_at_most_122_mib_and_do_not_exclude_a_watcher() {
    let create_endless_reply = |token: Arc<()>| async move {
        let parts = futures::StreamExt::map(futures::stream::pending::<()>(), move |()| {
            std::io::Result::Ok(format!("{token:?}"))
        });
        axum::body::Body::from_stream(parts)
    };
    assert_total_is_bounded(count_held_bodies("\r\n", create_endless_reply).await);
}

#[tokio::test]
async fn a_rich_account_cannot_take_the_buffer_of_a_multiplexed_connection() {
    const BODY_BYTES: usize = 2 * MAX_UNCOUNTED_BYTES;
    let store = create_store();
    let account = Account { balance: Amount(u64::MAX / 2), ..Account::default() };
    let key = Accounts::encode_key(&create_key(OTHER_ACCOUNT).get_public_key());
    store.commit(1, &Changes::from([(key, Some(encode(&account)))]), &Changes::new()).unwrap();
    let verifier = create_verifier(store.into(), true);
    let (arrival_sender, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let router = Router::new().fallback(async move |request: axum::extract::Request| {
        arrival_sender.send(()).unwrap();
        axum::body::to_bytes(request.into_body(), BODY_BYTES).await.unwrap_or_default()
    });
    let address =
        start_server(ConnectionPool::new(Some(verifier), 8192, NonZeroUsize::MIN), router);
    let head = format_request("/", sign_credential(OTHER_ACCOUNT));
    let head = head.replacen("\r\n", &format!("\r\ncontent-length: {BODY_BYTES}\r\n"), 1);
    let mut streams = Vec::new();
    for _ in 0..MAX_BUFFER_COUNT {
        streams.push(TcpStream::connect(address).await.unwrap());
        streams.last_mut().unwrap().write_all(head.as_bytes()).await.unwrap();
        arrivals.recv().await.unwrap();
    }

    let watcher = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let header = sign_credential(WATCHER).unwrap().format_header();
    for _ in 0..3 {
        let request = watcher.post(format!("http://{address}")).header(CREDENTIAL_HEADER, &header);
        let response = request.body(vec![0; BODY_BYTES]).send().await.unwrap();
        assert_eq!(response.status(), 200);
        assert_eq!(response.bytes().await.unwrap().len(), BODY_BYTES);
    }
}
