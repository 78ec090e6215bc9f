//! What is known of a floating-point register, and the cheaper values that follow from it.

use gerdt_vm::float::{FloatOperation, Format, NAN_BOX};
use gerdt_vm::instruction::Condition;

use crate::translator::ir::{ComparisonKind, Expression, Operator, Tree, Value};

/// A register holds a value of `format`. A single is NaN-boxed, so only its lower half is passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloatForm {
    pub format: Format,
    /// Whether it is a number or the canonical NaN. It is then passed raw.
    pub is_canonical: bool,
}

/// Whether the low bytes of `bits` are a number or the canonical NaN.
pub fn is_canonical_constant(bits: u64, format: Format) -> bool {
    let (sign_mask, nan) = (format.get_sign_mask(), format.get_canonical_nan());
    let infinity = nan & (nan - 1);
    bits & (sign_mask - 1) <= infinity || bits & (sign_mask | (sign_mask - 1)) == nan
}

impl FloatForm {
    /// Returns `None` for a double that need not be canonical, of which nothing is known.
    pub fn new(format: Format, is_canonical: bool) -> Option<Self> {
        (is_canonical || format == Format::Single).then_some(Self { format, is_canonical })
    }

    pub fn from_constant(bits: u64) -> Option<Self> {
        let format = if bits >= NAN_BOX { Format::Single } else { Format::Double };
        Self::new(format, is_canonical_constant(bits, format))
    }

    /// Returns what holds for both.
    pub fn merge_form(self, other: Self) -> Option<Self> {
        Self::new(self.format, self.is_canonical && other.is_canonical)
            .filter(|_| self.format == other.format)
    }
}

impl Tree {
    /// Returns the form of a register that holds `value`.
    pub fn find_form(&self, value: Value) -> Option<FloatForm> {
        match (self.get_constant(value), self.lower_halves[value]) {
            (Some(bits), _) => FloatForm::from_constant(bits),
            (_, Some(single)) => {
                FloatForm::new(Format::Single, self.is_canonical(single, Format::Single))
            }
            _ => FloatForm::new(Format::Double, self.is_canonical(value, Format::Double)),
        }
    }

    pub fn is_canonical(&self, value: Value, format: Format) -> bool {
        match self.expressions[value] {
            Expression::Constant(bits) => is_canonical_constant(bits, format),
            Expression::Canonicalize { format: actual, .. } => actual == format,
            Expression::Float { instruction, .. } => {
                instruction.format == format && has_canonical_result(instruction.operation)
            }
            _ => false,
        }
    }

    /// Whether `value` is the result of a floating-point comparison, or its negation.
    pub fn is_float_flag(&self, value: Value) -> bool {
        match self.expressions[value] {
            Expression::Flag(comparison) if comparison.is_float() => true,
            Expression::Flag(comparison) => {
                comparison.kind == ComparisonKind::Integer
                    && matches!(comparison.condition, Condition::Eq | Condition::Ne)
                    && matches!(self.get_constant(comparison.right), Some(0 | 1))
                    && self.is_float_flag(comparison.left)
            }
            Expression::Binary { operator: Operator::Xor, left, right, .. } => {
                self.get_constant(right) == Some(1) && self.is_float_flag(left)
            }
            _ => false,
        }
    }

    /// Returns the cheapest value that equals `value` or, if that is a quiet NaN, is one too.
    pub fn get_raw_value(&self, value: Value) -> Value {
        self.raw_values[value].unwrap_or(value)
    }

    /// Returns what a register of `form` that holds `value` passes to another tree.
    pub fn get_passed_value(&self, value: Value, form: FloatForm) -> Value {
        let value = self.narrow_value(value, form.format.get_byte_count());
        if form.is_canonical { self.get_raw_value(value) } else { value }
    }
}

/// Whether the host's code for `operation` produces no other NaN than the canonical one.
pub fn has_canonical_result(operation: FloatOperation) -> bool {
    matches!(operation, FloatOperation::Min | FloatOperation::Max | FloatOperation::FromInteger(_))
}
