//! The index of a dataset or data file: its chunk roots, and the packs that hold those chunks.
//!
//! It is outside the commitment, so a dataset has one root however it was packed.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::data::{DataEncoding, DataName};
use gerdt_types::storage::{EncodingNumber, ShardCommitment};
use gerdt_types::tables::Encodings;
use gerdt_types::{Hash, StateRead, StorageError, TableRead, decode, encode};
use gerdt_vm::MAX_DATA_BYTES;
use gerdt_vm::dataset::{CHUNK_BYTES, ChunkTree, DATASET_LEVEL, get_zero_chunk_root};
use gerdt_vm::merkle::{get_level, get_zero_hash, hash_node};

use crate::{ChunkSummary, compute_pack_bytes, compute_pack_root};

/// All that a reader needs to download and verify a pack, without asking the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackEntry {
    pub number: EncodingNumber,
    pub shards: ShardCommitment,
    /// Every chunk of the pack, also those that only other datasets have.
    pub chunks: Vec<ChunkSummary>,
}

impl PackEntry {
    pub fn compute_encoding(&self) -> DataEncoding {
        DataEncoding {
            indexed_name: None,
            content_root: compute_pack_root(&self.chunks),
            size_bytes: compute_pack_bytes(&self.chunks),
            shards: self.shards,
        }
    }
}

/// Returns the bytes of an index.
pub fn encode_index(tree: &ChunkTree, packs: &[PackEntry]) -> Vec<u8> {
    encode(&(tree.list_chunk_roots(), packs))
}

/// An index that has the chunk roots of its name, and a pack for each.
pub struct DataIndex {
    tree: ChunkTree,
    packs: Vec<PackEntry>,
    /// The pack and the size of each chunk, by root.
    locations: HashMap<Hash, (u32, u32)>,
}

impl DataIndex {
    /// Decodes untrusted `bytes`, unless they are no index of `name`.
    pub fn decode(bytes: &[u8], name: DataName) -> Option<Self> {
        let (roots, packs): (Vec<Hash>, Vec<PackEntry>) = decode(bytes).ok()?;
        let mut locations = HashMap::new();
        for (pack_index, pack) in (0..).zip(&packs) {
            let chunks = pack.chunks.iter();
            locations.extend(chunks.map(|chunk| (chunk.root, (pack_index, chunk.size_bytes))));
        }
        let (expected_root, end_offset) = match name {
            DataName::Dataset(root) => (root, u64::MAX),
            // A file is the start of a dataset's space, and every byte beyond its length is zero.
            DataName::File(file) => {
                let levels = get_level(MAX_DATA_BYTES)..DATASET_LEVEL;
                let hash_parent = |node, level| hash_node(&node, &get_zero_hash(level));
                (levels.fold(file.root, hash_parent), file.length_bytes)
            }
        };
        let is_located = |(index, root): (u64, &Hash)| {
            let fits = |&(_, size): &(_, u32)| index * CHUNK_BYTES + u64::from(size) <= end_offset;
            *root == get_zero_chunk_root() || locations.get(root).is_some_and(fits)
        };
        (0..).zip(&roots).all(is_located).then_some(())?;
        let tree = ChunkTree::new(roots).filter(|tree| tree.get_root() == expected_root)?;
        Some(Self { tree, packs, locations })
    }

    /// Returns whether `state` has stored each pack as the index describes it. Stored packs are never
    /// deleted, so every chunk is then readable for good.
    pub fn has_only_stored_packs(&self, state: &impl StateRead) -> Result<bool, StorageError> {
        for pack in &self.packs {
            let row = state.get_row::<Encodings>(&pack.number)?.filter(|row| row.is_stored());
            if row.as_ref().and_then(DataEncoding::from_row) != Some(pack.compute_encoding()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn get_tree(&self) -> &ChunkTree {
        &self.tree
    }

    /// Returns a pack that holds the chunk with `root`.
    pub fn find_pack(&self, root: &Hash) -> Option<&PackEntry> {
        self.locations.get(root).map(|location| &self.packs[location.0 as usize])
    }
}
