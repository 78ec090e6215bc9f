//! Replaces a division by a constant with a multiplication by its rounded-up reciprocal.

use gerdt_vm::instruction::Operation::{self, *};

use super::ir::Value;
use super::simplifier::{Builder, get_width};

impl Builder {
    /// Returns `None` unless `operation` is a division and `divisor` is a constant from 2 to 2^31 - 1.
    pub fn divide_by_constant(
        &mut self,
        operation: Operation,
        [dividend, divisor]: [Value; 2],
    ) -> Option<Value> {
        let divisor =
            self.tree.get_constant(divisor).filter(|divisor| (2..1 << 31).contains(divisor))?;
        let bit_count = u64::from((divisor - 1).ilog2() + 1);
        // The low 64 bits of `floor(2^exponent / divisor) + 1`.
        let compute_factor = |exponent: u64| ((1u128 << exponent) / u128::from(divisor) + 1) as u64;
        let quotient = match operation {
            Divuw | Remuw => {
                let word = self.add_extension(dividend, 4, false);
                self.apply_constant(Mulhu, word, compute_factor(64))
            }
            Divu | Remu => {
                // The factor has 65 bits, and the sum with its highest one must not overflow.
                let high = self.apply_constant(Mulhu, dividend, compute_factor(64 + bit_count));
                let difference = self.apply_operation(Sub, dividend, high);
                let half = self.apply_constant(Srl, difference, 1);
                let mean = self.apply_operation(Add, half, high);
                self.apply_constant(Srl, mean, bit_count - 1)
            }
            Divw | Remw => {
                let word = self.add_extension(dividend, 4, true);
                let product = self.apply_constant(Mul, word, compute_factor(31 + bit_count));
                self.shift_towards_zero(Subw, product, 31 + bit_count, word)
            }
            Div | Rem => {
                // Read as signed, the factor is 2^64 too small.
                let high = self.apply_constant(Mulh, dividend, compute_factor(63 + bit_count));
                let product = self.apply_operation(Add, high, dividend);
                self.shift_towards_zero(Sub, product, bit_count - 1, dividend)
            }
            _ => return None,
        };
        if matches!(operation, Div | Divu | Divw | Divuw) {
            return Some(quotient);
        }
        let [multiply, subtract] =
            if get_width(operation) == 4 { [Mulw, Subw] } else { [Mul, Sub] };
        let product = self.apply_constant(multiply, quotient, divisor);
        Some(self.apply_operation(subtract, dividend, product))
    }

    /// The shift rounds down, so the quotient of a negative `dividend` is one more.
    fn shift_towards_zero(
        &mut self,
        subtract: Operation,
        product: Value,
        amount: u64,
        dividend: Value,
    ) -> Value {
        let (floor, sign) =
            (self.apply_constant(Sra, product, amount), self.apply_constant(Sra, dividend, 63));
        self.apply_operation(subtract, floor, sign)
    }

    fn apply_operation(&mut self, operation: Operation, left: Value, right: Value) -> Value {
        self.add_operation(operation, [left, right], None)
    }

    pub fn apply_constant(&mut self, operation: Operation, left: Value, constant: u64) -> Value {
        let right = self.add_constant(constant);
        self.apply_operation(operation, left, right)
    }
}
