//! The reference machine's memory: copy-on-write pages over an [`InitialMemory`], rehashed incrementally.

use crate::dataset::ChunkError;
use crate::layout::{ADDRESS_SPACE_BYTES, PAGE_BYTES, v2};
use crate::merkle::{Leaf, MemoryTree, NodeCache, Page, ZERO_PAGE};
use crate::step::split_access;
use crate::{DatasetReader, Hash, InitialMemory, Memory, RoutineImage, StepError};

const PAGES_PER_TABLE: usize = 1024;

#[derive(Clone)]
struct WrittenPage {
    bytes: Page,
    is_dirty: bool,
}

type PageTable = [Option<Box<WrittenPage>>; PAGES_PER_TABLE];

#[derive(Clone)]
pub(crate) struct PagedMemory {
    pub initial: InitialMemory,
    /// A two-level page table, so that an empty memory costs 4 KiB.
    tables: Vec<Option<Box<PageTable>>>,
    /// Pages written since the last `update_hashes`.
    dirty_page_indices: Vec<u64>,
    nodes: NodeCache,
    pub dataset: DatasetReader,
}

impl PagedMemory {
    pub fn new(initial: InitialMemory) -> Self {
        let tables = vec![None; (ADDRESS_SPACE_BYTES / PAGE_BYTES) as usize / PAGES_PER_TABLE];
        Self {
            dataset: initial.open_dataset(),
            initial,
            tables,
            dirty_page_indices: Vec::new(),
            nodes: NodeCache::default(),
        }
    }

    /// Writes `bytes` at `address`, without a permission check.
    #[inline]
    pub fn write_bytes(&mut self, address: u64, bytes: &[u8]) {
        for (page_index, offset, range) in split_access(address, bytes.len(), PAGE_BYTES) {
            let page = self.get_written_page(page_index);
            page.bytes[offset..][..range.len()].copy_from_slice(&bytes[range]);
            if !std::mem::replace(&mut page.is_dirty, true) {
                self.dirty_page_indices.push(page_index);
            }
        }
    }

    /// Brings `get_node` up to date with the writes so far.
    pub fn update_hashes(&mut self) {
        let page_indices = std::mem::take(&mut self.dirty_page_indices);
        for &page_index in &page_indices {
            self.get_written_page(page_index).is_dirty = false;
        }
        let mut nodes = std::mem::take(&mut self.nodes);
        nodes.update_pages(
            page_indices.into_iter().map(|index| (index, self.get_page(index))),
            &self.initial,
        );
        self.nodes = nodes;
    }

    #[inline]
    fn get_written_page(&mut self, page_index: u64) -> &mut WrittenPage {
        let table = self.tables[page_index as usize / PAGES_PER_TABLE]
            .get_or_insert_with(|| Box::new([const { None }; _]));
        table[page_index as usize % PAGES_PER_TABLE].get_or_insert_with(|| {
            Box::new(WrittenPage { bytes: *self.initial.get_page(page_index), is_dirty: false })
        })
    }
}

impl MemoryTree for PagedMemory {
    #[inline]
    fn get_page(&self, page_index: u64) -> &Page {
        let table = self.tables[page_index as usize / PAGES_PER_TABLE].as_ref();
        match table.and_then(|table| table[page_index as usize % PAGES_PER_TABLE].as_ref()) {
            Some(page) => &page.bytes,
            None => self.initial.get_page(page_index),
        }
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes.get_node(level, index, &self.initial)
    }
}

impl Memory for PagedMemory {
    #[inline]
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        let mut bytes = [0; 8];
        for (page_index, offset, range) in split_access(address, byte_count, PAGE_BYTES) {
            let source = &self.get_page(page_index)[offset..][..range.len()];
            bytes[range].copy_from_slice(source);
        }
        u64::from_le_bytes(bytes)
    }

    #[inline]
    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        self.write_bytes(address, &value.to_le_bytes()[..byte_count]);
    }

    fn load_dataset_leaf(&mut self, slot: usize, offset: u64) -> Result<Leaf, ChunkError> {
        self.dataset.load_leaf(slot, offset)
    }

    fn replace_image(&mut self, image: &RoutineImage, clears_stack: bool) -> Result<(), StepError> {
        self.update_hashes();
        self.initial = self.initial.enter_routine().ok_or(StepError::RoutineStart)?;
        for index in 0..(image.size_bytes / PAGE_BYTES) as usize {
            if let Some(table) = &mut self.tables[index / PAGES_PER_TABLE] {
                table[index % PAGES_PER_TABLE] = None;
            }
        }
        self.nodes.reset_first_subtree(image.get_level(), &self.initial);
        for index in v2::STACK_BASE / PAGE_BYTES..v2::RESULT_BASE / PAGE_BYTES {
            if clears_stack && *self.get_page(index) != ZERO_PAGE {
                self.write_bytes(index * PAGE_BYTES, &ZERO_PAGE);
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn fetch_parcel(&mut self, address: u64) -> u32 {
        self.initial.program.read_code(address, 2).expect("a job's code range is its program's")
            as u32
    }
}
