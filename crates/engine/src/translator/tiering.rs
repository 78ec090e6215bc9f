//! Decides when to sample a program, when to translate it again, and with how much effort.

use std::sync::Arc;

use gerdt_vm::{Cpu, Status};

use super::profile::Profile;
use super::translation::Translation;

/// Bounds the steps between two checks for cancellation. Each check also empties the host's stack.
pub const SLICE_STEPS: u64 = 1 << 24;
/// Consecutive steps in one sample.
pub const SAMPLE_STEPS: u64 = 1024;
const FIRST_SAMPLE_INTERVAL: u64 = 64 * SAMPLE_STEPS;
const MAX_SAMPLE_INTERVAL: u64 = 1 << 40;
/// The factor by which each round of samples is longer than the previous one.
const ROUND_GROWTH: u64 = 16;
const MIN_ROUND_SAMPLE_COUNT: u64 = 64;
const EDGES_PER_SAMPLE: u64 = 32;
/// Misses this rare follow from samples and slice ends, and need no new entry point.
const MIN_STEPS_PER_MISS_STEP: u64 = 256;
const MIN_MISS_LIMIT: u64 = 1 << 14;
/// The misses per edge that justify a translation. Each translation adds as many again, so that no program
/// can make translation take most of the time for long.
const MISS_STEPS_PER_EDGE: u64 = 32;
/// Translated code runs this many steps in about the time that optimizing one edge takes.
const OPTIMIZATION_STEPS_PER_EDGE: u64 = 1 << 15;

/// The factor by which the total steps must grow before a better profile justifies another optimization.
const OPTIMIZATION_GROWTH: u64 = 32;

/// Bounds the translations that follow a rejection at once.
const MAX_RETRY_COUNT: u64 = 8;

/// The effort of a translation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Only hot edges, no copies and one allocation pass: a new program outdates its translations quickly.
    Baseline,
    Optimized,
}

/// What the threads that run one program share.
pub struct Tiering {
    pub translation: Option<Arc<Translation>>,
    pub profile: Profile,
    /// The translations that have failed their proof.
    pub rejection_count: u64,
    /// That of the next translation.
    pub tier: Tier,
    /// Whether a fault on a NaN awaits its diagnosis.
    pub has_nan_fault: bool,
    /// Whether a thread is translating. The others carry on meanwhile.
    is_translating: bool,
    /// Whether to replace a rejected or discarded translation without waiting for misses.
    should_retry: bool,
    /// The profile's size when the last translation began.
    translated_size: (u64, usize),
    /// The steps of untranslated code since then.
    miss_steps: u64,
    /// The value of `total_steps` when `miss_steps` was last zero.
    miss_start_step: u64,
    total_steps: u64,
    /// Its value when a round last caused a translation.
    optimization_step: u64,
    /// The estimated time of the last translation, in edges.
    translation_cost: u64,
    translation_count: u64,
    /// Whether a round of samples has ended since the last optimized translation began.
    has_new_round: bool,
    sample_count: u64,
    sample_interval: u64,
    steps_until_sample: u64,
}

impl Tiering {
    pub fn new(profile: Profile) -> Self {
        Self {
            translation: None,
            profile,
            rejection_count: 0,
            tier: Tier::Baseline,
            has_nan_fault: false,
            is_translating: false,
            should_retry: false,
            translated_size: (0, 0),
            miss_steps: 0,
            miss_start_step: 0,
            total_steps: 0,
            optimization_step: 0,
            translation_cost: 0,
            translation_count: 0,
            has_new_round: false,
            sample_count: 0,
            sample_interval: FIRST_SAMPLE_INTERVAL,
            steps_until_sample: FIRST_SAMPLE_INTERVAL,
        }
    }

    /// Returns a step count of at most `max_steps`, and the weight of the sample that follows it, if any.
    pub fn start_slice(&mut self, max_steps: u64) -> (u64, Option<u64>) {
        let step_count = max_steps.min(SLICE_STEPS).min(self.steps_until_sample);
        self.steps_until_sample -= step_count;
        self.total_steps += step_count;
        if self.steps_until_sample > 0 {
            return (step_count, None);
        }
        self.steps_until_sample = self.sample_interval;
        self.sample_count += 1;
        if self.sample_count >= self.get_round_sample_count() {
            (self.sample_count, self.has_new_round) = (0, true);
            self.sample_interval = MAX_SAMPLE_INTERVAL.min(self.sample_interval * ROUND_GROWTH);
        }
        (step_count, Some(self.steps_until_sample / SAMPLE_STEPS))
    }

    /// Records `step_count` interpreted steps. `stalled_index` is their start, if they met no entry point for long.
    pub fn record_miss(&mut self, step_count: u64, stalled_index: Option<usize>) {
        self.miss_steps += step_count;
        if self.has_costly_misses() && !self.has_new_code() && !self.is_translating {
            if self.miss_steps < (self.total_steps - self.miss_start_step) / MIN_STEPS_PER_MISS_STEP
            {
                self.reset_misses();
            } else {
                // Known code lacks an entry point if the registers contradict its facts, as after a restore.
                self.profile.root_indices.extend(stalled_index);
            }
        }
    }

    fn get_round_sample_count(&self) -> u64 {
        MIN_ROUND_SAMPLE_COUNT.max(self.profile.edge_count / EDGES_PER_SAMPLE)
    }

    fn reset_misses(&mut self) {
        (self.miss_steps, self.miss_start_step) = (0, self.total_steps);
    }

    fn has_costly_misses(&self) -> bool {
        let cost = self.translation_cost.max(self.get_profile_size().0);
        self.miss_steps > MIN_MISS_LIMIT + MISS_STEPS_PER_EDGE * cost * (self.translation_count + 1)
    }

    fn get_profile_size(&self) -> (u64, usize) {
        let edge_count = match self.tier {
            Tier::Baseline => self.profile.hot_edge_count,
            Tier::Optimized => self.profile.edge_count,
        };
        (edge_count, self.profile.count_amendments())
    }

    fn has_new_code(&self) -> bool {
        self.get_profile_size() != self.translated_size
    }

    /// Returns a profile if the caller should translate it now.
    pub fn start_translation(&mut self) -> Option<(Profile, Tier)> {
        let should_optimize = self.has_new_round
            && self.total_steps > OPTIMIZATION_GROWTH * self.optimization_step
            && self.total_steps > OPTIMIZATION_STEPS_PER_EDGE * self.profile.edge_count;
        if self.is_translating
            || !(should_optimize
                || (self.should_retry || self.has_costly_misses()) && self.has_new_code())
        {
            return None;
        }
        if should_optimize {
            (self.tier, self.has_new_round) = (Tier::Optimized, false);
            self.optimization_step = self.total_steps;
            // One round is enough until the next optimization.
            let interval = (self.total_steps / self.get_round_sample_count())
                .saturating_mul(OPTIMIZATION_GROWTH);
            (self.sample_count, self.sample_interval) = (0, interval.min(MAX_SAMPLE_INTERVAL));
        }
        (self.is_translating, self.translated_size) = (true, self.get_profile_size());
        self.should_retry = false;
        let profile = match self.tier {
            Tier::Baseline => self.profile.select_hot_code(),
            Tier::Optimized => self.profile.clone(),
        };
        Some((profile, self.tier))
    }

    /// Records that the trees with the instructions at `indices` have failed their proof.
    pub fn record_rejection(&mut self, indices: impl IntoIterator<Item = usize>) {
        indices.into_iter().for_each(|index| self.profile.record_rejection(index));
        self.rejection_count += 1;
        self.should_retry = self.rejection_count <= MAX_RETRY_COUNT;
    }

    /// Discards the translation after a fault that `cpu` has since passed, if it lacks a known bounded access or
    /// wrongly assumes numbers.
    pub fn record_fault(&mut self, cpu: &Cpu) {
        let Profile { bounded_accesses, computes_nans, .. } = &mut self.profile;
        *computes_nans |=
            std::mem::take(&mut self.has_nan_fault) && !matches!(cpu.status, Status::Trapped(_));
        let discarded = self.translation.take_if(|code| {
            bounded_accesses.record_fault(code.bounded_revisions, cpu.step_count)
                || code.assumes_numbers && *computes_nans
        });
        self.should_retry |= discarded.is_some();
    }

    /// Ends what [`Self::start_translation`] began. Without a `translation`, the previous one stays.
    pub fn finish_translation(&mut self, translation: Option<Translation>, cost: u64) {
        self.reset_misses();
        self.translation = translation.map(Arc::new).or(self.translation.take());
        (self.is_translating, self.translation_cost) = (false, cost);
        self.translation_count += 1;
    }
}
