//! The arithmetic on which machine version 4 fails a job, although RISC-V would carry on with a number.
//!
//! `journal/machine-4.md` has the alternatives.

use crate::float::{FloatOperation, flag};
use crate::instruction::{CsrInstruction, CsrOperation, FloatInstruction, Operation};
use crate::{MachineVersion, Violation};

impl Operation {
    /// Whether this is a quotient or a remainder.
    #[inline(always)]
    pub fn is_division(self) -> bool {
        use Operation::{Div, Divu, Divuw, Divw, Rem, Remu, Remuw, Remw};
        matches!(self, Div | Divu | Rem | Remu | Divw | Divuw | Remw | Remuw)
    }

    /// Returns why this operation has no result for these operands, if it is a division that has none.
    #[inline(always)]
    pub fn find_invalid_division(self, left: u64, right: u64) -> Option<Violation> {
        let (is_zero, is_overflow) = match self {
            Self::Div | Self::Rem => (right == 0, (left as i64, right as i64) == (i64::MIN, -1)),
            Self::Divw | Self::Remw => {
                (right as u32 == 0, (left as i32, right as i32) == (i32::MIN, -1))
            }
            Self::Divu | Self::Remu => (right == 0, false),
            Self::Divuw | Self::Remuw => (right as u32 == 0, false),
            _ => return None,
        };
        (is_zero.then_some(Violation::DivisionByZero))
            .or(is_overflow.then_some(Violation::DivisionOverflow))
    }

    /// Whether some dividend makes this operation an invalid division by `divisor`.
    pub fn is_unsafe_divisor(self, divisor: u64) -> bool {
        let dividends = [i64::MIN as u64, i32::MIN as u64];
        dividends.into_iter().any(|left| self.find_invalid_division(left, divisor).is_some())
    }
}

impl FloatInstruction {
    /// Whether it gives one register's value the sign of another's. `fmv`, `fneg` and `fabs` do not.
    #[inline(always)]
    pub fn copies_sign(&self) -> bool {
        use FloatOperation::{CopyNegatedSign, CopySign, XorSign};
        matches!(self.operation, CopySign | CopyNegatedSign | XorSign)
            && self.sources[0] != self.sources[1]
    }

    /// Whether it creates a NaN, or gets a number or an order from one, if its source registers
    /// hold `operands` and it raises `raised_flags`.
    #[inline(always)]
    pub fn needs_nan_declaration(&self, operands: [u64; 3], raised_flags: u8) -> bool {
        let nan = self.format.get_canonical_nan();
        let infinity = nan & (nan - 1);
        let get_magnitude =
            |index: usize| self.format.unbox_value(operands[index]) & !self.format.get_sign_mask();
        match self.operation {
            // Real models convert large numbers harmlessly. An infinity comes from a division by zero.
            FloatOperation::ToInteger(_) => get_magnitude(0) >= infinity,
            FloatOperation::Min | FloatOperation::Max => {
                get_magnitude(0).max(get_magnitude(1)) > infinity
            }
            _ if self.copies_sign() => get_magnitude(1) > infinity,
            _ => raised_flags & flag::INVALID != 0,
        }
    }
}

impl CsrInstruction {
    /// Whether it reports an invalid operation, as the software for 128-bit numbers does instead of executing one.
    ///
    /// That software sets the flag with `csrs`, and libraries restore it with a write. From version 5 the old
    /// `fcsr` does not matter, because a harmless conversion may have set the flag.
    #[inline(always)]
    pub fn needs_nan_declaration(&self, version: MachineVersion, fcsr: u8, rs1_value: u64) -> bool {
        let before = match self.operation {
            _ if version < MachineVersion::V5 => fcsr,
            CsrOperation::Set | CsrOperation::CheckedSet => 0,
            CsrOperation::Write | CsrOperation::Clear => return false,
        };
        let mut after = before;
        self.update_fcsr(&mut after, rs1_value);
        raises_invalid_flag(before, after)
    }
}

/// Whether a change of `fcsr` from `before` to `after` sets the invalid flag.
#[inline(always)]
pub fn raises_invalid_flag(before: u8, after: u8) -> bool {
    after & !before & flag::INVALID != 0
}
