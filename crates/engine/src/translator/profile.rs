//! Samples of where a program runs. They guide the next translation and never affect a result.

use gerdt_vm::{Instruction, decode_instruction};

use crate::interpreter::get_instruction_index;

/// Consecutive steps in one sample.
pub const SAMPLE_STEPS: usize = 64;

/// Both vectors are indexed by instruction, and have one more element for the end of the code.
#[derive(Clone)]
pub struct Profile {
    pub execution_counts: Vec<u32>,
    pub is_indirect_target: Vec<bool>,
}

impl Profile {
    pub fn new(code: &[u32]) -> Self {
        Self {
            execution_counts: vec![0; code.len() + 1],
            is_indirect_target: vec![false; code.len() + 1],
        }
    }

    /// Records the `pcs` of consecutive steps in `code`.
    pub fn record_sample(&mut self, code: &[u32], pcs: [u64; SAMPLE_STEPS]) {
        let mut follows_indirect_jump = false;
        for index in
            pcs.into_iter().filter_map(get_instruction_index).filter(|&index| index < code.len())
        {
            self.execution_counts[index] += 1;
            self.is_indirect_target[index] |= follows_indirect_jump;
            follows_indirect_jump =
                matches!(decode_instruction(code[index]), Instruction::Jalr { .. });
        }
    }
}
