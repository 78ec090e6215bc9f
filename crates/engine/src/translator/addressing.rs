//! Folds additions, shifts and extensions into the addresses of loads and stores.
//!
//! Addresses are taken modulo 2^32, so the width of a folded operation does not matter.

use super::ir::{Expression, Operator, Sum, Tree, Value};

/// Bounds the substitutions in one address.
const MAX_FOLD_COUNT: usize = 6;

/// A value's uses outside addresses.
#[derive(Clone, Copy, Default)]
struct Demand {
    weight: f32,
    /// The weight of the edges that pass the value on.
    edge_weight: f32,
}

pub fn fold_addresses(tree: &mut Tree) {
    let demands = compute_demands(tree);
    for block in &tree.blocks {
        // A value that is computed anyway is folded only if that extends no operand's life.
        let is_profitable = |value: Value| {
            let mut operands = tree.expressions[value].list_operands();
            demands[value].weight <= block.weight / 2.0
                || operands.all(|operand| {
                    tree.get_constant(operand).is_some()
                        || demands[operand].edge_weight > block.weight / 2.0
                })
        };
        let fold_access = |&value: &Value| {
            let mut expression = tree.expressions[value];
            let (Expression::Load { address, .. } | Expression::Store { address, .. }) =
                &mut expression
            else {
                return None;
            };
            (!address.is_wide).then_some(())?;
            let fold_term = |sum: &Sum| {
                let mut terms =
                    [sum.index, sum.base].into_iter().flatten().filter(|&term| is_profitable(term));
                terms.find_map(|term| substitute_term(*sum, term, convert_to_sum(tree, term)?))
            };
            *address =
                std::iter::successors(Some(*address), fold_term).take(MAX_FOLD_COUNT + 1).last()?;
            Some((value, expression))
        };
        for (value, expression) in Vec::from_iter(block.values.iter().filter_map(fold_access)) {
            tree.expressions[value] = expression;
        }
    }
}

fn compute_demands(tree: &Tree) -> Vec<Demand> {
    let mut demands = vec![Demand::default(); tree.expressions.len()];
    for block in tree.blocks.iter().rev() {
        for edge in &block.edges {
            for (_, value) in edge.list_arguments() {
                demands[value].weight += edge.weight;
                demands[value].edge_weight += edge.weight;
            }
        }
        block.terminator.list_operands().for_each(|value| demands[value].weight += block.weight);
        for &value in block.values.iter().rev() {
            let weight = demands[value].weight.min(block.weight);
            match tree.expressions[value] {
                Expression::Load { .. } => {}
                Expression::Store { source, .. } => demands[source].weight += block.weight,
                expression => {
                    expression.list_operands().for_each(|operand| demands[operand].weight += weight)
                }
            }
        }
    }
    demands
}

/// Returns a sum that equals `value` modulo 2^32.
fn convert_to_sum(tree: &Tree, value: Value) -> Option<Sum> {
    match tree.expressions[value] {
        Expression::Constant(constant) => Some(Sum { offset: constant as i32, ..Sum::default() }),
        Expression::Sum { sum, .. } => Some(sum),
        Expression::Extract { source, byte_offset: 0, byte_count: 4, .. } => {
            Some(Sum { base: Some(source), ..Sum::default() })
        }
        Expression::Binary { width, .. } => {
            let (index, shift) = tree.match_shift(value, Operator::Shl, width)?;
            Some(Sum { index: Some(index), shift, ..Sum::default() })
        }
        _ => None,
    }
}

/// Returns `outer` with `value` replaced by `inner`, if that is still one effective address.
fn substitute_term(outer: Sum, value: Value, inner: Sum) -> Option<Sum> {
    let mut result = Sum { offset: outer.offset, ..Sum::default() };
    for (term, shift) in [(outer.base, 0), (outer.index, outer.shift)] {
        let expansion =
            if term == Some(value) { inner } else { Sum { base: term, ..Sum::default() } };
        result.offset = result.offset.wrapping_add(expansion.offset << shift);
        for term in [(expansion.base, shift), (expansion.index, shift + expansion.shift)] {
            match term {
                (None, _) => {}
                (base, 0) if result.base.is_none() => result.base = base,
                (_, 0..=3) if result.index.is_none() => (result.index, result.shift) = term,
                _ => return None,
            }
        }
    }
    Some(result)
}
