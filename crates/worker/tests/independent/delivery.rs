//! A watcher whose transactions do not reach the validators.

use super::*;

impl Fixture {
    /// Returns a watcher that has executed `job_count` jobs, before each gets a false claim.
    async fn start_storm(&self, job_count: u32) -> RunningWatcher {
        let registration = Registration::new(Role::Executor, 4096, 4096, gerdt_vm::MACHINE_VERSION);
        self.apply_actions(EXECUTOR, [Action::RegisterWorker(registration)]);
        self.submit_batches(0..1, job_count, SELECTED_BENEFICIARY);
        let mut watcher = self.start_watcher(&[]).await;
        watcher.wait_for_coverage(|coverage| coverage.checked_count == job_count as usize).await;
        self.network.set_all_faults(Fault::HoldSubmissions);
        let claims = (0..job_count).map(|index| self.create_claim(JobId { index, ..JOB }, 7));
        self.apply_actions(EXECUTOR, Vec::from_iter(claims));
        watcher.wait_for_coverage(|coverage| coverage.challenged_count == job_count as usize).await;
        watcher
    }

    fn produce_blocks_until(&self, height: Height) {
        while self.network.chain.lock().get_height() < height {
            self.network.chain.lock().produce_block();
        }
    }
}

#[tokio::test]
async fn the_submissions_in_flight_do_not_grow_with_the_lies() {
    for job_count in [1, 400] {
        let fixture = Fixture::start().await;
        let _watcher = fixture.start_storm(job_count).await;
        let count_submissions =
            || Arc::strong_count(&fixture.network.chain.lock().held_submissions) - 1;
        wait_until(|| count_submissions() > 0).await;
        for _ in 0..30 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            assert!(
                count_submissions() <= 4 * VALIDATOR_COUNT,
                "{job_count}: {}",
                count_submissions()
            );
        }
        fixture.network.set_all_faults(Fault::None);
        wait_until(|| {
            let mempool = &fixture.network.chain.lock().mempool;
            let jobs = mempool.iter().filter_map(|transaction| transaction.body.action.get_job());
            std::collections::BTreeSet::from_iter(jobs).len() == job_count as usize
        })
        .await;
        fixture.network.chain.lock().produce_block();
        assert!(
            (0..job_count).all(|index| fixture.get_job(JobId { index, ..JOB }).claim_count == 2)
        );
    }
}

#[tokio::test]
async fn a_lie_whose_claim_has_no_quorum_is_reported_and_extended_before_its_deadline() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.start_storm(1).await;
    let deadline_height = fixture.get_job(JOB).window_deadline_height.unwrap();
    fixture.produce_blocks_until(deadline_height - 5);
    let status = watcher.wait_for_status(|status| !status.uncovered_jobs.is_empty()).await;
    assert_eq!(list_uncovered_jobs(&status), [(JOB, Shortage::Time)]);

    fixture.network.set_all_faults(Fault::None);
    let is_extension = |transaction: &Transaction| {
        transaction.body.action == Action::ExtendWindow { job: JOB, deadline_height }
    };
    wait_until(|| fixture.network.chain.lock().mempool.iter().any(is_extension)).await;
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    watcher.wait_for_status(|status| status.uncovered_jobs.is_empty()).await;
}
