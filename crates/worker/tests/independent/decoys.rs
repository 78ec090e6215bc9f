//! An owner's other jobs must not stop the defence of a selected one.

use std::sync::atomic::AtomicBool;

use super::*;

const DECOY: JobId = JobId { index: 1, ..JOB };

/// Submits [`JOB`] and [`DECOY`], each with a large input. No download of `blocked_job`'s input ends.
fn submit_large_inputs(fixture: &Fixture, decoy_beneficiary: &str, blocked_job: JobId) {
    fixture.block_reads(move |range| range.contains(&JobSpecs::encode_key(&blocked_job)));
    let specs = [(0, SELECTED_BENEFICIARY), (1, decoy_beneficiary)].map(|(index, beneficiary)| {
        JobSpec { input: vec![7; 16 << 10], ..fixture.create_spec(index, beneficiary) }
    });
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs));
}

#[tokio::test]
async fn the_large_input_of_a_claimed_job_does_not_delay_another_challenge() {
    for decoy_beneficiary in ["other", SELECTED_BENEFICIARY] {
        let fixture = Fixture::start().await;
        let _watcher = fixture.start_watcher(&[]).await;
        submit_large_inputs(&fixture, decoy_beneficiary, DECOY);
        fixture.claim_payout(DECOY, 42);
        fixture.claim_payout(JOB, 7);
        fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
        assert_eq!(fixture.get_job(JOB).status, JobStatus::Disputed);
    }
}

#[tokio::test]
async fn a_window_is_extended_until_the_input_arrives_and_a_right_claim_is_then_confirmed() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.start_watcher(&[]).await;
    submit_large_inputs(&fixture, "other", JOB);
    fixture.claim_payout(JOB, 42);
    fixture.include_extension().await;
    fixture.network.set_all_faults(Fault::None);
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    fixture.settle_job(JOB);
    watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 1).await;
}

#[tokio::test]
async fn a_posted_bond_is_not_reserved_again() {
    let mut genesis = create_genesis();
    let Parameters { min_bond, limit_to_bond_ratio, .. } = genesis.parameters;
    genesis.balances.insert(create_signer(WATCHER).get_account(), Amount(21 * min_bond.0));
    let fixture = Fixture::start_with_genesis(genesis).await;
    let limit = Amount(9 * min_bond.0 * limit_to_bond_ratio);
    let spec = JobSpec { limit, ..fixture.create_spec(1, SELECTED_BENEFICIARY) };
    let (program, upload) = create_upload(build_elf(&exit_program(0), &[]));
    fixture.apply_actions(OWNER, [upload]);
    fixture.block_reads(move |range| range.contains(&Programs::encode_key(&program)));
    let slow_spec = JobSpec { program, ..fixture.create_spec(0, SELECTED_BENEFICIARY) };
    fixture.apply_actions(OWNER, create_batch_actions(0, &[slow_spec, spec]));
    let _watcher = fixture.start_watcher(&[]).await;
    fixture.claim_payout(DECOY, 7);
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    fixture.claim_payout(JOB, 7);
    // The first extension can precede the poll that shows the challenge.
    for _ in 0..3 {
        fixture.include_extension().await;
    }
}

#[tokio::test]
async fn the_pages_of_a_huge_selection_omit_no_job() {
    const JOB_COUNT: u32 = 9000;
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, JOB_COUNT, SELECTED_BENEFICIARY);
    let mut watcher = fixture.start_watcher(&[]).await;
    // The timeout detects a hang, so it must not bound the time of all executions.
    for count in (0..JOB_COUNT as usize).step_by(1000) {
        watcher.wait_for_coverage(|coverage| coverage.checked_count >= count).await;
    }
    watcher.wait_for_coverage(|coverage| coverage.checked_count == JOB_COUNT as usize).await;
    // An aborted job has no window, so only its page shows its end.
    let job_count = limits::MAX_ABORTED_JOB_COUNT;
    for first_index in (0..JOB_COUNT).step_by(job_count as usize) {
        let job_count = job_count.min(JOB_COUNT - first_index);
        fixture.apply_actions(OWNER, [Action::AbortJobs { batch: 0, first_index, job_count }]);
    }
    watcher.wait_for_coverage(|coverage| *coverage == Coverage::default()).await;
}

#[tokio::test]
async fn batches_that_are_created_during_the_first_scan_are_found() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..3, 1, SELECTED_BENEFICIARY);
    let old_height = fixture.network.chain.lock().get_height();
    fixture.submit_batches(3..40, 1, SELECTED_BENEFICIARY);
    // The first page of names ends after two rows, and the later batches arrive before the second.
    let is_first_page_sent = AtomicBool::new(false);
    fixture.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let mut query = query.clone();
        let is_old = !is_first_page_sent.load(Ordering::Relaxed);
        if is_old && query.ranges.iter().any(|range| range.start[0] == tables::BatchNames::ID) {
            query.max_rows = 2;
            is_first_page_sent.store(true, Ordering::Relaxed);
        }
        encode(&chain.create_reply(if is_old { old_height } else { chain.get_height() }, &query))
    })));
    let coverage = fixture.start_watcher(&[]).await.wait_for_coverage(|_| true).await;
    assert_eq!(coverage.backlog_count + coverage.checked_count, 40);
}
