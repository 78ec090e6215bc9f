//! The reads of the payment log in bundle formats 4 and 1001, which release 0.6.0 wrote.
//!
//! It is frozen: the ranges that it selects are the format. Today's rules then judge the rows.

use crate::{EvidenceError, records::Source};
use gerdt_client::{BatchError, LogReader, StatementBuilder, create_job_facts};
use gerdt_payments::{
    EventHistory, JobFacts, JobOutcome, PolicyStatement, has_event_name, list_lineage,
};
use gerdt_types::{
    AccountId, Amount, BatchEvent, BatchNumber, Genesis, LIVE_ROW_VERSION, PaidKey, PaymentEntry,
    hash_name,
    tables::{BatchNames, Batches, PaymentEntries},
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

type Result<T> = std::result::Result<T, EvidenceError>;

/// One job of a key, with what decided whether that release read its policy's total.
struct Attempt<'a> {
    job: &'a JobFacts,
    version: Option<BatchNumber>,
    allows_duplicate: bool,
    lacks_release: bool,
    instructed: u64,
    has_instruction: bool,
    is_additional: bool,
}

/// Returns whether the replies of `history` could be from a state whose migration had not converted its holds.
pub(crate) fn may_be_migrated(genesis: &Genesis, history: &EventHistory) -> bool {
    genesis.protocol_version < LIVE_ROW_VERSION
        && history.batches.values().any(|batch| batch.has_old_machine)
}

pub(crate) async fn read_history(
    reader: &mut LogReader<'_, impl Source>,
    genesis: &Genesis,
    number: BatchNumber,
    jobs: Vec<JobFacts>,
) -> Result<EventHistory> {
    let batches = reader.read_event(number).await?;
    let mut history = reader.read_batches(number, batches, jobs).await?;
    // These formats lack the rows of `MigratedRuns` of the event's other batches.
    let is_migrated = may_be_migrated(genesis, &history);
    history.list_old_runs().for_each(|(_, run)| run.is_migrated = is_migrated);
    add_payers(reader, &mut history).await?;
    history.policy_totals = read_policy_totals(reader, list_policy_keys(&history)).await?;
    Ok(history)
}

pub(crate) async fn read_policy_statement(
    source: &mut impl Source,
    genesis: &Genesis,
    owner: AccountId,
    reference: &str,
    first_batch_id: Option<&str>,
) -> Result<PolicyStatement> {
    let names = source.scan_rows::<BatchNames>(&owner).await?;
    let mut reader = LogReader::open(source, genesis.compute_chain_id(), owner).await?;
    let mut numbers = BTreeSet::from_iter(names.value.iter().map(|row| row.1));
    if let Some(name) = first_batch_id {
        let first = names.value.iter().find(|row| row.0 == (owner, hash_name(name)));
        let name = name.to_owned();
        numbers = numbers.split_off(&first.ok_or(BatchError::UnknownBatch { owner, name })?.1);
    }
    let statement = PolicyStatement::new(owner, reference, first_batch_id, names.height);
    let (mut builder, mut policy_keys) = (StatementBuilder::new(statement), BTreeSet::new());
    let mut has_unproven_holds = false;
    for number in numbers {
        let jobs = builder.select_jobs(reader.read_jobs(number).await?);
        if !jobs.is_empty() {
            let facts = create_job_facts(&jobs);
            policy_keys.extend(facts.iter().filter_map(|job| Some(job.policy?.0)));
            let history = read_history(&mut reader, genesis, number, facts).await?;
            has_unproven_holds |= may_be_migrated(genesis, &history);
            builder.add_history(history);
        }
    }
    let totals = read_policy_totals(&mut reader, policy_keys).await?;
    Ok(PolicyStatement { has_unproven_holds, ..builder.finish_statement(totals) })
}

async fn add_payers(
    reader: &mut LogReader<'_, impl Source>,
    history: &mut EventHistory,
) -> Result<()> {
    let (batch, mut paid_indexes) = (history.get_batch(), BTreeSet::new());
    for run in &batch.runs {
        let rows = run.payments.iter().zip(run.list_bank_states());
        let rows = rows.filter(|(_, state)| !state.status.is_released());
        paid_indexes.extend(rows.map(|(payment, _)| payment.job_index));
    }
    let jobs = batch.jobs.iter().filter(|job| !paid_indexes.contains(&job.index));
    let payers = find_payers(reader, jobs.clone().map(|job| job.id_key).collect()).await?;
    let jobs = jobs.filter(|job| payers.contains_key(&job.id_key));
    let content_keys = jobs.map(|job| job.content_key).collect();
    let content_payers = find_payers(reader, content_keys).await?;
    let numbers = payers.values().chain(content_payers.values()).copied();
    let numbers = Vec::from_iter(BTreeSet::from_iter(numbers));
    let first_batch = *history.batches.keys().next().unwrap_or(&history.number);
    for &payer in numbers.iter().filter(|&&payer| payer > first_batch) {
        if !has_event_name(&reader.read_event(payer).await?) {
            history.unnamed_payers.insert(payer);
        }
    }
    let batches = reader.source.get_rows::<Batches>(&numbers).await?.into_iter().flatten();
    history.payer_names = numbers.into_iter().zip(batches.map(|batch| batch.spec.name)).collect();
    history.first_payers = payers;
    history.content_payers =
        content_payers.into_iter().map(|(key, payer)| (key, vec![payer])).collect();
    Ok(())
}

async fn find_payers(
    reader: &mut LogReader<'_, impl Source>,
    keys: Vec<PaidKey>,
) -> Result<HashMap<PaidKey, BatchNumber>> {
    let mut rows = reader.read_paid_keys(keys).await?;
    let mut runs = Vec::from_iter(BTreeSet::from_iter(rows.iter().map(|row| row.1)));
    let mut entries = reader.source.get_rows::<PaymentEntries>(&runs).await?.into_iter();
    runs.retain(|_| matches!(entries.next(), Some(Some((_, PaymentEntry::Run(_))))));
    rows.retain(|(_, run)| runs.binary_search(run).is_ok());
    rows.sort_by_key(|(_, (_, sequence))| std::cmp::Reverse(*sequence));
    Ok(rows.into_iter().map(|(key, (batch, _))| (key, batch)).collect())
}

async fn read_policy_totals(
    reader: &mut LogReader<'_, impl Source>,
    keys: BTreeSet<PaidKey>,
) -> Result<HashMap<PaidKey, Amount>> {
    let mut totals = HashMap::from_iter(keys.iter().map(|&key| (key, Amount::ZERO)));
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for (run, payment) in reader.read_policy_payments(keys).await? {
        runs.entry(run).or_default().push(payment);
    }
    let numbers = Vec::from_iter(BTreeSet::from_iter(runs.keys().map(|run| run.0)));
    for (number, batch) in reader.read_all_entries(&numbers).await? {
        for mut run in batch.runs {
            let rows = runs.remove(&(number, run.sequence)).unwrap_or_default();
            if run.may_release(rows.iter().map(|row| row.1).collect()) {
                reader.read_payments(number, &mut run).await?;
            }
            for (key, amount) in run.list_policy_amounts(rows) {
                let total = totals.entry(key).or_default();
                total.0 = total.0.saturating_add(amount.0);
            }
        }
    }
    Ok(totals)
}

/// Returns the newest policy of each key that has an unsettled job or a shortfall.
fn list_policy_keys(history: &EventHistory) -> BTreeSet<PaidKey> {
    let is_open = |attempts: &Vec<Attempt>| {
        attempts.iter().any(|row| {
            row.job.outcome == JobOutcome::Unsettled
                || row.job.get_payout().0 > sum_instructed(attempts, row)
        })
    };
    let find_policy = |attempts: Vec<Attempt>| {
        let stands = |row: &Attempt| {
            row.instructed > 0 || !(row.lacks_release || row.job.outcome == JobOutcome::Aborted)
        };
        let attempts = attempts.iter().filter(|row| row.job.policy.is_some());
        Some(attempts.max_by_key(|row| (stands(row), row.version))?.job.policy?.0)
    };
    collect_attempts(history).filter(is_open).filter_map(find_policy).collect()
}

/// Returns the instructions that counted towards the payout of `attempt`.
fn sum_instructed(attempts: &[Attempt], attempt: &Attempt) -> u64 {
    let has_paid_copy =
        attempts.iter().any(|row| row.version == attempt.version && row.instructed > 0);
    if attempt.is_additional
        || (attempt.allows_duplicate && attempt.instructed == 0 && has_paid_copy)
    {
        return attempt.instructed;
    }
    let rows = attempts.iter().filter(|row| row.job.beneficiary == attempt.job.beneficiary);
    rows.filter(|row| !row.is_additional).map(|row| row.instructed).fold(0, u64::saturating_add)
}

/// Returns the attempts at each key of the batch, in order of batch.
fn collect_attempts(history: &EventHistory) -> impl Iterator<Item = Vec<Attempt<'_>>> {
    let ids = history.get_batch().jobs.iter().map(|job| (&job.normalized_id, Vec::new()));
    let (mut keys, mut positions) = (HashMap::<_, _>::from_iter(ids), HashMap::new());
    let mut runs = Vec::new();
    for (&number, batch) in &history.batches {
        let version = list_lineage(&history.batches, number).find(|other| {
            let declaration = history.batches.get(other).and_then(|row| row.declaration.as_ref());
            matches!(declaration, Some(BatchEvent::Corrects(_)))
        });
        for job in &batch.jobs {
            let Some(attempts) = keys.get_mut(&job.normalized_id) else { continue };
            let decision = batch.get_decision(job);
            positions.insert((number, job.index), (&job.normalized_id, attempts.len()));
            attempts.push(Attempt {
                job,
                version,
                allows_duplicate: decision.allows_duplicate,
                lacks_release: batch.is_aborted && !decision.allows_abort,
                instructed: 0,
                has_instruction: false,
                is_additional: false,
            });
        }
        runs.extend(batch.runs.iter().map(|run| (number, run)));
    }
    runs.sort_by_key(|(_, run)| run.sequence);
    for (number, run) in runs {
        for (payment, state) in run.payments.iter().zip(run.list_bank_states()) {
            let Some(&(id, position)) = positions.get(&(number, payment.job_index)) else {
                continue;
            };
            let attempts = keys.get_mut(id).expect("the position is in a key");
            let is_additional =
                payment.is_additional && attempts.iter().any(|row| row.has_instruction);
            let attempt = &mut attempts[position];
            attempt.instructed =
                attempt.instructed.saturating_add(state.compute_instructed(payment.amount).0);
            attempt.has_instruction = true;
            attempt.is_additional |= is_additional;
        }
    }
    keys.into_values()
}
