//! Packs and indexes, which an owner may forge.

use gerdt_dataset::{
    ChunkSummary, DataIndex, PackEntry, compute_pack_bytes, compute_pack_root, decode_pack,
    encode_index, encode_pack, plan_packs,
};
use gerdt_types::data::{DataName, MAX_PACK_CHUNK_COUNT};
use gerdt_types::{Hash, hash_value, storage::ShardCommitment};
use gerdt_vm::dataset::{CHUNK_BYTES, Chunk, ChunkTree};
use gerdt_vm::{DataCommitment, SharedData};
use std::collections::BTreeSet;

fn create_chunks(contents: &[&[u8]]) -> Vec<Chunk> {
    contents.iter().map(|bytes| Chunk::new(bytes.to_vec()).unwrap()).collect()
}

fn create_index(chunks: &[Chunk], packed_count: usize) -> (Vec<u8>, Hash) {
    let tree = ChunkTree::new(chunks.iter().map(Chunk::get_root).collect()).unwrap();
    let shards = ShardCommitment { shard_count: 4, root: Hash([1; 32]) };
    let pack = PackEntry { number: 5, shards, chunks: encode_pack(&chunks[..packed_count]).1 };
    (encode_index(&tree, &[pack]), tree.get_root())
}

#[test]
fn a_pack_decodes_only_under_its_own_root() {
    let (bytes, summaries) = encode_pack(&create_chunks(&[b"abc\0\0", b"de"]));
    let root = compute_pack_root(&summaries);
    assert_eq!(compute_pack_bytes(&summaries), bytes.len() as u64);
    assert_eq!(decode_pack(&bytes, &root), Some(create_chunks(&[b"abc", b"de"])));
    gerdt_fuzz::run_seeds(3000, |rng| {
        assert_eq!(decode_pack(&gerdt_fuzz::mutate_bytes(rng, &bytes), &root), None);
    });
    let (bytes, summaries) = encode_pack(&create_chunks(&[&b"a"[..]; MAX_PACK_CHUNK_COUNT + 1]));
    assert_eq!(decode_pack(&bytes, &compute_pack_root(&summaries)), None);
}

#[test]
fn an_index_must_have_the_root_of_its_name_and_a_pack_for_every_chunk_that_is_not_zeros() {
    let chunks = create_chunks(&[b"abc", b"de", b""]);
    let ((whole, root), (partial, _)) = (create_index(&chunks, 2), create_index(&chunks, 1));
    let index = DataIndex::decode(&whole, DataName::Dataset(root)).unwrap();
    assert_eq!(index.find_pack(&chunks[1].get_root()).unwrap().number, 5);
    assert!(DataIndex::decode(&partial, DataName::Dataset(root)).is_none());
    assert!(DataIndex::decode(&whole, DataName::Dataset(Hash([0; 32]))).is_none());
    gerdt_fuzz::fuzz_decoder(3000, &[whole], |bytes| {
        let Some(index) = DataIndex::decode(bytes, DataName::Dataset(root)) else { return false };
        assert!(chunks[..2].iter().all(|chunk| index.find_pack(&chunk.get_root()).is_some()));
        true
    });
}

/// No reader could build a data file from such chunks, so its replay would never end.
#[test]
fn the_index_of_a_data_file_has_no_byte_beyond_its_length() {
    let (bytes, _) = create_index(&create_chunks(&[b"abc"]), 1);
    let root = SharedData::new(b"abc".into()).unwrap().get_commitment().root;
    for (length_bytes, expected) in [(0, false), (2, false), (3, true), (4, true)] {
        let name = DataName::File(DataCommitment { root, length_bytes });
        assert_eq!(DataIndex::decode(&bytes, name).is_some(), expected, "{length_bytes}");
    }
}

#[test]
fn packs_are_bounded_and_an_inserted_file_changes_few_of_them() {
    for size_bytes in [10, 200_000, CHUNK_BYTES as u32] {
        let create_chunk =
            |index| (index, ChunkSummary { root: hash_value("", &index), size_bytes });
        let plan =
            |first_index| BTreeSet::from_iter(plan_packs((first_index..5000).map(create_chunk)));
        let (packs, max_count) = (plan(1), (CHUNK_BYTES as u32 / size_bytes).min(64) as usize);
        assert!(packs.iter().flatten().copied().eq(1..5000));
        assert!(packs.iter().all(|pack| pack.len() <= max_count));
        assert!(packs.len() <= 2 * 5000 / max_count);
        assert!(plan(0).difference(&packs).flatten().count() < 500);
    }
}
