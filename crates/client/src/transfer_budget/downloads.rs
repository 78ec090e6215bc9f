//! Evaluates downloads, whose bytes are counted as they arrive.

use super::{
    BUDGET_SAMPLE_COUNT, MIN_REQUEST_COUNT, MIN_SAMPLE_BYTES, SAMPLE_INTERVAL, Sample, State,
};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// A request is also slow if its reply would take more samples.
const MAX_REPLY_SAMPLE_COUNT: usize = 30;
/// A younger request may still be connecting.
const MIN_LAG_AGE: Duration = Duration::from_secs(1);
/// A slow request lags if a later one receives this many times as much.
const LAG_FACTOR: usize = 4;
/// It lags for this long afterwards, because the fast requests have then ended.
const LAG_DURATION: Duration = Duration::from_secs(3);

impl State {
    pub(super) fn evaluate_downloads(&mut self) -> Sample {
        // Only a reply that was arriving before the sample has had time for its whole rate.
        let has_reply = self
            .started
            .values()
            .any(|transfer| transfer.is_running() && transfer.received_bytes > 0);
        let mut byte_counts = BTreeMap::new();
        for (&number, transfer) in &mut self.started {
            let byte_count = transfer.counter.take_count();
            transfer.received_bytes += byte_count;
            byte_counts.insert(number, byte_count);
        }
        let total_bytes = self.ended_bytes + byte_counts.values().sum::<usize>();
        let scale = SAMPLE_INTERVAL.div_duration_f64(self.sample_time.elapsed());
        let carried_bytes = (total_bytes as f64 * scale) as usize * BUDGET_SAMPLE_COUNT;
        let slowest_number = self.mark_lagging_downloads(&byte_counts, total_bytes == 0);
        let (count, load_bytes) = self.measure_load();
        let is_congested = has_reply && count > MIN_REQUEST_COUNT && load_bytes > 2 * carried_bytes;
        Sample { carried_bytes, is_congested, slowest_number }
    }

    /// `byte_counts` has the sample of each started request. Returns [`Sample::slowest_number`].
    fn mark_lagging_downloads(
        &mut self,
        byte_counts: &BTreeMap<u64, usize>,
        is_link_idle: bool,
    ) -> Option<u64> {
        // A queue on the link can delay a request behind earlier ones, but not behind later ones. So each
        // start time gets the largest count of the requests that have started since.
        let mut maxima = std::mem::take(&mut self.ended);
        maxima.extend(
            self.started
                .iter()
                .map(|(number, transfer)| (transfer.start_time, byte_counts[number])),
        );
        maxima.sort_unstable();
        for index in (1..maxima.len()).rev() {
            maxima[index - 1].1 = maxima[index - 1].1.max(maxima[index].1);
        }
        let mut slow_requests = Vec::new();
        for (&number, transfer) in &mut self.started {
            let byte_count = byte_counts[&number];
            let is_slow = transfer.start_time.elapsed() >= MIN_LAG_AGE
                && byte_count < MIN_SAMPLE_BYTES.max(transfer.size_bytes / MAX_REPLY_SAMPLE_COUNT);
            let (_, max_count) = maxima[maxima.partition_point(|row| row.0 < transfer.start_time)];
            if byte_count * LAG_FACTOR < max_count {
                transfer.overtake_time = Some(Instant::now());
            }
            let is_overtaken =
                is_slow && transfer.overtake_time.is_some_and(|time| time.elapsed() < LAG_DURATION);
            let is_silent = is_slow && byte_count == 0 && (is_link_idle || !transfer.is_running());
            let is_probed = number == self.probe.0 && Instant::now() < self.probe.1;
            if is_overtaken && number == self.probe.0 {
                self.probe_count = 0;
            }
            transfer.set_lagging(is_overtaken || is_silent || is_probed);
            slow_requests
                .extend((is_slow && transfer.is_running()).then_some((byte_count, number)));
        }
        slow_requests.into_iter().min().map(|(_, number)| number)
    }
}
