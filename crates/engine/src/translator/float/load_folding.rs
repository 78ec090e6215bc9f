//! Turns loads into the memory operands of floating-point instructions.

use gerdt_vm::float::FloatOperation;

use super::lowering::uses_host_rounding;
use crate::translator::ir::{Expression, Tree};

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
