//! A result that is not stored by its deadline becomes a lease of its verifier (R4, R5, R8).

use super::result_runs::{BAD_ROOT, GOOD_ROOT, RESULT_RETENTION_BLOCKS, Scenario};
use super::support::{
    EXECUTOR, JOB, SUBMITTER, TestChain, WATCHER, create_claim, create_registration,
    create_shard_claim, get_worker,
};
use crate::schema::ResultDeadlines;
use gerdt_types::tables::{Batches, Encodings, ResultRuns, Table, Workers};
use gerdt_types::{Amount, Hash, Height, Lane, ReplayTarget, Role, Task};

/// Three times `base_lease_blocks`.
const PERIOD_BLOCKS: u64 = 60;

/// Returns a job that the executor, with `executor_root`, and watcher 0 have claimed.
fn start_claimed_job(executor_root: u8) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.start_watcher(0);
    scenario.claim_as_executor(executor_root);
    scenario.claim_as_watcher(0).unwrap();
    scenario
}

/// Advances until watcher 0 has a lease, and returns the blocks since `final_height`.
pub fn wait_for_lease(chain: &mut TestChain, final_height: Height) -> u64 {
    let is_lease = |task: &Task| matches!(task, Task::Execute { .. });
    while !chain.list_tasks(get_worker(0)).iter().any(is_lease) {
        assert!(chain.height < RESULT_RETENTION_BLOCKS, "the job is never leased");
        chain.advance_blocks(1);
    }
    chain.height - final_height
}

#[test]
fn a_result_that_is_stored_before_finality_needs_no_deadline_and_expires() {
    let mut scenario = start_claimed_job(GOOD_ROOT);
    let chain = &mut scenario.chain;
    let fee = chain.get_terms().execution_fee;
    assert_eq!(chain.list_tasks(EXECUTOR), [Task::Store { number: 0 }]);
    assert_eq!(chain.list_tasks(get_worker(0)), []);
    chain.acknowledge_shards(&[0, 1, 2], 1);
    chain.wait_for_settlement();
    assert_eq!(chain.list_earnings(), [fee, Amount::ZERO]);
    assert!(chain.list_rows::<ResultDeadlines>(&()).is_empty());
    let final_height = chain.wait_for_settlement().height;
    chain.assert_expires_after(final_height);
}

impl TestChain {
    fn assert_expires_after(&mut self, start_height: Height) {
        self.advance_to_height(start_height + RESULT_RETENTION_BLOCKS + 1);
        assert!(self.is_dispersed(0));
        self.advance_blocks(1);
        self.assert_no_storage_rows();
    }
}

#[test]
fn a_result_outlasts_a_wait_for_finality_that_exceeds_the_retention() {
    let mut chain = start_claimed_job(GOOD_ROOT).chain;
    chain.acknowledge_shards(&[0, 1, 2], 1);

    chain.advance_congested_blocks(2 * RESULT_RETENTION_BLOCKS + 10, &Lane::ALL);
    assert_eq!(chain.get_job().settlement, None);
    let final_height = chain.wait_for_settlement().height;
    assert_eq!(chain.list_earnings(), [chain.get_terms().execution_fee, Amount::ZERO]);
    chain.assert_expires_after(final_height);
}

#[test]
fn an_unstored_result_is_leased_at_its_deadline_and_its_fee_does_not_move() {
    let mut scenario = start_claimed_job(GOOD_ROOT);
    let fee = scenario.chain.get_terms().execution_fee;
    let final_height = scenario.chain.wait_for_settlement().height;
    assert_eq!(wait_for_lease(&mut scenario.chain, final_height), PERIOD_BLOCKS + 3);
    assert!(scenario.chain.get_row::<Encodings>(&0).is_overdue);
    assert_eq!(scenario.chain.list_earnings(), [Amount::ZERO; 2]);
    assert_eq!(scenario.chain.list_tasks(EXECUTOR), [Task::Store { number: 0 }]);
    scenario.assert_watcher_stores(0, 0);
    assert_eq!(scenario.chain.list_earnings(), [fee, Amount::ZERO]);
}

#[test]
fn the_upload_period_of_a_large_batch_starts_after_its_hold_period() {
    for (job_count, hold_blocks) in [(3200, 100), (40_000, 200)] {
        let mut scenario = Scenario::new();
        let mut batch = scenario.chain.get_row::<Batches>(&JOB.batch);
        batch.spec.job_count = job_count;
        scenario.chain.state.insert(Batches::encode_key(&JOB.batch), gerdt_types::encode(&batch));
        scenario.start_watcher(0);
        scenario.claim_as_executor(GOOD_ROOT);
        scenario.claim_as_watcher(0).unwrap();
        let chain = &mut scenario.chain;
        let hold_end_height = batch.created_height + hold_blocks;
        assert!(chain.wait_for_settlement().height < hold_end_height);
        assert_eq!(wait_for_lease(chain, hold_end_height), PERIOD_BLOCKS + 3);
    }
}

#[test]
fn a_result_that_a_replay_made_final_without_the_verifier_is_leased_at_its_deadline() {
    let mut scenario = Scenario::new();
    let fee = scenario.chain.get_terms().execution_fee;
    scenario.claim_as_executor(GOOD_ROOT);
    scenario.settle_by_replay();
    let [reward, _] = scenario.chain.list_earnings();
    scenario.start_watcher(0);
    let final_height = scenario.chain.wait_for_settlement().height;
    assert_eq!(wait_for_lease(&mut scenario.chain, final_height), PERIOD_BLOCKS + 3);
    scenario.assert_watcher_stores(0, 0);
    assert_eq!(scenario.chain.list_earnings(), [reward + fee, Amount::ZERO]);
}

#[test]
fn the_verifier_stores_a_result_that_a_liar_has_committed_to_and_withholds() {
    for (executor_root, number) in [(GOOD_ROOT, 0), (BAD_ROOT, 1)] {
        let mut scenario = Scenario::new();
        scenario.start_watcher(0);
        let mut lie = scenario.chain.create_trace(&scenario.truth);
        lie.checkpoints[0] = Hash([9; 32]);
        scenario.chain.apply_action(EXECUTOR, create_shard_claim(JOB, &lie, 4, executor_root));
        scenario.claim_as_watcher(0).unwrap();
        let chain = &mut scenario.chain;
        chain.advance_blocks(100);
        chain.certify_statement(
            &chain.create_statement(&scenario.truth, ReplayTarget::Job).unwrap(),
        );
        let (final_height, [_, reward]) =
            (chain.wait_for_settlement().height, chain.list_earnings());
        wait_for_lease(chain, final_height);
        let fee = chain.get_terms().execution_fee;
        scenario.assert_watcher_stores(0, number);
        assert_eq!(scenario.chain.list_earnings(), [Amount::ZERO, reward + fee]);
    }
}

#[test]
fn a_late_upload_ends_the_lease_that_its_deadline_started() {
    let mut scenario = start_claimed_job(GOOD_ROOT);
    let chain = &mut scenario.chain;
    let final_height = chain.wait_for_settlement().height;
    wait_for_lease(chain, final_height);
    chain.acknowledge_shards(&[0, 1, 2], 1);
    assert_eq!(chain.list_tasks(get_worker(0)), []);
    chain.advance_blocks(2 * PERIOD_BLOCKS);
    assert_eq!(chain.find_row::<ResultRuns>(&JOB), None);
    assert!(chain.list_rows::<ResultDeadlines>(&()).is_empty());
}

#[test]
fn the_deadline_doubles_while_a_watcher_claims_but_never_uploads() {
    let mut scenario = start_claimed_job(GOOD_ROOT);
    let final_height = scenario.chain.wait_for_settlement().height;
    let balance = scenario.chain.get_account(SUBMITTER).balance;
    // The later leases follow the pruning of the job.
    for period_count in [1, 2, 4, 8, 16, 32] {
        let age_blocks = wait_for_lease(&mut scenario.chain, final_height);
        assert_eq!(age_blocks, period_count * PERIOD_BLOCKS + 3);
        scenario.claim_as_watcher(0).unwrap();
    }
    scenario.assert_rows_expire();
    assert_eq!(scenario.chain.list_earnings(), [Amount::ZERO; 2]);
    assert!(scenario.chain.get_account(SUBMITTER).balance > balance, "the fee is not refunded");
}

#[test]
fn the_lease_of_a_running_watcher_doubles_until_it_can_compute_the_result() {
    const RUN_BLOCKS: u64 = 300;
    let mut scenario = start_claimed_job(GOOD_ROOT);
    let (chain, watcher) = (&mut scenario.chain, get_worker(0));
    let final_height = chain.wait_for_settlement().height;
    wait_for_lease(chain, final_height);
    while !matches!(chain.list_tasks(watcher)[..], [Task::Execute { assigned_height, .. }] if assigned_height + RUN_BLOCKS <= chain.height)
    {
        assert!(chain.height < 4 * RUN_BLOCKS, "no lease lasts for {RUN_BLOCKS} blocks");
        if chain.get_row::<Workers>(&watcher).is_suspended {
            let registration = create_registration(Role::Watcher, 1, 1);
            chain.submit_worker_action(WATCHER, watcher, registration).unwrap();
        }
        chain.advance_blocks(1);
    }
    scenario.assert_watcher_stores(0, 0);
}

#[test]
fn the_lease_of_a_dead_watcher_passes_to_another() {
    let mut scenario = start_claimed_job(GOOD_ROOT);
    let final_height = scenario.chain.wait_for_settlement().height;
    wait_for_lease(&mut scenario.chain, final_height);
    scenario.chain.advance_blocks(25);
    scenario.start_watcher(1);
    scenario.assert_watcher_stores(1, 0);
}

#[test]
fn a_verifier_without_a_commitment_replaces_a_stored_bad_encoding() {
    let mut scenario = Scenario::new();
    scenario.start_watcher(0);
    scenario.claim_as_executor(BAD_ROOT);
    let chain = &mut scenario.chain;
    chain.acknowledge_shards(&[0, 1, 2], 1);
    let claim = create_claim(JOB, &chain.create_trace(&scenario.truth));
    chain.submit_worker_action(WATCHER, get_worker(0), claim).unwrap();
    let final_height = chain.wait_for_settlement().height;
    wait_for_lease(chain, final_height);
    scenario.assert_watcher_stores(0, 1);
}

#[test]
fn a_withheld_encoding_that_differs_from_the_stored_one_earns_no_fee_and_starts_no_lease() {
    let mut scenario = start_claimed_job(BAD_ROOT);
    let chain = &mut scenario.chain;
    assert_eq!(chain.list_tasks(get_worker(0)), [Task::Store { number: 1 }]);
    chain.acknowledge_shards(&[0, 1, 2], 0b10);
    chain.wait_for_settlement();
    chain.advance_blocks(PERIOD_BLOCKS + 3);
    assert!(chain.get_row::<Encodings>(&0).is_overdue);
    assert_eq!(chain.find_row::<ResultRuns>(&JOB), None);
    scenario.assert_rows_expire();
    assert_eq!(scenario.chain.list_earnings()[0], Amount::ZERO);
}

#[test]
fn repeated_commitments_leave_a_verifier_one_encoding_and_one_task() {
    let mut scenario = start_claimed_job(GOOD_ROOT);
    let final_height = scenario.chain.wait_for_settlement().height;
    for root_byte in 2..5 {
        let chain = &mut scenario.chain;
        wait_for_lease(chain, final_height);
        let claim = create_shard_claim(JOB, &chain.create_trace(&scenario.truth), 4, root_byte);
        chain.submit_worker_action(WATCHER, get_worker(0), claim).unwrap();
    }
    assert_eq!(scenario.chain.list_rows::<Encodings>(&()).len(), 2);
    assert_eq!(scenario.chain.list_tasks(get_worker(0)), [Task::Store { number: 3 }]);
    scenario.assert_rows_expire();
}
