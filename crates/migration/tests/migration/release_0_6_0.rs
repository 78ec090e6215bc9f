//! A migration to protocol version 6 writes exactly what release 0.6.0 writes, block by block.
//!
//! That release computed the digests, and the files never change.

use crate::chain::{TestChain, create_transaction};
use crate::recordings::{RECORDINGS, visit_states};
use borsh::BorshDeserialize;
use gerdt_types::{Action, Block, ChainPhase, Hash, Header, hash_value};

/// The blocks of a scripted chain: under the frozen rules, of the migration, and after it.
#[derive(BorshDeserialize)]
struct Recording {
    /// The test that produced the blocks.
    name: String,
    genesis_json: String,
    /// Each header with its encoded transactions.
    blocks: Vec<(Header, Vec<u8>)>,
    digest: Hash,
}

/// Applies `block`, and extends `digest` by its writes.
fn hash_block(chain: &mut TestChain, block: &Block, digest: Hash) -> Hash {
    hash_value("changes", &(digest, chain.apply_block(block)))
}

fn replay_blocks(genesis_json: &str, blocks: &[(Header, Vec<u8>)]) -> Hash {
    let mut chain = TestChain::new(serde_json::from_str(genesis_json).unwrap());
    blocks.iter().fold(Hash([0; 32]), |digest, (header, transactions)| {
        let transactions_hash = hash_value("transactions", &RawBytes(transactions));
        let header = gerdt_types::encode(&Header { transactions_hash, ..header.clone() });
        let block = Block::decode_verified(&[&header[..], transactions].concat()).unwrap();
        hash_block(&mut chain, &block, digest)
    })
}

struct RawBytes<'a>(&'a [u8]);

impl borsh::BorshSerialize for RawBytes<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(self.0)
    }
}

#[test]
fn scripted_chains_migrate_as_under_release_0_6_0() {
    let bytes = zstd::decode_all(&include_bytes!("recordings/release-0.6.0.zst")[..]).unwrap();
    let recordings: Vec<Recording> = borsh::from_slice(&bytes).unwrap();
    assert_eq!(recordings.len(), 28);
    for Recording { name, genesis_json, blocks, digest } in recordings {
        assert_eq!(replay_blocks(&genesis_json, &blocks), digest, "{name}");
    }
}

/// Returns a digest of the migrations from three heights of each chain in `compressed`.
fn hash_migrations(compressed: &[u8]) -> String {
    let mut digest = Hash([0; 32]);
    visit_states(compressed, 3, |mut chain| {
        let action = Action::ActivateProtocol { version: 6 };
        let mut transactions = vec![create_transaction(chain.list_operator_keys()[0], action)];
        while chain.get_phase() != ChainPhase::Live {
            let block = chain.create_block(std::mem::take(&mut transactions));
            digest = hash_block(&mut chain, &block, digest);
        }
    });
    digest.to_string()
}

#[test]
fn chains_of_release_0_3_0_migrate_as_under_release_0_6_0() {
    assert_eq!(
        hash_migrations(RECORDINGS[0]),
        "ea505809c86e6e376c35187fab1cc7e8da95499885f5dce1d30c358efc8c635f"
    );
}

#[test]
fn chains_of_release_0_4_0_migrate_as_under_release_0_6_0() {
    assert_eq!(
        hash_migrations(RECORDINGS[1]),
        "dfb5c2f464f0abcfe6b4f4def4eb7c3e9ef52e24974694bdcdc9efdfb956c1d1"
    );
}

#[test]
fn chains_of_release_0_5_0_migrate_as_under_release_0_6_0() {
    assert_eq!(
        hash_migrations(RECORDINGS[2]),
        "b4e1d2a426fc1a2035d43ac189a54a69b2bba1b12d87dc9454b1dbe4a37d358f"
    );
}
