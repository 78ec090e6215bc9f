//! Name lookups that occupy no thread of a runtime.
//!
//! `getaddrinfo` cannot be cancelled, and takes up to 30 s if the name servers do not answer. On a
//! runtime's blocking threads, the repeated lookups of a few dead peers would starve its disk access
//! and delay its shutdown.

use parking_lot::Mutex;
use std::net::{IpAddr, ToSocketAddrs};
use std::{collections::BTreeMap, io, sync::Arc, thread, time::Duration};
use tokio::{sync::watch, time::timeout};

/// How long a name with known addresses waits for newer ones.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

/// What is known about one name.
#[derive(Default)]
struct Record {
    is_pending: bool,
    /// The addresses from the latest successful lookup.
    addresses: Option<Vec<IpAddr>>,
    /// The error of the latest failed lookup.
    error_message: String,
}

/// Uses the system's resolver, with at most one thread per name. Clones share their lookups.
#[derive(Clone)]
pub struct NameResolver {
    lookup_function: Arc<LookupFunction>,
    records: Arc<Mutex<BTreeMap<String, watch::Sender<Record>>>>,
}

impl Default for NameResolver {
    fn default() -> Self {
        Self::new(|host| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect()))
    }
}

impl NameResolver {
    fn new(function: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Self {
        Self { lookup_function: Arc::new(function), records: Arc::default() }
    }

    /// Returns the addresses of `host`. If the lookup fails or is slow, they are the last known ones.
    pub async fn resolve_host(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let mut receiver = self.start_lookup(host);
        let has_addresses = receiver.borrow().addresses.is_some();
        let max_delay = if has_addresses { REFRESH_TIMEOUT } else { Duration::MAX };
        _ = timeout(max_delay, receiver.wait_for(|record| !record.is_pending)).await;
        let record = receiver.borrow();
        record.addresses.clone().ok_or_else(|| io::Error::other(record.error_message.clone()))
    }

    /// Starts a lookup of `host`, unless one is pending.
    fn start_lookup(&self, host: &str) -> watch::Receiver<Record> {
        let sender = self.records.lock().entry(host.to_owned()).or_default().clone();
        if sender.send_if_modified(|record| !std::mem::replace(&mut record.is_pending, true)) {
            let (function, host) = (self.lookup_function.clone(), host.to_owned());
            let thread_sender = sender.clone();
            let run_lookup = move || finish_lookup(&thread_sender, function(&host));
            if let Err(error) = thread::Builder::new().name("dns".into()).spawn(run_lookup) {
                finish_lookup(&sender, Err(error));
            }
        }
        sender.subscribe()
    }
}

fn finish_lookup(sender: &watch::Sender<Record>, outcome: io::Result<Vec<IpAddr>>) {
    sender.send_modify(|record| {
        record.is_pending = false;
        match outcome {
            Ok(addresses) => record.addresses = Some(addresses),
            Err(error) => record.error_message = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    /// Each lookup of the name `slow` waits for an outcome from the returned sender.
    fn create_resolver() -> (NameResolver, mpsc::Sender<io::Result<Vec<IpAddr>>>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let resolver = NameResolver::new(move |host| match host {
            "slow" => receiver.lock().recv().map_err(io::Error::other)?,
            _ => Ok(vec![ADDRESS]),
        });
        (resolver, sender)
    }

    #[tokio::test]
    async fn a_silent_name_occupies_one_thread_and_delays_no_other_name() {
        let (resolver, _sender) = create_resolver();
        for _ in 0..100 {
            timeout(Duration::ZERO, resolver.resolve_host("slow")).await.unwrap_err();
        }
        // Each thread holds one reference.
        assert_eq!(Arc::strong_count(&resolver.lookup_function), 2);
        assert_eq!(resolver.resolve_host("fast").await.unwrap(), [ADDRESS]);
    }

    #[tokio::test]
    async fn the_last_known_addresses_replace_a_failed_or_slow_lookup() {
        let (resolver, sender) = create_resolver();
        let create_failure = || Err(io::Error::other("no answer"));
        sender.send(create_failure()).unwrap();
        assert_eq!(resolver.resolve_host("slow").await.unwrap_err().to_string(), "no answer");
        for outcome in [Some(Ok(vec![ADDRESS])), Some(create_failure()), None] {
            outcome.into_iter().for_each(|outcome| sender.send(outcome).unwrap());
            assert_eq!(resolver.resolve_host("slow").await.unwrap(), [ADDRESS]);
        }
        let new_addresses = vec![ADDRESS, ADDRESS];
        sender.send(Ok(new_addresses.clone())).unwrap();
        while resolver.resolve_host("slow").await.unwrap() != new_addresses {}
    }
}
