//! What the interpreter has seen of a program. It selects the code to translate and never affects a result.

use std::collections::{BTreeMap, BTreeSet};

use gerdt_vm::Instruction;
use gerdt_vm::instruction::Operation;

use super::bounded_accesses::BoundedAccesses;
use super::graph::RETURN;
use crate::interpreter::Observation;

/// Translating an instruction takes as long as interpreting it hundreds of times, so the baseline
/// tier omits rarer edges.
const MIN_HOT_COUNT: u64 = 32;
/// Fewer executions do not show that a divisor is constant.
const MIN_DIVISION_COUNT: f32 = 8.0;
/// After this many steps, the time to translate copied code no longer matters.
const MIN_AMORTIZATION_STEPS: u64 = 1 << 24;

/// The counts are estimates, because a sampled step stands for many. All keys are instruction indices.
#[derive(Clone, Default)]
pub struct Profile {
    /// How often each instruction continued at the next one, and how often elsewhere.
    edge_counts: Vec<[u64; 2]>,
    /// Every instruction that has had a count. Most of a static C library never runs.
    executed_indices: BTreeSet<usize>,
    /// The target counts of each indirect jump.
    pub indirect_targets: BTreeMap<usize, BTreeMap<usize, u64>>,
    /// Where the interpreter has long found no entry point.
    pub root_indices: BTreeSet<usize>,
    pub bounded_accesses: BoundedAccesses,
    /// Whether a translation has faulted on a NaN that does not fail the job.
    pub computes_nans: bool,
    /// `None` if the divisor has varied or an operand was out of range.
    divisors: BTreeMap<usize, Option<i32>>,
    /// The instructions of trees that have failed their proof. Each gets a tree of its own, which prevents fusion.
    pub isolated_indices: BTreeSet<usize>,
    /// Those that have failed again. Their counts stay zero, which leaves them to the interpreter.
    excluded_indices: BTreeSet<usize>,
    /// The number of distinct edges, which is slightly more than that of the executed instructions.
    pub edge_count: u64,
    /// The number of those that have run [`MIN_HOT_COUNT`] times.
    pub hot_edge_count: u64,
    /// The number of entries in `indirect_targets`.
    target_count: usize,
    pub step_count: u64,
}

impl Profile {
    pub fn new(instruction_count: usize) -> Self {
        Self { edge_counts: vec![[0; 2]; instruction_count], ..Self::default() }
    }

    /// Records that the translation of the instruction at `index` has failed its proof.
    pub fn record_rejection(&mut self, index: usize) {
        if !self.isolated_indices.insert(index) {
            self.edge_counts[index] = [0; 2];
            self.excluded_indices.insert(index);
        }
    }

    /// Returns a copy without the edges that are too rare to translate.
    pub fn select_hot_code(&self) -> Self {
        let mut profile = self.clone();
        for &index in &self.executed_indices {
            profile.edge_counts[index] =
                self.edge_counts[index].map(|count| count * u64::from(count >= MIN_HOT_COUNT));
        }
        for targets in profile.indirect_targets.values_mut() {
            targets.retain(|_, count| *count >= MIN_HOT_COUNT);
        }
        profile
    }

    /// Grows whenever the same edges need another translation.
    pub fn count_amendments(&self) -> usize {
        self.root_indices.len()
            + self.isolated_indices.len()
            + self.excluded_indices.len()
            + usize::from(self.computes_nans)
            + self.bounded_accesses.get_revisions().iter().sum::<usize>()
    }

    /// Records consecutive steps, each of which stands for `weight` steps.
    pub fn record_steps(&mut self, code: &[Instruction], steps: &[Observation], weight: u64) {
        self.step_count = self.step_count.saturating_add(weight * steps.len() as u64);
        for step @ &Observation { index, next_index, operands } in steps {
            if self.excluded_indices.contains(&index) || code[index] == Instruction::Illegal {
                continue;
            }
            let count = &mut self.edge_counts[index][usize::from(next_index != index + 1)];
            let previous_count = add_weight(count, weight);
            self.count_edge(previous_count, weight);
            self.executed_indices.extend((previous_count == 0).then_some(index));
            match code[index] {
                RETURN => {}
                Instruction::Jalr { .. } if next_index < code.len() => {
                    self.record_target(index, next_index, weight);
                }
                Instruction::Op { operation, .. } => {
                    self.record_operands(index, operation, operands)
                }
                ref instruction => self.bounded_accesses.record_step(instruction, step),
            }
        }
    }

    fn record_target(&mut self, index: usize, target: usize, weight: u64) {
        // The number of pairs could otherwise be quadratic in the program's size.
        let has_capacity = self.target_count < 2 * self.edge_counts.len();
        let targets = self.indirect_targets.entry(index).or_default();
        if has_capacity || targets.contains_key(&target) {
            let count = targets.entry(target).or_default();
            self.target_count += usize::from(*count == 0);
            let previous_count = add_weight(count, weight);
            self.count_edge(previous_count, weight);
        }
    }

    fn count_edge(&mut self, previous_count: u64, weight: u64) {
        self.edge_count += u64::from(previous_count == 0);
        self.hot_edge_count +=
            u64::from(previous_count < MIN_HOT_COUNT && previous_count + weight >= MIN_HOT_COUNT);
    }

    fn record_operands(&mut self, index: usize, operation: Operation, operands: [u64; 2]) {
        use Operation::*;
        let [dividend, divisor] = match operation {
            Div | Divu | Rem | Remu => operands.map(|value| value as i64),
            Divw | Divuw | Remw | Remuw => operands.map(|value| (value as i32).into()),
            _ => return,
        };
        let divisor = i32::try_from(divisor).ok().filter(|&divisor| divisor >= 2 && dividend >= 0);
        self.divisors.entry(index).or_insert(divisor).take_if(|known| Some(*known) != divisor);
    }

    /// Returns how often the instruction at `index` fell through, and how often it jumped.
    pub fn get_edge_counts(&self, index: usize) -> [f32; 2] {
        self.edge_counts.get(index).map_or([0.0; 2], |counts| counts.map(|count| count as f32))
    }

    /// Returns how often the instruction at `index` completed. Exits and traps do not complete.
    pub fn get_count(&self, index: usize) -> f32 {
        self.get_edge_counts(index).iter().sum()
    }

    /// Yields the instructions that have a count, in ascending order.
    pub fn list_executed_indices(&self) -> impl Iterator<Item = usize> {
        self.executed_indices.iter().copied().filter(|&index| self.get_count(index) > 0.0)
    }

    /// Returns the targets of the indirect jump at `index` with their counts, the most frequent first.
    pub fn list_targets(&self, index: usize) -> Vec<(usize, f32)> {
        let targets = self.indirect_targets.get(&index).into_iter().flatten();
        let mut targets: Vec<_> = targets.map(|(&target, &count)| (target, count as f32)).collect();
        targets.sort_by(|left, right| right.1.total_cmp(&left.1));
        targets
    }

    /// Returns how many instructions are worth copying for an edge of `weight`: one for each time that it runs
    /// in `steps_per_instruction` steps, but fewer while the program has not run long enough to repay them.
    pub fn compute_copy_limit(&self, weight: f32, steps_per_instruction: f32) -> usize {
        (weight * steps_per_instruction / self.step_count.max(MIN_AMORTIZATION_STEPS) as f32)
            as usize
    }

    /// Returns the divisor, at least 2, by which the instruction at `index` has always divided.
    pub fn predict_divisor(&self, index: usize) -> Option<i32> {
        self.divisors.get(&index)?.filter(|_| self.get_count(index) >= MIN_DIVISION_COUNT)
    }
}

/// Adds `weight` to `count`, and returns its previous value.
fn add_weight(count: &mut u64, weight: u64) -> u64 {
    std::mem::replace(count, count.saturating_add(weight))
}
