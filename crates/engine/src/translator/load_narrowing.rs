//! Drops the sign extension of loaded words whose upper half nothing reads. A plain `mov` is faster than `movsxd`.

use super::ir::{Comparison, Expression, Target, Terminator, Tree};
use super::signatures::Signature;

/// Runs after the last pass that uses known bits.
pub fn narrow_loads(tree: &mut Tree, signatures: &[Signature]) {
    let needs_upper_half = find_wide_operands(tree, signatures);
    for (expression, needs_upper_half) in tree.expressions.iter_mut().zip(needs_upper_half) {
        if let Expression::Load { byte_count: 4, is_signed, .. } = expression {
            *is_signed &= needs_upper_half;
        }
    }
}

/// Returns, by value, whether anything may read its upper half.
fn find_wide_operands(tree: &Tree, signatures: &[Signature]) -> Vec<bool> {
    let mut is_wide = vec![false; tree.expressions.len()];
    for block in &tree.blocks {
        for &value in &block.values {
            match tree.expressions[value] {
                Expression::Sum { width: 4, .. }
                | Expression::Binary { width: 4, .. }
                | Expression::Flag(Comparison { width: 4, .. })
                | Expression::Extract { byte_offset: 0, byte_count: ..=4, .. }
                | Expression::Load { .. } => {}
                Expression::Store { byte_count, source, .. } => is_wide[source] |= byte_count == 8,
                expression => {
                    expression.list_operands().for_each(|operand| is_wide[operand] = true)
                }
            }
        }
        if !matches!(block.terminator, Terminator::Branch(Comparison { width: 4, .. })) {
            block.terminator.list_operands().for_each(|operand| is_wide[operand] = true);
        }
    }
    for edge in tree.list_edges() {
        let unextended_mask = match edge.target {
            Target::Tree(index) => signatures[index].unextended_mask,
            _ => 0,
        };
        for (register, value) in edge.list_arguments() {
            is_wide[value] |= unextended_mask >> register & 1 == 0;
        }
    }
    is_wide
}
