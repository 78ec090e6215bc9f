//! The 32-bit instructions that machine version 2 adds: A, F, D, the floating-point CSRs, `fence.i` and `mret`.

use super::register::{F0, ZERO};
use super::{Instruction, Register, opcode};
use crate::float::{FloatOperation, Format, IntegerType, Rounding};

/// The encoding of `mret`.
pub(crate) const MRET: u32 = 0x3020_0073;
/// The `rm` field that selects the mode in `frm`.
pub(crate) const DYNAMIC_ROUNDING: u8 = 7;

/// An instruction of F or D other than a load or a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloatInstruction {
    pub operation: FloatOperation,
    pub format: Format,
    /// `None` selects the mode in `frm`. An operation without an `rm` field has `NearestEven`.
    pub rounding: Option<Rounding>,
    pub rd: Register,
    /// Elements beyond the operand count are `x0`.
    pub sources: [Register; 3],
}

/// An operation of the A extension, named by its mnemonic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtomicOperation {
    Lr,
    Sc,
    Swap,
    Add,
    Xor,
    And,
    Or,
    Min,
    Max,
    Minu,
    Maxu,
}

/// A field of `fcsr`, named as its CSR. The machine has no other CSR.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Csr {
    Fflags,
    Frm,
    Fcsr,
}

/// How a CSR instruction combines its operand with the CSR.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CsrOperation {
    Write,
    Set,
    Clear,
    /// A `Set` that traps if it names the invalid flag. No encoding has it: an engine substitutes it.
    CheckedSet,
}

/// A CSR instruction. Its operand is `rs1 | immediate`, of which at most one is not zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CsrInstruction {
    pub operation: CsrOperation,
    pub csr: Csr,
    pub rd: Register,
    pub rs1: Register,
    pub immediate: u8,
}

pub(super) fn decode_extension(word: u32) -> Option<Instruction> {
    let get_bits = |start: u32, count: u32| ((word >> start) & ((1 << count) - 1)) as u8;
    let (rd, rs1, rs2, funct3) =
        (get_bits(7, 5), get_bits(15, 5), get_bits(20, 5), get_bits(12, 3));
    let (byte_count, offset) = (1 << funct3, word as i32 >> 20);
    Some(match (word & 0x7f, funct3) {
        (opcode::MISC_MEM, 1) => Instruction::Fence,
        (opcode::LOAD_FP, 2 | 3) => {
            Instruction::Load { byte_count, is_signed: true, rd: F0 + rd, rs1, offset }
        }
        (opcode::STORE_FP, 2 | 3) => Instruction::Store {
            byte_count,
            rs1,
            rs2: F0 + rs2,
            offset: offset & !31 | i32::from(rd),
        },
        (opcode::AMO, 2 | 3) => {
            let operation = decode_atomic_operation(get_bits(27, 5), rs2)?;
            Instruction::Atomic { operation, byte_count, rd, rs1, rs2 }
        }
        (opcode::SYSTEM, 0) if word == MRET => Instruction::Mret,
        (opcode::SYSTEM, 1..=3 | 5..=7) => {
            let csr = [None, Some(Csr::Fflags), Some(Csr::Frm), Some(Csr::Fcsr)];
            let operations = [CsrOperation::Write, CsrOperation::Set, CsrOperation::Clear];
            let (rs1, immediate) = if funct3 < 4 { (rs1, 0) } else { (ZERO, rs1) };
            Instruction::Csr(CsrInstruction {
                operation: operations[usize::from(funct3 % 4 - 1)],
                csr: (*csr.get(word as usize >> 20)?)?,
                rd,
                rs1,
                immediate,
            })
        }
        (
            major @ (opcode::OP_FP | opcode::MADD | opcode::MSUB | opcode::NMSUB | opcode::NMADD),
            _,
        ) => {
            let format = *[Format::Single, Format::Double].get(usize::from(get_bits(25, 2)))?;
            let operation = match major {
                opcode::OP_FP => decode_float_operation(get_bits(27, 5), funct3, rs2, format)?,
                _ => FloatOperation::MulAdd {
                    negates_product: major & 8 != 0,
                    negates_addend: major & 4 != 0,
                },
            };
            let rounding = match funct3 {
                _ if !operation.has_rounding() => Some(Rounding::NearestEven),
                DYNAMIC_ROUNDING => None,
                _ => Some(Rounding::from_bits(funct3)?),
            };
            let rs1 = if operation.reads_integer() { rs1 } else { F0 + rs1 };
            let mut sources = [rs1, F0 + rs2, F0 + get_bits(27, 5)];
            sources[operation.get_operand_count()..].fill(ZERO);
            let rd = if operation.writes_integer() { rd } else { F0 + rd };
            Instruction::Float(FloatInstruction { operation, format, rounding, rd, sources })
        }
        _ => return None,
    })
}

fn decode_atomic_operation(funct5: u8, rs2: Register) -> Option<AtomicOperation> {
    use AtomicOperation::{Add, And, Lr, Max, Maxu, Min, Minu, Or, Sc, Swap, Xor};
    Some(match funct5 {
        1 => Swap,
        2 if rs2 == ZERO => Lr,
        3 => Sc,
        _ if funct5.is_multiple_of(4) => {
            [Add, Xor, Or, And, Min, Max, Minu, Maxu][usize::from(funct5 / 4)]
        }
        _ => return None,
    })
}

fn decode_float_operation(
    funct5: u8,
    funct3: u8,
    rs2: u8,
    format: Format,
) -> Option<FloatOperation> {
    Some(match (funct5, funct3, rs2) {
        (0x00, ..) => FloatOperation::Add,
        (0x01, ..) => FloatOperation::Sub,
        (0x02, ..) => FloatOperation::Mul,
        (0x03, ..) => FloatOperation::Div,
        (0x04, 0, _) => FloatOperation::CopySign,
        (0x04, 1, _) => FloatOperation::CopyNegatedSign,
        (0x04, 2, _) => FloatOperation::XorSign,
        (0x05, 0, _) => FloatOperation::Min,
        (0x05, 1, _) => FloatOperation::Max,
        (0x08, ..) if rs2 == format.get_other() as u8 => FloatOperation::Convert,
        (0x0b, _, 0) => FloatOperation::Sqrt,
        (0x14, 0, _) => FloatOperation::Le,
        (0x14, 1, _) => FloatOperation::Lt,
        (0x14, 2, _) => FloatOperation::Eq,
        (0x18, _, 0..4) => FloatOperation::ToInteger(IntegerType::ALL[usize::from(rs2)]),
        (0x1a, _, 0..4) => FloatOperation::FromInteger(IntegerType::ALL[usize::from(rs2)]),
        (0x1c, 0, 0) => FloatOperation::ToBits,
        (0x1c, 1, 0) => FloatOperation::Classify,
        (0x1e, 0, 0) => FloatOperation::FromBits,
        _ => return None,
    })
}
