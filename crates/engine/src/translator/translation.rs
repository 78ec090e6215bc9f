//! A program's executable code, and the transfer of the guest's registers into and out of it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use gerdt_vm::Cpu;
use gerdt_vm::layout::PAGE_BYTES;
use rustix::mm::MprotectFlags;

use super::conventions::Convention;
use super::emitter::{MachineCode, emit_program};
use super::frame::{
    ENTRY_ADDRESS, EXIT_SOURCE, Frame, FrameLayout, SAVED_BUDGET, locate_initial_value, locate_slot,
};
use super::ir::{PC, REGISTER_COUNT, RegisterMask, list_bits};
use super::layout::Image;
use super::plan::Plan;
use super::sandbox::Sandbox;
use super::signatures::Fact;
use super::x86::Label;
use crate::instance::RunEnd;
use crate::interpreter::get_instruction_index;
use crate::mapping::Mapping;

/// Bounds the copies of an inlined instruction whose facts are checked.
const MAX_CANDIDATE_COUNT: usize = 8;

const COST_STEPS_PER_NODE: usize = 200;
const COST_STEPS_PER_VALUE: usize = 20;

/// How the host enters a tree.
struct EntryPoint {
    start_index: usize,
    address: usize,
    /// The tree is correct only for registers that satisfy them.
    facts: [Fact; REGISTER_COUNT],
    /// The others may be wrong after an exit, and the code overwrites them without reading them.
    live_mask: RegisterMask,
    convention: Convention,
    pending_steps: i32,
}

pub struct Translation {
    /// Never writable and executable at once.
    code: Mapping,
    code_addresses: Range<usize>,
    trampoline_offset: usize,
    fault_exit_address: usize,
    frame_layout: FrameLayout,
    /// In ascending order of `start_index`, and then in order of preference.
    entry_points: Vec<EntryPoint>,
    /// By instruction index.
    has_entry_point: Vec<bool>,
    /// The estimated time of this translation, in interpreted steps.
    pub cost_steps: u64,
}

/// A translation with one thread's frame for it.
pub struct Activation {
    pub translation: Arc<Translation>,
    frame: Frame,
}

impl Translation {
    pub fn new(plan: &Plan) -> io::Result<Self> {
        let MachineCode { image, trampoline, frame, conventions } = emit_program(plan);
        let code = map_image(&image)?;
        let start_address = code.get_pointer(0).addr();
        let mut starts: Vec<_> = plan
            .list_reachable_trees()
            .filter_map(|index| Some((plan.get_start_index(index)?, index)))
            .collect();
        starts.sort_by_key(|&(start_index, index)| {
            (
                start_index,
                plan.get_node(index).boundary.is_none(),
                std::cmp::Reverse(plan.roots[index].weight as u64),
            )
        });
        let mut has_entry_point = vec![false; plan.code.instructions.len()];
        starts.iter().for_each(|&(start_index, _)| has_entry_point[start_index] = true);
        let entry_points = starts.into_iter().map(|(start_index, index)| EntryPoint {
            start_index,
            address: start_address + image.get_offset(Label(index)),
            facts: plan.signatures[index].facts,
            live_mask: plan.code.get_exit_mask(Some(start_index)) & !(1 << PC),
            convention: conventions[index].expect("a reachable tree has a convention"),
            pending_steps: plan.pending_steps[index],
        });
        let value_count: usize = plan.trees.iter().map(|tree| tree.expressions.len()).sum();
        Ok(Self {
            code,
            code_addresses: start_address..start_address + image.size_bytes,
            trampoline_offset: image.get_offset(trampoline.entry),
            fault_exit_address: start_address + image.get_offset(trampoline.fault_exit),
            frame_layout: frame,
            entry_points: entry_points.collect(),
            has_entry_point,
            cost_steps: (COST_STEPS_PER_NODE * plan.nodes.len()
                + COST_STEPS_PER_VALUE * value_count
                + plan.code.instructions.len()
                + image.size_bytes / 8) as u64,
        })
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
            list_bits(entry.live_mask)
                .all(|register| entry.facts[register].admits_value(registers[register]))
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

    /// Runs at most `budget + MAX_OVERRUN_STEPS` steps, and none if `cpu` is at no entry point.
    /// Afterwards dead registers may be wrong.
    pub fn run_steps(&mut self, sandbox: &mut Sandbox, cpu: &mut Cpu, budget: u64) -> RunEnd {
        let Self { translation, frame } = self;
        *frame.get_word(EXIT_SOURCE) = u64::MAX;
        let entry = get_instruction_index(cpu.pc)
            .and_then(|index| translation.find_entry_point(index, &cpu.registers));
        let Some(entry) = entry else { return RunEnd::Completed };
        for (register, host) in entry.convention.registers.into_iter().enumerate() {
            let value = if register == PC { cpu.pc } else { cpu.registers[register] };
            *frame.get_word(locate_slot(register)) = value;
            host.into_iter().for_each(|host| *frame.get_word(locate_initial_value(host)) = value);
        }
        *frame.get_word(SAVED_BUDGET) = budget + entry.pending_steps as u64;
        *frame.get_word(ENTRY_ADDRESS) = entry.address as u64;
        sandbox.register_code(translation.code_addresses.clone(), translation.fault_exit_address);
        // SAFETY: The trampoline has this signature. Translated code accesses only its own tables and frame,
        // a bounded part of the stack and the reservation that `sandbox` borrows exclusively, and `sandbox`
        // turns its faults into exits.
        let is_fault = unsafe {
            let trampoline: extern "sysv64" fn(*mut u64) -> bool = std::mem::transmute(
                translation.code.get_pointer(translation.trampoline_offset as u64),
            );
            trampoline(frame.get_base_pointer())
        };
        let step_count = budget as i64 - *frame.get_word(SAVED_BUDGET) as i64;
        if is_fault {
            return RunEnd::MemoryFault { safe_step: cpu.step_count + step_count.max(0) as u64 };
        }
        (1..REGISTER_COUNT)
            .for_each(|register| cpu.registers[register] = *frame.get_word(locate_slot(register)));
        cpu.pc = *frame.get_word(locate_slot(PC)) & !1;
        cpu.step_count += step_count as u64;
        RunEnd::Completed
    }
}

fn map_image(image: &Image) -> io::Result<Mapping> {
    let size_bytes = (image.size_bytes as u64).next_multiple_of(PAGE_BYTES);
    let mapping = Mapping::new(size_bytes)?;
    // SAFETY: Nothing else refers to the new mapping, which is large enough for `image`.
    unsafe {
        mapping.protect_range(0..size_bytes, MprotectFlags::READ | MprotectFlags::WRITE)?;
        image.write_bytes(std::slice::from_raw_parts_mut(mapping.get_pointer(0), image.size_bytes));
        mapping.protect_range(0..size_bytes, MprotectFlags::READ | MprotectFlags::EXEC)?;
    }
    Ok(mapping)
}
