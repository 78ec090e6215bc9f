//! Finds the register halves whose values do not matter.
//!
//! A state hash covers every register, so a value that is never read still matters. Here a value is
//! dead only if its effect is overwritten within [`CONVERGENCE_STEPS`] on every path. Translated code
//! may corrupt dead values: after the interpreter has run that many further steps, the state is exact.

use gerdt_vm::instruction::{Operation, Register};

use super::blocks::MAX_BLOCK_STEPS;
use super::ir::{Block, Expression, Operand, Statement, Terminator, is_word_operation};

/// The number of blocks that the analysis looks ahead.
const ROUND_COUNT: u32 = 12;
/// Steps after which no dead value has any effect left.
pub const CONVERGENCE_STEPS: u64 = (ROUND_COUNT * MAX_BLOCK_STEPS) as u64;

/// Bit masks of registers. `upper` is a subset of `lower`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LiveSet {
    lower: u32,
    upper: u32,
}

impl LiveSet {
    pub const ALL: Self = Self { lower: !1, upper: !1 };

    pub fn contains_register(self, register: Register) -> bool {
        self.lower >> register & 1 != 0
    }

    pub fn contains_upper_half(self, register: Register) -> bool {
        self.upper >> register & 1 != 0
    }

    fn merge_set(self, other: Self) -> Self {
        Self { lower: self.lower | other.lower, upper: self.upper | other.upper }
    }

    fn remove_register(self, register: Register) -> Self {
        Self { lower: self.lower & !(1 << register), upper: self.upper & !(1 << register) }
    }

    /// Returns the set before `terminator`, given this set after it.
    fn undo_terminator(self, terminator: Terminator) -> Self {
        let sources = terminator.get_source_mask();
        self.remove_register(terminator.get_link())
            .merge_set(Self { lower: sources, upper: sources })
    }

    /// Returns the set before `statement`, given this set after it.
    fn undo_statement(self, statement: &Statement) -> Self {
        let Statement { destination, expression, .. } = *statement;
        if !self.contains_register(destination) && !expression.accesses_memory() {
            return self;
        }
        let upper = get_upper_source_mask(expression, self.contains_upper_half(destination));
        self.remove_register(destination)
            .merge_set(Self { lower: expression.get_source_mask(), upper })
    }
}

/// Returns the registers whose upper halves affect the needed part of `expression`.
fn get_upper_source_mask(expression: Expression, needs_upper_half: bool) -> u32 {
    use Operation::*;
    let reads_upper_halves = match expression {
        Expression::Store { byte_count: 8, value: Operand::Register(register), .. } => {
            return 1 << register;
        }
        Expression::Constant(_)
        | Expression::Extend { .. }
        | Expression::Load { .. }
        | Expression::Store { .. } => false,
        Expression::Sum { is_word, .. } => needs_upper_half && !is_word,
        Expression::RotateRight { is_word, .. } => !is_word,
        Expression::Binary { operation, right, .. } => match (operation, right) {
            (And, Operand::Immediate(0..)) | (Sll, Operand::Immediate(32..64)) => false,
            (Add | Sub | And | Or | Xor | Mul | Sll, _) => needs_upper_half,
            _ => !is_word_operation(operation),
        },
    };
    if reads_upper_halves { expression.get_source_mask() } else { 0 }
}

/// Returns the live set at the start of each block.
pub fn compute_live_inputs(blocks: &[Block]) -> Vec<LiveSet> {
    let mut live_inputs = vec![LiveSet::ALL; blocks.len()];
    let mut live_outputs = vec![None; blocks.len()];
    // Each round reads only the previous round's sets, so that it extends the horizon by one block.
    for _ in 0..ROUND_COUNT {
        let previous_inputs = live_inputs.clone();
        for (index, block) in blocks.iter().enumerate() {
            let live = get_live_output(block, index, &previous_inputs);
            if live_outputs[index].replace(live) != Some(live) {
                let live = live.undo_terminator(block.terminator);
                live_inputs[index] = block.statements.iter().rfold(live, LiveSet::undo_statement);
            }
        }
    }
    live_inputs
}

/// Returns the live set at the end of the `block` at `index`.
pub fn get_live_output(block: &Block, index: usize, live_inputs: &[LiveSet]) -> LiveSet {
    let sets = block.terminator.list_successors(index).map(|successor| live_inputs[successor]);
    sets.reduce(LiveSet::merge_set).unwrap_or(LiveSet::ALL)
}

/// Returns the live set after each statement of `block`.
pub fn compute_statement_outputs(block: &Block, live_output: LiveSet) -> Vec<LiveSet> {
    let mut live = live_output.undo_terminator(block.terminator);
    let mut outputs = vec![live; block.statements.len()];
    for (output, statement) in outputs.iter_mut().zip(&block.statements).rev() {
        *output = live;
        live = live.undo_statement(statement);
    }
    outputs
}
