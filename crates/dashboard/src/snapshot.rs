//! The jobs, payments and block times of recently viewed batches, shared by all browsers.

use crate::routes::ApiError;
use axum::http::StatusCode;
use gerdt_client::{
    Client, ClientError, Payment, PaymentState, SubmissionState, Verified, WaitReason,
};
use gerdt_payments::{EventHistory, JobFacts, JobOutcome, has_later_correction};
use gerdt_types::{
    Amount, Batch, BatchNumber, Height, Job, JobId, JobSpec, JobStatus, tables::Batches,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{Mutex, watch},
    time::timeout,
};

const MAX_AGE: Duration = Duration::from_secs(2);
/// After a lookup has run this long, requests get the snapshot without its result.
const MAX_LOOKUP_WAIT: Duration = Duration::from_secs(8);
const MAX_CACHED_BATCH_COUNT: usize = 4;

/// A job's status, in which an outcome that nobody confirmed is neither final nor failed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// The run of an exported job, or the batch that has paid a duplicate.
    pub payment_source: Option<&'a String>,
    /// The payout, or for a correction the difference that is paid, due or recoverable.
    pub payment_amount: Amount,
}

#[derive(Clone)]
pub struct BatchSnapshot {
    pub fetch_time: Instant,
    pub height: Height,
    pub batch: Batch,
    /// The id and the submission's Unix milliseconds of the batch that this one is a retry of.
    pub first_attempt: Option<(String, u64)>,
    /// Unix milliseconds of the batch's creation and settlements.
    pub block_times: BTreeMap<Height, u64>,
    pub submission: SubmissionState,
    /// The workers and funds that unsettled jobs lack.
    pub shortages: Vec<WaitReason>,
    specs: Arc<HashMap<JobId, JobSpec>>,
    jobs: Arc<Vec<(JobId, Job)>>,
    history: Option<Arc<EventHistory>>,
    /// By job index. It is empty until the lookup has ended.
    payments: Arc<HashMap<u32, Payment>>,
}

#[derive(Clone, Default)]
struct SnapshotSlot {
    /// Locked during a read, so that concurrent requests for one batch share it.
    /// The time is the end of that read.
    complete: Arc<Mutex<Option<TimedSnapshot>>>,
    /// The snapshot whose lookup has exceeded [`MAX_LOOKUP_WAIT`].
    preliminary: watch::Sender<Option<Arc<BatchSnapshot>>>,
}

type TimedSnapshot = (Instant, Arc<BatchSnapshot>);

/// The most recently requested batch is first.
#[derive(Default)]
pub struct SnapshotCache(Mutex<VecDeque<(BatchNumber, SnapshotSlot)>>);

impl JobView<'_> {
    pub fn get_status(&self) -> DisplayStatus {
        match &self.job.settlement {
            Some(settlement) if !settlement.is_verified => DisplayStatus::Unverified,
            _ if self.job.has_failed() => DisplayStatus::Ledger(JobStatus::Failed),
            _ => DisplayStatus::Ledger(self.job.status),
        }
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
}

impl BatchSnapshot {
    /// Returns the submitted jobs in order.
    pub fn iter_jobs(&self) -> impl Iterator<Item = JobView<'_>> {
        self.jobs.iter().filter_map(|(id, job)| {
            let (payment, payment_source, payment_amount) = match self.payments.get(&id.index) {
                Some(row @ Payment { state: PaymentState::Exported, .. }) => {
                    (row.state, row.run_id.as_ref(), row.instructed)
                }
                Some(row @ Payment { state: PaymentState::Payable, .. }) => {
                    (row.state, None, row.due)
                }
                Some(row @ Payment { state: PaymentState::Overpaid, .. }) => {
                    (row.state, row.paid_in_batch.as_ref(), row.recoverable)
                }
                Some(row) => (row.state, row.paid_in_batch.as_ref(), row.payout),
                None if job.has_ended() => (PaymentState::Unexported, None, job.get_payout()),
                None => (PaymentState::Unsettled, None, Amount::ZERO),
            };
            Some(JobView {
                index: id.index,
                spec: self.specs.get(id)?,
                job,
                payment,
                payment_source,
                payment_amount,
            })
        })
    }

    pub fn is_settled(&self) -> bool {
        self.batch.settled_count == self.batch.spec.job_count
    }

    /// Reads what can have changed since `previous`, except for the lookup.
    async fn fetch(
        client: &Client,
        number: BatchNumber,
        previous: Option<&Self>,
    ) -> Result<Self, ApiError> {
        // The batch is read before the jobs, so they are settled whenever it says so.
        let Verified { height, value: batch } = client.get_row::<Batches>(&number).await?;
        let fetch_time = Instant::now();
        let batch = batch.ok_or_else(|| {
            ApiError(StatusCode::NOT_FOUND, format!("no batch has number {number}"))
        })?;
        let settled_snapshot = previous.filter(|snapshot| snapshot.is_settled());
        let jobs = match settled_snapshot {
            Some(snapshot) => snapshot.jobs.clone(),
            None => Arc::new(client.fetch_job_records(number, &batch).await?),
        };
        // Specifications never change, and their inputs can be far larger than the other rows.
        let specs = match previous.filter(|snapshot| snapshot.specs.len() >= jobs.len()) {
            Some(snapshot) => snapshot.specs.clone(),
            None => Arc::new(HashMap::from_iter(client.fetch_job_specs(number, &batch).await?)),
        };
        let (submission, shortages) = match settled_snapshot {
            Some(snapshot) => (snapshot.submission, Vec::new()),
            None => {
                let rows = Vec::from_iter(
                    jobs.iter().filter_map(|(id, job)| Some((*id, specs.get(id)?, job))),
                );
                let shortages = client.fetch_shortages(number, &batch, &rows).await?;
                let rows = rows.into_iter().map(|(_, spec, job)| (spec, job));
                (SubmissionState::classify_batch(&batch, rows), shortages)
            }
        };
        let mut snapshot = Self {
            fetch_time,
            height,
            batch,
            first_attempt: fetch_first_attempt(client, number).await?,
            block_times: previous.map(|snapshot| snapshot.block_times.clone()).unwrap_or_default(),
            submission,
            shortages,
            specs,
            jobs,
            history: previous.and_then(|snapshot| snapshot.history.clone()),
            payments: Arc::default(),
        };
        snapshot.extend_block_times(client).await?;
        Ok(snapshot)
    }

    async fn extend_block_times(&mut self, client: &Client) -> Result<(), ClientError> {
        let created_height = self.batch.created_height;
        let heights = self.jobs.iter().filter_map(|(_, job)| Some(job.settlement.as_ref()?.height));
        let end_height = heights.fold(created_height, Height::max) + 1;
        let start_height = self.block_times.keys().last().map_or(created_height, |last| last + 1);
        if start_height < end_height {
            self.block_times.extend(client.fetch_block_times(start_height..end_height).await?);
        }
        Ok(())
    }

    /// Fills `payments`. A lookup takes two proofs per job, so its result is reused while it is valid.
    async fn find_payments(
        mut self,
        client: &Client,
        number: BatchNumber,
    ) -> Result<Self, ClientError> {
        let jobs = self
            .jobs
            .iter()
            .filter_map(|(id, job)| Some(JobFacts::new(id.index, self.specs.get(id)?, Some(job))));
        let (jobs, owner) = (Vec::from_iter(jobs), self.batch.owner);
        let sequence = client.fetch_payment_sequence(owner).await?;
        // The event's other jobs settle, and a correction is aborted, without a sequence number.
        let previous = self.history.take().filter(|history| {
            (history.sequence, history.get_batch().jobs.len()) == (sequence, jobs.len())
                && !has_later_correction(&history.batches, number)
                && history.batches.iter().filter(|row| *row.0 != number).all(|(_, batch)| {
                    batch.jobs.iter().all(|job| job.outcome != JobOutcome::Unsettled)
                })
        });
        let history = match previous.map(Arc::unwrap_or_clone) {
            Some(mut history) => {
                let batch = history.get_batch_mut();
                (batch.jobs, batch.is_aborted) = (jobs, self.batch.is_aborted());
                history
            }
            None => client.fetch_history_of_jobs(owner, number, jobs).await?,
        };
        let indexes = history.get_batch().jobs.iter().map(|job| job.index);
        self.payments = Arc::new(indexes.zip(history.list_payments()).collect());
        self.history = Some(Arc::new(history));
        Ok(self)
    }
}

async fn fetch_first_attempt(
    client: &Client,
    number: BatchNumber,
) -> Result<Option<(String, u64)>, ClientError> {
    let first_number = client.find_first_attempt(number).await?;
    if first_number == number {
        return Ok(None);
    }
    let batch = client.fetch_batch(first_number).await?;
    let time_ms = client.fetch_creation_time(&batch).await?;
    Ok(time_ms.map(|time_ms| (batch.spec.name, time_ms)))
}

impl SnapshotSlot {
    async fn refresh_snapshot(
        self,
        client: Client,
        number: BatchNumber,
    ) -> Result<Arc<BatchSnapshot>, ApiError> {
        let mut slot = self.complete.lock_owned().await;
        if let Some((_, snapshot)) = slot.as_ref().filter(|(time, _)| time.elapsed() < MAX_AGE) {
            return Ok(snapshot.clone());
        }
        // In a task, the read continues after the browser's timeout, and serves the next request.
        let task = tokio::spawn(async move {
            let previous = slot.as_ref().map(|(_, snapshot)| &**snapshot);
            let snapshot = BatchSnapshot::fetch(&client, number, previous).await?;
            let mut lookup = std::pin::pin!(snapshot.clone().find_payments(&client, number));
            let result = match timeout(MAX_LOOKUP_WAIT, &mut lookup).await {
                Ok(result) => result,
                Err(_) => {
                    self.preliminary.send_replace(Some(Arc::new(snapshot)));
                    lookup.await
                }
            };
            self.preliminary.send_replace(None);
            let snapshot = Arc::new(result?);
            *slot = Some((Instant::now(), snapshot.clone()));
            Ok(snapshot)
        });
        task.await.expect("the read of a snapshot does not panic")
    }
}

impl SnapshotCache {
    pub async fn fetch_snapshot(
        &self,
        client: &Client,
        number: BatchNumber,
    ) -> Result<Arc<BatchSnapshot>, ApiError> {
        let slot = self.select_slot(number).await;
        let mut receiver = slot.preliminary.subscribe();
        let preliminary = async move { receiver.wait_for(Option::is_some).await.ok()?.clone() };
        tokio::select! {
            result = slot.refresh_snapshot(client.clone(), number) => result,
            Some(snapshot) = preliminary => Ok(snapshot),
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
