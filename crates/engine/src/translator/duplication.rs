//! Gives frequent edges their own copy of the code after a join, which also unrolls small loops.
//!
//! That saves the edge its jump, its moves and its subtraction from the budget. A copy extends to the
//! next joins, so it creates no new ones.

use super::graph::{Node, Transfer};
use super::partition::{count_arrivals, sort_nodes};
use super::profile::Profile;

/// The second round can copy the copies of the first.
pub const ROUND_COUNT: usize = 2;
const MAX_COPY_SIZE: usize = 48;
/// An edge gets a copy of size `n` if it runs `n` times in this many steps.
const STEPS_PER_COPIED_INSTRUCTION: f32 = 3e4;
/// Bounds the size of all copies of one round.
const SIZE_BUDGET: usize = 10_000;

pub fn duplicate_tails(nodes: &mut Vec<Node>, profile: &Profile) {
    let order = sort_nodes(nodes);
    let mut arrivals = count_arrivals(nodes, &order);
    let mut edges: Vec<_> = order
        .iter()
        .flat_map(|&index| (0..nodes[index].successors.len()).map(move |side| (index, side)))
        .collect();
    edges.retain(|&(index, _)| !matches!(nodes[index].transfer, Transfer::Switch));
    edges.sort_by_key(|&(index, side)| std::cmp::Reverse(nodes[index].successors[side].1 as u64));
    let mut size_budget = SIZE_BUDGET;
    for (source, side) in edges {
        let (join, weight) = nodes[source].successors[side];
        let max_size = profile
            .compute_copy_limit(weight, STEPS_PER_COPIED_INSTRUCTION)
            .min(MAX_COPY_SIZE)
            .min(size_budget);
        let is_join =
            |index: usize| arrivals[index].edge_count > 1 || nodes[index].boundary.is_some();
        if !is_join(join) || nodes[join].boundary.is_some() {
            continue;
        }
        let Some((members, size)) = collect_tail(nodes, join, max_size, is_join) else { continue };
        let share = match (members.contains(&source), arrivals[join].is_loop_header) {
            (true, _) => 0.5,
            // A copy of a loop's header would be a second entry to the loop.
            (false, true) => continue,
            (false, false) => weight / arrivals[join].weight.max(weight),
        };
        size_budget -= size;
        let first_copy = nodes.len();
        copy_nodes(nodes, &members, share);
        nodes[source].successors[side].0 = first_copy;
        arrivals.resize(nodes.len(), Default::default());
        arrivals[first_copy].edge_count = 1;
        arrivals[join].edge_count -= 1;
        arrivals[join].weight *= 1.0 - share;
        nodes[first_copy..]
            .iter()
            .flat_map(|node| &node.successors)
            .for_each(|&(index, _)| arrivals[index].edge_count += 1);
    }
}

/// Returns the nodes from `root` to the next joins and their size, unless that exceeds `max_size`.
fn collect_tail(
    nodes: &[Node],
    root: usize,
    max_size: usize,
    is_join: impl Fn(usize) -> bool,
) -> Option<(Vec<usize>, usize)> {
    let (mut members, mut size) = (vec![root], 0);
    for position in 0.. {
        let Some(node) = members.get(position).map(|&index| &nodes[index]) else { break };
        size += node.instruction_indices.len() + 1;
        if size > max_size || matches!(node.transfer, Transfer::Switch) {
            return None;
        }
        members.extend(
            node.successors.iter().map(|&(index, _)| index).filter(|&index| !is_join(index)),
        );
    }
    Some((members, size))
}

/// Appends copies of `members` that take `share` of their executions.
fn copy_nodes(nodes: &mut Vec<Node>, members: &[usize], share: f32) {
    let first_copy = nodes.len();
    for &index in members {
        let mut copy = nodes[index].clone();
        for (copied, original) in copy.successors.iter_mut().zip(&mut nodes[index].successors) {
            let position = members
                .iter()
                .position(|&member| member == original.0)
                .filter(|&position| position > 0);
            *copied =
                (position.map_or(original.0, |position| first_copy + position), original.1 * share);
            original.1 *= 1.0 - share;
        }
        nodes.push(copy);
    }
}
