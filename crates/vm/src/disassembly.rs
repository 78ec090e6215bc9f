//! Instructions as assembly text, without pseudo-instructions. Jump targets are relative to the pc (`.`).

use std::fmt;

use crate::float::{FloatOperation, Format};
use crate::instruction::register::F0;
use crate::instruction::{AtomicOperation, FloatInstruction, Instruction, Operation, Register};

const REGISTER_NAMES: [&str; 64] = [
    "zero", "ra", "sp", "gp", "tp", "t0", "t1", "t2", "s0", "s1", "a0", "a1", "a2", "a3", "a4",
    "a5", "a6", "a7", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9", "s10", "s11", "t3", "t4",
    "t5", "t6", "ft0", "ft1", "ft2", "ft3", "ft4", "ft5", "ft6", "ft7", "fs0", "fs1", "fa0", "fa1",
    "fa2", "fa3", "fa4", "fa5", "fa6", "fa7", "fs2", "fs3", "fs4", "fs5", "fs6", "fs7", "fs8",
    "fs9", "fs10", "fs11", "ft8", "ft9", "ft10", "ft11",
];

/// Formats `registers` as a comma-separated operand list.
fn format_registers(registers: &[Register]) -> String {
    registers
        .iter()
        .map(|register| REGISTER_NAMES[*register as usize])
        .collect::<Vec<_>>()
        .join(", ")
}

/// Operations and conditions are named after their mnemonics.
fn format_mnemonic(variant: impl fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

fn format_immediate_mnemonic(operation: Operation) -> String {
    let mut mnemonic = format_mnemonic(operation);
    mnemonic.insert(mnemonic.trim_end_matches(['u', 'w']).len(), 'i');
    mnemonic
}

fn get_width_suffix(byte_count: u8) -> char {
    match byte_count {
        1 => 'b',
        2 => 'h',
        4 => 'w',
        _ => 'd',
    }
}

fn format_address(register: Register, offset: i32) -> String {
    format!("{offset}({})", format_registers(&[register]))
}

fn format_float_mnemonic(operation: FloatOperation, format: Format) -> String {
    let get_suffix = |format| if format == Format::Single { "s" } else { "d" };
    let get_integer_suffix = |integer| ["w", "wu", "l", "lu"][integer as usize];
    let (suffix, width) = (get_suffix(format), get_width_suffix(format.get_byte_count()));
    match operation {
        FloatOperation::MulAdd { negates_product, negates_addend } => {
            let name = if negates_product == negates_addend { "add" } else { "sub" };
            format!("f{}m{name}.{suffix}", if negates_product { "n" } else { "" })
        }
        FloatOperation::CopySign => format!("fsgnj.{suffix}"),
        FloatOperation::CopyNegatedSign => format!("fsgnjn.{suffix}"),
        FloatOperation::XorSign => format!("fsgnjx.{suffix}"),
        FloatOperation::Classify => format!("fclass.{suffix}"),
        FloatOperation::Convert => format!("fcvt.{suffix}.{}", get_suffix(format.get_other())),
        FloatOperation::ToInteger(integer) => {
            format!("fcvt.{}.{suffix}", get_integer_suffix(integer))
        }
        FloatOperation::FromInteger(integer) => {
            format!("fcvt.{suffix}.{}", get_integer_suffix(integer))
        }
        FloatOperation::ToBits => format!("fmv.x.{width}"),
        FloatOperation::FromBits => format!("fmv.{width}.x"),
        _ => format!("f{}.{suffix}", format_mnemonic(operation)),
    }
}

impl Instruction {
    /// Returns the instruction's name, such as `addiw`.
    pub fn get_mnemonic(&self) -> String {
        match *self {
            Self::Lui { .. } => "lui".into(),
            Self::Auipc { .. } => "auipc".into(),
            Self::Jal { .. } => "jal".into(),
            Self::Jalr { .. } => "jalr".into(),
            Self::Branch { condition, .. } => format!("b{}", format_mnemonic(condition)),
            Self::Load { byte_count, rd: F0.., .. } => {
                format!("fl{}", get_width_suffix(byte_count))
            }
            Self::Store { byte_count, rs2: F0.., .. } => {
                format!("fs{}", get_width_suffix(byte_count))
            }
            Self::Float(instruction) => {
                format_float_mnemonic(instruction.operation, instruction.format)
            }
            Self::Atomic { operation, byte_count, .. } => {
                let is_reserved = matches!(operation, AtomicOperation::Lr | AtomicOperation::Sc);
                let prefix = if is_reserved { "" } else { "amo" };
                format!("{prefix}{}.{}", format_mnemonic(operation), get_width_suffix(byte_count))
            }
            Self::Csr(instruction) => {
                let suffix = if instruction.immediate == 0 { "" } else { "i" };
                format!("csrr{}{suffix}", ["w", "s", "c", "s"][instruction.operation as usize])
            }
            Self::Load { byte_count, is_signed, .. } => {
                format!("l{}{}", get_width_suffix(byte_count), if is_signed { "" } else { "u" })
            }
            Self::Store { byte_count, .. } => format!("s{}", get_width_suffix(byte_count)),
            Self::OpImm { operation, .. } => format_immediate_mnemonic(operation),
            Self::Op { operation, .. } | Self::AdjustStack { operation, .. } => {
                format_mnemonic(operation)
            }
            Self::Fence | Self::Ecall | Self::Mret | Self::Ebreak | Self::Illegal => {
                format_mnemonic(self)
            }
        }
    }
}

impl fmt::Display for Instruction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (registers, last_operand) = match *self {
            Self::Lui { rd, immediate } | Self::Auipc { rd, immediate } => {
                (vec![rd], format!("{:#x}", immediate as u32 >> 12))
            }
            Self::Jal { rd, offset } => (vec![rd], format!(".{offset:+}")),
            Self::Branch { rs1, rs2, offset, .. } => (vec![rs1, rs2], format!(".{offset:+}")),
            Self::Jalr { rd, rs1, offset } | Self::Load { rd, rs1, offset, .. } => {
                (vec![rd], format_address(rs1, offset))
            }
            Self::Store { rs1, rs2, offset, .. } => (vec![rs2], format_address(rs1, offset)),
            Self::OpImm { rd, rs1, immediate, .. } => (vec![rd, rs1], immediate.to_string()),
            Self::Op { rd, rs1, rs2, .. } | Self::AdjustStack { rd, rs1, rs2, .. } => {
                (vec![rd, rs1], format_registers(&[rs2]))
            }
            Self::Float(FloatInstruction { operation, rounding, rd, sources, .. }) => {
                let mut operands = format_registers(&sources[..operation.get_operand_count()]);
                if let Some(rounding) = rounding.filter(|_| operation.has_rounding()) {
                    operands += [", rne", ", rtz", ", rdn", ", rup", ", rmm"][rounding as usize];
                }
                (vec![rd], operands)
            }
            Self::Atomic { operation, rd, rs1, rs2, .. } => {
                let registers =
                    if operation == AtomicOperation::Lr { vec![rd] } else { vec![rd, rs2] };
                (registers, format!("({})", format_registers(&[rs1])))
            }
            Self::Csr(instruction) => {
                let operand = match instruction.immediate {
                    0 => format_registers(&[instruction.rs1]),
                    immediate => immediate.to_string(),
                };
                (vec![instruction.rd], format!("{}, {operand}", format_mnemonic(instruction.csr)))
            }
            Self::Fence | Self::Ecall | Self::Mret | Self::Ebreak | Self::Illegal => {
                return formatter.write_str(&self.get_mnemonic());
            }
        };
        write!(
            formatter,
            "{} {}, {last_operand}",
            self.get_mnemonic(),
            format_registers(&registers)
        )
    }
}
