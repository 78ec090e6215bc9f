//! Cuts the graph into trees, and chooses the roots that check the budget.

use super::graph::{Boundary, MAX_NODE_STEPS, Node, Transfer};
use super::if_conversion::MAX_ARM_STEPS;
use super::ir::BlockMask;

/// A node and a budget check add at most two blocks each.
const MAX_TREE_NODE_COUNT: usize = BlockMask::BITS as usize / 2 - 2;
/// Keeps the number of a tree's values within 16 bits.
const MAX_TREE_OPERATION_COUNT: usize = 1024;
/// Bounds the passes whose time is the product of a tree's nodes and operations.
const MAX_TREE_AREA: usize = 16 << 10;
const MAX_UNCHECKED_STEPS: usize = 1024;
/// Bounds the steps between two budget checks. Calls and returns check it too.
pub const MAX_OVERRUN_STEPS: u64 =
    (MAX_UNCHECKED_STEPS + MAX_NODE_STEPS + 2 * MAX_ARM_STEPS) as u64;

pub struct Root {
    pub node_index: usize,
    /// The estimated execution count.
    pub weight: f32,
    /// True for the target of every backward edge.
    pub checks_budget: bool,
    /// Bounds the steps since the last budget check.
    pub unchecked_steps: usize,
}

pub struct Partition {
    /// By tree index, in reverse postorder.
    pub roots: Vec<Root>,
    /// The tree that each node is the root of.
    pub tree_indices: Vec<Option<usize>>,
}

/// What a node's predecessors have determined.
#[derive(Clone, Copy, Default)]
pub struct Arrival {
    pub edge_count: usize,
    pub weight: f32,
    pub is_loop_header: bool,
    is_switch_case: bool,
    unchecked_steps: usize,
    tree_index: usize,
}

#[derive(Default)]
struct TreeSize {
    node_count: usize,
    /// Instructions and edges.
    operation_count: usize,
}

impl TreeSize {
    fn is_full(&self) -> bool {
        self.node_count == MAX_TREE_NODE_COUNT
            || self.operation_count > MAX_TREE_OPERATION_COUNT
            || self.node_count * self.operation_count > MAX_TREE_AREA
    }
}

pub fn partition_graph(nodes: &[Node]) -> Partition {
    let order = sort_nodes(nodes);
    let mut arrivals = count_arrivals(nodes, &order);
    let mut partition = Partition { roots: Vec::new(), tree_indices: vec![None; nodes.len()] };
    let mut sizes: Vec<TreeSize> = Vec::new();
    for node_index in order {
        let (node, mut arrival) = (&nodes[node_index], arrivals[node_index]);
        if node.successors.is_empty()
            && node.instruction_indices.is_empty()
            && !arrival.is_switch_case
        {
            continue;
        }
        let checks_budget = node.boundary.is_none()
            && (arrival.is_loop_header || arrival.unchecked_steps > MAX_UNCHECKED_STEPS);
        let is_checked = checks_budget || node.boundary.is_some();
        let unchecked_steps = if is_checked { 0 } else { arrival.unchecked_steps };
        if is_checked
            || node.is_isolated
            || arrival.edge_count > 1
            || arrival.is_switch_case
            || sizes[arrival.tree_index].is_full()
        {
            arrival.tree_index = sizes.len();
            sizes.push(TreeSize::default());
            partition.tree_indices[node_index] = Some(arrival.tree_index);
            let weight = arrival.weight.max(node.successors.iter().map(|edge| edge.1).sum());
            partition.roots.push(Root { node_index, weight, checks_budget, unchecked_steps });
        }
        let (step_count, size) = (count_steps(node), &mut sizes[arrival.tree_index]);
        size.node_count += 1;
        size.operation_count += step_count + node.successors.len();
        for &(successor, _) in &node.successors {
            let next = &mut arrivals[successor];
            next.unchecked_steps = next.unchecked_steps.max(unchecked_steps + step_count);
            next.tree_index = arrival.tree_index;
        }
    }
    partition
}

/// Counts both arms of a diamond.
fn count_steps(node: &Node) -> usize {
    let arm_steps = match &node.transfer {
        Transfer::Diamond(diamond) => diamond.arms.iter().map(Vec::len).sum(),
        _ => 0,
    };
    node.instruction_indices.len() + arm_steps
}

pub fn count_arrivals(nodes: &[Node], order: &[usize]) -> Vec<Arrival> {
    let mut arrivals = vec![Arrival::default(); nodes.len()];
    let mut is_visited = vec![false; nodes.len()];
    for &index in order {
        is_visited[index] = true;
        for &(successor, weight) in &nodes[index].successors {
            let arrival = &mut arrivals[successor];
            arrival.edge_count += 1;
            arrival.weight += weight;
            arrival.is_loop_header |= is_visited[successor];
            arrival.is_switch_case |= matches!(nodes[index].transfer, Transfer::Switch)
                && nodes[successor].start_index.is_some();
        }
    }
    arrivals
}

/// Returns a reverse postorder in which a node's most frequent successor tends to follow it.
pub fn sort_nodes(nodes: &[Node]) -> Vec<usize> {
    let functions =
        (0..nodes.len()).rev().filter(|&index| nodes[index].boundary == Some(Boundary::Function));
    let mut stack: Vec<_> = functions.map(|index| (index, false)).collect();
    let (mut order, mut is_visited) = (Vec::new(), vec![false; nodes.len()]);
    while let Some((index, is_finished)) = stack.pop() {
        if is_finished {
            order.push(index);
        } else if !std::mem::replace(&mut is_visited[index], true) {
            let mut successors = nodes[index].successors.clone();
            successors.sort_by(|left, right| right.1.total_cmp(&left.1));
            stack.push((index, true));
            stack.extend(successors.into_iter().map(|(successor, _)| (successor, false)));
        }
    }
    order.reverse();
    order
}
