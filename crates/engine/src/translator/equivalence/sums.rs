//! Sums as linear combinations of bits, which makes their order and grouping irrelevant.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;

use super::terms::{Atom, Bit, TRUE, Terms, Word, advance_bit, split_bit};

/// A longer list becomes one opaque summand. A chain of additions would otherwise take quadratic time.
const MAX_SUMMAND_COUNT: usize = 192;

/// `constant` plus a list of summands, modulo `2^width`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinearForm {
    pub list_index: u32,
    pub width: u32,
    pub constant: u64,
}

/// `coefficient` times the number in the `length` bits of one atom from `first`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Summand {
    pub first: Bit,
    pub length: u32,
    pub coefficient: u64,
}

#[derive(Default)]
pub struct Sums {
    lists: IndexSet<Vec<Summand>, RandomState>,
    /// By word index and width.
    forms: HashMap<(usize, u32), LinearForm>,
    /// The first word that had each form, so that `x + 1 - 1` is `x` whatever the structure of `x`.
    representatives: HashMap<LinearForm, Word>,
}

impl LinearForm {
    pub fn add_constant(self, constant: u64) -> Self {
        Self { constant: self.constant.wrapping_add(constant) & get_width_mask(self.width), ..self }
    }
}

impl Sums {
    pub fn get_summands(&self, form: LinearForm) -> &[Summand] {
        &self.lists[form.list_index as usize]
    }

    /// Makes the next proof independent of the previous ones.
    pub fn clear_representatives(&mut self) {
        self.representatives.clear();
    }

    fn scale_summands(&self, form: LinearForm, factor: u64) -> impl Iterator<Item = Summand> {
        self.get_summands(form).iter().map(move |&summand| Summand {
            coefficient: summand.coefficient.wrapping_mul(factor),
            ..summand
        })
    }

    /// Returns the number of low bits that can be set in `form`.
    fn count_bits(&self, form: LinearForm) -> u32 {
        let maxima = self.get_summands(form).iter().map(|summand| {
            u128::from(summand.coefficient) * u128::from(get_width_mask(summand.length))
        });
        let maximum = maxima.fold(form.constant.into(), u128::saturating_add);
        form.width.min(u128::BITS - maximum.leading_zeros())
    }
}

fn get_width_mask(width: u32) -> u64 {
    u64::MAX >> (64 - width)
}

/// Adds `coefficient * bit` to `summands`, modulo `2^width`.
fn append_bit(summands: &mut Vec<Summand>, bit: Bit, coefficient: u64, width: u32) {
    let mask = get_width_mask(width);
    let coefficient = coefficient & mask;
    match summands.last_mut() {
        _ if coefficient == 0 => {}
        Some(last)
            if split_bit(bit).1 > 0
                && advance_bit(last.first, last.length as usize) == bit
                && last.coefficient << last.length & mask == coefficient =>
        {
            last.length += 1
        }
        _ => summands.push(Summand { first: bit, length: 1, coefficient }),
    }
}

/// Returns a list that depends only on the total coefficient of each bit in `summands`, modulo `2^width`.
fn collect_summands(mut summands: Vec<Summand>, width: u32) -> Vec<Summand> {
    summands.sort_by_key(|summand| split_bit(summand.first).0);
    let mut result = Vec::with_capacity(summands.len());
    for group in
        summands.chunk_by(|left, right| split_bit(left.first).0 == split_bit(right.first).0)
    {
        if let &[Summand { first, length, coefficient }] = group {
            let coefficient = coefficient & get_width_mask(width);
            let length = length.min(width.saturating_sub(coefficient.trailing_zeros()));
            result.extend((length > 0).then_some(Summand { first, length, coefficient }));
            continue;
        }
        let mut totals = [0u64; 64];
        for summand in group {
            let totals = &mut totals[split_bit(summand.first).1..][..summand.length as usize];
            for (index, total) in totals.iter_mut().enumerate() {
                *total = total.wrapping_add(summand.coefficient << index);
            }
        }
        let first = split_bit(group[0].first).0;
        for (position, total) in totals.into_iter().enumerate() {
            append_bit(&mut result, advance_bit(first, position), total, width);
        }
    }
    result
}

impl Terms {
    /// Returns the form of the low `width` bits of `word`.
    pub fn linearize_word(&mut self, word: Word, width: u32) -> LinearForm {
        let key = match word {
            Word::Constant(constant) => return self.create_form(Vec::new(), constant, width),
            Word::Symbolic(index) => (index, width),
        };
        if let Some(&form) = self.sums.forms.get(&key) {
            return form;
        }
        let (mut summands, mut constant) = (Vec::new(), 0);
        for (position, &bit) in self.get_bits(word)[..width as usize].iter().enumerate() {
            match bit {
                ..=TRUE => constant |= u64::from(bit) << position,
                _ => append_bit(&mut summands, bit, 1 << position, width),
            }
        }
        let form = self.create_form(summands, constant, width);
        self.sums.forms.insert(key, form);
        form
    }

    /// Returns `form + factor * word`.
    pub fn add_multiple(&mut self, form: LinearForm, word: Word, factor: u64) -> LinearForm {
        if let Word::Constant(constant) = word {
            return form.add_constant(constant.wrapping_mul(factor));
        }
        let other = self.linearize_word(word, form.width);
        let summands =
            self.sums.scale_summands(form, 1).chain(self.sums.scale_summands(other, factor));
        let constant = form.constant.wrapping_add(other.constant.wrapping_mul(factor));
        self.create_form(summands.collect(), constant, form.width)
    }

    /// Replaces each summand that is itself a sum by that sum's summands.
    fn create_form(
        &mut self,
        mut summands: Vec<Summand>,
        mut constant: u64,
        width: u32,
    ) -> LinearForm {
        // Each round replaces atoms by older ones.
        loop {
            self.pending_work += summands.len();
            summands = collect_summands(summands, width);
            let mut inner_summands = Vec::new();
            summands.retain(|summand| {
                let Some(form) = self.match_sum(summand, width) else { return true };
                inner_summands.extend(self.sums.scale_summands(form, summand.coefficient));
                constant = constant.wrapping_add(form.constant.wrapping_mul(summand.coefficient));
                false
            });
            if inner_summands.is_empty() {
                return self.intern_summands(summands, width).add_constant(constant);
            }
            summands.append(&mut inner_summands);
        }
    }

    fn intern_summands(&mut self, summands: Vec<Summand>, width: u32) -> LinearForm {
        let is_long = summands.len() > MAX_SUMMAND_COUNT;
        let form = LinearForm {
            list_index: self.sums.lists.insert_full(summands).0 as u32,
            width,
            constant: 0,
        };
        if !is_long {
            return form;
        }
        let length = self.sums.count_bits(form);
        let first = self.intern_atom(Atom::Sum { form, bit_count: length });
        self.intern_summands(vec![Summand { first, length, coefficient: 1 }], width)
    }

    /// Returns the form of a sum, if `summand` has all of that sum's bits that matter modulo `2^width`.
    fn match_sum(&self, summand: &Summand, width: u32) -> Option<LinearForm> {
        let Atom::Sum { form, bit_count } = self.get_atom(summand.first) else { return None };
        let relevant_count = width - summand.coefficient.trailing_zeros();
        let is_uninverted_start = summand.first.is_multiple_of(1 << 7);
        (is_uninverted_start
            && self.sums.get_summands(form).len() <= MAX_SUMMAND_COUNT
            && form.width >= relevant_count
            && summand.length >= relevant_count.min(bit_count))
        .then_some(form)
    }

    fn add_representative(&mut self, word: Word, width: u32) -> LinearForm {
        let form = self.linearize_word(word, width);
        self.sums.representatives.entry(form).or_insert(word);
        form
    }

    /// Returns `left + factor * right` modulo `2^width`. Both operands are less than `2^width`.
    pub fn add_words(&mut self, left: Word, right: Word, factor: u64, width: u32) -> Word {
        let [left_form, _] = [left, right].map(|word| self.add_representative(word, width));
        if width == 64 && matches!(right, Word::Constant(_)) {
            // A 32-bit sum may cancel the constant.
            let lower_half = self.truncate_word(left, 32);
            self.add_representative(lower_half, 32);
        }
        let form = self.add_multiple(left_form, right, factor);
        if let Some(&word) = self.sums.representatives.get(&form) {
            return word;
        }
        let word = if self.sums.get_summands(form).is_empty() {
            Word::Constant(form.constant)
        } else if factor == 1 && self.get_mask(left) & self.get_mask(right) == 0 {
            self.apply_or(left, right)
        } else {
            let bit_count = self.sums.count_bits(form);
            self.read_atom(Atom::Sum { form, bit_count }, bit_count)
        };
        self.sums.representatives.insert(form, word);
        word
    }
}
