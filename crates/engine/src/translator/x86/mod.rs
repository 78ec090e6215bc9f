//! Encodes the few x86-64 instructions that the translator emits. A `width` is in bytes.

mod vector;

pub use self::vector::{Bitwise, FusedForm, Predicate, Scalar};
use super::equivalence::Hint;

/// The 16 general registers by their encoding, the 16 vector registers of AVX, and the 16 *upper* ones of AVX-512.
pub const HOST_REGISTER_COUNT: usize = 48;
/// One bit per [`HostRegister`].
pub type HostMask = u64;
pub const UPPER_REGISTERS: HostMask = 0xffff << 32;

/// An index below [`HOST_REGISTER_COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HostRegister(pub u8);

pub const RAX: HostRegister = HostRegister(0);
pub const RDX: HostRegister = HostRegister(2);
pub const RSP: HostRegister = HostRegister(4);
pub const RBP: HostRegister = HostRegister(5);
pub const RDI: HostRegister = HostRegister(7);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryOperand {
    pub base: Option<HostRegister>,
    pub index: Option<HostRegister>,
    pub shift: u8,
    pub offset: i32,
    /// The address is computed modulo 2^32 and added to the GS base, so it cannot leave the guest's reservation.
    pub is_guest: bool,
    /// Whether a guest's address keeps its upper half after all.
    pub is_wide: bool,
}

/// The operand that a ModRM byte addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    Register(HostRegister),
    Memory(MemoryOperand),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Location(Location),
    Immediate(i32),
}

/// Whether the processor has [`UPPER_REGISTERS`], with every instruction that the translator applies to them.
pub fn has_upper_registers() -> bool {
    is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("avx512dq")
}

impl HostRegister {
    pub fn get_mask(self) -> HostMask {
        1 << self.0
    }

    pub const fn from_vector_index(index: u8) -> Self {
        Self(16 + index)
    }

    pub fn is_vector(self) -> bool {
        self.0 >= 16
    }

    pub fn is_upper(self) -> bool {
        self.get_mask() & UPPER_REGISTERS != 0
    }
}

impl MemoryOperand {
    pub const fn from_offset(base: HostRegister, offset: i32) -> Self {
        Self { base: Some(base), index: None, shift: 0, offset, is_guest: false, is_wide: false }
    }
}

impl Location {
    pub fn is_vector(self) -> bool {
        matches!(self, Self::Register(register) if register.is_vector())
    }

    pub const fn from_offset(base: HostRegister, offset: i32) -> Self {
        Self::Memory(MemoryOperand::from_offset(base, offset))
    }
}

impl Source {
    /// Returns the registers that reading this operand uses.
    pub fn get_register_mask(self) -> HostMask {
        match self {
            Self::Immediate(_) => 0,
            Self::Location(Location::Register(register)) => register.get_mask(),
            Self::Location(Location::Memory(MemoryOperand { base, index, .. })) => {
                base.map_or(0, HostRegister::get_mask) | index.map_or(0, HostRegister::get_mask)
            }
        }
    }
}

impl From<HostRegister> for Location {
    fn from(register: HostRegister) -> Self {
        Self::Register(register)
    }
}

impl<T: Into<Location>> From<T> for Source {
    fn from(location: T) -> Self {
        Self::Location(location.into())
    }
}

/// Two-operand instructions by opcode extension.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arithmetic {
    Add = 0,
    Or = 1,
    AddCarry = 2,
    And = 4,
    Sub = 5,
    Xor = 6,
    Cmp = 7,
}

/// Shifts by opcode extension.
#[derive(Clone, Copy)]
pub enum Shift {
    Shl = 4,
    Shr = 5,
    Sar = 7,
}

/// One-operand instructions by opcode and extension.
#[derive(Clone, Copy)]
pub enum Unary {
    Pop = 0x8f0,
    Neg = 0xf73,
    Mul = 0xf74,
    Imul = 0xf75,
    Div = 0xf76,
    Idiv = 0xf77,
    Call = 0xff2,
    Jmp = 0xff4,
    Push = 0xff6,
}

#[derive(Clone, Copy)]
pub struct ConditionCode(u8);

impl ConditionCode {
    pub const BELOW: Self = Self(2);
    pub const EQUAL: Self = Self(4);
    pub const ABOVE: Self = Self(7);
    pub const PARITY: Self = Self(10);
    pub const LESS: Self = Self(12);
    pub const GREATER: Self = Self(15);
}

impl std::ops::Not for ConditionCode {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// The index of a fragment of code or of a jump table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label(pub usize);

/// A displacement of `width` bytes that ends at offset `end`, as its instruction does.
#[derive(Clone, Copy)]
struct Relocation {
    end: usize,
    width: u8,
    target: Label,
    addend: i32,
}

/// The slow path of the branch that ends at `branch_end`.
#[derive(Clone)]
struct Stub {
    branch_end: usize,
    join_offset: usize,
    bytes: Vec<u8>,
}

/// Position-independent code.
#[derive(Clone, Default)]
pub struct Assembler {
    bytes: Vec<u8>,
    relocations: Vec<Relocation>,
    stubs: Vec<Stub>,
    /// By offset.
    pub hints: Vec<(usize, Hint)>,
}

impl Assembler {
    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn append_code(&mut self, code: &Self) {
        let move_relocation = |&relocation: &Relocation| Relocation {
            end: self.bytes.len() + relocation.end,
            ..relocation
        };
        self.relocations.extend(code.relocations.iter().map(move_relocation));
        self.hints
            .extend(code.hints.iter().map(|&(offset, hint)| (self.bytes.len() + offset, hint)));
        self.stubs.extend(code.stubs.iter().map(|stub| Stub {
            branch_end: self.bytes.len() + stub.branch_end,
            join_offset: self.bytes.len() + stub.join_offset,
            bytes: stub.bytes.clone(),
        }));
        self.bytes.extend(&code.bytes);
    }

    /// Describes the instructions that follow.
    pub fn add_hint(&mut self, hint: Hint) {
        self.hints.push((self.bytes.len(), hint));
    }

    /// Returns the code, given the offset of each label from its start.
    pub fn link_code(mut self, label_offsets: &[usize]) -> Vec<u8> {
        for Relocation { end, width, target, addend } in self.relocations {
            let displacement = label_offsets[target.0] as i32 - end as i32 + addend;
            assert!(
                width == 4 || i8::try_from(displacement).is_ok(),
                "a short jump reaches its target"
            );
            self.bytes[end - usize::from(width)..end]
                .copy_from_slice(&displacement.to_le_bytes()[..width.into()]);
        }
        self.bytes
    }

    /// Emits prefixes, `opcode` and the operands. `field` is a register or an opcode extension.
    fn emit_instruction(&mut self, width: u8, opcode: &[u8], field: u8, location: Location) {
        self.emit_address_prefixes(location);
        if width == 2 {
            self.bytes.push(0x66);
        }
        let rex = u8::from(width == 8) << 3 | get_extension_bits(field, location);
        // Without REX, byte registers 4 to 7 would be AH to BH.
        if rex != 0
            || width == 1
                && (field >= 4 || matches!(location, Location::Register(HostRegister(4..))))
        {
            self.bytes.push(0x40 | rex);
        }
        self.bytes.extend(opcode);
        self.emit_operands(field, location, 1);
    }

    fn emit_address_prefixes(&mut self, location: Location) {
        if let Location::Memory(MemoryOperand { is_guest: true, is_wide, .. }) = location {
            self.bytes.push(0x65);
            self.bytes.extend((!is_wide).then_some(0x67));
        }
    }

    /// Emits a BMI2 or AVX instruction. `opcode` is the opcode map, the implied prefix and the opcode byte.
    fn emit_vex_instruction(
        &mut self,
        width: u8,
        opcode: [u8; 3],
        field: u8,
        location: Location,
        third_operand: u8,
    ) {
        let [map, prefix, opcode] = opcode;
        let width_and_operand = u8::from(width == 8) << 7 | (!third_operand & 15) << 3;
        let inverted_extensions = !get_extension_bits(field, location) << 5;
        self.emit_address_prefixes(location);
        if map == 1 && width != 8 && inverted_extensions & 0x60 == 0x60 {
            self.bytes.extend([
                0xc5,
                inverted_extensions & 0x80 | width_and_operand | prefix,
                opcode,
            ]);
        } else {
            self.bytes.extend([
                0xc4,
                inverted_extensions | map,
                width_and_operand | prefix,
                opcode,
            ]);
        }
        self.emit_operands(field, location, 1);
    }

    /// The processor multiplies a displacement of one byte by `scale`.
    fn emit_operands(&mut self, field: u8, location: Location, scale: i32) {
        const SIB: u8 = 4;
        const NO_INDEX: u8 = 4;
        const NO_BASE: u8 = 5;
        let pack_fields = |high: u8, middle: u8, low: u8| high << 6 | (middle & 7) << 3 | low & 7;
        let memory = match location {
            Location::Register(register) => {
                return self.bytes.push(pack_fields(3, field, register.0));
            }
            Location::Memory(memory) => memory,
        };
        let base = memory.base.map_or(NO_BASE, |register| register.0 & 7);
        let (mode, offset_width) = match memory.offset {
            _ if memory.base.is_none() => (0, 4),
            0 if base != NO_BASE => (0, 0),
            offset if offset % scale == 0 && i8::try_from(offset / scale).is_ok() => (1, 1),
            _ => (2, 4),
        };
        if memory.index.is_some() || memory.base.is_none() || base == SIB {
            let index = memory.index.map_or(NO_INDEX, |register| register.0);
            self.bytes
                .extend([pack_fields(mode, field, SIB), pack_fields(memory.shift, index, base)]);
        } else {
            self.bytes.push(pack_fields(mode, field, base));
        }
        self.emit_immediate(
            offset_width,
            memory.offset / if offset_width == 1 { scale } else { 1 },
        );
    }

    fn emit_immediate(&mut self, width: u8, value: i32) {
        self.bytes.extend(&value.to_le_bytes()[..width.min(4).into()]);
    }

    /// Emits `mov`, which leaves the flags unchanged. At most one operand is in memory.
    pub fn emit_move(
        &mut self,
        width: u8,
        destination: impl Into<Location>,
        source: impl Into<Source>,
    ) {
        let size_bit = u8::from(width > 1);
        match (destination.into(), source.into()) {
            (destination, Source::Location(source))
                if destination.is_vector() || source.is_vector() =>
            {
                self.emit_vector_move(width, destination, source)
            }
            (Location::Register(register), Source::Immediate(value @ 0..)) => {
                self.emit_constant(register, value as u64)
            }
            (destination, Source::Immediate(value)) => {
                self.emit_instruction(width, &[0xc6 | size_bit], 0, destination);
                self.emit_immediate(width, value);
            }
            (destination, Source::Location(source)) => {
                self.emit_two_operands(width, 0x88 | size_bit, destination, source)
            }
        }
    }

    /// Emits a 64-bit `mov`, unless `source` is `destination`.
    pub fn emit_copy(&mut self, destination: HostRegister, source: Source) {
        if source != destination.into() {
            self.emit_move(8, destination, source);
        }
    }

    fn emit_two_operands(
        &mut self,
        width: u8,
        opcode: u8,
        destination: Location,
        source: Location,
    ) {
        match (destination, source) {
            (Location::Register(register), _) => {
                self.emit_instruction(width, &[opcode | 2], register.0, source)
            }
            (_, Location::Register(register)) => {
                self.emit_instruction(width, &[opcode], register.0, destination)
            }
            _ => unreachable!("x86 has no instruction with two memory operands"),
        }
    }

    /// Emits the shortest `mov` of `value`.
    pub fn emit_constant(&mut self, destination: HostRegister, value: u64) {
        let is_wide = u32::try_from(value).is_err();
        if is_wide && let Ok(value) = i32::try_from(value as i64) {
            return self.emit_move(8, destination, Source::Immediate(value));
        }
        self.emit_register_prefix(is_wide, destination);
        self.bytes.push(0xb8 | destination.0 & 7);
        self.bytes.extend(&value.to_le_bytes()[..if is_wide { 8 } else { 4 }]);
    }

    /// Emits the REX prefix of an instruction whose opcode includes `register`.
    fn emit_register_prefix(&mut self, is_wide: bool, register: HostRegister) {
        let rex = u8::from(is_wide) << 3 | register.0 >> 3;
        self.bytes.extend((rex != 0).then_some(0x40 | rex));
    }

    pub fn emit_byte_swap(&mut self, width: u8, register: HostRegister) {
        self.emit_register_prefix(width == 8, register);
        self.bytes.extend([0x0f, 0xc8 | register.0 & 7]);
    }

    /// Extends `width` bytes of `source` to 64 bits.
    pub fn emit_extension(
        &mut self,
        width: u8,
        is_signed: bool,
        destination: HostRegister,
        source: impl Into<Location>,
    ) {
        let (prefix_width, opcode): (u8, &[u8]) = match (width, is_signed) {
            (1, false) => (1, &[0x0f, 0xb6]),
            (1, true) => (8, &[0x0f, 0xbe]),
            (2, false) => (4, &[0x0f, 0xb7]),
            (2, true) => (8, &[0x0f, 0xbf]),
            (4, true) => (8, &[0x63]),
            _ => (width, &[0x8b]),
        };
        self.emit_instruction(prefix_width, opcode, destination.0, source.into());
    }

    /// Emits `prefetcht0`. `prefetcht1` has no effect on some pages (journal/engine-prefetching.md).
    pub fn emit_prefetch(&mut self, address: MemoryOperand) {
        self.emit_instruction(4, &[0x0f, 0x18], 1, Location::Memory(address));
    }

    pub fn emit_lea(&mut self, width: u8, destination: HostRegister, address: MemoryOperand) {
        self.emit_instruction(width, &[0x8d], destination.0, Location::Memory(address));
    }

    /// At most one operand is in memory.
    pub fn emit_arithmetic(
        &mut self,
        kind: Arithmetic,
        width: u8,
        destination: impl Into<Location>,
        source: impl Into<Source>,
    ) {
        match source.into() {
            Source::Immediate(value) => {
                let (opcode, immediate_width) =
                    if i8::try_from(value).is_ok() { (0x83, 1) } else { (0x81, 4) };
                self.emit_instruction(width, &[opcode], kind as u8, destination.into());
                self.emit_immediate(immediate_width, value);
            }
            Source::Location(source) => {
                self.emit_two_operands(width, (kind as u8) << 3 | 1, destination.into(), source)
            }
        }
    }

    /// At most one operand is in memory.
    pub fn emit_test(&mut self, width: u8, left: Location, right: Source) {
        match (left, right) {
            (_, Source::Immediate(value)) => {
                self.emit_instruction(width, &[0xf7], 0, left);
                self.emit_immediate(4, value);
            }
            (Location::Register(register), Source::Location(other))
            | (other, Source::Location(Location::Register(register))) => {
                self.emit_instruction(width, &[0x85], register.0, other)
            }
            _ => unreachable!("x86 has no instruction with two memory operands"),
        }
    }

    pub fn emit_exchange(&mut self, left: HostRegister, right: HostRegister) {
        self.emit_instruction(8, &[0x87], left.0, right.into());
    }

    pub fn emit_multiplication(&mut self, width: u8, destination: HostRegister, source: Location) {
        self.emit_instruction(width, &[0x0f, 0xaf], destination.0, source);
    }

    pub fn emit_constant_multiplication(
        &mut self,
        width: u8,
        destination: HostRegister,
        source: Location,
        factor: i32,
    ) {
        self.emit_instruction(width, &[0x69], destination.0, source);
        self.emit_immediate(4, factor);
    }

    /// Emits `mulx`, the unsigned product of `rdx` and `source`. If `low` is `high`, it gets the high half.
    pub fn emit_wide_multiplication(
        &mut self,
        high: HostRegister,
        low: HostRegister,
        source: Location,
    ) {
        self.emit_vex_instruction(8, [2, 3, 0xf6], high.0, source, low.0);
    }

    pub fn emit_shift(&mut self, kind: Shift, width: u8, destination: HostRegister, amount: u8) {
        self.emit_instruction(width, &[0xc1], kind as u8, destination.into());
        self.bytes.push(amount);
    }

    pub fn emit_variable_shift(
        &mut self,
        kind: Shift,
        width: u8,
        destination: HostRegister,
        source: Location,
        amount: HostRegister,
    ) {
        let prefix = match kind {
            Shift::Shl => 1,
            Shift::Sar => 2,
            Shift::Shr => 3,
        };
        self.emit_vex_instruction(width, [2, prefix, 0xf7], destination.0, source, amount.0);
    }

    pub fn emit_right_rotation(
        &mut self,
        width: u8,
        destination: HostRegister,
        source: Location,
        amount: u8,
    ) {
        self.emit_vex_instruction(width, [3, 3, 0xf0], destination.0, source, 0);
        self.bytes.push(amount);
    }

    pub fn emit_unary(&mut self, kind: Unary, width: u8, operand: impl Into<Location>) {
        self.emit_instruction(width, &[(kind as u16 >> 4) as u8], kind as u8 & 7, operand.into());
    }

    /// Sets `destination` to 1 if `condition` holds, and otherwise to 0.
    pub fn emit_condition_value(&mut self, condition: ConditionCode, destination: HostRegister) {
        self.emit_constant(destination, 0);
        self.emit_instruction(1, &[0x0f, 0x90 | condition.0], 0, destination.into());
    }

    pub fn emit_conditional_move(
        &mut self,
        condition: ConditionCode,
        destination: HostRegister,
        source: impl Into<Location>,
    ) {
        self.emit_instruction(8, &[0x0f, 0x40 | condition.0], destination.0, source.into());
    }

    /// Emits `cdq` or `cqo`.
    pub fn emit_dividend_extension(&mut self, width: u8) {
        self.bytes.extend([0x40 | width & 8, 0x99]);
    }

    pub fn emit_return(&mut self) {
        self.bytes.push(0xc3);
    }

    pub fn emit_call(&mut self, target: Label) {
        self.emit_relative(&[0xe8], 4, target, 0);
    }

    /// With `is_short`, the displacement has 8 bits.
    pub fn emit_jump(&mut self, target: Label, is_short: bool) {
        match is_short {
            true => self.emit_relative(&[0xeb], 1, target, 0),
            false => self.emit_relative(&[0xe9], 4, target, 0),
        }
    }

    /// With `is_short`, the displacement has 8 bits.
    pub fn emit_branch(&mut self, condition: ConditionCode, target: Label, is_short: bool) {
        match is_short {
            true => self.emit_relative(&[0x70 | condition.0], 1, target, 0),
            false => self.emit_relative(&[0x0f, 0x80 | condition.0], 4, target, 0),
        }
    }

    /// Runs `met_code` if `condition` holds, and otherwise `unmet_code`. Both are shorter than 126 bytes.
    pub fn emit_alternatives(
        &mut self,
        condition: ConditionCode,
        met_code: &Self,
        unmet_code: &Self,
    ) {
        let encode_distance =
            |size_bytes| i8::try_from(size_bytes).expect("the code is short") as u8;
        self.bytes.extend([0x70 | condition.0, encode_distance(unmet_code.get_size_bytes() + 2)]);
        self.append_code(unmet_code);
        self.bytes.extend([0xeb, encode_distance(met_code.get_size_bytes())]);
        self.append_code(met_code);
    }

    /// Emits a `lea` of the address of `label` plus `addend`.
    pub fn emit_label_address(&mut self, destination: HostRegister, label: Label, addend: i32) {
        let opcode = [0x48 | destination.0 >> 3 << 2, 0x8d, (destination.0 & 7) << 3 | 5];
        self.emit_relative(&opcode, 4, label, addend);
    }

    /// Adds the 8 bytes at `label` to `destination`.
    pub fn emit_word_addition(&mut self, destination: HostRegister, label: Label) {
        let opcode = [0x48 | destination.0 >> 3 << 2, 0x03, (destination.0 & 7) << 3 | 5];
        self.emit_relative(&opcode, 4, label, 0);
    }

    fn emit_relative(&mut self, opcode: &[u8], width: u8, target: Label, addend: i32) {
        self.bytes.extend(opcode);
        self.emit_immediate(width, 0);
        self.relocations.push(Relocation { end: self.bytes.len(), width, target, addend });
    }
}

/// Returns the R, X and B bits of a REX prefix.
fn get_extension_bits(field: u8, location: Location) -> u8 {
    let (index, base) = match location {
        Location::Register(register) => (None, Some(register)),
        Location::Memory(memory) => (memory.index, memory.base),
    };
    let get_high_bit =
        |register: Option<HostRegister>| register.map_or(0, |register| register.0 >> 3 & 1);
    (field >> 3 & 1) << 2 | get_high_bit(index) << 1 | get_high_bit(base)
}
