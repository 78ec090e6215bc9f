//! Reads that span an owner's events: the totals of policies, and the statement of a beneficiary.

use super::{LogReader, RowSource, create_job_facts, source::LiveSource};
use crate::{BatchError, Client};
use gerdt_payments::PolicyStatement;
use gerdt_types::{
    AccountId, Amount, ChainId, JobSpec, PaidKey, PolicyLimit, hash_name, normalize_id,
    tables::BatchNames,
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

impl<S: RowSource> LogReader<'_, S> {
    /// Returns what the runs have instructed under each of `keys`, less what is released.
    pub(super) async fn read_policy_totals(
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
                let states = run.list_bank_states();
                for (key, position, amount) in rows {
                    let state = states.get(position as usize).copied().unwrap_or_default();
                    let total = totals.entry(key).or_default();
                    total.0 = total.0.saturating_add(state.compute_instructed(amount).0);
                }
            }
        }
        Ok(totals)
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
    let mut statement = PolicyStatement::new(owner, reference, first_batch_id, names.height);
    let (reference, mut policies) = (normalize_id(reference), BTreeMap::new());
    // The ids and keys of the jobs whose policy is `reference`. Their retries and corrections inherit it.
    let (mut job_ids, mut policy_keys) = (HashSet::new(), HashSet::new());
    for number in numbers {
        let mut jobs = reader.read_jobs(number).await?;
        let is_beneficiary = |beneficiary: &str| normalize_id(beneficiary) == reference;
        let is_policy = |policy: &PolicyLimit| normalize_id(&policy.policy_id) == reference;
        let is_candidate = |spec: &JobSpec| {
            is_beneficiary(&spec.beneficiary)
                || spec.policy.as_deref().map_or_else(
                    || !job_ids.is_empty() && job_ids.contains(&normalize_id(&spec.name)),
                    is_policy,
                )
        };
        // The policy's other jobs may take what is left of its limit first.
        let candidates = jobs.iter().map(|row| &row.1.0).filter(|spec| is_candidate(spec));
        let limits = HashSet::<_>::from_iter(candidates.filter_map(|spec| spec.policy.clone()));
        jobs.retain(|(_, (spec, _))| {
            is_candidate(spec) || spec.policy.iter().any(|row| limits.contains(row))
        });
        if jobs.is_empty() {
            continue;
        }
        let facts = create_job_facts(&jobs);
        for (job, (_, (spec, _))) in facts.iter().zip(jobs) {
            let Some(((key, _), policy)) = job.policy.zip(spec.policy) else { continue };
            if is_policy(&policy) {
                job_ids.insert(job.normalized_id.clone());
                policy_keys.insert(key);
            }
            policies.insert(key, policy);
        }
        statement.add_jobs(&reader.read_history(number, facts).await?, |job, policy_key| {
            is_beneficiary(&job.beneficiary)
                || policy_key.is_some_and(|key| policy_keys.contains(&key))
        });
    }
    let totals = reader.read_policy_totals(policies.keys().copied().collect()).await?;
    statement.add_limits(
        policies
            .into_iter()
            .map(|(key, policy)| (*policy, totals.get(&key).copied().unwrap_or_default())),
    );
    Ok(statement)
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
