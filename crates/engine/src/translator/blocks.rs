//! Splits a program into blocks of the intermediate representation.
//!
//! The code range also holds constants, and the targets of indirect jumps are unknown. Both are
//! guessed. A wrong guess only costs speed, because the interpreter runs whatever has no block.

use gerdt_vm::instruction::Operation;
use gerdt_vm::{Instruction, Program, decode_instruction};

use super::ir::{Block, Expression, Operand, Statement, Sum, Terminator};
use super::profile::Profile;
use crate::interpreter::{get_instruction_index, get_pc};

/// Bounds the optimizer's quadratic passes and the steps between budget checks.
pub const MAX_BLOCK_STEPS: u32 = 128;
/// Bounds the time and memory of a translation. It allows a block every three instructions in the largest program.
const MAX_BLOCK_COUNT: usize = 350_000;

/// Returns the blocks in address order, unless there are too many. The last one has no successor.
pub fn build_blocks(program: &Program, profile: &Profile) -> Option<Vec<Block>> {
    let instructions = decode_code(program.get_code());
    let is_indirect_target = find_indirect_targets(program, profile, &instructions);
    let start_indices = find_block_starts(&instructions, &is_indirect_target);
    let end_indices = start_indices[1..].iter().copied().chain([instructions.len()]);
    let build_block = |(&start_index, end_index): (&usize, usize)| {
        let terminator =
            lower_terminator(end_index - 1, instructions[end_index - 1], &start_indices);
        let indices =
            start_index..if terminator == Terminator::Interpret { start_index } else { end_index };
        Block {
            start_index,
            step_count: indices.len() as u32,
            statements: indices
                .filter_map(|index| {
                    let statement = lower_statement(index, instructions[index])?;
                    Some(Statement {
                        expected_divisor: profile.predict_divisor(index),
                        ..statement
                    })
                })
                .collect(),
            terminator,
            is_indirect_target: is_indirect_target[start_index],
            execution_count: profile.execution_counts[start_index],
        }
    };
    (start_indices.len() <= MAX_BLOCK_COUNT)
        .then(|| start_indices.iter().zip(end_indices).map(build_block).collect())
}

/// Decodes `code` and one word past it. Straight-line code that leads to an exit, an illegal word or
/// an invalid jump runs at most once or is data, so it becomes [`Instruction::Illegal`].
fn decode_code(code: &[u32]) -> Vec<Instruction> {
    let mut instructions = vec![Instruction::Illegal; code.len() + 1];
    let mut is_translated = false;
    for (index, &word) in code.iter().enumerate().rev() {
        let instruction = decode_instruction(word);
        is_translated = match instruction {
            Instruction::Jal { offset, .. } | Instruction::Branch { offset, .. } => {
                get_relative_index(index, offset).is_some_and(|target| target < code.len())
            }
            Instruction::Jalr { .. } => true,
            Instruction::Ecall | Instruction::Ebreak | Instruction::Illegal => false,
            _ => is_translated,
        };
        if is_translated {
            instructions[index] = instruction;
        }
    }
    instructions
}

fn get_relative_index(index: usize, offset: i32) -> Option<usize> {
    get_instruction_index(get_pc(index).wrapping_add_signed(offset.into()))
}

/// Marks sampled targets, return addresses and the entries of absolute and relative jump tables.
fn find_indirect_targets(
    program: &Program,
    profile: &Profile,
    instructions: &[Instruction],
) -> Vec<bool> {
    let mut is_target = profile.is_indirect_target.clone();
    let mut mark_target = |index: Option<usize>| {
        let index = index.filter(|&index| {
            instructions.get(index).is_some_and(|target| *target != Instruction::Illegal)
        });
        index.map(|index| is_target[index] = true).is_some()
    };
    for word in program.get_pages().flat_map(|(_, page)| page.as_chunks().0) {
        mark_target(get_instruction_index(u32::from_le_bytes(*word).into()));
    }
    // Each word is read as a table entry at most once, which keeps the scan linear.
    let mut unread_words: Vec<_> = program.get_code().iter().copied().map(Some).collect();
    for (index, pair) in instructions.windows(2).enumerate() {
        match *pair {
            [Instruction::Jal { rd: 1.., .. } | Instruction::Jalr { rd: 1.., .. }, _] => {
                mark_target(Some(index + 1));
            }
            [
                Instruction::Auipc { immediate: upper, .. },
                Instruction::OpImm { operation: Operation::Add, immediate, .. },
            ] => {
                let Some(table_index) = get_relative_index(index, upper.wrapping_add(immediate))
                else {
                    continue;
                };
                let mut offsets = unread_words.iter_mut().skip(table_index).map_while(Option::take);
                offsets.all(|offset| mark_target(get_relative_index(table_index, offset as i32)));
            }
            _ => {}
        }
    }
    is_target
}

fn find_block_starts(instructions: &[Instruction], is_indirect_target: &[bool]) -> Vec<usize> {
    let mut is_start = is_indirect_target.to_vec();
    for (index, pair) in instructions.windows(2).enumerate() {
        is_start[index + 1] |= match pair[0] {
            Instruction::Jal { offset, .. } | Instruction::Branch { offset, .. } => {
                is_start[index.wrapping_add_signed(offset as isize / 4)] = true;
                true
            }
            Instruction::Jalr { .. } => true,
            Instruction::Illegal => pair[1] != Instruction::Illegal,
            _ => false,
        };
    }
    let mut start_indices = vec![0];
    for (index, &is_start) in is_start.iter().enumerate().skip(1) {
        let is_full = index - start_indices[start_indices.len() - 1] == MAX_BLOCK_STEPS as usize;
        if is_start || is_full && instructions[index] != Instruction::Illegal {
            start_indices.push(index);
        }
    }
    start_indices
}

fn lower_terminator(index: usize, instruction: Instruction, start_indices: &[usize]) -> Terminator {
    let find_target = |offset: i32| {
        let target_index = index.wrapping_add_signed(offset as isize / 4);
        start_indices.binary_search(&target_index).expect("a jump target starts a block")
    };
    match instruction {
        Instruction::Branch { condition, rs1, rs2, offset } => {
            let [left, right] = [rs1, rs2].map(Operand::from_register);
            Terminator::Branch { condition, left, right, target: find_target(offset) }
        }
        Instruction::Jal { rd, offset } => {
            Terminator::Jump { link: rd, target: find_target(offset) }
        }
        Instruction::Jalr { rd, rs1, offset } => {
            Terminator::IndirectJump { link: rd, base: rs1, offset }
        }
        Instruction::Illegal => Terminator::Interpret,
        _ => Terminator::FallThrough,
    }
}

fn lower_statement(index: usize, instruction: Instruction) -> Option<Statement> {
    let create_address = |base, offset| Sum { base, offset, ..Sum::default() };
    let create_binary = |operation, rs1, right| Expression::Binary {
        operation,
        left: Operand::from_register(rs1),
        right,
    };
    let (destination, expression) = match instruction {
        Instruction::Lui { rd, immediate } => (rd, Expression::Constant(immediate as u64)),
        Instruction::Auipc { rd, immediate } => {
            (rd, Expression::Constant(get_pc(index).wrapping_add(immediate as u64)))
        }
        Instruction::Load { byte_count, is_signed, rd, rs1, offset } => {
            (rd, Expression::Load { address: create_address(rs1, offset), byte_count, is_signed })
        }
        Instruction::Store { byte_count, rs1, rs2, offset } => (
            0,
            Expression::Store {
                address: create_address(rs1, offset),
                byte_count,
                value: Operand::from_register(rs2),
            },
        ),
        Instruction::OpImm { operation, rd, rs1, immediate } => {
            (rd, create_binary(operation, rs1, Operand::Immediate(immediate)))
        }
        Instruction::Op { operation, rd, rs1, rs2 } => {
            (rd, create_binary(operation, rs1, Operand::from_register(rs2)))
        }
        _ => return None,
    };
    Some(Statement::new(destination, expression))
}
