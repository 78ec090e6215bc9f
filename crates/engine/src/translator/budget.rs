//! Bounds the passes that iterate to a fixed point or follow paths. The others visit each value a fixed number of times.
//!
//! The code of a translation that exceeds a budget is treated like code that fails its proof, and ends up interpreted.
//! `journal/translator-budgets.md` has the bound of every loop.

use super::graph::Node;

/// The size that every graph has at least, for the trampoline and the tables.
const BASE_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    /// The unit is a value or an edge of a lowered tree.
    Lowering,
    /// The unit is a visit of an edge.
    Liveness,
    /// The unit is a step of the guest, a created word or a summand.
    Proof,
}

pub struct WorkBudget {
    pass: Pass,
    remaining_work: usize,
}

impl WorkBudget {
    /// Returns a budget that is linear in the size of the graph of `nodes`.
    pub fn new(pass: Pass, nodes: &[Node]) -> Self {
        // Each is over 4 times the most that any test needs, and over 15 times what real models do.
        let work_per_element = match pass {
            Pass::Lowering => 96,
            Pass::Liveness => 4,
            Pass::Proof => 128,
        };
        #[cfg(test)]
        let work_per_element = super::budget_tests::reduce_budget(pass, work_per_element);
        let sizes = nodes.iter().map(|node| node.instruction_indices.len() + node.successors.len());
        Self { pass, remaining_work: work_per_element * (BASE_SIZE + sizes.sum::<usize>()) }
    }

    pub fn charge_work(&mut self, amount: usize) -> Result<(), &'static str> {
        self.remaining_work = self.remaining_work.saturating_sub(amount);
        match self.pass {
            _ if self.remaining_work > 0 => Ok(()),
            Pass::Lowering => Err("the lowering exceeds its work budget"),
            Pass::Liveness => Err("the liveness analysis exceeds its work budget"),
            Pass::Proof => Err("the proofs exceed their budget of terms"),
        }
    }
}
