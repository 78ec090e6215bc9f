//! The storage state of results, and when a reader stops expecting one (R9).

use super::DownloadError;
use crate::{Client, ClientError};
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
    /// Nobody has committed to an encoding, or the retention period has ended.
    Absent,
    /// An encoding awaits 2f+1 acknowledgements, or a verifier has yet to commit to one.
    Pending {
        /// Everyone who owes the upload has missed its deadline. A late upload still counts.
        is_overdue: bool,
    },
    /// Every encoding of the result is stored, overdue ones aside, so it is retrievable if one
    /// uploader is honest.
    Stored { height: Height, encoding_count: usize },
    /// The batch has no verifier, and the stored shards do not encode the final result.
    BadlyEncoded,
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
    /// Whether the job is final and has verifiers, none of which has a stored encoding yet (R8).
    is_owed: bool,
    /// Whether it is owed or has a pending upload, and is not overdue.
    pub is_awaited: bool,
    /// Whether a download has shown that none of its stored encodings yields the result.
    pub is_undecodable: bool,
}

impl ResultRecord {
    pub fn is_stored(&self) -> bool {
        matches!(self.get_state(), ResultState::Stored { .. })
    }

    pub fn get_state(&self) -> ResultState {
        let mut encodings = self.encodings.iter().map(|row| &row.1);
        let stored_height = encodings.clone().filter_map(|encoding| encoding.stored_height).max();
        let has_upload_in_progress =
            self.is_awaited && encodings.any(|encoding| encoding.awaits_first_uploader());
        match stored_height {
            _ if self.is_empty => ResultState::Empty,
            _ if self.is_undecodable => ResultState::BadlyEncoded,
            Some(height) if !has_upload_in_progress => {
                ResultState::Stored { height, encoding_count: self.encodings.len() }
            }
            _ if self.encodings.is_empty() && !self.is_owed => ResultState::Absent,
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
                ResultState::Pending { .. } => counts.pending_count += 1,
                ResultState::Absent | ResultState::BadlyEncoded => counts.missing_count += 1,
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
            Self::BadlyEncoded => {
                write!(formatter, "not stored: the shards do not encode the result")
            }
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
        let mut records = self.fetch_result_records(&id, &[(id, job.clone())], &verifiers).await?;
        if verifiers.is_empty() && job.settlement.is_some() {
            let verdict = self.verify_results(&[&records[0]]).await.remove(0);
            records[0].is_undecodable = verdict == Err(DownloadError::BadEncoding);
        }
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
            encodings_by_job.entry(row.1.job).or_default().push(row);
        }

        let (parameters, height) = (&self.get_genesis().parameters, self.get_height());
        let mut records = Vec::from_iter(jobs.iter().map(|(id, job)| {
            let encodings = encodings_by_job.remove(id).unwrap_or_default();
            let result_bytes = job.settlement.as_ref().map(|last| last.outcome.result_bytes);
            let end_height = parameters.compute_result_end_height(job);
            let has_stored_encoding = |verifier| {
                let mut rows = encodings.iter();
                rows.any(|row| row.1.stored_height.is_some() && row.1.has_uploader(verifier))
            };
            let is_owed = result_bytes > Some(0)
                && height < end_height
                && !verifiers.is_empty()
                && !verifiers.iter().any(has_stored_encoding);
            ResultRecord {
                id: *id,
                final_height: job.settlement.as_ref().map(|settlement| settlement.height),
                is_empty: result_bytes == Some(0) || job.status == JobStatus::Aborted,
                is_awaited: is_owed || encodings.iter().any(|row| row.1.awaits_first_uploader()),
                encodings,
                is_owed,
                is_undecodable: false,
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
