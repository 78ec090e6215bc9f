//! Small transactions that are costly to execute.

use super::*;

#[test]
fn costly_uploads_neither_fill_a_block_nor_delay_another_account() {
    let chain = TestChain::new();
    // Each of these one-byte chunks could complete a program of 4 MiB.
    let uploads = (0..1000).map(|salt| {
        let program = hash_value("program", &salt);
        let action =
            Action::UploadProgram { program, chunk_index: 32, chunk_count: 33, bytes: vec![0] };
        sign_action(&chain.genesis, 3, salt, action)
    });
    let transfers =
        Vec::from_iter((0..1000).map(|salt| sign_transfer(&chain.genesis, 4, salt, Amount(1))));
    let transactions = uploads.chain(transfers.clone()).collect();
    chain.get_mempool().admit_transactions(transactions, Origin::Peer).unwrap();

    let selected = chain.select_transactions(&[]).transactions;
    assert!(transfers.iter().all(|transfer| selected.contains(transfer)));
    assert!(!chain.get_mempool().exceeds_cost_limit(&selected));
    let upload_count = selected.len() - transfers.len();
    assert!((1..20).contains(&upload_count), "the block has {upload_count} uploads");
}

#[test]
fn the_general_lane_gets_the_time_that_the_other_lanes_leave() {
    let mut chain = TestChain::new();
    chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
    let transfers = (0..2000).map(|salt| sign_transfer(&chain.genesis, 4, salt, Amount(1)));
    chain.get_mempool().admit_transactions(transfers.collect(), Origin::Peer).unwrap();
    let transfer_us =
        gerdt_ledger::estimate_base_cost_us(&sign_transfer(&chain.genesis, 4, 0, Amount(1)));
    chain.writer.mempool.tick_interval = Duration::from_micros(500 * transfer_us);
    let count_transfers = || {
        let transactions = chain.select_transactions(&[]).transactions.into_iter();
        transactions.filter(|transaction| transaction.body.action.get_job().is_none()).count()
    };
    assert_eq!(count_transfers(), 800);
    (10..30).for_each(|index| _ = chain.admit_transaction(&chain.sign_claim(index, 0)));
    assert_eq!(count_transfers(), 200);
}
