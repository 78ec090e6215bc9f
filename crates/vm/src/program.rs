//! A loaded program: its memory image and the commitment to it.

use std::{collections::BTreeMap, fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::elf::{
    ElfError, Executable, MAX_PROGRAM_HEADER_COUNT, PROGRAM_HEADER_BYTES, parse_executable,
    validate_size,
};
use crate::layout::{
    MAX_ELF_BYTES, MAX_IMAGE_END, MAX_MEMORY_BYTES, PAGE_BYTES, PROGRAM_BASE, v2, v3, v4, v5,
};
use crate::merkle::{MemoryTree, NodeCache, Page, ZERO_PAGE, ZeroMemory};
use crate::step::split_access;
use crate::{Declarations, Hash, MachineVersion, RoutineImage};

/// The code that starts a program and handles its system calls. Releases 0.4.0 to 0.6.0 have the
/// sources of those of versions 2 to 4.
const VERSION_2_RUNTIME: &[u8] = include_bytes!("runtime_v2.bin");
const VERSION_3_RUNTIME: &[u8] = include_bytes!("runtime_v3.bin");
const VERSION_4_RUNTIME: &[u8] = include_bytes!("runtime_v4.bin");
const VERSION_5_RUNTIME: &[u8] = include_bytes!("runtime.bin");
const _: () = assert!(v4::RUNTIME_BASE + VERSION_5_RUNTIME.len() as u64 <= v4::ROUTINE_ADDRESS);

/// What the ledger needs of a program to derive c_0 (C3).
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
pub struct ProgramCommitment {
    /// Root of the initial memory below [`MAX_IMAGE_END`].
    pub image_root: Hash,
    /// The initial pc.
    pub entry: u64,
    /// Page-aligned end of the code range, and start of RAM.
    pub code_end: u64,
    /// RAM that the ELF segments occupy: the lower bound of `memory_bytes`.
    pub static_bytes: u64,
}

impl ProgramCommitment {
    /// From version 2 on, machines start at different addresses of their runtimes, below [`PROGRAM_BASE`].
    pub fn get_machine_version(&self) -> MachineVersion {
        match self.entry {
            v3::ENTRY => MachineVersion::V3,
            v4::ENTRY => MachineVersion::V4,
            v5::ENTRY => MachineVersion::V5,
            PROGRAM_BASE.. => MachineVersion::V1,
            _ => MachineVersion::V2,
        }
    }

    /// Returns the `memory_bytes` of a job that names none: static data plus 64 MiB of heap.
    pub fn get_default_memory_bytes(&self) -> u64 {
        const DYNAMIC_BYTES: u64 = 64 << 20;
        (self.static_bytes.next_multiple_of(PAGE_BYTES) + DYNAMIC_BYTES).min(MAX_MEMORY_BYTES)
    }
}

/// A validated executable, hashed once for all jobs.
pub struct Program {
    commitment: ProgramCommitment,
    /// The bytes of the code range.
    code: Vec<u8>,
    text_end: u64,
    pages: BTreeMap<u64, Box<Page>>,
    nodes: NodeCache,
    routine: Option<(Arc<Self>, RoutineImage)>,
}

/// Returns the most bytes that the segments of a model of `model_bytes` may load.
fn get_max_loaded_bytes(model_bytes: u64) -> u64 {
    model_bytes.max(4 << 20)
}

impl Program {
    /// Loads `elf` as a new batch would run it. A job on the ledger needs [`Self::load_for_version`].
    pub fn from_elf(elf: &[u8]) -> Result<Self, ElfError> {
        Self::load_for_version(elf, MachineVersion::LATEST)
    }

    /// Loads an untrusted static ELF executable: for version 1 if it is RV64IM, otherwise for `max_version`.
    /// From version 4 on, [`Declarations`] may precede it.
    pub fn load_for_version(elf: &[u8], max_version: MachineVersion) -> Result<Self, ElfError> {
        Self::load_model(elf, max_version, true)
    }

    /// Returns the commitment of an untrusted ELF file of at most `max_version`.
    /// Its time depends on the pages that the file initializes, not on the sizes that it declares.
    pub fn compute_commitment(
        elf: &[u8],
        max_version: MachineVersion,
    ) -> Result<ProgramCommitment, ElfError> {
        Ok(Self::load_model(elf, max_version, false)?.commitment)
    }

    /// Returns the most pages that a model of `model_bytes` can initialize. Each segment of it and of its
    /// routine may map the whole file, and straddle a page boundary at both ends.
    pub fn get_max_page_count(model_bytes: u64) -> u64 {
        let segment_count =
            (model_bytes / PROGRAM_HEADER_BYTES).min(2 * MAX_PROGRAM_HEADER_COUNT as u64);
        let runtime_page_count = (PROGRAM_BASE - v4::RUNTIME_BASE) / PAGE_BYTES;
        (segment_count * model_bytes).min(get_max_loaded_bytes(model_bytes)) / PAGE_BYTES
            + 2 * (segment_count + runtime_page_count)
    }

    /// Without `has_code` the program cannot run.
    fn load_model(
        model: &[u8],
        max_version: MachineVersion,
        has_code: bool,
    ) -> Result<Self, ElfError> {
        validate_size(model.len() as u64, MAX_ELF_BYTES)?;
        let (declarations, elf) = match max_version >= MachineVersion::V4 {
            true => Declarations::decode_model(model)?,
            false => (Declarations::default(), model),
        };
        let executable = parse_executable(elf, max_version)?;
        let routine =
            declarations.payout_routine.as_deref().map(|elf| parse_executable(elf, max_version));
        let routine = routine.transpose().map_err(|error| ElfError::Routine(error.into()))?;
        let executables = || [&executable].into_iter().chain(&routine);
        if executables().any(|file| file.version == MachineVersion::V1)
            && declarations != Declarations::default()
        {
            return Err(ElfError::RetiredMachine);
        }
        let segments = || executables().flat_map(|file| &file.segments);
        // Segments may share file bytes, so the file's size does not bound their sum.
        let loaded_bytes = segments().map(|segment| segment.bytes.len() as u64).sum();
        validate_size(loaded_bytes, get_max_loaded_bytes(model.len() as u64))?;
        let declarations = declarations.encode_image()?;
        let Some(routine) = &routine else {
            return Ok(Self::load_image(&executable, &declarations, None, has_code));
        };
        let ends = segments().map(|segment| segment.address + segment.bytes.len() as u64);
        let size_bytes = ends
            .chain(executables().map(|file| file.code_end))
            .fold(0, u64::max)
            .next_power_of_two();
        let ram_end = executable.image_end.max(routine.image_end).max(size_bytes);
        let routine = Self::load_image(routine, &declarations, None, has_code);
        let root = routine.nodes.get_region_root(0, size_bytes);
        let image = RoutineImage { size_bytes, code_end: routine.commitment.code_end, root };
        let mut program =
            Self::load_image(&executable, &declarations, Some((routine.into(), image)), has_code);
        program.commitment.static_bytes = ram_end - executable.code_end;
        Ok(program)
    }

    fn load_image(
        executable: &Executable,
        declarations: &[u8],
        routine: Option<(Arc<Self>, RoutineImage)>,
        has_code: bool,
    ) -> Self {
        let mut pages = BTreeMap::new();
        let mut write_bytes = |address, bytes: &[u8]| {
            for (page_index, offset, range) in split_access(address, bytes.len(), PAGE_BYTES) {
                let page = pages.entry(page_index).or_insert_with(|| Box::new(ZERO_PAGE));
                page[offset..][..range.len()].copy_from_slice(&bytes[range]);
            }
        };
        executable.segments.iter().for_each(|segment| write_bytes(segment.address, segment.bytes));
        let (mut entry, code_start) = (executable.entry, executable.version.get_code_start());
        if executable.version > MachineVersion::V1 {
            if executable.version >= MachineVersion::V4 {
                write_bytes(v4::DECLARATIONS_ADDRESS, declarations);
                routine
                    .iter()
                    .for_each(|(_, image)| write_bytes(v4::ROUTINE_ADDRESS, &image.encode()));
            }
            let (runtime, runtime_entry) = match executable.version {
                MachineVersion::V5 => (VERSION_5_RUNTIME, v5::ENTRY),
                MachineVersion::V4 => (VERSION_4_RUNTIME, v4::ENTRY),
                MachineVersion::V3 => (VERSION_3_RUNTIME, v3::ENTRY),
                _ => (VERSION_2_RUNTIME, v2::RUNTIME_BASE),
            };
            let header_count = executable.program_headers.len() as u64 / PROGRAM_HEADER_BYTES;
            let info = [entry, v2::PROGRAM_HEADERS_ADDRESS, header_count, executable.image_end];
            write_bytes(code_start, runtime);
            write_bytes(v2::PROGRAM_HEADERS_ADDRESS, executable.program_headers);
            write_bytes(v2::PROGRAM_INFO_ADDRESS, info.map(u64::to_le_bytes).as_flattened());
            entry = runtime_entry;
        }
        let mut nodes = NodeCache::default();
        nodes.update_pages(pages.iter().map(|(index, page)| (*index, &**page)), &ZeroMemory);
        let commitment = ProgramCommitment {
            image_root: nodes.get_region_root(0, MAX_IMAGE_END),
            entry,
            code_end: executable.code_end,
            static_bytes: executable.image_end.saturating_sub(executable.code_end),
        };
        let text_end = executable.text_end.max(PROGRAM_BASE);
        let mut program = Self { commitment, code: Vec::new(), text_end, pages, nodes, routine };
        if has_code {
            let page_indices = code_start / PAGE_BYTES..executable.code_end / PAGE_BYTES;
            program.code =
                Vec::from_iter(page_indices.map(|index| *program.get_page(index))).into_flattened();
        }
        program
    }

    /// Returns the payout routine that runs after this model.
    pub fn get_routine(&self) -> Option<(&Arc<Self>, RoutineImage)> {
        self.routine.as_ref().map(|(program, image)| (program, *image))
    }

    /// Returns the address from which the file's sections have only constants. It is untrusted, and may affect only speed.
    pub fn get_text_end(&self) -> u64 {
        self.text_end
    }

    /// Returns the commitment from which c_0 follows.
    pub fn get_commitment(&self) -> ProgramCommitment {
        self.commitment
    }

    /// Whether an invalid division fails the job.
    pub fn checks_divisions(&self) -> bool {
        self.commitment.get_machine_version() >= MachineVersion::V4
    }

    /// Whether an instruction that needs [`Declarations::handles_nans`] fails the job.
    pub fn checks_nans(&self) -> bool {
        self.commitment.get_machine_version() >= MachineVersion::V4
            && self.read_code(v4::HANDLES_NANS_ADDRESS, 1) == Some(0)
    }

    /// Whether a load from the rest of the data file's last page fails the job.
    pub fn checks_data_end(&self) -> bool {
        self.commitment.get_machine_version() >= MachineVersion::V4
            && self.read_code(v4::READS_DATA_TO_END_ADDRESS, 1) == Some(0)
    }

    /// Reads 1 to 8 bytes at `address`, zero-extended, if all lie in the code range, which is immutable.
    #[inline(always)]
    pub fn read_code(&self, address: u64, byte_count: usize) -> Option<u64> {
        let offset = address.checked_sub(self.commitment.get_machine_version().get_code_start())?;
        let mut bytes = [0; 8];
        bytes[..byte_count].copy_from_slice(self.code.get(offset as usize..)?.get(..byte_count)?);
        Some(u64::from_le_bytes(bytes))
    }

    /// Returns the pages that the ELF file initializes, by ascending page index.
    pub fn get_pages(&self) -> impl Iterator<Item = (u64, &Page)> {
        self.pages.iter().map(|(index, page)| (*index, &**page))
    }
}

/// A memory that holds only the program image.
impl MemoryTree for Program {
    fn get_page(&self, page_index: u64) -> &Page {
        self.pages.get(&page_index).map_or(&ZERO_PAGE, |page| page)
    }

    fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes.get_node(level, index, &ZeroMemory)
    }
}

impl fmt::Debug for Program {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Program").field(&self.commitment).finish()
    }
}
