//! Converts floating-point and CSR instructions to the intermediate representation.

use gerdt_vm::Instruction;
use gerdt_vm::float::{FloatOperation, Format, IntegerType, NAN_BOX, flag};
use gerdt_vm::instruction::{
    Condition, Csr, CsrInstruction, CsrOperation, FloatInstruction, Operation,
};

use super::environment::TRAP_REQUEST_SHIFT;
use super::forms::{FloatForm, has_canonical_result};
use crate::translator::ir::{Comparison, ComparisonKind, Expression, Sum, Value};
use crate::translator::simplifier::Builder;
use crate::translator::x86::{Bitwise, Predicate};

/// Bounds the search for an earlier unboxing of the same value.
const MAX_SEARCH_DISTANCE: usize = 256;

/// Whether `instruction` can change `frm`. The interpreter runs it, so `frm` is constant in translated code.
pub fn writes_rounding(instruction: CsrInstruction) -> bool {
    let CsrInstruction { operation, csr, rs1, immediate, .. } = instruction;
    let has_operand = rs1 != 0 || csr == Csr::Frm && immediate != 0;
    csr != Csr::Fflags && (operation == CsrOperation::Write || has_operand)
}

/// Returns a comparison that raises the invalid flag if one of its operands is a NaN.
pub fn create_nan_check([left, right]: [Value; 2], format: Format) -> Expression {
    let (width, kind) = (format.get_byte_count(), ComparisonKind::Float(Predicate::Less));
    Expression::RaiseFlags(Comparison { condition: Condition::Ne, width, left, right, kind })
}

/// Whether the host computes `instruction` with one of its own, which passes on the bits of a NaN.
pub fn has_raw_result(instruction: FloatInstruction) -> bool {
    use FloatOperation::{Add, Convert, Div, Mul, MulAdd, Sqrt, Sub};
    matches!(instruction.operation, Add | Sub | Mul | Div | Sqrt | MulAdd { .. } | Convert)
        && uses_host_rounding(instruction)
}

/// Whether `instruction` only sets the rounding mode, as libgfortran does twice for each number that it reads.
/// It becomes a branch, which continues if that changes nothing, and otherwise exits before the instruction.
pub fn is_rounding_guard(instruction: Instruction) -> bool {
    matches!(
        instruction,
        Instruction::Csr(CsrInstruction {
            operation: CsrOperation::Write,
            csr: Csr::Frm,
            rd: 0,
            ..
        })
    )
}

impl Builder {
    fn add_float_value(&mut self, expression: Expression) -> Value {
        let value = self.add_value(expression);
        self.tree.is_float[value] = true;
        value
    }

    pub fn add_float_constant(&mut self, bits: u64) -> Value {
        let value = self.add_constant(bits);
        self.tree.is_float[value] = true;
        value
    }

    fn add_float_bitwise(&mut self, kind: Bitwise, left: Value, right: Value) -> Value {
        let (Some(left), Some(right)) =
            (self.tree.get_constant(left), self.tree.get_constant(right))
        else {
            return self.add_float_value(Expression::FloatBitwise { kind, left, right });
        };
        self.add_float_constant(match kind {
            Bitwise::And => left & right,
            Bitwise::Or => left | right,
            Bitwise::Xor => left ^ right,
        })
    }

    fn apply_mask(&mut self, kind: Bitwise, value: Value, mask: u64) -> Value {
        let mask = self.add_float_constant(mask);
        self.add_float_bitwise(kind, value, mask)
    }

    fn add_canonicalization(&mut self, source: Value, format: Format) -> Value {
        let value = self.add_float_value(Expression::Canonicalize { source, format });
        self.tree.raw_values[value] = Some(source);
        value
    }

    /// Returns the register content for the low bytes of `value`.
    pub fn add_boxing(&mut self, value: Value, format: Format) -> Value {
        if format == Format::Double {
            return value;
        }
        let boxed = self.apply_mask(Bitwise::Or, value, NAN_BOX);
        self.tree.lower_halves[boxed] = self.tree.get_constant(boxed).is_none().then_some(value);
        boxed
    }

    /// Returns a value whose low bytes are the operand of `format` in the register content `source`.
    fn add_unboxing(&mut self, source: Value, format: Format) -> Value {
        match (format, self.tree.get_constant(source), self.tree.lower_halves[source]) {
            (Format::Double, ..) => source,
            (_, Some(bits), _) => self.add_float_constant(format.unbox_value(bits)),
            (_, _, Some(single)) => single,
            _ => {
                let expression = Expression::Unbox(source);
                let earlier = (self.list_earlier_values().take(MAX_SEARCH_DISTANCE))
                    .find(|(_, value)| self.tree.expressions[*value] == expression);
                earlier.map_or_else(|| self.add_float_value(expression), |(_, value)| value)
            }
        }
    }

    /// Returns the content of a register that a tree has received in `form` as `parameter`.
    pub fn restore_form(
        &mut self,
        parameter: Value,
        FloatForm { format, is_canonical }: FloatForm,
    ) -> Value {
        let value =
            if is_canonical { self.add_canonicalization(parameter, format) } else { parameter };
        self.add_boxing(value, format)
    }

    pub fn add_float_load(&mut self, address: Sum, format: Format) -> Value {
        let byte_count = format.get_byte_count();
        let value =
            self.add_float_value(Expression::Load { address, byte_count, is_signed: false });
        self.add_boxing(value, format)
    }

    /// Returns the register content `left` if `comparison` holds, and otherwise `right`.
    pub fn add_float_selection(
        &mut self,
        comparison: Comparison,
        left: Value,
        right: Value,
    ) -> Value {
        let is_single =
            |value| self.tree.find_form(value).is_some_and(|form| form.format == Format::Single);
        let format =
            if is_single(left) && is_single(right) { Format::Single } else { Format::Double };
        let [left, right] =
            [left, right].map(|value| self.tree.narrow_value(value, format.get_byte_count()));
        let value = self.add_float_value(Expression::Blend { comparison, format, left, right });
        self.add_boxing(value, format)
    }

    /// Returns the value of `rd` after the `instruction` at `index`, whose source registers hold `sources`.
    pub fn add_float_instruction(
        &mut self,
        index: usize,
        instruction: FloatInstruction,
        sources: [Value; 3],
    ) -> Value {
        let FloatInstruction { operation, format, .. } = instruction;
        let width = format.get_byte_count();
        let source_format =
            if operation == FloatOperation::Convert { format.get_other() } else { format };
        let mut operands = [None; 3];
        match operation {
            FloatOperation::FromBits | FloatOperation::ToBits => {
                return self.add_transfer(sources[0], format);
            }
            FloatOperation::CopySign
            | FloatOperation::CopyNegatedSign
            | FloatOperation::XorSign => {
                let [left, right] = [0, 1].map(|index| self.add_unboxing(sources[index], format));
                if self.tree.checks_nans && instruction.copies_sign() {
                    self.add_value(create_nan_check([self.tree.get_raw_value(right); 2], format));
                }
                let value = self.add_sign_injection(operation, format, left, right);
                return self.add_boxing(value, format);
            }
            FloatOperation::FromInteger(IntegerType::I32) if uses_host_rounding(instruction) => {
                operands[0] = Some(self.tree.narrow_value(sources[0], 4));
            }
            FloatOperation::FromInteger(integer @ (IntegerType::I32 | IntegerType::U32)) => {
                operands[0] = Some(self.add_extension(sources[0], 4, integer == IntegerType::I32));
            }
            FloatOperation::FromInteger(_) => operands[0] = Some(sources[0]),
            _ => {
                for (operand, source) in
                    operands.iter_mut().zip(sources).take(operation.get_operand_count())
                {
                    let value = self.add_unboxing(source, source_format);
                    *operand = Some(self.tree.get_raw_value(value));
                }
            }
        }
        let expression =
            Expression::Float { instruction, index: index as u32, operands, memory_operand: None };
        match (operation, operands) {
            (
                FloatOperation::Eq | FloatOperation::Lt | FloatOperation::Le,
                [Some(left), Some(right), _],
            ) => {
                let kind = ComparisonKind::Float(match operation {
                    FloatOperation::Eq => Predicate::Equal,
                    FloatOperation::Lt => Predicate::Less,
                    _ => Predicate::LessOrEqual,
                });
                let comparison = Comparison { condition: Condition::Ne, width, left, right, kind };
                self.add_value(Expression::RaiseFlags(comparison));
                self.add_value(Expression::Flag(comparison))
            }
            (FloatOperation::ToInteger(IntegerType::U32), _) => {
                let value = self.add_value(expression);
                self.add_extension(value, 4, true)
            }
            _ if operation.writes_integer() => self.add_value(expression),
            _ => {
                let mut value = self.add_float_value(expression);
                if !has_canonical_result(operation) && !self.tree.assumes_numbers {
                    value = self.add_canonicalization(value, format);
                }
                self.add_boxing(value, format)
            }
        }
    }

    /// Moves the bits of `source` to a register of the other class.
    fn add_transfer(&mut self, source: Value, format: Format) -> Value {
        let (width, is_from_float) = (format.get_byte_count(), self.tree.is_float[source]);
        let source = self.tree.narrow_value(source, width);
        let value = match self.tree.expressions[source] {
            Expression::Constant(bits) => self.add_constant(bits),
            Expression::Transfer { source, width: 8 } if width == 8 => source,
            _ => self.add_value(Expression::Transfer { source, width }),
        };
        self.tree.is_float[value] = !is_from_float;
        if is_from_float {
            self.add_extension(value, width, true)
        } else {
            self.add_boxing(value, format)
        }
    }

    fn add_sign_injection(
        &mut self,
        operation: FloatOperation,
        format: Format,
        left: Value,
        right: Value,
    ) -> Value {
        let (sign_mask, raw) = (format.get_sign_mask(), self.tree.get_raw_value(left));
        match operation {
            FloatOperation::CopySign if left == right => left,
            FloatOperation::XorSign
                if left == right && raw != left && self.tree.is_canonical(left, format) =>
            {
                let magnitude = self.apply_mask(Bitwise::And, raw, !sign_mask);
                self.add_canonicalization(magnitude, format)
            }
            _ if left == right => {
                let (kind, mask) = match operation {
                    FloatOperation::XorSign => (Bitwise::And, !sign_mask),
                    _ => (Bitwise::Xor, sign_mask),
                };
                let value = self.apply_mask(kind, left, mask);
                self.tree.raw_values[value] =
                    (raw != left).then(|| self.apply_mask(kind, raw, mask));
                value
            }
            FloatOperation::XorSign => {
                let sign = self.apply_mask(Bitwise::And, right, sign_mask);
                self.add_float_bitwise(Bitwise::Xor, left, sign)
            }
            _ => {
                let magnitude = self.apply_mask(Bitwise::And, left, !sign_mask);
                let mut sign = self.apply_mask(Bitwise::And, right, sign_mask);
                if operation == FloatOperation::CopyNegatedSign {
                    sign = self.apply_mask(Bitwise::Xor, sign, sign_mask);
                }
                self.add_float_bitwise(Bitwise::Or, magnitude, sign)
            }
        }
    }

    /// Whether `value` has read the exception flags, and nothing has changed them since.
    fn holds_current_flags(&self, value: Value) -> bool {
        let earlier_values = self.list_earlier_values().map(|(_, value)| value);
        self.tree.expressions[value] == Expression::ReadFlags
            && earlier_values
                .take(MAX_SEARCH_DISTANCE)
                .take_while(|&earlier| !self.tree.changes_flags(earlier))
                .any(|earlier| earlier == value)
    }

    /// Returns the value of `rd` after `instruction`, which does not write `frm`. `rs1` holds `source`.
    pub fn add_csr_instruction(&mut self, instruction: CsrInstruction, source: Value) -> Value {
        let CsrInstruction { operation, csr, rd, rs1, immediate } = instruction;
        if csr == Csr::Frm {
            return self.add_value(Expression::ReadRounding);
        }
        let is_write = operation == CsrOperation::Write;
        let flags =
            if is_write && rd == 0 { source } else { self.add_value(Expression::ReadFlags) };
        if is_write || rs1 != 0 || immediate != 0 {
            let operand = self.apply_constant(Operation::Or, source, immediate.into());
            let operand =
                self.apply_constant(Operation::And, operand, Csr::Fflags.get_mask().into());
            let value = match operation {
                CsrOperation::Write => operand,
                CsrOperation::Set => self.add_operation(Operation::Or, [flags, operand], None),
                CsrOperation::CheckedSet => {
                    let invalid =
                        self.apply_constant(Operation::And, operand, flag::INVALID.into());
                    let request = self.apply_constant(Operation::Sll, invalid, TRAP_REQUEST_SHIFT);
                    let operand = self.add_operation(Operation::Or, [operand, request], None);
                    self.add_operation(Operation::Or, [flags, operand], None)
                }
                CsrOperation::Clear => {
                    let kept_mask =
                        self.apply_constant(Operation::Xor, operand, Csr::Fflags.get_mask().into());
                    self.add_operation(Operation::And, [flags, kept_mask], None)
                }
            };
            if !self.holds_current_flags(value) {
                self.flags_write = Some(self.add_value(Expression::WriteFlags(value)));
            }
        }
        if csr == Csr::Fflags {
            return flags;
        }
        let rounding = self.add_value(Expression::ReadRounding);
        let rounding = self.apply_constant(
            Operation::Sll,
            rounding,
            Csr::Frm.get_mask().trailing_zeros().into(),
        );
        self.add_operation(Operation::Or, [rounding, flags], None)
    }
}

/// Whether the mode in MXCSR gives the result of `instruction`, because that is its mode or it is exact.
pub fn uses_host_rounding(
    FloatInstruction { operation, format, rounding, .. }: FloatInstruction,
) -> bool {
    let is_widening = matches!(
        operation,
        FloatOperation::Convert | FloatOperation::FromInteger(IntegerType::I32 | IntegerType::U32)
    );
    rounding.is_none() || is_widening && format == Format::Double
}
