//! Prefetches for loops whose addresses are scattered but do not depend on memory, such as table
//! accesses indexed by a random generator or by a hash of a counter.
//!
//! The processor overlaps only the few cache misses that fit its instruction window. So a [`routine`]
//! first runs the [`address_slice`] of the next iterations on a copy of the registers, and translated
//! code then finds their lines in the cache. A wrong prediction only costs time. So does a right one
//! if the lines were cached anyway, so each loop is timed both ways at intervals.

mod address_slice;
#[allow(unsafe_code)]
mod routine;

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use cpu_time::ThreadTime;
use gerdt_vm::Cpu;
use gerdt_vm::StepError;
use parking_lot::Mutex;

use self::address_slice::AddressSlice;
use self::routine::Routine;
use super::activation::Activation;
use super::sandbox::Sandbox;
use crate::instance::RunEnd;
use crate::interpreter::{Interpreter, Observation};
use crate::listing::Listing;
use crate::memory::GuestMemory;

const MAX_LOOP_COUNT: usize = 64;
/// A run that is inside a loop usually meets the start of an iteration within this many steps.
const SEARCH_STEPS: u64 = 64;
/// The lines that one call of a routine prefetches. They fit the L2 cache and the TLB.
const BURST_ACCESS_COUNT: u64 = 1024;
/// The length of each half of a trial.
const TRIAL_STEPS: u64 = 1 << 16;
const STEPS_BETWEEN_TRIALS: u64 = 1 << 24;
/// After a series of equal trials, this many opposite ones reverse the choice.
const MAX_SCORE: i32 = 3;

/// The loops of one program that can be prefetched, by the pc at which an iteration starts.
#[derive(Default)]
pub struct Prefetcher {
    loops: Mutex<BTreeMap<u64, Arc<PrefetchedLoop>>>,
    /// The samples that have started at each such pc.
    sample_counts: Mutex<BTreeMap<u64, u64>>,
}

struct PrefetchedLoop {
    start_pc: u64,
    routine: Routine,
    iteration_steps: u64,
    burst_iteration_count: u64,
    trials: Mutex<Trials>,
}

#[derive(Default)]
struct Trials {
    /// Positive if prefetching has won the latest trials.
    score: i32,
    steps_until_trial: u64,
}

impl Prefetcher {
    /// Adds the loop, if it is suitable, at whose start translated code stopped before `sample`.
    pub fn record_sample(&self, listing: &Listing, sample: &[Observation]) -> io::Result<()> {
        let Some(start_pc) = sample.first().map(|step| listing.get_pc(step.index)) else {
            return Ok(());
        };
        // An analysis takes several times as long as its sample, and most loops are unsuitable.
        let sample_count =
            *self.sample_counts.lock().entry(start_pc).and_modify(|count| *count += 1).or_insert(1);
        let mut loops = self.loops.lock();
        if sample_count.is_power_of_two()
            && loops.len() < MAX_LOOP_COUNT
            && !loops.contains_key(&start_pc)
            && let Some(slice) = AddressSlice::from_sample(&listing.instructions, sample, |index| {
                listing.get_pc(index)
            })
            && let Some(routine) = Routine::compile(&slice.statements)?
        {
            let prefetched_loop = PrefetchedLoop {
                start_pc,
                routine,
                iteration_steps: slice.iteration_steps,
                burst_iteration_count: BURST_ACCESS_COUNT.div_ceil(slice.access_count),
                trials: Mutex::default(),
            };
            loops.insert(start_pc, prefetched_loop.into());
        }
        Ok(())
    }

    /// Calls [`Activation::run_steps`] in parts, with prefetches between them.
    pub fn run_translated(
        &self,
        activation: &mut Activation,
        sandbox: &mut Sandbox,
        cpu: &mut Cpu,
        budget: u64,
    ) -> RunEnd {
        if self.loops.lock().is_empty() {
            return activation.run_steps(sandbox, cpu, budget);
        }
        let end_step = cpu.step_count + budget;
        let mut run = PrefetchedRun { activation, sandbox, cpu };
        run.run_until(self, end_step).break_value().unwrap_or(RunEnd::Completed)
    }

    /// Prepares the interpretation of `step_count` steps, of which it runs the first few.
    pub fn prefetch_steps(
        &self,
        interpreter: &Interpreter,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        step_count: u64,
    ) -> Result<(), StepError> {
        let loops = self.loops.lock();
        let search_steps = if loops.is_empty() { 0 } else { step_count.min(SEARCH_STEPS) };
        drop(loops);
        for _ in 0..search_steps {
            // A step may wait for a chunk of the dataset, so it runs without the lock.
            interpreter.run_steps(cpu, memory, 1)?;
            if let Some(target) = self.find_loop(cpu.pc) {
                target.prefetch_burst(cpu, memory, step_count);
                break;
            }
        }
        Ok(())
    }

    fn find_loop(&self, pc: u64) -> Option<Arc<PrefetchedLoop>> {
        self.loops.lock().get(&pc).cloned()
    }
}

impl PrefetchedLoop {
    fn is_profitable(&self) -> bool {
        self.trials.lock().score > 0
    }

    /// Prefetches for the next 1 to `max_steps` steps, and returns their count.
    fn prefetch_burst(&self, cpu: &Cpu, memory: &GuestMemory, max_steps: u64) -> u64 {
        let step_count = max_steps.min(self.burst_iteration_count * self.iteration_steps);
        let iteration_count = step_count.div_ceil(self.iteration_steps);
        self.routine.prefetch_lines(&cpu.registers, &memory.space, iteration_count);
        step_count
    }
}

/// Each method breaks when translated code has stopped before the end of its budget.
struct PrefetchedRun<'a, 'b> {
    activation: &'a mut Activation,
    sandbox: &'a mut Sandbox<'b>,
    cpu: &'a mut Cpu,
}

impl PrefetchedRun<'_, '_> {
    fn run_until(&mut self, prefetcher: &Prefetcher, end_step: u64) -> ControlFlow<RunEnd> {
        let mut search_steps = SEARCH_STEPS;
        while let budget @ 1.. = end_step.saturating_sub(self.cpu.step_count) {
            if let Some(target) = prefetcher.find_loop(self.cpu.pc) {
                if target.trials.lock().count_steps(budget) {
                    self.run_trial(&target)?;
                }
                self.run_loop(&target, end_step, target.is_profitable())?;
            } else {
                self.run_steps(budget.min(search_steps))?;
                search_steps = budget.min(4 * search_steps);
            }
        }
        Continue(())
    }

    fn run_trial(&mut self, target: &PrefetchedLoop) -> ControlFlow<RunEnd> {
        let mut measure_step_time = |prefetches| {
            let (start_step, start_time) = (self.cpu.step_count, ThreadTime::now());
            self.run_loop(target, start_step + TRIAL_STEPS, prefetches)?;
            Continue(start_time.elapsed().as_secs_f64() / (self.cpu.step_count - start_step) as f64)
        };
        // A run starts with the faults of write tracking.
        measure_step_time(target.is_profitable())?;
        let is_faster = measure_step_time(true)? < measure_step_time(false)?;
        if self.cpu.pc == target.start_pc {
            let score = &mut target.trials.lock().score;
            *score = (*score + if is_faster { 1 } else { -1 }).clamp(1 - MAX_SCORE, MAX_SCORE);
        }
        Continue(())
    }

    /// Runs until `end_step`, or until a budget ends outside `target`.
    fn run_loop(
        &mut self,
        target: &PrefetchedLoop,
        end_step: u64,
        prefetches: bool,
    ) -> ControlFlow<RunEnd> {
        while self.cpu.step_count < end_step && self.cpu.pc == target.start_pc {
            let mut budget = end_step - self.cpu.step_count;
            if prefetches {
                budget = target.prefetch_burst(self.cpu, self.sandbox.memory, budget);
            }
            self.run_steps(budget)?;
        }
        Continue(())
    }

    fn run_steps(&mut self, budget: u64) -> ControlFlow<RunEnd> {
        let end_step = self.cpu.step_count + budget;
        match self.activation.run_steps(self.sandbox, self.cpu, budget) {
            RunEnd::Completed
                if self.cpu.step_count >= end_step
                    && self.activation.get_exit_source().is_none() =>
            {
                Continue(())
            }
            end => Break(end),
        }
    }
}

impl Trials {
    /// Records a run of `step_count` steps, and returns whether it starts with a trial.
    fn count_steps(&mut self, step_count: u64) -> bool {
        // A trial has a warm-up and two halves, each of which can overrun.
        let is_due = self.steps_until_trial == 0 && step_count >= 4 * TRIAL_STEPS;
        self.steps_until_trial = match is_due {
            true => STEPS_BETWEEN_TRIALS,
            false => self.steps_until_trial.saturating_sub(step_count),
        };
        is_due
    }
}
