//! The symbolic state of the x86-64 processor, and its operands.
//!
//! An operand is an allocatable register, a word of the frame, a 32-bit address relative to GS, or a load
//! from the data file's mirror. Anything else fails the proof, which so confines translated code to its
//! frame and the guest's reservation.

use std::ops::{Index, IndexMut};

use gerdt_vm::Program;
use gerdt_vm::float::Format;
use iced_x86::{
    Decoder, DecoderOptions, EncodingKind, Instruction, OpKind, Register, RoundingControl,
};

use super::effects::Effects;
use super::sums::LinearForm;
use super::terms::{Bit, Terms, Word, ZERO};
use super::{Proof, require};
use crate::address_space::MIRROR_DISTANCE;
use crate::translator::frame::{FrameLayout, FrameWord};
use crate::translator::ir::RegisterMask;
use crate::translator::plan::TranslationPlan;
use crate::translator::x86::{
    HOST_REGISTER_COUNT, HostRegister, Location, RBP, has_upper_registers,
};

pub const UNDEFINED: &str = "the host reads an undefined value";
const UNSUPPORTED_OPERAND: &str = "an operand is outside the sandbox";

pub struct HostCode<'a> {
    decoder: Decoder<'a>,
    /// The image at the address where it runs.
    bytes: &'a [u8],
    pub frame: &'a FrameLayout,
    pub program: &'a Program,
    /// The guest registers that the host holds.
    pub register_mask: RegisterMask,
    /// Selects the model of arithmetic. Either is sound if the program checks NaNs.
    pub assumes_numbers: bool,
    /// The instructions and table entries that all proofs together may still visit.
    work_budget: usize,
}

/// The instruction that has set the flags.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flags {
    /// It has compared two zero-extended operands of `width` bits.
    Comparison { operands: [Word; 2], width: u32 },
    /// It has compared two floating-point values. The first two conditions exclude a NaN, and the third needs a fault to.
    FloatComparison { is_above: Bit, is_not_below: Bit, is_equal: Option<Bit> },
    /// It has compared a floating-point value with itself.
    SelfComparison { is_ordered: Bit },
    /// It has subtracted steps from the budget.
    Budget,
    /// It has compared the stack pointer with its limit.
    Stack,
}

/// `None` is an undefined value, which may only be moved.
#[derive(Clone, PartialEq, Eq)]
pub struct Host {
    pub address: u64,
    registers: [Option<Word>; HOST_REGISTER_COUNT],
    frame_words: Vec<Option<Word>>,
    pub flags: Option<Flags>,
    pub effects: Effects,
    /// The first bits of the results that stand for the guest's, although they may be NaNs without a fault.
    pub unchecked_results: Vec<(Bit, Format)>,
}

#[derive(Clone, Copy)]
pub enum Operand {
    Register(HostRegister),
    Constant(u64),
    /// The index of a [`FrameWord::Writable`].
    Frame(usize),
    GuestMemory(LinearForm),
    /// Read-only: the guest's memory, or the data file's mirror if the bit is set.
    GuestView(LinearForm, Bit),
}

impl<'a> HostCode<'a> {
    pub fn new(
        bytes: &'a [u8],
        frame: &'a FrameLayout,
        plan: &'a TranslationPlan,
        work_budget: usize,
    ) -> Self {
        let (program, register_mask) = (&plan.code.program, plan.register_mask);
        let assumes_numbers = plan.assumes_numbers && program.checks_nans();
        // Intel ignores an operand-size prefix on a branch. Decoded as on AMD, such a branch fails the proof.
        let decoder = Decoder::new(64, bytes, DecoderOptions::AMD);
        Self { decoder, bytes, frame, program, register_mask, assumes_numbers, work_budget }
    }

    pub fn charge_work(&mut self, amount: usize) -> Proof {
        self.work_budget =
            self.work_budget.checked_sub(amount).ok_or("the proofs exceed their work budget")?;
        Ok(())
    }

    pub fn get_address(&self, offset: usize) -> u64 {
        (self.bytes.as_ptr().addr() + offset) as u64
    }

    /// The offset may lie outside the image.
    pub fn get_offset(&self, address: u64) -> usize {
        address.wrapping_sub(self.get_address(0)) as usize
    }

    /// Returns the `entry_count` addresses at `address`, if they lie in the image.
    pub fn read_table(&self, address: u64, entry_count: usize) -> Option<&'a [[u8; 8]]> {
        self.bytes.get(self.get_offset(address)..)?.as_chunks().0.get(..entry_count)
    }

    /// `location` is a register or a word of the frame.
    fn convert_location(&self, location: Location) -> Proof<Operand> {
        match location {
            Location::Register(register) => Ok(Operand::Register(register)),
            Location::Memory(memory) => match self.frame.classify_word(memory.offset) {
                Some(FrameWord::Constant(value)) => Ok(Operand::Constant(value)),
                Some(FrameWord::Writable(index)) => Ok(Operand::Frame(index)),
                None => Err(UNSUPPORTED_OPERAND),
            },
        }
    }
}

/// Returns the allocatable register whose low bits are `register`.
pub fn convert_register(register: Register) -> Proof<HostRegister> {
    if register.is_xmm() {
        return Ok(HostRegister::from_vector_index(register.number() as u8));
    }
    let full_register = register.full_register();
    let is_reserved = matches!(full_register, Register::RSP | Register::RBP | Register::R15)
        || matches!(register, Register::AH | Register::BH | Register::CH | Register::DH);
    require(register.is_gpr() && !is_reserved, UNSUPPORTED_OPERAND)?;
    Ok(HostRegister(full_register.number() as u8))
}

/// Returns the memory operand of `instruction`, if it is at a constant offset from `rbp`.
pub fn find_frame_location(instruction: &Instruction) -> Option<Location> {
    let registers =
        [instruction.memory_segment(), instruction.memory_base(), instruction.memory_index()];
    (registers == [Register::SS, Register::RBP, Register::None])
        .then(|| Location::from_offset(RBP, instruction.memory_displacement32() as i32))
}

impl Index<HostRegister> for Host {
    type Output = Option<Word>;

    fn index(&self, register: HostRegister) -> &Option<Word> {
        &self.registers[usize::from(register.0)]
    }
}

impl IndexMut<HostRegister> for Host {
    fn index_mut(&mut self, register: HostRegister) -> &mut Option<Word> {
        &mut self.registers[usize::from(register.0)]
    }
}

impl Host {
    pub fn new(address: u64) -> Self {
        let (frame_words, effects, unchecked_results) = Default::default();
        Self { address, registers: [None; _], frame_words, flags: None, effects, unchecked_results }
    }

    /// Records that a NaN among `operands` causes a fault, or makes a new unchecked result one.
    pub fn consume_results(&mut self, operands: &[Word], format: Format, terms: &Terms) {
        for (_, first) in operands.iter().filter_map(|&word| terms.find_magnitude(word, format)) {
            self.unchecked_results.retain(|&result| result != (first, format));
        }
    }

    /// Decodes the next instruction and advances past it.
    pub fn fetch_instruction(&mut self, code: &mut HostCode) -> Proof<Instruction> {
        code.charge_work(1)?;
        let offset = code.get_offset(self.address);
        code.decoder.set_position(offset).or(Err("a jump leaves the image"))?;
        code.decoder.set_ip(self.address);
        let instruction = code.decoder.decode();
        self.address = instruction.next_ip();
        let is_plain_evex = instruction.encoding() == EncodingKind::EVEX
            && has_upper_registers()
            && !instruction.has_op_mask()
            && !instruction.is_broadcast()
            && !instruction.suppress_all_exceptions()
            && instruction.rounding_control() == RoundingControl::None;
        let has_prefix =
            !matches!(instruction.encoding(), EncodingKind::Legacy | EncodingKind::VEX)
                && !is_plain_evex
                || instruction.has_lock_prefix()
                || instruction.has_rep_prefix()
                || instruction.has_repne_prefix();
        require(!has_prefix, "an instruction has an unsupported prefix").map(|()| instruction)
    }

    /// Yields the defined registers and words of the frame.
    pub fn list_words(&mut self) -> impl Iterator<Item = &mut Word> {
        self.registers.iter_mut().chain(&mut self.frame_words).flatten()
    }

    pub fn read_location(&self, location: Location, code: &HostCode) -> Proof<Word> {
        self.get_content(code.convert_location(location)?).ok_or(UNDEFINED)
    }

    pub fn write_location(&mut self, location: Location, word: Word, code: &HostCode) -> Proof {
        self.set_content(code.convert_location(location)?, Some(word))
    }

    /// Returns all 64 bits of an operand outside the guest's memory, if they are defined.
    pub fn get_content(&self, operand: Operand) -> Option<Word> {
        match operand {
            Operand::Register(register) => self[register],
            Operand::Constant(value) => Some(Word::Constant(value)),
            Operand::Frame(index) => *self.frame_words.get(index)?,
            Operand::GuestMemory(_) | Operand::GuestView(..) => None,
        }
    }

    /// Replaces all 64 bits of a register or a writable word of the frame.
    pub fn set_content(&mut self, operand: Operand, content: Option<Word>) -> Proof {
        match operand {
            Operand::Register(register) => self[register] = content,
            Operand::Frame(index) => {
                self.frame_words.resize(self.frame_words.len().max(index + 1), None);
                self.frame_words[index] = content;
            }
            _ => return Err(UNSUPPORTED_OPERAND),
        }
        Ok(())
    }

    /// Returns the operand of `instruction` at `index`, and its width in bits.
    pub fn decode_operand(
        &self,
        instruction: &Instruction,
        index: u32,
        code: &HostCode,
        terms: &mut Terms,
    ) -> Proof<(Operand, u32)> {
        match instruction.op_kind(index) {
            OpKind::Register => {
                let register = instruction.op_register(index);
                Ok((
                    Operand::Register(convert_register(register)?),
                    8 * register.size().min(8) as u32,
                ))
            }
            OpKind::Memory => {
                let width = 8 * instruction.memory_size().size() as u32;
                Ok((self.decode_address(instruction, code, terms)?, width))
            }
            _ => Ok((
                Operand::Constant(instruction.try_immediate(index).or(Err(UNSUPPORTED_OPERAND))?),
                64,
            )),
        }
    }

    fn decode_address(
        &self,
        instruction: &Instruction,
        code: &HostCode,
        terms: &mut Terms,
    ) -> Proof<Operand> {
        if let Some(location) = find_frame_location(instruction) {
            return code.convert_location(location);
        }
        if instruction.memory_segment() == Register::GS && instruction.memory_base().is_gpr64() {
            let [base, index] = self.read_address_registers(instruction)?;
            let is_plain = index == ZERO && instruction.memory_displacement64() == 0;
            require(is_plain && terms.get_mask(base) < 2 * MIRROR_DISTANCE, UNSUPPORTED_OPERAND)?;
            let is_mirrored = terms.get_bits(base)[MIRROR_DISTANCE.ilog2() as usize];
            return Ok(Operand::GuestView(terms.linearize_word(base, 32), is_mirrored));
        }
        let has_32_bits = match (
            instruction.memory_segment(),
            instruction.memory_base(),
            instruction.memory_index(),
        ) {
            (Register::GS, Register::None, Register::None) => instruction.memory_displ_size() == 4,
            (Register::GS, base, index) => base.is_gpr32() || index.is_gpr32(),
            _ => false,
        };
        require(has_32_bits, UNSUPPORTED_OPERAND)?;
        let [base, index] = self.read_address_registers(instruction)?;
        let address =
            terms.linearize_word(base, 32).add_constant(instruction.memory_displacement64());
        Ok(Operand::GuestMemory(terms.add_multiple(
            address,
            index,
            instruction.memory_index_scale().into(),
        )))
    }

    /// Returns the base and the index of the memory operand of `instruction`. A missing one is zero.
    pub fn read_address_registers(&self, instruction: &Instruction) -> Proof<[Word; 2]> {
        let read_register = |register| match register {
            Register::None => Ok(ZERO),
            _ => self[convert_register(register)?].ok_or(UNDEFINED),
        };
        Ok([read_register(instruction.memory_base())?, read_register(instruction.memory_index())?])
    }

    /// Returns the low `width` bits of `operand`, zero-extended.
    pub fn read_operand(
        &mut self,
        operand: Operand,
        width: u32,
        code: &HostCode,
        terms: &mut Terms,
    ) -> Proof<Word> {
        Ok(match operand {
            Operand::GuestMemory(address) => {
                self.effects.load_word(address, (width / 8) as u8, code.program, terms)
            }
            Operand::GuestView(address, is_mirrored) => self.effects.load_from_view(
                address,
                is_mirrored,
                (width / 8) as u8,
                code.program,
                terms,
            ),
            _ => terms.truncate_word(self.get_content(operand).ok_or(UNDEFINED)?, width),
        })
    }

    /// Returns the zero-extended operand of `instruction` at `index`, and its width in bits.
    pub fn read_sized_operand(
        &mut self,
        instruction: &Instruction,
        index: u32,
        code: &HostCode,
        terms: &mut Terms,
    ) -> Proof<(Word, u32)> {
        let (operand, width) = self.decode_operand(instruction, index, code, terms)?;
        Ok((self.read_operand(operand, width, code, terms)?, width))
    }

    /// Writes the low `width` bits of `word` to `operand`.
    pub fn write_operand(
        &mut self,
        operand: Operand,
        width: u32,
        word: Word,
        terms: &mut Terms,
    ) -> Proof {
        let content = match (operand, width) {
            (Operand::GuestMemory(address), _) => {
                self.effects.store_word(address, (width / 8) as u8, word, terms);
                return Ok(());
            }
            (Operand::Register(_), 32) | (_, 64) => terms.truncate_word(word, width),
            _ => terms.merge_words(word, self.get_content(operand).ok_or(UNDEFINED)?, width),
        };
        self.set_content(operand, Some(content))
    }
}
