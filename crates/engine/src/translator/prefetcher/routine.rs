//! Native code that repeats the statements of an address slice.
//!
//! It cannot change a guest's state: it writes only host registers and its own stack frame. It
//! cannot fault either: it runs only where the constant addresses of its loads are readable, and a prefetch never faults.

use std::io;

use gerdt_vm::instruction::{Operation, Register};

use super::address_slice::{Operand, Statement};
use crate::address_space::AddressSpace;
use crate::mapping::Mapping;
use crate::translator::x86::Source::Immediate;
use crate::translator::x86::{
    Arithmetic, Assembler, ConditionCode, HostRegister, Label, Location, MemoryOperand, RAX, RDI,
    RDX, RSP, Shift, Unary,
};

/// Holds a constant right operand or a divisor. `rax` and `rdx` are the other temporaries.
const RCX: HostRegister = HostRegister(1);
/// The second argument: the host address of guest address 0.
const RSI: HostRegister = HostRegister(6);
/// The registers that hold guest registers. The first argument's comes last.
const GUEST_ENCODINGS: [u8; 11] = [8, 9, 10, 11, 3, 5, 12, 13, 14, 15, RDI.0];
const CALLEE_SAVED_ENCODINGS: [u8; 6] = [3, 5, 12, 13, 14, 15];

pub struct Routine {
    code: Mapping,
    /// The address and size of each load. A job with a shorter file or less RAM may lack one.
    loads: Vec<(u64, usize)>,
}

struct RoutineEmitter {
    code: Assembler,
    /// One bit per guest register in use.
    used_mask: u32,
}

impl Routine {
    /// Returns `None` if `statements` use more registers than the host has.
    pub fn compile(statements: &[Statement]) -> io::Result<Option<Self>> {
        let used_mask = statements.iter().fold(0, |mask, statement| {
            mask | statement.get_source_mask() | statement.get_destination_mask()
        });
        if used_mask.count_ones() as usize > GUEST_ENCODINGS.len() {
            return Ok(None);
        }
        let code = RoutineEmitter { code: Assembler::default(), used_mask }.emit_loop(statements);
        let code = Mapping::from_code(code.len(), |memory| memory.copy_from_slice(&code))?;
        let loads = statements.iter().filter_map(|statement| match *statement {
            Statement::Load { address, byte_count, .. } => {
                Some((address.into(), byte_count.into()))
            }
            _ => None,
        });
        Ok(Some(Self { code, loads: loads.collect() }))
    }

    /// Runs `iteration_count > 0` iterations from `registers`. If the last statement is a prefetch,
    /// it returns that one's last guest address.
    pub fn prefetch_lines(
        &self,
        registers: &[u64; 32],
        space: &AddressSpace,
        iteration_count: u64,
    ) -> u32 {
        if !self.loads.iter().all(|&(address, byte_count)| space.is_readable(address, byte_count)) {
            return 0;
        }
        // SAFETY: `emit_loop` produces this signature. The code reads `registers` and `space`, restores the
        // callee-saved registers and never divides by 0 or with an overflow.
        unsafe {
            let function: extern "sysv64" fn(&[u64; 32], *const u8, u64) -> u32 =
                std::mem::transmute(self.code.get_pointer(0));
            function(registers, space.mapping.get_pointer(0), iteration_count)
        }
    }
}

impl RoutineEmitter {
    fn emit_loop(mut self, statements: &[Statement]) -> Vec<u8> {
        let saved_registers = CALLEE_SAVED_ENCODINGS.map(HostRegister).into_iter().chain([RDX]);
        saved_registers.clone().for_each(|host| self.code.emit_unary(Unary::Push, 4, host));
        for register in (0..32).filter(|register| self.used_mask >> register & 1 == 1) {
            let host = self.get_host_register(register);
            self.code.emit_move(8, host, Location::from_offset(RDI, 8 * i32::from(register)));
        }
        let loop_offset = self.code.get_size_bytes();
        statements.iter().for_each(|&statement| self.emit_statement(statement));
        // The pushed `rdx` is the iteration count.
        self.code.emit_arithmetic(Arithmetic::Sub, 8, Location::from_offset(RSP, 0), Immediate(1));
        self.code.emit_branch(ConditionCode::GREATER, Label(0), false);
        saved_registers.rev().for_each(|host| self.code.emit_unary(Unary::Pop, 4, host));
        self.code.emit_return();
        self.code.link_code(&[loop_offset])
    }

    fn get_host_register(&self, register: Register) -> HostRegister {
        let lower_mask = self.used_mask & ((1 << register) - 1);
        HostRegister(GUEST_ENCODINGS[lower_mask.count_ones() as usize])
    }

    /// Returns the register that holds `operand`, which is `temporary` for a constant.
    fn load_operand(&mut self, operand: Operand, temporary: HostRegister) -> HostRegister {
        match operand {
            Operand::Register(register) => return self.get_host_register(register),
            Operand::Constant(value) => self.code.emit_constant(temporary, value),
        }
        temporary
    }

    fn emit_statement(&mut self, statement: Statement) {
        match statement {
            Statement::Load { destination, address, byte_count, is_signed } => {
                let source = Location::from_offset(RSI, address as i32);
                self.code.emit_extension(
                    byte_count,
                    is_signed,
                    self.get_host_register(destination),
                    source,
                );
            }
            Statement::Prefetch { base, offset } => {
                let address = MemoryOperand::from_offset(self.get_host_register(base), offset);
                self.code.emit_lea(4, RAX, address);
                let address =
                    MemoryOperand { index: Some(RAX), ..MemoryOperand::from_offset(RSI, 0) };
                self.code.emit_prefetch(address);
            }
            Statement::Assign { destination, operation, operands: [left, right] } => {
                let (left, right) = (self.load_operand(left, RAX), self.load_operand(right, RCX));
                self.code.emit_copy(RAX, left.into());
                let (result, width) = emit_operation(&mut self.code, operation, right);
                self.code.emit_extension(width, true, self.get_host_register(destination), result);
            }
        }
    }
}

/// Applies `operation` to `rax` and `right`, and returns the result's register and width. A division
/// is exact only for a non-negative dividend and a positive divisor, as in the computation of an index.
fn emit_operation(
    code: &mut Assembler,
    operation: Operation,
    right: HostRegister,
) -> (HostRegister, u8) {
    use Operation::*;
    let width = match operation {
        Addw | Subw | Sllw | Srlw | Sraw | Mulw | Divw | Divuw | Remw | Remuw => 4,
        _ => 8,
    };
    match operation {
        Add | Addw => code.emit_arithmetic(Arithmetic::Add, width, RAX, right),
        Sub | Subw => code.emit_arithmetic(Arithmetic::Sub, width, RAX, right),
        Xor => code.emit_arithmetic(Arithmetic::Xor, width, RAX, right),
        Or => code.emit_arithmetic(Arithmetic::Or, width, RAX, right),
        And => code.emit_arithmetic(Arithmetic::And, width, RAX, right),
        Sll | Sllw => code.emit_variable_shift(Shift::Shl, width, RAX, RAX.into(), right),
        Srl | Srlw => code.emit_variable_shift(Shift::Shr, width, RAX, RAX.into(), right),
        Sra | Sraw => code.emit_variable_shift(Shift::Sar, width, RAX, RAX.into(), right),
        Mul | Mulw => code.emit_multiplication(width, RAX, right.into()),
        Mulh => code.emit_unary(Unary::Imul, width, right),
        Mulhu | Mulhsu => code.emit_unary(Unary::Mul, width, right),
        Slt | Sltu => {
            code.emit_arithmetic(Arithmetic::Cmp, width, RAX, right);
            let condition =
                if operation == Slt { ConditionCode::LESS } else { ConditionCode::BELOW };
            code.emit_condition_value(condition, RAX);
        }
        Div | Divu | Divw | Divuw | Rem | Remu | Remw | Remuw => {
            // The carry turns a divisor of 0 into 1.
            code.emit_copy(RCX, right.into());
            code.emit_arithmetic(Arithmetic::Cmp, width, RCX, Immediate(1));
            code.emit_arithmetic(Arithmetic::AddCarry, width, RCX, Immediate(0));
            code.emit_constant(RDX, 0);
            code.emit_unary(Unary::Div, width, RCX);
        }
    }
    let is_in_rdx = matches!(operation, Mulh | Mulhu | Mulhsu | Rem | Remu | Remw | Remuw);
    (if is_in_rdx { RDX } else { RAX }, width)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_that_another_job_cannot_read_is_skipped() {
        let space = AddressSpace::new(Default::default(), &[], None).unwrap();
        let load = Statement::Load {
            destination: 1,
            address: 0x6000_0000,
            byte_count: 8,
            is_signed: true,
        };
        let routine = Routine::compile(&[load, Statement::Prefetch { base: 1, offset: 8 }]);
        assert_eq!(routine.unwrap().unwrap().prefetch_lines(&[0; 32], &space, 1), 0);
    }

    #[test]
    fn operations_never_fault_and_predict_positive_operands() {
        use Operation::*;
        let space = AddressSpace::new(Default::default(), &[], None).unwrap();
        let values = [0, 1, 7, 0x1234_5678, 1 << 31, 1 << 32, 1 << 63, u64::MAX];
        let operations = [
            Add, Sub, Sll, Slt, Sltu, Xor, Srl, Sra, Or, And, Mul, Mulh, Mulhsu, Mulhu, Div, Divu,
            Rem, Remu, Addw, Subw, Sllw, Srlw, Sraw, Mulw, Divw, Divuw, Remw, Remuw,
        ];
        for operation in operations {
            let operands = [1, 2].map(Operand::Register);
            let mut statements = vec![Statement::Assign { destination: 3, operation, operands }];
            // The result passes through every host register.
            statements.extend((4..=11).map(|destination| {
                let operands = [Operand::Register(destination - 1), Operand::Constant(1)];
                Statement::Assign { destination, operation: Add, operands }
            }));
            statements.push(Statement::Prefetch { base: 11, offset: -8 });
            let routine = Routine::compile(&statements).unwrap().unwrap();
            for (left, right) in
                values.into_iter().flat_map(|left| values.map(|right| (left, right)))
            {
                let mut registers = [0; 32];
                registers[1..3].copy_from_slice(&[left, right]);
                let address = routine.prefetch_lines(&registers, &space, 3);
                if [left, right].iter().all(|value| (1..1 << 31).contains(value)) {
                    let expected = operation.compute_value(left, right) as u32;
                    assert_eq!(address, expected, "{operation:?} of {left} and {right}");
                }
            }
        }
    }
}
