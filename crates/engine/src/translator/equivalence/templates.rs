//! Matches the fixed instruction sequences for which the proof has no theory.
//!
//! It checks every instruction and operand of a sequence and of its slow path. That the sequence computes
//! its operation is trusted, and tested against the reference with edge operands.

use gerdt_vm::float::{FloatOperation, Format, IntegerType, NAN_BOX, Rounding};
use gerdt_vm::instruction::FloatInstruction;
use iced_x86::{Instruction, Mnemonic as M, OpKind, Register};

use self::Pattern::{Constant, Doubled, Field, Half, Immediate, Offset, Vector, Whole};
use super::float_terms::{FloatTerm, count_bits};
use super::host::{Host, HostCode, UNDEFINED, convert_register, find_frame_location};
use super::terms::{Atom, Terms, Word};
use super::{Proof, require};
use crate::translator::float::environment::{
    MAX_FLAGS, READ_FLAGS_CALL, TRAP_REQUEST, WRITE_FLAGS_CALL, get_class_table,
    get_routine_address,
};
use crate::translator::frame::{
    CALL_OPERANDS, CALL_SELECTOR, FLAGS, FrameWord, RESERVATION, ROUNDING,
};
use crate::translator::x86::{HostRegister, Location};

const MISMATCH: &str = "a template has unexpected instructions";
const OVERLAP: &str = "the registers of a template overlap";

#[derive(Clone, Copy)]
pub enum TemplateKind {
    /// The guest's floating-point instruction at this index.
    Instruction(u32),
    Canonicalize(Format),
    Unbox,
    ReadRounding,
    ReadFlags,
    WriteFlags,
    ExchangeReservation,
}

/// A sequence and its registers. One without `operands` reads `result`.
#[derive(Clone, Copy)]
pub struct Template {
    pub kind: TemplateKind,
    pub result: HostRegister,
    pub operands: [HostRegister; 3],
    pub scratch: HostRegister,
    pub vector_scratch: HostRegister,
}

/// An expected operand.
#[derive(Clone, Copy)]
enum Pattern {
    /// A general register of 8 bytes, or a vector register.
    Whole(HostRegister),
    /// A general register of 4 bytes.
    Half(HostRegister),
    Immediate(i64),
    Field(Location),
    /// A word of the frame with this value.
    Constant(u64),
    /// The same at the start of 16 bytes. Further fields of the frame follow each constant.
    Vector(u64),
    /// The address `[register + offset]`.
    Offset(HostRegister, u64),
    /// The 2 bytes at `[register + register]`.
    Doubled(HostRegister),
}

struct Matcher<'a, 'b> {
    host: &'a mut Host,
    code: &'a mut HostCode<'b>,
    template: Template,
}

impl Template {
    pub fn new(kind: TemplateKind, result: HostRegister) -> Self {
        Self { kind, result, operands: [result; 3], scratch: result, vector_scratch: result }
    }
}

fn select_mnemonic(format: Format, mnemonics: [M; 2]) -> M {
    mnemonics[format as usize]
}

/// Advances `host` past `template`. `instructions` are the guest's.
pub fn execute_template(
    template: Template,
    instructions: &[gerdt_vm::Instruction],
    host: &mut Host,
    code: &mut HostCode,
    terms: &mut Terms,
) -> Proof {
    let Template { kind, result, operands: [source, ..], scratch, .. } = template;
    let operands = template.operands.map(|register| host[register].ok_or(UNDEFINED));
    let previous = host[result].ok_or(UNDEFINED);
    let mut matcher = Matcher { host, code, template };
    let word = match kind {
        TemplateKind::Instruction(index) => {
            let Some(&gerdt_vm::Instruction::Float(instruction)) = instructions.get(index as usize)
            else {
                return Err(MISMATCH);
            };
            matcher.match_instruction(instruction, index)?;
            let operands = [operands[0]?, operands[1]?, operands[2]?];
            compute_result(instruction, operands, matcher.host, terms)?
        }
        TemplateKind::Canonicalize(format) => {
            matcher.expect(
                select_mnemonic(format, [M::Vucomiss, M::Vucomisd]),
                &[Whole(result), Whole(result)],
            )?;
            matcher.match_nan_replacement(M::Jp, format)?;
            let word = terms.canonicalize_word(previous?, format)?;
            terms.forget_upper_bits(word, count_bits(format))
        }
        TemplateKind::Unbox => {
            matcher.expect_transfer(Format::Double, result)?;
            matcher.expect(M::Cmp, &[Whole(scratch), Constant(NAN_BOX)])?;
            matcher.match_nan_replacement(M::Jb, Format::Single)?;
            let word = terms.unbox_word(previous?, Format::Single);
            terms.forget_upper_bits(word, 32)
        }
        TemplateKind::ReadRounding => {
            matcher.expect(M::Mov, &[Whole(result), Field(ROUNDING)])?;
            terms.read_atom(Atom::Rounding, 3)
        }
        TemplateKind::ReadFlags => {
            matcher.expect(M::Mov, &[Whole(result), Field(FLAGS)])?;
            matcher.expect(M::Cmp, &[Whole(result), Immediate(MAX_FLAGS as i64)])?;
            matcher.match_guard(
                M::Ja,
                |_| Ok(()),
                |matcher| matcher.match_call(READ_FLAGS_CALL, &[], true),
            )?;
            matcher.host.effects.read_flags(terms)
        }
        TemplateKind::WriteFlags => {
            let mask = terms.get_mask(previous?) & !TRAP_REQUEST;
            require(mask <= MAX_FLAGS, "the host writes invalid flags")?;
            matcher.expect(M::Cmp, &[Whole(result), Field(FLAGS)])?;
            matcher.match_guard(
                M::Jne,
                |_| Ok(()),
                |matcher| matcher.match_call(WRITE_FLAGS_CALL, &[result], false),
            )?;
            matcher.host.effects.write_flags(previous?, terms);
            previous?
        }
        TemplateKind::ExchangeReservation => {
            require(result != source, OVERLAP)?;
            matcher.expect(M::Mov, &[Whole(result), Field(RESERVATION)])?;
            matcher.expect(M::Mov, &[Field(RESERVATION), Whole(source)])?;
            matcher.host.effects.exchange_reservation(operands[0]?, terms)
        }
    };
    (host[scratch], host[template.vector_scratch], host.flags) = (None, None, None);
    host[result] = Some(word);
    Ok(())
}

/// Returns what both paths of the template for `instruction` leave in the result's register.
fn compute_result(
    instruction: FloatInstruction,
    operands: [Word; 3],
    host: &mut Host,
    terms: &mut Terms,
) -> Proof<Word> {
    let FloatInstruction { operation, format, rounding, .. } = instruction;
    if let FloatOperation::FromInteger(integer) = operation {
        require(
            terms.extend_integer(operands[0], integer) == operands[0],
            "an integer operand is not extended",
        )?;
    }
    if terms.checks_nans
        && matches!(
            operation,
            FloatOperation::Min | FloatOperation::Max | FloatOperation::ToInteger(_)
        )
    {
        host.consume_results(&operands[..operation.get_operand_count()], format, terms);
    }
    let word =
        terms.apply_float(FloatTerm { operation, format, rounding, operands }, &mut host.effects);
    Ok(match operation {
        FloatOperation::ToInteger(IntegerType::U32) => terms.forget_upper_bits(word, 32),
        _ if operation.writes_integer() => word,
        _ => terms.forget_upper_bits(word, count_bits(format)),
    })
}

impl Matcher<'_, '_> {
    fn expect(&mut self, mnemonic: M, patterns: &[Pattern]) -> Proof {
        let instruction = self.host.fetch_instruction(self.code)?;
        let is_match = instruction.mnemonic() == mnemonic
            && instruction.op_count() as usize == patterns.len()
            && (0..)
                .zip(patterns)
                .all(|(index, &pattern)| self.is_match(&instruction, index, pattern));
        require(is_match, MISMATCH)
    }

    fn is_match(&self, instruction: &Instruction, index: u32, pattern: Pattern) -> bool {
        let is_register = |register: Register, expected, size_bytes| {
            convert_register(register) == Ok(expected)
                && (register.is_xmm() || register.size() == size_bytes)
        };
        let (base, size_bytes) = (instruction.memory_base(), instruction.memory_size().size());
        let field_bytes = if matches!(pattern, Vector(_)) { 16 } else { 8 };
        let field = find_frame_location(instruction).filter(|_| size_bytes == field_bytes);
        match (instruction.op_kind(index), pattern) {
            (OpKind::Register, Whole(expected)) => {
                is_register(instruction.op_register(index), expected, 8)
            }
            (OpKind::Register, Half(expected)) => {
                is_register(instruction.op_register(index), expected, 4)
            }
            (OpKind::Memory, Field(expected)) => field == Some(expected),
            (OpKind::Memory, Constant(expected) | Vector(expected)) => {
                matches!(field, Some(Location::Memory(memory))
                if self.code.frame.classify_word(memory.offset) == Some(FrameWord::Constant(expected)))
            }
            (OpKind::Memory, Offset(expected, offset)) => {
                is_register(base, expected, 8)
                    && (instruction.memory_index(), instruction.memory_displacement64())
                        == (Register::None, offset)
            }
            (OpKind::Memory, Doubled(expected)) => {
                is_register(base, expected, 8)
                    && !instruction.has_segment_prefix()
                    && (instruction.memory_index(), instruction.memory_index_scale()) == (base, 1)
                    && (instruction.memory_displacement64(), size_bytes) == (0, 2)
            }
            (_, Immediate(expected)) => {
                instruction.try_immediate(index).is_ok_and(|value| value as i64 == expected)
            }
            _ => false,
        }
    }

    /// Matches a jump, and returns its target.
    fn expect_jump(&mut self, mnemonic: M) -> Proof<u64> {
        let instruction = self.host.fetch_instruction(self.code)?;
        require(
            instruction.mnemonic() == mnemonic && instruction.op0_kind() == OpKind::NearBranch64,
            MISMATCH,
        )?;
        Ok(instruction.near_branch_target())
    }

    /// Matches a branch and the fast path after it, and the slow path that it leads to, which must rejoin.
    fn match_guard(
        &mut self,
        branch: M,
        match_fast_path: impl FnOnce(&mut Self) -> Proof,
        match_slow_path: impl FnOnce(&mut Self) -> Proof,
    ) -> Proof {
        let slow_address = self.expect_jump(branch)?;
        match_fast_path(self)?;
        let join_address = std::mem::replace(&mut self.host.address, slow_address);
        match_slow_path(self)?;
        self.host.address = self.expect_jump(M::Jmp)?;
        require(self.host.address == join_address, MISMATCH)
    }

    fn match_nan_replacement(&mut self, branch: M, format: Format) -> Proof {
        let operands = [Whole(self.template.result), Constant(format.get_canonical_nan())];
        self.match_guard(branch, |_| Ok(()), |matcher| matcher.expect(M::Vmovsd, &operands))
    }

    /// Matches a move of the bits of `source` to the scratch register.
    fn expect_transfer(&mut self, format: Format, source: HostRegister) -> Proof {
        let scratch = self.template.scratch;
        require(source.is_vector() && !scratch.is_vector(), OVERLAP)?;
        match format {
            Format::Single => self.expect(M::Vmovd, &[Half(scratch), Whole(source)]),
            Format::Double => self.expect(M::Vmovq, &[Whole(scratch), Whole(source)]),
        }
    }

    fn match_call(&mut self, selector: i32, operands: &[HostRegister], has_result: bool) -> Proof {
        let select_move =
            |register: HostRegister| if register.is_vector() { M::Vmovsd } else { M::Mov };
        for (field, &operand) in CALL_OPERANDS.into_iter().zip(operands) {
            self.expect(select_move(operand), &[Field(field), Whole(operand)])?;
        }
        self.expect(M::Mov, &[Field(CALL_SELECTOR), Immediate(selector.into())])?;
        self.expect(M::Call, &[Constant(get_routine_address())])?;
        let result = self.template.result;
        if has_result {
            self.expect(select_move(result), &[Whole(result), Field(CALL_OPERANDS[0])])
        } else {
            Ok(())
        }
    }

    fn match_instruction(&mut self, instruction: FloatInstruction, index: u32) -> Proof {
        let FloatInstruction { operation, format, rounding, .. } = instruction;
        let Template { result, operands, scratch, vector_scratch, .. } = self.template;
        let is_used = |register| register == result || operands.contains(&register);
        require(!is_used(scratch) && !is_used(vector_scratch), OVERLAP)?;
        let match_call = |matcher: &mut Self| {
            matcher.match_call(index as i32, &operands[..operation.get_operand_count()], true)
        };
        let [left, right, result, temporary] =
            [operands[0], operands[1], result, scratch].map(Whole);
        match operation {
            FloatOperation::Min | FloatOperation::Max => {
                let (mnemonics, combination) = match operation {
                    FloatOperation::Min => ([M::Vminss, M::Vminsd], M::Vorps),
                    _ => ([M::Vmaxss, M::Vmaxsd], M::Vandps),
                };
                let comparisons = match self.code.program.checks_nans() {
                    true => [M::Vcomiss, M::Vcomisd],
                    false => [M::Vucomiss, M::Vucomisd],
                };
                self.expect(select_mnemonic(format, comparisons), &[left, right])?;
                let match_fast_path = |matcher: &mut Self| {
                    matcher
                        .expect(select_mnemonic(format, mnemonics), &[temporary, left, right])?;
                    matcher.expect(select_mnemonic(format, mnemonics), &[result, right, left])?;
                    matcher.expect(combination, &[result, result, temporary])
                };
                if self.code.program.checks_nans() {
                    return match_fast_path(self);
                }
                let match_slow_path = |matcher: &mut Self| {
                    for (source, replacement) in
                        [(left, right), (result, Vector(format.get_canonical_nan()))]
                    {
                        matcher.expect(
                            select_mnemonic(format, [M::Vcmpss, M::Vcmpsd]),
                            &[temporary, source, source, Immediate(3)],
                        )?;
                        matcher.expect(
                            select_mnemonic(format, [M::Vblendvps, M::Vblendvpd]),
                            &[result, source, replacement, temporary],
                        )?;
                    }
                    Ok(())
                };
                self.match_guard(M::Jp, match_fast_path, match_slow_path)
            }
            FloatOperation::ToInteger(integer) => {
                self.match_range_check(integer, format)?;
                self.match_guard(
                    M::Jae,
                    |matcher| matcher.match_rounded_conversion(format, rounding),
                    match_call,
                )
            }
            FloatOperation::FromInteger(integer) => {
                let (bias, bit_count) = match (integer == IntegerType::U64, rounding, format) {
                    (true, None, _) => (0, 63),
                    (true, Some(_), Format::Single) => (0, 24),
                    (true, Some(_), Format::Double) => (0, 30),
                    (false, _, Format::Single) => (1 << 24, 25),
                    (false, _, Format::Double) => (1 << 30, 31),
                };
                self.expect(M::Lea, &[temporary, Offset(operands[0], bias)])?;
                self.expect(M::Shr, &[temporary, Immediate(bit_count)])?;
                let match_fast_path = |matcher: &mut Self| {
                    matcher.expect(M::Vxorps, &[result; 3])?;
                    matcher.expect(
                        select_mnemonic(format, [M::Vcvtsi2ss, M::Vcvtsi2sd]),
                        &[result, result, left],
                    )
                };
                self.match_guard(M::Jne, match_fast_path, match_call)
            }
            FloatOperation::Classify => self.match_classification(format),
            // The routine is right for every operation that treats all quiet NaNs alike.
            _ if operation.has_rounding() => match_call(self),
            _ => Err(MISMATCH),
        }
    }

    /// Every number below the limit rounds to an integer that both `integer` and `i64` hold.
    fn match_range_check(&mut self, integer: IntegerType, format: Format) -> Proof {
        let Template { operands: [source, ..], scratch, .. } = self.template;
        let limit: u64 = match (format, integer) {
            (Format::Single, IntegerType::I32) => 0x4f00_0000,
            (Format::Single, IntegerType::U32) => 0x4f80_0000,
            (Format::Single, _) => 0x5f00_0000,
            (Format::Double, IntegerType::I32) => 0x41df_ffff_ffc0_0000,
            (Format::Double, IntegerType::U32) => 0x41ef_ffff_ffe0_0000,
            (Format::Double, _) => 0x43e0 << 48,
        };
        self.expect_transfer(format, source)?;
        if matches!(integer, IntegerType::U32 | IntegerType::U64) {
            return self.expect(M::Cmp, &[Whole(scratch), Constant(limit)]);
        }
        self.expect(
            M::Add,
            &[if format == Format::Single { Half(scratch) } else { Whole(scratch) }; 2],
        )?;
        self.expect(M::Cmp, &[Whole(scratch), Constant(2 * limit)])
    }

    fn match_rounded_conversion(&mut self, format: Format, rounding: Option<Rounding>) -> Proof {
        let Template { result, operands: [source, ..], scratch, vector_scratch, .. } =
            self.template;
        let [result, source, scratch, temporary] =
            [result, source, scratch, vector_scratch].map(Whole);
        let truncate = select_mnemonic(format, [M::Vcvttss2si, M::Vcvttsd2si]);
        let round = select_mnemonic(format, [M::Vroundss, M::Vroundsd]);
        let mode = match rounding {
            None => {
                return self.expect(
                    select_mnemonic(format, [M::Vcvtss2si, M::Vcvtsd2si]),
                    &[result, source],
                );
            }
            Some(Rounding::TowardZero) => return self.expect(truncate, &[result, source]),
            Some(Rounding::NearestEven) => 0,
            Some(Rounding::Down) => 1,
            Some(Rounding::Up) => 2,
            Some(Rounding::NearestAway) => {
                self.expect(truncate, &[result, source])?;
                self.expect(round, &[temporary, source, source, Immediate(3)])?;
                self.expect(
                    select_mnemonic(format, [M::Vsubss, M::Vsubsd]),
                    &[temporary, source, temporary],
                )?;
                self.expect(select_mnemonic(format, [M::Vaddss, M::Vaddsd]), &[temporary; 3])?;
                self.expect(truncate, &[scratch, temporary])?;
                return self.expect(M::Add, &[result, scratch]);
            }
        };
        self.expect(round, &[temporary, source, source, Immediate(mode)])?;
        self.expect(truncate, &[result, temporary])
    }

    fn match_classification(&mut self, format: Format) -> Proof {
        let Template { result, operands: [source, ..], scratch, .. } = self.template;
        let (table, fraction_bits) =
            (get_class_table(format), if format == Format::Single { 23 } else { 52 });
        self.expect_transfer(format, source)?;
        self.expect(M::Rorx, &[Whole(result), Whole(scratch), Immediate(fraction_bits - 1)])?;
        self.expect(M::And, &[Whole(result), Immediate(table.len() as i64 / 2 - 1)])?;
        self.expect(M::Shl, &[Whole(scratch), Immediate(64 - fraction_bits)])?;
        self.expect(M::Cmp, &[Whole(scratch), Immediate(1)])?;
        self.expect(M::Adc, &[Whole(result); 2])?;
        self.expect(M::Add, &[Whole(result), Constant(table.as_ptr().addr() as u64 / 2)])?;
        self.expect(M::Movzx, &[Half(result), Doubled(result)])
    }
}
