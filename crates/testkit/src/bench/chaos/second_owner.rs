//! A second owner with its own watcher. Its batches have two verifiers and floating-point jobs,
//! copy the submitter's jobs at an overstated rate, or are aborted.

use super::history::Observation;
use super::load::{ConfirmedBatch, POLL_INTERVAL, RecordingClient};
use anyhow::Result;
use gerdt_client::{BatchRequest, Client, ReportRow};
use gerdt_engine::{Engine, workloads::Kernel};
use gerdt_jobs_file::{JobList, read_jobs};
use gerdt_reference::execute_jobs;
use gerdt_types::{Action, JobSpec, JobStatus, Registration, Role, limits::MAX_STEP_LIMIT};
use gerdt_worker::{Capacity, HonestHooks, WorkerRuntime, run_daemon};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::convert::Infallible;
use std::{collections::BTreeSet, future::pending, num::NonZeroUsize, ops::Range, sync::OnceLock};
use tokio::task::block_in_place;
use tokio::time::{Duration, sleep};

const BATCH_INTERVAL: Duration = Duration::from_secs(2);
const JOB_COUNT: usize = 4;
const SHORT_JOB_STEPS: Range<u64> = 5_000_000..300_000_000;
/// Hours of execution, so only the abort frees their workers.
const ENDLESS_JOB_STEPS: Range<u64> = 10_000_000_000_000..20_000_000_000_000;
/// At the chain's cap, this takes much longer than a lease and a claim.
const COPY_STEP_LIMIT: u64 = 5_000_000_000;
const MAX_ABORT_DELAY_MS: u64 = 1500;
const WATCHER_SLOT_COUNT: u32 = 16;

impl RecordingClient {
    /// Runs the second owner's watcher until it is cancelled.
    pub async fn run_watcher(self) -> Result<()> {
        let client =
            Client::new(self.load.genesis.clone(), gerdt_client::ClientOptions::from_genesis())?;
        let runtime = WorkerRuntime::new(client, Engine::default(), NonZeroUsize::MIN, 0);
        let capacity = Capacity {
            role: Role::Watcher,
            slot_count: WATCHER_SLOT_COUNT,
            core_count: 1,
            owners: Default::default(),
        };
        Ok(run_daemon(runtime, self.signer, Some(capacity), HonestHooks, pending()).await?)
    }

    pub async fn submit_second_batches(self) -> Result<()> {
        let load = &self.load;
        let (submitter, owner) = (load.submitter.get_account(), self.signer.get_account());
        let authorization = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
        self.apply_action(&load.submitter, authorization.clone()).await;
        self.apply_action(&load.outsider, authorization).await;
        let (mut rng, mut copied_batches) = (load.create_rng("second owner"), BTreeSet::new());
        for round in (0..).take_while(|_| load.is_active()) {
            let mut request = BatchRequest {
                name: load.format_name(round) + "-second",
                verifiers: vec![submitter],
                ..Default::default()
            };
            match round % 4 {
                0 => {
                    let list = generate_jobs(Kernel::Inundation, SHORT_JOB_STEPS, &mut rng)?;
                    let rows = compute_rows(&list)?;
                    request.verifiers.push(owner);
                    let has_outsider = load.has_absent_verifier && round % 8 == 4;
                    request.verifiers.extend(has_outsider.then(|| load.outsider.get_account()));
                    (request.jobs, request.programs) = (list.jobs, list.programs);
                    tokio::select! {
                        _ = self.submit_request(&request, None, &rows) => {}
                        never = self.renew_absent_watcher(), if has_outsider => match never {},
                    }
                }
                1 => {
                    let list = generate_jobs(Kernel::Montecarlo, ENDLESS_JOB_STEPS, &mut rng)?;
                    let rows = Vec::from_iter(list.jobs.iter().map(create_aborted_row));
                    self.submit_and_abort(request, list, &rows, &mut rng).await;
                }
                3 => {
                    let list = generate_jobs(Kernel::Montecarlo, SHORT_JOB_STEPS, &mut rng)?;
                    let rows = compute_rows(&list)?;
                    self.submit_and_abort(request, list, &rows, &mut rng).await;
                }
                _ => self.submit_copies(request, &mut copied_batches).await,
            }
            sleep(BATCH_INTERVAL).await;
        }
        Ok(())
    }

    /// A client refuses a verifier whose watchers are outdated or suspended, and the outsider's is
    /// suspended at each late lease.
    async fn renew_absent_watcher(&self) -> Infallible {
        let registration = Registration::new(Role::Watcher, 1, 1, gerdt_vm::MACHINE_VERSION);
        loop {
            let action = Action::RegisterWorker(registration.clone());
            self.apply_action(&self.load.outsider, action).await;
            sleep(BATCH_INTERVAL).await;
        }
    }

    /// Copies jobs of the submitter, whose payments must not become duplicates of these. The
    /// declared rate must not shorten their windows (P7).
    async fn submit_copies(&self, mut request: BatchRequest, copied_batches: &mut BTreeSet<usize>) {
        let Some(batch) = self.choose_batch() else { return };
        let ConfirmedBatch { owner, number, expected_rows, .. } = self.load.get_batch(batch);
        let Ok(jobs) = self.client.fetch_jobs(number).await else { return };
        if owner.get_account() == self.signer.get_account() || !copied_batches.insert(batch) {
            return;
        }
        let jobs = jobs.value.into_iter().map(|(spec, _)| spec).zip(expected_rows.iter().cloned());
        // A data file may have expired.
        let jobs = jobs.filter(|(spec, _)| spec.data.is_none());
        let (mut jobs, rows): (Vec<_>, Vec<_>) = jobs.take(JOB_COUNT).unzip();
        for job in &mut jobs {
            (job.expected_steps, job.step_limit) = (COPY_STEP_LIMIT, COPY_STEP_LIMIT);
        }
        request.rates = jobs.iter().map(|job| (job.program, MAX_STEP_LIMIT)).collect();
        request.jobs = jobs;
        if !rows.is_empty() {
            self.submit_request(&request, None, &rows).await;
        }
    }

    /// Aborts a batch while workers claim its jobs. Those with a claim must settle as `rows` (S7).
    async fn submit_and_abort(
        &self,
        request: BatchRequest,
        list: JobList,
        rows: &[ReportRow],
        rng: &mut ChaCha8Rng,
    ) {
        let Self { client, signer, .. } = self;
        let request = BatchRequest { jobs: list.jobs, programs: list.programs, ..request };
        let number = loop {
            match self.submit_as_event(&request).await {
                Ok(batch) => break batch.number,
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        };
        sleep(Duration::from_millis(rng.random_range(0..MAX_ABORT_DELAY_MS))).await;
        let remaining_jobs = OnceLock::new();
        self.retry_call("abort batch", || async {
            let aborted_count = client.abort_batch(signer, number).await?.aborted_count;
            let jobs = client.fetch_jobs(number).await?;
            remaining_jobs.get_or_init(|| jobs);
            Ok(Observation::Abort { aborted_count })
        })
        .await;
        let jobs = remaining_jobs.into_inner().expect("a successful abort sets it");
        let rows = jobs.value.iter().zip(rows).map(|((spec, job), row)| match job.claim_count {
            0 => create_aborted_row(spec),
            _ => row.clone(),
        });
        let (batch, submission) = self.add_batch(&request, number, jobs.height, rows.collect());
        self.record_call("read aborted batch", async { Ok(submission) }).await;
        self.record_call("hold aborted batch", async { Ok(Observation::AbortedBatch { batch }) })
            .await;
    }
}

fn generate_jobs(kernel: Kernel, steps: Range<u64>, rng: &mut ChaCha8Rng) -> Result<JobList> {
    let mut csv = "job_id,beneficiary,limit,steps,seed,kernel,result_bytes\n".to_owned();
    for index in 0..JOB_COUNT {
        let (steps, seed) = (rng.random_range(steps.clone()), rng.random::<u64>());
        csv += &format!("job-{index},policy-{index},500000,{steps},{seed},{kernel},1000\n");
    }
    Ok(read_jobs(csv.as_bytes(), None)?)
}

fn compute_rows(list: &JobList) -> Result<Vec<ReportRow>> {
    Ok(block_in_place(|| execute_jobs(list, Engine::default(), || ()))?.rows)
}

pub fn create_aborted_row(spec: &JobSpec) -> ReportRow {
    ReportRow {
        job_id: spec.name.clone(),
        beneficiary: spec.beneficiary.clone(),
        status: JobStatus::Aborted,
        payout: None,
        step_count: None,
        result_root: None,
        final_height: None,
        verified: false,
        eliminated_claims: 0,
        executions: None,
        capped: false,
        failure: None,
    }
}
