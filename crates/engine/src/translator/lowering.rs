//! Converts the instructions of one tree of the graph to the intermediate representation.

use gerdt_vm::float::Format;
use gerdt_vm::instruction::register::{F0, RA};
use gerdt_vm::instruction::{Condition, Operation, Register};
use gerdt_vm::layout::v2::STACK_BASE;
use gerdt_vm::layout::{DATA_BASE, DATA_LENGTH_ADDRESS, INPUT_BASE, PROGRAM_BASE};
use gerdt_vm::{BOUNDED_FLAG, Instruction};

use super::Code;
use super::float::lowering::is_rounding_guard;
use super::graph::{Boundary, Node, Transfer};
use super::if_conversion::Diamond;
use super::ir::{
    Block, Comparison, Edge, Expression, KnownBits, PC, REGISTER_COUNT, RegisterMask, Sum, Target,
    Terminator, Tree, Value, list_bits,
};
use super::partition::Partition;
use super::profile::Profile;
use super::signatures::{Fact, Signature};
use super::simplifier::Builder;
use crate::address_space::MIRROR_DISTANCE;

/// The inputs that all trees share.
pub struct Lowering<'a> {
    pub code: &'a Code,
    pub profile: &'a Profile,
    pub nodes: &'a [Node],
    pub partition: &'a Partition,
    /// The registers that translated code holds.
    pub register_mask: RegisterMask,
    /// See [`Tree::assumes_numbers`].
    pub assumes_numbers: bool,
}

/// The guest's state on one path from the root.
#[derive(Clone, Copy)]
struct Path {
    registers: [Value; REGISTER_COUNT],
    step_count: i32,
}

struct TreeLowering<'a> {
    inputs: &'a Lowering<'a>,
    builder: Builder,
    path: Path,
}

/// Lowers the tree at `tree_index`, for the states that `signature` describes.
pub fn lower_tree(inputs: &Lowering, tree_index: usize, signature: &Signature) -> Tree {
    let root = &inputs.partition.roots[tree_index];
    let node = &inputs.nodes[root.node_index];
    let mut builder = Builder::default();
    builder.tree.reserve_values(2 * REGISTER_COUNT);
    builder.tree.checks_nans = inputs.code.listing.checks_nans;
    builder.tree.assumes_numbers = inputs.assumes_numbers;
    builder.tree.blocks.push(Block { weight: root.weight, ..Block::default() });
    let path = Path { registers: add_parameters(&mut builder, signature), step_count: 0 };
    let mut lowering = TreeLowering { inputs, builder, path };
    lowering.set_pc(node);
    if let Some(Boundary::Continuation { .. }) = node.boundary {
        lowering.path.registers[PC] = path.registers[usize::from(RA)];
    }
    if root.checks_budget {
        lowering.builder.get_block().terminator = Terminator::CheckBudget;
        let [exit, body] = [0.0, root.weight].map(|weight| lowering.add_child(weight));
        lowering.builder.block_index = exit;
        lowering.add_edge(Target::Exit, 0.0, inputs.code.get_exit_mask(node.start_index), None);
        lowering.builder.block_index = body;
    }
    lowering.lower_node(node);
    lowering.builder.tree
}

fn add_parameters(builder: &mut Builder, signature: &Signature) -> [Value; REGISTER_COUNT] {
    let mut values = signature.facts.map(|fact| match fact {
        Fact::Constant(constant) => builder.add_constant(constant),
        Fact::Bits(bits) => {
            let value = builder.tree.create_value(Expression::Parameter);
            builder.tree.known_bits[value] = bits;
            value
        }
        Fact::Float(_) => builder.tree.create_value(Expression::Parameter),
    });
    builder.tree.is_float[F0.into()..].fill(true);
    for (value, fact) in values.iter_mut().zip(signature.facts) {
        if let Fact::Float(form) = fact {
            *value = builder.restore_form(*value, form);
        }
    }
    for register in list_bits(signature.unextended_mask) {
        builder.tree.known_bits[values[register]] = KnownBits::UNKNOWN;
        values[register] = builder.add_extension(values[register], 4, true);
    }
    values
}

impl TreeLowering<'_> {
    fn read_register(&mut self, register: Register) -> Value {
        match register {
            0 => self.builder.add_constant(0),
            _ => self.path.registers[usize::from(register)],
        }
    }

    fn set_pc(&mut self, node: &Node) {
        if let Some(index) = node.start_index {
            self.path.registers[PC] =
                self.builder.add_constant(self.inputs.code.listing.get_pc(index));
        }
    }

    fn add_child(&mut self, weight: f32) -> usize {
        let index = self.builder.tree.blocks.len();
        self.builder.get_block().children.push(index);
        self.builder.tree.blocks.push(Block {
            weight,
            parent: Some(self.builder.block_index),
            ..Block::default()
        });
        index
    }

    fn add_edge(
        &mut self,
        target: Target,
        weight: f32,
        mask: RegisterMask,
        source_index: Option<usize>,
    ) {
        let Path { registers, step_count } = self.path;
        let mut edge =
            Edge { target, weight, step_count, source_index, arguments: registers.map(Some) };
        edge.retain_arguments(mask & self.inputs.register_mask);
        self.builder.get_block().edges.push(edge);
    }

    /// Continues the current block at the node at `node_index`.
    fn follow_edge(&mut self, node_index: usize, weight: f32) {
        let node = &self.inputs.nodes[node_index];
        self.set_pc(node);
        match self.inputs.partition.tree_indices[node_index] {
            Some(tree_index) => {
                self.add_edge(Target::Tree(tree_index), weight, RegisterMask::MAX, None)
            }
            None => self.lower_node(node),
        }
    }

    fn lower_node(&mut self, node: &Node) {
        node.instruction_indices.clone().for_each(|index| self.lower_instruction(index));
        self.path.step_count += node.instruction_indices.len() as i32;
        let weight = self.builder.get_block().weight;
        // Exits and calls have no instructions, so `start_index` is where they lead.
        let exit_mask = self.inputs.code.get_exit_mask(node.start_index);
        match &node.transfer {
            Transfer::Exit => self.add_edge(Target::Exit, weight, exit_mask, node.source_index),
            Transfer::Return => self.add_edge(Target::Return, weight, !(1 << PC), None),
            Transfer::Jump => self.follow_edge(node.successors[0].0, weight),
            Transfer::Branch => {
                let comparison = self.lower_condition(node);
                let paths = self.split_path(node);
                self.lower_branch(comparison, node, paths);
            }
            Transfer::Diamond(diamond) => {
                let comparison = self.lower_condition(node);
                self.lower_diamond(comparison, diamond);
                self.follow_edge(node.successors[0].0, weight);
            }
            Transfer::Guard => self.lower_guard(node),
            Transfer::Switch => self.lower_switch(node),
            Transfer::Call { callee } => {
                let get_tree = |index: usize| {
                    self.inputs.partition.tree_indices[index].expect("a boundary is a root")
                };
                let target = Target::Call {
                    callee: callee.map(get_tree),
                    continuation: get_tree(node.successors[0].0),
                };
                self.add_edge(
                    target,
                    weight,
                    exit_mask & !(RegisterMask::from(callee.is_some()) << PC),
                    node.source_index,
                );
            }
        }
    }

    fn lower_condition(&mut self, node: &Node) -> Comparison {
        let instruction = self.inputs.code.instructions[node.instruction_indices.end - 1];
        if let Instruction::Csr(write) = instruction {
            let source = self.read_register(write.rs1);
            let source = self.builder.apply_constant(Operation::Or, source, write.immediate.into());
            let mode = self.builder.apply_constant(Operation::And, source, 7);
            let rounding = self.builder.add_value(Expression::ReadRounding);
            return self.builder.create_comparison(Condition::Eq, mode, rounding);
        }
        let Instruction::Branch { condition, rs1, rs2, .. } = instruction else {
            unreachable!("a node with a condition ends in a branch");
        };
        let [left, right] = [rs1, rs2].map(|register| self.read_register(register));
        self.builder.create_comparison(condition, left, right)
    }

    /// Returns the paths after the branch that ends `node`. If it tests the result of a floating-point
    /// comparison, that register is a constant on each.
    fn split_path(&mut self, node: &Node) -> [Path; 2] {
        let mut paths = [self.path; 2];
        let instruction = self.inputs.code.instructions[node.instruction_indices.end - 1];
        paths[1].step_count -= i32::from(is_rounding_guard(instruction));
        if let Instruction::Branch {
            condition: condition @ (Condition::Eq | Condition::Ne),
            rs1: rs1 @ 1..,
            rs2,
            ..
        } = instruction
            && self.builder.tree.is_float_flag(self.path.registers[usize::from(rs1)])
            && (rs2 == 0
                || self.builder.tree.get_constant(self.path.registers[usize::from(rs2)]) == Some(0))
        {
            for (path, is_taken) in paths.iter_mut().zip([true, false]) {
                let is_set = is_taken == (condition == Condition::Ne);
                path.registers[usize::from(rs1)] = self.builder.add_constant(is_set.into());
            }
        }
        paths
    }

    /// Continues at each successor of `node` with its element of `paths`.
    fn lower_branch(&mut self, comparison: Comparison, node: &Node, paths: [Path; 2]) {
        if let Some(is_met) = self.builder.evaluate_comparison(comparison) {
            let (side, weight) = (usize::from(!is_met), self.builder.get_block().weight);
            self.path = paths[side];
            return self.follow_edge(node.successors[side].0, weight);
        }
        self.builder.get_block().terminator = Terminator::Branch(comparison);
        let weights = [0, 1].map(|side| node.successors[side].1);
        let children = weights.map(|weight| self.add_child(weight));
        // Later passes read the order of values as the order in time on the most frequent path.
        for side in if weights[0] > weights[1] { [0, 1] } else { [1, 0] } {
            (self.builder.block_index, self.path) = (children[side], paths[side]);
            self.follow_edge(node.successors[side].0, weights[side]);
        }
    }

    fn get_start_index(&self, node_index: usize) -> usize {
        self.inputs.nodes[node_index].start_index.expect("a predicted target has a pc")
    }

    fn lower_guard(&mut self, node: &Node) {
        let pc = self.path.registers[PC];
        let expected = self.builder.add_constant(
            self.inputs.code.listing.get_pc(self.get_start_index(node.successors[0].0)),
        );
        let comparison = self.builder.create_comparison(Condition::Eq, pc, expected);
        let registers = self.path.registers.map(|value| if value == pc { expected } else { value });
        self.lower_branch(comparison, node, [Path { registers, ..self.path }, self.path]);
    }

    fn lower_switch(&mut self, node: &Node) {
        let (&(exit, _), cases) = node.successors.split_last().expect("a switch has an exit");
        let (path, pc) = (self.path, self.path.registers[PC]);
        let listing = &self.inputs.code.listing;
        let targets =
            cases.iter().map(|case| listing.get_pc(self.get_start_index(case.0))).collect();
        self.builder.get_block().terminator = Terminator::Switch { pc, targets };
        cases.iter().for_each(|&(case, weight)| self.follow_edge(case, weight));
        (self.builder.block_index, self.path) = (self.add_child(0.0), path);
        self.follow_edge(exit, 0.0);
    }

    fn lower_diamond(&mut self, comparison: Comparison, diamond: &Diamond) {
        if let Some(is_met) = self.builder.evaluate_comparison(comparison) {
            let arm = &diamond.arms[usize::from(!is_met)];
            self.path.step_count += arm.len() as i32;
            return arm.iter().for_each(|&index| self.lower_instruction(index));
        }
        let start = self.path;
        let [taken, untaken] = diamond.arms.each_ref().map(|arm| {
            arm.iter().for_each(|&index| self.lower_instruction(index));
            std::mem::replace(&mut self.path, start).registers
        });
        let [taken_steps, untaken_steps] = diamond.arms.each_ref().map(|arm| arm.len() as u8);
        self.path.step_count += i32::from(taken_steps.min(untaken_steps));
        if taken_steps != untaken_steps {
            self.builder.add_value(Expression::Charge {
                comparison: if taken_steps > untaken_steps { comparison } else { !comparison },
                step_count: taken_steps.abs_diff(untaken_steps),
            });
        }
        self.path.registers = std::array::from_fn(|register| {
            self.builder.add_selection(comparison, taken[register], untaken[register])
        });
    }

    /// Applies the instruction at `index` to the registers. Only an indirect jump updates the pc.
    fn lower_instruction(&mut self, index: usize) {
        let (rd, value) = match self.inputs.code.instructions[index] {
            Instruction::Lui { rd, immediate } => (rd, self.builder.add_constant(immediate as u64)),
            Instruction::Auipc { rd, immediate } => (
                rd,
                self.builder.add_constant(
                    self.inputs.code.listing.get_pc(index).wrapping_add(immediate as u64),
                ),
            ),
            Instruction::Jal { rd, .. } => {
                (rd, self.builder.add_constant(self.inputs.code.listing.get_pc(index + 1)))
            }
            Instruction::Jalr { rd, rs1, offset } => {
                self.path.registers[PC] = self.lower_immediate(Operation::Add, rs1, offset);
                (rd, self.builder.add_constant(self.inputs.code.listing.get_pc(index + 1)))
            }
            Instruction::OpImm { operation, rd, rs1, immediate } => {
                (rd, self.lower_immediate(operation, rs1, immediate))
            }
            Instruction::Op { operation, rd, rs1, rs2 } => {
                let operands = [rs1, rs2].map(|register| self.read_register(register));
                let divisor = self.inputs.profile.predict_divisor(index);
                match self.inputs.code.listing.checks_divisions {
                    true => (rd, self.builder.add_checked_operation(operation, operands, divisor)),
                    false => (rd, self.builder.add_operation(operation, operands, divisor)),
                }
            }
            Instruction::AdjustStack { operation, rd, rs1, rs2 } => {
                (rd, self.lower_stack_adjustment(operation, [rs1, rs2]))
            }
            Instruction::Load { byte_count, is_signed, rd, rs1, offset } => {
                let address = self.lower_address(index, rs1, offset, byte_count);
                let address = self.select_data_view(index, address, byte_count);
                match rd {
                    F0.. => (rd, self.lower_float_load(address, byte_count)),
                    _ => (rd, self.lower_load(address, byte_count, is_signed)),
                }
            }
            Instruction::Float(instruction) => {
                // An unused source repeats the first, which creates no value.
                let first = self.read_register(instruction.sources[0]);
                let sources = instruction
                    .sources
                    .map(|source| if source == 0 { first } else { self.read_register(source) });
                (instruction.rd, self.builder.add_float_instruction(index, instruction, sources))
            }
            Instruction::Csr(instruction) => {
                let source = self.read_register(instruction.rs1);
                (instruction.rd, self.builder.add_csr_instruction(instruction, source))
            }
            Instruction::Atomic { operation, byte_count, rd, rs1, rs2 } => {
                let base = self.lower_bounded_pointer(index, rs1, 0, byte_count);
                let base = base.unwrap_or_else(|| self.read_register(rs1));
                let (address, operands) =
                    (self.create_address(base, 0), [base, self.read_register(rs2)]);
                let view = self.select_data_view(index, address, byte_count);
                let old = self.lower_load(view, byte_count, true);
                (rd, self.builder.add_atomic(operation, byte_count, address, old, operands))
            }
            Instruction::Store { byte_count, rs1, rs2, offset } => {
                let address = self.lower_address(index, rs1, offset, byte_count);
                let source = self.read_register(rs2);
                return self.builder.add_store(address, byte_count, source);
            }
            Instruction::Branch { .. } | Instruction::Fence => return,
            Instruction::Mret | Instruction::Ecall | Instruction::Ebreak | Instruction::Illegal => {
                unreachable!("the profile has only instructions that completed")
            }
        };
        if rd != 0 {
            self.path.registers[usize::from(rd)] = value;
        }
    }

    fn lower_immediate(&mut self, operation: Operation, rs1: Register, immediate: i32) -> Value {
        let left = self.read_register(rs1);
        self.builder.apply_constant(operation, left, immediate as u64)
    }

    /// Returns the new `sp`. An overflow faults on a load from the null guard, which otherwise reads the code.
    fn lower_stack_adjustment(&mut self, operation: Operation, sources: [Register; 2]) -> Value {
        let operands = sources.map(|register| self.read_register(register));
        let builder = &mut self.builder;
        let value = builder.add_operation(operation, operands, None);
        let ram_flags =
            operands.map(|operand| builder.apply_constant(Operation::Slt, operand, INPUT_BASE));
        let is_in_ram = builder.add_operation(Operation::And, ram_flags, None);
        let is_below_stack = builder.apply_constant(Operation::Slt, value, STACK_BASE);
        let is_in_stack = builder.apply_constant(Operation::Xor, is_below_stack, 1);
        let is_valid = builder.add_operation(Operation::Or, [is_in_ram, is_in_stack], None);
        let base = builder.apply_constant(Operation::Sll, is_valid, PROGRAM_BASE.ilog2().into());
        self.lower_load(self.create_address(base, 0), 1, false);
        value
    }

    /// Returns the address to which the access at `index` resolves its pointer, if that may be a bounded one.
    fn lower_bounded_pointer(
        &mut self,
        index: usize,
        rs1: Register,
        offset: i32,
        byte_count: u8,
    ) -> Option<Value> {
        self.inputs.profile.bounded_accesses.pointers.contains(index).then(|| {
            let pointer = self.lower_immediate(Operation::Add, rs1, offset);
            let builder = &mut self.builder;
            let flipped =
                builder.apply_constant(Operation::Xor, pointer, (BOUNDED_FLAG as i32) as u64);
            let address = builder.add_extension(flipped, 4, false);
            let last = builder.apply_constant(Operation::Add, address, (byte_count - 1).into());
            let end = builder.apply_constant(Operation::Sra, pointer, 32);
            let is_inside = builder.create_comparison(Condition::Lt, last, end);
            builder.add_selection(is_inside, address, pointer)
        })
    }

    /// Redirects the load at `index` to the mirror if it may read the data file, and ends within that.
    fn select_data_view(&mut self, index: usize, address: Sum, byte_count: u8) -> Sum {
        if !self.inputs.profile.bounded_accesses.data_loads.contains(index) {
            return address;
        }
        let length =
            self.lower_load(Sum { offset: DATA_LENGTH_ADDRESS as i32, ..Sum::default() }, 8, false);
        let builder = &mut self.builder;
        let base = address.base.unwrap_or_else(|| builder.add_constant(0));
        let [start, last_offset] =
            [0, (u64::from(byte_count) - 1).wrapping_sub(DATA_BASE)].map(|distance| {
                let sum = builder.apply_constant(
                    Operation::Add,
                    base,
                    distance.wrapping_add_signed(address.offset.into()),
                );
                builder.add_extension(sum, 4, false)
            });
        let is_inside = builder.add_operation(Operation::Sltu, [last_offset, length], None);
        let distance =
            builder.apply_constant(Operation::Sll, is_inside, MIRROR_DISTANCE.ilog2().into());
        let base = Some(builder.add_operation(Operation::Or, [start, distance], None));
        Sum { base, is_wide: true, ..Sum::default() }
    }

    fn lower_address(&mut self, index: usize, rs1: Register, offset: i32, byte_count: u8) -> Sum {
        if let Some(address) = self.lower_bounded_pointer(index, rs1, offset, byte_count) {
            return self.create_address(address, 0);
        }
        let base = self.read_register(rs1);
        self.create_address(base, offset)
    }

    fn create_address(&self, base: Value, offset: i32) -> Sum {
        match self.builder.tree.get_constant(base) {
            Some(base) => Sum { offset: offset.wrapping_add(base as i32), ..Sum::default() },
            None => Sum { base: Some(base), offset, ..Sum::default() },
        }
    }

    /// The code range is immutable, so a load from a constant address in it is a constant.
    fn find_constant(&self, address: Sum, byte_count: u8) -> Option<u64> {
        let constant =
            self.inputs.code.program.read_code((address.offset as u32).into(), byte_count.into());
        constant.filter(|_| address.base.is_none())
    }

    fn lower_load(&mut self, address: Sum, byte_count: u8, is_signed: bool) -> Value {
        if let Some(constant) = self.find_constant(address, byte_count) {
            let constant = self.builder.add_constant(constant);
            return self.builder.add_extension(constant, byte_count, is_signed);
        }
        self.builder.add_value(Expression::Load { address, byte_count, is_signed })
    }

    fn lower_float_load(&mut self, address: Sum, byte_count: u8) -> Value {
        let format = Format::from_byte_count(byte_count);
        match self.find_constant(address, byte_count) {
            Some(bits) => self.builder.add_float_constant(format.box_value(bits)),
            None => self.builder.add_float_load(address, format),
        }
    }
}
