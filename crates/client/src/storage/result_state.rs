//! The storage state of results, and when a reader stops expecting one (R9).

use crate::{Client, ClientError};
use gerdt_types::storage::ResultEncoding;
use gerdt_types::tables::{Encodings, JobSpecs, KeyPart, ResultRuns};
use gerdt_types::{AccountId, Height, Job, JobId, TableRow};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

/// A result is overdue this many backstops after finality. The ledger reassigns a verifier's upload
/// after two (R8), and the next watcher may run the job twice.
const DEADLINE_BACKSTOP_COUNT: u64 = 4;

/// What the ledger says about the bytes of a job's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ResultState {
    /// The final result has no bytes.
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
    /// Whether a verifier still has to run the job (R8).
    pub has_run: bool,
    /// Whether a run or an upload is outstanding and not overdue.
    pub is_awaited: bool,
}

/// Returns whether the only uploader of `encoding` has missed its deadline (R3).
fn is_withheld(encoding: &ResultEncoding) -> bool {
    encoding.stored_height.is_none() && encoding.is_overdue && encoding.uploaders.len() == 1
}

/// Returns whether somebody may still upload `encoding`. A verifier's late upload is reassigned.
pub(super) fn is_upload_expected(encoding: &ResultEncoding, verifiers: &[AccountId]) -> bool {
    encoding.stored_height.is_none()
        && (!is_withheld(encoding) || verifiers.contains(&encoding.uploaders[0].account))
}

impl ResultRecord {
    fn get_state(&self) -> ResultState {
        let mut encodings = self.encodings.iter().map(|row| &row.1);
        let stored_height = encodings.clone().filter_map(|encoding| encoding.stored_height).max();
        let has_upload_in_progress = self.is_awaited
            && encodings.any(|encoding| encoding.stored_height.is_none() && !is_withheld(encoding));
        match stored_height {
            _ if self.is_empty => ResultState::Empty,
            Some(height) if !has_upload_in_progress => {
                ResultState::Stored { height, encoding_count: self.encodings.len() }
            }
            _ if self.encodings.is_empty() && !self.has_run => ResultState::Absent,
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
        let records = self.fetch_result_records(&id, vec![(id, job.clone())], &verifiers).await?;
        Ok(records[0].get_state())
    }

    /// Returns a record for each of `jobs`, whose keys start with `prefix`.
    pub(super) async fn fetch_result_records(
        &self,
        prefix: &impl KeyPart,
        jobs: Vec<(JobId, Job)>,
        verifiers: &[AccountId],
    ) -> Result<Vec<ResultRecord>, ClientError> {
        // A run ends by creating an encoding, so reading in this order misses neither.
        let runs = BTreeMap::from_iter(self.scan_rows::<ResultRuns>(prefix).await?.value);
        let mut encodings_by_job = BTreeMap::<JobId, Vec<_>>::new();
        for row in self.list_encodings(prefix).await? {
            encodings_by_job.entry(row.1.job).or_default().push(row);
        }
        let mut records = Vec::from_iter(jobs.into_iter().map(|(id, Job { settlement, .. })| {
            let encodings = encodings_by_job.remove(&id).unwrap_or_default();
            let has_run = runs.contains_key(&id);
            let has_upload = encodings.iter().any(|row| is_upload_expected(&row.1, verifiers));
            ResultRecord {
                id,
                final_height: settlement.as_ref().map(|settlement| settlement.height),
                is_empty: settlement.is_some_and(|settlement| settlement.outcome.result_bytes == 0),
                encodings,
                has_run,
                is_awaited: has_run || has_upload,
            }
        }));
        self.apply_deadlines(&mut records).await?;
        Ok(records)
    }

    /// Clears `is_awaited` of the records that are past their deadline.
    async fn apply_deadlines(&self, records: &mut [ResultRecord]) -> Result<(), ClientError> {
        let (genesis, height) = (self.get_genesis(), self.get_height());
        let is_late = |record: &ResultRecord, run_blocks| {
            let backstop_blocks = genesis.parameters.compute_backstop_blocks(run_blocks);
            let age_blocks = height.saturating_sub(record.final_height.unwrap_or(height));
            age_blocks > DEADLINE_BACKSTOP_COUNT * backstop_blocks
        };
        // A run time only extends a deadline, so most jobs need no read of their specification.
        let mut candidates = Vec::from_iter(records);
        candidates.retain(|record| record.is_awaited && is_late(record, 0));
        let ids = Vec::from_iter(candidates.iter().map(|record| record.id));
        let specs = self.get_rows::<JobSpecs>(&ids).await?.value;
        for (record, spec) in candidates.into_iter().zip(specs) {
            let run_blocks = spec.map_or(0, |spec| genesis.compute_job_run_blocks(&spec));
            record.is_awaited = !is_late(record, run_blocks);
        }
        Ok(())
    }
}
