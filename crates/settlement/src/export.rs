//! A payment export: the local checks, the run on the ledger, then its files.

use crate::{
    ExportError, ExportRequest, ExportSummary, FileSummary,
    output::PaymentOutput,
    run_files::{CheckedFile, RunRenderer},
    second_opinion::SecondOpinion,
    summary::ExportOutcome,
};
use gerdt_client::{
    Attempts, BatchError, Client, ClientConfig, ClientError, HistoryCache, JobSelection,
    LiveSource, RowSource, Signer, SubmissionState, WriteError, validate_complete,
};
use gerdt_payments::{
    DetailRules, EventHistory, FileTotals, PaymentError, PaymentFormat, RecordedRun, RunState,
    UnitError,
};
use gerdt_types::{
    AccountDigests, AccountId, Amount, AmountFormat, BatchNumber, Height, KeyRole, LogChange,
    PaymentDecision, PaymentEntry, PaymentRun, PaymentSequence, Refusal, RunChunk, RunFile,
    RunPayment, hash_run_payments, tables::MigratedRuns, validate_csv_name,
};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use tokio::sync::oneshot;

type SignerLoader<'a> = &'a (dyn Fn() -> Result<Signer, ClientError> + Sync);

/// Records the run unless it exists or this is a preview, and writes its files. Every local check
/// precedes the record, which only a cancellation undoes.
pub async fn export_payments(
    client: &Client,
    config: &ClientConfig,
    request: &ExportRequest,
) -> Result<ExportSummary, ExportError> {
    export_with_signer(client, config.resolve_batch_owner()?, &|| config.load_signer(), request)
        .await
}

/// Like [`export_payments`]. It needs the result of `load_signer` only if it has something to record.
pub async fn export_with_signer(
    client: &Client,
    owner: AccountId,
    load_signer: SignerLoader<'_>,
    request: &ExportRequest,
) -> Result<ExportSummary, ExportError> {
    let (genesis, own_request) = (client.get_genesis().clone(), request.clone());
    let renderer = spawn_computation(move || {
        let renderer = RunRenderer::new(&genesis, &own_request)?;
        PaymentOutput::open(&own_request.output_path)?;
        Ok::<_, ExportError>(renderer)
    });
    let mut cache = HistoryCache::default();
    let read_jobs = async {
        let number = client.find_batch(owner, &request.batch_id).await?;
        cache.prefetch_jobs(&client.with_payment_cache(owner, number), number).await?;
        Ok::<_, BatchError>(number)
    };
    // An error in the local files comes first, and does not wait for the validators.
    let (renderer, number) = tokio::try_join!(renderer, async { Ok(read_jobs.await) })?;
    let exporter = Exporter::new(client, owner, load_signer, request, renderer)?;
    Exporter { cache, ..exporter }.export_run(number?).await
}

/// Starts `compute` on another thread, with the caller's format of amounts.
fn spawn_computation<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let ((sender, receiver), format) = (oneshot::channel(), AmountFormat::get_current());
    rayon::spawn(move || {
        _ = sender.send(catch_unwind(AssertUnwindSafe(|| format.run_scoped(compute))));
    });
    async {
        let result = receiver.await.expect("a pool runs each of its tasks");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }
}

pub(crate) struct Exporter<'a> {
    /// It has a read cache of its own.
    client: Client,
    request: &'a ExportRequest,
    load_signer: SignerLoader<'a>,
    owner: AccountId,
    pub renderer: RunRenderer,
    /// Whether it returns a summary without files, instead of recording a run without payments.
    pub skips_empty_run: bool,
    cache: HistoryCache,
    second_opinion: SecondOpinion,
    /// The number that the run which this export has started gets once it is complete.
    sent_sequence: Option<PaymentSequence>,
    /// The files of that run. They are written only once a read has found it.
    sent_files: Option<Vec<CheckedFile>>,
    /// Like `sent_sequence`, for a run without payments that does not take the request's run id.
    empty_run_sequence: Option<PaymentSequence>,
    /// Whether a transaction of this export may have changed the log.
    has_sent_change: bool,
}

impl<'a> Exporter<'a> {
    /// Makes the checks that need no batch.
    pub fn new(
        client: &Client,
        owner: AccountId,
        load_signer: SignerLoader<'a>,
        request: &'a ExportRequest,
        renderer: RunRenderer,
    ) -> Result<Self, ExportError> {
        PaymentOutput::open(&request.output_path)?;
        Ok(Self {
            client: client.without_read_cache().with_read_cache([]),
            request,
            load_signer,
            owner,
            renderer,
            skips_empty_run: false,
            cache: HistoryCache::default(),
            second_opinion: SecondOpinion::default(),
            sent_sequence: None,
            sent_files: None,
            empty_run_sequence: None,
            has_sent_change: false,
        })
    }

    pub async fn export_run(mut self, number: BatchNumber) -> Result<ExportSummary, ExportError> {
        self.write_run(number).await.map_err(|error| match error {
            ExportError::Batch(error @ (BatchError::Read(_) | BatchError::Write(_)))
                if self.has_sent_change =>
            {
                ExportError::Unconfirmed(error)
            }
            error => error,
        })
    }

    /// Reads what is known of batch `number` so far, so that the export has little left to read.
    pub async fn prefetch_history(&mut self, number: BatchNumber) {
        self.cache.prefetch_history(&self.client, self.owner, number).await;
    }

    async fn write_run(&mut self, number: BatchNumber) -> Result<ExportSummary, ExportError> {
        let (request, owner) = (self.request, self.owner);
        let client = &self.client.with_payment_cache(owner, number);
        if self.find_writer().is_none() || !self.send_first_run(number).await? {
            self.wait_for_current_state().await?;
        }
        if !request.is_preview()
            && client.fetch_payment_run(owner, number, &request.run_id).await?.is_none()
        {
            match self.sent_sequence {
                None => client.wait_for_pending_run(owner).await?,
                sequence => client.wait_for_concurrent_run(owner, sequence).await?,
            }
        }
        let mut attempts = Attempts::default();
        let (mut history, files) = loop {
            attempts.start_next()?;
            let observed_height = client.get_height();
            let mut history = self.cache.fetch_history(client, owner, number).await?;
            history.get_batch().validate_runs()?;
            if self.hold_differing_jobs(&mut history).await? {
                continue;
            }
            let files = match history.get_batch().find_run(&request.run_id) {
                Some(run) => self.check_recorded_run(&history, run).await?,
                None => self.record_new_run(&history, observed_height).await?,
            };
            match files {
                Some(files) => break (history, files),
                None => client.wait_for_concurrent_run(owner, self.sent_sequence).await?,
            }
            self.cache.history = Some(history);
        };
        client.add_current_limits(owner, &mut history).await?;
        let batch = client.fetch_batch(number).await?;
        let run = history.get_batch().find_run(&request.run_id);
        let files = files.into_iter().map(|file| self.write_file(file)).collect::<Result<_, _>>();
        let jobs = self.cache.jobs.iter().map(|(_, (spec, job))| (spec, job));
        let outcome = ExportOutcome {
            run_id: request.run_id.clone(),
            height: client.get_height(),
            is_repeat: run.is_some_and(|run| Some(run.sequence) != self.sent_sequence),
            is_preview: request.is_preview(),
            files: files.map_err(|error| {
                if run.is_some() { create_unwritten_error(error) } else { error }
            })?,
            submission_state: SubmissionState::classify_batch(&batch, jobs),
            executed_count: self.second_opinion.executed_indexes.len(),
            rejected_message_ids: run
                .map(|run| self.list_skipped_files(&history, run))
                .unwrap_or_default(),
            differing_job_ids: Vec::from_iter(self.second_opinion.differing_jobs.values().cloned()),
        };
        let summary = ExportSummary::new(&history, &self.renderer.conversion, outcome);
        // The caller need not wait while millions of strings are freed.
        let cache = std::mem::take(&mut self.cache);
        rayon::spawn(move || drop((history, cache)));
        Ok(summary)
    }

    /// Returns the key with which this export may write.
    fn find_writer(&self) -> Option<Signer> {
        self.load_owner_key().ok().filter(|_| !self.request.is_preview())
    }

    /// A new run must cover every job that was final before this call, and a stale state could lack the
    /// cancellation of a recorded one.
    async fn wait_for_current_state(&self) -> Result<(), BatchError> {
        match self.find_writer() {
            Some(signer) => drop(self.client.submit_barrier(&signer).await?),
            None => self.client.enforce_max_lag(0).await?,
        }
        Ok(())
    }

    /// Starts the run without a barrier if its payments cannot depend on the age of the state: every job
    /// of its event has ended, and the ledger refuses a run that has missed an entry or an abort.
    /// Returns whether the run has started. Its receipt is then as good as that of a barrier.
    async fn send_first_run(&mut self, number: BatchNumber) -> Result<bool, ExportError> {
        let (client, request, owner) = (&self.client.clone(), self.request, self.owner);
        let observed_height = client.get_height();
        let history = self.cache.fetch_history(client, owner, number).await?;
        if history.batches.len() == 1
            && history.get_batch().runs.is_empty()
            && request.min_executions.is_none()
            && self.cache.jobs.iter().all(|(_, (_, job))| job.has_ended())
            && self.cache.jobs.len() == client.fetch_batch(number).await?.spec.job_count as usize
            && client.fetch_key_policy(owner).await?.approval_count == 0
        {
            client.wait_for_pending_run(owner).await?;
            // A stale state may have caused an error. Any other recurs after the barrier.
            let _ = self.record_new_run(&history, observed_height).await;
        }
        self.cache.history = Some(history);
        Ok(self.sent_sequence.is_some())
    }

    fn load_owner_key(&self) -> Result<Signer, ExportError> {
        let (signer, owner) = ((self.load_signer)()?, self.owner);
        if signer.get_account() != owner {
            return Err(BatchError::from(WriteError::Refused(Refusal::NotOwner { owner })).into());
        }
        Ok(signer)
    }

    /// Returns whether `history` may be outdated. A preview holds the jobs only in `history`.
    async fn hold_differing_jobs(
        &mut self,
        history: &mut EventHistory,
    ) -> Result<bool, ExportError> {
        let Some(min_count) = self.request.min_executions else { return Ok(false) };
        let is_new_run = history.get_batch().find_run(&self.request.run_id).is_none();
        let indexes = history.list_jobs_to_execute(min_count.get(), is_new_run);
        if !indexes.is_subset(&self.second_opinion.executed_indexes) {
            // That takes the jobs' full time.
            self.second_opinion
                .execute_jobs(&self.client.without_read_cache(), &self.cache.jobs, &indexes)
                .await?;
            self.sent_files = None;
            self.renderer.reload_details()?;
            self.wait_for_current_state().await?;
            return Ok(true);
        }
        let unheld = BTreeSet::from_iter(indexes.into_iter().filter(|&index| {
            self.second_opinion.differing_jobs.contains_key(&index)
                && !history.get_batch().has_hold(index)
        }));
        if unheld.is_empty() || self.request.is_preview() {
            history.get_batch_mut().apply_decision(unheld.into_iter(), PaymentDecision::Hold);
            return Ok(false);
        }
        let (signer, selection) = (self.load_owner_key()?, JobSelection::Disputed(unheld));
        self.has_sent_change = true;
        self.client
            .decide_payments(&signer, history.number, &selection, PaymentDecision::Hold)
            .await?;
        Ok(true)
    }

    /// Returns the files, unless it first has to record their accounts.
    async fn check_recorded_run(
        &mut self,
        history: &EventHistory,
        run: &RecordedRun,
    ) -> Result<Option<Vec<CheckedFile>>, ExportError> {
        let (request, name) = (self.request, &run.header.name);
        if request.has_other_unit(&run.header) {
            return Err(UnitError::RunConflict(name.clone()).into());
        }
        if run.is_cancelled() && !request.is_preview() {
            return Err(ExportError::Cancelled(name.clone()));
        }
        let skipped_count = self.list_skipped_files(history, run).len();
        if skipped_count == run.header.files.len() {
            return Err(ExportError::Released(name.clone()));
        }
        let keys = [(history.number, run.sequence)];
        let is_migrated = self.renderer.is_migrated_chain
            && LiveSource(&self.client).get_rows::<MigratedRuns>(&keys).await?[0].is_some();
        let is_sent = self.sent_sequence == Some(run.sequence) && skipped_count == 0;
        let sent_files = self.sent_files.take().filter(|_| is_sent);
        let mut check_files = |rules| self.check_files_with_rules(history, run, rules);
        let files = match sent_files {
            Some(files) => files,
            // A later export of a migrated run may have recorded its accounts by later rules.
            None => {
                let rules = [DetailRules::Migrated, DetailRules::Current, DetailRules::Recorded];
                let (first, others) =
                    rules[usize::from(!is_migrated)..].split_first().expect("there are three");
                check_files(*first).or_else(|error| {
                    others.iter().find_map(|&rules| check_files(rules).ok()).ok_or(error)
                })?
            }
        };
        let accounts = list_accounts(run, &files);
        let has_accounts = run.validate_accounts(&accounts)?;
        if request.is_preview() {
            return Ok(Some(files));
        }
        if run.get_state() == RunState::NeedsApproval {
            let (conversion, exports) =
                (&self.renderer.conversion, files.iter().map(|file| &file.export));
            let total: Amount = exports.clone().map(|export| export.compute_total()).sum();
            return Err(ExportError::NeedsApproval {
                batch_id: request.batch_id.clone(),
                run_id: name.clone(),
                payment_count: exports.map(|export| export.payments.len()).sum(),
                total: conversion.format.run_scoped(|| format!("{total} {}", conversion.currency)),
            });
        }
        if has_accounts {
            return Ok(Some(files));
        }
        for file in &files {
            let content = self.renderer.render_content(file)?;
            (PaymentOutput::open(&file.path).and_then(|output| output.validate_content(&content)))
                .map_err(create_unwritten_error)?;
        }
        let signer = self.load_owner_key()?;
        self.client.validate_roles(&signer, &[KeyRole::Submitter]).await?;
        let policy = self.client.fetch_key_policy(self.owner).await?;
        if run.header.needs_approval || policy.approval_count > 0 {
            return Err(ExportError::InvalidRequest(match is_migrated {
                true => format!(
                    "run {name:?} is of an earlier release, which recorded no accounts, so no approver can \
                     check them. It may be paid already: use its first file, which `evidence verify \
                     --payments` checks, or export it as CSV without bank details"
                ),
                false => format!(
                    "run {name:?} was recorded without these accounts, so no approver has seen them; export \
                     it with its first options, or cancel it if none of its files has been sent"
                ),
            }));
        }
        self.has_sent_change = true;
        let change =
            LogChange::Append(PaymentEntry::RunAccounts { run_sequence: run.sequence, accounts });
        self.client.submit_change(&signer, history.number, history.sequence, change).await?;
        Ok(None)
    }

    /// Returns the message ids of the files that must not be written again.
    fn list_skipped_files(&self, history: &EventHistory, run: &RecordedRun) -> BTreeSet<String> {
        match self.request.is_preview() || run.replies.is_empty() {
            true => BTreeSet::new(),
            false => run.list_released_files(history.chain_id, history.number),
        }
    }

    /// Returns the files of the recorded `run`, and keeps the reading of the bank details that gives them.
    fn check_files_with_rules(
        &mut self,
        history: &EventHistory,
        run: &RecordedRun,
        rules: DetailRules,
    ) -> Result<Vec<CheckedFile>, ExportError> {
        let renderer = self.renderer.apply_rules(rules)?;
        let files = renderer.check_files(history, run, &self.list_skipped_files(history, run));
        let files = files.map_err(|error| match error {
            ExportError::EmptyRun(_) => error,
            error => create_unwritten_error(error),
        })?;
        if !run.validate_accounts(&list_accounts(run, &files))? && rules == DetailRules::Recorded {
            return Err(PaymentError::ChangedAccounts(run.header.name.clone()).into());
        }
        self.renderer = renderer;
        Ok(files)
    }

    /// An export without a file leaves its run id free. If the log has to know of the batch's results, it
    /// sends a run without payments under another id. Returns whether it has.
    async fn record_empty_run(
        &mut self,
        history: &EventHistory,
        observed_height: Height,
    ) -> Result<bool, ExportError> {
        let is_sent = |run: &RecordedRun| Some(run.sequence) == self.empty_run_sequence;
        if self.request.is_preview()
            || history.get_batch().runs.iter().any(is_sent)
            || !history.needs_empty_run()
        {
            return Ok(false);
        }
        let (name, chunks) =
            (format!("no-payments-{}", history.sequence), history.create_chunks(&[]));
        let header = PaymentRun {
            name,
            files: vec![RunFile { payment_count: 0, accounts: AccountDigests::default() }],
            ..self.create_header(history, observed_height, &[], &chunks).await?
        };
        self.empty_run_sequence = self.send_run(history, header, chunks).await?;
        Ok(true)
    }

    /// Returns the header of the request's run, without files.
    async fn create_header(
        &self,
        history: &EventHistory,
        observed_height: Height,
        payments: &[RunPayment],
        chunks: &[RunChunk],
    ) -> Result<PaymentRun, ClientError> {
        Ok(PaymentRun {
            name: self.request.run_id.clone(),
            timestamp_s: self.client.fetch_timestamp_s().await?,
            observed_height,
            is_batch_aborted: history.get_batch().is_aborted,
            unit: self.request.payout_unit,
            chunk_count: chunks.len() as u32,
            payments_digest: hash_run_payments(payments),
            files: Vec::new(),
            needs_approval: false,
        })
    }

    /// Returns the number that the run gets once it is complete, if it has started.
    async fn send_run(
        &mut self,
        history: &EventHistory,
        mut header: PaymentRun,
        chunks: Vec<RunChunk>,
    ) -> Result<Option<PaymentSequence>, ExportError> {
        let (client, signer) = (&self.client, self.load_owner_key()?);
        client.validate_roles(&signer, &[KeyRole::Submitter]).await?;
        header.needs_approval = client.fetch_key_policy(self.owner).await?.approval_count > 0;
        self.has_sent_change = true;
        let has_started =
            client.submit_run(&signer, history.number, history.sequence, header, chunks);
        Ok(has_started.await?.then_some(history.sequence + 2))
    }

    /// Returns the files of a preview. Otherwise it sends the run, which a later read must find.
    async fn record_new_run(
        &mut self,
        history: &EventHistory,
        observed_height: Height,
    ) -> Result<Option<Vec<CheckedFile>>, ExportError> {
        let (client, request) = (&self.client.clone(), self.request);
        // A run of an earlier release may have such an id.
        validate_csv_name(&request.run_id).map_err(ExportError::InvalidRunId)?;
        validate_complete(&client.fetch_batch(history.number).await?)?;
        self.renderer = self.renderer.apply_rules(DetailRules::Current)?;
        let mut payments = history.plan_run()?;
        let has_no_file = payments.is_empty()
            && (self.skips_empty_run || request.format == PaymentFormat::Pain001);
        if has_no_file && self.record_empty_run(history, observed_height).await? {
            return Ok(None);
        }
        if payments.is_empty() && self.skips_empty_run {
            return Ok(Some(Vec::new()));
        }
        let create_unrecorded_error = |cause| ExportError::Unrecorded(Box::new(cause));
        let files =
            history.split_run(&mut payments, self.renderer.limits, &self.renderer.conversion);
        let (files, chunks) = (
            files.map_err(|error| create_unrecorded_error(error.into()))?,
            history.create_chunks(&payments),
        );
        let header = self.create_header(history, observed_height, &payments, &chunks).await?;
        let header = PaymentRun { files, ..header };
        let run = RecordedRun { payments, ..RecordedRun::new(PaymentSequence::MAX, 0, header) };
        let files = self.check_new_run(history, &run);
        if files.is_err()
            && (client.without_read_cache())
                .fetch_payment_run(self.owner, history.number, &request.run_id)
                .await?
                .is_some()
        {
            // A concurrent export has recorded the run and written its files since `history` was read.
            return Ok(None);
        }
        let files = files.map_err(create_unrecorded_error)?;
        if request.is_preview() {
            return Ok(Some(files));
        }
        let mut header = run.header;
        header.files.iter_mut().zip(&files).for_each(|(row, file)| row.accounts = file.accounts);
        // They are rendered while the blocks of the run become final. An error recurs when they are written.
        let (renderer, mut files) = (self.renderer.clone(), files);
        let files = spawn_computation(move || {
            files.iter_mut().for_each(|file| file.content = renderer.render_content(file).ok());
            files
        });
        if let Some(sequence) = self.send_run(history, header, chunks).await? {
            (self.sent_sequence, self.sent_files) = (Some(sequence), Some(files.await));
        }
        Ok(None)
    }

    /// Makes the checks that apply only to a run that is not recorded yet, and returns its files.
    fn check_new_run(
        &self,
        history: &EventHistory,
        run: &RecordedRun,
    ) -> Result<Vec<CheckedFile>, ExportError> {
        let request = self.request;
        let previous_run = history.get_batch().runs.iter().rfind(|run| !run.is_cancelled());
        if !request.replaces_payout_unit
            && previous_run.is_some_and(|run| request.has_other_unit(&run.header))
        {
            return Err(UnitError::BatchConflict(request.batch_id.clone()).into());
        }
        request.validate_date(run.header.timestamp_s)?;
        let files = self.renderer.check_files(history, run, &BTreeSet::new())?;
        files.iter().try_for_each(|file| PaymentOutput::open(&file.path)?.validate_vacant())?;
        Ok(files)
    }

    fn write_file(&self, mut file: CheckedFile) -> Result<(FileSummary, Amount), ExportError> {
        let content = file.content.take().map_or_else(|| self.renderer.render_content(&file), Ok);
        let is_written = PaymentOutput::open(&file.path)?.commit(&content?)?;
        let totals = self.renderer.conversion.format.run_scoped(|| FileTotals::new(&file.export));
        let total = file.export.compute_total();
        let CheckedFile { path, export, .. } = file;
        rayon::spawn(move || drop(export));
        Ok((FileSummary { path, totals, is_written }, total))
    }
}

/// Returns the digests of each file of `run`, with none for those that `files` omits.
fn list_accounts(run: &RecordedRun, files: &[CheckedFile]) -> Vec<AccountDigests> {
    let mut accounts = vec![AccountDigests::default(); run.accounts.len()];
    files.iter().for_each(|file| accounts[file.index] = file.accounts);
    accounts
}

fn create_unwritten_error(cause: impl Into<ExportError>) -> ExportError {
    ExportError::Unwritten(Box::new(cause.into()))
}
