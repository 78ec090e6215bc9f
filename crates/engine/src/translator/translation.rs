//! A program's executable code, and the transfer of the guest's registers into and out of it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use gerdt_vm::{Cpu, Extension};

use super::emitter::{MachineCode, emit_program};
use super::equivalence::{Contract, Rejection, list_rejections};
use super::float::environment::{
    call_trampoline, has_trapped, load_environment, store_environment,
};
use super::frame::{
    ENTRY_ADDRESS, EXIT_SOURCE, Frame, FrameLayout, SAVED_BUDGET, locate_initial_value, locate_slot,
};
use super::ir::{PC, REGISTER_COUNT, RegisterMask, list_bits};
use super::plan::TranslationPlan;
use super::sandbox::Sandbox;
use super::x86::Label;
use crate::instance::RunEnd;
use crate::listing::Listing;
use crate::mapping::Mapping;

/// Bounds the copies of an inlined instruction whose facts are checked.
const MAX_CANDIDATE_COUNT: usize = 8;

/// How the host enters a tree.
struct EntryPoint {
    start_index: usize,
    address: usize,
    /// The tree is proven only for registers that satisfy its facts.
    contract: Contract,
}

pub struct Translation {
    /// Never writable and executable at once.
    code: Mapping,
    listing: Arc<Listing>,
    code_addresses: Range<usize>,
    trampoline_offset: usize,
    fault_exit_address: usize,
    frame_layout: FrameLayout,
    /// The registers that the code holds, without the pc.
    register_mask: RegisterMask,
    /// In ascending order of `start_index`, and then in order of preference.
    entry_points: Vec<EntryPoint>,
    /// By instruction index.
    has_entry_point: Vec<bool>,
    /// The revisions of the bounded accesses that the code resolves.
    pub bounded_revisions: [usize; 2],
    /// See [`TranslationPlan::assumes_numbers`].
    pub assumes_numbers: bool,
}

/// A translation with one thread's frame for it.
pub struct Activation {
    pub translation: Arc<Translation>,
    frame: Frame,
}

impl Translation {
    /// Returns the translation of `plan` if its machine code is proven, and otherwise the failed proofs.
    pub fn new(plan: &TranslationPlan) -> io::Result<Result<Self, Vec<Rejection>>> {
        let machine_code = emit_program(plan);
        let MachineCode { image, trampoline, .. } = &machine_code;
        let code = Mapping::from_code(image.size_bytes, |bytes| {
            image.write_bytes(bytes);
            #[cfg(test)]
            super::corruption_tests::corrupt_image(&machine_code, bytes);
        })?;
        // SAFETY: `from_code` has initialized these bytes and made them read-only.
        let bytes = unsafe { std::slice::from_raw_parts(code.get_pointer(0), image.size_bytes) };
        let rejections = list_rejections(plan, &machine_code, bytes);
        if !rejections.is_empty() {
            return Ok(Err(rejections));
        }
        let start_address = code.get_pointer(0).addr();
        let entry_points = list_entry_points(plan, &machine_code, start_address);
        let mut has_entry_point = vec![false; plan.code.instructions.len()];
        entry_points.iter().for_each(|entry| has_entry_point[entry.start_index] = true);
        Ok(Ok(Self {
            code,
            listing: plan.code.listing.clone(),
            code_addresses: start_address..start_address + image.size_bytes,
            trampoline_offset: image.get_offset(trampoline.entry),
            fault_exit_address: start_address + image.get_offset(trampoline.fault_exit),
            entry_points,
            has_entry_point,
            assumes_numbers: plan.assumes_numbers,
            bounded_revisions: plan.bounded_accesses.get_revisions(),
            register_mask: plan.register_mask & !(1 << PC),
            frame_layout: machine_code.frame,
        }))
    }

    /// Whether translated code can start at the instruction at `index` with `registers`.
    pub fn can_enter(&self, index: usize, registers: &[u64]) -> bool {
        self.find_entry_point(index, registers).is_some()
    }

    #[inline]
    fn find_entry_point(&self, index: usize, registers: &[u64]) -> Option<&EntryPoint> {
        self.has_entry_point.get(index).filter(|&&has_entry_point| has_entry_point)?;
        let first = self.entry_points.partition_point(|entry| entry.start_index < index);
        let candidates =
            self.entry_points[first..].iter().take_while(|entry| entry.start_index == index);
        candidates.take(MAX_CANDIDATE_COUNT).find(|entry| {
            let facts = &entry.contract.signature.facts;
            list_bits(self.register_mask)
                .all(|register| facts[register].admits_value(registers[register]))
        })
    }
}

impl Activation {
    pub fn new(translation: Arc<Translation>) -> Self {
        Self { frame: translation.frame_layout.create_frame(), translation }
    }

    /// Returns the index of the jump with which the last run ended, if the profile lacks that edge.
    pub fn get_exit_source(&mut self) -> Option<usize> {
        (*self.frame.get_word(EXIT_SOURCE) as i64).try_into().ok()
    }

    /// Whether the last run has faulted on a NaN.
    pub fn has_nan_fault(&mut self) -> bool {
        has_trapped(&mut self.frame, &self.translation.listing)
    }

    /// Runs at most `budget + MAX_OVERRUN_STEPS` steps, and none if `cpu` is at no entry point.
    /// Afterwards dead registers may be wrong.
    pub fn run_steps(&mut self, sandbox: &mut Sandbox, cpu: &mut Cpu, budget: u64) -> RunEnd {
        let Self { translation, frame } = self;
        *frame.get_word(EXIT_SOURCE) = u64::MAX;
        let mut registers = [0; REGISTER_COUNT];
        let mut absent_extension = None;
        let extension = match &mut cpu.extension {
            Some(extension) => extension,
            None => absent_extension.insert(Extension::default()),
        };
        let (integers, floats) = registers.split_at_mut(cpu.registers.len());
        integers.copy_from_slice(&cpu.registers);
        floats.copy_from_slice(&extension.float_registers);
        registers[PC] = cpu.pc;
        let entry = translation
            .listing
            .find_index(cpu.pc)
            .and_then(|index| translation.find_entry_point(index, &registers));
        let (Some(entry), Some(())) =
            (entry, store_environment(frame, extension, &translation.listing))
        else {
            return RunEnd::Completed;
        };
        for register in list_bits(translation.register_mask | 1 << PC) {
            let (value, host) =
                (registers[register], entry.contract.convention.registers[register]);
            *frame.get_word(locate_slot(register)) = value;
            host.into_iter().for_each(|host| *frame.get_word(locate_initial_value(host)) = value);
        }
        *frame.get_word(SAVED_BUDGET) = budget + entry.contract.pending_steps as u64;
        *frame.get_word(ENTRY_ADDRESS) = entry.address as u64;
        sandbox.register_code(translation.code_addresses.clone(), translation.fault_exit_address);
        // SAFETY: Translated code accesses only its own tables and frame, the table of classes,
        // a bounded part of the stack and the reservation that `sandbox` borrows exclusively, and `sandbox`
        // turns its faults into exits.
        let is_fault = unsafe {
            let trampoline = translation.code.get_pointer(translation.trampoline_offset as u64);
            call_trampoline(trampoline, frame, &translation.listing)
        };
        let step_count = budget as i64 - *frame.get_word(SAVED_BUDGET) as i64;
        if has_trapped(frame, &translation.listing) {
            return RunEnd::MemoryFault { safe_step: cpu.step_count };
        }
        if is_fault {
            return RunEnd::MemoryFault { safe_step: cpu.step_count + step_count.max(0) as u64 };
        }
        let registers = cpu.registers.iter_mut().chain(&mut extension.float_registers).enumerate();
        for (register, value) in
            registers.filter(|(register, _)| translation.register_mask >> register & 1 != 0)
        {
            *value = *frame.get_word(locate_slot(register));
        }
        load_environment(frame, extension, &translation.listing);
        cpu.pc = *frame.get_word(locate_slot(PC)) & !1;
        cpu.step_count += step_count as u64;
        RunEnd::Completed
    }
}

fn list_entry_points(
    plan: &TranslationPlan,
    machine_code: &MachineCode,
    start_address: usize,
) -> Vec<EntryPoint> {
    let mut starts: Vec<_> = (machine_code.contracts.iter())
        .filter_map(|(index, contract)| Some((plan.get_start_index(*index)?, *index, contract)))
        .collect();
    starts.sort_by_key(|&(start_index, index, _)| {
        let weight = plan.roots[index].weight as u64;
        (start_index, plan.get_node(index).boundary.is_none(), std::cmp::Reverse(weight))
    });
    let entry_points = starts.into_iter().map(|(start_index, index, &contract)| EntryPoint {
        start_index,
        address: start_address + machine_code.image.get_offset(Label(index)),
        contract,
    });
    entry_points.collect()
}
