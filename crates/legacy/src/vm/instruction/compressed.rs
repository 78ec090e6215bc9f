//! The C extension: 16-bit encodings of common instructions.

use super::register::{F0, RA, SP, ZERO};
use super::{Condition, Instruction, Operation, Register};

/// Decodes the 16 `bits`, unless the encoding is reserved. A hint decodes as its expansion.
pub(super) fn decode_compressed(bits: u32) -> Option<Instruction> {
    use Instruction::{Branch, Ebreak, Jal, Jalr, Load, Lui, Op, OpImm, Store};
    let get_bits = |start: u32, count: u32| ((bits >> start) & ((1 << count) - 1)) as i32;
    // Each field is its position in `bits`, its length, and its position in the immediate.
    let gather = |fields: &[(u32, u32, u32)]| -> i32 {
        fields.iter().map(|&(start, count, shift)| get_bits(start, count) << shift).sum()
    };
    let sign = -get_bits(12, 1);
    let (rd, rs2) = (get_bits(7, 5) as Register, get_bits(2, 5) as Register);
    let (high, low) = (8 + rd % 8, 8 + rs2 % 8);
    let immediate = sign << 5 | get_bits(2, 5);
    let add = |rd, rs1, immediate| OpImm { operation: Operation::Add, rd, rs1, immediate };
    let update = |operation, rd, immediate| OpImm { operation, rd, rs1: rd, immediate };

    // The low two bits of `funct3` select the access: 1 is a double, 2 a word and 3 a doubleword.
    let funct3 = get_bits(13, 3);
    let (is_word, class) = (funct3 % 4 == 2, if funct3 % 4 == 1 { F0 } else { ZERO });
    let byte_count = if is_word { 4 } else { 8 };
    let load = |rd, rs1, offset| Load { byte_count, is_signed: true, rd: class + rd, rs1, offset };
    let store = |rs2, rs1, offset| Store { byte_count, rs1, rs2: class + rs2, offset };
    let offset = match is_word {
        true => gather(&[(10, 3, 3), (6, 1, 2), (5, 1, 6)]),
        false => gather(&[(10, 3, 3), (5, 2, 6)]),
    };
    Some(match (bits & 3, funct3) {
        (0, 0) if get_bits(5, 8) != 0 => {
            add(low, SP, gather(&[(11, 2, 4), (7, 4, 6), (6, 1, 2), (5, 1, 3)]))
        }
        (0, 1..=3) => load(low, high, offset),
        (0, 5..=7) => store(low, high, offset),
        (1, 0) => add(rd, rd, immediate),
        (1, 1) if rd != ZERO => update(Operation::Addw, rd, immediate),
        (1, 2) => add(rd, ZERO, immediate),
        (1, 3) if immediate == 0 => return None,
        (1, 3) if rd == SP => {
            add(SP, SP, sign << 9 | gather(&[(6, 1, 4), (5, 1, 6), (3, 2, 7), (2, 1, 5)]))
        }
        (1, 3) => Lui { rd, immediate: immediate << 12 },
        (1, 4) => match get_bits(10, 2) {
            0 => update(Operation::Srl, high, immediate & 63),
            1 => update(Operation::Sra, high, immediate & 63),
            2 => update(Operation::And, high, immediate),
            _ => {
                use Operation::{Addw, And, Or, Sub, Subw, Xor};
                let index = gather(&[(12, 1, 2), (5, 2, 0)]) as usize;
                let operation = *[Sub, Xor, Or, And, Subw, Addw].get(index)?;
                Op { operation, rd: high, rs1: high, rs2: low }
            }
        },
        (1, 5) => {
            let fields =
                [(11, 1, 4), (9, 2, 8), (8, 1, 10), (7, 1, 6), (6, 1, 7), (3, 3, 1), (2, 1, 5)];
            Jal { rd: ZERO, offset: sign << 11 | gather(&fields) }
        }
        (1, 6 | 7) => Branch {
            condition: if funct3 == 6 { Condition::Eq } else { Condition::Ne },
            rs1: high,
            rs2: ZERO,
            offset: sign << 8 | gather(&[(10, 2, 3), (5, 2, 6), (3, 2, 1), (2, 1, 5)]),
        },
        (2, 0) => update(Operation::Sll, rd, immediate & 63),
        (2, 2 | 3) if rd == ZERO => return None,
        (2, 2) => load(rd, SP, gather(&[(12, 1, 5), (4, 3, 2), (2, 2, 6)])),
        (2, 1 | 3) => load(rd, SP, gather(&[(12, 1, 5), (5, 2, 3), (2, 3, 6)])),
        (2, 4) => match (sign != 0, rd, rs2) {
            (false, ZERO, ZERO) => return None,
            (true, ZERO, ZERO) => Ebreak,
            (is_call, _, ZERO) => Jalr { rd: if is_call { RA } else { ZERO }, rs1: rd, offset: 0 },
            (is_sum, ..) => {
                Op { operation: Operation::Add, rd, rs1: if is_sum { rd } else { ZERO }, rs2 }
            }
        },
        (2, 6) => store(rs2, SP, gather(&[(9, 4, 2), (7, 2, 6)])),
        (2, 5 | 7) => store(rs2, SP, gather(&[(10, 3, 3), (7, 3, 6)])),
        _ => return None,
    })
}
