//! Messages from honest and Byzantine peers.

use super::*;
use crate::mempool::{message::Message, receive::MessageHandler};
use gerdt_consensus::PeerMessage;

struct TestPeer {
    chain: TestChain,
    handler: MessageHandler,
}

impl TestPeer {
    fn new() -> Self {
        Self { chain: TestChain::new(), handler: MessageHandler::default() }
    }

    /// Delivers `message` from the validator `sender_index`, and returns the reply.
    fn deliver_message(&mut self, sender_index: u8, message: &Message) -> Option<Message> {
        let message =
            PeerMessage { sender: PublicKey([sender_index; 32]), bytes: encode(message).into() };
        let mut reply = None;
        let record_reply = |_: &PublicKey, message| reply = Some(message);
        self.handler
            .handle_messages(self.chain.get_mempool(), vec![message], record_reply)
            .unwrap();
        reply
    }

    /// Advances the `claim` lane's recovery with a quorum of two, and returns whether the
    /// validator vouches for the lane.
    fn advance_resync(&self) -> bool {
        self.chain.get_mempool().contents.lock().pool.lane_syncs[0].advance_tick(1, 0, 2);
        let mempool = self.chain.get_mempool();
        mempool.compute_end_heights(&mempool.contents.lock())[0] > 0
    }
}

#[test]
fn a_lane_is_synced_only_after_the_missing_transactions_arrive() {
    let [mut restarted, mut holder] = [TestPeer::new(), TestPeer::new()];
    let claim = holder.chain.sign_claim(LEASE_HOLDER, 0);
    holder.chain.admit_transaction(&claim);
    restarted.chain.get_mempool().contents.lock().pool = TransactionPool::new(LANE_CAPACITY_BYTES);
    assert!(!restarted.advance_resync());

    let request = Message::InventoryRequest { lane: Lane::Claim, round: 1, min_age_ticks: 0 };
    let inventory = holder.deliver_message(0, &request).unwrap();
    let fetch = restarted.deliver_message(1, &inventory).unwrap();
    assert!(!restarted.advance_resync());

    restarted.deliver_message(1, &holder.deliver_message(0, &fetch).unwrap());
    assert_eq!(restarted.deliver_message(1, &inventory), None);
    assert!(restarted.advance_resync());
    assert_eq!(restarted.chain.select_transactions(&[]).transactions, [claim]);
}

#[test]
fn many_announcements_cause_one_fetch_per_tick() {
    let (mut peer, ids) = (TestPeer::new(), vec![Hash([1; 32])]);
    let announcement = Message::Announce(ids.clone());
    assert_eq!(peer.deliver_message(1, &announcement), Some(Message::Fetch(ids.clone())));
    assert_eq!(peer.deliver_message(2, &announcement), None);
    peer.chain.get_mempool().contents.lock().pool.tick += 1;
    assert_eq!(peer.deliver_message(2, &announcement), Some(Message::Fetch(ids)));
}

#[test]
fn a_peer_is_served_at_most_a_block_per_tick() {
    let mut peer = TestPeer::new();
    let claim = peer.chain.sign_claim(LEASE_HOLDER, 0);
    peer.chain.admit_transaction(&claim);
    let fetch =
        Message::Fetch(vec![claim.body.compute_id(&peer.chain.genesis.compute_chain_id()); 1000]);
    let expected = vec![claim.clone(); limits::MAX_BLOCK_BYTES / get_encoded_length(&claim)];
    assert_eq!(peer.deliver_message(1, &fetch), Some(Message::Transactions(expected)));
    assert_eq!(peer.deliver_message(1, &fetch), None);
    assert!(peer.deliver_message(2, &fetch).is_some());
}

#[test]
fn a_peer_that_forwards_an_invalid_signature_is_ignored() {
    let mut peer = TestPeer::new();
    let valid = sign_transfer(&peer.chain.genesis, 5, 0, Amount(1));
    let forged = Transaction { signature: Signature([1; 64]), ..valid.clone() };
    for (sender_index, transaction, expected_count) in
        [(1, &forged, 0), (1, &valid, 0), (2, &valid, 1)]
    {
        peer.deliver_message(sender_index, &Message::Transactions(vec![transaction.clone()]));
        assert_eq!(peer.chain.get_transaction_counts(), [0, 0, 0, expected_count]);
    }
}

#[test]
fn a_long_list_travels_in_parts_and_is_refused_whole() {
    let chain = TestChain::new();
    let transfers = vec![sign_transfer(&chain.genesis, 5, 0, Amount(1)); 300];
    for transactions in [transfers, vec![chain.sign_claim(LEASE_HOLDER, 0); 5]] {
        let message = Message::Transactions(transactions.clone());
        assert_eq!(Message::decode_part(&encode(&message)), None);
        let received =
            message.encode_parts().into_iter().flat_map(|part| match Message::decode_part(&part) {
                Some(Message::Transactions(items)) => items,
                other => panic!("unexpected part {other:?}"),
            });
        assert!(received.eq(transactions));
    }
}

#[test]
fn fuzzed_messages_add_no_transaction() {
    let chain = TestChain::new();
    let [held, other] = [0, 1].map(|salt| sign_transfer(&chain.genesis, 5, salt, Amount(1)));
    chain.admit_transaction(&held);
    let (lane, ids) =
        (Lane::General, vec![held.body.compute_id(&chain.genesis.compute_chain_id())]);
    let messages = [
        Message::Transactions(vec![other]),
        Message::Transactions(vec![chain.sign_claim(LEASE_HOLDER, 0)]),
        Message::Announce(ids.clone()),
        Message::Fetch(ids.clone()),
        Message::InventoryRequest { lane, round: 1, min_age_ticks: 0 },
        Message::Inventory { lane, round: 1, ids },
        Message::Watermark(held.into()),
    ];
    gerdt_fuzz::fuzz_decoder(5000, &messages.each_ref().map(encode), |bytes| {
        let message = PeerMessage { sender: PublicKey([1; 32]), bytes: bytes.to_vec().into() };
        // A malformed reply would make an honest peer ignore this node.
        let check_reply = |_: &PublicKey, reply: Message| {
            assert!(reply.encode_parts().iter().all(|part| Message::decode_part(part).is_some()));
        };
        let mut handler = MessageHandler::default();
        handler.handle_messages(chain.get_mempool(), vec![message], check_reply).unwrap();
        assert_eq!(chain.get_transaction_counts(), [0, 0, 0, 1]);
        Message::decode_part(bytes).is_some()
    });
}

#[test]
fn overdue_transactions_are_offered_in_turn_and_faster_while_leaders_fetch_them() {
    let mut peer = TestPeer::new();
    let transfers = (0..100).map(|salt| sign_transfer(&peer.chain.genesis, 5, salt, Amount(1)));
    peer.chain.get_mempool().admit_transactions(transfers.collect(), Origin::Peer).unwrap();
    let take_overdue = |peer: &TestPeer| {
        let pool = &mut peer.chain.get_mempool().contents.lock().pool;
        pool.tick += 1;
        pool.take_overdue(10)
    };
    let [early, first, second] = [(); 3].map(|()| take_overdue(&peer));
    assert_eq!([early.len(), first.len(), second.len()], [0, 10, 10]);
    assert!(first.iter().all(|id| !second.contains(id)));

    peer.deliver_message(1, &Message::Fetch(second));
    assert_eq!([(); 3].map(|()| take_overdue(&peer).len()), [20, 15, 12]);
}
