//! Finds the registers whose values do not matter.
//!
//! A state hash covers every register, so a value that is never read still matters. Where translated
//! code exits, a register is dead only if every path overwrites it within [`CONVERGENCE_STEPS`] without
//! reading it. It may then hold anything: after that many further steps, the state is exact.

use std::collections::BTreeSet;

use gerdt_vm::Instruction;
use gerdt_vm::instruction::Register;

use super::budget::WorkBudget;
use super::ir::{PC, REGISTER_COUNT, RegisterMask, Target, Tree, list_bits};
use crate::listing::get_target_index;

const ROUND_COUNT: usize = 8;
/// One round looks at most this many consecutive instructions further ahead.
const ROUND_STEPS: usize = 256;
/// Steps after which no dead value has any effect left.
pub const CONVERGENCE_STEPS: u64 = (ROUND_COUNT * ROUND_STEPS) as u64;

/// Returns the registers that must be exact at an exit before each instruction of `code`.
pub fn compute_exit_masks(code: &[Instruction]) -> Vec<RegisterMask> {
    let flows = Vec::from_iter(
        code.iter().enumerate().map(|(index, &instruction)| Flow::new(index, instruction)),
    );
    let [mut masks, mut previous_masks] = [(); _].map(|()| vec![RegisterMask::MAX; code.len()]);
    for _ in 0..ROUND_COUNT {
        std::mem::swap(&mut masks, &mut previous_masks);
        let get_mask = |index: usize| *previous_masks.get(index).unwrap_or(&RegisterMask::MAX);
        let mut live = RegisterMask::MAX;
        for (index, flow) in flows.iter().enumerate().rev() {
            if index % ROUND_STEPS == 0 {
                live = get_mask(index + 1);
            }
            let target_mask = flow.target_index.map_or(0, |index| get_mask(index as usize));
            let next_mask = if flow.falls_through { live } else { 0 };
            live = (next_mask | target_mask) & !(1 << flow.destination) | flow.read_mask | 1 << PC;
            masks[index] = live;
        }
    }
    masks
}

/// What the liveness of registers depends on in one instruction.
struct Flow {
    read_mask: RegisterMask,
    destination: Register,
    falls_through: bool,
    target_index: Option<u32>,
}

impl Flow {
    fn new(index: usize, instruction: Instruction) -> Self {
        use Instruction::*;
        let (destination, read_mask) = match instruction {
            Lui { rd, .. } | Auipc { rd, .. } | Jal { rd, .. } => (rd, 0),
            Load { rd, rs1, .. } | OpImm { rd, rs1, .. } => (rd, 1 << rs1),
            Op { rd, rs1, rs2, .. }
            | AdjustStack { rd, rs1, rs2, .. }
            | Atomic { rd, rs1, rs2, .. } => (rd, 1 << rs1 | 1 << rs2),
            Store { rs1, rs2, .. } | Branch { rs1, rs2, .. } => (0, 1 << rs1 | 1 << rs2),
            Float(float) => {
                (float.rd, float.sources.iter().fold(0, |mask, source| mask | 1 << source))
            }
            Csr(csr) => (csr.rd, 1 << csr.rs1),
            Fence => (0, 0),
            Jalr { .. } | Mret | Ecall | Ebreak | Illegal => (0, RegisterMask::MAX),
        };
        let target_index = match instruction {
            Jal { offset, .. } | Branch { offset, .. } => {
                Some(get_target_index(index, offset) as u32)
            }
            _ => None,
        };
        Self {
            read_mask,
            destination,
            falls_through: !matches!(instruction, Jal { .. }),
            target_index,
        }
    }
}

/// Returns a mask that has the floating-point registers that `instruction` reads or writes, and no others.
pub fn get_accessed_mask(instruction: Instruction) -> RegisterMask {
    let Flow { read_mask, destination, .. } = Flow::new(0, instruction);
    if read_mask == RegisterMask::MAX { 0 } else { read_mask | 1 << destination }
}

/// Removes the arguments on which no exit, memory access or branch depends.
pub fn remove_dead_arguments(
    trees: &mut [Tree],
    mut budget: WorkBudget,
) -> Result<(), &'static str> {
    let mut predecessors = vec![Vec::new(); trees.len()];
    for (index, tree) in trees.iter().enumerate() {
        tree.list_jumps().for_each(|(target, edge)| predecessors[target].push((index, edge)));
    }
    let (dependencies, mut masks): (Vec<_>, Vec<_>) = trees.iter().map(find_dependencies).unzip();
    let mut pending_indices = BTreeSet::from_iter(0..trees.len());
    while let Some(target) = pending_indices.pop_last() {
        budget.charge_work(1 + predecessors[target].len())?;
        for &(index, edge) in &predecessors[target] {
            let arguments =
                list_bits(masks[target]).filter_map(|register| edge.arguments[register]);
            let mask =
                arguments.fold(masks[index], |mask, value| mask | dependencies[index][value]);
            if std::mem::replace(&mut masks[index], mask) != mask {
                pending_indices.insert(index);
            }
        }
    }
    for edge in
        trees.iter_mut().flat_map(|tree| &mut tree.blocks).flat_map(|block| &mut block.edges)
    {
        if let Target::Tree(target) = edge.target {
            edge.retain_arguments(masks[target]);
        }
    }
    Ok(())
}

/// Returns the parameters on which each value depends, and those that `tree` needs whatever other trees need.
fn find_dependencies(tree: &Tree) -> (Vec<RegisterMask>, RegisterMask) {
    let mut masks: Vec<RegisterMask> = (0..REGISTER_COUNT).map(|register| 1 << register).collect();
    masks.resize(tree.expressions.len(), 0);
    let mut required_mask = 0;
    for block in &tree.blocks {
        for &value in &block.values {
            let expression = tree.expressions[value];
            masks[value] =
                expression.list_operands().fold(0, |mask, operand| mask | masks[operand]);
            required_mask |= if expression.has_effect() { masks[value] } else { 0 };
        }
        let edges = block.edges.iter().filter(|edge| !matches!(edge.target, Target::Tree(_)));
        let arguments = edges.flat_map(|edge| edge.list_arguments().map(|(_, value)| value));
        for value in block.terminator.list_operands().chain(arguments) {
            required_mask |= masks[value];
        }
    }
    (masks, required_mask)
}
