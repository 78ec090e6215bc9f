//! Random programs in which one wrong value changes the final state.
//!
//! They mix every instruction with near misses of the sequences that the translator fuses, inside
//! random loops, branches, calls and computed jumps. A checksum register accumulates random registers
//! and drives the control flow.

mod boundaries;
pub mod floats;
mod functions;
mod idioms;
pub mod valid;

use gerdt_vm::assembler::*;
use gerdt_vm::instruction::Register;
use gerdt_vm::layout::v1::{OUTPUT_END, RESULT_BASE};
use gerdt_vm::layout::*;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use self::functions::{FUNCTION_COUNT, link_calls};

type Encoder<T> = fn(Register, Register, T) -> u32;

const OPERATIONS: [Encoder<Register>; 28] = [
    add, sub, sll, slt, sltu, xor, srl, sra, or, and, mul, mulh, mulhsu, mulhu, div, divu, rem,
    remu, addw, subw, sllw, srlw, sraw, mulw, divw, divuw, remw, remuw,
];
const IMMEDIATE_OPERATIONS: [Encoder<i32>; 7] = [addi, slti, sltiu, xori, ori, andi, addiw];
const LOADS: [Encoder<i32>; 7] = [lb, lh, lw, ld, lbu, lhu, lwu];
const STORES: [Encoder<i32>; 4] = [sb, sh, sw, sd];
const BRANCHES: [Encoder<i32>; 6] = [beq, bne, blt, bge, bltu, bgeu];
const EDGE_VALUES: [u64; 10] =
    [0, 1, 63, 0xffff, 1 << 31, 1 << 32, 1 << 63, !0 >> 32, !0 << 31, !0];

/// Generated code is padded to this length, so that the RAM's addresses are constants.
const CODE_WORD_COUNT: usize = 16 << 10;
pub const RAM_BASE: u64 = PROGRAM_BASE + 4 * CODE_WORD_COUNT as u64;
pub const MEMORY_BYTES: u64 = 2 << 20;
/// A boundary between write-tracking regions, inside RAM.
const REGION_BOUNDARY: u64 = 2 << 20;

struct Generator<'a> {
    rng: &'a mut ChaCha8Rng,
    checksum: Register,
    /// Its low half points to writable memory.
    pointer: Register,
    stack: Register,
    registers: Vec<Register>,
    /// The functions generated so far.
    function_count: usize,
    can_trap: bool,
}

/// Generates an endless loop. If `can_trap`, it rarely accesses the edge of a memory range.
pub fn generate_code(rng: &mut ChaCha8Rng, can_trap: bool) -> Vec<u32> {
    let address = *[RAM_BASE + 0x4000, REGION_BOUNDARY, RESULT_BASE + 0x4000].choose(rng).unwrap();
    generate_program(rng, can_trap, address, 0)
}

/// Generates an endless loop that accesses memory near `address`, which may be a bounded pointer and moves by
/// `drift` in each iteration.
pub fn generate_drifting_code(rng: &mut ChaCha8Rng, address: u64, drift: i32) -> Vec<u32> {
    generate_program(rng, false, address, drift)
}

fn generate_program(rng: &mut ChaCha8Rng, can_trap: bool, address: u64, drift: i32) -> Vec<u32> {
    // An ordinary pointer's upper bits are ignored.
    let start = if address >> 32 == 0 { address | rng.random::<u64>() << 32 } else { address };
    let mut registers: Vec<Register> = (2..32).collect();
    registers.shuffle(rng);
    let [checksum, pointer, stack] = [(); _].map(|()| registers.pop().unwrap());
    registers.truncate(*[2, 6, 12, 27, 27].choose(rng).unwrap());
    registers.extend([ZERO, RA]);
    let prologue =
        [load_immediate(pointer, start), load_immediate(stack, RAM_BASE + MEMORY_BYTES / 2)];
    let mut generator =
        Generator { rng, checksum, pointer, stack, registers, function_count: 0, can_trap };
    let (mut code, mut function_starts) = (vec![0; 1 + FUNCTION_COUNT], Vec::new());
    for _ in 0..FUNCTION_COUNT {
        function_starts.push(code.len());
        code.extend(generator.generate_function());
    }
    code[0] = jal(ZERO, get_size(&code));
    code.extend(prologue.concat());
    let body = [
        generator.generate_sequence(3),
        generator.generate_sequence(3),
        generator.generate_checksum(),
        vec![addi(pointer, pointer, drift)],
    ]
    .concat();
    code.extend(body.iter().chain([&jal(ZERO, -get_size(&body))]));
    link_calls(&mut code, &function_starts);
    code.resize(CODE_WORD_COUNT, 0);
    code
}

fn get_size(code: &[u32]) -> i32 {
    4 * code.len() as i32
}

impl Generator<'_> {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(self.rng).unwrap()
    }

    fn choose_registers<const N: usize>(&mut self) -> [Register; N] {
        let candidates = [(); 4].map(|()| *self.registers.choose(self.rng).unwrap());
        [(); N].map(|()| self.choose_item(&candidates))
    }

    fn choose_nonzero_register(&mut self) -> Register {
        self.choose_registers::<1>()[0].max(RA)
    }

    fn choose_immediate(&mut self) -> i32 {
        let value = self.rng.random_range(-2048..2048);
        self.choose_item(&[0, 1, -1, 255, 128, -128, value, value, value])
    }

    /// The result is short enough for a branch to skip.
    fn generate_sequence(&mut self, depth: u32) -> Vec<u32> {
        let mut code = Vec::new();
        for _ in 0..self.choose_item(&[1, 2, 5, 12, 40]) {
            let part = match self.rng.random_range(0..if depth == 0 { 16 } else { 24 }) {
                0..4 => vec![self.generate_arithmetic()],
                4..6 => self.generate_checksum(),
                6 => load_immediate(self.choose_nonzero_register(), self.choose_item(&EDGE_VALUES)),
                7..10 => self.generate_idiom(),
                10..12 => self.generate_access(),
                12..16 => self.generate_long_idiom(),
                16..18 => self.generate_function_call(),
                18 => self.generate_switch(),
                _ => self.generate_control_flow(depth - 1),
            };
            if code.len() + part.len() < 1000 {
                code.extend(part);
            }
        }
        code
    }

    fn generate_arithmetic(&mut self) -> u32 {
        let [rd, rs1, rs2] = self.choose_registers();
        let rs1 = self.choose_item(&[rs1, rs1, self.checksum]);
        self.generate_operation([rd, rs1, rs2])
    }

    fn generate_operation(&mut self, [rd, rs1, rs2]: [Register; 3]) -> u32 {
        match self.rng.random_range(0..8) {
            0 => self.choose_item(&[lui, auipc])(rd, self.rng.random_range(0..1 << 20)),
            1 => self.choose_item(&[slli, srli, srai])(rd, rs1, self.rng.random_range(0..64)),
            2 => self.choose_item(&[slliw, srliw, sraiw])(rd, rs1, self.rng.random_range(0..32)),
            3 => self.choose_item(&IMMEDIATE_OPERATIONS)(rd, rs1, self.choose_immediate()),
            _ => self.choose_item(&OPERATIONS)(rd, rs1, rs2),
        }
    }

    /// Adds one register to the checksum and permutes it.
    fn generate_checksum(&mut self) -> Vec<u32> {
        let (checksum, register) = (self.checksum, self.choose_nonzero_register());
        let mut code = vec![add(checksum, checksum, register), addi(checksum, checksum, 1)];
        for shift in [slli(register, checksum, 13), srli(register, checksum, 7)] {
            code.extend([shift, xor(checksum, checksum, register)]);
        }
        code
    }

    fn generate_idiom(&mut self) -> Vec<u32> {
        let [rd, source, first, second] = self.choose_registers();
        let (amount, error) = (self.rng.random_range(1..32), self.choose_item(&[0, 0, 0, 1]));
        let combination = self.choose_item(&[or, xor, add, addw])(rd, first, second);
        let width = self.choose_item(&[32, 32, 40, 48, 56]);
        let mut code = match self.rng.random_range(0..10) {
            // Liveness decides whether the second instruction needs the first one's sign extension.
            7.. => vec![
                addw(first, source, self.checksum),
                self.generate_operation([rd, first, second]),
            ],
            0 => vec![
                slli(first, source, amount),
                srli(second, source, 64 - amount - error),
                combination,
            ],
            1 => vec![
                srliw(first, source, amount),
                slliw(second, source, 32 - amount - error),
                combination,
            ],
            2 => vec![
                slli(first, source, width),
                self.choose_item(&[srli, srai])(rd, first, width - error * (amount % 5)),
            ],
            3 => vec![self.choose_item(&[slli, slliw])(first, source, amount % 5), combination],
            4 => vec![
                self.choose_item(&[addi, addiw])(first, source, self.choose_immediate()),
                combination,
            ],
            5 => vec![
                self.choose_item(&BRANCHES)(first, source, 8),
                self.choose_item(&OPERATIONS)(rd, first, second),
            ],
            _ => vec![
                self.choose_item(&BRANCHES)(first, second, 12),
                self.choose_item(&[fence(), addiw(first, source, amount), combination]),
                self.choose_item(&[
                    addi(rd, source, error),
                    slli(rd, first, 2),
                    andi(rd, first, 255),
                    combination,
                ]),
            ],
        };
        if self.rng.random_ratio(1, 3) {
            code.insert(self.rng.random_range(1..code.len()), self.generate_arithmetic());
        }
        code.push(add(self.checksum, self.checksum, rd));
        // Fusion needs dead intermediate values.
        code.extend(
            [first, second]
                .map(|register| xori(register, self.checksum, amount))
                .iter()
                .skip(error as usize),
        );
        code
    }

    fn generate_access(&mut self) -> Vec<u32> {
        let ([value, source], address) = (self.choose_registers(), self.choose_nonzero_register());
        let (access, offset) =
            (self.choose_item(&[&LOADS[..], &STORES].concat()), self.choose_immediate());
        let shift = self.rng.random_range(0..4);
        let scaling = match self.rng.random_range(0..4) {
            0 => return vec![access(value, self.pointer, offset)],
            1 => {
                let base = self.choose_item(&[
                    PROGRAM_BASE + PAGE_BYTES,
                    INPUT_BASE,
                    PARAMETERS_BASE,
                    DATA_BASE,
                ]);
                return [
                    load_immediate(address, base),
                    vec![self.choose_item(&LOADS)(value, address, offset)],
                ]
                .concat();
            }
            2 => vec![slli(address, address, shift)],
            _ => vec![slli(address, address, 32), srli(address, address, 32 - shift)],
        };
        let sum = self.choose_item(&[add, addw])(address, address, self.pointer);
        [vec![sraiw(address, source, 21)], scaling, vec![sum, access(value, address, offset)]]
            .concat()
    }

    fn generate_control_flow(&mut self, depth: u32) -> Vec<u32> {
        let ([left, right], register) = (self.choose_registers(), self.choose_nonzero_register());
        let body = self.generate_sequence(depth);
        let size = get_size(&body);
        match self.rng.random_range(0..10) {
            0..2 => [vec![self.choose_item(&BRANCHES)(left, right, size + 4)], body].concat(),
            // A rare path is an exit at first.
            8.. => [
                vec![
                    srli(register, self.checksum, self.rng.random_range(54..64)),
                    bne(register, ZERO, size + 4),
                ],
                body,
            ]
            .concat(),
            2 => self.generate_call(),
            // The target lies inside a block unless the skipped instruction is the first.
            3 => {
                let offset = self.choose_item(&[8, 9, 12, 13]);
                [
                    vec![
                        auipc(register, 0),
                        jalr(left, register, offset),
                        self.generate_arithmetic(),
                    ],
                    body,
                ]
                .concat()
            }
            4 if self.can_trap => self.generate_rare_trap(),
            _ => {
                let body =
                    [body, self.generate_checksum(), vec![andi(register, self.checksum, 24)]]
                        .concat();
                [body.clone(), vec![bne(register, ZERO, -get_size(&body))]].concat()
            }
        }
    }

    fn generate_call(&mut self) -> Vec<u32> {
        let (register, body) = (self.choose_nonzero_register(), self.generate_sequence(0));
        let link = self.choose_item(&[RA, register]);
        let size = get_size(&body);
        [
            vec![jal(link, 8), jal(ZERO, size + 12)],
            body,
            vec![auipc(link, 0), jalr(ZERO, link, -size - 4)],
        ]
        .concat()
    }

    fn generate_rare_trap(&mut self) -> Vec<u32> {
        const EDGES: [u64; 7] = [
            0,
            PROGRAM_BASE,
            RAM_BASE,
            RAM_BASE + MEMORY_BYTES,
            RESULT_BASE,
            OUTPUT_END,
            ADDRESS_SPACE_BYTES,
        ];
        let ([value], register) = (self.choose_registers(), self.choose_nonzero_register());
        let access = self.choose_item(&[lh, ld, sb, sw, sd, jalr])(
            value,
            register,
            self.rng.random_range(-8..2),
        );
        let body = match self.rng.random_range(0..8) {
            0 => exit_program(0),
            1 => vec![self.choose_item(&[0, ebreak(), jal(value, 2), beq(ZERO, ZERO, 6)])],
            _ => [load_immediate(register, self.choose_item(&EDGES)), vec![access, lui(value, 1)]]
                .concat(),
        };
        [vec![srli(register, self.checksum, 56), bne(register, ZERO, get_size(&body) + 4)], body]
            .concat()
    }
}
