//! Random programs with floating point.

use gerdt_fuzz::riscv::{
    convert_to_float_access, encode_csr, generate_float, list_atomic_words, list_csr_words,
    list_float_words,
};
use gerdt_vm::Declarations;
use gerdt_vm::assembler::*;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::RAM_BASE;

/// The generated programs read their operands from a table of this size at [`RAM_BASE`].
pub const TABLE_BYTES: u64 = 32 << 10;

/// Advances `s1` through the table by `stride_bytes`, and points `a4` there.
pub fn advance_cursor(stride_bytes: i32) -> Vec<u32> {
    let shift = 64 - TABLE_BYTES.ilog2() as i32;
    vec![addi(S1, S1, stride_bytes), slli(A4, S1, shift), srli(A4, A4, shift), add(A4, A4, S0)]
}

/// Returns a model that handles NaNs.
pub fn build_loop(mut body: Vec<u32>, table: impl Iterator<Item = u64>) -> Vec<u8> {
    body.push(jal(ZERO, -4 * body.len() as i32));
    let mut code = [load_immediate(S0, RAM_BASE), vec![addi(SP, SP, -16)], body].concat();
    code.resize(code.len().max((RAM_BASE - gerdt_vm::layout::PROGRAM_BASE) as usize / 4), 0);
    assert_eq!(get_data_address(code.len()), RAM_BASE);
    let table = table.take(TABLE_BYTES as usize / 8).flat_map(u64::to_le_bytes);
    Declarations { handles_nans: true, ..Declarations::default() }
        .encode_model(&build_extended_elf(&code, &Vec::from_iter(table)))
}

/// Returns a random program over a few registers, with forward branches and calls.
///
/// Its values are mostly ordinary numbers of one format, as in a real program.
pub fn generate_float_program(rng: &mut ChaCha8Rng) -> Vec<u8> {
    const INTEGER_REGISTERS: [u8; 6] = [A0, A1, A2, A3, A5, T0];
    let (float_count, usual_format) = (*[3, 8, 32].choose(rng).unwrap(), rng.random_range(0..2));
    let rare_percent = *[0, 0, 2, 20].choose(rng).unwrap();
    let float_words = list_float_words();
    let mut groups: Vec<Vec<u32>> = Vec::new();
    let mut branches = Vec::new();
    for _ in 0..rng.random_range(3..120) {
        let [rd, rs1, rs2] = [(); 3].map(|()| *INTEGER_REGISTERS.choose(rng).unwrap());
        let [fd, fs1, fs2, fs3] = [(); 4].map(|()| rng.random_range(0..float_count));
        let is_rare = rng.random_ratio(rare_percent, 100);
        let format = usual_format ^ u32::from(is_rare && rng.random());
        let offset = 8 * rng.random_range(0..64);
        let rename = |word: u32, rd: u8, rs1: u8| {
            word & !(31 << 7 | 31 << 15) | u32::from(rd) << 7 | u32::from(rs1) << 15
        };
        let compare = |funct3: u32| {
            0x14 << 27 | format << 25 | u32::from(fs2) << 20 | funct3 << 12 | rename(0x53, rd, fs1)
        };
        groups.push(match rng.random_range(0..24) {
            0..5 => vec![convert_to_float_access([lw, ld][format as usize](fd, A4, offset))],
            5 | 6 => vec![convert_to_float_access([sw, sd][format as usize](fs1, SP, -8 - offset))],
            7 => vec![[add, xor, sub, mulw].choose(rng).unwrap()(rd, rs1, rs2)],
            8 => vec![ld(rd, *[A4, SP].choose(rng).unwrap(), -8 - offset)],
            9 | 10 => {
                branches.push((groups.len(), rd));
                vec![compare(rng.random_range(0..3)), 0]
            }
            // The quiet comparison of gcc.
            11 => vec![
                encode_csr(2, T1, 1, ZERO),
                compare(rng.random_range(0..2)),
                encode_csr(1, ZERO, 1, T1),
            ],
            12 if is_rare => vec![
                andi(rs1, rs1, 0x63),
                rename(*list_csr_words().choose(rng).unwrap(), rd, rs1) & !(1 << 17),
            ],
            // A write of the rounding mode, which seldom changes it.
            12 if rng.random() => vec![
                encode_csr(2, T1, 2, ZERO),
                andi(T2, rs1, 0xff),
                sltiu(T2, T2, 1),
                xor(T1, T1, T2),
                encode_csr(1, ZERO, 2, T1),
            ],
            12 => vec![encode_csr(2, rd, rng.random_range(1..4), ZERO)],
            13 => {
                let atomics =
                    [(); 2].map(|()| rename(*list_atomic_words().choose(rng).unwrap(), rd, T2));
                [vec![addi(T2, SP, -8 - offset % 16)], atomics.into()].concat()
            }
            // Two compressed instructions: c.fldsp or c.fsdsp, and c.mv.
            14 if format == 1 => vec![
                [0x2002 | u32::from(fd) << 7, 0xa002 | u32::from(fs1) << 2][rng.random_range(0..2)]
                    | (0x8002 | u32::from(rd) << 7 | u32::from(rs1) << 2) << 16,
            ],
            _ => {
                let is_usual = |word: u32| {
                    let has_usual_rounding = matches!(word >> 12 & 7, 7)
                        || matches!(word >> 27, 4 | 5 | 0x18 | 0x1c | 0x1e);
                    word >> 25 & 1 == format && (is_rare || has_usual_rounding)
                };
                let word = std::iter::repeat_with(|| *float_words.choose(rng).unwrap())
                    .find(|&word| is_usual(word))
                    .unwrap();
                let (is_fused, funct5) = (word & 0x7f != 0x53, word >> 27);
                let rd = if matches!(funct5, 0x14 | 0x18 | 0x1c) { rd } else { fd };
                let mut word =
                    rename(word, rd, if matches!(funct5, 0x1a | 0x1e) { rs1 } else { fs1 });
                if word >> 20 & 31 == 12 {
                    word = word & !(31 << 20) | u32::from(fs2) << 20;
                }
                vec![if is_fused { word & !(31 << 27) | u32::from(fs3) << 27 } else { word }]
            }
        });
    }
    // A function at the end runs a copy of the last groups, which no branch skips.
    let function = groups[branches.last().map_or(0, |(index, _)| index + 1)..].concat();
    for (index, register) in branches {
        let skipped_count: usize =
            groups[index + 1..].iter().take(rng.random_range(0..5)).map(Vec::len).sum();
        groups[index][1] =
            [beq, bne].choose(rng).unwrap()(register, ZERO, 4 + 4 * skipped_count as i32);
    }
    let call = vec![jal(RA, 12), jal(RA, 8), jal(ZERO, 8 + 4 * function.len() as i32)];
    let body = [
        advance_cursor(8 * rng.random_range(1..20)),
        groups.concat(),
        call,
        function,
        vec![jalr(ZERO, RA, 0)],
    ];
    let generate_value = || match usual_format {
        _ if rng.random_ratio(rare_percent, 100) => generate_float(rng, usual_format == 1),
        0 => u64::from(rng.random_range(-9f32..99.0).to_bits()) * 0x1_0000_0001,
        _ => rng.random_range(-9f64..99.0).to_bits(),
    };
    build_loop(body.concat(), std::iter::repeat_with(generate_value))
}
