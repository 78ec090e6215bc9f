//! Dials to addresses that do not answer.
//!
//! The library refuses a peer's connection while it dials that peer, and repeats a dial that has
//! timed out at once. So such an address is paused, and the peer can connect in that time.

use crate::wrapped_context::{Interceptor, WrappedContext};
use commonware_macros::select;
use commonware_p2p::Ingress;
use commonware_runtime::{Clock, Error, Network, Resolver, SinkOf, StreamOf};
use futures::future::select_ok;
use parking_lot::Mutex;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};
use std::{collections::BTreeMap, pin::pin};

pub(super) const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A dial without a TCP connection after this time starts a pause. The rest of [`DIAL_TIMEOUT`]
/// lets the [`crate::peer_set::PeerSet`] apply it.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(3500);
/// Counts from the dial's timeout, and includes a whole dialing cycle of the peer.
const PAUSE_DURATION: Duration = Duration::from_secs(5);
/// The delay after which the other addresses of a name are dialed too (RFC 8305).
const FALLBACK_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum DialTarget {
    Address(SocketAddr),
    /// The port is absent if the lookup of the name is what does not answer.
    Name(String, Option<u16>),
}

/// The end of the pause of each target.
#[derive(Debug, Default)]
pub(crate) struct DialPauses(Mutex<BTreeMap<DialTarget, SystemTime>>);

impl DialPauses {
    pub fn remove_expired_pauses(&self, now: SystemTime) {
        self.0.lock().retain(|_, end_time| *end_time > now);
    }

    pub fn is_paused(&self, ingress: Ingress) -> bool {
        let pauses = self.0.lock();
        match ingress {
            Ingress::Socket(address) => pauses.contains_key(&DialTarget::Address(address)),
            Ingress::Dns { host, port } => [None, Some(port)]
                .into_iter()
                .any(|port| pauses.contains_key(&DialTarget::Name(host.to_string(), port))),
        }
    }
}

/// The state of one dial. The library creates a child context for each.
#[derive(Default)]
pub(crate) struct DialAttempt {
    pauses: Arc<DialPauses>,
    start_time: OnceLock<SystemTime>,
    resolved_name: OnceLock<(String, Vec<IpAddr>)>,
}

impl DialAttempt {
    pub fn new(pauses: Arc<DialPauses>) -> Self {
        Self { pauses, ..Self::default() }
    }
}

impl Interceptor for DialAttempt {
    fn select_for_child(self: Arc<Self>, _label: &str) -> Arc<Self> {
        Self::new(self.pauses.clone()).into()
    }
}

impl<E: Clock> WrappedContext<E, DialAttempt> {
    /// Awaits `operation`, and pauses `target` if the dial exceeds [`SILENCE_TIMEOUT`] meanwhile.
    async fn pause_if_silent<F: Future>(&self, target: DialTarget, operation: F) -> F::Output {
        let start_time = *self.interceptor.start_time.get_or_init(|| self.inner.current());
        let mut operation = pin!(operation);
        select! {
            output = &mut operation => return output,
            _ = self.inner.sleep_until(start_time + SILENCE_TIMEOUT) => {},
        }
        self.interceptor.pauses.0.lock().insert(target, start_time + DIAL_TIMEOUT + PAUSE_DURATION);
        operation.await
    }
}

impl<E: Clock + Resolver> Resolver for WrappedContext<E, DialAttempt> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let target = DialTarget::Name(host.into(), None);
        let addresses = self.pause_if_silent(target, self.inner.resolve(host)).await?;
        let _ = self.interceptor.resolved_name.set((host.into(), addresses.clone()));
        Ok(addresses)
    }
}

impl<E: Clock + Network> Network for WrappedContext<E, DialAttempt> {
    type Listener = E::Listener;

    async fn bind(&self, address: SocketAddr) -> Result<E::Listener, Error> {
        self.inner.bind(address).await
    }

    /// For a name, `address` is the library's random choice among its addresses.
    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<E>, StreamOf<E>), Error> {
        let (target, ips) = match self.interceptor.resolved_name.get().cloned() {
            Some((host, ips)) => (DialTarget::Name(host, Some(address.port())), ips),
            None => (DialTarget::Address(address), vec![address.ip()]),
        };
        let dial_ip = |ip| {
            Box::pin(async move {
                if ip == address.ip() {
                    return self.inner.dial(address).await;
                }
                self.inner.sleep(FALLBACK_DELAY).await;
                self.inner.dial(SocketAddr::new(ip, address.port())).await
            })
        };
        let first_connection = select_ok(ips.into_iter().map(dial_ip));
        Ok(self.pause_if_silent(target, first_connection).await?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::run_simulation;

    #[test]
    fn a_silent_address_of_a_name_falls_back_to_another() {
        run_simulation(0, |simulation| async move {
            let addresses = [1, 2].map(|index| SocketAddr::from(([127, 0, 0, index], 1)));
            let mut hosts = [(); 3].map(|()| simulation.create_host());
            for (host, address) in hosts.iter_mut().zip(addresses) {
                host.start_process(move |context| async move {
                    let _listener = context.bind(address).await;
                    std::future::pending().await
                });
            }
            hosts[0].drop_inbound_connections();
            simulation.sleep(FALLBACK_DELAY).await;
            hosts[2].start_process(move |inner| async move {
                let resolved_name = ("name".to_owned(), addresses.map(|value| value.ip()).to_vec());
                let attempt =
                    DialAttempt { resolved_name: resolved_name.into(), ..Default::default() };
                let context = WrappedContext { inner, interceptor: Arc::new(attempt) };
                context.dial(addresses[0]).await.map_or("failed", |_| "connected").into()
            });
            simulation.sleep(2 * FALLBACK_DELAY).await;
            assert_eq!(hosts[2].get_exit_message(), Some("connected"));
        });
    }
}
