//! Where the guest's registers are on entry to a tree, and the moves that put them there.

use gerdt_vm::instruction::register::{A0, A1, A2, A3, A4, A5, F0, RA, S0, S1, S2, SP};

use super::frame::{
    ALLOCATABLE_REGISTERS, SCRATCH, VECTOR_REGISTERS, list_host_registers, locate_slot,
};
use super::ir::{PC, REGISTER_COUNT, RegisterMask, Terminator, Tree, is_float_register};
use super::usage::{ParameterUsages, Usage};
use super::x86::{Assembler, HOST_REGISTER_COUNT, HostRegister, Location, RAX, Source, Unary};

/// A register's slot is kept valid unless more than this share of the entries would have to store it.
const MAX_STORING_SHARE: f32 = 0.15;
/// A guest register gets a host register only if that saves this many moves per entry.
const MIN_BENEFIT: f32 = 0.1;
/// With the upper registers few values need a slot. So a value gains this much for each store that it avoids,
/// which outweighs the edges that still have it in its slot from the previous pass.
const UPPER_STORE_BENEFIT: f32 = 3.0;
/// It gains this much for each edge that has it in a register.
const UPPER_HOLD_BENEFIT: f32 = 0.3;

/// Every guest register has a slot in the frame. It is there unless it has a host register.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Convention {
    pub registers: [Option<HostRegister>; REGISTER_COUNT],
    /// The guest registers that are in their slot as well as in a host register.
    pub stored_mask: RegisterMask,
}

/// Where the value for a guest register is at the start of an edge.
#[derive(Clone, Copy)]
pub struct Argument {
    pub register: u8,
    pub source: Source,
    /// Whether the guest register's slot holds the value.
    pub is_stored: bool,
}

impl Convention {
    /// Holds at exits.
    pub const SLOTS: Self = Self { registers: [None; _], stored_mask: 0 };

    const STANDARD: Self = {
        let guest_registers = [A5, A4, A0, A1, A2, A3, SP, S0, RA, S2, S1];
        let (mut convention, mut index) = (Self::SLOTS, 0);
        convention.registers[PC] = Some(RAX);
        convention.registers[(F0 + A0) as usize] = Some(VECTOR_REGISTERS[0]);
        convention.registers[(F0 + A1) as usize] = Some(VECTOR_REGISTERS[1]);
        while index < guest_registers.len() {
            convention.registers[guest_registers[index] as usize] =
                Some(ALLOCATABLE_REGISTERS[index + 2]);
            index += 1;
        }
        convention
    };

    const UPPER_STANDARD: Self = {
        // `fa2` to `fa7`, `ft0` to `ft7`, and `fs0` to `fs11`. The callee's scratch registers are lower ones.
        let (mut convention, mut index) = (Self::STANDARD, 0);
        while index < 26 {
            let guest_index = match index {
                0..6 => index + 12,
                6..16 => index - 6,
                _ => index + 2,
            };
            let host = VECTOR_REGISTERS[index + if index < 10 { 2 } else { 6 }];
            convention.registers[F0 as usize + guest_index] = Some(host);
            index += 1;
        }
        convention
    };

    /// Returns what holds at calls and returns. It leaves `rdx` unused, and `rax` too except in an indirect call.
    pub const fn get_standard(uses_upper_registers: bool) -> &'static Self {
        if uses_upper_registers { &Self::UPPER_STANDARD } else { &Self::STANDARD }
    }

    /// Returns the convention that needs the fewest moves on the weighted `edges` into `tree`.
    /// Missing backward edges count as storing nothing.
    pub fn from_edges<'a>(
        edges: impl Iterator<Item = (f32, &'a [Argument])>,
        tree: &Tree,
        usages: &ParameterUsages,
    ) -> Self {
        let mut votes = [[0.0f32; HOST_REGISTER_COUNT]; REGISTER_COUNT];
        let (mut benefits, mut storing_weights) = ([0.0f32; REGISTER_COUNT], [0.0; REGISTER_COUNT]);
        for (weight, arguments) in edges {
            for &Argument { register, source, is_stored } in arguments {
                let register = usize::from(register);
                let store_weight = if is_stored { 0.0 } else { weight };
                storing_weights[register] += store_weight;
                let Usage { read_score, death_score, .. } = usages[register];
                benefits[register] += weight * read_score + store_weight * death_score;
                if is_float_register(register) && tree.uses_upper_registers {
                    let is_held = matches!(source, Source::Location(Location::Register(_)));
                    benefits[register] += UPPER_STORE_BENEFIT * store_weight
                        + if is_held { UPPER_HOLD_BENEFIT * weight } else { 0.0 };
                }
                match source {
                    Source::Location(Location::Register(host)) => {
                        votes[register][usize::from(host.0)] += weight
                    }
                    _ if is_stored => benefits[register] -= weight,
                    _ => {}
                }
            }
        }
        let mut registers: Vec<_> = (0..REGISTER_COUNT)
            .filter(|&register| benefits[register] > MIN_BENEFIT * tree.blocks[0].weight)
            .collect();
        registers.sort_by(|&left, &right| benefits[right].total_cmp(&benefits[left]));
        let needs_scratch = tree.blocks.iter().any(|block| {
            block.values.is_empty() && matches!(block.terminator, Terminator::Switch { .. })
        });
        let vector_count = list_host_registers(true, tree.uses_upper_registers).len();
        let mut free_counts =
            [ALLOCATABLE_REGISTERS.len() - usize::from(needs_scratch), vector_count];
        registers.retain(|&register| {
            let free_count = &mut free_counts[usize::from(is_float_register(register))];
            std::mem::replace(free_count, free_count.saturating_sub(1)) > 0
        });
        let stored_registers = registers.iter().filter(|&&register| {
            storing_weights[register] < MAX_STORING_SHARE * tree.blocks[0].weight
        });
        Self {
            registers: assign_registers(&registers, &votes, tree),
            stored_mask: stored_registers.map(|register| 1 << register).sum(),
        }
    }

    /// Moves `arguments` to their locations. It leaves the flags unchanged.
    pub fn emit_moves(&self, assembler: &mut Assembler, arguments: &[Argument]) {
        let mut moves = Vec::new();
        for &Argument { register, source, is_stored } in arguments {
            let host = self.registers[usize::from(register)];
            if !is_stored && (host.is_none() || self.stored_mask >> register & 1 != 0) {
                moves.push((locate_slot(register.into()), source));
            }
            moves.extend(host.map(|host| (host.into(), source)));
        }
        emit_parallel_moves(assembler, moves);
    }
}

/// Gives each of the guest `registers` a host register, in descending order of `votes`.
fn assign_registers(
    registers: &[usize],
    votes: &[[f32; HOST_REGISTER_COUNT]; REGISTER_COUNT],
    tree: &Tree,
) -> [Option<HostRegister>; REGISTER_COUNT] {
    let get_votes =
        |&(register, host): &(usize, HostRegister)| votes[register][usize::from(host.0)];
    let pairs = registers.iter().flat_map(|&register| {
        list_host_registers(is_float_register(register), tree.uses_upper_registers)
            .iter()
            .map(move |&host| (register, host))
    });
    let mut preferred_pairs: Vec<_> = pairs.clone().filter(|pair| get_votes(pair) > 0.0).collect();
    preferred_pairs.sort_by(|left, right| get_votes(right).total_cmp(&get_votes(left)));
    let (mut assignment, mut used_mask) = ([None; REGISTER_COUNT], 0);
    for (register, host) in preferred_pairs.into_iter().chain(pairs) {
        if assignment[register].is_none() && used_mask & host.get_mask() == 0 {
            assignment[register] = Some(host);
            used_mask |= host.get_mask();
        }
    }
    assignment
}

/// Emits `moves` as if all read their source before any wrote its destination. The destinations differ.
fn emit_parallel_moves(assembler: &mut Assembler, mut moves: Vec<(Location, Source)>) {
    let mut finished_mask = 0;
    // A round emits a move, or breaks a cycle so that the next can. The proof would reject unfinished moves.
    for _ in 0..2 * moves.len() {
        for (_, source) in
            moves.extract_if(.., |(destination, source)| *source == (*destination).into())
        {
            finished_mask |= source.get_register_mask();
        }
        let Some(&first_move) = moves.first() else { return };
        let is_unread =
            |location: Location| moves.iter().all(|(_, source)| *source != location.into());
        let Some(index) = moves.iter().position(|(destination, _)| is_unread(*destination)) else {
            break_cycle(assembler, first_move, &mut moves);
            continue;
        };
        let (destination, source) = moves.remove(index);
        finished_mask |= Source::from(destination).get_register_mask();
        let (Location::Memory(_), Source::Location(source @ Location::Memory(_))) =
            (destination, source)
        else {
            assembler.emit_move(8, destination, source);
            continue;
        };
        let used_mask =
            moves.iter().fold(finished_mask, |mask, (_, source)| mask | source.get_register_mask());
        if let Some(&scratch) =
            ALLOCATABLE_REGISTERS.iter().find(|host| used_mask & host.get_mask() == 0)
        {
            assembler.emit_move(8, scratch, source);
            assembler.emit_move(8, destination, scratch);
        } else {
            assembler.emit_unary(Unary::Push, 4, source);
            assembler.emit_unary(Unary::Pop, 4, destination);
        }
    }
}

/// Frees `destination`, given that `moves` consists of cycles and includes this move.
fn break_cycle(
    assembler: &mut Assembler,
    (destination, source): (Location, Source),
    moves: &mut [(Location, Source)],
) {
    let renamings = match (destination, source) {
        _ if destination.is_vector() => {
            assembler.emit_move(8, SCRATCH, destination);
            vec![(destination.into(), SCRATCH.into())]
        }
        (Location::Register(left), Source::Location(Location::Register(right))) => {
            assembler.emit_exchange(left, right);
            vec![(destination.into(), source), (source, destination.into())]
        }
        _ => {
            assembler.emit_unary(Unary::Push, 4, destination);
            assembler.emit_unary(Unary::Pop, 4, SCRATCH);
            vec![(destination.into(), SCRATCH.into())]
        }
    };
    for (_, source) in moves {
        *source = renamings.iter().find(|(old, _)| old == source).map_or(*source, |(_, new)| *new);
    }
}
