//! The recorded chains of the releases' own tests and random adversaries, migrated at several heights.

use crate::chain::TestChain;
use borsh::BorshDeserialize;
use gerdt_legacy::types::Block as OldBlock;
use gerdt_types::Hash;
use std::collections::BTreeSet;

pub const RECORDINGS: [&[u8]; 3] = [
    include_bytes!("../../../legacy/tests/recordings/release-0.3.0.zst"),
    include_bytes!("../../../legacy/tests/recordings/release-0.4.0.zst"),
    include_bytes!("../../../legacy/tests/recordings/release-0.5.0.zst"),
];

#[derive(BorshDeserialize)]
struct Recording {
    name: String,
    genesis_json: String,
    blocks: Vec<OldBlock>,
    _digest: Hash,
}

/// Returns a genesis with four validators.
pub fn load_genesis() -> gerdt_types::Genesis {
    let mut decoder = zstd::Decoder::new(RECORDINGS[2]).unwrap();
    let (_name, json) = <(String, String)>::deserialize_reader(&mut decoder).unwrap();
    serde_json::from_str(&json).unwrap()
}

/// Passes `cut_count` states of each recording to `visit`.
pub fn visit_states(compressed: &[u8], cut_count: usize, mut visit: impl FnMut(TestChain)) {
    let bytes = zstd::decode_all(compressed).unwrap();
    let mut input = &bytes[..];
    while !input.is_empty() {
        let Recording { name, genesis_json, blocks, .. } =
            Recording::deserialize(&mut input).unwrap();
        let mut chain = TestChain::new(serde_json::from_str(&genesis_json).unwrap());
        for blocks in blocks.chunks(blocks.len().div_ceil(cut_count).max(1)) {
            blocks.iter().for_each(|block| chain.apply_old_block(block.clone()));
            println!("{name} at height {}", chain.height);
            visit(chain.clone());
        }
    }
}

/// Returns the tables that had a row after any of the migrations. `GERDT_MIGRATION_CUTS` replaces
/// `cut_count`.
fn assert_migrations(compressed: &[u8], cut_count: usize) -> BTreeSet<&'static str> {
    let cut_count =
        std::env::var("GERDT_MIGRATION_CUTS").map_or(cut_count, |text| text.parse().unwrap());
    let mut table_names = BTreeSet::new();
    visit_states(compressed, cut_count, |mut chain| {
        let before = chain.activate_protocol();
        chain.finish_migration();
        table_names.extend(chain.decode_rows());
        chain.assert_funds();
        chain.assert_preserved(&before);
        chain.assert_payments(&before);
        chain.assert_claimed_jobs_settle();
    });
    table_names
}

fn assert_tables_occur(table_names: BTreeSet<&str>, expected: &str) {
    let missing = Vec::from_iter(expected.split(' ').filter(|name| !table_names.contains(name)));
    assert!(missing.is_empty(), "no migrated state has a row of {missing:?}");
}

#[test]
fn chains_of_release_0_3_0_migrate_and_settle() {
    let expected = "Challenges GameTasks SegmentRequests UnpaidFees RunPayments";
    assert_tables_occur(assert_migrations(RECORDINGS[0], 3), expected);
}

#[test]
fn chains_of_release_0_4_0_migrate_and_settle() {
    let expected = "Challenges GameTasks FallenTraces EncodingChecks";
    assert_tables_occur(assert_migrations(RECORDINGS[1], 6), expected);
}

#[test]
fn chains_of_release_0_5_0_migrate_and_settle() {
    let expected = "Challenges GameTasks FallenTraces BarredKeys VerifierClaims RunPayments";
    assert_tables_occur(assert_migrations(RECORDINGS[2], 6), expected);
}

#[test]
fn the_validators_can_change_in_every_block_of_the_migration() {
    visit_states(RECORDINGS[2], 1, |mut chain| {
        let action =
            gerdt_types::Action::ActivateProtocol { version: gerdt_types::PROTOCOL_VERSION };
        let key = chain.list_operator_keys()[0];
        let mut block = chain.create_block(vec![crate::chain::create_transaction(key, action)]);
        let first_index = chain.genesis.load_validators(&chain.state).unwrap().0;
        let first_height = chain.height;
        while chain.get_phase() != gerdt_types::ChainPhase::Live {
            let mut validators =
                chain.genesis.load_validators(&chain.state).unwrap().1.into_owned();
            validators.0[0].rpc_url.push('0');
            block.header.next_validators = Some(validators);
            chain.apply_block(&block);
            block = chain.create_block(Vec::new());
        }
        let set_index = chain.genesis.load_validators(&chain.state).unwrap().0;
        assert_eq!(u64::from(set_index - first_index), chain.height - first_height);
        chain.decode_rows();
        chain.assert_claimed_jobs_settle();
    });
}
