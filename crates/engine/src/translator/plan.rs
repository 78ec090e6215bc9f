//! Runs the passes that precede register allocation.

use super::graph::{Node, build_graph};
use super::ir::Tree;
use super::lowering::Lowering;
use super::partition::{Root, partition_graph};
use super::profile::Profile;
use super::signatures::{Signature, lower_trees};
use super::usage::{ParameterUsages, estimate_parameter_usages};
use super::{Code, addressing, duplication, liveness, metering, sinking};

/// All vectors but `nodes` are indexed by tree.
pub struct Plan<'a> {
    pub code: &'a Code,
    pub nodes: Vec<Node>,
    pub roots: Vec<Root>,
    pub trees: Vec<Tree>,
    pub signatures: Vec<Signature>,
    pub pending_steps: Vec<i32>,
    pub usages: Vec<ParameterUsages>,
}

impl<'a> Plan<'a> {
    pub fn new(code: &'a Code, profile: &Profile) -> Self {
        let mut nodes = build_graph(&code.instructions, profile);
        for _ in 0..duplication::ROUND_COUNT {
            duplication::duplicate_tails(&mut nodes, profile);
        }
        let partition = partition_graph(&nodes);
        let (mut trees, signatures) =
            lower_trees(&Lowering { code, profile, nodes: &nodes, partition: &partition });
        liveness::remove_dead_arguments(&mut trees);
        for tree in &mut trees {
            addressing::fold_addresses(tree);
            sinking::sink_values(tree);
        }
        Self {
            code,
            pending_steps: metering::plan_metering(&trees, &partition.roots),
            usages: estimate_parameter_usages(&trees),
            nodes,
            roots: partition.roots,
            trees,
            signatures,
        }
    }

    pub fn get_node(&self, tree_index: usize) -> &Node {
        &self.nodes[self.roots[tree_index].node_index]
    }

    /// Returns the index of a tree's first instruction, if that is known and lies in the code.
    pub fn get_start_index(&self, tree_index: usize) -> Option<usize> {
        self.get_node(tree_index).start_index.filter(|&index| index < self.code.instructions.len())
    }

    pub fn list_reachable_trees(&self) -> impl Iterator<Item = usize> {
        (0..self.trees.len()).filter(|&index| !self.trees[index].blocks.is_empty())
    }
}
