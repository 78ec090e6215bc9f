//! The deterministic RISC-V machine on which jobs run: semantics, Merkle memory and witnesses.
//!
//! [`execute_step`] defines the semantics once, over the [`Memory`] trait. [`Machine`] runs it on full
//! memory and [`verify_step`] on the few leaves of a [`Witness`]. Another engine implements [`MemoryTree`]
//! to get hashes, witnesses and exported states in the same formats. `docs/reference/machine.md` is the specification.
//!
//! ```
//! use gerdt_vm::{Machine, MachineConfig, Program, assembler::*, verify_step};
//!
//! let code = [vec![addi(A1, ZERO, 42)], store_payout(A1), exit_program(0)].concat();
//! let program = Program::from_elf(&build_elf(&code, &[]))?;
//! let config = MachineConfig { step_limit: 100, memory_bytes: 4096, ..MachineConfig::default() };
//! let mut machine = Machine::new(program.into(), &config, None)?;
//!
//! machine.run_until(5);
//! let post_state = verify_step(&machine.compute_hash(), &machine.create_witness())?;
//! machine.run_until(6);
//! let terminal_state = machine.get_terminal_state().unwrap();
//! assert_eq!(terminal_state.compute_hash(), post_state);
//! assert_eq!(terminal_state.get_outcome()?.payout, 42);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod assembler;
mod config;
mod data;
pub mod dataset;
mod dataset_read;
mod disassembly;
mod elf;
pub mod float;
mod hash;
mod initial_memory;
pub mod instruction;
pub mod layout;
mod machine;
mod memory;
pub mod merkle;
mod model;
mod output;
mod payout;
mod pointer;
mod program;
mod proof;
mod routine;
mod rules;
mod runtime;
mod state;
mod step;
mod transfer;
mod version;
mod witness;

pub use config::{
    ConfigError, DEFAULT_STRIDE, MAX_SEGMENT_COUNT, MachineConfig, compute_initial_hash,
    compute_stride, count_argument_bytes,
};
pub use data::{DataCommitment, JobFiles, SharedData};
pub use dataset_read::{
    DatasetReader, DatasetState, FETCH_STEPS, READ_DATASET_CALL, RESIDENT_CHUNK_COUNT,
    continue_dataset_read,
};
pub use elf::ElfError;
pub use hash::{Hash, HexSchema};
pub use initial_memory::InitialMemory;
pub use instruction::{Instruction, decode_instruction};
pub use layout::{
    MAX_ARGUMENT_BYTES, MAX_DATA_BYTES, MAX_ELF_BYTES, MAX_INPUT_BYTES, MAX_MEMORY_BYTES,
    MAX_RESULT_BYTES,
};
pub use machine::Machine;
pub use merkle::MemoryTree;
pub use model::{DATA_PATH, DeclarationError, Declarations};
pub use output::{compute_result_root, compute_state_hash, create_terminal_state, read_result};
pub use payout::{Failure, MAX_PAYOUT};
pub use pointer::{BOUNDED_FLAG, create_bounded_pointer};
pub use program::{Program, ProgramCommitment};
pub use proof::LeafProof;
pub use routine::{RoutineImage, START_ROUTINE_CALL};
pub use rules::raises_invalid_flag;
pub use runtime::{AbsentBytes, Violation, read_standard_error};
pub use state::{Cpu, Extension, FileEnds, Outcome, OutcomeError, Status, TerminalState, Trap};
pub use step::{
    COUNT_STEPS_CALL, EXIT_SYSCALL, Memory, StepError, execute_step, execute_steps, split_access,
};
pub use transfer::{
    ImportedState, StateError, compute_max_state_bytes, create_state_reader, export_state,
    import_state, is_routine_state, write_state,
};
pub use version::{MACHINE_VERSION, MachineVersion};
pub use witness::{MAX_WITNESS_BYTES, Witness, WitnessError, create_witness, verify_step};
