//! The guest's address space.
//!
//! | Range | Content | Access |
//! |---|---|---|
//! | `0..code_start` | null guard | none |
//! | `code_start..code_end` | code and constants; in version 2 also the runtime | read, execute |
//! | `code_end..ram_end` | `memory_bytes` of RAM: data and heap; in version 1 also the stack | read, write |
//! | [`v1`] or [`v2`] | result, payout, result length; in version 2 also the stack | read, write |
//! | `INPUT_BASE..`, `PARAMETERS_BASE..`, `DATA_BASE..` | input, lengths, shared data | read |
//!
//! Before version 3, every other address below [`ADDRESS_SPACE_BYTES`] reads as zero. From then on
//! it is unreadable, as are the pages that the input and the data file do not reach.
//! Every boundary is page-aligned, and every fixed region is a subtree of the memory tree.

/// Size of the address space. Every address fits a sign-extended 32-bit immediate.
pub const ADDRESS_SPACE_BYTES: u64 = 1 << 31;
/// Size of a Merkle leaf.
pub const LEAF_BYTES: u64 = 256;
/// Alignment of every region, and the unit of `memory_bytes`.
pub const PAGE_BYTES: u64 = 4096;

/// Link address of programs.
pub const PROGRAM_BASE: u64 = 0x1_0000;
/// ELF segments end at or below this address, so that the program image is one subtree.
pub const MAX_IMAGE_END: u64 = 1 << 30;
/// Start of the job's input.
pub const INPUT_BASE: u64 = 0x5000_0000;
/// Start of the read-only page that describes the job to the guest.
pub const PARAMETERS_BASE: u64 = INPUT_BASE + MAX_INPUT_BYTES;
/// Address of the input's length in bytes (`u64`).
pub const INPUT_LENGTH_ADDRESS: u64 = PARAMETERS_BASE;
/// Address of the shared data's length in bytes (`u64`).
pub const DATA_LENGTH_ADDRESS: u64 = PARAMETERS_BASE + 8;
/// Address of `ram_end` (`u64`).
pub const RAM_END_ADDRESS: u64 = PARAMETERS_BASE + 16;
/// Address of a `u64` that is 1 if the job has a dataset.
pub const HAS_DATASET_ADDRESS: u64 = PARAMETERS_BASE + 24;
/// Address of the number of arguments (`u64`).
pub const ARGUMENT_COUNT_ADDRESS: u64 = PARAMETERS_BASE + 32;
/// Address of a `u64` that is 1 if the data file is not empty, from machine version 5 on.
pub const HAS_DATA_FILE_ADDRESS: u64 = PARAMETERS_BASE + 40;
/// Start of the arguments, each of which ends with a zero.
pub const ARGUMENTS_ADDRESS: u64 = PARAMETERS_BASE + PAGE_BYTES - MAX_ARGUMENT_BYTES;
/// Start of the shared read-only data file.
pub const DATA_BASE: u64 = 0x6000_0000;

/// Maximum size of a model, and of the code range.
pub const MAX_ELF_BYTES: u64 = 32 << 20;
/// Maximum size of a job's input.
pub const MAX_INPUT_BYTES: u64 = 64 << 10;
/// Maximum size of a job's arguments, counting one more byte for each.
pub const MAX_ARGUMENT_BYTES: u64 = 4000;
/// Maximum size of the shared data file.
pub const MAX_DATA_BYTES: u64 = 256 << 20;
/// Maximum size of a result in any machine version.
pub const MAX_RESULT_BYTES: u64 = v2::MAX_RESULT_BYTES;
/// Maximum `memory_bytes` of a job.
pub const MAX_MEMORY_BYTES: u64 = 1 << 30;

/// The addresses of machine version 1.
pub mod v1 {
    /// Start of the result's bytes.
    pub const RESULT_BASE: u64 = 0x4800_0000;
    /// Maximum size of a result.
    pub const MAX_RESULT_BYTES: u64 = 4 << 20;
    /// Address of the payout, which the result's length follows.
    pub const PAYOUT_ADDRESS: u64 = RESULT_BASE + MAX_RESULT_BYTES;
    /// End of the writable range that starts at [`RESULT_BASE`].
    pub const OUTPUT_END: u64 = PAYOUT_ADDRESS + super::PAGE_BYTES;
}

/// The addresses of machine version 2 and later.
pub mod v2 {
    /// Start of the runtime's code, and the initial pc.
    pub const RUNTIME_BASE: u64 = 0xc000;
    /// Address of a copy of the ELF file's program headers, and end of the runtime's code.
    pub const PROGRAM_HEADERS_ADDRESS: u64 = 0xf7e0;
    /// Address of four `u64`: the ELF entry point, [`PROGRAM_HEADERS_ADDRESS`], the number of
    /// program headers, and the end of the last segment.
    pub const PROGRAM_INFO_ADDRESS: u64 = 0xffe0;
    /// Lowest address of the stack. More than 900 MiB below it are not writable.
    pub const STACK_BASE: u64 = 0x7b00_0000;
    /// Start of the result's bytes, and end of the stack.
    pub const RESULT_BASE: u64 = 0x7c00_0000;
    /// Maximum size of a result.
    pub const MAX_RESULT_BYTES: u64 = 32 << 20;
    /// Address of the payout, which the result's length and the runtime's state follow.
    pub const PAYOUT_ADDRESS: u64 = RESULT_BASE + MAX_RESULT_BYTES;
    /// End of the writable range that starts at [`STACK_BASE`].
    pub const OUTPUT_END: u64 = PAYOUT_ADDRESS + (256 << 10);
}

/// The addresses in which machine version 3 differs from version 2.
pub mod v3 {
    /// The initial pc.
    pub const ENTRY: u64 = super::v2::RUNTIME_BASE + 8;
}

/// The addresses in which machine version 4 differs from version 3.
pub mod v4 {
    /// Start of the runtime's code.
    pub const RUNTIME_BASE: u64 = 0x8000;
    /// The initial pc.
    pub const ENTRY: u64 = RUNTIME_BASE + 12;
    /// Address of the [`crate::RoutineImage`], and end of the runtime's code.
    pub const ROUTINE_ADDRESS: u64 = 0xe700;
    /// Address of the model's declarations.
    pub const DECLARATIONS_ADDRESS: u64 = ROUTINE_ADDRESS + 64;
    /// Address of the byte that is not zero if the model handles NaNs.
    pub const HANDLES_NANS_ADDRESS: u64 = DECLARATIONS_ADDRESS + 8;
    /// Address of the byte that is not zero if the model reads the data file to its end.
    pub const READS_DATA_TO_END_ADDRESS: u64 = HANDLES_NANS_ADDRESS + 1;
}

/// The addresses in which machine version 5 differs from version 4.
pub mod v5 {
    /// The initial pc.
    pub const ENTRY: u64 = super::v4::RUNTIME_BASE + 8;
}

const _: () = assert!(PROGRAM_BASE + MAX_ELF_BYTES + MAX_MEMORY_BYTES < v1::RESULT_BASE);
const _: () = assert!(DATA_BASE + MAX_DATA_BYTES < v2::STACK_BASE);
