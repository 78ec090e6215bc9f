//! Instructions as assembly text, without pseudo-instructions. Jump targets are relative to the pc (`.`).

use std::fmt;

use crate::instruction::{Instruction, Operation, Register};

const REGISTER_NAMES: [&str; 32] = [
    "zero", "ra", "sp", "gp", "tp", "t0", "t1", "t2", "s0", "s1", "a0", "a1", "a2", "a3", "a4",
    "a5", "a6", "a7", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9", "s10", "s11", "t3", "t4",
    "t5", "t6",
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

impl Instruction {
    /// Returns the instruction's name, such as `addiw`.
    pub fn get_mnemonic(&self) -> String {
        match *self {
            Self::Lui { .. } => "lui".into(),
            Self::Auipc { .. } => "auipc".into(),
            Self::Jal { .. } => "jal".into(),
            Self::Jalr { .. } => "jalr".into(),
            Self::Branch { condition, .. } => format!("b{}", format_mnemonic(condition)),
            Self::Load { byte_count, is_signed, .. } => {
                format!("l{}{}", get_width_suffix(byte_count), if is_signed { "" } else { "u" })
            }
            Self::Store { byte_count, .. } => format!("s{}", get_width_suffix(byte_count)),
            Self::OpImm { operation, .. } => format_immediate_mnemonic(operation),
            Self::Op { operation, .. } => format_mnemonic(operation),
            Self::Fence | Self::Ecall | Self::Ebreak | Self::Illegal => format_mnemonic(self),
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
            Self::Op { rd, rs1, rs2, .. } => (vec![rd, rs1], format_registers(&[rs2])),
            Self::Fence | Self::Ecall | Self::Ebreak | Self::Illegal => {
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
