//! When and in which order this validator serves a replay (D7).

use super::{queue::Class, runner::Operation};
use gerdt_types::start_state::ReplayKey;
use gerdt_types::tables::{Batches, JobSpecs, Replays, Table};
use gerdt_types::{
    AccountId, Genesis, Height, JobTerms, KeyRange, PublicKey, Replay, ReplayTarget, StateRead,
    StorageError, TableRead, TableRow, ValidatorIndex, ValidatorSet, hash_value,
};

/// A backup's replay yields to the replays of its own committees that were requested up to this
/// many blocks later, plus a pseudorandom number below it. In a backlog most backup work is then
/// cancelled before it starts, and yet a steady stream of requests cannot starve a replay whose
/// first committee has a faulty member.
const BACKUP_DELAY_BLOCKS: u64 = 1024;
/// Each pending replay of a job puts its next one this many blocks later in the queue.
const ROUND_ROBIN_BLOCKS: u64 = 16;
const MAX_ROUND_INDEX: usize = 32;

/// This validator's part in one replay.
#[derive(Clone, Copy)]
pub struct ReplayAssignment {
    pub key: ReplayKey,
    pub terms: JobTerms,
    /// The owner of the job's batch, to which the replay's CPU time is charged.
    pub owner: AccountId,
    pub step_limit: u64,
    pub memory_bytes: u64,
    /// The height from which this validator serves the replay.
    pub start_height: Height,
    /// The position in the queue for a core.
    pub rank: u64,
    /// Whether a segment replay of the same job precedes this replay.
    pub follows_segment: bool,
    /// The size limit of the start state, unless the replay starts at c_0.
    pub max_state_bytes: Option<u64>,
}

impl ReplayAssignment {
    /// Returns `None` if `operator` is not a validator, or has already attested.
    pub fn derive(
        genesis: &Genesis,
        operator: &PublicKey,
        state: &impl StateRead,
        (key, replay): TableRow<Replays>,
    ) -> Result<Option<Self>, StorageError> {
        let validators = &genesis.load_validators(state)?.1;
        let index = validators.find_index(operator).filter(|_| !replay.has_attested(operator));
        let Some(index) = index else { return Ok(None) };
        let (spec, batch) =
            (state.get_row::<JobSpecs>(&key.0)?, state.get_row::<Batches>(&key.0.batch)?);
        let Some((spec, batch)) = spec.zip(batch) else {
            return Ok(None);
        };
        let earlier_replays =
            KeyRange { end: Some(Replays::encode_key(&key)), ..Replays::get_prefix_range(&key.0) };
        let round_index = state.scan_bytes(&earlier_replays, MAX_ROUND_INDEX)?.len() as u64;
        let (start_height, rank) = compute_schedule(key, &replay, validators, index);
        let max_state_bytes = matches!(key.1, ReplayTarget::Segment { segment_index: 1.., .. })
            .then(|| {
                let version = gerdt_vm::MachineVersion::for_batch(batch.spec.machine_version);
                gerdt_vm::compute_max_state_bytes(version, spec.memory_bytes)
            });
        Ok(Some(Self {
            key,
            terms: genesis.compute_job_terms(&spec),
            owner: batch.owner,
            step_limit: spec.step_limit,
            memory_bytes: spec.memory_bytes,
            start_height,
            rank: rank + round_index * ROUND_ROBIN_BLOCKS,
            follows_segment: round_index > 0,
            max_state_bytes,
        }))
    }

    pub fn derive_class(&self, operation: Operation) -> Class {
        Class::derive(operation, self.step_limit, self.terms.stride, self.memory_bytes)
    }
}

/// Returns the start height and the rank of `replay` at the validator `index`.
///
/// Any validator's attestation counts, so those outside the widened committee join after twice the
/// expected time. Each orders its backup work differently. In one common order, all backups would
/// execute the same replay at the same time, however few attestations it lacks.
fn compute_schedule(
    key: ReplayKey,
    replay: &Replay,
    validators: &ValidatorSet,
    index: ValidatorIndex,
) -> (Height, u64) {
    let &Replay { requested_height, widening_height, .. } = replay;
    let is_member_at = |height| replay.get_replay_committee(validators, height).contains(&index);
    let start_height = if is_member_at(requested_height) {
        return (requested_height, requested_height);
    } else if is_member_at(widening_height) {
        widening_height
    } else {
        2 * widening_height - requested_height
    };
    let [low_byte, high_byte, ..] = hash_value("backup order", &(key, index)).0;
    let offset = u64::from(u16::from_le_bytes([low_byte, high_byte])) % BACKUP_DELAY_BLOCKS;
    (start_height, requested_height + BACKUP_DELAY_BLOCKS + offset)
}

#[cfg(test)]
mod tests;
