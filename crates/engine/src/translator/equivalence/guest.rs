//! Executes RV64GC symbolically.

use foldhash::HashMap;
use gerdt_vm::float::Format;
use gerdt_vm::instruction::register::F0;
use gerdt_vm::instruction::{Condition, Csr, CsrInstruction, CsrOperation, Operation, Register};
use gerdt_vm::layout::v2::STACK_BASE;
use gerdt_vm::layout::{DATA_BASE, DATA_LENGTH_ADDRESS, INPUT_BASE, PROGRAM_BASE};
use gerdt_vm::{BOUNDED_FLAG, Instruction};

use super::effects::Effects;
use super::guest_extensions::{execute_atomic, execute_csr, execute_float};
use super::terms::{Atom, Bit, FALSE, Gate, TRUE, Terms, Word, ZERO, invert_bit};
use super::{Proof, require};
use crate::listing::get_target_index;
use crate::translator::Code;
use crate::translator::bounded_accesses::BoundedAccesses;
use crate::translator::if_conversion::MAX_ARM_STEPS;
use crate::translator::ir::{PC, REGISTER_COUNT, RegisterMask};

pub struct GuestCode<'a> {
    pub code: &'a Code,
    /// The registers that the host holds. The others keep their values, so the guest must not access them.
    pub register_mask: RegisterMask,
    /// Any set is sound, because the other accesses fault on a bounded pointer or the data file's partial page.
    pub bounded_accesses: BoundedAccesses,
    /// The branches whose two paths are merged, with the instruction index where they meet.
    pub join_indices: HashMap<usize, usize>,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Guest {
    /// The lowest bit of the pc is ignored.
    pub registers: [Word; REGISTER_COUNT],
    /// Bounds the steps since the budget was last known to be non-negative.
    pub unchecked_steps: i64,
    pub effects: Effects,
}

/// An executed branch whose direction is unknown.
pub struct Branch {
    pub condition: Bit,
    /// The pc if `condition` holds, and the pc otherwise.
    pub targets: [Word; 2],
    /// The register, if any, that holds the result of a floating-point comparison, and its value at each target.
    pub flag: Option<(usize, [Word; 2])>,
    /// Whether the instruction has not run after all if `condition` does not hold.
    pub is_guard: bool,
}

/// Equals [`gerdt_vm::MachineVersion::resolve_pointer`] modulo 2^32.
fn resolve_bounded_pointer(base: Word, offset: i32, byte_count: u8, terms: &mut Terms) -> Word {
    let pointer = terms.apply_constant(Operation::Add, base, offset as u64);
    let flipped = terms.apply_constant(Operation::Xor, pointer, BOUNDED_FLAG);
    let address = terms.truncate_word(flipped, 32);
    let last = terms.apply_constant(Operation::Add, address, (byte_count - 1).into());
    let end = terms.apply_constant(Operation::Sra, pointer, 32);
    let is_inside = terms.test_condition(Condition::Lt, last, end);
    terms.apply_gate(Gate::Select(is_inside), address, pointer)
}

impl Guest {
    /// Returns the index of the next instruction, if the pc is a constant and has one.
    pub fn get_index(&self, code: &Code) -> Option<usize> {
        let Word::Constant(pc) = self.registers[PC] else { return None };
        code.listing.find_index(pc & !1)
    }

    /// Runs until `step_count` steps have run or the pc is unknown. The caller continues a returned branch.
    pub fn run_until(
        &mut self,
        step_count: i64,
        code: &GuestCode,
        terms: &mut Terms,
    ) -> Proof<Option<Branch>> {
        while let Some(index) =
            self.get_index(code.code).filter(|_| self.effects.step_count < step_count)
        {
            terms.pending_work += 1;
            if let Some(branch) = self.execute_instruction(index, code, terms)? {
                let Some(&join_index) = code.join_indices.get(&index).filter(|_| !branch.is_guard)
                else {
                    return Ok(Some(branch));
                };
                self.merge_arms(branch, join_index, code, terms)?;
            }
        }
        Ok(None)
    }

    fn read_register(&self, register: Register) -> Word {
        if register == 0 { ZERO } else { self.registers[usize::from(register)] }
    }

    fn execute_instruction(
        &mut self,
        index: usize,
        &GuestCode { code, register_mask, ref bounded_accesses, .. }: &GuestCode,
        terms: &mut Terms,
    ) -> Proof<Option<Branch>> {
        const MESSAGE: &str = "the guest accesses a register that the host does not hold";
        let is_held = |register: Register| register_mask >> register & 1 != 0;
        let get_target =
            |offset| Word::Constant(code.listing.get_pc(get_target_index(index, offset)));
        let resolve_pointer = |base, offset: i32, byte_count, terms: &mut Terms| {
            let version = code.program.get_commitment().get_machine_version();
            match version.has_bounded_pointers() && bounded_accesses.pointers.contains(index) {
                true => (resolve_bounded_pointer(base, offset, byte_count, terms), 0),
                false => (base, offset as u64),
            }
        };
        // A load that ends within the data file may read its mirror. One that starts below it faults there too.
        let select_view =
            |effects: &mut Effects, base, offset: u64, byte_count: u8, terms: &mut Terms| {
                if !code.program.checks_data_end() || !bounded_accesses.data_loads.contains(index) {
                    return FALSE;
                }
                let length_address = terms.linearize_word(Word::Constant(DATA_LENGTH_ADDRESS), 32);
                let length = effects.load_word(length_address, 8, &code.program, terms);
                let distance =
                    offset.wrapping_add(u64::from(byte_count) - 1).wrapping_sub(DATA_BASE);
                let last_offset = terms.apply_constant(Operation::Add, base, distance);
                let last_offset = terms.truncate_word(last_offset, 32);
                terms.test_condition(Condition::Ltu, last_offset, length)
            };
        self.effects.step_count += 1;
        self.unchecked_steps += 1;
        self.registers[PC] = get_target(4);
        let (rd, word) = match code.instructions[index] {
            Instruction::Lui { rd, immediate } => (rd, Word::Constant(immediate as u64)),
            Instruction::Auipc { rd, immediate } => {
                (rd, Word::Constant(code.listing.get_pc(index).wrapping_add(immediate as u64)))
            }
            Instruction::Jal { rd, offset } => {
                self.registers[PC] = get_target(offset);
                (rd, get_target(4))
            }
            Instruction::Jalr { rd, rs1, offset } => {
                self.registers[PC] =
                    terms.apply_constant(Operation::Add, self.read_register(rs1), offset as u64);
                (rd, get_target(4))
            }
            Instruction::Branch { offset: 4, .. } | Instruction::Fence => return Ok(None),
            Instruction::Branch { condition, rs1, rs2, offset } => {
                match terms.test_condition(
                    condition,
                    self.read_register(rs1),
                    self.read_register(rs2),
                ) {
                    FALSE => {}
                    TRUE => self.registers[PC] = get_target(offset),
                    condition => {
                        let flag = self.find_flag(code.instructions[index], terms);
                        return Ok(Some(Branch {
                            condition,
                            targets: [offset, 4].map(get_target),
                            flag,
                            is_guard: false,
                        }));
                    }
                }
                return Ok(None);
            }
            Instruction::Load { byte_count, is_signed, rd, rs1, offset } => {
                let (base, offset) =
                    resolve_pointer(self.read_register(rs1), offset, byte_count, terms);
                let address = terms.linearize_word(base, 32).add_constant(offset);
                let is_mirrored = select_view(&mut self.effects, base, offset, byte_count, terms);
                let word = self.effects.load_from_view(
                    address,
                    is_mirrored,
                    byte_count,
                    &code.program,
                    terms,
                );
                (
                    rd,
                    if rd >= F0 {
                        terms.box_word(word, Format::from_byte_count(byte_count))
                    } else if is_signed {
                        terms.extend_sign(word, 8 * u32::from(byte_count))
                    } else {
                        word
                    },
                )
            }
            Instruction::Float(instruction) => {
                require(instruction.sources.into_iter().all(is_held), MESSAGE)?;
                let sources = instruction.sources.map(|source| self.read_register(source));
                (instruction.rd, execute_float(instruction, sources, &mut self.effects, terms))
            }
            Instruction::Csr(CsrInstruction {
                operation: CsrOperation::Write,
                csr: Csr::Frm,
                rd: 0,
                rs1,
                immediate,
            }) => {
                let source =
                    terms.apply_constant(Operation::Or, self.read_register(rs1), immediate.into());
                let (mode, rounding) =
                    (terms.truncate_word(source, 3), terms.read_atom(Atom::Rounding, 3));
                let (condition, targets) =
                    (terms.test_equality(mode, rounding), [4, 0].map(get_target));
                let guard = Branch { condition, targets, flag: None, is_guard: true };
                return Ok((condition != TRUE).then_some(guard));
            }
            Instruction::Csr(instruction) => {
                let source = self.read_register(instruction.rs1);
                (instruction.rd, execute_csr(instruction, source, &mut self.effects, terms)?)
            }
            Instruction::Atomic { operation, byte_count, rd, rs1, rs2 } => {
                let (base, _) = resolve_pointer(self.read_register(rs1), 0, byte_count, terms);
                let operands = [base, self.read_register(rs2)];
                let is_mirrored = select_view(&mut self.effects, base, 0, byte_count, terms);
                (
                    rd,
                    execute_atomic(
                        operation,
                        byte_count,
                        operands,
                        is_mirrored,
                        &code.program,
                        &mut self.effects,
                        terms,
                    ),
                )
            }
            Instruction::Store { byte_count, rs1, rs2, offset } => {
                require(is_held(rs2), MESSAGE)?;
                let (base, offset) =
                    resolve_pointer(self.read_register(rs1), offset, byte_count, terms);
                let address = terms.linearize_word(base, 32).add_constant(offset);
                self.effects.store_word(address, byte_count, self.read_register(rs2), terms);
                return Ok(None);
            }
            Instruction::OpImm { operation, rd, rs1, immediate } => {
                (rd, terms.apply_constant(operation, self.read_register(rs1), immediate as u64))
            }
            Instruction::Op { operation, rd, rs1, rs2 } => {
                let (left, right) = (self.read_register(rs1), self.read_register(rs2));
                if code.program.checks_divisions()
                    && let Some(cause) = terms.find_fault_cause(operation, left, right)
                {
                    self.effects.raise_flags(cause);
                }
                (rd, terms.apply_operation(operation, left, right))
            }
            // A load that faults exactly if the instruction traps stands for the trap.
            Instruction::AdjustStack { operation, rd, rs1, rs2 } => {
                let (left, right) = (self.read_register(rs1), self.read_register(rs2));
                let word = terms.apply_operation(operation, left, right);
                let [is_left_in_ram, is_right_in_ram, is_in_stack] = [
                    (Condition::Lt, left, INPUT_BASE),
                    (Condition::Lt, right, INPUT_BASE),
                    (Condition::Ge, word, STACK_BASE),
                ]
                .map(|(condition, value, bound)| {
                    let bit = terms.test_condition(condition, value, Word::Constant(bound));
                    terms.widen_bit(bit)
                });
                let is_in_ram =
                    terms.apply_operation(Operation::And, is_left_in_ram, is_right_in_ram);
                let is_valid = terms.apply_or(is_in_ram, is_in_stack);
                let base =
                    terms.apply_constant(Operation::Sll, is_valid, PROGRAM_BASE.ilog2().into());
                self.effects.load_word(terms.linearize_word(base, 32), 1, &code.program, terms);
                (rd, word)
            }
            Instruction::Mret | Instruction::Ecall | Instruction::Ebreak | Instruction::Illegal => {
                return Err("the host continues after the guest's exit or trap");
            }
        };
        require(is_held(rd), MESSAGE)?;
        if rd != 0 {
            self.registers[usize::from(rd)] = word;
        }
        Ok(None)
    }

    /// Computes [`Branch::flag`].
    fn find_flag(&self, instruction: Instruction, terms: &Terms) -> Option<(usize, [Word; 2])> {
        let Instruction::Branch {
            condition: condition @ (Condition::Eq | Condition::Ne),
            rs1,
            rs2,
            ..
        } = instruction
        else {
            return None;
        };
        let word = self.read_register(rs1);
        let is_flag = self.read_register(rs2) == ZERO
            && terms.get_mask(word) == 1
            && terms.is_comparison(terms.get_bits(word)[0]);
        let values =
            [Condition::Ne, Condition::Eq].map(|taken| Word::Constant((condition == taken).into()));
        is_flag.then_some((rs1.into(), values))
    }

    fn merge_arms(
        &mut self,
        branch: Branch,
        join_index: usize,
        code: &GuestCode,
        terms: &mut Terms,
    ) -> Proof {
        let [taken, untaken] = branch.targets.map(|pc| self.run_arm(pc, join_index, code, terms));
        let (taken, untaken) = (taken?, untaken?);
        self.registers =
            std::array::from_fn(|index| match (taken.registers[index], untaken.registers[index]) {
                (left, right) if left == right => left,
                (left, right) => terms.apply_gate(Gate::Select(branch.condition), left, right),
            });
        let common_steps = taken.effects.step_count.min(untaken.effects.step_count);
        self.effects.step_count += common_steps;
        self.unchecked_steps = taken.unchecked_steps.max(untaken.unchecked_steps);
        for (arm, condition) in [(taken, branch.condition), (untaken, invert_bit(branch.condition))]
        {
            if arm.effects.step_count > common_steps {
                self.effects.count_steps_if(condition, arm.effects.step_count - common_steps);
            }
        }
        Ok(())
    }

    /// Runs a copy of the registers from `pc` to `join_index`. Its only effect is its step count.
    fn run_arm(
        &self,
        pc: Word,
        join_index: usize,
        code: &GuestCode,
        terms: &mut Terms,
    ) -> Proof<Self> {
        const MESSAGE: &str = "a merged path branches, accesses memory or misses its join";
        let mut arm = Self { effects: Effects::default(), ..*self };
        arm.registers[PC] = pc;
        while arm.get_index(code.code) != Some(join_index) {
            let branch =
                arm.execute_instruction(arm.get_index(code.code).ok_or(MESSAGE)?, code, terms)?;
            require(branch.is_none() && arm.effects.step_count <= MAX_ARM_STEPS as i64, MESSAGE)?;
        }
        arm.effects.prove_equal(&mut Effects::default(), terms).map(|()| arm)
    }
}
