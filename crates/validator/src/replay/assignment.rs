//! When and in which order this validator serves a replay (D7).

use super::{queue::Class, runner::Operation};
use gerdt_types::start_state::ReplayKey;
use gerdt_types::tables::{Batches, DeclaredRates, JobSpecs, Replays, Table};
use gerdt_types::{
    AccountId, Genesis, Height, JobTerms, KeyRange, PublicKey, Replay, ReplayTarget, StateRead,
    StorageError, TableRead, TableRow, ValidatorIndex, ValidatorSet, hash_value,
};

// The queue's delays count later requests and not blocks, because a storm requests thousands of
// replays in a few blocks. `journal/storm-order.md` has the measurements behind these values.

/// A backup first serves its own committees among this many later requests, so that the first
/// committee's attestations are on the ledger by then. A steady stream cannot starve it.
const BACKUP_DELAY_COUNT: u64 = 512;
/// A pseudorandom further delay is below this. The backups that start while one attestation travels
/// to the ledger are wasted, so a smaller range ends the median dispute sooner and the last later.
const BACKUP_SPREAD_COUNT: u64 = 2048;
/// A replay yields to this many later requests that take half of its time.
const DELAY_COUNT_PER_DOUBLING: u64 = 4096;
/// Shorter and longer replays count as these limits, which bounds that delay.
const MIN_RANKED_TIME_S: f64 = 0.004;
const MAX_RANKED_TIME_S: f64 = 1.024;
/// A start state is accepted this many requests before its turn, because suppliers offer it in rounds.
const STATE_LEAD_COUNT: u64 = 4096;
/// Each pending replay of a job delays its next one by this many requests.
const ROUND_ROBIN_COUNT: u64 = 64;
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
    /// The start state is refused while a replay of the same owner waits at a lower rank than this.
    pub state_rank: u64,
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
        let terms = genesis.compute_job_terms(&spec);
        // An owner's declarations order only its own replays.
        let rate = state.get_row::<DeclaredRates>(&(key.0.batch, spec.program))?;
        let rate = rate.unwrap_or_else(|| genesis.parameters.compute_default_rate());
        let delay_count = compute_length_delay(estimate_steps(key.1, &terms), rate)
            + round_index * ROUND_ROBIN_COUNT;
        let (start_height, rank) = compute_schedule(key, &replay, validators, index, delay_count);
        let max_state_bytes = matches!(key.1, ReplayTarget::Segment { segment_index: 1.., .. })
            .then(|| {
                let version = gerdt_vm::MachineVersion::for_batch(batch.spec.machine_version);
                gerdt_vm::compute_max_state_bytes(version, spec.memory_bytes)
            });
        Ok(Some(Self {
            key,
            terms,
            owner: batch.owner,
            step_limit: spec.step_limit,
            memory_bytes: spec.memory_bytes,
            start_height,
            rank,
            state_rank: rank.saturating_sub(STATE_LEAD_COUNT * get_committee_size(validators)),
            follows_segment: round_index > 0,
            max_state_bytes,
        }))
    }

    pub fn derive_class(&self, operation: Operation) -> Class {
        Class::derive(operation, self.step_limit, self.terms.stride, self.memory_bytes)
    }
}

/// Returns the steps of `target` if the job has its declared length.
fn estimate_steps(target: ReplayTarget, &JobTerms { stride, run_steps, .. }: &JobTerms) -> u64 {
    match target {
        ReplayTarget::Segment { segment_index, .. } => {
            stride.min(run_steps.saturating_sub(u64::from(segment_index) * stride))
        }
        ReplayTarget::Job => run_steps,
    }
}

/// Returns by how many requests a replay of `step_count` steps is delayed, so that short ones end
/// first. `rate` is in steps per second. The order of two replays depends only on the ratio of their
/// times, and so not on the machine that has measured the rates.
fn compute_length_delay(step_count: u64, rate: u64) -> u64 {
    let time_s = (step_count as f64 / rate as f64).clamp(MIN_RANKED_TIME_S, MAX_RANKED_TIME_S);
    ((time_s / MIN_RANKED_TIME_S).log2() * DELAY_COUNT_PER_DOUBLING as f64).round() as u64
}

/// Each request advances the rotation's offset, and so the rank, by this.
fn get_committee_size(validators: &ValidatorSet) -> u64 {
    validators.get_max_faulty_count() as u64 + 1
}

/// Returns the start height of `replay` at the validator `index`, and its rank, which is that of
/// a replay at least `delay_count` requests later.
///
/// Any validator's attestation counts, so those outside the widened committee join after twice the
/// expected time. Each orders its backup work differently. In one common order, all backups would
/// execute the same replay at the same time, however few attestations it lacks.
fn compute_schedule(
    key: ReplayKey,
    replay: &Replay,
    validators: &ValidatorSet,
    index: ValidatorIndex,
    delay_count: u64,
) -> (Height, u64) {
    let &Replay { requested_height, widening_height, rotation_offset, .. } = replay;
    let committee_size = get_committee_size(validators);
    let compute_rank =
        |backup_count| rotation_offset + (delay_count + backup_count) * committee_size;
    let is_member_at = |height| replay.get_replay_committee(validators, height).contains(&index);
    let start_height = if is_member_at(requested_height) {
        return (requested_height, compute_rank(0));
    } else if is_member_at(widening_height) {
        widening_height
    } else {
        2 * widening_height - requested_height
    };
    let [low_byte, high_byte, ..] = hash_value("backup order", &(key, index)).0;
    let offset = u64::from(u16::from_le_bytes([low_byte, high_byte])) % BACKUP_SPREAD_COUNT;
    (start_height, compute_rank(BACKUP_DELAY_COUNT + offset))
}

#[cfg(test)]
mod tests;
