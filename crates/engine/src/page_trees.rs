//! The Merkle nodes inside recently written pages.
//!
//! A page costs 79 compressions and one leaf with its path costs 8. A dissection's hashes are a few
//! thousand stores apart, so with scattered stores it would otherwise rehash most of the memory each time.

use std::collections::HashMap;

use gerdt_vm::Hash;
use gerdt_vm::merkle::{Leaf, PAGE_LEVEL, Page, hash_leaves, hash_nodes};

/// One bit per leaf of a page.
pub(crate) type LeafMask = u16;
pub(crate) const LEAVES_PER_PAGE: usize = 1 << PAGE_LEVEL;
const _: () = assert!(LeafMask::BITS as usize == LEAVES_PER_PAGE);
/// Bounds the trees of one machine to 8 MiB.
pub(crate) const MAX_TREE_COUNT: usize = 8192;

/// In heap order: element 1 is the root, and the children of `n` are `2n` and `2n + 1`.
type PageTree = [[u8; 32]; 2 * LEAVES_PER_PAGE];

pub(crate) struct DirtyPage<'a> {
    pub page_index: u64,
    pub bytes: &'a Page,
    pub leaf_mask: LeafMask,
}

/// It must be cleared when a page changes and is not passed to [`Self::hash_pages`].
#[derive(Default)]
pub(crate) struct PageTrees {
    /// By page index.
    tree_indices: HashMap<u64, usize>,
    trees: Vec<PageTree>,
}

impl PageTrees {
    pub fn clear(&mut self) {
        self.tree_indices.clear();
        self.trees.clear();
    }

    pub fn get_size_bytes(&self) -> u64 {
        (self.trees.capacity() * size_of::<PageTree>()) as u64
    }

    /// Returns the root of each of the distinct `pages`, of which there are at most [`MAX_TREE_COUNT`].
    pub fn hash_pages(&mut self, pages: &[DirtyPage]) -> Vec<Hash> {
        // Keeps a batch's trees in the processor's cache from one level to the next.
        const BATCH_PAGE_COUNT: usize = 128;
        if self.trees.len() + pages.len() > MAX_TREE_COUNT {
            self.clear();
        }
        pages.chunks(BATCH_PAGE_COUNT).flat_map(|batch| self.hash_batch(batch)).collect()
    }

    fn hash_batch(&mut self, pages: &[DirtyPage]) -> Vec<Hash> {
        // The tree index and the element of each stale node of the current level.
        let (mut nodes, mut leaves) = (Vec::new(), Vec::<&Leaf>::new());
        for page in pages {
            let (tree_index, mut leaf_mask) = self.ensure_tree(page);
            while let Some(leaf_index) = leaf_mask.checked_ilog2() {
                leaf_mask ^= 1 << leaf_index;
                nodes.push((tree_index, LEAVES_PER_PAGE + leaf_index as usize));
                leaves.push(&page.bytes.as_chunks().0[leaf_index as usize]);
            }
        }
        let mut hashes = vec![[0; 32]; nodes.len()];
        hash_leaves(&leaves, &mut hashes);
        for _ in 0..PAGE_LEVEL {
            for ((tree_index, element), hash) in nodes.iter_mut().zip(&hashes) {
                self.trees[*tree_index][*element] = *hash;
                *element /= 2;
            }
            nodes.dedup();
            hashes.truncate(nodes.len());
            let get_children = |&(tree_index, element): &(usize, usize)| {
                &self.trees[tree_index].as_flattened().as_chunks().0[element]
            };
            hash_nodes(&nodes.iter().map(get_children).collect::<Vec<_>>(), &mut hashes);
        }
        hashes.into_iter().map(Hash).collect()
    }

    /// Returns the index of the tree of `page`, and the leaves that are stale in it.
    fn ensure_tree(&mut self, page: &DirtyPage) -> (usize, LeafMask) {
        let tree_index = *self.tree_indices.entry(page.page_index).or_insert(self.trees.len());
        if tree_index < self.trees.len() {
            return (tree_index, page.leaf_mask);
        }
        self.trees.push(PageTree::default());
        (tree_index, LeafMask::MAX)
    }
}
