//! The loads and stores whose translations check a bound, which takes five or six more instructions.
//!
//! Any other faults where it would need one. That costs a rerun from a snapshot, and never changes a result.

use std::collections::BTreeSet;

use gerdt_vm::layout::{DATA_BASE, MAX_DATA_BYTES};
use gerdt_vm::{BOUNDED_FLAG, Instruction};

use crate::interpreter::Observation;

/// The range of the steps that one fault counts for.
const MIN_FAULT_STEPS: u64 = 1 << 28;
const MAX_FAULT_STEPS: u64 = 1 << 31;
/// Once the faults of a set have cost more, it contains all accesses, so that none can follow.
const MAX_LOST_STEPS: u64 = 1 << 32;

#[derive(Clone, Default)]
pub struct BoundedAccesses {
    /// The instructions that have used a bounded pointer.
    pub pointers: AccessSet,
    /// Those that have read the data file since `has_partial_page` is set.
    pub data_loads: AccessSet,
    /// Whether some job's data file has had an inaccessible last page.
    pub has_partial_page: bool,
}

#[derive(Clone, Default)]
pub struct AccessSet {
    indices: BTreeSet<usize>,
    lost_steps: u64,
}

/// Whether an access relative to `base` is worth recording. It errs only if an offset crosses a region's start.
#[inline(always)]
pub fn may_need_bound(base: u64) -> bool {
    (base & BOUNDED_FLAG != 0) | (base as u32 as u64 / MAX_DATA_BYTES == DATA_BASE / MAX_DATA_BYTES)
}

impl AccessSet {
    pub fn contains(&self, index: usize) -> bool {
        self.lost_steps > MAX_LOST_STEPS || self.indices.contains(&index)
    }

    pub fn insert_all(&mut self) {
        self.lost_steps = MAX_LOST_STEPS + 1;
    }

    fn get_revision(&self) -> usize {
        if self.lost_steps > MAX_LOST_STEPS { u32::MAX as usize } else { self.indices.len() }
    }
}

impl BoundedAccesses {
    /// Each element grows whenever its set does.
    pub fn get_revisions(&self) -> [usize; 2] {
        [&self.pointers, &self.data_loads].map(AccessSet::get_revision)
    }

    /// Records the completed `step` of `instruction`.
    #[inline]
    pub fn record_step(&mut self, instruction: &Instruction, step: &Observation) {
        let offset = match *instruction {
            Instruction::Load { offset, .. } | Instruction::Store { offset, .. } => offset,
            Instruction::Atomic { .. } => 0,
            _ => return,
        };
        let pointer = step.operands[0].wrapping_add_signed(offset.into());
        if pointer & BOUNDED_FLAG != 0 {
            self.pointers.indices.insert(step.index);
        }
        if self.has_partial_page
            && (pointer % BOUNDED_FLAG).wrapping_sub(DATA_BASE) < MAX_DATA_BYTES
        {
            self.data_loads.indices.insert(step.index);
        }
    }

    /// Records that a translation with `revisions` has faulted after `step_count` steps of a job.
    /// Returns whether it lacks a known access.
    pub fn record_fault(&mut self, revisions: [usize; 2], step_count: u64) -> bool {
        for (set, revision) in [&mut self.pointers, &mut self.data_loads].into_iter().zip(revisions)
        {
            if revision < set.get_revision() {
                set.lost_steps += step_count.clamp(MIN_FAULT_STEPS, MAX_FAULT_STEPS);
            }
        }
        revisions != self.get_revisions()
    }
}
