//! The statement of a beneficiary or policy, which spans an owner's events.

use super::{LogReader, RowSource, SavedJob, source::LiveSource, statement_jobs::StatementJobs};
use crate::{BatchError, Client};
use gerdt_payments::{
    EventHistory, PaymentError, PolicyParties, PolicyStatement, derive_policy_key,
};
use gerdt_types::{
    AccountId, Amount, ChainId, JobSpec, PaidKey, PolicyLimit, hash_name, normalize_id,
    tables::BatchNames,
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// Collects a statement from an owner's batches, oldest first.
pub struct StatementBuilder {
    statement: PolicyStatement,
    /// The normalized ids that the statement's reference selects.
    beneficiaries: Vec<String>,
    policy_ids: Vec<String>,
    /// Whether a job is selected by its beneficiary, and whether one is only by its policy.
    matches: [bool; 2],
    /// The ids of the jobs whose policy is selected. Their retries and corrections inherit it.
    job_ids: HashSet<String>,
    own_policy_keys: HashSet<PaidKey>,
    /// By policy, what the jobs of the added histories have due.
    policy_dues: BTreeMap<PaidKey, Amount>,
    /// The newest row of each policy, whatever its beneficiary.
    policies: HashMap<PaidKey, PolicyLimit>,
    /// By each policy of the statement's jobs.
    parties: BTreeMap<PaidKey, PolicyParties>,
}

impl StatementBuilder {
    /// The reference selects both a beneficiary and a policy.
    pub fn new(statement: PolicyStatement) -> Self {
        let (job_ids, own_policy_keys, policy_dues, policies, parties) = Default::default();
        let ids = vec![normalize_id(&statement.reference)];
        Self {
            statement,
            beneficiaries: ids.clone(),
            policy_ids: ids,
            matches: [false; 2],
            job_ids,
            own_policy_keys,
            policy_dues,
            policies,
            parties,
        }
    }

    /// Lets the reference `beneficiary:ID` or `policy:ID` select only that. An id may have such a prefix too.
    fn add_qualified_reference(&mut self) {
        let reference = &self.statement.reference;
        self.beneficiaries.extend(reference.strip_prefix("beneficiary:").map(normalize_id));
        self.policy_ids.extend(reference.strip_prefix("policy:").map(normalize_id));
    }

    /// Returns those `jobs` of the next batch that can affect the statement. This selection is part
    /// of the format of every bundle of a statement, and the whole selection in that of release 0.6.0.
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
        let mut selected_keys = BTreeSet::new();
        let dues = self.statement.add_jobs(&history, |job, policy_key| {
            let is_beneficiary = self.beneficiaries.contains(&normalize_id(&job.beneficiary));
            let is_policy = policy_key.is_some_and(|key| self.own_policy_keys.contains(&key));
            self.matches[usize::from(!is_beneficiary)] |= is_beneficiary || is_policy;
            if let Some(key) = policy_key.filter(|_| is_beneficiary || is_policy) {
                self.parties.entry(key).or_default().add_job(job);
                selected_keys.insert(key);
            }
            is_beneficiary || is_policy
        });
        for (key, parties) in history.list_policy_parties(&selected_keys) {
            self.parties.entry(key).or_default().add_parties(&parties);
        }
        for (key, due) in dues {
            *self.policy_dues.entry(key).or_default() += due;
        }
    }

    /// Lists each policy of `totals` with its limit.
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
    let mut selection = StatementJobs::default();
    for &number in &numbers {
        let jobs = reader.read_jobs(number).await?;
        selection.add_batch(number, jobs, |jobs| builder.select_jobs(jobs));
    }
    let keys = selection.add_policy_jobs(&mut reader).await?;
    let mut totals = reader.read_checked_totals(keys.clone()).await?;
    let rows = &mut selection.list_policy_rows(&keys);
    let settings = reader.read_limit_settings(&keys, &numbers, rows, |_, _| false).await?;
    let batches = Vec::from_iter(selection.into_batches());
    let jobs = batches.iter().flat_map(|row| &row.1);
    reader.compared_jobs.job_ids = jobs.map(|job| job.normalized_id.clone()).collect();
    for (number, jobs) in batches {
        let mut history = reader.read_history(number, jobs).await?;
        for (key, total) in &mut history.policy_totals {
            *total = totals.get(key).copied().unwrap_or(*total);
        }
        history.newer_limits = settings.list_current_limits(&history.list_policy_parties(&keys));
        builder.add_history(history);
    }
    if builder.matches == [true; 2] {
        return Err(BatchError::from(PaymentError::AmbiguousReference(reference.into())).into());
    }
    for (key, limit) in settings.list_current_limits(&builder.parties) {
        builder.policies.entry(key).and_modify(|policy| policy.aggregate_limit = limit);
    }
    totals.retain(|key, _| builder.parties.contains_key(key));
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
