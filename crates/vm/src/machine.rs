//! The reference interpreter.

use std::{fmt, sync::Arc};

use crate::dataset::ChunkError;
use crate::layout::PAGE_BYTES;
use crate::memory::PagedMemory;
use crate::merkle::{Leaf, MemoryTree, ZERO_PAGE};
use crate::{
    ConfigError, Cpu, Hash, InitialMemory, MachineConfig, Memory, Program, RoutineImage,
    SharedData, StateError, Status, StepError, TerminalState, Witness,
};

const UNAVAILABLE_CHUNK: &str = "the reference machine's dataset is available";

/// One execution of a job. A clone copies the pages written so far.
///
/// Except in [`Self::observe_loads`], it panics if a chunk of the dataset is unavailable.
#[derive(Clone)]
pub struct Machine {
    cpu: Cpu,
    /// Its hashes are up to date between calls.
    memory: PagedMemory,
    /// That of the model, also while its routine runs.
    initial: InitialMemory,
}

impl Machine {
    /// Creates the state before the first step. `data` must be the file that `config` names.
    pub fn new(
        program: Arc<Program>,
        config: &MachineConfig,
        data: Option<Arc<SharedData>>,
    ) -> Result<Self, ConfigError> {
        InitialMemory::new(program, config, data, None).map(Self::from)
    }

    /// Runs until exactly `step_count` steps have been executed in total, or the state is terminal.
    pub fn run_until(&mut self, step_count: u64) {
        self.run_steps(step_count.saturating_sub(self.cpu.step_count));
    }

    /// Applies the step function `step_count` times. Use this on an imported state, whose own count may be fabricated.
    pub fn run_steps(&mut self, step_count: u64) {
        run_steps(&mut self.cpu, &mut self.memory, step_count).expect(UNAVAILABLE_CHUNK);
        self.memory.update_hashes();
    }

    /// Like [`Self::run_steps`], and passes the address of every load to `on_load`.
    pub fn observe_loads(
        &mut self,
        step_count: u64,
        on_load: impl FnMut(u64),
    ) -> Result<(), StepError> {
        let result = run_steps(
            &mut self.cpu,
            &mut ObservedMemory { memory: &mut self.memory, on_load },
            step_count,
        );
        self.memory.update_hashes();
        result
    }

    /// Returns the status, the step count, the pc and the registers.
    pub fn get_cpu(&self) -> &Cpu {
        &self.cpu
    }

    /// Returns the memory, whose hashes are up to date.
    pub fn get_memory(&self) -> &impl MemoryTree {
        &self.memory
    }

    /// Computes the state hash.
    pub fn compute_hash(&self) -> Hash {
        crate::compute_state_hash(&self.cpu, &self.memory)
    }

    /// Creates the witness for the next step (D3).
    pub fn create_witness(&self) -> Witness {
        crate::create_witness(&self.cpu, &self.memory, &self.memory.dataset)
            .expect(UNAVAILABLE_CHUNK)
    }

    /// Returns the preimage of the state hash, unless the machine is running.
    pub fn get_terminal_state(&self) -> Option<TerminalState> {
        crate::create_terminal_state(&self.cpu, &self.memory)
    }

    /// Returns the result's bytes, which are empty unless the machine has halted.
    pub fn read_result(&self) -> Vec<u8> {
        crate::read_result(&self.cpu, &self.memory)
    }

    /// Encodes the full state (D5).
    pub fn export_state(&self) -> Vec<u8> {
        crate::export_state(&self.cpu, &self.memory)
    }

    /// Replaces the state by an untrusted exported state of the same job. An error changes nothing.
    ///
    /// Compare [`Self::compute_hash`] with the expected hash before running it.
    pub fn import_state(&mut self, bytes: &[u8]) -> Result<(), StateError> {
        let routine =
            crate::is_routine_state(bytes).then(|| self.initial.enter_routine()).flatten();
        let initial = routine.as_ref().unwrap_or(&self.initial);
        let state = crate::import_state(bytes, initial.get_cpu())?;
        let mut memory = PagedMemory::new(initial.clone());
        // An omitted leaf is zero, even where the program has static data.
        let image_addresses = initial.program.get_pages().map(|(index, _)| index * PAGE_BYTES);
        for address in image_addresses.filter(|address| *address >= state.cpu.code_end) {
            memory.write_bytes(address, &ZERO_PAGE);
        }
        for (address, leaf) in state.leaves {
            memory.write_bytes(address, leaf);
        }
        memory.update_hashes();
        (self.cpu, self.memory) = (state.cpu, memory);
        Ok(())
    }
}

impl From<InitialMemory> for Machine {
    fn from(initial: InitialMemory) -> Self {
        Self { cpu: initial.get_cpu().clone(), memory: PagedMemory::new(initial.clone()), initial }
    }
}

fn run_steps(
    cpu: &mut Cpu,
    memory: &mut impl Memory,
    mut step_count: u64,
) -> Result<(), StepError> {
    while step_count > 0 && cpu.status == Status::Running {
        step_count -= crate::execute_steps(cpu, memory, step_count)?;
    }
    Ok(())
}

struct ObservedMemory<'a, F> {
    memory: &'a mut PagedMemory,
    on_load: F,
}

impl<F: FnMut(u64)> Memory for ObservedMemory<'_, F> {
    fn load(&mut self, address: u64, byte_count: usize) -> u64 {
        (self.on_load)(address);
        self.memory.load(address, byte_count)
    }

    fn store(&mut self, address: u64, byte_count: usize, value: u64) {
        self.memory.store(address, byte_count, value);
    }

    fn load_dataset_leaf(&mut self, slot: usize, offset: u64) -> Result<Leaf, ChunkError> {
        self.memory.load_dataset_leaf(slot, offset)
    }

    fn replace_image(&mut self, image: &RoutineImage, clears_stack: bool) -> Result<(), StepError> {
        self.memory.replace_image(image, clears_stack)
    }

    fn fetch_parcel(&mut self, address: u64) -> u32 {
        self.memory.fetch_parcel(address)
    }
}

impl fmt::Debug for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Machine").field("cpu", &self.cpu).finish_non_exhaustive()
    }
}
