//! What differs between machine versions.

use std::ops::Range;

use crate::layout::{PROGRAM_BASE, v1, v2, v4};

/// The latest machine version. A binary also runs every earlier one.
pub const MACHINE_VERSION: u32 = MachineVersion::LATEST as u32;

/// A version of the semantics, the layout and the hash formats. Each job belongs to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum MachineVersion {
    /// RV64IM, without system calls.
    V1 = 1,
    /// RV64GC, with a runtime in the guest that handles Linux system calls.
    V2 = 2,
    /// The programs of version 2, with a runtime closer to Linux. A load of absent bytes traps.
    V3 = 3,
    /// Fails a job on an invalid division, and on whatever its [`crate::Declarations`] do not allow.
    V4 = 4,
    /// The programs and the layout of version 4, with a runtime closer to Linux.
    V5 = 5,
}

impl MachineVersion {
    pub const LATEST: Self = Self::V5;

    /// Returns the version on which a batch with this `machine_version` runs its RV64GC programs.
    /// Its RV64IM programs always run on version 1.
    pub const fn for_batch(machine_version: u32) -> Self {
        match machine_version {
            ..3 => Self::V2,
            3 => Self::V3,
            4 => Self::V4,
            5.. => Self::V5,
        }
    }

    /// Whether a job may have a dataset and arguments.
    pub const fn has_datasets(self) -> bool {
        matches!(self, Self::V4 | Self::V5)
    }

    /// Returns the lowest readable and executable address.
    pub const fn get_code_start(self) -> u64 {
        match self {
            Self::V1 => PROGRAM_BASE,
            Self::V2 | Self::V3 => v2::RUNTIME_BASE,
            Self::V4 | Self::V5 => v4::RUNTIME_BASE,
        }
    }

    /// Returns where an `ecall` of the program continues, from version 2 on.
    pub const fn get_system_call_entry(self) -> u64 {
        self.get_code_start() + 4
    }

    /// Returns the alignment of instructions in bytes.
    pub const fn get_instruction_alignment(self) -> u64 {
        match self {
            Self::V1 => 4,
            _ => 2,
        }
    }

    /// Returns the writable addresses outside RAM.
    pub const fn get_fixed_writable_range(self) -> Range<u64> {
        match self {
            Self::V1 => v1::RESULT_BASE..v1::OUTPUT_END,
            _ => v2::STACK_BASE..v2::OUTPUT_END,
        }
    }

    /// Returns the address of the result's bytes.
    pub const fn get_result_base(self) -> u64 {
        match self {
            Self::V1 => v1::RESULT_BASE,
            _ => v2::RESULT_BASE,
        }
    }

    pub const fn get_max_result_bytes(self) -> u64 {
        match self {
            Self::V1 => v1::MAX_RESULT_BYTES,
            _ => v2::MAX_RESULT_BYTES,
        }
    }

    /// Returns the address of the payout: a `u64` in minor units, written by the guest.
    pub const fn get_payout_address(self) -> u64 {
        self.get_result_base() + self.get_max_result_bytes()
    }

    /// Returns the address of the result's length in bytes: a `u64` written by the guest.
    pub const fn get_result_length_address(self) -> u64 {
        self.get_payout_address() + 8
    }
}
