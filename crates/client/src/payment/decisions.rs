//! Holds and releases.

use super::log::Attempts;
use crate::{BatchError, Client, Signer};
use gerdt_payments::{DecisionEffects, JobSelection, SHARED_LIMIT_MARKER};
use gerdt_types::{
    BatchNumber, Height, LogChange, MAX_DECISION_RANGE_COUNT, PaymentDecision, PaymentEntry,
};
use serde::Serialize;
use std::collections::{HashMap, HashSet};

/// The result of a hold or release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionSummary {
    pub decision: PaymentDecision,
    pub payment_count: usize,
    pub height: Height,
    #[serde(flatten)]
    pub effects: DecisionEffects,
}

impl Client {
    /// Holds or releases payments, atomically for each [`MAX_DECISION_RANGE_COUNT`] ranges of them.
    /// It does not wait for a run that is being sent, so that a hold can still stop that.
    pub async fn decide_payments(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        selection: &JobSelection,
        decision: PaymentDecision,
    ) -> Result<DecisionSummary, BatchError> {
        let owner = self.fetch_batch(batch).await?.owner;
        // A stale state could lack the settlements or the abort that the decision is about.
        if decision != PaymentDecision::Hold {
            self.submit_barrier(signer).await?;
        }
        let (mut attempts, mut decided) = (Attempts::default(), HashMap::new());
        let mut history = 'attempt: loop {
            attempts.start_next()?;
            let history = self.fetch_payment_history(owner, batch).await?;
            if let JobSelection::Ids(job_ids) = selection {
                let jobs = &history.get_batch().jobs;
                let known_ids = HashSet::<_>::from_iter(jobs.iter().map(|job| &job.job_id));
                if let Some(job_id) = job_ids.iter().find(|job_id| !known_ids.contains(job_id)) {
                    return Err(BatchError::UnknownJob(job_id.clone()));
                }
            }
            let (mut sequence, is_batch_aborted) =
                (history.sequence, history.get_batch().is_aborted);
            for (decision, mut indexes) in history.plan_decision(selection, decision)? {
                indexes.retain(|index| !decided.contains_key(index));
                let groups = indexes.chunk_by(|left, right| left + 1 == *right);
                let ranges =
                    Vec::from_iter(groups.map(|group| (group[0], group[group.len() - 1] + 1)));
                let marker = selection.is_confirmation(decision).then_some(SHARED_LIMIT_MARKER);
                for chunk in ranges.chunks(MAX_DECISION_RANGE_COUNT - marker.iter().len()) {
                    let index_ranges = chunk.iter().copied().chain(marker).collect();
                    let entry = PaymentEntry::Decision { decision, is_batch_aborted, index_ranges };
                    if !self
                        .submit_change(signer, batch, sequence, LogChange::Append(entry))
                        .await?
                    {
                        continue 'attempt;
                    }
                    sequence += 1;
                    let indexes = chunk.iter().flat_map(|&(start, end)| start..end);
                    decided.extend(indexes.map(|index| (index, decision)));
                }
            }
            break history;
        };
        let (payment_count, effects) =
            (decided.len(), history.apply_decisions(selection, &decided));
        Ok(DecisionSummary { decision, payment_count, height: self.get_height(), effects })
    }
}
