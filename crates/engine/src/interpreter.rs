//! The portable engine: instructions decoded once per program, and one dispatch per step.
//!
//! It executes only steps that leave the machine running. Exits, traps and the step limit go to
//! [`execute_steps`], so they are defined once.

use std::sync::Arc;

use gerdt_vm::StepError;
use gerdt_vm::float::{FloatOperation, Format, NAN_BOX, Rounding};
use gerdt_vm::instruction::register::F0;
use gerdt_vm::instruction::{Condition, FloatInstruction, Operation, Register};
use gerdt_vm::{Cpu, Instruction, Memory, Status, execute_steps};

use crate::host_float::{compute_ordinary_float, execute_float};
use crate::listing::{Listing, get_target_index};
use crate::memory::GuestMemory;

/// Receives writes to `x0`.
const DISCARD_REGISTER: Register = 64;

#[derive(Clone, Copy)]
struct DecodedInstruction {
    opcode: Opcode,
    rd: Register,
    rs1: Register,
    rs2: Register,
    /// For a direct jump or a branch, the target's instruction index.
    immediate: i32,
}

/// One completed step, by instruction indices.
#[derive(Clone, Copy)]
#[cfg_attr(not(all(target_arch = "x86_64", target_os = "linux")), allow(dead_code))]
pub(crate) struct Observation {
    pub index: usize,
    /// It may be the instruction count.
    pub next_index: usize,
    /// The values of `rs1` and `rs2` before the step.
    pub operands: [u64; 2],
}

/// A program's decoded code.
pub(crate) struct Interpreter {
    pub listing: Arc<Listing>,
    instructions: Vec<DecodedInstruction>,
}

/// Defines one flat opcode per operation, so that a step takes a single indirect jump.
macro_rules! define_opcodes {
    (operations: $($operation:ident)*; immediates: $($immediate:ident = $base:ident)*; conditions: $($condition:ident)*;
     loads: $($load:ident = $load_type:ty),*; stores: $($store:ident = $store_type:ty),*;
     floats: $($float:ident = $float_operation:ident $format:ident),*) => {
        #[derive(Clone, Copy)]
        enum Opcode { $($operation,)* $($immediate,)* $($condition,)* $($load,)* $($store,)* $($float,)* Flw, Auipc, Jal, Jalr, Extension, Fallback }

        impl Opcode {
            fn from_instruction(instruction: Instruction) -> Self {
                match instruction {
                    $(Instruction::Op { operation: Operation::$operation, .. } => Self::$operation,)*
                    $(Instruction::OpImm { operation: Operation::$base, .. } => Self::$immediate,)*
                    $(Instruction::Branch { condition: Condition::$condition, .. } => Self::$condition,)*
                    Instruction::Load { byte_count: 4, rd: F0.., .. } => Self::Flw,
                    $(Instruction::Load { byte_count, is_signed, .. }
                        if (byte_count.into(), is_signed) == (size_of::<$load_type>(), <$load_type>::MIN != 0) => Self::$load,)*
                    $(Instruction::Store { byte_count, .. }
                        if usize::from(byte_count) == size_of::<$store_type>() => Self::$store,)*
                    $(Instruction::Float(FloatInstruction {
                        operation: FloatOperation::$float_operation, format: Format::$format, rounding: None | Some(Rounding::NearestEven), ..
                    }) => Self::$float,)*
                    Instruction::Float(FloatInstruction { operation: FloatOperation::CopySign, format: Format::Double, sources, .. })
                        if sources[0] == sources[1] => Self::Addi,
                    Instruction::Lui { .. } | Instruction::Fence => Self::Addi,
                    Instruction::Auipc { .. } => Self::Auipc,
                    Instruction::Jal { .. } => Self::Jal,
                    Instruction::Float(_) | Instruction::Atomic { .. } | Instruction::Csr(_)
                        | Instruction::AdjustStack { .. } => Self::Extension,
                    Instruction::Jalr { .. } => Self::Jalr,
                    _ => Self::Fallback,
                }
            }
        }

        /// Executes the `instruction` at `index` and returns the next index, or `None` with nothing changed.
        #[inline(always)]
        fn execute_instruction(
            instruction: &DecodedInstruction,
            index: usize,
            registers: &mut [u64; 256],
            listing: &Listing,
            cpu: &mut Cpu,
            memory: &mut GuestMemory,
        ) -> Option<usize> {
            let (left, immediate) = (registers[instruction.rs1 as usize], instruction.immediate as u64);
            let get_right = || registers[instruction.rs2 as usize];
            let pointer = left.wrapping_add(immediate);
            let address = u64::from(pointer as u32);
            let mut next_index = index + 1;
            registers[instruction.rd as usize] = match instruction.opcode {
                $(Opcode::$operation => {
                    if Operation::$operation.find_invalid_division(left, get_right()).is_some() && listing.checks_divisions {
                        return None;
                    }
                    Operation::$operation.compute_value(left, get_right())
                })*
                $(Opcode::$immediate => Operation::$base.compute_value(left, immediate),)*
                $(Opcode::$condition => {
                    if Condition::$condition.is_met(left, get_right()) {
                        // Prevents a conditional move, which would make the next fetch wait for the operands.
                        std::hint::cold_path();
                        return Some(immediate as usize);
                    }
                    return Some(next_index);
                })*
                $(Opcode::$load => <$load_type>::from_le_bytes(load_bytes(cpu, memory, pointer)?) as u64,)*
                $(Opcode::$store => {
                    let bytes = (get_right() as $store_type).to_le_bytes();
                    match cpu.can_store(address, bytes.len() as u64) {
                        true => memory.store_bytes(address, &bytes),
                        false => store_bounded(cpu, memory, pointer, &bytes)?,
                    }
                    return Some(next_index);
                })*
                $(Opcode::$float => {
                    let fcsr = cpu.get_extension().fcsr;
                    compute_ordinary_float(FloatOperation::$float_operation, Format::$format, [left, get_right()], fcsr)
                        .or_else(|| execute_extension(&listing.instructions[index], listing.checks_nans, registers, cpu, memory))?
                })*
                Opcode::Flw => u64::from(u32::from_le_bytes(load_bytes(cpu, memory, pointer)?)) | NAN_BOX,
                Opcode::Auipc => listing.get_pc(index).wrapping_add(immediate),
                Opcode::Jal => listing.get_pc(std::mem::replace(&mut next_index, immediate as usize)),
                Opcode::Jalr => {
                    let target_index = listing.find_index(left.wrapping_add(immediate) & !1)?;
                    listing.get_pc(std::mem::replace(&mut next_index, target_index))
                }
                Opcode::Extension => execute_extension(&listing.instructions[index], listing.checks_nans, registers, cpu, memory)?,
                Opcode::Fallback => return None,
            };
            Some(next_index)
        }
    };
}

define_opcodes! {
    operations: Add Sub Sll Slt Sltu Xor Srl Sra Or And Mul Mulh Mulhsu Mulhu Div Divu Rem Remu
        Addw Subw Sllw Srlw Sraw Mulw Divw Divuw Remw Remuw;
    immediates: Addi = Add Slli = Sll Slti = Slt Sltiu = Sltu Xori = Xor Srli = Srl Srai = Sra
        Ori = Or Andi = And Addiw = Addw Slliw = Sllw Srliw = Srlw Sraiw = Sraw;
    conditions: Eq Ne Lt Ge Ltu Geu;
    loads: Lb = i8, Lh = i16, Lw = i32, Ld = i64, Lbu = u8, Lhu = u16, Lwu = u32;
    stores: Sb = u8, Sh = u16, Sw = u32, Sd = u64;
    floats: FaddS = Add Single, FsubS = Sub Single, FmulS = Mul Single, FltS = Lt Single, FleS = Le Single,
        FaddD = Add Double, FsubD = Sub Double, FmulD = Mul Double, FltD = Lt Double, FleD = Le Double,
        FdivS = Div Single, FdivD = Div Double, FeqD = Eq Double
}

#[inline(always)]
fn load_bytes<const N: usize>(
    cpu: &Cpu,
    memory: &mut GuestMemory,
    pointer: u64,
) -> Option<[u8; N]> {
    match memory.space.get_bytes((pointer as u32).into()) {
        Some(bytes) => Some(*bytes),
        None => load_bounded(cpu, memory, pointer, N)?.to_le_bytes().first_chunk().copied(),
    }
}

/// The translator learns of a bounded pointer only from a step that completes here, so this handles every load.
#[cold]
fn load_bounded(
    cpu: &Cpu,
    memory: &mut GuestMemory,
    pointer: u64,
    byte_count: usize,
) -> Option<u64> {
    let address = cpu.locate_load(pointer, byte_count as u8, memory).ok()?;
    Some(memory.load(address, byte_count))
}

#[cold]
fn store_bounded(cpu: &Cpu, memory: &mut GuestMemory, pointer: u64, bytes: &[u8]) -> Option<()> {
    memory.store_bytes(cpu.locate_store(pointer, bytes.len() as u8).ok()?, bytes);
    Some(())
}

/// Returns the value of `rd`, or `None` with nothing changed.
#[inline(never)]
fn execute_extension(
    instruction: &Instruction,
    checks_nans: bool,
    registers: &[u64; 256],
    cpu: &mut Cpu,
    memory: &mut GuestMemory,
) -> Option<u64> {
    let read_register = |register| registers[usize::from(register)];
    match *instruction {
        Instruction::Float(ref instruction) => execute_float(
            instruction,
            instruction.sources.map(read_register),
            &mut cpu.get_extension().fcsr,
            checks_nans,
        ),
        Instruction::Csr(instruction) => {
            let (version, operand) = (cpu.get_version(), read_register(instruction.rs1));
            let fcsr = &mut cpu.get_extension().fcsr;
            (!checks_nans || !instruction.needs_nan_declaration(version, *fcsr, operand))
                .then(|| instruction.update_fcsr(fcsr, operand))
        }
        Instruction::Atomic { operation, byte_count, rs1, rs2, .. } => {
            operation.execute_access(byte_count, [rs1, rs2].map(read_register), cpu, memory).ok()
        }
        Instruction::AdjustStack { operation, rs1, rs2, .. } => {
            operation.adjust_stack(read_register(rs1), read_register(rs2))
        }
        _ => None,
    }
}

fn convert_instruction(index: usize, instruction: Instruction) -> DecodedInstruction {
    use Instruction::*;
    let (rd, rs1, rs2, immediate) = match instruction {
        Lui { rd, immediate } | Auipc { rd, immediate } => (rd, 0, 0, immediate),
        Jal { rd, offset } => (rd, 0, 0, get_target_index(index, offset) as i32),
        Branch { rs1, rs2, offset, .. } => (0, rs1, rs2, get_target_index(index, offset) as i32),
        Jalr { rd, rs1, offset } | Load { rd, rs1, offset, .. } => (rd, rs1, 0, offset),
        Store { rs1, rs2, offset, .. } => (0, rs1, rs2, offset),
        OpImm { rd, rs1, immediate, .. } => (rd, rs1, 0, immediate),
        Op { rd, rs1, rs2, .. } | AdjustStack { rd, rs1, rs2, .. } => (rd, rs1, rs2, 0),
        Float(instruction) => (instruction.rd, instruction.sources[0], instruction.sources[1], 0),
        Atomic { rd, rs1, rs2, .. } => (rd, rs1, rs2, 0),
        Csr(instruction) => (instruction.rd, instruction.rs1, 0, 0),
        Fence | Ecall | Mret | Ebreak | Illegal => (0, 0, 0, 0),
    };
    let rd = if rd == 0 { DISCARD_REGISTER } else { rd };
    DecodedInstruction { opcode: Opcode::from_instruction(instruction), rd, rs1, rs2, immediate }
}

impl Interpreter {
    pub fn new(listing: Arc<Listing>) -> Self {
        let instructions = listing.instructions.iter().enumerate();
        let instructions =
            instructions.map(|(index, &instruction)| convert_instruction(index, instruction));
        Self { instructions: instructions.collect(), listing }
    }

    /// Applies the step function `step_count` times.
    pub fn run_steps(
        &self,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        mut step_count: u64,
    ) -> Result<(), StepError> {
        while step_count > 0 && cpu.status == Status::Running {
            let available_steps = step_count.min(cpu.step_limit.saturating_sub(cpu.step_count));
            step_count -=
                self.run_ordinary_steps(cpu, memory, available_steps.saturating_sub(1), |_, _| {
                    false
                });
            step_count -= execute_steps(cpu, memory, step_count)?;
        }
        Ok(())
    }

    /// Runs 1 to `max_steps` steps, fewer than remain to the step limit, and appends them to `observations`.
    /// It stops once `should_stop` holds for the index and the registers after a step.
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    pub fn observe_steps(
        &self,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        max_steps: u64,
        observations: &mut Vec<Observation>,
        mut should_stop: impl FnMut(usize, &[u64]) -> bool,
    ) -> Result<(), StepError> {
        let step_count =
            self.run_ordinary_steps(cpu, memory, max_steps, |observation, registers| {
                observations.push(observation);
                should_stop(observation.next_index, registers)
            });
        if step_count == 0 {
            execute_steps(cpu, memory, max_steps)?;
        }
        Ok(())
    }

    /// Runs up to `max_steps` and returns the count. It stops before a step that needs [`execute_steps`],
    /// and after one for which `observe_step` returns true.
    #[inline(never)]
    fn run_ordinary_steps(
        &self,
        cpu: &mut Cpu,
        memory: &mut GuestMemory,
        max_steps: u64,
        mut observe_step: impl FnMut(Observation, &[u64]) -> bool,
    ) -> u64 {
        let listing = &*self.listing;
        let Some(mut index) = listing.find_index(cpu.pc) else { return 0 };
        // With 256 elements, a `u8` index needs no bounds check.
        let mut registers = [0; 256];
        registers[1..32].copy_from_slice(&cpu.registers[1..]);
        if let Some(extension) = &cpu.extension {
            registers[32..64].copy_from_slice(&extension.float_registers);
        }
        let (instructions, mut remaining_steps) = (self.instructions.as_slice(), max_steps);
        while remaining_steps > 0
            && let Some(instruction) = instructions.get(index)
            && let operands =
                [instruction.rs1, instruction.rs2].map(|source| registers[source as usize])
            && let Some(next_index) =
                execute_instruction(instruction, index, &mut registers, listing, cpu, memory)
        {
            let observation = Observation { index, next_index, operands };
            (index, remaining_steps) = (next_index, remaining_steps - 1);
            if observe_step(observation, &registers) {
                break;
            }
        }
        cpu.registers[1..].copy_from_slice(&registers[1..32]);
        if let Some(extension) = &mut cpu.extension {
            extension.float_registers.copy_from_slice(&registers[32..64]);
        }
        cpu.pc = listing.get_pc(index);
        cpu.step_count += max_steps - remaining_steps;
        max_steps - remaining_steps
    }
}
