//! Functions with stack frames, calls of every kind and jump tables.

use gerdt_vm::assembler::*;
use gerdt_vm::layout::PROGRAM_BASE;
use rand::RngExt;

use super::{Generator, get_size};

/// The program starts with a jump to its main loop, and then one jump to each function.
pub const FUNCTION_COUNT: usize = 8;

/// Returns an illegal word that [`link_calls`] replaces by a call.
fn create_call_placeholder(function_index: usize) -> u32 {
    (function_index as u32 + 1) << 8
}

/// Resolves the placeholders in `code`, and fills in the jumps at its start.
pub fn link_calls(code: &mut [u32], function_starts: &[usize]) {
    for (function_index, &start) in function_starts.iter().enumerate() {
        let encode_jump = |link, index: usize| jal(link, 4 * (start as i32 - index as i32));
        code[function_index + 1] = encode_jump(ZERO, function_index + 1);
        let calls = code
            .iter_mut()
            .enumerate()
            .filter(|(_, word)| **word == create_call_placeholder(function_index));
        calls.for_each(|(index, word)| *word = encode_jump(RA, index));
    }
}

impl Generator<'_> {
    /// Generates a function that can call the earlier ones and itself.
    pub fn generate_function(&mut self) -> Vec<u32> {
        let (stack, saved) = (self.stack, self.choose_nonzero_register());
        let mut code = vec![addi(stack, stack, -16), sd(saved, stack, 0), sd(RA, stack, 8)];
        let depth = self.rng.random_range(0..2);
        code.extend([self.generate_sequence(depth), self.generate_checksum()].concat());
        if self.rng.random_ratio(1, 4) {
            code.extend([
                andi(RA, self.checksum, 64),
                bne(RA, ZERO, 12),
                create_call_placeholder(self.function_count),
                fence(),
            ]);
        }
        code.extend([ld(saved, stack, 0), ld(RA, stack, 8), addi(stack, stack, 16)]);
        // Each call is followed by an instruction that its return may skip.
        if self.rng.random_ratio(1, 4) && saved != RA {
            let mask = self.choose_item(&[1, 255]);
            code.extend([
                andi(saved, self.checksum, mask),
                bne(saved, ZERO, 8),
                addi(RA, RA, self.choose_item(&[1, 4])),
            ]);
        }
        code.push(jalr(ZERO, RA, 0));
        self.function_count += 1;
        code
    }

    pub fn generate_function_call(&mut self) -> Vec<u32> {
        let Some(bit_count) = self.function_count.checked_ilog2() else { return Vec::new() };
        let mut code = vec![create_call_placeholder(self.rng.random_range(0..self.function_count))];
        let register = self.choose_nonzero_register();
        if self.rng.random_ratio(1, 3) && register != RA {
            code = self.generate_case_offset(register, bit_count);
            code.extend([
                lui(RA, PROGRAM_BASE as u32 >> 12),
                add(register, register, RA),
                jalr(RA, register, 4),
            ]);
        }
        code.push(self.generate_arithmetic());
        code
    }

    /// Sets `register` to four times a number of `bit_count` bits, which may be mostly 0.
    fn generate_case_offset(&mut self, register: u8, bit_count: u32) -> Vec<u32> {
        let mut code = vec![
            andi(register, self.checksum, self.choose_item(&[0, 0, 0x60, 0x7e3])),
            sltiu(register, register, 1),
        ];
        code.extend([
            mul(register, register, self.checksum),
            andi(register, register, (4 << bit_count) - 4),
        ]);
        code
    }

    /// Generates cases that fall through, and one or two indirect jumps to their table.
    pub fn generate_switch(&mut self) -> Vec<u32> {
        let (register, bit_count) = (self.choose_nonzero_register(), self.rng.random_range(1..4));
        if register == RA {
            return Vec::new();
        }
        let (mut table, mut cases) = (Vec::new(), Vec::new());
        for index in 0..1 << bit_count {
            table.push(jal(ZERO, 4 * ((1 << bit_count) - index) + get_size(&cases)));
            cases.extend(self.generate_idiom());
        }
        let mut code = self.generate_case_offset(register, bit_count);
        code.extend([
            auipc(RA, 0),
            add(register, register, RA),
            self.choose_item(&[fence(), blt(self.checksum, ZERO, 8)]),
        ]);
        code.extend([jalr(ZERO, register, 24), addi(RA, ZERO, 7), jalr(ZERO, register, 24)]);
        [code, table, cases].concat()
    }
}
