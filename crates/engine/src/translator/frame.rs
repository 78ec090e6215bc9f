//! The interface between the host and translated code.
//!
//! `rbp` points into the frame, [`BUDGET`] counts steps and the GS base is guest address 0. In
//! ascending order the frame has the constants, the fields below, the guest registers' slots and the
//! slots of other spilled values. The host stack holds only the return addresses of guest calls.

use gerdt_vm::instruction::register::RA;
use indexmap::IndexSet;

use super::conventions::Convention;
use super::equivalence::Hint;
use super::ir::{PC, REGISTER_COUNT};
use super::layout::{Ending, Layout};
use super::x86::Source::Immediate;
use super::x86::{
    Assembler, HOST_REGISTER_COUNT, HostRegister, Label, Location, MemoryOperand, RAX, RBP, RDI,
    RDX, RSP, Unary,
};

pub const BUDGET: HostRegister = HostRegister(15);
pub const ALLOCATABLE_REGISTERS: [HostRegister; 13] = {
    use HostRegister as R;
    [RAX, RDX, R(1), R(3), R(6), R(7), R(8), R(9), R(10), R(11), R(12), R(13), R(14)]
};
pub const VECTOR_REGISTERS: [HostRegister; 32] = {
    let (mut registers, mut index) = ([RAX; _], 0);
    while index < registers.len() {
        registers[index] = HostRegister::from_vector_index(index as u8);
        index += 1;
    }
    registers
};
const CALLEE_SAVED_REGISTERS: [u8; 6] = [3, 5, 12, 13, 14, 15];
/// A call beyond this depth exits, which empties the host stack.
const MAX_STACK_BYTES: i32 = 32 << 10;

/// Puts the integer registers' slots within an 8-bit displacement.
const FIRST_SLOT_OFFSET: i32 = -128;
pub const SCRATCH: Location = locate_field(0);
pub const STACK_LIMIT: Location = locate_field(1);
const HOST_STACK_POINTER: Location = locate_field(2);
pub const SAVED_BUDGET: Location = locate_field(3);
pub const ENTRY_ADDRESS: Location = locate_field(4);
/// An exit along an edge that the profile lacks stores the jump's instruction index here.
pub const EXIT_SOURCE: Location = locate_field(5);
/// The index of the latest indirect call.
pub const CALL_SOURCE: Location = locate_field(6);
/// The cache of the guest's `fflags`.
pub const FLAGS: Location = locate_field(7);
/// The guest's `frm`.
pub const ROUNDING: Location = locate_field(8);
pub const RESERVATION: Location = locate_field(9);
/// The guest's MXCSR while Rust code runs.
pub const MXCSR: Location = locate_field(10);
/// The arguments of the floating-point routine.
pub const CALL_SELECTOR: Location = locate_field(11);
pub const CALL_OPERANDS: [Location; 3] = [locate_field(12), locate_field(13), locate_field(14)];
pub const LISTING: Location = locate_field(15);
const FIRST_REGISTER_FIELD: usize = 16;
const FIELD_COUNT: usize = FIRST_REGISTER_FIELD + HOST_REGISTER_COUNT;

/// Returns the allocatable registers of one class.
pub fn list_host_registers(is_vector: bool, uses_upper_registers: bool) -> &'static [HostRegister] {
    match (is_vector, uses_upper_registers) {
        (false, _) => &ALLOCATABLE_REGISTERS,
        (true, false) => &VECTOR_REGISTERS[..VECTOR_REGISTERS.len() / 2],
        (true, true) => &VECTOR_REGISTERS,
    }
}

/// Returns the distance in bytes from `rbp` to the field or slot at `location`.
pub const fn get_offset(location: Location) -> isize {
    let Location::Memory(operand) = location else { panic!("the frame is in memory") };
    operand.offset as isize
}

const fn locate_field(index: usize) -> Location {
    Location::from_offset(RBP, FIRST_SLOT_OFFSET - 8 * (index as i32 + 1))
}

pub fn locate_slot(index: usize) -> Location {
    Location::from_offset(RBP, FIRST_SLOT_OFFSET + 8 * index as i32)
}

/// Returns the field from which the trampoline loads `register`.
pub fn locate_initial_value(register: HostRegister) -> Location {
    locate_field(FIRST_REGISTER_FIELD + usize::from(register.0))
}

/// The variable parts of a translation's frame.
#[derive(Default)]
pub struct FrameLayout {
    constants: IndexSet<u64>,
    pub slot_count: usize,
}

/// A word that the code of a tree may access.
#[derive(PartialEq, Eq)]
pub enum FrameWord {
    Constant(u64),
    /// Has its own small index.
    Writable(usize),
}

/// One thread's working memory for one translation.
pub struct Frame {
    words: Vec<u64>,
    /// The word that `rbp` points to.
    base_index: usize,
}

impl FrameLayout {
    pub fn locate_constant(&mut self, constant: u64) -> Location {
        locate_field(FIELD_COUNT + self.constants.insert_full(constant).0)
    }

    /// Returns the word at `offset` from `rbp`, unless only the trampoline may access it or it does not exist.
    pub fn classify_word(&self, offset: i32) -> Option<FrameWord> {
        const WRITABLE_FIELDS: [Location; 3] = [SCRATCH, EXIT_SOURCE, CALL_SOURCE];
        let location = Location::from_offset(RBP, offset);
        let distance = offset.abs_diff(FIRST_SLOT_OFFSET) as usize / 8;
        if offset % 8 != 0 {
            None
        } else if offset >= FIRST_SLOT_OFFSET {
            (distance < self.slot_count.max(REGISTER_COUNT))
                .then_some(FrameWord::Writable(WRITABLE_FIELDS.len() + distance))
        } else if distance > FIELD_COUNT {
            self.constants.get_index(distance - FIELD_COUNT - 1).copied().map(FrameWord::Constant)
        } else {
            WRITABLE_FIELDS.iter().position(|&field| field == location).map(FrameWord::Writable)
        }
    }

    pub fn create_frame(&self) -> Frame {
        let field_count = FIELD_COUNT + self.constants.len();
        let words = vec![0; field_count + self.slot_count.max(REGISTER_COUNT)];
        let mut frame =
            Frame { words, base_index: field_count + (-FIRST_SLOT_OFFSET / 8) as usize };
        for (index, &constant) in (FIELD_COUNT..).zip(&self.constants) {
            *frame.get_word(locate_field(index)) = constant;
        }
        frame
    }
}

impl Frame {
    /// Returns the field or slot at `location`.
    pub fn get_word(&mut self, location: Location) -> &mut u64 {
        &mut self.words[self.base_index.wrapping_add_signed(get_offset(location) / 8)]
    }

    pub fn get_register_slots(&mut self) -> &mut [u64; REGISTER_COUNT] {
        let first_index = self.base_index.wrapping_add_signed(FIRST_SLOT_OFFSET as isize / 8);
        self.words[first_index..].first_chunk_mut().expect("a frame has a slot for each register")
    }

    pub fn get_base_pointer(&mut self) -> *mut u64 {
        self.words.as_mut_ptr().wrapping_add(self.base_index)
    }
}

/// Where translated code jumps to leave.
#[derive(Clone, Copy)]
pub struct Trampoline {
    /// An `extern "sysv64" fn(base_pointer) -> bool`, which returns whether the guest's memory access faulted.
    pub entry: Label,
    /// Expects [`Convention::SLOTS`].
    pub exit: Label,
    /// Expects [`Convention::get_standard`].
    pub call_exit: Label,
    /// The same, and reports [`CALL_SOURCE`].
    pub unknown_callee_exit: Label,
    /// Expects [`Convention::get_standard`] with the pc in `ra`.
    pub return_exit: Label,
    /// Only saves the budget.
    pub fault_exit: Label,
    /// Follows a return that empties the host stack.
    pub stack_bottom: Label,
}

/// `continuations` has the label for a return to each pc, for when the host stack is empty.
pub fn emit_trampoline(
    layout: &mut Layout,
    continuations: Vec<(u64, Label)>,
    uses_upper_registers: bool,
) -> Trampoline {
    let [entry, exit, call_exit, unknown_callee_exit, return_exit, fault_exit, stack_bottom] =
        [(); _].map(|()| layout.create_label());
    let standard = Convention::get_standard(uses_upper_registers);
    let return_address = standard.registers[usize::from(RA)].expect("ra has a host register");
    layout.define_fragment(
        entry,
        0.0,
        emit_prologue(uses_upper_registers),
        Ending::Jump(stack_bottom),
    );
    layout.define_fragment(exit, 0.0, emit_epilogue(false), Ending::Indirect);
    layout.define_fragment(fault_exit, 0.0, emit_epilogue(true), Ending::Indirect);

    let mut assembler = Assembler::default();
    layout.add_call_table(continuations, return_address, return_exit).emit_call(&mut assembler);
    layout.define_fragment(stack_bottom, 0.0, assembler, Ending::Jump(stack_bottom));

    let mut assembler = Assembler::default();
    assembler.emit_move(8, RAX, return_address);
    layout.define_fragment(return_exit, 0.0, assembler, Ending::Jump(call_exit));

    let mut assembler = Assembler::default();
    for (register, host) in (PC..).zip(standard.registers) {
        host.into_iter().for_each(|host| assembler.emit_move(8, locate_slot(register), host));
    }
    layout.define_fragment(call_exit, 0.0, assembler, Ending::Jump(exit));

    let mut assembler = Assembler::default();
    assembler.emit_move(8, RDX, CALL_SOURCE);
    assembler.emit_move(8, EXIT_SOURCE, RDX);
    layout.define_fragment(unknown_callee_exit, 0.0, assembler, Ending::Jump(call_exit));
    Trampoline {
        entry,
        exit,
        call_exit,
        unknown_callee_exit,
        return_exit,
        fault_exit,
        stack_bottom,
    }
}

fn emit_prologue(uses_upper_registers: bool) -> Assembler {
    let mut assembler = Assembler::default();
    for register in CALLEE_SAVED_REGISTERS {
        assembler.emit_unary(Unary::Push, 4, HostRegister(register));
    }
    assembler.emit_move(8, RBP, RDI);
    assembler.emit_move(8, HOST_STACK_POINTER, RSP);
    assembler.emit_lea(8, RAX, MemoryOperand::from_offset(RSP, -MAX_STACK_BYTES));
    assembler.emit_move(8, STACK_LIMIT, RAX);
    assembler.emit_move(8, BUDGET, SAVED_BUDGET);
    for &register in
        ALLOCATABLE_REGISTERS.iter().chain(list_host_registers(true, uses_upper_registers))
    {
        assembler.emit_move(8, register, locate_initial_value(register));
    }
    assembler.emit_unary(Unary::Call, 4, ENTRY_ADDRESS);
    assembler
}

fn emit_epilogue(is_fault: bool) -> Assembler {
    let mut assembler = Assembler::default();
    if !is_fault {
        assembler.add_hint(Hint::Exit);
    }
    assembler.emit_move(8, SAVED_BUDGET, BUDGET);
    assembler.emit_move(8, RSP, HOST_STACK_POINTER);
    assembler.emit_move(8, RAX, Immediate(is_fault.into()));
    for register in CALLEE_SAVED_REGISTERS.into_iter().rev() {
        assembler.emit_unary(Unary::Pop, 4, HostRegister(register));
    }
    assembler.emit_return();
    assembler
}
