//! Appends operations to a tree in their simplest form.
//!
//! It folds constants and fuses the sequences for which x86 has one instruction. A fused operand stays
//! in the tree, and costs nothing unless a later instruction or an exit needs it. In the same way a word
//! operation becomes a 32-bit one and a sign extension, which most users skip.

use gerdt_vm::instruction::{Condition, Operation};

use super::ir::{
    Block, Comparison, ComparisonKind, Expression, Operator, Sum, Tree, Value, get_byte_mask,
};

#[derive(Default)]
pub struct Builder {
    pub tree: Tree,
    /// The block that receives new values.
    pub block_index: usize,
    /// The latest write of the exception flags. No earlier floating-point comparison may run after it.
    pub flags_write: Option<Value>,
}

/// Returns the width of the operands of `operation`.
pub fn get_width(operation: Operation) -> u8 {
    use Operation::*;
    match operation {
        Addw | Subw | Sllw | Srlw | Sraw | Mulw | Divw | Divuw | Remw | Remuw => 4,
        _ => 8,
    }
}

impl Builder {
    pub fn get_block(&mut self) -> &mut Block {
        &mut self.tree.blocks[self.block_index]
    }

    /// Yields the values on the path from the root, the latest first, each with its block and position.
    pub fn list_earlier_values(&self) -> impl Iterator<Item = ((usize, usize), Value)> {
        let blocks =
            std::iter::successors(Some(self.block_index), |&index| self.tree.blocks[index].parent);
        blocks.flat_map(|index| {
            let values = self.tree.blocks[index].values.iter().enumerate().rev();
            values.map(move |(position, &value)| ((index, position), value))
        })
    }

    pub fn add_value(&mut self, expression: Expression) -> Value {
        let value = self.tree.create_value(expression);
        self.get_block().values.push(value);
        value
    }

    pub fn add_constant(&mut self, constant: u64) -> Value {
        self.tree.create_value(Expression::Constant(constant))
    }

    pub fn add_operation(
        &mut self,
        operation: Operation,
        operands: [Value; 2],
        expected_divisor: Option<i32>,
    ) -> Value {
        use Operation::*;
        if let [Some(left), Some(right)] = operands.map(|value| self.tree.get_constant(value)) {
            return self.add_constant(operation.compute_value(left, right));
        }
        if operation == Addw && self.tree.get_constant(operands[1]) == Some(0) {
            return self.add_extension(operands[0], 4, true);
        }
        // The checked division of a non-negative dividend is shorter than the general unsigned one.
        let prefers_check = expected_divisor.is_some() && matches!(operation, Divu | Remu);
        if !prefers_check && let Some(value) = self.divide_by_constant(operation, operands) {
            return value;
        }
        let width = get_width(operation);
        let [left, right] = operands.map(|value| self.tree.narrow_value(value, width));
        let value = match operation {
            Add | Addw => self.add_sum(width, left, right),
            Sub | Subw => self.add_binary(Operator::Sub, width, left, right),
            Mul | Mulw => self.add_binary(Operator::Mul, width, left, right),
            Sll | Sllw => self.add_binary(Operator::Shl, width, left, right),
            Srl | Srlw => self.add_binary(Operator::Shr, width, left, right),
            Sra | Sraw => self.add_binary(Operator::Sar, width, left, right),
            And => self.add_bitwise(Operator::And, operands),
            Or => self.add_bitwise(Operator::Or, operands),
            Xor => self.add_bitwise(Operator::Xor, operands),
            Slt => self.add_flag(Condition::Lt, left, right),
            Sltu => self.add_flag(Condition::Ltu, left, right),
            _ => self.add_value(Expression::Wide {
                operation,
                left,
                right,
                expected_divisor,
                can_fault: false,
            }),
        };
        self.add_extension(value, width, true)
    }

    /// Like [`Self::add_operation`], but an invalid division faults.
    pub fn add_checked_operation(
        &mut self,
        operation: Operation,
        operands: [Value; 2],
        expected_divisor: Option<i32>,
    ) -> Value {
        let can_fault = match operands.map(|value| self.tree.get_constant(value)) {
            [Some(left), Some(right)] => operation.find_invalid_division(left, right).is_some(),
            [_, Some(right)] => operation.is_unsafe_divisor(right),
            _ => operation.is_division(),
        };
        if !can_fault {
            return self.add_operation(operation, operands, expected_divisor);
        }
        let width = get_width(operation);
        let [left, right] = operands.map(|value| self.tree.narrow_value(value, width));
        let value = self.add_value(Expression::Wide {
            operation,
            left,
            right,
            expected_divisor,
            can_fault,
        });
        self.add_extension(value, width, true)
    }

    /// Extends the low `byte_count` bytes of `value`.
    pub fn add_extension(&mut self, value: Value, byte_count: u8, is_signed: bool) -> Value {
        let source = self.tree.narrow_value(value, byte_count);
        let is_extended = |value: &Value| {
            let bits = self.tree.known_bits[*value];
            byte_count == 8
                || bits.mask <= get_byte_mask(byte_count) >> u8::from(is_signed)
                || bits.is_word && is_signed && byte_count == 4
        };
        if let Some(value) = [source, value].into_iter().find(is_extended) {
            return value;
        }
        let unused_bits = 64 - 8 * byte_count;
        match self.tree.get_constant(source).map(|constant| constant << unused_bits) {
            Some(bits) if is_signed => self.add_constant((bits as i64 >> unused_bits) as u64),
            Some(bits) => self.add_constant(bits >> unused_bits),
            None => self.add_value(Expression::Extract {
                source,
                byte_offset: 0,
                byte_count,
                is_signed,
            }),
        }
    }

    fn add_sum(&mut self, width: u8, left: Value, right: Value) -> Value {
        let orders = [(left, right), (right, left)];
        for (value, other) in orders {
            if let Some(Ok(offset)) =
                self.tree.get_constant(other).map(|constant| i32::try_from(constant as i64))
            {
                return self.add_offset(width, value, offset);
            }
        }
        if let Some(value) = self.fuse_disjoint_bits(width, left, right) {
            return value;
        }
        if width == 8
            && let Some(value) =
                orders.into_iter().find_map(|(value, other)| self.fuse_carry(value, other))
        {
            return value;
        }
        let scaled_terms = orders.into_iter().find_map(|(base, other)| {
            let shift = self.match_left_shift(other, width);
            shift.filter(|(_, amount)| *amount <= 3).map(|(index, amount)| (base, index, amount))
        });
        let (base, index, shift) = scaled_terms.unwrap_or((left, right, 0));

        self.add_value(Expression::Sum {
            sum: Sum { base: Some(base), index: Some(index), shift, ..Sum::default() },
            width,
        })
    }

    fn add_offset(&mut self, width: u8, value: Value, offset: i32) -> Value {
        if offset == 0 {
            return self.add_extension(value, width, false);
        }
        if let Expression::Sum {
            sum: Sum { base: Some(base), index: None, offset: inner, .. },
            width: inner_width,
        } = self.tree.expressions[value]
            && inner_width >= width
            && let Some(offset) = offset.checked_add(inner)
        {
            return self.add_offset(width, base, offset);
        }
        self.add_value(Expression::Sum {
            sum: Sum { base: Some(value), offset, ..Sum::default() },
            width,
        })
    }

    /// Returns `left + carry` if `carry` is, or adds, the result of an unsigned comparison.
    fn fuse_carry(&mut self, left: Value, carry: Value) -> Option<Value> {
        let (comparison, right) = match self.tree.expressions[carry] {
            Expression::Flag(comparison) if comparison.condition == Condition::Ltu => {
                (comparison, self.add_constant(0))
            }
            Expression::AddCarry { comparison, left, right }
                if self.tree.get_constant(right) == Some(0) =>
            {
                (comparison, left)
            }
            _ => return None,
        };
        Some(self.add_value(Expression::AddCarry { comparison, left, right }))
    }

    /// Returns the combination of operands without common bits, if it is a rotation or moves whole bytes.
    fn fuse_disjoint_bits(&mut self, width: u8, left: Value, right: Value) -> Option<Value> {
        if self.tree.known_bits[left].mask & self.tree.known_bits[right].mask != 0 {
            return None;
        }
        self.fuse_rotation(width, left, right).or_else(|| self.fuse_bytes(width, left, right))
    }

    /// Returns `left | right` if they are the two parts of a rotation.
    fn fuse_rotation(&mut self, width: u8, left: Value, right: Value) -> Option<Value> {
        let match_parts = |(high, low)| {
            let (source, amount) = self.tree.match_shift(low, Operator::Shr, width)?;
            (self.match_left_shift(high, width)? == (source, 8 * width - amount))
                .then_some((source, amount))
        };
        let (source, amount) = [(left, right), (right, left)].into_iter().find_map(match_parts)?;
        Some(self.add_shift(Operator::RotateRight, width, source, amount))
    }

    /// Returns the source and the amount if the low `width` bytes of `value` are a left shift by a constant.
    fn match_left_shift(&self, value: Value, width: u8) -> Option<(Value, u8)> {
        let (source, amount) = [width, 8]
            .into_iter()
            .find_map(|width| self.tree.match_shift(value, Operator::Shl, width))?;
        Some((self.tree.narrow_value(source, width), amount))
    }

    /// Uses 32 bits where that saves an operand's extension.
    fn add_bitwise(&mut self, operator: Operator, operands: [Value; 2]) -> Value {
        let [left_bits, right_bits] = operands.map(|value| self.tree.known_bits[value]);
        let is_unsigned =
            operator == Operator::And && left_bits.mask & right_bits.mask <= u32::MAX.into();
        let [left, right] = operands.map(|value| self.tree.narrow_value(value, 4));
        if is_unsigned || left_bits.is_word && right_bits.is_word && [left, right] != operands {
            let value = self.add_binary(operator, 4, left, right);
            return self.add_extension(value, 4, !is_unsigned);
        }
        // clang rotates a word with 64-bit shifts if only the lower half of the result matters.
        let lower_half = match operands.iter().any(|&value| self.tree.lower_halves[value].is_some())
        {
            true => Some(self.add_binary(operator, 4, left, right)),
            false if operator == Operator::Or => self.fuse_rotation(4, left, right),
            false => None,
        };
        let [left, right] = operands;
        if lower_half.is_none() {
            return self.add_binary(operator, 8, left, right);
        }
        let value = self.add_value(Expression::Binary { operator, width: 8, left, right });
        self.tree.lower_halves[value] = lower_half;
        value
    }

    fn add_binary(
        &mut self,
        operator: Operator,
        width: u8,
        mut left: Value,
        mut right: Value,
    ) -> Value {
        use Operator::*;
        if operator.is_commutative() && self.tree.get_constant(left).is_some() {
            (left, right) = (right, left);
        }
        let left_mask = self.tree.known_bits[left].mask & get_byte_mask(width);
        match (operator, self.tree.get_constant(right)) {
            (Shl | Shr | Sar, Some(amount)) => {
                return self.add_shift(operator, width, left, amount as u8 % (8 * width));
            }
            (Shl | Shr | Sar, None) => right = self.tree.narrow_value(right, 1),
            (Sub, Some(constant)) => {
                let negation = self.add_constant(constant.wrapping_neg());
                return self.add_sum(width, left, negation);
            }
            (Or | Xor, Some(0)) | (Mul, Some(1)) => return self.add_extension(left, width, false),
            (And, Some(mask)) if left_mask & !mask == 0 => {
                return self.add_extension(left, width, false);
            }
            (And, Some(mask @ (0xff | 0xffff | 0xffff_ffff))) => {
                return self.add_extension(left, mask.count_ones() as u8 / 8, false);
            }
            (Xor, Some(1)) if let Some(comparison) = self.find_comparison(left) => {
                return self.add_value(Expression::Flag(!comparison));
            }
            (Or | Xor, None) if let Some(value) = self.fuse_disjoint_bits(width, left, right) => {
                return value;
            }
            _ => {}
        }
        self.add_value(Expression::Binary { operator, width, left, right })
    }

    /// `amount` is less than the bits of `width`.
    pub fn add_shift(&mut self, operator: Operator, width: u8, left: Value, amount: u8) -> Value {
        if amount == 0 {
            return self.add_extension(left, width, false);
        }
        // RV64IM extends a value by shifting it left and then right.
        if matches!(operator, Operator::Shr | Operator::Sar)
            && let Some((source, left_amount)) = self.tree.match_shift(left, Operator::Shl, width)
            && let bit_count @ (8 | 16 | 32) = 8 * width - left_amount
        {
            if amount <= left_amount {
                let extension =
                    self.add_extension(source, bit_count / 8, operator == Operator::Sar);
                return self.add_shift(Operator::Shl, width, extension, left_amount - amount);
            } else if bit_count == 32 {
                let word =
                    self.add_shift(operator, 4, self.tree.narrow_value(source, 4), amount - 32);
                return self.add_extension(word, 4, true);
            }
        }
        if operator == Operator::Shr
            && width == 8
            && amount < 32
            && self.tree.known_bits[left].mask <= u32::MAX.into()
        {
            return self.add_shift(operator, 4, self.tree.narrow_value(left, 4), amount);
        }
        let ignores_upper_half = operator == Operator::Shl && amount >= 32;
        let left = self.tree.narrow_value(left, if ignores_upper_half { 4 } else { width });
        let right = self.add_constant(amount.into());
        self.add_value(Expression::Binary { operator, width, left, right })
    }

    fn add_flag(&mut self, condition: Condition, left: Value, right: Value) -> Value {
        let zero = self.add_constant(0);
        let constants = [left, right].map(|value| self.tree.get_constant(value));
        let mut comparison = match (condition, constants) {
            (Condition::Ltu, [_, Some(1)]) => self.create_comparison(Condition::Eq, left, zero),
            (Condition::Ltu, [Some(0), _]) => self.create_comparison(Condition::Ne, right, zero),
            _ => self.create_comparison(condition, left, right),
        };
        if comparison.right == zero
            && let Expression::Binary { operator: Operator::Xor, width, left, right } =
                self.tree.expressions[comparison.left]
        {
            comparison =
                Comparison { width: width.min(comparison.width), left, right, ..comparison };
        }
        self.add_value(Expression::Flag(comparison))
    }

    /// Returns the comparison whose result is `value`, if it can be repeated here.
    fn find_comparison(&self, value: Value) -> Option<Comparison> {
        let Expression::Flag(comparison) = self.tree.expressions[value] else { return None };
        (!comparison.is_float() || self.flags_write < Some(value)).then_some(comparison)
    }

    pub fn create_comparison(&self, condition: Condition, left: Value, right: Value) -> Comparison {
        let bits = self.tree.known_bits[left].merge_bits(self.tree.known_bits[right]);
        let is_signed = matches!(condition, Condition::Lt | Condition::Ge);
        // Sign extension preserves both the signed and the unsigned order.
        let width = if bits.is_word || !is_signed && bits.mask <= u32::MAX.into() { 4 } else { 8 };
        let [left, right] = [left, right].map(|value| self.tree.narrow_value(value, width));
        if matches!(condition, Condition::Eq | Condition::Ne)
            && self.tree.get_constant(right) == Some(0)
        {
            match self.tree.expressions[left] {
                _ if let Some(inner) = self.find_comparison(left) => {
                    return if condition == Condition::Ne { inner } else { !inner };
                }
                Expression::Binary { operator: Operator::And, width: inner_width, left, right }
                    if self.tree.get_constant(right).is_some() =>
                {
                    return Comparison {
                        condition,
                        width: width.min(inner_width),
                        left,
                        right,
                        kind: ComparisonKind::BitTest,
                    };
                }
                _ => {}
            }
        }
        Comparison { condition, width, left, right, kind: ComparisonKind::Integer }
    }

    /// Returns the result of a comparison of constants.
    pub fn evaluate_comparison(&self, comparison: Comparison) -> Option<bool> {
        let get_operand =
            |value| Some(self.tree.get_constant(value)? << (64 - 8 * comparison.width));
        let (left, right) = (get_operand(comparison.left)?, get_operand(comparison.right)?);
        (comparison.kind == ComparisonKind::Integer)
            .then(|| comparison.condition.is_met(left, right))
    }

    /// Returns `left` if `comparison` holds, and otherwise `right`.
    pub fn add_selection(&mut self, comparison: Comparison, left: Value, right: Value) -> Value {
        if left == right {
            return left;
        } else if self.tree.is_float[left] {
            return self.add_float_selection(comparison, left, right);
        }
        let is_word = self.tree.known_bits[left].is_word && self.tree.known_bits[right].is_word;
        let width = if is_word { 4 } else { 8 };
        let [left, right] = [left, right].map(|value| self.tree.narrow_value(value, width));
        let value = self.add_value(Expression::Select { comparison, left, right });
        self.add_extension(value, width, true)
    }
}
