//! A program's code as a sequence of instructions, so that the engines need not know their lengths.

use gerdt_vm::instruction::CsrOperation;
use gerdt_vm::{Instruction, MachineVersion, Program};

/// Bounds a program's memory and loading time. Linkers put constants after the instructions.
const MAX_LISTED_BYTES: u64 = 8 << 20;
/// Bounds a listed run of illegal instructions. A branch can lead to a few, but a tiny file can have megabytes of zeros.
const MAX_ILLEGAL_COUNT: usize = 64;

/// The code range without its final constants, decoded from its start. The next instruction has the next index.
///
/// An instruction that overlaps or follows these has no index, nor has the rest of a long run of illegal ones.
/// Only [`gerdt_vm::execute_step`] runs it.
pub(crate) struct Listing {
    /// The offset of a jump or a branch is 4 times the distance between the indices.
    /// One whose target has no index is [`Instruction::Illegal`] here, which leaves it to the reference too.
    pub instructions: Vec<Instruction>,
    /// By index, followed by the end of the code.
    addresses: Vec<u32>,
    /// By offset from the first address, in units of 2 bytes. `u32::MAX` inside an instruction.
    indices: Vec<u32>,
    /// See [`Program::checks_divisions`].
    pub checks_divisions: bool,
    /// See [`Program::checks_nans`].
    pub checks_nans: bool,
    /// Whether any CSR instruction traps that sets the clear invalid flag. Otherwise only a
    /// [`CsrOperation::CheckedSet`] can trap.
    pub checks_flag_writes: bool,
}

impl Listing {
    pub fn new(program: &Program) -> Self {
        let version = program.get_commitment().get_machine_version();
        let mut listing = Self {
            instructions: Vec::new(),
            addresses: Vec::new(),
            indices: Vec::new(),
            checks_divisions: program.checks_divisions(),
            checks_nans: program.checks_nans(),
            checks_flag_writes: program.checks_nans() && version < MachineVersion::V5,
        };
        let mut pc = version.get_code_start();
        let fetch_encoding = |pc| {
            let length = version.get_instruction_length(program.read_code(pc, 2)? as u32);
            Some((program.read_code(pc, length as usize)? as u32, length))
        };
        let end = program.get_text_end().min(MAX_LISTED_BYTES);
        let mut illegal_count = 0;
        while pc < end && program.read_code(pc, 2).is_some() {
            let (mut instruction, length) = match fetch_encoding(pc) {
                Some((bits, length)) => (version.decode_instruction(bits), length),
                None => (Instruction::Illegal, 2),
            };
            if let Instruction::Op { operation, rd, rs1, rs2 } = instruction
                && version.is_stack_allocation(operation, rd, pc + length, fetch_encoding)
            {
                instruction = Instruction::AdjustStack { operation, rd, rs1, rs2 };
            }
            if let Instruction::Csr(csr) = &mut instruction
                && csr.operation == CsrOperation::Set
                && listing.checks_nans
                && !listing.checks_flag_writes
            {
                csr.operation = CsrOperation::CheckedSet;
            }
            let mut indices = [u32::MAX; 2];
            illegal_count = if instruction == Instruction::Illegal { illegal_count + 1 } else { 0 };
            if illegal_count <= MAX_ILLEGAL_COUNT {
                indices[0] = listing.addresses.len() as u32;
                listing.addresses.push(pc as u32);
                listing.instructions.push(instruction);
            }
            listing.indices.extend(&indices[..length as usize / 2]);
            pc += length;
        }
        listing.addresses.push(pc as u32);
        for index in 0..listing.instructions.len() {
            listing.instructions[index] =
                listing.convert_offset(index).unwrap_or(Instruction::Illegal);
        }
        listing
    }

    fn convert_offset(&self, index: usize) -> Option<Instruction> {
        let mut instruction = self.instructions[index];
        if let Instruction::Jal { offset, .. } | Instruction::Branch { offset, .. } =
            &mut instruction
        {
            let target_index = self.find_index(self.get_pc(index).wrapping_add(*offset as u64))?;
            *offset = 4 * (target_index as i32 - index as i32);
        }
        Some(instruction)
    }

    /// Returns the size of the table that [`Self::find_index`] uses.
    pub fn count_index_bytes(&self) -> u64 {
        size_of_val(&self.indices[..]) as u64
    }

    /// Returns the address of the instruction at `index`, which may be the instruction count.
    #[inline(always)]
    pub fn get_pc(&self, index: usize) -> u64 {
        self.addresses[index].into()
    }

    /// Returns the index of the instruction that starts at `pc`.
    #[inline(always)]
    pub fn find_index(&self, pc: u64) -> Option<usize> {
        let offset = pc.wrapping_sub(self.get_pc(0));
        let index = *self.indices.get(offset as usize / 2).filter(|_| offset.is_multiple_of(2))?;
        (index != u32::MAX).then_some(index as usize)
    }
}

/// Returns the index to which the `offset` of the jump or branch at `index` leads.
pub(crate) fn get_target_index(index: usize, offset: i32) -> usize {
    index.wrapping_add_signed(offset as isize / 4)
}
