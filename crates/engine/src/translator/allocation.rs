//! Decides which 13 of the 31 guest registers live in host registers. The others live in the frame.
//!
//! The program has a default map, which holds at every indirect jump. Each loop may choose its own,
//! and edges between blocks with different maps exchange the registers that differ.

use std::cmp::Reverse;

use gerdt_vm::instruction::Register;

use super::ir::{Block, list_registers};
use super::loops::{Loop, find_loops};

pub const MAPPED_REGISTER_COUNT: usize = 13;
/// The guest register in each allocatable host register.
pub type RegisterMap = [Register; MAPPED_REGISTER_COUNT];

// The cost of a register that is not mapped. An arithmetic instruction can read it as a memory operand.
const OPERAND_COST: u64 = 1;
const MOVE_COST: u64 = 2;
/// The assumed number of iterations of a loop.
const ITERATION_COUNT: u64 = 8;

type Scores = [u64; 32];

pub struct Allocation {
    pub default_map: RegisterMap,
    pub block_maps: Vec<RegisterMap>,
}

pub fn allocate_registers(blocks: &[Block]) -> Allocation {
    let loops = find_loops(blocks);
    let mut weights = vec![1; blocks.len()];
    for &index in loops.iter().flat_map(|members| &members.block_indices) {
        weights[index] *= ITERATION_COUNT;
    }
    for (weight, block) in weights.iter_mut().zip(blocks) {
        *weight += get_sampled_weight(block);
    }
    let choose_maps = |scores: &Scores| {
        let default_map = select_registers(scores);
        let mut allocation =
            Allocation { default_map, block_maps: vec![default_map; blocks.len()] };
        for members in &loops {
            let map = choose_loop_map(members, blocks, &weights, &allocation);
            members.block_indices.iter().for_each(|&index| allocation.block_maps[index] = map);
        }
        allocation
    };
    let mut scores = [0; 32];
    blocks.iter().for_each(|block| add_block_scores(&mut scores, block, 1));
    // A first pass shows which hot blocks have no map of their own. The default map serves those.
    let draft = choose_maps(&scores);
    for (block, _) in
        blocks.iter().zip(draft.block_maps).filter(|(_, map)| *map == draft.default_map)
    {
        add_block_scores(&mut scores, block, get_sampled_weight(block));
    }
    choose_maps(&scores)
}

/// One sample outweighs any static estimate.
fn get_sampled_weight(block: &Block) -> u64 {
    u64::from(block.execution_count) << 20
}

fn add_scores(scores: &mut Scores, registers: impl IntoIterator<Item = Register>, score: u64) {
    registers.into_iter().for_each(|register| scores[register as usize] += score);
}

fn add_block_scores(scores: &mut Scores, block: &Block, weight: u64) {
    for statement in &block.statements {
        let source_cost =
            if statement.expression.accesses_memory() { MOVE_COST } else { OPERAND_COST };
        add_scores(
            scores,
            list_registers(statement.expression.get_source_mask()),
            weight * source_cost,
        );
        add_scores(scores, [statement.destination], weight * MOVE_COST);
    }
    add_scores(scores, list_registers(block.terminator.get_source_mask()), weight * OPERAND_COST);
}

fn select_registers(scores: &Scores) -> RegisterMap {
    let mut registers: [Register; 31] = std::array::from_fn(|index| index as Register + 1);
    registers.sort_by_key(|&register| Reverse(scores[register as usize]));
    std::array::from_fn(|index| registers[index])
}

fn choose_loop_map(
    members: &Loop,
    blocks: &[Block],
    weights: &[u64],
    allocation: &Allocation,
) -> RegisterMap {
    let outer_map = allocation.block_maps[members.block_indices[0]];
    let entry_weight: u64 = members
        .entry_edges
        .iter()
        .map(|&(source, target)| weights[source].min(weights[target]))
        .sum();
    // A register that stays mapped saves a store and a load at each entry, and at each call.
    let mut scores = [0; 32];
    add_scores(&mut scores, outer_map, 2 * MOVE_COST * entry_weight + 1);
    for &index in &members.block_indices {
        add_block_scores(&mut scores, &blocks[index], weights[index]);
        if blocks[index].terminator.get_link() != 0 {
            add_scores(&mut scores, allocation.default_map, 4 * MOVE_COST * weights[index]);
        }
    }
    let selected = select_registers(&scores);
    let mut added = selected.into_iter().filter(|register| !outer_map.contains(register));
    outer_map.map(|register| match selected.contains(&register) {
        true => register,
        false => added.next().expect("as many registers are added as removed"),
    })
}
