//! Decides when to sample a program and when to translate it again.

use std::sync::Arc;

use super::profile::Profile;
use super::translation::Translation;
use crate::instance::SLICE_STEPS;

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
/// At first, misses may take the time of the last translation divided by this. Each translation adds
/// as much again, so that no program can make translation take most of the time for long.
const MISS_LIMIT_DIVISOR: u64 = 48;

/// What the threads that run one program share.
pub struct Tiering {
    pub translation: Option<Arc<Translation>>,
    pub profile: Profile,
    /// The translations that have failed their proof.
    pub rejection_count: u64,
    /// Whether a thread is translating. The others carry on meanwhile.
    is_translating: bool,
    /// The profile's size when the last translation began.
    translated_size: u64,
    /// The steps of untranslated code since then.
    miss_steps: u64,
    /// All steps since then.
    slice_steps: u64,
    miss_limit: u64,
    translation_count: u64,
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
            is_translating: false,
            translated_size: 0,
            miss_steps: 0,
            slice_steps: 0,
            miss_limit: MIN_MISS_LIMIT,
            translation_count: 0,
            sample_count: 0,
            sample_interval: FIRST_SAMPLE_INTERVAL,
            steps_until_sample: FIRST_SAMPLE_INTERVAL,
        }
    }

    /// Returns a step count of at most `max_steps`, and the weight of the sample that follows it, if any.
    pub fn start_slice(&mut self, max_steps: u64) -> (u64, Option<u64>) {
        let step_count = max_steps.min(SLICE_STEPS).min(self.steps_until_sample);
        self.steps_until_sample -= step_count;
        self.slice_steps += step_count;
        if self.steps_until_sample > 0 {
            return (step_count, None);
        }
        self.steps_until_sample = self.sample_interval;
        self.sample_count += 1;
        (step_count, Some(self.sample_interval / SAMPLE_STEPS))
    }

    /// Records `step_count` interpreted steps. `stalled_index` is their start, if they met no entry point for long.
    pub fn record_miss(&mut self, step_count: u64, stalled_index: Option<usize>) {
        self.miss_steps += step_count;
        if self.has_costly_misses() && !self.has_new_code() && !self.is_translating {
            if self.miss_steps < self.slice_steps / MIN_STEPS_PER_MISS_STEP {
                (self.miss_steps, self.slice_steps) = (0, 0);
            } else {
                // Known code lacks an entry point if the registers contradict its facts, as after a restore.
                self.profile.root_indices.extend(stalled_index);
            }
        }
    }

    fn has_costly_misses(&self) -> bool {
        self.miss_steps > self.miss_limit
    }

    fn has_new_code(&self) -> bool {
        self.profile.get_size() != self.translated_size
    }

    /// Returns the profile if the caller should translate it now.
    pub fn start_translation(&mut self) -> Option<Profile> {
        let is_round_over = self.sample_count
            >= MIN_ROUND_SAMPLE_COUNT.max(self.profile.edge_count / EDGES_PER_SAMPLE);
        if self.is_translating
            || !(is_round_over || self.has_costly_misses() && self.has_new_code())
        {
            return None;
        }
        if is_round_over {
            self.sample_count = 0;
            self.sample_interval = MAX_SAMPLE_INTERVAL.min(self.sample_interval * ROUND_GROWTH);
        }
        (self.is_translating, self.translated_size) = (true, self.profile.get_size());

        Some(self.profile.clone())
    }

    /// Ends what [`Self::start_translation`] began. Without a `translation`, the previous one stays.
    pub fn finish_translation(&mut self, translation: Option<Translation>, cost_steps: u64) {
        (self.is_translating, self.miss_steps, self.slice_steps) = (false, 0, 0);
        self.translation = translation.map(Arc::new).or(self.translation.take());
        self.translation_count += 1;
        self.miss_limit = MIN_MISS_LIMIT + cost_steps * self.translation_count / MISS_LIMIT_DIVISOR;
    }
}
