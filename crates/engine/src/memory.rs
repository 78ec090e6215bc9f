//! A live machine's memory: flat bytes, the set of dirty pages and the cached Merkle nodes.

use std::io;
use std::ops::Range;

use gerdt_vm::layout::{INPUT_BASE, OUTPUT_END, PAGE_BYTES, PARAMETERS_BASE};
use gerdt_vm::merkle::{NodeCache, Page, ZERO_PAGE};
use gerdt_vm::{Hash, InitialMemory, Memory, MemoryTree, Program};

use crate::address_space::{AddressSpace, DataFile};

pub(crate) struct GuestMemory {
    pub space: AddressSpace,
    pub initial: InitialMemory,
    /// Up to date except for the dirty pages.
    pub nodes: NodeCache,
    dirty_bitmap: Vec<u64>,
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
        let dirty_bitmap = vec![0; (OUTPUT_END / PAGE_BYTES).div_ceil(64) as usize];
        Ok(Self {
            space,
            initial,
            nodes: NodeCache::default(),
            dirty_bitmap,
            dirty_page_indices: Vec::new(),
        })
    }

    /// Writes 1 to [`PAGE_BYTES`] `bytes` at the writable `address`.
    #[inline(always)]
    pub fn write_bytes(&mut self, address: u64, bytes: &[u8]) {
        self.space.write_bytes(address, bytes);
        self.mark_page_dirty(address / PAGE_BYTES);
        if address % PAGE_BYTES + bytes.len() as u64 > PAGE_BYTES {
            self.mark_page_dirty(address / PAGE_BYTES + 1);
        }
    }

    /// Records that the page-aligned, writable `addresses` may have changed.
    pub fn mark_range_dirty(&mut self, addresses: Range<u64>) {
        (addresses.start / PAGE_BYTES..addresses.end / PAGE_BYTES)
            .for_each(|index| self.mark_page_dirty(index));
    }

    #[inline(always)]
    fn mark_page_dirty(&mut self, page_index: u64) {
        let (word, bit) =
            (&mut self.dirty_bitmap[page_index as usize / 64], 1 << (page_index % 64));
        if *word & bit == 0 {
            std::hint::cold_path();
            *word |= bit;
            self.dirty_page_indices.push(page_index);
        }
    }

    /// Rehashes the dirty pages and returns the up-to-date tree.
    pub fn update_tree(&mut self) -> &Self {
        for &page_index in &self.dirty_page_indices {
            self.dirty_bitmap[page_index as usize / 64] = 0;
        }
        let pages =
            self.dirty_page_indices.drain(..).map(|index| (index, read_page(&self.space, index)));
        self.nodes.update_pages(pages, &self.initial);
        self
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
