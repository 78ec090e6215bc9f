//! The reader of bundle formats 1 to 3, which releases up to 0.5.0 wrote.
//!
//! It is frozen: the order of its reads is the format. Only its conversion to today's types may change.

pub(crate) mod lookups;
mod migrated;
mod payments;
mod tables;

pub(crate) use migrated::{is_old_settlement, read_migrated_runs};

use crate::{
    BatchEvidence, EvidenceError, EvidenceSummary, JobEvidence, ModelSummary, RunSummary,
    records::{Source, create_dispute_lookup},
    validate_equal,
};
use gerdt_client::{BatchError, ReportRow, SubmissionState};
use gerdt_legacy::types as old;
use gerdt_types::{
    AccountId, Amount, AmountFormat, BatchNumber, Genesis, Hash, Height, JobId, JobSpec, JobStatus,
    decode, encode,
};
use payments::PaymentRecords;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use tables::{
    BatchNames, Batches, Claims, DisputeEvents, ExecutionCounts, JobSpecs, Jobs, ProgramChunks,
    Programs, Version4Heights,
};

type OldJob = (JobId, old::JobSpec, old::Job);

/// Reads and checks everything but the data files.
pub(crate) async fn read_records(
    source: &mut impl Source,
    genesis: &Genesis,
    owner: AccountId,
    batch_id: &str,
    format_version: u32,
) -> Result<BatchEvidence, EvidenceError> {
    if format_version == 2 && genesis.protocol_version >= 5 || genesis.protocol_version >= 6 {
        return Err(create_format_error(format_version));
    }
    let (number, batch) = read_settled_batch(source, owner, batch_id).await?;
    let mut records = PaymentRecords::read_runs(source, genesis, number, format_version).await?;
    let rows = read_jobs(source, number, &batch).await?;
    let (mut counts, mut count_height) = (HashMap::new(), None);
    if format_version >= 2 {
        counts.extend(source.scan_rows::<ExecutionCounts>(&number).await?.value);
        count_height = source.scan_rows::<Version4Heights>(&()).await?.value.pop().map(|row| row.1);
    }
    let count_height = if genesis.protocol_version >= 4 { Some(0) } else { count_height };
    let events = source.scan_rows::<DisputeEvents>(&number).await?.value;
    let claims = source.scan_rows::<Claims>(&number).await?.value;
    if format_version >= 3 {
        records.read_paid_jobs(source, genesis, owner, &rows).await?;
    }
    let programs = read_programs(source, &rows).await?;
    let payments = records.list_payments(genesis, &rows);
    let runs = records.read_units(source, genesis, owner, format_version, &payments).await?;

    let report = rows.iter().map(|row| {
        let count = counts.get(&row.0).copied().unwrap_or(1 + batch.spec.verifiers.len() as u8);
        create_report_row(row, count, count_height)
    });
    let jobs = rows.iter().map(convert_job).collect::<Result<Vec<_>, _>>()?;
    let count_jobs = |predicate: fn(&old::Job) -> bool| {
        rows.iter().filter(|(_, spec, job)| !is_placeholder(spec) && predicate(job)).count()
    };
    let claim_count: usize = rows.iter().map(|(_, _, job)| job.claim_count as usize).sum();
    let unexported = payments.iter().filter(|payment| payment.run_id.is_none());
    let summary = EvidenceSummary {
        chain_id: genesis.compute_chain_id(),
        owner,
        batch_id: batch.spec.name.clone(),
        height: records.height,
        submission_state: classify_batch(&batch, &rows),
        job_count: count_jobs(|_| true),
        aborted_count: count_jobs(|job| job.status == old::JobStatus::Aborted),
        failed_count: count_jobs(old::Job::has_failed),
        unverified_count: count_jobs(|job| job.settlement.iter().any(|row| !row.is_verified)),
        fraud_count: count_jobs(|job| job.eliminated_claim_count > 0),
        pruned_claim_count: claim_count.saturating_sub(claims.len()),
        total_payout: Amount(batch.total_payout.0),
        unexported_payout: unexported.map(|payment| payment.payout).sum(),
        currency: genesis.currency.clone(),
        runs: runs.chunks(1).map(RunSummary::new).collect(),
        datasets: Vec::new(),
        has_unproven_holds: false,
        models: ModelSummary::list_models(jobs.iter().map(|job| &job.spec)),
    };
    let describe_dispute = create_dispute_lookup(claims, events);
    let format = old::AmountFormat { decimal_count: AmountFormat::get_current().decimal_count };
    Ok(BatchEvidence {
        summary,
        jobs,
        report: report.collect(),
        payments,
        runs,
        is_test_network: genesis.is_test_network,
        describe_dispute: Box::new(move |job| format.run_scoped(|| describe_dispute(job))),
        machine_version: batch.spec.machine_version,
        programs,
        data_files: HashMap::new(),
        datasets: Default::default(),
    })
}

fn hash_name(name: &str) -> Hash {
    Hash(old::hash_name(name).0)
}

fn create_format_error(format_version: u32) -> EvidenceError {
    EvidenceError::Inconsistent(format!(
        "format version {format_version} cannot hold this batch's records of a later protocol version"
    ))
}

async fn read_settled_batch(
    source: &mut impl Source,
    owner: AccountId,
    batch_id: &str,
) -> Result<(BatchNumber, old::Batch), EvidenceError> {
    let create_error = || BatchError::UnknownBatch { owner, name: batch_id.to_owned() };
    let mut names = source.scan_rows::<BatchNames>(&(owner, hash_name(batch_id))).await?.value;
    let (_, number) = names.pop().ok_or_else(create_error)?;
    let (_, batch) =
        source.scan_rows::<Batches>(&number).await?.value.pop().ok_or_else(create_error)?;
    let (settled_count, job_count) = (batch.settled_count, batch.spec.job_count);
    if settled_count != job_count {
        return Err(EvidenceError::Unsettled { settled_count, job_count });
    }
    Ok((number, batch))
}

/// Checks that each job of `batch` occurs once, with a valid settlement, and that the payouts add up.
async fn read_jobs(
    source: &mut impl Source,
    number: BatchNumber,
    batch: &old::Batch,
) -> Result<Vec<OldJob>, EvidenceError> {
    let specs = source.scan_rows::<JobSpecs>(&number).await?.value;
    let jobs = source.scan_rows::<Jobs>(&number).await?.value;
    let job_count = batch.spec.job_count as usize;
    let names: HashSet<_> = specs.iter().map(|(_, spec)| &spec.name).collect();
    validate_equal("the number of distinct job ids", names.len(), job_count)?;
    validate_equal("the number of job specifications", specs.len(), job_count)?;
    validate_equal("the number of outcomes", jobs.len(), job_count)?;
    let (mut rows, mut total_payout) = (Vec::with_capacity(job_count), 0);
    for ((spec_id, spec), (id, job)) in specs.into_iter().zip(jobs) {
        validate_equal("the job of an outcome", id, spec_id)?;
        // A bundle does not show which protocol version settled the job.
        let is_valid =
            job.settlement.as_ref().map_or(job.status == old::JobStatus::Aborted, |row| {
                (1..=5).any(|version| {
                    old::settle_outcome(&row.outcome, spec.limit, version)
                        == (job.status, row.payout)
                })
            });
        if !is_valid {
            let reason = format!("job {:?} has no payout that matches its outcome", spec.name);
            return Err(EvidenceError::Inconsistent(reason));
        }
        total_payout += u128::from(job.get_payout().0);
        rows.push((id, spec, job));
    }
    validate_equal("the sum of payouts in minor units", total_payout, batch.total_payout.0.into())?;
    Ok(rows)
}

async fn read_programs(
    source: &mut impl Source,
    rows: &[OldJob],
) -> Result<BTreeMap<Hash, Vec<u8>>, EvidenceError> {
    let mut programs = BTreeMap::new();
    for hash in BTreeSet::from_iter(rows.iter().map(|(_, spec, _)| Hash(spec.program.0))) {
        let record = source.scan_rows::<Programs>(&hash).await?.value.pop();
        let (_, record) = record.ok_or(BatchError::UnknownProgram(hash))?;
        let chunks = source.scan_rows::<ProgramChunks>(&(hash, record.uploader.0)).await?.value;
        let elf: Vec<u8> = chunks.into_iter().flat_map(|(_, bytes)| bytes).collect();
        validate_equal("the hash of a program", Hash(old::hash_program(&elf).0), hash)?;
        programs.insert(hash, elf);
    }
    Ok(programs)
}

fn is_placeholder(spec: &old::JobSpec) -> bool {
    (spec.limit.0, spec.step_limit, &*spec.beneficiary) == (0, 1, "none")
        && spec.name.starts_with("cancelled-")
}

fn classify_batch(batch: &old::Batch, rows: &[OldJob]) -> SubmissionState {
    let specs = Vec::from_iter(rows.iter().map(|(_, spec, _)| spec));
    if rows.iter().any(|(_, _, job)| job.status == old::JobStatus::Aborted) {
        SubmissionState::Aborted
    } else if old::hash_value("jobs", &specs) != batch.spec.jobs_digest
        || specs.into_iter().any(is_placeholder)
    {
        SubmissionState::Cancelled
    } else {
        SubmissionState::Complete
    }
}

fn convert_job((id, spec, job): &OldJob) -> Result<JobEvidence, EvidenceError> {
    let is_placeholder = is_placeholder(spec);
    let spec = JobSpec {
        name: spec.name.clone(),
        beneficiary: spec.beneficiary.clone(),
        limit: Amount(spec.limit.0),
        payer: None,
        policy: None,
        priority: 0,
        program: Hash(spec.program.0),
        expected_steps: spec.expected_steps,
        step_limit: spec.step_limit,
        memory_bytes: spec.memory_bytes,
        input: spec.input.clone(),
        data: decode(&encode(&spec.data))?,
        arguments: Vec::new(),
        dataset: None,
    };
    Ok(JobEvidence { id: *id, spec, settlement: decode(&encode(&job.settlement))?, is_placeholder })
}

/// Settlements count their executions from `count_height` on.
fn create_report_row(
    (_, spec, job): &OldJob,
    count: u8,
    count_height: Option<Height>,
) -> ReportRow {
    let settlement = job.settlement.as_ref();
    let is_counted = settlement.zip(count_height).is_some_and(|(row, height)| row.height >= height);
    ReportRow {
        job_id: spec.name.clone(),
        beneficiary: spec.beneficiary.clone(),
        status: match job.status {
            old::JobStatus::Final => JobStatus::Final,
            old::JobStatus::Failed => JobStatus::Failed,
            _ => JobStatus::Aborted,
        },
        payout: settlement.map(|settlement| Amount(settlement.payout.0)),
        step_count: settlement.map(|settlement| settlement.outcome.step_count),
        result_root: settlement.map(|settlement| Hash(settlement.outcome.result_root.0)),
        final_height: settlement.map(|settlement| settlement.height),
        verified: settlement.is_some_and(|settlement| settlement.is_verified),
        eliminated_claims: job.eliminated_claim_count,
        capped: settlement.is_some_and(old::Settlement::is_capped),
        failure: settlement.and_then(old::Settlement::describe_failure),
        executions: is_counted.then_some(count),
    }
}
