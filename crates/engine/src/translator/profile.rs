//! Samples of where a program runs. They guide the next translation and never affect a result.

use std::collections::BTreeMap;

use gerdt_vm::instruction::Operation;
use gerdt_vm::{Cpu, Instruction, decode_instruction};

use crate::interpreter::get_instruction_index;

/// Consecutive steps in one sample.
pub const SAMPLE_STEPS: usize = 64;
/// Fewer executions do not show that a divisor is constant.
const MIN_DIVISION_COUNT: u32 = 8;

/// One sampled step.
pub struct Observation {
    instruction_index: usize,
    instruction: Instruction,
    operands: [u64; 2],
}

impl Observation {
    /// Describes the next step of `cpu`, unless its pc is outside `code`.
    pub fn new(code: &[u32], cpu: &Cpu) -> Option<Self> {
        let instruction_index = get_instruction_index(cpu.pc)?;
        let instruction = decode_instruction(*code.get(instruction_index)?);
        let operands = match instruction {
            Instruction::Op { rs1, rs2, .. } => {
                [rs1, rs2].map(|source| cpu.registers[source as usize])
            }
            _ => [0; 2],
        };
        Some(Self { instruction_index, instruction, operands })
    }

    /// Returns a division's dividend and divisor, read as signed.
    fn get_division_operands(&self) -> Option<[i64; 2]> {
        use Operation::*;
        let Instruction::Op { operation, .. } = self.instruction else { return None };
        match operation {
            Div | Divu | Rem | Remu => Some(self.operands.map(|value| value as i64)),
            Divw | Divuw | Remw | Remuw => Some(self.operands.map(|value| (value as i32).into())),
            _ => None,
        }
    }
}

/// Both vectors are indexed by instruction, and have one more element for the end of the code.
#[derive(Clone)]
pub struct Profile {
    pub execution_counts: Vec<u32>,
    pub is_indirect_target: Vec<bool>,
    /// By instruction. `None` if the divisor has varied or an operand was out of range.
    divisors: BTreeMap<usize, Option<i32>>,
}

impl Profile {
    pub fn new(code: &[u32]) -> Self {
        Self {
            execution_counts: vec![0; code.len() + 1],
            is_indirect_target: vec![false; code.len() + 1],
            divisors: BTreeMap::new(),
        }
    }

    /// Records consecutive steps.
    pub fn record_sample(&mut self, observations: impl Iterator<Item = Observation>) {
        let mut follows_indirect_jump = false;
        for observation in observations {
            let index = observation.instruction_index;
            self.execution_counts[index] += 1;
            self.is_indirect_target[index] |= follows_indirect_jump;
            follows_indirect_jump = matches!(observation.instruction, Instruction::Jalr { .. });
            if let Some([dividend, divisor]) = observation.get_division_operands() {
                let divisor =
                    i32::try_from(divisor).ok().filter(|&divisor| divisor >= 2 && dividend >= 0);
                self.divisors
                    .entry(index)
                    .or_insert(divisor)
                    .take_if(|known| Some(*known) != divisor);
            }
        }
    }

    /// Returns the divisor, at least 2, by which the instruction at `index` has always divided.
    pub fn predict_divisor(&self, index: usize) -> Option<i32> {
        self.divisors.get(&index)?.filter(|_| self.execution_counts[index] >= MIN_DIVISION_COUNT)
    }
}
