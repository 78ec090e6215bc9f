//! A program's executable code, and the transfer of the guest's registers into and out of it.

use std::io;
use std::ops::Range;

use gerdt_vm::layout::{PAGE_BYTES, PROGRAM_BASE};
use gerdt_vm::{Cpu, Status, execute_step};
use rustix::mm::MprotectFlags;

use super::allocation::RegisterMap;
use super::block_emitter::{BlockEmitter, Plan};
use super::frame::{EXIT_AT_BLOCK, EXIT_AT_INDIRECT_JUMP, Frame};
use super::metering::{MAX_OVERRUN_STEPS, Metering};
use super::sandbox::Sandbox;
use crate::instance::RunEnd;
use crate::interpreter::{get_instruction_index, get_pc};
use crate::mapping::Mapping;

/// How the host enters and leaves at the start of a block.
struct EntryPoint {
    start_index: u32,
    code_offset: u32,
    map: RegisterMap,
    metering: Metering,
}

pub struct Translation {
    /// Never writable and executable at once.
    code: Mapping,
    code_addresses: Range<usize>,
    fault_exit_address: usize,
    /// The host address at which an indirect jump to each instruction continues.
    jump_table: Vec<usize>,
    /// One per block.
    entry_points: Vec<EntryPoint>,
    default_map: RegisterMap,
}

impl Translation {
    pub fn new(plan: &Plan) -> io::Result<Self> {
        let BlockEmitter { mut assembler, exits, block_labels, indirect_labels, .. } =
            BlockEmitter::emit_program(plan);
        let (code, code_addresses) = map_code(assembler.link_code())?;
        let get_address = |label| code_addresses.start + assembler.get_label_offset(label) as usize;
        let mut jump_table = vec![get_address(exits.jump_table_miss); plan.instruction_count + 1];
        for (block, label) in plan.blocks.iter().zip(indirect_labels) {
            jump_table[block.start_index] = get_address(label);
        }
        let entry_points = (0..plan.blocks.len()).map(|index| EntryPoint {
            start_index: plan.blocks[index].start_index as u32,
            code_offset: assembler.get_label_offset(block_labels[index]),
            map: plan.allocation.block_maps[index],
            metering: plan.metering[index],
        });
        let (fault_exit_address, default_map) =
            (get_address(exits.fault), plan.allocation.default_map);
        Ok(Self {
            code,
            code_addresses,
            fault_exit_address,
            jump_table,
            entry_points: entry_points.collect(),
            default_map,
        })
    }

    /// Runs `step_count` to `step_count + MAX_OVERRUN_STEPS + 1` steps, unless the state becomes terminal.
    pub fn run_slice(&self, sandbox: &mut Sandbox, cpu: &mut Cpu, step_count: u64) -> RunEnd {
        let end_step = cpu.step_count + step_count;
        while cpu.status == Status::Running && cpu.step_count < end_step {
            let budget = (end_step - cpu.step_count) as u32;
            if let Some(block_index) = self.find_block(cpu.pc)
                && let fault @ RunEnd::MemoryFault { .. } =
                    self.run_blocks(sandbox, cpu, block_index, budget)
            {
                return fault;
            }
            execute_step(cpu, sandbox.memory);
        }
        RunEnd::Completed
    }

    /// Returns the index of the block that starts at `pc`.
    fn find_block(&self, pc: u64) -> Option<usize> {
        let index = get_instruction_index(pc)?;
        self.entry_points.binary_search_by_key(&index, |entry| entry.start_index as usize).ok()
    }

    /// Runs from the block at `block_index` for at most `budget + MAX_OVERRUN_STEPS` steps, possibly none.
    /// Afterwards dead registers may be wrong.
    fn run_blocks(
        &self,
        sandbox: &mut Sandbox,
        cpu: &mut Cpu,
        block_index: usize,
        budget: u32,
    ) -> RunEnd {
        let entry = &self.entry_points[block_index];
        let mut frame = Frame::default();
        frame.store_registers(&cpu.registers, &entry.map);
        frame.budget = i64::from(budget) + i64::from(entry.metering.pending_input);
        frame.jump_table_word_address = self.jump_table.as_ptr().expose_provenance() / 8;
        frame.entry_address = self.code_addresses.start + entry.code_offset as usize;
        sandbox.register_code(self.code_addresses.clone(), self.fault_exit_address);
        // SAFETY: The code starts with the trampoline, which has this signature. Translated code accesses
        // only the frame, the jump table and the reservation that `sandbox` borrows exclusively, and
        // `sandbox` turns its faults into exits.
        unsafe {
            let trampoline: extern "sysv64" fn(&mut Frame) =
                std::mem::transmute(self.code.get_pointer(0));
            trampoline(&mut frame);
        }
        let mut step_count = i64::from(budget) - frame.budget;
        let (pc, map) = match frame.exit_reason {
            EXIT_AT_BLOCK => {
                let exit = &self.entry_points[frame.exit_value as usize];
                step_count += i64::from(exit.metering.pending_input - exit.metering.charge);
                (get_pc(exit.start_index as usize), &exit.map)
            }
            EXIT_AT_INDIRECT_JUMP => {
                (frame.exit_value.rotate_left(2).wrapping_add(PROGRAM_BASE) & !1, &self.default_map)
            }
            _ => {
                let safe_steps = (step_count - MAX_OVERRUN_STEPS as i64).max(0);
                return RunEnd::MemoryFault { safe_step: cpu.step_count + safe_steps as u64 };
            }
        };
        frame.load_registers(&mut cpu.registers, map);

        (cpu.pc, cpu.step_count) = (pc, cpu.step_count + step_count as u64);
        RunEnd::Completed
    }
}

fn map_code(bytes: &[u8]) -> io::Result<(Mapping, Range<usize>)> {
    let size_bytes = (bytes.len() as u64).next_multiple_of(PAGE_BYTES);
    let mapping = Mapping::new(size_bytes)?;
    let start = mapping.get_pointer(0);
    // SAFETY: Nothing refers to the new mapping, which is large enough for `bytes`.
    unsafe {
        mapping.protect_range(0..size_bytes, MprotectFlags::READ | MprotectFlags::WRITE)?;
        start.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        mapping.protect_range(0..size_bytes, MprotectFlags::READ | MprotectFlags::EXEC)?;
    }
    Ok((mapping, start.addr()..start.addr() + bytes.len()))
}
