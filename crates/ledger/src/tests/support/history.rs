//! Real and forged executions, as the state hash after every step.

use super::*;
use gerdt_vm::assembler::*;
use gerdt_vm::{Machine, Program, Status, TerminalState, Witness};
use std::collections::BTreeMap;

pub const PAYOUT: Amount = Amount(1234);

/// Returns a program that halts with [`PAYOUT`] after exactly `step_count` steps. Below 6 steps,
/// which that takes, it traps instead.
pub fn create_program(step_count: u64) -> Vec<u8> {
    let ending = match step_count {
        ..6 => vec![ebreak()],
        _ => [vec![addi(A1, ZERO, PAYOUT.0 as i32)], store_payout(A1), exit_program(0)].concat(),
    };
    build_elf(&[vec![addi(A2, A2, 1); step_count as usize - ending.len()], ending].concat(), &[])
}

/// Like [`create_program`], but from 7 steps on the result has as many bytes as [`PAYOUT`] has
/// minor units.
pub fn create_result_program(step_count: u64) -> Vec<u8> {
    let Some(filler_count) = (step_count as usize).checked_sub(7) else {
        return create_program(step_count);
    };
    let length_offset = 8;
    let mut code = vec![addi(A2, A2, 1); filler_count];
    code.push(addi(A1, ZERO, PAYOUT.0 as i32));
    code.extend([store_payout(A1), vec![sd(A1, T6, length_offset)], exit_program(0)].concat());
    build_elf(&code, &[])
}

/// What one player asserts about an execution.
#[derive(Clone)]
pub struct History {
    /// Indexed by step, up to the terminal state.
    hashes: Vec<Hash>,
    terminal_state: TerminalState,
    /// By pre-state. A forged hash has none.
    witnesses: std::sync::Arc<BTreeMap<Hash, Witness>>,
}

impl History {
    /// Executes the job on the reference machine.
    pub fn execute_job(elf: &[u8], spec: &JobSpec) -> Self {
        Self::execute_on_version(elf, spec, gerdt_vm::MachineVersion::LATEST)
    }

    pub fn execute_on_version(
        elf: &[u8],
        spec: &JobSpec,
        version: gerdt_vm::MachineVersion,
    ) -> Self {
        let program = Program::load_for_version(elf, version).unwrap().into();
        let mut machine = Machine::new(program, &spec.to_machine_config(), None).unwrap();
        let (mut hashes, mut witnesses) = (Vec::new(), BTreeMap::new());
        loop {
            let hash = machine.compute_hash();
            hashes.push(hash);
            witnesses.insert(hash, machine.create_witness());
            if let Some(terminal_state) = machine.get_terminal_state() {
                return Self { hashes, terminal_state, witnesses: witnesses.into() };
            }
            machine.run_steps(1);
        }
    }

    /// Returns a history of `step_count` steps that is wrong after `wrong_step` steps and later.
    pub fn forge_run(&self, wrong_step: u64, step_count: u64, salt: u64) -> Self {
        let terminal_state = TerminalState {
            status: Status::Halted,
            step_count,
            payout: 77_000 + salt,
            ..self.terminal_state.clone()
        };
        self.forge_outcome(wrong_step, terminal_state)
    }

    /// Returns a history that ends in `terminal_state`, and is right before `wrong_step`.
    pub fn forge_outcome(&self, wrong_step: u64, terminal_state: TerminalState) -> Self {
        let end_hash = terminal_state.compute_hash();
        let hashes = (0..terminal_state.step_count.max(1)).map(|step| match step < wrong_step {
            true => self.get_hash(step),
            false => hash_value("forged", &(end_hash, step)),
        });
        Self {
            hashes: hashes.chain([end_hash]).collect(),
            terminal_state,
            witnesses: self.witnesses.clone(),
        }
    }

    /// Returns a history that jumps to the states of `other` at `wrong_step`. Every other step is
    /// a real transition with a witness.
    pub fn splice_run(&self, wrong_step: u64, other: &Self) -> Self {
        let mut history = other.clone();
        history.hashes[..wrong_step as usize].copy_from_slice(&self.hashes[..wrong_step as usize]);
        std::sync::Arc::make_mut(&mut history.witnesses).extend((*self.witnesses).clone());
        history
    }

    pub fn replace_hash(mut self, step: u64, hash: Hash) -> Self {
        self.hashes[step as usize] = hash;
        self
    }

    pub fn get_step_count(&self) -> u64 {
        self.terminal_state.step_count
    }

    pub fn get_hash(&self, step: u64) -> Hash {
        self.hashes[(step as usize).min(self.hashes.len() - 1)]
    }

    pub fn get_witness(&self, step: u64) -> Option<&Witness> {
        self.witnesses.get(&self.get_hash(step))
    }

    pub fn to_trace(&self, stride: u64) -> Trace {
        let steps = (stride..self.get_step_count()).step_by(stride as usize);
        let checkpoints = steps.map(|step| self.get_hash(step)).collect();
        Trace { checkpoints, terminal_state: self.terminal_state.clone() }
    }
}

/// Returns a trace that no program has, for jobs that are too long to execute. The ledger sees only
/// hashes, and traces with different payouts differ in every one.
pub fn create_synthetic_trace(step_count: u64, stride: u64, payout: u64) -> Trace {
    let create_hash = |index: u64| {
        let mut hash = Hash([1; 32]);
        hash.0[..16].copy_from_slice(&encode(&(index, payout)));
        hash
    };
    let terminal_state = TerminalState {
        status: Status::Halted,
        step_count,
        payout,
        result_root: create_hash(0),
        result_bytes: 0,
        machine_hash: create_hash(0),
    };
    Trace {
        checkpoints: (1..step_count.div_ceil(stride)).map(create_hash).collect(),
        terminal_state,
    }
}
