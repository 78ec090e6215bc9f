//! Measures how far executions differ from their declared times, so that the ledger can share this
//! worker among owners by the time that they really use.

use std::collections::BTreeMap;

use gerdt_types::{BatchNumber, limits::MAX_CORRECTED_BATCH_COUNT};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// By batch, the measured minus the declared milliseconds.
pub(crate) type Corrections = BTreeMap<BatchNumber, i64>;

/// The corrections that no registration has reported.
#[derive(Default)]
pub(crate) struct CpuMeter(Mutex<Corrections>);

fn read_thread_time_ms() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1000 + time.tv_nsec / 1_000_000
}

impl CpuMeter {
    /// Runs `work`, which executes a job of `batch` on this thread.
    pub fn measure_execution<T, E>(
        &self,
        batch: BatchNumber,
        declared_ms: u64,
        work: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let start_ms = read_thread_time_ms();
        let result = work();
        // A cancelled execution can start again, and the ledger has charged `declared_ms` only once.
        let charged_ms = if result.is_ok() { declared_ms } else { 0 };
        let excess_ms = (read_thread_time_ms() - start_ms).saturating_sub_unsigned(charged_ms);
        self.add_corrections([(batch, excess_ms)].into());
        result
    }

    /// Takes back the charge for a lease of `batch` that has ended before its execution.
    pub fn refund_lease(&self, batch: BatchNumber, declared_ms: u64) {
        self.add_corrections([(batch, 0i64.saturating_sub_unsigned(declared_ms))].into());
    }

    pub fn add_corrections(&self, corrections: Corrections) {
        let mut sums = self.0.lock();
        for (batch, excess_ms) in corrections {
            let sum_ms = sums.entry(batch).or_default();
            *sum_ms = sum_ms.saturating_add(excess_ms);
        }
    }

    /// Returns the sum of the corrections' magnitudes.
    pub fn get_total_ms(&self) -> u64 {
        self.0
            .lock()
            .values()
            .fold(0, |sum, excess_ms| sum.saturating_add(excess_ms.unsigned_abs()))
    }

    /// Removes the largest corrections, as many as one registration can report.
    pub fn take_corrections(&self) -> Corrections {
        let mut sums = self.0.lock();
        let mut entries = Vec::from_iter(std::mem::take(&mut *sums));
        entries.sort_by_key(|(_, excess_ms)| std::cmp::Reverse(excess_ms.unsigned_abs()));
        sums.extend(entries.drain(entries.len().min(MAX_CORRECTED_BATCH_COUNT)..));
        Corrections::from_iter(entries)
    }

    pub fn discard_corrections(&self) {
        self.0.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_execution_counts_its_cpu_time_and_not_its_pauses() {
        let meter = CpuMeter::default();
        let run_for_50_ms = || {
            let start_ms = read_thread_time_ms();
            std::thread::sleep(std::time::Duration::from_millis(500));
            while read_thread_time_ms() < start_ms + 50 {}
            Ok::<_, ()>(())
        };
        meter.measure_execution(0, 10, run_for_50_ms).unwrap();
        meter.measure_execution(1, 9000, || Ok::<_, ()>(())).unwrap();
        meter.measure_execution(2, 9000, || Err::<(), _>(())).unwrap_err();
        let corrections = meter.take_corrections();
        assert!((40..400).contains(&corrections[&0]), "{corrections:?}");
        assert!(corrections[&1] < -8000 && corrections[&2] >= 0, "{corrections:?}");
    }

    #[test]
    fn a_registration_takes_the_largest_corrections_and_leaves_the_others() {
        let meter = CpuMeter::default();
        let count = MAX_CORRECTED_BATCH_COUNT as u32;
        meter.add_corrections((0..=count).map(|batch| (batch, -1 - i64::from(batch))).collect());
        assert!(meter.take_corrections().into_keys().eq(1..=count));
        assert_eq!(meter.get_total_ms(), 1);
    }
}
