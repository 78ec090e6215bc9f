//! Derives which bits of a value can be set, and whether it is a sign-extended word.

use gerdt_vm::float::{FloatOperation, IntegerType};
use gerdt_vm::instruction::Csr;

use super::ir::{Expression, KnownBits, Operator, Sum, Tree, Value, get_byte_mask};

impl KnownBits {
    pub const UNKNOWN: Self = Self::from_mask(u64::MAX);
    const WORD: Self = Self { mask: u64::MAX, is_word: true };

    const fn from_mask(mask: u64) -> Self {
        Self { mask, is_word: mask <= i32::MAX as u64 }
    }

    pub fn from_constant(constant: u64) -> Self {
        Self { mask: constant, is_word: constant as i32 as u64 == constant }
    }

    /// Returns what holds for both values, and for any bitwise combination of them.
    pub fn merge_bits(self, other: Self) -> Self {
        Self { mask: self.mask | other.mask, is_word: self.is_word && other.is_word }
    }
}

/// Returns the bits of `expression`, whose operands are in `tree`.
pub fn compute_known_bits(tree: &Tree, expression: Expression) -> KnownBits {
    match expression {
        Expression::Constant(constant) => KnownBits::from_constant(constant),
        Expression::Sum { sum, width } => {
            KnownBits::from_mask(bound_sum(tree, sum) & get_byte_mask(width))
        }
        Expression::Binary { operator, width, left, right } => {
            let bits = KnownBits::from_mask(
                bound_binary(tree, operator, width, [left, right]) & get_byte_mask(width),
            );
            let [is_left_word, is_right_word] =
                [left, right].map(|value| tree.known_bits[value].is_word);
            let preserves_word = match operator {
                Operator::And | Operator::Or | Operator::Xor => is_left_word && is_right_word,
                Operator::Sar => is_left_word || tree.get_constant(right) >= Some(32),
                _ => false,
            };
            KnownBits { is_word: bits.is_word || width == 8 && preserves_word, ..bits }
        }
        Expression::Extract { byte_count, is_signed, .. }
        | Expression::Load { byte_count, is_signed, .. } => {
            if is_signed && byte_count < 8 {
                KnownBits::WORD
            } else {
                KnownBits::from_mask(get_byte_mask(byte_count))
            }
        }
        Expression::Float { instruction, .. } => match instruction.operation {
            FloatOperation::ToInteger(IntegerType::I32) => KnownBits::WORD,
            FloatOperation::Classify => KnownBits::from_mask(0x3ff),
            _ => KnownBits::UNKNOWN,
        },
        Expression::ReadFlags => KnownBits::from_mask(Csr::Fflags.get_mask().into()),
        Expression::ReadRounding => KnownBits::from_mask(7),
        Expression::SwapBytes { width, .. } | Expression::Transfer { width, .. } => {
            KnownBits::from_mask(get_byte_mask(width))
        }
        Expression::Flag(_) => KnownBits::from_mask(1),
        Expression::Select { left, right, .. } => {
            tree.known_bits[left].merge_bits(tree.known_bits[right])
        }
        _ => KnownBits::UNKNOWN,
    }
}

/// Returns the mask of all numbers up to `maximum`, modulo 2^64.
fn fill_mask(maximum: u128) -> u64 {
    u128::MAX.unbounded_shr(maximum.leading_zeros()) as u64
}

fn bound_sum(tree: &Tree, sum: Sum) -> u64 {
    let [base, index] = [sum.base, sum.index]
        .map(|term| term.map_or(0, |value| u128::from(tree.known_bits[value].mask)));
    fill_mask(base + (index << sum.shift) + u128::from(sum.offset as u64))
}

fn bound_binary(tree: &Tree, operator: Operator, width: u8, operands: [Value; 2]) -> u64 {
    let [left, right] = operands.map(|value| tree.known_bits[value].mask & get_byte_mask(width));
    match (operator, tree.get_constant(operands[1])) {
        (Operator::And, _) => left & right,
        (Operator::Or | Operator::Xor, _) => left | right,
        (Operator::Mul, _) => fill_mask(u128::from(left) * u128::from(right)),
        (Operator::Shl, Some(amount)) => left << amount,
        (Operator::Shr, Some(amount)) => left >> amount,
        (Operator::Shr, None) => fill_mask(left.into()),
        _ => u64::MAX,
    }
}
