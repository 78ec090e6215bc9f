//! Places the instructions that count steps.
//!
//! A host register holds the remaining budget, but it lags by a constant that is known at each point:
//! the pending steps. A tree takes over the constant of its most frequent predecessor, so only the other
//! edges subtract a difference. Budget checks, calls, returns and exits subtract all pending steps.

use super::ir::Tree;
use super::partition::Root;

/// Returns the pending steps on entry to each tree. They are never negative, so the budget register
/// never counts a step before it has run.
pub fn plan_metering(trees: &[Tree], roots: &[Root]) -> Vec<i32> {
    let (mut pending_steps, mut weights) = (vec![0; trees.len()], vec![0.0; trees.len()]);
    for (index, tree) in trees.iter().enumerate() {
        for (target, edge) in tree.list_jumps().filter(|(target, _)| !roots[*target].checks_budget)
        {
            if edge.weight >= weights[target] {
                (pending_steps[target], weights[target]) =
                    (pending_steps[index] + edge.step_count, edge.weight);
            }
        }
    }
    pending_steps
}
