//! Symbolic 64-bit words in a normal form: words that compare equal have the same value in every state.
//!
//! Each bit of a word is a constant or a bit of an [`Atom`], so shifts, extensions, masks and byte swaps
//! only rearrange bits and need no rewrite rules. Words that compare unequal may still have the same value.

use std::collections::BTreeSet;

use foldhash::fast::RandomState;
use gerdt_vm::float::Format;
use indexmap::IndexSet;

use super::float_terms::FloatTerm;
use super::sums::{LinearForm, Sums};

/// `atom_index << 7 | position << 1 | is_inverted`.
pub type Bit = u32;
pub const FALSE: Bit = 0;
pub const TRUE: Bit = 1;
const POSITION_MASK: Bit = 63 << 1;

/// The least significant bit is first.
pub type Bits = [Bit; 64];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Word {
    Constant(u64),
    /// An index into [`Terms`].
    Symbolic(usize),
}

pub const ZERO: Word = Word::Constant(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    And,
    Xor,
    /// The left input if the bit is set, and otherwise the right.
    Select(Bit),
}

/// A 64-bit value that the normal form does not decompose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Atom {
    /// Has the index 0.
    Zero,
    Variable(usize),
    /// The 8 bytes at `address`, after `version` sequences of stores.
    Memory {
        address: LinearForm,
        version: u32,
    },
    /// Bit `i` is `gate` of the bit `i` above `left` and the bit `i + distance` above `right`.
    /// A constant input has the same value at every position.
    Bitwise {
        gate: Gate,
        left: Bit,
        right: Bit,
        distance: i8,
    },
    /// Only the low `bit_count` bits can be set.
    Sum {
        form: LinearForm,
        bit_count: u32,
    },
    IsZero(Word),
    /// The result of the `Operation` with this discriminant.
    Operation(u8, Word, Word),
    /// The result of the [`FloatTerm`] with this index.
    Float(usize),
    /// A number or the canonical NaN, which a guest `register` holds at a contract.
    Canonical {
        register: usize,
        format: Format,
    },
    /// Its low bits are `exact`, which is canonical, or any quiet NaN if that is one.
    Raw {
        exact: Word,
        format: Format,
        serial_number: usize,
    },
    /// The single-precision operand in a register with this content.
    Unboxed(Word),
    /// The result of the exchange of the reservation that has this index on its path.
    Reservation(u32),
    /// `fflags` in the state with this index in [`Terms::flag_states`].
    Flags(usize),
    /// `frm`.
    Rounding,
}

/// Owns the words and atoms of a proof.
pub struct Terms {
    words: IndexSet<Bits, RandomState>,
    /// By word, the bits that can be set.
    masks: Vec<u64>,
    atoms: IndexSet<Atom, RandomState>,
    pub sums: Sums,
    pub float_terms: IndexSet<FloatTerm, RandomState>,
    /// A number of writes of the flags, and the operations that have raised flags since the last.
    pub flag_states: IndexSet<(u32, BTreeSet<Bit>), RandomState>,
    /// Whether the invalid flag of the host is a fault, and the guest traps where it would raise that flag.
    pub checks_nans: bool,
    /// The work that the prover has not yet charged to its budget.
    pub pending_work: usize,
}

impl Default for Terms {
    fn default() -> Self {
        let atoms = IndexSet::from_iter([Atom::Zero]);
        Self {
            words: IndexSet::default(),
            masks: Vec::new(),
            atoms,
            sums: Sums::default(),
            float_terms: IndexSet::default(),
            flag_states: IndexSet::default(),
            checks_nans: false,
            pending_work: 0,
        }
    }
}

pub fn invert_bit(bit: Bit) -> Bit {
    bit ^ 1
}

/// Returns the bit at position 0 of the same atom, and the position of `bit`.
pub fn split_bit(bit: Bit) -> (Bit, usize) {
    (bit & !POSITION_MASK, (bit & POSITION_MASK) as usize / 2)
}

/// Returns the bit of the same atom that is `distance` positions above `bit`.
pub fn advance_bit(bit: Bit, distance: usize) -> Bit {
    bit + 2 * distance as Bit
}

fn pack_bits(bits: &Bits, is_set: impl Fn(Bit) -> bool) -> u64 {
    let bytes = bits.map(|bit| u8::from(is_set(bit)));
    // The product collects the lowest bit of each byte in its highest byte.
    let pack_byte = |bytes: [u8; 8]| u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080);
    bytes.as_chunks().0.iter().rev().fold(0, |mask, &bytes| mask << 8 | pack_byte(bytes) >> 56)
}

impl Terms {
    /// Returns the number of words and atoms.
    pub fn get_size(&self) -> usize {
        self.words.len() + self.atoms.len()
    }

    pub fn get_bits(&self, word: Word) -> Bits {
        match word {
            Word::Constant(value) => std::array::from_fn(|index| (value >> index & 1) as Bit),
            Word::Symbolic(index) => self.words[index],
        }
    }

    /// Returns the bits of `word` that can be set.
    pub fn get_mask(&self, word: Word) -> u64 {
        match word {
            Word::Constant(value) => value,
            Word::Symbolic(index) => self.masks[index],
        }
    }

    pub fn get_atom(&self, bit: Bit) -> Atom {
        self.atoms[bit as usize >> 7]
    }

    /// Returns the word that has `get_bit(position)` at each position.
    pub fn create_word(&mut self, get_bit: impl FnMut(usize) -> Bit) -> Word {
        self.intern_bits(&std::array::from_fn(get_bit))
    }

    pub fn intern_bits(&mut self, bits: &Bits) -> Word {
        self.pending_work += 1;
        let compute_mask = || pack_bits(bits, |bit| bit != FALSE);
        if bits.iter().fold(0, |union, bit| union | bit) <= TRUE {
            return Word::Constant(compute_mask());
        }
        let (index, is_new) = self.words.insert_full(*bits);
        self.masks.extend(is_new.then(compute_mask));
        Word::Symbolic(index)
    }

    /// Returns the bit at position 0 of `atom`.
    pub fn intern_atom(&mut self, atom: Atom) -> Bit {
        (self.atoms.insert_full(atom).0 << 7).try_into().expect("MAX_TERM_COUNT bounds the atoms")
    }

    /// Returns the low `bit_count` bits of `atom`.
    pub fn read_atom(&mut self, atom: Atom, bit_count: u32) -> Word {
        let first = self.intern_atom(atom);
        let mut bits = std::array::from_fn(|index| advance_bit(first, index));
        bits[bit_count as usize..].fill(FALSE);
        self.intern_bits(&bits)
    }

    /// Returns a word of which nothing is known.
    pub fn create_variable(&mut self) -> Word {
        self.read_atom(Atom::Variable(self.atoms.len()), 64)
    }

    /// Returns 1 if `bit` is set, and otherwise 0.
    pub fn widen_bit(&mut self, bit: Bit) -> Word {
        self.create_word(|index| if index == 0 { bit } else { FALSE })
    }

    /// Zero-extends the low `width` bits of `word`.
    pub fn truncate_word(&mut self, word: Word, width: u32) -> Word {
        let mask = u64::MAX >> (64 - width);
        match word {
            Word::Constant(value) => Word::Constant(value & mask),
            _ if self.get_mask(word) <= mask => word,
            _ => self.fill_above(word, width, FALSE),
        }
    }

    /// Sign-extends the low `width` bits of `word`.
    pub fn extend_sign(&mut self, word: Word, width: u32) -> Word {
        let shift = 64 - width;
        match word {
            Word::Constant(value) => Word::Constant(((value << shift) as i64 >> shift) as u64),
            _ if width == 64 => word,
            Word::Symbolic(index) => {
                self.fill_above(word, width, self.words[index][width as usize - 1])
            }
        }
    }

    fn fill_above(&mut self, word: Word, width: u32, filler: Bit) -> Word {
        let mut bits = self.get_bits(word);
        bits[width as usize..].fill(filler);
        self.intern_bits(&bits)
    }

    /// Returns the low `width` bits of `low` and the other bits of `high`.
    pub fn merge_words(&mut self, low: Word, high: Word, width: u32) -> Word {
        let (low, high) = (self.get_bits(low), self.get_bits(high));
        self.create_word(|index| if index < width as usize { low[index] } else { high[index] })
    }

    pub fn apply_gate(&mut self, gate: Gate, left: Word, right: Word) -> Word {
        let bits = self.combine_bits(gate, &self.get_bits(left), &self.get_bits(right));
        self.intern_bits(&bits)
    }

    pub fn apply_or(&mut self, left: Word, right: Word) -> Word {
        let [left, right] = [left, right].map(|word| self.get_bits(word).map(invert_bit));
        let bits = self.combine_bits(Gate::And, &left, &right).map(invert_bit);
        self.intern_bits(&bits)
    }

    /// Each result depends only on `gate` and its two inputs, so narrowing an operation preserves it.
    #[inline(always)]
    fn combine_bits(&mut self, gate: Gate, left: &Bits, right: &Bits) -> Bits {
        let mut previous = (None, FALSE);
        std::array::from_fn(|index| {
            let (left, right) = (left[index], right[index]);
            let (low, high) = (left.min(right), left.max(right));
            let (gate, left, right) = match gate {
                Gate::Xor if low <= TRUE => return high ^ low,
                Gate::Xor if low == high => return FALSE,
                Gate::And if low == FALSE => return FALSE,
                Gate::And if low == TRUE || low == high => return high,
                Gate::And | Gate::Xor => (gate, low, high),
                Gate::Select(FALSE) => return right,
                Gate::Select(bit) if bit == TRUE || left == right => return left,
                Gate::Select(bit) if left < right => (Gate::Select(invert_bit(bit)), right, left),
                Gate::Select(_) => (gate, left, right),
            };
            let ((left, position), (right, right_position)) = (split_bit(left), split_bit(right));
            let distance = if right <= TRUE { 0 } else { right_position as i8 - position as i8 };
            if previous.0.replace((gate, left, right, distance)) != previous.0 {
                previous.1 = self.intern_atom(Atom::Bitwise { gate, left, right, distance });
            }
            advance_bit(previous.1, position)
        })
    }

    pub fn test_equality(&mut self, left: Word, right: Word) -> Bit {
        let differences = self.combine_bits(Gate::Xor, &self.get_bits(left), &self.get_bits(right));
        // Without zeros and repetitions, the test of an extended value equals that of its source.
        let (mut bits, mut bit_count) = ([FALSE; 64], 0);
        for bit in differences.into_iter().filter(|&bit| bit != FALSE) {
            if bit == TRUE {
                return FALSE;
            } else if bit_count == 0 || bits[bit_count - 1] != bit {
                bits[bit_count] = bit;
                bit_count += 1;
            }
        }
        if bit_count <= 1 {
            return invert_bit(bits[0]);
        }
        let word = self.intern_bits(&bits);
        self.intern_atom(Atom::IsZero(word))
    }
}
