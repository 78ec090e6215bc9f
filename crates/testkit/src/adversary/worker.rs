//! Workers that lie, stall or withhold. A liar is the honest player on an altered execution.

use std::{future::pending, sync::atomic::AtomicBool, time::Duration};

use anyhow::ensure;
use gerdt_client::files::load_genesis;
use gerdt_engine::Alteration;
use gerdt_types::game::{Move, Pairing, Refutation, SignedMove, StepAssertion};
use gerdt_types::{
    Action, Genesis, JobId, ReplayTarget, Role, Task, Trace, hash_value, tables::Traces,
};
use gerdt_worker::{
    GameChannel, TaskContext, TaskOutput, WorkerConfig, WorkerError, WorkerHooks, play_game,
    run_worker, supply_state,
};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::key_changes::run_further_keys;

/// A staller makes this many moves in G blocks, which is too few to finish a game (D4).
const STALLER_MOVES_PER_GAME: u32 = 3;

/// How a worker deviates from the protocol. The default is honest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerBehavior {
    /// Determines the lies. Workers with one seed collude: they claim the same false traces.
    pub seed: u64,
    pub claim_policy: ClaimPolicy,
    /// Whether an executor continues with a new key whenever its latest one is excluded (L5).
    pub changes_keys: bool,
    pub strategy: Strategy,
    pub result_policy: super::ResultPolicy,
    /// Added to every execution.
    pub execution_delay_ms: u64,
    /// Added to every move of a game that the worker plays promptly.
    pub move_delay_ms: u64,
    /// Replaces the machine version of this build.
    pub machine_version: Option<u32>,
}

/// What a worker does with a lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClaimPolicy {
    #[default]
    Honest,
    /// Claims a false trace with a wrong payout.
    Lie(LiePosition),
    /// Claims a trace that is on the ledger, without executing the job.
    Copy,
    /// Never claims, and registers again after every suspension.
    Hoard,
}

/// The first wrong state of a false trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LiePosition {
    /// Uniform over the run, by seed and job.
    Seeded,
    Step(u64),
    TerminalState,
}

/// How a worker plays its games.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    /// Moves promptly and correctly for its own trace.
    #[default]
    Play,
    /// Moves so slowly that its games are escalated, and supplies wrong start states.
    Stall,
    /// Never moves, and supplies no start state.
    Silent,
    /// Loses on purpose, so that even a right claim is eliminated.
    Lose,
}

serde_plain::derive_display_from_serialize!(Strategy);
serde_plain::derive_fromstr_from_deserialize!(Strategy);

/// Runs a worker process with `behavior`.
pub async fn run_adversarial_worker(
    config: WorkerConfig,
    role: Role,
    behavior: WorkerBehavior,
    exits_on_signal: &AtomicBool,
) -> anyhow::Result<()> {
    ensure_test_network(&load_genesis(&config.genesis)?)?;
    tokio::select! {
        result = run_worker(config.clone(), role, behavior, exits_on_signal) => Ok(result?),
        result = run_further_keys(&config, behavior), if behavior.changes_keys => result,
    }
}

pub(crate) fn ensure_test_network(genesis: &Genesis) -> anyhow::Result<()> {
    let name = &genesis.chain_name;
    ensure!(
        genesis.is_test_network,
        "adversaries need is_test_network, which chain {name:?} does not set"
    );
    Ok(())
}

impl WorkerBehavior {
    /// Returns a worker that lies on every job and plays promptly, so it loses at one instruction.
    pub fn create_liar(seed: u64) -> Self {
        Self { seed, claim_policy: ClaimPolicy::Lie(LiePosition::Seeded), ..Self::default() }
    }

    /// Returns the lie about `job`, whose honest run has about `step_count` steps.
    pub(super) fn derive_alteration(
        &self,
        position: LiePosition,
        job: JobId,
        step_count: u64,
    ) -> Alteration {
        let first_wrong_step = match position {
            LiePosition::Seeded => {
                let digest = hash_value("lie position", &(self.seed, job));
                1 + u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])) % step_count
            }
            LiePosition::Step(step) => step,
            LiePosition::TerminalState => u64::MAX,
        };
        Alteration { first_wrong_step, salt: self.seed }
    }

    /// Returns the pause before each move. For a silent worker it never returns.
    pub(super) async fn get_move_delay(&self, context: &TaskContext) -> Duration {
        match self.strategy {
            Strategy::Play | Strategy::Lose => Duration::from_millis(self.move_delay_ms),
            Strategy::Stall => {
                let genesis = context.runtime.client.get_genesis();
                let game_blocks = genesis.compute_job_terms(&context.spec).game_blocks;
                let game_ms = game_blocks * genesis.parameters.block_interval_ms;
                Duration::from_millis(game_ms) / STALLER_MOVES_PER_GAME
            }
            Strategy::Silent => pending().await,
        }
    }
}

/// Refutes the worker's own claim, with a false assertion about step 0.
async fn concede_game(context: &TaskContext, pairing: Pairing) -> Result<TaskOutput, WorkerError> {
    let run = context.run_engine(|execution, cancellation| {
        Ok((
            execution.compute_hashes(&[0], cancellation)?[0],
            execution.create_witness(0, cancellation)?,
        ))
    });
    let (start_hash, witness) = run.await?;
    let assertion = StepAssertion { step: 0, start_hash, end_hash: start_hash };
    let SignedMove { key, signature, .. } =
        GameChannel::open(context, pairing).sign_move(Move::Assertion(assertion));
    Ok(TaskOutput::Action(Action::Refute(Refutation { key, assertion, signature, witness }.into())))
}

impl WorkerHooks for WorkerBehavior {
    fn get_machine_version(&self) -> u32 {
        self.machine_version.unwrap_or(gerdt_vm::MACHINE_VERSION)
    }

    async fn perform_task(&self, mut context: TaskContext) -> Result<TaskOutput, WorkerError> {
        if let (Strategy::Stall, Task::SupplyState { segment_index, start_hash, .. }) =
            (self.strategy, &context.task)
        {
            // The initial state is well-formed, so only the check of its hash can reject it.
            let target =
                ReplayTarget::Segment { segment_index: *segment_index, start_hash: *start_hash };
            return supply_state(&context, target, 0).await;
        }
        let is_lease = matches!(context.task, Task::Execute { .. });
        let delay = match is_lease {
            true => Duration::from_millis(self.execution_delay_ms),
            false => self.get_move_delay(&context).await,
        };
        if !matches!(context.task, Task::Play(_)) {
            sleep(delay).await;
        }
        match self.claim_policy {
            ClaimPolicy::Hoard if is_lease => return pending().await,
            ClaimPolicy::Copy if is_lease => {
                return Ok(TaskOutput::Trace(wait_for_trace(&context).await?.into(), None));
            }
            ClaimPolicy::Lie(position) => {
                let step_count = context.spec.expected_steps;
                let alteration = self.derive_alteration(position, context.job, step_count);
                context.map_execution = Some(std::sync::Arc::new(move |execution| {
                    execution.derive_altered(alteration)
                }));
            }
            _ => {}
        }
        match context.task {
            Task::Play(pairing) if self.strategy == Strategy::Lose => {
                concede_game(&context, pairing).await
            }
            Task::Play(pairing) => play_game(&context, pairing, delay).await,
            _ => self.result_policy.perform_task(context).await,
        }
    }
}

async fn wait_for_trace(context: &TaskContext) -> Result<Trace, WorkerError> {
    let mut watch = context.runtime.client.watch_rows::<Traces>(&context.job);
    loop {
        if let Some((_, trace)) = watch.wait_for_update().await?.value.pop() {
            return Ok(trace);
        }
    }
}
