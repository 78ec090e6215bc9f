//! Floating-point operations on symbolic words.
//!
//! An operation is an uninterpreted function of its operands, in which all quiet NaNs are equivalent.
//! The host's result is an [`Atom::Raw`], which equals no word of the guest until it is canonicalized.
//! In code that assumes numbers it is the guest's word instead, and each path must fault if it is a NaN.

use gerdt_vm::float::{FloatOperation, Format, IntegerType, NAN_BOX, Rounding};

use super::effects::Effects;
use super::terms::{Atom, Bit, FALSE, Gate, Terms, Word, ZERO, advance_bit, invert_bit, split_bit};
use super::{Proof, require};
use crate::translator::float::forms::is_canonical_constant;

/// An operation other than a move or a sign injection, in its normal form.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FloatTerm {
    pub operation: FloatOperation,
    pub format: Format,
    /// `None` is the mode in `frm`, which no translated code changes.
    pub rounding: Option<Rounding>,
    /// Not NaN-boxed. Elements beyond the operand count are ignored.
    pub operands: [Word; 3],
}

pub fn count_bits(format: Format) -> u32 {
    8 * u32::from(format.get_byte_count())
}

impl Terms {
    /// Returns the zero-extended result of `term`, or the register content if it is an integer.
    /// Records its exceptions in `effects`.
    pub fn apply_float(&mut self, term: FloatTerm, effects: &mut Effects) -> Word {
        let term = self.normalize_float(term);
        if self.checks_nans
            && matches!(
                term.operation,
                FloatOperation::Eq | FloatOperation::Lt | FloatOperation::Le
            )
        {
            let bit = self.compare_numbers(term, effects);
            return self.widen_bit(bit);
        }
        let atom = self.create_float_atom(term);
        let cause = match term.operation {
            FloatOperation::Classify => None,
            // Both raise the same flags.
            FloatOperation::Le => {
                Some(self.create_float_atom(FloatTerm { operation: FloatOperation::Lt, ..term }))
            }
            _ => Some(atom),
        };
        cause.into_iter().for_each(|cause| effects.raise_flags(self.intern_atom(cause)));
        match term.operation {
            FloatOperation::Eq | FloatOperation::Lt | FloatOperation::Le => self.read_atom(atom, 1),
            FloatOperation::Classify => self.read_atom(atom, 10),
            FloatOperation::ToInteger(IntegerType::I32 | IntegerType::U32) => {
                let word = self.read_atom(atom, 32);
                self.extend_sign(word, 32)
            }
            FloatOperation::ToInteger(_) => self.read_atom(atom, 64),
            _ => self.read_atom(atom, count_bits(term.format)),
        }
    }

    /// Returns the result of a comparison whose invalid flag is a trap, so that an ordered one gets no NaN.
    fn compare_numbers(&mut self, term: FloatTerm, effects: &mut Effects) -> Bit {
        let [left, right, _] = term.operands;
        let mut compare = |operation, left, right| {
            let atom = self.create_float_atom(FloatTerm {
                operation,
                operands: [left, right, ZERO],
                ..term
            });
            self.intern_atom(atom)
        };
        let is_quiet = term.operation == FloatOperation::Eq;
        let operation = if is_quiet { FloatOperation::Eq } else { FloatOperation::Lt };
        let cause = compare(operation, left.min(right), left.max(right));
        effects.add_nan_check(cause);
        match term.operation {
            FloatOperation::Lt => compare(operation, left, right),
            FloatOperation::Le => invert_bit(compare(operation, right, left)),
            _ => cause,
        }
    }

    /// Whether `bit` is the result of a comparison or its negation, unlike a bit of any other result.
    pub fn is_comparison(&self, bit: Bit) -> bool {
        use FloatOperation::{Eq, Le, Lt};
        matches!(self.get_atom(bit), Atom::Float(index) if matches!(self.float_terms[index].operation, Eq | Lt | Le))
    }

    fn create_float_atom(&mut self, term: FloatTerm) -> Atom {
        Atom::Float(self.float_terms.insert_full(term).0)
    }

    fn normalize_float(&mut self, mut term: FloatTerm) -> FloatTerm {
        let FloatTerm { operation, format, operands, .. } = term;
        term.operands = std::array::from_fn(|index| match operation {
            _ if index >= operation.get_operand_count() => ZERO,
            FloatOperation::FromInteger(integer) => self.extend_integer(operands[0], integer),
            FloatOperation::Convert => self.resolve_raw(operands[0], format.get_other()),
            _ => self.resolve_raw(operands[index], format),
        });
        let is_exact = format == Format::Double
            && matches!(
                operation,
                FloatOperation::Convert
                    | FloatOperation::FromInteger(IntegerType::I32 | IntegerType::U32)
            );
        if is_exact || !operation.has_rounding() {
            term.rounding = None;
        }
        match operation {
            FloatOperation::FromInteger(IntegerType::I32 | IntegerType::U32) => {
                term.operation = FloatOperation::FromInteger(IntegerType::I64);
            }
            FloatOperation::Add | FloatOperation::Mul | FloatOperation::MulAdd { .. } => {
                term.operands[..2].sort()
            }
            _ => {}
        }
        term
    }

    /// Extends the value of type `integer` in `word` to 64 bits.
    pub fn extend_integer(&mut self, word: Word, integer: IntegerType) -> Word {
        match integer {
            IntegerType::I32 => self.extend_sign(word, 32),
            IntegerType::U32 => self.truncate_word(word, 32),
            IntegerType::I64 | IntegerType::U64 => word,
        }
    }

    /// Returns the atom from which `word` has every bit of `format` but the sign, and that atom's first bit.
    pub fn find_magnitude(&self, word: Word, format: Format) -> Option<(Atom, Bit)> {
        let bits = self.get_bits(word);
        let first = split_bit(bits[0]).0 & !1;
        let is_whole = (0..count_bits(format) as usize - 1)
            .all(|index| bits[index] == advance_bit(first, index));
        is_whole.then(|| (self.get_atom(first), first))
    }

    /// Returns the zero-extended value of `format` that equals `word`, or is a quiet NaN if `word` is one.
    pub fn resolve_raw(&mut self, word: Word, format: Format) -> Word {
        let sign_index = count_bits(format) as usize - 1;
        match self.find_magnitude(word, format) {
            Some((Atom::Raw { exact, format: actual, .. }, first)) if actual == format => {
                let (mut bits, sign) = (self.get_bits(exact), self.get_bits(word)[sign_index]);
                let is_own_sign = sign & !1 == advance_bit(first, sign_index);
                bits[sign_index] = if is_own_sign { bits[sign_index] ^ sign & 1 } else { sign };
                self.intern_bits(&bits)
            }
            _ => self.truncate_word(word, count_bits(format)),
        }
    }

    /// Returns a new word whose low bits are the canonical, zero-extended `exact`, or any quiet NaN if that is one.
    pub fn create_raw(&mut self, exact: Word, format: Format) -> Word {
        self.read_atom(Atom::Raw { exact, format, serial_number: self.get_size() }, 64)
    }

    /// Whether the low bits of `word` are a number or the canonical NaN.
    pub fn is_canonical(&mut self, word: Word, format: Format) -> bool {
        if let Word::Constant(bits) = self.truncate_word(word, count_bits(format)) {
            return is_canonical_constant(bits, format);
        }
        let Some((atom, first)) = self.find_magnitude(word, format) else { return false };
        let sign_index = count_bits(format) as usize - 1;
        let has_canonical_sign =
            [FALSE, advance_bit(first, sign_index)].contains(&self.get_bits(word)[sign_index]);
        has_canonical_sign
            && match atom {
                Atom::Float(index) => {
                    let term = self.float_terms[index];
                    term.format == format && !term.operation.writes_integer()
                }
                Atom::Canonical { format: actual, .. } => actual == format,
                _ => false,
            }
    }

    /// Returns the zero-extended value of `word` after every NaN has been replaced by the canonical one.
    pub fn canonicalize_word(&mut self, word: Word, format: Format) -> Proof<Word> {
        let exact = self.resolve_raw(word, format);
        require(self.is_canonical(exact, format), "the host replaces a NaN that the guest keeps")
            .map(|()| exact)
    }

    pub fn is_boxed(&mut self, word: Word) -> bool {
        self.box_word(word, Format::Single) == word
    }

    pub fn box_word(&mut self, word: Word, format: Format) -> Word {
        match format {
            Format::Single => self.merge_words(word, Word::Constant(NAN_BOX), 32),
            Format::Double => word,
        }
    }

    /// Returns the zero-extended operand of `format` in the register content `word`.
    pub fn unbox_word(&mut self, word: Word, format: Format) -> Word {
        match (format, word) {
            (Format::Double, _) => word,
            (_, Word::Constant(bits)) => Word::Constant(format.unbox_value(bits)),
            _ if self.is_boxed(word) => self.truncate_word(word, 32),
            _ => self.read_atom(Atom::Unboxed(word), 32),
        }
    }

    /// Applies a sign injection to two unboxed operands.
    pub fn inject_sign(
        &mut self,
        operation: FloatOperation,
        format: Format,
        left: Word,
        right: Word,
    ) -> Word {
        let sign_index = count_bits(format) as usize - 1;
        let source = match operation {
            FloatOperation::XorSign => self.apply_gate(Gate::Xor, left, right),
            _ => right,
        };
        let (mut bits, sign) = (self.get_bits(left), self.get_bits(source)[sign_index]);
        bits[sign_index] =
            if operation == FloatOperation::CopyNegatedSign { invert_bit(sign) } else { sign };
        self.intern_bits(&bits)
    }

    /// Returns `word` with unknown bits above the low `width`.
    pub fn forget_upper_bits(&mut self, word: Word, width: u32) -> Word {
        if width == 64 {
            return word;
        }
        let unknown = self.create_variable();
        self.merge_words(word, unknown, width)
    }
}
