//! The payments of all events to a policy. The ledger checks no row of their index, so a row that would
//! withhold money is first compared with its run and its job.

use super::{LogReader, RowSource, RunLocation, create_job_facts};
use gerdt_payments::{
    BankStatus, EventBatches, EventHistory, InheritingJob, JobFacts, PolicyPayment, PolicyRows,
    derive_policy_key,
};
use gerdt_types::{
    Amount, BatchEvent, BatchNumber, JobId, MAX_CHUNK_PAYMENT_COUNT, PaidKey, normalize_id,
    tables::{Batches, DeclaredBatches, JobSpecs, RunPayments},
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// A payment under a policy, with the terms of its job.
pub(super) struct PolicyJob {
    pub payment: PolicyPayment,
    /// Less what is rejected, returned, recovered or cancelled.
    pub instructed: Amount,
    job_id: String,
    /// The policy and the aggregate limit of the job's own row.
    limit: Option<(PaidKey, Amount)>,
}

/// Returns what `jobs` have instructed under each of `keys`.
pub(super) fn sum_policy_jobs(
    keys: &BTreeSet<PaidKey>,
    jobs: &[PolicyJob],
) -> HashMap<PaidKey, Amount> {
    let mut totals = HashMap::from_iter(keys.iter().map(|&key| (key, Amount::ZERO)));
    for job in jobs {
        let total: &mut Amount = totals.entry(job.payment.policy_key).or_default();
        total.0 = total.0.saturating_add(job.instructed.0);
    }
    totals
}

impl<S: RowSource> LogReader<'_, S> {
    /// Returns what the runs have instructed under each of `keys`, less what is released. It reads
    /// no job, so forged rows can make a total too high.
    pub async fn read_policy_totals(
        &mut self,
        keys: BTreeSet<PaidKey>,
    ) -> Result<HashMap<PaidKey, Amount>, S::Error> {
        let mut totals = HashMap::from_iter(keys.iter().map(|&key| (key, Amount::ZERO)));
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for (run, payment) in self.read_policy_payments(keys).await? {
            runs.entry(run).or_default().push(payment);
        }
        let numbers = Vec::from_iter(BTreeSet::from_iter(runs.keys().map(|run| run.0)));
        for (number, batch) in self.read_all_entries(&numbers).await? {
            for mut run in batch.runs {
                let rows = runs.remove(&(number, run.sequence)).unwrap_or_default();
                if run.may_release(rows.iter().map(|row| row.1).collect()) {
                    self.read_payments(number, &mut run).await?;
                }
                for (key, amount) in run.list_policy_amounts(rows) {
                    let total = totals.entry(key).or_default();
                    total.0 = total.0.saturating_add(amount.0);
                }
            }
        }
        Ok(totals)
    }

    /// Like [`Self::read_policy_totals`], without the forged rows.
    pub async fn read_checked_totals(
        &mut self,
        keys: BTreeSet<PaidKey>,
    ) -> Result<HashMap<PaidKey, Amount>, S::Error> {
        Ok(sum_policy_jobs(&keys, &self.read_policy_jobs(&keys, |_| true).await?.0))
    }

    /// Returns the aggregate limit of each payment of the selected runs to one of `keys`.
    /// It omits cancelled runs.
    pub async fn read_policy_limits(
        &mut self,
        keys: BTreeSet<PaidKey>,
        is_selected: impl Fn(RunLocation) -> bool,
    ) -> Result<Vec<(PaidKey, Amount)>, S::Error> {
        let (jobs, _) = self.read_policy_jobs(&keys, is_selected).await?;
        let mut limits = Vec::from_iter(jobs.iter().filter_map(|job| job.limit));
        let inheriting_jobs = jobs.iter().filter(|job| job.limit.is_none());
        let ids = Vec::from_iter(inheriting_jobs.map(|job| job.payment.job));
        for ids in ids.chunk_by(|left, right| left.batch == right.batch) {
            let number = ids[0].batch;
            let jobs = create_job_facts(&self.read_jobs(number).await?);
            let batches = self.read_event(number).await?;
            let mut history = self.read_batches(number, batches, jobs).await?;
            self.add_paid_policies(&mut history).await?;
            limits
                .extend(history.list_policies(ids.iter().map(|id| id.index)).into_iter().flatten());
        }
        Ok(limits)
    }

    /// Looks up in the index under which policy each job was paid that can have inherited several.
    pub(super) async fn add_paid_policies(
        &mut self,
        history: &mut EventHistory,
    ) -> Result<(), S::Error> {
        let mut jobs = history.list_inheriting_jobs();
        if !jobs.is_empty() && history.has_replaced_declaration() {
            self.add_former_sources(history, &mut jobs).await?;
        }
        jobs.retain(|job| job.list_policy_keys().len() > 1);
        if jobs.is_empty() {
            return Ok(());
        }
        let keys = Vec::from_iter(jobs.iter().flat_map(InheritingJob::list_policy_keys));
        let rows = self.read_policy_payments(keys).await?.into_iter();
        let rows = rows.map(|((batch, run), (key, position, _))| ((batch, run, position), key));
        let indexed_keys = HashMap::from_iter(rows);
        for job in jobs {
            let batch = history.batches.get_mut(&job.id.batch).expect("the job is of the event");
            let policy = job.find_paid_policy(&indexed_keys);
            batch.paid_policies.extend(policy.map(|policy| (job.id.index, policy)));
        }
        Ok(())
    }

    /// Adds to `jobs` the rows of the batches that only replaced declarations connect with their event.
    async fn add_former_sources(
        &mut self,
        history: &mut EventHistory,
        jobs: &mut [InheritingJob],
    ) -> Result<(), S::Error> {
        let mut numbers = self.list_related_batches(history.number).await?;
        numbers.retain(|number| !history.batches.contains_key(number));
        let mut positions = HashMap::<_, Vec<_>>::new();
        for (position, job) in jobs.iter().enumerate() {
            positions.entry(job.normalized_id.clone()).or_default().push(position);
        }
        for number in numbers {
            let batch = self.source.get_required_row::<Batches>(&number).await?;
            history.payer_names.insert(number, batch.spec.name);
            for (id, spec) in self.source.scan_rows::<JobSpecs>(&number).await?.value {
                let source = JobFacts::new(id.index, &spec, None);
                for &position in positions.get(&*source.normalized_id).into_iter().flatten() {
                    jobs[position].add_source(number, &source);
                }
            }
        }
        Ok(())
    }

    /// Checks the totals of the policies whose limits cut a job of `history`, and adds their other batches' payments.
    pub(super) async fn add_policy_jobs(
        &mut self,
        history: &mut EventHistory,
    ) -> Result<(), S::Error> {
        if history.policy_totals.values().all(|&total| total == Amount::ZERO) {
            return Ok(());
        }
        let (keys, number) = (history.list_exhausted_policies(), history.number);
        let (mut jobs, batches) = self.read_policy_jobs(&keys, |_| true).await?;
        history.policy_totals.extend(sum_policy_jobs(&keys, &jobs));
        history.payer_names.extend(batches.into_iter().map(|(number, batch)| (number, batch.name)));
        jobs.retain(|job| job.instructed > Amount::ZERO && job.payment.job.batch != number);
        history.add_policy_payments(
            jobs.into_iter().map(|job| (job.payment, job.instructed)).collect(),
        );
        Ok(())
    }

    /// Returns each payment of the selected runs to one of `keys`, in order of job, and their batches.
    /// It omits the cancelled ones.
    pub(super) async fn read_policy_jobs(
        &mut self,
        keys: &BTreeSet<PaidKey>,
        is_selected: impl Fn(RunLocation) -> bool,
    ) -> Result<(Vec<PolicyJob>, EventBatches), S::Error> {
        let mut runs = BTreeMap::<_, BTreeSet<_>>::new();
        for (run, (key, position, _)) in self.read_policy_payments(keys.iter().copied()).await? {
            if is_selected(run) {
                runs.entry(run).or_default().insert((key, position));
            }
        }
        let numbers = Vec::from_iter(BTreeSet::from_iter(runs.keys().map(|run| run.0)));
        let (mut batches, chunk_size) =
            (self.read_all_entries(&numbers).await?, MAX_CHUNK_PAYMENT_COUNT as u32);
        let mut chunk_keys = BTreeSet::new();
        for (&number, batch) in &mut batches {
            for run in &mut batch.runs {
                let rows = runs.get(&(number, run.sequence)).into_iter().flatten();
                let positions = BTreeSet::from_iter(rows.map(|row| row.1));
                match run.may_release(positions.clone()) {
                    true => self.read_payments(number, run).await?,
                    false => chunk_keys.extend(
                        positions.iter().map(|row| (number, run.sequence, row / chunk_size)),
                    ),
                }
            }
        }
        let chunk_keys = Vec::from_iter(chunk_keys);
        let chunks = self.source.get_rows::<RunPayments>(&chunk_keys).await?;
        let chunks = BTreeMap::from_iter(chunk_keys.into_iter().zip(chunks));
        let mut payments = Vec::new();
        for (&number, batch) in &batches {
            for run in &batch.runs {
                let states = run.list_bank_states();
                for (key, position) in runs.remove(&(number, run.sequence)).unwrap_or_default() {
                    let chunk = chunks.get(&(number, run.sequence, position / chunk_size));
                    let payment = match chunk {
                        Some(chunk) => chunk.iter().flatten().nth((position % chunk_size) as usize),
                        None => run.payments.get(position as usize),
                    };
                    let state = states.get(position as usize).copied().unwrap_or_default();
                    if let Some(payment) = payment.filter(|_| state.status != BankStatus::Cancelled)
                    {
                        let job = JobId { batch: number, index: payment.job_index };
                        payments.push((
                            job,
                            run.sequence,
                            key,
                            state.compute_instructed(payment.amount),
                        ));
                    }
                }
            }
        }
        payments.sort_unstable();
        let ids = Vec::from_iter(BTreeSet::from_iter(payments.iter().map(|row| row.0)));
        let specs = self.source.get_rows::<JobSpecs>(&ids).await?;
        let specs = BTreeMap::from_iter(ids.into_iter().zip(specs));
        let jobs =
            payments.into_iter().filter_map(|(job, run_sequence, policy_key, instructed)| {
                let spec = specs[&job].as_ref()?;
                let (payer, beneficiary) = (spec.payer.clone(), spec.beneficiary.clone());
                let policy = spec.policy.as_deref();
                Some(PolicyJob {
                    payment: PolicyPayment { policy_key, run_sequence, job, payer, beneficiary },
                    instructed,
                    job_id: normalize_id(&spec.name),
                    limit: policy.map(|row| (derive_policy_key(row), row.aggregate_limit)),
                })
            });
        Ok((self.remove_foreign_jobs(keys, jobs.collect()).await?, batches))
    }

    /// Keeps the `jobs` whose policy is that of their own row, or of one from which they can have inherited it.
    async fn remove_foreign_jobs(
        &mut self,
        keys: &BTreeSet<PaidKey>,
        mut jobs: Vec<PolicyJob>,
    ) -> Result<Vec<PolicyJob>, S::Error> {
        let has_own_row =
            |job: &PolicyJob| job.limit.is_some_and(|row| row.0 == job.payment.policy_key);
        let numbers = jobs.iter().filter(|job| !has_own_row(job)).map(|job| job.payment.job.batch);
        let (mut rows, mut sources) = (PolicyRows::new(), HashSet::new());
        for number in BTreeSet::from_iter(numbers) {
            for other in self.list_related_batches(number).await? {
                let jobs = self.read_policy_rows(other, keys, &mut rows).await?.iter();
                let policies =
                    jobs.filter_map(|job| Some((job.normalized_id.clone(), job.policy?.0)));
                sources.extend(policies.map(|(job_id, key)| (number, job_id, key)));
            }
        }
        jobs.retain(|job| {
            let PolicyPayment { job: id, policy_key, .. } = job.payment;
            has_own_row(job) || sources.contains(&(id.batch, job.job_id.clone(), policy_key))
        });
        Ok(jobs)
    }

    /// Returns the batches that present or replaced declarations connect with batch `number`.
    async fn list_related_batches(
        &mut self,
        number: BatchNumber,
    ) -> Result<BTreeSet<BatchNumber>, S::Error> {
        let (mut numbers, mut targets, mut pending) =
            (BTreeSet::new(), HashSet::new(), vec![number]);
        while let Some(number) = pending.pop() {
            if !numbers.insert(number) {
                continue;
            }
            let declarations = self.read_entries(number).await?.declaration_log;
            let events = declarations.into_iter().map(|row| row.1);
            for event in events.chain([BatchEvent::RetryOf(number)]) {
                pending.extend(event.get_original());
                let target = event.compute_target();
                if targets.insert(target) {
                    let rows =
                        self.source.scan_rows::<DeclaredBatches>(&(self.owner, target)).await?;
                    pending.extend(rows.value.into_iter().map(|((_, _, other), ())| other));
                }
            }
        }
        Ok(numbers)
    }
}
