//! The instructions that machine version 2 adds, against qemu and the GNU assembler.

use std::collections::BTreeSet;
use std::process::Command;

use gerdt_fuzz::riscv::{
    convert_to_float_access, encode_csr, generate_operands, list_atomic_words, list_csr_words,
    list_float_access_words, list_float_words,
};
use gerdt_vm::assembler::*;
use gerdt_vm::float::{FloatOperation, Format, NAN_BOX, Rounding, flag};
use gerdt_vm::instruction::FloatInstruction;
use gerdt_vm::layout::{PAGE_BYTES, PROGRAM_BASE};
use gerdt_vm::{Instruction, Machine, MachineConfig, MachineVersion, MemoryTree, Status};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::conformance::run_on_qemu;
use crate::fixtures::{RAM_START, check_step, create_config, load_machine};

/// BLAKE3 of the concatenated output of all generated programs under qemu.
const QEMU_OUTPUT_DIGEST: &str = "0915ff593b2290d31fe0ab29eec13b8364747795851c3e8a4144f0b2e1ad8f1c";
const CASE_COUNT: usize = 1000;
const CASE_BYTES: usize = 32;

/// A program that runs one instruction on each record of three operands and `fcsr`. It replaces the
/// record by memory, `a0`, `fa0` and `fcsr`, and finally writes all records to standard output.
struct CaseProgram {
    instruction: Instruction,
    records: Vec<[u64; 4]>,
    elf: Vec<u8>,
    /// The address of the first instruction after the loop.
    end_pc: u64,
}

fn decode_word(word: u32) -> Instruction {
    MachineVersion::V2.decode_instruction(word)
}

#[expect(clippy::disallowed_types, reason = "the host classifies the test's operands")]
/// The machine's only difference from qemu: zero times infinity plus a quiet NaN raises no flag.
fn is_invalid_product_with_nan(word: u32, registers: [u64; 3]) -> bool {
    let Instruction::Float(FloatInstruction {
        operation: FloatOperation::MulAdd { .. },
        format,
        ..
    }) = decode_word(word)
    else {
        return false;
    };
    let [left, right, addend] = registers.map(|register| match format {
        Format::Single => f32::from_bits(format.unbox_value(register) as u32).into(),
        Format::Double => f64::from_bits(register),
    });
    addend.is_nan() && !left.is_nan() && !right.is_nan() && (left * right).is_nan()
}

#[test]
fn zero_times_infinity_plus_a_quiet_nan_raises_no_flag() {
    let operation = FloatOperation::MulAdd { negates_product: false, negates_addend: false };
    let nan = Format::Double.get_canonical_nan();
    for (addend, flags) in [(u64::MAX, 0), (0x7ff << 52 | 1, flag::INVALID), (0, flag::INVALID)] {
        let operands = [0, 0x7ff << 52, addend];
        assert_eq!(operation.compute_value(Format::Double, operands, Rounding::Up), (nan, flags));
    }
}

fn list_words() -> Vec<u32> {
    [list_float_words(), list_atomic_words(), list_csr_words(), list_float_access_words()].concat()
}

impl CaseProgram {
    fn new(word: u32, case_count: usize, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed << 32 | u64::from(word));
        let generate_record = |_| {
            let [left, right, mut addend] = generate_operands(rng, word);
            if is_invalid_product_with_nan(word, [left, right, addend]) {
                addend = if word >> 25 & 1 == 0 { NAN_BOX } else { 0 };
            }
            let flags = if rng.random_ratio(1, 8) { rng.random_range(0..32) } else { 0 };
            [left, right, addend, rng.random_range(0..5) << 5 | flags]
        };
        let records = Vec::from_iter((0..case_count).map(generate_record));
        let byte_count = (case_count * CASE_BYTES) as u64;
        let loads = [ld(A1, A4, 0), ld(A2, A4, 8), ld(A3, A4, 16)];
        // Only a record whose third operand is odd has a reservation for `sc`.
        let load_reserved = list_atomic_words()[4 + (word >> 12 & 1) as usize];
        let mut body = [loads, loads.map(convert_to_float_access)].concat();
        body.extend([ld(T0, A4, 24), encode_csr(1, ZERO, 3, T0)]);
        body.extend([andi(T0, A3, 1), beq(T0, ZERO, 8), load_reserved, word]);
        body.extend([sd(A0, A4, 8), convert_to_float_access(sd(A0, A4, 16))]);
        body.extend([encode_csr(2, T0, 3, ZERO), sd(T0, A4, 24), addi(A4, A4, CASE_BYTES as i32)]);
        body.push(bne(A4, S0, -4 * body.len() as i32));
        let start = [load_immediate(A4, RAM_START), load_immediate(S0, RAM_START + byte_count)];
        let mut code = [start.concat(), vec![addi(A0, ZERO, 0)], body].concat();
        let end_pc = PROGRAM_BASE + 4 * code.len() as u64;
        code.extend([load_immediate(A1, RAM_START), load_immediate(A2, byte_count)].concat());
        code.extend(
            [vec![addi(A0, ZERO, 1), addi(A7, ZERO, 64), ecall()], exit_program(0)].concat(),
        );
        let data = Vec::from_iter(records.iter().flatten().flat_map(|value| value.to_le_bytes()));
        Self {
            instruction: decode_word(word),
            records,
            elf: build_extended_elf(&code, &data),
            end_pc,
        }
    }

    fn create_machine(&self) -> Machine {
        // With these declarations, the machine has the semantics of RISC-V.
        let declarations = gerdt_vm::Declarations {
            handles_nans: true,
            default_payout: Some(0),
            ..Default::default()
        };
        load_machine(
            &declarations.encode_model(&self.elf),
            &MachineConfig { memory_bytes: 8 << 20, ..create_config() },
        )
    }

    fn run_on_machine(&self) -> Vec<u8> {
        let mut machine = self.create_machine();
        machine.run_until(u64::MAX);
        assert_eq!(machine.get_cpu().status, gerdt_vm::Status::Halted);
        let pages =
            (RAM_START / PAGE_BYTES..).flat_map(|index| machine.get_memory().get_page(index));
        pages.take(self.records.len() * CASE_BYTES).copied().collect()
    }
}

/// `GERDT_FUZZ_SCALE` repeats the comparison with further, larger sets of operands.
#[test]
#[ignore = "needs qemu-riscv64"]
fn every_extension_instruction_matches_qemu() {
    let round_count = std::env::var("GERDT_FUZZ_SCALE").map_or(1, |scale| scale.parse().unwrap());
    let mut hasher = blake3::Hasher::new();
    for (seed, word) in
        (0..round_count).flat_map(|seed| list_words().into_iter().map(move |word| (seed, word)))
    {
        let program = CaseProgram::new(word, if seed == 0 { CASE_COUNT } else { 100_000 }, seed);
        let (actual, expected) = (program.run_on_machine(), run_on_qemu(&program.elf));
        assert_eq!(actual.len(), expected.len());
        let cases = actual.chunks(CASE_BYTES).zip(expected.chunks(CASE_BYTES));
        for ((actual, expected), record) in cases.zip(&program.records) {
            let instruction = program.instruction;
            assert!(
                actual == expected,
                "{instruction} of {record:x?} gives {actual:x?}, expected {expected:x?}"
            );
        }
        hasher.update(if seed == 0 { &expected } else { &[] });
    }
    assert_eq!(hasher.finalize().to_string(), QEMU_OUTPUT_DIGEST);
}

#[test]
fn every_extension_instruction_matches_the_qemu_digest() {
    let mut hasher = blake3::Hasher::new();
    for word in list_words() {
        hasher.update(&CaseProgram::new(word, CASE_COUNT, 0).run_on_machine());
    }
    assert_eq!(hasher.finalize().to_string(), QEMU_OUTPUT_DIGEST);
}

#[test]
fn every_extension_instruction_has_a_witness() {
    for word in list_words() {
        let program = CaseProgram::new(word, 4, 0);
        let mut machine = program.create_machine();
        while machine.get_cpu().pc != PROGRAM_BASE {
            machine.run_steps(1);
        }
        let mut has_executed = false;
        while machine.get_cpu().pc != program.end_pc {
            has_executed |= check_step(&mut machine).get_instruction_word() == Some(word);
            assert_eq!(machine.get_cpu().status, Status::Running);
        }
        assert!(has_executed, "{}", program.instruction);
    }
}

#[test]
fn decoder_adds_exactly_the_tested_instructions() {
    // Every opcode, funct3, funct7 and rs2, with the other registers as in the tested words.
    let words = (0u32..1 << 20)
        .map(|bits| (bits & 31) << 2 | 3 | (bits >> 5 & 7) << 12 | (bits >> 8) << 20)
        .filter(|&word| gerdt_vm::decode_instruction(word) == Instruction::Illegal)
        .filter(|&word| decode_word(word) != Instruction::Illegal);
    let get_key = |word: u32| (decode_word(word | 11 << 15).get_mnemonic(), word >> 12 & 7);
    let mut expected = BTreeSet::from_iter(list_words().into_iter().map(get_key));
    // `fence.i`, and `mret`, which is illegal with another rs1.
    expected.extend([("fence".into(), 1), ("illegal".into(), 0)]);
    let get_actual_key =
        |word| if word & 0x7f == 0x2f { get_key(word & !(31 << 15)) } else { get_key(word) };
    assert_eq!(BTreeSet::from_iter(words.map(get_actual_key)), expected);
}

/// The assembler compresses the disassembly of each compressed instruction again, except for hints and
/// where two encodings have one meaning.
#[test]
#[ignore = "needs riscv64-unknown-elf-gcc"]
fn compressed_instructions_match_the_assembler() {
    let encodings = Vec::from_iter(
        (0..1 << 16).filter(|&bits| bits & 3 != 3 && decode_word(bits) != Instruction::Illegal),
    );
    // Reserved: funct3 4 of quadrant 0, c.addi4spn, c.lui and c.addi16sp with a zero immediate, c.addiw, c.lwsp,
    // c.ldsp and c.jr with x0, and two register operations.
    assert_eq!(3 * (1 << 14) - encodings.len(), 2048 + 8 + 32 + 64 + 64 + 64 + 1 + 128);
    let format_line = |&bits: &u32| match decode_word(bits) {
        // The assembler compresses only these spellings.
        Instruction::Jal { offset, .. } => format!("j .{offset:+}"),
        Instruction::Jalr { rd, rs1, .. } => format!("{} x{rs1}", ["jr", "jalr"][usize::from(rd)]),
        instruction => instruction.to_string(),
    };
    let lines = encodings.iter().map(|bits| format!("{}\n.balign 4\n", format_line(bits)));
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(
        directory.path().join("a.s"),
        format!(
            ".option norelax\n.globl _start\n_start:\n.skip 4096\n{}.skip 4096\n",
            String::from_iter(lines)
        ),
    )
    .unwrap();
    let mut compiler = Command::new("riscv64-unknown-elf-gcc");
    compiler.args(["-march=rv64gc", "-mabi=lp64d", "-nostdlib", "-Ttext=0x10000", "a.s"]);
    assert!(compiler.current_dir(&directory).status().unwrap().success());
    let program =
        gerdt_vm::Program::from_elf(&std::fs::read(directory.path().join("a.out")).unwrap())
            .unwrap();
    let mut differences = Vec::new();
    for (address, &bits) in (PROGRAM_BASE + 4096..).step_by(4).zip(&encodings) {
        let word = program.read_code(address, 4).unwrap() as u32;
        if word & 0xffff != bits && !is_hint_or_alias(decode_word(bits)) {
            differences.push((decode_word(bits).to_string(), bits, word));
        }
    }
    assert!(
        differences.is_empty(),
        "{} differ: {:x?}",
        differences.len(),
        &differences[..differences.len().min(20)]
    );
}

fn is_hint_or_alias(instruction: Instruction) -> bool {
    use gerdt_vm::instruction::Operation::{Add, Addw, And};
    match instruction {
        Instruction::Lui { rd, .. } | Instruction::Op { rd, .. } => rd == ZERO,
        Instruction::OpImm { operation: Addw | And, .. } => false,
        // `c.addi` and `c.addi16sp` overlap.
        Instruction::OpImm { operation: Add, rd: SP, rs1: SP, immediate: -32 | -16 | 16 } => true,
        Instruction::OpImm { rd, rs1, immediate, .. } => rd == ZERO || rd == rs1 && immediate == 0,
        _ => false,
    }
}
