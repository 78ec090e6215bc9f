//! The records in a bundle, the order in which they are read, and the checks between them.

use crate::{EvidenceError, LOG_FORMAT_VERSION, ModelSummary, legacy, validate_equal};
use gerdt_client::{
    BatchError, LogReader, ReportRow, RowSource, SavedJob, SubmissionState, create_job_facts,
};
use gerdt_payments::{
    FileTotals, Payment, PaymentExport, ProvenRun, RunOrigin, RunState, UnitConversion,
};
use gerdt_types::{
    AccountId, Amount, Batch, BatchNumber, ChainId, Genesis, Hash, Height, Job, JobId, JobSpec,
    JobStatus, LIVE_ROW_VERSION, PayoutUnit, PublicKey, Settlement, hash_name, hash_program,
    tables::{
        ActiveProtocolVersion, BatchNames, Batches, Claims, DisputeEvents, ExecutionCounts,
        Migrations, ProgramChunks, Programs,
    },
};
use gerdt_vm::{DataCommitment, SharedData};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

pub(crate) trait Source: RowSource<Error = EvidenceError> {}

impl<S: RowSource<Error = EvidenceError>> Source for S {}

/// The verified content of a bundle of any format version.
pub struct BatchEvidence {
    pub summary: EvidenceSummary,
    /// In order of index, like `payments`.
    pub jobs: Vec<JobEvidence>,
    pub report: Vec<ReportRow>,
    pub payments: Vec<Payment>,
    /// Each file of each run, oldest first.
    pub runs: Vec<RunEvidence>,
    pub is_test_network: bool,
    /// Returns the claims and the dispute events of a job that the ledger had not pruned at the export.
    pub describe_dispute: DisputeLookup,
    /// That of the batch.
    pub machine_version: u32,
    /// The ELF file of every job.
    pub programs: BTreeMap<Hash, Vec<u8>>,
    /// The data file of every job that has one.
    pub data_files: HashMap<DataCommitment, Arc<SharedData>>,
    /// By root, the dataset of every job that has one.
    pub datasets: BTreeMap<Hash, gerdt_dataset::DatasetContents>,
}

/// The rows differ between format versions, and only their JSON is shown.
pub type DisputeLookup = Box<dyn Fn(JobId) -> [serde_json::Value; 2] + Send + Sync>;

pub struct JobEvidence {
    pub id: JobId,
    pub spec: JobSpec,
    /// Absent if the job is aborted.
    pub settlement: Option<Settlement>,
    /// Earlier releases filled a cancelled batch with jobs that have no data file and cannot pay.
    pub is_placeholder: bool,
}

pub struct RunEvidence {
    /// Its amounts are those of the chain.
    pub run: ProvenRun,
    /// The units that a file of the run can have.
    pub units: Vec<Option<PayoutUnit>>,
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
    /// The part of `total_payout` that the batch's runs have not instructed, or that has come back.
    pub unexported_payout: Amount,
    pub currency: String,
    /// Oldest first.
    pub runs: Vec<RunSummary>,
    pub models: Vec<ModelSummary>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub datasets: Vec<crate::DatasetSummary>,
    /// The bundle's format cannot prove that the migration had converted the batch's holds and releases.
    pub has_unproven_holds: bool,
}

/// The control totals of one payment run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RunSummary {
    pub run_id: String,
    pub payment_count: usize,
    pub total: Amount,
    pub state: RunState,
    /// What approvers sign. A bundle of an earlier release has none.
    pub digest: Option<Hash>,
    pub approvers: Vec<PublicKey>,
    pub cancellers: Vec<PublicKey>,
    pub files: Vec<FileTotals>,
}

impl BatchEvidence {
    /// Returns the distinct data files of the jobs, in order of first use.
    pub(crate) fn list_data_commitments(&self) -> Vec<DataCommitment> {
        let (mut seen, commitments) =
            (HashSet::new(), self.jobs.iter().filter_map(|job| job.spec.data));
        commitments.filter(|data| seen.insert(*data)).collect()
    }
}

impl RunSummary {
    /// `files` are those of one run, without its verdicts.
    pub(crate) fn new(files: &[RunEvidence]) -> Self {
        let exports = files.iter().map(|file| &file.run.export);
        Self {
            run_id: files[0].run.export.run_id.clone(),
            payment_count: exports.clone().map(|export| export.payments.len()).sum(),
            total: PaymentExport::sum_totals(exports.clone()),
            state: RunState::Recorded,
            digest: None,
            approvers: Vec::new(),
            cancellers: Vec::new(),
            files: exports.map(FileTotals::new).collect(),
        }
    }
}

pub(crate) fn create_dispute_lookup<C, E>(
    claims: Vec<((JobId, u32), C)>,
    events: Vec<((JobId, u32), E)>,
) -> DisputeLookup
where
    C: Serialize + Send + Sync + 'static,
    E: Serialize + Send + Sync + 'static,
{
    fn select_rows<T: Serialize>(rows: &[((JobId, u32), T)], job: JobId) -> serde_json::Value {
        rows.iter().filter(|((id, _), _)| *id == job).map(|row| serde_json::json!(row.1)).collect()
    }
    Box::new(move |job| [select_rows(&claims, job), select_rows(&events, job)])
}

/// Reads and checks everything but the data files. The order of the reads is part of the format.
pub(crate) async fn read_records(
    source: &mut impl Source,
    genesis: &Genesis,
    owner: AccountId,
    batch_id: &str,
    format_version: u32,
) -> Result<BatchEvidence, EvidenceError> {
    if format_version > LOG_FORMAT_VERSION {
        validate_live_phase(source, genesis).await?;
    }
    let (number, batch) = read_settled_batch(source, owner, batch_id).await?;
    let rows = source.read_jobs(number, &batch).await?;
    validate_jobs(genesis, &batch, &rows)?;
    let counts = source.scan_rows::<ExecutionCounts>(&number).await?.value;
    let report = gerdt_client::create_report(&batch, &rows, counts);
    let submission_state =
        SubmissionState::classify_batch(&batch, rows.iter().map(|(_, (spec, job))| (spec, job)));

    // Events are read first, so that `pruned_claim_count` also reveals their pruning.
    let events = source.scan_rows::<DisputeEvents>(&number).await?.value;
    let claims = source.scan_rows::<Claims>(&number).await?;
    // The log is read from this height on, so it has every earlier run.
    let (height, claims, chain_id) = (claims.height, claims.value, genesis.compute_chain_id());
    let mut reader = LogReader::open(source, chain_id, owner).await?;
    let history = match (format_version, create_job_facts(&rows)) {
        (LOG_FORMAT_VERSION, jobs) => {
            legacy::lookups::read_history(&mut reader, genesis, number, jobs).await?
        }
        (_, jobs) => reader.read_history(number, jobs).await?,
    };
    for batch in history.batches.values() {
        batch.validate_runs().map_err(|error| EvidenceError::Inconsistent(error.to_string()))?;
    }
    let migrated_runs = legacy::read_migrated_runs(source, genesis, number).await?;
    let conversion = UnitConversion::create_identity(genesis);
    let (mut runs, mut run_summaries) = (Vec::new(), Vec::new());
    for run in &history.get_batch().runs {
        let exports = history.create_exports(run, &conversion).into_iter().zip(&run.accounts);
        let origin = migrated_runs.get(&run.sequence).copied().filter(|_| !run.is_cancelled());
        let other_unit = match run.header.unit {
            // Release 0.3.0 wrote its files without the unit that a later export has recorded.
            Some(_) => (origin == Some(RunOrigin::Version3)).then_some(None),
            None => Some(Some(PayoutUnit::Hundredths)),
        };
        let released_ids = run.list_released_files(chain_id, number);
        let files = Vec::from_iter(exports.map(|(export, &accounts)| RunEvidence {
            run: ProvenRun {
                is_released: released_ids.contains(&export.message_id),
                export,
                origin: origin.unwrap_or(RunOrigin::Log(accounts, run.get_state())),
            },
            units: [run.header.unit].into_iter().chain(other_unit).collect(),
        }));
        run_summaries.push(RunSummary {
            state: run.get_state(),
            digest: Some(run.header.compute_digest(&chain_id, number)),
            approvers: run.approvers.clone().unwrap_or_default(),
            cancellers: run.cancellers.clone().unwrap_or_default(),
            ..RunSummary::new(&files)
        });
        runs.extend(files);
    }
    let payments = history.list_payments();
    let count_jobs =
        |predicate: fn(&Job) -> bool| rows.iter().filter(|(_, (_, job))| predicate(job)).count();
    let claim_count: usize = rows.iter().map(|(_, (_, job))| job.claim_count as usize).sum();
    let unexported =
        payments.iter().map(|row| Amount(row.payout.0.saturating_sub(row.instructed.0)));
    let summary = EvidenceSummary {
        chain_id,
        owner,
        batch_id: batch.spec.name.clone(),
        height,
        submission_state,
        job_count: rows.len(),
        aborted_count: count_jobs(|job| job.status == JobStatus::Aborted),
        failed_count: count_jobs(Job::has_failed),
        unverified_count: count_jobs(|job| job.settlement.iter().any(|row| !row.is_verified)),
        fraud_count: count_jobs(|job| job.eliminated_claim_count > 0),
        pruned_claim_count: claim_count.saturating_sub(claims.len()),
        total_payout: batch.total_payout,
        unexported_payout: unexported.sum(),
        currency: conversion.currency,
        runs: run_summaries,
        datasets: Vec::new(),
        has_unproven_holds: format_version == LOG_FORMAT_VERSION
            && legacy::lookups::may_be_migrated(genesis, &history),
        models: ModelSummary::list_models(rows.iter().map(|(_, (spec, _))| spec)),
    };
    let jobs = Vec::from_iter(rows.into_iter().map(|(id, (spec, job))| JobEvidence {
        id,
        spec,
        settlement: job.settlement,
        is_placeholder: false,
    }));
    Ok(BatchEvidence {
        programs: read_programs(source, &jobs).await?,
        summary,
        jobs,
        report,
        payments,
        runs,
        is_test_network: genesis.is_test_network,
        describe_dispute: create_dispute_lookup(claims, events),
        machine_version: batch.spec.machine_version,
        data_files: HashMap::new(),
        datasets: Default::default(),
    })
}

/// Proves that no later reply is from a state that lacks rows, because its migration had not ended.
pub(crate) async fn validate_live_phase(
    source: &mut impl Source,
    genesis: &Genesis,
) -> Result<(), EvidenceError> {
    // The version comes first: a state from before the activation has no migration either.
    let version = source.get_rows::<ActiveProtocolVersion>(&[()]).await?.remove(0);
    let migration = source.get_rows::<Migrations>(&[()]).await?.remove(0);
    if version.unwrap_or(genesis.protocol_version) < LIVE_ROW_VERSION || migration.is_some() {
        let reason = "its first replies are from before the end of the chain's upgrade";
        return Err(EvidenceError::Inconsistent(reason.into()));
    }
    Ok(())
}

async fn read_settled_batch(
    source: &mut impl Source,
    owner: AccountId,
    batch_id: &str,
) -> Result<(BatchNumber, Batch), EvidenceError> {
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
fn validate_jobs(genesis: &Genesis, batch: &Batch, rows: &[SavedJob]) -> Result<(), EvidenceError> {
    let job_count = batch.spec.job_count as usize;
    let names = HashSet::<_>::from_iter(rows.iter().map(|(_, (spec, _))| &spec.name));
    validate_equal("the number of distinct job ids", names.len(), job_count)?;
    validate_equal("the number of outcomes", rows.len(), job_count)?;
    let mut total_payout = 0;
    for (_, (spec, job)) in rows {
        total_payout += u128::from(validate_settlement(genesis, spec, job)?.0);
    }
    validate_equal("the sum of payouts in minor units", total_payout, batch.total_payout.0.into())
}

/// Returns the job's payout if it follows from the outcome and the limit (C2).
pub(crate) fn validate_settlement(
    genesis: &Genesis,
    spec: &JobSpec,
    job: &Job,
) -> Result<Amount, EvidenceError> {
    let payout = match &job.settlement {
        None => (job.status == JobStatus::Aborted).then_some(Amount::ZERO),
        Some(settlement @ Settlement { outcome, payout, .. }) => {
            (gerdt_types::settle_outcome(outcome, spec.limit) == (job.status, *payout)
                || legacy::is_old_settlement(genesis, spec.limit, job.status, settlement))
            .then_some(*payout)
        }
    };
    payout.ok_or_else(|| {
        let name = &spec.name;
        EvidenceError::Inconsistent(format!("job {name:?} has no payout that matches its outcome"))
    })
}

async fn read_programs(
    source: &mut impl Source,
    jobs: &[JobEvidence],
) -> Result<BTreeMap<Hash, Vec<u8>>, EvidenceError> {
    let hashes: BTreeSet<_> = jobs.iter().map(|job| job.spec.program).collect();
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
