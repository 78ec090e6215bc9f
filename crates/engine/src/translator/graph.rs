//! Builds the control-flow graph of the code that the profile has seen. Every other edge is an exit.

use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::ops::Range;

use gerdt_vm::Instruction;
use gerdt_vm::instruction::register::RA;
use indexmap::IndexSet;
use petgraph::unionfind::UnionFind;

use super::float::lowering::is_rounding_guard;
use super::if_conversion::{Diamond, find_diamond};
use super::inlining::{Inliner, ROOT_CONTEXT};
use super::profile::Profile;
use super::tiering::Tier;
use crate::listing::get_target_index;

pub const RETURN: Instruction = Instruction::Jalr { rd: 0, rs1: RA, offset: 0 };
pub const MAX_NODE_STEPS: usize = 128;
/// Bounds the time and memory of a translation, in instructions. Colder code is interpreted.
const MAX_GRAPH_SIZE: usize = 3 << 18;
/// The cost of an edge, in instructions.
const EDGE_SIZE: usize = 8;
/// The further cost of a function, which has trees of its own.
const FUNCTION_SIZE: usize = 48;
/// Jump table entries that cost as much as an instruction.
const TABLE_ENTRIES_PER_INSTRUCTION: usize = 4;
/// An indirect jump with more targets uses a table.
const MAX_GUARD_COUNT: usize = 2;
/// Rarer targets of one switch are left to the interpreter.
const MAX_CASE_COUNT: usize = 4096;
/// An indirect call with this share for one target checks for that target first.
const MIN_GUARDED_CALL_SHARE: f32 = 0.7;

/// How a node chooses among its successors.
#[derive(Clone, Default)]
pub enum Transfer {
    #[default]
    Exit,
    Return,
    Jump,
    /// The last instruction is a branch or a rounding guard. The first successor is its target.
    Branch,
    /// The last instruction is a branch, and the only successor is the diamond's join.
    Diamond(Diamond),
    /// Takes the first successor if the pc is that node's, and otherwise the second.
    Guard,
    /// Takes the successor that has the pc, and otherwise the last.
    Switch,
    /// The only successor follows the return. Without a `callee` node, the pc selects a function.
    Call {
        callee: Option<usize>,
    },
}

/// How a node is entered with the standard convention.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boundary {
    Function,
    /// Any return may lead here, but only that to `return_index` stays.
    Continuation {
        return_index: usize,
    },
}

#[derive(Clone, Default)]
pub struct Node {
    /// The instruction index at the start, unless an indirect jump has just computed the pc.
    pub start_index: Option<usize>,
    pub instruction_indices: Range<usize>,
    /// For an exit or an indirect call: the jump whose edge the profile may lack.
    pub source_index: Option<usize>,
    pub boundary: Option<Boundary>,
    /// Whether it must start a tree.
    pub is_isolated: bool,
    pub transfer: Transfer,
    /// Node indices and estimated counts.
    pub successors: Vec<(usize, f32)>,
}

struct GraphBuilder<'a> {
    code: &'a [Instruction],
    checks_nans: bool,
    profile: &'a Profile,
    inliner: Inliner<'a>,
    is_jump_target: Vec<bool>,
    /// By instruction index, whether some node has it.
    is_covered: Vec<bool>,
    /// Joins each indirect jump with its targets, so that a threaded interpreter gets one switch.
    /// Its elements are positions in `switch_indices`.
    switch_groups: UnionFind<usize>,
    switch_indices: IndexSet<usize>,
    /// The target counts of each group.
    switch_targets: HashMap<usize, BTreeMap<usize, f32>>,
    nodes: Vec<Node>,
    /// By context and instruction index.
    code_nodes: HashMap<(usize, usize), usize>,
    /// By context and group.
    switch_nodes: HashMap<(usize, usize), usize>,
    function_nodes: HashMap<usize, usize>,
    /// The weight, context and instruction index of each node that is still an exit.
    pending_nodes: BinaryHeap<(u64, usize, usize)>,
    size: usize,
}

/// Returns the nodes. Each is reachable from a [`Boundary::Function`].
pub fn build_graph(
    code: &[Instruction],
    checks_nans: bool,
    profile: &Profile,
    tier: Tier,
) -> Vec<Node> {
    let mut builder = GraphBuilder {
        code,
        checks_nans,
        profile,
        inliner: Inliner::new(code, profile, tier),
        is_jump_target: vec![false; code.len()],
        is_covered: vec![false; code.len()],
        switch_groups: UnionFind::new_empty(),
        switch_indices: IndexSet::new(),
        switch_targets: HashMap::new(),
        nodes: Vec::new(),
        code_nodes: HashMap::new(),
        switch_nodes: HashMap::new(),
        function_nodes: HashMap::new(),
        pending_nodes: BinaryHeap::new(),
        size: 0,
    };
    builder.mark_jump_targets();
    builder.group_switches();
    builder.ensure_functions(profile.root_indices.iter().copied());
    builder.expand_pending_nodes();
    // Hot code that only cold code leads to needs its own entry.
    for index in profile.list_executed_indices() {
        builder.ensure_functions((!builder.is_covered[index]).then_some(index).into_iter());
        builder.expand_pending_nodes();
    }
    builder.nodes
}

impl GraphBuilder<'_> {
    fn mark_jump_targets(&mut self) {
        let direct_targets =
            self.profile.list_executed_indices().filter_map(|index| match self.code[index] {
                Instruction::Jal { offset, .. } | Instruction::Branch { offset, .. }
                    if self.profile.get_edge_counts(index)[1] > 0.0 =>
                {
                    Some(get_target_index(index, offset))
                }
                _ => None,
            });
        let indirect_targets = self.profile.indirect_targets.values().flat_map(BTreeMap::keys);
        let targets =
            direct_targets.chain(indirect_targets.chain(&self.profile.isolated_indices).copied());
        targets
            .filter(|&index| index < self.code.len())
            .for_each(|index| self.is_jump_target[index] = true);
    }

    fn group_switches(&mut self) {
        let Self { code, profile, .. } = *self;
        let jumps = (profile.indirect_targets.iter())
            .filter(|(index, _)| !matches!(code[**index], Instruction::Jalr { rd: RA, .. }))
            .flat_map(|(&index, targets)| targets.iter().map(move |target| (index, target)));
        for (index, (&target, _)) in jumps.clone() {
            let groups = [index, target].map(|index| self.find_switch_group(index));
            self.switch_groups.union(groups[0], groups[1]);
        }
        for (index, (&target, &count)) in jumps {
            let group = self.find_switch_group(index);
            let targets = self.switch_targets.entry(group).or_default();
            *targets.entry(target).or_default() += count as f32;
        }
    }

    fn find_switch_group(&mut self, index: usize) -> usize {
        match self.switch_indices.insert_full(index) {
            (_, true) => self.switch_groups.new_set(),
            (position, false) => self.switch_groups.find_mut(position),
        }
    }

    fn add_node(&mut self, node: Node) -> usize {
        self.size += EDGE_SIZE * node.successors.len();
        self.nodes.push(node);
        self.nodes.len() - 1
    }

    /// Adds a node without instructions.
    fn add_transfer(&mut self, transfer: Transfer, successors: Vec<(usize, f32)>) -> usize {
        self.add_node(Node { transfer, successors, ..Node::default() })
    }

    fn add_exit(
        &mut self,
        source_index: Option<usize>,
        start_index: Option<usize>,
    ) -> (usize, f32) {
        (self.add_node(Node { source_index, start_index, ..Node::default() }), 0.0)
    }

    /// Returns an edge of `weight` to the instruction at `index` in `context`.
    fn create_edge(&mut self, context: usize, index: usize, weight: f32) -> (usize, f32) {
        if self.profile.get_count(index) == 0.0 {
            return self.add_exit(None, Some(index));
        }
        if !self.code_nodes.contains_key(&(context, index)) {
            let (node, _) = self.add_exit(None, Some(index));
            self.code_nodes.insert((context, index), node);
            let priority = self.profile.get_count(index) * self.inliner.contexts[context].share;
            self.pending_nodes.push((priority as u64, context, index));
        }
        (self.code_nodes[&(context, index)], weight)
    }

    fn ensure_function(&mut self, index: usize) -> usize {
        if !self.function_nodes.contains_key(&index) {
            let body = self.create_edge(ROOT_CONTEXT, index, self.profile.get_count(index));
            let node = self.add_transfer(Transfer::Jump, vec![body]);
            self.nodes[node].start_index = Some(index);
            self.nodes[node].boundary = Some(Boundary::Function);
            self.function_nodes.insert(index, node);
            self.size += FUNCTION_SIZE;
        }
        self.function_nodes[&index]
    }

    fn ensure_functions(&mut self, mut indices: impl Iterator<Item = usize>) {
        while let Some(index) = indices.next().filter(|_| self.size < MAX_GRAPH_SIZE) {
            self.ensure_function(index);
        }
    }

    fn expand_pending_nodes(&mut self) {
        while let Some((_, context, index)) = self.pending_nodes.pop()
            && self.size < MAX_GRAPH_SIZE
        {
            self.expand_node(context, index);
        }
    }

    fn expand_node(&mut self, context: usize, start_index: usize) {
        use Instruction::{Branch, Jal, Jalr};
        let mut index = start_index;
        while !matches!(self.code[index], Branch { .. } | Jal { .. } | Jalr { .. })
            && !is_rounding_guard(self.code[index])
            && index + 1 - start_index < MAX_NODE_STEPS
            && self.profile.get_count(index + 1) > 0.0
            && !self.is_jump_target[index + 1]
        {
            index += 1;
        }
        self.is_covered[start_index..=index].fill(true);
        let (transfer, successors) = self.create_transfer(context, index);
        self.size += index + 1 - start_index + EDGE_SIZE * successors.len();
        let node = &mut self.nodes[self.code_nodes[&(context, start_index)]];
        node.is_isolated = self.profile.isolated_indices.contains(&start_index);
        (node.instruction_indices, node.transfer, node.successors) =
            (start_index..index + 1, transfer, successors);
    }

    /// Returns what follows the instruction at `index`.
    fn create_transfer(&mut self, context: usize, index: usize) -> (Transfer, Vec<(usize, f32)>) {
        let inlined_call = self.inliner.contexts[context];
        let weight = self.profile.get_count(index) * inlined_call.share;
        let successor = match self.code[index] {
            Instruction::Branch { offset, .. } => {
                return self.create_branch(context, index, offset);
            }
            instruction if is_rounding_guard(instruction) => {
                let unchanged = self.create_edge(context, index + 1, weight);
                return (Transfer::Branch, vec![unchanged, self.add_exit(None, Some(index))]);
            }
            RETURN if context == ROOT_CONTEXT => return (Transfer::Return, Vec::new()),
            RETURN => self.add_return_guard(inlined_call.parent, inlined_call.return_index, weight),
            Instruction::Jal { rd: RA, offset } => {
                self.add_direct_call(context, index, get_target_index(index, offset), weight)
            }
            Instruction::Jal { offset, .. } => {
                self.create_edge(context, get_target_index(index, offset), weight).0
            }
            Instruction::Jalr { rd: RA, .. } => self.add_indirect_call(context, index, weight),
            Instruction::Jalr { .. } => self.ensure_switch(context, index),
            _ => self.create_edge(context, index + 1, weight).0,
        };
        (Transfer::Jump, vec![(successor, weight)])
    }

    fn create_branch(
        &mut self,
        context: usize,
        index: usize,
        offset: i32,
    ) -> (Transfer, Vec<(usize, f32)>) {
        let share = self.inliner.contexts[context].share;
        let [untaken_count, taken_count] = self.profile.get_edge_counts(index);
        if offset == 4 {
            return (
                Transfer::Jump,
                vec![self.create_edge(context, index + 1, untaken_count * share)],
            );
        }
        if let Some(diamond) =
            find_diamond(self.code, self.checks_nans, self.profile, index, offset)
        {
            diamond.arms.iter().flatten().for_each(|&index| self.is_covered[index] = true);
            let join = self.create_edge(
                context,
                diamond.join_index,
                (untaken_count + taken_count) * share,
            );
            return (Transfer::Diamond(diamond), vec![join]);
        }
        let directions =
            [(get_target_index(index, offset), taken_count), (index + 1, untaken_count)];
        let successors = directions.map(|(target, count)| match count > 0.0 {
            true => self.create_edge(context, target, count * share),
            false => self.add_exit(Some(index), Some(target)),
        });
        (Transfer::Branch, successors.into())
    }

    fn add_return_guard(&mut self, context: usize, return_index: usize, weight: f32) -> usize {
        let expected = self.create_edge(context, return_index, weight);
        let unexpected = self.add_transfer(Transfer::Return, Vec::new());
        self.add_transfer(Transfer::Guard, vec![expected, (unexpected, 0.0)])
    }

    fn add_call(
        &mut self,
        context: usize,
        index: usize,
        callee: Option<usize>,
        weight: f32,
    ) -> usize {
        let continuation = self.add_return_guard(context, index + 1, weight);
        self.nodes[continuation].boundary =
            Some(Boundary::Continuation { return_index: index + 1 });
        let node = self.add_transfer(Transfer::Call { callee }, vec![(continuation, weight)]);
        self.nodes[node].source_index = callee.is_none().then_some(index);
        node
    }

    /// Returns a node whose start is `callee_index`.
    fn add_direct_call(
        &mut self,
        context: usize,
        index: usize,
        callee_index: usize,
        weight: f32,
    ) -> usize {
        if let Some(context) = self.inliner.inline_call(context, callee_index, index + 1, weight) {
            return self.create_edge(context, callee_index, weight).0;
        }
        let callee = self.ensure_function(callee_index);
        let node = self.add_call(context, index, Some(callee), weight);
        self.nodes[node].start_index = Some(callee_index);
        node
    }

    fn add_indirect_call(&mut self, context: usize, index: usize, weight: f32) -> usize {
        let targets = self.profile.list_targets(index);
        self.size += targets.len();
        let share = targets.first().map_or(0.0, |(_, count)| count / self.profile.get_count(index));
        let guarded_share = if share >= MIN_GUARDED_CALL_SHARE { share } else { 0.0 };
        let (guarded_targets, other_targets) = targets.split_at((guarded_share > 0.0).into());
        self.ensure_functions(other_targets.iter().map(|&(target, _)| target));
        let other_weight = weight * (1.0 - guarded_share).max(0.0);
        let other_edge = match other_targets {
            [] => self.add_exit(Some(index), None),
            _ => (self.add_call(context, index, None, other_weight), other_weight),
        };
        let &[(target, _)] = guarded_targets else { return other_edge.0 };
        let call = self.add_direct_call(context, index, target, weight * share);
        self.add_transfer(Transfer::Guard, vec![(call, weight * share), other_edge])
    }

    fn ensure_switch(&mut self, context: usize, index: usize) -> usize {
        let group = self.find_switch_group(index);
        if let Some(&node) = self.switch_nodes.get(&(context, group)) {
            return node;
        }
        let mut targets =
            Vec::from_iter(self.switch_targets.get(&group).cloned().unwrap_or_default());
        self.size += targets.len();
        targets.sort_by(|left, right| right.1.total_cmp(&left.1));
        targets.truncate(MAX_CASE_COUNT);
        targets.sort_by_key(|&(target, _)| target);
        let share = self.inliner.contexts[context].share;
        let mut edges: Vec<_> = targets
            .iter()
            .map(|&(target, count)| self.create_edge(context, target, count * share))
            .collect();
        let exit = self.add_exit(Some(index), None);
        let node = if edges.len() <= MAX_GUARD_COUNT {
            edges.sort_by(|left, right| left.1.total_cmp(&right.1));
            let add_guard = |other: (usize, f32), edge: (usize, f32)| {
                (self.add_transfer(Transfer::Guard, vec![edge, other]), edge.1 + other.1)
            };
            edges.into_iter().fold(exit, add_guard).0
        } else {
            self.size +=
                (targets[targets.len() - 1].0 - targets[0].0) / TABLE_ENTRIES_PER_INSTRUCTION;
            edges.push(exit);
            self.add_transfer(Transfer::Switch, edges)
        };
        self.switch_nodes.insert((context, group), node);
        node
    }
}
