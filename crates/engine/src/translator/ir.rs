//! The intermediate representation: RISC-V operations on guest registers, plus the x86 forms that
//! replace several of them. Register 0 reads as zero, so it also stands for an absent operand.

use gerdt_vm::instruction::{Condition, Operation, Register};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operand {
    /// Never register 0.
    Register(Register),
    Immediate(i32),
}

/// `base + (index << shift) + offset`, with `shift <= 3`: an x86 effective address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sum {
    pub base: Register,
    pub index: Register,
    pub shift: u8,
    pub offset: i32,
}

/// With `is_word`, the low 32 bits of the value are sign-extended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expression {
    Constant(u64),
    Sum { sum: Sum, is_word: bool },
    Binary { operation: Operation, left: Operand, right: Operand },
    Extend { source: Register, byte_count: u8, is_signed: bool },
    RotateRight { source: Register, amount: u8, is_word: bool },
    Load { address: Sum, byte_count: u8, is_signed: bool },
    Store { address: Sum, byte_count: u8, value: Operand },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statement {
    /// 0 discards the value.
    pub destination: Register,
    pub expression: Expression,
    /// Otherwise the destination's upper 32 bits may get any value.
    pub needs_upper_half: bool,
    /// The divisor, at least 2, that the profile predicts for a division. The code checks it.
    pub expected_divisor: Option<i32>,
}

/// The end of a block. A `target` is a block index; a `link` register receives the return address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terminator {
    FallThrough,
    Branch {
        condition: Condition,
        left: Operand,
        right: Operand,
        target: usize,
    },
    Jump {
        link: Register,
        target: usize,
    },
    IndirectJump {
        link: Register,
        base: Register,
        offset: i32,
    },
    /// The whole block is left to the interpreter, because it runs into an exit or a trap.
    Interpret,
}

/// Straight-line code that is entered only at its start. Blocks are indexed in address order.
#[derive(Debug)]
pub struct Block {
    /// The index of the first instruction.
    pub start_index: usize,
    pub step_count: u32,
    pub statements: Vec<Statement>,
    pub terminator: Terminator,
    /// Whether an indirect jump probably leads here.
    pub is_indirect_target: bool,
    /// How often the profile has seen the block.
    pub execution_count: u32,
}

impl Operand {
    pub fn from_register(register: Register) -> Self {
        if register == 0 { Self::Immediate(0) } else { Self::Register(register) }
    }

    fn get_mask(self) -> u32 {
        match self {
            Self::Register(register) => 1 << register,
            Self::Immediate(_) => 0,
        }
    }
}

impl Sum {
    fn get_mask(self) -> u32 {
        (1 << self.base | 1 << self.index) & !1
    }
}

impl Expression {
    /// Returns the set of registers read, as a bit mask.
    pub fn get_source_mask(self) -> u32 {
        match self {
            Self::Constant(_) => 0,
            Self::Sum { sum, .. } | Self::Load { address: sum, .. } => sum.get_mask(),
            Self::Binary { left, right, .. } => left.get_mask() | right.get_mask(),
            Self::Extend { source, .. } | Self::RotateRight { source, .. } => 1 << source,
            Self::Store { address, value, .. } => address.get_mask() | value.get_mask(),
        }
    }

    /// Whether the expression can fault, and so must run even if its value is unused.
    pub fn accesses_memory(&self) -> bool {
        matches!(self, Self::Load { .. } | Self::Store { .. })
    }
}

impl Statement {
    /// A statement without effect, which dead-code elimination removes.
    pub const EMPTY: Self = Self::new(0, Expression::Constant(0));

    pub const fn new(destination: Register, expression: Expression) -> Self {
        Self { destination, expression, needs_upper_half: true, expected_divisor: None }
    }

    pub fn reads_register(&self, register: Register) -> bool {
        self.expression.get_source_mask() >> register & 1 != 0
    }
}

impl Terminator {
    /// Returns the set of registers read, as a bit mask.
    pub fn get_source_mask(self) -> u32 {
        match self {
            Self::Branch { left, right, .. } => left.get_mask() | right.get_mask(),
            Self::IndirectJump { base, .. } => Operand::from_register(base).get_mask(),
            _ => 0,
        }
    }

    /// Returns the link register, which is 0 unless this is a call.
    pub fn get_link(&self) -> Register {
        match *self {
            Self::Jump { link, .. } | Self::IndirectJump { link, .. } => link,
            _ => 0,
        }
    }

    /// Yields the statically known successors of the block at `block_index`, the jump target first.
    pub fn list_successors(
        &self,
        block_index: usize,
    ) -> impl Iterator<Item = usize> + Clone + use<> {
        let successors = match *self {
            Self::FallThrough => [None, Some(block_index + 1)],
            Self::Branch { target, .. } => [Some(target), Some(block_index + 1)],
            Self::Jump { target, .. } => [Some(target), None],
            Self::IndirectJump { .. } | Self::Interpret => [None, None],
        };
        successors.into_iter().flatten()
    }
}

/// Yields the registers in the bit `mask`.
pub fn list_registers(mut mask: u32) -> impl Iterator<Item = Register> {
    std::iter::from_fn(move || {
        let register = mask.checked_ilog2()?;
        mask ^= 1 << register;
        Some(register as Register)
    })
}

/// Whether `operation` reads 32-bit operands and sign-extends its result.
pub fn is_word_operation(operation: Operation) -> bool {
    use Operation::*;
    matches!(operation, Addw | Subw | Sllw | Srlw | Sraw | Mulw | Divw | Divuw | Remw | Remuw)
}
