//! A watcher that is not a batch's verifier (P5).
//!
//! The ledger assigns it nothing, so it polls the jobs that it has selected, executes them in
//! the order that their windows assume (C6), and claims only when a standing trace differs from its
//! own. If it is late or posts no bond, it extends the window (C10). The ordinary daemon runs beside
//! it and plays the games of its claims on idle cores.

mod authorization;
mod challenges;
mod discovery;
mod executions;
mod inputs;
mod job;
mod prefetch;
mod reserves;
mod resume;
mod spending;
mod status;
mod trace_writer;
mod traces;
mod upgrade;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Bound, sync::Arc, time::Duration};

use gerdt_client::{Client, ClientError, decode_rows};
use gerdt_types::limits::MAX_EXTENSION_COUNT;
use gerdt_types::tables::{Jobs, Table};
use gerdt_types::{AccountId, BatchNumber, Job, JobId, KeyRange, Role, TableRow};
use tokio::sync::{mpsc, watch};
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::requests::skip_outage;
use crate::{HonestHooks, WorkerConfig, WorkerError, run_daemon};
use authorization::poll_authorization;
use discovery::{Discovery, JobFinder, UnreadBatches};
use executions::ExecutionQueue;
use job::WatchedJob;
use resume::ResumeState;
use spending::Spender;
pub use status::{Coverage, Shortage, UncoveredJob, WatchStatus};
use trace_writer::{StateFile, TraceWriter};
use traces::TraceStore;
pub use upgrade::UnsavedVerdicts;

/// Polls within the shortest window, so that most of it remains for the challenge.
const POLLS_PER_WINDOW: u64 = 6;
/// Selected jobs whose indexes differ by at most this are read as one range, with one proof.
const MAX_INDEX_DISTANCE: u32 = 8;
/// A larger selection is read in pages of this many jobs, without a pause between them. Each page
/// also has the jobs whose windows close soon.
const PAGE_JOB_COUNT: usize = 4096;

/// The jobs that an independent watcher checks.
pub struct JobSelection {
    /// The account that submits the batches.
    pub owner: AccountId,
    /// If empty: every batch that is unsettled at the first start with `data_dir`, or created later.
    pub batch_ids: BTreeSet<String>,
    /// If empty: every beneficiary. References that look the same are equal.
    pub beneficiaries: BTreeSet<String>,
}

/// How a settlement compares with this watcher's trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Confirmed,
    Contradicted,
}

struct Watcher {
    client: Client,
    /// The selected jobs that are not settled.
    jobs: BTreeMap<JobId, WatchedJob>,
    /// The first job of the next page, unless that is the first page.
    page_start: Option<JobId>,
    /// The read of jobs that are no longer live. It is a task, so that no poll waits for the archive.
    archive_read: Option<AbortOnDropHandle<Result<Vec<TableRow<Jobs>>, ClientError>>>,
    closing_jobs: watch::Receiver<BTreeSet<JobId>>,
    is_connected: watch::Receiver<bool>,
    executions: ExecutionQueue,
    spender: Spender,
    traces: TraceWriter,
    unsaved_verdicts: UnsavedVerdicts,
    status: WatchStatus,
    contradicted_batches: BTreeSet<BatchNumber>,
    /// Present once all batches have been polled.
    unread_batches: Option<UnreadBatches>,
    /// Absent if batches are named.
    resume_file: Option<StateFile>,
}

/// Checks the jobs of `selection`, and passes each change of the status to `on_change`. It
/// returns once every selected job of the named batches is settled; with none named, it never does.
pub async fn run_independent_watcher(
    config: WorkerConfig,
    selection: JobSelection,
    on_change: impl FnMut(&WatchStatus),
) -> Result<WatchStatus, WorkerError> {
    let core_count = config.resolve_capacity(Role::Watcher)?.core_count as usize;
    let (signer, runtime) = (config.load_signer()?, config.create_runtime()?);
    gerdt_engine::run_self_test(config.engine)?;
    let (client, chain_id) = (runtime.client.clone(), runtime.client.get_chain_id());
    let unsaved_verdicts = UnsavedVerdicts::open(&config.data_dir, &client);
    let store = TraceStore::open(&config.data_dir, chain_id, config.engine)?;
    let traces = TraceWriter::start(store.clone());
    let [resume_path, reserve_path] = ["progress", "reserves"]
        .map(|name| config.data_dir.join(format!("{name}-v1-{chain_id}-{}", selection.owner)));
    let (resume_file, resume_state) = StateFile::open(resume_path);
    let (closing_job_sender, closing_jobs) = watch::channel(BTreeSet::new());
    let (connection_sender, is_connected) = watch::channel(true);
    let watcher = Watcher {
        client: client.clone(),
        jobs: BTreeMap::new(),
        page_start: None,
        archive_read: None,
        closing_jobs,
        is_connected,
        executions: ExecutionQueue::start(runtime.clone(), traces.clone(), core_count),
        spender: Spender::start(client.clone(), signer.clone(), core_count, reserve_path),
        traces: traces.clone(),
        unsaved_verdicts,
        status: WatchStatus::default(),
        contradicted_batches: BTreeSet::new(),
        unread_batches: None,
        resume_file: selection.batch_ids.is_empty().then_some(resume_file),
    };
    let (sender, discoveries) = mpsc::unbounded_channel();
    let finder = JobFinder::new(client.clone(), selection, store, traces, resume_state);
    let finder = tokio::spawn(finder.run_polls(sender, closing_job_sender, connection_sender));
    tokio::select! {
        Err(error) = poll_authorization(client, signer.clone()) => Err(error),
        Err(error) = run_daemon(runtime, signer, None, HonestHooks, std::future::pending()) => Err(error),
        result = AbortOnDropHandle::new(finder) => {
            let Err(error) = result.expect("the discovery task panicked");
            Err(error.into())
        }
        result = watcher.watch_jobs(discoveries, on_change) => Ok(result?),
    }
}

fn get_poll_blocks(client: &Client) -> u64 {
    client.get_genesis().parameters.base_window_blocks.div_ceil(POLLS_PER_WINDOW)
}

fn create_poll_interval(client: &Client) -> Interval {
    let poll_ms = get_poll_blocks(client) * client.get_genesis().parameters.block_interval_ms;
    let mut polls = interval(Duration::from_millis(poll_ms.max(1)));
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    polls
}

/// Returns ranges that cover the rows of `ids`, which are sorted.
fn create_job_ranges(ids: &[JobId]) -> Vec<KeyRange> {
    let runs = ids.chunk_by(|left, right| {
        left.batch == right.batch && right.index - left.index <= MAX_INDEX_DISTANCE
    });
    Vec::from_iter(runs.map(|run| KeyRange {
        start: Jobs::encode_key(&run[0]),
        ..Jobs::get_prefix_range(&run[run.len() - 1])
    }))
}

impl Watcher {
    async fn watch_jobs(
        mut self,
        mut discoveries: mpsc::UnboundedReceiver<Discovery>,
        mut on_change: impl FnMut(&WatchStatus),
    ) -> Result<WatchStatus, ClientError> {
        let (mut polls, mut last_status) = (create_poll_interval(&self.client), None);
        let mut report_status = |status: &WatchStatus| {
            if last_status.replace(status.clone()).as_ref() != Some(status) {
                on_change(status);
            }
        };
        // A lie may have appeared since the previous poll, and its challenge needs time too.
        let poll_timeout = polls.period() * (POLLS_PER_WINDOW / 2) as u32;
        let mut status = WatchStatus::default();
        let mut new_discoveries = Vec::from_iter(discoveries.recv().await);
        loop {
            for discovery in new_discoveries.drain(..) {
                self.jobs.extend(discovery.jobs);
                self.unread_batches = discovery.unread_batches.or(self.unread_batches.take());
                polls.reset();
            }
            let is_read = {
                let mut poll = std::pin::pin!(self.poll_jobs());
                let result = match timeout(poll_timeout, &mut poll).await {
                    Ok(result) => result,
                    Err(_) => {
                        report_status(&WatchStatus { is_disconnected: true, ..status });
                        poll.await
                    }
                };
                skip_outage(result)?.is_some()
            };
            self.save_resume_state();
            let is_disconnected = !is_read || !*self.is_connected.borrow();
            status =
                WatchStatus { is_disconnected, coverage: self.count_jobs(), ..self.status.clone() };
            report_status(&status);
            let batches = self.unread_batches.as_ref();
            if is_disconnected {
                self.jobs.values_mut().for_each(|job| job.progress.is_covered = false);
            }
            if is_read && self.jobs.is_empty() && batches.is_some_and(|batches| batches.is_complete)
            {
                self.traces.flush_queue().await;
                return Ok(status);
            }
            tokio::select! {
                biased;
                1.. = discoveries.recv_many(&mut new_discoveries, usize::MAX) => {}
                _ = polls.tick() => {}
                () = std::future::ready(()), if is_read && self.page_start.is_some() => {}
            }
        }
    }

    /// Saves each change of an unsettled job's coverage, which may be its last before a restart.
    fn save_marks(&mut self) {
        for (&id, job) in &mut self.jobs {
            let is_uncovered = self.status.uncovered_jobs.contains_key(&id);
            let is_open = job.progress.record.as_ref().is_some_and(|record| !record.has_ended());
            if is_open
                && std::mem::replace(&mut job.is_marked_uncovered, is_uncovered) != is_uncovered
            {
                self.traces.save_mark(id, is_uncovered);
            }
        }
    }

    fn save_resume_state(&mut self) {
        let (Some(file), Some(batches)) = (&mut self.resume_file, &self.unread_batches) else {
            return;
        };
        let numbers = self.jobs.keys().map(|id| id.batch).chain(batches.open_numbers.clone());
        let state = ResumeState {
            next_number: batches.next_number,
            pending_batches: numbers.collect(),
            contradicted_batches: self.contradicted_batches.clone(),
        };
        file.save_value(&self.traces, &state);
    }

    /// Returns the jobs of the next poll in order, and the start of the page after it.
    fn list_polled_jobs(&self) -> (Vec<JobId>, Option<JobId>) {
        let start = self.page_start.map_or(Bound::Unbounded, Bound::Included);
        let mut page = self.jobs.range((start, Bound::Unbounded)).map(|(&id, _)| id);
        let mut ids = BTreeSet::from_iter(page.by_ref().take(PAGE_JOB_COUNT));
        ids.extend(self.closing_jobs.borrow().iter().filter(|id| self.jobs.contains_key(id)));
        // New jobs are read together, so that they are queued in order.
        let is_urgent =
            |job: &WatchedJob| job.progress.record.is_none() || job.progress.is_spending;
        ids.extend(self.jobs.iter().filter(|(_, job)| is_urgent(job)).map(|(id, _)| id));
        (Vec::from_iter(ids), page.next())
    }

    async fn poll_jobs(&mut self) -> Result<(), ClientError> {
        let (ids, next_page_start) = self.list_polled_jobs();
        let rows = self.client.read_live_ranges(create_job_ranges(&ids)).await?;
        let mut records = BTreeMap::from_iter(decode_rows::<Jobs>(&rows.value.concat())?);
        let archived_ids = Vec::from_iter(ids.into_iter().filter(|id| !records.contains_key(id)));
        records.extend(self.poll_archive(archived_ids).await?);
        self.page_start = next_page_start;
        while let Some((id, output)) = self.executions.pop_result() {
            match self.jobs.get_mut(&id) {
                Some(job) => {
                    job.progress.execution = None;
                    (job.trace, job.progress.trace_write) = output.unzip();
                }
                None => self.traces.delete_trace(id),
            }
        }
        let mut new_jobs = BTreeSet::new();
        for (id, record) in records {
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            job.update_record(record.clone(), rows.height);
            if record.has_ended() {
                self.finish_job(id, &record);
            } else if job.trace.is_none() && job.progress.execution.is_none() {
                new_jobs.insert((job.progress.rank, id));
            }
        }
        for (rank, id) in new_jobs {
            let job = self.jobs.get_mut(&id).expect("the loop above found the job");
            let block_ms = self.client.get_genesis().parameters.block_interval_ms;
            let time = Duration::from_millis(job.check_ms.max(block_ms));
            job.progress.execution =
                Some(self.executions.push_job(id, rank, job.spec.clone(), time));
        }
        let has_unread_jobs = self.unread_batches.is_none();
        let update = self.spender.cover_jobs(&mut self.jobs, has_unread_jobs, &self.traces);
        (self.status.uncovered_jobs, self.status.needed_funds) = update.await?;
        self.save_marks();
        Ok(())
    }

    /// Returns the jobs of an earlier read of the archive if it has ended, or else starts one of `ids`.
    async fn poll_archive(&mut self, ids: Vec<JobId>) -> Result<Vec<TableRow<Jobs>>, ClientError> {
        if let Some(task) = self.archive_read.take_if(|task| task.is_finished()) {
            return Ok(
                skip_outage(task.await.expect("the read does not panic"))?.unwrap_or_default()
            );
        } else if self.archive_read.is_none() && !ids.is_empty() {
            let client = self.client.clone();
            self.archive_read = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                decode_rows::<Jobs>(
                    &client.read_ranges(create_job_ranges(&ids)).await?.value.concat(),
                )
            })));
        }
        Ok(Vec::new())
    }

    /// Counts and removes a job that is settled or aborted.
    fn finish_job(&mut self, id: JobId, record: &Job) {
        Arc::make_mut(&mut self.status.uncovered_jobs).remove(&id);
        // A restart derives an unwritten verdict from the saved trace, so none is counted before that.
        if self.jobs[&id].has_unsaved_trace() {
            return;
        }
        let job = self.jobs.remove(&id).expect("the caller found the job");
        let Some(settlement) = &record.settlement else {
            tracing::warn!(job = %id, name = job.spec.fields.name, "the job is aborted");
            self.status.aborted_count += 1;
            return self.traces.delete_trace(id);
        };
        self.status.settled_uncovered_count += usize::from(job.is_marked_uncovered);
        let new_verdict =
            job.trace.map(|trace| match trace.compute_digest() == settlement.trace_digest {
                true => Verdict::Confirmed,
                false => Verdict::Contradicted,
            });
        match new_verdict {
            Some(verdict) => self.traces.replace_trace(id, verdict),
            None => self.traces.delete_trace(id),
        }
        let (counts, name) = (&mut self.status.coverage, &job.spec.fields.name);
        match new_verdict.or(job.saved_verdict) {
            Some(Verdict::Confirmed) => counts.confirmed_count += 1,
            Some(Verdict::Contradicted) => {
                tracing::error!(job = %id, name, "the job settled on another trace");
                counts.contradicted_count += 1;
                self.contradicted_batches.insert(id.batch);
            }
            None if record.extension_count == MAX_EXTENSION_COUNT => counts.replayed_count += 1,
            None if self
                .unsaved_verdicts
                .includes_job(settlement.height, job.spec.machine_version) =>
            {
                counts.unknown_count += 1;
            }
            None => {
                tracing::warn!(job = %id, name, "the job settled before its check");
                counts.missed_count += 1;
            }
        }
    }

    /// Adds the unsettled jobs to the settled ones.
    fn count_jobs(&self) -> Coverage {
        let mut coverage = self.status.coverage;
        for job in self.jobs.values() {
            let comparison = job.progress.comparison;
            *match job {
                _ if comparison.has_lie || comparison.has_own_claim => {
                    &mut coverage.challenged_count
                }
                _ if job.has_unsaved_trace() || job.progress.execution.is_some() => {
                    &mut coverage.backlog_count
                }
                WatchedJob { trace: Some(_), .. } => &mut coverage.checked_count,
                _ => &mut coverage.queued_count,
            } += 1;
        }
        coverage
    }
}
