//! Instructions and their decoders.

mod allocation;
mod compressed;
pub(crate) mod extensions;

pub use extensions::{AtomicOperation, Csr, CsrInstruction, CsrOperation, FloatInstruction};

use crate::MachineVersion;

/// A register number: `x0..x31` are `0..32`, and `f0..f31` are `32..64`.
pub type Register = u8;

/// Register numbers by ABI name.
pub mod register {
    macro_rules! define_registers {
        ($($name:ident = $number:literal),*) => { $(pub const $name: super::Register = $number;)* };
    }
    define_registers! {
        ZERO = 0, RA = 1, SP = 2, GP = 3, TP = 4, T0 = 5, T1 = 6, T2 = 7, S0 = 8, S1 = 9,
        A0 = 10, A1 = 11, A2 = 12, A3 = 13, A4 = 14, A5 = 15, A6 = 16, A7 = 17,
        S2 = 18, S3 = 19, S4 = 20, S5 = 21, S6 = 22, S7 = 23, S8 = 24, S9 = 25, S10 = 26, S11 = 27,
        T3 = 28, T4 = 29, T5 = 30, T6 = 31, F0 = 32
    }
}

/// Major opcodes: the low 7 bits of an instruction.
pub(crate) mod opcode {
    pub const LOAD: u32 = 0x03;
    pub const MISC_MEM: u32 = 0x0f;
    pub const OP_IMM: u32 = 0x13;
    pub const AUIPC: u32 = 0x17;
    pub const OP_IMM_32: u32 = 0x1b;
    pub const STORE: u32 = 0x23;
    pub const OP: u32 = 0x33;
    pub const LUI: u32 = 0x37;
    pub const OP_32: u32 = 0x3b;
    pub const BRANCH: u32 = 0x63;
    pub const JALR: u32 = 0x67;
    pub const JAL: u32 = 0x6f;
    pub const SYSTEM: u32 = 0x73;
    pub const LOAD_FP: u32 = 0x07;
    pub const STORE_FP: u32 = 0x27;
    pub const AMO: u32 = 0x2f;
    pub const MADD: u32 = 0x43;
    pub const MSUB: u32 = 0x47;
    pub const NMSUB: u32 = 0x4b;
    pub const NMADD: u32 = 0x4f;
    pub const OP_FP: u32 = 0x53;
}

/// An arithmetic operation, named by the mnemonic of its register form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Add,
    Sub,
    Sll,
    Slt,
    Sltu,
    Xor,
    Srl,
    Sra,
    Or,
    And,
    Mul,
    Mulh,
    Mulhsu,
    Mulhu,
    Div,
    Divu,
    Rem,
    Remu,
    Addw,
    Subw,
    Sllw,
    Srlw,
    Sraw,
    Mulw,
    Divw,
    Divuw,
    Remw,
    Remuw,
}

/// The comparison of a conditional branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Eq,
    Ne,
    Lt,
    Ge,
    Ltu,
    Geu,
}

/// A decoded instruction. Immediates are sign-extended and already shifted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Instruction {
    Lui {
        rd: Register,
        immediate: i32,
    },
    Auipc {
        rd: Register,
        immediate: i32,
    },
    Jal {
        rd: Register,
        offset: i32,
    },
    Jalr {
        rd: Register,
        rs1: Register,
        offset: i32,
    },
    Branch {
        condition: Condition,
        rs1: Register,
        rs2: Register,
        offset: i32,
    },
    /// A load of 4 bytes into a floating-point register NaN-boxes them.
    Load {
        byte_count: u8,
        is_signed: bool,
        rd: Register,
        rs1: Register,
        offset: i32,
    },
    Store {
        byte_count: u8,
        rs1: Register,
        rs2: Register,
        offset: i32,
    },
    OpImm {
        operation: Operation,
        rd: Register,
        rs1: Register,
        immediate: i32,
    },
    Op {
        operation: Operation,
        rd: Register,
        rs1: Register,
        rs2: Register,
    },
    /// `add sp, sp, rs2` or `sub sp, sp, rs2` from machine version 3 on, where they trap on a stack overflow.
    /// An engine also uses it for each instruction that satisfies [`MachineVersion::is_stack_allocation`].
    AdjustStack {
        operation: Operation,
        rd: Register,
        rs1: Register,
        rs2: Register,
    },
    Float(FloatInstruction),
    Atomic {
        operation: AtomicOperation,
        byte_count: u8,
        rd: Register,
        rs1: Register,
        rs2: Register,
    },
    Csr(CsrInstruction),
    Fence,
    Ecall,
    /// Returns from the runtime's handler of an `ecall`.
    Mret,
    Ebreak,
    /// Any encoding that the machine version lacks.
    Illegal,
}

impl MachineVersion {
    /// Returns the length in bytes of the instruction whose first 16 bits are the low ones of `bits`.
    #[inline(always)]
    pub fn get_instruction_length(self, bits: u32) -> u64 {
        if self == Self::V1 || bits & 3 == 3 { 4 } else { 2 }
    }

    /// Decodes the instruction in the low bits of `bits`.
    #[inline(always)]
    pub fn decode_instruction(self, bits: u32) -> Instruction {
        let instruction = match self {
            Self::V1 => decode_legal_instruction(bits),
            _ if self.get_instruction_length(bits) == 2 => compressed::decode_compressed(bits),
            _ => decode_legal_instruction(bits).or_else(|| extensions::decode_extension(bits)),
        };
        match instruction {
            Some(Instruction::Op {
                operation: operation @ (Operation::Add | Operation::Sub),
                rd: register::SP,
                rs1: register::SP,
                rs2,
            }) if self >= Self::V3 => {
                Instruction::AdjustStack { operation, rd: register::SP, rs1: register::SP, rs2 }
            }
            _ => instruction.unwrap_or(Instruction::Illegal),
        }
    }
}

/// Decodes any 32-bit `word` as RV64IM.
#[inline(always)]
pub fn decode_instruction(word: u32) -> Instruction {
    MachineVersion::V1.decode_instruction(word)
}

#[inline(always)]
fn decode_legal_instruction(word: u32) -> Option<Instruction> {
    use Instruction::*;
    let get_bits = |start: u32, count: u32| ((word >> start) & ((1 << count) - 1)) as i32;
    let (rd, rs1, rs2) = (get_bits(7, 5) as u8, get_bits(15, 5) as u8, get_bits(20, 5) as u8);
    let (funct3, funct7) = (get_bits(12, 3), get_bits(25, 7));
    let sign = word as i32 >> 31;
    let immediate = word as i32 >> 20;
    Some(match word & 0x7f {
        opcode::LUI => Lui { rd, immediate: get_bits(12, 20) << 12 },
        opcode::AUIPC => Auipc { rd, immediate: get_bits(12, 20) << 12 },
        opcode::JAL => {
            let offset =
                sign << 20 | get_bits(12, 8) << 12 | get_bits(20, 1) << 11 | get_bits(21, 10) << 1;
            Jal { rd, offset }
        }
        opcode::JALR if funct3 == 0 => Jalr { rd, rs1, offset: immediate },
        opcode::BRANCH => {
            let offset =
                sign << 12 | get_bits(7, 1) << 11 | get_bits(25, 6) << 5 | get_bits(8, 4) << 1;
            Branch { condition: decode_condition(funct3)?, rs1, rs2, offset }
        }
        opcode::LOAD if funct3 < 7 => Load {
            byte_count: 1 << (funct3 & 3),
            is_signed: funct3 < 4,
            rd,
            rs1,
            offset: immediate,
        },
        opcode::STORE if funct3 < 4 => {
            Store { byte_count: 1 << funct3, rs1, rs2, offset: immediate & !31 | get_bits(7, 5) }
        }
        opcode::OP_IMM if matches!(funct3, 1 | 5) => OpImm {
            operation: decode_operation(funct7 & !1, funct3)?,
            rd,
            rs1,
            immediate: immediate & 63,
        },
        opcode::OP_IMM => OpImm { operation: decode_operation(0, funct3)?, rd, rs1, immediate },
        opcode::OP_IMM_32 if funct3 == 0 => {
            OpImm { operation: Operation::Addw, rd, rs1, immediate }
        }
        opcode::OP_IMM_32 if funct7 != 1 => OpImm {
            operation: decode_word_operation(funct7, funct3)?,
            rd,
            rs1,
            immediate: immediate & 31,
        },
        opcode::OP => Op { operation: decode_operation(funct7, funct3)?, rd, rs1, rs2 },
        opcode::OP_32 => Op { operation: decode_word_operation(funct7, funct3)?, rd, rs1, rs2 },
        opcode::MISC_MEM if funct3 == 0 => Fence,
        opcode::SYSTEM if word == opcode::SYSTEM => Ecall,
        opcode::SYSTEM if word == 1 << 20 | opcode::SYSTEM => Ebreak,
        _ => return None,
    })
}

#[inline(always)]
fn decode_condition(funct3: i32) -> Option<Condition> {
    use Condition::*;
    [Some(Eq), Some(Ne), None, None, Some(Lt), Some(Ge), Some(Ltu), Some(Geu)][funct3 as usize]
}

#[inline(always)]
fn decode_operation(funct7: i32, funct3: i32) -> Option<Operation> {
    use Operation::*;
    Some(match (funct7, funct3) {
        (0, _) => [Add, Sll, Slt, Sltu, Xor, Srl, Or, And][funct3 as usize],
        (1, _) => [Mul, Mulh, Mulhsu, Mulhu, Div, Divu, Rem, Remu][funct3 as usize],
        (0x20, 0) => Sub,
        (0x20, 5) => Sra,
        _ => return None,
    })
}

#[inline(always)]
fn decode_word_operation(funct7: i32, funct3: i32) -> Option<Operation> {
    use Operation::*;
    Some(match (funct7, funct3) {
        (0, 0) => Addw,
        (0, 1) => Sllw,
        (0, 5) => Srlw,
        (0x20, 0) => Subw,
        (0x20, 5) => Sraw,
        (1, 0) => Mulw,
        (1, 4) => Divw,
        (1, 5) => Divuw,
        (1, 6) => Remw,
        (1, 7) => Remuw,
        _ => return None,
    })
}
