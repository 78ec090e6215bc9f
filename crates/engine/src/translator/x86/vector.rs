//! Encodes the scalar AVX and FMA instructions, and the branches to their slow paths.
//!
//! The masks, blends and roundings have no such form for an upper register.

use gerdt_vm::float::Format;

use super::{Assembler, ConditionCode, HostRegister, Location, Stub, get_extension_bits};

/// Instructions with a `ss` and a `sd` form, by opcode.
#[derive(Clone, Copy)]
pub enum Scalar {
    Sqrt = 0x51,
    Add = 0x58,
    Mul = 0x59,
    /// The format is the operand's.
    Convert = 0x5a,
    Sub = 0x5c,
    Min = 0x5d,
    Div = 0x5e,
    Max = 0x5f,
}

/// The predicates of `vcmpsd`. Only `Equal` raises no flag for a quiet NaN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predicate {
    Equal,
    Less,
    LessOrEqual,
}

/// Bitwise instructions by opcode. A memory operand has 16 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bitwise {
    And = 0x54,
    Or = 0x56,
    Xor = 0x57,
}

/// The operand that a fused multiply-add overwrites.
#[derive(Clone, Copy)]
pub enum FusedForm {
    /// `destination * right + left`.
    Factor = 0x99,
    /// `left * right + destination`.
    Addend = 0xb9,
}

const COMPARISON: u8 = 0x2e;
const SIGNALING_COMPARISON: u8 = 0x2f;
/// Encodes an unused `vvvv` field.
const NO_OPERAND: HostRegister = HostRegister(0);

fn get_scalar_prefix(format: Format) -> u8 {
    if format == Format::Single { 2 } else { 3 }
}

impl Assembler {
    /// `opcode` is the opcode map, the implied prefix and the opcode byte.
    fn emit_vector(
        &mut self,
        opcode: [u8; 3],
        first: HostRegister,
        second: HostRegister,
        third: Location,
    ) {
        let size_bytes = match opcode {
            [_, 1 | 3, _] => 8,
            [_, 2, _] | [_, _, COMPARISON | SIGNALING_COMPARISON] => 4,
            _ => 16,
        };
        self.emit_sized_vector([4, size_bytes], opcode, first, second, third);
    }

    /// `widths` are those for the VEX and for the EVEX encoding. The second is also that of a memory operand.
    fn emit_sized_vector(
        &mut self,
        widths: [u8; 2],
        opcode: [u8; 3],
        first: HostRegister,
        second: HostRegister,
        third: Location,
    ) {
        let is_third_upper = matches!(third, Location::Register(register) if register.is_upper());
        if !first.is_upper() && !second.is_upper() && !is_third_upper {
            return self.emit_vex_instruction(widths[0], opcode, first.0, third, second.0);
        }
        let ([map, prefix, opcode], width) = (opcode, widths[1]);
        let extensions = (get_extension_bits(first.0, third) | u8::from(is_third_upper) << 1) << 5
            | u8::from(first.is_upper()) << 4;
        self.emit_address_prefixes(third);
        self.bytes.extend([
            0x62,
            !extensions & 0xf0 | map,
            u8::from(width == 8) << 7 | (!second.0 & 15) << 3 | 4 | prefix,
            u8::from(!second.is_upper()) << 3,
            opcode,
        ]);
        self.emit_operands(first.0, third, width.into());
    }

    /// Moves `width` bytes, 4 or 8, to or from a vector register. Between two of them it moves all.
    pub(super) fn emit_vector_move(&mut self, width: u8, destination: Location, source: Location) {
        let prefix = if width == 4 { 2 } else { 3 };
        match (destination, source) {
            (Location::Register(to), Location::Register(from)) => match [to, from]
                .map(HostRegister::is_vector)
            {
                [true, true] => self.emit_vector([1, 0, 0x28], to, NO_OPERAND, source),
                [true, false] => {
                    self.emit_sized_vector([width; 2], [1, 1, 0x6e], to, NO_OPERAND, source)
                }
                [false, _] => {
                    self.emit_sized_vector([width; 2], [1, 1, 0x7e], from, NO_OPERAND, destination)
                }
            },
            (Location::Register(to), _) => {
                self.emit_vector([1, prefix, 0x10], to, NO_OPERAND, source)
            }
            (_, Location::Register(from)) => {
                self.emit_vector([1, prefix, 0x11], from, NO_OPERAND, destination)
            }
            _ => unreachable!("one operand is a vector register"),
        }
    }

    /// An instruction with one operand reads `right`, and copies the destination's upper bits from `left`.
    pub fn emit_scalar(
        &mut self,
        kind: Scalar,
        format: Format,
        destination: HostRegister,
        left: HostRegister,
        right: impl Into<Location>,
    ) {
        self.emit_vector(
            [1, get_scalar_prefix(format), kind as u8],
            destination,
            left,
            right.into(),
        );
    }

    pub fn emit_bitwise(
        &mut self,
        kind: Bitwise,
        destination: HostRegister,
        left: HostRegister,
        right: impl Into<Location>,
    ) {
        self.emit_vector([1, 0, kind as u8], destination, left, right.into());
    }

    /// `negations` tells whether the product and whether the addend is negated.
    pub fn emit_fused(
        &mut self,
        form: FusedForm,
        negations: [bool; 2],
        format: Format,
        destination: HostRegister,
        left: HostRegister,
        right: Location,
    ) {
        let opcode = form as u8 + 4 * u8::from(negations[0]) + 2 * u8::from(negations[1]);
        self.emit_sized_vector(
            [format.get_byte_count(); 2],
            [2, 1, opcode],
            destination,
            left,
            right,
        );
    }

    /// Emits `vcomisd` if `is_signaling`, and otherwise `vucomisd`.
    pub fn emit_scalar_comparison(
        &mut self,
        is_signaling: bool,
        format: Format,
        left: HostRegister,
        right: impl Into<Location>,
    ) {
        let opcode = [1, u8::from(format == Format::Double), COMPARISON + u8::from(is_signaling)];
        self.emit_vector(opcode, left, NO_OPERAND, right.into());
    }

    /// Sets every bit of the destination's low element to the result of the comparison.
    pub fn emit_comparison_mask(
        &mut self,
        predicate: Predicate,
        format: Format,
        destination: HostRegister,
        left: HostRegister,
        right: Location,
    ) {
        self.emit_vector([1, get_scalar_prefix(format), 0xc2], destination, left, right);
        self.bytes.push(predicate as u8);
    }

    /// Sets every bit of the destination's low element if `source` is a NaN. It is a quiet comparison.
    pub fn emit_nan_mask(
        &mut self,
        format: Format,
        destination: HostRegister,
        source: HostRegister,
    ) {
        const UNORDERED: u8 = 3;
        self.emit_vector([1, get_scalar_prefix(format), 0xc2], destination, source, source.into());
        self.bytes.push(UNORDERED);
    }

    /// Selects by the sign bit of `mask`. A memory operand has 16 bytes.
    pub fn emit_blend(
        &mut self,
        format: Format,
        destination: HostRegister,
        unset: HostRegister,
        set: Location,
        mask: HostRegister,
    ) {
        let opcode = [3, 1, 0x4a + u8::from(format == Format::Double)];
        self.emit_vector(opcode, destination, unset, set);
        self.bytes.push(mask.0 << 4);
    }

    /// Rounds to an integral value. `mode` has the encoding of MXCSR.
    pub fn emit_rounding(
        &mut self,
        format: Format,
        destination: HostRegister,
        source: HostRegister,
        mode: u8,
    ) {
        let opcode = [3, 1, 0x0a + u8::from(format == Format::Double)];
        self.emit_vector(opcode, destination, source, source.into());
        self.bytes.push(mode);
    }

    /// Converts to a signed integer of 8 bytes: towards zero if `truncates`, and otherwise as MXCSR says.
    pub fn emit_to_integer(
        &mut self,
        format: Format,
        truncates: bool,
        destination: HostRegister,
        source: HostRegister,
    ) {
        let opcode = [1, get_scalar_prefix(format), 0x2d - u8::from(truncates)];
        self.emit_sized_vector([8; 2], opcode, destination, NO_OPERAND, source.into());
    }

    /// Converts a signed integer of `width` bytes.
    pub fn emit_from_integer(
        &mut self,
        format: Format,
        width: u8,
        destination: HostRegister,
        source: HostRegister,
    ) {
        // The conversion would otherwise wait for the destination's previous value.
        self.emit_bitwise(Bitwise::Xor, destination, destination, destination);
        let opcode = [1, get_scalar_prefix(format), 0x2a];
        self.emit_sized_vector([width; 2], opcode, destination, destination, source.into());
    }

    /// Runs `slow_code` if `condition` holds, and otherwise `fast_code`. The slow code lies after all other code.
    pub fn emit_guarded(&mut self, condition: ConditionCode, slow_code: Self, fast_code: &Self) {
        self.bytes.extend([0x0f, 0x80 | condition.0, 0, 0, 0, 0]);
        let branch_end = self.bytes.len();
        self.append_code(fast_code);
        self.stubs.push(Stub { branch_end, join_offset: self.bytes.len(), bytes: slow_code.bytes });
    }

    /// Appends the slow code of every [`Self::emit_guarded`] so far.
    pub fn emit_stubs(&mut self) {
        for Stub { branch_end, join_offset, bytes } in std::mem::take(&mut self.stubs) {
            let distance = (self.bytes.len() - branch_end) as i32;
            self.bytes[branch_end - 4..branch_end].copy_from_slice(&distance.to_le_bytes());
            self.bytes.extend(bytes);
            self.bytes.push(0xe9);
            self.emit_immediate(4, join_offset as i32 - (self.bytes.len() + 4) as i32);
        }
    }
}
