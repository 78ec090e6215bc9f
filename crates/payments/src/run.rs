//! New runs, and the content of a run's file.

use crate::{
    BatchHistory, EventHistory, JobFacts, Payment, PaymentError, PaymentState, UnitConversion,
    copies::add_run_markers, validate_unambiguous,
};
use gerdt_types::{
    Amount, BatchNumber, ChainId, JobId, MAX_CHUNK_KEY_COUNT, MAX_CHUNK_PAYMENT_COUNT,
    PaymentSequence, RunChunk, RunPayment, hash_value,
};
use hashbrown::{HashMap, HashSet};
use rayon::prelude::*;

/// ISO 20022 identifiers have at most 35 characters, so they hold this much of a hash.
const IDENTIFIER_BYTES: usize = 16;

/// What a payment file states.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentExport {
    pub run_id: String,
    pub timestamp_s: u64,
    /// Depends only on the chain, the batch and the run's name.
    pub message_id: String,
    pub currency: String,
    pub payments: Vec<Payment>,
}

impl PaymentExport {
    pub fn compute_total(&self) -> Amount {
        Self::sum_totals([self])
    }

    /// It saturates, because a forged run can have any amounts, and must be shown to be cancelled.
    pub fn sum_totals<'a>(exports: impl IntoIterator<Item = &'a Self>) -> Amount {
        let payments = exports.into_iter().flat_map(|export| &export.payments);
        Amount(payments.map(|payment| payment.payout.0).fold(0, u64::saturating_add))
    }
}

impl EventHistory {
    /// Returns what a new run pays, unless the owner has to decide something first.
    pub fn plan_run(&self) -> Result<Vec<RunPayment>, PaymentError> {
        let (batch, (rows, payments)) = (self.get_batch(), self.plan_payments());
        validate_unambiguous(&rows)?;
        let is_withheld = |(job, row): (&JobFacts, &Payment)| {
            row.state == PaymentState::Held && batch.is_held_by_abort(job)
        };
        if payments.is_empty() && batch.jobs.iter().zip(&rows).any(is_withheld) {
            return Err(PaymentError::AbortedBatch(batch.name.clone()));
        }
        Ok(payments)
    }

    /// Returns the jobs of the batch that none of its runs has paid. Only their keys need a lookup.
    pub fn list_unpaid_jobs(&self) -> Vec<&JobFacts> {
        let runs = self.get_batch().runs.iter();
        let payments = runs.flat_map(|run| run.payments.iter().zip(run.list_bank_states()));
        let payments = payments.filter(|(_, state)| !state.status.is_released());
        let indexes = HashSet::<_>::from_iter(payments.map(|(payment, _)| payment.job_index));
        self.get_batch().jobs.iter().filter(|job| !indexes.contains(&job.index)).collect()
    }

    /// Splits the result of [`Self::plan_run`] into at least one chunk.
    pub fn create_chunks(&self, payments: &[RunPayment]) -> Vec<RunChunk> {
        let keys = add_run_markers(self.list_new_keys(payments));
        let key_chunk_count = keys.len().div_ceil(MAX_CHUNK_KEY_COUNT);
        let mut policy_payments = self.list_policy_payments(payments).into_iter();
        let (mut keys, mut payments) = (keys.into_iter(), payments.chunks(MAX_CHUNK_PAYMENT_COUNT));
        let chunks = (0..payments.len().max(key_chunk_count).max(1)).map(|_| RunChunk {
            payments: payments.next().unwrap_or_default().to_vec(),
            new_keys: keys.by_ref().take(MAX_CHUNK_KEY_COUNT).collect(),
            policy_payments: policy_payments.by_ref().take(MAX_CHUNK_PAYMENT_COUNT).collect(),
        });
        chunks.collect()
    }

    /// Returns the file's content for the run named `run_id`, which has `payments` if it is new.
    pub fn create_export(
        &self,
        run_id: &str,
        timestamp_s: u64,
        payments: &[RunPayment],
        conversion: &UnitConversion,
    ) -> PaymentExport {
        let batch = self.get_batch();
        let sequence = batch.find_run(run_id).map_or(PaymentSequence::MAX, |run| run.sequence);
        let earlier_counts = self.count_payments_before(sequence);
        let rows =
            payments.par_iter().filter_map(|&RunPayment { job_index: index, amount, .. }| {
                let job = batch.find_job(index)?;
                let payout = conversion.convert_amount(job, amount);
                let earlier_count = earlier_counts.get(&index).copied().unwrap_or_default();
                (payout > Amount::ZERO).then(|| Payment {
                    bank_reason: None,
                    bank_status: None,
                    over_limit: Amount::ZERO,
                    job_id: job.job_id.clone(),
                    beneficiary: job.beneficiary.clone(),
                    payout,
                    state: PaymentState::Exported,
                    run_id: Some(run_id.to_owned()),
                    payment_id: derive_payment_id(
                        self.chain_id,
                        JobId { batch: self.number, index },
                        earlier_count,
                    ),
                    paid_in_batch: None,
                    instructed: payout,
                    due: Amount::ZERO,
                    recoverable: Amount::ZERO,
                    payer: job.payer.clone(),
                    executions: None,
                    question: None,
                    equal_batch_ids: Vec::new(),
                    is_open: false,
                    open_reason: None,
                })
            });
        PaymentExport {
            run_id: run_id.to_owned(),
            timestamp_s,
            message_id: derive_message_id(self.chain_id, self.number, run_id, 0),
            currency: conversion.currency.clone(),
            payments: rows.collect(),
        }
    }

    /// Returns, by job index, the number of payments in the batch's runs before `sequence`.
    fn count_payments_before(&self, sequence: PaymentSequence) -> HashMap<u32, usize> {
        let mut counts = HashMap::new();
        let runs = self.get_batch().runs.iter().filter(|run| run.sequence < sequence);
        for payment in runs.flat_map(|run| &run.payments) {
            *counts.entry(payment.job_index).or_default() += 1;
        }
        counts
    }
}

impl BatchHistory {
    /// Returns the payment ids of each run of this batch, which has `number`.
    pub fn list_payment_ids(
        &self,
        chain_id: ChainId,
        number: BatchNumber,
    ) -> impl Iterator<Item = Vec<String>> {
        let mut counts = HashMap::<u32, usize>::new();
        self.runs.iter().map(move |run| {
            let rows = Vec::from_iter(run.payments.iter().map(
                |&RunPayment { job_index: index, .. }| {
                    let count = counts.entry(index).or_default();
                    *count += 1;
                    (JobId { batch: number, index }, *count - 1)
                },
            ));
            rows.into_par_iter()
                .map(|(job, count)| derive_payment_id(chain_id, job, count))
                .collect()
        })
    }
}

/// Returns whether `text` has the form of a message id or a payment id.
pub(crate) fn is_identifier(text: &str) -> bool {
    text.len() == 2 * IDENTIFIER_BYTES && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

pub fn derive_message_id(
    chain_id: ChainId,
    batch: BatchNumber,
    run_id: &str,
    file_index: usize,
) -> String {
    let hash = match file_index as u64 {
        0 => hash_value("payment run", &(chain_id, batch, run_id)),
        index => hash_value("further payment file", &(chain_id, batch, run_id, index)),
    };
    hex::encode(&hash.0[..IDENTIFIER_BYTES])
}

/// Returns the id of the payment of `job` that follows `earlier_count` others.
pub fn derive_payment_id(chain_id: ChainId, job: JobId, earlier_count: usize) -> String {
    let hash = match earlier_count as u64 {
        0 => hash_value("payment", &(chain_id, job)),
        count => hash_value("further payment", &(chain_id, job, count)),
    };
    hex::encode(&hash.0[..IDENTIFIER_BYTES])
}
