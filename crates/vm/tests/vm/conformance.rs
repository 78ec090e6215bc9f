//! Every opcode against qemu, directly and through a digest of qemu's output.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use gerdt_vm::{assembler::*, *};

use crate::fixtures::*;
use crate::opcode_programs::generate_programs;

/// BLAKE3 of the concatenated output of all generated programs under qemu.
const QEMU_OUTPUT_DIGEST: &str = "208ef391e4bb72b720ed3b01826b8ccc8cf69ca879f3e4ba656c98c1b90b8adb";

/// Returns the buffer that the program passes to `write`.
fn run_on_machine(elf: &[u8]) -> Vec<u8> {
    let mut machine = load_machine(elf, &create_config());
    machine.run_until(u64::MAX);
    let cpu = machine.get_cpu();
    assert_eq!(cpu.status, Status::Trapped(Trap::UnsupportedSyscall));
    let mut output = vec![0; MEMORY_BYTES as usize];
    for (address, leaf) in import_state(&machine.export_state(), cpu).unwrap().leaves {
        output[(address - cpu.registers[A1 as usize]) as usize..][..leaf.len()]
            .copy_from_slice(leaf);
    }
    output.truncate(cpu.registers[A2 as usize] as usize);
    output
}

/// Returns the program's standard output.
pub fn run_on_qemu(elf: &[u8]) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("program");
    fs::write(&path, elf).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o700)).unwrap();
    let output = Command::new("qemu-riscv64").arg(path).output().unwrap();
    assert!(output.status.success(), "{}", output.status);
    output.stdout
}

#[test]
#[ignore = "needs qemu-riscv64"]
fn every_opcode_matches_qemu() {
    let mut hasher = blake3::Hasher::new();
    for (mnemonic, elf) in generate_programs() {
        let output = run_on_qemu(&elf);
        assert!(run_on_machine(&elf) == output, "{mnemonic} differs from qemu");
        hasher.update(&output);
    }
    assert_eq!(hasher.finalize().to_string(), QEMU_OUTPUT_DIGEST);
}

#[test]
fn every_opcode_matches_the_qemu_digest() {
    let output: Vec<u8> =
        generate_programs().iter().flat_map(|(_, elf)| run_on_machine(elf)).collect();
    assert_eq!(blake3::hash(&output).to_string(), QEMU_OUTPUT_DIGEST);
}

#[test]
fn decoder_accepts_exactly_the_tested_opcodes() {
    // Every opcode, funct3 and funct7, with the register fields zero.
    let words =
        (0u32..1 << 17).map(|bits| bits & 0x7f | (bits >> 7 & 7) << 12 | (bits >> 10) << 25);
    let instructions =
        words.map(decode_instruction).filter(|instruction| *instruction != Instruction::Illegal);
    let mut mnemonics: Vec<String> =
        instructions.map(|instruction| instruction.get_mnemonic()).collect();
    // 3 opcodes ignore funct3 and funct7, 26 ignore funct7, 3 shifts use 6 of its bits, 31 and ecall use all.
    assert_eq!(mnemonics.len(), 3 * 1024 + 26 * 128 + 3 * 2 + 31 + 1);
    mnemonics.sort();
    mnemonics.dedup();
    let mut expected: Vec<String> =
        generate_programs().into_iter().map(|(mnemonic, _)| mnemonic).collect();
    expected.push("ecall".into());
    expected.sort();
    assert_eq!(mnemonics, expected);
}

#[test]
fn load_immediate_produces_its_value() {
    for value in EDGE_VALUES.into_iter().flat_map(|value| [value, value ^ 0x800, value ^ 0x7ff]) {
        let mut machine = create_machine(&load_immediate(A0, value));
        machine.run_until(u64::MAX);
        assert_eq!(machine.get_cpu().registers[A0 as usize], value);
    }
}
