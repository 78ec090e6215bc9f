//! Confirms, by another algorithm than the translator's, which registers may be wrong at an exit.

use gerdt_vm::Instruction;

use crate::translator::ir::{PC, RegisterMask};
use crate::translator::liveness::CONVERGENCE_STEPS;

/// Bounds the steps that one round of the analysis covers.
const MAX_BLOCK_STEPS: usize = 64;

/// What consecutive instructions do to the registers and the pc.
struct Summary {
    /// The registers that they read before they write them.
    read_mask: RegisterMask,
    written_mask: RegisterMask,
    /// The two possible next instruction indices. The code's length stands for any unknown or invalid pc.
    successors: [u32; 2],
}

#[inline(always)]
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

impl Summary {
    /// Returns the dead registers before these instructions, given those after them.
    fn apply_to_mask(&self, dead_mask: RegisterMask) -> RegisterMask {
        (dead_mask | self.written_mask) & !self.read_mask
    }
}

/// Returns the ascending starts of the basic blocks, followed by the code's length.
fn list_block_starts(code: &[Instruction]) -> Vec<u32> {
    let mut is_start = vec![false; code.len() + 1];
    for index in 0..code.len() {
        is_start[index] |= index % MAX_BLOCK_STEPS == 0;
        let successors = summarize_instruction(code, index).successors.map(|index| index as usize);
        if successors != [index + 1; 2] {
            [index + 1, successors[0], successors[1]]
                .into_iter()
                .for_each(|index| is_start[index] = true);
        }
    }
    is_start[code.len()] = true;
    (0..).zip(is_start).filter_map(|(index, is_start)| is_start.then_some(index)).collect()
}

/// Returns, before each instruction, the registers that every path overwrites unread within [`CONVERGENCE_STEPS`].
pub fn find_dead_registers(code: &[Instruction]) -> Vec<RegisterMask> {
    let starts = list_block_starts(code);
    let list_instructions =
        |block: usize| (starts[block] as usize..starts[block + 1] as usize).rev();
    let mut block_indices = vec![0; code.len() + 1];
    (0u32..).zip(&starts).for_each(|(block, &start)| block_indices[start as usize] = block);
    // The successors of these are block indices.
    let blocks = Vec::from_iter((0..starts.len() - 1).map(|block| {
        let summaries = list_instructions(block).map(|index| summarize_instruction(code, index));
        let summary = summaries.reduce(|later, earlier| Summary {
            read_mask: earlier.read_mask | later.read_mask & !earlier.written_mask,
            written_mask: earlier.written_mask | later.written_mask,
            ..later
        });
        let summary = summary.expect("a block has an instruction");
        Summary {
            successors: summary.successors.map(|index| block_indices[index as usize]),
            ..summary
        }
    }));
    let mut block_masks = vec![0; starts.len()];
    let compute_end_mask = |masks: &[RegisterMask], block: &Summary| {
        masks[block.successors[0] as usize] & masks[block.successors[1] as usize]
    };
    // Each round looks one block further ahead, and so does the last pass.
    for _ in 1..CONVERGENCE_STEPS as usize / MAX_BLOCK_STEPS {
        let masks =
            blocks.iter().map(|block| block.apply_to_mask(compute_end_mask(&block_masks, block)));
        block_masks = masks.chain([0]).collect();
    }
    let mut masks = vec![0; code.len()];
    for (block, summary) in blocks.iter().enumerate() {
        let mut mask = compute_end_mask(&block_masks, summary);
        for index in list_instructions(block) {
            mask = summarize_instruction(code, index).apply_to_mask(mask);
            masks[index] = mask;
        }
    }
    masks
}
