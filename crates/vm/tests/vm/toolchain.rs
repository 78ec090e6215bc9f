//! The loader and the disassembler against real compilers.

use std::{fs, process::Command};

use gerdt_vm::{assembler::fence, *};
use rand::RngExt;

use crate::fixtures::*;

const GCC: &str = "riscv64-unknown-elf-gcc";
const CLANG: &str = "clang --target=riscv64 -fuse-ld=lld";
const SOURCE: &str = r#"
volatile long total = 5, table[1000];
const volatile char text[] = "flood";
void _start(void) {
    for (int index = 0; index < 1000; index++) total += table[index] + text[index % 5];
    *(volatile long *)0x48400000 = total;
    __asm__ volatile("li a0, 0; li a7, 93; ecall");
}"#;

fn compile_source(compiler: &str, flags: &str, file_name: &str, source: &str) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(file_name), source).unwrap();
    let command = format!(
        "{compiler} -march=rv64im -mabi=lp64 -O2 -mno-relax -nostdlib -static {flags} {file_name}"
    );
    let arguments: Vec<&str> = command.split_whitespace().collect();
    let status =
        Command::new(arguments[0]).args(&arguments[1..]).current_dir(&directory).status().unwrap();
    assert!(status.success(), "{command}");
    fs::read(directory.path().join("a.out")).unwrap()
}

#[test]
#[ignore = "needs riscv64-unknown-elf-gcc, clang and lld"]
fn programs_linked_without_a_script_run() {
    for compiler in [GCC, CLANG] {
        for flags in ["", "-s", "-Wl,-Ttext=0x10000", "-Wl,-Ttext=0x10000,-Tdata=0x80000"] {
            let mut machine =
                load_machine(&compile_source(compiler, flags, "model.c", SOURCE), &create_config());
            machine.run_until(u64::MAX);
            assert_eq!(
                machine.get_terminal_state().unwrap().payout,
                5 + 200 * 532,
                "{compiler} {flags}"
            );
        }
    }
}

#[test]
#[ignore = "needs riscv64-unknown-elf-gcc, clang and lld"]
fn programs_compiled_for_other_extensions_are_refused_by_version_1() {
    for compiler in [GCC, CLANG] {
        for (isa, name) in
            [("rv64imc", "c"), ("rv64ima", "a"), ("rv64imf", "f"), ("rv64im_zba", "zba")]
        {
            let elf = compile_source(compiler, &format!("-march={isa}"), "model.c", SOURCE);
            assert_eq!(
                Program::compute_commitment(&elf, MachineVersion::V1).unwrap_err(),
                ElfError::UnsupportedExtension(name.into())
            );
            assert_eq!(Program::from_elf(&elf).is_ok(), name != "zba");
        }
    }
}

#[test]
#[ignore = "needs riscv64-unknown-elf-gcc"]
fn disassembly_assembles_to_the_same_word() {
    let mut words = Vec::new();
    run_seeds(50_000, |rng| {
        words.push(rng.random::<u32>() & if rng.random() { u32::MAX } else { 0x43ff_ffff } | 3)
    });
    // The disassembly of a fence omits its operands.
    words.retain(|word| {
        !matches!(decode_instruction(*word), Instruction::Illegal | Instruction::Fence)
    });
    words.truncate(10_000);
    words.push(fence());
    let lines: Vec<String> =
        words.iter().map(|word| decode_instruction(*word).to_string()).collect();
    let source = format!(".globl _start\n_start:\n{}\n", lines.join("\n"));
    let program =
        Program::from_elf(&compile_source(GCC, "-Wl,-Ttext=0x10000", "model.s", &source)).unwrap();
    for (index, line) in lines.iter().enumerate() {
        assert_eq!(
            program.read_code(layout::PROGRAM_BASE + 4 * index as u64, 4),
            Some(words[index].into()),
            "{line}"
        );
    }
}
