//! The frozen rules compute the states that the releases computed.
//!
//! Each file holds blocks of a release's ledger tests, random adversaries and upgrades included, with
//! a digest of the states that the release itself computed. The files never change.

use borsh::BorshDeserialize;
use gerdt_legacy::types::tables::{ActiveProtocolVersion, Table};
use gerdt_legacy::types::{Block, Changes, Genesis, Hash, encode, hash_value};
use gerdt_legacy::{apply_block, create_genesis_changes};
use std::collections::BTreeMap;

type State = BTreeMap<Vec<u8>, Vec<u8>>;

/// The key of the first height under protocol version 3.
const VERSION_3_HEIGHT_KEY: [u8; 1] = [200];

#[derive(BorshDeserialize)]
struct Recording {
    /// The test that produced the blocks.
    name: String,
    genesis_json: String,
    blocks: Vec<Block>,
    /// Chains the hashes of the state after each block.
    digest: Hash,
}

fn decode_recordings(compressed: &[u8]) -> Vec<Recording> {
    let bytes = zstd::decode_all(compressed).unwrap();
    let mut input = &bytes[..];
    Vec::from_iter(std::iter::from_fn(|| {
        (!input.is_empty()).then(|| Recording::deserialize(&mut input).unwrap())
    }))
}

fn commit_changes(state: &mut State, changes: &Changes) {
    for (key, value) in changes.iter() {
        match value {
            Some(value) => state.insert(key.to_vec(), value.to_vec()),
            None => state.remove(key),
        };
    }
}

fn compute_digest(recording: &Recording) -> Hash {
    let genesis: Genesis = serde_json::from_str(&recording.genesis_json).unwrap();
    let mut state = State::new();
    commit_changes(&mut state, &create_genesis_changes(&genesis));
    if genesis.protocol_version < 3 {
        // Release 0.3.0 has activated version 3.
        state.insert(ActiveProtocolVersion::encode_key(&()), encode(&3u32));
        state.insert(VERSION_3_HEIGHT_KEY.to_vec(), encode(&1u64));
    }
    recording.blocks.iter().fold(Hash([0; 32]), |digest, block| {
        let changes = apply_block(&genesis, &state, block).unwrap();
        commit_changes(&mut state, &changes);
        hash_value("state", &(digest, &state))
    })
}

fn assert_recordings_match(compressed: &[u8], expected_count: usize) {
    let recordings = decode_recordings(compressed);
    assert_eq!(recordings.len(), expected_count);
    for recording in recordings {
        assert_eq!(compute_digest(&recording), recording.digest, "{}", recording.name);
    }
}

#[test]
fn recorded_blocks_give_the_states_of_release_0_3_0() {
    assert_recordings_match(include_bytes!("recordings/release-0.3.0.zst"), 109);
}

#[test]
fn recorded_blocks_give_the_states_of_release_0_4_0() {
    assert_recordings_match(include_bytes!("recordings/release-0.4.0.zst"), 16);
}

#[test]
fn recorded_blocks_give_the_states_of_release_0_5_0() {
    assert_recordings_match(include_bytes!("recordings/release-0.5.0.zst"), 24);
}

#[test]
fn a_block_without_its_transactions_changes_the_digest() {
    let mut recording = decode_recordings(include_bytes!("recordings/release-0.5.0.zst")).remove(0);
    recording.blocks[..10].iter_mut().for_each(|block| block.transactions.clear());
    assert_ne!(compute_digest(&recording), recording.digest);
}
