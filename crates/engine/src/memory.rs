//! A live machine's memory: flat bytes, the set of dirty pages and the cached Merkle nodes.

use std::io;
use std::ops::Range;

use gerdt_vm::layout::{INPUT_BASE, LEAF_BYTES, OUTPUT_END, PAGE_BYTES, PARAMETERS_BASE};
use gerdt_vm::merkle::{NodeCache, PAGE_LEVEL, Page, ZERO_PAGE, hash_pages};
use gerdt_vm::{Hash, InitialMemory, Memory, MemoryTree, Program};

use crate::address_space::{AddressSpace, DataFile};
use crate::page_trees::{DirtyPage, LEAVES_PER_PAGE, LeafMask, MAX_TREE_COUNT, PageTrees};

/// Whether short runs of translated code change most pages of the regions that they mark as dirty.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteDensity {
    Dense,
    /// The next update of the tree decides.
    Measuring,
    Sparse,
}

pub(crate) struct GuestMemory {
    pub space: AddressSpace,
    pub initial: InitialMemory,
    /// Up to date except for the dirty pages.
    pub nodes: NodeCache,
    pub page_trees: PageTrees,
    pub write_density: WriteDensity,
    /// By page index.
    dirty_leaf_masks: Vec<LeafMask>,
    dirty_page_indices: Vec<u64>,
}

impl GuestMemory {
    /// Creates the memory before the first step. `program` and `data` are those of `initial`.
    pub fn new(
        initial: InitialMemory,
        program: &Program,
        data: Option<&DataFile>,
    ) -> io::Result<Self> {
        let mut space = AddressSpace::new(&initial.get_cpu().get_writable_ranges(), data)?;
        let input_pages = (INPUT_BASE / PAGE_BYTES..=PARAMETERS_BASE / PAGE_BYTES)
            .map(|index| (index, initial.get_page(index)));
        for (index, page) in
            program.get_pages().chain(input_pages).filter(|(_, page)| **page != ZERO_PAGE)
        {
            space.write_bytes(index * PAGE_BYTES, page);
        }
        let dirty_leaf_masks = vec![0; (OUTPUT_END / PAGE_BYTES) as usize];
        Ok(Self {
            space,
            initial,
            nodes: NodeCache::default(),
            page_trees: PageTrees::default(),
            write_density: WriteDensity::Dense,
            dirty_leaf_masks,
            dirty_page_indices: Vec::new(),
        })
    }

    /// Writes 1 to [`LEAF_BYTES`] `bytes` at the writable `address`.
    #[inline(always)]
    pub fn write_bytes(&mut self, address: u64, bytes: &[u8]) {
        assert!(bytes.len() as u64 <= LEAF_BYTES);
        self.space.write_bytes(address, bytes);
        self.mark_leaf_dirty(address / LEAF_BYTES);
        if address % LEAF_BYTES + bytes.len() as u64 > LEAF_BYTES {
            self.mark_leaf_dirty(address / LEAF_BYTES + 1);
        }
    }

    /// Records that the page-aligned, writable `addresses` may have changed.
    pub fn mark_range_dirty(&mut self, addresses: Range<u64>) {
        (addresses.start / PAGE_BYTES..addresses.end / PAGE_BYTES)
            .for_each(|index| self.mark_page_dirty(index, LeafMask::MAX));
    }

    #[inline(always)]
    fn mark_leaf_dirty(&mut self, leaf_index: u64) {
        let leaf_count = LEAVES_PER_PAGE as u64;
        self.mark_page_dirty(leaf_index / leaf_count, 1 << (leaf_index % leaf_count));
    }

    #[inline(always)]
    fn mark_page_dirty(&mut self, page_index: u64, leaf_mask: LeafMask) {
        let dirty_mask = &mut self.dirty_leaf_masks[page_index as usize];
        if *dirty_mask & leaf_mask != leaf_mask {
            std::hint::cold_path();
            if *dirty_mask == 0 {
                self.dirty_page_indices.push(page_index);
            }
            *dirty_mask |= leaf_mask;
        }
    }

    /// Rehashes the dirty leaves and returns the up-to-date tree.
    pub fn update_tree(&mut self) -> &Self {
        let take_page = |page_index| DirtyPage {
            page_index,
            bytes: read_page(&self.space, page_index),
            leaf_mask: std::mem::take(&mut self.dirty_leaf_masks[page_index as usize]),
        };
        let pages: Vec<_> = self.dirty_page_indices.drain(..).map(take_page).collect();
        let leaf_count: usize = pages.iter().map(|page| page.leaf_mask.count_ones() as usize).sum();
        let is_sparse = 2 * leaf_count <= pages.len() * LEAVES_PER_PAGE;
        let hashes = if is_sparse && pages.len() <= MAX_TREE_COUNT {
            self.page_trees.hash_pages(&pages)
        } else {
            self.page_trees.clear();
            hash_pages(&pages.iter().map(|page| page.bytes).collect::<Vec<_>>())
        };
        let nodes: Vec<_> = pages.iter().map(|page| page.page_index).zip(hashes).collect();
        if !is_sparse && self.write_density == WriteDensity::Measuring {
            self.write_density = self.measure_density(&nodes);
        }
        self.nodes.update_nodes(PAGE_LEVEL, nodes, &self.initial);
        self
    }

    /// Compares a sample of the dirty pages' new `nodes` with their old ones.
    fn measure_density(&self, nodes: &[(u64, Hash)]) -> WriteDensity {
        const SAMPLE_INTERVAL: usize = 17;
        let samples = nodes.iter().step_by(SAMPLE_INTERVAL);
        let changed =
            samples.clone().filter(|(index, hash)| self.get_node(PAGE_LEVEL, *index) != *hash);
        if 2 * changed.count() < samples.len() { WriteDensity::Sparse } else { WriteDensity::Dense }
    }
}

fn read_page(space: &AddressSpace, page_index: u64) -> &Page {
    space.get_bytes(page_index * PAGE_BYTES).unwrap_or(&ZERO_PAGE)
}

/// The nodes are current only after [`GuestMemory::update_tree`].
impl MemoryTree for GuestMemory {
    fn get_page(&self, page_index: u64) -> &Page {
        read_page(&self.space, page_index)
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes.get_node(level, index, &self.initial)
    }
}

/// Implements [`Memory::load`] on the pages of `tree`.
pub(crate) fn load_value(tree: &impl MemoryTree, address: u64, byte_count: usize) -> u64 {
    let (page_index, offset) = (address / PAGE_BYTES, (address % PAGE_BYTES) as usize);
    let bytes = &tree.get_page(page_index)[offset..];
    let next_bytes: &[u8] =
        if bytes.len() < byte_count { tree.get_page(page_index + 1) } else { &[] };
    (bytes.iter().chain(next_bytes).zip(0..byte_count))
        .fold(0, |value, (&byte, index)| value | u64::from(byte) << (8 * index))
}

impl Memory for GuestMemory {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        load_value(self, address, byte_count)
    }

    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        self.write_bytes(address, &value.to_le_bytes()[..byte_count]);
    }
}
