//! What the host reads from the runtime of machine version 2 and later, whose source is in `guests/runtime`.

use syscalls::riscv64::Sysno;

use crate::layout::{DATA_BASE, INPUT_BASE, MAX_DATA_BYTES, PAGE_BYTES, PARAMETERS_BASE, v2};
use crate::{Cpu, MachineVersion, MemoryTree, Trap};

/// Address of the number of bytes written to standard error (`u64`).
const STANDARD_ERROR_LENGTH_ADDRESS: u64 = v2::PAYOUT_ADDRESS + 16;
/// Start and size of the ring buffer that holds the last of them.
const STANDARD_ERROR_BASE: u64 = v2::PAYOUT_ADDRESS + (64 << 10);
const STANDARD_ERROR_BYTES: u64 = 64 << 10;

const ABSENT_INPUT: u64 = 9;
const ABSENT_DATA: u64 = 10;
const UNKNOWN_FILE: u64 = 2;
const MISSING_DATA_FILE: u64 = 3;
const NO_PAYOUT: u64 = 11;
const END_OF_FILE: u64 = 12;
/// Only the step function raises these four.
const DIVISION_BY_ZERO: u64 = 13;
const DIVISION_OVERFLOW: u64 = 14;
const NAN: u64 = 15;
const END_OF_MAPPING: u64 = 16;
const ABSENT_OUTPUT: u64 = 17;
const NESTED_PAYOUT: u64 = 18;
const STALE_OUTPUT: u64 = 19;

/// A broken rule of machine version 4 or later. Its message names the declaration that lifts the rule, if any.
///
/// It is a [`Trap::Runtime`] even if the step function raises it, so that outcomes keep their encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the model sets no payout; if that is right for some jobs, declare --default-payout")]
    NoPayout,
    #[error(
        "the model looks for a file that the job does not have; if it can do without, declare --optional-path"
    )]
    AbsentPath,
    #[error(
        "the model looks for the file data, but the job has none; pass --data, or declare --no-data"
    )]
    AbsentDataFile,
    #[error(
        "the model reads past the end of a file at offset {offset}, so the file may be truncated; \
         if it is whole and the model expects its end, declare --read-to-end with its path"
    )]
    EndOfFile { offset: u32 },
    #[error(
        "the model accesses memory past the end of a mapped file, so the file may be truncated; \
         if it is whole and the model expects zeros after it, declare --read-to-end with its path"
    )]
    EndOfMapping,
    #[error(
        "the job has not written a declared output file; if that is right for some jobs, also declare it with --optional-path"
    )]
    AbsentOutput,
    #[error(
        "the job writes payout_minor_units only in a subdirectory; write it in the initial working directory"
    )]
    NestedPayout,
    #[error(
        "the dataset has a file that is declared as an output, perhaps from an earlier run; remove it, \
         or narrow --output-file if it is an input"
    )]
    StaleOutput,
    #[error("integer division by zero")]
    DivisionByZero,
    #[error("integer division of the smallest number by -1")]
    DivisionOverflow,
    #[error(
        "the model computes or uses a NaN, or converts an infinity; if it expects that, declare --handles-nans"
    )]
    Nan,
}

impl Violation {
    pub fn from_trap(trap: Trap) -> Option<Self> {
        let Trap::Runtime(code) = trap else { return None };
        Some(match code >> 32 {
            NO_PAYOUT => Self::NoPayout,
            UNKNOWN_FILE => Self::AbsentPath,
            MISSING_DATA_FILE => Self::AbsentDataFile,
            END_OF_FILE => Self::EndOfFile { offset: code as u32 },
            DIVISION_BY_ZERO => Self::DivisionByZero,
            DIVISION_OVERFLOW => Self::DivisionOverflow,
            NAN => Self::Nan,
            ABSENT_OUTPUT => Self::AbsentOutput,
            NESTED_PAYOUT => Self::NestedPayout,
            STALE_OUTPUT => Self::StaleOutput,
            END_OF_MAPPING => Self::EndOfMapping,
            _ => return None,
        })
    }

    pub const fn to_trap(self) -> Trap {
        Trap::Runtime(match self {
            Self::NoPayout => NO_PAYOUT << 32,
            Self::AbsentPath => UNKNOWN_FILE << 32,
            Self::AbsentDataFile => MISSING_DATA_FILE << 32,
            Self::EndOfFile { offset } => END_OF_FILE << 32 | offset as u64,
            Self::DivisionByZero => DIVISION_BY_ZERO << 32,
            Self::DivisionOverflow => DIVISION_OVERFLOW << 32,
            Self::Nan => NAN << 32,
            Self::AbsentOutput => ABSENT_OUTPUT << 32,
            Self::NestedPayout => NESTED_PAYOUT << 32,
            Self::StaleOutput => STALE_OUTPUT << 32,
            Self::EndOfMapping => END_OF_MAPPING << 32,
        })
    }
}

/// A read past the end of a job's file, which fails the job from machine version 3 on.
///
/// It is a [`Trap::Runtime`] even if the step function raises it, so that every release can decode the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AbsentBytes {
    Input { offset: u32 },
    Data { offset: u32 },
}

impl AbsentBytes {
    /// Classifies the unreadable `address`.
    pub(crate) fn from_address(address: u64) -> Option<Self> {
        const DATA_END: u64 = DATA_BASE + MAX_DATA_BYTES;
        match address {
            INPUT_BASE..PARAMETERS_BASE => {
                Some(Self::Input { offset: (address - INPUT_BASE) as u32 })
            }
            DATA_BASE..DATA_END => Some(Self::Data { offset: (address - DATA_BASE) as u32 }),
            _ => None,
        }
    }

    pub fn from_trap(trap: Trap) -> Option<Self> {
        match trap {
            Trap::Runtime(code) if code >> 32 == ABSENT_INPUT => {
                Some(Self::Input { offset: code as u32 })
            }
            Trap::Runtime(code) if code >> 32 == ABSENT_DATA => {
                Some(Self::Data { offset: code as u32 })
            }
            _ => None,
        }
    }

    pub fn to_trap(self) -> Trap {
        Trap::Runtime(match self {
            Self::Input { offset } => ABSENT_INPUT << 32 | u64::from(offset),
            Self::Data { offset } => ABSENT_DATA << 32 | u64::from(offset),
        })
    }
}

/// Describes the `code` of a [`Trap::Runtime`]: a `failure_reason` of `runtime.h` above a 32-bit detail.
pub(crate) fn describe_failure(code: u64) -> String {
    if let Some(violation) = Violation::from_trap(Trap::Runtime(code)) {
        return violation.to_string();
    }
    let detail = code as u32;
    let call_name =
        Sysno::new(detail as usize).map_or(detail.to_string(), |call| call.name().into());
    match (code >> 32, detail) {
        (0, _) => format!("unsupported system call {call_name}"),
        (1, _) => format!("unsupported arguments to system call {call_name}"),
        (4, _) => "the model changes a read-only file: its input, or a file of --data".into(),
        (5, _) => format!("out of memory for a further {detail} MiB; raise memory_bytes"),
        (6, 6) => "aborted (signal 6)".into(),
        (6, _) => format!("signal {detail}"),
        (7, _) => "payout_minor_units does not hold one finite decimal number".into(),
        (8, _) => "payout_minor_units is rounded, such as 8.73457e+06; print every digit".into(),
        (ABSENT_INPUT, 0) => "the program reads its input, which is empty".into(),
        (ABSENT_INPUT, _) => format!("read at offset {detail}, past the end of the input"),
        (ABSENT_DATA, _) => format!(
            "read at offset {detail}, past the end of a data file, which is truncated or absent; \
             if it is whole and the model expects a zero after it, declare --read-to-end with its path"
        ),
        _ => format!("runtime failure {code:#x}"),
    }
}

/// Returns the last 64 KiB that the program has written to standard error.
pub fn read_standard_error(cpu: &Cpu, tree: &impl MemoryTree) -> Vec<u8> {
    if cpu.get_version() == MachineVersion::V1 {
        return Vec::new();
    }
    let read_byte = |address| tree.get_page(address / PAGE_BYTES)[(address % PAGE_BYTES) as usize];
    let length = u64::from_le_bytes(std::array::from_fn(|index| {
        read_byte(STANDARD_ERROR_LENGTH_ADDRESS + index as u64)
    }));
    let offsets = length.saturating_sub(STANDARD_ERROR_BYTES)..length;
    offsets.map(|offset| read_byte(STANDARD_ERROR_BASE + offset % STANDARD_ERROR_BYTES)).collect()
}
