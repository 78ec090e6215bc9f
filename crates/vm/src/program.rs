//! A loaded program: its memory image and the commitment to it.

use std::{collections::BTreeMap, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::elf::{ElfError, MAX_PROGRAM_HEADER_COUNT, PROGRAM_HEADER_BYTES, parse_executable};
use crate::layout::{MAX_ELF_BYTES, MAX_IMAGE_END, PAGE_BYTES, PROGRAM_BASE};
use crate::merkle::{MemoryTree, NodeCache, Page, ZERO_PAGE, ZeroMemory};
use crate::step::split_access;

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

/// A validated RV64IM executable, hashed once for all jobs.
pub struct Program {
    commitment: ProgramCommitment,
    code: Vec<u32>,
    pages: BTreeMap<u64, Box<Page>>,
    nodes: NodeCache,
}

impl Program {
    /// Loads an untrusted static ELF executable.
    pub fn from_elf(elf: &[u8]) -> Result<Self, ElfError> {
        let mut program = Self::load_image(elf)?;
        program.code = (PROGRAM_BASE / PAGE_BYTES..program.commitment.code_end / PAGE_BYTES)
            .flat_map(|index| program.get_page(index).as_chunks().0)
            .map(|bytes| u32::from_le_bytes(*bytes))
            .collect();
        Ok(program)
    }

    /// Returns the commitment of an untrusted ELF file. Its time depends on the pages that the file
    /// initializes, not on the sizes that it declares.
    pub fn compute_commitment(elf: &[u8]) -> Result<ProgramCommitment, ElfError> {
        Ok(Self::load_image(elf)?.commitment)
    }

    /// Returns the most pages that an ELF file of `elf_bytes` can initialize. Each segment may map
    /// the whole file, and straddle a page boundary at both ends.
    pub fn get_max_page_count(elf_bytes: u64) -> u64 {
        let segment_count = (elf_bytes / PROGRAM_HEADER_BYTES).min(MAX_PROGRAM_HEADER_COUNT as u64);
        (segment_count * elf_bytes).min(MAX_ELF_BYTES) / PAGE_BYTES + 2 * segment_count
    }

    /// Returns the program without its `code`.
    fn load_image(elf: &[u8]) -> Result<Self, ElfError> {
        let executable = parse_executable(elf)?;
        let mut pages = BTreeMap::new();
        for segment in &executable.segments {
            for (page_index, offset, range) in
                split_access(segment.address, segment.bytes.len(), PAGE_BYTES)
            {
                let page = pages.entry(page_index).or_insert_with(|| Box::new(ZERO_PAGE));
                page[offset..][..range.len()].copy_from_slice(&segment.bytes[range]);
            }
        }
        let mut nodes = NodeCache::default();
        nodes.update_pages(pages.iter().map(|(index, page)| (*index, &**page)), &ZeroMemory);
        let commitment = ProgramCommitment {
            image_root: nodes.get_region_root(0, MAX_IMAGE_END),
            entry: executable.entry,
            code_end: executable.code_end,
            static_bytes: executable.image_end.saturating_sub(executable.code_end),
        };
        Ok(Self { commitment, code: Vec::new(), pages, nodes })
    }

    /// Returns the commitment from which c_0 follows.
    pub fn get_commitment(&self) -> ProgramCommitment {
        self.commitment
    }

    /// Returns the instruction words of `PROGRAM_BASE..code_end`.
    #[inline]
    pub fn get_code(&self) -> &[u32] {
        &self.code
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
