//! What a path does besides changing registers: its accesses to memory and status, and its step count.

use std::collections::{BTreeMap, BTreeSet};

use gerdt_vm::Program;

use super::sums::LinearForm;
use super::terms::{Atom, Bit, FALSE, TRUE, Terms, Word, advance_bit};
use super::{Proof, require};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Access {
    address: LinearForm,
    byte_count: u8,
    /// Whether a load reads the data file's mirror.
    is_mirrored: Bit,
    /// `None` for a load.
    stored: Option<Word>,
}

/// An access to state that is neither in a register nor in memory.
#[derive(Clone, PartialEq, Eq)]
enum StatusAccess {
    /// With the causes before it.
    WriteFlags(Word, BTreeSet<Bit>),
    ExchangeReservation(Word),
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Effects {
    /// The steps that run under every condition.
    pub step_count: i64,
    /// Further steps since the last comparison, each with its condition.
    conditional_steps: Vec<(Bit, i64)>,
    /// The accesses since the last comparison.
    accesses: Vec<Access>,
    /// The number of sequences of stores that no load or comparison interrupts.
    memory_version: u32,
    /// The operations that have raised their exception flags since the last write. Their order does not matter.
    /// A division that can fault is one too: both sides must have executed it before they are compared.
    flag_causes: BTreeSet<Bit>,
    /// The comparisons that trap or fault instead of raising a flag. The host may have more than the guest.
    nan_checks: BTreeSet<Bit>,
    /// The status accesses since the last comparison.
    status_accesses: Vec<StatusAccess>,
    flag_write_count: u32,
    exchange_count: u32,
}

impl Effects {
    pub fn raise_flags(&mut self, cause: Bit) {
        self.flag_causes.insert(cause);
    }

    pub fn add_nan_check(&mut self, cause: Bit) {
        self.nan_checks.insert(cause);
    }

    /// Returns `fflags`, which depends only on the last write and the operations since.
    pub fn read_flags(&self, terms: &mut Terms) -> Word {
        let state = (self.flag_write_count, self.flag_causes.clone());
        let (index, _) = terms.flag_states.insert_full(state);
        terms.read_atom(Atom::Flags(index), 5)
    }

    pub fn write_flags(&mut self, flags: Word, terms: &mut Terms) {
        if flags != self.read_flags(terms) {
            let causes = std::mem::take(&mut self.flag_causes);
            self.status_accesses.push(StatusAccess::WriteFlags(flags, causes));
            self.flag_write_count += 1;
        }
    }

    /// Returns the previous reservation.
    pub fn exchange_reservation(&mut self, address: Word, terms: &mut Terms) -> Word {
        self.status_accesses.push(StatusAccess::ExchangeReservation(address));
        self.exchange_count += 1;
        terms.read_atom(Atom::Reservation(self.exchange_count), 64)
    }

    pub fn count_steps_if(&mut self, condition: Bit, step_count: i64) {
        match condition {
            FALSE => {}
            TRUE => self.step_count += step_count,
            _ => self.conditional_steps.push((condition, step_count)),
        }
    }

    /// Returns the zero-extended value. The code range of `program` is immutable.
    pub fn load_word(
        &mut self,
        address: LinearForm,
        byte_count: u8,
        program: &Program,
        terms: &mut Terms,
    ) -> Word {
        self.load_from_view(address, FALSE, byte_count, program, terms)
    }

    /// Like [`Self::load_word`], but from the data file's mirror if `is_mirrored`, which has the same bytes.
    pub fn load_from_view(
        &mut self,
        address: LinearForm,
        is_mirrored: Bit,
        byte_count: u8,
        program: &Program,
        terms: &mut Terms,
    ) -> Word {
        if is_mirrored == FALSE
            && terms.sums.get_summands(address).is_empty()
            && let Some(value) = program.read_code(address.constant, byte_count.into())
        {
            return Word::Constant(value);
        }
        self.accesses.push(Access { address, byte_count, is_mirrored, stored: None });
        let start = 8 * (address.constant as usize % 8);
        let end = start + 8 * usize::from(byte_count);
        let mut bits = [FALSE; 128];
        for (index, bits) in bits[..end].chunks_mut(64).enumerate() {
            let address = address.add_constant((8 * index).wrapping_sub(start / 8) as u64);
            let first = terms.intern_atom(Atom::Memory { address, version: self.memory_version });
            bits.iter_mut().enumerate().for_each(|(index, bit)| *bit = advance_bit(first, index));
        }
        terms.create_word(|index| bits[start + index])
    }

    pub fn store_word(
        &mut self,
        address: LinearForm,
        byte_count: u8,
        word: Word,
        terms: &mut Terms,
    ) {
        self.memory_version +=
            u32::from(self.accesses.last().is_none_or(|last| last.stored.is_none()));
        let stored = Some(terms.truncate_word(word, 8 * u32::from(byte_count)));
        self.accesses.push(Access { address, byte_count, is_mirrored: FALSE, stored });
    }

    /// Proves that both sides have had the same accesses and conditional steps since the last comparison.
    ///
    /// By induction, the memory of each version is then the same, and `other` faults if this side does.
    pub fn prove_equal(&mut self, other: &mut Self, terms: &Terms) -> Proof {
        require(
            self.conditional_steps == other.conditional_steps,
            "conditional step counts differ",
        )?;
        require(
            self.accesses == other.accesses || self.list_phases(terms) == other.list_phases(terms),
            "memory accesses differ",
        )?;
        require(
            self.status_accesses == other.status_accesses && self.flag_causes == other.flag_causes,
            "the exception flags or the reservation differ",
        )?;
        require(self.nan_checks.is_subset(&other.nan_checks), "the host omits a comparison")?;
        for effects in [self, other] {
            effects.status_accesses.clear();
            effects.conditional_steps.clear();
            effects.accesses.clear();
        }
        Ok(())
    }

    fn list_phases(&self, terms: &Terms) -> Vec<Phase> {
        let is_same_phase = |left: &Access, right: &Access| match (left.stored, right.stored) {
            (None, None) => true,
            // Addresses with different summands may overlap, so their order matters.
            (Some(_), Some(_)) => left.address.list_index == right.address.list_index,
            _ => false,
        };
        let create_phase = |accesses: &[Access]| {
            let mut phase = Phase::default();
            for &Access { address, byte_count, is_mirrored, stored } in accesses {
                let addresses = (0..byte_count.into())
                    .map(|index| (address.list_index, address.add_constant(index).constant));
                match stored.map(|word| terms.get_bits(word)) {
                    None => phase
                        .loaded_addresses
                        .extend(addresses.map(|address| (address, is_mirrored))),
                    Some(bits) => {
                        phase.stored_bytes.extend(addresses.zip(bits.as_chunks().0.to_vec()))
                    }
                }
            }
            phase
        };
        self.accesses.chunk_by(is_same_phase).map(create_phase).collect()
    }
}

/// Consecutive loads, or consecutive stores at constant distances, split into bytes.
#[derive(Default, PartialEq, Eq)]
struct Phase {
    loaded_addresses: BTreeSet<((u32, u64), Bit)>,
    stored_bytes: BTreeMap<(u32, u64), [Bit; 8]>,
}
