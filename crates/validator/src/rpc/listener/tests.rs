use super::*;
use crate::rpc::connection::IDLE_TIMEOUT;
use crate::rpc::credentials::{ApiConfig, CredentialVerifier};
use crate::rpc::request::MAX_ANONYMOUS_REQUEST_COUNT;
use crate::rpc::{Caller, MemoryBudget, WorkQueue, decode_request};
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::api::{CREDENTIAL_HEADER, Credential, QUERY_PATH};
use gerdt_types::tables::{Accounts, Authorizations, Table};
use gerdt_types::{Account, Amount, Changes, Genesis, SecretKey, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;

mod buffers;
mod handshakes;
mod idle;

// The seeds of keys.
const WATCHER: u8 = 1;
const WATCHER_WORKER: u8 = 2;
const OTHER_ACCOUNT: u8 = 3;
const UNDERFUNDED_ACCOUNT: u8 = 4;
const SYBIL_ACCOUNTS: [u8; 4] = [5, 6, 7, 8];
/// Has only bonded funds, and more than the others.
const VERIFIER: u8 = 20;
const RESERVED_KEY: u8 = 21;
const OWN_URL: &str = "http://127.0.0.1:2";

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn create_genesis() -> Genesis {
    crate::fixture::create_genesis(&[[1, 2]])
}

fn create_verifier(store: Arc<Store>, public_reads: bool) -> CredentialVerifier {
    let (genesis, other_urls) = (create_genesis(), vec!["http://alias/".to_owned()]);
    let operator_key = genesis.validators.0[0].operator_key;
    let reserved_keys = vec![create_key(RESERVED_KEY).get_public_key()];
    let config = ApiConfig { public_reads, reserved_keys, other_urls };
    CredentialVerifier::new(
        genesis.into(),
        operator_key,
        config,
        move || store.get_snapshot(),
        || true,
    )
}

fn create_pool(max_connection_count: usize) -> ConnectionPool {
    let verifier = create_verifier(create_store().into(), true);
    ConnectionPool::new(Some(verifier), max_connection_count, NonZeroUsize::MIN)
}

fn start_server(pool: ConnectionPool, router: Router) -> std::net::SocketAddr {
    crate::rpc::raise_descriptor_limit(4 * crate::rpc::MIN_DESCRIPTOR_COUNT).unwrap();
    let listener = crate::rpc::create_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_streams(listener, None, pool, router));
    address
}

fn sign_credential(seed: u8) -> Option<Credential> {
    Some(create_credential(seed, seed, OWN_URL))
}

fn create_store() -> Store {
    let (genesis, get_id) = (create_genesis(), |seed| create_key(seed).get_public_key());
    let create_account_row = |seed| {
        let (bonded, fees_paid) = (Amount(1), Amount((seed != UNDERFUNDED_ACCOUNT).into()));
        let balance = genesis.parameters.min_bond - Amount(2);
        let account = Account { balance, bonded, fees_paid, ..Account::default() };
        (Accounts::encode_key(&get_id(seed)), Some(encode(&account)))
    };
    let seeds = [WATCHER, OTHER_ACCOUNT, UNDERFUNDED_ACCOUNT].into_iter().chain(SYBIL_ACCOUNTS);
    let authorization = Authorizations::encode_key(&(get_id(WATCHER), get_id(WATCHER_WORKER)));
    let verifier = Account { bonded: genesis.parameters.min_bond, ..Account::default() };
    let verifier_row = (Accounts::encode_key(&get_id(VERIFIER)), Some(encode(&verifier)));
    let rows = seeds.map(create_account_row);
    let rows = rows.chain([(authorization, Some(Vec::new())), verifier_row]).collect();
    let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
    store.commit(0, &rows, &Changes::new()).unwrap();
    store
}

fn create_credential(signer_seed: u8, account_seed: u8, rpc_url: &str) -> Credential {
    let account = create_key(account_seed).get_public_key();
    Credential::new(
        &create_genesis().compute_chain_id(),
        &create_key(signer_seed),
        account,
        rpc_url,
    )
}

fn format_request(path: &str, credential: Option<Credential>) -> String {
    let header =
        credential.map(|value| format!("{CREDENTIAL_HEADER}: {}\r\n", value.format_header()));
    format!("GET {path} HTTP/1.1\r\n{}\r\n", header.unwrap_or_default())
}

async fn is_served(stream: &mut TcpStream) -> bool {
    is_served_with_credential(stream, None).await
}

async fn is_served_with_credential(stream: &mut TcpStream, credential: Option<Credential>) -> bool {
    let _ = stream.write_all(format_request("/", credential).as_bytes()).await;
    let mut reply = Vec::new();
    while !reply.ends_with(b"\r\n\r\n") {
        let Ok(1..) = stream.read_buf(&mut reply).await else { return false };
    }
    true
}

#[tokio::test]
async fn a_host_that_opens_too_many_connections_displaces_only_its_own() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_connections(listener, Router::new(), 4, NonZeroUsize::MIN));
    let scenario = async {
        let mut streams = Vec::new();
        for host in [2, 3, 3, 3, 3, 3, 4] {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let mut stream = socket.connect(address).await.unwrap();
            assert!(is_served(&mut stream).await);
            streams.push(stream);
        }
        futures::future::join_all(streams.iter_mut().map(is_served)).await
    };
    let actual = tokio::time::timeout(IDLE_TIMEOUT / 2, scenario).await.unwrap();
    assert_eq!(actual, [true, false, false, false, true, true, true]);
}

/// Returns whether a queued request gets HTTP 200 after its address has exceeded the connection limit.
async fn is_served_after_connection_flood(
    credential: Option<Credential>,
    flood_credentials: [Option<Credential>; 4],
) -> bool {
    let queues = Arc::new(WorkQueue::new(NonZeroUsize::MIN));
    let (thread_release, blocker) = oneshot::channel::<()>();
    let other_caller =
        Caller::from(crate::rpc::identity::Identity::from_address([127, 0, 0, 9].into()));
    let block_thread = move || Ok(blocker.blocking_recv());
    let mut busy_thread = Box::pin(queues.run_task(&other_caller, block_thread));
    assert!(futures::poll!(&mut busy_thread).is_pending());
    let (arrival_sender, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let route_queues = queues.clone();
    let admit_challenge = async move |axum::Extension::<Caller>(caller)| {
        arrival_sender.send(()).unwrap();
        route_queues.run_task(&caller, || Ok(())).await
    };
    let router = Router::new().route("/challenge", axum::routing::get(admit_challenge));
    let address = start_server(create_pool(flood_credentials.len()), router);
    let mut challenge = TcpStream::connect(address).await.unwrap();
    challenge.write_all(format_request("/challenge", credential).as_bytes()).await.unwrap();
    arrivals.recv().await.unwrap();
    let mut flood = Vec::new();
    for credential in flood_credentials {
        flood.push(TcpStream::connect(address).await.unwrap());
        assert!(is_served_with_credential(flood.last_mut().unwrap(), credential).await);
    }
    drop((thread_release, busy_thread));
    let mut status_line = [0; 12];
    challenge.read_exact(&mut status_line).await.is_ok() && &status_line == b"HTTP/1.1 200"
}

#[tokio::test]
async fn a_queued_read_survives_connections_from_its_address() {
    let credential = create_credential(WATCHER_WORKER, WATCHER, OWN_URL);
    let mut forged = create_credential(OTHER_ACCOUNT, WATCHER, OWN_URL);
    forged.signer = credential.signer;
    for flood in [
        [None; 4],
        [Some(forged); 4],
        [Some(create_credential(WATCHER_WORKER, WATCHER, "http://byzantine")); 4],
        ["a", "b", "c", "d"].map(|url| Some(create_credential(OTHER_ACCOUNT, OTHER_ACCOUNT, url))),
        [10, 11, 12, 13].map(sign_credential),
        [sign_credential(WATCHER); 4],
        [sign_credential(VERIFIER); 4],
    ] {
        assert!(is_served_after_connection_flood(Some(credential), flood).await, "{flood:?}");
    }
}

#[tokio::test]
async fn a_queued_read_without_a_credential_survives_connections_from_its_address() {
    assert!(is_served_after_connection_flood(None, [None; 4]).await);
}

#[tokio::test]
async fn a_queued_read_survives_as_many_funded_accounts_as_connections() {
    let (credential, flood) = (sign_credential(WATCHER), SYBIL_ACCOUNTS.map(sign_credential));
    assert!(is_served_after_connection_flood(credential, flood).await);
}

#[tokio::test]
async fn a_read_whose_task_has_started_outlasts_a_newer_connection() {
    let (queue, (arrival_sender, mut arrivals)) =
        (Arc::new(crate::rpc::FairQueue::new(1)), tokio::sync::mpsc::unbounded_channel());
    let router = Router::new().fallback(async move |axum::Extension::<Caller>(caller)| {
        let (start, end) = (oneshot::channel::<()>(), oneshot::channel::<()>());
        arrival_sender.send((start.0, end.0)).unwrap();
        _ = start.1.await;
        let _position = queue.acquire_position(&caller).await;
        arrival_sender.send((oneshot::channel().0, oneshot::channel().0)).unwrap();
        _ = end.1.await;
    });
    let (address, mut reads) = (start_server(create_pool(2), router), Vec::new());
    for _ in 0..2 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format_request("/", None).as_bytes()).await.unwrap();
        reads.push((stream, arrivals.recv().await.unwrap()));
    }
    let (mut stream, (start, end)) = reads.remove(0);
    drop(start);
    arrivals.recv().await.unwrap();
    let _third_stream = TcpStream::connect(address).await.unwrap();
    let result = timeout(IDLE_TIMEOUT / 2, reads[0].0.read(&mut [0])).await;
    assert!(matches!(result, Ok(Ok(0) | Err(_))), "the newer connection is open");
    drop(end);
    assert_eq!(read_status(&mut stream).await, 200);
}

#[tokio::test]
async fn bonded_funds_and_reserved_keys_get_a_connection_when_all_are_taken() {
    let (address, mut streams) = (start_server(create_pool(4), Router::new()), Vec::new());
    let credentials = SYBIL_ACCOUNTS.into_iter().chain([VERIFIER, RESERVED_KEY]);
    for credential in credentials.map(sign_credential).chain([None; 8]) {
        streams.push((TcpStream::connect(address).await.unwrap(), credential));
        assert!(is_served_with_credential(&mut streams.last_mut().unwrap().0, credential).await);
    }
    let checks =
        streams.iter_mut().map(|(stream, value)| is_served_with_credential(stream, *value));
    let actual = futures::future::join_all(checks.take(6)).await;
    assert_eq!(actual, [true, false, false, false, true, true]);
}

#[tokio::test]
async fn a_long_poll_of_an_account_survives_the_limit_of_anonymous_requests() {
    let (release, (arrival_sender, mut arrivals)) =
        (tokio_util::sync::CancellationToken::new(), tokio::sync::mpsc::unbounded_channel());
    let route_release = release.clone();
    let router = Router::new().fallback(async move || {
        arrival_sender.send(()).unwrap();
        route_release.cancelled().await;
    });
    let (address, mut streams) = (start_server(create_pool(8192), router), Vec::new());
    let flood = std::iter::repeat_n(None, MAX_ANONYMOUS_REQUEST_COUNT + 1);
    for credential in [sign_credential(WATCHER)].into_iter().chain(flood) {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format_request("/", credential).as_bytes()).await.unwrap();
        arrivals.recv().await.unwrap();
        streams.push(stream);
    }
    release.cancel();
    for (stream, expected) in streams.iter_mut().zip([200, 429, 200]) {
        assert_eq!(read_status(stream).await, expected);
    }
}

async fn read_status(stream: &mut TcpStream) -> u16 {
    let mut line = [0; 12];
    stream.read_exact(&mut line).await.unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_client_that_half_closes_after_its_request_gets_its_reply() {
    let router =
        Router::new().fallback(async || tokio::time::sleep(Duration::from_millis(50)).await);
    let mut stream = TcpStream::connect(start_server(create_pool(4), router)).await.unwrap();
    stream.write_all(format_request("/", None).as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    assert_eq!(read_status(&mut stream).await, 200);
}

#[tokio::test]
async fn without_public_reads_only_queries_with_a_credential_are_served() {
    let verifier = create_verifier(create_store().into(), false);
    let pool = ConnectionPool::new(Some(verifier), 8, NonZeroUsize::MIN);
    let address = start_server(pool, Router::new().fallback(async || ()));
    for (path, credential, expected) in [
        (QUERY_PATH, None, 403),
        (QUERY_PATH, sign_credential(UNDERFUNDED_ACCOUNT), 403),
        (QUERY_PATH, sign_credential(WATCHER), 200),
        (gerdt_types::api::TRANSACTIONS_PATH, None, 200),
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format_request(path, credential).as_bytes()).await.unwrap();
        assert_eq!(read_status(&mut stream).await, expected, "{path} {credential:?}");
    }
}

#[tokio::test]
async fn a_node_that_is_catching_up_asks_an_unknown_account_to_retry() {
    let mut verifier = create_verifier(create_store().into(), false);
    verifier.is_caught_up = Box::new(|| false);
    let pool = ConnectionPool::new(Some(verifier), 8, NonZeroUsize::MIN);
    let address = start_server(pool, Router::new().fallback(async || ()));
    for (credential, expected) in [
        (None, 403),
        (sign_credential(UNDERFUNDED_ACCOUNT), 503),
        (Some(create_credential(OTHER_ACCOUNT, WATCHER, OWN_URL)), 503),
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format_request(QUERY_PATH, credential).as_bytes()).await.unwrap();
        assert_eq!(read_status(&mut stream).await, expected, "{credential:?}");
    }
}

#[tokio::test]
async fn only_an_established_connection_is_multiplexed() {
    let barrier = Arc::new(tokio::sync::Barrier::new(100));
    let router = Router::new().fallback(async move || _ = barrier.wait().await);
    let url = format!("http://{}", start_server(create_pool(2), router));
    let create_client = || reqwest::Client::builder().no_proxy().http2_prior_knowledge().build();
    let (watcher, stranger) = (create_client().unwrap(), create_client().unwrap());
    let header = sign_credential(WATCHER).unwrap().format_header();
    let requests = (0..100).map(|_| watcher.get(&url).header(CREDENTIAL_HEADER, &header).send());
    for response in futures::future::join_all(requests).await {
        assert_eq!(response.unwrap().status(), 200);
    }
    let response = stranger.get(&url).send().await.unwrap();
    assert_eq!(response.status(), 403);
    assert!(response.text().await.unwrap().contains("no gerdt-credential header"));
    assert!(!stranger.get(&url).send().await.is_ok_and(|response| response.status() == 200));
}

#[tokio::test]
async fn a_connection_without_a_request_is_closed() {
    let address = start_server(create_pool(4), Router::new());
    let [mut silent, mut idle] =
        [TcpStream::connect(address).await.unwrap(), TcpStream::connect(address).await.unwrap()];
    assert!(is_served(&mut idle).await);
    tokio::time::pause();
    tokio::time::sleep(2 * IDLE_TIMEOUT).await;
    tokio::time::resume();
    assert!(!is_served(&mut silent).await && !is_served(&mut idle).await);
}

#[tokio::test]
async fn a_client_is_disconnected_only_if_it_stops_reading() {
    const REPLY_BYTES: usize = 16 << 20;
    let address =
        start_server(create_pool(4), Router::new().fallback(async || vec![0u8; REPLY_BYTES]));
    for (step_bytes, expected) in [(64 << 10, true), (0, false)] {
        // Linux announces free space in parts of the receive buffer. One that has grown to megabytes
        // would hide these reads from the server.
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\nconnection: close\r\n\r\n").await.unwrap();
        assert_eq!(read_status(&mut stream).await, 200);
        let mut received_bytes = 0;
        for _ in 0..40 {
            received_bytes += stream.read_exact(&mut vec![0; step_bytes]).await.unwrap();
            tokio::time::pause();
            tokio::time::sleep(WRITE_TIMEOUT / 5).await;
            tokio::time::resume();
        }
        received_bytes += stream.read_to_end(&mut Vec::new()).await.unwrap_or(0);
        assert_eq!(received_bytes > REPLY_BYTES - 4096, expected, "{received_bytes} bytes");
    }
}

/// Connects from 127.0.0.`host` and sends `requests`, which does not need a running server.
async fn send_requests(listener: &TcpListener, host: u8, requests: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    let mut stream = socket.connect(listener.local_addr().unwrap()).await.unwrap();
    stream.write_all(requests.as_bytes()).await.unwrap();
    stream
}

const FLOOD_CONNECTION_COUNT: usize = 100;

/// Returns how many of a flood's pipelined requests were served before each of ten of a watcher, which
/// connects last, from 127.0.0.1. The runtime has one thread, so the counts do not depend on its speed.
async fn count_flood_requests(get_host: fn(u8) -> u8, max_connection_count: usize) -> Vec<usize> {
    let (path_sender, mut paths) = tokio::sync::mpsc::unbounded_channel();
    let router = Router::new().fallback(async move |uri: hyper::Uri| _ = path_sender.send(uri));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let credential = create_credential(WATCHER, WATCHER, OWN_URL);
    let mut forged = create_credential(OTHER_ACCOUNT, WATCHER, OWN_URL);
    forged.signer = credential.signer;
    let (flood, mut streams) = (format_request("/flood", Some(forged)).repeat(64), Vec::new());
    for index in 0..FLOOD_CONNECTION_COUNT {
        streams.push(send_requests(&listener, get_host(index as u8), &flood).await);
    }
    let reads = format_request("/read", Some(credential)).repeat(10);
    streams.push(send_requests(&listener, 1, &reads).await);
    tokio::spawn(serve_streams(listener, None, create_pool(max_connection_count), router));
    let (mut flood_count, mut counts) = (0, Vec::new());
    while counts.len() < 10 {
        match timeout(IDLE_TIMEOUT, paths.recv()).await.unwrap().unwrap().path() {
            "/read" => counts.push(flood_count),
            _ => flood_count += 1,
        }
    }
    counts
}

#[tokio::test]
async fn pipelined_invalid_credentials_get_the_share_of_one_group() {
    for get_host in [|_| 2, |_| 1] {
        let counts = count_flood_requests(get_host, 2 * FLOOD_CONNECTION_COUNT).await;
        assert!(counts[0] <= 2 * FLOOD_CONNECTION_COUNT, "{counts:?}");
        assert!(counts[9] - counts[0] <= 2 * FLOOD_CONNECTION_COUNT, "{counts:?}");
    }
}

#[tokio::test]
async fn busy_connections_at_the_limit_do_not_delay_accepting() {
    for get_host in [|_| 2, |index| 2 + index] {
        let counts = count_flood_requests(get_host, FLOOD_CONNECTION_COUNT / 2).await;
        assert!(counts[0] <= 2 * FLOOD_CONNECTION_COUNT, "{counts:?}");
    }
}

#[tokio::test]
async fn a_new_connection_that_makes_progress_outlasts_an_idle_one() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_connections(listener, Router::new(), 3, NonZeroUsize::MIN));
    let open_idle_stream = async || {
        let mut stream = TcpStream::connect(address).await.unwrap();
        assert!(is_served(&mut stream).await);
        stream
    };
    let mut new_stream = TcpStream::connect(address).await.unwrap();
    let mut idle_stream = open_idle_stream().await;
    // An empty line may precede a request.
    new_stream.write_all(b"\r\n").await.unwrap();
    let _later_streams = [open_idle_stream().await, open_idle_stream().await];
    assert!(is_served(&mut new_stream).await && !is_served(&mut idle_stream).await);
}

/// The runtime has one thread, so the count does not depend on its speed.
#[tokio::test]
async fn a_new_connection_does_not_wait_behind_those_without_a_credential() {
    let (path_sender, mut paths) = tokio::sync::mpsc::unbounded_channel();
    let router = Router::new().fallback(async move |uri: hyper::Uri| _ = path_sender.send(uri));
    crate::rpc::raise_descriptor_limit(crate::rpc::MIN_DESCRIPTOR_COUNT).unwrap();
    let listener = crate::rpc::create_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let (flood, mut streams) = (format_request("/flood", None).repeat(64), Vec::new());
    for _ in 0..2 * FLOOD_CONNECTION_COUNT {
        streams.push(send_requests(&listener, 1, &flood).await);
    }
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_streams(listener, None, create_pool(1000), router));
    let mut receive_uri = async || timeout(IDLE_TIMEOUT, paths.recv()).await.unwrap().unwrap();
    for _ in 0..2 * streams.len() {
        receive_uri().await;
    }
    let request = format_request("/read", Some(create_credential(WATCHER, WATCHER, OWN_URL)));
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
    let mut flood_count = 0;
    while receive_uri().await.path() != "/read" {
        flood_count += 1;
    }
    assert!(flood_count < streams.len() / 2, "{flood_count}");
}

#[tokio::test]
async fn an_account_that_has_moved_its_bond_loses_its_established_connection() {
    let (store, genesis) = (Arc::new(create_store()), create_genesis());
    let block_interval = Duration::from_millis(genesis.parameters.block_interval_ms);
    let verifier = Some(create_verifier(store.clone(), true));
    let address = start_server(ConnectionPool::new(verifier, 6, NonZeroUsize::MIN), Router::new());
    let mut streams = Vec::new();
    for seed in SYBIL_ACCOUNTS {
        streams.push(TcpStream::connect(address).await.unwrap());
        let credential = sign_credential(seed);
        assert!(is_served_with_credential(streams.last_mut().unwrap(), credential).await);
    }
    let delete_account = |seed| (Accounts::encode_key(&create_key(seed).get_public_key()), None);
    let deletions = SYBIL_ACCOUNTS.into_iter().map(delete_account).collect();
    store.commit(0, &deletions, &Changes::new()).unwrap();
    tokio::time::pause();
    tokio::time::sleep(2 * block_interval).await;
    tokio::time::resume();
    for _ in 0..6 {
        streams.push(TcpStream::connect(address).await.unwrap());
        assert!(is_served(streams.last_mut().unwrap()).await);
    }
    assert_eq!(futures::future::join_all(streams[..4].iter_mut().map(is_served)).await, [false; 4]);
}

#[test]
fn a_credential_needs_a_signature_this_audience_an_authorized_key_and_min_bond() {
    let verifier = create_verifier(create_store().into(), true);
    let mut redirected = create_credential(WATCHER, WATCHER, "http://byzantine");
    redirected.audience = Credential::compute_audience(OWN_URL);
    let operator = SecretKey::from_seed(crate::fixture::get_validator_seed(0));
    for (credential, is_accepted) in [
        (create_credential(WATCHER, WATCHER, OWN_URL), true),
        (create_credential(WATCHER, WATCHER, "http://alias"), true),
        (create_credential(WATCHER, WATCHER, "http://byzantine"), false),
        (redirected, false),
        (create_credential(WATCHER_WORKER, WATCHER, OWN_URL), true),
        (create_credential(OTHER_ACCOUNT, WATCHER, OWN_URL), false),
        (create_credential(UNDERFUNDED_ACCOUNT, UNDERFUNDED_ACCOUNT, OWN_URL), false),
        (create_credential(VERIFIER, VERIFIER, OWN_URL), true),
        (create_credential(RESERVED_KEY, RESERVED_KEY, OWN_URL), true),
        (Credential::new(&verifier.chain_id, &operator, operator.get_public_key(), OWN_URL), true),
    ] {
        let header = credential.format_header();
        let verified = Credential::verify_header(&verifier.chain_id, header.as_bytes());
        let actual = verified.is_some_and(|value| verifier.resolve_identity(&value).is_ok());
        assert_eq!(actual, is_accepted, "{credential:?}");
    }
    for text in ["", "00", "text"] {
        assert_eq!(Credential::verify_header(&verifier.chain_id, text.as_bytes()), None);
    }
}

#[tokio::test]
async fn an_unread_reply_loses_its_memory_and_its_connection_to_another_address() {
    const BUDGET_BYTES: usize = 32 << 20;
    let budget = MemoryBudget::new(BUDGET_BYTES);
    let send_zeros = async move |request: axum::extract::Request| {
        let mut reservation = budget.create_reservation();
        let (size_bytes, _) = decode_request(request, &mut reservation).await?;
        crate::rpc::Encoding::Binary.create_response(&vec![0u8; size_bytes], reservation).await
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new().fallback(send_zeros);
    tokio::spawn(serve_connections(listener, router, 4, NonZeroUsize::MIN));
    let start_download = async |host, size_bytes: usize| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let (mut stream, mut status_line) = (socket.connect(address).await.unwrap(), [0; 12]);
        let head = "POST / HTTP/1.1\r\nconnection: close\r\ncontent-length: 9\r\n\r\n";
        stream.write_all(format!("{head}{size_bytes:9}").as_bytes()).await.unwrap();
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 200");
        stream
    };
    let count_bytes =
        async |mut stream: TcpStream| stream.read_to_end(&mut Vec::new()).await.unwrap_or(0);
    let unread_stream = start_download(2, BUDGET_BYTES).await;
    assert!(count_bytes(start_download(3, 1 << 20).await).await > 1 << 20);
    assert!(count_bytes(unread_stream).await < BUDGET_BYTES);
}

/// A runtime that shuts down can cancel a connection's task while the listener still runs.
#[test]
fn the_listener_ends_without_a_panic_if_a_shutdown_has_cancelled_a_connection() {
    let create_runtime = || {
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
    };
    let (listener_runtime, connection_runtime) = (create_runtime(), create_runtime());
    let listener = listener_runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    let mut server = Box::pin(serve_connections(listener, Router::new(), 4, NonZeroUsize::MIN));
    let mut stream = listener_runtime.block_on(TcpStream::connect(address)).unwrap();
    connection_runtime.block_on(async {
        tokio::select! {
            () = &mut server => panic!("the listener ended before the shutdown"),
            is_served = is_served(&mut stream) => assert!(is_served),
        }
    });
    drop(connection_runtime);
    listener_runtime.block_on(async {
        let _next_stream = TcpStream::connect(address).await.unwrap();
        timeout(IDLE_TIMEOUT, server).await.unwrap();
    });
}

#[test]
fn an_owner_whose_funds_are_in_escrow_keeps_its_credential() {
    use gerdt_types::tables::{BatchNames, Batches};
    use gerdt_types::{Batch, BatchSpec, Hash};
    let owner = create_key(UNDERFUNDED_ACCOUNT).get_public_key();
    for escrow in [Amount(0), Amount(1)] {
        let spec = BatchSpec {
            name: "night".into(),
            machine_version: gerdt_vm::MACHINE_VERSION,
            job_count: 1,
            total_limit: Amount(1),
            jobs_digest: Hash([0; 32]),
            verifiers: Vec::new(),
        };
        let batch = Batch {
            owner,
            spec,
            created_height: 1,
            added_count: 0,
            settled_count: 0,
            escrow,
            total_payout: Amount(0),
            end_index: 1,
            termination: None,
            allows_late_close: false,
        };
        let rows = [
            (BatchNames::encode_key(&(owner, Hash([1; 32]))), Some(encode(&0u32))),
            (Batches::encode_key(&0), Some(encode(&batch))),
        ];
        let store = create_store();
        store.commit(1, &rows.into_iter().collect(), &Changes::new()).unwrap();
        let credential = sign_credential(UNDERFUNDED_ACCOUNT).unwrap();
        let identity = create_verifier(store.into(), false).resolve_identity(&credential);
        assert_eq!(identity.is_ok(), escrow == Amount(1));
    }
}
