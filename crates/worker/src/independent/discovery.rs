//! Finds the selected jobs. It is a task of its own, because an owner decides how much it reads.

use std::collections::{BTreeMap, BTreeSet};

use gerdt_client::{Client, ClientError, decode_rows};
use gerdt_types::tables::{BatchNames, Batches, DeclaredRates, JobSpecs, ProgramCaps, Table};
use gerdt_types::{Batch, BatchNumber, JobId, JobSpec, JobTerms, KeyRange, ProgramRates, Trace};
use tokio::{sync::mpsc::UnboundedSender, time::Interval};

use super::traces::TraceStore;
use super::{JobSelection, Verdict};
use crate::requests::skip_outage;

/// A selected job, with what an earlier process has saved about it.
pub(super) struct SelectedJob {
    pub spec: JobSpec,
    /// Under the current rules, which may have changed since its admission.
    pub terms: JobTerms,
    pub trace: Option<Trace>,
    pub verdict: Option<Verdict>,
}

/// The result of one poll.
pub(super) struct Discovery {
    pub jobs: Vec<(JobId, SelectedJob)>,
    /// Whether batches are named, and all of their jobs have been read.
    pub is_complete: bool,
}

pub(super) struct JobFinder {
    client: Client,
    selection: JobSelection,
    traces: TraceStore,
    /// The first batch of any owner that has not been read.
    next_number: BatchNumber,
    /// The selected batches that may have unread jobs, with the indexes that have been read.
    open_batches: BTreeMap<BatchNumber, BTreeSet<u32>>,
    complete_batch_count: usize,
}

impl JobFinder {
    pub fn new(client: Client, selection: JobSelection, traces: TraceStore) -> Self {
        let open_batches = BTreeMap::new();
        Self { client, selection, traces, next_number: 0, open_batches, complete_batch_count: 0 }
    }

    /// Sends the result of the first poll and of each that finds something. It returns only an error.
    pub async fn run_polls(
        mut self,
        mut polls: Interval,
        sender: UnboundedSender<Discovery>,
    ) -> Result<std::convert::Infallible, ClientError> {
        while skip_outage(self.select_existing_batches().await)?.is_none() {
            polls.tick().await;
        }
        let mut was_complete = None;
        loop {
            if let Some(discovery) = skip_outage(self.discover_jobs().await)?
                && (was_complete.replace(discovery.is_complete) != Some(discovery.is_complete)
                    || !discovery.jobs.is_empty())
            {
                _ = sender.send(discovery);
            }
            polls.tick().await;
        }
    }

    /// A batch with a saved trace may have settled while no process ran, so it is selected too.
    async fn select_existing_batches(&mut self) -> Result<(), ClientError> {
        let names = self.client.scan_rows::<BatchNames>(&self.selection.owner).await?.value;
        let numbers = Vec::from_iter(names.into_iter().map(|(_, number)| number));
        let batches = self.client.get_rows::<Batches>(&numbers).await?.value;
        let (batch_ids, saved_numbers) = (&self.selection.batch_ids, self.traces.list_batches());
        for (number, batch) in numbers.into_iter().zip(batches) {
            self.next_number = self.next_number.max(number + 1);
            if batch.is_some_and(|Batch { spec, settled_count, .. }| match batch_ids.is_empty() {
                true => settled_count < spec.job_count || saved_numbers.contains(&number),
                false => batch_ids.contains(&spec.name),
            }) {
                self.open_batches.insert(number, BTreeSet::new());
            }
        }
        self.traces.retain_batches(|number| self.open_batches.contains_key(&number));
        Ok(())
    }

    /// Reads the batches that are new or open, and then only their new jobs.
    async fn discover_jobs(&mut self) -> Result<Discovery, ClientError> {
        let start = Batches::encode_key(&self.next_number);
        let mut ranges = Vec::from_iter(self.open_batches.keys().map(Batches::get_prefix_range));
        ranges.push(KeyRange { start, ..Batches::get_prefix_range(&()) });
        let rows = self.client.read_ranges(ranges).await?.value.concat();
        let (JobSelection { owner, batch_ids, .. }, mut batches) = (&self.selection, Vec::new());
        for (number, batch) in decode_rows::<Batches>(&rows)? {
            self.next_number = self.next_number.max(number + 1);
            if batch.owner == *owner
                && (batch_ids.is_empty() || batch_ids.contains(&batch.spec.name))
            {
                self.open_batches.entry(number).or_default();
                batches.push((number, batch));
            }
        }
        let jobs = self.read_new_jobs(&batches).await?;
        for (number, batch) in batches {
            if self.open_batches[&number].len() == batch.spec.job_count as usize {
                self.open_batches.remove(&number);
                self.complete_batch_count += 1;
            }
        }
        let named_count = self.selection.batch_ids.len();
        let is_complete = named_count > 0 && self.complete_batch_count == named_count;
        Ok(Discovery { jobs, is_complete })
    }

    async fn read_new_jobs(
        &mut self,
        batches: &[(BatchNumber, Batch)],
    ) -> Result<Vec<(JobId, SelectedJob)>, ClientError> {
        let (mut spec_ranges, mut rate_ranges) = (Vec::new(), Vec::new());
        for (number, batch) in batches {
            let indexes = &self.open_batches[number];
            if indexes.len() < batch.added_count as usize {
                spec_ranges.extend(list_unread_ranges(*number, indexes, batch.spec.job_count));
                rate_ranges.push(DeclaredRates::get_prefix_range(number));
            }
        }
        if spec_ranges.is_empty() {
            return Ok(Vec::new());
        }
        let (spec_rows, rate_rows, caps, rules) = tokio::try_join!(
            self.client.read_ranges(spec_ranges),
            self.client.read_ranges(rate_ranges),
            self.client.scan_rows::<ProgramCaps>(&()),
            self.client.fetch_parameters(),
        )?;
        let rates = BTreeMap::from_iter(decode_rows::<DeclaredRates>(&rate_rows.value.concat())?);
        let caps = BTreeMap::from_iter(caps.value);
        let quorum_count = self.client.get_validators().get_quorum_count();
        let machine_versions = BTreeMap::from_iter(
            batches.iter().map(|(number, batch)| (*number, batch.spec.machine_version)),
        );
        let (mut jobs, mut verdicts) = (Vec::new(), BTreeMap::new());
        for (id, spec) in decode_rows::<JobSpecs>(&spec_rows.value.concat())? {
            self.open_batches.entry(id.batch).or_default().insert(id.index);
            let beneficiaries = &self.selection.beneficiaries;
            if beneficiaries.is_empty() || beneficiaries.contains(&spec.beneficiary) {
                let rates = ProgramRates {
                    declared: rates.get(&(id.batch, spec.program)).copied(),
                    cap: caps.get(&spec.program).copied(),
                };
                let terms = rules.compute_job_terms(quorum_count, &spec, rates);
                let trace = self.traces.load_trace(id, &spec, machine_versions[&id.batch]);
                let load_verdicts = || self.traces.load_verdicts(id.batch);
                let verdict =
                    verdicts.entry(id.batch).or_insert_with(load_verdicts).remove(&id.index);
                jobs.push((id, SelectedJob { spec, terms, trace, verdict }));
            } else {
                self.traces.delete_trace(id);
            }
        }
        Ok(jobs)
    }
}

/// Returns the specifications of `batch` below `job_count` that are not among `read_indexes`.
fn list_unread_ranges(
    batch: BatchNumber,
    read_indexes: &BTreeSet<u32>,
    job_count: u32,
) -> impl Iterator<Item = KeyRange> {
    let encode_key = move |index| JobSpecs::encode_key(&JobId { batch, index });
    let starts = [0].into_iter().chain(read_indexes.iter().map(|index| index + 1));
    let gaps = starts.zip(read_indexes.iter().copied().chain([job_count]));
    gaps.filter(|(start, end)| start < end)
        .map(move |(start, end)| KeyRange { start: encode_key(start), end: Some(encode_key(end)) })
}
