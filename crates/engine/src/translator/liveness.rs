//! Finds the registers whose values do not matter.
//!
//! A state hash covers every register, so a value that is never read still matters. Where translated
//! code exits, a register is dead only if every path overwrites it within [`CONVERGENCE_STEPS`] without
//! reading it. It may then hold anything: after that many further steps, the state is exact.

use std::collections::BTreeSet;

use gerdt_vm::Instruction;

use super::ir::{PC, REGISTER_COUNT, RegisterMask, Target, Tree, list_bits};
use crate::listing::get_target_index;

const ROUND_COUNT: usize = 16;
/// One round looks at most this many consecutive instructions further ahead.
const ROUND_STEPS: usize = 128;
/// Steps after which no dead value has any effect left.
pub const CONVERGENCE_STEPS: u64 = (ROUND_COUNT * ROUND_STEPS) as u64;

/// Returns the registers that must be exact at an exit before each instruction of `code`.
pub fn compute_exit_masks(code: &[Instruction]) -> Vec<RegisterMask> {
    let mut masks = vec![RegisterMask::MAX; code.len()];
    for _ in 0..ROUND_COUNT {
        let previous_masks = masks.clone();
        let mut live = RegisterMask::MAX;
        for (index, &instruction) in code.iter().enumerate().rev() {
            let get_mask = |offset: i32| {
                let mask = previous_masks.get(get_target_index(index, offset));
                *mask.filter(|_| offset % 4 == 0).unwrap_or(&RegisterMask::MAX)
            };
            if index % ROUND_STEPS == 0 {
                live = get_mask(4);
            }
            live = undo_instruction(instruction, live, get_mask) | 1 << PC;
            masks[index] = live;
        }
    }
    masks
}

/// Returns the live registers before `instruction`, given those before the next one and at each offset.
fn undo_instruction(
    instruction: Instruction,
    live: RegisterMask,
    get_mask: impl Fn(i32) -> RegisterMask,
) -> RegisterMask {
    use Instruction::*;
    match instruction {
        Lui { rd, .. } | Auipc { rd, .. } => live & !(1 << rd),
        Load { rd, rs1, .. } | OpImm { rd, rs1, .. } => live & !(1 << rd) | 1 << rs1,
        Float(instruction) => instruction
            .sources
            .iter()
            .fold(live & !(1 << instruction.rd), |mask, source| mask | 1 << source),
        Csr(instruction) => live & !(1 << instruction.rd) | 1 << instruction.rs1,
        Op { rd, rs1, rs2, .. } | Atomic { rd, rs1, rs2, .. } => {
            live & !(1 << rd) | 1 << rs1 | 1 << rs2
        }
        Store { rs1, rs2, .. } => live | 1 << rs1 | 1 << rs2,
        Branch { rs1, rs2, offset, .. } => live | get_mask(offset) | 1 << rs1 | 1 << rs2,
        Jal { rd, offset } => get_mask(offset) & !(1 << rd),
        Fence => live,
        Jalr { .. } | Mret | Ecall | Ebreak | Illegal => RegisterMask::MAX,
    }
}

/// Returns a mask that has the floating-point registers that `instruction` reads or writes, and no others.
pub fn get_accessed_mask(instruction: Instruction) -> RegisterMask {
    match instruction {
        Instruction::Load { rd: register, .. } | Instruction::Store { rs2: register, .. } => {
            1 << register
        }
        Instruction::Float(float) => undo_instruction(instruction, 0, |_| 0) | 1 << float.rd,
        _ => 0,
    }
}

/// Removes the arguments on which no exit, memory access or branch depends.
pub fn remove_dead_arguments(trees: &mut [Tree]) {
    let mut predecessors = vec![Vec::new(); trees.len()];
    for (index, tree) in trees.iter().enumerate() {
        tree.list_jumps().for_each(|(target, edge)| predecessors[target].push((index, edge)));
    }
    let (dependencies, mut masks): (Vec<_>, Vec<_>) = trees.iter().map(find_dependencies).unzip();
    let mut pending_indices = BTreeSet::from_iter(0..trees.len());
    while let Some(target) = pending_indices.pop_last() {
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
