//! Groups of claims (C11, T3, P10).

use super::*;

impl TestChain {
    /// Signs the lease holder's claims of `job_indexes` as one group.
    fn sign_group(&self, job_indexes: &[u32]) -> Transaction {
        let create_member = |&index| match self.sign_claim(LEASE_HOLDER, index).body.action {
            Action::Claim { job, trace, shards } => ClaimMember { job, trace, shards },
            _ => unreachable!(),
        };
        let members = job_indexes.iter().map(create_member).collect();
        sign_action(&self.genesis, LEASE_HOLDER, 0, Action::ClaimJobs { members })
    }
}

#[test]
fn a_group_takes_the_turn_of_each_member_so_no_claim_is_pending_twice() {
    let chain = TestChain::new();
    let group = chain.sign_group(&[0, 1]);
    assert_eq!(chain.admit_transaction(&group), Admission::Pending);
    for transaction in [chain.sign_claim(LEASE_HOLDER, 1), chain.sign_group(&[1, 2])] {
        assert_eq!(chain.admit_transaction(&transaction), Admission::Conflicting);
    }
    assert_eq!(chain.select_transactions(&[]).transactions, std::slice::from_ref(&group));
    chain.execute_block(vec![group]);
    assert_eq!(chain.admit_transaction(&chain.sign_group(&[1, 2])), Admission::Pending);
}

#[test]
fn a_group_stays_until_over_half_of_it_is_invalid_and_then_frees_its_turns() {
    let chain = TestChain::new();
    let group = chain.sign_group(&[0, 1, 2]);
    assert_eq!(chain.admit_transaction(&group), Admission::Pending);
    chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
    assert_eq!(chain.select_transactions(&[]).transactions, std::slice::from_ref(&group));

    let parent = chain.create_block(vec![chain.sign_claim(LEASE_HOLDER, 1)]);
    assert_eq!(chain.select_transactions(std::slice::from_ref(&parent)).transactions, []);
    chain.execute_block(parent.transactions.clone());
    assert_eq!(chain.get_transaction_counts(), [0; 4]);
    assert_eq!(chain.admit_transaction(&group), Admission::Refused(Refusal::Duplicate));
    assert_eq!(chain.admit_transaction(&chain.sign_claim(LEASE_HOLDER, 2)), Admission::Pending);
}

/// The group is the larger transaction, but needs less memory for each of its jobs.
#[test]
fn a_full_lane_evicts_by_the_memory_per_job() {
    let chain = TestChain::new();
    let (group, claim) = (chain.sign_group(&[0, 1]), chain.sign_claim(LEASE_HOLDER, 2));
    let chain = chain.set_capacity(get_encoded_length(&group) + get_encoded_length(&claim));
    assert_eq!(chain.admit_transaction(&claim), Admission::Pending);
    assert_eq!(chain.admit_transaction(&group), Admission::Pending);
    assert_eq!(chain.select_transactions(&[]).transactions, [group]);
    assert!(!chain.get_mempool().get_lane_statuses()[Lane::Claim as usize].is_synced);
}
