//! Until version 4 activates, this binary must compute the states that release 0.3.0 computes.
//!
//! The fixture holds the blocks of that release's ledger tests, random adversaries included, with a
//! digest of the states that it computed. It never changes.

use super::support::*;
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Recording {
    /// The test that produced the blocks.
    pub name: String,
    pub genesis_json: String,
    pub blocks: Vec<Block>,
    /// Chains the hashes of the state after each block.
    pub digest: Hash,
}

impl Recording {
    pub fn create_chain(&self) -> TestChain {
        TestChain::new(serde_json::from_str(&self.genesis_json).unwrap())
    }
}

pub fn load_recordings() -> Vec<Recording> {
    decode_recordings(include_bytes!("v3_recordings.zst"))
}

pub fn decode_recordings(compressed: &[u8]) -> Vec<Recording> {
    let bytes = zstd::decode_all(compressed).unwrap();
    let mut input = &bytes[..];
    Vec::from_iter(std::iter::from_fn(|| {
        (!input.is_empty()).then(|| Recording::deserialize(&mut input).unwrap())
    }))
}

pub fn assert_recording_matches(recording: &Recording) {
    let mut chain = recording.create_chain();
    let mut digest = Hash([0; 32]);
    for block in &recording.blocks {
        let changes = crate::apply_block(&chain.genesis, &chain.state, block).unwrap();
        commit_changes(&mut chain.state, changes);
        digest = hash_value("state", &(digest, &chain.state));
    }
    assert_eq!(digest, recording.digest, "{}", recording.name);
}

#[test]
fn version_3_computes_the_states_of_release_0_3_0() {
    let recordings = load_recordings();
    assert_eq!(recordings.len(), 109);
    recordings.iter().for_each(assert_recording_matches);
}
