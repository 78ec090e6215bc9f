//! Extracts, from a sample of a loop, the arithmetic that computes its scattered addresses.
//!
//! It assumes that every iteration computes them as the sample's first one does.

use gerdt_vm::Instruction;
use gerdt_vm::instruction::register::F0;
use gerdt_vm::instruction::{FloatInstruction, Operation, Register};

use crate::interpreter::Observation;

const MIN_ITERATION_COUNT: usize = 4;
/// An access is scattered if it usually moves this far between iterations. Nearer ones hit the L2 cache.
const MIN_DISTANCE_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operand {
    Register(Register),
    Constant(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    Assign {
        destination: Register,
        operation: Operation,
        operands: [Operand; 2],
    },
    /// Reads a value that the loop does not change, such as a constant or a spilled variable.
    Load {
        destination: Register,
        address: u32,
        byte_count: u8,
        is_signed: bool,
    },
    Prefetch {
        base: Register,
        offset: i32,
    },
}

pub struct AddressSlice {
    /// One iteration. No statement names register 0.
    pub statements: Vec<Statement>,
    /// The number of prefetches in `statements`, at least 1.
    pub access_count: u64,
    /// The mean length of an iteration of the whole loop.
    pub iteration_steps: u64,
}

impl Statement {
    /// Returns one bit per register that the statement reads.
    pub fn get_source_mask(self) -> u32 {
        let get_mask = |operand| match operand {
            Operand::Register(register) => 1 << register,
            Operand::Constant(_) => 0,
        };
        match self {
            Self::Assign { operands: [left, right], .. } => get_mask(left) | get_mask(right),
            Self::Load { .. } => 0,
            Self::Prefetch { base, .. } => 1 << base,
        }
    }

    /// Returns the bit of the register that the statement writes, if any.
    pub fn get_destination_mask(self) -> u32 {
        match self {
            Self::Assign { destination, .. } | Self::Load { destination, .. } => 1 << destination,
            Self::Prefetch { .. } => 0,
        }
    }
}

impl AddressSlice {
    /// Returns `None` unless `sample` repeats its first step and has a predictable, scattered access.
    pub fn from_sample(
        code: &[Instruction],
        sample: &[Observation],
        get_pc: impl Fn(usize) -> u64,
    ) -> Option<Self> {
        let start_index = sample.first()?.index;
        let mut iterations = Vec::from_iter(sample.chunk_by(|_, next| next.index != start_index));
        // The last one is incomplete.
        iterations.pop();
        if iterations.len() < MIN_ITERATION_COUNT {
            return None;
        }
        let statements = remove_dead_statements(&list_statements(code, &iterations, get_pc));
        let accesses = statements.iter().filter(|statement| statement.get_destination_mask() == 0);
        let access_count = accesses.count() as u64;
        let step_count: usize = iterations.iter().map(|steps| steps.len()).sum();
        let iteration_steps = (step_count / iterations.len()) as u64;
        (access_count > 0).then_some(Self { statements, access_count, iteration_steps })
    }
}

/// Applies `extend_mask` until it adds no register to the mask, and returns its last other output.
fn find_fixed_point<T>(extend_mask: impl Fn(u32) -> (u32, T)) -> T {
    let mut mask = 0;
    loop {
        let (next_mask, output) = extend_mask(mask);
        if next_mask & !mask == 0 {
            return output;
        }
        mask |= next_mask;
    }
}

/// Lists the first iteration's arithmetic and scattered accesses, as far as they depend on no
/// varying load.
fn list_statements(
    code: &[Instruction],
    iterations: &[&[Observation]],
    get_pc: impl Fn(usize) -> u64,
) -> Vec<Statement> {
    let convert_step =
        |step: &Observation| match code[step.index] {
            Instruction::Load {
                rd: destination @ 1..F0, offset, byte_count, is_signed, ..
            } if is_invariant(code, step, offset, iterations) => Some(Statement::Load {
                destination,
                address: get_address(step, offset),
                byte_count,
                is_signed,
            }),
            Instruction::Load { rs1: base, offset, .. }
            | Instruction::Store { rs1: base, offset, .. } => {
                is_scattered(step.index, iterations).then_some(Statement::Prefetch { base, offset })
            }
            instruction => convert_arithmetic(instruction, get_pc(step.index)),
        };
    let candidates = Vec::from_iter(iterations[0].iter().map(convert_step));
    find_fixed_point(|mut loaded_mask| {
        let (mut statements, mut addresses) = (Vec::new(), Vec::<u32>::new());
        for (step, &candidate) in iterations[0].iter().zip(&candidates) {
            match candidate {
                Some(statement) if statement.get_source_mask() & loaded_mask != 0 => {
                    loaded_mask |= statement.get_destination_mask();
                }
                Some(statement @ Statement::Prefetch { offset, .. }) => {
                    const LINE_BYTES: u32 = 64;
                    let address = get_address(step, offset);
                    if addresses.iter().all(|known| known.abs_diff(address) >= LINE_BYTES) {
                        addresses.push(address);
                        statements.push(statement);
                    }
                }
                Some(statement) => {
                    loaded_mask &= !statement.get_destination_mask();
                    statements.push(statement);
                }
                None => {}
            }
            if let Instruction::Load { rd: rd @ ..F0, .. }
            | Instruction::Atomic { rd, .. }
            | Instruction::Float(FloatInstruction { rd: rd @ ..F0, .. }) = code[step.index]
                && !matches!(candidate, Some(Statement::Load { .. }))
            {
                loaded_mask |= 1 << rd;
            }
        }
        (loaded_mask, statements)
    })
}

fn convert_arithmetic(instruction: Instruction, pc: u64) -> Option<Statement> {
    use Operand::Constant;
    let read = |register| if register == 0 { Constant(0) } else { Operand::Register(register) };
    let (destination, operation, operands) = match instruction {
        Instruction::Op { operation, rd, rs1, rs2 }
        | Instruction::AdjustStack { operation, rd, rs1, rs2 } => {
            (rd, operation, [read(rs1), read(rs2)])
        }
        Instruction::OpImm { operation, rd, rs1, immediate } => {
            (rd, operation, [read(rs1), Constant(immediate as u64)])
        }
        Instruction::Lui { rd, immediate } => {
            (rd, Operation::Add, [immediate as u64, 0].map(Constant))
        }
        Instruction::Auipc { rd, immediate } => {
            (rd, Operation::Add, [immediate as u64, pc].map(Constant))
        }
        _ => return None,
    };
    (destination != 0).then_some(Statement::Assign { destination, operation, operands })
}

fn get_address(access: &Observation, offset: i32) -> u32 {
    (access.operands[0] as u32).wrapping_add_signed(offset)
}

/// Whether `load` has the same address in all `iterations`, and no store has that address.
fn is_invariant(
    code: &[Instruction],
    load: &Observation,
    offset: i32,
    iterations: &[&[Observation]],
) -> bool {
    let address = get_address(load, offset);
    iterations.iter().copied().flatten().all(|step| match code[step.index] {
        Instruction::Store { offset, .. } => get_address(step, offset) != address,
        _ => step.index != load.index || step.operands[0] == load.operands[0],
    })
}

/// Whether the access at instruction `index` moves far in at least half of `iterations`.
fn is_scattered(index: usize, iterations: &[&[Observation]]) -> bool {
    let find_base = |steps: &&[Observation]| {
        steps.iter().find(|step| step.index == index).map(|step| step.operands[0])
    };
    let bases = Vec::from_iter(iterations.iter().filter_map(find_base));
    let far_moves = bases.windows(2).filter(|pair| pair[0].abs_diff(pair[1]) >= MIN_DISTANCE_BYTES);
    2 * far_moves.count() >= iterations.len()
}

/// Keeps the prefetches, and the assignments on which they depend in this or a later iteration.
fn remove_dead_statements(statements: &[Statement]) -> Vec<Statement> {
    find_fixed_point(|mut live_mask| {
        let mut live_statements = Vec::new();
        for &statement in statements.iter().rev() {
            let destination_mask = statement.get_destination_mask();
            if destination_mask & !live_mask == 0 {
                live_mask = live_mask & !destination_mask | statement.get_source_mask();
                live_statements.push(statement);
            }
        }
        live_statements.reverse();
        (live_mask, live_statements)
    })
}

#[cfg(test)]
mod tests {
    use gerdt_vm::assembler::*;
    use gerdt_vm::decode_instruction;

    use super::*;

    /// Every base register advances by `distance_bytes` per iteration of `body_length` instructions.
    fn create_sample(body_length: usize, distance_bytes: u64) -> Vec<Observation> {
        Vec::from_iter((0..10 * body_length).map(|step| Observation {
            index: step % body_length,
            next_index: (step + 1) % body_length,
            operands: [(step / body_length) as u64 * distance_bytes, 0],
        }))
    }

    fn slice_loop(body: &[u32], distance_bytes: u64) -> Option<Vec<Statement>> {
        let code = Vec::from_iter(body.iter().copied().map(decode_instruction));
        let sample = create_sample(body.len(), distance_bytes);
        Some(AddressSlice::from_sample(&code, &sample, |_| 0)?.statements)
    }

    #[test]
    fn slice_has_only_the_address_recurrence_and_one_prefetch_per_line() {
        let body =
            [ld(A1, A0, 8), add(A2, A2, A1), addi(A3, A3, 1), sd(A2, A0, 16), mul(A0, A0, S0)];
        let operands = [A0, S0].map(Operand::Register);
        let expected = vec![
            Statement::Prefetch { base: A0, offset: 8 },
            Statement::Assign { destination: A0, operation: Operation::Mul, operands },
        ];
        assert_eq!(slice_loop(&body, 1 << 20), Some(expected));
        assert_eq!(slice_loop(&body, 4096), None);
    }

    #[test]
    fn load_is_invariant_unless_it_moves_or_the_loop_stores_there() {
        for (store_offset, distance_bytes, expected) in
            [(0, 0, true), (8, 0, false), (0, 16, false)]
        {
            let code = [ld(A0, SP, 8), sd(A1, SP, store_offset)].map(decode_instruction);
            let sample = create_sample(code.len(), distance_bytes);
            assert_eq!(is_invariant(&code, &sample[0], 8, &[&sample]), expected);
        }
    }

    #[test]
    fn address_from_an_earlier_iterations_load_is_not_predicted() {
        let body = [sd(ZERO, A0, 0), add(A0, A1, S0), addi(A1, A2, 1), ld(A2, ZERO, 0)];
        let is_store =
            |statement: &Statement| *statement == Statement::Prefetch { base: A0, offset: 0 };
        assert!(!slice_loop(&body, 1 << 20).unwrap_or_default().iter().any(is_store));
    }
}
