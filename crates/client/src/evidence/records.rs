//! The records in a bundle, the order in which they are read, and the checks between them.

use super::{EvidenceError, ModelSummary, transcript::PageSource, validate_equal};
use crate::{
    BatchError, Payment, PaymentExport, PaymentState, Verified,
    payment::{PaidJobLookup, PaymentRecords, UNCONVERTED_REVISION, format_unit_transfer_id},
};
use crate::{ReportRow, SubmissionState, batch::ExecutionRecords};
use gerdt_types::{
    AccountId, Amount, Batch, BatchNumber, ChainId, Genesis, Hash, Height, Job, JobId, JobSpec,
    TableRow, hash_name, hash_program, settle_outcome,
    tables::{
        BatchNames, Claims, DisputeEvents, DuplicatePayments, JobSpecs, PaymentControls,
        PaymentRuns, PendingPaymentRuns, ProgramChunks, Programs, ReleasedBatches, ReleasedJobs,
        Version3PaymentRuns,
    },
};
use gerdt_types::{
    JobStatus,
    tables::{
        ActiveProtocolVersion, BatchEvents, EventFirstBatches, ExecutionCounts, PaidJobs,
        RunChecks, Transfers, Version4Heights,
    },
};
use gerdt_vm::{DataCommitment, SharedData};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

/// The verified content of a bundle.
pub struct BatchEvidence {
    pub summary: EvidenceSummary,
    /// By job index. Every job has a settlement or is aborted.
    pub jobs: Vec<(JobSpec, Job)>,
    /// By job index.
    pub report: Vec<ReportRow>,
    /// By job index.
    pub payments: Vec<Payment>,
    /// Oldest first.
    pub runs: Vec<TableRow<PaymentRuns>>,
    /// The first this many of `runs` are from before protocol version 4.
    pub version_3_run_count: usize,
    pub is_test_network: bool,
    /// By run id, the amount of the latest transfer that records the run's payout unit.
    pub unit_transfer_amounts: BTreeMap<String, Amount>,
    /// The runs whose unit a repeated export has recorded, so an earlier file may have none.
    pub unconverted_run_ids: BTreeSet<String>,
    /// The claims that the ledger had not pruned at the export.
    pub claims: Vec<TableRow<Claims>>,
    /// The dispute events that the ledger had not pruned at the export.
    pub events: Vec<TableRow<DisputeEvents>>,
    /// That of the batch.
    pub machine_version: u32,
    /// The ELF file of every job.
    pub programs: BTreeMap<Hash, Vec<u8>>,
    /// The data file of every job that has one.
    pub data_files: HashMap<DataCommitment, Arc<SharedData>>,
}

/// The totals that a bundle proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EvidenceSummary {
    pub chain_id: ChainId,
    pub owner: AccountId,
    pub batch_id: String,
    /// `runs` is complete up to this height.
    pub height: Height,
    pub submission_state: SubmissionState,
    pub job_count: usize,
    pub failed_count: usize,
    pub aborted_count: usize,
    pub unverified_count: usize,
    /// Jobs with an eliminated claim.
    pub fraud_count: usize,
    /// Claims that the ledger had pruned, with their dispute events, when they were read.
    pub pruned_claim_count: usize,
    pub total_payout: Amount,
    /// The part of `total_payout` that no run covers.
    pub unexported_payout: Amount,
    pub currency: String,
    /// Oldest first.
    pub runs: Vec<RunSummary>,
    pub models: Vec<ModelSummary>,
}

/// The control totals of one payment run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RunSummary {
    pub run_id: String,
    pub payment_count: usize,
    pub total: Amount,
}

impl BatchEvidence {
    /// Returns what an export of the run named `run_id` writes.
    pub fn create_export(&self, run_id: &str) -> Option<PaymentExport> {
        let ((batch, _), run) = self.runs.iter().find(|(_, run)| run.name == run_id)?;
        let EvidenceSummary { chain_id, currency, .. } = &self.summary;
        Some(PaymentExport::new(*chain_id, currency, *batch, run.clone(), self.payments.clone()))
    }

    /// Returns the distinct data files of the jobs, in order of first use.
    pub(super) fn list_data_commitments(&self) -> Vec<DataCommitment> {
        let mut seen = HashSet::new();
        self.jobs
            .iter()
            .filter_map(|(spec, _)| spec.data)
            .filter(|data| seen.insert(*data))
            .collect()
    }
}

/// Reads and checks everything but the data files. The order of the reads is part of the format.
pub(super) async fn read_records(
    source: &mut impl PageSource,
    genesis: &Genesis,
    owner: AccountId,
    batch_id: &str,
    format_version: u32,
) -> Result<BatchEvidence, EvidenceError> {
    if format_version == 2 && genesis.protocol_version >= 5 {
        let reason = "format version 2 cannot hold this batch's records of protocol version 5";
        return Err(EvidenceError::Inconsistent(reason.into()));
    }
    let (number, batch) = read_settled_batch(source, owner, batch_id).await?;
    // A run covers payments from the block that records it, but is published only after its check.
    let mut checked_height = None;
    if format_version >= 2 {
        let Verified { height, value } = source.scan_rows::<PendingPaymentRuns>(&number).await?;
        if !value.is_empty() {
            return Err(EvidenceError::PendingRun(number));
        }
        checked_height = Some(height);
    }
    let Verified { height, value: mut version_3_runs } =
        source.scan_rows::<Version3PaymentRuns>(&number).await?;
    let height = checked_height.unwrap_or(height);
    let (mut checked_runs, mut duplicates) = (Vec::new(), Vec::new());
    if format_version >= 2 {
        checked_runs = source.scan_rows::<PaymentRuns>(&number).await?.value;
        duplicates = source.scan_rows::<DuplicatePayments>(&number).await?.value;
    }
    // A later page may hold a newer run without its predecessor.
    version_3_runs.retain(|(_, run)| run.end_height <= height);
    checked_runs.retain(|(_, run)| run.end_height <= height);
    let mut runs = [&version_3_runs[..], &checked_runs].concat();
    runs.sort_by_key(|(_, run)| (run.start_height, run.end_height));
    let controls = source.scan_rows::<PaymentControls>(&number).await?.value;
    let jobs = read_jobs(source, number, &batch).await?;
    let (mut counts, mut heights) = (Vec::new(), Vec::new());
    // The ledger marks a batch that has a version 4 run with a control on an index that no job has.
    let has_version_4_run = controls.iter().any(|(job, _)| job.index == u32::MAX);
    if format_version < 2 && (has_version_4_run || genesis.protocol_version >= 4) {
        let reason = "format version 1 cannot hold this batch's records of protocol version 4";
        return Err(EvidenceError::Inconsistent(reason.into()));
    }
    if format_version >= 2 {
        counts = source.scan_rows::<ExecutionCounts>(&number).await?.value;
        heights = source.scan_rows::<Version4Heights>(&()).await?.value;
    }
    let report = ExecutionRecords::new(genesis, &batch, counts, heights).create_report(&jobs);
    // Events are read first, so that `pruned_claim_count` also reveals their pruning.
    let events = source.scan_rows::<DisputeEvents>(&number).await?.value;
    let claims = source.scan_rows::<Claims>(&number).await?.value;
    let claim_count: usize = jobs.iter().map(|(_, job)| job.claim_count as usize).sum();

    let chain_id = genesis.compute_chain_id();
    let version_3_run_count = version_3_runs.len();
    let mut records = PaymentRecords::new(version_3_runs, checked_runs, duplicates, controls);
    let rows =
        (0..).zip(&jobs).map(|(index, (spec, job))| (JobId { batch: number, index }, spec, job));
    // Only from protocol version 4 does the absence of a row in `PaidJobs` prove a job unpaid.
    let (mut withheld, mut has_paid_jobs) = (HashMap::new(), false);
    if format_version >= 3 {
        let version = source.get_rows::<ActiveProtocolVersion>(&[()]).await?.remove(0);
        let version = version.unwrap_or(genesis.protocol_version);
        (has_paid_jobs, records.has_version_5) = (version >= 4, version >= 5);
        records.event = source.get_rows::<BatchEvents>(&[number]).await?.remove(0);
        if let Some(key) = records.event.as_ref().and_then(|row| row.get_event_key(owner)) {
            records.first_batch = source.get_rows::<EventFirstBatches>(&[key]).await?.remove(0);
        }
        let lookup = records.create_lookup(owner, rows.clone());
        let checks = match lookup.keys.is_empty() {
            true => Vec::new(),
            false => source.scan_rows::<RunChecks>(&owner).await?.value,
        };
        if checks.iter().any(|(_, check)| check.indexes_published_runs()) {
            withheld = lookup.resolve_without_index();
        } else {
            let paid_jobs = source.get_rows::<PaidJobs>(&lookup.keys).await?;
            let numbers = PaidJobLookup::list_batches(&paid_jobs);
            let batches = source
                .get_rows::<ReleasedBatches>(&numbers)
                .await?
                .into_iter()
                .flatten()
                .map(|row| row.0);
            let names =
                BTreeMap::from_iter(numbers.iter().copied().zip(batches.map(|row| row.spec.name)));
            validate_equal("the number of paying batches", names.len(), numbers.len())?;
            withheld = lookup.resolve_rows(&paid_jobs, &names);
        }
    }
    let mut payments = records.derive_payments(chain_id, rows, &withheld);
    for payment in &mut payments {
        if !has_paid_jobs && payment.state == PaymentState::Payable {
            payment.state = PaymentState::Unexported;
        }
    }
    let submission_state =
        SubmissionState::classify_batch(&batch, jobs.iter().map(|(spec, job)| (spec, job)));
    let count_jobs = |predicate: fn(&Job) -> bool| {
        jobs.iter().filter(|(spec, job)| !crate::is_placeholder(spec) && predicate(job)).count()
    };
    let unexported = payments.iter().filter(|payment| payment.run_id.is_none());
    let summary = EvidenceSummary {
        chain_id,
        owner,
        batch_id: batch.spec.name,
        height,
        submission_state,
        job_count: count_jobs(|_| true),
        aborted_count: count_jobs(|job| job.status == JobStatus::Aborted),
        failed_count: count_jobs(Job::has_failed),
        unverified_count: count_jobs(|job| job.settlement.iter().any(|row| !row.is_verified)),
        fraud_count: count_jobs(|job| job.eliminated_claim_count > 0),
        pruned_claim_count: claim_count.saturating_sub(claims.len()),
        total_payout: batch.total_payout,
        unexported_payout: unexported.map(|payment| payment.payout).sum(),
        currency: genesis.currency.clone(),
        runs: summarize_runs(&runs, &payments)?,
        models: ModelSummary::list_models(jobs.iter().map(|(spec, _)| spec)),
    };
    let programs = read_programs(source, &jobs).await?;
    let (mut unit_transfer_amounts, mut unconverted_run_ids) = (BTreeMap::new(), BTreeSet::new());
    if format_version >= 3 && genesis.validate_minor_unit().is_err() {
        for (_, run) in &runs {
            let create_key = |revision| {
                let transfer_id = format_unit_transfer_id(number, Some(&run.name), revision);
                (owner, owner, hash_name(&transfer_id))
            };
            if source.get_rows::<Transfers>(&[create_key(UNCONVERTED_REVISION)]).await?[0].is_some()
            {
                unconverted_run_ids.insert(run.name.clone());
            }
            for revision in 0.. {
                let key = create_key(revision);
                let Some(record) = source.get_rows::<Transfers>(&[key]).await?.remove(0) else {
                    break;
                };
                unit_transfer_amounts.insert(run.name.clone(), record.amount);
            }
        }
    }
    Ok(BatchEvidence {
        summary,
        jobs,
        report,
        payments,
        runs,
        version_3_run_count,
        is_test_network: genesis.is_test_network,
        unit_transfer_amounts,
        unconverted_run_ids,
        claims,
        events,
        machine_version: batch.spec.machine_version,
        programs,
        data_files: HashMap::new(),
    })
}

async fn read_settled_batch(
    source: &mut impl PageSource,
    owner: AccountId,
    batch_id: &str,
) -> Result<(BatchNumber, Batch), EvidenceError> {
    let create_error = || BatchError::UnknownBatch { owner, name: batch_id.to_owned() };
    let mut names = source.scan_rows::<BatchNames>(&(owner, hash_name(batch_id))).await?.value;
    let (_, number) = names.pop().ok_or_else(create_error)?;
    let batch = source
        .scan_rows::<ReleasedBatches>(&number)
        .await?
        .value
        .pop()
        .ok_or_else(create_error)?
        .1
        .0;
    let (settled_count, job_count) = (batch.settled_count, batch.spec.job_count);
    if settled_count != job_count {
        return Err(EvidenceError::Unsettled { settled_count, job_count });
    }
    Ok((number, batch))
}

/// Checks that each job of `batch` occurs once, with a valid settlement, and that the payouts add up.
async fn read_jobs(
    source: &mut impl PageSource,
    number: BatchNumber,
    batch: &Batch,
) -> Result<Vec<(JobSpec, Job)>, EvidenceError> {
    let specs = source.scan_rows::<JobSpecs>(&number).await?.value;
    let jobs = source
        .scan_rows::<ReleasedJobs>(&number)
        .await?
        .value
        .into_iter()
        .map(|(id, job)| (id, job.0));
    let job_count = batch.spec.job_count as usize;
    let names: HashSet<_> = specs.iter().map(|(_, spec)| &spec.name).collect();
    validate_equal("the number of distinct job ids", names.len(), job_count)?;
    validate_equal("the number of job specifications", specs.len(), job_count)?;
    validate_equal("the number of outcomes", jobs.len(), job_count)?;
    let (mut rows, mut total_payout) = (Vec::with_capacity(job_count), 0);
    for ((spec_id, spec), (id, job)) in specs.into_iter().zip(jobs) {
        validate_equal("the job of an outcome", id, spec_id)?;
        total_payout += u128::from(validate_settlement(&spec, &job)?.0);
        rows.push((spec, job));
    }
    validate_equal("the sum of payouts in minor units", total_payout, batch.total_payout.0.into())?;
    Ok(rows)
}

/// Returns the job's payout if it follows from the outcome and the limit (C2).
fn validate_settlement(spec: &JobSpec, job: &Job) -> Result<Amount, EvidenceError> {
    if (job.status, &job.settlement) == (JobStatus::Aborted, &None) {
        return Ok(Amount::ZERO);
    }
    let settlement = job.settlement.as_ref().filter(|settlement| {
        settle_outcome(&settlement.outcome, spec.limit) == (job.status, settlement.payout)
    });
    settlement.map(|settlement| settlement.payout).ok_or_else(|| {
        let name = &spec.name;
        EvidenceError::Inconsistent(format!("job {name:?} has no payout that matches its outcome"))
    })
}

/// Checks that the sorted `runs` cover adjacent heights, so that no payment is in two of them.
fn summarize_runs(
    runs: &[TableRow<PaymentRuns>],
    payments: &[Payment],
) -> Result<Vec<RunSummary>, EvidenceError> {
    let (mut summaries, mut end_height) = (Vec::new(), 0);
    for (_, run) in runs {
        validate_equal("the start_height of a payment run", run.start_height, end_height)?;
        end_height = run.end_height;
        let covered = payments.iter().filter(|payment| payment.run_id.as_ref() == Some(&run.name));
        summaries.push(RunSummary {
            run_id: run.name.clone(),
            payment_count: covered.clone().count(),
            total: covered.map(|payment| payment.payout).sum(),
        });
    }
    Ok(summaries)
}

async fn read_programs(
    source: &mut impl PageSource,
    jobs: &[(JobSpec, Job)],
) -> Result<BTreeMap<Hash, Vec<u8>>, EvidenceError> {
    let hashes: BTreeSet<_> = jobs.iter().map(|(spec, _)| spec.program).collect();
    let mut programs = BTreeMap::new();
    for hash in hashes {
        let record = source.scan_rows::<Programs>(&hash).await?.value.pop();
        let (_, record) = record.ok_or(BatchError::UnknownProgram(hash))?;
        let chunks = source.scan_rows::<ProgramChunks>(&(hash, record.uploader)).await?.value;
        let elf: Vec<u8> = chunks.into_iter().flat_map(|(_, bytes)| bytes).collect();
        validate_equal("the hash of a program", hash_program(&elf), hash)?;
        programs.insert(hash, elf);
    }
    Ok(programs)
}
