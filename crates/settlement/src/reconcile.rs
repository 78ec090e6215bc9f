//! Records a bank's answers on the ledger, and lists what they leave open.

use crate::{ErrorKind, HasErrorKind};
use gerdt_client::{
    BatchError, Client, ClientConfig, ClientError, LiveSource, LogReader, WriteError,
    files::{FileError, read_file},
};
use gerdt_payments::{
    BankFile, BankStatus, BatchHistory, InstructedPayment, Matcher, RecordedRun, UnmatchedEntry,
};
use gerdt_types::{BatchNumber, CurrencyError, Height, KeyRole, Refusal, tables::BatchNames};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
};

/// A statement with the details of a million payments has about half of this.
const MAX_BANK_FILE_BYTES: u64 = 4 << 30;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct ReconcileRequest {
    pub paths: Vec<PathBuf>,
    /// The owner has checked that the rejections which are in doubt concern no duplicate.
    pub confirms_rejections: bool,
    /// Report, and record nothing.
    pub is_dry_run: bool,
}

/// The counts are of the payments that the files answer, by their status after the import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ReconcileSummary {
    pub height: Height,
    pub entry_count: usize,
    /// False if the ledger had every answer already.
    pub has_new_answers: bool,
    pub is_preview: bool,
    pub paid_count: usize,
    pub accepted_count: usize,
    pub rejected_count: usize,
    pub returned_count: usize,
    /// The rejected and returned payments. A new run pays what their keys are still owed.
    pub released: Vec<InstructedPayment>,
    /// The payments of any run that await a declaration, and the answered ones of a cancelled run.
    pub conflicts: Vec<InstructedPayment>,
    pub unmatched: Vec<UnmatchedEntry>,
    /// The payments that are not paid, rejected or returned, from the owner's first answered run on.
    pub unanswered: Vec<InstructedPayment>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReconcileError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the ledger's amounts are not those of the bank: {0}")]
    Currency(#[from] CurrencyError),
    #[error(transparent)]
    Batch(#[from] BatchError),
}

impl From<ClientError> for ReconcileError {
    fn from(error: ClientError) -> Self {
        Self::Batch(error.into())
    }
}

impl HasErrorKind for ReconcileError {
    fn get_kind(&self) -> ErrorKind {
        match self {
            Self::File(_) | Self::Currency(_) => ErrorKind::InvalidInput,
            Self::Batch(error) => error.get_kind(),
        }
    }
}

type Reader<'a, 'b> = LogReader<'a, LiveSource<'b>>;

/// Records what the files add to the earlier answers. After any error it is safe to repeat.
pub async fn reconcile_payments(
    client: &Client,
    config: &ClientConfig,
    request: &ReconcileRequest,
) -> Result<ReconcileSummary, ReconcileError> {
    let (genesis, owner) = (client.get_genesis(), config.resolve_batch_owner()?);
    genesis.validate_minor_unit()?;
    let files = request.paths.iter().map(|path| {
        let bytes = read_file(path, MAX_BANK_FILE_BYTES)?;
        BankFile::parse(path.display().to_string(), &bytes)
            .map_err(|error| FileError::new(path, error))
    });
    let files = files.collect::<Result<Vec<_>, _>>()?;
    let signer = (!request.is_dry_run).then(|| config.load_signer()).transpose()?;
    if let Some(signer) = &signer {
        if signer.get_account() != owner {
            Err(BatchError::from(WriteError::Refused(Refusal::NotOwner { owner })))?;
        }
        client.validate_roles(signer, &[KeyRole::Reviewer]).await?;
        // A stale state could lack a run that the bank has answered.
        client.submit_barrier(signer).await.map_err(BatchError::from)?;
    }
    client.wait_for_pending_run(owner).await?;
    let source = &mut LiveSource(client);
    let mut reader = LogReader::open(source, client.get_chain_id(), owner).await?;
    let names = client.scan_rows::<BatchNames>(&owner).await?.value;
    let mut numbers = Vec::from_iter(names.into_iter().map(|row| row.1));
    numbers.sort_unstable();
    let mut batches = reader.read_all_entries(&numbers).await?;
    let mut matcher =
        Matcher::new(client.get_chain_id(), &genesis.currency, &files, request.confirms_rejections);
    for (&number, batch) in batches.iter().rev() {
        if matcher.needs_batch() {
            matcher.add_batch(number, read_payments(&mut reader, number, batch.clone()).await?);
        }
    }
    let lists = matcher.plan_entries();
    let has_new_answers = !lists.is_empty();
    if let Some(signer) = &signer {
        for entries in lists {
            client.submit_replies(signer, reader.sequence, entries).await?;
        }
    }
    let is_saved = has_new_answers && signer.is_some();
    let mut summary = ReconcileSummary {
        height: client.get_height(),
        entry_count: files.iter().map(BankFile::count_entries).sum(),
        has_new_answers,
        is_preview: request.is_dry_run,
        unmatched: std::mem::take(&mut matcher.unmatched),
        ..ReconcileSummary::default()
    };
    batches.retain(|number, _| !matcher.batches.contains_key(number));
    match summary.add_payments(client, &mut reader, matcher, batches).await {
        Ok(()) => Ok(summary),
        Err(error) if is_saved => Err(BatchError::from(error).with_saved_write("the import"))?,
        Err(error) => Err(error)?,
    }
}

async fn read_payments(
    reader: &mut Reader<'_, '_>,
    number: BatchNumber,
    mut batch: BatchHistory,
) -> Result<BatchHistory, ClientError> {
    for run in &mut batch.runs {
        reader.read_payments(number, run).await?;
    }
    Ok(batch)
}

impl ReconcileSummary {
    /// `other_batches` are those that the files do not name, without their payments.
    async fn add_payments(
        &mut self,
        client: &Client,
        reader: &mut Reader<'_, '_>,
        matcher: Matcher<'_>,
        other_batches: BTreeMap<BatchNumber, BatchHistory>,
    ) -> Result<(), ClientError> {
        let (locations, mut batches) = (matcher.list_locations(), matcher.batches);
        // Earlier runs are from before the owner imported answers.
        let runs = batches.values().chain(other_batches.values()).flat_map(|batch| &batch.runs);
        let first_sequence =
            runs.filter(|run| !run.replies.is_empty()).map(|run| run.sequence).min();
        let awaits_answers = |run: &RecordedRun| {
            first_sequence.is_some_and(|first| run.sequence >= first)
                && (!run.header.needs_approval || run.approvers.is_some())
        };
        for (number, batch) in other_batches {
            if batch.runs.iter().any(|run| awaits_answers(run) && run.may_be_open()) {
                let batch = read_payments(reader, number, batch).await?;
                let mut states = batch.runs.iter().flat_map(RecordedRun::list_bank_states);
                if states.any(|state| state.status.is_open()) {
                    batches.insert(number, batch);
                }
            }
        }
        for (number, batch) in batches {
            let mut specs = None;
            let payment_ids = batch.list_payment_ids(client.get_chain_id(), number);
            for (run_index, (run, payment_ids)) in batch.runs.iter().zip(payment_ids).enumerate() {
                let rows = run.payments.iter().zip(run.list_bank_states()).zip(payment_ids);
                for (position, ((payment, state), payment_id)) in rows.enumerate() {
                    let is_named = locations.contains(&(number, run_index, position));
                    match state.status {
                        _ if !is_named => {}
                        BankStatus::Paid => self.paid_count += 1,
                        BankStatus::Rejected => self.rejected_count += 1,
                        BankStatus::Returned => self.returned_count += 1,
                        BankStatus::Conflict => {}
                        _ => self.accepted_count += 1,
                    }
                    let list = match state.status {
                        BankStatus::Conflict => &mut self.conflicts,
                        _ if is_named && state.has_conflict => &mut self.conflicts,
                        status if is_named && status.is_released() => &mut self.released,
                        status if status.awaits_answer() && awaits_answers(run) => {
                            &mut self.unanswered
                        }
                        _ => continue,
                    };
                    let specs = match &mut specs {
                        Some(specs) => specs,
                        None => {
                            let jobs = reader.read_jobs(number).await?.into_iter();
                            specs.insert(HashMap::<_, _>::from_iter(
                                jobs.map(|(id, (spec, _))| (id.index, spec)),
                            ))
                        }
                    };
                    let Some(spec) = specs.get(&payment.job_index) else { continue };
                    list.push(InstructedPayment {
                        batch_id: batch.name.clone(),
                        run_id: run.header.name.clone(),
                        job_id: spec.name.clone(),
                        beneficiary: spec.beneficiary.clone(),
                        payment_id,
                        amount: payment.amount,
                        bank_status: state.status,
                        bank_reason: state.reason.map(str::to_owned),
                    });
                }
            }
        }
        Ok(())
    }
}
