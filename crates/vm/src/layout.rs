//! The guest's address space.
//!
//! | Range | Content | Access |
//! |---|---|---|
//! | `0..PROGRAM_BASE` | null guard | none |
//! | `PROGRAM_BASE..code_end` | code and constants | read, execute |
//! | `code_end..ram_end` | `memory_bytes` of RAM: data, heap, stack | read, write |
//! | `RESULT_BASE..OUTPUT_END` | result, payout, result length | read, write |
//! | `INPUT_BASE..`, `PARAMETERS_BASE..`, `DATA_BASE..` | input, lengths, shared data | read |
//!
//! Every other address below [`ADDRESS_SPACE_BYTES`] reads as zero, so a load needs one compare.
//! Every boundary is page-aligned, and every fixed region is a subtree of the memory tree.

/// Size of the address space. Every address fits a sign-extended 32-bit immediate.
pub const ADDRESS_SPACE_BYTES: u64 = 1 << 31;
/// Size of a Merkle leaf.
pub const LEAF_BYTES: u64 = 256;
/// Alignment of every region, and the unit of `memory_bytes`.
pub const PAGE_BYTES: u64 = 4096;

/// Link address of programs, and the lowest readable address.
pub const PROGRAM_BASE: u64 = 0x1_0000;
/// ELF segments end at or below this address, so that the program image is one subtree.
pub const MAX_IMAGE_END: u64 = 1 << 30;
/// Start of the result's bytes.
pub const RESULT_BASE: u64 = 0x4800_0000;
/// Address of the payout: a `u64` in minor units, written by the guest.
pub const PAYOUT_ADDRESS: u64 = RESULT_BASE + MAX_RESULT_BYTES;
/// Address of the result's length in bytes: a `u64` written by the guest.
pub const RESULT_LENGTH_ADDRESS: u64 = PAYOUT_ADDRESS + 8;
/// End of the writable range that starts at [`RESULT_BASE`].
pub const OUTPUT_END: u64 = PAYOUT_ADDRESS + PAGE_BYTES;
/// Start of the job's input.
pub const INPUT_BASE: u64 = 0x5000_0000;
/// Start of the read-only page that describes the job to the guest.
pub const PARAMETERS_BASE: u64 = INPUT_BASE + MAX_INPUT_BYTES;
/// Address of the input's length in bytes (`u64`).
pub const INPUT_LENGTH_ADDRESS: u64 = PARAMETERS_BASE;
/// Address of the shared data's length in bytes (`u64`).
pub const DATA_LENGTH_ADDRESS: u64 = PARAMETERS_BASE + 8;
/// Address of `ram_end` (`u64`), which is also the initial stack pointer.
pub const RAM_END_ADDRESS: u64 = PARAMETERS_BASE + 16;
/// Start of the shared read-only data file.
pub const DATA_BASE: u64 = 0x6000_0000;

/// Maximum size of an ELF file, of the bytes that it loads, and of the code range.
pub const MAX_ELF_BYTES: u64 = 4 << 20;
/// Maximum size of a job's input.
pub const MAX_INPUT_BYTES: u64 = 64 << 10;
/// Maximum size of the shared data file.
pub const MAX_DATA_BYTES: u64 = 256 << 20;
/// Maximum size of a result.
pub const MAX_RESULT_BYTES: u64 = 4 << 20;
/// Maximum `memory_bytes` of a job.
pub const MAX_MEMORY_BYTES: u64 = 1 << 30;

const _: () = assert!(PROGRAM_BASE + MAX_ELF_BYTES + MAX_MEMORY_BYTES < RESULT_BASE);
