//! The jobs and payments of recently viewed batches, shared by all browsers.

use crate::{error::ApiError, records::BatchRecords, runs::RunView};
use axum::http::StatusCode;
use gerdt_client::{Client, ClientError, Payment, PaymentState, SubmissionState, WaitReason};
use gerdt_payments::{EventHistory, JobFacts, JobOutcome};
use gerdt_types::{Amount, Batch, BatchNumber, Job, JobSpec, JobStatus};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

const MAX_AGE: Duration = Duration::from_secs(2);
/// After a lookup has run this long, the page gets the snapshot without its result.
const MAX_LOOKUP_WAIT: Duration = Duration::from_secs(8);
/// After a refresh has run this long, requests get the previous snapshot, unless that is older than
/// [`MAX_FALLBACK_AGE`]. A large batch takes seconds, which would delay every click.
const MAX_REFRESH_WAIT: Duration = Duration::from_millis(100);
const MAX_FALLBACK_AGE: Duration = Duration::from_secs(30);
const MAX_CACHED_BATCH_COUNT: usize = 4;

/// A job's status, in which an outcome that nobody confirmed is neither final nor failed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum DisplayStatus {
    Unverified,
    #[serde(untagged)]
    Ledger(JobStatus),
}

/// One job of a snapshot.
pub struct JobView<'a> {
    pub index: u32,
    pub spec: &'a JobSpec,
    pub job: &'a Job,
    pub payment: PaymentState,
    /// Absent until the lookup has ended.
    pub payment_row: Option<&'a Payment>,
}

/// The result of a lookup.
pub struct BatchPayments {
    pub history: EventHistory,
    /// The added jobs, their end and the abort of each of the owner's batches, which have no sequence number.
    /// Any batch can change a policy's limit.
    batch_versions: Vec<(u32, bool, bool)>,
    /// In the order of the jobs.
    pub rows: Vec<Payment>,
    /// Oldest first.
    pub runs: Vec<RunView>,
}

#[derive(Clone)]
pub struct BatchSnapshot {
    pub records: BatchRecords,
    pub submission: SubmissionState,
    /// The workers and funds that unsettled jobs lack.
    pub shortages: Vec<WaitReason>,
    /// In the order of the jobs.
    specs: Arc<Vec<JobSpec>>,
    /// Absent until the lookup has ended.
    pub payments: Option<Arc<BatchPayments>>,
}

#[derive(Clone, Default)]
struct SnapshotSlot {
    /// Locked during a read, so that concurrent requests for one batch share it.
    read_lock: Arc<Mutex<()>>,
    /// The time is the end of its read.
    complete: watch::Sender<Option<(Instant, Arc<BatchSnapshot>)>>,
    /// The snapshot whose lookup has exceeded [`MAX_LOOKUP_WAIT`]. It stays until a newer one
    /// replaces it, so that no height falls.
    preliminary: watch::Sender<Option<Arc<BatchSnapshot>>>,
}

/// The most recently requested batch is first.
#[derive(Default)]
pub struct SnapshotCache(Mutex<VecDeque<(BatchNumber, SnapshotSlot)>>);

impl DisplayStatus {
    pub fn classify_job(job: &Job) -> Self {
        match &job.settlement {
            Some(settlement) if !settlement.is_verified => Self::Unverified,
            _ if job.has_failed() => Self::Ledger(JobStatus::Failed),
            _ => Self::Ledger(job.status),
        }
    }
}

impl<'a> JobView<'a> {
    pub fn get_status(&self) -> DisplayStatus {
        DisplayStatus::classify_job(self.job)
    }

    /// Returns whether the job stays unpaid until its unconfirmed outcome is released.
    pub fn needs_release(&self) -> bool {
        self.get_status() == DisplayStatus::Unverified
            && matches!(self.payment, PaymentState::Unverified | PaymentState::Held)
    }

    /// Returns whether the job keeps its batch from finishing.
    pub fn is_blocking(&self) -> bool {
        !self.job.has_ended() || self.needs_release() || self.payment == PaymentState::Ambiguous
    }

    /// Returns the payout, which is zero while the job is unsettled.
    pub fn get_payout(&self) -> Amount {
        self.job.settlement.as_ref().map_or(Amount::ZERO, |settlement| settlement.payout)
    }

    /// Returns the run of an exported job, or the other batch that is the reason for its state.
    pub fn get_payment_source(&self) -> Option<&'a String> {
        match self.payment {
            PaymentState::Exported => self.payment_row?.run_id.as_ref(),
            PaymentState::Payable => None,
            _ => self.payment_row?.paid_in_batch.as_ref(),
        }
    }

    /// Returns the job's state with its amount, and each other state whose column of `payment list` is
    /// not zero. A state without a column has the payout, or the limit while the job is unsettled.
    pub fn list_payment_amounts(&self) -> impl Iterator<Item = (PaymentState, Amount)> {
        let columns = self.payment_row.into_iter().flat_map(|row| {
            [
                (PaymentState::Exported, row.instructed),
                (PaymentState::Payable, row.due),
                (PaymentState::OverLimit, row.over_limit),
                (PaymentState::Overpaid, row.recoverable),
            ]
        });
        let (state, own_column) = (self.payment, columns.clone().find(|row| row.0 == self.payment));
        let payout = if self.job.has_ended() { self.get_payout() } else { self.spec.limit };
        let others = columns.filter(move |row| row.0 != state && row.1 > Amount::ZERO);
        [own_column.unwrap_or((state, payout))].into_iter().chain(others)
    }
}

impl BatchSnapshot {
    pub fn get_batch(&self) -> &Batch {
        &self.records.header.batch
    }

    /// Returns the submitted jobs in order.
    pub fn iter_jobs(&self) -> impl Iterator<Item = JobView<'_>> {
        (0..self.records.jobs.len()).map(|position| self.get_job(position))
    }

    pub fn find_job(&self, index: u32) -> Option<JobView<'_>> {
        let position = self.records.jobs.binary_search_by_key(&index, |(id, _)| id.index).ok()?;
        Some(self.get_job(position))
    }

    /// Returns the job at `position` in [`Self::iter_jobs`].
    pub fn get_job(&self, position: usize) -> JobView<'_> {
        let (id, job) = &self.records.jobs[position];
        let payment_row = self.payments.as_ref().map(|payments| &payments.rows[position]);
        let payment = match payment_row {
            Some(row) => row.state,
            None if job.has_ended() => PaymentState::Unexported,
            None => PaymentState::Unsettled,
        };
        JobView { index: id.index, spec: &self.specs[position], job, payment, payment_row }
    }

    pub fn get_runs(&self) -> &[RunView] {
        self.payments.as_ref().map_or(&[], |payments| &payments.runs)
    }

    /// Reads what can have changed since `previous`, except for the lookup.
    async fn fetch(
        client: &Client,
        number: BatchNumber,
        previous: Option<&Self>,
    ) -> Result<Self, ApiError> {
        let records = BatchRecords::fetch(client, number, previous.map(|row| &row.records)).await?;
        let (batch, jobs) = (&records.header.batch, &records.jobs);
        if let Some(previous) = previous.filter(|snapshot| snapshot.has_equal_jobs(&records)) {
            return Ok(Self { records, payments: None, ..previous.clone() });
        }
        // Specifications never change, and their inputs can be far larger than the other rows.
        let specs = match previous.filter(|snapshot| snapshot.specs.len() == jobs.len()) {
            Some(snapshot) => snapshot.specs.clone(),
            None => {
                // They are read after the jobs, so each job has one.
                let mut specs = client.fetch_job_specs(number, batch).await?.into_iter();
                let specs = jobs.iter().map(|(id, _)| {
                    let error = || ClientError::IncompatibleState(format!("job {id} has no spec"));
                    specs.find(|row| row.0 == *id).map(|row| row.1).ok_or_else(error)
                });
                Arc::new(specs.collect::<Result<_, _>>()?)
            }
        };
        let rows = jobs.iter().zip(specs.iter()).map(|((id, job), spec)| (*id, spec, job));
        let rows = Vec::from_iter(rows);
        let shortages = client.fetch_shortages(number, batch, &rows).await?;
        let rows = rows.into_iter().map(|(_, spec, job)| (spec, job));
        // The classification hashes every specification.
        let get_inputs = |batch: &Batch| (batch.added_count, batch.termination);
        let submission = match previous {
            Some(row)
                if Arc::ptr_eq(&row.specs, &specs)
                    && get_inputs(row.get_batch()) == get_inputs(batch) =>
            {
                row.submission
            }
            _ => SubmissionState::classify_batch(batch, rows),
        };
        Ok(Self { records, submission, shortages, specs, payments: None })
    }

    /// Returns whether the batch had ended, and is still the same in the later `records`.
    fn has_equal_jobs(&self, records: &BatchRecords) -> bool {
        Arc::ptr_eq(&self.records.jobs, &records.jobs) && *self.get_batch() == records.header.batch
    }

    /// A lookup takes two proofs per job, so that of `previous` is reused while it is valid.
    async fn find_payments(
        &self,
        client: &Client,
        previous: Option<&Self>,
    ) -> Result<Arc<BatchPayments>, ClientError> {
        let (number, batch) = (self.records.header.number, self.get_batch());
        let batches = client.fetch_batches(batch.owner).await?.value.into_iter();
        let batch_versions = Vec::from_iter(batches.map(|(_, batch)| {
            (batch.added_count, batch.settled_count == batch.added_count, batch.is_aborted())
        }));
        let payments = (previous.and_then(|row| row.payments.as_ref()))
            .filter(|payments| payments.rows.len() == self.specs.len());
        if let Some(payments) = payments
            && previous.is_some_and(|row| row.has_equal_jobs(&self.records))
            && payments.history.sequence == client.fetch_payment_sequence(batch.owner).await?
            && payments.batch_versions == batch_versions
            && payments.history.limit_excesses.is_empty()
            && !has_unsettled_attempts(&payments.history)
        {
            return Ok(payments.clone());
        }
        let mut history = payments.map(|payments| payments.history.clone());
        let jobs = match &mut history {
            Some(history) => {
                let mut jobs = std::mem::take(&mut history.get_batch_mut().jobs);
                (jobs.iter_mut().zip(self.iter_jobs()))
                    .for_each(|(facts, view)| facts.set_progress(view.job));
                jobs
            }
            None => self.iter_jobs().map(create_facts).collect(),
        };
        let history = client.fetch_history_of_jobs(batch.owner, number, jobs, history).await?;
        let runs = history.get_batch().runs.iter().map(RunView::new).collect();
        Ok(Arc::new(BatchPayments { rows: history.list_payments(), runs, history, batch_versions }))
    }
}

/// The event's other batches settle their jobs without a sequence number.
fn has_unsettled_attempts(history: &EventHistory) -> bool {
    let mut batches = history.batches.iter().filter(|row| *row.0 != history.number);
    batches.any(|(_, batch)| batch.jobs.iter().any(|job| job.outcome == JobOutcome::Unsettled))
}

pub fn create_pending_error() -> ApiError {
    ApiError(StatusCode::SERVICE_UNAVAILABLE, "the payment log is still being read".into())
}

fn create_facts(view: JobView) -> JobFacts {
    JobFacts::new(view.index, view.spec, Some(view.job))
}

impl SnapshotSlot {
    fn get_recent_snapshot(&self, max_age: Duration) -> Option<Arc<BatchSnapshot>> {
        let complete = self.complete.borrow();
        complete.as_ref().filter(|(time, _)| time.elapsed() < max_age).map(|row| row.1.clone())
    }

    async fn refresh_snapshot(
        self,
        client: Client,
        number: BatchNumber,
    ) -> Result<Arc<BatchSnapshot>, ApiError> {
        let guard = self.read_lock.clone().lock_owned().await;
        if let Some(snapshot) = self.get_recent_snapshot(MAX_AGE) {
            return Ok(snapshot);
        }
        // In a task, the read continues after the browser's timeout, and serves the next request.
        let task = tokio::spawn(async move {
            let (_guard, previous) = (guard, self.get_recent_snapshot(Duration::MAX));
            let snapshot = BatchSnapshot::fetch(&client, number, previous.as_deref()).await?;
            let mut lookup = std::pin::pin!(snapshot.find_payments(&client, previous.as_deref()));
            let result = match timeout(MAX_LOOKUP_WAIT, &mut lookup).await {
                Ok(result) => result,
                Err(_) => {
                    self.preliminary.send_replace(Some(Arc::new(snapshot.clone())));
                    lookup.await
                }
            };
            let snapshot = Arc::new(BatchSnapshot { payments: Some(result?), ..snapshot.clone() });
            self.complete.send_replace(Some((Instant::now(), snapshot.clone())));
            self.preliminary.send_replace(None);
            Ok(snapshot)
        });
        task.await.expect("the read of a snapshot does not panic")
    }
}

impl SnapshotCache {
    /// Unless the caller `accepts_preliminary` snapshots, the result has its payments.
    pub async fn fetch_snapshot(
        &self,
        client: &Client,
        number: BatchNumber,
        accepts_preliminary: bool,
    ) -> Result<Arc<BatchSnapshot>, ApiError> {
        let slot = self.select_slot(number).await;
        let mut receiver = slot.preliminary.subscribe();
        let preliminary = async move { receiver.wait_for(Option::is_some).await.ok()?.clone() };
        let fallback = async {
            sleep(MAX_REFRESH_WAIT).await;
            slot.get_recent_snapshot(MAX_FALLBACK_AGE)
        };
        tokio::select! {
            biased;
            result = slot.clone().refresh_snapshot(client.clone(), number) => result,
            Some(snapshot) = preliminary => match accepts_preliminary {
                true => Ok(snapshot),
                false => slot.get_recent_snapshot(MAX_FALLBACK_AGE).ok_or_else(create_pending_error),
            },
            Some(snapshot) = fallback => Ok(snapshot),
        }
    }

    async fn select_slot(&self, number: BatchNumber) -> SnapshotSlot {
        let mut slots = self.0.lock().await;
        let index = slots.iter().position(|(slot_number, _)| *slot_number == number);
        let (_, slot) = index.and_then(|index| slots.remove(index)).unwrap_or_default();
        slots.push_front((number, slot.clone()));
        slots.truncate(MAX_CACHED_BATCH_COUNT);
        slot
    }
}
