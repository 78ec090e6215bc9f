//! Reads that span an owner's events: the totals of policies, and the statement of a beneficiary.

use super::{LogReader, RowSource, RunLocation, SavedJob, create_job_facts, source::LiveSource};
use crate::{BatchError, Client};
use gerdt_payments::{
    EventBatches, EventHistory, PaymentError, PolicyPayment, PolicyStatement, derive_policy_key,
};
use gerdt_types::{
    AccountId, Amount, ChainId, JobId, JobSpec, MAX_CHUNK_PAYMENT_COUNT, PaidKey, PolicyLimit,
    hash_name, normalize_id,
    tables::{BatchNames, JobSpecs, RunPayments},
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// Collects a statement from an owner's batches, oldest first.
pub struct StatementBuilder {
    statement: PolicyStatement,
    /// The normalized ids that the statement's reference selects.
    beneficiaries: Vec<String>,
    policy_ids: Vec<String>,
    /// Whether a job is selected only by its beneficiary, and whether one is only by its policy.
    exclusive_matches: [bool; 2],
    /// The ids of the jobs whose policy is selected. Their retries and corrections inherit it.
    job_ids: HashSet<String>,
    own_policy_keys: HashSet<PaidKey>,
    /// By each policy of the statement's jobs, what those have due.
    policy_dues: BTreeMap<PaidKey, Amount>,
    /// The newest row of each policy, whatever its beneficiary.
    policies: HashMap<PaidKey, PolicyLimit>,
}

/// A payment under a policy, with the terms of its job.
struct PolicyJob {
    payment: PolicyPayment,
    /// The policy and the aggregate limit of the job's own row.
    limit: Option<(PaidKey, Amount)>,
    /// False if the bank has rejected or returned the payment.
    is_instructed: bool,
}

impl<S: RowSource> LogReader<'_, S> {
    /// Returns what the runs have instructed under each of `keys`, less what is released.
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

    /// Returns the aggregate limit of each payment of the selected runs to one of `keys`.
    /// It omits cancelled runs.
    pub async fn read_policy_limits(
        &mut self,
        keys: BTreeSet<PaidKey>,
        is_selected: impl Fn(RunLocation) -> bool,
    ) -> Result<Vec<(PaidKey, Amount)>, S::Error> {
        let (jobs, _) = self.read_policy_jobs(keys, is_selected).await?;
        let mut limits = Vec::from_iter(jobs.iter().filter_map(|job| job.limit));
        let inheriting_jobs = jobs.iter().filter(|job| job.limit.is_none());
        let ids = Vec::from_iter(inheriting_jobs.map(|job| job.payment.job));
        for ids in ids.chunk_by(|left, right| left.batch == right.batch) {
            let number = ids[0].batch;
            let jobs = create_job_facts(&self.read_jobs(number).await?);
            let batches = self.read_event(number).await?;
            let history = self.read_batches(number, batches, jobs).await?;
            limits
                .extend(history.list_policies(ids.iter().map(|id| id.index)).into_iter().flatten());
        }
        Ok(limits)
    }

    /// Adds what other batches have paid under the policies whose limits cut a job of `history`.
    pub(super) async fn add_policy_jobs(
        &mut self,
        history: &mut EventHistory,
    ) -> Result<(), S::Error> {
        let (keys, number) = (history.list_exhausted_policies(), history.number);
        let (jobs, batches) = self.read_policy_jobs(keys, |(batch, _)| batch != number).await?;
        let limits = jobs.iter().filter_map(|job| Some((job.payment.job.batch, job.limit?)));
        history.set_newer_limits(limits.collect());
        history.payer_names.extend(batches.into_iter().map(|(number, batch)| (number, batch.name)));
        let jobs = jobs.into_iter().filter(|job| job.is_instructed);
        history.add_policy_payments(jobs.map(|job| job.payment).collect());
        Ok(())
    }

    /// Returns each payment of the selected runs to one of `keys`, in order of job, and their batches.
    /// It omits cancelled runs.
    async fn read_policy_jobs(
        &mut self,
        keys: BTreeSet<PaidKey>,
        is_selected: impl Fn(RunLocation) -> bool,
    ) -> Result<(Vec<PolicyJob>, EventBatches), S::Error> {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        let rows = self.read_policy_payments(keys).await?.into_iter();
        for (run, payment) in rows.filter(|row| is_selected(row.0)) {
            runs.entry(run).or_default().push(payment);
        }
        let numbers = Vec::from_iter(BTreeSet::from_iter(runs.keys().map(|run| run.0)));
        let (mut batches, mut payments) = (self.read_all_entries(&numbers).await?, Vec::new());
        let chunk_size = MAX_CHUNK_PAYMENT_COUNT as u32;
        for (&number, batch) in &mut batches {
            for run in batch.runs.iter_mut().filter(|run| !run.is_cancelled()) {
                let rows = runs.remove(&(number, run.sequence)).unwrap_or_default();
                if run.may_release(rows.iter().map(|row| row.1).collect()) {
                    self.read_payments(number, run).await?;
                }
                let states = run.list_bank_states();
                payments.extend(rows.into_iter().map(|(key, position, amount)| {
                    let state = states.get(position as usize).copied().unwrap_or_default();
                    let is_instructed = state.compute_instructed(amount) > Amount::ZERO;
                    let chunk_key = (number, run.sequence, position / chunk_size);
                    (chunk_key, (position % chunk_size) as usize, key, is_instructed)
                }));
            }
        }
        let chunk_keys = Vec::from_iter(BTreeSet::from_iter(payments.iter().map(|row| row.0)));
        let chunks = self.source.get_rows::<RunPayments>(&chunk_keys).await?;
        let chunks = BTreeMap::from_iter(chunk_keys.into_iter().zip(chunks));
        let payments =
            payments.into_iter().filter_map(|(chunk_key, offset, key, is_instructed)| {
                let index = chunks[&chunk_key].as_ref()?.get(offset)?.job_index;
                Some((JobId { batch: chunk_key.0, index }, chunk_key.1, key, is_instructed))
            });
        let payments = BTreeSet::from_iter(payments);
        let ids = Vec::from_iter(BTreeSet::from_iter(payments.iter().map(|row| row.0)));
        let specs = self.source.get_rows::<JobSpecs>(&ids).await?;
        let specs = BTreeMap::from_iter(ids.into_iter().zip(specs));
        let jobs =
            payments.into_iter().filter_map(|(job, run_sequence, policy_key, is_instructed)| {
                let spec = specs[&job].as_ref()?;
                let (payer, beneficiary) = (spec.payer.clone(), spec.beneficiary.clone());
                Some(PolicyJob {
                    payment: PolicyPayment { policy_key, run_sequence, job, payer, beneficiary },
                    limit: spec
                        .policy
                        .as_deref()
                        .map(|row| (derive_policy_key(row), row.aggregate_limit)),
                    is_instructed,
                })
            });
        Ok((jobs.collect(), batches))
    }
}

impl StatementBuilder {
    /// The reference selects both a beneficiary and a policy.
    pub fn new(statement: PolicyStatement) -> Self {
        let (job_ids, own_policy_keys, policy_dues, policies) = Default::default();
        let ids = vec![normalize_id(&statement.reference)];
        Self {
            statement,
            beneficiaries: ids.clone(),
            policy_ids: ids,
            exclusive_matches: [false; 2],
            job_ids,
            own_policy_keys,
            policy_dues,
            policies,
        }
    }

    /// Lets the reference `beneficiary:ID` or `policy:ID` select only that. An id may have such a prefix too.
    fn add_qualified_reference(&mut self) {
        let reference = &self.statement.reference;
        self.beneficiaries.extend(reference.strip_prefix("beneficiary:").map(normalize_id));
        self.policy_ids.extend(reference.strip_prefix("policy:").map(normalize_id));
    }

    /// Returns those `jobs` of the next batch that can affect the statement. This selection is part
    /// of the format of every bundle of a statement.
    pub fn select_jobs(&mut self, mut jobs: Vec<SavedJob>) -> Vec<SavedJob> {
        let is_policy =
            |policy: &PolicyLimit| self.policy_ids.contains(&normalize_id(&policy.policy_id));
        let is_candidate = |spec: &JobSpec| {
            self.beneficiaries.contains(&normalize_id(&spec.beneficiary))
                || spec.policy.as_deref().map_or_else(
                    || !self.job_ids.is_empty() && self.job_ids.contains(&normalize_id(&spec.name)),
                    is_policy,
                )
        };
        let specs = jobs.iter().map(|row| &row.1.0);
        let policies = specs.clone().filter_map(|spec| spec.policy.as_deref());
        self.policies.extend(policies.map(|policy| (derive_policy_key(policy), policy.clone())));
        // The policy's other jobs may take what is left of its limit first.
        let candidates = specs.filter(|spec| is_candidate(spec));
        let limits = HashSet::<_>::from_iter(candidates.filter_map(|spec| spec.policy.clone()));
        jobs.retain(|(_, (spec, _))| {
            is_candidate(spec) || spec.policy.iter().any(|row| limits.contains(row))
        });
        for (_, (spec, _)) in &jobs {
            if let Some(policy) = spec.policy.as_deref().filter(|policy| is_policy(policy)) {
                self.job_ids.insert(normalize_id(&spec.name));
                self.own_policy_keys.insert(derive_policy_key(policy));
            }
        }
        jobs
    }

    /// Adds the history of the result of [`Self::select_jobs`]. What earlier batches have due uses their
    /// policies' limits first.
    pub fn add_history(&mut self, mut history: EventHistory) {
        for (key, total) in &mut history.policy_totals {
            total.0 = total.0.saturating_add(self.policy_dues.get(key).map_or(0, |due| due.0));
        }
        let dues = self.statement.add_jobs(&history, |job, policy_key| {
            let is_beneficiary = self.beneficiaries.contains(&normalize_id(&job.beneficiary));
            let is_policy = policy_key.is_some_and(|key| self.own_policy_keys.contains(&key));
            self.exclusive_matches[usize::from(is_policy)] |= is_beneficiary != is_policy;
            is_beneficiary || is_policy
        });
        for (key, due) in dues {
            *self.policy_dues.entry(key).or_default() += due;
        }
    }

    /// Lists each policy of `totals` with its newest limit.
    pub fn finish_statement(mut self, totals: HashMap<PaidKey, Amount>) -> PolicyStatement {
        let limits = totals
            .into_iter()
            .filter_map(|(key, total)| Some((self.policies.remove(&key)?, total)));
        self.statement.add_limits(limits);
        self.statement
    }
}

/// Returns every job whose beneficiary or policy is `reference`, from batch `first_batch_id` on.
/// No index has the unpaid ones, so it reads the jobs of each batch.
pub async fn read_policy_statement<S: RowSource, E: From<S::Error> + From<BatchError>>(
    source: &mut S,
    chain_id: ChainId,
    owner: AccountId,
    reference: &str,
    first_batch_id: Option<&str>,
) -> Result<PolicyStatement, E> {
    let names = source.scan_rows::<BatchNames>(&owner).await?;
    // The log is read from this height on, so it has every earlier run and reply.
    let mut reader = LogReader::open(source, chain_id, owner).await?;
    let mut numbers = BTreeSet::from_iter(names.value.iter().map(|row| row.1));
    if let Some(name) = first_batch_id {
        let first = names.value.iter().find(|row| row.0 == (owner, hash_name(name)));
        let name = name.to_owned();
        numbers = numbers.split_off(&first.ok_or(BatchError::UnknownBatch { owner, name })?.1);
    }
    let statement = PolicyStatement::new(owner, reference, first_batch_id, names.height);
    let mut builder = StatementBuilder::new(statement);
    builder.add_qualified_reference();
    for number in numbers {
        let jobs = builder.select_jobs(reader.read_jobs(number).await?);
        if !jobs.is_empty() {
            builder.add_history(reader.read_history(number, create_job_facts(&jobs)).await?);
        }
    }
    if builder.exclusive_matches == [true; 2] {
        return Err(BatchError::from(PaymentError::AmbiguousReference(reference.into())).into());
    }
    let totals = reader.read_policy_totals(builder.policy_dues.keys().copied().collect()).await?;
    Ok(builder.finish_statement(totals))
}

impl Client {
    /// Returns what `owner` owes and has paid to the beneficiary or policy `reference`.
    pub async fn fetch_policy_statement(
        &self,
        owner: AccountId,
        reference: &str,
        first_batch_id: Option<&str>,
    ) -> Result<PolicyStatement, BatchError> {
        read_policy_statement(
            &mut LiveSource(self),
            self.get_chain_id(),
            owner,
            reference,
            first_batch_id,
        )
        .await
    }
}
