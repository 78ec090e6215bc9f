//! Random programs that keep the arithmetic rules of machine version 4 for long enough to be translated.

use gerdt_vm::assembler::*;
use gerdt_vm::layout::{PAGE_BYTES, PROGRAM_BASE};
use gerdt_vm::{Declarations, Machine, MachineConfig, Program, Status, Violation};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::floats::generate_float_program;
use super::{MEMORY_BYTES, RAM_BASE, generate_drifting_code};

/// No violation occurs in these first steps.
const VALID_STEP_COUNT: u64 = 60_000;

/// Returns a model without declarations, in which each instruction that would soon fail the job does nothing.
pub fn generate_valid_program(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let elf = match rng.random() {
        true => Declarations::decode_model(&generate_float_program(rng)).unwrap().1.to_vec(),
        false => {
            let code = generate_drifting_code(rng, RAM_BASE + 0x4000, 0);
            build_extended_elf(&code, &Vec::from_iter(rng.random_iter().take(40_000)))
        }
    };
    remove_violations(elf)
}

pub fn remove_violations(mut elf: Vec<u8>) -> Vec<u8> {
    while let Some(pc) = find_violation(&elf) {
        let offset = (pc - PROGRAM_BASE + PAGE_BYTES) as usize;
        elf[offset..][..4].copy_from_slice(&addi(ZERO, ZERO, 0).to_le_bytes());
    }
    elf
}

fn find_violation(elf: &[u8]) -> Option<u64> {
    let (step_limit, memory_bytes) = (VALID_STEP_COUNT, MEMORY_BYTES);
    let config = MachineConfig {
        step_limit,
        memory_bytes,
        input: Vec::new(),
        data: None,
        arguments: Vec::new(),
        dataset: None,
    };
    let mut machine = Machine::new(Program::from_elf(elf).unwrap().into(), &config, None).unwrap();
    machine.run_until(u64::MAX);
    let Status::Trapped(trap) = machine.get_cpu().status else { return None };
    Violation::from_trap(trap).map(|_| machine.get_cpu().pc)
}
