//! The batches of a second submitter: some have no verifier, and some are cancelled part-way.

use super::history::Observation;
use super::load::{POLL_INTERVAL, RecordingClient, join_tasks};

use super::writes::get_saved_height;
use crate::bench::JobOptions;
use anyhow::Result;
use gerdt_client::{BatchRequest, ReportRow};
use gerdt_engine::{Cancellation, Engine, Execution, JobDefinition, LoadedProgram, SnapshotCache};
use gerdt_jobs_file::JobList;
use gerdt_reference::execute_jobs;
use gerdt_types::{
    Action, BatchNumber, BatchSpec, Genesis, JobSpec, Trace, TraceReference, hash_program,
    hash_value,
};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, sync::OnceLock};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Duration, sleep};

const ROUND_INTERVAL: Duration = Duration::from_secs(5);
const CHUNK_JOB_COUNT: usize = 2;
const CHUNK_COUNT: usize = 5;
/// Short, because only its expiry proves the refusal of a chunk that no mempool admits.
const CHUNK_LIFETIME_BLOCKS: u64 = 16;

impl RecordingClient {
    pub async fn submit_irregular_batches(self) -> Result<()> {
        let load = &self.load;
        let (mut rng, mut challengers) = (load.create_rng("irregular jobs"), JoinSet::new());
        for round in (0..).take_while(|_| load.is_active()) {
            let options = JobOptions {
                jobs: None,
                job_count: (CHUNK_COUNT * CHUNK_JOB_COUNT) as u32,
                min_steps: 5_000_000,
                max_steps: 50_000_000,
                result_bytes: 1000,
            };
            let list = options.load_jobs(rng.random())?;
            let rows = block_in_place(|| execute_jobs(&list, Engine::default(), || ()))?.rows;
            let traces = block_in_place(|| compute_traces(&load.genesis, &list))?;
            let request = BatchRequest {
                rates: Default::default(),
                event: None,
                name: load.format_name(round) + "-unverified",
                jobs: list.jobs,
                programs: list.programs,
                verifiers: Vec::new(),
            };
            let batch = self.submit_request(&request, None, &rows).await;

            // It checks every second job, and never acts again after its claim (P1).
            let challenger = self.clone_as(format!("honest challenger of batch {batch}"));
            let key = load.submitter.key.clone();
            challengers.spawn(challenger.challenge_jobs(batch, move |job, trace| {
                let expected = &traces[job.index as usize];
                Vec::from_iter((job.index % 2 == 0 && trace != expected).then(|| {
                    let trace = TraceReference::Full(expected.clone().into());
                    (key.clone(), Action::Claim { job, trace, shards: None })
                }))
            }));
            let name = load.format_name(round) + "-cancelled";
            let copy = self.submit_and_cancel(name, &request.jobs, &rows, &mut rng).await;
            let resubmission = Observation::Resubmission { batch: copy, original_batch: batch };
            self.record_call("resubmit jobs", async { Ok(resubmission) }).await;
            sleep(ROUND_INTERVAL).await;
        }
        join_tasks(&mut challengers).await
    }

    /// Adds some chunks of `jobs`, and cancels the batch while one more is under way (B5).
    /// Returns the batch's index.
    async fn submit_and_cancel(
        &self,
        name: String,
        jobs: &[JobSpec],
        rows: &[ReportRow],
        rng: &mut ChaCha8Rng,
    ) -> usize {
        let Self { load, client, .. } = self;
        let number = self.create_batch(&name, jobs).await;
        let mut chunk_indexes = Vec::from_iter(0..CHUNK_COUNT);
        chunk_indexes.shuffle(rng);

        for &chunk_index in &chunk_indexes[1..rng.random_range(1..CHUNK_COUNT)] {
            self.add_chunk(number, jobs, chunk_index).await;
        }
        let [chunk_delay, cancellation_delay] =
            [(); 2].map(|()| Duration::from_millis(rng.random_range(0..600)));
        let add_late_chunk = async {
            sleep(chunk_delay).await;
            self.add_chunk(number, jobs, chunk_indexes[0]).await
        };
        let remaining_jobs = OnceLock::new();
        let cancel_batch = self.retry_call("cancel batch", || async {
            client.cancel_batch(&load.submitter, number).await?;
            let jobs = client.fetch_indexed_jobs(number).await?;
            let job_ids = jobs
                .value
                .iter()
                .map(|(id, (spec, _))| (id.index as usize, spec.name.clone()))
                .collect();
            remaining_jobs.get_or_init(|| jobs);
            Ok(Observation::Cancellation { number, job_ids })
        });
        let cancel_batch = async {
            sleep(cancellation_delay).await;
            cancel_batch.await;
        };
        tokio::join!(add_late_chunk, cancel_batch);
        let jobs = remaining_jobs.into_inner().expect("a successful cancellation sets it");
        let expected_rows =
            jobs.value.iter().map(|(id, _)| (id.index, rows[id.index as usize].clone())).collect();
        let verifiers = vec![load.submitter.get_account()];
        let request = BatchRequest { name, verifiers, ..Default::default() };
        let (batch, submission) =
            self.add_indexed_batch(&request, number, jobs.height, expected_rows);
        self.record_call("read cancelled batch", async { Ok(submission) }).await;
        batch
    }

    async fn create_batch(&self, name: &str, jobs: &[JobSpec]) -> BatchNumber {
        let Self { load, client, .. } = self;
        let action = Action::CreateBatch(BatchSpec {
            name: name.into(),
            machine_version: gerdt_vm::MACHINE_VERSION,
            job_count: jobs.len() as u32,
            total_limit: jobs.iter().map(|job| job.limit).sum(),
            jobs_digest: hash_value("chaos-jobs", &jobs),
            verifiers: vec![load.submitter.get_account()],
        });
        loop {
            // The name admits one batch, so the lookup below determines the outcome.
            client.submit_action(&load.submitter, action.clone()).await.ok();
            match client.find_batch(load.submitter.get_account(), name).await {
                Ok(number) => return number,
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns the ids of the chunk's jobs by index, or none after a proven refusal.
    async fn add_chunk(
        &self,
        number: BatchNumber,
        jobs: &[JobSpec],
        chunk_index: usize,
    ) -> BTreeMap<usize, String> {
        let first_index = chunk_index * CHUNK_JOB_COUNT;
        let jobs = &jobs[first_index..][..CHUNK_JOB_COUNT];
        let action =
            Action::AddJobs { batch: number, first_index: first_index as u32, jobs: jobs.into() };
        let transactions = [self.sign_expiring(action, CHUNK_LIFETIME_BLOCKS)];
        let sender = self.clone_as(format!("sender of chunk {number}/{chunk_index}"));
        let saved_ids = OnceLock::new();
        let submit_chunk = || async {
            let outcome = self.client.submit_transactions(&transactions).await.remove(0);
            let saved_jobs = get_saved_height(outcome)?.map_or(&[][..], |_| jobs);
            let ids = (first_index..).zip(saved_jobs.iter().map(|job| job.name.clone()));
            let job_ids = BTreeMap::clone(saved_ids.get_or_init(|| ids.collect()));
            Ok(Observation::Chunk { number, job_ids })
        };
        sender.retry_call("add jobs", submit_chunk).await;
        saved_ids.into_inner().expect("a proven outcome sets it")
    }
}

fn compute_traces(genesis: &Genesis, list: &JobList) -> Result<Vec<Trace>> {
    let programs = (list.programs.iter())
        .map(|elf| Ok((hash_program(elf), LoadedProgram::load(elf, Engine::default())?)))
        .collect::<Result<BTreeMap<_, _>>>()?;
    let compute_trace = |job: &JobSpec| {
        let definition = JobDefinition {
            program: programs[&job.program].clone(),
            config: job.to_machine_config(),
            data: None,
            stride: genesis.compute_job_terms(job).stride,
            dataset: None,
        };
        let execution = Execution::new(definition, SnapshotCache::new(0).into())?;
        Ok(execution.compute_trace(&Cancellation::default())?.trace)
    };
    list.jobs.iter().map(compute_trace).collect()
}
