//! Assigns host registers and frame slots to values while a block is emitted.
//!
//! Its own instructions are all `mov`, so it preserves the flags.

use super::conventions::{Argument, Convention};
use super::frame::{FrameLayout, list_host_registers, locate_slot};
use super::hints::Hints;
use super::ir::{Comparison, Edge, Expression, REGISTER_COUNT, Tree, Value};
use super::usage::{BlockUsages, Usage, compute_discount};
use super::x86::{
    Assembler, HOST_REGISTER_COUNT, HostMask, HostRegister, Location, Source, UPPER_REGISTERS,
};

/// A spilled operand is loaded, rather than read from the frame, if its next read has this score.
const MIN_RELOAD_SCORE: f32 = 0.7;

/// What the host holds at one point of a tree. Constants need not be anywhere.
#[derive(Clone)]
pub struct HostState {
    registers: [Option<Value>; HOST_REGISTER_COUNT],
    slots: Vec<Option<Value>>,
    /// The comparison that set the flags, with the condition `Eq`.
    pub flags: Option<Comparison>,
}

impl HostState {
    /// Returns the state on entry to `tree`.
    pub fn new(tree: &Tree, convention: &Convention) -> Self {
        let mut state =
            Self { registers: [None; _], slots: vec![None; REGISTER_COUNT], flags: None };
        for register in (0..REGISTER_COUNT)
            .filter(|&register| tree.expressions[register] == Expression::Parameter)
        {
            let (value, host) = (Some(Value(register as u16)), convention.registers[register]);
            if let Some(host) = host {
                state.registers[usize::from(host.0)] = value;
            }
            if host.is_none() || convention.stored_mask >> register & 1 != 0 {
                state.slots[register] = value;
            }
        }
        state
    }
}

/// Emits one block.
pub struct BlockEmitter<'a> {
    pub tree: &'a Tree,
    pub assembler: Assembler,
    pub state: HostState,
    hints: &'a Hints,
    frame: &'a mut FrameLayout,
    /// By value, after the current instruction.
    usages: Vec<Usage>,
    usage_updates: &'a [(Value, Usage)],
    /// The value of the current instruction, and its position in the block.
    current: (Value, usize),
    /// The host registers that hold the current instruction's operands.
    locked_mask: HostMask,
    /// Those that it cannot encode.
    forbidden_mask: HostMask,
}

impl<'a> BlockEmitter<'a> {
    pub fn new(
        tree: &'a Tree,
        hints: &'a Hints,
        frame: &'a mut FrameLayout,
        state: HostState,
        block_usages: &'a BlockUsages,
    ) -> Self {
        let (mut usages, usage_updates) =
            (vec![Usage::DEAD; tree.expressions.len()], &block_usages.updates);
        block_usages.inputs.iter().for_each(|&(value, usage)| usages[value] = usage);
        let (assembler, current) = (Assembler::default(), (Value(0), 0));
        let mut emitter = Self {
            tree,
            assembler,
            state,
            hints,
            frame,
            usages,
            usage_updates,
            current,
            locked_mask: 0,
            forbidden_mask: 0,
        };
        emitter.release_dead_values();
        emitter
    }

    /// Emits the instructions for the block's `values`.
    pub fn emit_values(&mut self, values: &[Value]) {
        for (position, &value) in values.iter().enumerate() {
            let expression = self.tree.expressions[value];
            let start = self.usage_updates.len() - expression.list_operands().count() - 1;
            self.usage_updates[start..]
                .iter()
                .for_each(|&(value, usage)| self.usages[value] = usage);
            self.usage_updates = &self.usage_updates[..start];
            self.current = (value, position);
            if let Some(register) = self.emit_expression(expression) {
                self.state.registers[usize::from(register.0)] = Some(value);
            }
            self.release_dead_values();
        }
    }

    fn release_dead_values(&mut self) {
        (self.locked_mask, self.forbidden_mask) = (0, 0);
        for content in self.state.registers.iter_mut().chain(&mut self.state.slots) {
            content.take_if(|value| !self.usages[*value].is_live);
        }
    }

    pub fn find_register(&self, value: Value) -> Option<HostRegister> {
        let index = self.state.registers.iter().position(|&content| content == Some(value))?;
        Some(HostRegister(index as u8))
    }

    /// Returns the register of `value` if the current instruction reads it for the last time.
    pub fn find_dying_register(&self, value: Value) -> Option<HostRegister> {
        self.find_register(value).filter(|_| !self.usages[value].is_live)
    }

    /// Returns the register in which the current instruction's result should end up.
    pub fn get_hint(&self) -> Option<HostRegister> {
        self.hints.registers[self.current.0]
    }

    /// Returns the low `width` bytes of `value`, if they fit an immediate operand.
    pub fn find_immediate(&self, value: Value, width: u8) -> Option<Source> {
        let constant = self.tree.get_constant(value).filter(|_| !self.tree.is_float[value])?;
        (width < 8 || constant as i32 as u64 == constant)
            .then_some(Source::Immediate(constant as i32))
    }

    /// Returns where the low `width` bytes of `value` are, without emitting anything.
    pub fn locate_value(&mut self, value: Value, width: u8) -> Source {
        match (self.tree.get_constant(value), self.find_register(value)) {
            _ if let Some(immediate) = self.find_immediate(value, width) => immediate,
            (_, Some(register)) => register.into(),
            (Some(constant), None) => self.frame.locate_constant(constant).into(),
            (None, None) => {
                let slot = self.state.slots.iter().position(|&content| content == Some(value));
                locate_slot(slot.expect("a live value is in a register or a slot")).into()
            }
        }
    }

    pub fn locate_constant(&mut self, constant: u64) -> Location {
        self.frame.locate_constant(constant)
    }

    /// Keeps `value` in its register, if it has one, during the current instruction.
    pub fn lock_value(&mut self, value: Value) {
        self.locked_mask |= self.find_register(value).map_or(0, HostRegister::get_mask);
    }

    /// Keeps the operands that are prepared from now on, and the result, out of the upper registers.
    pub fn forbid_upper_registers(&mut self) {
        self.forbidden_mask = UPPER_REGISTERS;
    }

    pub fn locate_arguments(&mut self, edge: &Edge) -> Vec<Argument> {
        let held_values = self.state.registers.iter().flatten();
        let held_mask =
            held_values.fold(0u64, |mask, value| mask | 1u64.unbounded_shl(value.0.into()));
        let mut arguments = Vec::with_capacity(edge.list_arguments().count());
        for (register, value) in edge.list_arguments() {
            let is_stored = self.state.slots[register] == Some(value);
            // Most arguments are parameters that have stayed in their slots, which needs no search.
            let source = match is_stored
                && usize::from(value.0) == register
                && held_mask >> register & 1 == 0
            {
                true => locate_slot(register).into(),
                false => self.locate_value(value, 8),
            };
            arguments.push(Argument { register: register as u8, source, is_stored });
        }
        arguments
    }

    /// Returns `value` as an operand of any kind, which stays valid during the current instruction.
    pub fn prepare_source(&mut self, value: Value, width: u8) -> Source {
        self.find_immediate(value, width).unwrap_or_else(|| self.prepare_location(value).into())
    }

    /// The same for a register or memory operand.
    pub fn prepare_location(&mut self, value: Value) -> Location {
        match self.locate_value(value, 8) {
            Source::Location(location @ Location::Memory(_)) if !self.is_read_soon(value) => {
                location
            }
            _ => self.prepare_register(value).into(),
        }
    }

    fn is_read_soon(&self, value: Value) -> bool {
        self.usages[value].read_score > MIN_RELOAD_SCORE * compute_discount(self.current.1)
    }

    /// Returns the slot of the spilled, dying `operand` if the result should replace it there, and records that.
    pub fn reuse_slot(&mut self, operand: Value) -> Option<Location> {
        let (result, slot) = (self.current.0, usize::from(self.hints.slots[self.current.0]?));
        let is_replaceable = self.state.slots[slot] == Some(operand)
            && !self.usages[operand].is_live
            && self.find_register(operand).is_none();
        (is_replaceable && !self.is_read_soon(result)).then(|| {
            self.state.slots[slot] = Some(result);
            locate_slot(slot)
        })
    }

    /// Returns `value` in a register, which stays valid during the current instruction.
    pub fn prepare_register(&mut self, value: Value) -> HostRegister {
        let previous = self.find_register(value);
        let allowed = previous.filter(|register| register.get_mask() & self.forbidden_mask == 0);
        let register = allowed.unwrap_or_else(|| {
            let register =
                self.allocate_temporary(self.tree.is_float[value], self.hints.registers[value]);
            self.emit_copy(register, value);
            self.move_value(value, previous, register);
            register
        });
        self.locked_mask |= register.get_mask();
        register
    }

    fn move_value(
        &mut self,
        value: Value,
        source: Option<HostRegister>,
        destination: HostRegister,
    ) {
        source.into_iter().for_each(|source| self.state.registers[usize::from(source.0)] = None);
        self.state.registers[usize::from(destination.0)] = Some(value);
    }

    /// Copies `value` to `register` without recording it.
    pub fn emit_copy(&mut self, register: HostRegister, value: Value) {
        match self.tree.get_constant(value).filter(|_| !register.is_vector()) {
            Some(constant) => self.assembler.emit_constant(register, constant),
            None => {
                let source = self.locate_value(value, 8);
                self.assembler.emit_copy(register, source);
            }
        }
    }

    /// Returns an empty general register that no operand uses.
    pub fn allocate_scratch(&mut self, hint: Option<HostRegister>) -> HostRegister {
        self.allocate_temporary(false, hint)
    }

    /// The same for either class.
    pub fn allocate_temporary(
        &mut self,
        is_vector: bool,
        hint: Option<HostRegister>,
    ) -> HostRegister {
        // An operand that is not prepared yet may already count as dead.
        let is_free = |host: HostRegister| self.state.registers[usize::from(host.0)].is_none();
        let register = self.choose_register(is_vector, [hint, None], self.locked_mask, is_free);
        self.spill_register(register);
        self.locked_mask |= register.get_mask();
        register
    }

    /// Returns a register outside `excluded_mask` for the result, once all operands are prepared.
    /// It may be an operand's, and then still holds that operand.
    pub fn allocate_result(
        &mut self,
        preference: Option<HostRegister>,
        excluded_mask: HostMask,
    ) -> HostRegister {
        let is_free = |host: HostRegister| {
            self.state.registers[usize::from(host.0)]
                .is_none_or(|value| !self.usages[value].is_live)
        };
        let register = self.choose_register(
            self.tree.is_float[self.current.0],
            [preference, self.get_hint()],
            excluded_mask,
            is_free,
        );
        if !is_free(register) {
            self.spill_register(register);
        }
        register
    }

    fn choose_register(
        &self,
        is_vector: bool,
        preferences: [Option<HostRegister>; 2],
        excluded_mask: HostMask,
        is_free: impl Fn(HostRegister) -> bool,
    ) -> HostRegister {
        let is_allowed =
            |host: &HostRegister| (excluded_mask | self.forbidden_mask) & host.get_mask() == 0;
        let candidates = list_host_registers(is_vector, self.tree.uses_upper_registers)
            .iter()
            .copied()
            .filter(is_allowed);
        let free_registers = candidates.clone().filter(|&host| is_free(host));
        (preferences.into_iter().flatten().filter(is_allowed).find(|&host| is_free(host)))
            .or_else(|| {
                free_registers
                    .rev()
                    .max_by_key(|&host| self.hints.find_next_claim(host, self.current.0))
            })
            .or_else(|| {
                let costs = candidates.map(|host| (self.estimate_spill_cost(host), host));
                costs.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, host)| host)
            })
            .expect("an instruction locks only a few registers")
    }

    fn needs_store(&self, value: Value) -> bool {
        self.tree.get_constant(value).is_none() && !self.state.slots.contains(&Some(value))
    }

    fn estimate_spill_cost(&self, register: HostRegister) -> f32 {
        let Some(value) = self.state.registers[usize::from(register.0)] else { return 0.0 };
        match self.usages[value] {
            Usage { is_live: false, .. } => f32::INFINITY,
            usage if self.needs_store(value) => usage.read_score + usage.death_score,
            usage => usage.read_score,
        }
    }

    fn spill_register(&mut self, register: HostRegister) {
        let content = self.state.registers[usize::from(register.0)].take();
        let Some(value) = content.filter(|&value| self.needs_store(value)) else { return };
        let is_spare = |host: &&HostRegister| {
            host.get_mask() & self.forbidden_mask != 0
                && self.state.registers[usize::from(host.0)].is_none()
        };
        let peers = list_host_registers(register.is_vector(), self.tree.uses_upper_registers);
        if let Some(&spare) = peers.iter().find(is_spare) {
            self.assembler.emit_move(8, spare, register);
            return self.move_value(value, None, spare);
        }
        let slots = &mut self.state.slots;
        let mut candidates =
            self.hints.slots[value].map(usize::from).into_iter().chain(REGISTER_COUNT..slots.len());
        let slot = candidates.find(|&slot| slots[slot].is_none()).unwrap_or(slots.len());
        slots.resize(slots.len().max(slot + 1), None);
        slots[slot] = Some(value);
        self.frame.slot_count = self.frame.slot_count.max(slots.len());
        self.assembler.emit_move(8, locate_slot(slot), register);
    }

    /// Empties and locks `registers`, before any operand is prepared.
    pub fn reserve_registers(&mut self, registers: &[HostRegister]) {
        registers.iter().for_each(|register| self.locked_mask |= register.get_mask());
        for &register in registers {
            let Some(value) = self.state.registers[usize::from(register.0)] else { continue };
            let is_free = |host: HostRegister| self.state.registers[usize::from(host.0)].is_none();
            let excluded_mask = self.locked_mask & !register.get_mask();
            let replacement = self.choose_register(
                false,
                [self.hints.registers[value], None],
                excluded_mask,
                is_free,
            );
            self.spill_register(replacement);
            self.assembler.emit_copy(replacement, register.into());
            self.state.registers.swap(register.0.into(), replacement.0.into());
        }
    }

    /// Puts `value` in `register` and locks it, before any other operand is prepared.
    pub fn prepare_fixed_register(&mut self, value: Value, register: HostRegister) {
        if self.find_register(value) != Some(register) {
            self.reserve_registers(&[register]);
            self.emit_copy(register, value);
            self.move_value(value, self.find_register(value), register);
        }
        self.locked_mask |= register.get_mask();
    }
}
