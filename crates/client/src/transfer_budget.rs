//! The budget that a client's bulk transfers in one direction share. `journal/transfer-budget.md` explains its rules.
//!
//! A slow request shows either a full link or a slow validator. Only a comparison with the client's
//! other requests tells which, so this module alone decides when a request is added or cancelled.

mod downloads;
mod uploads;

use crate::progress::ByteCounter;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The budget is the goodput of this many samples. Requests are cancelled once they exceed twice that.
const BUDGET_SAMPLE_COUNT: usize = 6;
const INITIAL_BUDGET_BYTES: usize = 4 << 20;
/// These may run whatever the budget is.
const MIN_REQUEST_COUNT: usize = 2;
/// A request is slow below 64 KiB/s.
const MIN_SAMPLE_BYTES: usize = 32 << 10;
/// No request counts for more, because a link on which none is slow has capacity for a poll.
const MAX_CHARGED_BYTES: usize = 2 * MIN_SAMPLE_BYTES * BUDGET_SAMPLE_COUNT;
const PROBE_DURATION: Duration = Duration::from_secs(1);
/// The pause between the probes of downloads doubles up to this many times, while none finds a faster validator.
const MAX_BACKOFF_COUNT: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Download,
    Upload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransferStatus {
    Waiting,
    Running,
    /// The validator is the bottleneck, or a probe tests that. The request continues outside the budget.
    Lagging,
    Cancelled,
}

/// The budget has shrunk and cancelled a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the request exceeds the client's transfer budget")]
pub(crate) struct BudgetExceeded;

struct Transfer {
    size_bytes: usize,
    status: watch::Sender<TransferStatus>,
    start_time: Instant,
    counter: ByteCounter,
    /// Before the current sample.
    received_bytes: usize,
    /// When a later download last received much more in a sample.
    overtake_time: Option<Instant>,
    /// The highest rate of the uploads that have succeeded since its start.
    other_bytes_per_s: f64,
}

/// What a sample shows about the link.
struct Sample {
    /// What the link carries in [`BUDGET_SAMPLE_COUNT`] samples.
    carried_bytes: usize,
    /// Whether the running requests exceed twice that.
    is_congested: bool,
    /// The slowest of the slow requests that do not lag.
    slowest_number: Option<u64>,
}

struct State {
    direction: Direction,
    budget_bytes: usize,
    /// The size and status of each waiting request, by its priority and number.
    waiting: BTreeMap<(Instant, u64), (usize, watch::Sender<TransferStatus>, ByteCounter)>,
    started: BTreeMap<u64, Transfer>,
    next_number: u64,
    sample_time: Instant,
    /// The start of each request that has ended in the current sample, and its bytes in that sample.
    ended: Vec<(Instant, usize)>,
    ended_bytes: usize,
    /// The latest start of an upload that has succeeded.
    latest_success_start: Option<Instant>,
    /// The number of the latest probed request, and the end of that probe.
    probe: (u64, Instant),
    probe_count: u32,
}

#[derive(Clone)]
pub(crate) struct TransferBudget(Arc<Mutex<State>>);

/// One request's entry in a budget, until it is dropped.
pub(crate) struct TransferPermit {
    budget: TransferBudget,
    key: (Instant, u64),
    status: watch::Receiver<TransferStatus>,
    counter: ByteCounter,
}

impl TransferBudget {
    pub fn new(direction: Direction) -> Self {
        Self(Arc::new(Mutex::new(State {
            direction,
            budget_bytes: INITIAL_BUDGET_BYTES,
            waiting: BTreeMap::new(),
            started: BTreeMap::new(),
            next_number: 1,
            sample_time: Instant::now(),
            ended: Vec::new(),
            ended_bytes: 0,
            latest_success_start: None,
            probe: (0, Instant::now()),
            probe_count: 0,
        })))
    }

    async fn run_samples(&self) -> Infallible {
        loop {
            let end_time = self.0.lock().update_sample();
            sleep_until(end_time).await;
        }
    }

    /// Queues a request for at most `size_bytes`. Those with the earliest `operation_start` run first.
    pub fn request_permit(&self, operation_start: Instant, size_bytes: usize) -> TransferPermit {
        let (sender, status) = watch::channel(TransferStatus::Waiting);
        let (mut state, counter) = (self.0.lock(), ByteCounter::default());
        if state.started.is_empty() && state.sample_time.elapsed() > SAMPLE_INTERVAL {
            state.start_sample();
        }
        let key = (operation_start, state.next_number);
        state.next_number += 1;
        state.waiting.insert(key, (size_bytes, sender, counter.clone()));
        state.start_requests();
        TransferPermit { budget: self.clone(), key, status, counter }
    }

    /// Runs a request from `create_request`, whose replies have at most `size_bytes`, and another after each cancellation.
    pub async fn run_download<F: Future>(
        &self,
        size_bytes: usize,
        create_request: impl Fn() -> F,
    ) -> F::Output {
        let start = Instant::now();
        loop {
            let permit = self.request_permit(start, size_bytes);
            if let Ok(output) = permit.run_request(create_request()).await {
                return output;
            }
        }
    }
}

impl TransferPermit {
    pub fn watch_status(&self) -> watch::Receiver<TransferStatus> {
        self.status.clone()
    }

    pub async fn wait_for_start(&mut self) {
        // The holders of the budget may be futures that nothing polls until this request has ended.
        tokio::select! {
            biased;
            _ = self.status.wait_for(|status| *status != TransferStatus::Waiting) => {}
            never = self.budget.run_samples() => match never {},
        }
    }

    /// Runs `request` once the budget allows it, and measures its replies.
    pub async fn run_request<T>(
        mut self,
        request: impl Future<Output = T>,
    ) -> Result<T, BudgetExceeded> {
        self.wait_for_start().await;
        tokio::select! {
            biased;
            output = self.counter.count_bytes(request) => Ok(output),
            _ = self.status.wait_for(|status| *status == TransferStatus::Cancelled) => Err(BudgetExceeded),
            never = self.budget.run_samples() => match never {},
        }
    }
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        state.waiting.remove(&self.key);
        if let Some(transfer) = state.started.remove(&self.key.1) {
            let byte_count = transfer.counter.take_count();
            state.ended.push((transfer.start_time, byte_count));
            state.ended_bytes += byte_count;
            if state.sample_time.elapsed() <= SAMPLE_INTERVAL {
                state.budget_bytes =
                    state.budget_bytes.max(state.ended_bytes * BUDGET_SAMPLE_COUNT);
            }
        }
        state.start_requests();
    }
}

impl Transfer {
    fn is_running(&self) -> bool {
        *self.status.borrow() == TransferStatus::Running
    }

    fn set_lagging(&self, is_lagging: bool) {
        let status = if is_lagging { TransferStatus::Lagging } else { TransferStatus::Running };
        self.status.send_if_modified(|old_status| std::mem::replace(old_status, status) != status);
    }

    fn get_charged_bytes(&self) -> usize {
        self.size_bytes.saturating_sub(self.received_bytes).min(MAX_CHARGED_BYTES)
    }
}

impl State {
    /// Returns the number and the charged bytes of the requests that count against the budget.
    fn measure_load(&self) -> (usize, usize) {
        let transfers = self.started.values().filter(|transfer| transfer.is_running());
        transfers.fold((0, 0), |(count, bytes), transfer| {
            (count + 1, bytes + transfer.get_charged_bytes())
        })
    }

    fn start_requests(&mut self) {
        let (mut count, mut load_bytes) = self.measure_load();
        while let Some(entry) = self.waiting.first_entry() {
            (count, load_bytes) = (count + 1, load_bytes + entry.get().0.min(MAX_CHARGED_BYTES));
            if count > MIN_REQUEST_COUNT && load_bytes > self.budget_bytes {
                return;
            }
            let ((_, number), (size_bytes, status, counter)) = entry.remove_entry();
            status.send_replace(TransferStatus::Running);
            let start_time = Instant::now();
            self.started.insert(
                number,
                Transfer {
                    size_bytes,
                    status,
                    start_time,
                    counter,
                    received_bytes: 0,
                    overtake_time: None,
                    other_bytes_per_s: 0.0,
                },
            );
        }
    }

    fn start_sample(&mut self) {
        (self.sample_time, self.ended, self.ended_bytes) = (Instant::now(), Vec::new(), 0);
    }

    /// Evaluates the current sample if it is complete, and returns the end of the one that then runs.
    fn update_sample(&mut self) -> Instant {
        if self.sample_time.elapsed() >= SAMPLE_INTERVAL {
            let sample = match self.direction {
                Direction::Download => self.evaluate_downloads(),
                Direction::Upload => self.evaluate_uploads(),
            };
            self.budget_bytes = match sample.is_congested {
                true => sample.carried_bytes,
                false => self.budget_bytes.max(sample.carried_bytes),
            };
            if sample.is_congested && self.measure_load().0 > MIN_REQUEST_COUNT {
                self.cancel_excess_requests();
            } else {
                self.schedule_probe(sample.slowest_number);
            }
            self.start_requests();
            self.start_sample();
        }
        self.sample_time + SAMPLE_INTERVAL
    }

    /// Slow validators that hold the whole budget resemble a slow link. So one more request may run at times.
    fn schedule_probe(&mut self, slowest_number: Option<u64>) {
        let (now, pause) = (Instant::now(), PROBE_DURATION * ((1 << self.probe_count) - 1));
        if let Some(number) = slowest_number.filter(|_| now >= self.probe.1 + pause) {
            self.started[&number].set_lagging(true);
            self.probe = (number, now + PROBE_DURATION);
            self.probe_count = MAX_BACKOFF_COUNT.min(self.probe_count + 1);
        }
    }

    /// Keeps the requests that have received most. Pausing the others would not empty their socket buffers.
    fn cancel_excess_requests(&mut self) {
        let mut transfers = Vec::from_iter(std::mem::take(&mut self.started));
        transfers.sort_by_key(|(_, transfer)| std::cmp::Reverse(transfer.received_bytes));
        let mut load_bytes = 0;
        for (number, transfer) in transfers {
            let new_load_bytes = load_bytes + transfer.get_charged_bytes();
            let fits =
                self.started.len() < MIN_REQUEST_COUNT || new_load_bytes <= self.budget_bytes;
            if fits && transfer.is_running() {
                load_bytes = new_load_bytes;
                self.started.insert(number, transfer);
            } else {
                transfer.status.send_replace(TransferStatus::Cancelled);
            }
        }
    }
}

#[cfg(test)]
mod operation_tests;
#[cfg(test)]
mod tests;
