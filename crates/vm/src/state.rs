//! The machine's state outside memory, and the two forms of the state hash.
//!
//! A running state hashes as [`Cpu::compute_hash`]. A terminal state hashes as
//! [`TerminalState::compute_hash`], so that the ledger reads an outcome without any memory proof (C3).

use std::io::{self, Read};
use std::{fmt, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::hash::{DomainKey, Hash, create_domain_key, hash_value};
use crate::layout::{
    ADDRESS_SPACE_BYTES, DATA_BASE, INPUT_BASE, MAX_RESULT_BYTES, PAGE_BYTES, PARAMETERS_BASE, v1,
    v2,
};
use crate::{DatasetState, MachineVersion};

const MACHINE_KEY: DomainKey = create_domain_key("gerdt machine 1 state");
const TERMINAL_KEY: DomainKey = create_domain_key("gerdt machine 1 terminal");
/// These precede the encoding of a [`Cpu`] with an [`Extension`]. No [`Status`] starts with one.
const VERSION_2_MARKER: u8 = 0x82;
const VERSION_3_MARKER: u8 = 0x83;
const VERSION_4_MARKER: u8 = 0x84;
const VERSION_5_MARKER: u8 = 0x85;
/// Ends the `machine_hash` of a terminal state of version 3.
pub(crate) const VERSION_3_HASH_TAG: [u8; 4] = *b"GDT3";
/// Ends the `machine_hash` of a terminal state of version 5.
pub(crate) const VERSION_5_HASH_TAG: [u8; 4] = *b"GDT5";

/// Why a guest failed. The pc stays at the instruction that trapped.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Trap {
    #[error("pc is misaligned or outside the code range")]
    FetchFault,
    #[error("illegal instruction")]
    IllegalInstruction,
    #[error("load from an unreadable address")]
    LoadFault,
    #[error("store to an unwritable address")]
    StoreFault,
    #[error("ebreak instruction: a check of the program has failed")]
    Breakpoint,
    #[error("ecall with a7 other than 93 (exit)")]
    UnsupportedSyscall,
    #[error(
        "result length exceeds the limit of {} bytes ({} in machine version 1)",
        v2::MAX_RESULT_BYTES,
        v1::MAX_RESULT_BYTES
    )]
    ResultTooLarge,
    #[error("exit code {0}")]
    ExitCode(i64),
    #[error("stack exceeds {} bytes", v2::RESULT_BASE - v2::STACK_BASE)]
    StackOverflow,
    /// The runtime has failed the job with this code, or the job has committed a [`crate::Violation`].
    #[error("{}", crate::runtime::describe_failure(*.0))]
    Runtime(u64),
}

/// Whether the machine runs. Every other status is terminal and maps to itself (C2).
#[derive(
    Clone,
    Copy,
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
pub enum Status {
    Running,
    /// The guest exited with code 0. Only this status has a payout and a result.
    Halted,
    Trapped(Trap),
    /// The guest executed `step_limit` instructions without exiting.
    StepLimit,
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Running => formatter.write_str("running"),
            Self::Halted => formatter.write_str("halted"),
            Self::Trapped(trap) => write!(formatter, "trapped: {trap}"),
            Self::StepLimit => formatter.write_str("step_limit"),
        }
    }
}

/// The registers that machine version 2 adds.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
pub struct Extension {
    /// `f0..f31`.
    pub float_registers: [u64; 32],
    /// `fflags` in the low 5 bits, and `frm` in the high 3.
    pub fcsr: u8,
    /// The address of the latest `lr`, or zero after an `sc`.
    pub reservation: u64,
    /// Where `mret` continues.
    pub return_pc: u64,
    /// Present from machine version 3 on. [`Cpu`] encodes it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_ends: Option<FileEnds>,
    /// Set from version 4 on, and ignored without `file_ends`. [`Cpu`] encodes it in its marker.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_version_4: bool,
    /// Ignored without `is_version_4`. [`Cpu`] encodes it in its marker.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_version_5: bool,
    /// Ignored before version 4. [`Cpu`] encodes it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub runs_routine: bool,
    /// Ignored before version 4. [`Cpu`] encodes it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset: Option<Box<DatasetState>>,
}

/// The ends of the input's readable pages and of the data file. Version 3 rounds the latter up to a page.
#[derive(
    Clone,
    Copy,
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
pub struct FileEnds {
    pub input_end: u64,
    pub data_end: u64,
}

/// Everything that a step depends on, except memory. Any value of any field is a valid input to a step (C2).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, schemars::JsonSchema)]
pub struct Cpu {
    pub status: Status,
    /// Instructions executed, including one that halted or trapped.
    pub step_count: u64,
    pub pc: u64,
    /// `x0..x31`. No instruction reads or writes element 0.
    pub registers: [u64; 32],
    pub step_limit: u64,
    /// End of the code range and start of RAM.
    pub code_end: u64,
    /// End of RAM.
    pub ram_end: u64,
    /// Absent exactly in machine version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extension: Option<Extension>,
}

/// Version 1 encodes only its own fields. Later ones put a marker before them and the extension after them.
impl BorshSerialize for Cpu {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { status, step_count, pc, registers, step_limit, code_end, ram_end, extension } =
            self;
        let fields = (status, step_count, pc, registers, step_limit, code_end, ram_end);
        match extension {
            None => borsh::to_writer(writer, &fields),
            Some(extension @ Extension { file_ends: None, .. }) => {
                borsh::to_writer(writer, &(VERSION_2_MARKER, fields, extension))
            }
            Some(extension @ Extension { file_ends: Some(file_ends), is_version_4: false, .. }) => {
                borsh::to_writer(writer, &(VERSION_3_MARKER, fields, extension, file_ends))
            }
            Some(
                extension @ Extension { file_ends: Some(file_ends), runs_routine, dataset, .. },
            ) => {
                let additions = (file_ends, runs_routine, dataset);
                let marker =
                    if extension.is_version_5 { VERSION_5_MARKER } else { VERSION_4_MARKER };
                borsh::to_writer(writer, &(marker, fields, extension, additions))
            }
        }
    }
}

impl BorshDeserialize for Cpu {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = [u8::deserialize_reader(reader)?];
        let has_extension = matches!(first_byte, [VERSION_2_MARKER..=VERSION_5_MARKER]);
        let reader = &mut first_byte[usize::from(has_extension)..].chain(reader);
        let (status, step_count, pc, registers, step_limit, code_end, ram_end) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut extension =
            has_extension.then(|| Extension::deserialize_reader(reader)).transpose()?;
        if let (Some(extension), [marker @ VERSION_3_MARKER..=VERSION_5_MARKER]) =
            (&mut extension, first_byte)
        {
            extension.file_ends = Some(FileEnds::deserialize_reader(reader)?);
            extension.is_version_4 = marker >= VERSION_4_MARKER;
            extension.is_version_5 = marker == VERSION_5_MARKER;
            if extension.is_version_4 {
                (extension.runs_routine, extension.dataset) =
                    BorshDeserialize::deserialize_reader(reader)?;
            }
        }
        Ok(Self { status, step_count, pc, registers, step_limit, code_end, ram_end, extension })
    }
}

impl Cpu {
    #[inline(always)]
    pub fn get_version(&self) -> MachineVersion {
        match &self.extension {
            None => MachineVersion::V1,
            Some(Extension { file_ends: None, .. }) => MachineVersion::V2,
            Some(Extension { is_version_4: false, .. }) => MachineVersion::V3,
            Some(Extension { is_version_5: false, .. }) => MachineVersion::V4,
            Some(_) => MachineVersion::V5,
        }
    }

    #[inline(always)]
    pub fn get_file_ends(&self) -> Option<FileEnds> {
        self.extension.as_ref()?.file_ends
    }

    /// Hashes the whole machine. While it runs, this is the state hash.
    pub fn compute_hash(&self, memory_root: &Hash) -> Hash {
        hash_value(&MACHINE_KEY, &(self, memory_root))
    }

    /// Whether `byte_count` bytes of an instruction can be fetched at `address`.
    #[inline]
    pub fn can_fetch(&self, address: u64, byte_count: u64) -> bool {
        let alignment = self.get_version().get_instruction_alignment();
        address.is_multiple_of(alignment)
            && self.is_addressable(address, byte_count)
            && address + byte_count.saturating_sub(alignment) < self.code_end
    }

    /// Whether the guest may read `byte_count` bytes at `address`.
    #[inline]
    pub fn can_load(&self, address: u64, byte_count: u64) -> bool {
        // An access may straddle two adjacent ranges.
        let is_readable =
            |address| self.get_readable_ranges().iter().any(|range| range.contains(&address));
        self.is_addressable(address, byte_count)
            && is_readable(address)
            && is_readable(address + byte_count - 1)
    }

    /// Returns what the guest may read, with the most frequently read first.
    /// All bounds of a job but the data file's end are page-aligned.
    #[inline]
    pub fn get_readable_ranges(&self) -> [Range<u64>; 5] {
        let version = self.get_version();
        match self.get_file_ends() {
            None => [version.get_code_start()..ADDRESS_SPACE_BYTES, 0..0, 0..0, 0..0, 0..0],
            Some(FileEnds { input_end, data_end }) => [
                version.get_code_start()..self.ram_end,
                version.get_fixed_writable_range(),
                DATA_BASE..data_end,
                INPUT_BASE..input_end,
                PARAMETERS_BASE..PARAMETERS_BASE + PAGE_BYTES,
            ],
        }
    }

    #[inline]
    fn is_addressable(&self, address: u64, byte_count: u64) -> bool {
        contains_access(
            self.get_version().get_code_start()..ADDRESS_SPACE_BYTES,
            address,
            byte_count,
        )
    }

    /// Whether the guest may write `byte_count` bytes at `address`.
    #[inline]
    pub fn can_store(&self, address: u64, byte_count: u64) -> bool {
        // A fabricated `ram_end` can lie outside the address space.
        self.is_addressable(address, byte_count)
            && self
                .get_writable_ranges()
                .into_iter()
                .any(|range| contains_access(range, address, byte_count))
    }

    /// Returns RAM and the range that holds the result.
    #[inline]
    pub fn get_writable_ranges(&self) -> [Range<u64>; 2] {
        [self.code_end..self.ram_end, self.get_version().get_fixed_writable_range()]
    }
}

#[inline]
fn contains_access(range: Range<u64>, address: u64, byte_count: u64) -> bool {
    range.contains(&address) && byte_count <= range.end - address
}

/// The preimage of a terminal state's hash (C3).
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
pub struct TerminalState {
    pub status: Status,
    pub step_count: u64,
    /// Minor units, uncapped. Zero unless halted.
    pub payout: u64,
    /// Root of the result, which is empty unless halted.
    pub result_root: Hash,
    pub result_bytes: u64,
    /// [`Cpu::compute_hash`] of the final registers and memory. Versions 3 and 5 replace its last 4 bytes.
    pub machine_hash: Hash,
}

/// What a finished job settles to.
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
pub struct Outcome {
    /// Never [`Status::Running`].
    pub status: Status,
    pub step_count: u64,
    /// Minor units, uncapped. Zero unless halted.
    pub payout: u64,
    pub result_root: Hash,
    /// At most [`MAX_RESULT_BYTES`]. Zero unless halted.
    pub result_bytes: u64,
}

/// A [`TerminalState`] that no execution can reach.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutcomeError {
    #[error("status is running, expected a terminal status")]
    NotTerminal,
    #[error("result_bytes is {0}, above the limit of {MAX_RESULT_BYTES}")]
    ResultTooLarge(u64),
    #[error("a failed job has payout {payout} and result_bytes {result_bytes}, expected 0 and 0")]
    FailedWithOutput { payout: u64, result_bytes: u64 },
}

impl TerminalState {
    /// Computes the state hash, which is a trace's last checkpoint.
    pub fn compute_hash(&self) -> Hash {
        hash_value(&TERMINAL_KEY, self)
    }

    /// Returns whether this can be the terminal state of a job of machine version 3.
    pub fn has_version_3_tag(&self) -> bool {
        self.machine_hash.0.ends_with(&VERSION_3_HASH_TAG)
    }

    /// Returns whether this can be the terminal state of a job of machine version 5.
    pub fn has_version_5_tag(&self) -> bool {
        self.machine_hash.0.ends_with(&VERSION_5_HASH_TAG)
    }

    /// Validates the fields and returns those that the ledger settles.
    pub fn get_outcome(&self) -> Result<Outcome, OutcomeError> {
        let Self { status, step_count, payout, result_root, result_bytes, .. } = *self;
        match status {
            Status::Running => Err(OutcomeError::NotTerminal),
            Status::Halted if result_bytes > MAX_RESULT_BYTES => {
                Err(OutcomeError::ResultTooLarge(result_bytes))
            }
            Status::Trapped(_) | Status::StepLimit if payout != 0 || result_bytes != 0 => {
                Err(OutcomeError::FailedWithOutput { payout, result_bytes })
            }
            _ => Ok(Outcome { status, step_count, payout, result_root, result_bytes }),
        }
    }
}
