//! Export and import of a full state, for segment replay (D5).
//!
//! The format is the borsh encoding of the machine version, the [`Cpu`], and the non-zero writable leaves by
//! ascending index. Read-only memory is not sent: the receiver has it from the job.

use std::io::{self, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::layout::{LEAF_BYTES, MAX_ELF_BYTES, PAGE_BYTES};
use crate::merkle::{Leaf, LeafTree, MemoryTree, PAGE_LEVEL, get_zero_hash};
use crate::{Cpu, FileEnds, Hash, MachineVersion};

const ZERO_LEAF: Leaf = [0; _];

/// Why bytes are not a state of the job.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("state has {size_bytes} bytes, above the job's limit of {limit_bytes}")]
    TooLarge { size_bytes: u64, limit_bytes: u64 },
    #[error("state has format version {0}, which is not the job's machine version")]
    UnsupportedVersion(u32),
    #[error("state is malformed: {0}")]
    Malformed(String),
    #[error("state has [step_limit, code_end, ram_end] {actual:?}, but the job has {expected:?}")]
    WrongLimits { expected: [u64; 3], actual: [u64; 3] },
    #[error("state has {actual:?}, but the job has {expected:?}")]
    WrongFileEnds { expected: Option<FileEnds>, actual: Option<FileEnds> },
    #[error("state has the dataset {actual:?}, but the job has {expected:?}")]
    WrongDataset { expected: Option<Hash>, actual: Option<Hash> },
    #[error("state runs a payout routine, but the job has none")]
    WrongProgram,
    #[error("leaf at {0:#x} is read-only, all zero, repeated or out of order")]
    InvalidLeaf(u64),
}

/// A decoded state. The caller must compare its hash with the expected one before running it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImportedState<'a> {
    /// Has the job's limits. Its status, step count, pc and registers are arbitrary.
    pub cpu: Cpu,
    /// Writable leaves by ascending address. All other writable memory is zero, the program's static data included.
    pub leaves: Vec<(u64, &'a Leaf)>,
}

/// Returns the maximum size of an exported state of a job with `memory_bytes` of RAM.
pub const fn compute_max_state_bytes(version: MachineVersion, memory_bytes: u64) -> u64 {
    let max_cpu_bytes = match version {
        MachineVersion::V1 => 306,
        MachineVersion::V2 => 580,
        MachineVersion::V3 => 596,
        MachineVersion::V4 | MachineVersion::V5 => 774,
    };
    let fixed_range = version.get_fixed_writable_range();
    // A payout routine's RAM starts where its own code ends, which can be below the model's.
    let code_bytes =
        if matches!(version, MachineVersion::V4 | MachineVersion::V5) { MAX_ELF_BYTES } else { 0 };
    let leaf_count =
        memory_bytes / LEAF_BYTES + (code_bytes + fixed_range.end - fixed_range.start) / LEAF_BYTES;
    leaf_count.saturating_mul(4 + LEAF_BYTES).saturating_add(4 + max_cpu_bytes + 4)
}

/// Serializes a state without collecting its leaves.
struct StateEncoder<'a, T>(&'a Cpu, &'a T);

impl<T: MemoryTree> BorshSerialize for StateEncoder<'_, T> {
    fn serialize<W: Write>(&self, output: &mut W) -> io::Result<()> {
        let &Self(cpu, tree) = self;
        let mut leaves = list_leaves(cpu, tree, 0);
        create_header(cpu, leaves.clone().count()).serialize(output)?;
        leaves.try_for_each(|leaf| leaf.serialize(output))
    }
}

fn create_header(cpu: &Cpu, leaf_count: usize) -> impl BorshSerialize {
    (cpu.get_version() as u32, cpu, leaf_count as u32)
}

/// Yields the non-zero writable leaves from `first_index` on.
fn list_leaves<'a>(
    cpu: &Cpu,
    tree: &'a impl MemoryTree,
    first_index: u32,
) -> impl Iterator<Item = (u32, &'a Leaf)> + Clone {
    let first_page_index = u64::from(first_index) >> PAGE_LEVEL;
    cpu.get_writable_ranges()
        .into_iter()
        .flat_map(move |range| {
            first_page_index.max(range.start / PAGE_BYTES)..range.end / PAGE_BYTES
        })
        .filter(|&page_index| tree.get_node(PAGE_LEVEL, page_index) != get_zero_hash(PAGE_LEVEL))
        .flat_map(|page_index| page_index << PAGE_LEVEL..(page_index + 1) << PAGE_LEVEL)
        .map(|index| (index as u32, tree.get_leaf(index)))
        .filter(move |(index, leaf)| *index >= first_index && **leaf != ZERO_LEAF)
}

/// Returns the size of [`export_state`]'s bytes, and a function that computes any range of them in
/// a time that does not depend on its offset.
pub fn create_state_reader<'a>(
    cpu: &'a Cpu,
    tree: &'a impl MemoryTree,
) -> (usize, impl Fn(Range<usize>) -> Vec<u8> + 'a) {
    const ENTRY_BYTES: usize = size_of::<u32>() + LEAF_BYTES as usize;
    const BLOCK_LEAF_COUNT: usize = 256;
    let (mut block_indexes, mut leaf_count) = (Vec::new(), 0);
    for (index, _) in list_leaves(cpu, tree, 0) {
        block_indexes.extend((leaf_count % BLOCK_LEAF_COUNT == 0).then_some(index));
        leaf_count += 1;
    }
    let header = borsh::to_vec(&create_header(cpu, leaf_count)).expect("a Vec accepts all bytes");
    let size_bytes = header.len() + leaf_count * ENTRY_BYTES;
    let read_range = move |Range { start, end }: Range<usize>| {
        let block_number = start.saturating_sub(header.len()) / (BLOCK_LEAF_COUNT * ENTRY_BYTES);
        // The header precedes any block here, so that all offsets shift by the skipped blocks alone.
        let skipped_bytes = block_number * BLOCK_LEAF_COUNT * ENTRY_BYTES;
        let (mut bytes, first_index) = (header.clone(), block_indexes.get(block_number));
        let leaves = first_index.into_iter().flat_map(|&index| list_leaves(cpu, tree, index));
        for leaf in leaves.take((end - skipped_bytes).div_ceil(ENTRY_BYTES)) {
            leaf.serialize(&mut bytes).expect("a Vec accepts all bytes");
        }
        bytes[start - skipped_bytes..end - skipped_bytes].to_vec()
    };
    (size_bytes, read_range)
}

/// Encodes the state that `cpu`, which must have a job's limits, and `tree` form.
pub fn export_state(cpu: &Cpu, tree: &impl MemoryTree) -> Vec<u8> {
    let state = StateEncoder(cpu, tree);
    // A growing buffer is copied, which can double the memory of a state.
    let mut bytes =
        Vec::with_capacity(borsh::object_length(&state).expect("a state's length fits usize"));
    borsh::to_writer(&mut bytes, &state).expect("writing to a Vec cannot fail");
    bytes
}

/// Like [`export_state`], but needs no memory that grows with the state.
pub fn write_state(cpu: &Cpu, tree: &impl MemoryTree, output: &mut impl Write) -> io::Result<()> {
    StateEncoder(cpu, tree).serialize(output)
}

/// Whether the untrusted state in `bytes` claims to be one of the payout routine.
pub fn is_routine_state(mut bytes: &[u8]) -> bool {
    read_value::<(u32, Cpu)>(&mut bytes).is_ok_and(|(_, cpu)| cpu.runs_routine())
}

/// Decodes untrusted `bytes` as a state of the model or the routine that starts at `initial_cpu`.
/// Each state has one encoding.
pub fn import_state<'a>(
    mut bytes: &'a [u8],
    initial_cpu: &Cpu,
) -> Result<ImportedState<'a>, StateError> {
    let size_bytes = bytes.len() as u64;
    let job_version = initial_cpu.get_version();
    let limit_bytes =
        compute_max_state_bytes(job_version, initial_cpu.ram_end - initial_cpu.code_end);
    if size_bytes > limit_bytes {
        return Err(StateError::TooLarge { size_bytes, limit_bytes });
    }
    let version = read_value(&mut bytes)?;
    if version != job_version as u32 {
        return Err(StateError::UnsupportedVersion(version));
    }
    let cpu: Cpu = read_value(&mut bytes)?;
    if cpu.get_version() != job_version {
        return Err(StateError::UnsupportedVersion(cpu.get_version() as u32));
    }
    let [expected, actual] =
        [initial_cpu, &cpu].map(|cpu| [cpu.step_limit, cpu.code_end, cpu.ram_end]);
    if actual != expected {
        return Err(StateError::WrongLimits { expected, actual });
    }
    let [expected, actual] = [initial_cpu, &cpu].map(Cpu::get_file_ends);
    if actual != expected {
        return Err(StateError::WrongFileEnds { expected, actual });
    }
    let [expected, actual] = [initial_cpu, &cpu].map(|cpu| Some(cpu.get_dataset()?.root));
    if actual != expected {
        return Err(StateError::WrongDataset { expected, actual });
    }
    if cpu.runs_routine() != initial_cpu.runs_routine() {
        return Err(StateError::WrongProgram);
    }
    let leaves = read_leaves(bytes, &cpu)?;
    Ok(ImportedState { cpu, leaves })
}

fn read_value<T: BorshDeserialize>(bytes: &mut &[u8]) -> Result<T, StateError> {
    T::deserialize(bytes).map_err(|error| StateError::Malformed(error.to_string()))
}

/// Borrows the leaves from `bytes`, because a copy could take another gibibyte.
fn read_leaves<'a>(mut bytes: &'a [u8], cpu: &Cpu) -> Result<Vec<(u64, &'a Leaf)>, StateError> {
    let leaf_count: u32 = read_value(&mut bytes)?;
    if bytes.len() as u64 != u64::from(leaf_count) * (4 + LEAF_BYTES) {
        return Err(StateError::Malformed(format!(
            "{} bytes do not hold {leaf_count} leaves",
            bytes.len()
        )));
    }
    let mut leaves = Vec::with_capacity(leaf_count as usize);
    let mut previous_address = 0;
    while let Some((index, remainder)) = bytes.split_first_chunk()
        && let Some((leaf, remainder)) = remainder.split_first_chunk()
    {
        let address = u64::from(u32::from_le_bytes(*index)) * LEAF_BYTES;
        if address <= previous_address || !cpu.can_store(address, LEAF_BYTES) || *leaf == ZERO_LEAF
        {
            return Err(StateError::InvalidLeaf(address));
        }
        leaves.push((address, leaf));
        (previous_address, bytes) = (address, remainder);
    }
    Ok(leaves)
}
