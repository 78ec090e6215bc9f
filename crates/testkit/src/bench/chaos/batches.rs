//! The batches of a chaos run, and the sybils that attack some of them.

use super::history::Observation;
use super::load::{ConfirmedBatch, POLL_INTERVAL, RecordingClient, join_tasks};
use crate::adversary::{Strategy, Sybil};
use crate::bench::JobOptions;
use anyhow::Result;
use gerdt_client::{BatchRequest, Client, ReportRow, SubmittedBatch};
use gerdt_engine::Engine;
use gerdt_jobs_file::{JobList, ProgramOptions, read_jobs};
use gerdt_reference::execute_jobs_with_data;
use gerdt_types::tables::{Jobs, Traces};
use gerdt_types::{Action, Amount, Height, JobId, JobStatus, SecretKey, Trace, Transaction};
use gerdt_vm::SharedData;
use gerdt_worker::WorkerRuntime;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, num::NonZeroUsize, ops::Range, sync::Arc, sync::OnceLock};
use std::{future::pending, slice::from_ref};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Duration, sleep};
use tracing::{instrument::WithSubscriber, subscriber::NoSubscriber};

const TERRAIN_ELF: &[u8] = include_bytes!("../../../../../guests/elf/terrain.elf");
/// Two chunks, the second one partial.
const DATA_BYTES: usize = 1_500_000;
const BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// This attempt of a transaction reaches every validator.
const BROADCAST_ATTEMPT: u32 = 3;
const SYBIL_COUNT: usize = 32;
const STRATEGIES: [Strategy; 4] =
    [Strategy::Play, Strategy::Stall, Strategy::Lose, Strategy::Silent];
const STORM_JOB_COUNT: u32 = 48;

#[derive(Clone, Copy)]
enum BatchKind {
    Ordinary,
    /// A user's program with a new data file. Some jobs fail, and some payouts are capped.
    Program,
    /// One sybil challenges each of many short jobs.
    Storm,
    /// Every sybil challenges one long job.
    Flood,
}

impl BatchKind {
    const CYCLE: [Self; 5] =
        [Self::Ordinary, Self::Program, Self::Storm, Self::Ordinary, Self::Flood];

    fn generate_jobs(
        self,
        job_count: u32,
        rng: &mut ChaCha8Rng,
    ) -> Result<(JobList, Option<Arc<SharedData>>)> {
        let (job_count, min_steps, max_steps, result_bytes) = match self {
            Self::Ordinary => (job_count, 5_000_000, 1_000_000_000, 100_000),
            Self::Program => return generate_program_jobs(job_count, rng),
            Self::Storm => (STORM_JOB_COUNT, 5_000_000, 20_000_000, 1000),
            // Several segments, so that replays need start states (D5).
            Self::Flood => (1, 300_000_000, 1_000_000_000, 100_000),
        };
        let options = JobOptions { jobs: None, job_count, min_steps, max_steps, result_bytes };
        Ok((options.load_jobs(rng.random())?, None))
    }

    fn select_sybils(self, job_index: usize) -> Range<usize> {
        match self {
            Self::Storm => job_index % SYBIL_COUNT..job_index % SYBIL_COUNT + 1,
            Self::Flood => 0..SYBIL_COUNT,
            Self::Ordinary | Self::Program => 0..0,
        }
    }
}

fn generate_program_jobs(
    job_count: u32,
    rng: &mut ChaCha8Rng,
) -> Result<(JobList, Option<Arc<SharedData>>)> {
    let data = SharedData::new((0..DATA_BYTES).map(|_| rng.random()).collect())?;
    let mut csv = "job_id,beneficiary,limit,step_limit,input\n".to_owned();
    for index in 0..job_count {
        // A water level above 255 is an error, and too many samples reach the step limit.
        let (water_level, sample_count) =
            (rng.random_range(0..300), rng.random_range(0..2_000_000));
        csv += &format!("job-{index},policy-{index},8000,25000000,{water_level} {sample_count}\n");
    }
    let program = ProgramOptions::new(TERRAIN_ELF.into(), Some(data.get_commitment()))?;
    Ok((read_jobs(csv.as_bytes(), Some(program))?, Some(data.into())))
}

impl RecordingClient {
    /// Funds every further account, and adds a task to `players` for the games of each sybil.
    pub async fn start_sybils(&self, players: &mut JoinSet<Result<()>>) -> Result<Arc<[Sybil]>> {
        let Self { load, client, .. } = self;
        let mut rng = load.create_rng("sybils");
        let strategies = STRATEGIES.into_iter().cycle().take(SYBIL_COUNT);
        let sybils: Arc<[_]> =
            strategies.map(|strategy| Sybil::generate(rng.random(), strategy)).collect();
        let signers = sybils.iter().map(|sybil| &sybil.signer);
        let transfers = signers.chain([&load.second_owner, &load.outsider]).map(|signer| async {
            let (account, amount) = (signer.get_account(), Amount::from_units(10_000_000_000));
            let name = account.to_string();
            while client.transfer_funds(&load.submitter, &name, account, amount).await.is_err()
                && load.is_active()
            {
                sleep(POLL_INTERVAL).await;
            }
        });
        futures::future::join_all(transfers).await;
        let client =
            Client::new(load.genesis.clone(), gerdt_client::ClientOptions::from_genesis())?;
        let runtime = WorkerRuntime::new(client, Engine::default(), NonZeroUsize::MIN, 0);
        for sybil in sybils.iter() {
            // Each sybil would log every failed read of an outage.
            let games = sybil.clone().play_games(runtime.clone());
            players.spawn(games.with_subscriber(NoSubscriber::new()));
        }
        Ok(sybils)
    }

    pub async fn submit_batches(self, sybils: Arc<[Sybil]>) -> Result<()> {
        let load = &self.load;
        let (mut rng, mut attacks) = (load.create_rng("jobs"), JoinSet::new());
        let kinds = BatchKind::CYCLE.into_iter().cycle().take_while(|_| load.is_active());
        for (index, kind) in kinds.enumerate() {
            let (list, data) = kind.generate_jobs(load.batch_job_count, &mut rng)?;
            let execute_jobs = || {
                execute_jobs_with_data(
                    &list,
                    data.clone(),
                    gerdt_vm::MachineVersion::LATEST,
                    Engine::default(),
                    || (),
                )
            };
            let rows = block_in_place(execute_jobs)?.rows;
            let request = BatchRequest {
                rates: Default::default(),
                event: None,
                name: load.format_name(index),
                jobs: list.jobs,
                programs: list.programs,
                verifiers: vec![load.submitter.get_account()],
            };
            let batch = self.submit_request(&request, data.as_ref(), &rows).await;
            if !kind.select_sybils(0).is_empty() {
                let attacker = self.clone_as(format!("attacker of batch {batch}"));
                let (load, sybils) = (load.clone(), sybils.clone());
                attacks.spawn(attacker.challenge_jobs(batch, move |job, trace| {
                    let spec = &request.jobs[job.index as usize];
                    let create_challenge = |sybil: &Sybil| {
                        let action = sybil.create_challenge(&load.genesis, job, spec, trace);
                        (sybil.signer.key.clone(), action)
                    };
                    let sybils = &sybils[kind.select_sybils(job.index as usize)];
                    sybils.iter().map(create_challenge).collect()
                }));
            }
            sleep(BATCH_INTERVAL).await;
        }
        join_tasks(&mut attacks).await
    }

    /// Submits `request` as an event of its own, because the batches reuse job ids.
    pub async fn submit_as_event(
        &self,
        request: &BatchRequest,
    ) -> Result<SubmittedBatch, gerdt_client::BatchError> {
        let event = Some(gerdt_client::EventDeclaration::Event(request.name.clone()));
        let request = BatchRequest { event, ..request.clone() };
        self.client.submit_batch(&self.signer, &request, drop).await
    }

    /// Submits a batch until that succeeds, and returns its index.
    pub async fn submit_request(
        &self,
        request: &BatchRequest,
        data: Option<&Arc<SharedData>>,
        expected_rows: &[ReportRow],
    ) -> usize {
        let Self { client, signer, .. } = self;
        let index = OnceLock::new();
        self.retry_call(&format!("submit batch {}", request.name), || async {
            if let Some(data) = data {
                client.upload_data(signer, data).await?;
            }
            let SubmittedBatch { number, height, .. } = self.submit_as_event(request).await?;
            let (batch, submission) = self.add_batch(request, number, height, expected_rows.into());
            index.get_or_init(|| batch);
            Ok(submission)
        })
        .await;
        index.into_inner().expect("a successful submission sets it")
    }

    /// Submits the challenges of each job once it has a trace. Until all are settled, it counts the
    /// disputes of sybils, which attack only batches with a verifier.
    pub async fn challenge_jobs(
        self,
        batch: usize,
        create_challenges: impl Fn(JobId, &Trace) -> Vec<(SecretKey, Action)>,
    ) -> Result<()> {
        let Self { load, client, .. } = &self;
        let ConfirmedBatch { number, has_verifier, .. } = load.get_batch(batch);
        let (mut attacked_jobs, mut challenges) = (BTreeSet::new(), JoinSet::new());
        loop {
            sleep(POLL_INTERVAL).await;
            let Ok((jobs, traces)) = tokio::try_join!(
                client.scan_rows::<Jobs>(&number),
                client.scan_rows::<Traces>(&number)
            ) else {
                continue;
            };
            let disputes = jobs.value.iter().filter(|(_, job)| job.status == JobStatus::Disputed);
            load.dispute_counts.lock().extend(has_verifier.then(|| (batch, disputes.count())));
            if jobs.value.iter().all(|(_, job)| job.settlement.is_some()) {
                return join_tasks(&mut challenges).await;
            }
            for ((job, _), trace) in traces.value {
                if !attacked_jobs.insert(job) {
                    continue;
                }
                for (key, action) in create_challenges(job, &trace) {
                    let transaction =
                        Transaction::sign(&client.get_chain_id(), &key, None, None, action);
                    let sender = self.clone_as(format!("challenger {batch}/{}", challenges.len()));
                    let deadline = jobs.value[job.index as usize].1.window_deadline_height;
                    challenges.spawn(sender.submit_challenge(
                        batch,
                        job.index,
                        deadline,
                        transaction,
                    ));
                }
            }
        }
    }

    /// Makes one attempt: a late challenge leaves no receipt that would prove its refusal.
    async fn submit_challenge(
        self,
        batch: usize,
        job_index: u32,
        deadline_height: Option<Height>,
        transaction: Transaction,
    ) -> Result<()> {
        let account = transaction.body.get_account();
        let submission = self.record_call("submit challenge", async {
            let height = self.client.submit_transactions(from_ref(&transaction)).await.remove(0)?;
            Ok(Observation::Challenge { batch, job_index, account, height })
        });
        // An honest sender stops as soon as it has receipts in time (T4).
        let read_receipts = async {
            while self.load.honest_accounts.contains(&account) {
                self.client.send_transactions(from_ref(&transaction), BROADCAST_ATTEMPT).await;
                let height = self.client.fetch_receipt_height(&transaction).await;
                if height.is_some() && height <= deadline_height {
                    let receipts = Observation::Receipts { batch, job_index };
                    return self.record_call("read receipts", async { Ok(receipts) }).await;
                }
                sleep(POLL_INTERVAL).await;
            }
            pending().await
        };
        tokio::select! {
            _ = submission => {}
            _ = read_receipts => {}
        }
        Ok(())
    }
}
