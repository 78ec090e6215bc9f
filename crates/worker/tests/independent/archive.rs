//! A watcher reports archived jobs as before, and needs no page to challenge a live one.

use super::*;

#[tokio::test]
async fn an_archived_job_keeps_its_verdict_and_a_withheld_page_hides_no_lie() {
    let mut genesis = create_genesis();
    (genesis.parameters.retention_blocks, genesis.parameters.result_retention_blocks) = (70, 70);
    let fixture = Fixture::start_with_genesis(genesis).await;
    let (chain, batch_ids) = (&fixture.network.chain, ["night-0", "night-1"]);
    let mut watcher = fixture.start_watcher(&batch_ids).await;
    fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
    fixture.claim_payout(JOB, 42);
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    drop(watcher);
    let is_sealed = || chain.lock().get_state().get_row::<JobSpecs>(&JOB).unwrap().is_none();
    while !is_sealed() {
        chain.lock().produce_block();
    }

    let pages = std::mem::take(&mut chain.lock().archive_pages);
    let lie = JobId { batch: 1, index: 0 };
    fixture.submit_batches(1..2, 1, SELECTED_BENEFICIARY);
    fixture.claim_payout(lie, 43);
    let deadline_height = fixture.get_job(lie).window_deadline_height.unwrap();
    while chain.lock().get_height() + 2 < deadline_height {
        chain.lock().produce_block();
    }
    let mut watcher = fixture.start_watcher(&batch_ids).await;
    fixture.include_next(|action| matches!(action, Action::Claim { job, .. } if *job == lie)).await;
    assert_eq!(fixture.get_job(lie).claim_count, 2);

    chain.lock().archive_pages.extend(pages);
    let coverage = watcher.wait_for_coverage(|coverage| coverage.confirmed_count == 1).await;
    assert_eq!(coverage.missed_count, 0);
}
