//! Estimates how soon each value is read and how soon it dies, which decides what to spill.

use super::conventions::Convention;
use super::ir::{Block, Edge, REGISTER_COUNT, Target, Tree, Value};

/// The factor by which an event matters less for each instruction before it.
const DISCOUNT: f32 = 0.98;
/// Each sweep carries the estimates across one more backward edge.
const SWEEP_COUNT: usize = 3;

/// The future of a value at one point. Both scores are discounted probabilities.
#[derive(Clone, Copy)]
pub struct Usage {
    /// Exact, unlike the scores.
    pub is_live: bool,
    pub read_score: f32,
    pub death_score: f32,
}

pub type ParameterUsages = [Usage; REGISTER_COUNT];

/// All scores of a block are discounted to its start.
#[derive(Clone, Default)]
pub struct BlockUsages {
    /// By value, at the start of the block.
    pub inputs: Vec<Usage>,
    /// The usages of each instruction's result and operands after it. The first instruction is last.
    pub updates: Vec<(Value, Usage)>,
}

impl Usage {
    const DEAD: Self = Self { is_live: false, read_score: 0.0, death_score: 1.0 };

    fn add_read(&mut self, score: f32) {
        let death_score = if self.is_live { self.death_score } else { score };
        *self = Self { is_live: true, read_score: score, death_score };
    }
}

/// Returns the score of a certain event after `instruction_count` instructions.
pub fn compute_discount(instruction_count: usize) -> f32 {
    DISCOUNT.powi(instruction_count as i32)
}

pub fn estimate_parameter_usages(trees: &[Tree]) -> Vec<ParameterUsages> {
    let mut usages = vec![[Usage { death_score: 0.0, ..Usage::DEAD }; REGISTER_COUNT]; trees.len()];
    for _ in 0..SWEEP_COUNT {
        for (index, tree) in trees.iter().enumerate().rev() {
            if let Some(root) = estimate_block_usages(tree, &usages).first() {
                usages[index].copy_from_slice(&root.inputs[..REGISTER_COUNT]);
            }
        }
    }
    usages
}

pub fn estimate_block_usages(tree: &Tree, parameters: &[ParameterUsages]) -> Vec<BlockUsages> {
    let mut blocks = vec![BlockUsages::default(); tree.blocks.len()];
    for (index, block) in tree.blocks.iter().enumerate().rev() {
        let (mut usages, mut updates) =
            (merge_successors(tree, block, &blocks, parameters), Vec::new());
        for (position, &value) in block.values.iter().enumerate().rev() {
            let operands = tree.expressions[value].list_operands();
            updates.extend(operands.clone().chain([value]).map(|value| (value, usages[value])));
            usages[value] = Usage::DEAD;
            operands.for_each(|operand| usages[operand].add_read(compute_discount(position)));
        }
        blocks[index] = BlockUsages { inputs: usages, updates };
    }
    blocks
}

/// Returns the usages before the terminator of `block`.
fn merge_successors(
    tree: &Tree,
    block: &Block,
    blocks: &[BlockUsages],
    parameters: &[ParameterUsages],
) -> Vec<Usage> {
    let (discount, compute_probability) =
        (compute_discount(block.values.len() + 1), tree.compute_probability(block));
    let mut usages = vec![Usage { death_score: discount, ..Usage::DEAD }; tree.expressions.len()];
    let add_usage = |total: &mut Usage, usage: &Usage, factor: f32| {
        total.is_live = true;
        total.read_score = discount.min(total.read_score + factor * usage.read_score);
        total.death_score = (total.death_score - factor * (1.0 - usage.death_score)).max(0.0);
    };
    for &child in &block.children {
        let factor = discount * compute_probability(tree.blocks[child].weight);
        let pairs = usages.iter_mut().zip(&blocks[child].inputs).filter(|(_, usage)| usage.is_live);
        pairs.for_each(|(total, usage)| add_usage(total, usage, factor));
    }
    for edge in &block.edges {
        let factor = discount * compute_probability(edge.weight);
        for (register, value) in edge.list_arguments() {
            add_usage(&mut usages[value], &get_argument_usage(edge, register, parameters), factor);
        }
    }
    block.terminator.list_operands().for_each(|value| usages[value].add_read(discount));
    usages
}

fn get_argument_usage(edge: &Edge, register: usize, parameters: &[ParameterUsages]) -> Usage {
    let score = match edge.target {
        Target::Tree(index) => return parameters[index][register],
        Target::Call { .. } | Target::Return
            if Convention::STANDARD.registers[register].is_some() =>
        {
            1.0
        }
        _ => 0.0,
    };
    Usage { is_live: true, read_score: score, death_score: score }
}
