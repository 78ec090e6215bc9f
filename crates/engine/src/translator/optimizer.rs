//! Rewrites one block: folds constants, fuses the instruction sequences for which x86 has one
//! instruction, and removes dead values and sign extensions.

use gerdt_vm::instruction::{Operation, Register};

use super::ir::Operand::Immediate;
use super::ir::{Block, Expression, Operand, Statement, Sum, Terminator, list_registers};
use super::liveness::{LiveSet, compute_statement_outputs};

/// Rewrites `block` without changing its memory accesses, its successor or the values in `live_output`.
pub fn optimize_block(block: &mut Block, live_output: LiveSet) {
    propagate_constants(block);
    eliminate_dead_code(block, live_output);
    for (index, live) in compute_statement_outputs(block, live_output).into_iter().enumerate() {
        let statements = &mut block.statements[..=index];
        while fuse_rotation(statements, live)
            .or_else(|| fuse_definition(statements, live))
            .is_some()
        {}
    }
    eliminate_dead_code(block, live_output);
}

fn eliminate_dead_code(block: &mut Block, live_output: LiveSet) {
    let mut outputs = compute_statement_outputs(block, live_output).into_iter();
    block.statements.retain_mut(|statement| {
        let live = outputs.next().expect("each statement has a live set");
        statement.needs_upper_half = live.contains_upper_half(statement.destination);
        live.contains_register(statement.destination) || statement.expression.accesses_memory()
    });
}

/// The registers with known values.
struct Constants([Option<u64>; 32]);

impl Constants {
    fn get_value(&self, operand: Operand) -> Option<u64> {
        match operand {
            Operand::Register(register) => self.0[register as usize],
            Immediate(value) => Some(value as u64),
        }
    }

    fn fold_operand(&self, operand: &mut Operand) {
        if let Some(Ok(value)) = self.get_value(*operand).map(|value| i32::try_from(value as i64)) {
            *operand = Immediate(value);
        }
    }

    fn fold_address(&self, address: &mut Sum) {
        if let Some(base) = self.0[address.base as usize] {
            (address.base, address.offset) = (0, address.offset.wrapping_add(base as i32));
        }
    }

    fn fold_expression(&self, expression: &mut Expression) {
        match expression {
            Expression::Binary { operation, left, right } => {
                self.fold_operand(left);
                self.fold_operand(right);
                *expression = match (self.get_value(*left), self.get_value(*right)) {
                    (Some(left), Some(right)) => {
                        Expression::Constant(operation.compute_value(left, right))
                    }
                    _ => simplify_binary(*operation, *left, *right),
                };
            }
            Expression::Load { address, .. } => self.fold_address(address),
            Expression::Store { address, value, .. } => {
                self.fold_address(address);
                self.fold_operand(value);
            }
            _ => {}
        }
    }
}

fn propagate_constants(block: &mut Block) {
    let mut constants = Constants([None; 32]);
    for statement in &mut block.statements {
        constants.fold_expression(&mut statement.expression);
        constants.0[statement.destination as usize] = match statement.expression {
            Expression::Constant(value) if statement.destination != 0 => Some(value),
            _ => None,
        };
    }
    if let Terminator::Branch { left, right, .. } = &mut block.terminator {
        constants.fold_operand(left);
        constants.fold_operand(right);
    }
}

fn simplify_binary(operation: Operation, left: Operand, right: Operand) -> Expression {
    use {Operand::Register, Operation::*};
    let create_sum = |base, index, shift: i32, offset| Expression::Sum {
        sum: Sum { base, index, shift: shift as u8, offset },
        is_word: matches!(operation, Addw | Sllw),
    };
    let create_extension =
        |source, byte_count| Expression::Extend { source, byte_count, is_signed: false };
    match (operation, left, right) {
        (Add | Addw | And, Immediate(_), Register(_)) => simplify_binary(operation, right, left),
        (Add | Addw, Register(base), Immediate(offset)) => create_sum(base, 0, 0, offset),
        (Add | Addw, Register(base), Register(index)) => create_sum(base, index, 0, 0),
        (Sll | Sllw, Register(index), Immediate(shift @ 0..=3)) => create_sum(0, index, shift, 0),
        (And, Register(source), Immediate(0xff)) => create_extension(source, 1),
        (And, Register(source), Immediate(0xffff)) => create_extension(source, 2),
        _ => Expression::Binary { operation, left, right },
    }
}

/// Returns the index of the statement that defines `register` for the last of `statements` alone.
/// `live` is the set after the last statement.
fn find_exclusive_definition(
    statements: &[Statement],
    register: Register,
    live: LiveSet,
) -> Option<usize> {
    let (user, earlier) = statements.split_last()?;
    if user.destination != register && live.contains_register(register) {
        return None;
    }
    let index = earlier.iter().rposition(|statement| {
        statement.destination == register || statement.reads_register(register)
    })?;
    (earlier[index].destination == register).then_some(index)
}

/// Deletes the definitions at `indices` and gives the last of `statements` the fused `expression`,
/// unless a remaining statement overwrites one of their sources in between.
fn apply_fusion(
    statements: &mut [Statement],
    indices: &[usize],
    expression: Expression,
) -> Option<()> {
    let (user, earlier) = statements.split_last_mut()?;
    for &index in indices {
        let sources = earlier[index].expression.get_source_mask();
        let mut remaining_indices = (index..earlier.len()).filter(|index| !indices.contains(index));
        if remaining_indices.any(|index| sources >> earlier[index].destination & 1 != 0) {
            return None;
        }
    }
    indices.iter().for_each(|&index| earlier[index] = Statement::EMPTY);
    user.expression = expression;
    Some(())
}

/// Returns the operation, the source and the amount of an `expression` that may be a constant shift.
fn get_shift(expression: Expression) -> Option<(Operation, Register, i32)> {
    match expression {
        Expression::Binary {
            operation,
            left: Operand::Register(source),
            right: Immediate(amount @ 1..64),
        } => Some((operation, source, amount)),
        Expression::Sum {
            sum: Sum { base: 0, index: index @ 1.., shift: shift @ 1.., offset: 0 },
            is_word,
        } => Some((if is_word { Operation::Sllw } else { Operation::Sll }, index, shift.into())),
        _ => None,
    }
}

/// Replaces `x << a | x >> b` in the last of `statements` by a rotation.
fn fuse_rotation(statements: &mut [Statement], live: LiveSet) -> Option<()> {
    use {Operand::Register, Operation::*};
    let registers = match statements.last()?.expression {
        Expression::Binary {
            operation: Or | Xor,
            left: Register(left),
            right: Register(right),
        } => [left, right],
        Expression::Sum {
            sum: Sum { base: base @ 1.., index: index @ 1.., shift: 0, offset: 0 },
            is_word: false,
        } => [base, index],
        _ => return None,
    };
    let [first, second] =
        registers.map(|register| find_exclusive_definition(statements, register, live));
    let indices = [first?, second?];
    let mut shifts = [
        get_shift(statements[indices[0]].expression)?,
        get_shift(statements[indices[1]].expression)?,
    ];
    shifts.sort_by_key(|(operation, ..)| matches!(operation, Srl | Srlw));
    let [(left_operation, source, left_amount), (right_operation, right_source, amount)] = shifts;
    let is_rotation = matches!(
        (left_operation, right_operation, left_amount + amount),
        (Sll, Srl, 64) | (Sllw, Srlw, 32)
    );
    if !is_rotation || source != right_source {
        return None;
    }
    apply_fusion(
        statements,
        &indices,
        Expression::RotateRight { source, amount: amount as u8, is_word: left_operation == Sllw },
    )
}

/// Substitutes the definition of one source into the last of `statements`.
fn fuse_definition(statements: &mut [Statement], live: LiveSet) -> Option<()> {
    let user = *statements.last()?;
    list_registers(user.expression.get_source_mask()).find_map(|register| {
        let index = find_exclusive_definition(statements, register, live)?;
        let definition = statements[index].expression;
        match (get_shift(definition), get_shift(user.expression)) {
            (
                Some((Operation::Sll, source, amount @ (32 | 48 | 56))),
                Some((operation @ (Operation::Srl | Operation::Sra), _, right_amount)),
            ) if right_amount == amount => {
                let (byte_count, is_signed) = (8 - amount as u8 / 8, operation == Operation::Sra);
                apply_fusion(
                    statements,
                    &[index],
                    Expression::Extend { source, byte_count, is_signed },
                )
            }
            // An unsigned 32-bit array index. Both halves can then fuse into an address.
            (Some((Operation::Sll, source, 32)), Some((Operation::Srl, _, amount @ 29..32))) => {
                statements[index].expression =
                    Expression::Extend { source, byte_count: 4, is_signed: false };
                statements.last_mut()?.expression = simplify_binary(
                    Operation::Sll,
                    Operand::Register(register),
                    Immediate(32 - amount),
                );
                Some(())
            }
            _ => apply_fusion(statements, &[index], substitute_sum(user, register, definition)?),
        }
    })
}

/// Returns the expression of `user` with `register` replaced by `definition`, if both are sums.
fn substitute_sum(
    user: Statement,
    register: Register,
    definition: Expression,
) -> Option<Expression> {
    let mut expression = user.expression;
    let (outer, reads_upper_half) = match &mut expression {
        Expression::Sum { sum, is_word } => (sum, user.needs_upper_half && !*is_word),
        Expression::Store { value, .. } if *value == Operand::Register(register) => return None,
        Expression::Load { address, .. } | Expression::Store { address, .. } => (address, false),
        _ => return None,
    };
    let inner = match definition {
        Expression::Sum { sum, is_word } if !(is_word && reads_upper_half) => sum,
        Expression::Extend { source, byte_count: 4, .. } if !reads_upper_half => {
            Sum { base: source, ..Sum::default() }
        }
        _ => return None,
    };
    *outer = compose_sums(*outer, register, inner)?;
    Some(expression)
}

/// Returns `outer` with `register` replaced by `inner`, if that is still one effective address.
fn compose_sums(outer: Sum, register: Register, inner: Sum) -> Option<Sum> {
    let mut result = Sum { offset: outer.offset, ..Sum::default() };
    for (term, shift) in [(outer.base, 0), (outer.index, outer.shift)] {
        let expansion = if term == register { inner } else { Sum { base: term, ..Sum::default() } };
        result.offset = result.offset.checked_add(expansion.offset.checked_mul(1 << shift)?)?;
        for term in [(expansion.base, shift), (expansion.index, shift + expansion.shift)] {
            match term {
                (0, _) => {}
                (base, 0) if result.base == 0 => result.base = base,
                (_, 0..=3) if result.index == 0 => (result.index, result.shift) = term,
                _ => return None,
            }
        }
    }
    Some(result)
}
