//! Groups of claims (C11). The model checker and the random adversary compare them with single claims.

use super::support::*;
use crate::BlockExecutor;

const JOB_COUNT: usize = limits::MAX_CLAIM_MEMBER_COUNT;

/// [`EXECUTOR`] leases every job but the last, and [`WATCHER`] verifies them without a balance.
fn create_chain() -> TestChain {
    let (mut chain, elf) = (TestChain::new(create_genesis(1)), create_program(10));
    let jobs = (0..=JOB_COUNT).map(|index| create_job_spec(index, hash_program(&elf), 1000));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&Vec::from_iter(jobs), &[WATCHER]);
    let slot_count = JOB_COUNT as u32;
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, slot_count, slot_count));
    chain.apply_action(WATCHER, create_registration(Role::Watcher, slot_count, slot_count));
    chain.empty_account(WATCHER);
    chain.advance_blocks(1);
    chain
}

fn create_job_claim(index: usize, payout: u64) -> Action {
    create_claim(get_job_id(index), &create_synthetic_trace(100, 64, payout))
}

fn create_claims(indexes: impl IntoIterator<Item = usize>, payout: u64) -> Action {
    create_group(&Vec::from_iter(indexes.into_iter().map(|index| create_job_claim(index, payout))))
}

fn list_claim_counts(chain: &TestChain, job_count: usize) -> Vec<u32> {
    (0..job_count).map(|index| chain.get_row::<Jobs>(&get_job_id(index)).claim_count).collect()
}

#[test]
fn two_free_transactions_verify_the_largest_group_of_jobs() {
    let mut chain = create_chain();
    for account in [EXECUTOR, WATCHER] {
        let fees_paid = chain.get_account(account).fees_paid;
        let classification = chain.apply_action(account, create_claims(0..JOB_COUNT, 5));
        assert_eq!(
            (classification.lane, classification.reserved_funds),
            (Lane::Claim, Amount::ZERO)
        );
        assert_eq!(chain.get_account(account).fees_paid, fees_paid);
        chain.assert_refused(account, create_claims(0..JOB_COUNT, 5), Refusal::Duplicate);
    }
    chain.advance_blocks(20);
    let settlements =
        chain.list_rows::<Jobs>(&()).into_iter().filter_map(|(_, job)| job.settlement);
    assert_eq!(settlements.filter(|settlement| settlement.is_verified).count(), JOB_COUNT);
}

#[test]
fn refused_members_affect_no_other() {
    let mut chain = create_chain();
    chain.apply_action(EXECUTOR, create_job_claim(0, 5));
    chain.apply_action(SUBMITTER, Action::AbortJobs { batch: 0, first_index: 2, job_count: 1 });
    let invalid_claim = create_claim(get_job_id(3), &create_synthetic_trace(100, 1, 5));
    let claims = [0, 1, 2, 4, JOB_COUNT, JOB_COUNT + 1].map(|index| create_job_claim(index, 5));
    chain.apply_action(EXECUTOR, create_group(claims.iter().chain([&invalid_claim])));
    assert_eq!(list_claim_counts(&chain, 6), [1, 1, 0, 0, 1, 0]);
}

#[test]
fn a_verifier_disagrees_in_a_group_but_a_bonded_claim_needs_its_own_transaction() {
    let mut chain = create_chain();
    chain.apply_action(EXECUTOR, create_claims(0..2, 7));
    for payout in [5, 7] {
        let refusal = Refusal::UngroupableClaim(JOB);
        chain.assert_refused(get_sybil(0), create_claims(0..2, payout), refusal);
    }
    chain.apply_action(WATCHER, create_group(&[create_job_claim(0, 5), create_job_claim(1, 7)]));
    let statuses = [0, 1].map(|index| chain.get_row::<Jobs>(&get_job_id(index)).status);
    assert_eq!(statuses, [JobStatus::Disputed, JobStatus::Claimed]);
}

#[test]
fn an_empty_oversized_or_unordered_group_is_refused() {
    let mut chain = create_chain();
    for count in [0, JOB_COUNT + 1] {
        let refusal =
            create_range_refusal("the number of members", count as u64, 1, JOB_COUNT as u64);
        chain.assert_refused(EXECUTOR, create_claims(0..count, 5), refusal);
    }
    let members = create_claims(0..2, 5).get_members().to_vec();
    for indexes in [[1, 0], [0, 0]] {
        let group =
            Action::ClaimJobs { members: indexes.map(|index| members[index].clone()).into() };
        let refusal = create_range_refusal("the number of members out of order", 1, 0, 0);
        chain.assert_refused(EXECUTOR, group, refusal);
    }
}

#[test]
fn a_mempool_holds_a_group_only_while_half_of_its_bytes_are_valid() {
    let mut chain = create_chain();
    let group = chain.create_transaction(EXECUTOR, EXECUTOR, create_claims(0..4, 5));
    for (index, expected) in
        [Ok(vec![1, 2, 3]), Ok(vec![2, 3]), Err(Refusal::Duplicate)].into_iter().enumerate()
    {
        chain.apply_action(EXECUTOR, create_job_claim(index, 5));
        let executor = BlockExecutor::new(&chain.genesis, &chain.state, chain.height).unwrap();
        let keys = executor.check_members(&group).unwrap();
        assert_eq!(keys.map(|keys| Vec::from_iter(keys.iter().map(|key| key.0.index))), expected);
    }
    chain.submit_transaction(&group).unwrap();
    assert_eq!(list_claim_counts(&chain, 5), [1, 1, 1, 1, 0]);
}

/// Each job has its own length, so no two share a timer's row. The chain compares every estimate.
#[test]
fn the_estimate_of_a_group_covers_members_with_distinct_deadlines_and_results() {
    let (mut chain, elf) = (TestChain::new(create_genesis(0)), create_program(10));
    let jobs =
        (0..16).map(|index| create_job_spec(index, hash_program(&elf), 1000 + 2000 * index as u64));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&Vec::from_iter(jobs), &[WATCHER]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 16, 16));
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 16, 16));
    chain.advance_blocks(8);
    let mut trace = create_synthetic_trace(100, 64, 5);
    trace.terminal_state.result_bytes = 100;
    for (account, root_byte) in [(EXECUTOR, 0), (WATCHER, 1)] {
        let claims =
            (0..16).map(|index| create_shard_claim(get_job_id(index), &trace, 4, root_byte));
        let group =
            chain.create_transaction(account, account, create_group(&Vec::from_iter(claims)));
        println!(
            "{} of {} µs",
            chain.meter_transaction(&group).2,
            chain.estimate_cost_us(&group, Lane::Claim)
        );
        chain.submit_transaction(&group).unwrap();
    }
    assert_eq!(list_claim_counts(&chain, 16), [2; 16]);
}

#[test]
fn a_settlement_deletes_the_trace_unless_its_job_was_challenged() {
    let mut chain = create_chain();
    chain.apply_action(EXECUTOR, create_claims(0..2, 5));
    chain.apply_action(WATCHER, create_claims(0..2, 5));
    chain.apply_action(get_sybil(0), create_job_claim(0, 7));
    let trace = create_synthetic_trace(100, 64, 5);
    while !chain.list_replay_targets().contains(&ReplayTarget::Job) {
        chain.advance_blocks(1);
    }
    let (trace_digest, terminal_state) = (trace.compute_digest(), trace.terminal_state.into());
    chain.certify_statement(&ReplayStatement::Job { job: JOB, trace_digest, terminal_state });
    assert_eq!(chain.get_row::<Batches>(&0).settled_count, 2);
    let keys = chain.list_rows::<Traces>(&()).into_iter().map(|((id, _), _)| id);
    assert_eq!(Vec::from_iter(keys), [JOB; 2]);
}
