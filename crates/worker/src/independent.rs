//! A watcher that is not a batch's verifier (P5).
//!
//! The ledger assigns it nothing, so it polls the jobs that it has selected, executes them in
//! the order that their windows assume (C6), and claims only when a standing trace differs from its own. The ordinary daemon
//! runs beside it and plays the games of those claims.

mod traces;

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use gerdt_client::{ClientError, Signer, decode_rows};
use gerdt_engine::Priority;
use gerdt_types::api::MAX_RESEND_INTERVAL_MS;
use gerdt_types::tables::{BatchNames, Batches, Claims, DeclaredRates, JobSpecs, Jobs, Table};
use gerdt_types::{
    AccountId, Action, Batch, BatchNumber, Claim, Hash, Height, JobId, JobSpec, KeyRange,
    ProgramRates, Role, Trace, TraceReference, Transaction,
};
use serde::Serialize;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio::{sync::Semaphore, task::JoinSet};
use tokio_util::task::AbortOnDropHandle;

use crate::requests::{RETRY_DELAY, send_actions, skip_outage};
use crate::view::CHALLENGE_ATTEMPT;
use crate::{HonestHooks, WorkerConfig, WorkerError, WorkerRuntime, run_daemon};
use traces::TraceStore;

/// Polls within the shortest window, so that most of it remains for the challenge.
const POLLS_PER_WINDOW: u64 = 6;
/// Selected jobs whose indexes differ by at most this are read as one range, with one proof.
const MAX_INDEX_DISTANCE: u32 = 8;
const RESEND_INTERVAL: Duration = Duration::from_millis(MAX_RESEND_INTERVAL_MS * 5 / 6);

/// The jobs that an independent watcher checks.
pub struct JobSelection {
    /// The account that submits the batches.
    pub owner: AccountId,
    /// If empty: every batch that is unsettled at the start or created later.
    pub batch_ids: BTreeSet<String>,
    /// If empty: every beneficiary.
    pub beneficiaries: BTreeSet<String>,
}

/// The selected jobs by progress. Each is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Coverage {
    /// Not yet read since their admission.
    pub queued_count: usize,
    /// Not yet executed here.
    pub backlog_count: usize,
    /// Executed here and unsettled, with no standing trace that differs.
    pub checked_count: usize,
    /// Unsettled, and this watcher has sent its own claim.
    pub challenged_count: usize,
    /// Settled on this watcher's trace.
    pub confirmed_count: usize,
    /// Settled before this watcher had executed them.
    pub missed_count: usize,
    /// Settled on another trace than this watcher's.
    pub contradicted_count: usize,
}

struct WatchedJob {
    spec: Arc<JobSpec>,
    /// Its declared time (C9).
    run_blocks: u64,
    /// Present once the job is queued for a core.
    execution: Option<tokio::task::AbortHandle>,
    trace: Option<Trace>,
    /// The claims that have been compared with `trace`.
    compared_count: u32,
    /// Repeats this watcher's claim until the ledger has it.
    claim_sender: Option<AbortOnDropHandle<()>>,
}

struct Watcher {
    runtime: Arc<WorkerRuntime>,
    signer: Arc<Signer>,
    selection: JobSelection,
    start_height: Option<Height>,
    /// The jobs of each selected batch that have been read.
    known_indexes: BTreeMap<BatchNumber, BTreeSet<u32>>,
    /// The selected jobs that are not settled.
    jobs: BTreeMap<JobId, WatchedJob>,
    executions: JoinSet<(JobId, Trace)>,
    /// Starts queued executions in order, so that they do not wait for a slow poll.
    core_permits: Arc<Semaphore>,
    traces: TraceStore,
    settled: Coverage,
}

/// Checks the jobs of `selection`, and passes each change of the coverage to `on_change`. It
/// returns once every selected job of the named batches is settled; with none named, it never does.
pub async fn run_independent_watcher(
    config: WorkerConfig,
    selection: JobSelection,
    on_change: impl FnMut(&Coverage),
) -> Result<Coverage, WorkerError> {
    let core_count = config.resolve_capacity(Role::Watcher)?.core_count as usize;
    let (signer, runtime) = (config.load_signer()?, config.create_runtime(Role::Watcher)?);
    gerdt_engine::run_self_test(config.engine)?;
    let watcher = Watcher {
        runtime: runtime.clone(),
        signer: signer.clone().into(),
        selection,
        start_height: None,
        known_indexes: BTreeMap::new(),
        jobs: BTreeMap::new(),
        executions: JoinSet::new(),
        core_permits: Semaphore::new(core_count).into(),
        traces: TraceStore::open(&config.data_dir, runtime.client.get_chain_id(), config.engine)?,
        settled: Coverage::default(),
    };
    tokio::select! {
        Err(error) = run_daemon(runtime, signer, None, HonestHooks, std::future::pending()) => Err(error),
        result = watcher.watch_jobs(on_change) => Ok(result?),
    }
}

impl Watcher {
    async fn watch_jobs(
        mut self,
        mut on_change: impl FnMut(&Coverage),
    ) -> Result<Coverage, ClientError> {
        let rules = &self.runtime.client.get_genesis().parameters;
        let poll_blocks = rules.base_window_blocks.div_ceil(POLLS_PER_WINDOW);
        let mut polls =
            interval(Duration::from_millis((poll_blocks * rules.block_interval_ms).max(1)));
        polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut last_coverage, mut has_pruned) = (None, false);
        loop {
            tokio::select! {
                biased;
                Some(result) = self.executions.join_next() => {
                    if let Ok((id, trace)) = result && let Some(job) = self.jobs.get_mut(&id) {
                        self.traces.save_trace(id, &job.spec, job.trace.insert(trace));
                    }
                    continue;
                }
                _ = polls.tick() => {}
            }
            let is_complete = skip_outage(self.discover_jobs().await)?;
            // Batches may have settled while this process was down.
            if is_complete.is_some()
                && !std::mem::replace(&mut has_pruned, true)
                && let Err(error) = self.traces.retain_traces(self.jobs.keys().copied())
            {
                tracing::warn!(%error, "cannot delete old traces in data_dir");
            }
            skip_outage(self.refresh_jobs().await)?;
            let coverage = self.compute_coverage();
            if last_coverage.replace(coverage) != Some(coverage) {
                on_change(&coverage);
            }
            if is_complete == Some(true) && self.jobs.is_empty() {
                return Ok(coverage);
            }
        }
    }

    /// Adds new selected jobs. Returns whether every named batch is completely submitted.
    async fn discover_jobs(&mut self) -> Result<bool, ClientError> {
        let (client, JobSelection { owner, batch_ids, beneficiaries }) =
            (&self.runtime.client, &self.selection);
        let names = client.scan_rows::<BatchNames>(owner).await?;
        let start_height = *self.start_height.get_or_insert(names.height);
        let numbers = Vec::from_iter(names.value.into_iter().map(|(_, number)| number));
        let is_selected = |batch: &Batch| match batch_ids.is_empty() {
            true => {
                batch.settled_count < batch.spec.job_count || batch.created_height > start_height
            }
            false => batch_ids.contains(&batch.spec.name),
        };
        let mut complete_count = 0;
        for (batch, number) in
            client.get_rows::<Batches>(&numbers).await?.value.into_iter().zip(numbers)
        {
            let Some(batch) = batch.filter(is_selected) else { continue };
            complete_count += usize::from(batch.added_count == batch.spec.job_count);
            let indexes = self.known_indexes.entry(number).or_default();
            if indexes.len() >= batch.added_count as usize {
                continue;
            }
            let rates =
                BTreeMap::from_iter(client.scan_rows::<DeclaredRates>(&number).await?.value);
            let rules = &client.get_genesis().parameters;
            for (id, spec) in client.scan_rows::<JobSpecs>(&number).await?.value {
                if indexes.insert(id.index)
                    && (beneficiaries.is_empty() || beneficiaries.contains(&spec.beneficiary))
                {
                    let declared = rates.get(&(number, spec.program)).copied();
                    let run_ms = rules.compute_run_ms(&spec, ProgramRates { declared, cap: None });
                    let trace = self.traces.load_trace(id, &spec);
                    let run_blocks = run_ms / rules.block_interval_ms;
                    self.jobs.insert(id, WatchedJob::new(spec, run_blocks, trace));
                }
            }
        }
        Ok(complete_count == batch_ids.len() && !batch_ids.is_empty())
    }

    async fn refresh_jobs(&mut self) -> Result<(), ClientError> {
        let ids = Vec::from_iter(self.jobs.keys().copied());
        let runs = ids.chunk_by(|left, right| {
            left.batch == right.batch && right.index - left.index <= MAX_INDEX_DISTANCE
        });
        let ranges = runs.map(|run| KeyRange {
            start: Jobs::encode_key(&run[0]),
            ..Jobs::get_prefix_range(&run[run.len() - 1])
        });
        let rows = self.runtime.client.read_ranges(ranges.collect()).await?.value.concat();
        let (mut changed_ids, mut new_jobs) = (Vec::new(), BTreeSet::new());
        for (id, record) in decode_rows::<Jobs>(&rows)? {
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            if let Some(settlement) = record.settlement {
                self.record_settlement(id, settlement.trace_digest);
            } else if record.has_ended() {
                self.remove_job(id);
            } else if job.execution.is_none() && job.trace.is_none() {
                let deadline_height = record.window_deadline_height.unwrap_or(Height::MAX);
                new_jobs.insert((deadline_height.saturating_sub(job.run_blocks), id));
            } else if job.trace.is_some() && job.compared_count < record.claim_count {
                changed_ids.push(id);
            }
        }
        new_jobs.into_iter().for_each(|(_, id)| self.queue_execution(id));
        self.compare_claims(changed_ids).await
    }

    /// A right leading trace is no reason to abstain, because its owner can lose on purpose (D3).
    async fn compare_claims(&mut self, ids: Vec<JobId>) -> Result<(), ClientError> {
        let ranges = ids.iter().map(Claims::get_prefix_range).collect();
        for (rows, id) in self.runtime.client.read_ranges(ranges).await?.value.iter().zip(ids) {
            let job = self.jobs.get_mut(&id).expect("the caller found the job");
            let trace = job.trace.as_ref().expect("the caller found the trace");
            let (claims, digest) = (decode_rows::<Claims>(rows)?, trace.compute_digest());
            job.compared_count = claims.len() as u32;
            let is_wrong =
                |claim: &Claim| claim.eliminated_by.is_none() && claim.trace_digest != digest;
            if claims.iter().any(|(_, claim)| claim.account == self.signer.get_account()) {
                job.claim_sender.iter().for_each(AbortOnDropHandle::abort);
            } else if job.claim_sender.is_none() && claims.iter().any(|(_, claim)| is_wrong(claim))
            {
                tracing::warn!(job = %id, name = job.spec.name, "a standing trace differs; claiming");
                let trace = TraceReference::Full(trace.clone().into());
                let action = Action::Claim { job: id, trace, shards: None };
                let sender = repeat_claim(self.runtime.clone(), self.signer.clone(), action);
                job.claim_sender = Some(AbortOnDropHandle::new(tokio::spawn(sender)));
            }
        }
        Ok(())
    }

    fn remove_job(&mut self, id: JobId) -> Option<WatchedJob> {
        let job = self.jobs.remove(&id)?;
        job.execution.iter().for_each(|handle| handle.abort());
        self.traces.delete_trace(id);
        Some(job)
    }

    fn record_settlement(&mut self, id: JobId, final_digest: Hash) {
        let Some(WatchedJob { spec, trace, .. }) = self.remove_job(id) else { return };
        match trace.map(|trace| trace.compute_digest()) {
            Some(digest) if digest == final_digest => self.settled.confirmed_count += 1,
            Some(_) => {
                tracing::error!(job = %id, name = spec.name, "the job settled on another trace");
                self.settled.contradicted_count += 1;
            }
            None => {
                tracing::warn!(job = %id, name = spec.name, "the job settled before its check");
                self.settled.missed_count += 1;
            }
        }
    }

    fn queue_execution(&mut self, id: JobId) {
        let job = self.jobs.get_mut(&id).expect("the caller found the job");
        let permit = self.core_permits.clone().acquire_owned();
        let execution = execute_job(self.runtime.clone(), id, job.spec.clone());
        job.execution = Some(self.executions.spawn(async {
            let _permit = permit.await;
            execution.await
        }));
    }

    fn compute_coverage(&self) -> Coverage {
        let mut coverage = self.settled;
        for job in self.jobs.values() {
            *match job {
                WatchedJob { claim_sender: Some(_), .. } => &mut coverage.challenged_count,
                WatchedJob { trace: Some(_), .. } => &mut coverage.checked_count,
                WatchedJob { execution: Some(_), .. } => &mut coverage.backlog_count,
                _ => &mut coverage.queued_count,
            } += 1;
        }
        coverage
    }
}

impl WatchedJob {
    fn new(spec: JobSpec, run_blocks: u64, trace: Option<Trace>) -> Self {
        Self {
            run_blocks,
            spec: spec.into(),
            execution: None,
            trace,
            compared_count: 0,
            claim_sender: None,
        }
    }
}

async fn execute_job(runtime: Arc<WorkerRuntime>, id: JobId, spec: Arc<JobSpec>) -> (JobId, Trace) {
    loop {
        let attempt = async {
            let execution = runtime.load_execution(id, &spec).await?;
            let run = runtime.pool.run_work(Priority::Background([0; 3]), move |cancellation| {
                execution.compute_trace(cancellation)
            });
            Ok::<_, WorkerError>(run.await?.trace)
        };
        match attempt.await {
            Ok(trace) => return (id, trace),
            Err(error) => tracing::warn!(job = %id, %error, "execution failed; retrying"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Sends `action` to every validator at the pace that T3 requires, until the task is aborted.
async fn repeat_claim(runtime: Arc<WorkerRuntime>, signer: Arc<Signer>, action: Action) {
    let (client, mut receipt_height) = (&runtime.client, None);
    let claim = Transaction::sign(
        &client.get_chain_id(),
        &signer.key,
        signer.principal,
        None,
        action.clone(),
    );
    loop {
        let send = async {
            send_actions(client, &signer, vec![action.clone()], CHALLENGE_ATTEMPT).await;
            if receipt_height.is_none()
                && let Some(height) = client.fetch_receipt_height(&claim).await
            {
                receipt_height = Some(height);
                let job = action.get_job().map(tracing::field::display);
                tracing::info!(job, height, "a quorum of validators has saved the challenge");
            }
        };
        let _ = tokio::join!(timeout(RESEND_INTERVAL, send), sleep(RESEND_INTERVAL));
    }
}
