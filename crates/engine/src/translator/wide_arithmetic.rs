//! High products and divisions, which x86 computes in `rdx` and `rax`.

use gerdt_vm::instruction::Operation::{self, *};

use super::allocator::BlockEmitter;
use super::equivalence::{DivisionHint, Hint};
use super::ir::Value;
use super::simplifier::get_width;
use super::x86::Source::Immediate;
use super::x86::{
    Arithmetic, Assembler, ConditionCode, HostRegister, Location, RAX, RDX, Shift, Source, Unary,
};

/// Neither operand is in `rax` or `rdx`. Each case expects a copy of the dividend in `rax` and leaves its result there.
#[derive(Clone, Copy)]
struct Division {
    width: u8,
    is_signed: bool,
    is_remainder: bool,
    dividend: Source,
    divisor: Location,
}

impl BlockEmitter<'_> {
    /// Returns the register that holds the result. `expected_divisor` is a prediction, and at least 2.
    pub fn emit_wide(
        &mut self,
        operation: Operation,
        left: Value,
        right: Value,
        expected_divisor: Option<i32>,
        can_fault: bool,
    ) -> HostRegister {
        if operation == Mulhu {
            return self.emit_unsigned_high_product(left, right);
        }
        self.reserve_registers(&[RAX, RDX]);
        let (right, left) = (self.prepare_location(right), self.locate_value(left, 8));
        let assembler = &mut self.assembler;
        assembler.emit_copy(RAX, left);
        if matches!(operation, Mulh | Mulhsu) {
            assembler.emit_unary(
                if operation == Mulh { Unary::Imul } else { Unary::Mul },
                8,
                right,
            );
            if operation == Mulhsu {
                // Read as unsigned, a negative `left` is 2^64 too large, which adds `right` to the high half.
                assembler.emit_copy(RAX, left);
                assembler.emit_shift(Shift::Sar, 8, RAX, 63);
                assembler.emit_arithmetic(Arithmetic::And, 8, RAX, right);
                assembler.emit_arithmetic(Arithmetic::Sub, 8, RDX, RAX);
            }
            return RDX;
        }
        let division = Division {
            width: get_width(operation),
            is_signed: matches!(operation, Div | Rem | Divw | Remw),
            is_remainder: matches!(operation, Rem | Remu | Remw | Remuw),
            dividend: left,
            divisor: right,
        };
        let cases = division.emit_cases(expected_divisor, can_fault);
        let size_bytes = cases.get_size_bytes();
        assembler.add_hint(Hint::Division(DivisionHint {
            operation,
            divisor: right,
            expected_divisor,
            size_bytes,
        }));
        assembler.append_code(&cases);
        RAX
    }

    fn emit_unsigned_high_product(&mut self, mut left: Value, mut right: Value) -> HostRegister {
        if self.find_register(right) == Some(RDX) {
            (left, right) = (right, left);
        }
        self.prepare_fixed_register(left, RDX);
        let source = self.prepare_location(right);
        let result = self.allocate_result(None, 0);
        self.assembler.emit_wide_multiplication(result, result, source);
        result
    }
}

impl Division {
    fn emit_cases(&self, expected_divisor: Option<i32>, can_fault: bool) -> Assembler {
        let mut code = self.emit_general_case();
        // x86 raises an exception for a divisor of 0, and for -1 with the smallest signed dividend.
        // That is the fault of a checked division.
        for special_divisor in (-i32::from(self.is_signed)..=0).filter(|_| !can_fault) {
            let other_cases = std::mem::take(&mut code);
            code.emit_arithmetic(
                Arithmetic::Cmp,
                self.width,
                self.divisor,
                Immediate(special_divisor),
            );
            code.emit_alternatives(
                !ConditionCode::EQUAL,
                &other_cases,
                &self.emit_special_case(special_divisor),
            );
        }
        if let Some(divisor) = expected_divisor {
            let other_cases = std::mem::take(&mut code);
            // A negative dividend turns the compared value into -1.
            code.emit_dividend_extension(self.width);
            code.emit_arithmetic(Arithmetic::Or, self.width, RDX, self.divisor);
            code.emit_arithmetic(Arithmetic::Cmp, self.width, RDX, Immediate(divisor));
            code.emit_alternatives(
                ConditionCode::EQUAL,
                &self.emit_reciprocal_case(divisor),
                &other_cases,
            );
        }
        code
    }

    fn emit_general_case(&self) -> Assembler {
        let mut code = Assembler::default();
        match self.is_signed {
            true => code.emit_dividend_extension(self.width),
            false => code.emit_constant(RDX, 0),
        }
        code.emit_unary(
            if self.is_signed { Unary::Idiv } else { Unary::Div },
            self.width,
            self.divisor,
        );
        code.emit_copy(RAX, if self.is_remainder { RDX } else { RAX }.into());
        code
    }

    /// `divisor` is 0 or -1.
    fn emit_special_case(&self, divisor: i32) -> Assembler {
        let mut code = Assembler::default();
        match (self.is_remainder, divisor) {
            (true, 0) => {}
            (true, _) => code.emit_constant(RAX, 0),
            (false, 0) => code.emit_constant(RAX, u64::MAX),
            (false, _) => code.emit_unary(Unary::Neg, self.width, RAX),
        }
        code
    }

    /// Divides a non-negative dividend by `divisor >= 2`.
    ///
    /// With `b = ceil(log2(divisor))`, `floor(2^(63 + b) / divisor) + 1` fits 64 bits. Its rounding adds
    /// less than `2^-b <= 1 / divisor` to the quotient of a 63-bit dividend, so the floor is exact.
    fn emit_reciprocal_case(&self, divisor: i32) -> Assembler {
        let (mut code, bit_count) = (Assembler::default(), (divisor - 1).ilog2() + 1);
        if self.width == 4 {
            code.emit_extension(4, false, RAX, RAX);
        }
        code.emit_constant(RDX, ((1u128 << (63 + bit_count)) / divisor as u128 + 1) as u64);
        code.emit_wide_multiplication(RAX, RAX, RAX.into());
        code.emit_shift(Shift::Shr, 8, RAX, bit_count as u8 - 1);
        if self.is_remainder {
            code.emit_constant_multiplication(8, RAX, RAX.into(), -divisor);
            code.emit_arithmetic(Arithmetic::Add, 8, RAX, self.dividend);
        }
        code
    }
}
