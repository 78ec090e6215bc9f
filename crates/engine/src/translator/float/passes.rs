//! Removes floating-point work that the schedule of a tree has made redundant.

use gerdt_vm::float::FloatOperation;

use super::lowering::uses_host_rounding;
use crate::translator::ir::{Comparison, Expression, Terminator, Tree, Value};

/// Replaces each raw operand by its canonical value where that has been computed, so that the two
/// can share a register.
pub fn reuse_canonical_values(tree: &mut Tree) {
    let mut replacements: Vec<Vec<(Value, Value)>> = Vec::new();
    for block in &mut tree.blocks {
        let mut pairs = block.parent.map_or(Vec::new(), |parent| replacements[parent].clone());
        let replace_value = |pairs: &[(Value, Value)], value: &mut Value| {
            *value = pairs.iter().rfind(|(raw, _)| raw == value).map_or(*value, |pair| pair.1);
        };
        for &value in &block.values {
            // Only an expression with an effect belongs to just one block.
            let has_effect = tree.expressions[value].has_effect();
            match &mut tree.expressions[value] {
                Expression::Canonicalize { source, .. } => pairs.push((*source, value)),
                Expression::Float { operands, .. } if has_effect => {
                    operands.iter_mut().flatten().for_each(|operand| replace_value(&pairs, operand))
                }
                Expression::RaiseFlags(comparison) | Expression::Charge { comparison, .. } => {
                    replace_value(&pairs, &mut comparison.left);
                    replace_value(&pairs, &mut comparison.right);
                }
                _ => {}
            }
        }
        if let Terminator::Branch(Comparison { left, right, .. }) = &mut block.terminator {
            [left, right].into_iter().for_each(|operand| replace_value(&pairs, operand));
        }
        let arguments = block.edges.iter_mut().flat_map(|edge| edge.arguments.iter_mut().flatten());
        arguments
            .filter(|value| tree.is_float[**value])
            .for_each(|value| replace_value(&pairs, value));
        replacements.push(pairs);
    }
}

/// Removes each comparison that runs only for its exception flags, if its block repeats it before they are accessed.
pub fn remove_repeated_comparisons(tree: &mut Tree) {
    for block in &mut tree.blocks {
        let mut later_comparisons = match block.terminator {
            Terminator::Branch(comparison) => vec![comparison.get_operands()],
            _ => Vec::new(),
        };
        block.values.reverse();
        block.values.retain(|&value| {
            match tree.expressions[value] {
                Expression::RaiseFlags(comparison) => {
                    return !later_comparisons.contains(&comparison.get_operands());
                }
                Expression::ReadFlags | Expression::WriteFlags(_) => later_comparisons.clear(),
                expression => later_comparisons
                    .extend(expression.find_float_comparison().map(Comparison::get_operands)),
            }
            true
        });
        block.values.reverse();
    }
}

/// Makes a load the memory operand of its only user, if that is in the same block and no store lies between them.
pub fn fold_loads(tree: &mut Tree) {
    let mut use_counts = vec![0u32; tree.expressions.len()];
    for block in &tree.blocks {
        let operands =
            block.values.iter().flat_map(|&value| tree.expressions[value].list_operands());
        operands.chain(block.list_outputs()).for_each(|value| use_counts[value] += 1);
    }
    for block in &mut tree.blocks {
        let (mut loads, mut folded_loads) = (Vec::new(), Vec::new());
        for &value in &block.values {
            match &mut tree.expressions[value] {
                Expression::Load { address, byte_count, .. } if use_counts[value] == 1 => {
                    loads.push((value, *address, *byte_count))
                }
                Expression::Store { .. } => loads.clear(),
                Expression::Float { instruction, operands, memory_operand, .. }
                    if uses_host_rounding(*instruction) =>
                {
                    let indices: &[usize] = match instruction.operation {
                        FloatOperation::Add
                        | FloatOperation::Mul
                        | FloatOperation::MulAdd { .. } => &[1, 0],
                        FloatOperation::Sub | FloatOperation::Div => &[1],
                        _ => &[],
                    };
                    let find_load = |&index: &usize| {
                        let expected = (operands[index]?, instruction.format.get_byte_count());
                        loads
                            .iter()
                            .rfind(|load| (load.0, load.2) == expected)
                            .map(|&(load, address, _)| (index, load, address))
                    };
                    if let Some((index, load, address)) = indices.iter().find_map(find_load) {
                        (operands[index], *memory_operand) = (None, Some(address));
                        folded_loads.push(load);
                    }
                }
                _ => {}
            }
        }
        block.values.retain(|value| !folded_loads.contains(value));
    }
}
