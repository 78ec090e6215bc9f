//! Under their protocol versions, this ledger must compute the states of the released ones.
//!
//! `.ci/build-releases` builds `examples/apply_blocks.rs` with each released ledger. `GERDT_SEED`
//! selects the first seed and `GERDT_SEED_COUNT` their number. With `GERDT_RECORDING_FILE`, each
//! chain is appended to that file as a [`Recording`], up to its first difference.

use super::random_blocks::RandomChain;
use super::support::*;
use super::v3_recordings::{Recording, assert_recording_matches, decode_recordings};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

const BLOCK_COUNT: Height = 300;

/// A process that applies blocks with the ledger of a release.
struct ReleasedLedger(Child, BufReader<ChildStdout>);

impl ReleasedLedger {
    fn start(release: &str, genesis_json: &str) -> Self {
        let path =
            format!("{}/../../target/releases/{release}/apply_blocks", env!("CARGO_MANIFEST_DIR"));
        let process = Command::new(path).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = process.expect("run .ci/build-releases first");
        let output = BufReader::new(process.stdout.take().unwrap());
        let mut ledger = Self(process, output);
        ledger.send_value(&genesis_json);
        ledger
    }

    fn send_value(&mut self, value: &impl BorshSerialize) {
        self.0.stdin.as_mut().unwrap().write_all(&encode(value)).unwrap();
    }

    /// Removes from `block` the transactions that the release cannot decode, because its validators
    /// would not vote for them. Returns the release's state after that block.
    fn apply_block(&mut self, block: &mut Block) -> State {
        self.send_value(&(&block.header, Vec::from_iter(block.transactions.iter().map(encode))));
        let (decoding_results, state) =
            <(Vec<bool>, State)>::deserialize_reader(&mut self.1).unwrap();
        let mut decoding_results = decoding_results.into_iter();
        block.transactions.retain(|_| decoding_results.next().unwrap());
        state
    }
}

impl Drop for ReleasedLedger {
    fn drop(&mut self) {
        // Waiting closes its stdin, which ends it.
        self.0.wait().unwrap();
    }
}

fn compare_chain(
    release: &str,
    name: String,
    mut random_chain: RandomChain,
    activation_height: Option<Height>,
) {
    let genesis_json = serde_json::to_string(&*random_chain.chain.genesis).unwrap();
    let mut released = ReleasedLedger::start(release, &genesis_json);
    let mut recording = Recording { name, genesis_json, blocks: Vec::new(), digest: Hash([0; 32]) };
    let mut expected = random_chain.chain.state.clone();
    while random_chain.chain.state == expected && random_chain.chain.height <= BLOCK_COUNT {
        let (mut block, chain) = (random_chain.create_block(), &mut random_chain.chain);
        if Some(chain.height) == activation_height {
            let (proposer, action) = (get_validator(0), Action::ActivateProtocol { version: 4 });
            block.transactions.push(chain.create_transaction(proposer, proposer, action));
            (random_chain.has_role_changes, random_chain.has_large_results) = (true, true);
        }
        expected = released.apply_block(&mut block);
        chain.commit_block(crate::apply_block(&chain.genesis, &chain.state, &block).unwrap());
        recording.digest = hash_value("state", &(recording.digest, &expected));
        recording.blocks.push(block);
    }
    if let Ok(path) = std::env::var("GERDT_RECORDING_FILE") {
        let file = std::fs::File::options().create(true).append(true).open(path);
        file.unwrap().write_all(&encode(&recording)).unwrap();
    }
    let actual = &random_chain.chain.state;
    let list_differing_rows = |state: &State, other: &State| {
        let rows = state.iter().filter(|(key, value)| other.get(*key) != Some(value));
        Vec::from_iter(
            rows.map(|(key, value)| format!("{} => {}", key.escape_ascii(), value.escape_ascii())),
        )
    };
    let (actual_rows, expected_rows) =
        (list_differing_rows(actual, &expected), list_differing_rows(&expected, actual));
    assert_eq!(actual_rows, expected_rows, "{}, height {}", recording.name, recording.blocks.len());
}

fn list_seeds() -> std::ops::Range<u64> {
    let first_seed = read_setting("GERDT_SEED", 0);
    first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100)
}

#[test]
#[ignore = "needs .ci/build-releases"]
fn random_blocks_of_version_3_match_release_build_0_3_0() {
    for seed in list_seeds() {
        compare_chain("0.3.0", format!("version 3, seed {seed}"), RandomChain::new(3, seed), None);
    }
}

#[test]
#[ignore = "needs .ci/build-releases"]
fn random_blocks_of_version_4_match_release_build_0_4_0() {
    for seed in list_seeds() {
        compare_chain("0.4.0", format!("version 4, seed {seed}"), RandomChain::new(4, seed), None);
    }
}

#[test]
#[ignore = "needs .ci/build-releases"]
fn an_activation_of_version_4_matches_release_build_0_4_0() {
    for seed in list_seeds() {
        let mut random_chain = RandomChain::new(3, seed);
        // Under version 3, release 0.4.0 itself differs from 0.3.0 in these cases.
        (random_chain.has_role_changes, random_chain.has_large_results) = (false, false);
        let name = format!("version 3 to 4, seed {seed}");
        compare_chain("0.4.0", name, random_chain, Some(20 + seed % 100));
    }
}

/// The file has chains on which release 0.4.0 differs from 0.3.0, and random ones of version 4.
#[test]
fn recorded_random_blocks_give_the_released_states() {
    let recordings = decode_recordings(include_bytes!("released_ledgers.zst"));
    assert_eq!(recordings.len(), 16);
    recordings.iter().for_each(assert_recording_matches);
}
