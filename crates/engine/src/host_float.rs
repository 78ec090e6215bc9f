//! Computes common floating-point steps with the host's instructions instead of the reference's soft float.
//!
//! IEEE 754 fixes every finite result, so only the flags need care. Once the inexact flag is set, a result
//! that is neither tiny, infinite nor NaN can raise no further flag.

use gerdt_vm::float::{FloatOperation, Format, Rounding, flag};
use gerdt_vm::instruction::{Csr, FloatInstruction};

macro_rules! define_fast_path {
    ($name:ident: $format:expr, $type:ty, $other:ty) => {
        /// Returns the destination register's value, if the operation cannot raise a flag other than inexact.
        #[inline(always)]
        fn $name(
            operation: FloatOperation,
            rounding: Rounding,
            registers: [u64; 3],
        ) -> Option<u64> {
            let [left, right, addend] =
                registers.map(|bits| <$type>::from_bits($format.unbox_value(bits) as _));
            let ordering = left.partial_cmp(&right);
            // `is_exact_zero` tells whether a result of zero is not an underflow.
            let (result, is_exact_zero) = match operation {
                FloatOperation::Eq => return Some(ordering?.is_eq().into()),
                FloatOperation::Lt => return Some(ordering?.is_lt().into()),
                FloatOperation::Le => return Some(ordering?.is_le().into()),
                FloatOperation::ToInteger(integer) if rounding == Rounding::TowardZero => {
                    let is_in_range = left.abs() < 2e9 && left >= integer.get_bounds().0 as $type;
                    return is_in_range.then_some(left as i64 as u64);
                }
                _ if rounding != Rounding::NearestEven => return None,
                FloatOperation::Add => (left + right, true),
                FloatOperation::Sub => (left - right, true),
                FloatOperation::Mul => (left * right, left == 0.0 || right == 0.0),
                FloatOperation::Div => (left / right, left == 0.0),
                FloatOperation::Sqrt => (left.sqrt(), true),
                FloatOperation::MulAdd { negates_product, negates_addend } => {
                    let factor = if negates_product { -left } else { left };
                    let addend = if negates_addend { -addend } else { addend };
                    (factor.mul_add(right, addend), left == 0.0 || right == 0.0)
                }
                FloatOperation::Convert => {
                    let source =
                        <$other>::from_bits($format.get_other().unbox_value(registers[0]) as _);
                    (source as $type, source == 0.0)
                }
                FloatOperation::FromInteger(integer) => {
                    (i64::try_from(integer.read_value(registers[0])).ok()? as $type, true)
                }
                _ => return None,
            };
            let is_ordinary = result.is_finite() && result.abs() > <$type>::MIN_POSITIVE;
            (is_ordinary || result == 0.0 && is_exact_zero)
                .then(|| $format.box_value(result.to_bits().into()))
        }
    };
}

define_fast_path!(compute_single: Format::Single, f32, f64);
define_fast_path!(compute_double: Format::Double, f64, f32);

/// Returns the result of an `operation` of two operands that rounds to nearest or by `frm`, if `fcsr` stays unchanged.
#[inline(always)]
pub(crate) fn compute_ordinary_float(
    operation: FloatOperation,
    format: Format,
    [left, right]: [u64; 2],
    fcsr: u8,
) -> Option<u64> {
    match format {
        _ if fcsr & (Csr::Frm.get_mask() | flag::INEXACT) != flag::INEXACT => None,
        Format::Single => compute_single(operation, Rounding::NearestEven, [left, right, 0]),
        Format::Double => compute_double(operation, Rounding::NearestEven, [left, right, 0]),
    }
}

/// Returns the destination register's value and updates `fcsr`, unless the instruction traps.
#[inline(always)]
pub(crate) fn execute_float(
    instruction: &FloatInstruction,
    registers: [u64; 3],
    fcsr: &mut u8,
    checks_nans: bool,
) -> Option<u64> {
    let (FloatInstruction { operation, format, .. }, rounding) =
        (*instruction, instruction.get_rounding(*fcsr)?);
    let fast_value = match format {
        _ if *fcsr & flag::INEXACT == 0 => None,
        Format::Single => compute_single(operation, rounding, registers),
        Format::Double => compute_double(operation, rounding, registers),
    };
    fast_value.or_else(|| {
        let (value, flags) = operation.compute_value(format, registers, rounding);
        if checks_nans && instruction.needs_nan_declaration(registers, flags) {
            return None;
        }
        *fcsr |= flags;
        Some(value)
    })
}
