//! Selects x86 instructions for statements. Any operand may be in a host register or in the frame,
//! and `rax` is the only scratch register.

use gerdt_vm::instruction::{Condition, Operation, Register};

use super::allocation::RegisterMap;
use super::frame::{SAVED_OPERAND, locate_register};
use super::ir::{Expression, Operand, Statement, Sum, is_word_operation};
use super::x86::Source::Immediate;
use super::x86::{
    Arithmetic, Assembler, ConditionCode, HostRegister, Location, MemoryOperand, RAX, RDI, RDX,
    Shift, Source,
};

pub struct StatementEmitter<'a> {
    pub assembler: &'a mut Assembler,
    pub map: &'a RegisterMap,
}

impl StatementEmitter<'_> {
    pub fn emit_statement(&mut self, statement: &Statement) {
        let destination = self.locate_term(statement.destination).unwrap_or(RAX.into());
        if let Some(increment) = self.find_increment(statement) {
            return self.assembler.emit_arithmetic(Arithmetic::Add, 8, destination, increment);
        }
        let target = if let Location::Register(register) = destination { register } else { RAX };

        let value = self.emit_value(statement, target);
        self.emit_copy(destination, value.into());
    }

    /// Returns what `statement` adds to its destination, if a single `add` to memory could do that.
    fn find_increment(&self, statement: &Statement) -> Option<Source> {
        let Expression::Sum { sum: Sum { base, index, shift: 0, offset }, is_word } =
            statement.expression
        else {
            return None;
        };
        if is_word && statement.needs_upper_half || ![base, index].contains(&statement.destination)
        {
            return None;
        }
        match (self.locate_term(if base == statement.destination { index } else { base }), offset) {
            (None, _) => Some(Immediate(offset)),
            (Some(Location::Register(register)), 0) => Some(register.into()),
            _ => None,
        }
    }

    /// Returns the register that holds the value of `statement`. Only `target` and `rax` change.
    fn emit_value(&mut self, statement: &Statement, target: HostRegister) -> HostRegister {
        let is_word = match statement.expression {
            Expression::Sum { is_word, .. } | Expression::RotateRight { is_word, .. } => is_word,
            Expression::Binary { operation, .. } => is_word_operation(operation),
            _ => false,
        };
        let width = if is_word { 4 } else { 8 };
        let mut value = target;
        match statement.expression {
            Expression::Constant(constant) => self.assembler.emit_constant(target, constant),
            Expression::Sum { sum, .. } => value = self.emit_sum(target, sum),
            Expression::Binary { operation, left, right }
                if statement.expected_divisor.is_some() =>
            {
                let operands = [left, right].map(|operand| self.locate_operand(operand));
                value = self.emit_division(operation, width, operands, statement.expected_divisor);
            }
            Expression::Binary { operation, left, right } => {
                value = self.emit_binary(
                    operation,
                    width,
                    target,
                    self.locate_operand(left),
                    self.locate_operand(right),
                );
            }
            Expression::Extend { source, byte_count, is_signed } => {
                self.assembler.emit_extension(
                    byte_count,
                    is_signed,
                    target,
                    locate_register(self.map, source),
                );
            }
            Expression::RotateRight { source, amount, .. } => {
                self.assembler.emit_right_rotation(
                    width,
                    target,
                    locate_register(self.map, source),
                    amount,
                );
            }
            Expression::Load { address, byte_count, is_signed } => {
                let address = self.prepare_guest_address(address);
                let is_signed = is_signed && (statement.needs_upper_half || byte_count < 4);
                self.assembler.emit_extension(
                    byte_count,
                    is_signed,
                    target,
                    Location::Memory(address),
                );
            }
            Expression::Store { address, byte_count, value } => {
                self.emit_store(address, byte_count, value)
            }
        }
        if is_word && statement.needs_upper_half {
            self.assembler.emit_extension(4, true, target, value);
            return target;
        }
        value
    }

    /// Sets the flags, and returns the code that then holds if `condition` is met.
    /// It changes `rax` only for two different memory operands.
    pub fn emit_comparison(
        &mut self,
        condition: Condition,
        left: Source,
        right: Source,
    ) -> ConditionCode {
        let (code, swapped_code) = match condition {
            Condition::Eq | Condition::Ne => (ConditionCode::EQUAL, ConditionCode::EQUAL),
            Condition::Lt | Condition::Ge => (ConditionCode::LESS, ConditionCode::GREATER),
            Condition::Ltu | Condition::Geu => (ConditionCode::BELOW, ConditionCode::ABOVE),
        };
        let (code, left, right) = match (left, right) {
            _ if left == right => (code, RAX.into(), RAX.into()),
            _ if is_in_memory(left) && is_in_memory(right) => {
                (code, self.load_source(left).into(), right)
            }
            (Source::Location(left), _) => (code, left, right),
            (Immediate(_), Source::Location(right)) => (swapped_code, right, left),
            (Immediate(_), Immediate(_)) => {
                self.assembler.emit_move(8, SAVED_OPERAND, left);
                (code, SAVED_OPERAND, right)
            }
        };
        self.assembler.emit_arithmetic(Arithmetic::Cmp, 8, left, right);
        if matches!(condition, Condition::Ne | Condition::Ge | Condition::Geu) {
            !code
        } else {
            code
        }
    }

    /// Executes the convertible `statements` only if `condition` evaluates to `expected`.
    /// Returns the code that then holds.
    pub fn emit_conditional_statements(
        &mut self,
        statements: &[Statement],
        (condition, left, right): (Condition, Operand, Operand),
        expected: bool,
    ) -> ConditionCode {
        let mut first_value = statements.first().map(|statement| self.emit_value(statement, RAX));
        let code =
            self.emit_comparison(condition, self.locate_operand(left), self.locate_operand(right));
        let code = if expected { code } else { !code };
        for statement in statements {
            let value = first_value.take().unwrap_or_else(|| self.emit_value(statement, RAX));
            match locate_register(self.map, statement.destination) {
                Location::Register(destination) => {
                    self.assembler.emit_conditional_move(code, destination, value)
                }
                slot => {
                    self.emit_copy(RAX.into(), value.into());
                    self.assembler.emit_conditional_move(!code, RAX, slot);
                    self.emit_copy(slot, RAX.into());
                }
            }
        }
        code
    }

    pub fn locate_operand(&self, operand: Operand) -> Source {
        match operand {
            Operand::Register(register) => locate_register(self.map, register).into(),
            Operand::Immediate(value) => Immediate(value),
        }
    }

    fn locate_term(&self, register: Register) -> Option<Location> {
        (register != 0).then(|| locate_register(self.map, register))
    }

    /// Copies 64 bits, through `rax` if both operands are in memory.
    fn emit_copy(&mut self, destination: Location, source: Source) {
        match destination {
            _ if source == destination.into() => {}
            Location::Memory(_) if is_in_memory(source) => {
                self.assembler.emit_move(8, RAX, source);
                self.assembler.emit_move(8, destination, RAX);
            }
            _ => self.assembler.emit_move(8, destination, source),
        }
    }

    /// Returns the register that holds `source`, which is `rax` if it had to be loaded.
    fn load_source(&mut self, source: Source) -> HostRegister {
        if let Source::Location(Location::Register(register)) = source {
            return register;
        }
        self.assembler.emit_move(8, RAX, source);
        RAX
    }

    /// Returns `sum` as an operand, with its unmapped terms added up in `rax`.
    fn prepare_address(&mut self, sum: Sum) -> MemoryOperand {
        let address = MemoryOperand { offset: sum.offset, ..MemoryOperand::default() };
        match [sum.base, sum.index].map(|term| self.locate_term(term)) {
            [Some(base @ Location::Memory(_)), Some(index @ Location::Memory(_))] => {
                self.assembler.emit_move(8, RAX, index);
                if sum.shift > 0 {
                    self.assembler.emit_shift(Shift::Shl, 8, RAX, sum.shift);
                }
                self.assembler.emit_arithmetic(Arithmetic::Add, 8, RAX, base);
                MemoryOperand { base: Some(RAX), ..address }
            }
            terms => {
                let [base, index] =
                    terms.map(|term| term.map(|location| self.load_source(location.into())));
                MemoryOperand { base, index, shift: sum.shift, ..address }
            }
        }
    }

    fn prepare_guest_address(&mut self, sum: Sum) -> MemoryOperand {
        MemoryOperand { is_guest: true, ..self.prepare_address(sum) }
    }

    fn emit_store(&mut self, address: Sum, byte_count: u8, value: Operand) {
        let (address, mut value) =
            (self.prepare_guest_address(address), self.locate_operand(value));
        let needs_second_scratch =
            is_in_memory(value) && [address.base, address.index].contains(&Some(RAX));
        if needs_second_scratch {
            let scratch =
                if [address.base, address.index].contains(&Some(RDX)) { RDI } else { RDX };
            self.assembler.emit_move(8, SAVED_OPERAND, scratch);
            self.assembler.emit_move(8, scratch, value);
            self.assembler.emit_move(byte_count, Location::Memory(address), scratch);
            return self.assembler.emit_move(8, scratch, SAVED_OPERAND);
        }
        if is_in_memory(value) {
            value = self.load_source(value).into();
        }
        self.assembler.emit_move(byte_count, Location::Memory(address), value);
    }

    /// Returns the register that holds `sum`: `target`, `rax`, or the source of a plain copy.
    /// If `target` is `rax` and at most one term is unmapped, the flags stay unchanged.
    pub fn emit_sum(&mut self, target: HostRegister, sum: Sum) -> HostRegister {
        // `add` is shorter than `lea` and can read memory.
        let prefers_add =
            |term: Location| target != RAX && (term == target.into() || is_in_memory(term.into()));
        match (self.locate_term(sum.base), self.locate_term(sum.index), sum.offset) {
            (Some(Location::Register(base)), None, 0) => return base,
            (Some(base), None, 0) => self.emit_copy(target.into(), base.into()),
            (Some(base), None, offset) if prefers_add(base) => {
                return self.emit_binary(Operation::Add, 8, target, base.into(), Immediate(offset));
            }
            (Some(base), Some(index), 0)
                if sum.shift == 0 && (prefers_add(base) || prefers_add(index)) =>
            {
                return self.emit_binary(Operation::Add, 8, target, base.into(), index.into());
            }
            (None, Some(index), 0) if target != RAX => {
                return self.emit_shift(
                    Shift::Shl,
                    8,
                    target,
                    index.into(),
                    Immediate(sum.shift.into()),
                );
            }
            _ => {
                let address = self.prepare_address(sum);
                self.assembler.emit_lea(8, target, address);
            }
        }
        target
    }

    /// Computes the low `width` bytes of the value in `target` or in `rax`, and returns which.
    fn emit_binary(
        &mut self,
        operation: Operation,
        width: u8,
        target: HostRegister,
        mut left: Source,
        mut right: Source,
    ) -> HostRegister {
        use Operation::*;
        let kind = match operation {
            Add | Addw => Some(Arithmetic::Add),
            Sub | Subw => Some(Arithmetic::Sub),
            And => Some(Arithmetic::And),
            Or => Some(Arithmetic::Or),
            Xor => Some(Arithmetic::Xor),
            Mul | Mulw => None,
            Sll | Sllw => return self.emit_shift(Shift::Shl, width, target, left, right),
            Srl | Srlw => return self.emit_shift(Shift::Shr, width, target, left, right),
            Sra | Sraw => return self.emit_shift(Shift::Sar, width, target, left, right),
            Slt | Sltu => {
                let code = self.emit_comparison(
                    if operation == Slt { Condition::Lt } else { Condition::Ltu },
                    left,
                    right,
                );
                self.assembler.emit_condition_value(code, target);
                return target;
            }
            Mulh | Mulhsu | Mulhu => return self.emit_high_product(operation, left, right),
            Div | Divu | Rem | Remu | Divw | Divuw | Remw | Remuw => {
                return self.emit_division(operation, width, [left, right], None);
            }
        };
        if kind != Some(Arithmetic::Sub) && (right == target.into() || matches!(left, Immediate(_)))
        {
            (left, right) = (right, left);
        }
        let target = if right == target.into() && left != right { RAX } else { target };
        self.emit_copy(target.into(), left);
        match kind {
            Some(kind) => self.assembler.emit_arithmetic(kind, width, target, right),
            None => self.assembler.emit_multiplication(width, target, right),
        }
        target
    }

    /// x86 masks the amount to the operand's width, as RISC-V does.
    fn emit_shift(
        &mut self,
        kind: Shift,
        width: u8,
        target: HostRegister,
        value: Source,
        amount: Source,
    ) -> HostRegister {
        if let Immediate(amount) = amount {
            self.emit_copy(target.into(), value);
            self.assembler.emit_shift(kind, width, target, amount as u8);
        } else {
            let location =
                if let Source::Location(location) = value { location } else { SAVED_OPERAND };
            self.emit_copy(location, value);
            let amount = self.load_source(amount);
            self.assembler.emit_variable_shift(kind, width, target, location, amount);
        }
        target
    }
}

fn is_in_memory(source: Source) -> bool {
    matches!(source, Source::Location(Location::Memory(_)))
}
