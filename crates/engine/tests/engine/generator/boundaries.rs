//! Sequences at the boundary of one optimization each, which random instructions almost never form.

use gerdt_vm::assembler::*;
use rand::RngExt;

use super::{Generator, LOADS};

impl Generator<'_> {
    /// The value to check is in the first of `registers`.
    pub fn generate_boundary_case(&mut self, registers: [u8; 4]) -> Vec<u32> {
        match self.rng.random_range(0..4) {
            0 => self.generate_nested_address(registers),
            1 => self.generate_growing_value(registers),
            2 => self.generate_clobbered_flags(registers),
            _ => self.generate_threaded_diamond(registers),
        }
    }

    /// Loads from an index with offsets and shifts, which fold into the address, and extensions, which do not.
    fn generate_nested_address(&mut self, [result, ..]: [u8; 4]) -> Vec<u32> {
        let mut code = vec![sd(self.checksum, self.pointer, 16), andi(result, self.checksum, 3)];
        for _ in 0..3 {
            code.extend(match self.rng.random_range(0..5) {
                0 => vec![
                    xori(result, result, -4),
                    slli(result, result, 48),
                    srli(result, result, 48),
                ],
                1 => vec![addi(result, result, 2)],
                _ => vec![slli(result, result, 1)],
            });
        }
        code.extend([
            add(result, result, self.pointer),
            self.choose_item(&LOADS)(result, result, 0),
        ]);
        code
    }

    /// Masks a value whose bits have just left their known range.
    fn generate_growing_value(&mut self, [result, other, ..]: [u8; 4]) -> Vec<u32> {
        let mask = self.choose_item(&[3, 7, 0x70, 255]);
        let operations =
            [addi(result, result, 1), srl(result, result, other), mul(result, result, other)];
        vec![
            andi(other, self.checksum, 3),
            andi(result, self.checksum, mask),
            self.choose_item(&operations),
            andi(result, result, mask),
        ]
    }

    /// Repeats a comparison after an operation that may change the host's flags.
    fn generate_clobbered_flags(&mut self, [result, flag, other, _]: [u8; 4]) -> Vec<u32> {
        let compare = slt(flag, self.checksum, other);
        let operation =
            self.choose_item(&[mulh, mulhu, mulhsu, divu, rem, sll])(result, flag, self.checksum);
        vec![compare, operation, compare, add(result, result, flag)]
    }

    /// Each predecessor decides the condition of a diamond, which is therefore constant in their copies of it.
    fn generate_threaded_diamond(&mut self, [result, flag, ..]: [u8; 4]) -> Vec<u32> {
        let (checksum, pointer) = (self.checksum, self.pointer);
        let decision = [
            addi(flag, ZERO, 0),
            blt(checksum, ZERO, 12),
            sb(checksum, pointer, 0),
            addi(flag, ZERO, 1),
        ];
        [&decision[..], &[beq(flag, ZERO, 8), addi(result, result, 1)]].concat()
    }
}
