//! Recognizes clang's stack allocations, which compute the new `sp` in another register.

use super::register::{SP, ZERO};
use super::{FloatInstruction, Instruction, Operation, Register};
use crate::vm::MachineVersion;
use crate::vm::layout::LEAF_BYTES;

/// With the allocation itself, these instructions span at most two leaves before a jump and two after it.
const MAX_LOOKAHEAD_COUNT: u64 = LEAF_BYTES / 4 - 1;

impl MachineVersion {
    /// Whether `operation` on two registers allocates a frame, because the code at `next_pc` moves its result `rd` to `sp`.
    ///
    /// `fetch_encoding` returns the encoding and the length of the instruction at an address, if that is executable.
    #[inline(always)]
    pub fn is_stack_allocation(
        self,
        operation: Operation,
        rd: Register,
        next_pc: u64,
        fetch_encoding: impl FnMut(u64) -> Option<(u32, u64)>,
    ) -> bool {
        self >= Self::V3
            && matches!(operation, Operation::Add | Operation::Sub)
            && !matches!(rd, ZERO | SP)
            && self.reaches_stack_pointer(rd, next_pc, fetch_encoding)
    }

    /// Follows `register` from `pc` through copies, alignment masks and one `j`.
    fn reaches_stack_pointer(
        self,
        register: Register,
        mut pc: u64,
        mut fetch_encoding: impl FnMut(u64) -> Option<(u32, u64)>,
    ) -> bool {
        use Instruction::{Auipc, Float, Jal, Load, Lui, Op, OpImm, Store};
        use Operation::{Add, And};
        let (mut copy_mask, mut has_jumped) = (1u64 << register, false);
        for _ in 0..MAX_LOOKAHEAD_COUNT {
            let Some((bits, length)) = fetch_encoding(pc) else { return false };
            let (rd, source_mask) = match self.decode_instruction(bits) {
                Jal { rd: ZERO, offset } if !has_jumped => {
                    (pc, has_jumped) = (pc.wrapping_add_signed(offset.into()), true);
                    continue;
                }
                OpImm { operation: Add, rd, rs1, immediate: 0 }
                | OpImm { operation: And, rd, rs1, .. }
                | Op { operation: Add, rd, rs1: ZERO, rs2: rs1 } => (rd, 1 << rs1),
                Op { operation: And, rd, rs1, rs2 } => (rd, 1 << rs1 | 1 << rs2),
                Lui { rd, .. }
                | Auipc { rd, .. }
                | Load { rd, .. }
                | OpImm { rd, .. }
                | Op { rd, .. }
                | Float(FloatInstruction { rd, .. }) => (rd, 0),
                Store { .. } => (ZERO, 0),
                _ => return false,
            };
            let is_copy = rd != ZERO && source_mask & copy_mask != 0;
            copy_mask = copy_mask & !(1 << rd) | u64::from(is_copy) << rd;
            if rd == SP || copy_mask == 0 {
                return is_copy;
            }
            pc += length;
        }
        false
    }
}
