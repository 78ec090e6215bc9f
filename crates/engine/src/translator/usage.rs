//! Estimates how soon each value is read and how soon it dies, which decides what to spill.

use super::conventions::Convention;
use super::ir::{Block, BlockMask, Edge, REGISTER_COUNT, Target, Tree, Value};
use super::tiering::Tier;

/// The factor by which an event matters less for each instruction before it.
const DISCOUNT: f32 = 0.98;
/// Each sweep carries the estimates across one more backward edge.
const SWEEP_COUNT: usize = 4;
const BASELINE_SWEEP_COUNT: usize = 2;

/// The future of a value at one point. Both scores are discounted probabilities.
#[derive(Clone, Copy, PartialEq)]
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
    /// The values that are live at the start of the block.
    pub inputs: Vec<(Value, Usage)>,
    /// The usages of each instruction's result and operands after it. The first instruction is last.
    pub updates: Vec<(Value, Usage)>,
}

impl Usage {
    pub const DEAD: Self = Self { is_live: false, read_score: 0.0, death_score: 0.0 };

    fn add_read(&mut self, score: f32) {
        let death_score = if self.is_live { self.death_score } else { score };
        *self = Self { is_live: true, read_score: score, death_score };
    }
}

/// Returns the score of a certain event after `instruction_count` instructions.
pub fn compute_discount(instruction_count: usize) -> f32 {
    DISCOUNT.powi(instruction_count as i32)
}

/// Returns the usages of each tree's parameters, and those in each of its blocks.
pub fn estimate_usages(
    trees: &[Tree],
    tier: Tier,
) -> (Vec<ParameterUsages>, Vec<Vec<BlockUsages>>) {
    let mut parameters = vec![[Usage::DEAD; REGISTER_COUNT]; trees.len()];
    let mut blocks = vec![Vec::new(); trees.len()];
    // By tree, whether its latest estimate has changed its parameters. Each tree is estimated once between two.
    let mut has_changed = vec![false; trees.len()];
    let mut table = UsageTable::default();
    for _ in 0..if tier == Tier::Baseline { BASELINE_SWEEP_COUNT } else { SWEEP_COUNT } {
        for (index, tree) in trees.iter().enumerate().rev() {
            update_block_usages(tree, &parameters, &has_changed, &mut blocks[index], &mut table);
            let inputs = blocks[index].iter().take(1).flat_map(|root| &root.inputs);
            has_changed[index] = false;
            for &(value, usage) in inputs.filter(|(value, _)| usize::from(value.0) < REGISTER_COUNT)
            {
                let previous =
                    std::mem::replace(&mut parameters[index][usize::from(value.0)], usage);
                has_changed[index] |= previous != usage;
            }
        }
    }
    (parameters, blocks)
}

/// The usages of a tree's values at one point. Few are live, so clearing it visits only those.
#[derive(Default)]
struct UsageTable {
    usages: Vec<Usage>,
    touched_values: Vec<Value>,
}

impl UsageTable {
    fn get_usage(&mut self, value: Value) -> &mut Usage {
        self.touched_values.extend((!self.usages[value].is_live).then_some(value));
        &mut self.usages[value]
    }

    fn take_live_usages(&mut self) -> Vec<(Value, Usage)> {
        let take_usage = |value| (value, std::mem::replace(&mut self.usages[value], Usage::DEAD));
        let mut usages: Vec<(Value, Usage)> =
            self.touched_values.drain(..).map(take_usage).collect();
        usages.retain(|(_, usage)| usage.is_live);
        usages
    }
}

/// Fills the empty `blocks`, or updates those from which a jump leads to a tree that `has_changed`.
fn update_block_usages(
    tree: &Tree,
    parameters: &[ParameterUsages],
    has_changed: &[bool],
    blocks: &mut Vec<BlockUsages>,
    table: &mut UsageTable,
) {
    let mut stale_mask = if blocks.is_empty() { BlockMask::MAX } else { 0 };
    blocks.resize_with(tree.blocks.len(), BlockUsages::default);
    table.usages.resize(table.usages.len().max(tree.expressions.len()), Usage::DEAD);
    for (index, block) in tree.blocks.iter().enumerate().rev() {
        let is_stale =
            |edge: &Edge| matches!(edge.target, Target::Tree(target) if has_changed[target]);
        if stale_mask >> index & 1 == 0 && !block.edges.iter().any(is_stale) {
            continue;
        }
        stale_mask |= block.parent.map_or(0, |parent| 1 << parent);
        merge_successors(tree, block, blocks, parameters, table);
        let mut updates = Vec::with_capacity(3 * block.values.len());
        for (position, &value) in block.values.iter().enumerate().rev() {
            let (operands, score) =
                (tree.expressions[value].list_operands(), compute_discount(position));
            updates
                .extend(operands.clone().chain([value]).map(|value| (value, table.usages[value])));
            table.usages[value] = Usage::DEAD;
            operands.for_each(|operand| table.get_usage(operand).add_read(score));
        }
        blocks[index] = BlockUsages { inputs: table.take_live_usages(), updates };
    }
}

/// Fills the empty `table` with the usages before the terminator of `block`.
fn merge_successors(
    tree: &Tree,
    block: &Block,
    blocks: &[BlockUsages],
    parameters: &[ParameterUsages],
    table: &mut UsageTable,
) {
    let (discount, compute_probability) =
        (compute_discount(block.values.len() + 1), tree.compute_probability(block));
    let mut add_usage = |value: Value, usage: Usage, factor: f32| {
        let total = table.get_usage(value);
        let death_score = if total.is_live { total.death_score } else { discount };
        *total = Usage {
            is_live: true,
            read_score: discount.min(total.read_score + factor * usage.read_score),
            death_score: (death_score - factor * (1.0 - usage.death_score)).max(0.0),
        };
    };
    for &child in &block.children {
        let factor = discount * compute_probability(tree.blocks[child].weight);
        blocks[child].inputs.iter().for_each(|&(value, usage)| add_usage(value, usage, factor));
    }
    for edge in &block.edges {
        let factor = discount * compute_probability(edge.weight);
        for (register, value) in edge.list_arguments() {
            add_usage(value, get_argument_usage(tree, edge, register, parameters), factor);
        }
    }
    block.terminator.list_operands().for_each(|value| table.get_usage(value).add_read(discount));
}

fn get_argument_usage(
    tree: &Tree,
    edge: &Edge,
    register: usize,
    parameters: &[ParameterUsages],
) -> Usage {
    let score = match edge.target {
        Target::Tree(index) => return parameters[index][register],
        Target::Call { .. } | Target::Return
            if Convention::get_standard(tree.uses_upper_registers).registers[register]
                .is_some() =>
        {
            1.0
        }
        _ => 0.0,
    };
    Usage { is_live: true, read_score: score, death_score: score }
}
