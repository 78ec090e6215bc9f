//! Runs a job with the sign that x86-64 gives the NaN of an invalid operation. See `journal/bugs/nan-bits-differ.md`.

use gerdt_vm::float::FloatOperation::{CopyNegatedSign, CopySign, XorSign};
use gerdt_vm::instruction::{Register, register::F0};
use gerdt_vm::{Cpu, Instruction, Machine, Program};

/// Runs `machine`, a job of `program`, for `step_count` steps, and negates each NaN that is computed from numbers or from a negative NaN.
pub(crate) fn run_with_negative_nans(machine: &mut Machine, program: &Program, step_count: u64) {
    let mut destination: Option<Register> = None;
    machine.run_modified_steps(step_count, |cpu| {
        if let Some(register) = destination {
            let bits = get_float_register(cpu, register);
            *bits |= find_nan_sign_mask(*bits).unwrap_or(0);
        }
        destination = find_destination(cpu, program);
    });
}

/// Returns the floating-point register that the next instruction computes, if a NaN there would be negative on x86-64.
fn find_destination(cpu: &mut Cpu, program: &Program) -> Option<Register> {
    let bits = program.read_code(cpu.pc, 4)? as u32;
    let Instruction::Float(instruction) = cpu.get_version().decode_instruction(bits) else {
        return None;
    };
    if instruction.rd < F0
        || instruction.sources[0] < F0
        || matches!(instruction.operation, CopySign | CopyNegatedSign | XorSign)
    {
        return None;
    }
    // x86-64 propagates the first operand that is a NaN.
    let is_negative =
        instruction.sources.into_iter().filter(|&source| source >= F0).find_map(|source| {
            let bits = *get_float_register(cpu, source);
            find_nan_sign_mask(bits).map(|mask| bits & mask != 0)
        });
    is_negative.unwrap_or(true).then_some(instruction.rd)
}

fn get_float_register(cpu: &mut Cpu, register: Register) -> &mut u64 {
    &mut cpu.get_extension().float_registers[usize::from(register - F0)]
}

/// Returns the mask of the sign bit if the register's `bits` are a NaN. A single-precision value has ones in the upper half.
fn find_nan_sign_mask(bits: u64) -> Option<u64> {
    match (bits >> 32) as u32 {
        u32::MAX => f32::from_bits(bits as u32).is_nan().then_some(1 << 31),
        _ => f64::from_bits(bits).is_nan().then_some(1 << 63),
    }
}
