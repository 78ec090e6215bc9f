//! Derives events from verified reads.

use super::{
    EventLog,
    event::{CutoffData, Event, EventKind, FraudData, QuorumData},
};
use crate::{
    error::ApiError,
    network::{self, NetworkView},
    projection::{PROJECTION_WINDOW_S, Projection, Verdict},
    records::BatchRecords,
    summary::BatchSummary,
};
use futures::{StreamExt, TryStreamExt, stream};
use gerdt_client::{BatchState, Client};
use gerdt_types::{AccountId, Batch, BatchNumber, Height, JobId};
use jiff::civil::Time;
use std::time::{Duration, Instant};
use tokio::{sync::watch, time::sleep};

const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_mins(1);
const MAX_BACKLOG_TIME: Duration = Duration::from_secs(10);
/// A pause is this much longer than the read before it, which bounds the load on the validators.
const PAUSE_FACTOR: u32 = 10;
/// A verified state can lag by this many blocks, which must not look like a missed cut-off.
const MAX_LAG_BLOCKS: u64 = 20;
const CONCURRENT_READ_COUNT: usize = 32;
/// Release 0.6.0 cannot read a batch of a later machine version.
const MAX_VERSION_OF_RELEASED_IDS: u32 = 4;

#[derive(Clone)]
pub struct Detector {
    pub(crate) client: Client,
    pub(crate) owner: AccountId,
    pub(crate) cutoff: Time,
    pub(crate) log: EventLog,
    pub(crate) network: watch::Sender<NetworkView>,
    /// The log's latest height at the start, which may be above that of a new height file.
    start_height: Height,
}

impl Detector {
    /// Starts to poll the network. `cutoff` is the daily payment cut-off in UTC.
    pub async fn new(client: Client, owner: AccountId, cutoff: Time, log: EventLog) -> Self {
        // The next use of the log reports its error.
        let start_height = log.read_quorum_height().await.unwrap_or_default();
        let network = network::start_polling(client.clone()).await;
        Self { network, client, owner, cutoff, log, start_height }
    }

    /// Logs what has happened since any process last did.
    pub async fn detect_once(&self) -> Result<(), ApiError> {
        self.detect_quorum_change().await?;
        while self.detect_batch_events().await? {}
        Ok(())
    }

    /// Keeps logging events in background tasks, through any fault.
    pub fn start_detection(self) {
        let warn_of_error = |error: ApiError| tracing::warn!(%error, "cannot log events");
        let (detector, mut receiver) = (self.clone(), self.network.subscribe());
        tokio::spawn(async move {
            loop {
                if let Err(error) = detector.detect_quorum_change().await {
                    warn_of_error(error);
                    sleep(MIN_PAUSE).await;
                }
                receiver.changed().await.expect("the detector has a sender");
            }
        });
        tokio::spawn(async move {
            loop {
                let start = Instant::now();
                let pause = match self.detect_batch_events().await.map_err(warn_of_error) {
                    Ok(true) => Duration::ZERO,
                    Ok(false) => (start.elapsed() * PAUSE_FACTOR).clamp(MIN_PAUSE, MAX_PAUSE),
                    Err(()) => MIN_PAUSE,
                };
                sleep(pause).await;
            }
        });
    }

    fn get_time_s(&self) -> f64 {
        self.network.borrow().clock.get_time_s()
    }

    /// The log ignores an observation that changes nothing.
    async fn detect_quorum_change(&self) -> Result<(), ApiError> {
        let NetworkView { has_quorum, is_reachable, height, .. } = *self.network.borrow();
        // A process that has had no reply yet knows the height of the previous one.
        let height =
            if has_quorum { height } else { self.client.get_height().max(self.start_height) };
        let row = QuorumData { height, is_reachable };
        let (name, kind) = match has_quorum {
            true => ("restored", EventKind::QuorumRestored(row)),
            false => ("lost", EventKind::QuorumLost(row)),
        };
        let event = Event::new(format!("quorum-{name}-{height}"), self.get_time_s(), kind);
        Ok(self.log.append_events(vec![event]).await?)
    }

    /// Reads the running batches, and ended ones that are not logged yet. Returns whether it has
    /// left some of those to the next call, so that a year of them does not delay tonight's events.
    async fn detect_batch_events(&self) -> Result<bool, ApiError> {
        let batches = self.client.fetch_batches(self.owner).await?.value.into_iter();
        let batches = batches.map(|(number, batch)| {
            (format_end_id(number, &batch), (number, batch.settled_count == batch.spec.job_count))
        });
        let batches = self.log.select_unlogged(batches.collect()).await?.into_iter();
        let (ended, running): (Vec<_>, Vec<_>) = batches.map(|row| row.1).partition(|row| row.1);
        for (number, _) in running {
            self.log_batch_events(number).await?;
        }
        let start = Instant::now();
        for &(number, _) in &ended {
            if start.elapsed() > MAX_BACKLOG_TIME {
                return Ok(true);
            }
            self.log_batch_events(number).await?;
        }
        Ok(false)
    }

    /// The end of a batch is its last event, so one that has it needs no further read.
    async fn log_batch_events(&self, number: BatchNumber) -> Result<(), ApiError> {
        let now_s = self.get_time_s();
        let records = BatchRecords::fetch(&self.client, number, None).await?;
        let mut events = self.fetch_fraud_events(&records, now_s).await?;
        events.extend(match records.header.has_ended() {
            true => Some(self.create_end_event(&records, now_s)),
            false => self.create_cutoff_event(&records, now_s),
        });
        match records.header.batch.spec.machine_version {
            ..=MAX_VERSION_OF_RELEASED_IDS => self.log.append_released_events(events).await?,
            _ => self.log.append_events(events).await?,
        }
        Ok(())
    }

    async fn fetch_fraud_events(
        &self,
        records: &BatchRecords,
        now_s: f64,
    ) -> Result<Vec<Event>, ApiError> {
        let jobs = records.jobs.iter().filter(|(_, job)| job.eliminated_claim_count > 0);
        let jobs = jobs.map(|(id, job)| {
            (format!("fraud-{}-{}", id.batch, id.index), (job.last_elimination_height, *id))
        });
        let mut jobs = self.log.select_unlogged(jobs.collect()).await?;
        jobs.sort_by_key(|row| row.1);
        if jobs.is_empty() {
            return Ok(Vec::new());
        }
        let heights = Vec::from_iter(jobs.iter().filter_map(|(_, (height, _))| *height));
        let times = self.client.fetch_times_of_heights(heights).await?;
        let reads = jobs.into_iter().map(|(event_id, (height, id)): (_, (Option<Height>, _))| {
            let time_ms = height.and_then(|height| times.get(&height));
            let time_s = time_ms.map_or(now_s, |time_ms| *time_ms as f64 / 1000.0);
            self.fetch_fraud_event(event_id, time_s, &records.header.batch.spec.name, id)
        });
        stream::iter(Vec::from_iter(reads)).buffered(CONCURRENT_READ_COUNT).try_collect().await
    }

    async fn fetch_fraud_event(
        &self,
        event_id: String,
        time_s: f64,
        batch_id: &str,
        id: JobId,
    ) -> Result<Event, ApiError> {
        let (spec, _) = self.client.fetch_job(id).await?.value;
        let row = FraudData {
            number: id.batch,
            batch_id: batch_id.to_owned(),
            index: id.index,
            job_id: spec.name,
            beneficiary: spec.beneficiary,
            limit: spec.limit,
        };
        Ok(Event::new(event_id, time_s, EventKind::FraudProven(row)))
    }

    fn create_end_event(&self, records: &BatchRecords, now_s: f64) -> Event {
        let summary = BatchSummary::new(records, self.cutoff);
        let id = format_end_id(summary.number, &records.header.batch);
        match summary.state {
            BatchState::Settled => Event::new(
                id,
                summary.finished_s.unwrap_or(now_s),
                EventKind::BatchSettled(summary),
            ),
            // The ledger keeps no time of a withdrawal, which can follow the last settlement.
            _ => Event::new(id, now_s, EventKind::BatchWithdrawn(summary)),
        }
    }

    /// `now_s` is from before the read of `records`.
    fn create_cutoff_event(&self, records: &BatchRecords, now_s: f64) -> Option<Event> {
        let (number, spec) = (records.header.number, &records.header.batch.spec);
        let mut progress = records.create_progress();
        // The remaining jobs of a withdrawn batch are due too.
        progress.is_incomplete = false;
        let Projection { verdict, finish_s, cutoff_s, .. } =
            Projection::new(&progress, now_s, self.cutoff);
        let row = CutoffData {
            number,
            batch_id: spec.name.clone(),
            height: records.height,
            job_count: spec.job_count,
            unsettled_count: progress.unsettled_count,
            cutoff_s: cutoff_s?,
            finish_s,
        };
        let interval_ms = self.client.get_genesis().parameters.block_interval_ms;
        let (remaining_s, max_lag_s) =
            (row.cutoff_s - now_s, (MAX_LAG_BLOCKS * interval_ms) as f64 / 1000.0);
        let id = format!("{number}-{}", row.cutoff_s as u64);
        match verdict {
            Verdict::AtRisk => {
                let id =
                    format!("cutoff-at-risk-{id}-{}", (remaining_s / PROJECTION_WINDOW_S) as u64);
                Some(Event::new(id, now_s, EventKind::CutoffAtRisk(row)))
            }
            Verdict::Missed if -remaining_s > max_lag_s => {
                Some(Event::new(format!("cutoff-missed-{id}"), now_s, EventKind::CutoffMissed(row)))
            }
            _ => None,
        }
    }
}

/// A settled batch can still be aborted, which is a further event.
fn format_end_id(number: BatchNumber, batch: &Batch) -> String {
    let name = if batch.termination.is_some() { "withdrawn" } else { "settled" };
    format!("batch-{name}-{number}")
}
