//! Finds the branches to replace by conditional moves.
//!
//! RV64IM has no conditional move, so its compilers express a minimum or an absolute value as a
//! branch around an instruction or two. Such branches are often unpredictable.

use gerdt_vm::instruction::Operation;

use super::allocation::RegisterMap;
use super::ir::{Block, Expression, Terminator, list_registers};

pub const MAX_ARM_STEPS: u32 = 3;
/// A branch stays if the profile shows one of its directions less than once in this many times.
const MIN_PREDICTABLE_RATIO: u32 = 12;

/// A branch with one successor, the arm, that only computes values and continues at the other, the join.
#[derive(Clone, Copy)]
pub struct Conversion {
    pub arm: usize,
    pub join: usize,
}

/// Returns the conversion of the branch that ends the block at `index`, which has `map`.
pub fn find_conversion(blocks: &[Block], index: usize, map: &RegisterMap) -> Option<Conversion> {
    let block = &blocks[index];
    let Terminator::Branch { target, .. } = block.terminator else { return None };
    // A comparison of two unmapped registers needs `rax`, which holds the arm's first value.
    if list_registers(block.terminator.get_source_mask())
        .filter(|register| !map.contains(register))
        .count()
        > 1
    {
        return None;
    }
    let candidates =
        [Conversion { arm: index + 1, join: target }, Conversion { arm: target, join: index + 1 }];
    candidates.into_iter().find(|&Conversion { arm, join }| {
        let arm_count = blocks[arm].execution_count;
        let minority_count = arm_count.min(block.execution_count.saturating_sub(arm_count));
        is_convertible(&blocks[arm], map)
            && blocks[arm].terminator.list_successors(arm).eq([join])
            && minority_count * MIN_PREDICTABLE_RATIO >= block.execution_count
    })
}

/// The first value is computed before the comparison. The others must leave the flags unchanged.
fn is_convertible(arm: &Block, map: &RegisterMap) -> bool {
    use Operation::*;
    let is_cheap = |(position, expression)| match expression {
        Expression::Load { .. } | Expression::Store { .. } => false,
        Expression::Binary {
            operation: Div | Divu | Rem | Remu | Divw | Divuw | Remw | Remuw,
            ..
        } => false,
        Expression::Binary { .. } => position == 0,
        Expression::Sum { sum, .. } => {
            position == 0
                || [sum.base, sum.index].iter().any(|term| *term == 0 || map.contains(term))
        }
        Expression::Constant(_) | Expression::Extend { .. } | Expression::RotateRight { .. } => {
            true
        }
    };
    arm.step_count <= MAX_ARM_STEPS
        && arm.terminator.get_link() == 0
        && arm.statements.iter().map(|statement| statement.expression).enumerate().all(is_cheap)
}
