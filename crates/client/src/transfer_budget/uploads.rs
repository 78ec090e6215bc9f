//! Evaluates uploads. Socket buffers hide their progress, so only the time until a reply is measured.

use super::{BUDGET_SAMPLE_COUNT, SAMPLE_INTERVAL, Sample, State, TransferBudget};
use crate::ReplyError;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// A waiting upload gets its current rank at this interval.
const RANK_INTERVAL: Duration = Duration::from_secs(3);
/// An upload fails once a link of this rate would have carried it beside the others.
const MIN_LINK_BYTES_PER_S: f64 = 16384.0;
/// It also fails once it would have ended at this fraction of the rate of another upload.
const MIN_RATE_FRACTION: f64 = 0.25;

impl TransferBudget {
    /// Runs a request from `create_request`, and another after each cancellation. One fails after
    /// `period`, or later while the link may be slow. Each waits in the order of `get_rank`.
    pub async fn run_upload<T, F: Future<Output = Result<T, ReplyError>>>(
        &self,
        get_rank: impl Fn() -> Instant,
        size_bytes: usize,
        period: Duration,
        create_request: impl Fn() -> F,
    ) -> Result<T, ReplyError> {
        loop {
            let mut permit = self.request_permit(get_rank(), size_bytes);
            if timeout(RANK_INTERVAL, permit.wait_for_start()).await.is_err() {
                continue;
            }
            let (number, mut min_sent_bytes) = (permit.key.1, 0.0);
            let attempt = async {
                let (start, mut request) = (Instant::now(), std::pin::pin!(create_request()));
                loop {
                    if let Ok(result) = timeout(period, &mut request).await {
                        return result.inspect(|_| self.0.lock().record_upload(start, size_bytes));
                    }
                    min_sent_bytes += self.0.lock().compute_min_rate(number) * period.as_secs_f64();
                    if min_sent_bytes >= size_bytes as f64 {
                        return Err(ReplyError::Timeout);
                    }
                }
            };
            if let Ok(result) = permit.run_request(attempt).await {
                return result;
            }
        }
    }
}

/// Returns what a request of `size_bytes` from `start` until now has carried in [`BUDGET_SAMPLE_COUNT`] samples.
fn compute_carried_bytes(start: Instant, size_bytes: usize) -> usize {
    let duration = start.elapsed().max(Duration::from_millis(1));
    (size_bytes as f64 * SAMPLE_INTERVAL.div_duration_f64(duration)) as usize * BUDGET_SAMPLE_COUNT
}

impl State {
    /// Assumes that the running requests have equal shares of the link.
    fn record_upload(&mut self, start: Instant, size_bytes: usize) {
        let carried_bytes = compute_carried_bytes(start, size_bytes) * self.measure_load().0;
        self.budget_bytes = self.budget_bytes.max(carried_bytes);
        self.latest_success_start = self.latest_success_start.max(Some(start));
        let bytes_per_s = size_bytes as f64 / start.elapsed().as_secs_f64().max(0.001);
        for transfer in self.started.values_mut() {
            transfer.other_bytes_per_s = transfer.other_bytes_per_s.max(bytes_per_s);
        }
    }

    /// Returns the bytes per second below which the validator of upload `number` is the bottleneck.
    fn compute_min_rate(&self, number: u64) -> f64 {
        let Some(transfer) = self.started.get(&number) else { return 0.0 };
        let share = MIN_LINK_BYTES_PER_S / self.started.len() as f64;
        share.max(transfer.other_bytes_per_s * MIN_RATE_FRACTION)
    }

    pub(super) fn evaluate_uploads(&mut self) -> Sample {
        // An upload shows its rate only at its end, so each probed one doubles the pause until then.
        let probed = self.started.values().filter(|transfer| {
            !transfer.is_running() && Some(transfer.start_time) > self.latest_success_start
        });
        self.probe_count = probed.count().min(16) as u32;
        let mut slowest_number = None;
        for (&number, transfer) in self.started.iter().filter(|(_, transfer)| transfer.is_running())
        {
            let max_carried_bytes = compute_carried_bytes(transfer.start_time, transfer.size_bytes);
            if Some(transfer.start_time) <= self.latest_success_start {
                transfer.set_lagging(transfer.get_charged_bytes() > max_carried_bytes);
            } else if transfer.get_charged_bytes() > 2 * max_carried_bytes {
                slowest_number = slowest_number.or(Some(number));
            }
        }
        Sample { carried_bytes: 0, is_congested: slowest_number.is_some(), slowest_number }
    }
}
