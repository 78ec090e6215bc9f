//! Saved machine states.
//!
//! Memory is saved in chunks that are subtrees of the Merkle tree. Their hashes show which chunks
//! equal the initial memory's, another snapshot's or a live machine's, and those are not copied.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use gerdt_vm::layout::PAGE_BYTES;
use gerdt_vm::merkle::{NodeCache, Page, get_level};
use gerdt_vm::{Cpu, Hash, MemoryTree};

use crate::memory::GuestMemory;

pub(crate) const CHUNK_BYTES: u64 = 64 << 10;
const CHUNK_LEVEL: u32 = get_level(CHUNK_BYTES);
/// A group has 2 to this power of chunks.
const GROUP_BITS: u32 = 6;

pub(crate) struct Chunk {
    hash: Hash,
    /// The writable pages of the subtree.
    pages: Vec<Page>,
}

/// A state from which a run can resume.
pub(crate) struct Snapshot {
    pub cpu: Cpu,
    nodes: NodeCache,
    /// The chunks that differ from the initial memory, by node index.
    pub chunks: BTreeMap<u64, Arc<Chunk>>,
}

/// Yields the node index and the page indices of each writable chunk.
fn list_chunks(cpu: &Cpu) -> impl Iterator<Item = (u64, Range<u64>)> + use<> {
    cpu.get_writable_ranges().into_iter().flat_map(|range| {
        (range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)).map(move |index| {
            let [start, end] =
                [index, index + 1].map(|index| (index * CHUNK_BYTES).clamp(range.start, range.end));
            (index, start / PAGE_BYTES..end / PAGE_BYTES)
        })
    })
}

/// Yields the chunks of `memory` that are dirty or differ from the initial memory, with their cached hashes.
pub(crate) fn list_changed_chunks(
    memory: &GuestMemory,
) -> impl Iterator<Item = (u64, Range<u64>, Hash)> {
    let is_changed =
        move |level, index| memory.get_node(level, index) != memory.initial.get_node(level, index);
    // Most of a large memory is never written, and one lookup shows that for a whole group.
    let mut group = (u64::MAX, false);
    list_chunks(memory.initial.get_cpu())
        .filter(move |&(index, ref page_indices)| {
            if group.0 != index >> GROUP_BITS {
                group = (
                    index >> GROUP_BITS,
                    is_changed(CHUNK_LEVEL + GROUP_BITS, index >> GROUP_BITS),
                );
            }
            memory.has_dirty_page(page_indices) || group.1 && is_changed(CHUNK_LEVEL, index)
        })
        .map(|(index, page_indices)| (index, page_indices, memory.get_node(CHUNK_LEVEL, index)))
}

fn find_chunk<'a>(
    snapshot: Option<&'a Snapshot>,
    memory: &GuestMemory,
    index: u64,
    hash: Hash,
) -> Option<&'a Arc<Chunk>> {
    // A chunk's pages start at `code_end`, which differs in the payout routine.
    let snapshot =
        snapshot.filter(|snapshot| snapshot.cpu.code_end == memory.initial.get_cpu().code_end);
    snapshot?.chunks.get(&index).filter(|chunk| chunk.hash == hash)
}

impl Snapshot {
    /// Saves `cpu` and the up-to-date `memory`, sharing unchanged chunks with `previous`.
    pub fn new(cpu: &Cpu, memory: &GuestMemory, previous: Option<&Self>) -> Self {
        let chunks = list_changed_chunks(memory).map(|(index, page_indices, hash)| {
            let copy_chunk = || {
                Chunk { hash, pages: page_indices.map(|index| *memory.get_page(index)).collect() }
                    .into()
            };
            (index, find_chunk(previous, memory, index, hash).cloned().unwrap_or_else(copy_chunk))
        });
        Self { cpu: cpu.clone(), nodes: memory.nodes.clone(), chunks: chunks.collect() }
    }

    /// Returns the number of bytes that [`Self::new`] would copy if every dirty page has changed.
    /// It stops counting at `max_bytes`, and then returns at least that.
    pub fn compute_copy_bytes(
        memory: &GuestMemory,
        previous: Option<&Self>,
        max_bytes: u64,
    ) -> u64 {
        let copies = list_changed_chunks(memory).filter(|(index, page_indices, hash)| {
            memory.has_dirty_page(page_indices)
                || find_chunk(previous, memory, *index, *hash).is_none()
        });
        let chunk_count = copies.take(max_bytes.div_ceil(CHUNK_BYTES) as usize).count();
        chunk_count as u64 * CHUNK_BYTES + memory.nodes.get_size_bytes()
    }

    /// Returns the size without the chunks.
    pub fn get_metadata_bytes(&self) -> u64 {
        size_of::<Self>() as u64 + self.nodes.get_size_bytes()
    }

    /// Makes `memory`, which belongs to the same job and program, equal to the saved one.
    pub fn restore_memory(&self, memory: &mut GuestMemory) {
        for (index, page_indices) in list_chunks(&self.cpu) {
            if !memory.has_dirty_page(&page_indices)
                && memory.get_node(CHUNK_LEVEL, index)
                    == self.nodes.get_node(CHUNK_LEVEL, index, &memory.initial)
            {
                continue;
            }
            let chunk = self.chunks.get(&index);
            for (offset, page_index) in page_indices.enumerate() {
                let page = chunk.map_or_else(
                    || memory.initial.get_page(page_index),
                    |chunk| &chunk.pages[offset],
                );
                memory.space.write_bytes(page_index * PAGE_BYTES, page);
            }
        }
        memory.replace_tree(self.nodes.clone());
    }
}
