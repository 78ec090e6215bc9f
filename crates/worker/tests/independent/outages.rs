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

#[tokio::test]
async fn a_stale_state_protects_jobs_only_while_a_quorum_replies() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.watch_new_batch(0).await;
    let client = fixture.network.create_client();
    // No block follows, so the state becomes stale.
    fixture.network.chain.lock().faults[1..].fill(Fault::Unavailable);
    while run_with_timeout(client.validate_connection()).await.is_ok() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    watcher.wait_for_status(|status| status.is_disconnected).await;
    fixture.network.chain.lock().faults[1] = Fault::None;
    assert!(client.validate_connection().await.is_err());
    fixture.network.chain.lock().faults[2] = Fault::None;
    watcher.wait_for_status(|status| !status.is_disconnected).await;
}

#[tokio::test]
async fn an_overdue_poll_is_reported_although_it_then_succeeds() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.watch_new_batch(0).await;
    // The timestamps stay recent, and half of a window lasts 0.6 s.
    fixture.network.chain.lock().is_stopped = false;
    fixture.network.set_all_faults(Fault::Delay(Duration::from_millis(400)));
    watcher.wait_for_status(|status| status.is_disconnected).await;
}

#[tokio::test]
async fn a_job_that_settles_uncovered_is_counted_after_a_restart() {
    let mut genesis = create_genesis();
    genesis.balances.insert(create_signer(WATCHER).get_account(), Amount(1));
    let fixture = Fixture::start_with_genesis(genesis).await;
    fixture.submit_batches(0..1, 3, SELECTED_BENEFICIARY);
    let settle_job = |index| {
        fixture.claim_payout(JobId { index, ..JOB }, 42);
        fixture.settle_job(JobId { index, ..JOB });
    };
    let mut watcher = fixture.start_watcher(&["night-0"]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 3).await;
    settle_job(0);
    watcher.wait_for_status(|status| status.settled_uncovered_count == 1).await;
    drop(watcher);

    // The second job settles between two processes, and the third after a deposit.
    settle_job(1);
    let mut watcher = fixture.start_watcher(&["night-0"]).await;
    assert_eq!(watcher.wait_for_status(|_| true).await.settled_uncovered_count, 2);
    let (recipient, amount) = (create_signer(WATCHER).get_account(), Amount::from_units(10_000));
    fixture.apply_actions(OWNER, [Action::Transfer { recipient, amount }]);
    watcher.wait_for_status(|status| status.uncovered_jobs.is_empty()).await;
    settle_job(2);
    watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 3).await;
    drop(watcher);
    let status = fixture.start_watcher(&["night-0"]).await.wait_for_status(|_| true).await;
    assert_eq!((status.coverage.confirmed_count, status.settled_uncovered_count), (3, 2));
}
