//! Emits blocks and the control flow between them.
//!
//! Guest calls and returns use host `call` and `ret`, so that the processor predicts returns. The
//! host stack does not grow: a `call` overwrites a scratch word, and a `ret` pops the address that
//! the jump table gave for the guest's return address.

use gerdt_vm::instruction::Register;
use gerdt_vm::instruction::register::{RA, T0};
use gerdt_vm::layout::PROGRAM_BASE;

use super::allocation::{Allocation, RegisterMap};
use super::frame::{
    BUDGET, Exits, HOST_REGISTERS, JUMP_TABLE, emit_trampoline, locate_register, locate_slot,
};
use super::if_conversion::Conversion;
use super::ir::{Block, Sum, Terminator};
use super::liveness::LiveSet;
use super::metering::Metering;
use super::statement_emitter::StatementEmitter;
use super::x86::Source::Immediate;
use super::x86::{
    Arithmetic, Assembler, ConditionCode, HostRegister, Label, Location, MemoryOperand, RAX, RSP,
    Unary,
};
use crate::interpreter::get_pc;

/// The results of all analyses. The vectors are indexed by block.
pub struct Plan {
    pub instruction_count: usize,
    pub blocks: Vec<Block>,
    pub live_inputs: Vec<LiveSet>,
    pub allocation: Allocation,
    pub conversions: Vec<Option<Conversion>>,
    pub metering: Vec<Metering>,
}

/// The conventions at one point of the code: the register map and the pending steps.
type Convention<'a> = (&'a RegisterMap, i32);

impl Plan {
    /// Whether the block at `index` is the arm of the converted branch before it, and so is rarely entered.
    fn is_out_of_line(&self, index: usize) -> bool {
        index > 0 && self.conversions[index - 1].is_some_and(|conversion| conversion.arm == index)
    }

    fn get_input_convention(&self, index: usize) -> Convention<'_> {
        (&self.allocation.block_maps[index], self.metering[index].pending_input)
    }

    fn get_output_convention(&self, index: usize) -> Convention<'_> {
        (&self.allocation.block_maps[index], self.metering[index].pending_output)
    }

    fn get_indirect_convention(&self) -> Convention<'_> {
        (&self.allocation.default_map, 0)
    }
}

/// Code that is placed after all blocks.
enum Stub<'a> {
    Arm { block_index: usize },
    Exit { block_index: usize },
    Edge { source: Convention<'a>, target: usize },
}

pub struct BlockEmitter<'a> {
    plan: &'a Plan,
    /// Its code starts with the trampoline.
    pub assembler: Assembler,
    pub exits: Exits,
    pub block_labels: Vec<Label>,
    /// Where an indirect jump enters each block.
    pub indirect_labels: Vec<Label>,
    stubs: Vec<(Label, Stub<'a>)>,
}

impl<'a> BlockEmitter<'a> {
    /// Emits the whole program.
    pub fn emit_program(plan: &'a Plan) -> Self {
        let mut assembler = Assembler::default();
        let exits = emit_trampoline(&mut assembler);
        let block_labels = plan.blocks.iter().map(|_| assembler.create_label()).collect();
        let mut emitter = Self {
            plan,
            assembler,
            exits,
            block_labels,
            indirect_labels: Vec::new(),
            stubs: Vec::new(),
        };
        for index in 0..plan.blocks.len() {
            let label = emitter.emit_indirect_entry(index);
            emitter.indirect_labels.push(label);
            match plan.is_out_of_line(index) {
                true => _ = emitter.defer_stub(Stub::Arm { block_index: index }),
                false => emitter.emit_block(index),
            }
        }
        while let Some((label, stub)) = emitter.stubs.pop() {
            emitter.assembler.bind_label(label);
            match stub {
                Stub::Arm { block_index } => {
                    emitter.emit_block(block_index);
                    emitter.assembler.emit_jump(emitter.block_labels[block_index + 1]);
                }
                Stub::Exit { block_index } => emitter.emit_exit(block_index),
                Stub::Edge { source, target } => {
                    emitter.emit_edge(source, target);
                    emitter.assembler.emit_jump(emitter.block_labels[target]);
                }
            }
        }
        emitter
    }

    fn defer_stub(&mut self, stub: Stub<'a>) -> Label {
        let label = self.assembler.create_label();
        self.stubs.push((label, stub));
        label
    }

    /// Returns a label at which code with the `source` convention can enter the block `target`.
    fn create_edge_label(&mut self, source: Convention<'a>, target: usize) -> Label {
        match source == self.plan.get_input_convention(target) {
            true => self.block_labels[target],
            false => self.defer_stub(Stub::Edge { source, target }),
        }
    }

    fn emit_indirect_entry(&mut self, index: usize) -> Label {
        let convention = self.plan.get_indirect_convention();
        let previous = index
            .checked_sub(1)
            .map_or(Terminator::Interpret, |index| self.plan.blocks[index].terminator);
        if previous.get_link() != 0 {
            // The processor predicts a return to the address right after the `call`.
            let label = self.assembler.bind_new_label();
            self.emit_edge(convention, index);
            return label;
        }
        let may_start_function =
            !matches!(previous, Terminator::FallThrough | Terminator::Branch { .. });
        match may_start_function || self.plan.blocks[index].is_indirect_target {
            true => self.create_edge_label(convention, index),
            false => self.exits.jump_table_miss,
        }
    }

    fn create_statement_emitter(&mut self, index: usize) -> StatementEmitter<'_> {
        StatementEmitter {
            assembler: &mut self.assembler,
            map: &self.plan.allocation.block_maps[index],
        }
    }

    fn emit_block(&mut self, index: usize) {
        let Metering { charge, is_checked, .. } = self.plan.metering[index];
        self.assembler.bind_label(self.block_labels[index]);
        if charge != 0 || is_checked {
            self.assembler.emit_arithmetic(Arithmetic::Sub, 8, BUDGET, Immediate(charge));
        }
        if is_checked {
            let exit = self.defer_stub(Stub::Exit { block_index: index });
            self.assembler.emit_branch(ConditionCode::SIGN, exit);
        }
        for statement in &self.plan.blocks[index].statements {
            self.create_statement_emitter(index).emit_statement(statement);
        }
        self.emit_terminator(index);
    }

    fn emit_terminator(&mut self, index: usize) {
        let convention = self.plan.get_output_convention(index);
        match self.plan.blocks[index].terminator {
            Terminator::FallThrough => self.emit_edge(convention, index + 1),
            Terminator::Branch { condition, left, right, target }
                if let Some(Conversion { arm, join }) = self.plan.conversions[index] =>
            {
                let statements = &self.plan.blocks[arm].statements;
                let code = self.create_statement_emitter(index).emit_conditional_statements(
                    statements,
                    (condition, left, right),
                    arm == target,
                );
                self.emit_conditional_charge(code, self.plan.blocks[arm].step_count);
                self.emit_edge(convention, join);
                let next_index = index + 1 + usize::from(self.plan.is_out_of_line(index + 1));
                if join != next_index {
                    self.assembler.emit_jump(self.block_labels[join]);
                }
            }
            Terminator::Branch { condition, left, right, target } => {
                let mut emitter = self.create_statement_emitter(index);
                let code = emitter.emit_comparison(
                    condition,
                    emitter.locate_operand(left),
                    emitter.locate_operand(right),
                );
                let label = self.create_edge_label(convention, target);
                self.assembler.emit_branch(code, label);
                self.emit_edge(convention, index + 1);
            }
            Terminator::Jump { link: 0, target } => {
                self.emit_edge(convention, target);
                self.assembler.emit_jump(self.block_labels[target]);
            }
            Terminator::Jump { link, target } => {
                self.emit_link(index, link);
                self.emit_edge(convention, target);
                self.assembler.emit_arithmetic(Arithmetic::Add, 8, RSP, Immediate(8));
                self.assembler.emit_call(self.block_labels[target]);
            }
            Terminator::IndirectJump { link, base, offset } => {
                self.emit_indirect_jump(index, link, base, offset)
            }
            Terminator::Interpret => self.emit_exit(index),
        }
    }

    fn emit_conditional_charge(&mut self, code: ConditionCode, step_count: u32) {
        self.assembler.emit_condition_value(code, RAX);
        for _ in 0..step_count {
            self.assembler.emit_arithmetic(Arithmetic::Sub, 8, BUDGET, RAX);
        }
    }

    fn emit_link(&mut self, index: usize, link: Register) {
        let return_address = get_pc(self.plan.blocks[index + 1].start_index);
        let location = locate_register(&self.plan.allocation.block_maps[index], link);
        self.assembler.emit_move(8, location, Immediate(return_address as i32));
    }

    fn emit_indirect_jump(&mut self, index: usize, link: Register, base: Register, offset: i32) {
        let mut emitter = self.create_statement_emitter(index);
        let code_offset = emitter
            .emit_sum(RAX, Sum { base, offset: offset - PROGRAM_BASE as i32, ..Sum::default() });
        // The rotation turns a misaligned target into a huge index, so that one comparison rejects it too.
        self.assembler.emit_right_rotation(8, RAX, code_offset.into(), 2);
        if link != 0 {
            self.emit_link(index, link);
        }
        self.emit_transition(
            self.plan.get_output_convention(index),
            self.plan.get_indirect_convention(),
            LiveSet::ALL,
        );
        let assembler = &mut self.assembler;
        assembler.emit_arithmetic(
            Arithmetic::Cmp,
            8,
            RAX,
            Immediate(self.plan.instruction_count as i32),
        );
        assembler.emit_branch(!ConditionCode::BELOW, self.exits.indirect_jump);
        assembler.emit_arithmetic(Arithmetic::Add, 8, RAX, JUMP_TABLE);
        let entry = Location::Memory(MemoryOperand {
            index: Some(RAX),
            shift: 3,
            ..MemoryOperand::default()
        });
        match (link, base) {
            (0, RA | T0) => {
                assembler.emit_unary(Unary::Push, 8, entry);
                assembler.emit_return();
            }
            (0, _) => assembler.emit_unary(Unary::Jmp, 8, entry),
            _ => {
                assembler.emit_arithmetic(Arithmetic::Add, 8, RSP, Immediate(8));
                assembler.emit_unary(Unary::Call, 8, entry);
            }
        }
    }

    fn emit_exit(&mut self, block_index: usize) {
        self.assembler.emit_constant(RAX, block_index as u64);
        self.assembler.emit_jump(self.exits.block);
    }

    fn emit_edge(&mut self, source: Convention, target: usize) {
        self.emit_transition(
            source,
            self.plan.get_input_convention(target),
            self.plan.live_inputs[target],
        );
    }

    /// Changes the convention for the `live` registers. It preserves `rax`.
    fn emit_transition(&mut self, source: Convention, target: Convention, live: LiveSet) {
        if source.1 != target.1 {
            self.assembler.emit_arithmetic(
                Arithmetic::Sub,
                8,
                BUDGET,
                Immediate(source.1 - target.1),
            );
        }
        let list_moves = |map: RegisterMap| {
            (0..map.len())
                .filter(move |&index| {
                    source.0[index] != target.0[index] && live.contains_register(map[index])
                })
                .map(move |index| (HostRegister(HOST_REGISTERS[index]), locate_slot(map[index])))
        };
        list_moves(*source.0)
            .for_each(|(register, slot)| self.assembler.emit_move(8, slot, register));
        list_moves(*target.0)
            .for_each(|(register, slot)| self.assembler.emit_move(8, register, slot));
    }
}
