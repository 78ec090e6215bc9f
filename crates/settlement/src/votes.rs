//! An approver's check of a run, and its vote. The ledger judges no run, and whoever has recorded one
//! may have used another program, so the approver derives the run again.

use crate::{ExportError, ExportRequest, run_files::RunRenderer};
use gerdt_client::{
    BatchError, Client, ClientConfig, ClientError, HistoryCache, LiveSource, LogReader,
    PaymentError, RowSource, SavedJob, WriteError,
};
use gerdt_evidence::ModelSummary;
use gerdt_jobs_file::parse_point_amount;
use gerdt_payments::{
    COMPLETE_RUN_KEY, DetailRules, EventHistory, FileTotals, IndexRows, PaymentExport,
    PaymentFormat, RecordedRun, RunFindings, RunState, UnitConversion,
};
use gerdt_types::{
    AccountId, Action, Amount, BatchEvent, Hash, Height, MAX_CHUNK_PAYMENT_COUNT, PublicKey,
    RunVerdict, RunVote,
    tables::{RunPayments, RunTallies},
};
use gerdt_vm::MachineVersion;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashSet},
    path::PathBuf,
};

#[derive(Clone, Debug, Deserialize)]
pub struct VoteRequest {
    pub batch_id: String,
    pub run_id: String,
    pub verdict: RunVerdict,
    /// The approver's own copy. An approval needs it exactly if the run names accounts.
    pub bank_details_path: Option<PathBuf>,
    pub debtor: Option<String>,
    /// Refuse a run with another total.
    pub expected_total: Option<String>,
    /// Make every check, and do not vote.
    pub is_dry_run: bool,
}

/// What a run pays, and where its vote stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RunReview {
    pub run_id: String,
    /// It covers the payments, their files and their bank details.
    pub digest: Hash,
    pub state: RunState,
    /// Those that have voted for the request's verdict.
    pub voters: Vec<PublicKey>,
    pub missing_vote_count: usize,
    pub payment_count: usize,
    pub total: String,
    pub currency: String,
    pub files: Vec<FileTotals>,
    /// What the batch is declared to be.
    pub event: Option<String>,
    pub models: Vec<ModelSummary>,
    pub verifiers: Vec<AccountId>,
    #[serde(flatten)]
    pub findings: RunFindings,
    pub height: Height,
}

/// Checks a run and votes on it. It may be repeated.
pub async fn vote_on_run(
    client: &Client,
    config: &ClientConfig,
    request: &VoteRequest,
) -> Result<RunReview, ExportError> {
    let (owner, verdict) = (config.resolve_batch_owner()?, request.verdict);
    let signer = (!request.is_dry_run).then(|| config.load_signer()).transpose()?;
    if let Some(signer) = &signer {
        let validate_voter = || async {
            let policy = client.fetch_key_policy(owner).await?;
            policy
                .validate_voter(signer.get_public_key())
                .map_err(|refusal| BatchError::from(WriteError::Refused(refusal)))
        };
        client.validate_with_refresh(validate_voter).await?;
        // A stale state could lack the run, or a bank's reply to it.
        client.submit_barrier(signer).await.map_err(BatchError::from)?;
    }
    let number = client.find_batch(owner, &request.batch_id).await?;
    // It reads the log first, so the jobs of each run have settled.
    let mut cache = HistoryCache::default();
    let (history, jobs) = (cache.fetch_history(client, owner, number).await?, cache.jobs);
    let create_unknown = || ExportError::UnknownRun(request.run_id.clone());
    // A run that repeats an id stops its batch, so a vote on that id must reach it.
    let mut runs = history.get_batch().runs.iter().filter(|run| run.header.name == request.run_id);
    let first_run = runs.next().ok_or_else(create_unknown)?;
    let run = runs.min_by_key(|run| run.is_cancelled()).unwrap_or(first_run);
    let mut review = describe_run(client, &history, run, &jobs).await?;
    match verdict {
        RunVerdict::Approve if run.is_cancelled() => {
            Err(ExportError::Cancelled(request.run_id.clone()))?
        }
        RunVerdict::Approve => {
            history.get_batch().validate_runs()?;
            validate_files(client, request, &history, run)?;
            validate_payments(client, owner, &history, run).await?;
            if review.state == RunState::NeedsApproval {
                validate_still_owed(client, owner, history.clone(), run).await?;
            }
        }
        RunVerdict::Cancel if run.is_at_bank() => Err(ExportError::AtBank(request.run_id.clone()))?,
        RunVerdict::Cancel => {}
    }
    let vote =
        RunVote { batch: number, run_sequence: run.sequence, digest: review.digest, verdict };
    if let Some(signer) = signer.filter(|_| review.state.awaits_verdict(verdict)) {
        let outcome = client.submit_action(&signer, Action::VoteOnRun(vote)).await;
        let result = review.read_votes(client, owner, vote).await;
        // Other approvers may have completed the quorum first.
        if review.state.awaits_verdict(verdict) {
            outcome.map_err(BatchError::from)?;
        }
        result.map_err(|cause| BatchError::ReadAfterWrite { saved_write: "the vote", cause })?;
    } else {
        review.read_votes(client, owner, vote).await?;
    }
    Ok(review)
}

async fn describe_run(
    client: &Client,
    history: &EventHistory,
    run: &RecordedRun,
    jobs: &[SavedJob],
) -> Result<RunReview, ExportError> {
    // The ledger admits any unit, and a forged run must be shown to be cancelled.
    let conversion = UnitConversion::new(client.get_genesis(), run.header.unit)
        .unwrap_or_else(|_| UnitConversion::create_identity(client.get_genesis()));
    let mut models = ModelSummary::list_models(jobs.iter().map(|(_, (spec, _))| spec));
    for model in &mut models {
        model.add_declarations(&client.fetch_program(&model.program).await?);
    }
    let exports = history.create_exports(run, &conversion);
    let total = PaymentExport::sum_totals(&exports);
    let event = history.get_batch().declaration.as_ref().map(|event| match event {
        BatchEvent::Named(name) => format!("event {name}"),
        BatchEvent::RetryOf(original) => format!("retry of {}", history.batches[original].name),
        BatchEvent::Corrects(original) => format!("corrects {}", history.batches[original].name),
    });
    Ok(RunReview {
        run_id: run.header.name.clone(),
        digest: run.header.compute_digest(&history.chain_id, history.number),
        state: run.get_state(),
        voters: Vec::new(),
        missing_vote_count: 0,
        payment_count: exports.iter().map(|export| export.payments.len()).sum(),
        total: conversion.format.run_scoped(|| total.to_string()),
        files: conversion.format.run_scoped(|| exports.iter().map(FileTotals::new).collect()),
        currency: conversion.currency,
        event,
        models,
        verifiers: client.fetch_batch(history.number).await?.spec.verifiers,
        findings: history.list_findings(run),
        height: 0,
    })
}

/// Plans the run again. Its digest does not cover its index rows, without which later runs would
/// exceed the aggregate limits, or pay a copy of the batch without a question.
async fn validate_payments(
    client: &Client,
    owner: AccountId,
    history: &EventHistory,
    run: &RecordedRun,
) -> Result<(), ExportError> {
    let source = &mut LiveSource(client);
    let mut reader = LogReader::open(source, client.get_chain_id(), owner).await?;
    reader.sequence = run.get_planned_sequence();
    let planned = reader.read_history(history.number, history.get_batch().jobs.clone()).await?;
    let IndexRows { new_keys, released_keys, policy_payments: expected } =
        planned.validate_planned_run(run)?;
    reader.sequence = run.sequence;
    let location = (history.number, run.sequence);
    let rows = reader.read_paid_keys(new_keys.iter().copied().chain([COMPLETE_RUN_KEY])).await?;
    let keys =
        HashSet::<_>::from_iter(rows.into_iter().filter(|row| row.1 == location).map(|row| row.0));
    let machine_version = client.fetch_batch(history.number).await?.spec.machine_version;
    // Readers compare the jobs of a run of release 0.6.0, which can read no batch of a later machine.
    let has_keys =
        if keys.contains(&COMPLETE_RUN_KEY) || machine_version > MachineVersion::V4 as u32 {
            new_keys.iter().all(|key| keys.contains(key))
        } else {
            let rows = reader.read_paid_keys(released_keys.iter().copied()).await?;
            let keys = HashSet::<_>::from_iter(
                reader.select_complete_runs(rows).await?.into_iter().map(|row| row.0),
            );
            released_keys.iter().all(|key| keys.contains(key))
        };
    let policy_keys = Vec::from_iter(expected.iter().map(|row| row.0));
    let rows = reader.read_policy_payments(policy_keys).await?.into_iter();
    let mut rows = Vec::from_iter(rows.filter(|row| row.0 == location).map(|row| row.1));
    rows.sort_unstable();
    // A reader finds the payment of a row by its position, which needs full chunks.
    let chunks = reader.source.scan_rows::<RunPayments>(&location).await?.value;
    let has_full_chunks = (0..).zip(run.payments.chunks(MAX_CHUNK_PAYMENT_COUNT)).zip(&chunks).all(
        |((index, expected), ((.., chunk_index), payments))| {
            (index, expected) == (*chunk_index, &payments[..])
        },
    );
    if !has_keys || rows != expected || !has_full_chunks {
        return Err(PaymentError::UnplannedRun(run.header.name.clone()).into());
    }
    Ok(())
}

/// The history lacks the totals of the policies whose jobs are instructed in full.
async fn validate_still_owed(
    client: &Client,
    owner: AccountId,
    mut history: EventHistory,
    run: &RecordedRun,
) -> Result<(), ExportError> {
    let source = &mut LiveSource(client);
    let mut reader = LogReader::open(source, client.get_chain_id(), owner).await?;
    reader.sequence = history.sequence;
    let policies = history.list_policies(run.payments.iter().map(|payment| payment.job_index));
    let mut limits = BTreeMap::from_iter(policies.into_iter().flatten());
    history.policy_totals = reader.read_policy_totals(limits.keys().copied().collect()).await?;
    limits.retain(|key, limit| history.policy_totals[key] > *limit);
    history
        .policy_totals
        .extend(reader.read_checked_totals(limits.keys().copied().collect()).await?);
    let is_later = |(_, sequence)| sequence > run.sequence;
    let mut limits = reader.read_policy_limits(limits.into_keys().collect(), is_later).await?;
    limits.sort_unstable();
    history.newer_limits = limits.into_iter().collect();
    Ok(history.validate_still_owed(run)?)
}

/// Compares the run's digests with those that the approver's bank details give.
fn validate_files(
    client: &Client,
    request: &VoteRequest,
    history: &EventHistory,
    run: &RecordedRun,
) -> Result<(), ExportError> {
    let has_parties = run.accounts.iter().any(|accounts| accounts.parties.is_some());
    let has_accounts =
        has_parties || run.accounts.iter().any(|accounts| accounts.creditors.is_some());
    let create_error = |reason: String| Err(ExportError::InvalidRequest(reason));
    if has_accounts != request.bank_details_path.is_some() && !run.payments.is_empty() {
        return create_error(match has_accounts {
            true => "the run names accounts; pass your own copy of the bank details to check them"
                .into(),
            false => "the run names no accounts, so an approval would not cover these bank details"
                .into(),
        });
    }
    let export = ExportRequest {
        format: if has_parties { PaymentFormat::Pain001 } else { PaymentFormat::Csv },
        bank_details_path: request.bank_details_path.clone(),
        debtor: request.debtor.clone(),
        payout_unit: run.header.unit,
        is_dry_run: true,
        ..ExportRequest::new(&request.batch_id, &request.run_id, PathBuf::new())
    };
    let renderer = RunRenderer::new(client.get_genesis(), &export)?;
    let check_files = |rules| {
        let files = renderer.apply_rules(rules)?.check_files(history, run, &Default::default())?;
        match files.iter().map(|file| &file.accounts).eq(&run.accounts) {
            true => Ok(files),
            false => Err(ExportError::OtherAccounts(request.run_id.clone())),
        }
    };
    // Release 0.6.0 read fewer headings, and refused fewer cells.
    let files = check_files(DetailRules::Current)
        .or_else(|error| check_files(DetailRules::Recorded).map_err(|_| error))?;
    let Some(text) = &request.expected_total else { return Ok(()) };
    let total: Amount = files.iter().map(|file| file.export.compute_total()).sum();
    renderer.conversion.format.run_scoped(|| match parse_point_amount(text) {
        Ok(expected) if expected == total => Ok(()),
        Ok(expected) => create_error(format!("the run's total is {total}, expected {expected}")),
        Err(error) => create_error(format!("the expected total: {error}")),
    })
}

impl RunReview {
    async fn read_votes(
        &mut self,
        client: &Client,
        owner: AccountId,
        RunVote { batch, run_sequence, verdict, .. }: RunVote,
    ) -> Result<(), ClientError> {
        let policy = client.fetch_key_policy(owner).await?;
        let source = &mut LiveSource(client);
        let mut reader = LogReader::open(source, client.get_chain_id(), owner).await?;
        let mut runs = reader.read_entries(batch).await?.runs.into_iter();
        let run =
            runs.find(|run| run.sequence == run_sequence).expect("an earlier state had the run");
        let tally = client.get_row::<RunTallies>(&(batch, run_sequence)).await?.value;
        let votes = tally.unwrap_or_default().votes.into_iter();
        let votes =
            votes.filter(|&(key, vote)| vote == verdict && policy.validate_voter(key).is_ok());
        self.state = run.get_state();
        let keys = if verdict == RunVerdict::Approve { run.approvers } else { run.cancellers };
        self.voters = keys.unwrap_or_else(|| votes.map(|(key, _)| key).collect());
        // A lowered quorum counts the votes again at the next one.
        let missing_count = policy.get_quorum_count().saturating_sub(self.voters.len()).max(1);
        self.missing_vote_count =
            if self.state.awaits_verdict(verdict) { missing_count } else { 0 };
        self.height = client.get_height();
        Ok(())
    }
}
