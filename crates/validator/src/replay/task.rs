//! One replay: obtain the start state, execute, attest, and pass the state on.

use super::assignment::Assignment;
use super::{ReplayService, inbox::StateRequest};
use anyhow::Result;
use bytes::Bytes;
use gerdt_client::OfferHistory;
use gerdt_engine::{Cancellation, EngineError, Execution, Priority, replay_segment};
use gerdt_types::start_state::ReplayKey;
use gerdt_types::tables::Replays;
use gerdt_types::{
    Action, Hash, Height, JobId, ReplayStatement, ReplayTarget, StorageError, TableRead,
};
use std::{future::pending, sync::Arc, time::Duration};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

/// Against a busy consensus thread, a replay gets 3% of a core (D7).
const REPLAY_NICENESS: i32 = 15;
/// A job of up to this many strides costs about as much as a segment with its start state.
const MAX_SHORT_JOB_STRIDE_COUNT: u64 = 4;
const RETRY_DELAY_BLOCKS: u64 = 8;
/// The period of a task that only waits. A storm leaves thousands of those.
const POLL_INTERVAL_BLOCKS: u64 = 64;
/// The delay before a round of offers doubles each time.
const RELAY_ROUND_COUNT: u32 = 6;
/// What a small state is charged, which bounds the number of relays and so their connections.
const MIN_RELAY_BYTES: u32 = 8 << 20;

/// Starts to serve `assignment`. Its request for a start state is open when this returns.
pub fn spawn_task(service: Arc<ReplayService>, assignment: Assignment) -> AbortOnDropHandle<()> {
    let Assignment { key, start_height, max_state_bytes, .. } = assignment;
    let mut request =
        max_state_bytes.map(|max_bytes| service.inbox.open_request(key, start_height, max_bytes));
    AbortOnDropHandle::new(tokio::spawn(async move {
        service.sleep_until_height(start_height).await;
        while let Err(error) = service.serve_assignment(assignment, request.take()).await {
            if error.is::<StorageError>() {
                return service.node.report_fault(error);
            }
            tracing::warn!(job = %key.0, %error, "a replay failed; retrying");
            service.sleep_blocks(RETRY_DELAY_BLOCKS).await;
        }
    }))
}

impl ReplayService {
    async fn serve_assignment(
        self: &Arc<Self>,
        assignment: Assignment,
        request: Option<StateRequest>,
    ) -> Result<()> {
        self.wait_for_game(assignment).await?;
        let Assignment { key, rank, .. } = assignment;
        let (job, ReplayTarget::Segment { segment_index, start_hash }) = key else {
            return self.attest_statement(self.replay_job(assignment).await?).await;
        };
        let recompute_segment =
            |priority| self.recompute_segment(job, segment_index, start_hash, priority);
        let (end_hash, state) = match request {
            None => (recompute_segment(Priority::Urgent([rank, 0, 0])).await?, None),
            // Nobody may be left to supply the state, so an idle core races the suppliers.
            Some(request) => tokio::select! {
                result = self.replay_supplied_state(job, start_hash, request) => result.map(|(hash, state)| (hash, Some(state)))?,
                result = async {
                    self.sleep_blocks(self.get_widening_blocks() / 2).await;
                    self.wait_for_spare_core().await;
                    recompute_segment(Priority::Background([rank, 0, 0])).await
                } => (result?, None),
            },
        };
        let statement = ReplayStatement::Segment { job, segment_index, start_hash, end_hash };
        // Boxed, so that the tasks that never get here do not pay for its size.
        let relay = Box::pin(self.relay_state(key, state));
        tokio::try_join!(self.attest_statement(statement), relay).map(drop)
    }

    /// D6.
    async fn replay_job(self: &Arc<Self>, assignment: Assignment) -> Result<ReplayStatement> {
        let Assignment { key: (job, _), terms, rank, follows_segment, .. } = assignment;
        // R expires whatever the backlog, but the pending segment usually decides the job.
        let priority = if follows_segment {
            self.wait_for_spare_core().await;
            Priority::Background([u64::MAX, u64::MAX, rank])
        } else if terms.run_steps.div_ceil(terms.stride) <= MAX_SHORT_JOB_STRIDE_COUNT {
            Priority::Urgent([rank, 0, 0])
        } else {
            // Behind every segment (D7).
            Priority::Background([u64::MAX, rank, 0])
        };
        let trace = self.run_engine(job, priority, Execution::compute_trace).await?.trace;
        self.add_to_counter("replayed_jobs", 1);
        let trace_digest = trace.compute_digest();
        Ok(ReplayStatement::Job { job, trace_digest, terminal_state: trace.terminal_state.into() })
    }

    /// Returns the segment's end hash, executing from c_0 or from an own snapshot.
    async fn recompute_segment(
        self: &Arc<Self>,
        job: JobId,
        segment_index: u32,
        start_hash: Hash,
        priority: Priority,
    ) -> Result<Hash> {
        let run = self.run_engine(job, priority, move |execution, cancellation| {
            let stride = execution.get_job().stride;
            let start_step = u64::from(segment_index) * stride;
            execution.compute_hashes(&[start_step, start_step + stride], cancellation)
        });
        let hashes = run.await?;
        self.add_to_counter("recomputed_segments", 1);
        // Two false traces can share a fabricated start. Only a supplier can have that state, and
        // without one the ledger requests the whole job (D6).
        if hashes[0] == start_hash { Ok(hashes[1]) } else { pending().await }
    }

    /// Returns the end hash and the bytes of the first supplied state that has `start_hash` (D5).
    async fn replay_supplied_state(
        self: &Arc<Self>,
        job: JobId,
        start_hash: Hash,
        request: StateRequest,
    ) -> Result<(Hash, Bytes)> {
        loop {
            let state = request.receive_state().await;
            self.add_to_counter("received_state_bytes", state.bytes.len() as u64);
            let bytes = state.bytes.clone();
            // A received state occupies memory, so it goes to the front of the queue.
            let run = self.run_engine(
                job,
                Priority::Urgent([0, 0, 0]),
                move |execution, cancellation| {
                    let job = execution.get_job();
                    match replay_segment(job, &bytes, start_hash, job.stride, cancellation) {
                        Err(error) if error.is_invalid_state() => Ok(None),
                        result => result.map(Some),
                    }
                },
            );
            if let Some(end_hash) = run.await? {
                self.add_to_counter("supplied_segments", 1);
                return Ok((end_hash, state.bytes));
            }
            self.add_to_counter("rejected_states", 1);
        }
    }

    async fn run_engine<T: Send + 'static>(
        self: &Arc<Self>,
        job: JobId,
        priority: Priority,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T> {
        let is_urgent = matches!(priority, Priority::Urgent(_));
        let _entry = is_urgent.then(|| self.urgent_backlog.add_entry());
        let service = self.clone();
        let run = self.pool.run_work(priority, move |cancellation| {
            // Linux applies this to the calling thread. It fails only if the priority is lower already.
            let _ = rustix::process::setpriority_process(None, REPLAY_NICENESS);
            Ok(work(&service.jobs.load_execution(job)?, cancellation)?)
        });
        run.await
    }

    /// Submits `statement` whenever the replay lacks this validator's attestation, which a change of
    /// the validator set can drop again (V4).
    async fn attest_statement(&self, statement: ReplayStatement) -> Result<()> {
        loop {
            let (node, statement) = (self.node.clone(), statement.clone());
            let submit_if_missing = move || -> Result<Option<u64>> {
                let replay =
                    node.get_executed_state().get_row::<Replays>(&statement.get_replay_key())?;
                let Some(replay) = replay else { return Ok(None) };
                if replay.has_attested(&node.get_operator_key().get_public_key()) {
                    return Ok(Some(POLL_INTERVAL_BLOCKS));
                }
                let admission = node.submit_action(Action::Attest(statement));
                tracing::debug!(?admission, "submitted an attestation");
                Ok(Some(RETRY_DELAY_BLOCKS))
            };
            let Some(delay_blocks) = spawn_blocking(submit_if_missing).await?? else {
                return Ok(());
            };
            self.sleep_blocks(delay_blocks).await;
        }
    }

    /// While memory allows, offers a verified state to the members that its owner did not reach.
    async fn relay_state(&self, key: ReplayKey, state: Option<Bytes>) -> Result<()> {
        let Some(state) = state else { return Ok(()) };
        let Ok(_permit) =
            self.relay_budget.try_acquire_many(MIN_RELAY_BYTES.max(state.len() as u32))
        else {
            return Ok(());
        };
        let mut history = OfferHistory::default();
        for round_index in 0..RELAY_ROUND_COUNT {
            self.sleep_blocks(RETRY_DELAY_BLOCKS << round_index).await;
            // In a backlog a replay stays open although its suppliers are alive.
            self.wait_for_spare_core().await;
            let load_state = std::future::ready(Some(state.clone()));
            let offer = self.client.offer_start_state(
                self.node.get_operator_key(),
                key,
                &mut history,
                load_state,
            );
            if let Err(error) = offer.await {
                tracing::debug!(job = %key.0, %error, "cannot relay a start state");
            }
        }
        Ok(())
    }

    fn get_widening_blocks(&self) -> u64 {
        self.node.get_genesis().parameters.base_widening_blocks
    }

    /// Uses timers, because a signal per block would wake every waiting task.
    pub(super) async fn sleep_until_height(&self, height: Height) {
        let count_blocks = || height.saturating_sub(self.node.get_executed_state().get_height());
        while let block_count @ 1.. = count_blocks() {
            self.sleep_blocks(block_count.min(POLL_INTERVAL_BLOCKS)).await;
        }
    }

    pub(super) async fn sleep_blocks(&self, block_count: u64) {
        let interval_ms = self.node.get_genesis().parameters.block_interval_ms;
        tokio::time::sleep(Duration::from_millis(interval_ms * block_count)).await;
    }
}
