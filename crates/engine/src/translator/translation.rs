//! A program's executable code, and the transfer of the guest's registers into and out of it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use gerdt_vm::instruction::register::F0;
use gerdt_vm::{Cpu, Extension};

use super::emitter::{MachineCode, emit_program};
use super::equivalence::{Rejection, list_rejections};
use super::float::environment::{
    call_trampoline, has_trapped, load_environment, store_environment,
};
use super::frame::{
    ENTRY_ADDRESS, EXIT_SOURCE, Frame, FrameLayout, SAVED_BUDGET, locate_initial_value, locate_slot,
};
use super::ir::{Edge, PC, REGISTER_COUNT, RegisterMask, Target, list_bits};
use super::plan::TranslationPlan;
use super::sandbox::Sandbox;
use super::signatures::Fact;
use super::tiering::Tier;
use super::x86::{HostRegister, Label};
use crate::instance::RunEnd;
use crate::listing::Listing;
use crate::mapping::Mapping;

/// How the host enters a tree.
pub struct EntryPoint {
    pub start_index: usize,
    address: usize,
    /// By guest register, without the unknown ones. The tree is proven only for registers that satisfy them.
    facts: Vec<(u8, Fact)>,
    /// The guest registers that the tree expects in host registers.
    host_registers: Vec<(u8, HostRegister)>,
    pending_steps: i32,
}

pub struct Translation {
    /// Never writable and executable at once.
    code: Mapping,
    pub tier: Tier,
    pub listing: Arc<Listing>,
    code_addresses: Range<usize>,
    trampoline_offset: usize,
    fault_exit_address: usize,
    frame_layout: FrameLayout,
    /// The registers that the code holds.
    register_mask: RegisterMask,
    /// In ascending order of `start_index`, and then in order of preference.
    pub entry_points: Vec<EntryPoint>,
    /// The revisions of the bounded accesses that the code resolves.
    pub bounded_revisions: [usize; 2],
    /// See [`TranslationPlan::assumes_numbers`].
    pub assumes_numbers: bool,
}

impl EntryPoint {
    pub fn admits_registers(&self, registers: &[u64]) -> bool {
        self.facts
            .iter()
            .all(|&(register, fact)| fact.admits_value(registers[usize::from(register)]))
    }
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
        Ok(Ok(Self {
            code,
            listing: plan.code.listing.clone(),
            code_addresses: start_address..start_address + image.size_bytes,
            trampoline_offset: image.get_offset(trampoline.entry),
            fault_exit_address: start_address + image.get_offset(trampoline.fault_exit),
            entry_points,
            tier: plan.tier,
            assumes_numbers: plan.assumes_numbers,
            bounded_revisions: plan.bounded_accesses.get_revisions(),
            register_mask: plan.register_mask,
            frame_layout: machine_code.frame,
        }))
    }

    pub fn create_frame(&self) -> Frame {
        self.frame_layout.create_frame()
    }

    /// Runs at most `budget + MAX_OVERRUN_STEPS` steps from `entry`, which admits `registers`, those of `cpu`.
    /// `entry` and `frame` are this translation's.
    pub fn run_steps(
        &self,
        entry: &EntryPoint,
        registers: &[u64; REGISTER_COUNT],
        frame: &mut Frame,
        sandbox: &mut Sandbox,
        cpu: &mut Cpu,
        budget: u64,
    ) -> RunEnd {
        *frame.get_word(EXIT_SOURCE) = u64::MAX;
        let mut absent_extension = None;
        let extension = match &mut cpu.extension {
            Some(extension) => extension,
            None => absent_extension.insert(Extension::default()),
        };
        if store_environment(frame, extension, &self.listing).is_none() {
            return RunEnd::Completed;
        }
        *frame.get_register_slots() = *registers;
        for &(register, host) in &entry.host_registers {
            *frame.get_word(locate_initial_value(host)) = registers[usize::from(register)];
        }
        *frame.get_word(SAVED_BUDGET) = budget + entry.pending_steps as u64;
        *frame.get_word(ENTRY_ADDRESS) = entry.address as u64;
        sandbox.register_code(self.code_addresses.clone(), self.fault_exit_address);
        // SAFETY: Translated code accesses only its own tables and frame, the table of classes,
        // a bounded part of the stack and the reservation that `sandbox` borrows exclusively, and `sandbox`
        // turns its faults into exits.
        let is_fault = unsafe {
            let trampoline = self.code.get_pointer(self.trampoline_offset as u64);
            call_trampoline(trampoline, frame, &self.listing)
        };
        let step_count = budget as i64 - *frame.get_word(SAVED_BUDGET) as i64;
        if has_trapped(frame, &self.listing) {
            return RunEnd::MemoryFault { safe_step: cpu.step_count };
        }
        if is_fault {
            return RunEnd::MemoryFault { safe_step: cpu.step_count + step_count.max(0) as u64 };
        }
        let (integers, floats) = frame.get_register_slots().split_at(cpu.registers.len());
        cpu.registers[1..].copy_from_slice(&integers[1..]);
        for index in list_bits(self.register_mask >> F0) {
            extension.float_registers[index] = floats[index];
        }
        load_environment(frame, extension, &self.listing);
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
    let makes_progress = |edge: &Edge| edge.target != Target::Exit || edge.step_count > 0;
    let list_registers = |mask| list_bits(plan.register_mask & mask).map(|register| register as u8);
    let mut starts: Vec<_> = (machine_code.contracts.iter())
        .filter_map(|(index, contract)| Some((plan.get_start_index(*index)?, *index, contract)))
        .filter(|&(_, index, _)| plan.trees[index].list_edges().any(makes_progress))
        .collect();
    starts.sort_by_key(|&(start_index, index, _)| {
        let weight = plan.roots[index].weight as u64;
        (start_index, plan.get_node(index).boundary.is_none(), std::cmp::Reverse(weight))
    });
    let entry_points = starts.into_iter().map(|(start_index, index, contract)| EntryPoint {
        start_index,
        address: start_address + machine_code.image.get_offset(Label(index)),
        facts: (list_registers(!(1 << PC))
            .map(|register| (register, contract.signature.facts[usize::from(register)])))
        .filter(|&(_, fact)| fact != Fact::UNKNOWN)
        .collect(),
        host_registers: list_registers(RegisterMask::MAX)
            .filter_map(|register| {
                Some((register, contract.convention.registers[usize::from(register)]?))
            })
            .collect(),
        pending_steps: contract.pending_steps,
    });
    entry_points.collect()
}
