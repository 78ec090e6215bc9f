//! Finds the selected jobs. It is a task of its own, because an owner decides how much it reads.

use std::collections::{BTreeMap, BTreeSet};
use std::{convert::Infallible, ops::Range};

use gerdt_client::{Client, ClientError, Verified, decode_rows};
use gerdt_types::tables::{
    BatchNames, Batches, DeclaredRates, JobHeaders, JobSpecs, Jobs, ProgramCaps, Table,
};
use gerdt_types::{
    Batch, BatchNumber, JobId, JobSpec, KeyRange, ProgramRates, Row, Trace, normalize_id,
};
use gerdt_vm::MachineVersion;
use parking_lot::Mutex;
use tokio::sync::{mpsc::UnboundedSender, watch};

use super::executions::PartialSpec;
use super::job::{JobProgress, WatchedJob};
use super::resume::ResumeState;
use super::trace_writer::TraceWriter;
use super::traces::TraceStore;
use super::windows::fetch_closing_jobs;
use super::{JobSelection, Verdict, create_poll_interval, get_poll_blocks};
use crate::requests::skip_outage;

/// Consecutive job indexes of one batch.
type JobRange = (BatchNumber, Range<u32>);

/// What earlier processes have saved about some jobs.
struct SavedState {
    traces: BTreeMap<JobId, Trace>,
    verdicts: BTreeMap<BatchNumber, BTreeMap<u32, Verdict>>,
    marks: BTreeMap<BatchNumber, BTreeMap<u32, bool>>,
}

/// The result of one poll.
pub(super) struct Discovery {
    pub jobs: Vec<(JobId, WatchedJob)>,
    /// Absent from a poll of the closing windows.
    pub unread_batches: Option<UnreadBatches>,
}

/// The batches that may have jobs which no [`Discovery`] has reported.
#[derive(Clone, PartialEq)]
pub(super) struct UnreadBatches {
    pub next_number: BatchNumber,
    pub open_numbers: BTreeSet<BatchNumber>,
    /// Whether batches are named, and all of their jobs have been read.
    pub is_complete: bool,
}

pub(super) struct JobFinder {
    client: Client,
    selection: JobSelection,
    traces: TraceStore,
    writer: TraceWriter,
    /// The traces and verdict files of earlier processes. No other job needs a file operation.
    saved_jobs: BTreeSet<JobId>,
    verdict_batches: BTreeSet<BatchNumber>,
    resume_state: Option<ResumeState>,
    progress: Mutex<ReadProgress>,
}

/// What has been read. It lets the two polls of a [`JobFinder`] report each job once.
#[derive(Default)]
struct ReadProgress {
    /// The first batch of any owner that has not been read.
    next_number: BatchNumber,
    /// The selected batches that may have unread jobs, with the indexes that have been read.
    open_batches: BTreeMap<BatchNumber, BTreeSet<u32>>,
    complete_batch_count: usize,
}

impl ReadProgress {
    fn is_unread(&self, id: JobId) -> bool {
        let indexes = self.open_batches.get(&id.batch);
        indexes.map_or(id.batch >= self.next_number, |indexes| !indexes.contains(&id.index))
    }
}

impl JobFinder {
    pub fn new(
        client: Client,
        mut selection: JobSelection,
        traces: TraceStore,
        writer: TraceWriter,
        resume_state: Option<ResumeState>,
    ) -> Self {
        selection.beneficiaries =
            selection.beneficiaries.iter().map(|id| normalize_id(id)).collect();
        let (saved_jobs, verdict_batches) = (traces.list_jobs(), traces.list_verdict_batches());
        Self {
            client,
            selection,
            traces,
            writer,
            saved_jobs,
            verdict_batches,
            resume_state,
            progress: Mutex::default(),
        }
    }

    /// Sends the result of the first poll and of each that finds something, and publishes the jobs
    /// whose windows close soon and whether the client is connected. It returns only an error.
    pub async fn run_polls(
        self,
        sender: UnboundedSender<Discovery>,
        closing_jobs: watch::Sender<BTreeSet<JobId>>,
        is_connected: watch::Sender<bool>,
    ) -> Result<Infallible, ClientError> {
        tokio::select! {
            result = self.poll_connection(is_connected) => result,
            result = self.poll_batches(&sender) => result,
            result = self.poll_windows(&sender, closing_jobs) => result,
            result = self.poll_heights() => result,
        }
    }

    async fn poll_connection(
        &self,
        is_connected: watch::Sender<bool>,
    ) -> Result<Infallible, ClientError> {
        let mut polls = create_poll_interval(&self.client);
        loop {
            polls.tick().await;
            is_connected
                .send_replace(skip_outage(self.client.validate_connection().await)?.is_some());
        }
    }

    /// A short window could close before the replies of a lagging validator count as stale.
    async fn poll_heights(&self) -> Result<Infallible, ClientError> {
        let mut polls = create_poll_interval(&self.client);
        loop {
            polls.tick().await;
            skip_outage(self.client.enforce_max_lag(get_poll_blocks(&self.client)).await)?;
        }
    }

    async fn poll_batches(
        &self,
        sender: &UnboundedSender<Discovery>,
    ) -> Result<Infallible, ClientError> {
        let mut polls = create_poll_interval(&self.client);
        while skip_outage(self.select_existing_batches().await)?.is_none() {
            polls.tick().await;
        }
        let mut last_state = None;
        loop {
            if let Some(discovery) = skip_outage(self.discover_jobs().await)?
                && let state = discovery.unread_batches.clone()
                && (last_state.replace(state.clone()) != Some(state) || !discovery.jobs.is_empty())
            {
                _ = sender.send(discovery);
            }
            polls.tick().await;
        }
    }

    /// Finds the claimed jobs that [`Self::poll_batches`] would reach too late.
    async fn poll_windows(
        &self,
        sender: &UnboundedSender<Discovery>,
        closing_jobs: watch::Sender<BTreeSet<JobId>>,
    ) -> Result<Infallible, ClientError> {
        let mut polls = create_poll_interval(&self.client);
        polls.reset();
        loop {
            polls.tick().await;
            let Some(ids) = skip_outage(fetch_closing_jobs(&self.client).await)? else { continue };
            closing_jobs.send_replace(ids.clone());
            let jobs = skip_outage(self.read_unread_jobs(ids).await)?.unwrap_or_default();
            if !jobs.is_empty() {
                _ = sender.send(Discovery { jobs, unread_batches: None });
            }
        }
    }

    /// A batch may have settled while no process ran, so a saved trace or `resume_state` selects it too.
    async fn select_existing_batches(&self) -> Result<(), ClientError> {
        let names = self.client.scan_rows::<BatchNames>(&self.selection.owner).await?;
        let numbers = Vec::from_iter(names.value.into_iter().map(|(_, number)| number));
        let batches = self.client.get_rows::<Batches>(&numbers).await?.value;
        let batch_ids = &self.selection.batch_ids;
        let saved_numbers = BTreeSet::from_iter(self.saved_jobs.iter().map(|id| id.batch));
        let mut progress = self.progress.lock();
        for (number, batch) in numbers.into_iter().zip(batches) {
            // Earlier pages of `names` may lack lower numbers, so the first poll reads this batch.
            if batch.as_ref().is_some_and(|batch| batch.created_height > names.height) {
                continue;
            }
            progress.next_number = progress.next_number.max(number + 1);
            let is_resumed = self.resume_state.as_ref().is_some_and(|state| {
                state.includes_batch(number, self.verdict_batches.contains(&number))
            });
            if batch.is_some_and(|Batch { spec, settled_count, .. }| match batch_ids.is_empty() {
                true => {
                    settled_count < spec.job_count || saved_numbers.contains(&number) || is_resumed
                }
                false => batch_ids.contains(&spec.name),
            }) {
                progress.open_batches.entry(number).or_default();
            }
        }
        self.traces.retain_batches(|number| progress.open_batches.contains_key(&number));
        Ok(())
    }

    /// Returns the selected batches among `rows`, and opens those that are new.
    fn select_batches(&self, rows: &[Row]) -> Result<BTreeMap<BatchNumber, Batch>, ClientError> {
        let (JobSelection { owner, batch_ids, .. }, mut progress) =
            (&self.selection, self.progress.lock());
        let mut batches = BTreeMap::from_iter(decode_rows::<Batches>(rows)?);
        batches.retain(|_, batch| {
            batch.owner == *owner && (batch_ids.is_empty() || batch_ids.contains(&batch.spec.name))
        });
        for (&number, _) in batches.range(progress.next_number..) {
            progress.open_batches.entry(number).or_default();
        }
        Ok(batches)
    }

    /// Reads the batches that are new or open, and then only their new jobs.
    async fn discover_jobs(&self) -> Result<Discovery, ClientError> {
        let (ranges, next_number) = {
            let ReadProgress { next_number, open_batches, .. } = &*self.progress.lock();
            let numbers = open_batches.range(..next_number).map(|(number, _)| number);
            let new_range = KeyRange {
                start: Batches::encode_key(next_number),
                ..Batches::get_prefix_range(&())
            };
            (numbers.map(Batches::get_prefix_range).chain([new_range]).collect(), *next_number)
        };
        let rows = self.client.read_ranges(ranges).await?.value.concat();
        let (batches, mut job_ranges) = (self.select_batches(&rows)?, Vec::new());
        let last_number = rows.last().map(Batches::decode_row).transpose()?.map(|row| row.0);
        {
            let mut progress = self.progress.lock();
            progress.next_number = next_number.max(last_number.map_or(0, |number| number + 1));
            for (&number, batch) in &batches {
                let indexes = &progress.open_batches[&number];
                if indexes.len() < batch.added_count as usize {
                    let ranges = list_gaps(0..batch.end_index, indexes.iter().copied());
                    job_ranges.extend(ranges.map(|range| (number, range)));
                }
            }
        }
        let job_ranges = self.read_admitted_ranges(&batches, job_ranges).await?;
        let specs =
            read_specs(&batches, job_ranges, |ranges| self.client.read_ranges(ranges)).await?;
        let jobs = self.create_jobs(specs).await?;
        let mut progress = self.progress.lock();
        for (number, batch) in batches {
            if progress.open_batches[&number].len() == batch.spec.job_count as usize {
                progress.open_batches.remove(&number);
                progress.complete_batch_count += 1;
            }
        }
        let named_count = self.selection.batch_ids.len();
        let is_complete = named_count > 0 && progress.complete_batch_count == named_count;
        let unread_batches = Some(UnreadBatches {
            is_complete,
            next_number: progress.next_number,
            open_numbers: progress.open_batches.keys().copied().collect(),
        });
        Ok(Discovery { jobs, unread_batches })
    }

    /// Reads those of `ids` that are unread and belong to a selected batch.
    async fn read_unread_jobs(
        &self,
        mut ids: BTreeSet<JobId>,
    ) -> Result<Vec<(JobId, WatchedJob)>, ClientError> {
        ids.retain(|&id| self.progress.lock().is_unread(id));
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let numbers = BTreeSet::from_iter(ids.iter().map(|id| id.batch));
        let ranges = numbers.iter().map(Batches::get_prefix_range).collect();
        let batches =
            self.select_batches(&self.client.read_ranges(ranges).await?.value.concat())?;
        ids.retain(|id| batches.contains_key(&id.batch));
        let job_ranges = ids.iter().map(|id| (id.batch, id.index..id.index + 1)).collect();
        // These jobs are unsettled, and must not wait for the archive.
        let specs =
            read_specs(&batches, job_ranges, |ranges| self.client.read_live_ranges(ranges)).await?;
        self.create_jobs(specs).await
    }

    /// Returns the parts of `job_ranges`, which lie in `batches`, whose jobs are admitted.
    async fn read_admitted_ranges(
        &self,
        batches: &BTreeMap<BatchNumber, Batch>,
        job_ranges: Vec<JobRange>,
    ) -> Result<Vec<JobRange>, ClientError> {
        let (mut admitted_ranges, open_ranges): (Vec<_>, Vec<_>) = job_ranges
            .into_iter()
            .partition(|(number, _)| batches[number].added_count == batches[number].end_index);
        if open_ranges.is_empty() {
            return Ok(admitted_ranges);
        }
        // Jobs are admitted in any order, so `added_count` is no bound on their indexes.
        let key_ranges = open_ranges.iter().map(encode_job_range::<Jobs>).collect();
        let rows = decode_rows::<Jobs>(&self.client.read_ranges(key_ranges).await?.value.concat())?;
        let runs = rows.chunk_by(|(left, _), (right, _)| {
            left.batch == right.batch && left.index + 1 == right.index
        });
        admitted_ranges.extend(runs.map(|run| {
            let JobId { batch, index } = run[0].0;
            (batch, index..index + run.len() as u32)
        }));
        Ok(admitted_ranges)
    }

    /// Returns the selected jobs among `specs` that are still unread.
    async fn create_jobs(
        &self,
        specs: BTreeMap<JobId, PartialSpec>,
    ) -> Result<Vec<(JobId, WatchedJob)>, ClientError> {
        if specs.is_empty() {
            return Ok(Vec::new());
        }
        let beneficiaries = &self.selection.beneficiaries;
        let is_selected = |spec: &JobSpec| {
            beneficiaries.is_empty() || beneficiaries.contains(&normalize_id(&spec.beneficiary))
        };
        // A batch can declare rates for many more programs than its selected jobs use.
        let selected_specs = specs.iter().filter(|(_, spec)| is_selected(&spec.fields));
        let rate_keys =
            BTreeSet::from_iter(selected_specs.map(|(id, spec)| (id.batch, spec.fields.program)));
        let rate_ranges = rate_keys.iter().map(DeclaredRates::get_prefix_range).collect();
        let (rate_rows, caps, rules) = tokio::try_join!(
            self.client.read_ranges(rate_ranges),
            self.client.scan_rows::<ProgramCaps>(&()),
            self.client.fetch_parameters(),
        )?;
        let rates = BTreeMap::from_iter(decode_rows::<DeclaredRates>(&rate_rows.value.concat())?);
        let caps = BTreeMap::from_iter(caps.value);
        let quorum_count = self.client.get_validators().get_quorum_count();
        let selected_specs = specs.iter().filter(|(_, spec)| is_selected(&spec.fields));
        let mut saved = self.load_saved_state(selected_specs.collect()).await;
        let mut jobs = Vec::new();
        for (id, spec) in specs {
            let open_batches = &mut self.progress.lock().open_batches;
            if !open_batches.get_mut(&id.batch).is_some_and(|indexes| indexes.insert(id.index)) {
                continue;
            }
            let fields = &spec.fields;
            if is_selected(fields) {
                let rates = ProgramRates {
                    declared: rates.get(&(id.batch, fields.program)).copied(),
                    cap: caps.get(&fields.program).copied(),
                };
                let window_blocks =
                    rules.compute_job_terms(quorum_count, fields, rates).window_blocks;
                let check_ms = rules.compute_check_ms(fields, rates);
                let trace = saved.traces.remove(&id);
                let saved_verdict = saved
                    .verdicts
                    .get_mut(&id.batch)
                    .and_then(|verdicts| verdicts.remove(&id.index));
                let marks = saved.marks.get(&id.batch);
                let is_marked_uncovered =
                    marks.and_then(|marks| marks.get(&id.index)) == Some(&true);
                let progress = JobProgress::default();
                jobs.push((
                    id,
                    WatchedJob {
                        spec,
                        window_blocks,
                        check_ms,
                        trace,
                        saved_verdict,
                        is_marked_uncovered,
                        progress,
                    },
                ));
            } else if self.saved_jobs.contains(&id) {
                self.writer.delete_trace(id);
            }
        }
        Ok(jobs)
    }

    /// Reads the files of `specs` without blocking the other polls.
    async fn load_saved_state(&self, specs: Vec<(&JobId, &PartialSpec)>) -> SavedState {
        let numbers = BTreeSet::from_iter(specs.iter().map(|(id, _)| id.batch));
        let (store, numbers) = (self.traces.clone(), &numbers & &self.verdict_batches);
        let saved_specs = specs.into_iter().filter(|(id, _)| self.saved_jobs.contains(id));
        let jobs = Vec::from_iter(saved_specs.map(|(&id, spec)| (id, spec.fields.clone())));
        let task = tokio::task::spawn_blocking(move || {
            let traces =
                jobs.iter().filter_map(|(id, spec)| Some((*id, store.load_trace(*id, spec)?)));
            let verdicts = numbers.iter().map(|&number| (number, store.load_verdicts(number)));
            let marks = numbers.iter().map(|&number| (number, store.load_marks(number)));
            SavedState {
                traces: traces.collect(),
                verdicts: verdicts.collect(),
                marks: marks.collect(),
            }
        });
        task.await.expect("the task that loads saved traces panicked")
    }
}

/// Returns the jobs in `job_ranges`, without downloading a large input. They must be admitted,
/// because only then does a missing header imply a small input.
async fn read_specs<F: Future<Output = Result<Verified<Vec<Vec<Row>>>, ClientError>>>(
    batches: &BTreeMap<BatchNumber, Batch>,
    job_ranges: Vec<JobRange>,
    read_ranges: impl Fn(Vec<KeyRange>) -> F,
) -> Result<BTreeMap<JobId, PartialSpec>, ClientError> {
    if job_ranges.is_empty() {
        return Ok(BTreeMap::new());
    }
    let create_entry = |(id, spec): (JobId, JobSpec), has_input| {
        let machine_version = MachineVersion::for_batch(batches[&id.batch].spec.machine_version);
        (id, PartialSpec { fields: spec.into(), has_input, machine_version })
    };
    let key_ranges = job_ranges.iter().map(encode_job_range::<JobHeaders>).collect();
    let header_rows = read_ranges(key_ranges).await?.value;
    let (mut specs, mut key_ranges) = (BTreeMap::new(), Vec::new());
    for ((batch, indexes), rows) in job_ranges.into_iter().zip(header_rows) {
        let headers = decode_rows::<JobHeaders>(&rows)?;
        let gaps = list_gaps(indexes, headers.iter().map(|(id, _)| id.index));
        key_ranges.extend(gaps.map(|gap| encode_job_range::<JobSpecs>(&(batch, gap))));
        specs.extend(headers.into_iter().map(|row| create_entry(row, false)));
    }
    let rows = decode_rows::<JobSpecs>(&read_ranges(key_ranges).await?.value.concat())?;
    specs.extend(rows.into_iter().map(|row| create_entry(row, true)));
    Ok(specs)
}

/// Returns the parts of `range` between `excluded_indexes`, which ascend and lie in it.
fn list_gaps(
    range: Range<u32>,
    excluded_indexes: impl Iterator<Item = u32> + Clone,
) -> impl Iterator<Item = Range<u32>> {
    let starts = [range.start].into_iter().chain(excluded_indexes.clone().map(|index| index + 1));
    let gaps = starts.zip(excluded_indexes.chain([range.end])).map(|(start, end)| start..end);
    gaps.filter(|gap| !gap.is_empty())
}

fn encode_job_range<T: Table<Key = JobId>>((batch, indexes): &JobRange) -> KeyRange {
    let encode_key = |index| T::encode_key(&JobId { batch: *batch, index });
    KeyRange { start: encode_key(indexes.start), end: Some(encode_key(indexes.end)) }
}
