//! Hashes whole pages with AVX-512. It computes the same BLAKE3 values as the `blake3` crate.
//!
//! That crate compresses 16 inputs at a time, and then waits for the latency of its own dependency
//! chains. This kernel interleaves two such streams, and keeps hashes transposed between tree levels.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{BATCH_PAGE_COUNT, CHUNK_END, CHUNK_START, KEYED_HASH, LEAF_KEY, NODE_KEY, Page, ROOT};
use crate::layout::LEAF_BYTES;

const BLOCK_BYTES: usize = 64;
const BLOCKS_PER_LEAF: usize = LEAF_BYTES as usize / BLOCK_BYTES;
/// The next pair of pages.
const PREFETCH_DISTANCE_BYTES: usize = 2 * size_of::<Page>();
const INITIAL_WORDS: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
/// The order of the message words in each round.
const SCHEDULE: [[usize; 16]; 7] = [
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
    [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8],
    [3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1],
    [10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6],
    [12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4],
    [9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7],
    [11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13],
];

/// `N` words of 32 inputs: element `[stream][word]` has one 32-bit lane per input.
type Streams<const N: usize> = [[__m512i; N]; 2];

/// Expands `$body` once per value, so that every array index is a constant.
macro_rules! unroll_loop {
    ($index:ident in [$($value:literal)*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

/// Returns the root of each of `pages`, or `None` if the processor lacks AVX-512.
pub fn hash_pages(pages: &[&Page; BATCH_PAGE_COUNT]) -> Option<Vec<[u8; 32]>> {
    // SAFETY: The processor has the feature, and a vector is 64 plain bytes.
    let streams: [[[[u8; 4]; 16]; 8]; 2] =
        is_x86_feature_detected!("avx512f").then(|| unsafe { transmute(hash_level(pages)) })?;
    let mut hashes = vec![[0; 32]; BATCH_PAGE_COUNT];
    for (index, hash) in hashes.iter_mut().enumerate() {
        for (word, lanes) in hash.as_chunks_mut().0.iter_mut().zip(&streams[index / 16]) {
            *word = lanes[index % 16];
        }
    }
    Some(hashes)
}

/// Computes the level at which `pages`, whose count is a power of two from 2 to 32, have 32 nodes.
#[target_feature(enable = "avx512f")]
fn hash_level(pages: &[&Page]) -> Streams<8> {
    if let &[left, right] = pages {
        return hash_leaves([left, right]);
    }
    let even_lanes = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
    let odd_lanes = _mm512_add_epi32(even_lanes, _mm512_set1_epi32(1));
    let (left, right) = pages.split_at(pages.len() / 2);
    let children = [hash_level(left), hash_level(right)];
    let mut messages = [[_mm512_setzero_si512(); 16]; 2];
    for (message, [low, high]) in messages.iter_mut().zip(&children) {
        for word in 0..8 {
            message[word] = _mm512_permutex2var_epi32(low[word], even_lanes, high[word]);
            message[word + 8] = _mm512_permutex2var_epi32(low[word], odd_lanes, high[word]);
        }
    }
    let mut hashes = broadcast_key(&NODE_KEY);
    compress_blocks(
        &mut hashes,
        &messages,
        CHUNK_START | CHUNK_END | ROOT,
        messages.as_ptr().cast(),
    );
    hashes
}

#[target_feature(enable = "avx512f")]
fn hash_leaves(pages: [&Page; 2]) -> Streams<8> {
    let mut hashes = broadcast_key(&LEAF_KEY);
    let block_flags: [u8; BLOCKS_PER_LEAF] = [CHUNK_START, 0, 0, CHUNK_END | ROOT];
    let mut messages = [[_mm512_setzero_si512(); 16]; 2];
    for (block_index, flags) in block_flags.into_iter().enumerate() {
        for (message, page) in messages.iter_mut().zip(pages) {
            load_blocks(page, block_index, message);
        }
        // Dirty pages are mostly consecutive, and a prefetch cannot fault.
        let prefetch_offset = PREFETCH_DISTANCE_BYTES + block_index * size_of::<Streams<16>>();
        compress_blocks(
            &mut hashes,
            &messages,
            flags,
            pages[0].as_ptr().wrapping_add(prefetch_offset),
        );
    }
    hashes
}

#[target_feature(enable = "avx512f")]
fn broadcast_key(key: &[u8; 32]) -> Streams<8> {
    let mut words = [_mm512_setzero_si512(); 8];
    for (word, bytes) in words.iter_mut().zip(key.as_chunks().0) {
        *word = _mm512_set1_epi32(i32::from_le_bytes(*bytes));
    }
    [words; 2]
}

/// Transposes the block at `block_index` of each leaf of `page` into `message`.
#[target_feature(enable = "avx512f")]
fn load_blocks(page: &Page, block_index: usize, message: &mut [__m512i; 16]) {
    let blocks = &page.as_chunks::<BLOCK_BYTES>().0[block_index % BLOCKS_PER_LEAF..];
    let mut rows = [_mm512_setzero_si512(); 16];
    for (leaf_index, row) in rows.iter_mut().enumerate() {
        let block = blocks[leaf_index * BLOCKS_PER_LEAF].as_ptr();
        // SAFETY: `block` points to 64 readable bytes.
        *row = unsafe { _mm512_loadu_si512(block.cast()) };
    }
    for [first, second, third, fourth] in rows.as_chunks_mut().0 {
        let low = [_mm512_unpacklo_epi32(*first, *second), _mm512_unpacklo_epi32(*third, *fourth)];
        let high = [_mm512_unpackhi_epi32(*first, *second), _mm512_unpackhi_epi32(*third, *fourth)];
        *first = _mm512_unpacklo_epi64(low[0], low[1]);
        *second = _mm512_unpackhi_epi64(low[0], low[1]);
        *third = _mm512_unpacklo_epi64(high[0], high[1]);
        *fourth = _mm512_unpackhi_epi64(high[0], high[1]);
    }
    let split_quarters = |left, right| {
        (_mm512_shuffle_i32x4::<0x88>(left, right), _mm512_shuffle_i32x4::<0xdd>(left, right))
    };
    for word in 0..4 {
        let low = split_quarters(rows[word], rows[word + 4]);
        let high = split_quarters(rows[word + 8], rows[word + 12]);
        (message[word], message[word + 8]) = split_quarters(low.0, high.0);
        (message[word + 4], message[word + 12]) = split_quarters(low.1, high.1);
    }
}

/// Applies BLAKE3's keyed compression function with counter 0 to the chaining values `hashes`.
/// It also prefetches as many bytes as it hashes, a few lines per round because a burst would stall.
#[target_feature(enable = "avx512f")]
#[inline(never)]
fn compress_blocks(
    hashes: &mut Streams<8>,
    messages: &Streams<16>,
    flags: u8,
    prefetch_start: *const u8,
) {
    let mut states = [[_mm512_setzero_si512(); 16]; 2];
    for (state, hash) in states.iter_mut().zip(&*hashes) {
        state[..8].copy_from_slice(hash);
        unroll_loop!(word in [0 1 2 3] {
            state[8 + word] = _mm512_set1_epi32(INITIAL_WORDS[word] as i32);
        });
        state[14] = _mm512_set1_epi32(BLOCK_BYTES as i32);
        state[15] = _mm512_set1_epi32((flags | KEYED_HASH).into());
    }
    unroll_loop!(round in [0 1 2 3 4 5 6] {
        // A skew of 0 mixes the columns, and a skew of 1 the diagonals.
        unroll_loop!(skew in [0 1] { unroll_loop!(half in [0 1] {
            // The 28 phases share the 32 lines.
            let phase = 4 * round + 2 * skew + half;
            for line_index in phase * 32 / 28..(phase + 1) * 32 / 28 {
                _mm_prefetch::<_MM_HINT_T1>(prefetch_start.wrapping_add(line_index * BLOCK_BYTES).cast());
            }
            let rotations = [[16, 12], [8, 7]][half];
            unroll_loop!(column in [0 1 2 3] { unroll_loop!(stream in [0 1] {
                let state = &mut states[stream];
                let (a, b) = (column, 4 + (column + skew) % 4);
                let (c, d) = (8 + (column + 2 * skew) % 4, 12 + (column + 3 * skew) % 4);
                let word = &messages[stream][SCHEDULE[round][8 * skew + 2 * column + half]];
                // SAFETY: `word` is a reference. The volatile read keeps it out of the 32 registers,
                // which the states fill.
                let word = unsafe { std::ptr::read_volatile(word) };
                state[a] = _mm512_add_epi32(_mm512_add_epi32(state[a], word), state[b]);
                state[d] = rotate_xor(state[d], state[a], rotations[0]);
                state[c] = _mm512_add_epi32(state[c], state[d]);
                state[b] = rotate_xor(state[b], state[c], rotations[1]);
            }); });
        }); });
    });
    for (hash, state) in hashes.iter_mut().zip(&states) {
        for word in 0..8 {
            hash[word] = _mm512_xor_si512(state[word], state[word + 8]);
        }
    }
}

#[target_feature(enable = "avx512f")]
#[inline]
fn rotate_xor(left: __m512i, right: __m512i, bit_count: i32) -> __m512i {
    _mm512_rorv_epi32(_mm512_xor_si512(left, right), _mm512_set1_epi32(bit_count))
}
