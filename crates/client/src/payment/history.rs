//! Reads the rows from which the payments of a batch follow.
//!
//! Entries never change. So those up to one sequence number are a snapshot, however many pages it takes.

use super::{RowSource, RunLocation, SavedJob, content_payers::ComparedJobs};
use gerdt_payments::{
    BatchHistory, EventBatches, EventHistory, JobFacts, RecordedRun, has_event_name,
};
use gerdt_types::{
    AccountId, Batch, BatchEvent, BatchNumber, ChainId, PaidKey, PaymentEntry, PaymentSequence,
    TableRow,
    tables::{
        Batches, DeclaredBatches, ExecutionCounts, MigratedRuns, PaymentEntries, PaymentLogs,
        RunPayments,
    },
};
use rayon::prelude::*;
use std::collections::{BTreeSet, HashMap};

/// That of release 0.6.0, the first with a payment log.
const FIRST_LOG_MACHINE_VERSION: u32 = 4;

/// Reads an owner's payment log as of one sequence number.
pub struct LogReader<'a, S> {
    pub source: &'a mut S,
    chain_id: ChainId,
    pub(super) owner: AccountId,
    pub sequence: PaymentSequence,
    pub(super) compared_jobs: ComparedJobs,
}

pub fn create_job_facts(jobs: &[SavedJob]) -> Vec<JobFacts> {
    jobs.par_iter().map(|(id, (spec, job))| JobFacts::new(id.index, spec, Some(job))).collect()
}

impl<'a, S: RowSource> LogReader<'a, S> {
    pub async fn open(
        source: &'a mut S,
        chain_id: ChainId,
        owner: AccountId,
    ) -> Result<Self, S::Error> {
        let log = source.get_rows::<PaymentLogs>(&[owner]).await?.remove(0);
        let (sequence, compared_jobs) = (log.unwrap_or_default().sequence, ComparedJobs::default());
        Ok(Self { source, chain_id, owner, sequence, compared_jobs })
    }

    /// Returns the history of batch `number`, which has `jobs`.
    pub async fn read_history(
        &mut self,
        number: BatchNumber,
        jobs: Vec<JobFacts>,
    ) -> Result<EventHistory, S::Error> {
        self.update_history(number, jobs, None).await
    }

    /// Like [`Self::read_history`]. It reuses the lookups of `previous`, an earlier history of these jobs,
    /// while the log has not changed their results.
    pub(super) async fn update_history(
        &mut self,
        number: BatchNumber,
        jobs: Vec<JobFacts>,
        previous: Option<EventHistory>,
    ) -> Result<EventHistory, S::Error> {
        let batches = self.read_event(number).await?;
        let mut history = self.read_batches(number, batches, jobs).await?;
        self.mark_migrated_runs(&mut history).await?;
        // A run of this batch makes none of its jobs unpaid, and is no other event's.
        let last_run = history.get_batch().runs.last().filter(|run| run.sequence == self.sequence);
        let planned_sequence = last_run.map(RecordedRun::get_planned_sequence);
        match previous {
            Some(previous)
                if [Some(self.sequence), planned_sequence].contains(&Some(previous.sequence)) =>
            {
                history.first_payers = previous.first_payers;
                history.content_payers = previous.content_payers;
                history.payer_names = previous.payer_names;
                history.unnamed_payers = previous.unnamed_payers;
                if previous.sequence == self.sequence {
                    history.policy_totals = previous.policy_totals;
                }
            }
            _ => self.add_payers(&mut history).await?,
        }
        self.add_paid_policies(&mut history).await?;
        let mut keys = history.list_policy_keys();
        keys.retain(|key| !history.policy_totals.contains_key(key));
        history.policy_totals.extend(self.read_policy_totals(keys).await?);
        self.add_policy_jobs(&mut history).await?;
        self.add_limit_excesses(&mut history).await?;
        Ok(history)
    }

    /// Returns the entries of the batches that declarations connect with batch `number`.
    pub async fn read_event(&mut self, number: BatchNumber) -> Result<EventBatches, S::Error> {
        let (mut batches, mut targets) = (EventBatches::new(), BTreeSet::new());
        let mut pending = vec![(number, self.read_entries(number).await?)];
        let mut has_former_declarer = false;
        while let Some((number, batch)) = pending.pop() {
            let events = Vec::from_iter(
                batch.declaration.clone().into_iter().chain([BatchEvent::RetryOf(number)]),
            );
            batches.insert(number, batch);
            for event in events {
                if !targets.insert(event.compute_target()) {
                    continue;
                }
                let (is_replaced, declarers) = self.read_declarers(&event).await?;
                has_former_declarer |= is_replaced;
                pending.extend(declarers);
                if let Some(original) =
                    event.get_original().filter(|row| !batches.contains_key(row))
                {
                    pending.push((original, self.read_entries(original).await?));
                }
            }
        }
        batches.values_mut().for_each(|batch| batch.has_former_declarer = has_former_declarer);
        Ok(batches)
    }

    /// Returns whether a batch has replaced a declaration of the target of `event`, and the batches that have one.
    pub(super) async fn read_declarers(
        &mut self,
        event: &BatchEvent,
    ) -> Result<(bool, Vec<(BatchNumber, BatchHistory)>), S::Error> {
        let (target, mut has_former_declarer, mut declarers) =
            (event.compute_target(), false, Vec::new());
        let has_target = |event: &BatchEvent| event.compute_target() == target;
        for ((_, _, number), ()) in
            self.source.scan_rows::<DeclaredBatches>(&(self.owner, target)).await?.value
        {
            let batch = self.read_entries(number).await?;
            match batch.declaration.as_ref().map(has_target) {
                Some(true) => declarers.push((number, batch)),
                Some(false) => has_former_declarer = true,
                // The row is newer than `sequence`.
                None => {}
            }
        }
        Ok((has_former_declarer, declarers))
    }

    /// Returns the history of batch `number`, without its jobs and payments.
    pub async fn read_entries(&mut self, number: BatchNumber) -> Result<BatchHistory, S::Error> {
        let batch = self.source.get_required_row::<Batches>(&number).await?;
        let rows = self.source.scan_rows::<PaymentEntries>(&number).await?.value;
        Ok(self.create_history(batch, rows))
    }

    /// Like [`Self::read_entries`] for each of the ascending `numbers`, in few requests.
    pub async fn read_all_entries(
        &mut self,
        numbers: &[BatchNumber],
    ) -> Result<EventBatches, S::Error> {
        let batches = self.source.get_rows::<Batches>(numbers).await?;
        let mut rows = self
            .source
            .scan_prefixes::<PaymentEntries>(numbers, |_| true)
            .await?
            .into_iter()
            .peekable();
        let histories = numbers.iter().zip(batches).filter_map(|(&number, batch)| {
            let rows = Vec::from_iter(std::iter::from_fn(|| rows.next_if(|row| row.0.0 == number)));
            Some((number, self.create_history(batch?, rows)))
        });
        Ok(histories.collect())
    }

    fn create_history(&self, batch: Batch, rows: Vec<TableRow<PaymentEntries>>) -> BatchHistory {
        let entries =
            rows.into_iter().map(|((_, sequence), (height, entry))| (sequence, height, entry));
        let entries = entries.take_while(|entry| entry.0 <= self.sequence);
        let mut history = BatchHistory::new(
            batch.spec.name.clone(),
            batch.is_aborted(),
            batch.end_index,
            entries,
        );
        history.created_height = batch.created_height;
        history.usual_execution_count = 1 + batch.spec.verifiers.len() as u8;
        history.has_old_machine = batch.spec.machine_version < FIRST_LOG_MACHINE_VERSION;
        history
    }

    /// Adds its payments to `run`, which is of batch `number`.
    pub async fn read_payments(
        &mut self,
        number: BatchNumber,
        run: &mut RecordedRun,
    ) -> Result<(), S::Error> {
        let chunks = self.source.scan_rows::<RunPayments>(&(number, run.sequence)).await?.value;
        run.payments = chunks.into_iter().flat_map(|(_, payments)| payments).collect();
        Ok(())
    }

    pub async fn read_jobs(&mut self, number: BatchNumber) -> Result<Vec<SavedJob>, S::Error> {
        let batch = self.source.get_required_row::<Batches>(&number).await?;
        self.source.read_jobs(number, &batch).await
    }

    /// Returns a history with the payments and the jobs of `batches`, and no lookups.
    pub async fn read_batches(
        &mut self,
        number: BatchNumber,
        mut batches: EventBatches,
        jobs: Vec<JobFacts>,
    ) -> Result<EventHistory, S::Error> {
        for other in Vec::from_iter(batches.keys().copied()) {
            let batch = batches.get_mut(&other).expect("the key is from the map");
            for run in &mut batch.runs {
                self.read_payments(other, run).await?;
            }
            if other != number {
                batch.jobs = create_job_facts(&self.read_jobs(other).await?);
            }
        }
        let (chain_id, sequence) = (self.chain_id, self.sequence);
        let (first_payers, payer_names, unnamed_payers) = Default::default();
        let mut history = EventHistory {
            policy_totals: HashMap::new(),
            newer_limits: HashMap::new(),
            limit_excesses: HashMap::new(),
            policy_payers: HashMap::new(),
            chain_id,
            sequence,
            number,
            batches,
            first_payers,
            content_payers: HashMap::new(),
            payer_names,
            unnamed_payers,
        };
        history.get_batch_mut().jobs = jobs;
        let counts = self.source.scan_rows::<ExecutionCounts>(&number).await?.value.into_iter();
        history.get_batch_mut().execution_counts =
            counts.map(|(id, count)| (id.index, count)).collect();
        Ok(history)
    }

    pub(super) async fn mark_migrated_runs(
        &mut self,
        history: &mut EventHistory,
    ) -> Result<(), S::Error> {
        let keys =
            Vec::from_iter(history.list_old_runs().map(|(number, run)| (number, run.sequence)));
        let rows = self.source.get_rows::<MigratedRuns>(&keys).await?;
        history
            .list_old_runs()
            .zip(rows)
            .for_each(|((_, run), row)| run.is_migrated = row.is_some());
        Ok(())
    }

    /// Adds the batches that have paid the ids and the contents of the unpaid jobs.
    pub(super) async fn add_payers(&mut self, history: &mut EventHistory) -> Result<(), S::Error> {
        let jobs = history.list_unpaid_jobs();
        let (rows, runs) = self.read_key_groups(jobs.iter().map(|job| job.id_key)).await?;
        // Of two rows with one key, the map keeps the later.
        let first_runs =
            HashMap::<_, _>::from_iter(self.select_complete_runs(rows).await?.into_iter().rev());
        let jobs =
            Vec::from_iter(jobs.into_iter().filter(|job| first_runs.contains_key(&job.id_key)));
        let mut rows =
            self.find_content_payers(history, &jobs, |job| !runs[&first_runs[&job.id_key]]).await?;
        let first_payers =
            HashMap::from_iter(first_runs.into_iter().map(|(key, run)| (key, run.0)));
        let mut foreign_payers = BTreeSet::from_iter(rows.iter().map(|row| row.1));
        foreign_payers.retain(|payer| {
            let mut batches = history.batches.iter();
            !batches
                .any(|(number, batch)| number == payer || batch.distinct_batches.contains(payer))
        });
        let mut distinct_payers = self.read_all_entries(&Vec::from_iter(foreign_payers)).await?;
        distinct_payers.retain(|_, payer| {
            payer.distinct_batches.iter().any(|number| history.batches.contains_key(number))
        });
        rows.retain(|row| !distinct_payers.contains_key(&row.1));
        let mut numbers = BTreeSet::from_iter(first_payers.values().copied());
        let first_batch = *history.batches.keys().next().unwrap_or(&history.number);
        for &payer in numbers.iter().filter(|&&payer| payer > first_batch) {
            if !has_event_name(&self.read_event(payer).await?) {
                history.unnamed_payers.insert(payer);
            }
        }
        for (key, payer) in rows {
            history.content_payers.entry(key).or_default().push(payer);
            numbers.insert(payer);
        }
        let numbers = Vec::from_iter(numbers);
        let batches = self.source.get_rows::<Batches>(&numbers).await?.into_iter().flatten();
        history.payer_names =
            numbers.into_iter().zip(batches.map(|batch| batch.spec.name)).collect();
        history.first_payers = first_payers;
        Ok(())
    }

    /// Returns those `rows` of the index whose runs are complete, oldest first.
    pub async fn select_complete_runs(
        &mut self,
        mut rows: Vec<(PaidKey, RunLocation)>,
    ) -> Result<Vec<(PaidKey, RunLocation)>, S::Error> {
        let mut runs = Vec::from_iter(BTreeSet::from_iter(rows.iter().map(|row| row.1)));
        let mut entries = self.source.get_rows::<PaymentEntries>(&runs).await?.into_iter();
        runs.retain(|_| matches!(entries.next(), Some(Some((_, PaymentEntry::Run(_))))));
        rows.retain(|(_, run)| runs.binary_search(run).is_ok());
        rows.sort_by_key(|(_, (_, sequence))| *sequence);
        Ok(rows)
    }
}
