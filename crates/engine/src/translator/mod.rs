//! Ahead-of-time translation of RV64IM to x86-64.
//!
//! The passes run in this order, each in time linear in the program's size: [`blocks`], [`liveness`],
//! [`optimizer`], [`allocation`] over [`loops`], [`metering`], and [`block_emitter`] with [`statement_emitter`].
//!
//! Translated code never produces a state that is hashed. It stops a few thousand steps early, and the
//! interpreter executes the last steps, every exit and every trap.

mod allocation;
mod block_emitter;
mod blocks;
mod frame;
mod ir;
mod liveness;
mod loops;
mod metering;
mod optimizer;
#[allow(unsafe_code)]
mod sandbox;
mod statement_emitter;
#[allow(unsafe_code)]
mod translation;
mod x86;

use std::sync::Arc;

use gerdt_vm::{Cpu, Program, Status, Trap, execute_step};

use self::block_emitter::Plan;
use self::liveness::{CONVERGENCE_STEPS, get_live_output};
use self::metering::MAX_OVERRUN_STEPS;
use self::translation::Translation;
use crate::instance::{RunEnd, SLICE_STEPS};
use crate::interpreter::Interpreter;
use crate::memory::GuestMemory;
use crate::{Cancellation, EngineError};

pub(crate) struct Translator {
    translation: Translation,
}

fn plan_translation(program: &Program) -> Plan {
    let mut blocks = blocks::build_blocks(program);
    let live_inputs = liveness::compute_live_inputs(&blocks);
    for (index, block) in blocks.iter_mut().enumerate() {
        optimizer::optimize_block(block, get_live_output(block, index, &live_inputs));
    }
    let allocation = allocation::allocate_registers(&blocks);
    for (index, block) in blocks.iter_mut().enumerate() {
        let live_output = get_live_output(block, index, &live_inputs);
        allocation::rename_temporaries(block, &allocation.block_maps[index], live_output);
    }
    let metering = metering::plan_metering(&blocks);
    Plan { instruction_count: program.get_code().len(), blocks, live_inputs, allocation, metering }
}

impl Translator {
    pub fn is_supported() -> bool {
        is_x86_feature_detected!("bmi2")
    }

    pub fn new(program: &Arc<Program>) -> Result<Self, EngineError> {
        if !Self::is_supported() {
            return Err(EngineError::UnsupportedHost);
        }
        Ok(Self { translation: Translation::new(&plan_translation(program))? })
    }

    /// Runs until `cpu.step_count` is `end_step`, which is at most the step limit, or the state is terminal.
    pub fn run_until(
        &self,
        interpreter: &Interpreter,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        end_step: u64,
        cancellation: &Cancellation,
    ) -> Result<RunEnd, EngineError> {
        sandbox::run_sandboxed(memory, |sandbox| {
            let mut exit_step = cpu.step_count;
            while cpu.status == Status::Running
                && let Some(budget) =
                    (end_step - cpu.step_count).checked_sub(MAX_OVERRUN_STEPS + CONVERGENCE_STEPS)
            {
                if let Some(block_index) = self.translation.find_block(cpu.pc) {
                    cancellation.ensure_active()?;
                    let end = self.translation.run_blocks(
                        sandbox,
                        cpu,
                        block_index,
                        budget.min(SLICE_STEPS) as u32,
                    );
                    if matches!(end, RunEnd::MemoryFault { .. }) {
                        return Ok(end);
                    }
                    exit_step = cpu.step_count;
                }
                execute_step(cpu, sandbox.memory);
            }
            interpreter.run_steps(cpu, sandbox.memory, end_step - cpu.step_count);
            // Liveness assumes that memory accesses succeed, so such a trap can expose a dead register.
            let is_memory_fault =
                matches!(cpu.status, Status::Trapped(Trap::LoadFault | Trap::StoreFault));
            Ok(match is_memory_fault && cpu.step_count - exit_step <= CONVERGENCE_STEPS {
                true => RunEnd::MemoryFault { safe_step: exit_step },
                false => RunEnd::Completed,
            })
        })?
    }
}
