//! Encodings, whose bytes stay off the ledger (R1-R13 in `docs/reference/results.md`).
//!
//! The ledger holds a commitment to every byte that a validator stores. Shards and chunks are
//! checked against it, so the storage endpoints need no signature and accept any sender.

use crate::data::{DataName, FIRST_DATA_NUMBER};
use crate::tables::{EncodingCounts, NextDataNumbers};
use crate::{AccountId, Hash, Height, JobId, PublicKey, WorkerId, hash_value};
use crate::{Batch, Genesis, Job, JobSpec, Lane, Parameters, ValidatorIndex, limited_list};
use crate::{StateRead, StorageError, TableRead};
use gerdt_vm::{DataCommitment, SharedData};
use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

/// `POST` [`ResultOffer`], returns an [`OfferReply`].
pub const RESULT_OFFER_PATH: &str = "/v1/results/offer";
/// `POST` [`ResultUpload`]. The validator encodes the result and sends each holder its shards.
pub const RESULT_UPLOAD_PATH: &str = "/v1/results/upload";
/// `POST` [`ShardOffer`], returns the list of [`EncodingNumber`] whose shards the validator lacks.
pub const SHARD_OFFER_PATH: &str = "/v1/shards/offer";
/// `POST` [`ShardUpload`].
pub const SHARD_UPLOAD_PATH: &str = "/v1/shards/upload";
/// `POST` a list of [`EncodingNumber`], returns the validator's list of [`Shard`] for each.
pub const SHARD_DOWNLOAD_PATH: &str = "/v1/shards/download";
/// `POST` [`ChunkId`], returns the chunk as a byte list.
pub const CHUNK_DOWNLOAD_PATH: &str = "/v1/data/download";

/// Encodings in one [`ShardOffer`].
pub const MAX_OFFERED_COUNT: usize = 256;
/// The shards of one [`ShardUpload`].
const MAX_UPLOADED_SHARD_COUNT: usize = 16_384;
/// A [`ShardUpload`] may hold this much besides its last shard.
pub const SHARD_BATCH_BYTES: usize = 1 << 20;
/// Encodings in one shard download.
pub const MAX_DOWNLOAD_COUNT: usize = 256;
/// The sum of `result_bytes` over the encodings of one shard download, unless it has only one.
pub const MAX_DOWNLOAD_BYTES: u64 = 8 << 20;
/// Consecutive encodings that share one [`AcknowledgementGroup`].
pub const GROUP_SIZE: u64 = u64::BITS as u64;
/// Groups in one [`crate::Action::AcknowledgeShards`] .
pub const MAX_ACKNOWLEDGED_GROUP_COUNT: usize = 64;
/// The upload tasks that a worker has at a time. Further ones wait on the ledger.
pub const MAX_UPLOAD_TASK_COUNT: u32 = 4096;
/// The size of every chunk of a data file but the last.
pub const DATA_CHUNK_BYTES: usize = 1 << 20;

/// The time from finality to a result's first deadline, in `base_lease_blocks` (R8).
const UPLOAD_LEASE_COUNT: u64 = 3;
/// A batch's hold period has one block for this many of its jobs (R10).
const JOBS_PER_HOLD_BLOCK: u64 = 32;
/// The longest hold period, in `base_lease_blocks`.
const MAX_HOLD_LEASE_COUNT: u64 = 10;

/// The longest closing period of an epoch (R11).
const MAX_CLOSING_BLOCKS: u64 = 256;

/// Encodings are numbered in order of creation: results from 0, and data from [`FIRST_DATA_NUMBER`].
pub type EncodingNumber = u64;

wire_types! {
    /// The Merkle root of a result's Reed-Solomon shards (R1).
    #[derive(Copy)]
    pub struct ShardCommitment {
        /// The number of validators when the result was encoded.
        pub shard_count: u16,
        pub root: Hash,
    }

    /// A lease holder or verifier whose claim committed to an encoding.
    #[derive(Copy)]
    pub struct Uploader {
        pub account: AccountId,
        pub worker: WorkerId,
    }

    /// What the shards of an encoding decode to.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum EncodingSubject {
        Result(JobId),
        /// Chunks of datasets or data files.
        Pack,
        /// The list of the packs that hold the chunks of `name`.
        Index { name: DataName, owner: AccountId },
    }

    /// Shards that validators hold. It is *stored* once it is dispersed and validated.
    pub struct ResultEncoding {
        pub subject: EncodingSubject,
        /// The root of the decoded bytes, whatever the subject.
        pub result_root: Hash,
        pub result_bytes: u64,
        pub shards: ShardCommitment,
        pub created_height: Height,
        /// In order of their claims. The first one uploads (R3).
        pub uploaders: Vec<Uploader>,
        /// Whether it was still pending at a deadline (R8).
        pub is_overdue: bool,
        /// The height at which 2f+1 validators had acknowledged their shards (R2).
        pub dispersed_height: Option<Height>,
        /// The height at which the shards were known to encode the result (R12).
        pub validated_height: Option<Height>,
    }

    /// Bit i of each word refers to encoding number `group index * GROUP_SIZE + i`.
    #[derive(Default)]
    pub struct AcknowledgementGroup {
        /// The encodings that are not dispersed yet.
        pub pending_bits: u64,
        /// The acknowledgements by holder index. Missing trailing words are zero.
        pub holder_bits: Vec<u64>,
    }

    /// The verdicts on the encodings of one group, with the bits of [`AcknowledgementGroup`] (R12).
    #[derive(Default)]
    pub struct EncodingCheckGroup {
        /// The height at which the latest check started.
        pub opened_height: Height,
        /// The encodings that await f+1 equal verdicts.
        pub pending_bits: u64,
        /// By holder index. Missing trailing words are zero.
        pub valid_bits: Vec<u64>,
        pub invalid_bits: Vec<u64>,
    }

    /// A validator no longer holds these pending bytes (R13).
    pub struct Withdrawal {
        /// The signer's current generation, which this ends.
        pub generation: u64,
        /// Encodings by group index and bitmap.
        pub groups: Vec<(u64, u64)>,
    }

    /// A validator, in the list that assigns shard indexes (R6).
    pub struct ShardHolder {
        pub operator_key: PublicKey,
        pub rpc_url: String,
    }

    /// The evidence that results, data files and saved challenges survive a validator change (R11).
    pub struct Handover {
        /// The digest of the successor.
        pub digest: Hash,
        /// The f of the successor.
        pub faulty_count: u16,
        /// The holders that stay on their machines.
        pub kept_indexes: BTreeSet<ValidatorIndex>,
        /// Everything that was stored above this height has enough acknowledgements of those.
        pub height: Height,
        /// Those that hold their part of everything that was stored up to `height`.
        pub confirmed_indexes: BTreeSet<ValidatorIndex>,
        /// A lane and the height that its inclusion height has yet to exceed. Absent once every
        /// challenge that was saved before the approval is included or invalid (T4).
        pub awaited_lane: Option<(Lane, Height)>,
        /// Whether the change takes effect at the next epoch boundary.
        pub is_complete: bool,
    }

    /// A shard with its Merkle path to [`ShardCommitment::root`].
    pub struct Shard {
        pub index: u16,
        pub siblings: Vec<Hash>,
        pub bytes: Vec<u8>,
    }

    /// Asks a validator whether to send it a result.
    pub struct ResultOffer {
        /// A height at which the encoding exists.
        pub min_height: Height,
        pub number: EncodingNumber,
    }

    /// The reply of a validator that does not refuse a [`ResultOffer`].
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum OfferReply {
        /// It has reserved the capacity to disperse the result.
        Accepted,
        /// It needs nothing: it holds its shards, or the encoding is not pending.
        Held,
    }

    /// A whole result.
    pub struct ResultUpload {
        /// A height at which the encoding exists.
        pub min_height: Height,
        pub number: EncodingNumber,
        pub result: Vec<u8>,
    }

    /// Asks a validator which shards it lacks, and for the capacity to receive them.
    pub struct ShardOffer {
        /// A height at which the encodings exist.
        pub min_height: Height,
        pub numbers: Vec<EncodingNumber>,
    }

    /// Shards for the validator that holds them.
    pub struct ShardUpload {
        /// A height at which the encodings exist.
        pub min_height: Height,
        /// At most 16,384.
        #[borsh(deserialize_with = "limited_list::read_items::<_, _, MAX_UPLOADED_SHARD_COUNT>")]
        #[serde(deserialize_with = "limited_list::parse_items::<_, _, MAX_UPLOADED_SHARD_COUNT>")]
        pub shards: Vec<(EncodingNumber, Shard)>,
    }

    /// Lets each chunk of a data file that validators hold whole be checked alone (R7).
    pub struct DataManifest {
        pub commitment: DataCommitment,
        pub chunk_hashes: Vec<Hash>,
    }

    /// Names a chunk of a data file.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct ChunkId {
        pub manifest_id: Hash,
        pub index: u32,
    }
}

impl ShardCommitment {
    /// Returns how many of `shard_count` shards reconstruct a result: f+1 of 3f+1.
    pub fn compute_required_count(shard_count: u16) -> usize {
        usize::from(shard_count).div_ceil(3)
    }

    /// Returns the number of shards that reconstruct this result.
    pub fn get_required_count(&self) -> usize {
        Self::compute_required_count(self.shard_count)
    }

    /// Returns the shards of the holder at `holder_index`: exactly one, unless the validator set
    /// has shrunk since the result was encoded (R6).
    pub fn list_assigned_indexes(
        &self,
        holder_index: usize,
        holder_count: usize,
    ) -> impl Iterator<Item = u16> + use<> {
        let modulus = holder_count.min(self.shard_count.into());
        ((holder_index % modulus) as u16..self.shard_count).step_by(modulus)
    }
}

/// Returns whether the holders at `holder_indexes`, of `holder_count`, can reconstruct an encoding
/// of `shard_count` shards after any `faulty_count` of them have failed (R6).
pub fn can_survive_faults(
    holder_indexes: impl IntoIterator<Item = ValidatorIndex>,
    holder_count: usize,
    shard_count: u16,
    mut faulty_count: usize,
) -> bool {
    // The holders of one residue have the same shards: their number, and the number of holders.
    let modulus = holder_count.min(shard_count.into());
    let count_shards = |residue: usize| (usize::from(shard_count) - residue).div_ceil(modulus);
    let mut residues = Vec::from_iter((0..modulus).map(|residue| (count_shards(residue), 0)));
    holder_indexes.into_iter().for_each(|index| residues[usize::from(index) % modulus].1 += 1);
    // The worst failures hit the holders with the most shards and the fewest replicas.
    residues.sort_unstable_by_key(|&(shard_count, replica_count)| {
        (Reverse(shard_count), replica_count)
    });
    let mut surviving_count = 0;
    for (shard_count, replica_count) in residues {
        match faulty_count.checked_sub(replica_count) {
            Some(remaining_count) => faulty_count = remaining_count,
            None => surviving_count += shard_count,
        }
    }
    surviving_count >= ShardCommitment::compute_required_count(shard_count)
}

impl Handover {
    /// Returns whether the holder at `index` has yet to confirm `height`.
    pub fn awaits_holder(&self, index: ValidatorIndex) -> bool {
        !self.is_complete
            && self.kept_indexes.contains(&index)
            && !self.confirmed_indexes.contains(&index)
    }
}

/// Returns the numbers that results have had, and those that packs and indexes have had.
pub fn load_number_ranges(
    state: &impl StateRead,
) -> Result<[Range<EncodingNumber>; 2], StorageError> {
    Ok([
        0..state.get_row::<EncodingCounts>(&())?.unwrap_or(0),
        FIRST_DATA_NUMBER..state.get_row::<NextDataNumbers>(&())?.unwrap_or(FIRST_DATA_NUMBER),
    ])
}

impl ResultEncoding {
    /// Returns the job whose result this encodes.
    pub fn get_job(&self) -> Option<JobId> {
        match self.subject {
            EncodingSubject::Result(job) => Some(job),
            _ => None,
        }
    }

    pub fn has_uploader(&self, account: &AccountId) -> bool {
        self.uploaders.iter().any(|uploader| uploader.account == *account)
    }

    /// Returns the height from which the encoding is both dispersed and validated.
    pub fn get_stored_height(&self) -> Option<Height> {
        Some(self.dispersed_height?.max(self.validated_height?))
    }

    pub fn is_stored(&self) -> bool {
        self.get_stored_height().is_some()
    }

    /// Returns whether the encoding is dispersed but not validated.
    pub fn is_unchecked(&self) -> bool {
        self.dispersed_height.is_some() && self.validated_height.is_none()
    }

    /// Returns whether the encoding is neither dispersed nor overdue.
    pub fn awaits_first_uploader(&self) -> bool {
        self.dispersed_height.is_none() && !self.is_overdue
    }
}

impl AcknowledgementGroup {
    /// Returns how many holders have acknowledged encoding `number` of this group.
    pub fn count_acknowledgements(&self, number: EncodingNumber) -> usize {
        count_holder_bits(&self.holder_bits, number)
    }

    /// Returns the indexes of the holders that have acknowledged encoding `number` of this group.
    pub fn list_acknowledgers(&self, number: EncodingNumber) -> Vec<ValidatorIndex> {
        let rows = (0..).zip(&self.holder_bits);
        rows.filter(|(_, bits)| *bits & get_group_bit(number) != 0).map(|row| row.0).collect()
    }

    /// Returns the pending encodings that the holder at `holder_index` has not acknowledged.
    pub fn get_awaited_bits(&self, holder_index: usize) -> u64 {
        self.pending_bits & !self.holder_bits.get(holder_index).unwrap_or(&0)
    }
}

impl EncodingCheckGroup {
    /// Returns the pending encodings on which the holder at `holder_index` has given no verdict.
    pub fn get_awaited_bits(&self, holder_index: usize) -> u64 {
        let get_bits = |words: &[u64]| words.get(holder_index).copied().unwrap_or(0);
        self.pending_bits & !get_bits(&self.valid_bits) & !get_bits(&self.invalid_bits)
    }
}

/// Returns how many holders have the bit of encoding `number` in their one of `words`.
pub fn count_holder_bits(words: &[u64], number: EncodingNumber) -> usize {
    words.iter().filter(|&bits| bits & get_group_bit(number) != 0).count()
}

/// Sets `bits` in the word of the holder at `holder_index`.
pub fn set_holder_bits(words: &mut Vec<u64>, holder_index: usize, bits: u64) {
    if bits != 0 {
        words.resize(words.len().max(holder_index + 1), 0);
        words[holder_index] |= bits;
    }
}

/// Returns the encodings that `bits` selects in the group at `group_index`.
pub fn list_group_members(group_index: u64, bits: u64) -> impl Iterator<Item = EncodingNumber> {
    let offsets = (0..GROUP_SIZE).filter(move |offset| bits >> offset & 1 == 1);
    offsets.map(move |offset| group_index * GROUP_SIZE + offset)
}

/// Returns the bit of encoding `number` in its group.
pub fn get_group_bit(number: EncodingNumber) -> u64 {
    1 << (number % GROUP_SIZE)
}

/// Hashes a shard or a chunk without copying it.
pub fn hash_stored_bytes(bytes: &[u8]) -> Hash {
    create_stored_bytes_hasher().update(bytes).finalize().into()
}

/// Starts an incremental [`hash_stored_bytes`].
pub fn create_stored_bytes_hasher() -> blake3::Hasher {
    blake3::Hasher::new_keyed(b"gerdt storage 1 shard or chunk  ")
}

impl Parameters {
    /// Returns the time from a job's finality to the first deadline of its result (R8).
    pub fn compute_upload_blocks(&self) -> u64 {
        UPLOAD_LEASE_COUNT * self.base_lease_blocks
    }

    /// Returns the height until which workers may hold the results of `batch`, and before which no
    /// upload period starts (R10).
    pub fn compute_hold_end_height(&self, batch: &Batch) -> Height {
        let hold_blocks = (u64::from(batch.spec.job_count) / JOBS_PER_HOLD_BLOCK)
            .min(MAX_HOLD_LEASE_COUNT * self.base_lease_blocks)
            .min(self.result_retention_blocks / 4);
        batch.created_height + hold_blocks
    }

    /// Returns the height from which no verifier is asked for the result of `job`. No encoding
    /// expires earlier (R5), so an expiry starts no run.
    pub fn compute_result_end_height(&self, job: &Job) -> Height {
        let final_height = job.settlement.as_ref().map(|last| last.height);
        final_height.or(job.first_claim_height).unwrap_or(0) + self.result_retention_blocks
    }

    /// Returns whether `height` is in the closing period of its epoch (R11).
    pub fn is_closing_height(&self, height: Height) -> bool {
        self.is_in_last_blocks(height, self.get_closing_blocks())
    }

    /// Returns whether a handover can complete at `height` (R11). The last eighth of the closing
    /// period is excluded, because the epoch's last header may commit to a state before it (V3).
    pub fn is_completion_height(&self, height: Height) -> bool {
        self.is_closing_height(height)
            && !self.is_in_last_blocks(height, self.get_closing_blocks() / 8)
    }

    fn get_closing_blocks(&self) -> u64 {
        MAX_CLOSING_BLOCKS.min(self.epoch_length_blocks / 2)
    }

    /// Returns whether `height` is one of the last `block_count` heights of its epoch.
    fn is_in_last_blocks(&self, height: Height, block_count: u64) -> bool {
        height % self.epoch_length_blocks >= self.epoch_length_blocks - block_count
    }
}

impl Genesis {
    /// Returns the blocks that a restarted worker gets to recompute the result of `spec` (R3).
    pub fn compute_job_run_blocks(&self, spec: &JobSpec) -> u64 {
        self.parameters.compute_run_blocks(self.compute_job_terms(spec).run_steps)
    }
}

impl DataManifest {
    pub fn new(data: &SharedData) -> Self {
        let chunks = data.get_bytes().chunks(DATA_CHUNK_BYTES);
        Self {
            commitment: data.get_commitment(),
            chunk_hashes: chunks.map(hash_stored_bytes).collect(),
        }
    }

    pub fn compute_id(&self) -> Hash {
        hash_value("data manifest", self)
    }

    /// Returns the identifier and hash of each chunk, in order.
    pub fn list_chunks(&self) -> Vec<(ChunkId, Hash)> {
        let manifest_id = self.compute_id();
        let ids = (0..).map(|index| ChunkId { manifest_id, index });
        ids.zip(self.chunk_hashes.iter().copied()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_VALIDATOR_COUNT;

    #[test]
    fn can_survive_faults_agrees_with_every_choice_of_failures() {
        let list_indexes = |bits: u32| (0..8).filter(move |index: &u16| bits >> index & 1 == 1);
        for (holder_count, shard_count) in (1..=7).flat_map(|n| (1..=14).map(move |m| (n, m))) {
            let shards = ShardCommitment { shard_count, root: Hash([0; 32]) };
            let can_reconstruct = |bits| {
                let list_shards =
                    |index: u16| shards.list_assigned_indexes(index.into(), holder_count);
                BTreeSet::from_iter(list_indexes(bits).flat_map(list_shards)).len()
                    >= shards.get_required_count()
            };
            for (bits, faulty_count) in
                (0..1 << holder_count).flat_map(|bits| (0..3).map(move |f| (bits, f)))
            {
                let mut failures = (0..1u32 << holder_count)
                    .filter(|failed| failed.count_ones() as usize <= faulty_count);
                assert_eq!(
                    can_survive_faults(list_indexes(bits), holder_count, shard_count, faulty_count),
                    failures.all(|failed| can_reconstruct(bits & !failed)),
                    "holders {bits:b} of {holder_count}, {shard_count} shards, f = {faulty_count}"
                );
            }
        }
    }

    #[test]
    fn any_f_holders_may_fail_after_any_change_of_the_validator_count() {
        for shard_count in 1..=MAX_VALIDATOR_COUNT {
            let shards = ShardCommitment { shard_count: shard_count as u16, root: Hash([0; 32]) };
            for holder_count in 1..=MAX_VALIDATOR_COUNT {
                let list_indexes =
                    |holder| Vec::from_iter(shards.list_assigned_indexes(holder, holder_count));
                let assignments = Vec::from_iter((0..holder_count).map(list_indexes));
                // The worst failures hit the holders with the most shards and the fewest replicas.
                let mut ranked = assignments.clone();
                ranked.sort_by_cached_key(|indexes| {
                    let replica_count =
                        assignments.iter().filter(|other| *other == indexes).count();
                    (Reverse(indexes.len()), replica_count, indexes[0])
                });
                let surviving = ranked[(holder_count - 1) / 3..].iter().flatten();
                let distinct_count = BTreeSet::from_iter(surviving).len();
                assert!(
                    distinct_count >= shards.get_required_count(),
                    "{shard_count} shards, {holder_count} holders"
                );
            }
        }
    }
}
