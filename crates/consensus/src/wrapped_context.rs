//! A runtime context that delegates to another, except where an [`Interceptor`] intervenes.

use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    Clock, Error, Handle, Metrics, Name, Spawner, Supervisor, signal::Signal,
};
use rand::{TryCryptoRng, TryRng};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// Alters the clock or the tasks of a [`WrappedContext`] and of all contexts derived from it.
pub trait Interceptor: Send + Sync + 'static {
    /// Returns the interceptor of the child context `label`.
    fn select_for_child(self: Arc<Self>, _label: &str) -> Arc<Self> {
        self
    }

    fn to_local_time(&self, inner_time: SystemTime) -> SystemTime {
        inner_time
    }

    fn to_inner_duration(&self, local_duration: Duration) -> Duration {
        local_duration
    }

    /// Completes if the local clock jumps to or past `local_time`.
    fn wait_for_jump(self: Arc<Self>, _local_time: SystemTime) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    fn wrap_task<F: Future + Send>(
        self: Arc<Self>,
        task: F,
    ) -> impl Future<Output = F::Output> + Send {
        task
    }
}

pub struct WrappedContext<E, I> {
    pub(crate) inner: E,
    pub(crate) interceptor: Arc<I>,
}

impl<E: Supervisor, I: Interceptor> Supervisor for WrappedContext<E, I> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            interceptor: self.interceptor.clone().select_for_child(label),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Spawner, I: Interceptor> Spawner for WrappedContext<E, I> {
    fn shared(self, is_blocking: bool) -> Self {
        Self { inner: self.inner.shared(is_blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let interceptor = self.interceptor;
        self.inner
            .spawn(|inner| interceptor.clone().wrap_task(create_task(Self { inner, interceptor })))
    }

    fn stop(
        self,
        value: i32,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<(), Error>> {
        self.inner.stop(value, timeout)
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics, I: Interceptor> Metrics for WrappedContext<E, I> {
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

impl<E: Clock, I: Interceptor> Clock for WrappedContext<E, I> {
    fn current(&self) -> SystemTime {
        self.interceptor.to_local_time(self.inner.current())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, I> {
        self.inner.sleep(self.interceptor.to_inner_duration(duration))
    }

    fn sleep_until(
        &self,
        time: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, I> {
        let duration = time.duration_since(self.current()).unwrap_or_default();
        // An expired deadline is ready at once. A new zero-length timer might not be, and a loop
        // that creates one for each message would then never time out under load.
        let timer = (!duration.is_zero()).then(|| self.sleep(duration));
        let interceptor = self.interceptor.clone();
        async move {
            if let Some(timer) = timer {
                commonware_macros::select! {
                    _ = timer => {},
                    _ = interceptor.wait_for_jump(time) => {},
                }
            }
        }
    }
}

impl<E: Clock, I: Interceptor> governor::clock::Clock for WrappedContext<E, I> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock, I: Interceptor> governor::clock::ReasonablyRealtime for WrappedContext<E, I> {}

impl<E: TryRng, I> TryRng for WrappedContext<E, I> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: TryCryptoRng, I> TryCryptoRng for WrappedContext<E, I> {}
