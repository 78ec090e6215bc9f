//! RV64IM's operations and conditions on symbolic words. The host's instructions are expressed in them too.

use gerdt_vm::instruction::Condition;
use gerdt_vm::instruction::Operation::{self, *};

use super::terms::{Atom, Bit, FALSE, Gate, Terms, Word, ZERO, invert_bit};

/// Returns the number of bits of each operand that `operation` reads.
pub fn get_operand_width(operation: Operation) -> u32 {
    match operation {
        Addw | Subw | Sllw | Srlw | Sraw | Mulw | Divw | Divuw | Remw | Remuw => 32,
        _ => 64,
    }
}

impl Terms {
    pub fn apply_operation(&mut self, operation: Operation, left: Word, right: Word) -> Word {
        let word = self.compute_low_bits(operation, left, right);
        self.extend_sign(word, get_operand_width(operation))
    }

    pub fn apply_constant(&mut self, operation: Operation, left: Word, right: u64) -> Word {
        self.apply_operation(operation, left, Word::Constant(right))
    }

    /// Returns a word that equals the result of `operation` in the low [`get_operand_width`] bits.
    pub fn compute_low_bits(&mut self, operation: Operation, left: Word, right: Word) -> Word {
        let width = get_operand_width(operation);
        let [mut left, mut right] = [left, right].map(|word| self.truncate_word(word, width));
        if let (Word::Constant(left), Word::Constant(right)) = (left, right) {
            return Word::Constant(operation.compute_value(left, right));
        }
        if matches!(operation, Add | Addw | Mul | Mulw | Mulh | Mulhu) {
            (left, right) = (left.max(right), left.min(right));
        }
        let max_product = u128::from(self.get_mask(left)) * u128::from(self.get_mask(right));
        match operation {
            Add | Addw | Sub | Subw if right == ZERO => left,
            Add | Addw => self.add_words(left, right, 1, width),
            Sub | Subw => self.add_words(left, right, u64::MAX, width),
            And => self.apply_gate(Gate::And, left, right),
            Xor => self.apply_gate(Gate::Xor, left, right),
            Or => self.apply_or(left, right),
            Slt | Sltu => {
                let condition = if operation == Slt { Condition::Lt } else { Condition::Ltu };
                let bit = self.test_condition(condition, left, right);
                self.widen_bit(bit)
            }
            Sll | Sllw | Srl | Srlw | Sra | Sraw => self.apply_shift(operation, left, right),
            Mul | Mulw if right == Word::Constant(1) => left,
            Mul | Mulw => self.apply_opaque(operation, left, right, max_product),
            Mulhu => self.apply_opaque(operation, left, right, max_product >> 64),
            Mulh => self.apply_opaque(operation, left, right, u128::MAX),
            Mulhsu => {
                // Read as unsigned, a negative `left` is 2^64 too large.
                let (high, sign) =
                    (self.apply_operation(Mulhu, left, right), self.apply_constant(Sra, left, 63));
                let excess = self.apply_operation(And, sign, right);
                self.apply_operation(Sub, high, excess)
            }
            Div | Divu | Rem | Remu | Divw | Divuw | Remw | Remuw => match right {
                Word::Constant(divisor @ 2..0x8000_0000) => {
                    self.divide_by_constant(operation, left, divisor)
                }
                _ => self.apply_opaque(operation, left, right, u128::MAX),
            },
        }
    }

    /// Returns the result of `operation` as an atom, of which only a `maximum` is known.
    fn apply_opaque(
        &mut self,
        operation: Operation,
        left: Word,
        right: Word,
        maximum: u128,
    ) -> Word {
        let bit_count = get_operand_width(operation).min(u128::BITS - maximum.leading_zeros());
        self.read_atom(Atom::Operation(operation as u8, left, right), bit_count)
    }

    fn apply_shift(&mut self, operation: Operation, word: Word, amount: Word) -> Word {
        let width = get_operand_width(operation);
        match (operation, self.truncate_word(amount, width.ilog2())) {
            (Sll | Sllw, Word::Constant(amount)) => {
                let mut bits = [FALSE; 64];
                bits[amount as usize..]
                    .copy_from_slice(&self.get_bits(word)[..64 - amount as usize]);
                self.intern_bits(&bits)
            }
            (_, Word::Constant(amount)) => {
                let kept_bits = &self.get_bits(word)[amount as usize..width as usize];
                let is_signed = matches!(operation, Sra | Sraw);
                let mut bits = [if is_signed { kept_bits[kept_bits.len() - 1] } else { FALSE }; 64];
                bits[..kept_bits.len()].copy_from_slice(kept_bits);
                self.intern_bits(&bits)
            }
            (Srl | Srlw, amount) => {
                self.apply_opaque(operation, word, amount, self.get_mask(word).into())
            }
            (_, amount) => {
                let result = self.apply_opaque(operation, word, amount, u128::MAX);
                let is_extended = operation == Sra && self.is_sign_extended(word);
                self.extend_sign(result, if is_extended { 32 } else { 64 })
            }
        }
    }

    /// Whether `word` is the sign extension of its lower half.
    pub fn is_sign_extended(&self, word: Word) -> bool {
        let bits = self.get_bits(word);
        bits[32..] == [bits[31]; 32]
    }

    pub fn test_condition(&mut self, condition: Condition, left: Word, right: Word) -> Bit {
        use Condition::*;
        match (condition, left, right) {
            (_, Word::Constant(left), Word::Constant(right)) => {
                condition.is_met(left, right).into()
            }
            (Eq, ..) => self.test_equality(left, right),
            (Ne, ..) | (Ltu, ZERO, _) => invert_bit(self.test_equality(left, right)),
            (Ltu, _, Word::Constant(1)) => self.test_equality(left, ZERO),
            (Ge, ..) => invert_bit(self.test_condition(Lt, left, right)),
            (Geu, ..) => invert_bit(self.test_condition(Ltu, left, right)),
            (Lt, ..) => self.intern_atom(Atom::Operation(Slt as u8, left, right)),
            (Ltu, ..) => {
                // Sign extension preserves the unsigned order.
                let are_extended = self.is_sign_extended(left) && self.is_sign_extended(right);
                let width = if are_extended { 32 } else { 64 };
                let [left, right] = [left, right].map(|word| self.truncate_word(word, width));
                self.intern_atom(Atom::Operation(Sltu as u8, left, right))
            }
        }
    }
}
