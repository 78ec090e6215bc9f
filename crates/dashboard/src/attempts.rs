//! The jobs that repeat or correct one job, or that it repeats or corrects.

use gerdt_payments::{EventHistory, JobOutcome};
use gerdt_types::{Amount, BatchEvent, BatchNumber};
use schemars::JsonSchema;
use serde::Serialize;

/// The job with the same id in another batch of the event.
#[derive(Serialize, JsonSchema)]
pub struct OtherAttempt {
    batch_number: BatchNumber,
    batch_id: String,
    /// The id of the batch that this one corrects.
    corrects: Option<String>,
    index: u32,
    beneficiary: String,
    /// Absent unless the job has settled with a payout.
    payout: Option<Amount>,
}

/// Returns the id of the batch that batch `number` corrects.
pub fn find_corrected_batch(history: &EventHistory, number: BatchNumber) -> Option<String> {
    match history.batches[&number].declaration {
        Some(BatchEvent::Corrects(original)) => Some(history.batches.get(&original)?.name.clone()),
        _ => None,
    }
}

/// Returns the other attempts at the job `index` of the batch of `history`, oldest first.
pub fn list_other_attempts(history: &EventHistory, index: u32) -> Vec<OtherAttempt> {
    let id_key = history.get_batch().find_job(index).map(|job| job.id_key);
    let batches = history.batches.iter().filter(|(number, _)| **number != history.number);
    let attempts = batches.flat_map(|(&batch_number, batch)| {
        let jobs = batch.jobs.iter().filter(move |job| Some(job.id_key) == id_key);
        jobs.map(move |job| OtherAttempt {
            batch_number,
            batch_id: batch.name.clone(),
            corrects: find_corrected_batch(history, batch_number),
            index: job.index,
            beneficiary: job.beneficiary.clone(),
            payout: match job.outcome {
                JobOutcome::Settled { payout, .. } => payout,
                JobOutcome::Unsettled | JobOutcome::Aborted => None,
            },
        })
    });
    attempts.collect()
}
