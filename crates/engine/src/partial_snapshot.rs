//! Snapshots of only the pages that a few thousand steps access, with their Merkle paths.
//!
//! They are small enough to keep one for each of hundreds of games, and they answer a game's last
//! dissections and its witness without running the job up to that step again.

use std::collections::{BTreeMap, BTreeSet};

use gerdt_vm::layout::PAGE_BYTES;
use gerdt_vm::merkle::{NodeCache, PAGE_LEVEL, Page, ROOT_LEVEL};
use gerdt_vm::{Cpu, Hash, Memory, MemoryTree, Status, Witness, execute_step};

use crate::memory::{GuestMemory, load_value};

/// Recording stops at this many pages.
const MAX_PAGE_COUNT: usize = 24;

pub(crate) struct PartialSnapshot {
    cpu: Cpu,
    /// Every step before this one accesses only `pages` and leaves the machine running.
    end_step: u64,
    pages: BTreeMap<u64, Box<Page>>,
    /// The ancestors of `pages` and their siblings, by level and index.
    nodes: BTreeMap<(u32, u64), Hash>,
}

/// Saves each page of `memory` before its first access.
struct RecordingMemory<'a> {
    memory: &'a mut GuestMemory,
    pages: BTreeMap<u64, Box<Page>>,
}

/// A copy-on-write view of a snapshot's pages.
struct OverlayMemory<'a> {
    snapshot: &'a PartialSnapshot,
    pages: BTreeMap<u64, Box<Page>>,
    dirty_page_indices: BTreeSet<u64>,
    nodes: NodeCache,
}

impl PartialSnapshot {
    /// Saves the state of `cpu` and `memory`, and advances them by at most `step_count` steps.
    pub fn record_steps(cpu: &mut Cpu, memory: &mut GuestMemory, step_count: u64) -> Self {
        memory.update_tree();
        let (start_cpu, mut end_step) = (cpu.clone(), cpu.step_count);
        let mut recorder = RecordingMemory { memory, pages: BTreeMap::new() };
        while end_step - start_cpu.step_count < step_count && recorder.pages.len() < MAX_PAGE_COUNT
        {
            execute_step(cpu, &mut recorder);
            if cpu.status != Status::Running {
                break;
            }
            end_step += 1;
        }
        // The tree has not been updated since, so its nodes are still those of `start_cpu`.
        let RecordingMemory { memory, pages } = recorder;
        let mut nodes = BTreeMap::from([((ROOT_LEVEL, 0), memory.get_node(ROOT_LEVEL, 0))]);
        for level in PAGE_LEVEL..ROOT_LEVEL {
            let ancestors = pages.keys().map(|index| index >> (level - PAGE_LEVEL));
            let indices = ancestors.flat_map(|index| [index, index ^ 1]);
            nodes.extend(indices.map(|index| ((level, index), memory.get_node(level, index))));
        }
        Self { cpu: start_cpu, end_step, pages, nodes }
    }

    /// Whether `steps` ascend and this snapshot can compute their hashes and witnesses.
    pub fn covers_steps(&self, steps: &[u64]) -> bool {
        steps.iter().all(|step| (self.cpu.step_count..self.end_step).contains(step))
            && steps.is_sorted()
    }

    pub fn get_size_bytes(&self) -> u64 {
        // A B-tree's nodes are at least half full.
        let node_bytes = 2 * self.nodes.len() * size_of::<((u32, u64), Hash)>();
        (size_of::<Self>() + self.pages.len() * size_of::<Page>() + node_bytes) as u64
    }

    /// Computes the state hashes at `steps`, which the snapshot covers.
    pub fn compute_hashes(&self, steps: &[u64]) -> Vec<Hash> {
        let (mut cpu, mut memory) = (self.cpu.clone(), OverlayMemory::new(self));
        let compute_hash = |&step: &u64| {
            memory.run_until(&mut cpu, step);
            gerdt_vm::compute_state_hash(&cpu, &memory)
        };
        steps.iter().map(compute_hash).collect()
    }

    /// Creates the witness at `step`, which the snapshot covers.
    pub fn create_witness(&self, step: u64) -> Witness {
        let (mut cpu, mut memory) = (self.cpu.clone(), OverlayMemory::new(self));
        memory.run_until(&mut cpu, step);
        gerdt_vm::create_witness(&cpu, &memory)
    }
}

impl MemoryTree for PartialSnapshot {
    fn get_page(&self, page_index: u64) -> &Page {
        &self.pages[&page_index]
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes[&(level, index)]
    }
}

impl RecordingMemory<'_> {
    fn record_access(&mut self, address: u64, byte_count: usize) {
        for index in [address, address + byte_count as u64 - 1].map(|address| address / PAGE_BYTES)
        {
            self.pages.entry(index).or_insert_with(|| Box::new(*self.memory.get_page(index)));
        }
    }
}

impl Memory for RecordingMemory<'_> {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        self.record_access(address, byte_count);
        self.memory.load(address, byte_count)
    }

    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        self.record_access(address, byte_count);
        self.memory.store(address, byte_count, value);
    }
}

impl<'a> OverlayMemory<'a> {
    fn new(snapshot: &'a PartialSnapshot) -> Self {
        Self {
            snapshot,
            pages: BTreeMap::new(),
            dirty_page_indices: BTreeSet::new(),
            nodes: NodeCache::default(),
        }
    }

    /// Advances `cpu` to `step` and updates the tree.
    fn run_until(&mut self, cpu: &mut Cpu, step: u64) {
        (cpu.step_count..step).for_each(|_| execute_step(cpu, self));
        let indices = std::mem::take(&mut self.dirty_page_indices);
        self.nodes.update_pages(
            indices.into_iter().map(|index| (index, &*self.pages[&index])),
            self.snapshot,
        );
    }
}

impl MemoryTree for OverlayMemory<'_> {
    fn get_page(&self, page_index: u64) -> &Page {
        self.pages.get(&page_index).map_or_else(|| self.snapshot.get_page(page_index), Box::as_ref)
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes.get_node(level, index, self.snapshot)
    }
}

impl Memory for OverlayMemory<'_> {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        load_value(self, address, byte_count)
    }

    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        for (address, &byte) in (address..).zip(&value.to_le_bytes()[..byte_count]) {
            let index = address / PAGE_BYTES;
            let page =
                self.pages.entry(index).or_insert_with(|| self.snapshot.pages[&index].clone());
            page[(address % PAGE_BYTES) as usize] = byte;
            self.dirty_page_indices.insert(index);
        }
    }
}
