//! Propagates constants and known bits between trees, by lowering each until its signature is stable.

use std::collections::BTreeSet;

use gerdt_vm::instruction::register::F0;

use super::budget::{Pass, WorkBudget};
use super::float::forms::FloatForm;
use super::ir::{KnownBits, REGISTER_COUNT, RegisterMask, Target, Tree, Value, is_float_register};
use super::lowering::{Lowering, lower_tree};

/// After this many lowerings of a tree, a mask that grows becomes unknown at once.
const MAX_PRECISE_LOWERING_COUNT: u32 = 3;
/// After this many, the whole signature does, which keeps the analysis linear.
const MAX_LOWERING_COUNT: u32 = 12;
const WIDENED_MASKS: [u64; 3] = [0xffff, 0x7fff_ffff, 0xffff_ffff];

/// What holds for a guest register whenever a tree is entered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fact {
    /// The register is not passed at all.
    Constant(u64),
    Bits(KnownBits),
    /// A floating-point register without a form has unknown `Bits`.
    Float(FloatForm),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Signature {
    pub facts: [Fact; REGISTER_COUNT],
    /// The words of which only the lower half is passed. The tree extends them where it must.
    pub unextended_mask: RegisterMask,
}

impl Fact {
    pub const UNKNOWN: Self = Self::Bits(KnownBits::UNKNOWN);

    fn from_value(tree: &Tree, value: Value) -> Self {
        match tree.get_constant(value) {
            Some(constant) => Self::Constant(constant),
            None if tree.is_float[value] => {
                tree.find_form(value).map_or(Self::UNKNOWN, Self::Float)
            }
            None => Self::Bits(tree.known_bits[value]),
        }
    }

    fn forbid_raw_value(self) -> Self {
        let Self::Float(form) = self else { return self };
        FloatForm::new(form.format, false).map_or(Self::UNKNOWN, Self::Float)
    }

    fn find_form(self) -> Option<FloatForm> {
        match self {
            Self::Constant(bits) => FloatForm::from_constant(bits),
            Self::Bits(_) => None,
            Self::Float(form) => Some(form),
        }
    }

    /// Returns a fact that both imply, for a floating-point register.
    fn merge_forms(self, other: Self) -> Self {
        if self == other {
            return self;
        }
        let forms = self.find_form().zip(other.find_form());
        forms.and_then(|(left, right)| left.merge_form(right)).map_or(Self::UNKNOWN, Self::Float)
    }

    fn get_bits(self) -> KnownBits {
        match self {
            Self::Constant(constant) => KnownBits::from_constant(constant),
            Self::Bits(bits) => bits,
            Self::Float(_) => KnownBits::UNKNOWN,
        }
    }

    pub fn admits_value(self, value: u64) -> bool {
        match self {
            Self::Constant(constant) => constant == value,
            Self::Bits(bits) => bits.merge_bits(KnownBits::from_constant(value)) == bits,
            Self::Float(_) => self.merge_forms(Self::Constant(value)) == self,
        }
    }

    /// Returns a fact that both imply. A changed mask becomes one of `widened_masks`, or unknown.
    fn merge_fact(self, other: Self, widened_masks: &[u64]) -> Self {
        let bits = self.get_bits().merge_bits(other.get_bits());
        if self == other || self == Self::Bits(bits) {
            return self;
        }
        let mask = widened_masks.iter().copied().find(|&mask| mask >= bits.mask);
        Self::Bits(KnownBits { mask: mask.unwrap_or(u64::MAX), ..bits })
    }
}

impl Signature {
    pub const UNKNOWN: Self = Self { facts: [Fact::UNKNOWN; _], unextended_mask: 0 };
}

#[derive(Clone, Default)]
struct RootState {
    /// `None` while no edge leads here.
    facts: Option<[Fact; REGISTER_COUNT]>,
    /// By integer register, the weight of the edges that would have to extend it.
    extension_weights: [f32; F0 as usize],
    lowering_count: u32,
}

impl RootState {
    fn create_signature(&self, weight: f32) -> Signature {
        let Some(facts) = self.facts.filter(|_| self.lowering_count < MAX_LOWERING_COUNT) else {
            return Signature::UNKNOWN;
        };
        let registers = (0..F0.into())
            .filter(|&register| matches!(facts[register], Fact::Bits(bits) if bits.is_word))
            .filter(|&register| self.extension_weights[register] > weight / 3.0);
        Signature { facts, unextended_mask: registers.map(|register| 1 << register).sum() }
    }
}

/// Returns every tree with the signature that it assumes.
pub fn lower_trees(lowering: &Lowering) -> Result<(Vec<Tree>, Vec<Signature>), &'static str> {
    let mut budget = WorkBudget::new(Pass::Lowering, lowering.nodes);
    let roots = &lowering.partition.roots;
    let mut trees: Vec<_> = roots.iter().map(|_| Tree::default()).collect();
    let mut signatures = vec![Signature::UNKNOWN; roots.len()];
    let mut states = vec![RootState::default(); roots.len()];
    let is_boundary = |&index: &usize| lowering.nodes[roots[index].node_index].boundary.is_some();
    let mut pending_indices: BTreeSet<_> = (0..roots.len()).filter(is_boundary).collect();
    let mut cursor = 0;
    while let Some(&index) = pending_indices.range(cursor..).next().or(pending_indices.first()) {
        pending_indices.remove(&index);
        cursor = index;
        let mut signature = states[index].create_signature(roots[index].weight);
        if lowering.assumes_numbers {
            signature.facts = signature.facts.map(Fact::forbid_raw_value);
        }
        if states[index].lowering_count > 0 && signature == signatures[index] {
            continue;
        }
        add_extension_weights(&trees[index], -1.0, &mut states);
        (trees[index], signatures[index]) = (lower_tree(lowering, index, &signature), signature);
        budget.charge_work(trees[index].expressions.len() + trees[index].list_edges().count())?;
        add_extension_weights(&trees[index], 1.0, &mut states);
        states[index].lowering_count += 1;
        merge_facts(&trees[index], &mut states);
        pending_indices.extend(trees[index].list_jumps().map(|(target, _)| target));
    }
    trees.iter_mut().for_each(|tree| adapt_arguments(tree, &signatures));
    Ok((trees, signatures))
}

fn add_extension_weights(tree: &Tree, factor: f32, states: &mut [RootState]) {
    for (target, edge) in tree.list_jumps() {
        let arguments =
            edge.list_arguments().take_while(|(register, _)| !is_float_register(*register));
        for (register, _) in arguments.filter(|(_, value)| tree.can_narrow(*value)) {
            states[target].extension_weights[register] += factor * edge.weight;
        }
    }
}

fn merge_facts(tree: &Tree, states: &mut [RootState]) {
    for (target, edge) in tree.list_jumps() {
        let state = &mut states[target];
        let facts = edge
            .arguments
            .map(|value| value.map_or(Fact::UNKNOWN, |value| Fact::from_value(tree, value)));
        let masks: &[u64] =
            if state.lowering_count > MAX_PRECISE_LOWERING_COUNT { &[] } else { &WIDENED_MASKS };
        for (register, known) in state.facts.get_or_insert(facts).iter_mut().enumerate() {
            *known = match is_float_register(register) {
                true => known.merge_forms(facts[register]),
                false => known.merge_fact(facts[register], masks),
            };
        }
    }
}

/// Removes the constants and the extensions that the targets of `tree` do not expect.
fn adapt_arguments(tree: &mut Tree, signatures: &[Signature]) {
    let mut blocks = std::mem::take(&mut tree.blocks);
    for edge in blocks.iter_mut().flat_map(|block| &mut block.edges) {
        let Target::Tree(target) = edge.target else { continue };
        let Signature { facts, unextended_mask } = &signatures[target];
        for (register, argument) in edge.arguments.iter_mut().enumerate() {
            if matches!(facts[register], Fact::Constant(_)) {
                *argument = None;
            } else if let Fact::Float(form) = facts[register] {
                *argument = argument.map(|value| tree.get_passed_value(value, form));
            } else if unextended_mask >> register & 1 != 0 {
                *argument = argument.map(|value| tree.narrow_value(value, 4));
            }
        }
    }
    tree.blocks = blocks;
}
