//! Events: the batches that declarations connect, and the rules for a new declaration.

use crate::{BatchHistory, JobFacts, PaymentError};
use gerdt_types::{BatchEvent, BatchNumber, PaymentSequence};
use std::collections::{BTreeMap, HashSet};

/// The batches of one event.
pub type EventBatches = BTreeMap<BatchNumber, BatchHistory>;

/// Returns `number`, its original, and so on. The ledger does not refuse a cycle.
pub fn list_lineage(
    batches: &EventBatches,
    number: BatchNumber,
) -> impl Iterator<Item = BatchNumber> {
    let get_original =
        |number: &BatchNumber| batches.get(number)?.declaration.as_ref()?.get_original();
    std::iter::successors(Some(number), get_original).take(batches.len())
}

/// Returns what identified the event of batch `number` just before the entry `sequence`: its name, its first
/// batch, or an original that is no longer among `batches`.
pub(crate) fn find_past_event(
    batches: &EventBatches,
    number: BatchNumber,
    sequence: PaymentSequence,
) -> BatchEvent {
    let get_declaration = |event: &BatchEvent| {
        let log = &batches.get(&event.get_original()?)?.declaration_log;
        let (_, event) = log.iter().rfind(|row| row.0 < sequence)?;
        Some(event.get_original().map_or_else(|| event.clone(), BatchEvent::RetryOf))
    };
    let events = std::iter::successors(Some(BatchEvent::RetryOf(number)), get_declaration);
    events.take(batches.len() + 1).last().expect("the first event is given")
}

/// Returns the corrections that batch `number` was or repeated just before the entry `sequence`.
pub(crate) fn list_past_corrections(
    batches: &EventBatches,
    number: BatchNumber,
    sequence: PaymentSequence,
) -> impl Iterator<Item = BatchNumber> {
    let find_declaration = move |number: &BatchNumber| {
        let log = &batches.get(number)?.declaration_log;
        log.iter().rfind(|row| row.0 < sequence).map(|row| &row.1)
    };
    std::iter::successors(Some(number), move |number| find_declaration(number)?.get_original())
        .take(batches.len())
        .filter(move |number| matches!(find_declaration(number), Some(BatchEvent::Corrects(_))))
}

/// Returns the corrections that batch `number` is or repeats, the nearest first.
pub(crate) fn list_corrections(batches: &EventBatches, number: BatchNumber) -> Vec<BatchNumber> {
    let is_correction = |number: &BatchNumber| {
        matches!(
            batches.get(number).and_then(|row| row.declaration.as_ref()),
            Some(BatchEvent::Corrects(_))
        )
    };
    list_lineage(batches, number).filter(is_correction).collect()
}

/// Checks that batch `number` of `batches` can take `event`. The batches that declare it as their
/// original follow it. Each one that stays behind must be among `distinct_batches`, because both
/// parts could then pay the same job.
pub fn validate_move(
    batches: &EventBatches,
    number: BatchNumber,
    event: &BatchEvent,
    distinct_batches: &[BatchNumber],
) -> Result<(), PaymentError> {
    let is_follower = |other: BatchNumber| list_lineage(batches, other).any(|row| row == number);
    let original = event.get_original();
    if original.is_some_and(|original| batches.contains_key(&original) && is_follower(original)) {
        return Err(PaymentError::CircularDeclaration);
    }
    if matches!(*event, BatchEvent::Corrects(original) if original > number) {
        return Err(PaymentError::CorrectionOfNewerBatch);
    }
    let remaining = Vec::from_iter(batches.iter().filter(|(other, _)| !is_follower(**other)));
    let stays_connected = remaining.iter().any(|(other, batch)| match original {
        Some(original) => **other == original,
        None => batch.declaration.as_ref() == Some(event),
    });
    let unconfirmed = remaining.iter().filter(|(other, _)| !distinct_batches.contains(other));
    let other_ids = Vec::from_iter(unconfirmed.map(|(_, batch)| batch.name.clone()));
    if stays_connected || other_ids.is_empty() {
        return Ok(());
    }
    Err(PaymentError::UnconfirmedSeparation { other_ids })
}

/// Checks that `jobs` are among `original_ids`, character for character: an id that a spreadsheet
/// has changed would be paid again. An original that lacks part of its file can instead be contained
/// in `jobs`, so that none of its ids has changed.
pub fn validate_repeated_ids(
    jobs: &[JobFacts],
    original_name: &str,
    original_ids: &HashSet<String>,
    is_original_complete: bool,
) -> Result<(), PaymentError> {
    let new_jobs = Vec::from_iter(jobs.iter().filter(|job| !original_ids.contains(&job.job_id)));
    let id_count = original_ids.iter().filter(|id| !is_placeholder_id(id)).count();
    let has_every_id = jobs.len() - new_jobs.len() == id_count;
    match new_jobs.first() {
        Some(job) if is_original_complete || !has_every_id => Err(PaymentError::ForeignJobs {
            job_count: new_jobs.len(),
            job_id: job.job_id.clone(),
            original_id: original_name.to_owned(),
        }),
        _ => Ok(()),
    }
}

/// Clients before protocol version 6 filled the gaps of a batch that they cancelled with jobs named
/// `cancelled-DIGEST-INDEX`, which are in no file. The migration keeps those that are unsettled.
fn is_placeholder_id(id: &str) -> bool {
    const DIGEST_LENGTH: usize = 16;
    let parts = id.strip_prefix("cancelled-").and_then(|rest| rest.split_once('-'));
    parts.is_some_and(|(digest, index)| {
        digest.len() == DIGEST_LENGTH
            && u64::from_str_radix(digest, 16).is_ok()
            && index.parse::<u32>().is_ok()
    })
}

pub fn has_event_name(batches: &EventBatches) -> bool {
    batches.values().any(|batch| matches!(batch.declaration, Some(BatchEvent::Named(_))))
}
