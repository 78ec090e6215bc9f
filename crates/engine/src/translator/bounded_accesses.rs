//! The loads and stores whose translations resolve bounded pointers, which takes five more instructions.
//!
//! Any other faults on such a pointer. That costs a rerun from a snapshot, and never changes a result.

use std::collections::BTreeSet;

use gerdt_vm::{BOUNDED_FLAG, Instruction};

use crate::interpreter::Observation;

/// The range of the steps that one fault counts for.
const MIN_FAULT_STEPS: u64 = 1 << 28;
const MAX_FAULT_STEPS: u64 = 1 << 31;
/// Once a program's faults have cost more, all its accesses are bounded ones, so that none can follow.
const MAX_LOST_STEPS: u64 = 1 << 32;

#[derive(Clone, Default)]
pub struct BoundedAccesses {
    /// The instructions that have used a bounded pointer.
    indices: BTreeSet<usize>,
    lost_steps: u64,
}

impl BoundedAccesses {
    pub fn contains(&self, index: usize) -> bool {
        self.lost_steps > MAX_LOST_STEPS || self.indices.contains(&index)
    }

    /// Grows whenever the set does.
    pub fn get_revision(&self) -> usize {
        if self.lost_steps > MAX_LOST_STEPS { u32::MAX as usize } else { self.indices.len() }
    }

    /// Records the completed `step` of `instruction`.
    #[inline]
    pub fn record_step(&mut self, instruction: &Instruction, step: &Observation) {
        let offset = match *instruction {
            Instruction::Load { offset, .. } | Instruction::Store { offset, .. } => offset,
            Instruction::Atomic { .. } => 0,
            _ => return,
        };
        if step.operands[0].wrapping_add_signed(offset.into()) & BOUNDED_FLAG != 0 {
            self.indices.insert(step.index);
        }
    }

    /// Records that a translation has faulted on a bounded pointer after `step_count` steps of a job.
    pub fn record_fault(&mut self, step_count: u64) {
        self.lost_steps += step_count.clamp(MIN_FAULT_STEPS, MAX_FAULT_STEPS);
    }
}
