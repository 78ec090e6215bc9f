//! The translations of one program, and the choice among them when a thread enters translated code.

use std::sync::Arc;

use gerdt_vm::Cpu;

use super::float::environment::has_trapped;
use super::frame::{EXIT_SOURCE, Frame};
use super::ir::{PC, REGISTER_COUNT};
use super::sandbox::Sandbox;
use super::tiering::{Report, Tier};
use super::translation::{EntryPoint, Translation};
use crate::instance::RunEnd;

/// A further patch replaces the oldest.
const MAX_TRANSLATION_COUNT: usize = 64;
/// Bounds the entry points at one instruction whose facts are checked.
const MAX_CANDIDATE_COUNT: usize = 16;

/// An optimized translation, if any, and then the later patches.
#[derive(Default)]
pub struct TranslationSet {
    translations: Vec<Arc<Translation>>,
    /// In ascending order of `start_index`, and then the newest translation first.
    candidates: Vec<Candidate>,
    /// By instruction index, 1 more than the index of its first candidate, or else 0.
    candidate_numbers: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Candidate {
    start_index: usize,
    translation_index: usize,
    entry_index: usize,
}

/// One thread's use of a [`TranslationSet`].
#[derive(Default)]
pub struct Activation {
    pub translations: Arc<TranslationSet>,
    /// By translation, once it has run.
    frames: Vec<Option<Frame>>,
    /// The translation to enter if it has an entry point. Otherwise the newest is.
    preferred_index: Option<usize>,
    exit_source: Option<usize>,
    pub exit_step: Option<u64>,
    translated_steps: u64,
    patch_steps: u64,
}

impl TranslationSet {
    pub fn list_translations(&self) -> &[Arc<Translation>] {
        &self.translations
    }

    /// Returns this set with a further patch, or the set of one optimized `translation`.
    pub fn add_translation(&self, translation: Translation) -> Self {
        let mut translations = match translation.tier {
            Tier::Baseline => self.translations.clone(),
            Tier::Optimized => Vec::new(),
        };
        if translations.len() == MAX_TRANSLATION_COUNT {
            translations.remove(usize::from(translations[0].tier == Tier::Optimized));
        }
        let mut candidate_numbers = vec![0; translation.listing.instructions.len()];
        translations.push(translation.into());
        let mut candidates = Vec::new();
        for (translation_index, translation) in translations.iter().enumerate().rev() {
            let entry_points = translation.entry_points.iter().enumerate();
            candidates.extend(entry_points.map(|(entry_index, entry)| Candidate {
                start_index: entry.start_index,
                translation_index,
                entry_index,
            }));
        }
        candidates.sort_by_key(|candidate| candidate.start_index);
        for (position, candidate) in candidates.iter().enumerate().rev() {
            candidate_numbers[candidate.start_index] = position as u32 + 1;
        }
        Self { translations, candidates, candidate_numbers }
    }

    /// Whether translated code can start at the instruction at `index` with `registers`.
    #[inline(always)]
    pub fn can_enter(&self, index: usize, registers: &[u64]) -> bool {
        self.candidate_numbers.get(index).is_some_and(|&number| number != 0)
            && self.find_entry_point(index, registers, None).is_some()
    }

    /// Returns a translation's index and its entry point at `index` whose facts hold for `registers`.
    fn find_entry_point(
        &self,
        index: usize,
        registers: &[u64],
        preferred_index: Option<usize>,
    ) -> Option<(usize, &EntryPoint)> {
        let first_position = self.candidate_numbers.get(index)?.checked_sub(1)? as usize;
        let candidates = self.candidates[first_position..].iter().take(MAX_CANDIDATE_COUNT);
        let candidates = candidates.take_while(|candidate| candidate.start_index == index);
        let is_preferred =
            |candidate: &&Candidate| Some(candidate.translation_index) == preferred_index;
        candidates.clone().filter(is_preferred).chain(candidates).find_map(|candidate| {
            let entry =
                &self.translations[candidate.translation_index].entry_points[candidate.entry_index];
            entry.admits_registers(registers).then_some((candidate.translation_index, entry))
        })
    }
}

impl Activation {
    pub fn switch_translations(&mut self, translations: &Arc<TranslationSet>) {
        if !Arc::ptr_eq(&self.translations, translations) {
            self.frames = translations.translations.iter().map(|_| None).collect();
            (self.translations, self.preferred_index) = (translations.clone(), None);
        }
    }

    /// Keeps a patch from running a loop for ever although optimized code has it too.
    pub fn prefer_optimized_code(&mut self) {
        let first = self.translations.translations.first();
        self.preferred_index = first.filter(|first| first.tier == Tier::Optimized).map(|_| 0);
    }

    pub fn prefer_newest_code(&mut self) {
        self.preferred_index = None;
    }

    /// Returns the index of the jump with which the last run ended, if its translation lacks that edge.
    pub fn get_exit_source(&self) -> Option<usize> {
        self.exit_source
    }

    /// Whether the last run, which has faulted, has done so on a NaN.
    pub fn has_nan_fault(&mut self) -> bool {
        let index = self.preferred_index.expect("a run prefers its own translation");
        let listing = &self.translations.translations[index].listing;
        self.frames[index].as_mut().is_some_and(|frame| has_trapped(frame, listing))
    }

    /// Adds the steps since the last call to `report`.
    pub fn report_steps(&mut self, report: &mut Report) {
        report.translated_steps += std::mem::take(&mut self.translated_steps);
        report.patch_steps += std::mem::take(&mut self.patch_steps);
    }

    /// Runs at most `budget + MAX_OVERRUN_STEPS` steps, and none if `cpu` is at no entry point.
    /// Afterwards dead registers may be wrong.
    pub fn run_steps(&mut self, sandbox: &mut Sandbox, cpu: &mut Cpu, budget: u64) -> RunEnd {
        self.exit_source = None;
        let TranslationSet { translations, .. } = &*self.translations;
        let mut registers = [0; REGISTER_COUNT];
        let (integers, floats) = registers.split_at_mut(cpu.registers.len());
        integers.copy_from_slice(&cpu.registers);
        if let Some(extension) = &cpu.extension {
            floats.copy_from_slice(&extension.float_registers);
        }
        registers[PC] = cpu.pc;
        let index = translations.first().and_then(|first| first.listing.find_index(cpu.pc));
        let entry = index.and_then(|index| {
            self.translations.find_entry_point(index, &registers, self.preferred_index)
        });
        let Some((index, entry)) = entry else { return RunEnd::Completed };
        let (translation, start_step) = (&translations[index], cpu.step_count);
        let frame = self.frames[index].get_or_insert_with(|| translation.create_frame());
        let end = translation.run_steps(entry, &registers, frame, sandbox, cpu, budget);
        self.exit_source = (*frame.get_word(EXIT_SOURCE) as i64).try_into().ok();
        (self.preferred_index, self.exit_step) = (Some(index), Some(cpu.step_count));
        self.translated_steps += cpu.step_count - start_step;
        if translation.tier == Tier::Baseline {
            self.patch_steps += cpu.step_count - start_step;
        }
        end
    }
}
