//! Emits all trees, and chooses their conventions on the way.
//!
//! A tree's convention follows from where its predecessors leave the values. A loop's backward edges
//! are unknown at first, so the whole program is emitted several times and only the last result is kept.

use super::allocator::{BlockEmitter, HostState};
use super::conventions::Convention;
use super::edge_emitter::{PendingEdge, emit_edges, get_exit_label};
use super::equivalence::Contract;
use super::frame::{FrameLayout, Trampoline};
use super::hints::Hints;
use super::ir::{Block, Edge, Target, Terminator};
use super::layout::{Ending, Image, Layout};
use super::plan::TranslationPlan;
use super::tiering::Tier;
use super::x86::{Assembler, Label, Unary};

const PASS_COUNT: usize = 3;
/// Bounds the trees that are searched for a known convention.
const MAX_HINT_DISTANCE: usize = 12;

/// A tree's label has the tree's index.
pub struct MachineCode {
    pub image: Image,
    pub trampoline: Trampoline,
    pub frame: FrameLayout,
    /// Each reachable tree's index, in ascending order, and what it expects.
    pub contracts: Vec<(usize, Contract)>,
}

struct ProgramEmitter<'a> {
    plan: &'a TranslationPlan<'a>,
    layout: Layout,
    frame: FrameLayout,
    /// By tree. Those after the current tree are from the previous pass.
    conventions: Vec<Option<Convention>>,
    /// The target of each tree's most frequent edge.
    likely_targets: Vec<Target>,
    edges: Vec<PendingEdge>,
    /// By tree, the indices in `edges` of the jumps to it.
    incoming_edges: Vec<Vec<usize>>,
}

pub fn emit_program(plan: &TranslationPlan) -> MachineCode {
    let likely_edges = plan
        .trees
        .iter()
        .map(|tree| tree.list_edges().max_by(|left, right| left.weight.total_cmp(&right.weight)));
    let mut emitter = ProgramEmitter {
        plan,
        layout: Layout::default(),
        frame: FrameLayout::default(),
        conventions: (0..plan.trees.len())
            .map(|index| {
                plan.get_node(index)
                    .boundary
                    .map(|_| *Convention::get_standard(plan.uses_upper_registers))
            })
            .collect(),
        likely_targets: likely_edges
            .map(|edge| edge.map_or(Target::Exit, |edge| edge.target))
            .collect(),
        edges: Vec::new(),
        incoming_edges: vec![Vec::new(); plan.trees.len()],
    };
    let pass_count = if plan.tier == Tier::Baseline { 1 } else { PASS_COUNT };
    (1..=pass_count).for_each(|pass| emitter.emit_trees(pass == pass_count));
    let ProgramEmitter { mut layout, frame, conventions, edges, .. } = emitter;
    let trampoline = emit_edges(plan, &conventions, &edges, &mut layout);
    let contracts = plan.list_reachable_trees().map(|index| {
        let convention = conventions[index].expect("a reachable tree has a convention");
        (index, Contract::for_tree(plan, index, convention))
    });
    MachineCode { image: layout.link_image(), trampoline, frame, contracts: contracts.collect() }
}

impl ProgramEmitter<'_> {
    fn emit_trees(&mut self, is_last_pass: bool) {
        let plan = self.plan;
        let previous_edges = std::mem::take(&mut self.edges);
        let previous_incoming =
            std::mem::replace(&mut self.incoming_edges, vec![Vec::new(); plan.trees.len()]);
        (self.layout, self.frame) = Default::default();
        (0..2 * plan.trees.len()).for_each(|_| _ = self.layout.create_label());
        for index in plan.list_reachable_trees() {
            if plan.get_node(index).boundary.is_none() {
                let forward_edges =
                    self.incoming_edges[index].iter().map(|&edge| &self.edges[edge]);
                let backward_edges = previous_incoming[index]
                    .iter()
                    .map(|&edge| &previous_edges[edge])
                    .filter(|edge| edge.tree_index >= index);
                let edges = forward_edges
                    .chain(backward_edges)
                    .map(|edge| (edge.weight, &edge.arguments[..]));
                self.conventions[index] =
                    Some(Convention::from_edges(edges, &plan.trees[index], &plan.usages[index]));
            }
            self.emit_tree(index, is_last_pass);
        }
    }

    /// Returns the first settled convention on the most frequent path from `edge` of the tree at `tree_index`.
    fn predict_convention(&self, tree_index: usize, edge: &Edge) -> Convention {
        let mut target = edge.target;
        for _ in 0..MAX_HINT_DISTANCE {
            let Target::Tree(index) = target else { break };
            match self.conventions[index] {
                Some(convention) if index <= tree_index || self.plan.roots[index].checks_budget => {
                    return convention;
                }
                _ => target = self.likely_targets[index],
            }
        }
        *Convention::get_standard(self.plan.uses_upper_registers)
    }

    fn emit_tree(&mut self, tree_index: usize, is_last_pass: bool) {
        let tree = &self.plan.trees[tree_index];
        let hints = Hints::new(tree, |edge| self.predict_convention(tree_index, edge));
        let convention = self.conventions[tree_index].expect("the convention is chosen first");
        let mut frame = std::mem::take(&mut self.frame);
        let mut pending_blocks = vec![(0, Label(tree_index), HostState::new(tree, &convention))];
        while let Some((index, label, state)) = pending_blocks.pop() {
            let block = &tree.blocks[index];
            // Only jumps affect the next pass.
            let has_jump = block.edges.iter().any(|edge| matches!(edge.target, Target::Tree(_)));
            if !is_last_pass && !has_jump && block.children.is_empty() {
                continue;
            }
            let mut emitter = BlockEmitter::new(
                tree,
                &hints,
                &mut frame,
                state,
                &self.plan.block_usages[tree_index][index],
            );
            emitter.emit_values(&block.values);
            let children: Vec<_> = block
                .children
                .iter()
                .map(|&child| (self.layout.create_label(), tree.blocks[child].weight))
                .collect();
            let ending = self.emit_terminator(&mut emitter, tree_index, block, &children);
            for (&child, &(label, _)) in block.children.iter().zip(&children) {
                pending_blocks.push((child, label, emitter.state.clone()));
            }
            self.layout.define_fragment(label, block.weight, emitter.assembler, ending);
        }
        self.frame = frame;
    }

    fn emit_terminator(
        &mut self,
        emitter: &mut BlockEmitter,
        tree_index: usize,
        block: &Block,
        children: &[(Label, f32)],
    ) -> Ending {
        match &block.terminator {
            Terminator::Jump => Ending::Jump(self.defer_edge(emitter, tree_index, &block.edges[0])),
            Terminator::Branch(comparison) => {
                Ending::Branch(emitter.emit_comparison(*comparison), [children[0], children[1]])
            }
            Terminator::CheckBudget => {
                assert!(block.values.is_empty(), "the exit bypasses this block");
                self.layout.define_fragment(
                    get_exit_label(self.plan, tree_index),
                    0.0,
                    Assembler::default(),
                    Ending::Jump(children[0].0),
                );
                Ending::Jump(children[1].0)
            }
            Terminator::Switch { pc, targets } => {
                let (pc, scratch) = (emitter.prepare_register(*pc), emitter.allocate_scratch(None));
                let labels =
                    block.edges.iter().map(|edge| self.defer_edge(emitter, tree_index, edge));
                let targets = targets.iter().copied().zip(labels).collect();
                let entry = self.layout.add_table(targets, children[0].0).emit_lookup(
                    &mut emitter.assembler,
                    pc,
                    scratch,
                );
                emitter.assembler.emit_unary(Unary::Jmp, 4, entry);
                emitter.state.flags = None;
                Ending::Indirect
            }
        }
    }

    fn defer_edge(&mut self, emitter: &mut BlockEmitter, tree_index: usize, edge: &Edge) -> Label {
        let (Edge { target, weight, step_count, source_index, .. }, label) =
            (*edge, self.layout.create_label());
        if let Target::Tree(index) = target {
            self.incoming_edges[index].push(self.edges.len());
        }
        self.edges.push(PendingEdge {
            label,
            tree_index,
            target,
            weight,
            step_count,
            source_index,
            arguments: emitter.locate_arguments(edge),
        });
        label
    }
}
