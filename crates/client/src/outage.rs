//! Which errors are outages, and a client whose calls wait for their end.
//!
//! The wait is at the request that fails, so no caller has to recognize an outage or repeat its own work.

use crate::{Client, ClientError, TransferError, WriteError};
use jiff::Timestamp;
use parking_lot::Mutex;
use std::{fmt::Display, ops::Deref, sync::Arc};
use tokio::time::{Duration, Instant, sleep};

/// The delay between two attempts doubles from the first of these to the second.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Concurrent requests fail together, and give one report in this interval.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// An error that may be an outage.
pub trait MaybeOutage: Display {
    /// Returns whether validators are only unreachable, busy or without a quorum, so that the same
    /// request may succeed later.
    fn is_outage(&self) -> bool;
}

impl MaybeOutage for ClientError {
    fn is_outage(&self) -> bool {
        use ClientError::*;
        match self {
            Unavailable { .. } | NoQuorum { .. } | Migrating => true,
            File(_) | InvalidConfig(_) | IncompatibleState(_) | OldProtocol(_) => false,
        }
    }
}

impl MaybeOutage for WriteError {
    fn is_outage(&self) -> bool {
        use crate::UnknownCause::*;
        match self {
            Self::Unsigned(error) | Self::Unknown(Read(error)) => error.is_outage(),
            Self::Expired(_) | Self::Unknown(NoRecord) => true,
            Self::Refused(_) | Self::Unknown(NotAdmitted(_) | UnconfirmedRefusal(_)) => false,
        }
    }
}

impl MaybeOutage for TransferError {
    fn is_outage(&self) -> bool {
        use TransferError::*;
        match self {
            Read(error) => error.is_outage(),
            Write(error) => error.is_outage(),
            Download(error) => !error.is_final(),
            MissingChunk { .. } | UploadStalled(_) | RepairIncomplete { .. } => true,
            NotFinal(_)
            | Aborted(_)
            | NoEncoding
            | UnknownData(_)
            | MalformedData(_)
            | Chunk(_)
            | Manifest(_)
            | UploadDeleted(_)
            | Interrupted
            | TooFewHolders { .. }
            | TooFewDistinctShards { .. } => false,
        }
    }
}

pub(crate) struct OutagePolicy {
    state: Mutex<OutageState>,
    on_outage: Box<dyn Fn(&str) + Send + Sync>,
}

struct OutageState {
    deadline: Timestamp,
    report_time: Option<Instant>,
    outage_count: u64,
}

/// A client whose calls, and those of its clones, wait through outages until a deadline or its drop.
pub struct WaitingClient {
    client: Client,
    policy: Arc<OutagePolicy>,
}

impl WaitingClient {
    /// It shares the connections and the height of `client`, which is unchanged. `on_outage` receives
    /// the reason for a wait.
    pub fn new(
        client: &Client,
        deadline: Timestamp,
        on_outage: impl Fn(&str) + Send + Sync + 'static,
    ) -> Self {
        let state = Mutex::new(OutageState { deadline, report_time: None, outage_count: 0 });
        let policy = Arc::new(OutagePolicy { state, on_outage: Box::new(on_outage) });
        let client = Client { outage_policy: Some(policy.clone()), ..client.clone() };
        Self { client, policy }
    }

    pub fn set_deadline(&self, deadline: Timestamp) {
        self.policy.state.lock().deadline = deadline;
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.policy.state.lock().deadline
    }

    /// Returns the number of failures that an outage has caused before the deadline.
    pub fn get_outage_count(&self) -> u64 {
        self.policy.state.lock().outage_count
    }
}

impl Deref for WaitingClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for WaitingClient {
    /// Ends the waits of detached tasks, on which threads may block.
    fn drop(&mut self) {
        self.set_deadline(Timestamp::MIN);
    }
}

impl Client {
    /// Returns a clone whose calls fail in an outage.
    pub(crate) fn without_outage_policy(&self) -> Self {
        Self::from_shared(self.shared.clone())
    }

    /// Returns whether `error` is an outage through which this client waits, and if so reports it.
    pub(crate) fn record_outage(&self, error: &impl MaybeOutage) -> bool {
        let Some(policy) = self.outage_policy.as_ref().filter(|_| error.is_outage()) else {
            return false;
        };
        let mut state = policy.state.lock();
        if Timestamp::now() >= state.deadline {
            return false;
        }
        state.outage_count += 1;
        if state.report_time.is_none_or(|time| time.elapsed() >= REPORT_INTERVAL) {
            state.report_time = Some(Instant::now());
            drop(state);
            (policy.on_outage)(&error.to_string());
        }
        true
    }

    /// Repeats `attempt` while it fails with an outage through which this client waits.
    pub(crate) async fn retry_during_outage<T, E: MaybeOutage, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, E> {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            match attempt().await {
                Err(error) if self.record_outage(&error) => {}
                result => return result,
            }
            sleep(delay).await;
            delay = (2 * delay).min(MAX_RETRY_DELAY);
        }
    }
}
