//! Finds nested loops as strongly connected components, which works for any block order and for
//! irreducible control flow.

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use super::ir::Block;

/// Deeper loops count as part of their ancestor, which keeps the analysis linear.
const MAX_LOOP_DEPTH: usize = 6;

pub struct Loop {
    pub block_indices: Vec<usize>,
    /// The edges from outside, as source and target block indices.
    pub entry_edges: Vec<(usize, usize)>,
}

/// Returns the loops within functions, each before those that it contains.
pub fn find_loops(blocks: &[Block]) -> Vec<Loop> {
    let mut edges = Vec::new();
    for (index, block) in blocks.iter().enumerate() {
        match block.terminator.get_link() {
            0 => {
                edges.extend(block.terminator.list_successors(index).map(|target| (index, target)))
            }
            _ => edges.push((index, index + 1)),
        }
    }
    let mut loops = Vec::new();
    for _ in 0..MAX_LOOP_DEPTH {
        loops.extend(extract_outer_loops(&mut edges, blocks.len()));
    }
    loops
}

/// Returns the outermost loops, and keeps only their inner `edges` that do not lead to a loop header.
fn extract_outer_loops(edges: &mut Vec<(usize, usize)>, block_count: usize) -> Vec<Loop> {
    let graph = DiGraph::<(), ()>::from_edges(
        edges.iter().map(|&(source, target)| (source as u32, target as u32)),
    );
    let mut loops: Vec<Loop> = (kosaraju_scc(&graph).into_iter())
        .filter(|nodes| nodes.len() > 1 || graph.contains_edge(nodes[0], nodes[0]))
        .map(|nodes| Loop {
            block_indices: nodes.iter().map(|node| node.index()).collect(),
            entry_edges: Vec::new(),
        })
        .collect();
    let mut loop_indices = vec![None; block_count];
    for (loop_index, members) in loops.iter().enumerate() {
        members.block_indices.iter().for_each(|&index| loop_indices[index] = Some(loop_index));
    }
    for &(source, target) in
        edges.iter().filter(|(source, target)| loop_indices[*source] != loop_indices[*target])
    {
        if let Some(loop_index) = loop_indices[target] {
            loops[loop_index].entry_edges.push((source, target));
        }
    }
    edges.retain(|&(source, target)| {
        loop_indices[source] == loop_indices[target]
            && loop_indices[target].is_some_and(|index| target != loops[index].get_header())
    });
    loops
}

impl Loop {
    fn get_header(&self) -> usize {
        self.entry_edges.first().map_or(self.block_indices[0], |(_, target)| *target)
    }
}
