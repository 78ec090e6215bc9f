//! The relation between the guest's state and the host's at the start of a proof, and at its ends.

use gerdt_vm::float::Format;
use gerdt_vm::instruction::register::RA;

use super::float_terms::count_bits;
use super::guest::Guest;
use super::host::{Host, HostCode};
use super::terms::{Atom, Gate, Terms, Word};
use super::{Proof, require};
use crate::translator::conventions::Convention;
use crate::translator::float::forms::FloatForm;
use crate::translator::frame::locate_slot;
use crate::translator::graph::Transfer;
use crate::translator::ir::{KnownBits, PC, REGISTER_COUNT, RegisterMask, list_bits};
use crate::translator::partition::MAX_OVERRUN_STEPS;
use crate::translator::plan::TranslationPlan;
use crate::translator::signatures::{Fact, Signature};
use crate::translator::x86::Location;

/// By guest register: a variable for its value, and for the upper halves of its two locations.
pub type Variables = [[Word; 3]; REGISTER_COUNT];

#[derive(Clone, Copy)]
pub struct Contract {
    pub signature: Signature,
    /// The guest registers that the host holds.
    pub passed_mask: RegisterMask,
    pub convention: Convention,
    /// The steps that have run and are not yet subtracted from the budget.
    pub pending_steps: i32,
    /// Bounds the steps beyond the budget.
    unchecked_steps: i64,
    /// Whether the pc equals `ra`.
    is_after_return: bool,
}

impl Contract {
    /// Returns what holds before an indirect call.
    pub fn for_call(convention: Convention) -> Self {
        Self {
            signature: Signature::UNKNOWN,
            passed_mask: RegisterMask::MAX,
            convention,
            pending_steps: 0,
            unchecked_steps: 0,
            is_after_return: false,
        }
    }

    /// Returns what holds at each `ret`, and so after each `call`.
    pub fn for_return(convention: Convention) -> Self {
        Self { passed_mask: !(1 << PC), is_after_return: true, ..Self::for_call(convention) }
    }

    /// Returns what the interpreter needs, given its `live_mask`.
    pub fn for_exit(live_mask: RegisterMask) -> Self {
        Self {
            passed_mask: live_mask,
            unchecked_steps: MAX_OVERRUN_STEPS as i64,
            ..Self::for_call(Convention::SLOTS)
        }
    }

    /// Returns what the translator claims for a tree. It assumes nothing of registers that are dead there.
    pub fn for_tree(plan: &TranslationPlan, tree_index: usize, convention: Convention) -> Self {
        let (node, mut signature) = (plan.get_node(tree_index), plan.signatures[tree_index]);
        let live_mask = plan.code.get_exit_mask(node.start_index) & plan.register_mask;
        let passed_registers = list_bits(live_mask).filter(|&register| {
            plan.usages[tree_index][register].is_live
                && !matches!(signature.facts[register], Fact::Constant(_))
        });
        let passed_mask: RegisterMask = passed_registers.map(|register| 1 << register).sum();
        for register in list_bits(!passed_mask) {
            if live_mask >> register & 1 == 0
                || !matches!(signature.facts[register], Fact::Constant(_))
            {
                signature.facts[register] = Fact::UNKNOWN;
            }
        }
        if let Some(index) = node.start_index {
            signature.facts[PC] = Fact::Constant(plan.code.listing.get_pc(index));
        }
        let is_after_return = matches!((node.start_index, &node.transfer), (None, Transfer::Guard))
            && matches!(plan.nodes[node.successors[1].0].transfer, Transfer::Return);
        Self {
            signature,
            passed_mask,
            convention,
            pending_steps: plan.pending_steps[tree_index],
            unchecked_steps: plan.roots[tree_index].unchecked_steps as i64,
            is_after_return,
        }
    }

    /// Yields the locations of a passed `register`, each with the number of its low bits that they hold.
    fn list_locations(&self, register: usize) -> impl Iterator<Item = (Location, u32)> {
        let host = self.convention.registers[register];
        let is_stored = host.is_none() || self.convention.stored_mask >> register & 1 != 0;
        let width = match self.signature.facts[register] {
            Fact::Float(form) => count_bits(form.format),
            _ if self.signature.unextended_mask >> register & 1 != 0 => 32,
            _ => 64,
        };
        let locations =
            host.map(Location::from).into_iter().chain(is_stored.then(|| locate_slot(register)));
        locations.map(move |location| (location, width))
    }

    /// Returns the format of `register` if the host may hold any quiet NaN for the guest's canonical one.
    fn find_raw_format(&self, register: usize) -> Option<Format> {
        let Fact::Float(form) = self.signature.facts[register] else { return None };
        form.is_canonical.then_some(form.format)
    }

    /// Returns symbolic states at `address` that cover all pairs of states in this relation.
    pub fn create_states(
        &self,
        address: u64,
        variables: &Variables,
        code: &HostCode,
        terms: &mut Terms,
    ) -> Proof<(Guest, Host)> {
        let mut registers = std::array::from_fn(|register| match self.signature.facts[register] {
            Fact::Constant(value) => Word::Constant(value),
            Fact::Float(FloatForm { format, is_canonical: true }) => {
                let word = terms.read_atom(Atom::Canonical { register, format }, 64);
                terms.box_word(word, format)
            }
            Fact::Float(FloatForm { format, .. }) => terms.box_word(variables[register][0], format),
            Fact::Bits(KnownBits { mask, is_word }) => {
                let word = match mask {
                    u64::MAX => variables[register][0],
                    _ => terms.apply_gate(Gate::And, variables[register][0], Word::Constant(mask)),
                };
                terms.extend_sign(word, if is_word { 32 } else { 64 })
            }
        });
        if self.is_after_return {
            registers[PC] = registers[usize::from(RA)];
        }
        let mut host = Host::new(address);
        host.effects.step_count = -i64::from(self.pending_steps);
        for register in list_bits(self.passed_mask & code.register_mask) {
            for ((location, width), &upper_half) in
                self.list_locations(register).zip(&variables[register][1..])
            {
                let word = match width {
                    _ if let Some(format) = self.find_raw_format(register) => {
                        let exact = terms.truncate_word(registers[register], width);
                        terms.create_raw(exact, format)
                    }
                    64 => registers[register],
                    _ => terms.merge_words(registers[register], upper_half, width),
                };
                host.write_location(location, word, code)?;
            }
        }
        Ok((
            Guest { registers, unchecked_steps: self.unchecked_steps, effects: Default::default() },
            host,
        ))
    }

    /// Proves this relation for the registers of `guest` and `host`.
    pub fn prove_registers(
        &self,
        guest: &Guest,
        host: &Host,
        code: &HostCode,
        terms: &mut Terms,
    ) -> Proof {
        for (&fact, word) in self.signature.facts.iter().zip(guest.registers) {
            let is_implied = match fact {
                Fact::UNKNOWN => true,
                Fact::Float(FloatForm { format, is_canonical }) => {
                    (format == Format::Double || terms.is_boxed(word))
                        && (!is_canonical || terms.is_canonical(word, format))
                }
                Fact::Constant(value) => word == Word::Constant(value),
                Fact::Bits(KnownBits { mask, is_word }) => {
                    terms.get_mask(word) & !mask == 0 && (!is_word || terms.is_sign_extended(word))
                }
            };
            require(is_implied, "a register contradicts the signature of a tree")?;
        }
        require(host.unchecked_results.is_empty(), "a result may be an unnoticed NaN")?;
        require(guest.unchecked_steps <= self.unchecked_steps, "a budget check is missing")?;
        let is_return = guest.registers[PC] == guest.registers[usize::from(RA)];
        require(is_return || !self.is_after_return, "the host returns and the guest does not")?;
        for register in list_bits(self.passed_mask & code.register_mask) {
            for (location, width) in self.list_locations(register) {
                let (actual, expected) =
                    (host.read_location(location, code)?, guest.registers[register]);
                let actual = self
                    .find_raw_format(register)
                    .map_or(actual, |format| terms.resolve_raw(actual, format));
                let is_equal = actual == expected
                    || terms.truncate_word(actual, width) == terms.truncate_word(expected, width);
                require(is_equal, "a register differs")?;
            }
        }
        Ok(())
    }
}
