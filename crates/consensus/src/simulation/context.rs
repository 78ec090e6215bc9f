//! The runtime of a simulated process. Tasks, time and randomness are the library's; the `disk`
//! and `network` modules implement the rest.

use super::Process;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{Clock, Error, Handle, Metrics, Name, Resolver, Spawner, Supervisor};
use commonware_runtime::{deterministic, signal::Signal};
use rand::{TryCryptoRng, TryRng};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, SystemTime};
use std::{convert::Infallible, future::poll_fn, net::IpAddr, sync::Arc, task::Poll};

/// The [`crate::Runtime`] of a process on a [`super::Host`].
pub struct HostContext {
    pub(super) inner: deterministic::Context,
    pub(super) process: Arc<Process>,
}

impl Supervisor for HostContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { inner: self.inner.child(label), process: self.process.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl Spawner for HostContext {
    fn shared(self, _is_blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let process = self.process;
        self.inner.spawn(|inner| {
            let mut task = Box::pin(create_task(Self { inner, process: process.clone() }));
            poll_fn(move |waker| {
                if process.exit_message.get().is_some() {
                    return Poll::Pending;
                }
                // As in a release build, a panic ends its own process and no other.
                catch_unwind(AssertUnwindSafe(|| task.as_mut().poll(waker))).unwrap_or_else(
                    |panic| {
                        let text = panic.downcast_ref::<String>().map(String::as_str);
                        let text = text.or(panic.downcast_ref().copied()).unwrap_or_default();
                        let _ = process.exit_message.set(format!("panic: {text}"));
                        Poll::Pending
                    },
                )
            })
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for HostContext {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl Clock for HostContext {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(time)
    }
}

impl governor::clock::Clock for HostContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for HostContext {}

impl Resolver for HostContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Err(Error::ResolveFailed(host.into()))
    }
}

impl TryRng for HostContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for HostContext {}
