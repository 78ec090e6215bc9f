//! Removes unused values, and moves those that few paths need into these paths.
//!
//! An exit needs every register, including the intermediate results of fused instructions and the
//! skipped sign extensions. This pass takes their cost off the frequent paths.

use super::ir::{BlockMask, Expression, Terminator, Tree, list_bits};

/// A value stays in its block if at least this share of the block's executions needs it.
const MIN_USE_PROBABILITY: f32 = 0.7;

struct Sinker<'a> {
    tree: &'a Tree,
    /// Each block with its descendants.
    subtree_masks: Vec<BlockMask>,
    /// The share of its parent's executions that reaches each block.
    probabilities: Vec<f32>,
}

/// Afterwards a value can be in several blocks, but only once on each path.
pub fn sink_values(tree: &mut Tree) {
    let sinker = Sinker::new(tree);
    let mut user_masks: Vec<BlockMask> = vec![0; tree.expressions.len()];
    let mut schedules = vec![Vec::new(); tree.blocks.len()];
    // The blocks that write the exception flags after the current value. A comparison must not pass a write.
    let mut write_mask: BlockMask = 0;
    for (index, block) in tree.blocks.iter().enumerate().rev() {
        block.list_outputs().for_each(|value| user_masks[value] |= 1 << index);
        let mut are_flags_final = true;
        for &value in block.values.iter().rev() {
            let expression = tree.expressions[value];
            write_mask |= BlockMask::from(matches!(expression, Expression::WriteFlags(_))) << index;
            let is_pinned = expression.find_float_comparison().is_some()
                && user_masks[value] != 0
                && write_mask & sinker.subtree_masks[index] != 0;
            are_flags_final &= !tree.changes_flags(value);
            let mask = if expression == Expression::ReadFlags {
                sinker.choose_flag_readers(index, user_masks[value], are_flags_final)
            } else if expression.has_effect() || is_pinned {
                1 << index
            } else {
                sinker.choose_blocks(index, user_masks[value]).0
            };
            list_bits(mask).for_each(|index| schedules[index].push(value));
            expression.list_operands().for_each(|operand| user_masks[operand] |= mask);
        }
    }
    for (block, mut values) in tree.blocks.iter_mut().zip(schedules) {
        values.reverse();
        block.values = values;
    }
}

impl<'a> Sinker<'a> {
    fn new(tree: &'a Tree) -> Self {
        let mut probabilities = vec![1.0; tree.blocks.len()];
        for block in &tree.blocks {
            for &child in &block.children {
                probabilities[child] = tree.compute_probability(block)(tree.blocks[child].weight);
            }
        }
        Self { tree, subtree_masks: tree.compute_subtree_masks(), probabilities }
    }

    /// Returns where a read of the exception flags in the block at `index` runs. If `are_flags_final`,
    /// they still have that value at the start of its children.
    fn choose_flag_readers(
        &self,
        index: usize,
        user_mask: BlockMask,
        are_flags_final: bool,
    ) -> BlockMask {
        if user_mask >> index & 1 != 0 || user_mask != 0 && !are_flags_final {
            return 1 << index;
        }
        let children = self.tree.blocks[index].children.iter();
        children
            .filter(|&&child| user_mask & self.subtree_masks[child] != 0)
            .map(|child| 1 << child)
            .sum()
    }

    /// Returns where the subtree at `index` computes a value, and the probability that it uses the value.
    fn choose_blocks(&self, index: usize, user_mask: BlockMask) -> (BlockMask, f32) {
        if user_mask & self.subtree_masks[index] == 0 {
            return (0, 0.0);
        } else if user_mask >> index & 1 != 0 {
            return (1 << index, 1.0);
        }
        let (mut mask, mut probability) = (0, 0.0);
        for &child in &self.tree.blocks[index].children {
            let (child_mask, child_probability) = self.choose_blocks(child, user_mask);
            mask |= child_mask;
            probability += child_probability * self.probabilities[child];
        }
        // A budget check runs on the edges to its block, and its exit bypasses that block.
        let can_hold_values =
            !matches!(self.tree.blocks[index].terminator, Terminator::CheckBudget);
        (
            if can_hold_values && probability >= MIN_USE_PROBABILITY { 1 << index } else { mask },
            probability,
        )
    }
}
