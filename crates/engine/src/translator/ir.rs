//! The intermediate representation: trees of blocks in static single assignment form.
//!
//! A tree is entered only at its root, with one parameter per guest register. No other value crosses
//! from one tree to another, so the host can enter any tree. A `width` is 4 or 8 bytes, and an
//! operation of width 4 zero-extends its result, as on x86.

use std::ops::{Index, IndexMut};

use gerdt_vm::float::{FloatOperation, Format};
use gerdt_vm::instruction::register::F0;
use gerdt_vm::instruction::{Condition, FloatInstruction, Operation};

use super::known_bits::compute_known_bits;
use super::x86::{Bitwise, Predicate};

/// The integer registers, and then the floating-point ones.
pub const REGISTER_COUNT: usize = 64;
/// The pc has the index of `x0`, which needs no storage. Its lowest bit is ignored.
pub const PC: usize = 0;
/// One bit per guest register.
pub type RegisterMask = u64;
pub const INTEGER_REGISTERS: RegisterMask = (1 << F0) - 1;
/// One bit per block of a tree.
pub type BlockMask = u128;

/// An index into [`Tree::expressions`]. The first [`REGISTER_COUNT`] are the parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Value(pub u16);

impl<T> Index<Value> for Vec<T> {
    type Output = T;

    fn index(&self, value: Value) -> &T {
        &self[usize::from(value.0)]
    }
}

impl<T> IndexMut<Value> for Vec<T> {
    fn index_mut(&mut self, value: Value) -> &mut T {
        &mut self[usize::from(value.0)]
    }
}

/// `base + (index << shift) + offset`, with `shift <= 3`: an x86 effective address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sum {
    pub base: Option<Value>,
    pub index: Option<Value>,
    pub shift: u8,
    pub offset: i32,
    /// Whether this is the address of a load whose `base` has 33 bits, and so can reach the data file's mirror.
    pub is_wide: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Comparison {
    pub condition: Condition,
    pub width: u8,
    pub left: Value,
    pub right: Value,
    pub kind: ComparisonKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ComparisonKind {
    Integer,
    /// Compares `left & right` with zero. The condition is `Eq` or `Ne`.
    BitTest,
    /// Compares the predicate's result with zero. The condition is `Eq` or `Ne`, and the operands may be raw.
    Float(Predicate),
}

/// Shifts mask their amount to the operand's width, on x86 as on RISC-V.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Sub,
    And,
    Or,
    Xor,
    Mul,
    Shl,
    Shr,
    Sar,
    /// The amount is a constant.
    RotateRight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expression {
    Parameter,
    Constant(u64),
    Sum {
        sum: Sum,
        width: u8,
    },
    Binary {
        operator: Operator,
        width: u8,
        left: Value,
        right: Value,
    },
    /// A high product or a division. A 32-bit division leaves the upper half undefined.
    Wide {
        operation: Operation,
        left: Value,
        right: Value,
        expected_divisor: Option<i32>,
        /// Whether it is a division that faults if it is invalid, instead of giving RISC-V's result.
        can_fault: bool,
    },
    Extract {
        source: Value,
        byte_offset: u8,
        byte_count: u8,
        is_signed: bool,
    },
    SwapBytes {
        source: Value,
        width: u8,
    },
    /// 1 if the comparison holds, and otherwise 0.
    Flag(Comparison),
    /// `left` if the comparison holds, and otherwise `right`.
    Select {
        comparison: Comparison,
        left: Value,
        right: Value,
    },
    /// `left + right`, plus 1 if the comparison holds. Its condition is `Ltu`.
    AddCarry {
        comparison: Comparison,
        left: Value,
        right: Value,
    },
    Load {
        address: Sum,
        byte_count: u8,
        is_signed: bool,
    },
    Store {
        address: Sum,
        byte_count: u8,
        source: Value,
    },
    /// Counts `step_count` further steps if the comparison holds.
    Charge {
        comparison: Comparison,
        step_count: u8,
    },
    /// The guest's instruction at `index`, on unboxed operands that may be raw. Its result is not boxed.
    Float {
        instruction: FloatInstruction,
        index: u32,
        operands: [Option<Value>; 3],
        /// The address of the operand that is missing from `operands`.
        memory_operand: Option<Sum>,
    },
    /// Replaces a NaN by the canonical one.
    Canonicalize {
        source: Value,
        format: Format,
    },
    /// The lower half if the upper one is all ones, and otherwise the canonical NaN.
    Unbox(Value),
    FloatBitwise {
        kind: Bitwise,
        left: Value,
        right: Value,
    },
    /// A [`Self::Select`] of floating-point values.
    Blend {
        comparison: Comparison,
        format: Format,
        left: Value,
        right: Value,
    },
    /// Moves `width` bytes between an integer and a floating-point register.
    Transfer {
        source: Value,
        width: u8,
    },
    /// Runs a floating-point comparison for its exception flags.
    RaiseFlags(Comparison),
    ReadFlags,
    WriteFlags(Value),
    ReadRounding,
    /// Replaces the address that `lr` has reserved, and yields the previous one.
    ExchangeReservation(Value),
}

/// What is known of a value's bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KnownBits {
    /// The bits that can be 1.
    pub mask: u64,
    /// Whether the value is the sign extension of its lower half.
    pub is_word: bool,
}

/// Trees are named by their index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Tree(usize),
    /// Without a `callee`, the pc selects it.
    Call {
        callee: Option<usize>,
        continuation: usize,
    },
    /// Continues at the address in `ra`.
    Return,
    /// Continues in the interpreter.
    Exit,
}

#[derive(Clone, Copy, Debug)]
pub struct Edge {
    pub target: Target,
    pub weight: f32,
    /// The steps since the tree's root, without those of [`Expression::Charge`].
    pub step_count: i32,
    /// The jump that an exit on this edge reports to the profile.
    pub source_index: Option<usize>,
    /// By guest register. `None` if the target does not need it.
    pub arguments: [Option<Value>; REGISTER_COUNT],
}

#[derive(Clone, Debug, Default)]
pub enum Terminator {
    /// Takes the only edge.
    #[default]
    Jump,
    /// Continues in the first child if the comparison holds, and otherwise in the second.
    Branch(Comparison),
    /// Ends an empty root. Each edge to it continues in the first child if the budget is exhausted, and otherwise
    /// in the second.
    CheckBudget,
    /// Takes the edge whose element of `targets` is `pc`, or else continues in the only child.
    Switch { pc: Value, targets: Vec<u64> },
}

#[derive(Clone, Debug, Default)]
pub struct Block {
    /// The estimated execution count.
    pub weight: f32,
    /// In execution order, without parameters and constants.
    pub values: Vec<Value>,
    pub terminator: Terminator,
    pub parent: Option<usize>,
    /// Block indices, which exceed this block's.
    pub children: Vec<usize>,
    pub edges: Vec<Edge>,
}

/// An unreachable tree has no blocks.
#[derive(Debug, Default)]
pub struct Tree {
    /// Whether each instruction that needs a declaration of NaNs must raise the invalid flag of the host.
    pub checks_nans: bool,
    /// Whether it faults on every NaN in arithmetic or in a comparison of two values. It implies `checks_nans`.
    pub assumes_numbers: bool,
    /// Whether its values may be in [`super::x86::UPPER_REGISTERS`].
    pub uses_upper_registers: bool,
    pub expressions: Vec<Expression>,
    pub known_bits: Vec<KnownBits>,
    /// By value: a cheaper one with the same lower half, other than the source of an extension.
    pub lower_halves: Vec<Option<Value>>,
    /// By value: a cheaper one that differs at most in the bits of a quiet NaN.
    pub raw_values: Vec<Option<Value>>,
    /// By value: whether it belongs in a vector register.
    pub is_float: Vec<bool>,
    pub blocks: Vec<Block>,
}

impl Comparison {
    /// Returns what determines the host's flags: the comparison with the condition `Eq`.
    pub fn get_operands(self) -> Self {
        Self { condition: Condition::Eq, ..self }
    }

    pub fn is_float(self) -> bool {
        matches!(self.kind, ComparisonKind::Float(_))
    }
}

impl std::ops::Not for Comparison {
    type Output = Self;

    fn not(self) -> Self {
        use Condition::*;
        let condition = match self.condition {
            Eq => Ne,
            Ne => Eq,
            Lt => Ge,
            Ge => Lt,
            Ltu => Geu,
            Geu => Ltu,
        };
        Self { condition, ..self }
    }
}

impl Operator {
    pub fn is_commutative(self) -> bool {
        matches!(self, Self::And | Self::Or | Self::Xor | Self::Mul)
    }
}

impl Expression {
    /// Yields first the operand that a two-address instruction overwrites.
    pub fn list_operands(self) -> impl Iterator<Item = Value> + Clone {
        let operands = match self {
            Self::Parameter | Self::Constant(_) | Self::ReadFlags | Self::ReadRounding => [None; 4],
            Self::Float { operands, memory_operand, .. } => {
                let address = memory_operand.unwrap_or_default();
                let mut values =
                    operands.into_iter().chain([address.base, address.index]).flatten();
                std::array::from_fn(|_| values.next())
            }
            Self::Sum { sum, .. } | Self::Load { address: sum, .. } => {
                [sum.base, sum.index, None, None]
            }
            Self::Store { address, source, .. } => {
                [address.base, address.index, Some(source), None]
            }
            Self::Extract { source, .. }
            | Self::SwapBytes { source, .. }
            | Self::Canonicalize { source, .. }
            | Self::Transfer { source, .. }
            | Self::Unbox(source)
            | Self::WriteFlags(source)
            | Self::ExchangeReservation(source) => [Some(source), None, None, None],
            Self::Binary { left, right, .. }
            | Self::Wide { left, right, .. }
            | Self::FloatBitwise { left, right, .. }
            | Self::RaiseFlags(Comparison { left, right, .. })
            | Self::Flag(Comparison { left, right, .. })
            | Self::Charge { comparison: Comparison { left, right, .. }, .. } => {
                [Some(left), Some(right), None, None]
            }
            Self::Select { comparison, left, right }
            | Self::Blend { comparison, left, right, .. }
            | Self::AddCarry { comparison, left, right } => {
                [left, right, comparison.left, comparison.right].map(Some)
            }
        };
        operands.into_iter().flatten()
    }

    /// Whether it must run in its position even if its value is unused. A load or a division can fault,
    /// and a floating-point operation raises flags.
    pub fn has_effect(self) -> bool {
        match self {
            Self::Load { .. } | Self::Store { .. } | Self::Charge { .. } => true,
            Self::RaiseFlags(_)
            | Self::ReadFlags
            | Self::WriteFlags(_)
            | Self::ExchangeReservation(_) => true,
            Self::Wide { can_fault, .. } => can_fault,
            Self::Float { instruction, .. } => instruction.operation != FloatOperation::Classify,
            _ => false,
        }
    }

    /// Returns the floating-point comparison that computing this value runs.
    pub fn find_float_comparison(self) -> Option<Comparison> {
        match self {
            Self::Flag(comparison)
            | Self::Select { comparison, .. }
            | Self::Blend { comparison, .. }
            | Self::Charge { comparison, .. } => comparison.is_float().then_some(comparison),
            _ => None,
        }
    }
}

impl Terminator {
    pub fn list_operands(&self) -> impl Iterator<Item = Value> + use<> {
        let operands = match *self {
            Self::Jump | Self::CheckBudget => [None; 2],
            Self::Branch(comparison) => [comparison.left, comparison.right].map(Some),
            Self::Switch { pc, .. } => [Some(pc), None],
        };
        operands.into_iter().flatten()
    }
}

impl Block {
    /// Yields the values that the terminator and the edges read.
    pub fn list_outputs(&self) -> impl Iterator<Item = Value> {
        let arguments = self.edges.iter().flat_map(Edge::list_arguments).map(|(_, value)| value);
        self.terminator.list_operands().chain(arguments)
    }
}

impl Edge {
    /// Yields each guest register that the target needs, with its value.
    pub fn list_arguments(&self) -> impl Iterator<Item = (usize, Value)> {
        self.arguments
            .iter()
            .enumerate()
            .filter_map(|(register, value)| Some((register, (*value)?)))
    }

    pub fn retain_arguments(&mut self, mask: RegisterMask) {
        list_bits(!mask).for_each(|register| self.arguments[register] = None);
    }
}

impl Tree {
    /// Returns a value that belongs to no block.
    pub fn create_value(&mut self, expression: Expression) -> Value {
        let index = self.expressions.len().try_into().expect("a tree's steps are bounded");
        self.known_bits.push(compute_known_bits(self, expression));
        self.expressions.push(expression);
        self.lower_halves.push(None);
        self.raw_values.push(None);
        self.is_float.push(false);
        Value(index)
    }

    pub fn reserve_values(&mut self, value_count: usize) {
        self.known_bits.reserve(value_count);
        self.expressions.reserve(value_count);
        self.lower_halves.reserve(value_count);
        self.raw_values.reserve(value_count);
        self.is_float.reserve(value_count);
    }

    /// Returns each block with its descendants.
    pub fn compute_subtree_masks(&self) -> Vec<BlockMask> {
        let mut masks = vec![0; self.blocks.len()];
        for (index, block) in self.blocks.iter().enumerate().rev() {
            masks[index] =
                block.children.iter().fold(1 << index, |mask, &child| mask | masks[child]);
        }
        masks
    }

    /// Whether `value` can change the guest's exception flags.
    pub fn changes_flags(&self, value: Value) -> bool {
        match self.expressions[value] {
            Expression::RaiseFlags(_) => !self.checks_nans,
            expression @ (Expression::Float { .. } | Expression::Wide { .. }) => {
                expression.has_effect()
            }
            expression => matches!(expression, Expression::WriteFlags(_)),
        }
    }

    pub fn get_constant(&self, value: Value) -> Option<u64> {
        match self.expressions[value] {
            Expression::Constant(constant) => Some(constant),
            _ => None,
        }
    }

    /// Returns the cheapest value with the same low `byte_count` bytes as `value`.
    pub fn narrow_value(&self, value: Value, byte_count: u8) -> Value {
        let get_source = |&value: &Value| match self.expressions[value] {
            Expression::Extract { source, byte_offset: 0, byte_count: kept_count, .. } => {
                (kept_count >= byte_count).then_some(source)
            }
            _ => self.lower_halves[value].filter(|_| byte_count <= 4),
        };
        std::iter::successors(get_source(&value), get_source).last().unwrap_or(value)
    }

    /// Whether the lower half of `value` costs less than all of it.
    pub fn can_narrow(&self, value: Value) -> bool {
        self.narrow_value(value, 4) != value
    }

    /// Returns the source and the amount if `value` applies `operator` with a constant at `width`.
    pub fn match_shift(&self, value: Value, operator: Operator, width: u8) -> Option<(Value, u8)> {
        match self.expressions[value] {
            Expression::Binary { operator: actual, width: actual_width, left, right }
                if (actual, actual_width) == (operator, width) =>
            {
                Some((left, self.get_constant(right)? as u8))
            }
            _ => None,
        }
    }

    pub fn list_edges(&self) -> impl Iterator<Item = &Edge> {
        self.blocks.iter().flat_map(|block| &block.edges)
    }

    /// Yields the edges that lead directly to a tree, with its index.
    pub fn list_jumps(&self) -> impl Iterator<Item = (usize, &Edge)> {
        self.list_edges().filter_map(|edge| match edge.target {
            Target::Tree(target) => Some((target, edge)),
            _ => None,
        })
    }

    /// Returns the share of the executions of `block` that continue along a child or an edge of `weight`.
    pub fn compute_probability(&self, block: &Block) -> impl Fn(f32) -> f32 + use<> {
        let child_weights = block.children.iter().map(|&child| self.blocks[child].weight);
        let total: f32 = child_weights.chain(block.edges.iter().map(|edge| edge.weight)).sum();
        move |weight| if total > 0.0 { weight / total } else { 0.0 }
    }
}

pub fn is_float_register(register: usize) -> bool {
    register >= usize::from(F0)
}

/// Yields the indices of the set bits of `mask` in ascending order.
pub fn list_bits(mask: impl Into<u128>) -> impl Iterator<Item = usize> {
    let mut mask = mask.into();
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(index as usize)
    })
}

/// Returns the mask of the low 1 to 8 bytes.
pub fn get_byte_mask(byte_count: u8) -> u64 {
    u64::MAX >> (64 - 8 * byte_count)
}
