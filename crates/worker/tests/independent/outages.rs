//! What a restarted watcher reports about batches that are already settled.

use super::*;

impl Fixture {
    /// Submits `batch` and runs a watcher until it has saved the trace of its job, and therefore
    /// everything that it queued before.
    async fn watch_new_batch(&self, batch: BatchNumber) -> RunningWatcher {
        let mut watcher = self.start_watcher(&[]).await;
        self.check_new_batch(&mut watcher, batch).await;
        watcher
    }

    async fn check_new_batch(&self, watcher: &mut RunningWatcher, batch: BatchNumber) {
        let old_count = watcher.wait_for_coverage(|_| true).await.checked_count;
        self.submit_batches(batch..batch + 1, 1, SELECTED_BENEFICIARY);
        watcher.wait_for_coverage(|coverage| coverage.checked_count > old_count).await;
    }

    fn settle_new_batch(&self, batch: BatchNumber) {
        self.submit_batches(batch..batch + 1, 1, SELECTED_BENEFICIARY);
        self.claim_payout(JobId { batch, index: 0 }, 42);
        self.settle_job(JobId { batch, index: 0 });
    }
}

#[tokio::test]
async fn a_batch_that_settles_within_an_outage_is_missed_once() {
    let fixture = Fixture::start().await;
    let count_missed_jobs = async |batch| {
        fixture.watch_new_batch(batch).await.wait_for_coverage(|_| true).await.missed_count
    };
    fixture.settle_new_batch(0);
    assert_eq!(count_missed_jobs(1).await, 0);
    fixture.settle_new_batch(2);
    assert_eq!(count_missed_jobs(3).await, 1);
    assert_eq!(count_missed_jobs(4).await, 0);
}

#[tokio::test]
async fn a_contradicted_batch_is_reported_until_its_verdicts_are_deleted() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.watch_new_batch(0).await;
    fixture.claim_payout(JOB, 7);
    fixture.settle_job(JOB);
    watcher.wait_for_coverage(|coverage| coverage.contradicted_count == 1).await;
    fixture.check_new_batch(&mut watcher, 1).await;
    drop(watcher);
    let coverage = fixture.watch_new_batch(2).await.wait_for_coverage(|_| true).await;
    assert_eq!(coverage.contradicted_count, 1);

    std::fs::remove_dir_all(fixture.directory.path().join("data/verdicts")).unwrap();
    let coverage = fixture.start_watcher(&[]).await.wait_for_coverage(|_| true).await;
    assert_eq!((coverage.contradicted_count, coverage.missed_count), (0, 0));
}

#[tokio::test]
async fn a_watcher_reports_that_no_validator_replies() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.watch_new_batch(0).await;
    fixture.network.set_all_faults(Fault::Unavailable);
    watcher.wait_for_status(|status| status.is_disconnected).await;
    fixture.network.set_all_faults(Fault::None);
    watcher.wait_for_status(|status| !status.is_disconnected).await;
}
