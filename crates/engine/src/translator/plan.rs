//! Runs the passes that precede register allocation.

use std::collections::HashSet;

use super::bounded_accesses::BoundedAccesses;
use super::budget::{Pass, WorkBudget};
use super::float::load_folding::fold_loads;
use super::float::nan_checks::insert_nan_checks;
use super::graph::{Node, build_graph};
use super::ir::{INTEGER_REGISTERS, RegisterMask, Tree};
use super::lowering::Lowering;
use super::partition::{Root, partition_graph};
use super::profile::Profile;
use super::signatures::{Signature, lower_trees};
use super::tiering::Tier;
use super::usage::{BlockUsages, ParameterUsages, estimate_usages};
use super::{Code, addressing, duplication, liveness, load_narrowing, metering, sinking, x86};

/// Real programs have at most about this many values per edge of the profile.
const VALUES_PER_EDGE: usize = 8;

/// All vectors but `nodes` are indexed by tree.
pub struct TranslationPlan<'a> {
    pub code: &'a Code,
    pub tier: Tier,
    /// The registers that translated code holds: all integer ones, and the others that it accesses.
    pub register_mask: RegisterMask,
    /// See [`Tree::assumes_numbers`].
    pub assumes_numbers: bool,
    /// See [`Tree::uses_upper_registers`].
    pub uses_upper_registers: bool,
    pub bounded_accesses: BoundedAccesses,
    pub nodes: Vec<Node>,
    pub roots: Vec<Root>,
    pub trees: Vec<Tree>,
    pub signatures: Vec<Signature>,
    pub pending_steps: Vec<i32>,
    pub usages: Vec<ParameterUsages>,
    pub block_usages: Vec<Vec<BlockUsages>>,
}

impl<'a> TranslationPlan<'a> {
    /// The error names the pass that has exceeded its budget.
    pub fn new(code: &'a Code, profile: &Profile, tier: Tier) -> Result<Self, &'static str> {
        let mut nodes = build_graph(&code.instructions, code.listing.checks_nans, profile, tier);
        if tier == Tier::Optimized {
            (0..duplication::ROUND_COUNT)
                .for_each(|_| duplication::duplicate_tails(&mut nodes, profile));
        }
        let partition = partition_graph(&nodes);
        let register_mask =
            profile.list_executed_indices().fold(INTEGER_REGISTERS, |mask, index| {
                mask | liveness::get_accessed_mask(code.instructions[index])
            });
        let assumes_numbers = code.listing.checks_nans && !profile.computes_nans;
        let (mut trees, signatures) = lower_trees(&Lowering {
            code,
            profile,
            nodes: &nodes,
            partition: &partition,
            register_mask,
            assumes_numbers,
        })?;
        liveness::remove_dead_arguments(&mut trees, WorkBudget::new(Pass::Liveness, &nodes))?;
        // They would slow down each entry to a patch.
        let uses_upper_registers = tier == Tier::Optimized
            && register_mask != INTEGER_REGISTERS
            && x86::has_upper_registers();
        for tree in &mut trees {
            tree.uses_upper_registers = uses_upper_registers;
            addressing::fold_addresses(tree);
            sinking::sink_values(tree);
            fold_loads(tree);
            load_narrowing::narrow_loads(tree, &signatures);
            if assumes_numbers {
                insert_nan_checks(tree);
            }
        }
        let (usages, block_usages) = estimate_usages(&trees, tier);
        Ok(Self {
            code,
            tier,
            register_mask,
            assumes_numbers,
            uses_upper_registers,
            bounded_accesses: profile.bounded_accesses.clone(),
            pending_steps: metering::plan_metering(&trees, &partition.roots),
            usages,
            block_usages,
            nodes,
            roots: partition.roots,
            trees,
            signatures,
        })
    }

    pub fn get_node(&self, tree_index: usize) -> &Node {
        &self.nodes[self.roots[tree_index].node_index]
    }

    /// Returns the index of a tree's first instruction, if that is known and lies in the code.
    pub fn get_start_index(&self, tree_index: usize) -> Option<usize> {
        self.get_node(tree_index).start_index.filter(|&index| index < self.code.instructions.len())
    }

    /// Returns the estimated time of this translation, in edges of an ordinary profile.
    pub fn estimate_cost(&self) -> u64 {
        let value_count: usize = self.trees.iter().map(|tree| tree.expressions.len()).sum();
        (value_count / VALUES_PER_EDGE) as u64
    }

    /// Returns the instructions of the trees at `tree_indices`.
    pub fn list_instruction_indices(
        &self,
        tree_indices: impl Iterator<Item = usize>,
    ) -> HashSet<usize> {
        let root_indices: HashSet<_> = self.roots.iter().map(|root| root.node_index).collect();
        let mut pending_nodes: Vec<_> = tree_indices.map(|index| self.get_node(index)).collect();
        let mut instruction_indices = HashSet::new();
        while let Some(node) = pending_nodes.pop() {
            instruction_indices.extend(node.instruction_indices.clone());
            let successors =
                node.successors.iter().filter(|(index, _)| !root_indices.contains(index));
            pending_nodes.extend(successors.map(|&(index, _)| &self.nodes[index]));
        }
        instruction_indices
    }

    pub fn list_reachable_trees(&self) -> impl Iterator<Item = usize> {
        (0..self.trees.len()).filter(|&index| !self.trees[index].blocks.is_empty())
    }
}
