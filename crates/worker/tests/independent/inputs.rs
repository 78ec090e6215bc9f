//! Jobs whose inputs are too large for their headers (C1).

use std::sync::atomic::AtomicBool;

use super::*;

fn create_large_spec(fixture: &Fixture, index: u32, beneficiary: &str) -> JobSpec {
    let input = vec![7; limits::MAX_SMALL_INPUT_BYTES + 1];
    JobSpec { input, ..fixture.create_spec(index, beneficiary) }
}

#[tokio::test]
async fn the_inputs_of_queued_jobs_share_requests() {
    const JOB_COUNT: u32 = 1000;
    let fixture = Fixture::start().await;
    let specs =
        (0..JOB_COUNT).map(|index| create_large_spec(&fixture, index, SELECTED_BENEFICIARY));
    fixture.apply_actions(OWNER, create_batch_actions(0, &Vec::from_iter(specs)));
    // The repetitions of a request have the same first key.
    let first_keys = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
    let keys = first_keys.clone();
    fixture.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let range = query.ranges.iter().find(|range| range.start[0] == JobSpecs::ID);
        keys.lock().extend(range.map(|range| range.start.clone()));
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == JOB_COUNT as usize).await;
    let request_count = first_keys.lock().len();
    assert!(request_count < JOB_COUNT as usize / 4, "{request_count} requests");

    let last_job = JobId { index: JOB_COUNT - 1, ..JOB };
    fixture.apply_actions(OWNER, [Action::AbortJobs { batch: 0, first_index: 0, job_count: 500 }]);
    fixture
        .apply_actions(OWNER, [Action::AbortJobs { batch: 0, first_index: 500, job_count: 499 }]);
    fixture.claim_payout(last_job, 42);
    fixture.settle_job(last_job);
    watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 1).await;
}

#[tokio::test]
async fn a_job_that_is_admitted_during_a_poll_is_read_without_its_input() {
    let fixture = Fixture::start().await;
    let specs =
        [create_large_spec(&fixture, 0, "other"), fixture.create_spec(1, SELECTED_BENEFICIARY)];
    let [large_addition, small_addition] = [0, 1].map(|first_index| Action::AddJobs {
        batch: 0,
        first_index,
        jobs: vec![specs[first_index as usize].clone()],
    });
    fixture.apply_actions(OWNER, [create_batch_actions(0, &specs).remove(0), small_addition]);
    let old_height = fixture.network.chain.lock().get_height();
    fixture.apply_actions(OWNER, [large_addition]);
    // The large job appears with the first read of specifications.
    let (is_admitted, is_input_read) = (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
    let flag = is_input_read.clone();
    fixture.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        for range in &query.ranges {
            is_admitted.fetch_or(range.start[0] == JobSpecs::ID, Ordering::Relaxed);
            flag.fetch_or(range.contains(&JobSpecs::encode_key(&JOB)), Ordering::Relaxed);
        }
        let is_new = is_admitted.load(Ordering::Relaxed);
        encode(&chain.create_reply(if is_new { chain.get_height() } else { old_height }, query))
    })));
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    assert!(!is_input_read.load(Ordering::Relaxed));
}

/// The second job settles after that release's last poll, so it is known to be missed.
#[tokio::test]
async fn a_job_that_release_0_4_0_has_confirmed_is_not_missed() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 2, SELECTED_BENEFICIARY);
    let mut watcher = fixture.start_watcher(&["night-0"]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 2).await;
    let data_dir = fixture.directory.path().join("data");
    let settle_job = |index| {
        let bytes = std::fs::read(data_dir.join(format!("traces/0-{index}"))).unwrap();
        let (job, (_, trace)) = (JobId { index, ..JOB }, decode::<(Hash, Trace)>(&bytes).unwrap());
        let trace = TraceReference::Full(trace.into());
        fixture.apply_actions(EXECUTOR, [Action::Claim { job, trace, shards: None }]);
        fixture.settle_job(job);
    };
    settle_job(0);
    watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 1).await;
    while data_dir.join("traces/0-0").exists() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    drop(watcher);
    settle_job(1);
    std::fs::remove_file(data_dir.join("traces/0-1")).unwrap();
    // At a confirmation, release 0.4.0 deletes the trace and saves no verdict.
    std::fs::remove_dir_all(data_dir.join("verdicts")).unwrap();
    for _ in 0..2 {
        let mut watcher = fixture.start_watcher(&["night-0"]).await;
        let is_settled = |coverage: &Coverage| coverage.unknown_count + coverage.missed_count == 2;
        let expected = Coverage { unknown_count: 1, missed_count: 1, ..Coverage::default() };
        assert_eq!(watcher.wait_for_coverage(is_settled).await, expected);
    }
}

#[tokio::test]
async fn an_execution_does_not_read_its_batch_again() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.start_watcher(&[]).await;
    // Discovery reads from batch 0, and then from batch 2.
    fixture.block_reads(|range| range.start == tables::Batches::encode_key(&1));
    fixture.submit_batches(0..2, 1, SELECTED_BENEFICIARY);
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 2).await;
}
