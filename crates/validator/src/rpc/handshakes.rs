//! Bounds the time of the TLS handshakes that need no poll permit.
//!
//! A handshake costs far more than an accept, by a factor that depends on the certificate's key.
//! If they took all of the runtime's time, the listen backlog of every address would overflow.

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::{future::poll_fn, io, pin::pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;
use tokio_rustls::{TlsAcceptor, server::TlsStream};

/// Exempt handshakes take one part in this many of one thread's time.
const TIME_SHARE_DIVISOR: u32 = 4;
/// The time of the exempt handshakes in a burst.
pub(super) const MAX_BURST_TIME: Duration = Duration::from_millis(100);

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

#[derive(Clone)]
pub(crate) struct HandshakeAcceptor {
    acceptor: TlsAcceptor,
    /// The time from which a whole burst is available again.
    refill_time: Arc<Mutex<Instant>>,
}

impl HandshakeAcceptor {
    pub(super) fn new(acceptor: TlsAcceptor) -> Self {
        Self { acceptor, refill_time: Mutex::new(Instant::now()).into() }
    }

    pub(super) fn has_exempt_time(&self) -> bool {
        *self.refill_time.lock() < Instant::now() + TIME_SHARE_DIVISOR * MAX_BURST_TIME
    }

    pub(super) fn charge_exempt_time(&self, duration: Duration) {
        let mut refill_time = self.refill_time.lock();
        *refill_time = Instant::now().max(*refill_time) + TIME_SHARE_DIVISOR * duration;
    }

    #[cfg(test)]
    pub(super) fn refill_exempt_time(&self) {
        *self.refill_time.lock() = Instant::now();
    }

    pub(super) async fn accept_stream<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<TlsStream<S>> {
        let mut handshake = pin!(self.acceptor.accept(stream));
        poll_fn(|context| {
            let (is_exempt, start_time) = (self.has_exempt_time(), read_thread_time());
            let poll = handshake.as_mut().poll(context);
            if is_exempt {
                self.charge_exempt_time(read_thread_time() - start_time);
            }
            poll
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
    use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
    use tokio_rustls::rustls::{crypto::aws_lc_rs::default_provider, sign::CertifiedKey};

    /// Takes as long as a burst of handshakes, and then fails.
    #[derive(Debug)]
    struct SlowResolver;

    impl ResolvesServerCert for SlowResolver {
        fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
            let end_time = read_thread_time() + MAX_BURST_TIME;
            while read_thread_time() < end_time {}
            None
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_handshake_exhausts_the_exempt_time_until_it_is_refilled() {
        let server = ServerConfig::builder_with_provider(default_provider().into());
        let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let server = Arc::new(server.with_cert_resolver(Arc::new(SlowResolver)));
        let acceptor = HandshakeAcceptor::new(server.into());
        let client = ClientConfig::builder_with_provider(default_provider().into());
        let client = client.with_safe_default_protocol_versions().unwrap();
        let client = client.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(client));
        // Only the first is exempt, and so charged.
        for _ in 0..3 {
            let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
            let _ = tokio::join!(
                connector.connect("localhost".try_into().unwrap(), client_stream),
                acceptor.accept_stream(server_stream),
            );
            assert!(!acceptor.has_exempt_time());
        }
        tokio::time::sleep(TIME_SHARE_DIVISOR * MAX_BURST_TIME).await;
        assert!(acceptor.has_exempt_time());
    }
}
