//! Validation of untrusted ELF files.
//!
//! Validators must agree on which files load, so the parser's version is pinned.

use elf::{
    ElfBytes, abi,
    endian::LittleEndian,
    file::{Class, FileHeader},
    segment::ProgramHeader,
};

use crate::layout::{MAX_ELF_BYTES, MAX_IMAGE_END, PAGE_BYTES, PROGRAM_BASE};
use crate::{DeclarationError, MachineVersion};

const COMPILER_FLAGS: &str = "-march=rv64gc -static";
pub(crate) const MAX_PROGRAM_HEADER_COUNT: usize = 32;
pub(crate) const PROGRAM_HEADER_BYTES: u64 = size_of::<elf::segment::Elf64_Phdr>() as u64;
/// Toolchains list `zicsr` and `zifencei` for plain RV64IM code, in which they emit no instruction of either.
const VERSION_1_EXTENSIONS: [&str; 5] = ["i", "m", "zmmul", "zicsr", "zifencei"];
const VERSION_2_EXTENSIONS: [&str; 8] = ["a", "zaamo", "zalrsc", "f", "d", "c", "zca", "zcd"];

/// Why an ELF file cannot be a guest program.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ElfError {
    #[error(
        "program has {size_bytes} bytes, above the limit of {limit_bytes}; strip it, or move tables to a data file"
    )]
    TooLarge { size_bytes: u64, limit_bytes: u64 },
    #[error("payout routine: {0}")]
    Routine(Box<Self>),
    #[error("not a valid little-endian ELF file: {0}")]
    Malformed(String),
    #[error(
        "not a 64-bit RISC-V program (e_machine {0}); use a RISC-V compiler with {COMPILER_FLAGS}"
    )]
    WrongArchitecture(u16),
    #[error("not a static position-dependent executable; link with {COMPILER_FLAGS}")]
    NotStatic,
    #[error(
        "program uses the unsupported RISC-V extension {0:?}; compile it and its libraries with {COMPILER_FLAGS}"
    )]
    UnsupportedExtension(String),
    #[error("ELF file has {0} program headers, above the limit of {MAX_PROGRAM_HEADER_COUNT}")]
    TooManySegments(usize),
    #[error(
        "segment of {size_bytes} bytes at {address:#x} is outside {PROGRAM_BASE:#x}..{MAX_IMAGE_END:#x}; link at {PROGRAM_BASE:#x} with the guest linker script"
    )]
    SegmentOutOfRange { address: u64, size_bytes: u64 },
    #[error("segment at {0:#x} overlaps another segment")]
    OverlappingSegments(u64),
    #[error(
        "code ends at {0:#x}, more than {MAX_ELF_BYTES} bytes above {PROGRAM_BASE:#x}; link at {PROGRAM_BASE:#x} with the guest linker script"
    )]
    CodeOutOfRange(u64),
    #[error(
        "writable segment at {address:#x} is below code_end {code_end:#x}, and code is immutable; link with the guest linker script"
    )]
    WritableCode { address: u64, code_end: u64 },
    #[error(
        "entry point {address:#x} is not a {alignment}-byte-aligned address in an executable segment"
    )]
    InvalidEntry { address: u64, alignment: u64 },
    #[error(transparent)]
    Declarations(#[from] DeclarationError),
    #[error(
        "program is RV64IM, which only machine version 1 runs; rebuild it with gerdt cc, or with {COMPILER_FLAGS} for Linux"
    )]
    RetiredMachine,
}

impl From<elf::ParseError> for ElfError {
    fn from(error: elf::ParseError) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// A loadable segment: `bytes` at `address`, then zeros up to `end`.
pub(crate) struct Segment<'a> {
    pub address: u64,
    pub bytes: &'a [u8],
    end: u64,
    flags: u32,
}

/// The validated content of an ELF file.
pub(crate) struct Executable<'a> {
    pub version: MachineVersion,
    pub program_headers: &'a [u8],
    pub segments: Vec<Segment<'a>>,
    pub entry: u64,
    pub code_end: u64,
    pub image_end: u64,
    /// The end of the last executable section, or else `code_end`.
    pub text_end: u64,
}

type ElfFile<'a> = ElfBytes<'a, LittleEndian>;

pub(crate) fn parse_executable(
    bytes: &[u8],
    max_version: MachineVersion,
) -> Result<Executable<'_>, ElfError> {
    let file = ElfFile::minimal_parse(bytes)?;
    validate_header(&file.ehdr)?;
    let flags_version = select_version(list_flag_extensions(&file.ehdr), max_version)?;
    let version = select_attribute_version(&file, max_version)?.max(flags_version);
    let segments = parse_segments(&file)?;

    let entry = file.ehdr.e_entry;
    let mut code_segments = segments.iter().filter(|segment| segment.flags & abi::PF_X != 0);
    let code_end = code_segments
        .clone()
        .next_back()
        .map_or(0, |segment| segment.end.next_multiple_of(PAGE_BYTES));
    let alignment = version.get_instruction_alignment();
    if !entry.is_multiple_of(alignment)
        || !code_segments.any(|segment| (segment.address..segment.end).contains(&entry))
    {
        return Err(ElfError::InvalidEntry { address: entry, alignment });
    }
    if code_end > PROGRAM_BASE + MAX_ELF_BYTES {
        return Err(ElfError::CodeOutOfRange(code_end));
    }
    if let Some(segment) = segments.iter().find(|segment| segment.flags & abi::PF_W != 0)
        && segment.address < code_end
    {
        return Err(ElfError::WritableCode { address: segment.address, code_end });
    }
    let image_end = segments.last().map_or(0, |segment| segment.end);
    // The parser has checked that the table lies in the file, and the entry point that it exists.
    let table_bytes =
        file.segments().map_or(0, |table| table.len()) * PROGRAM_HEADER_BYTES as usize;
    let program_headers = &bytes[file.ehdr.e_phoff as usize..][..table_bytes];
    let sections = file.section_headers().into_iter().flatten();
    let text_end = (sections
        .filter(|section| section.sh_flags & u64::from(abi::SHF_EXECINSTR) != 0))
    .map(|section| section.sh_addr.saturating_add(section.sh_size))
    .max()
    .unwrap_or(code_end);
    Ok(Executable { version, program_headers, segments, entry, code_end, image_end, text_end })
}

pub(crate) fn validate_size(size_bytes: u64, limit_bytes: u64) -> Result<(), ElfError> {
    if size_bytes > limit_bytes {
        Err(ElfError::TooLarge { size_bytes, limit_bytes })
    } else {
        Ok(())
    }
}

fn validate_header(header: &FileHeader<LittleEndian>) -> Result<(), ElfError> {
    if header.class != Class::ELF64 || header.e_machine != abi::EM_RISCV {
        return Err(ElfError::WrongArchitecture(header.e_machine));
    }
    if header.e_type != abi::ET_EXEC {
        return Err(ElfError::NotStatic);
    }
    Ok(())
}

fn list_flag_extensions(header: &FileHeader<LittleEndian>) -> impl Iterator<Item = &'static str> {
    let extension_flags = [
        (abi::EF_RISCV_RVC, "c"),
        (abi::EF_RISCV_FLOAT_ABI_DOUBLE, "d"),
        (abi::EF_RISCV_FLOAT_ABI_SINGLE, "f"),
        (abi::EF_RISCV_RVE, "e"),
    ];
    extension_flags.into_iter().filter(|(flag, _)| header.e_flags & flag != 0).map(|(_, name)| name)
}

/// Returns version 1 if it has all `extensions`, and otherwise `max_version`.
fn select_version<'a>(
    mut extensions: impl Iterator<Item = &'a str>,
    max_version: MachineVersion,
) -> Result<MachineVersion, ElfError> {
    const MAX_NAME_LENGTH: usize = 32;
    extensions.try_fold(MachineVersion::V1, |version, name| {
        if VERSION_1_EXTENSIONS.contains(&name) {
            Ok(version)
        } else if VERSION_2_EXTENSIONS.contains(&name) && max_version >= MachineVersion::V2 {
            Ok(max_version)
        } else {
            Err(ElfError::UnsupportedExtension(name.chars().take(MAX_NAME_LENGTH).collect()))
        }
    })
}

/// Returns the version for the ISA string, such as `rv64i2p1_m2p0`. Without that attribute,
/// an unsupported instruction traps when it is executed.
fn select_attribute_version(
    file: &ElfFile,
    max_version: MachineVersion,
) -> Result<MachineVersion, ElfError> {
    /// `Tag_RISCV_arch` and the start of its value.
    const ISA_PREFIX: &str = "\x05rv64";
    let mut sections = file.section_headers().into_iter().flatten();
    let Some(section) = sections.find(|section| section.sh_type == abi::SHT_RISCV_ATTRIBUTES)
    else {
        return Ok(MachineVersion::V1);
    };
    let attributes = String::from_utf8_lossy(file.section_data(&section)?.0);
    let extensions = attributes
        .split('\0')
        .filter_map(|attribute| attribute.split_once(ISA_PREFIX))
        .flat_map(|(_, extensions)| extensions.split('_'))
        .map(strip_version);
    select_version(extensions, max_version)
}

/// Removes a version suffix such as `2p0`.
fn strip_version(extension: &str) -> &str {
    let name = extension.trim_end_matches(|character: char| character.is_ascii_digit());
    name.strip_suffix('p')
        .unwrap_or(name)
        .trim_end_matches(|character: char| character.is_ascii_digit())
}

/// Returns the non-empty loadable segments by ascending address.
fn parse_segments<'a>(file: &ElfFile<'a>) -> Result<Vec<Segment<'a>>, ElfError> {
    let header_count = file.segments().map_or(0, |table| table.len());
    if header_count > MAX_PROGRAM_HEADER_COUNT {
        return Err(ElfError::TooManySegments(header_count));
    }
    let mut segments = Vec::new();
    for header in file.segments().into_iter().flatten() {
        match header.p_type {
            abi::PT_INTERP | abi::PT_DYNAMIC => return Err(ElfError::NotStatic),
            abi::PT_LOAD if has_content(&file.ehdr, &header) => {
                segments.push(parse_segment(file, &header)?)
            }
            _ => {}
        }
    }
    segments.sort_by_key(|segment| segment.address);
    if let Some(pair) = segments.windows(2).find(|pair| pair[0].end > pair[1].address) {
        return Err(ElfError::OverlappingSegments(pair[1].address));
    }
    Ok(segments)
}

/// With `-Ttext=0x10000`, lld emits a segment of only the ELF headers, at the same address as the code.
fn has_content(file_header: &FileHeader<LittleEndian>, header: &ProgramHeader) -> bool {
    let table_bytes = u64::from(file_header.e_phnum) * u64::from(file_header.e_phentsize);
    let header_bytes = u64::from(file_header.e_ehsize) + table_bytes;
    let has_only_headers =
        (header.p_offset, header.p_filesz, header.p_memsz) == (0, header_bytes, header_bytes);
    header.p_memsz > 0 && !has_only_headers
}

fn parse_segment<'a>(file: &ElfFile<'a>, header: &ProgramHeader) -> Result<Segment<'a>, ElfError> {
    let (mut address, size_bytes) = (header.p_vaddr, header.p_memsz);
    let end = address.saturating_add(size_bytes);
    if header.p_filesz > size_bytes {
        return Err(ElfError::Malformed(format!(
            "p_filesz {} exceeds p_memsz {size_bytes}",
            header.p_filesz
        )));
    }
    // The file offset of a segment with only .bss is meaningless, and can lie past the end of the file.
    let mut bytes = if header.p_filesz == 0 { &[] } else { file.segment_data(header)? };
    // With `-Ttext=0x10000`, GNU ld starts the code segment with a page of ELF headers in the null guard.
    if header.p_offset == 0 && address == PROGRAM_BASE - PAGE_BYTES && header.p_filesz > PAGE_BYTES
    {
        (address, bytes) = (PROGRAM_BASE, &bytes[PAGE_BYTES as usize..]);
    }
    if address < PROGRAM_BASE || end > MAX_IMAGE_END {
        return Err(ElfError::SegmentOutOfRange { address: header.p_vaddr, size_bytes });
    }
    Ok(Segment { address, bytes, end, flags: header.p_flags })
}
