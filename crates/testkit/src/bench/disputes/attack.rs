//! The attacked batch and its sybils.
//!
//! The batch's owner is its verifier, and claims only after the last challenge has landed. Every
//! window therefore stays open (C6), and all disputes start together. The ordinary jobs have another
//! owner, so their windows do not depend on this batch's declared time.

use super::AttackOptions;
use crate::adversary::Sybil;
use crate::bench::{BenchNetwork, network::submit_until_decided};
use anyhow::{Context, Result};
use futures::{FutureExt, StreamExt, stream};
use gerdt_client::{BatchRequest, Signer, WriteOutcome};
use gerdt_engine::Engine;
use gerdt_jobs_file::JobList;
use gerdt_types::Registration;
use gerdt_types::{
    Action, Amount, BatchNumber, Height, Refusal, Role, SecretKey, TableRow, TraceReference,
    Transaction, limits::MAX_QUERY_RANGE_COUNT, tables::Traces,
};
use gerdt_worker::{TaskContext, TaskOutput, WorkerError, WorkerHooks, WorkerRuntime, run_daemon};
use std::{future::pending, num::NonZeroUsize, time::Duration};
use tokio::{sync::watch, task::JoinSet, time::timeout};
use tracing::info;

/// An account can challenge each job once, so a storm needs few. These spread its requests.
const MIN_ACCOUNT_COUNT: usize = 100;
const ACCOUNT_BALANCE: Amount = Amount::from_units(10_000_000_000);
/// Sybils share a client, and with it a primary validator, in this many groups.
const CLIENT_COUNT: usize = 8;
/// A submission repeats all its pending claims every 3 s (T3), so those in flight are limited to
/// what a few blocks hold. Each has one query's claims, whose proofs then take one round trip.
const MAX_SUBMISSION_COUNT: usize = 40;
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A batch in which every job has one claim, and funded sybils that have not challenged it yet.
pub struct Attack<'a> {
    pub batch: BatchNumber,
    network: &'a BenchNetwork,
    challenges: Vec<Transaction>,
    verifications: Vec<Transaction>,
    players: JoinSet<Result<(), WorkerError>>,
    start_signal: watch::Sender<bool>,
}

/// A sybil that follows its games from the start, but moves only after the signal. Earlier moves
/// would end the first games before the last have begun.
struct WaitingSybil(Sybil, watch::Receiver<bool>);

impl WorkerHooks for WaitingSybil {
    async fn perform_task(&self, context: TaskContext) -> Result<TaskOutput, WorkerError> {
        let _ = self.1.clone().wait_for(|&has_started| has_started).await;
        self.0.perform_task(context).await
    }
}

impl<'a> Attack<'a> {
    /// Funds the sybils, submits `list`, and waits until executors have claimed all of it.
    pub async fn prepare(
        network: &'a BenchNetwork,
        options: &AttackOptions,
        list: JobList,
        challenge_count: u32,
    ) -> Result<Self> {
        crate::adversary::ensure_test_network(network.client.get_genesis())?;
        let (challenge_count, specs) = (challenge_count as usize, list.jobs.clone());
        let account_count =
            challenge_count.div_ceil(specs.len()).max(challenge_count.min(MIN_ACCOUNT_COUNT));
        let generate_sybil =
            |index| Sybil::generate(options.network.seed.rotate_left(32) ^ index, options.strategy);
        let sybils = Vec::from_iter((0..account_count as u64).map(generate_sybil));
        let verifier = Signer::from(SecretKey::generate());
        let owner_balance =
            ACCOUNT_BALANCE + specs.iter().map(|spec| spec.limit + spec.limit).sum();
        let balances = sybils.iter().map(|sybil| (&sybil.signer, ACCOUNT_BALANCE));
        let transfers = balances
            .chain([(&verifier, owner_balance)])
            .map(|(signer, amount)| Action::Transfer { recipient: signer.get_account(), amount });
        submit_actions(network, &network.submitter, transfers.collect()).await?;

        let batch = submit_batch(network, &verifier, list).await?;
        let traces = timeout(network.timeout, wait_for_traces(network, batch, specs.len())).await;
        let traces = traces.context("the executors did not claim every job within --timeout")??;
        let (mut players, start_signal) = (JoinSet::new(), watch::Sender::new(false));
        for group in sybils.chunks(sybils.len().div_ceil(CLIENT_COUNT)) {
            let client = network.devnet.create_client()?;
            let runtime = WorkerRuntime::new(client, Engine::default(), NonZeroUsize::MIN, 0);
            for sybil in group {
                let hooks = WaitingSybil(sybil.clone(), start_signal.subscribe());
                let signer = sybil.signer.clone();
                players.spawn(run_daemon(runtime.clone(), signer, None, hooks, pending()));
            }
        }
        let sign_claim = |signer: &Signer, action| {
            Transaction::sign(&network.client.get_chain_id(), &signer.key, None, None, action)
        };
        // Takes the jobs in turn, and gives each challenge of one job to another sybil.
        let challenges = Vec::from_iter((0..challenge_count).map(|index| {
            let (round_index, job_index) = (index / specs.len(), index % specs.len());
            let sybil = &sybils[(round_index + job_index) % sybils.len()];
            let (((job, _), trace), genesis) = (&traces[job_index], network.client.get_genesis());
            sign_claim(
                &sybil.signer,
                sybil.create_challenge(genesis, *job, &specs[job_index], trace),
            )
        }));
        let verifications = Vec::from_iter(traces.iter().map(|&((job, digest), _)| {
            let trace = TraceReference::Digest(digest);
            sign_claim(&verifier, Action::Claim { job, trace, shards: None })
        }));
        Ok(Self { batch, network, challenges, verifications, players, start_signal })
    }

    /// Sends every challenge, and plays the games until the batch is settled or timed out. Returns
    /// the height of the last challenge.
    pub async fn play_until_settled(mut self) -> Result<Height> {
        let mut challenge_height = 0;
        for outcome in self.submit_claims(&self.challenges).await {
            match outcome {
                // A replay can end a flood before its last challenges have landed (D4).
                Err(error) if matches!(error.get_refusal(), Some(Refusal::JobSettled(_))) => {}
                outcome => {
                    let height = outcome.context("a sybil's challenge was not included")?;
                    challenge_height = challenge_height.max(height);
                }
            }
        }
        info!("all challenges are on the ledger");
        self.start_signal.send_replace(true);
        // A job that a replay has settled meanwhile refuses the claim (D6). After any other
        // failure the job is reported as stuck.
        self.submit_claims(&self.verifications).await;
        tokio::select! {
            result = self.network.wait_for_batch(self.batch) => result?,
            Some(result) = self.players.join_next() => result??,
        }
        Ok(challenge_height)
    }

    /// Each submission is a task, so that verifying its proofs delays no ordinary job's arrival.
    async fn submit_claims(&self, claims: &[Transaction]) -> Vec<WriteOutcome> {
        let submissions = claims.chunks(MAX_QUERY_RANGE_COUNT).map(|chunk| {
            let (client, chunk) = (self.network.client.clone(), chunk.to_vec());
            let task = tokio::spawn(async move { client.submit_transactions(&chunk).await });
            task.map(|result| result.expect("a submission must not panic"))
        });
        stream::iter(submissions).buffer_unordered(MAX_SUBMISSION_COUNT).concat().await
    }
}

async fn submit_actions(
    network: &BenchNetwork,
    signer: &Signer,
    actions: Vec<Action>,
) -> Result<()> {
    let outcomes = network.client.submit_actions(signer, actions).await;
    Ok(outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?)
}

async fn submit_batch(
    network: &BenchNetwork,
    verifier: &Signer,
    list: JobList,
) -> Result<BatchNumber> {
    let machine_version = gerdt_vm::MACHINE_VERSION;
    let actions =
        vec![Action::RegisterWorker(Registration::new(Role::Watcher, 1, 1, machine_version))];
    submit_actions(network, verifier, actions).await?;
    let request = BatchRequest {
        rates: network.choose_rates(&list)?,
        event: None,
        name: format!("attack-{}", verifier.get_account()),
        jobs: list.jobs,
        programs: list.programs,
        verifiers: vec![verifier.get_account()],
    };
    submit_until_decided(&network.client, verifier, &request, network.timeout).await
}

async fn wait_for_traces(
    network: &BenchNetwork,
    batch: BatchNumber,
    job_count: usize,
) -> Result<Vec<TableRow<Traces>>> {
    loop {
        let mut traces = network.client.scan_rows::<Traces>(&batch).await?.value;
        traces.dedup_by_key(|((job, _), _)| *job);
        if traces.len() == job_count {
            return Ok(traces);
        }
        info!("{} of {job_count} jobs are claimed", traces.len());
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
