//! Records interpreted steps in a profile, with one predictable branch for an ordinary step.

use gerdt_vm::Instruction;
use gerdt_vm::instruction::Operation;

use super::bounded_accesses::may_need_bound;
use super::graph::RETURN;
use super::profile::{MIN_HOT_COUNT, Profile};
use crate::interpreter::Observation;

/// The flags of an instruction. Each sends some of its steps to [`Profiler::record_details`].
const IS_ACCESS: u8 = 1;
const IS_NOT_RECENT: u8 = 2;
/// A division or an indirect jump.
const HAS_DETAILS: u8 = 4;
/// Its counts stay zero, which leaves it to the interpreter.
const IS_EXCLUDED: u8 = 8;

pub struct Profiler {
    pub profile: Profile,
    /// By instruction index.
    flags: Vec<u8>,
    /// The instructions that have run, outside samples, since [`Self::clear_recent_code`].
    recent_indices: Vec<usize>,
    /// The number of entries in the profile's `indirect_targets`.
    target_count: usize,
}

impl Profiler {
    pub fn new(code: &[Instruction]) -> Self {
        let flags = code.iter().map(|instruction| match *instruction {
            Instruction::Load { .. } | Instruction::Store { .. } | Instruction::Atomic { .. } => {
                IS_ACCESS
            }
            RETURN => 0,
            Instruction::Jalr { .. } => HAS_DETAILS,
            Instruction::Op { operation, .. } if operation.is_division() => HAS_DETAILS,
            Instruction::Illegal => IS_EXCLUDED,
            _ => 0,
        });
        let flags = flags.map(|flags| flags | IS_NOT_RECENT).collect();
        Self {
            profile: Profile::new(code.len()),
            flags,
            recent_indices: Vec::new(),
            target_count: 0,
        }
    }

    pub fn get_recent_indices(&self) -> &[usize] {
        &self.recent_indices
    }

    pub fn clear_recent_code(&mut self) {
        self.recent_indices.drain(..).for_each(|index| self.flags[index] |= IS_NOT_RECENT);
    }

    /// Records that the translation of the instruction at `index` has failed its proof.
    pub fn record_rejection(&mut self, index: usize) {
        if !self.profile.isolated_indices.insert(index) {
            self.profile.edge_counts[index] = [0; 2];
            self.flags[index] |= IS_EXCLUDED;
        }
    }

    /// Records `steps`, each of which stands for `weight` steps. Only a sample has a weight above 1.
    pub fn record_steps(&mut self, code: &[Instruction], steps: &[Observation], weight: u64) {
        self.profile.step_count += weight * steps.len() as u64;
        let flag_mask = HAS_DETAILS | IS_EXCLUDED | if weight == 1 { IS_NOT_RECENT } else { 0 };
        for step @ &Observation { index, next_index, operands } in steps {
            let flags = self.flags[index]
                & (flag_mask | (u8::from(may_need_bound(operands[0])) * IS_ACCESS));
            let count = &mut self.profile.edge_counts[index][usize::from(next_index != index + 1)];
            if (flags == 0) & (*count >= MIN_HOT_COUNT) {
                *count += weight;
            } else if flags & IS_EXCLUDED == 0 {
                self.record_details(code, step, flags, weight);
            }
        }
    }

    #[inline(never)]
    fn record_details(&mut self, code: &[Instruction], step: &Observation, flags: u8, weight: u64) {
        let (&Observation { index, next_index, operands }, profile) = (step, &mut self.profile);
        let was_hot = profile.is_hot(index);
        let count = &mut profile.edge_counts[index][usize::from(next_index != index + 1)];
        if add_weight(count, weight) {
            profile.edge_count += 1;
            profile.hot_indices.extend((!was_hot).then_some(index));
        }
        if flags & IS_NOT_RECENT != 0 {
            self.flags[index] &= !IS_NOT_RECENT;
            self.recent_indices.push(index);
        }
        match code[index] {
            _ if flags & (HAS_DETAILS | IS_ACCESS) == 0 => {}
            Instruction::Jalr { .. } if next_index < code.len() => {
                self.record_target(index, next_index, weight)
            }
            Instruction::Op { operation, .. } => self.record_divisor(index, operation, operands),
            ref instruction => profile.bounded_accesses.record_step(instruction, step),
        }
    }

    fn record_target(&mut self, index: usize, target: usize, weight: u64) {
        // The number of pairs could otherwise be quadratic in the program's size.
        let has_capacity = self.target_count < 2 * self.flags.len();
        let targets = self.profile.indirect_targets.entry(index).or_default();
        if has_capacity || targets.contains_key(&target) {
            let count = targets.entry(target).or_default();
            self.target_count += usize::from(*count == 0);
            self.profile.edge_count += u64::from(add_weight(count, weight));
        }
    }

    fn record_divisor(&mut self, index: usize, operation: Operation, operands: [u64; 2]) {
        use Operation::{Div, Divu, Rem, Remu};
        let [dividend, divisor] = match operation {
            Div | Divu | Rem | Remu => operands.map(|value| value as i64),
            _ => operands.map(|value| (value as i32).into()),
        };
        let divisor = i32::try_from(divisor).ok().filter(|&divisor| divisor >= 2 && dividend >= 0);
        let known_divisor = self.profile.divisors.entry(index).or_insert(divisor);
        known_divisor.take_if(|known| Some(*known) != divisor);
    }
}

/// Adds `weight` to an edge's `count`, and returns whether that has made it hot. A process runs fewer than 2^64 steps.
fn add_weight(count: &mut u64, weight: u64) -> bool {
    std::mem::replace(count, *count + weight) < MIN_HOT_COUNT && *count >= MIN_HOT_COUNT
}
