//! Ahead-of-time translation of RV64IM to x86-64.
//!
//! The passes run in this order, each in time linear in the program's size: [`blocks`], [`liveness`],
//! [`optimizer`], [`allocation`] over [`loops`], [`if_conversion`], [`metering`], and
//! [`block_emitter`] with [`statement_emitter`].
//!
//! Translated code never produces a state that is hashed. It stops a few thousand steps early, and the
//! interpreter executes the last steps, every exit and every trap.
//!
//! A program is translated again from a sampled [`profile`], at geometrically growing intervals.

mod allocation;
mod block_emitter;
mod blocks;
mod frame;
mod if_conversion;
mod ir;
mod liveness;
mod loops;
mod metering;
mod optimizer;
mod profile;
#[allow(unsafe_code)]
mod sandbox;
mod statement_emitter;
#[allow(unsafe_code)]
mod translation;
mod wide_arithmetic;
mod x86;

use std::sync::Arc;

use gerdt_vm::{Cpu, Program, Status, Trap, execute_step};
use parking_lot::Mutex;

use self::block_emitter::Plan;
use self::liveness::{CONVERGENCE_STEPS, get_live_output};
use self::metering::MAX_OVERRUN_STEPS;
use self::profile::{Observation, Profile, SAMPLE_STEPS};
use self::translation::Translation;
use crate::instance::{RunEnd, SLICE_STEPS};
use crate::interpreter::Interpreter;
use crate::memory::GuestMemory;
use crate::{Cancellation, EngineError};

/// Samples between two translations.
const ROUND_SAMPLE_COUNT: u64 = 1024;
/// The first sampling interval per translated instruction. It makes the first round several times
/// as long as a translation.
const SAMPLE_INTERVAL_PER_INSTRUCTION: u64 = 16;
const MIN_SAMPLE_INTERVAL: u64 = 16 << 10;
/// The factor by which each round is longer than the previous one.
const ROUND_GROWTH: u64 = 16;

/// The translation of one program, shared by all threads that run it.
pub(crate) struct Translator {
    program: Arc<Program>,
    state: Mutex<TranslatorState>,
}

struct TranslatorState {
    translation: Arc<Translation>,
    profile: Profile,
    sample_count: u64,
    sample_interval: u64,
    steps_until_sample: u64,
}

fn plan_translation(program: &Program, profile: &Profile) -> Option<Plan> {
    let mut blocks = blocks::build_blocks(program, profile)?;
    let live_inputs = liveness::compute_live_inputs(&blocks);
    for (index, block) in blocks.iter_mut().enumerate() {
        optimizer::optimize_block(block, get_live_output(block, index, &live_inputs));
    }
    let allocation = allocation::allocate_registers(&blocks);
    let conversions: Vec<_> = (allocation.block_maps.iter().enumerate())
        .map(|(index, map)| if_conversion::find_conversion(&blocks, index, map))
        .collect();
    let metering = metering::plan_metering(&blocks, &conversions);
    let instruction_count = program.get_code().len();
    Some(Plan { instruction_count, blocks, live_inputs, allocation, conversions, metering })
}

impl Translator {
    pub fn is_supported() -> bool {
        is_x86_feature_detected!("bmi2")
    }

    /// Returns `None` if `program` has too many blocks, and so must be interpreted.
    pub fn new(program: &Arc<Program>) -> Result<Option<Self>, EngineError> {
        if !Self::is_supported() {
            return Err(EngineError::UnsupportedHost);
        }
        let profile = Profile::new(program.get_code());
        let Some(plan) = plan_translation(program, &profile) else { return Ok(None) };
        let translated_count: u64 =
            plan.blocks.iter().map(|block| u64::from(block.step_count)).sum();
        let sample_interval =
            MIN_SAMPLE_INTERVAL.max(translated_count * SAMPLE_INTERVAL_PER_INSTRUCTION);
        let translation = Translation::new(&plan)?.into();
        let state = TranslatorState {
            translation,
            profile,
            sample_count: 0,
            sample_interval,
            steps_until_sample: sample_interval,
        };
        Ok(Some(Self { program: program.clone(), state: state.into() }))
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
        let requested_steps = end_step - cpu.step_count;
        // A fabricated step count can exceed the limit.
        let end_step = end_step.min(cpu.step_limit).max(cpu.step_count);
        let translated_end = end_step.saturating_sub(MAX_OVERRUN_STEPS + CONVERGENCE_STEPS);
        sandbox::run_sandboxed(memory, requested_steps, |sandbox| {
            let mut exit_step = cpu.step_count;
            while cpu.status == Status::Running && cpu.step_count < translated_end {
                cancellation.ensure_active()?;
                let (translation, step_count, needs_sample) =
                    self.state.lock().start_slice(translated_end - cpu.step_count);
                if let fault @ RunEnd::MemoryFault { .. } =
                    translation.run_slice(sandbox, cpu, step_count)
                {
                    return Ok(fault);
                }
                exit_step = cpu.step_count;
                if needs_sample {
                    self.take_sample(cpu, sandbox.memory)?;
                }
            }
            interpreter.run_steps(cpu, sandbox.memory, end_step - cpu.step_count);
            // Liveness assumes that memory accesses succeed, so such a trap can expose a dead register.
            let is_memory_fault =
                matches!(cpu.status, Status::Trapped(Trap::LoadFault | Trap::StoreFault));
            Ok(match is_memory_fault && cpu.step_count - exit_step <= CONVERGENCE_STEPS {
                true => RunEnd::MemoryFault { safe_step: cpu.step_count - 1 },
                false => RunEnd::Completed,
            })
        })?
    }

    /// Executes and records [`SAMPLE_STEPS`] steps, and translates again at the end of a round.
    fn take_sample(&self, cpu: &mut Cpu, memory: &mut GuestMemory) -> Result<(), EngineError> {
        let observations = [(); SAMPLE_STEPS].map(|()| {
            let observation = Observation::new(self.program.get_code(), cpu);
            execute_step(cpu, memory);
            observation
        });
        let mut state = self.state.lock();
        state.profile.record_sample(observations.into_iter().flatten());
        state.sample_count += 1;
        if state.sample_count.is_multiple_of(ROUND_SAMPLE_COUNT) {
            state.sample_interval = state.sample_interval.saturating_mul(ROUND_GROWTH);
            let profile = state.profile.clone();
            drop(state);
            if let Some(plan) = plan_translation(&self.program, &profile) {
                let translation = Translation::new(&plan)?;
                self.state.lock().translation = translation.into();
            }
        }
        Ok(())
    }
}

impl TranslatorState {
    /// Returns the code to run, a step count of at most `max_steps`, and whether a sample follows.
    fn start_slice(&mut self, max_steps: u64) -> (Arc<Translation>, u64, bool) {
        let step_count = max_steps.min(SLICE_STEPS).min(self.steps_until_sample);
        let needs_sample = step_count == self.steps_until_sample;
        self.steps_until_sample =
            if needs_sample { self.sample_interval } else { self.steps_until_sample - step_count };
        (self.translation.clone(), step_count, needs_sample)
    }
}
