use super::*;
use crate::rpc::fairness::{WorkKind, WorkQueues};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;

async fn is_served(stream: &mut TcpStream) -> bool {
    let _ = stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await;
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
async fn is_served_after_connection_flood(kind: WorkKind) -> bool {
    const MAX_CONNECTION_COUNT: usize = 4;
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
    tokio::spawn(serve_connections(listener, router, MAX_CONNECTION_COUNT, NonZeroUsize::MIN));
    let mut challenge = TcpStream::connect(address).await.unwrap();
    challenge.write_all(b"GET /challenge HTTP/1.1\r\n\r\n").await.unwrap();
    arrivals.recv().await.unwrap();
    let mut flood = Vec::new();
    for _ in 0..MAX_CONNECTION_COUNT {
        flood.push(TcpStream::connect(address).await.unwrap());
        assert!(is_served(flood.last_mut().unwrap()).await);
    }
    drop(thread_release);
    let mut status_line = [0; 12];
    challenge.read_exact(&mut status_line).await.is_ok() && &status_line == b"HTTP/1.1 200"
}

#[tokio::test]
async fn a_request_that_waits_for_a_thread_survives_connections_from_its_address() {
    assert!(is_served_after_connection_flood(WorkKind::ClaimAdmission).await);
}

#[tokio::test]
#[should_panic(expected = "known issue read-flood-finalizes-lie")]
async fn a_queued_read_survives_connections_from_its_address() {
    let is_served = is_served_after_connection_flood(WorkKind::SmallProof).await;
    assert!(is_served, "known issue read-flood-finalizes-lie");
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
    use crate::rpc::{MemoryBudget, decode_request};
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
