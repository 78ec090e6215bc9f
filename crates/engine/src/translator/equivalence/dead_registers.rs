//! Confirms, by another algorithm than the translator's, which registers may be wrong at an exit.

use gerdt_vm::Instruction;

use crate::translator::ir::{PC, RegisterMask};
use crate::translator::liveness::CONVERGENCE_STEPS;

/// What one instruction does to the registers and the pc.
struct Summary {
    read_mask: RegisterMask,
    written_mask: RegisterMask,
    /// The two possible next instruction indices. The code's length stands for any unknown or invalid pc.
    successors: [u32; 2],
}

fn summarize_instruction(code: &[Instruction], index: usize) -> Summary {
    use Instruction::*;
    let (sources, destination, offsets) = match code[index] {
        Lui { rd, .. } | Auipc { rd, .. } => ([0, 0, 0], rd, [4, 4]),
        Load { rd, rs1, .. } | OpImm { rd, rs1, .. } => ([rs1, 0, 0], rd, [4, 4]),
        Float(instruction) => (instruction.sources, instruction.rd, [4, 4]),
        Csr(instruction) => ([instruction.rs1, 0, 0], instruction.rd, [4, 4]),
        Op { rd, rs1, rs2, .. }
        | AdjustStack { rd, rs1, rs2, .. }
        | Atomic { rd, rs1, rs2, .. } => ([rs1, rs2, 0], rd, [4, 4]),
        Store { rs1, rs2, .. } => ([rs1, rs2, 0], 0, [4, 4]),
        Branch { rs1, rs2, offset, .. } => ([rs1, rs2, 0], 0, [4, offset]),
        Jal { rd, offset } => ([0, 0, 0], rd, [offset; 2]),
        Fence => ([0, 0, 0], 0, [4, 4]),
        // A misaligned offset makes every register live.
        Jalr { .. } | Mret | Ecall | Ebreak | Illegal => ([0, 0, 0], 0, [1, 1]),
    };
    let successors = offsets.map(|offset| {
        let target = index.checked_add_signed(offset as isize / 4).filter(|_| offset % 4 == 0);
        target.unwrap_or(usize::MAX).min(code.len()) as u32
    });
    Summary {
        read_mask: 1 << PC | 1 << sources[0] | 1 << sources[1] | 1 << sources[2],
        written_mask: 1 << destination,
        successors,
    }
}

/// Returns, before each instruction, the registers that every path overwrites unread within [`CONVERGENCE_STEPS`].
pub fn find_dead_registers(code: &[Instruction]) -> Vec<RegisterMask> {
    let summaries: Vec<_> =
        (0..code.len()).map(|index| summarize_instruction(code, index)).collect();
    // Linked lists of the jumps to each instruction.
    let (mut first_jumps, mut next_jumps) = (vec![None; code.len() + 1], vec![None; code.len()]);
    for (index, summary) in
        (0u32..).zip(&summaries).filter(|(index, summary)| summary.successors[1] != index + 1)
    {
        next_jumps[index as usize] = first_jumps[summary.successors[1] as usize].replace(index);
    }
    let (mut masks, mut pending_indices) =
        (vec![0; code.len() + 1], Vec::from_iter(0..code.len() as u32));
    // Each round looks one step further ahead.
    for _ in 0..CONVERGENCE_STEPS {
        let compute_mask = |index: u32| {
            let Summary { read_mask, written_mask, successors: [left, right] } =
                summaries[index as usize];
            (index, (masks[left as usize] & masks[right as usize] | written_mask) & !read_mask)
        };
        for (index, mask) in Vec::from_iter(pending_indices.drain(..).map(compute_mask)) {
            if std::mem::replace(&mut masks[index as usize], mask) != mask {
                let jumps = std::iter::successors(first_jumps[index as usize], |&jump| {
                    next_jumps[jump as usize]
                });
                pending_indices.extend(index.checked_sub(1));
                pending_indices.extend(jumps);
            }
        }
    }
    masks
}
