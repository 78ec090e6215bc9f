//! Profile-guided translation of RV64GC to x86-64.
//!
//! The interpreter runs new code and samples the rest into a [`profile`], and [`tiering`] decides when
//! to translate which part of it. A [`run`] alternates between the interpreter and those translations.
//! The passes run in this order, each in time linear in that code or within a [`budget`]:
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

mod activation;
mod addressing;
mod allocator;
mod atomics;
mod bounded_accesses;
mod budget;
#[cfg(test)]
mod budget_tests;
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
mod profiler;
mod run;
#[allow(unsafe_code)]
mod sandbox;
mod selection;
#[allow(unsafe_code)]
mod signals;
mod signatures;
mod simplifier;
mod sinking;
mod tiering;
#[cfg(test)]
mod tiering_tests;
#[allow(unsafe_code)]
mod translation;
mod usage;
mod wide_arithmetic;
mod x86;

use std::io;
use std::sync::Arc;

use cpu_time::ThreadTime;
use gerdt_vm::layout::PAGE_BYTES;
use gerdt_vm::{AbsentBytes, Cpu, Instruction, Program, Status, Trap, Violation};
use parking_lot::Mutex;

use self::equivalence::Rejection;
use self::float::lowering::{is_rounding_guard, writes_rounding};
use self::ir::RegisterMask;
use self::liveness::CONVERGENCE_STEPS;
use self::partition::MAX_OVERRUN_STEPS;
use self::plan::TranslationPlan;
use self::prefetcher::Prefetcher;
use self::profile::Profile;
use self::run::{MAX_MISS_STEPS, Run};
use self::tiering::{SAMPLE_STEPS, SLICE_STEPS, Tier, Tiering};
use self::translation::Translation;
use crate::instance::RunEnd;
use crate::interpreter::Interpreter;
use crate::listing::Listing;
use crate::memory::GuestMemory;
use crate::{Cancellation, EngineError};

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
                Instruction::Csr(csr)
                    if writes_rounding(csr) && !is_rounding_guard(instruction) =>
                {
                    Instruction::Illegal
                }
                _ => instruction,
            }));
        // This needs the most temporary memory, so it precedes the other tables.
        let dead_masks = equivalence::find_dead_registers(&instructions);
        // Each proof assumes these masks, so a register is dead only if both analyses agree.
        let masks = liveness::compute_exit_masks(&instructions).into_iter().zip(dead_masks);
        let exit_masks = masks.map(|(live_mask, dead_mask)| live_mask | !dead_mask).collect();
        let tiering = Tiering::new(&instructions).into();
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
        self.tiering.lock().profiler.profile.bounded_accesses.has_partial_page |= self
            .code
            .program
            .checks_data_end()
            && cpu.get_file_ends().is_some_and(|ends| !ends.data_end.is_multiple_of(PAGE_BYTES));
        let requested_steps = end_step - cpu.step_count;
        // A fabricated step count can exceed the limit.
        let end_step = end_step.min(cpu.step_limit).max(cpu.step_count);
        let translated_end = end_step.saturating_sub(MARGIN_STEPS);
        sandbox::run_sandboxed(memory, requested_steps, |sandbox| {
            let mut run = Run::new(self, interpreter, sandbox, cpu, translated_end);
            if let fault @ RunEnd::MemoryFault { .. } = run.run_slices(cancellation)? {
                return Ok(fault);
            }
            let exit_step = run.get_exit_step();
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
            let follows_exit =
                exit_step.is_some_and(|step| cpu.step_count - step <= CONVERGENCE_STEPS);
            Ok(match is_unforeseen && follows_exit {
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
            let accesses = &mut self.tiering.lock().profiler.profile.bounded_accesses;
            steps
                .drain(..)
                .for_each(|step| accesses.record_step(&self.code.instructions[step.index], &step));
        }
        self.tiering.lock().record_fault(cpu);
        Ok(result?)
    }

    pub fn bound_all_accesses(&self) {
        let accesses = &mut self.tiering.lock().profiler.profile.bounded_accesses;
        if self.code.program.get_commitment().get_machine_version().has_bounded_pointers() {
            accesses.pointers.insert_all();
        }
        if self.code.program.checks_data_end() {
            accesses.data_loads.insert_all();
        }
    }

    pub fn translate_eagerly(&self, skips_baseline_tier: bool) {
        let tier = if skips_baseline_tier { Tier::Optimized } else { Tier::Baseline };
        self.tiering.lock().eager_tier = Some(tier);
    }

    /// Returns the number of translations that have failed their proof or exceeded a budget.
    pub fn get_rejection_count(&self) -> u64 {
        self.tiering.lock().rejection_count
    }

    fn translate_profile(&self, profile: &Profile, tier: Tier) -> io::Result<()> {
        let start_time = ThreadTime::now();
        let plan = match TranslationPlan::new(&self.code, profile, tier) {
            Ok(plan) => plan,
            Err(reason) => {
                tracing::warn!(program = ?self.code.program, reason, "a translation was abandoned");
                let mut tiering = self.tiering.lock();
                tiering.record_rejection(tier, profile.list_executed_indices());
                tiering.finish_translation(tier, None, 0);
                return Ok(());
            }
        };
        let (translation, result) = match Translation::new(&plan) {
            Ok(outcome) => (
                outcome.inspect_err(|rejections| self.record_rejections(&plan, rejections)).ok(),
                Ok(()),
            ),
            Err(error) => (None, Err(error)),
        };
        let (edge_count, step_count) = (profile.edge_count, profile.step_count);
        tracing::debug!(?tier, edge_count, step_count, cpu_time = ?start_time.elapsed(), "translated code");
        let excess_cost = plan.estimate_cost().saturating_sub(profile.edge_count);
        self.tiering.lock().finish_translation(tier, translation, excess_cost);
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
        self.tiering.lock().record_rejection(plan.tier, indices);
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
