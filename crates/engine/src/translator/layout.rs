//! Orders fragments of machine code so that frequent paths fall through, and links them.

use std::collections::BTreeMap;

use petgraph::unionfind::UnionFind;

use super::equivalence::Hint;
use super::x86::Source::Immediate;
use super::x86::{
    Arithmetic, Assembler, ConditionCode, HostRegister, Label, Location, MemoryOperand, RDX, Unary,
};

/// A jump to at most this much code that ends in an indirect jump becomes a copy, which is predicted separately.
const MAX_COPIED_BYTES: usize = 64;
/// Bounds the jumps that are followed from one fragment.
const MAX_JUMP_CHAIN_LENGTH: usize = 6;
/// The size of a conditional and an unconditional jump with 32-bit displacements.
const MAX_ENDING_BYTES: usize = 11;

/// Keeps most chains of a [`CallTable`] at one comparison.
const ENTRIES_PER_TARGET: usize = 8;

/// Scales the weight of a jump, where falling through saves a whole instruction.
const JUMP_FACTOR: f32 = 1.5;
/// Makes the budget check the backward branch of a loop.
const CHECKED_JUMP_FACTOR: f32 = 0.9;

#[derive(Clone, Copy, Default)]
pub enum Ending {
    /// The code ends in a return or an indirect jump.
    #[default]
    Indirect,
    Jump(Label),
    /// Takes `exit` if the budget has just become negative.
    CheckedJump {
        target: Label,
        exit: Label,
    },
    /// Takes the first target if the condition holds. Each has its weight.
    Branch(ConditionCode, [(Label, f32); 2]),
}

#[derive(Clone, Default)]
struct Fragment {
    code: Assembler,
    ending: Ending,
    weight: f32,
}

/// Host addresses for equidistant values of the pc, whose number is a power of two.
#[derive(Clone, Copy)]
pub struct JumpTable {
    label: Label,
    first_pc: u64,
    /// The distance between two values: 2 or 4.
    stride: u64,
    entry_count: usize,
    default: Label,
}

/// Leads from a guest address to its label. Unlike a [`JumpTable`], its size does not depend on their distances.
/// Each entry starts a chain of comparisons. The word before the entries holds their address.
#[derive(Clone, Copy)]
pub struct CallTable {
    label: Label,
    pc: HostRegister,
    entry_count: usize,
}

#[derive(Default)]
pub struct Layout {
    /// By label. `None` for a table and for an unreachable tree.
    fragments: Vec<Option<Fragment>>,
    tables: Vec<(JumpTable, Vec<(u64, Label)>)>,
    call_tables: Vec<(Label, Vec<Label>)>,
}

/// Machine code, followed by jump tables.
pub struct Image {
    pub code: Vec<u8>,
    tables: Vec<(JumpTable, Vec<(u64, Label)>)>,
    call_tables: Vec<(Label, Vec<Label>)>,
    offsets: Vec<usize>,
    /// By offset.
    pub hints: Vec<(usize, Hint)>,
    pub size_bytes: usize,
}

impl JumpTable {
    /// Returns the entry for the guest address in `pc`, or jumps to the default if there is none.
    pub fn emit_lookup(
        &self,
        assembler: &mut Assembler,
        pc: HostRegister,
        scratch: HostRegister,
    ) -> Location {
        let (first_pc, stride) = (self.first_pc as i32, self.stride as i32);
        assembler.add_hint(Hint::TableLookup);
        assembler.emit_lea(8, scratch, MemoryOperand::from_offset(pc, -first_pc));
        // One test rejects both a misaligned address and one outside the range.
        assembler.emit_test(
            8,
            scratch.into(),
            Immediate(!(stride * (self.entry_count as i32 - 1))),
        );
        assembler.emit_branch(!ConditionCode::EQUAL, self.default, false);
        assembler.emit_label_address(scratch, self.label, -8 / stride * first_pc);
        Location::Memory(MemoryOperand {
            index: Some(pc),
            shift: (8 / stride).ilog2() as u8,
            ..MemoryOperand::from_offset(scratch, 0)
        })
    }
}

impl CallTable {
    /// Calls the label for the guest address in the table's register. It overwrites `rdx`.
    pub fn emit_call(&self, assembler: &mut Assembler) {
        assembler.add_hint(Hint::TableCall(self.pc));
        let offset = MemoryOperand { index: Some(self.pc), shift: 2, ..MemoryOperand::default() };
        assembler.emit_lea(4, RDX, offset);
        assembler.emit_arithmetic(
            Arithmetic::And,
            4,
            RDX,
            Immediate(8 * (self.entry_count as i32 - 1)),
        );
        assembler.emit_word_addition(RDX, self.label);
        assembler.emit_unary(Unary::Call, 4, Location::from_offset(RDX, 0));
    }
}

impl Layout {
    pub fn create_label(&mut self) -> Label {
        self.fragments.push(None);
        Label(self.fragments.len() - 1)
    }

    pub fn define_fragment(&mut self, label: Label, weight: f32, code: Assembler, ending: Ending) {
        self.fragments[label.0] = Some(Fragment { code, ending, weight });
    }

    /// Adds a table of `targets` by pc.
    pub fn add_table(&mut self, targets: Vec<(u64, Label)>, default: Label) -> JumpTable {
        let pcs = targets.iter().map(|(pc, _)| *pc);
        let first_pc = pcs.clone().min().unwrap_or(0);
        let stride = if pcs.clone().all(|pc| (pc - first_pc).is_multiple_of(4)) { 4 } else { 2 };
        let entry_count =
            (((pcs.max().unwrap_or(0) - first_pc) / stride) as usize + 1).next_power_of_two();
        let table =
            JumpTable { label: self.create_label(), first_pc, stride, entry_count, default };
        self.tables.push((table, targets));
        table
    }

    /// Adds a table of `targets` by the guest address in `pc`. Of several for one address, the last counts.
    pub fn add_call_table(
        &mut self,
        targets: Vec<(u64, Label)>,
        pc: HostRegister,
        default: Label,
    ) -> CallTable {
        let entry_count = (ENTRIES_PER_TARGET * targets.len()).next_power_of_two();
        let mut entries = vec![default; entry_count];
        for (address, target) in BTreeMap::from_iter(targets) {
            let (label, mut code) = (self.create_label(), Assembler::default());
            code.emit_arithmetic(Arithmetic::Cmp, 8, pc, Immediate(address as i32));
            let next = std::mem::replace(&mut entries[address as usize / 2 % entry_count], label);
            // The comparison falls through to its target unless another fragment does.
            let successors = [(target, f32::MIN_POSITIVE), (next, 0.0)];
            self.define_fragment(
                label,
                0.0,
                code,
                Ending::Branch(ConditionCode::EQUAL, successors),
            );
        }
        let label = self.create_label();
        self.call_tables.push((label, entries));
        CallTable { label, pc, entry_count }
    }

    /// Yields `label` and the targets of the unconditional jumps from there.
    fn follow_jumps(&self, label: Label) -> impl Iterator<Item = (Label, &Fragment)> + Clone {
        let get_fragment = |label: Label| Some((label, self.fragments[label.0].as_ref()?));
        let get_next = move |(_, fragment): &(Label, &Fragment)| match fragment.ending {
            Ending::Jump(target) => get_fragment(target),
            _ => None,
        };
        std::iter::successors(get_fragment(label), get_next).take(MAX_JUMP_CHAIN_LENGTH)
    }

    /// Removes the fragments that only jump. Returns the label that replaces each label.
    fn remove_empty_fragments(&mut self) -> Vec<Label> {
        let mut groups = UnionFind::new(self.fragments.len());
        for (index, fragment) in self.fragments.iter_mut().enumerate() {
            if let Some(Fragment { code, ending: Ending::Jump(target), .. }) = fragment
                && code.get_size_bytes() == 0
            {
                assert!(groups.union(index, target.0), "every cycle checks the budget");
                *fragment = None;
            }
        }
        let mut survivors: Vec<_> = (0..self.fragments.len()).map(Label).collect();
        for index in (0..self.fragments.len()).filter(|&index| self.fragments[index].is_some()) {
            survivors[groups.find_mut(index)] = Label(index);
        }
        let aliases: Vec<_> =
            groups.into_labeling().into_iter().map(|group| survivors[group]).collect();
        for fragment in self.fragments.iter_mut().flatten() {
            match &mut fragment.ending {
                Ending::Indirect => {}
                Ending::Jump(target) | Ending::CheckedJump { target, .. } => {
                    *target = aliases[target.0]
                }
                Ending::Branch(_, targets) => {
                    targets.iter_mut().for_each(|(target, _)| *target = aliases[target.0])
                }
            }
        }
        aliases
    }

    fn copy_indirect_jumps(&mut self) {
        for index in 0..self.fragments.len() {
            let Some(Fragment {
                ending: ending @ (Ending::Jump(target) | Ending::CheckedJump { target, .. }),
                weight,
                ref code,
            }) = self.fragments[index]
            else {
                continue;
            };
            let tail = self.follow_jumps(target).map(|(_, fragment)| fragment);
            if weight > 0.0
                && tail.clone().any(|fragment| matches!(fragment.ending, Ending::Indirect))
                && tail.map(|fragment| fragment.code.get_size_bytes()).sum::<usize>()
                    <= MAX_COPIED_BYTES
            {
                let mut code = code.clone();
                emit_ending(&mut code, ending, Some(target), |_| false);
                for (label, fragment) in self.follow_jumps(target) {
                    code.add_hint(Hint::Copy(label));
                    code.append_code(&fragment.code);
                }
                self.define_fragment(Label(index), weight, code, Ending::Indirect);
            }
        }
    }

    /// Joins fragments into chains along the heaviest edges first. Chains that never ran come last.
    fn order_fragments(&self) -> Vec<(Label, &Fragment)> {
        let fragments = || {
            self.fragments
                .iter()
                .enumerate()
                .filter_map(|(index, fragment)| Some((index, fragment.as_ref()?)))
        };
        let mut edges = Vec::new();
        for (index, fragment) in fragments() {
            match fragment.ending {
                Ending::Indirect => {}
                Ending::CheckedJump { target, .. } => {
                    edges.push((CHECKED_JUMP_FACTOR * fragment.weight, index, target.0))
                }

                Ending::Jump(target) => {
                    edges.push((JUMP_FACTOR * fragment.weight, index, target.0))
                }
                Ending::Branch(_, targets) => edges.extend(
                    targets
                        .iter()
                        .filter(|(_, weight)| *weight > 0.0)
                        .map(|&(target, weight)| (weight, index, target.0)),
                ),
            }
        }
        edges.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut chains = UnionFind::new(self.fragments.len());
        let (mut successors, mut has_predecessor) =
            (vec![None; self.fragments.len()], vec![false; self.fragments.len()]);
        for (_, source, target) in edges {
            if successors[source].is_none()
                && !has_predecessor[target]
                && chains.union(source, target)
            {
                (successors[source], has_predecessor[target]) = (Some(target), true);
            }
        }
        let list_chain = |start: usize| {
            std::iter::successors(Some(start), |&index| successors[index]).map(|index| {
                (Label(index), self.fragments[index].as_ref().expect("a jump's target is defined"))
            })
        };
        let mut starts: Vec<_> =
            fragments().map(|(index, _)| index).filter(|&index| !has_predecessor[index]).collect();
        // Coarse classes keep the chains of one function together.
        starts.sort_by_cached_key(|&start| {
            let weight = list_chain(start).map(|(_, fragment)| fragment.weight.ceil() as u64).max();
            std::cmp::Reverse(weight.and_then(|weight| weight.checked_ilog(64)))
        });
        starts.into_iter().flat_map(list_chain).collect()
    }

    pub fn link_image(mut self) -> Image {
        let aliases = self.remove_empty_fragments();
        self.copy_indirect_jumps();
        let order = self.order_fragments();
        // No distance exceeds the one between these offsets.
        let (mut max_offsets, mut max_offset) = (vec![0; aliases.len()], 0);
        for (label, fragment) in &order {
            max_offsets[label.0] = max_offset;
            max_offset += fragment.code.get_size_bytes() + MAX_ENDING_BYTES;
        }
        let (mut assembler, mut offsets) = (Assembler::default(), vec![0; aliases.len()]);
        for (position, (label, fragment)) in order.iter().enumerate() {
            offsets[label.0] = assembler.get_size_bytes();
            assembler.append_code(&fragment.code);
            let max_end = max_offsets[label.0] + fragment.code.get_size_bytes();
            let is_near =
                |target: Label| max_offsets[target.0].abs_diff(max_end) + MAX_ENDING_BYTES < 128;
            emit_ending(
                &mut assembler,
                fragment.ending,
                order.get(position + 1).map(|next| next.0),
                is_near,
            );
        }
        assembler.emit_stubs();
        let mut size_bytes = assembler.get_size_bytes().next_multiple_of(64);
        for (table, _) in &self.tables {
            offsets[table.label.0] = size_bytes;
            size_bytes += 8 * table.entry_count;
        }
        for (label, entries) in &self.call_tables {
            offsets[label.0] = size_bytes;
            size_bytes += 8 * (1 + entries.len());
        }
        let offsets: Vec<_> = aliases.iter().map(|alias| offsets[alias.0]).collect();
        let hints = std::mem::take(&mut assembler.hints);
        Image {
            code: assembler.link_code(&offsets),
            tables: self.tables,
            call_tables: self.call_tables,
            offsets,
            hints,
            size_bytes,
        }
    }
}

fn emit_ending(
    assembler: &mut Assembler,
    ending: Ending,
    next: Option<Label>,
    is_near: impl Fn(Label) -> bool,
) {
    let target = match ending {
        Ending::Indirect => return,
        Ending::Jump(target) => target,
        Ending::CheckedJump { target, exit } if Some(target) == next => {
            return assembler.emit_branch(ConditionCode::LESS, exit, false);
        }
        Ending::CheckedJump { target, exit } => {
            assembler.emit_branch(!ConditionCode::LESS, target, is_near(target));
            return assembler.emit_jump(exit, false);
        }
        Ending::Branch(mut condition, [mut first, mut second]) => {
            if Some(first.0) == next || Some(second.0) != next && second.1 > first.1 {
                (condition, first, second) = (!condition, second, first);
            }
            assembler.emit_branch(condition, first.0, is_near(first.0));
            second.0
        }
    };
    if Some(target) != next {
        assembler.emit_jump(target, is_near(target));
    }
}

impl Image {
    pub fn get_offset(&self, label: Label) -> usize {
        self.offsets[label.0]
    }

    /// Writes the image to `memory`, where it will run.
    pub fn write_bytes(&self, memory: &mut [u8]) {
        let start_address = memory.as_ptr().addr();
        let encode_address = |label| (start_address + self.get_offset(label)).to_le_bytes();
        memory[..self.code.len()].copy_from_slice(&self.code);
        for &(label, ref entries) in &self.call_tables {
            let (offset, targets) =
                (self.get_offset(label), entries.iter().copied().map(encode_address));
            let words = [(start_address + offset + 8).to_le_bytes()].into_iter().chain(targets);
            memory[offset..]
                .as_chunks_mut()
                .0
                .iter_mut()
                .zip(words)
                .for_each(|(slot, word)| *slot = word);
        }
        for (table, targets) in &self.tables {
            let entries =
                &mut memory[self.get_offset(table.label)..].as_chunks_mut().0[..table.entry_count];
            entries.fill(encode_address(table.default));
            targets.iter().for_each(|&(pc, label)| {
                entries[((pc - table.first_pc) / table.stride) as usize] = encode_address(label)
            });
        }
    }
}
