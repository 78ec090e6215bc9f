//! The step function: the only definition of the machine's semantics.
//!
//! It is total (C2): every [`Cpu`] value and every memory content has exactly one successor.

use std::ops::Range;

use crate::dataset::ChunkError;
use crate::dataset_read::{DatasetReader, continue_dataset_read, read_dataset};
use crate::float::{Format, Rounding};
use crate::instruction::register::{A0, A7, F0, SP};
use crate::instruction::{
    AtomicOperation, Condition, Csr, CsrInstruction, CsrOperation, FloatInstruction, Instruction,
    Operation, Register,
};
use crate::layout::{DATA_BASE, INPUT_BASE, MAX_DATA_BYTES, PAGE_BYTES, PROGRAM_BASE, v2, v4};
use crate::merkle::Leaf;
use crate::routine::{RoutineImage, start_routine};
use crate::{AbsentBytes, BOUNDED_FLAG, Cpu, Extension, MachineVersion, Status, Trap, Violation};

/// The value of `a7` with which `ecall` exits, as on Linux.
pub const EXIT_SYSCALL: u64 = 93;
/// The value of `a7` with which the runtime of version 5 reads the steps so far, without those that waited for chunks.
pub const COUNT_STEPS_CALL: u64 = 0x4703;

/// Little-endian storage for [`execute_step`], which checks permissions before each call.
///
/// `byte_count` is 1, 2, 4 or 8. An access may be unaligned.
pub trait Memory {
    /// Reads `byte_count` bytes at `address`, zero-extended.
    fn load(&mut self, address: u64, byte_count: usize) -> u64;

    /// Writes the low `byte_count` bytes of `value` at `address`.
    fn store(&mut self, address: u64, byte_count: usize, value: u64);

    /// Reads the 16 bits at `address`, which is even and in the code range.
    #[inline(always)]
    fn fetch_parcel(&mut self, address: u64) -> u32 {
        self.load(address, 2) as u32
    }

    /// Writes `leaf` at `address`, which is a multiple of its size.
    fn store_leaf(&mut self, address: u64, leaf: &Leaf) {
        for (address, word) in (address..).step_by(8).zip(leaf.as_chunks().0) {
            self.store(address, 8, u64::from_le_bytes(*word));
        }
    }

    /// Returns the dataset's leaf that contains `offset`, whose chunk is resident in `slot`.
    fn load_dataset_leaf(&mut self, slot: usize, offset: u64) -> Result<Leaf, ChunkError> {
        DatasetReader::default().load_leaf(slot, offset)
    }

    /// Replaces the start of the memory by the payout routine's `image`, and the stack by zeros if `clears_stack`.
    fn replace_image(
        &mut self,
        _image: &RoutineImage,
        _clears_stack: bool,
    ) -> Result<(), StepError> {
        Err(StepError::RoutineStart)
    }
}

/// Why a [`Memory`] cannot serve a step. It says nothing about the job, and the state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StepError {
    #[error(transparent)]
    Dataset(#[from] ChunkError),
    #[error("the next step starts the payout routine")]
    RoutineStart,
}

/// Why an instruction has not completed.
pub(crate) enum Stop {
    Terminal(Status),
    Unavailable(Box<StepError>),
}

impl From<StepError> for Stop {
    fn from(error: StepError) -> Self {
        Self::Unavailable(error.into())
    }
}

impl From<Status> for Stop {
    fn from(status: Status) -> Self {
        Self::Terminal(status)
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
pub fn execute_step(cpu: &mut Cpu, memory: &mut impl Memory) -> Result<(), StepError> {
    if cpu.status == Status::Running && cpu.step_count < cpu.step_limit {
        match execute_instruction(cpu, memory) {
            Ok(next_pc) => cpu.pc = next_pc,
            Err(Stop::Terminal(status)) => cpu.status = status,
            Err(Stop::Unavailable(error)) => return Err(*error),
        }
        cpu.step_count += 1;
    }
    if cpu.status == Status::Running && cpu.step_count >= cpu.step_limit {
        cpu.status = Status::StepLimit;
    }
    Ok(())
}

/// Executes one step, or up to `max_steps > 0` of a read of the dataset, and returns how many.
#[inline(always)]
pub fn execute_steps(
    cpu: &mut Cpu,
    memory: &mut impl Memory,
    max_steps: u64,
) -> Result<u64, StepError> {
    match continue_dataset_read(cpu, memory, max_steps)? {
        0 => execute_step(cpu, memory).map(|()| 1),
        step_count => Ok(step_count),
    }
}

/// Returns the next pc, or a terminal status with registers and memory unchanged.
#[inline(always)]
fn execute_instruction(cpu: &mut Cpu, memory: &mut impl Memory) -> Result<u64, Stop> {
    let (bits, length) = fetch_encoding(cpu, memory, cpu.pc)?;
    let (pc, next_pc) = (cpu.pc, cpu.pc + length);
    let version = cpu.get_version();
    match version.decode_instruction(bits) {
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
            let address =
                cpu.locate_load(add_offset(cpu.get_register(rs1), offset), byte_count, memory)?;
            let value = memory.load(address, byte_count.into());
            let value = match byte_count {
                4 if rd >= F0 => Format::Single.box_value(value),
                _ if is_signed => extend_sign(value, byte_count),
                _ => value,
            };
            cpu.set_register(rd, value);
        }
        Instruction::Store { byte_count, rs1, rs2, offset } => {
            let address =
                cpu.locate_store(add_offset(cpu.get_register(rs1), offset), byte_count)?;
            memory.store(address, byte_count.into(), cpu.get_register(rs2));
        }
        Instruction::OpImm { operation, rd, rs1, immediate } => {
            cpu.set_register(rd, operation.compute_value(cpu.get_register(rs1), immediate as u64));
        }
        Instruction::Op { operation, rd, rs1, rs2 } => {
            let (left, right) = (cpu.get_register(rs1), cpu.get_register(rs2));
            let is_overflow = operation.adjust_stack(left, right).is_none()
                && version.is_stack_allocation(operation, rd, next_pc, |address| {
                    fetch_encoding(cpu, memory, address).ok()
                });
            trap_unless(!is_overflow, Trap::StackOverflow)?;
            if let Some(violation) = operation.find_invalid_division(left, right) {
                trap_unless(version < MachineVersion::V4, violation.to_trap())?;
            }
            cpu.set_register(rd, operation.compute_value(left, right));
        }
        Instruction::AdjustStack { operation, rd, rs1, rs2 } => {
            let value = operation.adjust_stack(cpu.get_register(rs1), cpu.get_register(rs2));
            cpu.set_register(rd, value.ok_or(Status::Trapped(Trap::StackOverflow))?);
        }
        Instruction::Float(instruction) => {
            let operands = instruction.sources.map(|register| cpu.get_register(register));
            let fcsr = &mut cpu.get_extension().fcsr;
            let rounding =
                instruction.get_rounding(*fcsr).ok_or(Status::Trapped(Trap::IllegalInstruction))?;
            let (value, flags) =
                instruction.operation.compute_value(instruction.format, operands, rounding);
            if instruction.needs_nan_declaration(operands, flags) {
                validate_nan_declaration(version, memory)?;
            }
            *fcsr |= flags;
            cpu.set_register(instruction.rd, value);
        }
        Instruction::Atomic { operation, byte_count, rd, rs1, rs2 } => {
            let operands = [rs1, rs2].map(|register| cpu.get_register(register));
            let value = operation.execute_access(byte_count, operands, cpu, memory)?;
            cpu.set_register(rd, value);
        }
        Instruction::Csr(instruction) => {
            let operand = cpu.get_register(instruction.rs1);
            let fcsr = &mut cpu.get_extension().fcsr;
            if instruction.needs_nan_declaration(version, *fcsr, operand) {
                validate_nan_declaration(version, memory)?;
            }
            let value = instruction.update_fcsr(fcsr, operand);
            cpu.set_register(instruction.rd, value);
        }
        Instruction::Fence => {}
        Instruction::Ecall if cpu.get_version() > MachineVersion::V1 && pc >= PROGRAM_BASE => {
            cpu.get_extension().return_pc = next_pc;
            return Ok(version.get_system_call_entry());
        }
        Instruction::Mret => return Ok(cpu.get_extension().return_pc),
        Instruction::Ecall if cpu.has_dataset_call() => {
            return Ok(if read_dataset(cpu, memory)? { next_pc } else { pc });
        }
        Instruction::Ecall if cpu.has_routine_call() => return start_routine(cpu, memory),
        Instruction::Ecall
            if version >= MachineVersion::V5 && cpu.get_register(A7) == COUNT_STEPS_CALL =>
        {
            cpu.set_register(A0, cpu.step_count.saturating_sub(cpu.count_fetch_steps()));
        }
        Instruction::Ecall => {
            validate_exit(cpu, memory)?;
            return Err(Status::Halted.into());
        }
        Instruction::Ebreak => return Err(Status::Trapped(Trap::Breakpoint).into()),
        Instruction::Illegal => return Err(Status::Trapped(Trap::IllegalInstruction).into()),
    }
    Ok(next_pc)
}

/// Returns the encoding of the instruction at `address`, and its length in bytes.
#[inline(always)]
pub(crate) fn fetch_encoding(
    cpu: &Cpu,
    memory: &mut impl Memory,
    address: u64,
) -> Result<(u32, u64), Status> {
    trap_unless(cpu.can_fetch(address, 2), Trap::FetchFault)?;
    let parcel = memory.fetch_parcel(address);
    if cpu.get_version().get_instruction_length(parcel) == 2 {
        return Ok((parcel, 2));
    }
    trap_unless(cpu.can_fetch(address, 4), Trap::FetchFault)?;
    Ok((parcel | memory.fetch_parcel(address + 2) << 16, 4))
}

/// The declaration is in the program's image, so only the witness of a step with a NaN needs its leaf.
#[cold]
fn validate_nan_declaration(
    version: MachineVersion,
    memory: &mut impl Memory,
) -> Result<(), Status> {
    let is_allowed = version < MachineVersion::V4 || memory.load(v4::HANDLES_NANS_ADDRESS, 1) != 0;
    trap_unless(is_allowed, Violation::Nan.to_trap())
}

fn validate_exit(cpu: &Cpu, memory: &mut impl Memory) -> Result<(), Status> {
    let (version, code) = (cpu.get_version(), cpu.get_register(A0));
    let other_call_trap = match version {
        MachineVersion::V1 => Trap::UnsupportedSyscall,
        _ => Trap::Runtime(code),
    };
    trap_unless(cpu.get_register(A7) == EXIT_SYSCALL, other_call_trap)?;
    trap_unless(code == 0, Trap::ExitCode(code as i64))?;
    let result_bytes = memory.load(version.get_result_length_address(), 8);
    trap_unless(result_bytes <= version.get_max_result_bytes(), Trap::ResultTooLarge)
}

#[inline(always)]
fn extend_sign(value: u64, byte_count: u8) -> u64 {
    let shift = 64 - 8 * byte_count;
    ((value << shift) as i64 >> shift) as u64
}

#[inline(always)]
fn trap_unless(is_valid: bool, trap: Trap) -> Result<(), Status> {
    if is_valid { Ok(()) } else { Err(Status::Trapped(trap)) }
}

#[inline(always)]
fn add_offset(address: u64, offset: i32) -> u64 {
    address.wrapping_add_signed(offset.into())
}

impl Cpu {
    /// Returns the readable address of the `byte_count` bytes at `pointer`, or the trap.
    #[inline(always)]
    pub fn locate_load(
        &self,
        pointer: u64,
        byte_count: u8,
        memory: &mut impl Memory,
    ) -> Result<u64, Status> {
        let address = self.get_version().resolve_pointer(pointer, byte_count);
        if self.can_load(address, byte_count.into())
            || self.can_load_padding(address, byte_count, memory)
        {
            return Ok(address);
        }
        self.validate_bound(pointer, address)?;
        // Before version 3, every address of the input and the data file is readable.
        Err(Status::Trapped(
            AbsentBytes::from_address(address).map_or(Trap::LoadFault, AbsentBytes::to_trap),
        ))
    }

    /// Whether the access lies in the data file's pages, and the model has declared that it reads to the end.
    #[cold]
    fn can_load_padding(&self, address: u64, byte_count: u8, memory: &mut impl Memory) -> bool {
        let last_page_start = (address + u64::from(byte_count) - 1) & !(PAGE_BYTES - 1);
        self.get_version() >= MachineVersion::V4
            && address >= DATA_BASE
            && self.can_load(last_page_start, 1)
            && last_page_start < DATA_BASE + MAX_DATA_BYTES
            && memory.load(v4::READS_DATA_TO_END_ADDRESS, 1) != 0
    }

    /// Returns the writable address of the `byte_count` bytes at `pointer`, or the trap.
    #[inline(always)]
    pub fn locate_store(&self, pointer: u64, byte_count: u8) -> Result<u64, Status> {
        let address = self.get_version().resolve_pointer(pointer, byte_count);
        if self.can_store(address, byte_count.into()) {
            return Ok(address);
        }
        self.validate_bound(pointer, address)?;
        let is_overflow = self.get_version() > MachineVersion::V1
            && (self.ram_end..v2::STACK_BASE).contains(&self.get_register(SP));
        Err(Status::Trapped(if is_overflow { Trap::StackOverflow } else { Trap::StoreFault }))
    }

    /// Traps if the inaccessible `address` is that of a bounded `pointer` beyond its bound.
    #[cold]
    fn validate_bound(&self, pointer: u64, address: u64) -> Result<(), Status> {
        let is_bounded = self.get_version().has_bounded_pointers() && pointer as i64 >> 32 > 0;
        trap_unless(!is_bounded || address < BOUNDED_FLAG, Violation::EndOfMapping.to_trap())
    }

    /// Returns the registers of machine version 2. Only its instructions need them.
    #[inline(always)]
    pub fn get_extension(&mut self) -> &mut Extension {
        self.extension.as_mut().expect("only version 2 decodes instructions of the extensions")
    }

    #[inline(always)]
    fn get_register(&self, register: Register) -> u64 {
        match (register, &self.extension) {
            (0, _) => 0,
            (F0.., Some(extension)) => extension.float_registers[usize::from(register - F0)],
            _ => self.registers[usize::from(register)],
        }
    }

    #[inline(always)]
    fn set_register(&mut self, register: Register, value: u64) {
        match register {
            0 => {}
            F0.. => self.get_extension().float_registers[usize::from(register - F0)] = value,
            _ => self.registers[usize::from(register)] = value,
        }
    }
}

impl FloatInstruction {
    /// Returns the rounding mode, or `None` if the instruction is illegal with this `fcsr`.
    #[inline(always)]
    pub fn get_rounding(&self, fcsr: u8) -> Option<Rounding> {
        self.rounding.or_else(|| Rounding::from_bits(fcsr >> Csr::Frm.get_mask().trailing_zeros()))
    }
}

impl Csr {
    /// Returns the bits of `fcsr` that this CSR names.
    pub const fn get_mask(self) -> u8 {
        match self {
            Self::Fflags => 0x1f,
            Self::Frm => 0xe0,
            Self::Fcsr => 0xff,
        }
    }
}

impl CsrInstruction {
    /// Updates `fcsr` given the value of `rs1`, and returns the CSR's previous value.
    #[inline(always)]
    pub fn update_fcsr(&self, fcsr: &mut u8, rs1_value: u64) -> u64 {
        let mask = self.csr.get_mask();
        let bits = (rs1_value as u8 | self.immediate) << mask.trailing_zeros() & mask;
        let previous = *fcsr;
        *fcsr = match self.operation {
            CsrOperation::Write => previous & !mask | bits,
            CsrOperation::Set | CsrOperation::CheckedSet => previous | bits,
            CsrOperation::Clear => previous & !bits,
        };
        ((previous & mask) >> mask.trailing_zeros()).into()
    }
}

impl AtomicOperation {
    /// Accesses memory for the values of `rs1` and `rs2`, and returns that of `rd`. A trap changes nothing.
    ///
    /// The address may be unaligned. An `sc` needs a writable address even if it fails.
    pub fn execute_access(
        self,
        byte_count: u8,
        [base, source]: [u64; 2],
        cpu: &mut Cpu,
        memory: &mut impl Memory,
    ) -> Result<u64, Status> {
        let address = match self {
            Self::Lr => cpu.locate_load(base, byte_count, memory)?,
            _ => cpu.locate_store(base, byte_count)?,
        };
        let old = extend_sign(memory.load(address, byte_count.into()), byte_count);
        let (source, reservation) =
            (extend_sign(source, byte_count), &mut cpu.get_extension().reservation);
        let new = match self {
            Self::Lr => {
                *reservation = address;
                return Ok(old);
            }
            Self::Sc if std::mem::take(reservation) != address => return Ok(1),
            Self::Sc | Self::Swap => source,
            Self::Add => old.wrapping_add(source),
            Self::Xor => old ^ source,
            Self::And => old & source,
            Self::Or => old | source,
            Self::Min => (old as i64).min(source as i64) as u64,
            Self::Max => (old as i64).max(source as i64) as u64,
            Self::Minu => old.min(source),
            Self::Maxu => old.max(source),
        };
        memory.store(address, byte_count.into(), new);
        Ok(if self == Self::Sc { 0 } else { old })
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
    /// Computes `sp` after [`Instruction::AdjustStack`], or `None` if the frame ends below the stack.
    ///
    /// If `left` and `right` are below [`INPUT_BASE`], the stack is in RAM, and only the program knows its bounds.
    #[inline(always)]
    pub fn adjust_stack(self, left: u64, right: u64) -> Option<u64> {
        let value = self.compute_value(left, right);
        ((left as i64).max(right as i64) < INPUT_BASE as i64
            || value as i64 >= v2::STACK_BASE as i64)
            .then_some(value)
    }

    /// Computes the destination register's value. Division by zero and overflow follow the ISA.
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
