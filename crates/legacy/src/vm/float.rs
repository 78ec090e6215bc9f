//! The F and D extensions' operations, with exact results and exception flags.
//!
//! `rustc_apfloat` rounds. This module adds what it lacks or defines otherwise than RISC-V: NaN
//! propagation, overflow and underflow flags, saturating conversions and the square root.

use std::cmp::Ordering;

use rustc_apfloat::ieee::{DoubleS, IeeeFloat, Semantics, SingleS};
use rustc_apfloat::{Float, FloatConvert, Round, Status, StatusAnd};

/// The bits of `fflags`.
pub mod flag {
    pub const INEXACT: u8 = 1;
    pub const UNDERFLOW: u8 = 2;
    pub const OVERFLOW: u8 = 4;
    pub const DIVIDE_BY_ZERO: u8 = 8;
    pub const INVALID: u8 = 16;
}

/// The upper half of a register that holds a single-precision value.
pub const NAN_BOX: u64 = 0xffff_ffff << 32;

/// An IEEE 754 binary format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Format {
    Single,
    Double,
}

/// A rounding mode. The discriminant is its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rounding {
    NearestEven,
    TowardZero,
    Down,
    Up,
    NearestAway,
}

/// The integer operand or result of a conversion. The discriminant is its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IntegerType {
    I32,
    U32,
    I64,
    U64,
}

/// An operation in one [`Format`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FloatOperation {
    Add,
    Sub,
    Mul,
    Div,
    Sqrt,
    /// `a * b + c` with one rounding.
    MulAdd {
        negates_product: bool,
        negates_addend: bool,
    },
    CopySign,
    CopyNegatedSign,
    XorSign,
    Min,
    Max,
    Eq,
    Lt,
    Le,
    Classify,
    /// The operand has the other format.
    Convert,
    ToInteger(IntegerType),
    FromInteger(IntegerType),
    ToBits,
    FromBits,
}

impl Format {
    /// `byte_count` is 4 or 8.
    pub const fn from_byte_count(byte_count: u8) -> Self {
        if byte_count == 4 { Self::Single } else { Self::Double }
    }

    pub const fn get_byte_count(self) -> u8 {
        match self {
            Self::Single => 4,
            Self::Double => 8,
        }
    }

    pub const fn get_other(self) -> Self {
        match self {
            Self::Single => Self::Double,
            Self::Double => Self::Single,
        }
    }

    pub const fn get_sign_mask(self) -> u64 {
        1 << (8 * self.get_byte_count() - 1)
    }

    /// Returns the bits of the only NaN that arithmetic produces.
    pub const fn get_canonical_nan(self) -> u64 {
        match self {
            Self::Single => 0x7fc0_0000,
            Self::Double => 0x7ff8 << 48,
        }
    }

    /// Returns the register content for the low bytes of `bits`.
    pub const fn box_value(self, bits: u64) -> u64 {
        match self {
            Self::Single => bits | NAN_BOX,
            Self::Double => bits,
        }
    }

    /// Returns the value in `register`. A single without [`NAN_BOX`] is the canonical NaN.
    pub const fn unbox_value(self, register: u64) -> u64 {
        match self {
            Self::Single if register < NAN_BOX => self.get_canonical_nan(),
            Self::Single => register & !NAN_BOX,
            Self::Double => register,
        }
    }
}

impl Rounding {
    /// Decodes an `rm` field or `frm`. The values from 5 on name no mode.
    pub fn from_bits(bits: u8) -> Option<Self> {
        use Rounding::{Down, NearestAway, NearestEven, TowardZero, Up};
        [NearestEven, TowardZero, Down, Up, NearestAway].get(usize::from(bits)).copied()
    }

    fn to_round(self) -> Round {
        match self {
            Self::NearestEven => Round::NearestTiesToEven,
            Self::TowardZero => Round::TowardZero,
            Self::Down => Round::TowardNegative,
            Self::Up => Round::TowardPositive,
            Self::NearestAway => Round::NearestTiesToAway,
        }
    }
}

impl IntegerType {
    pub const ALL: [Self; 4] = [Self::I32, Self::U32, Self::I64, Self::U64];

    /// Returns the smallest and the largest value.
    pub const fn get_bounds(self) -> (i128, i128) {
        match self {
            Self::I32 => (i32::MIN as i128, i32::MAX as i128),
            Self::U32 => (0, u32::MAX as i128),
            Self::I64 => (i64::MIN as i128, i64::MAX as i128),
            Self::U64 => (0, u64::MAX as i128),
        }
    }

    /// Returns the value of this type in `register`.
    pub const fn read_value(self, register: u64) -> i128 {
        match self {
            Self::I32 => register as i32 as i128,
            Self::U32 => register as u32 as i128,
            Self::I64 => register as i64 as i128,
            Self::U64 => register as i128,
        }
    }

    /// Returns the register content for `value`. Both 32-bit types are sign-extended.
    pub const fn to_register(self, value: i128) -> u64 {
        match self {
            Self::I32 | Self::U32 => value as i32 as u64,
            Self::I64 | Self::U64 => value as u64,
        }
    }
}

impl FloatOperation {
    /// Returns the number of source registers.
    pub const fn get_operand_count(self) -> usize {
        match self {
            Self::MulAdd { .. } => 3,
            Self::Sqrt | Self::Classify | Self::Convert | Self::ToBits | Self::FromBits => 1,
            Self::ToInteger(_) | Self::FromInteger(_) => 1,
            _ => 2,
        }
    }

    /// Whether the instruction has an `rm` field.
    pub const fn has_rounding(self) -> bool {
        matches!(self, Self::Add | Self::Sub | Self::Mul | Self::Div | Self::Sqrt)
            || matches!(self, Self::MulAdd { .. } | Self::Convert)
            || matches!(self, Self::ToInteger(_) | Self::FromInteger(_))
    }

    pub const fn reads_integer(self) -> bool {
        matches!(self, Self::FromInteger(_) | Self::FromBits)
    }

    pub const fn writes_integer(self) -> bool {
        matches!(
            self,
            Self::Eq | Self::Lt | Self::Le | Self::Classify | Self::ToInteger(_) | Self::ToBits
        )
    }

    /// Returns the destination register's value and the raised flags, for the source `registers`.
    /// Elements beyond the operand count are ignored.
    pub fn compute_value(
        self,
        format: Format,
        registers: [u64; 3],
        rounding: Rounding,
    ) -> (u64, u8) {
        let (value, flags) = match format {
            Format::Single => compute_in_format::<SingleS>(self, registers, rounding.to_round()),
            Format::Double => compute_in_format::<DoubleS>(self, registers, rounding.to_round()),
        };
        (if self.writes_integer() { value } else { format.box_value(value) }, flags)
    }
}

trait FormatSemantics: Semantics {
    const FORMAT: Format;
    type Other: FormatSemantics;

    fn read_value(register: u64) -> IeeeFloat<Self> {
        Float::from_bits(Self::FORMAT.unbox_value(register).into())
    }
}

impl FormatSemantics for SingleS {
    const FORMAT: Format = Format::Single;
    type Other = DoubleS;
}

impl FormatSemantics for DoubleS {
    const FORMAT: Format = Format::Double;
    type Other = SingleS;
}

/// The precision of `S`, with an exponent range that no operation on two doubles exceeds.
struct Unbounded<S>(S);

impl<S: Semantics> Semantics for Unbounded<S> {
    const BITS: usize = S::PRECISION + Self::EXP_BITS;
    const EXP_BITS: usize = 15;
}

fn compute_in_format<S: FormatSemantics>(
    operation: FloatOperation,
    registers: [u64; 3],
    round: Round,
) -> (u64, u8) {
    let [left, right] = [registers[0], registers[1]].map(|bits| S::FORMAT.unbox_value(bits));
    let sign_mask = S::FORMAT.get_sign_mask();
    let operands = registers.map(S::read_value);
    match operation {
        FloatOperation::CopySign => (left & !sign_mask | right & sign_mask, 0),
        FloatOperation::CopyNegatedSign => (left & !sign_mask | !right & sign_mask, 0),
        FloatOperation::XorSign => (left ^ right & sign_mask, 0),
        FloatOperation::FromBits => (registers[0], 0),
        FloatOperation::ToBits => match S::FORMAT {
            Format::Single => (registers[0] as i32 as u64, 0),
            Format::Double => (registers[0], 0),
        },
        FloatOperation::Classify => (1 << classify_value(operands[0]), 0),
        FloatOperation::Min => select_extreme(operands[0], operands[1], Ordering::Less),
        FloatOperation::Max => select_extreme(operands[0], operands[1], Ordering::Greater),
        FloatOperation::Eq => ((operands[0] == operands[1]).into(), flag_signaling(&operands[..2])),
        FloatOperation::Lt | FloatOperation::Le => match operands[0].partial_cmp(&operands[1]) {
            None => (0, flag::INVALID),
            Some(Ordering::Equal) => ((operation == FloatOperation::Le).into(), 0),
            Some(ordering) => (ordering.is_lt().into(), 0),
        },
        FloatOperation::ToInteger(integer) => convert_to_integer(operands[0], integer, round),
        FloatOperation::FromInteger(integer) => {
            let result = IeeeFloat::<S>::from_i128_r(integer.read_value(registers[0]), round);
            (result.value.to_bits() as u64, flag_inexact(result.status))
        }
        FloatOperation::Convert => {
            compute_rounded::<S::Other, S>(operation, registers.map(S::Other::read_value), round)
        }
        _ => compute_rounded::<S, S>(operation, operands, round),
    }
}

fn flag_signaling<F: Float>(operands: &[F]) -> u8 {
    if operands.iter().any(|operand| operand.is_signaling()) { flag::INVALID } else { 0 }
}

fn flag_inexact(status: Status) -> u8 {
    if status.contains(Status::INEXACT) { flag::INEXACT } else { 0 }
}

/// Returns the index of the bit that `fclass` sets.
fn classify_value(value: impl Float) -> u32 {
    if value.is_nan() {
        return if value.is_signaling() { 8 } else { 9 };
    }
    let classes = [value.is_zero(), value.is_denormal(), value.is_normal()];
    let magnitude = classes.iter().position(|&is_member| is_member).unwrap_or(3) as u32;
    if value.is_negative() { 3 - magnitude } else { 4 + magnitude }
}

/// Returns the operand that compares as `ordering` with the other, where -0 < +0 and a NaN loses.
fn select_extreme<S: FormatSemantics>(
    left: IeeeFloat<S>,
    right: IeeeFloat<S>,
    ordering: Ordering,
) -> (u64, u8) {
    let sign_ordering = right.is_negative().cmp(&left.is_negative());
    let bits = match left.partial_cmp(&right) {
        None if left.is_nan() && right.is_nan() => S::FORMAT.get_canonical_nan().into(),
        None if right.is_nan() => left.to_bits(),
        Some(actual) if actual.then(sign_ordering) == ordering => left.to_bits(),
        _ => right.to_bits(),
    };
    (bits as u64, flag_signaling(&[left, right]))
}

fn convert_to_integer(value: impl Float, integer: IntegerType, round: Round) -> (u64, u8) {
    let (min, max) = integer.get_bounds();
    let result = value.to_i128_r(128, round, &mut false);
    let (value, flags) = match result.value {
        _ if value.is_nan() => (max, flag::INVALID),
        rounded if (min..=max).contains(&rounded) => (rounded, flag_inexact(result.status)),
        _ => (if value.is_negative() { min } else { max }, flag::INVALID),
    };
    (integer.to_register(value), flags)
}

/// Computes an arithmetic `operation` whose operands have the format `S` and whose result has `T`.
fn compute_rounded<S: Semantics, T: FormatSemantics>(
    operation: FloatOperation,
    operands: [IeeeFloat<S>; 3],
    round: Round,
) -> (u64, u8) {
    let used_operands = &operands[..operation.get_operand_count()];
    if used_operands.iter().any(|operand| operand.is_nan()) {
        // As on x86, zero times infinity plus a quiet NaN is not invalid. IEEE 754 allows that and RISC-V
        // does not, but the flag would cost translated code a branch after every fused operation.
        return (T::FORMAT.get_canonical_nan(), flag_signaling(used_operands));
    }
    let StatusAnd { status, value } = round_result::<S, T>(operation, operands, round);
    if value.is_nan() {
        return (T::FORMAT.get_canonical_nan(), flag::INVALID);
    }
    // IEEE 754 defines overflow and tininess by the result with an unbounded exponent range.
    let compare_unbounded = || {
        let unbounded = round_result::<S, Unbounded<T>>(operation, operands, round).value;
        unbounded.abs().partial_cmp(&value.abs().convert(&mut false).value)
    };
    let flags = if status.contains(Status::DIV_BY_ZERO) {
        flag::DIVIDE_BY_ZERO
    } else if !status.contains(Status::INEXACT) {
        0
    } else if value.is_infinite()
        || value.is_largest() && compare_unbounded() == Some(Ordering::Greater)
    {
        flag::INEXACT | flag::OVERFLOW
    } else if !value.is_normal()
        || value.is_smallest_normalized() && compare_unbounded() == Some(Ordering::Less)
    {
        flag::INEXACT | flag::UNDERFLOW
    } else {
        flag::INEXACT
    };
    (value.to_bits() as u64, flags)
}

fn round_result<S: Semantics, T: Semantics>(
    operation: FloatOperation,
    operands: [IeeeFloat<S>; 3],
    round: Round,
) -> StatusAnd<IeeeFloat<T>> {
    let convert =
        |index: usize| -> StatusAnd<IeeeFloat<T>> { operands[index].convert_r(round, &mut false) };
    let left = convert(0);
    match operation {
        FloatOperation::Add => left.value.add_r(convert(1).value, round),
        FloatOperation::Sub => left.value.sub_r(convert(1).value, round),
        FloatOperation::Mul => left.value.mul_r(convert(1).value, round),
        FloatOperation::Div => left.value.div_r(convert(1).value, round),
        FloatOperation::Sqrt => compute_square_root(left.value, round),
        FloatOperation::MulAdd { negates_product, negates_addend } => {
            let factor = if negates_product { -left.value } else { left.value };
            let addend = if negates_addend { -convert(2).value } else { convert(2).value };
            factor.mul_add_r(convert(1).value, addend, round)
        }
        _ => left,
    }
}

fn compute_square_root<S: Semantics>(value: IeeeFloat<S>, round: Round) -> StatusAnd<IeeeFloat<S>> {
    if value.is_zero() || value.is_pos_infinity() {
        return Status::OK.and(value);
    }
    if value.is_negative() {
        return Status::INVALID_OP.and(Float::NAN);
    }
    // The root of this integer has at least 60 bits, so its lowest bit can stand for the remainder.
    let half_shift = (122 - value.ilogb()).div_euclid(2);
    let square = value.scalbn(2 * half_shift).to_u128(128).value;
    let root = square.isqrt();
    IeeeFloat::<S>::from_u128_r(root | u128::from(root * root != square), round)
        .map(|root| root.scalbn(-half_shift))
}
