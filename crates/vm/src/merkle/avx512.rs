//! Hashes 32 pages, leaves or nodes with AVX-512. It computes the same BLAKE3 values as the `blake3` crate.
//!
//! That crate compresses 16 inputs at a time, and then waits for the latency of its own dependency
//! chains. This kernel interleaves two such streams, and keeps hashes transposed between tree levels.

use std::arch::x86_64::{
    __m512i, _MM_HINT_T0, _mm_prefetch, _mm512_add_epi32, _mm512_loadu_si512,
    _mm512_permutex2var_epi32, _mm512_set1_epi32, _mm512_setr_epi32, _mm512_setzero_si512,
    _mm512_shuffle_i32x4, _mm512_unpackhi_epi32, _mm512_unpackhi_epi64, _mm512_unpacklo_epi32,
    _mm512_unpacklo_epi64, _mm512_xor_si512,
};
use std::mem::transmute;

use super::{
    BATCH_INPUT_COUNT, CHUNK_END, CHUNK_START, KEYED_HASH, LEAF_KEY, Leaf, NODE_KEY, Page, ROOT,
};
use crate::hash::DomainKey;

const BLOCK_BYTES: usize = 64;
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

type Hashes = [[u8; 32]; BATCH_INPUT_COUNT];

/// Expands `$body` once per value, so that every array index is a constant.
macro_rules! unroll_loop {
    ($index:ident in [$($value:literal)*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

/// Proof that the processor has AVX-512.
#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect_support() -> Option<Self> {
        is_x86_feature_detected!("avx512f").then_some(Self(()))
    }

    /// Returns the root of each of `pages`.
    pub fn hash_pages(self, pages: &[&Page; BATCH_INPUT_COUNT]) -> Hashes {
        // SAFETY: `self` proves the feature.
        let hashes = unsafe { interleave_streams(&hash_level(pages)) };
        std::array::from_fn(|index| hashes[index % 16 * 2 + index / 16])
    }

    /// Returns the keyed hash of each of `inputs`. `N` is a multiple of 64, at most 1,024.
    #[inline]
    pub fn hash_inputs<const N: usize>(
        self,
        key: &DomainKey,
        inputs: &[&[u8; N]; BATCH_INPUT_COUNT],
    ) -> Hashes {
        // SAFETY: `self` proves the feature.
        unsafe { interleave_streams(&hash_streams(key, |stream, lane| inputs[2 * lane + stream])) }
    }
}

/// Returns the hashes of both `streams` in turn, lane by lane.
#[target_feature(enable = "avx512f")]
fn interleave_streams(streams: &Streams<8>) -> Hashes {
    let mut lanes = [_mm512_setzero_si512(); 16];
    transpose_words(|index| streams.as_flattened()[index], &mut lanes);
    // SAFETY: A vector is 64 plain bytes.
    unsafe { transmute(lanes) }
}

/// Computes the level at which `pages`, whose count is a power of two from 2 to 32, have 32 nodes.
#[target_feature(enable = "avx512f")]
fn hash_level(pages: &[&Page]) -> Streams<8> {
    if let &[left, right] = pages {
        let get_leaf =
            |stream: usize, lane: usize| -> &Leaf { &[left, right][stream].as_chunks().0[lane] };
        return hash_streams(&LEAF_KEY, get_leaf);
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

/// Hashes the 32 inputs that `get_input` returns by stream and lane.
#[target_feature(enable = "avx512f")]
fn hash_streams<'a, const N: usize>(
    key: &DomainKey,
    get_input: impl Fn(usize, usize) -> &'a [u8; N],
) -> Streams<8> {
    let (mut hashes, block_count) = (broadcast_key(key), N / BLOCK_BYTES);
    for block_index in 0..block_count {
        let mut messages = [[_mm512_setzero_si512(); 16]; 2];
        unroll_loop!(stream in [0 1] {
            let load_block = |lane| {
                let block = &get_input(stream, lane).as_chunks::<BLOCK_BYTES>().0[block_index];
                // SAFETY: `block` has 64 readable bytes.
                unsafe { _mm512_loadu_si512(block.as_ptr().cast()) }
            };
            transpose_words(load_block, &mut messages[stream]);
        });
        let start_flag = if block_index == 0 { CHUNK_START } else { 0 };
        let end_flags = if block_index + 1 == block_count { CHUNK_END | ROOT } else { 0 };
        // Inputs are mostly consecutive, and a prefetch cannot fault.
        let prefetch_offset = PREFETCH_DISTANCE_BYTES + block_index * size_of::<Streams<16>>();
        let prefetch_start = get_input(0, 0).as_ptr().wrapping_add(prefetch_offset);
        compress_blocks(&mut hashes, &messages, start_flag | end_flags, prefetch_start);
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

/// Transposes the 16 rows of 16 words that `get_row` returns into `columns`.
#[target_feature(enable = "avx512f")]
#[inline]
fn transpose_words(get_row: impl Fn(usize) -> __m512i, columns: &mut [__m512i; 16]) {
    let mut rows = [_mm512_setzero_si512(); 16];
    for (index, row) in rows.iter_mut().enumerate() {
        *row = get_row(index);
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
        (columns[word], columns[word + 8]) = split_quarters(low.0, high.0);
        (columns[word + 4], columns[word + 12]) = split_quarters(low.1, high.1);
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
                _mm_prefetch::<_MM_HINT_T0>(prefetch_start.wrapping_add(line_index * BLOCK_BYTES).cast());
            }
            unroll_loop!(stream in [0 1] { unroll_loop!(column in [0 1 2 3] {
                let state = &mut states[stream];
                let (a, b) = (column, 4 + (column + skew) % 4);
                let (c, d) = (8 + (column + 2 * skew) % 4, 12 + (column + 3 * skew) % 4);
                let word = &messages[stream][SCHEDULE[round][8 * skew + 2 * column + half]];
                let values = [state[a], state[b], state[c], state[d]];
                [state[a], state[b], state[c], state[d]] = match half {
                    0 => mix_word::<16, 12>(values, word),
                    _ => mix_word::<8, 7>(values, word),
                };
            }); });
        }); });
    });
    for (hash, state) in hashes.iter_mut().zip(&states) {
        for word in 0..8 {
            hash[word] = _mm512_xor_si512(state[word], state[word + 8]);
        }
    }
}

/// Half of BLAKE3's G function. With intrinsics, the compiler adds `b` before `word`, which
/// lengthens the dependency chain, and it spills the states, which fill all 32 registers.
#[target_feature(enable = "avx512f")]
#[inline]
fn mix_word<const D_ROTATION: u8, const B_ROTATION: u8>(
    [mut a, mut b, mut c, mut d]: [__m512i; 4],
    word: &__m512i,
) -> [__m512i; 4] {
    // SAFETY: The instructions read only `word`, and write only the four registers.
    unsafe {
        std::arch::asm!(
            "vpaddd {a}, {a}, [{word}]",
            "vpaddd {a}, {a}, {b}",
            "vpxord {d}, {d}, {a}",
            "vprord {d}, {d}, {d_rotation}",
            "vpaddd {c}, {c}, {d}",
            "vpxord {b}, {b}, {c}",
            "vprord {b}, {b}, {b_rotation}",
            a = inout(zmm_reg) a,
            b = inout(zmm_reg) b,
            c = inout(zmm_reg) c,
            d = inout(zmm_reg) d,
            word = in(reg) word,
            d_rotation = const D_ROTATION,
            b_rotation = const B_ROTATION,
            options(readonly, nostack, preserves_flags),
        );
    }
    [a, b, c, d]
}
