//! A pack: up to 1 MiB of chunks, which validators store as one encoding.
//!
//! Its root covers the root and size of each chunk. So once validators have decoded a pack, a later
//! index can prove what it holds without another download.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::data::{MAX_PACK_BYTES, MAX_PACK_CHUNK_COUNT};
use gerdt_types::{Hash, decode, encode, hash_value};
use gerdt_vm::dataset::{CHUNK_BYTES, Chunk};

/// One chunk in this many starts a pack whatever precedes it. So two directories that share a run of
/// files also share its packs, whoever uploads them.
const BOUNDARY_INTERVAL: u8 = 64;

/// What a pack's root says about one of its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkSummary {
    pub root: Hash,
    /// Every later byte of the chunk is zero.
    pub size_bytes: u32,
}

/// Returns the `content_root` of the pack of `chunks`.
pub fn compute_pack_root(chunks: &[ChunkSummary]) -> Hash {
    hash_value("pack", &chunks)
}

/// Returns the size of the pack of `chunks`.
pub fn compute_pack_bytes(chunks: &[ChunkSummary]) -> u64 {
    4 + chunks.iter().map(|chunk| 4 + u64::from(chunk.size_bytes)).sum::<u64>()
}

/// Returns the bytes of the pack of `chunks`, and its summaries. Trailing zeros are omitted.
pub fn encode_pack<'a>(
    chunks: impl IntoIterator<Item = &'a Chunk>,
) -> (Vec<u8>, Vec<ChunkSummary>) {
    let trim_chunk = |chunk: &'a Chunk| {
        let length = chunk.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        (&chunk[..length], ChunkSummary { root: chunk.get_root(), size_bytes: length as u32 })
    };
    let (contents, summaries): (Vec<_>, _) = chunks.into_iter().map(trim_chunk).unzip();
    (encode(&contents), summaries)
}

/// Returns the chunks in untrusted `bytes`, unless they are not the pack with `root`.
pub fn decode_pack(bytes: &[u8], root: &Hash) -> Option<Vec<Chunk>> {
    let chunk_count = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    if chunk_count > MAX_PACK_CHUNK_COUNT || bytes.len() as u64 > MAX_PACK_BYTES {
        return None;
    }
    let contents = decode::<Vec<Vec<u8>>>(bytes).ok()?.into_iter();
    let chunks: Vec<Chunk> = contents.map(Chunk::new).collect::<Option<_>>()?;
    let summarize_chunk =
        |chunk: &Chunk| ChunkSummary { root: chunk.get_root(), size_bytes: chunk.len() as u32 };
    let summaries = Vec::from_iter(chunks.iter().map(summarize_chunk));
    (compute_pack_root(&summaries) == *root).then_some(chunks)
}

/// Groups consecutive `chunks`, each with its index, into packs. Returns the indexes in each.
pub fn plan_packs(chunks: impl IntoIterator<Item = (u32, ChunkSummary)>) -> Vec<Vec<u32>> {
    let (mut packs, mut last_bytes) = (Vec::<Vec<u32>>::new(), 0);
    for (index, ChunkSummary { root, size_bytes }) in chunks {
        last_bytes += u64::from(size_bytes);
        let fits = last_bytes <= CHUNK_BYTES && !root.0[0].is_multiple_of(BOUNDARY_INTERVAL);
        match packs.last_mut().filter(|pack| fits && pack.len() < MAX_PACK_CHUNK_COUNT) {
            Some(pack) => pack.push(index),
            None => {
                packs.push(vec![index]);
                last_bytes = size_bytes.into();
            }
        }
    }
    packs
}
