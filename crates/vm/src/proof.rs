//! Leaf proofs, and the partial memory that a few of them define.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::RoutineImage;
use crate::dataset::ChunkError;
use crate::layout::{ADDRESS_SPACE_BYTES, LEAF_BYTES, v2, v4};
use crate::merkle::{
    Leaf, LeafTree, ROOT_LEVEL, get_level, get_zero_hash, hash_leaf, hash_with_sibling,
};
use crate::step::{Memory, StepError, split_access};

/// A leaf and its Merkle path.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
pub struct LeafProof {
    /// The leaf's address divided by [`LEAF_BYTES`].
    pub index: u64,
    #[serde(with = "hex")]
    #[schemars(with = "crate::HexSchema")]
    pub bytes: Leaf,
    /// The sibling at each level, from the leaf up.
    pub siblings: [Hash; ROOT_LEVEL as usize],
}

impl LeafProof {
    /// Proves the leaf at `index` of `tree`.
    pub(crate) fn new(tree: &impl LeafTree, index: u64) -> Self {
        let siblings =
            std::array::from_fn(|level| tree.compute_node(level as u32, (index >> level) ^ 1));
        Self { index, bytes: *tree.get_leaf(index), siblings }
    }

    /// Whether the leaf is at `index` under `root`.
    pub(crate) fn is_valid(&self, root: &Hash) -> bool {
        self.index < ADDRESS_SPACE_BYTES / LEAF_BYTES
            && self.compute_path()[ROOT_LEVEL as usize] == *root
    }

    /// Computes the leaf's hash and its ancestors, indexed by level.
    pub(crate) fn compute_path(&self) -> [Hash; ROOT_LEVEL as usize + 1] {
        let mut path = [hash_leaf(&self.bytes); _];
        for (level, sibling) in self.siblings.iter().enumerate() {
            path[level + 1] = hash_with_sibling(self.index >> level, &path[level], sibling);
        }
        path
    }
}

/// The memory of one step: only the leaves that it accesses, each requested once from `prove_leaf`.
///
/// The prover and the verifier both run on it, so they agree on which leaves a witness holds.
pub(crate) struct PartialMemory<F> {
    pub root: Hash,
    /// Proofs under the current `root`.
    proofs: BTreeMap<u64, LeafProof>,
    /// Returns the proof of a leaf index under the initial root.
    prove_leaf: F,
    /// What a read of the dataset gets, and the index that the step has asked for.
    pub dataset_leaf: Leaf,
    pub dataset_index: Option<u64>,
}

impl<F: FnMut(u64) -> LeafProof> PartialMemory<F> {
    pub fn new(root: Hash, prove_leaf: F) -> Self {
        Self {
            root,
            proofs: BTreeMap::new(),
            prove_leaf,
            dataset_leaf: [0; _],
            dataset_index: None,
        }
    }

    pub fn get_proof(&mut self, index: u64) -> &mut LeafProof {
        self.proofs.entry(index).or_insert_with(|| (self.prove_leaf)(index))
    }

    /// Propagates a change of the leaf at `index` to the root and to the other proofs.
    fn rehash_leaf(&mut self, index: u64) {
        let path = self.get_proof(index).compute_path();
        self.root = path[ROOT_LEVEL as usize];
        for (other_index, other_proof) in &mut self.proofs {
            // Two paths are siblings at the highest bit in which their indices differ.
            if let Some(level) = (index ^ other_index).checked_ilog2() {
                other_proof.siblings[level as usize] = path[level as usize];
            }
        }
    }
}

impl<F: FnMut(u64) -> LeafProof> Memory for PartialMemory<F> {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        let mut bytes = [0; 8];
        for (index, offset, range) in split_access(address, byte_count, LEAF_BYTES) {
            let source = &self.get_proof(index).bytes[offset..][..range.len()];
            bytes[range].copy_from_slice(source);
        }
        u64::from_le_bytes(bytes)
    }

    fn store_leaf(&mut self, address: u64, leaf: &Leaf) {
        self.get_proof(address / LEAF_BYTES).bytes = *leaf;
        self.rehash_leaf(address / LEAF_BYTES);
    }

    fn load_dataset_leaf(&mut self, _slot: usize, offset: u64) -> Result<Leaf, ChunkError> {
        self.dataset_index = Some(offset / LEAF_BYTES);
        Ok(self.dataset_leaf)
    }

    /// This is the last access of its step, so the proofs need no update.
    fn replace_image(&mut self, image: &RoutineImage, clears_stack: bool) -> Result<(), StepError> {
        let mut siblings = self.get_proof(v4::ROUTINE_ADDRESS / LEAF_BYTES).siblings;
        if clears_stack {
            // The image lies in the lower half of the memory, and the stack is a subtree of the upper half.
            let (index, upper_level) = (v2::STACK_BASE / LEAF_BYTES, ROOT_LEVEL as usize - 1);
            let stack_level = get_level(v2::RESULT_BASE - v2::STACK_BASE);
            let stack_siblings = self.get_proof(index).siblings;
            siblings[upper_level] = (stack_level as usize..upper_level)
                .fold(get_zero_hash(stack_level), |node, level| {
                    hash_with_sibling(index >> level, &node, &stack_siblings[level])
                });
        }
        let ancestors = siblings[image.get_level() as usize..].iter();
        self.root =
            ancestors.fold(image.root, |node, sibling| hash_with_sibling(0, &node, sibling));
        Ok(())
    }

    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        // `prove_leaf` proves under the initial root, so request both leaves of a straddling
        // store before changing either. A store is the last access of its step.
        self.load(address, byte_count);
        for (index, offset, range) in split_access(address, byte_count, LEAF_BYTES) {
            self.get_proof(index).bytes[offset..][..range.len()]
                .copy_from_slice(&value.to_le_bytes()[range]);
            self.rehash_leaf(index);
        }
    }
}
