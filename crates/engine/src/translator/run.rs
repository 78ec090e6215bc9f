//! One thread's alternation between translated code and the interpreter.

use gerdt_vm::{Cpu, Instruction, Status, continue_dataset_read, execute_steps};

use super::Translator;
use super::activation::Activation;
use super::partition::MAX_OVERRUN_STEPS;
use super::sandbox::Sandbox;
use super::tiering::{Report, SAMPLE_STEPS};
use crate::instance::RunEnd;
use crate::interpreter::{Interpreter, Observation};
use crate::{Cancellation, EngineError};

/// The interpreter pauses after this many steps. Entry points are closer together.
pub const MAX_MISS_STEPS: u64 = MAX_OVERRUN_STEPS + 1;
/// A thread takes the program's lock once it has this many observations.
const MIN_REPORT_STEPS: usize = 512;
/// The prefetcher looks for its loops by stopping translated code, which can cause a miss. If every miss
/// began another search, that could repeat in each iteration of a loop.
const MIN_SEARCH_INTERVAL: u64 = 1 << 16;

/// One call of [`Translator::run_until`].
pub struct Run<'a, 'b> {
    translator: &'a Translator,
    interpreter: &'a Interpreter,
    sandbox: &'a mut Sandbox<'b>,
    cpu: &'a mut Cpu,
    /// No slice starts at or after this step count.
    last_step: u64,
    activation: Activation,
    /// The interpreted steps that are not in the profile yet.
    observations: Vec<Observation>,
    report: Report,
    /// Until this step count, translated code runs without the prefetcher.
    next_search_step: u64,
}

impl<'a, 'b> Run<'a, 'b> {
    pub fn new(
        translator: &'a Translator,
        interpreter: &'a Interpreter,
        sandbox: &'a mut Sandbox<'b>,
        cpu: &'a mut Cpu,
        last_step: u64,
    ) -> Self {
        let (activation, observations, report) = Default::default();
        Self {
            translator,
            interpreter,
            sandbox,
            cpu,
            last_step,
            activation,
            observations,
            report,
            next_search_step: 0,
        }
    }

    /// Runs to `last_step`, and ends less than [`super::MARGIN_STEPS`] after it.
    pub fn run_slices(&mut self, cancellation: &Cancellation) -> Result<RunEnd, EngineError> {
        while self.is_before(self.last_step) {
            if let fault @ RunEnd::MemoryFault { .. } = self.run_slice(cancellation)? {
                return Ok(fault);
            }
        }
        Ok(RunEnd::Completed)
    }

    /// Returns the step count at which translated code last stopped, after which dead registers may be wrong.
    pub fn get_exit_step(&self) -> Option<u64> {
        self.activation.exit_step
    }

    fn is_before(&self, step: u64) -> bool {
        self.cpu.status == Status::Running && self.cpu.step_count < step
    }

    fn run_slice(&mut self, cancellation: &Cancellation) -> Result<RunEnd, EngineError> {
        let mut tiering = self.translator.tiering.lock();
        let (step_count, sample_weight) = tiering.start_slice(self.last_step - self.cpu.step_count);
        self.activation.switch_translations(&tiering.translations);
        drop(tiering);
        self.activation.prefer_optimized_code();
        let mut end_step = self.cpu.step_count + step_count;
        while self.is_before(end_step) {
            cancellation.ensure_active()?;
            if self.needs_reference() {
                // A read of the dataset is no part of the slice, or its steps would fill the profile.
                let max_steps = self.last_step - self.cpu.step_count;
                match continue_dataset_read(self.cpu, self.sandbox.memory, max_steps)? {
                    0 => _ = execute_steps(self.cpu, self.sandbox.memory, 1)?,
                    read_steps => {
                        end_step = end_step.saturating_add(read_steps).min(self.last_step)
                    }
                }
                continue;
            }
            if let fault @ RunEnd::MemoryFault { .. } = self.run_translated(end_step) {
                self.translator.tiering.lock().has_nan_fault |= self.activation.has_nan_fault();
                return Ok(fault);
            }
            if self.is_before(end_step) && !self.needs_reference() {
                self.interpret_miss(MAX_MISS_STEPS.min(end_step - self.cpu.step_count))?;
            }
            if self.observations.len() >= MIN_REPORT_STEPS {
                self.send_report()?;
            }
        }
        self.send_report()?;
        if let Some(weight) = sample_weight.filter(|_| self.cpu.status == Status::Running) {
            let follows_exit = self.get_exit_step() == Some(self.cpu.step_count);
            self.observe_steps(SAMPLE_STEPS)?;
            if follows_exit {
                let Translator { code, prefetcher, .. } = self.translator;
                prefetcher.record_sample(&code.listing, &self.observations)?;
            }
            self.record_observations(weight);
        }
        Ok(RunEnd::Completed)
    }

    /// Whether no translation can have the next instruction.
    fn needs_reference(&self) -> bool {
        use Instruction::{Ebreak, Ecall, Illegal, Mret};
        let code = &self.translator.code;
        let index = code.listing.find_index(self.cpu.pc);
        index
            .is_none_or(|index| matches!(code.instructions[index], Ecall | Mret | Ebreak | Illegal))
    }

    fn run_translated(&mut self, end_step: u64) -> RunEnd {
        let (start_step, Translator { code, prefetcher, .. }) =
            (self.cpu.step_count, self.translator);
        let (budget, searches) = (end_step - start_step, start_step >= self.next_search_step);
        let end = match searches {
            true => prefetcher.run_translated(&mut self.activation, self.sandbox, self.cpu, budget),
            false => self.activation.run_steps(self.sandbox, self.cpu, budget),
        };
        if let RunEnd::MemoryFault { .. } = end {
            return end;
        }
        let is_early = (start_step + 1..end_step).contains(&self.cpu.step_count);
        if is_early && searches {
            self.next_search_step = start_step + MIN_SEARCH_INTERVAL;
        }
        if is_early && !self.needs_reference() {
            self.report.exit_count += 1;
            self.activation.prefer_newest_code();
        }
        // The proof does not cover the source's index.
        if let Some(index) = self.activation.get_exit_source()
            && let Some(next_index) = code.listing.find_index(self.cpu.pc)
            && let Some(Instruction::Branch { .. } | Instruction::Jalr { .. }) =
                code.instructions.get(index)
        {
            self.observations.push(Observation { index, next_index, operands: [0; 2] });
        }
        end
    }

    /// Interprets 1 to `max_steps` steps, up to the next entry point.
    fn interpret_miss(&mut self, max_steps: u64) -> Result<(), EngineError> {
        let (translations, first_position) =
            (&*self.activation.translations, self.observations.len());
        let can_enter = |index, registers: &[u64]| translations.can_enter(index, registers);
        self.interpreter.observe_steps(
            self.cpu,
            self.sandbox.memory,
            max_steps,
            &mut self.observations,
            can_enter,
        )?;
        let step_count = (self.observations.len() - first_position) as u64;
        self.report.interpreted_steps += step_count;
        if step_count == MAX_MISS_STEPS {
            self.report.stalled_index = Some(self.observations[first_position].index);
        }
        Ok(())
    }

    /// Interprets 1 to `max_steps` steps, and passes every entry point.
    fn observe_steps(&mut self, max_steps: u64) -> Result<(), EngineError> {
        let Self { interpreter, cpu, sandbox, observations, .. } = self;
        Ok(interpreter.observe_steps(cpu, sandbox.memory, max_steps, observations, |_, _| false)?)
    }

    fn record_observations(&mut self, weight: u64) {
        let Translator { code, tiering, .. } = self.translator;
        tiering.lock().profiler.record_steps(&code.instructions, &self.observations, weight);
        self.observations.clear();
    }

    /// Updates the profile, translates what is due, and switches to the latest translations.
    fn send_report(&mut self) -> Result<(), EngineError> {
        self.record_observations(1);
        self.activation.report_steps(&mut self.report);
        let mut tiering = self.translator.tiering.lock();
        let review_steps = tiering.record_report(std::mem::take(&mut self.report));
        let mut request = tiering.start_optimization();
        self.activation.switch_translations(&tiering.translations);
        drop(tiering);
        if let (None, Some(step_count)) = (&request, review_steps) {
            let end_step = self.last_step.min(self.cpu.step_count.saturating_add(step_count));
            while self.is_before(end_step) {
                self.observe_steps(SAMPLE_STEPS.min(end_step - self.cpu.step_count))?;
                self.record_observations(1);
            }
            request = self.translator.tiering.lock().start_patch();
        }
        while let Some((profile, tier)) = request {
            self.translator.translate_profile(&profile, tier)?;
            let mut tiering = self.translator.tiering.lock();
            self.activation.switch_translations(&tiering.translations);
            request = tiering.start_optimization();
        }
        Ok(())
    }
}
