//! What a validator may vouch for, and when it does (T3).

use super::*;
use crate::mempool::{message::Message, receive::MessageHandler};
use gerdt_consensus::PeerMessage;
use gerdt_types::tables::Jobs;

fn get_operator_key() -> SecretKey {
    SecretKey::from_seed(get_validator_seed(0))
}

impl TestChain {
    /// Creates a chain at height 5, on which the lease holder has claimed job 0.
    fn with_open_window(lane_capacity_bytes: usize) -> Self {
        let chain = Self::new().set_capacity(lane_capacity_bytes);
        chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
        chain
    }

    fn advance_blocks(&self, block_count: u64) {
        for _ in 0..block_count {
            self.execute_block(Vec::new());
            self.get_mempool().contents.lock().advance_tick();
        }
    }

    pub fn compute_end_heights(&self) -> InclusionHeights {
        self.get_mempool().restore_challenges().unwrap();
        self.get_mempool().compute_end_heights(&self.get_mempool().contents.lock())
    }

    fn fetch_receipt(&self, transaction: &Transaction) -> Option<PendingReceipt> {
        let id = transaction.body.compute_id(&self.genesis.compute_chain_id());
        self.get_mempool().sign_receipt(&get_operator_key(), &id).unwrap()
    }

    fn get_job_record(&self) -> Job {
        self.writer.executed_state.borrow().get_row::<Jobs>(&get_job(0)).unwrap().unwrap()
    }
}

#[test]
fn a_receipt_holds_its_lane_until_the_challenge_is_included() {
    let chain = TestChain::with_open_window(1 << 20);
    let challenge = chain.sign_claim(2, 0);
    chain.get_mempool().admit_transactions(vec![challenge.clone()], Origin::Peer).unwrap();
    assert_eq!(chain.fetch_receipt(&challenge), None, "a peer's copy is not saved");
    assert_eq!(chain.admit_transaction(&challenge), Admission::Pending);
    chain.advance_blocks(3);
    assert_eq!(chain.admit_transaction(&challenge), Admission::Pending);
    assert_eq!(chain.fetch_receipt(&challenge).unwrap().height, 6);
    assert_eq!(chain.compute_end_heights(), [9, 6, 9, 9]);

    // Another challenge moves it to the `dispute` lane.
    chain.execute_block(vec![chain.sign_claim(3, 0)]);
    assert_eq!(chain.compute_end_heights(), [10, 10, 6, 10]);
    chain.execute_block(vec![challenge]);
    assert_eq!(chain.compute_end_heights(), [11; 4]);
}

#[test]
fn an_extension_is_saved_and_holds_the_challenge_lane() {
    let chain = TestChain::with_open_window(1 << 20);
    let deadline_height = chain.get_job_record().window_deadline_height.unwrap();
    let action = Action::ExtendWindow { job: get_job(0), deadline_height };
    let extension = sign_action(&chain.genesis, 2, 0, action);
    assert_eq!(chain.admit_transaction(&extension), Admission::Pending);

    let chain = chain.restart_after_power_loss();
    chain.finish_resync();
    assert_eq!(chain.compute_end_heights(), [6, 0, 6, 6]);
    chain.execute_block(chain.select_transactions(&[]).transactions);
    assert!(chain.get_job_record().window_deadline_height.unwrap() > deadline_height);
    assert_eq!(chain.compute_end_heights(), [7; 4]);
}

#[test]
fn watermarks_advance_under_traffic_that_never_leaves_a_lane_empty() {
    let chain = TestChain::with_open_window(1 << 20);
    chain.execute_block(vec![chain.sign_claim(2, 0)]);
    chain.admit_transaction(&chain.sign_claim(10, 0));
    for (account_index, expected) in (10..20).zip(7..) {
        chain.admit_transaction(&chain.sign_claim(account_index + 1, 0));
        chain.execute_block(vec![chain.sign_claim(account_index, 0)]);
        assert_eq!(chain.compute_end_heights()[Lane::Dispute as usize], expected);
    }
}

#[test]
fn a_restart_silences_every_lane_and_then_keeps_the_receipts_of_the_earlier_process() {
    let chain = TestChain::with_open_window(1 << 20);
    let challenge = chain.sign_claim(2, 0);
    // A forged copy of a pending challenge must not replace it on disk.
    chain.get_mempool().admit_transactions(vec![challenge.clone()], Origin::Peer).unwrap();
    chain.admit_transaction(&Transaction { signature: Signature([1; 64]), ..challenge.clone() });
    chain.advance_blocks(3);

    let chain = chain.restart_after_power_loss();
    assert_eq!(chain.compute_end_heights(), [0; 4]);
    chain.finish_resync();
    assert_eq!(chain.compute_end_heights(), [9, 0, 9, 9]);
    assert_eq!(chain.select_transactions(&[]).transactions, std::slice::from_ref(&challenge));
    chain.execute_block(vec![challenge]);
    assert_eq!(chain.compute_end_heights(), [10; 4]);
}

#[test]
fn an_overflow_holds_the_watermark_only_while_the_excess_is_valid() {
    let chain = TestChain::with_open_window(200_000);
    let (expiry, honest_challenge) = (chain.get_next_expiry(), chain.sign_claim(2, 0));
    let flood = (10..30).map(|index| chain.sign_challenge(index, index, expiry));
    for challenge in flood.chain([honest_challenge.clone()]) {
        assert_eq!(chain.admit_transaction(&challenge), Admission::Pending);
    }
    assert_eq!(chain.get_transaction_counts(), [0, 5, 0, 0]);
    assert_eq!(chain.fetch_receipt(&honest_challenge).unwrap().height, 6);
    chain.advance_blocks(1);
    // Until the disk is read again, a challenge on it may belong to either lane.
    let mempool = chain.get_mempool();
    assert_eq!(mempool.compute_end_heights(&mempool.contents.lock()), [7, 6, 6, 7]);
    assert_eq!(chain.compute_end_heights(), [7, 6, 7, 7]);
    assert_eq!(
        chain.select_transactions(&[]).transactions,
        std::slice::from_ref(&honest_challenge)
    );
    chain.execute_block(vec![honest_challenge]);
    assert_eq!(chain.compute_end_heights(), [8; 4]);
}

#[test]
fn a_burst_of_blocks_leaves_half_of_the_window_in_real_time() {
    let chain = TestChain::with_open_window(1 << 20);
    let deadline = chain.get_job_record().window_deadline_height.unwrap();
    (0..deadline).for_each(|_| chain.execute_block(Vec::new()));
    for _ in 0..=chain.genesis.parameters.base_window_blocks / 2 {
        assert!(chain.compute_end_heights()[Lane::Challenge as usize] <= deadline);
        chain.get_mempool().contents.lock().advance_tick();
    }
    assert!(
        chain.compute_end_heights()[Lane::Challenge as usize]
            > 5 + chain.genesis.parameters.base_window_blocks
    );
}

#[test]
fn a_validator_signs_every_32_blocks_and_at_a_deadline() {
    let chain = TestChain::with_open_window(1 << 20);
    // These claims end the other leases, and their windows close later.
    chain.execute_block((1..4).map(|index| chain.sign_claim(LEASE_HOLDER, index)).collect());
    let (deadline, mut heights) =
        (chain.get_job_record().window_deadline_height.unwrap(), Vec::new());
    for height in 7..=deadline + 1 {
        chain.get_mempool().sign_watermark(&get_operator_key()).unwrap();
        let transactions = chain.select_transactions(&[]).transactions;
        heights.extend(transactions.iter().map(|_| height));
        chain.execute_block(transactions);
        chain.get_mempool().contents.lock().advance_tick();
    }
    let expected = (32..=deadline).step_by(32).chain([deadline + 1]);
    assert_eq!(heights, Vec::from_iter(expected));
    assert_eq!(chain.get_job_record().settlement.unwrap().height, deadline + 1);
}

#[test]
fn a_leader_takes_only_a_peers_own_signed_and_valid_watermark() {
    let (key, chain_id) = (get_operator_key(), TestChain::new().genesis.compute_chain_id());
    let sign_watermark = |final_height| {
        let watermark = Watermark { set_index: 0, final_height, end_heights: [1; 4] };
        Transaction::sign(&chain_id, &key, None, None, Action::Watermark(watermark))
    };
    let forged = Transaction { signature: Signature([1; 64]), ..sign_watermark(4) };
    for (sender, transaction, expected_count) in [
        (key.get_public_key(), sign_watermark(4), 1),
        (key.get_public_key(), sign_watermark(5), 0),
        (key.get_public_key(), forged, 0),
        (PublicKey([1; 32]), sign_watermark(4), 0),
    ] {
        let chain = TestChain::new();
        let message =
            PeerMessage { sender, bytes: encode(&Message::Watermark(transaction.into())).into() };
        MessageHandler::default()
            .handle_messages(chain.get_mempool(), vec![message], |_, _| {})
            .unwrap();
        assert_eq!(chain.select_transactions(&[]).transactions.len(), expected_count);
    }
}

#[test]
fn claims_that_expire_at_once_cannot_overflow_the_claim_lane() {
    // The lane has capacity for two claims.
    for (expiry_height, is_held) in [(5, false), (100, true)] {
        let chain = TestChain::new().set_capacity(80 << 10);
        let (chain_id, key) = (chain.genesis.compute_chain_id(), get_account_key(LEASE_HOLDER));
        let claims = (0..4).map(|job_index| {
            let action = chain.sign_claim(LEASE_HOLDER, job_index).body.action.clone();
            let expiry = Some(Expiry { height: expiry_height, salt: 0 });
            Transaction::sign(&chain_id, &key, None, expiry, action)
        });
        let admissions =
            chain.get_mempool().admit_transactions(claims.collect(), Origin::Client).unwrap();
        assert_eq!(admissions[0], Admission::Pending);
        assert_eq!(admissions[3], Admission::Overloaded(Lane::Claim));
        chain.advance_blocks(1);
        let expected_height = if is_held { 0 } else { 6 };
        assert_eq!(chain.compute_end_heights()[Lane::Claim as usize], expected_height);
    }
}

#[test]
fn a_lagging_leader_proposes_a_watermark_unchecked() {
    let chain = TestChain::new();
    let watermark = Watermark { set_index: 0, final_height: 0, end_heights: [1; 4] };
    let transaction = sign_action(&chain.genesis, 0, 0, Action::Watermark(watermark));
    assert!(chain.get_mempool().admit_watermark(transaction));
    let ancestors = [chain.create_block(Vec::new())];
    let selection = chain.get_mempool().select_unchecked_transactions(&ancestors, 0).unwrap();
    assert_eq!(selection.transactions.len(), 1);
}
