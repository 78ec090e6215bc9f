//! The storage state of results, and when a reader stops expecting one (R9).

use crate::{Client, ClientError};
use gerdt_types::storage::ResultEncoding;
use gerdt_types::tables::{Encodings, JobSpecs, KeyPart};
use gerdt_types::{AccountId, Height, Job, JobId, JobStatus, TableRow};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

/// A reader waits for a verifier until this many upload periods and run times after finality. By
/// then the ledger has leased the job to it up to six times (R8).
const DEADLINE_PERIOD_COUNT: u64 = 40;
const DEADLINE_RUN_COUNT: u64 = 4;

/// What the ledger says about the bytes of a job's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ResultState {
    /// The final result has no bytes, or the job was aborted.
    Empty,
    /// Nobody has committed to a right encoding, or the retention period has ended.
    Absent,
    /// An encoding awaits 2f+1 acknowledgements, or a verifier has yet to commit to one.
    Pending {
        /// Everyone who owes the upload has missed its deadline. A late upload still counts.
        is_overdue: bool,
    },
    /// Validators hold an encoding, but nothing shows yet that it yields the result (R12).
    Unchecked,
    /// Validators hold a validated encoding, and no other one is still expected.
    Stored { height: Height, encoding_count: usize },
}

/// The jobs of a batch by [`ResultState`]. An empty result counts as stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ResultCounts {
    pub stored_count: u32,
    pub pending_count: u32,
    pub missing_count: u32,
}

/// The rows that decide the [`ResultState`] of one job.
pub(super) struct ResultRecord {
    pub id: JobId,
    is_empty: bool,
    final_height: Option<Height>,
    pub encodings: Vec<TableRow<Encodings>>,
    /// Whether the job is final and has verifiers, but no stored encoding yet (R8).
    is_owed: bool,
    /// Whether it is owed or has a pending upload or check, and is not overdue.
    pub is_awaited: bool,
}

/// Returns whether an upload or a check of `encoding` is still expected.
fn is_in_progress(encoding: &ResultEncoding) -> bool {
    encoding.awaits_first_uploader() || encoding.is_unchecked()
}

impl ResultRecord {
    pub fn get_state(&self) -> ResultState {
        let mut encodings = self.encodings.iter().map(|row| &row.1);
        let stored_height = encodings.clone().filter_map(ResultEncoding::get_stored_height).max();
        match stored_height {
            _ if self.is_empty => ResultState::Empty,
            Some(height) if !(self.is_awaited && encodings.clone().any(is_in_progress)) => {
                ResultState::Stored { height, encoding_count: self.encodings.len() }
            }
            _ if self.encodings.is_empty() && !self.is_owed => ResultState::Absent,
            _ if encodings.any(ResultEncoding::is_unchecked) => ResultState::Unchecked,
            _ => ResultState::Pending { is_overdue: !self.is_awaited },
        }
    }
}

impl ResultCounts {
    pub(super) fn new(records: &[ResultRecord]) -> Self {
        let mut counts = Self::default();
        for record in records {
            match record.get_state() {
                ResultState::Empty | ResultState::Stored { .. } => counts.stored_count += 1,
                ResultState::Pending { .. } | ResultState::Unchecked => counts.pending_count += 1,
                ResultState::Absent => counts.missing_count += 1,
            }
        }
        counts
    }
}

impl fmt::Display for ResultState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(formatter, "nothing to store"),
            Self::Absent => write!(formatter, "not stored"),
            Self::Unchecked => write!(formatter, "uploaded, but its encoding is not checked yet"),
            Self::Pending { is_overdue: false } => write!(formatter, "upload pending"),
            Self::Pending { is_overdue: true } => write!(formatter, "upload pending, overdue"),
            Self::Stored { height, encoding_count: 1 } => {
                write!(formatter, "stored at height {height}")
            }
            Self::Stored { height, encoding_count } => {
                write!(
                    formatter,
                    "stored at height {height}, in {encoding_count} different encodings"
                )
            }
        }
    }
}

impl Client {
    /// Returns the storage state of the result of job `id`.
    pub(crate) async fn fetch_result_state(
        &self,
        id: JobId,
        job: &Job,
    ) -> Result<ResultState, ClientError> {
        let verifiers = self.fetch_batch(id.batch).await?.spec.verifiers;
        let records = self.fetch_result_records(&id, &[(id, job.clone())], &verifiers).await?;
        Ok(records[0].get_state())
    }

    /// Returns a record for each of `jobs`, whose keys start with `prefix`.
    pub(super) async fn fetch_result_records(
        &self,
        prefix: &impl KeyPart,
        jobs: &[(JobId, Job)],
        verifiers: &[AccountId],
    ) -> Result<Vec<ResultRecord>, ClientError> {
        let mut encodings_by_job = BTreeMap::<JobId, Vec<_>>::new();
        for row in self.list_encodings(prefix).await? {
            if let Some(job) = row.1.get_job() {
                encodings_by_job.entry(job).or_default().push(row);
            }
        }
        let (parameters, height) = (&self.get_genesis().parameters, self.get_height());
        let mut records = Vec::from_iter(jobs.iter().map(|(id, job)| {
            let encodings = encodings_by_job.remove(id).unwrap_or_default();
            let result_bytes = job.settlement.as_ref().map(|last| last.outcome.result_bytes);
            let end_height = parameters.compute_result_end_height(job);
            let is_owed = result_bytes > Some(0)
                && height < end_height
                && !verifiers.is_empty()
                && !encodings.iter().any(|row| row.1.is_stored());
            ResultRecord {
                id: *id,
                final_height: job.settlement.as_ref().map(|settlement| settlement.height),
                is_empty: result_bytes == Some(0) || job.status == JobStatus::Aborted,
                is_awaited: is_owed || encodings.iter().any(|row| is_in_progress(&row.1)),
                encodings,
                is_owed,
            }
        }));
        self.apply_deadlines(&mut records).await?;
        Ok(records)
    }

    /// Clears `is_awaited` of the records, all of one batch, that are past their deadline.
    async fn apply_deadlines(&self, records: &mut [ResultRecord]) -> Result<(), ClientError> {
        let (genesis, height) = (self.get_genesis(), self.get_height());
        let is_late = |record: &ResultRecord, run_blocks| {
            let age_blocks = height.saturating_sub(record.final_height.unwrap_or(height));
            age_blocks
                > DEADLINE_PERIOD_COUNT * genesis.parameters.compute_upload_blocks()
                    + DEADLINE_RUN_COUNT * run_blocks
        };
        // A run time only extends a deadline, so most jobs need no read of their specification.
        let mut candidates = Vec::from_iter(records);
        candidates.retain(|record| record.is_awaited && is_late(record, 0));
        let Some(first) = candidates.first() else { return Ok(()) };
        let pricing = self.fetch_batch_pricing(first.id.batch).await?;
        let ids = Vec::from_iter(candidates.iter().map(|record| record.id));
        let specs = self.get_rows::<JobSpecs>(&ids).await?.value;
        for (record, spec) in candidates.into_iter().zip(specs) {
            let run_steps = spec.map_or(0, |spec| pricing.compute_terms(&spec).run_steps);
            record.is_awaited = !is_late(record, pricing.parameters.compute_run_blocks(run_steps));
        }
        Ok(())
    }
}
