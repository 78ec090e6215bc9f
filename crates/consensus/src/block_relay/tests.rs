use super::*;
use crate::simulation::create_genesis;

/// Ten validators in view 1, and the index of its leader.
fn create_assemblers() -> (Vec<Assembler>, usize) {
    let genesis = create_genesis(10, 1000);
    let assemblers = Vec::from_iter(genesis.validators.0.iter().map(|validator| {
        let shared = SharedState::new(&genesis, decode_key(&validator.operator_key.0)).unwrap();
        shared.update_status(|status| status.view = 1);
        Assembler::new(shared.into())
    }));
    let committee = assemblers[0].shared.get_committee(0);
    let leader_index = committee.get_index(&committee.get_leaders(0, 1).next().unwrap());
    (assemblers, leader_index.into())
}

fn create_block() -> Vec<u8> {
    (0..MAX_WIRE_BLOCK_BYTES).map(|index| (index % 251) as u8).collect()
}

fn assign_shard(sender: &Assembler, recipient: &Assembler) -> (Encoding, Vec<u8>) {
    for message in split_block(&sender.shared, create_block().into()) {
        if let (Recipients::One(key), BlockMessage::AssignedShard(encoding, shard)) = message
            && key == recipient.shared.local_key
        {
            return (encoding, shard);
        }
    }
    panic!("the block was not split");
}

#[test]
fn f_plus_one_honest_relays_suffice_despite_corrupt_and_repeated_shards() {
    let (mut assemblers, leader_index) = create_assemblers();
    let (leader, mut recipient) = (assemblers.remove(leader_index), assemblers.remove(0));
    let mut deliver_shard = |relay: &Assembler, (encoding, shard)| {
        let message = BlockMessage::RelayedShard(encoding, shard);
        recipient
            .handle_message(relay.shared.local_key.clone(), message, |_| panic!("relayed twice"))
    };
    for relay in &assemblers[..3] {
        for _ in 0..2 {
            assert!(deliver_shard(relay, assign_shard(&leader, relay)).is_none());
        }
    }
    for liar in &assemblers[4..7] {
        let (encoding, mut shard) = assign_shard(&leader, liar);
        let far_encoding = Encoding { epoch: u64::MAX, view: u64::MAX, ..encoding };
        assert!(deliver_shard(liar, (far_encoding, shard.clone())).is_none());
        shard[100] ^= 1;
        for shard in [shard, Vec::new(), assign_shard(&leader, &assemblers[7]).1] {
            assert!(deliver_shard(liar, (encoding, shard)).is_none());
        }
    }
    let result = deliver_shard(&assemblers[3], assign_shard(&leader, &assemblers[3]));
    assert!(result == Some((leader.shared.local_key.clone(), create_block())));
}

#[test]
fn a_shard_is_relayed_once_and_only_for_the_current_leader() {
    let (mut assemblers, leader_index) = create_assemblers();
    let (leader, mut relay) = (assemblers.remove(leader_index), assemblers.remove(0));
    let (encoding, shard) = assign_shard(&leader, &relay);
    let mut is_relayed = |sender: &Assembler, view| {
        let message = BlockMessage::AssignedShard(Encoding { view, ..encoding }, shard.clone());
        let mut is_relayed = false;
        relay.handle_message(sender.shared.local_key.clone(), message, |_| is_relayed = true);
        is_relayed
    };
    assert!(!is_relayed(&assemblers[0], 1));
    assert!(!is_relayed(&leader, 0));
    assert!(!is_relayed(&leader, 11));
    assert!(is_relayed(&leader, 1));
    assert!(!is_relayed(&leader, 1));
}

#[test]
fn fuzzed_shards_restore_no_other_block() {
    let (mut assemblers, leader_index) = create_assemblers();
    let leader = assemblers.remove(leader_index);
    let shards = Vec::from_iter(assemblers[..4].iter().map(|relay| assign_shard(&leader, relay)));
    let create_message =
        |index: usize| BlockMessage::RelayedShard(shards[index].0, shards[index].1.clone());
    let expected = Some((leader.shared.local_key.clone(), create_block()));
    gerdt_fuzz::fuzz_decoder(200, &[encode(&create_message(3))], |bytes| {
        let Ok(message @ BlockMessage::RelayedShard(..)) = decode(bytes) else { return false };
        let mut recipient = Assembler::new(assemblers[4].shared.clone());
        let mut deliver_message = |index: usize, message| {
            recipient.handle_message(assemblers[index].shared.local_key.clone(), message, drop)
        };
        assert!((0..3).all(|index| deliver_message(index, create_message(index)).is_none()));
        assert!(deliver_message(3, message).is_none());
        assert!(deliver_message(3, create_message(3)) == expected);
        true
    });
}
