//! The deterministic RISC-V machine on which jobs run: semantics, Merkle memory and witnesses.

mod config;
mod data;

mod elf;
pub mod float;
mod hash;
mod initial_memory;
pub mod instruction;
pub mod layout;

mod memory;
pub mod merkle;
mod output;
mod payout;
mod program;
mod proof;
mod runtime;
mod state;
mod step;

mod version;
mod witness;

pub use config::{
    ConfigError, DEFAULT_STRIDE, MAX_SEGMENT_COUNT, MachineConfig, compute_initial_hash,
    compute_stride,
};
pub use data::{DataCommitment, SharedData};
pub use elf::ElfError;
pub use hash::Hash;
pub use initial_memory::InitialMemory;
pub use instruction::{Instruction, decode_instruction};
pub use layout::{
    MAX_DATA_BYTES, MAX_ELF_BYTES, MAX_INPUT_BYTES, MAX_MEMORY_BYTES, MAX_RESULT_BYTES,
};

pub use merkle::MemoryTree;
pub use output::{compute_result_root, compute_state_hash, create_terminal_state, read_result};
pub use payout::{Failure, MAX_PAYOUT};
pub use program::{Program, ProgramCommitment};
pub use proof::LeafProof;
pub use runtime::{AbsentBytes, read_standard_error};
pub use state::{
    Cpu, Extension, FileEnds, Outcome, OutcomeError, Status, TerminalState, Trap,
    VERSION_3_HASH_TAG,
};
pub use step::{EXIT_SYSCALL, Memory, execute_step, split_access};
pub use version::{MACHINE_VERSION, MachineVersion};
pub use witness::{MAX_WITNESS_BYTES, Witness, WitnessError, create_witness, verify_step};
