//! Keyed BLAKE3 of many short inputs, one per SIMD lane.
//!
//! The `blake3` crate batches only inputs of one length that is a multiple of 64 bytes, and rows
//! have any length. The compiler vectorizes the loop over lanes in [`compress_lanes`].

use std::ops::Range;

use gerdt_types::Hash;

const LANE_COUNT: usize = 16;
/// Fewer inputs are hashed faster one at a time.
const MIN_BATCH_COUNT: usize = 3;
const BLOCK_BYTES: usize = blake3::BLOCK_LEN;

/// Whole blocks are loaded, so a buffer needs this much after an input that ends inside a block.
pub const PADDING_BYTES: usize = BLOCK_BYTES;
/// The block at offset `BLOCK_BYTES - n` keeps the first `n` bytes of another.
static LENGTH_MASKS: [[u8; BLOCK_BYTES]; 2] = [[u8::MAX; BLOCK_BYTES], [0; BLOCK_BYTES]];

const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;
const INITIAL_WORDS: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// The arguments of one compression per lane, indexed by word and then by lane.
#[derive(Default)]
#[repr(align(64))]
struct Lanes {
    chaining_values: [[u32; LANE_COUNT]; 8],
    blocks: [[u32; LANE_COUNT]; 16],
    block_lengths: [u32; LANE_COUNT],
    flags: [u32; LANE_COUNT],
}

/// Returns `blake3::keyed_hash(key, &buffer[input])` for each of `inputs`.
pub fn hash_batch(key: &[u8; 32], buffer: &[u8], inputs: &[Range<usize>]) -> Vec<Hash> {
    let mut hashes = vec![Hash([0; 32]); inputs.len()];
    // The inputs of one group have equally many blocks, so that no lane waits for another.
    let mut groups = [([0; LANE_COUNT], 0); blake3::CHUNK_LEN / BLOCK_BYTES];
    let mut hash_indexes = |indexes: &[usize]| match indexes.len() {
        MIN_BATCH_COUNT.. => hash_group(key, buffer, inputs, indexes, &mut hashes),
        _ => {
            for &index in indexes {
                hashes[index] = blake3::keyed_hash(key, &buffer[inputs[index].clone()]).into();
            }
        }
    };
    for (index, input) in inputs.iter().enumerate() {
        let Some((indexes, count)) = groups.get_mut(get_last_block_index(input)) else {
            hash_indexes(&[index]);
            continue;
        };
        indexes[*count] = index;
        *count = (*count + 1) % LANE_COUNT;
        if *count == 0 {
            hash_indexes(indexes);
        }
    }
    groups.iter().for_each(|(indexes, count)| hash_indexes(&indexes[..*count]));
    hashes
}

fn get_last_block_index(input: &Range<usize>) -> usize {
    input.len().saturating_sub(1) / BLOCK_BYTES
}

/// Hashes the `inputs` at `indexes`, which are single chunks of equally many blocks.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn hash_group(
    key: &[u8; 32],
    buffer: &[u8],
    inputs: &[Range<usize>],
    indexes: &[usize],
    hashes: &mut [Hash],
) {
    let mut lanes = Lanes::default();
    for (words, bytes) in lanes.chaining_values.iter_mut().zip(key.as_chunks().0) {
        words.fill(u32::from_le_bytes(*bytes));
    }
    let last_block_index = get_last_block_index(&inputs[indexes[0]]);
    for block_index in 0..=last_block_index {
        for (lane, &index) in indexes.iter().enumerate() {
            let start = inputs[index].start + block_index * BLOCK_BYTES;
            let length = (inputs[index].end - start).min(BLOCK_BYTES);
            let block = load_block(&buffer[start..]);
            let mask = load_block(&LENGTH_MASKS.as_flattened()[BLOCK_BYTES - length..]);
            lanes.blocks[lane] = std::array::from_fn(|index| block[index] & mask[index]);
            lanes.block_lengths[lane] = length as u32;
        }
        transpose_words(&mut lanes.blocks);
        let start_flags = if block_index == 0 { CHUNK_START } else { 0 };
        let end_flags = if block_index == last_block_index { CHUNK_END | ROOT } else { 0 };
        lanes.flags.fill(KEYED_HASH | start_flags | end_flags);
        compress_lanes(&mut lanes);
    }
    lanes.blocks[..8].copy_from_slice(&lanes.chaining_values);
    transpose_words(&mut lanes.blocks);
    for (words, &index) in lanes.blocks.iter().zip(indexes) {
        for (bytes, word) in hashes[index].0.as_chunks_mut().0.iter_mut().zip(words) {
            *bytes = word.to_le_bytes();
        }
    }
}

#[inline(always)]
fn load_block(bytes: &[u8]) -> [u32; 16] {
    let words = bytes[..BLOCK_BYTES].as_chunks().0;
    std::array::from_fn(|index| u32::from_le_bytes(words[index]))
}

/// Transposes by four interleavings, which compile to shuffles. A plain loop compiles to gathers.
#[inline(always)]
fn transpose_words(matrix: &mut [[u32; 16]; 16]) {
    let mut buffer = [[0; 16]; 16];
    for _ in 0..2 {
        interleave_halves(matrix, &mut buffer);
        interleave_halves(&buffer, matrix);
    }
}

#[inline(always)]
fn interleave_halves(input: &[[u32; 16]; 16], output: &mut [[u32; 16]; 16]) {
    let (first, second) = std::hint::black_box(input).as_flattened().split_at(128);
    let pairs = output.as_flattened_mut().as_chunks_mut().0;
    for (pair, (first, second)) in pairs.iter_mut().zip(first.iter().zip(second)) {
        *pair = [*first, *second];
    }
}

/// Applies BLAKE3's compression function, with counter 0, to each lane.
#[inline(always)]
fn compress_lanes(lanes: &mut Lanes) {
    for lane in 0..LANE_COUNT {
        let (mut state, mut message) = ([0; 16], [0; 16]);
        for (word, words) in message.iter_mut().zip(&lanes.blocks) {
            *word = words[lane];
        }
        for (word, words) in state.iter_mut().zip(&lanes.chaining_values) {
            *word = words[lane];
        }
        state[8..12].copy_from_slice(&INITIAL_WORDS);
        (state[14], state[15]) = (lanes.block_lengths[lane], lanes.flags[lane]);
        // Only an innermost loop is vectorized, so the seven rounds must not form one.
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        for (index, words) in lanes.chaining_values.iter_mut().enumerate() {
            words[lane] = state[index] ^ state[index + 8];
        }
    }
}

#[inline(always)]
fn apply_round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let words = *message;
    mix_words(state, [0, 4, 8, 12], words[0], words[1]);
    mix_words(state, [1, 5, 9, 13], words[2], words[3]);
    mix_words(state, [2, 6, 10, 14], words[4], words[5]);
    mix_words(state, [3, 7, 11, 15], words[6], words[7]);
    mix_words(state, [0, 5, 10, 15], words[8], words[9]);
    mix_words(state, [1, 6, 11, 12], words[10], words[11]);
    mix_words(state, [2, 7, 8, 13], words[12], words[13]);
    mix_words(state, [3, 4, 9, 14], words[14], words[15]);
    for (word, index) in message.iter_mut().zip(&MESSAGE_PERMUTATION) {
        *word = words[*index];
    }
}

/// BLAKE3's function G.
#[inline(always)]
fn mix_words(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    state[a] = state[a].wrapping_add(first).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(16);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(12);
    state[a] = state[a].wrapping_add(second).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(8);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(7);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_of_every_length_match_keyed_hash() {
        let key = std::array::from_fn(|index| index as u8 + 1);
        let bytes = Vec::from_iter((0..4000u32).map(|index| (index * index % 251) as u8));
        // The lengths are a permutation of 0..1100, which crosses the chunk boundary.
        let inputs = Vec::from_iter((0..1100).map(|index| index..index + index * 7 % 1100));
        for count in (0..40).chain([inputs.len()]) {
            let inputs = &inputs[..count];
            let expected = inputs
                .iter()
                .map(|input| Hash::from(blake3::keyed_hash(&key, &bytes[input.clone()])));
            assert_eq!(hash_batch(&key, &bytes, inputs), Vec::from_iter(expected));
        }
    }
}
