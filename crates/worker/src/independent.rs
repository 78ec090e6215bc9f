//! A watcher that is not a batch's verifier (P5).
//!
//! The ledger assigns it nothing, so it polls the jobs that it has selected, executes them in
//! the order that their windows assume (C6), and claims only when a standing trace differs from its
//! own. If it is late or lacks the bond, it extends the window (C10). The ordinary daemon runs beside it
//! and plays the games of its claims on idle cores.

mod budget;
mod challenges;
mod discovery;
mod executions;
mod extensions;
mod inputs;
mod min_bonds;
mod prefetch;
mod resume;
mod trace_writer;
mod traces;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Bound, path::PathBuf, sync::Arc, time::Duration};

use gerdt_client::{Client, ClientError, Signer, decode_rows};
use gerdt_types::limits::MAX_EXTENSION_COUNT;
use gerdt_types::tables::{Jobs, Table};
use gerdt_types::{
    AccountId, BatchNumber, Claim, Hash, Height, JobId, JobTerms, KeyRange, Role, Trace,
    get_encoded_length,
};
use serde::Serialize;
use tokio::sync::{mpsc, watch};
use tokio::time::{Interval, MissedTickBehavior, interval};
use tokio_util::task::AbortOnDropHandle;

use crate::requests::skip_outage;
use crate::{HonestHooks, WorkerConfig, WorkerError, run_daemon};
use budget::{Backlog, BacklogJob, compute_claim_cost};
use discovery::{Discovery, JobFinder, SelectedJob, UnreadBatches};
use executions::{ExecutionGuard, ExecutionQueue, PartialSpec};
use extensions::{
    ClaimPermissions, FundingState, TRANSACTION_BASE_BYTES, fetch_funding_state, repeat_extensions,
};
use resume::ResumeState;
use trace_writer::{TraceWriter, WriteStatus};
use traces::TraceStore;

/// Polls within the shortest window, so that most of it remains for the challenge.
const POLLS_PER_WINDOW: u64 = 6;
/// Selected jobs whose indexes differ by at most this are read as one range, with one proof.
const MAX_INDEX_DISTANCE: u32 = 8;
/// A larger selection is read in pages of this many jobs, without a pause between them. Each page
/// also has the jobs whose windows close soon.
const PAGE_JOB_COUNT: usize = 4096;
/// A job is found up to one poll after its admission, and seen as executed one poll after its end.
/// So its first extension waits for this fraction of `base_window_blocks`.
const GRACE_DIVISOR: u64 = POLLS_PER_WINDOW / 2;

/// The jobs that an independent watcher checks.
pub struct JobSelection {
    /// The account that submits the batches.
    pub owner: AccountId,
    /// If empty: every batch that is unsettled at the first start with `data_dir`, or created later.
    pub batch_ids: BTreeSet<String>,
    /// If empty: every beneficiary.
    pub beneficiaries: BTreeSet<String>,
}

/// The selected jobs by progress. Each is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Coverage {
    /// Not yet read since their admission.
    pub queued_count: usize,
    /// Not yet executed here, or its trace is not yet saved.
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

/// How a settlement compares with this watcher's trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Confirmed,
    Contradicted,
}

struct WatchedJob {
    spec: PartialSpec,
    terms: JobTerms,
    checking_time: Duration,
    /// Present while the job is queued for a core or has one.
    execution: Option<ExecutionGuard>,
    trace: Option<Trace>,
    /// Present if this process has computed `trace`.
    trace_write: Option<WriteStatus>,
    /// What an earlier process has found, if the job had settled by then.
    saved_verdict: Option<Verdict>,
    /// Present from the first poll.
    added_height: Option<Height>,
    /// Whether a trace stood at the latest poll, if there was one.
    has_claim: Option<bool>,
    deadline_height: watch::Sender<Option<Height>>,
    /// The deadlines that have needed an extension.
    due_heights: BTreeSet<Height>,
    /// The number of claims plus that of eliminations at the latest comparison with `trace`.
    compared_count: u32,
    /// Repeats this watcher's claim until the ledger has it or no differing trace stands.
    claim_sender: Option<AbortOnDropHandle<()>>,
    /// False while the bond of that claim would take the funds of another lie.
    claim_permission: watch::Sender<bool>,
}

impl WatchedJob {
    /// Returns the height at which the job's window assumes its execution to start (C6).
    fn compute_start_height(&self) -> Height {
        self.deadline_height
            .borrow()
            .unwrap_or(Height::MAX)
            .saturating_sub(self.terms.window_blocks)
    }

    fn has_pending_claim(&self) -> bool {
        self.claim_sender.as_ref().is_some_and(|sender| !sender.is_finished())
    }

    fn has_unsaved_trace(&self) -> bool {
        self.trace_write.as_ref().is_some_and(WriteStatus::is_pending)
    }
}

struct Watcher {
    client: Client,
    signer: Arc<Signer>,
    /// The selected jobs that are not settled.
    jobs: BTreeMap<JobId, WatchedJob>,
    /// The height of the latest poll.
    height: Height,
    /// The first job of the next page, unless that is the first page.
    page_start: Option<JobId>,
    closing_jobs: watch::Receiver<BTreeSet<JobId>>,
    executions: ExecutionQueue,
    backlog: watch::Sender<(Backlog, ClaimPermissions)>,
    traces: TraceWriter,
    settled: Coverage,
    contradicted_batches: BTreeSet<BatchNumber>,
    unread_batches: Option<UnreadBatches>,
    /// Whether a selected batch may have jobs that are not in `jobs` yet.
    has_unread_jobs: bool,
    resume_path: PathBuf,
    /// What this process has last queued for `resume_path`.
    resume_state: Option<ResumeState>,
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
    let client = runtime.client.clone();
    let store = TraceStore::open(&config.data_dir, client.get_chain_id(), config.engine)?;
    let traces = TraceWriter::start(store.clone());
    let (sender, discoveries) = mpsc::unbounded_channel();
    let resume_path =
        config.data_dir.join(format!("progress-v1-{}-{}", client.get_chain_id(), selection.owner));
    let resume_state = ResumeState::load_file(&resume_path);
    let finder = JobFinder::new(client.clone(), selection, store, traces.clone(), resume_state);
    let (closing_job_sender, closing_jobs) = watch::channel(BTreeSet::new());
    let finder = tokio::spawn(finder.run_polls(sender, closing_job_sender));
    let (shared_signer, (backlog, backlogs)) =
        (Arc::new(signer.clone()), watch::channel(Default::default()));
    let extender =
        repeat_extensions(client.clone(), shared_signer.clone(), core_count as u64, backlogs);
    let _extender = AbortOnDropHandle::new(tokio::spawn(extender));
    let watcher = Watcher {
        client,
        signer: shared_signer,
        backlog,
        jobs: BTreeMap::new(),
        height: 0,
        page_start: None,
        closing_jobs,
        executions: ExecutionQueue::start(runtime.clone(), traces.clone(), core_count),
        traces,
        settled: Coverage::default(),
        contradicted_batches: BTreeSet::new(),
        unread_batches: None,
        has_unread_jobs: true,
        resume_path,
        resume_state: None,
    };
    tokio::select! {
        Err(error) = run_daemon(runtime, signer, None, HonestHooks, std::future::pending()) => Err(error),
        result = AbortOnDropHandle::new(finder) => {
            let Err(error) = result.expect("the discovery task panicked");
            Err(error.into())
        }
        result = watcher.watch_jobs(discoveries, on_change) => Ok(result?),
    }
}

fn get_poll_blocks(client: &Client) -> u64 {
    client.get_genesis().parameters.base_window_blocks.div_ceil(POLLS_PER_WINDOW)
}

fn create_poll_interval(client: &Client) -> Interval {
    let poll_ms = get_poll_blocks(client) * client.get_genesis().parameters.block_interval_ms;
    let mut polls = interval(Duration::from_millis(poll_ms.max(1)));
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    polls
}

/// Returns ranges that cover the rows of `ids`, which are sorted.
fn create_job_ranges<T: Table<Key = JobId>>(ids: &[JobId]) -> Vec<KeyRange> {
    let runs = ids.chunk_by(|left, right| {
        left.batch == right.batch && right.index - left.index <= MAX_INDEX_DISTANCE
    });
    Vec::from_iter(runs.map(|run| KeyRange {
        start: T::encode_key(&run[0]),
        ..T::get_prefix_range(&run[run.len() - 1])
    }))
}

impl Watcher {
    async fn watch_jobs(
        mut self,
        mut discoveries: mpsc::UnboundedReceiver<Discovery>,
        mut on_change: impl FnMut(&Coverage),
    ) -> Result<Coverage, ClientError> {
        let mut polls = create_poll_interval(&self.client);
        let (mut last_coverage, mut is_complete, mut has_next_page) = (None, None, false);
        loop {
            let mut new_discoveries = Vec::new();
            tokio::select! {
                biased;
                1.. = discoveries.recv_many(&mut new_discoveries, usize::MAX) => polls.reset(),
                _ = polls.tick() => {}
                () = std::future::ready(()), if has_next_page => {}
            }
            for discovery in new_discoveries {
                self.jobs.extend(discovery.jobs.into_iter().map(|(id, job)| (id, job.into())));
                is_complete = Some(discovery.is_complete);
                let batches = discovery.unread_batches.as_ref();
                self.has_unread_jobs = !discovery.is_complete
                    && batches.is_none_or(|batches| !batches.open_numbers.is_empty());
                self.unread_batches = discovery.unread_batches.or(self.unread_batches.take());
            }
            let Some(is_complete) = is_complete else { continue };
            has_next_page =
                skip_outage(self.refresh_jobs().await)?.is_some() && self.page_start.is_some();
            self.save_resume_state();
            let coverage = self.compute_coverage();
            if last_coverage.replace(coverage) != Some(coverage) {
                on_change(&coverage);
            }
            if is_complete && self.jobs.is_empty() {
                self.traces.flush_queue().await;
                return Ok(coverage);
            }
        }
    }

    fn save_resume_state(&mut self) {
        let Some(UnreadBatches { next_number, mut open_numbers }) = self.unread_batches.clone()
        else {
            return;
        };
        open_numbers.extend(self.jobs.keys().map(|id| id.batch));
        let contradicted_batches = self.contradicted_batches.clone();
        let state =
            ResumeState { next_number, pending_batches: open_numbers, contradicted_batches };
        if self.resume_state.as_ref() != Some(&state) {
            self.traces.save_resume_state(self.resume_path.clone(), state.clone());
            self.resume_state = Some(state);
        }
    }

    /// Returns the jobs of the next poll in order, and the start of the page after it.
    fn list_polled_jobs(&self) -> (Vec<JobId>, Option<JobId>) {
        let start = self.page_start.map_or(Bound::Unbounded, Bound::Included);
        let mut page = self.jobs.range((start, Bound::Unbounded)).map(|(&id, _)| id);
        let mut ids = BTreeSet::from_iter(page.by_ref().take(PAGE_JOB_COUNT));
        ids.extend(self.closing_jobs.borrow().iter().filter(|id| self.jobs.contains_key(id)));
        // New jobs are read together, so that they are queued in order of admission.
        ids.extend(self.jobs.iter().filter(|(_, job)| job.has_claim.is_none()).map(|(id, _)| id));
        (Vec::from_iter(ids), page.next())
    }

    async fn refresh_jobs(&mut self) -> Result<(), ClientError> {
        let (ids, next_page_start) = self.list_polled_jobs();
        let rows = self.client.read_ranges(create_job_ranges::<Jobs>(&ids)).await?;
        (self.height, self.page_start) = (rows.height, next_page_start);
        while let Some((id, output)) = self.executions.pop_result() {
            match self.jobs.get_mut(&id) {
                Some(job) => {
                    job.execution = None;
                    (job.trace, job.trace_write) = output.unzip();
                }
                None => self.traces.delete_trace(id),
            }
        }
        let (mut changed_ids, mut new_jobs) = (Vec::new(), BTreeSet::new());
        for (id, record) in decode_rows::<Jobs>(&rows.value.concat())? {
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            job.added_height = Some(record.added_height);
            job.has_claim = Some(record.defender.is_some());
            job.deadline_height.send_replace(record.window_deadline_height);
            // The saved trace of a settled job is verified by an execution attempt.
            let is_verifying = record.settlement.is_some()
                && job.trace.is_none()
                && job.spec.has_unverified_trace();
            if is_verifying {
                job.has_claim = Some(false);
            }
            if let Some(settlement) = record.settlement.as_ref().filter(|_| !is_verifying) {
                self.record_settlement(id, settlement.trace_digest);
            } else if record.has_ended() && !is_verifying {
                self.jobs.remove(&id);
                self.traces.delete_trace(id);
            } else if job.execution.is_none() && job.trace.is_none() {
                // Within one block, only the deadlines show the order of admission.
                new_jobs.insert((record.added_height, job.compute_start_height(), id));
            } else if job.trace.is_some()
                && job.compared_count < record.claim_count + record.eliminated_claim_count
            {
                changed_ids.push(id);
            }
        }
        for (_, _, id) in new_jobs {
            let job = self.jobs.get_mut(&id).expect("the loop above found the job");
            job.execution = Some(self.executions.push_job(id, job.spec.clone(), job.checking_time));
        }
        self.update_late_jobs();
        self.update_backlog();
        if !changed_ids.is_empty() {
            self.compare_claims(changed_ids).await?;
            self.update_backlog();
        }
        Ok(())
    }

    fn update_late_jobs(&self) {
        let mut late_jobs = BTreeMap::new();
        for (id, job) in &self.jobs {
            let Some(execution) = &job.execution else { continue };
            let (has_claim, start_height) =
                (job.has_claim == Some(true), job.compute_start_height());
            execution.set_has_claim(has_claim);
            if has_claim && start_height <= self.height {
                late_jobs.insert((start_height, id), execution);
            }
        }
        self.executions.set_late_jobs(late_jobs.into_values());
    }

    /// An extension needs as long as a challenge to reach the validators: `base_window_blocks`.
    fn update_backlog(&mut self) {
        let base_window_blocks = self.client.get_genesis().parameters.base_window_blocks;
        let (mut backlog, mut permissions) = (Backlog::default(), ClaimPermissions::new());
        for (&id, job) in &mut self.jobs {
            let is_pending = job.has_pending_claim();
            let has_grace = !is_pending && job.due_heights.is_empty();
            let grace_blocks = if has_grace { base_window_blocks / GRACE_DIVISOR } else { 0 };
            let due_height = job.deadline_height.borrow().filter(|deadline_height| {
                (job.trace.is_none() || is_pending)
                    && job.has_claim == Some(true)
                    && deadline_height + grace_blocks <= self.height + base_window_blocks
            });
            job.due_heights.extend(due_height);
            let earlier_count = job.due_heights.len() - usize::from(due_height.is_some());
            let earlier_count = earlier_count.min(MAX_EXTENSION_COUNT.into()) as u8;
            let (limit, terms) = (job.spec.fields.limit, job.terms);
            let trace_bytes =
                job.trace.as_ref().filter(|_| is_pending).map_or(0, get_encoded_length);
            let claim_size_kib = (TRANSACTION_BASE_BYTES + trace_bytes as u64).div_ceil(1024);
            let entry = BacklogJob {
                id,
                due_height,
                limit,
                terms,
                min_bond: None,
                earlier_count,
                claim_size_kib,
            };
            if is_pending {
                backlog.lies.push(entry);
                permissions.insert(id, job.claim_permission.clone());
            } else if due_height.is_some() {
                backlog.unexecuted_jobs.push(entry);
            }
            // Due jobs can be read first. Their terms then estimate those of the unread jobs.
            if job.claim_sender.is_none() && (due_height.is_none() || self.has_unread_jobs) {
                backlog.max_replay_share = backlog.max_replay_share.max(Some(terms.replay_share));
            }
            if job.claim_sender.is_none() {
                backlog.replay_shares.insert(terms.replay_share);
                backlog.admissions.extend(job.added_height.map(|height| (height, id)));
            }
        }
        self.backlog.send_replace((backlog, permissions));
    }

    /// A right leading trace is no reason to abstain, because its owner can lose on purpose (D3).
    async fn compare_claims(&mut self, ids: Vec<JobId>) -> Result<(), ClientError> {
        let FundingState { claim_lists, account, .. } =
            fetch_funding_state(&self.client, &ids, &[], self.signer.get_account()).await?;
        for (claims, id) in claim_lists.into_iter().zip(ids) {
            let job = self.jobs.get_mut(&id).expect("the caller found the job");
            let trace = job.trace.as_ref().expect("the caller found the trace");
            let digest = trace.compute_digest();
            let eliminated_claims =
                claims.iter().filter(|(_, claim)| claim.eliminated_by.is_some());
            job.compared_count = (claims.len() + eliminated_claims.count()) as u32;
            let is_wrong =
                |claim: &Claim| claim.eliminated_by.is_none() && claim.trace_digest != digest;
            if claims.iter().any(|(_, claim)| claim.account == self.signer.get_account()) {
                job.claim_sender.iter().for_each(AbortOnDropHandle::abort);
            } else if !claims.iter().any(|(_, claim)| is_wrong(claim)) {
                job.claim_sender = None;
                job.claim_permission = watch::Sender::new(false);
            } else if job.claim_sender.is_none() {
                tracing::warn!(job = %id, name = job.spec.fields.name, "a standing trace differs; claiming");
                let (client, signer) = (self.client.clone(), self.signer.clone());
                let deadline_height = job.deadline_height.subscribe();
                let (trace, permission) = (trace.clone(), job.claim_permission.subscribe());
                let sender = challenges::repeat_claim(
                    client,
                    signer,
                    id,
                    trace,
                    deadline_height,
                    permission,
                );
                job.claim_sender = Some(AbortOnDropHandle::new(tokio::spawn(sender)));
            }
        }
        // No job's extensions cost more than its bond, so claims that leave one need no spending plan.
        let lies = Vec::from_iter(self.jobs.values().filter(|job| job.has_pending_claim()));
        let costs = lies.iter().map(|job| compute_claim_cost(&job.terms));
        let reserve = self.jobs.values().map(|job| compute_claim_cost(&job.terms)).max();
        if costs.fold(reserve.unwrap_or(0), u64::saturating_add) <= account.balance.0 {
            lies.iter().for_each(|job| _ = job.claim_permission.send_replace(true));
        }
        Ok(())
    }

    fn record_settlement(&mut self, id: JobId, final_digest: Hash) {
        let Some(job) = self.jobs.remove(&id) else { return };
        // A restart derives an unwritten verdict from the saved trace, so none is counted before that.
        if job.has_unsaved_trace() {
            self.jobs.insert(id, WatchedJob { claim_sender: None, ..job });
            return;
        }
        let new_verdict = job.trace.map(|trace| match trace.compute_digest() == final_digest {
            true => Verdict::Confirmed,
            false => Verdict::Contradicted,
        });
        match new_verdict {
            Some(verdict) => self.traces.replace_trace(id, verdict),
            None => self.traces.delete_trace(id),
        }
        match new_verdict.or(job.saved_verdict) {
            Some(Verdict::Confirmed) => self.settled.confirmed_count += 1,
            Some(Verdict::Contradicted) => {
                tracing::error!(job = %id, name = job.spec.fields.name, "the job settled on another trace");
                self.settled.contradicted_count += 1;
                self.contradicted_batches.insert(id.batch);
            }
            None => {
                tracing::warn!(job = %id, name = job.spec.fields.name, "the job settled before its check");
                self.settled.missed_count += 1;
            }
        }
    }

    fn compute_coverage(&self) -> Coverage {
        let mut coverage = self.settled;
        for job in self.jobs.values() {
            *match job {
                WatchedJob { claim_sender: Some(_), .. } => &mut coverage.challenged_count,
                _ if job.has_unsaved_trace() => &mut coverage.backlog_count,
                WatchedJob { trace: Some(_), .. } => &mut coverage.checked_count,
                WatchedJob { execution: Some(_), .. } => &mut coverage.backlog_count,
                _ => &mut coverage.queued_count,
            } += 1;
        }
        coverage
    }
}

impl From<SelectedJob> for WatchedJob {
    fn from(SelectedJob { spec, terms, checking_time, trace, verdict }: SelectedJob) -> Self {
        Self {
            spec,
            terms,
            checking_time,
            execution: None,
            trace,
            trace_write: None,
            saved_verdict: verdict,
            added_height: None,
            has_claim: None,
            deadline_height: watch::Sender::new(None),
            due_heights: BTreeSet::new(),
            compared_count: 0,
            claim_sender: None,
            claim_permission: watch::Sender::new(false),
        }
    }
}
