//! Profile-guided translation of RV64GC to x86-64.
//!
//! The interpreter runs new code and samples the rest into a [`profile`], and [`tiering`] decides when
//! to translate what it has seen. The passes run in this order, each in time linear in that code:
//!
//! 1. [`graph`], with [`inlining`], [`if_conversion`] and [`duplication`], and its [`partition`];
//! 2. [`lowering`] to the [`ir`] through the [`simplifier`], until the [`signatures`] are stable;
//! 3. [`liveness`], [`addressing`], [`sinking`], [`float::load_folding`], [`load_narrowing`],
//!    [`float::nan_checks`], [`metering`] and [`usage`];
//! 4. the [`emitter`], with [`selection`], the [`allocator`] and [`conventions`], and the [`layout`];
//! 5. the proof of [`equivalence`], without which no code runs.
//!
//! Translated code never produces a state that is hashed. It stops a few thousand steps early, and the
//! interpreter executes the last steps, every exit and every trap.

mod addressing;
mod allocator;
mod atomics;
mod bounded_accesses;
mod byte_fusion;
mod constant_division;
mod conventions;
#[cfg(test)]
mod corruption_tests;
mod duplication;
mod edge_emitter;
mod emitter;
mod equivalence;
mod float;
mod frame;
mod graph;
mod hints;
mod if_conversion;
mod inlining;
mod ir;
mod known_bits;
mod layout;
mod liveness;
mod load_narrowing;
mod lowering;
mod metering;
mod partition;
mod plan;
mod prefetcher;
mod profile;
#[allow(unsafe_code)]
mod sandbox;
mod selection;
#[allow(unsafe_code)]
mod signals;
mod signatures;
mod simplifier;
mod sinking;
mod tiering;
#[allow(unsafe_code)]
mod translation;
mod usage;
mod wide_arithmetic;
mod x86;

use std::io;
use std::sync::Arc;

use gerdt_vm::instruction::register::RA;
use gerdt_vm::layout::PAGE_BYTES;
use gerdt_vm::{
    AbsentBytes, Cpu, Instruction, Program, Status, Trap, Violation, continue_dataset_read,
};
use parking_lot::Mutex;

use self::equivalence::Rejection;
use self::float::lowering::writes_rounding;
use self::ir::RegisterMask;
use self::liveness::CONVERGENCE_STEPS;
use self::partition::MAX_OVERRUN_STEPS;
use self::plan::TranslationPlan;
use self::prefetcher::Prefetcher;
use self::profile::Profile;
use self::sandbox::Sandbox;
use self::tiering::{SAMPLE_STEPS, SLICE_STEPS, Tier, Tiering};
use self::translation::{Activation, Translation};
use crate::instance::RunEnd;
use crate::interpreter::{Interpreter, Observation};
use crate::listing::Listing;
use crate::memory::GuestMemory;
use crate::{Cancellation, EngineError};

/// These interpreted steps take about as long as leaving and entering translated code.
const MIN_MISS_STEPS: u64 = 24;
/// The interpreter reports to [`Tiering`] after this many steps. Entry points are closer together.
const MAX_MISS_STEPS: u64 = 4 * MAX_OVERRUN_STEPS;
/// The prefetcher looks for its loops by stopping translated code, which can cause a miss. If every miss
/// began another search, that could repeat in each iteration of a loop.
const MIN_SEARCH_INTERVAL: u64 = 1 << 16;
/// Translated code has a budget that ends this many steps before the run does.
const MARGIN_STEPS: u64 = MAX_OVERRUN_STEPS + CONVERGENCE_STEPS;
const _: () = assert!(SAMPLE_STEPS < CONVERGENCE_STEPS, "a sample must end before the run does");

/// The translation of one program, shared by all threads that run it.
pub(crate) struct Translator {
    code: Code,
    tiering: Mutex<Tiering>,
    prefetcher: Prefetcher,
}

/// What does not depend on the profile.
struct Code {
    program: Arc<Program>,
    listing: Arc<Listing>,
    /// Those of `listing`, with `Illegal` for each one that is never translated.
    instructions: Vec<Instruction>,
    exit_masks: Vec<RegisterMask>,
}

/// One call of [`Translator::run_until`].
struct Run<'a, 'b> {
    translator: &'a Translator,
    interpreter: &'a Interpreter,
    sandbox: &'a mut Sandbox<'b>,
    cpu: &'a mut Cpu,
    activation: Option<Activation>,
    observations: Vec<Observation>,
    /// The step count at which translated code last stopped.
    exit_step: u64,
    /// Until this step count, translated code runs without the prefetcher.
    next_search_step: u64,
}

impl Code {
    /// Returns the registers that must be exact at an exit to the instruction at `index`, or to any.
    fn get_exit_mask(&self, index: Option<usize>) -> RegisterMask {
        *index.and_then(|index| self.exit_masks.get(index)).unwrap_or(&RegisterMask::MAX)
    }
}

impl Translator {
    pub fn is_supported() -> bool {
        is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("fma")
    }

    pub fn new(program: Arc<Program>, listing: Arc<Listing>) -> Result<Self, EngineError> {
        if !Self::is_supported() {
            return Err(EngineError::UnsupportedHost);
        }
        // The interpreter runs each change of the rounding mode.
        let instructions =
            Vec::from_iter(listing.instructions.iter().map(|&instruction| match instruction {
                Instruction::Csr(csr) if writes_rounding(csr) => Instruction::Illegal,
                _ => instruction,
            }));
        let tiering = Tiering::new(Profile::new(instructions.len())).into();
        // Each proof assumes these masks, so a register is dead only if both analyses agree.
        let masks = liveness::compute_exit_masks(&instructions)
            .into_iter()
            .zip(equivalence::find_dead_registers(&instructions));
        let exit_masks = masks.map(|(live_mask, dead_mask)| live_mask | !dead_mask).collect();
        Ok(Self {
            code: Code { program, listing, instructions, exit_masks },
            tiering,
            prefetcher: Prefetcher::default(),
        })
    }

    /// Runs until `cpu.step_count` is `end_step` or the step limit, or the state is terminal.
    pub fn run_until(
        &self,
        interpreter: &Interpreter,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        end_step: u64,
        cancellation: &Cancellation,
    ) -> Result<RunEnd, EngineError> {
        self.tiering.lock().profile.bounded_accesses.has_partial_page |= self
            .code
            .program
            .checks_data_end()
            && cpu.get_file_ends().is_some_and(|ends| !ends.data_end.is_multiple_of(PAGE_BYTES));
        let requested_steps = end_step - cpu.step_count;
        // A fabricated step count can exceed the limit.
        let end_step = end_step.min(cpu.step_limit).max(cpu.step_count);
        let translated_end = end_step.saturating_sub(MARGIN_STEPS);
        sandbox::run_sandboxed(memory, requested_steps, |sandbox| {
            let (exit_step, observations) = (cpu.step_count, Vec::new());
            let mut run = Run {
                translator: self,
                interpreter,
                sandbox,
                cpu,
                activation: None,
                observations,
                exit_step,
                next_search_step: 0,
            };
            while run.cpu.status == Status::Running && run.cpu.step_count < translated_end {
                if let fault @ RunEnd::MemoryFault { .. } =
                    run.run_slice(translated_end, cancellation)?
                {
                    return Ok(fault);
                }
            }
            let exit_step = run.exit_step;
            interpreter.run_steps(cpu, sandbox.memory, end_step - cpu.step_count)?;
            // Liveness assumes that memory accesses and arithmetic succeed, so such a trap can expose
            // a dead register.
            let is_unforeseen = match cpu.status {
                Status::Trapped(
                    Trap::LoadFault
                    | Trap::StoreFault
                    | Trap::StackOverflow
                    | Trap::IllegalInstruction,
                ) => true,
                Status::Trapped(trap) => {
                    use Violation::{DivisionByZero, DivisionOverflow, EndOfMapping, Nan};
                    AbsentBytes::from_trap(trap).is_some()
                        || matches!(
                            Violation::from_trap(trap),
                            Some(DivisionByZero | DivisionOverflow | EndOfMapping | Nan)
                        )
                }
                _ => false,
            };
            Ok(match is_unforeseen && cpu.step_count - exit_step <= CONVERGENCE_STEPS {
                true => RunEnd::MemoryFault { safe_step: cpu.step_count - 1 },
                false => RunEnd::Completed,
            })
        })?
    }

    /// Interprets from the `safe_step` of a fault to its cause, but not beyond `end_step`. The cause is
    /// a trap, or else an access that later translations then check against its bound.
    pub fn diagnose_fault(
        &self,
        interpreter: &Interpreter,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        end_step: u64,
        cancellation: &Cancellation,
    ) -> Result<(), EngineError> {
        let end_step = (cpu.step_count.saturating_add(SLICE_STEPS + MARGIN_STEPS))
            .min(end_step)
            .min(cpu.step_limit.saturating_sub(1));
        let (mut steps, mut result) = (Vec::new(), Ok(()));
        while result.is_ok() && cpu.status == Status::Running && cpu.step_count < end_step {
            cancellation.ensure_active()?;
            let step_count = MAX_MISS_STEPS.min(end_step - cpu.step_count);
            result = interpreter.observe_steps(cpu, memory, step_count, &mut steps, |_, _| false);
            let accesses = &mut self.tiering.lock().profile.bounded_accesses;
            steps
                .iter()
                .for_each(|step| accesses.record_step(&self.code.instructions[step.index], step));
        }
        self.tiering.lock().record_fault(cpu);
        Ok(result?)
    }

    pub fn bound_all_accesses(&self) {
        let accesses = &mut self.tiering.lock().profile.bounded_accesses;
        if self.code.program.get_commitment().get_machine_version().has_bounded_pointers() {
            accesses.pointers.insert_all();
        }
        if self.code.program.checks_data_end() {
            accesses.data_loads.insert_all();
        }
    }

    pub fn skip_baseline_tier(&self) {
        self.tiering.lock().tier = Tier::Optimized;
    }

    /// Returns the number of translations that have failed their proof.
    pub fn get_rejection_count(&self) -> u64 {
        self.tiering.lock().rejection_count
    }

    fn translate_profile(&self, profile: &Profile, tier: Tier) -> io::Result<()> {
        let plan = TranslationPlan::new(&self.code, profile, tier);
        let (translation, result) = match Translation::new(&plan) {
            Ok(outcome) => (
                outcome.inspect_err(|rejections| self.record_rejections(&plan, rejections)).ok(),
                Ok(()),
            ),
            Err(error) => (None, Err(error)),
        };
        self.tiering.lock().finish_translation(translation, plan.estimate_cost());
        result
    }

    /// Makes the next translation avoid the trees in `rejections`.
    fn record_rejections(&self, plan: &TranslationPlan, rejections: &[Rejection]) {
        let indices = plan.list_instruction_indices(
            rejections.iter().filter_map(|rejection| rejection.tree_index),
        );
        tracing::warn!(
            program = ?self.code.program,
            pc = indices.iter().min().map(|&index| format!("{:#x}", self.code.listing.get_pc(index))),
            instruction_count = indices.len(),
            reason = rejections[0].reason,
            "translated code failed its equivalence proof and was discarded"
        );
        self.tiering.lock().record_rejection(indices);
    }

    fn record_steps(&self, steps: &[Observation], weight: u64) {
        self.tiering.lock().profile.record_steps(&self.code.instructions, steps, weight);
    }

    /// Prepares the interpretation of `step_count` steps, of which it runs the first few.
    pub fn prefetch_steps(
        &self,
        interpreter: &Interpreter,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        step_count: u64,
    ) -> Result<(), EngineError> {
        Ok(self.prefetcher.prefetch_steps(interpreter, cpu, memory, step_count)?)
    }
}

impl Run<'_, '_> {
    /// Runs some steps towards `last_step`, and ends less than [`MARGIN_STEPS`] after it.
    fn run_slice(
        &mut self,
        last_step: u64,
        cancellation: &Cancellation,
    ) -> Result<RunEnd, EngineError> {
        let (step_count, sample_weight) =
            self.translator.tiering.lock().start_slice(last_step - self.cpu.step_count);
        let mut end_step = self.cpu.step_count + step_count;
        while self.cpu.status == Status::Running && self.cpu.step_count < end_step {
            cancellation.ensure_active()?;
            // A read of the dataset is no part of the slice, or its steps would fill the profile.
            let max_steps = last_step - self.cpu.step_count;
            if let read_steps @ 1.. =
                continue_dataset_read(self.cpu, self.sandbox.memory, max_steps)?
            {
                end_step = end_step.saturating_add(read_steps).min(last_step);
                continue;
            }
            self.update_activation()?;
            if let Some(activation) = &mut self.activation {
                let budget = end_step - self.cpu.step_count;
                let start_step = self.cpu.step_count;
                let end = match start_step >= self.next_search_step {
                    true => self.translator.prefetcher.run_translated(
                        activation,
                        self.sandbox,
                        self.cpu,
                        budget,
                    ),
                    false => activation.run_steps(self.sandbox, self.cpu, budget),
                };
                if let RunEnd::MemoryFault { .. } = end {
                    self.translator.tiering.lock().has_nan_fault |= activation.has_nan_fault();
                    return Ok(end);
                }
                if (start_step + 1..end_step).contains(&self.cpu.step_count)
                    && start_step >= self.next_search_step
                {
                    self.next_search_step = start_step + MIN_SEARCH_INTERVAL;
                }
                self.exit_step = self.cpu.step_count;
                // The proof does not cover the source's index.
                let code = &self.translator.code;
                if let Some(index) = activation.get_exit_source()
                    && let Some(next_index) = code.listing.find_index(self.cpu.pc)
                    && let Some(Instruction::Branch { .. } | Instruction::Jalr { .. }) =
                        code.instructions.get(index)
                {
                    self.translator
                        .record_steps(&[Observation { index, next_index, operands: [0; 2] }], 1);
                }
            }
            if self.cpu.step_count < end_step {
                self.interpret_miss(MAX_MISS_STEPS.min(end_step - self.cpu.step_count))?;
            }
        }
        if let Some(weight) = sample_weight.filter(|_| self.cpu.status == Status::Running) {
            let follows_exit = self.exit_step == self.cpu.step_count;
            self.interpreter.observe_steps(
                self.cpu,
                self.sandbox.memory,
                SAMPLE_STEPS,
                &mut self.observations,
                |_, _| false,
            )?;
            self.translator.record_steps(&self.observations, weight);
            if follows_exit {
                let Translator { code, prefetcher, .. } = self.translator;
                prefetcher.record_sample(&code.listing, &self.observations)?;
            }
        }
        Ok(RunEnd::Completed)
    }

    /// Interprets 1 to `max_steps` steps, up to the next entry point.
    fn interpret_miss(&mut self, max_steps: u64) -> Result<(), EngineError> {
        let translation = self.activation.as_ref().map(|activation| &*activation.translation);
        let (mut call_depth, mut step_count) = (0u32, 0);
        let can_enter = |step: Observation, registers: &[u64]| {
            step_count += 1;
            call_depth = match self.translator.code.instructions[step.index] {
                Instruction::Jal { rd: RA, .. } | Instruction::Jalr { rd: RA, .. } => {
                    call_depth + 1
                }
                graph::RETURN => call_depth.saturating_sub(1),
                _ => call_depth,
            };
            // A caller that has inlined its callee has no code for that callee to return to. Entering
            // at every call would so leave the caller to the interpreter for ever.
            (call_depth == 0 && step_count >= MIN_MISS_STEPS || step_count > MAX_OVERRUN_STEPS)
                && translation.is_some_and(|code| code.can_enter(step.next_index, registers))
        };
        let start_index = self.translator.code.listing.find_index(self.cpu.pc);
        self.interpreter.observe_steps(
            self.cpu,
            self.sandbox.memory,
            max_steps,
            &mut self.observations,
            can_enter,
        )?;
        self.translator.record_steps(&self.observations, 1);
        self.translator
            .tiering
            .lock()
            .record_miss(step_count, start_index.filter(|_| step_count > MAX_OVERRUN_STEPS));
        Ok(())
    }

    /// Translates the program if that is due, and switches to the latest translation.
    fn update_activation(&mut self) -> Result<(), EngineError> {
        let request = self.translator.tiering.lock().start_translation();
        if let Some((profile, tier)) = request {
            self.translator.translate_profile(&profile, tier)?;
        }
        if let Some(latest) = &self.translator.tiering.lock().translation
            && self
                .activation
                .as_ref()
                .is_none_or(|activation| !Arc::ptr_eq(&activation.translation, latest))
        {
            self.activation = Some(Activation::new(latest.clone()));
        }
        Ok(())
    }
}
