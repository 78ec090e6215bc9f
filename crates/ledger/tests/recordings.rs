//! Under protocol version 6 the ledger writes exactly what release 0.6.0 writes, so that validators
//! can upgrade one at a time.
//!
//! The file holds blocks of that release's ledger tests, random adversaries included, with a digest of
//! the writes that the release itself computed. It never changes: put a changed rule behind a predicate.

use borsh::BorshDeserialize;
use gerdt_ledger::{apply_block, create_genesis_changes};
use gerdt_types::{Block, Changes, Genesis, Hash, hash_value};
use std::collections::BTreeMap;

type State = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(BorshDeserialize)]
struct Recording {
    /// The test that produced the blocks.
    name: String,
    genesis_json: String,
    blocks: Vec<Block>,
    /// Chains the hashes of the writes of each block.
    digest: Hash,
}

fn decode_recordings() -> Vec<Recording> {
    let compressed = include_bytes!("recordings/release-0.6.0.zst");
    borsh::from_slice(&zstd::decode_all(&compressed[..]).unwrap()).unwrap()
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
    recording.blocks.iter().fold(Hash([0; 32]), |digest, block| {
        let changes = apply_block(&genesis, &state, block).unwrap();
        commit_changes(&mut state, &changes);
        hash_value("changes", &(digest, changes))
    })
}

#[test]
fn recorded_blocks_give_the_writes_of_release_0_6_0() {
    let recordings = decode_recordings();
    assert_eq!(recordings.len(), 474);
    let differing = recordings.iter().filter(|row| compute_digest(row) != row.digest);
    assert_eq!(Vec::from_iter(differing.map(|row| &row.name)), [""; 0]);
}

#[test]
fn a_block_without_its_transactions_changes_the_digest() {
    let mut recording = decode_recordings().remove(0);
    recording.blocks[0].transactions.clear();
    assert_ne!(compute_digest(&recording), recording.digest);
}
