//! Snapshots of only the leaves that a few thousand steps access, with their Merkle paths.
//!
//! They are small enough to keep one for each of hundreds of games, and they answer a game's last
//! dissections and its witness without running the job up to that step again.

use std::collections::BTreeMap;

use gerdt_vm::layout::LEAF_BYTES;
use gerdt_vm::merkle::{Leaf, LeafTree, PAGE_LEVEL, ROOT_LEVEL};
use gerdt_vm::{Cpu, Hash, Memory, MemoryTree, Status, Witness, execute_step, split_access};

use crate::memory::{GuestMemory, load_value};
use crate::tree_level::TreeLevel;
use crate::undo_log::UndoLog;

/// Recording stops at this many leaves.
const MAX_LEAF_COUNT: usize = 1024;
const ONLY_MEMORY_STEPS: &str = "no covered step reads the dataset or starts the routine";

pub(crate) struct PartialSnapshot {
    cpu: Cpu,
    /// Every step before this one accesses only `leaves` and leaves the machine running.
    end_step: u64,
    /// In ascending order.
    leaf_indices: Vec<u32>,
    leaves: Vec<Leaf>,
    /// The roots of the largest subtrees without any of `leaves`, in ascending order of level and index.
    siblings: Box<[((u32, u32), Hash)]>,
}

/// Saves each leaf of `memory` before its first access.
struct RecordingMemory<'a> {
    memory: &'a mut GuestMemory,
    leaves: BTreeMap<u32, Box<Leaf>>,
}

/// A writable copy of a snapshot's leaves.
struct ReplayMemory<'a> {
    snapshot: &'a PartialSnapshot,
    leaves: Vec<Leaf>,
    undo_log: Option<UndoLog>,
}

/// A [`ReplayMemory`] with the ancestors of its leaves, by level.
struct ReplayTree<'a> {
    memory: ReplayMemory<'a>,
    levels: Vec<TreeLevel>,
}

impl PartialSnapshot {
    /// Saves the state of `cpu` and `memory`, and advances them by at most `step_count` steps.
    pub fn record_steps(cpu: &mut Cpu, memory: &mut GuestMemory, step_count: u64) -> Self {
        let (start_cpu, mut end_step) = (cpu.clone(), cpu.step_count);
        let mut recorder = RecordingMemory { memory, leaves: BTreeMap::new() };
        while end_step - start_cpu.step_count < step_count && recorder.leaves.len() < MAX_LEAF_COUNT
        {
            // The recorder has no dataset and no routine, so a snapshot ends before a step that needs either.
            if execute_step(cpu, &mut recorder).is_err() || cpu.status != Status::Running {
                break;
            }
            end_step += 1;
        }
        let (leaf_indices, leaves): (Vec<_>, _) =
            recorder.leaves.into_iter().map(|(index, leaf)| (index, *leaf)).unzip();
        // The steps have changed no sibling.
        let siblings = compute_siblings(memory.update_tree(), &leaf_indices).into();
        Self { cpu: start_cpu, end_step, leaf_indices, leaves, siblings }
    }

    /// Whether `steps` ascend and this snapshot can compute their hashes and witnesses.
    pub fn covers_steps(&self, steps: &[u64]) -> bool {
        steps.iter().all(|step| (self.cpu.step_count..self.end_step).contains(step))
            && steps.is_sorted()
    }

    pub fn get_size_bytes(&self) -> u64 {
        let leaf_bytes = size_of_val(&*self.leaf_indices) + size_of_val(&*self.leaves);
        (size_of::<Self>() + leaf_bytes + size_of_val(&*self.siblings)) as u64
    }

    /// Computes the state hashes at `steps`, which the snapshot covers.
    pub fn compute_hashes(&self, steps: &[u64]) -> Vec<Hash> {
        let (mut cpu, mut memory) = (self.cpu.clone(), ReplayMemory::new(self));
        for &step in steps {
            memory.run_until(&mut cpu, step);
            memory.undo_log.get_or_insert_default().record_state(&cpu);
        }
        let log = memory.undo_log.take().unwrap_or_default().sort_entries();
        log.compute_hashes(memory.list_leaves(), |level, index| self.get_sibling(level, index))
    }

    /// Creates the witness at `step`, which the snapshot covers.
    pub fn create_witness(&self, step: u64) -> Witness {
        let (mut cpu, mut memory) = (self.cpu.clone(), ReplayMemory::new(self));
        memory.run_until(&mut cpu, step);
        let compute_parents = |nodes: &TreeLevel| {
            (nodes.level < ROOT_LEVEL)
                .then(|| nodes.compute_parents(|level, index| self.get_sibling(level, index)))
        };
        let leaf_level = TreeLevel::from_leaves(memory.list_leaves());
        let levels = std::iter::successors(Some(leaf_level), compute_parents).collect();
        gerdt_vm::create_witness(&cpu, &ReplayTree { memory, levels }, &Default::default())
            .expect(ONLY_MEMORY_STEPS)
    }

    fn get_sibling(&self, level: u32, index: u32) -> Hash {
        let offset = self.siblings.binary_search_by_key(&(level, index), |(key, _)| *key);
        self.siblings[offset.expect("every recorded leaf has its siblings")].1
    }

    fn get_leaf_offset(&self, index: u64) -> usize {
        let offset = self.leaf_indices.binary_search(&(index as u32));
        offset.expect("a covered step accesses only recorded leaves")
    }
}

/// Computes [`PartialSnapshot::siblings`] for the ascending `leaf_indices` of the up-to-date `memory`.
fn compute_siblings(memory: &GuestMemory, leaf_indices: &[u32]) -> Vec<((u32, u32), Hash)> {
    let get_node = |level, index: u32| memory.get_node(level, index.into());
    let mut page_indices =
        Vec::from_iter(leaf_indices.iter().map(|index| u64::from(index >> PAGE_LEVEL)));
    page_indices.dedup();
    // The memory caches no nodes inside pages.
    let mut nodes = TreeLevel::from_leaves(memory.list_leaves(&page_indices));
    let (mut indices, mut siblings) = (leaf_indices.to_vec(), Vec::new());
    for level in 0..ROOT_LEVEL {
        for children in indices.chunk_by(|left, right| left / 2 == right / 2) {
            if let [child] = children {
                let index = child ^ 1;
                let hash = nodes.find_node(index, 0).unwrap_or_else(|| get_node(level, index));
                siblings.push(((level, index), hash));
            }
        }
        indices.iter_mut().for_each(|index| *index /= 2);
        indices.dedup();
        nodes = nodes.compute_parents(get_node);
    }
    siblings
}

impl RecordingMemory<'_> {
    fn record_access(&mut self, address: u64, byte_count: usize) {
        for (index, ..) in split_access(address, byte_count, LEAF_BYTES) {
            self.leaves
                .entry(index as u32)
                .or_insert_with(|| Box::new(*self.memory.get_leaf(index)));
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

impl<'a> ReplayMemory<'a> {
    fn new(snapshot: &'a PartialSnapshot) -> Self {
        Self { snapshot, leaves: snapshot.leaves.clone(), undo_log: None }
    }

    fn run_until(&mut self, cpu: &mut Cpu, step: u64) {
        (cpu.step_count..step).for_each(|_| execute_step(cpu, self).expect(ONLY_MEMORY_STEPS));
    }

    fn list_leaves(&self) -> impl Iterator<Item = (u32, &Leaf)> {
        self.snapshot.leaf_indices.iter().copied().zip(&self.leaves)
    }
}

impl Memory for ReplayMemory<'_> {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        load_value(address, byte_count, |index| &self.leaves[self.snapshot.get_leaf_offset(index)])
    }

    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        if let Some(log) = &mut self.undo_log {
            let get_leaf = |index| &self.leaves[self.snapshot.get_leaf_offset(index)];
            log.record_store(address, byte_count, |address| {
                load_value(address, 8, get_leaf).to_le_bytes()
            });
        }
        for (index, offset, range) in split_access(address, byte_count, LEAF_BYTES) {
            self.leaves[self.snapshot.get_leaf_offset(index)][offset..][..range.len()]
                .copy_from_slice(&value.to_le_bytes()[range]);
        }
    }
}

impl LeafTree for ReplayTree<'_> {
    fn get_leaf(&self, index: u64) -> &Leaf {
        &self.memory.leaves[self.memory.snapshot.get_leaf_offset(index)]
    }

    fn compute_node(&self, level: u32, index: u64) -> Hash {
        let node = self.levels[level as usize].find_node(index as u32, 0);
        node.unwrap_or_else(|| self.memory.snapshot.get_sibling(level, index as u32))
    }
}
