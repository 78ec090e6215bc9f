//! Instruction encoders and an ELF writer, so that tests need no RISC-V toolchain.
//!
//! Each encoder has the name of its mnemonic and takes registers first, in assembly order:
//! `sd(A0, SP, -8)` is `sd a0, -8(sp)`. Jump offsets are in bytes. An operand out of range panics.

use elf::abi;

use crate::EXIT_SYSCALL;
use crate::instruction::Register;
use crate::instruction::opcode::{
    AUIPC, BRANCH, JAL, JALR, LOAD, LUI, MISC_MEM, OP, OP_32, OP_IMM, OP_IMM_32, STORE, SYSTEM,
};
pub use crate::instruction::register::*;
use crate::layout::{PAGE_BYTES, PROGRAM_BASE, v1::PAYOUT_ADDRESS};

fn encode_fields(opcode: u32, funct3: u32, rd: Register, rs1: Register, rs2: Register) -> u32 {
    assert!(rd | rs1 | rs2 < 32, "registers {rd}, {rs1} and {rs2} must be below 32");
    opcode | u32::from(rd) << 7 | funct3 << 12 | u32::from(rs1) << 15 | u32::from(rs2) << 20
}

/// Returns the two's complement of `value` in `bit_count` bits.
fn encode_signed(value: i32, bit_count: u32) -> u32 {
    let limit = 1 << (bit_count - 1);
    assert!((-limit..limit).contains(&value), "immediate {value} exceeds {bit_count} bits");
    value as u32 & ((1 << bit_count) - 1)
}

fn encode_register(
    opcode: u32,
    (funct7, funct3): (u32, u32),
    rd: Register,
    rs1: Register,
    rs2: Register,
) -> u32 {
    encode_fields(opcode, funct3, rd, rs1, rs2) | funct7 << 25
}

fn encode_immediate(opcode: u32, funct3: u32, rd: Register, rs1: Register, immediate: i32) -> u32 {
    encode_fields(opcode, funct3, rd, rs1, 0) | encode_signed(immediate, 12) << 20
}

fn encode_shift(
    opcode: u32,
    (funct7, funct3): (u32, u32),
    rd: Register,
    rs1: Register,
    amount: i32,
) -> u32 {
    let limit = if opcode == OP_IMM { 64 } else { 32 };
    assert!((0..limit).contains(&amount), "shift amount {amount} is outside 0..{limit}");
    encode_immediate(opcode, funct3, rd, rs1, amount) | funct7 << 25
}

fn encode_store(opcode: u32, funct3: u32, rs2: Register, rs1: Register, offset: i32) -> u32 {
    let bits = encode_signed(offset, 12);
    encode_fields(opcode, funct3, 0, rs1, rs2) | (bits & 31) << 7 | (bits >> 5) << 25
}

fn encode_branch(opcode: u32, funct3: u32, rs1: Register, rs2: Register, offset: i32) -> u32 {
    let bits = encode_signed(offset, 13);
    let immediate =
        (bits >> 12) << 31 | (bits >> 5 & 63) << 25 | (bits >> 1 & 15) << 8 | (bits >> 11 & 1) << 7;
    encode_fields(opcode, funct3, 0, rs1, rs2) | immediate
}

macro_rules! define_encoders {
    ($encode:ident($opcode:ident, $first:ident, $second:ident, $third:ident: $third_type:ty): $($name:ident = $function:expr),*) => {$(
        #[doc = concat!("Encodes `", stringify!($name), "`.")]
        pub fn $name($first: Register, $second: Register, $third: $third_type) -> u32 {
            $encode($opcode, $function, $first, $second, $third)
        }
    )*};
}

define_encoders! { encode_register(OP, rd, rs1, rs2: Register):
    add = (0, 0), sll = (0, 1), slt = (0, 2), sltu = (0, 3), xor = (0, 4), srl = (0, 5),
    or = (0, 6), and = (0, 7), sub = (0x20, 0), sra = (0x20, 5), mul = (1, 0), mulh = (1, 1),
    mulhsu = (1, 2), mulhu = (1, 3), div = (1, 4), divu = (1, 5), rem = (1, 6), remu = (1, 7)
}
define_encoders! { encode_register(OP_32, rd, rs1, rs2: Register):
    addw = (0, 0), sllw = (0, 1), srlw = (0, 5), subw = (0x20, 0), sraw = (0x20, 5),
    mulw = (1, 0), divw = (1, 4), divuw = (1, 5), remw = (1, 6), remuw = (1, 7)
}
define_encoders! { encode_immediate(OP_IMM, rd, rs1, immediate: i32):
    addi = 0, slti = 2, sltiu = 3, xori = 4, ori = 6, andi = 7
}
define_encoders! { encode_immediate(OP_IMM_32, rd, rs1, immediate: i32): addiw = 0 }
define_encoders! { encode_shift(OP_IMM, rd, rs1, amount: i32):
    slli = (0, 1), srli = (0, 5), srai = (0x20, 5)
}
define_encoders! { encode_shift(OP_IMM_32, rd, rs1, amount: i32):
    slliw = (0, 1), srliw = (0, 5), sraiw = (0x20, 5)
}
define_encoders! { encode_immediate(LOAD, rd, rs1, offset: i32):
    lb = 0, lh = 1, lw = 2, ld = 3, lbu = 4, lhu = 5, lwu = 6
}
define_encoders! { encode_store(STORE, rs2, rs1, offset: i32): sb = 0, sh = 1, sw = 2, sd = 3 }
define_encoders! { encode_branch(BRANCH, rs1, rs2, offset: i32):
    beq = 0, bne = 1, blt = 4, bge = 5, bltu = 6, bgeu = 7
}
define_encoders! { encode_immediate(JALR, rd, rs1, offset: i32): jalr = 0 }

fn encode_upper(opcode: u32, rd: Register, upper_bits: u32) -> u32 {
    assert!(upper_bits < 1 << 20, "immediate {upper_bits:#x} exceeds 20 bits");
    encode_fields(opcode, 0, rd, 0, 0) | upper_bits << 12
}

/// Encodes `lui`, which loads `upper_bits << 12`.
pub fn lui(rd: Register, upper_bits: u32) -> u32 {
    encode_upper(LUI, rd, upper_bits)
}

/// Encodes `auipc`, which adds `upper_bits << 12` to the pc.
pub fn auipc(rd: Register, upper_bits: u32) -> u32 {
    encode_upper(AUIPC, rd, upper_bits)
}

/// Encodes `jal`.
pub fn jal(rd: Register, offset: i32) -> u32 {
    let bits = encode_signed(offset, 21);
    encode_upper(
        JAL,
        rd,
        (bits >> 20) << 19 | (bits >> 1 & 1023) << 9 | (bits >> 11 & 1) << 8 | bits >> 12 & 255,
    )
}

/// Encodes `fence`.
pub fn fence() -> u32 {
    0xff << 20 | MISC_MEM
}

/// Encodes `ecall`.
pub fn ecall() -> u32 {
    SYSTEM
}

/// Encodes `ebreak`.
pub fn ebreak() -> u32 {
    1 << 20 | SYSTEM
}

/// Returns 2 to 8 instructions that set `rd` to `value`.
pub fn load_immediate(rd: Register, value: u64) -> Vec<u32> {
    let low_bits = (value as i32) << 20 >> 20;
    let high_bits = (value as i64).wrapping_sub(low_bits.into()) >> 12;
    if i32::try_from(value as i64).is_ok() {
        return vec![lui(rd, high_bits as u32 & 0xf_ffff), addiw(rd, rd, low_bits)];
    }
    [load_immediate(rd, high_bits as u64), vec![slli(rd, rd, 12), addi(rd, rd, low_bits)]].concat()
}

/// Returns 2 instructions that store the register `source` as the payout of machine version 1. They overwrite `t6`.
pub fn store_payout(source: Register) -> Vec<u32> {
    vec![lui(T6, (PAYOUT_ADDRESS >> 12) as u32), sd(source, T6, 0)]
}

/// As [`store_payout`], for a program of [`build_extended_elf`].
pub fn store_extended_payout(source: Register) -> Vec<u32> {
    vec![lui(T6, (crate::layout::v2::PAYOUT_ADDRESS >> 12) as u32), sd(source, T6, 0)]
}

/// Returns 3 instructions that exit with `exit_code`. Code 0 halts and any other traps.
pub fn exit_program(exit_code: i32) -> Vec<u32> {
    vec![addi(A0, ZERO, exit_code), addi(A7, ZERO, EXIT_SYSCALL as i32), ecall()]
}

/// Returns the address at which [`build_elf`] loads `data`: the start of RAM.
pub fn get_data_address(instruction_count: usize) -> u64 {
    (PROGRAM_BASE + 4 * instruction_count as u64).next_multiple_of(PAGE_BYTES)
}

/// Builds an executable with `code` and its entry at [`PROGRAM_BASE`], and writable `data` at [`get_data_address`].
pub fn build_elf(code: &[u32], data: &[u8]) -> Vec<u8> {
    const FILE_HEADER_BYTES: u16 = 64;
    const PROGRAM_HEADER_BYTES: u16 = 56;
    let code_bytes: Vec<u8> = code.iter().flat_map(|word| word.to_le_bytes()).collect();
    let mut segments = vec![(abi::PF_X, PROGRAM_BASE, code_bytes.as_slice())];
    if !data.is_empty() {
        segments.push((abi::PF_W, get_data_address(code.len()), data));
    }
    // File offsets are page-aligned so that qemu can map the same file.
    let get_offset = |address: u64| address - PROGRAM_BASE + PAGE_BYTES;

    // Borsh writes tuples of integers packed and little-endian, as ELF does.
    let identity = (*b"\x7fELF\x02\x01\x01", [0u8; 9], abi::ET_EXEC, abi::EM_RISCV, 1u32);
    let locations = (PROGRAM_BASE, u64::from(FILE_HEADER_BYTES), 0u64, 0u32);
    let sizes = [FILE_HEADER_BYTES, PROGRAM_HEADER_BYTES, segments.len() as u16, 0, 0, 0];
    let mut elf =
        borsh::to_vec(&(identity, locations, sizes)).expect("writing to a Vec cannot fail");
    for &(flags, address, bytes) in &segments {
        let size_bytes = bytes.len() as u64;
        let extent = [get_offset(address), address, address, size_bytes, size_bytes, PAGE_BYTES];
        borsh::to_writer(&mut elf, &(abi::PT_LOAD, abi::PF_R | flags, extent))
            .expect("writing to a Vec cannot fail");
    }
    for (_, address, bytes) in segments {
        elf.resize(get_offset(address) as usize, 0);
        elf.extend(bytes);
    }
    elf
}

/// As [`build_elf`], but for machine version 2 and later. A word of `code` may hold two compressed instructions.
pub fn build_extended_elf(code: &[u32], data: &[u8]) -> Vec<u8> {
    const FLAGS_OFFSET: usize = 48;
    let mut elf = build_elf(code, data);
    elf[FLAGS_OFFSET] = (abi::EF_RISCV_RVC | abi::EF_RISCV_FLOAT_ABI_DOUBLE) as u8;
    elf
}
