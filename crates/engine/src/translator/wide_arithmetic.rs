//! High products and divisions, which x86 computes in `rdx:rax`. Each leaves its value in `rax`.

use gerdt_vm::instruction::Operation;

use super::frame::{SAVED_OPERAND, SAVED_RDX};
use super::statement_emitter::StatementEmitter;
use super::x86::Source::Immediate;
use super::x86::{
    Arithmetic, ConditionCode, HostRegister, Location, RAX, RDX, Shift, Source, Unary,
};

impl StatementEmitter<'_> {
    /// Loads `left` into `rax`, saves `rdx`, and returns a location of `right` other than these two.
    fn prepare_wide_operands(&mut self, left: Source, right: Source) -> Location {
        self.assembler.emit_move(8, SAVED_RDX, RDX);
        self.assembler.emit_move(8, RAX, left);
        match right {
            Source::Location(Location::Register(RDX)) => SAVED_RDX,
            Source::Location(location) => location,
            Immediate(_) => {
                self.assembler.emit_move(8, SAVED_OPERAND, right);
                SAVED_OPERAND
            }
        }
    }

    pub fn emit_high_product(
        &mut self,
        operation: Operation,
        left: Source,
        right: Source,
    ) -> HostRegister {
        let right = self.prepare_wide_operands(left, right);
        self.assembler.emit_unary(
            if operation == Operation::Mulh { Unary::Imul } else { Unary::Mul },
            8,
            right,
        );
        if operation == Operation::Mulhsu {
            // Read as unsigned, a negative `left` is 2^64 too large, which adds `right` to the high half.
            self.assembler.emit_move(8, RAX, locate_saved_operand(left));
            self.assembler.emit_shift(Shift::Sar, 8, RAX, 63);
            self.assembler.emit_arithmetic(Arithmetic::And, 8, RAX, right);
            self.assembler.emit_arithmetic(Arithmetic::Sub, 8, RDX, RAX);
        }
        self.assembler.emit_move(8, RAX, RDX);
        self.assembler.emit_move(8, RDX, SAVED_RDX);
        RAX
    }

    /// Divides the non-negative `left`, which is also in `rax`, by `divisor >= 2`. It overwrites `rdx`.
    ///
    /// With `b = ceil(log2(divisor))`, `ceil(2^(63 + b) / divisor)` fits 64 bits. Its rounding adds less
    /// than `2^-b <= 1 / divisor` to the quotient of a 63-bit dividend, so the floor is exact.
    fn emit_reciprocal_division(
        &mut self,
        width: u8,
        left: Source,
        divisor: i32,
        is_remainder: bool,
    ) {
        let (assembler, bit_count) = (&mut *self.assembler, (divisor - 1).ilog2() + 1);
        if width == 4 {
            assembler.emit_extension(4, false, RAX, RAX);
        }
        assembler.emit_constant(RDX, (1u128 << (63 + bit_count)).div_ceil(divisor as u128) as u64);
        assembler.emit_unary(Unary::Mul, 8, RDX);
        assembler.emit_shift(Shift::Shr, 8, RDX, bit_count as u8 - 1);
        if is_remainder {
            assembler.emit_multiplication(8, RDX, Immediate(divisor));
            assembler.emit_move(8, RAX, locate_saved_operand(left));
            assembler.emit_arithmetic(Arithmetic::Sub, 8, RAX, RDX);
        } else {
            assembler.emit_move(8, RAX, RDX);
        }
    }

    pub fn emit_division(
        &mut self,
        operation: Operation,
        width: u8,
        [left, right]: [Source; 2],
        expected_divisor: Option<i32>,
    ) -> HostRegister {
        use Operation::*;
        let is_remainder = matches!(operation, Rem | Remu | Remw | Remuw);
        let is_signed = matches!(operation, Div | Rem | Divw | Remw);
        let divisor = self.prepare_wide_operands(left, right);
        let [general_case, special_case, end] = [(); 3].map(|()| self.assembler.create_label());
        if let Some(expected) = expected_divisor {
            self.assembler.emit_arithmetic(Arithmetic::Cmp, width, divisor, Immediate(expected));
            self.assembler.emit_branch(!ConditionCode::EQUAL, general_case);
            self.assembler.emit_arithmetic(Arithmetic::Cmp, width, RAX, Immediate(0));
            self.assembler.emit_branch(ConditionCode::LESS, general_case);
            self.emit_reciprocal_division(width, left, expected, is_remainder);
            self.assembler.emit_move(8, RDX, SAVED_RDX);
            self.assembler.emit_jump(end);
        }
        let assembler = &mut *self.assembler;
        assembler.bind_label(general_case);
        // x86 raises an exception for a divisor of 0, and for -1 with the smallest signed dividend.
        for special_divisor in -i32::from(is_signed)..=0 {
            assembler.emit_arithmetic(Arithmetic::Cmp, width, divisor, Immediate(special_divisor));
            assembler.emit_branch(ConditionCode::EQUAL, special_case);
        }
        match is_signed {
            true => assembler.emit_dividend_extension(width),
            false => assembler.emit_arithmetic(Arithmetic::Xor, 4, RDX, RDX),
        }
        assembler.emit_unary(if is_signed { Unary::Idiv } else { Unary::Div }, width, divisor);
        if is_remainder {
            assembler.emit_move(8, RAX, RDX);
        }
        assembler.emit_move(8, RDX, SAVED_RDX);
        assembler.emit_jump(end);

        assembler.bind_label(special_case);
        if is_remainder {
            // `left & !divisor` is `left` for 0, and 0 for -1.
            assembler.emit_arithmetic(Arithmetic::Or, width, RAX, divisor);
            assembler.emit_arithmetic(Arithmetic::Xor, width, RAX, divisor);
        } else {
            // `!((left - 1) & divisor)` is -1 for 0, and `-left` for -1.
            assembler.emit_arithmetic(Arithmetic::Sub, width, RAX, Immediate(1));
            assembler.emit_arithmetic(Arithmetic::And, width, RAX, divisor);
            assembler.emit_unary(Unary::Not, width, RAX);
        }
        assembler.bind_label(end);
        RAX
    }
}

/// Returns where `source` is while `rdx` is borrowed.
fn locate_saved_operand(source: Source) -> Source {
    if source == RDX.into() { SAVED_RDX.into() } else { source }
}
