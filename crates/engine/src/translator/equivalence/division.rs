//! Divisions: the identities that replace them by multiplications, and the host's case distinctions.

use gerdt_vm::instruction::Operation::{self, *};
use iced_x86::{Instruction, Mnemonic};

use super::host::{Host, HostCode};
use super::operations::get_operand_width;
use super::terms::{Atom, Bit, FALSE, TRUE, Terms, Word, ZERO, invert_bit};
use super::{Proof, require};
use crate::translator::x86::{Location, RAX, RDX};

/// Returns the low 64 bits of `m = floor(2^exponent / divisor) + 1`.
///
/// If `m * divisor - 2^exponent <= 2^(exponent - magnitude_bits)`, then `floor(m * x / 2^exponent)` is
/// `x / divisor` for `0 <= x < 2^magnitude_bits`, and one less than the quotient rounded towards zero for
/// `-2^magnitude_bits <= x < 0`: the product errs by at most `1 / divisor`, away from zero.
fn compute_reciprocal(divisor: u64, exponent: u64, magnitude_bits: u64) -> u64 {
    let reciprocal = (1 << exponent) / u128::from(divisor) + 1;
    assert!(reciprocal * u128::from(divisor) - (1 << exponent) <= 1 << (exponent - magnitude_bits));
    reciprocal as u64
}

fn is_remainder(operation: Operation) -> bool {
    matches!(operation, Rem | Remu | Remw | Remuw)
}

impl Terms {
    /// Identifies the operands on which `operation` faults, unless they show that it is no invalid division.
    pub fn find_fault_cause(
        &mut self,
        operation: Operation,
        left: Word,
        right: Word,
    ) -> Option<Bit> {
        let operation = match operation {
            Div | Rem => Div,
            Divu | Remu => Divu,
            Divw | Remw => Divw,
            Divuw | Remuw => Divuw,
            _ => return None,
        };
        let [left, right] =
            [left, right].map(|word| self.truncate_word(word, get_operand_width(operation)));
        let can_fault = match (left, right) {
            (Word::Constant(left), Word::Constant(right)) => {
                operation.find_invalid_division(left, right).is_some()
            }
            (_, Word::Constant(right)) => operation.is_unsafe_divisor(right),
            // Its known bits can exclude both unsafe divisors.
            _ => [0, u64::MAX].into_iter().any(|divisor| {
                let word =
                    self.truncate_word(Word::Constant(divisor), get_operand_width(operation));
                operation.is_unsafe_divisor(divisor) && self.test_equality(right, word) != FALSE
            }),
        };
        can_fault.then(|| self.intern_atom(Atom::Operation(operation as u8, left, right)))
    }

    /// Returns the low [`get_operand_width`] bits of the division `operation`, for `2 <= divisor < 2^31`.
    pub fn divide_by_constant(
        &mut self,
        operation: Operation,
        dividend: Word,
        divisor: u64,
    ) -> Word {
        let log = u64::from((divisor - 1).ilog2() + 1);
        let quotient = match operation {
            Divuw | Remuw => {
                self.apply_constant(Mulhu, dividend, compute_reciprocal(divisor, 64, 32))
            }
            Divu | Remu => {
                // The reciprocal has 65 bits, and `(dividend + high) / 2` must not overflow.
                let high =
                    self.apply_constant(Mulhu, dividend, compute_reciprocal(divisor, 64 + log, 64));
                let difference = self.apply_operation(Sub, dividend, high);
                let half = self.apply_constant(Srl, difference, 1);
                let mean = self.apply_operation(Add, half, high);
                self.apply_constant(Srl, mean, log - 1)
            }
            Divw | Remw => {
                let dividend = self.extend_sign(dividend, 32);
                let product =
                    self.apply_constant(Mul, dividend, compute_reciprocal(divisor, 31 + log, 31));
                let (floor, sign) = (
                    self.apply_constant(Sra, product, 31 + log),
                    self.apply_constant(Sra, dividend, 63),
                );
                self.apply_operation(Subw, floor, sign)
            }
            _ => {
                // Read as signed, the reciprocal is 2^64 too small.
                let high =
                    self.apply_constant(Mulh, dividend, compute_reciprocal(divisor, 63 + log, 63));
                let product = self.apply_operation(Add, high, dividend);
                let (floor, sign) = (
                    self.apply_constant(Sra, product, log - 1),
                    self.apply_constant(Sra, dividend, 63),
                );
                self.apply_operation(Sub, floor, sign)
            }
        };
        if !is_remainder(operation) {
            return quotient;
        }
        let [multiply, subtract] =
            if get_operand_width(operation) == 32 { [Mulw, Subw] } else { [Mul, Sub] };
        let product = self.apply_constant(multiply, quotient, divisor);
        self.apply_operation(subtract, dividend, product)
    }

    /// The same for a `dividend` whose low [`get_operand_width`] bits are a non-negative number.
    pub fn divide_non_negative(
        &mut self,
        operation: Operation,
        dividend: Word,
        divisor: u64,
    ) -> Word {
        let log = u64::from((divisor - 1).ilog2() + 1);
        let magnitude = self.truncate_word(dividend, get_operand_width(operation));
        let high = self.apply_constant(Mulhu, magnitude, compute_reciprocal(divisor, 63 + log, 63));
        let quotient = self.apply_constant(Srl, high, log - 1);
        if !is_remainder(operation) {
            return quotient;
        }
        let product = self.apply_constant(Mul, quotient, divisor.wrapping_neg());
        self.apply_operation(Add, product, dividend)
    }
}

/// The translator's claim that the next `size_bytes` of code divide `rax` by `divisor` into `rax`.
#[derive(Clone, Copy)]
pub struct DivisionHint {
    pub operation: Operation,
    pub divisor: Location,
    pub expected_divisor: Option<i32>,
    pub size_bytes: usize,
}

/// One path through the code of a division.
#[derive(Clone)]
struct Case {
    host: Host,
    /// The conditions under which the host takes this path.
    conditions: Vec<Bit>,
    /// The [`Terms::find_fault_cause`] of each of its instructions that can raise an exception.
    fault_causes: Vec<Bit>,
}

/// Proves `hint` on every path, and advances `host` past that code.
pub fn prove_division(
    hint: DivisionHint,
    host: &mut Host,
    code: &mut HostCode,
    terms: &mut Terms,
) -> Proof {
    require(hint.operation.is_division(), "a division hint names another operation")?;
    let (width, end_address) =
        (get_operand_width(hint.operation), host.address + hint.size_bytes as u64);
    let dividend = host.read_location(RAX.into(), code)?;
    let divisor = terms.truncate_word(host.read_location(hint.divisor, code)?, width);
    let cause = terms
        .find_fault_cause(hint.operation, dividend, divisor)
        .filter(|_| code.program.checks_divisions());
    cause.into_iter().for_each(|cause| host.effects.raise_flags(cause));
    let mut cases =
        vec![Case { host: host.clone(), conditions: vec![TRUE], fault_causes: Vec::new() }];
    let result = terms.compute_low_bits(hint.operation, dividend, divisor);
    let undefined = terms.create_variable();
    let merged_result = terms.merge_words(result, undefined, width);
    let finish_division = |host: &mut Host| {
        (host.address, host.flags) = (end_address, None);
        (host[RAX], host[RDX]) = (Some(merged_result), None);
    };
    finish_division(host);
    while let Some(mut case) = cases.pop() {
        while case.host.address != end_address {
            cases.extend(case.execute_instruction(code, terms)?);
        }
        let predicted =
            hint.expected_divisor.filter(|&expected| expected >= 2).and_then(|expected| {
                case.find_predicted_result(hint.operation, [dividend, divisor], expected, terms)
            });
        // A predicted divisor is at least 2, so neither side faults.
        let expected_causes = cause.filter(|_| predicted.is_none());
        require(
            case.fault_causes == expected_causes.as_slice(),
            "a division faults otherwise than the guest's",
        )?;
        let special = case
            .find_special_result(hint.operation, [dividend, divisor], terms)
            .filter(|_| cause.is_none());
        let expected = special.or(predicted).unwrap_or(result);
        let actual = case.host.read_location(RAX.into(), code)?;
        let is_equal = terms.truncate_word(actual, width) == terms.truncate_word(expected, width);
        finish_division(&mut case.host);
        require(is_equal && case.host == *host, "a division has a wrong result or a side effect")?;
    }
    Ok(())
}

impl Case {
    /// Returns the other path if the instruction is a branch.
    fn execute_instruction(
        &mut self,
        code: &mut HostCode,
        terms: &mut Terms,
    ) -> Proof<Option<Self>> {
        let instruction = self.host.fetch_instruction(code)?;
        match instruction.mnemonic() {
            Mnemonic::Div | Mnemonic::Idiv => self.execute_division(&instruction, code, terms)?,
            _ if instruction.is_jcc_short_or_near() => {
                let condition = self.host.test_flags(&instruction, terms)?;
                if self.conditions.contains(&condition) {
                    self.host.address = instruction.near_branch_target();
                } else if !self.conditions.contains(&invert_bit(condition)) {
                    let mut taken = self.clone();
                    taken.host.address = instruction.near_branch_target();
                    taken.conditions.push(condition);
                    self.conditions.push(invert_bit(condition));
                    return Ok(Some(taken));
                }
            }
            _ => self.host.execute_instruction(&instruction, code, terms)?,
        }
        Ok(None)
    }

    /// Returns whether the low `width` bits of `word` equal those of `constant`, if this path decides it.
    fn decide_equality(
        &self,
        word: Word,
        constant: i64,
        width: u32,
        terms: &mut Terms,
    ) -> Option<bool> {
        let [left, right] =
            [word, Word::Constant(constant as u64)].map(|word| terms.truncate_word(word, width));
        let is_equal = terms.test_equality(left, right);
        let known =
            self.conditions.iter().find(|&&bit| bit == is_equal || bit == invert_bit(is_equal));
        known.map(|&bit| bit == is_equal)
    }

    /// x86 divides like RISC-V, except that an invalid division raises an exception.
    fn execute_division(
        &mut self,
        instruction: &Instruction,
        code: &HostCode,
        terms: &mut Terms,
    ) -> Proof {
        let (divisor, width) = self.host.read_sized_operand(instruction, 0, code, terms)?;
        let (low, high) = (
            self.host.read_location(RAX.into(), code)?,
            self.host.read_location(RDX.into(), code)?,
        );
        let is_signed = instruction.mnemonic() == Mnemonic::Idiv;
        let (operations, extension) = match (width, is_signed) {
            (32, false) => ([Divuw, Remuw], ZERO),
            (64, false) => ([Divu, Remu], ZERO),
            (32, true) => ([Divw, Remw], terms.apply_constant(Sraw, low, 31)),
            (64, true) => ([Div, Rem], terms.apply_constant(Sra, low, 63)),
            _ => return Err("a division has an unsupported width"),
        };
        let cannot_raise = (-i64::from(is_signed)..=0)
            .all(|special| self.decide_equality(divisor, special, width, terms) == Some(false));
        let is_extended = terms.truncate_word(high, width) == terms.truncate_word(extension, width);
        [self.host[RAX], self.host[RDX]] = operations.map(|operation| {
            let result = terms.compute_low_bits(operation, low, divisor);
            Some(terms.truncate_word(result, width))
        });
        self.host.flags = None;
        if !cannot_raise {
            self.fault_causes.extend(terms.find_fault_cause(operations[0], low, divisor));
        }
        require(is_extended, "a division has a wrong upper half")
    }

    /// Returns the result if the divisor is 0 or -1 on this path.
    fn find_special_result(
        &self,
        operation: Operation,
        [dividend, divisor]: [Word; 2],
        terms: &mut Terms,
    ) -> Option<Word> {
        let width = get_operand_width(operation);
        let mut has_divisor =
            |value| self.decide_equality(divisor, value, width, terms) == Some(true);
        match operation {
            Rem | Remu | Remw | Remuw if has_divisor(0) => Some(dividend),
            _ if has_divisor(0) => Some(Word::Constant(u64::MAX)),
            Rem | Remw if has_divisor(-1) => Some(ZERO),
            Div if has_divisor(-1) => Some(terms.apply_operation(Sub, ZERO, dividend)),
            Divw if has_divisor(-1) => Some(terms.apply_operation(Subw, ZERO, dividend)),
            _ => None,
        }
    }

    /// Returns the result if the divisor is the expected one on this path, and the dividend is not negative.
    fn find_predicted_result(
        &self,
        operation: Operation,
        [dividend, divisor]: [Word; 2],
        expected: i32,
        terms: &mut Terms,
    ) -> Option<Word> {
        let width = get_operand_width(operation);
        // This is -1 for a negative dividend, and otherwise the divisor.
        let extended = terms.extend_sign(dividend, width);
        let sign = terms.apply_constant(Sra, extended, 63);
        let guard = terms.apply_or(sign, divisor);
        self.decide_equality(guard, expected.into(), width, terms)?
            .then(|| terms.divide_non_negative(operation, dividend, expected as u64))
    }
}
