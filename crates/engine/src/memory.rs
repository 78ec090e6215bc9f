//! A live machine's memory: flat bytes, the set of dirty pages and the cached Merkle nodes.

use std::collections::BTreeSet;
use std::io;
use std::ops::{Range, RangeInclusive};

use gerdt_vm::dataset::ChunkError;
use gerdt_vm::layout::{DATA_BASE, INPUT_BASE, LEAF_BYTES, PAGE_BYTES, PARAMETERS_BASE, v2};
use gerdt_vm::merkle::{
    Leaf, LeafTree, NodeCache, PAGE_LEVEL, Page, ZERO_PAGE, get_level, get_zero_hash, hash_pages,
};
use gerdt_vm::{
    DatasetReader, Hash, InitialMemory, Memory, MemoryTree, Program, RoutineImage, split_access,
};

use crate::address_space::{AddressSpace, DataFile};
use crate::mapping::HUGE_PAGE_BYTES;
use crate::snapshot::list_changed_chunks;
use crate::undo_log::UndoLog;

const INPUT_PAGE_INDICES: RangeInclusive<u64> =
    INPUT_BASE / PAGE_BYTES..=PARAMETERS_BASE / PAGE_BYTES;
pub(crate) const REGION_PAGE_COUNT: u64 = HUGE_PAGE_BYTES / PAGE_BYTES;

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
    pub dataset: DatasetReader,
    /// Up to date except for the dirty pages.
    pub nodes: NodeCache,
    /// If present, it records the calls of [`Self::store_bytes`]. Translated code bypasses it.
    pub undo_log: Option<UndoLog>,
    pub write_density: WriteDensity,
    /// Whether long runs leave their write protection in place. The host must then remove it before it writes.
    pub keeps_protection: bool,
    /// The indices of the huge pages that this memory's jobs have changed.
    resident_regions: BTreeSet<u64>,
    /// By page index.
    is_page_dirty: Vec<bool>,
    dirty_page_indices: Vec<u64>,
}

impl GuestMemory {
    /// Creates the memory before the first step. `program` and `data` are those of `initial`.
    pub fn new(
        initial: InitialMemory,
        program: &Program,
        data: Option<&DataFile>,
    ) -> io::Result<Self> {
        let cpu = initial.get_cpu();
        let readable_ranges =
            cpu.get_readable_ranges().map(|range| match program.checks_data_end() {
                true => range.start..range.end - range.end % PAGE_BYTES,
                false => range.start..range.end.next_multiple_of(PAGE_BYTES),
            });
        let mut space = AddressSpace::new(readable_ranges, &cpu.get_writable_ranges(), data)?;
        let input_pages = INPUT_PAGE_INDICES.map(|index| (index, initial.get_page(index)));
        for (index, page) in
            program.get_pages().chain(input_pages).filter(|(_, page)| **page != ZERO_PAGE)
        {
            space.write_bytes(index * PAGE_BYTES, page);
        }
        let writable_end = cpu.get_version().get_fixed_writable_range().end;
        let is_page_dirty = vec![false; (writable_end / PAGE_BYTES) as usize];
        Ok(Self {
            space,
            dataset: initial.open_dataset(),
            initial,
            nodes: NodeCache::default(),
            undo_log: None,
            write_density: WriteDensity::Dense,
            keeps_protection: false,
            resident_regions: BTreeSet::new(),
            is_page_dirty,
            dirty_page_indices: Vec::new(),
        })
    }

    /// Turns the memory of a finished job into `initial`, which has the same [layout](InitialMemory::has_same_layout).
    pub fn reset_memory(&mut self, initial: InitialMemory) -> io::Result<()> {
        let chunks =
            Vec::from_iter(list_changed_chunks(self).map(|(_, page_indices, _)| page_indices));
        if let Some(mut protection) = self.space.protection.take() {
            // The next job probably changes the same regions, so the next run must find them changed.
            for (&index, hash) in &mut protection.open_regions {
                *hash = self.get_region_node(index);
            }
            let is_open = |pages: &Range<u64>| {
                protection.open_regions.contains_key(&(pages.start / REGION_PAGE_COUNT))
            };
            let are_all_open = chunks.iter().all(is_open);
            self.space.protection = Some(protection);
            if !are_all_open {
                self.space.remove_protection()?;
            }
        }
        for index in chunks.into_iter().flatten() {
            self.space.write_bytes(index * PAGE_BYTES, initial.get_page(index));
        }
        for index in INPUT_PAGE_INDICES {
            if self.get_page(index) != initial.get_page(index)
                && self.space.is_readable(index * PAGE_BYTES, 1)
            {
                self.space.replace_page(index * PAGE_BYTES, initial.get_page(index))?;
            }
        }
        self.replace_tree(NodeCache::default());
        (self.dataset, self.write_density) = (initial.open_dataset(), WriteDensity::Dense);
        self.initial = initial;
        Ok(())
    }

    /// Adds the current job to [`Self::get_resident_bytes`], and returns that.
    pub fn update_resident_bytes(&mut self) -> u64 {
        let regions =
            list_changed_chunks(self).map(|(_, pages, _)| pages.start / REGION_PAGE_COUNT);
        self.resident_regions.extend(BTreeSet::from_iter(regions));
        self.get_resident_bytes()
    }

    /// Estimates the memory of the finished jobs, given huge pages, with the code and the data file.
    pub fn get_resident_bytes(&self) -> u64 {
        let cpu = self.initial.get_cpu();
        let data_bytes = cpu.get_file_ends().map_or(0, |ends| ends.data_end - DATA_BASE);
        self.resident_regions.len() as u64 * HUGE_PAGE_BYTES + cpu.code_end + data_bytes
    }

    /// Returns the cached node above the huge page at `index`.
    pub fn get_region_node(&self, index: u64) -> Hash {
        self.get_node(get_level(HUGE_PAGE_BYTES), index)
    }

    /// Replaces the model's image by the routine's `image`. `initial` is the routine's base.
    pub fn enter_routine(
        &mut self,
        initial: InitialMemory,
        image: &RoutineImage,
    ) -> io::Result<()> {
        self.update_tree();
        self.space.remove_protection()?;
        let addresses = initial.get_cpu().get_version().get_code_start()..image.size_bytes;
        self.space.allow_writes(addresses.clone())?;
        for index in addresses.start / PAGE_BYTES..addresses.end / PAGE_BYTES {
            if self.get_page(index) != initial.get_page(index) {
                self.space.write_bytes(index * PAGE_BYTES, initial.get_page(index));
            }
        }
        self.initial = initial;
        self.nodes.reset_first_subtree(image.get_level(), &self.initial);
        if self.initial.get_cpu().get_version().clears_routine_stack() {
            for index in v2::STACK_BASE / PAGE_BYTES..v2::RESULT_BASE / PAGE_BYTES {
                if self.get_node(PAGE_LEVEL, index) != get_zero_hash(PAGE_LEVEL) {
                    self.write_bytes(index * PAGE_BYTES, &ZERO_PAGE);
                }
            }
            self.update_tree();
        }
        Ok(())
    }

    /// Writes 1 to 8 `bytes` at the writable `address`.
    #[inline(always)]
    pub fn store_bytes(&mut self, address: u64, bytes: &[u8]) {
        if let Some(log) = &mut self.undo_log {
            let space = &self.space;
            let read_word = |address| *space.get_bytes(address).expect("address is writable");
            log.record_store(address, bytes.len(), read_word);
        }
        self.space.write_bytes(address, bytes);
        self.mark_page_dirty(address / PAGE_BYTES);
        if address % PAGE_BYTES + bytes.len() as u64 > PAGE_BYTES {
            self.mark_page_dirty(address / PAGE_BYTES + 1);
        }
    }

    /// Writes `bytes` at the writable `address`, bypassing the undo log.
    pub fn write_bytes(&mut self, address: u64, bytes: &[u8]) {
        self.space.write_bytes(address, bytes);
        self.mark_range_dirty(address..address + bytes.len() as u64);
    }

    /// Records that the writable `addresses` may have changed.
    pub fn mark_range_dirty(&mut self, addresses: Range<u64>) {
        (addresses.start / PAGE_BYTES..addresses.end.div_ceil(PAGE_BYTES))
            .for_each(|index| self.mark_page_dirty(index));
    }

    #[inline(always)]
    fn mark_page_dirty(&mut self, page_index: u64) {
        let is_dirty = &mut self.is_page_dirty[page_index as usize];
        if !*is_dirty {
            std::hint::cold_path();
            *is_dirty = true;
            self.dirty_page_indices.push(page_index);
        }
    }

    /// Whether the nodes above any of the writable `page_indices` are stale.
    pub fn has_dirty_page(&self, page_indices: &Range<u64>) -> bool {
        let indices = page_indices.start as usize..page_indices.end as usize;
        !self.dirty_page_indices.is_empty() && self.is_page_dirty[indices].contains(&true)
    }

    /// Replaces the tree by `nodes`, which are those of the current bytes.
    pub fn replace_tree(&mut self, nodes: NodeCache) {
        self.nodes = nodes;
        for index in self.dirty_page_indices.drain(..) {
            self.is_page_dirty[index as usize] = false;
        }
    }

    /// Rehashes the dirty pages and returns the up-to-date tree.
    pub fn update_tree(&mut self) -> &Self {
        self.update_other_pages(&[]);
        self
    }

    /// Updates every node that is not above one of the dirty pages `skipped_indices`.
    fn update_other_pages(&mut self, skipped_indices: &[u64]) {
        skipped_indices.iter().for_each(|&index| self.is_page_dirty[index as usize] = false);
        let mut indices = std::mem::take(&mut self.dirty_page_indices);
        indices.retain(|&index| std::mem::take(&mut self.is_page_dirty[index as usize]));
        skipped_indices.iter().for_each(|&index| self.mark_page_dirty(index));
        // The stable sort merges the long runs that whole regions leave.
        indices.sort();

        let hashes = hash_pages(&Vec::from_iter(indices.iter().map(|&index| self.get_page(index))));
        if self.write_density == WriteDensity::Measuring && skipped_indices.is_empty() {
            self.write_density = self.measure_density(&indices, &hashes);
        }
        self.nodes.update_nodes(PAGE_LEVEL, indices, hashes, &self.initial);
    }

    /// Ends the undo log, whose last state is the current one, and returns the hashes of its states.
    pub fn compute_logged_hashes(&mut self) -> Vec<Hash> {
        let log = self.undo_log.take().unwrap_or_default().sort_entries();
        let page_indices = log.list_page_indices();
        self.update_other_pages(&page_indices);
        let get_sibling = |level, index: u32| self.get_node(level, index.into());
        log.compute_hashes(self.list_leaves(&page_indices), get_sibling)
    }

    /// Yields every leaf of the pages at `page_indices`, with its index.
    pub fn list_leaves(&self, page_indices: &[u64]) -> impl Iterator<Item = (u32, &Leaf)> {
        let leaves = page_indices.iter().flat_map(|&index| {
            ((index as u32) << PAGE_LEVEL..).zip(self.get_page(index).as_chunks().0)
        });
        leaves.inspect(|&(index, _)| {
            let address = u64::from(index) * LEAF_BYTES + 2 * PAGE_BYTES;
            self.space.prefetch_range(address..address + LEAF_BYTES);
        })
    }

    /// Compares a sample of the dirty pages' new `hashes` with their old ones.
    fn measure_density(&self, indices: &[u64], hashes: &[Hash]) -> WriteDensity {
        const SAMPLE_INTERVAL: usize = 17;
        let samples = indices.iter().zip(hashes).step_by(SAMPLE_INTERVAL);
        let changed =
            samples.clone().filter(|(index, hash)| self.get_node(PAGE_LEVEL, **index) != **hash);
        if 2 * changed.count() < samples.len() { WriteDensity::Sparse } else { WriteDensity::Dense }
    }
}

/// The nodes are current only after [`GuestMemory::update_tree`].
impl MemoryTree for GuestMemory {
    fn get_page(&self, page_index: u64) -> &Page {
        self.space
            .get_bytes(page_index * PAGE_BYTES)
            .unwrap_or_else(|| self.initial.get_page(page_index))
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes.get_node(level, index, &self.initial)
    }
}

/// Implements [`Memory::load`] on the leaves that `get_leaf` returns by index.
pub(crate) fn load_value<'a>(
    address: u64,
    byte_count: usize,
    get_leaf: impl Fn(u64) -> &'a Leaf,
) -> u64 {
    let mut bytes = [0; 8];
    for (index, offset, range) in split_access(address, byte_count, LEAF_BYTES) {
        let source = &get_leaf(index)[offset..][..range.len()];
        bytes[range].copy_from_slice(source);
    }
    u64::from_le_bytes(bytes)
}

impl Memory for GuestMemory {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        load_value(address, byte_count, |index| self.get_leaf(index))
    }

    fn store_leaf(&mut self, address: u64, leaf: &Leaf) {
        if let Some(log) = &mut self.undo_log {
            let read_word = |address| *self.space.get_bytes(address).expect("address is writable");
            log.record_store(address, leaf.len(), read_word);
        }
        self.write_bytes(address, leaf);
    }

    fn load_dataset_leaf(&mut self, slot: usize, offset: u64) -> Result<Leaf, ChunkError> {
        self.dataset.load_leaf(slot, offset)
    }

    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        self.store_bytes(address, &value.to_le_bytes()[..byte_count]);
    }
}
