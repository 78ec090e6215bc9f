//! One-step witnesses: what a validator needs to execute one step from a state hash (D3).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::dataset::{ChunkError, DatasetProof};
use crate::layout::LEAF_BYTES;
use crate::merkle::{Leaf, LeafTree, ROOT_LEVEL};
use crate::proof::{LeafProof, PartialMemory};
use crate::step::fetch_encoding;
use crate::{
    Cpu, DatasetReader, Hash, Instruction, MachineVersion, Status, TerminalState,
    create_terminal_state, execute_step,
};

/// Maximum size of a valid witness in its borsh encoding.
pub const MAX_WITNESS_BYTES: u64 = 5626;

/// Returns the number of leaves of an instruction, plus the two of a straddling access or an exit.
/// In version 4, a load beyond the data file's end also needs the declaration.
const fn get_max_proof_count(version: MachineVersion) -> usize {
    match version {
        MachineVersion::V1 => 3,
        MachineVersion::V2 | MachineVersion::V3 => 4,
        MachineVersion::V4 | MachineVersion::V5 => 5,
    }
}

/// The preimage of a state hash, as far as one step needs it. Each state has exactly one valid witness.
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
#[serde(rename_all = "snake_case")]
pub enum Witness {
    Running {
        cpu: Box<Cpu>,
        memory_root: Hash,
        /// The leaves that the step accesses, in order of first access, starting with the instruction's.
        proofs: Vec<LeafProof>,
    },
    /// A terminal state, which maps to itself (C2).
    Terminal(TerminalState),
    /// A running state whose step copies a leaf of the dataset.
    DatasetRead {
        cpu: Box<Cpu>,
        memory_root: Hash,
        proofs: Vec<LeafProof>,
        /// Under the root in `cpu`.
        dataset_proof: Box<DatasetProof>,
    },
}

/// Why a witness proves nothing about a pre-state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    #[error("witness is for state {actual}, expected {expected}")]
    WrongPreState { expected: Hash, actual: Hash },
    #[error("witness variant does not match its status ({0})")]
    WrongStatus(Status),
    #[error("witness has {count} proofs, above the limit of {limit}")]
    TooManyProofs { count: usize, limit: usize },
    #[error("proof of leaf {0} does not match memory_root")]
    InvalidProof(u64),
    #[error("witness proves leaves {actual:?}, but the step accesses {expected:?}")]
    WrongLeaves { expected: Vec<u64>, actual: Vec<u64> },
    #[error("proof of the dataset's leaf {0} does not match the dataset's root")]
    InvalidDatasetProof(u64),
    #[error("witness proves the dataset's leaf {actual:?}, but the step reads {expected:?}")]
    WrongDatasetLeaf { expected: Option<u64>, actual: Option<u64> },
}

impl Witness {
    /// Returns the version that its encoding needs. A terminal state has one encoding in all.
    pub fn get_machine_version(&self) -> MachineVersion {
        match self {
            Self::Running { cpu, .. } | Self::DatasetRead { cpu, .. } => cpu.get_version(),
            Self::Terminal(_) => MachineVersion::V1,
        }
    }

    fn get_running_state(&self) -> Option<(&Cpu, Hash, &[LeafProof])> {
        match self {
            Self::Running { cpu, memory_root, proofs }
            | Self::DatasetRead { cpu, memory_root, proofs, .. } => {
                Some((cpu, *memory_root, proofs))
            }
            Self::Terminal(_) => None,
        }
    }

    /// Returns the pre-state's pc, unless it is terminal.
    pub fn get_pc(&self) -> Option<u64> {
        Some(self.get_running_state()?.0.pc)
    }

    /// Returns the instruction that the step fetches, if any. Its `Display` is the disassembly.
    pub fn get_instruction(&self) -> Option<Instruction> {
        let (cpu, ..) = self.get_running_state()?;
        Some(cpu.get_version().decode_instruction(self.get_instruction_word()?))
    }

    /// Returns the encoding of the instruction that the step fetches, if any.
    pub fn get_instruction_word(&self) -> Option<u32> {
        let (cpu, memory_root, proofs) = self.get_running_state()?;
        let mut memory = PartialMemory::new(memory_root, |index| find_proof(proofs, index));
        fetch_encoding(cpu, &mut memory, cpu.pc)
            .ok()
            .filter(|_| !proofs.is_empty())
            .map(|(bits, _)| bits)
    }
}

/// Returns the proof of the leaf at `index`, or a placeholder if `proofs` has none.
fn find_proof(proofs: &[LeafProof], index: u64) -> LeafProof {
    let proof = proofs.iter().find(|proof| proof.index == index).cloned();
    proof.unwrap_or(LeafProof { index, bytes: [0; _], siblings: [Hash([0; _]); _] })
}

/// Creates the witness for the next step of the state that `cpu` and `tree` form.
pub fn create_witness(
    cpu: &Cpu,
    tree: &impl LeafTree,
    dataset: &DatasetReader,
) -> Result<Witness, ChunkError> {
    if let Some(state) = create_terminal_state(cpu, tree) {
        return Ok(Witness::Terminal(state));
    }
    let memory_root = tree.compute_node(ROOT_LEVEL, 0);
    let mut proofs = Vec::new();
    let prove_leaf = |index| {
        let proof = LeafProof::new(tree, index);
        proofs.push(proof.clone());
        proof
    };
    let (_, dataset_index) = compute_post_state(cpu, memory_root, prove_leaf, [0; _]);
    let cpu = Box::new(cpu.clone());
    let Some(offset) = dataset_index.map(|index| index * LEAF_BYTES) else {
        return Ok(Witness::Running { cpu, memory_root, proofs });
    };
    let dataset_proof = dataset.get_dataset(offset)?.prove_leaf(offset)?.into();
    Ok(Witness::DatasetRead { cpu, memory_root, proofs, dataset_proof })
}

/// Checks an untrusted `witness` against `pre_state`, and returns the state hash after one step (D3).
pub fn verify_step(pre_state: &Hash, witness: &Witness) -> Result<Hash, WitnessError> {
    let (status, actual) = match witness {
        Witness::Running { cpu, memory_root, .. }
        | Witness::DatasetRead { cpu, memory_root, .. } => {
            (cpu.status, cpu.compute_hash(memory_root))
        }
        Witness::Terminal(state) => (state.status, state.compute_hash()),
    };
    if actual != *pre_state {
        return Err(WitnessError::WrongPreState { expected: *pre_state, actual });
    }
    match (witness, status == Status::Running) {
        (Witness::Running { cpu, memory_root, proofs }, true) => {
            verify_running_step(cpu, *memory_root, proofs, None)
        }
        (Witness::DatasetRead { cpu, memory_root, proofs, dataset_proof }, true) => {
            verify_running_step(cpu, *memory_root, proofs, Some(dataset_proof))
        }
        (Witness::Terminal(_), false) => Ok(actual),
        _ => Err(WitnessError::WrongStatus(status)),
    }
}

fn verify_running_step(
    cpu: &Cpu,
    memory_root: Hash,
    proofs: &[LeafProof],
    dataset_proof: Option<&DatasetProof>,
) -> Result<Hash, WitnessError> {
    let (count, limit) = (proofs.len(), get_max_proof_count(cpu.get_version()));
    if count > limit {
        return Err(WitnessError::TooManyProofs { count, limit });
    }
    if let Some(proof) = proofs.iter().find(|proof| !proof.is_valid(&memory_root)) {
        return Err(WitnessError::InvalidProof(proof.index));
    }
    if let Some(proof) = dataset_proof
        && cpu.get_dataset().is_none_or(|state| !proof.is_valid(&state.root))
    {
        return Err(WitnessError::InvalidDatasetProof(proof.index));
    }
    // The step runs on a placeholder for a missing leaf. Its index is recorded, and the comparisons
    // below discard the post-state.
    let mut expected = Vec::new();
    let prove_leaf = |index| {
        expected.push(index);
        find_proof(proofs, index)
    };
    let dataset_leaf = dataset_proof.map_or([0; _], |proof| proof.bytes);
    let (post_state, dataset_index) =
        compute_post_state(cpu, memory_root, prove_leaf, dataset_leaf);
    let actual: Vec<u64> = proofs.iter().map(|proof| proof.index).collect();
    if actual != expected {
        return Err(WitnessError::WrongLeaves { expected, actual });
    }
    match (dataset_index, dataset_proof.map(|proof| proof.index)) {
        (expected, actual) if actual != expected => {
            Err(WitnessError::WrongDatasetLeaf { expected, actual })
        }
        _ => Ok(post_state),
    }
}

/// Returns the state hash after one step, and the index at which that has read `dataset_leaf`, if at all.
fn compute_post_state(
    cpu: &Cpu,
    memory_root: Hash,
    prove_leaf: impl FnMut(u64) -> LeafProof,
    dataset_leaf: Leaf,
) -> (Hash, Option<u64>) {
    let mut cpu = cpu.clone();
    let mut memory = PartialMemory::new(memory_root, prove_leaf);
    memory.dataset_leaf = dataset_leaf;
    execute_step(&mut cpu, &mut memory).expect("a partial memory serves every step");
    (memory.compute_state_hash(&cpu), memory.dataset_index)
}
