//! One generated program per opcode. Each appends its results to a buffer, writes that to stdout and exits.
//!
//! The same ELF file runs on qemu, and on the machine up to the `write` system call, where it traps.

use gerdt_vm::assembler::*;

use crate::fixtures::EDGE_VALUES;

type RegisterEncoder = fn(u8, u8, u8) -> u32;
type ImmediateEncoder = fn(u8, u8, i32) -> u32;
/// Instructions that leave a value in `a0`.
type Case = Vec<u32>;

const IMMEDIATES: [i32; 8] = [0, 1, -1, 32, 0x400, 0x555, 2047, -2048];
/// Programs are padded to this length, so that the data address is a constant.
const INSTRUCTION_COUNT: usize = 1 << 14;
const SCRATCH_BYTES: u64 = 8192;
const OUTPUT_BYTES: u64 = 8192;

/// Returns each mnemonic with its ELF file.
pub fn generate_programs() -> Vec<(String, Vec<u8>)> {
    let register_encoders: [RegisterEncoder; 28] = [
        add, sub, sll, slt, sltu, xor, srl, sra, or, and, mul, mulh, mulhsu, mulhu, div, divu, rem,
        remu, addw, subw, sllw, srlw, sraw, mulw, divw, divuw, remw, remuw,
    ];
    let mut programs = Vec::from(
        register_encoders
            .map(|encode| build_program(encode(0, 0, 0), generate_register_cases(encode))),
    );
    let mut add_programs =
        |encoders: &[ImmediateEncoder], generate_cases: fn(ImmediateEncoder) -> Vec<Case>| {
            programs.extend(
                encoders
                    .iter()
                    .map(|encode| build_program(encode(0, 0, 0), generate_cases(*encode))),
            );
        };
    add_programs(&[addi, slti, sltiu, xori, ori, andi, addiw], |encode| {
        generate_immediate_cases(encode, &IMMEDIATES)
    });
    add_programs(&[slli, srli, srai], |encode| {
        generate_immediate_cases(encode, &[0, 1, 31, 32, 63])
    });
    add_programs(&[slliw, srliw, sraiw], |encode| {
        generate_immediate_cases(encode, &[0, 1, 16, 31])
    });
    add_programs(&[beq, bne, blt, bge, bltu, bgeu], generate_branch_cases);
    add_programs(&[lb, lh, lw, ld, lbu, lhu, lwu, sb, sh, sw, sd], generate_memory_cases);
    add_programs(&[jalr], generate_indirect_jump_cases);
    for encode in [lui, auipc] {
        let cases =
            [0, 1, 0x5_5555, 0x7_ffff, 0x8_0000, 0xf_ffff].map(|bits| vec![encode(A0, bits)]);
        programs.push(build_program(encode(0, 0), cases.into()));
    }
    let jump_cases = (3..15).map(|bit| generate_jump_case(1 << bit, |offset| jal(A0, offset)));
    programs.push(build_program(jal(0, 0), jump_cases.collect()));
    programs.push(build_program(fence(), vec![vec![addi(A0, ZERO, 1), fence()]]));
    programs
}

fn build_program(word: u32, cases: Vec<Case>) -> (String, Vec<u8>) {
    let data_address = get_data_address(INSTRUCTION_COUNT);
    let mut code = load_immediate(S0, data_address + SCRATCH_BYTES);
    for case in cases {
        code.extend(case);
        code.extend([sd(A0, S0, 0), addi(S0, S0, 8)]);
    }
    code.extend(load_immediate(A1, data_address));
    code.extend([addi(A0, ZERO, 1), sub(A2, S0, A1), addi(A7, ZERO, 64), ecall()]);
    code.extend(exit_program(0));
    assert!(code.len() <= INSTRUCTION_COUNT);
    code.resize(INSTRUCTION_COUNT, 0);
    let mut data = vec![0; (SCRATCH_BYTES + OUTPUT_BYTES) as usize];
    blake3::Hasher::new().finalize_xof().fill(&mut data);
    (gerdt_vm::decode_instruction(word).get_mnemonic(), build_elf(&code, &data))
}

/// Runs `body` with every pair of edge values in `a1` and `a2`.
fn generate_operand_pairs(body: &[u32]) -> Vec<Case> {
    let create_case =
        |left, right| [&load_immediate(A1, left), &load_immediate(A2, right), body].concat();
    EDGE_VALUES
        .into_iter()
        .flat_map(|left| EDGE_VALUES.map(|right| create_case(left, right)))
        .collect()
}

/// Runs `body` with every edge value in `a0`.
fn generate_operands(body: &[u32]) -> Vec<Case> {
    EDGE_VALUES.map(|value| [&load_immediate(A0, value), body].concat()).into()
}

fn generate_register_cases(encode: RegisterEncoder) -> Vec<Case> {
    [
        generate_operand_pairs(&[encode(A0, A1, A2)]),
        generate_operands(&[encode(A0, A0, A0)]),
        generate_operands(&[encode(ZERO, A0, A1), encode(A0, A0, ZERO)]),
        generate_operands(&[addi(T6, A0, 0), encode(S5, T6, A1), encode(A0, A1, S5)]),
    ]
    .concat()
}

fn generate_immediate_cases(encode: ImmediateEncoder, immediates: &[i32]) -> Vec<Case> {
    immediates
        .iter()
        .flat_map(|immediate| generate_operands(&[encode(A0, A0, *immediate)]))
        .collect()
}

fn generate_branch_cases(encode: ImmediateEncoder) -> Vec<Case> {
    let mut cases =
        generate_operand_pairs(&[addi(A0, ZERO, 1), encode(A1, A2, 8), addi(A0, ZERO, 2)]);
    for rs2 in [ZERO, S0] {
        cases.extend(
            (3..12).map(|bit| generate_jump_case(1 << bit, |offset| encode(ZERO, rs2, offset))),
        );
    }
    cases
}

/// Jumps forward by `distance` bytes, then backward, then past the end. A wrong target changes `a0`.
fn generate_jump_case(distance: i32, encode_jump: impl Fn(i32) -> u32) -> Case {
    let padding = vec![addi(A0, A0, 1); distance as usize / 4 - 2];
    [vec![encode_jump(distance), jal(ZERO, distance)], padding, vec![encode_jump(4 - distance)]]
        .concat()
}

/// Covers an odd target, and a link register that is also the base.
fn generate_indirect_jump_cases(encode: ImmediateEncoder) -> Vec<Case> {
    let create_case = |offset: i32, low_bit: i32| {
        let adjustments =
            [addi(A0, A0, 20 + low_bit - offset / 2), addi(A0, A0, offset / 2 - offset)];
        vec![auipc(A0, 0), adjustments[0], adjustments[1], encode(A0, A0, offset), ebreak()]
    };
    IMMEDIATES
        .into_iter()
        .flat_map(|offset| [create_case(offset, 0), create_case(offset, 1)])
        .collect()
}

/// Covers every alignment around a leaf boundary and a page boundary.
fn generate_memory_cases(encode: ImmediateEncoder) -> Vec<Case> {
    let mut cases = Vec::new();
    for boundary in [256, 4096].map(|offset| get_data_address(INSTRUCTION_COUNT) + offset) {
        for (address, offset) in (boundary - 8..=boundary).zip(IMMEDIATES.into_iter().cycle()) {
            let base = load_immediate(A1, address.wrapping_sub(offset as u64));
            let value = load_immediate(A0, address.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            cases.push([base, value, vec![encode(A0, A1, offset)]].concat());
            cases.extend(
                [-8, 0].map(|offset| {
                    [load_immediate(A1, boundary), vec![ld(A0, A1, offset)]].concat()
                }),
            );
        }
    }
    cases
}
