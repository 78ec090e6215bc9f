use super::*;
use crate::rpc::fairness::{WorkKind, WorkQueues};
use crate::rpc::handshakes::MAX_BURST_TIME;
use crate::rpc::{EvictionScope, MemoryBudget, decode_request};
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::tables::{Accounts, Authorizations, Table};
use gerdt_types::{Account, Amount, Changes, Genesis, SecretKey, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;

// The seeds of keys.
const WATCHER: u8 = 1;
const WATCHER_WORKER: u8 = 2;
const OTHER_ACCOUNT: u8 = 3;
const UNDERFUNDED_ACCOUNT: u8 = 4;
const SYBIL_ACCOUNTS: [u8; 4] = [5, 6, 7, 8];

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn create_genesis() -> Genesis {
    crate::fixture::create_genesis(&[[1, 2]])
}

fn create_verifier() -> CredentialVerifier {
    let state = create_store().get_snapshot();
    CredentialVerifier::new(create_genesis().into(), move || state.clone())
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
    let rows = seeds.map(create_account_row).chain([(authorization, Some(Vec::new()))]).collect();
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

/// Returns whether a queued request of `kind` gets HTTP 200 after its address has exceeded the connection limit.
async fn is_served_after_connection_flood(
    kind: WorkKind,
    credential: Option<Credential>,
    flood_credentials: [Option<Credential>; 4],
) -> bool {
    let queues = Arc::new(WorkQueues::new(NonZeroUsize::MIN));
    let (thread_release, blocker) = oneshot::channel::<()>();
    let blocker_quota = SourceQuota::new(NonZeroUsize::MIN);
    let block_thread = move || Ok(blocker.blocking_recv());
    let mut busy_thread = Box::pin(queues.run_task(kind, &blocker_quota, block_thread));
    assert!(futures::poll!(&mut busy_thread).is_pending());
    let (arrival_sender, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let route_queues = queues.clone();
    let admit_challenge = async move |axum::Extension::<Arc<SourceQuota>>(quota)| {
        arrival_sender.send(()).unwrap();
        route_queues.run_task(kind, &quota, || Ok(())).await
    };
    let router = Router::new().route("/challenge", axum::routing::get(admit_challenge));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (verifier, max_count) = (Some(create_verifier().into()), flood_credentials.len());
    tokio::spawn(serve_streams(listener, None, verifier, router, max_count, NonZeroUsize::MIN));
    let mut challenge = TcpStream::connect(address).await.unwrap();
    challenge.write_all(format_request("/challenge", credential).as_bytes()).await.unwrap();
    arrivals.recv().await.unwrap();
    let mut flood = Vec::new();
    for credential in flood_credentials {
        flood.push(TcpStream::connect(address).await.unwrap());
        assert!(is_served_with_credential(flood.last_mut().unwrap(), credential).await);
    }
    drop(thread_release);
    let mut status_line = [0; 12];
    challenge.read_exact(&mut status_line).await.is_ok() && &status_line == b"HTTP/1.1 200"
}

#[tokio::test]
async fn a_request_that_waits_for_a_thread_survives_connections_from_its_address() {
    assert!(is_served_after_connection_flood(WorkKind::ClaimAdmission, None, [None; 4]).await);
}

#[tokio::test]
async fn a_queued_read_survives_connections_from_its_address() {
    let credential = create_credential(WATCHER_WORKER, WATCHER, "http://honest");
    let mut forged = create_credential(OTHER_ACCOUNT, WATCHER, "http://honest");
    forged.signer = credential.signer;
    for flood in [
        [None; 4],
        [Some(forged); 4],
        [Some(create_credential(WATCHER_WORKER, WATCHER, "http://byzantine")); 4],
        ["a", "b", "c", "d"].map(|url| Some(create_credential(OTHER_ACCOUNT, OTHER_ACCOUNT, url))),
        [10, 11, 12, 13].map(|seed| Some(create_credential(seed, seed, "http://honest"))),
    ] {
        for kind in [WorkKind::SmallProof, WorkKind::Relay] {
            assert!(
                is_served_after_connection_flood(kind, Some(credential), flood).await,
                "{flood:?}"
            );
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known issue read-flood-finalizes-lie")]
async fn a_queued_read_without_a_credential_survives_connections_from_its_address() {
    let is_served = is_served_after_connection_flood(WorkKind::SmallProof, None, [None; 4]).await;
    assert!(is_served, "known issue read-flood-finalizes-lie");
}

#[tokio::test]
#[should_panic(expected = "known issue funded-sybils-close-reads")]
async fn a_queued_read_survives_as_many_funded_accounts_as_connections() {
    let sign_credential = |seed| Some(create_credential(seed, seed, "http://honest"));
    let (credential, flood) = (sign_credential(WATCHER), SYBIL_ACCOUNTS.map(sign_credential));
    let is_served = is_served_after_connection_flood(WorkKind::SmallProof, credential, flood).await;
    assert!(is_served, "known issue funded-sybils-close-reads");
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
    let credential = create_credential(WATCHER, WATCHER, "a");
    let mut forged = create_credential(OTHER_ACCOUNT, WATCHER, "a");
    forged.signer = credential.signer;
    let (flood, mut streams) = (format_request("/flood", Some(forged)).repeat(64), Vec::new());
    for index in 0..FLOOD_CONNECTION_COUNT {
        streams.push(send_requests(&listener, get_host(index as u8), &flood).await);
    }
    let reads = format_request("/read", Some(credential)).repeat(10);
    streams.push(send_requests(&listener, 1, &reads).await);
    let (verifier, thread_count) = (Some(create_verifier().into()), NonZeroUsize::MIN);
    tokio::spawn(serve_streams(
        listener,
        None,
        verifier,
        router,
        max_connection_count,
        thread_count,
    ));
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

#[tokio::test]
async fn a_request_in_a_work_queue_needs_no_poll_permit() {
    use futures::FutureExt;
    let quota = Arc::new(SourceQuota::new(NonZeroUsize::MIN));
    let queues = WorkQueues::new(NonZeroUsize::MIN);
    let ((start_sender, start), (release, blocker)) =
        (oneshot::channel(), oneshot::channel::<()>());
    let block_thread = move || Ok((start_sender.send(()), blocker.blocking_recv()));
    let request = pin!(queues.run_task(WorkKind::SmallProof, &quota, block_thread));
    let mut connection = pin!(poll_with_permits(request, || Some(quota.clone())));
    tokio::select! {
        _ = &mut connection => panic!("the task ended before its release"),
        result = start => result.unwrap(),
    }
    let acquire_permits = || quota.acquire_poll_permits().now_or_never();
    let _all_permits = Vec::from_iter(std::iter::from_fn(acquire_permits));
    drop(release);
    assert!(timeout(IDLE_TIMEOUT, connection).await.unwrap().is_ok());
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
    let (address, verifier) = (listener.local_addr().unwrap(), Some(create_verifier().into()));
    tokio::spawn(serve_streams(listener, None, verifier, router, 1000, NonZeroUsize::MIN));
    let mut receive_uri = async || timeout(IDLE_TIMEOUT, paths.recv()).await.unwrap().unwrap();
    for _ in 0..2 * streams.len() {
        receive_uri().await;
    }
    let request = format_request("/read", Some(create_credential(WATCHER, WATCHER, "a")));
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
    let mut flood_count = 0;
    while receive_uri().await.path() != "/read" {
        flood_count += 1;
    }
    assert!(flood_count < streams.len() / 2, "{flood_count}");
}

fn create_acceptor() -> (HandshakeAcceptor, rcgen::Certificate) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let tls = crate::rpc::TlsConfig {
        certificate_file: file.path().into(),
        key_file: file.path().into(),
    };
    (tls.load_acceptor().unwrap(), identity.cert)
}

/// Returns whether a watcher's first request over TLS is served before its address's busy connections
/// have had one request each, if other handshakes have just taken `handshake_time`.
async fn is_handshake_served_early(handshake_time: Duration) -> bool {
    use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};
    // A blocking task keeps the paused clock from advancing.
    let (_release, blocker) = oneshot::channel::<()>();
    tokio::task::spawn_blocking(move || blocker.blocking_recv());
    let (acceptor, certificate) = create_acceptor();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(builder.with_root_certificates(roots).with_no_client_auth());

    let (path_sender, mut paths) = tokio::sync::mpsc::unbounded_channel();
    let router = Router::new().fallback(async move |uri: hyper::Uri| _ = path_sender.send(uri));
    crate::rpc::raise_descriptor_limit(crate::rpc::MIN_DESCRIPTOR_COUNT).unwrap();
    let listener = crate::rpc::create_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, verifier) = (listener.local_addr().unwrap(), Some(create_verifier().into()));
    let tls = Some(acceptor.clone());
    tokio::spawn(serve_streams(listener, tls, verifier, router, 8192, NonZeroUsize::MIN));
    let open_stream = async || {
        let stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let connector = tokio_rustls::TlsConnector::from(config.clone());
        connector.connect(address.ip().into(), stream).await.unwrap()
    };
    let mut streams =
        futures::future::join_all((0..FLOOD_CONNECTION_COUNT).map(|_| open_stream())).await;
    for stream in &mut streams {
        stream.write_all(format_request("/flood", None).repeat(64).as_bytes()).await.unwrap();
    }
    let mut receive_uri = async || paths.recv().await.unwrap();
    for _ in 0..2 * streams.len() {
        receive_uri().await;
    }
    let request = format_request("/read", Some(create_credential(WATCHER, WATCHER, "a")));
    acceptor.refill_exempt_time();
    acceptor.charge_exempt_time(handshake_time);
    let mut stream = open_stream().await;
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut flood_count = 0;
    while receive_uri().await.path() != "/read" {
        flood_count += 1;
    }
    flood_count < streams.len()
}

#[tokio::test(start_paused = true)]
async fn a_handshake_does_not_wait_behind_connections_without_a_credential() {
    assert!(is_handshake_served_early(MAX_BURST_TIME / 2).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue handshake-flood-delays-watcher")]
async fn a_handshake_does_not_wait_after_many_others_of_its_address() {
    let is_served_early = is_handshake_served_early(MAX_BURST_TIME).await;
    assert!(is_served_early, "known issue handshake-flood-delays-watcher");
}

#[tokio::test(start_paused = true)]
async fn an_accepted_connection_loses_its_exemption_with_the_exempt_time() {
    let acceptor = create_acceptor().0;
    let mut selector = GroupSelector { acceptor: Some(acceptor.clone()), ..create_selector() };
    assert!(selector.prepare_poll().is_none());
    acceptor.charge_exempt_time(MAX_BURST_TIME);
    assert!(selector.prepare_poll().is_some());
}

#[tokio::test(start_paused = true)]
async fn exempt_time_is_a_quarter_of_the_elapsed_time_up_to_a_burst() {
    let acceptor = create_acceptor().0;
    for (elapsed_ms, expected_ms) in [(0, 100), (40, 10), (400, 100), (10_000, 100)] {
        tokio::time::advance(Duration::from_millis(elapsed_ms)).await;
        for _ in 0..expected_ms {
            assert!(acceptor.has_exempt_time());
            acceptor.charge_exempt_time(Duration::from_millis(1));
        }
        assert!(!acceptor.has_exempt_time());
    }
}

fn create_selector() -> GroupSelector {
    GroupSelector {
        verifier: None,
        acceptor: None,
        connection: Connection::default(),
        address_quota: SourceQuota::new(NonZeroUsize::MIN).into(),
        last_verified: None,
        last_group: None,
        exempt_poll_count: 2,
    }
}

#[test]
fn exempt_polls_end_at_their_limit_or_the_first_request() {
    for (has_request, expected) in [(false, [true, true, false]), (true, [false; 3])] {
        let mut selector = create_selector();
        if has_request {
            selector.select_quota(None);
        }
        assert_eq!([(); 3].map(|()| selector.prepare_poll().is_none()), expected);
    }
}

/// Polls `request` as a connection until it is pending. Then runs both it and `other_request`, while
/// the former's group has no poll permit, and returns the latter's output.
async fn run_beside_blocked_group<T>(
    request: impl Future,
    other_request: impl Future<Output = T>,
) -> T {
    use futures::FutureExt;
    let quota = Arc::new(SourceQuota::new(NonZeroUsize::MIN));
    let (start_sender, start) = oneshot::channel();
    let request = pin!(async {
        start_sender.send(()).unwrap();
        request.await;
        std::future::pending::<Infallible>().await
    });
    let run_other_request = async {
        start.await.unwrap();
        let acquire_permits = || quota.acquire_poll_permits().now_or_never();
        let _all_permits = Vec::from_iter(std::iter::from_fn(acquire_permits));
        other_request.await
    };
    tokio::select! {
        biased;
        output = run_other_request => output,
        never = poll_with_permits(request, || Some(quota.clone())) => match never {},
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_does_not_wait_for_the_poll_permit_of_another_in_the_slot_queue() {
    use crate::rpc::connections::MAX_BUFFERING_CONNECTION_COUNT;
    let (table, mut numbers) = (ConnectionTable::default(), 0..);
    let mut add_connection = |host: u8| {
        let (source, number) = ([127, 0, 0, host].into(), numbers.next().unwrap());
        table.add_connection(source, number, CancellationToken::new(), NonZeroUsize::MIN).0
    };
    let slots = Vec::from_iter(
        (0..MAX_BUFFERING_CONNECTION_COUNT).map(|_| add_connection(2).acquire_buffer_slot()),
    );
    let (blocked_connection, start) = (add_connection(2), tokio::time::Instant::now());
    let upload = async {
        drop(slots);
        add_connection(1).wait_for_buffer_slot().await
    };
    run_beside_blocked_group(blocked_connection.wait_for_buffer_slot(), upload).await;
    assert_eq!(start.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn an_evicted_body_frees_its_memory_without_a_poll_permit() {
    let budget = MemoryBudget::new(1000);
    let [mut evicted, mut other] = [(); 2].map(|()| budget.create_reservation());
    assert!(evicted.try_resize(UNMETERED_BYTES + 1000));
    let request = async move { evicted.run_evictable_wait(std::future::pending::<()>()).await };
    let growth = other.reserve_bytes(UNMETERED_BYTES + 1, EvictionScope::LargerSourcesAndOwn);
    assert!(run_beside_blocked_group(request, growth).await);
}

#[tokio::test(start_paused = true)]
async fn a_body_leaves_the_memory_queue_without_a_poll_permit() {
    let budget = MemoryBudget::new(1000);
    let [mut evicted, mut queued, mut other] = [(); 3].map(|()| budget.create_reservation());
    assert!(evicted.try_resize(UNMETERED_BYTES + 500));
    evicted.allow_eviction(&CancellationToken::new());
    let request = queued.reserve_bytes(UNMETERED_BYTES + 1000, EvictionScope::LargerSourcesAndOwn);
    let growth = async {
        tokio::time::sleep(IDLE_TIMEOUT).await;
        other.try_resize(UNMETERED_BYTES + 500)
    };
    assert!(run_beside_blocked_group(request, growth).await);
}

#[tokio::test]
async fn an_account_that_has_moved_its_bond_loses_its_group() {
    let (store, genesis) = (Arc::new(create_store()), create_genesis());
    let block_interval = Duration::from_millis(genesis.parameters.block_interval_ms);
    let verifier_store = store.clone();
    let verifier = CredentialVerifier::new(genesis.into(), move || verifier_store.get_snapshot());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, verifier) = (listener.local_addr().unwrap(), Some(verifier.into()));
    tokio::spawn(serve_streams(listener, None, verifier, Router::new(), 6, NonZeroUsize::MIN));
    let mut streams = Vec::new();
    for seed in [WATCHER; 2].into_iter().chain(SYBIL_ACCOUNTS) {
        streams.push(TcpStream::connect(address).await.unwrap());
        let credential = Some(create_credential(seed, seed, "a"));
        assert!(is_served_with_credential(streams.last_mut().unwrap(), credential).await);
    }
    let delete_account = |seed| (Accounts::encode_key(&create_key(seed).get_public_key()), None);
    let deletions = SYBIL_ACCOUNTS.into_iter().map(delete_account).collect();
    store.commit(0, &deletions, &Changes::new()).unwrap();
    tokio::time::pause();
    tokio::time::sleep(2 * block_interval).await;
    tokio::time::resume();
    assert!(is_served(&mut TcpStream::connect(address).await.unwrap()).await);
    assert!(is_served(&mut streams[0]).await && is_served(&mut streams[1]).await);
}

#[test]
fn a_credential_needs_a_signature_an_authorized_key_and_min_bond() {
    let (verifier, mut last_verified) = (create_verifier(), None);
    let valid = create_credential(WATCHER, WATCHER, "a");
    let mut redirected = valid;
    redirected.audience = create_credential(WATCHER, WATCHER, "b").audience;
    for (credential, is_accepted) in [
        (valid, true),
        (valid, true),
        (redirected, false),
        (create_credential(WATCHER_WORKER, WATCHER, "a"), true),
        (create_credential(OTHER_ACCOUNT, WATCHER, "a"), false),
        (create_credential(UNDERFUNDED_ACCOUNT, UNDERFUNDED_ACCOUNT, "a"), false),
    ] {
        let header = credential.format_header().try_into().unwrap();
        let actual = verifier.verify_header(&header, &mut last_verified);
        assert_eq!(actual, is_accepted.then_some(credential));
    }
    for text in ["", "00", "text"] {
        assert_eq!(
            verifier.verify_header(&HeaderValue::from_static(text), &mut last_verified),
            None
        );
    }
}

#[tokio::test]
async fn a_read_whose_task_has_started_outlasts_a_newer_connection() {
    let (table, queues) = (ConnectionTable::default(), WorkQueues::new(NonZeroUsize::MIN));
    let disconnections = [(); 2].map(|()| CancellationToken::new());
    let [(connection, quota), (newer_connection, _)] = [0, 1].map(|index| {
        let disconnection = disconnections[index].clone();
        table.add_connection([127, 0, 0, 1].into(), index as u64, disconnection, NonZeroUsize::MIN)
    });
    let read = async {
        newer_connection.run_request(async {}).await;
        // The start times must differ at any clock resolution.
        tokio::time::sleep(Duration::from_millis(1)).await;
        let evict_connection = move || {
            table.evict_connection();
            Ok(())
        };
        queues.run_task(WorkKind::SmallProof, &quota, evict_connection).await
    };
    connection.run_request(read).await.unwrap();
    assert_eq!(disconnections.map(|token| token.is_cancelled()), [false, true]);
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

#[test]
fn an_ipv6_prefix_is_one_source_and_mapped_ipv4_addresses_are_not() {
    let parse_source = |text: &str| get_source(text.parse().unwrap());
    assert_eq!(parse_source("2001:db8::1"), parse_source("2001:db8::ffff:2"));
    assert_ne!(parse_source("2001:db8::1"), parse_source("2001:db8:0:1::1"));
    assert_ne!(parse_source("::ffff:192.0.2.1"), parse_source("::ffff:192.0.2.2"));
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
