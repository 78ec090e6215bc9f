//! Computes the hashes of many close states from the last one and the words that stores replaced.

use gerdt_vm::layout::{LEAF_BYTES, PAGE_BYTES};
use gerdt_vm::merkle::{Leaf, ROOT_LEVEL};
use gerdt_vm::{Cpu, Hash};

use crate::tree_level::{TreeLevel, VersionList};

pub(crate) type Word = [u8; WORD_BYTES as usize];
const WORD_BYTES: u64 = 8;
/// Subtrees of this level are hashed one after another, so that their nodes stay in the L2 cache.
const BATCH_LEVEL: u32 = 9;

/// The stores since the first recorded state.
#[derive(Default)]
pub(crate) struct UndoLog {
    entries: Vec<Entry>,
    cpus: Vec<Cpu>,
}

struct Entry {
    address: u32,
    /// The states that were recorded before the store.
    state_count: u32,
    old_word: Word,
}

impl Entry {
    fn get_leaf_index(&self) -> u32 {
        self.address / LEAF_BYTES as u32
    }
}

/// A log whose last state is the memory's current one. Its entries are ordered by leaf, then by time.
pub(crate) struct SortedLog(UndoLog);

/// The versions of the leaves of some subtrees.
#[derive(Default)]
struct LeafBatch<'a> {
    versions: VersionList,
    /// The current leaf, or `None` for the next element of `old_leaves`.
    current_leaves: Vec<Option<&'a Leaf>>,
    old_leaves: Vec<Leaf>,
}

impl UndoLog {
    /// Saves the words that a store of `byte_count` bytes at `address` is about to change.
    #[inline(never)]
    pub fn record_store(
        &mut self,
        address: u64,
        byte_count: usize,
        read_word: impl Fn(u64) -> Word,
    ) {
        let state_count = self.cpus.len() as u32;
        for index in address / WORD_BYTES..(address + byte_count as u64).div_ceil(WORD_BYTES) {
            let address = index * WORD_BYTES;
            let old_word = read_word(address);
            self.entries.push(Entry { address: address as u32, state_count, old_word });
        }
    }

    /// Requests [`Cpu::compute_hash`] of `cpu` with the current memory.
    pub fn record_state(&mut self, cpu: &Cpu) {
        self.cpus.push(cpu.clone());
    }

    pub fn sort_entries(mut self) -> SortedLog {
        self.entries.sort_by_key(Entry::get_leaf_index);
        SortedLog(self)
    }
}

impl SortedLog {
    /// Returns the indices of the written pages in ascending order.
    pub fn list_page_indices(&self) -> Vec<u64> {
        let entries = self.0.entries.iter();
        let mut indices =
            Vec::from_iter(entries.map(|entry| u64::from(entry.address) / PAGE_BYTES));
        indices.dedup();
        indices
    }

    /// Computes the hash of each recorded state.
    ///
    /// `leaves` yields current leaves in ascending order of index, among them all written ones.
    /// `get_sibling` returns, by level and index, the root of a subtree that has none of `leaves`.
    pub fn compute_hashes<'a>(
        &self,
        leaves: impl Iterator<Item = (u32, &'a Leaf)>,
        get_sibling: impl Fn(u32, u32) -> Hash,
    ) -> Vec<Hash> {
        let compute_ancestors = |nodes: TreeLevel, level| {
            (nodes.level..level).fold(nodes, |nodes, _| nodes.compute_parents(&get_sibling))
        };
        let (mut entries, state_count) = (self.0.entries.as_slice(), self.0.cpus.len() as u32);
        let (mut batch, mut subtree_roots) = (LeafBatch::default(), TreeLevel::default());
        let mut leaves = leaves.peekable();
        while let Some((index, leaf)) = leaves.next() {
            let entry_count =
                entries.iter().take_while(|entry| entry.get_leaf_index() == index).count();
            batch.push_leaf(index, leaf, &entries[..entry_count], state_count);
            entries = &entries[entry_count..];
            let is_full = batch.current_leaves.len() >= 1 << BATCH_LEVEL;
            if leaves.peek().is_none_or(|next| is_full && (next.0 ^ index) >> BATCH_LEVEL != 0) {
                subtree_roots.append_nodes(compute_ancestors(batch.take_level(), BATCH_LEVEL));
            }
        }
        assert!(entries.is_empty(), "leaves must include every written leaf");
        let roots = compute_ancestors(subtree_roots, ROOT_LEVEL);
        let compute_hash = |(cpu, age): (&Cpu, u32)| {
            cpu.compute_hash(&roots.find_node(0, age).unwrap_or_else(|| get_sibling(ROOT_LEVEL, 0)))
        };
        self.0.cpus.iter().zip((0..state_count).rev()).map(compute_hash).collect()
    }
}

impl<'a> LeafBatch<'a> {
    /// Adds the current `leaf`, and the older versions that its `entries` restore.
    fn push_leaf(&mut self, index: u32, leaf: &'a Leaf, entries: &[Entry], state_count: u32) {
        self.versions.push_node(index);
        self.current_leaves.push(Some(leaf));
        let mut age = 0;
        for entry in entries.iter().rev() {
            if age != state_count - entry.state_count {
                match age {
                    0 => self.old_leaves.push(*leaf),
                    _ => self.old_leaves.extend_from_within(self.old_leaves.len() - 1..),
                }
                age = state_count - entry.state_count;
                self.versions.push_version(age);
                self.current_leaves.push(None);
            }
            let old_leaf = self.old_leaves.last_mut().expect("a state follows every store");
            let word_index = u64::from(entry.address) % LEAF_BYTES / WORD_BYTES;
            old_leaf.as_chunks_mut().0[word_index as usize] = entry.old_word;
        }
    }

    /// Hashes the leaves and empties the batch.
    fn take_level(&mut self) -> TreeLevel {
        let mut old_leaves = self.old_leaves.iter();
        let leaves =
            self.current_leaves.drain(..).filter_map(|leaf| leaf.or_else(|| old_leaves.next()));
        let level =
            TreeLevel::from_versions(std::mem::take(&mut self.versions), &Vec::from_iter(leaves));
        self.old_leaves.clear();
        level
    }
}
