//! The calling convention of translated code.
//!
//! The trampoline copies a [`Frame`] to the top of the host stack and back. In between `rsp` points
//! to that copy, `rax` is scratch, [`BUDGET`] counts steps and the GS base is guest address 0.

use std::mem::offset_of;

use gerdt_vm::instruction::Register;

use super::allocation::{MAPPED_REGISTER_COUNT, RegisterMap};
use super::x86::{
    Arithmetic, Assembler, HostRegister, Label, Location, RAX, RDI, RSP, Source, Unary,
};

pub const BUDGET: HostRegister = HostRegister(15);
/// The host register of each element of a [`RegisterMap`]. Multiplication and division borrow
/// `rdx`, so it comes last and holds the least used guest register.
pub const HOST_REGISTERS: [u8; MAPPED_REGISTER_COUNT] =
    [1, 3, 6, 7, 5, 8, 9, 10, 11, 14, 13, 12, 2];
const CALLEE_SAVED_REGISTERS: [u8; 6] = [3, 5, 12, 13, 14, 15];

pub const SAVED_RDX: Location = locate_field(offset_of!(Frame, scratch));
pub const SAVED_OPERAND: Location = locate_field(offset_of!(Frame, scratch) + 8);
pub const JUMP_TABLE: Location = locate_field(offset_of!(Frame, jump_table_word_address));

/// [`Frame::exit_value`] is the index of a block that was charged but has not run.
pub const EXIT_AT_BLOCK: u64 = 0;
/// [`Frame::exit_value`] is the target's offset in the code, rotated right by 2 bits.
pub const EXIT_AT_INDIRECT_JUMP: u64 = 1;
/// Only [`Frame::budget`] is meaningful.
pub const EXIT_AT_FAULT: u64 = 2;

#[repr(C)]
#[derive(Default)]
pub struct Frame {
    /// The first word also receives the return address of each host `call`.
    scratch: [u64; 2],
    /// `x31` to `x1`. The high registers are unmapped most often, so they get the 8-bit displacements.
    unmapped_registers: [u64; 31],
    mapped_registers: [u64; MAPPED_REGISTER_COUNT],
    pub budget: i64,
    /// The jump table's address divided by 8.
    pub jump_table_word_address: usize,
    pub entry_address: usize,
    pub exit_reason: u64,
    pub exit_value: u64,
}

impl Frame {
    /// Copies `x1` to `x31` to where a block with `map` expects them.
    pub fn store_registers(&mut self, registers: &[u64; 32], map: &RegisterMap) {
        self.unmapped_registers = std::array::from_fn(|index| registers[31 - index]);
        self.mapped_registers = map.map(|register| registers[register as usize]);
    }

    /// Inverts [`Self::store_registers`].
    pub fn load_registers(&self, registers: &mut [u64; 32], map: &RegisterMap) {
        let unmapped = (1..32).rev().zip(self.unmapped_registers);
        for (register, value) in unmapped.chain(map.iter().copied().zip(self.mapped_registers)) {
            registers[register as usize] = value;
        }
    }
}

const fn locate_field(offset: usize) -> Location {
    Location::from_offset(RSP, offset as i32)
}

/// Returns where `register`, which is not 0, lives while it is unmapped.
pub fn locate_slot(register: Register) -> Location {
    assert!((1..32).contains(&register));
    locate_field(offset_of!(Frame, unmapped_registers) + 8 * (31 - register as usize))
}

/// Returns where `register`, which is not 0, lives under `map`.
pub fn locate_register(map: &RegisterMap, register: Register) -> Location {
    match map.iter().position(|&mapped| mapped == register) {
        Some(index) => HostRegister(HOST_REGISTERS[index]).into(),
        None => locate_slot(register),
    }
}

/// Where translated code jumps to leave, with [`Frame::exit_value`] in `rax`.
#[derive(Clone, Copy)]
pub struct Exits {
    pub block: Label,
    pub indirect_jump: Label,
    /// The same, after the jump table's address was added to `rax`.
    pub jump_table_miss: Label,
    pub fault: Label,
}

/// Emits an `extern "sysv64" fn(&mut Frame)`.
pub fn emit_trampoline(assembler: &mut Assembler) -> Exits {
    let word_offsets = (0..size_of::<Frame>() as i32).step_by(8);
    let live_registers = (HOST_REGISTERS.into_iter().map(HostRegister))
        .zip((offset_of!(Frame, mapped_registers)..).step_by(8))
        .chain([(BUDGET, offset_of!(Frame, budget))]);
    let saved_registers = CALLEE_SAVED_REGISTERS.into_iter().map(HostRegister).chain([RDI]);
    let stack_words = (saved_registers.map(Location::from))
        .chain(word_offsets.rev().map(|offset| Location::from_offset(RDI, offset)));

    stack_words.clone().for_each(|word| assembler.emit_unary(Unary::Push, 8, word));
    live_registers
        .clone()
        .for_each(|(register, offset)| assembler.emit_move(8, register, locate_field(offset)));
    assembler.emit_unary(Unary::Jmp, 8, locate_field(offset_of!(Frame, entry_address)));

    let epilogue = assembler.bind_new_label();
    for (register, offset) in live_registers.chain([(RAX, offset_of!(Frame, exit_value))]) {
        assembler.emit_move(8, locate_field(offset), register);
    }
    assembler.emit_move(8, RDI, locate_field(size_of::<Frame>()));
    stack_words.rev().for_each(|word| assembler.emit_unary(Unary::Pop, 8, word));
    assembler.emit_return();

    let jump_table_miss = assembler.bind_new_label();
    assembler.emit_arithmetic(Arithmetic::Sub, 8, RAX, JUMP_TABLE);
    let [indirect_jump, block, fault] =
        [EXIT_AT_INDIRECT_JUMP, EXIT_AT_BLOCK, EXIT_AT_FAULT].map(|reason| {
            let label = assembler.bind_new_label();
            assembler.emit_move(
                8,
                locate_field(offset_of!(Frame, exit_reason)),
                Source::Immediate(reason as i32),
            );
            assembler.emit_jump(epilogue);
            label
        });
    Exits { block, indirect_jump, jump_table_miss, fault }
}
