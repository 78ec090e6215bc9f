//! Decides which calls get their own copy of the callee.
//!
//! A copy only predicts its return address, and the code checks it, so any decision is correct.

use std::collections::{HashMap, HashSet};

use gerdt_vm::Instruction;
use gerdt_vm::instruction::register::RA;

use super::profile::Profile;
use super::tiering::Tier;
use crate::listing::get_target_index;

const MAX_DEPTH: usize = 6;
const MAX_CALLEE_SIZE: usize = 1000;
/// A callee of `n` instructions is inlined if the call runs `n` times in this many steps.
const STEPS_PER_COPIED_INSTRUCTION: f32 = 1e6;
/// The copied instructions may exceed twice the executed ones by this many.
const BASE_SIZE_BUDGET: usize = 4000;
/// Bounds the time spent on measuring callees.
const MAX_CALLEE_COUNT: usize = 4000;

/// The context of all code that is not inlined.
pub const ROOT_CONTEXT: usize = 0;

/// One inlined call.
#[derive(Clone, Copy, Default)]
pub struct Context {
    pub parent: usize,
    pub return_index: usize,
    callee_index: usize,
    /// This copy's share of the callee's executions.
    pub share: f32,
}

pub struct Inliner<'a> {
    code: &'a [Instruction],
    profile: &'a Profile,
    pub contexts: Vec<Context>,
    callee_sizes: HashMap<usize, usize>,
    size_budget: usize,
}

impl<'a> Inliner<'a> {
    pub fn new(code: &'a [Instruction], profile: &'a Profile, tier: Tier) -> Self {
        Self {
            code,
            profile,
            contexts: vec![Context { share: 1.0, ..Context::default() }],
            callee_sizes: HashMap::new(),
            size_budget: match tier {
                Tier::Baseline => 0,
                Tier::Optimized => BASE_SIZE_BUDGET + 2 * profile.edge_count as usize,
            },
        }
    }

    /// Returns a new context, unless the call, which runs `weight` times in `parent`, should stay one.
    pub fn inline_call(
        &mut self,
        parent: usize,
        callee_index: usize,
        return_index: usize,
        weight: f32,
    ) -> Option<usize> {
        let ancestors =
            std::iter::successors(Some(parent), |&index| Some(self.contexts[index].parent));
        let mut ancestors = ancestors.take_while(|&index| index != ROOT_CONTEXT);
        let max_size = self
            .profile
            .compute_copy_limit(weight, STEPS_PER_COPIED_INSTRUCTION)
            .min(self.size_budget);
        if max_size == 0
            || self.callee_sizes.len() == MAX_CALLEE_COUNT
            || ancestors.clone().count() == MAX_DEPTH
            || ancestors.any(|index| self.contexts[index].callee_index == callee_index)
        {
            return None;
        }
        let measure_size = || measure_function(self.code, self.profile, callee_index);
        let size = *self.callee_sizes.entry(callee_index).or_insert_with(measure_size);
        if size > max_size.min(MAX_CALLEE_SIZE) {
            return None;
        }
        self.size_budget -= size;
        let share = weight / self.profile.get_count(callee_index).max(weight);
        self.contexts.push(Context { parent, return_index, callee_index, share });
        Some(self.contexts.len() - 1)
    }
}

/// Counts the executed instructions of a function without its callees, up to just above [`MAX_CALLEE_SIZE`].
fn measure_function(code: &[Instruction], profile: &Profile, start_index: usize) -> usize {
    let (mut pending_indices, mut visited_indices) = (vec![start_index], HashSet::new());
    let mut size = 1;
    while let Some(index) = pending_indices.pop().filter(|_| size <= MAX_CALLEE_SIZE) {
        if profile.get_count(index) == 0.0 || !visited_indices.insert(index) {
            continue;
        }
        let previous_count = pending_indices.len();
        match code[index] {
            Instruction::Jal { rd, offset } if rd != RA => {
                pending_indices.push(get_target_index(index, offset))
            }
            Instruction::Jalr { rd, .. } if rd != RA => {
                let targets = profile.indirect_targets.get(&index).into_iter().flatten();
                pending_indices.extend(targets.map(|(target, _)| target).take(MAX_CALLEE_SIZE));
            }
            Instruction::Branch { offset, .. } => {
                pending_indices.extend([get_target_index(index, offset), index + 1])
            }
            _ => pending_indices.push(index + 1),
        }
        size += pending_indices.len() - previous_count;
    }
    size
}
