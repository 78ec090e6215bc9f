//! The normal form against the reference semantics. An unsound rewrite would let a wrong translation pass.

use gerdt_vm::instruction::Condition;
use gerdt_vm::instruction::Operation::{self, *};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::terms::{Atom, Bit, Gate, Terms, Word, advance_bit, split_bit};

const OPERATIONS: [Operation; 28] = [
    Add, Sub, Sll, Slt, Sltu, Xor, Srl, Sra, Or, And, Mul, Mulh, Mulhsu, Mulhu, Div, Divu, Rem,
    Remu, Addw, Subw, Sllw, Srlw, Sraw, Mulw, Divw, Divuw, Remw, Remuw,
];
const DIVISIONS: [Operation; 8] = [Div, Divu, Rem, Remu, Divw, Divuw, Remw, Remuw];

/// Terms with a value for each atom.
#[derive(Default)]
struct Model {
    terms: Terms,
    atom_values: Vec<u64>,
}

impl Model {
    fn new(variable_values: &[u64]) -> (Self, Vec<(Word, u64)>) {
        let mut model = Self { atom_values: [&[0], variable_values].concat(), ..Self::default() };
        let words =
            variable_values.iter().map(|&value| (model.terms.create_variable(), value)).collect();
        (model, words)
    }

    fn evaluate_bit(&mut self, bit: Bit) -> u64 {
        while self.atom_values.len() <= bit as usize >> 7 {
            let value =
                self.evaluate_atom(self.terms.get_atom((self.atom_values.len() as Bit) << 7));
            self.atom_values.push(value);
        }
        (self.atom_values[bit as usize >> 7] >> split_bit(bit).1 ^ u64::from(bit)) & 1
    }

    fn evaluate_bits(&mut self, bits: impl IntoIterator<Item = Bit>) -> u64 {
        bits.into_iter().enumerate().map(|(index, bit)| self.evaluate_bit(bit) << index).sum()
    }

    fn evaluate_word(&mut self, word: Word) -> u64 {
        self.evaluate_bits(self.terms.get_bits(word))
    }

    fn evaluate_slice(&mut self, first: Bit, length: u32) -> u64 {
        self.evaluate_bits((0..length as usize).map(|index| advance_bit(first, index)))
    }

    fn evaluate_atom(&mut self, atom: Atom) -> u64 {
        match atom {
            Atom::Bitwise { gate, left, right, distance } => {
                let left = self.evaluate_slice(left, 64);
                let right = self.evaluate_slice(right, 64).rotate_right(distance as u32);
                match gate {
                    Gate::And => left & right,
                    Gate::Xor => left ^ right,
                    Gate::Select(bit) => [right, left][self.evaluate_bit(bit) as usize],
                }
            }
            Atom::Sum { form, .. } => {
                let summands = self.terms.sums.get_summands(form).to_vec();
                let products = summands.iter().map(|summand| {
                    self.evaluate_slice(summand.first, summand.length)
                        .wrapping_mul(summand.coefficient)
                });
                products.fold(form.constant, u64::wrapping_add)
            }
            Atom::IsZero(word) => (self.evaluate_word(word) == 0).into(),
            Atom::Operation(discriminant, left, right) => OPERATIONS[usize::from(discriminant)]
                .compute_value(self.evaluate_word(left), self.evaluate_word(right)),
            Atom::Zero | Atom::Variable(_) | Atom::Memory { .. } => {
                unreachable!("{atom:?} has no definition")
            }
            atom => unreachable!("no integer operation creates {atom:?}"),
        }
    }
}

fn choose_value(rng: &mut ChaCha8Rng) -> u64 {
    let (power, random) = (1u64 << rng.random_range(0..64), rng.random::<u64>());
    let values = [0, 1, 2, 8, 32, 0xff, 1 << 31, 1 << 63, power, power - 1, random, random % power];
    values.choose(rng).unwrap() ^ if rng.random_ratio(1, 4) { u64::MAX } else { 0 }
}

#[test]
fn random_expressions_keep_their_values() {
    for seed in 0..3000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut model, mut words) = Model::new(&[(); 3].map(|()| choose_value(rng)));
        let operations = [(); 6].map(|()| *OPERATIONS.choose(rng).unwrap());
        for _ in 0..60 {
            let [left, right, other] =
                [10, 2, 4].map(|constant_period| match rng.random_ratio(1, constant_period) {
                    true => [choose_value(rng)].map(|value| (Word::Constant(value), value))[0],
                    false => *words.choose(rng).unwrap(),
                });
            let (word, expected) = if rng.random_ratio(1, 8) {
                use Condition::*;
                let condition = *[Eq, Ne, Lt, Ge, Ltu, Geu].choose(rng).unwrap();
                let gate = Gate::Select(model.terms.test_condition(condition, left.0, right.0));
                let expected = if condition.is_met(left.1, right.1) { other.1 } else { right.1 };
                (model.terms.apply_gate(gate, other.0, right.0), expected)
            } else {
                let operation = *[&operations[..], &[Add, Addw, Sub, Sll, Srl, And]]
                    .concat()
                    .choose(rng)
                    .unwrap();
                (
                    model.terms.apply_operation(operation, left.0, right.0),
                    operation.compute_value(left.1, right.1),
                )
            };
            assert_eq!(model.evaluate_word(word), expected, "seed {seed}");
            words.extend(matches!(word, Word::Symbolic(_)).then_some((word, expected)));
        }
    }
}

#[test]
fn reciprocals_are_exact_around_the_largest_multiples() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for _ in 0..20_000 {
        let divisor = (choose_value(rng) % (1 << 31)).max(2);
        let limit = *[0, 1 << 31, u32::MAX.into(), 1 << 63, u64::MAX].choose(rng).unwrap();
        let magnitude = (limit - limit % divisor).wrapping_add_signed(rng.random_range(-1..=1));
        let dividend = *[limit, magnitude, magnitude.wrapping_neg()].choose(rng).unwrap();
        let operation = *DIVISIONS.choose(rng).unwrap();
        let (expected, width) = (
            operation.compute_value(dividend, divisor),
            super::operations::get_operand_width(operation),
        );
        let (mut model, words) = Model::new(&[dividend]);
        let mut results = vec![model.terms.apply_constant(operation, words[0].0, divisor)];
        if dividend >> (width - 1) & 1 == 0 {
            let low_bits = model.terms.divide_non_negative(operation, words[0].0, divisor);
            results.push(model.terms.extend_sign(low_bits, width));
        }
        for word in results {
            assert_eq!(
                model.evaluate_word(word),
                expected,
                "{operation:?} of {dividend} by {divisor}"
            );
        }
    }
}
