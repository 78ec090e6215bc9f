//! Reserved space and `drained` bits (T2, T3, P4).

use super::*;
use gerdt_types::limits::{LANE_RESERVED_BYTES, MAX_BLOCK_BYTES};

fn sum_bytes<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> usize {
    transactions.into_iter().map(get_encoded_length).sum()
}

/// Admits more than a block of claims on `job_index`.
fn admit_sybil_claims(chain: &TestChain, job_index: u32) {
    for account_index in 10..ACCOUNT_COUNT {
        assert_eq!(
            chain.admit_transaction(&chain.sign_claim(account_index, job_index)),
            Admission::Pending
        );
    }
}

#[test]
fn full_dispute_and_general_lanes_delay_no_claim_or_first_challenge() {
    let chain = TestChain::new();
    let claims = [(LEASE_HOLDER, 0), (2, 0), (LEASE_HOLDER, 1)];
    chain.execute_block(
        claims.map(|(account_index, job_index)| chain.sign_claim(account_index, job_index)).into(),
    );
    admit_sybil_claims(&chain, 0);
    let transfers = (0..8000).map(|salt| sign_transfer(&chain.genesis, 3, salt, Amount(1)));
    chain.get_mempool().admit_transactions(transfers.collect(), Origin::Peer).unwrap();
    let newest = [
        chain.sign_claim(LEASE_HOLDER, 2),
        chain.sign_claim(2, 1),
        sign_transfer(&chain.genesis, 4, 0, Amount(1)),
    ];
    chain.get_mempool().admit_transactions(newest.to_vec(), Origin::Peer).unwrap();

    let Selection { transactions, drained } = chain.select_transactions(&[]);
    assert_eq!(drained, [true, true, false, false]);
    assert!(newest.iter().all(|transaction| transactions.contains(transaction)));
    assert!((MAX_BLOCK_BYTES - 200..=MAX_BLOCK_BYTES).contains(&sum_bytes(&transactions)));
    for job in [None, Some(get_job(0))] {
        let lane =
            transactions.iter().filter(|transaction| transaction.body.action.get_job() == job);
        assert!(sum_bytes(lane) > LANE_RESERVED_BYTES - 200);
    }
}

#[test]
fn lanes_and_validity_follow_the_unexecuted_ancestors() {
    let chain = TestChain::new();
    chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
    admit_sybil_claims(&chain, 0);
    let first = chain.select_transactions(&[]);
    assert_eq!(first.drained, [true, false, true, true]);

    // After one challenge the others are `dispute` traffic. The second claim takes account 11's turn.
    let parent = chain.create_block(vec![chain.sign_claim(10, 0), chain.sign_trace(11, 0, 99)]);
    let second = chain.select_transactions(std::slice::from_ref(&parent));
    assert_eq!(second.drained, [true, true, false, true]);
    assert_eq!(second.transactions[0], chain.sign_claim(12, 0));

    // If the parent is orphaned, nothing is lost.
    assert_eq!(chain.select_transactions(&[]).transactions, first.transactions);

    chain.execute_block(parent.transactions.clone());
    assert_eq!(chain.get_transaction_counts(), [0, 0, u64::from(ACCOUNT_COUNT) - 12, 0]);
    assert_eq!(chain.select_transactions(&[]).transactions, second.transactions);
}

#[test]
fn transactions_that_an_ancestor_invalidates_clear_no_bit() {
    let chain = TestChain::new();
    chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
    admit_sybil_claims(&chain, 0);
    let amount = INITIAL_BALANCE - Amount::from_units(1);
    let withdrawals =
        (10..ACCOUNT_COUNT).map(|index| sign_transfer(&chain.genesis, index, 0, amount));
    let selection = chain.select_transactions(&[chain.create_block(withdrawals.collect())]);
    assert_eq!((selection.transactions.len(), selection.drained), (0, [true; 4]));
}

#[test]
fn a_block_is_applied_once_and_its_sibling_separately() {
    let chain = TestChain::new();
    let [first, repeated, sibling] = [0, 0, 1].map(|job_index| {
        let block = chain.create_block(vec![chain.sign_claim(LEASE_HOLDER, job_index)]);
        let state = chain.writer.executed_state.borrow();
        chain.writer.applier.apply_block(&state, &block).unwrap().commit
    });
    assert!(Arc::ptr_eq(first.get_changes(), repeated.get_changes()));
    assert_ne!(first.get_changes(), sibling.get_changes());
}

#[test]
fn a_lagging_leader_sheds_lanes_in_order_and_sets_the_bits_of_the_others() {
    let chain = TestChain::new();
    let claims = [(LEASE_HOLDER, 0), (2, 0), (LEASE_HOLDER, 1)];
    chain.execute_block(
        claims.map(|(account_index, job_index)| chain.sign_claim(account_index, job_index)).into(),
    );
    let select_unchecked = |lag_blocks| {
        let ancestors = vec![chain.create_block(Vec::new()); lag_blocks];
        chain.get_mempool().select_unchecked_transactions(&ancestors, 0).unwrap()
    };
    let one_per_lane = [
        chain.sign_claim(LEASE_HOLDER, 2),
        chain.sign_claim(2, 1),
        chain.sign_claim(3, 0),
        sign_transfer(&chain.genesis, 4, 0, Amount(1)),
    ];
    chain.get_mempool().admit_transactions(one_per_lane.to_vec(), Origin::Peer).unwrap();
    for (lag_blocks, lane_count) in [(2, 4), (3, 3), (7, 2), (9, 0)] {
        let Selection { transactions, drained } = select_unchecked(lag_blocks);
        assert_eq!(transactions, one_per_lane[..lane_count]);
        assert_eq!(drained, std::array::from_fn(|index| index < lane_count));
    }
}

#[test]
fn a_block_has_a_cost_budget_and_only_unapplied_ancestors_shed_the_general_lane() {
    let mut chain = TestChain::new();
    let transfers = (0..6500).map(|salt| sign_transfer(&chain.genesis, 3, salt, Amount(1)));
    let transactions = Vec::from_iter(transfers.chain([chain.sign_claim(LEASE_HOLDER, 0)]));
    assert!(sum_bytes(&transactions) < MAX_BLOCK_BYTES);
    chain.get_mempool().admit_transactions(transactions, Origin::Peer).unwrap();
    assert_eq!(chain.select_transactions(&[]).drained, [true; 4]);
    chain.writer.mempool.tick_interval = Duration::from_millis(1);
    assert_eq!(chain.select_transactions(&[]).drained, [true, true, true, false]);

    let parent = chain.create_block(chain.select_transactions(&[]).transactions);
    let ancestors = [parent, chain.create_block(Vec::new()), chain.create_block(Vec::new())];
    let count_selected = |applied_count| {
        let selection =
            chain.get_mempool().select_unchecked_transactions(&ancestors, applied_count);
        selection.unwrap().transactions.len()
    };
    assert_eq!(count_selected(0), 0);
    assert!(count_selected(1) > 0);
}

#[test]
fn disputes_that_a_leader_has_not_considered_clear_the_bit() {
    let chain = TestChain::new();
    for (move_count, expected) in [(8192, true), (8193, false)] {
        chain.insert_invalid_moves(move_count);
        let Selection { transactions, drained } = chain.select_transactions(&[]);
        assert_eq!((transactions.len(), drained[Lane::Dispute as usize]), (0, expected));
    }
}
