//! Selects the x86 instructions for floating-point expressions.
//!
//! An operation without a single x86 instruction becomes a template, which the proof matches as a whole.
//! Most have a guard whose slow path calls the reference.

use gerdt_vm::float::{FloatOperation, Format, IntegerType, NAN_BOX, Rounding};
use gerdt_vm::instruction::{Condition, FloatInstruction};

use super::environment::{self, MAX_FLAGS, READ_FLAGS_CALL, WRITE_FLAGS_CALL};
use super::lowering::uses_host_rounding;
use crate::translator::allocator::BlockEmitter;
use crate::translator::equivalence::{Hint, Template, TemplateKind};
use crate::translator::frame::{CALL_OPERANDS, CALL_SELECTOR, FLAGS, RESERVATION, ROUNDING};
use crate::translator::ir::{Comparison, ComparisonKind, Expression, Sum, Value};
use crate::translator::x86::Source::Immediate;
use crate::translator::x86::{
    Arithmetic, Assembler, Bitwise, ConditionCode, FusedForm, HostRegister, Location,
    MemoryOperand, Predicate, Scalar, Shift, Source, Unary,
};

impl BlockEmitter<'_> {
    /// Returns the register that holds the result, if `expression` has one.
    pub fn emit_float_expression(&mut self, expression: Expression) -> Option<HostRegister> {
        Some(match expression {
            Expression::Float { instruction, index, operands, memory_operand } => self
                .emit_float_instruction(
                    instruction,
                    index,
                    &Vec::from_iter(operands.into_iter().flatten()),
                    memory_operand,
                ),
            Expression::FloatBitwise { kind, left, right } => {
                let left = self.prepare_register(left);
                // A memory operand has 16 bytes, which may exceed the last slot.
                let right = match self.tree.get_constant(right) {
                    Some(bits) => self.locate_constant(bits),
                    None => self.prepare_register(right).into(),
                };
                let result = self.allocate_result(None, 0);
                self.assembler.emit_bitwise(kind, result, left, right);
                result
            }
            Expression::Transfer { source, width } => {
                let source = self.prepare_register(source);
                let result = self.allocate_result(None, 0);
                self.assembler.emit_move(width, result, source);
                result
            }
            Expression::Blend { comparison, format, left, right } => {
                self.emit_blend(comparison, format, [right, left])
            }
            Expression::RaiseFlags(comparison) => {
                self.emit_comparison(comparison);
                return None;
            }
            Expression::Canonicalize { source, format } => {
                let result = self.copy_to_result(source, 8, Immediate(0));
                self.start_template(Template::new(TemplateKind::Canonicalize(format), result));
                self.assembler.emit_scalar_comparison(false, format, result, result);
                self.emit_nan_if(ConditionCode::PARITY, format, result)
            }
            Expression::Unbox(source) => {
                let scratch = self.allocate_scratch(None);
                let (result, limit) =
                    (self.copy_to_result(source, 8, Immediate(0)), self.locate_constant(NAN_BOX));
                self.start_template(Template {
                    scratch,
                    ..Template::new(TemplateKind::Unbox, result)
                });
                self.assembler.emit_move(8, scratch, result);
                self.assembler.emit_arithmetic(Arithmetic::Cmp, 8, scratch, limit);
                self.emit_nan_if(ConditionCode::BELOW, Format::Single, result)
            }
            Expression::ReadRounding => {
                let result = self.allocate_result(None, 0);
                self.start_template(Template::new(TemplateKind::ReadRounding, result));
                self.assembler.emit_move(8, result, ROUNDING);
                result
            }
            Expression::ReadFlags => {
                let result = self.allocate_result(None, 0);
                let slow_code = self.create_call(READ_FLAGS_CALL, &[], Some(result));
                self.start_template(Template::new(TemplateKind::ReadFlags, result));
                self.assembler.emit_move(8, result, FLAGS);
                self.assembler.emit_arithmetic(
                    Arithmetic::Cmp,
                    8,
                    result,
                    Immediate(MAX_FLAGS as i32),
                );
                self.assembler.emit_guarded(ConditionCode::ABOVE, slow_code, &Assembler::default());
                result
            }
            Expression::WriteFlags(source) => {
                let source = self.prepare_register(source);
                let slow_code = self.create_call(WRITE_FLAGS_CALL, &[source], None);
                self.start_template(Template::new(TemplateKind::WriteFlags, source));
                self.assembler.emit_arithmetic(Arithmetic::Cmp, 8, source, FLAGS);
                self.assembler.emit_guarded(
                    !ConditionCode::EQUAL,
                    slow_code,
                    &Assembler::default(),
                );
                return None;
            }
            Expression::ExchangeReservation(source) => {
                let source = self.prepare_register(source);
                let result = self.allocate_result(None, source.get_mask());
                self.start_template(Template {
                    operands: [source; 3],
                    ..Template::new(TemplateKind::ExchangeReservation, result)
                });
                self.assembler.emit_move(8, result, RESERVATION);
                self.assembler.emit_move(8, RESERVATION, source);
                result
            }
            _ => unreachable!("`emit_expression` handles {expression:?}"),
        })
    }

    fn start_template(&mut self, template: Template) {
        self.assembler.add_hint(Hint::Template(template));
        self.state.flags = None;
    }

    fn emit_nan_if(
        &mut self,
        condition: ConditionCode,
        format: Format,
        result: HostRegister,
    ) -> HostRegister {
        let mut slow_code = Assembler::default();
        slow_code.emit_move(8, result, self.locate_constant(format.get_canonical_nan()));
        self.assembler.emit_guarded(condition, slow_code, &Assembler::default());
        result
    }

    /// Returns code that calls [`environment::get_routine_address`], which preserves every register.
    fn create_call(
        &mut self,
        selector: i32,
        operands: &[HostRegister],
        result: Option<HostRegister>,
    ) -> Assembler {
        let mut code = Assembler::default();
        CALL_OPERANDS
            .into_iter()
            .zip(operands)
            .for_each(|(field, &operand)| code.emit_move(8, field, operand));
        code.emit_move(8, CALL_SELECTOR, Immediate(selector));
        code.emit_unary(Unary::Call, 4, self.locate_constant(environment::get_routine_address()));
        result.into_iter().for_each(|result| code.emit_move(8, result, CALL_OPERANDS[0]));
        code
    }

    /// Sets the flags for `comparison` unless they are set, and returns the code that holds if `predicate` does.
    pub fn emit_float_comparison(
        &mut self,
        comparison: Comparison,
        predicate: Predicate,
    ) -> ConditionCode {
        let Comparison { width, left, right, .. } = comparison;
        let is_quiet =
            predicate == Predicate::Equal && (left == right || !self.tree.assumes_numbers);
        // Only the second operand can be in memory. After a fault on a NaN, any order is right.
        let is_swapped = self.tree.checks_nans && self.tree.get_constant(right).is_some();
        if self.state.flags.replace(comparison) != Some(comparison) {
            if is_quiet && left != right {
                // `vucomisd` would need a test of two flags.
                let (mask, scratch) =
                    (self.emit_comparison_mask(comparison, predicate), self.allocate_scratch(None));
                self.assembler.emit_move(4, scratch, mask);
                self.assembler.emit_test(4, scratch.into(), scratch.into());
            } else {
                let (first, second) = if is_swapped { (left, right) } else { (right, left) };
                let (first, second) = (self.prepare_register(first), self.prepare_location(second));
                self.assembler.emit_scalar_comparison(
                    !is_quiet,
                    Format::from_byte_count(width),
                    first,
                    second,
                );
            }
        }
        match (predicate, is_swapped) {
            (Predicate::Equal, _) if left == right => !ConditionCode::PARITY,
            (Predicate::Equal, _) if is_quiet => !ConditionCode::EQUAL,
            (Predicate::Equal, _) => ConditionCode::EQUAL,
            (Predicate::Less, false) => ConditionCode::ABOVE,
            (Predicate::Less, true) => ConditionCode::BELOW,
            (Predicate::LessOrEqual, false) => !ConditionCode::BELOW,
            (Predicate::LessOrEqual, true) => !ConditionCode::ABOVE,
        }
    }

    fn emit_comparison_mask(
        &mut self,
        comparison: Comparison,
        predicate: Predicate,
    ) -> HostRegister {
        self.forbid_upper_registers();
        let (left, right) =
            (self.prepare_register(comparison.left), self.prepare_location(comparison.right));
        let mask = self.allocate_temporary(true, None);
        self.assembler.emit_comparison_mask(
            predicate,
            Format::from_byte_count(comparison.width),
            mask,
            left,
            right,
        );
        mask
    }

    /// Selects the second of `sources` if `comparison` holds.
    fn emit_blend(
        &mut self,
        comparison: Comparison,
        format: Format,
        mut sources: [Value; 2],
    ) -> HostRegister {
        let compared = [comparison.left, comparison.right];
        let mut selected = sources;
        selected.rotate_left(usize::from(comparison.condition == Condition::Eq));
        if comparison.kind == ComparisonKind::Float(Predicate::Less)
            && comparison.width == format.get_byte_count()
            && let [unset, set] = selected
            && (compared == [set, unset] || compared == [unset, set])
        {
            let kind = if compared[0] == set { Scalar::Min } else { Scalar::Max };
            let (left, right) = (self.prepare_register(set), self.prepare_location(unset));
            let result = self.allocate_result(None, 0);
            self.assembler.emit_scalar(kind, format, result, left, right);
            return result;
        }
        self.forbid_upper_registers();
        let mask = match comparison.kind {
            ComparisonKind::Float(predicate) if comparison.width >= format.get_byte_count() => {
                sources = selected;
                self.emit_comparison_mask(comparison, predicate)
            }
            _ => {
                let code = self.emit_comparison(comparison);
                let (scratch, mask) =
                    (self.allocate_scratch(None), self.allocate_temporary(true, None));
                self.assembler.emit_condition_value(code, scratch);
                self.assembler.emit_right_rotation(
                    format.get_byte_count(),
                    scratch,
                    scratch.into(),
                    1,
                );
                self.assembler.emit_move(8, mask, scratch);
                mask
            }
        };
        let sources = sources.map(|source| self.prepare_register(source));
        let result = self.allocate_result(None, 0);
        self.assembler.emit_blend(format, result, sources[0], sources[1].into(), mask);
        result
    }

    /// A `memory_operand` is the second one, which `operands` then lacks.
    fn emit_float_instruction(
        &mut self,
        instruction: FloatInstruction,
        index: u32,
        operands: &[Value],
        memory_operand: Option<Sum>,
    ) -> HostRegister {
        let FloatInstruction { operation, format, .. } = instruction;
        let (kind, format) = match operation {
            _ if !uses_host_rounding(instruction) => {
                return self.emit_template(instruction, index, operands);
            }
            FloatOperation::Add => (Scalar::Add, format),
            FloatOperation::Sub => (Scalar::Sub, format),
            FloatOperation::Mul => (Scalar::Mul, format),
            FloatOperation::Div => (Scalar::Div, format),
            FloatOperation::Sqrt => (Scalar::Sqrt, format),
            FloatOperation::Convert => (Scalar::Convert, format.get_other()),
            FloatOperation::MulAdd { negates_product, negates_addend } => {
                return self.emit_fused(
                    [negates_product, negates_addend],
                    format,
                    operands,
                    memory_operand,
                );
            }
            FloatOperation::FromInteger(integer) if integer != IntegerType::U64 => {
                let source = self.prepare_register(operands[0]);
                let result = self.allocate_result(None, 0);
                self.assembler.emit_from_integer(
                    format,
                    if integer == IntegerType::I32 { 4 } else { 8 },
                    result,
                    source,
                );
                return result;
            }
            _ => return self.emit_template(instruction, index, operands),
        };
        let (mut left, mut right) = (operands[0], operands[operands.len() - 1]);
        if matches!(kind, Scalar::Add | Scalar::Mul) && self.find_register(left).is_none() {
            (left, right) = (right, left);
        }
        let (left, right) =
            (self.prepare_register(left), self.prepare_last_operand(right, memory_operand));
        let result = self.allocate_result(None, 0);
        self.assembler.emit_scalar(kind, format, result, left, right);
        result
    }

    fn prepare_last_operand(&mut self, value: Value, memory_operand: Option<Sum>) -> Location {
        match memory_operand {
            Some(address) => self.prepare_guest_address(address),
            None => self.prepare_location(value),
        }
    }

    fn emit_fused(
        &mut self,
        negations: [bool; 2],
        format: Format,
        operands: &[Value],
        memory_operand: Option<Sum>,
    ) -> HostRegister {
        let rank_operand = |&index: &usize| match self.find_dying_register(operands[index]) {
            Some(register) => 2 + u8::from(Some(register) == self.get_hint()),
            None => self.find_register(operands[index]).is_none().into(),
        };
        let overwritten =
            (0..operands.len()).max_by_key(rank_operand).expect("the range is not empty");
        let addend_index = operands.len() - 1;
        let (form, left, right) = match overwritten == addend_index {
            false => (FusedForm::Factor, operands[addend_index], operands[1 - overwritten]),
            true if memory_operand.is_none() && self.find_register(operands[0]).is_none() => {
                (FusedForm::Addend, operands[1], operands[0])
            }
            true => (FusedForm::Addend, operands[0], operands[1]),
        };
        // The other operands must not evict this one.
        self.lock_value(operands[overwritten]);
        let (left, right) =
            (self.prepare_register(left), self.prepare_last_operand(right, memory_operand));
        let source = self.locate_value(operands[overwritten], 8);
        let used_mask = left.get_mask() | Source::from(right).get_register_mask();
        let dying_register = self.find_dying_register(operands[overwritten]);
        let result = dying_register.unwrap_or_else(|| self.allocate_result(None, used_mask));
        self.assembler.emit_copy(result, source);
        self.assembler.emit_fused(form, negations, format, result, left, right);
        result
    }

    fn emit_template(
        &mut self,
        instruction: FloatInstruction,
        index: u32,
        values: &[Value],
    ) -> HostRegister {
        let FloatInstruction { operation, format, .. } = instruction;
        let is_extreme = matches!(operation, FloatOperation::Min | FloatOperation::Max);
        let needs_rounding = matches!(operation, FloatOperation::ToInteger(_))
            && instruction.rounding.is_some_and(|mode| mode != Rounding::TowardZero);
        if needs_rounding || is_extreme && !self.tree.checks_nans {
            self.forbid_upper_registers();
        }
        values.iter().for_each(|&value| self.lock_value(value));
        let operands = Vec::from_iter(values.iter().map(|&value| self.prepare_register(value)));
        let scratch = self.allocate_temporary(is_extreme, None);
        let vector_scratch =
            if needs_rounding { self.allocate_temporary(true, None) } else { scratch };
        let result = self.allocate_result(None, scratch.get_mask());
        let template = Template {
            kind: TemplateKind::Instruction(index),
            result,
            operands: std::array::from_fn(|index| operands[index.min(operands.len() - 1)]),
            scratch,
            vector_scratch,
        };
        let slow_code = match is_extreme {
            true => self.create_nan_selection(format, template),
            false => self.create_call(index as i32, &operands, Some(result)),
        };
        let mut fast_code = Assembler::default();
        self.start_template(template);
        let condition = match operation {
            FloatOperation::Min | FloatOperation::Max => {
                // For two zeros, the instructions return their second operand.
                let (kind, combination) = match operation {
                    FloatOperation::Min => (Scalar::Min, Bitwise::Or),
                    _ => (Scalar::Max, Bitwise::And),
                };
                let is_signaling = self.tree.checks_nans;
                self.assembler.emit_scalar_comparison(
                    is_signaling,
                    format,
                    operands[0],
                    operands[1],
                );
                fast_code.emit_scalar(kind, format, scratch, operands[0], operands[1]);
                fast_code.emit_scalar(kind, format, result, operands[1], operands[0]);
                fast_code.emit_bitwise(combination, result, result, scratch);
                if is_signaling {
                    self.assembler.append_code(&fast_code);
                    return result;
                }
                ConditionCode::PARITY
            }
            FloatOperation::ToInteger(integer) => {
                self.emit_range_check(integer, format, template);
                emit_rounded_conversion(&mut fast_code, format, instruction.rounding, template);
                !ConditionCode::BELOW
            }
            FloatOperation::FromInteger(integer) => {
                // The fast path is for the operands that `vcvtsi2sd` reads correctly, or converts exactly.
                let exact_bit_count = if format == Format::Single { 24 } else { 30 };
                let (bias, bit_count) = match (integer, instruction.rounding) {
                    (IntegerType::U64, None) => (0, 63),
                    (IntegerType::U64, Some(_)) => (0, exact_bit_count),
                    _ => (1 << exact_bit_count, exact_bit_count + 1),
                };
                self.assembler.emit_lea(8, scratch, MemoryOperand::from_offset(operands[0], bias));
                self.assembler.emit_shift(Shift::Shr, 8, scratch, bit_count);
                fast_code.emit_from_integer(format, 8, result, operands[0]);
                !ConditionCode::EQUAL
            }
            FloatOperation::Classify => return self.emit_classification(format, template),
            _ => {
                self.assembler.append_code(&slow_code);
                return result;
            }
        };
        self.assembler.emit_guarded(condition, slow_code, &fast_code);
        result
    }

    /// Returns code for a minimum or maximum with a NaN. Rasters mark missing cells so, which makes it frequent.
    fn create_nan_selection(&mut self, format: Format, template: Template) -> Assembler {
        let Template { result, operands: [left, right, _], scratch, .. } = template;
        let mut code = Assembler::default();
        for (source, replacement) in
            [(left, right.into()), (result, self.locate_constant(format.get_canonical_nan()))]
        {
            code.emit_nan_mask(format, scratch, source);
            code.emit_blend(format, result, source, replacement, scratch);
        }
        code
    }

    /// Sets the carry flag if the operand is in the range of `integer` however it is rounded.
    fn emit_range_check(
        &mut self,
        integer: IntegerType,
        format: Format,
        Template { operands, scratch, .. }: Template,
    ) {
        let (min, max) = integer.get_bounds();
        let max = max.min(i64::MAX.into());
        let limit = if format == Format::Single {
            (max as f32).to_bits().into()
        } else {
            (max as f64).to_bits()
        };
        self.assembler.emit_move(format.get_byte_count(), scratch, operands[0]);
        if min < 0 {
            // This drops the sign.
            self.assembler.emit_arithmetic(
                Arithmetic::Add,
                format.get_byte_count(),
                scratch,
                scratch,
            );
        }
        let limit = self.locate_constant(limit << u8::from(min < 0));
        self.assembler.emit_arithmetic(Arithmetic::Cmp, 8, scratch, limit);
    }

    /// Indexes [`environment::get_class_table`].
    fn emit_classification(
        &mut self,
        format: Format,
        Template { result, operands, scratch, .. }: Template,
    ) -> HostRegister {
        let fraction_bits = environment::count_fraction_bits(format);
        let prefix_mask = (1 << (8 * format.get_byte_count() - fraction_bits + 1)) - 1;
        let half_address =
            self.locate_constant(environment::get_class_table(format).as_ptr().addr() as u64 / 2);
        let code = &mut self.assembler;
        code.emit_move(format.get_byte_count(), scratch, operands[0]);
        code.emit_right_rotation(8, result, scratch.into(), fraction_bits - 1);
        code.emit_arithmetic(Arithmetic::And, 8, result, Immediate(prefix_mask));
        code.emit_shift(Shift::Shl, 8, scratch, 64 - fraction_bits);
        code.emit_arithmetic(Arithmetic::Cmp, 8, scratch, Immediate(1));
        code.emit_arithmetic(Arithmetic::AddCarry, 8, result, result);
        code.emit_arithmetic(Arithmetic::Add, 8, result, half_address);
        let entry = MemoryOperand { index: Some(result), ..MemoryOperand::from_offset(result, 0) };
        code.emit_extension(2, false, result, Location::Memory(entry));
        result
    }
}

/// Converts an operand that is in range.
fn emit_rounded_conversion(
    code: &mut Assembler,
    format: Format,
    rounding: Option<Rounding>,
    template: Template,
) {
    let Template { result, operands: [source, ..], scratch, vector_scratch, .. } = template;
    match rounding {
        None | Some(Rounding::TowardZero) => {
            code.emit_to_integer(format, rounding.is_some(), result, source)
        }
        Some(Rounding::NearestAway) => {
            // Adds twice the fraction, truncated. Only the conversions can be inexact.
            code.emit_to_integer(format, true, result, source);
            code.emit_rounding(
                format,
                vector_scratch,
                source,
                environment::encode_rounding(Rounding::TowardZero),
            );
            code.emit_scalar(Scalar::Sub, format, vector_scratch, source, vector_scratch);
            code.emit_scalar(Scalar::Add, format, vector_scratch, vector_scratch, vector_scratch);
            code.emit_to_integer(format, true, scratch, vector_scratch);
            code.emit_arithmetic(Arithmetic::Add, 8, result, scratch);
        }
        Some(mode) => {
            code.emit_rounding(format, vector_scratch, source, environment::encode_rounding(mode));
            code.emit_to_integer(format, true, result, vector_scratch);
        }
    }
}
