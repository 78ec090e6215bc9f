//! Emits the edges between trees: moves, step counting, calls and returns.
//!
//! A guest call is a host `call` and a guest return is a host `ret`, so the processor predicts it.
//! The code after each `call` checks the guest's return address, and returns again if it is another.

use super::conventions::{Argument, Convention};
use super::frame::{BUDGET, CALL_SOURCE, EXIT_SOURCE, STACK_LIMIT, Trampoline, emit_trampoline};
use super::graph::Boundary;
use super::ir::Target;
use super::layout::{CallTable, Ending, Layout};
use super::plan::TranslationPlan;
use super::x86::Source::Immediate;
use super::x86::{Arithmetic, Assembler, ConditionCode, Label, Location, RAX, RSP};

/// An edge whose target's convention may not be chosen yet.
pub struct PendingEdge {
    pub label: Label,
    /// The tree that it leaves.
    pub tree_index: usize,
    pub target: Target,
    pub weight: f32,
    pub step_count: i32,
    pub source_index: Option<usize>,
    pub arguments: Vec<Argument>,
}

struct EdgeEmitter<'a> {
    plan: &'a TranslationPlan<'a>,
    conventions: &'a [Option<Convention>],
    layout: &'a mut Layout,
    trampoline: Trampoline,
    function_table: CallTable,
}

/// Returns the label of the exit for an exhausted budget, which expects the convention of the tree at `tree_index`.
pub fn get_exit_label(plan: &TranslationPlan, tree_index: usize) -> Label {
    Label(plan.trees.len() + tree_index)
}

/// Emits `edges` and the trampoline.
pub fn emit_edges(
    plan: &TranslationPlan,
    conventions: &[Option<Convention>],
    edges: &[PendingEdge],
    layout: &mut Layout,
) -> Trampoline {
    let mut tree_indices: Vec<_> = plan.list_reachable_trees().collect();
    tree_indices
        .sort_by(|&left, &right| plan.roots[left].weight.total_cmp(&plan.roots[right].weight));
    let (mut functions, mut continuations) = (Vec::new(), Vec::new());
    for index in tree_indices {
        match plan.get_node(index).boundary {
            Some(Boundary::Function) => functions.extend(
                plan.get_start_index(index)
                    .map(|start| (plan.code.listing.get_pc(start), Label(index))),
            ),
            Some(Boundary::Continuation { return_index }) => {
                continuations.push((plan.code.listing.get_pc(return_index), Label(index)))
            }
            None => {}
        }
    }
    let trampoline = emit_trampoline(layout, continuations, plan.uses_upper_registers);
    let function_table = layout.add_call_table(functions, RAX, trampoline.unknown_callee_exit);
    let mut emitter = EdgeEmitter { plan, conventions, layout, trampoline, function_table };
    edges.iter().for_each(|edge| emitter.emit_edge(edge));
    trampoline
}

impl EdgeEmitter<'_> {
    fn emit_edge(&mut self, edge: &PendingEdge) {
        let (convention, remaining_steps) = match edge.target {
            Target::Tree(index) => (
                self.conventions[index].expect("a jump's target is reachable"),
                self.plan.pending_steps[index],
            ),
            Target::Call { .. } | Target::Return => {
                (*Convention::get_standard(self.plan.uses_upper_registers), 0)
            }
            Target::Exit => (Convention::SLOTS, 0),
        };
        let mut code = Assembler::default();
        convention.emit_moves(&mut code, &edge.arguments);
        let charge = self.plan.pending_steps[edge.tree_index] + edge.step_count - remaining_steps;
        if charge != 0
            || !matches!(edge.target, Target::Tree(index) if !self.plan.roots[index].checks_budget)
        {
            code.emit_arithmetic(Arithmetic::Sub, 8, BUDGET, Immediate(charge));
        }
        let ending = match edge.target {
            Target::Tree(index) if self.plan.roots[index].checks_budget => {
                Ending::CheckedJump { target: Label(index), exit: get_exit_label(self.plan, index) }
            }
            Target::Tree(index) => Ending::Jump(Label(index)),
            Target::Exit => {
                emit_source(&mut code, EXIT_SOURCE, edge);
                Ending::Jump(self.trampoline.exit)
            }
            Target::Return => {
                code.emit_branch(ConditionCode::LESS, self.trampoline.return_exit, false);
                code.emit_return();
                Ending::Indirect
            }
            Target::Call { callee, continuation } => {
                self.emit_call(&mut code, edge, callee);
                Ending::Jump(Label(continuation))
            }
        };
        self.layout.define_fragment(edge.label, edge.weight, code, ending);
    }

    /// Expects the flags of the subtraction from the budget.
    fn emit_call(&mut self, code: &mut Assembler, edge: &PendingEdge, callee: Option<usize>) {
        // All calls share one table, so its default cannot know the source.
        emit_source(code, CALL_SOURCE, edge);
        let (exit, mut exit_code) = (self.layout.create_label(), Assembler::default());
        if let Some(callee) = callee {
            exit_code.emit_constant(
                RAX,
                self.plan
                    .code
                    .listing
                    .get_pc(self.plan.get_node(callee).start_index.expect("a function has a pc")),
            );
        }

        self.layout.define_fragment(exit, 0.0, exit_code, Ending::Jump(self.trampoline.call_exit));
        code.emit_branch(ConditionCode::LESS, exit, false);
        code.emit_arithmetic(Arithmetic::Cmp, 8, RSP, STACK_LIMIT);
        code.emit_branch(ConditionCode::BELOW, exit, false);
        match callee {
            Some(callee) => code.emit_call(Label(callee)),
            None => self.function_table.emit_call(code),
        }
    }
}

fn emit_source(code: &mut Assembler, field: Location, edge: &PendingEdge) {
    if let Some(index) = edge.source_index {
        code.emit_move(8, field, Immediate(index as i32));
    }
}
