//! A watcher over TLS beside 100 busy anonymous connections of its address, and other handshakes.
//! The runtime has one thread, so the counts do not depend on its speed.

use super::*;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};
use tokio_rustls::{TlsConnector, client::TlsStream};

const CONCURRENT_HANDSHAKE_COUNT: usize = 500;

fn create_acceptor() -> (TlsAcceptor, rcgen::Certificate) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let tls = crate::rpc::TlsConfig {
        certificate_file: file.path().into(),
        key_file: file.path().into(),
    };
    (tls.load_acceptor().unwrap(), identity.cert)
}

struct Server {
    address: std::net::SocketAddr,
    connector: TlsConnector,
    paths: tokio::sync::mpsc::UnboundedReceiver<hyper::Uri>,
    busy_streams: Vec<TlsStream<TcpStream>>,
    /// A blocking task keeps the paused clock from advancing.
    _clock_guard: oneshot::Sender<()>,
}

async fn open_stream(
    connector: TlsConnector,
    address: std::net::SocketAddr,
    host: u8,
) -> TlsStream<TcpStream> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    let stream = socket.connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    connector.connect(address.ip().into(), stream).await.unwrap()
}

impl Server {
    async fn start() -> Self {
        let (_clock_guard, blocker) = oneshot::channel::<()>();
        tokio::task::spawn_blocking(move || blocker.blocking_recv());
        let ((acceptor, certificate), mut roots) = (create_acceptor(), RootCertStore::empty());
        roots.add(certificate.der().clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        let config = builder.with_root_certificates(roots).with_no_client_auth();
        let connector = TlsConnector::from(Arc::new(config));

        let (path_sender, paths) = tokio::sync::mpsc::unbounded_channel();
        let router = Router::new().fallback(async move |uri: hyper::Uri| _ = path_sender.send(uri));
        crate::rpc::raise_descriptor_limit(crate::rpc::MIN_DESCRIPTOR_COUNT).unwrap();
        let listener = crate::rpc::create_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_streams(listener, Some(acceptor), create_pool(8192), router));
        let streams =
            (0..FLOOD_CONNECTION_COUNT).map(|_| open_stream(connector.clone(), address, 1));
        let busy_streams = futures::future::join_all(streams).await;
        Self { address, connector, paths, busy_streams, _clock_guard }
    }

    fn open_stream(&self, host: u8) -> impl Future<Output = TlsStream<TcpStream>> + use<> {
        open_stream(self.connector.clone(), self.address, host)
    }

    /// Keeps `handshake_count` handshakes of 127.0.0.`host` in progress, and the connections busy.
    async fn start_flood(&mut self, host: u8, handshake_count: usize) -> JoinSet<()> {
        for stream in &mut self.busy_streams {
            stream.write_all(format_request("/flood", None).repeat(256).as_bytes()).await.unwrap();
        }
        for _ in 0..2 * FLOOD_CONNECTION_COUNT {
            self.paths.recv().await;
        }
        let (mut tasks, (sender, mut ends)) =
            (JoinSet::new(), tokio::sync::mpsc::unbounded_channel());
        for _ in 0..handshake_count {
            let (connector, address, sender) =
                (self.connector.clone(), self.address, sender.clone());
            tasks.spawn(async move {
                loop {
                    open_stream(connector.clone(), address, host).await;
                    _ = sender.send(());
                }
            });
        }
        for _ in 0..handshake_count {
            ends.recv().await;
        }
        while self.paths.try_recv().is_ok() {}
        tasks
    }

    /// Returns how many requests of the busy connections are served before the watcher's on `stream`.
    async fn count_earlier_requests(
        &mut self,
        stream: impl Future<Output = TlsStream<TcpStream>>,
    ) -> (usize, TlsStream<TcpStream>) {
        let (request, mut stream) =
            (format_request("/read", sign_credential(WATCHER)), stream.await);
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut flood_count = 0;
        while self.paths.recv().await.unwrap().path() != "/read" {
            flood_count += 1;
        }
        (flood_count, stream)
    }

    /// The same for a new connection from 127.0.0.1, during a flood of 127.0.0.`flood_host`.
    async fn count_requests_before_handshake(
        mut self,
        flood_host: u8,
        handshake_count: usize,
    ) -> usize {
        let _flood = self.start_flood(flood_host, handshake_count).await;
        self.count_earlier_requests(self.open_stream(1)).await.0
    }
}

#[tokio::test(start_paused = true)]
async fn a_handshake_does_not_wait_behind_connections_without_a_credential() {
    let count = Server::start().await.count_requests_before_handshake(1, 0).await;
    assert!(count < FLOOD_CONNECTION_COUNT, "{count}");
}

#[tokio::test(start_paused = true)]
async fn a_handshake_does_not_wait_after_many_others_of_its_address() {
    let server = Server::start().await;
    for _ in 0..1000 {
        server.open_stream(1).await;
    }
    let count = server.count_requests_before_handshake(1, 0).await;
    assert!(count < FLOOD_CONNECTION_COUNT, "{count}");
}

#[tokio::test(start_paused = true)]
async fn a_handshake_does_not_wait_behind_concurrent_ones_of_another_address() {
    let server = Server::start().await;
    let count = server.count_requests_before_handshake(2, CONCURRENT_HANDSHAKE_COUNT).await;
    assert!(count < FLOOD_CONNECTION_COUNT, "{count}");
}

/// Nothing distinguishes the watcher's handshake from the others, so it can only wait in order.
#[tokio::test(start_paused = true)]
async fn a_handshake_waits_a_few_turns_for_each_concurrent_one_of_its_address() {
    let server = Server::start().await;
    let count = server.count_requests_before_handshake(1, CONCURRENT_HANDSHAKE_COUNT).await;
    // It reads three times, and each other client has up to three connections with a read pending.
    assert!(count < FLOOD_CONNECTION_COUNT + 9 * CONCURRENT_HANDSHAKE_COUNT, "{count}");
}

#[tokio::test(start_paused = true)]
async fn an_established_connection_does_not_wait_behind_concurrent_handshakes_of_its_address() {
    let mut server = Server::start().await;
    let (_, stream) = server.count_earlier_requests(server.open_stream(1)).await;
    let _flood = server.start_flood(1, CONCURRENT_HANDSHAKE_COUNT).await;
    let (count, _) = server.count_earlier_requests(async { stream }).await;
    assert!(count < FLOOD_CONNECTION_COUNT, "{count}");
}
