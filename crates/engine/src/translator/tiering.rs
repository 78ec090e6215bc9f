//! Decides when to sample a program, and what to translate with how much effort.
//!
//! A program has at most one optimized translation, of all its hot code, and some *patches*: baseline
//! translations of what ran while the interpreter was busy. Each is made once the time that is lost without
//! it comes near its own cost. The unit of both is one interpreted step. See `journal/engine-patches.md`.

use std::sync::Arc;

use gerdt_vm::{Cpu, Instruction, Status};

use super::activation::TranslationSet;
use super::profile::Profile;
use super::profiler::Profiler;
use super::translation::Translation;

/// Bounds the steps between two checks for cancellation. Each check also empties the host's stack.
pub const SLICE_STEPS: u64 = 1 << 24;
/// Consecutive steps in one sample.
pub const SAMPLE_STEPS: u64 = 1024;
const FIRST_SAMPLE_INTERVAL: u64 = 64 * SAMPLE_STEPS;
const MIN_SAMPLE_INTERVAL: u64 = 256 * SAMPLE_STEPS;
/// Beyond the minimum, the steps since the latest patch are this many sample intervals.
const SAMPLE_DENSITY: u64 = 256;

/// The loss from leaving and entering translated code.
const EXIT_LOSS: u64 = 24;
/// A patch loses one unit against optimized code in this many steps.
const PATCH_STEPS_PER_LOSS: u64 = 96;
/// No patch follows from misses that lose less than one unit in this many steps.
const MIN_STEPS_PER_LOSS: u64 = 16;
const FIRST_REVIEW_LOSS: u64 = 1 << 13;
/// The fixed cost of a translation, in edges.
const BASE_EDGE_COUNT: u64 = 64;
/// The loss per edge that justifies the first translation of each tier.
const PATCH_LOSS_PER_EDGE: u64 = 256;
const OPTIMIZATION_LOSS_PER_EDGE: u64 = 512;
/// Tests reach every tier within 10^5 steps with this divisor of those two.
const EAGER_DIVISOR: u64 = 16;
/// The factor by which the total steps must grow before a better profile justifies another optimization.
const OPTIMIZATION_GROWTH: u64 = 32;
/// Bounds the translations that follow a rejection at once.
const MAX_RETRY_COUNT: u64 = 8;

/// The effort of a translation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// No copies and one allocation pass.
    Baseline,
    Optimized,
}

/// What one thread has run since its last report.
#[derive(Default)]
pub struct Report {
    pub translated_steps: u64,
    /// The part of those that ran in patches.
    pub patch_steps: u64,
    pub interpreted_steps: u64,
    /// The exits that a translation could have avoided.
    pub exit_count: u64,
    /// Where the interpreter began a long run without an entry point.
    pub stalled_index: Option<usize>,
}

/// The loss that justifies the next translation of one tier. It grows with each, so that no program can make
/// translation take most of the time for long.
#[derive(Default)]
struct Threshold {
    loss: u64,
    translation_count: u64,
    /// The consecutive translations of an unchanged profile.
    repetition_count: u32,
    profile_size: (u64, usize),
    /// The edges by which the last translation exceeded the cost of ordinary code.
    excess_cost: u64,
}

/// What the threads that run one program share.
pub struct Tiering {
    pub translations: Arc<TranslationSet>,
    pub profiler: Profiler,
    /// The translations that have failed their proof.
    pub rejection_count: u64,
    /// Set by tests: the least tier of any translation.
    pub eager_tier: Option<Tier>,
    /// Whether a fault on a NaN awaits its diagnosis.
    pub has_nan_fault: bool,
    /// Whether a thread is translating. The others carry on meanwhile.
    is_translating: bool,
    /// That of a rejected or discarded translation, which is replaced without waiting for a loss.
    retry_tier: Option<Tier>,
    patch: Threshold,
    optimization: Threshold,
    /// The value of `patch.loss` at which a thread records the running code.
    review_loss: u64,
    stalled_index: Option<usize>,
    total_steps: u64,
    /// Its values when `patch.loss` was last zero, at the last patch, and at the last optimization.
    loss_start_step: u64,
    patch_step: u64,
    optimization_step: Option<u64>,
    sample_interval: u64,
    steps_until_sample: u64,
}

impl Threshold {
    /// Returns the loss that `edge_count` edges need, if `doubling_count` translations double the first one's.
    fn compute_loss(&self, edge_count: u64, loss_per_edge: u64, doubling_count: u64) -> u64 {
        let loss = (BASE_EDGE_COUNT + edge_count + self.excess_cost) * loss_per_edge;
        (loss + loss * self.translation_count / doubling_count)
            .saturating_mul(1 << self.repetition_count.min(32))
    }

    fn record_translation(&mut self, profile: &Profile) {
        let size =
            (profile.edge_count, profile.root_indices.len() + profile.isolated_indices.len());
        let is_repetition = std::mem::replace(&mut self.profile_size, size) == size;
        self.repetition_count = if is_repetition { self.repetition_count + 1 } else { 0 };
        self.translation_count += 1;
    }
}

impl Tiering {
    pub fn new(code: &[Instruction]) -> Self {
        Self {
            translations: Arc::default(),
            profiler: Profiler::new(code),
            rejection_count: 0,
            eager_tier: None,
            has_nan_fault: false,
            is_translating: false,
            retry_tier: None,
            patch: Threshold::default(),
            optimization: Threshold::default(),
            review_loss: FIRST_REVIEW_LOSS,
            stalled_index: None,
            total_steps: 0,
            loss_start_step: 0,
            patch_step: 0,
            optimization_step: None,
            sample_interval: FIRST_SAMPLE_INTERVAL,
            steps_until_sample: FIRST_SAMPLE_INTERVAL,
        }
    }

    /// Returns a step count of at most `max_steps`, and the weight of the sample that follows it, if any.
    pub fn start_slice(&mut self, max_steps: u64) -> (u64, Option<u64>) {
        let step_count = max_steps.min(SLICE_STEPS).min(self.steps_until_sample);
        self.steps_until_sample -= step_count;
        if self.steps_until_sample > 0 {
            return (step_count, None);
        }
        let weight = self.sample_interval / SAMPLE_STEPS;
        self.restart_sample_interval();
        (step_count, Some(weight))
    }

    fn restart_sample_interval(&mut self) {
        let min_interval =
            if self.eager_tier.is_some() { FIRST_SAMPLE_INTERVAL } else { MIN_SAMPLE_INTERVAL };
        self.sample_interval =
            min_interval.max((self.total_steps - self.patch_step) / SAMPLE_DENSITY);
        self.steps_until_sample = self.sample_interval;
    }

    /// Adds `report`. Returns how many steps the caller should interpret before [`Self::start_patch`], if any.
    /// They show the code around the misses, so that the patch has a whole loop with its callees.
    pub fn record_report(&mut self, report: Report) -> Option<u64> {
        let loss = report.interpreted_steps + EXIT_LOSS * report.exit_count;
        self.total_steps += report.translated_steps + report.interpreted_steps;
        self.patch.loss += loss;
        self.optimization.loss += loss + report.patch_steps / PATCH_STEPS_PER_LOSS;
        self.stalled_index = report.stalled_index.or(self.stalled_index);
        if self.is_translating || self.patch.loss < self.review_loss {
            return None;
        }
        if self.patch.loss < (self.total_steps - self.loss_start_step) / MIN_STEPS_PER_LOSS {
            self.reset_patch_loss();
            return None;
        }
        self.review_loss = 2 * self.patch.loss;
        Some(self.patch.loss / 4)
    }

    fn reset_patch_loss(&mut self) {
        (self.patch.loss, self.review_loss) = (0, FIRST_REVIEW_LOSS);
        (self.loss_start_step, self.stalled_index) = (self.total_steps, None);
        self.profiler.clear_recent_code();
    }

    fn get_loss_divisor(&self) -> u64 {
        if self.eager_tier.is_some() { EAGER_DIVISOR } else { 1 }
    }

    /// Returns a profile if the caller should translate the recent code now.
    pub fn start_patch(&mut self) -> Option<(Profile, Tier)> {
        let indices = self.profiler.get_recent_indices().iter();
        let edge_count =
            indices.filter(|&&index| self.profiler.profile.is_hot(index)).count() as u64;
        let loss =
            self.patch.compute_loss(edge_count, PATCH_LOSS_PER_EDGE / self.get_loss_divisor(), 16);
        self.review_loss = self.review_loss.min(loss);
        (edge_count > 0 && self.patch.loss >= loss && self.eager_tier != Some(Tier::Optimized))
            .then_some(())?;
        self.start_translation(Tier::Baseline)
    }

    /// Returns a profile if the caller should optimize the program now, or replace a translation.
    pub fn start_optimization(&mut self) -> Option<(Profile, Tier)> {
        let loss_per_edge = OPTIMIZATION_LOSS_PER_EDGE / self.get_loss_divisor();
        let loss =
            self.optimization.compute_loss(self.profiler.profile.edge_count, loss_per_edge, 4);
        let is_due = self.optimization.loss >= loss
            || self
                .optimization_step
                .is_some_and(|step| self.total_steps / OPTIMIZATION_GROWTH > step);
        self.start_translation(self.retry_tier.or(is_due.then_some(Tier::Optimized))?)
    }

    fn start_translation(&mut self, tier: Tier) -> Option<(Profile, Tier)> {
        (!std::mem::replace(&mut self.is_translating, true)).then_some(())?;
        self.retry_tier = None;
        // Known code lacks an entry point if the registers contradict its facts, as after a restore.
        if self.patch.repetition_count > 0
            || self.patch.profile_size.0 == self.profiler.profile.edge_count
        {
            self.profiler.profile.root_indices.extend(self.stalled_index);
        }
        let profile = &self.profiler.profile;
        let (threshold, indices) = match tier {
            Tier::Baseline => (&mut self.patch, self.profiler.get_recent_indices()),
            Tier::Optimized => (&mut self.optimization, &profile.hot_indices[..]),
        };
        let (selection, known_edge_count) =
            (profile.select_code(indices), threshold.profile_size.0);
        threshold.record_translation(profile);
        if tier == Tier::Baseline {
            // An optimization would not have avoided the loss on new code.
            let new_share =
                (profile.edge_count - known_edge_count) as f64 / selection.edge_count.max(1) as f64;
            let new_loss = (self.patch.loss as f64 * new_share.min(1.0)) as u64;
            self.optimization.loss = self.optimization.loss.saturating_sub(new_loss);
        }
        Some((selection, tier))
    }

    /// Records that the trees of a translation at `tier` with the instructions at `indices` have failed their proof.
    pub fn record_rejection(&mut self, tier: Tier, indices: impl IntoIterator<Item = usize>) {
        indices.into_iter().for_each(|index| self.profiler.record_rejection(index));
        self.rejection_count += 1;
        self.retry_tier = (self.rejection_count <= MAX_RETRY_COUNT).then_some(tier);
    }

    /// Discards the translations after a fault that `cpu` has since passed, if one lacks a known bounded access or
    /// wrongly assumes numbers.
    pub fn record_fault(&mut self, cpu: &Cpu) {
        let Profile { bounded_accesses, computes_nans, .. } = &mut self.profiler.profile;
        *computes_nans |=
            std::mem::take(&mut self.has_nan_fault) && !matches!(cpu.status, Status::Trapped(_));
        // The oldest translation knows the fewest.
        if let Some(oldest) = self.translations.list_translations().first()
            && (bounded_accesses.record_fault(oldest.bounded_revisions, cpu.step_count)
                || oldest.assumes_numbers && *computes_nans)
        {
            (self.translations, self.retry_tier) = (Arc::default(), Some(Tier::Optimized));
        }
    }

    /// Ends a translation at `tier`, which has cost `excess_cost` edges more than ordinary code.
    pub fn finish_translation(
        &mut self,
        tier: Tier,
        translation: Option<Translation>,
        excess_cost: u64,
    ) {
        if let Some(translation) = translation {
            self.translations = self.translations.add_translation(translation).into();
        }
        self.is_translating = false;
        match tier {
            Tier::Baseline => {
                (self.patch.excess_cost, self.patch_step) = (excess_cost, self.total_steps);
                self.restart_sample_interval();
            }
            Tier::Optimized => {
                (self.optimization.loss, self.optimization.excess_cost) = (0, excess_cost);
                self.optimization_step = Some(self.total_steps);
            }
        }
        if self.retry_tier != Some(Tier::Baseline) {
            self.reset_patch_loss();
        }
    }
}
