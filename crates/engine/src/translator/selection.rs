//! Selects the x86 instructions for each expression.

use gerdt_vm::instruction::Condition;

use super::allocator::BlockEmitter;
use super::frame::BUDGET;
use super::ir::{Comparison, ComparisonKind, Expression, Operator, Sum, Value};
use super::x86::Source::Immediate;
use super::x86::{
    Arithmetic, ConditionCode, HostRegister, Location, MemoryOperand, Shift, Source, Unary,
};

impl BlockEmitter<'_> {
    /// Returns the register that holds the result, if `expression` has one.
    pub fn emit_expression(&mut self, expression: Expression) -> Option<HostRegister> {
        if matches!(
            expression,
            Expression::Sum { .. } | Expression::Binary { .. } | Expression::Wide { .. }
        ) {
            self.state.flags = None;
        }
        Some(match expression {
            Expression::Parameter | Expression::Constant(_) => {
                unreachable!("they belong to no block")
            }
            Expression::Sum { sum, width: 8 } if self.emit_accumulation(sum).is_some() => {
                return None;
            }
            Expression::Sum { sum, width } => self.emit_sum(sum, width),
            Expression::Binary { operator, width, left, right } => {
                self.emit_binary(operator, width, left, right)
            }
            Expression::Wide { operation, left, right, expected_divisor, can_fault } => {
                self.emit_wide(operation, left, right, expected_divisor, can_fault)
            }
            Expression::Extract { source, byte_offset, byte_count, is_signed } => {
                let mut source = self.prepare_location(source);
                let result = self.allocate_result(None, 0);
                if byte_offset > 0 {
                    self.assembler.emit_right_rotation(8, result, source, 8 * byte_offset);
                    source = result.into();
                }
                self.assembler.emit_extension(byte_count, is_signed, result, source);
                result
            }
            Expression::SwapBytes { source, width } => {
                let result = self.copy_to_result(source, width, Immediate(0));
                self.assembler.emit_byte_swap(width, result);
                result
            }
            Expression::Flag(comparison) => {
                let code = self.emit_comparison(comparison);
                let result = self.allocate_result(None, 0);
                self.assembler.emit_condition_value(code, result);
                result
            }
            Expression::Select { comparison, left, right } => {
                self.emit_selection(comparison, left, right)
            }
            Expression::AddCarry { comparison, left, right } => {
                self.emit_carry(comparison);
                self.emit_arithmetic(Arithmetic::AddCarry, 8, left, right)
            }
            Expression::Load { address, byte_count, is_signed } => {
                let source = self.prepare_guest_address(address);
                let result = self.allocate_result(None, 0);
                match result.is_vector() {
                    true => self.assembler.emit_move(byte_count, result, source),
                    false => self.assembler.emit_extension(byte_count, is_signed, result, source),
                }
                result
            }
            Expression::Store { address, byte_count, source } => {
                let source = self.prepare_direct_source(source, byte_count);
                let destination = self.prepare_guest_address(address);
                self.assembler.emit_move(byte_count, destination, source);
                return None;
            }
            Expression::Charge { comparison, step_count } => {
                let code = self.emit_comparison(comparison);
                let scratch = self.allocate_scratch(None);
                self.assembler.emit_lea(
                    8,
                    scratch,
                    MemoryOperand::from_offset(BUDGET, -i32::from(step_count)),
                );
                self.assembler.emit_conditional_move(code, BUDGET, scratch);
                return None;
            }
            _ => return self.emit_float_expression(expression),
        })
    }

    /// Returns `value` as a register or an immediate operand.
    fn prepare_direct_source(&mut self, value: Value, width: u8) -> Source {
        self.find_immediate(value, width).unwrap_or_else(|| self.prepare_register(value).into())
    }

    fn prepare_address(&mut self, sum: Sum) -> MemoryOperand {
        let [base, index] =
            [sum.base, sum.index].map(|term| term.map(|value| self.prepare_register(value)));
        MemoryOperand {
            base,
            index,
            shift: sum.shift,
            offset: sum.offset,
            is_guest: false,
            is_wide: sum.is_wide,
        }
    }

    pub fn prepare_guest_address(&mut self, sum: Sum) -> Location {
        Location::Memory(MemoryOperand { is_guest: true, ..self.prepare_address(sum) })
    }

    /// Returns the result's register with `value` in it. The prepared `other` operand stays valid.
    pub fn copy_to_result(&mut self, value: Value, width: u8, other: Source) -> HostRegister {
        let source = self.locate_value(value, width);
        let excluded_mask = if source == other { 0 } else { other.get_register_mask() };
        let result = self.allocate_result(self.find_dying_register(value), excluded_mask);
        self.assembler.emit_copy(result, source);
        result
    }

    /// Whether overwriting `right` needs fewer moves than overwriting `left`.
    fn prefers_swap(&self, left: Value, right: Value) -> bool {
        let rank_operand = |value| match self.find_dying_register(value) {
            Some(register) => 2 + u8::from(Some(register) == self.get_hint()),
            None => self.find_register(value).is_some().into(),
        };
        self.tree.get_constant(right).is_none() && rank_operand(right) > rank_operand(left)
    }

    fn emit_arithmetic(
        &mut self,
        kind: Arithmetic,
        width: u8,
        mut left: Value,
        mut right: Value,
    ) -> HostRegister {
        if kind != Arithmetic::Sub && self.prefers_swap(left, right) {
            (left, right) = (right, left);
        }
        let source = self.prepare_source(right, width);
        let result = self.copy_to_result(left, width, source);
        self.assembler.emit_arithmetic(kind, width, result, source);
        result
    }

    /// Adds a register or a constant to a spilled value in its slot, if `sum` allows that.
    fn emit_accumulation(&mut self, sum: Sum) -> Option<()> {
        let (accumulator, addend) = match (sum.base?, sum.index, sum.shift, sum.offset) {
            (base, None, _, offset) => (base, Immediate(offset)),
            (base, Some(index), 0, 0) if let Some(register) = self.find_register(base) => {
                (index, register.into())
            }
            (base, Some(index), 0, 0) => (base, self.find_register(index)?.into()),
            _ => return None,
        };
        let slot = self.reuse_slot(accumulator)?;
        self.assembler.emit_arithmetic(Arithmetic::Add, 8, slot, addend);
        Some(())
    }

    fn emit_sum(&mut self, sum: Sum, width: u8) -> HostRegister {
        if let Sum { base: Some(left), index: Some(right), shift: 0, offset: 0, .. } = sum
            && [left, right].iter().any(|&value| self.find_register(value).is_none())
        {
            return self.emit_arithmetic(Arithmetic::Add, width, left, right);
        }
        let address = self.prepare_address(sum);
        let dying_register =
            [sum.base, sum.index].into_iter().find_map(|term| self.find_dying_register(term?));
        let result = self.allocate_result(self.get_hint().or(dying_register), 0);
        // `add` is shorter than `lea`.
        let addend = match (address.base, address.index, address.shift, address.offset) {
            (Some(base), None, _, offset) if base == result => Immediate(offset),
            (Some(base), Some(index), 0, 0) if base == result => index.into(),
            (Some(base), Some(index), 0, 0) if index == result => base.into(),
            _ => {
                self.assembler.emit_lea(width, result, address);
                return result;
            }
        };
        self.assembler.emit_arithmetic(Arithmetic::Add, width, result, addend);
        result
    }

    fn emit_binary(
        &mut self,
        operator: Operator,
        width: u8,
        left: Value,
        right: Value,
    ) -> HostRegister {
        match operator {
            Operator::Sub if self.tree.get_constant(left) == Some(0) => {
                let result = self.copy_to_result(right, width, Immediate(0));
                self.assembler.emit_unary(Unary::Neg, width, result);
                result
            }
            Operator::Sub => self.emit_arithmetic(Arithmetic::Sub, width, left, right),
            Operator::And => self.emit_arithmetic(Arithmetic::And, width, left, right),
            Operator::Or => self.emit_arithmetic(Arithmetic::Or, width, left, right),
            Operator::Xor => self.emit_arithmetic(Arithmetic::Xor, width, left, right),
            Operator::Mul if self.prefers_swap(left, right) => {
                self.emit_product(width, right, left)
            }
            Operator::Mul => self.emit_product(width, left, right),
            Operator::Shl => self.emit_shift(Shift::Shl, width, left, right),
            Operator::Shr => self.emit_shift(Shift::Shr, width, left, right),
            Operator::Sar => self.emit_shift(Shift::Sar, width, left, right),
            Operator::RotateRight => {
                let amount =
                    self.tree.get_constant(right).expect("a rotation's amount is constant");
                let source = self.prepare_location(left);
                let result = self.allocate_result(None, 0);
                self.assembler.emit_right_rotation(width, result, source, amount as u8);
                result
            }
        }
    }

    fn emit_product(&mut self, width: u8, left: Value, right: Value) -> HostRegister {
        let result;
        match self.prepare_source(right, width) {
            Immediate(factor) => {
                let source = self.prepare_location(left);
                result = self.allocate_result(None, 0);
                self.assembler.emit_constant_multiplication(width, result, source, factor);
            }
            Source::Location(source) => {
                result = self.copy_to_result(left, width, source.into());
                self.assembler.emit_multiplication(width, result, source);
            }
        }
        result
    }

    fn emit_shift(&mut self, kind: Shift, width: u8, value: Value, amount: Value) -> HostRegister {
        if let Some(amount) = self.tree.get_constant(amount) {
            let result = self.copy_to_result(value, width, Immediate(0));
            self.assembler.emit_shift(kind, width, result, amount as u8);
            return result;
        }
        let (amount, source) = (self.prepare_register(amount), self.prepare_location(value));
        let result = self.allocate_result(None, 0);
        self.assembler.emit_variable_shift(kind, width, result, source, amount);
        result
    }

    fn emit_selection(
        &mut self,
        comparison: Comparison,
        mut left: Value,
        mut right: Value,
    ) -> HostRegister {
        let mut code = self.emit_comparison(comparison);
        // `cmov` has no immediate operand.
        if self.prefers_swap(left, right)
            || self.tree.get_constant(right).is_some() && self.find_dying_register(left).is_none()
        {
            (code, left, right) = (!code, right, left);
        }
        let source = self.prepare_location(right);
        let result = self.copy_to_result(left, 8, source.into());
        self.assembler.emit_conditional_move(!code, result, source);
        result
    }

    /// Sets the carry flag to the result of the unsigned `comparison`, for an instruction that changes the flags.
    fn emit_carry(&mut self, Comparison { width, left, right, .. }: Comparison) {
        let (left, right) = (self.prepare_register(left), self.prepare_source(right, width));
        self.assembler.emit_arithmetic(Arithmetic::Cmp, width, left, right);
        self.state.flags = None;
    }

    /// Sets the flags unless they are set, and returns the code that holds if `comparison` does.
    pub fn emit_comparison(&mut self, comparison: Comparison) -> ConditionCode {
        let operands = comparison.get_operands();
        if let ComparisonKind::Float(predicate) = comparison.kind {
            let code = self.emit_float_comparison(operands, predicate);
            return if comparison.condition == Condition::Ne { code } else { !code };
        }
        let is_swapped = self.tree.get_constant(comparison.left).is_some();
        if self.state.flags.replace(operands) != Some(operands) {
            let Comparison { width, left, right, kind, .. } = comparison;
            let (left, right) = if is_swapped { (right, left) } else { (left, right) };
            let right = self.prepare_source(right, width);
            let left = match right {
                Source::Location(Location::Memory(_)) => self.prepare_register(left).into(),
                _ => self.prepare_location(left),
            };
            match (left, right) {
                _ if kind == ComparisonKind::BitTest => {
                    self.assembler.emit_test(width, left, right)
                }
                (Location::Register(_), Immediate(0)) => {
                    self.assembler.emit_test(width, left, left.into())
                }
                _ => self.assembler.emit_arithmetic(Arithmetic::Cmp, width, left, right),
            }
        }
        let code = match (comparison.condition, is_swapped) {
            (Condition::Eq | Condition::Ne, _) => ConditionCode::EQUAL,
            (Condition::Lt | Condition::Ge, false) => ConditionCode::LESS,
            (Condition::Lt | Condition::Ge, true) => ConditionCode::GREATER,
            (Condition::Ltu | Condition::Geu, false) => ConditionCode::BELOW,
            (Condition::Ltu | Condition::Geu, true) => ConditionCode::ABOVE,
        };
        let is_negated =
            matches!(comparison.condition, Condition::Ne | Condition::Ge | Condition::Geu);
        if is_negated { !code } else { code }
    }
}
