//! Challengers of right claims that cost almost nothing, so that hundreds share one process.
//!
//! A sybil alters the trace that it reads from the ledger. It knows that its defender is right up
//! to its own lie, so it makes the selections of a correct player without executing the job.

use std::{future::pending, sync::Arc};

use gerdt_client::Signer;
use gerdt_engine::Alteration;
use gerdt_types::{
    Action, Genesis, JobId, JobSpec, SecretKey, Task, Trace, TraceReference, hash_dissection,
};
use gerdt_worker::{TaskContext, TaskOutput, WorkerError, WorkerHooks, WorkerRuntime, run_daemon};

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
}

impl WorkerHooks for Sybil {
    async fn perform_task(&self, context: TaskContext) -> Result<TaskOutput, WorkerError> {
        let (job, genesis) = (context.job, context.runtime.client.get_genesis());
        match (self.behavior.strategy, &context.task) {
            (strategy, &Task::Select { game, ref interior_hashes }) => {
                self.behavior.delay_move(&context).await;
                let first_wrong_step = match strategy {
                    Strategy::Lose => 0,
                    _ => self.derive_alteration(job, &context.spec).first_wrong_step,
                };
                let steps = game.interval.get_interior_steps(genesis.parameters.dissection_arity);
                let part_index = steps.partition_point(|&step| step < first_wrong_step) as u32;
                let dissection_hash = hash_dissection(interior_hashes);
                Ok(TaskOutput::Action(Action::Select { job, game, dissection_hash, part_index }))
            }
            (Strategy::Stall, Task::SupplyState { .. }) => {
                self.behavior.perform_task(context).await
            }
            // A witness or a right start state would only help the defender.
            _ => pending().await,
        }
    }
}
