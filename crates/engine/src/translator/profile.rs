//! What the interpreter has seen of a program. It selects the code to translate and never affects a result.

use std::collections::{BTreeMap, BTreeSet};

use super::bounded_accesses::BoundedAccesses;

/// Translating an edge takes longer than leaving translated code on it this often, so rarer ones are omitted.
pub const MIN_HOT_COUNT: u64 = 16;
/// Fewer executions do not show that a divisor is constant.
const MIN_DIVISION_COUNT: f32 = 8.0;
/// After this many steps, the time to translate copied code no longer matters.
const MIN_AMORTIZATION_STEPS: u64 = 1 << 24;

/// The counts are estimates, because a sampled step stands for many. All keys are instruction indices.
#[derive(Default)]
pub struct Profile {
    /// How often each instruction continued at the next one, and how often elsewhere.
    pub edge_counts: Vec<[u64; 2]>,
    /// The instructions that have a hot edge. They ascend in a selection.
    pub hot_indices: Vec<usize>,
    /// The target counts of each indirect jump.
    pub indirect_targets: BTreeMap<usize, BTreeMap<usize, u64>>,
    /// Where the interpreter has long found no entry point.
    pub root_indices: BTreeSet<usize>,
    pub bounded_accesses: BoundedAccesses,
    /// Whether a translation has faulted on a NaN that does not fail the job.
    pub computes_nans: bool,
    /// `None` if the divisor has varied or an operand was out of range.
    pub divisors: BTreeMap<usize, Option<i32>>,
    /// The instructions of trees that have failed their proof. Each gets a tree of its own, which prevents fusion.
    pub isolated_indices: BTreeSet<usize>,
    /// The number of hot edges, which is slightly more than that of their instructions.
    pub edge_count: u64,
    pub step_count: u64,
}

impl Profile {
    pub fn new(instruction_count: usize) -> Self {
        Self { edge_counts: vec![[0; 2]; instruction_count], ..Self::default() }
    }

    pub fn is_hot(&self, index: usize) -> bool {
        self.edge_counts[index].iter().any(|&count| count >= MIN_HOT_COUNT)
    }

    /// Returns a profile that has only the hot edges of the instructions at `indices`.
    pub fn select_code(&self, indices: &[usize]) -> Self {
        let mut profile = Self {
            hot_indices: indices.iter().copied().filter(|&index| self.is_hot(index)).collect(),
            bounded_accesses: self.bounded_accesses.clone(),
            isolated_indices: self.isolated_indices.clone(),
            computes_nans: self.computes_nans,
            step_count: self.step_count,
            ..Self::new(self.edge_counts.len())
        };
        profile.hot_indices.sort_unstable();
        for &index in &profile.hot_indices {
            let hot_flags = self.edge_counts[index].map(|count| u64::from(count >= MIN_HOT_COUNT));
            profile.edge_counts[index] =
                [0, 1].map(|side| self.edge_counts[index][side] * hot_flags[side]);
            profile.edge_count += hot_flags[0] + hot_flags[1];
        }
        let is_selected = |index: &usize| profile.edge_counts[*index] != [0; 2];
        for (&index, targets) in
            self.indirect_targets.iter().filter(|(index, _)| is_selected(index))
        {
            let mut targets = targets.clone();
            targets.retain(|target, count| *count >= MIN_HOT_COUNT && is_selected(target));
            profile.edge_count += targets.len() as u64;
            profile.indirect_targets.insert(index, targets);
        }
        profile.root_indices.extend(self.root_indices.iter().copied().filter(is_selected));
        profile.divisors.extend(self.divisors.iter().filter(|(index, _)| is_selected(index)));
        profile
    }

    /// Returns how often the instruction at `index` fell through, and how often it jumped.
    pub fn get_edge_counts(&self, index: usize) -> [f32; 2] {
        self.edge_counts.get(index).map_or([0.0; 2], |counts| counts.map(|count| count as f32))
    }

    /// Returns how often the instruction at `index` completed. Exits and traps do not complete.
    pub fn get_count(&self, index: usize) -> f32 {
        self.get_edge_counts(index).iter().sum()
    }

    /// Yields the instructions of a selection, in ascending order.
    pub fn list_executed_indices(&self) -> impl Iterator<Item = usize> {
        self.hot_indices.iter().copied()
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
