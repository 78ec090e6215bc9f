//! Holds and releases.

use super::log::Attempts;
use crate::{BatchError, Client, Signer};
use gerdt_payments::{EventHistory, PaymentError, PaymentState};
use gerdt_types::{
    BatchNumber, Height, LogChange, MAX_DECISION_RANGE_COUNT, PaymentDecision, PaymentEntry,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};

/// The jobs of a hold or release.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobSelection {
    /// If one of these ids is unknown or paid, the decision applies to none.
    Ids(Vec<String>),
    State(PaymentState),
    /// The jobs that only the abort of their batch holds.
    Finished,
    /// The jobs that have no hold of their own, but one in another batch.
    InheritedHolds,
}

/// The result of a hold or release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionSummary {
    pub decision: PaymentDecision,
    pub payment_count: usize,
    /// Released jobs that no run will cover, because they settled unverified.
    pub unverified_count: usize,
    pub height: Height,
    /// Released jobs that no run will pay, because another batch has paid them.
    pub duplicate_count: usize,
}

impl JobSelection {
    fn list_indexes(&self, history: &EventHistory) -> Result<BTreeSet<u32>, BatchError> {
        let (batch, payments) = (history.get_batch(), history.list_payments());
        let rows = batch.jobs.iter().zip(&payments);
        let Self::Ids(job_ids) = self else {
            let rows = rows.filter(|&(job, row)| match *self {
                Self::State(selected) => row.state == selected,
                Self::InheritedHolds => {
                    row.state == PaymentState::Held && row.paid_in_batch.is_some()
                }
                _ if row.state == PaymentState::Held && row.paid_in_batch.is_some() => false,
                _ => row.state != PaymentState::Exported && batch.is_held_by_abort(job),
            });
            return Ok(rows.map(|(job, _)| job.index).collect());
        };
        let rows = HashMap::<_, _>::from_iter(
            rows.map(|(job, row)| (&job.job_id, (job.index, row.state))),
        );
        let indexes = job_ids.iter().map(|job_id| match rows.get(job_id) {
            None => Err(BatchError::UnknownJob(job_id.clone())),
            Some((_, PaymentState::Exported)) => Err(PaymentError::Exported(job_id.clone()).into()),
            Some(&(index, _)) => Ok(index),
        });
        indexes.collect()
    }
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
        let (mut attempts, mut decided) = (Attempts::default(), BTreeSet::new());
        let mut history = 'attempt: loop {
            attempts.start_next()?;
            let history = self.fetch_payment_history(owner, batch).await?;
            let indexes =
                Vec::from_iter(selection.list_indexes(&history)?.difference(&decided).copied());
            let groups = indexes.chunk_by(|left, right| left + 1 == *right);
            let ranges = Vec::from_iter(groups.map(|group| (group[0], group[group.len() - 1] + 1)));
            let is_batch_aborted = history.get_batch().is_aborted;
            for (sequence, chunk) in
                (history.sequence..).zip(ranges.chunks(MAX_DECISION_RANGE_COUNT))
            {
                let entry = PaymentEntry::Decision {
                    decision,
                    is_batch_aborted,
                    index_ranges: chunk.to_vec(),
                };
                if !self.submit_change(signer, batch, sequence, LogChange::Append(entry)).await? {
                    continue 'attempt;
                }
                decided.extend(chunk.iter().flat_map(|&(start, end)| start..end));
            }
            break history;
        };
        history.get_batch_mut().apply_decision(decided.iter().copied(), decision);
        let rows = history.get_batch().jobs.iter().zip(history.list_payments());
        let states = Vec::from_iter(
            rows.filter(|(job, _)| decided.contains(&job.index)).map(|row| row.1.state),
        );
        let count_jobs = |selected: &[PaymentState]| {
            states.iter().filter(|state| selected.contains(state)).count()
        };
        Ok(DecisionSummary {
            decision,
            payment_count: decided.len(),
            unverified_count: count_jobs(&[PaymentState::Unverified]),
            height: self.get_height(),
            duplicate_count: count_jobs(&[PaymentState::Duplicate, PaymentState::Ambiguous]),
        })
    }
}
