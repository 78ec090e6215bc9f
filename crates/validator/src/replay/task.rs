//! One replay: obtain the start state, execute, attest, and pass the state on.

use super::assignment::ReplayAssignment;
use super::queue::{Class, Entry, MAX_SMALL_MEMORY_BYTES};
use super::runner::{Operation, ReplayOutput};
use super::state_storage::StartState;
use super::{ReplayService, inbox::StateRequest, request::load_request};
use anyhow::{Result, bail};
use gerdt_client::OfferHistory;
use gerdt_consensus::runtime::{Handle, Runtime, run_blocking};
use gerdt_types::start_state::ReplayKey;
use gerdt_types::tables::Replays;
use gerdt_types::{Action, Hash, Height, ReplayStatement, ReplayTarget, StorageError, TableRead};
use std::sync::{Arc, atomic::Ordering};
use std::{future::pending, time::Duration};

/// Puts a whole job of which a segment replay is pending too behind all others.
const REDUNDANT_JOB_RANK_OFFSET: u64 = 1 << 48;
/// Bounds the wait for a spare core, which a steady stream of urgent work would never end (P2).
const SPARE_CORE_TIMEOUT_BLOCKS: u64 = 4096;
const RETRY_DELAY_BLOCKS: u64 = 8;
const PREEMPTION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The period of a task that only waits. A storm leaves thousands of those.
const POLL_INTERVAL_BLOCKS: u64 = 64;
/// The delay before a round of offers doubles each time.
const RELAY_ROUND_COUNT: u32 = 6;
/// What a small state is charged, which bounds the number of relays and so their connections.
const MIN_RELAY_BYTES: u32 = 8 << 20;

/// Dropping it cancels the task.
pub struct TaskHandle(Handle<()>);

impl Drop for TaskHandle {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Starts to serve `assignment`. Its request for a start state is open when this returns.
pub fn spawn_task(
    service: Arc<ReplayService<impl Runtime>>,
    assignment: ReplayAssignment,
) -> TaskHandle {
    let ReplayAssignment { key, start_height, max_state_bytes, .. } = assignment;
    let mut request = match (key.1, max_state_bytes) {
        (ReplayTarget::Segment { start_hash, .. }, Some(max_bytes)) => {
            let class = assignment.derive_class(Operation::ReplaySegment { start_hash });
            let quota_key = (assignment.owner, class);
            Some(service.inbox.open_request(key, start_height, max_bytes, quota_key))
        }
        _ => None,
    };
    TaskHandle(service.context.child("task").spawn(move |_| async move {
        service.sleep_until_height(start_height).await;
        while let Err(error) = service.serve_assignment(assignment, request.take()).await {
            if error.is::<StorageError>() {
                return service.node.report_fault(error);
            }
            tracing::warn!(job = %key.0, "a replay failed; retrying: {error:#}");
            service.add_to_counter("failed_replays", 1);
            service.sleep_blocks(RETRY_DELAY_BLOCKS).await;
        }
    }))
}

impl<E: Runtime> ReplayService<E> {
    async fn serve_assignment(
        &self,
        assignment: ReplayAssignment,
        request: Option<StateRequest>,
    ) -> Result<()> {
        let (job, ReplayTarget::Segment { segment_index, start_hash }) = assignment.key else {
            return self.attest_statement(self.replay_job(assignment).await?).await;
        };
        let recompute_segment = || self.recompute_segment(assignment, segment_index, start_hash);
        let (end_hash, state) = match request {
            None => (recompute_segment().await?, None),
            // Nobody may be left to supply the state, so an idle core races the suppliers.
            Some(request) => tokio::select! {
                biased;
                result = self.replay_supplied_state(assignment, start_hash, request) => result.map(|(hash, state)| (hash, Some(state)))?,
                result = async {
                    self.sleep_blocks(self.get_widening_blocks() / 2).await;
                    self.wait_for_spare_core(Class::Urgent).await;
                    recompute_segment().await
                } => (result?, None),
            },
        };
        let statement = ReplayStatement::Segment { job, segment_index, start_hash, end_hash };
        // Boxed, so that the tasks that never get here do not pay for its size.
        let relay = Box::pin(self.relay_state(assignment.key, state));
        tokio::try_join!(self.attest_statement(statement), relay).map(drop)
    }

    /// Waits until urgent work and `class` leave a core idle. Work that is probably redundant calls
    /// this first, because it would get its share of the cores at once.
    async fn wait_for_spare_core(&self, class: Class) {
        tokio::select! {
            biased;
            () = self.slots.wait_for_free_slots(class) => {}
            () = self.sleep_blocks(SPARE_CORE_TIMEOUT_BLOCKS) => {}
        }
    }

    /// Executes the whole job (D6).
    async fn replay_job(&self, mut assignment: ReplayAssignment) -> Result<ReplayStatement> {
        // R expires whatever the backlog, but the pending segment usually decides the job, and even its
        // recomputation is shorter.
        if assignment.follows_segment {
            self.wait_for_spare_core(Class::Segment).await;
            assignment.rank += REDUNDANT_JOB_RANK_OFFSET;
        }
        let output =
            self.run_operation(assignment, Operation::ReplayJob, StartState::EMPTY).await?;
        let ReplayOutput::Job { trace_digest, terminal_state } = output else {
            bail!("the replay of a whole job returned {output:?}")
        };
        self.add_to_counter("replayed_jobs", 1);
        Ok(ReplayStatement::Job { job: assignment.key.0, trace_digest, terminal_state })
    }

    /// Returns the segment's end hash, executing from c_0 or from an own snapshot.
    async fn recompute_segment(
        &self,
        assignment: ReplayAssignment,
        segment_index: u32,
        start_hash: Hash,
    ) -> Result<Hash> {
        let operation = Operation::RecomputeSegment { segment_index, start_hash };
        let output = self.run_operation(assignment, operation, StartState::EMPTY).await?;
        self.add_to_counter("recomputed_segments", 1);
        // Two false traces can share a fabricated start. Only a supplier can have that state, and
        // without one the ledger requests the whole job (D6).
        if let ReplayOutput::Segment { end_hash } = output { Ok(end_hash) } else { pending().await }
    }

    /// Returns the end hash and the bytes of the first supplied state that has `start_hash` (D5).
    pub(super) async fn replay_supplied_state(
        &self,
        assignment: ReplayAssignment,
        start_hash: Hash,
        request: StateRequest,
    ) -> Result<(Hash, StartState)> {
        // A received state occupies memory, so it goes before its owner's other replays. Until its turn
        // is near, suppliers are therefore told that this validator is busy.
        let operation = Operation::ReplaySegment { start_hash };
        let class = assignment.derive_class(operation);
        self.slots.wait_for_rank(class, assignment.owner, assignment.state_rank).await;
        let assignment = ReplayAssignment { rank: 0, ..assignment };
        loop {
            let state = request.receive_state().await;
            self.add_to_counter("received_state_bytes", state.contents.get_size_bytes() as u64);
            let output = self.run_operation(assignment, operation, state.contents.clone()).await?;
            if let ReplayOutput::Segment { end_hash } = output {
                self.add_to_counter("supplied_segments", 1);
                return Ok((end_hash, state.contents));
            }
            self.add_to_counter("rejected_states", 1);
        }
    }

    /// Waits for a slot, and executes `operation` on the runner, from its start after a preemption.
    async fn run_operation(
        &self,
        assignment: ReplayAssignment,
        operation: Operation,
        start_state: StartState,
    ) -> Result<ReplayOutput> {
        let ReplayAssignment { owner, memory_bytes, rank, .. } = assignment;
        let class = assignment.derive_class(operation);
        let is_large = memory_bytes > MAX_SMALL_MEMORY_BYTES;
        let mut entry = Entry { class, owner, rank, is_large, id: 0, restart_count: 0 };
        loop {
            let slot = self.slots.acquire_slot(entry).await;
            let (node, state, niceness) =
                (self.node.clone(), start_state.clone(), class.get_niceness());
            let load = move || load_request(&node, assignment, operation, state, niceness);
            let request = run_blocking(&self.context, load).await?;
            let preemption = async {
                while !slot.is_preempted() {
                    self.context.sleep(PREEMPTION_CHECK_INTERVAL).await;
                }
            };
            self.add_to_counter("started_executions", 1);
            tokio::select! {
                biased;
                result = self.runner.run_replay(&request, &slot.cpu_time_ms) => {
                    self.add_to_counter("replay_cpu_ms", slot.cpu_time_ms.load(Ordering::Relaxed));
                    return result;
                }
                () = preemption => entry.restart_count += 1,
            }
        }
    }

    /// Submits `statement` whenever the replay lacks this validator's attestation, which a change of
    /// the validator set can drop again (V4). It runs until the task is cancelled: a replay that is
    /// deleted and created again between two certified states gets no new task.
    pub(super) async fn attest_statement(&self, statement: ReplayStatement) -> Result<()> {
        loop {
            let (node, statement) = (self.node.clone(), statement.clone());
            let submit_if_missing = move || -> Result<u64> {
                let replay =
                    node.get_executed_state().get_row::<Replays>(&statement.get_replay_key())?;
                let Some(replay) = replay else { return Ok(RETRY_DELAY_BLOCKS) };
                if replay.has_attested(&node.get_operator_key().get_public_key()) {
                    return Ok(POLL_INTERVAL_BLOCKS);
                }
                let admission = node.submit_action(Action::Attest(statement));
                tracing::debug!(?admission, "submitted an attestation");
                Ok(RETRY_DELAY_BLOCKS)
            };
            let delay_blocks = run_blocking(&self.context, submit_if_missing).await?;
            self.sleep_blocks(delay_blocks).await;
        }
    }

    /// While memory allows, offers a verified state to the members that its owner did not reach.
    async fn relay_state(&self, key: ReplayKey, state: Option<StartState>) -> Result<()> {
        let Some(state) = state else { return Ok(()) };
        let Ok(_permit) =
            self.relay_budget.try_acquire_many(MIN_RELAY_BYTES.max(state.get_size_bytes() as u32))
        else {
            return Ok(());
        };
        let Ok(bytes) = state.read_bytes().await else { return Ok(()) };
        // Releases the file for its owner's next state.
        drop(state);
        let mut history = OfferHistory::default();
        for round_index in 0..RELAY_ROUND_COUNT {
            self.sleep_blocks(RETRY_DELAY_BLOCKS << round_index).await;
            // In a backlog a replay stays open although its suppliers are alive.
            self.wait_for_spare_core(Class::Urgent).await;
            let load_state = std::future::ready(Some(bytes.clone()));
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
        self.context.sleep(Duration::from_millis(interval_ms * block_count)).await;
    }
}
