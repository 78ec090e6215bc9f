//! One live machine of a job.

use std::{ops::Range, sync::Arc};

use gerdt_vm::dataset::ChunkError;
use gerdt_vm::layout::PAGE_BYTES;
use gerdt_vm::merkle::ZERO_PAGE;
use gerdt_vm::{Cpu, Hash, Memory, RoutineImage, Status, StepError, TerminalState, Witness};

use crate::address_space::DataFile;
use crate::float_mode::DefaultFloatMode;
use crate::memory::GuestMemory;
use crate::partial_snapshot::PartialSnapshot;
use crate::snapshot::Snapshot;
use crate::spare_memory::{offer_memory, take_memory};
use crate::{Cancellation, EngineError, JobDefinition, LoadedProgram};

/// Steps between two checks of the cancellation flag.
pub(crate) const SLICE_STEPS: u64 = 1 << 22;
/// Shorter runs are interpreted. The interpreter tracks writes by page and the translator by region,
/// so the hash that follows would cost more than translated code saves.
const MIN_TRANSLATED_STEPS: u64 = 1 << 17;

/// How a run of translated code ended.
#[must_use]
pub(crate) enum RunEnd {
    Completed,
    /// Shortly after `safe_step` the guest traps on a memory access or on arithmetic, or an access needs
    /// a bound that its translation lacks. Its state is lost.
    #[cfg_attr(not(all(target_arch = "x86_64", target_os = "linux")), expect(dead_code))]
    MemoryFault {
        safe_step: u64,
    },
}

/// After any error the state is undefined, and the instance must be dropped.
pub(crate) struct Instance {
    program: Arc<LoadedProgram>,
    cpu: Cpu,
    memory: GuestMemory,
    /// The hashes of the logged states that precede the routine's start.
    logged_hashes: Vec<Hash>,
}

impl Instance {
    /// Creates the state before the first step.
    pub fn new(job: &JobDefinition) -> Result<Self, EngineError> {
        let (program, initial) = (job.program.clone(), job.create_initial_memory()?);
        let data_file = job.data.as_deref().map(DataFile::open).transpose()?;
        let cpu = initial.get_cpu().clone();
        let memory = GuestMemory::new(initial, &program.image, data_file.as_ref())?;
        Ok(Self { program, cpu, memory, logged_hashes: Vec::new() })
    }

    /// Like [`Self::new`], for a caller that only runs and reads the machine, and then calls [`Self::offer_memory`].
    pub fn for_trace(job: &JobDefinition) -> Result<Self, EngineError> {
        let initial = job.create_initial_memory()?;
        let Some(mut memory) = take_memory(|memory| memory.initial.has_same_layout(&initial))
        else {
            let mut instance = Self::new(job)?;
            instance.memory.keeps_protection = true;
            return Ok(instance);
        };
        let cpu = initial.get_cpu().clone();
        memory.reset_memory(initial)?;
        Ok(Self { program: job.program.clone(), cpu, memory, logged_hashes: Vec::new() })
    }

    /// Leaves the memory to this thread's next job.
    pub fn offer_memory(self) {
        if self.memory.keeps_protection && !self.cpu.runs_routine() {
            offer_memory(self.memory);
        }
    }

    /// Decodes the untrusted, exported `state`, for a caller like that of [`Self::for_trace`].
    pub fn from_state(job: &JobDefinition, state: &[u8]) -> Result<Self, EngineError> {
        let mut instance = Self::for_trace(job)?;
        instance.memory.space.remove_protection()?;
        if gerdt_vm::is_routine_state(state) {
            instance.enter_routine()?;
        }
        let state = gerdt_vm::import_state(state, instance.memory.initial.get_cpu())?;
        // An omitted leaf is zero, even where the program has static data.
        let program = instance.program.clone();
        let image_addresses = program.image.get_pages().map(|(index, _)| index * PAGE_BYTES);
        for address in image_addresses.filter(|address| *address >= state.cpu.code_end) {
            instance.memory.write_bytes(address, &ZERO_PAGE);
        }
        for (address, leaf) in state.leaves {
            instance.memory.write_bytes(address, leaf);
        }
        instance.cpu = state.cpu;
        Ok(instance)
    }

    /// Switches the program and the memory to the payout routine, if there is one. The registers stay.
    fn enter_routine(&mut self) -> Result<(), EngineError> {
        if let Some(routine) = self.program.routine.clone()
            && let Some((_, image)) = self.program.image.get_routine()
            && let Some(initial) = self.memory.initial.enter_routine()
        {
            self.memory.enter_routine(initial, &image)?;
            self.program = routine;
        }
        Ok(())
    }

    /// Takes the step that starts the routine if that has ended `result`'s run, and then returns `None`.
    fn resume_run<T>(&mut self, result: Result<T, EngineError>) -> Result<Option<T>, EngineError> {
        let Err(EngineError::RoutineStart) = result else { return result.map(Some) };
        // The log cannot undo this step, so it ends here.
        let is_logging =
            self.memory.undo_log.as_mut().map(|log| log.record_state(&self.cpu)).is_some();
        if is_logging {
            self.logged_hashes = self.memory.compute_logged_hashes();
            self.logged_hashes.pop();
        }
        gerdt_vm::execute_step(&mut self.cpu, &mut RoutineStart(&mut self.memory))?;
        self.enter_routine().map(|()| None)
    }

    pub fn get_cpu(&self) -> &Cpu {
        &self.cpu
    }

    /// Applies the step function `step_count` times.
    ///
    /// `recreate_instance` returns a state of the same run that is no later than the current one.
    /// It is called after a memory fault in translated code, to reach its cause in the interpreter.
    pub fn run_steps(
        &mut self,
        step_count: u64,
        cancellation: &Cancellation,
        recreate_instance: impl Fn() -> Result<Self, EngineError>,
    ) -> Result<(), EngineError> {
        let _float_mode = DefaultFloatMode::enter();
        let start_step = self.cpu.step_count;
        let end_step = start_step.saturating_add(step_count);
        let mut end = self.run_translated(end_step, cancellation)?;
        while let RunEnd::MemoryFault { safe_step } = end {
            *self = recreate_instance()?;
            end = self.run_translated(safe_step, cancellation)?;
            if let RunEnd::Completed = end {
                self.interpret_steps(safe_step.saturating_sub(self.cpu.step_count), cancellation)?;
                let Self { program, cpu, memory, .. } = self;
                let result = program.translator.as_ref().map_or(Ok(()), |translator| {
                    translator.diagnose_fault(
                        &program.interpreter,
                        cpu,
                        memory,
                        end_step,
                        cancellation,
                    )
                });
                self.resume_run(result)?;
                end = self.run_translated(end_step, cancellation)?;
            }
        }
        self.interpret_steps(start_step.saturating_sub(self.cpu.step_count), cancellation)?;
        self.interpret_steps(step_count - (self.cpu.step_count - start_step), cancellation)
    }

    fn run_translated(
        &mut self,
        end_step: u64,
        cancellation: &Cancellation,
    ) -> Result<RunEnd, EngineError> {
        let is_long = end_step.saturating_sub(self.cpu.step_count) >= MIN_TRANSLATED_STEPS;
        let result = match &self.program.translator {
            Some(translator) if is_long && self.cpu.status == Status::Running => translator
                .run_until(
                    &self.program.interpreter,
                    &mut self.cpu,
                    &mut self.memory,
                    end_step,
                    cancellation,
                ),
            _ => Ok(RunEnd::Completed),
        };
        self.resume_run(result)?.map_or_else(|| self.run_translated(end_step, cancellation), Ok)
    }

    fn interpret_steps(
        &mut self,
        mut step_count: u64,
        cancellation: &Cancellation,
    ) -> Result<(), EngineError> {
        while step_count > 0 && self.cpu.status == Status::Running {
            cancellation.ensure_active()?;
            self.memory.space.remove_protection()?;
            let slice_steps = step_count.min(SLICE_STEPS);
            let start_step = self.cpu.step_count;
            let result =
                self.program.interpreter.run_steps(&mut self.cpu, &mut self.memory, slice_steps);
            step_count -= match self.resume_run(result.map_err(EngineError::from))? {
                Some(()) => slice_steps,
                None => self.cpu.step_count - start_step,
            };
        }
        Ok(())
    }

    pub fn compute_hash(&mut self) -> Hash {
        gerdt_vm::compute_state_hash(&self.cpu, self.memory.update_tree())
    }

    /// Interprets up to each of the ascending `steps`, none of which is past, and returns their hashes.
    pub fn compute_logged_hashes(
        &mut self,
        steps: &[u64],
        cancellation: &Cancellation,
    ) -> Result<Vec<Hash>, EngineError> {
        let _float_mode = DefaultFloatMode::enter();
        let mut running_count = 0;
        for &step in steps {
            if let LoadedProgram { translator: Some(translator), interpreter, .. } = &*self.program
            {
                let step_count = step - self.cpu.step_count;
                let result = translator.prefetch_steps(
                    interpreter,
                    &mut self.cpu,
                    &mut self.memory,
                    step_count,
                );
                self.resume_run(result)?;
            }
            self.interpret_steps(step - self.cpu.step_count, cancellation)?;
            self.memory.undo_log.get_or_insert_default().record_state(&self.cpu);
            running_count += usize::from(self.cpu.status == Status::Running);
        }
        let mut hashes = std::mem::take(&mut self.logged_hashes);
        hashes.extend(self.memory.compute_logged_hashes());
        if running_count < steps.len() {
            // A terminal state's hash also covers the result (C3).
            hashes[running_count..].fill(self.compute_hash());
        }
        Ok(hashes)
    }

    pub fn create_terminal_state(&mut self) -> Option<TerminalState> {
        gerdt_vm::create_terminal_state(&self.cpu, self.memory.update_tree())
    }

    pub fn create_witness(&mut self) -> Result<Witness, ChunkError> {
        let memory = self.memory.update_tree();
        gerdt_vm::create_witness(&self.cpu, memory, &memory.dataset)
    }

    pub fn read_result(&mut self) -> Vec<u8> {
        gerdt_vm::read_result(&self.cpu, self.memory.update_tree())
    }

    pub fn read_standard_error(&mut self) -> Vec<u8> {
        gerdt_vm::read_standard_error(&self.cpu, self.memory.update_tree())
    }

    pub fn write_state(&mut self, mut output: &mut dyn std::io::Write) -> std::io::Result<()> {
        gerdt_vm::write_state(&self.cpu, self.memory.update_tree(), &mut output)
    }

    pub fn create_state_reader(&mut self) -> (usize, impl Fn(Range<usize>) -> Vec<u8>) {
        gerdt_vm::create_state_reader(&self.cpu, self.memory.update_tree())
    }

    pub fn get_program(&self) -> &Arc<LoadedProgram> {
        &self.program
    }

    /// Returns an upper bound on the memory of this machine's written pages, or of its snapshot.
    pub fn compute_size_bytes(&self) -> u64 {
        Snapshot::compute_copy_bytes(&self.memory, None, u64::MAX)
    }

    /// Whether a snapshot would add less than `max_bytes` to `previous`.
    pub fn is_snapshot_smaller(&self, previous: Option<&Snapshot>, max_bytes: u64) -> bool {
        Snapshot::compute_copy_bytes(&self.memory, previous, max_bytes) < max_bytes
    }

    pub fn create_snapshot(&mut self, previous: Option<&Snapshot>) -> Snapshot {
        Snapshot::new(&self.cpu, self.memory.update_tree(), previous)
    }

    /// Saves the current state as far as `step_count` steps need it, and runs at most that many.
    pub fn record_partial_snapshot(&mut self, step_count: u64) -> PartialSnapshot {
        PartialSnapshot::record_steps(&mut self.cpu, &mut self.memory, step_count)
    }

    /// `snapshot` is no earlier than the current state.
    pub fn restore_snapshot(&mut self, snapshot: &Snapshot) -> Result<(), EngineError> {
        if snapshot.cpu.runs_routine() {
            self.enter_routine()?;
        }
        snapshot.restore_memory(&mut self.memory);
        self.cpu = snapshot.cpu.clone();
        Ok(())
    }
}

/// Lets a step start the routine, and leaves the change of the memory to [`Instance::enter_routine`].
struct RoutineStart<'a>(&'a mut GuestMemory);

impl Memory for RoutineStart<'_> {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        self.0.load(address, byte_count)
    }

    fn store(&mut self, _: u64, _: usize, _: u64) {
        unreachable!("the step that starts the routine stores nothing")
    }

    fn replace_image(&mut self, _: &RoutineImage, _: bool) -> Result<(), StepError> {
        Ok(())
    }
}
