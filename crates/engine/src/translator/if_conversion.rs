//! Finds the branches to replace by conditional moves.
//!
//! RV64GC has no conditional move, so its compilers express a minimum or an absolute value as a
//! branch around a few instructions. Such branches are often unpredictable.

use gerdt_vm::Instruction;
use gerdt_vm::float::FloatOperation::{CopyNegatedSign, CopySign, FromBits, ToBits, XorSign};
use gerdt_vm::instruction::FloatInstruction;

use super::profile::Profile;
use crate::listing::get_target_index;

pub const MAX_ARM_STEPS: usize = 6;
/// A branch stays unless its rarer direction has this share, per instruction of both arms and one more.
const MIN_SHARE_PER_STEP: f32 = 0.05;

/// Two paths from a branch that only compute values and then meet.
#[derive(Clone)]
pub struct Diamond {
    /// The instruction indices of the taken path and of the other.
    pub arms: [Vec<usize>; 2],
    pub join_index: usize,
}

/// Returns the diamond of the branch by `offset` at `index`, if conditional moves are probably faster.
pub fn find_diamond(
    code: &[Instruction],
    checks_nans: bool,
    profile: &Profile,
    index: usize,
    offset: i32,
) -> Option<Diamond> {
    let [untaken_count, taken_count] = profile.get_edge_counts(index);
    let minority_share = untaken_count.min(taken_count) / (untaken_count + taken_count);
    if minority_share < MIN_SHARE_PER_STEP || profile.isolated_indices.contains(&index) {
        return None;
    }
    let mut arms = [get_target_index(index, offset), index + 1]
        .map(|start| trace_arm(code, checks_nans, profile, start));
    let join_index = *arms[0].iter().find(|index| arms[1].contains(index))?;
    for arm in &mut arms {
        arm.truncate(arm.iter().position(|&index| index == join_index)?);
    }
    let computations =
        arms.iter().flatten().filter(|&&index| !matches!(code[index], Instruction::Jal { .. }));
    (minority_share >= MIN_SHARE_PER_STEP * (computations.count() + 1) as f32)
        .then_some(Diamond { arms, join_index })
}

/// Returns the path from `start_index`. All its instructions but the last are cheap and have no effect.
fn trace_arm(
    code: &[Instruction],
    checks_nans: bool,
    profile: &Profile,
    start_index: usize,
) -> Vec<usize> {
    let get_successor =
        |&index: &usize| match code.get(index).filter(|_| profile.get_count(index) > 0.0)? {
            Instruction::Op { operation, .. } if operation.is_division() => None,
            Instruction::Float(instruction) if checks_nans && instruction.copies_sign() => None,
            Instruction::Op { .. } | Instruction::OpImm { .. } | Instruction::Lui { .. } => {
                Some(index + 1)
            }
            Instruction::Float(FloatInstruction {
                operation: CopySign | CopyNegatedSign | XorSign | FromBits | ToBits,
                ..
            }) => Some(index + 1),
            Instruction::Jal { rd: 0, offset } => Some(get_target_index(index, *offset)),
            _ => None,
        };
    std::iter::successors(Some(start_index), get_successor).take(MAX_ARM_STEPS + 1).collect()
}
