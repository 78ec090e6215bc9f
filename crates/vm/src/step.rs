//! The step function: the only definition of the machine's semantics.
//!
//! It is total (C2): every [`Cpu`] value and every memory content has exactly one successor.

use std::ops::Range;

use crate::instruction::register::{A0, A7};
use crate::instruction::{Condition, Instruction, Operation, Register, decode_instruction};
use crate::layout::{MAX_RESULT_BYTES, RESULT_LENGTH_ADDRESS};
use crate::{Cpu, Status, Trap};

/// The value of `a7` with which `ecall` exits, as on Linux.
pub const EXIT_SYSCALL: u64 = 93;

/// Little-endian storage for [`execute_step`], which checks permissions before each call.
///
/// `byte_count` is 1, 2, 4 or 8. An access may be unaligned.
pub trait Memory {
    /// Reads `byte_count` bytes at `address`, zero-extended.
    fn load(&mut self, address: u64, byte_count: usize) -> u64;

    /// Writes the low `byte_count` bytes of `value` at `address`.
    fn store(&mut self, address: u64, byte_count: usize, value: u64);

    /// Reads and decodes the instruction at `pc`.
    #[inline(always)]
    fn fetch_instruction(&mut self, pc: u64) -> Instruction {
        decode_instruction(self.load(pc, 4) as u32)
    }
}

/// Splits `byte_count` bytes at `address` at multiples of `block_bytes`.
/// Yields the block's index, the offset in the block, and the range within the access.
#[inline]
pub fn split_access(
    address: u64,
    byte_count: usize,
    block_bytes: u64,
) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let part_address = address + start as u64;
        let offset = (part_address % block_bytes) as usize;
        let range = start..byte_count.min(start + block_bytes as usize - offset);
        start = range.end;
        (!range.is_empty()).then_some((part_address / block_bytes, offset, range))
    })
}

/// Executes one step. A terminal state does not change.
///
/// An instruction that halts or traps counts as a step, and the step that reaches `step_limit`
/// sets the status itself. So the first terminal state is always the one after `step_count` steps (C3).
#[inline(always)]
pub fn execute_step(cpu: &mut Cpu, memory: &mut impl Memory) {
    if cpu.status == Status::Running && cpu.step_count < cpu.step_limit {
        cpu.step_count += 1;
        match execute_instruction(cpu, memory) {
            Ok(next_pc) => cpu.pc = next_pc,
            Err(status) => cpu.status = status,
        }
    }
    if cpu.status == Status::Running && cpu.step_count >= cpu.step_limit {
        cpu.status = Status::StepLimit;
    }
}

/// Returns the next pc, or a terminal status with registers and memory unchanged.
#[inline(always)]
fn execute_instruction(cpu: &mut Cpu, memory: &mut impl Memory) -> Result<u64, Status> {
    trap_unless(cpu.can_fetch(), Trap::FetchFault)?;
    let (pc, next_pc) = (cpu.pc, cpu.pc + 4);
    match memory.fetch_instruction(pc) {
        Instruction::Lui { rd, immediate } => cpu.set_register(rd, immediate as u64),
        Instruction::Auipc { rd, immediate } => cpu.set_register(rd, add_offset(pc, immediate)),
        Instruction::Jal { rd, offset } => {
            cpu.set_register(rd, next_pc);
            return Ok(add_offset(pc, offset));
        }
        Instruction::Jalr { rd, rs1, offset } => {
            let target = add_offset(cpu.get_register(rs1), offset) & !1;
            cpu.set_register(rd, next_pc);
            return Ok(target);
        }
        Instruction::Branch { condition, rs1, rs2, offset } => {
            if condition.is_met(cpu.get_register(rs1), cpu.get_register(rs2)) {
                return Ok(add_offset(pc, offset));
            }
        }
        Instruction::Load { byte_count, is_signed, rd, rs1, offset } => {
            let address = compute_data_address(cpu.get_register(rs1), offset);
            trap_unless(cpu.can_load(address, byte_count.into()), Trap::LoadFault)?;
            let value = memory.load(address, byte_count.into());
            let shift = 64 - 8 * byte_count;
            cpu.set_register(
                rd,
                if is_signed { ((value << shift) as i64 >> shift) as u64 } else { value },
            );
        }
        Instruction::Store { byte_count, rs1, rs2, offset } => {
            let address = compute_data_address(cpu.get_register(rs1), offset);
            trap_unless(cpu.can_store(address, byte_count.into()), Trap::StoreFault)?;
            memory.store(address, byte_count.into(), cpu.get_register(rs2));
        }
        Instruction::OpImm { operation, rd, rs1, immediate } => {
            cpu.set_register(rd, operation.compute_value(cpu.get_register(rs1), immediate as u64));
        }
        Instruction::Op { operation, rd, rs1, rs2 } => {
            cpu.set_register(
                rd,
                operation.compute_value(cpu.get_register(rs1), cpu.get_register(rs2)),
            );
        }
        Instruction::Fence => {}
        Instruction::Ecall => {
            validate_exit(cpu, memory)?;
            return Err(Status::Halted);
        }
        Instruction::Ebreak => return Err(Status::Trapped(Trap::Breakpoint)),
        Instruction::Illegal => return Err(Status::Trapped(Trap::IllegalInstruction)),
    }
    Ok(next_pc)
}

fn validate_exit(cpu: &Cpu, memory: &mut impl Memory) -> Result<(), Status> {
    let exit_code = cpu.get_register(A0) as i64;
    trap_unless(cpu.get_register(A7) == EXIT_SYSCALL, Trap::UnsupportedSyscall)?;
    trap_unless(exit_code == 0, Trap::ExitCode(exit_code))?;
    trap_unless(memory.load(RESULT_LENGTH_ADDRESS, 8) <= MAX_RESULT_BYTES, Trap::ResultTooLarge)
}

#[inline(always)]
fn trap_unless(is_valid: bool, trap: Trap) -> Result<(), Status> {
    if is_valid { Ok(()) } else { Err(Status::Trapped(trap)) }
}

#[inline(always)]
fn add_offset(address: u64, offset: i32) -> u64 {
    address.wrapping_add_signed(offset.into())
}

/// Loads and stores ignore the upper 32 address bits, so that a translator can replace every bounds check by guard pages.
#[inline(always)]
fn compute_data_address(base: u64, offset: i32) -> u64 {
    (add_offset(base, offset) as u32).into()
}

impl Cpu {
    #[inline(always)]
    fn get_register(&self, register: Register) -> u64 {
        if register == 0 { 0 } else { self.registers[register as usize] }
    }

    #[inline(always)]
    fn set_register(&mut self, register: Register, value: u64) {
        if register != 0 {
            self.registers[register as usize] = value;
        }
    }
}

impl Condition {
    /// Whether a branch on the operands `left` and `right` is taken.
    #[inline(always)]
    pub fn is_met(self, left: u64, right: u64) -> bool {
        match self {
            Self::Eq => left == right,
            Self::Ne => left != right,
            Self::Lt => (left as i64) < right as i64,
            Self::Ge => left as i64 >= right as i64,
            Self::Ltu => left < right,
            Self::Geu => left >= right,
        }
    }
}

impl Operation {
    /// Computes the destination register's value. Division by zero and overflow follow the ISA and never trap.
    #[inline(always)]
    pub fn compute_value(self, left: u64, right: u64) -> u64 {
        let (signed_left, signed_right) = (left as i64, right as i64);
        let (left_word, right_word) = (left as u32, right as u32);
        let extend_sign = |word: u32| word as i32 as u64;
        match self {
            Self::Add => left.wrapping_add(right),
            Self::Sub => left.wrapping_sub(right),
            Self::Sll => left.wrapping_shl(right_word),
            Self::Slt => (signed_left < signed_right).into(),
            Self::Sltu => (left < right).into(),
            Self::Xor => left ^ right,
            Self::Srl => left.wrapping_shr(right_word),
            Self::Sra => signed_left.wrapping_shr(right_word) as u64,
            Self::Or => left | right,
            Self::And => left & right,
            Self::Mul => left.wrapping_mul(right),
            Self::Mulh => ((i128::from(signed_left) * i128::from(signed_right)) >> 64) as u64,
            Self::Mulhsu => ((i128::from(signed_left) * i128::from(right)) >> 64) as u64,
            Self::Mulhu => ((u128::from(left) * u128::from(right)) >> 64) as u64,
            Self::Div if right == 0 => u64::MAX,
            Self::Div => signed_left.wrapping_div(signed_right) as u64,
            Self::Divu => left.checked_div(right).unwrap_or(u64::MAX),
            Self::Rem if right == 0 => left,
            Self::Rem => signed_left.wrapping_rem(signed_right) as u64,
            Self::Remu => left.checked_rem(right).unwrap_or(left),
            Self::Addw => extend_sign(left_word.wrapping_add(right_word)),
            Self::Subw => extend_sign(left_word.wrapping_sub(right_word)),
            Self::Sllw => extend_sign(left_word.wrapping_shl(right_word)),
            Self::Srlw => extend_sign(left_word.wrapping_shr(right_word)),
            Self::Sraw => (left as i32).wrapping_shr(right_word) as u64,
            Self::Mulw => extend_sign(left_word.wrapping_mul(right_word)),
            Self::Divw if right_word == 0 => u64::MAX,
            Self::Divw => (left as i32).wrapping_div(right as i32) as u64,
            Self::Divuw => extend_sign(left_word.checked_div(right_word).unwrap_or(u32::MAX)),
            Self::Remw if right_word == 0 => extend_sign(left_word),
            Self::Remw => (left as i32).wrapping_rem(right as i32) as u64,
            Self::Remuw => extend_sign(left_word.checked_rem(right_word).unwrap_or(left_word)),
        }
    }
}
