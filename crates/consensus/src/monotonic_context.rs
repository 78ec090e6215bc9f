//! The library's Tokio context with a clock that never steps, and name lookups on their own threads.
//!
//! The library computes every deadline and rate limit from `Clock::current`, which its Tokio
//! context reads from the wall clock.

use crate::segmented_socket::Segmented;
use crate::wrapped_context::{Interceptor, WrappedContext};
use commonware_runtime::Clock;
use commonware_runtime::{BlobVersion, Error, Network, Resolver, SinkOf, Storage, StreamOf, tokio};
use commonware_utils::SystemTimeExt;
use gerdt_dns::NameResolver;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

/// A [`Clock`] is monotonic and has an arbitrary origin. This adds the time of day, which can step
/// in either direction, so no timer may use it.
pub trait WallClock: Clock {
    fn get_unix_time_ms(&self) -> u64;
}

#[cfg(test)]
impl WallClock for commonware_runtime::deterministic::Context {
    fn get_unix_time_ms(&self) -> u64 {
        commonware_utils::SystemTimeExt::epoch_millis(&self.current())
    }
}

/// The [`crate::Runtime`] of a real process.
pub type TokioContext = WrappedContext<tokio::Context, MonotonicClock>;

/// It starts at the wall time, because a peer on 0.3.0 checks the time in a handshake.
pub struct MonotonicClock {
    start_time: SystemTime,
    start_instant: Instant,
}

pub(crate) fn create_monotonic_context(inner: tokio::Context) -> TokioContext {
    let clock = MonotonicClock { start_time: SystemTime::now(), start_instant: Instant::now() };
    WrappedContext { inner, interceptor: clock.into() }
}

impl Interceptor for MonotonicClock {
    fn to_local_time(&self, _wall_time: SystemTime) -> SystemTime {
        self.start_time + self.start_instant.elapsed()
    }
}

impl WallClock for TokioContext {
    fn get_unix_time_ms(&self) -> u64 {
        SystemTime::now().epoch_millis()
    }
}

impl Storage for TokioContext {
    type Blob = <tokio::Context as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

impl Network for TokioContext {
    type Listener = Segmented<<tokio::Context as Network>::Listener>;

    async fn bind(&self, address: SocketAddr) -> Result<Self::Listener, Error> {
        self.inner.bind(address).await.map(Segmented)
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let (sink, stream) = self.inner.dial(address).await?;
        Ok((Segmented(sink), Segmented(stream)))
    }
}

impl Resolver for TokioContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        static RESOLVER: LazyLock<NameResolver> = LazyLock::new(NameResolver::default);
        RESOLVER.resolve_host(host).await.map_err(|error| Error::ResolveFailed(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use crate::runtime::{MAX_BLOCKING_THREAD_COUNT, run_on_tokio};
    use commonware_runtime::Resolver;
    use std::time::Duration;

    /// The vote journal needs those threads, and a lookup of a dead peer's name takes up to 30 s.
    #[test]
    fn name_lookups_use_no_blocking_thread_of_the_runtime() {
        let directory = tempfile::tempdir().unwrap();
        let outcome = run_on_tokio(directory.path(), async |context| {
            let occupy_thread = |_| {
                let (sender, receiver) = std::sync::mpsc::channel::<()>();
                tokio::task::spawn_blocking(move || receiver.recv());
                sender
            };
            let _senders = Vec::from_iter((0..MAX_BLOCKING_THREAD_COUNT).map(occupy_thread));
            tokio::time::timeout(Duration::from_secs(30), context.resolve("localhost")).await
        });
        let addresses = outcome.unwrap().expect("the lookup waits for a blocking thread");
        assert!(addresses.unwrap()[0].is_loopback());
    }
}
