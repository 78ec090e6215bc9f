//! Challengers of right claims that cost almost nothing, so that hundreds share one process.
//!
//! A sybil alters the trace that it reads from the ledger. It knows that its defender is right up
//! to its own lie, so it copies the defender's hashes up to there instead of executing the job.

use std::{future::pending, sync::Arc};

use gerdt_client::Signer;
use gerdt_engine::Alteration;
use gerdt_types::game::{Move, Pairing};
use gerdt_types::{
    Action, Genesis, Hash, JobId, JobSpec, SecretKey, Task, Trace, TraceReference, hash_value,
};
use gerdt_worker::{
    GameChannel, TaskContext, TaskOutput, WorkerError, WorkerHooks, WorkerRuntime, run_daemon,
};

use super::worker::ensure_test_network;
use super::{LiePosition, Strategy, WorkerBehavior};

/// An account with its own key, which lies about each job at its own step.
#[derive(Clone)]
pub struct Sybil {
    pub signer: Signer,
    behavior: WorkerBehavior,
}

impl Sybil {
    pub fn generate(seed: u64, strategy: Strategy) -> Self {
        let behavior = WorkerBehavior { strategy, ..WorkerBehavior::create_liar(seed) };
        Self { signer: SecretKey::generate().into(), behavior }
    }

    /// Returns this sybil's challenge against `honest_trace`.
    pub fn create_challenge(
        &self,
        genesis: &Genesis,
        job: JobId,
        spec: &JobSpec,
        honest_trace: &Trace,
    ) -> Action {
        let stride = genesis.compute_job_terms(spec).stride;
        let trace = self.derive_alteration(job, spec).alter_trace(honest_trace, stride);
        Action::Claim { job, trace: TraceReference::Full(trace.into()), shards: None }
    }

    /// Plays the games of this sybil's challenges through the public API, until dropped.
    pub async fn play_games(self, runtime: Arc<WorkerRuntime>) -> anyhow::Result<()> {
        ensure_test_network(runtime.client.get_genesis())?;
        Ok(run_daemon(runtime, self.signer.clone(), None, self, pending()).await?)
    }

    fn derive_alteration(&self, job: JobId, spec: &JobSpec) -> Alteration {
        self.behavior.derive_alteration(LiePosition::Seeded, job, spec.expected_steps)
    }

    /// Answers each move of the defender with a copy that is false from this sybil's lie on.
    async fn copy_moves(
        &self,
        context: &TaskContext,
        pairing: Pairing,
    ) -> Result<TaskOutput, WorkerError> {
        let delay = self.behavior.get_move_delay(context).await;
        let first_wrong_step = match self.behavior.strategy {
            Strategy::Lose => 0,
            _ => self.derive_alteration(context.job, &context.spec).first_wrong_step,
        };
        let (mut channel, mut answered_interval) = (GameChannel::open(context, pairing), None);
        loop {
            let is_new = |content: &Move| Some(content.get_interval()) != answered_interval;
            let mut content =
                channel.wait_for_move(|reply| Some(reply.content.clone()).filter(is_new)).await;
            answered_interval = Some(content.get_interval());
            let falsify_hash = |hash: &mut Hash| *hash = hash_value("sybil", hash);
            match &mut content {
                Move::Dissection { interval, interior_hashes } => {
                    let steps = interval.get_interior_steps(context.get_arity());
                    let true_count = steps.partition_point(|&step| step < first_wrong_step);
                    interior_hashes[true_count..].iter_mut().for_each(falsify_hash);
                }
                Move::Assertion(assertion) => falsify_hash(&mut assertion.end_hash),
            }
            tokio::time::sleep(delay).await;
            channel.send_move(content);
        }
    }
}

impl WorkerHooks for Sybil {
    async fn perform_task(&self, context: TaskContext) -> Result<TaskOutput, WorkerError> {
        match (self.behavior.strategy, &context.task) {
            (_, &Task::Play(pairing)) => self.copy_moves(&context, pairing).await,
            (Strategy::Stall, Task::SupplyState { .. }) => {
                self.behavior.perform_task(context).await
            }
            // A right start state would only help the defender.
            _ => pending().await,
        }
    }
}
