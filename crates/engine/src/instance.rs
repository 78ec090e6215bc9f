//! One live machine of a job.

use gerdt_vm::{Cpu, Hash, MAX_RESULT_BYTES, Machine, Status, TerminalState, Witness};

use crate::{Cancellation, EngineError, JobDefinition};

/// Steps between two checks of the cancellation flag.
const SLICE_STEPS: u64 = 1 << 22;

/// A state from which a run can resume.
pub(crate) struct Snapshot {
    machine: Machine,
    pub size_bytes: u64,
}

pub(crate) struct Instance {
    machine: Machine,
}

impl Instance {
    pub fn new(job: &JobDefinition) -> Result<Self, EngineError> {
        Ok(Self {
            machine: Machine::new(job.program.image.clone(), &job.config, job.data.clone())?,
        })
    }

    pub fn get_cpu(&self) -> &Cpu {
        self.machine.get_cpu()
    }

    /// Applies the step function `step_count` times.
    pub fn run_steps(
        &mut self,
        mut step_count: u64,
        cancellation: &Cancellation,
    ) -> Result<(), EngineError> {
        while step_count > 0 && self.get_cpu().status == Status::Running {
            cancellation.ensure_active()?;
            let slice_steps = step_count.min(SLICE_STEPS);
            self.machine.run_steps(slice_steps);
            step_count -= slice_steps;
        }
        Ok(())
    }

    pub fn compute_hash(&mut self) -> Hash {
        self.machine.compute_hash()
    }

    pub fn create_terminal_state(&mut self) -> Option<TerminalState> {
        self.machine.get_terminal_state()
    }

    pub fn create_witness(&mut self) -> Witness {
        self.machine.create_witness()
    }

    pub fn read_result(&mut self) -> Vec<u8> {
        self.machine.read_result()
    }

    pub fn export_state(&mut self) -> Vec<u8> {
        self.machine.export_state()
    }

    pub fn import_state(&mut self, state: &[u8]) -> Result<(), EngineError> {
        Ok(self.machine.import_state(state)?)
    }

    /// Returns an upper bound on the size of a snapshot.
    pub fn get_snapshot_bytes(&self) -> u64 {
        self.get_cpu().ram_end - self.get_cpu().code_end + MAX_RESULT_BYTES
    }

    pub fn create_snapshot(&mut self) -> Snapshot {
        Snapshot { machine: self.machine.clone(), size_bytes: self.get_snapshot_bytes() }
    }

    pub fn restore_snapshot(&mut self, snapshot: &Snapshot) {
        self.machine = snapshot.machine.clone();
    }
}
