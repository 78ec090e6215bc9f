//! Makes a tree fault if one of its results is a NaN, so that it needs no canonicalization.
//!
//! Arithmetic passes a NaN on, and a signaling comparison of one raises the invalid flag, which is a fault if the
//! model has not declared NaNs. So only the last result of each chain needs a check, and one comparison checks two.

use gerdt_vm::float::{FloatOperation, Format};

use super::lowering::{create_nan_check, has_raw_result};
use crate::translator::ir::{BlockMask, ComparisonKind, Expression, Terminator, Tree, Value};
use crate::translator::x86::{Bitwise, Predicate};

/// A check waits for a second value during at most this many instructions, because it occupies a register.
const MAX_PAIRING_DISTANCE: usize = 12;

/// A result that may be a NaN although no fault has occurred.
#[derive(Clone, Copy)]
struct UncheckedResult {
    value: Value,
    format: Format,
    /// The number of the block's values up to its definition or latest use.
    position: usize,
}

pub fn insert_nan_checks(tree: &mut Tree) {
    let subtree_masks = tree.compute_subtree_masks();
    let mut consumer_masks: Vec<BlockMask> = vec![0; tree.expressions.len()];
    for (index, block) in tree.blocks.iter().enumerate() {
        let operands = block.values.iter().flat_map(|&value| list_consumed_values(tree, value));
        operands.for_each(|operand| consumer_masks[operand] |= 1 << index);
    }
    let mut inherited_results = vec![Vec::new(); tree.blocks.len()];
    for index in 0..tree.blocks.len() {
        let mut results = std::mem::take(&mut inherited_results[index]);
        update_results(tree, index, &mut results);
        let block = &tree.blocks[index];
        let children = block.children.iter().copied().filter(|_| block.edges.is_empty());
        let likely_mask = children
            .max_by(|&left, &right| tree.blocks[left].weight.total_cmp(&tree.blocks[right].weight))
            .map_or(0, |child| subtree_masks[child]);
        let deferred_results =
            results.extract_if(.., |result| consumer_masks[result.value] & likely_mask != 0);
        for result in deferred_results {
            for &child in &block.children {
                inherited_results[child].push(UncheckedResult { position: 0, ..result });
            }
        }
        insert_block_checks(tree, index, results);
    }
}

/// Advances `results` from the start of the block at `index` to its end.
fn update_results(tree: &Tree, index: usize, results: &mut Vec<UncheckedResult>) {
    for (position, &value) in (1..).zip(&tree.blocks[index].values) {
        for operand in list_consumed_values(tree, value) {
            results.retain(|result| result.value != operand);
        }
        for operand in tree.expressions[value].list_operands() {
            let used_results = results.iter_mut().filter(|result| result.value == operand);
            used_results.for_each(|result| result.position = position);
        }
        if let Expression::Float { instruction, .. } = tree.expressions[value]
            && has_raw_result(instruction)
        {
            results.push(UncheckedResult { value, format: instruction.format, position });
        }
    }
}

fn insert_block_checks(tree: &mut Tree, index: usize, mut results: Vec<UncheckedResult>) {
    results.sort_by_key(|result| result.position);
    while let Some(last) = results.pop() {
        let is_partner = |result: &UncheckedResult| {
            result.format == last.format && last.position - result.position <= MAX_PAIRING_DISTANCE
        };
        let partner = results.iter().rposition(is_partner).map_or(last, |at| results.remove(at));
        let check = tree.create_value(create_nan_check([partner.value, last.value], last.format));
        tree.blocks[index].values.insert(last.position, check);
    }
    // The branch runs its comparison itself, and a second use would keep constants in registers.
    let block = &mut tree.blocks[index];
    if let Terminator::Branch(comparison) = block.terminator {
        block.values.retain(|&value| {
            !matches!(tree.expressions[value], Expression::RaiseFlags(raised)
                if raised.get_operands() == comparison.get_operands())
        });
    }
}

/// Yields the values of which a NaN makes `value` a NaN or a fault.
fn list_consumed_values(tree: &Tree, value: Value) -> impl Iterator<Item = Value> {
    use FloatOperation::{Convert, Max, Min, ToInteger};
    let (operands, format) = match tree.expressions[value] {
        Expression::Float { instruction, operands, .. }
            if has_raw_result(instruction)
                || matches!(instruction.operation, Min | Max | ToInteger(_)) =>
        {
            let is_conversion = instruction.operation == Convert;
            (
                operands,
                if is_conversion { instruction.format.get_other() } else { instruction.format },
            )
        }
        Expression::RaiseFlags(comparison)
            if comparison.kind != ComparisonKind::Float(Predicate::Equal)
                || comparison.left != comparison.right =>
        {
            let format = Format::from_byte_count(comparison.width);
            ([Some(comparison.left), Some(comparison.right), None], format)
        }
        _ => ([None; 3], Format::Double),
    };
    operands.into_iter().flatten().map(move |operand| find_magnitude(tree, operand, format))
}

/// Returns the value from which `value` differs at most in its sign.
fn find_magnitude(tree: &Tree, value: Value, format: Format) -> Value {
    let Expression::FloatBitwise { kind, left, right } = tree.expressions[value] else {
        return value;
    };
    let sign_operand =
        if kind == Bitwise::And { !format.get_sign_mask() } else { format.get_sign_mask() };
    match tree.get_constant(right) == Some(sign_operand) {
        true => find_magnitude(tree, left, format),
        false => value,
    }
}
