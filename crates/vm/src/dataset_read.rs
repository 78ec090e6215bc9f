//! The instruction that copies leaves of a job's dataset into its memory.
//!
//! It is an `ecall` of the runtime with `a7` = [`READ_DATASET_CALL`]. Each step copies the leaf at offset `a1`
//! to the leaf at address `a0`, advances both, and counts down `a2`. The pc stays until that is zero.
//!
//! A chunk that is not resident first takes [`FETCH_STEPS`], which the guest cannot avoid. So a job's steps
//! cover every fetch of a host that keeps only the resident chunks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::dataset::{CHUNK_BYTES, Chunk, ChunkError, DATASET_BYTES, Dataset};
use crate::instruction::register::{A0, A1, A2, A7};
use crate::layout::{LEAF_BYTES, PROGRAM_BASE};
use crate::merkle::Leaf;
use crate::step::{Stop, fetch_encoding};
use crate::{Cpu, Hash, Instruction, Memory, Status, StepError, Trap, execute_step};

/// The value of `a7` with which the runtime reads the dataset.
pub const READ_DATASET_CALL: u64 = 0x4701;
/// The steps that make a chunk resident.
pub const FETCH_STEPS: u64 = 1 << 26;
/// The chunks that are resident at once. A new one replaces the oldest.
pub const RESIDENT_CHUNK_COUNT: usize = 32;

/// The registers of a job that has a dataset.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
pub struct DatasetState {
    pub root: Hash,
    /// Indices of chunks, or initially `u32::MAX`.
    pub resident_chunks: [u32; RESIDENT_CHUNK_COUNT],
    /// The completed fetches. Modulo [`RESIDENT_CHUNK_COUNT`], it is the slot of the next.
    pub fetch_count: u64,
    /// The steps of the current fetch so far.
    pub waited_steps: u64,
}

impl DatasetState {
    pub(crate) fn new(root: Hash) -> Self {
        Self { root, resident_chunks: [u32::MAX; _], fetch_count: 0, waited_steps: 0 }
    }

    fn find_slot(&self, offset: u64) -> Option<usize> {
        self.resident_chunks.iter().position(|&index| index == get_chunk_index(offset))
    }

    /// Takes one step of the fetch of the chunk at `offset`.
    fn wait_for_chunk(&mut self, offset: u64) {
        self.waited_steps = self.waited_steps.saturating_add(1);
        if self.waited_steps >= FETCH_STEPS {
            let slot = (self.fetch_count % RESIDENT_CHUNK_COUNT as u64) as usize;
            self.resident_chunks[slot] = get_chunk_index(offset);
            (self.fetch_count, self.waited_steps) = (self.fetch_count.wrapping_add(1), 0);
        }
    }
}

fn get_chunk_index(offset: u64) -> u32 {
    (offset % DATASET_BYTES / CHUNK_BYTES) as u32
}

impl Cpu {
    #[inline(always)]
    pub fn get_dataset(&self) -> Option<&DatasetState> {
        self.extension.as_ref()?.dataset.as_deref()
    }

    /// Returns the steps that have only waited for chunks.
    pub fn count_fetch_steps(&self) -> u64 {
        self.get_dataset().map_or(0, |state| {
            state.fetch_count.saturating_mul(FETCH_STEPS).saturating_add(state.waited_steps)
        })
    }

    /// Whether an `ecall` at the pc would read the dataset.
    #[inline(always)]
    pub(crate) fn has_dataset_call(&self) -> bool {
        self.registers[A7 as usize] == READ_DATASET_CALL
            && self.pc < PROGRAM_BASE
            && self.get_version().has_datasets()
            && self.get_dataset().is_some()
    }

    fn get_dataset_mut(&mut self) -> &mut DatasetState {
        self.get_extension().dataset.as_mut().expect("only a job with a dataset reads one")
    }
}

/// Takes one step of a read, and returns whether that has completed. An error changes nothing.
pub(crate) fn read_dataset(cpu: &mut Cpu, memory: &mut impl Memory) -> Result<bool, Stop> {
    let [pointer, offset, leaf_count] = [A0, A1, A2].map(|index| cpu.registers[index as usize]);
    let address = u64::from(pointer as u32) / LEAF_BYTES * LEAF_BYTES;
    if leaf_count == 0 {
        return Ok(true);
    } else if !cpu.can_store(address, LEAF_BYTES) {
        return Err(Status::Trapped(Trap::StoreFault).into());
    }
    let state = cpu.get_dataset_mut();
    let Some(slot) = state.find_slot(offset) else {
        state.wait_for_chunk(offset);
        return Ok(false);
    };
    let leaf = memory.load_dataset_leaf(slot, offset % DATASET_BYTES);
    memory.store_leaf(address, &leaf.map_err(StepError::from)?);
    cpu.registers[A0 as usize] = pointer.wrapping_add(LEAF_BYTES);
    cpu.registers[A1 as usize] = offset.wrapping_add(LEAF_BYTES);
    cpu.registers[A2 as usize] = leaf_count - 1;
    Ok(leaf_count == 1)
}

/// If the next step reads the dataset, applies [`execute_step`] until that read ends, at most `max_steps`
/// times, and returns how often. A fetch takes constant time.
#[inline(always)]
pub fn continue_dataset_read(
    cpu: &mut Cpu,
    memory: &mut impl Memory,
    max_steps: u64,
) -> Result<u64, StepError> {
    let is_read = cpu.has_dataset_call()
        && fetch_encoding(cpu, memory, cpu.pc).is_ok_and(|(bits, _)| {
            cpu.get_version().decode_instruction(bits) == Instruction::Ecall
        });
    if is_read { repeat_read(cpu, memory, max_steps) } else { Ok(0) }
}

#[inline(never)]
fn repeat_read(cpu: &mut Cpu, memory: &mut impl Memory, max_steps: u64) -> Result<u64, StepError> {
    let (pc, mut step_count) = (cpu.pc, 0);
    while step_count < max_steps && cpu.pc == pc && cpu.status == Status::Running {
        let waited_steps = cpu.get_dataset_mut().waited_steps;
        execute_step(cpu, memory)?;
        step_count += 1;
        // The last step of a fetch, and that of the job, change more than these counters.
        if cpu.get_dataset_mut().waited_steps > waited_steps {
            let skipped_steps = (FETCH_STEPS - 1 - cpu.get_dataset_mut().waited_steps)
                .min(cpu.step_limit.saturating_sub(cpu.step_count).saturating_sub(1))
                .min(max_steps - step_count);
            cpu.get_dataset_mut().waited_steps += skipped_steps;
            cpu.step_count += skipped_steps;
            step_count += skipped_steps;
        }
    }
    Ok(step_count)
}

/// The resident chunks of one machine, for [`Memory::load_dataset_leaf`].
#[derive(Clone, Debug, Default)]
pub struct DatasetReader {
    dataset: Option<Arc<Dataset>>,
    chunks: [Option<(u32, Arc<Chunk>)>; RESIDENT_CHUNK_COUNT],
}

impl DatasetReader {
    pub fn new(dataset: Option<Arc<Dataset>>) -> Self {
        Self { dataset, ..Self::default() }
    }

    /// Returns the dataset, in order to read at `offset`.
    pub(crate) fn get_dataset(&self, offset: u64) -> Result<&Dataset, ChunkError> {
        let index = get_chunk_index(offset);
        self.dataset
            .as_deref()
            .ok_or_else(|| ChunkError { index, reason: "the dataset is not open".into() })
    }

    /// Returns the leaf at `offset`, whose chunk is resident in `slot`. It may block.
    pub fn load_leaf(&mut self, slot: usize, offset: u64) -> Result<Leaf, ChunkError> {
        let index = get_chunk_index(offset);
        let (_, chunk) = match self.chunks[slot].take().filter(|(known, _)| *known == index) {
            Some(entry) => self.chunks[slot].insert(entry),
            None => {
                let chunk = self.get_dataset(offset)?.load_chunk(index)?;
                self.chunks[slot].insert((index, chunk))
            }
        };
        Ok(chunk.get_leaf(offset))
    }
}
