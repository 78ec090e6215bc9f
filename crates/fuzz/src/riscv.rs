//! Instructions and operands for the tests of machine version 2.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// Returns each instruction of F and D other than a load or a store, with each rounding mode.
/// Its `rd` is 10, and its source registers are 11, 12 and 13.
pub fn list_float_words() -> Vec<u32> {
    const ROUNDINGS: &[u32] = &[0, 1, 2, 3, 4, 7];
    let mut words = Vec::new();
    for format in [0, 1] {
        let mut add_words =
            |opcode: u32, funct5: u32, rs2_values: &[u32], funct3_values: &[u32]| {
                let base = funct5 << 27 | format << 25 | 11 << 15 | 10 << 7 | opcode;
                for rs2 in rs2_values {
                    words
                        .extend(funct3_values.iter().map(|funct3| base | rs2 << 20 | funct3 << 12));
                }
            };
        for opcode in [0x43, 0x47, 0x4b, 0x4f] {
            add_words(opcode, 13, &[12], ROUNDINGS);
        }
        (0..4).for_each(|funct5| add_words(0x53, funct5, &[12], ROUNDINGS));
        add_words(0x53, 0x04, &[12], &[0, 1, 2]);
        add_words(0x53, 0x05, &[12], &[0, 1]);
        add_words(0x53, 0x08, &[1 - format], ROUNDINGS);
        add_words(0x53, 0x0b, &[0], ROUNDINGS);
        add_words(0x53, 0x14, &[12], &[0, 1, 2]);
        add_words(0x53, 0x18, &[0, 1, 2, 3], ROUNDINGS);
        add_words(0x53, 0x1a, &[0, 1, 2, 3], ROUNDINGS);
        add_words(0x53, 0x1c, &[0], &[0, 1]);
        add_words(0x53, 0x1e, &[0], &[0]);
    }
    words
}

/// Returns each instruction of A, with `rd` 10, the address in register 14 and the operand in 12.
pub fn list_atomic_words() -> Vec<u32> {
    let encode = |funct5: u32, funct3: u32| {
        let rs2 = if funct5 == 2 { 0 } else { 12 };
        funct5 << 27 | rs2 << 20 | 14 << 15 | funct3 << 12 | 10 << 7 | 0x2f
    };
    let operations = [0, 1, 2, 3, 4, 8, 12, 16, 20, 24, 28];
    operations.into_iter().flat_map(|funct5| [encode(funct5, 2), encode(funct5, 3)]).collect()
}

/// Returns each CSR instruction for each CSR, with `rd` 10 and the register or immediate 11.
pub fn list_csr_words() -> Vec<u32> {
    let list_words = |csr| [1, 2, 3, 5, 6, 7].map(|funct3| encode_csr(funct3, 10, csr, 11));
    (1..=3).flat_map(list_words).collect()
}

/// Encodes a CSR instruction. `funct3` 1 writes and 2 sets, and `csr` 1 is `fflags`, 2 `frm` and 3 `fcsr`.
pub fn encode_csr(funct3: u32, rd: u8, csr: u32, source: u8) -> u32 {
    csr << 20 | u32::from(source) << 15 | funct3 << 12 | u32::from(rd) << 7 | 0x73
}

/// Converts the encoding of `lw`, `ld`, `sw` or `sd` to that of `flw`, `fld`, `fsw` or `fsd`.
pub fn convert_to_float_access(word: u32) -> u32 {
    word | 4
}

/// Returns `flw`, `fld`, `fsw` and `fsd` of register 10 or 12 at the address in register 14.
pub fn list_float_access_words() -> Vec<u32> {
    let accesses = [10 << 7 | 0x07, 12 << 20 | 0x27];
    accesses
        .into_iter()
        .flat_map(|word| [2, 3].map(|funct3| word | 14 << 15 | funct3 << 12))
        .collect()
}

/// Returns register contents that reach the edge cases of the instruction `word`.
pub fn generate_operands(rng: &mut ChaCha8Rng, word: u32) -> [u64; 3] {
    let (is_operation, funct5) = (word & 0x7f == 0x53, word >> 27);
    if !matches!(word & 0x7f, 0x43..=0x53) || is_operation && matches!(funct5, 0x1a | 0x1e) {
        return [(); 3].map(|()| generate_significand(rng, 64));
    }
    let is_double = (word >> 25 & 1 == 1) != (is_operation && funct5 == 0x08);
    let mut operands = [(); 3].map(|()| generate_float(rng, is_double));
    // An operand of almost the same magnitude cancels, and gives a quotient near 1.
    if rng.random_ratio(1, 8) {
        let sign = u64::from(rng.random::<bool>()) << if is_double { 63 } else { 31 };
        operands[rng.random_range(1..3)] = operands[0] ^ sign ^ rng.random_range(0..4);
    }
    operands
}

/// Returns a register with a value whose exponent and significand are mostly extreme.
pub fn generate_float(rng: &mut ChaCha8Rng, is_double: bool) -> u64 {
    let (fraction_bits, bias): (u32, u64) = if is_double { (52, 1023) } else { (23, 127) };
    let offsets = [0, 0, 0, 1, 2, 23, 24, 30, 31, 32, 52, 53, 62, 63, 64, 126, 127, bias / 2];
    let offset = *offsets.choose(rng).expect("the list is not empty");
    let exponent = match rng.random_range(0..10) {
        0 | 1 => rng.random_range(0..3),
        2 => 2 * bias + 1 - rng.random_range(0..3),
        3 | 4 => bias + offset,
        5..=7 => bias.saturating_sub(offset + rng.random_range(0..2)),
        _ => rng.random_range(0..=2 * bias),
    };
    let sign = u64::from(rng.random::<bool>()) * (2 * bias + 2);
    let bits = (sign | exponent) << fraction_bits | generate_significand(rng, fraction_bits);
    match is_double {
        true => bits,
        false if rng.random_ratio(1, 50) => bits | generate_significand(rng, 32) << 32,
        false => bits | u64::MAX << 32,
    }
}

/// Returns `bit_count` bits, which are mostly runs of equal bits.
fn generate_significand(rng: &mut ChaCha8Rng, bit_count: u32) -> u64 {
    let [high, low] = [(); 2].map(|()| 1u64 << rng.random_range(0..bit_count));
    let bits = match rng.random_range(0..7) {
        0 | 1 => 0,
        2 => rng.random_range(0..4),
        3 => high | low,
        4 => high.wrapping_sub(low),
        5 => high - 1,
        _ => rng.random(),
    };
    (if rng.random_ratio(2, 5) { !bits } else { bits }) & u64::MAX >> (64 - bit_count)
}
