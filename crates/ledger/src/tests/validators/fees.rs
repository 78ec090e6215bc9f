//! The execution fee of a result that is pending when the number of validators changes (R4, R8).

use super::{create_approval, create_set, get_operator};
use crate::tests::result_deadlines::wait_for_lease;
use crate::tests::result_runs::{GOOD_ROOT, RESULT_RETENTION_BLOCKS};
use crate::tests::support::*;

const FOUR: &[u8] = &[0, 1, 2, 3];
const FIVE: &[u8] = &[0, 1, 2, 3, 4];

/// Returns a chain of [`FOUR`] with one leased job, which [`WATCHER`] verifies, and the job's trace.
fn create_chain() -> (TestChain, Trace) {
    let mut genesis = Genesis { validators: create_set(FOUR), ..create_genesis(0) };
    genesis.parameters.epoch_length_blocks = 2;
    genesis.parameters.result_retention_blocks = RESULT_RETENTION_BLOCKS;
    genesis.balances.extend(FIVE.iter().map(|&seed| (get_operator(seed), INITIAL_BALANCE)));
    let (mut chain, truth) = TestChain::with_job(genesis, &create_result_program(300), &[WATCHER]);
    chain.add_worker(WATCHER, get_worker(0), create_registration(Role::Watcher, 1, 1));
    let trace = chain.create_trace(&truth);
    (chain, trace)
}

fn claim_as_watcher(chain: &mut TestChain, trace: &Trace, shard_count: u16) {
    let claim = create_shard_claim(JOB, trace, shard_count, GOOD_ROOT);
    chain.submit_worker_action(WATCHER, get_worker(0), claim).unwrap();
}

fn add_validator(chain: &mut TestChain) {
    chain.apply_as_operators(&FOUR[..3], create_approval(0, FIVE));
    chain.complete_handover();
    chain.end_epoch(FIVE);
}

/// Settles a job whose claims have 4 shards, and has the verifier store it in 5 after a change.
/// Returns the fee, and the earnings of the executor and the verifier.
fn store_after_change(has_executor_encoding: bool) -> (Amount, [Amount; 2]) {
    let (mut chain, trace) = create_chain();
    let claim = match has_executor_encoding {
        true => create_shard_claim(JOB, &trace, 4, GOOD_ROOT),
        false => create_claim(JOB, &trace),
    };
    chain.apply_action(EXECUTOR, claim);
    claim_as_watcher(&mut chain, &trace, 4);
    let final_height = chain.wait_for_settlement().height;
    add_validator(&mut chain);
    wait_for_lease(&mut chain, final_height);
    claim_as_watcher(&mut chain, &trace, 5);
    assert_eq!(chain.list_earnings(), [Amount::ZERO; 2]);
    chain.acknowledge_as_operators(&FIVE[..4], 1);
    assert!(chain.is_dispersed(1));
    chain.pass_checks();
    let (fee, earnings) = (chain.get_terms().execution_fee, chain.list_earnings());
    chain.advance_blocks(RESULT_RETENTION_BLOCKS + 2);
    chain.assert_no_storage_rows();
    (fee, earnings)
}

#[test]
fn an_executor_keeps_its_fee_if_the_verifier_uploads_for_another_set() {
    let (fee, earnings) = store_after_change(true);
    assert_eq!(earnings, [fee, Amount::ZERO]);
}

#[test]
fn a_verifier_keeps_its_fee_if_it_replaces_its_encoding() {
    let (fee, earnings) = store_after_change(false);
    assert_eq!(earnings, [Amount::ZERO, fee]);
}

#[test]
fn a_pending_encoding_earns_no_fee_if_no_change_explains_its_shard_count() {
    // The executor's count is that of no set, of the current one, and of one that ended long ago.
    for (executor_shard_count, idle_blocks) in [(6, 0), (5, 0), (4, 8)] {
        let (mut chain, trace) = create_chain();
        add_validator(&mut chain);
        chain.advance_blocks(idle_blocks);
        chain.apply_action(EXECUTOR, create_shard_claim(JOB, &trace, executor_shard_count, 9));
        claim_as_watcher(&mut chain, &trace, 5);
        chain.acknowledge_as_operators(&FIVE[..4], 1);
        chain.wait_for_settlement();
        assert!(chain.is_dispersed(1));
        assert_eq!(chain.list_earnings(), [Amount::ZERO; 2], "{executor_shard_count} shards");
    }
}
