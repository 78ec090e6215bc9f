//! The ELF loader on invalid and fuzzed files.

use gerdt_vm::layout::v1::RESULT_BASE;
use gerdt_vm::{assembler::*, layout::*, *};

use crate::fixtures::*;

// Offsets in the file header and the two program headers that `build_elf` writes.
const TYPE: usize = 16;
const MACHINE: usize = 18;
const ENTRY: usize = 24;
const SECTION_TABLE: usize = 40;
const FLAGS: usize = 48;
const SEGMENT_COUNT: usize = 56;
const SECTION_SIZE_AND_COUNT: usize = 58;
const CODE: usize = 64;
const DATA: usize = 120;
// Offsets in a program header.
const PERMISSIONS: usize = 4;
const FILE_OFFSET: usize = 8;
const ADDRESS: usize = 16;
const FILE_SIZE: usize = 32;
const MEMORY_SIZE: usize = 40;

/// A field's offset, its width in bytes and its new value.
type Patch = (usize, usize, u64);

fn patch_elf(mut elf: Vec<u8>, patches: &[Patch]) -> Vec<u8> {
    for &(offset, byte_count, value) in patches {
        elf[offset..][..byte_count].copy_from_slice(&value.to_le_bytes()[..byte_count]);
    }
    elf
}

/// Builds a valid program with a `.riscv.attributes` section that names `isa`.
fn build_elf_with_isa(isa: &str) -> Vec<u8> {
    let mut elf = build_elf(&exit_program(0), &[1; 16]);
    let size_bytes = isa.len() as u32 + 7;
    let mut attributes =
        borsh::to_vec(&(b'A', size_bytes + 10, *b"riscv\0\x01", size_bytes)).unwrap();
    attributes.extend(format!("\x05{isa}\0").bytes());
    elf[240..][..attributes.len()].copy_from_slice(&attributes);
    let section_header = [(180, 4, 0x7000_0003), (200, 8, 240), (208, 8, attributes.len() as u64)];
    patch_elf(
        patch_elf(elf, &section_header),
        &[(SECTION_TABLE, 8, 176), (SECTION_SIZE_AND_COUNT, 4, 1 << 16 | 64)],
    )
}

fn load_patched(patches: &[Patch]) -> Result<Program, ElfError> {
    Program::from_elf(&patch_elf(build_elf_with_isa("rv64i2p1_m2p0"), patches))
}

#[test]
fn each_invalid_field_gets_its_error() {
    use ElfError::*;
    for (patch, expected) in [
        ((MACHINE, 2, 62), WrongArchitecture(62)),
        ((TYPE, 2, 3), NotStatic),
        ((DATA, 4, 3), NotStatic),
        ((FLAGS, 4, 9), UnsupportedExtension("e".into())),
        ((SEGMENT_COUNT, 2, 33), TooManySegments(33)),
        ((SEGMENT_COUNT, 2, 0), InvalidEntry { address: PROGRAM_BASE, alignment: 4 }),
        ((ENTRY, 8, PROGRAM_BASE + 2), InvalidEntry { address: PROGRAM_BASE + 2, alignment: 4 }),
        ((ENTRY, 8, RAM_START), InvalidEntry { address: RAM_START, alignment: 4 }),
        ((CODE + ADDRESS, 8, 0xf000), SegmentOutOfRange { address: 0xf000, size_bytes: 12 }),
        (
            (DATA + ADDRESS, 8, RESULT_BASE),
            SegmentOutOfRange { address: RESULT_BASE, size_bytes: 16 },
        ),
        (
            (DATA + MEMORY_SIZE, 8, u64::MAX),
            SegmentOutOfRange { address: RAM_START, size_bytes: u64::MAX },
        ),
        ((DATA + MEMORY_SIZE, 8, 15), Malformed("p_filesz 16 exceeds p_memsz 15".into())),
        ((DATA + ADDRESS, 8, PROGRAM_BASE + 11), OverlappingSegments(PROGRAM_BASE + 11)),
        (
            (DATA + ADDRESS, 8, RAM_START - 1),
            WritableCode { address: RAM_START - 1, code_end: RAM_START },
        ),
        ((CODE + PERMISSIONS, 4, 7), WritableCode { address: PROGRAM_BASE, code_end: RAM_START }),
    ] {
        assert_eq!(load_patched(&[patch]).unwrap_err(), expected);
    }
    let address = PROGRAM_BASE + MAX_ELF_BYTES;
    let error = load_patched(&[(CODE + ADDRESS, 8, address), (ENTRY, 8, address)]).unwrap_err();
    assert_eq!(error, CodeOutOfRange(address + PAGE_BYTES));
    assert!(matches!(Program::from_elf(b""), Err(Malformed(_))));
}

#[test]
fn the_size_limit_applies_to_the_file_and_to_the_loaded_bytes() {
    let error = Program::from_elf(&vec![0; MAX_ELF_BYTES as usize + 1]).unwrap_err();
    assert_eq!(
        error,
        ElfError::TooLarge { size_bytes: MAX_ELF_BYTES + 1, limit_bytes: MAX_ELF_BYTES }
    );
    let patches = [
        (DATA + FILE_OFFSET, 8, 4096),
        (DATA + FILE_SIZE, 8, 3 << 20),
        (DATA + MEMORY_SIZE, 8, 3 << 20),
    ];
    let elf = patch_elf(build_elf(&vec![0; 3 << 18], &[1]), &patches);
    assert_eq!(
        Program::from_elf(&elf).unwrap_err(),
        ElfError::TooLarge { size_bytes: 6 << 20, limit_bytes: 4 << 20 }
    );
}

#[test]
fn a_large_bss_needs_no_pages_and_no_valid_file_offset() {
    let patches = [
        (DATA + FILE_OFFSET, 8, 1 << 20),
        (DATA + FILE_SIZE, 8, 0),
        (DATA + MEMORY_SIZE, 8, 1 << 29),
    ];
    let program = load_patched(&patches).unwrap();
    assert_eq!((program.get_pages().count(), program.get_commitment().static_bytes), (1, 1 << 29));
}

#[test]
fn an_unsupported_extension_is_refused_with_the_compiler_flags() {
    assert!(Program::from_elf(&build_elf_with_isa("rv64i2p1_m2p0_zicsr2p0_zmmul1p0")).is_ok());
    for name in ["q", "v", "p", "zba", "zve32x"] {
        let error = Program::from_elf(&build_elf_with_isa(&format!("rv64i2p1_m2p0_{name}1p0")))
            .unwrap_err();
        assert_eq!(error, ElfError::UnsupportedExtension(name.into()));
        assert!(error.to_string().contains("-march=rv64gc -static"));
    }
}

#[test]
fn an_extension_selects_the_latest_version_and_keeps_its_refusal_in_version_1() {
    let plain_elf = build_elf_with_isa("rv64i2p1_m2p0");
    let get_version = |elf| Program::from_elf(elf).unwrap().get_commitment().get_machine_version();
    assert_eq!(get_version(&plain_elf), MachineVersion::V1);
    for (elf, name) in &[
        (patch_elf(plain_elf.clone(), &[(FLAGS, 4, 5)]), "c"),
        (patch_elf(plain_elf.clone(), &[(FLAGS, 4, 4)]), "d"),
        (build_elf_with_isa("rv64i2p1_m2p0_a2p1_f2p2"), "a"),
    ] {
        assert_eq!(get_version(elf), MachineVersion::LATEST);
        let commitment = Program::compute_commitment(elf, MachineVersion::V2).unwrap();
        assert_eq!(commitment.get_machine_version(), MachineVersion::V2);
        let error = Program::compute_commitment(elf, MachineVersion::V1).unwrap_err();
        assert_eq!(error, ElfError::UnsupportedExtension(name.to_string()));
    }
}

#[test]
fn fuzzed_files_are_refused_or_executable() {
    let original = build_elf_with_isa("rv64i2p1_m2p0");
    let config = MachineConfig { step_limit: 3, memory_bytes: MAX_MEMORY_BYTES, ..create_config() };
    let mut accepted_count = 0;
    run_seeds(20_000, |rng| {
        let Ok(program) = Program::from_elf(&mutate_bytes(rng, &original, 280)) else { return };
        accepted_count += 1;
        let initial_hash = compute_initial_hash(&program.get_commitment(), &config).unwrap();
        let mut machine = Machine::new(program.into(), &config, None).unwrap();
        assert_eq!(machine.compute_hash(), initial_hash);
        check_all_steps(&mut machine);
    });
    assert!(accepted_count > 1000, "{accepted_count}");
}
