//! Keyed BLAKE3 of many short inputs, one per SIMD lane.
//!
//! The `blake3` crate batches only inputs of one length that is a multiple of 64 bytes, and rows
//! have any length. The compiler vectorizes the loop over lanes in [`compress_lanes`].

use gerdt_types::Hash;

const LANE_COUNT: usize = 16;
/// Fewer inputs are hashed faster one at a time.
const MIN_BATCH_COUNT: usize = 3;
const BLOCK_BYTES: usize = blake3::BLOCK_LEN;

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

/// Returns `blake3::keyed_hash(key, input)` for each of `inputs`.
pub fn hash_batch(key: &[u8; 32], inputs: &[&[u8]]) -> Vec<Hash> {
    let mut hashes = vec![Hash([0; 32]); inputs.len()];
    // The inputs of one group have equally many blocks, so that no lane waits for another.
    let mut groups = [([0; LANE_COUNT], 0); blake3::CHUNK_LEN / BLOCK_BYTES];
    let mut hash_indexes = |indexes: &[usize]| match indexes.len() {
        MIN_BATCH_COUNT.. => hash_group(key, inputs, indexes, &mut hashes),
        _ => {
            for &index in indexes {
                hashes[index] = blake3::keyed_hash(key, inputs[index]).into();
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

fn get_last_block_index(input: &[u8]) -> usize {
    input.len().saturating_sub(1) / BLOCK_BYTES
}

/// Hashes the `inputs` at `indexes`, which are single chunks of equally many blocks.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn hash_group(key: &[u8; 32], inputs: &[&[u8]], indexes: &[usize], hashes: &mut [Hash]) {
    let mut lanes = Lanes::default();
    for (words, bytes) in lanes.chaining_values.iter_mut().zip(key.as_chunks().0) {
        words.fill(u32::from_le_bytes(*bytes));
    }
    let last_block_index = get_last_block_index(inputs[indexes[0]]);
    for block_index in 0..=last_block_index {
        let mut blocks = [[[0; 4]; 16]; LANE_COUNT];
        for (lane, &index) in indexes.iter().enumerate() {
            let remainder = &inputs[index][block_index * BLOCK_BYTES..];
            let block = blocks[lane].as_flattened_mut();
            match remainder.first_chunk::<BLOCK_BYTES>() {
                Some(bytes) => block.copy_from_slice(bytes),
                None => block[..remainder.len()].copy_from_slice(remainder),
            }
            lanes.block_lengths[lane] = remainder.len().min(BLOCK_BYTES) as u32;
        }
        for (lane, block) in blocks.iter().enumerate() {
            for (words, bytes) in lanes.blocks.iter_mut().zip(block) {
                words[lane] = u32::from_le_bytes(*bytes);
            }
        }
        let start_flags = if block_index == 0 { CHUNK_START } else { 0 };
        let end_flags = if block_index == last_block_index { CHUNK_END | ROOT } else { 0 };
        lanes.flags.fill(KEYED_HASH | start_flags | end_flags);
        compress_lanes(&mut lanes);
    }
    for (lane, &index) in indexes.iter().enumerate() {
        for (bytes, words) in
            hashes[index].0.as_chunks_mut().0.iter_mut().zip(&lanes.chaining_values)
        {
            *bytes = words[lane].to_le_bytes();
        }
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
        let inputs = Vec::from_iter((0..1100).map(|index| &bytes[index..][..index * 7 % 1100]));
        for count in (0..40).chain([inputs.len()]) {
            let inputs = &inputs[..count];
            let expected = inputs.iter().map(|input| Hash::from(blake3::keyed_hash(&key, input)));
            assert_eq!(hash_batch(&key, inputs), Vec::from_iter(expected));
        }
    }
}
