//! Places the instructions that count steps.
//!
//! A host register holds the remaining budget, but it lags by a constant that is known for each block:
//! the pending steps. A block subtracts from it only if a successor already has another constant,
//! which is once per join in the control flow. The sign is checked only where execution could
//! otherwise continue for long: at backward and indirect jumps, and along long forward paths.

use super::blocks::MAX_BLOCK_STEPS;
use super::if_conversion::{Conversion, MAX_ARM_STEPS};
use super::ir::{Block, Terminator};

const MAX_PENDING_STEPS: u32 = 127;
const MAX_UNCHECKED_STEPS: u32 = 1024;
/// Bounds both the steps that run beyond the budget and the error of the budget register inside a block.
pub const MAX_OVERRUN_STEPS: u64 =
    (MAX_PENDING_STEPS + MAX_UNCHECKED_STEPS + MAX_BLOCK_STEPS + MAX_ARM_STEPS) as u64;

#[derive(Clone, Copy, Debug)]
pub struct Metering {
    /// Steps that were executed but not subtracted when the block starts. An indirect jump has none.
    pub pending_input: i32,
    /// The same when the block ends.
    pub pending_output: i32,
    /// Subtracted before the block's first statement.
    pub charge: i32,
    /// Whether a negative budget then exits to the host.
    pub is_checked: bool,
}

/// Plans each block. Its `pending_output` equals its jump target's `pending_input`.
pub fn plan_metering(blocks: &[Block], conversions: &[Option<Conversion>]) -> Vec<Metering> {
    let mut pending_inputs: Vec<Option<i32>> =
        blocks.iter().map(|block| block.is_indirect_target.then_some(0)).collect();
    // A function can also be called through a pointer.
    for block in blocks {
        if let Terminator::Jump { link: 1.., target } = block.terminator {
            pending_inputs[target] = Some(0);
        }
    }
    let mut unchecked_inputs = vec![0; blocks.len()];
    let plan_block = |(index, block): (usize, &Block)| {
        let successors = block.terminator.list_successors(index);
        let is_indirect = matches!(block.terminator, Terminator::IndirectJump { .. });
        let pending_input = *pending_inputs[index].get_or_insert(0);
        let total_steps = pending_input + block.step_count as i32;
        let default_output =
            if is_indirect || total_steps > MAX_PENDING_STEPS as i32 { 0 } else { total_steps };
        let pending_output = successors
            .clone()
            .find_map(|successor| pending_inputs[successor])
            .unwrap_or(default_output);
        let arm_steps =
            conversions[index].map_or(0, |conversion| blocks[conversion.arm].step_count);
        let unchecked_steps = unchecked_inputs[index] + block.step_count + arm_steps;
        let is_checked = is_indirect
            || unchecked_steps > MAX_UNCHECKED_STEPS
            || successors.clone().any(|successor| successor <= index);
        for successor in successors {
            pending_inputs[successor].get_or_insert(pending_output);
            if !is_checked {
                unchecked_inputs[successor] = unchecked_steps.max(unchecked_inputs[successor]);
            }
        }
        Metering { pending_input, pending_output, charge: total_steps - pending_output, is_checked }
    };
    blocks.iter().enumerate().map(plan_block).collect()
}
