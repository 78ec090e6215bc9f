//! The longer sequences that the translator fuses, and their near misses.

use gerdt_vm::assembler::*;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{BRANCHES, Generator, get_size};

impl Generator<'_> {
    pub fn generate_long_idiom(&mut self) -> Vec<u32> {
        let registers = [(); 4].map(|()| self.choose_nonzero_register());
        let mut code = match self.rng.random_range(0..12) {
            0 => self.generate_byte_gather(registers),
            1 => self.generate_byte_scatter(registers),
            2 => self.generate_carry(registers),
            3 => self.generate_flag_test(registers),
            4 => self.generate_wide_rotation(registers),
            5 => self.generate_word_chain(registers),
            6 => self.generate_constant_division(registers),

            7 => return self.generate_load_pair(registers),
            8 => self.generate_carry_between_flags(registers),

            9 => return self.generate_diamond(),
            _ => self.generate_boundary_case(registers),
        };
        if self.rng.random_ratio(1, 4) {
            let access = self.choose_item(&[sb, sw, lbu])(
                registers[3],
                self.pointer,
                self.rng.random_range(0..8),
            );
            let intruders = [self.generate_arithmetic(), access];
            code.insert(self.rng.random_range(0..code.len()), self.choose_item(&intruders));
        }
        code.push(add(self.checksum, self.checksum, registers[0]));
        code
    }

    /// Returns the size of the parts of a value, and each part's offset in memory and shift in the value.
    fn choose_parts(&mut self) -> (usize, Vec<(i32, u32)>) {
        let (part_bytes, part_count) =
            self.choose_item(&[(1, 2), (1, 4), (1, 4), (1, 8), (2, 2), (2, 4), (4, 2)]);
        let is_big_endian = self.rng.random_ratio(1, 3);
        let get_part = |index: u32| {
            let position = if is_big_endian { part_count - 1 - index } else { index };
            ((index * part_bytes) as i32, 8 * position * part_bytes)
        };
        let mut parts: Vec<_> = (0..part_count).map(get_part).collect();
        parts.shuffle(self.rng);
        parts[0].0 += self.choose_item(&[0, 0, 0, 0, 0, 0, 1, -1]);
        (part_bytes.ilog2() as usize, parts)
    }

    fn generate_byte_gather(&mut self, [result, part, source, _]: [u8; 4]) -> Vec<u32> {
        let ((size_class, parts), is_from_register) =
            (self.choose_parts(), self.rng.random_ratio(1, 4));
        let mut code = vec![addi(result, ZERO, 0)];
        for (offset, shift) in parts {
            let load = self.choose_item(&[
                [lbu, lhu, lwu],
                [lbu, lhu, lwu],
                [lbu, lhu, lwu],
                [lb, lh, lw],
            ])[size_class];
            code.extend(match is_from_register {
                true => vec![srli(part, source, ((8 * offset) & 63) as _), andi(part, part, 255)],
                false => vec![load(part, self.pointer, offset)],
            });
            let shift_left = if shift < 32 { self.choose_item(&[slli, slli, slliw]) } else { slli };
            code.extend([
                shift_left(part, part, shift as _),
                self.choose_item(&[or, or, or, or, or, add, addw, xor])(result, result, part),
            ]);
        }
        code
    }

    /// Combines two adjacent bytes whose loads may differ in their base, their width or their block.
    fn generate_load_pair(&mut self, [result, part, ..]: [u8; 4]) -> Vec<u32> {
        let (pointer, checksum) = (self.pointer, self.checksum);
        let mut code =
            vec![sd(checksum, pointer, -1), self.choose_item(&[lbu, lhu, ld])(result, pointer, 0)];
        code.extend(match self.rng.random_range(0..3) {
            0 => vec![sb(ZERO, pointer, 1), bne(checksum, pointer, 8), ebreak()],
            _ => Vec::new(),
        });
        code.extend(vec![addi(part, pointer, 3); self.rng.random_range(1..9)]);
        code.push(self.choose_item(&[lbu, lhu, ld])(part, self.choose_item(&[pointer, part]), 1));
        code.extend([add(checksum, checksum, part), andi(part, part, 255), slli(part, part, 8)]);
        code.extend([
            andi(result, result, 255),
            or(result, result, part),
            add(checksum, checksum, result),
        ]);
        code
    }

    /// The second comparison can reuse the host's flags only if nothing has changed them.
    fn generate_carry_between_flags(&mut self, [result, carry, left, right]: [u8; 4]) -> Vec<u32> {
        let mut code = vec![slt(result, left, right), sltu(carry, self.checksum, left)];
        code.extend([
            add(result, result, carry),
            slt(carry, left, right),
            sub(result, result, carry),
        ]);
        code
    }

    /// Rotates a word with shifts of either width, and uses one half or both of the result.
    fn generate_wide_rotation(&mut self, [result, low, source, _]: [u8; 4]) -> Vec<u32> {
        let (amount, error) = (self.rng.random_range(1..32), self.choose_item(&[0, 0, 0, 1]));
        let mut code = vec![self.choose_item(&[srli, srli, srai])(
            source,
            self.checksum,
            self.choose_item(&[31, 32, 32, 33]),
        )];
        code.push(self.choose_item(&[srli, srliw])(low, source, amount));
        code.push(self.choose_item(&[slli, slli, slliw])(result, source, 32 - amount - error));
        code.push(self.choose_item(&[or, or, xor, and])(result, result, low));
        code.push(self.choose_item(&[or, xor, and])(
            result,
            result,
            self.choose_item(&[self.checksum, low, ZERO]),
        ));
        code.push(self.generate_operation([result, result, source]));
        code
    }

    fn generate_byte_scatter(&mut self, [result, part, source, _]: [u8; 4]) -> Vec<u32> {
        let ((size_class, parts), mut code) = (self.choose_parts(), Vec::new());
        for (offset, shift) in parts {
            let shift_right =
                if shift < 32 { self.choose_item(&[srli, srli, srliw, sraiw]) } else { srli };
            code.extend([
                shift_right(part, source, shift as _),
                [sb, sh, sw][size_class](part, self.pointer, offset),
            ]);
        }
        code.push(ld(result, self.pointer, 0));
        code
    }

    fn generate_carry(&mut self, [high, low, addend, carry]: [u8; 4]) -> Vec<u32> {
        let [compare, combine] =
            [[sltu, sltu, sltu, slt], [add, add, addw, sub]].map(|items| self.choose_item(&items));
        let mut code = vec![
            mulhu(high, self.checksum, addend),
            add(low, low, addend),
            compare(carry, low, addend),
        ];
        code.extend([
            combine(carry, carry, high),
            add(high, carry, self.choose_nonzero_register()),
        ]);
        code
    }

    fn generate_flag_test(&mut self, [result, flag, left, right]: [u8; 4]) -> Vec<u32> {
        // The operands often differ only in their upper halves.
        let mut code = vec![
            slli(left, self.checksum, self.choose_item(&[0, 31, 32, 63])),
            add(left, left, right),
        ];
        code.push(self.choose_item(&[sub, subw, xor, and, slt, sltu])(flag, left, right));
        for _ in 0..self.rng.random_range(0..3) {
            let mask = self.choose_immediate();
            code.push(self.choose_item(&[
                sltiu(flag, flag, 1),
                sltu(flag, ZERO, flag),
                xori(flag, flag, 1),
                addiw(flag, flag, 0),
                andi(flag, flag, mask),
            ]));
        }
        code.extend([
            self.choose_item(&[beq, bne, beq, bne, blt])(flag, ZERO, 8),
            self.choose_item(&[ld, addi])(result, self.pointer, 8),
        ]);
        code
    }

    /// Exercises the known bits, on which dropped extensions and masks rely.
    fn generate_word_chain(&mut self, [result, other, ..]: [u8; 4]) -> Vec<u32> {
        let mut code = Vec::new();
        for register in [result, other] {
            let amount = self.choose_item(&[1, 31, 32, 33, 34, 47, 48, 49, 55, 56, 57, 63]);
            code.push(self.choose_item(&[srli, srli, srai, slli])(register, self.checksum, amount));
        }
        for _ in 0..3 {
            code.push(self.generate_operation([result, result, other]));
            let amount = self.choose_item(&[16, 24]);
            code.extend(match self.rng.random_range(0..6) {
                0 => vec![
                    slliw(other, result, amount),
                    self.choose_item(&[srliw, sraiw])(
                        other,
                        other,
                        amount - self.choose_item(&[0, 0, 1]),
                    ),
                ],
                1 => vec![
                    slli(other, result, 32),
                    self.choose_item(&[srli, srai])(other, other, self.rng.random_range(29..36)),
                ],
                2 => vec![addiw(other, result, 0)],
                3 => vec![
                    addiw(other, result, 1),
                    slli(other, other, 32),
                    srli(other, other, 32),
                    addi(other, other, -3),
                ],
                _ => Vec::new(),
            });
        }
        code
    }

    /// The dividend is a multiple of the divisor or its neighbour, where a wrong reciprocal shows.
    fn generate_constant_division(&mut self, [result, divisor, ..]: [u8; 4]) -> Vec<u32> {
        let (power, value) = (1u64 << self.rng.random_range(0..33), self.rng.random::<u64>());
        let [divide, reduce] =
            self.choose_item(&[[div, rem], [divu, remu], [divw, remw], [divuw, remuw]]);
        let mut code = load_immediate(
            divisor,
            self.choose_item(&[power - 1, power, power + 1, value % power]),
        );
        code.extend([reduce(result, self.checksum, divisor), sub(result, self.checksum, result)]);
        code.push(addi(
            result,
            self.choose_item(&[result, result, result, ZERO]),
            self.rng.random_range(-1..2),
        ));
        code.push(self.choose_item(&[divide, reduce])(result, result, divisor));
        code
    }

    fn generate_diamond(&mut self) -> Vec<u32> {
        let [untaken, taken] = [(); 2].map(|()| {
            Vec::from_iter((0..self.rng.random_range(0..4)).map(|_| self.generate_arithmetic()))
        });
        let branch = self.choose_item(&BRANCHES)(
            self.checksum,
            self.choose_registers::<1>()[0],
            get_size(&untaken) + 8,
        );
        [vec![branch], untaken, vec![jal(ZERO, get_size(&taken) + 4)], taken].concat()
    }
}
