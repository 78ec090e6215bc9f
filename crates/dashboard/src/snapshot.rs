//! The jobs, payments and block times of recently viewed batches, shared by all browsers.

use crate::routes::ApiError;
use axum::http::StatusCode;
use gerdt_client::{
    Client, ClientError, PaymentRecords, PaymentState, SubmissionState, Verified, WaitReason,
    Withholding, decode_rows, is_placeholder,
};
use gerdt_types::{
    AccountId, Amount, Batch, BatchNumber, Height, Job, JobId, JobSpec, JobStatus, KeyRange, Row,
    TableRow,
    tables::{
        ActiveProtocolVersion, BatchEvents, BatchNames, Batches, BlockTimes, JobSpecs, Jobs,
        PaymentRuns, PendingPaymentRuns, Table,
    },
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashMap, VecDeque, hash_map::Entry},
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
    jobs: Arc<Vec<TableRow<Jobs>>>,
    records: Arc<PaymentRecords>,
    /// For each payable job, the other batch that has paid it.
    paying_batches: HashMap<JobId, Option<Withholding>>,
    /// The result of [`fetch_lookup_inputs`], from before `records` and the lookup.
    lookup_inputs: Vec<Row>,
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
    /// Returns the submitted jobs in order, without the placeholders of a cancellation.
    pub fn iter_jobs(&self) -> impl Iterator<Item = JobView<'_>> {
        self.jobs.iter().filter_map(|(id, job)| {
            let (payment, payment_source) = match self.paying_batches.get(id) {
                Some(Some(withheld)) => (withheld.state, Some(&withheld.paid_in_batch)),
                None if self.records.needs_lookup(*id, job) => (PaymentState::Unexported, None),
                _ => self.records.derive_state(*id, job),
            };
            Some(JobView {
                index: id.index,
                spec: self.specs.get(id).filter(|spec| !is_placeholder(spec))?,
                job,
                payment,
                payment_source,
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
        let lookup_inputs = fetch_lookup_inputs(client, batch.owner).await?;
        let records = Arc::new(client.fetch_payment_records(number).await?);
        let settled_snapshot = previous.filter(|snapshot| snapshot.is_settled());
        let jobs = match settled_snapshot {
            Some(snapshot) => snapshot.jobs.clone(),
            None => {
                Arc::new(client.scan_job_rows::<Jobs>(number, batch.spec.job_count).await?.value)
            }
        };
        // Specifications never change, and their inputs can be far larger than the other rows.
        let specs = match previous.filter(|snapshot| snapshot.specs.len() >= jobs.len()) {
            Some(snapshot) => snapshot.specs.clone(),
            None => {
                let specs = client.scan_job_rows::<JobSpecs>(number, batch.spec.job_count).await?;
                Arc::new(HashMap::from_iter(specs.value))
            }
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
            records,
            paying_batches: HashMap::new(),
            lookup_inputs,
        };
        snapshot.extend_block_times(client).await?;
        // A lookup takes three proofs per job, so its results are reused.
        if let Some(previous) = previous.filter(|row| row.lookup_inputs == snapshot.lookup_inputs) {
            // A result also depends on whether a run has excluded the job, which a release changes.
            let jobs = snapshot.jobs.iter().filter(|(id, job)| {
                snapshot.records.needs_lookup(*id, job)
                    && snapshot.records.derive_state(*id, job)
                        == previous.records.derive_state(*id, job)
            });
            snapshot.paying_batches = jobs
                .filter_map(|(id, _)| Some((*id, previous.paying_batches.get(id)?.clone())))
                .collect();
        }
        Ok(snapshot)
    }

    async fn extend_block_times(&mut self, client: &Client) -> Result<(), ClientError> {
        let created_height = self.batch.created_height;
        let heights = self.jobs.iter().filter_map(|(_, job)| Some(job.settlement.as_ref()?.height));
        let end_height = heights.fold(created_height, Height::max) + 1;
        let start_height = self.block_times.keys().last().map_or(created_height, |last| last + 1);
        if start_height < end_height {
            let [start, end] = [start_height, end_height].map(|key| BlockTimes::encode_key(&key));
            let rows = client.read_ranges(vec![KeyRange { start, end: Some(end) }]).await?.value;
            self.block_times.extend(decode_rows::<BlockTimes>(&rows[0])?);
        }
        Ok(())
    }

    /// Completes `paying_batches`.
    async fn find_duplicates(mut self, client: &Client) -> Result<Self, ClientError> {
        let mut new_jobs = Vec::new();
        for (id, job) in self.jobs.iter().filter(|(id, job)| self.records.needs_lookup(*id, job)) {
            if let Entry::Vacant(entry) = self.paying_batches.entry(*id) {
                entry.insert(None);
                new_jobs.extend(self.specs.get(id).map(|spec| (*id, spec, job)));
            }
        }
        let lookup = self.records.create_lookup(self.batch.owner, new_jobs.into_iter());
        let withheld = client.find_withheld_payments(lookup).await?;
        self.paying_batches.extend(withheld.into_iter().map(|(id, reason)| (id, Some(reason))));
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
    let time_ms = client.get_row::<BlockTimes>(&batch.created_height).await?.value;
    Ok(time_ms.map(|time_ms| (batch.spec.name, time_ms)))
}

/// Returns the runs and declarations of `owner`, and the protocol version. Nothing else changes
/// its paid jobs.
async fn fetch_lookup_inputs(client: &Client, owner: AccountId) -> Result<Vec<Row>, ClientError> {
    let mut ranges = vec![ActiveProtocolVersion::get_prefix_range(&())];
    for (_, number) in client.scan_rows::<BatchNames>(&owner).await?.value {
        ranges.extend([
            PendingPaymentRuns::get_prefix_range(&number),
            PaymentRuns::get_prefix_range(&number),
            BatchEvents::get_prefix_range(&number),
        ]);
    }
    Ok(client.read_ranges(ranges).await?.value.concat())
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
            let mut lookup = std::pin::pin!(snapshot.clone().find_duplicates(&client));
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
