//! The binary Merkle tree over the address space.
//!
//! A leaf hash is `keyed_hash(LEAF_KEY, 256 bytes)` and a node hash is `keyed_hash(NODE_KEY, left || right)`.
//! Neither depends on its position, so hashes can be batched and zero subtrees precomputed.
//! Level 0 holds the leaf hashes. Only levels from [`PAGE_LEVEL`] up are cached.

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx512;

use std::{collections::BTreeMap, sync::LazyLock};

use blake3::{IncrementCounter, platform};

#[cfg(target_arch = "x86_64")]
use self::avx512::Avx512;
use crate::dataset::DATASET_LEVEL;
use crate::hash::{DomainKey, Hash, create_domain_key};
use crate::layout::{ADDRESS_SPACE_BYTES, LEAF_BYTES, PAGE_BYTES};

/// The bytes of a leaf.
pub type Leaf = [u8; LEAF_BYTES as usize];
/// The bytes of a page.
pub type Page = [u8; PAGE_BYTES as usize];

/// BLAKE3 key of leaf hashes.
pub const LEAF_KEY: [u8; 32] = create_domain_key("gerdt machine 1 leaf");
/// BLAKE3 key of node hashes.
pub const NODE_KEY: [u8; 32] = create_domain_key("gerdt machine 1 node");
/// Level of the nodes that cover one page.
pub const PAGE_LEVEL: u32 = get_level(PAGE_BYTES);
/// Level of the root, and the number of siblings in a leaf's proof.
pub const ROOT_LEVEL: u32 = get_level(ADDRESS_SPACE_BYTES);
/// A page that was never written.
pub static ZERO_PAGE: Page = [0; PAGE_BYTES as usize];

/// Fills all SIMD lanes. The intermediate hashes of so many pages fit the L1 cache.
const BATCH_INPUT_COUNT: usize = 32;
// BLAKE3's domain flags.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Read access to a complete memory whose hashes are up to date.
pub trait MemoryTree {
    /// Returns the page at address `page_index * PAGE_BYTES`.
    fn get_page(&self, page_index: u64) -> &Page;
    /// Returns the node at `index` of `level`, where `PAGE_LEVEL <= level <= ROOT_LEVEL`.
    fn get_node(&self, level: u32, index: u64) -> Hash;
}

/// What a proof reads: the leaves that a step accesses, and their paths. The rest may be missing.
pub trait LeafTree {
    /// Returns the leaf at address `index * LEAF_BYTES`.
    fn get_leaf(&self, index: u64) -> &Leaf;
    /// Returns the node at `index` of `level <= ROOT_LEVEL`.
    fn compute_node(&self, level: u32, index: u64) -> Hash;
}

impl<T: MemoryTree> LeafTree for T {
    fn get_leaf(&self, index: u64) -> &Leaf {
        let leaves = self.get_page(index >> PAGE_LEVEL).as_chunks().0;
        &leaves[index as usize % leaves.len()]
    }

    fn compute_node(&self, level: u32, index: u64) -> Hash {
        match level {
            0 => hash_leaf(self.get_leaf(index)),
            PAGE_LEVEL.. => self.get_node(level, index),
            _ => hash_node(
                &self.compute_node(level - 1, 2 * index),
                &self.compute_node(level - 1, 2 * index + 1),
            ),
        }
    }
}

/// Returns the level of a node that covers `byte_count` bytes, a power of two.
pub const fn get_level(byte_count: u64) -> u32 {
    (byte_count / LEAF_BYTES).ilog2()
}

/// Hashes one leaf.
pub fn hash_leaf(leaf: &Leaf) -> Hash {
    blake3::keyed_hash(&LEAF_KEY, leaf).into()
}

/// Hashes two children into their parent.
pub fn hash_node(left: &Hash, right: &Hash) -> Hash {
    blake3::keyed_hash(&NODE_KEY, [left.0, right.0].as_flattened()).into()
}

/// Hashes the `node` at `index` of its level and its `sibling` into their parent.
pub(crate) fn hash_with_sibling(index: u64, node: &Hash, sibling: &Hash) -> Hash {
    if index.is_multiple_of(2) { hash_node(node, sibling) } else { hash_node(sibling, node) }
}

/// Returns the root of an all-zero subtree at `level <= DATASET_LEVEL`.
pub fn get_zero_hash(level: u32) -> Hash {
    static ZERO_HASHES: LazyLock<Vec<Hash>> = LazyLock::new(|| {
        std::iter::successors(Some(hash_leaf(&[0; _])), |child| Some(hash_node(child, child)))
            .take(DATASET_LEVEL as usize + 1)
            .collect()
    });
    ZERO_HASHES[level as usize]
}

/// Computes [`hash_leaf`] of each of `leaves` with SIMD. `hashes` must have the same length.
pub fn hash_leaves(leaves: &[&Leaf], hashes: &mut [[u8; 32]]) {
    hash_batch(&LEAF_KEY, leaves, hashes);
}

/// Computes [`hash_node`] of each of `child_pairs` with SIMD. `hashes` must have the same length.
pub fn hash_nodes(child_pairs: &[&[u8; 64]], hashes: &mut [[u8; 32]]) {
    hash_batch(&NODE_KEY, child_pairs, hashes);
}

/// `hash_many` is outside blake3's stable API: the version is pinned, and a test compares it with `keyed_hash`.
fn hash_batch<const N: usize>(key: &DomainKey, inputs: &[&[u8; N]], hashes: &mut [[u8; 32]]) {
    assert_eq!(inputs.len(), hashes.len());
    #[cfg(target_arch = "x86_64")]
    if inputs.len() >= BATCH_INPUT_COUNT
        && let Some(kernel) = Avx512::detect_support()
    {
        let ((batches, last_inputs), (outputs, last_hashes)) =
            (inputs.as_chunks(), hashes.as_chunks_mut());
        for (batch, output) in batches.iter().zip(outputs) {
            *output = kernel.hash_inputs(key, batch);
        }
        return hash_batch(key, last_inputs, last_hashes);
    }
    platform::Platform::detect().hash_many(
        inputs,
        &platform::words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        hashes.as_flattened_mut(),
    );
}

fn hash_page_batch(batch: &[&Page]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if let Some((kernel, batch)) = Avx512::detect_support().zip(batch.as_array()) {
        return kernel.hash_pages(batch).into();
    }
    let leaves: Vec<&Leaf> = batch.iter().flat_map(|page| page.as_chunks().0).collect();
    let mut hashes = vec![[0; 32]; leaves.len()];
    hash_leaves(&leaves, &mut hashes);
    for _ in 0..PAGE_LEVEL {
        let child_pairs: Vec<_> = hashes.as_flattened().as_chunks().0.iter().collect();
        let mut parents = vec![[0; 32]; child_pairs.len()];
        hash_nodes(&child_pairs, &mut parents);
        hashes = parents;
    }
    hashes
}

/// Computes the node at [`PAGE_LEVEL`] of each of `pages`.
pub fn hash_pages(pages: &[&Page]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(pages.len());
    while let Some(batch) = pages[hashes.len()..].chunks(BATCH_INPUT_COUNT).next() {
        // A test of every page would wait for cache misses that the hashing can overlap.
        if *batch[0] == ZERO_PAGE {
            hashes.push(get_zero_hash(PAGE_LEVEL));
        } else {
            hashes.extend(hash_page_batch(batch).into_iter().map(Hash));
        }
    }
    hashes
}

/// Appends zeros to `bytes` up to a whole number of pages.
pub(crate) fn pad_to_pages(mut bytes: Vec<u8>) -> Vec<u8> {
    let padded_length = bytes.len().next_multiple_of(PAGE_BYTES as usize);
    bytes.reserve_exact(padded_length - bytes.len());
    bytes.resize(padded_length, 0);
    bytes
}

/// Returns a page of a memory that is zero except for `bytes`, a whole number of pages, at `address`.
pub(crate) fn get_region_page(address: u64, bytes: &[u8], page_index: u64) -> &Page {
    let relative_index = page_index.checked_sub(address / PAGE_BYTES);
    relative_index.and_then(|index| bytes.as_chunks().0.get(index as usize)).unwrap_or(&ZERO_PAGE)
}

/// A memory in which every byte is zero.
pub(crate) struct ZeroMemory;

impl MemoryTree for ZeroMemory {
    fn get_page(&self, _page_index: u64) -> &Page {
        &ZERO_PAGE
    }

    fn get_node(&self, level: u32, _index: u64) -> Hash {
        get_zero_hash(level)
    }
}

/// The nodes in which a memory differs from a base memory.
#[derive(Clone, Debug, Default)]
pub struct NodeCache {
    /// Keyed by level and `index / GROUP_NODE_COUNT`: a map lookup per node would cost more than its hash.
    groups: BTreeMap<(u32, u64), Box<NodeGroup>>,
}

const GROUP_NODE_COUNT: u64 = 16;

/// Consecutive nodes of one level.
#[derive(Clone, Debug, Default)]
struct NodeGroup {
    /// One bit per element of `hashes` that is set.
    mask: u16,
    hashes: [[u8; 32]; GROUP_NODE_COUNT as usize],
}

impl NodeCache {
    /// Hashes a memory that is zero except for `bytes`, a whole number of pages, at `address`.
    pub(crate) fn from_bytes(address: u64, bytes: &[u8]) -> Self {
        let mut cache = Self::default();
        cache.update_pages((address / PAGE_BYTES..).zip(bytes.as_chunks().0), &ZeroMemory);
        cache
    }

    /// Returns the node at `index` of `level`, from `base` if it has not changed.
    pub fn get_node(&self, level: u32, index: u64, base: &impl MemoryTree) -> Hash {
        self.find_node(level, index).unwrap_or_else(|| base.get_node(level, index))
    }

    pub(crate) fn find_node(&self, level: u32, index: u64) -> Option<Hash> {
        self.groups.get(&(level, index / GROUP_NODE_COUNT))?.find_node(index)
    }

    /// Returns the memory that the nodes occupy.
    pub fn get_size_bytes(&self) -> u64 {
        (self.groups.len() * size_of::<NodeGroup>()) as u64
    }

    /// Returns the root of the aligned region of `byte_count` bytes at `address`, over a zero base.
    pub(crate) fn get_region_root(&self, address: u64, byte_count: u64) -> Hash {
        self.get_node(get_level(byte_count), address / byte_count, &ZeroMemory)
    }

    /// Makes the first subtree of `level` equal to that of `base`, which has replaced the earlier base.
    /// The two may differ only there.
    pub fn reset_first_subtree(&mut self, level: u32, base: &impl MemoryTree) {
        for (&(node_level, group_index), group) in self.groups.range_mut(..(level, 0)) {
            let count =
                (1u64 << (level - node_level)).saturating_sub(group_index * GROUP_NODE_COUNT);
            group.mask &= u16::MAX.unbounded_shl(count.min(GROUP_NODE_COUNT) as u32);
        }
        self.update_nodes(level, vec![0], vec![base.get_node(level, 0)], base);
    }

    /// Rehashes `pages`, given with their distinct page indices, and their ancestors.
    pub fn update_pages<'a>(
        &mut self,
        pages: impl IntoIterator<Item = (u64, &'a Page)>,
        base: &impl MemoryTree,
    ) {
        let mut pages = Vec::from_iter(pages);
        pages.sort_by_key(|(index, _)| *index);
        let (indices, pages): (Vec<u64>, Vec<&Page>) = pages.into_iter().unzip();
        self.update_nodes(PAGE_LEVEL, indices, hash_pages(&pages), base);
    }

    /// Replaces the nodes at the ascending `indices` of `level` by `hashes`, and rehashes their ancestors.
    pub fn update_nodes(
        &mut self,
        level: u32,
        mut indices: Vec<u64>,
        hashes: Vec<Hash>,
        base: &impl MemoryTree,
    ) {
        assert!(indices.is_sorted_by(|left, right| left < right) && indices.len() == hashes.len());
        let mut hashes = Vec::from_iter(hashes.into_iter().map(|hash| hash.0));
        let mut children = Vec::with_capacity(2 * hashes.len());
        for level in level..=ROOT_LEVEL {
            let mut start = 0;
            for members in indices.chunk_by(|left, right| left ^ right < GROUP_NODE_COUNT) {
                let group = self.groups.entry((level, members[0] / GROUP_NODE_COUNT)).or_default();
                group.insert_nodes(members, &hashes[start..]);
                if level < ROOT_LEVEL {
                    group.append_pairs(members, |index| base.get_node(level, index), &mut children);
                }
                start += members.len();
            }
            hashes.truncate(children.len() / 2);
            hash_nodes(&Vec::from_iter(children.as_flattened().as_chunks().0), &mut hashes);
            children.clear();
            indices.iter_mut().for_each(|index| *index /= 2);
            indices.dedup();
        }
    }
}

impl NodeGroup {
    fn find_node(&self, index: u64) -> Option<Hash> {
        let offset = index % GROUP_NODE_COUNT;
        (self.mask >> offset & 1 == 1).then(|| Hash(self.hashes[offset as usize]))
    }

    fn insert_nodes(&mut self, indices: &[u64], hashes: &[[u8; 32]]) {
        for (offset, hash) in indices.iter().map(|index| index % GROUP_NODE_COUNT).zip(hashes) {
            self.hashes[offset as usize] = *hash;
            self.mask |= 1 << offset;
        }
    }

    /// Appends to `children` both children of each parent of the ascending `indices`.
    fn append_pairs(
        &self,
        indices: &[u64],
        get_base_node: impl Fn(u64) -> Hash,
        children: &mut Vec<[u8; 32]>,
    ) {
        if indices.len() == self.hashes.len() {
            return children.extend_from_slice(&self.hashes);
        }
        let get_child = |index| self.find_node(index).unwrap_or_else(|| get_base_node(index)).0;
        for pair in indices.chunk_by(|left, right| left / 2 == right / 2) {
            children.extend([pair[0] & !1, pair[0] | 1].map(get_child));
        }
    }
}
